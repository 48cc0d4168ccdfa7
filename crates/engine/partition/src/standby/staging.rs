//! The records of the source that a standby has stored and not applied.
//!
//! They are one stream of bytes. Each part of it is a *chunk*: a metadata record, whose sort key is the offset
//! of its end.

use std::ops::{Bound, Range};

use crate::snapshot::{decode_log_record, get_min_cluster_version};
use stampede_mutation::is_mutated;
use stampede_protocol::cluster_version::ClusterVersion;
use stampede_protocol::error::Error;
use stampede_protocol::mutation::{Space, VersionedMutation};
use stampede_protocol::standby::{CaptureProgress, Segment, Stage, StandbyState};
use stampede_protocol::time::CommitTimestamp;
use stampede_replication::MAX_FIRST_INDEX;
use stampede_state::{LogRecord, PartitionState};
use stampede_store::{Key, Record};

use crate::standby::create_invalid_error;
use crate::standby::entry::{ImportEntry, STEP_BYTES};

pub(super) const CHUNK_GROUP: &[u8] = b"standby chunks";

/// Stores the records of `stage`, and its progress.
pub fn append_part(
    state: &PartitionState,
    standby: &mut StandbyState,
    stage: &Stage,
    cluster_version: ClusterVersion,
    entry: &mut ImportEntry,
) -> Result<(), Error> {
    for record in VersionedMutation::iterate(stage.records) {
        let mutation = record.map_err(create_invalid_error)?.mutation;
        decode_log_record(mutation).map_err(create_invalid_error)?;
        if get_min_cluster_version(mutation) > cluster_version {
            return Err(create_invalid_error(format_args!(
                "the source has records that cluster version {cluster_version} lacks; run `stampede upgrade \
                 finalize` on the standby"
            )));
        }
    }
    let offset = standby.segments.last().map_or(0, |segment| segment.offsets.end);
    if has_chunks_after(state, offset) {
        return Err(create_invalid_error("the claim of the standby partition is incomplete"));
    }
    if stage.starts_image {
        standby.position = None;
        standby.segments.pop_if(|segment| segment.cuts.is_none());
        standby.segments.push(Segment {
            offsets: offset..offset,
            progress_offset: offset,
            cut_offset: offset,
            cuts: None,
            needs_reset: !is_mutated("standby-image-keeps-old-rows"),
        });
    }
    if !stage.records.is_empty() {
        let segment = (standby.segments.last_mut())
            .ok_or_else(|| create_invalid_error("the records of a standby start with an image"))?;
        append_chunk(segment, stage.records, entry);
    }
    stage.progress.map_or(Ok(()), |progress| record_progress(standby, progress))
}

fn append_chunk(segment: &mut Segment, records: &[u8], entry: &mut ImportEntry) {
    segment.offsets.end += records.len() as u64;
    let sort_key = &segment.offsets.end.to_be_bytes();
    entry.put_metadata(Key { group: CHUNK_GROUP, sort_key }, records);
}

/// Makes `records` the only ones of `segment`, after which no chunk may be stored. Each chunk gets an entry of
/// its own, before `entry`.
pub(crate) fn replace_records(segment: &mut Segment, mut records: &[u8], entry: &mut ImportEntry) {
    segment.offsets.start = segment.offsets.end;
    while !records.is_empty() {
        let mut remainder = records;
        while !remainder.is_empty() && records.len() - remainder.len() < STEP_BYTES {
            VersionedMutation::read(&mut remainder).expect("a settlement yields whole records");
        }
        append_chunk(segment, &records[..records.len() - remainder.len()], entry);
        entry.split_entry();
        records = remainder;
    }
    (segment.progress_offset, segment.cut_offset) = (segment.offsets.end, segment.offsets.end);
}

/// Returns whether a chunk ends after `offset`.
pub(crate) fn has_chunks_after(state: &PartitionState, offset: u64) -> bool {
    iterate_chunks(state, offset).next().is_some()
}

/// Gives up the records that `common_cut` does not need, if they exceed the rest of the partition, and so a new
/// image. The prefix of `common_cut` must be applied.
pub fn discard_backlog(
    state: &PartitionState,
    standby: &mut StandbyState,
    common_cut: Option<CommitTimestamp>,
) {
    let sizes = standby.segments.iter().map(|segment| segment.offsets.end - segment.offsets.start);
    if 2 * sizes.sum::<u64>() <= state.get_byte_count() {
        return;
    }
    standby.position = None;
    standby.segments.truncate(usize::from(common_cut.is_some()));
    if let Some((cut, segment)) = common_cut.zip(standby.segments.first_mut()) {
        let end = find_late_commit_end(state, segment.offsets.start..segment.cut_offset, cut);
        (segment.offsets.end, segment.progress_offset, segment.cut_offset) = (end, end, end);
        segment.cuts = Some(cut..=cut);
    }
}

/// Returns the end of the chunks in `offsets` that hold entries at or below `cut`, or else the start of `offsets`.
fn find_late_commit_end(state: &PartitionState, offsets: Range<u64>, cut: CommitTimestamp) -> u64 {
    let (mut late_end, mut late_version) = (offsets.start, None);
    for (end, bytes) in iterate_records_by_chunk(state, offsets) {
        for VersionedMutation { version, mutation } in VersionedMutation::iterate(bytes).flatten() {
            if mutation.space == Space::Decisions
                && let Some(LogRecord::Timestamp(timestamp)) = LogRecord::from_image(mutation)
                && timestamp <= cut
            {
                late_version = Some(version);
            }
            if late_version == Some(version) {
                late_end = end;
            }
        }
    }
    late_end
}

fn record_progress(standby: &mut StandbyState, progress: CaptureProgress) -> Result<(), Error> {
    let index = progress.position.map_or(0, |position| position.index);
    if index >= MAX_FIRST_INDEX
        || progress.cut.is_some_and(|cut| cut.timestamp > CommitTimestamp::MAX)
    {
        return Err(create_invalid_error(format!("{progress:?} is out of range")));
    }
    let Some(segment) = standby.segments.last_mut() else { return Ok(()) };
    segment.progress_offset = segment.offsets.end;
    standby.position = progress.position;
    standby.min_timestamp = progress.min_timestamp;
    standby.max_source_index = standby.max_source_index.max(index);
    if let Some(cut) = progress.cut
        && segment.cuts.as_ref().is_none_or(|cuts| *cuts.end() < cut.timestamp)
    {
        let start = segment.cuts.as_ref().map_or(cut.min_timestamp, |cuts| *cuts.start());
        (segment.cuts, segment.cut_offset) = (Some(start..=cut.timestamp), segment.offsets.end);
        standby.client_generation = standby.client_generation.max(cut.client_generation);
    }
    Ok(())
}

/// Forgets the records that a capture from the position of `standby` emits again or replaces.
pub fn discard_incomplete_records(standby: &mut StandbyState) {
    let needs_image = standby.position.is_none();
    standby.segments.pop_if(|segment| needs_image && segment.cuts.is_none());
    if let Some(segment) = standby.segments.last_mut() {
        segment.offsets.end = segment.progress_offset;
    }
}

/// Deletes some of the chunks that no segment needs.
pub fn delete_unused_chunks(
    state: &PartitionState,
    standby: &StandbyState,
    entry: &mut ImportEntry,
) {
    let ranges = standby.segments.iter().map(|segment| &segment.offsets);
    let gap_starts = std::iter::once(0).chain(ranges.clone().map(|range| range.end));
    let gap_ends = ranges.map(|range| range.start).chain([u64::MAX]);
    let chunks = gap_starts.zip(gap_ends).flat_map(|(start, end)| {
        iterate_chunks(state, start).take_while(move |&(chunk_end, _)| chunk_end <= end)
    });
    entry.delete_records(chunks.map(|(_, chunk)| (Space::Metadata, chunk)), 2 * STEP_BYTES);
}

/// Returns the first records in `offsets`: those of whole entries, until they have `max_bytes`.
pub fn read_entries(state: &PartitionState, offsets: Range<u64>, max_bytes: usize) -> Vec<u8> {
    let (mut records, mut last_version) = (Vec::new(), None);
    for (_, bytes) in iterate_records_by_chunk(state, offsets) {
        let mut remainder = bytes;
        while !remainder.is_empty() {
            let length = bytes.len() - remainder.len();
            let record = VersionedMutation::read(&mut remainder).expect("chunks are validated");
            if last_version.replace(record.version) != Some(record.version)
                && records.len() + length >= max_bytes
            {
                records.extend_from_slice(&bytes[..length]);
                return records;
            }
            // The packed keys of an image all have version 1, and belong to no entry.
            last_version.take_if(|version| *version == 1);
        }
        records.extend_from_slice(bytes);
    }
    records
}

/// Iterates over the records in `offsets`: those of each chunk, with the offset of its end.
fn iterate_records_by_chunk(
    state: &PartitionState,
    offsets: Range<u64>,
) -> impl Iterator<Item = (u64, &[u8])> {
    let chunks = iterate_chunks(state, offsets.start);
    chunks.take_while(move |&(end, _)| end <= offsets.end).map(move |(end, chunk)| {
        let unread_bytes = chunk.value.len().min((end - offsets.start) as usize);
        (end, &chunk.value[chunk.value.len() - unread_bytes..])
    })
}

/// Iterates over the chunks that end after `offset`, each with the offset of its end.
fn iterate_chunks(state: &PartitionState, offset: u64) -> impl Iterator<Item = (u64, Record<'_>)> {
    let find_next = move |offset: u64| {
        let start = offset.to_be_bytes();
        let range = (Bound::Excluded(&start[..]), Bound::Unbounded);
        let store = state.get_store(Space::Metadata);
        let end: [u8; 8] =
            store.scan(CHUNK_GROUP, range, false).next()?.key.sort_key.try_into().ok()?;
        Some((u64::from_be_bytes(end), store.get(Key { group: CHUNK_GROUP, sort_key: &end })?))
    };
    std::iter::successors(find_next(offset), move |&(end, _)| find_next(end))
}
