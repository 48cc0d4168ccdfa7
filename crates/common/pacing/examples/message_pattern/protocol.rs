//! Which message causes which, for each commit protocol.

use std::collections::VecDeque;

use clap::ValueEnum;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use stampede_protocol::time::Timestamp;

/// The servers come first, and then the clients.
pub type NodeIndex = usize;

/// A checkout is decided by two votes and its request, or by three votes.
const INPUT_COUNT: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Hops {
    /// The home sends each Prepare, and a primary sends its own outputs
    #[value(name = "8")]
    Eight,
    /// The client sends each Prepare, and a follower forwards the outputs
    #[value(name = "5")]
    Five,
    /// Like 5, but every partition votes to the client
    #[value(name = "3")]
    Three,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Transaction {
    pub client: NodeIndex,
    pub sequence: u32,
    pub arrival: Timestamp,
    pub home: NodeIndex,
    /// `None` for a read or a cart write.
    pub participants: Option<[NodeIndex; 2]>,
}

/// What a primary may send once a follower has confirmed a round.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Output {
    Vote(Transaction),
    Response(Transaction),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Message {
    Execute(Transaction),
    Prepare(Transaction),
    Append { round: u64, forwarded: Option<Output> },
    Appended { round: u64 },
    Output(Output),
    Commit,
    Committed,
    Ping(Timestamp),
    Pong(Timestamp),
}

/// A message with its receiver, or with its sender once it has arrived.
pub struct Envelope {
    pub peer: NodeIndex,
    pub message: Message,
}

/// The state of one node.
pub struct Protocol {
    index: NodeIndex,
    server_count: usize,
    hops: Hops,
    last_round: u64,
    /// By round.
    held_outputs: FxHashMap<u64, Output>,
    /// By client and sequence number.
    input_counts: FxHashMap<(NodeIndex, u32), u8>,
    pub output: VecDeque<Envelope>,
}

impl Protocol {
    pub fn new(index: NodeIndex, server_count: usize, hops: Hops) -> Self {
        let (held_outputs, input_counts, output) = Default::default();
        Self { index, server_count, hops, last_round: 0, held_outputs, input_counts, output }
    }

    /// Returns the two neighbors, so that replication takes the fewest connections.
    pub fn list_followers(&self) -> [NodeIndex; 2] {
        [1, self.server_count - 1].map(|offset| (self.index + offset) % self.server_count)
    }

    /// Returns whether a client waits for `message`.
    pub fn is_awaited(&self, message: &Message) -> bool {
        match message {
            Message::Commit | Message::Committed => false,
            Message::Append { forwarded: None, .. } | Message::Appended { .. } => {
                self.hops == Hops::Eight
            }
            _ => true,
        }
    }

    pub fn start_transaction(&mut self, transaction: Transaction) {
        let has_voting_home = self.hops == Hops::Three && transaction.participants.is_some();
        let create_request = if has_voting_home { Message::Prepare } else { Message::Execute };
        self.send_message(transaction.home, create_request(transaction));
        if self.hops != Hops::Eight {
            self.send_to_participants(transaction, Message::Prepare(transaction));
        }
    }

    /// Returns the transaction that the message has finished at its client, if any.
    pub fn handle_message(&mut self, Envelope { peer, message }: Envelope) -> Option<Transaction> {
        match message {
            Message::Execute(transaction) => {
                if self.hops == Hops::Eight {
                    self.send_to_participants(transaction, Message::Prepare(transaction));
                }
                return self.handle_input(transaction);
            }
            Message::Output(Output::Vote(transaction)) => return self.handle_input(transaction),
            Message::Output(Output::Response(transaction)) => return Some(transaction),
            Message::Prepare(transaction) => self.start_round(Output::Vote(transaction)),
            Message::Append { round, forwarded } => {
                forwarded.into_iter().for_each(|output| self.send_output(output));
                self.send_message(peer, Message::Appended { round });
            }
            Message::Appended { round } => self.finish_round(round),
            Message::Commit => self.send_message(peer, Message::Committed),
            Message::Ping(sent_at) => self.send_message(peer, Message::Pong(sent_at)),
            Message::Committed | Message::Pong(_) => {}
        }
        None
    }

    /// Counts a request or a vote, and decides `transaction` if that was the last.
    fn handle_input(&mut self, transaction: Transaction) -> Option<Transaction> {
        if transaction.participants.is_some() {
            let key = (transaction.client, transaction.sequence);
            let count = self.input_counts.remove(&key).unwrap_or(0) + 1;
            if count < INPUT_COUNT {
                self.input_counts.insert(key, count);
                return None;
            }
        }
        if self.index == transaction.client {
            self.send_message(transaction.home, Message::Commit);
            self.send_to_participants(transaction, Message::Commit);
            return Some(transaction);
        }
        self.start_round(Output::Response(transaction));
        None
    }

    fn start_round(&mut self, output: Output) {
        self.last_round += 1;
        self.held_outputs.insert(self.last_round, output);
        let mut forwarded = Some(output).filter(|_| self.hops != Hops::Eight);
        for follower in self.list_followers() {
            let append = Message::Append { round: self.last_round, forwarded: forwarded.take() };
            self.send_message(follower, append);
        }
    }

    fn finish_round(&mut self, round: u64) {
        let Some(output) = self.held_outputs.remove(&round) else { return };
        if self.hops == Hops::Eight {
            self.send_output(output);
        }
        if let Output::Response(transaction) = output {
            self.send_to_participants(transaction, Message::Commit);
        }
    }

    fn send_output(&mut self, output: Output) {
        let peer = match output {
            Output::Vote(transaction) if self.hops != Hops::Three => transaction.home,
            Output::Vote(transaction) | Output::Response(transaction) => transaction.client,
        };
        self.send_message(peer, Message::Output(output));
    }

    fn send_to_participants(&mut self, transaction: Transaction, message: Message) {
        for peer in transaction.participants.into_iter().flatten() {
            self.send_message(peer, message);
        }
    }

    fn send_message(&mut self, peer: NodeIndex, message: Message) {
        self.output.push_back(Envelope { peer, message });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SERVER_COUNT: usize = 9;

    /// Delivers the messages of a checkout in steps, and returns those in which it finishes.
    fn list_finishing_steps(hops: Hops) -> Vec<u32> {
        let client = SERVER_COUNT;
        let mut nodes: Vec<_> =
            (0..=client).map(|index| Protocol::new(index, SERVER_COUNT, hops)).collect();
        let (arrival, participants) = (Timestamp(0), Some([4, 7]));
        let checkout = Transaction { client, sequence: 1, arrival, home: 1, participants };
        nodes[client].start_transaction(checkout);
        let mut steps = Vec::new();
        for step in 1..=12 {
            let outputs: Vec<_> =
                nodes.iter_mut().map(|node| std::mem::take(&mut node.output)).collect();
            for (sender, output) in outputs.into_iter().enumerate() {
                for Envelope { peer, message } in output {
                    let finished = nodes[peer].handle_message(Envelope { peer: sender, message });
                    steps.extend(finished.map(|_| step));
                }
            }
        }
        for node in nodes {
            assert!(node.output.is_empty() && node.held_outputs.is_empty());
            assert!(node.input_counts.is_empty());
        }
        steps
    }

    #[test]
    fn checkout_finishes_once_after_its_number_of_hops() {
        let steps = [Hops::Eight, Hops::Five, Hops::Three].map(list_finishing_steps);
        assert_eq!(steps, [[8], [5], [3]]);
    }
}
