//! The whole life of an order: priced and reserved, then paid, cancelled or left to expire.
//!
//! A reservation writes a hold row with a time to live. Payment requires the hold, and the return
//! of abandoned stock requires its absence, so exactly one of them can succeed.

use std::collections::VecDeque;
use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;
use stampede_client::{Commit, Failure, TransactionOptions};
use stampede_protocol::error::ErrorCode;
use stampede_protocol::time::Timestamp;
use stampede_protocol::{Comparison, OperationResult, Row, Scan, Transaction};

use super::rows::{
    AVAILABLE_FIELD, PRICE_FIELD, RowBuilder, Tables, format_item_key, format_shopper_key,
};
use super::{Basket, DataSet, Digest, OrderId, OrderLog, SaleMix, ShopperId};
use crate::load::TransactionType;
use crate::session::{Plan, Workload};

const HOLD_TIME: Duration = Duration::from_secs(1);
/// Allows for the difference between the generator's clock and the partition's.
const EXPIRY_MARGIN: Duration = Duration::from_millis(500);
const BASKET_SIZES: [usize; 10] = [1, 1, 1, 1, 2, 2, 3, 4, 8, 20];
const LISTED_ORDER_COUNT: u32 = 10;

/// One step in the life of an order.
pub struct LifecycleRequest {
    step: TransactionType,
    id: OrderId,
    shopper: ShopperId,
    items: Basket,
}

/// The workload of one generator thread.
pub struct LifecycleWorkload {
    tables: Tables,
    mix: SaleMix,
    /// Reserved orders whose shoppers will pay or cancel, oldest first.
    open_orders: VecDeque<LifecycleRequest>,
    /// Reserved orders that nobody will pay, each with a time by which its hold has expired.
    abandoned_orders: VecDeque<(Timestamp, LifecycleRequest)>,
    rows: RowBuilder,
    transaction: Transaction,
    options: TransactionOptions,
    log: OrderLog,
}

impl LifecycleWorkload {
    /// Creates a workload on `data_set`, which has prices, with the items and shoppers of `mix`.
    pub fn new(data_set: &DataSet, mix: SaleMix) -> Self {
        Self {
            tables: data_set.tables.clone(),
            mix,
            open_orders: VecDeque::new(),
            abandoned_orders: VecDeque::new(),
            rows: RowBuilder::default(),
            transaction: Transaction::new(),
            options: TransactionOptions::default(),
            log: OrderLog::new(data_set.load_id),
        }
    }

    fn abandon_order(&mut self, order: LifecycleRequest, now: Timestamp) {
        let request = LifecycleRequest { step: TransactionType::Expire, ..order };
        self.abandoned_orders.push_back((now + HOLD_TIME + EXPIRY_MARGIN, request));
    }

    /// Returns the next step of an order that has been reserved, if one is due.
    fn take_next_step(&mut self, now: Timestamp, rng: &mut SmallRng) -> Option<LifecycleRequest> {
        if let Some((_, request)) = self.abandoned_orders.pop_front_if(|(time, _)| *time <= now) {
            return Some(request);
        }
        let order = self.open_orders.pop_front()?;
        match rng.random_range(0..100) {
            0..70 => Some(LifecycleRequest { step: TransactionType::Pay, ..order }),
            70..85 => Some(LifecycleRequest { step: TransactionType::Cancel, ..order }),
            _ => {
                self.abandon_order(order, now);
                None
            }
        }
    }
}

impl Workload for LifecycleWorkload {
    type Request = LifecycleRequest;
    type Output = OrderLog;

    fn draw_request(
        &mut self,
        arrival: Timestamp,
        rng: &mut SmallRng,
    ) -> (TransactionType, Self::Request) {
        let percent = rng.random_range(0..100);
        let next_step = if percent < 40 { self.take_next_step(arrival, rng) } else { None };
        let request = next_step.unwrap_or_else(|| {
            let (step, basket_size) = match percent {
                70.. => (TransactionType::Checkout, BASKET_SIZES[percent % BASKET_SIZES.len()]),
                _ => (TransactionType::ListOrders, 0),
            };
            let (shopper, items) =
                (self.mix.draw_cart(rng).shopper, self.mix.draw_basket(basket_size, rng));
            LifecycleRequest { step, id: self.log.issue_id(), shopper, items }
        });
        (request.step, request)
    }

    fn encode_request(&mut self, request: &Self::Request) -> Plan<'_> {
        let Self { tables, transaction, .. } = self;
        let (key, sort_key) = (format_shopper_key(request.shopper), request.id.to_bytes());
        let order_key = (tables.orders.as_str(), &key, &sort_key);
        let hold_key = (tables.holds.as_str(), &key, &sort_key);
        transaction.clear();
        match request.step {
            TransactionType::Checkout => {
                for &item in &request.items {
                    transaction.get((tables.prices.as_str(), &format_item_key(item)));
                }
                return Plan::Interactive(transaction);
            }
            TransactionType::Pay => {
                transaction.delete(hold_key).if_exists(true);
                transaction.update(order_key).if_exists(true).set("status", "paid");
            }
            TransactionType::Cancel | TransactionType::Expire => {
                let mut delete_hold = transaction.delete(hold_key);
                if request.step == TransactionType::Expire {
                    delete_hold.if_exists(false);
                }
                transaction.delete(order_key).if_field("status", Comparison::Eq, "reserved");
                for &item in &request.items {
                    transaction
                        .update((tables.stock.as_str(), &format_item_key(item)))
                        .add(AVAILABLE_FIELD, 1);
                }
            }
            _ => {
                let newest_orders = Scan::new().with_reverse(true).with_limit(LISTED_ORDER_COUNT);
                transaction.scan(&tables.orders, &key, &newest_orders);
            }
        }
        Plan::OneShot(transaction, &self.options)
    }

    fn decide_writes(
        &mut self,
        request: &mut Self::Request,
        prices: &[OperationResult],
    ) -> Option<&Transaction> {
        let Self { tables, transaction, rows, .. } = self;
        let get_price = |result: &OperationResult| result.get_row()?.get_integer(PRICE_FIELD);
        let total =
            Row::new().with(PRICE_FIELD, prices.iter().map(get_price).sum::<Option<i64>>()?);
        transaction.clear();
        for &item in &request.items {
            transaction
                .update((tables.stock.as_str(), &format_item_key(item)))
                .if_field(AVAILABLE_FIELD, Comparison::Gte, 1)
                .add(AVAILABLE_FIELD, -1);
        }
        let (key, sort_key) = (format_shopper_key(request.shopper), request.id.to_bytes());
        transaction
            .insert((tables.orders.as_str(), &key, &sort_key), rows.build_order(&request.items));
        transaction.insert((tables.holds.as_str(), &key, &sort_key), &total).set_ttl(HOLD_TIME);
        transaction.delete((tables.carts.as_str(), &key));
        Some(transaction)
    }

    fn handle_outcome(
        &mut self,
        request: Self::Request,
        outcome: &Result<Commit, Failure>,
        now: Timestamp,
    ) {
        let order = Digest::from_order(request.id, request.shopper, &request.items);
        let code = outcome.as_ref().err().map(|failure| failure.error.code);
        match request.step {
            TransactionType::Checkout => self.log.record_change(order, outcome),
            TransactionType::Cancel | TransactionType::Expire => {
                self.log.record_change(order.scale(-1), outcome);
            }
            _ => {}
        }
        match (request.step, code) {
            (TransactionType::Checkout, None) => self.open_orders.push_back(request),
            // The hold expired before the payment, or has not expired yet after a failover.
            (TransactionType::Pay | TransactionType::Expire, Some(ErrorCode::ConditionFailed)) => {
                self.abandon_order(request, now);
            }
            (_, Some(ErrorCode::ConditionFailed)) => self.log.ledger.wrong_answer_count += 1,
            _ => {}
        }
    }

    fn finish(self) -> OrderLog {
        self.log
    }
}
