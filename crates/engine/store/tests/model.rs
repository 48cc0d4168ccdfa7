//! Seeded comparisons of the store with a `BTreeMap`.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, ControlFlow, RangeBounds};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use stampede_store::{Cursor, Key, Record, Store};

type OwnedKey = (Vec<u8>, Vec<u8>);
type OwnedValue = (u64, Vec<u8>);

/// The numbers of groups and of sort keys per group: hash table only, mixed, and one deep tree.
const SHAPES: [(u32, u32); 5] = [(3, 3), (20_000, 1), (3_000, 6), (40, 300), (1, 30_000)];

fn copy_key(key: Key) -> OwnedKey {
    (key.group.to_vec(), key.sort_key.to_vec())
}

fn copy_value(record: Record) -> OwnedValue {
    (record.version, record.value.to_vec())
}

fn borrow_key(key: &OwnedKey) -> Key<'_> {
    Key { group: &key.0, sort_key: &key.1 }
}

struct Model {
    store: Store,
    expected: BTreeMap<OwnedKey, OwnedValue>,
    rng: SmallRng,
    shape: (u32, u32),
}

impl Model {
    fn new(seed: u64, shape: (u32, u32)) -> Self {
        let rng = SmallRng::seed_from_u64(seed);
        Self { store: Store::new(seed), expected: BTreeMap::new(), rng, shape }
    }

    /// Draws one of `count` byte strings, among them the empty one and some long ones.
    fn draw_bytes(&mut self, count: u32) -> Vec<u8> {
        match self.rng.random_range(0..count) {
            0 => Vec::new(),
            number if number % 97 == 2 => format!("{number:-<1500}").into_bytes(),
            number => number.to_string().into_bytes(),
        }
    }

    fn draw_key(&mut self) -> OwnedKey {
        (self.draw_bytes(self.shape.0), self.draw_bytes(self.shape.1))
    }

    fn draw_bound(&mut self) -> Bound<Vec<u8>> {
        match self.rng.random_range(0..5) {
            0 => Bound::Unbounded,
            1 | 2 => Bound::Included(self.draw_bytes(self.shape.1)),
            _ => Bound::Excluded(self.draw_bytes(self.shape.1)),
        }
    }

    /// Puts or deletes a random key, checks the before-image, and returns the key.
    fn mutate_record(&mut self, put_probability: f64) -> OwnedKey {
        let key = self.draw_key();
        let found = self.store.get(borrow_key(&key)).map(copy_value);
        let mut before_image = None;
        let save_before_image = |record: Option<Record>| {
            assert!(record.is_none_or(|record| record.key == borrow_key(&key)));
            before_image = Some(record.map(copy_value));
        };
        let expected_before = if self.rng.random_bool(put_probability) {
            let version = self.rng.random::<u64>() >> self.rng.random_range(0..64);
            let max_length = if self.rng.random_bool(0.05) { 3000 } else { 24 };
            let mut value = vec![0; self.rng.random_range(0..max_length)];
            self.rng.fill(&mut value[..]);
            let record = Record { key: borrow_key(&key), version, value: &value };
            self.store.put(record, save_before_image);
            self.expected.insert(key.clone(), (version, value))
        } else {
            self.store.delete(borrow_key(&key), save_before_image);
            self.expected.remove(&key)
        };
        assert_eq!(found, expected_before);
        assert_eq!(before_image, Some(expected_before));
        key
    }

    fn check_scan(&mut self) {
        let group = self.draw_bytes(self.shape.0);
        let (start, end) = (self.draw_bound(), self.draw_bound());
        let range = (start.as_ref().map(Vec::as_slice), end.as_ref().map(Vec::as_slice));
        let mut expected: Vec<_> = (self.expected.range((group.clone(), Vec::new())..))
            .take_while(|(key, _)| key.0 == group)
            .filter(|(key, _)| RangeBounds::<[u8]>::contains(&range, &key.1[..]))
            .map(|(key, (version, value))| Record {
                key: borrow_key(key),
                version: *version,
                value,
            })
            .collect();
        assert_eq!(self.store.scan(&group, range, false).collect::<Vec<_>>(), expected);
        expected.reverse();
        assert_eq!(self.store.scan(&group, range, true).collect::<Vec<_>>(), expected);
    }

    fn check_content(&self) {
        let copy_record = |record: Record| (copy_key(record.key), copy_value(record));
        assert_eq!(
            self.store.iterate().map(copy_record).collect::<BTreeMap<_, _>>(),
            self.expected
        );
        assert_eq!(self.store.iterate().count(), self.expected.len());
        assert_eq!(self.store.get_record_count(), self.expected.len());
    }
}

#[test]
fn operations_match_a_btree_map_while_growing_and_shrinking() {
    for (seed, shape) in (0..).zip(SHAPES) {
        let mut model = Model::new(seed, shape);
        for (put_probability, step_count) in [(0.9, 40_000), (0.0, 150_000), (0.6, 30_000)] {
            for step in 0..step_count {
                model.mutate_record(put_probability);
                if step % 500 == 0 {
                    model.check_scan();
                }
            }
            model.check_content();
        }
    }
}

#[test]
fn a_cursor_visits_each_surviving_key_once_across_mutations() {
    for (seed, shape) in (10..).zip(SHAPES) {
        let mut model = Model::new(seed, shape);
        for put_probability in [1.0, 0.95, 0.5, 0.05] {
            let mut surviving_keys: BTreeSet<_> = model.expected.keys().cloned().collect();
            let (mut cursor, mut visited_keys) = (Cursor::default(), BTreeSet::new());
            let mut is_complete = false;
            while !is_complete {
                is_complete = model.store.visit(&mut cursor, |record| {
                    assert_eq!(model.expected[&copy_key(record.key)], copy_value(record));
                    assert!(visited_keys.insert(copy_key(record.key)), "a key was visited twice");
                    if model.rng.random_bool(0.1) {
                        ControlFlow::Break(())
                    } else {
                        ControlFlow::Continue(())
                    }
                });
                for _ in 0..50 {
                    let key = model.mutate_record(put_probability);
                    if !model.expected.contains_key(&key) {
                        surviving_keys.remove(&key);
                    }
                }
            }
            assert!(surviving_keys.is_subset(&visited_keys));
            assert!(model.store.visit(&mut cursor, |_| panic!("the pass is complete")));
        }
    }
}

#[test]
fn release_respects_its_budget_on_another_thread() {
    for (seed, shape) in (20..).zip(SHAPES) {
        let mut model = Model::new(seed, shape);
        for _ in 0..20_000 {
            model.mutate_record(1.0);
        }
        let release_all = move || {
            let mut remaining_count = model.store.get_record_count();
            while !model.store.release_records(100) {
                remaining_count -= 100;
                assert_eq!(model.store.get_record_count(), remaining_count);
            }
            assert_eq!(model.store.get_byte_count(), 0);
            model.expected.clear();
            model.mutate_record(1.0);
            model.check_content();
        };
        std::thread::spawn(release_all).join().unwrap();
    }
}

#[test]
fn a_copy_with_the_same_seed_has_the_same_order_and_size() {
    let mut model = Model::new(30, (20_000, 2));
    for _ in 0..40_000 {
        model.mutate_record(0.8);
    }
    let mut copy = Store::new(30);
    model.store.iterate().for_each(|record| copy.put(record, |_| ()));
    assert!(copy.iterate().eq(model.store.iterate()));
    assert_eq!(copy.get_byte_count(), model.store.get_byte_count());
}

#[test]
fn released_memory_is_reused_for_other_sizes_without_harming_live_records() {
    let fill_store = |value: &[u8]| {
        let mut store = Store::new(40);
        for number in 0..(12 << 20) / value.len() {
            let key = Key { group: &number.to_le_bytes(), sort_key: &[] };
            store.put(Record { key, version: 1, value }, |_| ());
        }
        store
    };
    let mut previous: Option<(Store, Vec<u8>)> = None;
    for length in [900, 100, 500, 200, 700] {
        let value = vec![length as u8; length];
        let store = fill_store(&value);
        if let Some((store, value)) = previous.replace((store, value)) {
            assert!(store.iterate().all(|record| record.value == value));
        }
    }
}
