//! Refuses the requests that may have been delayed beyond the life of their idempotency key.
//!
//! An HTTP request has no time of sending, but is no older than the last response after which its connection was idle.
//! A refusal is `outcome_unknown`, because another copy may have committed. A caller that still waits resends.

use std::time::{Duration, Instant};

use stampede_client::{Error, ErrorCode, IdempotencyKey, Settings, Target, Transaction};
use stampede_protocol::client::{RequestBody, ResponseBody};
use stampede_protocol::frame::decode;
use stampede_protocol::id::PartitionId;
use stampede_protocol::idempotency::{
    DEFAULT_KEY_RETENTION, KEY_GRACE_PERIOD, KeyReport, create_delay_error,
};
use stampede_protocol::limits::MAX_KEY_BYTES;
use stampede_protocol::transaction::{TransactionRequest, TransactionResponse};

use crate::Gateway;
use crate::budget::Account;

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
    let start = Instant::now();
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
        let remaining = compute_remaining_retention(retention, max_delay + start.elapsed());
        Ok(timeout.min(remaining.ok_or_else(|| create_delay_error(max_delay))?))
    }
}

/// Returns the time for which a resend within `max_delay` is certain to keep its key, unless that is too
/// short for a timeout.
fn compute_remaining_retention(retention: Duration, max_delay: Duration) -> Option<Duration> {
    retention.checked_sub(max_delay).filter(|&remaining| remaining >= retention / 4)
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::stall_detector::TICK_INTERVAL;

    #[test]
    fn resolution_of_the_stall_detector_refuses_no_resend() {
        let (retention, max_delay) = (Duration::from_secs(1), TICK_INTERVAL + TICK_INTERVAL / 10);
        assert_eq!(compute_remaining_retention(retention, max_delay), Some(retention - max_delay));
        assert!(compute_remaining_retention(retention, retention).is_none());
    }
}
