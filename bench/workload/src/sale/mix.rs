//! Draws the requests of a sale. Every system under test receives the same ones.

use std::sync::Arc;

use rand::Rng;
use rand::rngs::SmallRng;
use rand_distr::Zipf;
use smallvec::SmallVec;

use super::{Feature, LargePartitions, SaleFeatures};
use crate::load::TransactionType;

/// The cumulative percentages of production baskets with 1 to 8 items. The mean size is 2.5.
const BASKET_SIZE_PERCENTILES: [u32; 8] = [36, 62, 77, 87, 93, 96, 99, 100];
/// The most units of one item in a production basket.
pub(super) const MAX_QUANTITY: usize = 3;
/// The cumulative percentages of its items with 1 to 3 units.
const QUANTITY_PERCENTILES: [u32; MAX_QUANTITY] = [80, 95, 100];
/// Ends the search for distinct items where there are too few of them.
const MAX_DRAWS_PER_ITEM: usize = 8;

/// The number of a stock row.
pub type ItemId = u32;
/// The number of a shopper.
pub type ShopperId = u32;
/// The items of one order, one entry for each unit.
pub type Basket = SmallVec<[ItemId; 6]>;

/// A set of items or shoppers.
#[derive(Clone, Debug)]
pub enum Population {
    /// All ids below this count.
    First(u32),
    /// These ids.
    Listed(Arc<[u32]>),
}

impl Population {
    /// Returns the number of ids.
    pub fn get_count(&self) -> u32 {
        match self {
            Self::First(count) => *count,
            Self::Listed(ids) => ids.len() as u32,
        }
    }

    /// Returns the id at `index`.
    #[inline]
    pub fn get_id(&self, index: u32) -> u32 {
        match self {
            Self::First(_) => index,
            Self::Listed(ids) => ids[index as usize],
        }
    }
}

/// The address of a cart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CartId {
    /// The owner, whose key selects the partition.
    pub shopper: ShopperId,
    /// Distinguishes the carts of one shopper. Only shoppers that fill a partition have several.
    pub slot: u8,
}

/// A restock is stored as an order of this cart's owner, so that the audit finds it.
pub(super) const SUPPLIER: CartId = CartId { shopper: ShopperId::MAX, slot: 0 };
/// The units that a restock adds for each entry of its basket.
pub(super) const RESTOCK_FACTOR: i64 = 8;

/// One request of a shopper.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SaleRequest {
    /// Reads a stock row.
    ReadStock(ItemId),
    /// Reads a cart and the stock rows of its items.
    ViewCart(CartId, Basket),
    /// Replaces a cart.
    WriteCart(CartId),
    /// Takes one unit of each item if it is in stock, inserts an order and deletes the cart.
    Checkout(CartId, Basket),
    /// Adds several units for each entry, and inserts a record of that.
    Restock(Basket),
}

impl SaleRequest {
    /// Returns the name under which the request is measured.
    #[inline]
    pub fn get_type(&self) -> TransactionType {
        match self {
            Self::ReadStock(_) => TransactionType::ReadStock,
            Self::ViewCart(..) => TransactionType::ViewCart,
            Self::WriteCart(_) => TransactionType::WriteCart,
            Self::Checkout(..) => TransactionType::Checkout,
            Self::Restock(_) => TransactionType::Restock,
        }
    }
}

/// Supplies the requests of one generator thread.
pub trait RequestSource: Send + 'static {
    /// Returns the next request.
    fn draw_request(&mut self, rng: &mut SmallRng) -> SaleRequest;

    /// Returns the name under which `request` is measured.
    #[inline]
    fn get_type(&self, request: &SaleRequest) -> TransactionType {
        request.get_type()
    }
}

/// The distribution of the requests.
#[derive(Clone, Debug)]
pub struct SaleMix {
    items: Population,
    item_ranks: Option<Zipf<f64>>,
    /// The shoppers, who are drawn uniformly.
    shoppers: Population,
    /// The number of carts of each shopper.
    slot_count: u8,
    /// The number of independently drawn items in a checkout.
    pub basket_size: usize,
    /// The percentage of reads. What neither reads nor checks out writes a cart.
    pub read_percent: u32,
    /// The percentage of checkouts.
    pub checkout_percent: u32,
    /// Selects the baskets and the cart views of the production mix.
    pub features: SaleFeatures,
}

impl SaleMix {
    /// The default percentage of checkouts.
    pub const CHECKOUT_PERCENT: u32 = 20;

    /// Creates the flash-sale mix: 40% reads, 40% cart writes and 20% checkouts of two items.
    /// The popularity of `items` follows Zipf's law with `zipf_exponent`; 0 is uniform.
    pub fn new(items: Population, zipf_exponent: f64, shoppers: Population) -> Self {
        let mut mix = Self {
            items,
            item_ranks: None,
            shoppers,
            slot_count: 1,
            basket_size: 2,
            read_percent: 40,
            checkout_percent: Self::CHECKOUT_PERCENT,
            features: SaleFeatures::default(),
        };
        mix.set_zipf_exponent(zipf_exponent);
        mix
    }

    /// Restricts the requests to the shoppers of `partitions`.
    pub fn select_shoppers(&mut self, partitions: &LargePartitions) {
        (self.shoppers, self.slot_count) = (partitions.shoppers.clone(), partitions.slot_count);
    }

    /// Changes the skew of item popularity.
    pub fn set_zipf_exponent(&mut self, exponent: f64) {
        let ranks = Zipf::new(self.items.get_count().into(), exponent).ok();
        self.item_ranks = ranks.filter(|_| exponent > 0.0);
    }

    /// Draws `size` items independently, so one may repeat.
    #[inline]
    pub fn draw_basket(&self, size: usize, rng: &mut impl Rng) -> Basket {
        (0..size).map(|_| self.draw_item(rng)).collect()
    }

    /// Draws the distinct items of a production basket.
    fn draw_distinct_items(&self, rng: &mut impl Rng) -> Basket {
        let size = match self.features.has_feature(Feature::Baskets) {
            true => draw_count(&BASKET_SIZE_PERCENTILES, rng),
            false => self.basket_size,
        };
        let mut items = Basket::new();
        for _ in 0..size * MAX_DRAWS_PER_ITEM {
            let item = self.draw_item(rng);
            if !items.contains(&item) {
                items.push(item);
            }
            if items.len() == size {
                break;
            }
        }
        items
    }

    /// Draws the units of a checkout. In the production mix, those of one item are adjacent.
    #[inline]
    fn draw_units(&self, rng: &mut impl Rng) -> Basket {
        if !self.features.is_production() {
            return self.draw_basket(self.basket_size, rng);
        }
        let items = self.draw_distinct_items(rng);
        if self.features.has_feature(Feature::Quantities) {
            draw_quantities(&items, rng)
        } else {
            items
        }
    }

    /// Draws a cart.
    #[inline]
    pub fn draw_cart(&self, rng: &mut impl Rng) -> CartId {
        let shopper = self.shoppers.get_id(rng.random_range(0..self.shoppers.get_count()));
        CartId { shopper, slot: rng.random_range(0..self.slot_count) }
    }

    #[inline]
    fn draw_item(&self, rng: &mut impl Rng) -> ItemId {
        let count = self.items.get_count();
        self.items.get_id(match self.item_ranks {
            Some(ranks) => (rng.sample(ranks) as u32).clamp(1, count) - 1,
            None => rng.random_range(0..count),
        })
    }
}

/// Repeats a fifth of `items` two or three times.
pub(super) fn draw_quantities(items: &[ItemId], rng: &mut impl Rng) -> Basket {
    let repeat_item = |&item| std::iter::repeat_n(item, draw_count(&QUANTITY_PERCENTILES, rng));
    items.iter().flat_map(repeat_item).collect()
}

/// Draws a number from 1, given the cumulative percentage of each.
fn draw_count(percentiles: &[u32], rng: &mut impl Rng) -> usize {
    let percent = rng.random_range(0..100);
    1 + percentiles.partition_point(|&limit| limit <= percent)
}

impl RequestSource for SaleMix {
    #[inline]
    fn draw_request(&mut self, rng: &mut SmallRng) -> SaleRequest {
        match rng.random_range(0..100) {
            percent if percent < self.checkout_percent => {
                SaleRequest::Checkout(self.draw_cart(rng), self.draw_units(rng))
            }
            percent if percent < self.checkout_percent + self.read_percent => {
                if self.features.has_feature(Feature::CartViews) && rng.random_ratio(1, 4) {
                    SaleRequest::ViewCart(self.draw_cart(rng), self.draw_distinct_items(rng))
                } else {
                    SaleRequest::ReadStock(self.draw_item(rng))
                }
            }
            _ => SaleRequest::WriteCart(self.draw_cart(rng)),
        }
    }
}
