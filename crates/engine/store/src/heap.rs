//! A size-class allocator with classes 8 bytes apart.
//!
//! General-purpose allocators space their classes up to 25% apart, which alone would use up the
//! memory budget of a small row (see `journal/decisions/row-store.md`). Each thread allocates from
//! its own
//! heap, so a heap's lock is contended only by a compaction, or after a store has moved to another
//! thread.
#![allow(unsafe_code)]

mod evacuation;

use std::alloc::{Layout, handle_alloc_error};
use std::cell::Cell;
use std::collections::BTreeSet;
use std::ops::Range;
use std::ptr::{self, NonNull};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Mutex, MutexGuard};

use rustc_hash::{FxBuildHasher, FxHashMap};

pub(crate) use self::evacuation::finish_evacuation;
use crate::chunk::{CHUNK_BYTES, acquire_chunk, release_chunk};
use crate::compaction::is_compacting;
use crate::extent::{Extents, MAX_EXTENT_BYTES};
use crate::prefetch::prefetch;

/// The alignment of every allocation, and the distance between size classes.
pub(crate) const ALIGNMENT: usize = 8;
/// Larger allocations are [`Extents`], or go to the global allocator.
const MAX_CLASS_BYTES: usize = 1024;
const CLASS_COUNT: usize = MAX_CLASS_BYTES / ALIGNMENT + 1;
/// The unit of memory that serves one size class.
const PAGE_BYTES: usize = 32 << 10;
const PAGES_PER_CHUNK: usize = CHUNK_BYTES / PAGE_BYTES;
/// The freed blocks that a thread keeps of each size class.
const MAX_CACHED_BYTES: usize = 32 << 10;
pub(crate) const HEAP_COUNT: usize = 64;
/// The size class of an empty page.
const NO_CLASS: u8 = 0;
/// Terminates the free list of a page.
const NO_OFFSET: u16 = u16::MAX;

static HEAPS: [Mutex<Heap>; HEAP_COUNT] = [const { Mutex::new(Heap::new()) }; HEAP_COUNT];
static THREAD_COUNT: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    static HEAP_INDEX: usize = THREAD_COUNT.fetch_add(1, Ordering::Relaxed);
    static CACHE: Cache = const { Cache([const { Cell::new(FreeList::EMPTY) }; CLASS_COUNT]) };
}

/// The blocks that a thread has freed last. Intents and decisions live for a round trip, so most
/// allocations take one of these, without a lock.
struct Cache([Cell<FreeList>; CLASS_COUNT]);

/// Blocks of one size class, each of which starts with the pointer to the next.
#[derive(Clone, Copy)]
struct FreeList {
    first: Option<NonNull<u8>>,
    byte_count: usize,
}

impl FreeList {
    const EMPTY: Self = Self { first: None, byte_count: 0 };
}

impl Cache {
    #[inline(always)]
    fn pop_block(&self, size: usize) -> Option<NonNull<u8>> {
        let list = self.0.get(size / ALIGNMENT)?;
        let (block, byte_count) = (list.get().first?, list.get().byte_count);
        // SAFETY: `push_block` wrote this pointer into the block, which nothing has used since.
        let first: Option<NonNull<u8>> = unsafe { block.cast().read() };
        list.set(FreeList { first, byte_count: byte_count - size });
        first.inspect(|next_block| prefetch_block(next_block.as_ptr(), size));
        Some(block)
    }

    /// Returns false if the cache has no room for the block. It has none during a compaction, because
    /// the block could be in an evacuating chunk.
    ///
    /// # Safety
    ///
    /// As for [`free`].
    #[inline(always)]
    unsafe fn push_block(&self, block: NonNull<u8>, size: usize) -> bool {
        let has_capacity =
            |list: &&Cell<FreeList>| list.get().byte_count < MAX_CACHED_BYTES && !is_compacting();
        let Some(list) = self.0.get(size / ALIGNMENT).filter(has_capacity) else { return false };
        // SAFETY: the caller gives up the block, which is aligned and at least 8 bytes long.
        unsafe { block.cast().write(list.get().first) };
        list.set(FreeList { first: Some(block), byte_count: list.get().byte_count + size });
        true
    }

    fn flush_blocks(&self) {
        for size in (0..=MAX_CLASS_BYTES).step_by(ALIGNMENT) {
            while let Some(block) = self.pop_block(size) {
                // SAFETY: the cache owned the block, which has the size of its list.
                unsafe { free_uncached(block, size) };
            }
        }
    }
}

impl Drop for Cache {
    fn drop(&mut self) {
        self.flush_blocks();
    }
}

/// Empties the cache of this thread, whose blocks would keep otherwise idle chunks resident.
pub(crate) fn flush_cache() {
    CACHE.try_with(Cache::flush_blocks).ok();
}

/// Allocates `size` uninitialized bytes. `size` is a positive multiple of [`ALIGNMENT`].
#[inline(always)]
pub(crate) fn allocate(size: usize) -> NonNull<u8> {
    assert!(size > 0 && size.is_multiple_of(ALIGNMENT));
    let cached_block = CACHE.try_with(|cache| cache.pop_block(size)).ok().flatten();
    cached_block.unwrap_or_else(|| allocate_uncached(size))
}

#[inline(never)]
fn allocate_uncached(size: usize) -> NonNull<u8> {
    let layout = get_layout(size);
    let pointer = if size <= MAX_EXTENT_BYTES {
        lock_heap(0).allocate(size)
    } else {
        // SAFETY: `layout` has a positive size.
        unsafe { std::alloc::alloc(layout) }
    };
    NonNull::new(pointer).unwrap_or_else(|| handle_alloc_error(layout))
}

/// Frees an allocation, on any thread.
///
/// # Safety
///
/// `pointer` came from [`allocate`] with the same `size`, and is not used again.
#[inline(always)]
pub(crate) unsafe fn free(pointer: NonNull<u8>, size: usize) {
    // SAFETY: the caller's guarantee, which passes to only one of the two calls.
    unsafe {
        if CACHE.try_with(|cache| cache.push_block(pointer, size)) != Ok(true) {
            free_uncached(pointer, size);
        }
    }
}

/// # Safety
///
/// As for [`free`].
#[inline(never)]
unsafe fn free_uncached(pointer: NonNull<u8>, size: usize) {
    if size > MAX_EXTENT_BYTES {
        // SAFETY: `allocate` took this size from the global allocator, with the same layout.
        return unsafe { std::alloc::dealloc(pointer.as_ptr(), get_layout(size)) };
    }
    for distance in 0..HEAP_COUNT {
        // SAFETY: the caller's guarantee.
        if unsafe { lock_heap(distance).free_if_owned(pointer, size) } {
            return;
        }
    }
    unreachable!("no heap contains {pointer:p}");
}

/// Moves an allocation within its heap `heap_index`, whose free blocks the evacuation has counted on.
///
/// # Safety
///
/// As for [`free`].
pub(crate) unsafe fn relocate_allocation(
    pointer: NonNull<u8>,
    size: usize,
    heap_index: usize,
) -> NonNull<u8> {
    let mut heap = lock_heap_by_index(heap_index);
    let target = NonNull::new(heap.allocate(size)).expect("no chunk has address 0");
    // SAFETY: both allocations have `size` bytes and are distinct, and the caller gives up `pointer`.
    let is_freed = unsafe {
        target.copy_from_nonoverlapping(pointer, size);
        heap.free_if_owned(pointer, size)
    };
    assert!(is_freed, "heap {heap_index} does not contain {pointer:p}");
    target
}

/// Starts to load the block that the next allocation of `size` bytes returns.
#[inline(always)]
fn prefetch_block(start: *const u8, size: usize) {
    (0..size).step_by(64).for_each(|offset| prefetch(start.wrapping_add(offset)));
}

fn get_layout(size: usize) -> Layout {
    Layout::from_size_align(size, ALIGNMENT).expect("the size is below isize::MAX")
}

/// Locks the heap that is `distance` after the heap of the current thread.
fn lock_heap(distance: usize) -> MutexGuard<'static, Heap> {
    lock_heap_by_index(HEAP_INDEX.with(|index| (index + distance) % HEAP_COUNT))
}

pub(crate) fn lock_heap_by_index(heap_index: usize) -> MutexGuard<'static, Heap> {
    HEAPS[heap_index].lock().expect("no thread panics while it holds a heap")
}

/// The index of a chunk times [`PAGES_PER_CHUNK`], plus the index of the page in the chunk.
type PageId = usize;

#[derive(Clone, Copy)]
struct Page {
    /// The offset of the first freed block. A freed block starts with the offset of the next.
    free_offset: u16,
    /// The offset from which the page has never been allocated.
    unused_offset: u16,
    live_count: u16,
    class: u8,
    /// The page's index in [`Heap::available_pages`], while it has room.
    available_index: u32,
}

impl Page {
    const EMPTY: Self = Self {
        free_offset: NO_OFFSET,
        unused_offset: 0,
        live_count: 0,
        class: NO_CLASS,
        available_index: 0,
    };

    fn count_free_blocks(&self) -> usize {
        get_page_capacity(self.class.into()) - usize::from(self.live_count)
    }

    fn is_full(&self, size: usize) -> bool {
        self.free_offset == NO_OFFSET && usize::from(self.unused_offset) + size > PAGE_BYTES
    }
}

struct Chunk {
    /// Aligned to [`CHUNK_BYTES`]. It is stale while the chunk is vacant.
    address: usize,
    used_page_count: usize,
    live_bytes: usize,
    /// Whether a compaction is moving its blocks out. None of its pages is listed meanwhile.
    is_evacuating: bool,
    pages: Box<[Page; PAGES_PER_CHUNK]>,
}

pub(crate) struct Heap {
    chunks: Vec<Chunk>,
    /// The elements of `chunks` whose memory has been released. None of their pages is listed.
    vacant_chunk_indexes: Vec<usize>,
    /// Maps an address divided by [`CHUNK_BYTES`] to an index in `chunks`.
    chunk_indexes: FxHashMap<usize, usize>,
    /// For each size class, the pages that have room. The last one is used first.
    available_pages: [Vec<PageId>; CLASS_COUNT],
    /// For each size class, the number of blocks that those pages have room for.
    free_block_counts: [usize; CLASS_COUNT],
    /// The pages of no size class. The lowest is used first, so that later chunks become idle.
    empty_pages: BTreeSet<PageId>,
    /// The chunk that became idle last. It stays resident, to absorb oscillating demand.
    spare_chunk_index: Option<usize>,
    extents: Extents,
}

impl Heap {
    const fn new() -> Self {
        Self {
            chunks: Vec::new(),
            vacant_chunk_indexes: Vec::new(),
            chunk_indexes: FxHashMap::with_hasher(FxBuildHasher),
            available_pages: [const { Vec::new() }; CLASS_COUNT],
            free_block_counts: [0; CLASS_COUNT],
            empty_pages: BTreeSet::new(),
            spare_chunk_index: None,
            extents: Extents::new(),
        }
    }

    fn find_page(&self, address: usize) -> Option<PageId> {
        let chunk_index = self.chunk_indexes.get(&(address / CHUNK_BYTES))?;
        Some(chunk_index * PAGES_PER_CHUNK + address % CHUNK_BYTES / PAGE_BYTES)
    }

    fn get_page(&mut self, page_id: PageId) -> &mut Page {
        &mut self.chunks[page_id / PAGES_PER_CHUNK].pages[page_id % PAGES_PER_CHUNK]
    }

    fn allocate(&mut self, size: usize) -> *mut u8 {
        if size > MAX_CLASS_BYTES {
            return ptr::with_exposed_provenance_mut(self.extents.allocate_block(size));
        }
        let class = size / ALIGNMENT;
        let page_id = match self.available_pages[class].last() {
            Some(&page_id) => page_id,
            None => self.assign_page(class),
        };
        self.free_block_counts[class] -= 1;
        let chunk = &mut self.chunks[page_id / PAGES_PER_CHUNK];
        chunk.live_bytes += size;
        let page_start: *mut u8 = ptr::with_exposed_provenance_mut(
            chunk.address + page_id % PAGES_PER_CHUNK * PAGE_BYTES,
        );
        let page = self.get_page(page_id);
        let block;
        if page.free_offset == NO_OFFSET {
            block = page_start.wrapping_add(page.unused_offset.into());
            page.unused_offset += size as u16;
        } else {
            block = page_start.wrapping_add(page.free_offset.into());
            // SAFETY: `Self::free` wrote this offset into the block, which nothing has used since.
            page.free_offset = unsafe { block.cast::<u16>().read() };
        }
        page.live_count += 1;
        if page.is_full(size) {
            self.available_pages[class].pop();
        } else {
            let next_block =
                page_start.wrapping_add(page.free_offset.min(page.unused_offset).into());
            prefetch_block(next_block, size);
        }
        block
    }

    /// Frees `block` if it is in this heap, and returns whether it is.
    ///
    /// # Safety
    ///
    /// As for [`free`].
    unsafe fn free_if_owned(&mut self, block: NonNull<u8>, size: usize) -> bool {
        let address = block.addr().get();
        if let Some(page_id) = self.find_page(address) {
            // SAFETY: the caller's guarantee; `page_id` contains `block`.
            unsafe { self.free(page_id, block, size) };
        } else if !self.extents.has_block(address) {
            return false;
        } else if let Some(chunk_address) = self.extents.free_block(address, size) {
            // SAFETY: the chunk holds no live block, and `extents` has forgotten it.
            unsafe { release_chunk(chunk_address) };
        }
        true
    }

    /// # Safety
    ///
    /// As for [`free`], and `block` is in the page `page_id`.
    unsafe fn free(&mut self, page_id: PageId, block: NonNull<u8>, size: usize) {
        let class = size / ALIGNMENT;
        let page = self.get_page(page_id);
        let was_full = page.is_full(size);
        // SAFETY: the caller gives up the block, which is aligned and at least 8 bytes long.
        unsafe { block.cast::<u16>().write(page.free_offset) };
        page.free_offset = (block.addr().get() % PAGE_BYTES) as u16;
        page.live_count -= 1;
        let is_empty = page.live_count == 0;
        let chunk = &mut self.chunks[page_id / PAGES_PER_CHUNK];
        chunk.live_bytes -= size;
        if chunk.is_evacuating {
            return;
        }
        self.free_block_counts[class] += 1;
        if was_full {
            self.mark_available(class, page_id);
        } else if is_empty && self.available_pages[class].len() > 1 {
            self.release_page(class, page_id);
        }
    }

    fn mark_available(&mut self, class: usize, page_id: PageId) {
        self.get_page(page_id).available_index = self.available_pages[class].len() as u32;
        self.available_pages[class].push(page_id);
    }

    fn mark_unavailable(&mut self, class: usize, page_id: PageId) {
        let available_index = self.get_page(page_id).available_index;
        self.available_pages[class].swap_remove(available_index as usize);
        if let Some(&moved_id) = self.available_pages[class].get(available_index as usize) {
            self.get_page(moved_id).available_index = available_index;
        }
    }

    #[cold]
    fn assign_page(&mut self, class: usize) -> PageId {
        if self.empty_pages.is_empty() {
            self.add_chunk();
        }
        let page_id = self.empty_pages.pop_first().expect("a new chunk has empty pages");
        self.chunks[page_id / PAGES_PER_CHUNK].used_page_count += 1;
        self.get_page(page_id).class = class as u8;
        self.free_block_counts[class] += get_page_capacity(class);
        self.mark_available(class, page_id);
        page_id
    }

    /// Makes an empty page usable for any class, and returns idle chunks to the operating system.
    #[cold]
    fn release_page(&mut self, class: usize, page_id: PageId) {
        self.mark_unavailable(class, page_id);
        self.free_block_counts[class] -= get_page_capacity(class);
        *self.get_page(page_id) = Page::EMPTY;
        self.empty_pages.insert(page_id);

        let chunk_index = page_id / PAGES_PER_CHUNK;
        self.chunks[chunk_index].used_page_count -= 1;
        if self.chunks[chunk_index].used_page_count == 0
            && let Some(previous_index) = self.spare_chunk_index.replace(chunk_index)
            && previous_index != chunk_index
            && self.chunks[previous_index].used_page_count == 0
        {
            self.remove_chunk(previous_index);
        }
    }

    fn add_chunk(&mut self) {
        let (address, pages) = (acquire_chunk(), Box::new([Page::EMPTY; PAGES_PER_CHUNK]));
        let chunk =
            Chunk { address, used_page_count: 0, live_bytes: 0, is_evacuating: false, pages };
        let chunk_index = self.vacant_chunk_indexes.pop().unwrap_or(self.chunks.len());
        match self.chunks.get_mut(chunk_index) {
            Some(vacant_chunk) => *vacant_chunk = chunk,
            None => self.chunks.push(chunk),
        }
        self.chunk_indexes.insert(address / CHUNK_BYTES, chunk_index);
        self.empty_pages.extend(get_page_ids(chunk_index));
    }

    /// Releases a chunk that has no used page.
    fn remove_chunk(&mut self, chunk_index: usize) {
        self.vacate_chunk(chunk_index);
        // SAFETY: the chunk holds no live block, and the heap lists none of its pages any more.
        unsafe { release_chunk(self.chunks[chunk_index].address) };
    }

    fn vacate_chunk(&mut self, chunk_index: usize) {
        self.chunk_indexes.remove(&(self.chunks[chunk_index].address / CHUNK_BYTES));
        self.empty_pages.extract_if(get_page_ids(chunk_index), |_| true).for_each(drop);
        self.vacant_chunk_indexes.push(chunk_index);
    }
}

/// Returns the number of blocks in a full page of `class`.
fn get_page_capacity(class: usize) -> usize {
    PAGE_BYTES / (class * ALIGNMENT)
}

fn get_page_ids(chunk_index: usize) -> Range<PageId> {
    chunk_index * PAGES_PER_CHUNK..(chunk_index + 1) * PAGES_PER_CHUNK
}
