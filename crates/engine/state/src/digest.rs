//! The digest of the state at one instant, computed in small steps while writes go on.
//!
//! A digest is the sum of the hashes of all records, so it does not depend on the order of the pass,
//! which differs between copies. A write to a key that the pass has not reached adds the hash of the
//! old record and subtracts that of the new one. The pass later adds the newest, which leaves exactly
//! the record that the key had at the start.

use stampede_protocol::comparison::Digest;
use stampede_protocol::mutation::Space;
use stampede_store::{Key, Record, Store};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::cursor::StateCursor;
use crate::key_table::PackedKeyRef;
use crate::pending::PendingTable;
use crate::stores::Stores;

/// What visiting a record takes from the budget besides its bytes: one cache miss.
const RECORD_COST_BYTES: usize = 64;

/// A digest in progress.
#[derive(Default)]
pub(crate) struct DigestPass {
    cursor: StateCursor,
    sum: u64,
    /// How much writes have added to the unvisited records since the last step. The next step visits
    /// that much beyond its budget, or appends could outpace the pass without end.
    growth_bytes: i64,
}

impl DigestPass {
    /// Starts a pass with the hashes of the pending `intents` and `decisions`.
    pub fn new(intents: &PendingTable, decisions: &PendingTable) -> Self {
        let mut pass = Self::default();
        for (space, table) in [(Space::Intents, intents), (Space::Decisions, decisions)] {
            for (version, value) in table.iterate() {
                pass.add_record(space, Record { key: Key::default(), version, value }, 1);
            }
        }
        Self { growth_bytes: 0, ..pass }
    }

    /// Continues the pass until `byte_budget` is zero. Returns the digest once it is complete.
    pub fn hash_records(&mut self, stores: &Stores, byte_budget: &mut usize) -> Option<Digest> {
        let extra_bytes = std::mem::take(&mut self.growth_bytes).max(0) as usize;
        let mut remaining_bytes = byte_budget.saturating_add(extra_bytes);
        let is_complete = self.cursor.visit_records(stores, |space, record| {
            self.sum = self.sum.wrapping_add(hash_record(space, record));
            remaining_bytes = remaining_bytes.saturating_sub(compute_cost_bytes(record));
            remaining_bytes > 0
        });
        *byte_budget = remaining_bytes.min(*byte_budget);
        is_complete.then_some(Digest(self.sum))
    }

    /// Adds the hash of the record of `key`, times `factor`, unless the pass has visited that key. A
    /// write has no effect on the digest if it is preceded by 1 and followed by -1.
    #[cold]
    pub fn add_unvisited_record(&mut self, space: Space, store: &Store, key: Key<'_>, factor: i64) {
        if let Some(record) = store.get(key).filter(|_| !self.cursor.has_passed(space, store, key))
        {
            self.add_record(space, record, factor);
        }
    }

    /// Like [`Self::add_unvisited_record`], for a packed key.
    #[cold]
    pub fn add_unvisited_key(&mut self, key: PackedKeyRef, factor: i64) {
        if !self.cursor.has_passed_key(key.get_fingerprint()) {
            self.add_record(Space::Rows, key.to_record(), factor);
        }
    }

    /// Like [`Self::add_unvisited_record`], for the buffered change `sequence`.
    #[cold]
    pub fn add_unvisited_change(&mut self, sequence: u64, record: Record, factor: i64) {
        if !self.cursor.has_passed_change(sequence) {
            self.add_record(Space::Metadata, record, factor);
        }
    }

    fn add_record(&mut self, space: Space, record: Record<'_>, factor: i64) {
        self.growth_bytes -= factor * compute_cost_bytes(record) as i64;
        self.sum = self.sum.wrapping_add(hash_record(space, record).wrapping_mul(factor as u64));
    }
}

fn compute_cost_bytes(record: Record<'_>) -> usize {
    RECORD_COST_BYTES + record.key.group.len() + record.key.sort_key.len() + record.value.len()
}

fn hash_record(space: Space, record: Record<'_>) -> u64 {
    let fields =
        [&record.version.to_le_bytes(), record.key.group, record.key.sort_key, record.value];
    fields.into_iter().fold(space as u64, |seed, field| xxh3_64_with_seed(field, seed))
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};
    use stampede_protocol::mutation::{Mutation, VersionedMutation};

    use super::*;
    use crate::PartitionState;

    fn write_random_records(state: &mut PartitionState, rng: &mut SmallRng, count: usize) {
        for _ in 0..count {
            let value = [rng.random()];
            let mutation = Mutation {
                space: if rng.random() { Space::Rows } else { Space::Metadata },
                group: &[rng.random_range(0..60)],
                sort_key: &[rng.random_range(0..6)],
                value: rng.random_bool(0.7).then_some(&value),
            };
            state.apply_record(VersionedMutation { version: rng.random_range(1..99), mutation });
            let (sort_key, value) = (&[rng.random_range(0..60); 10], [rng.random(); 20]);
            let value = mutation.value.map(|_| &value[..]);
            let packed_key = Mutation { space: Space::Rows, group: b"\x02$k", sort_key, value };
            state.apply_record(VersionedMutation { version: 1, mutation: packed_key });
        }
    }

    fn compute_digest(state: &mut PartitionState) -> Digest {
        state.start_digest();
        let mut byte_budget = usize::MAX;
        state.advance_digest(&mut byte_budget).unwrap()
    }

    #[test]
    fn digest_ignores_the_hash_seed_and_the_writes_after_its_start() {
        for seed in 0..50 {
            let [mut idle, mut busy] = [1, 2].map(|hash_seed| {
                let mut state = PartitionState::new(hash_seed);
                write_random_records(&mut state, &mut SmallRng::seed_from_u64(seed), 500);
                state
            });
            let mut rng = SmallRng::seed_from_u64(!seed);
            busy.start_digest();
            let mut step_count = 0;
            let digest = loop {
                write_random_records(&mut busy, &mut rng, 20);
                step_count += 1;
                if let Some(digest) = busy.advance_digest(&mut 200) {
                    break digest;
                }
            };
            assert!(step_count > 50, "the budget allowed the pass in {step_count} steps");
            assert_eq!(digest, compute_digest(&mut idle), "seed {seed}");
        }
    }

    #[test]
    fn digest_ends_although_appends_outpace_its_budget() {
        let (mut state, mut numbers) = (PartitionState::new(1), 0_u32..);
        let mut append_records = |state: &mut PartitionState| {
            for number in numbers.by_ref().take(20) {
                let sort_key = &number.to_be_bytes();
                let mutation =
                    Mutation { space: Space::Rows, group: b"a", sort_key, value: Some(b"") };
                state.apply_record(VersionedMutation { version: 1, mutation });
            }
        };
        append_records(&mut state);
        let expected = compute_digest(&mut state);
        state.start_digest();
        let digest = (0..20).find_map(|_| {
            append_records(&mut state);
            state.advance_digest(&mut 200)
        });
        assert_eq!(digest, Some(expected));
    }

    #[test]
    fn digest_depends_on_every_field_of_a_record() {
        let base = Mutation { space: Space::Rows, group: b"ab", sort_key: b"c", value: Some(b"d") };
        let records = [
            (1, base),
            (2, base),
            (1, Mutation { space: Space::Metadata, ..base }),
            (1, Mutation { group: b"a", sort_key: b"bc", ..base }),
            (1, Mutation { sort_key: b"cd", value: Some(b""), ..base }),
            (1, Mutation { value: Some(b"e"), ..base }),
            (1, Mutation { value: None, ..base }),
        ];
        let digests = records.map(|(version, mutation)| {
            let mut state = PartitionState::new(1);
            state.apply_record(VersionedMutation { version, mutation });
            compute_digest(&mut state).0
        });
        assert_eq!(std::collections::BTreeSet::from(digests).len(), records.len());
    }
}
