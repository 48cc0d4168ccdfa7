//! [`Block`], the owning pointer from which records, tree nodes and hash slots are made.
#![allow(unsafe_code)]

use std::num::NonZero;
use std::ops::Range;
use std::ptr::{self, NonNull};
use std::slice;

use crate::heap::{self, ALIGNMENT};
use crate::record::{Key, Record};

/// The widths of the tag and the table class that a [`Block`] carries above its address.
pub(crate) const TAG_BITS: u32 = 15;
pub(crate) const CLASS_BITS: u32 = 4;
const TAG_SHIFT: u32 = usize::BITS - TAG_BITS;
/// A 48-bit address without its alignment bits.
const ADDRESS_BITS: u32 = TAG_SHIFT - CLASS_BITS;
const ADDRESS_MASK: usize = (1 << ADDRESS_BITS) - 1;
/// The number of cache lines that [`Block::prefetch`] loads: a typical row or leaf.
const PREFETCH_LINE_COUNT: usize = 5;

/// One word that owns an allocation with a record and child blocks, and holds a small tag.
///
/// The allocation is `[Header][version][group][sort key][value][padding][children: Option<Block>]`.
/// All but the padding is initialized, and matches the header.
#[repr(transparent)]
pub(crate) struct Block(NonNull<u8>);

// SAFETY: a block owns its allocation exclusively, and any thread may free it.
unsafe impl Send for Block {}
// SAFETY: a shared reference to a block permits only reads.
unsafe impl Sync for Block {}

/// The lengths of the parts of a block, in bit fields.
#[derive(Clone, Copy)]
#[repr(transparent)]
struct Header(u64);

impl Header {
    /// Each field is a shift and a width.
    const GROUP_LENGTH: (u32, u32) = (0, 15);
    const IS_MARKED: (u32, u32) = (15, 1);
    const SORT_KEY_LENGTH: (u32, u32) = (16, 15);
    const IS_VERSION_WIDE: (u32, u32) = (31, 1);
    /// The offset at which the value ends.
    const END_OFFSET: (u32, u32) = (32, 26);
    const CHILD_COUNT: (u32, u32) = (58, 6);

    #[inline(always)]
    fn new(key: Key, version: u64, value_parts: &[&[u8]], child_count: usize) -> Self {
        let header = Self(0)
            .with_field(Self::GROUP_LENGTH, key.group.len())
            .with_field(Self::SORT_KEY_LENGTH, key.sort_key.len())
            .with_field(Self::IS_VERSION_WIDE, usize::from(version > u32::MAX.into()))
            .with_field(Self::CHILD_COUNT, child_count);
        let add_length = |offset: usize, part: &&[u8]| offset.saturating_add(part.len());
        header.with_field(
            Self::END_OFFSET,
            value_parts.iter().fold(header.get_value_offset(), add_length),
        )
    }

    #[inline(always)]
    fn with_field(self, (shift, width): (u32, u32), number: usize) -> Self {
        assert!(number < 1 << width, "a key or a value exceeds the limits of a record");
        Self(self.0 | (number as u64) << shift)
    }

    #[inline(always)]
    fn get_field(self, (shift, width): (u32, u32)) -> usize {
        (self.0 >> shift) as usize % (1 << width)
    }

    /// A version takes 4 bytes while it fits them, and otherwise 8.
    #[inline(always)]
    fn get_group_offset(self) -> usize {
        size_of::<Self>() + 4 + 4 * self.get_field(Self::IS_VERSION_WIDE)
    }

    #[inline(always)]
    fn get_sort_key_offset(self) -> usize {
        self.get_group_offset() + self.get_field(Self::GROUP_LENGTH)
    }

    #[inline(always)]
    fn get_value_offset(self) -> usize {
        self.get_sort_key_offset() + self.get_field(Self::SORT_KEY_LENGTH)
    }

    #[inline(always)]
    fn get_children_offset(self) -> usize {
        (self.get_field(Self::END_OFFSET) + ALIGNMENT - 1) & !(ALIGNMENT - 1)
    }

    #[inline(always)]
    fn get_size(self) -> usize {
        self.get_children_offset() + self.get_field(Self::CHILD_COUNT) * size_of::<Option<Block>>()
    }
}

impl Block {
    /// Allocates a block whose value is the concatenation of `value_parts`, with `child_count` absent
    /// children and tag 0.
    #[inline(always)]
    pub(crate) fn new(key: Key, version: u64, value_parts: &[&[u8]], child_count: usize) -> Self {
        let header = Header::new(key, version, value_parts, child_count);
        let start = heap::allocate(header.get_size());
        // SAFETY: the allocation has the size of `header`, and all-zero bits are `None`.
        unsafe {
            write_part(start.as_ptr().add(header.get_group_offset()), key.group);
            write_part(start.as_ptr().add(header.get_sort_key_offset()), key.sort_key);
            write_version_and_value(start.as_ptr(), header, version, value_parts);
            start
                .add(header.get_children_offset())
                .cast::<Option<Self>>()
                .write_bytes(0, child_count);
        }
        Self::from_start(start)
    }

    /// Takes ownership of the initialized allocation `start`.
    #[inline(always)]
    fn from_start(start: NonNull<u8>) -> Self {
        let packed_address = start.addr().get() / ALIGNMENT;
        assert!(packed_address <= ADDRESS_MASK, "an address exceeds 48 bits");
        Self(start.with_addr(NonZero::new(packed_address).expect("the allocation is not null")))
    }

    /// Allocates a block without children.
    pub(crate) fn from_record(record: Record) -> Self {
        Self::new(record.key, record.version, &[record.value], 0)
    }

    /// Changes the version and the value of a block without children, in place if its size allows.
    #[inline(always)]
    pub(crate) fn overwrite(&mut self, version: u64, value: &[u8]) {
        let (old_header, key) = (self.get_header(), self.get_record().key);
        let header = Header::new(key, version, &[value], 0);
        if header.get_size() == old_header.get_children_offset()
            && header.get_group_offset() == old_header.get_group_offset()
            && self.is_record()
        {
            // SAFETY: the key stays where `header` expects it, the allocation has the size of
            // `header`, and `value` cannot borrow from it.
            unsafe { write_version_and_value(self.get_start(), header, version, &[value]) };
        } else {
            self.replace(Self::from_record(Record { key, version, value }));
        }
    }

    /// Changes the version of a block without children, and replaces `range` of its value by `bytes`.
    #[inline(always)]
    pub(crate) fn splice_value(&mut self, version: u64, range: Range<usize>, bytes: &[u8]) {
        let (header, Record { key, value, .. }) = (self.get_header(), self.get_record());
        let is_wide = usize::from(version > u32::MAX.into());
        if value[range.clone()].len() == bytes.len()
            && is_wide == header.get_field(Header::IS_VERSION_WIDE)
        {
            // SAFETY: the version keeps its width, `range` lies in the value, and `bytes` cannot borrow
            // from the allocation.
            unsafe {
                write_version_and_value(self.get_start(), header, version, &[]);
                write_part(self.get_start().add(header.get_value_offset() + range.start), bytes);
            }
        } else {
            self.replace(Self::from_parts(
                key,
                version,
                [&value[..range.start], bytes, &value[range.end..]],
            ));
            if header.get_field(Header::IS_MARKED) == 1 {
                self.set_mark();
            }
        }
    }

    /// Sets a flag that [`Self::splice_value`] keeps and [`Self::overwrite`] clears.
    #[inline(always)]
    pub(crate) fn set_mark(&mut self) {
        let header = self.get_header().with_field(Header::IS_MARKED, 1);
        // SAFETY: every allocation is aligned and starts with a header, whose lengths stay the same.
        unsafe { self.get_start().cast::<Header>().write(header) }
    }

    #[inline]
    pub(crate) fn has_mark(&self) -> bool {
        self.get_header().get_field(Header::IS_MARKED) == 1
    }

    #[inline(never)]
    fn from_parts(key: Key, version: u64, value_parts: [&[u8]; 3]) -> Self {
        Self::new(key, version, &value_parts, 0)
    }

    /// Puts `replacement` here, under the tag and the class of this block, and returns this block.
    #[inline]
    pub(crate) fn replace(&mut self, mut replacement: Self) -> Self {
        replacement.set_tag(self.get_tag());
        replacement.set_class(self.get_class());
        std::mem::replace(self, replacement)
    }

    /// Moves the allocation, with its pointers to the children, within the heap `heap_index` that
    /// contains it. Returns its size.
    pub(crate) fn relocate_allocation(&mut self, heap_index: usize) -> usize {
        let size = self.get_header().get_size();
        // SAFETY: the block owns its allocation, which has `size` bytes, and forgets it below.
        let start = unsafe {
            heap::relocate_allocation(NonNull::new_unchecked(self.get_start()), size, heap_index)
        };
        std::mem::forget(self.replace(Self::from_start(start)));
        size
    }

    /// Returns the address of the allocation, without accessing it.
    #[inline]
    pub(crate) fn get_address(&self) -> usize {
        self.get_start().addr()
    }

    /// Returns the tag, without accessing the allocation.
    #[inline]
    pub(crate) fn get_tag(&self) -> u32 {
        (self.0.addr().get() >> TAG_SHIFT) as u32
    }

    /// Stores the low [`TAG_BITS`] bits of `tag`.
    #[inline]
    pub(crate) fn set_tag(&mut self, tag: u32) {
        self.set_bits(TAG_SHIFT, TAG_BITS, tag);
    }

    /// Returns the table class, without accessing the allocation.
    #[inline]
    pub(crate) fn get_class(&self) -> u32 {
        (self.0.addr().get() >> ADDRESS_BITS) as u32 % (1 << CLASS_BITS)
    }

    /// Stores the low [`CLASS_BITS`] bits of `class`.
    #[inline]
    pub(crate) fn set_class(&mut self, class: u32) {
        self.set_bits(ADDRESS_BITS, CLASS_BITS, class);
    }

    #[inline(always)]
    fn set_bits(&mut self, shift: u32, width: u32, bits: u32) {
        let mask = ((1 << width) - 1) << shift;
        let word = self.0.addr().get() & !mask | (bits as usize) << shift & mask;
        self.0 = self.0.with_addr(NonZero::new(word).expect("the address is not null"));
    }

    /// Returns whether the block has no children.
    #[inline(always)]
    pub(crate) fn is_record(&self) -> bool {
        self.get_header().get_field(Header::CHILD_COUNT) == 0
    }

    #[inline(always)]
    pub(crate) fn get_record(&self) -> Record<'_> {
        let (start, header) = (self.get_start(), self.get_header());
        // SAFETY: the header's offsets ascend and delimit initialized bytes that live as long as `self`.
        unsafe {
            let get_part = |offset, end| slice::from_raw_parts(start.add(offset), end - offset);
            let version = match header.get_field(Header::IS_VERSION_WIDE) {
                0 => start.add(size_of::<Header>()).cast::<u32>().read().into(),
                _ => start.add(size_of::<Header>()).cast::<u64>().read(),
            };
            let group = get_part(header.get_group_offset(), header.get_sort_key_offset());
            let sort_key = get_part(header.get_sort_key_offset(), header.get_value_offset());
            let value = get_part(header.get_value_offset(), header.get_field(Header::END_OFFSET));
            Record { key: Key { group, sort_key }, version, value }
        }
    }

    #[inline(always)]
    pub(crate) fn get_group(&self) -> &[u8] {
        self.get_record().key.group
    }

    #[inline]
    pub(crate) fn get_children(&self) -> &[Option<Self>] {
        // SAFETY: the children are aligned and initialized, and live as long as `self`.
        unsafe { &*self.locate_children() }
    }

    #[inline]
    pub(crate) fn get_children_mut(&mut self) -> &mut [Option<Self>] {
        // SAFETY: as in `get_children`, and `self` is borrowed exclusively.
        unsafe { &mut *self.locate_children() }
    }

    /// Drops the children in `range`, and moves those before it to the start of `target` and those after it
    /// to the end. The children of `target` that they replace are leaked, so they should be absent.
    #[inline]
    pub(crate) fn move_children(mut self, range: Range<usize>, target: &mut Self) {
        self.get_children_mut()[range.clone()].fill_with(|| None);
        let (children, target) = (self.get_children(), target.get_children_mut());
        let (head, tail) = (&children[..range.start], &children[range.end..]);
        let (target_head, remainder) = target.split_at_mut(head.len());
        let tail_start = remainder.len() - tail.len();
        let target_tail = &mut remainder[tail_start..];
        // SAFETY: each target has the length of its source and is in another allocation. The block owns its
        // allocation, in which no child remains to be dropped, and is forgotten below.
        unsafe {
            target_head.as_mut_ptr().copy_from_nonoverlapping(head.as_ptr(), head.len());
            target_tail.as_mut_ptr().copy_from_nonoverlapping(tail.as_ptr(), tail.len());
            heap::free(NonNull::new_unchecked(self.get_start()), self.get_header().get_size());
        }
        std::mem::forget(self);
    }

    /// Starts to load the beginning of the allocation.
    #[inline]
    pub(crate) fn prefetch(&self) {
        for line_index in 0..PREFETCH_LINE_COUNT {
            stampede_prefetch::prefetch(self.get_start().wrapping_add(line_index * 64));
        }
    }

    /// Starts to load a tree node whole. It reads what [`Self::prefetch_header`] loads.
    #[inline]
    pub(crate) fn prefetch_node(&self) {
        let header = self.get_header();
        if !self.get_children().is_empty() {
            for offset in (0..header.get_size() + 63).step_by(64) {
                stampede_prefetch::prefetch(self.get_start().wrapping_add(offset));
            }
        }
    }

    /// Starts to load the first 48 bytes of the allocation.
    #[inline]
    pub(crate) fn prefetch_header(&self) {
        stampede_prefetch::prefetch(self.get_start());
        stampede_prefetch::prefetch(self.get_start().wrapping_add(47));
    }

    #[inline]
    fn get_start(&self) -> *mut u8 {
        self.0.as_ptr().map_addr(|word| (word & ADDRESS_MASK) * ALIGNMENT)
    }

    #[inline]
    fn get_header(&self) -> Header {
        // SAFETY: every allocation is aligned and starts with an initialized header.
        unsafe { self.get_start().cast::<Header>().read() }
    }

    #[inline]
    fn locate_children(&self) -> *mut [Option<Self>] {
        let header = self.get_header();
        let first_child = self.get_start().wrapping_add(header.get_children_offset());
        ptr::slice_from_raw_parts_mut(first_child.cast(), header.get_field(Header::CHILD_COUNT))
    }
}

impl Drop for Block {
    fn drop(&mut self) {
        // SAFETY: the block owns its children and its allocation, whose size never changes.
        unsafe {
            if !self.is_record() {
                drop_children(self.locate_children());
            }
            heap::free(NonNull::new_unchecked(self.get_start()), self.get_header().get_size());
        }
    }
}

/// Keeps the recursion out of the drop of a record.
///
/// # Safety
///
/// As for [`ptr::drop_in_place`].
#[inline(never)]
unsafe fn drop_children(children: *mut [Option<Block>]) {
    // SAFETY: the caller's guarantee.
    unsafe { ptr::drop_in_place(children) }
}

/// Writes all of a block but its key and its children.
///
/// # Safety
///
/// `header` has room for `version` and `value_parts`. `start` is an allocation of its size
/// that overlaps no part.
#[inline(always)]
unsafe fn write_version_and_value(
    start: *mut u8,
    header: Header,
    version: u64,
    value_parts: &[&[u8]],
) {
    // SAFETY: the allocation is aligned, and each write is within the offsets of `header`.
    unsafe {
        start.cast::<Header>().write(header);
        match u32::try_from(version) {
            Ok(version) => start.add(size_of::<Header>()).cast::<u32>().write(version),
            Err(_) => start.add(size_of::<Header>()).cast::<u64>().write(version),
        }
        let mut position = start.add(header.get_value_offset());
        for part in value_parts {
            write_part(position, part);
            position = position.add(part.len());
        }
    }
}

/// # Safety
///
/// `target` is valid for writing `part.len()` bytes, which do not overlap `part`.
#[inline(always)]
unsafe fn write_part(target: *mut u8, part: &[u8]) {
    match *part {
        [] => {}
        // SAFETY: the caller's guarantee.
        [byte] => unsafe { target.write(byte) },
        // SAFETY: the caller's guarantee.
        _ => unsafe { target.copy_from_nonoverlapping(part.as_ptr(), part.len()) },
    }
}
