//! A drain does not block a repair.

use std::time::Duration;

use stampede_protocol::admin::PlannerRequest;
use stampede_sim::{Options, Simulation};

use crate::support::{HOME, create_cluster, create_loaded_cluster};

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

#[test]
fn full_server_does_not_block_a_repair_on_a_drained_server() {
    let mut simulation = create_cluster(Options::new(1, 4));
    let (drained, lost) = (simulation.find_spare_server(HOME), simulation.get_members(HOME)[0]);
    simulation.call_planner(PlannerRequest::SetDraining(drained, true)).unwrap();
    let full_server = simulation.add_server(1);
    simulation.wait_until("the server runs", |simulation| {
        simulation.iterate_workers(full_server).next().is_some()
    });
    simulation.set_out_of_memory(full_server, true);
    simulation.run_for(Duration::from_secs(3));
    simulation.kill_server(lost);
    simulation.run_for(simulation.get_options().settings.repair_delay + Duration::from_secs(5));
    let members = simulation.get_members(HOME);
    assert!(members.contains(&drained) && !members.contains(&lost), "{members:?}");
}
