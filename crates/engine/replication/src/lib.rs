//! One ordered log per partition: Raft with incarnations, without I/O (R1 to R7, R15, R17 to R19, R22).
//!
//! Each type owns one part of a replica's state:
//!
//! ```text
//! Replica                 dispatches messages and timers
//!   Consensus             the role, and the votes and epochs that change it
//!     ElectionTimer       when to campaign
//!     Follower            accepts entries
//!     Candidate           counts votes
//!     Primary             appends and commits entries
//!       OutputGate        holds outputs until they are safe to send (R2)
//!         AttachedRounds  the outputs that a follower sends (R17)
//!       ProgressTracker   what each follower holds, and what it is sent next
//!       RoundSchedule     when a round starts
//!       Handover          passes the role on
//!       MembershipChange  replaces a member (R4)
//!   LocalCopy             what the replica holds in any role
//!     HardState           the epoch and the vote
//!     ReplicatedLog       the entries and the configurations
//!     RecordWriter        the replica's records in the server's write-ahead log
//!     ImageSender, ImageReceiver, Checkpointer (R15)
//!     PartitionClock      the time against which rows expire
//!     Comparator          compares the copies by digest
//! ```
//!
//! The service on a primary sees only a [`PrimaryHandle`]. What an entry means is up to
//! [`stampede_state::PartitionState`].

mod batch_receipt;
mod clock;
mod clock_estimates;
mod comparison;
mod consensus;
mod context;
mod coverage_marks;
mod election;
mod follower;
mod forwarding;
mod hard_state;
mod image;
mod inspector;
mod local_copy;
mod log;
mod primary;
mod record_writer;
mod recovery_history;
mod replay;
mod replica;
mod restart_history;
mod restore;
mod rival_group;
mod shared;

pub use self::batch_receipt::{AppendOutcome, BatchReceipt};
pub use self::context::{Context, View};
pub use self::election::MAX_FIRST_INDEX;
pub use self::forwarding::{
    AcceptedAttachment, AttachmentSender, ClientDirectory, OutputForwarder,
};
pub use self::image::CheckpointStep;
pub use self::image::FetchAdmission;
pub use self::inspector::ReplicaInspector;
pub use self::local_copy::{LocalCopy, RECOVERY_GROUP, RESTORE_GROUP};
pub use self::primary::{
    Delivery, MembershipError, PrimaryHandle, PrimaryReport, ReplacementReport, ReplacementStage,
};
pub use self::recovery_history::get_recovery_time;
pub use self::replay::ReplicaReplay;
pub use self::replica::Replica;
pub use self::restart_history::RESTART_GROUP;
pub use self::restore::{
    DATA_LOSS_GROUP, apply_restore_request, find_earlier_data_loss_index, get_data_loss_index,
    get_restore_index, get_restore_stream_id, start_promotion,
};
pub use self::shared::disk::DiskWriter;
pub use self::shared::{BatchSender, SentPart, SharedResources};
