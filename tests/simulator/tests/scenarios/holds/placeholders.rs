//! R42.

use stampede_client::TransactionOptions;
use stampede_protocol::error::ErrorCode;
use stampede_protocol::limits::{MAX_RETAINED_RESULT_BYTES, MAX_ROW_BYTES};
use stampede_protocol::operation::OnExpire;
use stampede_protocol::{Comparison, Placeholder, Row, Scan, Transaction};
use stampede_sim::Options;
use stampede_sim::operator::RestoreStream;

use super::{Shop, WAREHOUSES};
use crate::support::*;

/// Asserts that the order and the hold "1" are bound alike, and that the hold returns its unit to north.
#[track_caller]
fn assert_hold_is_bound(shop: &mut Shop) {
    let order = shop.simulation.read_row(("orders", &shop.shopper, "1")).unwrap();
    let expected =
        Row::new().with("warehouse", "north").with("time", order.get_integer("time").unwrap());
    assert_eq!(shop.simulation.read_row(("holds", &shop.item, "1")), Some(expected));
    assert_eq!(shop.read_stock(), [0, 0]);
    shop.simulation.run_for(to_millis(3200));
    assert_eq!(shop.read_stock(), [0, 1]);
}

#[test]
fn new_primaries_bind_the_values_of_the_decision() {
    let mut shop = Shop::new([0, 1]);
    shop.commit_without_applying(&shop.create_hold("1", 3000));
    for partition in [HOME, PARTICIPANT] {
        let spare = shop.simulation.find_spare_server(partition);
        shop.simulation.migrate(partition, spare);
    }
    shop.simulation.clear_filter();
    assert_hold_is_bound(&mut shop);
}

#[test]
fn late_commit_starts_the_lifetime_of_a_hold_and_keeps_that_of_an_updated_row() {
    let mut shop = Shop::new([0, 1]);
    let (item, mut put) = (shop.item.clone(), Transaction::new());
    put.put(("offers", &item), &Row::new()).set_ttl_ms(2000);
    shop.simulation.execute(0, &put).unwrap();
    let mut hold = shop.create_hold("1", 1600);
    hold.update(("offers", &item)).set("warehouse", Placeholder::Chosen(1));
    shop.commit_without_applying(&hold);
    shop.simulation.run_for(to_millis(1000));
    shop.release_commits();

    let offer = shop.simulation.read_row(("offers", &item));
    assert_eq!(offer, Some(Row::new().with("warehouse", "north")));
    shop.simulation.run_for(to_millis(1200));
    assert_eq!((shop.simulation.read_row(("offers", &item)), shop.read_stock()), (None, [0, 0]));
    shop.simulation.run_for(to_millis(600));
    assert_eq!(shop.read_stock(), [0, 1]);
}

#[test]
fn restore_binds_an_intent_of_its_backup() {
    let mut shop = Shop::new([0, 1]);
    shop.commit_without_applying(&shop.create_hold("1", 3000));
    let backup = capture_before_clearing_filter(&mut shop.simulation);
    assert_eq!(backup.intent_count, 1);
    shop.simulation = create_cluster(Options::new(2, 3));
    for image in &backup.images {
        for send_request in [RestoreStream::send_records, RestoreStream::send_end] {
            let ticket = send_request(RestoreStream { image, stream_id: 1 }, &mut shop.simulation);
            shop.simulation.wait_for_reply(ticket);
        }
    }
    assert_hold_is_bound(&mut shop);
}

#[test]
fn deletions_of_other_rows_do_not_hide_a_row_that_binding_would_make_too_large() {
    for has_scan in [false, true] {
        let Shop { mut simulation, item, .. } = Shop::new([1, 0]);
        let (hold_key, large_key) = (("holds", &item, "1"), ("rows", &item));
        let mut setup = Transaction::new();
        let on_expire = OnExpire::new().with_update("stock", "x".repeat(1000), [("available", 1)]);
        let hold = Row::new().with("count", 0).with("note", &*"x".repeat(1000));
        setup.put(hold_key, &hold).set_ttl_ms(60_000).set_on_expire(&on_expire);
        simulation.execute(0, &setup).unwrap();

        let mut transaction = Transaction::new();
        transaction
            .update_first_of("stock", &item, WAREHOUSES)
            .if_exists(true)
            .add("available", -1);
        transaction.put(large_key, &Row::new().with("note", &*"x".repeat(MAX_ROW_BYTES - 100)));
        transaction.update(hold_key).add("count", 1);
        if has_scan {
            transaction.scan("holds", &item, &Scan { start: b"2".into(), ..Scan::default() });
        } else {
            transaction.update(hold_key).add("count", 1);
        }
        transaction.delete(hold_key);
        transaction.update(large_key).set("warehouse", Placeholder::Chosen(0));
        let error = simulation.execute(0, &transaction).unwrap_err().error;
        assert_eq!(error.code, ErrorCode::LimitExceeded, "{error}");
    }
}

#[test]
fn error_of_a_condition_on_a_placeholder_has_its_label() {
    let Shop { mut simulation, item, .. } = Shop::new([0, 0]);
    let (key, mut transaction) = (("rows", &item), Transaction::new());
    transaction.put(key, &Row::new().with("time", Placeholder::CommitTime));
    transaction.check(key).if_field("time", Comparison::Ne, 0).set_label("undated");
    let failure = simulation.execute(0, &transaction).unwrap_err();
    assert_eq!(failure.error.code, ErrorCode::InvalidRequest);
    assert_eq!(failure.label.as_deref(), Some("undated"));
}

#[test]
fn write_that_could_not_be_bound_is_refused_before_it_is_logged() {
    let Shop { mut simulation, item, .. } = Shop::new([0, 0]);
    let (key, dated_row) = (("rows", &item), Row::new().with("time", Placeholder::CommitTime));
    let [mut unbound, mut tested, mut oversized, mut retained] =
        [(); _].map(|()| Transaction::new());
    unbound.put(key, &Row::new().with("warehouse", Placeholder::Chosen(0)));
    tested.put(key, &dated_row);
    tested.check(key).if_field("time", Comparison::Ne, 0);
    oversized.put(key, &dated_row.with("note", &*"x".repeat(MAX_ROW_BYTES - 20)));
    retained.put(key, &Row::new().with("note", &*"x".repeat(MAX_RETAINED_RESULT_BYTES)));
    retained.get(key);
    retained.set_retain_results(true);
    for (transaction, expected_code, expected_text) in [
        (unbound, ErrorCode::InvalidRequest, "$chosen 0 is not"),
        (tested, ErrorCode::InvalidRequest, "cannot test field"),
        (oversized, ErrorCode::LimitExceeded, "for each placeholder"),
        (retained, ErrorCode::LimitExceeded, "retain_results of"),
    ] {
        let options = TransactionOptions::default().with_idempotency_key(expected_text);
        let ticket = simulation
            .start_request(0, |machine, token| machine.execute(&transaction, &options, token));
        let error = simulation.wait_for_transaction(ticket).unwrap_err().error;
        assert!(error.code == expected_code && error.message.contains(expected_text), "{error}");
        assert_eq!(simulation.read_row(key), None);
    }
}
