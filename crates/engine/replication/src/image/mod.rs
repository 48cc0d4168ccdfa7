//! The image stream (R15), which serves migration, repair, checkpoints and backups alike.
//!
//! A stream is one pass over the records, interleaved with the changes of the entries that commit
//! meanwhile. The result is exact at the end of the pass however fast the partition is written: there
//! are no dirty rounds.

mod admission;
mod checkpointer;
mod compaction;
mod incoming;
mod outgoing;
mod receiver;
mod sender;
mod window;
mod writer;

pub use self::admission::FetchAdmission;
pub use self::checkpointer::{CheckpointStep, Checkpointer};
pub use self::incoming::IncomingImage;
pub use self::outgoing::{ImageSource, OutgoingImage};
pub use self::receiver::ImageReceiver;
pub use self::sender::ImageSender;
pub use self::writer::ImageWriter;
