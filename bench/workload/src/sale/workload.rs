//! Sends the requests of a sale to Stampede and checks their answers.

use rand::rngs::SmallRng;
use stampede_client::{Commit, Failure, TransactionOptions};
use stampede_protocol::error::ErrorCode;
use stampede_protocol::time::Timestamp;
use stampede_protocol::{OperationResult, Transaction};

use super::mix::SUPPLIER;
use super::rows::{RequestEncoder, format_shopper_key, has_valid_stock};
use super::{DataSet, Digest, ItemId, OrderId, OrderLog, RequestSource, SaleFeatures, SaleRequest};
use crate::load::TransactionType;
use crate::session::{Plan, Workload};

/// How a checkout takes its stock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum CheckoutStyle {
    /// One request with guarded decrements
    #[default]
    OneShot,
    /// Like one-shot, with an idempotency key
    Keyed,
    /// Like keyed, with the shopper as the scope of the key
    Scoped,
    /// The client reads the stock rows, then writes the counts that it computed
    Interactive,
}

/// The workload of one generator thread, which takes its requests from `Source`.
pub struct SaleWorkload<Source> {
    source: Source,
    style: CheckoutStyle,
    encoder: RequestEncoder,
    options: TransactionOptions,
    key_scope: Vec<u8>,
    log: OrderLog,
    records_commit_times: bool,
}

impl<Source> SaleWorkload<Source> {
    /// Creates a workload on `data_set` with a new stream of orders.
    pub fn new(data_set: &DataSet, style: CheckoutStyle, source: Source) -> Self {
        Self::with_features(data_set, style, source, &SaleFeatures::default())
    }

    /// Like [`Self::new`], for the mix that has `features`.
    pub fn with_features(
        data_set: &DataSet,
        style: CheckoutStyle,
        source: Source,
        features: &SaleFeatures,
    ) -> Self {
        Self {
            source,
            style,
            encoder: RequestEncoder::with_features(data_set.tables.clone(), features),
            records_commit_times: features.is_production(),
            options: TransactionOptions::default(),
            key_scope: Vec::new(),
            log: OrderLog::new(data_set.load_id),
        }
    }

    /// Notes the item of a failed decrement for the audit, which requires it to be sold out.
    fn record_rejection(&mut self, items: &[ItemId], failure: &Failure) {
        let find_line = |index| self.encoder.find_line(items, index as usize);
        match failure.error.operation_index.map(find_line) {
            // A basket with several units of an item can fail while one unit remains.
            Some(Some(units)) if items.iter().filter(|&&item| item == units[0]).count() > 1 => {}
            Some(Some(units)) => _ = self.log.ledger.sold_out_items.insert(units[0]),
            // No price changes, and the id of the order was unused.
            Some(None) => self.log.ledger.wrong_answer_count += 1,
            None => {}
        }
    }
}

impl<Source: RequestSource> Workload for SaleWorkload<Source> {
    type Request = (SaleRequest, OrderId);
    type Output = OrderLog;

    #[inline]
    fn draw_request(
        &mut self,
        _: Timestamp,
        rng: &mut SmallRng,
    ) -> (TransactionType, Self::Request) {
        let request = self.source.draw_request(rng);
        (self.source.get_type(&request), (request, self.log.issue_id()))
    }

    #[inline]
    fn encode_request(&mut self, (request, order_id): &Self::Request) -> Plan<'_> {
        match (request, self.style) {
            (SaleRequest::Checkout(_, items), CheckoutStyle::Interactive) => {
                Plan::Interactive(self.encoder.encode_stock_reads(items))
            }
            (SaleRequest::Checkout(cart, _), CheckoutStyle::Keyed | CheckoutStyle::Scoped) => {
                if self.style == CheckoutStyle::Scoped {
                    format_shopper_key(cart.shopper)[..].clone_into(&mut self.key_scope);
                }
                Plan::Keyed(self.encoder.encode_request(request, *order_id), &self.key_scope)
            }
            _ => Plan::OneShot(self.encoder.encode_request(request, *order_id), &self.options),
        }
    }

    fn decide_writes(
        &mut self,
        (request, order_id): &mut Self::Request,
        results: &[OperationResult],
    ) -> Option<&Transaction> {
        let SaleRequest::Checkout(cart, items) = request else { return None };
        self.encoder.encode_computed_checkout(*cart, items, *order_id, results)
    }

    #[inline]
    fn handle_outcome(
        &mut self,
        (request, order_id): Self::Request,
        outcome: &Result<Commit, Failure>,
        now: Timestamp,
    ) {
        match (request, outcome) {
            (SaleRequest::ReadStock(item), Ok(commit)) => {
                let is_correct = has_valid_stock(&commit.results, &[item]);
                self.log.ledger.wrong_answer_count += u64::from(!is_correct);
            }
            (SaleRequest::ViewCart(_, items), Ok(commit)) => {
                let is_correct = has_valid_stock(&commit.results, &items);
                self.log.ledger.wrong_answer_count += u64::from(!is_correct);
            }
            (SaleRequest::Checkout(_, items), Err(failure))
                if failure.error.code == ErrorCode::ConditionFailed =>
            {
                self.record_rejection(&items, failure);
            }
            (SaleRequest::Checkout(cart, items), _) => {
                if self.records_commit_times
                    && let Ok(Commit { transaction_id: Some(id), .. }) = outcome
                {
                    self.log.commit_times.record_event(id, now);
                }
                let order = Digest::from_order(order_id, cart.shopper, &items);
                self.log.record_change(order, outcome);
            }
            (SaleRequest::Restock(items), _) => {
                let record = Digest::from_order(order_id, SUPPLIER.shopper, &items);
                self.log.record_change(record, outcome);
            }
            _ => {}
        }
    }

    fn finish(self) -> OrderLog {
        self.log
    }
}
