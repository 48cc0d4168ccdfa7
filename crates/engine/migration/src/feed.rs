//! Reads the queued changes of directory formats 4 and 5, which have no timestamps.
//!
//! Each has its own sequence number. Its record is the end offset, the row's location and the
//! [`QueuedChange`]. Consecutive deletions share the record of the last one.

use serde::Deserialize;
use stampede_protocol::feed::{ChangePosition, QueuedChange};
use stampede_protocol::frame::decode_next;
use stampede_protocol::id::LogIndex;
use stampede_protocol::operation::validate_row;
use stampede_state::PartitionState;

/// The changes in one record.
const MAX_RUN_LENGTH: usize = 16;

/// Where the row of a change is.
#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
enum RowLocation {
    /// In the change, if it has one.
    Change,
    /// In the table, or in a later change.
    Table,
    /// In the change, to which a later entry has moved it. The change is that of the entry with this index.
    Moved(LogIndex),
    /// In the change, which a restore has queued. Its position has this sequence number.
    Restored(u64),
    /// Nowhere: an [`EarlierDeletion`] follows for each other change of the record, the newest first.
    DeletionRun,
}

/// The size of the next change, the group or nothing if it is that of the next change, and the sort key.
type EarlierDeletion<'a> = (u64, &'a [u8], &'a [u8]);

/// One queued change.
pub struct OldChange<'a> {
    /// The size of its queue up to its end.
    pub end_offset: u64,
    /// Its position, whose index is that of the entry that has applied it.
    pub position: ChangePosition,
    /// The change.
    pub change: QueuedChange<'a>,
}

/// Returns the change `sequence`, if an old record holds it.
pub fn find_change(state: &PartitionState, sequence: u64) -> Option<OldChange<'_>> {
    let (distance, record) = (0..MAX_RUN_LENGTH).find_map(|distance| {
        Some((distance, state.find_change(sequence.checked_add(distance as u64)?)?))
    })?;
    let mut input = record.value;
    let (mut offset, location, mut change): (u64, _, QueuedChange) =
        decode_next(&mut input).ok()?;
    for _ in 0..distance {
        let (next_bytes, group, sort_key): EarlierDeletion = decode_next(&mut input).ok()?;
        change.group = if group.is_empty() { change.group } else { group };
        (offset, change.sort_key) = (offset.saturating_sub(next_bytes), sort_key);
    }
    let position = match location {
        RowLocation::Moved(index) => ChangePosition { index, sequence },
        RowLocation::Restored(sequence) => ChangePosition { index: record.version, sequence },
        _ => ChangePosition { index: record.version, sequence },
    };
    Some(OldChange { end_offset: offset, position, change })
}

/// Returns whether `value`, from an untrusted source, is that of a record.
pub fn is_valid_value(mut value: &[u8]) -> bool {
    let Ok((_, location, change)) = decode_next::<(u64, RowLocation, QueuedChange)>(&mut value)
    else {
        return false;
    };
    if location == RowLocation::DeletionRun {
        (1..MAX_RUN_LENGTH).for_each(|_| _ = decode_next::<EarlierDeletion>(&mut value));
    }
    value.is_empty() && change.row.is_none_or(|row| validate_row(row).is_ok())
}
