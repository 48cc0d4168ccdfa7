//! The audit of a sale must notice each way in which a database can differ from its answers.

use stampede_workload::sale::{Digest, Inventory, ItemId, Ledger, OrderId};

const INITIAL_STOCK: i64 = 2;
const SHOPPER: u32 = 42;

fn create_order_id(sequence: u32) -> OrderId {
    OrderId { load_id: 1, stream_id: 7, sequence }
}

/// Audits a database in which orders 0 and 1 were acknowledged, for items `[0, 1]` and `[0]`.
fn audit_orders(
    orders: &[(u32, &[ItemId])],
    stock: [Option<i64>; 2],
    sold_out_item: ItemId,
) -> String {
    let mut ledger = Ledger::new(create_order_id(0));
    ledger.add_orders(7, Digest::from_order(create_order_id(0), SHOPPER, &[0, 1]));
    ledger.add_orders(7, Digest::from_order(create_order_id(1), SHOPPER, &[0]));
    ledger.sold_out_items.insert(sold_out_item);
    let mut inventory = Inventory::default();
    for &(sequence, items) in orders {
        inventory.add_order(create_order_id(sequence), SHOPPER, items);
    }
    for (item, available_count) in (0..).zip(stock) {
        inventory.add_stock(item, INITIAL_STOCK, available_count);
    }
    ledger.find_violations(&inventory).join("; ")
}

#[test]
fn accepts_only_the_acknowledged_orders_and_their_stock() {
    let acknowledged: &[(u32, &[ItemId])] = &[(1, &[0]), (0, &[0, 1])];
    assert_eq!(audit_orders(acknowledged, [Some(0), Some(1)], 0), "");
    for (violations, expected) in [
        (
            audit_orders(&[(0, &[0, 1])], [Some(1), Some(1)], 0),
            "1 stored orders of stream 7 differ",
        ),
        (audit_orders(&[(0, &[0, 1]), (2, &[0])], [Some(0), Some(1)], 0), "2 stored orders"),
        (audit_orders(&[(0, &[0, 0]), (1, &[1])], [Some(0), Some(1)], 0), "2 stored orders"),
        (audit_orders(acknowledged, [Some(0), Some(2)], 0), "the 2 units taken differ from the 3"),
        (audit_orders(acknowledged, [Some(1), Some(0)], 1), "stock is not conserved"),
        (audit_orders(acknowledged, [Some(0), None], 0), "1 rows are absent"),
        (audit_orders(acknowledged, [Some(0), Some(-1)], 0), "or negative"),
        (audit_orders(acknowledged, [Some(0), Some(1)], 1), "item 1 was reported as sold out"),
    ] {
        assert!(violations.contains(expected), "{expected:?} is not in {violations:?}");
    }
}
