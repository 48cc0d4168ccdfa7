//! The requests of an operator.

use std::time::Duration;

use stampede_protocol::admin::status::MoveReason;
use stampede_protocol::admin::{PlannerRequest, PlannerResponse};
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::limits::REPLICA_COUNT;
use stampede_protocol::time::Timestamp;
use stampede_transport::ClientHandle;

use crate::cluster::{Cluster, Partition, Server};
use crate::members::Members;
use crate::moves::{EndedMove, MoveDriver, describe_missing_link};
use crate::record::ServerMode;
use crate::snapshot::take_snapshot;
use crate::upgrade;

/// A new planner postpones requests for at most this long, until every primary has reported.
const WARM_UP_DURATION: Duration = Duration::from_millis(1200);
/// The largest number of requests that wait for an answer.
const MAX_WAITER_COUNT: usize = 4096;

/// The cause of a move's failure after a [`PlannerRequest::CancelMigration`].
const OPERATOR_CANCELLATION: &str = "an operator cancelled the move";

/// A request that has not been answered.
pub(crate) struct Waiter {
    pub client: ClientHandle,
    pub request_id: u64,
    pub request: PlannerRequest,
    pub arrival_time: Timestamp,
}

/// Returns whether `request` waits for a later report of every server.
pub(crate) fn needs_new_reports(request: &PlannerRequest) -> bool {
    matches!(
        request,
        PlannerRequest::GetUpgradeStatus
            | PlannerRequest::FinalizeUpgrade
            | PlannerRequest::RecoverSequencer
    )
}

/// The answer to a request, or `None` if it waits for reports or for the end of a move.
type Progress = Result<Option<PlannerResponse>, Error>;

const DONE: Progress = Ok(Some(PlannerResponse::Done));

fn reject<T>(message: String) -> Result<T, Error> {
    Err(Error::new(ErrorCode::InvalidRequest, message))
}

/// The requests that wait, and the responses that have not been sent.
pub(crate) struct OperatorRequests {
    /// The server that the planner runs on.
    server: ServerId,
    /// Whether the planner knows enough to answer.
    pub is_warm: bool,
    pub waiters: Vec<Waiter>,
    pub responses: Vec<(ClientHandle, u64, PlannerResponse)>,
}

impl OperatorRequests {
    pub fn new(server: ServerId) -> Self {
        Self { server, is_warm: false, waiters: Vec::new(), responses: Vec::new() }
    }

    /// Answers `waiter`, or keeps it until the planner is warm or the move has ended.
    pub fn process_request(
        &mut self,
        cluster: &mut Cluster,
        moves: &mut MoveDriver,
        waiter: Waiter,
    ) {
        let progress = if self.waiters.len() >= MAX_WAITER_COUNT {
            let message =
                format!("{MAX_WAITER_COUNT} requests are already waiting for the planner");
            Err(Error::new(ErrorCode::Overloaded, message))
        } else if self.is_warm {
            self.execute_request(cluster, moves, &waiter)
        } else {
            Ok(None)
        };
        self.record_progress(waiter, progress);
    }

    fn record_progress(&mut self, waiter: Waiter, progress: Progress) {
        match progress.unwrap_or_else(|error| Some(PlannerResponse::Failed(error))) {
            Some(response) => self.responses.push((waiter.client, waiter.request_id, response)),
            None => self.waiters.push(waiter),
        }
    }

    /// Ends the warm-up once it is complete or has timed out.
    pub fn check_warm_up(&mut self, cluster: &mut Cluster, moves: &mut MoveDriver) {
        let has_report = |partition: &Partition| partition.report.is_some();
        if !self.is_warm
            && (cluster.now - cluster.started_at >= WARM_UP_DURATION
                || cluster.partitions.iter().all(has_report))
        {
            self.is_warm = true;
            for waiter in std::mem::take(&mut self.waiters) {
                self.process_request(cluster, moves, waiter);
            }
        }
    }

    /// Answers the requests whose reports have arrived.
    pub fn retry_upgrade_requests(&mut self, cluster: &mut Cluster, moves: &mut MoveDriver) {
        let waiters = self.waiters.extract_if(.., |waiter| needs_new_reports(&waiter.request));
        for waiter in Vec::from_iter(waiters) {
            self.process_request(cluster, moves, waiter);
        }
    }

    /// Answers the requests that waited for a move, and starts those that it blocked.
    pub fn answer_waiters(
        &mut self,
        cluster: &mut Cluster,
        moves: &mut MoveDriver,
        EndedMove { partition: id, ended, result }: EndedMove,
    ) {
        let is_affected = |waiter: &mut Waiter| match waiter.request {
            PlannerRequest::Migrate { partition, .. }
            | PlannerRequest::MigrateAndPin { partition, .. }
            | PlannerRequest::CancelMigration(partition) => partition == id,
            _ => false,
        };
        for waiter in Vec::from_iter(self.waiters.extract_if(.., is_affected)) {
            let target = match waiter.request {
                PlannerRequest::Migrate { target, .. }
                | PlannerRequest::MigrateAndPin { target, .. } => Some(target),
                _ => None,
            };
            match (target, &result) {
                (Some(target), _)
                    if target != ended.target || ended.reason != MoveReason::Operator =>
                {
                    self.process_request(cluster, moves, waiter);
                }
                (Some(target), Err(cause)) => {
                    let message =
                        format!("partition {id} did not move to server {target}: {cause}");
                    let is_cancelled = cause == OPERATOR_CANCELLATION;
                    let code =
                        if is_cancelled { ErrorCode::Cancelled } else { ErrorCode::Unavailable };
                    self.record_progress(waiter, Err(Error::new(code, message)));
                }
                _ => self.record_progress(waiter, DONE),
            }
        }
    }

    fn execute_request(
        &self,
        cluster: &mut Cluster,
        moves: &mut MoveDriver,
        waiter: &Waiter,
    ) -> Progress {
        match waiter.request {
            PlannerRequest::RecoverSequencer => {
                Ok((!cluster.sequencer.planner.is_recovering()).then_some(PlannerResponse::Done))
            }
            PlannerRequest::GetUpgradeStatus => {
                Ok(upgrade::poll_status(cluster, waiter.arrival_time).map(PlannerResponse::Upgrade))
            }
            PlannerRequest::FinalizeUpgrade => {
                Ok(upgrade::poll_finalization(cluster, waiter.arrival_time)?
                    .map(PlannerResponse::Upgrade))
            }
            PlannerRequest::ReportLoadProgress(id, progress) => {
                let Some(server) = cluster.servers.get_mut(&id) else {
                    return reject(format!("server {id} is not in the cluster"));
                };
                server.record_load_progress(progress, cluster.now);
                DONE
            }
            PlannerRequest::GetSnapshot => Ok(Some(PlannerResponse::Snapshot(Box::new(
                take_snapshot(cluster, moves, self.server),
            )))),
            PlannerRequest::Migrate { partition, target } => {
                migrate_partition(cluster, moves, partition, target)
            }
            PlannerRequest::MigrateAndPin { partition, target } => {
                let response = migrate_partition(cluster, moves, partition, target)?;
                cluster.update_partition(partition, |Partition { placement, .. }| {
                    match &mut placement.active_move {
                        // After a move for any other reason, the request is executed again.
                        Some(active) => active.is_pinning = active.reason == MoveReason::Operator,
                        None => placement.is_pinned = true,
                    }
                });
                Ok(response)
            }
            PlannerRequest::CancelMigration(id) => {
                find_partition(cluster, id)?;
                moves.cancel_move(cluster, id, OPERATOR_CANCELLATION.to_owned());
                if moves.is_moving(id) { Ok(None) } else { DONE }
            }
            PlannerRequest::SetPinned(id, is_pinned) => {
                find_partition(cluster, id)?;
                cluster.update_partition(id, |Partition { placement, route, .. }| {
                    if is_pinned && !placement.is_pinned {
                        placement.preferred_primary = route.primary.or(placement.preferred_primary);
                    }
                    placement.is_pinned = is_pinned;
                    placement.is_manual &= is_pinned;
                    placement
                        .active_move
                        .iter_mut()
                        .for_each(|active| active.is_pinning &= is_pinned);
                });
                DONE
            }
            PlannerRequest::SetDraining(id, is_draining) => set_draining(cluster, id, is_draining),
            PlannerRequest::RemoveServer(id) => remove_server(cluster, id),
            PlannerRequest::SetBalancingPaused(is_paused) => {
                cluster.update_record(|record| record.is_balancing_paused = is_paused);
                DONE
            }
            PlannerRequest::AdvanceClientGeneration(generation) => {
                cluster.advance_client_generation(generation);
                DONE
            }
        }
    }
}

fn find_partition(cluster: &Cluster, id: PartitionId) -> Result<&Partition, Error> {
    let partition_count = cluster.partitions.len() - 1;
    match cluster.partitions.get(id.to_index()) {
        Some(partition) => Ok(partition),
        None => {
            reject(format!("partition {id} is not below the partition count {partition_count}"))
        }
    }
}

fn find_server(cluster: &Cluster, id: ServerId) -> Result<&Server, Error> {
    match cluster.servers.get(&id).filter(|server| server.mode != ServerMode::Absent) {
        Some(server) => Ok(server),
        None => reject(format!("the cluster has no server with id {id}")),
    }
}

fn migrate_partition(
    cluster: &mut Cluster,
    moves: &mut MoveDriver,
    id: PartitionId,
    target: ServerId,
) -> Progress {
    let (partition, server) = (find_partition(cluster, id)?, find_server(cluster, target)?);
    match &partition.placement.active_move {
        Some(other) if other.reason == MoveReason::Operator && other.target != target => {
            let other = other.target;
            return reject(format!(
                "partition {id} is moving to server {other}; cancel that first"
            ));
        }
        Some(other) if matches!(other.reason, MoveReason::Operator | MoveReason::Repair) => {
            return Ok(None);
        }
        Some(_) => {
            moves.cancel_move(cluster, id, "an operator's move takes precedence".to_owned());
            let has_ended = !moves.is_moving(id);
            return if has_ended {
                migrate_partition(cluster, moves, id, target)
            } else {
                Ok(None)
            };
        }
        None => {}
    }
    let is_member = partition.route.replicas.contains(&target);
    let exceeded_capacity =
        server.capacity.filter(|_| !is_member && !server.has_capacity_for(partition));
    let members = Members::new(cluster, id);
    let step = members.plan_primary_move(server, MoveReason::Operator);
    let cause = match () {
        _ if server.mode == ServerMode::Draining => {
            return reject(format!("target server {target} is draining"));
        }
        _ if server.is_down(cluster.now) => format!("target server {target} is down"),
        _ if !is_member && server.is_out_of_memory() => {
            format!("target server {target} is at its memory or disk limit")
        }
        _ if let Some((max_bytes, limit)) = exceeded_capacity => format!(
            "target server {target} has no room for the copy: its {limit} allows {max_bytes} \
                 bytes of data"
        ),
        _ if partition.get_report(cluster.now).is_none() => {
            format!("partition {id} has no primary")
        }
        _ if step.removed.is_some_and(|removed| !members.can_connect_target(removed, server))
            && !server.is_awaiting_address_check(cluster.now, cluster.repair_delay) =>
        {
            describe_missing_link(id, target)
        }
        _ => {
            moves.start_move(cluster, id, step);
            return if moves.is_moving(id) { Ok(None) } else { DONE };
        }
    };
    Err(Error::new(ErrorCode::Unavailable, cause))
}

fn set_draining(cluster: &mut Cluster, id: ServerId, is_draining: bool) -> Progress {
    let info = find_server(cluster, id)?.info.clone();
    let is_other = |server: &&Server| {
        server.mode == ServerMode::Active && server.info.id != id && !server.is_down(cluster.now)
    };
    let other_count = cluster.servers.values().filter(is_other).count();
    if is_draining && other_count < REPLICA_COUNT {
        return reject(format!(
            "draining server {id} would leave {other_count} running servers, \
                 but each partition needs {REPLICA_COUNT}"
        ));
    }
    let mode = if is_draining { ServerMode::Draining } else { ServerMode::Active };
    cluster.set_server(info, mode);
    DONE
}

fn remove_server(cluster: &mut Cluster, id: ServerId) -> Progress {
    if cluster.servers.get(&id).is_some_and(|server| server.mode == ServerMode::Absent) {
        return DONE;
    }
    let server = find_server(cluster, id)?;
    let copy_count = cluster.count_copies(id);
    if copy_count > 0 {
        return reject(format!("server {id} still holds {copy_count} copies; drain it first"));
    }
    if !server.is_down(cluster.now) {
        return reject(format!("server {id} is still running; stop it first"));
    }
    cluster.set_server(server.info.clone(), ServerMode::Absent);
    DONE
}
