//! Converts the intents and decisions of data directory format 3 and backup format 1.
//!
//! There they are mutations, keyed by the two varints of their attempt.

use serde::Deserialize;
use stampede_protocol::commit::AttemptId;
use stampede_protocol::frame::decode;
use stampede_protocol::id::{LogIndex, PartitionId};
use stampede_protocol::mutation::{Mutation, Space};
use stampede_protocol::time::CommitTimestamp;

use crate::intent::{Decision, Intent, IntentBody, IntentHeader};
use crate::pending::PendingTable;

#[derive(Deserialize)]
struct StoredPrepare<'a> {
    order: [u8; 8],
    _reservation: Option<u64>,
    operations: &'a [u8],
}

/// Applies `mutation` of the entry `index` to `table`, which holds its space. Returns `None` if it is
/// malformed.
#[cold]
pub(crate) fn apply_keyed_item(
    table: &mut PendingTable,
    mutation: Mutation,
    index: LogIndex,
) -> Option<()> {
    let mut payload = Vec::new();
    let existing = if mutation.space == Space::Intents {
        let (home, issuer, number): (PartitionId, u64, u64) = decode(mutation.group).ok()?;
        let attempt = AttemptId { issuer, number };
        if let Some(value) = mutation.value {
            let StoredPrepare { order, operations, .. } = decode(value).ok()?;
            let header = IntentHeader {
                home,
                attempt,
                order: u64::from_le_bytes(order),
                vote: CommitTimestamp::ZERO,
            };
            Intent { header, body: IntentBody::Operations(operations) }.write(&mut payload);
        }
        table.iterate().find(|(_, other)| {
            Intent::decode(other).is_some_and(|Intent { header, .. }| {
                header.home == home && header.attempt == attempt
            })
        })
    } else {
        let (issuer, number) = decode(mutation.group).ok()?;
        let attempt = AttemptId { issuer, number };
        if let Some(value) = mutation.value {
            Decision {
                attempt,
                timestamp: CommitTimestamp::UNDATED,
                intents: decode(value).ok()?,
                bindings: Default::default(),
            }
            .write(&mut payload);
        }
        table.iterate().find(|(_, other)| {
            Decision::decode(other).is_some_and(|other| other.attempt == attempt)
        })
    };
    if let Some((existing_index, _)) = existing {
        table.resolve_item(existing_index, index);
    }
    if mutation.value.is_some() {
        table.insert_item(index, &payload);
    }
    Some(())
}
