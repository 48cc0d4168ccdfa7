//! The classes of requests. Each connection has one flow for each, so a flood of one delays no other.

use std::time::Duration;

use stampede_protocol::admin::PlannerRequest;
use stampede_protocol::client::{Request, RequestBody};
use stampede_protocol::id::PartitionId;
use stampede_protocol::operation::is_key_settlement;
use stampede_protocol::principal::Principal;
use stampede_protocol::time::Timestamp;
use stampede_protocol::transaction::TransactionRequest;

use crate::Environment;

/// The queued requests after which their counts by partition are halved.
const HALF_LIFE_REQUEST_COUNT: u16 = 512;
const PARTITION_BUCKET_COUNT: usize = 256;
/// How far the charges of one kind of metadata request may run ahead of the clock.
const MAX_METADATA_BURST: Duration = Duration::from_millis(4);
/// The charges that one flow may queue, so that it does not long outlive its connection.
const MAX_METADATA_BACKLOG: Duration = Duration::from_secs(1);
/// A server in a response costs as much as this many partitions.
const ENTRIES_PER_SERVER: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::worker) enum Class {
    /// Learns the outcome of an earlier request, or has no timeout, like a page of a table or a feed.
    /// It takes its turn, because it needs a round, but an overload does not refuse it.
    Settlement,
    Ordinary,
    /// New work for a hot partition.
    Hot,
    /// Was admitted, and waits for its client to read large responses.
    Throttled,
    Metadata(MetadataKind),
}

impl Class {
    /// Returns whether a request of this class needs room in the limit on the requests in flight.
    pub fn is_limited(self) -> bool {
        matches!(self, Self::Settlement | Self::Ordinary | Self::Hot)
    }
}

/// Returns the class of `request` and its timeout in milliseconds, or `None` if it starts no work. One
/// that ends a reservation never waits.
#[inline]
pub(super) fn classify_request(
    request: &Request<'_>,
    principal: Principal,
) -> Option<(Class, Option<u32>)> {
    let RequestBody::Transaction(request) = &request.body else { return None };
    match request {
        TransactionRequest::Execute(execute)
            if execute.reservation.is_some() && principal.can_write() =>
        {
            None
        }
        TransactionRequest::Execute(execute) if !is_key_settlement(execute.operations) => {
            Some((Class::Ordinary, Some(execute.timeout_ms)))
        }
        TransactionRequest::Reserve(reserve) | TransactionRequest::ReserveUnconfirmed(reserve) => {
            (!reserve.operations.is_empty()).then_some((Class::Ordinary, Some(reserve.timeout_ms)))
        }
        TransactionRequest::Schedule(_) | TransactionRequest::Prepare(_) => None,
        _ => Some((Class::Settlement, None)),
    }
}

/// Finds the partitions that dominate the queued requests.
pub(super) struct HotPartitions {
    /// By partition id modulo the length.
    request_counts: Box<[u16; PARTITION_BUCKET_COUNT]>,
    sample_count: u16,
}

impl Default for HotPartitions {
    fn default() -> Self {
        Self { request_counts: Box::new([0; _]), sample_count: 0 }
    }
}

impl HotPartitions {
    /// Counts a request to `partition`, and returns whether that has about a tenth of the recent ones.
    pub fn count_request(&mut self, partition: PartitionId) -> bool {
        self.sample_count = (self.sample_count + 1) % HALF_LIFE_REQUEST_COUNT;
        if self.sample_count == 0 {
            self.request_counts.iter_mut().for_each(|count| *count /= 2);
        }
        let count = &mut self.request_counts[usize::from(partition.0) % PARTITION_BUCKET_COUNT];
        *count += 1;
        *count > HALF_LIFE_REQUEST_COUNT / 8
    }
}

/// A request that is no transaction, and whose cost far exceeds its size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::worker) enum MetadataKind {
    Routing,
    Tokens,
    Snapshot,
    TableImage,
}

impl MetadataKind {
    /// Returns `None` for a request that has a small constant cost or its own limit, or that needs the
    /// admin token.
    pub fn from_request(body: &RequestBody<'_>) -> Option<Self> {
        match body {
            RequestBody::GetRouting => Some(Self::Routing),
            RequestBody::GetTokens => Some(Self::Tokens),
            RequestBody::Planner(PlannerRequest::GetSnapshot) => Some(Self::Snapshot),
            RequestBody::StartTableImage { .. } => Some(Self::TableImage),
            _ => None,
        }
    }

    /// Returns whether a request is refused that has `preceding_count` others before it in its flow.
    pub fn is_excess(self, preceding_count: usize, environment: &Environment) -> bool {
        self.compute_charge(environment) * preceding_count as u32 > MAX_METADATA_BACKLOG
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

/// The worker time that each [`MetadataKind`] has used.
#[derive(Default)]
pub(super) struct MetadataBudgets {
    charged_until: [Timestamp; MetadataKind::TableImage as usize + 1],
}

impl MetadataBudgets {
    /// Returns the time from which the next request of `kind` may run.
    pub fn get_ready_time(&self, kind: MetadataKind) -> Timestamp {
        self.charged_until[kind as usize] - MAX_METADATA_BURST
    }

    pub fn charge_request(&mut self, kind: MetadataKind, environment: &Environment) {
        let charged_until = &mut self.charged_until[kind as usize];
        *charged_until =
            environment.turn.now.max(*charged_until) + kind.compute_charge(environment);
    }
}
