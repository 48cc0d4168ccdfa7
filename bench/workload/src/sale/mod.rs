//! The data and the transactions of a shop, and their audit.

mod baskets;
mod data_set;
mod features;
mod feed_audit;
mod hot_reads;
mod ledger;
mod lifecycle;
mod mix;
mod order_log;
mod reader;
pub mod rows;
mod workload;

pub use baskets::{BasketMix, BasketWorkload};
pub use data_set::{DataSet, LargePartitions, Shard, UNLIMITED_STOCK, find_ids};
pub use features::{Feature, Mix, SaleFeatures};
pub use feed_audit::{FeedContents, TimeSamples};
pub use hot_reads::HotReadMix;
pub use ledger::{Digest, Inventory, Ledger, OrderId};
pub use lifecycle::{LifecycleWorkload, encode_hold};
pub use mix::{Basket, CartId, ItemId, Population, RequestSource, SaleMix, SaleRequest, ShopperId};
pub use order_log::OrderLog;
pub use reader::BulkReader;
pub use workload::{CheckoutStyle, SaleWorkload};
