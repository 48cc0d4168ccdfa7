//! The live consumers of a sale's change feeds.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use stampede_client::{Change, Client, Segment};
use stampede_protocol::feed::{ChangePosition, FeedDefinition};
use stampede_protocol::id::PartitionId;
use stampede_protocol::time::Timestamp;
use stampede_protocol::{OperationResult, Row};
use tokio::sync::watch;
use tokio::task::JoinHandle;

use super::{Bench, RunResult};
use crate::error::BenchError;
use crate::load::{Clock, FeedKind};
use crate::sale::rows::{
    AVAILABLE_FIELD, Tables, decode_order_items, format_item_key, parse_item_key, parse_shopper_key,
};
use crate::sale::{BulkReader, FeedContents, ItemId, OrderId, TimeSamples};

/// The default of `feed create --max-bytes`.
const MAX_BACKLOG_BYTES: u64 = 1 << 30;
/// The consumer threads of each feed in one generator process.
const SEGMENT_COUNT: u32 = 4;
/// A consumer fails the run if none of its reads succeeds for this long.
const READ_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_DELAY: Duration = Duration::from_millis(10);

/// The table of each feed, which is also its name.
pub(super) type FeedTables = BTreeMap<FeedKind, String>;

impl Bench<'_> {
    /// Returns the feeds of the selected mix.
    pub(super) fn list_feeds(&self, tables: &Tables) -> FeedTables {
        [(FeedKind::Orders, &tables.orders), (FeedKind::Stock, &tables.stock)]
            .into_iter()
            .filter(|&(feed, _)| self.options.generator.features.has_feature(feed.into()))
            .map(|(feed, table)| (feed, table.clone()))
            .collect()
    }

    /// Creates `feeds` without the changes of earlier runs, if this is the first generator process.
    pub(super) async fn create_feeds(&self, feeds: &FeedTables) -> Result<(), BenchError> {
        self.delete_feeds(feeds).await?;
        for table in feeds.values().filter(|_| self.get_shard().index == 0) {
            let (name, tables) = (table.clone(), vec![table.clone()]);
            let definition = FeedDefinition { name, tables, max_bytes: MAX_BACKLOG_BYTES };
            self.deployment.client.create_feed(definition).await?;
        }
        Ok(())
    }

    /// Deletes `feeds`, if this is the first generator process.
    pub(super) async fn delete_feeds(&self, feeds: &FeedTables) -> Result<(), BenchError> {
        for name in feeds.values().filter(|_| self.get_shard().index == 0) {
            self.deployment.client.delete_feed(name).await?;
        }
        Ok(())
    }
}

/// Threads that read this process's segments until they are finished or dropped.
pub(super) struct FeedConsumers {
    has_load_ended: watch::Sender<bool>,
    threads: BTreeMap<FeedKind, Vec<JoinHandle<Result<SegmentConsumer, BenchError>>>>,
}

impl FeedConsumers {
    /// Starts to read `feeds` when `clock` starts.
    pub fn start(bench: &Bench<'_>, feeds: &FeedTables, clock: Clock) -> Self {
        let has_load_ended = watch::Sender::new(false);
        let spawn_consumer = |feed, table: &String, shard: crate::sale::Shard| {
            let (table, receiver) = (table.clone(), has_load_ended.subscribe());
            bench.deployment.spawn_job(async move |client: &Client| {
                // The limit of `--generator-count` keeps both within `u16`.
                let segment = Segment::new(shard.index as u16, shard.count as u16)?;
                let (mut consumer, mut closure) = (SegmentConsumer::default(), receiver.clone());
                let source = FeedSource { client, feed, table: &table, segment };
                tokio::select! {
                    result = consumer.read_changes(source, clock, &receiver) => result?,
                    _ = closure.wait_for(|_| false) => {}
                }
                Ok(consumer)
            })
        };
        let spawn_consumers = |(&feed, table)| {
            let shards = bench.get_shard().split(SEGMENT_COUNT);
            (feed, shards.map(|shard| spawn_consumer(feed, table, shard)).collect())
        };
        Self { threads: feeds.iter().map(spawn_consumers).collect(), has_load_ended }
    }

    /// Returns whether the sale has no feed.
    pub fn is_empty(&self) -> bool {
        self.threads.is_empty()
    }

    /// Reads the remaining changes once nothing writes the tables, and adds the feeds' contents and
    /// their lag behind `commit_times` to `result`.
    pub async fn finish(
        self,
        commit_times: &TimeSamples,
        result: &mut RunResult,
    ) -> Result<(), BenchError> {
        self.has_load_ended.send_replace(true);
        for (feed, threads) in self.threads {
            let mut deliveries = TimeSamples::default();
            for thread in threads {
                let consumer = thread.await??;
                result.feeds.entry(feed).or_default().merge(&consumer.contents);
                deliveries.merge(consumer.deliveries);
            }
            commit_times.record_lags(
                feed,
                &deliveries,
                result.window.start,
                &mut result.statistics,
            );
        }
        Ok(())
    }
}

struct FeedSource<'a> {
    client: &'a Client,
    feed: FeedKind,
    table: &'a str,
    segment: Segment,
}

#[derive(Default)]
struct SegmentConsumer {
    contents: FeedContents,
    deliveries: TimeSamples,
    positions: FxHashMap<PartitionId, ChangePosition>,
    stock_rows: FxHashMap<ItemId, Row>,
}

impl SegmentConsumer {
    /// Returns after an empty page whose read began when `has_load_ended` was set.
    async fn read_changes(
        &mut self,
        FeedSource { client, feed, table, segment }: FeedSource<'_>,
        clock: Clock,
        has_load_ended: &watch::Receiver<bool>,
    ) -> Result<(), BenchError> {
        clock.sleep_until(Timestamp(0)).await;
        let (mut consumer, mut last_success) = (client.open_feed(table, segment), Instant::now());
        loop {
            let may_be_last_page = *has_load_ended.borrow();
            match consumer.read_page().await {
                Ok(page) if page.is_empty() && may_be_last_page => break,
                Ok(page) => {
                    last_success = Instant::now();
                    self.contents.lost_count += page.lost_count;
                    let now = clock.get_time();
                    page.changes.into_iter().for_each(|change| self.add_change(feed, change, now));
                }
                Err(error)
                    if error.code.is_retryable() && last_success.elapsed() < READ_TIMEOUT =>
                {
                    self.contents.error_count += 1;
                    tokio::time::sleep(RETRY_DELAY).await;
                }
                Err(error) => return Err(error.into()),
            }
        }
        self.compare_stock_rows(client, table).await
    }

    fn add_change(&mut self, feed: FeedKind, change: Change, now: Timestamp) {
        if self.positions.get(&change.partition).is_some_and(|&last| change.position <= last) {
            return;
        }
        self.positions.insert(change.partition, change.position);
        self.contents.change_count += 1;
        if let Some(transaction_id) = change.transaction_id {
            self.deliveries.record_event(transaction_id, now);
        }
        let is_valid = self.apply_change(feed, change).is_some();
        self.contents.rebuilt.invalid_row_count += u64::from(!is_valid);
    }

    /// Returns `None` unless `change` writes a row of the feed's table.
    fn apply_change(&mut self, feed: FeedKind, change: Change) -> Option<()> {
        let row = change.row?;
        match feed {
            FeedKind::Orders => self.contents.rebuilt.add_order(
                OrderId::from_bytes(&change.sort_key)?,
                parse_shopper_key(&change.key)?,
                &decode_order_items(row.to_ref())?,
            ),
            FeedKind::Stock => {
                let (item, count) =
                    (parse_item_key(&change.key)?, row.get_integer(AVAILABLE_FIELD)?);
                let previous_row = self.stock_rows.insert(item, row);
                let previous_count = previous_row.and_then(|row| row.get_integer(AVAILABLE_FIELD));
                self.contents.add_stock_change(item, previous_count, count);
            }
        }
        Some(())
    }

    async fn compare_stock_rows(&mut self, client: &Client, table: &str) -> Result<(), BenchError> {
        let compare_row = |item, stored: OperationResult| {
            let is_equal = stored.get_row() == self.stock_rows.get(&item);
            self.contents.differing_row_count += u64::from(!is_equal);
        };
        let mut reader = BulkReader::new(client, compare_row).await?;
        for &item in self.stock_rows.keys() {
            let key = format_item_key(item);
            reader.add_read(item, &key, |batch| batch.get((table, &key))).await?;
        }
        reader.finish().await
    }
}
