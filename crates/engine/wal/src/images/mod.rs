//! Stores the images of the partitions in files of the pool, as a state machine without I/O.
//!
//! A new image takes only free blocks, and the one that it replaces is freed once the switch is durable (R45).
//! Nothing on disk refers to an unfinished image, so a crash frees it.

mod extents;
mod write;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use stampede_mutation::is_mutated;
use stampede_protocol::id::PartitionId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::extents::{ExtentAllocator, ExtentList};
pub use self::write::ImageWrite;
use self::write::WriteTarget;
use crate::batch::{ImageChunk, ImageSwitch};
use crate::file_system::{BlockBuffer, FileSystem};
use crate::format::image::{Extent, StoredImage, compute_chunk_bytes};
use crate::format::manifest::{Manifest, format_segment_name};
use crate::options::LogOptions;

/// A write takes no further chunk once it has this size.
const MAX_WRITE_BYTES: u64 = 2 << 20;
/// An image preallocates as much as it has written, but at most this part of the free blocks.
const PREALLOCATION_DIVISOR: u64 = 4;

/// The index of a worker, and its [`ImageChunk::image_id`].
type ImageKey = (u16, u64);

struct UnfinishedImage {
    partition: PartitionId,
    /// Increases with each image of this process.
    number: u64,
    /// The durable chunks, and the stored size of each.
    written: ExtentList,
    chunk_lengths: Vec<u64>,
    /// Keeps the next chunks adjacent, although the chunks of several images alternate.
    preallocated: ExtentList,
}

pub(crate) struct ImageStore<F> {
    file_system: Arc<F>,
    options: LogOptions,
    allocator: ExtentAllocator,
    unfinished: BTreeMap<ImageKey, UnfinishedImage>,
    started_count: u64,
    /// The chunks that are in no write yet, with the indexes of their workers.
    queued_chunks: VecDeque<(u16, ImageChunk)>,
    /// `None` during a write.
    blocks: Option<BlockBuffer>,
    /// The size of the chunks that are queued or being written.
    pub(crate) pending_bytes: u64,
    /// The stored size of the current image of every partition.
    pub(crate) live_bytes: u64,
    /// The stored size of the chunks that became durable since the start.
    pub(crate) synced_bytes: u64,
    /// The finished images whose switches are not yet durable.
    unsynced_switch_count: usize,
    /// Whether an image has not fitted even alone since the last switch.
    pub(crate) is_out_of_space: bool,
    /// See [`LogPressure::exclusive_image`](crate::LogPressure::exclusive_image).
    pub(crate) exclusive_partition: Option<PartitionId>,
}

impl<F: FileSystem> ImageStore<F> {
    pub(crate) fn new(file_system: Arc<F>, options: LogOptions, manifest: &Manifest) -> Self {
        let (mut files, mut live_bytes) = (BTreeMap::<u64, Vec<Extent>>::new(), 0);
        for &extent in manifest.iterate_bases().flat_map(|(_, base)| &base.image.extents) {
            files.entry(extent.file_number).or_default().push(extent);
            live_bytes += extent.length;
        }
        let mut allocator = ExtentAllocator::default();
        for (file_number, used_extents) in files {
            let length = file_system.get_file_length(&format_segment_name(file_number));
            let length = length.unwrap_or(0).min(options.segment_bytes);
            allocator.add_file(file_number, round_down::<F>(length), used_extents);
        }
        Self {
            file_system,
            options,
            allocator,
            unfinished: BTreeMap::new(),
            started_count: 0,
            queued_chunks: VecDeque::new(),
            blocks: Some(BlockBuffer::default()),
            pending_bytes: 0,
            live_bytes,
            synced_bytes: 0,
            unsynced_switch_count: 0,
            is_out_of_space: false,
            exclusive_partition: None,
        }
    }

    pub(crate) fn append_chunk(&mut self, worker_index: u16, chunk: ImageChunk) {
        self.unfinished.entry((worker_index, chunk.image_id)).or_insert_with(|| {
            self.started_count += 1;
            UnfinishedImage {
                partition: chunk.partition,
                number: self.started_count,
                written: ExtentList::default(),
                chunk_lengths: Vec::new(),
                preallocated: ExtentList::default(),
            }
        });
        self.pending_bytes += chunk.records.len() as u64;
        self.queued_chunks.push_back((worker_index, chunk));
    }

    /// Returns whether the chunks that `switch` keeps are durable.
    pub(crate) fn can_switch(&self, worker_index: u16, switch: &ImageSwitch) -> bool {
        let image = self.unfinished.get(&(worker_index, switch.image_id));
        switch.chunk_count <= image.map_or(0, |image| image.chunk_lengths.len())
    }

    /// Ends the image of `switch`. [`Self::complete_switch`] must follow once that is durable.
    pub(crate) fn start_switch(&mut self, worker_index: u16, switch: &ImageSwitch) -> StoredImage {
        self.unsynced_switch_count += 1;
        self.end_image((worker_index, switch.image_id), switch.chunk_count)
    }

    /// Frees `replaced`, which an image of `new_bytes` has durably replaced.
    pub(crate) fn complete_switch(&mut self, new_bytes: u64, replaced: &[Extent]) {
        self.unsynced_switch_count -= 1;
        self.is_out_of_space = false;
        self.live_bytes += new_bytes;
        self.live_bytes -= replaced.iter().map(|extent| extent.length).sum::<u64>();
        self.allocator.free_extents(replaced.iter().copied());
    }

    pub(crate) fn cancel_image(&mut self, worker_index: u16, image_id: u64) {
        self.end_image((worker_index, image_id), 0);
    }

    /// Returns whether [`Self::poll_write`] has work.
    pub(crate) fn can_start_write(&self) -> bool {
        self.blocks.is_some() && self.count_missing_bytes() == Some(0)
    }

    /// Returns whether the next chunk waits for another file.
    pub(crate) fn needs_file(&self) -> bool {
        self.blocks.is_some() && self.count_missing_bytes() > Some(0)
    }

    pub(crate) fn poll_write(&mut self) -> Option<ImageWrite<F>> {
        if !self.can_start_write() {
            return None;
        }
        let (mut chunks, mut targets, mut write_bytes) = (Vec::new(), BTreeMap::new(), 0);
        while write_bytes < MAX_WRITE_BYTES && self.count_missing_bytes() == Some(0) {
            let (worker_index, chunk) = self.queued_chunks.pop_front()?;
            let key = (worker_index, chunk.image_id);
            let byte_count = compute_chunk_bytes::<F>(chunk.records.len()) as u64;
            let extents = self.allocate_chunk(key, byte_count);
            let image = &self.unfinished[&key];
            let target = targets.entry(key).or_insert_with(|| WriteTarget {
                first_seed: self
                    .compute_marker(image)
                    .wrapping_add(image.chunk_lengths.len() as u64),
                unused: ExtentList::default(),
                written: ExtentList::default(),
                chunk_lengths: Vec::new(),
            });
            target.unused.append_extents(extents);
            chunks.push((worker_index, chunk));
            write_bytes += byte_count;
        }
        let file_system = Arc::clone(&self.file_system);
        Some(ImageWrite { file_system, chunks, targets, blocks: self.blocks.take()? })
    }

    /// Ends `write`. If it `is_durable`, `report` gets the worker index and the sequence number of each
    /// chunk. Otherwise they are queued again.
    pub(crate) fn finish_write(
        &mut self,
        write: ImageWrite<F>,
        is_durable: bool,
        mut report: impl FnMut(u16, u64),
    ) {
        self.pending_bytes -= write.count_bytes();
        self.blocks = Some(write.blocks);
        for (key, WriteTarget { mut unused, written, chunk_lengths, .. }) in write.targets {
            if let Some(image) = self.unfinished.get_mut(&key).filter(|_| is_durable) {
                self.synced_bytes += written.count_bytes();
                image.written.append_extents(written.0);
                image.chunk_lengths.extend(chunk_lengths);
                unused.append_extents(image.preallocated.0.drain(..));
                image.preallocated = unused;
            } else {
                self.allocator.free_extents(written.0.into_iter().chain(unused.0));
            }
        }
        for (worker_index, chunk) in write.chunks.into_iter().rev() {
            if is_durable {
                report(worker_index, chunk.sequence);
            } else if self.unfinished.contains_key(&(worker_index, chunk.image_id)) {
                self.pending_bytes += chunk.records.len() as u64;
                self.queued_chunks.push_front((worker_index, chunk));
            }
        }
    }

    /// Asks the workers to cancel images, because the next chunk has no space and no file can be added. The
    /// oldest one continues as long as cancellations or switches can free space for it.
    pub(crate) fn handle_exhaustion(&mut self) {
        let oldest = self.unfinished.values().min_by_key(|image| image.number);
        let Some(partition) = self.exclusive_partition.or(oldest.map(|image| image.partition))
        else {
            return;
        };
        if self.unsynced_switch_count == 0 {
            let has_others = self.unfinished.values().any(|image| image.partition != partition);
            self.is_out_of_space |= !has_others;
            self.exclusive_partition = Some(if has_others { partition } else { PartitionId::NONE });
        }
    }

    pub(crate) fn add_file(&mut self, file_number: u64) {
        self.allocator.add_file(
            file_number,
            round_down::<F>(self.options.segment_bytes),
            Vec::new(),
        );
    }

    /// Removes a file without any image, unless the unfinished ones are about to need it.
    pub(crate) fn take_empty_file(&mut self) -> Option<u64> {
        let kept_bytes = self.pending_bytes
            + u64::from(!self.unfinished.is_empty()) * self.options.segment_bytes;
        let has_excess = self.allocator.get_free_bytes()
            >= kept_bytes + round_down::<F>(self.options.segment_bytes);
        has_excess.then(|| self.allocator.take_empty_file()).flatten()
    }

    pub(crate) fn has_file(&self, file_number: u64) -> bool {
        self.allocator.has_file(file_number)
    }

    pub(crate) fn count_files(&self) -> u64 {
        self.allocator.count_files()
    }

    /// Returns how much space the next chunk lacks, or `None` if none is queued.
    fn count_missing_bytes(&self) -> Option<u64> {
        let (_, chunk) = self.queued_chunks.front()?;
        let byte_count = compute_chunk_bytes::<F>(chunk.records.len()) as u64;
        let preallocations = self.unfinished.values().map(|image| image.preallocated.count_bytes());
        Some(match byte_count.saturating_sub(self.allocator.get_free_bytes()) {
            0 => 0,
            missing_bytes => missing_bytes.saturating_sub(preallocations.sum()),
        })
    }

    /// Takes `byte_count` bytes for the image `key`. They must be free or preallocated by any image.
    fn allocate_chunk(&mut self, key: ImageKey, byte_count: u64) -> Vec<Extent> {
        let Self { allocator, unfinished, .. } = self;
        if allocator.get_free_bytes() + unfinished[&key].preallocated.count_bytes() < byte_count {
            allocator.free_extents(
                unfinished.values_mut().flat_map(|image| image.preallocated.0.drain(..)),
            );
        }
        let image = unfinished.get_mut(&key).expect("the image of a queued chunk is unfinished");
        let missing_bytes = byte_count.saturating_sub(image.preallocated.count_bytes());
        if missing_bytes > 0 {
            let ample_bytes =
                image.written.count_bytes().min(allocator.get_free_bytes() / PREALLOCATION_DIVISOR);
            allocator.allocate_extents(
                missing_bytes.max(round_down::<F>(ample_bytes)),
                &mut image.preallocated,
            );
        }
        image.preallocated.take_prefix(byte_count)
    }

    /// Returns the first `chunk_count` chunks of the image `key`, and frees the others.
    fn end_image(&mut self, key: ImageKey, chunk_count: usize) -> StoredImage {
        let Some(mut image) = self.unfinished.remove(&key) else { return StoredImage::default() };
        self.queued_chunks.retain(|(worker_index, chunk)| {
            let is_ended = (*worker_index, chunk.image_id) == key;
            self.pending_bytes -= if is_ended { chunk.records.len() as u64 } else { 0 };
            !is_ended
        });
        self.exclusive_partition
            .take_if(|&mut partition| partition == image.partition || self.unfinished.is_empty());
        let extents = image.written.take_prefix(image.chunk_lengths[..chunk_count].iter().sum());
        let marker = self.compute_marker(&image);
        self.allocator.free_extents(image.written.0.into_iter().chain(image.preallocated.0));
        StoredImage { marker, extents }
    }

    fn compute_marker(&self, image: &UnfinishedImage) -> u64 {
        let number = if is_mutated("image-marker-is-constant") { 1 } else { image.number };
        xxh3_64_with_seed(&number.to_le_bytes(), !self.options.seed)
    }
}

fn round_down<F: FileSystem>(byte_count: u64) -> u64 {
    byte_count - byte_count % F::BLOCK_BYTES as u64
}
