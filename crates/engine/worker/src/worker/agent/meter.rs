//! Measures the load of one worker and of its partitions.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use stampede_base::Turn;
use stampede_placement::{is_hot, is_slow_under_load};
use stampede_protocol::admin::activity::Activity;
use stampede_protocol::admin::spread::WorkerAssignment;
use stampede_protocol::control::{PartitionLoad, WorkerLoad, WorkerReport};
use stampede_protocol::feed::FeedBacklog;
use stampede_protocol::id::{LogIndex, PartitionId};
use stampede_protocol::mutation::Space;
use stampede_protocol::time::Timestamp;
use stampede_protocol::wall_clock::ClockErrors;

use super::AgentContext;
use super::commands::CommandLog;
use super::reporter::REPORT_PERIOD;
use super::saturation::{MIN_WINDOW, Reading, SaturationDetector};
use super::stalls::StallMeter;
use crate::worker::lifecycle::isolation::probe_sampled_peers;
use crate::worker::{Partition, PartitionTable};

/// The cost of applying one entry on a follower, relative to one request on a primary.
const FOLLOWER_ENTRY_COST: f32 = 0.3;
/// The largest number of in-doubt rows in one worker's report.
const MAX_IN_DOUBT_ROW_COUNT: usize = 20;
/// A partition returns to its assigned or default worker once it has not been hot for this long.
const COLD_DURATION: Duration = Duration::from_secs(30);
/// The time between two early reports of an overloaded worker.
const ALERT_INTERVAL: Duration = Duration::from_millis(100);

/// The counters of one partition at its last sample. It moves between workers with the partition.
#[derive(Default)]
pub(crate) struct PartitionMeter {
    sampled_at: Timestamp,
    request_count: u64,
    /// The applied index, if the replica had a copy.
    applied_index: Option<LogIndex>,
    was_primary: bool,
    request_rate: f32,
    /// The `Schedule` requests since the sample.
    pub schedule_count: u64,
    /// The part of `request_rate` that is `Schedule` requests.
    schedule_rate: f32,
    entry_rate: f32,
    last_hot_at: Timestamp,
}

/// Starts a new window if `partition` has become the primary, so that its time as a follower does not
/// dilute its rate.
pub(super) fn restart_meter_of_new_primary(partition: &mut Partition, now: Timestamp) {
    let Partition { meter, replica, request_count, .. } = partition;
    if !std::mem::replace(&mut meter.was_primary, replica.is_primary()) && meter.was_primary {
        (meter.sampled_at, meter.request_count, meter.applied_index) =
            (now, *request_count, Some(replica.get_applied_index()));
    }
}

/// Updates the rates of `partition`, unless its last sample is too recent.
fn sample_partition(partition: &mut Partition, work_rate: f32, now: Timestamp) {
    let Partition { meter, replica, request_count, .. } = partition;
    let window = now - meter.sampled_at;
    if window < MIN_WINDOW {
        return;
    }
    let applied_index = replica.has_copy().then(|| replica.get_applied_index());
    let entry_count =
        applied_index.zip(meter.applied_index).map_or(0, |(new, old)| new.saturating_sub(old));
    let handled_count = if replica.is_primary() { *request_count - meter.request_count } else { 0 };
    meter.request_rate = handled_count as f32 / window.as_secs_f32();
    meter.schedule_rate = std::mem::take(&mut meter.schedule_count) as f32 / window.as_secs_f32();
    meter.entry_rate = entry_count as f32 / window.as_secs_f32();
    (meter.sampled_at, meter.request_count, meter.applied_index) =
        (now, *request_count, applied_index);
    if is_hot(meter.request_rate, work_rate) {
        meter.last_hot_at = now;
    }
}

/// One worker's part of the server's report.
#[derive(Clone)]
pub(crate) struct WorkerSample {
    pub report: WorkerReport,
    pub activity: Activity,
    pub failover_count: u64,
    pub schedule_rates: Vec<(PartitionId, f32)>,
    /// The work rate that the worker's primaries cause on one follower each.
    pub follower_rate: f32,
    pub clock_errors: ClockErrors,
    pub feed_backlogs: Vec<FeedBacklog>,
}

/// The part of a [`WorkerSample`] that the visited partitions have contributed.
#[derive(Default)]
pub(super) struct PartitionSamples {
    report: WorkerReport,
    schedule_rates: Vec<(PartitionId, f32)>,
    follower_rate: f32,
    feed_backlogs: Vec<FeedBacklog>,
}

/// The saturation of one worker.
pub(super) struct WorkerMeter {
    sampled_at: Timestamp,
    /// The times and commit counts of the last samples, the oldest first.
    committed_counts: VecDeque<(Timestamp, u64)>,
    /// The turns since `sampled_at`.
    turn_count: u32,
    /// The work rate of the previous report.
    work_rate: f32,
    detector: SaturationDetector,
    pub stalls: StallMeter,
    next_alert_at: Timestamp,
    /// Until this time after a load step, a sample would show the rates from before it.
    pub rates_known_at: Timestamp,
    /// The integral of the network delay over the time from `sampled_at` to `observed_at`, in µs².
    network_delay_integral: u64,
    observed_at: Timestamp,
    /// The workers that an operator has chosen instead of the default ones.
    assigned_workers: WorkerAssignment,
}

impl WorkerMeter {
    pub fn new(now: Timestamp) -> Self {
        Self {
            sampled_at: now,
            committed_counts: VecDeque::from([(now, 0)]),
            turn_count: 0,
            work_rate: 0.0,
            detector: SaturationDetector::new(now),
            stalls: StallMeter::default(),
            next_alert_at: now,
            rates_known_at: now,
            network_delay_integral: 0,
            observed_at: now,
            assigned_workers: WorkerAssignment::new(),
        }
    }

    /// Records `assignment`, and moves the partitions of this worker. One that cannot move now follows
    /// at a later sample. Unknown partitions and workers are ignored.
    pub fn assign_workers(
        &mut self,
        AgentContext { environment, partitions, engine }: &mut AgentContext<'_>,
        assignment: &WorkerAssignment,
    ) {
        for (&id, &worker_index) in assignment {
            if environment.outbox.owners.get_owner(id).is_some()
                && worker_index < environment.view.info.worker_count
            {
                self.assigned_workers.insert(id, worker_index);
                partitions.move_to_worker(id, worker_index, environment, engine);
            }
        }
    }

    /// Follows the worker's pressure. Returns whether to ask for an early report.
    #[inline]
    pub fn observe_pressure(&mut self, context: &mut AgentContext<'_>) -> bool {
        let Turn { now, load, ref metrics, .. } = context.environment.turn;
        self.turn_count = self.turn_count.saturating_add(1);
        let elapsed = now - std::mem::replace(&mut self.observed_at, now);
        self.network_delay_integral +=
            (load.network_delay.as_micros() * elapsed.as_micros()) as u64;
        let committed_count = context.engine.statistics.counters.committed_count;
        // A stall is no work, and no move would end it.
        let idle_time = load.idle_time + self.stalls.total_duration;
        let reading = Reading { time: now, idle_time, committed_count };
        if self.detector.record_turn(reading, load.queue_delay) {
            // The time before a load step would dilute the rates.
            self.restart_windows(context.partitions, now);
            self.rates_known_at = now + MIN_WINDOW;
        }
        let is_alert_due = self.next_alert_at <= now
            && (self.detector.is_saturated()
                || is_slow_under_load(
                    load.busy_fraction,
                    metrics.get_tail_latency(),
                    load.network_delay,
                ));
        if is_alert_due {
            self.next_alert_at = now + ALERT_INTERVAL;
        }
        is_alert_due
    }

    pub fn is_saturated(&self) -> bool {
        self.detector.is_saturated()
    }

    #[cold]
    fn restart_windows(&self, partitions: &mut PartitionTable, now: Timestamp) {
        for partition in partitions.iterate_without_flush(0..partitions.count_slots()) {
            sample_partition(partition, self.work_rate, now);
        }
    }

    /// Adds the partitions with `indexes` to `samples`, and returns the cold ones to their workers.
    pub fn sample_partitions(
        &self,
        AgentContext { environment, partitions, engine }: &mut AgentContext<'_>,
        commands: &CommandLog,
        indexes: Range<usize>,
        PartitionSamples { report, schedule_rates, follower_rate, feed_backlogs }: &mut PartitionSamples,
    ) {
        let now = environment.turn.now;
        let mut returning = Vec::new();
        for partition in partitions.iterate_without_flush(indexes) {
            sample_partition(partition, self.work_rate, now);
            let Partition { meter, replica, .. } = &*partition;
            let (byte_count, request_rate) =
                (replica.get_state().get_byte_count(), meter.request_rate);
            report.load.byte_count += byte_count;
            report.load.request_rate += request_rate;
            if replica.is_primary() {
                report.load.work_rate += request_rate;
                *follower_rate += FOLLOWER_ENTRY_COST * meter.entry_rate.min(request_rate);
            } else {
                report.load.work_rate += FOLLOWER_ENTRY_COST * meter.entry_rate;
            }
            if let Some(state) = commands.describe_primary(replica, environment) {
                if meter.schedule_rate > 0.0 {
                    schedule_rates.push((state.partition, meter.schedule_rate));
                }
                let row_count = replica.get_store(Space::Rows).get_record_count() as u64;
                report
                    .partitions
                    .push((state, PartitionLoad { row_count, byte_count, request_rate }));
            }
            if partition.replica.is_primary() && report.in_doubt_rows.len() < MAX_IN_DOUBT_ROW_COUNT
            {
                let replica = &partition.replica;
                report.in_doubt_rows.extend(engine.list_in_doubt_rows(
                    replica.get_partition(),
                    replica.get_state(),
                    now,
                ));
            }
            if let Some(service) = partition.service.get_transactions() {
                service.add_feed_backlogs(feed_backlogs);
            }
            let id = replica.get_partition();
            let owners = &environment.outbox.owners;
            let worker_index = (self.assigned_workers.get(&id).copied())
                .or_else(|| (owners.get_move_count(id) > 0).then(|| owners.get_default_owner(id)));
            if now - meter.last_hot_at > COLD_DURATION {
                returning.extend(worker_index.map(|worker_index| (id, worker_index)));
            }
        }
        for (id, worker_index) in returning {
            partitions.move_to_worker(id, worker_index, environment, engine);
        }
    }

    /// Returns the rate since the sample whose age is closest to a report period. The shorter window of an early
    /// report would extrapolate a burst, such as the requests that have waited for the end of an outage.
    fn measure_commit_rate(&mut self, now: Timestamp, committed_count: u64) -> f32 {
        let counts = &mut self.committed_counts;
        let compute_error = |(time, _): (Timestamp, u64)| (now - time).abs_diff(REPORT_PERIOD);
        while counts.len() > 1 && compute_error(counts[1]) <= compute_error(counts[0]) {
            counts.pop_front();
        }
        let (start_time, start_count) = counts[0];
        counts.push_back((now, committed_count));
        (committed_count - start_count) as f32 / (now - start_time).max(REPORT_PERIOD).as_secs_f32()
    }

    /// Measures the worker since the previous call. `samples` must hold all partitions.
    pub fn take_sample(
        &mut self,
        AgentContext { environment, engine, .. }: &mut AgentContext<'_>,
        PartitionSamples { report, schedule_rates, follower_rate, feed_backlogs }: PartitionSamples,
    ) -> WorkerSample {
        probe_sampled_peers(environment);
        let now = environment.turn.now;
        let window = (now - std::mem::replace(&mut self.sampled_at, now)).max(MIN_WINDOW);
        let commit_rate = self.measure_commit_rate(now, engine.statistics.counters.committed_count);
        let delay_us = std::mem::take(&mut self.network_delay_integral) / window.as_micros() as u64;
        let (stalled_fraction, stall_delay) = self.stalls.finish_window(window);
        let busy_fraction = if self.detector.is_fully_busy() {
            1.0
        } else {
            environment.turn.load.busy_fraction.min(1.0 - stalled_fraction)
        };
        let turn_duration =
            window.mul_f32(busy_fraction) / std::mem::take(&mut self.turn_count).max(1);
        // A ping waits for the end of its turn, and its pong for the next turn.
        let work_delay = 2 * turn_duration + environment.turn.load.queue_delay;
        let ping_delay = environment.peers.get_ping_delay().saturating_sub(work_delay);
        let report = WorkerReport {
            worker_index: environment.turn.worker_index,
            load: WorkerLoad {
                busy_fraction,
                turn_duration,
                own_delay: ping_delay.max(stall_delay),
                network_delay: Duration::from_micros(delay_us),
                commit_latency: environment.turn.metrics.get_tail_latency(),
                is_saturated: self.detector.is_saturated(),
                is_out_of_memory: environment.turn.pressure.get_reached_limit().is_some(),
                is_stopping: environment.turn.is_stopping,
                commit_rate,
                ..report.load
            },
            hot_rows: engine.statistics.take_hot_rows(window),
            ..report
        };
        self.work_rate = report.load.work_rate;
        let activity = environment.turn.metrics.take_activity(window);
        let failover_count = environment.turn.marks.get_counts().get("failover").copied();
        WorkerSample {
            report,
            activity,
            failover_count: failover_count.unwrap_or(0),
            schedule_rates,
            follower_rate,
            feed_backlogs,
            clock_errors: environment.turn.measure_clock_errors(),
        }
    }
}
