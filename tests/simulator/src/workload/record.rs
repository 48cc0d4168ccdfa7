//! One transaction of the workload, and every answer that any client got about it.

use std::time::Duration;

use stampede_client::{IdempotencyKey, StatusQuery, TransactionOptions};
use stampede_protocol::error::Error;
use stampede_protocol::id::TransactionId;
use stampede_protocol::time::Timestamp;
use stampede_protocol::{OperationResult, Transaction};
use stampede_workload::history::MicroOperation;

use super::relocation;

/// How the operations of a transaction are sent.
pub enum Program {
    /// As this transaction: at once, or interactively, one operation at a time.
    Fixed(Transaction),
    /// Interactively, with writes that depend on the reads.
    Relocation(Vec<MicroOperation>),
}

/// The state of one transaction. Its index is the same in the history.
pub struct Record {
    pub program: Program,
    pub created_at: Timestamp,
    pub is_interactive: bool,
    /// Whether the application aborts the interactive transaction after its last step.
    pub is_rolled_back: bool,
    pub timeout: Duration,
    pub idempotency_key: Option<IdempotencyKey>,
    /// The id under which the transaction commits if it does, once a client has revealed it.
    pub id: Option<TransactionId>,
    /// How often the transaction was started. Only one with an idempotency key is started again.
    pub start_count: u32,
    /// The number of unfinished requests about the transaction.
    pub request_count: u32,
    /// The results of the steps of the current interactive attempt.
    pub results: Vec<OperationResult>,
    /// The error of the read that ended the current interactive attempt.
    pub read_error: Option<Error>,
    /// What the first definite answer said. Every later one must agree (P3).
    pub is_committed: Option<bool>,
    /// Whether the history has the outcome.
    pub is_complete: bool,
}

impl Record {
    pub fn new(program: Program, timeout: Duration) -> Self {
        Self {
            is_interactive: matches!(program, Program::Relocation(_)),
            is_rolled_back: false,
            program,
            created_at: Timestamp(0),
            timeout,
            idempotency_key: None,
            id: None,
            start_count: 0,
            request_count: 0,
            results: Vec::new(),
            read_error: None,
            is_committed: None,
            is_complete: false,
        }
    }

    /// Forgets what the previous interactive attempt read.
    pub fn reset_attempt(&mut self) {
        self.results.clear();
        self.read_error = None;
    }

    pub fn get_options(&self) -> TransactionOptions {
        let idempotency_key = self.idempotency_key.clone();
        TransactionOptions { timeout: Some(self.timeout), idempotency_key }
    }

    /// Returns the query that settles the transaction, if it has a key or a known id.
    pub fn get_status_query(&self) -> Option<StatusQuery> {
        let by_key = self.idempotency_key.clone().map(|key| StatusQuery::Key { key, age: None });
        by_key.or(self.id.map(StatusQuery::Id))
    }

    /// Returns the reads or the writes that follow `results` in an interactive attempt.
    pub fn encode_next_step(&self) -> Option<Transaction> {
        match &self.program {
            Program::Fixed(transaction) => {
                let mut step = Transaction::new();
                step.push(&transaction.iterate().nth(self.results.len())?);
                Some(step)
            }
            Program::Relocation(operations) => {
                let operation = operations.get(self.results.len())?;
                Some(relocation::encode_step(operation, self.results.last()))
            }
        }
    }
}
