//! When a primary starts a round: on demand, for deferred work, as a retransmission or as a keepalive.

use std::time::Duration;

use stampede_base::Turn;
use stampede_protocol::time::Timestamp;

use crate::election::TIMER_PERIOD;

/// How long writes and outputs that are not urgent wait for a round to share.
const DEFERRED_ROUND_DELAY: Duration = Duration::from_millis(10);

/// Of the rounds that follow their predecessor within this time, only every so many are sampled.
const FREQUENT_ROUND_INTERVAL: Duration = Duration::from_millis(25);
const ROUNDS_PER_SAMPLE: u64 = 8;

/// A worker that is less busy than this sends all of its keepalives in one turn.
const MAX_IDLE_BUSY_FRACTION: f32 = 0.1;

/// The rounds and the timers of one primary.
pub struct RoundSchedule {
    /// The last round that was started.
    round: u64,
    last_round_time: Timestamp,
    /// Whether to start a round in this turn.
    is_round_due: bool,
    is_round_sampled: bool,
    /// When to start a round for the writes and outputs that are not urgent.
    deferred_deadline: Timestamp,
    /// When to check the quorum, and to repeat a round or send a keepalive.
    check_deadline: Timestamp,
    /// The value of `check_deadline` if no round is unacknowledged by then.
    keepalive_deadline: Timestamp,
}

impl RoundSchedule {
    pub fn new(turn: &Turn) -> Self {
        Self {
            round: 0,
            last_round_time: Timestamp::default(),
            is_round_due: false,
            is_round_sampled: true,
            deferred_deadline: Timestamp::NEVER,
            check_deadline: turn.now + turn.settings.retransmit_interval,
            keepalive_deadline: Timestamp::default(),
        }
    }

    /// Returns the last round that was started.
    #[inline]
    pub fn get_round(&self) -> u64 {
        self.round
    }

    #[inline]
    pub fn get_last_round_time(&self) -> Timestamp {
        self.last_round_time
    }

    #[inline]
    pub fn get_check_deadline(&self) -> Timestamp {
        self.check_deadline
    }

    #[inline]
    pub fn get_deadline(&self) -> Timestamp {
        self.check_deadline.min(self.deferred_deadline)
    }

    /// Returns whether the last round is to record the progress of the slower follower too. If it does
    /// not, a later round soon will, or else a retransmission.
    #[inline]
    pub fn is_round_sampled(&self) -> bool {
        self.is_round_sampled
    }

    /// Makes this turn start a round.
    #[inline]
    pub fn request_round(&mut self) {
        self.is_round_due = true;
    }

    /// Makes the primary's check due at `now`.
    pub fn request_check(&mut self, now: Timestamp) {
        self.check_deadline = now;
    }

    /// Starts a round if one is due, and returns whether it did. Otherwise schedules one if
    /// `has_deferred_work`.
    #[inline]
    pub fn poll_round(&mut self, has_deferred_work: bool, turn: &Turn) -> bool {
        let now = turn.now;
        let is_due = self.is_round_due || has_deferred_work && now >= self.deferred_deadline;
        if is_due {
            self.is_round_due = false;
            self.deferred_deadline = Timestamp::NEVER;
            self.round += 1;
            self.is_round_sampled = self.round.is_multiple_of(ROUNDS_PER_SAMPLE)
                | (now > self.last_round_time + FREQUENT_ROUND_INTERVAL);
            self.last_round_time = now;
            let retransmit_time = now + turn.settings.retransmit_interval;
            if retransmit_time < self.check_deadline {
                self.check_deadline = retransmit_time.round_up(TIMER_PERIOD);
            }
        } else if has_deferred_work && self.deferred_deadline == Timestamp::NEVER {
            self.deferred_deadline = (now + DEFERRED_ROUND_DELAY).round_up(DEFERRED_ROUND_DELAY);
        }
        is_due
    }

    /// Requests a keepalive if `is_settled`, and else a retransmission, once its interval has passed.
    pub fn handle_timeout(&mut self, is_settled: bool, turn: &Turn) {
        let settings = &turn.settings;
        let interval =
            if is_settled { settings.keepalive_interval } else { settings.retransmit_interval };
        // The keepalives and pings of an idle worker share packets. In a busy one they would make a long turn.
        let is_idle = turn.load.busy_fraction < MAX_IDLE_BUSY_FRACTION;
        let compute_due_time = |round_time: Timestamp, interval| {
            if is_idle && interval == settings.keepalive_interval {
                settings.compute_keepalive_time(round_time)
            } else {
                round_time + interval
            }
        };
        if turn.now >= compute_due_time(self.last_round_time, interval) {
            self.is_round_due = true;
            self.last_round_time = turn.now;
        }
        let get_deadline =
            |interval| compute_due_time(self.last_round_time, interval).round_up(TIMER_PERIOD);
        self.check_deadline = get_deadline(interval);
        self.keepalive_deadline = get_deadline(settings.keepalive_interval);
    }

    /// Cancels the retransmission, because every follower has acknowledged the last round.
    #[inline]
    pub fn cancel_retransmission(&mut self, now: Timestamp) {
        if self.check_deadline > now {
            self.check_deadline = self.check_deadline.max(self.keepalive_deadline);
        }
    }
}
