//! Hashing and comparison of keys, inline for the short ones that most lookups use.
//!
//! Library calls cost more than the work on 20 bytes, and `memcmp` takes a slow path on the dangling
//! address of an empty slice (see `journal/decisions/row-store.md`).

use std::cmp::Ordering;

use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The longest key that takes the inline paths.
const MAX_SHORT_BYTES: usize = 32;
/// 2^64 divided by the golden ratio.
const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;

/// Returns two overlapping words that, with its length, determine `bytes` of at most 16 bytes.
#[inline(always)]
fn read_words(bytes: &[u8]) -> (u64, u64) {
    if let (Some(first), Some(last)) = (bytes.first_chunk(), bytes.last_chunk()) {
        (u64::from_le_bytes(*first), u64::from_le_bytes(*last))
    } else if let (Some(first), Some(last)) = (bytes.first_chunk(), bytes.last_chunk()) {
        (u32::from_le_bytes(*first).into(), u32::from_le_bytes(*last).into())
    } else if let (Some(&first), Some(&last)) = (bytes.first(), bytes.last()) {
        (first.into(), u16::from_le_bytes([bytes[bytes.len() / 2], last]).into())
    } else {
        (0, 0)
    }
}

#[inline(always)]
pub(crate) fn is_equal(left: &[u8], right: &[u8]) -> bool {
    let length = left.len();
    if length != right.len() {
        false
    } else if length <= 16 {
        length == 0 || read_words(left) == read_words(right)
    } else if length <= MAX_SHORT_BYTES {
        left[..16] == right[..16] && left[length - 16..] == right[length - 16..]
    } else {
        left == right
    }
}

/// Orders two keys bytewise, a word at a time.
#[inline(always)]
pub fn compare_keys(mut left: &[u8], mut right: &[u8]) -> Ordering {
    while let Some(((left_word, left_tail), (right_word, right_tail))) =
        left.split_first_chunk().zip(right.split_first_chunk())
    {
        if left_word != right_word {
            return u64::from_be_bytes(*left_word).cmp(&u64::from_be_bytes(*right_word));
        }
        (left, right) = (left_tail, right_tail);
    }
    let difference = left.iter().zip(right).find(|(left, right)| left != right);
    difference.map_or(left.len().cmp(&right.len()), |(left, right)| left.cmp(right))
}

#[inline(always)]
fn multiply_folded(left: u64, right: u64) -> u64 {
    let product = u128::from(left) * u128::from(right);
    product as u64 ^ (product >> 64) as u64
}

/// A keyed hash function.
#[derive(Clone, Copy)]
pub(crate) struct Hasher {
    pub secret: u64,
}

impl Hasher {
    pub(crate) fn new(seed: u64) -> Self {
        Self { secret: xxh3_64_with_seed(&[], seed) }
    }

    /// Both factors of each product depend on the secret, so no chosen key can make one zero.
    #[inline(always)]
    pub(crate) fn hash_bytes(self, bytes: &[u8]) -> u64 {
        let length = bytes.len();
        if length > MAX_SHORT_BYTES {
            return self.hash_long_bytes(bytes);
        }
        let mix_words = |state: u64, (first, last): (u64, u64)| {
            multiply_folded(first ^ state, last ^ self.secret.rotate_left(29))
        };
        let state = match length {
            0..=16 => mix_words(self.secret, read_words(bytes)),
            _ => {
                let state = self.secret ^ mix_words(self.secret, read_words(&bytes[..16]));
                mix_words(state, read_words(&bytes[length - 16..]))
            }
        };
        multiply_folded(state ^ length as u64, MULTIPLIER)
    }

    #[inline(never)]
    fn hash_long_bytes(self, bytes: &[u8]) -> u64 {
        xxh3_64_with_seed(bytes, self.secret)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_byte_and_the_length_affect_the_hash_and_equality() {
        let hasher = Hasher::new(0);
        let mut hashes = std::collections::BTreeSet::new();
        for length in 0..40 {
            let zeros = vec![0; length];
            assert!(is_equal(&zeros, &zeros.clone()) && hashes.insert(hasher.hash_bytes(&zeros)));
            for index in 0..length {
                let mut changed = zeros.clone();
                changed[index] = 1;
                assert!(!is_equal(&zeros, &changed) && hashes.insert(hasher.hash_bytes(&changed)));
            }
        }
    }

    #[test]
    fn compare_keys_agrees_with_the_order_of_slices() {
        let mut keys = Vec::new();
        for length in 0..20 {
            keys.push(vec![0x80; length]);
            for (index, byte) in (0..length).flat_map(|index| [(index, 0), (index, 0xff)]) {
                keys.push(vec![0x80; length]);
                keys.last_mut().unwrap()[index] = byte;
            }
        }
        for left in &keys {
            assert!(keys.iter().all(|right| compare_keys(left, right) == left.cmp(right)));
        }
    }

    #[test]
    fn sequential_keys_spread_evenly_over_the_leading_bits() {
        for (seed, prefix) in (0..).zip(["", "stock/", "carts/shopper-", "a/long/table/name/key-"])
        {
            let (hasher, mut counts) = (Hasher::new(seed), [0; 256]);
            for number in 0..256 * 400 {
                counts
                    [(hasher.hash_bytes(format!("{prefix}{number}").as_bytes()) >> 56) as usize] +=
                    1;
            }
            assert!(counts.iter().all(|count| (300..500).contains(count)), "{prefix}: {counts:?}");
        }
    }
}
