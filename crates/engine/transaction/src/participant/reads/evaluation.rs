//! Runs read-only operations against the rows of one partition at a timestamp (R26).

use std::collections::BTreeMap;

use smallvec::SmallVec;
use stampede_mutation::is_mutated;
use stampede_partition::execution::{Access, KeyRange, Mode, decode_row, to_versioned_row};
use stampede_partition::history::{HistoryView, RowAt};
use stampede_protocol::error::Error;
use stampede_protocol::id::LogIndex;
use stampede_protocol::limits::MAX_SCAN_ROW_COUNT;
use stampede_protocol::mutation::Space;
use stampede_protocol::operation::{ScanRef, iterate_operations};
use stampede_protocol::result::{write_get_result, write_scan_result};
use stampede_protocol::time::CommitTimestamp;
use stampede_protocol::{Operation, OperationKind, VersionedRow};
use stampede_state::PartitionState;
use stampede_store::{Key, Store};

use crate::context::Context;
use crate::expiry::delete_row_if_overdue;

/// The first false condition.
pub(crate) struct Failure {
    pub error: Error,
    /// Whether its operation is ordered, so that a home must compare it with those of other partitions (R44).
    pub is_ordered: bool,
}

/// Why operations could not be evaluated.
pub(crate) enum Obstacle {
    /// An intent with a vote below the timestamp may write a row.
    PendingWrite,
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
}

/// Runs `operations`, which have one of `accesses` each, at `timestamp`, and overwrites `results`.
pub(crate) fn read_rows(
    context: &mut Context,
    operations: &[u8],
    accesses: &[Access],
    timestamp: CommitTimestamp,
    max_bytes: u32,
    results: &mut Vec<u8>,
) -> Result<Option<Failure>, Obstacle> {
    let lowest_vote = context.locks.find_lowest_vote_among(context.service.partition, accesses);
    if lowest_vote.is_some_and(|vote| vote < timestamp)
        && !is_mutated("read-ignores-pending-intents")
    {
        return Err(Obstacle::PendingWrite);
    }
    context.sample_accesses(accesses);
    let history = context.open_history(timestamp).or(Err(Obstacle::ShortHistory))?;
    let rows = context.primary.get_state().get_store(Space::Rows);
    let evaluator = Evaluator::new(history, rows, context.get_clock_ms(), max_bytes as usize);
    let rows_at = accesses.iter().map(|access| match access.range {
        Some(_) => RowAt::Current,
        None => history.read_row(access.key, access.hash),
    });
    match evaluator.run_operations(operations, accesses, rows_at, results) {
        Ok(failure) => Ok(failure),
        Err((Obstacle::OverdueRow, access)) if access.range.is_none() => {
            for access in accesses.iter().filter(|access| access.range.is_none()) {
                delete_row_if_overdue(context, access.key);
            }
            Err(Obstacle::OverdueRow)
        }
        Err((Obstacle::OverdueRow, _)) => Err(Obstacle::OverdueRange),
        Err((obstacle, _)) => Err(obstacle),
    }
}

/// Returns the row or the whole range of each of `operations`.
pub(crate) fn list_accesses<'a>(
    state: &PartitionState,
    operations: &'a [u8],
) -> SmallVec<[Access<'a>; 2]> {
    let rows = state.get_store(Space::Rows);
    let mut accesses = SmallVec::new();
    for operation in iterate_operations(operations) {
        let key = Key { group: operation.group, sort_key: operation.sort_key };
        let mut access = Access::new(key, rows.hash_group(key.group), Mode::Read);
        access.range = operation.get_scan().map(|scan| {
            let end = if is_mutated("range-ignores-pending-inserts") {
                Some([scan.start, &[0]].concat())
            } else {
                scan.end.map(<[u8]>::to_vec)
            };
            Box::new(KeyRange { start: scan.start.to_vec(), end })
        });
        accesses.push(access);
    }
    accesses
}

impl<'a> Evaluator<'a> {
    #[inline]
    pub fn new(history: HistoryView<'a>, rows: &'a Store, clock_ms: u64, max_bytes: usize) -> Self {
        Self { history, rows, clock_ms, remaining_bytes: max_bytes }
    }

    /// Runs `operations`, which have one of `accesses` and of `rows_at` each, and overwrites `results`.
    #[inline]
    pub fn run_operations<'list, 'input>(
        mut self,
        operations: &[u8],
        accesses: &'list [Access<'input>],
        rows_at: impl Iterator<Item = RowAt>,
        results: &mut Vec<u8>,
    ) -> Result<Option<Failure>, (Obstacle, &'list Access<'input>)> {
        results.clear();
        let inputs = iterate_operations(operations).zip(accesses).zip(rows_at);
        for (((operation, access), row_at), index) in inputs.zip(0..) {
            let result = match operation.get_scan() {
                Some(scan) => self.scan_rows(scan, access, results).map(Ok),
                None => self.read_row(&operation, access, row_at, results),
            };
            if let Err(error) = result.map_err(|obstacle| (obstacle, access))? {
                let error = error.with_operation_index(index);
                return Ok(Some(Failure { error, is_ordered: operation.is_ordered() }));
            }
        }
        Ok(None)
    }

    /// Runs a `get` or a `check`. The inner error is that of a false condition.
    fn read_row(
        &mut self,
        operation: &Operation,
        access: &Access,
        row_at: RowAt,
        results: &mut Vec<u8>,
    ) -> Result<Result<(), Error>, Obstacle> {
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
