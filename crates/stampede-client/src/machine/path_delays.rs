//! Tells the queues in front of a server from those inside it, which its admission control bounds.
//!
//! A server answers a ping as soon as it reads it, so a pong is late only for the former.

use std::time::Duration;

use stampede_protocol::time::Timestamp;

/// A faster response needs no ping to explain it.
const SLOW_RESPONSE_US: u64 = 50_000;
/// A client sends at most one ping for this many commits, so pings do not grow with an overload.
const COMMITS_PER_PING: u32 = 16;
const MIN_PING_INTERVAL: Duration = Duration::from_millis(50);
/// After this time, the mean of all links replaces a link's own round trip.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(1);
/// The round trips of a transaction on one partition.
const ROUND_TRIP_COUNT: u64 = 2;

#[derive(Clone, Copy, Default)]
struct Ping {
    sent_at: Timestamp,
    is_outstanding: bool,
    /// Of the last ping that was answered.
    round_trip_us: u64,
}

/// The round trips of the pings that follow slow responses.
#[derive(Default)]
pub(super) struct PathDelays {
    /// The last ping of each link.
    pings: Vec<Ping>,
    mean_round_trip_us: u64,
    /// The commits since the last ping on any link.
    commit_count: u32,
}

impl PathDelays {
    /// Starts over for a new link, or for a new connection of a link.
    pub fn reset_link(&mut self, index: usize) {
        self.pings.resize(self.pings.len().max(index + 1), Ping::default());
        self.pings[index] = Ping::default();
    }

    /// Counts a commit that took `response_us`. Returns whether the caller must ping its link.
    #[inline]
    pub fn try_start_ping(&mut self, index: usize, response_us: u64, now: Timestamp) -> bool {
        self.commit_count = self.commit_count.saturating_add(1);
        if response_us < SLOW_RESPONSE_US || self.commit_count < COMMITS_PER_PING {
            return false;
        }
        let ping = &mut self.pings[index];
        let is_due = !ping.is_outstanding && now >= ping.sent_at + MIN_PING_INTERVAL;
        if is_due {
            (ping.sent_at, ping.is_outstanding, self.commit_count) = (now, true, 0);
        }
        is_due
    }

    pub fn record_pong(&mut self, index: usize, now: Timestamp) {
        let ping = &mut self.pings[index];
        if std::mem::take(&mut ping.is_outstanding) {
            ping.round_trip_us = now.count_us_since(ping.sent_at);
            self.mean_round_trip_us = (3 * self.mean_round_trip_us + ping.round_trip_us) / 4;
        }
    }

    /// Returns the part of `response_us` that queues outside the servers may explain.
    #[inline]
    pub fn compute_delay_us(&self, index: usize, response_us: u64, now: Timestamp) -> u64 {
        if response_us < SLOW_RESPONSE_US {
            return response_us;
        }
        let ping = &self.pings[index];
        let round_trip_us = if ping.is_outstanding {
            ping.round_trip_us.max(now.count_us_since(ping.sent_at))
        } else if now < ping.sent_at + SAMPLE_LIFETIME {
            ping.round_trip_us
        } else {
            self.mean_round_trip_us
        };
        response_us.min(ROUND_TRIP_COUNT * round_trip_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RESPONSE_US: u64 = 400_000;

    #[test]
    fn slow_response_counts_only_as_far_as_a_ping_is_late_too() {
        let (mut delays, now) = (PathDelays::default(), Timestamp(5_000_000));
        let delays_us = [(0, 1000), (1, 200_000)].map(|(index, round_trip_us)| {
            delays.reset_link(index);
            let pings = (0..100).filter(|_| delays.try_start_ping(index, RESPONSE_US, now));
            assert_eq!(pings.count(), 1);
            delays.record_pong(index, Timestamp(now.0 + round_trip_us));
            delays.compute_delay_us(index, RESPONSE_US, Timestamp(now.0 + RESPONSE_US))
        });
        assert_eq!(delays_us, [3000, RESPONSE_US]);
    }
}
