//! The rows with `on_expire` and the rows that they update, which an import writes last, each once.
//!
//! A hold that expired before the import had written its stock row would lose its update. A stored hold that
//! expired between the writes of the stock row and of its own row would apply it twice. All of these rows share
//! a partition key, so one transaction writes them. If a key has too many for that, each row follows the rows
//! that it updates, and the stored holds are replaced in the order of their expiry, before they expire.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use stampede_client::{Client, Loader, Operation, PartitionId, Transaction};
use stampede_protocol::quote_bytes;

use super::hold_batches::{
    Batch, ExpiryTimes, KeyRows, create_batches, get_row_name, iterate_updated_names,
};
use super::stored_expiry::visit_stored_rows;
use super::write_mode::{WriteMode, merge_puts};

/// The time that is reserved for each batch of a key, before the first of its stored holds expires.
const BATCH_DURATION: Duration = Duration::from_secs(1);

/// The deferred rows, by partition key.
#[derive(Default)]
pub struct DeferredRows(BTreeMap<Vec<u8>, KeyRows>);

impl DeferredRows {
    /// If `put` has an `on_expire`, defers all records of its row and of the rows that it updates.
    pub fn register_put(&mut self, put: &Operation) {
        if put.get_on_expire().is_some() {
            let rows = self.0.entry(put.key.to_vec()).or_default();
            for name in iterate_updated_names(put).chain([get_row_name(put)]) {
                rows.entry(name).or_default();
            }
        }
    }

    /// Keeps `put` if its row is deferred, and otherwise appends it to `chunk`.
    pub fn route_put(&mut self, mode: WriteMode, put: &Operation, chunk: &mut Transaction) {
        let Some(row) = self.0.get_mut(put.key).and_then(|rows| rows.get_mut(&get_row_name(put)))
        else {
            return chunk.push(put);
        };
        let earlier_put = row.iterate().next().filter(|_| mode != WriteMode::Replace);
        if let Some(earlier_put) = earlier_put {
            *row = merge_puts(&earlier_put, put);
        } else {
            row.clear();
            row.push(put);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Writes the deferred rows with `loader`.
    pub async fn write_rows(
        &self,
        mode: WriteMode,
        client: &Client,
        loader: &mut Loader,
    ) -> anyhow::Result<()> {
        let partition_count = client.get_partition_count().await?;
        let mut large_keys = BTreeMap::<_, Vec<&[u8]>>::new();
        for (key, rows) in &self.0 {
            if let [batch] = &create_batches(rows, mode, &ExpiryTimes::new())[..] {
                loader.add_in_one_batch(&batch.writes).await?;
            } else {
                let partition = PartitionId::from_key(key, partition_count);
                large_keys.entry(partition).or_default().push(key);
            }
        }
        loader.finish().await?;
        for (partition, keys) in large_keys {
            let mut times = self.read_expiry_times(client, partition, &keys).await?;
            for (index, key) in keys.iter().enumerate() {
                let batches = loop {
                    let key_times = times.remove(*key).unwrap_or_default();
                    let batches = create_batches(&self.0[*key], mode, &key_times);
                    let Some(deadline) = find_early_deadline(&batches) else { break batches };
                    eprintln!(
                        "note: waiting for stored rows of key {} that are about to expire",
                        quote_bytes(key)
                    );
                    tokio::time::sleep_until((deadline + BATCH_DURATION).into()).await;
                    times = self.read_expiry_times(client, partition, &keys[index..]).await?;
                };
                write_batches(key, &batches, loader).await?;
            }
        }
        Ok(())
    }

    /// Returns the stored holds of `keys`, which ascend and are in `partition`.
    async fn read_expiry_times(
        &self,
        client: &Client,
        partition: PartitionId,
        keys: &[&[u8]],
    ) -> anyhow::Result<BTreeMap<Vec<u8>, ExpiryTimes>> {
        let puts = keys.iter().flat_map(|key| self.0[*key].values()).flat_map(Transaction::iterate);
        let holds = puts.filter(|put| put.get_on_expire().is_some());
        let (mut times, start_time) = (BTreeMap::<_, ExpiryTimes>::new(), Instant::now());
        for table in BTreeSet::from_iter(holds.map(|put| put.table)) {
            let table_name = String::from_utf8_lossy(table);
            visit_stored_rows(client, &table_name, &[partition], |row| {
                if let Some(ttl_ms) = row.ttl_ms.filter(|_| !row.on_expire.as_bytes().is_empty())
                    && keys.binary_search(&&*row.key).is_ok()
                {
                    let time = start_time + Duration::from_millis(ttl_ms);
                    times.entry(row.key).or_default().insert((table.to_vec(), row.sort_key), time);
                }
            })
            .await
            .context("a key whose rows with on_expire exceed one transaction needs a table scan")?;
        }
        Ok(times)
    }
}

/// Returns the first deadline that leaves less than [`BATCH_DURATION`] for each batch up to its own.
fn find_early_deadline(batches: &[Batch]) -> Option<Instant> {
    let now = Instant::now();
    batches.iter().zip(1..).find_map(|(batch, batch_count)| {
        batch.deadline.filter(|&deadline| deadline < now + BATCH_DURATION * batch_count)
    })
}

/// Writes `batches` one after the other. Fails if one has missed its deadline.
async fn write_batches(key: &[u8], batches: &[Batch], loader: &mut Loader) -> anyhow::Result<()> {
    let mut is_late = false;
    for batch in batches {
        loader.add_in_one_batch(&batch.writes).await?;
        loader.finish().await?;
        is_late |= batch.deadline.is_some_and(|deadline| deadline <= Instant::now());
    }
    ensure!(
        !is_late,
        "a stored row of key {} may have expired just before the import replaced it, so that its on_expire \
         applies twice; run the import again",
        quote_bytes(key)
    );
    Ok(())
}
