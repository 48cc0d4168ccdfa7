//! Returns the memory of sparse chunks to the operating system, by moving their blocks to others.
//!
//! A heap does not know the owner of a block. So it only stops allocating from the chunks that it
//! *evacuates*, and the owner of each store finds their blocks by a pass over it. See
//! `journal/bugs/budgets/freed-memory-served-one-size.md`.

use std::sync::atomic::{AtomicBool, Ordering};

use rustc_hash::FxHashMap;

use crate::block::Block;
use crate::chunk::CHUNK_BYTES;
use crate::heap::{self, HEAP_COUNT, lock_heap_by_index};

/// The work of visiting a block, and of reallocating one, in bytes that could be copied meanwhile.
pub(crate) const VISIT_WORK_BYTES: usize = 64;
const RELOCATION_WORK_BYTES: usize = 256;

static IS_COMPACTING: AtomicBool = AtomicBool::new(false);

/// The memory of the records of all stores of this process.
#[derive(Clone, Copy, Debug, Default)]
pub struct HeapUsage {
    /// The size of the chunks.
    pub resident_bytes: usize,
    /// The part of it that compactions could free.
    pub reclaimable_bytes: usize,
    /// Whether a [`Compaction`] exists. `reclaimable_bytes` is then a lower bound.
    pub is_compacting: bool,
}

/// Returns the current [`HeapUsage`].
pub fn measure_heap_usage() -> HeapUsage {
    (0..HEAP_COUNT).map(lock_heap_by_index).fold(HeapUsage::default(), |usage, heap| HeapUsage {
        resident_bytes: usage.resident_bytes + heap.get_chunk_count() * CHUNK_BYTES,
        reclaimable_bytes: usage.reclaimable_bytes + heap.count_reclaimable_bytes(),
        is_compacting: is_compacting(),
    })
}

#[inline(always)]
pub(crate) fn is_compacting() -> bool {
    IS_COMPACTING.load(Ordering::Relaxed)
}

/// A set of evacuating chunks. Pass it to [`Store::compact_records`](crate::Store::compact_records) of
/// every store, and then call [`Self::release_chunks`] or drop it.
pub struct Compaction {
    /// Maps the address of a chunk, divided by [`CHUNK_BYTES`], to the index of its heap.
    heap_indexes: FxHashMap<usize, usize>,
}

impl Compaction {
    /// Selects chunks whose blocks need about `growth_budget_bytes` of new memory at most. Returns
    /// `None` if there are none, or if this process has a compaction already.
    pub fn start_evacuation(growth_budget_bytes: usize) -> Option<Self> {
        if IS_COMPACTING.swap(true, Ordering::Acquire) {
            return None;
        }
        let mut compaction = Self { heap_indexes: FxHashMap::default() };
        let total_bytes = measure_heap_usage().reclaimable_bytes.max(CHUNK_BYTES);
        let budget_ratio = growth_budget_bytes as f64 / total_bytes as f64;
        for heap_index in 0..HEAP_COUNT {
            let addresses = lock_heap_by_index(heap_index).start_evacuation(budget_ratio);
            let entries = addresses.into_iter().map(|address| (address / CHUNK_BYTES, heap_index));
            compaction.heap_indexes.extend(entries);
        }
        (!compaction.heap_indexes.is_empty()).then_some(compaction)
    }

    /// Returns the number of evacuating chunks.
    pub fn get_chunk_count(&self) -> usize {
        self.heap_indexes.len()
    }

    /// Releases the chunks that have become empty, with one system call each, and returns their number.
    /// The others serve allocations again, so a store that was omitted only keeps memory resident.
    pub fn release_chunks(&mut self) -> usize {
        let finish_chunk = |&(chunk_number, heap_index): &(usize, usize)| {
            heap::finish_evacuation(heap_index, chunk_number * CHUNK_BYTES)
        };
        self.heap_indexes.drain().filter(finish_chunk).count()
    }

    /// Moves `block` if its chunk is evacuating, and subtracts the work from `byte_budget`.
    #[inline]
    pub(crate) fn visit_block(&self, block: &mut Block, byte_budget: &mut usize) {
        let heap_index = self.heap_indexes.get(&(block.get_address() / CHUNK_BYTES));
        let work_bytes = heap_index.map_or(VISIT_WORK_BYTES, |&heap_index| {
            RELOCATION_WORK_BYTES + block.relocate_allocation(heap_index)
        });
        *byte_budget = byte_budget.saturating_sub(work_bytes);
    }
}

impl Drop for Compaction {
    fn drop(&mut self) {
        self.release_chunks();
        IS_COMPACTING.store(false, Ordering::Release);
    }
}
