//! The messages of the sequencer, the quorum counter that dates all transactions (R71 to R73, R84).
//!
//! They need cluster version 3. Any of them may be lost, repeated or reordered.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::id::{Incarnation, ServerId};
use crate::time::CommitTimestamp;

/// A value of the sequencer: the high bits of a [`CommitTimestamp`], whose low bits count the commits in the tick.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tick(pub u64);

impl Tick {
    /// The number of timestamps in one tick, and so its length in nanoseconds.
    pub const TIMESTAMP_COUNT: u64 = 1 << 12;

    /// Returns the tick that contains `timestamp`.
    #[inline]
    pub fn from_timestamp(timestamp: CommitTimestamp) -> Self {
        Self(timestamp.0 / Self::TIMESTAMP_COUNT)
    }

    /// Returns the tick that contains `unix_time`, a time since 1970.
    #[inline]
    pub fn from_unix_time(unix_time: Duration) -> Self {
        Self::from_timestamp(CommitTimestamp::from_unix_time(unix_time))
    }

    /// Returns the first timestamp of the tick.
    #[inline]
    pub fn to_timestamp(self) -> CommitTimestamp {
        CommitTimestamp(self.0.saturating_mul(Self::TIMESTAMP_COUNT))
    }
}

/// Orders the configurations of the sequencer. The default precedes the first one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ConfigurationNumber {
    /// Rises if the system partition has continued at a lower index, as after the loss of all of its copies.
    pub generation: u32,
    /// The index of the system partition's entry that the planner has committed for the configuration.
    pub index: u64,
}

impl ConfigurationNumber {
    /// Returns the number of the configuration that follows this one, and whose entry has `index`.
    pub fn compute_successor(self, index: u64) -> Self {
        Self { generation: self.generation + u32::from(index <= self.index), index }
    }
}

/// The members of the sequencer (R73). Without members, no fetch completes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SequencerConfiguration {
    /// Its position among all configurations.
    pub number: ConfigurationNumber,
    /// The servers of which a fetch needs a majority.
    pub members: Vec<ServerId>,
    /// The members after the change in progress, if there is one. They become active.
    pub next_members: Vec<ServerId>,
    /// Whether a fetch also needs a majority of `next_members`.
    pub is_joint: bool,
    /// The processes that are active at once, because this configuration continues no earlier one (R85).
    pub founders: Vec<Incarnation>,
    /// The tick at which `founders` start.
    pub first_tick: Tick,
    /// Whether each server reports its highest timestamp (R81, R85).
    pub collects_timestamps: bool,
}

impl SequencerConfiguration {
    /// Iterates over the sets of which a quorum needs a majority each.
    pub fn iterate_halves(&self) -> impl Iterator<Item = &[ServerId]> {
        std::iter::once(&self.members[..]).chain(self.is_joint.then_some(&self.next_members[..]))
    }

    /// Iterates over the distinct servers of [`Self::iterate_halves`].
    pub fn iterate_voters(&self) -> impl Iterator<Item = ServerId> {
        let is_added = |server: &&ServerId| self.is_joint && !self.members.contains(server);
        self.members.iter().chain(self.next_members.iter().filter(is_added)).copied()
    }

    /// Returns whether `server` is a member, or is about to become one.
    pub fn has_server(&self, server: ServerId) -> bool {
        self.members.contains(&server) || self.next_members.contains(&server)
    }

    /// Returns whether a majority of each half satisfies `predicate`.
    pub fn has_quorum(&self, predicate: impl Fn(ServerId) -> bool) -> bool {
        self.iterate_halves()
            .all(|half| half.iter().filter(|&&server| predicate(server)).count() > half.len() / 2)
    }
}

/// Identifies the requests that one caller has sent at one time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundId {
    /// The process of the caller.
    pub incarnation: Incarnation,
    /// The caller within that process.
    pub caller_index: u16,
    /// Counts the rounds of all callers of that process, from 1.
    pub round: u64,
}

/// Asks for a tick.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FetchRequest {
    /// The answer repeats it.
    pub id: RoundId,
    /// The answer exceeds it.
    pub carried: Tick,
    /// The sender's agreed time, or 0 if it must not raise the receiver's tick (R80).
    pub time: Tick,
}

/// A message for any worker of a server.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SequencerMessage {
    /// The sender's newest configuration, or that of the fetch in a [`SequencerBody::RelayAnswer`].
    pub number: ConfigurationNumber,
    /// The content.
    pub body: SequencerBody,
}

/// The kinds of [`SequencerMessage`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SequencerBody {
    /// To a member.
    Request(FetchRequest),
    /// The answer of a member to a [`Self::Request`].
    Answer {
        /// The id of the request.
        id: RoundId,
        /// The member's tick.
        tick: Tick,
        /// Changes when the member starts, and at its first report to each process (R84).
        #[serde(with = "postcard::fixint::le")]
        session: u64,
    },
    /// To any server: asks for the result of a fetch that begins after this message has arrived.
    RelayRequest(FetchRequest),
    /// The answer to the [`Self::RelayRequest`] with this id.
    RelayAnswer(RoundId, Tick),
    /// From a process that is to become active: asks a member for a [`Self::Report`].
    QueryReport,
    /// The answer to a [`Self::QueryReport`] of the process with this incarnation, and the sender's wall-clock time.
    Report(Incarnation, MemberReport, Tick),
    /// The sender's newest configuration. A receiver with a newer one answers with that.
    Configuration(Box<SequencerConfiguration>),
}

/// An upper bound of the ticks that a member has answered (R84).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MemberReport {
    /// The tick of an active member.
    Active(Tick),
    /// The saved ceiling of any other.
    Ceiling(Tick),
}

/// What a server tells the planner about its part in the sequencer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SequencerStatus {
    /// The server's newest configuration.
    pub number: ConfigurationNumber,
    /// Whether the process can answer fetches.
    pub is_active: bool,
    /// The tick of the highest timestamp in its clocks, logs and ceilings, if that configuration collects them.
    pub highest_tick: Option<Tick>,
}
