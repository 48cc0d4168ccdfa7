//! The scheduler of a worker: it starts, queues or refuses each request of a client.
//!
//! Two [limits] decide how much starts, in units of cost. The excess waits here, where it holds no lock and
//! no timer, and an [`OverloadDetector`] decides when it is refused.
//! See `journal/decisions/turn-budget-and-wait-limit.md`.

pub(super) mod access;
pub(super) mod class;
mod limits;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::Duration;

use stampede_base::thresholds::scheduler::{MAX_INPUT_DELAY, MAX_QUEUED_COST, REQUEST_BASE_COST};
use stampede_base::{ByteQueue, FetchTicket, OverloadDetector};
use stampede_protocol::client::{Request, Response, ResponseBody};
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::frame::Frame;
use stampede_protocol::id::PartitionId;
use stampede_protocol::time::Timestamp;
use stampede_transport::RequestSource;

use self::class::{Class, HotPartitions, MetadataBudgets, MetadataKind, classify_request};
pub(super) use self::limits::WaitingWork;
use self::limits::{TurnBudget, WaitLimit};
use super::throttle::OutputThrottle;
use crate::{ClientHandle, Destination, Environment};

/// The requests that leave the queue at once, so that they execute while they are in the cache. An overload
/// refuses nothing of a flow within its share of that many.
const MAX_DEQUEUED_COUNT: usize = 128;
/// How often all flows are visited, to find the oldest request and to refuse the overdue ones.
const SCAN_INTERVAL: Duration = Duration::from_millis(4);
/// The cost that a flow may start in one round of the deficit round robin.
const QUANTUM_COST: isize = 512;

/// The unit of fairness: the requests of one connection and class. Each flow gets an equal share of the cost.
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

/// The sender, the class and the fresh fetch of a request that leaves the queue.
pub(super) type StartedRequest = (ClientHandle, Class, FetchTicket);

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
    /// A fetch that is fresh for the request, so that the wait for it overlaps the wait here (R75).
    fetch: FetchTicket,
}

impl QueuedRequest {
    fn get_timeout(&self) -> Option<Duration> {
        self.timeout_ms.map(|timeout_ms| Duration::from_millis(timeout_ms.into()))
    }

    fn is_overdue(&self, detector: &OverloadDetector, is_sheddable: bool, now: Timestamp) -> bool {
        self.get_timeout().is_some_and(|timeout| {
            detector.is_overdue(now - self.arrival_time, timeout, is_sheddable)
        })
    }
}

pub(super) struct RequestScheduler {
    detector: OverloadDetector,
    turn_budget: TurnBudget,
    wait_limit: WaitLimit,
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
    spare_buffer: ByteQueue<StartedRequest>,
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
            detector: OverloadDetector::default(),
            turn_budget: TurnBudget::default(),
            wait_limit: WaitLimit::default(),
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
    pub fn begin_turn(&mut self, now: Timestamp) {
        self.turn_budget.begin_turn(now);
    }

    /// Returns whether the request in `frame` may start now. Otherwise it has been queued or refused.
    #[inline]
    pub fn admit_request(
        &mut self,
        source: RequestSource,
        frame: Frame<'_>,
        environment: &mut Environment,
    ) -> bool {
        // In a socket, a request cannot be refused in time, and a ping looks lost.
        if environment.turn.now > source.arrival_time + MAX_INPUT_DELAY {
            self.turn_budget.shorten_turn();
        }
        let cost = frame.bytes.len() + REQUEST_BASE_COST;
        // While there is capacity, counting every request is cheaper than decoding it.
        if self.has_capacity() && self.queued_cost == 0 {
            self.detector.count_arrival(cost);
            self.count_starts(1, cost);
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
        let request = QueuedRequest {
            request_id,
            partition,
            arrival_time,
            timeout_ms,
            fetch: environment.turn.request_fetch(),
        };
        self.detector.count_arrival(cost);
        self.detector.record_timeout(request.get_timeout().unwrap_or_default());
        self.enqueue_request(FlowKey::new(client, class), request, frame.bytes, environment);
        false
    }

    /// Returns whether the turn has budget for a request of `byte_count` whose fetch has ended, and if so charges it.
    /// Such a request executes now, and not in the turn that has admitted it.
    #[inline]
    pub fn try_resume_request(&mut self, byte_count: usize) -> bool {
        let has_budget = !self.turn_budget.is_exhausted();
        if has_budget {
            self.turn_budget.charge_cost(byte_count + REQUEST_BASE_COST);
        }
        has_budget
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
        let request = QueuedRequest {
            request_id,
            partition,
            arrival_time,
            timeout_ms: None,
            fetch: environment.turn.request_fetch(),
        };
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
                // Counting the request's own cost would refuse large ones first, and checkouts are the largest.
                is_sheddable && self.detector.is_excess((flow_cost - cost) * flow_count)
                    || request.is_overdue(&self.detector, is_sheddable, now)
            }
            Class::Metadata(kind) => kind.is_excess(length * flow_count, environment),
            Class::Settlement | Class::Throttled => false,
        };
        if is_excess || self.queued_cost.min(flow_cost * flow_count) >= MAX_QUEUED_COST {
            self.shed_count += 1;
            self.detector.record_refusal();
            return send_refusal(&mut self.refusal, key.client, request, environment);
        }
        let flow = self.flows.entry(key).or_default();
        flow.requests.push(request, |buffer| buffer.extend_from_slice(bytes));
        self.queued_cost += cost;
        self.deadline = now;
    }

    /// Sets how many requests may join `work`.
    #[inline]
    pub fn update_limit(&mut self, work: WaitingWork, environment: &Environment) {
        let now = environment.turn.now;
        let is_saturated = environment.turn.load.is_busy();
        let running_cost = work.count_requests() * REQUEST_BASE_COST;
        self.detector.update_state(running_cost, self.queue_delay, is_saturated, now);
        let remaining_timeout = self.detector.get_timeout().saturating_sub(self.queue_delay);
        self.wait_limit.update_limit(work, remaining_timeout, is_saturated, now);
    }

    /// Refuses the overdue requests, and returns as many others as may start, taking the flows in turn.
    pub fn dequeue_requests(&mut self, environment: &mut Environment) -> ByteQueue<StartedRequest> {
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
                && (!is_limited || self.has_capacity())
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
            self.deadline = if self.wait_limit.get_free_count() > 0 {
                now
            } else {
                self.deadline.min(self.next_scan_time)
            };
        } else {
            self.queue_delay = Duration::ZERO;
        }
        started
    }

    /// Takes back the result of [`Self::dequeue_requests`].
    pub fn recycle_buffer(&mut self, mut buffer: ByteQueue<StartedRequest>) {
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
                |request| request.is_overdue(&self.detector, is_sheddable, now),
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
            self.detector.record_refusal();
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
        started: &mut ByteQueue<StartedRequest>,
        environment: &Environment,
    ) {
        let max_count = match key.class {
            Class::Metadata(_) => 1,
            Class::Throttled => usize::MAX,
            _ => self.wait_limit.get_free_count(),
        };
        let flow = self.flows.get_mut(&key).expect("key is that of a flow");
        let (deficit, count) = (Cell::new(flow.deficit.min(0) + QUANTUM_COST), Cell::new(0));
        let initial_cost = self.queued_cost;
        flow.requests.drain_while(
            |_| deficit.get() > 0 && count.get() < max_count,
            |request, bytes| {
                let cost = bytes.len() + REQUEST_BASE_COST;
                deficit.set(deficit.get() - cost as isize);
                count.set(count.get() + 1);
                self.queued_cost -= cost;
                started.push((key.client, key.class, request.fetch), |buffer| {
                    buffer.extend_from_slice(bytes)
                });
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
            _ => self.count_starts(count.get(), initial_cost - self.queued_cost),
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
    fn has_capacity(&self) -> bool {
        !self.turn_budget.is_exhausted() && self.wait_limit.get_free_count() > 0
    }

    #[inline]
    fn count_starts(&mut self, request_count: usize, cost: usize) {
        self.turn_budget.charge_cost(cost);
        self.wait_limit.count_starts(request_count);
        self.detector.count_start(cost);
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
