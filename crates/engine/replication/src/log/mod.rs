//! The log of one replica: its entries, how far they are committed and applied, and its configurations.

mod buffer;
pub(crate) mod continuation;
mod entry;

use std::ops::Deref;

use stampede_protocol::frame::encode;
use stampede_protocol::id::{Epoch, LogIndex, LogPosition, ServerId};
use stampede_protocol::image::ImageEnd;
use stampede_protocol::membership::Configuration;
use stampede_transport::FailureDetector;

pub use self::buffer::{EntryBuffer, EntryRun};
pub use self::entry::RecoveryBarrier;
use self::entry::{Entry, EntryKind};
use crate::Context;
use crate::coverage_marks::Mark;

/// The log of one replica. It dereferences to its entries, for reading.
///
/// A log without a configuration belongs to a replica without a copy. Its base is then the position
/// of the tombstone, if any.
#[repr(C)]
pub struct ReplicatedLog {
    /// From the base to the last index.
    commit_index: LogIndex,
    /// The state reflects the log up to this index. Only on a primary is it above `commit_index`.
    applied_index: LogIndex,
    /// No follower needs the entries up to this index again.
    trim_index: LogIndex,
    /// This log's share of the worker's `log_bytes`.
    accounted_bytes: u32,
    /// This log's share of the worker's `unstable_bytes`.
    accounted_unstable_bytes: u32,
    /// The newest committed configuration and all later ones, with their log indexes.
    configurations: Vec<(LogIndex, Configuration)>,
    entries: EntryBuffer,
}

impl Deref for ReplicatedLog {
    type Target = EntryBuffer;

    #[inline]
    fn deref(&self) -> &EntryBuffer {
        &self.entries
    }
}

impl ReplicatedLog {
    /// Creates the log of a replica that holds nothing.
    pub fn new(segment_bytes: usize) -> Self {
        Self {
            commit_index: 0,
            applied_index: 0,
            trim_index: 0,
            accounted_bytes: 0,
            accounted_unstable_bytes: 0,
            configurations: Vec::new(),
            entries: EntryBuffer::new(segment_bytes),
        }
    }

    #[inline]
    pub fn has_copy(&self) -> bool {
        !self.configurations.is_empty()
    }

    #[inline]
    pub fn get_commit_index(&self) -> LogIndex {
        self.commit_index
    }

    pub fn get_commit_position(&self) -> LogPosition {
        self.get_position(self.commit_index)
    }

    #[inline]
    pub fn get_applied_index(&self) -> LogIndex {
        self.applied_index
    }

    /// Returns the last entry that is both committed and applied.
    #[inline]
    pub fn get_stable_index(&self) -> LogIndex {
        self.commit_index.min(self.applied_index)
    }

    #[inline]
    pub fn get_trim_index(&self) -> LogIndex {
        self.trim_index
    }

    #[inline]
    pub fn set_trim_index(&mut self, index: LogIndex) {
        self.trim_index = index;
    }

    /// Returns the newest committed configuration and all later ones, with their log indexes.
    #[inline]
    pub fn get_configurations(&self) -> &[(LogIndex, Configuration)] {
        &self.configurations
    }

    /// Returns the newest configuration, which is in force whether it is committed or not.
    #[inline]
    pub fn get_configuration(&self) -> Option<&Configuration> {
        self.configurations.last().map(|(_, configuration)| configuration)
    }

    /// Like [`Self::get_configuration`], for a primary or a candidate.
    #[inline]
    pub fn expect_configuration(&self) -> &Configuration {
        self.get_configuration().expect("a primary or a candidate holds a copy")
    }

    /// Returns the newest configuration if it is committed and not joint.
    pub fn get_settled_configuration(&self) -> Option<&Configuration> {
        match &self.configurations[..] {
            [(_, configuration)] if configuration.next_voters.is_none() => Some(configuration),
            _ => None,
        }
    }

    /// Iterates over the servers of the newest configuration, if there is one.
    #[inline]
    pub fn iterate_servers(&self) -> impl Iterator<Item = ServerId> {
        self.get_configuration().into_iter().flat_map(Configuration::iterate_servers)
    }

    /// Returns the buffer for the payload of the primary's open entry. Opens one if none is open.
    #[inline]
    pub fn open_entry(&mut self, epoch: Epoch) -> &mut Vec<u8> {
        self.entries.open_entry(epoch, EntryKind::Data)
    }

    /// Closes the open entry, if any, which the primary has applied. Returns the last index.
    #[inline]
    pub fn finish_entry(&mut self) -> LogIndex {
        self.entries.finish_entry();
        self.applied_index = self.get_last_index();
        self.applied_index
    }

    /// Appends `configuration` on a primary. No entry is open.
    pub fn append_configuration(&mut self, epoch: Epoch, configuration: Configuration) {
        encode(self.entries.open_entry(epoch, EntryKind::Configuration), &configuration);
        let index = self.finish_entry();
        self.configurations.push((index, configuration));
    }

    /// Appends `barrier` on a primary, which has applied its data. No entry is open.
    pub fn append_recovery_barrier(&mut self, epoch: Epoch, barrier: &RecoveryBarrier<'_>) {
        self.entries.skip_to(barrier.index, epoch);
        encode(self.entries.open_entry(epoch, EntryKind::Recovery), barrier);
        let index = self.finish_entry();
        self.configurations.push((index, barrier.configuration));
    }

    /// Returns the last recovery barrier that the state does not reflect. Each is the first entry of its
    /// epoch, and so of a run.
    pub fn find_unapplied_recovery_barrier(&self) -> Option<RecoveryBarrier<'_>> {
        let (mut index, mut barrier) = (self.applied_index, None);
        while self.get_position(index).epoch < self.get_last_position().epoch {
            let run = self.entries.get_run(index, self.get_last_index());
            let first_entry = Entry::iterate(run.bytes).next();
            barrier = first_entry.and_then(Entry::get_recovery_barrier).or(barrier);
            index = run.last_index;
        }
        barrier
    }

    /// Adds the entries that follow `previous_index`, in place of any that conflict with them.
    /// Returns the index of the last one.
    #[inline]
    pub fn accept_entries(
        &mut self,
        previous_index: LogIndex,
        epoch: Epoch,
        entries: &[u8],
    ) -> LogIndex {
        if entries.is_empty() {
            return previous_index;
        }
        if previous_index != self.get_last_index() {
            return self.merge_entries(previous_index, epoch, entries);
        }
        match self.entries.append_data_entries(epoch, entries) {
            [] => self.get_last_index(),
            rest => self.merge_entries(self.get_last_index(), epoch, rest),
        }
    }

    /// Like [`Self::accept_entries`], for entries that overlap the log or hold a configuration.
    #[cold]
    fn merge_entries(
        &mut self,
        previous_index: LogIndex,
        epoch: Epoch,
        entries: &[u8],
    ) -> LogIndex {
        let mut index = previous_index;
        for entry in Entry::iterate(entries) {
            let previous_index = index;
            index = entry.get_index(previous_index);
            if previous_index < self.get_last_index() {
                if index <= self.commit_index || self.has_position(LogPosition { epoch, index }) {
                    continue;
                }
                self.entries.truncate_after(previous_index);
                self.configurations.retain(|(index, _)| *index <= previous_index);
            }
            self.entries.append_entry(epoch, entry);
            if let Some(configuration) = entry.get_configuration() {
                self.configurations.push((index, configuration));
            }
        }
        index
    }

    /// Raises the commit index to `index`. Returns whether that committed a configuration.
    #[inline]
    pub fn advance_commit_index(&mut self, index: LogIndex) -> bool {
        self.commit_index = self.commit_index.max(index);
        self.configurations.len() > 1 && self.drop_obsolete_configurations()
    }

    /// Returns the next entries to apply, at most up to `max_index`, and counts them as applied.
    pub fn take_unapplied(&mut self, max_index: LogIndex) -> Option<EntryRun<'_>> {
        if self.applied_index >= max_index {
            return None;
        }
        let run = self.entries.get_run(self.applied_index, max_index);
        self.applied_index = run.last_index;
        Some(run)
    }

    /// Records that the state no longer reflects the uncommitted entries.
    pub fn record_undo(&mut self) {
        self.applied_index = self.commit_index;
    }

    /// Continues from the image that ends at `end`. The later entries stay if they match it (R15).
    pub fn install_image(&mut self, end: &ImageEnd) {
        let index = end.position.index;
        if self.has_copy() && self.has_position(end.position) {
            self.entries.trim_entries(index);
            self.configurations.retain(|(configuration_index, _)| *configuration_index > index);
            self.reset_indexes(index);
        } else {
            self.delete_copy(end.position);
        }
        self.configurations.insert(0, (end.configuration_index, end.configuration));
    }

    /// Takes the `earlier` entries if they end at the base, and no entry follows that. Returns them otherwise.
    pub fn prepend_entries(&mut self, earlier: EntryBuffer) -> Option<EntryBuffer> {
        if [earlier.get_last_position(), self.get_last_position()] != [self.get_base(); 2] {
            return Some(earlier);
        }
        (self.trim_index, self.entries) = (earlier.get_base().index, earlier);
        None
    }

    /// Becomes the log of a tombstone at `position`.
    pub fn delete_copy(&mut self, position: LogPosition) {
        self.entries.reset_to(position);
        self.configurations.clear();
        self.reset_indexes(position.index);
    }

    #[inline]
    pub fn is_trim_due(&self) -> bool {
        self.trim_index.min(self.applied_index) > self.get_base().index
            || self.is_tail_long()
            || !self.is_settled && (self.has_sealed_segments() || self.accounted_bytes > 0)
    }

    /// Forgets the entries that neither a follower nor a reader at `reader_index` needs, and those
    /// that exceed the partition's budget of `max_bytes`.
    #[inline]
    pub fn trim_entries(
        &mut self,
        reader_index: LogIndex,
        max_bytes: u64,
        context: &mut Context<'_>,
    ) {
        let mut index = self.trim_index.min(reader_index);
        if self.get_sealed_bytes() > max_bytes {
            context.record_mark(Mark::LogTrimmedAheadOfReader);
            index = index.max(self.find_excess_index(max_bytes));
        }
        let stable_index = self.get_stable_index();
        self.entries.trim_entries(index.min(stable_index));
        if self.has_absent_member && self.is_tail_long() && !self.is_entry_open() {
            self.entries.seal_prefix(stable_index);
        }
        self.account_bytes(self.count_retained_bytes(), context);
    }

    /// Records whether a member is suspected or has restarted.
    pub fn observe_members(&mut self, peers: &FailureDetector) {
        self.entries.has_absent_member = (self.get_configuration())
            .is_some_and(|known| known.voters.iter().any(|&member| !peers.is_live(member)));
    }

    /// Returns the memory of the entries that only followers and readers need.
    pub fn count_evictable_bytes(&self) -> u64 {
        u64::from(self.accounted_bytes - self.accounted_unstable_bytes)
    }

    /// Forgets at least the older half of the stable entries up to `max_index`, whoever needs them.
    pub fn evict_entries(&mut self, max_index: LogIndex, context: &mut Context<'_>) {
        let kept_bytes =
            self.get_sealed_bytes().saturating_sub(self.count_evictable_bytes().div_ceil(2));
        let index = if kept_bytes > 0 { self.find_excess_index(kept_bytes) } else { LogIndex::MAX };
        self.entries.trim_entries(index.min(max_index).min(self.get_stable_index()));
        self.account_bytes(self.count_retained_bytes(), context);
    }

    /// Removes the log from the budget of its worker, before it moves to another.
    pub fn detach_from_worker(&mut self, context: &mut Context<'_>) {
        self.account_bytes(0, context);
        self.entries.is_settled = false;
    }

    /// Frees the room that a past burst has left. A server holds thousands of logs.
    pub fn release_spare_capacity(&mut self) {
        self.entries.release_spare_capacity();
    }

    /// Panics unless the indexes and the configurations are in order.
    pub fn check_invariants(&self) {
        let retained = self.get_base().index..=self.get_last_index();
        assert!(
            retained.contains(&self.commit_index),
            "commit_index {} is not in {retained:?}",
            self.commit_index
        );
        assert!(
            retained.contains(&self.applied_index),
            "applied_index {} is not in {retained:?}",
            self.applied_index
        );
        assert!(
            self.has_copy() || retained.start() == retained.end(),
            "a tombstone has the entries {retained:?}"
        );
        for (offset, &(index, _)) in self.configurations.iter().enumerate() {
            assert!(
                index <= *retained.end() && (offset == 0) == (index <= self.commit_index),
                "configuration {offset} has index {index}, with commit_index {} in {retained:?}",
                self.commit_index
            );
        }
    }

    /// Drops the configurations before the newest committed one. Returns whether there were any.
    #[cold]
    fn drop_obsolete_configurations(&mut self) -> bool {
        let committed = self.configurations.iter().filter(|(index, _)| *index <= self.commit_index);
        let obsolete_count = committed.count() - 1;
        self.configurations.drain(..obsolete_count);
        obsolete_count > 0
    }

    /// Makes `retained_bytes` this log's share of the accounts of its worker.
    #[inline]
    fn account_bytes(&mut self, retained_bytes: u64, context: &mut Context<'_>) {
        if retained_bytes == 0 && self.accounted_bytes == 0 {
            return;
        }
        let update_share = |total: &mut u64, share: &mut u32, byte_count: u64| {
            *total -= u64::from(*share);
            *share = byte_count.try_into().unwrap_or(u32::MAX);
            *total += u64::from(*share);
        };
        let stable_index = self.get_stable_index();
        self.entries.is_settled = self.is_tail_after(stable_index) && !self.is_tail_long();
        let unstable_bytes = if self.is_settled {
            0
        } else {
            self.count_bytes_after(stable_index).min(retained_bytes)
        };
        let shared = &mut *context.shared;
        update_share(&mut shared.log_bytes, &mut self.accounted_bytes, retained_bytes);
        update_share(
            &mut shared.unstable_bytes,
            &mut self.accounted_unstable_bytes,
            unstable_bytes,
        );
    }

    fn reset_indexes(&mut self, index: LogIndex) {
        self.commit_index = index;
        self.applied_index = index;
        self.trim_index = 0;
    }
}
