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
    // A resend is sent in the first half of the retention.
    let ends_in_time = max_delay.saturating_add(timeout) <= retention / 2;
    if is_invalid || retention < Duration::from_secs(1) || ends_in_time {
        return Ok(timeout);
    }
    if max_delay.saturating_sub(retention) > KEY_GRACE_PERIOD {
        return Err(create_delay_error(max_delay));
    }
    let lifetime = Box::pin(fetch_key_lifetime(gateway, key, Some(timeout))).await?;
    let elapsed = start.elapsed();
    let max_timeout = compute_max_timeout(lifetime, retention, max_delay, elapsed);
    Ok(max_timeout
        .ok_or_else(|| create_delay_error(max_delay + elapsed))?
        .min(timeout.saturating_sub(elapsed)))
}

/// Returns how long a request may run whose key had `lifetime` at most `elapsed` ago, or `None` if that
/// is too short for a timeout. The request was sent up to `max_delay` before that.
fn compute_max_timeout(
    lifetime: Option<Duration>,
    retention: Duration,
    max_delay: Duration,
    elapsed: Duration,
) -> Option<Duration> {
    let delay = max_delay + elapsed;
    match lifetime {
        Some(lifetime) if lifetime + delay > retention / 2 => {
            let remaining = lifetime.checked_sub(elapsed)?.min(retention.checked_sub(delay)?);
            (remaining >= retention / 4).then_some(remaining)
        }
        // The key is unused, or the request was sent too late to be a resend.
        _ => (delay.saturating_sub(retention) <= KEY_GRACE_PERIOD).then_some(retention),
    }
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
        let tick_ms = crate::stall_detector::TICK_INTERVAL.as_millis() as u64;
        for (lifetime_ms, max_delay_ms, elapsed_ms, expected_ms) in [
            (None, 5000, 10, Some(1000)),
            (None, 0, 62_000, None),
            // The resolution of the stall detector refuses no immediate resend.
            (Some(990), tick_ms + 40, 10, Some(950 - tick_ms)),
            (Some(550), 0, 10, Some(540)),
            (Some(0), 0, 700, None),
            (Some(0), 700, 0, None),
            (Some(0), 0, 10, Some(1000)),
            (Some(100), 0, 10, Some(1000)),
        ] {
            let [retention, max_delay, elapsed] =
                [1000, max_delay_ms, elapsed_ms].map(Duration::from_millis);
            let lifetime = lifetime_ms.map(Duration::from_millis);
            let timeout = compute_max_timeout(lifetime, retention, max_delay, elapsed);
            assert_eq!(
                timeout,
                expected_ms.map(Duration::from_millis),
                "{lifetime:?} {max_delay:?} {elapsed:?}"
            );
        }
    }
}
