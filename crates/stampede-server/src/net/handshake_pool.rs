//! Bounds the inbound handshakes in progress, and keeps slow callers from occupying all of them.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::AbortHandle;
use tokio::time::{Instant, timeout};

/// Handshakes are aborted only while none has ended for this time, so a burst of valid ones proceeds.
const PROGRESS_TIMEOUT: Duration = Duration::from_millis(10);
/// A younger handshake is never aborted. This covers its round trips on a slow network.
const MIN_ABORTED_AGE: Duration = Duration::from_millis(500);
/// Each timeout aborts this fraction of the limit.
const ABORTED_SHARE_DIVISOR: usize = 32;

pub(super) struct HandshakePool {
    permits: Arc<Semaphore>,
    max_count: usize,
    /// The start and the task of each handshake, oldest first. Some have finished.
    tasks: VecDeque<(Instant, AbortHandle)>,
}

impl HandshakePool {
    pub fn new(max_count: usize) -> Self {
        Self { permits: Arc::new(Semaphore::new(max_count)), max_count, tasks: VecDeque::new() }
    }

    /// Waits until another handshake may start, and aborts the oldest if none makes room.
    pub async fn acquire_permit(&mut self) -> OwnedSemaphorePermit {
        loop {
            match timeout(PROGRESS_TIMEOUT, Arc::clone(&self.permits).acquire_owned()).await {
                Ok(permit) => return permit.expect("the semaphore is never closed"),
                Err(_) => self.abort_oldest(),
            }
        }
    }

    /// Runs `handshake`, which owns a permit.
    pub fn spawn_handshake(&mut self, handshake: impl Future<Output = ()> + Send + 'static) {
        if self.tasks.len() >= 2 * self.max_count {
            self.remove_finished();
        }
        self.tasks.push_back((Instant::now(), tokio::spawn(handshake).abort_handle()));
    }

    fn abort_oldest(&mut self) {
        self.remove_finished();
        let oldest = self.tasks.iter().take(self.max_count.div_ceil(ABORTED_SHARE_DIVISOR));
        oldest
            .filter(|(start, _)| start.elapsed() >= MIN_ABORTED_AGE)
            .for_each(|(_, task)| task.abort());
    }

    fn remove_finished(&mut self) {
        self.tasks.retain(|(_, task)| !task.is_finished());
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot;

    use super::*;

    /// Starts a handshake of each duration in turn. Returns when the last began, and which completed.
    async fn run_handshakes(durations_ms: &[u64]) -> (Duration, Vec<bool>) {
        let (mut pool, start, mut results) = (HandshakePool::new(2), Instant::now(), Vec::new());
        for &duration_ms in durations_ms {
            let (permit, (sender, receiver)) = (pool.acquire_permit().await, oneshot::channel());
            results.push(receiver);
            pool.spawn_handshake(async move {
                tokio::time::sleep(Duration::from_millis(duration_ms)).await;
                drop(permit);
                sender.send(()).unwrap();
            });
        }
        let (delay, mut completions) = (start.elapsed(), Vec::new());
        for result in results {
            completions.push(result.await.is_ok());
        }
        (delay, completions)
    }

    #[tokio::test(start_paused = true)]
    async fn oldest_handshake_is_aborted_only_if_the_pool_is_full_of_slow_ones() {
        let (delay, completions) = run_handshakes(&[5000, 5000, 1, 1]).await;
        assert!(delay <= MIN_ABORTED_AGE + PROGRESS_TIMEOUT, "{delay:?}");
        assert_eq!(completions, [false, true, true, true]);
        assert_eq!(run_handshakes(&[400; 6]).await.1, [true; 6]);
        assert_eq!(run_handshakes(&[&[5000], &[5; 200][..]].concat()).await.1, [true; 201]);
    }

    /// An expected failure: see "Known issues" in the README.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "stalled callers have delayed the peer")]
    async fn backlog_of_stalled_callers_delays_no_peer() {
        let (delay, _) = run_handshakes(&[&[5000; 40][..], &[1]].concat()).await;
        assert!(delay <= 2 * MIN_ABORTED_AGE, "stalled callers have delayed the peer by {delay:?}");
    }
}
