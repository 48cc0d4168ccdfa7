//! Nothing commits at or below a timestamp that a primary has reported as resolved, whichever primary follows (R27, R28).
//!
//! These clusters have no sequencer, as during an upgrade. With one, a new primary fetches instead (R78).

use std::time::Duration;

use stampede_client::Target;
use stampede_protocol::client::{RequestBody, ResponseBody};
use stampede_protocol::frame::{decode, encode};
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::log_read::{LogPage, LogRead};
use stampede_protocol::peer::PeerMessage;
use stampede_protocol::replication::ReplicationMessage;
use stampede_protocol::time::CommitTimestamp;
use stampede_protocol::transaction::{TransactionRequest, TransactionResponse};
use stampede_sim::operator::Recovery;
use stampede_sim::{
    Body, DiskCondition, DiskDamage, Message, Node, Options, Simulation, Ticket, Verdict,
};
use stampede_worker::Durability;

use super::HOUR_US;
use crate::support::*;

const SERVERS: [ServerId; 3] = [ServerId(1), ServerId(2), ServerId(3)];
/// The primary of every partition, so no other server sends a batch.
const FAST_SERVER: ServerId = SERVERS[0];
/// Over a third of the lead of a ceiling, and under half of it.
const RENEWAL_INTERVAL: Duration = Duration::from_millis(175);

fn create_options(seed: u64) -> Options {
    disable_sequencer(Options {
        partition_count: 2,
        worker_counts: vec![1; 3],
        ..Options::new(seed, 3)
    })
}

fn create_lopsided_cluster(options: Options) -> Simulation {
    let mut simulation = create_cluster(options);
    for partition in [HOME, PARTICIPANT, PartitionId::SYSTEM] {
        if simulation.find_primary(partition) != Some(FAST_SERVER) {
            simulation.migrate(partition, FAST_SERVER);
        }
    }
    // The first poll logs its lease with a timestamp, which must not be that of a later test.
    close_timestamp(&mut simulation);
    simulation
}

/// Polls the log of [`PARTICIPANT`], which closes a timestamp.
fn start_log_read(simulation: &mut Simulation) -> Ticket {
    let (primary, mut bytes) = (simulation.find_primary(PARTICIPANT).unwrap(), Vec::new());
    let after_index = simulation.get_replica_status(primary, PARTICIPANT).unwrap().last.index;
    encode(&mut bytes, &LogRead { after_index, max_bytes: 1 << 20, ..LogRead::default() });
    let body = RequestBody::Transaction(TransactionRequest::ReadLog(&bytes));
    simulation.start_request(0, |machine, token| {
        machine.call(Target::Primary(PARTICIPANT), &body, None, token)
    })
}

fn close_timestamp(simulation: &mut Simulation) -> CommitTimestamp {
    let ticket = start_log_read(simulation);
    let response = simulation.wait_for_call(ticket).unwrap();
    let ResponseBody::Transaction(TransactionResponse::Committed { results }) = response.decode()
    else {
        panic!("the poll has failed: {:?}", response.decode());
    };
    decode::<LogPage>(results).unwrap().resolved_timestamp.unwrap()
}

/// Closes a timestamp while the clock of [`FAST_SERVER`] is an hour ahead. Returns the timestamp.
fn read_ahead(simulation: &mut Simulation) -> CommitTimestamp {
    read_with_offset(simulation, HOUR_US)
}

fn read_with_offset(simulation: &mut Simulation, offset_us: i64) -> CommitTimestamp {
    simulation.set_wall_clock_offset(FAST_SERVER, offset_us);
    let timestamp = close_timestamp(simulation);
    assert!(timestamp.to_unix_us() > simulation.get_wall_clock_us() + HOUR_US as u64 / 2);
    timestamp
}

/// Writes from a client that has not seen `read_timestamp`.
#[track_caller]
fn assert_write_follows(simulation: &mut Simulation, read_timestamp: CommitTimestamp) {
    let commit = simulation.execute(1, &create_deposit(simulation, &[PARTICIPANT])).unwrap();
    assert!(
        commit.timestamp > read_timestamp,
        "{commit:?} precedes the read at {read_timestamp:?}"
    );
}

fn restart_with_correct_clocks(simulation: &mut Simulation) {
    simulation.set_wall_clock_offset(FAST_SERVER, 0);
    SERVERS.into_iter().for_each(|server| simulation.start_server(server));
    simulation.wait_until_healthy();
}

fn is_append_to(message: &Message, servers: &[ServerId]) -> bool {
    matches!(message.body, Body::Append(_))
        && message.source == Node::Server(FAST_SERVER)
        && servers.iter().any(|&server| message.destination == Node::Server(server))
}

#[test]
fn successor_that_missed_the_round_learns_the_clock_from_a_vote() {
    let mut simulation = create_lopsided_cluster(create_options(1));
    // Only the first read logs an entry.
    read_ahead(&mut simulation);
    simulation.run_for(to_millis(100));
    intercept(&mut simulation, Verdict::Drop, |message| {
        let is_campaign = matches!(
            message.body,
            Body::Peer(PeerMessage::Replication(ReplicationMessage::RequestVote(_)))
        );
        is_append_to(message, &SERVERS[2..])
            || is_campaign && message.source == Node::Server(SERVERS[1])
    });
    simulation.run_for(to_millis(10));
    let timestamp = read_with_offset(&mut simulation, HOUR_US + 250_000);
    simulation.kill_server(FAST_SERVER);
    assert_write_follows(&mut simulation, timestamp);
    assert_eq!(simulation.find_primary(PARTICIPANT), Some(SERVERS[2]));
}

#[test]
fn closed_timestamp_survives_a_power_cut_with_one_old_disk() {
    for (old_server, read_count) in
        [(SERVERS[0], 1), (SERVERS[1], 1), (SERVERS[0], 4), (SERVERS[1], 4)]
    {
        let mut simulation = create_lopsided_cluster(create_options(3));
        simulation.run_for(to_millis(100));
        let old_disk = simulation.snapshot_disk(old_server);
        intercept(&mut simulation, Verdict::Drop, |message| is_append_to(message, &SERVERS[2..]));
        let mut timestamp = read_ahead(&mut simulation);
        // Later reads log no entry.
        for _ in 1..read_count {
            simulation.run_for(RENEWAL_INTERVAL);
            timestamp = read_ahead(&mut simulation);
        }
        SERVERS.into_iter().for_each(|server| simulation.cut_power(server));
        simulation.clear_filter();
        simulation.damage_disk(old_server, DiskDamage::RollBack(old_disk));
        restart_with_correct_clocks(&mut simulation);
        assert_write_follows(&mut simulation, timestamp);
    }
}

#[test]
fn closed_timestamp_survives_although_its_primary_has_not_synced() {
    let mut simulation = create_lopsided_cluster(create_options(7));
    simulation.run_for(to_millis(100));
    let old_disk = simulation.snapshot_disk(SERVERS[1]);
    simulation.set_disk_condition(FAST_SERVER, DiskCondition::Stalled);
    simulation.delay_link(FAST_SERVER, SERVERS[2], to_millis(10));
    let timestamp = read_ahead(&mut simulation);
    SERVERS.into_iter().for_each(|server| simulation.cut_power(server));
    simulation.damage_disk(SERVERS[1], DiskDamage::RollBack(old_disk));
    restart_with_correct_clocks(&mut simulation);
    assert_write_follows(&mut simulation, timestamp);
}

#[test]
fn followers_acknowledge_no_read_above_their_durable_ceiling() {
    let mut simulation = create_lopsided_cluster(create_options(4));
    read_ahead(&mut simulation);
    simulation.run_for(to_millis(25));
    for server in [SERVERS[1], SERVERS[2]] {
        simulation.set_disk_condition(server, DiskCondition::Stalled);
    }
    let answers = [(); 4].map(|()| {
        let ticket = start_log_read(&mut simulation);
        simulation.run_for(RENEWAL_INTERVAL);
        simulation.has_reply(ticket)
    });
    assert_eq!(answers, [true, true, true, false]);
}

#[test]
fn closed_timestamp_survives_in_a_checkpoint() {
    let mut simulation =
        create_lopsided_cluster(create_options(5).with_durability(Durability::Memory));
    let timestamp = read_ahead(&mut simulation);
    SERVERS.into_iter().for_each(|server| simulation.stop_server(server));
    simulation.wait_until("all servers exit", |simulation| {
        SERVERS.into_iter().all(|server| !simulation.is_running(server))
    });
    restart_with_correct_clocks(&mut simulation);
    assert_write_follows(&mut simulation, timestamp);
}

#[test]
fn commit_times_advance_and_recover_after_a_wall_clock_is_corrected() {
    let mut simulation = create_lopsided_cluster(create_options(8));
    simulation.set_wall_clock_offset(FAST_SERVER, 3_000_000);
    simulation.run_for(to_millis(500));
    simulation.set_wall_clock_offset(FAST_SERVER, 0);
    let leads_ms = [(); 4].map(|()| {
        simulation.run_for(to_millis(2000));
        let commit = simulation.execute(1, &create_transfer(&simulation)).unwrap();
        commit.timestamp.to_unix_us().abs_diff(simulation.get_wall_clock_us()) / 1000
    });
    assert_eq!(leads_ms.map(|lead_ms| (lead_ms + 250) / 500), [4, 2, 0, 0], "{leads_ms:?}");
}

#[test]
fn restart_of_one_server_does_not_move_commit_times_ahead() {
    let mut simulation = create_lopsided_cluster(create_options(6));
    simulation.kill_server(FAST_SERVER);
    simulation.start_server(FAST_SERVER);
    simulation.wait_until_healthy();
    let start_us = simulation.get_wall_clock_us();
    let commit = simulation.execute(1, &create_transfer(&simulation)).unwrap();
    assert!((start_us..=simulation.get_wall_clock_us()).contains(&commit.timestamp.to_unix_us()));
}

#[test]
fn restart_of_all_servers_does_not_move_commit_times_ahead() {
    // With two restarted servers, the candidate may be the one without a replayed ceiling.
    for (seed, first_index) in (0..8).zip([0, 1].into_iter().cycle()) {
        let mut simulation = create_lopsided_cluster(create_options(seed));
        let (start_us, servers) = (simulation.get_wall_clock_us(), &SERVERS[first_index..]);
        servers.iter().for_each(|&server| simulation.kill_server(server));
        servers.iter().for_each(|&server| simulation.start_server(server));
        let commit = simulation.execute(1, &create_transfer(&simulation)).unwrap();
        let (commit_us, end_us) = (commit.timestamp.to_unix_us(), simulation.get_wall_clock_us());
        assert!(commit_us <= end_us, "seed={seed}: the commit is {} us ahead", commit_us - end_us);
        // The ceiling is 500 ms ahead. An election that starts before it is ignored, and must time out.
        assert!(end_us - start_us < 520_000, "seed={seed}: it took {} us", end_us - start_us);
    }
}

#[test]
fn forced_election_after_a_quick_restart_awaits_the_ceilings() {
    let mut simulation = create_lopsided_cluster(create_options(9));
    simulation.run_for(to_millis(20));
    SERVERS.into_iter().for_each(|server| simulation.kill_server(server));
    simulation.damage_disk(SERVERS[2], DiskDamage::Erase);
    SERVERS.into_iter().for_each(|server| simulation.start_server(server));
    simulation.run_for(to_millis(100));
    let recovery = Recovery::plan(&simulation, HOME, &SERVERS).unwrap();
    let deadline = simulation.get_time() + to_millis(3000);
    while !recovery.is_complete(&simulation) {
        assert!(simulation.get_time() < deadline, "the recovery has not completed");
        recovery.start_request(&mut simulation);
        simulation.run_for(to_millis(20));
        simulation.assert_commit_clock_lead(Duration::ZERO);
    }
}
