//! The choice of a transaction's home partition.

use smallvec::SmallVec;
use stampede_protocol::id::PartitionId;
use stampede_protocol::operation::{Operation, iterate_keys, iterate_operations};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

const COUNTER_COUNT: usize = 1 << 13;
/// The number of increments after which all counts are halved.
const DECAY_PERIOD: u32 = 4 * COUNTER_COUNT as u32;

/// A transaction with one operation has no choice of home, so only one in this many is counted.
const SAMPLING_PERIOD: u32 = 7;
/// A transaction that writes this many hot rows locks some of them whichever partition is its home.
const MANY_HOT_ROW_COUNT: usize = 4;
/// Coordinating the writes of this many rows costs a worker far more than an intent does. Each smaller transaction
/// keeps its hottest row free of intents, for which all reads of that row would wait.
const MANY_ROW_COUNT: usize = 12;

/// Counts recent accesses per row, in a count-min sketch with two counters per row.
pub(super) struct HomeSelector {
    counts: Box<[u16; COUNTER_COUNT]>,
    /// The sum of `counts`, up to rounding.
    total_count: u32,
    /// The number of transactions with one operation, wrapping.
    single_count: u32,
}

impl HomeSelector {
    pub fn new() -> Self {
        Self { counts: Box::new([0; COUNTER_COUNT]), total_count: 0, single_count: 0 }
    }

    /// Returns the partition of the hottest written row, because the home locks no row across a
    /// round trip. Among cold rows the largest write wins, because no `Prepare` repeats
    /// the home's writes. Transactions that write many rows, several of them hot, spread their homes instead, or
    /// one worker would coordinate them all. So does a read-only one, which takes no locks: its coldest row wins.
    #[inline]
    pub fn select_home(&mut self, operations: &[u8], partition_count: u16) -> PartitionId {
        let mut keys = iterate_keys(operations);
        if let (Some(only), None) = (keys.next(), keys.next()) {
            self.single_count = self.single_count.wrapping_add(1);
            if !self.single_count.is_multiple_of(SAMPLING_PERIOD) {
                return PartitionId::from_key(only.key, partition_count);
            }
        }
        let (mut best, mut hot_row_count) = (None, 0);
        // The hashes of the distinct written rows, as far as they can still affect the choice.
        let mut written_rows = SmallVec::<[u64; MANY_ROW_COUNT + MANY_HOT_ROW_COUNT]>::new();
        for operation in iterate_operations(operations) {
            let hash = hash_row(&operation);
            let access_count = self.record_access(hash);
            let is_write = operation.kind.is_write();
            let is_hot = access_count > 0 && hot_row_count < MANY_HOT_ROW_COUNT;
            if is_write
                && (is_hot || written_rows.len() < MANY_ROW_COUNT)
                && !written_rows.contains(&hash)
            {
                written_rows.push(hash);
                hot_row_count += usize::from(is_hot);
            }
            let preference = if is_write { access_count } else { u16::MAX - access_count };
            let rank = (is_write, preference, operation.bytes.len());
            if best.is_none_or(|(best_rank, _)| best_rank < rank) {
                best = Some((rank, operation.key));
            }
        }
        if hot_row_count >= MANY_HOT_ROW_COUNT && written_rows.len() >= MANY_ROW_COUNT {
            return PartitionId::from_key(select_arbitrary_key(operations), partition_count);
        }
        PartitionId::from_key(best.map_or(&[], |(_, key)| key), partition_count)
    }

    /// Returns the count of the row with `hash`, or 0 if collisions with other rows can explain it.
    #[inline]
    fn record_access(&mut self, hash: u64) -> u16 {
        if self.total_count >= 2 * DECAY_PERIOD {
            self.counts.iter_mut().for_each(|count| *count /= 2);
            self.total_count /= 2;
        }
        self.total_count += 2;
        let [first, second] = [hash, hash >> 32].map(|bits| {
            let count = &mut self.counts[bits as usize % COUNTER_COUNT];
            *count = count.saturating_add(1);
            *count
        });
        let count = first.min(second);
        let noise_limit = 3 + 2 * self.total_count / COUNTER_COUNT as u32;
        if u32::from(count) > noise_limit { count } else { 0 }
    }
}

#[inline]
fn hash_row(operation: &Operation) -> u64 {
    let sort_key_hash = if operation.sort_key.is_empty() { 0 } else { xxh3_64(operation.sort_key) };
    xxh3_64(operation.group) ^ sort_key_hash
}

/// Returns the key of one of the writes of `operations`. Each is equally likely.
#[inline(never)]
fn select_arbitrary_key(operations: &[u8]) -> &[u8] {
    let seed = xxh3_64(operations);
    iterate_operations(operations)
        .max_by_key(|operation| (operation.kind.is_write(), xxh3_64_with_seed(operation.key, seed)))
        .map_or(&[], |operation| operation.key)
}

#[cfg(test)]
mod tests {
    use stampede_protocol::{Row, Transaction};

    use super::*;

    fn select_checkout_home(selector: &mut HomeSelector, sku: &str, shopper: &str) -> PartitionId {
        let mut checkout = Transaction::new();
        checkout.get(("prices", "hot-but-only-read"));
        checkout.update(("stock", sku)).add("available", -1);
        checkout.put(("orders", shopper), &Row::new().with("note", "x".repeat(200)));
        selector.select_home(checkout.as_bytes(), 4096)
    }

    #[test]
    fn home_is_the_hot_written_row_or_else_the_largest_write() {
        let mut selector = HomeSelector::new();
        let get_partition = |key: &str| PartitionId::from_key(key.as_bytes(), 4096);
        let shoppers = (0..100_000).map(|index| format!("shopper-{index}"));
        let homes = shoppers.map(|shopper| select_checkout_home(&mut selector, "hot", &shopper));
        let miss_count = homes.filter(|home| *home != get_partition("hot")).count();
        // The first accesses look cold, and rarely a cold row shares both counters with hot ones.
        assert!(miss_count <= 5, "{miss_count} misses");
        assert_eq!(select_checkout_home(&mut selector, "cold", "ada"), get_partition("ada"));
    }

    #[test]
    fn home_of_a_read_is_its_coldest_row() {
        let mut selector = HomeSelector::new();
        let mut select_home = |sku: &str| {
            let mut view = Transaction::new();
            ["hot-item", sku].into_iter().for_each(|sku| view.get(("stock", sku)));
            selector.select_home(view.as_bytes(), 4096)
        };
        (0..100).for_each(|index| _ = select_home(&index.to_string()));
        assert_eq!(select_home("cold"), PartitionId::from_key(b"cold", 4096));
    }

    #[test]
    fn basket_of_eight_checked_items_keeps_the_hottest_row_as_its_home() {
        let mut selector = HomeSelector::new();
        for number in 0..1000 {
            select_checkout_home(&mut selector, "0", "ada");
            let mut basket = Transaction::new();
            for item in (0..8).rev().map(|item| item.to_string()) {
                basket.check(("stock", &item)).if_exists(true);
                basket.update(("stock", &item)).add("available", -1);
            }
            for table in ["orders", "carts", "keys"] {
                basket.delete((table, &format!("shopper-{number}")));
            }
            let home = selector.select_home(basket.as_bytes(), 4096);
            assert!(number < 10 || home == PartitionId::from_key(b"0", 4096), "basket {number}");
        }
    }

    #[test]
    fn large_baskets_of_hot_rows_spread_their_homes() {
        let mut selector = HomeSelector::new();
        let homes = (0..1000).map(|number| {
            let mut basket = Transaction::new();
            for item in (0..20).map(|index| index * 50 + number % (index + 1)) {
                basket.update(("stock", &item.to_string())).add("available", -1);
            }
            selector.select_home(basket.as_bytes(), 4096)
        });
        let hottest_count = homes.filter(|&home| home == PartitionId::from_key(b"0", 4096)).count();
        assert!(hottest_count < 200, "the hottest row is the home of {hottest_count} baskets");
    }
}
