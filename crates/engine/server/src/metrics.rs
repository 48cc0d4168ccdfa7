//! The server's metrics in the OpenMetrics text format, which Prometheus reads.

mod feeds;
mod writer;

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, text};
use prometheus_client::registry::Registry;
use stampede_protocol::admin::LoadProgress;
use stampede_protocol::admin::latency::{LatencyHistogram, Stage, TransactionKind};
use stampede_protocol::admin::status::PartitionState;
use stampede_protocol::error::ErrorCode;
use stampede_worker::KindLatencies;

use self::writer::MetricWriter;
use crate::growth::get_memory_limit;
use crate::memory::read_resident_bytes;
use crate::state::{ServerState, WorkerStatus};
use crate::system::read_process_cpu_time;

/// The counters of one worker's loop and sockets.
#[derive(Clone, Copy, Default)]
pub(crate) struct IoCounters {
    pub turn_count: u64,
    pub busy_time: Duration,
    /// The time that a round trip to a peer currently spends in queues.
    pub load: stampede_worker::LoadState,
    pub read_count: u64,
    pub write_count: u64,
    pub received_bytes: u64,
    pub sent_bytes: u64,
    pub invalid_frame_count: u64,
    pub evicted_connection_count: u64,
}

/// A name, a description, and how to read the value. A name that ends in `_total` is a counter.
type WorkerMetric = (&'static str, &'static str, fn(&WorkerStatus) -> u64);

/// The metrics that are summed over the workers.
#[rustfmt::skip]
const WORKER_METRICS: &[WorkerMetric] = &[
    ("replicas", "Replicas that hold a copy", |s| s.core.replica_count),
    ("primaries", "Replicas that are primaries", |s| s.core.primary_count),
    ("replicas_without_primary", "Copies with no responsive primary", |s| s.core.primaryless_count),
    ("rows", "Rows of all copies", |s| s.core.row_count),
    ("intents", "Intents on the primaries", |s| s.core.intent_count),
    ("data_bytes", "Memory of the replicated state", |s| s.core.byte_count),
    ("retained_log_bytes", "Memory of the log kept for followers", |s| s.core.retained_log_bytes),
    ("commits_total", "Transactions that committed", |s| s.core.transactions.committed_count),
    ("read_only_commits_total", "Read-only commits", |s| s.core.transactions.read_only_count),
    ("multi_partition_commits_total", "Commits with participants", |s| s.core.transactions.multi_partition_count),
    ("failed_conditions_total", "Aborts for a condition", |s| s.core.transactions.condition_failed_count),
    ("aborts_total", "Aborts for any other cause", |s| s.core.transactions.aborted_count),
    ("shed_requests_total", "Requests refused as overload", |s| s.core.transactions.shed_count),
    ("conflict_waits_total", "Waits for a conflict", |s| s.core.transactions.wait_count),
    ("attempt_restarts_total", "Attempts started again", |s| s.core.transactions.restart_count),
    ("repeated_reads_total", "Reads that started over", |s| s.core.transactions.repeated_read_count),
    ("locking_reads_total", "Reads that fell back to locks", |s| s.core.transactions.locking_read_count),
    ("reservations_total", "Reservations granted", |s| s.core.transactions.reservation_count),
    ("expired_rows_total", "Rows deleted by expiry", |s| s.core.transactions.expired_row_count),
    ("dropped_expiry_updates_total", "Updates of an on_expire that could not apply", |s| s.core.transactions.dropped_expiry_update_count),
    ("feed_dropped_changes_total", "Changes that feeds dropped", |s| s.core.transactions.dropped_change_count),
    ("turns_total", "Loop turns", |s| s.io.turn_count),
    ("socket_reads_total", "Reads from sockets", |s| s.io.read_count),
    ("socket_writes_total", "Writes to sockets", |s| s.io.write_count),
    ("received_bytes_total", "Bytes read from sockets", |s| s.io.received_bytes),
    ("sent_bytes_total", "Bytes written to sockets", |s| s.io.sent_bytes),
    ("invalid_frames_total", "Connections closed for a frame", |s| s.io.invalid_frame_count),
    ("evictions_total", "Connections closed for their buffers", |s| s.io.evicted_connection_count),
];

/// The causes that are listed before their first failure, so that a rate shows that one too.
const COMMON_FAILURE_CODES: [ErrorCode; 6] = [
    ErrorCode::ConditionFailed,
    ErrorCode::Conflict,
    ErrorCode::Unavailable,
    ErrorCode::Overloaded,
    ErrorCode::OutOfMemory,
    ErrorCode::Timeout,
];

/// Reads the metrics when they are encoded, so the workers share no counter.
struct ServerCollector {
    state: Option<Arc<ServerState>>,
    is_ready: bool,
    load_progress: LoadProgress,
}

impl fmt::Debug for ServerCollector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("ServerCollector").finish_non_exhaustive()
    }
}

impl Collector for ServerCollector {
    fn encode(&self, encoder: DescriptorEncoder) -> fmt::Result {
        let writer = &mut MetricWriter(encoder);
        writer.write_value("ready", "1 if /readyz succeeds", u32::from(self.is_ready))?;
        let LoadProgress { loaded_bytes, total_bytes } = self.load_progress;
        writer.write_value(
            "start_loaded_bytes",
            "Images and log that the start has loaded",
            loaded_bytes,
        )?;
        writer.write_value(
            "start_stored_bytes",
            "Images and log that the start has found",
            total_bytes,
        )?;
        let Some(state) = &self.state else { return Ok(()) };
        let statuses: Vec<_> =
            state.workers.iter().map(|worker| worker.lock_status().clone()).collect();
        write_server(writer, state)?;
        write_disk(writer, state)?;
        write_workers(writer, &statuses)?;
        write_partitions(writer, &statuses)?;
        feeds::write_feeds(writer, &statuses)?;
        write_failures(writer, &statuses)?;
        write_latencies(writer, &statuses)
    }
}

fn write_server(writer: &mut MetricWriter, state: &ServerState) -> fmt::Result {
    let counts = state.workers.iter().map(|worker| worker.client_count.load(Relaxed));
    let is_out_of_memory = u32::from(state.is_out_of_memory.load(Relaxed));
    let refused_count = state.refused_handshake_count.load(Relaxed);
    let resident_bytes = read_resident_bytes().unwrap_or(0);
    if let Some(credentials) = &state.credentials {
        writer.write_value(
            "certificate_expiry_timestamp_seconds",
            "Unix time of the earliest expiry in server.pem",
            credentials.get_expiry_unix_seconds(),
        )?;
    }
    writer.write_series("clients", "worker", "Client connections", counts.enumerate())?;
    writer.write_value(
        "uptime_seconds",
        "Time since the start",
        state.start.elapsed().as_secs(),
    )?;
    writer.write_value("refused_handshakes_total", "Refused connections", refused_count)?;
    let cpu_seconds = read_process_cpu_time().as_secs_f64();
    writer.write_value("cpu_seconds_total", "CPU time of all threads", cpu_seconds)?;
    writer.write_value("resident_bytes", "Resident memory of the process", resident_bytes)?;
    writer.write_value("memory_limit_bytes", "Memory limit", get_memory_limit(state))?;
    writer.write_value("out_of_memory", "1 while at the memory limit", is_out_of_memory)
}

fn write_disk(writer: &mut MetricWriter, state: &ServerState) -> fmt::Result {
    let status = state.disk.lock_status().clone();
    let (log, sync_seconds) = (status.log, status.sync_time.as_secs_f64());
    let (backlog_bytes, is_failing) = (state.disk.get_backlog_bytes(), status.is_failing());
    let help = "1 while writes to the log fail or hang";
    writer.write_value("disk_failing", help, u32::from(is_failing))?;
    let is_full = u32::from(state.disk.is_out_of_space.load(Relaxed));
    writer.write_value("out_of_disk_space", "1 while at the disk limit", is_full)?;
    writer.write_value("disk_backlog_bytes", "Records that are not synced", backlog_bytes)?;
    writer.write_value(
        "disk_used_bytes",
        "Size of the images, the log and the reserve",
        log.disk_bytes,
    )?;
    writer.write_value("disk_image_bytes", "Size of the current images", log.image_bytes)?;
    writer.write_value(
        "disk_image_synced_bytes_total",
        "Images made durable",
        log.synced_image_bytes,
    )?;
    writer.write_value("disk_synced_bytes_total", "Records made durable", log.synced_bytes)?;
    if let Some(bytes) = read_device_written_bytes() {
        writer.write_value(
            "device_written_bytes_total",
            "Bytes written to storage devices",
            bytes,
        )?;
    }
    writer.write_value("disk_syncs_total", "Group commits", log.sync_count)?;
    writer.write_value("disk_sync_seconds_total", "Time in group commits", sync_seconds)?;
    writer.write_value("checkpoints_total", "Complete checkpoint cycles", log.checkpoint_count)
}

/// Returns what the kernel has sent to storage for this process, with padding and preallocation.
fn read_device_written_bytes() -> Option<u64> {
    let text = std::fs::read_to_string("/proc/self/io").ok()?;
    text.lines().find_map(|line| line.strip_prefix("write_bytes: "))?.parse().ok()
}

fn write_workers(writer: &mut MetricWriter, statuses: &[WorkerStatus]) -> fmt::Result {
    for (name, help, get_value) in WORKER_METRICS {
        writer.write_value(name, help, statuses.iter().map(get_value).sum::<u64>())?;
    }
    let suspected_counts = statuses.iter().map(|status| status.core.suspected_peer_count);
    let suspected_count = suspected_counts.max().unwrap_or(0);
    writer.write_value("suspected_peers", "Unresponsive servers", suspected_count)?;
    let busy_seconds = statuses.iter().map(|status| status.io.busy_time.as_secs_f64());
    writer.write_series("busy_seconds_total", "worker", "Busy time", busy_seconds.enumerate())?;
    let network_delay = statuses.iter().map(|status| status.io.load.network_delay).max();
    let delay_seconds = network_delay.unwrap_or_default().as_secs_f64();
    writer.write_value("network_delay_seconds", "Queueing in a round trip", delay_seconds)?;
    let cpu_delay =
        statuses.iter().map(|status| status.io.load.cpu_delay).max().unwrap_or_default();
    writer.write_value(
        "cpu_delay_seconds",
        "Waiting for a contended core",
        cpu_delay.as_secs_f64(),
    )?;
    let fetch_count: u64 = statuses.iter().map(|status| status.core.fetch_count).sum();
    writer.write_value("sequencer_fetches_total", "Fetches of the workers", fetch_count)?;
    let fetch_wait = statuses.iter().map(|status| status.core.fetch_wait).max().unwrap_or_default();
    writer.write_value(
        "sequencer_wait_seconds",
        "Age of the oldest fetch",
        fetch_wait.as_secs_f64(),
    )?;
    let is_member = statuses.iter().any(|status| status.core.is_sequencer_member);
    writer.write_value("sequencer_member", "1 on an active member", u64::from(is_member))?;
    let mut events = BTreeMap::<_, u64>::new();
    for (name, count) in statuses.iter().flat_map(|status| &status.core.events) {
        *events.entry(name).or_default() += count;
    }
    writer.write_series("events_total", "event", "Rare events, such as elections", events)
}

fn write_partitions(writer: &mut MetricWriter, statuses: &[WorkerStatus]) -> fmt::Result {
    let sum_workers =
        |get_count: fn(&WorkerStatus) -> u64| statuses.iter().map(get_count).sum::<u64>();
    let help = "Primaries that belong to a standby";
    writer.write_value("standby_partitions", help, sum_workers(|s| s.core.standby_count))?;
    let lag = statuses.iter().map(|status| status.core.standby_lag).max().unwrap_or_default();
    writer.write_value(
        "standby_lag_seconds",
        "Age of the last cut of a standby",
        lag.as_secs_f64(),
    )?;
    let help = "Primaries that are fenced for a switchover";
    writer.write_value("fenced_partitions", help, sum_workers(|s| s.core.fenced_count))?;
    let closed_count = sum_workers(|s| s.core.awaiting_restore_count);
    // The planner knows of a partition that has no running copy, and without one the other servers do.
    let primaryless_count =
        sum_workers(|s| s.core.primaryless_count).max(sum_workers(|s| s.core.unreported_count));
    let healthy_count =
        sum_workers(|s| s.core.primary_count - s.core.degraded_count) - closed_count;
    let series = [
        (PartitionState::Healthy, healthy_count),
        (PartitionState::Degraded, sum_workers(|s| s.core.degraded_count)),
        (PartitionState::Unavailable, primaryless_count + closed_count),
    ];
    let help = "Partitions, counted by the primary, or without one by each server that knows of it";
    writer.write_series("partitions", "state", help, series)
}

fn write_failures(writer: &mut MetricWriter, statuses: &[WorkerStatus]) -> fmt::Result {
    let mut counts = BTreeMap::from(COMMON_FAILURE_CODES.map(|code| (code.to_string(), 0_u64)));
    for (code, count) in statuses.iter().flat_map(|status| &status.core.totals.failure_counts) {
        *counts.entry(code.to_string()).or_default() += count;
    }
    writer.write_series("failures_total", "cause", "Aborted and refused transactions", counts)
}

fn write_latencies(writer: &mut MetricWriter, statuses: &[WorkerStatus]) -> fmt::Result {
    let totals = TransactionKind::ALL.map(|kind| {
        (
            [("kind", kind.to_string())],
            merge_histograms(statuses, kind, |latencies| &latencies.total),
        )
    });
    let help = "Time from arrival to response at the home, estimated from a sample";
    writer.write_histograms("transaction_seconds", help, totals)?;
    let stages = TransactionKind::ALL.into_iter().flat_map(|kind| {
        Stage::ALL.map(|stage| {
            let labels = [("kind", kind.to_string()), ("stage", stage.to_string())];
            (
                labels,
                merge_histograms(statuses, kind, |latencies| &latencies.stages[stage as usize]),
            )
        })
    });
    writer.write_histograms("transaction_stage_seconds", "That time, by stage", stages)
}

fn merge_histograms(
    statuses: &[WorkerStatus],
    kind: TransactionKind,
    select_histogram: impl Fn(&KindLatencies) -> &LatencyHistogram,
) -> LatencyHistogram {
    let mut merged = LatencyHistogram::default();
    for status in statuses {
        merged.merge_histogram(select_histogram(&status.core.totals.latencies[kind as usize]));
    }
    merged
}

/// Renders the metrics of a server. `state` is `None` while it loads its log.
pub(crate) fn render_metrics(
    state: Option<Arc<ServerState>>,
    is_ready: bool,
    load_progress: LoadProgress,
) -> String {
    let (mut registry, mut output) = (Registry::with_prefix("stampede"), String::new());
    registry.register_collector(Box::new(ServerCollector { state, is_ready, load_progress }));
    text::encode(&mut output, &registry).expect("a string accepts every write");
    output
}
