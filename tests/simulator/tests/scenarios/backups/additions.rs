//! What feeds and table scans show of additions that share a row (R26, R27).

use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use stampede_backup::recovery::Remedy;
use stampede_protocol::commit::CommitBody;
use stampede_protocol::error::ErrorCode;
use stampede_protocol::feed::{ChangePage, FeedRequest, ReadOptions};
use stampede_protocol::frame::decode;
use stampede_protocol::mutation::Space;
use stampede_protocol::{Row, Transaction};
use stampede_sim::operator::{call_feed, create_feed, drain_feed};
use stampede_sim::{DiskDamage, Options, Simulation, Verdict};

use super::force_recovery;
use super::table_scans::try_read_page;
use crate::support::*;

/// Creates a cluster in which both balances are 1.
fn create_accounts() -> Simulation {
    let mut simulation = create_cluster(Options::new(1, 5));
    simulation.execute(1, &create_transfer(&simulation)).unwrap();
    assert_eq!(read_balances(&mut simulation), [1; 2]);
    simulation
}

fn intercept_commits(simulation: &mut Simulation, verdict: Verdict) {
    intercept(simulation, verdict, |message| {
        matches!(get_commit_body(message), Some(CommitBody::Commit(_)))
    });
}

/// Adds `amount` to the account of `PARTICIPANT`, after the operations of `transaction`.
fn add_credit(simulation: &Simulation, mut transaction: Transaction, amount: i64) -> Transaction {
    transaction.update((TABLE, &simulation.find_key(PARTICIPANT))).add(FIELD, amount);
    transaction
}

/// Returns the balance in the page of `PARTICIPANT` after `cursor`, unless the page waits.
fn scan_balance(simulation: &mut Simulation, cursor: &mut Vec<u8>) -> Option<i64> {
    let mut check = Transaction::new();
    check.check((TABLE, ""));
    try_read_page(simulation, PARTICIPANT, &check, cursor)
        .map(|rows| rows[0].1.get_integer(FIELD).unwrap())
}

/// Returns a cluster in which both balances are 2, and the cursor of a scan that has read no row yet.
fn start_scan() -> (Simulation, Vec<u8>) {
    let (mut simulation, mut cursor) = (create_accounts(), Vec::new());
    intercept_commits(&mut simulation, Verdict::Drop);
    simulation.execute(1, &create_transfer(&simulation)).unwrap();
    assert_eq!(scan_balance(&mut simulation, &mut cursor), None);
    simulation.clear_filter();
    assert_eq!(read_balances(&mut simulation), [2; 2]);
    (simulation, cursor)
}

#[track_caller]
fn assert_runs_at_once(simulation: &mut Simulation, transaction: &Transaction) {
    let ticket = simulation.start_transaction(1, transaction);
    let has_reply = simulation.run_until(to_millis(100), |simulation| simulation.has_reply(ticket));
    assert!(has_reply, "the addition waits");
    simulation.wait_for_transaction(ticket).unwrap();
}

#[test]
fn feed_has_an_acknowledged_addition_before_a_later_different_one() {
    for is_multi_partition in [false, true] {
        let mut simulation = create_accounts();
        create_feed(&mut simulation, "deposits", &[TABLE], u64::MAX);
        intercept_commits(&mut simulation, Verdict::Drop);
        for _ in 0..2 {
            simulation.execute(1, &create_transfer(&simulation)).expect("equal additions share");
        }
        // The `Commit`s are resent only after the credit has arrived.
        simulation.clear_filter();
        let homes = &[HOME][..usize::from(is_multi_partition)];
        let credit = add_credit(&simulation, create_deposit(&simulation, homes), 100);
        simulation.execute(1, &credit).unwrap();
        assert_eq!(read_balances(&mut simulation)[1], 103);
        let rows = drain_feed(&mut simulation, PARTICIPANT, "deposits").rows;
        let balances = rows.iter().flatten().filter_map(|row| row.get_integer(FIELD));
        assert_eq!(Vec::from_iter(balances), [2, 3, 103]);
    }
}

#[test]
fn feed_has_the_ids_of_equal_additions_in_their_order() {
    let mut simulation = create_accounts();
    create_feed(&mut simulation, "deposits", &[TABLE], u64::MAX);
    simulation.execute(1, &create_transfer(&simulation)).unwrap();
    assert_eq!(read_balances(&mut simulation), [2; 2]);
    intercept_commits(&mut simulation, Verdict::Drop);
    simulation.execute(1, &create_transfer(&simulation)).unwrap();
    let last_id = simulation
        .execute(1, &create_deposit(&simulation, &[PARTICIPANT]))
        .unwrap()
        .transaction_id
        .unwrap();
    simulation.clear_filter();
    assert_eq!(read_balances(&mut simulation), [3, 4]);
    let ids = drain_feed(&mut simulation, PARTICIPANT, "deposits").transaction_ids;
    assert_eq!(ids[2], Some(last_id), "the feed has another order");
}

#[test]
fn scan_returns_no_addition_without_an_earlier_acknowledged_one() {
    for has_failover in [false, true] {
        let (mut simulation, mut cursor) = start_scan();
        intercept_commits(&mut simulation, Verdict::Drop);
        simulation.execute(1, &create_transfer(&simulation)).unwrap();
        let credit = add_credit(&simulation, Transaction::new(), 100);
        simulation.execute(1, &credit).unwrap();
        if has_failover {
            let primary = simulation.get_members(PARTICIPANT)[0];
            simulation.kill_server(primary);
            wait_for_new_primary(&mut simulation, PARTICIPANT, primary);
        }
        assert_eq!(scan_balance(&mut simulation, &mut cursor), None);
        simulation.clear_filter();
        assert_eq!(read_balances(&mut simulation), [3, 103]);
        assert_eq!(scan_balance(&mut simulation, &mut cursor), Some(103));

        intercept_commits(&mut simulation, Verdict::Drop);
        simulation.execute(1, &create_transfer(&simulation)).unwrap();
        assert_runs_at_once(&mut simulation, &credit);
    }
}

#[test]
fn scan_reads_a_row_that_always_has_different_pending_additions() {
    let (mut simulation, mut cursor) = (create_accounts(), Vec::new());
    intercept_commits(&mut simulation, Verdict::Hold);
    let has_ended = (1..10).any(|amount| {
        let credit = add_credit(&simulation, create_deposit(&simulation, &[HOME]), amount);
        let ticket = simulation.start_transaction(1, &credit);
        // Each intent ends only once the next one exists, or waits for it.
        simulation.run_until(to_millis(20), |simulation| {
            simulation.count_records(PARTICIPANT, Space::Intents) == 2
        });
        simulation.release_held_messages();
        simulation.wait_for_transaction(ticket).unwrap();
        amount > 2 && scan_balance(&mut simulation, &mut cursor).is_some()
    });
    assert!(has_ended, "the scan starves");
}

#[test]
fn hot_rows_of_a_feed_take_5000_checkouts_of_different_amounts_a_second() {
    assert_mixed_checkouts_leave_no_backlog(TABLE, Duration::ZERO);
    assert_mixed_checkouts_leave_no_backlog("orders", to_millis(5));
}

#[test]
fn hot_rows_of_a_feed_take_different_amounts_on_a_slow_network() {
    assert_mixed_checkouts_leave_no_backlog(TABLE, to_millis(5));
}

fn assert_mixed_checkouts_leave_no_backlog(feed_table: &str, link_delay: Duration) {
    let mut simulation = create_cluster(Options { partition_count: 32, ..Options::new(1, 3) });
    let keys = Vec::from_iter((0..50).map(|index| format!("s{index}")));
    create_feed(&mut simulation, "deposits", &[feed_table], u64::MAX);
    for key in &keys {
        let mut creation = Transaction::new();
        creation.update((TABLE, key)).add(FIELD, 1);
        simulation.execute(1, &creation).unwrap();
    }
    let servers = simulation.get_members(HOME);
    for (from, to) in servers.into_iter().flat_map(|from| servers.map(|to| (from, to))) {
        if from != to {
            simulation.delay_link(from, to, link_delay);
        }
    }
    let (mut rng, mut tickets) = (StdRng::seed_from_u64(1), Vec::new());
    for _ in 0..500 {
        for _ in 0..5 {
            let mut checkout = Transaction::new();
            for index in rand::seq::index::sample(&mut rng, keys.len(), 2) {
                checkout.update((TABLE, &keys[index])).add(FIELD, -rng.random_range(1..=3));
            }
            tickets.push(simulation.start_transaction(1, &checkout));
        }
        simulation.run_for(to_millis(1));
    }
    simulation.run_for(to_millis(50) + 40 * link_delay);
    for ticket in tickets {
        assert!(simulation.has_reply(ticket), "a backlog remains");
        simulation.wait_for_transaction(ticket).unwrap();
    }
}

#[test]
fn scan_that_waits_for_a_stalled_intent_delays_no_addition() {
    let (mut simulation, mut cursor) = start_scan();
    intercept(&mut simulation, Verdict::Drop, |message| {
        matches!(get_commit_body(message), Some(CommitBody::Commit(_) | CommitBody::Inquire(_)))
    });
    simulation.execute(1, &create_transfer(&simulation)).unwrap();
    let credit = add_credit(&simulation, Transaction::new(), 100);
    simulation.execute(1, &credit).unwrap();
    simulation.run_for(to_millis(3000));
    assert_eq!(scan_balance(&mut simulation, &mut cursor), None);
    assert_runs_at_once(&mut simulation, &credit);
}

#[test]
fn scan_and_transactions_of_another_table_do_not_wait_for_each_other() {
    let (mut simulation, mut cursor) = start_scan();
    let create_sale = |simulation: &Simulation, homes: &[_], amount| {
        let mut sale = create_deposit(simulation, homes);
        sale.update(("stock", &simulation.find_key(PARTICIPANT))).add(FIELD, amount);
        sale
    };
    let local_sale = create_sale(&simulation, &[], 1);
    simulation.execute(1, &local_sale).unwrap();
    intercept_commits(&mut simulation, Verdict::Drop);
    simulation.execute(1, &create_sale(&simulation, &[HOME], 2)).unwrap();
    assert_eq!(scan_balance(&mut simulation, &mut Vec::new()), Some(2));

    simulation.execute(1, &create_transfer(&simulation)).unwrap();
    simulation.execute(1, &add_credit(&simulation, Transaction::new(), 100)).unwrap();
    assert_eq!(scan_balance(&mut simulation, &mut cursor), None);
    assert_runs_at_once(&mut simulation, &local_sale);
}

#[test]
fn feed_waits_for_an_addition_that_later_ones_have_passed() {
    // The longer rows are stored in their changes, and the longest are logged as after-images.
    for note_bytes in [0, 3000, 5000] {
        let (mut simulation, mut put) = (create_accounts(), Transaction::new());
        let (key, note) = (simulation.find_key(PARTICIPANT), "x".repeat(note_bytes));
        let create_row = |balance: i64| Row::new().with(FIELD, balance).with("note", &*note);
        put.put((TABLE, &key), &create_row(1));
        simulation.execute(1, &put).unwrap();
        create_feed(&mut simulation, "deposits", &[TABLE], u64::MAX);
        intercept_commits(&mut simulation, Verdict::Drop);
        let expected_ids =
            [(1, 10), (0, 200), (1, 3000), (0, 40_000)].map(|(home_count, amount)| {
                let deposit = create_deposit(&simulation, &[HOME][..home_count]);
                simulation
                    .execute(1, &add_credit(&simulation, deposit, amount))
                    .unwrap()
                    .transaction_id
            });
        assert_eq!(drain_feed(&mut simulation, PARTICIPANT, "deposits").rows, []);
        let primary = simulation.get_members(PARTICIPANT)[0];
        simulation.kill_server(primary);
        wait_for_new_primary(&mut simulation, PARTICIPANT, primary);
        assert_eq!(drain_feed(&mut simulation, PARTICIPANT, "deposits").rows, []);
        simulation.clear_filter();
        assert_eq!(read_balances(&mut simulation)[1], 43_211);
        let content = drain_feed(&mut simulation, PARTICIPANT, "deposits");
        assert_eq!(content.rows, [11, 211, 3211, 43_211].map(|balance| Some(create_row(balance))));
        assert_eq!(content.transaction_ids, expected_ids);
        for (index, version) in content.versions.into_iter().enumerate() {
            let mut check = Transaction::new();
            check.check((TABLE, &key)).if_version(version);
            assert_eq!(simulation.execute(1, &check).is_ok(), index == 3, "change {index}");
        }
    }
}

#[test]
fn new_feed_starts_after_the_additions_that_have_passed_a_pending_one() {
    for has_earlier_feed in [false, true] {
        let mut simulation = create_accounts();
        if has_earlier_feed {
            create_feed(&mut simulation, "earlier", &[TABLE], u64::MAX);
        }
        intercept_commits(&mut simulation, Verdict::Drop);
        simulation.execute(1, &create_transfer(&simulation)).unwrap();
        simulation.execute(1, &add_credit(&simulation, Transaction::new(), 100)).unwrap();
        create_feed(&mut simulation, "deposits", &[TABLE], u64::MAX);
        simulation.clear_filter();
        simulation.execute(1, &add_credit(&simulation, Transaction::new(), 1000)).unwrap();
        assert_eq!(drain_balances(&mut simulation), (vec![1102], 0));
    }
}

#[test]
fn lossy_recovery_gives_a_new_version_to_a_row_whose_passed_addition_aborts() {
    // The intent of the longer row holds its operations.
    for note_bytes in [0, 5000] {
        let mut simulation = create_cluster(Options::new(1, 3));
        let (key, mut put) = (simulation.find_key(PARTICIPANT), Transaction::new());
        put.put((TABLE, &key), &Row::new().with(FIELD, 0).with("note", &*"x".repeat(note_bytes)));
        simulation.execute(0, &put).unwrap();
        // The survivor cannot know that the lost copies have not committed this intent before the credit.
        let vote_count = intercept(&mut simulation, Verdict::Drop, |message| {
            matches!(get_commit_body(message), Some(CommitBody::Prepared { .. }))
        });
        simulation.start_transaction(1, &create_transfer(&simulation));
        wait_for_count(&mut simulation, &vote_count, 1);
        simulation.execute(0, &add_credit(&simulation, Transaction::new(), 100)).unwrap();
        let servers = simulation.get_members(PARTICIPANT);
        let (replica, _) = simulation.get_replica(servers[0], PARTICIPANT).unwrap();
        let version = replica.get_store(Space::Rows).iterate().next().unwrap().version;
        simulation.run_for(to_millis(2));
        assert_eq!(simulation.count_records(PARTICIPANT, Space::Intents), 1);

        servers.into_iter().for_each(|server| simulation.cut_power(server));
        simulation.restart_client(1, 0);
        simulation.clear_filter();
        simulation.damage_disk(servers[1], DiskDamage::Erase);
        servers[..2].iter().for_each(|&server| simulation.start_server(server));
        force_recovery(&mut simulation, &servers[..2], Remedy::AcceptDataLoss);
        assert_eq!(read_balances(&mut simulation), [0, 100]);
        let mut check = Transaction::new();
        check.check((TABLE, &key)).if_version(version);
        let error = simulation.execute(1, &check).unwrap_err().error;
        assert_eq!(error.code, ErrorCode::ConditionFailed);
    }
}

#[test]
fn scan_reads_past_a_later_intent_without_the_additions_that_have_passed_it() {
    let (mut simulation, mut cursor) = start_scan();
    let credit = add_credit(&simulation, Transaction::new(), 100);
    // The first credit may have been acknowledged before the scan began, for all that the primary knows.
    for expected in [None, Some(103)] {
        intercept_commits(&mut simulation, Verdict::Drop);
        simulation.execute(1, &create_transfer(&simulation)).unwrap();
        simulation.execute(1, &credit).unwrap();
        assert_eq!(scan_balance(&mut simulation, &mut cursor), expected);
        simulation.clear_filter();
        read_balances(&mut simulation);
    }
}

/// Starts a transfer whose `Commit` is lost, and then adds 1000 to the account of `PARTICIPANT` `count` times.
fn add_behind_stalled_transfer(simulation: &mut Simulation, count: usize) {
    intercept_commits(simulation, Verdict::Drop);
    simulation.execute(1, &create_transfer(simulation)).unwrap();
    let credit = add_credit(simulation, Transaction::new(), 1000);
    for _ in 0..count / 50 {
        for ticket in [(); 50].map(|()| simulation.start_transaction(1, &credit)) {
            simulation.wait_for_transaction(ticket).unwrap();
        }
    }
}

/// Returns the balances in the feed, and the number of lost changes.
fn drain_balances(simulation: &mut Simulation) -> (Vec<i64>, u64) {
    simulation.clear_filter();
    read_balances(simulation);
    let content = drain_feed(simulation, PARTICIPANT, "deposits");
    let balances = content.rows.iter().flatten().filter_map(|row| row.get_integer(FIELD));
    (balances.collect(), content.lost_count)
}

#[test]
fn feed_sorts_a_backlog_that_one_request_cannot_index() {
    let mut simulation = create_accounts();
    create_feed(&mut simulation, "deposits", &[TABLE], u64::MAX);
    add_behind_stalled_transfer(&mut simulation, 20_000);
    let (balances, _) = drain_balances(&mut simulation);
    assert!(balances.into_iter().eq((0..=20_000).map(|count| 2 + 1000 * count)));
}

#[test]
fn rows_of_a_long_backlog_of_additions_take_several_requests() {
    const COUNT: i64 = 70_000;
    let mut simulation = create_accounts();
    create_feed(&mut simulation, "deposits", &[TABLE], u64::MAX);
    add_behind_stalled_transfer(&mut simulation, COUNT as usize);
    simulation.clear_filter();
    read_balances(&mut simulation);
    // Only a page whose index is complete has a resolved timestamp.
    let (name, options) = ("deposits".to_owned(), ReadOptions::default());
    let request = FeedRequest::Advance { name, receipt: None, needs_page: true, options };
    let is_first_page_empty = (0..100).find_map(|_| {
        let results = call_feed(&mut simulation, PARTICIPANT, &request);
        let page: ChangePage = decode(&results).unwrap();
        (page.resolved_timestamp.0 > 0).then_some(page.changes.is_empty() && page.has_more)
    });
    assert_eq!(is_first_page_empty, Some(true), "one request has undone the whole backlog");
    let (balances, _) = drain_balances(&mut simulation);
    assert!(balances.into_iter().eq((0..=COUNT).map(|count| 2 + 1000 * count)));
}

#[test]
fn addition_below_a_dropped_one_is_lost_with_it() {
    let mut simulation = create_accounts();
    create_feed(&mut simulation, "deposits", &[TABLE], 4000);
    add_behind_stalled_transfer(&mut simulation, 100);
    simulation.run_for(to_millis(62_000));
    let (balances, lost_count) = drain_balances(&mut simulation);
    assert!((1..100).contains(&lost_count), "lost_count is {lost_count}");
    assert_eq!(balances, Vec::from_iter((lost_count as i64..=100).map(|count| 2 + 1000 * count)));
}
