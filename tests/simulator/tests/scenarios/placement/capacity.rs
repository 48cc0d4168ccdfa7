//! Servers of different capacities.

use std::time::Duration;

use stampede_protocol::admin::PlannerRequest;
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::{Row, Transaction};
use stampede_sim::{Options, Simulation};
use stampede_worker::Resources;

use super::count_replicas;
use crate::support::{HOME, create_cluster, to_millis, wait_for_new_primary};

fn create_filled_cluster(server_count: usize, partition_bytes: usize) -> Simulation {
    let mut simulation =
        Simulation::new(Options { partition_count: 32, ..Options::new(1, server_count) });
    for partition in simulation.list_partitions() {
        simulation.load_rows(partition, 1, partition_bytes);
    }
    simulation.run_for(Duration::from_secs(2));
    simulation
}

#[test]
fn status_names_the_lack_of_space_that_blocks_a_repair() {
    let mut simulation = create_filled_cluster(4, 20_000);
    for server in simulation.list_servers() {
        let resources = Resources { max_disk_data_bytes: 500_000, ..Resources::default() };
        simulation.set_resources(server, resources);
    }
    simulation.kill_server(ServerId(4));
    simulation.run_for(Duration::from_secs(15));
    let problems = simulation.fetch_cluster_status().problems;
    let expected = "The repair is blocked: no other server has the memory and disk space";
    assert!(problems.iter().any(|problem| problem.advice.contains(expected)), "{problems:?}");
}

#[test]
fn full_server_gives_copies_to_larger_servers_that_hold_as_many_bytes() {
    let (mut simulation, server) = (create_filled_cluster(4, 100_000), ServerId(4));
    let (_, copy_count) = count_replicas(&simulation, server);
    let max_disk_data_bytes = copy_count as u64 * 100_000;
    simulation.set_resources(server, Resources { max_disk_data_bytes, ..Resources::default() });
    simulation.set_out_of_memory(server, true);
    simulation.run_for(Duration::from_secs(5));
    assert!(count_replicas(&simulation, server).1 <= copy_count * 9 / 10);
}

#[test]
fn full_server_gives_small_copies_away_if_its_large_one_fits_nowhere() {
    let mut simulation = create_filled_cluster(6, 20_000);
    for server in simulation.list_servers() {
        let resources = Resources { max_disk_data_bytes: 1_400_000, ..Resources::default() };
        simulation.set_resources(server, resources);
    }
    simulation.run_for(Duration::from_secs(2));
    simulation.load_rows(HOME, 11, 100_000);
    let members = simulation.get_members(HOME);
    let copy_counts = members.map(|server| count_replicas(&simulation, server).1);
    members.into_iter().for_each(|server| simulation.set_out_of_memory(server, true));
    simulation.run_for(Duration::from_secs(5));
    for (server, copy_count) in members.into_iter().zip(copy_counts) {
        let new_count = count_replicas(&simulation, server).1;
        assert!(new_count <= copy_count * 2 / 3, "{new_count} of {copy_count} copies on {server}");
    }
}

/// Returns three zones, of which that of servers 1 and 4 has no room for all copies on server 4.
fn create_cluster_with_a_small_zone() -> Simulation {
    let mut simulation =
        Simulation::new(Options { partition_count: 32, zone_count: 3, ..Options::new(1, 4) });
    for partition in simulation.list_partitions() {
        simulation.load_rows(partition, 1, 20_000);
    }
    let resources = Resources { max_disk_data_bytes: 600_000, ..Resources::default() };
    simulation.set_resources(ServerId(4), resources);
    simulation.run_for(Duration::from_secs(2));
    simulation
}

#[test]
fn added_servers_take_copies_while_a_repair_is_blocked() {
    let mut simulation = create_filled_cluster(3, 20_000);
    // No added server has room for this partition.
    simulation.load_rows(HOME, 11, 100_000);
    simulation.kill_server(ServerId(1));
    simulation.run_for(Duration::from_secs(15));
    let added_servers = [(); 2].map(|()| simulation.add_server(1));
    for server in added_servers {
        simulation.set_resources(
            server,
            Resources { max_disk_data_bytes: 1_000_000, ..Resources::default() },
        );
    }
    simulation.run_for(Duration::from_secs(10));
    assert!(!simulation.fetch_cluster_status().is_healthy());
    for server in added_servers {
        let (_, copy_count) = count_replicas(&simulation, server);
        // The repairs alone give each of them 16.
        assert!(copy_count >= 20, "{copy_count} copies on server {server}");
    }
}

#[test]
fn full_server_is_relieved_beside_one_whose_zone_has_no_room() {
    for (blocked, relieved) in [(3, 2), (2, 3)].map(|(a, b)| (ServerId(a), ServerId(b))) {
        let mut simulation =
            Simulation::new(Options { partition_count: 32, zone_count: 3, ..Options::new(1, 6) });
        for partition in simulation.list_partitions() {
            simulation.load_rows(partition, 1, 20_000);
        }
        simulation.run_for(Duration::from_secs(2));
        let (_, copy_count) = count_replicas(&simulation, relieved);
        for server in simulation.list_servers() {
            if server != ServerId(relieved.0 + 3) {
                let resources = Resources { max_disk_data_bytes: 60_000, ..Resources::default() };
                simulation.set_resources(server, resources);
                simulation.set_out_of_memory(server, true);
            }
        }
        simulation.run_for(Duration::from_secs(5));
        let new_count = count_replicas(&simulation, relieved).1;
        assert!(new_count < copy_count / 3, "{new_count} of {copy_count} copies beside {blocked}");
    }
}

#[test]
fn status_names_the_lack_of_space_that_blocks_a_drain() {
    let mut simulation = create_cluster_with_a_small_zone();
    simulation.call_planner(PlannerRequest::SetDraining(ServerId(1), true)).unwrap();
    simulation.run_for(Duration::from_secs(5));
    let problems = simulation.fetch_cluster_status().problems;
    let [problem] = &problems[..] else { panic!("expected one problem: {problems:?}") };
    assert_eq!(problem.summary, "the drain of server 1 is blocked");
    assert!(problem.advice.contains("memory and disk space"), "{problem:?}");
    simulation.set_resources(ServerId(4), Resources::default());
    simulation.run_for(Duration::from_secs(5));
    assert_eq!(count_replicas(&simulation, ServerId(1)).1, 0);
    assert!(simulation.fetch_cluster_status().problems.is_empty());
}

#[test]
fn small_partitions_count_toward_the_capacity_of_a_new_server() {
    let mut simulation = create_filled_cluster(3, 20_000);
    let (server, max_disk_data_bytes) = (simulation.add_server(2), 200_000);
    simulation.set_resources(server, Resources { max_disk_data_bytes, ..Resources::default() });
    simulation.run_for(Duration::from_secs(10));
    let (_, copy_count) = count_replicas(&simulation, server);
    assert!((1..=8).contains(&copy_count), "{copy_count} copies");
}

#[test]
fn full_server_gives_away_no_copies_that_balancing_returns() {
    let (mut simulation, server) = (create_filled_cluster(4, 100_000), ServerId(4));
    let count_bytes = |simulation: &Simulation| -> u64 {
        let workers = simulation.iterate_workers(server);
        let replicas = workers.flat_map(|worker| worker.iterate_replicas());
        replicas.map(|replica| replica.get_state().get_byte_count()).sum()
    };
    let max_disk_data_bytes = count_bytes(&simulation) * 95 / 100;
    simulation.set_resources(server, Resources { max_disk_data_bytes, ..Resources::default() });
    let mut copy_counts = Vec::new();
    for _ in 0..400 {
        simulation.set_out_of_memory(server, count_bytes(&simulation) > max_disk_data_bytes);
        copy_counts.push(count_replicas(&simulation, server).1);
        simulation.run_for(Duration::from_millis(50));
    }
    copy_counts.dedup();
    assert!(count_bytes(&simulation) < max_disk_data_bytes);
    assert!(copy_counts.iter().rev().is_sorted(), "{copy_counts:?}");
}

#[test]
fn repair_of_a_zone_stops_only_for_lack_of_space_and_resumes_with_more() {
    let options = Options { partition_count: 128, zone_count: 3, ..Options::new(1, 12) };
    let mut simulation = Simulation::new(options);
    for partition in simulation.list_partitions() {
        simulation.load_rows(partition, 1, 20_000);
    }
    simulation.run_for(Duration::from_secs(2));
    let servers = simulation.fetch_cluster_status().servers;
    let mean_bytes = servers.iter().map(|server| server.byte_count).sum::<u64>() / 12;
    let (lost, remaining): (Vec<_>, Vec<_>) =
        servers.iter().partition(|server| server.zone == servers[0].zone);
    lost.iter().for_each(|server| simulation.kill_server(server.id));
    // The remaining servers need 150% of their data, and are filled to 85% of their capacity.
    for (capacity_percent, is_sufficient) in [(160, false), (190, true)] {
        let max_disk_data_bytes = mean_bytes * capacity_percent / 100;
        for server in &remaining {
            let resources = Resources { max_disk_data_bytes, ..Resources::default() };
            simulation.set_resources(server.id, resources);
        }
        simulation.run_for(Duration::from_secs(15));
        let status = simulation.fetch_cluster_status();
        let repaired = status.partitions.iter().filter(|partition| partition.replicas.len() == 3);
        assert_eq!(repaired.count() == 128, is_sufficient, "{capacity_percent}%");
        let is_blocked = status.problems.iter().any(|problem| problem.advice.contains("blocked"));
        assert_eq!(is_blocked, !is_sufficient, "{:?}", status.problems);
    }
}

#[test]
fn servers_of_a_small_zone_share_its_copies() {
    let options = Options { partition_count: 64, zone_count: 3, ..Options::new(1, 12) };
    let mut simulation = Simulation::new(options);
    for server in [6, 9, 12].map(ServerId) {
        simulation.call_planner(PlannerRequest::SetDraining(server, true)).unwrap();
    }
    simulation.wait_until("server 3 has all copies of its zone", |simulation| {
        count_replicas(simulation, ServerId(3)).1 == 64
    });
    simulation.call_planner(PlannerRequest::SetDraining(ServerId(6), false)).unwrap();
    simulation.run_for(Duration::from_secs(90));
    let copy_counts = [3, 6].map(|id| count_replicas(&simulation, ServerId(id)).1);
    assert!(copy_counts[0].abs_diff(copy_counts[1]) <= 4, "{copy_counts:?}");
    let move_count = simulation.count_marks("joint configuration entered");
    simulation.run_for(Duration::from_secs(30));
    assert_eq!(simulation.count_marks("joint configuration entered"), move_count);
}

#[test]
fn next_planner_knows_the_capacity_of_its_silent_predecessor() {
    let mut simulation = create_cluster(Options::new(1, 3));
    simulation.run_for(to_millis(2000));
    let [planner, ..] = simulation.get_members(PartitionId::SYSTEM);
    simulation.pause_server(planner);
    wait_for_new_primary(&mut simulation, PartitionId::SYSTEM, planner);
    let ticket =
        simulation.start_client_call(1, async |client| client.fetch_reported_capacities().await);
    assert!(simulation.wait_for_client_call(ticket).unwrap().contains_key(&planner));
}

/// Adds a row of 10 kB to each partition every second, for `duration_s`. Asserts that the data of `server` stays below
/// `max_bytes`, at which it would refuse inserts.
fn assert_growth_fits(
    simulation: &mut Simulation,
    server: ServerId,
    max_bytes: u64,
    duration_s: u32,
) {
    simulation.set_resources(
        server,
        Resources { max_disk_data_bytes: max_bytes, ..Resources::default() },
    );
    let row = Row::new().with("padding", "x".repeat(10_000));
    for index in 0..duration_s {
        for partition in simulation.list_partitions() {
            let mut insert = Transaction::new();
            insert.put(("orders", &simulation.find_key(partition), &index.to_string()), &row);
            simulation.execute(0, &insert).unwrap();
        }
        simulation.run_for(Duration::from_secs(1));
        let byte_count: u64 =
            simulation.iterate_workers(server).map(|worker| worker.count_stored_bytes()).sum();
        assert!(byte_count < max_bytes, "server {server} holds {byte_count} bytes after {index} s");
    }
}

#[test]
fn smaller_server_gives_copies_away_before_it_is_full() {
    let mut simulation = Simulation::new(Options { partition_count: 32, ..Options::new(1, 6) });
    assert_growth_fits(&mut simulation, ServerId(6), 2_000_000, 30);
    simulation.run_for(Duration::from_secs(10));
    let copy_count = simulation.count_marks("image installed");
    simulation.run_for(Duration::from_secs(90));
    assert_eq!(simulation.count_marks("image installed"), copy_count);
}

#[test]
fn only_server_of_a_zone_is_not_filled_and_status_names_the_crowded_partitions() {
    let mut simulation =
        Simulation::new(Options { partition_count: 32, zone_count: 3, ..Options::new(1, 5) });
    assert_growth_fits(&mut simulation, ServerId(3), 8_000_000, 40);
    simulation.run_for(Duration::from_secs(10));
    let problems = simulation.fetch_cluster_status().problems;
    let [problem] = &problems[..] else { panic!("expected one problem: {problems:?}") };
    assert!(problem.summary.ends_with("have too many copies in one zone"), "{problem:?}");
    simulation.set_resources(ServerId(3), Resources::default());
    simulation.run_for(Duration::from_secs(30));
    assert_eq!(count_replicas(&simulation, ServerId(3)).1, 32);
}

#[test]
fn repair_uses_another_zone_if_the_permitted_one_has_no_room() {
    let mut simulation =
        Simulation::new(Options { partition_count: 32, zone_count: 3, ..Options::new(1, 6) });
    for partition in simulation.list_partitions() {
        simulation.load_rows(partition, 1, 20_000);
    }
    simulation.set_resources(
        ServerId(4),
        Resources { max_disk_data_bytes: 600_000, ..Resources::default() },
    );
    simulation.kill_server(ServerId(1));
    simulation.wait_until_healthy();
}
