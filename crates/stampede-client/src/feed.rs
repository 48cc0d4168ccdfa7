//! Change feeds: every committed change of chosen tables, at least once and in timestamp order for each
//! partition.
//!
//! A feed has one durable cursor, so it serves one consumer. That may be several processes, each of
//! which reads its own [`Segment`].

mod page_cursor;
mod page_reader;
mod poll_round;
mod resumption;

use std::collections::BTreeMap;

use futures_util::{StreamExt, stream};
use serde::Deserialize;
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::feed::{
    ChangeKind, ChangePosition, CreateOptions, FeedDefinition, FeedId, FeedRequest, FeedStatus,
    FencingToken, QueuedChange, ReadOptions, validate_feed_name,
};
use stampede_protocol::frame::{decode, decode_next, encode};
use stampede_protocol::id::{LogIndex, PartitionId, TransactionId};
use stampede_protocol::operation::split_group;
use stampede_protocol::time::CommitTimestamp;
use stampede_protocol::transaction::TransactionRequest;
use stampede_protocol::{Row, RowRef};

use self::page_cursor::PageCursor;
use self::page_reader::PageReader;
pub(crate) use self::resumption::ReportedHistories;
pub use self::resumption::find_history_id;
use crate::handshake::create_transport_error;
use crate::{Client, Segment};

/// The partition that issues the [`FencingToken`]s, and applies each creation and deletion first.
const FIRST_PARTITION: PartitionId = PartitionId(0);
/// How often a creation starts while concurrent requests supersede it.
const MAX_CREATION_ATTEMPT_COUNT: usize = 32;
/// The number of partitions that one call changes at a time.
const MAX_CONCURRENCY: usize = 128;

/// One committed change of a row.
#[derive(Clone, Debug, PartialEq)]
pub struct Change {
    /// What happened.
    pub kind: ChangeKind,
    /// The table.
    pub table: String,
    /// The partition key.
    pub key: Vec<u8>,
    /// The sort key.
    pub sort_key: Vec<u8>,
    /// The row after a write.
    pub row: Option<Row>,
    /// The new version of the row, or 0 if it is gone.
    pub version: LogIndex,
    /// `None` for an expiry, and for a transaction that began before the feed existed.
    pub transaction_id: Option<TransactionId>,
    /// The partition of the row.
    pub partition: PartitionId,
    /// Increases within the partition, so a change without a higher position is a repeat.
    pub position: ChangePosition,
}

impl Change {
    /// Returns the microseconds since 1970 at the commit, unless a release before 0.2.0 has decided it.
    pub fn get_commit_time_us(&self) -> Option<u64> {
        self.position.get_timestamp().map(CommitTimestamp::to_unix_us)
    }
}

/// The next changes of one segment of a feed.
#[derive(Clone, Debug, Default)]
pub struct FeedPage {
    /// The changes. If there are none and none is lost, the consumer has caught up.
    pub changes: Vec<Change>,
    /// The number of earlier changes that were dropped because the consumer fell behind.
    pub lost_count: u64,
    /// Every change of the segment with a commit time up to this one is in this page or an earlier one, or
    /// was reported as lost. It is `None` until the consumer has heard from every partition.
    pub resolved_time_us: Option<u64>,
    /// Passing it to the next call acknowledges this page.
    pub cursor: Vec<u8>,
}

impl FeedPage {
    /// Returns whether the page has nothing to process.
    pub fn is_empty(&self) -> bool {
        self.changes.is_empty() && self.lost_count == 0
    }
}

/// Reads one segment of a feed, and acknowledges each page when it is asked for the next.
#[derive(Debug)]
pub struct FeedConsumer {
    client: Client,
    name: String,
    segment: Segment,
    cursor: Option<Vec<u8>>,
}

impl FeedConsumer {
    /// Acknowledges the previous page and returns the next, which may be empty.
    pub async fn read_page(&mut self) -> Result<FeedPage, Error> {
        let page =
            self.client.read_feed_page(&self.name, self.segment, self.cursor.as_deref()).await?;
        self.cursor = Some(page.cursor.clone());
        Ok(page)
    }

    /// Acknowledges the previous page, so that the next consumer does not get it again.
    pub async fn acknowledge_page(&mut self) -> Result<(), Error> {
        let Some(cursor) = &self.cursor else { return Ok(()) };
        let PageCursor { receipts, state, .. } = PageCursor::decode(&self.name, Some(cursor))?;
        let options = ReadOptions { feed_id: state.feed_id, max_bytes: None };
        let results = run_bounded(receipts.into_iter(), |(partition, receipt)| {
            let (client, name, receipt) = (self.client.clone(), self.name.clone(), Some(receipt));
            let request = FeedRequest::Advance { name, receipt, needs_page: false, options };
            async move { client.call_feed(partition, &request).await }
        })
        .await;
        let result = results.map(drop).map_err(convert_read_error);
        self.client.record_history(&self.name, self.segment, result).await
    }
}

/// Change feeds. Creating or deleting one needs the admin token, and reading one a read-write token.
impl Client {
    /// Creates a feed. It holds every change that commits after the call returns. A call that has failed
    /// may have reached only some partitions, and can be repeated.
    pub async fn create_feed(&self, definition: FeedDefinition) -> Result<(), Error> {
        definition.validate()?;
        for _ in 1..MAX_CREATION_ATTEMPT_COUNT {
            match self.attempt_creation(&definition).await {
                Err(error) if error.code == ErrorCode::Conflict => {}
                result => return result,
            }
        }
        self.attempt_creation(&definition).await
    }

    /// Deletes the feed `name`, if it exists, with its unacknowledged changes. It fails with `conflict` if
    /// the feed is created meanwhile.
    pub async fn delete_feed(&self, name: &str) -> Result<(), Error> {
        validate_feed_name(name)?;
        let token = self.issue_fencing_token().await?;
        let delete_in_partition = |client: Self, partition| {
            let request = FeedRequest::Delete(name.to_owned(), token);
            async move {
                while !decode_results::<bool>(&client.call_feed(partition, &request).await?)? {}
                Ok(())
            }
        };
        delete_in_partition(self.clone(), FIRST_PARTITION).await?;
        self.run_on_partitions(delete_in_partition).await.map(drop)
    }

    /// Returns the state of every feed, by name.
    pub async fn list_feeds(&self) -> Result<Vec<FeedStatus>, Error> {
        let lists = self.run_on_partitions(|client, partition| async move {
            decode_results::<Vec<FeedStatus>>(
                &client.call_feed(partition, &FeedRequest::List).await?,
            )
        });
        let mut totals = BTreeMap::<String, FeedStatus>::new();
        for status in lists.await?.into_iter().flatten() {
            let add_status = |total: &mut FeedStatus| {
                total.backlog_bytes += status.backlog_bytes;
                total.lost_count += status.lost_count;
            };
            totals.entry(status.definition.name.clone()).and_modify(add_status).or_insert(status);
        }
        Ok(totals.into_values().collect())
    }

    /// Returns a consumer of `segment` of the feed `name`, which continues at the feed's cursor.
    pub fn open_feed(&self, name: &str, segment: Segment) -> FeedConsumer {
        FeedConsumer { client: self.clone(), name: name.to_owned(), segment, cursor: None }
    }

    /// Acknowledges the page that returned `cursor`, if any, and reads the next one.
    ///
    /// The calls of a consumer that keeps up are paced, so it needs no pause of its own. They poll each
    /// partition every 0.1 to 0.5 s, and return an empty page after at most twice that time. An empty
    /// page means that every commit from before the call has been delivered. So while a partition is
    /// unavailable, a call returns the changes of the others, and fails if there are none for 20 s.
    pub async fn read_feed_page(
        &self,
        name: &str,
        segment: Segment,
        cursor: Option<&[u8]>,
    ) -> Result<FeedPage, Error> {
        let page = PageReader::new(self, name, segment, cursor).await?.read_page(|_| Ok(())).await;
        self.record_history(name, segment, page).await
    }

    /// Like [`Self::read_feed_page`]. Before each batch of requests, it calls `reserve_bytes` with the
    /// highest encoded size of the changes that it then holds, and fails if that does. That size is at
    /// most 2 MiB. It serves other consumers, so only [`Self::resume_feed_history`] ends their suspension.
    pub async fn read_budgeted_feed_page(
        &self,
        name: &str,
        segment: Segment,
        cursor: Option<&[u8]>,
        reserve_bytes: impl FnMut(usize) -> Result<(), Error>,
    ) -> Result<FeedPage, Error> {
        let reader = PageReader::new(self, name, segment, cursor).await?.limit_page_size();
        self.add_history_id(name, reader.read_page(reserve_bytes).await).await
    }

    async fn attempt_creation(&self, definition: &FeedDefinition) -> Result<(), Error> {
        let token = self.issue_fencing_token().await?;
        let create_in_partition = |client: Self, partition, id, replaces_other_id| {
            let request = FeedRequest::Create(
                definition.clone(),
                CreateOptions { token, id, replaces_other_id },
            );
            async move {
                loop {
                    if let Some(id) = decode_results::<Option<FeedId>>(
                        &client.call_feed(partition, &request).await?,
                    )? {
                        return Ok(id);
                    }
                }
            }
        };
        // Of two concurrent definitions, only the one that the first partition accepts goes on.
        let id = create_in_partition(
            self.clone(),
            FIRST_PARTITION,
            FeedId(self.get_runtime().draw_random()),
            false,
        )
        .await?;
        self.run_on_partitions(|client, partition| create_in_partition(client, partition, id, true))
            .await
            .map(drop)
    }

    async fn issue_fencing_token(&self) -> Result<FencingToken, Error> {
        decode_results(&self.call_feed(FIRST_PARTITION, &FeedRequest::IssueToken).await?)
    }

    async fn run_on_partitions<V: Send + 'static, F>(
        &self,
        create_task: impl Fn(Self, PartitionId) -> F,
    ) -> Result<Vec<V>, Error>
    where
        F: Future<Output = Result<V, Error>> + Send + 'static,
    {
        let partitions = Segment::ALL.iterate_partitions(self.get_partition_count().await?);
        run_bounded(partitions, |partition| create_task(self.clone(), partition)).await
    }

    async fn call_feed(
        &self,
        partition: PartitionId,
        request: &FeedRequest,
    ) -> Result<Vec<u8>, Error> {
        let mut bytes = Vec::new();
        encode(&mut bytes, request);
        self.call_partition(partition, TransactionRequest::Feed(&bytes)).await
    }
}

/// Runs one request for each of `inputs`, all to their end, and returns the first error or all results.
async fn run_bounded<I, V, F: Future<Output = Result<V, Error>>>(
    inputs: impl Iterator<Item = I>,
    send_request: impl Fn(I) -> F,
) -> Result<Vec<V>, Error> {
    let results = stream::iter(inputs).map(send_request).buffer_unordered(MAX_CONCURRENCY);
    results.collect::<Vec<_>>().await.into_iter().collect()
}

/// Gives the `error` of a [`FeedRequest::Advance`] or a [`FeedRequest::Resume`] its final code.
fn convert_read_error(error: Error) -> Error {
    match error.code {
        ErrorCode::ConditionFailed => Error { code: ErrorCode::FeedSuspended, ..error },
        _ => error,
    }
}

fn decode_results<'a, T: Deserialize<'a>>(results: &'a [u8]) -> Result<T, Error> {
    decode(results).map_err(create_transport_error)
}

fn decode_changes(
    partition: PartitionId,
    mut bytes: &[u8],
    changes: &mut Vec<Change>,
) -> Result<(), Error> {
    while !bytes.is_empty() {
        let (position, QueuedChange { group, sort_key, kind, version, transaction_id, row }) =
            decode_next(&mut bytes).map_err(create_transport_error)?;
        let (table, key) =
            split_group(group).ok_or_else(|| create_transport_error("a change has no table"))?;
        changes.push(Change {
            kind,
            table: String::from_utf8_lossy(table).into_owned(),
            key: key.to_vec(),
            sort_key: sort_key.to_vec(),
            row: row.map(|row| RowRef::from_trusted_bytes(row).to_row()),
            version,
            transaction_id,
            partition,
            position,
        });
    }
    Ok(())
}
