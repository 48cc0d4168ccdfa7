//! The cuts of one server (R30), which its workers share.
//!
//! A *cut* is a timestamp that servers *close*: they then issue only higher ones. A server exposes nothing
//! above a cut until it *seals* it, normally once the others have closed it too. At the last of those closes,
//! every commit below the cut was decided, and none above it was visible. So a read at the cut is strictly
//! serializable with any clocks. The notices take one hop, and the outputs wait for a round of two anyway.
//!
//! This is the only protocol state that workers share. Messages between them would add two hops.

mod barrier;
#[cfg(test)]
mod tests;

use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use stampede_protocol::time::{CommitTimestamp, Timestamp};

pub use self::barrier::{CutBarrier, CutInput, CutStatus, MAX_CUT_PERIOD, MIN_CUT_PERIOD};

/// The [`CutBarrier`] of a server, and copies of the values that its workers read without its lock.
#[derive(Debug, Default)]
pub struct SharedCuts {
    /// What the [`LifetimeClock`](crate::LifetimeClock) of each worker subtracts from the monotonic time.
    pub(crate) clock_gain_us: AtomicU64,
    last_closed: AtomicU64,
    /// At least `last_closed`.
    clock_floor: AtomicU64,
    exposure_limit: AtomicU64,
    deadline: AtomicU64,
    /// Rises whenever the [`CutStatus`] changes.
    status_version: AtomicU64,
    barrier: Mutex<CutBarrier>,
}

impl SharedCuts {
    /// Returns the newest cut that the server has closed.
    #[inline]
    pub fn get_last_closed(&self) -> CommitTimestamp {
        CommitTimestamp(self.last_closed.load(Ordering::SeqCst))
    }

    /// Returns the timestamp that every new one of this server must exceed.
    #[inline]
    pub fn get_clock_floor(&self) -> CommitTimestamp {
        CommitTimestamp(self.clock_floor.load(Ordering::SeqCst))
    }

    /// Makes all workers issue only timestamps above `timestamp` (R30, R39).
    #[inline]
    pub fn raise_clock_floor(&self, timestamp: CommitTimestamp) {
        if self.get_clock_floor() < timestamp {
            self.clock_floor.fetch_max(timestamp.0, Ordering::SeqCst);
        }
    }

    /// Returns whether outputs with timestamps up to `timestamp` may leave without asking the barrier.
    #[inline]
    pub fn is_exposable(&self, timestamp: CommitTimestamp) -> bool {
        timestamp.0 <= self.exposure_limit.load(Ordering::SeqCst)
    }

    /// Like [`CutBarrier::try_expose`].
    #[inline]
    pub fn try_expose(&self, timestamp: CommitTimestamp, now: Timestamp) -> bool {
        self.is_exposable(timestamp) || self.update(|barrier| barrier.try_expose(timestamp, now))
    }

    /// Returns when [`CutBarrier::advance`] is due, unless a clock passes the next cut first.
    #[inline]
    pub fn get_deadline(&self) -> Timestamp {
        Timestamp(self.deadline.load(Ordering::SeqCst))
    }

    /// Returns a number that rises whenever [`CutBarrier::get_status`] changes.
    #[inline]
    pub fn get_status_version(&self) -> u64 {
        self.status_version.load(Ordering::SeqCst)
    }

    /// Runs `update` under the lock. Its effects bind all workers before this returns.
    pub fn update<T>(&self, update: impl FnOnce(&mut CutBarrier) -> T) -> T {
        let mut barrier = self.barrier.lock().expect("a panic ends the process");
        let previous_status = barrier.get_status();
        let result = update(&mut barrier);
        self.raise_clock_floor(barrier.last_closed);
        let version =
            self.get_status_version() + u64::from(barrier.get_status() != previous_status);
        for (copy, value) in [
            (&self.last_closed, barrier.last_closed.0),
            (&self.exposure_limit, barrier.exposure_limit.0),
            (&self.deadline, barrier.get_deadline().0),
            (&self.status_version, version),
        ] {
            if copy.load(Ordering::Relaxed) != value {
                copy.store(value, Ordering::SeqCst);
            }
        }
        result
    }
}
