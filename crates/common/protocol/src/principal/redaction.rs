//! Removes what a principal may not read from the answers that concern several tables.

use super::{Capability, Principal};
use crate::admin::snapshot::ClusterSnapshot;
use crate::admin::status::{ClusterStatus, HotRow, InDoubtRow, SlowTransaction};
use crate::control::ServerReport;
use crate::error::{Error, ErrorCode};
use crate::recovery::ReplicaStatus;

/// Replaces the key of a row whose table the principal may not read.
const HIDDEN_KEY: &str = "(hidden)";

impl Principal {
    /// Removes the returned rows from the `error` that a status query has found, whose table is unknown.
    pub fn redact_error(self, error: &mut Error) {
        error.rows.take_if(|_| !self.can_read_all());
    }

    /// Replaces the message of the `error` of an id that may be another principal's. It can quote keys and values,
    /// and one id predicts the others of its client.
    pub fn redact_message(self, error: &mut Error) {
        if error.code != ErrorCode::Cancelled && !self.can_read_all() {
            error.message = format!(
                "the cause of the abort needs the action read on table {:?}",
                super::WILDCARD
            );
        }
    }

    /// Sets the sizes in `status` to 0, unless the principal may see those of the cluster.
    pub fn redact_replica_status(self, status: &mut ReplicaStatus) {
        if !self.has_capability(Capability::Status) && !self.has_capability(Capability::Backup) {
            (status.row_count, status.intent_count, status.byte_count) = (0, 0, 0);
        }
    }

    /// Hides the keys in `status`.
    pub fn redact_status(self, status: &mut ClusterStatus) {
        let transactions = &mut status.transactions.slow_transactions;
        self.redact_keys(&mut status.hot_rows, &mut status.in_doubt_rows, transactions);
    }

    /// Hides the keys in `snapshot`.
    pub fn redact_snapshot(self, snapshot: &mut ClusterSnapshot) {
        let transactions = &mut snapshot.activity.slow_transactions;
        self.redact_keys(&mut snapshot.hot_rows, &mut snapshot.in_doubt_rows, transactions);
    }

    /// Hides the keys in `report`.
    pub fn redact_report(self, report: &mut ServerReport) {
        self.redact_keys(&mut [], &mut [], &mut report.activity.slow_transactions);
        for worker in &mut report.workers {
            self.redact_keys(&mut worker.hot_rows, &mut worker.in_doubt_rows, &mut []);
        }
    }

    fn redact_keys(
        self,
        hot_rows: &mut [HotRow],
        in_doubt_rows: &mut [InDoubtRow],
        transactions: &mut [SlowTransaction],
    ) {
        let rows = (hot_rows.iter_mut().map(|hot_row| &mut hot_row.row))
            .chain(in_doubt_rows.iter_mut().map(|in_doubt_row| &mut in_doubt_row.row))
            .chain(transactions.iter_mut().filter_map(|transaction| transaction.row.as_mut()));
        for row in rows.filter(|row| !self.can_read(&row.table)) {
            (row.key, row.sort_key) = (HIDDEN_KEY.to_owned(), String::new());
        }
    }
}
