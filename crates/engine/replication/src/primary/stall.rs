//! Detects that a primary's quorum or its own disk makes no progress, although the servers answer.

use stampede_base::Turn;
use stampede_protocol::id::LogIndex;
use stampede_protocol::time::Timestamp;

use super::progress::STALL_TIMEOUT_FACTOR;
use super::tracker::Quorum;

/// Times one held output and one committed entry at a time.
#[derive(Default)]
pub struct StallDetector {
    /// The condition of the oldest held output, and since when it is the oldest.
    output_sample: Option<(Quorum, Timestamp)>,
    /// A committed entry that the primary's disk lacks, and when it was the last committed one.
    disk_sample: Option<(LogIndex, Timestamp)>,
}

impl StallDetector {
    /// Returns whether the output with `oldest_condition` has been the oldest for the stall timeout.
    pub fn check_quorum_stall(
        &mut self,
        oldest_condition: Option<Quorum>,
        completed: Quorum,
        turn: &Turn,
    ) -> bool {
        self.output_sample.take_if(|(condition, _)| completed.has_reached(*condition));
        self.output_sample = self.output_sample.or(oldest_condition.zip(Some(turn.now)));
        self.output_sample.is_some_and(|(_, time)| is_overdue(time, turn))
    }

    /// Returns whether `durable_index` is behind `commit_index` by at least the stall timeout.
    pub fn check_disk_lag(
        &mut self,
        durable_index: LogIndex,
        commit_index: LogIndex,
        turn: &Turn,
    ) -> bool {
        self.disk_sample.take_if(|(index, _)| *index <= durable_index);
        if durable_index < commit_index {
            self.disk_sample.get_or_insert((commit_index, turn.now));
        }
        self.is_disk_behind(durable_index, turn)
    }

    /// Returns whether an entry above `durable_index` has been committed for the stall timeout.
    pub fn is_disk_behind(&self, durable_index: LogIndex, turn: &Turn) -> bool {
        self.disk_sample
            .is_some_and(|(index, time)| durable_index < index && is_overdue(time, turn))
    }
}

/// Returns whether the stall timeout has passed since `start_time`.
pub fn is_overdue(start_time: Timestamp, turn: &Turn) -> bool {
    turn.now - start_time >= turn.settings.failure_timeout * STALL_TIMEOUT_FACTOR
}
