//! The heartbeats of a server process (R51). See `journal/decisions/liveness.md`.
//!
//! They have their own thread and connections, so neither a long turn nor a queue of data delays them.
//! The thread wakes once in each interval, to read and to write, and not when a heartbeat arrives.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use stampede_base::Settings;
use stampede_mutation::is_mutated;
use stampede_protocol::id::ServerId;
use stampede_protocol::membership::Member;
use stampede_protocol::time::Timestamp;

/// What one worker and the heartbeat thread tell each other.
#[derive(Default)]
pub(crate) struct SharedState {
    /// When the worker's next check of its peers is due.
    pub deadline: Timestamp,
    /// The responsive peers that the worker watches, and when it last wrote to each.
    pub write_times: Vec<(Member, Timestamp)>,
    /// When the last heartbeat of each peer arrived, and whether the next one is late.
    pub arrival_times: Vec<(Member, Timestamp, bool)>,
}

/// Connects the failure detector of one worker to the [`HeartbeatMonitor`].
#[derive(Clone, Default)]
pub struct HeartbeatHandle(Arc<Mutex<SharedState>>);

impl HeartbeatHandle {
    pub(crate) fn lock_state(&self) -> MutexGuard<'_, SharedState> {
        self.0.lock().expect("a panic aborts the process")
    }
}

/// Moves the bytes of the heartbeats. No method blocks.
pub trait HeartbeatIo {
    /// A connection that carries only heartbeats, in both directions.
    type Connection;

    /// Starts to open a connection, for [`HeartbeatMonitor::add_connection`].
    fn start_dial(&mut self, server: ServerId);

    /// Sends one heartbeat, or drops it.
    fn send_heartbeat(&mut self, connection: &mut Self::Connection);

    /// Reads the pending heartbeats, and returns when the last one arrived. Fails on a closed connection.
    fn receive_heartbeats(
        &mut self,
        connection: &mut Self::Connection,
    ) -> io::Result<Option<Timestamp>>;

    /// Makes a sleeping worker run a turn.
    fn wake_worker(&mut self, worker_index: usize);
}

struct Link<C> {
    member: Member,
    connection: C,
    arrival_time: Timestamp,
}

/// Exchanges heartbeats with every server that a worker of this process watches.
pub struct HeartbeatMonitor<C> {
    server: ServerId,
    settings: Settings,
    workers: Vec<HeartbeatHandle>,
    links: BTreeMap<ServerId, Link<C>>,
    /// The start of each recent dial.
    dial_times: BTreeMap<ServerId, Timestamp>,
}

impl<C> HeartbeatMonitor<C> {
    /// Creates the monitor of `server`, with the handles of all its `workers`.
    pub fn new(server: ServerId, settings: Settings, workers: Vec<HeartbeatHandle>) -> Self {
        Self { server, settings, workers, links: BTreeMap::new(), dial_times: BTreeMap::new() }
    }

    /// Adds a dialed or accepted connection. Returns the one that it replaces.
    pub fn add_connection(&mut self, member: Member, connection: C) -> Option<C> {
        let link = Link { member, connection, arrival_time: Timestamp(0) };
        self.links.insert(member.server, link).map(|replaced| replaced.connection)
    }

    /// Reads and sends the heartbeats of one interval. Returns when the next call is due.
    pub fn exchange_heartbeats(
        &mut self,
        now: Timestamp,
        io: &mut impl HeartbeatIo<Connection = C>,
    ) -> Timestamp {
        let Settings { ping_interval, failure_timeout, primary_timeout, .. } = self.settings;
        self.links.retain(|_, link| {
            let result = io.receive_heartbeats(&mut link.connection);
            result.map(|time| link.arrival_time = time.unwrap_or(link.arrival_time)).is_ok()
        });
        self.dial_times.retain(|_, time| now - *time < primary_timeout);

        let is_late = |link: &Link<C>| now - link.arrival_time > ping_interval * 3 / 2;
        let (mut receivers, mut has_hung_worker) = (Vec::new(), false);
        for (worker_index, worker) in self.workers.iter().enumerate() {
            let mut state = worker.lock_state();
            state.arrival_times.clear();
            state.arrival_times.extend(
                self.links.values().map(|link| (link.member, link.arrival_time, is_late(link))),
            );
            let (deadline, write_times) = (state.deadline, state.write_times.clone());
            drop(state);
            // The silence then reaches `failure_timeout` when the progress timeout has passed.
            has_hung_worker |=
                now - deadline + failure_timeout > self.settings.get_progress_timeout();
            let is_idle = deadline > now + ping_interval / 2;
            for (member, write_time) in write_times {
                let link = self.links.get(&member.server).filter(|link| link.member == member);
                if link.is_none() && self.server < member.server {
                    self.dial_times.entry(member.server).or_insert_with(|| {
                        io.start_dial(member.server);
                        now
                    });
                }
                if is_idle && link.is_none_or(is_late) {
                    io.wake_worker(worker_index);
                }
                // Data counts as a heartbeat, but the gap would wake the worker of an idle peer.
                if is_idle || now - write_time >= ping_interval {
                    receivers.push(member.server);
                }
            }
        }
        for (server, link) in &mut self.links {
            if !has_hung_worker
                && receivers.contains(server)
                && !is_mutated("long-turn-without-heartbeats")
            {
                io.send_heartbeat(&mut link.connection);
            }
        }
        now + ping_interval
    }
}
