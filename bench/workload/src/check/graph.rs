//! The graph of which transaction must serialize before which.

use std::cmp::Reverse;

use petgraph::algo::{astar, kosaraju_scc};
use petgraph::graph::{DiGraph, EdgeReference, NodeIndex};
use petgraph::visit::{EdgeFiltered, EdgeRef};
use rustc_hash::{FxHashMap, FxHashSet};

use super::report::{AnomalyKind, Findings, MAX_ANOMALIES_PER_KIND};
use crate::history::{EventIndex, History, Key, Outcome, TransactionIndex};

/// The number of edges from which the search for a short cycle starts.
const CYCLE_CANDIDATE_COUNT: usize = 8;

/// Identifies one write.
#[derive(Clone, Copy, Debug)]
pub(super) enum Write {
    Append { key: Key, element: i64 },
    Add { key: Key, bit: u8 },
}

/// Why the source of an edge serializes before its target.
#[derive(Clone, Copy, Debug)]
pub(super) enum Dependency {
    /// The target's write follows a write of the source in a list.
    WriteWrite(Write),
    /// The target observed the source's write.
    WriteRead(Write),
    /// The source did not observe the target's write.
    ReadWrite(Write),
    /// An edge into, along or out of a chain of clock nodes.
    Order(Order),
}

/// An order that a chain of clock nodes expresses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Order {
    RealTime,
    /// The real-time order of one client's transactions.
    Client(u64),
    /// The real-time order between the writes and the snapshot reads of the row with this table and key.
    Row(&'static str, Key),
    Timestamp,
}

/// When a transaction can have serialized: after event `first`, and before event `last + 1`.
#[derive(Clone, Copy, Debug)]
pub(super) struct Interval {
    pub first: EventIndex,
    pub last: EventIndex,
}

/// Has a node for each transaction, followed by chains of clock nodes. Each chain expresses
/// an [`Order`] in a linear number of edges.
///
/// A transaction with an unknown outcome has outgoing edges only if a read observed it. So it is
/// part of a cycle only if it did commit.
pub(super) struct DependencyGraph<'a> {
    history: &'a History,
    graph: DiGraph<(), Dependency>,
    /// The last node of each chain.
    clocks: FxHashMap<Order, NodeIndex>,
}

impl<'a> DependencyGraph<'a> {
    /// Creates a graph without edges.
    pub fn new(history: &'a History) -> Self {
        let mut graph = DiGraph::new();
        for _ in history.get_transactions() {
            graph.add_node(());
        }
        Self { history, graph, clocks: FxHashMap::default() }
    }

    /// Creates the graph of the real-time order.
    pub fn from_real_time(history: &'a History) -> Self {
        let mut graph = Self::new(history);
        for (event_index, index) in history.iterate_events() {
            let transaction = &history.get_transactions()[index];
            if event_index == transaction.invocation {
                graph.follow_chain(Order::RealTime, index);
            } else if transaction.completion == Some(event_index)
                && transaction.outcome != Outcome::Unknown
            {
                graph.extend_chain(Order::RealTime, index);
            }
        }
        graph
    }

    /// Records that `target` serializes after every transaction that has extended the chain of `order`.
    pub fn follow_chain(&mut self, order: Order, target: TransactionIndex) {
        if let Some(&clock) = self.clocks.get(&order) {
            self.graph.add_edge(clock, NodeIndex::new(target), Dependency::Order(order));
        }
    }

    /// Records that `source` serializes before every transaction that will follow the chain of `order`.
    pub fn extend_chain(&mut self, order: Order, source: TransactionIndex) {
        let clock = self.graph.add_node(());
        if let Some(previous_clock) = self.clocks.insert(order, clock) {
            self.graph.add_edge(previous_clock, clock, Dependency::Order(order));
        }
        self.graph.add_edge(NodeIndex::new(source), clock, Dependency::Order(order));
    }

    /// Records that `source` serializes before `target`, unless they are the same transaction.
    pub fn add(&mut self, source: TransactionIndex, target: TransactionIndex, cause: Dependency) {
        if source != target {
            self.graph.add_edge(NodeIndex::new(source), NodeIndex::new(target), cause);
        }
    }

    /// Returns the interval of each transaction, narrowed by those of the transactions before and
    /// after it. If the graph has cycles, reports them and returns `None`.
    pub fn find_intervals(&self, findings: &mut Findings) -> Option<Vec<Interval>> {
        // The components come in reverse topological order.
        let components = kosaraju_scc(&self.graph);
        if components.len() < self.graph.node_count() {
            let cyclic_components = components.iter().rev().filter(|nodes| nodes.len() > 1);
            for component in cyclic_components.take(4 * MAX_ANOMALIES_PER_KIND) {
                self.report_cycle(&self.find_short_cycle(component), findings);
            }
            return None;
        }
        let mut intervals: Vec<_> =
            self.graph.node_indices().map(|node| self.get_interval(node)).collect();
        for &node in components.iter().flatten() {
            for successor in self.graph.neighbors(node) {
                let last = intervals[successor.index()].last;
                intervals[node.index()].last = intervals[node.index()].last.min(last);
            }
        }
        for &node in components.iter().flatten().rev() {
            for successor in self.graph.neighbors(node) {
                let first = intervals[node.index()].first;
                intervals[successor.index()].first = intervals[successor.index()].first.max(first);
            }
        }
        Some(intervals)
    }

    fn get_interval(&self, node: NodeIndex) -> Interval {
        let transaction = self.history.get_transactions().get(node.index());
        let completion = transaction
            .filter(|transaction| transaction.outcome != Outcome::Unknown)
            .and_then(|transaction| transaction.completion);
        Interval {
            first: transaction.map_or(0, |transaction| transaction.invocation),
            last: completion.map_or(EventIndex::MAX, |completion| completion - 1),
        }
    }

    fn is_transaction(&self, node: NodeIndex) -> bool {
        node.index() < self.history.get_transactions().len()
    }

    /// Returns the nodes of a cycle in a strongly connected `component`, in order.
    fn find_short_cycle(&self, component: &[NodeIndex]) -> Vec<NodeIndex> {
        let members: FxHashSet<_> = component.iter().copied().collect();
        let is_inside = |edge: EdgeReference<Dependency>| members.contains(&edge.target());
        // The dependencies that point furthest back in time are the likeliest to be the defect.
        let mut candidates: Vec<_> = (component.iter().flat_map(|&node| self.graph.edges(node)))
            .filter(|&edge| is_inside(edge) && self.is_transaction(edge.source()))
            .collect();
        candidates.sort_by_key(|edge| {
            Reverse((
                self.is_transaction(edge.target()),
                edge.source().index() as i64 - edge.target().index() as i64,
            ))
        });
        let subgraph = EdgeFiltered::from_fn(&self.graph, is_inside);
        let find_return_path = |edge: &EdgeReference<Dependency>| {
            let get_cost = |edge: EdgeReference<_>| u32::from(self.is_transaction(edge.target()));
            astar(&subgraph, edge.target(), |node| node == edge.source(), get_cost, |_| 0)
        };
        let paths = candidates.iter().take(CYCLE_CANDIDATE_COUNT).filter_map(find_return_path);
        paths.min().expect("no chain has a cycle, so a transaction is part of one").1
    }

    fn report_cycle(&self, cycle: &[NodeIndex], findings: &mut Findings) {
        let edges = cycle.iter().zip(cycle.iter().cycle().skip(1));
        let (nodes, dependencies): (Vec<_>, Vec<_>) = (edges
            .filter(|edge| self.is_transaction(*edge.0)))
        .filter_map(|(&source, &next)| {
            Some((source, self.graph[self.graph.find_edge(source, next)?]))
        })
        .unzip();
        let mut explanation = String::new();
        for (index, &dependency) in dependencies.iter().enumerate() {
            let (source, target) = (nodes[index], nodes[(index + 1) % nodes.len()]);
            explanation += &self.explain_dependency(source.index(), target.index(), dependency);
        }
        let missed_write_count =
            dependencies.iter().filter(|cause| matches!(cause, Dependency::ReadWrite(_))).count();
        let is_real_time = dependencies.iter().any(|cause| matches!(cause, Dependency::Order(_)));
        let has_timestamp =
            dependencies.iter().any(|cause| matches!(cause, Dependency::Order(Order::Timestamp)));
        let kind = match (missed_write_count, is_real_time) {
            _ if has_timestamp => AnomalyKind::TimestampOrder,
            (0, _) => AnomalyKind::DependencyCycle,
            (_, true) => AnomalyKind::StaleRead,
            (1, false) => AnomalyKind::FracturedRead,
            (_, false) => AnomalyKind::WriteSkew,
        };
        let involved: Vec<_> = nodes.iter().map(|node| node.index()).collect();
        findings.add(kind, &involved, explanation + "So no serial order exists.");
    }

    fn explain_dependency(&self, source: usize, target: usize, dependency: Dependency) -> String {
        let describe = |write| match write {
            Write::Append { key, element } => format!(
                "append of {} to list {}",
                self.history.format_scalar(element),
                self.history.format_scalar(key)
            ),
            Write::Add { key, bit } => format!("addition {bit} to counter {key}"),
        };
        let reason = match dependency {
            Dependency::WriteWrite(write) => {
                format!("T{target}'s {} follows an append of T{source}", describe(write))
            }
            Dependency::WriteRead(write) => {
                format!("T{target} observed T{source}'s {}", describe(write))
            }
            Dependency::ReadWrite(write) => {
                format!("T{source} did not observe T{target}'s {}", describe(write))
            }
            Dependency::Order(Order::RealTime) => {
                format!("T{source} completed before T{target} was invoked")
            }
            Dependency::Order(Order::Client(client_id)) => {
                format!("client {client_id} completed T{source} before it invoked T{target}")
            }
            Dependency::Order(Order::Row(..)) => format!(
                "T{source} wrote a row of the snapshot T{target}, and completed before that was invoked"
            ),
            Dependency::Order(Order::Timestamp) => {
                format!("T{source} has the lower commit timestamp")
            }
        };
        format!("T{source} precedes T{target}, because {reason}.\n")
    }
}
