//! Selects the chunks of a heap that a compaction empties, and releases them afterward.

use super::{
    ALIGNMENT, CLASS_COUNT, Heap, NO_CLASS, PAGE_BYTES, PAGES_PER_CHUNK, Page, get_page_capacity,
    get_page_ids, lock_heap_by_index,
};
use crate::chunk::{CHUNK_BYTES, release_chunk};

impl Heap {
    pub(crate) fn get_chunk_count(&self) -> usize {
        self.chunk_indexes.len() + self.extents.get_chunk_count()
    }

    /// Returns the memory that evacuations could free.
    pub(crate) fn count_reclaimable_bytes(&self) -> usize {
        self.count_reclaimable_page_bytes() + self.extents.count_reclaimable_bytes()
    }

    /// Stops allocating from the sparsest chunks, and returns their addresses. Their blocks may need
    /// `budget_ratio` times the reclaimable memory in new chunks, and at least one chunk.
    pub(crate) fn start_evacuation(&mut self, budget_ratio: f64) -> Vec<usize> {
        let compute_budget =
            |byte_count: usize| CHUNK_BYTES.max((byte_count as f64 * budget_ratio) as usize);
        let mut addresses = Vec::new();
        if let byte_count @ 1.. = self.count_reclaimable_page_bytes() {
            addresses = self.evacuate_sparse_chunks(compute_budget(byte_count) / PAGE_BYTES);
        }
        if let byte_count @ 1.. = self.extents.count_reclaimable_bytes() {
            addresses.extend(self.extents.start_evacuation(compute_budget(byte_count)));
        }
        addresses
    }

    fn count_reclaimable_page_bytes(&self) -> usize {
        let page_count = self.count_surplus_pages().iter().sum::<usize>() + self.empty_pages.len();
        // A dense heap has a spare chunk and a partly used one.
        (page_count * PAGE_BYTES).saturating_sub(2 * CHUNK_BYTES)
    }

    /// Returns for each size class how many of its pages the others could absorb.
    fn count_surplus_pages(&self) -> [usize; CLASS_COUNT] {
        std::array::from_fn(|class| match self.free_block_counts[class] {
            0 => 0,
            free_block_count => free_block_count / get_page_capacity(class),
        })
    }

    fn evacuate_sparse_chunks(&mut self, mut new_page_budget: usize) -> Vec<usize> {
        let mut chunk_indexes = Vec::from_iter(self.chunk_indexes.values().copied());
        chunk_indexes.sort_unstable_by_key(|&index| self.chunks[index].live_bytes);
        let (mut surplus_counts, mut addresses) = (self.count_surplus_pages(), Vec::new());
        let mut empty_count = self.empty_pages.len();
        for chunk_index in chunk_indexes {
            let (mut remaining_counts, mut absorbed_count) = (surplus_counts, 0);
            for page in self.chunks[chunk_index].pages.iter() {
                if let remaining_count @ 1.. = &mut remaining_counts[usize::from(page.class)] {
                    *remaining_count -= 1;
                    absorbed_count += 1;
                }
            }
            // Each other page is an empty one that the heap loses, or its blocks take an empty one.
            let needed_count = PAGES_PER_CHUNK - absorbed_count;
            let new_count = needed_count.saturating_sub(empty_count);
            if new_count == 0 || absorbed_count > 0 && new_count <= new_page_budget {
                surplus_counts = remaining_counts;
                empty_count -= needed_count - new_count;
                new_page_budget -= new_count;
                self.unlist_chunk(chunk_index);
                addresses.push(self.chunks[chunk_index].address);
            }
        }
        addresses
    }

    fn unlist_chunk(&mut self, chunk_index: usize) {
        self.chunks[chunk_index].is_evacuating = true;
        self.spare_chunk_index.take_if(|index| *index == chunk_index);
        for page_id in get_page_ids(chunk_index) {
            let page = *self.get_page(page_id);
            let class = usize::from(page.class);
            if page.class == NO_CLASS {
                self.empty_pages.remove(&page_id);
            } else if !page.is_full(class * ALIGNMENT) {
                self.free_block_counts[class] -= page.count_free_blocks();
                self.mark_unavailable(class, page_id);
            }
        }
    }

    /// Inverts [`Self::unlist_chunk`], for the blocks that are left.
    fn relist_chunk(&mut self, chunk_index: usize) {
        let mut used_page_count = 0;
        for page_id in get_page_ids(chunk_index) {
            let page = *self.get_page(page_id);
            let class = usize::from(page.class);
            used_page_count += usize::from(page.live_count > 0);
            if page.live_count == 0 {
                *self.get_page(page_id) = Page::EMPTY;
                self.empty_pages.insert(page_id);
            } else if !page.is_full(class * ALIGNMENT) {
                self.free_block_counts[class] += page.count_free_blocks();
                self.mark_available(class, page_id);
            }
        }
        let chunk = &mut self.chunks[chunk_index];
        (chunk.used_page_count, chunk.is_evacuating) = (used_page_count, false);
    }

    /// Returns whether the chunk is empty, so that the caller must release it.
    fn finish_evacuation(&mut self, chunk_address: usize) -> bool {
        let Some(&chunk_index) = self.chunk_indexes.get(&(chunk_address / CHUNK_BYTES)) else {
            return self.extents.finish_evacuation(chunk_address);
        };
        let is_empty = self.chunks[chunk_index].live_bytes == 0;
        if is_empty {
            self.vacate_chunk(chunk_index);
        } else {
            self.relist_chunk(chunk_index);
        }
        is_empty
    }
}

/// Releases an evacuating chunk of the heap `heap_index` if it is empty, and otherwise uses it again.
/// Returns whether it was empty.
pub(crate) fn finish_evacuation(heap_index: usize, chunk_address: usize) -> bool {
    // The heap is not locked during the system call.
    let is_empty = lock_heap_by_index(heap_index).finish_evacuation(chunk_address);
    if is_empty {
        // SAFETY: the chunk holds no live block, and the heap has forgotten it.
        unsafe { release_chunk(chunk_address) };
    }
    is_empty
}
