//! The in-memory suffix of a partition's log, kept in its wire encoding.

use std::collections::VecDeque;

use stampede_protocol::id::{Epoch, LogIndex, LogPosition};
use stampede_store::prefetch::{prefetch_all, prefetch_elements, prefetch_value};

use super::entry::{Entry, EntryKind};

/// The capacity that the tail of an idle log keeps.
const MIN_TAIL_BYTES: usize = 4 << 10;
/// A shorter tail counts toward no budget, which keeps the accounts off the path of small writes.
const MIN_ACCOUNTED_TAIL_BYTES: usize = 16 << 10;

/// Consecutive entries of one epoch.
#[derive(Default)]
struct Segment {
    /// The index of the first entry, minus 1. It is above the last index of the previous segment if
    /// that entry skips indexes.
    previous_index: LogIndex,
    epoch: Epoch,
    /// The total size of all earlier entries, since the last reset.
    start_offset: u64,
    /// The entries, and after them the open entry of the log, if any.
    bytes: Vec<u8>,
    /// The end of each entry in `bytes`.
    ends: Vec<u32>,
}

impl Segment {
    /// Creates an empty segment that continues after `previous`.
    fn new(previous: LogPosition) -> Self {
        Self { previous_index: previous.index, epoch: previous.epoch, ..Self::default() }
    }

    #[inline]
    fn get_last_index(&self) -> LogIndex {
        self.previous_index + self.ends.len() as u64
    }

    /// Returns the size of the entries up to `index`.
    #[inline]
    fn get_end(&self, index: LogIndex) -> usize {
        let count = index.saturating_sub(self.previous_index) as usize;
        count.checked_sub(1).map_or(0, |last| self.ends[last] as usize)
    }

    /// Removes the entries up to `index`, whose size is `trimmed_bytes`, and keeps the capacity.
    #[inline]
    fn remove_prefix(&mut self, index: LogIndex, trimmed_bytes: usize) {
        let trimmed_count = (index - self.previous_index) as usize;
        let kept_count = self.ends.len() - trimmed_count;
        if kept_count > 0 {
            self.bytes.copy_within(trimmed_bytes.., 0);
        }
        self.bytes.truncate(self.bytes.len() - trimmed_bytes);
        for kept_index in 0..kept_count {
            self.ends[kept_index] = self.ends[kept_index + trimmed_count] - trimmed_bytes as u32;
        }
        self.ends.truncate(kept_count);
        self.previous_index = index;
        self.start_offset += trimmed_bytes as u64;
    }
}

/// Consecutive entries of one epoch, borrowed from the log.
#[derive(Clone, Copy)]
pub struct EntryRun<'a> {
    pub epoch: Epoch,
    pub first_index: LogIndex,
    pub last_index: LogIndex,
    pub bytes: &'a [u8],
}

impl<'a> EntryRun<'a> {
    /// Iterates over the index of each entry and its payload for the partition's state.
    #[inline]
    pub fn iterate_data(self) -> impl Iterator<Item = (LogIndex, &'a [u8])> {
        (self.first_index..).zip(Entry::iterate(self.bytes).map(Entry::get_data))
    }
}

/// The entries after `base`.
///
/// A log that its followers keep up with stays in one small buffer.
pub struct EntryBuffer {
    /// The last entry that was trimmed. It is committed.
    base: LogPosition,
    tail: Segment,
    is_entry_open: bool,
    /// Whether the sealed segments are stable, accounted for and unchanged since. They then cost a write nothing.
    pub(super) is_settled: bool,
    /// Whether the entries may be kept for seconds, for a member that has failed.
    pub(super) has_absent_member: bool,
    /// The size at which the tail is sealed.
    segment_bytes: u32,
    /// The segments before `tail`. Each holds an entry after `base`.
    sealed: VecDeque<Segment>,
}

impl EntryBuffer {
    /// Creates an empty log whose segments hold about `segment_bytes`.
    pub fn new(segment_bytes: usize) -> Self {
        Self {
            base: LogPosition::default(),
            tail: Segment::default(),
            is_entry_open: false,
            is_settled: false,
            has_absent_member: false,
            segment_bytes: segment_bytes as u32,
            sealed: VecDeque::new(),
        }
    }

    /// Removes all entries, and continues after `base`.
    pub fn reset_to(&mut self, base: LogPosition) {
        *self = Self { base, tail: Segment::new(base), ..Self::new(self.segment_bytes as usize) };
    }

    #[inline]
    pub fn get_base(&self) -> LogPosition {
        self.base
    }

    #[inline]
    pub fn get_last_index(&self) -> LogIndex {
        self.tail.get_last_index()
    }

    /// Returns the position of the entry `index`, from the base to the last entry.
    #[inline]
    pub fn get_position(&self, index: LogIndex) -> LogPosition {
        if index == self.base.index {
            return self.base;
        }
        LogPosition { epoch: self.find_segment(index).epoch, index }
    }

    /// Returns the epoch of the entry before the entry `index`, which may have skipped indexes, or else that
    /// of the base.
    pub fn get_epoch_before(&self, index: LogIndex) -> Epoch {
        let has_earlier_entry =
            |segment: &&Segment| segment.previous_index.max(self.base.index) + 1 < index;
        let segment = self.sealed.iter().chain([&self.tail]).rfind(has_earlier_entry);
        segment.map_or(self.base.epoch, |segment| segment.epoch)
    }

    pub fn get_last_position(&self) -> LogPosition {
        self.get_position(self.get_last_index())
    }

    /// Returns whether `position` is the base or an entry of this log.
    #[inline]
    pub fn has_position(&self, position: LogPosition) -> bool {
        (self.base.index..=self.get_last_index()).contains(&position.index)
            && self.get_position(position.index) == position
    }

    /// Returns the size of the retained entries after `index`.
    #[inline]
    pub fn count_bytes_after(&self, index: LogIndex) -> u64 {
        let index = index.clamp(self.base.index, self.get_last_index());
        let segment = self.find_segment(index + 1);
        let end_offset = self.tail.start_offset + self.tail.bytes.len() as u64;
        end_offset - segment.start_offset - segment.get_end(index) as u64
    }

    /// Returns whether [`Self::count_bytes_after`] is at least `byte_count`. It reads no offset of a
    /// shorter log, which saves a cache miss.
    #[inline]
    pub fn has_bytes_after(&self, index: LogIndex, byte_count: u64) -> bool {
        (!self.is_tail_after(index) || self.tail.bytes.len() as u64 >= byte_count)
            && self.count_bytes_after(index) >= byte_count
    }

    /// Returns the size of the last buffer, which may begin with trimmed entries.
    #[inline]
    pub fn get_tail_bytes(&self) -> usize {
        self.tail.bytes.len()
    }

    /// Returns whether the tail is due to be sealed for an absent member, or else to be accounted for.
    #[inline]
    pub fn is_tail_long(&self) -> bool {
        let max_bytes =
            if self.has_absent_member { MIN_TAIL_BYTES } else { MIN_ACCOUNTED_TAIL_BYTES };
        self.tail.bytes.len() >= max_bytes
    }

    /// Returns whether the tail holds all entries after `index`.
    #[inline]
    pub fn is_tail_after(&self, index: LogIndex) -> bool {
        self.tail.previous_index <= index
    }

    /// Returns whether the entries are in more than one buffer.
    #[inline]
    pub fn has_sealed_segments(&self) -> bool {
        !self.sealed.is_empty()
    }

    /// Returns all entries after `index` of a log that has no open entry. The tail holds them.
    #[inline]
    pub fn get_tail_after(&self, index: LogIndex) -> &[u8] {
        &self.tail.bytes[self.tail.get_end(index)..]
    }

    /// Returns the memory in sealed segments, which is zero unless a follower lags.
    #[inline]
    pub fn get_sealed_bytes(&self) -> u64 {
        self.sealed.front().map_or(0, |first| self.tail.start_offset - first.start_offset)
    }

    /// Returns the memory that counts toward the budget of the worker.
    #[inline]
    pub fn count_retained_bytes(&self) -> u64 {
        let tail_bytes =
            Some(self.tail.bytes.len()).filter(|&bytes| bytes >= MIN_ACCOUNTED_TAIL_BYTES);
        self.get_sealed_bytes() + tail_bytes.unwrap_or_default() as u64
    }

    /// Returns the highest index that must be trimmed for the sealed segments to fit `max_bytes`.
    pub fn find_excess_index(&self, max_bytes: u64) -> LogIndex {
        let is_excess =
            |segment: &Segment| self.tail.start_offset - segment.start_offset > max_bytes;
        let excess_count = self.sealed.partition_point(is_excess);
        excess_count.checked_sub(1).map_or(0, |last| self.sealed[last].get_last_index())
    }

    /// Returns entries after `previous_index`, at least one and at most up to `max_index`.
    #[inline]
    pub fn get_run(&self, previous_index: LogIndex, max_index: LogIndex) -> EntryRun<'_> {
        debug_assert!(self.base.index <= previous_index && previous_index < max_index);
        let segment = self.find_segment(previous_index + 1);
        let last_index = max_index.min(segment.get_last_index());
        let bytes = &segment.bytes[segment.get_end(previous_index)..segment.get_end(last_index)];
        let first_index = previous_index.max(segment.previous_index) + 1;
        EntryRun { epoch: segment.epoch, first_index, last_index, bytes }
    }

    /// Appends the entries at the start of `bytes` that hold only data, with one copy. Returns the rest.
    #[inline(always)]
    pub fn append_data_entries<'a>(&mut self, epoch: Epoch, bytes: &'a [u8]) -> &'a [u8] {
        self.prepare_tail(epoch);
        let start = self.tail.bytes.len();
        let mut end = start;
        for entry in Entry::iterate(bytes) {
            if !entry.is_data() || end >= self.segment_bytes as usize {
                break;
            }
            end += entry.0.len();
            self.tail.ends.push(end as u32);
        }
        let (appended, rest) = bytes.split_at(end - start);
        self.tail.bytes.extend_from_slice(appended);
        rest
    }

    /// Appends a complete entry.
    #[inline]
    pub fn append_entry(&mut self, epoch: Epoch, entry: Entry<'_>) {
        self.skip_to(entry.get_index(self.get_last_index()), epoch);
        self.prepare_tail(epoch);
        self.tail.bytes.extend_from_slice(entry.0);
        self.tail.ends.push(self.tail.bytes.len() as u32);
    }

    /// Appends the complete entries in `bytes`.
    pub fn append_entries(&mut self, epoch: Epoch, bytes: &[u8]) {
        Entry::iterate(bytes).for_each(|entry| self.append_entry(epoch, entry));
    }

    /// Gives the next entry, which belongs to `epoch` and must follow at once, at least `index`.
    #[inline]
    pub fn skip_to(&mut self, index: LogIndex, epoch: Epoch) {
        if index > self.get_last_index() + 1 {
            self.seal_tail(epoch);
            self.tail.previous_index = index - 1;
        }
    }

    /// Returns the buffer to append the payload of the open entry to. Opens one if none is open.
    #[inline]
    pub fn open_entry(&mut self, epoch: Epoch, kind: EntryKind) -> &mut Vec<u8> {
        if !self.is_entry_open {
            self.prepare_tail(epoch);
            Entry::write_header(&mut self.tail.bytes, kind);
            self.is_entry_open = true;
        }
        &mut self.tail.bytes
    }

    #[inline]
    pub fn is_entry_open(&self) -> bool {
        self.is_entry_open
    }

    /// Makes the open entry, if any, the last entry.
    #[inline]
    pub fn finish_entry(&mut self) {
        if std::mem::take(&mut self.is_entry_open) {
            let start = self.tail.get_end(self.get_last_index());
            Entry::write_length(&mut self.tail.bytes[start..]);
            self.tail.ends.push(self.tail.bytes.len() as u32);
        }
    }

    /// Removes the entries after `index`, which is not below the base.
    pub fn truncate_after(&mut self, index: LogIndex) {
        self.is_settled = false;
        while index < self.tail.previous_index {
            self.tail = self.sealed.pop_back().unwrap_or_else(|| Segment::new(self.base));
        }
        self.tail.bytes.truncate(self.tail.get_end(index));
        self.tail.ends.truncate((index - self.tail.previous_index) as usize);
    }

    /// Forgets the entries up to `index`. No entry is open.
    #[inline]
    pub fn trim_entries(&mut self, index: LogIndex) {
        if index <= self.base.index {
            return;
        }
        (self.base, self.is_settled) = (self.get_position(index), false);
        while self.sealed.pop_front_if(|segment| segment.get_last_index() <= index).is_some() {}
        let tail = &mut self.tail;
        let trimmed_bytes = if index == tail.get_last_index() {
            tail.bytes.len()
        } else {
            tail.get_end(index.max(tail.previous_index))
        };
        if trimmed_bytes > 0 && trimmed_bytes * 2 >= tail.bytes.len() {
            tail.remove_prefix(index, trimmed_bytes);
            tail.bytes.shrink_to(2 * self.segment_bytes as usize);
        }
    }

    /// Copies the entries up to `index` into a sealed segment of their exact size, if they are most of the
    /// tail. The tail then stays as small as if they were trimmed. No entry is open.
    #[cold]
    pub fn seal_prefix(&mut self, index: LogIndex) {
        let tail = &mut self.tail;
        let byte_count = tail.get_end(index);
        if index > self.base.index && byte_count * 2 > tail.bytes.len() {
            let bytes = tail.bytes[..byte_count].to_vec();
            let ends = tail.ends[..(index - tail.previous_index) as usize].to_vec();
            self.sealed.push_back(Segment { bytes, ends, ..*tail });
            tail.remove_prefix(index, byte_count);
            self.is_settled = false;
        }
    }

    /// Frees the room that a past burst has left in the tail. A server holds thousands of logs.
    pub fn release_spare_capacity(&mut self) {
        let kept_bytes = MIN_TAIL_BYTES.max(2 * self.tail.bytes.len());
        if self.tail.bytes.capacity() >= 4 * kept_bytes {
            self.tail.bytes.shrink_to(kept_bytes);
            self.tail.ends.shrink_to(kept_bytes / 64);
        }
    }

    /// Starts to load the room for an entry of `added_bytes`.
    #[inline]
    pub fn prefetch_tail(&self, added_bytes: usize) {
        prefetch_elements(&self.tail.ends, self.tail.ends.len().saturating_sub(1), 2);
        prefetch_elements(&self.tail.bytes, self.tail.bytes.len(), added_bytes);
    }

    /// Starts to load the last few small entries.
    #[inline]
    pub fn prefetch_last_entries(&self) {
        const ENTRY_COUNT: usize = 4;
        const BYTE_COUNT: usize = 128;
        let Segment { ends, bytes, .. } = &self.tail;
        prefetch_value(&ends[ends.len().saturating_sub(ENTRY_COUNT)..]);
        prefetch_value(&bytes[bytes.len().saturating_sub(BYTE_COUNT)..]);
    }

    /// Starts to load the entries of a short log.
    pub fn prefetch_entries(&self) {
        prefetch_value(&self.tail.ends[..]);
        prefetch_all(&self.tail.bytes);
    }

    #[inline]
    fn prepare_tail(&mut self, epoch: Epoch) {
        if self.tail.epoch != epoch || self.tail.bytes.len() >= self.segment_bytes as usize {
            self.seal_tail(epoch);
        }
    }

    #[cold]
    fn seal_tail(&mut self, epoch: Epoch) {
        self.is_settled = false;
        let next = Segment {
            previous_index: self.tail.get_last_index(),
            epoch,
            start_offset: self.tail.start_offset + self.tail.bytes.len() as u64,
            ..Segment::default()
        };
        let mut segment = std::mem::replace(&mut self.tail, next);
        if !segment.ends.is_empty() && segment.get_last_index() > self.base.index {
            segment.bytes.shrink_to_fit();
            self.sealed.push_back(segment);
        }
    }

    /// Returns the segment that holds `index`, which is after the base, or else the next entry.
    #[inline]
    fn find_segment(&self, index: LogIndex) -> &Segment {
        if index > self.tail.previous_index {
            return &self.tail;
        }
        let earlier_count = self.sealed.partition_point(|segment| segment.get_last_index() < index);
        self.sealed.get(earlier_count).unwrap_or(&self.tail)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn matches_a_vector_under_appends_skips_truncations_and_trims() {
        let mut rng = SmallRng::seed_from_u64(1);
        let mut log = EntryBuffer::new(64);
        // The base and the retained entries.
        let mut model = vec![(LogPosition::default(), Vec::new())];
        let mut epoch = Epoch(1);
        for _ in 0..3000 {
            let offset = rng.random_range(0..model.len());
            match rng.random_range(0..20) {
                0 => {
                    log.truncate_after(model[offset].0.index);
                    model.truncate(offset + 1);
                    epoch = epoch.to_next();
                }
                1 | 2 => {
                    log.trim_entries(model[offset].0.index);
                    model.drain(..offset);
                }
                19 => log.seal_prefix(model[offset].0.index),
                action => {
                    let index = log.get_last_index() + if action < 5 { 1000 } else { 1 };
                    let payload = vec![rng.random::<u8>(); rng.random_range(0..40)];
                    log.skip_to(index, epoch);
                    log.open_entry(epoch, EntryKind::Data).extend(&payload);
                    log.finish_entry();
                    model.push((LogPosition { epoch, index }, payload));
                }
            }
            assert_eq!(log.get_base(), model[0].0);
            assert_eq!(log.get_last_position(), model[model.len() - 1].0);
            let mut byte_count = 0;
            for pair in model.windows(2).rev() {
                let (previous_index, (position, payload)) = (pair[0].0.index, &pair[1]);
                let run = log.get_run(previous_index, position.index);
                assert_eq!((run.epoch, &run.bytes[5..]), (position.epoch, &payload[..]));
                assert!(log.has_position(*position));
                byte_count += run.bytes.len() as u64;
                assert_eq!(log.count_bytes_after(previous_index), byte_count);
            }
        }
    }
}
