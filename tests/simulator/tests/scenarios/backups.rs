//! The servers' side of `backup`, `restore` and `recover`, with faults between their steps.

use stampede_backup::recovery::Remedy;
use stampede_client::machine::Reply;
use stampede_protocol::error::ErrorCode;
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::{Row, Transaction};
use stampede_sim::operator::{Backup, CaptureDriver, RestoreStream, recover_partition};
use stampede_sim::{DiskDamage, Options, Simulation, Ticket};

mod additions;
mod continuous;
mod cuts;
mod feeds;
mod forced_elections;
mod log_leases;
mod omitted_rows;
mod restores;
mod rollbacks;
mod standby;
mod table_scans;
mod undated_changes;

use crate::support::*;

/// Starts `count` deposits, 200 us apart, each on two neighbors among the four partitions.
fn start_deposits(simulation: &mut Simulation, count: u16) -> Vec<Ticket> {
    let start_deposit = |number| {
        let partitions = [number, number + 1].map(|index| PartitionId(index % 4));
        let ticket = simulation.start_transaction(1, &create_deposit(simulation, &partitions));
        simulation.run_for(to_millis(1) / 5);
        ticket
    };
    (0..count).map(start_deposit).collect()
}

/// Returns how many of `tickets` have been acknowledged by now.
fn count_commits(simulation: &mut Simulation, tickets: Vec<Ticket>) -> i64 {
    let is_committed = |&ticket: &Ticket| {
        simulation.has_reply(ticket) && simulation.wait_for_transaction(ticket).is_ok()
    };
    tickets.into_iter().filter(is_committed).count() as i64
}

/// Asserts that the cluster holds whole deposits only, and returns their number.
#[track_caller]
fn count_whole_deposits(simulation: &mut Simulation) -> i64 {
    let balances = [0, 1, 2, 3].map(|index| {
        let row = simulation.read_row((TABLE, &simulation.find_key(PartitionId(index))));
        row.map_or(0, |row| row.get_integer(FIELD).unwrap())
    });
    assert_eq!(balances[0] + balances[2], balances[1] + balances[3], "{balances:?}");
    balances[0] + balances[2]
}

fn create_source_cluster(seed: u64) -> Simulation {
    let mut options = Options::new(seed, 4);
    options.network.jitter = to_millis(2);
    create_cluster(options)
}

fn capture_backup(seed: u64) -> (Backup, i64) {
    capture_backup_of(&mut create_source_cluster(seed), seed)
}

/// Takes a backup under load. The primary of `HOME` dies close to the cut. Also returns
/// the number of deposits that were acknowledged before the backup began.
fn capture_backup_of(simulation: &mut Simulation, seed: u64) -> (Backup, i64) {
    let mut tickets = start_deposits(simulation, 100);
    // The first deposits create their rows, so they conflict, and none may have finished yet.
    while !tickets.iter().any(|&ticket| simulation.has_reply(ticket)) {
        tickets.extend(start_deposits(simulation, 4));
    }
    let earlier_count = count_commits(simulation, tickets);

    let (mut capture, victim) = (CaptureDriver::start(simulation), simulation.get_members(HOME)[0]);
    let mut tickets = Vec::new();
    while !capture.has_all_positions() {
        start_deposits(simulation, 4);
        capture.exchange_messages(simulation);
    }
    for step in 0..4 {
        capture.exchange_messages(simulation);
        tickets.extend(start_deposits(simulation, 12));
        if step == seed % 4 {
            simulation.kill_server(victim);
        }
    }
    let timestamp = simulation.wait_for_transaction(tickets[seed as usize]).unwrap().timestamp;
    capture.wait_for_cut(simulation, timestamp);
    (capture.load_backup(timestamp), earlier_count)
}

/// Returns whether the request of a restore succeeds. If not, its stream has been cancelled.
#[track_caller]
fn is_accepted(simulation: &mut Simulation, ticket: Ticket) -> bool {
    let Reply::Call(Err(error)) = simulation.wait_for_reply(ticket) else { return true };
    assert_eq!(error.code, ErrorCode::Cancelled, "{error}");
    false
}

/// Sends an image, and calls `after_end` once its last request is under way. Returns whether the
/// partition is restored.
fn send_image(
    simulation: &mut Simulation,
    stream: RestoreStream,
    after_end: impl FnOnce(&mut Simulation),
) -> bool {
    let ticket = stream.send_records(simulation);
    is_accepted(simulation, ticket) && {
        let ticket = stream.send_end(simulation);
        after_end(simulation);
        is_accepted(simulation, ticket)
    }
}

#[test]
fn backup_and_restore_keep_whole_transactions_across_failovers_and_a_power_cut() {
    let (mut intent_count, mut cancelled_count) = (0, 0);
    for seed in 0..24 {
        let (backup, earlier_count) = capture_backup(seed);
        intent_count += backup.intent_count;
        let mut simulation = create_cluster(Options::new(100 + seed, 3));
        for image in &backup.images {
            let partition = image.partition;
            simulation.wait_until_healthy();
            let primary = simulation.get_members(partition)[0];
            // The delays span the steps from the receipt of the end to its acknowledgement.
            let cut_power = |simulation: &mut Simulation| {
                simulation.run_for(to_millis(seed * 4 + u64::from(partition.0)) / 20);
                simulation.cut_power(primary);
                simulation.start_server(primary);
            };
            if !send_image(&mut simulation, RestoreStream { image, stream_id: 1 }, cut_power) {
                cancelled_count += 1;
                assert!(send_image(&mut simulation, RestoreStream { image, stream_id: 2 }, |_| ()));
            }
        }
        simulation.list_servers().into_iter().for_each(|server| simulation.cut_power(server));
        simulation.repair_all_faults();
        simulation.wait_until_healthy();
        assert!(count_whole_deposits(&mut simulation) >= earlier_count, "seed {seed}");
        assert!(earlier_count > 0);
        simulation.audit();
    }
    assert!(intent_count > 0 && (1..24 * 4).contains(&cancelled_count), "{cancelled_count}");
}

#[test]
fn backup_of_an_idle_partition_has_the_remaining_lifetimes() {
    const TTL_MS: u64 = 600_000;
    let mut simulation = create_cluster(Options::new(1, 3));
    let mut transaction = Transaction::new();
    transaction.put((TABLE, &simulation.find_key(HOME)), &Row::new()).set_ttl_ms(TTL_MS);
    simulation.execute(0, &transaction).unwrap();
    simulation.run_for(to_millis(5000));
    let backup = CaptureDriver::start(&mut simulation).finish_backup(&mut simulation);
    let ttl_ms = backup.images[0].snapshot.iterate_rows().next().unwrap().unwrap().ttl_ms.unwrap();
    assert!((TTL_MS - 5050..=TTL_MS - 5000).contains(&ttl_ms), "ttl_ms is {ttl_ms}");
}

/// Recovers every partition from `servers`, as `recover` does, and asserts that each needs `remedy`.
fn force_recovery(simulation: &mut Simulation, servers: &[ServerId], remedy: Remedy) {
    simulation.run_for(to_millis(1000));
    for partition in simulation.list_partitions().into_iter().chain([PartitionId::SYSTEM]) {
        recover_partition(simulation, partition, servers, remedy);
    }
}

#[test]
fn recovery_from_two_disks_loses_no_commit_and_settles_those_in_flight() {
    for seed in 0..12 {
        let mut simulation = create_cluster(Options::new(seed, 3));
        let tickets = start_deposits(&mut simulation, 50 + seed as u16);
        let mut servers = simulation.list_servers();
        servers.iter().for_each(|&server| simulation.cut_power(server));
        let acknowledged_count = count_commits(&mut simulation, tickets);
        simulation.restart_client(1, 0);
        let absent = servers.remove(seed as usize % 3);
        servers.iter().for_each(|&server| simulation.start_server(server));
        force_recovery(&mut simulation, &servers, Remedy::TrustDisks);
        let recovered_count = count_whole_deposits(&mut simulation);
        assert!((1..=recovered_count).contains(&acknowledged_count), "seed {seed}");

        // The third copy may hold entries that the others lack.
        simulation.start_server(absent);
        simulation.wait_until_healthy();
        simulation.kill_server(servers[0]);
        assert_eq!(count_whole_deposits(&mut simulation), recovered_count, "seed {seed}");
        simulation.audit();
    }
}

#[test]
fn recovery_from_a_stale_copy_fences_the_newer_one() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let [stale, emptied, newest] = simulation.get_members(HOME);
    let commit_deposits = |simulation: &mut Simulation, count| {
        for ticket in start_deposits(simulation, count) {
            simulation.wait_for_transaction(ticket).unwrap();
        }
        simulation.run_for(to_millis(1000));
        count_whole_deposits(simulation)
    };
    assert_eq!(commit_deposits(&mut simulation, 8), 8);
    simulation.cut_power(stale);
    assert_eq!(commit_deposits(&mut simulation, 40), 48);
    [emptied, newest].into_iter().for_each(|server| simulation.cut_power(server));
    simulation.damage_disk(emptied, DiskDamage::Erase);
    [stale, emptied].into_iter().for_each(|server| simulation.start_server(server));
    force_recovery(&mut simulation, &[stale, emptied], Remedy::AcceptDataLoss);
    // The old client would resend, and a resend right after a recovery is answered with `expired`.
    simulation.restart_client(1, 0);
    assert_eq!(commit_deposits(&mut simulation, 4), 12);

    simulation.start_server(newest);
    simulation.wait_until_healthy();
    simulation.kill_server(stale);
    assert_eq!(count_whole_deposits(&mut simulation), 12);
    simulation.audit();
}
