//! Checks histories of concurrent clients of a model database that executes serially.

use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use stampede_workload::check::check_history;
use stampede_workload::history::{
    CounterState, DataType, History, Key, MicroOperation, Outcome, TransactionGenerator,
};

const CLIENT_COUNT: usize = 6;

#[derive(Clone, Default)]
struct Database {
    lists: BTreeMap<Key, Vec<i64>>,
    counters: BTreeMap<Key, CounterState>,
}

impl Database {
    fn execute(&mut self, operations: &mut [MicroOperation]) -> Outcome {
        let mut next = self.clone();
        for (index, operation) in operations.iter_mut().enumerate() {
            let is_insert = matches!(operation, MicroOperation::Insert { .. });
            match operation {
                MicroOperation::Append { key, element } => {
                    next.lists.entry(*key).or_default().push(*element);
                }
                MicroOperation::ReadList { key, elements } => {
                    elements.clone_from(next.lists.entry(*key).or_default());
                }
                MicroOperation::Add { key, bit, delta } => {
                    let counter = next.counters.entry(*key).or_default();
                    counter.value += i64::from(*delta);
                    counter.add_mask += 1 << *bit;
                    if counter.value < 0 {
                        return Outcome::ConditionFailed(index);
                    }
                }
                MicroOperation::Guard { key, minimum } => {
                    if next.counters.entry(*key).or_default().value < i64::from(*minimum) {
                        return Outcome::ConditionFailed(index);
                    }
                }
                MicroOperation::Insert { key, bit } | MicroOperation::Delete { key, bit } => {
                    let counter = next.counters.entry(*key).or_default();
                    if counter.value == i64::from(is_insert) {
                        return Outcome::ConditionFailed(index);
                    }
                    counter.value = is_insert.into();
                    counter.add_mask += 1 << *bit;
                }
                MicroOperation::ReadLock { key, exists } => {
                    *exists = next.counters.entry(*key).or_default().value == 1;
                }
                MicroOperation::ReadCounter { key, state } => {
                    *state = *next.counters.entry(*key).or_default();
                }
            }
        }
        *self = next;
        Outcome::Committed
    }
}

/// Runs 400 transactions. With `loses_write`, the database acknowledges one write that it discards.
fn record_history(data_type: DataType, seed: u64, mut loses_write: bool) -> History {
    let mut rng = StdRng::seed_from_u64(seed);
    let mut generator = TransactionGenerator::new(data_type, 2, 0);
    let (mut history, mut database) = (History::default(), Database::default());
    let mut clients = vec![None; CLIENT_COUNT];
    for step in 0..1200 {
        let client = &mut clients[rng.random_range(0..CLIENT_COUNT)];
        *client = match client.take() {
            None => {
                let operations = generator.generate_transaction(&mut rng);
                Some((history.record_invocation(operations.clone(), 0), operations, None))
            }
            Some((index, mut operations, None))
                if loses_write
                    && step > 600
                    && matches!(
                        operations[0],
                        MicroOperation::Append { .. }
                            | MicroOperation::Add { .. }
                            | MicroOperation::Insert { .. }
                            | MicroOperation::Delete { .. }
                    ) =>
            {
                let outcome = database.clone().execute(&mut operations);
                loses_write = outcome != Outcome::Committed;
                *history.record_completion(index, outcome, 0) = operations;
                None
            }
            Some((index, mut operations, None)) => {
                let is_aborted = rng.random_ratio(1, 10);
                let outcome =
                    if is_aborted { Outcome::Aborted } else { database.execute(&mut operations) };
                Some((index, operations, Some(outcome)))
            }
            Some((index, operations, Some(outcome))) => {
                let outcome = if rng.random_ratio(1, 10) { Outcome::Unknown } else { outcome };
                *history.record_completion(index, outcome, 0) = operations;
                None
            }
        };
    }
    for mut operations in generator.generate_final_reads() {
        let index = history.record_invocation(operations.clone(), 0);
        let outcome = database.execute(&mut operations);
        *history.record_completion(index, outcome, 0) = operations;
    }
    history
}

fn round_trip_through_json(history: &History) -> History {
    let mut json = Vec::new();
    history.write_json(&mut json).unwrap();
    History::parse_json(std::str::from_utf8(&json).unwrap()).unwrap()
}

#[test]
fn accepts_serial_executions() {
    for data_type in [DataType::List, DataType::Counter, DataType::Lock] {
        for seed in 0..100 {
            let report =
                check_history(&round_trip_through_json(&record_history(data_type, seed, false)));
            assert!(report.is_valid(), "{data_type:?}, seed {seed}: {report}");
            assert!(report.committed_count > 100 && report.unknown_count > 10, "{report}");
        }
    }
}

#[test]
fn rejects_executions_that_lose_one_acknowledged_write() {
    for data_type in [DataType::List, DataType::Counter, DataType::Lock] {
        for seed in 0..100 {
            let history = round_trip_through_json(&record_history(data_type, seed, true));
            assert!(!check_history(&history).is_valid(), "{data_type:?}, seed {seed}");
        }
    }
}
