//! `stampede standby`.

use std::io::{self, Write};
use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use clap::{Args, Subcommand};
use serde_json::json;
use stampede_backup::standby::{
    ClusterRoles, StandbyError, check_source_for_promotion, follow_source, promote_standby,
    remove_claimed_fence, set_fenced, switch_over,
};
use stampede_client::Client;
use stampede_protocol::standby::{Promotion, Role};
use stampede_protocol::time::CommitTimestamp;
use stampede_server::ShutdownSignals;
use tracing::Level;
use tracing_subscriber::filter::Targets;

use super::backup::retire_source::RETIREMENT_NOTE;
use super::server::logging::{LogFormat, install_logger};
use crate::cluster_arguments::{ClusterArguments, parse_entry};
use crate::output::{print_json, print_line};
use crate::source_arguments::{SourceCheckArguments, SourceCredentials};

const STANDBY_TARGET_MESSAGE: &str = "the cluster is a standby; --cluster must name its source";
const FENCE_REMOVAL_NOTE: &str = "note: the commits of the successor are lost; earlier keys without an outcome \
    are expired, and feeds are suspended";

/// The arguments of `standby`.
#[derive(Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Arguments {
    #[command(subcommand)]
    action: Option<Action>,
    #[command(flatten)]
    clusters: ClusterPairArguments,
}

#[derive(Subcommand)]
enum Action {
    /// Shows whether the cluster is a standby, its last cut and its lag.
    Status(SingleClusterArguments),
    /// Makes the standby serve its last cut. Later commits of the source are lost.
    ///
    /// It needs neither the source nor the following process, but is refused while the source is known to run
    /// without a fence. A source that does not answer needs --source-stopped. If it is interrupted, repeat it.
    Promote {
        /// State that a source which does not answer will never serve again. If it does, both clusters accept writes
        #[arg(long, help_heading = "Source")]
        source_stopped: bool,
        #[command(flatten)]
        source: SourceCheckArguments,
        #[command(flatten)]
        arguments: SingleClusterArguments,
    },
    /// Fences the source, and promotes the standby once it has every commit.
    ///
    /// The following process must be running. If it is interrupted, repeat it.
    Switchover(ClusterPairArguments),
    /// Makes a source refuse all reads and writes.
    Fence(SingleClusterArguments),
    /// Lets a fenced source serve again, unless a promotion has claimed the fence.
    Unfence {
        /// Give up the commits of a successor, as a restore would: earlier keys expire, and feeds are suspended, even
        /// without a fence. If the successor still exists, both clusters accept writes. Versions and feed positions fall if
        /// the successor was itself opened by force, or was the source of a restore or a promotion
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        arguments: SingleClusterArguments,
    },
}

#[derive(Args)]
struct SingleClusterArguments {
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: ClusterArguments,
}

#[derive(Args)]
struct ClusterPairArguments {
    /// The cluster that the standby in --cluster follows
    #[arg(
        long,
        required = true,
        value_name = "NAME@HOST:PORT,...",
        value_delimiter = ',',
        value_parser = parse_entry,
        help_heading = "Source"
    )]
    source: Vec<String>,
    #[command(flatten)]
    credentials: SourceCredentials,
    #[command(flatten)]
    standby: SingleClusterArguments,
}

impl ClusterPairArguments {
    fn to_source_arguments(&self) -> ClusterArguments {
        self.credentials.to_cluster_arguments(self.source.clone(), &self.standby.cluster)
    }
}

/// Follows a source, or runs a subcommand.
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    match arguments.action {
        None => run_follower(&arguments.clusters).await,
        Some(Action::Status(arguments)) => print_status(&arguments).await,
        Some(Action::Promote { source_stopped, source, arguments }) => {
            let result = run_promotion(&source, source_stopped, &arguments.cluster).await;
            print_promotion(result.context("cannot promote the standby")?, arguments.json)
        }
        Some(Action::Switchover(arguments)) => {
            let source =
                arguments.to_source_arguments().connect().await.context("cannot use --source")?;
            let result = switch_over(&source, &arguments.standby.cluster.connect().await?).await;
            print_promotion(result.context("cannot switch over")?, arguments.standby.json)
        }
        Some(Action::Fence(arguments)) => change_fence(&arguments, true).await,
        Some(Action::Unfence { force, arguments }) => {
            if force {
                let result = remove_claimed_fence(&arguments.cluster.connect().await?).await;
                ensure!(
                    !matches!(result, Err(StandbyError::SourceIsStandby)),
                    STANDBY_TARGET_MESSAGE
                );
                result.context("cannot remove the fence; repeat the command")?;
                _ = writeln!(io::stderr(), "{FENCE_REMOVAL_NOTE}");
            }
            change_fence(&arguments, false).await
        }
    }
}

async fn run_promotion(
    source: &SourceCheckArguments,
    is_source_stopped: bool,
    cluster: &ClusterArguments,
) -> anyhow::Result<Promotion> {
    let client = cluster.connect().await?;
    let check_source = async |standby: &Client, source: Option<&Client>| {
        check_source_for_promotion(standby, source, is_source_stopped).await
    };
    source.run_check(&client, cluster, check_source).await?;
    Ok(promote_standby(&client, None).await?)
}

async fn run_follower(arguments: &ClusterPairArguments) -> anyhow::Result<()> {
    let standby = arguments.standby.cluster.to_client_options()?;
    let source =
        arguments.to_source_arguments().to_client_options().context("cannot use --source")?;
    let format = if arguments.standby.json { LogFormat::Json } else { LogFormat::Text };
    let _flush_guard = install_logger(Targets::new().with_default(Level::INFO), format)?;
    let mut signals = ShutdownSignals::register()?;
    tokio::select! {
        result = follow_source(&source, &standby) => {
            result.context("cannot follow the source")?;
            tracing::info!("stopped following, because the promotion of the standby has begun");
        }
        () = signals.wait_for_signal() => {}
    }
    Ok(())
}

async fn print_status(arguments: &SingleClusterArguments) -> anyhow::Result<()> {
    let client = arguments.cluster.connect().await?;
    let roles = ClusterRoles::fetch_roles(&client).await?;
    let (source, cut) = (roles.find_source(), roles.fetch_last_cut(&client).await?);
    let is_complete =
        |role: &Role| matches!(role, Role::Promoted(promotion) if promotion.is_complete);
    let is_fenced = |role: &Role| matches!(role, Role::Fenced(_));
    let successor = roles.find_successor();
    let state = match (source, cut) {
        _ if roles.iterate_roles().all(is_fenced) => "fenced",
        _ if roles.iterate_roles().any(is_fenced) => "partly_fenced",
        _ if roles.iterate_roles().all(is_complete) => "promoted",
        _ if roles.has_promotion_begun() => "promoting",
        (Some(_), Some(_)) => "following",
        (Some(_), None) => "copying",
        (None, _) => "serving",
    };
    let lag = (cut.filter(|_| state == "following")).map(|cut| {
        let lag = to_system_time(cut).elapsed().unwrap_or_default();
        // Commit times may be ahead. The last cut is at most one step after the applied ones.
        let min_lag = roles.0.iter().map(|report| report.min_cut_age).min();
        lag.max(min_lag.unwrap_or_default()).as_secs_f64()
    });
    if arguments.json {
        return print_json(&json!({
            "state": state,
            "source": source.map(|source| source.to_string()),
            "successor": successor.map(|successor| successor.to_string()),
            "cut": cut.map(|cut| cut.0.to_string()),
            "cut_time": cut.map(format_time),
            "lag_seconds": lag,
        }));
    }
    let lines = [
        Some(format!("state: {state}")),
        source.map(|source| format!("source: cluster {source}")),
        successor.map(|successor| format!("successor: cluster {successor}")),
        cut.map(|cut| format!("last cut: {} (commit timestamp {})", format_time(cut), cut.0)),
        lag.map(|lag| format!("lag: {lag:.3} s")),
    ];
    print_line(Vec::from_iter(lines.into_iter().flatten()).join("\n"))
}

fn print_promotion(promotion: Promotion, is_json: bool) -> anyhow::Result<()> {
    let Promotion { source, cut, is_lossless, .. } = promotion;
    if !is_lossless {
        _ = writeln!(io::stderr(), "{RETIREMENT_NOTE}");
    }
    if is_json {
        return print_json(&json!({
            "source": source.to_string(),
            "cut": cut.0.to_string(),
            "cut_time": format_time(cut),
            "is_lossless": is_lossless,
        }));
    }
    let consequence = if is_lossless {
        "The source is fenced, and no commit is lost."
    } else {
        "Any later commits of the source are lost. Stop or fence the source if it runs, and check for suspended feeds."
    };
    print_line(format!(
        "promoted the standby of cluster {source} at the cut {} (commit timestamp {})\n{consequence}",
        format_time(cut),
        cut.0
    ))
}

async fn change_fence(arguments: &SingleClusterArguments, is_fenced: bool) -> anyhow::Result<()> {
    let fence = set_fenced(&arguments.cluster.connect().await?, is_fenced).await?;
    ensure!(fence.is_some() == is_fenced, STANDBY_TARGET_MESSAGE);
    if arguments.json {
        return print_json(&json!({ "is_fenced": is_fenced }));
    }
    print_line(if is_fenced { "the cluster is fenced" } else { "the cluster is not fenced" })
}

fn to_system_time(timestamp: CommitTimestamp) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_nanos(timestamp.0)
}

fn format_time(timestamp: CommitTimestamp) -> String {
    humantime::format_rfc3339_nanos(to_system_time(timestamp)).to_string()
}
