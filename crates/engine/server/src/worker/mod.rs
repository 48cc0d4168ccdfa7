//! The loop of a worker thread: it waits for input, and runs a turn.

mod backlog;
mod channels;
mod connections;
mod disk;
mod io;
mod link_opening;
mod links;
mod load;
mod network;

use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use mio::{Events, Poll};
use stampede_http::EventLoopHost;
use stampede_protocol::id::ServerId;
use stampede_protocol::time::Timestamp;
use stampede_wal::SyncReport;
use stampede_worker::{Durability, LocalBatch, NotReady, StatusScan, Worker};
use tokio::sync::{mpsc, oneshot};

use self::io::WorkerIo;
use crate::mailbox::{Mailbox, WAKER_TOKEN};
use crate::net::callback::dial_callback;
use crate::net::{Remote, Stream};
use crate::state::{ServerState, WorkerStatus};

const EVENT_CAPACITY: usize = 1024;
/// A poll that returns later than this indicates that the process was suspended.
const STALL_THRESHOLD: Duration = Duration::from_millis(20);
/// A shorter sleep costs more than the larger batch saves.
const MIN_SLEEP_DURATION: Duration = Duration::from_micros(20);
/// The period of the load measurement.
const LOAD_INTERVAL: Duration = Duration::from_millis(50);
/// An idle thread wakes up to this late, because a poll rounds its timeout up to a millisecond. Counted
/// as descheduling, that would make the send policy hold output, whose timers cause more such wakeups.
const MAX_TIMER_OVERSHOOT: Duration = Duration::from_millis(2);
const SWEEP_INTERVAL: Duration = Duration::from_millis(500);

/// What other threads send to a worker.
pub(crate) enum Message {
    /// The output of another worker.
    Local(LocalBatch),
    Synced(SyncReport),
    SequencerRecordSaved,
    Connected(Box<(Stream, Remote)>),
    DialFailed(ServerId),
    /// A peer that advertises a host name has connected, and probably listens at this address.
    PeerSocketAddress(ServerId, std::net::SocketAddr),
    /// If the worker has a connection to this peer, it requests the callback with this id, and sends
    /// a receipt.
    RequestCallback(ServerId, u64, mpsc::Sender<()>),
    /// Asks for the address of a server in the worker's routing table.
    FindAddress(ServerId, oneshot::Sender<Option<String>>),
    /// Asks the worker to renew its [`WorkerStatus`].
    PublishStatus,
    /// Asks the worker to move its records out of the chunks that are evacuating.
    Compact(Arc<stampede_store::Compaction>),
    /// Asks the worker to call [`release_empty_pages`](crate::allocator::release_empty_pages).
    ReleasePages,
    /// The worker drops the sender at the end of the turn, after which it passes no partition to another.
    BeginShutdown(mpsc::Sender<()>),
    Exit,
}

/// Drives one [`Worker`].
pub(crate) struct WorkerLoop {
    index: u16,
    core: Worker,
    state: Arc<ServerState>,
    poll: Poll,
    events: Events,
    gateway: EventLoopHost,
    io: WorkerIo,
    /// When the next turn is due if no input arrives.
    deadline: Timestamp,
    last_turn_start: Timestamp,
    next_load_period: Timestamp,
    next_sweep: Timestamp,
    /// The status that was requested and is not published yet.
    status_scan: Option<StatusScan>,
}

impl WorkerLoop {
    pub fn new(
        index: u16,
        core: Worker,
        state: Arc<ServerState>,
        gateway: EventLoopHost,
        (poll, mailbox): (Poll, Mailbox<Message>),
    ) -> std::io::Result<Self> {
        let now = state.read_clock();
        let output_share = core.get_environment().turn.output_share.create_sibling(0);
        Ok(Self {
            index,
            core,
            io: WorkerIo::new(index, Arc::clone(&state), poll.registry(), mailbox, output_share)?,
            state,
            poll,
            events: Events::with_capacity(EVENT_CAPACITY),
            gateway,
            deadline: now,
            last_turn_start: now,
            next_load_period: now,
            next_sweep: now,
            status_scan: None,
        })
    }

    /// Runs turns from the opening of the log until [`Message::Exit`], then saves what a restart needs.
    pub fn run(mut self) {
        self.io.disk.wait_for_log();
        while !self.io.must_exit {
            let now = self.wait_for_input(self.deadline);
            self.deadline = self.run_turn(now);
            self.wait_for_batching(now);
        }
        // Peers and clients must see the connections close before a long checkpoint, not after it.
        drop(self.io.network);
        self.io.disk.close();
        if self.state.options.settings.durability == Durability::Memory {
            self.core
                .write_final_checkpoint(|batch| self.state.disk.submit_paced(self.index, batch));
        }
        // The process is about to exit, and freeing every row would only delay that.
        std::mem::forget(self.core);
    }

    /// Polls the sockets, until `deadline` if no input is pending. Returns the current time.
    fn wait_for_input(&mut self, deadline: Timestamp) -> Timestamp {
        let mut start = self.state.read_clock();
        let may_sleep = deadline > start
            && !self.io.network.has_pending_work()
            && self.io.mailbox.prepare_to_sleep();
        let mut timeout = if may_sleep { deadline - start } else { Duration::ZERO };
        loop {
            let remaining = self.gateway.run_tasks(timeout);
            let result = self.poll.poll(&mut self.events, Some(remaining));
            self.io.mailbox.finish_sleep();
            let now = self.state.read_clock();
            self.io.load.record_idle_time((now - start).min(timeout + MAX_TIMER_OVERSHOOT));
            for event in self.events.iter().filter(|event| event.token() != WAKER_TOKEN) {
                self.io.network.connections.handle_readiness(
                    event.token().0 as _,
                    event.into(),
                    now,
                );
            }
            // After a suspension the core must see what has arrived before it sees the time.
            match result {
                Ok(()) if now - start < timeout + STALL_THRESHOLD => return now,
                Err(error) if error.kind() != ErrorKind::Interrupted => panic!("poll: {error}"),
                _ => (start, timeout) = (now, Duration::ZERO),
            }
        }
    }

    /// Extends a short turn that began at `start`, so that the next one has a larger batch.
    fn wait_for_batching(&mut self, start: Timestamp) {
        let min_duration = self.state.options.min_turn_duration;
        if min_duration < MIN_SLEEP_DURATION
            || self.io.network.has_pending_work()
            || self.core.get_forwarded_bytes() > 0
        {
            return;
        }
        let now = self.state.read_clock();
        if now + MIN_SLEEP_DURATION < start + min_duration {
            std::thread::sleep(start + min_duration - now);
            self.io.load.record_idle_time(self.state.read_clock() - now);
        }
    }

    /// Returns the deadline of the next turn.
    fn run_turn(&mut self, now: Timestamp) -> Timestamp {
        let previous_start = std::mem::replace(&mut self.last_turn_start, now);
        let delay = now - self.deadline.max(previous_start);
        if delay >= STALL_THRESHOLD {
            // A long turn is work, which another server would need as long for.
            let cpu_time = self.io.load.measure_period_cpu_time(previous_start).min(delay);
            self.core.record_stall(delay - cpu_time);
        }
        self.io.now = now;
        self.core.set_unix_time(std::time::UNIX_EPOCH.elapsed().unwrap_or_default());
        let deadline = self.core.run_turn(now, &mut self.io);
        self.io.finish_turn(&self.core);
        while let Some((requester, id)) = self.core.pop_callback_request() {
            self.state.runtime.spawn(dial_callback(Arc::clone(&self.state), requester, id));
        }
        if now >= self.next_load_period {
            self.finish_load_period(now);
        }
        if std::mem::take(&mut self.io.must_publish_status) {
            self.status_scan.get_or_insert_with(|| self.core.start_status_scan());
        }
        self.advance_status_scan(now);
        if self.status_scan.is_some() { now } else { deadline.min(self.next_load_period) }
    }

    fn finish_load_period(&mut self, now: Timestamp) {
        let connections = &mut self.io.network.connections;
        connections.counters.busy_time += self.io.load.finish_period(now);
        self.core.set_resources(*self.state.lock_resources());
        self.next_load_period = now + LOAD_INTERVAL;
        if now >= self.next_sweep {
            let is_memory_scarce = self.state.is_memory_scarce.load(Ordering::Relaxed);
            connections.sweep_connections(now, is_memory_scarce, self.state.info.worker_count);
            self.io.network.open_next_links(&self.core);
            self.io.network.forget_removed_servers(&self.core);
            self.next_sweep = now + SWEEP_INTERVAL;
        }
    }

    /// Does one turn's share of a requested status, and publishes it once it is complete.
    fn advance_status_scan(&mut self, now: Timestamp) {
        let Some(scan) = &mut self.status_scan else { return };
        let Some((metrics, readiness)) = self.core.advance_status_scan(scan) else { return };
        self.io.stored_bytes.record_count(metrics.stored_bytes, scan.get_start_time(), &self.state);
        self.status_scan = None;
        let status = WorkerStatus {
            published_at: Some(now),
            readiness: Some(readiness.and_then(|()| {
                let unopened_links = self.io.network.list_unopened_links(&self.core);
                unopened_links.is_empty().then_some(()).ok_or(NotReady::Connecting)
            })),
            serving: Some(self.core.check_serving()),
            is_drained: self.core.is_drained(),
            core: metrics,
            io: self.io.network.connections.counters,
        };
        *self.state.workers[usize::from(self.index)].lock_status() = status;
    }
}
