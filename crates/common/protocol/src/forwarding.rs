//! The messages by which a follower sends the held outputs of its primary (R17).

use serde::{Deserialize, Serialize};

use crate::commit::CommitClock;
use crate::frame::{Frame, FrameBody, decode, decode_next, encode};
use crate::id::{Incarnation, LogPosition, ServerId};

/// The bit of a `request_id` that lets any server respond, on any connection with the same
/// [`ResponseKey`]. It has no meaning on a connection without a key.
pub const FORWARDABLE_FLAG: u64 = 1 << 56;

/// No other message between servers starts with this byte.
const FORWARDING_TAG: u8 = 0x7d;

/// A random value that the connections of one client share. Their request ids must be distinct.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ResponseKey(pub [u8; 8]);

/// The receiver of an output, in terms that every server understands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Recipient {
    /// A server.
    Server(ServerId),
    /// A client.
    Client(ResponseKey),
}

/// A message between a primary and the follower that forwards its outputs.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum ForwardingMessage<'a> {
    /// For the follower of the addressed partition.
    Attach(#[serde(borrow)] Attachment<'a>),
    /// For the follower of the addressed partition. The sending process, as the primary of the
    /// position's epoch, durably holds its log up to that position.
    Durable(LogPosition),
    /// For a worker of the primary's server. The follower has sent the outputs of these attachments.
    Receipt {
        /// The worker that sent the attachments.
        worker_index: u16,
        /// Their ids, each as four little-endian bytes.
        #[serde(with = "serde_bytes")]
        ids: &'a [u8],
    },
    /// For the primary's server: a response that is safe to send, but whose client has no usable
    /// connection to the follower.
    Return {
        /// The client.
        key: ResponseKey,
        /// The whole frame of the response.
        #[serde(with = "serde_bytes")]
        frame: &'a [u8],
    },
}

impl<'a> ForwardingMessage<'a> {
    /// Decodes the body of a frame, if it is such a message.
    #[inline]
    pub fn read_body(body: &'a [u8]) -> Option<Self> {
        decode(body.strip_prefix(&[FORWARDING_TAG])?).ok()
    }
}

impl FrameBody for ForwardingMessage<'_> {
    fn write_body(&self, output: &mut Vec<u8>) {
        output.push(FORWARDING_TAG);
        encode(output, self);
    }
}

/// The outputs of one round. It follows the round's append, and is accepted like an empty append.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Attachment<'a> {
    /// The worker that awaits the receipt.
    pub worker_index: u16,
    /// The id that the receipt repeats.
    pub id: u32,
    /// The only process that may send the outputs.
    pub forwarder: Incarnation,
    /// The primary's last entry, which belongs to its epoch. The outputs depend on no later one.
    pub position: LogPosition,
    /// Whether the primary holds `position` durably. Otherwise [`ForwardingMessage::Durable`] follows.
    pub is_durable: bool,
    /// The primary's clock if a timestamp is closed, because the append may be lost (R28).
    pub clock: Option<CommitClock>,
    /// What [`write_output`] has written.
    #[serde(with = "serde_bytes")]
    pub outputs: &'a [u8],
}

/// Appends the whole `frame` for `recipient` to the `outputs` of an attachment.
#[inline]
pub fn write_output(outputs: &mut Vec<u8>, recipient: Recipient, frame: &[u8]) {
    encode(outputs, &recipient);
    outputs.extend_from_slice(frame);
}

/// Iterates over the `outputs` of an attachment. It ends before a malformed one.
#[inline]
pub fn iterate_outputs(mut outputs: &[u8]) -> impl Iterator<Item = (Recipient, Frame<'_>)> {
    std::iter::from_fn(move || {
        Some((decode_next(&mut outputs).ok()?, Frame::split(&mut outputs, usize::MAX).ok()??))
    })
}
