//! The table of unfinished requests.

use std::time::Duration;

use serde::Serialize;
use stampede_prefetch::prefetch_elements;
use stampede_protocol::Consistency;
use stampede_protocol::commit::AttemptId;
use stampede_protocol::error::Error;
use stampede_protocol::id::{PartitionId, TransactionId};
use stampede_protocol::time::Timestamp;
use stampede_protocol::transaction::Priority;

use super::links::LinkIndex;
use super::request_limit::Charge;
use crate::outcome::Target;

const SLOT_BITS: u32 = 24;
/// The largest number of unfinished requests that a [`RequestId`] can address.
pub(super) const MAX_REQUEST_COUNT: usize = 1 << SLOT_BITS;
/// A freed slot keeps a body buffer up to this capacity.
const MAX_RETAINED_BYTES: usize = 2048;
const MAX_PREFETCHED_BODY_BYTES: usize = 384;

/// The time that a request stays on a suspected link after its first stall, plus 1 us per byte.
const MIN_STALL_TIMEOUT: Duration = Duration::from_millis(240);

/// The position of a request in the table.
pub(super) type Slot = usize;

/// The `request_id` on the wire: a slot and a serial number that changes with each transition, so
/// that a late response or timer finds nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub(super) struct RequestId(pub u64);

/// Identifies the requests that one cancellation ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct CallId(pub u64);

/// What a request asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    /// A transaction that cannot write.
    Read,
    /// A transaction that gets a new id after each abort.
    Write,
    /// A transaction whose id the caller knows, and which can therefore use no other.
    PreparedWrite,
    Reserve,
    ReserveUnconfirmed,
    Schedule,
    Status,
    /// A request that may reach a cluster that the client has not accepted.
    RestoreCheck,
    /// An encoded `RequestBody`.
    Call(Target),
    /// Sends nothing, and ends once the client can issue ids.
    AwaitReadiness,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum State {
    Free,
    /// Waits for a route, a connection, a client generation or the end of a backoff.
    Unsent,
    Sent(LinkIndex),
}

/// What is known of earlier copies of the request under its current id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum History {
    /// None was sent, or each was refused or redirected.
    NotExecuted,
    /// One was not answered, so only the home's log can tell whether the id commits (R12).
    InDoubt,
    /// In doubt, and a resend was refused. The request is now a status query.
    Settling,
    /// The status query answered "committed". A resend fetches the recorded results.
    Committed,
}

/// The parameters that all requests of one transaction share.
#[derive(Clone, Copy, Debug)]
pub(super) struct Session {
    pub priority: Priority,
    /// When `priority` was drawn.
    pub start_time: Timestamp,
    /// No attempt starts or runs after this time, which leaves a margin to learn its outcome.
    pub cutoff: Timestamp,
    pub deadline: Timestamp,
    pub reservation: Option<u64>,
    /// Whether a conflict on a version check ends the request, so that the logic runs again.
    pub is_interactive: bool,
    /// Whether the deadline moves while the request's link is in the middle of a response.
    pub is_download: bool,
    pub consistency: Consistency,
    pub allows_oversized_rows: bool,
    /// `None` if the transaction cannot be cancelled.
    pub call: Option<CallId>,
}

impl Session {
    /// Returns the session for settling an idempotency key, which may use the margin.
    pub fn to_settling(self) -> Self {
        Self { cutoff: self.deadline, reservation: None, ..self }
    }
}

pub(super) struct PendingRequest<C> {
    /// `None` in a free slot, and in a request of the executor itself.
    pub continuation: Option<C>,
    serial: u32,
    pub state: State,
    pub kind: Kind,
    pub history: History,
    /// `None` until the home is chosen.
    pub partition: Option<PartitionId>,
    pub id: Option<TransactionId>,
    /// The attempt for which the client has sent `Prepare`s.
    pub direct_attempt: Option<AttemptId>,
    pub session: Session,
    pub attempt_count: u32,
    /// How often a stale read was sent to a follower. From the second time on, any copy answers it.
    pub follower_count: u32,
    /// Whether it reads several partitions.
    pub needs_primary: bool,
    /// Whether its last routing has chosen a follower.
    pub is_for_follower: bool,
    /// When the last copy was sent.
    pub sent_at: Timestamp,
    /// What the sent copy counts in the limit of its link.
    pub charge: Charge,
    /// Whether it waits for that limit.
    pub is_in_backlog: bool,
    /// The number of copies that were withdrawn from a suspected link.
    pub stall_count: u8,
    /// Why the previous attempt failed.
    pub last_error: Option<Box<Error>>,
    /// The encoded operations, or the encoded body of a call.
    pub body: Vec<u8>,
}

impl<C> PendingRequest<C> {
    /// Returns whether the request starts work, and so may wait for the limit of its link. Any other
    /// request ends a reservation or learns an outcome, and never waits.
    #[inline]
    pub fn is_new_transaction(&self) -> bool {
        matches!(self.kind, Kind::Read | Kind::Write)
            && self.history == History::NotExecuted
            && self.session.reservation.is_none()
    }

    /// Returns whether the request is a stale read that may go to a follower once more.
    #[inline]
    pub fn accepts_follower(&self) -> bool {
        self.has_follower_path() && self.follower_count <= self.attempt_count
    }

    /// Returns whether the request is a stale read that a follower may serve.
    #[inline]
    pub fn has_follower_path(&self) -> bool {
        self.session.consistency == Consistency::Stale && !self.needs_primary
    }

    /// Returns whether the request may leave its suspected link for another path to the same answer. Each
    /// copy stays twice as long as the last, so one is answered however slow all paths are.
    pub fn can_change_path(&self, now: Timestamp) -> bool {
        let timeout = MIN_STALL_TIMEOUT + Duration::from_micros(self.body.len() as u64);
        let exponent = self.stall_count.checked_sub(1);
        exponent.is_none_or(|exponent| now - self.sent_at >= timeout * (1 << exponent.min(16)))
    }

    /// Returns whether a copy that was sent may have committed, or may still do so.
    pub fn may_commit(&self) -> bool {
        matches!(self.kind, Kind::Write | Kind::PreparedWrite)
            && (self.state != State::Unsent || self.history != History::NotExecuted)
    }
}

/// A slab of requests. Slots and their buffers are reused, so a request allocates nothing.
pub(super) struct RequestTable<C> {
    slots: Vec<PendingRequest<C>>,
    free_slots: Vec<u32>,
    /// The next timeout of each slot. A scan replaces a timer per request: see [`Self::collect_expired`].
    timeouts: Vec<Timestamp>,
    /// At most the earliest of `timeouts`.
    earliest_timeout: Timestamp,
}

impl<C> RequestTable<C> {
    pub fn new() -> Self {
        Self {
            slots: Vec::new(),
            free_slots: Vec::new(),
            timeouts: Vec::new(),
            earliest_timeout: Timestamp::NEVER,
        }
    }

    pub fn get_request_count(&self) -> usize {
        self.slots.len() - self.free_slots.len()
    }

    pub fn iterate_continuations(&mut self) -> impl Iterator<Item = &mut C> {
        self.slots.iter_mut().filter_map(|request| request.continuation.as_mut())
    }

    pub fn get_slot_count(&self) -> usize {
        self.slots.len()
    }

    #[inline]
    pub fn insert(
        &mut self,
        kind: Kind,
        session: Session,
        body: &[u8],
        continuation: Option<C>,
    ) -> Slot {
        let mut request = PendingRequest {
            continuation,
            serial: 0,
            state: State::Unsent,
            kind,
            history: History::NotExecuted,
            partition: None,
            id: None,
            direct_attempt: None,
            session,
            attempt_count: 1,
            follower_count: 0,
            needs_primary: false,
            is_for_follower: false,
            sent_at: Timestamp(0),
            charge: Charge::default(),
            is_in_backlog: false,
            stall_count: 0,
            last_error: None,
            body: Vec::new(),
        };
        let slot = self.free_slots.pop().map_or(self.slots.len(), |slot| slot as Slot);
        if let Some(previous) = self.slots.get_mut(slot) {
            request.serial = previous.serial;
            request.body = std::mem::take(&mut previous.body);
            *previous = request;
        } else {
            self.slots.push(request);
            self.timeouts.push(Timestamp::NEVER);
        }
        self.slots[slot].body.extend_from_slice(body);
        self.set_timeout(slot, session.cutoff);
        self.prefetch_free_slots();
        slot
    }

    /// Starts to load the body buffer of the next insertion, and the slot of the one after it.
    #[inline]
    fn prefetch_free_slots(&self) {
        if let [.., second, first] = self.free_slots[..] {
            prefetch_elements(&self.slots, second as Slot, 1);
            let body = &self.slots[first as Slot].body;
            prefetch_elements(body, 0, body.capacity().min(MAX_PREFETCHED_BODY_BYTES));
        }
    }

    /// Starts to load the request `id`, which need not exist.
    #[inline]
    pub fn prefetch_request(&self, id: RequestId) {
        prefetch_elements(&self.slots, id.0 as Slot % MAX_REQUEST_COUNT, 1);
    }

    /// Frees `slot` and returns its continuation.
    #[inline]
    pub fn remove(&mut self, slot: Slot) -> Option<C> {
        let request = &mut self.slots[slot];
        request.state = State::Free;
        request.body.clear();
        if request.body.capacity() > MAX_RETAINED_BYTES {
            request.body = Vec::new();
        }
        self.timeouts[slot] = Timestamp::NEVER;
        self.free_slots.push(slot as u32);
        request.continuation.take()
    }

    /// Moves the request to `state` and invalidates its earlier ids.
    #[inline]
    pub fn set_state(&mut self, slot: Slot, state: State) -> RequestId {
        let request = &mut self.slots[slot];
        (request.state, request.is_in_backlog) = (state, false);
        request.serial = request.serial.checked_add(1).unwrap_or(1);
        RequestId(u64::from(request.serial) << SLOT_BITS | slot as u64)
    }

    #[inline]
    pub fn find_slot(&self, id: RequestId) -> Option<Slot> {
        let slot = id.0 as Slot % MAX_REQUEST_COUNT;
        let request = self.slots.get(slot)?;
        (u64::from(request.serial) == id.0 >> SLOT_BITS && request.state != State::Free)
            .then_some(slot)
    }

    #[inline]
    pub fn set_timeout(&mut self, slot: Slot, timeout: Timestamp) {
        self.timeouts[slot] = timeout;
        self.earliest_timeout = self.earliest_timeout.min(timeout);
    }

    pub fn get_earliest_timeout(&self) -> Timestamp {
        self.earliest_timeout
    }

    /// Returns the slots whose timeout has passed, and clears those timeouts. While requests finish
    /// in time, this scan runs about once per request timeout.
    pub fn collect_expired(&mut self, now: Timestamp) -> Vec<Slot> {
        let mut expired = Vec::new();
        self.earliest_timeout = Timestamp::NEVER;
        for (slot, timeout) in self.timeouts.iter_mut().enumerate() {
            if *timeout <= now {
                expired.push(slot);
                *timeout = Timestamp::NEVER;
            }
            self.earliest_timeout = self.earliest_timeout.min(*timeout);
        }
        expired
    }
}

impl<C> std::ops::Index<Slot> for RequestTable<C> {
    type Output = PendingRequest<C>;

    #[inline]
    fn index(&self, slot: Slot) -> &Self::Output {
        &self.slots[slot]
    }
}

impl<C> std::ops::IndexMut<Slot> for RequestTable<C> {
    #[inline]
    fn index_mut(&mut self, slot: Slot) -> &mut Self::Output {
        &mut self.slots[slot]
    }
}
