//! Runs a range of seeds on several threads.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;
use std::{fmt, thread};

use super::{RunReport, run_seed};

/// Every seed that is a multiple of this runs twice, and both runs must be identical.
const DETERMINISM_CHECK_INTERVAL: u64 = 50;

/// The sum of the runs of many seeds.
#[derive(Debug, Default)]
pub struct BatchReport {
    /// The number of seeds that passed.
    pub passed_count: u64,
    /// The panic message of each seed that failed.
    pub failures: BTreeMap<u64, String>,
    /// The virtual time of the passing runs.
    pub duration: Duration,
    /// Their committed transactions.
    pub committed_count: usize,
    /// Their longest time without commits after a single failure.
    pub max_commit_gap: Duration,
    /// The seed that had that time.
    pub max_commit_gap_seed: u64,
    /// For each rare branch, the number of passing seeds that reached it.
    pub seed_counts: BTreeMap<&'static str, u64>,
}

/// Runs `seeds` on `thread_count` threads, until `max_failure_count` of them have failed.
///
/// Where a panic aborts the process, the name of the panicking thread gives the seed.
pub fn run_seeds(
    seeds: impl Iterator<Item = u64> + Send,
    thread_count: usize,
    max_failure_count: usize,
) -> BatchReport {
    let (seeds, batch) = (Mutex::new(seeds), Mutex::new(BatchReport::default()));
    let take_seed = || seeds.lock().expect("no thread panics while it takes a seed").next();
    let run_until_done = || {
        while let Some(seed) = take_seed() {
            let result = run_in_named_thread(seed);
            let mut batch = batch.lock().expect("no thread panics while it holds the report");
            batch.add_result(seed, result);
            if batch.failures.len() >= max_failure_count {
                return;
            }
        }
    };
    thread::scope(|scope| (0..thread_count).for_each(|_| drop(scope.spawn(run_until_done))));
    batch.into_inner().expect("no thread panics while it holds the report")
}

fn run_in_named_thread(seed: u64) -> Result<RunReport, String> {
    let run = move || {
        let report = run_seed(seed);
        if seed.is_multiple_of(DETERMINISM_CHECK_INTERVAL) {
            assert_eq!(report, run_seed(seed), "two runs of one seed differ");
        }
        report
    };
    let thread = thread::Builder::new().name(format!("seed {seed}")).spawn(run);
    thread.expect("a thread can start").join().map_err(|payload| {
        let text = payload.downcast_ref::<&str>().map(ToString::to_string);
        text.or_else(|| payload.downcast_ref::<String>().cloned()).unwrap_or_default()
    })
}

impl BatchReport {
    fn add_result(&mut self, seed: u64, result: Result<RunReport, String>) {
        let run = match result {
            Ok(run) => run,
            Err(message) => return drop(self.failures.insert(seed, message)),
        };
        self.passed_count += 1;
        self.duration += run.duration;
        self.committed_count += run.committed_count;
        if run.max_commit_gap > self.max_commit_gap {
            (self.max_commit_gap, self.max_commit_gap_seed) = (run.max_commit_gap, seed);
        }
        run.marks.keys().for_each(|name| *self.seed_counts.entry(name).or_default() += 1);
    }
}

impl fmt::Display for BatchReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, seed_count) in &self.seed_counts {
            writeln!(formatter, "{seed_count:>8} seeds reached: {name}")?;
        }
        for (seed, message) in &self.failures {
            writeln!(
                formatter,
                "seed {seed} FAILED: {}",
                message.lines().next().unwrap_or_default()
            )?;
        }
        write!(
            formatter,
            "{} seeds passed, {} failed; {} commits in {} s of virtual time; longest failover {} ms (seed {})",
            self.passed_count,
            self.failures.len(),
            self.committed_count,
            self.duration.as_secs(),
            self.max_commit_gap.as_millis(),
            self.max_commit_gap_seed,
        )
    }
}
