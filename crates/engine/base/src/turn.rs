//! What every state machine of a worker reads during one turn of its loop.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use stampede_pacing::LoadState;
use stampede_protocol::commit::CommitClock;
use stampede_protocol::membership::Member;
use stampede_protocol::peer::GrowthLimit;
use stampede_protocol::sequencer::Tick;
use stampede_protocol::time::{CommitTimestamp, Timestamp};
use stampede_protocol::wall_clock::{ClockErrors, MAX_COMMIT_CLOCK_LEAD, WallClockReading};

use crate::{
    AgreedClock, CoverageMarks, FetchTicket, Fetches, LifetimeClock, MemoryShare, Pressure,
    RateSample, Resources, Settings, TimeReference, TimestampSource, TransactionMetrics,
};

/// An expiry needs this many timestamps left in the tick: for its own `on_expire`, and for the commit that has met it.
const EXPIRY_TIMESTAMP_RESERVE: u64 = 2 * stampede_protocol::limits::MAX_EXPIRY_UPDATE_COUNT as u64;

/// The time, identity, settings and randomness of one worker. It gives access to no output.
pub struct Turn {
    /// A time that the driver read after it had received all input so far. The process can stall at
    /// any instruction, so the present may be later by any amount.
    pub now: Timestamp,
    /// The start of the current turn. Input that arrived after it may still be unread.
    pub start_time: Timestamp,
    /// The time of `agreed_clock` at `now`, since 1970. If most clocks are wrong, it may be wrong by any
    /// amount, and may jump in either direction.
    pub unix_time: Duration,
    /// The source of `unix_time`.
    pub agreed_clock: AgreedClock,
    /// The time on which rows expire.
    pub lifetime_clock: LifetimeClock,
    /// The source of votes and commit timestamps.
    pub commit_clock: CommitClock,
    /// The requests to the sequencer, and their results.
    pub fetches: Fetches,
    /// What raises `commit_clock`.
    pub timestamp_source: TimestampSource,
    /// A restart election in which this server votes raises the winner's clock at least to this (R28).
    pub durable_ceiling: CommitTimestamp,
    /// What `lifetime_clock` subtracts from the monotonic time. All workers of the server share it.
    pub clock_gain_us: Arc<AtomicU64>,
    /// This server process.
    pub member: Member,
    /// The index of this worker.
    pub worker_index: u16,
    /// The timeouts and budgets.
    pub settings: Settings,
    /// The only source of randomness.
    pub rng: SmallRng,
    /// The load of the worker.
    pub pressure: Pressure,
    /// The use of the worker's core, and the delays that it measures.
    pub load: LoadState,
    /// The memory and the disk space of the server.
    pub resources: Resources,
    /// The large results that this worker holds, as a part of the server's [output](crate::output_budget).
    pub output_share: MemoryShare,
    /// The counts of rare branches.
    pub marks: CoverageMarks,
    /// The latencies and the failures of transactions.
    pub metrics: TransactionMetrics,
    /// Whether the server has begun a graceful stop.
    pub is_stopping: bool,
}

impl Turn {
    /// Creates the state of an idle worker, all of whose randomness derives from `seed`.
    pub fn new(
        member: Member,
        worker_index: u16,
        settings: Settings,
        seed: u64,
        now: Timestamp,
    ) -> Self {
        Self {
            now,
            start_time: now,
            unix_time: Duration::ZERO,
            agreed_clock: AgreedClock::default(),
            lifetime_clock: LifetimeClock::new(now),
            commit_clock: CommitClock::default(),
            fetches: Fetches::default(),
            timestamp_source: TimestampSource::WallClock,
            durable_ceiling: CommitTimestamp::ZERO,
            clock_gain_us: Arc::default(),
            member,
            worker_index,
            settings,
            rng: SmallRng::seed_from_u64(seed),
            pressure: Pressure::default(),
            load: LoadState::default(),
            resources: Resources::default(),
            output_share: MemoryShare::default(),
            marks: CoverageMarks::default(),
            metrics: TransactionMetrics::default(),
            is_stopping: false,
        }
    }

    /// Advances all clocks to `now`, and to the last reading of the host's clock.
    #[inline]
    pub fn advance_time(&mut self, now: Timestamp) {
        self.agreed_clock.follow_host_drift(now, &self.settings);
        self.unix_time = self.agreed_clock.get_unix_time(now, &self.settings);
        if self.timestamp_source == TimestampSource::WallClock && self.agreed_clock.has_agreement()
        {
            self.advance_commit_clock(now);
        }
        self.lifetime_clock.advance_time(now, &self.clock_gain_us);
        self.now = now;
    }

    /// Records the `reading` with which `member` has answered this worker's ping from `sent_at`, in a cluster
    /// of `server_count`.
    pub fn record_peer_clock(
        &mut self,
        member: Member,
        reading: WallClockReading,
        sent_at: Timestamp,
        server_count: usize,
    ) {
        self.agreed_clock.record_sample(
            (member.server, reading),
            sent_at,
            self.now,
            server_count,
            &self.settings,
        );
        let sample = RateSample { sent_at, received_at: self.now, peer_time: reading.process_time };
        self.lifetime_clock.record_sample(member, sample, &self.settings);
        self.advance_time(self.now);
    }

    /// Follows the planner's time in `reference`.
    pub fn follow_time_reference(&mut self, reference: TimeReference) {
        self.agreed_clock.follow_reference(reference, self.now, &self.settings);
        self.advance_time(self.now);
    }

    /// Returns the errors of this worker's clocks.
    pub fn measure_clock_errors(&self) -> ClockErrors {
        let lead =
            Duration::from_nanos(self.commit_clock.get_latest().0).saturating_sub(self.unix_time);
        let is_ahead = self.agreed_clock.has_agreement() && lead >= MAX_COMMIT_CLOCK_LEAD;
        ClockErrors {
            commit_lead_ms: if is_ahead { lead.as_millis() as u64 } else { 0 },
            ..self.agreed_clock.measure_errors(self.now, &self.settings)
        }
    }

    /// A commit clock that is ahead of the wall clock runs at half speed, so that commit times keep advancing
    /// while the wall clock catches up.
    #[inline]
    fn advance_commit_clock(&mut self, now: Timestamp) {
        let (latest, wall_clock) =
            (self.commit_clock.get_latest(), CommitTimestamp::from_unix_time(self.unix_time));
        self.commit_clock.raise_to(if latest > wall_clock {
            latest + (now - self.now) / 2
        } else {
            wall_clock
        });
    }

    /// Returns the commit time of the present. The commit clock of an idle worker may be hours old (R74).
    pub fn estimate_commit_time(&self) -> CommitTimestamp {
        self.commit_clock.get_latest().max(CommitTimestamp::from_unix_time(self.unix_time))
    }

    /// Requests a fresh fetch. Without a sequencer, the ticket is complete.
    #[inline]
    pub fn request_fetch(&mut self) -> FetchTicket {
        match self.timestamp_source {
            TimestampSource::WallClock => FetchTicket::default(),
            _ => self.fetches.request_fetch(),
        }
    }

    /// Returns how many timestamps the worker may issue before its next fetch (R74).
    #[inline]
    fn count_free_timestamps(&self) -> u64 {
        if self.timestamp_source == TimestampSource::WallClock
            || stampede_mutation::is_mutated("timestamp-leaves-its-tick")
        {
            return u64::MAX;
        }
        Tick::TIMESTAMP_COUNT - 1 - self.commit_clock.get_latest().0 % Tick::TIMESTAMP_COUNT
    }

    /// Returns whether a transaction may commit without another fetch (R74).
    #[inline]
    pub fn can_issue_timestamp(&self) -> bool {
        self.count_free_timestamps() > 0
    }

    /// Returns whether a row may expire without another fetch. It requests one in any case, so that a mass expiry
    /// finds a new tick in its next turn.
    pub fn try_reserve_expiry_timestamps(&mut self) -> bool {
        self.request_fetch();
        self.count_free_timestamps() >= EXPIRY_TIMESTAMP_RESERVE
    }

    /// Returns the vote of a new intent, which commits above it (R24).
    #[inline]
    pub fn issue_vote(&mut self) -> CommitTimestamp {
        match self.timestamp_source {
            TimestampSource::WallClock => self.issue_timestamp(),
            _ => self.commit_clock.get_latest(),
        }
    }

    /// Returns a timestamp above all that this worker has issued or seen.
    #[inline]
    pub fn issue_timestamp(&mut self) -> CommitTimestamp {
        if !self.can_issue_timestamp() {
            // Only an entry without a commit gets here. The clock must stay in its issued tick (R74).
            self.fetches.request_fetch();
            return CommitTimestamp(self.commit_clock.get_latest().0 + 1);
        }
        self.commit_clock.issue_timestamp()
    }

    /// Returns the size of the data at which this server, which holds `data_bytes`, would refuse
    /// growth, and the limit that sets it.
    pub fn compute_capacity(&self, data_bytes: u64) -> (u64, GrowthLimit) {
        let Resources { resident_bytes, max_disk_data_bytes, .. } = self.resources;
        let overhead_bytes = resident_bytes.saturating_sub(data_bytes);
        match self.settings.memory_limit_bytes.saturating_sub(overhead_bytes) {
            max_bytes if max_bytes <= max_disk_data_bytes => (max_bytes, GrowthLimit::Memory),
            _ => (max_disk_data_bytes, GrowthLimit::Disk),
        }
    }

    /// Returns the strictest limit that this server has reached, if any.
    #[inline]
    pub fn get_strictest_limit(&self) -> Option<GrowthLimit> {
        let allowance = self.resources.is_compaction_behind.then_some(GrowthLimit::MemoryAllowance);
        allowance.or(self.pressure.get_reached_limit())
    }

    /// Counts one pass through the rare branch `mark`.
    #[cold]
    pub fn record_mark(&mut self, mark: impl Into<&'static str>) {
        self.marks.record_mark(mark.into());
    }

    /// Returns whether the fault point `mark` fires. It never does outside the simulator.
    #[inline]
    pub fn is_fault_injected(&mut self, mark: impl Into<&'static str>) -> bool {
        let probability = self.settings.fault_probability;
        let is_injected = probability > 0.0 && self.rng.random_bool(probability);
        if is_injected {
            self.record_mark(mark);
        }
        is_injected
    }

    /// Returns a random duration between `duration` and 1.5 times `duration`.
    pub fn add_jitter(&mut self, duration: Duration) -> Duration {
        duration.mul_f64(self.rng.random_range(1.0..1.5))
    }
}
