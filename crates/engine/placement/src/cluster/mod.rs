//! The planner's model of the cluster: the intended state, the observed state, and running totals.

mod partition;
mod server;
mod slowness;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stampede_protocol::admin::MAX_DATA_SHARE;
use stampede_protocol::admin::layout::compute_zone_limit;
use stampede_protocol::admin::status::MoveReason;
use stampede_protocol::cluster_version::ClusterVersion;
use stampede_protocol::control::ServerReport;
use stampede_protocol::control::{TableUpdate, TableVersion};
use stampede_protocol::id::{ClientGeneration, PartitionId, ServerId};
use stampede_protocol::routing::{RoutingTable, ServerInfo};
use stampede_protocol::time::Timestamp;

pub(crate) use self::partition::Partition;
pub(crate) use self::server::Server;
pub(crate) use self::slowness::Speed;
use crate::FIRST_CLIENT_GENERATION;
use crate::record::{ClusterRecord, Outage, Record, ServerMode, Subject};

/// A server is down, and its primaries' reports are void, after this long without a report.
pub(crate) const REPORT_TIMEOUT: Duration = Duration::from_millis(3500);
/// Added to the size of each copy when copies are spread, so that small ones are spread by count.
pub(crate) const BASE_WEIGHT: i64 = 64 << 20;
/// A capacity varies with the free space and the buffers, so its record may be off by this part.
const CAPACITY_TOLERANCE_DIVISOR: u64 = 16;

/// The servers and the partitions.
#[derive(Default)]
pub(crate) struct Cluster {
    pub now: Timestamp,
    pub repair_delay: Duration,
    /// The largest number of copies of one partition that a zone may receive.
    pub zone_limit: usize,
    /// The share of its capacity up to which a server receives copies that need not move.
    pub fill_limit: f64,
    pub record: ClusterRecord,
    pub servers: BTreeMap<ServerId, Server>,
    /// Indexed by [`PartitionId::to_index`]. Use [`Self::update_partition`] for the route, the
    /// placement and the weight.
    pub partitions: Vec<Partition>,
    /// The records that have changed since the last [`Self::take_changed_records`].
    pub changed: BTreeSet<Subject>,
    pub version: TableVersion,
    /// The table's records in the order of their last change, and the inverse of that.
    history: BTreeSet<(u64, Subject)>,
    sequences: BTreeMap<Subject, u64>,
    pub started_at: Timestamp,
    pub sequencer: crate::sequencer::Sequencer,
}

impl Cluster {
    /// Rebuilds the model from `records`. Without any, it starts from the cached `routing`.
    pub fn new(
        records: impl Iterator<Item = Record>,
        routing: &RoutingTable,
        recovery_index: u64,
        repair_delay: Duration,
        now: Timestamp,
    ) -> Self {
        let create_partition = |_| Partition { weight: BASE_WEIGHT, ..Partition::default() };
        let mut cluster = Self {
            partitions: routing.routes.iter().map(create_partition).collect(),
            version: TableVersion { recovery_index, sequence: 0 },
            now,
            repair_delay,
            fill_limit: MAX_DATA_SHARE,
            started_at: now,
            ..Self::default()
        };
        records.for_each(|record| cluster.load_record(record));
        cluster.changed.clear();
        if cluster.version.sequence == 0 {
            cluster.load_routing(routing);
        }
        cluster.update_zone_limit();
        cluster
    }

    fn load_record(&mut self, record: Record) {
        match record {
            Record::Cluster(record) => self.record = record,
            Record::Server { sequence, info, mode } => {
                self.set_sequence(Subject::Server(info.id), sequence);
                self.set_server(info, mode);
            }
            Record::Route { sequence, partition, route } => {
                self.set_sequence(Subject::Route(partition), sequence);
                self.update_partition(partition, |partition| partition.route = route);
            }
            Record::Placement(partition, placement) => {
                self.update_partition(partition, |partition| partition.placement = placement);
            }
            Record::Capacity(id, capacity) => self.get_server_mut(id).logged_capacity = capacity,
            Record::Outage(id, outage) => {
                let server = self.get_server_mut(id);
                (server.logged_outage, server.successor) = (outage, outage.successor);
                if outage.is_down {
                    server.down_at = server.reported_at;
                }
            }
        }
    }

    fn load_routing(&mut self, routing: &RoutingTable) {
        self.update_record(|record| record.client_generation = FIRST_CLIENT_GENERATION);
        for info in routing.servers.values() {
            self.set_server(info.clone(), ServerMode::Active);
        }
        for (index, route) in routing.routes.iter().enumerate() {
            self.update_partition(PartitionId::from_index(index), |partition| {
                partition.route = route.clone();
                partition.placement.preferred_primary = route.replicas.first().copied();
            });
        }
    }

    /// Recomputes the zone limit from the zones that have a usable server.
    pub fn update_zone_limit(&mut self) {
        let is_usable = |server: &&Server| {
            // The delay may be shorter than the period of the reports.
            let is_lost = server.is_down(self.now) && server.is_lost(self.now, self.repair_delay);
            let cannot_join = server.diagnostics.is_unreachable && server.totals.replica_count == 0;
            server.mode == ServerMode::Active && !is_lost && !cannot_join
        };
        let usable = self.servers.values().filter(is_usable);
        let zones: BTreeSet<_> = usable.map(|server| server.info.zone.as_str()).collect();
        self.zone_limit = compute_zone_limit(zones.len());
    }

    pub fn get_partition(&self, id: PartitionId) -> &Partition {
        &self.partitions[id.to_index()]
    }

    /// Returns the server `id`, which is created as absent if it is unknown.
    pub fn get_server_mut(&mut self, id: ServerId) -> &mut Server {
        self.servers.entry(id).or_insert_with(|| Server {
            info: ServerInfo { id, ..ServerInfo::default() },
            reported_at: self.started_at,
            down_at: self.started_at + REPORT_TIMEOUT,
            ..Server::default()
        })
    }

    pub fn update_record(&mut self, update: impl FnOnce(&mut ClusterRecord)) {
        update(&mut self.record);
        self.changed.insert(Subject::Cluster);
    }

    pub fn advance_client_generation(&mut self, generation: ClientGeneration) {
        if generation > self.record.client_generation {
            self.update_record(|record| record.client_generation = generation);
        }
    }

    pub fn raise_cluster_version(&mut self, version: ClusterVersion) {
        if version > self.record.cluster_version {
            self.update_record(|record| record.cluster_version = version);
            // The sequencer is created in the same entry as its version.
            self.sequencer.is_step_due = true;
        }
    }

    pub fn set_server(&mut self, info: ServerInfo, mode: ServerMode) {
        self.changed.insert(Subject::Server(info.id));
        let server = self.get_server_mut(info.id);
        server.has_failed_drain_move &= mode == ServerMode::Draining;
        (server.info, server.mode) = (info, mode);
    }

    /// Marks the other servers with the address of `successor` as down and replaced by it. Returns
    /// whether there is one.
    pub fn record_takeover(&mut self, successor: &ServerInfo) -> bool {
        let is_predecessor = |server: &&mut Server| {
            server.info.address == successor.address
                && server.info.id != successor.id
                && server.mode != ServerMode::Absent
        };
        let mut has_predecessor = false;
        for server in self.servers.values_mut().filter(is_predecessor) {
            tracing::info!(server = %server.info.id, successor = %successor.id, "server replaced");
            server.successor = Some(successor.id);
            server.down_at = self.now;
            has_predecessor = true;
        }
        if has_predecessor {
            self.log_outages();
        }
        has_predecessor
    }

    /// Marks the record of each server that has gone down, has returned or was replaced.
    pub fn log_outages(&mut self) {
        for (&id, server) in &mut self.servers {
            let outage = Outage { is_down: server.is_down(self.now), successor: server.successor };
            if std::mem::replace(&mut server.logged_outage, outage) != outage {
                self.changed.insert(Subject::Outage(id));
            }
        }
    }

    /// Marks the record of the capacity in `report` if that has changed much. A later planner may get no report.
    pub fn log_capacity(&mut self, report: &ServerReport) {
        let (id, (max_bytes, _)) = (report.info.id, report.capacity);
        let Some(server) = self.servers.get_mut(&id) else { return };
        let is_current = (server.logged_capacity).is_some_and(|(bytes, _)| {
            bytes.abs_diff(max_bytes) <= bytes / CAPACITY_TOLERANCE_DIVISOR
        });
        if !is_current {
            server.logged_capacity = Some(report.capacity);
            self.changed.insert(Subject::Capacity(id));
        }
    }

    /// Deletes from the server list the replaced servers that hold no copy any more.
    pub fn remove_replaced_servers(&mut self) {
        let is_removable = |server: &&Server| {
            server.successor.is_some()
                && server.mode != ServerMode::Absent
                && server.totals.replica_count == 0
                && self.count_copies(server.info.id) == 0
        };
        let removable = self.servers.values().filter(is_removable);
        for info in Vec::from_iter(removable.map(|server| server.info.clone())) {
            self.set_server(info, ServerMode::Absent);
        }
    }

    /// Returns whether an operator has deleted the server `id` from the server list.
    pub fn is_removed_by_operator(&self, id: ServerId) -> bool {
        // A server that only a route names has no address.
        self.servers.get(&id).is_some_and(|server| {
            server.mode == ServerMode::Absent
                && server.successor.is_none()
                && !server.info.address.is_empty()
        })
    }

    /// Counts the configurations that name `server` now, whereas its totals count the intended ones.
    pub fn count_copies(&self, server: ServerId) -> usize {
        self.partitions
            .iter()
            .filter(|partition| partition.route.replicas.contains(&server))
            .count()
    }

    /// Applies `update`, keeps the servers' totals exact, and marks the changed records.
    pub fn update_partition(&mut self, id: PartitionId, update: impl FnOnce(&mut Partition)) {
        self.add_to_totals(id, -1);
        let partition = &mut self.partitions[id.to_index()];
        let (old_route, old_placement) = (partition.route.clone(), partition.placement.clone());
        update(partition);
        if partition.route != old_route {
            self.changed.insert(Subject::Route(id));
        }
        if partition.placement != old_placement {
            self.changed.insert(Subject::Placement(id));
        }
        self.add_to_totals(id, 1);
    }

    /// Makes the current primary the preferred one if the preferred server is no longer a member.
    /// A pin stays with its server or passes to that one's successor, and ends with a drain or removal.
    pub fn adopt_primary_if_needed(&mut self, id: PartitionId) {
        let partition = self.get_partition(id);
        let preferred = partition.placement.preferred_primary;
        if preferred.is_some_and(|preferred| partition.route.replicas.contains(&preferred)) {
            return;
        }
        if let Some(server) = preferred.filter(|_| partition.placement.is_pinned) {
            let successor = self.servers.get(&server).and_then(|server| server.successor);
            let pinned = successor.unwrap_or(server);
            if self.servers.get(&pinned).is_some_and(|server| server.mode == ServerMode::Active) {
                return self.update_partition(id, |partition| {
                    partition.placement.preferred_primary = Some(pinned);
                });
            }
            tracing::warn!(partition = %id, %server, "pin ended: its server was drained or removed");
        }
        self.update_partition(id, |Partition { placement, route, .. }| {
            placement.preferred_primary = route.primary;
            placement.is_manual = false;
            placement.is_pinned &= preferred.is_none();
        });
    }

    fn add_to_totals(&mut self, id: PartitionId, sign: i64) {
        let Partition { route, placement, weight, .. } = self.get_partition(id);
        let replicas = placement.compute_intended_replicas(route);
        let is_copying = placement.active_move.as_ref().is_some_and(|step| step.removed.is_some());
        let (weight, preferred_primary) = (*weight, placement.get_intended_primary());
        // The member that leaves sends the copy (R55), unless it is lost.
        let step = placement.active_move.as_ref().filter(|step| step.reason != MoveReason::Repair);
        let source = step.and_then(|step| step.removed);
        for server in replicas.iter().copied().chain(source).filter(|_| is_copying) {
            let totals = &mut self.get_server_mut(server).totals;
            totals.copy_count += sign;
            totals.copy_weight += sign * weight;
        }
        for &server in &replicas {
            let totals = &mut self.get_server_mut(server).totals;
            totals.replica_count += sign;
            totals.weight += sign * weight;
            totals.preferred_count += sign * i64::from(preferred_primary == Some(server));
            for &peer in &replicas {
                let shared_count = totals.shared_counts.entry(peer).or_default();
                *shared_count += sign;
                if *shared_count == 0 {
                    totals.shared_counts.remove(&peer);
                }
            }
        }
    }

    fn set_sequence(&mut self, subject: Subject, sequence: u64) {
        if let Some(previous) = self.sequences.insert(subject, sequence) {
            self.history.remove(&(previous, subject));
        }
        self.history.insert((sequence, subject));
        self.version.sequence = self.version.sequence.max(sequence);
    }

    /// Passes each changed record to `write`. Changes to the table share one new version.
    pub fn take_changed_records(&mut self, mut write: impl FnMut(Subject, Record)) {
        // The first table stems from one server's cache, which may be ahead of the cluster's plan.
        let sequence = self.version.sequence.max(TableVersion::INITIAL.sequence) + 1;
        for subject in std::mem::take(&mut self.changed) {
            let record = match subject {
                Subject::Cluster => Record::Cluster(self.record),
                Subject::Server(id) => {
                    self.set_sequence(subject, sequence);
                    let Server { info, mode, .. } = &self.servers[&id];
                    Record::Server { sequence, info: info.clone(), mode: *mode }
                }
                Subject::Route(partition) => {
                    self.set_sequence(subject, sequence);
                    let route = self.get_partition(partition).route.clone();
                    Record::Route { sequence, partition, route }
                }
                Subject::Placement(id) => {
                    Record::Placement(id, self.get_partition(id).placement.clone())
                }
                Subject::Outage(id) => Record::Outage(id, self.servers[&id].logged_outage),
                Subject::Capacity(id) => Record::Capacity(id, self.servers[&id].logged_capacity),
            };
            write(subject, record);
        }
    }

    /// Returns what a server whose table has `known_version` lacks.
    pub fn compute_table_update(&self, known_version: TableVersion) -> TableUpdate {
        let is_same_history = known_version.recovery_index == self.version.recovery_index;
        let base_version = if is_same_history { known_version } else { TableVersion::default() };
        let mut update = TableUpdate {
            base_version,
            version: self.version,
            client_generation: Some(self.record.client_generation),
            ..TableUpdate::default()
        };
        let first_change = (base_version.sequence.saturating_add(1), Subject::Cluster);
        for &(_, subject) in self.history.range(first_change..) {
            match subject {
                Subject::Server(id) if self.servers[&id].mode == ServerMode::Absent => {
                    update.removed_servers.push(id);
                }
                Subject::Server(id) => update.servers.push(self.servers[&id].info.clone()),
                Subject::Route(id) => {
                    update.routes.push((id, self.get_partition(id).route.clone()))
                }
                Subject::Cluster
                | Subject::Placement(_)
                | Subject::Outage(_)
                | Subject::Capacity(_) => {}
            }
        }
        update
    }
}
