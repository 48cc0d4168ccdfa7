//! Runs read-only operations against the rows of one partition at a timestamp (R26).

use std::collections::BTreeMap;

use stampede_mutation::is_mutated;
use stampede_partition::execution::{Access, decode_row, to_versioned_row};
use stampede_partition::history::{HistoryView, RowAt};
use stampede_protocol::error::Error;
use stampede_protocol::id::LogIndex;
use stampede_protocol::limits::MAX_SCAN_ROW_COUNT;
use stampede_protocol::mutation::Space;
use stampede_protocol::operation::{ScanRef, iterate_operations};
use stampede_protocol::result::{write_get_result, write_scan_result};
use stampede_protocol::time::CommitTimestamp;
use stampede_protocol::{Operation, OperationKind, VersionedRow};
use stampede_store::Store;

use crate::context::Context;
use crate::expiry::delete_row_if_overdue;

/// The outcome of operations that could be evaluated.
#[derive(Default)]
pub(super) struct Reading {
    /// Whether a row that they read has a change above the timestamp.
    pub has_later_changes: bool,
    /// The first false condition.
    pub failure: Option<Error>,
    /// Whether its operation is ordered, so that a home must compare it with those of other partitions (R44).
    pub is_failure_ordered: bool,
}

/// Why operations could not be evaluated.
pub(super) enum Obstacle {
    /// A row has outlived its lifetime, but its deletion does not precede the timestamp.
    OverdueRow,
    /// The same for a row in the range of a scan.
    OverdueRange,
    /// The row history starts above the timestamp.
    ShortHistory,
    /// The rows exceed the budget.
    LargeRows,
}

pub(super) struct Evaluator<'a> {
    history: HistoryView<'a>,
    rows: &'a Store,
    clock_ms: u64,
    remaining_bytes: usize,
    reading: Reading,
}

/// Runs `operations`, which have one of `accesses` each, at `timestamp`, and overwrites `results`.
pub(super) fn read_rows(
    context: &mut Context,
    operations: &[u8],
    accesses: &[Access],
    timestamp: CommitTimestamp,
    max_bytes: u32,
    results: &mut Vec<u8>,
) -> Result<Reading, Obstacle> {
    let history = context.open_history(timestamp).or(Err(Obstacle::ShortHistory))?;
    let rows = context.primary.get_state().get_store(Space::Rows);
    let evaluator = Evaluator::new(history, rows, context.get_clock_ms(), max_bytes as usize);
    let rows_at = accesses.iter().map(|access| match access.range {
        Some(_) => RowAt::Current,
        None => history.read_row(access.key, access.hash),
    });
    match evaluator.run_operations(operations, accesses, rows_at, results) {
        Ok(reading) => Ok(reading),
        Err((Obstacle::OverdueRow, access)) if access.range.is_none() => {
            delete_row_if_overdue(context, access.key);
            Err(Obstacle::OverdueRow)
        }
        Err((Obstacle::OverdueRow, _)) => Err(Obstacle::OverdueRange),
        Err((obstacle, _)) => Err(obstacle),
    }
}

impl<'a> Evaluator<'a> {
    #[inline]
    pub fn new(history: HistoryView<'a>, rows: &'a Store, clock_ms: u64, max_bytes: usize) -> Self {
        Self { history, rows, clock_ms, remaining_bytes: max_bytes, reading: Reading::default() }
    }

    /// Runs `operations`, which have one of `accesses` and of `rows_at` each, and overwrites `results`.
    #[inline]
    pub fn run_operations<'list, 'input>(
        mut self,
        operations: &[u8],
        accesses: &'list [Access<'input>],
        rows_at: impl Iterator<Item = RowAt>,
        results: &mut Vec<u8>,
    ) -> Result<Reading, (Obstacle, &'list Access<'input>)> {
        results.clear();
        let inputs = iterate_operations(operations).zip(accesses).zip(rows_at);
        for (((operation, access), row_at), index) in inputs.zip(0..) {
            let result = match operation.get_scan() {
                Some(scan) => self.scan_rows(scan, access, results).map(Ok),
                None => self.read_row(&operation, access, row_at, results),
            };
            if let Err(error) = result.map_err(|obstacle| (obstacle, access))? {
                self.reading.failure = Some(error.with_operation_index(index));
                self.reading.is_failure_ordered = operation.is_ordered();
                break;
            }
        }
        Ok(self.reading)
    }

    /// Runs a `get` or a `check`. The inner error is that of a false condition.
    fn read_row(
        &mut self,
        operation: &Operation,
        access: &Access,
        row_at: RowAt,
        results: &mut Vec<u8>,
    ) -> Result<Result<(), Error>, Obstacle> {
        self.reading.has_later_changes |= row_at != RowAt::Current;
        let record = match &row_at {
            RowAt::Current => (self.rows.get_with_hash(access.key, access.hash))
                .map(|record| (record.value, record.version)),
            RowAt::Absent => None,
            RowAt::Past(value) => Some((&value[..], 0)),
        };
        let row = record.map(|record| self.decode_record(&[], record));
        let row =
            row.filter(|row| row.is_ok() || !is_mutated("read-hides-overdue-row")).transpose()?;
        if operation.kind == OperationKind::Get {
            write_get_result(results, row);
        }
        let attach_row = |error| operation.attach_returned_rows(error, |_| Some(row?.row));
        Ok(operation.check_conditions(row).map_err(attach_row))
    }

    fn scan_rows(
        &mut self,
        scan: ScanRef,
        access: &Access,
        results: &mut Vec<u8>,
    ) -> Result<(), Obstacle> {
        let group = access.key.group;
        let changed = self.history.read_changed_rows(group, access.hash, |key| scan.contains(key));
        self.reading.has_later_changes |= !changed.is_empty();
        // One more row proves the cursor, and each changed row may be absent.
        let row_count = scan.limit.min(MAX_SCAN_ROW_COUNT) as usize + 1 + changed.len();
        let stored = (self.rows.scan(group, scan.get_bounds(), scan.reverse).take(row_count))
            .filter(|record| !changed.contains_key(record.key.sort_key))
            .map(|record| (record.key.sort_key, (record.value, record.version)));
        let past = changed.iter().filter_map(|(&sort_key, row_at)| {
            let RowAt::Past(value) = row_at else { return None };
            Some((sort_key, (&value[..], 0)))
        });
        let mut rows = BTreeMap::new();
        for (sort_key, record) in
            stored.chain(past.filter(|_| !is_mutated("range-omits-deleted-rows")))
        {
            rows.insert(sort_key, self.decode_record(sort_key, record)?);
        }
        let mut rows = rows.into_iter();
        let next_row = || if scan.reverse { rows.next_back() } else { rows.next() };
        write_scan_result(results, scan.limit, std::iter::from_fn(next_row));
        Ok(())
    }

    /// Decodes a value with the version of its record, and charges it to the budget with its `sort_key`.
    fn decode_record<'row>(
        &mut self,
        sort_key: &[u8],
        (value, version): (&'row [u8], LogIndex),
    ) -> Result<VersionedRow<'row>, Obstacle> {
        let remaining_bytes = self.remaining_bytes.checked_sub(sort_key.len() + value.len());
        self.remaining_bytes = remaining_bytes.ok_or(Obstacle::LargeRows)?;
        let stored = decode_row(value);
        if stored.expiry_ms.is_some_and(|expiry_ms| expiry_ms <= self.clock_ms)
            && !is_mutated("read-returns-overdue-row")
        {
            return Err(Obstacle::OverdueRow);
        }
        Ok(to_versioned_row(stored, version))
    }
}
