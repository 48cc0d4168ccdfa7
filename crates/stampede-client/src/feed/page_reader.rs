//! Reads one page of a feed, in batches of concurrent requests.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use num_integer::Integer;
use stampede_protocol::client::RequestBody;
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::feed::{ChangePage, FeedRequest, ReadOptions, validate_feed_name};
use stampede_protocol::frame::encode;
use stampede_protocol::id::{LogIndex, PartitionId};
use stampede_protocol::time::CommitTimestamp;
use stampede_protocol::transaction::TransactionRequest;

use super::page_cursor::{
    Backlog, POLLED_PARTITION_COUNT, PageCursor, PartitionRequest, RESPONSE_TIMEOUT,
    REVISITED_PARTITION_COUNT,
};
use super::{FeedPage, convert_read_error, decode_changes, decode_results};
use crate::{Client, Segment, Target};

/// A consumer that keeps up spreads each round over this time per partition of the cluster, within the
/// two bounds. Changes accumulate meanwhile, so that one request and one log entry serve many.
const POLL_TIME_PER_PARTITION: Duration = Duration::from_micros(125);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(100);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// It polls in this many batches of at least this many partitions, so that no burst lengthens a worker's turn.
const PACED_BATCH_COUNT: usize = 32;
const MIN_PACED_BATCH_LENGTH: usize = 16;
/// A consumer does not keep up if a partition has a larger backlog.
const MAX_PACED_BACKLOG_BYTES: u64 = 4 << 20;

/// The answer of one partition.
struct PartitionResponse {
    partition: PartitionId,
    request: PartitionRequest,
    results: Result<Vec<u8>, Error>,
    latency: Duration,
}

pub(super) struct PageReader<'a> {
    client: &'a Client,
    name: &'a str,
    partitions: Vec<PartitionId>,
    /// The time from one batch of polls to the next, while the consumer keeps up.
    pause: Duration,
    /// The number of partitions in such a batch.
    paced_batch_length: usize,
    cursor: PageCursor,
    page: FeedPage,
    /// The partitions that may hold a commit from before this call. Each has the end of its log at its
    /// first answer: a later intent belongs to no such commit.
    unconfirmed_partitions: BTreeMap<PartitionId, LogIndex>,
    /// Those whose last answer has shown such an intent.
    waiting_partitions: Vec<PartitionId>,
    /// Why a partition is unconfirmed.
    last_error: Option<Error>,
}

impl<'a> PageReader<'a> {
    pub async fn new(
        client: &'a Client,
        name: &'a str,
        segment: Segment,
        cursor: Option<&[u8]>,
    ) -> Result<Self, Error> {
        validate_feed_name(name)?;
        let mut cursor = PageCursor::decode(name, cursor)?;
        // During an outage the client is not ready, and the polls wait for longer than that check does.
        let partition_count = match client.get_known_partition_count().await? {
            0 => client.get_partition_count().await?,
            partition_count => partition_count,
        };
        let partitions: Vec<_> = segment.iterate_partitions(partition_count).collect();
        // The cursor may be that of another `segment_count`.
        cursor.failed_partitions.retain(|partition| partitions.binary_search(partition).is_ok());
        cursor
            .state
            .backlogs
            .retain(|backlog| partitions.binary_search(&backlog.partition).is_ok());
        cursor.busy_partitions.retain(|partition| partitions.binary_search(partition).is_ok());
        cursor.round.select_segment(&partitions);
        for backlog in &cursor.state.backlogs {
            cursor.round.backlog_timestamps.entry(backlog.partition).or_default();
        }
        let interval = (POLL_TIME_PER_PARTITION * partition_count.into())
            .clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL);
        let paced_batch_length = partitions
            .len()
            .div_ceil(PACED_BATCH_COUNT)
            .clamp(MIN_PACED_BATCH_LENGTH, POLLED_PARTITION_COUNT);
        Ok(Self {
            client,
            name,
            pause: interval / partitions.len().div_ceil(paced_batch_length).max(1) as u32,
            paced_batch_length,
            cursor,
            page: FeedPage::default(),
            unconfirmed_partitions: partitions
                .iter()
                .map(|&partition| (partition, LogIndex::MAX))
                .collect(),
            partitions,
            waiting_partitions: Vec::new(),
            last_error: None,
        })
    }

    /// Limits the page to the size for callers that share a memory budget.
    pub fn limit_page_size(mut self) -> Self {
        self.cursor.state.limit_page_scale();
        self
    }

    /// Returns the first changes that it finds, or an empty page once every partition is confirmed.
    pub async fn read_page(
        mut self,
        mut reserve_bytes: impl FnMut(usize) -> Result<(), Error>,
    ) -> Result<FeedPage, Error> {
        // A batch counts for at most its timeout, so that a pause of this process does not end the call.
        let (mut stall_duration, mut round_count) = (Duration::ZERO, 0);
        let (runtime, timeout) =
            (self.client.get_runtime(), self.client.get_settings().get_partition_timeout());
        loop {
            let (start_time, unconfirmed_count) =
                (runtime.read_clock(), self.unconfirmed_partitions.len());
            let mut requests = self.cursor.plan_fetches(runtime.read_unix_time());
            let fetch_bytes = sum_max_bytes(&requests);
            reserve_bytes(fetch_bytes as usize)?;
            let delay = self.cursor.round.compute_delay(
                self.pause * self.cursor.is_paced().into(),
                runtime.read_unix_time(),
            );
            let has_polls =
                requests.is_empty() || delay.is_zero() && self.may_poll_beside_fetches();
            let delay = if has_polls { delay } else { Duration::ZERO };
            // The first round may have begun in an earlier call.
            let has_timed_out = stall_duration + delay >= timeout && round_count >= 2;
            if let Some(error) = self.last_error.take_if(|_| has_timed_out) {
                return Err(error);
            }
            if has_polls {
                if !delay.is_zero() {
                    runtime.start_timer(delay).await;
                }
                self.plan_polls(&mut requests, stall_duration);
                reserve_bytes(sum_max_bytes(&requests) as usize)?;
            }
            let ends_round = has_polls && self.cursor.next_index == 0;
            round_count += usize::from(ends_round);
            let remaining_time =
                timeout.checked_sub(stall_duration + delay).filter(|time| !time.is_zero());
            // On a slow link, any response can wait behind the changes of a fetch, whose size suits its own timeout.
            let max_timeout =
                if fetch_bytes > 0 { Duration::MAX } else { remaining_time.unwrap_or(timeout) };
            let responses = self.send_batch(requests, max_timeout).await;
            self.handle_responses(responses)?;
            let PageCursor { round, state, .. } = &mut self.cursor;
            let has_backlog =
                |partition| state.backlogs.iter().any(|backlog| backlog.partition == partition);
            round.finish_batch(has_backlog, ends_round);
            // Further changes may follow within the last microsecond.
            self.page.resolved_time_us = round.resolved_timestamp.to_unix_us().checked_sub(1);
            if !self.page.is_empty()
                || self.unconfirmed_partitions.is_empty() && self.cursor.state.backlogs.is_empty()
            {
                encode(&mut self.page.cursor, &self.cursor);
                return Ok(self.page);
            }
            stall_duration += runtime.measure_elapsed(start_time).min(RESPONSE_TIMEOUT);
            if self.unconfirmed_partitions.len() < unconfirmed_count {
                stall_duration = Duration::ZERO;
            }
        }
    }

    fn may_poll_beside_fetches(&self) -> bool {
        let state = &self.cursor.state;
        state.backlogs.len() <= REVISITED_PARTITION_COUNT && state.fetch_credit.is_zero()
    }

    /// Adds the polls of the next partitions, and of those that are busy, have failed or wait, to `requests`.
    fn plan_polls(
        &mut self,
        requests: &mut BTreeMap<PartitionId, PartitionRequest>,
        stall_duration: Duration,
    ) {
        let (cursor, runtime) = (&mut self.cursor, self.client.get_runtime());
        let unix_time = runtime.read_unix_time();
        // A consumer that calls less often polls more partitions at a time.
        let due_count = self
            .paced_batch_length
            .saturating_mul(cursor.round.count_due_batches(self.pause, unix_time));
        let batch_length = if cursor.is_paced() {
            due_count.min(POLLED_PARTITION_COUNT)
        } else {
            POLLED_PARTITION_COUNT
        };
        let next_partitions =
            iterate_in_poll_order(&self.partitions, cursor.next_index).take(batch_length);
        let poll_count =
            next_partitions.len() + cursor.busy_partitions.len() + self.waiting_partitions.len();
        let max_bytes =
            cursor.compute_poll_bytes(sum_max_bytes(requests)) / poll_count.max(1) as u32;
        cursor.round.start_batch(cursor.next_index == 0, unix_time);
        cursor.next_index = cursor.next_index.saturating_add(batch_length);
        let mut min_timeout = Duration::ZERO;
        if cursor.next_index >= self.partitions.len() {
            (cursor.next_index, cursor.round_count) = (0, cursor.round_count.saturating_add(1));
            // The longer the other partitions have had no change, the longer a slow one may take.
            min_timeout = stall_duration / 4;
        }
        let poll_timeout = cursor.draw_poll_timeout(min_timeout, runtime.draw_random() as u16);
        let revisited_partitions =
            self.waiting_partitions.drain(..).take(REVISITED_PARTITION_COUNT);
        for partition in next_partitions
            .chain(&cursor.busy_partitions)
            .chain(&cursor.failed_partitions)
            .copied()
            .chain(revisited_partitions)
        {
            // Unlike a poll, a receipt waits for a sync.
            let has_new_receipt = cursor.receipts.contains_key(&partition)
                && !cursor.failed_partitions.contains(&partition);
            let timeout = if has_new_receipt { RESPONSE_TIMEOUT } else { poll_timeout };
            if cursor.state.backlogs.iter().all(|backlog| backlog.partition != partition) {
                requests.entry(partition).or_insert(PartitionRequest::Poll { max_bytes, timeout });
            }
        }
    }

    /// Sends `requests` and all receipts. Returns the responses in the order of their arrival.
    async fn send_batch(
        &self,
        mut requests: BTreeMap<PartitionId, PartitionRequest>,
        max_timeout: Duration,
    ) -> Vec<PartitionResponse> {
        let PageCursor { receipts, failed_partitions, state, .. } = &self.cursor;
        for &partition in receipts.keys().filter(|partition| !failed_partitions.contains(partition))
        {
            requests.entry(partition).or_insert(PartitionRequest::Acknowledge);
        }
        let runtime = self.client.get_runtime();
        let (responses, start_time) = (FuturesUnordered::new(), runtime.read_clock());
        for (partition, request) in requests {
            let advance = FeedRequest::Advance {
                name: self.name.to_owned(),
                receipt: receipts.get(&partition).copied(),
                needs_page: request != PartitionRequest::Acknowledge,
                options: ReadOptions {
                    feed_id: state.feed_id,
                    max_bytes: Some(request.get_max_bytes()),
                },
            };
            let (client, mut bytes) = (self.client, Vec::new());
            encode(&mut bytes, &advance);
            responses.push(async move {
                let body = RequestBody::Transaction(TransactionRequest::Feed(&bytes));
                // A poll can carry changes too, so a shortened timeout lets its response arrive.
                let response = match request.get_timeout() {
                    timeout
                        if timeout > RESPONSE_TIMEOUT
                            && matches!(request, PartitionRequest::Fetch { .. }) =>
                    {
                        let transfer_time = timeout - RESPONSE_TIMEOUT;
                        client
                            .download_response(partition, &body, RESPONSE_TIMEOUT, transfer_time)
                            .await
                    }
                    timeout if timeout <= max_timeout => {
                        client.call_with(Target::Primary(partition), &body, Some(timeout)).await
                    }
                    _ => {
                        client
                            .download_response(partition, &body, max_timeout, Duration::ZERO)
                            .await
                    }
                };
                let results = client.decode_answer(response);
                PartitionResponse {
                    partition,
                    request,
                    results: results.flatten(),
                    latency: runtime.measure_elapsed(start_time),
                }
            });
        }
        responses.collect().await
    }

    fn handle_responses(&mut self, responses: Vec<PartitionResponse>) -> Result<(), Error> {
        let [success_duration, failure_duration] = [true, false].map(|is_ok| {
            let selected = responses.iter().filter(|response| response.results.is_ok() == is_ok);
            selected.map(|response| response.latency).max().unwrap_or_default()
        });
        self.cursor.state.record_batch(success_duration, failure_duration);
        let (mut poll_latencies, mut fetch_duration, mut fetched_bytes) = (Vec::new(), None, 0);
        let mut has_fetches = false;
        for PartitionResponse { partition, request, results, latency } in responses {
            self.cursor.failed_partitions.retain(|&other| other != partition);
            let is_fetch = matches!(request, PartitionRequest::Fetch { .. });
            has_fetches |= is_fetch;
            fetch_duration = fetch_duration.max((request.get_max_bytes() > 0).then_some(latency));
            match results {
                Ok(_) if request == PartitionRequest::Acknowledge => {
                    self.cursor.receipts.remove(&partition);
                }
                Ok(results) => {
                    self.cursor.receipts.remove(&partition);
                    self.handle_page(partition, decode_results(&results)?, is_fetch)?;
                    poll_latencies.push(latency);
                    fetched_bytes += results.len();
                }
                Err(error) if error.code.is_retryable() => {
                    if is_fetch && error.code != ErrorCode::Overloaded {
                        // Other partitions may have failed too, and a poll finds that sooner.
                        self.cursor.state.backlogs.clear();
                    }
                    self.cursor.failed_partitions.push(partition);
                    self.cursor.busy_partitions.remove(&partition);
                    self.cursor.round.record_response(partition, CommitTimestamp::ZERO);
                    self.last_error = Some(error);
                }
                Err(error) => return Err(convert_read_error(error)),
            }
        }
        if let Some(duration) = fetch_duration {
            self.cursor.record_fetch_duration(duration, fetched_bytes);
        }
        if !has_fetches && let Some(&latency) = poll_latencies.get(poll_latencies.len() / 2) {
            self.cursor.state.poll_latency = latency;
        }
        // Discarding a receipt would repeat its page, so partitions without one are forgotten first.
        let PageCursor { receipts, failed_partitions, .. } = &mut self.cursor;
        failed_partitions.sort_by_cached_key(|partition| {
            (!receipts.contains_key(partition), self.client.get_runtime().draw_random())
        });
        for partition in
            failed_partitions.split_off(failed_partitions.len().min(REVISITED_PARTITION_COUNT))
        {
            receipts.remove(&partition);
        }
        Ok(())
    }

    fn handle_page(
        &mut self,
        partition: PartitionId,
        page: ChangePage,
        is_fetch: bool,
    ) -> Result<(), Error> {
        self.cursor.record_backlog(partition, page.backlog_bytes);
        let PageCursor { receipts, round_count, state, round, .. } = &mut self.cursor;
        round.record_data_loss(page.data_loss_index);
        let is_delivered = is_fetch && page.lost_count > 0 || !page.changes.is_empty();
        let has_unreported_loss = page.lost_count > 0 && !is_delivered;
        round.record_response(
            partition,
            if has_unreported_loss { CommitTimestamp::ZERO } else { page.resolved_timestamp },
        );
        round.has_found_changes |= !is_fetch && (page.has_more || !page.changes.is_empty());
        state.feed_id.get_or_insert(page.feed_id);
        if is_delivered {
            self.page.lost_count += page.lost_count;
            decode_changes(partition, page.changes, &mut self.page.changes)?;
            receipts.insert(partition, page.receipt);
            if !page.has_more {
                return Ok(());
            }
            if page.backlog_bytes > MAX_PACED_BACKLOG_BYTES {
                *round_count = 0;
            }
        }
        if page.has_more || page.lost_count > 0 {
            self.unconfirmed_partitions.entry(partition).or_insert(page.next_index);
            let total_bytes = page.backlog_bytes.try_into().unwrap_or(u32::MAX);
            state.queue_backlog(Backlog {
                partition,
                first_change_bytes: page.next_change_bytes,
                total_bytes,
                is_requeued: is_fetch,
            });
        } else if let Some(start_index) = self.unconfirmed_partitions.get_mut(&partition) {
            *start_index = page.next_index.min(*start_index);
            if page.first_intent_index.is_some_and(|index| index < *start_index) {
                self.waiting_partitions.push(partition);
                let message =
                    format!("partition {partition} waits for the outcome of a transaction");
                self.last_error = Some(Error::new(ErrorCode::Unavailable, message));
            } else {
                self.unconfirmed_partitions.remove(&partition);
            }
        }
        Ok(())
    }
}

/// Iterates over the sorted `partitions`, without the first `skipped_count` of the round.
///
/// A worker owns a block of consecutive partitions. Steps of the golden ratio spread every batch evenly over
/// all blocks, so that no worker gets a burst.
fn iterate_in_poll_order(
    partitions: &[PartitionId],
    skipped_count: usize,
) -> impl ExactSizeIterator<Item = &PartitionId> {
    let count = partitions.len();
    let stride = (count * 618 / 1000..count).find(|stride| stride.gcd(&count) == 1).unwrap_or(1);
    (skipped_count..count).map(move |index| &partitions[index * stride % count])
}

fn sum_max_bytes(requests: &BTreeMap<PartitionId, PartitionRequest>) -> u32 {
    requests.values().map(|request| request.get_max_bytes()).sum()
}

#[cfg(test)]
mod tests {
    use stampede_protocol::feed::{FeedId, Receipt};

    use super::*;
    use crate::ClientOptions;

    fn create_reader(client: &Client) -> PageReader<'_> {
        let partition = PartitionId(0);
        PageReader {
            client,
            name: "orders",
            partitions: vec![partition],
            pause: Duration::ZERO,
            paced_batch_length: 1,
            cursor: PageCursor::default(),
            page: FeedPage::default(),
            unconfirmed_partitions: [(partition, LogIndex::MAX)].into(),
            waiting_partitions: Vec::new(),
            last_error: None,
        }
    }

    #[test]
    fn round_polls_each_partition_once_and_spreads_each_batch() {
        for count in [0, 1, 2, 6, 1000, 1024, 4096] {
            let partitions = Vec::from_iter((0..count).map(PartitionId));
            let mut order = Vec::from_iter(iterate_in_poll_order(&partitions, 0).copied());
            for batch in order.chunks_exact(32) {
                let first_block_count =
                    batch.iter().filter(|partition| partition.0 < count / 4).count();
                assert!((5..=11).contains(&first_block_count), "{batch:?} of {count}");
            }
            order.sort_unstable();
            assert_eq!(order, partitions);
        }
    }

    #[tokio::test]
    async fn partition_is_confirmed_once_its_intents_from_before_the_call_are_resolved() {
        let (client, partition) =
            (Client::new(ClientOptions::new(["127.0.0.1:0"])).unwrap(), PartitionId(0));
        let mut reader = create_reader(&client);
        for (intent_index, next_index, is_confirmed) in
            [(8, 10, false), (9, 12, false), (10, 14, true)]
        {
            let page = ChangePage {
                lost_count: 0,
                changes: &[],
                receipt: Receipt { position: Default::default(), total_lost_count: 0 },
                has_more: false,
                feed_id: FeedId(1),
                next_change_bytes: 0,
                backlog_bytes: 0,
                first_intent_index: Some(intent_index),
                next_index,
                resolved_timestamp: Default::default(),
                data_loss_index: 0,
            };
            reader.handle_page(partition, page, false).unwrap();
            assert_eq!(reader.unconfirmed_partitions.is_empty(), is_confirmed);
        }
    }

    #[tokio::test]
    async fn polls_of_an_unavailable_partition_leave_most_time_to_fetches() {
        let client = Client::new(ClientOptions::new(["127.0.0.1:0"])).unwrap();
        let (mut reader, mut poll_count) = (create_reader(&client), 0);
        let create_response = |index, results, latency_ms| PartitionResponse {
            partition: PartitionId(index),
            request: PartitionRequest::Acknowledge,
            results,
            latency: Duration::from_millis(latency_ms),
        };
        for _ in 0..1000 {
            let mut responses = vec![create_response(0, Ok(Vec::new()), 1)];
            if reader.may_poll_beside_fetches() {
                poll_count += 1;
                responses.push(create_response(1, Err(Error::new(ErrorCode::Timeout, "")), 51));
            }
            reader.handle_responses(responses).unwrap();
        }
        assert_eq!(poll_count, 5);
    }

    /// Returns the `max_bytes` of partition 0 in each of 20 pages. Each page also has 64 newly polled
    /// partitions with `polled_bytes` each, whose responses arrive first.
    fn plan_hot_partition_fetches(polled_bytes: u32) -> Vec<u32> {
        let client = Client::new(ClientOptions::new(["127.0.0.1:0"])).unwrap();
        let (mut reader, hot_partition) = (create_reader(&client), PartitionId(0));
        let create_page = |backlog_bytes: u32, max_bytes| ChangePage {
            // A fetch with a loss is handled like one with changes.
            lost_count: u64::from(max_bytes > 0),
            changes: &[],
            receipt: Receipt { position: Default::default(), total_lost_count: 0 },
            has_more: backlog_bytes > max_bytes,
            feed_id: FeedId(1),
            next_change_bytes: 300,
            backlog_bytes: backlog_bytes.into(),
            first_intent_index: None,
            next_index: 1,
            resolved_timestamp: Default::default(),
            data_loss_index: 0,
        };
        reader.handle_page(hot_partition, create_page(50 << 20, 0), false).unwrap();
        let plan_page = |page_index: u16| {
            let requests = reader.cursor.plan_fetches(Duration::ZERO);
            assert!(reader.cursor.state.backlogs.len() <= REVISITED_PARTITION_COUNT, "polls stop");
            for partition in (1..=64).map(|number| PartitionId(page_index * 64 + number)) {
                reader.handle_page(partition, create_page(polled_bytes, 0), false).unwrap();
            }
            for (&partition, request) in requests.iter().rev() {
                let bytes = if partition == hot_partition { 50 << 20 } else { polled_bytes };
                let page = create_page(bytes, request.get_max_bytes());
                reader.handle_page(partition, page, true).unwrap();
            }
            requests.get(&hot_partition).map_or(0, |request| request.get_max_bytes())
        };
        (0..20).map(plan_page).collect()
    }

    #[tokio::test]
    async fn largest_backlog_is_fetched_with_every_page() {
        let sizes = plan_hot_partition_fetches(1 << 20);
        assert!(!sizes.contains(&0), "{sizes:?}");
    }

    #[tokio::test]
    async fn large_backlog_gets_the_page_bytes_that_small_ones_do_not_need() {
        let sizes = plan_hot_partition_fetches(600);
        assert!(sizes.iter().all(|&bytes| bytes >= 128 << 10), "{sizes:?}");
    }
}
