//! An operator's placement keeps the zone rule, and outlasts a repair.

use std::time::Duration;

use stampede_protocol::admin::PlannerRequest;
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_sim::Options;

use super::count_zones;
use crate::support::{HOME, create_cluster};

#[test]
fn migration_beside_a_restarting_follower_keeps_three_zones() {
    let mut simulation = create_cluster(Options { zone_count: 3, ..Options::new(1, 6) });
    for server in [3, 2, 1] {
        simulation.migrate(HOME, ServerId(server));
    }
    simulation.kill_server(ServerId(2));
    simulation.run_for(Duration::from_secs(2));
    // Server 4 is in the zone of server 1.
    simulation.migrate(HOME, ServerId(4));
    simulation.start_server(ServerId(2));
    simulation.wait_until_healthy();
    assert_eq!(count_zones(&simulation, HOME), 3);
}

#[test]
fn pinned_primary_returns_after_its_copy_was_repaired() {
    let mut simulation = create_cluster(Options::new(1, 5));
    let pinned = simulation.find_spare_server(HOME);
    simulation.migrate(HOME, pinned);
    simulation.call_planner(PlannerRequest::SetPinned(HOME, true)).unwrap();
    simulation.kill_server(pinned);
    simulation.run_for(Duration::from_secs(20));
    assert!(!simulation.get_members(HOME).contains(&pinned));
    simulation.start_server(pinned);
    simulation.run_for(Duration::from_secs(10));
    assert_eq!(simulation.find_primary(HOME), Some(pinned));
}

#[test]
fn drain_ends_the_pin_instead_of_moving_it() {
    let mut simulation = create_cluster(Options::new(1, 5));
    let pinned = simulation.find_primary(HOME).unwrap();
    simulation.call_planner(PlannerRequest::SetPinned(HOME, true)).unwrap();
    simulation.call_planner(PlannerRequest::SetDraining(pinned, true)).unwrap();
    simulation.run_for(Duration::from_secs(5));
    assert!(!simulation.get_members(HOME).contains(&pinned));
    assert!(!simulation.fetch_cluster_status().partitions[0].is_pinned);
}

#[test]
fn return_to_a_pin_after_a_zone_outage_restores_three_zones() {
    // The drained server selects the zone that gets two copies. In one case the primary is in the other.
    for drained in [ServerId(4), ServerId(5)] {
        let mut simulation = create_cluster(Options { zone_count: 3, ..Options::new(1, 6) });
        for server in [1, 2, 3] {
            simulation.migrate(HOME, ServerId(server));
        }
        simulation.call_planner(PlannerRequest::SetDraining(drained, true)).unwrap();
        simulation.call_planner(PlannerRequest::SetPinned(HOME, true)).unwrap();
        simulation.call_planner(PlannerRequest::SetBalancingPaused(true)).unwrap();
        let zone_servers = [ServerId(3), ServerId(6)];
        for server in zone_servers {
            simulation.kill_server(server);
        }
        simulation.run_for(Duration::from_secs(20));
        assert_eq!(count_zones(&simulation, HOME), 2, "drained {drained}");
        for server in zone_servers {
            simulation.start_server(server);
        }
        simulation.run_for(Duration::from_secs(10));
        assert_eq!(simulation.find_primary(HOME), Some(ServerId(3)), "drained {drained}");
        assert_eq!(count_zones(&simulation, HOME), 3, "drained {drained}");
    }
}

#[test]
fn move_replaces_a_dead_copy_before_one_in_a_zone_above_the_limit() {
    let mut simulation = create_cluster(Options { zone_count: 3, ..Options::new(1, 4) });
    simulation.call_planner(PlannerRequest::SetBalancingPaused(true)).unwrap();
    simulation.kill_server(ServerId(3));
    simulation.run_for(Duration::from_secs(20));
    simulation.start_server(ServerId(3));
    simulation.run_for(Duration::from_secs(3));
    assert_eq!(count_zones(&simulation, HOME), 2);
    simulation.kill_server(ServerId(2));
    simulation.run_for(Duration::from_secs(3));
    simulation
        .call_planner(PlannerRequest::Migrate { partition: HOME, target: ServerId(3) })
        .unwrap();
    simulation.run_for(Duration::from_secs(3));
    let mut members = simulation.get_members(HOME);
    members.sort();
    assert_eq!(members, [1, 3, 4].map(ServerId));
}

#[test]
fn return_to_a_pin_waits_for_the_restart_of_the_only_copy_in_a_zone() {
    let mut simulation = create_cluster(Options { zone_count: 3, ..Options::new(1, 4) });
    let (restarted, pinned) = (ServerId(2), ServerId(3));
    simulation.migrate(HOME, pinned);
    simulation.call_planner(PlannerRequest::SetPinned(HOME, true)).unwrap();
    simulation.call_planner(PlannerRequest::SetBalancingPaused(true)).unwrap();
    simulation.kill_server(pinned);
    simulation.run_for(Duration::from_secs(20));
    simulation.kill_server(restarted);
    simulation.start_server(pinned);
    simulation.run_for(Duration::from_secs(5));
    simulation.start_server(restarted);
    simulation.run_for(Duration::from_secs(10));
    assert_eq!(simulation.find_primary(HOME), Some(pinned));
    assert_eq!(count_zones(&simulation, HOME), 3);
}

#[test]
fn move_pins_without_its_client_and_its_planner_unless_it_is_cancelled() {
    for is_cancelled in [false, true] {
        let mut simulation = create_cluster(Options::new(1, 5));
        simulation.load_rows(HOME, 20, 100_000);
        let (source, target) =
            (simulation.get_members(HOME)[0], simulation.find_spare_server(HOME));
        simulation.delay_link(source, target, Duration::from_millis(80));
        let request = PlannerRequest::MigrateAndPin { partition: HOME, target };
        simulation.start_planner_request(1, request);
        simulation.run_for(Duration::from_millis(20));
        simulation.restart_client(1, 0);
        let [_, followers @ ..] = simulation.get_members(PartitionId::SYSTEM);
        simulation
            .migrate(PartitionId::SYSTEM, *followers.iter().find(|&&id| id != target).unwrap());
        assert_eq!(simulation.find_primary(HOME), Some(source));
        if is_cancelled {
            simulation.call_planner(PlannerRequest::CancelMigration(HOME)).unwrap();
        }
        simulation.run_for(Duration::from_secs(10));
        let partition = &simulation.fetch_cluster_status().partitions[0];
        let expected = (Some(if is_cancelled { source } else { target }), !is_cancelled);
        assert_eq!((partition.primary, partition.is_pinned), expected);
    }
}

#[test]
fn move_to_the_current_primary_pins_at_once() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let target = simulation.find_primary(HOME).unwrap();
    simulation.call_planner(PlannerRequest::MigrateAndPin { partition: HOME, target }).unwrap();
    assert!(simulation.fetch_cluster_status().partitions[0].is_pinned);
}

#[test]
fn unpinning_during_a_move_cancels_its_pin() {
    let mut simulation = create_cluster(Options::new(1, 5));
    simulation.load_rows(HOME, 20, 100_000);
    let (source, target) = (simulation.get_members(HOME)[0], simulation.find_spare_server(HOME));
    simulation.delay_link(source, target, Duration::from_millis(80));
    simulation.start_planner_request(1, PlannerRequest::MigrateAndPin { partition: HOME, target });
    simulation.run_for(Duration::from_millis(20));
    simulation.call_planner(PlannerRequest::SetPinned(HOME, false)).unwrap();
    simulation.run_for(Duration::from_secs(10));
    let partition = &simulation.fetch_cluster_status().partitions[0];
    assert_eq!((partition.primary, partition.is_pinned), (Some(target), false));
}

#[test]
fn pin_keeps_the_present_primary_instead_of_an_earlier_migration_target() {
    let mut simulation = create_cluster(Options::new(1, 3));
    simulation.call_planner(PlannerRequest::SetBalancingPaused(true)).unwrap();
    let target = simulation.get_members(HOME)[1];
    simulation.migrate(HOME, target);
    simulation.kill_server(target);
    simulation.run_for(Duration::from_secs(2));
    simulation.start_server(target);
    simulation.wait_until_healthy();
    simulation.run_for(Duration::from_secs(2));
    let primary = simulation.find_primary(HOME);
    assert_ne!(primary, Some(target));
    simulation.call_planner(PlannerRequest::SetPinned(HOME, true)).unwrap();
    simulation.run_for(Duration::from_secs(10));
    assert_eq!(simulation.find_primary(HOME), primary);
}
