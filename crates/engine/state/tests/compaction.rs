//! Seeded runs in which a state is compacted during writes, scans, an image and a digest.
//!
//! All stores of a process share their heaps, so this binary has one test.

use std::collections::BTreeMap;
use std::ops::Bound;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use stampede_protocol::mutation::{Mutation, Space, VersionedMutation};
use stampede_protocol::transaction::StoredRow;
use stampede_state::{CompactionCursor, ImageReader, PartitionState};
use stampede_store::{Compaction, Key, measure_heap_usage};

const DATA_BYTES: usize = 40 << 20;
const GROWTH_BUDGET_BYTES: usize = 2 << 20;
/// The partly used and the spare chunks of the heaps that one run uses.
const SLACK_BYTES: usize = 14 << 20;
/// The number of rows per group, and the bounds of the row length: one size class, many classes,
/// classes beside extents, extents only, and extents beside the global allocator.
const SHAPES: [(usize, usize, usize); 6] = [
    (1, 800, 801),
    (usize::MAX, 600, 601),
    (50, 400, 1000),
    (3, 0, 3000),
    (1000, 2000, 2001),
    (1, 1000, 600_000),
];

struct Model {
    state: PartitionState,
    /// The version and the value of each row, by its index.
    expected: BTreeMap<usize, (u64, Vec<u8>)>,
    rng: SmallRng,
    shape: (usize, usize, usize),
    /// The parts of the image in progress, interleaved with the writes.
    image_records: Vec<u8>,
}

impl Model {
    fn encode_key(&self, row_index: usize) -> (Vec<u8>, Vec<u8>) {
        // With these sort keys, a full tree node is an extent.
        ((row_index / self.shape.0).to_be_bytes().to_vec(), row_index.to_be_bytes().repeat(4))
    }

    fn write_row(&mut self, row_index: usize, is_present: bool) {
        let ((group, sort_key), version) = (self.encode_key(row_index), self.rng.random());
        let mut value = Vec::new();
        let length = self.rng.random_range(self.shape.1..self.shape.2);
        let row = &self.rng.random::<[u8; 7]>().repeat(length / 7 + 1)[..length];
        let expiry_ms = self.rng.random_bool(0.2).then(|| self.rng.random_range(1..100));
        StoredRow { expiry_ms, version: None, on_expire: &[], row }.encode(&mut value);
        let (group, sort_key) = (&group[..], &sort_key[..]);
        let mutation =
            Mutation { space: Space::Rows, group, sort_key, value: is_present.then_some(&value) };
        self.state.apply_record(VersionedMutation { version, mutation });
        VersionedMutation { version, mutation }.write(&mut self.image_records);
        self.expected.remove(&row_index);
        self.expected.extend(is_present.then_some((row_index, (version, value))));
    }

    fn check_scan(&self, row_index: usize) {
        let (group, sort_key) = self.encode_key(row_index);
        let range = (Bound::Included(&sort_key[..]), Bound::Unbounded);
        let records = self.state.get_store(Space::Rows).scan(&group, range, false);
        let expected = (self.expected.range(row_index..))
            .take_while(|(index, _)| *index / self.shape.0 == row_index / self.shape.0)
            .map(|(_, (version, value))| (*version, &value[..]));
        assert!(records.map(|record| (record.version, record.value)).take(5).eq(expected.take(5)));
    }

    fn check_rows(&self, state: &PartitionState) {
        let rows = state.get_store(Space::Rows);
        assert_eq!(rows.iterate().count(), self.expected.len());
        let mut expiring_count = 0;
        for (&row_index, (version, value)) in &self.expected {
            let (group, sort_key) = self.encode_key(row_index);
            let record = rows.get(Key { group: &group, sort_key: &sort_key }).unwrap();
            assert!(record.version == *version && record.value == value, "row {row_index}");
            expiring_count += usize::from(StoredRow::decode_expiry(value).is_some());
        }
        let indexed = state.iterate_expiring_rows().filter(|&(_, key)| rows.get(key).is_some());
        assert_eq!(indexed.count(), expiring_count);
    }

    /// Runs one compaction for up to `step_count` steps, each with a write to one of `row_count` rows
    /// and a scan. An image and a digest are in progress meanwhile.
    fn compact_under_load(&mut self, row_count: usize, step_count: usize) {
        self.state.start_digest();
        let expected_digest = self.state.advance_digest(&mut { usize::MAX });
        self.state.start_digest();
        self.image_records.clear();
        let (mut reader, mut digest) = (ImageReader::default(), None);
        let mut compaction = Compaction::start_evacuation(GROWTH_BUDGET_BYTES).unwrap();
        let mut cursor = CompactionCursor::default();
        for step_index in 0..step_count {
            let mut byte_budget = 1 << self.rng.random_range(0..15);
            if self.state.compact_records(&compaction, &mut cursor, &mut byte_budget) {
                assert!(step_index >= self.expected.len() / 256, "a step exceeded byte_budget");
                let evacuated_count = compaction.get_chunk_count();
                assert_eq!(compaction.release_chunks(), evacuated_count, "a block was omitted");
                break;
            }
            let (row_index, is_present) =
                (self.rng.random_range(0..row_count), self.rng.random_bool(0.2));
            self.write_row(row_index, is_present);
            self.check_scan(row_index);
            reader.read_chunk(&self.state, &mut self.image_records, 0);
            digest = digest.or_else(|| self.state.advance_digest(&mut 4096));
        }
        drop(compaction);
        let digest = digest.or_else(|| self.state.advance_digest(&mut { usize::MAX }));
        assert_eq!(digest, expected_digest);
        while !reader.read_chunk(&self.state, &mut self.image_records, 1 << 30) {}
        let mut image = PartitionState::new(self.rng.random());
        image.apply_image_records(&self.image_records).unwrap();
        self.check_rows(&image);
        self.check_rows(&self.state);
    }

    fn compact_until_dense(&mut self) {
        for _ in 0..20 {
            let start_bytes = measure_heap_usage().resident_bytes;
            let Some(compaction) = Compaction::start_evacuation(GROWTH_BUDGET_BYTES) else {
                return;
            };
            let mut cursor = CompactionCursor::default();
            assert!(self.state.compact_records(&compaction, &mut cursor, &mut { usize::MAX }));
            assert!(measure_heap_usage().resident_bytes <= start_bytes + 4 * GROWTH_BUDGET_BYTES);
        }
        panic!("compactions do not end: {:?}", measure_heap_usage());
    }
}

#[test]
fn compaction_frees_the_memory_of_deleted_rows_and_changes_no_record() {
    for (seed, shape) in (0..).zip(SHAPES) {
        let (state, rng) = (PartitionState::new(seed), SmallRng::seed_from_u64(seed));
        let mut model =
            Model { state, expected: BTreeMap::new(), rng, shape, image_records: Vec::new() };
        let (row_count, start_bytes) =
            (2 * DATA_BYTES / (shape.1 + shape.2), measure_heap_usage().resident_bytes);
        let mut load_rows = || (0..row_count).for_each(|index| model.write_row(index, true));
        if seed % 3 == 1 {
            // The rows are in another thread's heap, as after a move between workers.
            std::thread::scope(|scope| scope.spawn(load_rows).join().unwrap());
        } else {
            load_rows();
        }
        for row_index in 0..row_count {
            if model.rng.random_bool(0.8) {
                model.write_row(row_index, false);
            }
        }
        // The chunks of an interrupted compaction serve allocations again.
        model.compact_under_load(row_count, row_count / 1000);
        model.compact_under_load(row_count, usize::MAX);
        model.compact_until_dense();
        model.check_rows(&model.state);
        let (usage, data_bytes) = (measure_heap_usage(), model.state.get_byte_count() as usize);
        assert!(
            usage.resident_bytes <= start_bytes + data_bytes + SLACK_BYTES,
            "seed {seed}: {usage:?} with data_bytes {data_bytes} and start_bytes {start_bytes}"
        );
    }
}
