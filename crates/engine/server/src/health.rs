//! Tells probes, Prometheus and the log how the server is doing.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use stampede_http::{Monitor, MonitorFuture};
use stampede_worker::NotReady;
use tokio::time::sleep;

use crate::load_progress::LoadCounter;
use crate::metrics::render_metrics;
use crate::state::{ServerState, WorkerHandle, WorkerStatus};

/// Bounds the work that frequent probes can cause in the workers.
const MAX_STATUS_AGE: Duration = Duration::from_millis(100);
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
const STATUS_POLL_INTERVAL: Duration = Duration::from_millis(1);
const QUORUM_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// Copies that have had no primary for this long have lost their quorum.
const QUORUM_LOSS_TIMEOUT: Duration = Duration::from_secs(5);
const QUORUM_ERROR_INTERVAL: Duration = Duration::from_secs(60);

/// Answers the HTTP API, which starts before the log is loaded.
#[derive(Default)]
pub(crate) struct ServerMonitor {
    /// Set once the workers run.
    pub state: OnceLock<Arc<ServerState>>,
    pub is_log_loaded: AtomicBool,
    pub load_counter: LoadCounter,
    /// Whether `/servingz` has ever answered 200.
    pub has_reported_serving: AtomicBool,
}

impl ServerMonitor {
    /// Returns the state once the status of every worker is recent.
    async fn refresh_state(&self) -> Result<&ServerState, NotReady> {
        let is_log_loaded = self.is_log_loaded.load(Ordering::Relaxed);
        let reason = if is_log_loaded { NotReady::Starting } else { NotReady::Loading };
        let state = self.state.get().ok_or(reason)?;
        let start = state.read_clock();
        let is_stale = |worker: &WorkerHandle| worker.lock_status().is_stale(start, MAX_STATUS_AGE);
        // The request passes through the control thread, so a stall of that one fails the probe too.
        state.status_request.notify_one();
        while state.workers.iter().any(is_stale) {
            if state.read_clock() - start >= STATUS_TIMEOUT {
                return Err(NotReady::Stalled);
            }
            sleep(STATUS_POLL_INTERVAL).await;
        }
        Ok(state)
    }

    async fn run_check(
        &self,
        check: fn(&ServerState) -> Result<(), NotReady>,
    ) -> Result<(), String> {
        let state = self.refresh_state().await.map_err(|reason| match reason {
            NotReady::Loading => format!("{reason}: {}", self.load_counter.get_progress()),
            _ => reason.to_string(),
        })?;
        if let Some(credentials) = &state.credentials {
            credentials.check_expiry().map_err(|error| error.to_string())?;
        }
        check(state).map_err(|reason| reason.to_string())
    }
}

impl Monitor for ServerMonitor {
    fn render_metrics(&self) -> MonitorFuture<'_, String> {
        Box::pin(async {
            // The last status of a stalled worker is still worth reporting.
            let is_ready = self.run_check(check_readiness).await.is_ok();
            render_metrics(self.state.get().cloned(), is_ready, self.load_counter.get_progress())
        })
    }

    fn check_serving(&self) -> MonitorFuture<'_, Result<(), String>> {
        Box::pin(async {
            self.run_check(|state| check_workers(state, |status| status.serving)).await?;
            self.has_reported_serving.store(true, Ordering::Relaxed);
            Ok(())
        })
    }

    fn is_stopping(&self) -> bool {
        self.state.get().is_some_and(|state| state.is_stopping.load(Ordering::Relaxed))
    }

    fn check_readiness(&self) -> MonitorFuture<'_, Result<(), String>> {
        Box::pin(self.run_check(check_readiness))
    }

    fn check_startup(&self) -> MonitorFuture<'_, Result<(), String>> {
        Box::pin(self.run_check(check_startup))
    }
}

/// With `recover`, an operator has decided to continue without the missing servers.
fn check_startup(state: &ServerState) -> Result<(), NotReady> {
    let is_recovered = state.workers.iter().any(|worker| {
        let events = &worker.lock_status().core.events;
        events.contains_key("forced vote granted") || events.contains_key("forced election won")
    });
    if !is_recovered {
        return check_readiness(state);
    }
    check_server(state, |status| match status.readiness {
        Some(Err(NotReady::MissingServer(_))) => Some(Ok(())),
        readiness => readiness,
    })
}

fn check_readiness(state: &ServerState) -> Result<(), NotReady> {
    check_server(state, |status| status.readiness)
}

fn check_server(
    state: &ServerState,
    get_result: fn(&WorkerStatus) -> Option<Result<(), NotReady>>,
) -> Result<(), NotReady> {
    if state.disk.lock_status().is_failing() {
        return Err(NotReady::DiskFailing);
    }
    check_workers(state, get_result)?;
    if state.lock_resources().is_address_confirmed { Ok(()) } else { Err(NotReady::Unreachable) }
}

fn check_workers(
    state: &ServerState,
    get_result: fn(&WorkerStatus) -> Option<Result<(), NotReady>>,
) -> Result<(), NotReady> {
    if state.is_stopping.load(Ordering::Relaxed) {
        return Err(NotReady::Stopping);
    }
    let mut results = state.workers.iter().map(|worker| get_result(&worker.lock_status()));
    results.try_for_each(|result| result.unwrap_or(Err(NotReady::Starting)))
}

/// Passes the probes' requests for a new status on to the workers.
pub(crate) async fn forward_status_requests(state: Arc<ServerState>) {
    loop {
        state.status_request.notified().await;
        state.request_status(MAX_STATUS_AGE);
    }
}

/// Counts the copies without a primary. A member of a cluster that has neither a copy nor a route, as
/// after the loss of all copies, counts every partition.
fn count_primaryless_partitions(state: &ServerState) -> u64 {
    let iterate_statuses = || state.workers.iter().map(WorkerHandle::lock_status);
    let is_empty = iterate_statuses().all(|status| {
        status.published_at.is_some()
            && status.core.replica_count == 0
            && !status.core.has_routed_primary
    });
    match state.get_cluster() {
        Some(cluster) if is_empty => cluster.partition_count.into(),
        _ => iterate_statuses().map(|status| status.core.primaryless_count).sum(),
    }
}

/// Logs an error while this server knows partitions without a primary.
pub(crate) async fn report_lost_quorums(state: Arc<ServerState>) {
    let mut next_error_at = Instant::now() + QUORUM_LOSS_TIMEOUT;
    let mut is_reported = false;
    loop {
        state.request_status(MAX_STATUS_AGE);
        sleep(QUORUM_CHECK_INTERVAL).await;
        let partition_count = count_primaryless_partitions(&state);
        if partition_count == 0 {
            next_error_at = Instant::now() + QUORUM_LOSS_TIMEOUT;
            if std::mem::take(&mut is_reported) {
                tracing::info!("every partition of this server has a primary again");
            }
        } else if next_error_at <= Instant::now() {
            next_error_at = Instant::now() + QUORUM_ERROR_INTERVAL;
            is_reported = true;
            tracing::error!(
                partition_count,
                "partitions have no quorum that this server reaches, so it refuses their work. If \
                 `stampede status` shows them as available, check this server's network and disk. \
                 Otherwise start the servers that are down, and only if the partitions then stay \
                 unavailable or a disk is lost, see `stampede recover`"
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn probes_and_metrics_answer_while_the_log_loads() {
        let monitor = ServerMonitor::default();
        monitor.load_counter.start_load(8_000_000);
        monitor.load_counter.add_bytes(2_000_000);
        let expected = Err("the server is loading its log: 25% of 8 MB".to_owned());
        assert_eq!(monitor.check_serving().await, expected);
        assert_eq!(monitor.check_readiness().await, expected);
        assert!(monitor.render_metrics().await.contains("stampede_ready 0\n"));
    }
}
