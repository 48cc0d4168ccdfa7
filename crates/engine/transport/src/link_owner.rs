//! Which worker's connection carries a server's frames to a peer.
//!
//! A worker has its own connection to each peer that it replicates with. All other frames, chiefly
//! those of two-phase commit, take the connection of one worker. A server so has about
//! `max(workers, peers)` such connections instead of their product, and each has larger batches.

use stampede_protocol::routing::ServerInfo;

/// Returns the worker of `local` that sends the frames of the worker `worker_index` to `remote`, in
/// a cluster in which each server has `peer_count` peers.
///
/// Both servers choose the same workers, so one connection carries both directions.
pub fn select_link_owner(
    local: &ServerInfo,
    remote: &ServerInfo,
    worker_index: u16,
    peer_count: usize,
) -> u16 {
    let worker_count = usize::from(local.worker_count.min(remote.worker_count).max(1));
    // With fewer peers than workers, each group of workers has its own connections.
    let group_size = peer_count.clamp(1, worker_count);
    let group_index = usize::from(worker_index) / group_size % (worker_count / group_size);
    let offset = (local.id.0 as usize + remote.id.0 as usize) % group_size;
    (group_index * group_size + offset) as u16
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use stampede_protocol::id::ServerId;

    use super::*;

    fn create_server(id: usize, worker_count: u16) -> ServerInfo {
        let [address, http_address, zone] = Default::default();
        ServerInfo { id: ServerId(id as u32), address, http_address, zone, worker_count }
    }

    fn collect_owners(local: &ServerInfo, remote: &ServerInfo, peer_count: usize) -> BTreeSet<u16> {
        (0..local.worker_count)
            .map(|index| select_link_owner(local, remote, index, peer_count))
            .collect()
    }

    #[test]
    fn both_ends_choose_the_same_few_owners_and_an_owner_relays_nothing() {
        for (local_count, remote_count, peer_count) in
            [(4, 4, 63), (32, 32, 7), (32, 5, 2), (1, 8, 9)]
        {
            let local = create_server(0, local_count);
            let mut link_count = 0;
            for remote in (1..=peer_count).map(|id| create_server(id, remote_count)) {
                let owners = collect_owners(&local, &remote, peer_count);
                assert_eq!(owners, collect_owners(&remote, &local, peer_count));
                for &owner in &owners {
                    assert_eq!(select_link_owner(&local, &remote, owner, peer_count), owner);
                }
                link_count += owners.len();
            }
            assert!(link_count <= peer_count.max(local_count.into()), "{link_count} links");
        }
    }
}
