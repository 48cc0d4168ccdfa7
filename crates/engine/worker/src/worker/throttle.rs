//! Back-pressure for clients whose responses are far larger than their requests.
//!
//! One read from a socket can ask for gigabytes, so not reading a slow client is not enough. A worker
//! produces a bounded amount of large results for each connection in each interval, and none while
//! that connection's output is congested or its worker is behind. Its further requests wait in the
//! [scheduler](super::admission). See `journal/decisions/overload.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use stampede_protocol::time::Timestamp;

use super::LocalEvent;
use crate::{ClientHandle, Environment};

/// The large results that one connection gets from one worker in each interval. The interval is long
/// enough for them to reach the socket, and for the report of a congestion to return.
const INTERVAL_BYTES: usize = 4 << 20;
const INTERVAL: Duration = Duration::from_millis(4);
/// The large results for one connection that the worker of its socket has yet to acknowledge. While
/// that worker is stalled, it reports no congestion.
const MAX_UNACKNOWLEDGED_BYTES: usize = INTERVAL_BYTES;

#[derive(Default)]
struct ClientState {
    is_congested: bool,
    result_bytes: usize,
    interval_end: Timestamp,
    unacknowledged_bytes: usize,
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

    /// Defers the requests of `client` for one interval, as if it had used up its results.
    pub fn pause_client(&mut self, client: ClientHandle, now: Timestamp) {
        let state = self.clients.entry(client).or_default();
        if now >= state.interval_end {
            state.interval_end = now + INTERVAL;
        }
        state.result_bytes = state.result_bytes.max(INTERVAL_BYTES);
    }

    pub fn acknowledge_result(&mut self, client: ClientHandle, byte_count: usize) {
        let state = self.clients.get_mut(&client).expect("unacknowledged results keep the state");
        state.unacknowledged_bytes -= byte_count;
    }

    pub fn set_congested(&mut self, client: ClientHandle, is_congested: bool) {
        self.clients.entry(client).or_default().is_congested = is_congested;
    }

    /// Returns the time from which the requests of `client` may run.
    #[inline]
    pub fn get_resume_time(&self, client: ClientHandle) -> Timestamp {
        self.clients.get(&client).map_or(Timestamp(0), ClientState::get_resume_time)
    }

    pub fn remove_idle_clients(&mut self, now: Timestamp) {
        self.clients.retain(|_, state| {
            state.is_congested || now < state.interval_end || state.unacknowledged_bytes > 0
        });
    }
}
