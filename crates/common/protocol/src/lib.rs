//! Identifiers, rows, operations, messages and their binary encoding.
//!
//! Every connection carries [frames](frame). After the [handshake], a client sends
//! [`Request`](client::Request)s and receives [`Response`](client::Response)s, and servers exchange
//! [`PeerMessage`](peer::PeerMessage)s.

pub mod admin;
pub mod channel;
pub mod checksum;
pub mod client;
pub mod client_secret;
pub mod cluster_version;
pub mod commit;
pub mod comparison;
pub mod connection_string;
pub mod consistency;
pub mod control;
pub mod direct;
pub mod encoding;
pub mod error;
pub mod feed;
pub mod forwarding;
pub mod frame;
mod generation;
pub mod handshake;
pub mod id;
pub mod idempotency;
pub mod image;
pub mod limits;
pub mod log_read;
pub mod membership;
pub mod mutation;
pub mod operation;
pub mod peer;
pub mod placeholder;
pub mod principal;
pub mod recovery;
pub mod replication;
pub mod result;
pub mod round;
pub mod routing;
pub mod row;
pub mod sequencer;
pub mod standby;
pub mod table_scan;
pub mod time;
pub mod transaction;
pub mod value;
pub mod wall_clock;

pub use consistency::Consistency;
pub use encoding::quote_bytes;
pub use operation::{Comparison, Condition, Operation, OperationKind, RowKey, Scan, Transaction};
pub use placeholder::Placeholder;
pub use result::{OperationResult, ScanPage, ScannedRow};
pub use row::{Row, RowRef, VersionedRow};
pub use value::{EncodeValue, Value, ValueRef};
