//! What distinguishes the production mix from that of `flash-sale`.

use std::time::Duration;

use clap::{Args, ValueEnum, value_parser};

/// The transactions of a sale, and their clients.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ValueEnum)]
pub enum Mix {
    /// Those of flash-sale
    #[default]
    Flash,
    /// Those of production-sale, with its feeds and its latency bound
    Production,
}

/// One part of the production mix.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Feature {
    /// Baskets of 1 to 8 items instead of --rows-per-checkout
    Baskets,
    /// A fifth of the items have 2 or 3 units
    Quantities,
    /// A checkout requires that each price is unchanged
    PriceCheck,
    /// A checkout has a scoped idempotency key
    Keys,
    /// Carts expire after --cart-ttl-ms
    Expiry,
    /// A quarter of the reads get a cart and its stock rows in one transaction
    CartViews,
    /// Reads are strict instead of snapshot reads
    StrictReads,
    /// A feed of the orders, with live consumers
    OrderFeed,
    /// A feed of the stock, with live consumers
    StockFeed,
    /// Local servers use TLS and access tokens
    Tls,
}

/// The selected mix.
#[derive(Args, Clone, Debug, Default)]
pub struct SaleFeatures {
    /// The transactions and the clients; production-sale implies production
    #[arg(long, value_enum, default_value_t)]
    pub mix: Mix,
    /// Leave these features out of the production mix, to measure their cost
    #[arg(long, value_enum, value_name = "FEATURE,...", value_delimiter = ',')]
    pub without: Vec<Feature>,
    /// The lifetime of a cart in the production mix; keep it below --warm-up
    #[arg(long, default_value_t = 2000, value_parser = value_parser!(u64).range(1..=86_400_000))]
    pub cart_ttl_ms: u64,
}

impl SaleFeatures {
    /// Returns whether this is the production mix.
    pub fn is_production(&self) -> bool {
        self.mix == Mix::Production
    }

    /// Returns whether the sale has `feature`.
    pub fn has_feature(&self, feature: Feature) -> bool {
        self.is_production() && !self.without.contains(&feature)
    }

    /// Returns the lifetime of a written cart, if carts expire.
    pub fn get_cart_ttl(&self) -> Option<Duration> {
        self.has_feature(Feature::Expiry).then(|| Duration::from_millis(self.cart_ttl_ms))
    }
}
