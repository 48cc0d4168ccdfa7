//! A feed keeps the order of consecutive additions to one row with any clocks (R75, R79).
//!
//! The first addition commits at a timestamp far ahead of the clocks of [`PARTICIPANT`], whose `Commit` is lost.

use stampede_client::{IdempotencyKey, StatusQuery, TransactionOptions};
use stampede_protocol::commit::CommitBody;
use stampede_protocol::id::PartitionId;
use stampede_protocol::peer::PeerMessage;
use stampede_protocol::{Row, Transaction};
use stampede_sim::operator::{create_feed, drain_feed};
use stampede_sim::{Body, Message, Options, Simulation, Ticket, Verdict};

use super::real_time::{create_options, create_split_cluster, is_to_slow_group, set_fast_clocks};
use super::timestamp_order::{spreads_fast_clock, step_fast_clock_until_reply};
use super::{create_read, decode_balances};
use crate::support::*;

/// Shares the servers of [`HOME`].
const KEY_PARTITION: PartitionId = PartitionId(2);

/// Returns a cluster with a feed, in which client 1 has committed the returned deposit once.
fn create_feed_cluster(options: Options) -> (Simulation, Transaction) {
    let has_key_partition = options.partition_count > KEY_PARTITION.0;
    let mut simulation = create_split_cluster(options);
    if has_key_partition {
        simulation.move_copies(KEY_PARTITION, &simulation.get_members(HOME));
        // A direct attempt needs the route and the connection.
        simulation.execute(1, &create_deposit(&simulation, &[KEY_PARTITION])).unwrap();
    }
    let first = create_deposit(&simulation, &[HOME, HOME, PARTICIPANT]);
    simulation.execute(1, &first).unwrap();
    simulation.run_for(to_millis(100));
    create_feed(&mut simulation, "deposits", &[TABLE], u64::MAX);
    (simulation, first)
}

fn is_commit_or_fast_clock(message: &Message) -> bool {
    spreads_fast_clock(message) || matches!(get_commit_body(message), Some(CommitBody::Commit(_)))
}

fn commit_first_addition(simulation: &mut Simulation, first: &Transaction) {
    intercept(simulation, Verdict::Drop, is_commit_or_fast_clock);
    let ticket = simulation.start_transaction(1, first);
    step_fast_clock_until_reply(simulation, ticket);
    simulation.wait_for_transaction(ticket).unwrap();
}

fn start_second_addition(simulation: &mut Simulation) -> Ticket {
    let mut second = Transaction::new();
    second.update((TABLE, &simulation.find_key(PARTICIPANT))).add(FIELD, 100);
    simulation.start_transaction(2, &second)
}

#[track_caller]
fn assert_feed_order(simulation: &mut Simulation) {
    simulation.clear_filter();
    assert_eq!(read_balances(simulation)[1], 102);
    let rows = drain_feed(simulation, PARTICIPANT, "deposits").rows;
    let balances = Vec::from_iter(rows.iter().flatten().filter_map(|row| row.get_integer(FIELD)));
    assert!(balances == [2, 102], "the feed inverts the additions: {balances:?}");
}

/// Lets the participant receive only the `Prepare`s of clients.
fn isolate_participant_from_fast_clocks(simulation: &mut Simulation) {
    intercept(simulation, Verdict::Drop, |message| {
        is_to_slow_group(message)
            && !matches!(message.body, Body::Peer(PeerMessage::Ping(_) | PeerMessage::Pong(_)))
    });
    set_fast_clocks(simulation);
}

/// Awaits `tickets`, which reveal the first addition, and then adds again. The participant hears nothing of its home.
#[track_caller]
fn assert_order_after_answers(simulation: &mut Simulation, tickets: &[Ticket]) {
    let is_answered =
        |simulation: &Simulation| tickets.iter().all(|&ticket| simulation.has_reply(ticket));
    assert!(simulation.run_until(to_millis(100), |simulation| is_answered(simulation)));
    let home_row = simulation.read_row((TABLE, &simulation.find_key(HOME)));
    assert_eq!(home_row.unwrap().get_integer(FIELD), Some(4), "the home has not committed");
    let second = start_second_addition(simulation);
    simulation.wait_for_transaction(second).unwrap();
    assert_feed_order(simulation);
}

#[test]
fn feed_keeps_the_order_of_consecutive_additions_of_two_clients() {
    let (mut simulation, first) = create_feed_cluster(create_options(8));
    commit_first_addition(&mut simulation, &first);
    let second = start_second_addition(&mut simulation);
    simulation.wait_for_transaction(second).unwrap();
    assert_feed_order(&mut simulation);
}

#[test]
fn feed_keeps_the_order_of_additions_across_a_failover_of_their_partition() {
    let (mut simulation, first) = create_feed_cluster(create_options(9));
    commit_first_addition(&mut simulation, &first);
    let old_primary = simulation.find_primary(PARTICIPANT).unwrap();
    simulation.kill_server(old_primary);
    isolate_participant_from_fast_clocks(&mut simulation);
    wait_for_new_primary(&mut simulation, PARTICIPANT, old_primary);
    let second = start_second_addition(&mut simulation);
    simulation.run_for(to_millis(40));
    simulation.clear_filter();
    simulation.wait_for_transaction(second).unwrap();
    assert_feed_order(&mut simulation);
}

#[test]
fn feed_keeps_the_order_after_a_status_query() {
    for changes_primary in [false, true] {
        let (mut simulation, first) = create_feed_cluster(create_options(10));
        isolate_participant_from_fast_clocks(&mut simulation);
        let (ticket, id) = simulation.start_prepared_transaction(1, &first);
        simulation.run_for(to_millis(2));
        if changes_primary {
            let old_primary = simulation.find_primary(HOME).unwrap();
            simulation.kill_server(old_primary);
            wait_for_new_primary(&mut simulation, HOME, old_primary);
        }
        let status = simulation.start_request(3, |machine, token| {
            machine.query_status(&StatusQuery::Id(id), None, token)
        });
        assert_order_after_answers(&mut simulation, &[ticket, status]);
    }
}

#[test]
fn feed_keeps_the_order_after_another_request_has_found_the_key() {
    for key_partition in [HOME, KEY_PARTITION] {
        let (mut simulation, first) =
            create_feed_cluster(Options { partition_count: 4, ..create_options(11) });
        let key = IdempotencyKey::new("order").with_scope(simulation.find_key(key_partition));
        let options = TransactionOptions::default().with_idempotency_key(key);
        isolate_participant_from_fast_clocks(&mut simulation);
        // The second request needs only the partition of the key, and would learn of the commit.
        let tickets = [(1, first), (3, create_deposit(&simulation, &[key_partition]))].map(
            |(client_index, transaction)| {
                let ticket = simulation.start_request(client_index, |machine, token| {
                    machine.execute(&transaction, &options, token)
                });
                simulation.run_for(to_millis(2));
                ticket
            },
        );
        assert_order_after_answers(&mut simulation, &tickets);
    }
}

#[test]
fn feed_adds_no_latency_to_an_addition() {
    let measure_latency = |simulation: &mut Simulation, deposit: &Transaction| {
        let start = simulation.get_time();
        (0..100).for_each(|_| drop(simulation.execute(1, deposit).unwrap()));
        simulation.get_time() - start
    };
    let (mut simulation, deposit) = create_feed_cluster(create_options(12));
    let with_feed = measure_latency(&mut simulation, &deposit);
    let without_feed = measure_latency(&mut create_split_cluster(create_options(12)), &deposit);
    assert!(with_feed < without_feed.mul_f64(1.05), "{with_feed:?} against {without_feed:?}");
}

#[test]
fn feed_keeps_the_order_of_consecutive_writes_to_two_rows() {
    let (mut simulation, _) = create_feed_cluster(create_options(13));
    let key = simulation.find_key(PARTICIPANT);
    let [mut order, mut shipment] =
        [create_deposit(&simulation, &[HOME, HOME]), Transaction::new()];
    order.put((TABLE, &key, "order"), &Row::new().with(FIELD, 1));
    shipment.put((TABLE, &key, "shipment"), &Row::new().with(FIELD, 2));
    commit_first_addition(&mut simulation, &order);
    simulation.execute(2, &shipment).unwrap();
    simulation.clear_filter();
    simulation.run_for(to_millis(1000));
    let rows = drain_feed(&mut simulation, PARTICIPANT, "deposits").rows;
    let values = Vec::from_iter(rows.iter().flatten().filter_map(|row| row.get_integer(FIELD)));
    assert_eq!(values, [1, 2]);
}

#[test]
fn slow_or_failed_participant_of_a_feed_delays_no_other_commit() {
    for is_failed in [false, true] {
        let (mut simulation, first) = create_feed_cluster(create_options(15));
        let [home, participant] =
            [HOME, PARTICIPANT].map(|id| simulation.find_primary(id).unwrap());
        simulation.delay_link(home, participant, to_millis(100));
        simulation.start_transaction(1, &first);
        simulation.run_for(to_millis(2));
        if is_failed {
            simulation.kill_server(participant);
        }
        let start = simulation.get_time();
        simulation.execute(2, &create_deposit(&simulation, &[HOME])).unwrap();
        let latency = simulation.get_time() - start;
        assert!(latency < to_millis(2), "is_failed={is_failed}: latency={latency:?}");
    }
}

/// Returns a cluster with a feed, and two transactions that write different rows of [`PARTICIPANT`].
fn create_order_and_shipment(seed: u64) -> (Simulation, [Transaction; 2]) {
    let (simulation, _) = create_feed_cluster(create_options(seed));
    let key = simulation.find_key(PARTICIPANT);
    let [mut order, mut shipment] =
        [create_deposit(&simulation, &[HOME, HOME]), Transaction::new()];
    order.put((TABLE, &key, "order"), &Row::new().with(FIELD, 1));
    shipment.put((TABLE, &key, "shipment"), &Row::new().with(FIELD, 2));
    (simulation, [order, shipment])
}

/// Elects a primary of [`PARTICIPANT`] that hears nothing of [`HOME`].
fn replace_primary_of_participant(simulation: &mut Simulation) {
    let old_primary = simulation.find_primary(PARTICIPANT).unwrap();
    simulation.kill_server(old_primary);
    isolate_participant_from_fast_clocks(simulation);
    wait_for_new_primary(simulation, PARTICIPANT, old_primary);
}

#[track_caller]
fn assert_order_precedes_shipment(simulation: &mut Simulation) {
    simulation.clear_filter();
    simulation.run_for(to_millis(1000));
    let rows = drain_feed(simulation, PARTICIPANT, "deposits").rows;
    let values = Vec::from_iter(rows.iter().flatten().filter_map(|row| row.get_integer(FIELD)));
    assert!(values == [1, 2], "the feed inverts the writes: {values:?}");
}

#[test]
fn feed_keeps_the_order_of_writes_to_two_rows_across_a_failover_of_their_partition() {
    let (mut simulation, [order, shipment]) = create_order_and_shipment(16);
    commit_first_addition(&mut simulation, &order);
    replace_primary_of_participant(&mut simulation);
    let ticket = simulation.start_transaction(2, &shipment);
    simulation.run_for(to_millis(40));
    simulation.clear_filter();
    simulation.wait_for_transaction(ticket).unwrap();
    assert_order_precedes_shipment(&mut simulation);
}

#[test]
fn recovered_write_of_a_silent_home_delays_no_write_of_another_row() {
    let (mut simulation, [order, shipment]) = create_order_and_shipment(17);
    commit_first_addition(&mut simulation, &order);
    replace_primary_of_participant(&mut simulation);
    let start_time = simulation.get_time();
    simulation.execute(2, &shipment).unwrap();
    assert!(simulation.get_time() - start_time < to_millis(200));
    assert_order_precedes_shipment(&mut simulation);
}

#[test]
fn feed_keeps_the_order_after_a_commit_of_a_home_whose_clock_is_an_hour_ahead() {
    let (mut simulation, [order, shipment]) = create_order_and_shipment(18);
    intercept(&mut simulation, Verdict::Drop, is_commit_or_fast_clock);
    simulation.set_wall_clock_offset(simulation.find_primary(HOME).unwrap(), 3_600_000_000);
    simulation.execute(1, &order).unwrap();
    replace_primary_of_participant(&mut simulation);
    simulation.execute(2, &shipment).unwrap();
    assert_order_precedes_shipment(&mut simulation);
}

/// Commits a deposit whose messages to [`PARTICIPANT`] are lost, and replaces the primary of [`HOME`] if
/// `is_home_killed`. One client then reads the deposit at the home, and another adds after that read.
fn check_order_after_read(seed: u64, is_home_killed: bool) {
    let (mut simulation, first) = create_feed_cluster(create_options(seed));
    isolate_participant_from_fast_clocks(&mut simulation);
    simulation.start_transaction(1, &first);
    simulation.run_for(to_millis(2));
    let start_time = simulation.get_time();
    if is_home_killed {
        let old_primary = simulation.find_primary(HOME).unwrap();
        simulation.kill_server(old_primary);
        wait_for_new_primary(&mut simulation, HOME, old_primary);
    }
    let read = create_read(&simulation, &[HOME]);
    assert_eq!(decode_balances(&read, &simulation.execute(3, &read).unwrap()), [4]);
    let pause = simulation.get_time() - start_time;
    assert!(pause < to_millis(20), "the home has waited for its participant for {pause:?}");
    let second = start_second_addition(&mut simulation);
    simulation.wait_for_transaction(second).unwrap();
    assert_feed_order(&mut simulation);
}

#[test]
fn feed_keeps_the_order_after_a_read_from_a_new_primary_of_the_home() {
    check_order_after_read(19, true);
}

#[test]
fn feed_keeps_the_order_after_a_read_from_a_home_that_cannot_reach_the_participant() {
    check_order_after_read(20, false);
}

#[test]
fn recovered_intents_that_queue_in_other_partitions_do_not_delay_the_tables_of_feeds() {
    let mut options = Options { partition_count: 4, ..create_options(22) };
    options.network.latency = to_millis(1);
    let mut simulation = create_cluster(options);
    create_feed(&mut simulation, "orders", &["orders"], u64::MAX);
    let [key, stock_keys @ ..] =
        [PARTICIPANT, HOME, KEY_PARTITION].map(|partition| simulation.find_key(partition));
    let tickets = Vec::from_iter((0..300).map(|index| {
        let mut checkout = Transaction::new();
        for stock_key in &stock_keys {
            checkout.update(("stock", stock_key)).set("note", &*"x".repeat(100));
        }
        checkout.insert(("orders", &key, &index.to_string()), &Row::new());
        simulation.start_transaction(1, &checkout)
    }));
    simulation.run_for(to_millis(200));
    let primary = simulation.find_primary(PARTICIPANT).unwrap();
    let successor = simulation.get_members(PARTICIPANT).into_iter().find(|&id| id != primary);
    let mut put = Transaction::new();
    put.put(("orders", &key, "unrelated"), &Row::new());
    simulation.migrate(PARTICIPANT, successor.unwrap());
    let start_time = simulation.get_time();
    simulation.execute(2, &put).unwrap();
    let latency = simulation.get_time() - start_time;
    assert!(latency < to_millis(50), "latency={latency:?}");
    assert!(simulation.count_marks("intent recovered") > 0);
    assert!(tickets.iter().any(|&ticket| !simulation.has_reply(ticket)), "the queue has ended");
    tickets.into_iter().for_each(|ticket| _ = simulation.wait_for_transaction(ticket).unwrap());
}
