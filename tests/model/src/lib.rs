//! An abstract model of the sequencer and of the order of transactions, R71 to R85, which runs random schedules.
//!
//! It shares no code with the servers. A schedule has a few transactions on six rows, so the checker can
//! search all serial orders, and one core runs thousands of schedules a second. Any [`Clause`] can be
//! removed, to show that the rules need it.

mod check;
mod clause;
mod model;
mod partition;
mod reads;
mod replication;
mod schedule;
mod scheduler;
mod sequencer;
mod transaction;
mod workload;
mod writes;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::rc::Rc;

pub use check::Violation;
pub use clause::Clause;

use crate::model::{Model, NEVER};
use crate::transaction::{Kind, Transaction};

/// Seeds from this one on run one scenario beside changes of one partition's primary. The clauses of R78 need them.
pub const FIRST_FOCUSED_SEED: u64 = 1_000_000_000;
/// Seeds from this one on run only fetches and faults of the sequencer. The clauses of R73, R84 and R85 need them.
pub const FIRST_SEQUENCER_SEED: u64 = 2_000_000_000;

/// What one schedule did.
pub struct Report {
    /// The promises that the schedule broke.
    pub violations: BTreeSet<Violation>,
    /// How often each kind of transaction, fault and rare step occurred.
    pub event_counts: BTreeMap<&'static str, u64>,
    /// In the order of their starts.
    history: Vec<Rc<Transaction>>,
}

/// Runs the schedule that `seed` determines, without `removed_clause`.
pub fn run_schedule(seed: u64, removed_clause: Option<Clause>) -> Report {
    let model = Model::run_schedule(seed, removed_clause);
    let violations = model.find_violations();
    model.release_primaries();
    let mut history = model.history.take();
    history.sort_by_key(|transaction| transaction.begin.get());
    for transaction in &history {
        model.count_event(match transaction.kind {
            Kind::Locking => "transactions with locks",
            Kind::Failure => "failures",
            Kind::Strict => "strict reads",
            Kind::Stale => "stale reads",
            Kind::Capture => "captures",
        });
    }
    if model.activation_time.is_some() {
        model.count_event("upgrades");
    }
    Report { violations, event_counts: model.counters.take(), history }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}", self.violations)?;
        for transaction in &self.history {
            let Transaction { kind, operations, results, begin, end, timestamp, is_legacy, .. } =
                &**transaction;
            let end = Some(end.get())
                .filter(|&end| end != NEVER)
                .map(|end| end.to_string())
                .unwrap_or_default();
            let (begin, timestamp, is_legacy, results) =
                (begin.get(), timestamp.get(), is_legacy.get(), results.get());
            write!(
                formatter,
                "\n  {begin}..{end} {kind:?} is_legacy={is_legacy} at {timestamp} {operations:?} {results:?}"
            )?;
        }
        Ok(())
    }
}
