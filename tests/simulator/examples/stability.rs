//! Disturbs a simulated cluster under contended load, and reports whether it recovers.

use std::process::ExitCode;
use std::time::Duration;

use clap::Parser;
use stampede_sim::stability::{BasketMix, Disturbance, Experiment};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Exits with 1 unless the latency is normal one second after the disturbance.
#[derive(Parser)]
struct Arguments {
    /// Determines the timings and the transactions.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Draws the mix, the disturbance and the round trip from the seed too.
    #[arg(long)]
    random: bool,
    /// Transactions per second [default: half of the measured capacity].
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=500_000))]
    rate: Option<u32>,
    /// What happens after the first second.
    #[arg(long, value_enum, default_value_t = Disturbance::SlowServer)]
    disturbance: Disturbance,
    /// The shortest round trip between two machines.
    #[arg(long, default_value_t = 200)]
    round_trip_us: u64,
    #[command(flatten)]
    mix: BasketMix,
}

fn main() -> ExitCode {
    let Arguments { seed, random, rate, disturbance, round_trip_us, mix } = Arguments::parse();
    let options = Experiment::create_cluster_options(seed, Duration::from_micros(round_trip_us));
    let experiment = if random {
        Experiment::draw_random(seed)
    } else {
        Experiment { options, mix, disturbance }
    };
    let rate = rate.map_or_else(|| experiment.find_capacity() / 2.0, f64::from);
    let report = experiment.run_at_rate(rate);
    println!("{report}");
    println!(
        "seed {seed} {} from {:?} at {rate:.0}/s: p99 {:.0?} undisturbed, {:.0?} after; {} failed; \
         round trip {:?}; {:?}",
        if report.has_recovered() { "recovered" } else { "DID NOT RECOVER" },
        experiment.disturbance,
        report.control.p99,
        report.after.p99,
        report.total.failed_count,
        2 * experiment.options.network.latency,
        experiment.mix,
    );
    if report.has_recovered() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
