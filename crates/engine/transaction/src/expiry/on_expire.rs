//! The expiry of a row with `on_expire`: one entry deletes the row and applies its additions (R43).

use std::collections::BTreeMap;

use stampede_mutation::is_mutated;
use stampede_partition::execution::{Access, Execution, Mode, Source};
use stampede_protocol::Transaction;
use stampede_protocol::mutation::Space;
use stampede_protocol::operation::{ExpiryUpdate, iterate_keys, split_group};
use stampede_protocol::transaction::StoredRow;
use stampede_store::{GroupHash, Key};

use super::skip_clocks::read_skip_clock_ms;
use super::{WORK_BYTES_PER_DELETION, expire_without_updates, is_skipped_row};
use crate::changes::write_expiry;
use crate::concurrency::{Requester, Verdict};
use crate::context::Context;
use crate::job::{Job, JobKind};
use crate::slots::Slot;

/// The rows whose locks keep overdue rows from applying their `on_expire`.
#[derive(Default)]
pub(crate) struct BlockedExpiries {
    /// By group and sort key: the hash of the group, and whether an expiry that no stalled intent blocks needs
    /// the row.
    rows: BTreeMap<(Vec<u8>, Vec<u8>), (GroupHash, bool)>,
    /// The number of expiries that a stalled intent blocks.
    pub stalled_count: usize,
}

impl BlockedExpiries {
    /// Iterates over an exclusive access to each row.
    pub fn iterate_accesses<'a>(&self) -> impl Iterator<Item = Access<'a>> {
        (self.rows.iter())
            .map(|((_, sort_key), &(hash, _))| Access::from_owned_row(&[], hash, sort_key))
    }

    /// Adds the rows of the blocked `execution` of one `on_expire`.
    fn add_expiry(&mut self, context: &Context, execution: &Execution) {
        let requester = Requester { partition: context.service.partition, ..Requester::default() };
        let is_stalled = execution.get_accesses().iter().any(|access| {
            let write = Access::new(access.key, access.hash, Mode::Write);
            context.locks.test_holders(&write, &requester) == Verdict::Stalled
        });
        self.stalled_count += usize::from(is_stalled);
        for Access { key, hash, .. } in execution.get_accesses() {
            let row = self.rows.entry((key.group.to_vec(), key.sort_key.to_vec()));
            row.or_insert((*hash, false)).1 |= !is_stalled;
        }
    }

    /// Queues the partition's sweep first for the rows of the expiries that no stalled intent blocks, in place
    /// of its earlier positions. Overlapping guards of a sold-out row would otherwise keep its stock from ever
    /// returning. Returns whether there are such rows. Nothing wakes the waiter, so the sweep must then poll.
    pub fn enqueue_sweep(&self, context: &mut Context) -> bool {
        let partition = context.service.partition;
        let requester = Requester { partition, ..Requester::default() };
        let mut results = Vec::new();
        let mut execution = Execution::new(&mut results);
        let rows = self.iterate_accesses().zip(self.rows.values());
        (execution.overdue_rows)
            .extend(rows.filter_map(|(access, &(_, is_awaited))| is_awaited.then_some(access)));
        let waiter = &mut context.service.expiry.waiter;
        if execution.overdue_rows.is_empty() {
            context.locks.remove_waiter(waiter);
            return false;
        }
        execution.await_overdue_rows();
        let job = Job { partition, slot: Slot(0), kind: JobKind::CheckIntent };
        context.locks.enqueue_waiter(
            waiter,
            &execution,
            requester,
            job,
            is_mutated("on-expire-starves"),
        );
        true
    }
}

/// Returns the operations of the encoded `on_expire` of the row `key`.
pub(super) fn create_updates(key: Key, on_expire: &[u8]) -> Transaction {
    let (_, partition_key) = split_group(key.group).unwrap_or_default();
    let mut updates = Transaction::with_capacity(2 * (on_expire.len() + partition_key.len()));
    for update in ExpiryUpdate::iterate(on_expire) {
        let Some((table, sort_key)) = str::from_utf8(update.table).ok().zip(update.get_sort_key())
        else {
            continue;
        };
        let mut builder = updates.update((table, partition_key, sort_key));
        update.iterate_adds().for_each(|(field, delta)| _ = builder.add(field, delta));
    }
    updates
}

/// Deletes each row of `updates` that a scan has skipped. So it does with an unlocked one that a former primary may have
/// skipped, or that has expired before `expiry_ms`, the time of the row with these updates. The updates then create it again.
pub(super) fn delete_expired_targets(
    context: &mut Context,
    updates: &Transaction,
    expiry_ms: u64,
    requester: &Requester,
) {
    for update in iterate_keys(updates.as_bytes()) {
        let key = Key { group: update.group, sort_key: update.sort_key };
        let rows = context.primary.get_state().get_store(Space::Rows);
        let deletion = Access::new(key, rows.hash_group(key.group), Mode::Write);
        if let Some(record) = rows.get_with_hash(key, deletion.hash)
            && let Some(target_ms) = StoredRow::decode_expiry(record.value)
            && !StoredRow::has_on_expire(record.value)
            && (is_skipped_row(context, key)
                || (target_ms < expiry_ms
                    || Some(target_ms) <= read_skip_clock_ms(context, key.group))
                    && context.locks.is_row_free(&deletion, requester))
        {
            context.policies.budget.charge_work(WORK_BYTES_PER_DELETION + record.value.len());
            expire_without_updates(context, key);
            context.primary.finish_entry();
        }
    }
}

/// Deletes the overdue row `key` and applies its `updates` in an entry of their own, unless locks block
/// them. An update that cannot apply to its row, for a type, an overflow or a size, is dropped, and so is
/// one of the row `key` itself. Returns whether the row is deleted.
pub(super) fn expire_with_updates(
    context: &mut Context,
    key: Key,
    mut updates: Transaction,
    requester: &Requester,
    blocked: &mut BlockedExpiries,
) -> bool {
    let requester = Requester { keeps_locks: false, waiter: None, ..*requester };
    let (update_count, mut results) = (updates.get_operation_count(), Vec::new());
    loop {
        let state = context.primary.get_state();
        let source = Source {
            rows: state.get_store(Space::Rows),
            keys: state.get_keys(),
            key_retention: context.messenger.turn.settings.key_retention,
            overdue_ranges: state.get_overdue_ranges(),
            write_version: context.primary.get_next_index(),
            // An overdue row that `delete_expired_targets` has kept expires after this one.
            clock_ms: 0,
            is_intent: false,
            is_budget_exhausted: false,
        };
        let mut execution = Execution::new(&mut results);
        // Only a `$chosen` can name the expiring row.
        let own_index = iterate_keys(updates.as_bytes())
            .position(|update| (update.group, update.sort_key) == (key.group, key.sort_key));
        let result = match own_index {
            Some(index) => Err(Some(index as u32)),
            None => execution
                .run_operations(&source, updates.as_bytes())
                .map_err(|error| error.operation_index),
        };
        let verdict = context.locks.test_execution(&mut execution, &requester);
        context.policies.budget.charge_work(execution.get_work_bytes());
        if verdict != Verdict::Free
            && (update_count == 0 || !is_mutated("on-expire-ignores-guards"))
        {
            blocked.add_expiry(context, &execution);
            return false;
        }
        let Err(failed_index) = result else {
            let counters = &mut context.statistics.counters;
            counters.expired_row_count += 1;
            counters.dropped_expiry_update_count +=
                (update_count - updates.get_operation_count()) as u64;
            // An entry changes a row at most once (R1).
            context.primary.finish_entry();
            write_expiry(context, key, Some(&execution));
            context.primary.finish_entry();
            return true;
        };
        drop(execution);
        let mut remaining = Transaction::new();
        let others = (0..).zip(updates.iterate()).filter(|&(index, _)| Some(index) != failed_index);
        others.for_each(|(_, update)| remaining.push(&update));
        updates = remaining;
    }
}
