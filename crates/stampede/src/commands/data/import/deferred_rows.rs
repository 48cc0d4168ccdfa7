//! The rows with `on_expire`, which an import writes last.
//!
//! One that expired before the import had written the rows of its updates would lose those updates. One
//! that an earlier import has left may expire after that, and would then apply twice. So the import writes
//! these rows with a lifetime that outlasts it, writes the rows of their updates again, and only then sets the
//! real lifetimes. It deletes nothing, so their updates still apply if it fails in between.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::ensure;
use indicatif::ProgressBar;
use stampede_client::{Client, Loader, Operation, Transaction};
use stampede_protocol::operation::ExpiryUpdate;
use tokio::task::block_in_place;

use super::RowSource;
use super::write_mode::WriteMode;

/// The least lifetime of a deferred row until its real one is set.
const PROVISIONAL_TTL: Duration = Duration::from_secs(3600);

/// The records of the rows with `on_expire`.
pub struct DeferredRows {
    mode: WriteMode,
    /// The `put`s of each deferred row, by group and sort key.
    rows: BTreeMap<(Vec<u8>, Vec<u8>), Transaction>,
    record_count: u64,
}

impl DeferredRows {
    pub fn new(mode: WriteMode) -> Self {
        Self { mode, rows: BTreeMap::new(), record_count: 0 }
    }

    /// Defers `put`, or appends it to `chunk`. It replaces or follows the deferred records of its row.
    pub fn route_put(&mut self, put: &Operation, chunk: &mut Transaction) {
        self.record_count += 1;
        let has_on_expire = put.get_on_expire().is_some();
        if !has_on_expire && self.rows.is_empty() {
            return chunk.push(put);
        }
        let key = (put.group.to_vec(), put.sort_key.to_vec());
        if self.mode == WriteMode::Replace {
            self.rows.remove(&key);
        }
        let is_deferred = has_on_expire || self.rows.contains_key(&key);
        if is_deferred { self.rows.entry(key).or_default() } else { chunk }.push(put);
    }

    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    /// Writes the deferred rows, once `loader` has finished the other rows that were read from `source`.
    /// `loader` gets only the first write of each record, so its count remains one of records.
    pub async fn write_rows(
        self,
        source: RowSource,
        client: &Client,
        loader: &mut Loader,
    ) -> anyhow::Result<()> {
        let (started_at, mut writes) = (Instant::now(), Transaction::new());
        for put in self.iterate_puts() {
            writes.clear();
            self.append_provisional_write(&put, &mut writes);
            loader.add(&writes).await?;
        }
        loader.finish().await?;

        let updated_rows = BTreeSet::from_iter(self.iterate_puts().flat_map(|put| {
            let updates = ExpiryUpdate::iterate(put.get_on_expire().unwrap_or_default());
            updates.map(move |update| (update.table, put.key, update.get_sort_key()))
        }));
        let is_updated =
            |put: &Operation| updated_rows.contains(&(put.table, put.key, Some(put.sort_key)));
        let rewrites = block_in_place(|| self.collect_rewrites(source, is_updated))?;
        let mut loader = Loader::new_skipping_failed_conditions(client.clone()).await?;
        loader.add(&rewrites).await?;
        loader.finish().await?;
        for put in self.iterate_puts() {
            writes.clear();
            if let Some(ttl_ms) = put.ttl_ms {
                // An expiry or another client may have changed the row, and a payment may have deleted it.
                let table = String::from_utf8_lossy(put.table);
                writes.update((&*table, put.key, put.sort_key)).set_ttl_ms(ttl_ms).if_exists(true);
            }
            loader.add(&writes).await?;
        }
        loader.finish().await?;
        ensure!(
            started_at.elapsed() < PROVISIONAL_TTL,
            "the rows with on_expire took over {PROVISIONAL_TTL:?} to write, so some may have expired twice; \
             run the import again"
        );
        Ok(())
    }

    fn iterate_puts(&self) -> impl Iterator<Item = Operation<'_>> {
        self.rows.values().flat_map(Transaction::iterate)
    }

    fn append_provisional_write(&self, put: &Operation, writes: &mut Transaction) {
        let ttl_ms = put.ttl_ms.map(|ttl_ms| ttl_ms.max(PROVISIONAL_TTL.as_millis() as u64));
        self.mode.append_write(put, ttl_ms, writes);
    }

    /// Returns the writes of the records for which `is_updated` holds.
    fn collect_rewrites(
        &self,
        source: RowSource,
        is_updated: impl Fn(&Operation) -> bool,
    ) -> anyhow::Result<Transaction> {
        let (mut writes, mut remaining_count) = (Transaction::new(), self.record_count);
        source.into_repeatable()?.read_rows(&ProgressBar::hidden(), None, |record| {
            for put in record.iterate().filter(&is_updated) {
                if self.rows.contains_key(&(put.group.to_vec(), put.sort_key.to_vec())) {
                    self.append_provisional_write(&put, &mut writes);
                } else if put.get_on_expire().is_none() {
                    self.mode.append_write(&put, put.ttl_ms, &mut writes);
                }
            }
            // The next line may be the invalid one that has ended the import.
            remaining_count -= 1;
            remaining_count > 0
        })?;
        Ok(writes)
    }
}
