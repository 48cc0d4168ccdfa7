//! A stale read of one partition, which a follower answers at once from its committed state (R40, R83).

use std::time::Duration;

use smallvec::{SmallVec, smallvec};
use stampede_mutation::is_mutated;
use stampede_partition::execution::{Access, MAX_SMALL_WORK_BYTES};
use stampede_partition::history::{HistoryView, RowAt, add_to_field, decode_stored_row};
use stampede_protocol::id::{LogIndex, PartitionId};
use stampede_protocol::mutation::Space;
use stampede_protocol::operation::validate_operations_with;
use stampede_protocol::time::{CommitTimestamp, Timestamp};
use stampede_protocol::transaction::{Execute, StoredRow, TransactionResponse};
use stampede_state::{Intent, PartitionState, ResolvedRow, Term, WatchedRow};
use stampede_store::Key;

use super::evaluation::{Evaluator, Failure, list_accesses};
use crate::coordinator::can_read_without_locks;
use crate::messenger::ImmediateResponse;
use crate::{Caller, Engine, Messenger, is_awaiting_restore};

/// Bounds the comparisons of pending writes with the rows of one read.
const MAX_COMPARISON_COUNT: usize = 8192;
/// A busy row is evaluated at most once in this time.
const RENEWAL_INTERVAL: Duration = Duration::from_millis(10);
/// For how long a result that a newer one should have replaced is still served. The primary then answers instead.
const MAX_RESULT_AGE: Duration = Duration::from_secs(1);

/// A replica that is no primary, and so has applied only committed entries.
pub struct FollowerCopy<'a> {
    /// Its partition.
    pub partition: PartitionId,
    /// Its state.
    pub state: &'a PartitionState,
    /// Its estimate of the clock against which rows expire, if it has one.
    pub clock_ms: Option<u64>,
}

/// The oldest intent that may write a row of a read, which reads at its `vote`.
#[derive(Clone, Copy)]
struct PendingWrite {
    index: LogIndex,
    vote: CommitTimestamp,
}

impl Engine {
    /// Answers the stale read `execute` from `copy`. Returns `None` if it needs the primary, which also
    /// reports why a request is invalid.
    pub fn try_read_copy(
        &mut self,
        mut messenger: Messenger,
        copy: FollowerCopy,
        caller: Caller,
        execute: &Execute,
    ) -> Option<()> {
        let (FollowerCopy { partition, state, clock_ms }, operations) = (copy, execute.operations);
        let (partition_count, mut is_local) = (messenger.view.cluster?.partition_count, true);
        (operations.len() <= MAX_SMALL_WORK_BYTES).then_some(())?;
        let summary = validate_operations_with(operations, |operation| {
            is_local &= PartitionId::from_key(operation.key, partition_count) == partition;
            // Only a home reports the failure of such an operation (R44).
            is_local &= !operation.is_ordered();
            true
        });
        if summary.ok()?.can_write
            || !is_local
            || !can_read_without_locks(execute)
            || is_awaiting_restore(state)
            || crate::read_role(state).to_passive_role().is_some()
        {
            return None;
        }
        let accesses = list_accesses(state, operations);
        let rows_at = read_resolved_rows(state, &accesses, messenger.turn.now)?;
        let (rows, results) = (state.get_store(Space::Rows), &mut self.participant.reads.results);
        let evaluator = Evaluator::new(
            HistoryView::from_rows(rows),
            rows,
            if is_mutated("stale-read-returns-overdue-row") {
                0
            } else {
                clock_ms.unwrap_or(u64::MAX)
            },
            MAX_SMALL_WORK_BYTES,
        );
        let failure =
            evaluator.run_operations(operations, &accesses, rows_at.into_iter(), results).ok()?;
        self.statistics.record_result(caller.client, results.len());
        let response = match failure {
            Some(Failure { error, .. }) => {
                messenger.turn.metrics.record_failure(error.code);
                TransactionResponse::Aborted(error)
            }
            None => TransactionResponse::Committed { results },
        };
        self.statistics.counters.count_response(&response, true);
        messenger.send_response(
            partition,
            caller,
            ImmediateResponse::Read(response, state.get_max_timestamp()),
        );
        Some(())
    }
}

/// Returns the rows of `accesses` at the lowest vote of their pending writes, if the follower knows them.
fn read_resolved_rows(
    state: &PartitionState,
    accesses: &[Access],
    now: Timestamp,
) -> Option<SmallVec<[RowAt; 4]>> {
    if let [Access { key, range: None, .. }] = accesses
        && let Some(row) = state.get_watched_rows().borrow_mut().find_resolved_row(*key)
        && now < row.check_time + RENEWAL_INTERVAL
    {
        return Some(smallvec![RowAt::Past(row.value.clone())]);
    }
    let pending = find_pending_write(state, accesses)?;
    let read_row = |access| match pending {
        Some(pending) => read_past_row(state, access, pending, accesses.len() == 1, now),
        None => Some(RowAt::Current),
    };
    accesses.iter().map(read_row).collect()
}

/// Returns `None` if the partition has too many pending writes to search.
fn find_pending_write(state: &PartitionState, accesses: &[Access]) -> Option<Option<PendingWrite>> {
    let is_read = |key: Key| {
        accesses.iter().any(|access| {
            access.key.group == key.group
                && (access.range.is_some() || access.key.sort_key == key.sort_key)
        })
    };
    let mut remaining_count = MAX_COMPARISON_COUNT;
    for (index, payload) in state.get_intents().iterate() {
        remaining_count = remaining_count.checked_sub(1)?;
        for key in Intent::iterate_written_keys(payload) {
            remaining_count = remaining_count.checked_sub(accesses.len())?;
            if is_read(key) && !is_mutated("stale-read-ignores-intents") {
                return Some(Some(PendingWrite {
                    index,
                    vote: Intent::decode(payload)?.header.vote,
                }));
            }
        }
    }
    Some(None)
}

/// Returns the row of `access` at the vote of `pending`, if the follower knows it. Every change that was applied
/// before that intent has a lower timestamp.
fn read_past_row(
    state: &PartitionState,
    access: &Access,
    pending: PendingWrite,
    is_only_access: bool,
    now: Timestamp,
) -> Option<RowAt> {
    access.range.is_none().then_some(())?;
    let Some(record) = state.get_store(Space::Rows).get_with_hash(access.key, access.hash) else {
        // Only the intent's own row cannot have been deleted since.
        return is_only_access.then_some(RowAt::Absent);
    };
    if record.version < pending.index {
        return Some(RowAt::Current);
    }
    let (stored, mut watched_rows) =
        (decode_stored_row(record.value), state.get_watched_rows().borrow_mut());
    let watched = watched_rows.watch_row(
        access.key,
        record.version,
        stored.version.unwrap_or(record.version),
    );
    let vote = pending.vote;
    match &mut watched.resolved {
        Some(row) if row.vote == vote => {
            row.check_time = now;
            Some(RowAt::Past(row.value.clone()))
        }
        _ if watched.base_index < pending.index => {
            let value = undo_additions(watched, stored, vote);
            // Another row's vote may be lower, and this row would then seem to go back in time.
            if is_only_access {
                watched.resolved =
                    Some(ResolvedRow { vote, check_time: now, value: value.clone() });
            }
            Some(RowAt::Past(value))
        }
        // It is the row at an earlier vote, which other rows of the read would not match.
        Some(row) if is_only_access && now < row.check_time + MAX_RESULT_AGE => {
            Some(RowAt::Past(row.value.clone()))
        }
        _ => None,
    }
}

/// Returns the encoded row `stored` without the additions of `watched` that are above `vote`.
fn undo_additions(watched: &WatchedRow, stored: StoredRow, vote: CommitTimestamp) -> Vec<u8> {
    let excluded = watched.additions.iter().filter(|addition| addition.timestamp > vote);
    // After its first `n` changes in timestamp order, a row has the version of its `n`-th applied one (R26).
    let last_included = watched.additions.iter().nth_back(excluded.clone().count());
    let version = Some(last_included.map_or(watched.base_version, |addition| addition.index));
    let stored = StoredRow { version, ..stored };
    let mut value = Vec::with_capacity(stored.get_encoded_length());
    stored.encode(&mut value);
    let row_offset = value.len() - stored.row.len();
    for term in
        excluded.flat_map(|addition| Term::iterate(&addition.terms)).filter(|term| term.delta != 0)
    {
        add_to_field(&mut value, row_offset, term.field, term.delta.wrapping_neg());
    }
    value
}
