//! Draws transactions on the stock of two items, each of which also writes one order.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use stampede_protocol::operation::OperationBuilder;
use stampede_protocol::{Comparison, Placeholder, Row, Scan, Transaction};
use stampede_sim::Simulation;

pub const STOCK_TABLE: &str = "stock";
pub const ORDER_TABLE: &str = "orders";
const ITEM_COUNT: usize = 2;
const WAREHOUSES: [&str; 2] = ["east", "north"];
/// A scan with a limit of 1 ends among these rows, which precede the warehouses and never change.
const FIXED_SORT_KEYS: [&str; 2] = ["a", "b"];
/// An addition of this amount to 0 lengthens the encoding of the field `revenue`, and its inverse shortens it.
const PRICE: i64 = 1000;

pub struct BasketGenerator {
    pub rng: SmallRng,
    /// One key of each partition. The first ones are the items.
    keys: Vec<String>,
    row_bytes: usize,
    order_count: usize,
}

impl BasketGenerator {
    /// Additions move the length of each warehouse's row across `row_bytes`, in both directions.
    pub fn new(simulation: &Simulation, seed: u64, row_bytes: usize) -> Self {
        let keys = simulation.list_partitions().into_iter().map(|id| simulation.find_key(id));
        Self { rng: SmallRng::seed_from_u64(seed), keys: keys.collect(), row_bytes, order_count: 0 }
    }

    /// Returns a transaction that replaces every row of the stock.
    pub fn draw_reset(&mut self) -> Transaction {
        let mut transaction = self.draw_order();
        for key in &self.keys[..ITEM_COUNT] {
            for sort_key in FIXED_SORT_KEYS {
                transaction.put((STOCK_TABLE, key, sort_key), &Row::new());
            }
            for warehouse in WAREHOUSES {
                let row = Row::new().with("available", self.rng.random_range(0..4_i64));
                let mut row = pad_row(row.with("revenue", 0), self.row_bytes);
                if self.rng.random_ratio(1, 4) {
                    row.set("revenue", PRICE);
                }
                transaction.put((STOCK_TABLE, key, warehouse), &row);
            }
        }
        transaction
    }

    pub fn draw_basket(&mut self) -> Transaction {
        let mut transaction = self.draw_order();
        let Self { rng, keys, order_count, .. } = self;
        let has_labels = rng.random_ratio(1, 3);
        let mut item = &keys[rng.random_range(0..ITEM_COUNT)];
        for _ in 0..rng.random_range(1..=3) {
            if rng.random_ratio(1, 3) {
                item = &keys[rng.random_range(0..ITEM_COUNT)];
            }
            let (key, quantity) =
                ((STOCK_TABLE, item, *WAREHOUSES.choose(rng).unwrap()), rng.random_range(1..=2));
            match rng.random_range(0..20) {
                0..5 => {
                    let revenue = *[-PRICE, PRICE].choose(rng).unwrap();
                    transaction.update(key).add("available", quantity).add("revenue", revenue);
                }
                5..10 => {
                    let mut sale = transaction.update(key);
                    add_condition(sale.add("available", -quantity), quantity, has_labels, rng);
                }
                10..14 => {
                    let mut sale = transaction.update_first_of(STOCK_TABLE, item, WAREHOUSES);
                    sale.add("available", -quantity).add("revenue", PRICE);
                    add_condition(&mut sale, quantity, has_labels, rng);
                    // An intent with a hold logs its operations, whatever the length of its rows.
                    if rng.random_ratio(1, 3) {
                        let choice =
                            Placeholder::Chosen(transaction.get_operation_count() as u32 - 1);
                        let hold = Row::new().with("warehouse", choice);
                        let sort_key = order_count.to_string();
                        transaction.put(("holds", item, &sort_key), &hold).set_ttl_ms(3_600_000);
                    }
                    if rng.random() {
                        add_condition(&mut transaction.check(key), 1, has_labels, rng);
                    }
                }
                14..17 => add_condition(&mut transaction.check(key), 2 * quantity, has_labels, rng),
                17 => _ = transaction.update(key).set("available", quantity),
                _ => {
                    transaction.update(key).add("revenue", PRICE);
                    let limit = *[1, 1, 1, 2].choose(rng).unwrap();
                    transaction.scan(STOCK_TABLE, item, &Scan { limit, ..Scan::default() });
                }
            }
        }
        transaction
    }

    /// Returns a transaction whose operations cannot fail.
    fn draw_order(&mut self) -> Transaction {
        self.order_count += 1;
        let (key, mut transaction) = (self.keys.choose(&mut self.rng).unwrap(), Transaction::new());
        transaction.put((ORDER_TABLE, key, &self.order_count.to_string()), &Row::new());
        // The hottest written row selects the home, so the stock usually needs intents.
        (0..5).for_each(|_| _ = transaction.put(("homes", key), &Row::new()));
        transaction
    }
}

fn add_condition<const IS_UPDATE: bool>(
    operation: &mut OperationBuilder<'_, IS_UPDATE>,
    min_available: i64,
    has_label: bool,
    rng: &mut SmallRng,
) {
    operation.if_field("available", Comparison::Gte, min_available);
    if has_label {
        operation.set_label("sold_out");
    }
    if rng.random_ratio(1, 3) {
        operation.return_on_failure();
    }
}

/// Adds a field that makes the encoding of `row` exactly `row_bytes` long.
fn pad_row(row: Row, row_bytes: usize) -> Row {
    let lengths = (0..row_bytes).rev();
    let mut rows = lengths.map(|length| row.clone().with("note", &*"x".repeat(length)));
    rows.find(|row| row.to_ref().as_bytes().len() == row_bytes).expect("row_bytes is reachable")
}
