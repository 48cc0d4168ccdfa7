//! One row or range that a transaction uses: its lock mode, its escrow claims and its staged change.

use std::borrow::Cow;

use smallvec::SmallVec;
use stampede_mutation::is_mutated;
use stampede_protocol::admin::status::RowName;
use stampede_protocol::encoding::{ShortBuffer, is_same_name, replace_varint};
use stampede_protocol::error::Error;
use stampede_protocol::id::LogIndex;
use stampede_protocol::limits::MAX_ROW_BYTES;
use stampede_protocol::operation::{Change, DefaultedComparison, split_group};
use stampede_protocol::transaction::StoredRow;
use stampede_protocol::{Condition, Operation, RowRef, ValueRef, VersionedRow};
use stampede_state::{AccessKind, AccessRecord, Term};
use stampede_store::{GroupHash, Key, Store};

use crate::execution::claims::{FieldClaim, INLINE_FIELD_COUNT, KeyRange, Mode};

/// A transaction that uses more integer fields of one row locks the whole row.
const MAX_ESCROW_FIELD_COUNT: usize = 16;
/// Additions lengthen the encoding of integers. Whichever commit, a row of this size stays within
/// [`MAX_ROW_BYTES`]. An addition to a larger row locks it.
const MAX_ESCROW_ROW_BYTES: usize = MAX_ROW_BYTES / 8;

/// What the operations so far have done to a row.
#[derive(Debug)]
pub(super) enum Staged<'a> {
    Unchanged,
    /// The deltas of the field claims are added. No after-image exists.
    Added,
    Written {
        /// Starts with the row's `on_expire`, and ends with its fields.
        bytes: Cow<'a, [u8]>,
        on_expire_length: u32,
        row_offset: u32,
        expiry_ms: Option<u64>,
    },
    Deleted,
}

impl Staged<'_> {
    /// Returns the length of the after-image, or 0.
    #[inline]
    pub fn get_length(&self) -> usize {
        let Self::Written { ref bytes, on_expire_length, row_offset, .. } = *self else { return 0 };
        bytes.len() - (row_offset - on_expire_length) as usize
    }

    /// Stages the encoded `row`.
    #[inline(always)]
    pub fn from_row(mut row: Vec<u8>, expiry_ms: Option<u64>, on_expire: &[u8]) -> Self {
        if !on_expire.is_empty() {
            std::hint::cold_path();
            row = [on_expire, &row].concat();
        }
        let on_expire_length = on_expire.len() as u32;
        Self::Written {
            bytes: row.into(),
            on_expire_length,
            row_offset: on_expire_length,
            expiry_ms,
        }
    }

    /// Returns the after-image.
    #[inline(always)]
    pub fn get_stored_row(&self) -> Option<StoredRow<'_>> {
        let Self::Written { ref bytes, on_expire_length, row_offset, expiry_ms } = *self else {
            return None;
        };
        let (on_expire, row) = (&bytes[..on_expire_length as usize], &bytes[row_offset as usize..]);
        Some(StoredRow { expiry_ms, version: None, on_expire, row })
    }
}

/// How one transaction uses one row or range, and what it writes there.
#[derive(Debug)]
pub struct Access<'a> {
    /// For a range, only the group.
    pub key: Key<'a>,
    /// The hash of the group of `key`.
    pub hash: GroupHash,
    /// The sort keys of a range, or `None` for a row.
    pub range: Option<Box<KeyRange>>,
    /// The lock that the access needs.
    pub mode: Mode,
    /// Complete only if the mode uses escrow.
    fields: SmallVec<[FieldClaim<'a>; INLINE_FIELD_COUNT]>,
    pub(super) staged: Staged<'a>,
    /// The length of the stored record's value, or 0 if the row is absent.
    pub stored_length: u32,
    /// Whether it is an addition that locks the row only because it creates its field.
    pub creates_field: bool,
    /// Whether the expiry time of the after-image, if it has one, counts from the clock of the execution.
    pub starts_lifetime: bool,
    /// Whether a result holds the version of the staged row.
    pub(super) is_version_reported: bool,
    /// Whether additions are logged as the after-image of the row.
    pub(super) logs_after_image: bool,
}

impl<'a> Access<'a> {
    /// Creates an access to the row `key`, whose group has `hash`.
    #[inline(always)]
    pub fn new(key: Key<'a>, hash: GroupHash, mode: Mode) -> Self {
        Self {
            key,
            hash,
            range: None,
            mode,
            fields: SmallVec::new(),
            staged: Staged::Unchanged,
            stored_length: 0,
            creates_field: false,
            starts_lifetime: false,
            is_version_reported: false,
            logs_after_image: false,
        }
    }

    /// Creates an exclusive access that owns its sort key, as a range of that row alone.
    pub fn from_owned_row(group: &'a [u8], hash: GroupHash, sort_key: &[u8]) -> Self {
        let range = KeyRange { start: sort_key.to_vec(), end: Some([sort_key, &[0]].concat()) };
        Self {
            range: Some(Box::new(range)),
            ..Self::new(Key { group, sort_key: &[] }, hash, Mode::Write)
        }
    }

    /// Recreates the lock of a logged access to `rows`.
    pub fn from_record(record: AccessRecord<'a>, rows: &Store) -> Self {
        let AccessRecord { kind, key, body } = record;
        let mode = match kind {
            AccessKind::Put | AccessKind::Delete | AccessKind::Exclude => Mode::Write,
            AccessKind::Add => Mode::Add,
            AccessKind::Guard => Mode::Guard,
            AccessKind::Read | AccessKind::ReadBoundedRange | AccessKind::ReadUnboundedRange => {
                Mode::Read
            }
        };
        let mut access = Self::new(key, rows.hash_group(key.group), mode);
        if mode.uses_escrow() {
            access.fields.extend(Term::iterate(body).map(|term| FieldClaim { term, value: 0 }));
        } else if matches!(kind, AccessKind::ReadBoundedRange | AccessKind::ReadUnboundedRange) {
            let end = (kind == AccessKind::ReadBoundedRange).then(|| body.to_vec());
            access.range = Some(Box::new(KeyRange { start: key.sort_key.to_vec(), end }));
        }
        access
    }

    /// Returns the claims that escrow must admit.
    #[inline]
    pub fn get_escrow_fields(&self) -> &[FieldClaim<'a>] {
        if self.mode.uses_escrow() { &self.fields } else { &[] }
    }

    /// Returns whether the transaction changes the row.
    #[inline]
    pub fn is_write(&self) -> bool {
        match self.staged {
            Staged::Unchanged => false,
            Staged::Deleted => self.stored_length > 0,
            Staged::Added | Staged::Written { .. } => true,
        }
    }

    /// Returns whether it shares its row with other additions, although its record is an after-image.
    pub fn is_addition_logged_as_put(&self) -> bool {
        self.logs_after_image
            && self.mode == Mode::Add
            && !is_mutated("large-addition-recorded-as-put")
    }

    /// Returns the expiry time of the row that the transaction writes.
    #[inline]
    pub fn get_expiry_ms(&self) -> Option<u64> {
        if let Staged::Written { expiry_ms, .. } = self.staged { expiry_ms } else { None }
    }

    /// Returns the after-image, or an empty row if there is none.
    #[inline]
    pub fn get_staged_row(&self) -> RowRef<'_> {
        RowRef::from_trusted_bytes(self.staged.get_stored_row().unwrap_or_default().row)
    }

    /// Returns whether the change needs more memory than the stored row. Additions do not count.
    pub fn is_growth(&self) -> bool {
        self.compute_length_change() > 0
    }

    /// Returns the length of the after-image less that of the stored row. It is 0 for additions
    /// and deletions.
    pub fn compute_length_change(&self) -> isize {
        let Some(length) = self.staged.get_stored_row().map(StoredRow::get_encoded_length) else {
            return 0;
        };
        if self.mode == Mode::Add { 0 } else { length as isize - self.stored_length as isize }
    }

    /// Returns the size of the key and the after-image.
    pub fn count_staged_bytes(&self) -> usize {
        self.key.group.len() + self.key.sort_key.len() + self.staged.get_length()
    }

    /// Returns the size of the key and the stored row if the transaction deletes it, or else 0.
    pub fn count_deleted_bytes(&self) -> usize {
        match self.staged {
            Staged::Deleted if self.is_write() => {
                self.count_staged_bytes() + self.stored_length as usize
            }
            _ => 0,
        }
    }

    /// Tests the conditions of `operation` on `current`, and strengthens the mode and the field
    /// claims so that they keep their results. Calls `examine_row` before it traverses the row. Returns
    /// whether all hold. A false one is an error, unless `tolerates_false_condition`.
    #[inline(always)]
    pub(super) fn check_conditions(
        &mut self,
        operation: &Operation<'a>,
        current: Option<VersionedRow>,
        tolerates_false_condition: bool,
        mut examine_row: impl FnMut() -> Result<(), Error>,
    ) -> Result<bool, Error> {
        let mut are_true = true;
        let row = current.map(|current| current.row).unwrap_or_default();
        for condition in operation.iterate_conditions() {
            if condition.is_on_field() {
                examine_row()?;
            }
            let is_true = match condition {
                Condition::Field { field, comparison, operand } => match row.get_field(field) {
                    Some(ValueRef::Integer(value))
                        if let Some(claim) = self.claim_field(field, || Some(value)) =>
                    {
                        claim.evaluate_comparison(comparison, operand)
                    }
                    // No pending addition can change a field that is not an integer.
                    Some(value) => comparison.evaluate(value, operand),
                    None => false,
                },
                Condition::FieldOrDefault(encoded) => self.evaluate_with_default(encoded, row),
                Condition::Exists(_) => condition.evaluate(current),
                Condition::Version(_) => {
                    self.mode = self.mode.merge_with(Mode::Read);
                    condition.evaluate(current)
                }
            };
            if !is_true && !tolerates_false_condition {
                return Err(operation.create_condition_error(&condition, row));
            }
            are_true &= is_true;
        }
        Ok(are_true)
    }

    /// Only a write lock can create an absent field, so the default needs no claim.
    #[inline(never)]
    fn evaluate_with_default(&mut self, encoded: DefaultedComparison<'a>, row: RowRef) -> bool {
        let Some(condition) = Condition::FieldOrDefault(encoded).get_comparison() else {
            return false;
        };
        let value = row.get_field(condition.field);
        if let Some(ValueRef::Integer(value)) = value
            && let Some(claim) = self.claim_field(condition.field, || Some(value))
        {
            return claim.evaluate_comparison(condition.comparison, condition.operand);
        }
        condition.evaluate(value)
    }

    /// Drops the change, and keeps the lock that the results of the conditions need.
    pub(super) fn discard_change(&mut self) {
        self.mode = if self.mode.uses_escrow() { Mode::Guard } else { Mode::Read };
        self.staged = Staged::Unchanged;
        self.logs_after_image = false;
        self.fields.iter_mut().for_each(|claim| claim.term.delta = 0);
    }

    /// Records the changes of the update `operation` of `row` as additions, or else locks the row.
    ///
    /// Other additions change the length of the row after the admission, so with `is_intent` it does not count.
    /// An intent that was admitted with the lock then adds too, and new additions still wait for it.
    #[inline(always)]
    pub(super) fn claim_changes(
        &mut self,
        operation: &Operation<'a>,
        row: RowRef,
        is_intent: bool,
    ) {
        let mut remainder = row;
        let max_bytes = if is_intent && !is_mutated("rerun-depends-on-row-length") {
            usize::MAX
        } else {
            MAX_ESCROW_ROW_BYTES
        };
        let mut is_shared =
            self.mode == Mode::Add && (1..=max_bytes).contains(&row.as_bytes().len());
        let mut changes = operation.iterate_changes();
        // `all` would not be inlined.
        while is_shared && let Some((field, change)) = changes.next() {
            is_shared = if let Change::Add(delta) = change
                && let Some(claim) = self.claim_field(
                    field,
                    #[inline(always)]
                    || remainder.skip_fields_before(field).get_integer(field),
                ) {
                claim.record_addition(delta)
            } else {
                false
            };
        }
        if !is_shared {
            self.creates_field = self.mode == Mode::Add && is_first_addition(operation, row);
            self.mode = Mode::Write;
        }
    }

    /// Returns the claim on the integer `field`, unless the access covers the whole row.
    #[inline(always)]
    fn claim_field(
        &mut self,
        field: &'a [u8],
        read_value: impl FnOnce() -> Option<i64>,
    ) -> Option<&mut FieldClaim<'a>> {
        if !self.mode.uses_escrow() {
            return None;
        }
        if let Some(index) =
            self.fields.iter().position(|claim| is_same_name(claim.term.field, field))
        {
            return Some(&mut self.fields[index]);
        }
        if self.fields.len() == MAX_ESCROW_FIELD_COUNT {
            self.mode = self.mode.merge_with(Mode::Read);
            return None;
        }
        self.fields.push(FieldClaim::new(field, read_value()?));
        self.fields.last_mut()
    }

    /// Builds the after-image of the additions to `stored`, which a later operation is about to read.
    #[cold]
    pub(super) fn build_after_image(&mut self, stored: StoredRow) {
        let mut row = stored.row.to_vec();
        for claim in self.fields.iter().filter(|claim| claim.term.delta != 0) {
            let mut sum = ShortBuffer::default();
            let range = RowRef::from_trusted_bytes(&row).compute_addition(
                claim.term.field,
                claim.term.delta,
                &mut sum,
            );
            row.splice(range.expect("a claimed field is an integer"), sum.iter().copied());
        }
        self.staged = Staged::from_row(row, stored.expiry_ms, stored.on_expire);
    }

    /// Appends the access as an [`AccessRecord`]. An intent passes its index as `reported_version`.
    ///
    /// A row whose version the results report keeps that version. The intent has locked the row
    /// against all other writers since that index, so versions still only increase.
    #[inline(always)]
    pub fn write_record(&self, output: &mut Vec<u8>, reported_version: Option<LogIndex>) {
        let key = self.key;
        let mut write = |kind, key, body| AccessRecord { kind, key, body }.write(output);
        match (self.staged.get_stored_row(), self.range.as_deref()) {
            _ if self.mode.uses_escrow() && !self.logs_after_image => {
                let kind = if self.mode == Mode::Add { AccessKind::Add } else { AccessKind::Guard };
                let length_offset = output.len() + AccessRecord::BODY_LENGTH_OFFSET;
                AccessRecord::write_header(output, kind, key, 0);
                let body_offset = output.len();
                self.fields.iter().for_each(|claim| claim.term.write(output));
                replace_varint(output, length_offset, (output.len() - body_offset) as u64);
            }
            (Some(stored), _) => {
                let version = reported_version.filter(|_| self.is_version_reported);
                let stored = StoredRow { version, ..stored };
                AccessRecord::write_header(
                    output,
                    AccessKind::Put,
                    key,
                    stored.get_encoded_length(),
                );
                stored.encode(output);
            }
            (_, Some(KeyRange { start, end: Some(end) })) => {
                write(AccessKind::ReadBoundedRange, Key { sort_key: start, ..key }, end);
            }
            (_, Some(KeyRange { start, end: None })) => {
                write(AccessKind::ReadUnboundedRange, Key { sort_key: start, ..key }, &[]);
            }
            _ if self.is_write() => write(AccessKind::Delete, key, &[]),
            _ if self.mode == Mode::Write => write(AccessKind::Exclude, key, &[]),
            _ => write(AccessKind::Read, key, &[]),
        }
    }
}

/// Returns whether the update `operation` only adds, and to a field that `row` lacks.
fn is_first_addition(operation: &Operation, mut row: RowRef) -> bool {
    operation.iterate_changes().all(|(_, change)| matches!(change, Change::Add(_)))
        && operation
            .iterate_changes()
            .any(|(field, _)| row.skip_fields_before(field).get_field(field).is_none())
}

/// Returns `key` as text, for reports. A part that is not UTF-8 is escaped.
pub fn to_row_name(key: Key) -> RowName {
    let (table, partition_key) = split_group(key.group).unwrap_or_default();
    let to_text = |bytes: &[u8]| {
        str::from_utf8(bytes).map_or_else(|_| bytes.escape_ascii().to_string(), str::to_owned)
    };
    RowName { table: to_text(table), key: to_text(partition_key), sort_key: to_text(key.sort_key) }
}
