//! What both roles of two-phase commit work with during one call.

use std::time::Duration;

use rustc_hash::FxHashMap;
use stampede_mutation::is_mutated;
use stampede_partition::execution::{Access, Execution};
use stampede_partition::feed::RecordBuilder;
use stampede_partition::history::{CommitStamp, HistoryView, RowHistory, TooOld};
use stampede_protocol::client::NOTIFICATION_ID;
use stampede_protocol::id::PartitionId;
use stampede_protocol::time::{CommitTimestamp, Timestamp};
use stampede_protocol::transaction::DeclineReason;
use stampede_replication::PrimaryHandle;

use crate::caller::Caller;
use crate::concurrency::{ClientClock, LockManager};
use crate::coverage_marks::Mark;
use crate::fetching::FetchJobs;
use crate::messenger::{Address, GatedMessage, ImmediateMessage, ImmediateResponse};
use crate::retry::TimeoutEstimator;
use crate::service::reservations::{LeaseExpiries, LeaseExtension};
use crate::service::scheduler::SchedulerBudget;
use crate::work_budget::WorkBudget;
use crate::{Messenger, PartitionService, Statistics};

/// The queue delay of requests from which a worker has a backlog.
const BACKLOG_DELAY: Duration = Duration::from_millis(20);

/// The estimates and budgets of one worker. Safety depends on none of them.
#[derive(Default)]
pub(crate) struct Policies {
    pub budget: WorkBudget,
    pub scheduler_budget: SchedulerBudget,
    pub client_clock: ClientClock,
    pub timeouts: TimeoutEstimator,
    pub lease_extension: LeaseExtension,
    pub lease_expiries: LeaseExpiries,
    /// The partitions that left a `Prepare` or inquiries unanswered at that time, and have sent nothing
    /// since.
    pub unresponsive_partitions: FxHashMap<PartitionId, Timestamp>,
}

pub(crate) struct Context<'a> {
    /// The start of the turn.
    pub now: Timestamp,
    pub primary: PrimaryHandle<'a>,
    pub service: &'a mut PartitionService,
    pub messenger: Messenger<'a>,
    pub locks: &'a mut LockManager,
    pub history: &'a mut RowHistory,
    pub record_builder: &'a mut RecordBuilder,
    pub policies: &'a mut Policies,
    pub fetch_jobs: &'a mut FetchJobs,
    pub statistics: &'a mut Statistics,
}

impl Context<'_> {
    #[inline]
    pub fn get_partition_count(&self) -> u16 {
        self.messenger.view.cluster.expect("a primary belongs to a cluster").partition_count
    }

    #[inline]
    pub fn get_clock_ms(&self) -> u64 {
        self.service.expiry.get_clock_ms(self.messenger.turn.lifetime_clock.get_time())
    }

    /// Returns a timestamp above all that this worker has issued or seen.
    #[inline]
    pub fn issue_timestamp(&mut self) -> CommitTimestamp {
        self.messenger.turn.issue_timestamp()
    }

    /// Returns the stamp of a change that this partition decides now (R24).
    #[inline]
    pub fn issue_stamp(&mut self) -> CommitStamp {
        let timestamp = self.issue_timestamp();
        CommitStamp { timestamp, home: self.service.partition, vote: timestamp }
    }

    /// Promises that the partition admits no more writes at or below `timestamp`. The promise binds all of
    /// its later primaries once an output that is held after this call has left (R27, R28). It may close the
    /// open entry.
    #[inline]
    pub fn close_through(&mut self, timestamp: CommitTimestamp) {
        // A later primary fetches a higher tick (R78).
        if self.messenger.turn.timestamp_source == stampede_base::TimestampSource::Sequencer {
            return self.messenger.turn.commit_clock.raise_to(timestamp);
        }
        self.messenger.turn.commit_clock.close_through(timestamp);
        // Two disks must hold the promise. A follower waits for its own before it acknowledges the round.
        if timestamp > self.messenger.turn.durable_ceiling
            && !is_mutated("primary-closes-above-ceiling")
        {
            self.primary.open_entry().write_timestamp(timestamp);
            self.finish_entry();
        }
    }

    /// Returns the highest timestamp at or below which the partition has applied every commit (R27). It may
    /// leave only in an output that is held after this call.
    pub fn resolve_timestamp(&mut self) -> CommitTimestamp {
        let latest = self.messenger.turn.commit_clock.get_latest();
        let resolved = self.primary.get_state().find_lowest_vote().unwrap_or(latest);
        self.close_through(resolved);
        resolved
    }

    /// Returns the rows of the partition at `timestamp`.
    #[inline]
    pub fn open_history(&self, timestamp: CommitTimestamp) -> Result<HistoryView<'_>, TooOld> {
        self.service.select_history(self.history).open_view(self.primary.get_state(), timestamp)
    }

    pub fn record_mark(&mut self, mark: Mark) {
        self.messenger.turn.record_mark(mark);
    }

    /// Closes the open entry, which takes the removal of completed decisions along.
    #[inline]
    pub fn finish_entry(&mut self) {
        while let Some(index) = self.service.pop_completed_decision() {
            self.primary.open_entry().complete_decision(index);
        }
        self.primary.finish_entry();
    }

    /// Closes the open entry, if any, with a new timestamp, so that no earlier cut includes it (R32). The entry
    /// holds no commit and no intent.
    pub fn finish_dated_entry(&mut self) {
        if self.primary.is_entry_open() {
            let timestamp = self.issue_timestamp();
            self.primary.open_entry().write_timestamp(timestamp);
            self.primary.finish_entry();
        }
    }

    #[inline(always)]
    pub fn send_message(&mut self, address: Address, message: ImmediateMessage) {
        self.messenger.send_message(self.service, address, message);
    }

    #[inline(always)]
    pub fn hold_message(&mut self, address: Address, message: GatedMessage) {
        self.messenger.hold_message(&mut self.primary, self.service, address, message);
    }

    pub fn send_response(&mut self, caller: Caller, response: ImmediateResponse) {
        self.messenger.send_response(self.service.partition, caller, response);
    }

    /// Advises the client of `caller` to leave the `Prepare`s to the homes for a while.
    #[cold]
    pub fn decline_direct_attempts(&mut self, caller: Caller, reason: DeclineReason) {
        self.record_mark(Mark::DirectAttemptsDeclined);
        let caller = Caller { request_id: NOTIFICATION_ID, ..caller };
        self.send_response(caller, ImmediateResponse::Declined(reason));
    }

    /// Returns whether requests wait long before this worker admits them.
    #[inline]
    pub fn has_backlog(&self) -> bool {
        self.messenger.turn.load.queue_delay >= BACKLOG_DELAY
    }

    /// Counts `execution` against the budget of the turn.
    #[inline]
    pub fn charge_execution(&mut self, execution: &Execution) {
        if execution.is_large() {
            self.policies.budget.charge_work(execution.get_work_bytes());
            self.statistics.counters.examined_bytes += execution.get_examined_bytes() as u64;
        }
    }

    /// Counts the final `execution` of a request toward the hottest rows.
    #[inline]
    pub fn sample_execution(&mut self, execution: &Execution) {
        self.sample_accesses(execution.get_accesses());
    }

    #[inline]
    pub fn sample_accesses(&mut self, accesses: &[Access]) {
        let rng = &mut self.messenger.turn.rng;
        self.statistics.hot_rows.sample_accesses(self.service.partition, accesses, rng);
    }
}
