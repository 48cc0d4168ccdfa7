//! A strict read respects real time although timestamps do not (R30).
//!
//! [`HOME`] lives on three servers whose clocks are ahead, and [`PARTICIPANT`] on three others. While the first
//! group's messages are late, a later write to the second gets a lower timestamp.

use std::time::Duration;

use stampede_protocol::commit::{CommitBody, ReadMessage, ReadStep};
use stampede_protocol::id::ServerId;
use stampede_protocol::mutation::Space;
use stampede_protocol::peer::PeerMessage;
use stampede_protocol::{Consistency, Transaction};
use stampede_sim::{Body, Message, Node, Options, Simulation, Ticket, Verdict};

use super::{create_read, decode_balances, start_read};
use crate::support::*;

const FAST_SERVERS: [ServerId; 3] = [ServerId(1), ServerId(2), ServerId(3)];
const SLOW_SERVERS: [ServerId; 3] = [ServerId(4), ServerId(5), ServerId(6)];

pub(super) fn create_options(seed: u64) -> Options {
    let mut options = Options { partition_count: 2, client_count: 4, ..Options::new(seed, 6) };
    (options.network.latency, options.network.jitter) = (Duration::from_micros(20), Duration::ZERO);
    options.max_sync_latency = Duration::from_micros(50);
    options
}

pub(super) fn create_split_cluster(options: Options) -> Simulation {
    let mut simulation = create_cluster(options);
    simulation.move_copies(HOME, &FAST_SERVERS);
    simulation.move_copies(PARTICIPANT, &SLOW_SERVERS);
    let mut load = Transaction::new();
    for partition in [HOME, PARTICIPANT] {
        load.update((TABLE, &simulation.find_key(partition))).set(FIELD, 0);
    }
    for client_index in (0..8).map(|index| index % 4) {
        simulation.run_for(to_millis(100));
        simulation.execute(client_index, &load).unwrap();
    }
    simulation.run_for(to_millis(100));
    simulation
}

/// Has every server run cuts, as after a read of a busy row.
fn start_cuts(simulation: &mut Simulation) {
    for server in simulation.list_servers() {
        let turn = &simulation.iterate_workers(server).next().unwrap().get_environment().turn;
        turn.cuts.update(|barrier| {
            [0, 100].map(|delay_ms| barrier.record_demand(turn.now + to_millis(delay_ms)))
        });
    }
    simulation.run_for(to_millis(80));
}

pub(super) fn is_to_slow_group(message: &Message) -> bool {
    FAST_SERVERS.map(Node::Server).contains(&message.source)
        && SLOW_SERVERS.map(Node::Server).contains(&message.destination)
}

pub(super) fn set_fast_clocks(simulation: &mut Simulation) {
    FAST_SERVERS.into_iter().for_each(|server| simulation.set_wall_clock_offset(server, 1_000_000));
}

/// Commits a deposit to both rows, whose home's clock jumps ahead once the participant has its intent.
fn commit_far_above_the_vote(simulation: &mut Simulation) {
    let deposit = create_deposit(simulation, &[HOME, HOME, PARTICIPANT]);
    let ticket = simulation.start_transaction(1, &deposit);
    assert!(simulation.run_until(to_millis(10), |simulation| {
        simulation.count_records(PARTICIPANT, Space::Intents) > 0
    }));
    set_fast_clocks(simulation);
    simulation.wait_for_transaction(ticket).unwrap();
}

fn wait_for_balances(simulation: &mut Simulation, read: &Transaction, ticket: Ticket) -> Vec<i64> {
    let balances = decode_balances(read, &simulation.wait_for_transaction(ticket).unwrap());
    assert_eq!(simulation.count_marks("read resorted to locks"), 0);
    balances
}

/// Reads both rows while one write to each follows the other. Returns the balances of each seed.
fn read_across_inverted_writes(is_forwarding: bool) -> Vec<Vec<i64>> {
    Vec::from_iter((0..8).map(|seed| {
        let mut options = create_options(seed);
        if is_forwarding {
            options.settings.min_forwarding_round_trip = Duration::ZERO;
        }
        let mut simulation = create_split_cluster(options);
        // A client accepts forwarded responses only after some requests.
        for _ in 0..20 {
            simulation.execute(1, &create_read(&simulation, &[HOME])).unwrap();
        }
        start_cuts(&mut simulation);
        // The seeds cover the phases of one period.
        simulation.run_for(Duration::from_micros(500 * seed));
        intercept(&mut simulation, Verdict::Hold, is_to_slow_group);
        let read = create_read(&simulation, &[HOME, PARTICIPANT]);
        let ticket = start_read(&mut simulation, 0, &read, Consistency::Strict);
        simulation.run_for(Duration::from_micros(200));
        set_fast_clocks(&mut simulation);
        simulation.execute(1, &create_deposit(&simulation, &[HOME])).unwrap();
        simulation.execute(2, &create_deposit(&simulation, &[PARTICIPANT])).unwrap();
        simulation.clear_filter();
        simulation.release_held_messages();
        wait_for_balances(&mut simulation, &read, ticket)
    }))
}

#[test]
fn read_that_includes_a_write_includes_those_acknowledged_before_it_began() {
    let balances = read_across_inverted_writes(false);
    assert!(!balances.contains(&vec![0, 1]), "{balances:?}");
}

#[test]
fn follower_forwards_no_response_above_an_open_cut() {
    let balances = read_across_inverted_writes(true);
    assert!(!balances.contains(&vec![0, 1]), "{balances:?}");
}

#[test]
fn read_includes_an_acknowledged_commit_of_a_server_that_missed_the_cut() {
    let mut simulation = create_split_cluster(create_options(10));
    start_cuts(&mut simulation);
    simulation.set_filter(|message| match get_commit_body(message) {
        _ if !is_to_slow_group(message) => Verdict::Deliver,
        Some(CommitBody::Commit(_)) => Verdict::Hold,
        _ if matches!(message.body, Body::Append(_) | Body::Peer(PeerMessage::Cut(_))) => {
            Verdict::Drop
        }
        _ => Verdict::Deliver,
    });
    simulation.run_for(to_millis(30));
    commit_far_above_the_vote(&mut simulation);
    let read = create_read(&simulation, &[PARTICIPANT]);
    let ticket = start_read(&mut simulation, 0, &read, Consistency::Strict);
    simulation.run_for(to_millis(15));
    assert!(simulation.count_held_messages() > 0 && !simulation.has_reply(ticket));
    simulation.release_held_messages();
    assert_eq!(wait_for_balances(&mut simulation, &read, ticket), [1]);
    assert!(simulation.count_marks("read repeated") > 0);
}

#[test]
fn read_only_intent_stays_until_the_open_cut_is_sealed() {
    let mut simulation = create_split_cluster(create_options(13));
    start_cuts(&mut simulation);
    let vote_count = intercept(&mut simulation, Verdict::Hold, |message| {
        matches!(get_commit_body(message), Some(CommitBody::Prepared { .. }))
    });
    let mut transaction = create_deposit(&simulation, &[HOME]);
    transaction.append(&create_read(&simulation, &[PARTICIPANT]));
    let ticket = simulation.start_transaction(1, &transaction);
    wait_for_count(&mut simulation, &vote_count, 1);
    intercept(&mut simulation, Verdict::Drop, |message| {
        matches!(message.body, Body::Peer(PeerMessage::Cut(_)))
    });
    set_fast_clocks(&mut simulation);
    simulation.release_held_messages();
    simulation.run_for(Duration::from_micros(500));
    assert_eq!(simulation.count_records(PARTICIPANT, Space::Intents), 1);
    simulation.wait_for_transaction(ticket).unwrap();
    simulation.run_for(Duration::from_micros(500));
    assert_eq!(simulation.count_records(PARTICIPANT, Space::Intents), 0);
}

#[test]
fn quiet_read_starts_over_after_a_write_between_its_passes() {
    let mut simulation = create_split_cluster(create_options(11));
    let count = intercept(&mut simulation, Verdict::Hold, |message| {
        matches!(
            get_commit_body(message),
            Some(CommitBody::Read(ReadMessage::Request { step: ReadStep::ReadUnchanged(..), .. }))
        )
    });
    let read = create_read(&simulation, &[HOME, PARTICIPANT]);
    let ticket = start_read(&mut simulation, 0, &read, Consistency::Strict);
    wait_for_count(&mut simulation, &count, 1);
    simulation.run_for(to_millis(1));
    simulation.execute(1, &create_transfer(&simulation)).unwrap();
    simulation.run_for(to_millis(1));
    simulation.release_held_messages();
    assert_eq!(wait_for_balances(&mut simulation, &read, ticket), [1, 1]);
}

#[test]
fn snapshot_includes_an_acknowledged_commit_whose_message_is_late() {
    let mut simulation = create_split_cluster(create_options(12));
    intercept(&mut simulation, Verdict::Hold, |message| {
        is_to_slow_group(message)
            && !matches!(get_commit_body(message), Some(CommitBody::Prepare(_)))
    });
    commit_far_above_the_vote(&mut simulation);
    let read = create_read(&simulation, &[PARTICIPANT]);
    let ticket = start_read(&mut simulation, 0, &read, Consistency::Snapshot);
    simulation.run_for(to_millis(5));
    simulation.clear_filter();
    simulation.release_held_messages();
    assert_eq!(wait_for_balances(&mut simulation, &read, ticket), [1]);
}
