//! The keys that a status query could not close, because an undecided attempt holds them (R34).
//!
//! Such a key has one waiter, whose rank precedes that of every attempt. So the waiter wounds the holder, whose home
//! revokes the intent if the attempt waits elsewhere, and the key is closed before the repeated `Prepare` runs. The
//! client repeats its query, and so gets the answer.

use slab::Slab;
use stampede_partition::execution::{Access, Execution, Mode};
use stampede_protocol::idempotency::SettleKey;
use stampede_protocol::mutation::Space;
use stampede_store::Key;

use super::status::run_query;
use crate::concurrency::{LockManager, Requester, WaiterId};
use crate::context::Context;
use crate::job::{Job, JobKind};
use crate::slots::Slot;

/// The queued keys of one primary, indexed by the slot of their job. There is at most one for each locked key.
#[derive(Default)]
pub(crate) struct QueuedKeys(Slab<QueuedKey>);

/// The fields of a [`SettleKey`] that do not depend on its time.
struct QueuedKey {
    key: Box<[u8]>,
    sort_key: Box<[u8]>,
    retention_ms: u64,
    waiter: Option<WaiterId>,
}

impl QueuedKeys {
    /// Drops all keys. Their clients repeat the queries.
    pub fn remove_waiters(&mut self, locks: &mut LockManager) {
        for (_, mut queued) in std::mem::take(&mut self.0) {
            locks.remove_waiter(&mut queued.waiter);
        }
    }
}

/// Queues `query` for the lock of its row `key`, unless that is free or another query waits for it.
pub(super) fn enqueue_key(context: &mut Context, query: &SettleKey, key: Key) {
    let partition = context.service.partition;
    let requester = Requester { partition, ..Requester::default() };
    let hash = context.primary.get_state().get_store(Space::Rows).hash_group(key.group);
    let mut results = Vec::new();
    let access = Access::new(key, hash, Mode::Write);
    if context.locks.is_row_free(&access, &requester)
        || context.locks.is_first_waiter(&access, &requester)
    {
        return;
    }
    let mut execution = Execution::new(&mut results);
    execution.overdue_rows.push(access);
    execution.await_overdue_rows();
    let entry = context.service.queued_keys.0.vacant_entry();
    let job = Job { partition, slot: Slot(entry.key() as u32), kind: JobKind::CloseKey };
    let waiter = context.locks.enqueue_waiter(&mut None, &execution, requester, job, false);
    context.locks.block_waiter(waiter);
    entry.insert(QueuedKey {
        key: query.key.into(),
        sort_key: query.sort_key.into(),
        retention_ms: query.retention_ms,
        waiter: Some(waiter),
    });
}

/// Closes the key in `slot` unless it has an outcome, and removes its waiter.
pub(crate) fn close_queued_key(context: &mut Context, slot: Slot) {
    let queued_keys = &mut context.service.queued_keys.0;
    let Some(mut queued) = queued_keys.try_remove(slot.0 as usize) else { return };
    if queued_keys.is_empty() {
        *queued_keys = Slab::new();
    }
    let query = SettleKey {
        key: &queued.key,
        sort_key: &queued.sort_key,
        age_ms: None,
        retention_ms: queued.retention_ms,
        is_scope_stated: true,
    };
    // The client's next query gets the status or the error.
    _ = run_query(context, &query, false);
    context.locks.remove_waiter(&mut queued.waiter);
}
