//! `stampede init`.

use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use clap::Args;
use serde_json::json;
use stampede_client::admin::{ClusterOptions, create_cluster};
use stampede_client::{Client, ConnectionString};
use stampede_protocol::admin::layout::AUTOMATIC_SCATTER_WIDTH;
use stampede_protocol::admin::status::ClusterStatus;
use stampede_protocol::limits::DEFAULT_PARTITION_COUNT;

use crate::cluster_arguments::ClusterArguments;
use crate::output::{print_json, print_line};

/// The time between two checks of the new cluster.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The arguments of `init`. `--cluster` lists every server of the new cluster.
#[derive(Args)]
pub struct Arguments {
    /// The number of partitions, which cannot be changed later
    #[arg(long, value_name = "COUNT", default_value_t = DEFAULT_PARTITION_COUNT)]
    partitions: u16,
    /// The number of servers that each server shares partitions with [default: two for each
    /// worker, from 4 to 12]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..))]
    scatter_width: Option<u16>,
    /// Refuse all reads and writes until `stampede restore` has loaded a backup
    #[arg(long)]
    for_restore: bool,
    /// How long to wait for the servers to start, and then for the cluster to serve
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    timeout: u32,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: ClusterArguments,
}

/// Creates the cluster and waits until every partition is healthy.
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let timeout = Duration::from_secs(arguments.timeout.into());
    let mut options = arguments.cluster.to_client_options()?;
    options.settings.timeout = timeout;
    let Arguments { partitions: partition_count, scatter_width, .. } = arguments;
    let scatter_width = scatter_width.unwrap_or(AUTOMATIC_SCATTER_WIDTH);
    let is_awaiting_restore = arguments.for_restore;
    let cluster_options = ClusterOptions { partition_count, scatter_width, is_awaiting_restore };
    let cluster =
        create_cluster(&options, &cluster_options).await.context("cannot create the cluster")?;

    let server_count = options.addresses.len();
    let name = cluster.id.get_name();
    options.cluster_name = Some(name);
    let connection_string = ConnectionString {
        cluster_name: Some(name),
        addresses: options.addresses.clone(),
        proxy_socket: None,
    };
    let client = Client::connect(options).await?;
    let deadline = Instant::now() + timeout;
    let is_ready = if is_awaiting_restore {
        ClusterStatus::is_ready_for_restore
    } else {
        ClusterStatus::is_healthy
    };
    while !client.get_cluster_status().await.is_ok_and(|status| is_ready(&status)) {
        if Instant::now() >= deadline {
            bail!(
                "cluster {name} was created, but is not healthy after {timeout:?}; check that the servers \
                 reach each other at their advertised addresses, and run `stampede status`"
            );
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    if arguments.json {
        // The id is a string because it exceeds the integers that JSON readers keep exact.
        let id = cluster.id.to_string();
        return print_json(&json!({
            "id": id,
            "name": name,
            "connection_string": connection_string.to_string(),
            "server_count": server_count,
            "partition_count": partition_count,
        }));
    }
    print_line(format!(
        "created cluster {name}: {server_count} servers, {partition_count} partitions\n\n  \
         export STAMPEDE_CLUSTER={connection_string}"
    ))
}
