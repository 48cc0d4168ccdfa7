//! A checkpoint: an image of a replica's own copy, which lets the server drop its earlier records.

use stampede_protocol::handshake::Durability;
use stampede_protocol::id::{LogIndex, LogPosition};
use stampede_protocol::image::ImagePart;

use super::{ImageSource, ImageWriter, OutgoingImage};
use crate::coverage_marks::Mark;
use crate::log::{EntryRun, ReplicatedLog};
use crate::record_writer::create_entries_record;
use crate::shared::disk::{DiskRecord, DiskWriter};
use crate::{Context, LocalCopy};

/// The result of one call of [`LocalCopy::write_checkpoint_part`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum CheckpointStep {
    /// A part or the switch was written.
    Written {
        /// The work for the rows that the part has skipped.
        skip_work_bytes: usize,
    },
    /// The written part only repeats entries that were committed since the previous one.
    Repeated,
    /// The image is complete, and its switch waits until the chunk with this sequence number is durable.
    Syncing(u64),
    /// The checkpoint waits for a commit or for the end of a fetch.
    Blocked,
    /// The checkpoint was cancelled, because the disk has no space for it now.
    OutOfSpace,
    /// The replica needs no record from before the current cycle.
    Complete,
}

/// The checkpoint that one replica writes, if any.
#[derive(Default)]
pub struct Checkpointer {
    running: Option<Box<Checkpoint>>,
}

struct Checkpoint {
    image: OutgoingImage,
    writer: ImageWriter,
    /// The last entry in the image, once that is complete.
    end: Option<LogPosition>,
}

impl Checkpointer {
    #[inline]
    pub fn get_image(&self) -> Option<&OutgoingImage> {
        self.running.as_ref().map(|checkpoint| &checkpoint.image)
    }

    pub fn get_image_mut(&mut self) -> Option<&mut OutgoingImage> {
        self.running.as_mut().map(|checkpoint| &mut checkpoint.image)
    }

    pub fn cancel_checkpoint(&mut self, disk: &mut DiskWriter) {
        if let Some(checkpoint) = self.running.take() {
            checkpoint.writer.cancel_image(disk);
        }
    }
}

impl LocalCopy {
    /// Returns whether a checkpoint has begun, and has neither switched nor been cancelled.
    pub fn has_checkpoint(&self) -> bool {
        self.checkpointer.running.is_some()
    }

    /// Takes the next step of the checkpoint that the current cycle asks for.
    pub fn write_checkpoint_part(&mut self, context: &mut Context<'_>) -> CheckpointStep {
        let (partition, pressure) = (self.get_partition(), context.turn.pressure.log);
        let disk = &mut context.shared.disk;
        if self.get_checkpoint_segment() >= disk.report.cycle_start_segment {
            return CheckpointStep::Complete;
        }
        // The checkpoint would replace the copy on disk by a tombstone, which blocks a restart election.
        let is_final = context.turn.settings.durability == Durability::Memory;
        if self.is_unloaded() && !is_final && !pressure.is_space_exhausted {
            return CheckpointStep::Blocked;
        }
        if !self.log.has_copy() {
            let keeps_state = self.is_unloaded() && is_final;
            let create_record =
                if keeps_state { DiskRecord::UnloadedCopy } else { DiskRecord::Tombstone };
            self.switch_to_image(
                ImageWriter::new(partition),
                &create_record(self.log.get_base()),
                self.log.get_last_index(),
                context,
            );
            return CheckpointStep::Written { skip_work_bytes: 0 };
        }
        let has_log_lease = self.has_log_lease();
        let source = ImageSource { log: &self.log, state: &self.state };
        let checkpoint = self.checkpointer.running.get_or_insert_with(|| {
            let (image, writer) = (OutgoingImage::new(source, false), ImageWriter::new(partition));
            Box::new(Checkpoint { image, writer, end: None })
        });
        let last_sequence = checkpoint.writer.get_last_sequence();
        if let Some(end) = checkpoint.end.filter(|_| last_sequence <= disk.report.chunk_sequence) {
            self.finish_checkpoint(end, context);
            return CheckpointStep::Written { skip_work_bytes: 0 };
        } else if !pressure.has_image_space(partition) {
            self.checkpointer.cancel_checkpoint(disk);
            context.record_mark(Mark::ImageExceedsDisk);
            return CheckpointStep::OutOfSpace;
        } else if checkpoint.end.is_some() {
            return CheckpointStep::Syncing(last_sequence);
        }
        let covered_index = checkpoint.image.get_index();
        match checkpoint.image.poll_part(source, context.turn.settings.image_chunk_bytes) {
            None => return CheckpointStep::Blocked,
            Some(ImagePart::Aborted) => self.checkpointer.cancel_checkpoint(disk),
            Some(ImagePart::End(end)) => {
                checkpoint.writer.write_part(ImagePart::End(end), context);
                if has_log_lease && can_save_leased_entries(context) {
                    write_leased_entries(
                        &mut checkpoint.writer,
                        &self.log,
                        end.position.index,
                        context,
                    );
                }
                // With the uncommitted entries in the image, a cycle needs next to no space in the log.
                let (mut index, last) = (end.position.index, self.log.get_last_position());
                while index < last.index {
                    let run = self.log.get_run(index, last.index);
                    let previous_index = std::mem::replace(&mut index, run.last_index);
                    checkpoint.writer.write_record(
                        &create_entries_record(&self.log, previous_index, run),
                        context,
                    );
                }
                checkpoint.writer.flush_records(&mut context.shared.disk);
                checkpoint.end = Some(last);
            }
            Some(part) => {
                checkpoint.writer.write_part(part, context);
                if matches!(part, ImagePart::Records { index, .. } if index > covered_index) {
                    return CheckpointStep::Repeated;
                }
            }
        }
        let image = self.checkpointer.get_image_mut();
        CheckpointStep::Written {
            skip_work_bytes: image.map_or(0, OutgoingImage::take_skip_work_bytes),
        }
    }

    /// Switches to the durable checkpoint up to `end`, unless the log was trimmed or truncated past that meanwhile.
    fn finish_checkpoint(&mut self, end: LogPosition, context: &mut Context<'_>) {
        if !self.log.has_position(end) {
            self.checkpointer.cancel_checkpoint(&mut context.shared.disk);
        } else if let Some(checkpoint) = self.checkpointer.running.take() {
            // This record holds the present commit index.
            let run = EntryRun {
                epoch: end.epoch,
                first_index: end.index + 1,
                last_index: end.index,
                bytes: &[],
            };
            let record = create_entries_record(&self.log, end.index, run);
            self.switch_to_image(checkpoint.writer, &record, end.index, context);
        }
    }
}

/// Returns whether this is the final checkpoint of a server without a log on disk, and all of its memory would
/// fit on the disk. So the entries for readers never take the space of the rows.
fn can_save_leased_entries(context: &Context<'_>) -> bool {
    let resources = &context.turn.resources;
    context.turn.settings.durability == Durability::Memory
        && resources.resident_bytes <= resources.max_disk_data_bytes
}

/// Writes the entries of `log` up to `end_index`, where the image of `writer` has ended.
fn write_leased_entries(
    writer: &mut ImageWriter,
    log: &ReplicatedLog,
    end_index: LogIndex,
    context: &mut Context<'_>,
) {
    let mut previous = log.get_base();
    while previous.index < end_index {
        let EntryRun { epoch, last_index, bytes, .. } = log.get_run(previous.index, end_index);
        writer
            .write_record(&DiskRecord::LeasedEntries { previous, epoch, entries: bytes }, context);
        previous = LogPosition { epoch, index: last_index };
    }
}
