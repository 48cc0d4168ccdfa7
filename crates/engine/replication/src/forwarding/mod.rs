//! Forwarded outputs (R17): a follower sends what its primary holds, which saves one hop of a round.
//!
//! The primary and one other member are a quorum. So that follower can tell that an output is safe to
//! send one message earlier than the primary can. These types belong to a worker and know no replica.

mod clients;
mod forwarder;
mod sender;

pub use self::clients::ClientDirectory;
pub use self::forwarder::{AcceptedAttachment, OutputForwarder};
pub use self::sender::AttachmentSender;
pub(crate) use self::sender::SentAttachment;
