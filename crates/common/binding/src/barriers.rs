//! Orders writes behind the earlier ones whose cancellation the package cannot detect in time.
//!
//! Such a write may already be cancelled for the application, so it must not overwrite a later one. Ordering all writes
//! in this way would limit each row to one write per round trip.

use std::sync::Mutex;
use std::time::Duration;

use rustc_hash::FxHashMap;
use stampede_client::Cancellation;
use stampede_client::machine::{RowWrite, RunningWrites};
use tokio::sync::watch;

use crate::{RequestId, lock_mutex};

/// The running writes that were started with `is_barrier`.
#[derive(Default)]
pub(crate) struct Barriers(Mutex<BarrierTable>);

#[derive(Default)]
struct BarrierTable {
    writes: RunningWrites,
    /// Each channel closes when its write has ended.
    channels: FxHashMap<RequestId, watch::Sender<()>>,
}

/// Removes a barrier when it is dropped.
pub(crate) struct BarrierGuard<'a>(&'a Barriers, RequestId);

impl Barriers {
    pub fn add_barrier(&self, id: RequestId, rows: &[RowWrite]) -> BarrierGuard<'_> {
        let mut table = lock_mutex(&self.0);
        table.writes.add_request(id, rows);
        table.channels.insert(id, watch::Sender::default());
        BarrierGuard(self, id)
    }

    /// Returns once no barrier below `first_id` conflicts with `rows`, or else once the call is cancelled, which it is
    /// after `timeout`. The commit of an attempt passes the id of that attempt, because later writes may wait for its
    /// reservations.
    pub async fn wait_for_earlier(
        &self,
        first_id: RequestId,
        rows: &[RowWrite],
        timeout: Duration,
        cancellation: &Cancellation,
    ) {
        let find_channel = || {
            let table = lock_mutex(&self.0);
            Some(table.channels[&table.writes.find_last_conflict(rows, first_id)?].subscribe())
        };
        let wait = cancellation.run_until_cancelled(async {
            while let Some(mut channel) = find_channel() {
                _ = channel.changed().await;
            }
            Ok(())
        });
        if tokio::time::timeout(timeout, wait).await.is_err() {
            cancellation.cancel_call();
        }
    }
}

impl Drop for BarrierGuard<'_> {
    fn drop(&mut self) {
        let mut table = lock_mutex(&self.0.0);
        table.writes.remove_request(self.1);
        table.channels.remove(&self.1);
    }
}
