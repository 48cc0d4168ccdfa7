//! Change feeds: every committed change of chosen tables, at least once and in order for each row.
//!
//! A feed has one durable cursor, so it serves one consumer. That may be several processes, each of
//! which reads its own [`Segment`].

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::feed::{
    ChangeKind, ChangePage, ChangePosition, FeedDefinition, FeedRequest, FeedStatus, QueuedChange,
    Receipt,
};
use stampede_protocol::frame::{decode, decode_next, encode};
use stampede_protocol::id::{LogIndex, PartitionId, TransactionId};
use stampede_protocol::operation::split_group;
use stampede_protocol::transaction::TransactionRequest;
use stampede_protocol::{Row, RowRef};

use crate::admin::run_bounded;
use crate::handshake::create_transport_error;
use crate::{Client, Segment};

/// The number of partitions that are polled together. A page also revisits as many that have a backlog.
const POLLED_PARTITION_COUNT: usize = 64;
/// A consumer that keeps up spreads each round over this time per partition of the cluster, within the
/// two bounds. Changes accumulate meanwhile, so that one request and one log entry serve many.
const POLL_TIME_PER_PARTITION: Duration = Duration::from_micros(250);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(100);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// One round empties a feed, and a second finds it empty.
const UNPACED_ROUND_COUNT: u8 = 2;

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
    /// The row after a write. `None` after the first 8 MiB of one transaction in one partition.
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

/// The next changes of one segment of a feed.
#[derive(Clone, Debug, Default)]
pub struct FeedPage {
    /// The changes. If there are none and none is lost, the consumer has caught up.
    pub changes: Vec<Change>,
    /// The number of earlier changes that were dropped because the consumer fell behind.
    pub lost_count: u64,
    /// Passing it to the next call acknowledges this page.
    pub cursor: Vec<u8>,
}

impl FeedPage {
    /// Returns whether the page has nothing to process.
    pub fn is_empty(&self) -> bool {
        self.changes.is_empty() && self.lost_count == 0
    }
}

#[derive(Default, Serialize, Deserialize)]
struct PageCursor {
    /// The index, within the segment, of the next partition to poll.
    next_index: usize,
    receipts: BTreeMap<PartitionId, Receipt>,
    backlogged_partitions: Vec<PartitionId>,
    /// The number of rounds over the partitions that have ended since one had a backlog.
    round_count: u8,
}

impl PageCursor {
    fn decode(bytes: &[u8]) -> Result<Self, Error> {
        let is_bounded = |cursor: &Self| {
            cursor.receipts.len().max(cursor.backlogged_partitions.len())
                <= 2 * POLLED_PARTITION_COUNT
        };
        (decode(bytes).ok().filter(is_bounded)).ok_or_else(|| {
            Error::new(ErrorCode::InvalidRequest, "cursor was not returned by a feed")
        })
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
        let receipts = PageCursor::decode(cursor)?.receipts;
        self.client.advance_cursors(&self.name, receipts, &[]).await.map(drop)
    }
}

/// Change feeds. Creating or deleting one needs the admin token, and reading one a read-write token.
impl Client {
    /// Creates a feed. It holds every change that commits after the call returns. A call that has failed
    /// may have reached only some partitions, and can be repeated.
    pub async fn create_feed(&self, definition: FeedDefinition) -> Result<(), Error> {
        definition.validate()?;
        let request = FeedRequest::Create(definition);
        // Of two concurrent definitions, only the one that the first partition accepts goes on.
        self.call_feed(PartitionId(0), &request).await?;
        self.run_on_partitions(move |client, partition| {
            let request = request.clone();
            async move { client.call_feed(partition, &request).await }
        })
        .await
        .map(drop)
    }

    /// Deletes the feed `name`, if it exists, with its unacknowledged changes.
    pub async fn delete_feed(&self, name: &str) -> Result<(), Error> {
        self.run_on_partitions(|client, partition| {
            let request = FeedRequest::Delete(name.to_owned());
            async move {
                while !decode_results::<bool>(&client.call_feed(partition, &request).await?)? {}
                Ok(())
            }
        })
        .await
        .map(drop)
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
    /// partition every 0.1 to 1 s, and return an empty page after at most twice that time.
    pub async fn read_feed_page(
        &self,
        name: &str,
        segment: Segment,
        cursor: Option<&[u8]>,
    ) -> Result<FeedPage, Error> {
        let partition_count = self.get_partition_count().await?;
        let partitions: Vec<_> = segment.iterate_partitions(partition_count).collect();
        let interval = (POLL_TIME_PER_PARTITION * partition_count.into())
            .clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL);
        let pause = interval / partitions.len().div_ceil(POLLED_PARTITION_COUNT).max(1) as u32;
        let mut cursor = cursor.map(PageCursor::decode).transpose()?.unwrap_or_default();
        let (mut page, mut has_polled_first) = (FeedPage::default(), false);
        loop {
            if cursor.round_count >= UNPACED_ROUND_COUNT {
                tokio::time::sleep(pause).await;
            }
            has_polled_first |= cursor.next_index == 0;
            let mut polled = std::mem::take(&mut cursor.backlogged_partitions);
            polled.truncate(POLLED_PARTITION_COUNT);
            polled.extend(partitions.iter().skip(cursor.next_index).take(POLLED_PARTITION_COUNT));
            let next_index = cursor.next_index.saturating_add(POLLED_PARTITION_COUNT);
            cursor.next_index = if next_index < partitions.len() { next_index } else { 0 };
            let receipts = std::mem::take(&mut cursor.receipts);
            for (partition, results) in self.advance_cursors(name, receipts, &polled).await? {
                let ChangePage { lost_count, changes, receipt, has_more } =
                    decode_results(&results)?;
                page.lost_count += lost_count;
                decode_changes(partition, changes, &mut page.changes)?;
                cursor.receipts.extend(
                    (lost_count > 0 || !changes.is_empty()).then_some((partition, receipt)),
                );
                cursor.backlogged_partitions.extend(has_more.then_some(partition));
            }
            cursor.round_count =
                cursor.round_count.saturating_add(u8::from(cursor.next_index == 0));
            if !cursor.backlogged_partitions.is_empty() {
                cursor.round_count = 0;
            }
            let is_round_complete = has_polled_first && cursor.next_index == 0;
            if !page.is_empty() || is_round_complete && cursor.backlogged_partitions.is_empty() {
                encode(&mut page.cursor, &cursor);
                return Ok(page);
            }
        }
    }

    /// Sends `receipts`, and returns the encoded page of each of the `polled` partitions.
    async fn advance_cursors(
        &self,
        name: &str,
        receipts: BTreeMap<PartitionId, Receipt>,
        polled: &[PartitionId],
    ) -> Result<Vec<(PartitionId, Vec<u8>)>, Error> {
        let partitions: BTreeSet<_> = receipts.keys().chain(polled).copied().collect();
        let mut pages = run_bounded(partitions.into_iter(), |partition| {
            let (receipt, needs_page) =
                (receipts.get(&partition).copied(), polled.contains(&partition));
            let (client, request) =
                (self.clone(), FeedRequest::Advance { name: name.to_owned(), receipt, needs_page });
            async move { Ok((partition, client.call_feed(partition, &request).await?)) }
        })
        .await?;
        pages.retain(|(_, page)| !page.is_empty());
        Ok(pages)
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
