//! What a replica holds in any role, and the changes that concern several of its parts.

use std::collections::BTreeSet;

use stampede_mutation::is_mutated;
use stampede_protocol::id::{Epoch, Lineage, LogIndex, LogPosition, PartitionId, ServerId};
use stampede_protocol::image::{ImageAction, ImageEnd, ImagePart, ImageRequest};
use stampede_protocol::log_read::LOG_READERS_GROUP;
use stampede_protocol::mutation::{Space, VersionedMutation};
use stampede_protocol::peer::PeerMessage;
use stampede_protocol::recovery::RecoveryId;
use stampede_protocol::replication::{Acknowledgement, ImageDemand};
use stampede_protocol::routing::Route;
use stampede_protocol::time::Timestamp;
use stampede_state::PartitionState;
use stampede_store::Key;
use stampede_store::prefetch::prefetch_all;
use stampede_transport::{ClientHandle, Destination};

use crate::clock::PartitionClock;
use crate::comparison::Comparator;
use crate::coverage_marks::Mark;
use crate::hard_state::HardState;
use crate::image::{
    Checkpointer, ImageReceiver, ImageSender, ImageSource, ImageWriter, OutgoingImage,
};
use crate::log::ReplicatedLog;
use crate::record_writer::RecordWriter;
use crate::recovery_history::Pause;

/// Multiplies `Settings::max_log_bytes` while a reader has a lease. The product stays below the 4 GiB that a
/// log can account for.
const LEASED_LOG_FACTOR: u64 = 24;
use crate::shared::disk::DiskRecord;
use crate::{Context, SentPart, View};

/// The group of the metadata record that holds the id of the stream that restored the partition.
pub const RESTORE_GROUP: &[u8] = b"restore";
/// The group of the metadata record that each recovery barrier writes. It holds the recovery history.
pub const RECOVERY_GROUP: &[u8] = b"recovery";

/// The log, the state and the image streams of a replica.
///
/// The fields up to the epoch are those that every message reads.
#[repr(C)]
pub struct LocalCopy {
    pub(crate) log: ReplicatedLog,
    pub(crate) records: RecordWriter,
    pub(crate) sender: ImageSender,
    pub(crate) checkpointer: Checkpointer,
    pub(crate) hard_state: HardState,
    /// The disk batch that holds the last change of `hard_state`.
    hard_state_batch: u64,
    /// When the replica's last vote became durable, and so was sent.
    pub(crate) vote_sync_time: Timestamp,
    /// The lineage that is confirmed to supersede the last recovery in the log (R22).
    pub(crate) superseding_lineage: Lineage,
    /// The last epoch with whose primary the copy has compared its restart elections (R36).
    pub(crate) restart_comparison_epoch: Epoch,
    /// See [`stampede_protocol::recovery::ReplicaStatus::observed_recoveries`]. The epoch of a fence hides them.
    pub(crate) observed_recoveries: BTreeSet<RecoveryId>,
    /// The last epoch for which this replica, as the primary, has announced a successor.
    pub(crate) handover_epoch: Option<Epoch>,
    pub(crate) last_pause: Option<Pause>,
    pub(crate) receiver: ImageReceiver,
    /// The size of the outdated copy that has left the memory for its image (R15), or 0 if an earlier process
    /// has unloaded it. With disk durability that copy is still on disk.
    pub(crate) unloaded_bytes: Option<u64>,
    pub(crate) clock: PartitionClock,
    pub(crate) comparator: Comparator,
    pub(crate) state: PartitionState,
}

impl LocalCopy {
    /// The size of the fields that every message reads.
    pub(crate) const HOT_BYTES: usize = std::mem::offset_of!(Self, hard_state.vote);

    pub(crate) fn new(partition: PartitionId, context: &mut Context<'_>) -> Self {
        Self {
            log: ReplicatedLog::new(context.turn.settings.log_segment_bytes),
            records: RecordWriter::new(partition),
            sender: ImageSender::new(partition),
            checkpointer: Checkpointer::default(),
            hard_state: HardState::default(),
            hard_state_batch: 0,
            vote_sync_time: Timestamp::default(),
            superseding_lineage: Lineage::default(),
            restart_comparison_epoch: Epoch::default(),
            observed_recoveries: BTreeSet::new(),
            handover_epoch: None,
            last_pause: None,
            receiver: ImageReceiver::default(),
            unloaded_bytes: None,
            clock: PartitionClock::default(),
            comparator: Comparator::new(partition),
            state: context.create_state(),
        }
    }

    /// Gives up a fetch whose source has failed. Returns whether a fetch is still running.
    pub fn check_fetch(&mut self, context: &mut Context<'_>) -> bool {
        self.receiver.check_fetch(&self.records, context)
    }

    /// Starts, acknowledges or cancels a stream to `receiver`. A client's parts answer `request_id`.
    pub fn handle_image_request(
        &mut self,
        receiver: Destination,
        request_id: u64,
        request: ImageRequest,
        context: &mut Context<'_>,
    ) {
        let source = ImageSource { log: &self.log, state: &self.state };
        self.sender.handle_request(receiver, request_id, request, source, context.turn);
    }

    /// Sends parts within the streams' windows, and subtracts their size from `byte_budget`.
    pub fn send_image_parts(&mut self, byte_budget: &mut u64, context: &mut Context<'_>) {
        let source = ImageSource { log: &self.log, state: &self.state };
        self.sender.send_parts(source, byte_budget, context);
    }

    /// Returns the oldest segment of the write-ahead log that the replica needs.
    pub fn get_checkpoint_segment(&self) -> u64 {
        self.records.get_checkpoint_segment()
    }

    /// Returns the memory of the entries that only followers and image streams need.
    pub fn count_evictable_bytes(&self) -> u64 {
        self.log.count_evictable_bytes()
    }

    /// Frees at least the older half of those entries, unless the checkpoint needs them. A follower
    /// that needed them copies an image, and a stream aborts.
    pub fn evict_entries(&mut self, context: &mut Context<'_>) {
        if !self.log.is_entry_open() {
            context.record_mark(Mark::LogTrimmedAheadOfReader);
            let checkpoint = self.checkpointer.get_image();
            self.log
                .evict_entries(checkpoint.map_or(LogIndex::MAX, OutgoingImage::get_index), context);
            self.sender.wake_streams(context);
        }
    }

    /// Returns whether the replica has an image stream of any kind.
    pub fn has_image_stream(&self) -> bool {
        self.sender.is_active()
            || self.receiver.is_active()
            || self.checkpointer.get_image().is_some()
    }

    /// Restarts the timeouts of the image streams to `clients`.
    pub fn renew_image_streams(&mut self, clients: &BTreeSet<ClientHandle>, now: Timestamp) {
        self.sender.renew_streams(clients, now);
    }

    /// A fault point: changes a record without an entry, as a defect or a memory error could.
    pub fn corrupt_record(&mut self, record: VersionedMutation<'_>) {
        self.state.apply_record(record);
    }

    #[inline]
    pub(crate) fn get_partition(&self) -> PartitionId {
        self.records.get_partition()
    }

    #[inline]
    pub(crate) fn get_epoch(&self) -> Epoch {
        self.hard_state.epoch
    }

    /// Describes the primary's `round` up to the entry `index`, which it has handed to its disk.
    #[inline]
    pub(crate) fn describe_round(&self, round: u64, index: LogIndex) -> SentPart {
        SentPart {
            partition: self.get_partition(),
            acknowledgement: Acknowledgement { epoch: self.get_epoch(), round, index },
            disk_batch: if is_mutated("unsynced-primary-counts") {
                0
            } else {
                self.records.get_last_batch()
            },
            needs_every_answer: true,
        }
    }

    /// Returns whether the log belongs to the highest lineage that the replica has heard of. A
    /// replica campaigns only if it does, because its configuration is otherwise obsolete (R19).
    pub(crate) fn has_current_lineage(&self) -> bool {
        self.log.get_last_position().epoch.get_lineage() == self.get_epoch().get_lineage()
    }

    /// Starts a stream that has the rows of only `tables`, and follows the log.
    pub fn start_table_image(
        &mut self,
        receiver: Destination,
        request_id: u64,
        stream_id: u64,
        tables: Vec<String>,
        context: &mut Context<'_>,
    ) {
        let request = ImageRequest { stream_id, action: ImageAction::Start { is_following: true } };
        self.handle_image_request(receiver, request_id, request, context);
        self.sender.select_tables(receiver, stream_id, tables);
    }

    pub(crate) fn get_recovery_index(&self) -> LogIndex {
        let metadata = self.state.get_store(Space::Metadata);
        let get_version = |group| Some(metadata.get(Key { group, sort_key: &[] })?.version);
        get_version(RECOVERY_GROUP).max(get_version(RESTORE_GROUP)).unwrap_or_default()
    }

    /// Returns the route that names `primary`, or the cached route if the replica holds no copy.
    pub(crate) fn create_route(&self, primary: Option<ServerId>, view: View<'_>) -> Route {
        let Some(&(index, configuration)) = self.log.get_configurations().last() else {
            return view
                .cluster
                .routing
                .get_route(self.get_partition())
                .cloned()
                .unwrap_or_default();
        };
        // The `index` of a superseded lineage may exceed those of the current one. The route would then
        // outrank every route that the primary publishes in `epoch`.
        let epoch = self.get_epoch();
        let is_superseded = self.log.get_last_position().epoch.get_lineage() < epoch.get_lineage()
            && !is_mutated("superseded-route-outranks-primary");
        let version = LogPosition { epoch, index: if is_superseded { 0 } else { index } };
        Route { version, primary, replicas: configuration.iterate_servers().collect() }
    }

    /// Caches the route that names `primary` for the workers of this server. The cache outlasts a
    /// suspicion, and its readers consult the failure detector themselves.
    pub(crate) fn publish_route(&self, primary: ServerId, context: &mut Context<'_>) {
        let route = self.create_route(Some(primary), context.get_view());
        context.cluster.publish_route(self.get_partition(), &route, context.turn.now);
    }

    /// Replaces the hard state, and writes it to disk.
    pub(crate) fn set_hard_state(&mut self, hard_state: HardState, context: &mut Context<'_>) {
        self.hard_state = hard_state;
        self.records.write_record(&DiskRecord::Election(hard_state), &mut context.shared.disk);
        self.hard_state_batch = self.records.get_last_batch();
    }

    /// Sends `message` once the hard state is durable.
    pub(crate) fn send_after_hard_state_sync(
        &self,
        server: ServerId,
        message: &PeerMessage<'_>,
        context: &mut Context<'_>,
    ) {
        let (disk, partition) = (&mut context.shared.disk, self.get_partition());
        disk.send_after_sync(self.hard_state_batch, server, partition, message, context.outbox);
    }

    /// Raises the commit index to `index`. Returns whether that committed a configuration.
    #[inline]
    pub(crate) fn advance_commit_index(
        &mut self,
        index: LogIndex,
        context: &mut Context<'_>,
    ) -> bool {
        let has_new_configuration = self.log.advance_commit_index(index);
        if has_new_configuration {
            self.clear_no_state(context);
        }
        has_new_configuration
    }

    /// Applies committed entries, about `max_bytes` of them. Returns whether more remain.
    #[inline(never)]
    pub(crate) fn apply_committed(&mut self, max_bytes: usize) -> bool {
        let commit_index = self.log.get_commit_index();
        let mut byte_count = 0;
        self.state.prefetch_stores();
        while byte_count < max_bytes
            && let limit = self.comparator.get_apply_limit().unwrap_or(LogIndex::MAX)
            && let Some(run) = self.log.take_unapplied(commit_index.min(limit))
        {
            prefetch_all(run.bytes);
            byte_count += run.bytes.len();
            if is_mutated("follower-applies-other-versions") {
                self.state
                    .apply_entries(run.iterate_data().map(|(_, data)| (run.last_index, data)));
            } else {
                self.state.apply_entries(run.iterate_data());
            }
            self.comparator.handle_applied_index(run.last_index, &mut self.state);
        }
        self.log.get_applied_index() < commit_index
    }

    /// Applies the whole log for a new primary, so that the uncommitted entries can be undone.
    pub(crate) fn apply_all(&mut self) {
        self.apply_committed(usize::MAX);
        let last_index = self.log.get_last_index();
        while let Some(run) = self.log.take_unapplied(last_index) {
            for (index, data) in run.iterate_data() {
                self.state.apply_uncommitted(index, data);
            }
        }
    }

    /// Undoes the uncommitted entries of a deposed primary, and ends whatever has read them. The log
    /// keeps the entries, which the next primary commits or truncates (R3).
    pub(crate) fn undo_uncommitted(&mut self, context: &mut Context<'_>) {
        let commit_index = self.log.get_commit_index();
        self.comparator.cancel_comparison(&mut self.state);
        if self.state.undo_entries(if is_mutated("deposed-primary-keeps-writes") {
            LogIndex::MAX
        } else {
            commit_index
        }) {
            context.record_mark(Mark::UncommittedWriteUndone);
        }
        self.log.record_undo();
        self.iterate_outgoing_images().for_each(|image| image.abort_if_after(commit_index));
    }

    /// Trims the log, and has the image streams send what they now can.
    #[inline(always)]
    pub(crate) fn finish_turn(&mut self, context: &mut Context<'_>) {
        if self.log.is_trim_due() {
            self.trim_log(context);
        }
        self.sender.wake_streams(context);
    }

    /// Returns whether a backup, an export or a standby reads the log.
    pub(crate) fn has_log_lease(&self) -> bool {
        self.state
            .get_store(Space::Metadata)
            .get(Key { group: LOG_READERS_GROUP, sort_key: &[] })
            .is_some()
    }

    #[inline(never)]
    fn trim_log(&mut self, context: &mut Context<'_>) {
        let images = self.sender.iterate_images().chain(self.checkpointer.get_image());
        let reader_index = images.map(OutgoingImage::get_index).fold(LogIndex::MAX, LogIndex::min);
        let mut max_bytes = context.turn.settings.max_log_bytes;
        // A follower recovers by an image, but a backup would have a gap. The budget of the worker still holds.
        if self.log.get_sealed_bytes() > max_bytes && self.has_log_lease() {
            max_bytes = max_bytes.saturating_mul(LEASED_LOG_FACTOR);
        }
        self.log.trim_entries(reader_index, max_bytes, context);
    }

    /// Queues to copy the partition from `source`, unless this replica has reached `minimum`.
    pub(crate) fn request_image(
        &mut self,
        source: ServerId,
        minimum: LogPosition,
        round: u64,
        mut demand: ImageDemand,
        context: &mut Context<'_>,
    ) {
        if self.log.has_copy() && self.log.has_position(minimum) {
            self.advance_commit_index(minimum.index, context);
        }
        if self.log.has_copy() && self.log.get_commit_position() >= minimum {
            self.cancel_fetch(context);
        } else {
            // Only then do the other members hold all that this copy has acknowledged or recovered.
            demand.is_redundant &= !self.log.has_copy()
                || self.has_current_lineage() && self.log.get_last_position() < minimum;
            self.receiver.queue_fetch(source, round, demand, &self.records, context);
        }
    }

    pub(crate) fn cancel_fetch(&mut self, context: &mut Context<'_>) {
        self.receiver.cancel_fetch(&self.records, context);
    }

    /// Returns whether the image up to `end`, whose stream began in `start_epoch`, may lack entries
    /// that the replica must keep.
    pub(crate) fn is_image_stale(&self, end: LogPosition, start_epoch: Epoch) -> bool {
        // The image may be that of a restore which a later primary has abandoned.
        let is_superseded = self.log.get_last_position().epoch > start_epoch
            && !self.log.has_position(end)
            && !is_mutated("abandoned-image-replaces-entries");
        // This also makes a tombstone reject the images from before its removal (R4).
        self.has_current_lineage() && (is_superseded || end < self.log.get_commit_position())
    }

    /// Replaces the copy, on disk too, by the received image, if there is one.
    pub(crate) fn install_received_image(&mut self, end: &ImageEnd, context: &mut Context<'_>) {
        let Some((state, writer)) = self.receiver.take_image() else { return };
        context.record_mark(Mark::ImageInstalled);
        self.install_image(state, end, context);
        self.comparator.is_duplicate = !is_mutated("duplicate-outvotes-a-copy");
        self.switch_to_image(
            writer,
            &DiskRecord::Image(ImagePart::End(*end)),
            end.position.index,
            context,
        );
    }

    /// Replaces all that the replica has on disk by `image`, which `last_record` completes at `index` (R45).
    pub(crate) fn switch_to_image(
        &mut self,
        image: ImageWriter,
        last_record: &DiskRecord<'_>,
        index: LogIndex,
        context: &mut Context<'_>,
    ) {
        image.switch_to_image(&mut context.shared.disk);
        self.records.write_record(last_record, &mut context.shared.disk);
        self.records.finish_image(&self.log, self.hard_state, index, context);
        self.clock.write_estimates(self.get_partition(), context);
        if self.comparator.is_duplicate {
            context.shared.disk.write_record(self.get_partition(), &DiskRecord::Duplicate(true));
        }
    }

    /// Makes `state`, an image that ends at `end`, the replica's state.
    pub(crate) fn install_image(
        &mut self,
        state: PartitionState,
        end: &ImageEnd,
        context: &mut Context<'_>,
    ) {
        self.replace_state(state, context);
        self.log.install_image(end);
        self.clear_no_state(context);
    }

    /// Replaces the copy by a tombstone at `position`, on disk too.
    pub(crate) fn write_tombstone(&mut self, position: LogPosition, context: &mut Context<'_>) {
        self.delete_copy(position, context);
        let image = ImageWriter::new(self.get_partition());
        self.switch_to_image(image, &DiskRecord::Tombstone(position), position.index, context);
    }

    pub(crate) fn delete_copy(&mut self, position: LogPosition, context: &mut Context<'_>) {
        self.replace_state(context.create_state(), context);
        self.log.delete_copy(position);
    }

    fn replace_state(&mut self, state: PartitionState, context: &mut Context<'_>) {
        context.discard_state(std::mem::replace(&mut self.state, state));
        self.unloaded_bytes = None;
        self.comparator.handle_replaced_state();
        self.clock = PartitionClock::default();
        self.checkpointer.cancel_checkpoint(&mut context.shared.disk);
        self.sender.iterate_images_mut().for_each(OutgoingImage::abort);
    }

    /// Ends the no-state mark once the committed configuration names this process (R5).
    #[cold]
    fn clear_no_state(&mut self, context: &mut Context<'_>) {
        let (_, committed) = self.log.get_configurations()[0];
        if self.hard_state.is_no_state && committed.has_member(context.turn.member) {
            self.set_hard_state(HardState { is_no_state: false, ..self.hard_state }, context);
        }
    }

    fn iterate_outgoing_images(&mut self) -> impl Iterator<Item = &mut OutgoingImage> {
        self.sender.iterate_images_mut().chain(self.checkpointer.get_image_mut())
    }
}
