//! What the transactions of one primary share, apart from its replicated state.

pub(crate) mod clock;
pub(crate) mod load;
pub(crate) mod outcomes;
pub(crate) mod reservations;
pub(crate) mod scheduler;

use std::time::Duration;

use smallvec::SmallVec;
use stampede_base::Turn;
use stampede_base::prefetch::Depth;
use stampede_partition::feed::FeedSlot;
use stampede_partition::history::{PartitionHistory, RowHistory};
use stampede_partition::metadata::{
    KEY_FLOOR_GROUP, KeyFloor, OUTCOME_BASELINE_GROUP, read_metadata,
};
use stampede_protocol::commit::AttemptId;
use stampede_protocol::id::{Epoch, LogIndex, PartitionId};
use stampede_protocol::routing::Route;
use stampede_protocol::standby::PassiveRole;
use stampede_protocol::time::{CommitTimestamp, Timestamp};
use stampede_replication::PrimaryHandle;
use stampede_store::prefetch::{prefetch_bytes, prefetch_value};

use self::clock::Expiry;
use self::load::PartitionLoad;
use self::outcomes::Outcomes;
use self::reservations::Reservations;
use self::scheduler::Scheduler;
use crate::compute_next_tick;
use crate::concurrency::LockManager;
use crate::keys::QueuedKeys;
use crate::log_readers::LogLease;
use crate::standby::{PartialRequest, RoleChange, read_role};

/// The period of the timer that logs the completed decisions that no entry has taken along.
const COMPLETION_PERIOD: Duration = Duration::from_millis(60);

/// The slow timers of a partition.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Timer {
    Reservations,
    Scheduler,
    Expiry,
    KeyExpiry,
    Outcomes,
    FeedRetention,
    LogLeases,
}

impl Timer {
    pub const ALL: [Self; 7] = [
        Self::Reservations,
        Self::Scheduler,
        Self::Expiry,
        Self::KeyExpiry,
        Self::Outcomes,
        Self::FeedRetention,
        Self::LogLeases,
    ];
}

/// Why a partition stops serving on this worker.
pub struct Departure {
    /// Where its clients go.
    pub route: Route,
    /// Whether a handover has begun, which may fail. The engine then keeps the partition's intents and
    /// decisions. Otherwise the partition must be attached again before it takes a message.
    pub is_provisional: bool,
}

/// Present in a partition while interactive transactions use it, which few partitions see.
#[derive(Default)]
pub(crate) struct InteractiveState {
    pub reservations: Reservations,
    pub scheduler: Scheduler,
}

/// The transaction state of one primary in one epoch. Its attempts, intents and locks are in the
/// [`Engine`](crate::Engine) of its worker.
#[repr(C)]
pub struct PartitionService {
    pub(crate) partition: PartitionId,
    pub(crate) is_awaiting_restore: bool,
    pub(crate) passive_role: Option<PassiveRole>,
    pub(crate) feeds: FeedSlot,
    pub(crate) epoch: Epoch,
    pub(crate) attempt_count: u64,
    /// Until then, the home tests its operations before it sends `Prepare`s.
    pub(crate) early_test_deadline: Timestamp,
    pub(crate) load: PartitionLoad,
    /// The earliest of `deadlines`.
    earliest_deadline: Timestamp,
    /// The decisions that the next entry removes, and when they get an entry of their own.
    completed_decisions: SmallVec<[LogIndex; 2]>,
    completion_deadline: Timestamp,
    /// Indexed by timer.
    deadlines: [Timestamp; Timer::ALL.len()],
    pub(crate) expiry: Expiry,
    pub(crate) outcomes: Outcomes,
    /// Most messages read only the fields before this one.
    pub(crate) interactive: Option<Box<InteractiveState>>,
    pub(crate) key_floor: Box<KeyFloor>,
    /// The worker's clock when the partition was attached. The row history starts there.
    pub(crate) attach_timestamp: CommitTimestamp,
    pub(crate) log_leases: Vec<LogLease>,
    /// When this service began, or last raised the applied cut of a standby.
    pub(crate) cut_applied_at: Timestamp,
    pub(crate) role_change: Option<Box<RoleChange>>,
    pub(crate) partial_request: Option<Box<PartialRequest>>,
    pub(crate) queued_keys: QueuedKeys,
}

impl PartitionService {
    /// The size of the first fields, which are all that most messages read.
    pub const HOT_BYTES: usize = std::mem::offset_of!(Self, interactive);

    /// Creates the service of a new primary. It takes messages once it is
    /// [attached](crate::Engine::attach_partition).
    pub fn new(primary: &mut PrimaryHandle, turn: &Turn) -> Self {
        let now = turn.now;
        let passive_role = read_role(primary.get_state()).to_passive_role();
        Self {
            passive_role,
            role_change: None,
            partial_request: None,
            queued_keys: QueuedKeys::default(),
            partition: primary.get_partition(),
            is_awaiting_restore: crate::is_awaiting_restore(primary.get_state()),
            feeds: match passive_role {
                // Its feeds may be those of an incomplete image. Its promotion starts a new service.
                Some(PassiveRole::Standby) => FeedSlot::default(),
                _ => FeedSlot::load(primary),
            },
            epoch: primary.get_epoch(),
            attempt_count: 0,
            early_test_deadline: Timestamp::default(),
            load: PartitionLoad {
                min_outcome_bytes: read_metadata(primary.get_state(), OUTCOME_BASELINE_GROUP)
                    .flatten(),
                ..PartitionLoad::default()
            },
            earliest_deadline: now,
            completed_decisions: SmallVec::new(),
            completion_deadline: Timestamp::NEVER,
            expiry: Expiry::new(primary, turn.lifetime_clock.get_time()),
            outcomes: Outcomes::new(primary),
            interactive: None,
            key_floor: read_metadata(primary.get_state(), KEY_FLOOR_GROUP).unwrap_or_default(),
            attach_timestamp: CommitTimestamp::MAX,
            log_leases: Vec::new(),
            cut_applied_at: now,
            deadlines: [now; _],
        }
    }

    /// Starts the clock of the rows' lifetimes at the election of `primary`, whose service starts later.
    pub fn start_expiry_clock(primary: &mut PrimaryHandle, turn: &Turn) {
        Expiry::new(primary, turn.lifetime_clock.get_time());
    }

    /// Returns a lower bound of the age of a standby's cut. It holds even if commit times are ahead (R70).
    pub fn get_min_cut_age(&self, now: Timestamp) -> Duration {
        now - self.cut_applied_at
    }

    /// Returns the epoch in which the primary was elected.
    #[inline]
    pub fn get_epoch(&self) -> Epoch {
        self.epoch
    }

    /// Returns what the last request has left for the worker to do, once.
    pub fn take_role_change(&mut self) -> Option<RoleChange> {
        self.role_change.take().map(|change| *change)
    }

    /// Makes the pass `depth` over what the insert of an idempotency key reads.
    #[inline]
    pub(crate) fn prefetch_key_floor(&self, depth: Depth) {
        match depth {
            0 => prefetch_bytes(self, Self::HOT_BYTES..size_of::<Self>()),
            1 => prefetch_value(&*self.key_floor),
            _ => {
                self.key_floor.generation.prefetch_last_step();
                self.key_floor.uuid.prefetch_last_step();
            }
        }
    }

    /// Returns when to call [`Engine::handle_timeout`](crate::Engine::handle_timeout).
    #[inline]
    pub fn get_deadline(&self) -> Timestamp {
        self.earliest_deadline.min(self.completion_deadline)
    }

    /// Makes `timer` expire at `deadline`, unless it expires earlier.
    pub(crate) fn advance_timer(&mut self, timer: Timer, deadline: Timestamp) {
        self.deadlines[timer as usize] = self.deadlines[timer as usize].min(deadline);
        self.earliest_deadline = self.earliest_deadline.min(deadline);
    }

    /// Returns this primary's part of the worker's `history`.
    #[inline]
    pub(crate) fn select_history<'a>(&self, history: &'a RowHistory) -> PartitionHistory<'a> {
        PartitionHistory {
            history,
            partition: self.partition,
            attach_timestamp: self.attach_timestamp,
        }
    }

    #[inline]
    pub(crate) fn is_timer_due(&self, timer: Timer, now: Timestamp) -> bool {
        self.earliest_deadline <= now && self.deadlines[timer as usize] <= now
    }

    /// Stops `timer` if it has expired. Returns whether it has.
    pub(crate) fn poll_timer(&mut self, timer: Timer, now: Timestamp) -> bool {
        let is_due = self.is_timer_due(timer, now);
        if is_due {
            self.deadlines[timer as usize] = Timestamp::NEVER;
            self.earliest_deadline = self.deadlines.into_iter().fold(Timestamp::NEVER, Ord::min);
        }
        is_due
    }

    /// Has the decision of the entry `index` removed by the next entry.
    #[inline]
    pub(crate) fn complete_decision(&mut self, index: LogIndex, now: Timestamp) {
        if self.completed_decisions.is_empty() {
            self.completion_deadline = compute_next_tick(now, COMPLETION_PERIOD);
        }
        self.completed_decisions.push(index);
    }

    /// Returns a decision that the open entry is to remove.
    #[inline]
    pub(crate) fn pop_completed_decision(&mut self) -> Option<LogIndex> {
        self.completion_deadline = Timestamp::NEVER;
        self.completed_decisions.pop()
    }

    /// Returns `reservation` if it is held in this partition.
    #[inline]
    pub(crate) fn find_held_reservation(&self, reservation: Option<u64>) -> Option<u64> {
        reservation.filter(|&id| {
            self.interactive.as_ref().is_some_and(|state| state.reservations.is_held(id))
        })
    }

    /// Returns the fetch that was fresh for `reservation`, if that is held in this partition.
    #[inline]
    pub(crate) fn find_reservation_fetch(
        &self,
        reservation: Option<u64>,
    ) -> Option<stampede_base::FetchTicket> {
        let id = reservation?;
        self.interactive.as_ref()?.reservations.find_fetch(id)
    }

    #[inline]
    pub(crate) fn release_reservation(
        &mut self,
        locks: &mut LockManager,
        reservation: Option<u64>,
    ) {
        if let Some(reservation) = reservation
            && let Some(state) = &mut self.interactive
        {
            state.reservations.release_reservation(locks, &mut self.load, reservation);
        }
    }

    /// Returns the id of a new attempt of this home.
    #[inline]
    pub(crate) fn issue_attempt_id(&mut self) -> AttemptId {
        self.attempt_count += 1;
        AttemptId { issuer: self.epoch.0, number: self.attempt_count }
    }
}
