//! Prints the simulated checkout latency on a network in which packets cost time.
//!
//! `cargo run --release -p stampede-sim --example sale_latency -- --servers 64 --rate 400000`

use clap::Parser;
use stampede_sim::{SaleExperiment, Simulation};

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    experiment: SaleExperiment,
    /// Determines the run
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Replaces the send policy's factor; 0 holds no frame that a transaction waits for
    #[arg(long)]
    interval_factor: Option<f32>,
    /// Leaves every `Prepare` to the home
    #[arg(long)]
    no_direct_attempts: bool,
}

fn main() {
    let Arguments { experiment, seed, interval_factor, no_direct_attempts } = Arguments::parse();
    let mut options = experiment.create_options(seed);
    options.client_settings.uses_direct_attempts = !no_direct_attempts;
    if let Some(factor) = interval_factor {
        options.settings.send.interval_factor = factor;
    }
    println!("{:.1?}", experiment.measure_latency(&mut Simulation::new(options)));
}
