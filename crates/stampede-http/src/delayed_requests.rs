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
    } else if max_delay.saturating_sub(retention) <= KEY_GRACE_PERIOD {
        let lifetime = Box::pin(fetch_key_lifetime(gateway, key, Some(timeout))).await?;
        let lifetime = lifetime.map(|lifetime| lifetime.min(retention.saturating_sub(max_delay)));
        let max_timeout = compute_max_timeout(lifetime, retention, start.elapsed());
        Ok(timeout.min(max_timeout.ok_or_else(|| create_delay_error(max_delay))?))
    } else {
        Err(create_delay_error(max_delay))
    }
}

/// Returns the time for which a key that had `lifetime` at most `elapsed` ago cannot expire, unless that
/// is too short for a timeout.
fn compute_max_timeout(
    lifetime: Option<Duration>,
    retention: Duration,
    elapsed: Duration,
) -> Option<Duration> {
    let Some(lifetime) = lifetime else { return Some(retention) };
    lifetime.checked_sub(elapsed).filter(|&remaining| remaining >= retention / 4)
}

/// Returns the remaining lifetime of `key`, which is zero if it has expired within [`KEY_GRACE_PERIOD`], or
/// `None` if it is unused.
async fn fetch_key_lifetime(
    gateway: &Gateway,
    key: &IdempotencyKey,
    timeout: Option<Duration>,
) -> Result<Option<Duration>, Error> {
    let (row_key, mut get) = (key.get_row_key(), Transaction::new());
    let partition = PartitionId::from_key(row_key.key, gateway.client.get_partition_count().await?);
    get.get(row_key);
    let body = RequestBody::Transaction(TransactionRequest::InspectKey(get.as_bytes()));
    let response = gateway.client.call_with(Target::Primary(partition), &body, timeout).await?;
    if let ResponseBody::Transaction(TransactionResponse::Committed { results }) = response.decode()
        && let Ok(report) = decode::<KeyReport>(results)
    {
        let ttl_ms = report.has_expired_commit.then_some(0).or(report.row.map(|row| row.ttl_ms));
        return Ok(ttl_ms.map(Duration::from_millis));
    }
    Err(Error::new(
        ErrorCode::Unavailable,
        format!("partition {partition} did not report on the key"),
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delayed_write_ends_before_its_key_expires() {
        let (retention, elapsed) = (Duration::from_secs(1), Duration::from_millis(10));
        for (lifetime_ms, expected_ms) in
            [(None, Some(1000)), (Some(990), Some(980)), (Some(200), None), (Some(0), None)]
        {
            let timeout =
                compute_max_timeout(lifetime_ms.map(Duration::from_millis), retention, elapsed);
            assert_eq!(timeout, expected_ms.map(Duration::from_millis));
        }
    }
}
