//! The recent changes of one worker, in the order of their application.
//!
//! Changes are numbered. Each links to the previous one whose group has the same hash bucket, so trimming
//! the oldest segment needs no update of an index.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::time::Duration;

use stampede_protocol::encoding::append_bytes;
use stampede_protocol::id::{LogIndex, PartitionId};
use stampede_protocol::time::CommitTimestamp;
use stampede_store::prefetch::{prefetch_elements, prefetch_value};
use stampede_store::{GroupHash, Key};

use crate::history::busy_rows::BusyRows;
use crate::history::{CommitStamp, Effect, RowChange, decode_stored_row};

/// A segment is trimmed once the closed segments exceed this size, or it is this much older than the newest.
pub(super) const MAX_HISTORY_BYTES: usize = 8 << 20;
const MAX_HISTORY_AGE: Duration = Duration::from_secs(5);
/// A segment is closed at this many changes, or at this size.
const SEGMENT_LENGTH: u64 = 256;
const SEGMENT_BYTES: usize = 48 << 10;
/// A read visits only the changes of the last milliseconds, so a table that stays in the cache suffices.
const BUCKET_COUNT: usize = 2048;
/// What visiting one change adds to the work of a turn.
const WORK_BYTES_PER_CHANGE: usize = 32;
/// How far ahead of its end the open segment is prefetched.
const PREFETCH_DISTANCE_BYTES: usize = 512;

/// Numbers the changes of one worker in the order of their application.
pub(super) type ChangeNumber = u64;

/// How to undo a change.
#[derive(Clone, Copy)]
pub(super) enum Undo<'a> {
    /// The value of the replaced record, or nothing if there was none.
    Restore(&'a [u8]),
    /// The encoded terms.
    Subtract(&'a [u8]),
}

pub(super) struct RetainedChange<'a> {
    pub key: Key<'a>,
    pub number: ChangeNumber,
    pub timestamp: CommitTimestamp,
    pub previous_version: LogIndex,
    pub undo: Undo<'a>,
}

struct ChangeHeader {
    timestamp: CommitTimestamp,
    /// The highest timestamp of this change and all earlier ones.
    max_timestamp: CommitTimestamp,
    previous_version: LogIndex,
    /// The number of the previous change in the same bucket.
    previous_number: ChangeNumber,
    /// Where the group, the sort key and the bytes of the [`Undo`] start in [`Segment::bytes`].
    offset: u32,
    undo_length: u32,
    group_length: u16,
    sort_key_length: u16,
    partition: PartitionId,
    is_addition: bool,
}

#[derive(Default)]
struct Segment {
    headers: Vec<ChangeHeader>,
    bytes: Vec<u8>,
}

impl Segment {
    fn count_bytes(&self) -> usize {
        self.headers.capacity() * size_of::<ChangeHeader>() + self.bytes.capacity()
    }

    fn get_max_timestamp(&self) -> CommitTimestamp {
        self.headers.last().map(|header| header.max_timestamp).unwrap_or_default()
    }
}

/// The recent changes of the primaries of one worker.
pub struct RowHistory {
    open_segment: Segment,
    /// The number of a change is [`SEGMENT_LENGTH`] times that of its segment, plus its index there.
    open_segment_number: u64,
    max_timestamp: CommitTimestamp,
    /// The number of the newest change of each bucket.
    buckets: Box<[ChangeNumber; BUCKET_COUNT]>,
    /// The newest first.
    closed_segments: VecDeque<Segment>,
    closed_bytes: usize,
    floor: CommitTimestamp,
    visited_count: Cell<usize>,
    pub(super) busy_rows: RefCell<BusyRows>,
}

impl Default for RowHistory {
    fn default() -> Self {
        Self {
            open_segment: Segment::default(),
            open_segment_number: 1,
            max_timestamp: CommitTimestamp::ZERO,
            buckets: Box::new([0; _]),
            closed_segments: VecDeque::new(),
            closed_bytes: 0,
            floor: CommitTimestamp::ZERO,
            visited_count: Cell::new(0),
            busy_rows: RefCell::default(),
        }
    }
}

impl RowHistory {
    /// Retains `change`, which `partition` applies.
    #[inline(always)]
    pub fn record_change(
        &mut self,
        partition: PartitionId,
        stamp: CommitStamp,
        change: &RowChange,
    ) {
        let segment = &self.open_segment;
        if segment.headers.len() as u64 == SEGMENT_LENGTH || segment.bytes.len() >= SEGMENT_BYTES {
            self.close_segment();
        }
        let (Segment { headers, bytes }, key) = (&mut self.open_segment, change.key);
        let undo = match change.effect {
            Effect::Add(terms) => terms,
            _ => change.previous.map(|record| record.value).unwrap_or_default(),
        };
        let previous_version = (change.previous)
            .map_or(0, |record| decode_stored_row(record.value).version.unwrap_or(record.version));
        let number = self.open_segment_number * SEGMENT_LENGTH + headers.len() as u64;
        self.max_timestamp = self.max_timestamp.max(stamp.timestamp);
        let offset = bytes.len();
        headers.push(ChangeHeader {
            timestamp: stamp.timestamp,
            max_timestamp: self.max_timestamp,
            previous_version,
            previous_number: std::mem::replace(&mut self.buckets[to_bucket(change.hash)], number),
            offset: offset as u32,
            undo_length: undo.len() as u32,
            group_length: key.group.len() as u16,
            sort_key_length: key.sort_key.len() as u16,
            partition,
            is_addition: matches!(change.effect, Effect::Add(_)),
        });
        append_bytes(bytes, key.group);
        append_bytes(bytes, key.sort_key);
        append_bytes(bytes, undo);
        // A reused segment is no longer in the cache.
        prefetch_elements(headers, headers.len() + 2, 1);
        prefetch_elements(bytes, offset + PREFETCH_DISTANCE_BYTES, bytes.len() - offset);
    }

    /// Starts to load the bucket of the group with `hash`.
    #[inline]
    pub fn prefetch_bucket(&self, hash: GroupHash) {
        prefetch_value(&self.buckets[to_bucket(hash)]);
    }

    /// Returns and resets the work of the reads, which the budget of the turn is to be charged.
    #[inline]
    pub fn take_work_bytes(&self) -> usize {
        self.visited_count.take() * WORK_BYTES_PER_CHANGE
    }

    /// Returns the highest timestamp of a trimmed change.
    #[inline]
    pub fn get_floor(&self) -> CommitTimestamp {
        self.floor
    }

    /// Iterates over the changes of `group`, which has `hash`, the newest first. It ends once no earlier
    /// change is above `timestamp`.
    #[inline(always)]
    pub(super) fn iterate_changes<'a>(
        &'a self,
        partition: PartitionId,
        group: &[u8],
        hash: GroupHash,
        timestamp: CommitTimestamp,
    ) -> impl Iterator<Item = RetainedChange<'a>> {
        let mut next_number = self.buckets[to_bucket(hash)];
        std::iter::from_fn(move || {
            loop {
                let (header, bytes) = self.find_change(next_number)?;
                if header.max_timestamp <= timestamp {
                    return None;
                }
                let number = std::mem::replace(&mut next_number, header.previous_number);
                self.visited_count.update(|count| count + 1);
                let (own_group, bytes) = bytes.split_at(header.group_length.into());
                if header.partition != partition || own_group != group {
                    continue;
                }
                let (sort_key, bytes) = bytes.split_at(header.sort_key_length.into());
                let to_undo = if header.is_addition { Undo::Subtract } else { Undo::Restore };
                return Some(RetainedChange {
                    key: Key { group: own_group, sort_key },
                    number,
                    timestamp: header.timestamp,
                    previous_version: header.previous_version,
                    undo: to_undo(&bytes[..header.undo_length as usize]),
                });
            }
        })
    }

    /// Returns the number of the newest change.
    #[inline]
    pub(super) fn get_last_number(&self) -> ChangeNumber {
        self.open_segment_number * SEGMENT_LENGTH + self.open_segment.headers.len() as u64 - 1
    }

    /// Returns the bytes of the [`Undo`] of the change `number`, which is above the floor.
    pub(super) fn get_undo_bytes(&self, number: ChangeNumber) -> &[u8] {
        let (header, bytes) =
            self.find_change(number).expect("changes above the floor are retained");
        let key_length = usize::from(header.group_length) + usize::from(header.sort_key_length);
        &bytes[key_length..][..header.undo_length as usize]
    }

    /// Returns the header of the change `number` and its segment's bytes from its offset, unless it is trimmed.
    #[inline(always)]
    fn find_change(&self, number: ChangeNumber) -> Option<(&ChangeHeader, &[u8])> {
        let segment = match self.open_segment_number - number / SEGMENT_LENGTH {
            0 => &self.open_segment,
            age => self.closed_segments.get(age as usize - 1)?,
        };
        let header = &segment.headers[(number % SEGMENT_LENGTH) as usize];
        Some((header, &segment.bytes[header.offset as usize..]))
    }

    #[cfg(test)]
    pub(super) fn count_bytes(&self) -> usize {
        self.closed_segments.iter().chain([&self.open_segment]).map(Segment::count_bytes).sum()
    }

    #[cold]
    fn close_segment(&mut self) {
        self.closed_bytes += self.open_segment.count_bytes();
        self.closed_segments.push_front(std::mem::take(&mut self.open_segment));
        self.open_segment_number += 1;
        while let Some(mut segment) = self.closed_segments.pop_back_if(|segment| {
            self.closed_bytes > MAX_HISTORY_BYTES
                || segment.get_max_timestamp() + MAX_HISTORY_AGE < self.max_timestamp
        }) {
            self.closed_bytes -= segment.count_bytes();
            self.floor = segment.get_max_timestamp();
            segment.headers.clear();
            segment.bytes.clear();
            segment.bytes.shrink_to(2 * SEGMENT_BYTES);
            self.open_segment = segment;
        }
        let first_segment_number = self.open_segment_number - self.closed_segments.len() as u64;
        self.busy_rows.get_mut().trim_changes(first_segment_number * SEGMENT_LENGTH, self.floor);
    }
}

#[inline(always)]
fn to_bucket(hash: GroupHash) -> usize {
    hash.to_bits() as usize % BUCKET_COUNT
}
