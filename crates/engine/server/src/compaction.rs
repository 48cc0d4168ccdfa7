//! Decides when the stores are compacted, so that the memory of deleted and resized rows serves others.

use std::sync::Arc;
use std::time::{Duration, Instant};

use stampede_store::{Compaction, measure_heap_usage};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::growth::get_memory_limit;
use crate::memory::read_resident_bytes;
use crate::state::ServerState;
use crate::worker::Message;

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
const COMPLETION_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// A compaction visits every record, so it waits until it can free this fraction of the limit.
const THRESHOLD_DIVISOR: u64 = 32;
/// The same above the limit, where it also bounds the memory that a compaction adds until it ends.
const URGENT_THRESHOLD_DIVISOR: u64 = 64;
const MAX_URGENT_THRESHOLD_BYTES: u64 = 128 << 20;
/// Below the limit, a compaction adds at most this fraction of it, and half of the free memory.
const GROWTH_BUDGET_DIVISOR: u64 = 16;
/// After a compaction that left most of its chunks in use, the next waits this many times as long.
const BACKOFF_FACTOR: u32 = 4;
/// A replay spends no time on compactions while this fraction of the limit is free.
const REPLAY_HEADROOM_DIVISOR: u64 = 4;

/// Returns the reclaimable bytes from which a compaction starts.
fn compute_threshold(resident_bytes: u64, limit_bytes: u64) -> u64 {
    if resident_bytes <= limit_bytes {
        return limit_bytes / THRESHOLD_DIVISOR;
    }
    MAX_URGENT_THRESHOLD_BYTES.min(limit_bytes / URGENT_THRESHOLD_DIVISOR)
}

/// Returns the new memory that a compaction may take for records that fit in no used chunk.
fn compute_growth_budget(resident_bytes: u64, limit_bytes: u64) -> u64 {
    match limit_bytes.checked_sub(resident_bytes) {
        Some(free_bytes) => (free_bytes / 2).min(limit_bytes / GROWTH_BUDGET_DIVISOR),
        None => compute_threshold(resident_bytes, limit_bytes),
    }
}

/// Returns whether a compaction runs, or the reclaimable memory warrants one.
pub(crate) fn is_compaction_due(resident_bytes: u64, limit_bytes: u64) -> bool {
    let usage = measure_heap_usage();
    usage.is_compacting
        || usage.reclaimable_bytes as u64 >= compute_threshold(resident_bytes, limit_bytes)
}

/// Compacts the stores between the segments of a replay, which otherwise keeps the pages of every row size in the log.
pub(crate) struct ReplayCompactor {
    limit_bytes: u64,
    /// The size of the heap after the last compaction that has not reduced it, or 0.
    incompressible_bytes: u64,
}

impl ReplayCompactor {
    pub fn new(limit_bytes: u64) -> Self {
        Self { limit_bytes, incompressible_bytes: 0 }
    }

    /// Runs the compactions that are due. `start_passes` passes one to all workers, and `wait_for_workers`
    /// returns once they are idle.
    pub fn compact_if_due(
        &mut self,
        start_passes: impl Fn(Arc<Compaction>),
        wait_for_workers: impl Fn(),
    ) {
        let limit_bytes = self.limit_bytes;
        let measure_heap_bytes = || measure_heap_usage().resident_bytes as u64;
        while let Some(resident_bytes) = read_resident_bytes()
            && resident_bytes > limit_bytes - limit_bytes / REPLAY_HEADROOM_DIVISOR
            && is_compaction_due(resident_bytes, limit_bytes)
            && measure_heap_bytes()
                >= self.incompressible_bytes + compute_threshold(resident_bytes, limit_bytes)
        {
            wait_for_workers();
            let old_bytes = measure_heap_bytes();
            let budget_bytes = compute_growth_budget(resident_bytes, limit_bytes);
            let Some(compaction) = Compaction::start_evacuation(budget_bytes as usize) else {
                return;
            };
            // The last worker that drops it releases the empty chunks.
            start_passes(Arc::new(compaction));
            wait_for_workers();
            let new_bytes = measure_heap_bytes();
            tracing::debug!(old_bytes, new_bytes, "compacted the stores during the replay");
            if new_bytes >= old_bytes {
                self.incompressible_bytes = new_bytes;
                return;
            }
        }
    }
}

pub(crate) async fn compact_stores(state: Arc<ServerState>) {
    loop {
        let limit_bytes = get_memory_limit(&state);
        let (resident_bytes, start) = (read_resident_bytes().unwrap_or(0), Instant::now());
        if !is_compaction_due(resident_bytes, limit_bytes) {
            state.wait_for_tick(CHECK_INTERVAL).await;
            continue;
        }
        let growth_budget_bytes = compute_growth_budget(resident_bytes, limit_bytes);
        state.lock_resources().is_compacting = true;
        let result = run_compaction(&state, growth_budget_bytes as usize).await;
        state.lock_resources().is_compacting = false;
        if result != Some(true) {
            sleep(CHECK_INTERVAL.max(start.elapsed()) * BACKOFF_FACTOR).await;
        }
    }
}

/// Returns whether most of the evacuated chunks became empty, or `None` if none was selected.
async fn run_compaction(state: &ServerState, growth_budget_bytes: usize) -> Option<bool> {
    let selection = spawn_blocking(move || Compaction::start_evacuation(growth_budget_bytes));
    let compaction = Arc::new(selection.await.ok()??);
    state.broadcast_message(|| Message::Compact(Arc::clone(&compaction)));
    while Arc::strong_count(&compaction) > 1 {
        sleep(COMPLETION_POLL_INTERVAL).await;
    }
    let mut compaction = Arc::into_inner(compaction)?;
    let evacuated_count = compaction.get_chunk_count();
    let released_count = spawn_blocking(move || compaction.release_chunks()).await.ok()?;
    tracing::debug!(evacuated_count, released_count, "compacted the stores");
    Some(2 * released_count > evacuated_count)
}
