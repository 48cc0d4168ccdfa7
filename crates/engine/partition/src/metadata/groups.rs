//! The groups of the metadata records that need no module of their own.

pub use stampede_protocol::image::CLOCK_GROUP;
pub use stampede_protocol::log_read::{LOG_READERS_GROUP, ReaderName};
pub use stampede_protocol::recovery::SEEN_GENERATION_GROUP;

/// The metadata record of the restore that the partition awaits, an `Option<u64>`.
pub const AWAITED_RESTORE_GROUP: &[u8] = b"awaited_restore";
/// The metadata record that says whether the partition awaits a restore. The image replaces it.
pub const AWAITING_RESTORE_GROUP: &[u8] = b"awaiting_restore";
/// The group of the metadata record that holds the [`Role`](stampede_protocol::standby::Role).
pub const ROLE_GROUP: &[u8] = b"role";
/// The group of the metadata record with the size of the outcomes when a current limit was reached.
pub const OUTCOME_BASELINE_GROUP: &[u8] = b"outcome_baseline";
/// The empty record that lasts from a restore, a promotion or a lossy recovery until the end of its command.
pub const INCOMPLETE_OPENING_GROUP: &[u8] = b"incomplete_opening";
/// The records of the groups of rows in which a scan has skipped overdue rows. The sort key is such a group, and the
/// value is the partition's clock at the last skip, a `u64`.
pub const SKIP_CLOCK_GROUP: &[u8] = b"skip_clock";
