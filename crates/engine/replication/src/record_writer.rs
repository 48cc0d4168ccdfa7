//! What one replica writes to the server's write-ahead log, and the messages that wait for it.

use stampede_mutation::is_mutated;
use stampede_protocol::frame::FrameBody;
use stampede_protocol::id::{LogIndex, LogPosition, PartitionId, ServerId};

use crate::Context;
use crate::hard_state::HardState;
use crate::log::continuation::Continuation;
use crate::log::{EntryRun, ReplicatedLog};
use crate::shared::disk::{DiskRecord, DiskWriter};

/// Writes the disk records of one replica.
pub struct RecordWriter {
    partition: PartitionId,
    /// The disk batch that holds the replica's newest record.
    last_batch: u64,
    /// The last entry of the newest record with entries, or 0 if a replay might not see that record.
    written_index: LogIndex,
    /// A lower bound of the segment of the write-ahead log that has the last switch.
    checkpoint_segment: u32,
}

impl RecordWriter {
    pub fn new(partition: PartitionId) -> Self {
        Self { partition, last_batch: 0, written_index: 0, checkpoint_segment: 0 }
    }

    #[inline]
    pub fn get_partition(&self) -> PartitionId {
        self.partition
    }

    /// Returns the disk batch that holds the replica's newest record.
    #[inline]
    pub fn get_last_batch(&self) -> u64 {
        self.last_batch
    }

    /// Returns the oldest segment of the write-ahead log that the replica needs.
    pub fn get_checkpoint_segment(&self) -> u64 {
        self.checkpoint_segment.into()
    }

    #[inline]
    pub fn write_record(&mut self, record: &impl FrameBody, disk: &mut DiskWriter) {
        self.last_batch = disk.write_record(self.partition, record);
    }

    /// Writes the entries of `log` after `previous_index` up to `last_index`.
    #[inline]
    pub fn write_entries(
        &mut self,
        log: &ReplicatedLog,
        mut previous_index: LogIndex,
        last_index: LogIndex,
        disk: &mut DiskWriter,
    ) {
        while disk.is_enabled() && previous_index < last_index {
            let run = log.get_run(previous_index, last_index);
            self.write_run(log, log.get_position(previous_index), run, disk);
            previous_index = run.last_index;
        }
    }

    /// Writes `run`, which follows `previous` in `log`.
    #[inline(always)]
    pub fn write_run(
        &mut self,
        log: &ReplicatedLog,
        previous: LogPosition,
        run: EntryRun<'_>,
        disk: &mut DiskWriter,
    ) {
        if std::mem::replace(&mut self.written_index, run.last_index) == previous.index
            && run.epoch == previous.epoch
            && let Some(record) = Continuation::new(
                previous.index,
                log.get_commit_index(),
                log.get_base().index,
                run.bytes,
            )
        {
            return self.write_record(&record, disk);
        }
        self.write_record(&create_entries_record(log, previous.index, run), disk);
    }

    /// Writes what an image that ends at `index` lacks, so that the replica needs no earlier record.
    pub fn finish_image(
        &mut self,
        log: &ReplicatedLog,
        hard_state: HardState,
        index: LogIndex,

        context: &mut Context<'_>,
    ) {
        if !is_mutated("checkpoint-without-ceiling") {
            context.repeat_ceiling(self.partition);
        }
        let disk = &mut context.shared.disk;
        self.written_index = 0;
        self.write_entries(log, index, log.get_last_index(), disk);
        self.write_record(&DiskRecord::Election(hard_state), disk);
        self.checkpoint_segment =
            disk.report.segment_number.try_into().expect("a process logs fewer than 2^32 segments");
    }

    /// Sends `message` once everything that the replica has written is durable.
    #[inline(always)]
    pub fn send_after_sync(
        &self,
        server: ServerId,
        message: &impl FrameBody,
        context: &mut Context<'_>,
    ) {
        let disk = &mut context.shared.disk;
        disk.send_after_sync(self.last_batch, server, self.partition, message, context.outbox);
    }
}

/// Returns the long form of the record of `run`, which follows `previous_index` in `log`.
#[inline(always)]
pub(crate) fn create_entries_record<'a>(
    log: &ReplicatedLog,
    previous_index: LogIndex,
    run: EntryRun<'a>,
) -> DiskRecord<'a> {
    DiskRecord::Entries {
        previous_index,
        epoch: run.epoch,
        commit_index: log.get_commit_index().min(run.last_index),
        trim_index: log.get_base().index,
        entries: run.bytes,
    }
}
