//! The connections of one worker: which are readable, and how much memory they may hold.

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use mio::event::Event;
use mio::{Interest, Registry, Token};
use rustc_hash::FxHashMap;
use stampede_credentials::TokenGrant;
use stampede_protocol::frame::FrameError;
use stampede_protocol::limits::MAX_FRAME_BYTES;
use stampede_protocol::time::Timestamp;
use stampede_worker::output_budget::{MAX_SERVER_OUTPUT_BYTES, count_output_bytes};
use stampede_worker::{ClientHandle, MemoryShare, Origin};

use super::backlog::Backlog;
use crate::metrics::IoCounters;
use crate::net::{ReceiveError, Stream, StreamBuffers};

/// Unique among the connections of a worker, and reused only after 2^32 others.
pub(super) type ConnectionId = u32;

/// A client's requests are not read while more response bytes than this wait for its socket.
const CLIENT_PAUSE_BYTES: usize = 64 << 10;
/// Above this much output, and until the pause ends, requests that were already read wait too.
const CLIENT_CONGESTION_BYTES: usize = 4 << 20;
/// A connection is closed instead of buffering more output than this.
const MAX_OUTPUT_BYTES: usize = 256 << 20;
const _: () = assert!(MAX_OUTPUT_BYTES >= 2 * MAX_FRAME_BYTES);
/// Above the buffer budget, clients that have made no progress for this time are closed.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// While large results wait for memory, a client whose output has waited this long counts as stalled.
const SLOW_OUTPUT_TIMEOUT: Duration = Duration::from_secs(4);
/// Above this multiple of the buffer budget, clients are closed even if they make progress.
const HARD_BUDGET_FACTOR: usize = 4;
/// How long the input after an invalid frame is discarded, so that no reset overtakes the error.
const LINGER_TIMEOUT: Duration = Duration::from_secs(1);

/// A connection that has ended.
pub(super) struct ClosedConnection {
    pub id: ConnectionId,
    pub origin: Origin,
    /// Whether it had a socket of its own, unlike a channel.
    pub had_socket: bool,
}

/// What has changed on a socket or a channel.
pub(super) struct Readiness {
    pub is_readable: bool,
    pub is_writable: bool,
    /// Whether the other end has closed, or the socket has failed.
    pub is_read_closed: bool,
}

impl From<&Event> for Readiness {
    fn from(event: &Event) -> Self {
        Self {
            is_readable: event.is_readable(),
            // A write reports the error of a connection that is not being read.
            is_writable: event.is_writable() || event.is_error(),
            is_read_closed: event.is_read_closed() || event.is_error(),
        }
    }
}

struct Connection {
    stream: Stream,
    origin: Origin,
    queue: ReadQueue,
    backlog: Backlog,
    is_queued: bool,
    is_congested: bool,
    /// Whether the other end has closed, so that a short read does not imply an empty socket.
    is_read_closed: bool,
    /// When an invalid frame arrived.
    rejected_at: Option<Timestamp>,
    /// The sent and the buffered input bytes at the last sweep, and when they last changed.
    progress: ((u64, usize), Timestamp),
    /// The sent bytes at which the output of an earlier sweep will have left, and the time of that sweep.
    output_mark: (u64, Timestamp),
    /// The buffers of a client, as a part of the server's output.
    output_share: MemoryShare,
}

impl Connection {
    fn is_client(&self) -> bool {
        matches!(self.origin, Origin::Client(_))
    }

    fn update_backlog(
        &mut self,
        read_bytes: usize,
        limit: usize,
        now: Timestamp,
    ) -> io::Result<()> {
        // A short read empties the socket, which saves a system call.
        let unread_bytes = if read_bytes < limit { 0 } else { self.stream.count_unread_bytes()? };
        self.backlog.record_read(read_bytes, unread_bytes, now);
        // No further event announces the end of the stream.
        if self.is_read_closed && read_bytes > 0 {
            self.backlog.record_arrival(now);
        }
        Ok(())
    }

    /// Returns the client and its new state, if its output has become or ceased to be congested.
    fn update_congestion(&mut self) -> Option<(ClientHandle, bool)> {
        let Origin::Client(client) = self.origin else { return None };
        self.count_buffers();
        let limit = if self.is_congested { CLIENT_PAUSE_BYTES } else { CLIENT_CONGESTION_BYTES };
        let is_congested = self.stream.get_output_bytes() > limit;
        (std::mem::replace(&mut self.is_congested, is_congested) != is_congested)
            .then_some((client, is_congested))
    }

    /// Updates the `output_share` of a client, and frees the large buffers that it has emptied.
    fn count_buffers(&mut self) {
        let byte_count =
            count_output_bytes(self.stream.get_input_bytes() + self.stream.get_output_bytes());
        if byte_count < self.output_share.get_own_bytes() {
            self.stream.shrink_buffers();
        }
        self.output_share.set_bytes(byte_count);
    }

    fn is_paused(&self) -> bool {
        self.is_client() && self.stream.get_output_bytes() > CLIENT_PAUSE_BYTES
    }
}

/// Selects one of the round-robin read queues.
#[derive(Clone, Copy)]
pub(super) enum ReadQueue {
    Peers,
    Clients,
    Multiplexers,
}

pub(super) struct Connections {
    registry: Registry,
    connections: FxHashMap<ConnectionId, Connection>,
    last_id: ConnectionId,
    buffers: StreamBuffers,
    /// The readable connections, indexed by [`ReadQueue`]. An entry may name a closed connection.
    queues: [VecDeque<ConnectionId>; 3],
    /// Connections that were closed since the last call of `pop_closed`.
    closed: Vec<ClosedConnection>,
    /// The memory that the buffers of all clients may hold before stalled ones are closed.
    buffer_budget: usize,
    /// The empty part of the server's output from which each connection derives its own.
    output_share: MemoryShare,
    /// The clients whose congestion has changed since the core was last told, oldest first.
    pub congestion_changes: Vec<(ClientHandle, bool)>,
    /// The clients that read their output, but so slowly that their requests are not read.
    pub slow_readers: Vec<ClientHandle>,
    /// Whether responses currently wait for the next one on their connection.
    pub is_coalescing: bool,
    pub counters: IoCounters,
}

impl Connections {
    pub fn new(registry: Registry, buffer_budget: usize, output_share: MemoryShare) -> Self {
        Self {
            registry,
            connections: FxHashMap::default(),
            last_id: 0,
            buffers: StreamBuffers::default(),
            queues: Default::default(),
            closed: Vec::new(),
            buffer_budget,
            output_share,
            congestion_changes: Vec::new(),
            slow_readers: Vec::new(),
            is_coalescing: false,
            counters: IoCounters::default(),
        }
    }

    pub fn allocate_id(&mut self) -> ConnectionId {
        loop {
            self.last_id = self.last_id.wrapping_add(1);
            if !self.connections.contains_key(&self.last_id) {
                return self.last_id;
            }
        }
    }

    pub fn insert(
        &mut self,
        id: ConnectionId,
        mut stream: Stream,
        origin: Origin,
        queue: ReadQueue,
        now: Timestamp,
    ) {
        let interest = Interest::READABLE | Interest::WRITABLE;
        let result = (stream.get_socket())
            .map_or(Ok(()), |socket| self.registry.register(socket, Token(id as usize), interest));
        // The TLS session may already hold plaintext, for which no event will come.
        let mut backlog = Backlog::default();
        backlog.record_arrival(now);
        let connection = Connection {
            stream,
            origin,
            queue,
            backlog,
            is_queued: false,
            is_congested: false,
            is_read_closed: false,
            rejected_at: None,
            progress: ((0, 0), now),
            output_mark: (0, now),
            output_share: self.output_share.create_sibling(0),
        };
        self.connections.insert(id, connection);
        self.apply_result(id, result);
    }

    pub fn handle_readiness(&mut self, id: ConnectionId, readiness: Readiness, now: Timestamp) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        connection.is_read_closed |= readiness.is_read_closed;
        if readiness.is_readable || connection.is_read_closed {
            connection.backlog.record_arrival(now);
        }
        let was_paused = connection.is_paused();
        let result = if readiness.is_writable { connection.stream.flush() } else { Ok(()) };
        // The time for which a client did not read its responses is not queue delay.
        if was_paused {
            connection.backlog.restart_delay(now);
            self.congestion_changes.extend(connection.update_congestion());
        }
        self.apply_result(id, result);
    }

    /// Closes the connection after an error, and otherwise queues it if it can be read.
    fn apply_result(&mut self, id: ConnectionId, result: io::Result<()>) {
        if let Err(error) = result {
            tracing::debug!(connection_id = id, %error, "connection closed");
            self.close(id);
        } else if let Some(connection) = self.connections.get_mut(&id)
            && !connection.backlog.is_empty()
            && !connection.is_queued
            && !connection.is_paused()
        {
            connection.is_queued = true;
            self.queues[connection.queue as usize].push_back(id);
        }
    }

    pub fn count_connections(&self) -> usize {
        self.connections.len()
    }

    pub fn get_queue_length(&self, queue: ReadQueue) -> usize {
        self.queues[queue as usize].len()
    }

    pub fn has_readable(&self) -> bool {
        self.queues.iter().any(|queue| !queue.is_empty())
    }

    /// Reads the first connection of `queue` once, and requeues it if it has more. `consume` gets
    /// the origin, the queue delay and the unconsumed input. Returns the number of bytes read.
    pub fn read_next(
        &mut self,
        queue: ReadQueue,
        max_bytes: usize,
        now: Timestamp,
        consume: impl FnOnce(Origin, Duration, &[u8]) -> Result<usize, FrameError>,
    ) -> usize {
        let Some(id) = self.queues[queue as usize].pop_front() else { return 0 };
        let Some(connection) = self.connections.get_mut(&id) else { return 0 };
        connection.is_queued = false;
        if connection.is_paused() {
            return 0;
        }
        let (origin, is_rejected) = (connection.origin, connection.rejected_at.is_some());
        let queue_delay = connection.backlog.get_delay(now);
        connection
            .stream
            .defer_acknowledgements(self.is_coalescing && matches!(queue, ReadQueue::Clients));
        let received = connection.stream.receive(&mut self.buffers, max_bytes, |input| {
            if is_rejected { Ok(input.len()) } else { consume(origin, queue_delay, input) }
        });
        let (read_bytes, result) = match received {
            Ok(read_bytes) => (read_bytes, connection.update_backlog(read_bytes, max_bytes, now)),
            Err(ReceiveError::Frame(error)) if connection.is_client() => {
                tracing::debug!(connection_id = id, %error, "invalid frame from client");
                connection.rejected_at = Some(now);
                self.counters.invalid_frame_count += 1;
                (0, Ok(()))
            }
            Err(ReceiveError::Frame(error)) => {
                tracing::warn!(?origin, %error, "invalid frame from peer");
                self.counters.invalid_frame_count += 1;
                (0, Err(io::Error::other(error)))
            }
            Err(ReceiveError::Checksum(error)) => {
                tracing::warn!(?origin, %error, "closing a connection");
                self.counters.invalid_frame_count += 1;
                (0, Err(error.into()))
            }
            Err(ReceiveError::Io(error)) => (0, Err(error)),
        };
        if connection.stream.get_socket().is_some() {
            self.counters.read_count += 1;
            self.counters.received_bytes += read_bytes as u64;
        }
        self.apply_result(id, result);
        read_bytes
    }

    /// Sends whole `frames`, or drops them if the connection is closed.
    pub fn send(&mut self, id: ConnectionId, frames: &[u8]) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        if connection.stream.get_output_bytes() > MAX_OUTPUT_BYTES {
            return self.evict_connection(id);
        }
        if connection.stream.get_socket().is_some() {
            self.counters.sent_bytes += frames.len() as u64;
            self.counters.write_count += 1;
        }
        match connection.stream.send(&mut self.buffers, frames) {
            Ok(()) => self.congestion_changes.extend(connection.update_congestion()),
            Err(error) => self.apply_result(id, Err(error)),
        }
    }

    pub fn close(&mut self, id: ConnectionId) {
        if let Some(mut connection) = self.connections.remove(&id) {
            let origin = connection.origin;
            let had_socket = connection.stream.get_socket().is_some();
            self.closed.push(ClosedConnection { id, origin, had_socket });
            if let (Origin::Client(client), true) = (connection.origin, connection.is_congested) {
                self.congestion_changes.push((client, false));
            }
        }
    }

    fn evict_connection(&mut self, id: ConnectionId) {
        let connection = &self.connections[&id];
        let (origin, output_bytes) = (connection.origin, connection.stream.get_output_bytes());
        tracing::warn!(?origin, output_bytes, "closing a connection that exceeds the buffer limit");
        self.counters.evicted_connection_count += 1;
        self.close(id);
    }

    pub fn has_closed(&self) -> bool {
        !self.closed.is_empty()
    }

    pub fn pop_closed(&mut self) -> Option<ClosedConnection> {
        self.closed.pop()
    }

    /// Frees idle buffers, closes rejected connections, and enforces the buffer budget.
    /// Near the memory limit, the `worker_count` workers of the server also share one budget.
    pub fn sweep_connections(&mut self, now: Timestamp, is_memory_scarce: bool, worker_count: u16) {
        let server_bytes = if is_memory_scarce { self.output_share.get_total_bytes() } else { 0 };
        let is_server_full = server_bytes >= MAX_SERVER_OUTPUT_BYTES;
        let (mut expired, mut holders) = (Vec::new(), Vec::new());
        for (&id, connection) in &mut self.connections {
            let (is_client, is_paused) = (connection.is_client(), connection.is_paused());
            let stream = &mut connection.stream;
            let position = (stream.get_sent_bytes(), stream.get_input_bytes());
            if position != connection.progress.0 {
                connection.progress = (position, now);
                if let (Origin::Client(client), true) = (connection.origin, is_paused) {
                    self.slow_readers.push(client);
                }
            }
            if stream.get_sent_bytes() >= connection.output_mark.0 {
                connection.output_mark =
                    (stream.get_sent_bytes() + stream.get_output_bytes() as u64, now);
            }
            stream.shrink_buffers();
            match connection.rejected_at {
                Some(time) if now - time >= LINGER_TIMEOUT => expired.push(id),
                Some(_) => stream.shut_down_output(),
                None if stream.grant.as_ref().is_some_and(TokenGrant::is_revoked) => {
                    expired.push(id)
                }
                None => {}
            }
            let buffered_bytes = stream.get_input_bytes() + stream.get_output_bytes();
            if is_client && buffered_bytes > 0 {
                let is_stalled = now - connection.progress.1 >= STALL_TIMEOUT
                    || is_server_full && now - connection.output_mark.1 >= SLOW_OUTPUT_TIMEOUT;
                holders.push(BufferHolder { is_stalled, buffered_bytes, id });
            }
            if is_client {
                connection.count_buffers();
            }
        }
        let limits = BufferLimits::new(self.buffer_budget, server_bytes, worker_count);
        select_evictions(holders, limits).for_each(|id| self.evict_connection(id));
        expired.into_iter().for_each(|id| self.close(id));
    }
}

/// The buffered bytes of one worker above which it closes clients.
#[derive(Clone, Copy)]
struct BufferLimits {
    stalled_bytes: usize,
    hard_bytes: usize,
}

impl BufferLimits {
    /// `server_bytes` is the output of all workers if the server is near its memory limit, and otherwise 0.
    fn new(budget: usize, server_bytes: u64, worker_count: u16) -> Self {
        let [stalled_bytes, hard_bytes] = [1, HARD_BUDGET_FACTOR].map(|factor| {
            let max_server_bytes = factor as u64 * MAX_SERVER_OUTPUT_BYTES;
            // Half of an equal share leaves room for new results.
            let share = (max_server_bytes / 2 / u64::from(worker_count)) as usize;
            if server_bytes < max_server_bytes {
                factor * budget
            } else {
                share.min(factor * budget)
            }
        });
        Self { stalled_bytes, hard_bytes }
    }
}

/// A client with buffered bytes. The greatest one is evicted first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct BufferHolder {
    is_stalled: bool,
    buffered_bytes: usize,
    id: ConnectionId,
}

fn select_evictions(
    mut holders: Vec<BufferHolder>,
    limits: BufferLimits,
) -> impl Iterator<Item = ConnectionId> {
    let mut total_bytes: usize = holders.iter().map(|holder| holder.buffered_bytes).sum();
    holders.sort_unstable();
    holders.into_iter().rev().map_while(move |holder| {
        let limit = if holder.is_stalled { limits.stalled_bytes } else { limits.hard_bytes };
        let is_evicted = total_bytes > limit;
        total_bytes -= holder.buffered_bytes;
        is_evicted.then_some(holder.id)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn collect_evictions(holders: &[(bool, usize)], budget: usize) -> Vec<ConnectionId> {
        let holders = holders.iter().zip(0..).map(|(&(is_stalled, buffered_bytes), id)| {
            BufferHolder { is_stalled, buffered_bytes, id }
        });
        select_evictions(holders.collect(), BufferLimits::new(budget, 0, 1)).collect()
    }

    #[test]
    fn workers_of_a_full_server_share_one_buffer_budget() {
        for (server_mib, expected_mib) in [(31, [32, 128]), (32, [1, 128]), (128, [1, 4])] {
            let limits = BufferLimits::new(32 << 20, server_mib << 20, 16);
            assert_eq!([limits.stalled_bytes >> 20, limits.hard_bytes >> 20], expected_mib);
        }
    }

    #[test]
    fn largest_stalled_client_is_evicted_first_and_only_above_the_budget() {
        let holders = [(true, 10), (false, 60), (true, 50)];
        assert!(collect_evictions(&holders, 120).is_empty());
        assert_eq!(collect_evictions(&holders, 100), [2]);
        assert_eq!(collect_evictions(&holders, 15), [2, 0]);
        assert_eq!(collect_evictions(&holders, 14), [2, 0, 1]);
    }
}
