//! A client request that could not be answered at once, and its split among partitions.

use std::ops::Range;

use smallvec::SmallVec;
use stampede_protocol::error::Error;
use stampede_protocol::id::{LogIndex, PartitionId, ServerId, TransactionId};
use stampede_protocol::operation::iterate_operations;
use stampede_protocol::result::split_result;
use stampede_protocol::time::Timestamp;

use super::context::Caller;

const MAX_POOLED_TASK_COUNT: usize = 4096;
const MAX_POOLED_TASK_BYTES: usize = 4 << 10;

/// What the home must know to end a transaction.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Identity {
    /// `None` for a request that has no outcome to record.
    pub id: Option<TransactionId>,
    pub confirmed_sequence: u64,
    pub reservation: Option<u64>,
}

/// What a task does when it next runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Phase {
    /// Tests the home's operations, then sends `Prepare` (step 1).
    #[default]
    Testing,
    /// Waits for votes.
    Voting,
    /// Executes the home's operations and decides (step 3).
    Deciding,
    /// Reserves and reads rows.
    Reserving,
}

/// The home's view of one participant in the current attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Vote {
    Unsent,
    Awaited,
    /// The `Prepare` waits for a conflicting transaction.
    Queued,
    Prepared(LogIndex),
}

#[derive(Debug)]
pub(super) struct Participant {
    pub partition: PartitionId,
    /// Within [`Task::operations`].
    pub operations: Range<usize>,
    /// Within [`Task::results`].
    pub results: Range<usize>,
    pub has_writes: bool,
    pub vote: Vote,
    /// Where the `Prepare` went, and then where the vote came from.
    pub server: Option<ServerId>,
    /// When the `Prepare` was sent or the participant last answered.
    pub last_contact: Timestamp,
    /// The participant has answered this `Prepare` with `Replicating`.
    pub is_replicating: bool,
    /// The participant is likely to be slow, so the others are prepared only after its vote.
    pub is_suspect: bool,
}

#[derive(Clone, Copy, Debug)]
struct Assignment {
    /// The index of the participant, or `None` for the home.
    participant_index: Option<u16>,
    has_result: bool,
}

#[derive(Debug, Default)]
pub(super) struct Task {
    /// The number of the current attempt.
    pub number: u64,
    /// The senders of the latest copies of the request.
    pub callers: SmallVec<[Caller; 1]>,
    pub identity: Identity,
    pub order: u64,
    pub start_time: Timestamp,
    pub deadline: Timestamp,
    /// The task has waited long for a lock or for an unavailable partition. It uses no CPU time, and
    /// must not keep other requests from being admitted.
    pub is_blocked: bool,
    pub phase: Phase,
    /// An older transaction waits for one of the attempt's intents.
    pub is_wounded: bool,
    /// The number of attempts that ended because a participant was silent.
    pub silence_count: u32,
    /// The encoded operations, grouped by partition.
    pub operations: Vec<u8>,
    home_operations: Range<usize>,
    /// Sorted by partition.
    pub participants: Vec<Participant>,
    /// One for each operation, in the client's order. Empty if there are no participants.
    assignments: Vec<Assignment>,
    /// The encoded results in the votes of the current attempt.
    pub results: Vec<u8>,
}

impl Task {
    /// Stores operations that all belong to the home.
    pub fn assign_to_home(&mut self, operations: &[u8]) {
        self.operations.extend_from_slice(operations);
        self.home_operations = 0..operations.len();
    }

    /// Groups `operations` by partition.
    pub fn split_operations(&mut self, operations: &[u8], home: PartitionId, partition_count: u16) {
        let mut entries = SmallVec::<[(PartitionId, u16, bool, &[u8]); 8]>::new();
        for operation in iterate_operations(operations) {
            let index = entries.len();
            let partition = PartitionId::from_key(operation.key, partition_count);
            entries.push((partition, index as u16, operation.kind.is_write(), operation.bytes));
            let has_result = operation.kind.has_result();
            self.assignments.push(Assignment { participant_index: None, has_result });
        }
        entries.sort_unstable_by_key(|&(partition, index, ..)| (partition, index));
        for share in entries.chunk_by(|left, right| left.0 == right.0) {
            let (partition, start) = (share[0].0, self.operations.len());
            let participant_index = (partition != home).then_some(self.participants.len() as u16);
            for &(_, index, _, bytes) in share {
                self.operations.extend_from_slice(bytes);
                self.assignments[usize::from(index)].participant_index = participant_index;
            }
            let operations = start..self.operations.len();
            if partition == home {
                self.home_operations = operations;
                continue;
            }
            self.participants.push(Participant {
                partition,
                operations,
                results: 0..0,
                has_writes: share.iter().any(|&(_, _, is_write, _)| is_write),
                vote: Vote::Unsent,
                server: None,
                last_contact: Timestamp::default(),
                is_replicating: false,
                is_suspect: false,
            });
        }
    }

    pub fn get_home_operations(&self) -> &[u8] {
        &self.operations[self.home_operations.clone()]
    }

    pub fn find_participant(&self, partition: PartitionId) -> Option<usize> {
        self.participants.binary_search_by_key(&partition, |other| other.partition).ok()
    }

    /// Returns whether the attempt waits for another transaction.
    pub fn is_waiting(&self) -> bool {
        self.phase != Phase::Voting
            || self.participants.iter().any(|participant| participant.vote == Vote::Queued)
    }

    /// Converts the operation index in an error of one participant, or of the home for `None`, to
    /// the client's numbering.
    pub fn translate_error(&self, participant_index: Option<usize>, mut error: Error) -> Error {
        if let Some(local_index) = error.operation_index.filter(|_| !self.assignments.is_empty()) {
            let owner = participant_index.map(|index| index as u16);
            let mut owned =
                (0..).zip(&self.assignments).filter(|pair| pair.1.participant_index == owner);
            error.operation_index = owned.nth(local_index as usize).map(|(index, _)| index);
        }
        error
    }

    /// Interleaves the participants' results with the home's `results`, in the client's order.
    pub fn merge_results(&mut self, results: &mut Vec<u8>) {
        if self.results.is_empty() {
            return;
        }
        let mut home_results = self.results.len()..self.results.len() + results.len();
        self.results.append(results);
        for assignment in self.assignments.iter().filter(|assignment| assignment.has_result) {
            let remainder = match assignment.participant_index {
                Some(index) => &mut self.participants[usize::from(index)].results,
                None => &mut home_results,
            };
            let result = split_result(&mut &self.results[remainder.clone()]).unwrap_or_default();
            remainder.start += result.len();
            results.extend_from_slice(result);
        }
    }
}

/// Finished tasks with their buffers, the most recently used last.
#[derive(Default)]
#[expect(clippy::vec_box, reason = "a task moves between the pool and a partition as a pointer")]
pub(super) struct TaskPool(Vec<Box<Task>>);

impl TaskPool {
    pub fn take_task(&mut self) -> Box<Task> {
        self.0.pop().unwrap_or_default()
    }

    pub fn recycle_task(&mut self, mut task: Box<Task>) {
        let byte_count = task.operations.capacity() + task.results.capacity();
        if self.0.len() == MAX_POOLED_TASK_COUNT || byte_count > MAX_POOLED_TASK_BYTES {
            return;
        }
        task.callers.clear();
        task.operations.clear();
        task.participants.clear();
        task.assignments.clear();
        task.results.clear();
        (task.home_operations, task.is_wounded, task.silence_count) = (0..0, false, 0);
        self.0.push(task);
    }
}

#[cfg(test)]
mod tests {
    use stampede_protocol::error::ErrorCode;
    use stampede_protocol::result::{read_get_result, write_get_result};
    use stampede_protocol::{RowRef, Transaction, VersionedRow};

    use super::*;

    /// Returns results in which each row's version is its key.
    fn create_results(operations: &[u8]) -> Vec<u8> {
        let mut results = Vec::new();
        for operation in iterate_operations(operations).filter(|item| item.kind.has_result()) {
            let version = u64::from(operation.key[0]);
            write_get_result(&mut results, Some(VersionedRow { row: RowRef::default(), version }));
        }
        results
    }

    #[test]
    fn results_and_errors_return_to_the_order_of_the_client() {
        let mut transaction = Transaction::new();
        for key in 0..30_u8 {
            match key % 3 {
                0 => drop(transaction.delete(("rows", &[key]))),
                _ => transaction.get(("rows", &[key])),
            }
        }
        let mut task = Task::default();
        task.split_operations(transaction.as_bytes(), PartitionId(1), 4);
        assert_eq!(task.participants.len(), 3);
        for participant in &mut task.participants {
            let start = task.results.len();
            task.results.extend(create_results(&task.operations[participant.operations.clone()]));
            participant.results = start..task.results.len();
        }
        let mut results = create_results(task.get_home_operations());
        task.merge_results(&mut results);
        let mut results = &results[..];
        for key in (0..30).filter(|key| key % 3 != 0) {
            assert_eq!(read_get_result(&mut results).unwrap().unwrap().version, key);
        }

        let error = Error::new(ErrorCode::ConditionFailed, "").with_operation_index(1);
        let share = &task.operations[task.participants[2].operations.clone()];
        let expected_index = iterate_operations(share).nth(1).unwrap().key[0].into();
        assert_eq!(task.translate_error(Some(2), error).operation_index, Some(expected_index));
    }
}
