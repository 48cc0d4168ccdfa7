//! Decoded views of frames, for the filters of scripted tests and for traces.

use std::fmt;

use stampede_protocol::client::{Request, Response};
use stampede_protocol::forwarding::ForwardingMessage;
use stampede_protocol::frame::{Frame, FrameBody};
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::peer::PeerMessage;
use stampede_protocol::replication::Append;
use stampede_protocol::round::{AppendBatch, BatchAcknowledgement};

/// One machine of the simulated network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Node {
    /// A server.
    Server(ServerId),
    /// The client with this index.
    Client(usize),
}

impl From<ServerId> for Node {
    fn from(server: ServerId) -> Self {
        Self::Server(server)
    }
}

impl fmt::Display for Node {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Server(server) => write!(formatter, "server{server}"),
            Self::Client(index) => write!(formatter, "client{index}"),
        }
    }
}

/// One frame that is about to enter the network.
#[derive(Debug)]
pub struct Message<'a> {
    /// The sender.
    pub source: Node,
    /// The receiver.
    pub destination: Node,
    /// The partition in the frame header.
    pub partition: PartitionId,
    /// The decoded body.
    pub body: Body<'a>,
}

/// The body of a [`Message`].
#[derive(Debug)]
pub enum Body<'a> {
    /// One part of a batch of appends.
    Append(Append<'a>),
    /// The answer to parts of a batch.
    Acknowledge(BatchAcknowledgement),
    /// A message about forwarded outputs.
    Forwarding(ForwardingMessage<'a>),
    /// Any other message from a server to a server.
    Peer(PeerMessage<'a>),
    /// From a client to a server.
    Request(Request<'a>),
    /// From a server to a client.
    Response(Response<'a>),
}

/// What a filter does with a [`Message`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Sends the message.
    Deliver,
    /// Discards the message.
    Drop,
    /// Keeps the message until the script releases it.
    Hold,
    /// Sends the message, and keeps a copy until the script releases it.
    Duplicate,
}

impl<'a> Message<'a> {
    pub(crate) fn decode(source: Node, destination: Node, frame: Frame<'a>) -> Self {
        let body = match (source, destination) {
            (Node::Client(_), _) => frame.decode().map(Body::Request),
            (_, Node::Client(_)) => frame.decode().map(Body::Response),
            _ if let Some(batch) = AppendBatch::read_body(frame.get_body()) => {
                let (_, part) = batch.iterate_parts().next().expect("a batch has a part");
                let body = Body::Append(part.read_append().expect("the part is valid"));
                return Self { source, destination, partition: part.get_partition(), body };
            }
            _ if let Some(message) = BatchAcknowledgement::read_body(frame.get_body()) => {
                Ok(Body::Acknowledge(message))
            }
            _ if let Some(message) = ForwardingMessage::read_body(frame.get_body()) => {
                Ok(Body::Forwarding(message))
            }
            _ => PeerMessage::read_frame(&frame).map(Body::Peer),
        };
        let body = body.unwrap_or_else(|error| panic!("{source} sent an invalid frame: {error}"));
        Self { source, destination, partition: frame.partition, body }
    }
}

/// Copies the frames of a server in `input`, with each part of a batch of appends as a batch of its
/// own. So a filter can treat each partition differently.
pub(crate) fn split_batches(mut input: &[u8]) -> Vec<u8> {
    let mut output = Vec::new();
    while let Ok(Some(frame)) = Frame::split(&mut input, usize::MAX) {
        let Some(batch) = AppendBatch::read_body(frame.get_body()) else {
            output.extend_from_slice(frame.bytes);
            continue;
        };
        for (bit, _) in batch.iterate_parts() {
            batch.select_parts(bit, &mut Vec::new()).write_frame(&mut output, frame.partition);
        }
    }
    output
}

/// Returns the size of those frames of a server in `input` whose number grows with the transactions.
pub(crate) fn count_transaction_bytes(mut input: &[u8]) -> usize {
    let frames = std::iter::from_fn(|| Frame::split(&mut input, usize::MAX).ok().flatten());
    let carries_transactions = |frame: &Frame<'_>| {
        PeerMessage::is_commit_frame(frame)
            || AppendBatch::read_body(frame.get_body()).is_some()
            || ForwardingMessage::read_body(frame.get_body()).is_some()
    };
    frames.filter(carries_transactions).map(|frame| frame.bytes.len()).sum()
}
