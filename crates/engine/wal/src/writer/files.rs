//! Decides the next file change: which file of the pool serves the log or the images, and how many there are.

use super::WalWriter;
use super::maintenance::{FileChange, FilePurpose, Maintenance, MaintenanceResult};
use crate::error::WalError;
use crate::file_system::FileSystem;
use crate::format::manifest::Manifest;
use crate::watermark::Watermark;

/// Images that exceed their share of the pool leave this many spare files to the log.
const LOG_SPARE_COUNT: u64 = 1;

impl<F: FileSystem> WalWriter<F> {
    /// Returns whether [`Self::poll_maintenance`] has work.
    pub fn needs_maintenance(&self) -> bool {
        self.directory.is_some()
            && (self.is_manifest_stale
                || self.needs_segment_file()
                || self.unsaved_cluster_record.is_some()
                || self.is_watermark_due
                || self.images.needs_file() && self.can_add_image_file()
                || self.has_excess_file()
                || self.needs_reserve_file())
    }

    /// Returns the most urgent file change, unless one is in progress.
    pub fn poll_maintenance(&mut self) -> Option<Maintenance<F>> {
        if !self.needs_maintenance() {
            return None;
        }
        let change = if let Some(record) = &self.unsaved_cluster_record {
            FileChange::ClusterRecord(record.clone())
        } else if std::mem::take(&mut self.is_watermark_due) {
            self.watermark_group = self.segments.get_end_group();
            FileChange::Watermark(Watermark::new::<F>(self.watermark_group, &self.history))
        } else if std::mem::take(&mut self.is_manifest_stale) || self.has_excess_file() {
            let (has_excess_file, spares) = (self.has_excess_file(), &mut self.segments.spares);
            let take_file = || spares.take_obsolete_file().or_else(|| spares.take_file());
            let excess_file_number = has_excess_file.then(take_file).flatten();
            FileChange::Manifest { manifest: self.copy_manifest(), excess_file_number }
        } else {
            self.start_preparation()
        };
        Some(Maintenance { directory: self.directory.take()?, change })
    }

    /// Ends the maintenance in progress. After an error, a necessary change is due again.
    pub fn handle_maintenance(&mut self, result: MaintenanceResult<F>) -> Result<(), WalError> {
        let MaintenanceResult {
            maintenance: Maintenance { directory, change },
            mut result,
            first_hole,
        } = result;
        self.directory = Some(directory);
        self.can_extend_reserve &= result.is_ok();
        match change {
            FileChange::Preparation { file, purpose, .. } => {
                if let Err(error) = &result {
                    self.is_file_system_full |= error.is_out_of_space() && file.is_new;
                    self.segments.spares.release_file(file);
                }
                match (purpose, result.as_mut().ok().and_then(Option::take)) {
                    (FilePurpose::Segment(entry), opened) => {
                        self.segments.finish_preparation(entry, opened, first_hole)
                    }
                    (FilePurpose::Images, Some(_)) => self.images.add_file(file.number),
                    (FilePurpose::Reserve, Some(_)) => {
                        self.segments.spares.add_reserve_file(file.number)
                    }
                    (_, None) => {}
                }
            }
            FileChange::ClusterRecord(record) if result.is_ok() => {
                self.unsaved_cluster_record.take_if(|unsaved| *unsaved == record);
                self.complete_empty_batches();
            }
            _ => {}
        }
        self.check_image_space();
        result.map(drop)
    }

    /// Has the workers cancel images if the next chunk can get no space.
    pub(super) fn check_image_space(&mut self) {
        if self.images.needs_file() && self.directory.is_some() && !self.can_add_image_file() {
            self.images.handle_exhaustion();
        }
    }

    /// Turns the files that have lost their last image into spare files.
    pub(super) fn release_image_files(&mut self) {
        self.segments.spares.add_files(std::iter::from_fn(|| self.images.take_empty_file()));
    }

    pub(super) fn count_files(&self) -> u64 {
        self.segments.count_live_segments()
            + self.images.count_files()
            + self.segments.spares.count_files()
    }

    pub(super) fn copy_manifest(&self) -> Manifest {
        Manifest { data_bytes: self.sample.data_bytes, ..self.segments.manifest.clone() }
    }

    /// Until a group waits, the log leaves the images their share of a full pool.
    fn needs_segment_file(&self) -> bool {
        self.segments.needs_next_segment()
            && (self.segments.is_exhausted()
                || self.segments.spares.count_files() > self.count_image_spares()
                || self.count_files() < self.get_space_budget().compute_capacity_count())
    }

    fn start_preparation(&mut self) -> FileChange {
        let mut length = self.options.segment_bytes;
        let is_log_waiting = self.segments.needs_next_segment() && self.segments.is_exhausted();
        let (file, purpose) =
            if !is_log_waiting && self.images.needs_file() && self.can_add_image_file() {
                let kept_count = self.count_log_spares();
                (self.segments.spares.claim_file(kept_count), FilePurpose::Images)
            } else if self.needs_segment_file() {
                let file = self.segments.spares.claim_file(0);
                let entry = self.segments.allocate_segment(file.number);
                length = entry.length;
                (file, FilePurpose::Segment(entry))
            } else {
                (self.segments.spares.claim_file(u64::MAX), FilePurpose::Reserve)
            };
        let needs_manifest = self.options.is_durable && !matches!(purpose, FilePurpose::Reserve);
        FileChange::Preparation {
            file,
            length,
            purpose,
            manifest: needs_manifest.then(|| self.copy_manifest()),
        }
    }

    /// Returns how many more files the images are entitled to.
    pub(super) fn count_image_spares(&self) -> u64 {
        self.get_space_budget().compute_image_file_count() - self.images.count_files()
    }

    /// Returns how many spare files the images must not take.
    fn count_log_spares(&self) -> u64 {
        if self.count_image_spares() > 0 { 0 } else { LOG_SPARE_COUNT }
    }

    /// Without samples nothing would tell that space has been freed, so a failed allocation is repeated.
    fn can_add_image_file(&self) -> bool {
        let is_within_budget = self.count_image_spares() > 0
            || self.count_files() < self.get_space_budget().compute_capacity_count();
        !self.has_sample
            || self.segments.spares.count_files() > self.count_log_spares()
            || is_within_budget && !self.is_file_system_full
    }

    /// The files that a cycle frees are about to be reused.
    fn has_excess_file(&self) -> bool {
        self.segments.spares.has_obsolete_file()
            || self.has_sample
                && !self.is_checkpointing()
                && self.segments.spares.count_files() > 0
                && !self.segments.needs_next_segment()
                && !self.images.needs_file()
                && self.count_files()
                    > self
                        .get_space_budget()
                        .compute_max_file_count(self.segments.count_sealed_segments())
    }

    fn needs_reserve_file(&self) -> bool {
        self.can_extend_reserve
            && self.count_files()
                < self
                    .get_space_budget()
                    .compute_min_file_count(self.segments.count_sealed_segments())
    }
}
