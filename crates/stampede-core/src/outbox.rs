//! The output of one loop turn, grouped so that each destination takes one write.

use std::hash::Hash;

use rustc_hash::FxHashMap;
use stampede_protocol::client::{Response, ResponseBody};
use stampede_protocol::frame::{Frame, FrameBody};
use stampede_protocol::handshake::AccessLevel;
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::membership::Member;

use crate::byte_queue::ByteQueue;
use crate::worker::{LocalEvent, OwnerTable};

/// The number of received batches that a worker keeps for its own output.
const MAX_SPARE_BATCH_COUNT: usize = 64;

/// A client connection of this server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ClientHandle {
    /// The worker that owns the socket.
    pub worker_index: u16,
    /// What the client's token allows.
    pub access: AccessLevel,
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

/// What one worker passes to another worker of its server in one turn.
#[derive(Default)]
pub struct LocalBatch {
    pub(crate) events: Vec<LocalEvent>,
    /// Frames for the receiving worker to handle.
    pub(crate) frames: ByteQueue<Origin>,
    /// Frames for the receiving worker's client connections.
    pub(crate) responses: ByteQueue<u32>,
}

impl LocalBatch {
    /// Returns the size of the frames for the receiving worker to handle.
    pub fn get_frame_bytes(&self) -> usize {
        self.frames.get_byte_count()
    }

    fn is_empty(&self) -> bool {
        self.events.is_empty() && self.frames.is_empty() && self.responses.is_empty()
    }
}

/// The output of one turn for one destination. The driver may take, swap or copy a buffer.
pub enum Output<'a> {
    /// Whole frames for another server.
    Server(ServerId, &'a mut Vec<u8>),
    /// Whole frames for the client connection with this id.
    Client(u32, &'a mut Vec<u8>),
    /// A batch for the worker with this index. It must arrive, in order.
    Worker(u16, LocalBatch),
}

/// Collects the frames of one turn.
pub struct Outbox {
    member: Member,
    worker_index: u16,
    /// Which worker of this server owns each partition.
    pub(crate) owners: OwnerTable,
    servers: BufferMap<ServerId>,
    clients: BufferMap<u32>,
    /// Indexed by worker. This worker's own element holds the frames that it sends to itself.
    workers: Vec<LocalBatch>,
    /// Indexed by worker: the client requests for each other worker.
    requests: Vec<LocalBatch>,
    spare_batches: Vec<LocalBatch>,
}

impl Outbox {
    pub(crate) fn new(member: Member, worker_index: u16, worker_count: u16) -> Self {
        Self {
            member,
            worker_index,
            owners: OwnerTable::default(),
            servers: BufferMap::default(),
            clients: BufferMap::default(),
            workers: (0..worker_count).map(|_| LocalBatch::default()).collect(),
            requests: (0..worker_count).map(|_| LocalBatch::default()).collect(),
            spare_batches: Vec::new(),
        }
    }

    /// Sends `message` at the end of this turn. Delivery to another process is not guaranteed.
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

    /// Answers the request `request_id` of `client` at the end of this turn.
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
    pub(crate) fn send_frame(&mut self, destination: Destination, frame: Frame<'_>) {
        self.write(destination, frame.partition, |buffer| buffer.extend_from_slice(frame.bytes));
    }

    /// Sends encoded `frames` to `server`, which is another server.
    pub(crate) fn send_frames(&mut self, server: ServerId, frames: &[u8]) {
        self.servers.get_buffer(server).extend_from_slice(frames);
    }

    /// Returns whether this turn has output for `server`.
    pub(crate) fn has_output(&self, server: ServerId) -> bool {
        self.servers.indexes.contains_key(&server)
    }

    /// Passes a received frame on to another worker.
    #[inline]
    pub(crate) fn forward_frame(&mut self, worker_index: u16, origin: Origin, frame: Frame<'_>) {
        let is_request = matches!(origin, Origin::Client(_)) && worker_index != self.worker_index;
        let batches = if is_request { &mut self.requests } else { &mut self.workers };
        let frames = &mut batches[usize::from(worker_index)].frames;
        frames.push(origin, |buffer| buffer.extend_from_slice(frame.bytes));
    }

    /// Sends `event` to a worker of this server, possibly this one.
    pub(crate) fn send_event(&mut self, worker_index: u16, event: LocalEvent) {
        self.workers[usize::from(worker_index)].events.push(event);
    }

    /// Sends an event from `create_event` to every other worker of this server.
    pub(crate) fn broadcast_event(&mut self, create_event: impl Fn() -> LocalEvent) {
        for (index, batch) in self.workers.iter_mut().enumerate() {
            if index != usize::from(self.worker_index) {
                batch.events.push(create_event());
            }
        }
    }

    /// Queues the responses that another worker produced for this worker's clients.
    pub(crate) fn send_responses(&mut self, responses: &ByteQueue<u32>) {
        for (connection_id, bytes) in responses.iterate() {
            self.clients.get_buffer(connection_id).extend_from_slice(bytes);
        }
    }

    /// Takes what this worker sent to the worker `worker_index`, if anything.
    pub(crate) fn take_batch(&mut self, worker_index: u16) -> Option<LocalBatch> {
        let batch = &mut self.workers[usize::from(worker_index)];
        (!batch.is_empty())
            .then(|| std::mem::replace(batch, self.spare_batches.pop().unwrap_or_default()))
    }

    /// Passes the client requests for each other worker to `consume`.
    pub(crate) fn drain_requests(&mut self, mut consume: impl FnMut(u16, LocalBatch)) {
        for (batch, index) in self.requests.iter_mut().zip(0..) {
            if !batch.is_empty() {
                let spare = self.spare_batches.pop().unwrap_or_default();
                consume(index, std::mem::replace(batch, spare));
            }
        }
    }

    /// Passes each batch for another worker to `consume`, unless it has an event. A partition that
    /// moves must not reach its new worker before the turn's disk batch is submitted.
    pub(crate) fn drain_local_frames(&mut self, mut consume: impl FnMut(u16, LocalBatch)) {
        for worker_index in 0..self.workers.len() as u16 {
            if worker_index != self.worker_index
                && self.workers[usize::from(worker_index)].events.is_empty()
                && let Some(batch) = self.take_batch(worker_index)
            {
                consume(worker_index, batch);
            }
        }
    }

    /// Returns whether this worker has sent itself something that it has not handled.
    pub(crate) fn has_loopback(&self) -> bool {
        !self.workers[usize::from(self.worker_index)].is_empty()
    }

    /// Keeps the buffers of a handled batch for reuse.
    pub(crate) fn recycle_batch(&mut self, mut batch: LocalBatch) {
        if self.spare_batches.len() < MAX_SPARE_BATCH_COUNT {
            batch.frames.clear();
            batch.responses.clear();
            self.spare_batches.push(batch);
        }
    }

    /// Passes everything for other workers and processes to `consume`, the cheapest first.
    pub(crate) fn drain(&mut self, mut consume: impl FnMut(Output<'_>)) {
        for worker_index in 0..self.workers.len() as u16 {
            if worker_index != self.worker_index
                && let Some(batch) = self.take_batch(worker_index)
            {
                consume(Output::Worker(worker_index, batch));
            }
        }
        self.drain_requests(|index, batch| consume(Output::Worker(index, batch)));
        self.servers.drain(|server, buffer| consume(Output::Server(server, buffer)));
        self.clients.drain(|connection_id, buffer| consume(Output::Client(connection_id, buffer)));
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
                write(self.servers.get_buffer(server));
            }
            Destination::Server(_) => {
                let owner = self.owners.get_owner(partition).unwrap_or(0);
                self.workers[usize::from(owner)].frames.push(Origin::Peer(self.member), write);
            }
            Destination::Client(client) if client.worker_index == self.worker_index => {
                write(self.clients.get_buffer(client.connection_id));
            }
            Destination::Client(client) => {
                let batch = &mut self.workers[usize::from(client.worker_index)];
                batch.responses.push(client.connection_id, write);
            }
        }
    }
}

/// The buffers of the destinations that this turn has written to.
#[derive(Default)]
struct BufferMap<K> {
    indexes: FxHashMap<K, usize>,
    /// The first `indexes.len()` elements are in use. The others keep their capacity for reuse.
    buffers: Vec<(K, Vec<u8>)>,
}

impl<K: Copy + Eq + Hash> BufferMap<K> {
    /// The capacity that a buffer keeps between turns.
    const MAX_IDLE_CAPACITY_BYTES: usize = 1 << 20;

    /// A scan of this many buffers is faster than a hash lookup.
    const SCANNED_COUNT: usize = 4;

    #[inline(always)]
    fn get_buffer(&mut self, key: K) -> &mut Vec<u8> {
        let mut scanned = self.buffers[..self.indexes.len().min(Self::SCANNED_COUNT)].iter();
        match scanned.position(|(other, _)| *other == key) {
            Some(index) => &mut self.buffers[index].1,
            None => self.find_or_add_buffer(key),
        }
    }

    fn find_or_add_buffer(&mut self, key: K) -> &mut Vec<u8> {
        let unused_index = self.indexes.len();
        let index = *self.indexes.entry(key).or_insert_with(|| {
            match self.buffers.get_mut(unused_index) {
                Some((unused_key, _)) => *unused_key = key,
                None => self.buffers.push((key, Vec::new())),
            }
            unused_index
        });
        &mut self.buffers[index].1
    }

    fn drain(&mut self, mut consume: impl FnMut(K, &mut Vec<u8>)) {
        for (key, buffer) in &mut self.buffers[..self.indexes.len()] {
            consume(*key, buffer);
            buffer.clear();
            buffer.shrink_to(Self::MAX_IDLE_CAPACITY_BYTES);
        }
        self.indexes.clear();
    }
}
