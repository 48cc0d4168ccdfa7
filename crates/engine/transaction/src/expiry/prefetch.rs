//! What the sweeps of several partitions will access, level by level (see [`stampede_base::prefetch`]).

use arrayvec::ArrayVec;
use stampede_base::prefetch::Lookups;
use stampede_partition::execution::decode_row;
use stampede_partition::metadata::CLOCK_GROUP;
use stampede_protocol::mutation::Space;
use stampede_protocol::operation::{ExpiryUpdate, split_group, write_group};
use stampede_protocol::time::Timestamp;
use stampede_state::PartitionState;
use stampede_store::prefetch::prefetch_value;
use stampede_store::{GroupHash, Key, PrefetchPath};

use crate::prefetch::{EXPIRY_KEY_BYTES, UNDO_BYTES, prefetch_row};
use crate::service::Timer;
use crate::{Engine, PartitionService};

/// The number of rows that are prefetched for one sweep.
const MAX_ROW_COUNT: usize = 8;
/// The number of rows whose `on_expire` is prefetched for all sweeps. Those are rows with a sort key, because
/// one partition key usually has several holds.
const MAX_SORTED_ROW_COUNT: usize = 128;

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
        let (mut lookups, mut sorted_rows) =
            (Lookups::new(), ArrayVec::<_, MAX_SORTED_ROW_COUNT>::new());
        for (service, state) in sweeps {
            let clock_ms = service.expiry.get_clock_ms(now);
            let rows = state.iterate_first_expiring_rows().take(MAX_ROW_COUNT);
            for (_, key) in rows.take_while(|&(expiry_ms, _)| expiry_ms <= clock_ms) {
                let hash = state.get_store(Space::Rows).hash_group(key.group);
                prefetch_row(
                    self,
                    &mut lookups,
                    state,
                    hash,
                    PrefetchPath::new(key.sort_key, false),
                );
                if !key.sort_key.is_empty() {
                    _ = sorted_rows.try_push((state, key, hash));
                }
            }
            lookups.add(state.get_store(Space::Metadata), CLOCK_GROUP);
        }
        while lookups.advance_lookups() {}
        if !sorted_rows.is_empty() {
            self.prefetch_updated_rows(&sorted_rows);
        }
    }

    /// Makes all passes for the rows that the `on_expire` of each of `expiring_rows` updates.
    #[inline(never)]
    fn prefetch_updated_rows(&self, expiring_rows: &[(&PartitionState, Key, GroupHash)]) {
        let (mut lookups, mut group) = (Lookups::new(), Vec::new());
        for &(state, key, hash) in expiring_rows {
            let rows = state.get_store(Space::Rows);
            let on_expire =
                rows.get_with_hash(key, hash).map(|record| decode_row(record.value).on_expire);
            for update in ExpiryUpdate::iterate(on_expire.unwrap_or_default()) {
                group.clear();
                write_group(&mut group, update.table, split_group(key.group).unwrap_or_default().1);
                let path = PrefetchPath::new(update.get_sort_key().unwrap_or_default(), false);
                prefetch_row(self, &mut lookups, state, rows.hash_group(&group), path);
            }
        }
        while lookups.advance_lookups() {}
    }
}
