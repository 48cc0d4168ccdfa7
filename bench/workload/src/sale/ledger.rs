//! The two sides of an audit: what clients were told, and what the database holds.
//!
//! Both are sums of hashes, so they have a constant size, and they merge across threads and
//! machines in any order. Equal sums mean equal multisets, except with probability about 2^-64.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::mix::{RESTOCK_FACTOR, SUPPLIER};
use super::{ItemId, ShopperId};

/// Identifies an order. Its bytes are the sort key of the order's row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OrderId {
    /// The load of the data set whose stock the order took.
    pub load_id: u32,
    /// A random number of the generator thread that placed the order.
    pub stream_id: u64,
    /// Counts the orders of the stream.
    pub sequence: u32,
}

impl OrderId {
    /// Returns the first id of a new stream.
    pub fn start_stream(load_id: u32) -> Self {
        Self { load_id, stream_id: rand::random(), sequence: 0 }
    }

    /// Returns this id and advances to the next one.
    #[inline]
    pub fn take_next(&mut self) -> Self {
        std::mem::replace(self, Self { sequence: self.sequence + 1, ..*self })
    }

    /// Encodes the id so that the orders of one load are contiguous.
    #[inline]
    pub fn to_bytes(self) -> [u8; 16] {
        let Self { load_id, stream_id, sequence } = self;
        (u128::from(load_id) << 96 | u128::from(stream_id) << 32 | u128::from(sequence))
            .to_be_bytes()
    }

    /// Inverts [`Self::to_bytes`].
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let bits = u128::from_be_bytes(bytes.try_into().ok()?);
        let (load_id, stream_id) = ((bits >> 96) as u32, (bits >> 32) as u64);
        Some(Self { load_id, stream_id, sequence: bits as u32 })
    }
}

/// The size and the hash of a multiset.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    pub(super) count: i64,
    hash: u64,
}

impl Digest {
    /// Returns the digest of one order.
    #[inline]
    pub fn from_order(id: OrderId, shopper: ShopperId, items: &[ItemId]) -> Self {
        let contents = items.iter().fold(u64::from(shopper), |hash, &item| hash_item(item, hash));
        Self { count: 1, hash: xxh3_64_with_seed(&id.to_bytes(), contents) }
    }

    /// Returns the digest with each element `factor` times. A negative factor removes elements.
    #[inline]
    pub fn scale(self, factor: i64) -> Self {
        Self { count: self.count.wrapping_mul(factor), hash: self.hash.wrapping_mul(factor as u64) }
    }

    pub(super) fn from_unit(item: ItemId) -> Self {
        Self { count: 1, hash: hash_item(item, 0) }
    }

    /// Adds the elements of `other`.
    #[inline]
    pub fn merge(&mut self, other: Self) {
        self.count = self.count.wrapping_add(other.count);
        self.hash = self.hash.wrapping_add(other.hash);
    }
}

#[inline]
fn hash_item(item: ItemId, seed: u64) -> u64 {
    xxh3_64_with_seed(&item.to_le_bytes(), seed)
}

/// What the clients were told.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Ledger {
    /// The orders that must exist, by stream. The orders of other streams belong to other runs.
    pub orders: BTreeMap<u64, Digest>,
    /// The items for which a checkout of their last unit failed. Stock only falls in such a run.
    pub sold_out_items: BTreeSet<ItemId>,
    /// The number of answers that no correct server gives, such as an absent stock row.
    pub wrong_answer_count: u64,
    /// The number of checkouts whose outcome not even a status query could establish.
    pub unsettled_count: u64,
}

/// The stored orders of one or more streams.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct StoredOrders {
    pub orders: Digest,
    /// Their items. Adjacent units of one item count once.
    pub lines: Digest,
}

impl StoredOrders {
    fn merge(&mut self, other: Self) {
        self.orders.merge(other.orders);
        self.lines.merge(other.lines);
    }
}

/// What the database holds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Inventory {
    orders: BTreeMap<u64, StoredOrders>,
    ordered_units: Digest,
    taken_units: Digest,
    empty_items: BTreeSet<ItemId>,
    /// The number of rows that are absent, unreadable or negative.
    pub invalid_row_count: u64,
}

impl Ledger {
    /// Creates the ledger of the stream that starts with `first_order`.
    pub fn new(first_order: OrderId) -> Self {
        Self { orders: [(first_order.stream_id, Digest::default())].into(), ..Self::default() }
    }

    /// Adds acknowledged orders of the stream `stream_id`.
    #[inline]
    pub fn add_orders(&mut self, stream_id: u64, orders: Digest) {
        self.orders.entry(stream_id).or_default().merge(orders);
    }

    /// Adds the ledger of another thread or process.
    pub fn merge(&mut self, other: &Self) {
        other.orders.iter().for_each(|(&stream_id, &orders)| self.add_orders(stream_id, orders));
        self.sold_out_items.extend(&other.sold_out_items);
        self.wrong_answer_count += other.wrong_answer_count;
        self.unsettled_count += other.unsettled_count;
    }

    /// Returns one sentence for each way in which `inventory` contradicts the ledger.
    pub fn find_violations(&self, inventory: &Inventory) -> Vec<String> {
        let mut violations = Vec::new();
        for (stream_id, expected) in &self.orders {
            let stored = inventory.orders.get(stream_id).copied().unwrap_or_default().orders;
            if stored != *expected {
                violations.push(format!(
                    "the {} stored orders of stream {stream_id} differ from its {} acknowledged ones",
                    stored.count, expected.count
                ));
            }
        }
        if inventory.taken_units != inventory.ordered_units {
            violations.push(format!(
                "stock is not conserved: the {} units taken differ from the {} units in orders",
                inventory.taken_units.count, inventory.ordered_units.count
            ));
        }
        if let Some(item) = self.sold_out_items.difference(&inventory.empty_items).next() {
            violations.push(format!("item {item} was reported as sold out, but is in stock"));
        }
        for (count, defect) in [
            (inventory.invalid_row_count, "rows are absent, unreadable or negative"),
            (self.wrong_answer_count, "answers were wrong"),
            (self.unsettled_count, "transactions have no definite outcome"),
        ] {
            violations.extend((count > 0).then(|| format!("{count} {defect}")));
        }
        violations
    }
}

impl Inventory {
    /// Adds a stock row that was loaded with `initial_count` units and now has `available_count`.
    pub fn add_stock(&mut self, item: ItemId, initial_count: i64, available_count: Option<i64>) {
        match available_count {
            Some(0) => _ = self.empty_items.insert(item),
            Some(1..) => {}
            _ => self.invalid_row_count += 1,
        }
        let taken_count = initial_count.wrapping_sub(available_count.unwrap_or(initial_count));
        self.taken_units.merge(Digest::from_unit(item).scale(taken_count));
    }

    /// Adds a stored order, or the record of a restock.
    pub fn add_order(&mut self, id: OrderId, shopper: ShopperId, items: &[ItemId]) {
        self.add_order_from(id, shopper, items, items);
    }

    /// Like [`Self::add_order`], if the units came from the stock rows `stock_ids`.
    pub(super) fn add_order_from(
        &mut self,
        id: OrderId,
        shopper: ShopperId,
        items: &[ItemId],
        stock_ids: &[ItemId],
    ) {
        let stream = self.orders.entry(id.stream_id).or_default();
        stream.orders.merge(Digest::from_order(id, shopper, items));
        for units in items.chunk_by(ItemId::eq) {
            stream.lines.merge(Digest::from_unit(units[0]));
        }
        let factor = if shopper == SUPPLIER.shopper { -RESTOCK_FACTOR } else { 1 };
        for &item in stock_ids {
            self.ordered_units.merge(Digest::from_unit(item).scale(factor));
        }
    }

    /// Returns the number of stored orders.
    pub fn get_order_count(&self) -> i64 {
        self.orders.values().map(|stream| stream.orders.count).sum()
    }

    /// Returns the orders of the streams of `ledger`.
    pub(super) fn sum_streams(&self, ledger: &Ledger) -> StoredOrders {
        let mut sum = StoredOrders::default();
        ledger
            .orders
            .keys()
            .filter_map(|id| self.orders.get(id))
            .for_each(|&stream| sum.merge(stream));
        sum
    }

    /// Adds the rows that another thread or process has read.
    pub fn merge(&mut self, other: &Self) {
        for (&stream_id, &orders) in &other.orders {
            self.orders.entry(stream_id).or_default().merge(orders);
        }
        self.ordered_units.merge(other.ordered_units);
        self.taken_units.merge(other.taken_units);
        self.empty_items.extend(&other.empty_items);
        self.invalid_row_count += other.invalid_row_count;
    }
}
