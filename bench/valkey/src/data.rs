//! The rows of the sale as Valkey keys, their load and their audit.
//!
//! A stock row is a hash under its item's key. A cart is a string under its shopper's key, and an
//! order is a string whose key has the shopper's key as its hash tag.

use std::io;

use stampede_protocol::RowRef;
use stampede_workload::bench::options::GeneratorOptions;
use stampede_workload::sale::rows::{
    AVAILABLE_FIELD, PRICE_FIELD, RowBuilder, compute_price, decode_order_items, format_item_key,
    format_shopper_key, parse_shopper_key,
};
use stampede_workload::sale::{Inventory, OrderId, ShopperId, UNLIMITED_STOCK};

use crate::cluster::locate_shard;
use crate::resp::{Endpoint, Pipeline, parse_integer};

pub const BATCH_LENGTH: usize = 2000;
const ORDER_ID_BYTES: usize = 16;

/// One primary, and the part of the data set that it holds.
pub struct Shard {
    pub endpoint: Endpoint,
    pub index: usize,
    pub count: usize,
}

/// Replaces `key` by that of an order.
#[inline]
pub fn format_order_key(key: &mut Vec<u8>, shopper_key: &[u8], id: OrderId) {
    key.clear();
    [b"{", shopper_key, b"}", &id.to_bytes()].iter().for_each(|part| key.extend_from_slice(part));
}

fn parse_order_key(key: &[u8]) -> Option<(ShopperId, OrderId)> {
    let (tag, id) = key.split_last_chunk::<ORDER_ID_BYTES>()?;
    let shopper = parse_shopper_key(tag.strip_prefix(b"{")?.strip_suffix(b"}")?)?;
    Some((shopper, OrderId::from_bytes(id)?))
}

impl Shard {
    fn select_ids<K: AsRef<[u8]>>(&self, id_count: u32, format_key: fn(u32) -> K) -> Vec<u32> {
        let is_local = |&id: &u32| locate_shard(format_key(id).as_ref(), self.count) == self.index;
        (0..id_count).filter(is_local).collect()
    }

    /// Writes the stock and the carts, and waits until both replicas have them.
    pub fn load_rows(&self, options: &GeneratorOptions) -> io::Result<()> {
        let (mut pipeline, mut rows) = (Pipeline::connect(&self.endpoint)?, RowBuilder::default());
        let available_count = UNLIMITED_STOCK.to_string();
        for items in self.select_ids(options.stock_rows, format_item_key).chunks(BATCH_LENGTH) {
            for &item in items {
                let text =
                    rows.build_stock(item, UNLIMITED_STOCK).get_str("text").unwrap_or_default();
                let (item_text, price) = (item.to_string(), compute_price(item).to_string());
                let fields = [
                    AVAILABLE_FIELD,
                    &available_count,
                    "item",
                    &item_text,
                    PRICE_FIELD,
                    &price,
                    "text",
                    text,
                ];
                let key = format_item_key(item);
                pipeline.push(&[&[b"HSET", &key[..]][..], &fields.map(str::as_bytes)].concat());
            }
            pipeline.flush(|_| {})?;
        }
        for shoppers in self.select_ids(options.shoppers, format_shopper_key).chunks(BATCH_LENGTH) {
            for &shopper in shoppers {
                let cart = rows.build_cart(shopper).to_ref().as_bytes();
                pipeline.push(&[b"SET", &format_shopper_key(shopper), cart]);
            }
            pipeline.flush(|_| {})?;
        }
        pipeline.call("WAIT 2 60000").map(drop)
    }

    /// Reads the stock and the orders, while nothing writes them.
    pub fn read_inventory(&self, options: &GeneratorOptions) -> io::Result<Inventory> {
        let (mut pipeline, mut inventory) =
            (Pipeline::connect(&self.endpoint)?, Inventory::default());
        for items in self.select_ids(options.stock_rows, format_item_key).chunks(BATCH_LENGTH) {
            for &item in items {
                pipeline.push(&[b"HGET", &format_item_key(item), AVAILABLE_FIELD.as_bytes()]);
            }
            let mut items = items.iter();
            pipeline.flush(|reply| {
                let item = *items.next().expect("each command has one reply");
                inventory.add_stock(item, UNLIMITED_STOCK, parse_integer(reply.as_bytes()));
            })?;
        }
        let mut keys = list_order_keys(&mut pipeline)?;
        // A scan may return a key twice.
        keys.sort_unstable();
        keys.dedup();
        for keys in keys.chunks(BATCH_LENGTH) {
            keys.iter().for_each(|key| pipeline.push(&[b"GET", key]));
            let mut keys = keys.iter();
            pipeline.flush(|reply| {
                let items = decode_order_items(RowRef::from_trusted_bytes(reply.as_bytes()));
                match keys.next().and_then(|key| parse_order_key(key)).zip(items) {
                    Some(((shopper, id), items)) => inventory.add_order(id, shopper, &items),
                    None => inventory.invalid_row_count += 1,
                }
            })?;
        }
        Ok(inventory)
    }
}

fn list_order_keys(pipeline: &mut Pipeline) -> io::Result<Vec<Vec<u8>>> {
    let (mut keys, mut cursor) = (Vec::new(), b"0".to_vec());
    loop {
        pipeline.push(&[b"SCAN", &cursor, b"MATCH", b"{*", b"COUNT", b"2000"]);
        pipeline.flush(|reply| {
            if let [next_cursor, page] = reply.as_items() {
                cursor = next_cursor.as_bytes().to_vec();
                keys.extend(page.as_items().iter().map(|key| key.as_bytes().to_vec()));
            }
        })?;
        if cursor == b"0" {
            return Ok(keys);
        }
    }
}
