//! Takes one request to its definite answer: routes it, resends it and retries it.
//!
//! This file holds the state and the timers, [`dispatch`] sends requests, and [`response`] decides
//! what each answer proves.

mod abandoned;
mod backlog;
mod cancellation;
mod dispatch;
mod response;
mod running_writes;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap, VecDeque};
use std::time::Duration;

use rand::Rng;
use stampede_pacing::thresholds::client::BACKLOG_TURN_INTERVAL;
use stampede_protocol::client_secret::ClientSecret;
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::handshake::ServerIdentity;
use stampede_protocol::id::{PartitionId, TransactionId};
use stampede_protocol::time::{CommitTimestamp, Timestamp};

use self::abandoned::AbandonedWrites;
pub use self::abandoned::{RowWrite, iterate_row_writes};
use self::backlog::Backlog;
use self::cancellation::CancelledCalls;
pub(crate) use self::cancellation::create_cancellation_error;
use self::dispatch::WaitKey;
pub use self::running_writes::RunningWrites;
use super::backoff::RetryPolicy;
use super::direct::DirectAttempts;
use super::forwarding::ResponseForwarding;
use super::home::HomeSelector;
use super::ids::IdAllocator;
use super::links::{ConnectionId, LinkIndex};
use super::requests::{
    History, Kind, MAX_REQUEST_COUNT, RequestId, RequestTable, Session, Slot, State,
};
use super::router::Router;
use crate::options::Settings;
use crate::outcome::{Commit, Failure};

/// The resolution of timeouts, which bounds the rate of scans over the request table.
const TIMEOUT_RESOLUTION: Duration = Duration::from_millis(2);
/// How often a download that is past its deadline checks that a response still arrives.
const DOWNLOAD_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The period at which unsent requests are tried again without a routing event.
const WAITING_INTERVAL: Duration = Duration::from_millis(2);

/// How a request ended.
#[derive(Debug)]
pub(super) enum Answer {
    /// The encoded results of a committed transaction, or the frame that answers a call.
    Success(Vec<u8>),
    /// The home's answer to a status query.
    Aborted(Error),
    /// The home's answer to a status query.
    Expired,
    Failed(Error),
}

/// An answer with the history of its request.
#[derive(Debug)]
pub(super) struct Completion {
    pub answer: Answer,
    pub attempt_count: u32,
    pub transaction_id: Option<TransactionId>,
    pub timestamp: CommitTimestamp,
    pub is_timestamp_exact: bool,
}

impl Completion {
    #[inline]
    pub fn into_result(self) -> Result<Commit, Failure> {
        let Self { answer, attempt_count, transaction_id, timestamp, is_timestamp_exact } = self;
        let error = match answer {
            Answer::Success(results) => {
                return Ok(Commit {
                    results,
                    is_replay: false,
                    attempt_count,
                    transaction_id,
                    timestamp,
                    is_timestamp_exact,
                });
            }
            Answer::Aborted(error) | Answer::Failed(error) => error,
            Answer::Expired => Error::new(ErrorCode::OutcomeUnknown, "the outcome has expired"),
        };
        Err(Failure { attempt_count, transaction_id, ..error.into() })
    }
}

/// Runs requests. `C` is the continuation that comes back with each answer.
pub(super) struct Executor<C> {
    pub now: Timestamp,
    pub router: Router,
    pub completions: VecDeque<(C, Completion)>,
    /// Until this time, every request fails with this error.
    pub rejection: Option<(Error, Timestamp)>,
    /// While this is set, every request but a [`Kind::RestoreCheck`] waits.
    pub is_checking_cluster: bool,
    requests: RequestTable<C>,
    max_request_count: usize,
    ids: IdAllocator,
    /// Separate, because a prepared id that is held for long blocks the confirmation of later ones.
    prepared_ids: IdAllocator,
    abandoned_writes: AbandonedWrites,
    cancelled_calls: CancelledCalls,
    homes: HomeSelector,
    direct_attempts: DirectAttempts,
    retry_policy: RetryPolicy,
    forwarding: ResponseForwarding,
    /// The highest timestamp of any response of the current cluster (R29).
    max_timestamp: CommitTimestamp,
    /// The requests that wait for a route, a connection or a client generation, oldest first. A pass
    /// tries only the head of each queue, so an unavailable partition does not slow the others.
    waiting: BTreeMap<WaitKey, VecDeque<RequestId>>,
    waiting_count: usize,
    next_waiting_pass_at: Timestamp,
    /// The transactions that wait for the limit of each link.
    backlogs: BTreeMap<LinkIndex, Backlog>,
    /// The requests in backoff.
    delayed: BinaryHeap<Reverse<(Timestamp, RequestId)>>,
    /// The servers that will not answer the requests that they accepted for a partition.
    lost_roles: BTreeSet<(LinkIndex, PartitionId)>,
    /// Whether a suspected link had outstanding requests at the last check.
    has_stalled_requests: bool,
    /// Whether sent requests may have to be sent elsewhere.
    needs_resend_pass: bool,
}

impl<C> Executor<C> {
    pub fn new(
        addresses: Vec<String>,
        settings: Settings,
        secret: ClientSecret,
        rng: &mut impl Rng,
        now: Timestamp,
    ) -> Self {
        let first_sequence =
            if settings.uses_secret { TransactionId::FIRST_SECRET_SEQUENCE } else { 0 };
        Self {
            now,
            completions: VecDeque::new(),
            rejection: None,
            is_checking_cluster: false,
            requests: RequestTable::new(),
            // The other half is for the status queries of abandoned writes.
            max_request_count: settings.max_pending_requests.min(MAX_REQUEST_COUNT / 2),
            ids: IdAllocator::new(secret.derive_secret(rng.random()), first_sequence),
            prepared_ids: IdAllocator::new(secret.derive_secret(rng.random()), first_sequence),
            abandoned_writes: AbandonedWrites::default(),
            cancelled_calls: CancelledCalls::default(),
            homes: HomeSelector::new(),
            retry_policy: RetryPolicy::new(rng.random(), now),
            direct_attempts: DirectAttempts::new(rng.random(), settings.uses_direct_attempts),
            max_timestamp: CommitTimestamp::ZERO,
            waiting: BTreeMap::new(),
            waiting_count: 0,
            next_waiting_pass_at: now,
            backlogs: BTreeMap::new(),
            delayed: BinaryHeap::new(),
            lost_roles: BTreeSet::new(),
            has_stalled_requests: false,
            needs_resend_pass: false,
            forwarding: ResponseForwarding::new(rng.random()),
            router: Router::new(addresses, settings, rng),
        }
    }

    pub fn iterate_continuations(&mut self) -> impl Iterator<Item = &mut C> {
        self.requests.iterate_continuations()
    }

    pub fn get_request_count(&self) -> usize {
        self.requests.get_request_count()
    }

    /// Starts a request. A `Read` or `Write` without `partition` gets a home chosen for it.
    #[inline]
    pub fn submit_request(&mut self, submission: Submission, continuation: C) {
        let Submission { kind, session, body, partition, id } = submission;
        let is_write = matches!(kind, Kind::Write | Kind::PreparedWrite);
        // A cancelled write must be among the abandoned ones before a later write looks for those.
        if is_write && self.has_cancelled_calls() {
            self.end_cancelled_transactions();
        }
        let slot = self.requests.insert(kind, session, body, Some(continuation));
        let request = &mut self.requests[slot];
        (request.partition, request.id) = (partition, id);
        if self.has_cancelled_calls() && self.is_cancelled_transaction(slot) {
            return self.abandon_request(slot, create_cancellation_error());
        }
        if self.requests.get_request_count() > self.max_request_count && kind != Kind::RestoreCheck
        {
            let limit = self.max_request_count;
            let message = format!("the client is at its limit of {limit} pending requests");
            return self.fail_request(slot, ErrorCode::Overloaded, message);
        }
        if !self.abandoned_writes.is_empty() && is_write {
            return self.dispatch_ordered_write(slot);
        }
        self.dispatch_request(slot);
    }

    /// Issues the id for a later [`Kind::PreparedWrite`], unless the client is not ready.
    pub fn prepare_id(&mut self, operations: &[u8]) -> Option<TransactionId> {
        let partition_count = self.router.require_partition_count(self.now)?;
        let generation = self.router.require_generation(self.now)?;
        let home = self.homes.select_home(operations, partition_count);
        Some(self.prepared_ids.issue_id(generation, home))
    }

    pub fn release_prepared_id(&mut self, id: TransactionId) {
        self.prepared_ids.release_id(id);
    }

    pub fn handle_connected(&mut self, connection: ConnectionId, identity: &ServerIdentity) {
        if let Some(link) = self.router.links.find_link(connection) {
            identity.clock.inspect(|&time| self.router.links.handle_clock(link, time, self.now));
            self.router.handle_connected(link, identity, self.now);
            self.direct_attempts.handle_connected(&mut self.router, link, self.now);
            self.handle_routing_event();
        }
    }

    pub fn handle_disconnected(&mut self, connection: ConnectionId, error: Error) {
        let Some(link) = self.router.links.find_link(connection) else { return };
        let links = &mut self.router.links;
        let was_responsive = links.is_responsive(link);
        links.record_failure(link, error, self.now);
        // The cluster may be restored before the next contact, and a new key must name its new lineage.
        if was_responsive && !(0..links.get_link_count()).any(|link| links.is_responsive(link)) {
            self.router.invalidate_generation();
        }
        self.needs_resend_pass = true;
        self.handle_routing_event();
    }

    /// Fails every request with `error`, and starts over from the seed addresses.
    pub fn forget_cluster(&mut self, error: &Error) {
        for slot in 0..self.requests.get_slot_count() {
            if self.requests[slot].state != State::Free {
                self.abandon_request(slot, error.clone());
            }
        }
        self.reset_cluster_state();
    }

    /// Starts over from the seed addresses for a check of another cluster. A write that may have committed
    /// fails with `outcome_unknown` and the message of `error`. The other requests wait for the check.
    pub fn suspend_requests(&mut self, error: &Error) {
        self.is_checking_cluster = true;
        for slot in 0..self.requests.get_slot_count() {
            if self.requests[slot].state == State::Free {
                continue;
            }
            if self.requests[slot].may_commit() {
                self.abandon_request(slot, error.clone());
                continue;
            }
            self.withdraw_request(slot);
            let request = &mut self.requests[slot];
            (request.direct_attempt, request.last_error) = (None, None);
            request.id = request.id.filter(|_| request.kind != Kind::Write);
            self.dispatch_request(slot);
        }
        self.reset_cluster_state();
    }

    fn reset_cluster_state(&mut self) {
        self.abandoned_writes = AbandonedWrites::default();
        self.max_timestamp = CommitTimestamp::ZERO;
        self.lost_roles.clear();
        self.backlogs.clear();
        self.router.reset();
        self.ids.change_client();
        self.prepared_ids.change_client();
    }

    /// Schedules the passes that may now be able to send a request.
    fn handle_routing_event(&mut self) {
        self.next_waiting_pass_at = self.now;
        self.needs_resend_pass |= self.has_stalled_requests;
    }

    /// Runs the timers and the passes that are due.
    pub fn handle_timeouts(&mut self) {
        if self.has_cancelled_calls() {
            self.end_cancelled_transactions();
        }
        if let Some(has_stalled_requests) = self.router.links.check_silence(self.now) {
            self.has_stalled_requests = has_stalled_requests;
            self.needs_resend_pass |= has_stalled_requests;
        }
        if self.needs_resend_pass {
            self.resend_stalled_requests();
        }
        if !self.backlogs.is_empty() {
            self.dispatch_backlogs();
        }
        if self.now >= self.get_request_deadline() {
            for slot in self.requests.collect_expired(self.now) {
                self.handle_request_timeout(slot);
            }
        }
        if self.abandoned_writes.has_resumed_waiters() {
            self.resume_waiters();
        }
        while let Some(&Reverse((time, id))) = self.delayed.peek()
            && time <= self.now
        {
            self.delayed.pop();
            if let Some(slot) = self.requests.find_slot(id) {
                self.dispatch_request(slot);
            }
        }
        if !self.waiting.is_empty() && self.now >= self.next_waiting_pass_at {
            self.next_waiting_pass_at = self.now + WAITING_INTERVAL;
            self.dispatch_waiting_requests();
        }
    }

    fn get_request_deadline(&self) -> Timestamp {
        self.requests.get_earliest_timeout().round_up(TIMEOUT_RESOLUTION)
    }

    pub fn get_deadline(&self) -> Timestamp {
        if self.needs_resend_pass
            || !self.completions.is_empty()
            || self.has_cancelled_calls()
            || self.abandoned_writes.has_resumed_waiters()
        {
            return self.now;
        }
        let mut deadline = self.router.links.get_deadline(self.now);
        if !self.backlogs.is_empty() {
            deadline = deadline.min(self.now + BACKLOG_TURN_INTERVAL);
        }
        if self.requests.get_request_count() > 0 {
            deadline = deadline.min(self.get_request_deadline());
        }
        if !self.waiting.is_empty() {
            deadline = deadline.min(self.next_waiting_pass_at);
        }
        self.delayed.peek().map_or(deadline, |Reverse((time, _))| deadline.min(*time))
    }

    /// Ends a request that is unsent at its cutoff, or unanswered at its deadline.
    fn handle_request_timeout(&mut self, slot: Slot) {
        let request = &self.requests[slot];
        if request.is_in_backlog {
            return self.refuse_waiting_transaction(slot);
        }
        // Only a flagged request has an earlier timeout than its cutoff.
        if self.now < request.session.cutoff {
            return self.handle_forwarding_timeout(slot);
        }
        let request = &self.requests[slot];
        let (is_sent, may_commit) = (request.state != State::Unsent, request.may_commit());
        if (is_sent || may_commit) && self.now < request.session.deadline {
            return self.requests.set_timeout(slot, request.session.deadline);
        }
        if let State::Sent(link) = request.state
            && request.session.is_download
            && self.router.links.has_partial_frame(link)
        {
            return self.requests.set_timeout(slot, self.now + DOWNLOAD_CHECK_INTERVAL);
        }
        let error = match (
            request.state,
            self.router.find_credential_error(request.partition),
            &request.last_error,
        ) {
            (State::Sent(link), ..) if self.router.links.is_responsive(link) => {
                let address = self.router.links.get_address(link);
                Error::new(
                    ErrorCode::Timeout,
                    format!("{address} did not answer before the deadline"),
                )
            }
            (_, Some(error), _) => error.clone(),
            (State::Unsent, _, Some(error)) if !may_commit => Error::clone(error),
            _ => self.router.links.last_rejection.clone().unwrap_or_else(|| {
                Error::new(
                    ErrorCode::Unavailable,
                    self.router.describe_unavailability(request.partition),
                )
            }),
        };
        self.abandon_request(slot, error);
    }

    /// Fails a request with `error`, or with `outcome_unknown` if it may commit.
    fn abandon_request(&mut self, slot: Slot, error: Error) {
        let request = &self.requests[slot];
        match request.id.filter(|_| request.may_commit()) {
            Some(id) => {
                let message = format!("transaction {id} may have committed: {}", error.message);
                self.fail_request(slot, ErrorCode::OutcomeUnknown, message);
            }
            None => self.complete_request(slot, Answer::Failed(error)),
        }
    }

    #[cold]
    fn fail_request(&mut self, slot: Slot, code: ErrorCode, message: String) {
        self.complete_request(slot, Answer::Failed(Error::new(code, message)));
    }

    #[inline]
    fn complete_request(&mut self, slot: Slot, answer: Answer) {
        self.complete_request_at(slot, answer, CommitTimestamp::ZERO);
    }

    #[inline]
    fn complete_request_at(&mut self, slot: Slot, answer: Answer, timestamp: CommitTimestamp) {
        self.release_link(slot);
        let request = &self.requests[slot];
        match (request.kind, request.id) {
            (Kind::Write, Some(id)) => self.ids.release_id(id),
            (Kind::PreparedWrite, Some(id)) => self.prepared_ids.release_id(id),
            (Kind::Status, Some(id)) => {
                let has_timed_out = self.now >= request.session.cutoff;
                self.abandoned_writes.handle_status(slot, id, &answer, has_timed_out);
            }
            _ => {}
        }
        if let Answer::Failed(Error { code: ErrorCode::OutcomeUnknown, .. }) = answer
            && let Some(id) = request.id.filter(|_| request.may_commit())
        {
            self.abandoned_writes.insert_write(id, &request.body, self.now);
        }
        let completion = Completion {
            answer,
            attempt_count: request.attempt_count,
            transaction_id: request.id,
            timestamp,
            // A resend gets the recorded outcome with the home's clock.
            is_timestamp_exact: request.id.is_some() && request.history == History::NotExecuted,
        };
        self.completions.extend(self.requests.remove(slot).map(|next| (next, completion)));
    }
}

/// The arguments of [`Executor::submit_request`].
#[derive(Clone, Copy)]
pub(super) struct Submission<'a> {
    pub kind: Kind,
    pub session: Session,
    pub body: &'a [u8],
    pub partition: Option<PartitionId>,
    pub id: Option<TransactionId>,
}

impl<'a> Submission<'a> {
    #[inline]
    pub fn new(kind: Kind, session: Session, body: &'a [u8]) -> Self {
        Self { kind, session, body, partition: None, id: None }
    }

    #[inline]
    pub fn from_transaction(
        transaction: &'a stampede_protocol::Transaction,
        session: Session,
    ) -> Self {
        let kind = if transaction.can_write() { Kind::Write } else { Kind::Read };
        Self::new(kind, session, transaction.as_bytes())
    }

    pub fn with_partition(self, partition: PartitionId) -> Self {
        Self { partition: Some(partition), ..self }
    }

    pub fn with_id(self, id: TransactionId) -> Self {
        Self { partition: Some(id.home), id: Some(id), ..self }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::SmallRng;

    use super::*;

    #[test]
    fn backlog_of_a_link_ends_with_its_cluster() {
        let (mut rng, seeds) = (SmallRng::seed_from_u64(1), vec!["seed:7400".to_owned()]);
        let mut executor = Executor::<()>::new(
            seeds,
            Settings::default(),
            ClientSecret(1),
            &mut rng,
            Timestamp(0),
        );
        let link = executor
            .router
            .links
            .add_link(Some(stampede_protocol::id::ServerId(1)), "db1:7400".to_owned());
        executor.backlogs.insert(link, Backlog::new(Duration::ZERO));
        executor.forget_cluster(&Error::new(ErrorCode::ClusterChanged, "another cluster"));
        executor.handle_timeouts();
        assert_eq!(executor.get_deadline(), Timestamp::NEVER);
    }
}
