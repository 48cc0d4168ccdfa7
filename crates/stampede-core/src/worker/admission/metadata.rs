//! Paces the requests that are no transactions, and whose cost far exceeds their size.
//!
//! Each kind has its own budget of worker time, so a flood of one delays no other. The connections
//! take turns.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;
use std::time::Duration;

use stampede_protocol::client::{RequestBody, ResponseBody};
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::frame::Frame;
use stampede_protocol::id::PartitionId;
use stampede_protocol::time::Timestamp;

use crate::worker::throttle::OutputThrottle;
use crate::{ClientHandle, Environment};

/// How far the charges of one kind may run ahead of the clock.
const MAX_BURST: Duration = Duration::from_millis(4);
/// A request is refused after this time in the queue, so none outlives its connection for longer.
const MAX_QUEUE_DELAY: Duration = Duration::from_secs(1);
/// Above this size of one kind's queue, each connection may queue only one small request.
const MAX_QUEUED_BYTES: usize = 2 << 20;
/// The memory of a queued request besides its frame.
const REQUEST_OVERHEAD_BYTES: usize = 96;
const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// A server in a response costs as much as this many partitions.
const ENTRIES_PER_SERVER: usize = 8;

#[derive(Clone, Copy)]
pub(in crate::worker) enum MetadataKind {
    Routing,
    Tokens,
    Snapshot,
    TableImage,
}

impl MetadataKind {
    const ALL: [Self; 4] = [Self::Routing, Self::Tokens, Self::Snapshot, Self::TableImage];

    /// Returns `None` for a request that has a small constant cost or its own limit, or that needs the
    /// admin token.
    pub fn from_request(body: &RequestBody<'_>) -> Option<Self> {
        use stampede_protocol::admin::PlannerRequest::GetSnapshot;
        match body {
            RequestBody::GetRouting => Some(Self::Routing),
            RequestBody::GetTokens => Some(Self::Tokens),
            RequestBody::Planner(GetSnapshot) => Some(Self::Snapshot),
            RequestBody::StartTableImage { .. } => Some(Self::TableImage),
            _ => None,
        }
    }

    /// Returns the time that a request is charged. It exceeds the work, to leave time for transactions.
    fn compute_charge(self, environment: &Environment) -> Duration {
        let routing = &environment.view.routing;
        let entry_count =
            (routing.routes.len() + ENTRIES_PER_SERVER * routing.servers.len()) as u64;
        let entry_ns = match self {
            Self::Routing => 150,
            Self::Tokens => 20,
            Self::Snapshot => 1500,
            Self::TableImage => 0,
        };
        Duration::from_micros(10) + Duration::from_nanos(entry_count * entry_ns)
    }
}

pub(in crate::worker) struct MetadataRequest {
    pub client: ClientHandle,
    request_id: u64,
    partition: PartitionId,
    bytes: Vec<u8>,
    deadline: Timestamp,
}

impl MetadataRequest {
    pub fn get_frame(&self) -> Frame<'_> {
        Frame { partition: self.partition, bytes: &self.bytes }
    }

    fn get_byte_count(&self) -> usize {
        self.bytes.len() + REQUEST_OVERHEAD_BYTES
    }
}

#[derive(Default)]
struct KindQueue {
    charged_until: Timestamp,
    /// No queue is empty.
    clients: BTreeMap<ClientHandle, VecDeque<MetadataRequest>>,
    last_served_client: Option<ClientHandle>,
    queued_bytes: usize,
}

impl KindQueue {
    fn try_charge(&mut self, kind: MetadataKind, environment: &Environment) -> bool {
        let now = environment.turn.now;
        let has_budget = self.charged_until <= now + MAX_BURST;
        if has_budget {
            self.charged_until = self.charged_until.max(now) + kind.compute_charge(environment);
        }
        has_budget
    }

    fn pop_request(
        &mut self,
        kind: MetadataKind,
        throttle: &OutputThrottle,
        environment: &Environment,
    ) -> Option<MetadataRequest> {
        let start = self.last_served_client.map_or(Bound::Unbounded, Bound::Excluded);
        let mut rotation = self.clients.range((start, Bound::Unbounded)).chain(&self.clients);
        let (&client, _) = rotation.find(|(client, _)| !throttle.is_congested(**client))?;
        if !self.try_charge(kind, environment) {
            return None;
        }
        self.last_served_client = Some(client);
        let requests = self.clients.get_mut(&client)?;
        let request = requests.pop_front()?;
        if requests.is_empty() {
            self.clients.remove(&client);
        }
        self.queued_bytes -= request.get_byte_count();
        Some(request)
    }

    fn refuse_overdue_requests(&mut self, environment: &mut Environment) {
        let now = environment.turn.now;
        self.clients.retain(|&client, requests| {
            while let Some(request) = requests.pop_front_if(|request| request.deadline <= now) {
                self.queued_bytes -= request.get_byte_count();
                let refusal = ResponseBody::Refused(create_overload_error());
                environment.outbox.respond(client, request.partition, request.request_id, refusal);
            }
            !requests.is_empty()
        });
    }
}

#[derive(Default)]
pub(in crate::worker) struct MetadataQueue {
    /// Indexed by [`MetadataKind`].
    queues: [KindQueue; MetadataKind::ALL.len()],
    /// Set while requests are queued.
    next_poll_at: Option<Timestamp>,
}

impl MetadataQueue {
    /// Returns whether the request in `frame` may run now. Otherwise it has been queued.
    pub fn admit_request(
        &mut self,
        kind: MetadataKind,
        (client, frame, request_id): (ClientHandle, Frame<'_>, u64),
        throttle: &OutputThrottle,
        environment: &Environment,
    ) -> Result<bool, Error> {
        let (queue, now) = (&mut self.queues[kind as usize], environment.turn.now);
        if queue.clients.is_empty()
            && !throttle.is_congested(client)
            && queue.try_charge(kind, environment)
        {
            return Ok(true);
        }
        let is_exempt =
            !queue.clients.contains_key(&client) && frame.bytes.len() <= REQUEST_OVERHEAD_BYTES;
        if queue.queued_bytes >= MAX_QUEUED_BYTES && !is_exempt {
            return Err(create_overload_error());
        }
        let (partition, bytes) = (frame.partition, frame.bytes.to_vec());
        let deadline = now + MAX_QUEUE_DELAY;
        let request = MetadataRequest { client, request_id, partition, bytes, deadline };
        queue.queued_bytes += request.get_byte_count();
        queue.clients.entry(client).or_default().push_back(request);
        self.next_poll_at.get_or_insert(now + POLL_INTERVAL);
        Ok(false)
    }

    /// Refuses the overdue requests, and returns as many others as the budgets permit.
    pub fn dequeue_requests(
        &mut self,
        throttle: &OutputThrottle,
        environment: &mut Environment,
    ) -> Vec<MetadataRequest> {
        let mut admitted = Vec::new();
        for (queue, kind) in self.queues.iter_mut().zip(MetadataKind::ALL) {
            admitted.extend(std::iter::from_fn(|| queue.pop_request(kind, throttle, environment)));
            queue.refuse_overdue_requests(environment);
        }
        let has_requests = self.queues.iter().any(|queue| !queue.clients.is_empty());
        self.next_poll_at = has_requests.then_some(environment.turn.now + POLL_INTERVAL);
        admitted
    }

    /// Returns when [`Self::dequeue_requests`] is next due.
    #[inline]
    pub fn get_deadline(&self) -> Timestamp {
        self.next_poll_at.unwrap_or(Timestamp::NEVER)
    }
}

fn create_overload_error() -> Error {
    Error::new(ErrorCode::Overloaded, "the server has too many metadata requests of this kind")
}
