//! Back-pressure for clients whose responses are far larger than their requests.
//!
//! One read from a socket can ask for gigabytes, so not reading a slow client is not enough. A worker
//! produces a bounded amount of large results for each connection in each interval, and none while
//! that connection's output is congested or its worker is behind. Its further requests wait here. See
//! `journal/overload.md`.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::time::Timestamp;

use super::LocalEvent;
use crate::{ClientHandle, Environment};
use stampede_base::ByteQueue;

/// The large results that one connection gets from one worker in each interval. The interval is long
/// enough for them to reach the socket, and for the report of a congestion to return.
const INTERVAL_BYTES: usize = 4 << 20;
const INTERVAL: Duration = Duration::from_millis(4);
/// The large results for one connection that the worker of its socket has yet to acknowledge. While
/// that worker is stalled, it reports no congestion.
const MAX_UNACKNOWLEDGED_BYTES: usize = INTERVAL_BYTES;
/// The total size of the deferred requests of all connections.
const MAX_DEFERRED_BYTES: usize = 16 << 20;
/// The requests of one connection that resume at once. Those beyond its budget are deferred again.
const RESUMED_REQUEST_COUNT: usize = 64;

#[derive(Default)]
struct ClientState {
    is_congested: bool,
    result_bytes: usize,
    interval_end: Timestamp,
    unacknowledged_bytes: usize,
    deferred_frames: VecDeque<Vec<u8>>,
}

impl ClientState {
    /// Returns the time from which the client's requests may run.
    fn get_resume_time(&self) -> Timestamp {
        let is_blocked = self.is_congested || self.unacknowledged_bytes >= MAX_UNACKNOWLEDGED_BYTES;
        match (is_blocked, self.result_bytes >= INTERVAL_BYTES) {
            (true, _) => Timestamp::NEVER,
            (false, true) => self.interval_end,
            (false, false) => Timestamp(0),
        }
    }
}

/// Holds only the clients that are congested or have recently had a large result.
#[derive(Default)]
pub(super) struct OutputThrottle {
    clients: BTreeMap<ClientHandle, ClientState>,
    deferred_bytes: usize,
}

impl OutputThrottle {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.clients.is_empty()
    }

    pub fn record_result(
        &mut self,
        client: ClientHandle,
        byte_count: usize,
        environment: &mut Environment,
    ) {
        let (state, now) = (self.clients.entry(client).or_default(), environment.turn.now);
        if now >= state.interval_end {
            (state.result_bytes, state.interval_end) = (0, now + INTERVAL);
        }
        state.result_bytes += byte_count;
        // The event is apart from the response, so that a response that is dropped leaks nothing.
        if client.worker_index != environment.turn.worker_index {
            state.unacknowledged_bytes += byte_count;
            let event = LocalEvent::LargeResult(client, byte_count, environment.turn.worker_index);
            environment.events.send_event(client.worker_index, event);
        }
    }

    pub fn acknowledge_result(&mut self, client: ClientHandle, byte_count: usize) {
        let state = self.clients.get_mut(&client).expect("unacknowledged results keep the state");
        state.unacknowledged_bytes -= byte_count;
    }

    pub fn set_congested(&mut self, client: ClientHandle, is_congested: bool) {
        self.clients.entry(client).or_default().is_congested = is_congested;
    }

    pub fn is_congested(&self, client: ClientHandle) -> bool {
        self.clients.get(&client).is_some_and(|state| state.is_congested)
    }

    /// Keeps `frame` if `client` has to wait, and returns whether it did.
    pub fn try_defer(
        &mut self,
        client: ClientHandle,
        frame: &[u8],
        now: Timestamp,
    ) -> Result<bool, Error> {
        let state = self.clients.get_mut(&client);
        let Some(state) = state.filter(|state| state.get_resume_time() > now) else {
            return Ok(false);
        };
        if self.deferred_bytes + frame.len() > MAX_DEFERRED_BYTES {
            let message = format!(
                "the requests that wait for clients to read their responses exceed \
                 {MAX_DEFERRED_BYTES} bytes"
            );
            return Err(Error::new(ErrorCode::Overloaded, message));
        }
        self.deferred_bytes += frame.len();
        state.deferred_frames.push_back(frame.to_vec());
        Ok(true)
    }

    /// Appends deferred requests that may run now to `resumed`, and forgets the idle clients.
    pub fn resume_requests(&mut self, resumed: &mut ByteQueue<ClientHandle>, now: Timestamp) {
        self.clients.retain(|&client, state| {
            if state.get_resume_time() > now {
                return true;
            }
            let count = state.deferred_frames.len().min(RESUMED_REQUEST_COUNT);
            for frame in state.deferred_frames.drain(..count) {
                self.deferred_bytes -= frame.len();
                resumed.push(client, |buffer| buffer.extend_from_slice(&frame));
            }
            count > 0 || now < state.interval_end || state.unacknowledged_bytes > 0
        });
    }

    /// Returns when [`Self::resume_requests`] is next due.
    #[inline]
    pub fn get_deadline(&self) -> Timestamp {
        let waiting = self.clients.values().filter(|state| !state.deferred_frames.is_empty());
        waiting.map(ClientState::get_resume_time).min().unwrap_or(Timestamp::NEVER)
    }
}
