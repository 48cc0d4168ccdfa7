//! Prints the simulated checkout latency on a network in which packets cost time.
//!
//! `cargo run --release -p stampede-sim --example sale_latency -- --servers 64 --rate 400000`

use std::time::Duration;

use clap::Parser;
use stampede_sim::{SaleExperiment, Simulation};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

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
    /// The share of the packets that are late by up to --spike-ms
    #[arg(long, default_value_t = 0.0)]
    spike_probability: f64,
    /// The largest delay of a late packet
    #[arg(long, default_value_t = 100)]
    spike_ms: u64,
    /// Leaves every `Prepare` to the home
    #[arg(long)]
    no_direct_attempts: bool,
}

fn main() {
    let Arguments {
        experiment,
        seed,
        interval_factor,
        spike_probability,
        spike_ms,
        no_direct_attempts,
    } = Arguments::parse();
    let mut options = experiment.create_options(seed);
    options.network.spike_probability = spike_probability;
    options.network.spike_latency = Duration::from_millis(spike_ms);
    options.client_settings.uses_direct_attempts = !no_direct_attempts;
    if let Some(factor) = interval_factor {
        options.settings.send.interval_factor = factor;
    }
    let mut simulation = Simulation::new(options);
    println!("{:.1?}", experiment.measure_latency(&mut simulation));
    println!("{:?}", simulation.collect_marks());
}
