//! Connects the images to the log: their chunks bypass it, and their switches are part of it (R45).

use stampede_mutation::is_mutated;

use super::WalWriter;
use crate::batch::{ImageEvent, ImageSwitch};
use crate::error::WalError;
use crate::file_system::FileSystem;
use crate::format::batch::EncodedBatch;
use crate::format::manifest::RecordPosition;
use crate::images::ImageWrite;

impl<F: FileSystem> WalWriter<F> {
    /// Returns whether [`Self::poll_image_write`] has work.
    pub fn needs_image_write(&self) -> bool {
        self.images.can_start_write()
    }

    /// Returns the write of the oldest chunks, unless one is in progress or maintenance must come first.
    pub fn poll_image_write(&mut self) -> Option<ImageWrite<F>> {
        self.images.poll_write()
    }

    /// Ends `write`, for which [`ImageWrite::write_blocking`] has returned `result`. After an error its
    /// chunks are queued again.
    pub fn handle_image_write(
        &mut self,
        write: ImageWrite<F>,
        result: Result<(), WalError>,
    ) -> Result<(), WalError> {
        self.images.finish_write(write, result.is_ok(), |worker_index, sequence| {
            let report = self.unsent_reports.entry(worker_index).or_default();
            report.chunk_sequence = report.chunk_sequence.max(sequence);
        });
        self.queue_waiting_batches();
        self.check_image_space();
        result
    }

    /// Returns the size of the chunks that a batch or the end of a final checkpoint waits for.
    pub(super) fn count_awaited_image_bytes(&self) -> u64 {
        let is_awaited = !self.options.is_durable || !self.waiting_batches.is_empty();
        if is_awaited { self.images.pending_bytes } else { 0 }
    }

    pub(super) fn append_image_batch(&mut self, worker_index: u16, mut batch: EncodedBatch) {
        for event in std::mem::take(&mut batch.source.image_events) {
            match event {
                ImageEvent::Chunk(chunk) => self.images.append_chunk(worker_index, chunk),
                ImageEvent::Cancel(image_id) => {
                    self.images.cancel_image(worker_index, image_id);
                    self.release_image_files();
                }
                ImageEvent::Switch(_) => batch.source.image_events.push(event),
            }
        }
        self.waiting_batches.push_back((worker_index, batch));
        self.queue_waiting_batches();
        self.check_image_space();
    }

    /// Queues the leading batches whose switches keep only durable chunks.
    fn queue_waiting_batches(&mut self) {
        while let Some((worker_index, mut batch)) =
            self.waiting_batches.pop_front_if(|(worker_index, batch)| {
                iterate_switches(batch).all(|switch| self.images.can_switch(*worker_index, switch))
            })
        {
            let switches = Vec::from_iter(iterate_switches(&batch).map(|switch| {
                (
                    switch.partition,
                    switch.record_offset,
                    self.images.start_switch(worker_index, switch),
                )
            }));
            if !switches.is_empty() {
                batch.set_switches(switches);
            }
            self.queue_batch(worker_index, batch);
        }
    }

    /// Applies the switches of `batch`, which is durable at `position` in the active segment. That frees the
    /// images that they replace, and the segments that no partition needs any more.
    pub(super) fn complete_switches(&mut self, batch: &mut EncodedBatch, position: RecordPosition) {
        let mut partitions = Vec::new();
        for ((partition, switch), index) in batch.take_switches().into_iter().zip(position.index..)
        {
            let base = switch.into_base(RecordPosition { index, ..position });
            let new_bytes = base.image.extents.iter().map(|extent| extent.length).sum();
            let replaced = self.segments.manifest.replace_base(partition, base);
            self.images.complete_switch(
                new_bytes,
                replaced.as_ref().map_or(&[], |base| &base.image.extents),
            );
            partitions.push(partition);
        }
        let (was_checkpointing, old_first_segment) =
            (self.is_checkpointing(), self.checkpoints.get_first_segment());
        self.checkpoints.record_batch(
            batch.source.partition_total,
            &partitions,
            self.segments.get_segment_number(),
        );
        let has_obsolete_segments = self.checkpoints.get_first_segment() > old_first_segment;
        if has_obsolete_segments {
            self.drop_obsolete_segments();
            self.release_image_files();
        }
        if !partitions.is_empty() {
            if !is_mutated("switch-group-is-reused") {
                self.segments.manifest.durable_end_group = position.group + 1;
            }
            self.check_image_space();
        }
        if was_checkpointing && !self.is_checkpointing() {
            self.is_manifest_stale = true;
            self.metrics.checkpoint_count += 1;
            self.cycle_boundary_offset = self.segments.get_end_offset();
        }
    }

    /// The sample counts a short segment as a whole one, which must not turn into free space.
    fn drop_obsolete_segments(&mut self) {
        let old_count = self.count_files();
        self.segments.drop_segments_before(self.checkpoints.get_first_segment());
        let short_bytes = old_count.saturating_sub(self.count_files()) * self.options.segment_bytes;
        self.sample.available_bytes = self.sample.available_bytes.saturating_sub(short_bytes);
        self.sample.capacity_bytes = self.sample.capacity_bytes.min(self.sample.available_bytes);
    }
}

fn iterate_switches(batch: &EncodedBatch) -> impl Iterator<Item = &ImageSwitch> {
    batch.source.image_events.iter().filter_map(|event| match event {
        ImageEvent::Switch(switch) => Some(switch),
        _ => None,
    })
}
