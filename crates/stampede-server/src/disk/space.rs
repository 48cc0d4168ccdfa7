//! Measures the data and the free space for the log, and refuses growth at the disk limit.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use stampede_core::Durability;
use stampede_wal::{LogOptions, SpaceSample, SyncReport};

use super::DiskQueue;
use crate::growth::read_data_bytes;
use crate::state::ServerState;
use crate::worker::Message;

/// The interval until every worker has published the size of its data.
const FIRST_SAMPLE_INTERVAL: Duration = Duration::from_millis(2);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
/// The interval while the log could grow by [`AMPLE_BYTES`] beyond twice its size. A sample visits
/// every replica.
const SLOW_SAMPLE_INTERVAL: Duration = Duration::from_millis(450);
const AMPLE_BYTES: u64 = 1 << 30;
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
    let sizes = statuses.map(|status| status.published_at.map(|_| status.core.byte_count));
    let Some(data_bytes) = sizes.sum() else { return FIRST_SAMPLE_INTERVAL };
    let own_bytes = state.disk.lock_log().writer.get_metrics().disk_bytes;
    let free_bytes = read_free_bytes(&state.options.data_directory);
    let available_bytes = free_bytes.saturating_add(own_bytes);
    let capacity_bytes = available_bytes.min(state.options.disk_limit_bytes);
    let report = |index, report| state.send_message(index, Message::Synced(report));
    let max_data_bytes = state.disk.update_space(
        SpaceSample { data_bytes, capacity_bytes, available_bytes },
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
        let SpaceSample { data_bytes, capacity_bytes, .. } = sample;
        if data_bytes > max_data_bytes {
            if !self.is_out_of_space.swap(true, Ordering::Relaxed) {
                tracing::warn!(data_bytes, capacity_bytes, "disk limit reached; refusing growth");
            }
        } else if data_bytes <= max_data_bytes - max_data_bytes / HYSTERESIS_DIVISOR
            && self.is_out_of_space.swap(false, Ordering::Relaxed)
        {
            tracing::info!(data_bytes, capacity_bytes, "below the disk limit again");
        }
        max_data_bytes
    }
}

/// Returns the largest size of the data whose final checkpoint fits `capacity_bytes`. Its batches
/// leave up to a quarter of each segment unused, and one more segment is prepared than is needed.
fn compute_max_checkpoint_bytes(capacity_bytes: u64) -> u64 {
    let segment_bytes = LogOptions::new(false, 0).segment_bytes;
    capacity_bytes.saturating_sub(2 * segment_bytes) / 4 * 3
}

/// Returns the free space of `directory`, or `u64::MAX` if its file system reports no size.
pub(crate) fn read_free_bytes(directory: &Path) -> u64 {
    let statistics = rustix::fs::statvfs(directory).ok();
    (statistics.filter(|statistics| statistics.f_blocks > 0))
        .map_or(u64::MAX, |statistics| statistics.f_bavail.saturating_mul(statistics.f_frsize))
}
