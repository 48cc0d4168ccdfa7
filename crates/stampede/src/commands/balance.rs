//! `stampede balance`.

mod spread;

use clap::{Args, Subcommand};
use serde_json::json;
use stampede_protocol::id::PartitionId;

use crate::cluster_arguments::ClusterArguments;
use crate::output::{print_json, print_line};

/// The arguments of `balance`.
#[derive(Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(Subcommand)]
enum Action {
    /// Stops the automatic moves for load and evenness. Repairs, drains and `migrate` go on.
    Pause(CommonArguments),
    /// Allows the automatic moves again.
    Resume(CommonArguments),
    /// Keeps the primaries of some partitions on their current servers.
    Pin(PartitionArguments),
    /// Lets the balancer move some partitions again.
    Unpin(PartitionArguments),
    /// Spreads the partitions of some keys evenly over all workers, before a sale.
    Spread(spread::Arguments),
}

#[derive(Args)]
struct CommonArguments {
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: ClusterArguments,
}

#[derive(Args)]
struct PartitionArguments {
    /// The partitions, as `locate` prints them
    #[arg(required = true)]
    partitions: Vec<PartitionId>,
    #[command(flatten)]
    common: CommonArguments,
}

/// Changes what the balancer may do.
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    match arguments.action {
        Action::Pause(arguments) => set_paused(arguments, true).await,
        Action::Resume(arguments) => set_paused(arguments, false).await,
        Action::Pin(arguments) => set_pinned(arguments, true).await,
        Action::Unpin(arguments) => set_pinned(arguments, false).await,
        Action::Spread(arguments) => spread::spread_keys(arguments).await,
    }
}

async fn set_paused(arguments: CommonArguments, is_paused: bool) -> anyhow::Result<()> {
    arguments.cluster.connect().await?.set_balancing_paused(is_paused).await?;
    match arguments.json {
        true => print_json(&json!({"is_balancing_paused": is_paused})),
        false => print_line(if is_paused { "balancing is paused" } else { "balancing is active" }),
    }
}

async fn set_pinned(arguments: PartitionArguments, is_pinned: bool) -> anyhow::Result<()> {
    let client = arguments.common.cluster.connect().await?;
    for partition in arguments.partitions {
        client.set_partition_pinned(partition, is_pinned).await?;
        match arguments.common.json {
            true => print_json(&json!({"partition": partition, "is_pinned": is_pinned}))?,
            false => print_line(format!(
                "partition {partition} is {}",
                if is_pinned { "pinned" } else { "unpinned" }
            ))?,
        }
    }
    Ok(())
}
