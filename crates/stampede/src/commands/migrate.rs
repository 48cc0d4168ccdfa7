//! `stampede migrate`.

use std::time::{Duration, Instant};

use anyhow::Context;
use clap::{ArgGroup, Args};
use serde_json::json;
use stampede_client::{Client, ErrorCode};
use stampede_protocol::id::{PartitionId, ServerId};

use super::status::format_progress;
use crate::cluster_arguments::ClusterArguments;
use crate::output::{create_progress_bar, print_json, print_line};

/// The time between two updates of the progress bar.
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// The arguments of `migrate`.
#[derive(Args)]
#[command(group(ArgGroup::new("action").required(true)))]
pub struct Arguments {
    /// The partition, as `locate` prints it
    partition: PartitionId,
    /// Make this server the primary. Interrupting the command does not stop the move
    #[arg(long, value_name = "SERVER", group = "action")]
    to: Option<ServerId>,
    /// Follow the move in progress until it ends
    #[arg(long, group = "action")]
    watch: bool,
    /// Roll back the move in progress, unless it has reached its cutover
    #[arg(long, group = "action")]
    cancel: bool,
    /// Keep the balancer from moving the partition afterward, until `balance unpin`
    #[arg(long, conflicts_with_all = ["watch", "cancel"])]
    pin: bool,
    /// How long to wait for the move
    #[arg(long, value_name = "SECONDS", default_value_t = 3600)]
    timeout: u32,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: ClusterArguments,
}

/// Starts, follows or cancels a move, and prints where the partition is at its end.
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let client = arguments.cluster.connect().await?;
    let (partition, start) = (arguments.partition, Instant::now());
    let timeout = Duration::from_secs(arguments.timeout.into());
    if let Some(target) = arguments.to {
        // This fails within seconds if the planner is unavailable, unlike a request with `timeout`.
        client.get_cluster_status().await?.planner.context("the planner is unavailable")?;
        let show_progress = async {
            loop {
                tokio::time::sleep(POLL_INTERVAL).await;
                _ = watch_move(&client, partition).await;
            }
        };
        let migration = async {
            if arguments.pin {
                client.migrate_and_pin_partition(partition, target, timeout).await
            } else {
                client.migrate_partition(partition, target, timeout).await
            }
        };
        let result = tokio::select! {
            result = migration => result,
            result = show_progress => result,
        };
        match result {
            Err(error) if matches!(error.code, ErrorCode::Timeout | ErrorCode::OutcomeUnknown) => {
                Err(error).context("the move may still be running; follow it with --watch")?;
            }
            result => result?,
        }
    } else if arguments.cancel {
        client.cancel_migration(partition).await?;
    } else {
        let result = tokio::time::timeout(timeout, watch_move(&client, partition)).await;
        result.with_context(|| {
            format!("partition {partition} is still moving after {timeout:?}")
        })??;
    }
    let elapsed_ms = start.elapsed().as_millis() as u64;
    let status = client.get_cluster_status().await?;
    let partition_count = status.partitions.len();
    let state = status.iterate_partitions().find(|state| state.id == partition);
    let state = state.with_context(|| {
        format!("partition {partition} is not below the partition count {partition_count}")
    })?;
    match (arguments.json, state.primary) {
        (true, primary) => print_json(&json!({
            "partition": partition, "primary": primary, "replicas": state.replicas, "elapsed_ms": elapsed_ms,
        })),
        (false, Some(primary)) => print_line(format!(
            "the primary of partition {partition} is server {primary} ({elapsed_ms} ms)"
        )),
        (false, None) => print_line(format!("partition {partition} has no primary")),
    }
}

/// Shows the progress of the move of `partition` until there is none.
async fn watch_move(client: &Client, partition: PartitionId) -> anyhow::Result<()> {
    let bar = create_progress_bar(&format!("partition {partition}"), Some(1));
    loop {
        let status = client.get_cluster_status().await?;
        match status.migrations.iter().find(|migration| migration.partition == partition) {
            Some(migration) => {
                if migration.total_bytes > 0 {
                    bar.set_length(migration.total_bytes);
                    bar.set_position(migration.copied_bytes);
                }
                bar.set_message(format!(
                    "to server {}, {}",
                    migration.to,
                    format_progress(migration)
                ));
            }
            None if status.planner.is_none() => bar.set_message("waiting for the planner"),
            None => return Ok(()),
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
