//! Watches a running server, and stops it in order.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use stampede_wal::WalError;
use stampede_worker::Durability;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use crate::allocator::purge_free_memory;
use crate::compaction::compact_stores;
use crate::credential_reload::reload_credentials;
use crate::disk::{HEALTH_CHECK_INTERVAL, monitor_disk_space};
use crate::error::ServerError;
use crate::growth::{follow_memory_limit, monitor_memory};
use crate::health::{forward_status_requests, report_lost_quorums};
use crate::http::HttpService;
use crate::net::join::join_cluster;
use crate::net::reachability::monitor_reachability;
use crate::signals::{ServerSignals, ShutdownSignals};
use crate::state::ServerState;
use crate::worker::Message;

const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// A server that stops because of an error waits no longer than this for others to take over.
const FAILURE_DRAIN_TIMEOUT: Duration = Duration::from_secs(1);
const TASK_RESTART_DELAY: Duration = Duration::from_secs(1);

/// The running parts of a server.
pub(crate) struct Supervisor {
    pub state: Arc<ServerState>,
    /// Receives the errors of [`ServerState::report_failure`].
    pub failures: mpsc::Receiver<ServerError>,
    pub http: HttpService,
    pub acceptor: JoinHandle<()>,
    pub worker_exits: Vec<oneshot::Receiver<()>>,
    pub disk_exit: oneshot::Receiver<Result<(), WalError>>,
}

impl Supervisor {
    /// Waits for a signal or a failure, and then stops the server.
    pub async fn run(self, signals: ServerSignals) -> Result<(), ServerError> {
        let Self { state, mut failures, mut http, acceptor, worker_exits, disk_exit } = self;
        let ServerSignals { shutdown: mut signals, reload } = signals;
        tokio::spawn(reload_credentials(state.credentials.clone(), reload));
        spawn_permanent_task(&state, purge_free_memory);
        spawn_permanent_task(&state, monitor_memory);
        if state.options.is_memory_limit_detected {
            spawn_permanent_task(&state, follow_memory_limit);
        }
        spawn_permanent_task(&state, compact_stores);
        spawn_permanent_task(&state, monitor_reachability);
        spawn_permanent_task(&state, forward_status_requests);
        spawn_permanent_task(&state, report_lost_quorums);
        spawn_permanent_task(&state, monitor_disk_space);
        let result = tokio::select! {
            () = signals.wait_for_signal() => Ok(()),
            Err(error) = join_cluster(Arc::clone(&state)) => Err(error),
            error = wait_for_disk_failure(&state) => Err(error),
            error = http.wait_for_failure() => Err(ServerError::Http(error)),
            Some(error) = failures.recv() => Err(error),
        };
        let mut drain_timeout = state.options.shutdown_timeout;
        if let Err(error) = &result {
            tracing::error!(%error, "stopping after a failure");
            drain_timeout = drain_timeout.min(FAILURE_DRAIN_TIMEOUT);
        }

        // A load balancer sends requests from its first successful probe until it sees a failed one.
        let needs_delay =
            result.is_ok() && http.monitor.has_reported_serving.load(Ordering::Relaxed);
        let http_close_delay =
            if needs_delay { state.options.shutdown_delay } else { Duration::ZERO };

        tracing::info!(?http_close_delay, "handing the primaries over");
        state.is_stopping.store(true, Ordering::Relaxed);
        let (receipt, mut shutdown_receipts) = mpsc::channel(1);
        state.broadcast_message(move || Message::BeginShutdown(receipt.clone()));
        let drain = async {
            sleep(http_close_delay).await;
            http.stop().await;
            while !state.workers.iter().all(|worker| worker.lock_status().is_drained) {
                state.request_status(DRAIN_POLL_INTERVAL);
                sleep(DRAIN_POLL_INTERVAL).await;
            }
        };
        tokio::select! {
            () = drain => {}
            () = signals.wait_for_interrupt() => tracing::warn!("handover ended by another signal"),
            () = sleep(http_close_delay + drain_timeout) => {
                tracing::warn!(?drain_timeout, "some partitions lack two other current members, or HTTP requests still run");
            }
        }

        acceptor.abort();
        let close_log = async {
            // A partition on its way to a worker that has exited would void the final checkpoint.
            shutdown_receipts.recv().await;
            state.broadcast_message(|| Message::Exit);
            for exit in worker_exits {
                exit.await.ok();
            }
            state.disk.close();
            disk_exit.await.expect("a panic aborts the process")
        };
        let close_result = tokio::select! {
            // A server that never joined a cluster has no checkpoint to save.
            closed = close_log => closed.or_else(|error| match error {
                WalError::IncompleteCheckpoint { .. } if state.get_cluster().is_none() => Ok(()),
                error => Err(error.into()),
            }),
            error = wait_for_close_failure(&state, &mut signals) => Err(error),
        };
        tracing::info!("server stopped");
        result.and(close_result)
    }
}

/// Runs a task that is not meant to return. If it does, that is logged and it starts again.
fn spawn_permanent_task<F: Future<Output = ()> + Send>(
    state: &Arc<ServerState>,
    run_task: impl Fn(Arc<ServerState>) -> F + Send + 'static,
) {
    let state = Arc::clone(state);
    let task = std::any::type_name_of_val(&run_task);
    tokio::spawn(async move {
        loop {
            run_task(Arc::clone(&state)).await;
            tracing::error!(task, "a background task ended; restarting it");
            sleep(TASK_RESTART_DELAY).await;
        }
    });
}

/// Like [`wait_for_disk_failure`], for a server that closes its log. A final checkpoint may be the only
/// copy of the rows, so it is given up only on a signal that arrives after the disk timeout.
async fn wait_for_close_failure(state: &ServerState, signals: &mut ShutdownSignals) -> ServerError {
    if !needs_final_checkpoint(state) {
        return wait_for_disk_failure(state).await;
    }
    let mut had_failed = false;
    loop {
        let signal = timeout(HEALTH_CHECK_INTERVAL, signals.wait_for_interrupt()).await;
        let result = state.disk.check_progress(state.options.disk_timeout);
        let is_repeated = std::mem::replace(&mut had_failed, result.is_err());
        match result {
            Err(reason) if !is_repeated => tracing::error!(
                reason,
                "the final checkpoint is not saved; keeping the rows and retrying. Free disk space, \
                 or send SIGTERM again to discard this server's rows"
            ),
            Err(reason) if signal.is_ok() => return ServerError::Disk(reason),
            _ => {}
        }
    }
}

/// Returns whether the rows reach the disk only when the server stops.
fn needs_final_checkpoint(state: &ServerState) -> bool {
    state.options.settings.durability == Durability::Memory && state.get_cluster().is_some()
}

/// Never abandons a disk that the final checkpoint needs. No commit waits for such a disk.
async fn wait_for_disk_failure(state: &ServerState) -> ServerError {
    let mut had_failed = false;
    loop {
        if needs_final_checkpoint(state) {
            let result = state.disk.check_progress(state.options.disk_timeout);
            if !std::mem::replace(&mut had_failed, result.is_err())
                && let Err(reason) = result
            {
                tracing::error!(
                    reason,
                    "the disk is unusable, so a stop cannot save the rows; retrying"
                );
            }
        } else if let Err(reason) = state.disk.check_health(state.options.disk_timeout) {
            return ServerError::Disk(reason);
        }
        state.wait_for_tick(HEALTH_CHECK_INTERVAL).await;
    }
}
