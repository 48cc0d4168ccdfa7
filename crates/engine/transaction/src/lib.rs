//! Transactions over replicated partitions: execution, concurrency control and two-phase commit.
//!
//! Each worker has one [`Engine`] for all of its primaries. A primary is the *home*, or coordinator, of
//! the transactions that clients send to it, and a *participant* in those of other homes. Both roles
//! run operations in the same way ([`stampede_partition::execution`]) and test them against the same locks (`evaluation`,
//! `concurrency`).
//!
//! Everything that must survive a primary is in the partition's replicated state. The engine holds only
//! what it can rebuild from there, and work that may be aborted. Nothing here does I/O.

mod admission;
mod bulk_requests;
mod caller;
mod changes;
mod concurrency;
mod context;
mod coordinator;
mod coverage_marks;
mod engine;
mod evaluation;
mod expiry;
mod feeds;
mod fetching;
mod hot_rows;
mod interactive;
mod job;
mod keys;
mod log_readers;
mod messenger;
mod opening;
mod outcomes;
mod participant;
mod pool;
mod prefetch;
mod read_budget;
mod retry;
mod service;
mod slots;
mod standby;
mod statistics;
mod work_budget;

use std::time::Duration;

pub use bulk_requests::{encode_closed_image, is_awaiting_restore, is_open_to_restore};
pub use caller::Caller;
pub use coordinator::must_await_timestamp;
pub use engine::{Engine, ServingPartition};
pub use fetching::{Handling, check_sequencer, create_sequencer_error};
pub use job::Job;
pub use messenger::Messenger;
pub use participant::FollowerCopy;
pub use prefetch::{PrefetchTarget, Prefetcher, WINDOW_LENGTH};
pub use service::{Departure, PartitionService};
use stampede_protocol::time::Timestamp;
pub use standby::{RoleChange, check_image_source, read_role};
pub use statistics::{Counters, Statistics};

/// While anything is in progress, one timer with this period serves every timeout.
const TICK_PERIOD: Duration = Duration::from_millis(20);
/// No timeout is shorter, so a tick skips younger work.
const MIN_CHECKED_AGE: Duration = Duration::from_millis(10);

/// Returns the first multiple of `period` that is at least half a period after `now`.
#[inline]
fn compute_next_tick(now: Timestamp, period: Duration) -> Timestamp {
    (now + period / 2).round_up(period)
}
