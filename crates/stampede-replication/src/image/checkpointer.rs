//! A checkpoint: an image stream into the server's write-ahead log.

use stampede_base::SyncReport;
use stampede_protocol::image::ImagePart;

use super::{ImageSource, OutgoingImage};
use crate::Context;
use crate::hard_state::HardState;
use crate::record_writer::RecordWriter;
use crate::shared::disk::DiskRecord;

/// The result of one call of [`LocalCopy::write_checkpoint_part`](crate::LocalCopy).
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum CheckpointStep {
    /// A part was written, and more follow.
    Written {
        /// The work for the rows that the part has skipped.
        skip_work_bytes: usize,
    },
    /// The written part only repeats entries that were committed since the previous one.
    Repeated,
    /// The checkpoint waits for a commit or for the end of a fetch.
    Blocked,
    /// The replica needs no record from before the current cycle.
    Complete,
}

/// Writes the checkpoints of one replica.
#[derive(Default)]
pub struct Checkpointer {
    running: Option<Box<Checkpoint>>,
}

struct Checkpoint {
    image: OutgoingImage,
    /// The segment in which the stream began.
    start_segment: u64,
}

impl Checkpointer {
    #[inline]
    pub fn get_image(&self) -> Option<&OutgoingImage> {
        self.running.as_ref().map(|checkpoint| &checkpoint.image)
    }

    pub fn get_image_mut(&mut self) -> Option<&mut OutgoingImage> {
        self.running.as_mut().map(|checkpoint| &mut checkpoint.image)
    }

    /// Writes the next part of the checkpoint that the current cycle asks for. A running fetch of the
    /// replica began in `fetch_segment`.
    pub fn write_part(
        &mut self,
        source: ImageSource<'_>,
        hard_state: HardState,
        fetch_segment: Option<u64>,
        records: &mut RecordWriter,
        context: &mut Context<'_>,
    ) -> CheckpointStep {
        let log = source.log;
        let disk = &mut context.shared.disk;
        let SyncReport { segment_number, cycle_start_segment, .. } = disk.report;
        if records.get_checkpoint_segment() >= cycle_start_segment {
            self.running = None;
            return CheckpointStep::Complete;
        }
        if !log.has_copy() {
            // The first parts of a running fetch must stay in the log.
            let start_segment = fetch_segment.unwrap_or(segment_number);
            if start_segment < cycle_start_segment {
                return CheckpointStep::Blocked;
            }
            records.write_record(&DiskRecord::Tombstone(log.get_base()), disk);
            records.finish_image(log, hard_state, log.get_last_index(), start_segment, context);
            return CheckpointStep::Written { skip_work_bytes: 0 };
        }
        // The log may later begin between the start of the fetch and that of this checkpoint. A
        // replay would then load the old copy, and miss the image that replaced it.
        if fetch_segment.is_some() && self.running.is_none() {
            return CheckpointStep::Blocked;
        }
        let checkpoint = self.running.get_or_insert_with(|| {
            Box::new(Checkpoint {
                image: OutgoingImage::new(source, false),
                start_segment: segment_number,
            })
        });
        let covered_index = checkpoint.image.get_index();
        let chunk_bytes = context.turn.settings.image_chunk_bytes;
        let Some(part) = checkpoint.image.poll_part(source, chunk_bytes) else {
            return CheckpointStep::Blocked;
        };
        // No message waits for the part, so it does not count as the replica's newest record.
        disk.write_record(records.get_partition(), &DiskRecord::Checkpoint(part));
        match part {
            ImagePart::End(end) => {
                records.finish_image(
                    log,
                    hard_state,
                    end.position.index,
                    checkpoint.start_segment,
                    context,
                );
                self.running = None;
            }
            ImagePart::Aborted => self.running = None,
            ImagePart::Records { index, .. } if index > covered_index => {
                return CheckpointStep::Repeated;
            }
            _ => {}
        }
        let skip_work_bytes = self.get_image_mut().map_or(0, OutgoingImage::take_skip_work_bytes);
        CheckpointStep::Written { skip_work_bytes }
    }
}
