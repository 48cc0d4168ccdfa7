//! Selects the reads that a retry reserves. A partition refuses a whole reservation whose results
//! exceed [`MAX_EXAMINED_BYTES`].

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hasher};

use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::id::PartitionId;
use stampede_protocol::limits::MAX_EXAMINED_BYTES;
use stampede_protocol::{OperationResult, Transaction};

use super::workspace::Workspace;

/// Exceeds the encoded lengths, flags and version of one result or scanned row.
const MAX_HEADER_BYTES: usize = 24;
/// A read keeps changing once this many retries have found a new result.
const MIN_CHANGE_COUNT: u32 = 2;

/// What the attempts of a transaction have shown about each encoded read.
#[derive(Debug, Default)]
pub(super) struct ReadHistory(BTreeMap<Vec<u8>, ReadChanges>);

#[derive(Debug, Default)]
struct ReadChanges {
    has_failed_check: bool,
    change_count: u32,
    result_hash: Option<u64>,
}

/// Returns the reads of `workspace` that fit their partitions' limits, in the order of their checks. It
/// prefers those that were the `outdated_read` of any attempt, then those that have changed most often,
/// then the rows that the transaction writes, then the smallest results.
///
/// Fails if the reads that keep changing exceed a limit.
pub(super) fn select_reserved_reads(
    workspace: &Workspace,
    outdated_read: Option<&[u8]>,
    ReadHistory(history): &mut ReadHistory,
    partition_count: u16,
) -> Result<Transaction, Error> {
    if let Some(read) = outdated_read {
        history.entry(read.to_vec()).or_default().has_failed_check = true;
    }
    let reads = workspace.iterate_used_reads();
    let mut reads =
        Vec::from_iter(reads.map(|(read, result)| (read, result, estimate_result_bytes(result))));
    if reads.iter().map(|(.., byte_count)| byte_count).sum::<usize>() > MAX_EXAMINED_BYTES {
        let mut changing_bytes = BTreeMap::<_, usize>::new();
        for (read, result, byte_count) in &reads {
            let (changes, hash) =
                (history.entry(read.bytes.to_vec()).or_default(), hash_versions(result));
            changes.change_count +=
                u32::from(changes.result_hash.replace(hash).is_some_and(|old| old != hash));
            if changes.change_count >= MIN_CHANGE_COUNT {
                let partition = PartitionId::from_key(read.key, partition_count);
                *changing_bytes.entry(partition).or_default() += byte_count;
            }
        }
        if let Some(byte_count) = changing_bytes.values().find(|&&sum| sum > MAX_EXAMINED_BYTES) {
            let message = format!(
                "reads of {byte_count} bytes in one partition keep changing, and exceed the limit of \
                 {MAX_EXAMINED_BYTES} bytes that a retry can reserve"
            );
            // The writers may pause, so this must not become the answer of an idempotency key.
            return Err(Error::new(ErrorCode::Conflict, message));
        }
        reads.sort_by_cached_key(|(read, _, byte_count)| {
            let ReadChanges { has_failed_check, change_count, .. } = history[read.bytes];
            (Reverse((has_failed_check, change_count, workspace.has_write(read))), *byte_count)
        });
        let mut budgets = BTreeMap::new();
        reads.retain(|(read, _, byte_count)| {
            let partition = PartitionId::from_key(read.key, partition_count);
            let remaining_bytes = budgets.entry(partition).or_insert(MAX_EXAMINED_BYTES);
            remaining_bytes.checked_sub(*byte_count).map(|bytes| *remaining_bytes = bytes).is_some()
        });
        reads.sort_by_key(|(read, ..)| read.bytes);
    }
    let mut selected = Transaction::new();
    reads.iter().for_each(|(read, ..)| selected.push(read));
    Ok(selected)
}

/// Returns a hash of the versions of the rows in `result`.
fn hash_versions(result: &OperationResult) -> u64 {
    let (rows, mut hasher) =
        (result.get_page().into_iter().flat_map(|page| &page.rows), DefaultHasher::new());
    let versions = rows.map(|row| row.version).chain(result.get_version());
    versions.for_each(|version| hasher.write_u64(version));
    hasher.finish()
}

/// Returns an upper bound on the encoded size of `result`.
fn estimate_result_bytes(result: &OperationResult) -> usize {
    let Some(page) = result.get_page() else {
        return MAX_HEADER_BYTES + result.get_row().map_or(0, |row| row.to_ref().as_bytes().len());
    };
    let rows = page.rows.iter().map(|row| row.sort_key.len() + row.row.to_ref().as_bytes().len());
    let rows = rows.chain(page.next_row.as_ref().map(|(sort_key, _)| sort_key.len()));
    MAX_HEADER_BYTES + rows.map(|byte_count| MAX_HEADER_BYTES + byte_count).sum::<usize>()
}
