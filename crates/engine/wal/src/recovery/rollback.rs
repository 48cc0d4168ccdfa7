//! Makes a final checkpoint valid again after its invalidation has failed.

use std::fmt;

use crate::error::WalError;
use crate::file_system::FileSystem;
use crate::mirrored_file::MirroredFile;

/// A failure of [`Recovery::finish`](super::Recovery::finish).
pub struct FinishError<F> {
    /// The first error.
    pub cause: WalError,
    /// If set, the final checkpoint may be invalid until this has succeeded.
    pub rollback: Option<Box<ManifestRollback<F>>>,
}

impl<F> fmt::Debug for FinishError<F> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.cause.fmt(formatter)
    }
}

impl<F> From<WalError> for FinishError<F> {
    fn from(cause: WalError) -> Self {
        Self { cause, rollback: None }
    }
}

impl<F> From<FinishError<F>> for WalError {
    fn from(error: FinishError<F>) -> Self {
        error.cause
    }
}

/// The manifest from before a failed invalidation. Only this process knows that the server has sent
/// nothing since, so no later one may write it back.
#[derive(Debug)]
pub struct ManifestRollback<F> {
    pub(super) file_system: F,
    pub(super) manifest_file: MirroredFile,
    pub(super) saved_manifest: Vec<u8>,
}

impl<F: FileSystem> ManifestRollback<F> {
    /// Writes the manifest back. It can be repeated after an error.
    pub fn write_manifest(&mut self) -> Result<(), WalError> {
        self.manifest_file.write_payload(&self.file_system, &self.saved_manifest)
    }
}
