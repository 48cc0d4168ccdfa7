//! [`CachingAllocator`], which reuses the small blocks that a worker has just freed.
//!
//! mimalloc reuses a freed block only after all other free blocks of its page. A worker's data evicts
//! those from the processor's cache, so most short-lived allocations missed it (`journal/write-path.md`).
#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;

/// The step between two size classes, and the alignment of their blocks.
const CLASS_BYTES: usize = 16;
const MAX_BLOCK_BYTES: usize = 1 << 10;
/// The number of free blocks that a thread keeps in each class, so at most 1 MiB in all.
const MAX_BLOCK_COUNT: usize = 32;

/// A stack of free blocks of one size class. Each starts with the address of the next.
struct FreeList {
    head: Cell<*mut u8>,
    /// The number of further blocks that the list takes.
    spare_capacity: Cell<usize>,
}

thread_local! {
    static FREE_LISTS: [FreeList; MAX_BLOCK_BYTES / CLASS_BYTES] = const {
        [const { FreeList { head: Cell::new(ptr::null_mut()), spare_capacity: Cell::new(0) } }; _]
    };
}

/// Lets the [`CachingAllocator`] keep free blocks for the calling thread. They leak when that thread exits.
pub fn enable_allocation_cache() {
    FREE_LISTS.with(|lists| lists.iter().for_each(|list| list.spare_capacity.set(MAX_BLOCK_COUNT)));
}

/// A global allocator that serves small allocations from thread-local stacks of free blocks.
pub struct CachingAllocator<A>(A);

impl<A> CachingAllocator<A> {
    /// Takes its blocks, and all larger allocations, from `allocator`.
    ///
    /// # Safety
    ///
    /// A thread uses at most one `CachingAllocator`, because all of them share its free lists.
    pub const unsafe fn new(allocator: A) -> Self {
        Self(allocator)
    }
}

/// Returns the index of the size class of `layout`, if it has one.
#[inline(always)]
fn find_class(layout: Layout) -> Option<usize> {
    let last_offset = layout.size().wrapping_sub(1);
    (last_offset < MAX_BLOCK_BYTES && layout.align() <= CLASS_BYTES)
        .then_some(last_offset / CLASS_BYTES)
}

/// Returns the layout that the inner allocator sees for `layout`.
#[inline(always)]
fn to_block_layout(layout: Layout) -> Layout {
    // SAFETY: the alignment is a power of two, and the size is at most `MAX_BLOCK_BYTES`.
    let get_layout = |class| unsafe {
        Layout::from_size_align_unchecked((class + 1) * CLASS_BYTES, CLASS_BYTES)
    };
    find_class(layout).map_or(layout, get_layout)
}

// Inlining these functions enlarged the code by 7%, and was slower.
// SAFETY: each allocation is one of the inner allocator with the layout of `to_block_layout`, which satisfies
// every layout of its class. A free list owns its blocks.
unsafe impl<A: GlobalAlloc> GlobalAlloc for CachingAllocator<A> {
    #[inline(never)]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let pop_block = |list: &FreeList| {
            let block = Some(list.head.get()).filter(|block| !block.is_null())?;
            // SAFETY: `dealloc` wrote this address, and nothing has used the block since.
            list.head.set(unsafe { block.cast::<*mut u8>().read() });
            list.spare_capacity.update(|count| count + 1);
            Some(block)
        };
        let block =
            find_class(layout).and_then(|class| FREE_LISTS.with(|lists| pop_block(&lists[class])));
        // SAFETY: the size is at least that of `layout`, which is not zero.
        block.unwrap_or_else(|| unsafe { self.0.alloc(to_block_layout(layout)) })
    }

    #[inline(never)]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as in `alloc`.
        unsafe { self.0.alloc_zeroed(to_block_layout(layout)) }
    }

    #[inline(never)]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let push_block = |list: &FreeList| {
            list.spare_capacity.set(list.spare_capacity.get().checked_sub(1)?);
            // SAFETY: the caller gives up the block, whose size and alignment suffice for an address.
            unsafe { block.cast::<*mut u8>().write(list.head.replace(block)) };
            Some(())
        };
        if find_class(layout)
            .and_then(|class| FREE_LISTS.with(|lists| push_block(&lists[class])))
            .is_none()
        {
            // SAFETY: the inner allocator returned `block` for this layout.
            unsafe { self.0.dealloc(block, to_block_layout(layout)) }
        }
    }

    #[inline(never)]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller guarantees that `new_size` is valid, and that it owns `block` with `layout`.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_size, layout.align());
            match (find_class(layout), find_class(new_layout)) {
                (None, None) => self.0.realloc(block, layout, new_size),
                (class, new_class) if class == new_class => block,
                _ => {
                    let new_block = self.alloc(new_layout);
                    if !new_block.is_null() {
                        new_block.copy_from_nonoverlapping(block, layout.size().min(new_size));
                        self.dealloc(block, layout);
                    }
                    new_block
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::alloc::System;
    use std::cell::RefCell;
    use std::collections::BTreeMap;

    use super::*;

    /// Checks that each block is freed once, with the layout of its allocation.
    #[derive(Default)]
    struct CheckedAllocator(RefCell<BTreeMap<*mut u8, Layout>>);

    // SAFETY: it passes each call to `System`.
    unsafe impl GlobalAlloc for CheckedAllocator {
        unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
            // SAFETY: the caller's guarantee.
            let block = unsafe { System.alloc(layout) };
            self.0.borrow_mut().insert(block, layout);
            block
        }

        unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
            assert_eq!(self.0.borrow_mut().remove(&block), Some(layout));
            // SAFETY: the caller's guarantee.
            unsafe { System.dealloc(block, layout) }
        }
    }

    #[test]
    fn reallocation_keeps_the_content_and_the_alignment_of_every_block() {
        let allocator = CachingAllocator(CheckedAllocator::default());
        enable_allocation_cache();
        let (sizes, mut blocks) = ([1, 8, 16, 17, 1009, 1024, 1025, 5000], Vec::new());
        for (size, new_size) in sizes.into_iter().flat_map(|size| sizes.map(|other| (size, other)))
        {
            for alignment in [1, 8, 16, 64] {
                let layout = Layout::from_size_align(size, alignment).unwrap();
                // SAFETY: the sizes are not zero, and the write stays within `layout`.
                let block = unsafe {
                    let block = allocator.alloc(layout);
                    block.write_bytes(blocks.len() as u8, size);
                    allocator.realloc(block, layout, new_size)
                };
                let block_layout = allocator.0.0.borrow()[&block];
                assert!(block_layout.size() >= new_size && block_layout.align() >= alignment);
                blocks.push(ptr::slice_from_raw_parts(block, size.min(new_size)));
            }
        }
        for (index, content) in blocks.into_iter().enumerate() {
            // SAFETY: the block is live, and these bytes were written.
            assert!(unsafe { &*content }.iter().all(|&byte| byte == index as u8), "block {index}");
        }
    }

    #[test]
    fn only_an_enabled_thread_keeps_blocks_and_it_reuses_the_newest() {
        let (allocator, layout) =
            (CachingAllocator(CheckedAllocator::default()), Layout::new::<u64>());
        // SAFETY: each block is freed once, with its layout.
        let allocate_and_free = || unsafe {
            let blocks = [(); 100].map(|()| allocator.alloc(layout));
            blocks.iter().for_each(|&block| allocator.dealloc(block, layout));
            (blocks, allocator.0.0.borrow().len())
        };
        assert_eq!(allocate_and_free().1, 0);
        enable_allocation_cache();
        let (blocks, kept_count) = allocate_and_free();
        assert_eq!(kept_count, MAX_BLOCK_COUNT);
        // SAFETY: the size is not zero.
        assert_eq!(unsafe { allocator.alloc(layout) }, blocks[MAX_BLOCK_COUNT - 1]);
    }
}
