//! The rows that have an expiry time, in the order of that time.
//!
//! Each copy derives the index from its rows, so neither entries nor images hold it. An *index key* is the
//! time (big-endian), the length of the row's group (`u16`) and the row's key. A *run* holds consecutive
//! index keys, each after its length (`u16`).
//!
//! Rows with equal lifetimes enter at the end and leave at the start. So the first and the last run are plain
//! buffers, and only whole runs pass through the tree between them
//! (`journal/decisions/expiry-cost.md`).

mod removals;

use std::ops::{Bound, Range};

use smallvec::SmallVec;
use stampede_protocol::encoding::append_bytes;
use stampede_store::prefetch::prefetch_elements;
use stampede_store::{Key, Record, Store, compare_keys};

use self::removals::{DeferredRemovals, iterate_keys};

/// The group of the runs in the store. The sort key of a run is above all index keys of the earlier runs, and
/// not above any of its own.
const RUN_GROUP: &[u8] = b"";
/// The last run takes no further key at this size. An insertion splits a run of twice this size.
const RUN_BYTES: usize = 1 << 10;
/// The length, the time and the length of the group.
const HEADER_BYTES: usize = 12;
const LENGTH_BYTES: usize = size_of::<u16>();

/// The first and the last run of an index. Its methods take the store of the other runs as `runs`.
#[derive(Default)]
pub(crate) struct ExpiryIndex {
    /// The first run is this buffer from `first_offset` on. It is empty only if the index is.
    first_run: Vec<u8>,
    first_offset: usize,
    /// No index key in the first run has a later time.
    max_first_expiry_ms: u64,
    last_run: Vec<u8>,
    /// The index keys of `last_run` before this offset have times below `max_expiry_ms`.
    latest_offset: usize,
    /// No index key has a later time.
    max_expiry_ms: u64,
    removals: DeferredRemovals,
}

impl ExpiryIndex {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.first_run.is_empty()
    }

    /// Returns the size of all that is not in the store.
    pub fn get_byte_count(&self) -> usize {
        self.get_first_run().len() + self.last_run.len() + self.removals.get_byte_count()
    }

    /// Moves `row` from `old_expiry_ms` to `new_expiry_ms`.
    #[inline(never)]
    pub fn update_row(
        &mut self,
        runs: &mut Store,
        row: Key,
        old_expiry_ms: Option<u64>,
        new_expiry_ms: Option<u64>,
    ) {
        if let Some(expiry_ms) = old_expiry_ms {
            self.remove_row(runs, expiry_ms, row);
        }
        if let Some(expiry_ms) = new_expiry_ms {
            self.insert_row(runs, expiry_ms, row);
        }
    }

    /// Iterates over the expiry times and keys of the rows from the index key `start` on, the earliest first.
    #[inline]
    pub fn iterate_rows<'a>(
        &'a self,
        runs: &'a Store,
        start: &'a [u8],
    ) -> impl Iterator<Item = (u64, Key<'a>)> {
        let stored_runs = std::iter::once(start).flat_map(|start| {
            let sort_key = find_run(runs, start).map_or(start, |run| run.key.sort_key);
            runs.scan(RUN_GROUP, (Bound::Included(sort_key), Bound::Unbounded), false)
        });
        let mut later_runs = stored_runs.map(|run| run.value).chain([&self.last_run[..]]);
        let (mut run, mut is_removed) = (self.get_first_run(), self.removals.create_filter());
        std::iter::from_fn(move || {
            loop {
                match read_index_key(&mut run) {
                    Some(key) if (start.is_empty() || key >= start) && !is_removed(key) => {
                        return decode_expiry_key(key);
                    }
                    Some(_) => {}
                    None => run = later_runs.next()?,
                }
            }
        })
    }

    /// Iterates over the first rows of [`Self::iterate_rows`], at least one, without loading the store.
    #[inline]
    pub fn iterate_first_rows(&self) -> impl Iterator<Item = (u64, Key<'_>)> {
        let mut run = self.get_first_run();
        std::iter::from_fn(move || decode_expiry_key(read_index_key(&mut run)?))
    }

    /// Starts to load the first `byte_count` bytes of the index keys.
    #[inline]
    pub fn prefetch_start(&self, byte_count: usize) {
        prefetch_elements(&self.first_run, self.first_offset, byte_count);
    }

    /// Starts to load the room for index keys of `byte_count` bytes.
    #[inline]
    pub fn prefetch_end(&self, byte_count: usize) {
        prefetch_elements(&self.last_run, self.last_run.len(), byte_count);
        self.removals.prefetch_end(byte_count);
    }

    #[inline]
    fn get_first_run(&self) -> &[u8] {
        &self.first_run[self.first_offset..]
    }

    #[inline]
    fn insert_row(&mut self, runs: &mut Store, expiry_ms: u64, row: Key) {
        let run = if self.is_empty() {
            self.max_first_expiry_ms = expiry_ms;
            &mut self.first_run
        } else if expiry_ms > self.max_expiry_ms {
            if self.last_run.len() >= RUN_BYTES {
                put_run(runs, &self.last_run);
                self.last_run.clear();
            }
            self.latest_offset = self.last_run.len();
            &mut self.last_run
        } else {
            return self.insert_key(runs, &encode_expiry_key(expiry_ms, row));
        };
        run.extend_from_slice(&encode_header(expiry_ms, row));
        append_bytes(run, row.group);
        append_bytes(run, row.sort_key);
        self.max_expiry_ms = expiry_ms;
    }

    #[inline]
    fn remove_row(&mut self, runs: &mut Store, expiry_ms: u64, row: Key) {
        if expiry_ms <= self.max_first_expiry_ms
            && self.iterate_first_rows().next() == Some((expiry_ms, row))
        {
            self.first_offset += HEADER_BYTES + row.group.len() + row.sort_key.len();
        } else {
            self.remove_key(runs, &encode_expiry_key(expiry_ms, row));
        }
        if self.get_first_run().is_empty() {
            self.load_next_run(runs);
        }
    }

    /// Replaces the exhausted first run.
    #[inline(never)]
    fn load_next_run(&mut self, runs: &mut Store) {
        self.first_run.clear();
        self.first_offset = 0;
        let last_key = find_first_run(runs)
            .filter(|_| self.removals.get_byte_count() > 0)
            .and_then(|run| iterate_keys(run.value).last());
        if last_key.is_some_and(|(_, key)| self.removals.may_contain_key(key)) {
            self.removals.apply_removals(runs);
        }
        if let Some(run) = find_first_run(runs) {
            self.first_run.extend_from_slice(run.value);
            let sort_key = IndexKey::from_slice(run.key.sort_key);
            runs.delete(Key { group: RUN_GROUP, sort_key: &sort_key }, |_| {});
        } else {
            std::mem::swap(&mut self.first_run, &mut self.last_run);
            self.latest_offset = 0;
        }
        self.max_first_expiry_ms = iterate_keys(&self.first_run).last().map_or(0, |(time, _)| time);
    }

    fn is_in_last_run(&self, key: &[u8]) -> bool {
        read_index_key(&mut &self.last_run[..])
            .is_some_and(|first_key| compare_keys(first_key, key).is_le())
    }

    /// Inserts the absent index key `key` at any position.
    #[inline(never)]
    fn insert_key(&mut self, runs: &mut Store, key: &[u8]) {
        // Returns the offset of the second half if the run is to be split.
        let insert_into = |run: &mut Vec<u8>, min_offset: usize| {
            let (offset, length) =
                (min_offset + locate_key(&run[min_offset..], key).start, run.len());
            append_index_key(run, key);
            if offset < length {
                run[offset..].rotate_right(LENGTH_BYTES + key.len());
            }
            find_split_offset(run)
        };
        if self.is_in_last_run(key) {
            if decode_time(key) < self.max_expiry_ms {
                self.latest_offset = 0;
            }
            if let Some(offset) = insert_into(&mut self.last_run, self.latest_offset) {
                put_run(runs, self.last_run.drain(..offset).as_slice());
                self.latest_offset = self.latest_offset.saturating_sub(offset);
            }
        } else if let Some(run) = find_run(runs, key) {
            if self.removals.may_contain_key(key) && !locate_key(run.value, key).is_empty() {
                self.removals.apply_removals(runs);
                return self.insert_key(runs, key);
            }
            let sort_key = IndexKey::from_slice(run.key.sort_key);
            let mut value = Vec::with_capacity(run.value.len() + LENGTH_BYTES + key.len());
            value.extend_from_slice(run.value);
            if let Some(offset) = insert_into(&mut value, 0) {
                put_run(runs, value.drain(offset..).as_slice());
            }
            let key = Key { group: RUN_GROUP, sort_key: &sort_key };
            runs.put(Record { key, version: 0, value: &value }, |_| {});
        } else {
            self.max_first_expiry_ms = self.max_first_expiry_ms.max(decode_time(key));
            self.first_run.drain(..std::mem::take(&mut self.first_offset));
            if let Some(offset) = insert_into(&mut self.first_run, 0) {
                put_run(runs, self.first_run.drain(offset..).as_slice());
            }
        }
    }

    /// Removes the present index key `key` from any position.
    #[inline(never)]
    fn remove_key(&mut self, runs: &mut Store, key: &[u8]) {
        if self.is_in_last_run(key) {
            self.last_run.drain(locate_key(&self.last_run, key));
            self.latest_offset = 0;
        } else if let Some(range) = self.find_in_first_run(key) {
            self.first_run.drain(self.first_offset + range.start..self.first_offset + range.end);
        } else {
            self.removals.remove_key(runs, key);
        }
    }

    #[inline]
    fn find_in_first_run(&self, key: &[u8]) -> Option<Range<usize>> {
        (decode_time(key) <= self.max_first_expiry_ms)
            .then(|| locate_key(self.get_first_run(), key))
            .filter(|range| !range.is_empty())
    }
}

/// Stores the non-empty `run`, which is in no stored run's range of index keys.
fn put_run(runs: &mut Store, run: &[u8]) {
    let sort_key = read_index_key(&mut { run }).expect("a run has an index key");
    runs.put(Record { key: Key { group: RUN_GROUP, sort_key }, version: 0, value: run }, |_| {});
}

fn find_first_run(runs: &Store) -> Option<Record<'_>> {
    runs.scan(RUN_GROUP, (Bound::Unbounded, Bound::Unbounded), false).next()
}

/// Returns the last stored run whose sort key is not above the index key `key`.
fn find_run<'a>(runs: &'a Store, key: &[u8]) -> Option<Record<'a>> {
    runs.scan(RUN_GROUP, (Bound::Unbounded, Bound::Included(key)), true).next()
}

/// Returns the bytes of `run` that hold the index key `key`, or else the empty range at which it belongs.
fn locate_key(run: &[u8], key: &[u8]) -> Range<usize> {
    stampede_store::prefetch::prefetch_all(run);
    let mut remainder = run;
    loop {
        let offset = run.len() - remainder.len();
        let Some(other) = read_index_key(&mut remainder) else { return offset..offset };
        let ordering = compare_keys(other, key);
        if ordering.is_ge() {
            return offset..if ordering.is_eq() { run.len() - remainder.len() } else { offset };
        }
    }
}

/// Returns where the second half of `run` starts, if it is too large and can be split.
fn find_split_offset(run: &[u8]) -> Option<usize> {
    if run.len() < 2 * RUN_BYTES {
        return None;
    }
    let mut remainder = run;
    let ends =
        std::iter::from_fn(|| read_index_key(&mut remainder).map(|_| run.len() - remainder.len()));
    ends.filter(|&end| end < run.len()).min_by_key(|end| end.abs_diff(run.len() / 2))
}

#[inline(always)]
fn decode_time(key: &[u8]) -> u64 {
    key.first_chunk().map_or(0, |bytes| u64::from_be_bytes(*bytes))
}

#[inline(always)]
fn append_index_key(run: &mut Vec<u8>, key: &[u8]) {
    run.extend_from_slice(&(key.len() as u16).to_le_bytes());
    append_bytes(run, key);
}

/// Removes the first index key from `run`.
#[inline(always)]
fn read_index_key<'a>(run: &mut &'a [u8]) -> Option<&'a [u8]> {
    let (length, remainder) = run.split_first_chunk()?;
    let key;
    (key, *run) = remainder.split_at_checked(u16::from_le_bytes(*length).into())?;
    Some(key)
}

#[inline(always)]
fn encode_header(expiry_ms: u64, row: Key) -> [u8; HEADER_BYTES] {
    let length = HEADER_BYTES - LENGTH_BYTES + row.group.len() + row.sort_key.len();
    let mut header = [0; HEADER_BYTES];
    header[..2].copy_from_slice(&(length as u16).to_le_bytes());
    header[2..10].copy_from_slice(&expiry_ms.to_be_bytes());
    header[10..].copy_from_slice(&(row.group.len() as u16).to_be_bytes());
    header
}

type IndexKey = SmallVec<[u8; 128]>;

/// Returns the index key of `row` if that expires at `expiry_ms`.
pub fn encode_expiry_key(expiry_ms: u64, row: Key) -> IndexKey {
    let header = &encode_header(expiry_ms, row)[LENGTH_BYTES..];
    let mut key = IndexKey::from_elem(0, header.len() + row.group.len() + row.sort_key.len());
    let (header_target, row_target) = key.split_at_mut(header.len());
    let (group_target, sort_key_target) = row_target.split_at_mut(row.group.len());
    header_target.copy_from_slice(header);
    group_target.copy_from_slice(row.group);
    if !row.sort_key.is_empty() {
        sort_key_target.copy_from_slice(row.sort_key);
    }
    key
}

/// Returns the expiry time and the row in the index key `key`.
#[inline(always)]
pub fn decode_expiry_key(key: &[u8]) -> Option<(u64, Key<'_>)> {
    let (&[expiry_ms @ .., length_high, length_low], row) = key.split_first_chunk::<10>()?;
    let (group, sort_key) =
        row.split_at_checked(u16::from_be_bytes([length_high, length_low]).into())?;
    Some((u64::from_be_bytes(expiry_ms), Key { group, sort_key }))
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// An index, and the set of index keys that it must equal.
    struct Model {
        index: ExpiryIndex,
        runs: Store,
        expiry_times: BTreeMap<u16, u64>,
        expected_keys: BTreeSet<IndexKey>,
    }

    impl Model {
        fn new() -> Self {
            let (index, expiry_times, expected_keys) = Default::default();
            Self { index, runs: Store::new(1), expiry_times, expected_keys }
        }

        fn set_expiry(&mut self, row_number: u16, expiry_ms: Option<u64>) {
            // Every 50th key is larger than a run.
            let sort_key_length = if row_number.is_multiple_of(50) {
                3 * RUN_BYTES
            } else {
                usize::from(row_number % 20)
            };
            let row = Key { group: &row_number.to_le_bytes(), sort_key: &vec![7; sort_key_length] };
            let old_expiry_ms = self.expiry_times.remove(&row_number);
            self.expiry_times.extend(expiry_ms.map(|expiry_ms| (row_number, expiry_ms)));
            if old_expiry_ms != expiry_ms {
                self.index.update_row(&mut self.runs, row, old_expiry_ms, expiry_ms);
                old_expiry_ms.map(|time| self.expected_keys.remove(&encode_expiry_key(time, row)));
                self.expected_keys.extend(expiry_ms.map(|time| encode_expiry_key(time, row)));
            }
        }

        fn remove_first_row(&mut self) {
            let first_row = self.index.iterate_first_rows().next();
            assert_eq!(
                first_row,
                self.expected_keys.first().and_then(|key| decode_expiry_key(key))
            );
            if let Some((_, row)) = first_row {
                self.set_expiry(u16::from_le_bytes(row.group.try_into().unwrap()), None);
            }
        }

        fn check_rows_from(&self, start: &[u8]) {
            let keys = self.expected_keys.range(IndexKey::from_slice(start)..);
            let expected = keys.map(|key| decode_expiry_key(key).unwrap());
            assert!(self.index.iterate_rows(&self.runs, start).eq(expected));
        }
    }

    #[test]
    fn index_equals_a_sorted_set_under_random_updates() {
        for seed in 0..12 {
            let (mut model, mut rng) = (Model::new(), SmallRng::seed_from_u64(seed));
            let (row_count, max_lifetime_ms) =
                ([3, 100, 1500][seed as usize % 3], [1, 3, 50, 5000][seed as usize % 4]);
            for step in 0..8000 {
                let (row_number, clock_ms) = (rng.random_range(0..row_count), step / 2);
                let expiry_ms = clock_ms + rng.random_range(0..max_lifetime_ms);
                // The index alternately grows and drains.
                match rng.random_range(0..[4, 12][step as usize / 2000 % 2]) {
                    0..=2 => model.set_expiry(row_number, Some(expiry_ms)),
                    3 => model.set_expiry(row_number, None),
                    _ => model.remove_first_row(),
                }
                assert_eq!(model.index.is_empty(), model.expected_keys.is_empty());
                if step % 100 == 0 {
                    model.check_rows_from(&[]);
                    let start_ms = rng.random_range(0..=expiry_ms);
                    model.check_rows_from(&encode_expiry_key(start_ms, Key::default()));
                }
            }
            (0..row_count).for_each(|_| model.remove_first_row());
            assert_eq!((model.index.get_byte_count(), model.runs.get_byte_count()), (0, 0));
        }
    }

    #[test]
    fn renewals_and_their_undoing_keep_the_index_exact_and_dense() {
        let (mut model, mut rng) = (Model::new(), SmallRng::seed_from_u64(1));
        for clock_ms in 0..30_000 {
            let row_number = rng.random_range(0..3000) | 1;
            let old_expiry_ms = model.expiry_times.get(&row_number).copied();
            model.set_expiry(row_number, Some(clock_ms / 2));
            if rng.random_bool(0.005) {
                model.set_expiry(row_number, old_expiry_ms);
            }
            if clock_ms % 500 == 0 {
                model.check_rows_from(&[]);
            }
        }
        let key_bytes: usize = model.expected_keys.iter().map(|key| key.len()).sum();
        assert!(model.runs.get_record_count() < 3 * key_bytes / RUN_BYTES);
        assert!(model.runs.get_byte_count() + model.index.get_byte_count() < 5 * key_bytes / 2);
    }

    #[test]
    fn runs_stay_small_and_well_filled_in_any_order_of_insertion() {
        let orders: [fn(u64) -> u64; 4] =
            [|number| number, |number| 9000 - number, |_| 5, |number| number * 7919 % 9001];
        for compute_expiry in orders {
            let mut model = Model::new();
            for row_number in (0..9000_u16).filter(|number| !number.is_multiple_of(50)) {
                model.set_expiry(row_number, Some(compute_expiry(row_number.into())));
            }
            assert!(model.index.get_byte_count() < 4 * RUN_BYTES);
            let mut sizes = model.runs.iterate().map(|run| run.value.len());
            assert!(sizes.all(|size| (RUN_BYTES - 32..2 * RUN_BYTES).contains(&size)));
        }
    }
}
