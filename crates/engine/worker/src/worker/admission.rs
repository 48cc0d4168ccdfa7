//! The scheduler of a worker: it starts, queues or refuses each request of a client.
//!
//! Work that starts finishes in a few round trips, however much is offered. The excess waits here,
//! where it holds no lock and no timer. See `journal/decisions/one-scheduler.md`.

pub(super) mod access;
pub(super) mod class;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::Duration;

use stampede_base::{AdmissionController, ByteQueue};
use stampede_protocol::client::{Request, Response, ResponseBody};
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::frame::Frame;
use stampede_protocol::id::PartitionId;
use stampede_protocol::time::Timestamp;
use stampede_transport::RequestSource;

use self::class::{Class, HotPartitions, MetadataBudgets, MetadataKind, classify_request};
use super::throttle::OutputThrottle;
use crate::{ClientHandle, Destination, Environment};

/// The lowest limit on the requests in flight.
const MIN_IN_FLIGHT_COUNT: usize = 32;
/// The same for an idle worker, whose completion rate shows its load and not its capacity.
const IDLE_IN_FLIGHT_COUNT: f32 = 256.0;
/// An idle worker does not count this many transactions that wait for other partitions. They take none of
/// its time, and those for a failed server would otherwise fill the limit.
const IDLE_TASK_COUNT: f32 = 4096.0;
/// A turn starts the requests that complete in this time, because a worker answers no ping during a
/// turn.
const TARGET_TURN_TIME: Duration = Duration::from_millis(20);
/// Input that has waited this long in a socket is read before more requests start. The windows of the
/// clients keep the delay far below it.
const MAX_INPUT_DELAY: Duration = Duration::from_millis(200);
/// The requests that leave the queue at once, so that they execute while they are in the cache. An overload
/// refuses nothing of a flow within its share of that many.
const MAX_DEQUEUED_COUNT: usize = 128;
/// How often all flows are visited, to find the oldest request and to refuse the overdue ones.
const SCAN_INTERVAL: Duration = Duration::from_millis(4);
/// Above this cost of all queued requests, a flow may hold only an equal share of it.
const MAX_QUEUED_COST: usize = 64 << 20;
/// The cost of a request is its size in bytes plus this.
const REQUEST_BASE_COST: usize = 128;
/// The cost that a flow may start in one round of the deficit round robin.
const QUANTUM_COST: isize = 512;

/// The unit of fairness: the requests of one connection and class.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct FlowKey {
    /// Comes first, so the flows that need no room in the limit precede all others.
    is_limited: bool,
    client: ClientHandle,
    class: Class,
}

impl FlowKey {
    fn new(client: ClientHandle, class: Class) -> Self {
        Self { is_limited: class.is_limited(), client, class }
    }
}

#[derive(Default)]
struct Flow {
    requests: ByteQueue<QueuedRequest>,
    /// The cost that the flow may still start. A large request makes it negative for several rounds.
    deficit: isize,
}

#[derive(Clone, Copy)]
struct QueuedRequest {
    request_id: u64,
    partition: PartitionId,
    arrival_time: Timestamp,
    /// Only [`MAX_QUEUED_COST`] refuses a request without a timeout.
    timeout_ms: Option<u32>,
}

impl QueuedRequest {
    fn get_timeout(&self) -> Option<Duration> {
        self.timeout_ms.map(|timeout_ms| Duration::from_millis(timeout_ms.into()))
    }

    fn is_overdue(
        &self,
        controller: &AdmissionController,
        is_sheddable: bool,
        now: Timestamp,
    ) -> bool {
        self.get_timeout().is_some_and(|timeout| {
            controller.is_overdue(now - self.arrival_time, timeout, is_sheddable)
        })
    }
}

pub(super) struct RequestScheduler {
    controller: AdmissionController,
    /// How many more requests may start before the next [`Self::update_limit`].
    free_count: usize,
    /// How many more requests may start in this turn.
    turn_free_count: usize,
    /// Whether this turn has read a request that had waited for [`MAX_INPUT_DELAY`] in its socket.
    is_input_delayed: bool,
    /// No flow is empty.
    flows: BTreeMap<FlowKey, Flow>,
    /// Indexed by [`FlowKey::is_limited`].
    last_served_flows: [Option<FlowKey>; 2],
    next_scan_time: Timestamp,
    queued_cost: usize,
    /// How long the oldest request has waited that needs only room in the limit.
    queue_delay: Duration,
    /// When [`Self::dequeue_requests`] is next due if nothing completes meanwhile.
    deadline: Timestamp,
    spare_buffer: ByteQueue<(ClientHandle, Class)>,
    hot_partitions: HotPartitions,
    metadata_budgets: MetadataBudgets,
    pub throttle: OutputThrottle,
    /// Kept so that a refusal allocates nothing.
    refusal: Response<'static>,
    pub shed_count: u64,
}

impl Default for RequestScheduler {
    fn default() -> Self {
        let error = Error::new(ErrorCode::Overloaded, "the server is overloaded");
        Self {
            controller: AdmissionController::default(),
            free_count: MIN_IN_FLIGHT_COUNT,
            turn_free_count: 0,
            is_input_delayed: false,
            flows: BTreeMap::new(),
            last_served_flows: [None; 2],
            next_scan_time: Timestamp(0),
            queued_cost: 0,
            queue_delay: Duration::ZERO,
            deadline: Timestamp::NEVER,
            spare_buffer: ByteQueue::default(),
            hot_partitions: HotPartitions::default(),
            metadata_budgets: MetadataBudgets::default(),
            throttle: OutputThrottle::default(),
            refusal: Response { request_id: 0, body: ResponseBody::Refused(error) },
            shed_count: 0,
        }
    }
}

impl RequestScheduler {
    /// Returns whether [`Self::dequeue_requests`] has nothing to do.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.queued_cost == 0 && self.throttle.is_empty()
    }

    /// Returns how long transactions currently wait here.
    pub fn get_queue_delay(&self) -> Duration {
        self.queue_delay
    }

    /// Returns when [`Self::dequeue_requests`] is next due if nothing completes meanwhile.
    pub fn get_deadline(&self, now: Timestamp) -> Timestamp {
        self.deadline.max(now)
    }

    /// Renews the budget of a turn.
    #[inline]
    pub fn begin_turn(&mut self) {
        self.turn_free_count =
            self.controller.compute_completed_cost(TARGET_TURN_TIME).max(MIN_IN_FLIGHT_COUNT / 2);
        self.is_input_delayed = false;
    }

    /// Returns whether the request in `frame` may start now. Otherwise it has been queued or refused.
    #[inline]
    pub fn admit_request(
        &mut self,
        source: RequestSource,
        frame: Frame<'_>,
        environment: &mut Environment,
    ) -> bool {
        if environment.turn.now > source.arrival_time + MAX_INPUT_DELAY {
            (self.is_input_delayed, self.free_count) = (true, 0);
        }
        // While there is room, counting every request is cheaper than decoding it.
        if self.count_startable_requests() > 0 && self.queued_cost == 0 {
            self.controller.count_arrival(1);
            self.count_starts(1);
            return true;
        }
        let Ok(request) = frame.decode::<Request>() else { return true };
        let Some((mut class, timeout_ms)) = classify_request(&request, source.client.principal)
        else {
            return true;
        };
        if class == Class::Ordinary && self.hot_partitions.count_request(frame.partition) {
            class = Class::Hot;
        }
        let RequestSource { client, arrival_time } = source;
        let (request_id, partition) = (request.request_id, frame.partition);
        let request = QueuedRequest { request_id, partition, arrival_time, timeout_ms };
        self.controller.count_arrival(1);
        self.controller.record_timeout(request.get_timeout().unwrap_or_default());
        self.enqueue_request(FlowKey::new(client, class), request, frame.bytes, environment);
        false
    }

    /// Returns whether a metadata request of `client` may run now, and if so charges it.
    pub fn try_start_metadata_request(
        &mut self,
        client: ClientHandle,
        kind: MetadataKind,
        environment: &Environment,
    ) -> bool {
        let key = FlowKey::new(client, Class::Metadata(kind));
        let can_start = self.queued_cost == 0 && self.get_ready_time(key) <= environment.turn.now;
        if can_start {
            self.metadata_budgets.charge_request(kind, environment);
        }
        can_start
    }

    /// Queues a request that [`Self::admit_request`] has passed, until the budget of `class` permits it.
    pub fn defer_request(
        &mut self,
        (client, frame): (ClientHandle, Frame<'_>),
        request_id: u64,
        class: Class,
        environment: &mut Environment,
    ) {
        let (partition, arrival_time) = (frame.partition, environment.turn.now);
        let request = QueuedRequest { request_id, partition, arrival_time, timeout_ms: None };
        self.enqueue_request(FlowKey::new(client, class), request, frame.bytes, environment);
    }

    fn enqueue_request(
        &mut self,
        key: FlowKey,
        request: QueuedRequest,
        bytes: &[u8],
        environment: &mut Environment,
    ) {
        let (now, flow_count) = (environment.turn.now, self.flows.len());
        let (length, byte_count) = (self.flows.get(&key))
            .map_or((0, 0), |flow| (flow.requests.get_length(), flow.requests.get_byte_count()));
        let cost = bytes.len() + REQUEST_BASE_COST;
        let flow_cost = byte_count + length * REQUEST_BASE_COST + cost;
        let is_excess = match key.class {
            Class::Ordinary | Class::Hot => {
                let is_sheddable = length * flow_count > MAX_DEQUEUED_COUNT;
                is_sheddable && self.controller.is_excess(length * flow_count)
                    || request.is_overdue(&self.controller, is_sheddable, now)
            }
            Class::Metadata(kind) => kind.is_excess(length * flow_count, environment),
            Class::Settlement | Class::Throttled => false,
        };
        if is_excess || self.queued_cost.min(flow_cost * flow_count) >= MAX_QUEUED_COST {
            self.shed_count += 1;
            self.controller.record_refusal();
            return send_refusal(&mut self.refusal, key.client, request, environment);
        }
        let flow = self.flows.entry(key).or_default();
        flow.requests.push(request, |buffer| buffer.extend_from_slice(bytes));
        self.queued_cost += cost;
        self.deadline = now;
    }

    /// Sets how many requests may start, given that `response_count` wait for replication and
    /// `task_count` for other partitions.
    #[inline]
    pub fn update_limit(
        &mut self,
        response_count: usize,
        task_count: usize,
        environment: &Environment,
    ) {
        let in_flight_count = response_count + task_count;
        let (now, pressure) = (environment.turn.now, &environment.turn.pressure);
        self.controller.update_state(in_flight_count, self.queue_delay, now);
        // Reading comes first. In a socket, a request cannot be refused in time and a ping looks lost.
        // But a worker that only read would commit nothing, and late pongs make the clients send less.
        let limit = if self.is_input_delayed {
            MIN_IN_FLIGHT_COUNT
        } else {
            let idle_share = pressure.compute_idle_share();
            let slack = if self.controller.is_overloaded() { 0.0 } else { idle_share };
            let min_count = MIN_IN_FLIGHT_COUNT.max((IDLE_IN_FLIGHT_COUNT * slack) as usize);
            let exempt_count = task_count.min((IDLE_TASK_COUNT * slack) as usize);
            self.controller.compute_limit(idle_share, pressure.network_delay).max(min_count)
                + exempt_count
        };
        self.free_count = limit.saturating_sub(in_flight_count);
    }

    /// Refuses the overdue requests, and returns as many others as may start, taking the flows in turn.
    pub fn dequeue_requests(
        &mut self,
        environment: &mut Environment,
    ) -> ByteQueue<(ClientHandle, Class)> {
        let mut started = std::mem::take(&mut self.spare_buffer);
        let now = environment.turn.now;
        self.throttle.remove_idle_clients(now);
        if now >= self.next_scan_time {
            self.next_scan_time = now + SCAN_INTERVAL;
            self.refuse_overdue_requests(environment);
        }
        for is_limited in [false, true] {
            let max_length = started.get_length() + MAX_DEQUEUED_COUNT;
            while started.get_length() < max_length
                && (!is_limited || self.count_startable_requests() > 0)
                && let Some(key) = self.find_next_flow(is_limited, now)
            {
                self.last_served_flows[usize::from(is_limited)] = Some(key);
                self.serve_flow(key, &mut started, environment);
            }
        }
        let deferred_flows = self.flows.keys().take_while(|key| !key.is_limited);
        self.deadline =
            deferred_flows.map(|&key| self.get_ready_time(key)).min().unwrap_or(Timestamp::NEVER);
        if self.flows.last_key_value().is_some_and(|(key, _)| key.is_limited) {
            self.deadline =
                if self.free_count > 0 { now } else { self.deadline.min(self.next_scan_time) };
        } else {
            self.queue_delay = Duration::ZERO;
        }
        started
    }

    /// Takes back the result of [`Self::dequeue_requests`].
    pub fn recycle_buffer(&mut self, mut buffer: ByteQueue<(ClientHandle, Class)>) {
        buffer.clear();
        self.spare_buffer = buffer;
    }

    fn refuse_overdue_requests(&mut self, environment: &mut Environment) {
        let (now, shed_count) = (environment.turn.now, self.shed_count);
        let flow_count = self.flows.len();
        self.queue_delay = Duration::ZERO;
        self.flows.retain(|key, flow| {
            let is_sheddable = flow.requests.get_length() * flow_count > MAX_DEQUEUED_COUNT;
            flow.requests.drain_while(
                |request| request.is_overdue(&self.controller, is_sheddable, now),
                |request, bytes| {
                    self.queued_cost -= bytes.len() + REQUEST_BASE_COST;
                    self.shed_count += 1;
                    send_refusal(&mut self.refusal, key.client, request, environment);
                },
            );
            if let Some((oldest, _)) = flow.requests.iterate().next().filter(|_| key.is_limited) {
                self.queue_delay = self.queue_delay.max(now - oldest.arrival_time);
            }
            !flow.requests.is_empty()
        });
        if self.shed_count > shed_count {
            self.controller.record_refusal();
        }
    }

    /// Returns the first flow after the last served one that can start a request.
    fn find_next_flow(&self, is_limited: bool, now: Timestamp) -> Option<FlowKey> {
        let find_from = |start| {
            let keys = self.flows.range((start, Bound::Unbounded)).map(|(&key, _)| key);
            let mut keys = keys.take_while(|key| is_limited || !key.is_limited);
            keys.find(|&key| key.is_limited == is_limited && self.get_ready_time(key) <= now)
        };
        (self.last_served_flows[usize::from(is_limited)])
            .and_then(|key| find_from(Bound::Excluded(key)))
            .or_else(|| find_from(Bound::Unbounded))
    }

    /// Moves one quantum of the flow `key` to `started`.
    fn serve_flow(
        &mut self,
        key: FlowKey,
        started: &mut ByteQueue<(ClientHandle, Class)>,
        environment: &Environment,
    ) {
        let max_count = match key.class {
            Class::Metadata(_) => 1,
            Class::Throttled => usize::MAX,
            _ => self.count_startable_requests(),
        };
        let flow = self.flows.get_mut(&key).expect("key is that of a flow");
        let (deficit, count) = (Cell::new(flow.deficit.min(0) + QUANTUM_COST), Cell::new(0));
        flow.requests.drain_while(
            |_| deficit.get() > 0 && count.get() < max_count,
            |_, bytes| {
                let cost = bytes.len() + REQUEST_BASE_COST;
                deficit.set(deficit.get() - cost as isize);
                count.set(count.get() + 1);
                self.queued_cost -= cost;
                started.push((key.client, key.class), |buffer| buffer.extend_from_slice(bytes));
            },
        );
        flow.deficit = deficit.get();
        if flow.requests.is_empty() {
            self.flows.remove(&key);
        }
        match key.class {
            Class::Metadata(kind) if count.get() > 0 => {
                self.metadata_budgets.charge_request(kind, environment)
            }
            Class::Metadata(_) | Class::Throttled => {}
            _ => self.count_starts(count.get()),
        }
    }

    /// Returns the time from which the budgets of its connection and class permit a request of `key`.
    fn get_ready_time(&self, FlowKey { client, class, .. }: FlowKey) -> Timestamp {
        match class {
            Class::Throttled => self.throttle.get_resume_time(client),
            Class::Metadata(kind) => self
                .throttle
                .get_resume_time(client)
                .max(self.metadata_budgets.get_ready_time(kind)),
            _ => Timestamp(0),
        }
    }

    #[inline]
    fn count_startable_requests(&self) -> usize {
        self.free_count.min(self.turn_free_count)
    }

    #[inline]
    fn count_starts(&mut self, request_count: usize) {
        self.free_count -= request_count;
        self.turn_free_count -= request_count;
        self.controller.count_start(request_count);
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
