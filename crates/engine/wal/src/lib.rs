//! The write-ahead log and the partition images of one server, over a pluggable file system.
//!
//! A server starts with [`Recovery`], which replays the data directory and yields the [`WalWriter`].
//! The writer has no thread and no clock, and does no I/O: it returns [`WriteRequest`]s, [`ImageWrite`]s and
//! [`Maintenance`] for its driver to perform. `docs/storage.md` describes the files.
//!
//! ```
//! use stampede_protocol::{frame::write_frame, id::PartitionId};
//! use stampede_wal::{DiskBatch, EncodedBatch, LogOptions, MemoryFileSystem, Recovery};
//!
//! let mut recovery = Recovery::open(MemoryFileSystem::new(1), LogOptions::new(true, 2))?;
//! recovery.replay(|segment| println!("{} records", segment.iterate_records().count()))?;
//! let mut log = recovery.finish()?;
//!
//! let mut batch = DiskBatch { sequence: 1, ..DiskBatch::default() };
//! write_frame(&mut batch.records, PartitionId(7), &"record");
//! log.append_batch(0, EncodedBatch::new(batch));
//! assert!(log.poll_write().is_none());
//! let maintenance = log.poll_maintenance().expect("the first segment is not prepared");
//! log.handle_maintenance(maintenance.change_files())?;
//! let mut request = log.poll_write().expect("a batch is queued");
//! let result = request.write_blocking();
//! log.handle_completion(request, result)?;
//! log.drain_reports(1, |_, report| assert_eq!(report.sequence, 1));
//! log.close()?;
//! # Ok::<(), stampede_wal::WalError>(())
//! ```

mod batch;
mod error;
mod file_system;
mod format;
mod images;
mod mirrored_file;
mod options;
pub mod raw;
mod recovery;
mod sequencer_file;
mod space;
mod watermark;
mod writer;

pub use batch::{DiskBatch, ImageChunk, ImageEvent, ImageSwitch, LogPressure, Record, SyncReport};
pub use error::WalError;
pub use file_system::memory::MemoryFileSystem;
pub use file_system::os::OsFileSystem;
pub use file_system::{BlockBuffer, BlockFile, DiskFeatures, FileSystem};
pub use format::batch::EncodedBatch;
pub use images::ImageWrite;
pub use options::LogOptions;
pub use recovery::{FinishError, LoadedChunk, ManifestRollback, Recovery, Segment};
pub use sequencer_file::SequencerFile;
pub use space::{SpaceBudget, SpaceSample};
pub use writer::{LogMetrics, Maintenance, MaintenanceResult, WalWriter, WriteRequest};
