//! Measures the latency of a sample of transactions, stage by stage, and counts all failures.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use stampede_protocol::admin::activity::{Activity, convert_to_ms};
use stampede_protocol::admin::latency::{LatencyHistogram, Stage, TransactionKind};
use stampede_protocol::admin::status::{RowName, SlowTransaction};
use stampede_protocol::error::ErrorCode;
use stampede_protocol::id::PartitionId;
use stampede_protocol::time::Timestamp;

/// A worker samples about this many transactions in each [`SAMPLING_PERIOD`], or all if it has fewer.
const SAMPLES_PER_PERIOD: u64 = 64;
const SAMPLING_PERIOD: Duration = Duration::from_millis(32);
/// A transaction is reported as slow from this latency on.
const SLOW_TRANSACTION_LATENCY: Duration = Duration::from_millis(100);
/// The quantile that [`TransactionMetrics::get_tail_latency`] follows, and its relative step per sample.
const TAIL_QUANTILE: f32 = 0.95;
const TAIL_STEP: f32 = 0.3;
const MIN_TAIL_LATENCY: Duration = Duration::from_micros(100);

struct Sample {
    /// The number of transactions that it stands for.
    weight: u64,
    stage: Stage,
    stage_start: Timestamp,
    stage_times: [Duration; Stage::ALL.len()],
    row: Option<RowName>,
}

impl Sample {
    fn enter_stage(&mut self, stage: Stage, now: Timestamp) {
        self.stage_times[self.stage as usize] += now - self.stage_start;
        self.stage = stage;
        self.stage_start = now;
    }
}

/// Follows one transaction through its stages. It is one word, and does nothing unless it is sampled.
/// Dropping it records nothing.
#[derive(Default)]
pub struct Trace(Option<Box<Sample>>);

impl Trace {
    /// Returns whether the transaction is measured.
    #[inline]
    pub fn is_sampled(&self) -> bool {
        self.0.is_some()
    }

    /// Attributes the time from `now` on to `stage`. A stage may be entered repeatedly.
    #[inline]
    pub fn enter_stage(&mut self, stage: Stage, now: Timestamp) {
        if let Some(sample) = &mut self.0 {
            sample.enter_stage(stage, now);
        }
    }

    /// Names the row to report if the transaction turns out slow, in place of any earlier one.
    #[inline]
    pub fn set_row(&mut self, get_row: impl FnOnce() -> Option<RowName>) {
        if let Some(sample) = &mut self.0 {
            sample.row = get_row();
        }
    }
}

/// The latencies of one kind of transaction.
#[derive(Clone, Debug, Default)]
pub struct KindLatencies {
    /// From the arrival to the response.
    pub total: LatencyHistogram,
    /// Indexed by [`Stage`].
    pub stages: [LatencyHistogram; Stage::ALL.len()],
}

/// What a worker has recorded since its start.
#[derive(Clone, Debug, Default)]
pub struct TransactionTotals {
    /// Indexed by [`TransactionKind`].
    pub latencies: [KindLatencies; TransactionKind::ALL.len()],
    /// The aborted and refused transactions, for each code that has occurred.
    pub failure_counts: Vec<(ErrorCode, u64)>,
}

/// The recorder of one worker.
pub struct TransactionMetrics {
    skip_count: u64,
    /// The weight of the next sample: itself, and the transactions that are skipped before it.
    next_weight: u64,
    /// The mean number of transactions per sample.
    sample_interval: u64,
    period_start: Timestamp,
    period_transaction_count: u64,
    /// Apart from the worker's, so that measuring changes no decision.
    rng: SmallRng,
    totals: TransactionTotals,
    tail_latency: Duration,
    /// Since the last [`Self::take_activity`]. Its failure rates are still counts.
    activity: Activity,
}

impl Default for TransactionMetrics {
    fn default() -> Self {
        Self {
            skip_count: 0,
            next_weight: 1,
            sample_interval: 1,
            period_start: Timestamp::default(),
            period_transaction_count: 0,
            rng: SmallRng::seed_from_u64(0),
            totals: TransactionTotals::default(),
            tail_latency: MIN_TAIL_LATENCY,
            activity: Activity::default(),
        }
    }
}

impl TransactionMetrics {
    /// Begins the trace of a request that has waited for `queue_delay`, in [`Stage::Admission`].
    #[inline]
    pub fn start_trace(&mut self, now: Timestamp, queue_delay: Duration) -> Trace {
        if self.skip_count == 0 {
            return self.start_sample(now, queue_delay);
        }
        self.skip_count -= 1;
        Trace(None)
    }

    #[cold]
    fn start_sample(&mut self, now: Timestamp, queue_delay: Duration) -> Trace {
        let weight = self.next_weight;
        self.period_transaction_count += weight;
        let elapsed = now - self.period_start;
        if elapsed >= SAMPLING_PERIOD {
            let expected_count =
                elapsed.div_duration_f32(SAMPLING_PERIOD) as u64 * SAMPLES_PER_PERIOD;
            let transaction_count = std::mem::take(&mut self.period_transaction_count);
            self.sample_interval = transaction_count.div_ceil(expected_count);
            self.period_start = now;
        }
        self.next_weight = self.rng.random_range(1..2 * self.sample_interval);
        self.skip_count = self.next_weight - 1;
        let mut stage_times = [Duration::ZERO; Stage::ALL.len()];
        stage_times[Stage::Admission as usize] = queue_delay;
        let stage = Stage::Admission;
        Trace(Some(Box::new(Sample { weight, stage, stage_start: now, stage_times, row: None })))
    }

    /// Ends `trace` as the response leaves `partition`, whether the transaction committed or not.
    #[inline]
    pub fn finish_trace(
        &mut self,
        trace: Trace,
        kind: TransactionKind,
        partition: PartitionId,
        now: Timestamp,
    ) {
        if let Some(mut sample) = trace.0 {
            sample.enter_stage(sample.stage, now);
            self.record_sample(*sample, kind, partition);
        }
    }

    #[cold]
    fn record_sample(&mut self, sample: Sample, kind: TransactionKind, partition: PartitionId) {
        let Sample { weight, stage_times, row, .. } = sample;
        let latency: Duration = stage_times.iter().sum();
        let is_in_tail = latency - stage_times[Stage::LockWait as usize] > self.tail_latency;
        let step = TAIL_STEP * if is_in_tail { TAIL_QUANTILE } else { TAIL_QUANTILE - 1.0 };
        self.tail_latency = self.tail_latency.mul_f32(1.0 + step).max(MIN_TAIL_LATENCY);
        let latencies = &mut self.totals.latencies[kind as usize];
        latencies.total.record_duration(latency, weight);
        self.activity.latencies[kind as usize].record_duration(latency, weight);
        for (index, time) in stage_times.into_iter().enumerate() {
            latencies.stages[index].record_duration(time, weight);
            self.activity.stage_times[index] += time * weight as u32;
        }
        if latency >= SLOW_TRANSACTION_LATENCY
            && let Some((stage, time)) =
                Stage::ALL.into_iter().zip(stage_times).max_by_key(|&(_, time)| time)
        {
            let (duration_ms, stage_ms) = (convert_to_ms(latency), convert_to_ms(time));
            let slow = SlowTransaction { kind, partition, duration_ms, stage, stage_ms, row };
            self.activity.add_slow_transactions(&[slow]);
        }
    }

    /// Counts a transaction that was aborted or refused with `code`.
    pub fn record_failure(&mut self, code: ErrorCode) {
        match self.totals.failure_counts.iter_mut().find(|(other, _)| *other == code) {
            Some((_, count)) => *count += 1,
            None => self.totals.failure_counts.push((code, 1)),
        }
        self.activity.add_failure_rate(code, 1.0);
    }

    /// Estimates a high quantile of the latest latencies, without the time in [`Stage::LockWait`].
    #[inline]
    pub fn get_tail_latency(&self) -> Duration {
        self.tail_latency
    }

    /// Returns what has been recorded since the start.
    pub fn get_totals(&self) -> &TransactionTotals {
        &self.totals
    }

    /// Returns what has been recorded in the time `elapsed` since the last call.
    pub fn take_activity(&mut self, elapsed: Duration) -> Activity {
        let mut activity = std::mem::take(&mut self.activity);
        activity.failure_rates.iter_mut().for_each(|(_, rate)| *rate /= elapsed.as_secs_f32());
        activity
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slow_transaction_names_its_longest_stage() {
        let mut metrics = TransactionMetrics::default();
        let mut trace = metrics.start_trace(Timestamp(0), Duration::from_millis(5));
        for (stage, time_ms) in [(Stage::LockWait, 0), (Stage::Votes, 40), (Stage::LockWait, 90)] {
            trace.enter_stage(stage, Timestamp(time_ms * 1000));
        }
        metrics.finish_trace(trace, TransactionKind::Write, PartitionId(3), Timestamp(120_000));
        let slow = &metrics.take_activity(Duration::from_secs(1)).slow_transactions[0];
        assert_eq!((slow.duration_ms, slow.stage, slow.stage_ms), (125.0, Stage::LockWait, 70.0));
    }

    #[test]
    fn few_samples_estimate_the_counts_of_a_periodic_mix() {
        let (mut metrics, mut sample_count) = (TransactionMetrics::default(), 0);
        for (time_us, kind) in (0..1_000_000).step_by(2).zip(TransactionKind::ALL.iter().cycle()) {
            let trace = metrics.start_trace(Timestamp(time_us), Duration::ZERO);
            sample_count += u32::from(trace.is_sampled() && time_us >= 500_000);
            metrics.finish_trace(trace, *kind, PartitionId(0), Timestamp(time_us));
        }
        assert!((800..1200).contains(&sample_count), "{sample_count}");
        for latencies in &metrics.get_totals().latencies {
            let count = latencies.total.count_durations();
            assert!((80_000..120_000).contains(&count), "{count}");
        }
    }
}
