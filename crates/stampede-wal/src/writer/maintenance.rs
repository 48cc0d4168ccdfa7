//! Every change of the data directory other than the write of a group. These changes block, and
//! take ten times as long as such a write, so they run beside the writes.

use super::compaction::{Compaction, allocate_scratch_file};
use crate::error::{IoContext, WalError};
use crate::file_system::{BlockFile, FileSystem, allocate_file};
use crate::format::manifest::{SegmentEntry, format_segment_name};
use crate::mirrored_file::MirroredFile;
use crate::options::LogOptions;
use crate::watermark::{Watermark, WatermarkFile};

/// The right to change the directory. The writer lends it to one [`Maintenance`] at a time.
pub(crate) struct Directory<F: FileSystem> {
    pub(crate) manifest_file: MirroredFile,
    pub(crate) cluster_file: MirroredFile,
    pub(crate) watermark_file: WatermarkFile<F>,
    pub(crate) file_system: F,
}

impl<F: FileSystem> Directory<F> {
    /// The manifest file must not list the file.
    pub(crate) fn remove_segment_file(&self, file_number: u64) {
        // A file that stays costs only space, and is a spare again after the next start.
        self.file_system.remove_file(&format_segment_name(file_number)).ok();
    }

    /// Creates or extends a file durably, and leaves its content unchanged.
    pub(super) fn open_segment_file(
        &self,
        file_number: u64,
        length: u64,
    ) -> Result<F::File, WalError> {
        let name = format_segment_name(file_number);
        let file = allocate_file(&self.file_system, &name, length).add_context("create", &name)?;
        file.sync_content().add_context("create", &name)?;
        self.file_system.sync_directory().add_context("create", &name)?;
        Ok(file)
    }

    /// Frees the space after the groups of a sealed segment.
    pub(super) fn truncate_segment_file(&self, entry: &SegmentEntry) -> Result<(), WalError> {
        let (name, length) =
            (entry.get_file_name(), entry.length.next_multiple_of(F::BLOCK_BYTES as u64));
        let file = self.file_system.open_file(&name, 0).add_context("truncate", &name)?;
        file.truncate_content(length)
            .and_then(|()| file.sync_content())
            .add_context("truncate", &name)
    }

    /// Returns the file of the next segment, if `change` prepares one.
    fn apply_change(&mut self, change: &mut FileChange) -> Result<Option<F::File>, WalError> {
        match change {
            FileChange::ClusterRecord(record) => {
                self.cluster_file.write_payload(&self.file_system, record)?
            }
            FileChange::Watermark(watermark) => self.watermark_file.write_watermark(watermark)?,
            FileChange::Manifest { manifest, excess_file_number, truncated_segments } => {
                self.manifest_file.write_payload(&self.file_system, manifest)?;
                truncated_segments
                    .iter()
                    .try_for_each(|sealed| self.truncate_segment_file(sealed))?;
                if let Some(file_number) = *excess_file_number {
                    self.remove_segment_file(file_number);
                }
            }
            FileChange::Compaction(compaction) => compaction.compact_log(self)?,
            FileChange::NextSegment { entry, manifest } => {
                let file = self.open_segment_file(entry.file_number, entry.length)?;
                if let Some(manifest) = manifest {
                    self.manifest_file.write_payload(&self.file_system, manifest)?;
                }
                return Ok(Some(file));
            }
            &mut FileChange::ReserveFile { file_number, length } => {
                // The writer does not track the file of a failed allocation.
                let result = self.open_segment_file(file_number, length);
                result.inspect_err(|_| self.remove_segment_file(file_number))?;
            }
        }
        Ok(None)
    }
}

/// The variants are in the order of their priority. Each succeeds or fails by itself, so a lack of
/// space for the last two cannot hold the others up.
pub(super) enum FileChange {
    ClusterRecord(Vec<u8>),
    Watermark(Watermark),
    /// Saves the manifest, and then removes a spare file, if one is given.
    Manifest {
        manifest: Vec<u8>,
        excess_file_number: Option<u64>,
        /// The segments whose unused ends are then freed. A short file that the manifest still lists
        /// as open would count as damaged.
        truncated_segments: Vec<SegmentEntry>,
    },
    Compaction(Box<Compaction>),
    /// `manifest` is `None` with memory durability, whose segments count only once the log is closed.
    NextSegment {
        entry: SegmentEntry,
        manifest: Option<Vec<u8>>,
    },
    ReserveFile {
        file_number: u64,
        length: u64,
    },
}

/// A file change that does not need the [`WalWriter`](super::WalWriter) while it runs.
pub struct Maintenance<F: FileSystem> {
    pub(super) directory: Directory<F>,
    pub(super) change: FileChange,
    /// If set, a missing scratch file is allocated after `change` has succeeded.
    pub(super) scratch_options: Option<LogOptions>,
}

/// For [`WalWriter::handle_maintenance`](super::WalWriter::handle_maintenance).
pub struct MaintenanceResult<F: FileSystem> {
    pub(super) maintenance: Maintenance<F>,
    /// The file of the next segment.
    pub(super) result: Result<Option<F::File>, WalError>,
}

impl<F: FileSystem> Maintenance<F> {
    /// Performs the change. It blocks.
    pub fn change_files(mut self) -> MaintenanceResult<F> {
        let result = self.directory.apply_change(&mut self.change);
        if let (Ok(_), Some(options)) = (&result, &self.scratch_options) {
            allocate_scratch_file(&self.directory.file_system, options);
        }
        MaintenanceResult { result, maintenance: self }
    }
}
