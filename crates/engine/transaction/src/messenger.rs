//! Everything that leaves a primary. The type of an output decides whether it is held under R2.

use stampede_base::Turn;
use stampede_mutation::is_mutated;
use stampede_protocol::client::ResponseBody;
use stampede_protocol::commit::{
    AttemptId, CommitBody, CommitMessage, DecidedIntent, Prepare, ReadMessage,
};
use stampede_protocol::direct::CommitResponse;
use stampede_protocol::error::Error;
use stampede_protocol::id::{LogIndex, PartitionId, ServerId};
use stampede_protocol::peer::Relay;
use stampede_protocol::routing::Route;
use stampede_protocol::time::{CommitTimestamp, Timestamp};
use stampede_protocol::transaction::{DeclineReason, TransactionResponse};
use stampede_replication::{Delivery, PrimaryHandle};
use stampede_transport::{ClusterView, Destination, FailureDetector, Outbox};

use crate::PartitionService;
use crate::caller::Caller;
use crate::coverage_marks::Mark;

/// A commit message that depends on the partition's state, and so leaves only under R2.
pub(crate) enum GatedMessage<'a> {
    Prepared {
        intent_index: LogIndex,
        digest: u32,
        results: &'a [u8],
    },
    Rejected {
        error: Error,
        digest: u32,
    },
    Oversized {
        result_bytes: u32,
    },
    Commit(DecidedIntent<'a>, CommitTimestamp),
    RepeatedCommit(DecidedIntent<'a>, CommitTimestamp),
    /// The answer about an attempt that is neither running nor decided (R10).
    Aborted,
    /// It is held so that it follows the vote.
    Inquire(LogIndex),
    /// Nobody waits for it, so it starts no round.
    Acknowledge,
    /// The results or the failure of a share of a read.
    Read(ReadMessage<'a>),
}

/// A commit message that promises nothing about the partition's state.
#[derive(Clone)]
pub(crate) enum ImmediateMessage<'a> {
    Prepare(Prepare<'a>),
    /// From the primary that ran the attempt, which alone could commit it (R8).
    Abort,
    Release(u64),
    Running,
    /// The participant did not evaluate the `Prepare`.
    Refused(Error),
    Queued {
        is_stalled: bool,
    },
    Dropped,
    Wound(LogIndex),
    Replicating,
    /// Any other step of a read.
    Read(ReadMessage<'a>),
}

/// A response that says nothing about the partition's current state.
pub(crate) enum ImmediateResponse<'a> {
    /// This copy of the request was not executed (R12).
    Refused(Error),
    Redirect(Route),
    Declined(DeclineReason),
    /// The result of a request to the scheduler.
    Scheduled(Result<(), Error>),
    /// Committed rows, which the client will validate (R21).
    Reserved(&'a [u8]),
    /// The answer to a read at this timestamp, each of whose parts has left its partition under R2.
    Read(TransactionResponse<'a>, CommitTimestamp),
}

/// The receiver of a commit message, and the attempt that the message concerns.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Address {
    pub partition: PartitionId,
    /// Without a known server, the message is dropped like a lost one.
    pub server: Option<ServerId>,
    pub attempt: AttemptId,
}

impl Address {
    /// Returns the address of the sender of `message`.
    #[inline]
    pub fn from_sender(relay: Relay, message: &CommitMessage) -> Self {
        Self { partition: relay.partition, server: Some(relay.server), attempt: message.attempt }
    }
}

/// The parts of a worker through which its primaries reach clients and other partitions.
pub struct Messenger<'a> {
    pub(crate) turn: &'a mut Turn,
    pub(crate) view: &'a mut ClusterView,
    pub(crate) peers: &'a mut FailureDetector,
    /// Private, so that no other module can send a vote or a result at once.
    outbox: &'a mut Outbox,
}

impl<'a> Messenger<'a> {
    /// Borrows the parts for one call.
    #[inline(always)]
    pub fn new(
        turn: &'a mut Turn,
        view: &'a mut ClusterView,
        peers: &'a mut FailureDetector,
        outbox: &'a mut Outbox,
    ) -> Self {
        Self { turn, view, peers, outbox }
    }

    /// Passes a client's validated `prepare` to this server's replica of `partition`, as if `home` had
    /// sent it. It depends on no state, and so needs no timestamp.
    pub(crate) fn relay_prepare(
        &mut self,
        partition: PartitionId,
        home: Address,
        prepare: Prepare,
    ) {
        self.turn.record_mark(Mark::DirectPrepareRelayed);
        let own_server = self.turn.member.server;
        let server = home.server.unwrap_or(own_server);
        let relay = Relay { server, partition: home.partition, hop_count: 0 };
        let message = CommitMessage::new(home.attempt, CommitBody::Prepare(prepare));
        self.outbox.send(Destination::Server(own_server), partition, &(relay, message));
    }

    /// Aborts an attempt that nobody has started or can start, on behalf of `home` (R16). That depends on
    /// no replicated state, and so needs no timestamp.
    pub(crate) fn abort_unstartable_attempt(&mut self, home: PartitionId, address: Address) {
        if let Some(destination) = self.select_destination(address) {
            let relay = Relay { server: self.turn.member.server, partition: home, hop_count: 0 };
            let message = CommitMessage::new(address.attempt, CommitBody::Abort);
            self.outbox.send(destination, address.partition, &(relay, message));
        }
    }

    #[inline]
    pub(crate) fn locate_primary(&self, partition: PartitionId, attempt: AttemptId) -> Address {
        let server = self.view.locate_primary(partition, self.peers, self.turn.now);
        Address { partition, server, attempt }
    }

    /// See [`ClusterView::check_path`].
    pub(crate) fn check_path(&mut self, partition: PartitionId, send_time: Timestamp) -> bool {
        self.view.check_path(partition, send_time, self.peers, self.turn)
    }

    /// Reports that the server of `address` has not answered.
    pub(crate) fn report_timeout(&mut self, address: Address) {
        if let Some(server) = address.server {
            self.view.report_timeout(address.partition, server, self.peers, self.turn.now);
        }
    }

    pub(crate) fn send_response(
        &mut self,
        partition: PartitionId,
        caller: Caller,
        response: ImmediateResponse,
    ) {
        let body = match response {
            ImmediateResponse::Refused(error) => {
                self.turn.metrics.record_failure(error.code);
                ResponseBody::Refused(error)
            }
            ImmediateResponse::Redirect(route) => ResponseBody::Redirect(route),
            ImmediateResponse::Read(TransactionResponse::Committed { results }, timestamp) => {
                let response = CommitResponse { request_id: caller.request_id, results, timestamp };
                return self.outbox.send(Destination::Client(caller.client), partition, &response);
            }
            ImmediateResponse::Read(response, _) => ResponseBody::Transaction(response),
            ImmediateResponse::Declined(reason) => ResponseBody::Declined(reason),
            ImmediateResponse::Reserved(results) => {
                ResponseBody::Transaction(TransactionResponse::Committed { results })
            }
            ImmediateResponse::Scheduled(Ok(())) => {
                ResponseBody::Transaction(TransactionResponse::Committed { results: &[] })
            }
            ImmediateResponse::Scheduled(Err(error)) => {
                ResponseBody::Transaction(TransactionResponse::Aborted(error))
            }
        };
        self.outbox.respond(caller.client, partition, caller.request_id, body);
    }

    #[inline(always)]
    pub(crate) fn send_message(
        &mut self,
        sender: &PartitionService,
        address: Address,
        message: ImmediateMessage,
    ) {
        let body = match message {
            ImmediateMessage::Prepare(prepare) => CommitBody::Prepare(prepare),
            ImmediateMessage::Abort => CommitBody::Abort,
            ImmediateMessage::Release(reservation) => CommitBody::Release(reservation),
            ImmediateMessage::Running => CommitBody::Running,
            ImmediateMessage::Refused(error) => CommitBody::Rejected { error, digest: None },
            ImmediateMessage::Queued { is_stalled } => CommitBody::Queued { is_stalled },
            ImmediateMessage::Replicating => CommitBody::Replicating,
            ImmediateMessage::Read(message) => CommitBody::Read(message),
            ImmediateMessage::Dropped => CommitBody::Dropped,
            ImmediateMessage::Wound(intent_index) => CommitBody::Wound(intent_index),
        };
        if let Some(destination) = self.select_destination(address) {
            let timestamp = self.turn.commit_clock.get_latest();
            let message = self.create_message(sender, address.attempt, timestamp, body);
            self.outbox.send(destination, address.partition, &message);
        }
    }

    #[inline(always)]
    pub(crate) fn hold_message(
        &mut self,
        primary: &mut PrimaryHandle,
        sender: &PartitionService,
        address: Address,
        message: GatedMessage,
    ) {
        let delivery = match message {
            // The home repeats a transaction under an attempt of its own.
            GatedMessage::Prepared { .. } if address.attempt.is_direct() => Delivery::Forwardable,
            GatedMessage::Commit(..) | GatedMessage::Read(_) => Delivery::Forwardable,
            GatedMessage::Acknowledge => Delivery::Deferred,
            // Resent transactions wait for the intents that their first attempts have left.
            GatedMessage::Aborted if primary.is_awaiting_barrier() => Delivery::Forwardable,
            _ => Delivery::Direct,
        };
        let mut timestamp = self.turn.commit_clock.get_latest();
        let body = match message {
            GatedMessage::Prepared { intent_index, digest, results } => {
                CommitBody::Prepared { intent_index, digest, results }
            }
            GatedMessage::Rejected { error, digest } => {
                CommitBody::Rejected { error, digest: Some(digest) }
            }
            GatedMessage::Commit(intent, commit_timestamp)
            | GatedMessage::RepeatedCommit(intent, commit_timestamp) => {
                timestamp = commit_timestamp;
                CommitBody::Commit(intent)
            }
            GatedMessage::Oversized { result_bytes } => CommitBody::Oversized { result_bytes },
            GatedMessage::Aborted => {
                if is_mutated("inquiry-answer-without-clock") {
                    timestamp = Default::default();
                }
                CommitBody::Abort
            }
            GatedMessage::Read(message) => CommitBody::Read(message),
            GatedMessage::Inquire(intent_index) => CommitBody::Inquire(intent_index),
            GatedMessage::Acknowledge => CommitBody::Acknowledge,
        };
        let Some(destination) = self.select_destination(address) else { return };
        let message = self.create_message(sender, address.attempt, timestamp, body);
        primary.hold_for_delivery(delivery, destination, address.partition, &message);
    }

    /// Returns the server, or a relay if its link has failed. Without one, the message is lost.
    #[inline(always)]
    fn select_destination(&mut self, address: Address) -> Option<Destination> {
        let mut server =
            address.server.filter(|_| !self.turn.is_fault_injected(Mark::CommitMessageLost))?;
        if self.peers.is_unreachable(server) {
            server = self.locate_primary(address.partition, address.attempt).server?;
        }
        Some(Destination::Server(server))
    }

    #[inline(always)]
    fn create_message<'body>(
        &self,
        sender: &PartitionService,
        attempt: AttemptId,
        timestamp: CommitTimestamp,
        body: CommitBody<'body>,
    ) -> (Relay, CommitMessage<'body>) {
        let relay =
            Relay { server: self.turn.member.server, partition: sender.partition, hop_count: 0 };
        (relay, CommitMessage { timestamp, attempt, body })
    }
}
