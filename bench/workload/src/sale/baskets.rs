//! Shoppers who price and buy baskets of many popular items, so that reads and additions conflict.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;
use stampede_client::{Commit, Failure, TransactionOptions};
use stampede_protocol::error::ErrorCode;
use stampede_protocol::time::Timestamp;
use stampede_protocol::{OperationResult, Transaction};

use super::rows::{RequestEncoder, has_valid_stock};
use super::{Basket, CartId, DataSet, Digest, OrderId, OrderLog, SaleMix, SaleRequest};
use crate::load::TransactionType;
use crate::session::{Plan, Workload};

/// The sizes and the kinds of baskets.
#[derive(clap::Args, Clone, Copy, Debug)]
pub struct BasketMix {
    /// baskets: the fewest items; the logarithm of the size is uniform
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u16).range(1..=2000))]
    pub min_basket_size: u16,
    /// baskets: the most items
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u16).range(1..=2000))]
    pub max_basket_size: u16,
    /// baskets: the share of transactions that only read their items
    #[arg(long, default_value_t = 50, value_parser = clap::value_parser!(u32).range(..=100))]
    pub read_percent: u32,
    /// baskets: the share of checkouts that first read their items interactively
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u32).range(..=100))]
    pub interactive_percent: u32,
    /// baskets: the timeout of the clients that resubmit
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u64).range(1..=600_000))]
    pub resubmission_timeout_ms: u64,
}

impl BasketMix {
    /// Draws a mix.
    pub fn draw_random(self, rng: &mut impl Rng) -> Self {
        let max_basket_size = rng.random_range(2..=200);
        Self {
            min_basket_size: rng.random_range(1..=max_basket_size.min(20)),
            max_basket_size,
            read_percent: rng.random_range(0..=90),
            interactive_percent: if rng.random() { rng.random_range(1..=5) } else { 0 },
            ..self
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum BasketAction {
    Read,
    Checkout,
    InteractiveCheckout,
}

/// One transaction of a [`BasketWorkload`].
pub struct BasketRequest {
    action: BasketAction,
    items: Basket,
    cart: CartId,
    order_id: OrderId,
    /// Whether it was last sent with [`BasketMix::resubmission_timeout_ms`].
    has_short_timeout: Cell<bool>,
}

/// The workload of one generator thread, on stock that never sells out.
pub struct BasketWorkload {
    baskets: BasketMix,
    population: SaleMix,
    encoder: RequestEncoder,
    options: TransactionOptions,
    short_options: TransactionOptions,
    is_resubmitting: Arc<AtomicBool>,
    log: OrderLog,
}

impl BasketWorkload {
    /// Creates a workload that draws its items and shoppers from `population`. While
    /// `is_resubmitting` is set, one-shot transactions have a short timeout and are repeated.
    pub fn new(
        data_set: &DataSet,
        population: SaleMix,
        baskets: BasketMix,
        is_resubmitting: Arc<AtomicBool>,
    ) -> Self {
        Self {
            baskets,
            population,
            encoder: RequestEncoder::new(data_set.tables.clone()),
            options: TransactionOptions::default(),
            short_options: TransactionOptions::default()
                .with_timeout(Duration::from_millis(baskets.resubmission_timeout_ms)),
            is_resubmitting,
            log: OrderLog::new(data_set.load_id),
        }
    }

    fn record_outcome(&mut self, request: &BasketRequest, outcome: &Result<Commit, Failure>) {
        let BasketRequest { action, ref items, cart, order_id, .. } = *request;
        let is_wrong = match outcome {
            Ok(commit) => action == BasketAction::Read && !has_valid_stock(&commit.results, items),
            Err(failure) => failure.error.code == ErrorCode::ConditionFailed,
        };
        self.log.ledger.wrong_answer_count += u64::from(is_wrong);
        if action != BasketAction::Read {
            let order = Digest::from_order(order_id, cart.shopper, items);
            self.log.record_change(order, outcome);
        }
    }
}

impl BasketRequest {
    fn encode_checkout<'a>(&self, encoder: &'a mut RequestEncoder) -> &'a Transaction {
        encoder.encode_request(&SaleRequest::Checkout(self.cart, self.items.clone()), self.order_id)
    }
}

impl Workload for BasketWorkload {
    type Request = BasketRequest;
    type Output = OrderLog;

    fn draw_request(
        &mut self,
        _: Timestamp,
        rng: &mut SmallRng,
    ) -> (TransactionType, BasketRequest) {
        let min_size = f64::from(self.baskets.min_basket_size);
        let size_ratio = f64::from(self.baskets.max_basket_size + 1) / min_size;
        let size = (min_size * size_ratio.powf(rng.random())) as usize;
        let (transaction_type, action) = if rng.random_ratio(self.baskets.read_percent, 100) {
            (TransactionType::ReadStock, BasketAction::Read)
        } else if rng.random_ratio(self.baskets.interactive_percent, 100) {
            (TransactionType::Checkout, BasketAction::InteractiveCheckout)
        } else {
            (TransactionType::Checkout, BasketAction::Checkout)
        };
        let items = self.population.draw_basket(size, rng);
        let cart = self.population.draw_cart(rng);
        let (order_id, has_short_timeout) = (self.log.issue_id(), Cell::new(false));
        (transaction_type, BasketRequest { action, items, cart, order_id, has_short_timeout })
    }

    fn encode_request(&mut self, request: &BasketRequest) -> Plan<'_> {
        let is_short = self.is_resubmitting.load(Ordering::Relaxed);
        request
            .has_short_timeout
            .set(is_short && request.action != BasketAction::InteractiveCheckout);
        let options = if is_short { &self.short_options } else { &self.options };
        let encoder = &mut self.encoder;
        match request.action {
            BasketAction::Read => {
                Plan::OneShot(encoder.encode_stock_reads(&request.items), options)
            }
            BasketAction::Checkout => Plan::OneShot(request.encode_checkout(encoder), options),
            BasketAction::InteractiveCheckout => {
                Plan::Interactive(encoder.encode_stock_reads(&request.items))
            }
        }
    }

    fn decide_writes(
        &mut self,
        request: &mut BasketRequest,
        _: &[OperationResult],
    ) -> Option<&Transaction> {
        Some(request.encode_checkout(&mut self.encoder))
    }

    /// An order with an unknown outcome may exist, so the next one has a new id.
    fn prepare_resubmission(
        &mut self,
        request: &mut BasketRequest,
        outcome: &Result<Commit, Failure>,
    ) -> bool {
        if request.has_short_timeout.get() {
            self.record_outcome(request, outcome);
            request.order_id = self.log.issue_id();
        }
        request.has_short_timeout.get()
    }

    fn handle_outcome(
        &mut self,
        request: BasketRequest,
        outcome: &Result<Commit, Failure>,
        _: Timestamp,
    ) {
        self.record_outcome(&request, outcome);
    }

    fn finish(self) -> OrderLog {
        self.log
    }
}
