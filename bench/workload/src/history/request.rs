//! Translates between recorded operations and Stampede transactions.
//!
//! Each key is one row. The keys of a group share a partition key, and consecutive reads of a whole
//! group are sent as one scan. Rows are created by their first write, so scans meet phantoms.
//!
//! A lock has two more rows. Conditions test one and reads return the other, so that no single row
//! shows whether they agree.

use std::ops::Range;

use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::{Comparison, OperationResult, Row, Scan, Transaction, ValueRef};

use super::{
    CounterState, History, KEYS_PER_GROUP, Key, MicroOperation, Outcome, TransactionIndex,
};

/// The table of the lists.
pub const LIST_TABLE: &str = "history_lists";
/// The table of the counters.
pub const COUNTER_TABLE: &str = "history_counters";
/// The table of the rows that the conditions of locks test.
const LOCK_TABLE: &str = "history_locks";
/// The table of the rows that the reads of locks return.
const OWNER_TABLE: &str = "history_lock_owners";
/// Stands for a stored value of the wrong type. Nothing writes it, so the checker reports it.
const GARBAGE: i64 = -1;

/// Returns the transaction that performs `operations`.
pub fn encode_transaction(operations: &[MicroOperation]) -> Transaction {
    let mut transaction = Transaction::new();
    for step in iterate_steps(operations) {
        encode_step(&operations[step], &mut transaction);
    }
    transaction
}

/// Iterates over the ranges of `operations` that are encoded together.
fn iterate_steps(operations: &[MicroOperation]) -> impl Iterator<Item = Range<usize>> {
    let get_step = |start| Some(start..start + get_step_length(&operations[start..]));
    std::iter::successors(get_step(0), move |step| get_step(step.end))
        .take_while(|step| !step.is_empty())
}

fn encode_step(step: &[MicroOperation], transaction: &mut Transaction) {
    let (table, key) = locate_row(&step[0]);
    let partition_key = format!("group-{}", key.div_euclid(KEYS_PER_GROUP));
    let row_key = (table, &partition_key, &encode_sort_key(key));
    let format_lock_key = || format!("lock-{key}");
    let format_owner_key = || format!("owner-{key}");
    match step[0] {
        _ if step.len() > 1 => transaction.scan(table, &partition_key, &Scan::new()),
        MicroOperation::ReadList { .. } | MicroOperation::ReadCounter { .. } => {
            transaction.get(row_key);
        }
        MicroOperation::Append { element, .. } => {
            transaction.update(row_key).append("elements", &[element]);
        }
        MicroOperation::Add { bit, delta, .. } => {
            let mut update = transaction.update(row_key);
            update.add("add_mask", 1 << bit).add("value", delta.into());
            if delta < 0 {
                update.if_field("value", Comparison::Gte, -i64::from(delta));
            }
        }
        MicroOperation::Guard { minimum, .. } => {
            transaction.check(row_key).if_field("value", Comparison::Gte, i64::from(minimum));
        }
        MicroOperation::Insert { bit, .. } => {
            transaction.insert((LOCK_TABLE, &format_lock_key()), &Row::new());
            transaction.put((OWNER_TABLE, &format_owner_key()), &Row::new());
            transaction.update(row_key).add("add_mask", 1 << bit).add("value", 1);
        }
        MicroOperation::Delete { bit, .. } => {
            transaction.delete((LOCK_TABLE, &format_lock_key())).if_exists(true);
            transaction.delete((OWNER_TABLE, &format_owner_key()));
            transaction.update(row_key).add("add_mask", 1 << bit).add("value", -1);
        }
        MicroOperation::ReadLock { .. } if key % 2 == 0 => {
            transaction.get((OWNER_TABLE, &format_owner_key()))
        }
        MicroOperation::ReadLock { .. } => {
            transaction.scan(OWNER_TABLE, format_owner_key(), &Scan::new())
        }
    }
}

/// Returns the step of each operation of the request that performs `operations`.
fn map_request_to_steps(operations: &[MicroOperation]) -> Vec<Range<usize>> {
    let mut transaction = Transaction::new();
    let mut steps = Vec::new();
    for step in iterate_steps(operations) {
        encode_step(&operations[step.clone()], &mut transaction);
        steps.resize(transaction.get_operation_count(), step);
    }
    steps
}

impl History {
    /// Completes a transaction with the client's answer to its [`encode_transaction`].
    pub fn record_answer(
        &mut self,
        transaction_index: TransactionIndex,
        answer: Result<&[OperationResult], &Error>,
        time_us: u64,
    ) {
        let steps = map_request_to_steps(&self.transactions[transaction_index].operations);
        let outcome = match answer {
            Ok(_) => Outcome::Committed,
            Err(Error { code: ErrorCode::OutcomeUnknown, .. }) => Outcome::Unknown,
            Err(&Error {
                code: ErrorCode::ConditionFailed, operation_index: Some(index), ..
            }) => steps
                .get(index as usize)
                .map_or(Outcome::Aborted, |step| Outcome::ConditionFailed(step.start)),
            Err(_) => Outcome::Aborted,
        };
        let operations = self.record_completion(transaction_index, outcome, time_us);
        store_results(operations, &steps, answer.unwrap_or_default());
    }

    /// Completes an interactive transaction that was aborted after its reads were validated.
    ///
    /// `results` are those of the first operations of its [`encode_transaction`].
    /// `failed_write_index` counts writes and checks only, and is `None` if no condition failed.
    pub fn record_validated_abort(
        &mut self,
        transaction_index: TransactionIndex,
        results: &[OperationResult],
        failed_write_index: Option<u32>,
        time_us: u64,
    ) {
        let transaction = &mut self.transactions[transaction_index];
        let steps = map_request_to_steps(&transaction.operations);
        transaction.validated_count =
            steps.iter().take(results.len()).next_back().map_or(0, |step| step.end);
        let mut writes = steps.iter().filter(|step| !transaction.operations[step.start].is_read());
        let failed_step = failed_write_index.and_then(|index| writes.nth(index as usize));
        let outcome =
            failed_step.map_or(Outcome::Aborted, |step| Outcome::ConditionFailed(step.start));
        store_results(self.record_completion(transaction_index, outcome, time_us), &steps, results);
    }
}

fn store_results(
    operations: &mut [MicroOperation],
    steps: &[Range<usize>],
    results: &[OperationResult],
) {
    for (step, result) in steps.iter().zip(results) {
        for operation in &mut operations[step.clone()] {
            store_result(operation, result);
        }
    }
}

/// Returns the table and the key of `operation`.
pub(crate) fn locate_row(operation: &MicroOperation) -> (&'static str, Key) {
    match *operation {
        MicroOperation::Append { key, .. } | MicroOperation::ReadList { key, .. } => {
            (LIST_TABLE, key)
        }
        MicroOperation::Add { key, .. }
        | MicroOperation::Guard { key, .. }
        | MicroOperation::ReadCounter { key, .. }
        | MicroOperation::Insert { key, .. }
        | MicroOperation::Delete { key, .. }
        | MicroOperation::ReadLock { key, .. } => (COUNTER_TABLE, key),
    }
}

fn encode_sort_key(key: Key) -> [u8; 1] {
    [b'a' + key.rem_euclid(KEYS_PER_GROUP) as u8]
}

/// Returns how many of the first `operations` are encoded together.
fn get_step_length(operations: &[MicroOperation]) -> usize {
    let Some(group) = operations.get(..KEYS_PER_GROUP as usize) else {
        return operations.len().min(1);
    };
    let (table, first_key) = locate_row(&group[0]);
    let is_scan = first_key % KEYS_PER_GROUP == 0
        && group.iter().zip(first_key..).all(|(operation, key)| {
            matches!(
                operation,
                MicroOperation::ReadList { .. } | MicroOperation::ReadCounter { .. }
            ) && locate_row(operation) == (table, key)
        });
    if is_scan { group.len() } else { 1 }
}

fn store_result(operation: &mut MicroOperation, result: &OperationResult) {
    let sort_key = encode_sort_key(locate_row(operation).1);
    let scanned_rows = result.get_page().map_or(&[][..], |page| &page.rows);
    if let MicroOperation::ReadLock { exists, .. } = operation {
        *exists = result.get_row().is_some() || !scanned_rows.is_empty();
    }
    let scanned_row = scanned_rows.iter().find(|row| row.sort_key == sort_key).map(|row| &row.row);
    let Some(row) = result.get_row().or(scanned_row) else { return };
    match operation {
        MicroOperation::ReadList { elements, .. } => *elements = decode_list(row),
        MicroOperation::ReadCounter { state, .. } => {
            let get_integer = |field| row.get_integer(field).unwrap_or(GARBAGE);
            let add_mask = get_integer("add_mask") as u64;
            *state = CounterState { value: get_integer("value"), add_mask };
        }
        _ => {}
    }
}

fn decode_list(row: &Row) -> Vec<i64> {
    match row.get_field("elements").and_then(ValueRef::as_list) {
        Some(list) => list.iterate().map(|item| item.as_integer().unwrap_or(GARBAGE)).collect(),
        None => vec![GARBAGE],
    }
}
