//! Packs consecutive deletions of one transaction into the record of the last one.
//!
//! A record of its own would take more memory than a small row frees. After the last change, the
//! record has an [`EarlierDeletion`] for each other one, the newest first.

use smallvec::SmallVec;
use stampede_protocol::feed::QueuedChange;
use stampede_protocol::frame::{decode_next, encode};
use stampede_replication::PrimaryHandle;

use super::item::{ChangeRecord, QueuePoint, RowLocation};

/// The changes in one record, and so the records that a lookup probes. It is part of the disk format.
pub(super) const MAX_RUN_LENGTH: usize = 16;

/// The size of the next change, the group or nothing if it is that of the next change, and the sort key.
/// Its encoding is part of the disk format.
type EarlierDeletion<'a> = (u64, &'a [u8], &'a [u8]);

/// Deletions with consecutive sequence numbers that are yet to be stored.
#[derive(Default)]
pub(super) struct DeletionRun<'a>(SmallVec<[(QueuePoint, QueuedChange<'a>); 1]>);

impl<'a> DeletionRun<'a> {
    /// Returns whether the deletion that ends at `point` can join the run.
    pub fn can_append(&self, point: QueuePoint) -> bool {
        self.0.len() < MAX_RUN_LENGTH
            && self.0.last().is_none_or(|(last, _)| last.sequence.wrapping_add(1) == point.sequence)
    }

    pub fn append_deletion(&mut self, point: QueuePoint, deletion: QueuedChange<'a>) {
        self.0.push((point, deletion));
    }

    /// Moves the run, unless it is empty, to the open entry. `record` is a buffer.
    pub fn write_record(&mut self, primary: &mut PrimaryHandle, record: &mut ChangeRecord) {
        let Some((point, last)) = self.0.last() else { return };
        let location =
            if self.0.len() > 1 { RowLocation::DeletionRun } else { RowLocation::Change };
        record.set_change(*point, location, last);
        for ((point, change), (next_point, next)) in self.0.iter().zip(&self.0[1..]).rev() {
            let group = if change.group == next.group { &[] } else { change.group };
            let earlier: EarlierDeletion =
                (next_point.offset - point.offset, group, change.sort_key);
            encode(&mut record.value, &earlier);
        }
        primary.open_entry().write_mutation(record.to_mutation());
        record.clear_value();
        self.0.clear();
    }
}

/// Iterates over the changes of one record and their offsets, the newest first. `earlier_bytes`
/// follow `last` in the record.
pub(super) fn iterate_run<'a>(
    last: (u64, QueuedChange<'a>),
    mut earlier_bytes: &'a [u8],
) -> impl Iterator<Item = (u64, QueuedChange<'a>)> {
    std::iter::successors(Some(last), move |&(next_offset, next)| {
        let (next_bytes, group, sort_key): EarlierDeletion =
            decode_next(&mut earlier_bytes).ok()?;
        let group = if group.is_empty() { next.group } else { group };
        Some((next_offset.saturating_sub(next_bytes), QueuedChange { group, sort_key, ..next }))
    })
}

/// Returns whether `earlier_bytes`, from an untrusted source, are the earlier deletions of a run.
pub(super) fn is_valid_run(mut earlier_bytes: &[u8]) -> bool {
    let decode_deletion = |_| {
        decode_next::<EarlierDeletion>(&mut earlier_bytes).ok().map(|_| earlier_bytes.is_empty())
    };
    (1..MAX_RUN_LENGTH).map_while(decode_deletion).any(|is_last| is_last)
}
