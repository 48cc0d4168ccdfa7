//! Measures the data and the free space for the log, and refuses growth at the disk limit.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use rustix::fs::StatVfs;
use stampede_protocol::time::Timestamp;
use stampede_wal::{LogOptions, SpaceSample, SyncReport};
use stampede_worker::{Durability, Worker};

use super::DiskQueue;
use crate::growth::{compute_min_fill_time, read_data_bytes};
use crate::state::ServerState;
use crate::worker::Message;

/// The interval until every worker has published the size of its data.
const FIRST_SAMPLE_INTERVAL: Duration = Duration::from_millis(2);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
/// The interval while the log could grow by [`AMPLE_BYTES`] beyond twice its size. A sample visits
/// every replica.
const SLOW_SAMPLE_INTERVAL: Duration = Duration::from_millis(450);
const AMPLE_BYTES: u64 = 1 << 30;
/// A count visits every replica of a worker in one turn.
const MIN_COUNT_INTERVAL: Duration = Duration::from_millis(2);
/// Far from the limit, the samples supply the count before it is due. A busy worker spreads those over many turns.
const MAX_COUNT_INTERVAL: Duration = SLOW_SAMPLE_INTERVAL.saturating_mul(2);
/// Growth is accepted again once the data is this part below its limit.
const HYSTERESIS_DIVISOR: u64 = 32;

pub(crate) async fn monitor_disk_space(state: Arc<ServerState>) {
    loop {
        // A file system that hangs must not stop the control thread.
        let sampled_state = Arc::clone(&state);
        let sample = tokio::task::spawn_blocking(move || sample_space(&sampled_state));
        tokio::time::sleep(sample.await.expect("a panic aborts the process")).await;
    }
}

/// Passes a sample to the log. It blocks. Returns the time until the next one is due.
fn sample_space(state: &ServerState) -> Duration {
    // Workers with long turns publish late, and the log then needs the sample most.
    let is_recent = read_data_bytes(state).is_some();
    let statuses = state.workers.iter().map(|worker| worker.lock_status());
    let (mut data_bytes, mut concurrent_bytes) = (0, 0);
    for status in statuses {
        if status.published_at.is_none() {
            return FIRST_SAMPLE_INTERVAL;
        }
        data_bytes += status.core.byte_count;
        concurrent_bytes += status.core.max_image_bytes;
    }
    let own_bytes = state.disk.lock_log().writer.get_metrics().disk_bytes;
    let free_bytes = read_free_bytes(&state.options.data_directory);
    let available_bytes = free_bytes.saturating_add(own_bytes);
    let capacity_bytes = available_bytes.min(state.options.disk_limit_bytes);
    let report = |index, report| state.send_message(index, Message::Synced(report));
    let max_data_bytes = state.disk.update_space(
        SpaceSample { data_bytes, concurrent_bytes, capacity_bytes, available_bytes },
        state.options.settings.durability,
        report,
    );
    state.lock_resources().max_disk_data_bytes = max_data_bytes;
    let is_ample = capacity_bytes > 2 * own_bytes + AMPLE_BYTES;
    if is_ample && is_recent { SLOW_SAMPLE_INTERVAL } else { SAMPLE_INTERVAL }
}

impl DiskQueue {
    /// Returns the largest size of the data for which the log has space.
    fn update_space(
        &self,
        sample: SpaceSample,
        durability: Durability,
        report: impl FnMut(u16, SyncReport),
    ) -> u64 {
        let max_data_bytes = if durability == Durability::Memory {
            compute_max_checkpoint_bytes(sample.capacity_bytes)
        } else {
            let mut log = self.lock_log();
            let max_data_bytes = log.writer.update_space(sample).compute_max_data_bytes();
            self.send_reports(log, report);
            max_data_bytes
        };
        self.max_stored_bytes.store(max_data_bytes, Ordering::Relaxed);
        self.update_growth_refusal();
        max_data_bytes
    }

    fn update_growth_refusal(&self) {
        let data_bytes = self.stored_bytes.load(Ordering::Relaxed);
        let max_data_bytes = self.max_stored_bytes.load(Ordering::Relaxed);
        if data_bytes > max_data_bytes {
            if !self.is_out_of_space.swap(true, Ordering::Relaxed) {
                tracing::warn!(data_bytes, max_data_bytes, "disk limit reached; refusing growth");
            }
        } else if data_bytes <= max_data_bytes - max_data_bytes / HYSTERESIS_DIVISOR
            && self.is_out_of_space.swap(false, Ordering::Relaxed)
        {
            tracing::info!(data_bytes, max_data_bytes, "below the disk limit again");
        }
    }
}

/// One worker's part of the data that the disk limit counts. A burst of writes would pass the limit
/// between two samples, so the worker counts by itself, and more often the nearer the limit is.
#[derive(Default)]
pub(crate) struct StoredBytesCounter {
    byte_count: u64,
    counted_at: Option<Timestamp>,
}

impl StoredBytesCounter {
    /// Counts the data of `core`, if the server could have reached its disk limit since the last count.
    pub fn update_count(&mut self, core: &Worker, state: &ServerState, now: Timestamp) {
        let DiskQueue { stored_bytes, max_stored_bytes, is_out_of_space, .. } = &state.disk;
        let free_bytes = (max_stored_bytes.load(Ordering::Relaxed))
            .saturating_sub(stored_bytes.load(Ordering::Relaxed));
        let interval = if is_out_of_space.load(Ordering::Relaxed) {
            SAMPLE_INTERVAL
        } else {
            compute_min_fill_time(state, free_bytes).clamp(MIN_COUNT_INTERVAL, MAX_COUNT_INTERVAL)
        };
        if self.counted_at.is_none_or(|time| now - time >= interval) {
            self.record_count(core.count_stored_bytes(), now, state);
        }
    }

    /// Takes a `byte_count` from a pass that began at `start_time`, unless a later pass has ended.
    pub fn record_count(&mut self, byte_count: u64, start_time: Timestamp, state: &ServerState) {
        if self.counted_at.is_none_or(|time| time <= start_time) {
            self.counted_at = Some(start_time);
            let old_bytes = std::mem::replace(&mut self.byte_count, byte_count);
            state
                .disk
                .stored_bytes
                .fetch_add(byte_count.wrapping_sub(old_bytes), Ordering::Relaxed);
            state.disk.update_growth_refusal();
        }
    }
}

/// Returns the largest size of the data whose final checkpoint fits `capacity_bytes`. One more segment is
/// prepared than is needed. A quarter is for the unused ends of segments, and for the writes that
/// primaries admit before they learn of the limit.
fn compute_max_checkpoint_bytes(capacity_bytes: u64) -> u64 {
    let segment_bytes = LogOptions::new(false, 0).segment_bytes;
    capacity_bytes.saturating_sub(2 * segment_bytes) / 4 * 3
}

/// Returns the space for new files of the pool in `directory`, or `u64::MAX` if its file system reports no size.
pub(crate) fn read_free_bytes(directory: &Path) -> u64 {
    rustix::fs::statvfs(directory).map_or(u64::MAX, |statistics| compute_free_bytes(&statistics))
}

/// Each file needs an inode as well as blocks. A total of 0 means that the file system reports no such limit.
fn compute_free_bytes(statistics: &StatVfs) -> u64 {
    let block_bytes = statistics.f_bavail.saturating_mul(statistics.f_frsize);
    let inode_bytes = statistics.f_favail.saturating_mul(LogOptions::new(true, 0).segment_bytes);
    let limits = [(statistics.f_blocks, block_bytes), (statistics.f_files, inode_bytes)];
    let reported_limits = limits.into_iter().filter(|&(total_count, _)| total_count > 0);
    reported_limits.map(|(_, free_bytes)| free_bytes).min().unwrap_or(u64::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn free_space_is_limited_by_blocks_and_by_inodes() {
        for (f_blocks, f_files, f_favail, expected) in [
            (1 << 20, 1000, 1000, 1 << 30),
            (1 << 20, 1000, 2, 64 << 20),
            (1 << 20, 1000, 0, 0),
            (1 << 20, 0, 0, 1 << 30),
            (0, 0, 0, u64::MAX),
        ] {
            let (f_bavail, f_frsize) = (1 << 18, 4096);
            let base = rustix::fs::statvfs(".").unwrap();
            let statistics = StatVfs { f_blocks, f_files, f_favail, f_bavail, f_frsize, ..base };
            assert_eq!(compute_free_bytes(&statistics), expected);
        }
    }
}
