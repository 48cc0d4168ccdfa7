//! Refuses the requests that may have been delayed beyond the life of their idempotency key.
//!
//! An HTTP request has no time of sending, but is no older than the previous response on its connection.
//! A refusal is `outcome_unknown`, because another copy may have committed. A caller that still waits resends.

use std::time::{Duration, Instant};

use stampede_client::{Error, ErrorCode, IdempotencyKey, Status, Target, Transaction};
use stampede_protocol::client::{RequestBody, ResponseBody};
use stampede_protocol::frame::decode;
use stampede_protocol::id::PartitionId;
use stampede_protocol::idempotency::{DEFAULT_KEY_RETENTION, KEY_GRACE_PERIOD, KeyReport};
use stampede_protocol::transaction::{TransactionRequest, TransactionResponse};

use crate::Gateway;
use crate::budget::Account;

/// Returns the longest time for which the current request of `account` can have been under way.
pub(crate) fn compute_max_delay(gateway: &Gateway, account: &Account) -> Duration {
    let now = Instant::now();
    account.connection.get_time_since_response(now) + gateway.stall_detector.get_recent_stall(now)
}

/// Refuses a write under `key` if a resend may have been settled, and have expired, within `max_delay`.
pub(crate) async fn check_write(
    gateway: &Gateway,
    key: &IdempotencyKey,
    max_delay: Duration,
    timeout: Option<Duration>,
) -> Result<(), Error> {
    let retention = key.get_retention().unwrap_or(DEFAULT_KEY_RETENTION);
    let is_safe = max_delay <= retention
        || max_delay - retention <= KEY_GRACE_PERIOD
            && !Box::pin(is_recently_used(gateway, key, timeout)).await?;
    if is_safe { Ok(()) } else { Err(create_delay_error(max_delay)) }
}

/// Returns `status`, or `expired` if a commit of up to `max_age` ago may have been forgotten.
pub(crate) fn restrict_status(status: Status, max_age: Duration) -> Status {
    match status {
        Status::Aborted { covered_period: covered_period @ Some(period), .. }
            if max_age > period.max(KEY_GRACE_PERIOD) =>
        {
            Status::Expired { covered_period }
        }
        status => status,
    }
}

/// Returns whether `key` has expired within [`KEY_GRACE_PERIOD`], or has a row, which may expire at any time.
async fn is_recently_used(
    gateway: &Gateway,
    key: &IdempotencyKey,
    timeout: Option<Duration>,
) -> Result<bool, Error> {
    let (row_key, mut get) = (key.get_row_key(), Transaction::new());
    let partition = PartitionId::from_key(row_key.key, gateway.client.get_partition_count().await?);
    get.get(row_key);
    let body = RequestBody::Transaction(TransactionRequest::InspectKey(get.as_bytes()));
    let response = gateway.client.call_with(Target::Primary(partition), &body, timeout).await?;
    if let ResponseBody::Transaction(TransactionResponse::Committed { results }) = response.decode()
        && let Ok(report) = decode::<KeyReport>(results)
    {
        return Ok(report.has_expired_commit || report.row.is_some());
    }
    Err(Error::new(
        ErrorCode::Unavailable,
        format!("partition {partition} did not report on the key"),
    ))
}

fn create_delay_error(max_delay: Duration) -> Error {
    let message = format!(
        "the request may have been delayed by {} ms, beyond the retention of its key; send it again",
        max_delay.as_millis()
    );
    Error::new(ErrorCode::OutcomeUnknown, message)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn aborted_is_withheld_only_if_the_delay_could_hide_an_expired_commit() {
        for (period_s, max_age_s, is_kept) in [(3, 59, true), (70, 71, false), (86_400, 71, true)] {
            let [period, max_age] = [period_s, max_age_s].map(Duration::from_secs);
            let error = Error::new(ErrorCode::Cancelled, "");
            let status = Status::Aborted { error, covered_period: Some(period) };
            assert_eq!(restrict_status(status.clone(), max_age) == status, is_kept);
        }
    }
}
