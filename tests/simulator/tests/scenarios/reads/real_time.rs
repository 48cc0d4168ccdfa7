//! A strict read respects real time with any clocks (R77).
//!
//! [`HOME`] lives on three servers whose clocks are ahead, and [`PARTICIPANT`] on three others.

use std::time::Duration;

use stampede_protocol::commit::{
    AttemptId, ClockFloor, CommitBody, CommitMessage, ReadMessage, read_commit_message,
};
use stampede_protocol::frame::FrameBody;
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::mutation::Space;
use stampede_protocol::peer::{PeerMessage, Relay};
use stampede_protocol::time::CommitTimestamp;
use stampede_protocol::{Consistency, Transaction};
use stampede_sim::{Body, Message, Node, Options, Simulation, Ticket, Verdict};

use super::{create_read, decode_balances, is_read_request, start_read};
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

/// Leaves out the messages of the sequencer, whose members are in both groups.
pub(super) fn is_to_slow_group(message: &Message) -> bool {
    !matches!(message.body, Body::Peer(PeerMessage::Sequencer(_)))
        && FAST_SERVERS.map(Node::Server).contains(&message.source)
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
    Vec::from_iter((0..4).map(|seed| {
        let mut options = create_options(seed);
        if is_forwarding {
            options.settings.min_forwarding_round_trip = Duration::ZERO;
        }
        let mut simulation = create_split_cluster(options);
        // A client accepts forwarded responses only after some requests.
        for _ in 0..20 {
            simulation.execute(1, &create_read(&simulation, &[HOME])).unwrap();
        }
        let held_count = intercept(&mut simulation, Verdict::Hold, |message| {
            message.partition == PARTICIPANT && is_read_request(message)
        });
        let read = create_read(&simulation, &[HOME, PARTICIPANT]);
        let ticket = start_read(&mut simulation, 0, &read, Consistency::Strict);
        wait_for_count(&mut simulation, &held_count, 1);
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
fn read_keeps_the_order_of_writes_whose_responses_followers_forward() {
    let balances = read_across_inverted_writes(true);
    assert!(!balances.contains(&vec![0, 1]), "{balances:?}");
}

#[test]
fn read_includes_an_acknowledged_commit_whose_message_is_late() {
    for (consistency, partitions, has_sequencer) in [
        (Consistency::Strict, &[PARTICIPANT][..], true),
        (Consistency::Strict, &[PARTICIPANT, HOME], true),
        (Consistency::Snapshot, &[PARTICIPANT], true),
        (Consistency::Strict, &[PARTICIPANT], false),
        (Consistency::Snapshot, &[PARTICIPANT, HOME], false),
    ] {
        let options = create_options(12);
        let mut simulation =
            create_split_cluster(if has_sequencer { options } else { disable_sequencer(options) });
        intercept(&mut simulation, Verdict::Hold, |message| {
            matches!(get_commit_body(message), Some(CommitBody::Commit(_)))
        });
        commit_far_above_the_vote(&mut simulation);
        let read = create_read(&simulation, partitions);
        let ticket = start_read(&mut simulation, 0, &read, consistency);
        simulation.run_for(to_millis(15));
        assert!(simulation.count_held_messages() > 0 && !simulation.has_reply(ticket));
        simulation.clear_filter();
        simulation.release_held_messages();
        assert_eq!(wait_for_balances(&mut simulation, &read, ticket)[0], 1, "{consistency:?}");
    }
}

#[test]
fn read_joins_no_equal_read_from_before_an_acknowledged_write() {
    let mut simulation = create_split_cluster(create_options(14));
    let held_count = intercept(&mut simulation, Verdict::Hold, is_read_request);
    let read = create_read(&simulation, &[HOME, PARTICIPANT]);
    let first_ticket = start_read(&mut simulation, 0, &read, Consistency::Strict);
    wait_for_count(&mut simulation, &held_count, 1);
    simulation.execute(1, &create_deposit(&simulation, &[PARTICIPANT])).unwrap();
    let second_ticket = start_read(&mut simulation, 0, &read, Consistency::Strict);
    simulation.run_for(to_millis(5));
    assert!(!simulation.has_reply(first_ticket));
    simulation.clear_filter();
    simulation.release_held_messages();
    assert_eq!(wait_for_balances(&mut simulation, &read, second_ticket), [0, 1]);
}

#[test]
fn partition_answers_its_share_of_a_read_only_after_a_round() {
    let mut simulation = create_split_cluster(create_options(13));
    let primary = Node::Server(simulation.find_primary(PARTICIPANT).unwrap());
    intercept(&mut simulation, Verdict::Hold, move |message| {
        message.source == primary && matches!(message.body, Body::Append(_))
    });
    let mut read = create_read(&simulation, &[PARTICIPANT, HOME]);
    read.get((TABLE, &simulation.find_key(HOME), &[0; 100]));
    let ticket = start_read(&mut simulation, 0, &read, Consistency::Strict);
    simulation.run_for(to_millis(20));
    assert!(!simulation.has_reply(ticket), "a primary that may be deposed has answered");
    simulation.clear_filter();
    simulation.release_held_messages();
    assert_eq!(wait_for_balances(&mut simulation, &read, ticket), [0, 0, 0]);
}

/// Release 0.3.0 then reads with locks, and reports its commit.
#[test]
fn server_answers_the_read_and_the_clock_request_of_release_0_3_0() {
    let mut simulation = create_split_cluster(disable_sequencer(create_options(14)));
    let [home, participant] = [HOME, PARTICIPANT].map(|id| simulation.find_primary(id).unwrap());
    let answer_count = intercept(&mut simulation, Verdict::Drop, |message| {
        matches!(get_commit_body(message), Some(CommitBody::Read(ReadMessage::NeedsLocks)))
            || matches!(message.body, Body::Peer(PeerMessage::ClockRaised(_)))
    });
    // It differs from a message of today only in the byte of its kind, which is that of a request.
    let relay = Relay { server: home, partition: HOME, hop_count: 0 };
    let body = CommitBody::Read(ReadMessage::Outdated);
    let mut bytes = Vec::new();
    (relay, CommitMessage::new(AttemptId { issuer: 1, number: 1 }, body)).write_body(&mut bytes);
    *bytes.last_mut().unwrap() = 0;
    let (relay, request) = read_commit_message(&bytes).unwrap();
    simulation.inject_message(
        (home, participant),
        PARTICIPANT,
        &PeerMessage::Commit(relay, request),
    );
    let floor = ClockFloor { timestamp: CommitTimestamp(1), worker_index: 0 };
    simulation.inject_message(
        (home, participant),
        PartitionId::NONE,
        &PeerMessage::RaiseClock(floor),
    );
    simulation.run_for(to_millis(1));
    assert_eq!(answer_count.get(), 2);
}
