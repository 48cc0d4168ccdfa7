//! Infers dependencies from counters and locks, and checks their conditions.
//!
//! Additions commute, so they do not depend on each other. The sets of additions that the reads of
//! a counter observed must form a chain, which orders every addition against every read.

use std::collections::BTreeMap;

use rustc_hash::FxHashSet;

use super::graph::{Dependency, DependencyGraph, Interval, Write};
use super::report::{AnomalyKind, Findings, Violation};
use crate::history::{
    CounterState, EventIndex, History, Key, MicroOperation, Outcome, RecordedTransaction,
    TransactionIndex,
};

#[derive(Clone, Copy)]
struct Add {
    writer: TransactionIndex,
    delta: i64,
    is_aborted: bool,
}

/// A read whose result must fit the serial order.
struct Read {
    reader: TransactionIndex,
    state: CounterState,
    /// The additions that the reader itself made before the read.
    own_mask: u64,
}

impl Read {
    fn get_external_mask(&self) -> u64 {
        self.state.add_mask & !self.own_mask
    }
}

/// A test of `value >= minimum` whose result the client learned.
#[derive(Clone, Copy)]
struct Condition {
    tester: TransactionIndex,
    /// Applies to the value without the tester's own additions.
    minimum: i64,
    is_true: bool,
    /// What it means if the result is impossible.
    anomaly_kind: AnomalyKind,
}

impl Condition {
    fn require_possible(&self, is_possible: bool) -> Result<(), Violation> {
        let &Self { tester, minimum, is_true, anomaly_kind } = self;
        if is_possible {
            return Ok(());
        }
        let relation = if is_true { "below" } else { "at least" };
        let message = format!(
            "the value was {relation} {minimum} throughout T{tester}, which observed the opposite"
        );
        Err((anomaly_kind, vec![tester], message))
    }

    fn is_favored_by(&self, add: &Add) -> bool {
        (add.delta > 0) == self.is_true
    }
}

/// What one operation does to its counter.
#[derive(Default)]
struct Access {
    key: Key,
    /// The bit and the delta.
    add: Option<(u8, i64)>,
    /// The operation tests `value >= minimum`.
    minimum: Option<i64>,
    /// Whether the operation succeeds, or has its result, if that test is false.
    is_negated: bool,
    is_lock: bool,
}

impl Access {
    fn from_operation(operation: &MicroOperation) -> Option<Self> {
        let lock = Self { minimum: Some(1), is_lock: true, ..Self::default() };
        Some(match *operation {
            MicroOperation::Add { key, bit, delta } => {
                let minimum = (delta < 0).then_some(-i64::from(delta));
                Self { key, add: Some((bit, delta.into())), minimum, ..Self::default() }
            }
            MicroOperation::Guard { key, minimum } => {
                Self { key, minimum: Some(minimum.into()), ..Self::default() }
            }
            MicroOperation::ReadCounter { key, .. } => Self { key, ..Self::default() },
            MicroOperation::Insert { key, bit } => {
                Self { key, add: Some((bit, 1)), is_negated: true, ..lock }
            }
            MicroOperation::Delete { key, bit } => Self { key, add: Some((bit, -1)), ..lock },
            MicroOperation::ReadLock { key, exists } => Self { key, is_negated: !exists, ..lock },
            MicroOperation::Append { .. } | MicroOperation::ReadList { .. } => return None,
        })
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Bound {
    /// No counter is below 0.
    Floor,
    /// No lock is above 1.
    LockCeiling,
}

#[derive(Default)]
struct Counter {
    adds: BTreeMap<u8, Add>,
    reads: Vec<Read>,
    /// In the order of their testers.
    conditions: Vec<Condition>,
    /// The value that each reader met, without its own additions.
    read_values: BTreeMap<TransactionIndex, i64>,
    is_lock: bool,
}

/// The operations of a history, by counter.
pub(super) struct Counters(BTreeMap<Key, Counter>);

impl Counters {
    pub fn new(history: &History, findings: &mut Findings) -> Self {
        let mut counters = Self(BTreeMap::new());
        for (index, transaction) in history.get_transactions().iter().enumerate() {
            counters.add_transaction(index, transaction, findings);
        }
        for counter in counters.0.values_mut() {
            counter.reads.sort_by_key(|read| read.get_external_mask().count_ones());
        }
        counters
    }

    fn add_transaction(
        &mut self,
        index: TransactionIndex,
        transaction: &RecordedTransaction,
        findings: &mut Findings,
    ) {
        let is_aborted = transaction.outcome.is_aborted();
        let mut own_states = BTreeMap::<Key, CounterState>::new();
        for (operation_index, operation) in transaction.operations.iter().enumerate() {
            let access = Access::from_operation(operation);
            let minimum = access.as_ref().and_then(|access| access.minimum);
            let has_failed = transaction.outcome == Outcome::ConditionFailed(operation_index);
            if has_failed && (minimum.is_none() || operation.is_read()) {
                let message = format!("T{index} failed at an operation with no condition.");
                findings.add(AnomalyKind::FalseConditionFailure, &[index], message);
            }
            let Some(access) = access else { continue };
            let counter = self.0.entry(access.key).or_default();
            counter.is_lock |= access.is_lock;
            let own_state = own_states.entry(access.key).or_default();
            let has_result = operation.is_read() && transaction.has_result(operation_index);
            let anomaly_kind = if has_failed {
                Some(AnomalyKind::FalseConditionFailure)
            } else if has_result {
                // An aborted transaction reads its own write, whose condition may be false.
                (!is_aborted || own_state.add_mask == 0).then_some(AnomalyKind::StaleRead)
            } else {
                (transaction.outcome == Outcome::Committed).then_some(AnomalyKind::Oversell)
            };
            if let Some((minimum, anomaly_kind)) = minimum.zip(anomaly_kind) {
                let minimum = minimum - own_state.value;
                let is_true = has_failed == access.is_negated;
                counter.conditions.push(Condition {
                    tester: index,
                    minimum,
                    is_true,
                    anomaly_kind,
                });
            }
            if let Some((bit, delta)) = access.add {
                own_state.value += delta;
                own_state.add_mask |= 1 << bit;
                if let Some(Add { writer, .. }) =
                    counter.adds.insert(bit, Add { writer: index, delta, is_aborted })
                {
                    let message = format!("T{writer} and T{index} both use bit {bit}.");
                    findings.add(AnomalyKind::AmbiguousWrite, &[writer, index], message);
                }
            } else if let MicroOperation::ReadCounter { mut state, .. } = *operation
                && has_result
            {
                let value = state.value.saturating_sub(own_state.value);
                let mut own_mask = own_state.add_mask;
                if is_aborted && state.add_mask & own_mask == own_mask {
                    state = CounterState { value, add_mask: state.add_mask & !own_mask };
                    own_mask = 0;
                }
                counter.read_values.insert(index, value);
                counter.reads.push(Read { reader: index, state, own_mask });
            }
        }
    }

    /// Adds the dependencies of every counter to `graph`, and reports the reads that are malformed.
    pub fn add_dependencies(&self, graph: &mut DependencyGraph, findings: &mut Findings) {
        self.check_each(findings, |key, counter| {
            counter.reads.iter().try_for_each(|read| counter.check_read(read))?;
            counter.check_chain()?;
            counter.add_dependencies(key, graph);
            Ok(())
        });
    }

    /// Orders each condition against the concurrent additions that decide its result. Returns whether that
    /// has added an edge which is not in `inferred_edges`.
    pub fn infer_dependencies(
        &self,
        intervals: &[Interval],
        inferred_edges: &mut FxHashSet<(TransactionIndex, TransactionIndex)>,
        graph: &mut DependencyGraph,
    ) -> bool {
        let previous_count = inferred_edges.len();
        for (&key, counter) in &self.0 {
            for condition in &counter.conditions {
                for (bit, add) in counter.iterate_decisive_adds(condition, intervals) {
                    let (write, tester) = (Write::Add { key, bit }, condition.tester);
                    let (source, target, cause) = if condition.is_favored_by(&add) {
                        (add.writer, tester, Dependency::WriteRead(write))
                    } else {
                        (tester, add.writer, Dependency::ReadWrite(write))
                    };
                    if inferred_edges.insert((source, target)) {
                        graph.add(source, target, cause);
                    }
                }
            }
        }
        inferred_edges.len() > previous_count
    }

    /// Reports the conditions whose result is impossible, given when each transaction serialized.
    pub fn check_conditions(&self, intervals: &[Interval], findings: &mut Findings) {
        self.check_each(findings, |_, counter| {
            counter.check_bound(Bound::Floor, intervals)?;
            if counter.is_lock {
                counter.check_bound(Bound::LockCeiling, intervals)?;
            }
            counter.check_agreement()?;
            let mut conditions = counter.conditions.iter();
            conditions.try_for_each(|condition| counter.check_condition(condition, intervals))
        });
    }

    /// Reports the conditions of snapshot reads whose result is impossible.
    pub fn check_snapshot_conditions(&self, history: &History, findings: &mut Findings) {
        let transactions = history.get_transactions();
        self.check_each(findings, |_, counter| {
            counter.check_agreement()?;
            (counter.conditions.iter())
                .filter(|condition| transactions[condition.tester].is_snapshot())
                .try_for_each(|condition| counter.check_snapshot_condition(condition, transactions))
        });
    }

    fn check_each(
        &self,
        findings: &mut Findings,
        mut check: impl FnMut(Key, &Counter) -> Result<(), Violation>,
    ) {
        for (&key, counter) in &self.0 {
            if let Err((kind, involved, message)) = check(key, counter) {
                findings.add(kind, &involved, format!("Counter {key}: {message}."));
            }
        }
    }
}

impl Counter {
    fn iterate_adds(&self, mask: u64) -> impl Iterator<Item = (u8, Add)> {
        let adds = self.adds.iter().map(|(&bit, &add)| (bit, add));
        adds.filter(move |(bit, _)| mask >> bit & 1 == 1)
    }

    fn iterate_unaborted_adds(&self) -> impl Iterator<Item = &Add> + Clone {
        self.adds.values().filter(|add| !add.is_aborted)
    }

    fn check_read(&self, read: &Read) -> Result<(), Violation> {
        let &Read { reader, state: CounterState { value, add_mask }, own_mask } = read;
        let (mut expected, mut expected_own_mask) = (CounterState::default(), 0);
        for (bit, add) in self.iterate_adds(add_mask) {
            if add.is_aborted {
                let message = format!("T{reader} observed the aborted T{}", add.writer);
                return Err((AnomalyKind::AbortedRead, vec![reader, add.writer], message));
            }
            expected.value += add.delta;
            expected.add_mask |= 1 << bit;
            expected_own_mask |= u64::from(add.writer == reader) << bit;
        }
        let (kind, defect) = if expected.add_mask != add_mask {
            (AnomalyKind::GarbageRead, "with a bit that no addition sets".to_owned())
        } else if expected.value != value {
            (AnomalyKind::MisappliedWrite, format!("but its additions sum to {}", expected.value))
        } else if expected_own_mask != own_mask {
            (AnomalyKind::InternalInconsistency, "against its own additions".to_owned())
        } else if value < 0 {
            (AnomalyKind::Oversell, "which is negative".to_owned())
        } else {
            return Ok(());
        };
        Err((kind, vec![reader], format!("T{reader} read {value}, {defect}")))
    }

    fn check_chain(&self) -> Result<(), Violation> {
        for [earlier, later] in self.reads.array_windows() {
            if earlier.get_external_mask() & !later.get_external_mask() != 0 {
                let (first, second) = (earlier.reader, later.reader);
                let message = format!(
                    "T{first} and T{second} each observed an addition that the other did not"
                );
                return Err((AnomalyKind::IncompatibleOrder, vec![first, second], message));
            }
        }
        Ok(())
    }

    /// Orders each read after the additions that it is the first to observe, and before those that
    /// the next set of the chain adds. All other dependencies follow by transitivity.
    fn add_dependencies(&self, key: Key, graph: &mut DependencyGraph) {
        let mut previous_mask = 0;
        let mut groups =
            self.reads.chunk_by(|a, b| a.get_external_mask() == b.get_external_mask()).peekable();
        while let Some(reads) = groups.next() {
            let mask = reads[0].get_external_mask();
            let next_mask = groups.peek().map_or(u64::MAX, |next| next[0].get_external_mask());
            for (bit, add) in self.iterate_adds(next_mask & !previous_mask) {
                let write = Write::Add { key, bit };
                for read in reads.iter().filter(|_| !add.is_aborted) {
                    if mask >> bit & 1 == 1 {
                        graph.add(add.writer, read.reader, Dependency::WriteRead(write));
                    } else {
                        graph.add(read.reader, add.writer, Dependency::ReadWrite(write));
                    }
                }
            }
            previous_mask = mask;
        }
    }

    /// Checks that the additions toward `bound` that are certainly applied never cross it, even with
    /// every opposite addition that is possibly applied.
    fn check_bound(&self, bound: Bound, intervals: &[Interval]) -> Result<(), Violation> {
        let is_toward_bound = |add: &&Add| (add.delta < 0) == (bound == Bound::Floor);
        for &Add { writer, .. } in self.iterate_unaborted_adds().filter(is_toward_bound) {
            let event_index = intervals[writer].last;
            if event_index == EventIndex::MAX {
                continue;
            }
            let is_applied = |add: &&Add| match intervals[add.writer] {
                interval if is_toward_bound(add) => interval.last <= event_index,
                interval => interval.first <= event_index,
            };
            let value: i64 =
                self.iterate_unaborted_adds().filter(is_applied).map(|add| add.delta).sum();
            let relation = match bound {
                Bound::Floor if value < 0 => "at most",
                Bound::LockCeiling if value > 1 => "at least",
                _ => continue,
            };
            let message = format!("after T{writer} the value was {relation} {value}");
            return Err((AnomalyKind::Oversell, vec![writer], message));
        }
        Ok(())
    }

    /// Checks that one value explains all the reads and conditions of each transaction.
    fn check_agreement(&self) -> Result<(), Violation> {
        for conditions in self.conditions.chunk_by(|left, right| left.tester == right.tester) {
            let tester = conditions[0].tester;
            let read_value = self.read_values.get(&tester);
            let mut values =
                read_value.map_or(0..i64::MAX, |&value| value..value.saturating_add(1));
            for &Condition { minimum, is_true, anomaly_kind, .. } in conditions {
                if is_true {
                    values.start = values.start.max(minimum);
                } else {
                    values.end = values.end.min(minimum);
                }
                if values.is_empty() {
                    let message =
                        format!("no value explains all reads and conditions of T{tester}");
                    return Err((anomaly_kind, vec![tester], message));
                }
            }
        }
        Ok(())
    }

    fn check_condition(
        &self,
        condition: &Condition,
        intervals: &[Interval],
    ) -> Result<(), Violation> {
        condition.require_possible(self.is_possible(condition, None, intervals))
    }

    /// A snapshot holds the additions that completed before it began, and any of the concurrent ones. A
    /// stale read may lack any.
    fn check_snapshot_condition(
        &self,
        condition: &Condition,
        transactions: &[RecordedTransaction],
    ) -> Result<(), Violation> {
        let snapshot = &transactions[condition.tester];
        let is_applied = |add: &&Add| match &transactions[add.writer] {
            writer if condition.is_favored_by(add) => Some(writer.invocation) < snapshot.completion,
            writer => {
                !snapshot.is_stale()
                    && writer.outcome == Outcome::Committed
                    && writer.completion < Some(snapshot.invocation)
            }
        };
        let value: i64 =
            self.iterate_unaborted_adds().filter(is_applied).map(|add| add.delta).sum();
        condition.require_possible((value >= condition.minimum) == condition.is_true)
    }

    /// Iterates over the concurrent additions that have only one order against a possible `condition`.
    fn iterate_decisive_adds(
        &self,
        condition: &Condition,
        intervals: &[Interval],
    ) -> impl Iterator<Item = (u8, Add)> {
        let Interval { first, last } = intervals[condition.tester];
        self.iterate_adds(u64::MAX).filter(move |&(bit, add)| {
            let interval = intervals[add.writer];
            (!add.is_aborted && add.writer != condition.tester)
                && (interval.first <= last && first <= interval.last)
                && !self.is_possible(condition, Some(bit), intervals)
                && self.is_possible(condition, None, intervals)
        })
    }

    /// Tests `condition` against the most favorable value that its transaction can have met, if the
    /// addition `adverse_bit` has the less favorable order against it.
    fn is_possible(
        &self,
        condition: &Condition,
        adverse_bit: Option<u8>,
        intervals: &[Interval],
    ) -> bool {
        let &Condition { tester, minimum, is_true, .. } = condition;
        let Interval { first, last } = intervals[tester];
        let other_adds =
            self.adds.iter().filter(|(_, add)| !add.is_aborted && add.writer != tester);
        // A favorable addition counts as early as it can apply, and any other as late as it can.
        let compute_value = |event_index: EventIndex| -> i64 {
            let is_applied = |&(&bit, add): &(&u8, &Add)| match intervals[add.writer] {
                _ if Some(bit) == adverse_bit => !condition.is_favored_by(add),
                interval if condition.is_favored_by(add) => interval.first <= event_index,
                interval => interval.last < event_index,
            };
            other_adds.clone().filter(is_applied).map(|(_, add)| add.delta).sum()
        };
        (other_adds.clone().filter(|(_, add)| condition.is_favored_by(add)))
            .map(|(_, add)| intervals[add.writer].first)
            .filter(|event_index| (first..=last).contains(event_index))
            .chain([first])
            .any(|event_index| (compute_value(event_index) >= minimum) == is_true)
    }
}
