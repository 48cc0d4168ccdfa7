//! Runs operations against the rows of one partition, without changing them.
//!
//! The outcome is a list of accesses, each with its lock mode and its staged after-image, and the
//! encoded results. The caller tests the accesses against the lock table before it uses either.

use std::cmp::Ordering;

use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::id::LogIndex;
use stampede_protocol::limits::MAX_ROW_BYTES;
use stampede_protocol::operation::{Change, Effect, ScanRef, iterate_operations};
use stampede_protocol::result::{check_results_length, write_get_result, write_scan_result};
use stampede_protocol::transaction::StoredRow;
use stampede_protocol::{Condition, Operation, OperationKind, RowRef, ValueRef, VersionedRow};
use stampede_store::{Key, Record, Store};

use super::escrow::FieldClaim;
use super::target::{Mode, Target};
use super::work_budget::MAX_SMALL_BYTES;

/// Bounds the after-images of one transaction in one partition, which must fit one log entry.
const MAX_STAGED_BYTES: usize = 16 << 20;
/// What a range operation is charged for sorting each written row of its group, beside the sort key.
const EXAMINED_BYTES_PER_STAGED_ROW: usize = 256;
/// An execution stops when it has met this many overdue rows.
const MAX_OVERDUE_ROW_COUNT: usize = 1024;
/// A transaction that uses more integer fields of one row locks the whole row.
const MAX_ESCROW_FIELD_COUNT: usize = 16;
/// Additions lengthen the encoding of integers. Whichever commit, a row of this size stays within
/// [`MAX_ROW_BYTES`]. An addition to a larger row locks it.
const MAX_ESCROW_ROW_BYTES: usize = MAX_ROW_BYTES / 8;
/// Buffers that have grown beyond this are freed before the next execution.
const MAX_IDLE_BYTES: usize = 256 << 10;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum State {
    #[default]
    Unchanged,
    Written,
    Deleted,
}

/// One row or range that a transaction uses.
#[derive(Debug, Default)]
pub(super) struct Access {
    pub target: Target,
    pub mode: Mode,
    /// Complete only if the mode uses escrow.
    pub fields: Vec<FieldClaim>,
    /// The expiry time of the stored row.
    pub stored_expiry_ms: Option<u64>,
    /// The length of the stored record's value, or `None` if the row is absent.
    stored_length: Option<usize>,
    state: State,
    /// Whether a result holds the version of the staged row.
    is_version_reported: bool,
    /// The encoded [`StoredRow`], if the state is `Written`.
    value: Vec<u8>,
}

impl Access {
    /// Returns the new value of the record (`None` for a deletion), if the transaction changes it.
    #[inline]
    pub fn get_change(&self) -> Option<Option<&[u8]>> {
        match self.state {
            State::Written => Some(Some(&self.value)),
            State::Deleted if self.stored_length.is_some() => Some(None),
            _ => None,
        }
    }

    /// Returns whether the change needs more memory than the stored row. Additions do not count.
    pub fn is_growth(&self) -> bool {
        self.state == State::Written
            && self.mode != Mode::Add
            && Some(self.value.len()) > self.stored_length
    }

    /// Strengthens the mode, and adds the field claims, to cover `operation` on `row`.
    #[inline]
    fn claim_operation(&mut self, operation: &Operation, row: Option<RowRef>) {
        self.mode = self.mode.merge(get_mode(operation));
        if self.mode.uses_escrow() && !self.claim_fields(operation, row) {
            self.mode = self.mode.merge(Mode::Read);
        }
    }

    /// Records what `operation` needs of the integer fields of `row`. Returns false if the
    /// operation cannot share the row.
    fn claim_fields(&mut self, operation: &Operation, row: Option<RowRef>) -> bool {
        let row = row.unwrap_or_default();
        for condition in operation.iterate_conditions() {
            let (field, comparison, operand) = match condition {
                Condition::Field { field, comparison, operand } => (field, comparison, operand),
                Condition::Exists(_) => continue,
                Condition::Version(_) => return false,
            };
            // No pending addition can change a field that is not an integer.
            if let Some(claim) = self.find_claim(field, row) {
                claim.record_comparison(comparison, operand);
            }
            if self.fields.len() > MAX_ESCROW_FIELD_COUNT {
                return false;
            }
        }
        for (field, change) in operation.iterate_changes() {
            match (change, self.find_claim(field, row)) {
                (Change::Add(delta), Some(claim)) => claim.record_addition(delta),
                _ => return false,
            }
            if self.fields.len() > MAX_ESCROW_FIELD_COUNT {
                return false;
            }
        }
        operation.kind != OperationKind::Update
            || (1..=MAX_ESCROW_ROW_BYTES).contains(&row.as_bytes().len())
    }

    fn find_claim(&mut self, field: &[u8], row: RowRef) -> Option<&mut FieldClaim> {
        if let Some(index) = self.fields.iter().position(|claim| claim.get_field() == field) {
            return Some(&mut self.fields[index]);
        }
        let Some(ValueRef::Integer(value)) = row.get_field(field) else { return None };
        self.fields.push(FieldClaim::new(field, value));
        self.fields.last_mut()
    }
}

/// The state that an execution reads.
#[derive(Clone, Copy)]
pub(super) struct Source<'a> {
    pub rows: &'a Store,
    /// The version that later operations see of a row that the transaction has written.
    pub write_version: LogIndex,
    /// The partition's clock.
    pub clock_ms: u64,
    /// Whether the operations belong to an intent. Its locks have kept its rows from expiring, and
    /// it must not fail.
    pub is_intent: bool,
    /// Whether the caller needs the modes and field claims of the accesses, to test or take locks.
    pub needs_modes: bool,
    /// The work at which the execution fails, unless it is that of an intent.
    pub max_examined_bytes: usize,
}

impl Source<'_> {
    #[inline]
    fn is_overdue(&self, row: &StoredRow) -> bool {
        row.expiry_ms.is_some_and(|expiry_ms| expiry_ms <= self.clock_ms && !self.is_intent)
    }

    /// Refuses an operation that would bring the work of the execution to `examined_bytes`.
    #[inline]
    fn check_examined_bytes(&self, examined_bytes: usize) -> Result<(), Error> {
        if examined_bytes <= self.max_examined_bytes || self.is_intent {
            return Ok(());
        }
        Err(create_limit_error("examined", examined_bytes, self.max_examined_bytes))
    }
}

/// The reusable buffers of an execution, and its outcome.
#[derive(Debug, Default)]
pub(super) struct Execution {
    /// Entries beyond `access_count` only keep their buffers.
    accesses: Vec<Access>,
    access_count: usize,
    /// The access of the operation that runs, or that failed.
    current_index: usize,
    staged_bytes: usize,
    /// The work so far, which [`Source::max_examined_bytes`] bounds.
    pub examined_bytes: usize,
    has_large_buffers: bool,
    has_failed: bool,
    row_buffer: Vec<u8>,
    /// The encoded results.
    pub results: Vec<u8>,
    /// The overdue rows that the execution met. If there are any, its outcome is void.
    pub overdue_rows: Vec<Target>,
}

impl Execution {
    /// Runs validated `operations`. After a failure, the only access is the one that the failure
    /// depends on, in a mode that only reads.
    #[expect(clippy::explicit_counter_loop, reason = "see the comment on `index`")]
    pub fn run(&mut self, source: Source, operations: &[u8]) -> Result<(), Error> {
        self.reset();
        // `enumerate` would not be inlined, and would pass each operation through memory.
        let mut index = 0;
        for operation in iterate_operations(operations) {
            let result = match operation.get_scan() {
                Some(scan) => self.run_range_operation(source, &operation, scan),
                None => self.run_row_operation(source, &operation),
            };
            if let Err(error) = result.and_then(|()| self.check_sizes(source)) {
                self.keep_failed_access();
                return Err(error.with_operation_index(index));
            }
            index += 1;
            if self.overdue_rows.len() >= MAX_OVERDUE_ROW_COUNT {
                break;
            }
        }
        if source.is_intent && !self.results.is_empty() {
            self.store_reported_versions(source.write_version);
        }
        Ok(())
    }

    #[inline]
    pub fn get_accesses(&self) -> &[Access] {
        &self.accesses[..self.access_count]
    }

    /// Returns whether the last execution failed.
    pub fn has_failed(&self) -> bool {
        self.has_failed
    }

    /// Returns whether the last execution counts against the budget of its turn.
    #[inline]
    pub fn is_large(&self) -> bool {
        self.examined_bytes > MAX_SMALL_BYTES
    }

    /// Voids the last execution. Its caller then waits for no lock.
    pub fn discard_outcome(&mut self) {
        self.reset();
    }

    /// Changes the mode of every access.
    pub fn override_mode(&mut self, mode: Mode) {
        self.accesses[..self.access_count].iter_mut().for_each(|access| access.mode = mode);
    }

    /// Replaces the accesses by the deletions of the overdue rows, for which the caller will wait.
    pub fn await_overdue_rows(&mut self) {
        (self.access_count, self.has_failed) = (0, false);
        while let Some(target) = self.overdue_rows.pop() {
            let access = self.push_access();
            (access.target, access.mode) = (target, Mode::Write);
        }
    }

    #[inline]
    fn reset(&mut self) {
        if self.has_large_buffers {
            *self = Self::default();
        }
        (self.access_count, self.staged_bytes, self.has_failed) = (0, 0, false);
        self.examined_bytes = 0;
        self.results.clear();
        self.overdue_rows.clear();
    }

    #[inline]
    fn push_access(&mut self) -> &mut Access {
        if self.access_count == self.accesses.len() {
            self.accesses.push(Access::default());
        }
        self.current_index = self.access_count;
        self.access_count += 1;
        let access = &mut self.accesses[self.current_index];
        (access.mode, access.state) = (Mode::Guard, State::Unchanged);
        access.is_version_reported = false;
        access.fields.clear();
        access
    }

    /// Makes the access of `key` the current one.
    #[inline]
    fn select_row(&mut self, key: Key) {
        self.push_access().target.assign_row(key);
        let (earlier, added) = self.accesses.split_at(self.current_index);
        if let Some(index) = earlier.iter().position(|access| access.target == added[0].target) {
            self.access_count -= 1;
            self.current_index = index;
        }
    }

    #[inline]
    fn run_row_operation(&mut self, source: Source, operation: &Operation) -> Result<(), Error> {
        let key = Key { group: operation.group, sort_key: operation.sort_key };
        self.select_row(key);
        let access = &mut self.accesses[self.current_index];
        let mut staged_value = std::mem::take(&mut access.value);
        let current = match access.state {
            State::Written => Some((decode_row(&staged_value), source.write_version)),
            State::Deleted => None,
            State::Unchanged => {
                let record = source.rows.get(key);
                let stored = record.map(|record| (decode_row(record.value), record.version));
                access.stored_length = record.map(|record| record.value.len());
                access.stored_expiry_ms = stored.and_then(|(row, _)| row.expiry_ms);
                let is_overdue = stored.is_some_and(|(row, _)| source.is_overdue(&row));
                if is_overdue {
                    self.overdue_rows.push(access.target.clone());
                }
                stored.filter(|_| !is_overdue)
            }
        };
        let kept_expiry_ms = current
            .and_then(|(row, _)| row.expiry_ms)
            .filter(|_| operation.kind == OperationKind::Update);
        let current = current.map(|(row, version)| to_versioned_row(row, version));
        if let Some(current) = current {
            self.examined_bytes += current.row.as_bytes().len() * operation.count_row_traversals();
            source.check_examined_bytes(self.examined_bytes)?;
        }
        if source.needs_modes {
            access.claim_operation(operation, current.map(|current| current.row));
        }
        if operation.kind == OperationKind::Get {
            write_get_result(&mut self.results, current);
            access.is_version_reported |= access.state == State::Written;
        }
        let effect = operation.apply(current, &mut self.row_buffer);
        match effect {
            Ok(Effect::Write(row)) => {
                if access.state == State::Written {
                    self.staged_bytes -= staged_value.len();
                }
                let expiry_ms = operation.ttl_ms.map(|ttl_ms| source.clock_ms + ttl_ms);
                staged_value.clear();
                StoredRow {
                    expiry_ms: expiry_ms.or(kept_expiry_ms),
                    version: None,
                    row: row.as_bytes(),
                }
                .encode(&mut staged_value);
                self.staged_bytes += staged_value.len();
                access.state = State::Written;
            }
            Ok(Effect::Delete) => access.state = State::Deleted,
            Ok(Effect::Unchanged) | Err(_) => {}
        }
        access.value = staged_value;
        effect.map(drop)
    }

    fn run_range_operation(
        &mut self,
        source: Source,
        operation: &Operation,
        scan: ScanRef,
    ) -> Result<(), Error> {
        self.push_access().mode = Mode::Read;
        let (earlier, added) = self.accesses.split_at_mut(self.current_index);
        let (group, target) = (operation.group, &mut added[0].target);
        let changed = earlier.iter().filter(|access| access.state != State::Unchanged);
        for key in changed.map(|access| access.target.get_key()).filter(|key| key.group == group) {
            self.examined_bytes += EXAMINED_BYTES_PER_STAGED_ROW + key.sort_key.len();
        }
        target.assign_range(group, scan.start, scan.end);
        source.check_examined_bytes(self.examined_bytes)?;
        let overdue_rows = &mut self.overdue_rows;
        // An overdue row is left out, so that the scan goes on to meet the next ones.
        let stored_rows = source
            .rows
            .scan(group, scan.get_bounds(), scan.reverse)
            .map_while(|record| {
                if !source.is_overdue(&decode_row(record.value)) {
                    return Some(Some(record));
                }
                overdue_rows.push(Target::from_row(record.key));
                (overdue_rows.len() < MAX_OVERDUE_ROW_COUNT).then_some(None)
            })
            .flatten();
        let rows = merge_staged_rows(stored_rows, earlier, group, scan, source.write_version);
        if operation.kind == OperationKind::CheckRange {
            return scan.check_rows(rows.map(|(sort_key, row)| (sort_key, row.version)));
        }
        match write_scan_result(&mut self.results, scan.limit, rows) {
            None => {}
            Some(last_sort_key) if scan.reverse => {
                target.assign_range(group, last_sort_key, scan.end);
            }
            Some(last_sort_key) => target.assign_closed_range(group, scan.start, last_sort_key),
        }
        for access in earlier.iter_mut().filter(|access| access.state == State::Written) {
            access.is_version_reported |= access.target.overlaps(target);
        }
        Ok(())
    }

    /// Makes each staged row keep the version that the results report. The intent has locked the
    /// row against all other writers since that index, so versions still only increase.
    fn store_reported_versions(&mut self, version: LogIndex) {
        let accesses = self.accesses[..self.access_count].iter_mut();
        for access in accesses.filter(|a| a.is_version_reported && a.state == State::Written) {
            let value = std::mem::take(&mut access.value);
            StoredRow { version: Some(version), ..decode_row(&value) }.encode(&mut access.value);
        }
    }

    #[inline]
    fn check_sizes(&mut self, source: Source) -> Result<(), Error> {
        let staged_bytes = self.staged_bytes;
        self.has_large_buffers |= staged_bytes + self.results.len() > MAX_IDLE_BYTES;
        if !self.has_large_buffers || source.is_intent {
            return Ok(());
        }
        if staged_bytes > MAX_STAGED_BYTES {
            return Err(create_limit_error("written", staged_bytes, MAX_STAGED_BYTES));
        }
        check_results_length(self.results.len())
    }

    fn keep_failed_access(&mut self) {
        self.accesses.swap(0, self.current_index);
        (self.access_count, self.has_failed) = (1, true);
        let access = &mut self.accesses[0];
        access.mode = if access.mode.uses_escrow() { Mode::Guard } else { Mode::Read };
    }
}

#[cold]
fn create_limit_error(use_name: &str, byte_count: usize, max_bytes: usize) -> Error {
    let message = format!(
        "{use_name} rows of {byte_count} bytes in one partition exceed the limit of {max_bytes} bytes"
    );
    Error::new(ErrorCode::LimitExceeded, message)
}

/// Returns the mode that the kind of `operation` needs at least.
#[inline]
fn get_mode(operation: &Operation) -> Mode {
    match operation.kind {
        OperationKind::Check => Mode::Guard,
        OperationKind::Update if operation.ttl_ms.is_none() => Mode::Add,
        kind if kind.is_write() => Mode::Write,
        _ => Mode::Read,
    }
}

/// Merges the rows that `accesses` have staged within `scan` into `stored_rows`.
fn merge_staged_rows<'a>(
    stored_rows: impl Iterator<Item = Record<'a>>,
    accesses: &'a [Access],
    group: &[u8],
    scan: ScanRef,
    write_version: LogIndex,
) -> impl Iterator<Item = (&'a [u8], VersionedRow<'a>)> {
    let reverse = scan.reverse;
    let compare = move |left: &[u8], right: &[u8]| match reverse {
        true => right.cmp(left),
        false => left.cmp(right),
    };
    let mut changes: Vec<_> = accesses
        .iter()
        .filter_map(|access| Some((access.target.get_key(), access.get_change()?)))
        .filter(|(key, _)| key.group == group && scan.contains(key.sort_key))
        .map(|(key, value)| (key.sort_key, value, write_version))
        .collect();
    changes.sort_unstable_by(|left, right| compare(left.0, right.0));
    let mut changes = changes.into_iter().peekable();
    let mut stored_rows = stored_rows
        .map(|record| (record.key.sort_key, Some(record.value), record.version))
        .peekable();
    let merged = std::iter::from_fn(move || {
        let ordering = match (stored_rows.peek(), changes.peek()) {
            (Some(stored), Some(change)) => compare(stored.0, change.0),
            (Some(_), None) => Ordering::Less,
            (None, _) => Ordering::Greater,
        };
        let stored = stored_rows.next_if(|_| ordering.is_le());
        changes.next_if(|_| ordering.is_ge()).or(stored)
    });
    merged.filter_map(|(sort_key, value, version)| {
        Some((sort_key, to_versioned_row(decode_row(value?), version)))
    })
}

#[inline]
pub(super) fn decode_row(value: &[u8]) -> StoredRow<'_> {
    StoredRow::decode(value).expect("a record in the space of rows holds a stored row")
}

#[inline]
fn to_versioned_row(stored: StoredRow, record_version: LogIndex) -> VersionedRow {
    let version = stored.version.unwrap_or(record_version);
    VersionedRow { row: RowRef::from_trusted_bytes(stored.row), version }
}
