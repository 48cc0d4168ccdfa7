//! The queued changes of feeds, in append-only buffers.
//!
//! A queued change is a metadata record whose group holds its sequence number. Most live for less than a second,
//! and are appended and deleted in order, which a buffer does without hashing or allocation. Any other record
//! stays in the store. A record never moves between the two, and copies may differ in where
//! they keep it. See `journal/decisions/cost-of-feeds.md`.

use std::collections::VecDeque;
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
const MAX_BUFFER_BYTES: usize = 32 << 10;
/// A buffer grows by this much or by an eighth of its queue, because its capacity counts toward the memory limit.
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

    fn count_bytes(&self) -> usize {
        self.bytes.capacity() + self.ranges.capacity() * size_of::<Range<u32>>()
    }

    /// Like [`ChangeBuffers::delete_records`].
    #[inline]
    fn delete_records(
        &mut self,
        sequences: &Range<u64>,
        on_delete: &mut impl FnMut(u64, Record),
    ) -> u64 {
        let (held, mut deleted_count) = (self.get_sequences(), 0);
        for sequence in sequences.start.max(held.start)..sequences.end.min(held.end) {
            if let Some(record) = self.find_record(sequence) {
                on_delete(sequence, record);
                let range = &mut self.ranges[(sequence - self.first_sequence) as usize];
                (range.end, deleted_count) = (range.start, deleted_count + 1);
            }
        }
        self.reclaim_memory();
        deleted_count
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

/// The buffers of one queue, in the order of their sequence numbers.
#[derive(Default)]
struct QueueBuffers {
    /// It is empty only if there is no other.
    last: ChangeBuffer,
    /// None is empty.
    earlier: VecDeque<ChangeBuffer>,
    /// The memory of `earlier`.
    earlier_bytes: usize,
}

impl QueueBuffers {
    /// Returns the number of buffers in `earlier` that end before `sequence`.
    fn count_buffers_before(&self, sequence: u64) -> usize {
        self.earlier.partition_point(|buffer| buffer.get_sequences().end <= sequence)
    }

    /// Returns the only buffer that may have the record `sequence`.
    #[inline(always)]
    fn find_buffer(&self, sequence: u64) -> &ChangeBuffer {
        if sequence >= self.last.first_sequence {
            return &self.last;
        }
        self.earlier.get(self.count_buffers_before(sequence)).unwrap_or(&self.last)
    }

    /// Makes room in `last` for the record `sequence` of `byte_count` bytes.
    #[inline(never)]
    fn reserve_record(&mut self, sequence: u64, byte_count: usize) {
        if self.last.bytes.len() + byte_count > MAX_BUFFER_BYTES {
            self.earlier_bytes += self.last.count_bytes();
            self.earlier.push_back(std::mem::take(&mut self.last));
            self.last.first_sequence = sequence;
        }
        let length = self.last.bytes.len();
        let growth_bytes = MIN_GROWTH_BYTES.max((self.earlier_bytes + length) / 8);
        self.last.bytes.reserve_exact(growth_bytes.clamp(byte_count, MAX_BUFFER_BYTES - length));
    }

    #[inline(never)]
    fn delete_earlier_records(
        &mut self,
        sequences: &Range<u64>,
        on_delete: &mut impl FnMut(u64, Record),
    ) -> u64 {
        let (mut index, mut deleted_count) = (self.count_buffers_before(sequences.start), 0);
        while let Some(buffer) = self.earlier.get_mut(index)
            && buffer.first_sequence < sequences.end
        {
            self.earlier_bytes -= buffer.count_bytes();
            deleted_count += buffer.delete_records(sequences, on_delete);
            if buffer.ranges.is_empty() {
                self.earlier.remove(index);
            } else {
                self.earlier_bytes += buffer.count_bytes();
                index += 1;
            }
        }
        if let Some(buffer) = self.earlier.pop_back_if(|_| self.last.ranges.is_empty()) {
            self.earlier_bytes -= buffer.count_bytes();
            self.last = buffer;
        }
        if self.earlier.is_empty() {
            self.earlier = VecDeque::new();
        }
        deleted_count
    }
}

/// The buffers of one partition.
#[derive(Default)]
pub(crate) struct ChangeBuffers {
    queues: SmallVec<[QueueBuffers; 2]>,
}

impl ChangeBuffers {
    #[inline(always)]
    fn find_queue_index(&self, sequence: u64) -> Option<usize> {
        (self.queues.iter())
            .position(|queue| (queue.last.first_sequence ^ sequence) >> QUEUE_ID_SHIFT == 0)
    }

    #[inline(always)]
    fn find_buffer(&self, sequence: u64) -> Option<&ChangeBuffer> {
        Some(self.queues[self.find_queue_index(sequence)?].find_buffer(sequence))
    }

    #[inline(always)]
    pub fn find_record(&self, sequence: u64) -> Option<Record<'_>> {
        self.find_buffer(sequence)?.find_record(sequence)
    }

    /// Adds the record `sequence` if it continues the buffers of its queue and is small. Returns whether it did.
    #[inline]
    pub fn try_append(&mut self, sequence: u64, version: LogIndex, value: &[u8]) -> bool {
        // The end of a buffer must be a sequence number of its queue too.
        if value.len() > MAX_VALUE_BYTES || sequence.trailing_ones() >= QUEUE_ID_SHIFT {
            return false;
        }
        let index = self.find_queue_index(sequence).unwrap_or_else(|| {
            self.queues.push(QueueBuffers::default());
            self.queues.len() - 1
        });
        let (queue, byte_count) = (&mut self.queues[index], HEADER_BYTES + value.len());
        if queue.last.ranges.is_empty() {
            queue.last.first_sequence = sequence;
        } else if sequence != queue.last.get_sequences().end {
            return false;
        }
        if queue.last.bytes.len() + byte_count > queue.last.bytes.capacity() {
            queue.reserve_record(sequence, byte_count);
        }
        let buffer = &mut queue.last;
        let (start, end) = (buffer.bytes.len(), buffer.bytes.len() + byte_count);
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
        let Some(index) = self.find_queue_index(sequences.start) else { return 0 };
        let queue = &mut self.queues[index];
        let mut deleted_count = queue.last.delete_records(&sequences, &mut on_delete);
        if !queue.earlier.is_empty() {
            deleted_count += queue.delete_earlier_records(&sequences, &mut on_delete);
        }
        deleted_count
    }

    /// Returns ranges that include the sequence numbers of all records.
    pub fn list_sequences(&self) -> Vec<Range<u64>> {
        let get_sequences = |QueueBuffers { earlier, last, .. }: &QueueBuffers| {
            earlier.front().unwrap_or(last).get_sequences().start..last.get_sequences().end
        };
        self.queues.iter().map(get_sequences).collect()
    }

    pub fn iterate_records(&self) -> impl Iterator<Item = Record<'_>> {
        self.list_sequences()
            .into_iter()
            .flatten()
            .filter_map(|sequence| self.find_record(sequence))
    }

    /// Returns the memory of the buffers that hold records.
    pub fn get_byte_count(&self) -> usize {
        let queues = self.queues.iter().filter(|queue| !queue.last.ranges.is_empty());
        queues.map(|queue| queue.earlier_bytes + queue.last.count_bytes()).sum()
    }

    /// Starts to load the room for the next record of each queue.
    #[inline]
    pub fn prefetch_ends(&self) {
        for QueueBuffers { last: ChangeBuffer { ranges, bytes, .. }, .. } in &self.queues {
            prefetch_elements(ranges, ranges.len(), 1);
            prefetch_elements(bytes, bytes.len(), TYPICAL_RECORD_BYTES);
        }
    }

    /// Starts to load the first records of each short queue.
    #[inline]
    pub fn prefetch_starts(&self) {
        for QueueBuffers { last: ChangeBuffer { ranges, bytes, .. }, .. } in &self.queues {
            prefetch_elements(ranges, 0, ranges.len().min(1));
            prefetch_elements(bytes, 0, bytes.len().min(TYPICAL_RECORD_BYTES));
        }
    }

    /// Starts to load those of the records `sequences` that share a buffer with the first. Returns whether
    /// there is such a buffer.
    pub fn prefetch_records(&self, sequences: Range<u64>) -> bool {
        let find_bytes = || {
            let buffer = self.find_buffer(sequences.start)?;
            let [start, end] = [sequences.start, sequences.end.min(buffer.get_sequences().end)]
                .map(|sequence| sequence.wrapping_sub(buffer.first_sequence) as usize);
            let ranges = buffer.ranges.get(start..end)?;
            Some(&buffer.bytes[ranges.first()?.start as usize..ranges.last()?.end as usize])
        };
        find_bytes().map(prefetch_all).is_some()
    }
}
