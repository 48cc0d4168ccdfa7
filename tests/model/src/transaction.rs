//! Transactions, and what they mean in a serial execution.

use std::fmt;

use crate::cluster::{PARTITION_COUNT, Partition, PrimaryId, ServerId, Timestamp};
use crate::scheduler::Time;

/// Row `r` belongs to partition `r % PARTITION_COUNT`.
pub const ROW_COUNT: usize = 6;

pub type RowIndex = usize;
pub type TransactionId = usize;
/// Every row, or `None` if it is absent.
pub type State = [Option<Row>; ROW_COUNT];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Row {
    pub value: i32,
    pub has_ttl: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    Get,
    /// A read that finds its row through a range.
    Scan,
    /// Has the condition that the row exists and does not fall below 0.
    Add(i32),
    /// An addition whose condition was reported false.
    FailedAdd(i32),
    Put(i32),
    Delete,
    Expire,
}

impl Operation {
    pub fn is_write(self) -> bool {
        matches!(self, Self::Add(_) | Self::Put(_) | Self::Delete | Self::Expire)
    }

    pub fn apply_to_row(self, row: Option<Row>) -> Option<Row> {
        match self {
            Self::Get | Self::Scan | Self::FailedAdd(_) => row,
            Self::Add(delta) => row.map(|row| Row { value: row.value + delta, ..row }),
            Self::Put(value) => Some(Row { value, has_ttl: false }),
            Self::Delete => None,
            Self::Expire => row.filter(|row| !row.has_ttl),
        }
    }
}

/// How a transaction runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Path {
    /// Two-phase commit.
    #[default]
    Write,
    /// The false condition of a write.
    Failure,
    /// A primary's deletion of an overdue row.
    Expiry,
    /// A strict read that probes its rows and then validates them.
    QuietRead,
    /// A strict read at a certified cut.
    CutRead,
    /// A strict read that takes intents.
    LockedRead,
    /// A strict read of one row under R20.
    PassiveRead,
    /// A read under R29.
    SnapshotRead,
    /// A read of any copies at a resolved timestamp. The servers lack this path.
    StaleRead,
}

#[derive(Clone, Default)]
pub struct Transaction {
    pub id: TransactionId,
    pub path: Path,
    pub operations: [Option<Operation>; ROW_COUNT],
    pub home_partition: Partition,
    pub client: usize,
    /// The transaction that begins once this one has ended.
    pub successor: Option<TransactionId>,
    pub begin_time: Time,
    pub end_time: Option<Time>,
    pub min_timestamp: Timestamp,
    pub timestamp: Option<Timestamp>,
    pub results: State,
    pub home: PrimaryId,
    pub votes: [Option<Timestamp>; PARTITION_COUNT],
    pub voting_servers: [ServerId; PARTITION_COUNT],
    pub is_decided: bool,
}

impl Transaction {
    pub fn iterate_operations(
        &self,
    ) -> impl Iterator<Item = (RowIndex, Operation)> + Clone + use<> {
        let operations = self.operations.into_iter().enumerate();
        operations.filter_map(|(row, operation)| Some((row, operation?)))
    }

    pub fn iterate_share(
        &self,
        partition: Partition,
    ) -> impl Iterator<Item = (RowIndex, Operation)> + Clone + use<> {
        self.iterate_operations().filter(move |(row, _)| row % PARTITION_COUNT == partition)
    }

    pub fn list_partitions(&self) -> Vec<Partition> {
        (0..PARTITION_COUNT)
            .filter(|&partition| self.iterate_share(partition).next().is_some())
            .collect()
    }

    pub fn writes_row(&self, row: RowIndex) -> bool {
        self.operations[row].is_some_and(Operation::is_write)
    }

    pub fn writes_partition(&self, partition: Partition) -> bool {
        self.iterate_share(partition).any(|(_, operation)| operation.is_write())
    }

    pub fn apply_to_row(&self, index: RowIndex, row: Option<Row>) -> Option<Row> {
        self.operations[index].map_or(row, |operation| operation.apply_to_row(row))
    }

    pub fn ends_before(&self, other: &Self) -> bool {
        self.end_time.is_some_and(|end_time| end_time < other.begin_time)
    }

    /// Returns the next state of a serial execution, or `None` if the transaction cannot run in `state`.
    pub fn apply_to_state(&self, mut state: State) -> Option<State> {
        for (index, operation) in self.iterate_operations() {
            let can_add = |delta| state[index].is_some_and(|row| row.value + delta >= 0);
            let is_legal = match operation {
                Operation::Get | Operation::Scan => self.results[index] == state[index],
                Operation::Add(delta) => can_add(delta),
                Operation::FailedAdd(delta) => !can_add(delta),
                Operation::Put(_) | Operation::Delete | Operation::Expire => true,
            };
            state[index] = is_legal.then(|| operation.apply_to_row(state[index]))?;
        }
        Some(state)
    }
}

impl fmt::Display for Transaction {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { path, begin_time, end_time, timestamp, .. } = self;
        write!(formatter, "{path:?} from {begin_time} to {end_time:?} at {timestamp:?}:")?;
        self.iterate_operations().try_for_each(|(index, operation)| match operation {
            Operation::Get | Operation::Scan => {
                let value = self.results[index].map(|row| row.value);
                write!(formatter, " {index}.{operation:?}={value:?}")
            }
            _ => write!(formatter, " {index}.{operation:?}"),
        })
    }
}
