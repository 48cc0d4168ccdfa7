//! `stampede upgrade`.

use clap::{Args, Subcommand};
use stampede_protocol::admin::upgrade::{ServerUpgradeStatus, UpgradeStatus};

use super::status::format_table;
use crate::cluster_arguments::ClusterArguments;
use crate::output::{print_json, print_line};

/// The subcommands of `upgrade`.
#[derive(Subcommand)]
pub enum Action {
    /// Shows the active cluster version, and the versions that each server supports.
    Status(Arguments),
    /// Activates the cluster version of the new release. No server can be rolled back afterward.
    Finalize(Arguments),
}

/// The arguments of each subcommand.
#[derive(Args)]
pub struct Arguments {
    /// Print the status as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: ClusterArguments,
}

/// Shows or finalizes an upgrade.
pub async fn run(action: Action) -> anyhow::Result<()> {
    let (Action::Status(arguments) | Action::Finalize(arguments)) = &action;
    let client = arguments.cluster.connect().await?;
    let status = match action {
        Action::Status(_) => client.get_upgrade_status().await?,
        Action::Finalize(_) => client.finalize_upgrade().await?,
    };
    if arguments.json {
        return print_json(&status);
    }
    let header = ["SERVER", "ADDRESS", "STATE", "RELEASE", "SUPPORTED", "ACTIVE"];
    let table = format_table(header, status.servers.iter().map(format_server));
    print_line(format!("{}\n\n{}", format_summary(&status), table.unwrap_or_default()))
}

fn format_summary(status: &UpgradeStatus) -> String {
    let UpgradeStatus { active_version, target_version, blocking_servers, .. } = status;
    let next_step = if target_version == active_version {
        "no upgrade is in progress".to_owned()
    } else if blocking_servers.is_empty() {
        format!("every server supports {target_version}: run `stampede upgrade finalize`")
    } else {
        let ids = Vec::from_iter(blocking_servers.iter().map(ToString::to_string)).join(", ");
        format!("servers that block {target_version}: {ids}")
    };
    format!("cluster version {active_version} is active; {next_step}")
}

fn format_server(server: &ServerUpgradeStatus) -> [String; 6] {
    [
        Some(server.id.to_string()),
        Some(server.address.clone()),
        Some(if server.is_down { "down" } else { "up" }.to_owned()),
        server.release.clone(),
        server.versions.map(|versions| versions.supported.to_string()),
        server.versions.map(|versions| versions.active.to_string()),
    ]
    .map(|cell| cell.unwrap_or_else(|| "-".to_owned()))
}
