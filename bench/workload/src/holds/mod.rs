//! Histories of stock holds, which use `first_of`, `on_expire`, placeholders, labels and retained results.
//!
//! A hold takes units of a few items, each from the first warehouse that has them. It is then paid, cancelled
//! or left to expire. [`HoldGenerator`] draws and records the requests, and [`check_holds`] checks the record.
//! Neither performs I/O.

mod check;
mod generator;
mod request;

use serde::{Deserialize, Serialize};

pub use self::check::check_holds;
pub use self::generator::HoldGenerator;

/// The sort keys of the stock rows, in the order of preference.
const WAREHOUSES: [&str; 3] = ["east", "north", "west"];

/// What clients sent and received. As JSON, `stampede check` reads it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HoldHistory {
    /// The initial units of each item in each warehouse.
    pub warehouse_capacity: u16,
    /// The lines of each order, indexed by its number. An order has an item at most once.
    pub orders: Vec<Vec<OrderLine>>,
    /// In the order of their start times.
    pub events: Vec<HoldEvent>,
}

/// The units of one item in an order.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct OrderLine {
    /// The item.
    pub item: usize,
    /// The number of units, which come from one warehouse.
    pub quantity: u8,
}

/// One request and its answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HoldEvent {
    /// When the request was sent.
    pub start_us: u64,
    /// When the answer arrived.
    pub end_us: u64,
    /// The request.
    pub request: HoldRequest,
    /// The answer.
    pub answer: HoldAnswer,
}

/// A transaction on the order or the item with the given number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HoldRequest {
    /// Inserts the order, and takes and holds its units.
    Hold(usize),
    /// Repeats an acknowledged hold under its idempotency key.
    Resend(usize),
    /// Repeats an acknowledged hold without a key.
    Duplicate(usize),
    /// Deletes the holds, which must exist, and counts their units as sold.
    Pay(usize),
    /// Deletes the holds, which must exist, and returns their units.
    Cancel(usize),
    /// Reads the stock and the holds of an item.
    ReadItem(usize),
    /// Reads an order after the last write.
    ReadOrder(usize),
}

/// The answer to a [`HoldRequest`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HoldAnswer {
    /// The client did not learn the outcome.
    Unknown,
    /// The request failed with a retryable error.
    Aborted,
    /// A condition was false.
    Rejected {
        /// The line whose stock or hold failed, or `None` for the order's row.
        line: Option<usize>,
        /// The taken units in each stock row that the error returned.
        taken: Vec<i32>,
    },
    /// The request committed, and left or found this order.
    Order(Option<OrderState>),
    /// The state of an item.
    Item(ItemState),
    /// No correct server gives the answer, for this reason.
    Malformed(String),
}

/// The row of an order. Times are commit times.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OrderState {
    /// The index of the chosen warehouse of each line.
    pub warehouses: Vec<usize>,
    /// When the hold committed.
    pub held_at: i64,
    /// When the payment did.
    pub paid_at: Option<i64>,
    /// When the cancellation did.
    pub cancelled_at: Option<i64>,
}

/// The rows of an item.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ItemState {
    /// The held and sold units of each warehouse.
    pub taken: [i32; WAREHOUSES.len()],
    /// The sold units of each warehouse.
    pub sold: [i32; WAREHOUSES.len()],
    /// The orders that have a hold.
    pub holds: Vec<usize>,
}
