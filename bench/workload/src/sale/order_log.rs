//! Turns the answers that one generator thread receives into a [`Ledger`].

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use stampede_client::{Client, Commit, Failure, Status, StatusQuery};
use tokio::task::JoinSet;

use super::{Digest, Ledger, OrderId, TimeSamples};

const CONCURRENT_QUERY_COUNT: usize = 1024;
/// The pause after a batch of status queries of which some failed.
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// The time without an answer to any status query after which the others count as unsettled.
const SETTLING_TIMEOUT: Duration = Duration::from_secs(60);

/// The orders of one stream.
pub struct OrderLog {
    next_id: OrderId,
    created_at: Instant,
    /// Lacks the changes in `unknown_changes`.
    pub(super) ledger: Ledger,
    unknown_changes: Vec<(StatusQuery, Digest)>,
    /// When checkouts were acknowledged, if the sale has a feed.
    pub(crate) commit_times: TimeSamples,
}

impl OrderLog {
    /// Starts a new stream of orders that take the stock of the load `load_id`.
    pub fn new(load_id: u32) -> Self {
        Self::from_first_id(OrderId::start_stream(load_id))
    }

    /// Like [`Self::new`], for a simulation, in which `seed` must determine every value.
    pub fn from_seed(seed: u64) -> Self {
        Self::from_first_id(OrderId { load_id: 0, stream_id: seed, sequence: 0 })
    }

    fn from_first_id(next_id: OrderId) -> Self {
        Self {
            next_id,
            created_at: Instant::now(),
            ledger: Ledger::new(next_id),
            unknown_changes: Vec::new(),
            commit_times: TimeSamples::default(),
        }
    }

    /// Returns an unused order id.
    #[inline]
    pub fn issue_id(&mut self) -> OrderId {
        self.next_id.take_next()
    }

    /// Records the outcome of a transaction that applies `change` to the stored orders.
    #[inline]
    pub(super) fn record_change(&mut self, change: Digest, outcome: &Result<Commit, Failure>) {
        match outcome {
            Ok(_) => self.ledger.add_orders(self.next_id.stream_id, change),
            Err(failure) if failure.is_outcome_unknown() => {
                let key_query = failure
                    .idempotency_key
                    .as_deref()
                    .cloned()
                    .map(|key| StatusQuery::Key { key, age: None });
                match key_query.or(failure.transaction_id.map(StatusQuery::Id)) {
                    Some(query) => self.unknown_changes.push((query, change)),
                    None => self.ledger.unsettled_count += 1,
                }
            }
            Err(_) => {}
        }
    }

    /// Queries the status of each transaction whose answer was lost, and returns the full ledger.
    pub async fn settle_outcomes(self, client: &Client) -> Ledger {
        let created_at = self.created_at;
        self.settle_with(SETTLING_TIMEOUT, |mut query| {
            if let StatusQuery::Key { age, .. } = &mut query {
                *age = Some(created_at.elapsed());
            }
            let client = client.clone();
            async move { client.get_status(query).await.ok() }
        })
        .await
    }

    /// Repeats each query that fails, as those to an overloaded cluster do, until none has had an
    /// answer for `timeout`.
    async fn settle_with<F>(
        mut self,
        timeout: Duration,
        get_status: impl Fn(StatusQuery) -> F,
    ) -> Ledger
    where
        F: Future<Output = Option<Status>> + Send + 'static,
    {
        let mut pending = VecDeque::from(self.unknown_changes);
        let mut last_answer = Instant::now();
        while !pending.is_empty() && last_answer.elapsed() < timeout {
            let mut queries = JoinSet::new();
            for (query, change) in pending.drain(..pending.len().min(CONCURRENT_QUERY_COUNT)) {
                let status = get_status(query.clone());
                queries.spawn(async move { (status.await, query, change) });
            }
            let unsent_count = pending.len();
            for (status, query, change) in queries.join_all().await {
                last_answer = if status.is_some() { Instant::now() } else { last_answer };
                match status {
                    Some(Status::Committed) => {
                        self.ledger.add_orders(self.next_id.stream_id, change)
                    }
                    Some(Status::Aborted { .. }) => {}
                    Some(Status::Expired { .. }) => self.ledger.unsettled_count += 1,
                    None => pending.push_back((query, change)),
                }
            }
            if pending.len() > unsent_count {
                tokio::time::sleep(RETRY_DELAY).await;
            }
        }
        self.ledger.unsettled_count += pending.len() as u64;
        self.ledger
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// Settles three transactions against a cluster that fails the first `failure_count` queries.
    async fn count_unsettled(failure_count: u32, timeout: Duration) -> u64 {
        let mut log = OrderLog::new(1);
        let query = StatusQuery::Key { key: "key".into(), age: None };
        log.unknown_changes = vec![(query, Digest::default()); 3];
        let query_count = Cell::new(0);
        let get_status = |_| {
            let is_answered = query_count.replace(query_count.get() + 1) >= failure_count;
            std::future::ready(is_answered.then_some(Status::Committed))
        };
        log.settle_with(timeout, get_status).await.unsettled_count
    }

    #[tokio::test]
    async fn failed_status_queries_are_repeated_until_the_timeout() {
        assert_eq!(count_unsettled(5, SETTLING_TIMEOUT).await, 0);
        assert_eq!(count_unsettled(u32::MAX, RETRY_DELAY).await, 3);
    }
}
