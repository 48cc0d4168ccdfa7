//! Prints where the time of the production sale goes on simulated shared virtual machines.
//!
//! `cargo run -p stampede-sim --example scale_profile -- --servers 16 --clients 8`

use std::time::Duration;

use clap::Parser;
use stampede_sim::ScaleProfile;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    profile: ScaleProfile,
    /// Replaces the longest time for which a server holds a frame that a transaction waits for
    #[arg(long)]
    max_hold_us: Option<u64>,
    /// Lets only primaries send responses and votes
    #[arg(long)]
    no_forwarded_outputs: bool,
    /// Leaves every `Prepare` to the home
    #[arg(long)]
    no_direct_attempts: bool,
}

fn main() {
    let Arguments { profile, max_hold_us, no_forwarded_outputs, no_direct_attempts } =
        Arguments::parse();
    let mut options = profile.create_options();
    options.client_settings.uses_direct_attempts = !no_direct_attempts;
    if let Some(max_hold_us) = max_hold_us {
        options.settings.send.max_hold = Duration::from_micros(max_hold_us);
    }
    if no_forwarded_outputs {
        options.settings.min_forwarding_round_trip = Duration::MAX;
    }
    println!("{}", profile.measure_sale(&mut profile.start_cluster(options)));
}
