//! The idempotency keys of committed transactions in 30 bytes each, and those of failed ones in 34.
//!
//! To clients, locks and intents, a key is a row of the table `$keys`. A row that records a commit or a failure
//! is stored here instead of among the rows, without a version or an entry in the expiry index. Entries, undo
//! records and images hold it as a *packed record*, whose sort key is the fingerprint of its key.
//!
//! A cancellation that no key floor covers takes the same form once its row has expired, and is never deleted.

mod failure_template;
mod packed_key;
mod segment;

use stampede_protocol::Row;
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::frame::encode;
use stampede_protocol::idempotency::{ERROR_FIELD, create_cancellation};
use stampede_protocol::transaction::StoredRow;
use stampede_store::prefetch::{prefetch_elements, prefetch_value};
use stampede_store::{Key, Record, Store};

pub use self::failure_template::FailureTemplate;
use self::packed_key::{FINGERPRINT_BYTES, PACKED_VERSION, ROW_PREFIX};
pub use self::packed_key::{Fingerprint, PackedKey, PackedKeyRef};
use self::segment::Segment;

/// The packed keys of one partition.
#[derive(Default)]
pub struct KeyTable {
    /// Non-empty, and in the order of their fingerprints. A full one is split, which bounds the work of
    /// an insert for any choice of keys.
    segments: Vec<Segment>,
    key_count: usize,
    cancellation_count: usize,
    failure_count: usize,
}

impl KeyTable {
    /// The number of steps of [`Self::prefetch_insert`].
    pub const PREFETCH_STEP_COUNT: u8 = 3;
    /// The mean resident memory per key, with its share of the index and the unused capacity.
    const BYTES_PER_KEY: usize = 36;
    /// The same for the id of a template.
    const BYTES_PER_TEMPLATE_ID: usize = 5;

    /// Returns the number of keys, including those that are overdue.
    pub fn get_key_count(&self) -> usize {
        self.key_count
    }

    /// Returns whether any key, even an overdue one, has an expiry time.
    pub fn has_expiring_keys(&self) -> bool {
        self.key_count > self.cancellation_count
    }

    pub(crate) fn get_byte_count(&self) -> usize {
        self.key_count * Self::BYTES_PER_KEY + self.failure_count * Self::BYTES_PER_TEMPLATE_ID
    }

    /// Returns the row `key` if it is packed here. Its encoded [`StoredRow`] overwrites `buffer`. The templates
    /// are in `rows`.
    #[inline(always)]
    pub fn find_row<'a>(
        &self,
        key: Key<'a>,
        rows: &Store,
        buffer: &'a mut Vec<u8>,
    ) -> Option<Record<'a>> {
        unpack_row(self.find_key(Fingerprint::from_key(key)?)?, rows, buffer);
        Some(Record { key, version: PACKED_VERSION, value: buffer })
    }

    /// Returns whether the table holds the [tombstone](PackedKey::create_tombstone) of `key`.
    pub fn has_tombstone(&self, key: Key) -> bool {
        Fingerprint::from_key(key)
            .is_some_and(|fingerprint| self.find_key(fingerprint.to_tombstone()).is_some())
    }

    /// Returns the key with `fingerprint`.
    #[inline]
    pub fn find_key(&self, fingerprint: Fingerprint) -> Option<PackedKeyRef<'_>> {
        self.segments.get(self.find_segment_index(fingerprint))?.find_key(fingerprint)
    }

    /// Iterates over the keys after the fingerprint `cursor`, or over all, in the order of their fingerprints.
    pub fn iterate_after(
        &self,
        cursor: Option<Fingerprint>,
    ) -> impl Iterator<Item = PackedKeyRef<'_>> {
        let first_index = self.find_segment_index(cursor.unwrap_or_default());
        self.segments[first_index..].iter().flat_map(move |segment| {
            let keys = segment.iterate_keys();
            let mut keys = Vec::from_iter(keys.filter(|key| Some(key.get_fingerprint()) > cursor));
            keys.sort_unstable_by_key(|key| key.get_fingerprint());
            keys
        })
    }

    /// Returns the keys of one range of fingerprints, in no order. Successive values of `sample_index` cycle
    /// through all ranges.
    pub fn get_sample(&self, sample_index: usize) -> impl Iterator<Item = PackedKeyRef<'_>> {
        let index = sample_index.checked_rem(self.segments.len());
        index.into_iter().flat_map(|index| self.segments[index].iterate_keys())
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
        let index = self.find_segment_index(key.to_ref().get_fingerprint());
        let replaced = self.segments[index].insert_key(key);
        if let Some(upper) = self.segments[index].split_if_full() {
            self.segments.insert(index + 1, upper);
        }
        self.update_counts(&key, 1);
        replaced.inspect(|replaced| self.update_counts(replaced, -1));
        replaced
    }

    /// Removes and returns the key with `fingerprint`.
    pub(crate) fn remove_key(&mut self, fingerprint: Fingerprint) -> Option<PackedKey> {
        let index = self.find_segment_index(fingerprint);
        let key = self.segments.get_mut(index)?.remove_key(fingerprint)?;
        self.update_counts(&key, -1);
        if self.segments[index].get_key_count() == 0 {
            self.segments.remove(index);
        }
        Some(key)
    }

    #[inline(always)]
    fn update_counts(&mut self, key: &PackedKey, delta: isize) {
        for (count, is_counted) in [
            (&mut self.key_count, true),
            (&mut self.cancellation_count, key.to_ref().is_cancellation()),
            (&mut self.failure_count, key.to_ref().get_template_id().is_some()),
        ] {
            *count = count.wrapping_add_signed(delta * isize::from(is_counted));
        }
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

/// Overwrites `buffer` with the [`StoredRow`] of `packed`.
#[cold]
fn unpack_row(packed: PackedKeyRef, rows: &Store, buffer: &mut Vec<u8>) {
    buffer.clear();
    if packed.is_cancellation() {
        StoredRow::default().encode(buffer);
        return append_error_field(&create_cancellation(), buffer);
    }
    let expiry_ms = Some(packed.get_expiry_ms());
    StoredRow { expiry_ms, row: ROW_PREFIX, ..StoredRow::default() }.encode(buffer);
    buffer.extend_from_slice(packed.get_digest());
    let Some(template_id) = packed.get_template_id() else { return };
    let template = FailureTemplate::find_record(rows, template_id);
    match template.and_then(|record| StoredRow::decode(record.value).ok()) {
        Some(template) => buffer.extend_from_slice(template.row),
        // Only an overdue key outlasts its template, and it must not read as a commit.
        None => {
            let error = Error::new(ErrorCode::ConditionFailed, "the recorded error has expired");
            append_error_field(&error, buffer);
        }
    }
}

fn append_error_field(error: &Error, buffer: &mut Vec<u8>) {
    let mut encoded_error = Vec::new();
    encode(&mut encoded_error, error);
    buffer.extend_from_slice(Row::new().with(ERROR_FIELD, encoded_error).to_ref().as_bytes());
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
                assert_eq!(
                    table.find_key(fingerprint),
                    model.get(&fingerprint).map(PackedKey::to_ref)
                );
                if rng.random_bool(insert_probability) {
                    let value = &rng.random::<[u8; 24]>()[4 * rng.random_range(0..2)..];
                    let key = PackedKey::new(fingerprint, value).unwrap();
                    assert_eq!(table.insert_key(key), model.insert(fingerprint, key));
                } else {
                    assert_eq!(table.remove_key(fingerprint), model.remove(&fingerprint));
                }
            }
            let cursor = Fingerprint(to_bits(1500));
            let keys = model.values().map(PackedKey::to_ref);
            let expected = keys.clone().filter(|key| key.get_fingerprint() > cursor);
            assert!(table.iterate_after(Some(cursor)).eq(expected));
            assert!(table.iterate_after(None).eq(keys));
            assert_eq!(table.get_key_count(), model.len());
            let samples = (0..table.segments.len()).flat_map(|index| table.get_sample(index + 1));
            assert_eq!(samples.count(), model.len());
        }
    }
}
