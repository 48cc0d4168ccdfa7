//! A follower sends an output of its primary only if the two are a quorum that holds it durably (R17).

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use stampede_protocol::Transaction;
use stampede_protocol::forwarding::ForwardingMessage;
use stampede_protocol::id::ServerId;
use stampede_protocol::membership::Configuration;
use stampede_protocol::peer::PeerMessage;
use stampede_sim::{Body, DiskCondition, Message, Node, Options, Simulation, Verdict};

use crate::support::*;

/// Many round trips, and shorter than the interval of retransmissions.
const WAIT_TIME: Duration = Duration::from_millis(50);

/// The messages that have been sent since [`watch_messages`].
#[derive(Default)]
struct Counts {
    attached: Cell<usize>,
    forwarded: Cell<usize>,
    returned: Cell<usize>,
    responses: Cell<usize>,
}

/// Counts the messages, and gives `verdict` to those that satisfy `predicate`.
fn watch_messages(
    simulation: &mut Simulation,
    verdict: Verdict,
    predicate: impl Fn(&Message) -> bool + 'static,
) -> Rc<Counts> {
    let counts = Rc::new(Counts::default());
    let shared = Rc::clone(&counts);
    intercept(simulation, verdict, move |message| {
        let (counter, added_count) = match message.body {
            Body::Forwarding(ForwardingMessage::Attach(_)) => (&shared.attached, 1),
            Body::Forwarding(ForwardingMessage::Return { .. }) => (&shared.returned, 1),
            Body::Forwarding(ForwardingMessage::Receipt { ids, .. }) => {
                (&shared.forwarded, ids.len() / size_of::<u32>())
            }
            _ => (&shared.responses, is_transaction_response(message).into()),
        };
        counter.update(|count| count + added_count);
        predicate(message)
    });
    counts
}

fn is_acknowledgement(message: &Message) -> bool {
    matches!(message.body, Body::Acknowledge(_))
}

fn is_append(message: &Message) -> bool {
    get_append(message, HOME).is_some()
}

fn is_attachment(message: &Message) -> bool {
    matches!(message.body, Body::Forwarding(ForwardingMessage::Attach(_)))
}

fn create_read(simulation: &Simulation) -> Transaction {
    let mut read = Transaction::new();
    read.get((TABLE, &simulation.find_key(HOME)));
    read
}

/// Sends enough requests for client 0 to learn whether the servers forward, and to register with each.
fn warm_up_client(simulation: &mut Simulation) {
    simulation.run_for(to_millis(500));
    for partition in simulation.list_partitions().into_iter().cycle().take(40) {
        let mut read = Transaction::new();
        read.get((TABLE, &simulation.find_key(partition)));
        simulation.execute(0, &read).unwrap();
    }
    simulation.run_for(WAIT_TIME);
}

/// Returns three servers that forward, and the primary, the forwarder and the other follower of [`HOME`].
fn create_forwarding_cluster() -> (Simulation, [ServerId; 3]) {
    let mut options = Options::new(1, 3);
    options.settings.min_forwarding_round_trip = Duration::ZERO;
    let mut simulation = create_cluster(options);
    warm_up_client(&mut simulation);
    let mut members @ [primary, ..] = simulation.get_members(HOME);
    members.sort_by_key(|server| server.0.wrapping_sub(primary.0));
    (simulation, members)
}

fn get_configuration(simulation: &Simulation, server: ServerId) -> Option<Configuration> {
    simulation.get_replica_status(server, HOME)?.configuration
}

/// Asserts that the primary of [`HOME`] holds the response to `transaction`, and that no follower sends
/// it, while the messages that satisfy `is_dropped` are lost.
#[track_caller]
fn assert_not_forwarded(
    simulation: &mut Simulation,
    transaction: &Transaction,
    is_dropped: fn(&Message) -> bool,
) {
    let counts = watch_messages(simulation, Verdict::Drop, is_dropped);
    let ticket = simulation.start_transaction(0, transaction);
    let primary = simulation.find_primary(HOME).unwrap();
    simulation.wait_until("the primary holds the response", |simulation| {
        simulation.get_replica(primary, HOME).unwrap().0.count_held_outputs() > 0
    });
    simulation.run_for(WAIT_TIME);
    assert_eq!(counts.forwarded.get(), 0, "a follower has sent an unsafe output");
    assert!(!simulation.has_reply(ticket));
    simulation.repair_all_faults();
    simulation.wait_for_transaction(ticket).unwrap();
}

#[test]
fn responses_and_votes_wait_for_no_acknowledgement_and_arrive_once() {
    let (mut simulation, _) = create_forwarding_cluster();
    let counts = watch_messages(&mut simulation, Verdict::Hold, is_acknowledgement);
    let deposit = create_deposit(&simulation, &[HOME]);
    for transaction in [create_read(&simulation), deposit, create_transfer(&simulation)] {
        let ticket = simulation.start_transaction(0, &transaction);
        assert!(simulation.run_until(WAIT_TIME, |simulation| simulation.has_reply(ticket)));
        simulation.wait_for_transaction(ticket).unwrap();
    }
    simulation.release_held_messages();
    simulation.run_for(WAIT_TIME);
    assert_eq!((counts.responses.get(), counts.returned.get()), (3, 0));
    simulation.repair_all_faults();
    assert_eq!(read_balances(&mut simulation), [2, 1]);
}

#[test]
fn nothing_is_attached_on_a_fast_network_or_for_a_client_without_a_key() {
    let mut fast_cluster = create_cluster(Options::new(1, 3));
    warm_up_client(&mut fast_cluster);
    for (mut simulation, client_index) in [(fast_cluster, 0), (create_forwarding_cluster().0, 1)] {
        let counts = watch_messages(&mut simulation, Verdict::Drop, |_| false);
        simulation.execute(client_index, &create_deposit(&simulation, &[HOME])).unwrap();
        assert_eq!((counts.attached.get(), counts.responses.get()), (0, 1));
    }
}

#[test]
fn follower_without_a_connection_returns_the_response() {
    let (mut simulation, _) = create_forwarding_cluster();
    simulation.reset_connections(Node::Client(0), 1.0);
    simulation.run_for(WAIT_TIME);
    let counts = watch_messages(&mut simulation, Verdict::Drop, is_acknowledgement);
    simulation.execute(0, &create_deposit(&simulation, &[HOME])).unwrap();
    assert_eq!((counts.responses.get(), counts.returned.get()), (1, 1));
}

#[test]
fn primary_sends_a_lost_output_itself_and_then_avoids_the_forwarder() {
    let (mut simulation, [_, forwarder, _]) = create_forwarding_cluster();
    simulation.pause_server(forwarder);
    let counts = watch_messages(&mut simulation, Verdict::Drop, |_| false);
    let start = simulation.get_time();
    for _ in 0..3 {
        simulation.execute(0, &create_deposit(&simulation, &[HOME])).unwrap();
    }
    assert!(simulation.get_time() - start < to_millis(25));
    assert_eq!((counts.attached.get(), counts.forwarded.get()), (3, 2));
}

#[test]
fn client_that_does_not_hear_the_forwarder_resends_once() {
    let (mut simulation, [_, forwarder, _]) = create_forwarding_cluster();
    simulation.set_link_blocked(forwarder, Node::Client(0), true);
    let mut slow_count = 0;
    for _ in 0..200 {
        let start = simulation.get_time();
        simulation.execute(0, &create_deposit(&simulation, &[HOME])).unwrap();
        assert!(simulation.get_time() - start < to_millis(300));
        slow_count += usize::from(simulation.get_time() - start > WAIT_TIME);
        simulation.run_for(to_millis(25));
    }
    assert_eq!(slow_count, 1);
    simulation.repair_all_faults();
    assert_eq!(read_balances(&mut simulation), [200, 0]);
}

#[test]
fn transaction_commits_although_every_forwarded_commit_message_is_lost() {
    let (mut simulation, _) = create_forwarding_cluster();
    let count = intercept(
        &mut simulation,
        Verdict::Drop,
        |message| matches!(message.body, Body::Peer(PeerMessage::Commit(relay, _)) if message.source != relay.server.into()),
    );
    for _ in 0..5 {
        simulation.execute(0, &create_deposit(&simulation, &simulation.list_partitions())).unwrap();
    }
    assert!(count.get() >= 5);
    assert_eq!(read_balances(&mut simulation), [5, 5]);
}

#[test]
fn forwarded_output_waits_for_both_disks() {
    for stalled_index in 0..2 {
        let (mut simulation, members) = create_forwarding_cluster();
        simulation.set_disk_condition(members[stalled_index], DiskCondition::Stalled);
        let deposit = create_deposit(&simulation, &[HOME]);
        assert_not_forwarded(&mut simulation, &deposit, is_acknowledgement);
    }
}

#[test]
fn follower_that_lacks_the_entry_forwards_nothing() {
    let (mut simulation, _) = create_forwarding_cluster();
    let deposit = create_deposit(&simulation, &[HOME]);
    assert_not_forwarded(&mut simulation, &deposit, is_append);
}

#[test]
fn follower_that_lacks_the_barrier_forwards_nothing() {
    let (mut simulation, [primary, ..]) = create_forwarding_cluster();
    intercept(&mut simulation, Verdict::Drop, is_append);
    simulation.kill_server(primary);
    wait_for_new_primary(&mut simulation, HOME, primary);
    let read = create_read(&simulation);
    assert_not_forwarded(&mut simulation, &read, is_append);
}

#[test]
fn follower_in_a_later_epoch_forwards_nothing() {
    let (mut simulation, [.., other]) = create_forwarding_cluster();
    let counts = watch_messages(&mut simulation, Verdict::Hold, is_attachment);
    simulation.execute(0, &create_read(&simulation)).unwrap();
    simulation.migrate(HOME, other);
    simulation.release_held_messages();
    simulation.run_for(WAIT_TIME);
    assert_eq!((counts.attached.get(), counts.forwarded.get()), (1, 0));
}

#[test]
fn restarted_follower_forwards_nothing_while_it_is_a_learner() {
    let (mut simulation, [_, forwarder, _]) = create_forwarding_cluster();
    let deposit = create_deposit(&simulation, &[HOME]);
    // It misses an entry, so its rejection tells the primary of the new process.
    intercept(&mut simulation, Verdict::Drop, move |message| {
        message.destination == forwarder.into() && is_append(message)
    });
    simulation.execute(1, &deposit).unwrap();
    simulation.kill_server(forwarder);
    let is_dropped =
        move |message: &Message| message.source == forwarder.into() && is_acknowledgement(message);
    let counts = watch_messages(&mut simulation, Verdict::Drop, is_dropped);
    simulation.start_server(forwarder);
    simulation.run_for(to_millis(700));
    simulation.execute(0, &deposit).unwrap();
    assert_eq!((counts.attached.get(), counts.forwarded.get()), (1, 0));
}

#[test]
fn primary_of_a_joint_configuration_attaches_nothing() {
    let (mut simulation, [primary, _, other]) = create_forwarding_cluster();
    simulation.restart_server(other);
    assert!(simulation.run_until(stampede_sim::FAILOVER_LIMIT, |simulation| {
        get_configuration(simulation, primary).unwrap().next_voters.is_some()
    }));
    let deposit = create_deposit(&simulation, &[HOME]);
    assert_not_forwarded(&mut simulation, &deposit, is_acknowledgement);
}

#[test]
fn primary_that_is_no_member_attaches_nothing() {
    let (mut simulation, [primary, forwarder, other]) = create_forwarding_cluster();
    intercept(&mut simulation, Verdict::Drop, is_acknowledgement);
    // Only the restarted process can collect two votes.
    simulation.disconnect(forwarder, other);
    simulation.restart_server(primary);
    simulation.wait_until("the restarted process is elected", |simulation| {
        simulation.find_primary(HOME) == Some(primary)
    });
    let member = simulation.get_replica_status(primary, HOME).unwrap().member;
    assert!(!get_configuration(&simulation, primary).unwrap().has_member(member));
    let deposit = create_deposit(&simulation, &[HOME]);
    assert_not_forwarded(&mut simulation, &deposit, is_acknowledgement);
}

#[test]
fn durability_report_of_a_later_epoch_releases_nothing() {
    let (mut simulation, [primary, _, other]) = create_forwarding_cluster();
    let counts = watch_messages(&mut simulation, Verdict::Drop, |_| false);
    let deposit = create_deposit(&simulation, &[HOME]);
    simulation.set_disk_condition(primary, DiskCondition::Stalled);
    simulation.execute(0, &deposit).unwrap();
    simulation.set_disk_condition(primary, DiskCondition::Healthy);
    simulation.migrate(HOME, other);
    simulation.migrate(HOME, primary);
    simulation.execute(0, &deposit).unwrap();
    simulation.run_for(WAIT_TIME);
    assert_eq!((counts.attached.get(), counts.forwarded.get()), (2, 1));
}
