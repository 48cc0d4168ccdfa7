//! The keys and rows of a sale, and the transaction of each request.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use smallvec::SmallVec;
use stampede_protocol::result::read_get_result;
use stampede_protocol::value::write_list;
use stampede_protocol::{
    Comparison, Consistency, EncodeValue, OperationResult, Row, RowRef, Transaction,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::mix::{RESTOCK_FACTOR, SUPPLIER};
use super::{Basket, CartId, Feature, ItemId, OrderId, SaleFeatures, SaleRequest, ShopperId};

/// The encoded size of a stock row.
pub const STOCK_ROW_BYTES: usize = 100;
/// The encoded size of a cart.
pub const CART_ROW_BYTES: usize = 200;
/// The encoded size of an order.
pub const ORDER_ROW_BYTES: usize = 250;
/// The field of a stock row that counts its units.
pub const AVAILABLE_FIELD: &str = "available";
/// The price in a stock row.
pub const PRICE_FIELD: &str = "cents";
/// The field of an order with its state.
pub const STATUS_FIELD: &str = "status";
/// That state after the payment.
pub const PAID_STATUS: &str = "paid";
/// The sort keys of an item's stock rows in `order-lifecycle`, in the order of preference.
pub const WAREHOUSES: [&str; 3] = ["east", "north", "west"];

const ITEM_KEY_PREFIX: &str = "sku-";
const SHOPPER_KEY_PREFIX: &str = "shopper-";

/// A key that is formatted without allocation.
pub type KeyBytes = SmallVec<[u8; 24]>;

/// The table names of a data set. Data sets with different tables can share a cluster.
#[derive(Clone, Debug)]
pub struct Tables {
    /// Keyed by item.
    pub stock: String,
    /// Keyed by shopper.
    pub carts: String,
    /// Keyed by shopper, and sorted by [`OrderId`].
    pub orders: String,
    /// Keyed by item, and sorted by order. Only `order-lifecycle` has holds.
    pub holds: String,
}

impl Tables {
    /// Returns the tables whose names start with `prefix` and a dot.
    pub fn new(prefix: &str) -> Self {
        let [stock, carts, orders, holds] =
            ["stock", "carts", "orders", "holds"].map(|name| format!("{prefix}.{name}"));
        Self { stock, carts, orders, holds }
    }
}

/// Returns the partition key of an item.
#[inline]
pub fn format_item_key(item: ItemId) -> KeyBytes {
    format_key(ITEM_KEY_PREFIX, item)
}

/// Returns the partition key of a shopper's carts and orders.
#[inline]
pub fn format_shopper_key(shopper: ShopperId) -> KeyBytes {
    format_key(SHOPPER_KEY_PREFIX, shopper)
}

/// Returns the sort key of a cart.
#[inline]
pub fn format_cart_sort_key(cart: CartId) -> KeyBytes {
    if cart.slot == 0 { KeyBytes::new() } else { format_key("", cart.slot.into()) }
}

#[inline]
fn format_key(prefix: &str, id: u32) -> KeyBytes {
    let mut key = KeyBytes::from_slice(prefix.as_bytes());
    key.extend_from_slice(itoa::Buffer::new().format(id).as_bytes());
    key
}

/// Inverts [`format_item_key`].
pub fn parse_item_key(key: &[u8]) -> Option<ItemId> {
    parse_key(ITEM_KEY_PREFIX, key)
}

/// Inverts [`format_shopper_key`].
pub fn parse_shopper_key(key: &[u8]) -> Option<ShopperId> {
    parse_key(SHOPPER_KEY_PREFIX, key)
}

fn parse_key(prefix: &str, key: &[u8]) -> Option<u32> {
    str::from_utf8(key).ok()?.strip_prefix(prefix)?.parse().ok()
}

/// Returns the price of `item` in cents.
#[inline]
pub fn compute_price(item: ItemId) -> i64 {
    i64::from(item % 10_000) + 99
}

/// Returns the items of an order, or `None` if the row is not an order.
pub fn decode_order_items(row: RowRef) -> Option<Basket> {
    let items = row.get_field("items")?.as_list()?.iterate();
    items.map(|item| ItemId::try_from(item.as_integer()?).ok()).collect()
}

/// Returns whether the encoded `results` are the stock rows of `items`, with no negative count.
#[inline]
pub fn has_valid_stock(mut results: &[u8], items: &[ItemId]) -> bool {
    items.iter().all(|&item| {
        read_get_result(&mut results).ok().flatten().is_some_and(|stock| {
            stock.row.get_integer(AVAILABLE_FIELD) >= Some(0)
                && stock.row.get_integer("item") == Some(item.into())
        })
    })
}

struct ItemList<'a>(&'a [ItemId]);

impl EncodeValue for ItemList<'_> {
    fn encode_value(&self, output: &mut Vec<u8>) {
        let items = self.0.iter().map(|&item| i64::from(item));
        write_list(output, |output| items.for_each(|item| item.encode_value(output)));
    }
}

/// Builds rows in one reused buffer. Consecutive rows differ.
#[derive(Default)]
pub struct RowBuilder {
    row: Row,
    row_count: usize,
}

impl RowBuilder {
    /// Returns a stock row.
    pub fn build_stock(&mut self, item: ItemId, available_count: i64) -> &Row {
        self.row.clear().set(AVAILABLE_FIELD, available_count).set("item", i64::from(item));
        self.row.set(PRICE_FIELD, compute_price(item));
        self.pad_row(STOCK_ROW_BYTES)
    }

    /// Returns a cart.
    #[inline]
    pub fn build_cart(&mut self, shopper: ShopperId) -> &Row {
        self.row.clear().set("owner", i64::from(shopper)).set("revision", self.row_count as i64);
        self.pad_row(CART_ROW_BYTES)
    }

    /// Returns an order.
    #[inline]
    pub fn build_order(&mut self, items: &[ItemId]) -> &Row {
        self.row.clear().set("items", ItemList(items)).set(STATUS_FIELD, "reserved");
        self.pad_row(ORDER_ROW_BYTES)
    }

    /// Adds a text field that brings the encoding to `byte_count`, to within one byte. No two
    /// rows share any of their text, so a server gains nothing by compressing it.
    #[inline]
    fn pad_row(&mut self, byte_count: usize) -> &Row {
        const FIELD_OVERHEAD_BYTES: usize = 8;
        let fields = self.row.to_ref().as_bytes();
        let length = byte_count.saturating_sub(fields.len() + FIELD_OVERHEAD_BYTES);
        self.row_count += 1;
        let mut rng = SmallRng::seed_from_u64(xxh3_64_with_seed(fields, self.row_count as u64));
        let text = &mut [0; ORDER_ROW_BYTES][..length];
        rng.fill_bytes(text);
        text.iter_mut().for_each(|byte| *byte = b'0' + *byte % 64);
        self.row.set("text", str::from_utf8(text).expect("the text is ASCII"))
    }
}

/// Encodes requests into one reused transaction.
pub struct RequestEncoder {
    tables: Tables,
    rows: RowBuilder,
    transaction: Transaction,
    /// Whether adjacent units of one item share a decrement.
    pub(super) merges_units: bool,
    checks_prices: bool,
    cart_ttl: Option<Duration>,
    read_consistency: Consistency,
}

impl RequestEncoder {
    /// Creates an encoder of requests to `tables`.
    pub fn new(tables: Tables) -> Self {
        Self::with_features(tables, &SaleFeatures::default())
    }

    /// Creates an encoder for the mix that has `features`.
    pub fn with_features(tables: Tables, features: &SaleFeatures) -> Self {
        Self {
            tables,
            rows: RowBuilder::default(),
            transaction: Transaction::new(),
            merges_units: features.is_production(),
            checks_prices: features.has_feature(Feature::PriceCheck),
            cart_ttl: features.get_cart_ttl(),
            read_consistency: match features.without.contains(&Feature::StrictReads) {
                true => Consistency::Snapshot,
                false => Consistency::Strict,
            },
        }
    }

    /// Returns the units that each decrement of a checkout of `items` takes.
    #[inline]
    fn split_lines<'a>(&self, items: &'a [ItemId]) -> impl Iterator<Item = &'a [ItemId]> + use<'a> {
        let merges_units = self.merges_units;
        items.chunk_by(move |first, second| merges_units && first == second)
    }

    /// Returns the units that the operation `index` of a checkout of `items` takes, if it is a decrement.
    pub fn find_line<'a>(&self, items: &'a [ItemId], index: usize) -> Option<&'a [ItemId]> {
        match self.checks_prices {
            true => self.split_lines(items).nth(index / 2).filter(|_| index % 2 == 1),
            false => self.split_lines(items).nth(index),
        }
    }

    /// Returns the transaction of `request`. Only a checkout uses `order_id`.
    #[inline]
    pub fn encode_request(&mut self, request: &SaleRequest, order_id: OrderId) -> &Transaction {
        let Self { tables, rows, transaction, .. } = self;
        transaction.clear();
        match request {
            SaleRequest::ReadStock(item) => {
                transaction.get((tables.stock.as_str(), &format_item_key(*item)));
                transaction.set_consistency(self.read_consistency);
            }
            SaleRequest::ViewCart(cart, items) => {
                self.encode_stock_reads(items);
                let (key, sort_key) =
                    (format_shopper_key(cart.shopper), format_cart_sort_key(*cart));
                self.transaction.get((self.tables.carts.as_str(), &key, &sort_key));
                self.transaction.set_consistency(self.read_consistency);
            }
            SaleRequest::WriteCart(cart) => {
                let (key, sort_key) =
                    (format_shopper_key(cart.shopper), format_cart_sort_key(*cart));
                let mut put = transaction
                    .put((tables.carts.as_str(), &key, &sort_key), rows.build_cart(cart.shopper));
                if let Some(ttl) = self.cart_ttl {
                    put.set_ttl(ttl);
                }
            }
            SaleRequest::Restock(items) => {
                for units in self.split_lines(items) {
                    self.transaction
                        .update((self.tables.stock.as_str(), &format_item_key(units[0])))
                        .add(AVAILABLE_FIELD, RESTOCK_FACTOR * units.len() as i64);
                }
                self.append_order(SUPPLIER, items, order_id);
            }
            SaleRequest::Checkout(cart, items) => {
                for units in self.split_lines(items) {
                    self.append_decrement(units[0], units.len() as i64);
                }
                self.append_order(*cart, items, order_id);
            }
        }
        &self.transaction
    }

    /// Returns the reads of an interactive checkout.
    pub fn encode_stock_reads(&mut self, items: &[ItemId]) -> &Transaction {
        self.transaction.clear();
        for &item in items {
            self.transaction.get((self.tables.stock.as_str(), &format_item_key(item)));
        }
        &self.transaction
    }

    /// Returns the writes of an interactive checkout that read `stock_rows`, or `None` if an item
    /// is sold out.
    pub fn encode_computed_checkout(
        &mut self,
        cart: CartId,
        items: &[ItemId],
        order_id: OrderId,
        stock_rows: &[OperationResult],
    ) -> Option<&Transaction> {
        self.transaction.clear();
        for (&item, stock) in items.iter().zip(stock_rows) {
            let unit_count = items.iter().filter(|&&other| other == item).count() as i64;
            let available_count = stock.get_row()?.get_integer(AVAILABLE_FIELD)?;
            if available_count < unit_count {
                return None;
            }
            self.transaction
                .update((self.tables.stock.as_str(), &format_item_key(item)))
                .set(AVAILABLE_FIELD, available_count - unit_count);
        }
        self.append_order(cart, items, order_id);
        Some(&self.transaction)
    }

    #[inline]
    fn append_decrement(&mut self, item: ItemId, quantity: i64) {
        let item_key = format_item_key(item);
        let key = (self.tables.stock.as_str(), &item_key);
        if self.checks_prices {
            self.transaction.check(key).if_field(PRICE_FIELD, Comparison::Eq, compute_price(item));
        }
        self.transaction
            .update(key)
            .if_field(AVAILABLE_FIELD, Comparison::Gte, quantity)
            .add(AVAILABLE_FIELD, -quantity);
    }

    #[inline]
    fn append_order(&mut self, cart: CartId, items: &[ItemId], order_id: OrderId) {
        let Self { tables, rows, transaction, .. } = self;
        let key = format_shopper_key(cart.shopper);
        let order_key = (tables.orders.as_str(), &key, &order_id.to_bytes());
        transaction.insert(order_key, rows.build_order(items));
        transaction.delete((tables.carts.as_str(), &key, &format_cart_sort_key(cart)));
    }
}
