//! The rows with `on_expire`, which an import writes last, together with the rows that they update.
//!
//! One that expired before the import had written the rows of its updates would lose those updates. One
//! that an earlier import has left may expire after that, and would then apply twice. All of these rows share a
//! partition key, so one transaction writes them.
//!
//! If a key has too many for that, they follow the rows of their updates. If any is already stored, the import first
//! writes them with a lifetime that outlasts it, and in the end sets only the real lifetimes. It deletes nothing, so
//! their updates still apply after a failure.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::ensure;
use indicatif::ProgressBar;
use stampede_client::{Client, Error, ErrorCode, Loader, Operation, Transaction};
use stampede_protocol::limits::{MAX_OPERATION_COUNT, MAX_ROW_BYTES};
use stampede_protocol::operation::ExpiryUpdate;
use tokio::task::block_in_place;

use super::RowSource;
use super::write_mode::WriteMode;

/// The least lifetime of a deferred row until its real one is set.
const PROVISIONAL_TTL: Duration = Duration::from_secs(3600);
/// The most bytes of one key's writes that are sent as one transaction.
const MAX_ATOMIC_BYTES: usize = MAX_ROW_BYTES;

/// The rows that an `on_expire` of the input updates: their tables and sort keys, by partition key.
#[derive(Default)]
pub struct UpdatedRows(BTreeMap<Vec<u8>, BTreeSet<RowName>>);

type RowName = (Vec<u8>, Vec<u8>);

impl UpdatedRows {
    pub fn add_updates(&mut self, put: &Operation) {
        for update in ExpiryUpdate::iterate(put.get_on_expire().unwrap_or_default()) {
            let name = (update.table.to_vec(), update.get_sort_key().unwrap_or_default().to_vec());
            self.0.entry(put.key.to_vec()).or_default().insert(name);
        }
    }

    fn contains_row(&self, put: &Operation) -> bool {
        let names = self.0.get(put.key);
        names.is_some_and(|names| names.contains(&(put.table.to_vec(), put.sort_key.to_vec())))
    }
}

/// The records of the rows with `on_expire`.
pub struct DeferredRows {
    mode: WriteMode,
    /// The `put`s of each deferred row, by partition key and then by table and sort key.
    rows: BTreeMap<Vec<u8>, BTreeMap<RowName, Transaction>>,
    updated_rows: UpdatedRows,
    /// Whether `updated_rows` covers the whole input. Otherwise such rows are written at once, and again at the end.
    is_checked: bool,
    record_count: u64,
}

impl DeferredRows {
    /// `updated_rows` is `None` for input that was not read in advance.
    pub fn new(mode: WriteMode, updated_rows: Option<UpdatedRows>) -> Self {
        let (is_checked, updated_rows) = (updated_rows.is_some(), updated_rows.unwrap_or_default());
        Self { mode, rows: BTreeMap::new(), updated_rows, is_checked, record_count: 0 }
    }

    /// Defers `put`, or appends it to `chunk`. It replaces or follows the deferred records of its row.
    pub fn route_put(&mut self, put: &Operation, chunk: &mut Transaction) {
        self.record_count += 1;
        let has_on_expire = put.get_on_expire().is_some();
        if has_on_expire || self.rows.contains_key(put.key) {
            self.updated_rows.add_updates(put);
            let rows = self.rows.entry(put.key.to_vec()).or_default();
            let name = (put.table.to_vec(), put.sort_key.to_vec());
            if self.mode == WriteMode::Replace {
                rows.remove(&name);
            }
            if has_on_expire || rows.contains_key(&name) {
                return rows.entry(name).or_default().push(put);
            }
        }
        if !(self.is_checked && self.updated_rows.contains_row(put)) {
            chunk.push(put);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.rows.is_empty() && self.updated_rows.0.is_empty()
    }

    /// Writes the deferred rows, once the other rows that were read from `source` are written.
    pub async fn write_rows(self, source: RowSource, client: &Client) -> anyhow::Result<()> {
        let mut loader = Loader::new_skipping_failed_conditions(client.clone()).await?;
        let updated_puts = match block_in_place(|| self.collect_updated_puts(source)) {
            Ok(updated_puts) => updated_puts,
            Err(error) if self.is_checked => return Err(error),
            Err(error) => {
                // The updated rows are written, and would otherwise never get their updates.
                let puts = self.rows.keys().flat_map(|key| self.iterate_puts(key));
                self.write_provisionally(puts, &mut loader).await?;
                return Err(error);
            }
        };
        let iterate_updated =
            |key| updated_puts.get(key).into_iter().flat_map(Transaction::iterate);
        let mut large_keys = Vec::new();
        for key in BTreeSet::from_iter(self.rows.keys().chain(updated_puts.keys())) {
            let mut writes = Transaction::new();
            let other_puts =
                self.iterate_puts(key).filter(|put| !self.updated_rows.contains_row(put));
            let fits = iterate_updated(key).chain(other_puts).all(|put| {
                self.mode.append_write(&put, put.ttl_ms, &mut writes);
                writes.as_bytes().len() <= MAX_ATOMIC_BYTES
                    && writes.get_operation_count() <= MAX_OPERATION_COUNT
            });
            if fits { loader.add_in_one_batch(&writes).await? } else { large_keys.push(key) }
        }

        let started_at = Instant::now();
        let iterate_deferred = || large_keys.iter().flat_map(|key| self.iterate_puts(key));
        // The provisional writes are also safe if the read has failed.
        let may_be_stored = check_rows_are_absent(iterate_deferred(), client).await.is_err();
        if may_be_stored {
            self.write_provisionally(iterate_deferred(), &mut loader).await?;
        }
        let updated = large_keys.iter().flat_map(|key| iterate_updated(key));
        self.write_provisionally(updated, &mut loader).await?;
        for put in iterate_deferred() {
            let mut write = Transaction::new();
            if !may_be_stored && !self.updated_rows.contains_row(&put) {
                self.mode.append_write(&put, put.ttl_ms, &mut write);
            } else if let Some(ttl_ms) = put.ttl_ms {
                // An expiry or another client may have changed the row, and a payment may have deleted it.
                let table = String::from_utf8_lossy(put.table);
                write.update((&*table, put.key, put.sort_key)).set_ttl_ms(ttl_ms).if_exists(true);
            }
            loader.add(&write).await?;
        }
        loader.finish().await?;
        ensure!(
            started_at.elapsed() < PROVISIONAL_TTL,
            "the rows with on_expire took over {PROVISIONAL_TTL:?} to write, so some may have expired twice; \
             run the import again"
        );
        Ok(())
    }

    fn iterate_puts<'a>(&'a self, key: &[u8]) -> impl Iterator<Item = Operation<'a>> + use<'a> {
        self.rows.get(key).into_iter().flat_map(BTreeMap::values).flat_map(Transaction::iterate)
    }

    /// Writes `puts`. A deferred row, and any record with `on_expire`, gets a provisional lifetime.
    async fn write_provisionally(
        &self,
        puts: impl Iterator<Item = Operation<'_>>,
        loader: &mut Loader,
    ) -> anyhow::Result<()> {
        for put in puts {
            let name = (put.table.to_vec(), put.sort_key.to_vec());
            let is_provisional = put.get_on_expire().is_some()
                || self.rows.get(put.key).is_some_and(|rows| rows.contains_key(&name));
            let min_ttl_ms = if is_provisional { PROVISIONAL_TTL.as_millis() as u64 } else { 0 };
            let mut write = Transaction::new();
            self.mode.append_write(
                &put,
                put.ttl_ms.map(|ttl_ms| ttl_ms.max(min_ttl_ms)),
                &mut write,
            );
            loader.add(&write).await?;
        }
        loader.finish().await?;
        Ok(())
    }

    /// Returns the records of the updated rows, by partition key and in the order of the input.
    fn collect_updated_puts(
        &self,
        source: RowSource,
    ) -> anyhow::Result<BTreeMap<Vec<u8>, Transaction>> {
        let (mut puts, mut remaining_count) =
            (BTreeMap::<_, Transaction>::new(), self.record_count);
        source.into_repeatable()?.read_rows(&ProgressBar::hidden(), None, |record| {
            for put in record.iterate().filter(|put| self.updated_rows.contains_row(put)) {
                puts.entry(put.key.to_vec()).or_default().push(&put);
            }
            // The next line may be the invalid one that has ended the import.
            remaining_count = remaining_count.saturating_sub(1);
            remaining_count > 0
        })?;
        Ok(puts)
    }
}

/// Fails if the row of one of `puts` is stored, or cannot be read.
async fn check_rows_are_absent(
    puts: impl Iterator<Item = Operation<'_>>,
    client: &Client,
) -> Result<(), Error> {
    let mut loader = Loader::new_dry_run(client.clone(), |_, _| {
        Err(Error::new(ErrorCode::ConditionFailed, "the row exists"))
    })
    .await?;
    for put in puts {
        let mut operations = Transaction::new();
        operations.push(&put);
        loader.add(&operations).await?;
    }
    loader.finish().await.map(drop)
}
