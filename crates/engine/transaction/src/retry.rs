//! The timeouts of commit messages, and the schedule of one that is repeated until it is answered.
//!
//! A message is repeated at the *retry interval* only while it may have been lost: after a reset, a suspicion or a
//! change of its partition's route, or if it went through a relay. On an intact path it waits for the *fallback
//! interval*, which doubles. See `journal/decisions/resends.md`.

use std::time::Duration;

use stampede_protocol::id::PartitionId;
use stampede_protocol::time::Timestamp;

use crate::context::Context;
use crate::{MIN_CHECKED_AGE, TICK_PERIOD};

/// Longer than a commit takes in a healthy cluster.
pub(crate) const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// The vote timeout at that interval.
pub(crate) const MIN_VOTE_TIMEOUT: Duration = Duration::from_millis(120);
/// How long a home waits for a late participant before it prepares that one alone, so that its outage
/// locks no row elsewhere. A failover or a slow server takes less. Preparing the participants one
/// after another would add up their delays.
pub(crate) const ISOLATION_DELAY: Duration = Duration::from_secs(1);
/// The limit of the adaptive interval. A longer one would delay a failover beyond one second.
pub(crate) const MAX_ADAPTIVE_INTERVAL: Duration = Duration::from_millis(200);
/// The limit of the interval during a long outage.
const MAX_RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// The retry interval as a multiple of the mean vote latency.
const LATENCY_FACTOR: u64 = 8;
/// The first fallback interval as a multiple of the mean vote latency.
const FALLBACK_LATENCY_FACTOR: u64 = 32;
/// The limit of the fallback interval.
const MAX_FALLBACK_INTERVAL: Duration = Duration::from_secs(1);
/// The age from which a tick checks work, as a multiple of the mean vote latency. Most work ends sooner.
const CHECKED_AGE_FACTOR: u64 = 5;
/// The limit of that age.
const MAX_CHECKED_AGE: Duration = Duration::from_millis(80);
/// The number of votes over which their latency is averaged.
const LATENCY_SAMPLE_COUNT: u64 = 64;

/// Derives a worker's timeouts from the time that votes take, so that a slow cluster does not load
/// itself further with resends and restarts.
#[derive(Default)]
pub(crate) struct TimeoutEstimator {
    /// The moving average of the vote latency, times [`LATENCY_SAMPLE_COUNT`].
    latency_sum_us: u64,
}

impl TimeoutEstimator {
    /// A sample counts for one retry interval at most, so that one stall changes little.
    #[inline]
    pub fn record_vote_latency(&mut self, latency_us: u64) {
        self.latency_sum_us += latency_us.min(self.get_retry_interval_us());
        self.latency_sum_us -= self.latency_sum_us / LATENCY_SAMPLE_COUNT;
    }

    /// An intent lasts for the vote and for the decision, which takes about as long.
    #[inline]
    pub fn record_intent_lifetime(&mut self, lifetime_us: u64) {
        self.record_vote_latency(lifetime_us / 2);
    }

    /// Returns the time after which an unanswered `Commit` or an unresolved intent is followed up.
    pub fn get_retry_interval(&self) -> Duration {
        Duration::from_micros(self.get_retry_interval_us())
    }

    #[inline]
    fn get_retry_interval_us(&self) -> u64 {
        (self.latency_sum_us * LATENCY_FACTOR / LATENCY_SAMPLE_COUNT)
            .clamp(MIN_RETRY_INTERVAL.as_micros() as u64, MAX_ADAPTIVE_INTERVAL.as_micros() as u64)
    }

    /// Returns the time after which a message on an intact path is repeated, if its first copy is `age` old.
    pub fn get_fallback_interval(&self, age: Duration) -> Duration {
        Duration::from_micros(self.latency_sum_us * FALLBACK_LATENCY_FACTOR / LATENCY_SAMPLE_COUNT)
            .max(age)
            .clamp(MIN_RETRY_INTERVAL, MAX_FALLBACK_INTERVAL)
    }

    /// Returns the age below which a tick skips work. If a worker that has fallen behind checked all
    /// of its work, it would fall further behind.
    pub fn get_checked_age(&self) -> Duration {
        Duration::from_micros(self.latency_sum_us * CHECKED_AGE_FACTOR / LATENCY_SAMPLE_COUNT)
            .clamp(MIN_CHECKED_AGE, MAX_CHECKED_AGE)
    }

    /// Returns the period of the ticks, each of which visits all work.
    pub fn get_tick_period(&self) -> Duration {
        if self.get_checked_age() > 2 * TICK_PERIOD { 2 * TICK_PERIOD } else { TICK_PERIOD }
    }

    /// Returns the silence after which a participant counts as unresponsive: 120 to 480 ms. A queued
    /// `Prepare` reports twice in that time.
    pub fn get_vote_timeout(&self) -> Duration {
        self.get_retry_interval() * 12 / 5
    }
}

/// Expires at the retry interval throughout a failover, and more slowly during a long outage.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RetryTimer {
    start: Timestamp,
    /// When the timer last expired.
    last_time: Timestamp,
    /// When the message was last sent.
    send_time: Timestamp,
}

impl RetryTimer {
    #[inline]
    pub fn new(now: Timestamp) -> Self {
        Self { start: now, last_time: now, send_time: now }
    }

    #[inline]
    pub fn get_age_us(&self, now: Timestamp) -> u64 {
        now.count_us_since(self.start)
    }

    pub fn get_age(&self, now: Timestamp) -> Duration {
        now - self.start
    }

    #[inline]
    pub fn is_due(&self, now: Timestamp, retry_interval: Duration) -> bool {
        let waited = now - self.last_time;
        waited >= retry_interval
            && waited >= (self.get_age(self.last_time) / 16).min(MAX_RETRY_INTERVAL)
    }

    /// Records that the message leaves at `now`.
    pub fn record_send(&mut self, now: Timestamp) {
        self.send_time = now;
    }

    /// Returns whether the message for the primary of `partition` may have been lost, or its fallback is due.
    pub fn needs_resend(&self, context: &mut Context, partition: PartitionId) -> bool {
        let elapsed = context.now - self.send_time;
        !context.messenger.check_path(partition, self.send_time)
            || elapsed
                >= context.policies.timeouts.get_fallback_interval(self.get_age(self.send_time))
    }

    /// Returns whether the timer has expired, and if so restarts it.
    pub fn poll_due(&mut self, now: Timestamp, retry_interval: Duration) -> bool {
        let is_due = self.is_due(now, retry_interval);
        if is_due {
            self.last_time = now;
        }
        is_due
    }
}
