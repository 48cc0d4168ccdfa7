//! Draws the random transactions of a history.

use rand::Rng;
use rand::seq::IndexedRandom;
use stampede_protocol::Consistency;

use super::{CounterState, Key, MAX_ADDS_PER_COUNTER, MicroOperation};

/// The number of consecutive keys that share a partition key, and that one scan reads.
pub const KEYS_PER_GROUP: Key = 3;
/// Bounds the length of a list, and so the size of a history.
const MAX_APPENDS_PER_LIST: u8 = 32;
const MAX_STEP_COUNT: usize = 4;

/// The type of the values that a [`TransactionGenerator`] uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DataType {
    /// Appends and reads, which Elle can check too.
    List,
    /// Additions, guards and reads, which exercise escrow.
    Counter,
    /// Conditional inserts and deletes, and reads of rows and ranges that are often empty.
    Lock,
}

#[derive(Clone, Debug)]
struct Group {
    first_key: Key,
    write_counts: [u8; KEYS_PER_GROUP as usize],
}

/// Draws transactions over a few groups of keys, and replaces a group when one of its keys is full.
///
/// All the clients of one history must share one generator, which keeps their writes unique.
#[derive(Clone, Debug)]
pub struct TransactionGenerator {
    data_type: DataType,
    groups: Vec<Group>,
    first_key: Key,
    next_key: Key,
}

impl TransactionGenerator {
    /// Creates a generator that uses `group_count` groups at a time (fewer means more conflicts),
    /// with keys from `first_key`, rounded up to a multiple of [`KEYS_PER_GROUP`].
    pub fn new(data_type: DataType, group_count: usize, first_key: u32) -> Self {
        let first_key = u64::from(first_key).next_multiple_of(KEYS_PER_GROUP as u64) as Key;
        let mut generator = Self { data_type, groups: Vec::new(), first_key, next_key: first_key };
        generator.groups = (0..group_count.max(1)).map(|_| generator.create_group()).collect();
        generator
    }

    /// Draws the operations of one transaction.
    pub fn generate_transaction(&mut self, rng: &mut impl Rng) -> Vec<MicroOperation> {
        let mut operations = Vec::new();
        for _ in 0..rng.random_range(1..=MAX_STEP_COUNT) {
            let group_index = rng.random_range(0..self.groups.len());
            let first_key = self.groups[group_index].first_key;
            let key = first_key + rng.random_range(0..KEYS_PER_GROUP);
            match (self.data_type, rng.random_range(0..20)) {
                (DataType::Lock, 2..8) => operations.push(create_lock_read(key)),
                (DataType::Lock, 8..14) => operations
                    .extend([create_lock_read(key), self.generate_write(group_index, key, rng)]),
                (_, 0..2) => operations.extend(self.generate_scan(first_key)),
                (DataType::List, 2..10) | (_, 2..5) => operations.push(self.generate_read(key)),
                (DataType::Counter, 5..7) => {
                    operations.push(MicroOperation::Guard { key, minimum: rng.random_range(1..3) });
                }
                _ => operations.push(self.generate_write(group_index, key, rng)),
            }
        }
        operations
    }

    /// Draws a read of two to four groups, each by one key or a scan. It reads a lock with its counter.
    pub fn generate_wide_read(&self, rng: &mut impl Rng) -> Vec<MicroOperation> {
        self.generate_read_at_level(Consistency::Strict, rng)
    }

    /// Like [`Self::generate_wide_read`]. Most stale reads have one group, so that a follower can serve them.
    pub fn generate_read_at_level(
        &self,
        consistency: Consistency,
        rng: &mut impl Rng,
    ) -> Vec<MicroOperation> {
        let mut operations = Vec::new();
        let is_narrow = consistency == Consistency::Stale && rng.random_bool(0.75);
        let group_count = if is_narrow { 1 } else { rng.random_range(2..=MAX_STEP_COUNT) };
        for &Group { first_key, .. } in self.groups.choose_multiple(rng, group_count) {
            let key = first_key + rng.random_range(0..KEYS_PER_GROUP);
            if rng.random() {
                operations.extend(self.generate_scan(first_key));
            } else {
                operations.push(self.generate_read(key));
                operations
                    .extend((is_narrow && key != first_key).then(|| self.generate_read(first_key)));
            }
            operations.extend((self.data_type == DataType::Lock).then(|| create_lock_read(key)));
        }
        operations
    }

    /// Returns transactions that read every key used so far. Run them last, so that a lost write
    /// cannot go unnoticed.
    pub fn generate_final_reads(&self) -> impl Iterator<Item = Vec<MicroOperation>> {
        let first_keys = (self.first_key..self.next_key).step_by(KEYS_PER_GROUP as usize);
        first_keys.map(|first_key| {
            let mut reads = Vec::from_iter(self.generate_scan(first_key));
            if self.data_type == DataType::Lock {
                reads.extend((first_key..first_key + KEYS_PER_GROUP).map(create_lock_read));
            }
            reads
        })
    }

    fn create_group(&mut self) -> Group {
        let first_key = self.next_key;
        self.next_key += KEYS_PER_GROUP;
        Group { first_key, write_counts: Default::default() }
    }

    fn generate_scan(&self, first_key: Key) -> impl Iterator<Item = MicroOperation> {
        (first_key..first_key + KEYS_PER_GROUP).map(|key| self.generate_read(key))
    }

    fn generate_read(&self, key: Key) -> MicroOperation {
        match self.data_type {
            DataType::List => MicroOperation::ReadList { key, elements: Vec::new() },
            DataType::Counter | DataType::Lock => {
                MicroOperation::ReadCounter { key, state: CounterState::default() }
            }
        }
    }

    fn generate_write(
        &mut self,
        group_index: usize,
        key: Key,
        rng: &mut impl Rng,
    ) -> MicroOperation {
        let write_count =
            &mut self.groups[group_index].write_counts[(key % KEYS_PER_GROUP) as usize];
        let write_index = *write_count;
        *write_count += 1;
        let (operation, max_write_count) = match self.data_type {
            DataType::List => {
                let element = i64::from(write_index) + 1;
                (MicroOperation::Append { key, element }, MAX_APPENDS_PER_LIST)
            }
            DataType::Counter => {
                // Demand exceeds supply, so counters stay near 0, where conditions are decided.
                let is_restock = rng.random_ratio(1, 3);
                let delta = rng.random_range(if is_restock { 1..=4 } else { -2..=-1 });
                (MicroOperation::Add { key, bit: write_index, delta }, MAX_ADDS_PER_COUNTER)
            }
            DataType::Lock if rng.random() => {
                (MicroOperation::Insert { key, bit: write_index }, MAX_ADDS_PER_COUNTER)
            }
            DataType::Lock => {
                (MicroOperation::Delete { key, bit: write_index }, MAX_ADDS_PER_COUNTER)
            }
        };
        if *write_count == max_write_count {
            self.groups[group_index] = self.create_group();
        }
        operation
    }
}

fn create_lock_read(key: Key) -> MicroOperation {
    MicroOperation::ReadLock { key, exists: false }
}
