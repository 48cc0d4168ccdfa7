//! Runs operations against the rows of one partition, without changing them.
//!
//! The outcome is a list of accesses and the encoded results. The caller tests the accesses against
//! the locks before it uses either. An addition and a `put` build no after-image.

mod access;
mod claims;
mod compound;
pub mod key_lifetime;
mod range;

use std::borrow::Cow;
use std::cell::RefCell;
use std::time::Duration;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use stampede_mutation::is_mutated;
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::id::LogIndex;
use stampede_protocol::idempotency::is_key_group;
use stampede_protocol::limits::{MAX_EXAMINED_BYTES, MAX_ROW_BYTES};
use stampede_protocol::operation::{ScanRef, iterate_operations};
use stampede_protocol::result::{check_results_length, write_get_result};
use stampede_protocol::transaction::StoredRow;
use stampede_protocol::{Operation, OperationKind, RowRef, Transaction, VersionedRow};
use stampede_state::{AccessRecord, KeyTable, OverdueRanges};
use stampede_store::{GroupHash, Key, Store};

use self::access::Staged;
pub use self::access::{Access, to_row_name};
pub use self::claims::{FieldClaim, INLINE_FIELD_COUNT, KeyRange, Mode};
use self::key_lifetime::compute_key_ttl_ms;
use self::range::{RangeOperation, encode_locking_scan};

/// An execution whose work exceeds this counts against the budget of its turn.
pub const MAX_SMALL_WORK_BYTES: usize = 16 << 10;
/// What each operation adds to the work, beside the rows that it examines.
const WORK_BYTES_PER_OPERATION: usize = 64;
/// Bounds the after-images of one transaction in one partition, which must fit one log entry.
const MAX_STAGED_BYTES: usize = 16 << 20;
/// Each copy applies an addition to its own row. Beyond this length that could take far longer than
/// the size of the entry suggests, so the entry holds the after-image.
const MAX_SMALL_ROW_BYTES: usize = 4 << 10;
/// What a range operation is charged for sorting each written row of its group, beside the sort key.
const EXAMINED_BYTES_PER_STAGED_ROW: usize = 256;
/// An execution stops when it has met this many overdue rows.
pub const MAX_OVERDUE_ROW_COUNT: usize = 1024;
/// The rows of this many first accesses are found by a scan, and the others through a hash table.
const SCANNED_ACCESS_COUNT: usize = 16;
/// A transaction that reads more ranges of one group locks the whole group.
const MAX_GROUP_RANGE_COUNT: usize = 8;

/// The state that an execution reads.
pub struct Source<'a> {
    /// The rows of the partition.
    pub rows: &'a Store,
    /// Its packed idempotency keys.
    pub keys: &'a KeyTable,
    /// The retention of dated idempotency keys.
    pub key_retention: Duration,
    /// The overdue rows that a scan treats as deleted.
    pub overdue_ranges: &'a RefCell<OverdueRanges>,
    /// The version that later operations see of a row that the transaction has written.
    pub write_version: LogIndex,
    /// The partition's clock.
    pub clock_ms: u64,
    /// Whether the operations belong to a logged intent. Its locks have kept its rows from expiring.
    /// Its conditions and limits were decided when it was logged, so they only yield its locks.
    pub is_intent: bool,
    /// Whether the execution stops as soon as it [is large](Execution::is_large).
    pub is_budget_exhausted: bool,
}

impl Source<'_> {
    #[inline]
    fn is_overdue(&self, row: &StoredRow) -> bool {
        row.expiry_ms.is_some_and(|expiry_ms| expiry_ms <= self.clock_ms && !self.is_intent)
    }

    /// Returns the deletion of an overdue row.
    #[cold]
    fn create_overdue_access<'a>(&self, group: &'a [u8], sort_key: &[u8]) -> Access<'a> {
        Access::from_owned_row(group, self.rows.hash_group(group), sort_key)
    }

    /// Refuses an operation that would bring the examined rows to `examined_bytes`.
    #[inline]
    fn check_examined_bytes(&self, examined_bytes: usize) -> Result<(), Error> {
        let limit =
            if self.is_budget_exhausted { MAX_SMALL_WORK_BYTES } else { MAX_EXAMINED_BYTES };
        if examined_bytes <= limit || self.is_intent {
            return Ok(());
        }
        Err(create_limit_error("examined", examined_bytes, limit))
    }
}

/// What only an execution with many accesses or with ranges needs.
#[derive(Default)]
struct AccessIndex<'a> {
    /// The accesses to rows after the scanned ones.
    rows: FxHashMap<Key<'a>, usize>,
    /// For each group, the number of its range operations and the access of the last one.
    ranges: FxHashMap<&'a [u8], (usize, usize)>,
    /// The index of each scan that may have skipped rows, with its [`encode_locking_scan`].
    locking_scans: FxHashMap<u32, Transaction>,
}

/// The outcome of a run of operations, which it borrows.
pub struct Execution<'a> {
    accesses: SmallVec<[Access<'a>; 4]>,
    index: Option<Box<AccessIndex<'a>>>,
    /// The access of the operation that runs, or that failed.
    current_index: usize,
    /// At least the length of all after-images, once their placeholders are bound.
    staged_bytes: usize,
    /// The rows that conditions and updates have traversed, which [`MAX_EXAMINED_BYTES`] bounds.
    examined_bytes: usize,
    /// All other work, in the same unit.
    other_work_bytes: usize,
    has_failed: bool,
    has_ordered_failure: bool,
    has_placeholders: bool,
    has_large_update: bool,
    /// Whether the results may exceed one response, up to [`MAX_EXAMINED_BYTES`].
    pub is_reservation: bool,
    /// Whether the home has issued the commit timestamp, and has bound the placeholders if there are any.
    pub is_bound: bool,
    /// The encoded results.
    pub results: &'a mut Vec<u8>,
    /// The deletions of the overdue rows that the execution met. If there are any, its outcome is void.
    pub overdue_rows: Vec<Access<'a>>,
}

impl<'a> Execution<'a> {
    /// Creates an execution that overwrites the buffer `results`.
    #[inline(always)]
    pub fn new(results: &'a mut Vec<u8>) -> Self {
        Self {
            accesses: SmallVec::new(),
            index: None,
            current_index: 0,
            staged_bytes: 0,
            examined_bytes: 0,
            other_work_bytes: 0,
            has_failed: false,
            has_ordered_failure: false,
            has_placeholders: false,
            has_large_update: false,
            is_reservation: false,
            is_bound: false,
            results,
            overdue_rows: Vec::new(),
        }
    }

    /// Discards what [`Self::run_operations`] has found, so that it can run again.
    pub fn clear_outcome(&mut self) {
        self.overdue_rows.clear();
        self.await_overdue_rows();
        [self.has_placeholders, self.has_large_update] = [false; _];
    }

    /// Recreates the locks of the encoded `accesses` of an intent.
    pub fn load_accesses(&mut self, rows: &Store, accesses: &'a [u8]) {
        let records = AccessRecord::iterate(accesses);
        self.accesses.extend(records.map(|record| Access::from_record(record, rows)));
        self.add_work(self.accesses.len() * WORK_BYTES_PER_OPERATION);
    }

    /// Runs validated `operations`. After a failure, the accesses are those that the failure depends on,
    /// in modes that only read.
    #[expect(clippy::explicit_counter_loop, reason = "see the comment on `index`")]
    pub fn run_operations(&mut self, source: &Source, operations: &'a [u8]) -> Result<(), Error> {
        self.results.clear();
        // `enumerate` would not be inlined, and would pass each operation through memory.
        let mut index = 0;
        for operation in iterate_operations(operations) {
            let result = match operation.get_scan() {
                Some(scan) => self.run_range_operation(source, &operation, index, scan),
                None if operation.is_compound() => {
                    self.run_compound_operation(source, operation.bytes)
                }
                None => self.run_row_operation(source, &operation, false).map(drop),
            };
            if let Err(error) = result.and_then(|()| self.check_sizes(source, operation.kind)) {
                self.keep_failed_accesses(operations, index);
                return Err(error.with_operation_index(index));
            }
            index += 1;
            self.add_work(WORK_BYTES_PER_OPERATION);
            if self.overdue_rows.len() >= MAX_OVERDUE_ROW_COUNT
                || source.is_budget_exhausted && self.is_large()
            {
                break;
            }
        }
        Ok(())
    }

    /// Returns the executed `operations` in the form that an intent logs. A later primary does not know
    /// which rows a scan has skipped, and would end its page, and so its lock, among them.
    pub fn replace_skipping_scans<'b>(&self, operations: &'b [u8]) -> Cow<'b, [u8]> {
        let scans = self.index.as_ref().map(|index| &index.locking_scans);
        let Some(scans) = scans.filter(|scans| !scans.is_empty()) else { return operations.into() };
        let encodings = (0..).zip(iterate_operations(operations)).map(|(index, operation)| {
            scans.get(&index).map_or(operation.bytes, Transaction::as_bytes)
        });
        Vec::from_iter(encodings).concat().into()
    }

    /// Returns the accesses of the operations so far.
    #[inline]
    pub fn get_accesses(&self) -> &[Access<'a>] {
        &self.accesses
    }

    /// Returns whether an ordered operation has failed. The accesses then keep it the first failing one for as
    /// long as they are locked, and are tested like those of a success (R44).
    #[inline]
    pub fn has_ordered_failure(&self) -> bool {
        self.has_ordered_failure
    }

    /// Returns whether [`Self::bind_placeholders`] must precede the logging of the staged rows.
    #[inline]
    pub fn has_placeholders(&self) -> bool {
        self.has_placeholders
    }

    /// Returns whether an operation that is not ordered has failed.
    #[inline]
    pub fn has_failed(&self) -> bool {
        self.has_failed
    }

    /// Returns whether an `update` has changed a large row. Its after-image is far longer than the
    /// operation, so an intent logs the operations, and its commit runs them again.
    #[inline]
    pub fn has_large_update(&self) -> bool {
        self.has_large_update
    }

    /// Returns the size that counts against [`MAX_EXAMINED_BYTES`].
    #[inline]
    pub fn get_examined_bytes(&self) -> usize {
        self.examined_bytes
    }

    /// Returns the work to charge to the budget of the turn.
    #[inline]
    pub fn get_work_bytes(&self) -> usize {
        self.examined_bytes + self.other_work_bytes
    }

    /// Adds `work_bytes` of the caller to [`Self::get_work_bytes`].
    #[inline]
    pub fn add_work(&mut self, work_bytes: usize) {
        self.other_work_bytes += work_bytes;
    }

    /// Returns whether the execution counts against the budget of its turn.
    #[inline]
    pub fn is_large(&self) -> bool {
        self.get_work_bytes() > MAX_SMALL_WORK_BYTES
    }

    /// Changes the mode of every access.
    pub fn override_mode(&mut self, mode: Mode) {
        self.accesses.iter_mut().for_each(|access| access.mode = mode);
    }

    /// Makes [`Access::write_record`] encode the deltas of every addition, whatever the length of its row.
    pub fn encode_additions_as_deltas(&mut self) {
        self.accesses.iter_mut().for_each(|access| access.logs_after_image = false);
    }

    /// Makes an [ordered failure](Self::has_ordered_failure) depend on the whole row `key`, which it has tested.
    pub fn require_whole_row(&mut self, key: Key<'a>, hash: GroupHash) {
        self.select_row(key, hash);
        self.accesses[self.current_index].mode =
            if is_mutated("failed-vote-only-guards-its-row") { Mode::Guard } else { Mode::Read };
    }

    /// Gives the existing rows that an intent replaces its index as their version, which is then known
    /// before the entry that applies them is committed (R21).
    pub fn fix_versions(&mut self) {
        for access in &mut self.accesses {
            access.is_version_reported |= access.mode == Mode::Write && access.stored_length > 0;
        }
    }

    /// Voids the outcome, and makes the remaining overdue rows the accesses.
    pub fn await_overdue_rows(&mut self) {
        self.accesses = std::mem::take(&mut self.overdue_rows).into();
        self.index = None;
        [self.has_failed, self.has_ordered_failure] = [false; _];
        [self.staged_bytes, self.examined_bytes, self.other_work_bytes] = [0; _];
    }

    /// Makes the access of `key` the current one.
    #[inline(always)]
    fn select_row(&mut self, key: Key<'a>, hash: GroupHash) {
        let access_count = self.accesses.len();
        let is_match =
            |access: &Access| access.hash == hash && access.key == key && access.range.is_none();
        self.current_index =
            match self.accesses.iter().take(SCANNED_ACCESS_COUNT).position(is_match) {
                Some(index) => index,
                None if access_count < SCANNED_ACCESS_COUNT => access_count,
                None => self.find_or_index_row(key),
            };
        if self.current_index == access_count {
            self.accesses.push(Access::new(key, hash, Mode::Guard));
        }
    }

    #[inline(never)]
    fn find_or_index_row(&mut self, key: Key<'a>) -> usize {
        *self.index.get_or_insert_default().rows.entry(key).or_insert(self.accesses.len())
    }

    /// Returns whether `operation` has applied. If a condition is false, one that `is_optional` only guards it.
    #[inline(always)]
    fn run_row_operation(
        &mut self,
        source: &Source,
        operation: &Operation<'a>,
        is_optional: bool,
    ) -> Result<bool, Error> {
        let key = Key { group: operation.group, sort_key: operation.sort_key };
        let hash = source.rows.hash_group(key.group);
        self.select_row(key, hash);
        let access = &mut self.accesses[self.current_index];
        let mut key_row = Vec::new();
        // No lock protects a packed key, so an intent must not depend on one.
        let record = match source.rows.get_with_hash(key, hash) {
            None if !source.is_intent => source.keys.find_row(key, source.rows, &mut key_row),
            record => record,
        };
        access.stored_length = record.map_or(0, |record| record.value.len() as u32);
        let mut stored = record.map(|record| (decode_row(record.value), record.version));
        if stored.take_if(|(row, _)| source.is_overdue(row)).is_some() {
            self.overdue_rows.push(source.create_overdue_access(key.group, key.sort_key));
        }
        if let (Staged::Added, Some((row, _))) = (&access.staged, stored) {
            access.build_after_image(row);
            self.staged_bytes += access.staged.get_length();
        }
        let staged = std::mem::replace(&mut access.staged, Staged::Unchanged);
        let current = match staged {
            Staged::Unchanged | Staged::Added => stored,
            Staged::Written { .. } => {
                staged.get_stored_row().map(|row| (row, source.write_version))
            }
            Staged::Deleted => None,
        };
        let kept = current.map(|(row, _)| row).unwrap_or_default();
        let current = current.map(|(row, version)| to_versioned_row(row, version));
        let row = current.map(|current| current.row).unwrap_or_default();
        if !is_optional {
            access.mode = access.mode.merge_with(get_mode(operation));
        }
        let mut examine_row = || {
            self.examined_bytes += row.as_bytes().len();
            source.check_examined_bytes(self.examined_bytes)
        };
        if operation.kind == OperationKind::Insert && current.is_some() && !source.is_intent {
            return operation.check_conditions(current).map(|()| true);
        }
        let are_true = access.check_conditions(
            operation,
            current,
            is_optional || source.is_intent,
            &mut examine_row,
        )?;
        if is_optional {
            if !are_true {
                access.staged = staged;
                return Ok(false);
            }
            access.mode = access.mode.merge_with(get_mode(operation));
        }
        access.starts_lifetime |= operation.ttl_ms.is_some();
        let expiry_ms = operation
            .ttl_ms
            .map(|ttl_ms| source.clock_ms + adjust_ttl_ms(source, operation, row, ttl_ms));
        let change = match operation.kind {
            OperationKind::Update => {
                examine_row()?;
                access.claim_changes(operation, row, source.is_intent);
                let is_large = row.as_bytes().len() > MAX_SMALL_ROW_BYTES;
                self.has_large_update |= is_large;
                access.logs_after_image |= is_large;
                if access.mode == Mode::Add && !is_large && matches!(staged, Staged::Unchanged) {
                    Staged::Added
                } else {
                    let mut after_image =
                        Vec::with_capacity(row.as_bytes().len() + operation.bytes.len());
                    operation.apply_changes(row, &mut after_image)?;
                    Staged::from_row(after_image, expiry_ms.or(kept.expiry_ms), kept.on_expire)
                }
            }
            // The row that a `delete` or a `put` replaces is copied to the undo queue.
            OperationKind::Delete => examine_row().map(|()| Staged::Deleted)?,
            _ if let Some(row) = operation.get_row() => {
                examine_row()?;
                Staged::Written {
                    bytes: Cow::Borrowed(row.as_bytes()),
                    on_expire_length: 0,
                    row_offset: 0,
                    expiry_ms,
                }
            }
            kind => {
                if kind == OperationKind::Get {
                    write_get_result(self.results, current);
                    self.other_work_bytes += row.as_bytes().len();
                    access.is_version_reported |= matches!(staged, Staged::Written { .. });
                }
                access.staged = staged;
                return Ok(true);
            }
        };
        self.staged_bytes =
            (self.staged_bytes + change.get_length()).saturating_sub(staged.get_length());
        access.staged = change;
        Ok(true)
    }

    #[inline(never)]
    fn run_range_operation(
        &mut self,
        source: &Source,
        operation: &Operation<'a>,
        operation_index: u32,
        scan: ScanRef,
    ) -> Result<(), Error> {
        let group = operation.group;
        let hash = source.rows.hash_group(group);
        let is_exact = self.select_range(group, hash);
        self.add_work(self.accesses.len());
        let is_staged = |access: &Access| {
            !matches!(access.staged, Staged::Unchanged)
                && access.hash == hash
                && access.key.group == group
        };
        for access in self.accesses.iter_mut().filter(|access| is_staged(access)) {
            self.examined_bytes += EXAMINED_BYTES_PER_STAGED_ROW + access.key.sort_key.len();
            if let (Staged::Added, Some(record)) = (&access.staged, source.rows.get(access.key)) {
                access.build_after_image(decode_row(record.value));
                self.staged_bytes += access.staged.get_length();
            }
        }
        let mut range = KeyRange { start: scan.start.to_vec(), end: scan.end.map(<[u8]>::to_vec) };
        let staged_rows = self.accesses.iter().filter(|access| is_staged(access)).collect();
        let results_length = self.results.len();
        let skipped_ranges = &*source.overdue_ranges.borrow();
        let result = source.check_examined_bytes(self.examined_bytes).and_then(|()| {
            let operation = RangeOperation { source, operation, scan, staged_rows, skipped_ranges };
            operation.read_rows(&mut range, self.results, &mut self.overdue_rows)
        });
        self.add_work(self.results.len() - results_length);
        if operation.kind == OperationKind::Scan && skipped_ranges.has_group(group) {
            let locking_scans = &mut self.index.get_or_insert_default().locking_scans;
            locking_scans.insert(operation_index, encode_locking_scan(operation, &range));
        }
        // As after a `get`, the transaction depends on the whole of each row that it has read.
        let is_read =
            |access: &Access| is_staged(access) && range.contains_key(access.key.sort_key);
        for access in self.accesses.iter_mut().filter(|access| is_read(access)) {
            access.mode = Mode::Write;
            access.is_version_reported |= operation.kind == OperationKind::Scan;
        }
        if is_exact {
            self.accesses[self.current_index].range = Some(Box::new(range));
        }
        result
    }

    /// Makes an access to all of `group` the current one. Returns whether the caller may narrow it.
    fn select_range(&mut self, group: &'a [u8], hash: GroupHash) -> bool {
        let ranges = &mut self.index.get_or_insert_default().ranges;
        let (range_count, last_index) = ranges.entry(group).or_default();
        if *range_count <= MAX_GROUP_RANGE_COUNT {
            *last_index = self.accesses.len();
            self.accesses.push(Access::new(Key { group, sort_key: &[] }, hash, Mode::Read));
            self.accesses[*last_index].range = Some(Box::default());
        }
        *range_count += 1;
        self.current_index = *last_index;
        *range_count <= MAX_GROUP_RANGE_COUNT
    }

    #[inline(always)]
    fn check_sizes(&self, source: &Source, kind: OperationKind) -> Result<(), Error> {
        if source.is_intent {
            return Ok(());
        }
        if self.staged_bytes > MAX_ROW_BYTES {
            self.check_staged_bytes(kind)?;
        }
        if self.is_reservation && self.results.len() <= MAX_EXAMINED_BYTES {
            return Ok(());
        }
        check_results_length(self.results.len())
    }

    #[cold]
    fn check_staged_bytes(&self, kind: OperationKind) -> Result<(), Error> {
        if self.staged_bytes > MAX_STAGED_BYTES {
            return Err(create_limit_error("written", self.staged_bytes, MAX_STAGED_BYTES));
        }
        if self.has_placeholders && kind.is_write() { self.check_bound_length() } else { Ok(()) }
    }

    /// Keeps the accesses on which the failure of the one of `operations` at `index` depends.
    #[cold]
    fn keep_failed_accesses(&mut self, operations: &[u8], index: u32) {
        let mut executed = iterate_operations(operations).take(index as usize + 1);
        let operation = executed.clone().last().expect("the operation has run");
        self.has_ordered_failure = operation.is_ordered();
        self.has_failed = !self.has_ordered_failure;
        // The intent of a failure must hold its accesses. A rerun of its operations would take their write locks.
        [self.has_large_update, self.has_placeholders] = [false; _];
        // Whether a `first_of` has changed the failed row depends on the other rows of its group (R41).
        if self.has_failed
            && executed.any(|other| other.is_first_of() && other.group == operation.group)
            && (operation.is_first_of() || !is_mutated("failure-ignores-earlier-choice"))
        {
            self.accesses.retain(|access| access.key.group == operation.group);
        } else if self.has_failed {
            self.accesses.swap(0, self.current_index);
            self.accesses.truncate(1);
        }
        self.accesses.iter_mut().for_each(Access::discard_change);
    }
}

#[cold]
fn create_limit_error(use_name: &str, byte_count: usize, max_bytes: usize) -> Error {
    let message = format!(
        "{use_name} rows of {byte_count} bytes in one partition exceed the limit of {max_bytes} bytes"
    );
    Error::new(ErrorCode::LimitExceeded, message)
}

/// Returns the lifetime that `operation`, which asks for `ttl_ms`, gives the row that is now `row`.
fn adjust_ttl_ms(source: &Source, operation: &Operation, row: RowRef, ttl_ms: u64) -> u64 {
    if !is_key_group(operation.group) {
        // `clock_ms` is rounded down, so part of the current millisecond has already passed.
        return ttl_ms + 1;
    }
    let key = Key { group: operation.group, sort_key: operation.sort_key };
    compute_key_ttl_ms(key, operation.get_row().unwrap_or(row), ttl_ms, source.key_retention)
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

/// Decodes the `value` of a stored row.
#[inline(always)]
pub fn decode_row(value: &[u8]) -> StoredRow<'_> {
    StoredRow::decode(value).expect("a record in the space of rows holds a stored row")
}

/// Returns `stored` with its own version, or else with `record_version`.
#[inline]
pub fn to_versioned_row(stored: StoredRow, record_version: LogIndex) -> VersionedRow {
    let version = stored.version.unwrap_or(record_version);
    VersionedRow { row: RowRef::from_trusted_bytes(stored.row), version }
}
