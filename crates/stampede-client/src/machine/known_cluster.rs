//! What a client remembers of its cluster, and when that proves the cluster replaced.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arc_swap::ArcSwapOption;
use stampede_protocol::id::{ClusterId, ServerId};
use stampede_protocol::routing::RoutingTable;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct KnownCluster {
    /// The clusters that the client has used. The last is the current one.
    pub ids: Vec<ClusterId>,
    /// The addresses of the servers that hold copies.
    pub servers: BTreeMap<ServerId, String>,
    /// For each seed that has led to the cluster, the address that its server advertised.
    pub seed_targets: BTreeMap<String, String>,
}

impl KnownCluster {
    pub fn update_servers(&mut self, table: &RoutingTable, seeds: &[&str]) {
        let holders = BTreeSet::from_iter(table.routes.iter().flat_map(|route| &route.replicas));
        let servers = holders.into_iter().filter_map(|id| table.servers.get(id));
        self.servers = servers.map(|info| (info.id, info.address.clone())).collect();
        for info in table.servers.values().filter(|info| seeds.contains(&info.address.as_str())) {
            self.seed_targets.insert(info.address.clone(), info.address.clone());
        }
    }

    /// Returns whether another cluster that answers at the addresses for which `is_taken` holds has
    /// replaced this one, given that no server of this one answers.
    ///
    /// Silence alone may be a restart, and an address that the cluster has retired proves nothing.
    pub fn is_replaced(&self, seeds: &[&str], is_taken: impl Fn(&str) -> bool) -> bool {
        let addresses = BTreeSet::from_iter(self.servers.values().map(String::as_str));
        if 2 * addresses.iter().filter(|address| is_taken(address)).count() > addresses.len() {
            return true;
        }
        let is_current = |seed: &&str| {
            self.seed_targets.get(*seed).is_none_or(|target| addresses.contains(target.as_str()))
        };
        match Vec::from_iter(seeds.iter().copied().filter(is_current))[..] {
            [] => false,
            // The client may have missed the replacement of that one server.
            [seed] if addresses.contains(seed) => false,
            ref seeds => seeds.iter().all(|seed| is_taken(seed)),
        }
    }
}

/// Passes what a client knows of its cluster to a client that continues it, as in a forked process.
/// It has no lock, which a `fork` could leave held.
#[derive(Clone, Debug, Default)]
pub struct ClusterBinding(pub(super) Arc<ArcSwapOption<KnownCluster>>);
