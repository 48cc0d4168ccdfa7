//! Executes a `scan` or a range check over the stored rows and those that the transaction has staged.

use std::cmp::Ordering;

use stampede_protocol::error::Error;
use stampede_protocol::operation::ScanRef;
use stampede_protocol::result::write_scan_result;
use stampede_protocol::{Operation, OperationKind, RowRef, Scan, Transaction, VersionedRow};
use stampede_state::OverdueRanges;

use crate::execution::access::Access;
use crate::execution::claims::KeyRange;
use crate::execution::{MAX_OVERDUE_ROW_COUNT, Source, decode_row, to_versioned_row};

/// The inputs of one operation on a range.
pub(super) struct RangeOperation<'a, 'input> {
    pub source: &'a Source<'a>,
    pub operation: &'a Operation<'input>,
    pub scan: ScanRef<'a>,
    /// The accesses that have changed rows of the operation's group. Each has its after-image.
    pub staged_rows: Vec<&'a Access<'input>>,
    pub skipped_ranges: &'a OverdueRanges,
}

/// Returns a scan of `range` in the group of `operation` with a limit of 0, which only an intent may
/// have. It reads no row, and locks the whole range.
#[cold]
pub(super) fn encode_locking_scan(operation: &Operation, range: &KeyRange) -> Transaction {
    let table = str::from_utf8(operation.table).expect("the operation is validated");
    let (KeyRange { start, end }, mut transaction) = (range.clone(), Transaction::new());
    transaction.scan(table, operation.key, &Scan { start, end, limit: 0, reverse: false });
    transaction
}

impl<'input> RangeOperation<'_, 'input> {
    /// Appends the result, if any, to `results`, and narrows `range` to the keys that it depends on.
    pub fn read_rows(
        self,
        range: &mut KeyRange,
        results: &mut Vec<u8>,
        overdue_rows: &mut Vec<Access<'input>>,
    ) -> Result<(), Error> {
        let Self { source, operation, scan, mut staged_rows, skipped_ranges } = self;
        if scan.limit == 0 {
            return Ok(());
        }
        // An overdue row is left out, so that the scan goes on to meet the next ones.
        let records = skipped_ranges.scan_records(
            source.rows,
            operation.group,
            scan.get_bounds(),
            scan.reverse,
        );
        let stored_rows = records.flatten().map_while(|record| {
            let stored = decode_row(record.value);
            if !source.is_overdue(&stored) {
                return Some((record.key.sort_key, Some(to_versioned_row(stored, record.version))));
            }
            overdue_rows.push(source.create_overdue_access(operation.group, record.key.sort_key));
            (overdue_rows.len() < MAX_OVERDUE_ROW_COUNT).then_some((record.key.sort_key, None))
        });
        let compare_keys = |left: &[u8], right: &[u8]| {
            if scan.reverse { right.cmp(left) } else { left.cmp(right) }
        };
        staged_rows.retain(|access| scan.contains(access.key.sort_key));
        staged_rows
            .sort_unstable_by(|left, right| compare_keys(left.key.sort_key, right.key.sort_key));
        let changes = staged_rows.into_iter().map(|access| {
            let Some(stored) = access.staged.get_stored_row() else {
                return (access.key.sort_key, None);
            };
            let row = RowRef::from_trusted_bytes(stored.row);
            (access.key.sort_key, Some(VersionedRow { row, version: source.write_version }))
        });
        let (mut stored_rows, mut changes) = (stored_rows.peekable(), changes.peekable());
        let merged = std::iter::from_fn(move || {
            let ordering = match (stored_rows.peek(), changes.peek()) {
                (Some(stored), Some(change)) => compare_keys(stored.0, change.0),
                (Some(_), None) => Ordering::Less,
                (None, _) => Ordering::Greater,
            };
            let stored = stored_rows.next_if(|_| ordering.is_le());
            changes.next_if(|_| ordering.is_ge()).or(stored)
        });
        let rows = merged.filter_map(|(sort_key, row)| Some((sort_key, row?)));
        if operation.kind == OperationKind::CheckRange {
            if source.is_intent {
                return Ok(());
            }
            return scan.check_rows(rows.map(|(sort_key, row)| (sort_key, row.version)));
        }
        match write_scan_result(results, scan.limit, rows) {
            None => {}
            Some(last_sort_key) if scan.reverse => range.start = last_sort_key.to_vec(),
            Some(last_sort_key) => range.end = Some([last_sort_key, &[0]].concat()),
        }
        Ok(())
    }
}
