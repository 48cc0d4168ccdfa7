//! Describes the rows that one entry has written as changes.

use stampede_protocol::feed::{ChangeKind, QueuedChange};
use stampede_protocol::id::TransactionId;
use stampede_protocol::mutation::Space;
use stampede_protocol::transaction::StoredRow;
use stampede_state::PartitionState;
use stampede_store::Key;

/// Reads the changes of one transaction or expiry from the state to which it has been applied.
pub(super) struct ChangeReader {
    /// The change of an absent row.
    removal_kind: ChangeKind,
    transaction_id: Option<TransactionId>,
}

impl ChangeReader {
    pub fn new(removal_kind: ChangeKind, transaction_id: Option<TransactionId>) -> Self {
        Self { removal_kind, transaction_id }
    }

    #[inline]
    pub fn read_change<'a>(&self, state: &'a PartitionState, key: Key<'a>) -> QueuedChange<'a> {
        let mut change = QueuedChange {
            group: key.group,
            sort_key: key.sort_key,
            kind: self.removal_kind,
            version: 0,
            transaction_id: self.transaction_id,
            row: None,
        };
        if let Some(record) = state.get_store(Space::Rows).get(key) {
            let StoredRow { version, row, .. } =
                StoredRow::decode(record.value).expect("stored rows are valid");
            (change.kind, change.version) = (ChangeKind::Write, version.unwrap_or(record.version));
            change.row = Some(row);
        }
        change
    }
}
