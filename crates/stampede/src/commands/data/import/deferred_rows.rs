//! The rows with `on_expire`, which an import writes last.
//!
//! One that expired before the import had written the rows of its updates would lose those updates. One
//! that an earlier import has left may expire after that, and would then apply twice. So the import deletes
//! these rows, writes the rows of their updates again, and only then writes them.

use std::collections::{BTreeMap, BTreeSet};

use indicatif::ProgressBar;
use stampede_client::{Loader, Operation, Transaction};
use stampede_protocol::operation::ExpiryUpdate;
use tokio::task::block_in_place;

use super::RowSource;
use super::write_mode::WriteMode;

/// The `put` of each deferred row, by group and sort key.
#[derive(Default)]
pub struct DeferredRows(BTreeMap<(Vec<u8>, Vec<u8>), Transaction>);

impl DeferredRows {
    /// Defers `put`, or appends it to `chunk`. It replaces a deferred record of its row.
    pub fn route_put(&mut self, put: &Operation, chunk: &mut Transaction) {
        let has_on_expire = put.get_on_expire().is_some();
        if !has_on_expire && self.0.is_empty() {
            return chunk.push(put);
        }
        let key = (put.group.to_vec(), put.sort_key.to_vec());
        self.0.remove(&key);
        if has_on_expire { self.0.entry(key).or_default() } else { chunk }.push(put);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Writes the deferred rows, once `loader` has finished the other rows of `source`.
    pub async fn write_rows(
        self,
        source: RowSource,
        mode: WriteMode,
        loader: &mut Loader,
    ) -> anyhow::Result<()> {
        let (mut deletions, mut updated_rows) = (Transaction::new(), BTreeSet::new());
        for put in self.0.values().flat_map(Transaction::iterate) {
            deletions.delete((&*String::from_utf8_lossy(put.table), put.key, put.sort_key));
            let updates = ExpiryUpdate::iterate(put.get_on_expire().unwrap_or_default());
            updated_rows
                .extend(updates.map(|update| (update.table, put.key, update.get_sort_key())));
        }
        let is_updated = |put: &Operation| {
            put.get_on_expire().is_none()
                && updated_rows.contains(&(put.table, put.key, Some(put.sort_key)))
        };
        let (source, mut puts) = (source.into_repeatable()?, Transaction::new());
        block_in_place(|| {
            source.read_rows(&ProgressBar::hidden(), None, |put| {
                put.iterate().filter(is_updated).for_each(|operation| puts.push(&operation));
                true
            })
        })?;
        for writes in [deletions, mode.create_writes(&puts)] {
            loader.add(&writes).await?;
            loader.finish().await?;
        }
        for put in self.0.values() {
            loader.add(put).await?;
        }
        Ok(())
    }
}
