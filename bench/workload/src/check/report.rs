//! The verdict of the checker and the evidence for it.

use std::fmt;

use serde::Serialize;

use crate::history::{History, Outcome, TransactionIndex};

/// A defect repeats, so a report keeps only the first few anomalies of each kind.
pub(super) const MAX_ANOMALIES_PER_KIND: usize = 3;

/// The ways in which a history can violate the promise of a read level.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum AnomalyKind {
    /// Two writes of the history use one element or bit, so reads cannot be attributed.
    AmbiguousWrite,
    /// A read returned something that no transaction wrote.
    GarbageRead,
    /// A read returned one write twice, or the writes of one transaction out of order.
    MisappliedWrite,
    /// A read returned a write of an aborted transaction (Adya's G1a).
    AbortedRead,
    /// A read contradicts the earlier or later writes of its own transaction.
    InternalInconsistency,
    /// Two reads disagree on the order of the writes to a key.
    IncompatibleOrder,
    /// A read missed a write that was acknowledged or observed before the read began.
    StaleRead,
    /// A transaction observed only a part of another one (G1b or G-single).
    FracturedRead,
    /// Transactions each missed a write of the next one (G2).
    WriteSkew,
    /// Any other cycle of dependencies (G0 or G1c, with or without real-time order).
    DependencyCycle,
    /// A condition was reported true although it was false, a counter fell below 0, or a lock was
    /// inserted twice.
    Oversell,
    /// A condition was reported false although it was true throughout the transaction, or in the
    /// state that the transaction read.
    FalseConditionFailure,
    /// The commit timestamps are no serial order, or a snapshot read is no prefix of it.
    TimestampOrder,
}

impl fmt::Display for AnomalyKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// One violation of such a promise.
#[derive(Clone, Debug, Serialize)]
pub struct Anomaly {
    /// The class of the violation.
    pub kind: AnomalyKind,
    /// The contradiction, in sentences, one per line.
    pub explanation: String,
    /// The transactions that the explanation names, with their operations.
    pub transactions: Vec<String>,
}

/// The result of [`check_history`](super::check_history).
#[derive(Clone, Debug, Serialize)]
pub struct CheckReport {
    /// The number of acknowledged commits.
    pub committed_count: usize,
    /// The number of transactions that certainly aborted.
    pub aborted_count: usize,
    /// The number of transactions whose client did not learn the outcome.
    pub unknown_count: usize,
    /// The number of the commits that are snapshot or stale reads.
    pub snapshot_count: usize,
    /// The first few anomalies of each kind.
    pub anomalies: Vec<Anomaly>,
}

impl CheckReport {
    /// Returns whether every transaction got what its read level promises.
    pub fn is_valid(&self) -> bool {
        self.anomalies.is_empty()
    }
}

impl fmt::Display for CheckReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for anomaly in &self.anomalies {
            writeln!(formatter, "{}:", anomaly.kind)?;
            let transactions = anomaly.transactions.iter().map(String::as_str);
            for line in anomaly.explanation.lines().chain(transactions) {
                writeln!(formatter, "  {line}")?;
            }
        }
        write!(
            formatter,
            "{}strictly serializable: {} committed, {} aborted, {} unknown",
            if self.is_valid() { "" } else { "NOT " },
            self.committed_count,
            self.aborted_count,
            self.unknown_count,
        )?;
        if self.snapshot_count > 0 {
            write!(
                formatter,
                "; {} snapshot or stale reads were checked as such",
                self.snapshot_count
            )?;
        }
        Ok(())
    }
}

/// The kind of an anomaly, the transactions involved, and its explanation.
pub(super) type Violation = (AnomalyKind, Vec<TransactionIndex>, String);

/// Collects anomalies during a check.
pub(super) struct Findings<'a> {
    history: &'a History,
    anomalies: Vec<Anomaly>,
}

impl<'a> Findings<'a> {
    pub fn new(history: &'a History) -> Self {
        Self { history, anomalies: Vec::new() }
    }

    pub fn add(&mut self, kind: AnomalyKind, involved: &[TransactionIndex], explanation: String) {
        let same_kind = self.anomalies.iter().filter(|anomaly| anomaly.kind == kind);
        if same_kind.count() < MAX_ANOMALIES_PER_KIND {
            let transactions =
                involved.iter().map(|&index| self.history.describe_transaction(index)).collect();
            self.anomalies.push(Anomaly { kind, explanation, transactions });
        }
    }

    pub fn is_empty(&self) -> bool {
        self.anomalies.is_empty()
    }

    pub fn into_report(self) -> CheckReport {
        let count_outcomes = |predicate: fn(Outcome) -> bool| {
            let transactions = self.history.get_transactions().iter();
            transactions.filter(|transaction| predicate(transaction.outcome)).count()
        };
        CheckReport {
            committed_count: count_outcomes(|outcome| outcome == Outcome::Committed),
            aborted_count: count_outcomes(Outcome::is_aborted),
            unknown_count: count_outcomes(|outcome| outcome == Outcome::Unknown),
            snapshot_count: (self.history.get_transactions().iter())
                .filter(|transaction| {
                    transaction.is_snapshot() && transaction.outcome == Outcome::Committed
                })
                .count(),
            anomalies: self.anomalies,
        }
    }
}
