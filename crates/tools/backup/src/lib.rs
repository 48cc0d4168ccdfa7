//! Online backup, restore, export and forced recovery of a cluster.
//!
//! [`capture_backup`] writes one consistent cut of all partitions to a file. [`Backup`] verifies such
//! a file and settles the transactions that were in flight at the cut; [`restore_backup`] and
//! [`export_rows`] consume the result. [`recovery`] reopens partitions that have lost their quorum,
//! and [`archive`] moves old rows to files. [`continuous`] keeps a backup current.

pub mod archive;
mod assembler;
mod backup;
pub mod capture;
mod cluster;
pub mod continuous;
mod create;
mod error;
mod export;
mod file;
pub mod recovery;
mod restore;
mod restore_target;
pub mod standby;
mod versions;

pub use backup::Backup;
pub use cluster::{record_import, record_key_loss, record_source, retire_source};
pub use create::capture_backup;
pub use error::BackupError;
pub use export::export_rows;
pub use file::{BackupInfo, copy_backup};
pub use restore::restore_backup;
pub use restore_target::RestoreTarget;
pub use versions::choose_first_index;

/// Receives the name of the current stage of an operation, its completed steps and its total steps.
pub type ReportProgress<'a> = &'a (dyn Fn(&'static str, u64, u64) + Sync);
