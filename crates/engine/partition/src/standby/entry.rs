//! The one entry with which a request to a standby takes effect.

use stampede_protocol::id::LogIndex;
use stampede_protocol::mutation::{Mutation, Space, VersionedMutation};
use stampede_replication::PrimaryHandle;
use stampede_store::{Key, Record};

/// The size of the records that one request applies, and likewise of those that it deletes.
pub(super) const STEP_BYTES: usize = 512 << 10;
/// Small records take this many times longer than large rows of the same total size.
const WORK_FACTOR: usize = 4;

/// Records that are applied together, each with its own version.
pub struct ImportEntry {
    /// Concatenated [`VersionedMutation`]s.
    pub records: Vec<u8>,
    /// The records of entries that precede it, and that have no effect without it.
    earlier_entries: Vec<Vec<u8>>,
    index: LogIndex,
    deleted_bytes: usize,
    is_incomplete: bool,
}

impl ImportEntry {
    /// Creates an empty entry that will have `index`.
    pub fn new(index: LogIndex) -> Self {
        Self {
            records: Vec::new(),
            earlier_entries: Vec::new(),
            index,
            deleted_bytes: 0,
            is_incomplete: false,
        }
    }

    /// Returns whether the entry has no records and leaves no work.
    pub fn is_empty(&self) -> bool {
        self.records.is_empty() && !self.is_incomplete
    }

    /// Returns whether the request leaves work for a further entry.
    pub fn is_incomplete(&self) -> bool {
        self.is_incomplete
    }

    /// Records that the request leaves work for a further entry.
    pub fn mark_incomplete(&mut self) {
        self.is_incomplete = true;
    }

    /// Moves the records so far to an earlier entry, which may commit without this one.
    pub(crate) fn split_entry(&mut self) {
        self.earlier_entries.push(std::mem::take(&mut self.records));
        self.index += 1;
    }

    /// Adds the metadata record `key` with `value`.
    pub fn put_metadata(&mut self, key: Key, value: &[u8]) {
        self.add_mutation(Space::Metadata, key, Some(value));
    }

    /// Adds the record `key` of `space`, or its deletion if `value` is `None`.
    pub fn add_mutation(&mut self, space: Space, key: Key, value: Option<&[u8]>) {
        let mutation = Mutation { space, group: key.group, sort_key: key.sort_key, value };
        VersionedMutation { version: self.index, mutation }.write(&mut self.records);
    }

    /// Deletes the first of `records`, up to a size of `max_bytes`. Returns whether those were all.
    pub fn delete_records<'a>(
        &mut self,
        records: impl Iterator<Item = (Space, Record<'a>)>,
        max_bytes: usize,
    ) -> bool {
        let max_bytes = self.deleted_bytes + max_bytes;
        for (space, Record { key, value, .. }) in records {
            if self.deleted_bytes >= max_bytes {
                self.is_incomplete = true;
                return false;
            }
            self.deleted_bytes += key.group.len() + key.sort_key.len() + value.len();
            self.add_mutation(space, key, None);
        }
        true
    }

    /// Logs the records, and returns the work to charge to the budget of the turn. No other entry may be open.
    pub fn write_to_log(self, primary: &mut PrimaryHandle) -> usize {
        let mut work = self.deleted_bytes;
        for records in self.earlier_entries.into_iter().chain([self.records]) {
            if !records.is_empty() {
                primary.open_entry().write_import(&records);
                primary.finish_entry();
                work += WORK_FACTOR * records.len();
            }
        }
        work
    }
}
