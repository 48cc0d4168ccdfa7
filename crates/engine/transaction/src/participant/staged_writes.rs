//! The writes of an intent that holds operations, which its primary keeps from the vote to the commit.
//!
//! The locks keep them valid, apart from the lifetimes and the placeholders. They are derived state: without
//! them, as on a new primary, the commit runs the operations again
//! (`journal/decisions/cost-of-a-hold.md`).

use stampede_mutation::is_mutated;
use stampede_partition::execution::{Access, Execution, MAX_SMALL_WORK_BYTES, decode_row};
use stampede_partition::history::CommitStamp;
use stampede_protocol::encoding::{read_varint, replace_varint, write_varint};
use stampede_protocol::id::LogIndex;
use stampede_protocol::idempotency::is_key_group;
use stampede_protocol::placeholder::Bindings;
use stampede_protocol::transaction::StoredRow;
use stampede_state::{AccessKind, AccessRecord, Term};
use stampede_store::prefetch::prefetch_value;

use crate::changes::write_staged_changes;
use crate::concurrency::Requester;
use crate::context::Context;
use crate::expiry::watch_expiry;

/// Room for the header of a record, and for the terms of an addition.
const RECORD_OVERHEAD_BYTES: usize = 32;

/// Encoded [`AccessRecord`]s, each after a varint: the lifetime in milliseconds that its commit starts, or 0.
pub(crate) struct StagedWrites(Vec<u8>);

impl StagedWrites {
    /// Copies the writes of `execution`, which the entry `index` has logged for `requester`. Returns `None` if
    /// they are large, or if another execution could have other writes: the after-image of a large row includes
    /// the additions that commit earlier, a key has its own lifetime and form, and a reservation fixes versions.
    #[inline(never)]
    pub fn new(
        context: &Context,
        execution: &Execution,
        requester: &Requester,
        index: LogIndex,
    ) -> Option<Self> {
        let mut byte_count = 0;
        for access in iterate_writes(execution) {
            byte_count += access.count_staged_bytes() + RECORD_OVERHEAD_BYTES;
            if is_key_group(access.key.group) || byte_count > MAX_SMALL_WORK_BYTES {
                return None;
            }
        }
        if execution.has_large_update() || requester.reservation.is_some() {
            return None;
        }
        let (mut records, clock_ms) = (Vec::with_capacity(byte_count), context.get_clock_ms());
        for access in iterate_writes(execution) {
            let expiry_ms = access
                .get_expiry_ms()
                .filter(|_| access.starts_lifetime || is_mutated("commit-renews-lifetime"));
            write_varint(&mut records, expiry_ms.map_or(0, |expiry_ms| expiry_ms - clock_ms));
            access.write_record(&mut records, Some(index));
        }
        Some(Self(records))
    }

    /// Adds the writes of the intent `index` to the open entry, and applies them.
    pub fn commit_records(
        &self,
        context: &mut Context,
        index: LogIndex,
        stamp: CommitStamp,
        bindings: &Bindings,
    ) {
        let (clock_ms, mut expiry_ms) = (context.get_clock_ms(), None);
        write_staged_changes(context, index, stamp, |output| {
            expiry_ms = self.write_records(output, clock_ms, bindings)
        });
        expiry_ms.inspect(|&expiry_ms| watch_expiry(context, expiry_ms));
    }

    /// Panics unless the records equal those of `execution`, which has just run the operations again.
    pub fn check_records(
        &self,
        context: &Context,
        execution: &Execution,
        index: LogIndex,
        bindings: &Bindings,
    ) {
        // Only the deltas of an addition take effect. Its bounds depend on the stored value.
        let list_effects = |records: &[u8]| {
            Vec::from_iter(AccessRecord::iterate(records).map(|record| match record.kind {
                AccessKind::Add => {
                    let deltas = Term::iterate(record.body).map(|term| (term.field, term.delta));
                    format!("{:?} {:?}", record.key, Vec::from_iter(deltas))
                }
                _ => format!("{record:?}"),
            }))
        };
        let (mut records, mut expected_records) = (Vec::new(), Vec::new());
        self.write_records(&mut records, context.get_clock_ms(), bindings);
        iterate_writes(execution)
            .for_each(|access| access.write_record(&mut expected_records, Some(index)));
        if records != expected_records && !execution.has_large_update() {
            assert_eq!(list_effects(&records), list_effects(&expected_records));
        }
    }

    /// Iterates over the lifetimes and the records.
    #[inline]
    pub fn iterate_records(&self) -> impl Iterator<Item = (u64, AccessRecord<'_>)> {
        let mut input = &self.0[..];
        std::iter::from_fn(move || {
            Some((read_varint(&mut input)?, AccessRecord::read(&mut input)?))
        })
    }

    /// Starts to load the records.
    #[inline]
    pub fn prefetch_records(&self) {
        prefetch_value(&self.0[..]);
    }

    /// Appends the records for a commit at `clock_ms`. Returns the earliest expiry time of their rows.
    #[inline]
    fn write_records(
        &self,
        output: &mut Vec<u8>,
        clock_ms: u64,
        bindings: &Bindings,
    ) -> Option<u64> {
        let mut earliest_expiry_ms = None;
        for (lifetime_ms, record) in self.iterate_records() {
            if record.kind != AccessKind::Put {
                record.write(output);
                continue;
            }
            let stored = decode_row(record.body);
            let expiry_ms =
                if lifetime_ms > 0 { Some(clock_ms + lifetime_ms) } else { stored.expiry_ms };
            earliest_expiry_ms = expiry_ms.into_iter().chain(earliest_expiry_ms).min();
            let length_offset = output.len() + AccessRecord::BODY_LENGTH_OFFSET;
            AccessRecord::write_header(output, AccessKind::Put, record.key, record.body.len());
            let body_offset = output.len();
            StoredRow { expiry_ms, ..stored }.encode_bound(output, bindings);
            replace_varint(output, length_offset, (output.len() - body_offset) as u64);
        }
        earliest_expiry_ms
    }
}

#[inline]
fn iterate_writes<'a, 'input>(
    execution: &'a Execution<'input>,
) -> impl Iterator<Item = &'a Access<'input>> {
    execution.get_accesses().iter().filter(|access| access.is_write())
}
