//! Every change of the data directory other than the write of a group. These changes block, and
//! take ten times as long as such a write, so they run beside the writes.

use std::sync::Arc;

use super::pool::ClaimedFile;
use crate::error::{IoContext, WalError};
use crate::file_system::{BlockFile, FileSystem, allocate_file};
use crate::format::manifest::{Manifest, SegmentEntry, format_segment_name};
use crate::mirrored_file::MirroredFile;

use crate::watermark::{Watermark, WatermarkFile};

/// What the manifest file reserves for the base of each partition, beyond its present content.
const RESERVED_BASE_BYTES: usize = 32;

/// The right to change the directory. The writer lends it to one [`Maintenance`] at a time.
pub(crate) struct Directory<F: FileSystem> {
    pub(crate) manifest_file: MirroredFile,
    pub(crate) cluster_file: MirroredFile,
    pub(crate) watermark_file: WatermarkFile<F>,
    pub(crate) file_system: Arc<F>,
}

impl<F: FileSystem> Directory<F> {
    /// The manifest file must not list the file.
    pub(crate) fn remove_segment_file(&self, file_number: u64) {
        // A file that stays costs only space, and is a spare again after the next start.
        self.file_system.remove_file(&format_segment_name(file_number)).ok();
    }

    pub(super) fn save_manifest(&mut self, manifest: &Manifest) -> Result<(), WalError> {
        let payload = manifest.encode_payload();
        self.manifest_file.write_payload(&*self.file_system, &payload)?;
        let reserved_bytes =
            payload.len() + payload.len().max(RESERVED_BASE_BYTES * manifest.bases.len());
        self.manifest_file.reserve_space(&*self.file_system, reserved_bytes as u64);
        Ok(())
    }

    /// Creates or extends `claimed` durably, and leaves its content unchanged.
    fn open_pool_file(&self, claimed: ClaimedFile, length: u64) -> Result<F::File, WalError> {
        let name = format_segment_name(claimed.number);
        let file = allocate_file(&*self.file_system, &name, length).add_context("create", &name)?;
        file.sync_content().add_context("create", &name)?;
        self.file_system.sync_directory().add_context("create", &name)?;
        Ok(file)
    }

    /// Returns the file that `change` prepares, if any.
    fn apply_change(&mut self, change: &mut FileChange) -> Result<Option<F::File>, WalError> {
        match change {
            FileChange::ClusterRecord(record) => {
                self.cluster_file.write_payload(&*self.file_system, record)?
            }
            FileChange::Watermark(watermark) => self.watermark_file.write_watermark(watermark)?,
            FileChange::Manifest { manifest, excess_file_number } => {
                self.save_manifest(manifest)?;
                if let Some(file_number) = *excess_file_number {
                    self.remove_segment_file(file_number);
                }
            }
            FileChange::Preparation { file: claimed, length, manifest, .. } => {
                let result = self.open_pool_file(*claimed, *length);
                // The writer does not track the file of a failed allocation.
                if result.is_err() && claimed.is_new {
                    self.remove_segment_file(claimed.number);
                }
                let file = result?;
                claimed.is_new = false;
                manifest.iter().try_for_each(|manifest| self.save_manifest(manifest))?;
                return Ok(Some(file));
            }
        }
        Ok(None)
    }
}

/// The variants are in the order of their priority. Each succeeds or fails by itself, so a lack of
/// space for the last one cannot hold the others up.
pub(super) enum FileChange {
    ClusterRecord(Vec<u8>),
    Watermark(Watermark),
    /// Saves the manifest, and then removes a spare file, if one is given.
    Manifest {
        manifest: Manifest,
        excess_file_number: Option<u64>,
    },
    /// Allocates `file`, and then saves `manifest`. With memory durability that waits until the log is closed.
    Preparation {
        file: ClaimedFile,
        length: u64,
        purpose: FilePurpose,
        manifest: Option<Manifest>,
    },
}

pub(super) enum FilePurpose {
    Segment(SegmentEntry),
    Images,
    Reserve,
}

/// A file change that does not need the [`WalWriter`](super::WalWriter) while it runs.
pub struct Maintenance<F: FileSystem> {
    pub(super) directory: Directory<F>,
    pub(super) change: FileChange,
}

/// For [`WalWriter::handle_maintenance`](super::WalWriter::handle_maintenance).
pub struct MaintenanceResult<F: FileSystem> {
    pub(super) maintenance: Maintenance<F>,
    /// The file of the next segment.
    pub(super) result: Result<Option<F::File>, WalError>,
    /// Its [`BlockFile::find_first_hole`].
    pub(super) first_hole: Option<u64>,
}

impl<F: FileSystem> Maintenance<F> {
    /// Performs the change. It blocks.
    pub fn change_files(mut self) -> MaintenanceResult<F> {
        let result = self.directory.apply_change(&mut self.change);
        let first_hole = result.iter().flatten().find_map(BlockFile::find_first_hole);
        MaintenanceResult { result, first_hole, maintenance: self }
    }
}
