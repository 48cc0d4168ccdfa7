//! A record of the transactions that clients sent and the answers that they received.
//!
//! Three data types make the order of transactions observable from outside:
//!
//! - A **list** only grows, by unique elements, so a read reveals the order of all earlier appends.
//! - A **counter** changes by additions that commute, which is what escrow admits concurrently.
//!   Each addition also sets its own bit in a second integer field, so a read reveals exactly which
//!   additions precede it.
//! - A **lock** is a counter of 0 or 1, with two rows in other partitions that exist while it is 1.
//!   They are deleted and inserted again, so equal reads do not imply that nothing has changed.

mod elle;
mod generator;
mod request;

use std::fmt;

use stampede_protocol::Consistency;
use stampede_protocol::time::CommitTimestamp;

pub use elle::ParseHistoryError;
pub use generator::{DataType, KEYS_PER_GROUP, TransactionGenerator};
pub(crate) use request::locate_row;
pub use request::{COUNTER_TABLE, LIST_TABLE, encode_transaction};

/// The number of additions that one counter can record: one for each bit of a positive `i64`.
pub const MAX_ADDS_PER_COUNTER: u8 = 62;

/// Names a list, a counter or a lock. Lists have a key space of their own.
pub type Key = i64;

/// The position of a transaction in [`History::get_transactions`].
pub type TransactionIndex = usize;

/// The position of an invocation or a completion in the real-time order of all of them.
pub type EventIndex = usize;

/// One operation of a recorded transaction.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum MicroOperation {
    /// Appends an element to a list.
    Append {
        /// The list.
        key: Key,
        /// Unique within the list.
        element: i64,
    },
    /// Reads a list.
    ReadList {
        /// The list.
        key: Key,
        /// The result. Meaningful only if [`RecordedTransaction::has_result`].
        elements: Vec<i64>,
    },
    /// Adds to a counter, which starts at 0.
    Add {
        /// The counter.
        key: Key,
        /// Unique within the counter, and below [`MAX_ADDS_PER_COUNTER`].
        bit: u8,
        /// A negative delta has the condition that the counter does not fall below 0.
        delta: i32,
    },
    /// Tests a counter without changing it.
    Guard {
        /// The counter.
        key: Key,
        /// The condition is `value >= minimum`.
        minimum: i32,
    },
    /// Reads a counter.
    ReadCounter {
        /// The counter.
        key: Key,
        /// The result. Meaningful only if [`RecordedTransaction::has_result`].
        state: CounterState,
    },
    /// Inserts the rows of a lock, on the condition that they are absent, and adds 1 to its counter.
    Insert {
        /// The lock.
        key: Key,
        /// As in [`Self::Add`].
        bit: u8,
    },
    /// Deletes the rows of a lock, on the condition that they exist, and adds -1 to its counter.
    Delete {
        /// The lock.
        key: Key,
        /// As in [`Self::Add`].
        bit: u8,
    },
    /// Reads whether the rows of a lock exist.
    ReadLock {
        /// The lock.
        key: Key,
        /// The result. Meaningful only if [`RecordedTransaction::has_result`].
        exists: bool,
    },
}

impl MicroOperation {
    /// Returns whether the operation returns data.
    pub fn is_read(&self) -> bool {
        matches!(self, Self::ReadList { .. } | Self::ReadCounter { .. } | Self::ReadLock { .. })
    }

    /// Returns whether the operation changes data.
    pub fn is_write(&self) -> bool {
        !self.is_read() && !matches!(self, Self::Guard { .. })
    }
}

/// What a read of a counter returns.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CounterState {
    /// The sum of the deltas.
    pub value: i64,
    /// The set of the `bit`s of the additions that have been applied.
    pub add_mask: u64,
}

/// How a transaction ended, as far as its client knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The commit was acknowledged.
    Committed,
    /// The transaction did not and cannot commit.
    Aborted,
    /// The transaction aborted because the condition of the operation at this index was false.
    ConditionFailed(usize),
    /// The transaction may commit at any time after its invocation, or never.
    Unknown,
}

impl Outcome {
    /// Returns whether the transaction certainly wrote nothing.
    pub fn is_aborted(self) -> bool {
        matches!(self, Self::Aborted | Self::ConditionFailed(_))
    }
}

/// One transaction of a [`History`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RecordedTransaction {
    /// The operations, in order.
    pub operations: Vec<MicroOperation>,
    /// [`Outcome::Unknown`] until the transaction completes.
    pub outcome: Outcome,
    /// When the client was about to send the transaction.
    pub invocation: EventIndex,
    /// When the client had received the outcome.
    pub completion: Option<EventIndex>,
    /// The number of leading operations whose results the client validated before it reported an
    /// abort. They, and the failed condition, must hold at one instant.
    pub validated_count: usize,
    /// The read level.
    pub consistency: Consistency,
    /// The client that received the commit.
    pub client_id: Option<u64>,
    /// The commit timestamp of a write, if that client learned it.
    pub commit_timestamp: Option<CommitTimestamp>,
}

impl RecordedTransaction {
    /// Returns whether the transaction is a snapshot read or a stale one.
    pub fn is_snapshot(&self) -> bool {
        self.consistency != Consistency::Strict
    }

    /// Returns whether the transaction is a stale read, which need not follow any write.
    pub fn is_stale(&self) -> bool {
        self.consistency == Consistency::Stale
    }

    /// Returns whether the result of the operation at `operation_index` must fit the serial order.
    pub fn has_result(&self, operation_index: usize) -> bool {
        self.outcome == Outcome::Committed || operation_index < self.validated_count
    }
}

/// An invocation or a completion.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Event {
    transaction_index: TransactionIndex,
    /// Relates an anomaly to a server log. The checker uses only the order of events.
    time_us: u64,
}

/// Transactions, with the real-time order of their invocations and completions.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct History {
    transactions: Vec<RecordedTransaction>,
    events: Vec<Event>,
    /// The strings that a parsed file used as keys or elements. Entry `i` stands for `i64::MIN + i`.
    symbols: Vec<String>,
}

impl History {
    /// Records that a client is about to send `operations`.
    pub fn record_invocation(
        &mut self,
        operations: Vec<MicroOperation>,
        time_us: u64,
    ) -> TransactionIndex {
        let transaction_index = self.transactions.len();
        self.transactions.push(RecordedTransaction {
            operations,
            outcome: Outcome::Unknown,
            invocation: self.events.len(),
            completion: None,
            validated_count: 0,
            consistency: Consistency::Strict,
            client_id: None,
            commit_timestamp: None,
        });
        self.events.push(Event { transaction_index, time_us });
        transaction_index
    }

    /// Records the outcome of a transaction, and returns its operations so that the caller can fill
    /// in what a committed one read. An unknown outcome may be completed again once it is settled.
    pub fn record_completion(
        &mut self,
        transaction_index: TransactionIndex,
        outcome: Outcome,
        time_us: u64,
    ) -> &mut Vec<MicroOperation> {
        let transaction = &mut self.transactions[transaction_index];
        assert_eq!(transaction.outcome, Outcome::Unknown, "transaction completed twice");
        transaction.outcome = outcome;
        transaction.completion = Some(self.events.len());
        self.events.push(Event { transaction_index, time_us });
        &mut transaction.operations
    }

    /// Records the read level of a transaction that has no writes.
    pub fn record_consistency(
        &mut self,
        transaction_index: TransactionIndex,
        consistency: Consistency,
    ) {
        self.transactions[transaction_index].consistency = consistency;
    }

    /// Records that the request of the client `client_id` has committed the transaction.
    pub fn record_committer(
        &mut self,
        transaction_index: TransactionIndex,
        client_id: u64,
        commit_timestamp: Option<CommitTimestamp>,
    ) {
        let transaction = &mut self.transactions[transaction_index];
        (transaction.client_id, transaction.commit_timestamp) = (Some(client_id), commit_timestamp);
    }

    /// Returns a copy in which each transaction that `is_omitted` selects has aborted without a result.
    pub(crate) fn omit_transactions(
        &self,
        is_omitted: impl Fn(&RecordedTransaction) -> bool,
    ) -> Self {
        let mut history = self.clone();
        for transaction in
            history.transactions.iter_mut().filter(|transaction| is_omitted(transaction))
        {
            (transaction.outcome, transaction.validated_count) = (Outcome::Aborted, 0);
        }
        history
    }

    /// Returns the transactions in the order of their invocations.
    pub fn get_transactions(&self) -> &[RecordedTransaction] {
        &self.transactions
    }

    /// Iterates over all events in real-time order, each as its index and its transaction.
    pub(crate) fn iterate_events(&self) -> impl Iterator<Item = (EventIndex, TransactionIndex)> {
        self.events.iter().map(|event| event.transaction_index).enumerate()
    }

    /// Formats a key or an element as the history's file spells it.
    pub(crate) fn format_scalar(&self, scalar: i64) -> impl fmt::Display + use<> {
        self.encode_scalar(scalar)
    }
}
