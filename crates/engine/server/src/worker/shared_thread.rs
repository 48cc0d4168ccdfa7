//! Runs all workers of a lightly loaded server on the first worker's thread.
//!
//! A checkout passes between the workers of a server up to eight times. Where packet processing
//! competes for the cores, waking the other thread takes about a millisecond each time. See
//! `journal/decisions/shared-thread.md`.

use std::io;
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, MutexGuard, mpsc};
use std::time::Duration;

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use rustix::time::{ClockId, clock_gettime};
use stampede_protocol::time::Timestamp;

use super::sharing_policy::SharingPolicy;
use super::{Message, WorkerLoop};

/// A worker whose own thread waits for its return.
struct Guest {
    worker: WorkerLoop,
    return_sender: mpsc::SyncSender<WorkerLoop>,
}

/// Passes workers to the first worker's thread.
#[derive(Default)]
pub(crate) struct GuestQueue {
    /// Changes only while `guests` is locked.
    is_open: AtomicBool,
    guests: Mutex<Vec<Guest>>,
}

impl GuestQueue {
    /// Returns whether the workers share a thread.
    pub fn is_open(&self) -> bool {
        self.is_open.load(Ordering::Relaxed)
    }

    fn lock_guests(&self) -> MutexGuard<'_, Vec<Guest>> {
        self.guests.lock().expect("a panic aborts the process")
    }

    /// Opens or closes the queue, and empties it.
    fn take_guests(&self, is_open: bool) -> Vec<Guest> {
        let mut guests = self.lock_guests();
        self.is_open.store(is_open, Ordering::Relaxed);
        std::mem::take(&mut guests)
    }
}

/// Returns whether `worker` is to share a thread. Only the first worker consults its `policy`.
#[inline]
pub(super) fn is_sharing_due(worker: &WorkerLoop, policy: &mut SharingPolicy) -> bool {
    if worker.io.must_exit || worker.state.workers.len() == 1 {
        return false;
    } else if worker.index > 0 {
        return worker.state.guest_queue.is_open();
    }
    if policy.is_update_due(worker.io.now) {
        let cpu_time = clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default();
        policy.update_decision(cpu_time, worker.core.get_network_delay(), worker.io.now);
    }
    policy.is_shared()
}

/// Runs `worker` on the shared thread, and returns it when it needs its own again.
pub(super) fn share_thread(mut worker: WorkerLoop, policy: &mut SharingPolicy) -> WorkerLoop {
    worker.gateway.stop_hosting();
    worker.shared_turn_end = Some(worker.state.read_clock());
    if worker.index == 0 {
        let mut guests = Vec::new();
        if let Err(error) = host_guests(&mut worker, &mut guests, policy) {
            tracing::warn!(%error, "the workers cannot share a thread");
            policy.suspend_sharing(worker.io.now);
        }
        for guest in guests.into_iter().chain(worker.state.guest_queue.take_guests(false)) {
            guest.return_sender.send(guest.worker).expect("the guest's thread waits");
        }
    } else {
        worker = lend_worker(worker);
    }
    worker.shared_turn_end = None;
    worker
}

/// Passes `worker` to the first worker's thread, and waits for its return.
fn lend_worker(worker: WorkerLoop) -> WorkerLoop {
    let (state, (return_sender, receiver)) = (worker.state.clone(), mpsc::sync_channel(1));
    let mut guests = state.guest_queue.lock_guests();
    if !state.guest_queue.is_open() {
        return worker;
    }
    guests.push(Guest { worker, return_sender });
    drop(guests);
    // Any message ends the host's poll.
    state.send_message(0, Message::PublishStatus);
    receiver.recv().expect("the host returns every guest")
}

fn host_guests(
    host: &mut WorkerLoop,
    guests: &mut Vec<Guest>,
    policy: &mut SharingPolicy,
) -> io::Result<()> {
    let (mut poll, mut events) = (Poll::new()?, Events::with_capacity(host.state.workers.len()));
    register_worker(&poll, host)?;
    while is_sharing_due(host, policy) && !guests.iter().any(|guest| guest.worker.io.must_exit) {
        let known_count = guests.len();
        guests.extend(host.state.guest_queue.take_guests(true));
        for guest in &guests[known_count..] {
            register_worker(&poll, &guest.worker)?;
        }
        let guest_workers = guests.iter_mut().map(|guest| &mut guest.worker);
        let mut workers: Vec<_> = guest_workers.chain([&mut *host]).collect();
        run_due_turns(&mut workers, &mut poll, &mut events)?;
    }
    Ok(())
}

fn register_worker(poll: &Poll, worker: &WorkerLoop) -> io::Result<()> {
    let token = Token(worker.index.into());
    poll.registry().register(&mut SourceFd(&worker.poll.as_raw_fd()), token, Interest::READABLE)
}

/// Waits until any of `workers` has input or a deadline, and runs one turn of each that has.
fn run_due_turns(
    workers: &mut [&mut WorkerLoop],
    poll: &mut Poll,
    events: &mut Events,
) -> io::Result<()> {
    let mut timeout = Duration::MAX;
    let start = workers[0].state.read_clock();
    for worker in workers.iter_mut() {
        if worker.io.network.has_pending_work() || !worker.io.mailbox.prepare_to_sleep() {
            worker.deadline = start;
        }
        timeout = timeout.min(worker.deadline - start);
    }
    let result = poll.poll(events, Some(timeout));
    workers.iter().for_each(|worker| worker.io.mailbox.finish_sleep());
    if let Err(error) = result
        && error.kind() != io::ErrorKind::Interrupted
    {
        return Err(error);
    }
    for worker in workers {
        let now = worker.state.read_clock();
        let has_event = events.iter().any(|event| event.token().0 == usize::from(worker.index));
        if has_event || worker.deadline <= now || worker.io.mailbox.has_message() {
            worker.io.load.record_idle_time(now - worker.shared_turn_end.unwrap_or(now));
            let now = worker.wait_for_input(Timestamp(0));
            worker.deadline = worker.run_turn(now);
            worker.shared_turn_end = Some(worker.state.read_clock());
        }
    }
    Ok(())
}
