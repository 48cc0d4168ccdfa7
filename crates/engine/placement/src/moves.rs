//! Drives each move to its end.
//!
//! The next step depends only on the logged move and the primary's latest report, so a move
//! continues after a failover of the planner or of the partition.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use stampede_protocol::admin::status::{MigrationStatus, MovePhase, MoveReason};
use stampede_protocol::cluster_version::ClusterVersion;
use stampede_protocol::control::{AgentMessage, Command, CommandAction, PartitionReport};
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::time::Timestamp;

use crate::cluster::{Cluster, REPORT_TIMEOUT};
use crate::members::Members;
use crate::record::{Move, ServerMode};

/// The time after which a command without a visible effect is sent again.
const RESEND_INTERVAL: Duration = Duration::from_millis(500);
/// A move fails if its target has not taken the primary role after this many commands.
const MAX_HANDOVER_COUNT: u32 = 20;
/// A partition that has moved for load or for an operator stays for at least this long.
const MOVE_COOLDOWN: Duration = Duration::from_secs(10);
/// The target of a failed move receives no automatic move for this long.
const FAILURE_BACKOFF: Duration = Duration::from_secs(2);
/// The bytes per second that a copy is expected to reach until one has been timed.
const INITIAL_COPY_RATE: f64 = 500e6;
/// Round trips determine the duration of a smaller copy.
const MIN_TIMED_COPY_BYTES: u64 = 16 << 20;

/// What a move needs next.
#[derive(Debug, PartialEq)]
enum Step {
    Wait,
    Send(CommandAction),
    Finish(Result<(), String>),
}

fn choose_step(active_move: &Move, report: &PartitionReport, version: ClusterVersion) -> Step {
    let Move { id, target, removed, .. } = *active_move;
    let replicas = &report.route.replicas;
    let failure = report.failure.as_ref().filter(|(failed_id, _)| *failed_id == id);
    if !report.is_settled {
        // A joint configuration or a handover ends by itself, under any primary.
        return Step::Wait;
    }
    let is_member = replicas.contains(&target);
    if is_member && (!active_move.is_moving_primary() || report.route.primary == Some(target)) {
        return Step::Finish(Ok(()));
    }
    let is_for_load = active_move.reason == MoveReason::Load && version >= ClusterVersion::THIRD;
    match (&active_move.cancellation, failure, removed) {
        (Some(cause), Some(_), _) | (None, Some((_, cause)), _) => Step::Finish(Err(cause.clone())),
        (Some(_), None, _) => Step::Send(CommandAction::Cancel),
        _ if is_member && is_for_load => Step::Send(CommandAction::HandOverForLoad(target)),
        _ if is_member => Step::Send(CommandAction::HandOver(target)),
        (_, _, Some(removed)) if replicas.contains(&removed) => {
            // The planner can choose another target for a move of its own.
            let may_throttle = active_move.reason == MoveReason::Operator;
            Step::Send(CommandAction::Replace { removed, added: target, may_throttle })
        }
        _ => Step::Finish(Err("the members of the partition changed".to_owned())),
    }
}

pub(crate) fn describe_missing_link(id: PartitionId, target: ServerId) -> String {
    format!(
        "target server {target} and a member of partition {id} both accept no connection; \
         check --advertise-host and firewalls"
    )
}

/// What this planner has done about one active move.
#[derive(Default)]
struct MoveProgress {
    started_at: Timestamp,
    last_command: Option<Command>,
    resend_at: Timestamp,
    handover_count: u32,
}

/// A move that the planner has decided on.
#[derive(Clone, Copy)]
pub(crate) struct PlannedMove {
    pub reason: MoveReason,
    /// The server that `target` replaces, or `None` if `target` is a member already.
    pub removed: Option<ServerId>,
    pub target: ServerId,
}

/// A move that has succeeded, or failed for a cause.
pub(crate) struct EndedMove {
    pub partition: PartitionId,
    pub ended: Move,
    pub result: Result<(), String>,
}

/// The moves in progress.
#[derive(Default)]
pub(crate) struct MoveDriver {
    /// Has an entry for exactly the partitions with an active move.
    progress: BTreeMap<PartitionId, MoveProgress>,
    /// The commands to send, each with its primary and its partition.
    pub commands: Vec<(ServerId, PartitionId, AgentMessage)>,
    pub ended: VecDeque<EndedMove>,
    /// The mean bytes per second of the latest copies that were not paced.
    copy_rate: Option<f64>,
}

impl MoveDriver {
    /// Resumes the moves that are logged in `cluster`.
    pub fn new(cluster: &Cluster) -> Self {
        let ids = (0..cluster.partitions.len()).map(PartitionId::from_index);
        let moving = ids.filter(|&id| cluster.get_partition(id).placement.active_move.is_some());
        let create_progress =
            |id| (id, MoveProgress { started_at: cluster.now, ..Default::default() });
        Self { progress: moving.map(create_progress).collect(), ..Self::default() }
    }

    /// Returns the bytes per second that a copy is expected to reach.
    pub fn get_copy_rate(&self) -> f64 {
        self.copy_rate.unwrap_or(INITIAL_COPY_RATE)
    }

    pub fn is_moving(&self, id: PartitionId) -> bool {
        self.progress.contains_key(&id)
    }

    pub fn describe_moves(&self, cluster: &Cluster) -> Vec<MigrationStatus> {
        self.progress.keys().filter_map(|&id| self.describe_move(cluster, id)).collect()
    }

    /// Logs a move of `id`, which has none, and sends its first command.
    pub fn start_move(
        &mut self,
        cluster: &mut Cluster,
        id: PartitionId,
        PlannedMove { reason, removed, target }: PlannedMove,
    ) {
        tracing::debug!(partition = %id, %reason, ?removed, %target, "move started");
        cluster.update_record(|record| record.last_move_id += 1);
        let move_id = cluster.record.last_move_id;
        let active_move =
            Move { id: move_id, reason, removed, target, cancellation: None, is_pinning: false };
        cluster.update_partition(id, |partition| {
            partition.placement.active_move = Some(active_move);
        });
        self.progress.insert(id, MoveProgress { started_at: cluster.now, ..Default::default() });
        self.advance_move(cluster, id);
    }

    /// Begins to roll back the move of `id`, if there is one.
    pub fn cancel_move(&mut self, cluster: &mut Cluster, id: PartitionId, cause: String) {
        cluster.update_partition(id, |partition| {
            if let Some(active_move) = &mut partition.placement.active_move {
                active_move.cancellation.get_or_insert(cause);
            }
        });
        self.advance_move(cluster, id);
    }

    /// Repeats overdue commands, and cancels the moves that cannot or need not finish.
    pub fn check_moves(&mut self, cluster: &mut Cluster) {
        for id in Vec::from_iter(self.progress.keys().copied()) {
            match self.find_cancellation_cause(cluster, id) {
                Some(cause) => self.cancel_move(cluster, id, cause),
                None => self.advance_move(cluster, id),
            }
        }
    }

    fn find_cancellation_cause(&self, cluster: &Cluster, id: PartitionId) -> Option<String> {
        let partition = cluster.get_partition(id);
        let active_move = partition.placement.active_move.as_ref()?;
        let target = active_move.target;
        if cluster.servers.get(&target).is_none_or(|server| server.is_down(cluster.now)) {
            return Some(format!("target server {target} is down"));
        }
        // The copy would keep the target refusing growth in all of its other partitions.
        if cluster.servers[&target].is_out_of_memory()
            && !partition.route.replicas.contains(&target)
        {
            return Some(format!("target server {target} is at its memory or disk limit"));
        }
        if self.progress[&id].handover_count > MAX_HANDOVER_COUNT {
            return Some(format!("target server {target} did not take the primary role"));
        }
        // A new planner lacks the results of the address checks.
        if self.is_awaiting_links(cluster, id)
            && cluster.now - cluster.started_at > REPORT_TIMEOUT
            && !cluster.servers[&target]
                .is_awaiting_address_check(cluster.now, cluster.repair_delay)
        {
            return Some(describe_missing_link(id, target));
        }
        let report = partition.get_report(cluster.now)?;
        if active_move.reason == MoveReason::Repair {
            let removed = active_move.removed.filter(|removed| report.current.contains(removed))?;
            return Some(format!("server {removed} has rejoined"));
        }
        let lost = Members::new(cluster, id)
            .find_lost_member()
            .filter(|&lost| Some(lost) != active_move.removed)?;
        Some(format!("the copy on server {lost} must be repaired first"))
    }

    /// Returns whether the move of `id` has not started, and would join two servers that are not known to
    /// accept connections.
    fn is_awaiting_links(&self, cluster: &Cluster, id: PartitionId) -> bool {
        let members = Members::new(cluster, id);
        let Some(Move { removed: Some(removed), target, .. }) =
            members.partition.placement.active_move
        else {
            return false;
        };
        self.progress.get(&id).is_some_and(|progress| progress.last_command.is_none())
            && !members.partition.route.replicas.contains(&target)
            && (cluster.servers.get(&target))
                .is_some_and(|target| !members.can_connect_target(removed, target))
    }

    pub fn advance_move(&mut self, cluster: &mut Cluster, id: PartitionId) {
        let partition = cluster.get_partition(id);
        let Some(active_move) = &partition.placement.active_move else { return };
        let step = match (partition.get_report(cluster.now), &active_move.cancellation) {
            (Some(report), _) => choose_step(active_move, report, cluster.record.cluster_version),
            (None, Some(cause)) if cluster.now - cluster.started_at > REPORT_TIMEOUT => {
                Step::Finish(Err(cause.clone()))
            }
            (None, _) => Step::Wait,
        };
        match step {
            Step::Wait => {}
            Step::Send(CommandAction::Replace { .. }) if self.is_awaiting_links(cluster, id) => {}
            Step::Finish(result) => self.finish_move(cluster, id, result),
            Step::Send(action) => {
                let (move_id, route_version) = (Some(active_move.id), partition.route.version);
                let command = Command { move_id, route_version, action };
                let Some(progress) = self.progress.get_mut(&id) else { return };
                if progress.last_command != Some(command) || progress.resend_at <= cluster.now {
                    progress.last_command = Some(command);
                    progress.resend_at = cluster.now + RESEND_INTERVAL;
                    // The comparison before a handover takes time in proportion to the partition's size.
                    let is_comparing = (partition.get_report(cluster.now))
                        .is_some_and(|report| report.replacement.is_some());
                    let is_handover = matches!(
                        action,
                        CommandAction::HandOver(_) | CommandAction::HandOverForLoad(_)
                    );
                    progress.handover_count += u32::from(is_handover && !is_comparing);
                    self.send_command(cluster, id, command);
                }
            }
        }
    }

    pub fn send_command(&mut self, cluster: &Cluster, id: PartitionId, command: Command) {
        if let Some(primary) = cluster.get_partition(id).route.primary {
            self.commands.push((primary, id, AgentMessage::Command(command)));
        }
    }

    fn finish_move(&mut self, cluster: &mut Cluster, id: PartitionId, result: Result<(), String>) {
        let Some(ended) = cluster.get_partition(id).placement.active_move.clone() else {
            return;
        };
        let now = cluster.now;
        let byte_count = cluster.get_partition(id).load.byte_count;
        if let Some(progress) = self.progress.remove(&id)
            && result.is_ok()
            && ended.is_moving_primary()
            && ended.removed.is_some()
            && byte_count >= MIN_TIMED_COPY_BYTES
            && progress.started_at > cluster.started_at
        {
            let rate = byte_count as f64 / (now - progress.started_at).as_secs_f64();
            self.copy_rate = Some(rate.midpoint(self.copy_rate.unwrap_or(rate)));
        }
        cluster.update_partition(id, |partition| {
            partition.placement.active_move = None;
            partition.was_handed_over_for_load =
                ended.reason == MoveReason::Load && ended.removed.is_none() && result.is_ok();
            if ended.is_moving_primary() || result.is_err() {
                partition.cooldown_until = now + MOVE_COOLDOWN;
            }
            if ended.is_moving_primary() && result.is_ok() {
                partition.placement.preferred_primary = Some(ended.target);
                partition.placement.is_manual = ended.reason == MoveReason::Operator;
                partition.placement.is_pinned |= ended.is_pinning;
            }
        });
        cluster.adopt_primary_if_needed(id);
        match &result {
            Ok(()) => tracing::debug!(partition = %id, target = %ended.target, "move finished"),
            Err(cause) if ended.cancellation.is_some() => {
                tracing::debug!(partition = %id, target = %ended.target, cause, "move cancelled");
            }
            Err(cause) => {
                tracing::warn!(partition = %id, target = %ended.target, cause, "move failed");
                cluster.get_server_mut(ended.target).avoided_until = cluster.now + FAILURE_BACKOFF;
                let primary = cluster.get_partition(id).route.primary;
                if let Some(source) = ended.removed.filter(|&removed| Some(removed) == primary) {
                    let server = cluster.get_server_mut(source);
                    server.has_failed_drain_move |= server.mode == ServerMode::Draining;
                }
            }
        }
        self.ended.push_back(EndedMove { partition: id, ended, result });
    }

    fn describe_move(&self, cluster: &Cluster, id: PartitionId) -> Option<MigrationStatus> {
        let partition = cluster.get_partition(id);
        let active_move = partition.placement.active_move.as_ref()?;
        let replacement = partition.get_report(cluster.now).and_then(|report| report.replacement);
        let replacement = replacement.filter(|replacement| replacement.added == active_move.target);
        let phase = match replacement {
            _ if partition.route.replicas.contains(&active_move.target) => MovePhase::Cutover,
            _ if active_move.cancellation.is_some() => MovePhase::Cancelling,
            Some(replacement) => replacement.phase,
            None => MovePhase::Starting,
        };
        Some(MigrationStatus {
            partition: id,
            from: active_move.removed.or(partition.route.primary)?,
            to: active_move.target,
            reason: active_move.reason,
            phase,
            copied_bytes: replacement.map_or(0, |replacement| replacement.copied_bytes),
            total_bytes: replacement.map_or(0, |replacement| replacement.total_bytes),
            elapsed_ms: (cluster.now - self.progress[&id].started_at).as_millis() as u64,
        })
    }
}

#[cfg(test)]
mod tests {
    use stampede_protocol::routing::Route;

    use super::*;

    const VERSION: ClusterVersion = ClusterVersion::THIRD;

    fn create_move(reason: MoveReason) -> Move {
        Move {
            id: 5,
            reason,
            removed: Some(ServerId(1)),
            target: ServerId(4),
            cancellation: None,
            is_pinning: false,
        }
    }

    fn create_report(primary: u32, replicas: &[u32]) -> PartitionReport {
        let replicas: smallvec::SmallVec<_> = replicas.iter().copied().map(ServerId).collect();
        PartitionReport {
            is_settled: replicas.len() == 3,
            current: replicas.clone(),
            route: Route { primary: Some(ServerId(primary)), replicas, ..Route::default() },
            ..PartitionReport::default()
        }
    }

    #[test]
    fn migration_continues_under_any_primary() {
        let migration = create_move(MoveReason::Operator);
        let choose =
            |primary, replicas| choose_step(&migration, &create_report(primary, replicas), VERSION);
        let replace =
            CommandAction::Replace { removed: ServerId(1), added: ServerId(4), may_throttle: true };
        assert_eq!(choose(1, &[1, 2, 3]), Step::Send(replace));
        assert_eq!(choose(2, &[1, 2, 3]), Step::Send(replace));
        assert_eq!(choose(4, &[1, 2, 3, 4]), Step::Wait);
        assert_eq!(choose(2, &[4, 2, 3]), Step::Send(CommandAction::HandOver(ServerId(4))));
        assert_eq!(choose(4, &[4, 2, 3]), Step::Finish(Ok(())));
        assert!(matches!(choose(2, &[5, 2, 3]), Step::Finish(Err(_))));
    }

    #[test]
    fn handover_for_load_needs_the_third_cluster_version() {
        let (load_move, report) = (create_move(MoveReason::Load), create_report(2, &[4, 2, 3]));
        let steps = [ClusterVersion::SECOND, ClusterVersion::THIRD]
            .map(|version| choose_step(&load_move, &report, version));
        let actions =
            [CommandAction::HandOver(ServerId(4)), CommandAction::HandOverForLoad(ServerId(4))];
        assert_eq!(steps, actions.map(Step::Send));
    }

    #[test]
    fn automatic_move_throttles_no_writes() {
        let replace = CommandAction::Replace {
            removed: ServerId(1),
            added: ServerId(4),
            may_throttle: false,
        };
        use MoveReason::*;
        for reason in [Repair, Drain, Load, Memory, Rebalance] {
            let step = choose_step(&create_move(reason), &create_report(1, &[1, 2, 3]), VERSION);
            assert_eq!(step, Step::Send(replace), "{reason:?}");
        }
    }

    #[test]
    fn cancellation_waits_for_the_primary_and_loses_to_completion() {
        let cancellation = Some("cancelled".to_owned());
        let repair = Move { cancellation, ..create_move(MoveReason::Repair) };
        let mut report = create_report(2, &[1, 2, 3]);
        report.failure = Some((4, "an earlier move failed".to_owned()));
        assert_eq!(choose_step(&repair, &report, VERSION), Step::Send(CommandAction::Cancel));
        report.failure = Some((5, String::new()));
        assert_eq!(
            choose_step(&repair, &report, VERSION),
            Step::Finish(Err("cancelled".to_owned()))
        );
        assert_eq!(
            choose_step(&repair, &create_report(2, &[4, 2, 3]), VERSION),
            Step::Finish(Ok(()))
        );
    }
}
