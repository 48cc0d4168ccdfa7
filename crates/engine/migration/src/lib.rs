//! Opens the data that the releases before 0.3.0 have stored. `docs/formats.md` lists their formats.
//!
//! | Module | Old data | Converted |
//! |---|---|---|
//! | [`directory`] | The manifest and the segments of directory formats 3 to 5 | On disk, before the log is opened |
//! | [`keys`] | What those formats recorded about lost idempotency keys | By the log entry that creates a partition's key floor |
//! | [`feed`] | The queued changes of formats 4 and 5 | On each read, until a consumer has acknowledged them |
//! | [`backup_gaps`] | A continuous backup whose manifests list no entries | It is checked while it is read |
//!
//! The tests of `crates/stampede/tests/cluster/saved_formats` open a directory and a backup of every release.

pub mod backup_gaps;
pub mod directory;
pub mod feed;
pub mod keys;
