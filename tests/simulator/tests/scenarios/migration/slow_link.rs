//! Moves under writes that are close to, or above, what a link, a disk or a worker sustains.

use std::time::Duration;

use stampede_protocol::admin::PlannerRequest;
use stampede_protocol::admin::status::MovePhase;
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::id::ServerId;
use stampede_protocol::{Row, Transaction};
use stampede_sim::{DiskCondition, Options, Simulation};
use stampede_worker::replication::ReplacementStage;

use super::{Migration, PARTITION, get_primary_report};
use crate::support::{create_deposit, to_millis};

const ROW_BYTES: u32 = 10_000;
const LINK_BYTES_PER_S: u32 = 2_000_000;

/// What became of the writes of [`write_until`].
#[derive(Debug, Default)]
struct WriteSummary {
    committed_count: usize,
    failed_count: usize,
    /// The failures with the code `overloaded`.
    refused_count: usize,
    max_latency: Duration,
}

/// Creates a partition of 2 MB that retains 2 MiB of log.
fn create_migration() -> Migration {
    create_migration_with_seed(5)
}

fn create_migration_with_seed(seed: u64) -> Migration {
    let mut options = Options::new(seed, 5);
    options.settings.max_log_bytes = 2 << 20;
    let mut migration = Migration::new(options);
    migration.simulation.load_rows(PARTITION, 200, ROW_BYTES as usize);
    migration
}

/// Limits both directions of the links between the target and the members.
fn throttle_target_links(Migration { simulation, target, .. }: &mut Migration) {
    for member in simulation.get_members(PARTITION) {
        simulation.throttle_link(member, *target, LINK_BYTES_PER_S.into());
        simulation.throttle_link(*target, member, LINK_BYTES_PER_S.into());
    }
}

fn create_put(simulation: &Simulation) -> Transaction {
    let (key, mut put) = (simulation.find_key(PARTITION), Transaction::new());
    put.put(("writes", &key), &Row::new().with("padding", "x".repeat(ROW_BYTES as usize)));
    put
}

/// Offers `bytes_per_s` in an open loop until `is_complete` holds, and waits for every reply.
fn write_until(
    simulation: &mut Simulation,
    bytes_per_s: u32,
    is_complete: impl Fn(&Simulation) -> bool,
) -> WriteSummary {
    let put = create_put(simulation);
    let (deadline, mut writes) = (simulation.get_time() + Duration::from_secs(90), Vec::new());
    while !is_complete(simulation) {
        assert!(simulation.get_time() < deadline, "timed out\n{}", simulation.describe_cluster());
        writes.push((simulation.get_time(), simulation.start_transaction(1, &put)));
        simulation.run_for(Duration::from_secs(1) * ROW_BYTES / bytes_per_s);
    }
    let mut summary = WriteSummary::default();
    for (start_time, ticket) in writes {
        let code = simulation.wait_for_transaction(ticket).err().map(|failure| failure.error.code);
        summary.committed_count += usize::from(code.is_none());
        summary.failed_count += usize::from(code.is_some());
        summary.refused_count += usize::from(code == Some(ErrorCode::Overloaded));
        let latency = simulation.get_reply_time(ticket) - start_time;
        summary.max_latency = summary.max_latency.max(latency);
    }
    summary
}

fn write_for(simulation: &mut Simulation, bytes_per_s: u32, duration: Duration) {
    let end_time = simulation.get_time() + duration;
    write_until(simulation, bytes_per_s, |simulation| simulation.get_time() >= end_time);
}

/// Moves the partition under writes of `bytes_per_s`, all of which must commit within `max_latency`.
fn move_under_writes(
    migration: &mut Migration,
    bytes_per_s: u32,
    max_latency: Duration,
) -> Result<(), Error> {
    let ticket = migration.start();
    let Migration { simulation, source, target, .. } = migration;
    let summary = write_until(simulation, bytes_per_s, |simulation| simulation.has_reply(ticket));
    let result = simulation.wait_for_planner(ticket).map(drop);
    assert!(summary.failed_count == 0 && summary.max_latency < max_latency, "{summary:?}");
    let expected_primary = if result.is_ok() { *target } else { *source };
    assert_eq!(simulation.find_primary(PARTITION), Some(expected_primary));
    result
}

#[test]
fn cutover_is_short_when_writes_take_nine_tenths_of_the_link_bandwidth() {
    let mut migration = create_migration();
    throttle_target_links(&mut migration);
    move_under_writes(&mut migration, LINK_BYTES_PER_S * 9 / 10, to_millis(50)).unwrap();
}

#[test]
fn move_finishes_when_the_write_rate_exceeds_the_bandwidth_from_the_followers() {
    for follower_indexes in [&[1][..], &[2], &[1, 2]] {
        let mut migration = create_migration();
        let Migration { simulation, target, .. } = &mut migration;
        let members = simulation.get_members(PARTITION);
        for &index in follower_indexes {
            simulation.throttle_link(members[index], *target, LINK_BYTES_PER_S.into());
        }
        let result = move_under_writes(&mut migration, 4 * LINK_BYTES_PER_S, to_millis(20));
        assert_eq!(result, Ok(()), "follower_indexes = {follower_indexes:?}");
    }
}

#[test]
fn move_finishes_when_the_write_rate_exceeds_the_bandwidth_from_the_primary() {
    for seed in 5..25 {
        let mut migration = create_migration_with_seed(seed);
        let Migration { simulation, source, target, .. } = &mut migration;
        simulation.throttle_link(*source, *target, LINK_BYTES_PER_S.into());
        let (ticket, simulation) = (migration.start(), &mut migration.simulation);
        write_until(simulation, 4 * LINK_BYTES_PER_S, |simulation| simulation.has_reply(ticket));
        simulation.wait_for_planner(ticket).unwrap();
    }
}

#[test]
fn move_finishes_when_the_write_rate_slightly_exceeds_a_low_bandwidth() {
    for (link_bytes_per_s, bytes_per_s) in
        [(500_000, 520_000), (500_000, 550_000), (500_000, 600_000), (200_000, 300_000)]
    {
        let mut migration = Migration::new(Options::new(5, 5));
        let Migration { simulation, source, target, .. } = &mut migration;
        simulation.throttle_link(*source, *target, link_bytes_per_s);
        let (ticket, simulation) = (migration.start(), &mut migration.simulation);
        write_until(simulation, bytes_per_s, |simulation| simulation.has_reply(ticket));
        let result = simulation.wait_for_planner(ticket).map(drop);
        assert_eq!(result, Ok(()), "bytes_per_s = {bytes_per_s} of {link_bytes_per_s}");
    }
}

/// See `journal/bugs/release-0.3.0/move-rolls-back-for-large-rows.md`.
#[test]
#[should_panic(expected = "did not take over in time")]
fn move_finishes_when_writes_of_large_rows_exceed_a_low_bandwidth() {
    // About two of three seeds roll back.
    (0..16).for_each(move_under_large_writes);
}

fn move_under_large_writes(seed: u64) {
    let mut migration = Migration::new(Options::new(seed, 5));
    let Migration { simulation, source, target, .. } = &mut migration;
    simulation.throttle_link(*source, *target, 500_000);
    let (key, mut put) = (simulation.find_key(PARTITION), Transaction::new());
    put.put(("writes", &key), &Row::new().with("padding", "x".repeat(100_000)));
    let (ticket, simulation) = (migration.start(), &mut migration.simulation);
    let deadline = simulation.get_time() + Duration::from_secs(90);
    while !simulation.has_reply(ticket) {
        assert!(simulation.get_time() < deadline, "timed out");
        simulation.start_transaction(1, &put);
        simulation.run_for(to_millis(125));
    }
    simulation.wait_for_planner(ticket).unwrap();
}

#[test]
fn move_to_a_target_with_a_long_round_trip_fails_no_write() {
    for bytes_per_s in [100_000, 500_000, 2_000_000] {
        let mut migration = Migration::new(Options::new(5, 5));
        // The round trip grows in steps, so that no silence makes a server suspect the target.
        for step in 1..=6 {
            add_round_trip(&mut migration.simulation, migration.target, to_millis(50 * step));
            migration.simulation.run_for(to_millis(300));
        }
        // The move may finish or roll back.
        move_under_writes(&mut migration, bytes_per_s, to_millis(1500)).ok();
    }
}

#[test]
fn disk_stall_of_a_throttling_target_refuses_writes_for_at_most_the_stall_timeout() {
    for phase in [MovePhase::Copying, MovePhase::CatchingUp, MovePhase::Cutover] {
        let mut migration = create_migration();
        throttle_target_links(&mut migration);
        let ticket = migration.start();
        let Migration { mut simulation, source, target, .. } = migration;
        let (put, mut writes) = (create_put(&simulation), Vec::new());
        let mut is_throttled = false;
        while !is_throttled || find_move_phase(&simulation, source) != Some(phase) {
            assert!(!simulation.has_reply(ticket), "the move has ended before phase {phase:?}");
            writes.push(simulation.start_transaction(1, &put));
            simulation.run_for(Duration::from_secs(1) * ROW_BYTES / (4 * LINK_BYTES_PER_S));
            for write in Vec::from_iter(writes.extract_if(.., |write| simulation.has_reply(*write)))
            {
                is_throttled |= simulation.wait_for_transaction(write).is_err();
            }
        }
        simulation.set_disk_condition(target, DiskCondition::Stalled);
        // An image grows until the target's buffers are full.
        let buffering_time = to_millis(if phase == MovePhase::Copying { 1200 } else { 0 });
        write_for(&mut simulation, LINK_BYTES_PER_S, buffering_time + to_millis(1100));
        let end_time = simulation.get_time() + Duration::from_secs(3);
        let is_complete = |simulation: &Simulation| simulation.get_time() >= end_time;
        let summary = write_until(&mut simulation, LINK_BYTES_PER_S, is_complete);
        assert_eq!(summary.failed_count, 0, "phase = {phase:?}: {summary:?}");
        simulation.wait_for_planner(ticket).unwrap_err();
    }
}

fn find_move_phase(simulation: &Simulation, source: ServerId) -> Option<MovePhase> {
    Some(match get_primary_report(simulation, source).replacement?.stage {
        ReplacementStage::Copying(_) => MovePhase::Copying,
        ReplacementStage::CatchingUp => MovePhase::CatchingUp,
        ReplacementStage::Joint => MovePhase::Cutover,
    })
}

#[test]
fn move_to_a_target_with_slow_syncs_fails_no_write() {
    for sync_delay in [150, 250, 400, 800].map(to_millis) {
        for bytes_per_s in [100_000, 500_000] {
            let mut migration = create_migration();
            migration.simulation.set_sync_delay(migration.target, sync_delay);
            // The move may finish or roll back.
            move_under_writes(&mut migration, bytes_per_s, to_millis(1000)).ok();
        }
    }
}

#[test]
fn move_to_a_target_whose_disk_stalls_fails_no_write() {
    for stall_time in (1..=6).map(Duration::from_secs) {
        for bytes_per_s in [100_000, 500_000] {
            let mut migration = create_migration();
            migration.simulation.set_sync_delay(migration.target, to_millis(400));
            let ticket = migration.start();
            let Migration { mut simulation, source, target, .. } = migration;
            let end_time = simulation.get_time() + stall_time;
            let before = write_until(&mut simulation, bytes_per_s, |simulation| {
                simulation.get_time() >= end_time
            });
            simulation.set_disk_condition(target, DiskCondition::Stalled);
            let after = write_until(&mut simulation, bytes_per_s, |simulation| {
                simulation.has_reply(ticket)
            });
            for summary in [before, after] {
                assert!(
                    summary.failed_count == 0 && summary.max_latency < to_millis(1000),
                    "stall_time = {stall_time:?}, bytes_per_s = {bytes_per_s}: {summary:?}"
                );
            }
            simulation.wait_for_planner(ticket).unwrap_err();
            assert_eq!(simulation.find_primary(PARTITION), Some(source));
        }
    }
}

#[test]
fn operator_move_behind_a_slow_link_from_the_primary_only_refuses_writes_and_loses_no_copy() {
    let mut migration = create_migration();
    migration.simulation.throttle_link(migration.source, migration.target, LINK_BYTES_PER_S.into());
    let ticket = migration.start();
    let Migration { mut simulation, source, target, .. } = migration;
    let has_reply = |simulation: &Simulation| simulation.has_reply(ticket);
    let summary = write_until(&mut simulation, 4 * LINK_BYTES_PER_S, has_reply);
    assert_eq!(summary.failed_count, summary.refused_count, "{summary:?}");
    assert!(summary.max_latency < to_millis(500), "{summary:?}");
    let result = simulation.wait_for_planner(ticket).map(drop);
    let expected_primary = if result.is_ok() { target } else { source };
    assert_eq!(simulation.find_primary(PARTITION), Some(expected_primary), "after {result:?}");
    assert!(simulation.is_partition_healthy(PARTITION), "after {result:?}");
    simulation.audit();
}

#[test]
fn move_finishes_at_a_high_write_rate_when_syncs_are_slow() {
    for (max_sync_latency, bytes_per_s) in
        [(to_millis(50), 45_000_000), (to_millis(150), 12_000_000)]
    {
        let mut options = Options { max_sync_latency, ..Options::new(5, 5) };
        options.settings.max_log_bytes = 32 << 20;
        options.log.segment_bytes = 4 << 20;
        options.log.min_checkpoint_interval_bytes = 32 << 20;
        let mut migration = Migration::new(options);
        migration.simulation.load_rows(PARTITION, 1000, ROW_BYTES as usize);
        let result = move_under_writes(&mut migration, bytes_per_s, 8 * max_sync_latency);
        assert_eq!(result, Ok(()), "max_sync_latency = {max_sync_latency:?}");
    }
}

#[test]
fn move_to_a_target_that_cannot_sustain_the_writes_refuses_their_excess_and_finishes() {
    let mut migration = create_migration();
    throttle_target_links(&mut migration);
    let ticket = migration.start();
    let Migration { mut simulation, target, .. } = migration;
    let start_time = simulation.get_time();
    let summary = write_until(&mut simulation, 4 * LINK_BYTES_PER_S, |simulation| {
        simulation.has_reply(ticket)
    });
    simulation.wait_for_planner(ticket).unwrap();
    assert_eq!(simulation.find_primary(PARTITION), Some(target));
    assert_eq!(summary.failed_count, summary.refused_count, "{summary:?}");
    assert!(summary.max_latency < to_millis(500), "{summary:?}");
    let elapsed_s = (simulation.get_time() - start_time).as_secs() as usize;
    let min_commit_rate = (LINK_BYTES_PER_S / ROW_BYTES / 2) as usize;
    assert!(summary.committed_count > elapsed_s * min_commit_rate, "{summary:?} in {elapsed_s} s");
}

#[test]
fn automatic_move_to_a_target_that_cannot_sustain_the_writes_rolls_back_and_delays_none() {
    let mut migration = create_migration();
    throttle_target_links(&mut migration);
    migration.start_automatic_move();
    let Migration { mut simulation, source, target, .. } = migration;
    let get_failure = |simulation: &Simulation| get_primary_report(simulation, source).failure;
    let has_failed = |simulation: &Simulation| get_failure(simulation).is_some();
    let summary = write_until(&mut simulation, 4 * LINK_BYTES_PER_S, has_failed);
    assert!(summary.failed_count == 0 && summary.max_latency < to_millis(20), "{summary:?}");
    let cause = get_failure(&simulation).unwrap();
    assert!(cause.contains("slower than the partition's write rate"), "{cause}");
    assert!(simulation.is_partition_healthy(PARTITION));
    assert_eq!(simulation.find_primary(PARTITION), Some(source));

    // The control: the idle partition moves, and the same writes then cost it a copy, or else the target
    // keeps the primary role and its links delay them.
    simulation.migrate(PARTITION, target);
    let end_time = simulation.get_time() + Duration::from_secs(5);
    let is_complete = |simulation: &Simulation| {
        let has_kept_role = simulation.find_primary(PARTITION) == Some(target);
        simulation.get_time() >= end_time
            && (has_kept_role || !simulation.is_partition_healthy(PARTITION))
    };
    let summary = write_until(&mut simulation, 4 * LINK_BYTES_PER_S, is_complete);
    assert!(summary.max_latency > to_millis(200), "{summary:?}");
}

/// Within a round trip of 40 ms, these writes log more than `caught_up_bytes`.
const HIGH_BYTES_PER_S: u32 = 21_000_000;

/// The only server of its zone, and so a member that no move replaces.
const THIRD_MEMBER: ServerId = ServerId(3);

/// Creates a cluster of three zones, in which the source shares the zone of the target.
fn create_migration_within_zone() -> Migration {
    create_migration_within_zone_with_options(Options::new(5, 5))
}

fn create_migration_within_zone_with_options(mut options: Options) -> Migration {
    options.zone_count = 3;
    options.log.segment_bytes = 4 << 20;
    options.log.min_checkpoint_interval_bytes = 32 << 20;
    let mut migration = Migration::new(options);
    let mut members = migration.simulation.get_members(PARTITION).into_iter();
    migration.source = members.find(|member| member.0 % 3 == migration.target.0 % 3).unwrap();
    migration.simulation.migrate(PARTITION, migration.source);
    migration
}

/// Adds `round_trip` to the paths between `server` and all other servers.
fn add_round_trip(simulation: &mut Simulation, server: ServerId, round_trip: Duration) {
    for peer in simulation.list_servers().into_iter().filter(|&peer| peer != server) {
        simulation.delay_link(server, peer, round_trip / 2);
        simulation.delay_link(peer, server, round_trip / 2);
    }
}

/// Starts the move once the writes have built up every lag, and expects it to end within 3 s.
fn assert_move_ends_under_high_write_rate(mut migration: Migration) {
    write_for(&mut migration.simulation, HIGH_BYTES_PER_S, to_millis(200));
    let start_time = migration.simulation.get_time();
    move_under_writes(&mut migration, HIGH_BYTES_PER_S, to_millis(300)).unwrap();
    let duration = migration.simulation.get_time() - start_time;
    assert!(duration < Duration::from_secs(3), "the move took {duration:?}");
}

#[test]
fn move_finishes_at_a_high_write_rate_beside_a_distant_follower() {
    let mut migration = create_migration_within_zone();
    add_round_trip(&mut migration.simulation, THIRD_MEMBER, to_millis(40));
    assert_move_ends_under_high_write_rate(migration);
}

#[test]
fn move_finishes_at_a_high_write_rate_to_a_distant_target() {
    let mut migration = create_migration_within_zone();
    add_round_trip(&mut migration.simulation, migration.target, to_millis(40));
    assert_move_ends_under_high_write_rate(migration);
}

#[test]
fn distant_follower_rejoins_and_stays_current_at_a_high_write_rate() {
    let Migration { mut simulation, .. } = create_migration_within_zone();
    add_round_trip(&mut simulation, THIRD_MEMBER, to_millis(40));
    simulation.restart_server(THIRD_MEMBER);
    let start_time = simulation.get_time();
    write_until(&mut simulation, HIGH_BYTES_PER_S, |simulation| {
        let elapsed = simulation.get_time() - start_time;
        let is_expected = elapsed < to_millis(2000) || simulation.is_partition_healthy(PARTITION);
        assert!(is_expected, "the partition is degraded after {elapsed:?}");
        elapsed > to_millis(3000)
    });
}

#[test]
fn move_finishes_beside_a_follower_that_is_never_caught_up() {
    let mut migration = create_migration_within_zone();
    // The round trip grows in steps, so that no silence makes the primary suspect the follower.
    for step in 1..=6 {
        add_round_trip(&mut migration.simulation, THIRD_MEMBER, to_millis(50 * step));
        migration.simulation.run_for(to_millis(300));
    }
    write_for(&mut migration.simulation, 2 * LINK_BYTES_PER_S, to_millis(1000));
    move_under_writes(&mut migration, 2 * LINK_BYTES_PER_S, to_millis(500)).unwrap();
}

#[test]
fn move_keeps_its_rate_on_a_saturated_source() {
    let mut options = Options { worker_counts: vec![1; 5], ..Options::new(5, 5) };
    options.log.segment_bytes = 4 << 20;
    options.cpu.commit_cost = to_millis(1);
    let mut migration = Migration::new(options);
    migration.simulation.load_rows(PARTITION, 3000, ROW_BYTES as usize);
    let (ticket, start_time) = (migration.start(), migration.simulation.get_time());
    let simulation = &mut migration.simulation;
    let deposit = create_deposit(simulation, &[PARTITION]);
    while !simulation.has_reply(ticket) {
        simulation.start_transaction(1, &deposit);
        simulation.run_for(to_millis(1) / 2);
    }
    simulation.wait_for_planner(ticket).unwrap();
    let duration = simulation.get_time() - start_time;
    assert!(duration < Duration::from_secs(3), "the move took {duration:?}");
}

#[test]
fn move_finishes_while_the_third_member_copies_an_image() {
    let mut options = Options::new(5, 5);
    options.settings.max_log_bytes = 2 << 20;
    let mut migration = create_migration_within_zone_with_options(options);
    let simulation = &mut migration.simulation;
    simulation.isolate_from_servers(THIRD_MEMBER);
    simulation.run_for(to_millis(300));
    simulation.load_rows(PARTITION, 1500, ROW_BYTES as usize);
    simulation.heal_network();
    for member in simulation.get_members(PARTITION) {
        simulation.throttle_link(member, THIRD_MEMBER, LINK_BYTES_PER_S.into());
    }
    assert_move_ends_without_third_member(migration);
}

#[test]
fn move_finishes_while_the_disk_of_the_third_member_is_stalled() {
    let mut migration = create_migration_within_zone();
    migration.simulation.set_disk_condition(THIRD_MEMBER, DiskCondition::Stalled);
    assert_move_ends_without_third_member(migration);
}

#[test]
fn handover_finishes_beside_a_follower_that_cannot_keep_up() {
    let mut simulation = create_migration().simulation;
    let [primary, target, lagging] = simulation.get_members(PARTITION);
    simulation.throttle_link(primary, lagging, LINK_BYTES_PER_S.into());
    simulation.throttle_link(target, lagging, LINK_BYTES_PER_S.into());
    write_for(&mut simulation, 3 * LINK_BYTES_PER_S, to_millis(1500));
    let start_time = simulation.get_time();
    let request = PlannerRequest::Migrate { partition: PARTITION, target };
    simulation.start_planner_request(0, request);
    write_until(&mut simulation, 3 * LINK_BYTES_PER_S, |simulation| {
        let duration = simulation.get_time() - start_time;
        assert!(duration < Duration::from_secs(3), "the handover has not finished");
        simulation.find_primary(PARTITION) == Some(target)
    });
    simulation.audit();
}

fn assert_move_ends_without_third_member(mut migration: Migration) {
    let bytes_per_s = LINK_BYTES_PER_S / 10;
    write_for(&mut migration.simulation, bytes_per_s, to_millis(1500));
    let start_time = migration.simulation.get_time();
    let result = move_under_writes(&mut migration, bytes_per_s, to_millis(50));
    let duration = migration.simulation.get_time() - start_time;
    assert!(duration < Duration::from_secs(3), "the move took {duration:?}");
    result.unwrap();
    migration.simulation.audit();
}
