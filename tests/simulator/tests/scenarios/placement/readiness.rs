//! No server is ready while the stop of one would cost a partition its quorum.

use std::time::Duration;

use stampede_protocol::admin::status::PartitionState;
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_sim::{DiskCondition, Options, Simulation};

use crate::support::{create_cluster, create_deposit};

const SERVERS: [ServerId; 3] = [ServerId(1), ServerId(2), ServerId(3)];

fn count_ready_servers(simulation: &Simulation) -> usize {
    let is_ready = |&server: &ServerId| {
        simulation.iterate_workers(server).all(|worker| worker.check_readiness().is_ok())
    };
    SERVERS.into_iter().filter(is_ready).count()
}

/// Returns a ready cluster in which server 3 has every primary.
fn create_cluster_with_one_primary() -> Simulation {
    let mut simulation = create_cluster(Options { partition_count: 1, ..Options::new(1, 3) });
    simulation.migrate(PartitionId::SYSTEM, ServerId(3));
    simulation.migrate(PartitionId(0), ServerId(3));
    simulation.wait_until("all are ready", |simulation| count_ready_servers(simulation) == 3);
    simulation
}

#[test]
fn no_server_is_ready_while_the_disk_of_a_primary_lacks_a_commit() {
    let mut simulation = create_cluster_with_one_primary();
    simulation.set_disk_condition(ServerId(3), DiskCondition::Stalled);
    let deposit = create_deposit(&simulation, &[PartitionId(0)]);
    simulation.execute(0, &deposit).unwrap();
    simulation.run_for(Duration::from_secs(3));
    assert_eq!(count_ready_servers(&simulation), 0);
    let partition = &simulation.fetch_cluster_status().partitions[0];
    assert_eq!(partition.state, PartitionState::Degraded);
    assert_eq!(partition.reason.as_deref(), Some("the disk of server 3 is behind"));

    simulation.set_disk_condition(ServerId(3), DiskCondition::Healthy);
    simulation.run_for(Duration::from_secs(3));
    assert_eq!(count_ready_servers(&simulation), 3);
    simulation.audit();
}

#[test]
fn no_server_is_ready_while_two_followers_cannot_reach_each_other() {
    let mut simulation = create_cluster_with_one_primary();
    simulation.disconnect(ServerId(1), ServerId(2));
    simulation.run_for(Duration::from_secs(3));
    assert_eq!(count_ready_servers(&simulation), 0);
    let problems = simulation.fetch_cluster_status().problems;
    assert!(problems[0].advice.contains("servers 1 and 2"), "{problems:?}");

    simulation.heal_network();
    simulation.run_for(Duration::from_secs(3));
    assert_eq!(count_ready_servers(&simulation), 3);
    assert!(simulation.fetch_cluster_status().problems.is_empty());
    simulation.audit();
}

#[test]
fn servers_are_ready_after_one_has_returned_from_a_pause_beyond_its_repair() {
    let options = Options { partition_count: 2, worker_counts: vec![2; 4], ..Options::new(1, 4) };
    let (mut simulation, members) = (create_cluster(options), [1, 2, 4].map(ServerId));
    simulation.move_copies(PartitionId::SYSTEM, &SERVERS);
    simulation.move_copies(PartitionId(0), &SERVERS);
    simulation.move_copies(PartitionId(1), &members);
    simulation.pause_server(ServerId(4));
    simulation.run_for(Duration::from_secs(60));
    simulation.resume_server(ServerId(4));
    simulation.run_for(Duration::from_secs(20));
    // The workers that suspected the server share no partition with it again.
    simulation.move_copies(PartitionId(0), &members);
    simulation.run_for(Duration::from_secs(3));
    assert_eq!(count_ready_servers(&simulation), 3);
}
