//! Keeps a server within its memory and disk limits, by telling its workers to refuse growth.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use stampede_wal::LogOptions;
use tokio::time::sleep;

use crate::memory::{MemoryGuard, read_resident_bytes};
use crate::state::ServerState;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
/// The interval while the log needs less than half of the disk limit. A sample may visit every replica.
const SLOW_SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// How old the size of the stored data may be while the server is near a limit.
const MAX_DATA_SIZE_AGE: Duration = Duration::from_millis(200);

pub(crate) async fn monitor_memory(state: Arc<ServerState>) {
    let limit_bytes = state.options.memory_limit_bytes;
    let mut guard = MemoryGuard::new(limit_bytes);
    while let Some(resident_bytes) = read_resident_bytes() {
        state.lock_resources().resident_bytes = resident_bytes;
        let is_full = guard.check_usage(resident_bytes, || read_data_bytes(&state));
        match (state.is_out_of_memory.swap(is_full, Ordering::Relaxed), is_full) {
            (false, true) => tracing::warn!(resident_bytes, limit_bytes, "refusing growth"),
            (true, false) => tracing::info!(resident_bytes, limit_bytes, "accepting growth again"),
            _ => {}
        }
        sleep(SAMPLE_INTERVAL).await;
    }
}

/// Refuses growth while the log could not reach its usual peak size, and speeds checkpoints up while
/// another cycle would barely fit. Only checkpoints free space, so a log that fills its disk would
/// stop deletions too.
pub(crate) async fn monitor_disk_space(state: Arc<ServerState>) {
    let (options, disk) = (LogOptions::new(true, 0), &state.disk);
    loop {
        let (log, was_full) =
            (disk.lock_status().log, disk.is_out_of_space.load(Ordering::Relaxed));
        // The unwritten part of the active segment counts as both free and used. A second segment
        // of margin keeps that from ending a refusal.
        let margin_bytes = options.segment_bytes * (1 + u64::from(was_full));
        let capacity_bytes = read_free_bytes(&state).saturating_add(log.disk_bytes);
        let limit_bytes =
            capacity_bytes.saturating_sub(margin_bytes).min(state.options.disk_limit_bytes);
        state.lock_resources().max_disk_data_bytes = find_max_data_bytes(&options, limit_bytes);
        let compute_needed_bytes = |data_bytes| {
            let live_bytes = log.disk_bytes - log.spare_bytes;
            let cycle_end_bytes = live_bytes + options.compute_cycle_bytes(data_bytes);
            cycle_end_bytes.max(options.compute_peak_bytes(data_bytes))
        };
        // Resident memory bounds the data, and reading it costs the workers nothing.
        let data_bytes = read_resident_bytes()
            .filter(|&resident_bytes| compute_needed_bytes(resident_bytes) <= limit_bytes)
            .or_else(|| read_data_bytes(&state));
        let Some(data_bytes) = data_bytes else {
            sleep(SAMPLE_INTERVAL).await;
            continue;
        };
        let needed_bytes = compute_needed_bytes(data_bytes);
        let is_full = options.compute_peak_bytes(data_bytes) > limit_bytes;
        disk.is_space_low.store(needed_bytes > limit_bytes, Ordering::Relaxed);
        disk.is_out_of_space.store(is_full, Ordering::Relaxed);
        match (was_full, is_full) {
            (false, true) => {
                tracing::warn!(data_bytes, limit_bytes, "disk limit reached; refusing growth")
            }
            (true, false) => tracing::info!(data_bytes, limit_bytes, "below the disk limit again"),
            _ => {}
        }
        let is_near_limit = needed_bytes > limit_bytes / 2;
        sleep(if is_near_limit { SAMPLE_INTERVAL } else { SLOW_SAMPLE_INTERVAL }).await;
    }
}

/// Returns the largest size of the data whose log stays within `limit_bytes`, or 0 if none does.
fn find_max_data_bytes(options: &LogOptions, limit_bytes: u64) -> u64 {
    // The search stays far below an overflow of the peak.
    (0..u64::BITS - 8).rev().fold(0, |data_bytes, bit| {
        let larger_bytes = data_bytes | 1 << bit;
        if options.compute_peak_bytes(larger_bytes) <= limit_bytes {
            larger_bytes
        } else {
            data_bytes
        }
    })
}

/// Returns the free space of the data directory, or `u64::MAX` if its file system reports no size.
fn read_free_bytes(state: &ServerState) -> u64 {
    let statistics = rustix::fs::statvfs(&state.options.data_directory).ok();
    (statistics.filter(|statistics| statistics.f_blocks > 0))
        .map_or(u64::MAX, |statistics| statistics.f_bavail.saturating_mul(statistics.f_frsize))
}

/// Returns the size of the stored data, or `None` until the workers have published a recent one.
fn read_data_bytes(state: &ServerState) -> Option<u64> {
    state.request_status(MAX_DATA_SIZE_AGE / 2);
    let now = state.read_clock();
    let statuses = state.workers.iter().map(|worker| worker.lock_status());
    statuses
        .map(|status| (!status.is_stale(now, MAX_DATA_SIZE_AGE)).then_some(status.core.byte_count))
        .sum()
}
