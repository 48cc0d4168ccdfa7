//! Admission control: bounds the requests that a worker has in flight, and queues the rest fairly.
//!
//! Work that is admitted finishes in a few round trips, however much is offered. The excess waits
//! here, where it holds no lock and no timer, and a request is refused on arrival if its expected wait
//! is too long for its timeout. See `journal/overload.md` and `journal/shedding-by-expected-wait.md`.

pub(super) mod access;
mod limit;
pub(super) mod metadata;
mod turn_budget;
mod wait_estimate;

use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::Duration;

use stampede_base::ByteQueue;
use stampede_protocol::client::{Request, RequestBody, Response, ResponseBody};
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::frame::Frame;
use stampede_protocol::handshake::AccessLevel;
use stampede_protocol::id::PartitionId;
use stampede_protocol::operation::is_key_settlement;
use stampede_protocol::time::Timestamp;
use stampede_protocol::transaction::TransactionRequest;
use stampede_transport::RequestSource;

use self::limit::{InFlightLimit, MIN_LIMIT};
use self::metadata::MetadataQueue;
use self::turn_budget::TurnBudget;
use self::wait_estimate::WaitEstimate;
use super::throttle::OutputThrottle;
use crate::{ClientHandle, Destination, Environment};

/// The time in a socket from which the worker reads instead of admitting.
const MAX_READ_DELAY: Duration = Duration::from_millis(20);
/// A queue with a shorter delay may be a burst. A request needs this time to finish once it starts.
const BURST_DELAY: Duration = Duration::from_millis(200);
/// A request queues if its expected wait is at most the rest of its timeout divided by this.
const TIMEOUT_DIVISOR: u32 = 3;
/// An overload counts as lasting for this long after a request was shed. Slow rounds admit in bursts.
const SHEDDING_PERIOD: Duration = Duration::from_millis(750);
/// A lasting overload shortens the queue to this multiple of the limit. A flow within its share of
/// that is not refused.
const SHEDDING_QUEUE_FACTOR: usize = 2;
/// Earlier refusals stop counting once the queue has been empty for this long.
const DRAINED_PERIOD: Duration = Duration::from_millis(20);
const MIN_FLOW_SHARE: usize = 4 * QUANTUM;
const MAX_QUEUED_BYTES: usize = 64 << 20;
/// The requests that leave the queue at once. A whole backlog would make turns of tens of milliseconds.
const MAX_DEQUEUED_COUNT: usize = 128;
/// The requests that one flow has admitted before the next flow takes its turn.
const QUANTUM: usize = 8;
/// A partition is hot if it has more than an eighth of the last thousand or so queued requests.
const WINDOW_SAMPLE_COUNT: u32 = 1024;
const HOT_SAMPLE_COUNT: u16 = 128;
const PARTITION_BUCKET_COUNT: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Class {
    /// Learns the outcome of an earlier request, or has no timeout, like a page of a table or a feed.
    /// It takes its turn, because it needs a round, but only [`MAX_QUEUED_BYTES`] sheds it.
    Settlement,
    Ordinary,
    /// New work for a hot partition.
    Hot,
}

/// The unit of fairness: the requests of one connection and class.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Flow {
    client: ClientHandle,
    class: Class,
}

#[derive(Clone, Copy)]
struct QueuedRequest {
    request_id: u64,
    partition: PartitionId,
    arrival_time: Timestamp,
    timeout_ms: u32,
    /// Such a request expects a short wait, and is slower once it starts.
    arrived_in_overload: bool,
}

impl QueuedRequest {
    /// Returns whether it is too late to start the request, which may then take `run_time`.
    fn is_overdue(&self, run_time: Duration, now: Timestamp) -> bool {
        let delay = now - self.arrival_time;
        let timeout = Duration::from_millis(self.timeout_ms.into());
        if self.arrived_in_overload {
            delay >= timeout / 4
        } else {
            delay >= BURST_DELAY && delay + run_time >= timeout * 7 / 8
        }
    }
}

pub(super) struct AdmissionQueue {
    limit: InFlightLimit,
    /// How many more requests may start before the next [`Self::update_limit`].
    free_count: usize,
    pub turn_budget: TurnBudget,
    last_shed: Option<Timestamp>,
    /// When a request last left the queue to start.
    last_dequeued_at: Timestamp,
    wait_estimate: WaitEstimate,
    /// The requests refused in the current overload.
    refused_count: usize,
    flows: BTreeMap<Flow, ByteQueue<QueuedRequest>>,
    last_served_flow: Option<Flow>,
    queued_count: usize,
    queued_bytes: usize,
    spare_buffer: ByteQueue<ClientHandle>,
    /// Counts of queued requests, by partition id modulo the length.
    request_counts: Box<[u16; PARTITION_BUCKET_COUNT]>,
    sample_count: u32,
    /// The queue delay of the request that last left the queue, or of one that has since waited longer.
    queue_delay: Duration,
    /// Kept so that shedding allocates nothing.
    refusal: Response<'static>,
    pub shed_count: u64,
    /// Admitted requests that wait for their client to read its responses.
    pub throttle: OutputThrottle,
    pub metadata: MetadataQueue,
}

impl Default for AdmissionQueue {
    fn default() -> Self {
        let error = Error::new(ErrorCode::Overloaded, "the server is overloaded");
        Self {
            limit: InFlightLimit::default(),
            free_count: InFlightLimit::default().get_count(),
            turn_budget: TurnBudget::default(),
            last_shed: None,
            last_dequeued_at: Timestamp::default(),
            wait_estimate: WaitEstimate::default(),
            refused_count: 0,
            flows: BTreeMap::new(),
            last_served_flow: None,
            queued_count: 0,
            queued_bytes: 0,
            spare_buffer: ByteQueue::default(),
            request_counts: Box::new([0; PARTITION_BUCKET_COUNT]),
            sample_count: 0,
            queue_delay: Duration::ZERO,
            refusal: Response { request_id: 0, body: ResponseBody::Refused(error) },
            shed_count: 0,
            throttle: OutputThrottle::default(),
            metadata: MetadataQueue::default(),
        }
    }
}

impl AdmissionQueue {
    /// Returns whether [`Self::dequeue_requests`] has nothing to do.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.queued_bytes == 0 && self.throttle.is_empty()
    }

    /// Returns how long requests currently wait here.
    pub fn get_queue_delay(&self) -> Duration {
        if self.queued_bytes == 0 { Duration::ZERO } else { self.queue_delay }
    }

    /// Returns whether the request in `frame` may start now. Otherwise it has been queued or shed.
    #[inline]
    pub fn admit_request(
        &mut self,
        source: RequestSource,
        frame: Frame<'_>,
        environment: &mut Environment,
    ) -> bool {
        if environment.turn.now > source.arrival_time + MAX_READ_DELAY {
            self.limit.last_backlog = Some(environment.turn.now);
            self.free_count = 0;
        }
        // While there is room, counting every request is cheaper than decoding it.
        if self.free_count > 0
            && self.queued_bytes == 0
            && self.turn_budget.get_remaining_count() > 0
        {
            self.free_count -= 1;
            self.turn_budget.count_request();
            self.limit.admitted_count += 1;
            self.wait_estimate.started_count += 1;
            return true;
        }
        let Ok(request) = frame.decode() else { return true };
        let Some(class) = classify_request(&request, source.client.access) else { return true };
        self.enqueue_request(source, frame, &request, class, environment);
        false
    }

    fn enqueue_request(
        &mut self,
        source: RequestSource,
        frame: Frame<'_>,
        request: &Request<'_>,
        class: Class,
        environment: &mut Environment,
    ) {
        let RequestSource { client, arrival_time } = source;
        let (request_id, timeout_ms) = (request.request_id, get_timeout_ms(request));
        let (now, timeout) = (environment.turn.now, Duration::from_millis(timeout_ms.into()));
        self.limit.record_timeout(timeout);
        let is_hot = class == Class::Ordinary && self.count_request(frame.partition);
        let flow = Flow { client, class: if is_hot { Class::Hot } else { class } };
        if self.queued_bytes == 0 {
            (self.queue_delay, self.wait_estimate.backlog_start) = (now - arrival_time, now);
        }
        let is_drained = self.queued_bytes == 0 && now - self.last_dequeued_at >= DRAINED_PERIOD;
        // Otherwise each burst would be refused, and so extend an overload that has ended.
        if is_drained || !self.is_shedding(now) {
            self.refused_count = 0;
        }
        let request = QueuedRequest {
            request_id,
            partition: frame.partition,
            arrival_time,
            timeout_ms,
            arrived_in_overload: self.refused_count > self.queued_count,
        };
        let run_time = BURST_DELAY + self.limit.get_replication_time();
        let max_wait = timeout.saturating_sub(run_time) / TIMEOUT_DIVISOR;
        // The rate before a burst was that of the load, and shows nothing about the capacity.
        let is_burst = self.refused_count == 0 && self.queue_delay < BURST_DELAY.min(max_wait);
        let flow_count = self.flows.len().max(1);
        let queue = self.flows.entry(flow).or_default();
        let exceeds_share =
            queue.get_byte_count() + frame.bytes.len() > MAX_QUEUED_BYTES / flow_count;
        let mut preceding_count = self.queued_count.min(queue.get_length() * flow_count);
        // Refusals shorten the queue of a lasting overload, at up to twice the rate of its excess.
        if preceding_count >= SHEDDING_QUEUE_FACTOR * self.limit.get_count() {
            preceding_count += self.refused_count / 2;
        }
        let is_excess = request.is_overdue(run_time, now)
            || (!is_burst
                && queue.get_length() >= MIN_FLOW_SHARE
                && self.wait_estimate.exceeds_wait(preceding_count, max_wait));
        if (is_excess && class != Class::Settlement)
            || (self.queued_bytes >= MAX_QUEUED_BYTES && exceeds_share)
        {
            self.shed_count += 1;
            self.refused_count += 1;
            self.last_shed = Some(now);
            return send_refusal(&mut self.refusal, client, request, environment);
        }
        queue.push(request, |buffer| buffer.extend_from_slice(frame.bytes));
        self.queued_count += 1;
        self.queued_bytes += frame.bytes.len();
    }

    fn is_shedding(&self, now: Timestamp) -> bool {
        self.last_shed.is_some_and(|time| now - time <= SHEDDING_PERIOD)
    }

    /// Counts a request to `partition`, and returns whether that partition is hot.
    fn count_request(&mut self, partition: PartitionId) -> bool {
        self.sample_count += 1;
        if self.sample_count.is_multiple_of(WINDOW_SAMPLE_COUNT / 2) {
            self.sample_count = 0;
            self.request_counts.iter_mut().for_each(|count| *count /= 2);
        }
        let count = &mut self.request_counts[usize::from(partition.0) % PARTITION_BUCKET_COUNT];
        *count += 1;
        *count > HOT_SAMPLE_COUNT / 2
    }

    /// Sets how many requests may start, given that `in_flight_count` are unanswered.
    #[inline]
    pub fn update_limit(&mut self, in_flight_count: usize, environment: &Environment) {
        let turn = &environment.turn;
        self.wait_estimate.update_rates(in_flight_count, turn.now);
        self.limit.update_count(in_flight_count, self.is_shedding(turn.now), turn);
        // Reading comes first. In a socket, a request cannot be refused in time and a ping looks lost.
        // But a worker that only read would commit nothing, and late pongs make the clients send less.
        let limit = if self.limit.last_backlog == Some(turn.now) {
            MIN_LIMIT
        } else {
            self.limit.get_count()
        };
        self.free_count = limit.saturating_sub(in_flight_count);
        if self.is_shedding(turn.now) {
            self.free_count = self.free_count.min(self.limit.get_paced_count());
        }
    }

    /// Sheds the overdue requests, and returns as many others as may start, taking the flows in turn.
    pub fn dequeue_requests(&mut self, environment: &mut Environment) -> ByteQueue<ClientHandle> {
        let mut admitted = std::mem::take(&mut self.spare_buffer);
        let now = environment.turn.now;
        self.throttle.resume_requests(&mut admitted, now);
        let run_time = BURST_DELAY + self.limit.get_replication_time();
        self.flows.retain(|flow, queue| {
            queue.drain_while(
                |request| flow.class != Class::Settlement && request.is_overdue(run_time, now),
                |request, bytes| {
                    self.queued_count -= 1;
                    self.queued_bytes -= bytes.len();
                    self.shed_count += 1;
                    self.refused_count += 1;
                    self.last_shed = Some(now);
                    send_refusal(&mut self.refusal, flow.client, request, environment);
                },
            );
            if let Some((oldest, _)) = queue.iterate().next() {
                self.queue_delay = self.queue_delay.max(now - oldest.arrival_time);
            }
            !queue.is_empty()
        });
        let kept_count = self.free_count.saturating_sub(MAX_DEQUEUED_COUNT);
        while self.free_count > kept_count && self.turn_budget.get_remaining_count() > 0 {
            let start = self.last_served_flow.take().map_or(Bound::Unbounded, Bound::Excluded);
            let Some((&flow, queue)) = self.flows.range_mut((start, Bound::Unbounded)).next()
            else {
                if self.flows.is_empty() { break } else { continue }
            };
            (self.last_served_flow, self.last_dequeued_at) = (Some(flow), now);
            let max_count = self.free_count.min(self.turn_budget.get_remaining_count());
            let remaining_count = std::cell::Cell::new(QUANTUM.min(max_count));
            queue.drain_while(
                |_| remaining_count.get() > 0,
                |request, bytes| {
                    remaining_count.set(remaining_count.get() - 1);
                    self.free_count -= 1;
                    self.turn_budget.count_request();
                    self.limit.admitted_count += 1;
                    self.wait_estimate.started_count += 1;
                    self.queued_count -= 1;
                    self.queued_bytes -= bytes.len();
                    // Another worker may have read the request after this turn began.
                    self.queue_delay = now - request.arrival_time;
                    admitted.push(flow.client, |buffer| buffer.extend_from_slice(bytes));
                },
            );
            if queue.is_empty() {
                self.flows.remove(&flow);
            }
        }
        admitted
    }

    /// Takes back the result of [`Self::dequeue_requests`].
    pub fn recycle_buffer(&mut self, mut buffer: ByteQueue<ClientHandle>) {
        buffer.clear();
        self.spare_buffer = buffer;
    }

    /// Returns when [`Self::dequeue_requests`] is next due if nothing completes meanwhile.
    pub fn get_deadline(&self, now: Timestamp) -> Timestamp {
        let deadline = match (self.queued_bytes, self.free_count) {
            (0, _) => Timestamp::NEVER,
            (_, 0) => now + MAX_READ_DELAY,
            _ => now,
        };
        deadline.min(self.throttle.get_deadline()).min(self.metadata.get_deadline()).max(now)
    }
}

/// Returns the class of `request`, or `None` if it starts no work. One that ends a reservation never
/// waits.
#[inline]
fn classify_request(request: &Request<'_>, access: AccessLevel) -> Option<Class> {
    let RequestBody::Transaction(request) = &request.body else { return None };
    match request {
        TransactionRequest::Execute(execute)
            if execute.reservation.is_some() && access > AccessLevel::ReadOnly =>
        {
            None
        }
        TransactionRequest::Execute(execute) if is_key_settlement(execute.operations) => {
            Some(Class::Settlement)
        }
        TransactionRequest::Execute(_) => Some(Class::Ordinary),
        TransactionRequest::Reserve(reserve) | TransactionRequest::ReserveUnconfirmed(reserve)
            if !reserve.operations.is_empty() =>
        {
            Some(Class::Ordinary)
        }
        TransactionRequest::Reserve(_)
        | TransactionRequest::ReserveUnconfirmed(_)
        | TransactionRequest::Schedule(_)
        | TransactionRequest::Prepare(_) => None,
        _ => Some(Class::Settlement),
    }
}

#[inline]
fn get_timeout_ms(request: &Request<'_>) -> u32 {
    match &request.body {
        RequestBody::Transaction(TransactionRequest::Execute(execute)) => execute.timeout_ms,
        RequestBody::Transaction(
            TransactionRequest::Reserve(reserve) | TransactionRequest::ReserveUnconfirmed(reserve),
        ) => reserve.timeout_ms,
        _ => 0,
    }
}

fn send_refusal(
    refusal: &mut Response<'_>,
    client: ClientHandle,
    request: QueuedRequest,
    environment: &mut Environment,
) {
    environment.turn.metrics.record_failure(ErrorCode::Overloaded);
    refusal.request_id = request.request_id;
    environment.outbox.send(Destination::Client(client), request.partition, refusal);
}
