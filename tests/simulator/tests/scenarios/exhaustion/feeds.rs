//! What a change feed retains while nobody reads it.

mod busy_partitions;
mod deletions;
mod incarnations;
mod long_backlogs;
mod retention;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use stampede_protocol::commit::CommitBody;
use stampede_protocol::error::ErrorCode;
use stampede_protocol::feed::{ChangePage, FeedRequest};
use stampede_protocol::frame::decode;
use stampede_protocol::mutation::Space;
use stampede_protocol::{Row, Transaction};
use stampede_sim::operator::{call_feed, create_feed, drain_feed, issue_fencing_token};
use stampede_sim::{Options, Simulation, Verdict};

use crate::support::*;

/// Returns a cluster in which `HOME` has a feed with a share of 1,000 bytes.
fn create_cluster_with_feed() -> Simulation {
    let mut simulation = create_cluster(Options::new(1, 3));
    create_feed(&mut simulation, "unread", &[TABLE], 4000);
    simulation
}

/// Commits `count` transactions, each of which updates a row of each of `tables` in `HOME`.
fn commit_updates(simulation: &mut Simulation, tables: &[&str], count: usize) {
    let mut transaction = Transaction::new();
    for &table in tables {
        transaction.update((table, &simulation.find_key(HOME))).add(FIELD, 1);
    }
    for _ in 0..count {
        simulation.execute(1, &transaction).unwrap();
    }
}

/// Commits `count` deposits, and returns the number of metadata records, most of them changes.
fn commit_deposits(simulation: &mut Simulation, count: usize) -> usize {
    for _ in 0..count {
        simulation.execute(1, &create_deposit(simulation, &[HOME])).unwrap();
    }
    simulation.count_records(HOME, Space::Metadata)
}

#[test]
fn backlog_exceeds_its_share_for_only_a_minute() {
    let mut simulation = create_cluster_with_feed();
    assert!(commit_deposits(&mut simulation, 100) > 100);
    simulation.run_for(to_millis(61_000));
    assert!(commit_deposits(&mut simulation, 10) < 30);
    simulation.audit();
}

#[test]
fn changes_of_another_feed_neither_use_the_retention_nor_stay_in_memory() {
    let mut simulation = create_cluster_with_feed();
    create_feed(&mut simulation, "busy", &["clicks"], u64::MAX);
    commit_deposits(&mut simulation, 3);
    for _ in 0..2 {
        commit_updates(&mut simulation, &["clicks"], 100);
        assert_eq!(drain_feed(&mut simulation, HOME, "busy").positions.len(), 100);
        simulation.run_for(to_millis(61_000));
    }
    let record_count = simulation.count_records(HOME, Space::Metadata);
    let content = drain_feed(&mut simulation, HOME, "unread");
    assert_eq!((content.positions.len(), content.lost_count), (3, 0));
    assert!(record_count < 30, "{record_count} metadata records");
    simulation.audit();
}

#[test]
fn feeds_with_a_common_table_keep_their_order_and_retention_across_a_failover() {
    let mut simulation = create_cluster_with_feed();
    create_feed(&mut simulation, "all", &["clicks", TABLE, "carts"], u64::MAX);
    // More changes than one page holds.
    commit_updates(&mut simulation, &["carts", "clicks", TABLE], 200);
    simulation.run_for(to_millis(61_000));
    commit_updates(&mut simulation, &[TABLE, "carts"], 20);
    simulation.kill_server(simulation.get_members(HOME)[0]);
    let unread = drain_feed(&mut simulation, HOME, "unread");
    assert!(unread.lost_count > 200, "{unread:?}");
    assert_eq!(unread.positions.len() as u64 + unread.lost_count, 220);
    let token = issue_fencing_token(&mut simulation);
    call_feed(&mut simulation, HOME, &FeedRequest::Delete("unread".into(), token));
    commit_updates(&mut simulation, &[TABLE], 1);
    let all = drain_feed(&mut simulation, HOME, "all");
    assert_eq!((all.positions.len(), all.lost_count), (641, 0));
    assert!(all.positions.is_sorted_by(|first, second| first < second));
    assert!(simulation.count_records(HOME, Space::Metadata) < 10);
    simulation.audit();
}

#[test]
fn unread_change_does_not_copy_its_row() {
    let (mut simulation, mut put) = (create_cluster_with_feed(), Transaction::new());
    put.put((TABLE, &simulation.find_key(HOME)), &Row::new().with("note", &*"x".repeat(2000)));
    simulation.execute(1, &put).unwrap();
    for (replica, _) in simulation.iterate_replicas(HOME) {
        assert!(replica.get_state().get_store(Space::Metadata).get_byte_count() < 1000);
    }
    assert!(drain_feed(&mut simulation, HOME, "unread").rows[0].is_some());
}

#[test]
fn each_change_keeps_its_row_when_that_is_replaced_deleted_or_expired() {
    let (mut simulation, mut rng) =
        (create_cluster(Options::new(1, 3)), SmallRng::seed_from_u64(1));
    create_feed(&mut simulation, "all", &[TABLE], u64::MAX);
    let key = simulation.find_key(PARTICIPANT);
    let sort_keys: Vec<_> = (0..12).map(|number| format!("{number:02}")).collect();
    for round in 0..6 {
        let (mut expected_rows, mut is_present) = (Vec::new(), [false; 12]);
        for number in 0..30 {
            // With a row in `HOME`, the other rows are written by an intent.
            let mut transaction = Transaction::new();
            if rng.random() {
                transaction.update(("clicks", &simulation.find_key(HOME))).add(FIELD, 1);
            }
            for (sort_key, is_present) in
                sort_keys.iter().zip(&mut is_present).skip(rng.random_range(0..12))
            {
                let note = "x".repeat([10, 200, 3000][rng.random_range(0..3)]);
                let row =
                    Row::new().with(FIELD, number).with("note", &*note).with("key", &**sort_key);
                *is_present = !*is_present || rng.random_bool(0.7);
                if *is_present {
                    transaction.put((TABLE, &key, sort_key), &row).set_ttl_ms(3000);
                } else {
                    transaction.delete((TABLE, &key, sort_key));
                }
                expected_rows.push(is_present.then_some(row));
            }
            simulation.execute(1, &transaction).unwrap();
            if number == 5 * round {
                simulation.migrate(PARTICIPANT, simulation.get_members(PARTICIPANT)[1]);
            }
        }
        simulation.run_for(to_millis(5000));
        expected_rows.extend(is_present.iter().filter(|&&is_present| is_present).map(|_| None));
        assert!(
            drain_feed(&mut simulation, PARTICIPANT, "all").rows == expected_rows,
            "round {round}"
        );
    }
    simulation.audit();
}

#[test]
fn full_memory_refuses_the_updates_of_a_feed_but_not_its_deletions() {
    let mut simulation = create_cluster_with_feed();
    commit_deposits(&mut simulation, 1);
    simulation.set_out_of_memory(simulation.get_members(HOME)[0], true);
    let failure = simulation.execute(1, &create_deposit(&simulation, &[HOME])).unwrap_err();
    assert_eq!(failure.error.code, ErrorCode::OutOfMemory, "{failure}");
    let mut deletion = Transaction::new();
    deletion.delete((TABLE, &simulation.find_key(HOME)));
    simulation.execute(1, &deletion).unwrap();
    simulation.audit();
}

#[test]
fn empty_page_names_the_intent_of_an_acknowledged_commit() {
    // The intent that updates a large row holds operations instead of accesses.
    for note_bytes in [0, 5000] {
        let (mut simulation, mut put) = (create_cluster(Options::new(1, 5)), Transaction::new());
        let row = Row::new().with("note", &*"x".repeat(note_bytes));
        put.put((TABLE, &simulation.find_key(PARTICIPANT)), &row);
        simulation.execute(0, &put).unwrap();
        create_feed(&mut simulation, "affected", &[TABLE], u64::MAX);
        create_feed(&mut simulation, "other", &["clicks"], u64::MAX);
        intercept(&mut simulation, Verdict::Drop, |message| {
            matches!(get_commit_body(message), Some(CommitBody::Commit(_)))
        });
        simulation.execute(1, &create_transfer(&simulation)).unwrap();
        for (name, expects_intent) in [("affected", true), ("other", false)] {
            let (name, options) = (name.into(), Default::default());
            let request = FeedRequest::Advance { name, receipt: None, needs_page: true, options };
            let results = call_feed(&mut simulation, PARTICIPANT, &request);
            let page: ChangePage = decode(&results).unwrap();
            assert!(page.changes.is_empty());
            assert_eq!(page.first_intent_index.is_some(), expects_intent, "{request:?}");
        }
    }
}
