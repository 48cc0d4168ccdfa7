//! Decides whether a [`History`] is strictly serializable, in time about linear in its size.
//!
//! Reads reveal the order of the writes to each key, and that order gives the dependencies between
//! transactions. For lists the verdict is exact: a serial order exists if and only if every read is
//! well-formed and the dependencies and the real-time order together have no cycle. For a counter or
//! a lock, the reads and conditions of one transaction must also agree on its value, and each must be
//! possible at some instant at which the transaction can serialize. A condition that is possible only
//! with, or only without, a concurrent addition is ordered against it. These tests are necessary, not
//! sufficient, so they report no false anomaly.
//!
//! An aborted transaction serializes too: with its failed condition, and the reads that its client
//! validated. Snapshot reads are not part of that order, and have a check of their own.

mod counter;
mod graph;
mod list;
mod report;
mod timestamp_order;

pub use report::{Anomaly, AnomalyKind, CheckReport};

use crate::history::{History, RecordedTransaction};

/// Checks each transaction of `history` against the promise of its read level.
pub fn check_history(history: &History) -> CheckReport {
    let mut findings = report::Findings::new(history);
    check_strict_order(&history.omit_transactions(RecordedTransaction::is_snapshot), &mut findings);
    // Both checks would report the same malformed write.
    if findings.is_empty() {
        timestamp_order::check_timestamp_order(history, &mut findings);
    }
    findings.into_report()
}

/// Checks all the lists and counters of `history` against one serial order that respects real time.
fn check_strict_order(history: &History, findings: &mut report::Findings) {
    let mut graph = graph::DependencyGraph::from_real_time(history);
    list::add_dependencies(history, &mut graph, findings);
    let counters = counter::Counters::new(history, findings);
    counters.add_dependencies(&mut graph, findings);
    let mut inferred_edges = rustc_hash::FxHashSet::default();
    while let Some(intervals) = graph.find_intervals(findings) {
        counters.check_conditions(&intervals, findings);
        if !findings.is_empty()
            || !counters.infer_dependencies(&intervals, &mut inferred_edges, &mut graph)
        {
            break;
        }
    }
}
