//! Starts a queued fetch once the server has the memory for its image.

use stampede_mutation::is_mutated;
use stampede_protocol::limits::MAX_MEMORY_EXCESS_BYTES;

use crate::coverage_marks::Mark;
use crate::{Context, LocalCopy, Replica};

/// Images and the copies that they replace may overlap in this part of the free memory. The rest is left
/// for logs, buffers and new rows.
const FREE_MEMORY_DIVISOR: u64 = 2;
/// This part of the limit does not count as free, because a compaction may need it.
const RESERVE_DIVISOR: u64 = 16;

/// The result of [`Replica::start_fetch`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum FetchAdmission {
    /// The fetch runs.
    Started,
    /// The fetch stays queued until earlier ones have ended, and the memory of replaced copies is free.
    Deferred,
    /// No fetch is queued any more. The primary repeats its request if it still holds.
    Dropped,
}

impl LocalCopy {
    /// Returns the expected memory of the image that is queued or being fetched.
    pub fn estimate_fetch_bytes(&self) -> u64 {
        self.receiver.get_demand().map_or(0, |demand| demand.byte_count)
    }

    /// Returns whether the outdated copy has left memory to make room for an image.
    pub fn is_unloaded(&self) -> bool {
        self.unloaded_bytes.is_some()
    }
}

impl Replica {
    /// Starts the queued fetch, on a worker whose running fetches and unfreed copies take `pending_bytes`.
    /// The other workers have reserved `reserved_bytes` for their images.
    ///
    /// An image that does not fit beside them runs alone, and in the memory of the outdated copy.
    pub fn start_fetch(
        &mut self,
        pending_bytes: u64,
        reserved_bytes: u64,
        context: &mut Context<'_>,
    ) -> FetchAdmission {
        let Self { consensus, copy } = self;
        let is_queued = !copy.receiver.has_stream();
        let Some(demand) = copy.receiver.get_demand().filter(|_| is_queued) else {
            return FetchAdmission::Dropped;
        };
        let limit_bytes = context.turn.settings.memory_limit_bytes;
        let resident_bytes = context.turn.resources.resident_bytes;
        let budget_bytes = (limit_bytes - limit_bytes / RESERVE_DIVISOR)
            .saturating_sub(resident_bytes)
            / FREE_MEMORY_DIVISOR
            / u64::from(context.cluster.info.worker_count);
        if pending_bytes + demand.byte_count > budget_bytes
            || context.shared.disk.is_enabled()
                && context.turn.is_fault_injected(Mark::ImageMemoryWithheld)
        {
            let old_bytes = copy.unloaded_bytes.unwrap_or(copy.state.get_byte_count());
            let growth_bytes = demand.byte_count.saturating_sub(old_bytes);
            let is_within_limit = |added_bytes: u64| {
                (resident_bytes + added_bytes).saturating_sub(limit_bytes)
                    <= MAX_MEMORY_EXCESS_BYTES
            };
            // Without a log on disk an unloaded copy is lost, and no recovery can continue from it.
            let is_only_in_memory = !context.shared.disk.is_enabled() && copy.log.has_copy();
            let required_bytes = if is_only_in_memory { demand.byte_count } else { growth_bytes };
            let must_wait_for_workers = reserved_bytes > 0
                && required_bytes > 0
                && !copy.is_unloaded()
                && !is_within_limit(required_bytes + reserved_bytes);
            let is_redundant =
                demand.is_redundant && consensus.get_live_primary(context.get_view()).is_some();
            if pending_bytes > 0
                || is_redundant && (context.turn.resources.is_compacting || must_wait_for_workers)
            {
                return FetchAdmission::Deferred;
            } else if is_redundant && growth_bytes > 0 && !is_within_limit(growth_bytes) {
                context.record_mark(Mark::ImageExceedsMemory);
                copy.cancel_fetch(context);
                return FetchAdmission::Dropped;
            } else if is_redundant
                && copy.log.has_copy()
                && !(is_only_in_memory && is_within_limit(required_bytes))
            {
                context.record_mark(Mark::OutdatedCopyUnloaded);
                if is_mutated("unloaded-copy-leaves-the-disk") {
                    copy.write_tombstone(copy.log.get_last_position(), context);
                } else {
                    copy.delete_copy(copy.log.get_last_position(), context);
                }
                copy.unloaded_bytes = Some(old_bytes);
                return FetchAdmission::Deferred;
            }
        }
        copy.receiver.start_fetch(copy.hard_state.epoch, &copy.records, context);
        FetchAdmission::Started
    }
}
