//! The rounds in which a consumer polls its partitions: their pace, and the timestamp that they resolve.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stampede_protocol::id::{LogIndex, PartitionId};
use stampede_protocol::time::CommitTimestamp;

/// A cursor cannot hold a timestamp for each of thousands of partitions. It holds the minimum over one round.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct PollRound {
    /// The first and the last partition of the segment, and their number.
    segment: Option<(PartitionId, PartitionId, usize)>,
    /// Every change of the segment at or below it has been delivered.
    pub resolved_timestamp: CommitTimestamp,
    /// The same for the partitions that this round has polled, except those with a queued backlog.
    min_timestamp: CommitTimestamp,
    /// The same for each of those.
    pub backlog_timestamps: BTreeMap<PartitionId, CommitTimestamp>,
    /// The latest restore or lossy recovery of any partition that has answered.
    data_loss_index: LogIndex,
    /// When the last batch of polls was sent, since 1970. Another process may continue the cursor.
    last_poll_time: Duration,
    /// Whether that batch has found changes.
    pub has_found_changes: bool,
}

impl PollRound {
    /// Forgets the timestamps unless they are those of the segment `partitions`.
    pub fn select_segment(&mut self, partitions: &[PartitionId]) {
        let ends = partitions.first().zip(partitions.last());
        let segment = ends.map(|(&first, &last)| (first, last, partitions.len()));
        if self.segment != segment {
            *self = Self { segment, ..Self::default() };
        }
    }

    /// Returns the part of `interval` that has not passed since the last batch of polls.
    pub fn compute_delay(&self, interval: Duration, unix_time: Duration) -> Duration {
        interval.saturating_sub(unix_time.saturating_sub(self.last_poll_time))
    }

    /// Returns how often `interval` has passed since the last batch of polls, rounded, and at least 1.
    pub fn count_due_batches(&self, interval: Duration, unix_time: Duration) -> usize {
        let elapsed = unix_time.saturating_sub(self.last_poll_time);
        (elapsed.div_duration_f32(interval).round() as usize).max(1)
    }

    /// Notes that a batch of polls is sent now.
    pub fn start_batch(&mut self, is_first: bool, unix_time: Duration) {
        (self.last_poll_time, self.has_found_changes) = (unix_time, false);
        if is_first {
            self.min_timestamp = CommitTimestamp::MAX;
        }
    }

    /// Forgets the timestamps if `data_loss_index` is new, because later commits may be below them.
    pub fn record_data_loss(&mut self, data_loss_index: LogIndex) {
        if data_loss_index > self.data_loss_index {
            self.data_loss_index = data_loss_index;
            (self.resolved_timestamp, self.min_timestamp) = Default::default();
            self.backlog_timestamps
                .values_mut()
                .for_each(|timestamp| *timestamp = CommitTimestamp::ZERO);
        }
    }

    /// Notes that `partition` has no undelivered change at or below `timestamp`.
    pub fn record_response(&mut self, partition: PartitionId, timestamp: CommitTimestamp) {
        self.backlog_timestamps.insert(partition, timestamp);
    }

    /// Follows the responses of a batch. A partition that `has_backlog` will answer again.
    pub fn finish_batch(&mut self, has_backlog: impl Fn(PartitionId) -> bool, is_last: bool) {
        let finished =
            self.backlog_timestamps.extract_if(.., |&partition, _| !has_backlog(partition));
        self.min_timestamp =
            finished.map(|(_, timestamp)| timestamp).fold(self.min_timestamp, Ord::min);
        if is_last {
            let timestamp =
                self.backlog_timestamps.values().copied().fold(self.min_timestamp, Ord::min);
            self.resolved_timestamp = self.resolved_timestamp.max(timestamp);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn round_resolves_the_lowest_timestamp_of_its_partitions() {
        let (mut round, partitions) = (PollRound::default(), [0, 1].map(PartitionId));
        round.select_segment(&partitions);
        // The first partition keeps a backlog for two rounds, and later fails to answer.
        for (timestamps, has_backlog, expected) in [
            ([Some(3), Some(9)], true, 3),
            ([None, Some(19)], true, 3),
            ([Some(30), Some(29)], false, 29),
            ([Some(0), Some(39)], false, 29),
            ([Some(48), Some(49)], false, 48),
        ] {
            for (partition, timestamp) in partitions.into_iter().zip(timestamps) {
                round.start_batch(partition == partitions[0], Duration::ZERO);
                timestamp
                    .inspect(|&value| round.record_response(partition, CommitTimestamp(value)));
                round.finish_batch(
                    |other| has_backlog && other == partitions[0],
                    partition == partitions[1],
                );
            }
            assert_eq!(round.resolved_timestamp, CommitTimestamp(expected));
        }
        for expected in [0, 5] {
            round.start_batch(true, Duration::ZERO);
            round.record_data_loss(1 << 43);
            partitions
                .iter()
                .for_each(|&partition| round.record_response(partition, CommitTimestamp(5)));
            round.finish_batch(|_| false, true);
            assert_eq!(round.resolved_timestamp, CommitTimestamp(expected));
        }
        round.select_segment(&partitions[..1]);
        assert_eq!(round.resolved_timestamp, CommitTimestamp::ZERO);
    }
}
