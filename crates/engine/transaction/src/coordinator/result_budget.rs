//! Bounds the results that the homes of one worker hold while they await further votes.
//!
//! A participant announces large results before it sends them, and the home then grants them room. If
//! there is none, the attempt aborts, and its task waits here without locks or results. An attempt
//! with a stalled participant gives up its room, and asks again once that participant has answered.

use std::collections::BTreeMap;

use stampede_protocol::limits::MAX_TRANSACTION_BYTES;
use stampede_protocol::time::Timestamp;

use super::task::Task;
use crate::context::Context;
use crate::job::{Job, JobKind};

/// The workers of a server share this, but each has room for one to four of the largest results.
const SERVER_BYTES: usize = 128 << 20;

#[derive(Default)]
pub(super) struct ResultBudget {
    /// The sum of [`Task::count_granted_bytes`].
    pub granted_bytes: usize,
    max_bytes: usize,
    /// The job that starts each waiting task, and the room that it needs, by arrival time and slot.
    waiting_jobs: BTreeMap<(Timestamp, u32), (Job, usize)>,
}

impl ResultBudget {
    /// Defers `task` unless there is room for `result_bytes` more. Returns whether it did.
    #[cold]
    pub fn try_defer(
        &mut self,
        context: &mut Context,
        task: &mut Task,
        result_bytes: usize,
    ) -> bool {
        self.max_bytes = (SERVER_BYTES / usize::from(context.messenger.view.info.worker_count))
            .clamp(MAX_TRANSACTION_BYTES, 4 * MAX_TRANSACTION_BYTES);
        // A task that has waited may use what it was granted, whatever the others hold.
        let own_bytes = task.votes.get_announced_bytes() + result_bytes;
        let added_bytes = own_bytes.saturating_sub(task.votes.get_granted_bytes());
        let has_room = added_bytes == 0
            || self.waiting_jobs.is_empty() && self.granted_bytes + added_bytes <= self.max_bytes;
        // The holders of the room may wait for a reservation. Results above the limit fail at once.
        if has_room || task.identity.reservation.is_some() || own_bytes > MAX_TRANSACTION_BYTES {
            return false;
        }
        let expected_bytes = task.votes.estimate_result_bytes(result_bytes);
        task.defer_attempt(context, expected_bytes);
        let job = Job {
            partition: context.service.partition,
            slot: task.slot,
            kind: JobKind::StartAttempt,
        };
        self.waiting_jobs.insert((task.start_time, task.slot.0), (job, expected_bytes));
        true
    }

    /// Forgets a deferred task that has ended.
    #[cold]
    pub fn remove_task(&mut self, task: &Task) {
        self.waiting_jobs.remove(&(task.start_time, task.slot.0));
    }

    #[inline]
    pub fn has_jobs(&self) -> bool {
        (self.waiting_jobs.first_key_value())
            .is_some_and(|(_, (_, byte_count))| self.granted_bytes + byte_count <= self.max_bytes)
    }

    /// Returns the job of the oldest waiting task, if there is room for it.
    pub fn poll_job(&mut self) -> Option<Job> {
        self.has_jobs().then(|| Some(self.waiting_jobs.pop_first()?.1.0))?
    }
}
