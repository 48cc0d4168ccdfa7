//! Encodes the requests of a hold history, and decodes their answers.
//!
//! A stock row counts the taken units, with a `default` of 0, so no row has to be loaded.

use stampede_client::{Commit, Failure};
use stampede_protocol::error::ErrorCode;
use stampede_protocol::operation::OnExpire;
use stampede_protocol::{Comparison, OperationResult, Placeholder, Row, Scan, Transaction, Value};

use super::{HoldAnswer, HoldRequest, ItemState, OrderLine, OrderState, WAREHOUSES};

pub(super) const WAREHOUSE_CAPACITY: u16 = 8;
const STOCK_TABLE: &str = "hold_stock";
const HOLD_TABLE: &str = "hold_lines";
const ORDER_TABLE: &str = "hold_orders";
/// The lifetimes of holds. The short ones race with their payments.
const TTLS_MS: [u64; 5] = [2, 10, 40, 150, 600];

/// Encodes requests on partition keys that start with its run id.
pub(super) struct RequestEncoder(pub u32);

impl RequestEncoder {
    pub fn format_order_key(&self, order: usize) -> String {
        format!("{:x}-order-{order}", self.0)
    }

    fn format_item_key(&self, item: usize) -> String {
        format!("{:x}-item-{item}", self.0)
    }

    /// Like every write, it has one operation on the order, two for each line, and a `get` of the order.
    pub fn encode_hold(&self, order: usize, lines: &[OrderLine]) -> Transaction {
        let (mut transaction, order_key) = (Transaction::new(), self.format_order_key(order));
        let get_choice = |line_index: usize| Placeholder::Chosen(1 + 2 * line_index as u32);
        let warehouses =
            Value::List((0..lines.len()).map(get_choice).map(Value::Placeholder).collect());
        let row =
            Row::new().with("warehouses", warehouses).with("held_at", Placeholder::CommitTime);
        transaction.insert((ORDER_TABLE, &order_key), &row).set_label("duplicate");
        for (index, line) in lines.iter().enumerate() {
            let (key, quantity) = (self.format_item_key(line.item), i64::from(line.quantity));
            transaction
                .update_first_of(STOCK_TABLE, &key, WAREHOUSES)
                .if_field_or("taken", Comparison::Lte, i64::from(WAREHOUSE_CAPACITY) - quantity, 0)
                .add("taken", quantity)
                .return_on_failure();
            let on_expire =
                OnExpire::new().with_update(STOCK_TABLE, get_choice(index), [("taken", -quantity)]);
            transaction
                .put((HOLD_TABLE, &key, &order.to_string()), &Row::new())
                .set_ttl_ms(TTLS_MS[order % TTLS_MS.len()])
                .set_on_expire(&on_expire);
        }
        transaction.get((ORDER_TABLE, &order_key));
        transaction.set_retain_results(true);
        transaction
    }

    /// Encodes the payment of an order, or else its cancellation.
    pub fn encode_closing(
        &self,
        order: usize,
        lines: &[OrderLine],
        warehouses: &[usize],
        is_payment: bool,
    ) -> Transaction {
        let (mut transaction, order_key) = (Transaction::new(), self.format_order_key(order));
        let (time_field, stock_field, sign) =
            if is_payment { ("paid_at", "sold", 1) } else { ("cancelled_at", "taken", -1) };
        transaction.update((ORDER_TABLE, &order_key)).set(time_field, Placeholder::CommitTime);
        for (line, &warehouse) in lines.iter().zip(warehouses) {
            let key = self.format_item_key(line.item);
            transaction.delete((HOLD_TABLE, &key, &order.to_string())).if_exists(true);
            transaction
                .update((STOCK_TABLE, &key, WAREHOUSES[warehouse]))
                .add(stock_field, sign * i64::from(line.quantity));
        }
        transaction.get((ORDER_TABLE, &order_key));
        transaction
    }

    pub fn encode_item_read(&self, item: usize) -> Transaction {
        let mut transaction = Transaction::new();
        for table in [STOCK_TABLE, HOLD_TABLE] {
            transaction.scan(table, self.format_item_key(item), &Scan::new());
        }
        transaction
    }

    pub fn encode_order_read(&self, order: usize) -> Transaction {
        let mut transaction = Transaction::new();
        transaction.get((ORDER_TABLE, &self.format_order_key(order)));
        transaction
    }
}

/// Decodes the `outcome` of `transaction`, which encodes `request`.
pub(super) fn decode_answer(
    request: HoldRequest,
    transaction: &Transaction,
    outcome: &Result<Commit, Failure>,
) -> HoldAnswer {
    let failure = match outcome {
        Ok(commit) => {
            let results = commit.decode_results(transaction).unwrap_or_default();
            let answer = match request {
                HoldRequest::ReadItem(_) => decode_item(&results).map(HoldAnswer::Item),
                _ => decode_order(&results, commit).map(HoldAnswer::Order),
            };
            return answer.unwrap_or_else(|| {
                HoldAnswer::Malformed(format!("{results:?} at {:?}", commit.timestamp))
            });
        }
        Err(failure) => failure,
    };
    match failure.error.code {
        ErrorCode::ConditionFailed => {
            let get_taken = |row: &Option<Row>| {
                row.as_ref().and_then(|row| row.get_integer("taken")).unwrap_or(0) as i32
            };
            HoldAnswer::Rejected {
                line: failure
                    .error
                    .operation_index
                    .and_then(|index| Some(index.checked_sub(1)? as usize / 2)),
                taken: failure.error.rows.iter().flat_map(|rows| &rows.0).map(get_taken).collect(),
            }
        }
        ErrorCode::InvalidRequest | ErrorCode::LimitExceeded | ErrorCode::AlreadyCommitted => {
            HoldAnswer::Malformed(failure.to_string())
        }
        code if code.is_retryable() => HoldAnswer::Aborted,
        _ => HoldAnswer::Unknown,
    }
}

/// Returns `None` if the row is malformed, or contradicts the chosen sort keys or the timestamp of `commit`.
fn decode_order(results: &[OperationResult], commit: &Commit) -> Option<Option<OrderState>> {
    let Some(row) = results.last()?.get_row() else { return Some(None) };
    let names = row.get_field("warehouses")?.as_list()?.iterate();
    let state = OrderState {
        warehouses: names
            .map(|name| find_warehouse(name.as_str()?.as_bytes()))
            .collect::<Option<_>>()?,
        held_at: row.get_integer("held_at")?,
        paid_at: row.get_integer("paid_at"),
        cancelled_at: row.get_integer("cancelled_at"),
    };
    let mut choices =
        results.iter().filter_map(OperationResult::get_sort_key).zip(&state.warehouses);
    let latest_us = state.paid_at.or(state.cancelled_at).unwrap_or(state.held_at);
    let is_consistent = choices.all(|(sort_key, &index)| find_warehouse(sort_key) == Some(index))
        && commit
            .get_exact_timestamp()
            .is_none_or(|timestamp| timestamp.0 / 1000 == latest_us as u64);
    is_consistent.then_some(Some(state))
}

fn decode_item(results: &[OperationResult]) -> Option<ItemState> {
    let mut state = ItemState::default();
    for stock in &results.first()?.get_page()?.rows {
        let index = find_warehouse(&stock.sort_key)?;
        state.taken[index] = stock.row.get_integer("taken")?.try_into().ok()?;
        state.sold[index] = stock.row.get_integer("sold").unwrap_or(0).try_into().ok()?;
    }
    for hold in &results.last()?.get_page()?.rows {
        state.holds.push(str::from_utf8(&hold.sort_key).ok()?.parse().ok()?);
    }
    Some(state)
}

fn find_warehouse(sort_key: &[u8]) -> Option<usize> {
    WAREHOUSES.iter().position(|name| name.as_bytes() == sort_key)
}
