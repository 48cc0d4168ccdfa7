//! Bounds the inbound handshakes in progress, and keeps slow callers from occupying all of them.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::AbortHandle;
use tokio::time::{Instant, timeout};

use super::connection_timing::ConnectionTiming;

/// Handshakes are aborted only while none has ended for this time, so a burst of valid ones proceeds.
const PROGRESS_TIMEOUT: Duration = Duration::from_millis(10);
/// A younger handshake is aborted only in a stalled backlog. This covers a slow network and a busy caller.
const MIN_ABORTED_AGE: Duration = Duration::from_millis(500);
/// Each timeout aborts this fraction of the limit.
const ABORTED_SHARE_DIVISOR: usize = 32;
/// In a stalled backlog, a handshake gets this time and [`BACKLOG_ROUND_TRIP_COUNT`] round trips.
const BACKLOG_PROCESSING_TIME: Duration = Duration::from_millis(20);
/// TLS needs one round trip after the accept, or two if it renegotiates the key share.
const BACKLOG_ROUND_TRIP_COUNT: u32 = 3;

struct HandshakeTask {
    start: Instant,
    timing: ConnectionTiming,
    handle: AbortHandle,
}

impl HandshakeTask {
    /// Returns whether the caller was connected at `stall_time`, and has had the time for a handshake.
    fn is_overdue_in_backlog(&self, stall_time: Instant) -> bool {
        let ConnectionTiming { queue_time, round_trip, .. } = self.timing;
        let timeout = BACKLOG_PROCESSING_TIME + round_trip * BACKLOG_ROUND_TRIP_COUNT;
        self.start <= stall_time + queue_time && self.start.elapsed() >= timeout
    }
}

pub(super) struct HandshakePool {
    permits: Arc<Semaphore>,
    max_count: usize,
    /// Oldest first. Some have finished.
    tasks: VecDeque<HandshakeTask>,
    /// The times of the recent aborts at [`MIN_ABORTED_AGE`].
    abort_times: Vec<Instant>,
    /// When most of the pool last proved to be stalled. The callers that were connected then are a
    /// stalled backlog. One that is aborted in it and connects again gets the full time.
    stall_time: Option<Instant>,
}

impl HandshakePool {
    pub fn new(max_count: usize) -> Self {
        Self {
            permits: Arc::new(Semaphore::new(max_count)),
            max_count,
            tasks: VecDeque::new(),
            abort_times: Vec::new(),
            stall_time: None,
        }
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
    pub fn spawn_handshake(
        &mut self,
        timing: ConnectionTiming,
        handshake: impl Future<Output = ()> + Send + 'static,
    ) {
        if self.tasks.len() >= 2 * self.max_count {
            self.remove_finished();
        }
        let handle = tokio::spawn(handshake).abort_handle();
        self.tasks.push_back(HandshakeTask { start: Instant::now(), timing, handle });
    }

    fn abort_oldest(&mut self) {
        self.remove_finished();
        let now = Instant::now();
        self.abort_times.retain(|&time| now - time < MIN_ABORTED_AGE);
        for _ in 0..self.max_count.div_ceil(ABORTED_SHARE_DIVISOR) {
            let Some(task) = self.tasks.pop_front_if(|task| now - task.start >= MIN_ABORTED_AGE)
            else {
                break;
            };
            task.handle.abort();
            self.abort_times.push(now);
        }
        if self.abort_times.len() > self.max_count / 2 {
            self.abort_times.clear();
            self.stall_time = Some(now);
        }
        if let Some(stall_time) = self.stall_time {
            let overdue = self.tasks.iter().filter(|task| task.is_overdue_in_backlog(stall_time));
            overdue.for_each(|task| task.handle.abort());
        }
    }

    fn remove_finished(&mut self) {
        self.tasks.retain(|task| !task.handle.is_finished());
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot;

    use super::*;

    /// Starts a handshake of each duration in turn. Returns when the last began, and which completed.
    async fn run_handshakes(durations_ms: &[u64]) -> (Duration, Vec<bool>) {
        let create_timing = |queue_time| ConnectionTiming { queue_time, ..Default::default() };
        run_timed_handshakes(durations_ms, create_timing).await
    }

    /// `create_timing` receives the time since the first handshake began.
    async fn run_timed_handshakes(
        durations_ms: &[u64],
        create_timing: impl Fn(Duration) -> ConnectionTiming,
    ) -> (Duration, Vec<bool>) {
        let (mut pool, start, mut results) = (HandshakePool::new(2), Instant::now(), Vec::new());
        for &duration_ms in durations_ms {
            let (permit, (sender, receiver)) = (pool.acquire_permit().await, oneshot::channel());
            results.push(receiver);
            pool.spawn_handshake(create_timing(start.elapsed()), async move {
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

    #[tokio::test(start_paused = true)]
    async fn slow_handshake_after_a_stall_completes_if_its_caller_is_distant_or_new() {
        let durations_ms = [5000, 5000, 5000, 200, 200, 200, 200];
        let expected = durations_ms.map(|duration_ms| duration_ms == 200);
        let round_trip = Duration::from_millis(100);
        let create_distant_timing =
            |queue_time| ConnectionTiming { queue_time, round_trip, ..Default::default() };
        assert_eq!(run_timed_handshakes(&durations_ms, create_distant_timing).await.1, expected);
        // The caller at index 3 connects at the instant of the stall.
        let (_, completions) =
            run_timed_handshakes(&durations_ms, |_| ConnectionTiming::default()).await;
        assert_eq!(completions[4..], expected[4..]);
    }

    #[tokio::test(start_paused = true)]
    async fn backlog_of_stalled_callers_delays_no_peer() {
        let (delay, _) = run_handshakes(&[&[5000; 40][..], &[1]].concat()).await;
        assert!(delay <= 2 * MIN_ABORTED_AGE, "stalled callers have delayed the peer by {delay:?}");
    }
}
