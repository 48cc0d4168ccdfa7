//! Queued changes behave like other records, whether a buffer or the store holds them.

use std::collections::BTreeMap;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use stampede_protocol::id::LogIndex;
use stampede_protocol::mutation::Space;
use stampede_state::{
    EntryWriter, ImageReader, PartitionState, QUEUE_ID_SHIFT, write_image_changes,
};

type Changes = BTreeMap<u64, (LogIndex, Vec<u8>)>;

/// Appends to or trims one of two queues in the entry `index`. Returns its payload.
fn write_entry(
    state: &mut PartitionState,
    expected: &mut Changes,
    index: LogIndex,
    rng: &mut SmallRng,
) -> Vec<u8> {
    let base = rng.random_range(0..2) << QUEUE_ID_SHIFT;
    let mut sequences =
        expected.range(base..base + (1 << QUEUE_ID_SHIFT)).map(|(&sequence, _)| sequence);
    let start = sequences.clone().next().unwrap_or(base + index);
    let (end, mut payload) = (sequences.next_back().map_or(start, |last| last + 1), Vec::new());
    let mut writer = EntryWriter::new(state, &mut payload, index, index - 1);
    if rng.random_bool(0.3) {
        let trimmed = start..rng.random_range(start..end + 20).min(end);
        expected.retain(|sequence, _| !trimmed.contains(sequence));
        writer.trim_changes(trimmed);
    } else {
        for sequence in end..end + rng.random_range(1..8) {
            let value = vec![
                rng.random();
                if rng.random_bool(0.02) { 5000 } else { rng.random_range(0..200) }
            ];
            writer.write_change(sequence, &value);
            expected.insert(sequence, (index, value));
        }
    }
    payload
}

#[track_caller]
fn assert_changes(state: &PartitionState, expected: &Changes) {
    assert_eq!(state.iterate_records().count(), expected.len());
    for (&sequence, (version, value)) in expected {
        let record = state.find_change(sequence).unwrap();
        assert_eq!((record.version, record.value), (*version, &value[..]));
    }
}

#[test]
fn undo_image_and_digest_agree_with_a_map() {
    for seed in 0..300 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let [mut primary, mut follower, mut image] = [1, 2, 3].map(PartitionState::new);
        let (mut expected, mut reader, mut records) =
            (Changes::new(), ImageReader::default(), Vec::new());
        for index in 1..30 {
            let payload = write_entry(&mut primary, &mut expected, index, rng);
            follower.apply_entries([(index, &payload[..])].into_iter());
        }
        let mut stored = PartitionState::new(4);
        primary.iterate_records().for_each(|record| stored.apply_record(record));
        stored.start_digest();
        primary.start_digest();
        let (mut digest, mut is_image_complete) = (None, false);
        for index in 30..300 {
            let mut next = expected.clone();
            let payload = write_entry(&mut primary, &mut next, index, rng);
            is_image_complete = is_image_complete || reader.read_chunk(&primary, &mut records, 0);
            digest = digest.or_else(|| primary.advance_digest(&mut 1));
            if rng.random_bool(0.1) {
                records.extend(reader.read_reverts(&primary, index - 1, 1).into_iter().flatten());
                primary.undo_entries(index - 1);
            } else {
                expected = next;
                follower.apply_entries([(index, &payload[..])].into_iter());
                write_image_changes(index, &payload, &mut records);
            }
            assert_changes(&primary, &expected);
        }
        assert!(is_image_complete, "seed {seed}");
        image.apply_image_records(&records).unwrap();
        [&follower, &image].into_iter().for_each(|state| assert_changes(state, &expected));
        assert_eq!(digest, stored.advance_digest(&mut { usize::MAX }), "seed {seed}");
    }
}

#[test]
fn long_backlog_stays_out_of_the_store_through_trims_and_undos() {
    for seed in 0..5 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let (mut state, mut expected, mut sequences) =
            (PartitionState::new(1), Changes::new(), 1..1);
        for index in 1..12 {
            let mut payload = Vec::new();
            let mut writer = EntryWriter::new(&mut state, &mut payload, index, index - 1);
            if index % 3 == 0 {
                let start = rng.random_range(sequences.start..=sequences.end);
                writer.trim_changes(std::mem::replace(&mut sequences.start, start)..start);
                expected = expected.split_off(&start);
            } else {
                let added = sequences.end..sequences.end + rng.random_range(1..3000);
                let mut changes = Changes::new();
                for sequence in added.clone() {
                    let value = vec![rng.random(); rng.random_range(0..600)];
                    writer.write_change(sequence, &value);
                    changes.insert(sequence, (index, value));
                }
                if rng.random_bool(0.3) {
                    state.undo_entries(index - 1);
                } else {
                    expected.append(&mut changes);
                    sequences.end = added.end;
                }
            }
            assert_changes(&state, &expected);
            assert!(state.get_store(Space::Metadata).is_empty());
            let value_bytes: u64 = expected.values().map(|(_, value)| value.len() as u64).sum();
            let byte_count = state.get_byte_count();
            assert!((value_bytes..value_bytes * 5 / 4 + (96 << 10)).contains(&byte_count));
        }
        let (mut reader, mut records) = (ImageReader::default(), Vec::new());
        while !reader.read_chunk(&state, &mut records, 0) {}
        let mut image = PartitionState::new(2);
        image.apply_image_records(&records).unwrap();
        assert_changes(&image, &expected);
    }
}
