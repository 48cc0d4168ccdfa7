//! Decides when the output for a connection is written. Nothing else delays output.
//!
//! Where packets queue in the network, each one delays all others. The policy keeps a connection's
//! output until the waiting that it has caused equals that cost, so a busy connection is written more
//! often than a quiet one, and an idle one at once. The cost follows the queueing delay: that of
//! pings on a server, and that of responses on a client. On a fast or idle network it is zero.
//!
//! Where the worker's own CPU time limits the packets, its responses [coalesce](crate::coalescing) instead.

use std::time::Duration;

use stampede_protocol::time::Timestamp;

use crate::coalescing::ResponseCoalescer;
use crate::load::compute_sample_weight;
use crate::thresholds::load::{SMOOTHING_DIVISOR, UPDATE_INTERVAL};
use crate::thresholds::send::{
    FREE_DELAY, FREE_WRITES_PER_S, INTERVAL_FACTOR, MAX_DEFERRAL, MAX_HOLD,
};
use crate::{LoadState, SendQueues};

/// The quietest connection waits for this many usual intervals.
const MAX_INTERVAL_COUNT: u32 = 2;
/// This much output fills its packets, and is written at once.
const FULL_WRITE_BYTES: usize = 32 << 10;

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
            free_writes_per_s: FREE_WRITES_PER_S,
            tolerated_delay: FREE_DELAY,
            interval_factor: INTERVAL_FACTOR,
            max_hold: MAX_HOLD,
            max_deferral: MAX_DEFERRAL,
        }
    }
}

impl SendSettings {
    /// Returns how long a frame that nobody waits for may wait for a packet to share.
    #[inline]
    pub fn compute_deferral(&self, load: &LoadState) -> Duration {
        (2 * load.network_delay.max(load.cpu_delay)).min(self.max_deferral)
    }
}

/// What a sender has measured.
#[derive(Clone, Copy, Debug, Default)]
pub struct SendConditions {
    /// The smoothed time that a round trip spends in queues which fewer packets would shorten.
    pub queueing_delay: Duration,
    /// Whether the sender has no CPU time to spare.
    pub is_busy: bool,
    /// Whether it waits for its core, which processes the packets too.
    pub is_core_contended: bool,
    /// The number of other threads that share the free writes.
    pub sibling_count: u16,
}

impl SendConditions {
    /// Returns the conditions of a worker with `load`, beside `sibling_count` others.
    #[inline]
    pub fn from_load(load: &LoadState, sibling_count: u16) -> Self {
        let queueing_delay = load.network_delay.max(load.cpu_delay);
        Self {
            queueing_delay,
            is_busy: load.is_busy(),
            is_core_contended: !load.cpu_delay.is_zero(),
            sibling_count,
        }
    }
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
    write_count: u32,
    written_bytes: usize,
}

/// The send policy of one worker or client.
#[derive(Default)]
pub struct SendPolicy {
    period: Period,
    /// Whether the sender writes more often than its share of the free rate.
    is_active: bool,
    /// The exponential average of `is_active`. The policy so settles where its holds bring the rate to the free one.
    active_fraction: f32,
    coalescer: ResponseCoalescer,
    /// The cost of a packet, as the product of waiting bytes and microseconds.
    packet_cost: u64,
    max_hold: Duration,
}

impl SendPolicy {
    /// Returns whether the responses to new requests may wait for another one on their connection.
    pub fn is_coalescing(&self) -> bool {
        self.coalescer.is_active()
    }

    /// Records one read of a client connection, which has yielded the whole `frames`.
    #[inline]
    pub fn record_read(&mut self, connection_id: u32, frames: &[u8], arrival_time: Timestamp) {
        self.coalescer.record_read(connection_id, frames, arrival_time);
    }

    /// Like [`SendQueues::write_due_output`], for the `queues` of a server's client connections.
    pub fn write_due_responses(
        &mut self,
        queues: &mut SendQueues<u32>,
        now: Timestamp,
        write: impl FnMut(u32, &mut Vec<u8>),
    ) -> Timestamp {
        self.coalescer.defer_responses(queues.iterate_nonempty(), now);
        queues.write_due_output(self, now, write)
    }

    /// Returns whether the policy needs frequent samples of the delay.
    pub fn is_active(&self) -> bool {
        self.is_active
    }

    /// Ends a turn, and follows `conditions` if an update is due.
    #[inline]
    pub fn record_turn(
        &mut self,
        now: Timestamp,
        settings: &SendSettings,
        conditions: SendConditions,
    ) {
        self.coalescer.finish_turn(conditions.is_busy);
        if now >= self.period.start + UPDATE_INTERVAL {
            self.update_cost(now, settings, conditions);
        }
    }

    fn update_cost(&mut self, now: Timestamp, settings: &SendSettings, conditions: SendConditions) {
        let SendSettings { free_writes_per_s, tolerated_delay, interval_factor, max_hold, .. } =
            *settings;
        let SendConditions { queueing_delay, sibling_count, .. } = conditions;
        let period =
            std::mem::replace(&mut self.period, Period { start: now, ..Period::default() });
        let elapsed = now - period.start;
        let writes_per_s =
            period.write_count as f32 * f32::from(sibling_count + 1) / elapsed.as_secs_f32();
        // A sender that waits for its core cannot reach the free rate.
        self.is_active = writes_per_s > free_writes_per_s as f32 || conditions.is_core_contended;
        let weight = compute_sample_weight(elapsed) as f32 / SMOOTHING_DIVISOR as f32;
        self.active_fraction += weight * (f32::from(self.is_active) - self.active_fraction);
        let excess = queueing_delay.mul_f32(self.active_fraction).saturating_sub(tolerated_delay);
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

    /// Returns the longest time for which output currently waits after a write, if a transaction needs it.
    #[inline]
    pub fn get_max_hold(&self) -> Duration {
        self.max_hold
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{LoadEstimator, LoadSample};

    const WRITE_BYTES: usize = 1000;

    /// Returns the policy after two seconds of turns that each make one write.
    fn create_policy(turn_us: u64, busy_fraction: f32, ping_delay_us: u64) -> SendPolicy {
        run_turns(turn_us, LoadSample { busy_fraction, ..LoadSample::default() }, ping_delay_us)
    }

    fn run_turns(turn_us: u64, sample: LoadSample, ping_delay_us: u64) -> SendPolicy {
        let (mut policy, mut estimator) = (SendPolicy::default(), LoadEstimator::default());
        for now in (turn_us..=2_000_000).step_by(turn_us as usize) {
            policy.record_write(WRITE_BYTES);
            let idle_time = Duration::from_micros(now).mul_f32(1.0 - sample.busy_fraction);
            let (sample, ping_delay) =
                (LoadSample { idle_time, ..sample }, Duration::from_micros(ping_delay_us));
            let load = estimator.begin_turn(Timestamp(now), sample, Duration::ZERO, ping_delay);
            policy.record_turn(
                Timestamp(now),
                &SendSettings::default(),
                SendConditions::from_load(&load, 0),
            );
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
        }
    }

    #[test]
    fn sender_that_gets_under_half_of_its_core_holds_its_output() {
        let holds_ms = [0.0, 0.45, 0.6, 1.0].map(|descheduled_fraction| {
            let sample = LoadSample { descheduled_fraction, ..LoadSample::default() };
            compute_hold_us(&run_turns(1500, sample, 0), WRITE_BYTES) / 1000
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
