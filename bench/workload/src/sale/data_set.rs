//! Loads the rows of a sale, and reads them back for the audit.

use std::ops::Range;
use std::time::{Duration, Instant};

use stampede_client::{Client, Loader, ScanPace, TableQuery};
use stampede_protocol::id::PartitionId;
use stampede_protocol::{OperationResult, Row, Scan, Transaction};

use super::mix::SUPPLIER;
use super::rows::{
    AVAILABLE_FIELD, CART_ROW_BYTES, KeyBytes, PAID_STATUS, RowBuilder, STATUS_FIELD, Tables,
    WAREHOUSES, decode_order_items, format_cart_sort_key, format_item_key, format_shopper_key,
};
use super::{Basket, BulkReader, CartId, Inventory, ItemId, OrderId, Population, ShopperId};
use crate::error::BenchError;
use crate::load::cpu::count_cpus;

/// The initial count of an item that must not sell out.
pub const UNLIMITED_STOCK: i64 = 1_000_000_000_000;
/// Keeps the results of a batch of scans below the limit of a transaction.
const ORDER_PAGE_ROW_COUNT: u32 = 256;
/// How long holds may outlive their time before the audit runs anyway.
const EXPIRY_TIMEOUT: Duration = Duration::from_secs(30);
const EXPIRY_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// The shopper ids that one thread hashes at a time. A partition of 500 MB takes 320 million.
const SEARCH_BLOCK_LENGTH: u32 = 1 << 18;

/// One of `count` equal shares of the work.
#[derive(Clone, Copy, Debug)]
pub struct Shard {
    /// Counts from 0.
    pub index: u32,
    /// The number of shares.
    pub count: u32,
}

impl Shard {
    /// Divides this share into `count` smaller ones.
    pub fn split(self, count: u32) -> impl Iterator<Item = Self> {
        (0..count)
            .map(move |index| Self { index: self.index * count + index, count: self.count * count })
    }

    /// Returns this share of `0..total`.
    pub fn select_range(self, total: u32) -> Range<u32> {
        let compute_start =
            |index| (u64::from(total) * u64::from(index) / u64::from(self.count)) as u32;
        compute_start(self.index)..compute_start(self.index + 1)
    }

    fn select_ids(self, population: &Population) -> impl Iterator<Item = u32> {
        self.select_range(population.get_count()).map(|index| population.get_id(index))
    }
}

/// Returns the ids in `candidates` whose keys belong to `partitions`, in order.
pub fn find_ids(
    candidates: Range<u32>,
    format_key: impl Fn(u32) -> KeyBytes,
    partitions: &[PartitionId],
    partition_count: u16,
) -> impl Iterator<Item = u32> {
    let mut is_selected = vec![false; partition_count.into()];
    partitions.iter().for_each(|partition| is_selected[usize::from(partition.0)] = true);
    candidates.filter(move |&id| {
        is_selected[usize::from(PartitionId::from_key(&format_key(id), partition_count).0)]
    })
}

/// Further shoppers whose carts fill a few partitions.
#[derive(Clone, Debug)]
pub struct LargePartitions {
    /// The shoppers.
    pub shoppers: Population,
    /// The number of carts of each.
    pub slot_count: u8,
}

impl LargePartitions {
    /// Finds enough shoppers from `first_shopper` on to give each of `partitions` `byte_count`.
    pub fn new(
        first_shopper: ShopperId,
        partitions: &[PartitionId],
        partition_count: u16,
        byte_count: u64,
    ) -> Self {
        // Finding one shopper takes `partition_count` hashes. Several carts each bound that work.
        let slot_count = partition_count.div_ceil(128).min(u8::MAX.into()) as u8;
        let total_bytes = byte_count as usize * partitions.len();
        let shopper_count = total_bytes.div_ceil(CART_ROW_BYTES * usize::from(slot_count)).max(1);
        let mut shoppers = Vec::new();
        let mut blocks = (first_shopper..u32::MAX)
            .step_by(SEARCH_BLOCK_LENGTH as usize)
            .map(|start| start..start.saturating_add(SEARCH_BLOCK_LENGTH))
            .peekable();
        let search_block = |block| {
            find_ids(block, format_shopper_key, partitions, partition_count).collect::<Vec<_>>()
        };
        while shoppers.len() < shopper_count && blocks.peek().is_some() {
            std::thread::scope(|scope| {
                let threads: Vec<_> = (blocks.by_ref().take(count_cpus()))
                    .map(|block| scope.spawn(move || search_block(block)))
                    .collect();
                for thread in threads {
                    shoppers.extend(thread.join().expect("search_block does not panic"));
                }
            });
        }
        shoppers.truncate(shopper_count);
        Self { shoppers: Population::Listed(shoppers.into()), slot_count }
    }
}

/// The rows that exist before a sale.
#[derive(Clone, Debug)]
pub struct DataSet {
    /// The names of the tables.
    pub tables: Tables,
    /// Distinguishes the orders of this load of the stock from those of earlier ones.
    pub load_id: u32,
    /// The number of items.
    pub item_count: u32,
    /// The number of units in each stock row.
    pub initial_stock: i64,
    /// Whether each item has a stock row in each warehouse. Only paid orders then keep their units.
    pub has_warehouses: bool,
    /// The number of shoppers who send requests.
    pub shopper_count: u32,
    /// The number of carts: one for each shopper, and more to reach a given data size.
    pub cart_count: u32,
    /// Shoppers beyond `cart_count` who also send requests.
    pub large_partitions: Option<LargePartitions>,
}

impl DataSet {
    /// Returns the sort keys of the stock rows of an item.
    fn list_warehouses(&self) -> &'static [&'static str] {
        if self.has_warehouses { &WAREHOUSES } else { &[""] }
    }

    /// Returns the number under which the audit counts the units of one stock row.
    fn get_stock_id(&self, item: ItemId, warehouse_index: usize) -> ItemId {
        item.wrapping_add(self.item_count.wrapping_mul(warehouse_index as u32))
    }

    /// Returns the stock row of each of the `items` of `order`.
    fn decode_stock_ids(&self, order: &Row, items: &Basket) -> Option<Basket> {
        if !self.has_warehouses {
            return Some(items.clone());
        }
        let names = order.get_field("warehouses")?.as_list()?.iterate();
        let indexes =
            names.map(|name| WAREHOUSES.iter().position(|&other| Some(other) == name.as_str()));
        items
            .iter()
            .zip(indexes)
            .map(|(&item, index)| Some(self.get_stock_id(item, index?)))
            .collect()
    }

    /// Waits until the servers have expired all holds, which last `hold_time`. A table scan expires none itself.
    pub async fn wait_for_expiries(
        &self,
        client: &Client,
        hold_time: Duration,
    ) -> Result<(), BenchError> {
        tokio::time::sleep(hold_time).await;
        let (query, deadline) =
            (TableQuery::new(&self.tables.holds, &[])?, Instant::now() + EXPIRY_TIMEOUT);
        let mut scan = client.scan_table(query.clone(), ScanPace::default());
        while let Some(rows) = scan.read_rows().await?
            && Instant::now() < deadline
        {
            if !rows.is_empty() {
                tokio::time::sleep(EXPIRY_POLL_INTERVAL).await;
                scan = client.scan_table(query.clone(), ScanPace::default());
            }
        }
        Ok(())
    }

    /// Writes one share of the rows.
    pub async fn load_rows(&self, client: &Client, shard: Shard) -> Result<(), BenchError> {
        let mut loader = Loader::new(client.clone()).await?;
        let (mut rows, mut puts) = (RowBuilder::default(), Transaction::new());
        for item in shard.select_range(self.item_count) {
            let key = format_item_key(item);
            puts.clear();
            for warehouse in self.list_warehouses() {
                puts.put(
                    (self.tables.stock.as_str(), &key, warehouse),
                    rows.build_stock(item, self.initial_stock),
                );
            }
            loader.add(&puts).await?;
        }
        let extra_carts = self.large_partitions.iter().flat_map(|extra| {
            let list_carts =
                |shopper| (0..extra.slot_count).map(move |slot| CartId { shopper, slot });
            shard.select_ids(&extra.shoppers).flat_map(list_carts)
        });
        let carts = shard.select_range(self.cart_count).map(|shopper| CartId { shopper, slot: 0 });
        for cart in carts.chain(extra_carts) {
            let (key, sort_key) = (format_shopper_key(cart.shopper), format_cart_sort_key(cart));
            puts.clear();
            puts.put((self.tables.carts.as_str(), &key, &sort_key), rows.build_cart(cart.shopper));
            loader.add(&puts).await?;
        }
        Ok(loader.finish().await.map(drop)?)
    }

    /// Reads one share of the stock and of the orders, while nothing writes them.
    pub async fn read_inventory(
        &self,
        client: &Client,
        shard: Shard,
    ) -> Result<Inventory, BenchError> {
        let mut inventory = Inventory::default();
        let add_stock = |item, result: OperationResult| {
            let available_count = result.get_row().and_then(|row| row.get_integer(AVAILABLE_FIELD));
            inventory.add_stock(item, self.initial_stock, available_count);
        };
        let mut reader = BulkReader::new(client, add_stock).await?;
        for item in shard.select_range(self.item_count) {
            let key = format_item_key(item);
            for (index, warehouse) in self.list_warehouses().iter().enumerate() {
                let row_key = (self.tables.stock.as_str(), &key, warehouse);
                reader
                    .add_read(self.get_stock_id(item, index), &key, |batch| batch.get(row_key))
                    .await?;
            }
        }
        reader.finish().await?;

        let extra_shoppers =
            self.large_partitions.iter().flat_map(|extra| shard.select_ids(&extra.shoppers));
        let shoppers = shard.select_range(self.shopper_count).chain(extra_shoppers);
        let supplier = (shard.index == 0).then_some(SUPPLIER.shopper);
        let first_pages = shoppers.chain(supplier).map(|shopper| (shopper, None));
        let mut pages = self.read_order_pages(client, first_pages, &mut inventory).await?;
        while !pages.is_empty() {
            pages = self.read_order_pages(client, pages.into_iter(), &mut inventory).await?;
        }
        Ok(inventory)
    }

    /// Adds the orders of `pages` to `inventory`, and returns the pages that follow them.
    async fn read_order_pages(
        &self,
        client: &Client,
        pages: impl Iterator<Item = OrderPage>,
        inventory: &mut Inventory,
    ) -> Result<Vec<OrderPage>, BenchError> {
        let mut next_pages = Vec::new();
        let add_orders = |shopper, result: OperationResult| {
            let Some(page) = result.get_page() else { return };
            for order in &page.rows {
                match OrderId::from_bytes(&order.sort_key)
                    .zip(decode_order_items(order.row.to_ref()))
                {
                    _ if self.has_warehouses
                        && order.row.get_str(STATUS_FIELD) != Some(PAID_STATUS) => {}
                    Some((id, items))
                        if let Some(stock_ids) = self.decode_stock_ids(&order.row, &items) =>
                    {
                        inventory.add_order_from(id, shopper, &items, &stock_ids)
                    }
                    _ => inventory.invalid_row_count += 1,
                }
            }
            next_pages.extend(page.get_cursor().map(|cursor| (shopper, Some(cursor.to_vec()))));
        };
        let mut reader = BulkReader::new(client, add_orders).await?;
        let first_page =
            Scan::new().with_prefix(self.load_id.to_be_bytes()).with_limit(ORDER_PAGE_ROW_COUNT);
        for (shopper, cursor) in pages {
            let key = format_shopper_key(shopper);
            let later_page = cursor.map(|cursor| first_page.clone().with_cursor(cursor));
            let scan = later_page.as_ref().unwrap_or(&first_page);
            reader
                .add_read(shopper, &key, |batch| batch.scan(&self.tables.orders, &key, scan))
                .await?;
        }
        reader.finish().await?;
        Ok(next_pages)
    }
}

/// A shopper, and the cursor at which a scan of their orders continues.
type OrderPage = (ShopperId, Option<Vec<u8>>);
