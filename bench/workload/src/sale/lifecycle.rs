//! The whole life of an order: held over several warehouses, then paid, cancelled or left to expire.
//!
//! Each line has a hold row, whose `on_expire` returns its unit. A payment or a cancellation deletes all holds
//! of its order on condition that they exist, so each unit is sold or returned exactly once.

use std::collections::VecDeque;
use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;
use smallvec::SmallVec;
use stampede_client::{Commit, Failure, OnExpire, TransactionOptions};
use stampede_protocol::error::ErrorCode;
use stampede_protocol::result::read_choice_result;
use stampede_protocol::time::Timestamp;
use stampede_protocol::{Comparison, Placeholder, Row, RowRef, Scan, Transaction, Value};

use super::rows::{
    AVAILABLE_FIELD, KeyBytes, PAID_STATUS, RowBuilder, STATUS_FIELD, Tables, WAREHOUSES,
    format_item_key, format_shopper_key,
};
use super::{Basket, DataSet, Digest, ItemId, OrderId, OrderLog, SaleMix, ShopperId};
use crate::load::TransactionType;
use crate::session::{Plan, Workload};

const BASKET_SIZES: [usize; 10] = [1, 1, 1, 1, 2, 2, 3, 4, 8, 20];
const LISTED_ORDER_COUNT: u32 = 10;
const SOLD_OUT_LABEL: &str = "sold_out";

/// One step in the life of an order.
pub struct LifecycleRequest {
    step: TransactionType,
    id: OrderId,
    shopper: ShopperId,
    items: Basket,
    /// The chosen warehouse of each item, once the hold has committed.
    warehouses: SmallVec<[&'static str; 4]>,
}

/// The workload of one generator thread.
pub struct LifecycleWorkload {
    tables: Tables,
    mix: SaleMix,
    hold_time: Duration,
    /// Held orders whose shoppers will pay or cancel, oldest first.
    open_orders: VecDeque<LifecycleRequest>,
    rows: RowBuilder,
    transaction: Transaction,
    options: TransactionOptions,
    log: OrderLog,
}

/// Appends the hold of one unit of each of `items` to the empty `transaction`.
pub fn encode_hold(
    transaction: &mut Transaction,
    tables: &Tables,
    rows: &mut RowBuilder,
    (shopper, id): (ShopperId, OrderId),
    items: &[ItemId],
    hold_time: Duration,
) {
    let get_choice = |line_index: usize| Placeholder::Chosen(2 * line_index as u32);
    for (line_index, &item) in items.iter().enumerate() {
        let key = format_item_key(item);
        transaction
            .update_first_of(&tables.stock, &key, WAREHOUSES)
            .if_field(AVAILABLE_FIELD, Comparison::Gte, 1)
            .add(AVAILABLE_FIELD, -1)
            .set_label(SOLD_OUT_LABEL)
            .return_on_failure();
        let on_expire = OnExpire::new().with_update(
            &tables.stock,
            get_choice(line_index),
            [(AVAILABLE_FIELD, 1)],
        );
        transaction
            .put(
                (tables.holds.as_str(), &key, &format_hold_sort_key(id, line_index)),
                RowRef::default(),
            )
            .set_ttl(hold_time)
            .set_on_expire(&on_expire);
    }
    let warehouses =
        Value::List((0..items.len()).map(get_choice).map(Value::Placeholder).collect());
    let order = rows
        .build_order(items)
        .clone()
        .with("time", Placeholder::CommitTime)
        .with("warehouses", warehouses);
    let key = format_shopper_key(shopper);
    transaction.insert((tables.orders.as_str(), &key, &id.to_bytes()), &order);
    transaction.delete((tables.carts.as_str(), &key));
}

fn format_hold_sort_key(id: OrderId, line_index: usize) -> KeyBytes {
    id.to_bytes().into_iter().chain((line_index as u16).to_be_bytes()).collect()
}

impl LifecycleWorkload {
    /// Creates a workload on `data_set`, which has warehouses, with the items and shoppers of `mix`. If that has
    /// only checkouts, each has its basket size, and expires.
    pub fn new(data_set: &DataSet, mix: SaleMix, hold_time: Duration) -> Self {
        Self {
            tables: data_set.tables.clone(),
            mix,
            hold_time,
            open_orders: VecDeque::new(),
            rows: RowBuilder::default(),
            transaction: Transaction::new(),
            options: TransactionOptions::default(),
            log: OrderLog::new(data_set.load_id),
        }
    }

    /// Returns the next step of the oldest held order, unless its shopper abandons it.
    fn take_next_step(&mut self, rng: &mut SmallRng) -> Option<LifecycleRequest> {
        let order = self.open_orders.pop_front()?;
        match rng.random_range(0..100) {
            0..70 => Some(LifecycleRequest { step: TransactionType::Pay, ..order }),
            70..85 => Some(LifecycleRequest { step: TransactionType::Cancel, ..order }),
            _ => None,
        }
    }

    fn has_only_holds(&self) -> bool {
        self.mix.checkout_percent == 100
    }

    /// Takes the outcome of a hold. Returns whether a correct server can give it.
    fn record_hold(
        &mut self,
        mut request: LifecycleRequest,
        outcome: &Result<Commit, Failure>,
    ) -> bool {
        let mut results = match outcome {
            Ok(commit) => &commit.results[..],
            Err(Failure { error, label, .. }) if error.code == ErrorCode::ConditionFailed => {
                // The warehouses have only the units that earlier lines of the same item would have taken.
                let line_count = error.operation_index.map_or(0, |index| index as usize / 2 + 1);
                let Some([earlier_items @ .., item]) = request.items.get(..line_count) else {
                    return false;
                };
                let earlier_count = earlier_items.iter().filter(|&other| other == item).count();
                let get_count = |row: &Option<Row>| row.as_ref()?.get_integer(AVAILABLE_FIELD);
                let unit_count =
                    error.rows.as_ref().and_then(|rows| rows.0.iter().map(get_count).sum());
                return label.as_deref() == Some(SOLD_OUT_LABEL)
                    && unit_count == Some(earlier_count as i64);
            }
            Err(_) => return true,
        };
        while let Ok(sort_key) = read_choice_result(&mut results) {
            request
                .warehouses
                .extend(WAREHOUSES.into_iter().find(|name| name.as_bytes() == sort_key));
        }
        let is_complete = request.warehouses.len() == request.items.len();
        if !self.has_only_holds() {
            self.open_orders.push_back(request);
        }
        is_complete
    }
}

impl Workload for LifecycleWorkload {
    type Request = LifecycleRequest;
    type Output = OrderLog;

    fn draw_request(
        &mut self,
        _: Timestamp,
        rng: &mut SmallRng,
    ) -> (TransactionType, Self::Request) {
        let percent = rng.random_range(0..100);
        let next_step = if percent < 40 { self.take_next_step(rng) } else { None };
        let request = next_step.unwrap_or_else(|| {
            let (step, basket_size) = match percent {
                _ if self.has_only_holds() => (TransactionType::Checkout, self.mix.basket_size),
                70.. => (TransactionType::Checkout, BASKET_SIZES[percent % BASKET_SIZES.len()]),
                _ => (TransactionType::ListOrders, 0),
            };
            let (shopper, items) =
                (self.mix.draw_cart(rng).shopper, self.mix.draw_basket(basket_size, rng));
            LifecycleRequest {
                step,
                id: self.log.issue_id(),
                shopper,
                items,
                warehouses: SmallVec::new(),
            }
        });
        (request.step, request)
    }

    fn encode_request(&mut self, request: &Self::Request) -> Plan<'_> {
        let Self { tables, transaction, rows, .. } = self;
        let (key, sort_key) = (format_shopper_key(request.shopper), request.id.to_bytes());
        let order_key = (tables.orders.as_str(), &key, &sort_key);
        transaction.clear();
        for (line_index, (&item, warehouse)) in
            request.items.iter().zip(&request.warehouses).enumerate()
        {
            let key = format_item_key(item);
            transaction
                .delete((
                    tables.holds.as_str(),
                    &key,
                    &format_hold_sort_key(request.id, line_index),
                ))
                .if_exists(true);
            if request.step == TransactionType::Cancel {
                transaction
                    .update((tables.stock.as_str(), &key, warehouse))
                    .add(AVAILABLE_FIELD, 1);
            }
        }
        match request.step {
            TransactionType::Checkout => encode_hold(
                transaction,
                tables,
                rows,
                (request.shopper, request.id),
                &request.items,
                self.hold_time,
            ),
            TransactionType::Pay => {
                _ = transaction.update(order_key).set(STATUS_FIELD, PAID_STATUS)
            }
            TransactionType::Cancel => _ = transaction.delete(order_key),
            _ => {
                let newest_orders = Scan::new().with_reverse(true).with_limit(LISTED_ORDER_COUNT);
                transaction.scan(&tables.orders, &key, &newest_orders);
            }
        }
        Plan::OneShot(transaction, &self.options)
    }

    fn handle_outcome(
        &mut self,
        request: Self::Request,
        outcome: &Result<Commit, Failure>,
        _: Timestamp,
    ) {
        match request.step {
            TransactionType::Checkout => {
                self.log.ledger.wrong_answer_count += u64::from(!self.record_hold(request, outcome))
            }
            TransactionType::Pay => self.log.record_change(
                Digest::from_order(request.id, request.shopper, &request.items),
                outcome,
            ),
            _ => {}
        }
    }

    fn finish(self) -> OrderLog {
        self.log
    }
}
