//! A move whose link is slower than the partition's write rate.

use std::time::Duration;

use stampede_protocol::admin::PlannerRequest;
use stampede_protocol::id::ServerId;
use stampede_sim::{Options, Simulation};

use super::{Migration, PARTITION};
use crate::support::to_millis;

/// Creates a partition of `row_count` rows of 10 KB, whose target has links of `bytes_per_second`.
fn create_migration(row_count: usize, bytes_per_second: u64) -> Migration {
    let mut options = Options::new(5, 5);
    options.settings.max_log_bytes = 2 << 20;
    let mut migration = Migration::new(options);
    migration.simulation.load_rows(PARTITION, row_count, 10_000);
    migration.throttle_target(bytes_per_second);
    migration
}

/// Offers up to 2 MB/s until `is_complete` holds. Returns the longest time that two writes took.
fn write_until(simulation: &mut Simulation, is_complete: impl Fn(&Simulation) -> bool) -> Duration {
    let deadline = simulation.get_time() + Duration::from_secs(60);
    let mut max_latency = Duration::ZERO;
    while !is_complete(simulation) {
        let start_time = simulation.get_time();
        assert!(start_time < deadline, "the move has not ended");
        simulation.load_rows(PARTITION, 2, 10_000);
        max_latency = max_latency.max(simulation.get_time() - start_time);
        simulation.run_for(to_millis(10));
    }
    max_latency
}

#[test]
fn move_finishes_when_the_write_rate_exceeds_the_link_bandwidth() {
    for parameters in [(200, 500_000), (2, 500_000), (200, 1_700_000), (2, 1_700_000)] {
        let mut migration = create_migration(parameters.0, parameters.1);
        let election_count = migration.simulation.count_marks("primary elected");
        let ticket = migration.start();
        let Migration { mut simulation, target, .. } = migration;
        let latency = write_until(&mut simulation, |simulation| simulation.has_reply(ticket));
        if let Err(error) = simulation.wait_for_planner(ticket) {
            panic!("the move with {parameters:?} failed: {error}");
        }
        assert!(latency < to_millis(500), "{parameters:?} delayed two writes by {latency:?}");
        assert_eq!(simulation.find_primary(PARTITION), Some(target));
        assert_eq!(simulation.count_marks("primary elected"), election_count + 1);
    }
}

/// Returns whether `primary` reports that it has abandoned a move because of the write rate.
fn has_abandoned_move(simulation: &Simulation, primary: ServerId) -> bool {
    let (replica, environment) = simulation.get_replica(primary, PARTITION).unwrap();
    let failure = environment.inspect(replica).get_report().unwrap().failure;
    failure.is_some_and(|reason| reason.contains("slower than the partition's write rate"))
}

#[test]
fn automatic_move_over_a_slow_link_ends_with_a_reason_and_delays_no_write() {
    let Migration { mut simulation, source, planner, .. } = create_migration(200, 500_000);
    let members = simulation.get_members(PARTITION);
    members.into_iter().for_each(|member| simulation.throttle_link(member, planner, 500_000));
    let epoch = simulation.get_replica(source, PARTITION).unwrap().0.get_epoch();
    simulation.start_planner_request(0, PlannerRequest::SetDraining(members[1], true));
    let latency = write_until(&mut simulation, |simulation| {
        let (replica, _) = simulation.get_replica(source, PARTITION).unwrap();
        assert_eq!(replica.get_epoch(), epoch, "no false failover");
        has_abandoned_move(simulation, source)
    });
    assert!(latency < to_millis(20), "the move slowed the writer");
}

/// An expected failure: see "Known issues" in the README.
#[test]
#[should_panic(expected = "the drain has abandoned the move")]
fn automatic_move_finishes_when_the_write_rate_exceeds_the_link_bandwidth() {
    let Migration { mut simulation, source, planner, .. } = create_migration(200, 500_000);
    let members = simulation.get_members(PARTITION);
    members.into_iter().for_each(|member| simulation.throttle_link(member, planner, 500_000));
    simulation.start_planner_request(0, PlannerRequest::SetDraining(members[1], true));
    let has_moved =
        |simulation: &Simulation| !simulation.get_members(PARTITION).contains(&members[1]);
    write_until(&mut simulation, |simulation| {
        has_moved(simulation) || has_abandoned_move(simulation, source)
    });
    let has_moved_under_load = has_moved(&simulation);
    assert!(
        simulation.run_until(Duration::from_secs(120), has_moved),
        "the idle partition has not moved"
    );
    assert!(has_moved_under_load, "the drain has abandoned the move until the writes ended");
}
