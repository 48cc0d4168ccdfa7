//! The output of one loop turn, grouped so that each destination takes one write.

use stampede_base::Turn;
use stampede_pacing::{SendConditions, SendPolicy, SendQueues, Urgency};
use stampede_protocol::client::{Response, ResponseBody};
use stampede_protocol::frame::{Frame, FrameBody};
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::membership::Member;
use stampede_protocol::principal::Principal;
use stampede_protocol::time::Timestamp;

use crate::OwnerTable;
use crate::local_frames::{LocalAction, LocalBatches, LocalFrames};

/// A client connection of this server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ClientHandle {
    /// The worker that owns the socket.
    pub worker_index: u16,
    /// The owner of the client's token.
    pub principal: Principal,
    /// Identifies the connection within its worker. The driver does not reuse it soon.
    pub connection_id: u32,
}

/// The sender of a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    /// A server process, possibly this one.
    Peer(Member),
    /// A client.
    Client(ClientHandle),
}

/// The receiver of a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Destination {
    /// A server, possibly this one.
    Server(ServerId),
    /// A client.
    Client(ClientHandle),
}

/// Who sent a request, and when it reached the server.
#[derive(Clone, Copy, Debug)]
pub struct RequestSource {
    /// The connection of the request.
    pub client: ClientHandle,
    /// When the request's first byte was in the socket.
    pub arrival_time: Timestamp,
}

/// Collects the frames of one turn.
pub struct Outbox {
    member: Member,
    worker_index: u16,
    /// Which worker of this server owns each partition.
    pub owners: OwnerTable,
    servers: SendQueues<ServerId>,
    clients: SendQueues<u32>,
    /// When the output for other processes is written.
    pub policy: SendPolicy,
    workers: LocalBatches,
}

impl Outbox {
    /// Creates the outbox of one of `worker_count` workers of the process `member`.
    pub fn new(member: Member, worker_index: u16, worker_count: u16) -> Self {
        Self {
            member,
            worker_index,
            owners: OwnerTable::default(),
            servers: SendQueues::default(),
            clients: SendQueues::default(),
            policy: SendPolicy::default(),
            workers: LocalBatches::new(worker_index, worker_count),
        }
    }

    /// Sends `message` when the send policy allows. Delivery to another process is not guaranteed.
    #[inline(always)]
    pub fn send(
        &mut self,
        destination: Destination,
        partition: PartitionId,
        message: &impl FrameBody,
    ) {
        self.write(
            destination,
            partition,
            #[inline(always)]
            |buffer| message.write_frame(buffer, partition),
        );
    }

    /// Answers the request `request_id` of `client`.
    pub fn respond(
        &mut self,
        client: ClientHandle,
        partition: PartitionId,
        request_id: u64,
        body: ResponseBody<'_>,
    ) {
        self.send(Destination::Client(client), partition, &Response { request_id, body });
    }

    /// Sends a frame that is already encoded.
    #[inline]
    pub fn send_frame(&mut self, destination: Destination, frame: Frame<'_>) {
        self.write(destination, frame.partition, |buffer| buffer.extend_from_slice(frame.bytes));
    }

    /// Sends `frame`, which nobody waits for. On a slow network it waits for a packet to share.
    #[inline]
    pub fn send_deferred_frame(&mut self, destination: Destination, frame: Frame<'_>, turn: &Turn) {
        self.send_frame(destination, frame);
        if let Destination::Server(server) = destination
            && let deferral = turn.settings.send.compute_deferral(&turn.load)
            && !deferral.is_zero()
        {
            let deadline = turn.now + deferral;
            self.add_urgency(server, Urgency { deferred_bytes: frame.bytes.len(), deadline });
        }
    }

    /// Sends `message`, and all earlier output for `server`, in this turn whatever the network's delay.
    pub fn send_immediately(&mut self, server: ServerId, message: &impl FrameBody) {
        self.send(Destination::Server(server), PartitionId::NONE, message);
        self.add_urgency(server, Urgency::IMMEDIATE);
    }

    fn add_urgency(&mut self, server: ServerId, urgency: Urgency) {
        if server != self.member.server {
            self.servers.get_queue(server).urgency.merge_urgency(urgency);
        }
    }

    /// Passes a received frame on to another worker.
    #[inline]
    pub fn forward_frame(&mut self, worker_index: u16, origin: Origin, frame: Frame<'_>) {
        self.workers.push_frames(worker_index, LocalAction::Handle(origin), |buffer| {
            buffer.extend_from_slice(frame.bytes)
        });
    }

    /// Passes a request that has not been admitted on to another worker.
    #[inline]
    pub fn forward_request(&mut self, worker_index: u16, source: RequestSource, frame: Frame<'_>) {
        self.workers.push_frames(worker_index, LocalAction::Admit(source), |buffer| {
            buffer.extend_from_slice(frame.bytes)
        });
    }

    /// Queues `frames` of another worker for this worker's client connection `connection_id`.
    #[inline]
    pub fn relay_to_client(&mut self, connection_id: u32, frames: &[u8]) {
        self.clients.get_queue(connection_id).frames.extend_from_slice(frames);
    }

    /// Queues `frames` of another worker for this worker's connection to `server`.
    pub fn relay_to_server(&mut self, server: ServerId, urgency: Urgency, frames: &[u8]) {
        let queue = self.servers.get_queue(server);
        queue.frames.extend_from_slice(frames);
        queue.urgency.merge_urgency(urgency);
    }

    /// Passes the output for each server to the worker that `find_owner` returns for it.
    pub fn relay_to_link_owners(&mut self, find_owner: impl Fn(ServerId) -> u16) {
        for queue in self.servers.iterate_nonempty() {
            let owner = find_owner(queue.key);
            if owner != self.worker_index {
                self.workers.push_frames(
                    owner,
                    LocalAction::Relay(queue.key, queue.urgency),
                    |buffer| buffer.extend_from_slice(&queue.frames),
                );
                queue.clear_frames();
            }
        }
    }

    /// Takes what this worker sent to the worker `worker_index`, if anything.
    #[inline]
    pub fn take_batch(&mut self, worker_index: u16) -> Option<LocalFrames> {
        self.workers.take_batch(worker_index)
    }

    /// Returns whether this worker has sent itself something that it has not handled.
    pub fn has_loopback(&self) -> bool {
        self.workers.has_frames(self.worker_index)
    }

    /// Keeps the buffers of a handled batch for reuse.
    pub fn recycle_batch(&mut self, batch: LocalFrames) {
        self.workers.recycle_batch(batch);
    }

    /// Lets the send policy follow the load of `turn`, which ends.
    #[inline]
    pub fn record_turn(&mut self, turn: &Turn) {
        let sibling_count = self.workers.get_worker_count() as u16 - 1;
        let conditions = SendConditions::from_load(&turn.load, sibling_count);
        self.policy.record_turn(turn.now, &turn.settings.send, conditions);
    }

    /// Passes the frames that are due for each other server to `write`, which may take or swap the
    /// buffer. Returns when more are due.
    pub fn drain_servers(
        &mut self,
        now: Timestamp,
        write: impl FnMut(ServerId, &mut Vec<u8>),
    ) -> Timestamp {
        self.servers.write_due_output(&mut self.policy, now, write)
    }

    /// Like [`Self::drain_servers`], for the id of each client connection of this worker.
    pub fn drain_clients(
        &mut self,
        now: Timestamp,
        write: impl FnMut(u32, &mut Vec<u8>),
    ) -> Timestamp {
        self.policy.write_due_responses(&mut self.clients, now, write)
    }

    /// Frees the capacity that large frames have left in the queues.
    pub fn release_memory(&mut self) {
        self.servers.release_memory();
        self.clients.release_memory();
    }

    #[inline(always)]
    fn write(
        &mut self,
        destination: Destination,
        partition: PartitionId,
        write: impl FnOnce(&mut Vec<u8>),
    ) {
        match destination {
            Destination::Server(server) if server != self.member.server => {
                write(&mut self.servers.get_queue(server).frames);
            }
            Destination::Server(_) => {
                let owner = self.owners.get_owner(partition).unwrap_or(0);
                self.workers.push_frames(
                    owner,
                    LocalAction::Handle(Origin::Peer(self.member)),
                    write,
                );
            }
            Destination::Client(client) if client.worker_index == self.worker_index => {
                write(&mut self.clients.get_queue(client.connection_id).frames);
            }
            Destination::Client(client) => {
                self.workers.push_frames(
                    client.worker_index,
                    LocalAction::Respond(client.connection_id),
                    write,
                );
            }
        }
    }
}
