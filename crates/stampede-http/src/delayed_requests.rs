//! Bounds the delay of a request, so that the client refuses one that may have outlived its idempotency key.
//!
//! An HTTP request has no time of sending, but is no older than the last response after which its connection was idle.
//! A refusal is `outcome_unknown`, because another copy may have committed. A caller that still waits resends.

use std::time::{Duration, Instant};

use crate::Gateway;
use crate::budget::Account;

/// Returns the longest time for which the current request of `account` can have been under way.
pub(crate) fn compute_max_delay(gateway: &Gateway, account: &Account) -> Duration {
    let now = Instant::now();
    account.connection.get_time_since_response(now) + gateway.stall_detector.get_recent_stall(now)
}
