//! Reading a whole table.
//!
//! A scan returns every row that exists from its start to its end exactly once, and no key twice. Each
//! row is committed, and at least as new as every commit that was acknowledged before the scan began.
//! The rows are read at different times, so they are no snapshot.

use std::num::{NonZeroU16, NonZeroU32};
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::future::try_join_all;
use futures_util::stream::FuturesUnordered;
use stampede_protocol::client::{RequestBody, ResponseBody};
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::frame::{decode, decode_next};
use stampede_protocol::id::{LogIndex, PartitionId};
use stampede_protocol::operation::OnExpire;
use stampede_protocol::table_scan::{
    MAX_SCAN_CURSOR_BYTES, PageRow, PartitionPage, TableScanRequest, decode_scan_check,
};
use stampede_protocol::transaction::{TransactionRequest, TransactionResponse};
use stampede_protocol::{Condition, Row, RowRef, Transaction};
use tokio::sync::oneshot;

use crate::handshake::create_transport_error;
use crate::runtime::Runtime;
use crate::{CallResponse, Client, Settings};

/// A page ends at this size or after this time, whichever comes first.
const PAGE_BYTES: usize = 128 << 10;
const PAGE_DURATION: Duration = Duration::from_millis(250);
/// The most partitions that [`Client::read_table_page`] reads at once, where each has few rows.
const MAX_PAGE_CONCURRENCY: usize = 16;
const MIN_RETRY_DELAY: Duration = Duration::from_millis(1);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(200);

/// The rows that a table scan selects.
#[derive(Clone, Debug)]
pub struct TableQuery {
    check: Transaction,
}

impl TableQuery {
    /// Returns the `check` operation that selects the rows.
    pub fn get_check(&self) -> &Transaction {
        &self.check
    }

    /// Selects the rows of `table` for which all `conditions` hold.
    pub fn new(table: &str, conditions: &[Condition]) -> Result<Self, Error> {
        let mut check = Transaction::new();
        let mut builder = check.check((table, ""));
        for &condition in conditions {
            builder.if_condition(condition);
        }
        Self::from_check(check)
    }

    /// Selects by the table and the conditions of the only operation of `check`.
    pub fn from_check(check: Transaction) -> Result<Self, Error> {
        decode_scan_check(check.as_bytes())
            .map_err(|error| Error { operation_index: None, ..error })?;
        Ok(Self { check })
    }
}

/// A share of the partitions, so that several tasks or processes can divide a scan or a feed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Segment {
    index: u16,
    count: u16,
}

impl Segment {
    /// All partitions.
    pub const ALL: Self = Self { index: 0, count: 1 };

    /// Returns the partitions whose number modulo `count` is `index`.
    pub fn new(index: u16, count: u16) -> Result<Self, Error> {
        if index >= count {
            let message = format!("segment {index} is not below segment_count {count}");
            return Err(Error::new(ErrorCode::InvalidRequest, message));
        }
        Ok(Self { index, count })
    }

    pub(crate) fn iterate_partitions(
        self,
        partition_count: u16,
    ) -> impl Iterator<Item = PartitionId> {
        (self.index..partition_count).step_by(self.count.into()).map(PartitionId)
    }
}

/// One row of a table scan.
#[derive(Clone, Debug, PartialEq)]
pub struct TableRow {
    /// The partition key.
    pub key: Vec<u8>,
    /// The sort key.
    pub sort_key: Vec<u8>,
    /// The fields.
    pub row: Row,
    /// The version.
    pub version: LogIndex,
    /// The remaining lifetime, if the row expires.
    pub ttl_ms: Option<u64>,
    /// The updates that the expiry applies.
    pub on_expire: OnExpire,
}

/// The next rows of one segment.
#[derive(Clone, Debug, Default)]
pub struct TablePage {
    /// The rows, which may be none although more follow.
    pub rows: Vec<TableRow>,
    /// Continues the scan, also in another process. `None` if the segment is complete.
    pub cursor: Option<Vec<u8>>,
}

/// The load that a [`TableScan`] puts on the cluster.
#[derive(Clone, Copy, Debug)]
pub struct ScanPace {
    /// The most requests in flight. A scan starts with one, and adds more while its pages arrive quickly.
    pub concurrency: NonZeroU16,
    /// The highest average rate of returned rows.
    pub max_rows_per_s: Option<NonZeroU32>,
}

impl Default for ScanPace {
    fn default() -> Self {
        Self { concurrency: const { NonZeroU16::new(8).unwrap() }, max_rows_per_s: None }
    }
}

/// The result of a request for the next page of `segment`.
#[derive(Debug)]
struct SegmentResponse {
    segment: Segment,
    page: Result<TablePage, Error>,
    latency: Duration,
}

/// A parallel scan of a whole table. Dropping it ends the scan.
#[derive(Debug)]
pub struct TableScan {
    client: Client,
    query: TableQuery,
    requests: FuturesUnordered<oneshot::Receiver<SegmentResponse>>,
    /// The current limit on `requests`, from 1 to `max_concurrency`.
    concurrency: usize,
    max_concurrency: usize,
    max_rows_per_s: Option<NonZeroU32>,
    next_page_time: Instant,
    failure: Option<Error>,
    /// The unfinished segments without a request, and their cursors. The last one is requested first.
    queued_segments: Vec<(Segment, Option<Vec<u8>>)>,
    /// The segments that ended with a retryable error, or `None` if such an error ends the scan.
    skipped_count: Option<u16>,
}

impl TableScan {
    /// Returns the next rows, which are at least one, or `None` at the end. An error is final.
    pub async fn read_rows(&mut self) -> Result<Option<Vec<TableRow>>, Error> {
        if self.max_rows_per_s.is_some() {
            let runtime = self.client.get_runtime();
            runtime.start_timer(self.next_page_time - runtime.read_clock()).await;
        }
        while self.failure.is_none()
            && let Some(result) = self.requests.next().await
        {
            let SegmentResponse { segment, page, latency } =
                result.map_err(create_transport_error)?;
            match page {
                Ok(TablePage { rows, cursor }) => {
                    if cursor.is_some() {
                        self.queued_segments.push((segment, cursor));
                    }
                    self.adapt_concurrency(latency);
                    self.request_queued_pages();
                    if !rows.is_empty() {
                        self.delay_next_page(rows.len());
                        return Ok(Some(rows));
                    }
                }
                Err(error) => match &mut self.skipped_count {
                    Some(count) if error.code.is_retryable() => {
                        *count += 1;
                        // Otherwise each unavailable partition would add its timeout to the scan.
                        self.concurrency = self.max_concurrency;
                        self.request_queued_pages();
                    }
                    _ => self.failure = Some(error),
                },
            }
        }
        self.failure.clone().map_or(Ok(None), Err)
    }

    /// Returns the number of partitions that [`Client::scan_partitions`] has not read completely.
    pub fn get_skipped_count(&self) -> u16 {
        self.skipped_count.unwrap_or(0)
    }

    /// Keeps the `latency` of pages well below the timeout of an attempt. On a slow link, concurrent pages
    /// delay each other, and an attempt that times out is transferred twice.
    fn adapt_concurrency(&mut self, latency: Duration) {
        let settings = self.client.get_settings();
        let max_latency = PAGE_DURATION + settings.timeout.min(settings.partition_timeout) / 4;
        let concurrency =
            if latency <= max_latency { self.concurrency + 1 } else { self.concurrency / 2 };
        self.concurrency = concurrency.clamp(1, self.max_concurrency);
    }

    fn request_queued_pages(&mut self) {
        while self.requests.len() < self.concurrency
            && let Some((segment, cursor)) = self.queued_segments.pop()
        {
            self.request_page(segment, cursor);
        }
    }

    fn request_page(&mut self, segment: Segment, cursor: Option<Vec<u8>>) {
        let (client, query) = (self.client.clone(), self.query.clone());
        let (mut sender, receiver) = oneshot::channel();
        self.requests.push(receiver);
        self.client.get_runtime().spawn_task(Box::pin(async move {
            let start_time = client.get_runtime().read_clock();
            tokio::select! {
                biased;
                () = sender.closed() => {}
                page = client.read_segment_page(&query, segment, cursor.as_deref(), 1) => {
                    let latency = client.get_runtime().measure_elapsed(start_time);
                    drop(sender.send(SegmentResponse { segment, page, latency }));
                }
            }
        }));
    }

    fn delay_next_page(&mut self, row_count: usize) {
        if let Some(rate) = self.max_rows_per_s {
            let start_time =
                self.next_page_time.max(self.client.get_runtime().read_clock() - PAGE_DURATION);
            self.next_page_time = start_time + Duration::from_secs(row_count as u64) / rate.get();
        }
    }
}

/// Table scans, which need a read token.
impl Client {
    /// Starts a scan of the rows that `query` selects, in no particular order.
    pub fn scan_table(&self, query: TableQuery, pace: ScanPace) -> TableScan {
        let count = pace.concurrency.get();
        self.scan_segments(
            query,
            pace,
            (0..count).rev().map(|index| Segment { index, count }).collect(),
        )
    }

    /// Like [`Self::scan_table`] for `partitions`, but skips the rest of one that stays unavailable.
    pub fn scan_partitions(
        &self,
        query: TableQuery,
        pace: ScanPace,
        partitions: &[PartitionId],
    ) -> TableScan {
        let segments =
            partitions.iter().map(|partition| Segment { index: partition.0, count: u16::MAX });
        TableScan { skipped_count: Some(0), ..self.scan_segments(query, pace, segments.collect()) }
    }

    fn scan_segments(
        &self,
        query: TableQuery,
        pace: ScanPace,
        segments: Vec<Segment>,
    ) -> TableScan {
        let mut scan = TableScan {
            client: self.clone(),
            query,
            requests: FuturesUnordered::new(),
            concurrency: 1,
            max_concurrency: pace.concurrency.get().into(),
            max_rows_per_s: pace.max_rows_per_s,
            next_page_time: self.get_runtime().read_clock(),
            failure: None,
            queued_segments: segments.into_iter().map(|segment| (segment, None)).collect(),
            skipped_count: None,
        };
        scan.request_queued_pages();
        scan
    }

    /// Reads the page of `segment` that follows `cursor`, or its first one.
    pub async fn read_table_page(
        &self,
        query: &TableQuery,
        segment: Segment,
        cursor: Option<&[u8]>,
    ) -> Result<TablePage, Error> {
        self.read_segment_page(query, segment, cursor, MAX_PAGE_CONCURRENCY).await
    }

    async fn read_segment_page(
        &self,
        query: &TableQuery,
        segment: Segment,
        cursor: Option<&[u8]>,
        mut max_concurrency: usize,
    ) -> Result<TablePage, Error> {
        // During an outage the client is not ready, and the pages wait for longer than that check does.
        let partition_count = match self.get_known_partition_count().await? {
            0 => self.get_partition_count().await?,
            partition_count => partition_count,
        };
        let (mut partition, mut partition_cursor) = match cursor.map(<[u8]>::split_first_chunk) {
            None => (segment.index, Vec::new()),
            Some(Some((&number, remainder)))
                if u16::from_be_bytes(number) % segment.count == segment.index
                    && u16::from_be_bytes(number) < partition_count
                    && remainder.len() <= MAX_SCAN_CURSOR_BYTES =>
            {
                (u16::from_be_bytes(number), remainder.to_vec())
            }
            Some(_) => {
                let message = "cursor was not returned by a table scan of this segment";
                return Err(Error::new(ErrorCode::InvalidRequest, message));
            }
        };
        let runtime = self.get_runtime();
        let (deadline, mut rows, mut byte_count) =
            (runtime.read_clock() + PAGE_DURATION, Vec::new(), 0);
        // Each request has a copy of the conditions.
        max_concurrency = (PAGE_BYTES / query.check.as_bytes().len()).clamp(1, max_concurrency);
        let (mut request_count, mut concurrency) = (0, 1);
        while partition < partition_count
            && byte_count < PAGE_BYTES
            && runtime.read_clock() < deadline
        {
            let partitions = (partition..partition_count).step_by(segment.count.into());
            let reads = partitions.take(concurrency).map(|number| {
                let cursor =
                    if number == partition { partition_cursor.clone() } else { Vec::new() };
                self.read_partition_page(query, PartitionId(number), cursor)
            });
            for results in try_join_all(reads).await? {
                let page: PartitionPage = decode(&results).map_err(create_transport_error)?;
                decode_rows(&page, &mut rows)?;
                (request_count, byte_count) = (request_count + 1, byte_count + page.rows.len());
                page.cursor.clone_into(&mut partition_cursor);
                if !page.cursor.is_empty() {
                    // A cursor is a position in one partition, so the pages of the later ones are discarded.
                    max_concurrency = 1;
                    break;
                }
                partition = partition.saturating_add(segment.count);
                if byte_count >= PAGE_BYTES {
                    break;
                }
            }
            let fitting_count =
                PAGE_BYTES.saturating_sub(byte_count) * request_count / byte_count.max(1);
            concurrency = fitting_count.clamp(1, max_concurrency.min(4 * request_count));
        }
        let create_cursor = || [&partition.to_be_bytes(), &partition_cursor[..]].concat();
        Ok(TablePage { rows, cursor: (partition < partition_count).then(create_cursor) })
    }

    /// Returns the encoded [`PartitionPage`] after `cursor`, once that does not wait.
    async fn read_partition_page(
        &self,
        query: &TableQuery,
        partition: PartitionId,
        mut cursor: Vec<u8>,
    ) -> Result<Vec<u8>, Error> {
        let mut backoff = Backoff::new(self.get_runtime(), self.get_settings());
        loop {
            let request = TableScanRequest { check: query.check.as_bytes(), cursor: &cursor };
            let results =
                self.call_partition(partition, TransactionRequest::ScanTable(request)).await?;
            let page: PartitionPage = decode(&results).map_err(create_transport_error)?;
            if !page.is_waiting {
                return Ok(results);
            }
            cursor = page.cursor.to_vec();
            let message = format!("partition {partition} waits for the outcome of a transaction");
            backoff.wait_or_fail(Error::new(ErrorCode::Unavailable, message)).await?;
        }
    }

    /// Sends the idempotent `request` of a long operation until the partition answers it, and returns
    /// the results. Unlike [`Self::call`], it outlasts an overload.
    pub(crate) async fn call_partition(
        &self,
        partition: PartitionId,
        request: TransactionRequest<'_>,
    ) -> Result<Vec<u8>, Error> {
        let (body, mut backoff) = (
            RequestBody::Transaction(request),
            Backoff::new(self.get_runtime(), self.get_settings()),
        );
        loop {
            let timeout = backoff.compute_attempt_timeout();
            let response = self.download_response(partition, &body, timeout, Duration::ZERO).await;
            match self.decode_answer(response) {
                Ok(answer) => return answer,
                Err(error) => backoff.wait_or_fail(error).await?,
            }
        }
    }

    /// The inner result is the answer of the partition to an idempotent request.
    pub(crate) fn decode_answer(
        &self,
        result: Result<CallResponse, Error>,
    ) -> Result<Result<Vec<u8>, Error>, Error> {
        let response = result.map_err(|error| match error.code {
            ErrorCode::OutcomeUnknown if !self.is_closed() => {
                Error::new(ErrorCode::Unavailable, error.message)
            }
            _ => error,
        })?;
        Ok(match response.decode() {
            ResponseBody::Transaction(TransactionResponse::Committed { results }) => {
                Ok(results.to_vec())
            }
            ResponseBody::Transaction(TransactionResponse::Aborted(error)) => Err(error),
            body => Err(create_transport_error(format!("unexpected response {body:?}"))),
        })
    }
}

fn decode_rows(page: &PartitionPage, rows: &mut Vec<TableRow>) -> Result<(), Error> {
    let (mut bytes, mut on_expires) = (page.rows, page.on_expires);
    let mut on_expires =
        std::iter::from_fn(|| decode_next::<(usize, &[u8])>(&mut on_expires).ok()).peekable();
    while !bytes.is_empty() {
        let PageRow { key, sort_key, version, ttl_ms, row } =
            decode_next(&mut bytes).map_err(create_transport_error)?;
        let row = RowRef::from_trusted_bytes(row).to_row();
        let on_expire = on_expires.next_if(|(end, _)| *end == page.rows.len() - bytes.len());
        rows.push(TableRow {
            key: key.to_vec(),
            sort_key: sort_key.to_vec(),
            row,
            version,
            ttl_ms,
            on_expire: OnExpire::from_bytes(on_expire.unwrap_or_default().1),
        });
    }
    Ok(())
}

/// The growing delays between the attempts on one partition.
struct Backoff<'a> {
    runtime: &'a dyn Runtime,
    settings: &'a Settings,
    deadline: Instant,
    /// A first failure after this time is the result of a pause of this process.
    pause_threshold: Instant,
    delay: Duration,
}

impl<'a> Backoff<'a> {
    fn new(runtime: &'a dyn Runtime, settings: &'a Settings) -> Self {
        let (now, timeout) = (runtime.read_clock(), settings.get_partition_timeout());
        Self {
            runtime,
            settings,
            deadline: now + timeout,
            pause_threshold: now + timeout.min(settings.timeout) + MAX_RETRY_DELAY,
            delay: MIN_RETRY_DELAY,
        }
    }

    /// Waits for the next attempt. Returns `error` if it is final or the deadline has passed.
    async fn wait_or_fail(&mut self, error: Error) -> Result<(), Error> {
        let now = self.runtime.read_clock();
        if self.delay == MIN_RETRY_DELAY && now >= self.pause_threshold {
            self.deadline = now + self.settings.get_partition_timeout();
        }
        if !error.code.is_retryable() || now + self.delay >= self.deadline {
            return Err(error);
        }
        self.runtime.start_timer(self.delay).await;
        self.delay = MAX_RETRY_DELAY.min(2 * self.delay);
        Ok(())
    }

    fn compute_attempt_timeout(&self) -> Duration {
        (self.deadline - self.runtime.read_clock()).min(self.settings.timeout).max(MIN_RETRY_DELAY)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn first_failure_is_retried_after_a_pause_of_any_length() {
        let (runtime, settings) = (tokio::runtime::Handle::current(), Settings::default());
        let (deadline, pause_threshold) = (Instant::now(), Instant::now());
        let mut backoff =
            Backoff { deadline, pause_threshold, ..Backoff::new(&runtime, &settings) };
        let error = Error::new(ErrorCode::Timeout, "injected");
        assert_eq!(backoff.wait_or_fail(error.clone()).await, Ok(()));
        backoff.deadline = Instant::now();
        assert_eq!(backoff.wait_or_fail(error.clone()).await, Err(error));
    }
}
