//! A worker's outbox, failure detector and view of the cluster, without I/O.
//!
//! This layer decides where a frame goes and when it leaves. It does not interpret the frames of
//! the layers above it.

mod cluster_view;
mod failure_detector;
mod heartbeats;
mod link_owner;
mod local_frames;
mod outbox;
mod owner_table;
mod peer_limits;

pub use cluster_view::ClusterView;
pub use failure_detector::{FailureDetector, SLOW_PING_DELAY};
pub use heartbeats::{HeartbeatHandle, HeartbeatIo, HeartbeatMonitor};
pub use link_owner::select_link_owner;
pub use local_frames::{LocalAction, LocalFrames};
pub use outbox::{ClientHandle, Destination, Origin, Outbox, RequestSource};
pub use owner_table::OwnerTable;
pub use peer_limits::{LIMIT_NOTICE_INTERVAL, PeerLimits};
pub use stampede_protocol::admin::layout::compute_default_owner;
