//! Refuses the requests that may have been delayed beyond the life of their idempotency key.
//!
//! An HTTP request has no time of sending, but is no older than the previous response on its connection.
//! A refusal is `outcome_unknown`, because another copy may have committed. A caller that still waits resends.

use std::time::{Duration, Instant};

use stampede_client::{Error, ErrorCode, IdempotencyKey, Settings, Status, Target, Transaction};
use stampede_protocol::client::{RequestBody, ResponseBody};
use stampede_protocol::frame::decode;
use stampede_protocol::id::PartitionId;
use stampede_protocol::idempotency::{DEFAULT_KEY_RETENTION, KEY_GRACE_PERIOD, KeyReport};
use stampede_protocol::limits::MAX_KEY_BYTES;
use stampede_protocol::transaction::{TransactionRequest, TransactionResponse};

use crate::Gateway;
use crate::budget::Account;

/// The pause before a caller repeats a query, which counts as a delay on its connection too.
const MAX_REPETITION_DELAY: Duration = Duration::from_secs(5);

/// Returns the longest time for which the current request of `account` can have been under way.
pub(crate) fn compute_max_delay(gateway: &Gateway, account: &Account) -> Duration {
    let now = Instant::now();
    account.connection.get_time_since_response(now) + gateway.stall_detector.get_recent_stall(now)
}

/// Refuses a write under `key` if a resend may have been settled, and have expired, within `max_delay`.
/// Otherwise returns the part of `timeout` in which that stays impossible.
pub(crate) async fn check_write(
    gateway: &Gateway,
    key: &IdempotencyKey,
    max_delay: Duration,
    timeout: Option<Duration>,
) -> Result<Duration, Error> {
    let retention = key.get_retention().unwrap_or(DEFAULT_KEY_RETENTION);
    let timeout = timeout.unwrap_or_else(|| Settings::default().timeout);
    // The execution reports an invalid key.
    let is_invalid =
        key.get_name().len().max(key.get_scope().map_or(0, <[u8]>::len)) > MAX_KEY_BYTES;
    if is_invalid || retention < Duration::from_secs(1) {
        Ok(timeout)
    } else if max_delay <= retention / 2 {
        Ok(timeout.min(retention - max_delay))
    } else if max_delay.saturating_sub(retention) <= KEY_GRACE_PERIOD
        && !Box::pin(is_recently_used(gateway, key, Some(timeout))).await?
    {
        Ok(timeout.min(retention))
    } else {
        Err(create_delay_error(max_delay))
    }
}

/// Returns `status`, unless a commit of `age` may have been forgotten within `max_delay`.
pub(crate) fn restrict_status(
    status: Status,
    age: Duration,
    max_delay: Duration,
) -> Result<Status, Error> {
    match status {
        Status::Aborted { covered_period: covered_period @ Some(period), .. }
            if age + max_delay > period.max(KEY_GRACE_PERIOD) =>
        {
            let can_repetition_help = max_delay > MAX_REPETITION_DELAY;
            if can_repetition_help {
                Err(create_delay_error(max_delay))
            } else {
                Ok(Status::Expired { covered_period })
            }
        }
        status => Ok(status),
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
        "the request may have been delayed by {} ms, too long for the retention of its key; send it again",
        max_delay.as_millis()
    );
    Error::new(ErrorCode::OutcomeUnknown, message)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn aborted_is_withheld_only_if_the_delay_could_hide_an_expired_commit() {
        for (times_s, expected) in [
            ([3, 1, 58], Some(true)),
            ([70, 1, 70], None),
            ([70, 69, 2], Some(false)),
            ([86_400, 1, 70], Some(true)),
        ] {
            let [period, age, delay] = times_s.map(Duration::from_secs);
            let error = Error::new(ErrorCode::Cancelled, "");
            let status = Status::Aborted { error, covered_period: Some(period) };
            let answer = restrict_status(status.clone(), age, delay).ok();
            assert_eq!(answer.map(|answer| answer == status), expected);
        }
    }
}
