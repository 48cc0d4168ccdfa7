//! The records that a worker logs, and the messages that wait for them to be durable.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use stampede_base::{ByteQueue, DiskBatch, ImageChunk, SyncReport, Turn};
use stampede_protocol::frame::{FrameBody, encode};
use stampede_protocol::handshake::Durability;
use stampede_protocol::id::{Epoch, LogIndex, LogPosition, PartitionId, ServerId};
use stampede_protocol::image::{ImagePart, ImageRequest};
use stampede_protocol::peer::PeerMessage;
use stampede_protocol::replication::ClockReading;
use stampede_protocol::time::{CommitTimestamp, Timestamp};
use stampede_store::prefetch::prefetch_elements;
use stampede_transport::{Destination, Outbox};

use super::SentPart;
use super::uptime::{ProcessTime, ReplayedClocks, UptimeTimer};
use crate::hard_state::HardState;

/// How far ahead of its end the buffer of a batch is prefetched.
const PREFETCH_DISTANCE_BYTES: usize = 1 << 10;

/// One change to the durable state of a replica. Its encoding is part of the on-disk format.
#[derive(Debug, Serialize, Deserialize)]
pub enum DiskRecord<'a> {
    /// The state that elections depend on.
    Election(HardState),
    /// Entries of one epoch. They replace any conflicting suffix of the log.
    Entries {
        previous_index: LogIndex,
        epoch: Epoch,
        commit_index: LogIndex,
        trim_index: LogIndex,
        #[serde(with = "serde_bytes")]
        entries: &'a [u8],
    },
    /// A part of an image that replaces the replica's copy.
    Image(#[serde(borrow)] ImagePart<'a>),
    /// A part of a checkpoint, which formats 3 to 5 have in the log. It matters once earlier records are deleted.
    Checkpoint(#[serde(borrow)] ImagePart<'a>),
    /// The replica holds no copy from here on, and votes with this position.
    Tombstone(LogPosition),
    /// A lower bound of the partition's clock at this time.
    Clock(ClockReading, ProcessTime),
    /// The process still ran at this time. It is addressed to the system partition, but concerns all.
    Uptime(ProcessTime),
    /// No replica of this server has relied on a higher closed timestamp. It concerns all partitions.
    Ceiling(CommitTimestamp),
    /// Entries of one epoch that the preceding image includes, and that a reader of the log still needs. Consecutive
    /// records lead up to the end of that image.
    LeasedEntries {
        previous: LogPosition,
        epoch: Epoch,
        #[serde(with = "serde_bytes")]
        entries: &'a [u8],
    },
    /// Whether the copy is a duplicate (R55). An image without this record is none.
    Duplicate(bool),
    /// The final checkpoint of an unloaded copy whose log ended at this position. Unlike a tombstone, it keeps
    /// its state (R15).
    UnloadedCopy(LogPosition),
}

impl FrameBody for DiskRecord<'_> {
    fn write_body(&self, output: &mut Vec<u8>) {
        encode(output, self);
    }
}

/// Collects the records of one turn into a batch and tracks which batches are durable.
pub struct DiskWriter {
    is_enabled: bool,
    /// The open batch.
    pub batch: DiskBatch,
    /// The size of the records of all earlier batches.
    closed_bytes: usize,
    /// The size of the records of the newest closed batch.
    last_batch_bytes: usize,
    /// The newest report of the log.
    pub report: SyncReport,
    pub(crate) uptime: UptimeTimer,
    pub(crate) replayed_clocks: ReplayedClocks,
    /// Frames, each with the batch that must be durable before it is sent.
    deferred: ByteQueue<(u64, ServerId, PartitionId)>,
    /// The chunks of unfinished images that are not known to be durable, in order.
    pub(crate) unsynced_chunks: VecDeque<ImageChunk>,
    pub(crate) last_chunk_sequence: u64,
    /// The size of the records that were written to images.
    pub(crate) image_bytes: u64,
    /// Each with the chunk that must be durable before it is sent.
    deferred_image_requests: Vec<(u64, ServerId, PartitionId, ImageRequest)>,
    /// The rounds for which a follower's answer or an attachment waits for this server's disk.
    unsynced_parts: Vec<SentPart>,
}

impl DiskWriter {
    pub(crate) fn new(durability: Durability) -> Self {
        Self {
            is_enabled: durability == Durability::Disk,
            batch: DiskBatch { sequence: 1, ..DiskBatch::default() },
            closed_bytes: 0,
            last_batch_bytes: 0,
            report: SyncReport::default(),
            replayed_clocks: ReplayedClocks::default(),
            uptime: UptimeTimer::default(),
            deferred: ByteQueue::default(),
            unsynced_chunks: VecDeque::new(),
            last_chunk_sequence: 0,
            image_bytes: 0,
            deferred_image_requests: Vec::new(),
            unsynced_parts: Vec::new(),
        }
    }

    #[inline]
    pub(crate) fn is_enabled(&self) -> bool {
        self.is_enabled
    }

    /// Starts logging under memory durability, for the checkpoint of a graceful stop. No report follows, so the
    /// log and not the worker makes each switch wait for its chunks.
    pub fn enable(&mut self) {
        self.is_enabled = true;
        self.report.chunk_sequence = u64::MAX;
    }

    /// Logs `record`. Returns the sequence number of the batch that must be synced, 0 if none.
    #[inline]
    pub(crate) fn write_record(&mut self, partition: PartitionId, record: &impl FrameBody) -> u64 {
        if !self.is_enabled {
            return 0;
        }
        let records = &mut self.batch.records;
        let start = records.len();
        record.write_frame(records, partition);
        // Each batch has a new buffer, which is not in the cache.
        prefetch_elements(records, start + PREFETCH_DISTANCE_BYTES, records.len() - start);
        self.batch.sequence
    }

    /// Logs a [`DiskRecord::Uptime`] if one is due. Returns when the next is.
    #[inline]
    pub fn write_due_uptime(&mut self, turn: &Turn) -> Timestamp {
        if !self.is_enabled {
            return Timestamp::NEVER;
        }
        if self.uptime.poll_record(turn.now) {
            self.write_record(
                PartitionId::SYSTEM,
                &DiskRecord::Uptime(ProcessTime::from_turn(turn)),
            );
        }
        self.uptime.get_deadline()
    }

    /// Sends `message` once the batch `sequence` is durable.
    #[inline(always)]
    pub(crate) fn send_after_sync(
        &mut self,
        sequence: u64,
        server: ServerId,
        partition: PartitionId,
        message: &impl FrameBody,
        outbox: &mut Outbox,
    ) {
        if sequence <= self.report.sequence {
            outbox.send(Destination::Server(server), partition, message);
        } else {
            let tag = (sequence, server, partition);
            self.deferred.push(tag, |buffer| message.write_frame(buffer, partition));
        }
    }

    /// Sends `request` once the chunk `sequence` is durable.
    pub(crate) fn send_after_chunk_sync(
        &mut self,
        sequence: u64,
        server: ServerId,
        partition: PartitionId,
        request: ImageRequest,
        outbox: &mut Outbox,
    ) {
        self.deferred_image_requests.push((sequence, server, partition, request));
        self.release_durable_chunks(outbox);
    }

    fn release_durable_chunks(&mut self, outbox: &mut Outbox) {
        let sequence = self.report.chunk_sequence;
        while self.unsynced_chunks.pop_front_if(|chunk| chunk.sequence <= sequence).is_some() {}
        for (_, server, partition, request) in
            self.deferred_image_requests.extract_if(.., |(awaited, ..)| *awaited <= sequence)
        {
            outbox.send(
                Destination::Server(server),
                partition,
                &PeerMessage::ImageRequest(request),
            );
        }
    }

    /// Returns the size of the chunks of images that are not durable.
    pub fn count_unsynced_image_bytes(&self) -> u64 {
        self.unsynced_chunks.iter().map(|chunk| chunk.records.len() as u64).sum()
    }

    /// Returns the size of the records of all images so far.
    pub fn get_image_bytes(&self) -> u64 {
        self.image_bytes
    }

    /// Sends the messages whose batches `report` shows to be durable.
    pub fn handle_synced(&mut self, report: SyncReport, outbox: &mut Outbox) {
        self.report.merge_report(report);
        if report.chunk_sequence > 0 {
            self.release_durable_chunks(outbox);
        }
        self.deferred.drain_while(
            |&(sequence, ..)| sequence <= report.sequence,
            |(_, server, partition), bytes| {
                let frame = stampede_protocol::frame::Frame { partition, bytes };
                outbox.send_frame(Destination::Server(server), frame);
            },
        );
    }

    /// Returns whether the primary holds `part` durably. Otherwise [`Self::take_durable_parts`] will
    /// return it.
    #[inline]
    pub fn check_durability(&mut self, part: &SentPart) -> bool {
        let is_durable = part.disk_batch <= self.report.sequence;
        if !is_durable {
            self.unsynced_parts.push(*part);
        }
        is_durable
    }

    /// Moves the parts that have become durable since [`Self::check_durability`] to `output`.
    #[inline]
    pub fn take_durable_parts(&mut self, output: &mut Vec<SentPart>) {
        output.extend(
            self.unsynced_parts.extract_if(.., |part| part.disk_batch <= self.report.sequence),
        );
    }

    /// Returns the size of all records so far.
    #[inline]
    pub fn count_logged_bytes(&self) -> usize {
        self.closed_bytes + self.batch.records.len()
    }

    /// Closes the open batch unless it is empty.
    pub fn take_batch(&mut self, partition_total: usize) -> Option<DiskBatch> {
        let batch = &mut self.batch;
        if batch.records.is_empty()
            && batch.image_events.is_empty()
            && batch.cluster_record.is_none()
        {
            return None;
        }
        batch.partition_total = partition_total;
        self.closed_bytes += batch.records.len();
        // The two batches of a turn differ in size.
        let previous_bytes = std::mem::replace(&mut self.last_batch_bytes, batch.records.len());
        let expected_bytes = previous_bytes.max(batch.records.len()) * 3 / 2;
        let next = DiskBatch {
            sequence: batch.sequence + 1,
            records: Vec::with_capacity(expected_bytes.next_power_of_two().min(1 << 20)),
            ..DiskBatch::default()
        };
        Some(std::mem::replace(batch, next))
    }
}
