//! Reads and writes a [`History`] in the JSON form of Elle, the checker of the Jepsen project.
//!
//! Lists use Elle's own micro-operations, `["append", key, element]` and `["r", key, elements]`.
//! Counters extend the format with `["add", key, [bit, delta]]`, `["guard", key, minimum]` and
//! `["count", key, [value, add_mask]]`, and locks with `["insert", key, bit]`, `["delete", key, bit]`
//! and `["exists", key, boolean]`. A `fail` event may name its `failed_operation`, and the
//! `validated_count` of leading operations whose results it holds. An `invoke` event may name its
//! `consistency`, and an `ok` event its `client_id` and `commit_timestamp`.

use std::io;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use stampede_protocol::Consistency;
use stampede_protocol::time::CommitTimestamp;

use super::{
    CounterState, EventIndex, History, MAX_ADDS_PER_COUNTER, MicroOperation, Outcome,
    TransactionIndex,
};

/// Integers below this bound are reserved for the strings in [`History::symbols`].
const MIN_INTEGER_SCALAR: i64 = i64::MIN / 2;

/// The text is not a history.
#[derive(Debug, thiserror::Error)]
pub enum ParseHistoryError {
    /// The text is not a JSON array or a sequence of JSON objects of the expected shape.
    #[error("the history is not valid JSON in Elle's form: {0}")]
    Json(#[from] serde_json::Error),
    /// An event is well-formed JSON but has no meaning.
    #[error("event {event_index}: {message}")]
    Event {
        /// The position of the event in the file, from 0.
        event_index: usize,
        /// Names the field and its value.
        message: String,
    },
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum EventType {
    Invoke,
    Ok,
    Fail,
    Info,
}

#[derive(Serialize, Deserialize)]
struct JsonEvent {
    #[serde(skip_deserializing)]
    index: EventIndex,
    #[serde(rename = "type")]
    event_type: EventType,
    #[serde(rename = "f")]
    function: Option<String>,
    process: Value,
    /// In nanoseconds.
    #[serde(default)]
    time: i64,
    #[serde(default)]
    value: Value,
    #[serde(skip_serializing_if = "Option::is_none")]
    failed_operation: Option<usize>,
    #[serde(skip_serializing_if = "Option::is_none")]
    validated_count: Option<usize>,
    #[serde(skip_serializing_if = "Option::is_none")]
    consistency: Option<Consistency>,
    #[serde(skip_serializing_if = "Option::is_none")]
    client_id: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    commit_timestamp: Option<u64>,
}

impl History {
    /// Parses a JSON array of events, or one event per line.
    pub fn parse_json(text: &str) -> Result<Self, ParseHistoryError> {
        let mut parser = Parser::default();
        let mut add_event = |event_index, event| {
            parser
                .add_event(event)
                .map_err(|message| ParseHistoryError::Event { event_index, message })
        };
        if text.trim_start().starts_with('[') {
            let events: Vec<&serde_json::value::RawValue> = serde_json::from_str(text)?;
            for (event_index, event) in events.into_iter().enumerate() {
                add_event(event_index, serde_json::from_str(event.get())?)?;
            }
        } else {
            let events = serde_json::Deserializer::from_str(text).into_iter();
            for (event_index, event) in events.enumerate() {
                add_event(event_index, event?)?;
            }
        }
        Ok(parser.history)
    }

    /// Writes a JSON array with one event per line.
    ///
    /// A process has one transaction at a time, and none after one whose outcome is unknown.
    pub fn write_json(&self, mut output: impl io::Write) -> io::Result<()> {
        let mut processes = vec![0; self.transactions.len()];
        let mut idle_processes = Vec::new();
        let mut process_count = 0;
        let mut separator = "";
        output.write_all(b"[")?;
        for (event_index, transaction_index) in self.iterate_events() {
            let transaction = &self.transactions[transaction_index];
            let process = &mut processes[transaction_index];
            if event_index == transaction.invocation {
                *process = idle_processes.pop().unwrap_or(process_count);
                process_count = process_count.max(*process + 1);
            } else if Some(event_index) != transaction.completion {
                continue;
            } else if transaction.outcome != Outcome::Unknown {
                idle_processes.push(*process);
            }
            writeln!(output, "{}", std::mem::replace(&mut separator, ","))?;
            serde_json::to_writer(&mut output, &self.encode_event(event_index, *process))?;
        }
        output.write_all(b"\n]\n")?;
        output.flush()
    }

    /// Describes a transaction on one line, for an anomaly report.
    pub(crate) fn describe_transaction(&self, transaction_index: TransactionIndex) -> String {
        let transaction = &self.transactions[transaction_index];
        let format_time = |event_index: EventIndex| {
            format!("{:.6} s", self.events[event_index].time_us as f64 / 1e6)
        };
        let last_event = transaction.completion.unwrap_or(transaction.invocation);
        format!(
            "T{transaction_index} ({} to {}, {:?}): {}",
            format_time(transaction.invocation),
            transaction.completion.map_or("no answer".to_owned(), format_time),
            transaction.outcome,
            self.encode_event(last_event, 0).value,
        )
    }

    fn encode_event(&self, event_index: EventIndex, process: usize) -> JsonEvent {
        let event = self.events[event_index];
        let transaction = &self.transactions[event.transaction_index];
        let (event_type, failed_operation) = match transaction.outcome {
            _ if event_index == transaction.invocation => (EventType::Invoke, None),
            Outcome::Committed => (EventType::Ok, None),
            Outcome::Aborted => (EventType::Fail, None),
            Outcome::ConditionFailed(operation_index) => (EventType::Fail, Some(operation_index)),
            Outcome::Unknown => (EventType::Info, None),
        };
        let is_completion = event_type != EventType::Invoke;
        let encode = |(index, operation)| {
            self.encode_operation(operation, is_completion && transaction.has_result(index))
        };
        JsonEvent {
            index: event_index,
            event_type,
            function: Some("txn".to_owned()),
            process: process.into(),
            time: event.time_us as i64 * 1000,
            value: transaction.operations.iter().enumerate().map(encode).collect(),
            failed_operation,
            validated_count: Some(transaction.validated_count)
                .filter(|&count| is_completion && count > 0),
            consistency: Some(transaction.consistency)
                .filter(|&level| level != Consistency::Strict),
            client_id: transaction.client_id.filter(|_| is_completion),
            commit_timestamp: transaction
                .commit_timestamp
                .filter(|_| is_completion)
                .map(|timestamp| timestamp.0),
        }
    }

    fn encode_operation(&self, operation: &MicroOperation, has_result: bool) -> Value {
        let (function, key, argument) = match operation {
            MicroOperation::Append { key, element } => {
                ("append", key, self.encode_scalar(*element))
            }
            MicroOperation::ReadList { key, elements } if has_result => {
                ("r", key, elements.iter().map(|&element| self.encode_scalar(element)).collect())
            }
            MicroOperation::ReadList { key, .. } => ("r", key, Value::Null),
            MicroOperation::Add { key, bit, delta } => ("add", key, json!([bit, delta])),
            MicroOperation::Guard { key, minimum } => ("guard", key, json!(minimum)),
            MicroOperation::ReadCounter { key, state } => {
                ("count", key, json!(has_result.then_some((state.value, state.add_mask))))
            }
            MicroOperation::Insert { key, bit } => ("insert", key, json!(bit)),
            MicroOperation::Delete { key, bit } => ("delete", key, json!(bit)),
            MicroOperation::ReadLock { key, exists } => {
                ("exists", key, json!(has_result.then_some(exists)))
            }
        };
        Value::Array(vec![function.into(), self.encode_scalar(*key), argument])
    }

    pub(super) fn encode_scalar(&self, scalar: i64) -> Value {
        match self.symbols.get(scalar.abs_diff(i64::MIN) as usize) {
            Some(symbol) => symbol.as_str().into(),
            None => scalar.into(),
        }
    }
}

#[derive(Default)]
struct Parser {
    history: History,
    /// The transaction in progress of each process, by the JSON text of the process.
    open_transactions: FxHashMap<String, TransactionIndex>,
    symbol_scalars: FxHashMap<String, i64>,
}

impl Parser {
    fn add_event(&mut self, event: JsonEvent) -> Result<(), String> {
        if event.process == "nemesis" {
            return Ok(());
        }
        let process = event.process.to_string();
        let time_us = (event.time / 1000).max(0) as u64;
        let outcome = match event.event_type {
            EventType::Invoke => {
                let operations = self.parse_operations(&event.value)?;
                let index = self.history.record_invocation(operations, time_us);
                self.history.record_consistency(index, event.consistency.unwrap_or_default());
                self.open_transactions.insert(process, index);
                return self.validate_consistency(index);
            }
            EventType::Ok => Outcome::Committed,
            EventType::Fail => {
                event.failed_operation.map_or(Outcome::Aborted, Outcome::ConditionFailed)
            }
            EventType::Info => Outcome::Unknown,
        };
        let Some(transaction_index) = self.open_transactions.remove(&process) else {
            return Err(format!(
                "process {process} completes a transaction that it did not invoke"
            ));
        };
        let validated_count = event.validated_count.filter(|_| outcome.is_aborted()).unwrap_or(0);
        self.history.transactions[transaction_index].validated_count = validated_count;
        if outcome == Outcome::Committed {
            let transaction = &mut self.history.transactions[transaction_index];
            transaction.client_id = event.client_id;
            transaction.commit_timestamp = event.commit_timestamp.map(CommitTimestamp);
        }
        let has_results = outcome == Outcome::Committed || validated_count > 0;
        let results = has_results.then(|| self.parse_operations(&event.value));
        let operations = self.history.record_completion(transaction_index, outcome, time_us);
        if let Some(results) = results {
            *operations = results?;
        }
        match event.failed_operation {
            Some(index) if index >= operations.len() => Err(format!(
                "failed_operation is {index}, but the transaction has {} operations",
                operations.len()
            )),
            _ => self.validate_consistency(transaction_index),
        }
    }

    fn validate_consistency(&self, transaction_index: TransactionIndex) -> Result<(), String> {
        let transaction = &self.history.transactions[transaction_index];
        let can_write = transaction.operations.iter().any(MicroOperation::is_write);
        transaction.consistency.validate(can_write).map_err(|error| error.message)
    }

    fn parse_operations(&mut self, value: &Value) -> Result<Vec<MicroOperation>, String> {
        let operations =
            value.as_array().ok_or_else(|| format!("value {value} is not a list of operations"))?;
        let parse = |operation| {
            self.parse_operation(operation).ok_or_else(|| {
                let names = "append, r, add, guard, count, insert, delete or exists";
                format!("{operation} is not a valid {names} operation")
            })
        };
        operations.iter().map(parse).collect()
    }

    fn parse_operation(&mut self, operation: &Value) -> Option<MicroOperation> {
        let [function, key, argument] = operation.as_array()?.as_slice() else { return None };
        let key = self.parse_scalar(key)?;
        let parse_bit = || u8::deserialize(argument).ok().filter(|&bit| bit < MAX_ADDS_PER_COUNTER);
        Some(match function.as_str()? {
            "append" => MicroOperation::Append { key, element: self.parse_scalar(argument)? },
            "r" if argument.is_null() => MicroOperation::ReadList { key, elements: Vec::new() },
            "r" => {
                let elements = argument.as_array()?.iter().map(|value| self.parse_scalar(value));
                MicroOperation::ReadList { key, elements: elements.collect::<Option<_>>()? }
            }
            "add" => {
                let (bit, delta) = Deserialize::deserialize(argument).ok()?;
                (bit < MAX_ADDS_PER_COUNTER).then_some(MicroOperation::Add { key, bit, delta })?
            }
            "guard" => MicroOperation::Guard { key, minimum: i32::deserialize(argument).ok()? },
            "count" => {
                let (value, add_mask) = Option::deserialize(argument).ok()?.unwrap_or_default();
                MicroOperation::ReadCounter { key, state: CounterState { value, add_mask } }
            }
            "insert" => MicroOperation::Insert { key, bit: parse_bit()? },
            "delete" => MicroOperation::Delete { key, bit: parse_bit()? },
            "exists" => MicroOperation::ReadLock {
                key,
                exists: Option::deserialize(argument).ok()?.unwrap_or_default(),
            },
            _ => return None,
        })
    }

    fn parse_scalar(&mut self, value: &Value) -> Option<i64> {
        let Some(symbol) = value.as_str() else {
            return value.as_i64().filter(|&integer| integer >= MIN_INTEGER_SCALAR);
        };
        let symbols = &mut self.history.symbols;
        Some(*self.symbol_scalars.entry(symbol.to_owned()).or_insert_with(|| {
            symbols.push(symbol.to_owned());
            i64::MIN + (symbols.len() as i64 - 1)
        }))
    }
}
