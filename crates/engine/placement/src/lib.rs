//! Placement: which servers hold each partition, and which of them is its primary.
//!
//! The [`Planner`] runs on the primary of the system partition. It compares the intended placement,
//! which its caller logs, with the servers' reports, and asks primaries to hand over or to replace
//! members. It does no I/O, and is on the path of no commit and no failover.

mod balancer;
mod cluster;
mod feed_limits;
mod members;
mod moves;
mod planner;
mod record;
mod redundancy;
mod relief;
mod reports;
mod requests;
mod scan;
mod sequencer;
mod slow_servers;
mod snapshot;
mod table;
mod upgrade;

use stampede_protocol::id::ClientGeneration;

pub use balancer::{
    BUSY_FRACTION, FULL_BUSY_FRACTION, Spreader, WorkerMove, is_hot, is_slow_under_load,
};
pub use planner::{Planner, PlannerOutput};
pub use sequencer::SequencerAction;

/// The client generation of a new cluster.
pub const FIRST_CLIENT_GENERATION: ClientGeneration = ClientGeneration(1);
