//! Connections. The control thread accepts, dials and authenticates them, and then hands each to a
//! worker as a [`Stream`], so name resolution and TLS handshakes never delay a worker.

pub(crate) mod callback;
mod connection_timing;
pub(crate) mod dialer;
pub(crate) mod duplicate_id;
mod forwarding;
mod handshake;
mod handshake_pool;
pub(crate) mod heartbeats;
pub(crate) mod join;
pub(crate) mod listener;
mod plain_stream;
pub(crate) mod proxy;
pub(crate) mod reachability;
mod socket;
mod stream;
mod tcp;
mod tls;

use stampede_protocol::handshake::ServerIdentity;
use stampede_protocol::principal::Principal;

pub(crate) use socket::SharedMultiplexer;
pub(crate) use stream::{ReceiveError, Stream, StreamBuffers};

/// The authenticated other end of a connection.
pub(crate) enum Remote {
    Client(Principal),
    /// `stampede proxy`, for clients of this principal.
    Multiplexer(Principal),
    Peer {
        identity: ServerIdentity,
        /// Whether this server opened the connection.
        is_outbound: bool,
        /// Whether the other end is the worker to which the receiving worker sends its frames.
        is_send_target: bool,
    },
}

/// Returns the worker of a server with `worker_count` workers that receives the frames of a peer's
/// worker `sender_index`.
pub(crate) fn select_receiver(sender_index: u16, worker_count: u16) -> u16 {
    sender_index % worker_count.max(1)
}
