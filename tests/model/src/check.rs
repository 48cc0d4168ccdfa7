//! Checks the history of a schedule against the promises.

use std::collections::{BTreeSet, HashSet};
use std::rc::Rc;

use crate::model::{Model, ROW_COUNT};
use crate::partition::Record;
use crate::transaction::{Kind, Transaction};

/// A promise that a schedule has broken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Violation {
    /// No serial order of the strict transactions respects real time (P2).
    Serializability,
    /// The transactions are illegal in the order of their timestamps.
    Replay,
    /// A transaction has a lower timestamp than one that ended before it began.
    RealTime,
    /// A commit is at or below a timestamp that its partition had reported as resolved.
    ResolvedTimestamp,
    /// With correct clocks in two zones, a commit time lies outside its transaction.
    CommitTime,
    /// A fetch does not exceed one that ended before it began.
    FetchOrder,
    /// A fetch has not ended under the tolerated faults.
    Liveness,
}

impl Model {
    /// Searches all serial orders of `history` for a legal one that respects real time. It ignores timestamps.
    pub fn has_strict_order(&self, history: &[Rc<Transaction>]) -> bool {
        let compute_predecessors = |later: &Rc<Transaction>| {
            let indexes =
                (0..history.len()).filter(|&index| history[index].end.get() < later.begin.get());
            indexes.fold(0u32, |mask, index| mask | 1 << index)
        };
        let predecessors: Vec<u32> = history.iter().map(compute_predecessors).collect();
        let (mut stack, mut visited) =
            (vec![(0u32, [self.initial_stock; ROW_COUNT])], HashSet::new());
        while let Some((done, state)) = stack.pop() {
            if done.count_ones() as usize == history.len() {
                return true;
            }
            for (index, transaction) in history.iter().enumerate() {
                if done >> index & 1 == 0
                    && predecessors[index] & !done == 0
                    && let Some(next) = transaction.apply_to_state(state)
                    && visited.insert((done | 1 << index, next))
                {
                    stack.push((done | 1 << index, next));
                }
            }
        }
        false
    }

    pub fn find_violations(&self) -> BTreeSet<Violation> {
        let mut ordered = self.history.borrow().clone();
        let get_position = |transaction: &Rc<Transaction>| {
            (transaction.timestamp.get(), !transaction.has_writes())
        };
        ordered.sort_by_key(get_position);
        let mut strict = ordered.clone();
        strict.retain(|transaction| !matches!(transaction.kind, Kind::Stale | Kind::Capture));
        ordered.retain(|transaction| transaction.has_writes() || !transaction.is_legacy.get());
        let replayed = ordered
            .iter()
            .try_fold([self.initial_stock; ROW_COUNT], |state, next| next.apply_to_state(state));
        let dated = || strict.iter().filter(|transaction| !transaction.is_legacy.get());
        let has_inversion = strict
            .iter()
            .filter(|first| first.has_writes() || !first.is_legacy.get())
            .any(|first| {
                dated().any(|second| {
                    first.end.get() < second.begin.get()
                        && get_position(first) > get_position(second)
                })
            });
        let has_late_commit = self.pages.borrow().iter().any(|&(partition, resolved, length)| {
            let is_late = |entry: &(u64, Record)| matches!(entry.1, Record::Commit(_, time) if time <= resolved);
            self.get_primary(partition).log.borrow().iter().skip(length).any(is_late)
        });
        let has_wrong_time = self.checks_time
            && dated().any(|transaction| {
                let tick = transaction.timestamp.get() / self.tick_size;
                tick < transaction.begin.get() || tick > transaction.end.get()
            });
        let checks = [
            (Violation::Serializability, !self.has_strict_order(&strict)),
            (Violation::Replay, replayed.is_none()),
            (Violation::RealTime, has_inversion),
            (Violation::ResolvedTimestamp, has_late_commit),
            (Violation::CommitTime, has_wrong_time),
            (Violation::FetchOrder, self.has_fetch_inversion.get()),
            (Violation::Liveness, self.is_unfinished.get()),
        ];
        checks.into_iter().filter(|check| check.1).map(|check| check.0).collect()
    }
}
