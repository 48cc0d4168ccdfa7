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
//! validated.

mod counter;
mod graph;
mod list;
mod report;

pub use report::{Anomaly, AnomalyKind, CheckReport};

use crate::history::History;

/// Checks all the lists and counters of `history` against one serial order.
pub fn check_history(history: &History) -> CheckReport {
    let mut findings = report::Findings::new(history);
    let mut graph = graph::DependencyGraph::new(history);
    list::add_dependencies(history, &mut graph, &mut findings);
    let counters = counter::Counters::new(history, &mut findings);
    counters.add_dependencies(&mut graph, &mut findings);
    let mut inferred_edges = rustc_hash::FxHashSet::default();
    while let Some(intervals) = graph.find_intervals(&mut findings) {
        counters.check_conditions(&intervals, &mut findings);
        if !findings.is_empty()
            || !counters.infer_dependencies(&intervals, &mut inferred_edges, &mut graph)
        {
            break;
        }
    }
    findings.into_report()
}
