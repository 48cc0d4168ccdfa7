//! The audit of a sale must notice each way in which a database can differ from its answers.

use stampede_protocol::time::Timestamp;
use stampede_workload::bench::{Bound, Report, RunResult};
use stampede_workload::load::{FeedKind, TransactionType};
use stampede_workload::sale::{Digest, FeedContents, Inventory, ItemId, Ledger, OrderId};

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

/// Audits a feed against the stored orders 0 and 1, for the units `[0, 0, 1]` and `[0]`.
fn audit_feed(feed: FeedKind, contents: &FeedContents) -> String {
    let mut stored = Inventory::default();
    stored.add_order(create_order_id(0), SHOPPER, &[0, 0, 1]);
    stored.add_order(create_order_id(1), SHOPPER, &[0]);
    contents.find_violations(feed, &Ledger::new(create_order_id(0)), &stored).join("; ")
}

#[test]
fn order_feed_must_hold_each_stored_order_once() {
    let mut contents = FeedContents::default();
    contents.rebuilt.add_order(create_order_id(0), SHOPPER, &[0, 0, 1]);
    assert!(audit_feed(FeedKind::Orders, &contents).contains("the 1 changes"));
    contents.rebuilt.add_order(create_order_id(1), SHOPPER, &[0]);
    assert_eq!(audit_feed(FeedKind::Orders, &contents), "");
    contents.rebuilt.add_order(create_order_id(1), SHOPPER, &[0]);
    assert!(audit_feed(FeedKind::Orders, &contents).contains("the 3 changes"));
}

#[test]
fn stock_feed_must_hold_one_falling_count_for_each_ordered_item() {
    let audit_changes = |changes: &[(ItemId, Option<i64>, i64)]| {
        let mut contents = FeedContents::default();
        for &(item, previous_count, count) in changes {
            contents.add_stock_change(item, previous_count, count);
        }
        audit_feed(FeedKind::Stock, &contents)
    };
    assert_eq!(audit_changes(&[(0, None, 7), (1, None, 8), (0, Some(7), 6)]), "");
    assert!(audit_changes(&[(1, None, 8), (0, None, 6)]).contains("the 2 changes"));
    assert!(
        audit_changes(&[(0, None, 6), (1, None, 8), (0, Some(6), 7)]).contains("no checkout makes")
    );
}

#[test]
fn production_bound_covers_reads_feed_lag_and_lost_changes() {
    let list_misses = |view_latency_us, lag_us, lost_count| {
        let bound = Bound::Production { max_feed_lag_ms: 1000 };
        let mut result = RunResult { bound, ..RunResult::default() };
        let statistics = &mut result.statistics;
        statistics.types[TransactionType::Checkout as usize].committed_count = 1;
        statistics.types[TransactionType::ViewCart as usize].latency.record_sample(view_latency_us);
        statistics.record_feed_lag(FeedKind::Stock, Timestamp(0)..Timestamp(lag_us), Timestamp(0));
        result.feeds.entry(FeedKind::Stock).or_default().lost_count = lost_count;
        Report::new(&result).bound_misses.join(" ")
    };
    assert_eq!(list_misses(24_000, 990_000, 0), "");
    assert_eq!(
        list_misses(26_000, 1_010_000, 1),
        "view_cart_p99 stock_feed_lag_p99 stock_feed_lost_changes"
    );
}
