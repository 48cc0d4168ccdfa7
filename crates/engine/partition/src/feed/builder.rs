//! Turns the writes of one transaction or expiry into records of the queues.
//!
//! Most rows are read before anything replaces them. So a change refers to its row in the table, and the
//! write that replaces the row copies it (`journal/decisions/feeds-in-timestamp-order.md`).

use crate::history::{Effect, RowChange, add_to_field, decode_stored_row};
use stampede_base::shrink_buffer;
use stampede_protocol::encoding::write_varint;
use stampede_protocol::feed::{ChangeKind, ChangePosition};
use stampede_protocol::id::{LogIndex, TransactionId};
use stampede_state::Term;
use stampede_store::Key;
use zerocopy::IntoBytes;

use crate::feed::queue::{MAX_REFERENCED_ROW_BYTES, Queue, count_change_bytes};
use crate::feed::record::{RecordHeader, StoredChange};

/// Consecutive deletions share a record up to these limits, because one of its own would take more memory
/// than a small row frees.
pub(super) const MAX_RECORD_CHANGE_COUNT: u8 = 16;
const MAX_RECORD_BYTES: u32 = 4 << 10;
/// By how much the additions of one access can lengthen a row.
const MAX_ADDITION_GROWTH_BYTES: usize = 256;

struct BuiltRecord {
    sequence: u64,
    /// Where the record and its header start in [`RecordBuilder::values`].
    start: usize,
    header_start: usize,
    header: RecordHeader,
    kind: ChangeKind,
}

/// The records of the transaction that a worker applies.
#[derive(Default)]
pub struct RecordBuilder {
    next_position: u128,
    transaction_id: Option<TransactionId>,
    records: Vec<BuiltRecord>,
    values: Vec<u8>,
    /// The group of the last change in the last record.
    last_group: Vec<u8>,
    /// A buffer.
    terms: Vec<u8>,
}

impl RecordBuilder {
    /// Starts the transaction `transaction_id`, whose first change gets `position`.
    #[inline]
    pub fn start_transaction(
        &mut self,
        position: ChangePosition,
        transaction_id: Option<TransactionId>,
    ) {
        (self.next_position, self.transaction_id) = (position.to_number(), transaction_id);
    }

    /// Returns whether there is no record to drain.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.records.is_empty()
    }

    /// Appends `change` to `queue`. `version` is that of the row, if it is not that of the record.
    pub(super) fn add_change(
        &mut self,
        queue: &mut Queue,
        change: &RowChange,
        version: Option<LogIndex>,
    ) {
        let RowChange { key, effect, previous, .. } = *change;
        let kind = ChangeKind::Write;
        let mut stored =
            StoredChange { key, kind, version, terms: None, row: None, previous_row: None };
        let (mut row_bytes, mut large_row) = (0, Vec::new());
        match effect {
            Effect::Put(value) => {
                let written = decode_stored_row(value);
                (stored.version, row_bytes) = (written.version.or(version), written.row.len());
                stored.row = (row_bytes > MAX_REFERENCED_ROW_BYTES).then_some(written.row);
            }
            Effect::Add(terms) => {
                let row = previous.map_or(&[][..], |record| decode_stored_row(record.value).row);
                row_bytes = row.len();
                self.terms.clear();
                for Term { field, delta, .. } in Term::iterate(terms).filter(|term| term.delta != 0)
                {
                    Term { delta, ..Term::new(field) }.write(&mut self.terms);
                }
                if row_bytes + MAX_ADDITION_GROWTH_BYTES > MAX_REFERENCED_ROW_BYTES {
                    large_row.extend_from_slice(row);
                    for term in Term::iterate(terms) {
                        add_to_field(&mut large_row, 0, term.field, term.delta);
                    }
                    stored.row = Some(&large_row);
                }
            }
            Effect::Delete => stored.kind = ChangeKind::Delete,
            Effect::Expire => stored.kind = ChangeKind::Expire,
        }
        let is_addition = matches!(effect, Effect::Add(_));
        stored.previous_row =
            previous.filter(|_| !is_addition).and_then(|record| queue.find_referenced_row(record));
        self.open_record(queue, stored.kind);
        stored.terms = is_addition.then_some(&self.terms);
        if self.last_group == key.group {
            stored.key = Key { group: &[], ..key };
        } else {
            key.group.clone_into(&mut self.last_group);
        }
        stored.write(&mut self.values);
        let row_bytes = row_bytes.max(stored.previous_row.map_or(0, <[u8]>::len));
        let byte_count = count_change_bytes(key, row_bytes);
        let header = &mut self.records.last_mut().expect("a record is open").header;
        header.change_count += 1;
        header.byte_count += byte_count as u32;
        queue.end.offset = queue.end.offset.saturating_add(byte_count as u64);
        self.next_position += 1;
    }

    /// Passes the sequence number and the value of each record to `write_record`, with what it adds to a backlog.
    pub fn drain_records(&mut self, mut write_record: impl FnMut(u64, &[u8], u64)) {
        for (index, record) in self.records.iter().enumerate() {
            let &BuiltRecord { sequence, start, header_start, header, .. } = record;
            let end = self.records.get(index + 1).map_or(self.values.len(), |next| next.start);
            header
                .write_to_prefix(&mut self.values[header_start..])
                .expect("the header is reserved");
            write_record(sequence, &self.values[start..end], header.byte_count.into());
        }
        self.records.clear();
        shrink_buffer(&mut self.values);
    }

    /// Starts a record at the end of `queue`, unless the last one is there and can take a change of `kind`.
    #[inline]
    fn open_record(&mut self, queue: &mut Queue, kind: ChangeKind) {
        if let Some(BuiltRecord { sequence, header, kind: ChangeKind::Delete, .. }) =
            self.records.last()
            && kind == ChangeKind::Delete
            && *sequence == queue.end.sequence
            && header.change_count < MAX_RECORD_CHANGE_COUNT
            && header.byte_count < MAX_RECORD_BYTES
        {
            return;
        }
        queue.end.sequence = queue.end.sequence.saturating_add(1);
        let (start, header) = (self.values.len(), RecordHeader::new(self.next_position));
        write_varint(&mut self.values, queue.end.offset);
        let (sequence, header_start) = (queue.end.sequence, self.values.len());
        self.records.push(BuiltRecord { sequence, start, header_start, header, kind });
        self.values.extend_from_slice(header.as_bytes());
        self.values.push(self.transaction_id.is_some().into());
        self.transaction_id.inspect(|id| id.write(&mut self.values));
        self.last_group.clear();
    }
}
