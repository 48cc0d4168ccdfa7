//! Checks the writes and the snapshot reads against timestamp order, which need not respect real time.
//!
//! That order must be serial and agree with every known commit timestamp. It keeps the order of each
//! client's transactions, and a snapshot follows every write of its rows that completed before it began.
//! A stale read is any prefix.

use super::counter::Counters;
use super::graph::{DependencyGraph, Order};
use super::list;
use super::report::Findings;
use crate::history::{History, MicroOperation, Outcome, RecordedTransaction, locate_row};

pub(super) fn check_timestamp_order(history: &History, findings: &mut Findings) {
    let is_evidence = |transaction: &RecordedTransaction| {
        transaction.is_snapshot() || transaction.commit_timestamp.is_some()
    };
    if !history.get_transactions().iter().any(is_evidence) {
        return;
    }
    // Strict reads and failures have a position only in the strict order.
    let history = history.omit_transactions(|transaction| {
        let has_writes = transaction.operations.iter().any(MicroOperation::is_write);
        !is_evidence(transaction) && (transaction.outcome.is_aborted() || !has_writes)
    });
    let mut graph = DependencyGraph::new(&history);
    add_timestamp_order(&history, &mut graph);
    add_real_time_orders(&history, &mut graph);
    list::add_dependencies(&history, &mut graph, findings);
    let counters = Counters::new(&history, findings);
    counters.add_dependencies(&mut graph, findings);
    graph.find_intervals(findings);
    counters.check_snapshot_conditions(&history, findings);
}

fn add_timestamp_order(history: &History, graph: &mut DependencyGraph) {
    let mut writes: Vec<_> = (history.get_transactions().iter().enumerate())
        .filter_map(|(index, transaction)| Some((transaction.commit_timestamp?, index)))
        .collect();
    writes.sort_unstable();
    for ties in writes.chunk_by(|left, right| left.0 == right.0) {
        ties.iter().for_each(|&(_, index)| graph.follow_chain(Order::Timestamp, index));
        ties.iter().for_each(|&(_, index)| graph.extend_chain(Order::Timestamp, index));
    }
}

fn add_real_time_orders(history: &History, graph: &mut DependencyGraph) {
    let get_row_order = |operation| {
        let (table, key) = locate_row(operation);
        Order::Row(table, key)
    };
    for (event_index, index) in history.iterate_events() {
        let transaction = &history.get_transactions()[index];
        let (operations, client_order) =
            (transaction.operations.iter(), transaction.client_id.map(Order::Client));
        if transaction.is_stale() {
            continue;
        }
        if event_index == transaction.invocation {
            let row_orders = operations.filter(|_| transaction.is_snapshot()).map(get_row_order);
            row_orders.chain(client_order).for_each(|order| graph.follow_chain(order, index));
        } else if transaction.completion == Some(event_index)
            && transaction.outcome == Outcome::Committed
        {
            let row_orders = operations.filter(|operation| operation.is_write()).map(get_row_order);
            row_orders.chain(client_order).for_each(|order| graph.extend_chain(order, index));
        }
    }
}
