//! Seeded runs in which a follower, an image and a promoted follower must all match their primary.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use stampede_protocol::Row;
use stampede_protocol::commit::AttemptId;
use stampede_protocol::id::{LogIndex, PartitionId};
use stampede_protocol::mutation::Space;
use stampede_protocol::time::CommitTimestamp;
use stampede_protocol::transaction::StoredRow;
use stampede_state::{
    AccessKind, AccessRecord, Decision, EntryWriter, ImageReader, Intent, IntentBody, IntentHeader,
    Outcome, PartitionState, Term, write_image_changes,
};
use stampede_store::Key;

type Contents = BTreeSet<Vec<u8>>;

fn read_contents(state: &PartitionState) -> Contents {
    let mut contents = Contents::new();
    for record in state.iterate_records() {
        let mut bytes = Vec::new();
        record.write(&mut bytes);
        contents.insert(bytes);
    }
    contents
}

/// A primary with its log, and its contents after each entry.
struct Primary {
    state: PartitionState,
    entries: BTreeMap<LogIndex, Vec<u8>>,
    history: Vec<Contents>,
    commit_index: LogIndex,
    rng: SmallRng,
}

impl Primary {
    fn new(seed: u64) -> Self {
        let mut primary = Self {
            state: PartitionState::new(seed),
            entries: BTreeMap::new(),
            history: vec![Contents::new()],
            commit_index: 0,
            rng: SmallRng::seed_from_u64(seed),
        };
        primary.write_entries(60);
        primary
    }

    /// Returns writes to up to three distinct rows.
    fn draw_accesses(&mut self) -> Vec<u8> {
        let mut accesses = Vec::new();
        for row_index in (0..12_u8).choose_multiple(&mut self.rng, 3) {
            let kinds = [
                AccessKind::Put,
                AccessKind::Delete,
                AccessKind::Add,
                AccessKind::Add,
                AccessKind::Add,
            ];
            let (kind, mut body) = (*kinds.choose(&mut self.rng).unwrap(), Vec::new());
            let number = self.rng.random_range(-9000..9000_i64) >> self.rng.random_range(0..14);
            if kind == AccessKind::Put {
                let expiry_ms = self.rng.random::<bool>().then_some(number.unsigned_abs());
                let row = Row::new().with("count", number);
                StoredRow {
                    expiry_ms,
                    version: None,
                    on_expire: &[],
                    row: row.to_ref().as_bytes(),
                }
                .encode(&mut body);
            } else if kind == AccessKind::Add {
                Term { delta: number, ..Term::new(b"count") }.write(&mut body);
            }
            let key = Key { group: &[row_index / 2], sort_key: &[row_index % 2] };
            AccessRecord { kind, key, body: &body }.write(&mut accesses);
        }
        self.draw_key_access(&mut accesses);
        accesses
    }

    /// Appends a write to an idempotency key: a commit, which is packed, an error or a deletion.
    fn draw_key_access(&mut self, accesses: &mut Vec<u8>) {
        let field = if self.rng.random_bool(0.7) { "digest" } else { "error" };
        let row = Row::new().with(field, &self.rng.random::<[u8; 16]>()[..]);
        let (mut kind, mut body) = (AccessKind::Delete, Vec::new());
        if self.rng.random_bool(0.7) {
            let expiry_ms = Some(self.rng.random_range(0..9000));
            StoredRow { expiry_ms, version: None, on_expire: &[], row: row.to_ref().as_bytes() }
                .encode(&mut body);
            kind = AccessKind::Put;
        }
        let key = Key { group: b"\x05$keysada", sort_key: &[self.rng.random_range(0..8)] };
        AccessRecord { kind, key, body: &body }.write(accesses);
    }

    /// Appends random entries, and commits some of the log.
    fn write_entries(&mut self, entry_count: usize) {
        for _ in 0..entry_count {
            let (index, accesses) = (self.history.len() as LogIndex, self.draw_accesses());
            let attempt = AttemptId { issuer: 1, number: index };
            let timestamp = CommitTimestamp(index);
            let [intent_index, decision_index] =
                [self.state.get_intents(), self.state.get_decisions()]
                    .map(|table| table.iterate().map(|(index, _)| index).choose(&mut self.rng));
            let payload = self.entries.entry(index).or_default();
            let mut writer = EntryWriter::new(&mut self.state, payload, index, self.commit_index);
            match (self.rng.random_range(0..10), intent_index, decision_index) {
                (0..2, Some(intent_index), _) => {
                    _ = writer.commit_intent(intent_index, |_, _, _| ())
                }
                (2, Some(intent_index), _) => writer.abort_intent(intent_index),
                (3..5, _, Some(decision_index)) => writer.complete_decision(decision_index),
                (5..7, ..) => {
                    let id = format!("1-2-3-{}", self.rng.random_range(0..40)).parse().unwrap();
                    writer.write_timestamp(timestamp);
                    writer.write_outcome(id, Outcome::Committed);
                    writer.write_accesses(|output| output.extend(&accesses), |_, _, _| ());
                    let intents = [(PartitionId(1), index)].into_iter().collect();
                    writer.write_decision(&Decision {
                        attempt,
                        timestamp,
                        intents,
                        bindings: Default::default(),
                    });
                }
                _ => {
                    let header = IntentHeader {
                        home: PartitionId(2),
                        attempt,
                        order: index,
                        vote: timestamp,
                    };
                    let intent = Intent { header, body: IntentBody::Accesses(&accesses) };
                    writer.write_intent(|output| intent.write(output));
                }
            }
            self.history.push(read_contents(&self.state));
            if self.rng.random_bool(0.3) {
                self.commit_index = self.rng.random_range(self.commit_index..=index);
            }
        }
    }

    fn iterate_entries(
        &self,
        previous_index: LogIndex,
        last_index: LogIndex,
    ) -> impl Iterator<Item = (LogIndex, &[u8])> {
        (previous_index + 1..=last_index).map(|index| (index, &self.entries[&index][..]))
    }

    fn get_committed_contents(&self) -> &Contents {
        &self.history[self.commit_index as usize]
    }
}

#[test]
fn follower_matches_its_primary_after_batches_of_any_length() {
    for seed in 0..40 {
        let (mut primary, mut follower) = (Primary::new(seed), PartitionState::new(!seed));
        let (mut applied_index, mut has_packed_keys) = (0, false);
        for entry_count in 0..20 {
            primary.write_entries(entry_count);
            follower.apply_entries(primary.iterate_entries(applied_index, primary.commit_index));
            applied_index = primary.commit_index;
            assert_eq!(&read_contents(&follower), primary.get_committed_contents(), "seed {seed}");
            has_packed_keys |= follower.get_keys().get_key_count() > 0;
        }
        assert!(has_packed_keys, "seed {seed}");
    }
}

#[test]
fn promoted_follower_and_deposed_primary_undo_uncommitted_entries() {
    for seed in 0..200 {
        let (mut primary, mut follower) = (Primary::new(seed), PartitionState::new(!seed));
        let last_index = primary.entries.len() as LogIndex;
        follower.apply_entries(primary.iterate_entries(0, primary.commit_index));
        for (index, payload) in primary.iterate_entries(primary.commit_index, last_index) {
            follower.apply_uncommitted(index, payload);
        }
        assert_eq!(read_contents(&follower), read_contents(&primary.state), "seed {seed}");
        let expected = primary.get_committed_contents().clone();
        for state in [&mut follower, &mut primary.state] {
            state.release_memory(primary.commit_index);
            state.undo_entries(primary.commit_index);
            assert_eq!(read_contents(state), expected, "seed {seed}");
        }
    }
}

#[test]
fn image_of_a_written_primary_is_its_committed_state() {
    for seed in 0..200 {
        let (mut primary, mut image) = (Primary::new(seed), PartitionState::new(!seed));
        let (mut reader, mut covered_index) = (ImageReader::default(), primary.commit_index);
        let mut parts = ImageReader::read_start(&primary.state, covered_index, 100);
        let mut is_complete = false;
        while !is_complete {
            primary.write_entries(4);
            let mut part = Vec::new();
            for (index, payload) in primary.iterate_entries(covered_index, primary.commit_index) {
                write_image_changes(index, payload, &mut part);
            }
            covered_index = primary.commit_index;
            is_complete = reader.read_chunk(&primary.state, &mut part, 0);
            parts.push_back(part);
        }
        parts.extend(reader.read_reverts(&primary.state, covered_index, 100));
        parts.iter().for_each(|part| image.apply_image_records(part).unwrap());
        assert_eq!(&read_contents(&image), primary.get_committed_contents(), "seed {seed}");
    }
}

/// Inserts five ascending sort keys for each record that the pass reads. The first entry also writes
/// `initial_sort_keys` to their group.
fn assert_image_ends_during_inserts(initial_sort_keys: &[&[u8]]) {
    let (mut state, mut image) = (PartitionState::new(1), PartitionState::new(2));
    let mut reader = ImageReader::default();
    let is_complete = (1..20_u64).any(|index| {
        let (mut payload, mut part) = (Vec::new(), Vec::new());
        EntryWriter::new(&mut state, &mut payload, index, index - 1).write_accesses(
            |output| {
                for &sort_key in initial_sort_keys.iter().filter(|_| index == 1) {
                    let key = Key { group: b"events", sort_key };
                    AccessRecord { kind: AccessKind::Put, key, body: &[0] }.write(output);
                }
                for number in 0..5 {
                    let key = Key { group: b"events", sort_key: &[index as u8, number] };
                    AccessRecord { kind: AccessKind::Put, key, body: &[0] }.write(output);
                }
            },
            |_, _, _| (),
        );
        write_image_changes(index, &payload, &mut part);
        let is_complete = reader.read_chunk(&state, &mut part, 0);
        image.apply_image_records(&part).unwrap();
        is_complete
    });
    assert!(is_complete, "the pass has not ended");
    assert_eq!(read_contents(&image), read_contents(&state));
}

#[test]
fn image_ends_although_appends_outpace_its_pass() {
    assert_image_ends_during_inserts(&[]);
}

#[test]
fn image_ends_although_inserts_below_a_higher_sort_key_outpace_its_pass() {
    assert_image_ends_during_inserts(&[&[u8::MAX]]);
}

#[test]
fn additions_in_place_agree_with_integer_arithmetic() {
    let (mut state, mut rng) = (PartitionState::new(1), SmallRng::seed_from_u64(1));
    let encode_row = |count: i64| {
        let mut value = vec![0];
        value.extend(Row::new().with("count", count).with("name", "boots").to_ref().as_bytes());
        value
    };
    let (key, mut expected) = (Key { group: b"stock", sort_key: &[] }, 0);
    for index in 1..5000 {
        let delta =
            (rng.random::<i64>() >> rng.random_range(2..64)) - expected * rng.random_range(0..2);
        let (mut kind, mut body) = (AccessKind::Put, encode_row(0));
        if index > 1 {
            kind = AccessKind::Add;
            body.clear();
            Term { delta, ..Term::new(b"count") }.write(&mut body);
            expected += delta;
        }
        EntryWriter::new(&mut state, &mut Vec::new(), index, index - 1).write_accesses(
            |output| AccessRecord { kind, key, body: &body }.write(output),
            |_, _, _| (),
        );
        let record = state.get_store(Space::Rows).get(key).unwrap();
        assert_eq!((record.version, record.value), (index, &encode_row(expected)[..]));
    }
}
