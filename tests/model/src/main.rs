//! Searches a range of seeds for a schedule that breaks a promise.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::process::ExitCode;

use clap::Parser;
use stampede_model::{Clause, run_schedule};

/// Runs random schedules of the rules of the sequencer and of reads, and exits with 1 at the first counterexample
#[derive(Parser)]
struct Arguments {
    /// The first seed
    first_seed: u64,
    /// The number of seeds
    #[arg(long, default_value_t = 1)]
    count: usize,
    /// Run without this clause
    #[arg(long, value_name = "CLAUSE")]
    without: Option<Clause>,
}

fn main() -> io::Result<ExitCode> {
    let Arguments { first_seed, count, without } = Arguments::parse();
    let mut event_counts = BTreeMap::<_, u64>::new();
    for seed in (first_seed..=u64::MAX).take(count) {
        let report = run_schedule(seed, without);
        if !report.violations.is_empty() {
            writeln!(io::stdout(), "seed {seed}: {report}")?;
            return Ok(ExitCode::FAILURE);
        }
        for (name, count) in report.event_counts {
            *event_counts.entry(name).or_default() += count;
        }
    }
    writeln!(io::stdout(), "no counterexample in {count} schedules: {event_counts:?}")?;
    Ok(ExitCode::SUCCESS)
}
