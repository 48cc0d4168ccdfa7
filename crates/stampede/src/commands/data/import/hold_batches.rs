//! Divides the deferred rows of one partition key into transactions.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use stampede_client::{Operation, Transaction};
use stampede_protocol::limits::{MAX_OPERATION_COUNT, MAX_TRANSACTION_BYTES};
use stampede_protocol::operation::ExpiryUpdate;

use super::write_mode::WriteMode;

/// A batch exceeds this size only to keep a row together with the rows that it updates.
const TARGET_BATCH_BYTES: usize = 1 << 20;

/// A table and a sort key.
pub type RowName = (Vec<u8>, Vec<u8>);
/// The `put` of each row. It is empty for an updated row that the input lacks.
pub type KeyRows = BTreeMap<RowName, Transaction>;
/// The earliest time at which each stored row with `on_expire` can expire.
pub type ExpiryTimes = BTreeMap<RowName, Instant>;

/// One transaction.
#[derive(Default)]
pub struct Batch {
    pub writes: Transaction,
    /// The first expiry time of the stored rows that it replaces. The first batch has none, because all that
    /// such an expiry updates before it is overwritten.
    pub deadline: Option<Instant>,
}

impl Batch {
    fn has_room(&self, write_count: usize, write_bytes: usize, max_bytes: usize) -> bool {
        let count = self.writes.get_operation_count();
        count == 0
            || (count + write_count <= MAX_OPERATION_COUNT
                && self.writes.as_bytes().len() + write_bytes <= max_bytes)
    }
}

pub fn get_row_name(put: &Operation) -> RowName {
    (put.table.to_vec(), put.sort_key.to_vec())
}

pub fn iterate_updated_names<'a>(put: &Operation<'a>) -> impl Iterator<Item = RowName> + use<'a> {
    ExpiryUpdate::iterate(put.get_on_expire().unwrap_or_default())
        .map(|update| (update.table.to_vec(), update.get_sort_key().unwrap_or_default().to_vec()))
}

/// Returns at least one batch. The rows that a row updates are in its batch or in an earlier one, and
/// otherwise the rows are in the order of `expiry_times`.
pub fn create_batches(rows: &KeyRows, mode: WriteMode, expiry_times: &ExpiryTimes) -> Vec<Batch> {
    let mut names = Vec::from_iter(rows.keys());
    names.sort_by_cached_key(|name| (!expiry_times.contains_key(name), expiry_times.get(name)));
    let (mut batches, mut batch, mut visited_names) =
        (Vec::new(), Batch::default(), BTreeSet::new());
    for root in names {
        let group = list_unvisited_rows(rows, root, &mut visited_names);
        let writes = Vec::from_iter(group.iter().map(|name| mode.create_writes(&rows[*name])));
        let group_bytes = writes.iter().map(|write| write.as_bytes().len()).sum();
        if !writes.is_empty() && !batch.has_room(writes.len(), group_bytes, TARGET_BATCH_BYTES) {
            batches.push(std::mem::take(&mut batch));
        }
        for (name, write) in group.into_iter().zip(writes) {
            if !batch.has_room(1, write.as_bytes().len(), MAX_TRANSACTION_BYTES) {
                batches.push(std::mem::take(&mut batch));
            }
            batch.writes.append(&write);
            let expiry_time = expiry_times.get(name).copied().filter(|_| !batches.is_empty());
            batch.deadline = batch.deadline.into_iter().chain(expiry_time).min();
        }
    }
    batches.push(batch);
    batches
}

/// Returns `root` and the rows that it updates, directly or not, in depth-first postorder.
fn list_unvisited_rows<'a>(
    rows: &'a KeyRows,
    root: &'a RowName,
    visited_names: &mut BTreeSet<&'a RowName>,
) -> Vec<&'a RowName> {
    let (mut names, mut stack) = (Vec::new(), vec![(root, false)]);
    while let Some((name, is_expanded)) = stack.pop() {
        if is_expanded {
            names.push(name);
        } else if let Some(put) = rows[name].iterate().next()
            && visited_names.insert(name)
        {
            stack.push((name, true));
            let updated = iterate_updated_names(&put).filter_map(|name| rows.get_key_value(&name));
            stack.extend(updated.map(|(name, _)| (name, false)));
        }
    }
    names
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use stampede_client::{OnExpire, Row};

    use super::*;

    fn create_name(index: usize) -> RowName {
        (b"t".to_vec(), format!("{index:05}").into_bytes())
    }

    /// The row with each index below `row_count` updates the row with the index `get_target(index)`.
    fn create_rows(row_count: usize, get_target: impl Fn(usize) -> usize) -> KeyRows {
        KeyRows::from_iter((0..row_count).map(|index| {
            let (name, mut put) = (create_name(index), Transaction::new());
            let target = String::from_utf8(create_name(get_target(index)).1).unwrap();
            let on_expire = OnExpire::new().with_update("t", &*target, [("available", 1)]);
            put.put(("t", "k", &name.1), &Row::new()).set_ttl_ms(1).set_on_expire(&on_expire);
            (name, put)
        }))
    }

    fn get_batch_indexes(batches: &[Batch]) -> BTreeMap<RowName, usize> {
        let mut indexes = BTreeMap::new();
        for (index, batch) in batches.iter().enumerate() {
            assert!(batch.writes.get_operation_count() <= MAX_OPERATION_COUNT);
            for write in batch.writes.iterate() {
                assert_eq!(indexes.insert(get_row_name(&write), index), None);
            }
        }
        indexes
    }

    #[test]
    fn each_row_is_written_once_and_not_before_the_row_that_it_updates() {
        // One stock row, a chain, and cycles of three rows.
        let shapes: [fn(usize) -> usize; 3] =
            [|_| 8999, |index| index + 1, |index| index / 3 * 3 + (index + 1) % 3];
        for get_target in shapes {
            let rows = create_rows(9000, get_target);
            let batches = create_batches(&rows, WriteMode::Replace, &ExpiryTimes::new());
            let indexes = get_batch_indexes(&batches);
            assert_eq!((batches.len(), indexes.len()), (3, 9000));
            for index in 0..8999 {
                assert!(indexes[&create_name(get_target(index))] <= indexes[&create_name(index)]);
            }
        }
    }

    #[test]
    fn stored_rows_are_replaced_in_the_order_of_their_expiry() {
        let now = Instant::now();
        let get_time = |index| now + Duration::from_millis(9000 - index as u64);
        let times = (4000..9000).map(|index| (create_name(index), get_time(index))).collect();
        let batches = create_batches(&create_rows(9000, |_| 0), WriteMode::Merge, &times);
        let deadlines = Vec::from_iter(batches.iter().map(|batch| batch.deadline));
        assert_eq!(deadlines, [None, Some(get_time(8999 - 4095)), None]);
        assert_eq!(get_batch_indexes(&batches)[&create_name(0)], 0);
    }
}
