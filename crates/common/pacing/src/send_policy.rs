//! Decides when the output for a connection is written. Nothing else delays output.
//!
//! Where packets queue in the network, each one delays all others. The policy keeps a connection's
//! output until the waiting that it has caused equals that cost, so a busy connection is written more
//! often than a quiet one, and an idle one at once. The cost follows the queueing delay: that of
//! pings on a server, and that of responses on a client. On a fast or idle network it is zero.

use std::time::Duration;

use stampede_protocol::time::Timestamp;

/// How often the policy follows the measurements.
const UPDATE_INTERVAL: Duration = Duration::from_millis(25);
/// Each update moves the estimate of the delay by one part in this many.
const SMOOTHING_DIVISOR: u32 = 8;
/// The quietest connection waits for this many usual intervals.
const MAX_INTERVAL_COUNT: u32 = 2;
/// This much output fills its packets, and is written at once.
const FULL_WRITE_BYTES: usize = 32 << 10;
/// A sender whose work takes this many times its CPU time shares its core with the processing of
/// packets. Each further multiple counts as [`DELAY_PER_SLOWDOWN`]. Pings do not show that delay,
/// because it lengthens the sender's own turns.
const TOLERATED_SLOWDOWN: f32 = 2.0;
const MAX_SLOWDOWN: f32 = 4.0;
const DELAY_PER_SLOWDOWN: Duration = Duration::from_millis(10);

/// When output waits for a packet to share.
#[derive(Clone, Copy, Debug)]
pub struct SendSettings {
    /// The socket writes per second that a server or a client makes without delaying any.
    pub free_writes_per_s: u32,
    /// The queueing delay of a round trip below which no output waits.
    pub tolerated_delay: Duration,
    /// The usual time between two writes to one connection, as a multiple of the excess delay.
    pub interval_factor: f32,
    /// The longest time for which a frame is kept if a transaction waits for it.
    pub max_hold: Duration,
    /// The longest time for which any other frame is kept.
    pub max_deferral: Duration,
}

impl Default for SendSettings {
    fn default() -> Self {
        Self {
            free_writes_per_s: 1000,
            tolerated_delay: Duration::from_micros(250),
            interval_factor: 1.5,
            max_hold: Duration::from_millis(15),
            max_deferral: Duration::from_millis(25),
        }
    }
}

impl SendSettings {
    /// Returns how long a frame that nobody waits for may wait for a packet to share.
    #[inline]
    pub fn compute_deferral(&self, network_delay: Duration) -> Duration {
        (2 * network_delay).min(self.max_deferral)
    }
}

/// What a sender has measured.
#[derive(Clone, Copy, Debug, Default)]
pub struct SendConditions {
    /// The time that a round trip spends in queues, the sender's own turns included.
    pub queueing_delay: Duration,
    /// The part of the time that the sender spends in turns.
    pub busy_fraction: f32,
    /// The part of the turns in which the sender's thread does not run.
    pub descheduled_fraction: f32,
    /// The number of other threads that share the free writes.
    pub sibling_count: u16,
}

/// How soon the output for one connection is needed.
#[derive(Clone, Copy, Debug)]
pub struct Urgency {
    /// The size of the frames that nobody waits for.
    pub deferred_bytes: usize,
    /// The latest time of the write.
    pub deadline: Timestamp,
}

impl Default for Urgency {
    fn default() -> Self {
        Self { deferred_bytes: 0, deadline: Timestamp::NEVER }
    }
}

impl Urgency {
    /// Of output that is written in this turn, whatever the network's delay.
    pub const IMMEDIATE: Self = Self { deferred_bytes: 0, deadline: Timestamp(0) };

    /// Accounts for further frames with the urgency `added`.
    #[inline]
    pub fn merge_urgency(&mut self, added: Self) {
        self.deferred_bytes += added.deferred_bytes;
        self.deadline = self.deadline.min(added.deadline);
    }
}

/// What a sender has done since the last update.
#[derive(Default)]
struct Period {
    start: Timestamp,
    turn_count: u32,
    write_count: u32,
    written_bytes: usize,
}

/// The send policy of one worker or client.
#[derive(Default)]
pub struct SendPolicy {
    period: Period,
    /// Whether the sender writes more often than its share of the free rate.
    is_active: bool,
    smoothed_delay: Duration,
    network_delay: Duration,
    /// The cost of a packet, as the product of waiting bytes and microseconds.
    packet_cost: u64,
    max_hold: Duration,
}

impl SendPolicy {
    /// Returns the time that a round trip spends in queues, or zero while that is tolerated.
    pub fn get_network_delay(&self) -> Duration {
        self.network_delay
    }

    /// Returns whether the policy needs frequent samples of the delay.
    pub fn is_active(&self) -> bool {
        self.is_active
    }

    /// Counts a turn, and follows `conditions` if an update is due.
    #[inline]
    pub fn record_turn(
        &mut self,
        now: Timestamp,
        settings: &SendSettings,
        conditions: SendConditions,
    ) {
        self.period.turn_count += 1;
        if now >= self.period.start + UPDATE_INTERVAL {
            self.update_cost(now, settings, conditions);
        }
    }

    fn update_cost(&mut self, now: Timestamp, settings: &SendSettings, conditions: SendConditions) {
        let SendSettings { free_writes_per_s, tolerated_delay, interval_factor, max_hold, .. } =
            *settings;
        let SendConditions { queueing_delay, busy_fraction, sibling_count, .. } = conditions;
        let slowdown = 1.0 / (1.0 - conditions.descheduled_fraction).max(1.0 / MAX_SLOWDOWN);
        let period =
            std::mem::replace(&mut self.period, Period { start: now, ..Period::default() });
        let elapsed = now - period.start;
        let writes_per_s =
            period.write_count as f32 * f32::from(sibling_count + 1) / elapsed.as_secs_f32();
        self.is_active = writes_per_s * slowdown > free_writes_per_s as f32;
        // A round trip also takes about three turns, which fewer packets would not shorten.
        let turn_duration = elapsed.mul_f32(busy_fraction) / period.turn_count;
        let delay = if self.is_active {
            let descheduling_delay =
                DELAY_PER_SLOWDOWN.mul_f32((slowdown - TOLERATED_SLOWDOWN).max(0.0));
            queueing_delay.saturating_sub(3 * turn_duration).max(descheduling_delay)
        } else {
            Duration::ZERO
        };
        // A client has no turns while it is idle.
        let weight = (elapsed.div_duration_f32(UPDATE_INTERVAL) as u32).clamp(1, SMOOTHING_DIVISOR);
        self.smoothed_delay = (self.smoothed_delay * (SMOOTHING_DIVISOR - weight) + delay * weight)
            / SMOOTHING_DIVISOR;
        let excess = self.smoothed_delay.saturating_sub(tolerated_delay);
        self.network_delay = if excess.is_zero() { Duration::ZERO } else { self.smoothed_delay };
        let interval = excess.mul_f32(interval_factor).min(max_hold);
        let mean_write_bytes = period.written_bytes / period.write_count.max(1) as usize;
        self.packet_cost = interval.as_micros() as u64 * mean_write_bytes as u64;
        self.max_hold = (interval * MAX_INTERVAL_COUNT).min(max_hold);
    }

    /// Counts a write of `byte_count` bytes.
    #[inline]
    pub fn record_write(&mut self, byte_count: usize) {
        self.period.write_count += 1;
        self.period.written_bytes += byte_count.min(FULL_WRITE_BYTES);
    }

    /// Returns when to write `byte_count` bytes to a connection whose last write was at `written_at`.
    #[inline]
    pub fn compute_due_time(
        &self,
        byte_count: usize,
        urgency: Urgency,
        written_at: Timestamp,
    ) -> Timestamp {
        if byte_count >= FULL_WRITE_BYTES {
            return written_at;
        }
        let awaited_bytes = (byte_count - urgency.deferred_bytes) as u64;
        let hold = self.packet_cost.checked_div(awaited_bytes).map(Duration::from_micros);
        hold.map_or(Timestamp::NEVER, |hold| written_at + hold.min(self.max_hold))
            .min(urgency.deadline)
    }

    /// Returns the time after a write from which a connection counts as idle.
    #[inline]
    pub(crate) fn get_max_hold(&self) -> Duration {
        self.max_hold
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WRITE_BYTES: usize = 1000;

    /// Returns the policy after two seconds of turns that each make one write.
    fn create_policy(turn_us: u64, busy_fraction: f32, ping_delay_us: u64) -> SendPolicy {
        let queueing_delay = Duration::from_micros(ping_delay_us);
        let conditions =
            SendConditions { queueing_delay, busy_fraction, ..SendConditions::default() };
        run_turns(turn_us, conditions)
    }

    fn run_turns(turn_us: u64, conditions: SendConditions) -> SendPolicy {
        let mut policy = SendPolicy::default();
        for now in (turn_us..=2_000_000).step_by(turn_us as usize) {
            policy.record_write(WRITE_BYTES);
            policy.record_turn(Timestamp(now), &SendSettings::default(), conditions);
        }
        policy
    }

    fn compute_hold_us(policy: &SendPolicy, byte_count: usize) -> u64 {
        policy.compute_due_time(byte_count, Urgency::default(), Timestamp(0)).0
    }

    #[test]
    fn nothing_waits_for_a_fast_network_sparse_traffic_or_long_turns() {
        for policy in [
            create_policy(100, 0.1, 200),
            create_policy(5000, 0.0, 9000),
            create_policy(800, 1.0, 2500),
        ] {
            assert_eq!(compute_hold_us(&policy, 1), 0);
            assert_eq!(policy.get_network_delay(), Duration::ZERO);
        }
    }

    #[test]
    fn sender_that_gets_under_half_of_its_core_holds_its_output() {
        let holds_ms = [0.0, 0.45, 0.6, 1.0].map(|descheduled_fraction| {
            let conditions = SendConditions { descheduled_fraction, ..SendConditions::default() };
            compute_hold_us(&run_turns(1500, conditions), WRITE_BYTES) / 1000
        });
        assert_eq!(holds_ms, [0, 0, 7, 15]);
    }

    #[test]
    fn hold_grows_with_the_delay_and_shrinks_with_the_waiting_output() {
        let [slow, slower, stalled] =
            [3000, 5000, 400_000].map(|delay_us| create_policy(100, 0.1, delay_us));
        let hold_us = compute_hold_us(&slow, WRITE_BYTES);
        assert!((1..compute_hold_us(&slower, WRITE_BYTES)).contains(&hold_us), "{hold_us}");
        assert_eq!(compute_hold_us(&slow, 4 * WRITE_BYTES), hold_us / 4);
        assert_eq!(compute_hold_us(&stalled, FULL_WRITE_BYTES), 0);
        assert_eq!(
            u128::from(compute_hold_us(&stalled, 1)),
            SendSettings::default().max_hold.as_micros()
        );
    }
}
