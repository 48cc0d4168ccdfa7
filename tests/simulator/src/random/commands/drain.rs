//! `drain`, which is cancelled and repeated.

use rand::Rng;
use stampede_protocol::admin::status::ServerState;
use stampede_protocol::admin::{PlannerRequest, PlannerResponse};
use stampede_protocol::id::ServerId;

use super::race::Race;
use crate::operator::CLIENT_INDEX;
use crate::{LIVENESS_TIMEOUT, Simulation};

/// Replaces a server, and asserts that no partition needs it once its status is `drained`.
pub fn drain_server(race: &mut Race) {
    let server = race.draw_server();
    // The servers take the zones in rotation, so one of these is in the zone of `server`.
    for _ in 0..race.simulation.get_options().zone_count {
        race.simulation.add_server(1);
    }
    for _ in 0..race.rng.random_range(1..6) {
        let request = PlannerRequest::SetDraining(server, race.rng.random_bool(0.7));
        race.simulation.start_planner_request(CLIENT_INDEX, request);
        race.run_steps(20);
        race.inject_fault_at_mark("joint configuration entered");
        race.interrupt_command();
    }
    race.end_faults();
    race.simulation.wait_until_healthy();
    // The earlier faults may have left another server draining, and three must remain.
    for other in race.simulation.list_servers().into_iter().filter(|&other| other != server) {
        race.simulation
            .start_planner_request(CLIENT_INDEX, PlannerRequest::SetDraining(other, false));
    }
    let deadline = race.simulation.get_time() + LIVENESS_TIMEOUT;
    while !request_drain(race.simulation, server) {
        let is_in_time = race.simulation.get_time() < deadline;
        assert!(
            is_in_time,
            "server {server} is not drained\n{}",
            race.simulation.describe_cluster()
        );
        race.run_steps(10);
    }
    for partition in race.iterate_partitions() {
        let members = race.wait_for_members(partition);
        assert!(!members.contains(&server), "drained server {server} is in partition {partition}");
    }
    race.audit_orders();
}

/// Repeats the command. Returns whether the planner reports `server` as drained.
fn request_drain(simulation: &mut Simulation, server: ServerId) -> bool {
    let result = (simulation.call_planner(PlannerRequest::SetDraining(server, true)))
        .and_then(|_| simulation.call_planner(PlannerRequest::GetSnapshot));
    let Ok(PlannerResponse::Snapshot(snapshot)) = result else { return false };
    snapshot
        .servers
        .iter()
        .any(|known| (known.info.id, known.state) == (server, ServerState::Drained))
}
