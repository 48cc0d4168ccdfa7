//! Limits the requests that a client has on their way to one server.
//!
//! A server refuses the excess that queues in its own process. It cannot see what queues in the network,
//! or in front of a machine that does not run. So the limit follows the answers:
//!
//! | Event | Effect on the limit |
//! |---|---|
//! | An answer | Rises by [`ANSWER_WEIGHT`] times the cost of the request, up to [`MAX_HEADROOM_FACTOR`] times what is in flight |
//! | A late or missing answer while the network is congested | Falls by [`LATE_ANSWER_WEIGHT`] times that cost |
//! | Those answers have lowered it to [`MIN_LIMIT`] | For [`RECOVERY_PERIOD`], it rises more slowly |
//! | A refusal as `overloaded` | Halves, at most once in [`MIN_HALVING_INTERVAL`] |
//! | Time passes | Decays toward [`MIN_LIMIT`], so it stays below what the server answers in half a second |
//!
//! Requests that wait inside the server, for a lock or a disk, must not delay the others. A client at its limit
//! therefore pings the server. A prompt pong shows that the earlier requests have left the network, so they stop
//! counting. Until the next answer they also add to the limit, which so doubles while the server holds all of them.
//!
//! Late pongs lower no limit. If one link has only those for [`MIN_CONGESTION_TIME`], the network counts as
//! congested, and no pong releases requests. That holds for all servers, because a transaction also loads the links
//! of its participants.
//!
//! All times are on the client's [`RunningClock`]. See `journal/decisions/one-client-limit.md`.

use std::time::Duration;

use stampede_pacing::thresholds::client::{
    ANSWER_WEIGHT, BACKLOG_TURN_INTERVAL, BYTES_PER_COST, LATE_ANSWER_WEIGHT, LIMIT_DECAY_TIME,
    MAX_HEADROOM_FACTOR, MAX_PROMPT_DELAY, MAX_RESPONSE_TIME, MIN_CONGESTION_TIME,
    MIN_HALVING_INTERVAL, MIN_LIMIT, RECOVERY_DIVISOR, RECOVERY_PERIOD,
};
use stampede_protocol::time::Timestamp;

const DECAY_INTERVAL: Duration = Duration::from_millis(10);

/// The time for which the client has run. It omits the pauses of the client's thread, in which answers
/// wait unread, so that those lower no limit.
#[derive(Default)]
pub(super) struct RunningClock {
    last_turn_time: Timestamp,
    running_time: Duration,
}

impl RunningClock {
    /// Records a turn at `now`, and returns the running time.
    #[inline]
    pub fn advance_to(&mut self, now: Timestamp) -> Duration {
        if now > self.last_turn_time {
            let gap = now - std::mem::replace(&mut self.last_turn_time, now);
            self.running_time += gap.min(2 * BACKLOG_TURN_INTERVAL);
        }
        self.running_time
    }
}

/// What one sent request counts in a [`RequestLimit`]. The default counts nothing.
#[derive(Clone, Copy, Default)]
pub(super) struct Charge {
    cost: u32,
    /// The number of the first ping that follows the request.
    ping_number: u32,
    /// On the running clock.
    sent_at: Duration,
}

/// Why a sent request is no longer in flight.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ReleaseCause {
    Answered,
    /// The answer is the error `overloaded`.
    Refused,
    /// The client has stopped waiting for the answer.
    Withdrawn,
}

/// The limit of one link.
#[derive(Default)]
pub(super) struct RequestLimit {
    /// The limit minus [`MIN_LIMIT`].
    credit: f32,
    /// The cost that prompt pongs have released since the last request ended.
    released_cost: u32,
    decayed_at: Duration,
    next_halving_time: Duration,
    /// Late answers have taken all credit. Until this time it rises slowly, or it would soon flood the network again.
    recovery_end: Duration,
    /// The cost of the requests that have neither an answer nor a later prompt pong.
    in_flight_cost: u32,
    /// The part of `in_flight_cost` that was sent after the last ping.
    cost_after_ping: u32,
    /// `in_flight_cost` after the last request was sent. Answers that arrive together all compare the limit with it.
    cost_at_last_send: u32,
    next_ping_number: u32,
    /// Requests with a lower [`Charge::ping_number`] are no longer in `in_flight_cost`.
    first_unconfirmed_number: u32,
    ping_sent_at: Option<Duration>,
    /// The shortest round trip of a ping on this connection.
    min_round_trip: Option<Duration>,
    /// The sum of the round trips since the last prompt pong.
    late_pong_time: Duration,
}

impl RequestLimit {
    /// Returns whether another request may be sent at `running_time`.
    #[inline]
    pub fn has_capacity(&mut self, running_time: Duration) -> bool {
        if running_time >= self.decayed_at + DECAY_INTERVAL {
            let elapsed = running_time - std::mem::replace(&mut self.decayed_at, running_time);
            self.credit *= (-elapsed.div_duration_f32(LIMIT_DECAY_TIME)).exp();
        }
        self.in_flight_cost < MIN_LIMIT + self.credit as u32 + self.released_cost
    }

    /// Counts a request of `byte_count` bytes, until [`Self::release_charge`].
    #[inline]
    pub fn charge_request(&mut self, byte_count: usize, running_time: Duration) -> Charge {
        let cost = 1 + (byte_count / BYTES_PER_COST) as u32;
        self.in_flight_cost += cost;
        self.cost_after_ping += cost;
        self.cost_at_last_send = self.in_flight_cost;
        Charge { cost, ping_number: self.next_ping_number, sent_at: running_time }
    }

    /// Ends `charge`. The network `is_congested` if the pongs of any server have recently shown that.
    #[inline]
    pub fn release_charge(
        &mut self,
        charge: Charge,
        cause: ReleaseCause,
        is_congested: bool,
        running_time: Duration,
    ) {
        let Charge { cost, ping_number, sent_at } = charge;
        if cost == 0 {
            return;
        }
        self.released_cost = 0;
        if ping_number >= self.first_unconfirmed_number {
            self.in_flight_cost -= cost;
            self.cost_after_ping -= if ping_number == self.next_ping_number { cost } else { 0 };
        }
        if cause == ReleaseCause::Refused && running_time >= self.next_halving_time {
            self.credit /= 2.0;
            self.next_halving_time = running_time + MIN_HALVING_INTERVAL;
        }
        if is_congested && running_time >= sent_at + MAX_RESPONSE_TIME {
            self.credit = (self.credit - (LATE_ANSWER_WEIGHT * cost) as f32).max(0.0);
            if self.credit == 0.0 {
                self.recovery_end = running_time + RECOVERY_PERIOD;
            }
        } else if cause == ReleaseCause::Answered
            && (self.credit as u32) < MAX_HEADROOM_FACTOR * self.cost_at_last_send
        {
            let divisor = if running_time < self.recovery_end { RECOVERY_DIVISOR } else { 1.0 };
            self.credit += (ANSWER_WEIGHT * cost) as f32 / divisor;
        }
    }

    /// Records a ping that the link's next pong will answer.
    pub fn record_ping(&mut self, running_time: Duration) {
        self.ping_sent_at = Some(running_time);
        self.next_ping_number = self.next_ping_number.saturating_add(1);
        self.cost_after_ping = 0;
    }

    /// Forgets the pings of a connection that has closed.
    pub fn clear_ping(&mut self) {
        (self.ping_sent_at, self.min_round_trip) = (None, None);
    }

    /// Returns whether the link's pongs have been late for so long that the network holds a standing queue.
    pub fn record_pong(&mut self, is_congested: bool, running_time: Duration) -> bool {
        let Some(sent_at) = self.ping_sent_at.take() else { return false };
        let round_trip = running_time - sent_at;
        let min_round_trip =
            self.min_round_trip.map_or(round_trip, |minimum| minimum.min(round_trip));
        self.min_round_trip = Some(min_round_trip);
        let is_late = round_trip > min_round_trip + MAX_PROMPT_DELAY;
        self.late_pong_time =
            if is_late { self.late_pong_time + round_trip } else { Duration::ZERO };
        if !is_late && !is_congested {
            self.released_cost += self.in_flight_cost - self.cost_after_ping;
            self.in_flight_cost = self.cost_after_ping;
            self.first_unconfirmed_number = self.next_ping_number;
        }
        self.late_pong_time >= MIN_CONGESTION_TIME
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// A server behind a network.
    #[derive(Clone, Copy, Default)]
    struct Path {
        round_trip_us: u64,
        /// The time for which each request occupies the network.
        transfer_time_us: u64,
    }

    /// The last five of ten seconds.
    #[derive(Debug, Default)]
    struct Measurement {
        answer_count: u64,
        max_response_time_us: u64,
        max_backlog_length: u64,
    }

    /// Offers `rate` requests a second to `path`, from a client that runs while `is_running`.
    fn offer_load(rate: u64, path: Path, is_running: impl Fn(u64) -> bool) -> Measurement {
        let (mut limit, mut clock) = (RequestLimit::default(), RunningClock::default());
        let (mut in_flight, mut measurement) = (VecDeque::new(), Measurement::default());
        let (mut sent_count, mut busy_until_us) = (0, 0);
        for now_us in (0..10_000_000).step_by(1000).filter(|&now_us| is_running(now_us)) {
            if now_us < 5_000_000 {
                measurement = Measurement::default();
            }
            let running_time = clock.advance_to(Timestamp(now_us));
            while let Some((sent_at_us, _, charge)) =
                in_flight.pop_front_if(|&mut (_, answered_at_us, _)| answered_at_us <= now_us)
            {
                limit.release_charge(charge, ReleaseCause::Answered, true, running_time);
                measurement.answer_count += 1;
                measurement.max_response_time_us =
                    measurement.max_response_time_us.max(now_us - sent_at_us);
            }
            let arrival_count = rate * now_us / 1_000_000;
            while sent_count < arrival_count && limit.has_capacity(running_time) {
                sent_count += 1;
                busy_until_us = now_us.max(busy_until_us) + path.transfer_time_us;
                let answered_at_us = busy_until_us + path.round_trip_us;
                in_flight.push_back((
                    now_us,
                    answered_at_us,
                    limit.charge_request(300, running_time),
                ));
            }
            measurement.max_backlog_length =
                measurement.max_backlog_length.max(arrival_count - sent_count);
        }
        measurement
    }

    #[test]
    fn no_request_waits_on_a_path_that_is_shorter_than_the_max_response_time() {
        for rate in [300, 3000, 25_000] {
            for round_trip_us in [1000, 30_000, 200_000] {
                let measurement =
                    offer_load(rate, Path { round_trip_us, ..Path::default() }, |_| true);
                assert_eq!(measurement.max_backlog_length, 0, "{rate}/s at {round_trip_us} us");
            }
        }
    }

    #[test]
    fn no_request_waits_in_a_client_that_is_descheduled() {
        let path = Path { round_trip_us: 80_000, ..Path::default() };
        for pause_us in [30_000, 100_000, 300_000] {
            let measurement =
                offer_load(3000, path, |now_us| now_us % (pause_us + 60_000) < 60_000);
            assert_eq!(measurement.max_backlog_length, 0, "pauses of {pause_us} us");
        }
    }

    #[test]
    fn overloaded_network_stays_busy_with_a_bounded_queue() {
        let path = Path { round_trip_us: 2000, transfer_time_us: 300 };
        let measurement = offer_load(30_000, path, |_| true);
        assert!(measurement.answer_count >= 4_900_000 / 300, "{measurement:?}");
        assert!(measurement.max_response_time_us < 550_000, "{measurement:?}");
    }

    #[test]
    fn only_a_prompt_pong_releases_the_requests_before_its_ping() {
        let mut limit = RequestLimit::default();
        limit.record_ping(Duration::ZERO);
        limit.record_pong(false, Duration::ZERO);
        let charge = limit.charge_request(MIN_LIMIT as usize * BYTES_PER_COST, Duration::ZERO);
        limit.record_ping(Duration::ZERO);
        limit.record_pong(false, 2 * MAX_PROMPT_DELAY);
        assert!(!limit.has_capacity(2 * MAX_PROMPT_DELAY));

        limit.record_ping(2 * MAX_PROMPT_DELAY);
        let later_charge = limit.charge_request(0, 2 * MAX_PROMPT_DELAY);
        limit.record_pong(false, 3 * MAX_PROMPT_DELAY);
        assert_eq!(limit.in_flight_cost, 1);
        [charge, later_charge].into_iter().for_each(|charge| {
            limit.release_charge(charge, ReleaseCause::Withdrawn, true, MAX_RESPONSE_TIME)
        });
        assert_eq!((limit.in_flight_cost, limit.cost_after_ping), (0, 0));
    }
}
