//! Reads each row with pending writes at its resolved timestamp, the lowest vote of those writes (R27).

use std::collections::BTreeMap;

use crate::history::RowAt;
use stampede_mutation::is_mutated;
use stampede_protocol::id::LogIndex;
use stampede_protocol::mutation::Space;
use stampede_protocol::time::CommitTimestamp;
use stampede_state::Intent;
use stampede_store::Record;

use crate::scan::context::ScanContext;
use crate::scan::is_in_table;

/// The rows of one table that intents write.
pub(super) struct PendingRows<'a, 'context> {
    pub context: &'a ScanContext<'a, 'context>,
    /// The index and the vote of the first intent, by group and sort key.
    first_intents: BTreeMap<[&'a [u8]; 2], (LogIndex, CommitTimestamp)>,
    /// The size of all intents.
    pub work_bytes: usize,
}

impl<'a, 'context> PendingRows<'a, 'context> {
    pub fn new(context: &'a ScanContext<'a, 'context>, table: &[u8]) -> Self {
        let (mut first_intents, mut work_bytes) = (BTreeMap::new(), 0);
        for (index, payload) in context.primary.get_state().get_intents().iterate() {
            work_bytes += payload.len();
            let vote = Intent::decode(payload).expect("a primary logs valid intents").header.vote;
            for key in
                Intent::iterate_written_keys(payload).filter(|key| is_in_table(key.group, table))
            {
                first_intents.entry([key.group, key.sort_key]).or_insert((index, vote));
            }
        }
        Self { context, first_intents, work_bytes }
    }

    pub fn has_intent_before(&self, index: LogIndex) -> bool {
        self.first_intents.values().any(|&(other, _)| other < index)
    }

    /// Returns the row of `record` without the additions that may have passed a pending one. Returns `None`
    /// if it could then lack a change at or below `min_timestamp`, or the history does not reach that far.
    #[inline]
    pub fn resolve_row(
        &self,
        Record { key, version, .. }: Record,
        min_timestamp: CommitTimestamp,
    ) -> Option<RowAt> {
        let intent = self.first_intents.get(&[key.group, key.sort_key]).copied();
        let Some((_, vote)) = intent
            .filter(|&(index, _)| index < version && !is_mutated("scan-reads-mixed-additions"))
        else {
            return Some(RowAt::Current);
        };
        let history = self.context.open_history(vote).ok().filter(|_| vote >= min_timestamp)?;
        let rows = self.context.primary.get_state().get_store(Space::Rows);
        Some(history.read_row(key, rows.hash_group(key.group)))
    }
}
