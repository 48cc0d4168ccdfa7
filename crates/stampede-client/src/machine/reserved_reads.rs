//! Selects the reads that a retry reserves. A partition refuses a whole reservation whose results
//! exceed [`MAX_EXAMINED_BYTES`].

use std::collections::{BTreeMap, BTreeSet};

use stampede_protocol::id::PartitionId;
use stampede_protocol::limits::MAX_EXAMINED_BYTES;
use stampede_protocol::{OperationResult, Transaction};

use super::workspace::Workspace;

/// Exceeds the encoded lengths, flags and version of one result or scanned row.
const MAX_HEADER_BYTES: usize = 24;

/// Returns the reads of `workspace` that fit their partitions' limits, in the order of their checks. It
/// prefers `outdated_reads`, then the rows that the transaction writes, then the smallest results.
pub(super) fn select_reserved_reads(
    workspace: &Workspace,
    outdated_reads: &BTreeSet<Vec<u8>>,
    partition_count: u16,
) -> Transaction {
    let reads = workspace.iterate_used_reads();
    let mut reads =
        Vec::from_iter(reads.map(|(read, result)| (read, estimate_result_bytes(result))));
    if reads.iter().map(|(_, byte_count)| byte_count).sum::<usize>() > MAX_EXAMINED_BYTES {
        reads.sort_by_cached_key(|(read, byte_count)| {
            (!outdated_reads.contains(read.bytes), !workspace.has_write(read), *byte_count)
        });
        let mut budgets = BTreeMap::new();
        reads.retain(|(read, byte_count)| {
            let partition = PartitionId::from_key(read.key, partition_count);
            let remaining_bytes = budgets.entry(partition).or_insert(MAX_EXAMINED_BYTES);
            remaining_bytes.checked_sub(*byte_count).map(|bytes| *remaining_bytes = bytes).is_some()
        });
        reads.sort_by_key(|(read, _)| read.bytes);
    }
    let mut selected = Transaction::new();
    reads.iter().for_each(|(read, _)| selected.push(read));
    selected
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
