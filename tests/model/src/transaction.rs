//! The transactions of a schedule, and their meaning in a serial execution.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use crate::model::{NEVER, PARTITION_COUNT, ROW_COUNT};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Operation {
    Get,
    Put(i64),
    Add(i64),
    FailedAdd(i64),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Kind {
    Locking,
    Failure,
    Strict,
    Stale,
    Capture,
}

pub(crate) type State = [i64; ROW_COUNT];

pub(crate) struct Transaction {
    pub number: usize,
    pub kind: Kind,
    pub operations: Vec<(usize, Operation)>,
    pub results: Cell<State>,
    pub begin: Cell<u64>,
    pub end: Cell<u64>,
    pub timestamp: Cell<u64>,
    /// Whether it began before the covering fetch of R81.
    pub is_legacy: Cell<bool>,
    /// The guard of an ordered failure shares it.
    pub is_decided: Rc<Cell<bool>>,
    /// The row of a participant's vote with an error (R44).
    pub failed_row: Cell<Option<usize>>,
    pub votes: RefCell<Vec<u64>>,
}

impl Transaction {
    pub fn new(number: usize, kind: Kind, operations: Vec<(usize, Operation)>) -> Rc<Self> {
        Rc::new(Self {
            number,
            kind,
            operations,
            results: Cell::default(),
            begin: NEVER.into(),
            end: NEVER.into(),
            timestamp: 0.into(),
            is_legacy: false.into(),
            is_decided: Rc::default(),
            votes: RefCell::default(),
            failed_row: None.into(),
        })
    }

    pub fn list_partitions(&self) -> Vec<usize> {
        (0..PARTITION_COUNT)
            .filter(|&partition| self.iterate_operations(partition).next().is_some())
            .collect()
    }

    pub fn iterate_operations(&self, partition: usize) -> impl Iterator<Item = (usize, Operation)> {
        self.operations.iter().copied().filter(move |(row, _)| row % PARTITION_COUNT == partition)
    }

    pub fn find_operation(&self, row: usize) -> Option<Operation> {
        self.operations.iter().find(|pair| pair.0 == row).map(|pair| pair.1)
    }

    pub fn writes_row(&self, row: usize) -> bool {
        matches!(self.find_operation(row), Some(Operation::Put(_) | Operation::Add(_)))
    }

    pub fn writes_partition(&self, partition: usize) -> bool {
        self.iterate_operations(partition).any(|(row, _)| self.writes_row(row))
    }

    pub fn has_writes(&self) -> bool {
        (0..ROW_COUNT).any(|row| self.writes_row(row))
    }

    pub fn set_result(&self, row: usize, value: i64) {
        let mut results = self.results.get();
        results[row] = value;
        self.results.set(results);
    }

    /// Returns the next state of a serial execution, or `None` if this step is illegal in `state`.
    pub fn apply_to_state(&self, mut state: State) -> Option<State> {
        for &(row, operation) in &self.operations {
            match operation {
                Operation::Get if self.results.get()[row] != state[row] => return None,
                Operation::FailedAdd(amount) if state[row] + amount >= 0 => return None,
                Operation::Add(amount) if state[row] + amount < 0 => return None,
                Operation::Add(amount) => state[row] += amount,
                Operation::Put(value) => state[row] = value,
                _ => {}
            }
        }
        Some(state)
    }
}
