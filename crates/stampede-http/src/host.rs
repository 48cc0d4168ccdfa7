//! Runs a busy [`EventLoop`] in the thread of a worker, between its turns.
//!
//! Two busy threads on one core wait for each other's time slices, which last milliseconds, and a
//! checkout crosses about ten turns. See `journal/http-gateway.md`.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use crate::event_loop::EventLoop;

const RATE_PERIOD: Duration = Duration::from_millis(50);
/// A loop with fewer transactions per second stays in its own thread, and costs the worker nothing.
const MIN_HOSTED_RATE: f64 = 1000.0;
/// How long the loop waits for a worker that is never idle.
const MAX_PAUSE: Duration = Duration::from_micros(400);
/// It then polls its sockets up to this often, and starts no further poll after [`MAX_RUN_TIME`].
const MAX_POLL_COUNT: usize = 4;
const MAX_RUN_TIME: Duration = Duration::from_millis(1);

/// Lets a thread that waits on an epoll descriptor also run an [`EventLoop`].
pub struct EventLoopHost {
    event_loop: Arc<EventLoop>,
    descriptor: Arc<OwnedFd>,
    /// Present while the loop is hosted. A permanent one would wake its thread for every event.
    registration: Option<AsyncFd<Arc<OwnedFd>>>,
    period_start: Instant,
    next_run: Instant,
}

impl EventLoopHost {
    /// Creates the host for a thread that has input whenever `descriptor` is readable.
    pub fn new(event_loop: Arc<EventLoop>, descriptor: OwnedFd) -> Self {
        let (descriptor, now) = (Arc::new(descriptor), Instant::now());
        Self { event_loop, descriptor, registration: None, period_start: now, next_run: now }
    }

    /// Call this before each poll of the descriptor with `timeout`. A busy loop runs until the
    /// descriptor is readable or `timeout` has passed. Returns the timeout that remains for the poll.
    pub fn run_tasks(&mut self, timeout: Duration) -> Duration {
        let start = Instant::now();
        if start - self.period_start >= RATE_PERIOD {
            self.update_registration(start);
        }
        let Some(registration) = &self.registration else { return timeout };
        if timeout.is_zero() && start < self.next_run {
            return timeout;
        }
        let has_run = self.event_loop.try_run_until(async {
            if timeout.is_zero() {
                yield_to_tasks(start + MAX_RUN_TIME).await;
            } else {
                _ = tokio::time::timeout(timeout, registration.readable()).await;
            }
            // This clears the readiness, which the caller's poll consumes.
            _ = registration.try_io(Interest::READABLE, |_| {
                io::Result::<()>::Err(io::ErrorKind::WouldBlock.into())
            });
        });
        self.next_run = Instant::now() + MAX_PAUSE;
        if has_run { Duration::ZERO } else { timeout.min(MAX_PAUSE) }
    }

    /// Starts or stops hosting, by the rate in the period that ends at `now`.
    fn update_registration(&mut self, now: Instant) {
        let period = now - std::mem::replace(&mut self.period_start, now);
        let rate = self.event_loop.take_transaction_count() as f64 / period.as_secs_f64();
        if rate < MIN_HOSTED_RATE {
            self.registration.take().inspect(|_| self.event_loop.resume_own_thread());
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

async fn yield_to_tasks(deadline: Instant) {
    for _ in 0..MAX_POLL_COUNT {
        tokio::task::yield_now().await;
        if Instant::now() >= deadline {
            break;
        }
    }
}
