//! What a primary offers to the service that runs on it: writes, and outputs held for R2.

use stampede_base::Trace;
use stampede_protocol::admin::latency::TransactionKind;
use stampede_protocol::frame::FrameBody;
use stampede_protocol::id::{Epoch, LogIndex, LogPosition, PartitionId, ServerId};
use stampede_protocol::membership::Configuration;
use stampede_protocol::time::Timestamp;
use stampede_state::{EntryWriter, PartitionState, write_image_changes};
use stampede_transport::{Destination, FailureDetector};

use super::Primary;
use super::gate::{Delivery, HeldTrace};
use crate::{LocalCopy, get_restore_index};

/// All that a service may use of its replica.
pub struct PrimaryHandle<'a> {
    primary: &'a mut Primary,
    copy: &'a mut LocalCopy,
}

impl<'a> PrimaryHandle<'a> {
    #[inline]
    pub(crate) fn new(primary: &'a mut Primary, copy: &'a mut LocalCopy) -> Self {
        Self { primary, copy }
    }

    /// Returns the partition of the primary.
    #[inline]
    pub fn get_partition(&self) -> PartitionId {
        self.copy.get_partition()
    }

    /// Returns the epoch of the primary.
    #[inline]
    pub fn get_epoch(&self) -> Epoch {
        self.copy.get_epoch()
    }

    /// Returns the newest configuration in the log.
    #[inline]
    pub fn get_configuration(&self) -> &Configuration {
        self.copy.log.expect_configuration()
    }

    /// Returns whether `server` is a member that has to apply new writes to its copy. One that has
    /// restarted or needs an image counts toward no quorum until it has caught up.
    pub fn is_counted_member(&self, server: ServerId) -> bool {
        let configuration = self.get_configuration();
        configuration.has_server(server)
            && self.primary.tracker.find_server(server).is_none_or(|follower| {
                follower.get_image().is_none()
                    && follower.get_member().is_none_or(|member| configuration.has_member(member))
            })
    }

    /// Returns the replicated state, which includes the uncommitted writes.
    #[inline]
    pub fn get_state(&self) -> &PartitionState {
        &self.copy.state
    }

    /// Returns the index of the last committed entry.
    #[inline]
    pub fn get_commit_index(&self) -> LogIndex {
        self.copy.log.get_commit_index()
    }

    /// Returns the index of the last restore or forced recovery, or 0. Commits from before that index
    /// may be lost.
    pub fn get_recovery_index(&self) -> LogIndex {
        self.copy.get_recovery_index()
    }

    /// Returns the index of the first entry of this primary.
    pub fn get_barrier_index(&self) -> LogIndex {
        self.primary.barrier_index
    }

    /// Returns the index of the entry that [`Self::open_entry`] adds to, and so the version of its writes.
    #[inline]
    pub fn get_next_index(&self) -> LogIndex {
        self.copy.log.get_last_index() + 1
    }

    /// Returns the writer of the open entry. Opens one if none is open.
    #[inline]
    pub fn open_entry(&mut self) -> EntryWriter<'_> {
        let index = self.get_next_index();
        let commit_index = self.get_commit_index();
        let payload = self.copy.log.open_entry(self.copy.hard_state.epoch);
        EntryWriter::new(&mut self.copy.state, payload, index, commit_index)
    }

    /// Returns whether records were added since the last [`Self::finish_entry`].
    pub fn is_entry_open(&self) -> bool {
        self.copy.log.is_entry_open()
    }

    /// Closes the open entry, if any. Returns the index of the last entry.
    #[inline]
    pub fn finish_entry(&mut self) -> LogIndex {
        self.copy.log.finish_entry()
    }

    /// Appends the image records of the entries after `after_index` to `output`, until that has `max_bytes`.
    /// Returns the last entry's position, or `None` if the log lacks `after_index`. No entry is open.
    pub fn read_log(
        &self,
        after_index: LogIndex,
        max_bytes: usize,
        output: &mut Vec<u8>,
    ) -> Option<LogPosition> {
        let (log, mut last_index) = (&self.copy.log, after_index);
        if !(log.get_base().index..=log.get_last_index()).contains(&after_index) {
            return None;
        }
        output.reserve(max_bytes.min(2 * log.count_bytes_after(after_index) as usize));
        while last_index < log.get_last_index() && output.len() < max_bytes {
            for (index, data) in log.get_run(last_index, log.get_last_index()).iterate_data() {
                write_image_changes(index, data, output);
                last_index = index;
                if output.len() >= max_bytes {
                    break;
                }
            }
        }
        Some(log.get_position(last_index))
    }

    /// Makes all copies keep the entries after `index`, within their budgets, until the role ends.
    pub fn retain_log_after(&mut self, index: Option<LogIndex>) {
        self.primary.tracker.retained_index = index;
    }

    /// Sends `message` once all writes so far are committed and a quorum has acknowledged a later
    /// round (R2). If the role is lost first, it is dropped and a client is told to resend.
    #[inline(always)]
    pub fn hold_output(
        &mut self,
        destination: Destination,
        partition: PartitionId,
        message: &impl FrameBody,
    ) {
        self.primary.hold_output(destination, partition, message, Delivery::Direct, &self.copy.log);
    }

    /// Like [`Self::hold_output`], with a choice of `delivery`.
    #[inline(always)]
    pub fn hold_for_delivery(
        &mut self,
        delivery: Delivery,
        destination: Destination,
        partition: PartitionId,
        message: &impl FrameBody,
    ) {
        self.primary.hold_output(destination, partition, message, delivery, &self.copy.log);
    }

    /// Ends `trace` when the output that was held last leaves.
    pub fn hold_trace(&mut self, trace: Trace, kind: TransactionKind) {
        let condition = self.primary.get_output_condition(&self.copy.log);
        self.primary.gate.hold_trace(HeldTrace {
            condition,
            trace,
            kind,
            partition: self.get_partition(),
        });
    }

    /// Returns the partition's clock, after starting it at `logged_ms` or later if it is new.
    pub fn start_clock(&mut self, logged_ms: u64, now: Timestamp) -> u64 {
        let LocalCopy { log, clock, hard_state, state, .. } = self.copy;
        let barrier_index = self.primary.barrier_index;
        // A promoted standby continues the clock of its source, and not its own.
        let is_promoted = get_restore_index(state) == barrier_index;
        let previous_epoch =
            if is_promoted { hard_state.epoch } else { log.get_epoch_before(barrier_index) };
        clock.start_epoch(hard_state.epoch, previous_epoch, logged_ms, now)
    }

    /// Shares the clock unless that was done recently. Call it after writing an expiry time.
    #[inline]
    pub fn share_clock_if_due(&mut self, now: Timestamp) {
        self.primary.is_clock_due |= self.copy.clock.is_share_due(now);
    }

    /// Returns whether the primary has yet to commit its first entry.
    pub fn is_awaiting_barrier(&self) -> bool {
        self.primary.is_awaiting_barrier()
    }

    /// Returns whether replication is so far behind that new work should be refused.
    #[inline]
    pub fn is_congested(&self) -> bool {
        self.primary.is_congested
    }

    /// Returns whether no quorum has synced for so long that the partition counts as unavailable.
    #[inline]
    pub fn is_stalled(&self) -> bool {
        self.primary.is_stalled
    }

    /// Returns whether the uncommitted entries have at least `byte_count` bytes.
    pub fn has_uncommitted_bytes(&self, byte_count: u64) -> bool {
        self.copy.log.has_bytes_after(self.get_commit_index(), byte_count)
    }

    /// Returns whether the entry `index` is uncommitted while a follower is responsive but slow.
    pub fn is_awaiting_slow_follower(&self, index: LogIndex, peers: &FailureDetector) -> bool {
        index > self.get_commit_index()
            && self.primary.tracker.iterate_servers().any(|server| peers.is_slow(server))
    }
}
