//! The file changes that run beside the syncs: preparing the next segment, replacing the manifest
//! and removing spare files. Together they take ten times as long as a sync.

use std::sync::Arc;

use super::{Log, open_segment};
use crate::error::WalError;
use crate::file_system::FileSystem;
use crate::manifest::{Manifest, SegmentEntry, format_segment_name};
use crate::segment::SegmentWriter;

/// The next segment is prepared once the active one is filled to this fraction.
const PREPARATION_DIVISOR: u64 = 4;

/// File changes that do not need the [`Log`] while they run.
pub struct Maintenance<F: FileSystem> {
    file_system: Arc<F>,
    manifest: Manifest,
    new_segment: Option<SegmentEntry>,
    /// A spare file to remove.
    excess_file_number: Option<u64>,
}

/// What [`Maintenance::run`] has done, for [`Log::finish_maintenance`].
pub struct MaintenanceResult<F: FileSystem>(Result<Option<SegmentWriter<F::Writer>>, WalError>);

impl<F: FileSystem> Maintenance<F> {
    /// Changes the files. It blocks.
    pub fn run(self) -> MaintenanceResult<F> {
        let file_system = &*self.file_system;
        let change_files = || {
            let writer =
                self.new_segment.map(|entry| open_segment(file_system, entry)).transpose()?;
            self.manifest.write_to(file_system)?;
            Ok(writer)
        };
        let result = change_files();
        // The previous manifest may list the file.
        if let Some(file_number) = self.excess_file_number.filter(|_| result.is_ok()) {
            // A file that stays costs only space, and is a spare again after the next start.
            file_system.remove_file(&format_segment_name(file_number)).ok();
        }
        MaintenanceResult(result)
    }
}

impl<F: FileSystem> Log<F> {
    /// Returns whether [`Self::begin_maintenance`] has work.
    pub fn needs_maintenance(&self) -> bool {
        self.options.is_durable
            && !self.is_maintaining
            && self.writer.is_some()
            && (self.is_manifest_stale || self.needs_next_segment() || self.has_excess_file())
    }

    /// Returns the file changes that are due. Until [`Self::finish_maintenance`], batches may be
    /// synced only through [`Self::begin_sync`], because the other methods change files too.
    pub fn begin_maintenance(&mut self) -> Option<Maintenance<F>> {
        if !self.needs_maintenance() {
            return None;
        }
        let new_segment = self.needs_next_segment().then(|| self.allocate_segment(0));
        self.manifest.next_segment = self.manifest.next_segment.or(new_segment);
        (self.is_maintaining, self.is_manifest_stale) = (true, false);
        Some(Maintenance {
            file_system: Arc::clone(&self.file_system),
            manifest: self.manifest.clone(),
            new_segment,
            excess_file_number: self
                .has_excess_file()
                .then(|| self.spare_file_numbers.pop())
                .flatten(),
        })
    }

    /// Takes the result of the changes. After an error, the next sync starts a new segment and
    /// writes the manifest itself.
    pub fn finish_maintenance(&mut self, result: MaintenanceResult<F>) -> Result<(), WalError> {
        self.is_maintaining = false;
        let new_writer = result.0.inspect_err(|_| self.seal_segment())?;
        // A failed sync has given up the next segment too.
        if new_writer.is_some() && self.manifest.next_segment.is_some() {
            self.next_writer = new_writer;
        }
        Ok(())
    }

    fn needs_next_segment(&self) -> bool {
        let is_due = |writer: &SegmentWriter<_>| {
            writer.entry.length - writer.get_free_bytes()
                > writer.entry.length / PREPARATION_DIVISOR
        };
        self.manifest.next_segment.is_none() && self.writer.as_ref().is_some_and(is_due)
    }

    /// Returns whether the log has more files than it will use up to the end of the next cycle.
    /// Overwriting a file is cheaper to sync than filling a new one, and a removal can stall the
    /// whole device while it discards the blocks.
    /// During a cycle the size of the data is not known, and the freed files are about to be reused.
    fn has_excess_file(&self) -> bool {
        if self.is_checkpointing() {
            return false;
        }
        let checkpoint_count = self.manifest.checkpoint_bytes / self.options.segment_bytes + 1;
        // A cycle logs its checkpoint and the other records of that time.
        let other_factor =
            if self.is_space_low { 1 } else { self.options.checkpoint_interval_factor };
        let live_count = self.count_live_segments();
        let free_count = self.compute_segment_limit().saturating_sub(live_count);
        self.spare_file_numbers.len() as u64 > free_count + (1 + other_factor) * checkpoint_count
    }
}
