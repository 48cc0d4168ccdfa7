//! An abstract model of the timestamp rules, R24 to R31 and R39, which runs random schedules.
//!
//! It shares no code with the servers. A schedule has a few transactions on six rows, so the checker can
//! search all serial orders, and one core runs thousands of schedules a second. Any [`Clause`] can be
//! removed, to show that the rules need it.

mod check;
mod clause;
mod cluster;
mod cuts;
mod faults;
mod feeds;
mod parameters;
mod reads;
mod replication;
mod rows;
mod scheduler;
mod transaction;
mod workload;
mod writes;

use std::collections::BTreeSet;
use std::fmt;

pub use check::Violation;
pub use clause::Clause;
pub use transaction::Path;

use crate::cluster::Cluster;
use crate::transaction::Transaction;

/// From this seed on, schedules apply R39, as the tables of a feed do.
pub const FIRST_ORDERED_SEED: u64 = 1_000_000_000;

/// What one schedule did.
pub struct Report {
    /// The promises that the schedule broke.
    pub violations: BTreeSet<Violation>,
    history: Vec<Transaction>,
}

impl Report {
    /// Iterates over the path of each transaction that took effect.
    pub fn iterate_paths(&self) -> impl Iterator<Item = Path> {
        self.history.iter().map(|transaction| transaction.path)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}", self.violations)?;
        self.history.iter().try_for_each(|transaction| write!(formatter, "\n  {transaction}"))
    }
}

/// Runs the schedule that `seed` determines, under all rules except `removed_clause`.
pub fn run_schedule(seed: u64, removed_clause: Option<Clause>) -> Report {
    let mut cluster = Cluster::new(seed, removed_clause);
    cluster.start_workload();
    cluster.schedule_faults();
    cluster.run_until_idle();
    let history = cluster.collect_history();
    Report { violations: cluster.find_violations(&history), history }
}
