//! A server that an operator has removed takes no copies if it runs again by accident.

use std::time::Duration;

use stampede_protocol::admin::PlannerRequest;
use stampede_protocol::admin::status::ServerState;
use stampede_protocol::handshake::Durability;
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_sim::{DiskDamage, Options, Simulation};

use super::{count_replicas, create_cluster};

const REMOVED: ServerId = ServerId(4);

/// Returns a cluster from which [`REMOVED`] was drained, and removed after `halt_server`.
fn remove_server(halt_server: fn(&mut Simulation, ServerId)) -> Simulation {
    drain_and_remove_server(create_cluster(4, 1, 12), halt_server)
}

fn drain_and_remove_server(
    mut simulation: Simulation,
    halt_server: fn(&mut Simulation, ServerId),
) -> Simulation {
    simulation.call_planner(PlannerRequest::SetDraining(REMOVED, true)).unwrap();
    simulation.run_for(Duration::from_secs(5));
    halt_server(&mut simulation, REMOVED);
    simulation.run_for(Duration::from_secs(5));
    simulation.call_planner(PlannerRequest::RemoveServer(REMOVED)).unwrap();
    simulation
}

fn assert_drained_until_cancelled(mut simulation: Simulation) {
    simulation.run_for(Duration::from_secs(10));
    assert_eq!(count_replicas(&simulation, REMOVED), (0, 0));
    let status = simulation.fetch_cluster_status();
    let server = status.servers.iter().find(|server| server.id == REMOVED).unwrap();
    assert_eq!(server.state, ServerState::Drained);
    simulation.call_planner(PlannerRequest::SetDraining(REMOVED, false)).unwrap();
    wait_for_copies(simulation);
}

fn wait_for_copies(mut simulation: Simulation) {
    simulation.wait_until("it has copies", |simulation| count_replicas(simulation, REMOVED).1 > 0);
    simulation.audit();
}

#[test]
fn removed_server_that_restarts_is_drained_also_for_a_new_planner() {
    let mut simulation = remove_server(Simulation::stop_server);
    simulation.restart_server(simulation.find_primary(PartitionId::SYSTEM).unwrap());
    simulation.start_server(REMOVED);
    assert_drained_until_cancelled(simulation);
}

#[test]
fn removed_server_that_resumes_is_drained() {
    let mut simulation = remove_server(Simulation::pause_server);
    simulation.resume_server(REMOVED);
    assert_drained_until_cancelled(simulation);
}

#[test]
fn removed_server_that_resumes_is_drained_also_for_a_new_planner() {
    let mut simulation = remove_server(Simulation::pause_server);
    simulation.restart_server(simulation.find_primary(PartitionId::SYSTEM).unwrap());
    simulation.resume_server(REMOVED);
    assert_drained_until_cancelled(simulation);
}

#[test]
fn removed_server_with_memory_durability_is_drained_after_a_crash() {
    for halt_server in [Simulation::kill_server, Simulation::cut_power] {
        let mut options = Options { partition_count: 12, ..Options::new(1, 4) };
        options.settings.durability = Durability::Memory;
        let mut simulation = drain_and_remove_server(Simulation::new(options), halt_server);
        simulation.start_server(REMOVED);
        assert_drained_until_cancelled(simulation);
    }
}

#[test]
fn empty_server_with_the_id_of_a_removed_one_takes_copies() {
    let mut simulation = remove_server(Simulation::stop_server);
    simulation.damage_disk(REMOVED, DiskDamage::Erase);
    simulation.start_server(REMOVED);
    wait_for_copies(simulation);
}

#[test]
fn drained_servers_are_no_members_of_the_sequencer() {
    let mut simulation = create_cluster(9, 1, 3);
    let members = simulation.get_sequencer_configuration().members[2..].to_vec();
    for &member in &members {
        simulation.call_planner(PlannerRequest::SetDraining(member, true)).unwrap();
    }
    for &member in &members {
        let deadline = simulation.get_time() + Duration::from_secs(10);
        while !is_drained(&mut simulation, member) {
            assert!(simulation.get_time() < deadline, "server {member} is not drained");
            simulation.run_for(Duration::from_millis(1));
        }
        assert!(!simulation.get_sequencer_configuration().has_server(member), "server {member}");
        simulation.kill_server(member);
    }
    simulation
        .wait_until("the sequencer is healthy", |simulation| simulation.is_sequencer_healthy());
    simulation.audit();
}

fn is_drained(simulation: &mut Simulation, id: ServerId) -> bool {
    let servers = simulation.fetch_cluster_status().servers;
    servers.iter().any(|server| (server.id, server.state) == (id, ServerState::Drained))
}
