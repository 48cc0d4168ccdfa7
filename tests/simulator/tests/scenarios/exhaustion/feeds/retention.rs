//! The memory and the log entries that feeds need.

use stampede_protocol::error::ErrorCode;
use stampede_protocol::feed::{ChangePage, FeedRequest, ReadOptions};
use stampede_protocol::frame::decode;
use stampede_protocol::limits::MAX_OPERATION_COUNT;
use stampede_protocol::mutation::Space;
use stampede_protocol::{Row, Transaction};
use stampede_sim::operator::{call_feed, create_feed, drain_feed};
use stampede_sim::{Options, Simulation, Verdict};

use super::{commit_deposits, create_cluster_with_feed};
use crate::support::*;

/// Returns a transaction that applies `add_operation` to the rows of `HOME` with the sort keys `numbers`.
fn create_batch(
    simulation: &Simulation,
    numbers: impl Iterator<Item = usize>,
    add_operation: impl Fn(&mut Transaction, (&str, &String, &String)),
) -> Transaction {
    let (key, mut batch) = (simulation.find_key(HOME), Transaction::new());
    numbers.for_each(|number| add_operation(&mut batch, (TABLE, &key, &number.to_string())));
    batch
}

fn put_rows(simulation: &mut Simulation, numbers: impl Iterator<Item = usize>, text_bytes: usize) {
    let row = Row::new().with(FIELD, 0).with("text", &*"x".repeat(text_bytes));
    let puts = create_batch(simulation, numbers, |batch, key| _ = batch.put(key, &row));
    simulation.execute(1, &puts).unwrap();
}

#[test]
fn backlog_returns_to_its_share_without_a_further_write() {
    for has_failover in [false, true] {
        let mut simulation = create_cluster_with_feed();
        put_rows(&mut simulation, 0..3000, 0);
        if has_failover {
            simulation.kill_server(simulation.get_members(HOME)[0]);
        }
        simulation.run_for(to_millis(59_000));
        assert!(simulation.count_records(HOME, Space::Metadata) > 3000);
        simulation.run_for(to_millis(3000));
        assert!(simulation.count_records(HOME, Space::Metadata) < 30);
        let content = drain_feed(&mut simulation, HOME, "unread");
        assert_eq!(content.positions.len() as u64 + content.lost_count, 3000);
        // The consumer has caught up, so the backlog may exceed its share again.
        assert!(commit_deposits(&mut simulation, 100) > 100);
    }
}

#[test]
fn backlog_returns_to_its_share_under_repeated_failovers() {
    let mut simulation = create_cluster_with_feed();
    put_rows(&mut simulation, 0..3000, 0);
    for _ in 0..2 {
        simulation.run_for(to_millis(40_000));
        let primary = simulation.get_members(HOME)[0];
        simulation.kill_server(primary);
        commit_deposits(&mut simulation, 1);
        simulation.start_server(primary);
    }
    simulation.run_for(to_millis(20_000));
    let record_count = simulation.count_records(HOME, Space::Metadata);
    assert!(record_count < 30, "the excess was not dropped: record_count={record_count}");
}

/// Returns a cluster in which the backlog of `HOME`, 300 changes, has exceeded its share for two
/// minutes. It is below the feed's `max_bytes`, and last grew within the first minute.
fn create_cluster_with_constant_excess() -> Simulation {
    let mut options = Options::new(1, 3);
    options.partition_count = 16;
    let mut simulation = create_cluster(options);
    create_feed(&mut simulation, "unread", &[TABLE], 160_000);
    put_rows(&mut simulation, 0..200, 200);
    simulation.run_for(to_millis(30_000));
    put_rows(&mut simulation, 200..300, 200);
    simulation.run_for(to_millis(90_000));
    simulation
}

#[test]
fn backlog_that_does_not_grow_is_kept_while_memory_is_free() {
    let content = drain_feed(&mut create_cluster_with_constant_excess(), HOME, "unread");
    assert_eq!((content.positions.len(), content.lost_count), (300, 0));
}

#[test]
fn kept_excess_is_dropped_at_the_memory_limit_or_when_it_grows() {
    for is_out_of_memory in [false, true] {
        let mut simulation = create_cluster_with_constant_excess();
        assert!(simulation.count_records(HOME, Space::Metadata) > 300);
        if is_out_of_memory {
            simulation.set_out_of_memory(simulation.get_members(HOME)[0], true);
        } else {
            put_rows(&mut simulation, 300..301, 200);
        }
        simulation.run_for(to_millis(2000));
        assert!(simulation.count_records(HOME, Space::Metadata) < 60);
    }
}

#[test]
fn backlogs_that_exceed_the_limit_only_in_total_return_to_it_after_a_minute() {
    const MAX_BYTES: u64 = 160_000;
    let mut simulation = create_cluster(Options { partition_count: 16, ..Options::new(1, 5) });
    create_feed(&mut simulation, "unread", &[TABLE], MAX_BYTES);
    let row = Row::new().with("text", &*"x".repeat(2000));
    for partition in simulation.list_partitions() {
        let (key, mut puts) = (simulation.find_key(partition), Transaction::new());
        (0..10).for_each(|number| _ = puts.put((TABLE, &key, &*number.to_string()), &row));
        simulation.execute(1, &puts).unwrap();
    }
    let sum_backlogs = |simulation: &mut Simulation| {
        let ticket = simulation.start_client_call(1, async |client| client.list_feeds().await);
        simulation.wait_for_client_call(ticket).unwrap()[0].backlog_bytes
    };
    simulation.run_for(to_millis(59_000));
    assert!(sum_backlogs(&mut simulation) > 2 * MAX_BYTES);
    simulation.run_for(to_millis(3000));
    assert!(sum_backlogs(&mut simulation) <= MAX_BYTES);
}

#[test]
fn dropping_changes_does_not_log_the_definition_for_each() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let names = Vec::from_iter((0..15).map(|number| format!("{number:0255}")));
    let tables = Vec::from_iter(names.iter().map(String::as_str).chain([TABLE]));
    create_feed(&mut simulation, "unread", &tables, 0);
    commit_deposits(&mut simulation, 2);
    simulation.run_for(to_millis(61_000));
    let large_count = intercept(&mut simulation, Verdict::Deliver, |message| {
        get_append(message, HOME).is_some_and(|append| append.entries.len() > 1 << 20)
    });
    put_rows(&mut simulation, 0..1000, 0);
    assert_eq!(large_count.get(), 0);
}

#[test]
fn each_write_of_the_largest_transaction_has_its_row() {
    const LARGE_ROW_COUNT: usize = 16;
    let mut simulation = create_cluster(Options::new(1, 3));
    for start in (0..MAX_OPERATION_COUNT).step_by(1024) {
        put_rows(&mut simulation, start..start + 1024, 4000);
    }
    (0..LARGE_ROW_COUNT).for_each(|number| put_rows(&mut simulation, number..=number, 1_040_000));
    create_feed(&mut simulation, "all", &[TABLE], u64::MAX);
    let additions = create_batch(&simulation, 0..MAX_OPERATION_COUNT, |batch, key| {
        batch.update(key).add(FIELD, 1);
    });
    simulation.execute(1, &additions).unwrap();
    simulation.kill_server(simulation.get_members(HOME)[0]);
    let rows = drain_feed(&mut simulation, HOME, "all").rows;
    let complete_rows = rows.iter().flatten().filter(|row| row.get_integer(FIELD) == Some(1));
    assert_eq!(complete_rows.count(), MAX_OPERATION_COUNT);
}

#[test]
fn full_memory_bounds_the_unread_deletions_of_small_rows() {
    let mut options = Options::new(1, 3);
    options.partition_count = 256;
    let mut simulation = create_cluster(options);
    put_rows(&mut simulation, 0..4001, 0);
    put_rows(&mut simulation, 4001..4002, 1000);
    create_feed(&mut simulation, "unread", &[TABLE], u64::MAX);
    simulation.set_out_of_memory(simulation.get_members(HOME)[0], true);
    let delete_rows = |simulation: &mut Simulation, numbers| {
        let deletions = create_batch(simulation, numbers, |batch, key| _ = batch.delete(key));
        simulation.execute(1, &deletions)
    };
    delete_rows(&mut simulation, 0..4000).unwrap();
    let failure = delete_rows(&mut simulation, 4000..4001).unwrap_err();
    assert_eq!(failure.error.code, ErrorCode::OutOfMemory, "{failure}");
    assert!(failure.error.message.contains("\"unread\""), "{failure}");
    delete_rows(&mut simulation, 4001..4002).unwrap();
    assert_eq!(drain_feed(&mut simulation, HOME, "unread").positions.len(), 4001);
    delete_rows(&mut simulation, 4000..4001).unwrap();
}

/// Each receipt arrives when the new changes alone exceed the share.
#[test]
fn consumer_that_is_always_one_page_behind_loses_nothing() {
    let (mut simulation, mut receipt) = (create_cluster_with_feed(), None);
    for second in 0..90 {
        put_rows(&mut simulation, 0..100, 0);
        simulation.run_for(to_millis(1000));
        let (name, options) = ("unread".to_owned(), ReadOptions::default());
        let request = FeedRequest::Advance { name, receipt, needs_page: true, options };
        let results = call_feed(&mut simulation, HOME, &request);
        let page: ChangePage = decode(&results).unwrap();
        assert_eq!((page.lost_count, page.has_more), (0, false), "after {second} s");
        receipt = Some(page.receipt);
    }
}

/// A consumer reads one page of a partition in each round trip.
#[test]
fn page_of_small_changes_fills_its_size() {
    let mut simulation = create_cluster_with_feed();
    put_rows(&mut simulation, 0..4000, 0);
    let mut receipt = None;
    for is_empty in [false, true] {
        let options = ReadOptions { feed_id: None, max_bytes: Some(1 << 20) };
        let name = "unread".to_owned();
        let request = FeedRequest::Advance { name, receipt, needs_page: true, options };
        let results = call_feed(&mut simulation, HOME, &request);
        let page: ChangePage = decode(&results).unwrap();
        assert_eq!((page.changes.is_empty(), page.has_more), (is_empty, false));
        receipt = Some(page.receipt);
    }
}
