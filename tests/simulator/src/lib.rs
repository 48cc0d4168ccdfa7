//! A deterministic simulator of a cluster and its faults.
//!
//! It runs the real workers, write-ahead log and client state machine in one thread, over a
//! simulated network, disk and clock. A seed determines everything. [`run_seed`] draws a whole run
//! from one, and [`Simulation`] lets a script inject exact faults:
//!
//! ```no_run
//! use std::time::Duration;
//! use stampede_protocol::id::PartitionId;
//! use stampede_sim::{FAILOVER_LIMIT, Options, Simulation, WorkloadOptions};
//!
//! let mut simulation = Simulation::new(Options::new(7, 3));
//! simulation.start_workload(WorkloadOptions::default());
//! simulation.run_for(Duration::from_millis(200));
//! let [primary, ..] = simulation.get_members(PartitionId(0));
//! simulation.cut_power(primary);
//! assert!(simulation.measure_commit_gap(0, Duration::ZERO) <= FAILOVER_LIMIT);
//! simulation.audit();
//! ```

mod calls;
mod client;
mod message;
mod network;
pub mod operator;
mod options;
mod random;
mod scheduler;
mod server;
mod simulation;
pub mod stability;
mod stalls;
mod wall_clock;
mod workload;

pub use calls::CallTicket;
pub use message::{Body, Message, Node, Verdict};
pub use network::NetworkOptions;
pub use options::{CpuOptions, Options};
pub use random::{
    BatchReport, FAILOVER_LIMIT, MANY_SERVER_RUN_INTERVAL, RunReport, run_holds, run_seed,
    run_seed_with_options, run_seeds, run_standby,
};
pub use server::{DiskCondition, DiskDamage, DiskSnapshot};
pub use simulation::sale_latency::{
    OverloadReport, RequestReport, SaleExperiment, SaleLatency, ScaleProfile, ScaleReport,
    ServerReport,
};
pub use simulation::{Direction, LIVENESS_TIMEOUT, Simulation, Ticket};
pub use workload::WorkloadOptions;

/// Prints the events that `STAMPEDE_LOG` selects, if it is set: a level, or `TARGET=LEVEL,...`.
pub fn install_tracing() {
    use tracing_subscriber::prelude::*;

    let Ok(filter) = std::env::var("STAMPEDE_LOG") else { return };
    let filter: tracing_subscriber::filter::Targets = filter
        .parse()
        .unwrap_or_else(|error| panic!("STAMPEDE_LOG={filter:?} is invalid: {error}"));
    let layer = tracing_subscriber::fmt::layer().without_time().with_target(false).with_ansi(false);
    // An error means that an earlier call has installed the subscriber.
    tracing_subscriber::registry().with(layer.with_test_writer()).with(filter).try_init().ok();
}
