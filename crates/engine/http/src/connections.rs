//! Tracks the open connections, and selects those to close when descriptors or memory run short.

use std::collections::HashMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use tokio::sync::Notify;

/// The value of `wait_start_us` while the server works on a request.
const NOT_WAITING: u64 = u64::MAX;
/// A connection that has waited for its client this long may be closed to admit a new one.
const MIN_EVICTED_WAIT: Duration = Duration::from_millis(250);
/// One eviction closes this fraction of the connections, because it visits all of them.
const EVICTED_SHARE_DIVISOR: usize = 32;

/// What one connection holds, and since when it waits for its client to send or to read.
pub(crate) struct Connection {
    start: Instant,
    wait_start_us: AtomicU64,
    /// Its part of the [`MemoryBudget`](crate::budget::MemoryBudget).
    pub charged_bytes: AtomicUsize,
    /// Whether the client has ended its input. It may still wait for a response, or be gone.
    has_input_ended: AtomicBool,
    eviction: Notify,
}

impl Connection {
    pub fn begin_wait(&self) {
        self.wait_start_us.store(self.start.elapsed().as_micros() as u64, Relaxed);
    }

    pub fn end_wait(&self) {
        self.wait_start_us.store(NOT_WAITING, Relaxed);
    }

    pub fn record_input_end(&self) {
        self.has_input_ended.store(true, Relaxed);
    }

    /// Completes when the connection must be closed.
    pub async fn wait_for_eviction(&self) {
        self.eviction.notified().await;
    }

    fn get_wait(&self, now: Instant) -> Duration {
        (now - self.start).saturating_sub(Duration::from_micros(self.wait_start_us.load(Relaxed)))
    }
}

/// The connections that are open and not evicted.
#[derive(Default)]
pub(crate) struct ConnectionTable {
    connections: Mutex<HashMap<u64, Arc<Connection>>>,
    next_id: AtomicU64,
}

impl ConnectionTable {
    /// Adds a connection that waits for its first request.
    pub fn register_connection(self: &Arc<Self>) -> Registration {
        let connection = Arc::new(Connection {
            start: Instant::now(),
            wait_start_us: AtomicU64::new(0),
            charged_bytes: AtomicUsize::new(0),
            has_input_ended: AtomicBool::new(false),
            eviction: Notify::new(),
        });
        let id = self.next_id.fetch_add(1, Relaxed);
        self.lock_connections().insert(id, Arc::clone(&connection));
        Registration { connection, table: Arc::clone(self), id }
    }

    pub fn count_connections(&self) -> usize {
        self.lock_connections().len()
    }

    /// Closes the connections whose input has ended, and that hold `min_charged_bytes`. Returns their number.
    pub fn evict_half_closed(&self, min_charged_bytes: usize) -> usize {
        self.evict_matching(min_charged_bytes, |connection| {
            connection.has_input_ended.load(Relaxed)
        })
    }

    /// Closes the half-closed connections, or else some that have waited longest for their clients.
    pub fn evict_least_recently_used(&self) {
        if self.evict_half_closed(0) > 0 {
            return;
        }
        let now = Instant::now();
        let mut waits = Vec::from_iter(self.lock_connections().values().map(|c| c.get_wait(now)));
        if !waits.is_empty() {
            let index = waits.len() / EVICTED_SHARE_DIVISOR;
            let (_, min_wait, _) =
                waits.select_nth_unstable_by(index, |left, right| right.cmp(left));
            self.evict_waiting(now, MIN_EVICTED_WAIT.max(*min_wait), 0);
        }
    }

    /// Closes the connections that have waited for `min_wait` and hold `min_charged_bytes`.
    pub fn evict_waiting(&self, now: Instant, min_wait: Duration, min_charged_bytes: usize) {
        self.evict_matching(min_charged_bytes, |connection| connection.get_wait(now) >= min_wait);
    }

    fn evict_matching(
        &self,
        min_charged_bytes: usize,
        is_match: impl Fn(&Connection) -> bool,
    ) -> usize {
        let mut connections = self.lock_connections();
        let evicted = connections.extract_if(|_, connection| {
            is_match(connection) && connection.charged_bytes.load(Relaxed) >= min_charged_bytes
        });
        evicted.inspect(|(_, connection)| connection.eviction.notify_one()).count()
    }

    fn lock_connections(&self) -> MutexGuard<'_, HashMap<u64, Arc<Connection>>> {
        self.connections.lock().expect("no holder of the lock panics")
    }
}

/// Keeps a connection in its table until it is dropped.
pub(crate) struct Registration {
    pub connection: Arc<Connection>,
    table: Arc<ConnectionTable>,
    id: u64,
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.table.lock_connections().remove(&self.id);
    }
}
