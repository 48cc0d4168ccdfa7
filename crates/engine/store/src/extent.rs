//! The allocator of blocks that are too large for a size class.
//!
//! A block takes the first gap that fits it, and adjacent gaps merge. Size classes of this magnitude
//! would keep a partly used chunk for each class and thread.

use std::collections::BTreeSet;
use std::ops::Range;

use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::chunk::{CHUNK_BYTES, acquire_chunk};

/// The global allocator gives each larger block its own pages, so those need no compaction.
pub(crate) const MAX_EXTENT_BYTES: usize = 512 << 10;
/// A chunk is evacuated only if that frees at least this much.
const MIN_RECLAIMED_BYTES: usize = CHUNK_BYTES / 64;

#[derive(Default)]
struct ExtentChunk {
    /// The unused offsets, in ascending order. No two ranges are adjacent.
    gaps: Vec<Range<u32>>,
    max_gap_bytes: usize,
    live_bytes: usize,
    /// The largest block since the chunk was empty.
    max_block_bytes: usize,
    is_evacuating: bool,
}

impl ExtentChunk {
    /// Returns the unused bytes, less the remainder that the blocks could leave in a new chunk too.
    fn count_reclaimable_bytes(&self) -> usize {
        let byte_count = (CHUNK_BYTES - self.live_bytes).saturating_sub(self.max_block_bytes);
        if byte_count < MIN_RECLAIMED_BYTES || self.live_bytes == 0 { 0 } else { byte_count }
    }

    /// Returns the offset of a new block. `size` is at most `max_gap_bytes`.
    fn allocate_offset(&mut self, size: usize) -> usize {
        let index = self.gaps.iter().position(|gap| gap.len() >= size).expect("a gap fits size");
        let gap = self.gaps[index].clone();
        self.gaps[index].start += size as u32;
        if gap.len() == size {
            self.gaps.remove(index);
        }
        if gap.len() == self.max_gap_bytes {
            self.max_gap_bytes = self.gaps.iter().map(Range::len).max().unwrap_or(0);
        }
        self.live_bytes += size;
        self.max_block_bytes = self.max_block_bytes.max(size);
        gap.start as usize
    }

    fn insert_gap(&mut self, offset: usize, size: usize) {
        let mut gap = offset as u32..(offset + size) as u32;
        let index = self.gaps.partition_point(|other| other.start < gap.start);
        if self.gaps.get(index).is_some_and(|next| next.start == gap.end) {
            gap.end = self.gaps.remove(index).end;
        }
        match self.gaps[..index].last_mut().filter(|previous| previous.end == gap.start) {
            Some(previous) => (gap.start, previous.end) = (previous.start, gap.end),
            None => self.gaps.insert(index, gap.clone()),
        }
        self.max_gap_bytes = self.max_gap_bytes.max(gap.len());
    }
}

/// The chunks of one heap that hold large blocks. It computes addresses, and accesses no block.
pub(crate) struct Extents {
    /// Indexed by address.
    chunks: FxHashMap<usize, ExtentChunk>,
    /// The `max_gap_bytes` and the address of each chunk that is not evacuating.
    available_chunks: BTreeSet<(usize, usize)>,
}

impl Extents {
    pub(crate) const fn new() -> Self {
        Self { chunks: FxHashMap::with_hasher(FxBuildHasher), available_chunks: BTreeSet::new() }
    }

    pub(crate) fn has_block(&self, address: usize) -> bool {
        self.chunks.contains_key(&(address - address % CHUNK_BYTES))
    }

    pub(crate) fn get_chunk_count(&self) -> usize {
        self.chunks.len()
    }

    /// Returns the address of a new block. `size` is at most [`MAX_EXTENT_BYTES`].
    pub(crate) fn allocate_block(&mut self, size: usize) -> usize {
        let best_fit = self.available_chunks.extract_if((size, 0).., |_| true).next();
        let chunk_address = best_fit.map_or_else(acquire_chunk, |(_, address)| address);
        let chunk = self.chunks.entry(chunk_address).or_default();
        if best_fit.is_none() {
            chunk.insert_gap(0, CHUNK_BYTES);
        }
        let offset = chunk.allocate_offset(size);
        self.available_chunks.insert((chunk.max_gap_bytes, chunk_address));
        chunk_address + offset
    }

    /// Frees a block. Returns the address of its chunk if the caller must release that. One idle
    /// chunk stays, to absorb oscillating demand.
    pub(crate) fn free_block(&mut self, address: usize, size: usize) -> Option<usize> {
        let chunk_address = address - address % CHUNK_BYTES;
        let chunk = self.chunks.get_mut(&chunk_address).expect("a chunk contains address");
        self.available_chunks.remove(&(chunk.max_gap_bytes, chunk_address));
        chunk.insert_gap(address % CHUNK_BYTES, size);
        chunk.live_bytes -= size;
        if chunk.is_evacuating {
            return None;
        }
        if chunk.live_bytes == 0 {
            chunk.max_block_bytes = 0;
            if self.available_chunks.last() >= Some(&(CHUNK_BYTES, 0)) {
                self.chunks.remove(&chunk_address);
                return Some(chunk_address);
            }
        }
        self.available_chunks.insert((chunk.max_gap_bytes, chunk_address));
        None
    }

    /// Returns the memory that evacuations could free.
    pub(crate) fn count_reclaimable_bytes(&self) -> usize {
        let byte_counts = self.chunks.values().map(ExtentChunk::count_reclaimable_bytes);
        // The last chunk that an evacuation fills is partly used.
        byte_counts.sum::<usize>().saturating_sub(CHUNK_BYTES)
    }

    /// Stops allocating from the sparsest chunks, whose blocks total at most `growth_budget_bytes`:
    /// the gaps of the others may be too small for them. Returns the addresses of those chunks.
    pub(crate) fn start_evacuation(&mut self, mut growth_budget_bytes: usize) -> Vec<usize> {
        let mut candidates = Vec::from_iter(&mut self.chunks);
        candidates.retain(|(_, chunk)| chunk.count_reclaimable_bytes() > 0);
        candidates.sort_unstable_by_key(|(_, chunk)| chunk.live_bytes);
        let select_chunk = |(&address, chunk): (&usize, &mut ExtentChunk)| {
            growth_budget_bytes = growth_budget_bytes.checked_sub(chunk.live_bytes)?;
            chunk.is_evacuating = true;
            self.available_chunks.remove(&(chunk.max_gap_bytes, address));
            Some(address)
        };
        candidates.into_iter().map_while(select_chunk).collect()
    }

    /// Ends the evacuation of a chunk. Returns whether it is empty, so that the caller must release it.
    pub(crate) fn finish_evacuation(&mut self, chunk_address: usize) -> bool {
        let chunk = self.chunks.get_mut(&chunk_address).expect("the chunk is evacuating");
        if chunk.live_bytes == 0 {
            self.chunks.remove(&chunk_address);
            return true;
        }
        chunk.is_evacuating = false;
        self.available_chunks.insert((chunk.max_gap_bytes, chunk_address));
        false
    }
}
