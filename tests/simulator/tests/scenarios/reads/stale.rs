//! Followers serve stale reads (R40).

use stampede_protocol::commit::CommitBody;
use stampede_protocol::error::ErrorCode;
use stampede_protocol::id::PartitionId;
use stampede_protocol::peer::PeerMessage;
use stampede_protocol::{Consistency, Row, Transaction};
use stampede_sim::{Body, DiskDamage, Node, Simulation, Verdict};

use super::real_time::{create_options, create_split_cluster};
use super::{create_read, decode_balances, start_read};
use crate::support::*;

fn read_stale_balances(simulation: &mut Simulation, partitions: &[PartitionId]) -> Vec<i64> {
    let read = create_read(simulation, partitions);
    let ticket = start_read(simulation, 3, &read, Consistency::Stale);
    decode_balances(&read, &simulation.wait_for_transaction(ticket).unwrap())
}

/// Returns a cluster whose client 3 is connected to every copy of [`PARTICIPANT`].
fn create_connected_cluster(seed: u64) -> Simulation {
    let mut simulation = create_split_cluster(create_options(seed));
    for _ in 0..3 {
        read_stale_balances(&mut simulation, &[PARTICIPANT]);
        simulation.run_for(to_millis(10));
    }
    simulation
}

#[test]
fn followers_share_stale_reads_and_lag_by_less_than_30_ms() {
    let mut simulation = create_connected_cluster(1);
    for (balance, follower_index) in [(1, 1), (2, 2)] {
        simulation.execute(1, &create_deposit(&simulation, &[PARTICIPANT])).unwrap();
        simulation.run_for(to_millis(30));
        let follower = Node::Server(simulation.get_members(PARTICIPANT)[follower_index]);
        let response_count = intercept(&mut simulation, Verdict::Deliver, move |message| {
            message.source == follower && is_transaction_response(message)
        });
        (0..20).for_each(|_| {
            assert_eq!(read_stale_balances(&mut simulation, &[PARTICIPANT]), [balance])
        });
        assert!((9..=10).contains(&response_count.get()), "{response_count:?}");
    }
}

#[test]
fn any_last_copy_serves_stale_reads() {
    for (survivor_index, is_paused) in (0..3).flat_map(|index| [(index, false), (index, true)]) {
        let mut simulation = create_connected_cluster(2);
        simulation.execute(1, &create_deposit(&simulation, &[PARTICIPANT])).unwrap();
        simulation.run_for(to_millis(1000));
        let members = simulation.get_members(PARTICIPANT);
        for server in members.into_iter().filter(|&server| server != members[survivor_index]) {
            if is_paused { simulation.pause_server(server) } else { simulation.kill_server(server) }
        }
        for delay_ms in [0, 0, 0, 100, 10_000] {
            simulation.run_for(to_millis(delay_ms));
            let start = simulation.get_time();
            assert_eq!(read_stale_balances(&mut simulation, &[PARTICIPANT]), [1]);
            let latency = simulation.get_time() - start;
            let limit = to_millis(if delay_ms == 0 { 1000 } else { 50 });
            assert!(latency < limit, "copy {survivor_index}, is_paused={is_paused}: {latency:?}");
        }
    }
}

#[test]
fn copy_from_an_old_disk_serves_no_stale_read_until_it_has_caught_up() {
    let mut simulation = create_connected_cluster(2);
    let members = simulation.get_members(PARTICIPANT);
    simulation.run_for(to_millis(1000));
    let old_disk = simulation.snapshot_disk(members[1]);
    simulation.execute(1, &create_deposit(&simulation, &[PARTICIPANT])).unwrap();
    simulation.run_for(to_millis(1000));
    simulation.kill_server(members[1]);
    simulation.damage_disk(members[1], DiskDamage::RollBack(old_disk));
    [0, 2].into_iter().for_each(|index| simulation.pause_server(members[index]));
    simulation.start_server(members[1]);
    simulation.run_for(to_millis(1000));
    let read = create_read(&simulation, &[PARTICIPANT]);
    let ticket = start_read(&mut simulation, 3, &read, Consistency::Stale);
    let result = simulation.wait_for_transaction(ticket);
    assert!(result.is_err(), "read {:?}", decode_balances(&read, &result.unwrap()));

    [0, 2].into_iter().for_each(|index| simulation.resume_server(members[index]));
    simulation
        .wait_until("the copy rejoins", |simulation| simulation.is_partition_healthy(PARTICIPANT));
    simulation.run_for(to_millis(1000));
    [0, 2].into_iter().for_each(|index| simulation.kill_server(members[index]));
    assert_eq!(read_stale_balances(&mut simulation, &[PARTICIPANT]), [1]);
}

#[test]
fn follower_omits_the_additions_that_have_passed_a_pending_one() {
    let mut simulation = create_connected_cluster(3);
    let key = simulation.find_key(PARTICIPANT);
    let mut second = Transaction::new();
    second.update((TABLE, &key)).add(FIELD, 100);
    let primary = Node::Server(simulation.find_primary(PARTICIPANT).unwrap());
    // In the first round, the followers start to watch the row.
    for round in 0..2 {
        intercept(&mut simulation, Verdict::Drop, move |message| {
            matches!(get_commit_body(message), Some(CommitBody::Commit(_)))
                || round == 1
                    && (message.source, message.destination) == (Node::Client(3), primary)
                    && is_execute_request(message)
        });
        simulation.execute(1, &create_deposit(&simulation, &[HOME, HOME, PARTICIPANT])).unwrap();
        simulation.execute(2, &second).unwrap();
        simulation.execute(2, &second).unwrap();
        let read = create_read(&simulation, &[PARTICIPANT]);
        let tickets = [(); 2].map(|()| start_read(&mut simulation, 3, &read, Consistency::Stale));
        simulation.run_for(to_millis(5));
        simulation.clear_filter();
        for ticket in tickets {
            let commit = simulation.wait_for_transaction(ticket).unwrap();
            assert_eq!(decode_balances(&read, &commit), [201 * round], "round {round}");
        }
        simulation.run_for(to_millis(1000));
    }
    assert_eq!(read_stale_balances(&mut simulation, &[HOME, PARTICIPANT]), [4, 402]);
}

/// Leaves an addition of 1 to the account of [`PARTICIPANT`] pending. Returns an addition of 100 to that account.
fn stall_addition(simulation: &mut Simulation) -> Transaction {
    intercept(simulation, Verdict::Drop, |message| {
        matches!(get_commit_body(message), Some(CommitBody::Commit(_)))
    });
    simulation.execute(1, &create_deposit(simulation, &[HOME, HOME, PARTICIPANT])).unwrap();
    let mut addition = Transaction::new();
    addition.update((TABLE, &simulation.find_key(PARTICIPANT))).add(FIELD, 100);
    addition
}

#[test]
fn primary_answers_a_stale_read_of_a_busy_row_without_waiting() {
    let mut simulation = create_connected_cluster(5);
    let addition = stall_addition(&mut simulation);
    simulation.execute(2, &addition).unwrap();
    simulation.run_for(to_millis(30));
    // Neither follower has watched the row, so each redirects its first read.
    for _ in 0..2 {
        let start = simulation.get_time();
        assert_eq!(read_stale_balances(&mut simulation, &[PARTICIPANT]), [0]);
        assert!(simulation.get_time() - start < to_millis(5), "the read has waited");
    }
}

#[test]
fn followers_serve_a_busy_row_while_any_number_of_additions_pass_a_pending_one() {
    let mut simulation = create_connected_cluster(6);
    // A first pending addition makes both followers watch the row.
    let addition = stall_addition(&mut simulation);
    for _ in 0..4 {
        simulation.execute(2, &addition).unwrap();
        simulation.run_for(to_millis(5));
        read_stale_balances(&mut simulation, &[PARTICIPANT]);
    }
    simulation.clear_filter();
    simulation.run_for(to_millis(500));
    stall_addition(&mut simulation);
    let primary = Node::Server(simulation.find_primary(PARTICIPANT).unwrap());
    // The intent stays pending, and only followers can answer.
    intercept(&mut simulation, Verdict::Drop, move |message| {
        matches!(get_commit_body(message), Some(CommitBody::Commit(_)))
            || (message.source, message.destination) == (Node::Client(3), primary)
                && is_execute_request(message)
    });
    for _ in 0..100 {
        let tickets = [(); 200].map(|()| simulation.start_transaction(2, &addition));
        tickets
            .into_iter()
            .for_each(|ticket| drop(simulation.wait_for_transaction(ticket).unwrap()));
        simulation.run_for(to_millis(5));
        assert_eq!(read_stale_balances(&mut simulation, &[PARTICIPANT]), [401]);
    }
}

#[test]
fn stale_read_of_two_partitions_passes_a_pending_write_and_is_recent_after_an_idle_time() {
    let mut simulation = create_connected_cluster(7);
    let deposit = create_deposit(&simulation, &[PARTICIPANT]);
    let mut read = create_read(&simulation, &[HOME, PARTICIPANT]);
    read.get((TABLE, &simulation.find_key(HOME), &[0; 100]));
    let read_balances = |simulation: &mut Simulation| {
        let (start, ticket) =
            (simulation.get_time(), start_read(simulation, 3, &read, Consistency::Stale));
        let balances = decode_balances(&read, &simulation.wait_for_transaction(ticket).unwrap());
        assert!(simulation.get_time() - start < to_millis(5), "the read has waited");
        [balances[0], balances[1]]
    };
    // The home has not fetched since the deposit.
    simulation.execute(1, &deposit).unwrap();
    simulation.run_for(to_millis(150));
    assert_eq!(read_balances(&mut simulation), [0, 1]);
    stall_addition(&mut simulation);
    simulation.run_for(to_millis(150));
    assert_eq!(read_balances(&mut simulation), [0, 1]);
}

#[test]
fn follower_returns_neither_uncommitted_nor_overdue_rows() {
    let mut simulation = create_connected_cluster(4);
    let (key, mut put) = (simulation.find_key(PARTICIPANT), Transaction::new());
    put.put((TABLE, &key), &Row::new().with(FIELD, 7)).set_ttl(to_millis(900));
    let primary = Node::Server(simulation.find_primary(PARTICIPANT).unwrap());
    intercept(&mut simulation, Verdict::Drop, move |message| {
        message.destination == primary
            && matches!(message.source, Node::Server(_))
            && !matches!(message.body, Body::Peer(PeerMessage::Sequencer(_)))
    });
    let ticket = simulation.start_transaction(1, &put);
    simulation.run_for(to_millis(5));
    assert_eq!(read_stale_balances(&mut simulation, &[PARTICIPANT]), [0]);
    simulation.clear_filter();
    simulation.run_for(to_millis(800));
    simulation.wait_for_transaction(ticket).unwrap();
    assert_eq!(read_stale_balances(&mut simulation, &[PARTICIPANT]), [7]);
    simulation.run_for(to_millis(100));
    assert_eq!(read_stale_balances(&mut simulation, &[PARTICIPANT]), [0]);
    put.set_consistency(Consistency::Stale);
    assert_eq!(simulation.execute(1, &put).unwrap_err().error.code, ErrorCode::InvalidRequest);
}
