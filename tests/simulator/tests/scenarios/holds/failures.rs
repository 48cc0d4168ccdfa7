//! R44, and `return_on_failure`.

use std::cell::{Cell, OnceCell};
use std::rc::Rc;

use stampede_protocol::commit::CommitBody;
use stampede_protocol::id::PartitionId;
use stampede_protocol::peer::PeerMessage;
use stampede_protocol::{Comparison, Row, Transaction};
use stampede_sim::{Body, Verdict};

use super::Shop;
use crate::support::*;

#[test]
fn first_failure_is_named_in_one_request_for_every_set_of_failing_operations() {
    let Shop { mut simulation, .. } = Shop::new([0, 0]);
    let keys = [2, 0, 1, 2, 0].map(|index| simulation.find_key(PartitionId(index)));
    let request_count = intercept(&mut simulation, Verdict::Deliver, is_execute_request);
    // The transaction without a write takes no locks.
    for written_key in [None, Some(&keys[0]), Some(&keys[1]), Some(&keys[2])] {
        for failure_mask in 1..1_u32 << keys.len() {
            let mut transaction = Transaction::new();
            for (index, key) in keys.iter().enumerate() {
                transaction
                    .check(("rows", key, &[index as u8]))
                    .if_exists(failure_mask >> index & 1 == 1)
                    .set_label("check");
            }
            if let Some(key) = written_key {
                transaction.put(("written", key), &Row::new());
            }
            request_count.set(0);
            let error = simulation.execute(0, &transaction).unwrap_err().error;
            assert_eq!(
                (error.operation_index, request_count.get()),
                (Some(failure_mask.trailing_zeros()), 1)
            );
        }
    }
    assert!(keys.iter().all(|key| simulation.read_row(("written", key)).is_none()));
}

#[test]
fn duplicate_is_not_sold_out_while_its_first_copy_is_unapplied() {
    let mut shop = Shop::new([0, 1]);
    shop.commit_without_applying(&shop.create_hold("1", 60_000));
    let mut duplicate = Transaction::new();
    duplicate.insert(("holds", &shop.item, "1"), &Row::new()).set_label("duplicate");
    duplicate
        .check(("stock", &shop.item, "east"))
        .if_field("available", Comparison::Gte, 1)
        .set_label("sold_out");
    let ticket = shop.simulation.start_transaction(0, &duplicate);
    shop.simulation.run_for(to_millis(20));
    shop.release_commits();
    assert_eq!(
        shop.simulation.wait_for_transaction(ticket).unwrap_err().label.as_deref(),
        Some("duplicate")
    );
}

#[test]
fn returned_row_includes_a_commit_that_is_not_applied_yet() {
    let mut shop = Shop::new([3, 0]);
    shop.commit_without_applying(&shop.create_addition("1", -1));
    let mut purchase = Transaction::new();
    purchase
        .update(("stock", &shop.item, "east"))
        .if_field("available", Comparison::Gte, 5)
        .add("available", -5)
        .return_on_failure();
    let ticket = shop.simulation.start_transaction(0, &purchase);
    shop.simulation.run_for(to_millis(20));
    shop.release_commits();
    let error = shop.simulation.wait_for_transaction(ticket).unwrap_err().error;
    assert_eq!(error.get_row(), Some(&Row::new().with("available", 2)));
}

#[test]
fn row_in_a_failed_vote_stays_unchanged_until_the_home_has_tested_its_operations() {
    let mut shop = Shop::new([50, 0]);
    let (shopper, item) = (shop.shopper.clone(), shop.item.clone());
    let mut upgrade = shop.create_order("upgrade", Row::new());
    upgrade.check(("orders", &shopper, "payment")).if_exists(true).set_label("unpaid");
    upgrade
        .update(("stock", &item, "east"))
        .if_field("available", Comparison::Gte, 100)
        .add("available", -100)
        .set_label("low_balance")
        .return_on_failure();
    let vote_count = Rc::new(Cell::new(0));
    let shared_count = Rc::clone(&vote_count);
    let first_attempt = OnceCell::new();
    shop.simulation.set_filter(move |message| match &message.body {
        Body::Peer(PeerMessage::Commit(_, commit))
            if matches!(commit.body, CommitBody::Prepared { .. })
                && *first_attempt.get_or_init(|| commit.attempt) == commit.attempt =>
        {
            shared_count.set(shared_count.get() + 1);
            Verdict::Hold
        }
        _ => Verdict::Deliver,
    });
    let ticket = shop.start_transaction(&upgrade);
    wait_for_count(&mut shop.simulation, &vote_count, 1);
    let payment = shop.simulation.start_transaction(0, &shop.create_addition("payment", -10));
    shop.simulation.run_for(to_millis(5));
    shop.release_commits();
    let failure = shop.simulation.wait_for_transaction(ticket).unwrap_err();
    let balance = failure.error.get_row().and_then(|row| row.get_integer("available"));
    assert!(
        matches!((failure.label.as_deref(), balance), (Some("unpaid"), None) | (_, Some(40))),
        "label {:?}, balance {balance:?}",
        failure.label
    );
    shop.simulation.wait_for_transaction(payment).unwrap();
}

/// Returns the mean latency of rejections of a sold-out item in [`HOME`], beside checkouts of their other item.
fn measure_rejections(has_label: bool) -> std::time::Duration {
    const REJECTION_COUNT: u32 = 1000;
    let Shop { mut simulation, item, shopper: sold_out_item } = Shop::new([1 << 40, 0]);
    let order_key = simulation.find_key(PartitionId(2));
    let mut rejections = Vec::new();
    for number in 0..2 * REJECTION_COUNT {
        let (mut checkout, is_rejected) = (Transaction::new(), number % 2 == 1);
        checkout.insert(("orders", &order_key, &number.to_string()), &Row::new());
        let keys = [&item, &sold_out_item];
        for key in &keys[..=usize::from(is_rejected)] {
            let (mut update, quantity) =
                (checkout.update(("stock", key, "east")), i64::from(1 + number % 3));
            update.if_field("available", Comparison::Gte, quantity).add("available", -quantity);
            if has_label {
                update.set_label("sold_out");
            }
        }
        let ticket = simulation.start_transaction(0, &checkout);
        rejections.extend(is_rejected.then_some((simulation.get_time(), ticket)));
        simulation.run_for(to_millis(1) / 10);
    }
    simulation.run_for(to_millis(1000));
    let latencies =
        rejections.iter().map(|&(start, ticket)| simulation.get_reply_time(ticket) - start);
    latencies.sum::<std::time::Duration>() / REJECTION_COUNT
}

#[test]
fn labels_add_less_than_half_to_the_latency_of_a_rejection() {
    let [plain, labelled] = [false, true].map(measure_rejections);
    println!("plain {plain:?}, labelled {labelled:?}");
    assert!(labelled < plain * 3 / 2);
}
