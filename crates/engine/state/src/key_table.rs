//! The idempotency keys of committed transactions, in 30 bytes each.
//!
//! To clients, locks and intents, a key is a row of the table `$keys`. A row that records a commit
//! is stored here instead of among the rows: as a fingerprint of its key, its expiry time and its digest,
//! without a version or an entry in the expiry index. Entries, undo records and images hold it as a *packed
//! record*, whose sort key is the fingerprint.
//!
//! A cancellation that no key floor covers takes the same form once its row has expired, and is never deleted.

mod segment;

use std::hash::Hasher;

use siphasher::sip128::{Hasher128, SipHasher13};
use stampede_protocol::Row;
use stampede_protocol::frame::encode;
use stampede_protocol::id::LogIndex;
use stampede_protocol::idempotency::{create_cancellation, is_key_group};
use stampede_protocol::transaction::StoredRow;
use stampede_store::prefetch::{prefetch_elements, prefetch_value};
use stampede_store::{Key, Record};

use self::segment::Segment;

/// Among 2 million keys of a partition, a new key meets its fingerprint with a probability of 2^-59.
const FINGERPRINT_BYTES: usize = 10;
const DIGEST_BYTES: usize = 16;
/// The group of all packed records, in a reserved table.
const PACKED_GROUP: &[u8] = b"\x02$k";
/// The encoding of a row whose only field, `digest`, holds the 16 bytes that follow.
const ROW_PREFIX: &[u8; 9] = b"\x06digest\x06\x10";
/// The value of a packed cancellation: a reserved digest, and the highest expiry time.
const CANCELLATION_VALUE: [u8; DIGEST_BYTES + size_of::<u32>()] =
    *b"$key_cancelled__\xff\xff\xff\xff";
/// The version that every packed row reports.
const PACKED_VERSION: LogIndex = 1;

/// A hash of a key's row address. It is part of the disk format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Fingerprint(u128);

impl Fingerprint {
    /// Returns the fingerprint of a row of `$keys` or of a packed record, and `None` for other rows.
    #[inline(always)]
    pub fn from_key(key: Key) -> Option<Self> {
        if key.group.get(1) == Some(&b'$') { Self::from_reserved_key(key) } else { None }
    }

    #[inline(never)]
    fn from_reserved_key(key: Key) -> Option<Self> {
        if !is_key_group(key.group) {
            let bytes = key.sort_key.try_into().ok().filter(|_| key.group == PACKED_GROUP);
            return bytes.map(Self::from_bytes);
        }
        // Users choose the keys, and collisions of XXH3 can be constructed.
        let mut hasher = SipHasher13::new_with_keys(key.group.len() as u64, 0);
        hasher.write(key.group);
        hasher.write(key.sort_key);
        Some(Self(hasher.finish128().as_u128() >> (128 - 8 * FINGERPRINT_BYTES)))
    }

    #[inline(always)]
    fn from_bytes(bytes: [u8; FINGERPRINT_BYTES]) -> Self {
        let [low @ .., middle, high] = bytes;
        Self(
            u128::from(u64::from_le_bytes(low))
                | u128::from(u16::from_le_bytes([middle, high])) << 64,
        )
    }

    /// Returns the fingerprint of the key's [tombstone](PackedKey::create_tombstone).
    fn to_tombstone(self) -> Self {
        Self(self.0 ^ 1)
    }

    fn to_bytes(self) -> [u8; FINGERPRINT_BYTES] {
        *self.0.to_le_bytes().first_chunk().expect("a fingerprint is shorter than 128 bits")
    }
}

/// The row of one committed or cancelled key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PackedKey {
    fingerprint: [u8; FINGERPRINT_BYTES],
    /// The digest, and the expiry time in seconds as a little-endian `u32`.
    value: [u8; DIGEST_BYTES + size_of::<u32>()],
}

impl PackedKey {
    /// Packs a record with `fingerprint`, if it is a packed one, or a row that records a commit and
    /// expires. The expiry time is rounded up to a second.
    pub(crate) fn from_record(fingerprint: Fingerprint, key: Key, value: &[u8]) -> Option<Self> {
        if Self::is_packed_key(key) {
            return Some(Self {
                fingerprint: fingerprint.to_bytes(),
                value: value.try_into().ok()?,
            });
        }
        Self::from_row(fingerprint, StoredRow::decode(value).ok()?)
    }

    /// Packs the row `stored` of the key with `fingerprint`, if it records a commit and expires.
    #[inline]
    pub fn from_row(fingerprint: Fingerprint, stored: StoredRow) -> Option<Self> {
        let fingerprint = fingerprint.to_bytes();
        let digest: &[u8; DIGEST_BYTES] = stored.row.strip_prefix(ROW_PREFIX)?.try_into().ok()?;
        let expiry_seconds = u32::try_from(stored.expiry_ms?.div_ceil(1000)).ok()?;
        let mut value = [0; _];
        value[..DIGEST_BYTES].copy_from_slice(digest);
        value[DIGEST_BYTES..].copy_from_slice(&expiry_seconds.to_le_bytes());
        Some(Self { fingerprint, value })
    }

    /// Returns the packed cancellation of `key`, or `None` if that is no row of `$keys`.
    pub fn from_cancelled_key(key: Key) -> Option<Self> {
        Some(Self {
            fingerprint: Fingerprint::from_key(key)?.to_bytes(),
            value: CANCELLATION_VALUE,
        })
    }

    /// Returns a record that no transaction finds. It shows until `expiry_ms` that `key` may have committed.
    pub fn create_tombstone(key: Key, expiry_ms: u64) -> Option<Self> {
        let mut value = [0; _];
        value[DIGEST_BYTES..]
            .copy_from_slice(&u32::try_from(expiry_ms.div_ceil(1000)).ok()?.to_le_bytes());
        Some(Self { fingerprint: Fingerprint::from_key(key)?.to_tombstone().to_bytes(), value })
    }

    /// Returns whether the key was cancelled instead of committed.
    #[inline]
    pub fn is_cancellation(&self) -> bool {
        self.value == CANCELLATION_VALUE
    }

    /// Returns whether `key` has the group of the packed records, which no store holds.
    #[inline]
    pub(crate) fn is_packed_key(key: Key) -> bool {
        key.group == PACKED_GROUP
    }

    /// Returns whether `key` and `value` are those of a packed record.
    pub fn is_packed_record(key: Key, value: &[u8]) -> bool {
        let pack = |fingerprint| Self::from_record(fingerprint, key, value);
        key.group == PACKED_GROUP && Fingerprint::from_key(key).and_then(pack).is_some()
    }

    /// Borrows the packed record.
    pub fn to_record(&self) -> Record<'_> {
        let key = Key { group: PACKED_GROUP, sort_key: &self.fingerprint };
        Record { key, version: PACKED_VERSION, value: &self.value }
    }

    /// Returns the fingerprint.
    #[inline(always)]
    pub fn get_fingerprint(&self) -> Fingerprint {
        Fingerprint::from_bytes(self.fingerprint)
    }

    /// Returns the expiry time on the partition's clock.
    pub fn get_expiry_ms(&self) -> u64 {
        let seconds = self.value.last_chunk().expect("the value ends with the time");
        u64::from(u32::from_le_bytes(*seconds)) * 1000
    }
}

/// The packed keys of one partition.
#[derive(Default)]
pub struct KeyTable {
    /// Non-empty, and in the order of their fingerprints. A full one is split, which bounds the work of
    /// an insert for any choice of keys.
    segments: Vec<Segment>,
    key_count: usize,
    cancellation_count: usize,
}

impl KeyTable {
    /// The number of steps of [`Self::prefetch_insert`].
    pub const PREFETCH_STEP_COUNT: u8 = 3;
    /// The mean resident memory per key, with its share of the index and the unused capacity.
    const BYTES_PER_KEY: usize = 36;

    /// Returns the number of keys, including those that are overdue.
    pub fn get_key_count(&self) -> usize {
        self.key_count
    }

    /// Returns whether any key, even an overdue one, records a commit.
    pub fn has_commits(&self) -> bool {
        self.key_count > self.cancellation_count
    }

    pub(crate) fn get_byte_count(&self) -> usize {
        self.key_count * Self::BYTES_PER_KEY
    }

    /// Returns the row `key` if it is packed here. Its encoded [`StoredRow`] overwrites `buffer`.
    #[inline(always)]
    pub fn find_row<'a>(&self, key: Key<'a>, buffer: &'a mut Vec<u8>) -> Option<Record<'a>> {
        let packed = self.find_key(Fingerprint::from_key(key)?)?;
        buffer.clear();
        if packed.is_cancellation() {
            encode_cancellation(buffer);
        } else {
            StoredRow {
                expiry_ms: Some(packed.get_expiry_ms()),
                version: None,
                on_expire: &[],
                row: ROW_PREFIX,
            }
            .encode(buffer);
            buffer.extend_from_slice(&packed.value[..DIGEST_BYTES]);
        }
        Some(Record { key, version: PACKED_VERSION, value: buffer })
    }

    /// Returns whether the table holds the [tombstone](PackedKey::create_tombstone) of `key`.
    pub fn has_tombstone(&self, key: Key) -> bool {
        Fingerprint::from_key(key)
            .is_some_and(|fingerprint| self.find_key(fingerprint.to_tombstone()).is_some())
    }

    /// Returns the key with `fingerprint`.
    #[inline]
    pub fn find_key(&self, fingerprint: Fingerprint) -> Option<&PackedKey> {
        self.segments.get(self.find_segment_index(fingerprint))?.find_key(fingerprint)
    }

    /// Iterates over the keys after the fingerprint `cursor`, or over all, in the order of their fingerprints.
    pub fn iterate_after(&self, cursor: Option<Fingerprint>) -> impl Iterator<Item = &PackedKey> {
        let first_index = self.find_segment_index(cursor.unwrap_or_default());
        self.segments[first_index..].iter().flat_map(move |segment| {
            let keys = segment.get_keys().iter();
            let mut keys = Vec::from_iter(keys.filter(|key| Some(key.get_fingerprint()) > cursor));
            keys.sort_unstable_by_key(|key| key.get_fingerprint());
            keys
        })
    }

    /// Returns the keys of one range of fingerprints, in no order. Successive values of `sample_index` cycle
    /// through all ranges.
    pub fn get_sample(&self, sample_index: usize) -> &[PackedKey] {
        let index = sample_index.checked_rem(self.segments.len());
        index.map_or(&[], |index| self.segments[index].get_keys())
    }

    /// Starts the memory access `step` of the lookup and the insert of a new key with `fingerprint`. It
    /// reads what the previous step has loaded.
    #[inline]
    pub fn prefetch_insert(&self, fingerprint: Fingerprint, step: u8) {
        match step {
            0 => prefetch_value(self),
            1 => prefetch_elements(&self.segments, self.estimate_segment_index(fingerprint), 1),
            _ => {
                let segment = self.segments.get(self.find_segment_index(fingerprint));
                segment.inspect(|segment| segment.prefetch_insert(fingerprint));
            }
        }
    }

    /// Inserts `key`, and returns the one that it replaces.
    pub(crate) fn insert_key(&mut self, key: PackedKey) -> Option<PackedKey> {
        if self.segments.is_empty() {
            self.segments = vec![Segment::new(Fingerprint::default(), &[])];
        }
        let index = self.find_segment_index(key.get_fingerprint());
        let replaced = self.segments[index].insert_key(key);
        if let Some(upper) = self.segments[index].split_if_full() {
            self.segments.insert(index + 1, upper);
        }
        self.key_count += usize::from(replaced.is_none());
        self.cancellation_count += usize::from(key.is_cancellation());
        self.cancellation_count -= usize::from(replaced.is_some_and(|key| key.is_cancellation()));
        replaced
    }

    /// Removes and returns the key with `fingerprint`.
    pub(crate) fn remove_key(&mut self, fingerprint: Fingerprint) -> Option<PackedKey> {
        let index = self.find_segment_index(fingerprint);
        let key = self.segments.get_mut(index)?.remove_key(fingerprint)?;
        self.key_count -= 1;
        self.cancellation_count -= usize::from(key.is_cancellation());
        if self.segments[index].get_keys().is_empty() {
            self.segments.remove(index);
        }
        Some(key)
    }

    /// Returns the index of the segment that covers `fingerprint`, or 0 in an empty table. The search
    /// gallops from the estimate, because a binary one would take a cache miss in each step.
    #[inline]
    fn find_segment_index(&self, fingerprint: Fingerprint) -> usize {
        let Some((_, later_segments)) = self.segments.split_first() else { return 0 };
        let is_reached = |segment: &Segment| segment.lower_bound <= fingerprint;
        let estimate = self.estimate_segment_index(fingerprint);
        let (mut start, mut end, mut step) = (estimate, estimate, 1);
        while start > 0 && !is_reached(&later_segments[start - 1]) {
            (start, step) = (start.saturating_sub(step), 2 * step);
        }
        while later_segments.get(end).is_some_and(is_reached) {
            (end, step) = (later_segments.len().min(end + step), 2 * step);
        }
        start + later_segments[start..end].partition_point(is_reached)
    }

    /// Assumes that the fingerprints are uniform.
    #[inline]
    fn estimate_segment_index(&self, fingerprint: Fingerprint) -> usize {
        ((fingerprint.0 * self.segments.len() as u128) >> (8 * FINGERPRINT_BYTES)) as usize
    }
}

/// Appends the [`StoredRow`] of a packed cancellation, which has no expiry time, to `buffer`.
#[cold]
fn encode_cancellation(buffer: &mut Vec<u8>) {
    let mut error = Vec::new();
    encode(&mut error, &create_cancellation());
    let row = Row::new().with("error", error);
    StoredRow { expiry_ms: None, version: None, on_expire: &[], row: row.to_ref().as_bytes() }
        .encode(buffer);
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn table_behaves_like_a_sorted_map_while_it_grows_and_shrinks() {
        compare_with_sorted_map(|number| {
            number.wrapping_mul(0x9e37_79b9_7f4a_7c15_f39d) % (1 << 80)
        });
    }

    #[test]
    fn table_holds_fingerprints_that_share_their_high_or_low_bits() {
        compare_with_sorted_map(|number| number);
        compare_with_sorted_map(|number| number << 60);
        compare_with_sorted_map(|number| (1 << 80) - 1 - number);
    }

    fn compare_with_sorted_map(to_bits: fn(u128) -> u128) {
        let (mut table, mut model) = (KeyTable::default(), BTreeMap::new());
        let mut rng = SmallRng::seed_from_u64(1);
        for insert_probability in [0.9, 0.5, 0.0, 0.0, 0.0, 0.0, 0.6] {
            for _ in 0..20_000 {
                let fingerprint = Fingerprint(to_bits(rng.random_range(0..8000)));
                assert_eq!(table.find_key(fingerprint), model.get(&fingerprint));
                if rng.random_bool(insert_probability) {
                    let key =
                        PackedKey { fingerprint: fingerprint.to_bytes(), value: rng.random() };
                    assert_eq!(table.insert_key(key), model.insert(fingerprint, key));
                } else {
                    assert_eq!(table.remove_key(fingerprint), model.remove(&fingerprint));
                }
            }
            let cursor = Fingerprint(to_bits(1500));
            let expected = model.values().filter(|key| key.get_fingerprint() > cursor);
            assert!(table.iterate_after(Some(cursor)).eq(expected));
            assert!(table.iterate_after(None).eq(model.values()));
            assert_eq!(table.get_key_count(), model.len());
            let samples = (0..table.segments.len()).flat_map(|index| table.get_sample(index + 1));
            assert_eq!(samples.count(), model.len());
        }
    }
}
