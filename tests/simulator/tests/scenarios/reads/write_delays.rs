//! A `snapshot` read delays no write, and no read locks a row while it waits for an unavailable partition.

use std::cell::OnceCell;
use std::time::Duration;

use stampede_protocol::commit::{CommitBody, ReadMessage};
use stampede_protocol::error::ErrorCode;
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::{Consistency, Row, Transaction};
use stampede_sim::{Options, Simulation, Verdict};

use super::{create_read, is_read_request, start_read};
use crate::support::*;

/// The partition that loses its quorum.
const UNAVAILABLE: PartitionId = PartitionId(2);
const MAX_WRITE_LATENCY: Duration = to_millis(20);

/// Returns a read of the accounts of `partitions` whose home is [`HOME`].
fn create_view(simulation: &Simulation, partitions: &[PartitionId]) -> Transaction {
    let mut view = create_read(simulation, partitions);
    view.get((TABLE, &simulation.find_key(HOME), &[0; 100]));
    view
}

/// Starts `view` every 20 ms for `duration`. Returns the longest latency of the `write`s between them.
fn measure_write_latency(
    simulation: &mut Simulation,
    (view, consistency): (&Transaction, Consistency),
    write: &Transaction,
    duration: Duration,
) -> Duration {
    let (end, mut max_latency) = (simulation.get_time() + duration, Duration::ZERO);
    while simulation.get_time() < end {
        start_read(simulation, 0, view, consistency);
        simulation.run_for(to_millis(20));
        let start_time = simulation.get_time();
        simulation.execute(1, write).unwrap();
        max_latency = max_latency.max(simulation.get_time() - start_time);
    }
    max_latency
}

#[test]
fn read_of_an_unavailable_partition_delays_no_write_of_its_other_rows() {
    for (server_count, consistency) in [
        (6, Consistency::Snapshot),
        (6, Consistency::Stale),
        (6, Consistency::Strict),
        (9, Consistency::Snapshot),
        (9, Consistency::Strict),
    ] {
        let worker_counts = vec![1; server_count];
        let options =
            Options { worker_counts, partition_count: 3, ..Options::new(1, server_count) };
        let mut simulation = create_cluster(options);
        simulation.move_copies(HOME, &[1, 2, 3].map(ServerId));
        simulation.move_copies(PARTICIPANT, &[2, 3, 4].map(ServerId));
        simulation.move_copies(UNAVAILABLE, &[4, 5, 6].map(ServerId));
        simulation.wait_until_healthy();
        simulation.migrate(UNAVAILABLE, ServerId(5));
        let view = create_view(&simulation, &[PARTICIPANT, UNAVAILABLE]);
        let write = create_deposit(&simulation, &[PARTICIPANT]);
        simulation.execute(0, &view).unwrap();
        [5, 6].into_iter().for_each(|server| simulation.pause_server(ServerId(server)));
        simulation.run_for(to_millis(1000));

        let ticket = start_read(&mut simulation, 0, &view, consistency);
        let latency =
            measure_write_latency(&mut simulation, (&view, consistency), &write, to_millis(2500));
        assert!(latency < MAX_WRITE_LATENCY, "{latency:?}, {server_count}, {consistency:?}");
        let failure = simulation.wait_for_transaction(ticket).unwrap_err();
        assert_eq!(failure.error.code, ErrorCode::Unavailable, "{failure:?}");

        [5, 6].into_iter().for_each(|server| simulation.resume_server(ServerId(server)));
        let ticket = start_read(&mut simulation, 0, &view, consistency);
        simulation.wait_for_transaction(ticket).unwrap();
    }
}

/// Returns a transaction whose home is [`HOME`], and to which `write` adds a row of [`PARTICIPANT`].
fn create_order(simulation: &Simulation, write: fn(&mut Transaction, &str)) -> Transaction {
    let mut order = Transaction::new();
    order.put(("orders", &simulation.find_key(HOME), &[0; 300]), &Row::new());
    write(&mut order, &simulation.find_key(PARTICIPANT));
    order
}

/// Returns a cluster in which the `Commit` of one such order is late.
fn create_cluster_with_late_commit(
    server_count: usize,
    write: fn(&mut Transaction, &str),
) -> Simulation {
    let mut simulation = create_cluster(Options::new(1, server_count));
    simulation.execute(1, &create_transfer(&simulation)).unwrap();
    simulation.run_for(to_millis(100));
    let first_index = OnceCell::new();
    let held_count = intercept(&mut simulation, Verdict::Hold, move |message| {
        matches!(get_commit_body(message), Some(CommitBody::Commit(intent))
            if intent.index == *first_index.get_or_init(|| intent.index))
    });
    simulation.execute(2, &create_order(&simulation, write)).unwrap();
    wait_for_count(&mut simulation, &held_count, 1);
    simulation
}

fn add_to_account(transaction: &mut Transaction, key: &str) {
    transaction.update((TABLE, key)).add(FIELD, 1);
}

fn replace_account(transaction: &mut Transaction, key: &str) {
    transaction.put((TABLE, key), &Row::new());
}

#[test]
fn snapshot_read_of_one_partition_delays_no_write_while_it_waits_for_another_row() {
    let mut simulation = create_cluster_with_late_commit(3, replace_account);
    let mut view = create_read(&simulation, &[PARTICIPANT]);
    view.get(("carts", &simulation.find_key(PARTICIPANT)));
    let write = create_order(&simulation, |order, key| _ = order.put(("carts", key), &Row::new()));
    let read = (&view, Consistency::Snapshot);
    let latency = measure_write_latency(&mut simulation, read, &write, to_millis(500));
    assert!(latency < MAX_WRITE_LATENCY, "{latency:?}");
}

#[test]
fn resent_request_of_a_waiting_read_is_answered_once() {
    let mut simulation = create_cluster_with_late_commit(9, add_to_account);
    let view = create_view(&simulation, &[PARTICIPANT]);
    let ticket = start_read(&mut simulation, 0, &view, Consistency::Snapshot);
    simulation.run_for(to_millis(700));
    assert!(simulation.count_marks("read part resent") > 1);
    let answer_count = intercept(&mut simulation, Verdict::Deliver, |message| {
        matches!(get_commit_body(message), Some(CommitBody::Read(ReadMessage::Results { .. })))
    });
    simulation.release_held_messages();
    simulation.wait_for_transaction(ticket).unwrap();
    assert_eq!(answer_count.get(), 1);
}

#[test]
fn snapshot_read_with_a_version_condition_delays_no_addition() {
    let mut simulation = create_cluster_with_late_commit(3, add_to_account);
    let mut view = create_view(&simulation, &[]);
    view.check((TABLE, &simulation.find_key(PARTICIPANT))).if_version(1);
    let write = create_order(&simulation, add_to_account);
    let read = (&view, Consistency::Snapshot);
    let latency = measure_write_latency(&mut simulation, read, &write, to_millis(500));
    assert!(latency < MAX_WRITE_LATENCY, "a write took {latency:?}");
}

#[test]
fn snapshot_read_checks_a_version_as_of_its_timestamp() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let (deposit, read) = (create_transfer(&simulation), create_read(&simulation, &[PARTICIPANT]));
    simulation.execute(1, &deposit).unwrap();
    let results = simulation.execute(0, &read).unwrap().decode_results(&read).unwrap();
    let mut view = create_view(&simulation, &[]);
    view.check((TABLE, &simulation.find_key(PARTICIPANT)))
        .if_version(results[0].get_version().unwrap());
    let held_count = intercept(&mut simulation, Verdict::Hold, is_read_request);
    let ticket = start_read(&mut simulation, 0, &view, Consistency::Snapshot);
    wait_for_count(&mut simulation, &held_count, 1);
    simulation.execute(1, &deposit).unwrap();
    simulation.run_for(to_millis(10));
    simulation.clear_filter();
    simulation.release_held_messages();
    simulation.wait_for_transaction(ticket).unwrap();
    let ticket = start_read(&mut simulation, 0, &view, Consistency::Snapshot);
    let failure = simulation.wait_for_transaction(ticket).unwrap_err();
    assert_eq!(failure.error.code, ErrorCode::ConditionFailed);
    assert_eq!(simulation.count_marks("read resorted to locks"), 0);
}

#[test]
fn snapshot_reads_continue_beside_syncs_that_outlast_the_ceiling() {
    for sync_ms in [300, 600] {
        let mut simulation = create_cluster(Options::new(1, 3));
        let view = create_view(&simulation, &[PARTICIPANT]);
        for delay_ms in [sync_ms, 0] {
            for server in simulation.list_servers() {
                simulation.set_sync_delay(server, to_millis(delay_ms));
            }
            simulation.run_for(to_millis(2 * sync_ms));
            let start_view = |_| {
                simulation.run_for(to_millis(50));
                let ticket = start_read(&mut simulation, 0, &view, Consistency::Snapshot);
                (simulation.get_time(), ticket)
            };
            for (start_time, ticket) in Vec::from_iter((0..40).map(start_view)) {
                simulation.run_until(to_millis(5000), |simulation| simulation.has_reply(ticket));
                let latency = simulation.get_reply_time(ticket) - start_time;
                simulation.wait_for_transaction(ticket).unwrap();
                assert!(latency < to_millis(4 * delay_ms + 20), "{latency:?} at {delay_ms} ms");
            }
        }
    }
}

/// An expected failure: see docs/known-issues.md.
#[test]
#[should_panic(expected = "a write took")]
fn large_snapshot_read_delays_no_write() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let (mut view, mut put) = (create_view(&simulation, &[PARTICIPANT]), Transaction::new());
    let key = simulation.find_key(PARTICIPANT);
    put.put(("pages", &key), &Row::new().with("text", &*"x".repeat(20_000)));
    simulation.execute(0, &put).unwrap();
    view.get(("pages", &key));
    // The delay of the votes keeps the read's locks.
    intercept(&mut simulation, Verdict::Hold, |message| {
        matches!(get_commit_body(message), Some(CommitBody::Prepared { .. }))
    });
    start_read(&mut simulation, 0, &view, Consistency::Snapshot);
    simulation.run_for(to_millis(20));
    let ticket = simulation.start_transaction(1, &create_deposit(&simulation, &[PARTICIPANT]));
    simulation.run_for(MAX_WRITE_LATENCY);
    assert!(simulation.has_reply(ticket), "a write took over {MAX_WRITE_LATENCY:?}");
}

/// Returns whether an addition commits in time while a strict read of its row waits for a late `Commit`.
/// If `has_lock_waiter`, another transaction waits for the lock of another row.
fn is_addition_timely_beside_late_read(has_lock_waiter: bool) -> bool {
    let mut simulation = create_cluster_with_late_commit(3, |order, key| {
        add_to_account(order, key);
        order.put(("carts", key), &Row::new());
    });
    if has_lock_waiter {
        let mut waiter = Transaction::new();
        waiter.put(("orders", &simulation.find_key(HOME), &[1; 300]), &Row::new());
        waiter.put(("carts", &simulation.find_key(PARTICIPANT)), &Row::new());
        simulation.start_transaction(2, &waiter);
        simulation.run_for(to_millis(5));
    }
    let view = create_view(&simulation, &[PARTICIPANT]);
    start_read(&mut simulation, 0, &view, Consistency::Strict);
    simulation.run_for(to_millis(75));
    let ticket = simulation.start_transaction(1, &create_order(&simulation, add_to_account));
    simulation.run_for(MAX_WRITE_LATENCY);
    simulation.has_reply(ticket)
}

#[test]
fn late_strict_read_among_three_servers_delays_no_addition_beside_lock_contention() {
    assert!(is_addition_timely_beside_late_read(false), "the addition is late without contention");
    assert!(is_addition_timely_beside_late_read(true), "the addition waited behind the read");
}
