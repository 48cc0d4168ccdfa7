//! The pass of an image skips the rows that its interleaved entries hold, and no others.

use std::collections::BTreeSet;
use std::ops::Range;

use stampede_protocol::Row;
use stampede_protocol::commit::AttemptId;
use stampede_protocol::id::{LogIndex, PartitionId};
use stampede_protocol::time::CommitTimestamp;
use stampede_state::{
    AccessKind, AccessRecord, Decision, EntryWriter, ImageReader, LogRecord, PartitionState, Term,
    select_table_records, write_image_changes,
};
use stampede_store::Key;

/// Applies the entry `index`, which writes the rows `numbers` of one group, and commits all earlier
/// entries. Returns its image records.
fn write_rows(
    state: &mut PartitionState,
    index: LogIndex,
    kind: AccessKind,
    numbers: Range<u32>,
) -> Vec<u8> {
    let (mut body, mut payload, mut changes) = (Vec::new(), Vec::new(), Vec::new());
    if kind == AccessKind::Add {
        Term { delta: 1000, ..Term::new(b"count") }.write(&mut body);
    } else {
        body = [&[0], Row::new().with("count", 0).to_ref().as_bytes()].concat();
    }
    EntryWriter::new(state, &mut payload, index, index - 1).write_accesses(
        |output| {
            for number in numbers {
                let key = Key { group: b"events", sort_key: &number.to_be_bytes() };
                AccessRecord { kind, key, body: &body }.write(output);
            }
        },
        |_, _, _| (),
    );
    write_image_changes(index, &payload, &mut changes);
    changes
}

/// Continues the pass of `reader` with one record per chunk, and asserts that `records` then equal
/// `state`. Returns the number of chunks.
fn finish_image(state: &PartitionState, mut reader: ImageReader, mut records: Vec<u8>) -> usize {
    let chunk_count = (1..usize::MAX).find(|_| reader.read_chunk(state, &mut records, 0)).unwrap();
    let mut image = PartitionState::new(2);
    image.apply_image_records(&records).unwrap();
    let [actual, expected] = [&image, state].map(|state| {
        BTreeSet::from_iter(
            (state.iterate_records())
                .map(|record| (record.mutation.sort_key, record.version, record.mutation.value)),
        )
    });
    assert!(actual == expected, "the image differs from its source");
    chunk_count
}

/// Returns a reader that has read one record, and that record.
fn start_image(state: &PartitionState) -> (ImageReader, Vec<u8>) {
    let (mut reader, mut records) = (ImageReader::default(), Vec::new());
    assert!(!reader.read_chunk(state, &mut records, 0));
    (reader, records)
}

#[test]
fn pass_skips_inserted_rows_with_later_additions_in_bounded_steps() {
    let mut state = PartitionState::new(1);
    write_rows(&mut state, 1, AccessKind::Put, 0..1);
    write_rows(&mut state, 2, AccessKind::Put, 50_000..50_001);
    let (reader, mut records) = start_image(&state);
    records.extend(write_rows(&mut state, 3, AccessKind::Put, 1..50_000));
    records.extend(write_rows(&mut state, 4, AccessKind::Add, 0..50_001));
    let chunk_count = finish_image(&state, reader, records);
    assert!((4..10).contains(&chunk_count), "the pass took {chunk_count} chunks");
}

#[test]
fn pass_copies_a_row_whose_replacement_was_undone_after_an_addition() {
    let mut state = PartitionState::new(1);
    write_rows(&mut state, 1, AccessKind::Put, 0..3);
    let (reader, mut records) = start_image(&state);
    records.extend(write_rows(&mut state, 2, AccessKind::Add, 0..3));
    write_rows(&mut state, 3, AccessKind::Put, 0..3);
    assert!(state.undo_entries(2));
    finish_image(&state, reader, records);
}

#[test]
fn overlapping_passes_each_copy_the_rows_from_before_their_start() {
    let mut state = PartitionState::new(1);
    write_rows(&mut state, 1, AccessKind::Put, 0..9);
    let (first_reader, mut first_records) = start_image(&state);
    first_records.extend(write_rows(&mut state, 2, AccessKind::Put, 3..6));
    let (second_reader, mut second_records) = start_image(&state);
    for index in 3..20 {
        let changes = write_rows(&mut state, index, AccessKind::Add, 0..9);
        first_records.extend(&changes);
        second_records.extend(&changes);
    }
    finish_image(&state, first_reader, first_records);
    finish_image(&state, second_reader, second_records);
}

#[test]
fn image_of_a_table_is_continued_by_a_log_that_completes_its_decisions() {
    let encode_entry = |index, record: LogRecord| {
        let (mut payload, mut records) = (Vec::new(), Vec::new());
        record.write(&mut payload);
        write_image_changes(index, &payload, &mut records);
        records
    };
    let decision = Decision {
        attempt: AttemptId { issuer: 1, number: 1 },
        timestamp: CommitTimestamp(2),
        intents: [(PartitionId(1), 3)].into_iter().collect(),
        bindings: Default::default(),
    };
    let (mut payload, mut state) = (Vec::new(), PartitionState::new(0));
    decision.write(&mut payload);
    let image = encode_entry(5, LogRecord::Decision(&payload));
    state.apply_image_records(&select_table_records(&image, &["stock".to_owned()])).unwrap();
    state.apply_image_records(&encode_entry(6, LogRecord::Completion(1))).unwrap();
}
