//! The requests of `hot-reads`: reads, checkouts and restocks of many rows of a small stock.

use rand::Rng;
use rand::rngs::SmallRng;

use super::mix::draw_quantities;
use super::{Basket, CartId, ItemId, RequestSource, SaleRequest};
use crate::load::TransactionType;

/// The latency bound applies to checkouts of at most this many items.
const MAX_BOUNDED_BASKET_SIZE: usize = 8;

/// Draws 90% reads, 9% checkouts and 1% restocks. The restocks supply eight ninths of the demand, so
/// items sell out throughout the run.
pub struct HotReadMix {
    /// The number of stock rows, which are equally popular.
    pub item_count: u32,
    /// The number of shoppers.
    pub shopper_count: u32,
}

impl HotReadMix {
    /// The most items of one request.
    pub const MAX_BASKET_SIZE: u32 = 100;
}

impl RequestSource for HotReadMix {
    fn draw_request(&mut self, rng: &mut SmallRng) -> SaleRequest {
        // The logarithm of the size is uniform.
        let max_size = self.item_count.min(Self::MAX_BASKET_SIZE);
        let size = (f64::from(max_size + 1).powf(rng.random()) as u32).min(max_size);
        let indexes = rand::seq::index::sample(rng, self.item_count as usize, size as usize);
        let items: Basket = indexes.into_iter().map(|index| index as ItemId).collect();
        let cart = CartId { shopper: rng.random_range(0..self.shopper_count), slot: 0 };
        match rng.random_range(0..100) {
            0 => SaleRequest::Restock(draw_quantities(&items, rng)),
            1..10 => SaleRequest::Checkout(cart, draw_quantities(&items, rng)),
            _ => SaleRequest::ViewCart(cart, items),
        }
    }

    fn get_type(&self, request: &SaleRequest) -> TransactionType {
        match request {
            SaleRequest::Checkout(_, units)
                if units.chunk_by(ItemId::eq).count() > MAX_BOUNDED_BASKET_SIZE =>
            {
                TransactionType::LargeCheckout
            }
            _ => request.get_type(),
        }
    }
}
