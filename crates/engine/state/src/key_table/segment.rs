//! The packed keys of one range of fingerprints: an unordered array for each length, and one hash index of
//! 2-byte slots.
//!
//! An insert and the lookup of an absent key read one cache line of the index, which can be prefetched.

use stampede_store::prefetch::{prefetch_elements, prefetch_value};

use super::packed_key::{FAILURE_BYTES, Fingerprint, KEY_BYTES, PackedKey, PackedKeyRef};

/// The low bits of a slot hold the index of its key plus 1. The others hold bits of the fingerprint.
const INDEX_MASK: u16 = (1 << 11) - 1;
const EMPTY_SLOT: u16 = 0;
/// The indexes of the failures descend from this one, so they never meet those of the other keys.
const FIRST_FAILURE_INDEX: usize = INDEX_MASK as usize - 1;
/// The number of keys that fills three quarters of 2,048 slots.
const MAX_KEY_COUNT: usize = 1536;

#[repr(align(64))]
pub(super) struct Segment {
    /// No fingerprint is lower, except in the first segment of a table.
    pub lower_bound: Fingerprint,
    keys: Vec<[u8; KEY_BYTES]>,
    #[expect(clippy::box_collection, reason = "the segment must fit one cache line")]
    failures: Option<Box<Vec<[u8; FAILURE_BYTES]>>>,
    /// A hash table with linear probing. Its length is a power of two.
    slots: Box<[u16]>,
}

const _: () = assert!(size_of::<Segment>() == 64 && MAX_KEY_COUNT <= FIRST_FAILURE_INDEX);

impl Segment {
    pub fn new(lower_bound: Fingerprint, keys: &[PackedKey]) -> Self {
        let failures = Some(collect_arrays(keys)).filter(|failures| !failures.is_empty());
        let (keys, failures) = (collect_arrays(keys), failures.map(Box::new));
        let mut segment = Self { lower_bound, keys, failures, slots: Box::default() };
        segment.rebuild_slots();
        segment
    }

    #[inline]
    pub fn get_key_count(&self) -> usize {
        self.keys.len() + self.get_failures().len()
    }

    pub fn iterate_keys(&self) -> impl Iterator<Item = PackedKeyRef<'_>> {
        let failures = self.get_failures().iter().map(|bytes| PackedKeyRef(bytes));
        self.keys.iter().map(|bytes| PackedKeyRef(bytes)).chain(failures)
    }

    #[inline]
    pub fn find_key(&self, fingerprint: Fingerprint) -> Option<PackedKeyRef<'_>> {
        Some(self.get_key(self.slots[self.find_slot(fingerprint).ok()?]))
    }

    /// Inserts `key`, and returns the one that it replaces.
    #[inline]
    pub fn insert_key(&mut self, key: PackedKey) -> Option<PackedKey> {
        let key @ PackedKeyRef(bytes) = key.to_ref();
        let Err(slot_index) = self.find_slot(key.get_fingerprint()) else {
            return self.replace_key(key);
        };
        let key_index = match bytes.len() {
            KEY_BYTES => push_array(&mut self.keys, bytes),
            _ => FIRST_FAILURE_INDEX - push_array(self.failures.get_or_insert_default(), bytes),
        };
        self.slots[slot_index] = to_slot(key.get_fingerprint(), key_index);
        if self.slots.len() < compute_slot_count(self.get_key_count()) {
            self.rebuild_slots();
        }
        None
    }

    #[inline(never)]
    fn replace_key(&mut self, key: PackedKeyRef) -> Option<PackedKey> {
        let replaced = self.remove_key(key.get_fingerprint());
        self.insert_key(key.to_key());
        replaced
    }

    /// Removes and returns the key with `fingerprint`.
    pub fn remove_key(&mut self, fingerprint: Fingerprint) -> Option<PackedKey> {
        let slot_index = self.find_slot(fingerprint).ok()?;
        let (key, key_index) =
            (self.get_key(self.slots[slot_index]).to_key(), to_key_index(self.slots[slot_index]));
        let is_failure = key_index >= self.keys.len();
        let last_key: &[u8] =
            if is_failure { self.get_failures().last()? } else { self.keys.last()? };
        let last_fingerprint = PackedKeyRef(last_key).get_fingerprint();
        let last_slot_index = self.find_slot(last_fingerprint).expect("each key has a slot");
        self.slots[last_slot_index] = to_slot(last_fingerprint, key_index);
        let has_excess_capacity = match self.failures.as_mut().filter(|_| is_failure) {
            Some(failures) => remove_array(failures, FIRST_FAILURE_INDEX - key_index),
            None => remove_array(&mut self.keys, key_index),
        };
        self.clear_slot(slot_index);
        if has_excess_capacity {
            *self = Self::new(self.lower_bound, &self.copy_keys());
        }
        Some(key)
    }

    /// Removes and returns the upper half of a full segment.
    #[inline]
    pub fn split_if_full(&mut self) -> Option<Self> {
        if self.get_key_count() < MAX_KEY_COUNT {
            return None;
        }
        let mut keys = self.copy_keys();
        keys.select_nth_unstable_by_key(MAX_KEY_COUNT / 2, |key| key.to_ref().get_fingerprint());
        let (lower_keys, upper_keys) = keys.split_at(MAX_KEY_COUNT / 2);
        *self = Self::new(self.lower_bound, lower_keys);
        Some(Self::new(upper_keys[0].to_ref().get_fingerprint(), upper_keys))
    }

    /// Starts to load what the insert of a key with `fingerprint` accesses.
    #[inline]
    pub fn prefetch_insert(&self, fingerprint: Fingerprint) {
        prefetch_value(&self.slots[self.wrap_slot_index(fingerprint.0 as usize)]);
        prefetch_elements(&self.keys, self.keys.len(), 1);
    }

    #[inline]
    fn get_failures(&self) -> &[[u8; FAILURE_BYTES]] {
        self.failures.as_deref().map_or(&[], Vec::as_slice)
    }

    /// Returns the key of the occupied `slot`.
    #[inline]
    fn get_key(&self, slot: u16) -> PackedKeyRef<'_> {
        let key_index = to_key_index(slot);
        PackedKeyRef(match self.keys.get(key_index) {
            Some(bytes) => bytes,
            None => &self.get_failures()[FIRST_FAILURE_INDEX - key_index],
        })
    }

    fn copy_keys(&self) -> Vec<PackedKey> {
        self.iterate_keys().map(PackedKeyRef::to_key).collect()
    }

    /// Returns the index of the slot of `fingerprint`, or else that of the empty slot that it would take.
    #[inline]
    fn find_slot(&self, fingerprint: Fingerprint) -> Result<usize, usize> {
        let mut slot_index = self.wrap_slot_index(fingerprint.0 as usize);
        while let slot @ 1.. = self.slots[slot_index] {
            if (slot ^ to_slot(fingerprint, 0)) <= INDEX_MASK
                && self.get_key(slot).get_fingerprint() == fingerprint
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
            let first_index = self.get_key(slot).get_fingerprint().0 as usize;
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
        self.slots = vec![EMPTY_SLOT; compute_slot_count(self.get_key_count())].into();
        let failure_indexes =
            (0..self.get_failures().len()).map(|index| FIRST_FAILURE_INDEX - index);
        for key_index in (0..self.keys.len()).chain(failure_indexes) {
            let fingerprint = self.get_key(key_index as u16 + 1).get_fingerprint();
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

/// Returns those of `keys` that have `LENGTH` bytes.
fn collect_arrays<const LENGTH: usize>(keys: &[PackedKey]) -> Vec<[u8; LENGTH]> {
    let arrays = keys.iter().filter_map(|key| <[u8; LENGTH]>::try_from(key.to_ref().0).ok());
    let mut output = Vec::with_capacity(round_up_capacity::<LENGTH>(arrays.clone().count()));
    output.extend(arrays);
    output
}

/// Appends `bytes` to `arrays`, and returns their index.
#[inline]
fn push_array<const LENGTH: usize>(arrays: &mut Vec<[u8; LENGTH]>, bytes: &[u8]) -> usize {
    let index = arrays.len();
    if index == arrays.capacity() {
        arrays.reserve_exact(round_up_capacity::<LENGTH>(index + 1) - index);
    }
    arrays.push(bytes.try_into().expect("the caller has selected the array by its length"));
    index
}

/// Replaces the element `index` of `arrays` with the last one. Returns whether a lower capacity suffices.
fn remove_array<const LENGTH: usize>(arrays: &mut Vec<[u8; LENGTH]>, index: usize) -> bool {
    arrays.swap_remove(index);
    round_up_capacity::<LENGTH>(arrays.len() * 9 / 8 + 1) < arrays.capacity()
}

/// Returns the capacity that fills the allocator's size class for `key_count` keys of `LENGTH` bytes. It has
/// four classes for each power of two.
fn round_up_capacity<const LENGTH: usize>(key_count: usize) -> usize {
    let byte_count = key_count.max(4) * LENGTH;
    byte_count.next_multiple_of(1 << (byte_count.ilog2() - 2)) / LENGTH
}
