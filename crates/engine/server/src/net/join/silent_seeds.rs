//! Keeps an empty server out of a cluster that only a stray seed leads to, if its seeds have no name.
//!
//! While the server's own cluster is down, a retired seed address may answer for another one. That
//! cluster does not list the silent seeds among its servers.

use std::collections::BTreeSet;

use stampede_client::Connection;
use stampede_protocol::client::{RequestBody, ResponseBody};
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::id::PartitionId;
use stampede_protocol::limits::REPLICA_COUNT;
use tokio::net::lookup_host;

use crate::http::create_client_options;
use crate::state::ServerState;

/// Fails if more of `silent_seeds` are unknown to the cluster at `seed` than seeds belong to it.
/// `member_count` seeds have answered for that cluster.
pub(super) async fn check_silent_seeds(
    state: &ServerState,
    seed: &str,
    member_count: usize,
    silent_seeds: &[String],
) -> Result<(), Error> {
    // Three always suffice, so the seeds may list any number of servers that are yet to start.
    let is_confirmed = |unknown_count: usize| {
        member_count + silent_seeds.len() - unknown_count >= unknown_count.min(REPLICA_COUNT)
    };
    if is_confirmed(silent_seeds.len()) {
        return Ok(());
    }
    let addresses = fetch_server_addresses(state, seed).await?;
    let mut unknown_seeds = Vec::new();
    for silent_seed in silent_seeds.iter().filter(|&address| !addresses.contains(address)) {
        let mut resolved = lookup_host(silent_seed).await.into_iter().flatten();
        if !resolved.any(|address| addresses.contains(&address.to_string())) {
            unknown_seeds.push(silent_seed.as_str());
        }
    }
    if is_confirmed(unknown_seeds.len()) {
        return Ok(());
    }
    let message = format!(
        "its cluster has no server at the silent seeds {}, so it may be another cluster; start \
         them, or remove them from --seeds",
        unknown_seeds.join(", ")
    );
    Err(Error::new(ErrorCode::Unavailable, message))
}

async fn fetch_server_addresses(
    state: &ServerState,
    seed: &str,
) -> Result<BTreeSet<String>, Error> {
    let options = create_client_options(seed.to_owned(), state.credentials.as_deref());
    let mut connection = Connection::connect(seed, &options).await?;
    match connection.call(PartitionId::NONE, RequestBody::GetRouting).await?.decode() {
        ResponseBody::Routing(table, ..) => {
            Ok(table.servers.into_values().map(|info| info.address).collect())
        }
        body => Err(Error::new(ErrorCode::Unavailable, format!("unexpected response {body:?}"))),
    }
}
