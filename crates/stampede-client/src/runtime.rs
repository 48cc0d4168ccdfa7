//! The clocks, timers, tasks and randomness of a [`Client`](crate::Client).
//!
//! Transactions, scans and feeds use only this trait and the client's machine, so the simulator runs them.

use std::fmt::Debug;
use std::time::{Duration, Instant, SystemTime};

use futures_util::future::BoxFuture;

/// What the calls of a client need besides their machine.
pub trait Runtime: Debug + Send + Sync {
    /// Returns the monotonic time.
    fn read_clock(&self) -> Instant;

    /// Returns the time since 1970.
    fn read_unix_time(&self) -> Duration;

    /// Returns uniformly distributed bits.
    fn draw_random(&self) -> u64;

    /// Returns a future that ends after `delay`.
    fn start_timer(&self, delay: Duration) -> BoxFuture<'static, ()>;

    /// Runs `task` in the background.
    fn spawn_task(&self, task: BoxFuture<'static, ()>);

    /// Returns the time since `start_time`.
    fn measure_elapsed(&self, start_time: Instant) -> Duration {
        self.read_clock().saturating_duration_since(start_time)
    }
}

impl Runtime for tokio::runtime::Handle {
    fn read_clock(&self) -> Instant {
        Instant::now()
    }

    fn read_unix_time(&self) -> Duration {
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
    }

    fn draw_random(&self) -> u64 {
        rand::random()
    }

    fn start_timer(&self, delay: Duration) -> BoxFuture<'static, ()> {
        Box::pin(tokio::time::sleep(delay))
    }

    fn spawn_task(&self, task: BoxFuture<'static, ()>) {
        self.spawn(task);
    }
}
