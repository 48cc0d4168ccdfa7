//! Searches a range of seeds for a schedule that breaks a promise.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::process::ExitCode;

use clap::Parser;
use stampede_model::{Clause, run_schedule};

/// Runs random schedules of the timestamp rules, and exits with 1 at the first counterexample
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
    let mut path_counts = BTreeMap::<_, u64>::new();
    for seed in (first_seed..=u64::MAX).take(count) {
        let report = run_schedule(seed, without);
        if !report.violations.is_empty() {
            writeln!(io::stdout(), "seed {seed}: {report}")?;
            return Ok(ExitCode::FAILURE);
        }
        report.iterate_paths().for_each(|path| *path_counts.entry(path).or_default() += 1);
    }
    writeln!(io::stdout(), "no counterexample in {count} schedules: {path_counts:?}")?;
    Ok(ExitCode::SUCCESS)
}
