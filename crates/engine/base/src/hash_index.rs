//! A small hash table whose lookups can be prefetched.
//!
//! Work in progress is revisited after a round trip, when it has left the cache. A lookup in
//! `hashbrown` then takes two dependent misses, and offers no way to start them early.

use std::hash::{BuildHasher, Hash};
use std::num::NonZeroU32;

use rustc_hash::FxBuildHasher;
use stampede_store::prefetch::prefetch_elements;

const MIN_BUCKET_COUNT: usize = 64;
/// A table is not shrunk below this many buckets for each value.
const SPARSE_FACTOR: usize = 8;

/// The hash of a key in a [`HashIndex`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyHash(NonZeroU32);

impl KeyHash {
    /// Hashes `key`.
    #[inline(always)]
    pub fn from_key(key: impl Hash) -> Self {
        /// 2^64 divided by the golden ratio.
        const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
        Self::from_bits(FxBuildHasher.hash_one(key).wrapping_mul(MULTIPLIER))
    }

    /// Shortens a hash whose high bits are uniform.
    #[inline(always)]
    pub fn from_bits(bits: u64) -> Self {
        Self(NonZeroU32::MIN | (bits >> u32::BITS) as u32)
    }
}

/// Maps hashes to small values, which refer to items that hold the keys. It probes linearly, and is
/// at most half full.
pub struct HashIndex<V> {
    /// The length is a power of two.
    buckets: Vec<Option<(KeyHash, V)>>,
    value_count: usize,
}

impl<V: Copy> Default for HashIndex<V> {
    fn default() -> Self {
        Self { buckets: vec![None; MIN_BUCKET_COUNT], value_count: 0 }
    }
}

impl<V: Copy + PartialEq> HashIndex<V> {
    /// Returns the first value with `hash` that `is_match` accepts.
    #[inline(always)]
    pub fn find_value(&self, hash: KeyHash, is_match: impl Fn(V) -> bool) -> Option<V> {
        self.buckets[self.find_bucket(hash, is_match)].map(|(_, value)| value)
    }

    /// Returns the first value with `hash`, for a prefetch.
    #[inline(always)]
    pub fn predict_value(&self, hash: KeyHash) -> Option<V> {
        self.find_value(hash, |_| true)
    }

    /// Adds `value` under `hash`.
    #[inline(always)]
    pub fn insert_value(&mut self, hash: KeyHash, value: V) {
        let index = self.find_bucket(hash, |_| false);
        self.buckets[index] = Some((hash, value));
        self.value_count += 1;
        if 2 * self.value_count > self.buckets.len() {
            self.resize_table(2 * self.buckets.len());
        }
    }

    /// Removes `value`, if it was inserted with `hash`.
    #[inline(always)]
    pub fn remove_value(&mut self, hash: KeyHash, value: V) {
        let mut gap = self.find_bucket(hash, |other| other == value);
        if self.buckets[gap].take().is_none() {
            return;
        }
        let mask = self.buckets.len() - 1;
        let mut index = (gap + 1) & mask;
        // Closes the gap in each probe sequence that crosses it.
        while let Some((other_hash, _)) = self.buckets[index] {
            let get_distance = |start: usize| index.wrapping_sub(start) & mask;
            if get_distance(self.compute_home(other_hash)) >= get_distance(gap) {
                self.buckets[gap] = self.buckets[index].take();
                gap = index;
            }
            index = (index + 1) & mask;
        }
        self.value_count -= 1;
    }

    /// Shrinks a table that a burst has left sparse.
    pub fn release_memory(&mut self) {
        let bucket_count = (SPARSE_FACTOR * self.value_count).next_power_of_two();
        if bucket_count.max(MIN_BUCKET_COUNT) < self.buckets.len() {
            self.resize_table(bucket_count.max(MIN_BUCKET_COUNT));
        }
    }

    /// Starts to load what an operation with `hash` reads.
    #[inline(always)]
    pub fn prefetch_bucket(&self, hash: KeyHash) {
        prefetch_elements(&self.buckets, self.compute_home(hash), 2);
    }

    #[inline(always)]
    fn compute_home(&self, hash: KeyHash) -> usize {
        (hash.0.get() as usize * self.buckets.len()) >> u32::BITS
    }

    /// Returns the bucket of the first match, or else the empty one that ends the probe sequence.
    #[inline(always)]
    fn find_bucket(&self, hash: KeyHash, is_match: impl Fn(V) -> bool) -> usize {
        let mut index = self.compute_home(hash);
        while self.buckets[index].is_some_and(|(other, value)| other != hash || !is_match(value)) {
            index = (index + 1) & (self.buckets.len() - 1);
        }
        index
    }

    #[cold]
    fn resize_table(&mut self, bucket_count: usize) {
        let old_buckets = std::mem::replace(&mut self.buckets, vec![None; bucket_count]);
        for (hash, value) in old_buckets.into_iter().flatten() {
            let index = self.find_bucket(hash, |_| false);
            self.buckets[index] = Some((hash, value));
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn finds_exactly_the_present_values_across_collisions_and_resizes() {
        let mut rng = SmallRng::seed_from_u64(1);
        let (mut index, mut is_present) = (HashIndex::default(), [false; 300]);
        // Three values share each hash, and those of the first wrap around the end of the table.
        let get_hash = |value: usize| match value / 3 {
            0 => KeyHash::from_bits(u64::MAX),
            key => KeyHash::from_key(key),
        };
        for insert_probability in [0.9, 0.01, 0.5, 0.0] {
            for _ in 0..3000 {
                let (value, is_insert) =
                    (rng.random_range(0..300), rng.random_bool(insert_probability));
                index.remove_value(get_hash(value), value);
                if is_insert {
                    index.insert_value(get_hash(value), value);
                }
                is_present[value] = is_insert;
                index.release_memory();
            }
            let find_value = |value| index.find_value(get_hash(value), |other| other == value);
            assert_eq!(std::array::from_fn(|value| find_value(value).is_some()), is_present);
        }
        assert_eq!(index.buckets.len(), MIN_BUCKET_COUNT);
    }
}
