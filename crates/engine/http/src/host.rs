//! Runs a busy [`EventLoop`] in the thread of a worker, between its turns.
//!
//! Two busy threads on one core wait for each other's time slices, which last milliseconds, and a
//! checkout crosses about ten turns. See `journal/decisions/http-gateway.md`.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::task::yield_now;

use crate::event_loop::EventLoop;

const RATE_PERIOD: Duration = Duration::from_millis(50);
/// A loop with fewer transactions per second stays in its own thread, and costs the worker nothing.
const MIN_HOSTED_RATE: f64 = 1000.0;
/// The longest poll while the loop's own thread has yet to pause.
const HANDOVER_POLL_TIMEOUT: Duration = Duration::from_millis(1);

/// Lets a thread that waits on an epoll descriptor also run an [`EventLoop`].
pub struct EventLoopHost {
    event_loop: Arc<EventLoop>,
    descriptor: Arc<OwnedFd>,
    /// Present while the loop is hosted. A permanent one would wake its thread for every event.
    registration: Option<AsyncFd<Arc<OwnedFd>>>,
    period_start: Instant,
}

impl EventLoopHost {
    /// Creates the host for a thread that has input whenever `descriptor` is readable.
    pub fn new(event_loop: Arc<EventLoop>, descriptor: OwnedFd) -> Self {
        let descriptor = Arc::new(descriptor);
        Self { event_loop, descriptor, registration: None, period_start: Instant::now() }
    }

    /// Call this before each poll of the descriptor with `timeout`. A busy loop runs until the
    /// descriptor is readable or `timeout` has passed. Returns the timeout that remains for the poll.
    pub fn run_tasks(&mut self, timeout: Duration) -> Duration {
        let now = Instant::now();
        if now - self.period_start >= RATE_PERIOD {
            self.update_registration(now);
        }
        let Some(registration) = &self.registration else { return timeout };
        let has_run = self.event_loop.try_run_until(async {
            if timeout.is_zero() {
                yield_now().await;
            } else {
                _ = tokio::time::timeout(timeout, registration.readable()).await;
            }
            // The sockets have now been polled, and the tasks that this woke run next.
            yield_now().await;
            // This clears the readiness, which the caller's poll consumes.
            _ = registration.try_io(Interest::READABLE, |_| {
                io::Result::<()>::Err(io::ErrorKind::WouldBlock.into())
            });
        });
        if has_run { Duration::ZERO } else { timeout.min(HANDOVER_POLL_TIMEOUT) }
    }

    /// Leaves the loop to its own thread until [`Self::run_tasks`] is called again.
    fn stop_hosting(&mut self) {
        self.registration.take().inspect(|_| self.event_loop.resume_own_thread());
    }

    /// Starts or stops hosting, by the rate in the period that ends at `now`.
    fn update_registration(&mut self, now: Instant) {
        let period = now - std::mem::replace(&mut self.period_start, now);
        let rate = self.event_loop.take_transaction_count() as f64 / period.as_secs_f64();
        if rate < MIN_HOSTED_RATE {
            self.stop_hosting();
        } else if self.registration.is_none() {
            let (descriptor, _context) = (self.descriptor.clone(), self.event_loop.handle.enter());
            #[expect(unsafe_code, reason = "tokio has no safe registration of a descriptor")]
            // SAFETY: an `OwnedFd` stays open and the same until it is dropped.
            let result = unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) };
            // It fails once the loop has stopped.
            self.registration = result.ok();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::os::unix::net::UnixStream;
    use std::sync::mpsc;
    use std::thread::{self, ThreadId};

    use super::*;

    const TEST_TIMEOUT: Duration = Duration::from_secs(30);

    /// A host whose descriptor is readable while `input` has unread bytes from `writer`.
    struct Fixture {
        host: EventLoopHost,
        input: UnixStream,
        writer: Arc<UnixStream>,
    }

    impl Fixture {
        fn new() -> Self {
            let event_loop = Arc::new(EventLoop::new().unwrap());
            drop(event_loop.spawn_thread("http-0".to_owned(), std::future::pending()).unwrap());
            let (input, writer) = UnixStream::pair().unwrap();
            let host = EventLoopHost::new(event_loop, input.try_clone().unwrap().into());
            Self { host, input, writer: Arc::new(writer) }
        }

        /// Ends a period of one second with `transaction_count`. The next period outlasts the test.
        fn set_rate(&mut self, transaction_count: u32) {
            (0..transaction_count).for_each(|_| self.host.event_loop.count_transaction());
            self.host.period_start += 10 * TEST_TIMEOUT;
            self.host.update_registration(self.host.period_start + Duration::from_secs(1));
        }

        /// Spawns a task that makes the descriptor readable, and returns the thread that runs it.
        /// The host is called meanwhile with `timeout`, if there is one.
        fn run_task(&mut self, timeout: Option<Duration>) -> ThreadId {
            let ((sender, receiver), writer) = (mpsc::channel(), Arc::clone(&self.writer));
            self.host.event_loop.handle.spawn(async move {
                (&*writer).write_all(&[0]).unwrap();
                sender.send(thread::current().id()).unwrap();
            });
            let start = Instant::now();
            let thread_id = loop {
                assert!(start.elapsed() < TEST_TIMEOUT, "no thread ran the task");
                timeout.inspect(|&timeout| _ = self.host.run_tasks(timeout));
                if let Ok(thread_id) = receiver.recv_timeout(HANDOVER_POLL_TIMEOUT) {
                    break thread_id;
                }
            };
            self.input.read_exact(&mut [0]).unwrap();
            thread_id
        }

        /// The loop's own thread runs the tasks until it has seen the host's signal.
        fn wait_until_hosted(&mut self, timeout: Duration) {
            let start = Instant::now();
            while self.run_task(Some(timeout)) != thread::current().id() {
                assert!(start.elapsed() < TEST_TIMEOUT, "the host ran no task");
            }
            assert!(start.elapsed() < TEST_TIMEOUT, "a readable descriptor did not end the wait");
        }
    }

    #[test]
    fn only_a_busy_loop_runs_in_the_host_thread() {
        let mut fixture = Fixture::new();
        for timeout in [TEST_TIMEOUT, Duration::ZERO] {
            fixture.set_rate(1000);
            fixture.wait_until_hosted(timeout);
            fixture.set_rate(999);
            assert_eq!(fixture.host.run_tasks(timeout), timeout);
            assert_ne!(fixture.run_task(Some(timeout)), thread::current().id());
        }
    }

    #[test]
    fn own_thread_takes_over_from_a_stalled_host() {
        let mut fixture = Fixture::new();
        fixture.set_rate(1000);
        fixture.wait_until_hosted(TEST_TIMEOUT);
        assert_ne!(fixture.run_task(None), thread::current().id());
        fixture.wait_until_hosted(TEST_TIMEOUT);
    }
}
