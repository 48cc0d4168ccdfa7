//! `stampede retire-source`.

use anyhow::Context;
use clap::Args;
use serde_json::json;
use stampede_backup::retire_source;
use stampede_backup::standby::check_source_for_retirement;

use crate::cluster_arguments::ClusterArguments;
use crate::output::{print_json, print_line};
use crate::source_arguments::SourceCheckArguments;

/// Follows the result of a restore or of an unplanned promotion.
pub const RETIREMENT_NOTE: &str = "note: once the source can never commit again, run `stampede retire-source` on this \
    cluster. Until then, a status query for an absent idempotency key that was not generated answers `expired`";

/// The arguments of `retire-source`.
#[derive(Args)]
pub struct Arguments {
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    source: SourceCheckArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

/// Records the end of the source in every partition.
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let client = arguments.cluster.connect().await?;
    let check =
        arguments.source.run_check(&client, &arguments.cluster, check_source_for_retirement);
    check.await.context("cannot retire the source")?;
    let has_changed = retire_source(&client).await.context("cannot retire the source")?;
    if arguments.json {
        return print_json(&json!({ "has_changed": has_changed }));
    }
    print_line(if has_changed {
        "retired the source"
    } else {
        "the cluster has no source to retire"
    })
}
