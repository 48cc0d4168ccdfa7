//! Opens the links to all peers ahead of their first use, at a bounded rate.
//!
//! Any two servers may share a transaction. If links opened on demand, the first seconds of a sale on
//! `n` servers would need `n * n / 2` handshakes at once.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

use stampede_protocol::id::ServerId;
use stampede_protocol::routing::ServerInfo;
use stampede_worker::select_link_owner;

/// The dials that all workers of a server start in one sweep. A frame that needs a link does not wait.
const DIALS_PER_SWEEP: usize = 16;

/// Returns the next `servers` to which the worker `worker_index` of `local` opens a link.
///
/// Each server starts after its own id, so no server gets more dials than it makes, and those that
/// start together have all links after half of the list.
pub(super) fn select_unopened_links(
    local: &ServerInfo,
    worker_index: u16,
    servers: &BTreeMap<ServerId, ServerInfo>,
    was_opened: impl Fn(ServerId) -> bool,
) -> Vec<ServerId> {
    let peer_count = servers.len().saturating_sub(1);
    (servers.range((Excluded(local.id), Unbounded)).chain(servers.range(..local.id)))
        .filter(|&(&id, remote)| {
            select_link_owner(local, remote, worker_index, peer_count) == worker_index
                && !was_opened(id)
        })
        .map(|(&id, _)| id)
        .take(DIALS_PER_SWEEP.div_ceil(local.worker_count.into()))
        .collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn servers_open_all_links_at_a_bounded_rate_of_incoming_dials() {
        for (server_count, worker_count, max_sweep_count) in [(3, 4, 1), (64, 4, 3), (200, 1, 7)] {
            let create_server = |id| {
                let [address, http_address, zone] = Default::default();
                (id, ServerInfo { id, address, http_address, zone, worker_count })
            };
            let servers = BTreeMap::from_iter((0..server_count).map(ServerId).map(create_server));
            let mut links = BTreeSet::new();
            for _ in 0..max_sweep_count {
                let mut dials = Vec::new();
                for local in servers.values() {
                    for index in 0..worker_count {
                        let was_opened = |id| links.contains(&(local.id, id));
                        let selected = select_unopened_links(local, index, &servers, was_opened);
                        dials.extend(selected.into_iter().map(|id| (local.id, id)));
                    }
                }
                for id in servers.keys() {
                    assert!(dials.iter().filter(|dial| dial.1 == *id).count() <= DIALS_PER_SWEEP);
                }
                links.extend(dials.into_iter().flat_map(|(from, to)| [(from, to), (to, from)]));
            }
            assert_eq!(links.len(), servers.len() * (servers.len() - 1));
        }
    }
}
