//! Reads and verifies the images. Any number of threads can do that at once.

use std::io::ErrorKind;

use stampede_protocol::frame::Frame;
use stampede_protocol::id::PartitionId;

use super::Recovery;
use super::damage::format_partitions;
use crate::batch::Record;
use crate::error::{IoContext, WalError};
use crate::file_system::{BlockBuffer, FileSystem};
use crate::format::image::{ChunkError, StoredImage, decode_chunk};
use crate::format::manifest::{PartitionBase, RecordPosition, format_segment_name};

const MAX_READ_BYTES: u64 = 2 << 20;

/// Consecutive verified records of one image.
pub struct LoadedChunk {
    records: Vec<u8>,
    /// The space that the chunk takes on disk.
    pub stored_bytes: u64,
}

impl LoadedChunk {
    /// Iterates over the records, in order.
    pub fn iterate_records(&self) -> impl Iterator<Item = Record<'_>> {
        let mut frames = &self.records[..];
        std::iter::from_fn(move || {
            let frame = Frame::split(&mut frames, usize::MAX).ok()??;
            Some(Record { partition: frame.partition, body: frame.get_body() })
        })
    }
}

impl<F: FileSystem> Recovery<F> {
    /// Returns the partitions for which [`Self::read_image`] must precede [`Self::replay`].
    pub fn list_images(&self) -> Vec<PartitionId> {
        let is_needed = |(partition, base): &(PartitionId, &PartitionBase)| {
            !base.image.extents.is_empty() && !self.damage.is_lost(*partition, base.start.group)
        };
        self.manifest.iterate_bases().filter(is_needed).map(|(partition, _)| partition).collect()
    }

    /// Returns the size on disk of all images and segments.
    pub fn count_stored_bytes(&self) -> u64 {
        let extents = self.manifest.iterate_bases().flat_map(|(_, base)| &base.image.extents);
        let segments = self.manifest.sealed_segments.iter();
        extents.map(|extent| extent.length).chain(segments.map(|sealed| sealed.entry.length)).sum()
    }

    /// Passes the chunks of the image of `partition` to `consume`, in order. It stops at a damaged or
    /// missing one, which the next [`Self::replay`] reports.
    pub fn read_image(
        &self,
        partition: PartitionId,
        mut consume: impl FnMut(LoadedChunk),
    ) -> Result<(), WalError> {
        let Some(PartitionBase { image, .. }) = self.manifest.get_base(partition) else {
            return Ok(());
        };
        let (mut blocks, mut undecoded) = (BlockBuffer::default(), Vec::new());
        let mut unread_bytes: u64 = image.extents.iter().map(|extent| extent.length).sum();
        let mut seed = image.marker;
        for extent in &image.extents {
            let name = format_segment_name(extent.file_number);
            for start in extent.get_range().step_by(MAX_READ_BYTES as usize) {
                let end = extent.get_range().end.min(start + MAX_READ_BYTES);
                match self.file_system.read_range(&name, start..end, &mut blocks) {
                    Err(error) if error.kind() == ErrorKind::NotFound => blocks.set_length(0),
                    result => result.add_context("read", &name)?,
                }
                unread_bytes -= end - start;
                undecoded.extend_from_slice(&blocks);
                let mut input = &undecoded[..];
                let is_intact = loop {
                    let input_bytes = input.len();
                    match decode_chunk::<F>(&mut input, seed) {
                        Ok(records) => consume(LoadedChunk {
                            records,
                            stored_bytes: (input_bytes - input.len()) as u64,
                        }),
                        Err(ChunkError::Incomplete) => break unread_bytes > 0 || input.is_empty(),
                        Err(ChunkError::Damaged) => break false,
                    }
                    seed = seed.wrapping_add(1);
                };
                if !is_intact || (blocks.len() as u64) < end - start {
                    self.damaged_images.lock().expect("no reader panics").insert(partition, name);
                    return Ok(());
                }
                undecoded.drain(..undecoded.len() - input.len());
            }
        }
        Ok(())
    }

    /// Fails if any image was damaged. Its partition then loses it, with the records that complete it.
    pub(super) fn discard_damaged_images(&mut self) -> Result<(), WalError> {
        let damaged = std::mem::take(self.damaged_images.get_mut().expect("no reader panics"));
        let Some(name) = damaged.values().next() else { return Ok(()) };
        for &partition in damaged.keys() {
            let start =
                RecordPosition { index: u32::MAX as usize, ..self.manifest.get_start(partition) };
            self.manifest
                .replace_base(partition, PartitionBase { start, image: StoredImage::default() });
        }
        let (count, list) = (damaged.len(), format_partitions(damaged.keys()));
        Err(WalError::from_damage(
            name,
            format!("{count} of the partitions lost their images: {list}"),
        ))
    }
}
