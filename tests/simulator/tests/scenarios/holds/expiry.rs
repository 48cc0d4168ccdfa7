//! R43.

use stampede_protocol::operation::OnExpire;
use stampede_protocol::{Comparison, Placeholder, Row, Scan, Transaction};
use stampede_sim::operator::{create_feed, drain_feed};

use super::Shop;
use crate::support::*;

#[test]
fn holds_return_their_units_once_on_every_copy_and_in_a_feed() {
    let mut shop = Shop::new([3, 0]);
    create_feed(&mut shop.simulation, "stock", &["stock"], u64::MAX);
    for order in ["1", "2", "3"] {
        shop.simulation.execute(0, &shop.create_hold(order, 200)).unwrap();
    }
    shop.simulation.run_for(to_millis(400));
    let primary = shop.simulation.get_members(PARTICIPANT)[0];
    shop.simulation.kill_server(primary);
    assert_eq!(shop.read_stock(), [3, 0]);
    let rows = drain_feed(&mut shop.simulation, PARTICIPANT, "stock").rows;
    let counts = rows.iter().flatten().map(|row| row.get_integer("available").unwrap());
    assert_eq!(Vec::from_iter(counts), [2, 1, 0, 1, 2, 3]);
}

#[test]
fn update_keeps_on_expire_and_a_deletion_or_a_put_cancels_it() {
    let mut shop = Shop::new([5, 0]);
    for order in ["deleted", "replaced", "cleared", "renewed", "changed"] {
        shop.simulation.execute(0, &shop.create_hold(order, 200)).unwrap();
    }
    let (mut changes, item) = (Transaction::new(), &shop.item);
    changes.delete(("holds", item, "deleted"));
    changes.put(("holds", item, "replaced"), &Row::new()).set_ttl_ms(100);
    changes.update(("holds", item, "cleared")).set_ttl_ms(100).set_on_expire(&OnExpire::new());
    changes.update(("holds", item, "renewed")).set_ttl_ms(1000);
    changes.update(("holds", item, "changed")).add("time", 1);
    changes.update(("holds", item, "changed")).set("note", "gift");
    shop.simulation.execute(0, &changes).unwrap();
    shop.simulation.run_for(to_millis(500));
    assert_eq!(shop.read_stock(), [1, 0]);
    let spare = shop.simulation.find_spare_server(PARTICIPANT);
    shop.simulation.migrate(PARTICIPANT, spare);
    shop.simulation.run_for(to_millis(1000));
    assert_eq!(shop.read_stock(), [2, 0]);
}

#[test]
fn expiry_waits_for_the_intent_that_skipped_its_warehouse() {
    let mut shop = Shop::new([1, 1]);
    shop.simulation.execute(0, &shop.create_hold("1", 100)).unwrap();
    shop.commit_without_applying(&shop.create_hold("2", 60_000));
    shop.simulation.run_for(to_millis(400));
    shop.release_commits();
    shop.simulation.run_for(to_millis(200));
    assert_eq!(shop.read_stock(), [1, 0]);
}

#[test]
fn overlapping_guards_do_not_starve_an_expiry() {
    let mut shop = Shop::new([1, 0]);
    shop.simulation.execute(0, &shop.create_hold("1", 100)).unwrap();
    let mut guard = create_deposit(&shop.simulation, &[HOME]);
    guard.check(("stock", &shop.item, "east")).if_field("available", Comparison::Lt, 1);
    let start_guard = |_| {
        shop.simulation.run_for(to_millis(1) / 10);
        shop.simulation.start_transaction(1, &guard)
    };
    let last_ticket = Vec::from_iter((0..2500).map(start_guard)).pop().unwrap();
    assert!(
        shop.simulation.wait_for_transaction(last_ticket).is_err(),
        "the unit has not returned"
    );
}

#[test]
fn scan_of_many_overdue_holds_agrees_with_the_stock() {
    let Shop { mut simulation, item, .. } = Shop::new([0, 0]);
    let (mut holds, on_expire) =
        (Transaction::new(), OnExpire::new().with_update("stock", "east", [("available", 1)]));
    for order in 0..4000 {
        holds
            .put(("holds", &item, &order.to_string()), &Row::new())
            .set_ttl_ms(1)
            .set_on_expire(&on_expire);
    }
    simulation.execute(0, &holds).unwrap();
    simulation.run_for(to_millis(3));
    let mut reads = Transaction::new();
    reads.scan("holds", &item, &Scan::new());
    reads.get(("stock", &item, "east"));
    let results = simulation.execute(0, &reads).unwrap().decode_results(&reads).unwrap();
    assert_eq!(results[0].get_page().unwrap().rows, []);
    assert_eq!(results[1].get_row().unwrap().get_integer("available"), Some(4000));
}

#[test]
fn update_that_cannot_apply_is_dropped_and_an_absent_row_is_created() {
    let mut shop = Shop::new([i64::MAX, 0]);
    let mut writes = Transaction::new();
    writes.put(("stock", &shop.item, "text"), &Row::new().with("available", "many"));
    let add_unit = |on_expire: OnExpire, sort_key| {
        on_expire.with_update("stock", sort_key, [("available", 1)])
    };
    let on_expire = ["east", "text", "north", "absent"].into_iter().fold(OnExpire::new(), add_unit);
    writes.put(("holds", &shop.item), &Row::new()).set_ttl_ms(1).set_on_expire(&on_expire);
    shop.simulation.execute(0, &writes).unwrap();
    shop.simulation.run_for(to_millis(300));
    assert_eq!(shop.read_stock(), [i64::MAX, 1]);
    assert_eq!(
        shop.simulation.read_row(("stock", &shop.item, "absent")),
        Some(Row::new().with("available", 1))
    );
    let workers = shop.simulation.iterate_workers(shop.simulation.get_members(PARTICIPANT)[0]);
    assert_eq!(
        workers
            .map(|worker| worker.get_metrics().transactions.dropped_expiry_update_count)
            .sum::<u64>(),
        2
    );
}

#[test]
fn row_that_an_expiry_creates_survives_a_request_that_met_its_predecessor_twice() {
    let Shop { mut simulation, item, .. } = Shop::new([0, 0]);
    let (mut writes, mut request) = (Transaction::new(), Transaction::new());
    writes.put(("limits", &item), &Row::new()).set_ttl_ms(1);
    writes
        .put(("holds", &item), &Row::new())
        .set_ttl_ms(2)
        .set_on_expire(&OnExpire::new().with_update("limits", "", [("count", 1)]));
    simulation.execute(0, &writes).unwrap();
    simulation.run_for(to_millis(4));
    for table in ["limits", "holds", "limits"] {
        request.get((table, &item));
    }
    request.put(("written", &item), &Row::new());
    simulation.execute(0, &request).unwrap();
    assert_eq!(simulation.read_row(("limits", &item)), Some(Row::new().with("count", 1)));
}

#[test]
fn chosen_sort_key_of_the_expiring_row_does_not_repeat_the_expiry() {
    let mut shop = Shop::new([1, 0]);
    let add_unit = |on_expire: OnExpire, table| {
        on_expire.with_update(table, Placeholder::Chosen(1), [("available", 1)])
    };
    let on_expire = ["holds", "stock"].into_iter().fold(OnExpire::new(), add_unit);
    let mut hold = shop.create_hold("east", 1);
    hold.update(("holds", &shop.item, "east")).set_ttl_ms(1).set_on_expire(&on_expire);
    shop.simulation.execute(0, &hold).unwrap();
    shop.simulation.run_for(to_millis(500));
    assert_eq!(shop.read_stock(), [1, 0]);
}

#[test]
fn hold_and_its_overdue_target_expire_in_the_order_of_their_expiry_times() {
    for (target_ttl_ms, expected_row) in [(1, Some(Row::new().with("count", 2))), (3, None)] {
        let Shop { mut simulation, item, .. } = Shop::new([0, 0]);
        let (target, hold, mut puts) = (("limits", &item), ("holds", &item), Transaction::new());
        puts.put(target, &Row::new().with("count", 5)).set_ttl_ms(target_ttl_ms);
        let on_expire = OnExpire::new().with_update("limits", "", [("count", 2)]);
        puts.put(hold, &Row::new()).set_ttl_ms(2).set_on_expire(&on_expire);
        simulation.execute(0, &puts).unwrap();
        simulation.run_for(to_millis(5));
        assert_eq!(simulation.read_row(hold), None);
        assert_eq!(simulation.read_row(target), expected_row, "target_ttl_ms={target_ttl_ms}");
    }
}
