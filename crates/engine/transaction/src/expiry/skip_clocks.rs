//! Tells every later primary that a scan has shown overdue rows as absent (R43).
//!
//! Only the primary that has skipped them knows the ranges. So it logs its clock for their group, and an `on_expire`
//! first deletes each target of that group that had expired by then, as a request for that row would have.

use std::ops::Bound;

use stampede_mutation::is_mutated;
use stampede_partition::metadata::{SKIP_CLOCK_GROUP, decode_record, delete_record, write_record};
use stampede_protocol::cluster_version::ClusterVersion;
use stampede_protocol::mutation::Space;
use stampede_store::Key;

use crate::context::Context;

/// The number of earlier records that one skip visits.
const MAX_VISITED_RECORD_COUNT: usize = 64;

/// Adds to the open entry that a scan skips rows of `group`, and deletes records that no longer concern any row.
pub(crate) fn log_skip_clock(context: &mut Context, group: &[u8], clock_ms: u64) {
    if context.messenger.view.cluster_version < ClusterVersion::THIRD
        || read_skip_clock_ms(context, group) >= Some(clock_ms)
        || is_mutated("skip-is-not-logged")
    {
        return;
    }
    let state = context.primary.get_state();
    let first_expiry_ms = state.iterate_expiring_rows().next().map(|(expiry_ms, _)| expiry_ms);
    let range = (Bound::Unbounded, Bound::Unbounded);
    let outdated_groups = Vec::from_iter(
        (state.get_store(Space::Metadata).scan(SKIP_CLOCK_GROUP, range, false))
            .take(MAX_VISITED_RECORD_COUNT)
            .filter(|record| Some(decode_record(record.value)) < first_expiry_ms)
            .filter(|record| record.key.sort_key != group)
            .map(|record| record.key.sort_key.to_vec()),
    );
    for outdated_group in &outdated_groups {
        delete_record(&mut context.primary, Space::Metadata, to_key(outdated_group));
    }
    write_record(&mut context.primary, Space::Metadata, to_key(group), &clock_ms);
}

/// Returns the partition's clock at the last skip of rows of `group`.
pub(super) fn read_skip_clock_ms(context: &Context, group: &[u8]) -> Option<u64> {
    let record = context.primary.get_state().get_store(Space::Metadata).get(to_key(group))?;
    Some(decode_record(record.value))
}

fn to_key(group: &[u8]) -> Key<'_> {
    Key { group: SKIP_CLOCK_GROUP, sort_key: group }
}
