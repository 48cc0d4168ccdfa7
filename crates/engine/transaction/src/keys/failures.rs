//! Stores the row of a failed request as a packed key, and a template that equal failures share.

use stampede_mutation::is_mutated;
use stampede_partition::execution::{Execution, decode_row};
use stampede_protocol::RowRef;
use stampede_protocol::cluster_version::ClusterVersion;
use stampede_protocol::id::LogIndex;
use stampede_protocol::idempotency::{is_failure, read_digest};
use stampede_protocol::mutation::{Mutation, Space};
use stampede_protocol::transaction::StoredRow;
use stampede_state::{EntryWriter, FailureTemplate, Fingerprint, PackedKey, PartitionState};
use stampede_store::Key;

use crate::context::Context;

/// A template is written again this often within the lifetime of its keys.
const RENEWALS_PER_LIFETIME: u64 = 32;

/// What the log holds for the row of a failed request.
pub(crate) struct PackedFailure<'a> {
    key: PackedKey,
    template: FailureTemplate<'a>,
    /// It is `None` if the stored template outlasts the key.
    template_expiry_ms: Option<u64>,
}

impl<'a> PackedFailure<'a> {
    /// Returns `None` unless `execution` only inserts such a row, and the id of its template is free or its own.
    #[inline]
    pub fn from_execution(context: &Context, execution: &'a Execution) -> Option<Self> {
        let [access] = execution.get_accesses() else { return None };
        let fingerprint = Fingerprint::from_key(access.key)?;
        if !access.is_write()
            || access.stored_length > 0
            || context.messenger.view.cluster_version < ClusterVersion::THIRD
        {
            return None;
        }
        let (expiry_ms, row) = (access.get_expiry_ms(), access.get_staged_row().as_bytes());
        let (key, template) = PackedKey::from_failure(
            fingerprint,
            StoredRow { expiry_ms, row, ..StoredRow::default() },
        )?;
        let record = context.primary.get_state().get_store(Space::Rows).get(template.get_key());
        let stored = record.map(|record| decode_row(record.value));
        if stored.is_some_and(|stored| stored.row != template.fields)
            && !is_mutated("failure-takes-another-template")
        {
            return None;
        }
        let expiry_ms = key.to_ref().get_expiry_ms();
        let is_current = stored.is_some_and(|stored| {
            stored.expiry_ms >= Some(expiry_ms) || is_mutated("template-expires-before-its-key")
        });
        let margin_ms = expiry_ms.saturating_sub(context.get_clock_ms()) / RENEWALS_PER_LIFETIME;
        Some(Self {
            key,
            template,
            template_expiry_ms: (!is_current).then_some(expiry_ms + margin_ms),
        })
    }

    /// Adds the records to `entry`.
    pub fn write_records(self, entry: &mut EntryWriter) {
        if let expiry_ms @ Some(_) = self.template_expiry_ms {
            let (Key { group, sort_key }, mut value) = (self.template.get_key(), Vec::new());
            StoredRow { expiry_ms, row: self.template.fields, ..StoredRow::default() }
                .encode(&mut value);
            entry.write_mutation(Mutation {
                space: Space::Rows,
                group,
                sort_key,
                value: Some(&value),
            });
        }
        entry.write_packed_key(self.key);
    }
}

/// Returns the number of failed requests whose row or template was written at `min_version` or later. All rows of
/// `state` must be keys.
pub(crate) fn count_recent_failures(state: &PartitionState, min_version: LogIndex) -> usize {
    let rows = state.get_store(Space::Rows);
    let unpacked_failures = rows.iterate().filter(|record| {
        let row = RowRef::from_trusted_bytes(decode_row(record.value).row);
        is_failure(row) && read_digest(row).is_some()
    });
    let templates = (state.get_keys().iterate_after(None))
        .filter_map(|key| FailureTemplate::find_record(rows, key.get_template_id()?));
    unpacked_failures.chain(templates).filter(|record| record.version >= min_version).count()
}
