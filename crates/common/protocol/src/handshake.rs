//! The first frame in each direction of a connection.

use serde::{Deserialize, Serialize};

use crate::cluster_version::ServerVersions;
use crate::error::Error;
use crate::frame::{FrameError, decode, decode_next};
use crate::id::{Incarnation, ServerId};
use crate::routing::{ClusterInfo, ServerInfo};
use crate::time::Timestamp;

/// The version of the binary protocol between a client and a server.
pub const PROTOCOL_VERSION: u32 = 1;
/// The version of the handshake between two servers. Changing it takes a full stop, so later changes
/// take a [`ClusterVersion`](crate::cluster_version::ClusterVersion) instead.
pub const PEER_PROTOCOL_VERSION: u32 = 5;
/// The name against which clients and peers verify a server's certificate, whatever its address.
pub const TLS_SERVER_NAME: &str = "stampede";
/// The largest body of a handshake frame, in bytes.
pub const MAX_HANDSHAKE_BYTES: usize = 4 << 10;

/// Sent by the side that connects. It sends no other frame before the [`HelloReply`].
#[derive(Clone, Serialize, Deserialize)]
pub struct Hello {
    /// [`Caller::get_protocol_version`]. It is the first field in every version.
    pub protocol_version: u32,
    /// Who connects.
    pub caller: Caller,
}

impl Hello {
    /// Returns the first frame of `caller`.
    pub fn new(caller: Caller) -> Self {
        Self { protocol_version: caller.get_protocol_version(), caller }
    }
}

/// The side that opens a connection.
#[derive(Clone, Serialize, Deserialize)]
pub enum Caller {
    /// A client.
    Client {
        /// The access token, or empty.
        token: String,
    },
    /// A worker of another server.
    Peer {
        /// The calling server.
        identity: ServerIdentity,
        /// The index of the calling worker.
        worker_index: u16,
        /// The server that the caller expects at this address, or `None` for a seed address.
        expected_server: Option<ServerId>,
    },
    /// A client that cannot reach the server `target`. The receiver connects to `target` with the
    /// same token, replies with the identity of `target`, and copies all further bytes in both directions.
    ProxyClient {
        /// The access token, or empty.
        token: String,
        /// A peer of the receiver.
        target: ServerId,
    },
    /// Another server that only needs the reply. The receiver then closes the connection.
    Probe(Probe),
    /// A proxy whose client is the HTTP gateway of a server. The proxy's certificate stands in for a token.
    Gateway,
    /// `stampede proxy`. After the reply, the connection carries [channels](crate::channel).
    Multiplexer {
        /// The access token of the clients of all those channels, or empty.
        token: String,
    },
}

/// Why a server asks who runs at an address.
#[derive(Clone, Serialize, Deserialize)]
pub enum Probe {
    /// It only needs the identity.
    Identify,
    /// It is starting with this identity, and is refused if a running server has its id.
    Join(ServerIdentity),
    /// It has found two processes with one id.
    StopDuplicate {
        /// The process that must stop.
        incarnation: Incarnation,
        /// Names the other process.
        reason: String,
    },
    /// It is refused unless the receiver reaches it at its advertised address.
    CheckAddress(ServerIdentity),
    /// It answers the [`RequestCallback`](crate::peer::PeerMessage::RequestCallback) with this id.
    /// The connection stays open, and the receiver sends a [`Hello`] after its reply.
    Callback(u64),
    /// The connection stays open, and each later byte in either direction is a heartbeat.
    Heartbeats(ServerIdentity),
}

impl Caller {
    /// Returns the version that this build speaks with such a caller.
    pub fn get_protocol_version(&self) -> u32 {
        match self {
            Self::Client { .. } | Self::ProxyClient { .. } | Self::Multiplexer { .. } => {
                PROTOCOL_VERSION
            }
            Self::Peer { .. } | Self::Probe(_) | Self::Gateway => PEER_PROTOCOL_VERSION,
        }
    }
}

/// One server process and its cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerIdentity {
    /// The id and addresses of the server.
    pub info: ServerInfo,
    /// The incarnation of the process.
    pub incarnation: Incarnation,
    /// The cluster, or `None` until the server is initialized or has joined.
    pub cluster: Option<ClusterInfo>,
    /// The durability of the process. Servers that differ in it refuse each other, because the
    /// acknowledgement of a copy in memory would count as that of a copy on disk.
    pub durability: Durability,
    /// The cluster versions of the process.
    pub versions: ServerVersions,
    /// A [reading](crate::client::RequestBody::GetClock) of the process's clock. It is sent only after a
    /// [`HelloReply`], so that the first write on a connection has a deadline without another round trip.
    #[serde(skip)]
    pub clock: Option<Timestamp>,
}

/// When a copy counts as holding a commit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "clap", derive(clap::ValueEnum))]
#[serde(rename_all = "snake_case")]
pub enum Durability {
    /// Once it is synced to disk. Commits survive a power cut on all servers.
    #[default]
    Disk,
    /// Once it is in memory. Commits survive a graceful stop of all servers.
    Memory,
}

impl std::fmt::Display for Durability {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

/// The answer to a [`Hello`]. After an error the server closes the connection.
pub type HelloReply = Result<ServerIdentity, Error>;

/// Returns the message that accepts a [`Hello`]: the reply, and then the clock of `identity`.
pub fn create_hello_reply(identity: &ServerIdentity) -> impl Serialize {
    (Ok::<_, Error>(identity), identity.clock)
}

/// Decodes a [`HelloReply`] and any clock after it.
pub fn decode_hello_reply(mut body: &[u8]) -> Result<HelloReply, FrameError> {
    let reply: HelloReply = decode_next(&mut body)?;
    Ok(reply.map(|identity| ServerIdentity { clock: decode(body).unwrap_or(None), ..identity }))
}

/// The built-in [principals](crate::principal), each with a token file. Each includes the lower ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum AccessLevel {
    /// Transactions that cannot write, and cluster status.
    ReadOnly,
    /// All transactions and status queries.
    ReadWrite,
    /// Operations on the cluster.
    Admin,
}

impl AccessLevel {
    /// Every level, in ascending order.
    pub const ALL: [Self; 3] = [Self::ReadOnly, Self::ReadWrite, Self::Admin];
}

impl std::fmt::Display for AccessLevel {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(match self {
            Self::ReadOnly => "read-only",
            Self::ReadWrite => "read-write",
            Self::Admin => "admin",
        })
    }
}
