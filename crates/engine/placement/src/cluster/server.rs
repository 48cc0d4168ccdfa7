//! What the planner knows of one server, and what it may give to it.

use std::collections::BTreeSet;
use std::time::Duration;

use rustc_hash::FxHashMap;
use stampede_protocol::admin::activity::Activity;
use stampede_protocol::admin::status::{HotRow, InDoubtRow, MigrationStatus, ServerState};
use stampede_protocol::admin::{LoadProgress, MAX_DATA_SHARE};
use stampede_protocol::cluster_version::ServerVersions;
use stampede_protocol::control::{Redundancy, ServerDiagnostics, WorkerLoad};
use stampede_protocol::id::{Incarnation, ServerId};
use stampede_protocol::peer::GrowthLimit;
use stampede_protocol::routing::ServerInfo;
use stampede_protocol::time::Timestamp;
use stampede_protocol::wall_clock::ClockErrors;

use super::slowness::Slowness;
use super::{BASE_WEIGHT, Partition};
use crate::record::{Outage, ServerMode};

/// A server takes part in this many copies at once, whatever their size.
const MIN_COPY_COUNT: i64 = 4;
/// It takes part in more while their weight is below this: 64 small copies, or 256 MiB.
const MAX_COPY_COUNT: i64 = 64;
const MAX_COPY_BYTES: i64 = 256 << 20;

/// One server.
#[derive(Default)]
pub(crate) struct Server {
    pub info: ServerInfo,
    pub mode: ServerMode,
    /// The process of the last report, or `None` if this planner has received none.
    pub incarnation: Option<Incarnation>,
    pub versions: Option<ServerVersions>,
    pub release: Option<String>,
    pub sequencer: stampede_protocol::sequencer::SequencerStatus,
    /// The time of the last report, or of this planner's start.
    pub reported_at: Timestamp,
    /// The furthest that any start since that report has loaded its data.
    pub load_progress: Option<LoadProgress>,
    /// When a start last advanced.
    pub load_advanced_at: Timestamp,
    /// When it counts as down unless it reports again. A peer's suspicion brings this forward.
    pub down_at: Timestamp,
    /// The start of the current run of reports from one process.
    pub up_since: Timestamp,
    /// [`ServerReport::capacity`](stampede_protocol::control::ServerReport::capacity), once known.
    pub capacity: Option<(u64, GrowthLimit)>,
    /// The capacity in its record, which is all that a planner knows of a silent server.
    pub logged_capacity: Option<(u64, GrowthLimit)>,
    /// At its limit, it gives copies away down to this size of its data before its next report.
    pub relief_target_bytes: i64,
    pub workers: Vec<WorkerLoad>,
    /// The servers that any of its workers finds unresponsive.
    pub suspected_servers: BTreeSet<ServerId>,
    pub hot_rows: Vec<HotRow>,
    pub in_doubt_rows: Vec<InDoubtRow>,
    pub activity: Activity,
    pub failover_count: u64,
    pub diagnostics: ServerDiagnostics,
    pub clock_errors: Option<ClockErrors>,
    pub totals: Totals,
    /// The weight that it would have if the copies were as even as the zone rule allows.
    pub even_weight: i64,
    /// Whether it fell well below its share of the copies and has not reached that share since.
    pub is_filling: bool,
    /// It receives no automatic move before this time, because it is new or one has failed.
    pub avoided_until: Timestamp,
    /// Whether a move of its present drain has failed while it was the primary.
    pub has_failed_drain_move: bool,
    pub slowness: Slowness,
    /// The empty server that has taken over its address, and so shows that it is gone.
    pub successor: Option<ServerId>,
    pub logged_outage: Outage,
    /// The uptime in its last report.
    pub uptime: Option<Duration>,
    /// The verdict that it has last reported or been sent.
    pub redundancy: Redundancy,
    pub verdict_sent_at: Timestamp,
}

/// The sums over the intended placement of all partitions, for one server.
#[derive(Default)]
pub(crate) struct Totals {
    pub replica_count: i64,
    pub weight: i64,
    pub preferred_count: i64,
    /// The number of partitions that it shares with each of its peers, and with itself.
    pub shared_counts: FxHashMap<ServerId, i64>,
    /// The number of copies in progress that it may send or receive.
    pub copy_count: i64,
    pub copy_weight: i64,
}

impl Server {
    pub fn is_down(&self, now: Timestamp) -> bool {
        self.down_at <= now
    }

    /// Returns whether its copies are to be rebuilt elsewhere, if their primaries miss it too.
    pub fn is_lost(&self, now: Timestamp, repair_delay: Duration) -> bool {
        self.successor.is_some() || now - self.reported_at.max(self.load_advanced_at) > repair_delay
    }

    /// Only a new maximum counts, so that a server that always fails during its start is replaced.
    pub fn record_load_progress(&mut self, progress: LoadProgress, now: Timestamp) {
        if self.load_progress.is_none_or(|known| known.loaded_bytes < progress.loaded_bytes) {
            (self.load_progress, self.load_advanced_at) = (Some(progress), now);
        }
    }

    pub fn is_stopping(&self) -> bool {
        self.workers.iter().any(|worker| worker.is_stopping)
    }

    pub fn is_saturated(&self) -> bool {
        self.workers.iter().any(|worker| worker.is_saturated)
    }

    pub fn is_out_of_memory(&self) -> bool {
        self.workers.iter().any(|worker| worker.is_out_of_memory)
    }

    /// Returns whether it is at its limit, and the moves since its last report do not relieve it.
    pub fn is_above_relief_target(&self) -> bool {
        self.is_out_of_memory() && self.count_intended_bytes() > self.relief_target_bytes
    }

    /// Sets `relief_target_bytes` to the size up to which a repair would fill it again. It scales the
    /// intended size, because the primaries measure that, and their copies may be smaller than its own.
    pub fn update_relief_target(&mut self) {
        let data_bytes: u64 = self.workers.iter().map(|worker| worker.byte_count).sum();
        let max_bytes =
            self.capacity.map_or(data_bytes, |(max_bytes, _)| max_bytes.min(data_bytes));
        let retained_share = MAX_DATA_SHARE * max_bytes as f64 / data_bytes.max(1) as f64;
        self.relief_target_bytes = (retained_share * self.count_intended_bytes() as f64) as i64;
    }

    /// Returns whether an automatic move may give it a primary role.
    pub fn can_take_role(&self, now: Timestamp) -> bool {
        self.is_usable(now) && !self.slowness.is_slow()
    }

    /// Returns whether it is up, and neither leaving nor avoided.
    pub fn is_usable(&self, now: Timestamp) -> bool {
        self.mode == ServerMode::Active && self.is_available(now)
    }

    /// Like [`Self::is_usable`], even if it is draining.
    pub fn is_available(&self, now: Timestamp) -> bool {
        self.incarnation.is_some()
            && !self.is_down(now)
            && self.avoided_until <= now
            && !self.is_stopping()
    }

    /// Returns whether a peer has connected to its advertised address.
    pub fn accepts_connections(&self) -> bool {
        self.diagnostics.is_address_confirmed
    }

    /// Returns whether it has been up for less than `timeout`, and its address check has no result yet.
    pub fn is_awaiting_address_check(&self, now: Timestamp, timeout: Duration) -> bool {
        !self.accepts_connections()
            && !self.diagnostics.is_unreachable
            && now - self.up_since < timeout
    }

    /// Returns whether an automatic move may give it a copy.
    pub fn can_take_copy(&self, now: Timestamp) -> bool {
        self.can_take_required_copy(now) && self.accepts_connections()
    }

    /// Like [`Self::can_take_copy`], for a lost or drained copy, which an unreachable server may take too.
    pub fn can_take_required_copy(&self, now: Timestamp) -> bool {
        self.is_usable(now) && !self.is_out_of_memory()
    }

    pub fn get_state(&self, now: Timestamp, migrations: &[MigrationStatus]) -> ServerState {
        let is_empty = || {
            self.totals.replica_count == 0
                && migrations.iter().all(|step| step.from != self.info.id)
        };
        match self.mode {
            _ if self.is_down(now) => ServerState::Down,
            ServerMode::Draining if is_empty() => ServerState::Drained,
            ServerMode::Draining => ServerState::Draining,
            ServerMode::Active | ServerMode::Absent => ServerState::Up,
        }
    }

    /// Returns the size of the copies that it will hold once the active moves have ended.
    pub fn count_intended_bytes(&self) -> i64 {
        self.totals.weight - self.totals.replica_count * BASE_WEIGHT
    }

    /// Returns the share of its capacity that it uses with `added_bytes` more. It is infinite while
    /// the capacity is unknown.
    pub fn compute_data_share(&self, added_bytes: i64) -> f64 {
        let byte_count = (self.count_intended_bytes() + added_bytes) as f64;
        self.capacity.map_or(f64::INFINITY, |(max_bytes, _)| byte_count / max_bytes.max(1) as f64)
    }

    /// Returns whether a copy of `partition` fits within its memory and its disk.
    pub fn has_capacity_for(&self, partition: &Partition) -> bool {
        self.compute_data_share(partition.weight - BASE_WEIGHT) <= MAX_DATA_SHARE
    }

    /// Returns whether it may take part in one more repair, drain or rebalancing copy.
    pub fn has_copy_capacity(&self) -> bool {
        let count = self.totals.copy_count;
        let byte_count = self.totals.copy_weight - count * BASE_WEIGHT;
        count < MIN_COPY_COUNT || (count < MAX_COPY_COUNT && byte_count < MAX_COPY_BYTES)
    }
}
