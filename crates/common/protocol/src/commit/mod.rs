//! The messages of the multi-partition commit protocol, between primaries.
//!
//! Any message may be lost, delayed or duplicated. The sending partition is in the
//! [`Relay`](crate::peer::Relay).

mod attempt;
mod clock;
mod codec;
mod read;

pub use self::attempt::{AttemptId, HomeToken};
pub use self::clock::{ClockFloor, CommitClock};
pub(crate) use self::codec::COMMIT_MESSAGE_TAG;
pub use self::codec::read_commit_message;
pub use self::read::{ReadMessage, ReadRequest, RetiredRead};
use crate::error::Error;
use crate::id::{LogIndex, TransactionId};
use crate::time::CommitTimestamp;

/// A message from the primary of one data partition to the primary of another.
#[derive(Clone, Debug)]
pub struct CommitMessage<'a> {
    /// The commit timestamp in a `Commit`, and else the sender's clock, which is at least the vote or the
    /// timestamp that the message concerns. The receiver raises its clock to it first (R24, R25).
    pub timestamp: CommitTimestamp,
    /// The attempt that the message concerns.
    pub attempt: AttemptId,
    /// The content.
    pub body: CommitBody<'a>,
}

impl<'a> CommitMessage<'a> {
    /// Creates a message that depends on no state, and so has no timestamp.
    pub fn new(attempt: AttemptId, body: CommitBody<'a>) -> Self {
        Self { timestamp: CommitTimestamp::ZERO, attempt, body }
    }
}

/// The kinds of [`CommitMessage`].
#[derive(Clone, Debug)]
pub enum CommitBody<'a> {
    /// To a participant: validate the operations, install an intent and vote.
    Prepare(Prepare<'a>),
    /// To a participant: apply this intent, then acknowledge.
    Commit(DecidedIntent<'a>),
    /// To a participant: discard the attempt's intent or queued `Prepare`. It also releases an
    /// intent without writes, which no decision lists.
    Abort,
    /// To a participant: the transaction has aborted, so release this reservation.
    Release(u64),
    /// To a participant: the answer to an `Inquire` about an attempt that is still undecided.
    Running,
    /// To the home: a yes vote. The intent is replicated.
    Prepared {
        /// The log index of the intent.
        intent_index: LogIndex,
        /// See [`AttemptId::compute_digest`].
        digest: u32,
        /// The encoded results of the participant's operations.
        results: &'a [u8],
    },
    /// To the home: a no vote.
    Rejected {
        /// Its `operation_index` counts the participant's operations only.
        error: Error,
        /// See [`AttemptId::compute_digest`]. `None` if the operations were not evaluated.
        digest: Option<u32>,
    },
    /// To the home: the results exceed `max_result_bytes`, so the participant took no intent.
    Oversized {
        /// The size of the results.
        result_bytes: u32,
    },
    /// To the home: the `Prepare` waits for a conflicting transaction. Repeated while it waits.
    Queued {
        /// Whether it waits for an intent whose own home does not answer.
        is_stalled: bool,
    },
    /// To the home: the participant dropped the `Prepare`, or its primary is changing. Start over.
    Dropped,
    /// To the home: an older transaction waits for the intent at this log index.
    Wound(LogIndex),
    /// To the home: asks for the decision about the intent at this log index (R10).
    Inquire(LogIndex),
    /// To the home: the participant has applied and replicated the `Commit`.
    Acknowledge,
    /// To the home: the vote is late because it waits for a slow follower. It promises nothing.
    Replicating,
    /// A step of a read that takes no locks.
    Read(ReadMessage<'a>),
}

/// An intent that a decision lists.
#[derive(Clone, Copy, Debug)]
pub struct DecidedIntent<'a> {
    /// The log index of the intent.
    pub index: LogIndex,
    /// The encoded [`Bindings`](crate::placeholder::Bindings) of its placeholders (R42).
    pub bindings: &'a [u8],
}

/// A participant's share of a transaction.
#[derive(Clone, Copy, Debug)]
pub struct Prepare<'a> {
    /// The transaction's position in wait queues: the lower value goes first.
    pub order: u64,
    /// The reservation whose rows the transaction may use, and which it releases.
    pub reservation: Option<u64>,
    /// The log index of an intent of this attempt that the home has given up, or 0. The participant
    /// discards that intent first.
    pub revoked_index: LogIndex,
    /// The id that the participant's change feeds report. A cluster without feeds omits it.
    pub transaction_id: Option<TransactionId>,
    /// The largest results that the vote may carry.
    pub max_result_bytes: u32,
    /// Whether the home has checked only the framing of `operations`.
    pub needs_validation: bool,
    /// The encoded operations.
    pub operations: &'a [u8],
}
