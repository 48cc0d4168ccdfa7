//! The short events after which a loaded cluster must return to normal.

use std::time::Duration;

use stampede_protocol::admin::PlannerRequest;
use stampede_protocol::id::PartitionId;

use super::load::OpenLoopLoad;
use crate::{DiskCondition, Simulation};

const DURATION: Duration = Duration::from_secs(2);
/// A slow server or disk alternates between these. A stall stays below the failure timeout.
const STALL_TIME: Duration = Duration::from_millis(40);
const RUN_TIME: Duration = Duration::from_millis(3);
/// Three times the capacity, if the load is half of it.
const BURST_FACTOR: f64 = 6.0;
/// Its backlog takes 0.4 s at full capacity.
const BURST_DURATION: Duration = Duration::from_millis(100);
const RESUBMISSION_TIMEOUT: Duration = Duration::from_millis(100);

/// What happens to the primary of the most popular row, or to the load.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Disturbance {
    /// The server runs for 3 ms in every 43, for two seconds.
    SlowServer,
    /// Its disk does.
    SlowDisk,
    /// The load is six times as high for 100 ms.
    Burst,
    /// The server loses power, and starts again after two seconds.
    Failover,
    /// The partition moves to a server without a copy.
    Migration,
    /// The server is slow, and clients resubmit every transaction that takes 100 ms.
    Resubmission,
}

impl Disturbance {
    /// Runs `load` until the disturbance has ended.
    pub(super) fn run_under_load(self, simulation: &mut Simulation, load: &mut OpenLoopLoad) {
        let partition = PartitionId::from_key(b"1", simulation.get_options().partition_count);
        while simulation.find_primary(partition).is_none() {
            load.run_for(simulation, RUN_TIME);
        }
        let [server, ..] = simulation.get_members(partition);
        match self {
            Self::SlowServer => alternate_stalls(simulation, load, |simulation, is_stalled| {
                if is_stalled {
                    simulation.pause_server(server);
                } else {
                    simulation.resume_server(server);
                }
            }),
            Self::SlowDisk => alternate_stalls(simulation, load, |simulation, is_stalled| {
                let condition =
                    if is_stalled { DiskCondition::Stalled } else { DiskCondition::Healthy };
                simulation.set_disk_condition(server, condition);
            }),
            Self::Burst => {
                load.rate *= BURST_FACTOR;
                load.run_for(simulation, BURST_DURATION);
                load.rate /= BURST_FACTOR;
            }
            Self::Failover => {
                simulation.cut_power(server);
                load.run_for(simulation, DURATION);
                simulation.start_server(server);
            }
            Self::Migration => {
                let target = simulation.find_spare_server(partition);
                let ticket = simulation
                    .start_planner_request(0, PlannerRequest::Migrate { partition, target });
                while !simulation.has_reply(ticket) {
                    load.run_for(simulation, RUN_TIME);
                }
            }
            Self::Resubmission => {
                load.resubmission_timeout = Some(RESUBMISSION_TIMEOUT);
                Self::SlowServer.run_under_load(simulation, load);
                load.resubmission_timeout = None;
            }
        }
    }
}

fn alternate_stalls(
    simulation: &mut Simulation,
    load: &mut OpenLoopLoad,
    set_stalled: impl Fn(&mut Simulation, bool),
) {
    let deadline = simulation.get_time() + DURATION;
    while simulation.get_time() < deadline {
        set_stalled(simulation, true);
        load.run_for(simulation, STALL_TIME);
        set_stalled(simulation, false);
        load.run_for(simulation, RUN_TIME);
    }
}
