//! The packed keys of one range of fingerprints: an unordered array, and a hash index of 2-byte slots.
//!
//! An insert and the lookup of an absent key read one cache line of the index, which can be prefetched.

use stampede_store::prefetch::{prefetch_elements, prefetch_value};

use super::{Fingerprint, PackedKey};

/// The low bits of a slot hold the index of its key plus 1. The others hold bits of the fingerprint.
const INDEX_MASK: u16 = (1 << 11) - 1;
const EMPTY_SLOT: u16 = 0;
/// The number of keys that fills three quarters of 2,048 slots.
const MAX_KEY_COUNT: usize = 1536;

#[repr(align(64))]
pub(super) struct Segment {
    /// No fingerprint is lower, except in the first segment of a table.
    pub lower_bound: Fingerprint,
    keys: Vec<PackedKey>,
    /// A hash table with linear probing. Its length is a power of two.
    slots: Box<[u16]>,
}

impl Segment {
    pub fn new(lower_bound: Fingerprint, keys: &[PackedKey]) -> Self {
        let mut segment = Self { lower_bound, keys: Vec::new(), slots: Box::default() };
        segment.keys.reserve_exact(round_up_capacity(keys.len()));
        segment.keys.extend_from_slice(keys);
        segment.rebuild_slots();
        segment
    }

    #[inline]
    pub fn get_keys(&self) -> &[PackedKey] {
        &self.keys
    }

    #[inline]
    pub fn find_key(&self, fingerprint: Fingerprint) -> Option<&PackedKey> {
        Some(&self.keys[to_key_index(self.slots[self.find_slot(fingerprint).ok()?])])
    }

    /// Inserts `key`, and returns the one that it replaces.
    #[inline]
    pub fn insert_key(&mut self, key: PackedKey) -> Option<PackedKey> {
        let slot_index = match self.find_slot(key.get_fingerprint()) {
            Ok(slot_index) => {
                let key_index = to_key_index(self.slots[slot_index]);
                return Some(std::mem::replace(&mut self.keys[key_index], key));
            }
            Err(slot_index) => slot_index,
        };
        let key_count = self.keys.len();
        if key_count == self.keys.capacity() {
            self.keys.reserve_exact(round_up_capacity(key_count + 1) - key_count);
        }
        self.slots[slot_index] = to_slot(key.get_fingerprint(), key_count);
        self.keys.push(key);
        if self.slots.len() < compute_slot_count(self.keys.len()) {
            self.rebuild_slots();
        }
        None
    }

    /// Removes and returns the key with `fingerprint`.
    pub fn remove_key(&mut self, fingerprint: Fingerprint) -> Option<PackedKey> {
        let slot_index = self.find_slot(fingerprint).ok()?;
        let key_index = to_key_index(self.slots[slot_index]);
        let last_fingerprint = self.keys.last()?.get_fingerprint();
        let last_slot_index = self.find_slot(last_fingerprint).expect("each key has a slot");
        self.slots[last_slot_index] = to_slot(last_fingerprint, key_index);
        let key = self.keys.swap_remove(key_index);
        self.clear_slot(slot_index);
        if round_up_capacity(self.keys.len() * 9 / 8 + 1) < self.keys.capacity() {
            *self = Self::new(self.lower_bound, &self.keys);
        }
        Some(key)
    }

    /// Removes and returns the upper half of a full segment.
    #[inline]
    pub fn split_if_full(&mut self) -> Option<Self> {
        if self.keys.len() < MAX_KEY_COUNT {
            return None;
        }
        self.keys.select_nth_unstable_by_key(MAX_KEY_COUNT / 2, PackedKey::get_fingerprint);
        let (lower_keys, upper_keys) = self.keys.split_at(MAX_KEY_COUNT / 2);
        let upper = Self::new(upper_keys[0].get_fingerprint(), upper_keys);
        *self = Self::new(self.lower_bound, lower_keys);
        Some(upper)
    }

    /// Starts to load what the insert of a key with `fingerprint` accesses.
    #[inline]
    pub fn prefetch_insert(&self, fingerprint: Fingerprint) {
        prefetch_value(&self.slots[self.wrap_slot_index(fingerprint.0 as usize)]);
        prefetch_elements(&self.keys, self.keys.len(), 1);
    }

    /// Returns the index of the slot of `fingerprint`, or else that of the empty slot that it would take.
    #[inline]
    fn find_slot(&self, fingerprint: Fingerprint) -> Result<usize, usize> {
        let mut slot_index = self.wrap_slot_index(fingerprint.0 as usize);
        while let slot @ 1.. = self.slots[slot_index] {
            if (slot ^ to_slot(fingerprint, 0)) <= INDEX_MASK
                && self.keys[to_key_index(slot)].get_fingerprint() == fingerprint
            {
                return Ok(slot_index);
            }
            slot_index = self.wrap_slot_index(slot_index + 1);
        }
        Err(slot_index)
    }

    /// Empties the slot `gap_index`, and moves back the later slots whose probe sequence passes it.
    fn clear_slot(&mut self, mut gap_index: usize) {
        let mut slot_index = self.wrap_slot_index(gap_index + 1);
        while let slot @ 1.. = self.slots[slot_index] {
            let first_index = self.keys[to_key_index(slot)].get_fingerprint().0 as usize;
            let [probe_distance, gap_distance] = [first_index, gap_index]
                .map(|index| self.wrap_slot_index(slot_index.wrapping_sub(index)));
            if probe_distance >= gap_distance {
                (self.slots[gap_index], gap_index) = (slot, slot_index);
            }
            slot_index = self.wrap_slot_index(slot_index + 1);
        }
        self.slots[gap_index] = EMPTY_SLOT;
    }

    #[inline(never)]
    fn rebuild_slots(&mut self) {
        self.slots = vec![EMPTY_SLOT; compute_slot_count(self.keys.len())].into();
        for (key_index, key) in self.keys.iter().enumerate() {
            let fingerprint = key.get_fingerprint();
            let slot_index = self.find_slot(fingerprint).expect_err("fingerprints are unique");
            self.slots[slot_index] = to_slot(fingerprint, key_index);
        }
    }

    #[inline]
    fn wrap_slot_index(&self, slot_index: usize) -> usize {
        slot_index & (self.slots.len() - 1)
    }
}

#[inline]
fn to_slot(fingerprint: Fingerprint, key_index: usize) -> u16 {
    fingerprint.0 as u16 & !INDEX_MASK | (key_index as u16 + 1)
}

#[inline]
fn to_key_index(slot: u16) -> usize {
    usize::from(slot & INDEX_MASK) - 1
}

/// Returns the number of slots of which `key_count` keys fill at most three quarters.
#[inline]
fn compute_slot_count(key_count: usize) -> usize {
    (key_count * 4).div_ceil(3).max(32).next_power_of_two()
}

/// Returns the capacity that fills the allocator's size class for `key_count` keys. It has four classes
/// for each power of two.
fn round_up_capacity(key_count: usize) -> usize {
    let byte_count = key_count.max(4) * size_of::<PackedKey>();
    byte_count.next_multiple_of(1 << (byte_count.ilog2() - 2)) / size_of::<PackedKey>()
}
