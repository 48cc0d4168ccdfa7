//! Moves end although one link has failed.

use std::time::Duration;

use stampede_protocol::admin::PlannerRequest;
use stampede_protocol::admin::status::ServerState;
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_sim::{Options, Simulation};
use stampede_worker::Resources;

use crate::support::{HOME, create_cluster};

#[test]
fn planner_commands_a_primary_behind_a_failed_link() {
    let (planner, primary) = (ServerId(1), ServerId(5));
    for system_members in [[3, 2, 1], [5, 2, 1]] {
        for (is_outbound_blocked, is_inbound_blocked) in
            [(true, true), (true, false), (false, true)]
        {
            let mut simulation = create_cluster(Options::new(1, 5));
            simulation.move_copies(PartitionId::SYSTEM, &system_members.map(ServerId));
            simulation.move_copies(HOME, &[3, 4, 5].map(ServerId));
            simulation.set_link_blocked(planner, primary, is_outbound_blocked);
            simulation.set_link_blocked(primary, planner, is_inbound_blocked);
            simulation.run_for(Duration::from_secs(8));
            for _ in 0..30 {
                simulation.run_for(Duration::from_millis(700));
                let servers = simulation.fetch_cluster_status().servers;
                assert!(servers.iter().all(|server| server.state == ServerState::Up));
            }
            simulation.migrate(HOME, ServerId(2));
        }
    }
}

#[test]
fn target_that_cannot_reach_a_follower_copies_from_the_primary() {
    for follower in [ServerId(2), ServerId(3)] {
        let mut simulation = create_cluster(Options::new(1, 4));
        simulation.migrate(PartitionId::SYSTEM, ServerId(1));
        simulation.move_copies(HOME, &[3, 2, 1].map(ServerId));
        simulation.load_rows(HOME, 10, 1000);
        simulation.disconnect(ServerId(4), follower);
        simulation.migrate(HOME, ServerId(4));
    }
}

#[test]
fn servers_that_accept_no_connection_take_only_repairs_and_share_no_partition() {
    let mut simulation = Simulation::new(Options { partition_count: 16, ..Options::new(1, 3) });
    let new_servers = [(); 2].map(|()| {
        let server = simulation.add_server(1);
        withhold_address_confirmation(&mut simulation, server);
        server
    });
    for (killed_server, expected_count) in [(None, 0), (Some(1), 1), (Some(2), 1)] {
        killed_server.into_iter().for_each(|id| simulation.kill_server(ServerId(id)));
        simulation
            .run_for(simulation.get_options().settings.repair_delay + Duration::from_secs(10));
        for partition in simulation.list_partitions() {
            let members = simulation.get_members(partition);
            let new_count = members.iter().filter(|member| new_servers.contains(member)).count();
            assert_eq!(new_count, expected_count, "{members:?} after killing {killed_server:?}");
        }
    }
    new_servers.into_iter().for_each(|id| simulation.set_resources(id, Resources::default()));
    simulation.wait_until_healthy();
}

#[test]
fn successor_receives_all_copies_although_its_address_is_confirmed_late() {
    let mut simulation = create_cluster(Options { partition_count: 16, ..Options::new(1, 5) });
    simulation.run_for(Duration::from_secs(2));
    let server = simulation.find_spare_server(PartitionId::SYSTEM);
    let (_, copy_count) = super::count_replicas(&simulation, server);
    let successor = simulation.take_over_address(server);
    withhold_address_confirmation(&mut simulation, successor);
    simulation.run_for(Duration::from_secs(2));
    simulation.set_resources(successor, Resources::default());
    simulation.wait_until_healthy();
    assert_eq!(super::count_replicas(&simulation, successor).1, copy_count);
}

fn withhold_address_confirmation(simulation: &mut Simulation, server: ServerId) {
    simulation.wait_until("the server runs", |simulation| {
        simulation.iterate_workers(server).next().is_some()
    });
    simulation
        .set_resources(server, Resources { is_address_confirmed: false, ..Resources::default() });
}

#[test]
fn zone_of_an_unreachable_new_server_attracts_no_repair() {
    let mut simulation = create_cluster(Options { zone_count: 3, ..Options::new(1, 5) });
    let (unreachable, lost) = (ServerId(3), ServerId(1));
    simulation.call_planner(PlannerRequest::SetDraining(unreachable, true)).unwrap();
    simulation.run_for(Duration::from_secs(5));
    let resources =
        Resources { is_address_confirmed: false, is_unreachable: true, ..Resources::default() };
    simulation.set_resources(unreachable, resources);
    simulation.run_for(Duration::from_secs(2));
    simulation.call_planner(PlannerRequest::SetDraining(unreachable, false)).unwrap();
    simulation.kill_server(lost);
    simulation.run_for(simulation.get_options().settings.repair_delay + Duration::from_secs(10));
    for partition in simulation.list_partitions() {
        let members = simulation.get_members(partition);
        assert!(!members.contains(&unreachable) && !members.contains(&lost), "{members:?}");
    }
}

#[test]
fn drain_finishes_between_two_servers_that_accept_no_connection() {
    let mut simulation = Simulation::new(Options { partition_count: 16, ..Options::new(1, 3) });
    let new_servers = [(); 2].map(|()| {
        let server = simulation.add_server(1);
        withhold_address_confirmation(&mut simulation, server);
        server
    });
    simulation.run_for(Duration::from_secs(4));
    for server in [ServerId(1), new_servers[0]] {
        assert_ne!(super::count_replicas(&simulation, server).0, 0, "server {server}");
        simulation.call_planner(PlannerRequest::SetDraining(server, true)).unwrap();
        simulation.run_for(Duration::from_secs(15));
        for partition in simulation.list_partitions() {
            let members = simulation.get_members(partition);
            assert!(!members.contains(&server), "partition {partition} is on {members:?}");
        }
    }
}

#[test]
fn migration_does_not_join_two_servers_that_accept_no_connection() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let [follower, target] = [(); 2].map(|()| {
        let server = simulation.add_server(1);
        withhold_address_confirmation(&mut simulation, server);
        server
    });
    let resources =
        Resources { is_address_confirmed: false, is_unreachable: true, ..Resources::default() };
    simulation.set_resources(target, resources);
    simulation.run_for(Duration::from_secs(3));
    simulation.migrate(HOME, follower);
    simulation.migrate(HOME, simulation.get_members(HOME)[1]);
    let request = PlannerRequest::Migrate { partition: HOME, target };
    let error = simulation.call_planner(request).unwrap_err();
    assert!(error.message.contains("accept no connection"), "{error}");
    assert!(!simulation.get_members(HOME).contains(&target));

    simulation.set_resources(follower, Resources::default());
    simulation.run_for(Duration::from_secs(2));
    simulation.migrate(HOME, target);
}

#[test]
fn migration_does_not_join_two_servers_before_their_first_address_check() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let [follower, target] = [(); 2].map(|()| {
        let server = simulation.add_server(1);
        withhold_address_confirmation(&mut simulation, server);
        server
    });
    simulation.run_for(Duration::from_secs(3));
    simulation.migrate(HOME, follower);
    simulation.migrate(HOME, simulation.get_members(HOME)[1]);
    let result = simulation.call_planner(PlannerRequest::Migrate { partition: HOME, target });
    let members = simulation.get_members(HOME);
    assert!(
        !(members.contains(&follower) && members.contains(&target)),
        "both unconfirmed servers are members after {result:?}"
    );
}

#[test]
fn migration_that_awaits_an_address_check_finishes_after_it_or_is_cancelled() {
    for is_cancelled in [false, true] {
        let mut simulation = create_cluster(Options::new(1, 3));
        let [follower, target] = [(); 2].map(|()| {
            let server = simulation.add_server(1);
            withhold_address_confirmation(&mut simulation, server);
            server
        });
        simulation.run_for(Duration::from_secs(3));
        simulation.migrate(HOME, follower);
        simulation.migrate(HOME, simulation.get_members(HOME)[1]);
        let request = PlannerRequest::Migrate { partition: HOME, target };
        let ticket = simulation.start_planner_request(1, request);
        simulation.run_for(Duration::from_secs(1));
        assert!(!simulation.get_members(HOME).contains(&target));
        if is_cancelled {
            simulation.call_planner(PlannerRequest::CancelMigration(HOME)).unwrap();
        }
        simulation.set_resources(target, Resources::default());
        assert_eq!(simulation.wait_for_planner(ticket).is_err(), is_cancelled);
        assert_eq!(simulation.find_primary(HOME) == Some(target), !is_cancelled);
    }
}

#[test]
fn drain_finishes_without_a_link_to_the_only_target() {
    let options = Options { partition_count: 16, zone_count: 3, ..Options::new(1, 6) };
    let (mut simulation, drained) = (Simulation::new(options), ServerId(2));
    simulation.run_for(Duration::from_secs(2));
    assert_ne!(super::count_replicas(&simulation, drained).0, 0);
    simulation.disconnect(drained, ServerId(5));
    simulation.call_planner(PlannerRequest::SetDraining(drained, true)).unwrap();
    simulation.run_for(Duration::from_secs(15));
    for partition in simulation.list_partitions().into_iter().chain([PartitionId::SYSTEM]) {
        let members = simulation.get_members(partition);
        assert!(!members.contains(&drained), "partition {partition} is on {members:?}");
    }
}

/// An open bug: see `journal/bugs/placement/moves-behind-a-failed-link.md`.
#[test]
#[should_panic(expected = "the drain has not finished")]
fn drain_finishes_without_a_link_from_a_remaining_primary_to_the_only_target() {
    let mut simulation = create_cluster(Options { zone_count: 3, ..Options::new(1, 6) });
    let (primary, drained, target) = (ServerId(1), ServerId(2), ServerId(5));
    simulation.call_planner(PlannerRequest::SetBalancingPaused(true)).unwrap();
    for server in [ServerId(3), drained, primary] {
        simulation.migrate(HOME, server);
    }
    simulation.disconnect(primary, target);
    simulation.call_planner(PlannerRequest::SetDraining(drained, true)).unwrap();
    simulation.run_for(Duration::from_secs(30));
    let status = simulation.fetch_cluster_status();
    let replicas = &status.partitions[0].replicas;
    assert!(!replicas.contains(&drained), "the drain has not finished: {replicas:?}");
}
