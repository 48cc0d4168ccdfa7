//! Work that a released lock or a timer has made due.

use stampede_protocol::id::PartitionId;

use crate::slots::Slot;

/// One step of an attempt or an intent. It has no effect if that has ended or has no step to take.
#[derive(Clone, Copy, Debug)]
pub struct Job {
    /// The partition whose primary runs the job.
    pub partition: PartitionId,
    pub(crate) slot: Slot,
    pub(crate) kind: JobKind,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum JobKind {
    /// Starts a deferred task.
    StartAttempt,
    /// Evaluates the operations of a waiting task again.
    ResumeAttempt,
    /// Enforces the timeouts of a task, or repeats a decision.
    CheckAttempt,
    /// Continues a read that takes no locks, or enforces its timeout.
    ResumeRead,
    /// Continues a waiting share of such a read, or enforces its timeout.
    ResumeShare,
    /// Evaluates a queued `Prepare` again, or applies a deferred `Commit`.
    ResumeIntent,
    /// Asks about an intent, or tells a home that its `Prepare` still waits.
    CheckIntent,
    /// Tells a home that its intent blocks an older transaction.
    WoundIntent,
    /// Closes the idempotency key of a status query that an intent has blocked.
    CloseKey,
    /// Runs the sweep of this timer, after a fetch has made the clock current.
    Sweep(crate::service::Timer),
}
