//! Holds whose `on_expire` waits for a stalled intent delay no other row.

use stampede_protocol::commit::CommitBody;
use stampede_protocol::operation::OnExpire;
use stampede_protocol::{Row, Transaction};
use stampede_sim::Verdict;

use super::Shop;
use crate::support::*;

/// Writes `count` holds that each return one unit to all of `warehouses`.
fn write_holds(shop: &mut Shop, warehouses: &[&str], count: usize, ttl_ms: u64) {
    let on_expire = warehouses.iter().fold(OnExpire::new(), |on_expire, &warehouse| {
        on_expire.with_update("stock", warehouse, [("available", 1)])
    });
    let mut holds = Transaction::new();
    for index in 0..count {
        holds
            .put(("holds", &shop.item, &format!("{warehouses:?}-{index}")), &Row::new())
            .set_ttl_ms(ttl_ms)
            .set_on_expire(&on_expire);
    }
    shop.simulation.execute(0, &holds).unwrap();
}

/// Returns a shop with `count` overdue holds of `warehouses`, in which a stalled intent has locked `east`.
fn create_blocked_shop(warehouses: &[&str], count: usize) -> Shop {
    let mut shop = Shop::new([0, 0]);
    write_holds(&mut shop, warehouses, count, 100);
    intercept(&mut shop.simulation, Verdict::Hold, |message| {
        matches!(get_commit_body(message), Some(CommitBody::Commit(_) | CommitBody::Inquire(_)))
    });
    let mut order = shop.create_order("1", Row::new());
    order.put(("stock", &shop.item, "east"), &Row::new().with("available", 0));
    shop.start_transaction(&order);
    shop.simulation.run_for(to_millis(1000));
    assert_eq!(shop.simulation.count_marks("intent stalled"), 1);
    shop
}

fn read_north_stock(shop: &mut Shop) -> Option<i64> {
    shop.simulation.read_row(("stock", &shop.item, "north"))?.get_integer("available")
}

#[test]
fn blocked_holds_delay_no_other_expiry() {
    for blocked_count in [255, 256, 3000] {
        let mut shop = create_blocked_shop(&["east"], blocked_count);
        write_holds(&mut shop, &["north"], 1000, 1);
        shop.simulation.run_for(to_millis(150));
        assert_eq!(read_north_stock(&mut shop), Some(1000), "{blocked_count} blocked holds");
        shop.release_commits();
        shop.simulation.run_for(to_millis(250));
        assert_eq!(shop.read_stock(), [blocked_count as i64, 1000]);
    }
}

#[test]
fn blocked_hold_delays_no_write_of_the_other_row_that_it_updates() {
    let mut shop = create_blocked_shop(&["east", "north"], 1);
    let mut addition = Transaction::new();
    addition.update(("stock", &shop.item, "north")).add("available", 1);
    let mut order = shop.create_order("2", Row::new());
    addition.iterate().for_each(|operation| order.push(&operation));
    for transaction in [addition, order] {
        let start_time = shop.simulation.get_time();
        shop.simulation.execute(0, &transaction).unwrap();
        let latency = shop.simulation.get_time() - start_time;
        assert!(latency < to_millis(20), "{latency:?}");
    }
    shop.release_commits();
    shop.simulation.run_for(to_millis(250));
    assert_eq!(shop.read_stock(), [1, 3]);
}
