//! Writes an image to the server's disk, outside the log (R45).

use std::sync::Arc;

use stampede_base::{ImageChunk, ImageEvent, ImageSwitch};
use stampede_mutation::is_mutated;
use stampede_protocol::frame::FrameBody;
use stampede_protocol::id::PartitionId;
use stampede_protocol::image::ImagePart;

use crate::Context;
use crate::shared::disk::{DiskRecord, DiskWriter};

/// A chunk on disk has the size of this many parts of a stream.
const PARTS_PER_CHUNK: usize = 4;
/// Fewer remaining bytes are logged with the switch, because a chunk takes a whole block.
const MIN_CHUNK_BYTES: usize = 256;

/// One unfinished image. It must end in [`Self::switch_to_image`] or [`Self::cancel_image`].
pub struct ImageWriter {
    partition: PartitionId,
    /// The sequence numbers of the first and the last chunk, or 0.
    image_id: u64,
    last_sequence: u64,
    chunk_count: usize,
    /// The records that are in no chunk yet.
    records: Vec<u8>,
}

impl ImageWriter {
    pub fn new(partition: PartitionId) -> Self {
        Self { partition, image_id: 0, last_sequence: 0, chunk_count: 0, records: Vec::new() }
    }

    /// Returns the sequence number of the last chunk, or 0.
    pub fn get_last_sequence(&self) -> u64 {
        self.last_sequence
    }

    pub fn write_part(&mut self, part: ImagePart<'_>, context: &mut Context<'_>) {
        self.write_record(&DiskRecord::Image(part), context);
    }

    pub fn write_record(&mut self, record: &DiskRecord<'_>, context: &mut Context<'_>) {
        let disk = &mut context.shared.disk;
        if !disk.is_enabled() {
            return;
        }
        let old_bytes = self.records.len();
        record.write_frame(&mut self.records, self.partition);
        disk.image_bytes += (self.records.len() - old_bytes) as u64;
        if self.records.len() >= PARTS_PER_CHUNK * context.turn.settings.image_chunk_bytes {
            self.write_chunk(disk);
        }
    }

    /// Ends the last chunk, so that a later switch logs next to nothing.
    pub fn flush_records(&mut self, disk: &mut DiskWriter) {
        if self.records.len() >= MIN_CHUNK_BYTES {
            self.write_chunk(disk);
        }
    }

    /// Makes the image replace all that the partition has on disk, with the open batch. What is not known
    /// to be durable moves into that batch, which so waits for no other write.
    pub fn switch_to_image(self, disk: &mut DiskWriter) {
        let Self { partition, image_id, mut chunk_count, records, .. } = self;
        if !disk.is_enabled() {
            return;
        }
        let record_offset = disk.batch.records.len();
        for chunk in disk.unsynced_chunks.iter().filter(|chunk| chunk.image_id == image_id) {
            if !is_mutated("switch-omits-unsynced-chunks") {
                disk.batch.records.extend_from_slice(&chunk.records);
            }
            chunk_count -= 1;
        }
        disk.unsynced_chunks.retain(|chunk| chunk.image_id != image_id);
        disk.batch.records.extend_from_slice(&records);
        let switch = ImageSwitch { partition, image_id, chunk_count, record_offset };
        disk.batch.image_events.push(ImageEvent::Switch(switch));
    }

    pub fn cancel_image(self, disk: &mut DiskWriter) {
        if self.chunk_count > 0 {
            disk.unsynced_chunks.retain(|chunk| chunk.image_id != self.image_id);
            disk.batch.image_events.push(ImageEvent::Cancel(self.image_id));
        }
    }

    fn write_chunk(&mut self, disk: &mut DiskWriter) {
        disk.last_chunk_sequence += 1;
        self.last_sequence = disk.last_chunk_sequence;
        if self.chunk_count == 0 {
            self.image_id = self.last_sequence;
        }
        self.chunk_count += 1;
        let chunk = ImageChunk {
            partition: self.partition,
            image_id: self.image_id,
            sequence: self.last_sequence,
            records: Arc::new(std::mem::take(&mut self.records)),
        };
        if chunk.sequence > disk.report.chunk_sequence {
            disk.unsynced_chunks.push_back(chunk.clone());
        }
        disk.batch.image_events.push(ImageEvent::Chunk(chunk));
    }
}
