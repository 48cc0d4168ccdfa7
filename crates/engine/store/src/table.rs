//! The hash table of groups: extendible hashing over small segments with ordered linear probing.
//!
//! The leading bits of a hash select a segment, and the following bits are the group's tag, which
//! its slot holds. Slots are sorted by hash and group, with gaps, so the whole table has one order
//! that no resize disturbs. A resize touches one segment, whatever the size of the table.
//!
//! A slot also holds the *class* of its group, a short hash of the group's table name. A pass over one
//! table skips the other classes without loading their blocks (`journal/decisions/table-scans.md`).

use std::cmp::Ordering;

use smallvec::{SmallVec, smallvec};

use crate::block::{Block, CLASS_BITS, TAG_BITS};
use crate::bytes::{Hasher, is_equal};
use crate::prefetch::prefetch;

const MIN_SLOT_COUNT: usize = 8;
/// A segment of this size is split instead of enlarged.
const MAX_SLOT_COUNT: usize = 1024;
/// Bounds the directory if many hashes collide. Deeper segments grow without splitting.
const MAX_DEPTH: u8 = 24;
const MAX_LOAD_PERCENT: usize = 80;
/// A resize chooses the smallest size with at most this load.
const RESIZED_LOAD_PERCENT: usize = 72;
const MIN_LOAD_PERCENT: usize = 12;
/// How many slots ahead a pass over a segment prefetches.
const PREFETCH_DISTANCE: usize = 16;
/// A pass over some classes stops at least at every so many slots, which bounds each of its steps.
const MAX_SKIPPED_SLOT_COUNT: usize = 64;

/// Where a group is, or where it would be inserted.
#[derive(Clone, Copy)]
pub(crate) struct Location {
    segment_index: usize,
    slot_index: usize,
}

#[derive(Default)]
struct Segment {
    /// Each block is at or after its home slot, with no empty slot in between. Probing does not
    /// wrap around: the slots after the home slots take the overflow.
    slots: Box<[Option<Block>]>,
    group_count: u32,
    /// The number of slots after the home slots.
    overflow_count: u16,
    /// The number of leading hash bits that all groups of the segment share.
    depth: u8,
}

pub(crate) struct Table {
    /// Indexed by the leading `depth` bits of a hash. A shallower segment is stored at the first
    /// index that it covers; the other entries are empty and give only its depth.
    directory: SmallVec<[Segment; 1]>,
    depth: u8,
    /// [`Self::release_groups`] continues in this segment.
    release_index: u32,
    hasher: Hasher,
}

impl Table {
    pub(crate) fn new(hasher: Hasher) -> Self {
        Self { directory: smallvec![Segment::default()], depth: 0, release_index: 0, hasher }
    }

    #[inline(always)]
    pub(crate) fn hash_group(&self, group: &[u8]) -> u64 {
        self.hasher.hash_bytes(group)
    }

    pub(crate) fn get_hasher(&self) -> Hasher {
        self.hasher
    }

    #[inline(always)]
    fn find_segment(&self, hash: u64) -> usize {
        if self.depth == 0 {
            return 0;
        }
        let index = (hash >> (u64::BITS - u32::from(self.depth))) as usize;
        let ignored_bits = self.depth - self.directory[index].depth;
        index >> ignored_bits << ignored_bits
    }

    /// Returns the location of `group`, or else the location at which to insert it.
    #[inline(always)]
    pub(crate) fn find_group(&self, hash: u64, group: &[u8]) -> Result<Location, Location> {
        let segment_index = self.find_segment(hash);
        let segment = &self.directory[segment_index];
        let tag = segment.compute_tag(hash);
        let location = Location { segment_index, slot_index: segment.find_tag(tag) };
        match segment.get_block_with_tag(location.slot_index, tag) {
            None => Err(location),
            Some(block) if is_equal(block.get_group(), group) => Ok(location),
            Some(_) => self.resolve_collision(location, hash, group),
        }
    }

    /// Continues [`Self::find_group`] among several groups with one tag, from the first of them.
    #[cold]
    fn resolve_collision(
        &self,
        mut location: Location,
        hash: u64,
        group: &[u8],
    ) -> Result<Location, Location> {
        let segment = &self.directory[location.segment_index];
        while let Some(block) =
            segment.get_block_with_tag(location.slot_index, segment.compute_tag(hash))
        {
            match (self.hash_group(block.get_group()), block.get_group()).cmp(&(hash, group)) {
                Ordering::Less => location.slot_index += 1,
                Ordering::Equal => return Ok(location),
                Ordering::Greater => break,
            }
        }
        Err(location)
    }

    /// Returns the block at a location that [`Self::find_group`] found.
    #[inline(always)]
    pub(crate) fn get_block(&self, location: Location) -> &Block {
        let slot = &self.directory[location.segment_index].slots[location.slot_index];
        slot.as_ref().expect("the location is occupied")
    }

    #[inline(always)]
    pub(crate) fn get_block_mut(&mut self, location: Location) -> &mut Block {
        let slot = &mut self.directory[location.segment_index].slots[location.slot_index];
        slot.as_mut().expect("the location is occupied")
    }

    /// Inserts a group at the location that [`Self::find_group`] proposed.
    #[inline(always)]
    pub(crate) fn insert_group(&mut self, location: Location, hash: u64, mut block: Block) {
        block.set_class(self.compute_class(block.get_group()));
        let segment = &mut self.directory[location.segment_index];
        block.set_tag(segment.compute_tag(hash));
        segment.insert_block(location.slot_index, block);
        if segment.group_count as usize * 100 > segment.get_home_count() * MAX_LOAD_PERCENT {
            if segment.slots.len() < MAX_SLOT_COUNT || segment.depth == MAX_DEPTH {
                segment.resize();
            } else {
                self.split_segment(location.segment_index);
            }
        }
    }

    #[inline(always)]
    pub(crate) fn remove_group(&mut self, location: Location) {
        let segment = &mut self.directory[location.segment_index];
        segment.remove_block(location.slot_index);
        if segment.slots.len() > 8 * MIN_SLOT_COUNT
            && segment.group_count as usize * 100 < segment.get_home_count() * MIN_LOAD_PERCENT
        {
            segment.resize();
        }
    }

    #[cold]
    fn split_segment(&mut self, mut segment_index: usize) {
        if self.directory[segment_index].depth == self.depth {
            self.double_directory();
            segment_index *= 2;
        }
        let segment = std::mem::take(&mut self.directory[segment_index]);
        let depth = segment.depth + 1;
        let half_length = 1 << (self.depth - depth);
        self.directory[segment_index..][..2 * half_length].fill_with(|| Segment::new(depth));

        let mut blocks: Vec<Block> = segment.slots.into_iter().flatten().collect();
        let lower_count = blocks.partition_point(|block| block.get_tag() < 1 << (TAG_BITS - 1));
        // The tags move down by one bit of the hash, which only the blocks can supply.
        for index in 0..blocks.len() {
            if let Some(later_block) = blocks.get(index + PREFETCH_DISTANCE) {
                later_block.prefetch_header();
            }
            let hash = self.hash_group(blocks[index].get_group());
            blocks[index].set_tag(self.directory[segment_index].compute_tag(hash));
        }
        let upper_count = blocks.len() - lower_count;
        let mut blocks = blocks.into_iter();
        self.directory[segment_index].fill(lower_count, blocks.by_ref().take(lower_count));
        self.directory[segment_index + half_length].fill(upper_count, blocks);
    }

    fn double_directory(&mut self) {
        let mut doubled = SmallVec::with_capacity(2 * self.directory.len());
        for segment in self.directory.drain(..) {
            let placeholder = Segment::new(segment.depth);
            doubled.extend([segment, placeholder]);
        }
        self.directory = doubled;
        self.depth += 1;
    }

    /// Returns the class of `group`, whose first byte is the length of its table name.
    #[inline(always)]
    pub(crate) fn compute_class(&self, group: &[u8]) -> u32 {
        let name = group.first().and_then(|&length| group.get(..=usize::from(length)));
        (self.hash_group(name.unwrap_or_default()) >> (u64::BITS - CLASS_BITS)) as u32
    }

    /// Iterates over the slots of each segment, from the first group that is not before `(hash, group)`.
    fn iterate_slots<'a>(
        &'a self,
        hash: u64,
        group: &[u8],
    ) -> impl Iterator<Item = &'a [Option<Block>]> + use<'a> {
        let (Ok(start) | Err(start)) = self.find_group(hash, group);
        let first_slots = &self.directory[start.segment_index].slots[start.slot_index..];
        let later_slots = self.directory[start.segment_index + 1..].iter().map(|next| &*next.slots);
        std::iter::once(first_slots).chain(later_slots)
    }

    /// Like [`Self::iterate_from`], but omits most groups whose class has no bit in `class_mask`.
    pub(crate) fn iterate_classes<'a>(
        &'a self,
        hash: u64,
        group: &[u8],
        class_mask: u32,
    ) -> impl Iterator<Item = &'a Block> + use<'a> {
        self.iterate_slots(hash, group).flat_map(move |slots| {
            let select_block = |(slot, count): (&'a Option<Block>, usize)| {
                let is_due = count.is_multiple_of(MAX_SKIPPED_SLOT_COUNT);
                // An empty slot takes no branch of its own, which would be unpredictable.
                let class_bit =
                    u32::from(slot.is_some()) << slot.as_ref().map_or(0, Block::get_class);
                if class_mask & class_bit != 0 || is_due { slot.as_ref() } else { None }
            };
            let blocks: Vec<_> = slots.iter().zip(1..).filter_map(select_block).collect();
            blocks.iter().take(PREFETCH_DISTANCE).for_each(|block| block.prefetch_header());
            (0..blocks.len()).map(move |index| {
                blocks.get(index + PREFETCH_DISTANCE).inspect(|block| block.prefetch());
                blocks[index]
            })
        })
    }

    /// Iterates over the groups in order, from the first that is not before `(hash, group)`.
    pub(crate) fn iterate_from<'a>(
        &'a self,
        hash: u64,
        group: &[u8],
    ) -> impl Iterator<Item = &'a Block> + use<'a> {
        self.iterate_slots(hash, group).flat_map(|slots| {
            slots.iter().enumerate().filter_map(|(index, slot)| {
                if let Some(Some(later_block)) = slots.get(index + PREFETCH_DISTANCE) {
                    later_block.prefetch();
                }
                slot.as_ref()
            })
        })
    }

    /// Calls `visitor` on the groups of [`Self::iterate_from`] until it returns a value. It must not
    /// change the group, the tag or the class of a block.
    pub(crate) fn visit_groups_mut<T>(
        &mut self,
        hash: u64,
        group: &[u8],
        mut visitor: impl FnMut(&mut Block) -> Option<T>,
    ) -> Option<T> {
        let (Ok(mut start) | Err(mut start)) = self.find_group(hash, group);
        self.directory[start.segment_index..].iter_mut().find_map(|Segment { slots, .. }| {
            (std::mem::take(&mut start.slot_index)..slots.len()).find_map(|index| {
                if let Some(Some(later_block)) = slots.get(index + PREFETCH_DISTANCE) {
                    later_block.prefetch_header();
                }
                slots[index].as_mut().and_then(&mut visitor)
            })
        })
    }

    /// Offers groups to `release` until it returns `false`, and drops those for which it returns
    /// `true`. The next call continues in the segment where this one ends.
    pub(crate) fn release_groups(&mut self, mut release: impl FnMut(&mut Block) -> bool) {
        for _ in 0..self.directory.len() {
            let segment = &mut self.directory[self.release_index as usize];
            // Removing the last block of a segment breaks no probe sequence.
            for index in (0..segment.slots.len()).rev() {
                if let Some(Some(block)) = segment.slots.get(index.wrapping_sub(PREFETCH_DISTANCE))
                {
                    block.prefetch_header();
                }
                let Some(block) = &mut segment.slots[index] else { continue };
                if !release(block) {
                    return;
                }
                segment.slots[index] = None;
                segment.group_count -= 1;
            }
            *segment = Segment::new(segment.depth);
            self.release_index = (self.release_index + 1) % self.directory.len() as u32;
        }
    }

    #[inline]
    pub(crate) fn prefetch_directory(&self, hash: u64) {
        if self.depth > 0 {
            let index = (hash >> (u64::BITS - u32::from(self.depth))) as usize;
            crate::prefetch::prefetch_value(&self.directory[index]);
        }
    }

    #[inline]
    pub(crate) fn prefetch_slots(&self, hash: u64) {
        let segment = &self.directory[self.find_segment(hash)];
        let home_slot =
            segment.slots.as_ptr().wrapping_add(segment.compute_home(segment.compute_tag(hash)));
        prefetch(home_slot);
        prefetch(home_slot.wrapping_add(5));
    }

    /// Returns the first block with the tag of `hash`, without reading it.
    #[inline(always)]
    pub(crate) fn find_probable_block(&self, hash: u64) -> Option<&Block> {
        let segment = &self.directory[self.find_segment(hash)];
        let tag = segment.compute_tag(hash);
        segment.get_block_with_tag(segment.find_tag(tag), tag)
    }
}

impl Segment {
    fn new(depth: u8) -> Self {
        Self { depth, ..Self::default() }
    }

    #[inline(always)]
    fn get_home_count(&self) -> usize {
        self.slots.len() - usize::from(self.overflow_count)
    }

    #[inline(always)]
    fn compute_tag(&self, hash: u64) -> u32 {
        (hash << self.depth >> (u64::BITS - TAG_BITS)) as u32
    }

    #[inline(always)]
    fn compute_home(&self, tag: u32) -> usize {
        (tag as usize * self.get_home_count()) >> TAG_BITS
    }

    /// Returns the index of the first slot of the probe sequence that holds no smaller tag.
    #[inline(always)]
    fn find_tag(&self, tag: u32) -> usize {
        let mut index = self.compute_home(tag);
        while matches!(self.slots.get(index), Some(Some(block)) if block.get_tag() < tag) {
            index += 1;
        }
        index
    }

    #[inline(always)]
    fn get_block_with_tag(&self, index: usize, tag: u32) -> Option<&Block> {
        self.slots.get(index)?.as_ref().filter(|block| block.get_tag() == tag)
    }

    /// Puts `block` at `index`, and moves the blocks up to the next empty slot one slot further.
    #[inline]
    fn insert_block(&mut self, index: usize, block: Block) {
        self.group_count += 1;
        let mut displaced = Some(block);
        for slot in &mut self.slots[index..] {
            std::mem::swap(slot, &mut displaced);
            if displaced.is_none() {
                return;
            }
        }
        self.append_overflow_slots(displaced);
    }

    #[cold]
    fn append_overflow_slots(&mut self, first_slot: Option<Block>) {
        let mut slots = std::mem::take(&mut self.slots).into_vec();
        slots.reserve_exact(MIN_SLOT_COUNT);
        slots.push(first_slot);
        slots.resize_with(slots.len() + MIN_SLOT_COUNT - 1, || None);
        self.slots = slots.into();
        self.overflow_count += MIN_SLOT_COUNT as u16;
    }

    /// Drops the block at `index`, and moves the displaced blocks after it one slot back.
    #[inline]
    fn remove_block(&mut self, mut index: usize) {
        self.group_count -= 1;
        self.slots[index] = None;
        while let Some(Some(block)) = self.slots.get(index + 1)
            && self.compute_home(block.get_tag()) <= index
        {
            self.slots.swap(index, index + 1);
            index += 1;
        }
    }

    #[cold]
    fn resize(&mut self) {
        let blocks = std::mem::take(&mut self.slots).into_iter().flatten();
        self.fill(self.group_count as usize, blocks);
    }

    /// Replaces the content by `group_count` sorted and tagged `blocks`.
    fn fill(&mut self, group_count: usize, blocks: impl Iterator<Item = Block>) {
        // Sizes are 2 or 3 times a power of two, which allocators serve without waste.
        let needed_count = (group_count * 100).div_ceil(RESIZED_LOAD_PERCENT).max(MIN_SLOT_COUNT);
        let power_of_two = needed_count.next_power_of_two();
        let slot_count =
            if needed_count <= power_of_two / 4 * 3 { power_of_two / 4 * 3 } else { power_of_two };
        self.slots = std::iter::repeat_with(|| None).take(slot_count).collect();
        self.overflow_count = (slot_count / 16).min(16) as u16;
        self.group_count = 0;
        let mut next_index = 0;
        for block in blocks {
            let index = self.compute_home(block.get_tag()).max(next_index);
            self.insert_block(index, block);
            next_index = index + 1;
        }
    }
}
