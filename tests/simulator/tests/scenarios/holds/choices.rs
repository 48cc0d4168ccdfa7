//! R41.

use stampede_protocol::error::ErrorCode;
use stampede_protocol::{Comparison, Transaction};

use super::{Shop, WAREHOUSES};
use crate::support::*;

#[test]
fn warehouses_sell_out_in_their_order() {
    let mut shop = Shop::new([2, 1]);
    for (order, expected) in [("1", "east"), ("2", "east"), ("3", "north")] {
        let hold = shop.create_hold(order, 60_000);
        let results = shop.simulation.execute(0, &hold).unwrap().decode_results(&hold).unwrap();
        assert_eq!(results[1].get_sort_key(), Some(expected.as_bytes()));
    }
    let error = shop.simulation.execute(0, &shop.create_hold("4", 60_000)).unwrap_err().error;
    assert_eq!((error.code, error.operation_index), (ErrorCode::ConditionFailed, Some(1)));
}

#[test]
fn alternative_with_a_pending_restock_is_not_skipped() {
    for north_count in [0, 5] {
        let mut shop = Shop::new([0, north_count]);
        shop.commit_without_applying(&shop.create_addition("restock", 1));
        let ticket = shop.start_transaction(&shop.create_hold("1", 60_000));
        shop.simulation.run_for(to_millis(20));
        shop.release_commits();
        shop.simulation.wait_for_transaction(ticket).unwrap();
        assert_eq!(shop.read_stock(), [0, north_count]);
    }
}

#[test]
fn failure_after_a_choice_waits_for_a_pending_restock_of_the_skipped_row() {
    let mut shop = Shop::new([0, 2]);
    shop.commit_without_applying(&shop.create_addition("restock", 2));
    let mut basket = Transaction::new();
    for warehouses in [&WAREHOUSES[..], &WAREHOUSES[1..]] {
        let mut sale = match warehouses {
            [warehouse] => basket.update(("stock", &shop.item, *warehouse)),
            _ => basket.update_first_of("stock", &shop.item, warehouses),
        };
        sale.if_field("available", Comparison::Gte, 2).add("available", -2);
    }
    let ticket = shop.start_transaction(&basket);
    shop.simulation.run_for(to_millis(20));
    shop.release_commits();
    shop.simulation.wait_for_transaction(ticket).unwrap();
    assert_eq!(shop.read_stock(), [0, 0]);
}

#[test]
fn choices_share_the_skipped_and_the_chosen_row() {
    let mut shop = Shop::new([0, 5]);
    shop.commit_without_applying(&shop.create_hold("1", 60_000));
    let ticket = shop.start_transaction(&shop.create_hold("2", 60_000));
    shop.simulation.wait_for_transaction(ticket).unwrap();
    shop.release_commits();
    assert_eq!(shop.read_stock(), [0, 3]);
}

#[test]
fn default_enforces_a_limit_among_concurrent_first_purchases() {
    let Shop { mut simulation, shopper, item } = Shop::new([10, 0]);
    let mut purchase = Transaction::new();
    purchase
        .update(("limits", &shopper))
        .if_field_or("bought", Comparison::Lte, 1, 0)
        .add("bought", 1);
    purchase.update(("stock", &item, "east")).add("available", -1);
    let tickets = [0, 1, 2, 0, 1, 2]
        .map(|client_index| simulation.start_transaction(client_index, &purchase));
    assert_eq!(
        tickets
            .into_iter()
            .filter(|&ticket| simulation.wait_for_transaction(ticket).is_ok())
            .count(),
        2
    );
}
