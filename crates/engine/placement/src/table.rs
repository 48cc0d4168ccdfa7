//! Paces the table updates. After `init` or a power cut every server needs the whole table, which
//! at once would fill the planner's link and stall its worker.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use stampede_protocol::control::{TableUpdate, TableVersion};
use stampede_protocol::id::ServerId;
use stampede_protocol::time::Timestamp;

use crate::cluster::Cluster;

/// The time that each route or server in an update uses up: about 25 MB/s in all.
const ENTRY_COST: Duration = Duration::from_nanos(500);
/// How far ahead of that pace the planner may be.
const MAX_LEAD: Duration = Duration::from_millis(4);

/// The servers that wait for an update.
#[derive(Default)]
pub(crate) struct TableRequests {
    queue: VecDeque<ServerId>,
    versions: BTreeMap<ServerId, TableVersion>,
    /// The servers that have asked in this turn.
    recent: Vec<ServerId>,
    /// When the updates so far will have been sent at the intended pace.
    busy_until: Timestamp,
}

impl TableRequests {
    pub fn add_request(&mut self, server: ServerId, version: TableVersion) {
        if self.versions.insert(server, version).is_none() {
            self.queue.push_back(server);
        }
        self.recent.push(server);
    }

    pub fn get_deadline(&self) -> Timestamp {
        if self.queue.is_empty() { Timestamp::NEVER } else { self.busy_until }
    }

    /// Sends the updates that the pace allows. A server that must wait gets the client generation,
    /// which also shows it that the planner is alive.
    pub fn send_updates(
        &mut self,
        cluster: &Cluster,
        mut send_update: impl FnMut(ServerId, TableUpdate),
    ) {
        while self.busy_until - cluster.now < MAX_LEAD
            && let Some(server) = self.queue.pop_front()
        {
            let version = self.versions.remove(&server).unwrap_or_default();
            let update = cluster.compute_table_update(version);
            let entry_count = (update.routes.len() + update.servers.len()) as u32;
            self.busy_until = self.busy_until.max(cluster.now) + ENTRY_COST * entry_count;
            send_update(server, update);
        }
        let client_generation = Some(cluster.record.client_generation);
        for server in self.recent.drain(..).filter(|server| self.versions.contains_key(server)) {
            send_update(server, TableUpdate { client_generation, ..TableUpdate::default() });
        }
    }
}
