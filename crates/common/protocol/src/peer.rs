//! The messages between servers.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::commit::{COMMIT_MESSAGE_TAG, ClockFloor, CommitMessage};
use crate::control::{AgentMessage, PlannerMessage};
use crate::frame::{Frame, FrameBody, FrameError, encode, read_trailing_field};
use crate::id::{PartitionId, ServerId};
use crate::image::{ImageMessage, ImageRequest};
use crate::replication::ReplicationMessage;
use crate::routing::Route;
use crate::sequencer::SequencerMessage;
use crate::time::Timestamp;
use crate::wall_clock::WallClockReading;

/// A frame from a server. The connection identifies the sending member.
#[derive(Debug, Serialize, Deserialize)]
pub enum PeerMessage<'a> {
    /// For the replica of the addressed partition.
    Replication(ReplicationMessage),
    /// For the primary of the system partition.
    Planner(Relay, PlannerMessage),
    /// For the agent of the worker that owns the addressed partition.
    Agent(AgentMessage),
    /// Tells the sender of a relayed message where the partition is.
    RouteHint(PartitionId, Route),
    /// Starts or acknowledges an image stream.
    ImageRequest(ImageRequest),
    /// One part of an image stream.
    Image(#[serde(borrow)] ImageMessage<'a>),
    /// Asks for a [`Self::Pong`] with the same content.
    Ping(Heartbeat),
    /// Proves that both directions of the link work.
    Pong(Heartbeat),
    /// The sender has begun a graceful stop.
    Stopping,
    /// The sender has received nothing from this server for a failure timeout. After a one-way loss,
    /// only the sender can tell.
    Silence,
    /// The limit at which the sender is, so that the partitions that it holds must not grow, or
    /// `None` once it is below its limits again.
    Limit(Option<GrowthLimit>),
    /// Asks the server to dial the sender, which cannot dial it, and to name this id.
    RequestCallback(u64),
    /// A [`Self::Agent`] from the planner for this server, which the planner does not reach.
    RelayedAgent(Relay, ServerId, AgentMessage),
    /// A notice of the cuts of release 0.3.0, which is ignored. Its fields are not decoded.
    RetiredCut,
    /// A home of release 0.3.0 holds a commit until it gets a [`Self::ClockRaised`] with the same content.
    RaiseClock(ClockFloor),
    /// Answers [`Self::RaiseClock`].
    ClockRaised(ClockFloor),
    /// Like [`Self::RetiredCut`].
    RetiredRelayedCut,
    /// For any worker of the server. It needs cluster version 3.
    Sequencer(SequencerMessage),
    /// For the primary of the addressed data partition. It has its own encoding.
    #[serde(skip)]
    Commit(Relay, CommitMessage<'a>),
}

impl PeerMessage<'_> {
    /// Returns whether `frame` holds a [`Self::Commit`], without decoding it.
    #[inline]
    pub fn is_commit_frame(frame: &Frame<'_>) -> bool {
        frame.get_body().first() == Some(&COMMIT_MESSAGE_TAG)
    }
}

impl<'a> PeerMessage<'a> {
    /// Decodes the body of `frame`, unless it belongs to a [shared round](crate::round).
    pub fn read_frame(frame: &Frame<'a>) -> Result<Self, FrameError> {
        match crate::commit::read_commit_message(frame.get_body()) {
            Some((relay, message)) => Ok(Self::Commit(relay, message)),
            None => frame.decode(),
        }
    }
}

impl FrameBody for PeerMessage<'_> {
    fn write_body(&self, output: &mut Vec<u8>) {
        match self {
            Self::Commit(relay, message) => (*relay, message.clone()).write_body(output),
            _ => encode(output, self),
        }
    }
}

/// The content of a ping.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Heartbeat {
    /// The worker that sent it.
    pub worker_index: u16,
    /// The clock of that worker.
    pub sent_at: Timestamp,
    /// In a pong from cluster version 2 on, the wall clock of the worker that answers (R70).
    #[serde(deserialize_with = "read_trailing_field", skip_serializing_if = "Option::is_none")]
    pub wall_clock: Option<WallClockReading>,
}

/// A limit at which a server refuses writes that grow its data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GrowthLimit {
    /// The limit of its resident memory.
    Memory,
    /// The limit of its log, or the free space of its file system.
    Disk,
    /// The allowance above its memory limit. A row whose length changes takes new memory, so the
    /// server refuses shorter rows too, until a compaction has freed the old memory.
    MemoryAllowance,
}

impl fmt::Display for GrowthLimit {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Memory | Self::MemoryAllowance => "memory limit",
            Self::Disk => "disk limit",
        })
    }
}

/// The origin of a message for a primary. A server that is not the primary relays such a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Relay {
    /// The server that created the message.
    pub server: ServerId,
    /// The partition that created the message.
    pub partition: PartitionId,
    /// The number of times that the message was relayed.
    pub hop_count: u8,
}
