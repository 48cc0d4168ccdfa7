//! The messages of a direct attempt that reach its home before the `Execute` does (R16).

use stampede_protocol::commit::{AttemptId, CommitMessage, read_commit_message};
use stampede_protocol::frame::FrameBody;
use stampede_protocol::peer::Relay;
use stampede_protocol::time::Timestamp;

use crate::messenger::Address;

/// The memory that a kept message takes besides its encoding, its share of a slot included.
const MESSAGE_OVERHEAD_BYTES: usize = 512;

pub(super) struct EarlyMessages {
    pub attempt: AttemptId,
    /// When the home stops waiting for the `Execute`.
    pub deadline: Timestamp,
    pub byte_count: usize,
    /// The sender and the encoding of each message, oldest first.
    messages: Vec<(Address, Vec<u8>)>,
}

impl EarlyMessages {
    pub fn new(attempt: AttemptId, deadline: Timestamp) -> Self {
        Self { attempt, deadline, byte_count: 0, messages: Vec::new() }
    }

    /// Keeps a copy of `message`, whose marker and timestamp the home has adopted. Returns the memory that it
    /// takes.
    pub fn push_message(&mut self, sender: Address, message: &CommitMessage) -> usize {
        let server = sender.server.unwrap_or_default();
        let relay = Relay { server, partition: sender.partition, hop_count: 0 };
        let mut bytes = Vec::new();
        (relay, message.clone()).write_body(&mut bytes);
        let byte_count = bytes.len() + MESSAGE_OVERHEAD_BYTES;
        self.messages.push((sender, bytes));
        self.byte_count += byte_count;
        byte_count
    }

    pub fn iterate_messages(&self) -> impl Iterator<Item = (Address, CommitMessage<'_>)> {
        self.messages.iter().map(|(sender, bytes)| {
            (*sender, read_commit_message(bytes).expect("the home has encoded the message").1)
        })
    }
}
