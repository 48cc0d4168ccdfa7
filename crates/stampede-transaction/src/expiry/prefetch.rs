//! What the sweeps of several partitions will access, level by level (see [`stampede_base::prefetch`]).

use stampede_base::prefetch::Lookups;
use stampede_metadata::CLOCK_GROUP;
use stampede_protocol::mutation::Space;
use stampede_protocol::time::Timestamp;
use stampede_state::PartitionState;
use stampede_store::prefetch::prefetch_value;

use crate::prefetch::{EXPIRY_KEY_BYTES, UNDO_BYTES, prefetch_row};
use crate::service::Timer;
use crate::{Engine, PartitionService};

/// The number of rows that are prefetched for one sweep.
const MAX_ROW_COUNT: usize = 8;

impl Engine {
    /// Makes all passes for those of `partitions` whose sweep is due at `now`. It reads their services, and
    /// what [`PartitionState::prefetch_stores`] loads.
    pub fn prefetch_sweeps<'a>(
        &self,
        partitions: impl Iterator<Item = (&'a PartitionService, &'a PartitionState)> + Clone,
        now: Timestamp,
    ) {
        let sweeps = partitions.filter(|(service, _)| service.is_timer_due(Timer::Expiry, now));
        for (_, state) in sweeps.clone() {
            state.prefetch_expiry_start(MAX_ROW_COUNT / 2 * EXPIRY_KEY_BYTES);
            state.prefetch_undo(UNDO_BYTES);
            prefetch_value(state.get_store(Space::Metadata));
        }
        let mut lookups = Lookups::new();
        for (service, state) in sweeps {
            let clock_ms = service.expiry.get_clock_ms(now);
            let rows = state.iterate_first_expiring_rows().take(MAX_ROW_COUNT);
            for (_, key) in rows.take_while(|&(expiry_ms, _)| expiry_ms <= clock_ms) {
                let hash = state.get_store(Space::Rows).hash_group(key.group);
                prefetch_row(self, &mut lookups, state, hash, false);
            }
            lookups.add(state.get_store(Space::Metadata), CLOCK_GROUP);
        }
        while lookups.advance_lookups() {}
    }
}
