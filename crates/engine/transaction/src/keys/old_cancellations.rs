//! Keeps the answers that the builds of directory formats 3 and 4 have given to status queries (R34).
//!
//! Their cancellations hold no answer, and the floor that an upgrade creates knows no earlier history.

use stampede_partition::execution::decode_row;
use stampede_partition::metadata::{OLD_CREATION_GROUP, OLD_MAX_CLOCK_SKEW_MS, read_metadata};
use stampede_protocol::RowRef;
use stampede_protocol::id::Lineage;
use stampede_protocol::idempotency::{PERIOD_START_FIELD, is_key_group, read_digest};
use stampede_protocol::mutation::{Mutation, Space};
use stampede_protocol::transaction::StoredRow;
use stampede_replication::get_restore_index;

use super::{DEFAULT_RETENTION_MS, parse_date, read_old_history};
use crate::context::Context;

/// Adds to the open entry, which creates the floor, the period for which those builds answer `aborted` under each
/// cancelled key.
pub(super) fn store_old_answers(context: &mut Context) {
    let (state, floor) = (context.primary.get_state(), &context.service.key_floor);
    // Format 5 has stored its answers. Format 3 has not dated its losses, so it may have answered wrongly after one.
    if read_metadata::<u64>(state, OLD_CREATION_GROUP).is_some()
        || get_restore_index(state) > 0
        || context.primary.get_epoch().get_lineage() != Lineage::default()
    {
        return;
    }
    let (history, present) = (read_old_history(context), floor.creation);
    let mut records = Vec::new();
    for record in
        state.get_store(Space::Rows).iterate().filter(|record| is_key_group(record.key.group))
    {
        let stored = decode_row(record.value);
        let row = RowRef::from_trusted_bytes(stored.row);
        if read_digest(row).is_some() || row.get_field(PERIOD_START_FIELD).is_some() {
            continue;
        }
        let gap_end_ms =
            history.get_loss_ms().max(history.get_short_retention_end_ms(Some(record.key)));
        let skew_ms = if parse_date(record.key).is_some() { OLD_MAX_CLOCK_SKEW_MS } else { 0 };
        // The partition's clock omits downtime, so this time errs late.
        let gap_end_unix_ms = gap_end_ms.map_or(0, |end_ms| {
            (present.unix_ms + skew_ms + 1).saturating_sub(present.clock_ms.saturating_sub(end_ms))
        });
        let start_ms =
            gap_end_unix_ms.max(present.unix_ms.saturating_sub(DEFAULT_RETENTION_MS) + 1);
        let (row, mut value) = (row.to_row().with(PERIOD_START_FIELD, start_ms as i64), Vec::new());
        StoredRow { row: row.to_ref().as_bytes(), ..stored }.encode(&mut value);
        records.push((record.key.group.to_vec(), record.key.sort_key.to_vec(), value));
    }
    for (group, sort_key, value) in &records {
        context.primary.open_entry().write_mutation(Mutation {
            space: Space::Rows,
            group,
            sort_key,
            value: Some(value),
        });
    }
}
