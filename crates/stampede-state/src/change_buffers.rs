//! The queued changes of feeds, in one append-only buffer for each queue.
//!
//! A queued change is a metadata record whose group holds its sequence number. Most live for less than a second,
//! and are appended and deleted in order, which a buffer does without hashing or allocation. Any other record,
//! and a long backlog, stays in the store. A record never moves between the two, and copies may differ in where
//! they keep it. See `journal/cost-of-feeds.md`.

use std::ops::Range;

use smallvec::SmallVec;
use stampede_protocol::encoding::append_bytes;
use stampede_protocol::feed::CHANGE_GROUP_PREFIX;
use stampede_protocol::id::LogIndex;
use stampede_store::prefetch::{prefetch_all, prefetch_elements};
use stampede_store::{Key, Record};

/// The bits of a sequence number above these hold the id of its queue.
pub const QUEUE_ID_SHIFT: u32 = 56;
/// Bounds the copying when a buffer grows or is compacted, and its unused capacity.
const MAX_BUFFER_BYTES: usize = 512 << 10;
/// A buffer grows by this much or by an eighth, because its capacity counts toward the memory limit.
const MIN_GROWTH_BYTES: usize = 1 << 10;
/// The capacity that an empty buffer keeps. A server holds thousands.
const MAX_IDLE_BYTES: usize = 2 << 10;
const MAX_VALUE_BYTES: usize = 1 << 10;
/// The group and the version precede the value.
const GROUP_BYTES: usize = 16;
const HEADER_BYTES: usize = GROUP_BYTES + size_of::<LogIndex>();
const TYPICAL_RECORD_BYTES: usize = 128;

/// Returns the group of the queued change `sequence`.
#[inline(always)]
pub fn encode_change_group(sequence: u64) -> [u8; GROUP_BYTES] {
    (u128::from(sequence) << 64 | u128::from(u64::from_le_bytes(*CHANGE_GROUP_PREFIX)))
        .to_le_bytes()
}

/// Returns the sequence number of the metadata record `key`, if it is a queued change.
#[inline]
pub(crate) fn decode_change_key(key: Key) -> Option<u64> {
    let bytes = key.group.strip_prefix(CHANGE_GROUP_PREFIX)?.try_into().ok()?;
    key.sort_key.is_empty().then_some(u64::from_le_bytes(bytes))
}

/// Consecutive records of one queue.
#[derive(Default)]
struct ChangeBuffer {
    /// The sequence number of `ranges[0]`.
    first_sequence: u64,
    /// Where each record is in `bytes`. The range of a deleted one is empty. The last one is not deleted.
    ranges: Vec<Range<u32>>,
    bytes: Vec<u8>,
    /// The number of deleted records at the start of `ranges`.
    deleted_count: usize,
}

impl ChangeBuffer {
    #[inline(always)]
    fn get_sequences(&self) -> Range<u64> {
        self.first_sequence + self.deleted_count as u64
            ..self.first_sequence + self.ranges.len() as u64
    }

    #[inline(always)]
    fn find_record(&self, sequence: u64) -> Option<Record<'_>> {
        let range = self.ranges.get(sequence.checked_sub(self.first_sequence)? as usize)?;
        let (group, bytes) =
            self.bytes[range.start as usize..range.end as usize].split_at_checked(GROUP_BYTES)?;
        let (version, value) = bytes.split_first_chunk()?;
        Some(Record {
            key: Key { group, sort_key: &[] },
            version: LogIndex::from_le_bytes(*version),
            value,
        })
    }

    /// Drops the deleted records at both ends, the first ones once they take half of the buffer.
    fn reclaim_memory(&mut self) {
        while self.ranges.pop_if(|range| range.start == range.end).is_some() {}
        self.bytes.truncate(self.ranges.last().map_or(0, |range| range.end as usize));
        self.deleted_count = self.deleted_count.min(self.ranges.len());
        self.deleted_count += self.ranges[self.deleted_count..]
            .iter()
            .take_while(|range| range.start == range.end)
            .count();
        let start = self.ranges.get(self.deleted_count).map_or(0, |range| range.start);
        if 2 * start as usize >= self.bytes.len() {
            self.first_sequence += self.deleted_count as u64;
            self.ranges.drain(..std::mem::take(&mut self.deleted_count));
            self.bytes.drain(..start as usize);
            self.ranges
                .iter_mut()
                .for_each(|range| *range = range.start - start..range.end - start);
            if self.bytes.capacity() > MAX_IDLE_BYTES.max(4 * self.bytes.len()) {
                self.bytes.shrink_to(MAX_IDLE_BYTES.max(2 * self.bytes.len()));
                self.ranges.shrink_to(self.bytes.capacity() / TYPICAL_RECORD_BYTES);
            }
        }
    }
}

/// The buffers of one partition.
#[derive(Default)]
pub(crate) struct ChangeBuffers {
    buffers: SmallVec<[ChangeBuffer; 2]>,
}

impl ChangeBuffers {
    #[inline(always)]
    fn find_buffer_index(&self, sequence: u64) -> Option<usize> {
        self.buffers
            .iter()
            .position(|buffer| (buffer.first_sequence ^ sequence) >> QUEUE_ID_SHIFT == 0)
    }

    #[inline(always)]
    pub fn find_record(&self, sequence: u64) -> Option<Record<'_>> {
        self.buffers[self.find_buffer_index(sequence)?].find_record(sequence)
    }

    /// Adds the record `sequence` if it continues the buffer of its queue and fits. Returns whether it did.
    #[inline]
    pub fn try_append(&mut self, sequence: u64, version: LogIndex, value: &[u8]) -> bool {
        // The end of a buffer must be a sequence number of its queue too.
        if value.len() > MAX_VALUE_BYTES || sequence.trailing_ones() >= QUEUE_ID_SHIFT {
            return false;
        }
        let index = self.find_buffer_index(sequence).unwrap_or_else(|| {
            self.buffers.push(ChangeBuffer::default());
            self.buffers.len() - 1
        });
        let buffer = &mut self.buffers[index];
        let (start, end) = (buffer.bytes.len(), buffer.bytes.len() + HEADER_BYTES + value.len());
        if buffer.ranges.is_empty() {
            buffer.first_sequence = sequence;
        } else if sequence != buffer.get_sequences().end || end > MAX_BUFFER_BYTES {
            return false;
        }
        if end > buffer.bytes.capacity() {
            buffer.bytes.reserve_exact((end - start).max(MIN_GROWTH_BYTES).max(start / 8));
        }
        buffer.bytes.extend_from_slice(&encode_change_group(sequence));
        buffer.bytes.extend_from_slice(&version.to_le_bytes());
        append_bytes(&mut buffer.bytes, value);
        buffer.ranges.push(start as u32..end as u32);
        true
    }

    /// Deletes the records `sequences` of one queue, and passes each to `on_delete`. Returns their number.
    #[inline]
    pub fn delete_records(
        &mut self,
        sequences: Range<u64>,
        mut on_delete: impl FnMut(u64, Record),
    ) -> u64 {
        let Some(index) = self.find_buffer_index(sequences.start) else { return 0 };
        let (buffer, mut deleted_count) = (&mut self.buffers[index], 0);
        let held = buffer.get_sequences();
        for sequence in sequences.start.max(held.start)..sequences.end.min(held.end) {
            if let Some(record) = buffer.find_record(sequence) {
                on_delete(sequence, record);
                let range = &mut buffer.ranges[(sequence - buffer.first_sequence) as usize];
                (range.end, deleted_count) = (range.start, deleted_count + 1);
            }
        }
        buffer.reclaim_memory();
        deleted_count
    }

    /// Returns ranges that include the sequence numbers of all records.
    pub fn list_sequences(&self) -> Vec<Range<u64>> {
        self.buffers.iter().map(ChangeBuffer::get_sequences).collect()
    }

    pub fn iterate_records(&self) -> impl Iterator<Item = Record<'_>> {
        self.buffers.iter().flat_map(|buffer| {
            buffer.get_sequences().filter_map(|sequence| buffer.find_record(sequence))
        })
    }

    /// Returns the memory of the buffers that hold records.
    pub fn get_byte_count(&self) -> usize {
        let buffers = self.buffers.iter().filter(|buffer| !buffer.ranges.is_empty());
        buffers
            .map(|buffer| {
                buffer.bytes.capacity() + buffer.ranges.capacity() * size_of::<Range<u32>>()
            })
            .sum()
    }

    /// Starts to load the room for the next record of each queue.
    #[inline]
    pub fn prefetch_ends(&self) {
        for ChangeBuffer { ranges, bytes, .. } in &self.buffers {
            prefetch_elements(ranges, ranges.len(), 1);
            prefetch_elements(bytes, bytes.len(), TYPICAL_RECORD_BYTES);
        }
    }

    /// Starts to load the records `sequences`. Returns whether a buffer has them.
    pub fn prefetch_records(&self, sequences: Range<u64>) -> bool {
        let find_bytes = || {
            let buffer = &self.buffers[self.find_buffer_index(sequences.start)?];
            let [start, end] = [sequences.start, sequences.end]
                .map(|sequence| sequence.wrapping_sub(buffer.first_sequence) as usize);
            let ranges = buffer.ranges.get(start..end)?;
            Some(&buffer.bytes[ranges.first()?.start as usize..ranges.last()?.end as usize])
        };
        find_bytes().map(prefetch_all).is_some()
    }
}
