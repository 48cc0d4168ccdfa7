//! `stampede drain`.

use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use clap::Args;
use serde_json::json;
use stampede_client::{Client, ErrorCode};
use stampede_protocol::admin::status::ServerState;
use stampede_protocol::id::ServerId;

use crate::cluster_arguments::ClusterArguments;
use crate::output::{create_progress_bar, print_json, print_line};

/// The time between two updates of the progress bar.
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Exceeds the time that the planner, or a new one, needs to notice that a server has stopped.
const STOP_DETECTION_TIMEOUT: Duration = Duration::from_secs(10);

/// The arguments of `drain`.
#[derive(Args)]
pub struct Arguments {
    /// The id of the server
    server: ServerId,
    /// Return once the drain has started
    #[arg(long, group = "action")]
    no_wait: bool,
    /// Stop the drain, and let the server take copies again
    #[arg(long, group = "action")]
    cancel: bool,
    /// Delete the server, which must be stopped and hold no copy, from the server list
    #[arg(long, group = "action")]
    remove: bool,
    /// How long to wait for the drain, which continues afterward
    #[arg(long, value_name = "SECONDS", default_value_t = 86_400)]
    timeout: u32,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: ClusterArguments,
}

/// Drains, reactivates or removes a server.
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let (client, server) = (arguments.cluster.connect().await?, arguments.server);
    let state = if arguments.remove {
        remove_server(&client, server).await?;
        "removed"
    } else if arguments.cancel {
        client.set_server_draining(server, false).await?;
        "active"
    } else {
        client.set_server_draining(server, true).await?;
        if arguments.no_wait {
            "draining"
        } else {
            wait_until_drained(&client, server, Duration::from_secs(arguments.timeout.into()))
                .await?;
            "drained"
        }
    };
    match arguments.json {
        true => print_json(&json!({"server": server, "state": state})),
        false => print_line(format!("server {server} is {state}")),
    }
}

/// The planner refuses the removal until it has detected the stop, so the request is repeated while
/// the server holds no copy.
async fn remove_server(client: &Client, id: ServerId) -> anyhow::Result<()> {
    let deadline = Instant::now() + STOP_DETECTION_TIMEOUT;
    loop {
        let Err(error) = client.remove_server(id).await else { return Ok(()) };
        if error.code != ErrorCode::InvalidRequest || Instant::now() >= deadline {
            return Err(error.into());
        }
        let servers = client.get_cluster_status().await?.servers;
        if !servers.iter().any(|server| server.id == id && server.replica_count == 0) {
            return Err(error.into());
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

async fn wait_until_drained(
    client: &Client,
    id: ServerId,
    timeout: Duration,
) -> anyhow::Result<()> {
    let bar = create_progress_bar(&format!("server {id}"), Some(0));
    let deadline = Instant::now() + timeout;
    loop {
        let status = client.get_cluster_status().await?;
        let server = status.servers.iter().find(|server| server.id == id);
        let server = server.with_context(|| format!("server {id} was removed"))?;
        let copy_count = u64::from(server.replica_count);
        match server.state {
            _ if status.planner.is_none() => {}
            ServerState::Drained => return Ok(()),
            ServerState::Down if copy_count == 0 => return Ok(()),
            ServerState::Up => bail!("the drain of server {id} was cancelled"),
            ServerState::Down | ServerState::Draining => {}
        }
        if Instant::now() >= deadline {
            let remainder = match copy_count {
                0 => "is still a member of the sequencer".to_owned(),
                _ => format!("still holds {copy_count} copies"),
            };
            bail!(
                "server {id} {remainder} after {timeout:?}; the drain continues, \
                 and `stampede status` shows whether it is blocked"
            );
        }
        let initial_count = bar.length().unwrap_or(0).max(copy_count);
        bar.set_length(initial_count);
        bar.set_position(initial_count - copy_count);
        bar.set_message(format!("{copy_count} copies left"));
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
