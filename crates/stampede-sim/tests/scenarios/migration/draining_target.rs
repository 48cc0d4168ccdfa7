//! A drain does not block a repair.

use stampede_protocol::admin::PlannerRequest;
use stampede_sim::{Options, Simulation};

use crate::support::{HOME, create_loaded_cluster};

#[test]
fn draining_server_takes_a_lost_copy_only_until_another_server_can() {
    let mut simulation = create_loaded_cluster(Options::new(1, 4));
    let (drained, lost) = (simulation.find_spare_server(HOME), simulation.get_members(HOME)[0]);
    let is_drained = |simulation: &Simulation| {
        let mut workers = simulation.iterate_workers(drained);
        workers.all(|worker| !worker.iterate_replicas().any(|replica| replica.has_copy()))
    };
    simulation.call_planner(PlannerRequest::SetDraining(drained, true)).unwrap();
    simulation.wait_until("the server is drained", is_drained);
    simulation.kill_server(lost);
    simulation.wait_until_healthy();
    simulation.replace_server(lost);
    simulation.wait_until("the server is drained again", is_drained);
    simulation.audit();
}
