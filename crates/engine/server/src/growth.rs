//! Keeps a server within its memory limit, by telling its workers to refuse growth.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use stampede_protocol::limits::MAX_MEMORY_EXCESS_BYTES;
use stampede_worker::output_budget::is_memory_scarce;
use tokio::time::sleep;

use crate::compaction::is_compaction_due;
use crate::memory::{MemoryGuard, detect_memory_limit, read_resident_bytes};
use crate::state::ServerState;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
const LIMIT_DETECTION_INTERVAL: Duration = Duration::from_secs(2);
/// How old the size of the stored data may be while the server is near a limit.
const MAX_DATA_SIZE_AGE: Duration = Duration::from_millis(200);
/// An upper estimate of the rate at which one worker stores data.
const MAX_WORKER_GROWTH_BYTES_PER_US: u64 = 1000;

/// Returns the shortest time in which the workers could store `byte_count` bytes.
pub(crate) fn compute_min_fill_time(state: &ServerState, byte_count: u64) -> Duration {
    Duration::from_micros(byte_count / MAX_WORKER_GROWTH_BYTES_PER_US / state.workers.len() as u64)
}

/// Returns the time until the next sample of the memory. Many workers could use up the allowance above
/// `limit_bytes` within [`SAMPLE_INTERVAL`].
pub(crate) fn compute_sample_interval(
    state: &ServerState,
    resident_bytes: u64,
    limit_bytes: u64,
) -> Duration {
    let free_bytes =
        limit_bytes.saturating_sub(resident_bytes).saturating_add(MAX_MEMORY_EXCESS_BYTES);
    SAMPLE_INTERVAL.min(compute_min_fill_time(state, free_bytes))
}

/// Returns the present memory limit in bytes.
pub(crate) fn get_memory_limit(state: &ServerState) -> u64 {
    state.lock_resources().memory_limit_bytes.unwrap_or(state.options.memory_limit_bytes)
}

/// Makes the default memory limit follow the size of the container.
pub(crate) async fn follow_memory_limit(state: Arc<ServerState>) {
    let mut previous_bytes = 0;
    loop {
        sleep(LIMIT_DETECTION_INTERVAL).await;
        let limit_bytes = detect_memory_limit();
        // The detection fails while the process has no free descriptor, so a value must repeat.
        if std::mem::replace(&mut previous_bytes, limit_bytes) == limit_bytes
            && limit_bytes != u64::MAX
            && limit_bytes != get_memory_limit(&state)
        {
            tracing::info!(limit_bytes, "the memory limit has changed");
            state.lock_resources().memory_limit_bytes = Some(limit_bytes);
        }
    }
}

pub(crate) async fn monitor_memory(state: Arc<ServerState>) {
    let mut guard = MemoryGuard::new(get_memory_limit(&state));
    loop {
        let limit_bytes = get_memory_limit(&state);
        guard.set_limit(limit_bytes);
        let Some(resident_bytes) = read_resident_bytes() else {
            sleep(SAMPLE_INTERVAL).await;
            continue;
        };
        let is_compaction_behind = resident_bytes.saturating_sub(limit_bytes)
            > MAX_MEMORY_EXCESS_BYTES
            && is_compaction_due(resident_bytes, limit_bytes);
        state.lock_resources().resident_bytes = resident_bytes;
        state.lock_resources().is_compaction_behind = is_compaction_behind;
        let is_scarce =
            is_memory_scarce(limit_bytes.saturating_sub(resident_bytes), state.info.worker_count);
        state.is_memory_scarce.store(is_scarce, Ordering::Relaxed);
        let is_full = guard.check_usage(resident_bytes, || read_data_bytes(&state));
        match (state.is_out_of_memory.swap(is_full, Ordering::Relaxed), is_full) {
            (false, true) => tracing::warn!(resident_bytes, limit_bytes, "refusing growth"),
            (true, false) => tracing::info!(resident_bytes, limit_bytes, "accepting growth again"),
            _ => {}
        }
        state.wait_for_tick(compute_sample_interval(&state, resident_bytes, limit_bytes)).await;
    }
}

/// Returns the size of the stored data, or `None` until the workers have published a recent one.
pub(crate) fn read_data_bytes(state: &ServerState) -> Option<u64> {
    state.request_status(MAX_DATA_SIZE_AGE / 2);
    let now = state.read_clock();
    let statuses = state.workers.iter().map(|worker| worker.lock_status());
    statuses
        .map(|status| (!status.is_stale(now, MAX_DATA_SIZE_AGE)).then_some(status.core.byte_count))
        .sum()
}
