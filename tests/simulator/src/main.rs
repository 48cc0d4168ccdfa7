//! Runs random simulations by seed.

use std::num::NonZeroUsize;
use std::process::ExitCode;

use clap::Parser;
use stampede_sim::MANY_SERVER_RUN_INTERVAL;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs a simulated Stampede cluster under random faults, once per seed.
///
/// Set STAMPEDE_LOG to follow a run: "info" shows the faults, "debug" adds elections and replies,
/// and "trace" adds every message.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    /// The first seed.
    #[arg(default_value_t = 0)]
    seed: u64,
    /// The number of consecutive seeds to run.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// Runs only those of the seeds that have 9 to 64 servers.
    #[arg(long)]
    many_servers: bool,
    /// The number of threads [default: one per core].
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Stops after this many seeds have failed.
    #[arg(long, default_value_t = 10)]
    max_failures: usize,
}

fn main() -> ExitCode {
    let Arguments { seed, count, many_servers, threads, max_failures } = Arguments::parse();
    let thread_count = threads.or(std::thread::available_parallelism().ok()).map_or(1, usize::from);
    stampede_sim::install_tracing();
    let seeds = (seed..seed.saturating_add(count)).filter(|seed| {
        !many_servers || seed % MANY_SERVER_RUN_INTERVAL == MANY_SERVER_RUN_INTERVAL - 1
    });
    let report = stampede_sim::run_seeds(seeds, thread_count, max_failures);
    println!("{report}");
    if report.failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
