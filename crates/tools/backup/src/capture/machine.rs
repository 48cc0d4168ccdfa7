//! Polls the logs of all partitions, and derives the cuts (R32).

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use stampede_mutation::is_mutated;
use stampede_protocol::client::ResponseBody;
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::frame::{decode, encode};
use stampede_protocol::id::{ClusterId, Lineage, LogIndex, PartitionId, ServerId};
use stampede_protocol::image::{ImageMessage, ImagePart};
use stampede_protocol::log_read::{LOG_LEASE_DURATION, LogPage, LogRead, MAX_LOG_PAGE_BYTES};
use stampede_protocol::mutation::VersionedMutation;
use stampede_protocol::routing::RoutingTable;
use stampede_protocol::time::{CommitTimestamp, Timestamp};
use stampede_protocol::transaction::TransactionResponse;

use super::history::HistoryTracker;
use super::images::ImageStreams;
use super::{
    CaptureAction, CaptureEvent, CaptureFailure, CaptureOptions, Cut, PartitionPosition,
    ResumePosition,
};
use crate::error::create_response_error;

/// The partitions are polled in this many groups, so that no worker answers many polls in one turn.
const POLL_GROUP_COUNT: usize = 61;
/// The limit of a page, unless the partition's last one was large.
const MIN_PAGE_BYTES: u32 = 64 << 10;
/// A larger page holds at least what this rate delivers in the shortest round trip.
const PARTITION_BYTES_PER_S: f64 = 100e6;
/// The limit of a partition's pages grows only while they take less than this, so that none times out.
const MAX_PAGE_DURATION: Duration = Duration::from_secs(1);
/// How often a paused capture renews its leases.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(LOG_LEASE_DURATION.as_secs() / 4);
/// The sum of the limits of all requested pages.
const MAX_REQUESTED_BYTES: u64 = 256 << 20;

/// How far the log of one partition is known.
#[derive(Clone, Copy)]
enum Progress {
    /// It needs an image.
    Copying,
    /// Its image is complete, and no primary has confirmed that the log continues it.
    Copied(Lineage),
    /// A primary has continued it. XORed with [`HistoryTracker::history_id`], the value is
    /// [`PartitionPosition::recovery_index`].
    Following(LogIndex),
}

struct PendingRead {
    after_index: LogIndex,
    max_bytes: u32,
    sent_at: Timestamp,
    /// Whether another image has begun since, or the read only renews the lease.
    is_obsolete: bool,
}

struct Partition {
    progress: Progress,
    history: HistoryTracker,
    /// The history id of the end of the last page.
    page_history_id: Option<u64>,
    /// The log index of the first records of the image.
    image_start_index: Option<LogIndex>,
    /// The last entry that has been emitted.
    index: LogIndex,
    /// The last entry that a restart does not need again.
    confirmed_index: LogIndex,
    resolved_timestamp: Option<CommitTimestamp>,
    pending_read: Option<PendingRead>,
    is_due: bool,
    /// The limit of its next page.
    max_page_bytes: u32,
}

/// The capture protocol, as a state machine.
pub struct Capture {
    cluster_id: ClusterId,
    options: CaptureOptions,
    reader_id: u64,
    partitions: Vec<Partition>,
    images: ImageStreams,
    /// The timestamp of the last cut, and the other fields of the next one.
    cut: Cut,
    /// The timestamps between the last page of a primary and the first one of its successor. If all disks were
    /// rolled back in between, other partitions still hold undone commits, until their own next page.
    unconfirmed_ranges: Vec<Range<CommitTimestamp>>,
    /// The first timestamp that all partitions have resolved. An earlier process may have emitted any lower cut.
    first_resolved_timestamp: Option<CommitTimestamp>,
    max_clock: CommitTimestamp,
    now: Timestamp,
    next_poll_at: Timestamp,
    next_group_index: usize,
    due_partitions: VecDeque<PartitionId>,
    requested_bytes: u64,
    min_round_trip: Duration,
    is_paused: bool,
    /// When the leases are renewed, if the capture stays paused.
    next_renewal_at: Timestamp,
    due_renewals: Range<u16>,
    events: VecDeque<CaptureEvent>,
    failures: VecDeque<CaptureFailure>,
}

impl Capture {
    /// Starts to capture the cluster `cluster_id` at `position`. `seed` must be random.
    pub fn new(
        cluster_id: ClusterId,
        options: CaptureOptions,
        position: &ResumePosition,
        seed: u64,
    ) -> Self {
        let mut images = ImageStreams::new(options.tables.clone(), seed);
        let create_partition = |(position, id): (&Option<PartitionPosition>, u16)| {
            if position.is_none() {
                images.request_stream(PartitionId(id), None);
            }
            let index = position.map_or(0, |position| position.index);
            Partition {
                progress: position.map_or(Progress::Copying, |position| {
                    Progress::Following(position.recovery_index)
                }),
                history: HistoryTracker::default(),
                page_history_id: None,
                image_start_index: None,
                index,
                confirmed_index: index,
                resolved_timestamp: None,
                pending_read: None,
                is_due: false,
                max_page_bytes: MIN_PAGE_BYTES,
            }
        };
        Self {
            cluster_id,
            first_resolved_timestamp: None,
            options,
            reader_id: position.reader_id,
            partitions: position.partitions.iter().zip(0..).map(create_partition).collect(),
            images,
            cut: Cut { min_timestamp: position.min_timestamp, ..Cut::default() },
            unconfirmed_ranges: Vec::new(),
            max_clock: position.min_timestamp,
            now: Timestamp::default(),
            next_poll_at: Timestamp::default(),
            next_group_index: 0,
            due_partitions: VecDeque::new(),
            requested_bytes: 0,
            min_round_trip: Duration::MAX,
            is_paused: false,
            next_renewal_at: Timestamp::default(),
            due_renewals: 0..0,
            events: VecDeque::new(),
            failures: VecDeque::new(),
        }
    }

    /// Returns when [`Self::handle_time`] is due.
    pub fn get_deadline(&self) -> Timestamp {
        self.next_poll_at
    }

    /// Advances the time. The other inputs use the time of the last call.
    pub fn handle_time(&mut self, now: Timestamp) {
        self.now = now;
        if !self.is_paused || now >= self.next_renewal_at {
            self.next_renewal_at = now + RENEWAL_INTERVAL;
            self.due_renewals = 0..if self.is_paused { self.partitions.len() as u16 } else { 0 };
        }
        if now < self.next_poll_at {
            return;
        }
        self.next_poll_at = self.next_poll_at.max(now - self.options.poll_interval / 4);
        while self.next_poll_at <= now {
            for index in (self.next_group_index..self.partitions.len()).step_by(POLL_GROUP_COUNT) {
                self.schedule_read(PartitionId(index as u16));
            }
            self.next_group_index = (self.next_group_index + 1) % POLL_GROUP_COUNT;
            self.next_poll_at =
                self.next_poll_at + self.options.poll_interval / POLL_GROUP_COUNT as u32;
        }
        self.images.handle_time(now);
        self.emit_cut();
    }

    /// Takes the answer to [`CaptureAction::FetchRouting`].
    pub fn handle_routing(&mut self, routing: RoutingTable) {
        self.images.routing = routing;
    }

    /// Returns the last routing table.
    pub fn get_routing(&self) -> &RoutingTable {
        &self.images.routing
    }

    /// Takes the answer to [`CaptureAction::ReadLog`].
    pub fn handle_log_reply(&mut self, id: PartitionId, reply: Result<ResponseBody, Error>) {
        let Some(read) = self.partitions[usize::from(id.0)].pending_read.take() else { return };
        self.requested_bytes -= u64::from(read.max_bytes);
        match reply.and_then(|body| self.decode_page(body)) {
            Ok(_) if read.is_obsolete => {}
            Ok(page) => {
                self.min_round_trip = self.min_round_trip.min(self.now - read.sent_at);
                self.partitions[usize::from(id.0)].max_page_bytes =
                    self.choose_page_bytes(&read, &page);
                self.handle_page(id, read.after_index, page);
            }
            Err(error) => {
                self.partitions[usize::from(id.0)].max_page_bytes = MIN_PAGE_BYTES;
                self.failures.push_back(CaptureFailure { partition: id, is_image: false, error })
            }
        }
    }

    /// Takes a part of an image stream of the partition `id`.
    pub fn handle_image_message(&mut self, id: PartitionId, message: &ImageMessage) {
        if !self.images.accept_message(id, message) {
            return;
        }
        let partition = &mut self.partitions[usize::from(id.0)];
        match (message.part, partition.progress) {
            (ImagePart::Begin { .. }, _) => {
                self.discard_partition(id);
                self.events.push_back(CaptureEvent::ImageStarted(id));
            }
            (ImagePart::Records { index, mutations }, Progress::Copying) => {
                partition.image_start_index.get_or_insert(index);
                partition.history.add_stream_records(mutations);
                if !mutations.is_empty() {
                    self.events.push_back(CaptureEvent::Image(id, mutations.to_vec()));
                }
            }
            (ImagePart::End(end), Progress::Copying) => {
                partition.progress = Progress::Copied(end.position.epoch.get_lineage());
                (partition.index, partition.confirmed_index) =
                    (end.position.index, end.position.index);
                self.events.push_back(CaptureEvent::Entries(id, 0..=end.position.index));
                self.schedule_read(id);
            }
            (ImagePart::Records { index, mutations }, _) => {
                // A stream that replaces a failed one repeats its entries.
                let mutations = skip_entries(mutations, partition.index);
                let old_history_id = partition.history.history_id;
                if message.offset == 0 {
                    partition.history.resume_point = Some((partition.index, old_history_id));
                }
                if !partition.history.add_stream_records(mutations) {
                    return self.replace_image(id);
                }
                if partition.history.history_id != old_history_id {
                    self.schedule_read(id);
                }
                self.emit_log(id, index, mutations);
            }
            (ImagePart::End(_) | ImagePart::Aborted, _) => {}
        }
    }

    /// Records that the connection to `server` has failed, and with it all of its streams.
    pub fn handle_source_failure(&mut self, server: ServerId, error: &Error) {
        self.images.handle_source_failure(server, error);
    }

    /// Stops or resumes all reading, but keeps the leases. The requests that are under way still yield events.
    pub fn set_paused(&mut self, is_paused: bool) {
        self.is_paused = is_paused;
        self.images.set_paused(is_paused);
    }

    /// Returns the next request to send.
    pub fn poll_action(&mut self) -> Option<CaptureAction> {
        self.images.actions.pop_front().or_else(|| self.poll_read())
    }

    /// Returns the next event.
    pub fn poll_event(&mut self) -> Option<CaptureEvent> {
        self.events.pop_front()
    }

    /// Returns whether [`Self::poll_event`] or [`Self::poll_failure`] would return something.
    pub fn has_output(&self) -> bool {
        !(self.events.is_empty() && self.failures.is_empty() && self.images.failures.is_empty())
    }

    /// Returns the next failure.
    pub fn poll_failure(&mut self) -> Option<CaptureFailure> {
        self.failures.pop_front().or_else(|| self.images.failures.pop_front())
    }

    /// Returns the position after all events so far, including those that [`Self::poll_event`] has yet to return.
    pub fn get_position(&self) -> ResumePosition {
        let get_position = |partition: &Partition| match partition.progress {
            Progress::Following(recovery_index) => {
                let recovery_index = recovery_index ^ partition.history.history_id;
                Some(PartitionPosition { index: partition.index, recovery_index })
            }
            Progress::Copying | Progress::Copied(_) => None,
        };
        ResumePosition {
            reader_id: self.reader_id,
            min_timestamp: self.cut.min_timestamp,
            partitions: self.partitions.iter().map(get_position).collect(),
        }
    }

    /// Records that no restart will resume before `position`, so the servers may trim their logs.
    pub fn confirm_position(&mut self, position: &ResumePosition) {
        for (partition, position) in self.partitions.iter_mut().zip(&position.partitions) {
            let index = position.map_or(0, |position| position.index.min(partition.index));
            partition.confirmed_index = partition.confirmed_index.max(index);
        }
    }

    /// Returns the number of partitions whose image is complete.
    pub fn count_copied_partitions(&self) -> usize {
        self.partitions
            .iter()
            .filter(|partition| !matches!(partition.progress, Progress::Copying))
            .count()
    }

    /// Returns the partition with the lowest resolved timestamp, for which the next cut waits.
    pub fn find_slowest_partition(&self) -> PartitionId {
        let timestamps = self.partitions.iter().map(|partition| partition.resolved_timestamp);
        PartitionId(timestamps.zip(0..).min().expect("a cluster has a partition").1)
    }

    fn emit_cut(&mut self) {
        let slowest = &self.partitions[usize::from(self.find_slowest_partition().0)];
        let Some(resolved_timestamp) = slowest.resolved_timestamp else { return };
        self.unconfirmed_ranges.retain(|range| range.end > resolved_timestamp);
        let starts = self.unconfirmed_ranges.iter().map(|range| range.start);
        let resolved_timestamp = starts.fold(resolved_timestamp, CommitTimestamp::min);
        let first_timestamp = *self.first_resolved_timestamp.get_or_insert(resolved_timestamp);
        // A commit time has whole microseconds, and so names a cut only at the end of one (R79).
        let next_us = resolved_timestamp.0.saturating_add(1) / 1000;
        let timestamp = CommitTimestamp((next_us * 1000).saturating_sub(1));
        if timestamp >= self.cut.min_timestamp.max(first_timestamp)
            && timestamp > self.cut.timestamp
        {
            self.cut.timestamp = timestamp;
            self.events.push_back(CaptureEvent::Cut(self.cut));
        }
    }

    fn schedule_read(&mut self, id: PartitionId) {
        if !std::mem::replace(&mut self.partitions[usize::from(id.0)].is_due, true) {
            self.due_partitions.push_back(id);
        }
    }

    fn poll_read(&mut self) -> Option<CaptureAction> {
        while self.requested_bytes < MAX_REQUESTED_BYTES {
            let id = if self.is_paused {
                PartitionId(self.due_renewals.next()?)
            } else {
                self.due_partitions.pop_front()?
            };
            let partition = &mut self.partitions[usize::from(id.0)];
            partition.is_due &= self.is_paused;
            if partition.pending_read.is_some() || matches!(partition.progress, Progress::Copying) {
                continue;
            }
            let Partition { index, confirmed_index, max_page_bytes, .. } = *partition;
            let request = LogRead {
                reader_id: self.reader_id,
                is_standby: self.options.is_standby,
                after_index: index,
                retained_index: if self.options.is_resumable { confirmed_index } else { index },
                max_bytes: if self.is_paused { 0 } else { max_page_bytes },
                min_timestamp: self.max_clock,
                tables: self.options.tables.clone(),
                is_resumable: self.options.is_resumable,
            };
            partition.pending_read = Some(PendingRead {
                after_index: index,
                max_bytes: request.max_bytes,
                sent_at: self.now,
                is_obsolete: self.is_paused,
            });
            self.requested_bytes += u64::from(request.max_bytes);
            let mut bytes = Vec::new();
            encode(&mut bytes, &request);
            return Some(CaptureAction::ReadLog(id, bytes));
        }
        None
    }

    /// Returns the limit of the page after `page`, which has answered `read`. A page leaves after a round of
    /// commits (R2), so it reaches the end of a busy log only if it holds more than the writes of that round.
    fn choose_page_bytes(&self, read: &PendingRead, page: &LogPage) -> u32 {
        let is_full = page.position.is_some() && page.resolved_timestamp.is_none();
        // The records of other tables also count toward the limit.
        let used_bytes = if is_full { read.max_bytes } else { page.records.len() as u32 };
        let max_bytes = if self.now - read.sent_at >= MAX_PAGE_DURATION {
            used_bytes / 2
        } else if used_bytes >= MIN_PAGE_BYTES / 2 {
            let link_bytes = (self.min_round_trip.as_secs_f64() * PARTITION_BYTES_PER_S) as u32;
            link_bytes.max(used_bytes.saturating_mul(2))
        } else {
            0
        };
        max_bytes.clamp(MIN_PAGE_BYTES, MAX_LOG_PAGE_BYTES)
    }

    fn decode_page<'a>(&self, body: ResponseBody<'a>) -> Result<LogPage<'a>, Error> {
        let page: LogPage = match body {
            ResponseBody::Transaction(TransactionResponse::Committed { results })
                if let Ok(page) = decode(results) =>
            {
                page
            }
            body => return Err(create_response_error(&body)),
        };
        // A client follows its cluster to a restored copy, whose log is another.
        if page.cluster_id != self.cluster_id {
            let message =
                format!("cluster {} was replaced by cluster {}", self.cluster_id, page.cluster_id);
            return Err(Error::new(ErrorCode::InvalidRequest, message));
        }
        Ok(page)
    }

    /// Takes the `page` that follows `after_index`.
    fn handle_page(&mut self, id: PartitionId, after_index: LogIndex, page: LogPage) {
        self.max_clock = self.max_clock.max(page.clock);
        self.cut.client_generation = self.cut.client_generation.max(page.client_generation);
        let partition = &mut self.partitions[usize::from(id.0)];
        let [start_history_id, end_history_id] = page.history_ids.unwrap_or_default();
        let HistoryTracker { history_id, resume_point } = partition.history;
        // If a stream has passed `after_index`, the page says nothing about the history of its entries.
        let is_adjacent = after_index == partition.index;
        // A forced recovery or old disks may have lost entries that were emitted. Those before a promotion have
        // the versions of another cluster. A stream can pass either barrier, so `partition.index` proves nothing.
        let is_same_log = match partition.progress {
            Progress::Following(expected) if is_adjacent => {
                [0, start_history_id].contains(&(expected ^ history_id ^ page.recovery_index))
                    || is_mutated("capture-continues-after-a-recovery")
            }
            Progress::Following(expected) => expected == page.recovery_index,
            Progress::Copied(lineage) => {
                (Some(page.recovery_index) <= partition.image_start_index
                    || is_mutated("image-continues-after-a-promotion")
                        && page.recovery_index <= partition.index)
                    && page.position.is_none_or(|position| position.epoch.get_lineage() == lineage)
            }
            Progress::Copying => false,
        };
        if !is_same_log {
            return self.replace_image(id);
        }
        if let Progress::Following(expected) = &mut partition.progress {
            if is_adjacent {
                (*expected, partition.history.history_id) = (page.recovery_index, start_history_id);
            }
        } else if page.history_ids.is_some()
            && (history_id == 0 || is_adjacent && history_id != start_history_id)
        {
            // The image may precede the record of the lease, which only its own stream can add to it.
            return match resume_point {
                None => self.images.await_entries(id),
                Some(_) => self.replace_image(id),
            };
        }
        let Some(position) = page.position else {
            // The primary may be new, and another copy may still have the entries.
            return self.images.request_stream(id, Some(partition.index));
        };
        self.images.close_stream(id);
        if !is_adjacent {
            return self.schedule_read(id);
        }
        if let Progress::Copied(_) = partition.progress
            && !is_mutated("cut-precedes-an-image")
        {
            self.cut.min_timestamp = self.cut.min_timestamp.max(page.clock);
        }
        if partition.page_history_id.replace(end_history_id).unwrap_or(start_history_id)
            != end_history_id
        {
            let start = partition.resolved_timestamp.unwrap_or(CommitTimestamp::ZERO);
            self.unconfirmed_ranges.push(start..self.max_clock);
        }
        partition.progress = Progress::Following(page.recovery_index);
        partition.history.history_id = end_history_id;
        partition.resolved_timestamp = partition.resolved_timestamp.max(page.resolved_timestamp);
        self.emit_log(id, position.index, page.records);
        if page.resolved_timestamp.is_none() {
            self.schedule_read(id);
        }
    }

    /// Emits `records`, which follow the last emitted entry and end at `index`.
    fn emit_log(&mut self, id: PartitionId, index: LogIndex, records: &[u8]) {
        let partition = &mut self.partitions[usize::from(id.0)];
        if !records.is_empty() {
            self.events.push_back(CaptureEvent::Log(id, records.to_vec()));
        }
        if index > partition.index {
            self.events.push_back(CaptureEvent::Entries(id, partition.index + 1..=index));
            partition.index = index;
        }
    }

    fn replace_image(&mut self, id: PartitionId) {
        self.discard_partition(id);
        self.images.replace_stream(id);
    }

    /// Stops the cuts until the partition `id` has a new image.
    fn discard_partition(&mut self, id: PartitionId) {
        let partition = &mut self.partitions[usize::from(id.0)];
        (partition.progress, partition.resolved_timestamp) = (Progress::Copying, None);
        partition.image_start_index = None;
        (partition.history, partition.page_history_id) = Default::default();
        if let Some(read) = &mut partition.pending_read {
            read.is_obsolete = true;
        }
    }
}

/// Returns those of `records` that belong to the entries after `index`.
fn skip_entries(mut records: &[u8], index: LogIndex) -> &[u8] {
    let mut remainder = records;
    while VersionedMutation::read(&mut remainder).is_ok_and(|record| record.version <= index) {
        records = remainder;
    }
    records
}
