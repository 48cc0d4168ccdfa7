//! Draws the requests of a hold history, and records their answers.

use rand::Rng;
use rand::seq::{IndexedRandom, index};
use rustc_hash::FxHashMap;
use stampede_client::{Commit, Failure, IdempotencyKey, TransactionOptions};
use stampede_protocol::Transaction;

use super::request::{RequestEncoder, WAREHOUSE_CAPACITY, decode_answer};
use super::{HoldAnswer, HoldEvent, HoldHistory, HoldRequest, OrderLine};

/// Orders use a window of this many items, which advances by one after [`ORDERS_PER_ITEM`] orders. So each
/// item sells out, and gets units back, several times.
const ACTIVE_ITEM_COUNT: usize = 3;
const ORDERS_PER_ITEM: usize = 20;

/// The generator and the recorder of one [`HoldHistory`].
pub struct HoldGenerator {
    encoder: RequestEncoder,
    history: HoldHistory,
    /// The warehouses of each acknowledged order.
    warehouses: FxHashMap<usize, Vec<usize>>,
    /// Those orders, the latest last.
    held_orders: Vec<usize>,
}

impl HoldGenerator {
    /// Creates a generator whose rows differ from those of any other `run_id`.
    pub fn new(run_id: u32) -> Self {
        Self {
            encoder: RequestEncoder(run_id),
            history: HoldHistory {
                warehouse_capacity: WAREHOUSE_CAPACITY,
                ..HoldHistory::default()
            },
            warehouses: FxHashMap::default(),
            held_orders: Vec::new(),
        }
    }

    /// Returns the history so far.
    pub fn get_history(&self) -> &HoldHistory {
        &self.history
    }

    /// Draws the next request. An order may get several payments and cancellations.
    pub fn draw_request(&mut self, rng: &mut impl Rng) -> HoldRequest {
        let orders = &mut self.history.orders;
        let first_item = orders.len() / ORDERS_PER_ITEM;
        let recent_order = self.held_orders[self.held_orders.len().saturating_sub(4)..].choose(rng);
        match (rng.random_range(0..100), recent_order) {
            (0..12, Some(&order)) => HoldRequest::Pay(order),
            (12..27, Some(&order)) => HoldRequest::Cancel(order),
            (27..31, Some(&order)) => HoldRequest::Resend(order),
            (31..38, Some(&order)) => HoldRequest::Duplicate(order),
            (38..50, _) => {
                HoldRequest::ReadItem(first_item + rng.random_range(0..ACTIVE_ITEM_COUNT))
            }
            _ => {
                let line_count = rng.random_range(1..=ACTIVE_ITEM_COUNT);
                let offsets = index::sample(rng, ACTIVE_ITEM_COUNT, line_count).into_iter();
                let create_line = |offset| OrderLine {
                    item: first_item + offset,
                    quantity: rng.random_range(1..=3),
                };
                orders.push(offsets.map(create_line).collect());
                HoldRequest::Hold(orders.len() - 1)
            }
        }
    }

    /// Returns the reads that must succeed after the last write has ended.
    pub fn list_final_reads(&self) -> Vec<HoldRequest> {
        let order_count = self.history.orders.len();
        let items = 0..order_count / ORDERS_PER_ITEM + ACTIVE_ITEM_COUNT;
        (0..order_count)
            .map(HoldRequest::ReadOrder)
            .chain(items.map(HoldRequest::ReadItem))
            .collect()
    }

    /// Records that `request` starts, and returns the index of its event.
    pub fn record_invocation(&mut self, request: HoldRequest, start_us: u64) -> usize {
        self.history.events.push(HoldEvent {
            start_us,
            end_us: u64::MAX,
            request,
            answer: HoldAnswer::Unknown,
        });
        self.history.events.len() - 1
    }

    /// Encodes the request of the event `index`.
    pub fn encode_request(&self, index: usize) -> (Transaction, TransactionOptions) {
        use HoldRequest::*;
        let (encoder, orders, request) =
            (&self.encoder, &self.history.orders, self.history.events[index].request);
        let transaction = match request {
            Hold(order) | Resend(order) | Duplicate(order) => {
                encoder.encode_hold(order, &orders[order])
            }
            Pay(order) | Cancel(order) => encoder.encode_closing(
                order,
                &orders[order],
                &self.warehouses[&order],
                request == Pay(order),
            ),
            ReadItem(item) => encoder.encode_item_read(item),
            ReadOrder(order) => encoder.encode_order_read(order),
        };
        let mut options = TransactionOptions::default();
        if let Hold(order) | Resend(order) = request {
            // Half of the keys are in the partition of their order.
            let suffix = if order.is_multiple_of(2) { "" } else { "-key" };
            options.idempotency_key =
                Some(IdempotencyKey::new(encoder.format_order_key(order) + suffix));
        }
        (transaction, options)
    }

    /// Records the `outcome` of the event `index`. Returns whether it has committed.
    pub fn record_outcome(
        &mut self,
        index: usize,
        outcome: &Result<Commit, Failure>,
        end_us: u64,
    ) -> bool {
        let (transaction, _) = self.encode_request(index);
        let event = &mut self.history.events[index];
        (event.answer, event.end_us) =
            (decode_answer(event.request, &transaction, outcome), end_us);
        if let (HoldRequest::Hold(order), HoldAnswer::Order(Some(state))) =
            (event.request, &event.answer)
        {
            self.warehouses.insert(order, state.warehouses.clone());
            self.held_orders.push(order);
        }
        outcome.is_ok()
    }
}
