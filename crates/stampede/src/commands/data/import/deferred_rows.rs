//! The rows with `on_expire`, which an import writes last.
//!
//! One that expired before the import had written the rows of its updates would lose those updates.

use std::collections::BTreeMap;

use stampede_client::{Operation, Transaction};

/// The `put` of each deferred row, by group and sort key.
#[derive(Default)]
pub struct DeferredRows(BTreeMap<(Vec<u8>, Vec<u8>), Transaction>);

impl DeferredRows {
    /// Defers `put`, or appends it to `chunk`. The records of one row stay in order.
    pub fn route_put(&mut self, put: &Operation, chunk: &mut Transaction) {
        let has_on_expire = put.get_on_expire().is_some();
        if !has_on_expire && self.0.is_empty() {
            return chunk.push(put);
        }
        let key = (put.group.to_vec(), put.sort_key.to_vec());
        if let Some(earlier) = self.0.remove(&key) {
            chunk.append(&earlier);
        }
        if has_on_expire { self.0.entry(key).or_default() } else { chunk }.push(put);
    }

    /// Iterates over the deferred `put`s.
    pub fn into_puts(self) -> impl Iterator<Item = Transaction> {
        self.0.into_values()
    }
}
