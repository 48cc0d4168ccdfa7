//! What the transactions of one worker report to it.

use std::time::Duration;

use stampede_protocol::admin::status::HotRow;
use stampede_protocol::error::ErrorCode;
use stampede_protocol::transaction::TransactionResponse;
use stampede_transport::ClientHandle;

use crate::hot_rows::HotRowSampler;

/// Results and examined rows of this size count against the output budget of their client.
const LARGE_RESULT_BYTES: usize = 16 << 10;

/// The measurements of one [`Engine`](crate::Engine).
#[derive(Default)]
pub struct Statistics {
    /// The totals since the worker started.
    pub counters: Counters,
    /// The receivers and sizes of the large results that the worker has yet to account for.
    pub large_results: Vec<(ClientHandle, usize)>,
    pub(crate) hot_rows: HotRowSampler,
}

impl Statistics {
    /// Counts `byte_count` against the output budget of `client`, unless it is small.
    #[inline]
    pub(crate) fn record_result(&mut self, client: ClientHandle, byte_count: usize) {
        if byte_count >= LARGE_RESULT_BYTES {
            self.large_results.push((client, byte_count));
        }
    }

    /// Returns the rows with the most requests since the previous call, `elapsed` ago.
    pub fn take_hot_rows(&mut self, elapsed: Duration) -> Vec<HotRow> {
        self.hot_rows.take_hot_rows(elapsed)
    }
}

/// The transaction counters of one worker.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Counters {
    /// Transactions that committed at a home on this worker, read-only ones included.
    pub committed_count: u64,
    /// The committed transactions that could not write.
    pub read_only_count: u64,
    /// The committed transactions that had participants.
    pub multi_partition_count: u64,
    /// Transactions that aborted for a false condition.
    pub condition_failed_count: u64,
    /// Transactions that aborted for any other reason.
    pub aborted_count: u64,
    /// Requests that were refused because the worker or the partition was overloaded.
    pub shed_count: u64,
    /// Times that a request or a `Prepare` joined a wait queue.
    pub wait_count: u64,
    /// Attempts that a home aborted and started again.
    pub restart_count: u64,
    /// Intents that a home gave up for an older transaction.
    pub revocation_count: u64,
    /// Times that a read without locks started over.
    pub repeated_read_count: u64,
    /// Reads that began without locks, and then took them.
    pub locking_read_count: u64,
    /// Intents installed.
    pub intent_count: u64,
    /// Reservations granted.
    pub reservation_count: u64,
    /// Rows deleted by expiry.
    pub expired_row_count: u64,
    /// Updates of an `on_expire` that could not apply to their rows.
    pub dropped_expiry_update_count: u64,
    /// Changes that a feed dropped before they were acknowledged.
    pub dropped_change_count: u64,
    /// The bytes of rows that large executions have examined.
    pub examined_bytes: u64,
}

impl Counters {
    #[inline]
    pub(crate) fn count_response(&mut self, response: &TransactionResponse, is_read_only: bool) {
        match response {
            TransactionResponse::Committed { .. } => {
                self.committed_count += 1;
                self.read_only_count += u64::from(is_read_only);
            }
            TransactionResponse::Aborted(error) if error.code == ErrorCode::ConditionFailed => {
                self.condition_failed_count += 1;
            }
            _ => self.aborted_count += 1,
        }
    }
}
