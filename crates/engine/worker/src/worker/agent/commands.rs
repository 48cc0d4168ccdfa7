//! Carries out the planner's commands on this worker's primaries, and reports their state.

use std::collections::BTreeMap;
use std::time::Duration;

use stampede_protocol::admin::snapshot::{
    AWAITED_RESTORE_MOVE_ID, DIFFERENT_COPIES_MOVE_ID, DIFFERENT_COPIES_REASON,
    PASSIVE_ROLE_MOVE_IDS,
};
use stampede_protocol::admin::status::MovePhase;
use stampede_protocol::control::{Command, CommandAction, PartitionReport, ReplacementReport};
use stampede_protocol::id::{Epoch, PartitionId};
use stampede_protocol::time::Timestamp;
use stampede_transaction::is_awaiting_restore;

use super::meter::restart_meter_of_new_primary;
use super::{AgentContext, ReporterEvent, send_to_reporter};
use crate::replication::{self, ReplacementStage};
use crate::worker::coverage_marks::Mark;
use crate::{Environment, Replica};

/// How often the progress of a replacement is reported.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(200);
/// A new primary learns within a round trip that its slower follower is caught up. Its report waits
/// for that, up to this long, so that the status does not show the partition as degraded.
const MAX_REPORT_DELAY: Duration = Duration::from_millis(50);
const RECHECK_INTERVAL: Duration = Duration::from_millis(2);

/// The last move for which a primary started or cancelled a replacement or a handover.
#[derive(Clone, Copy, PartialEq)]
struct CommandedMove {
    move_id: u64,
    epoch: Epoch,
    is_cancelled: bool,
}

/// Attributes the end of a replacement to the move that asked for it.
#[derive(Default)]
pub(super) struct CommandLog {
    moves: BTreeMap<PartitionId, CommandedMove>,
    next_progress_report: Option<Timestamp>,
    /// The partitions whose report waits, each with the time until which it may.
    delayed: BTreeMap<PartitionId, Timestamp>,
    next_recheck: Option<Timestamp>,
}

impl CommandLog {
    /// Executes `command`. If the primary cannot do so now, the planner repeats it.
    pub fn execute_command(
        &mut self,
        context: &mut AgentContext<'_>,
        id: PartitionId,
        command: Command,
    ) {
        let environment = &mut *context.environment;
        let Some(partition) = context.partitions.get_and_mark_dirty(id) else { return };
        let replica = &mut partition.replica;
        let Some(report) = self.describe_primary(replica, environment) else { return };
        let has_ended = report.failure.is_some_and(|(move_id, _)| Some(move_id) == command.move_id);
        if has_ended || report.route.version != command.route_version {
            environment.turn.record_mark(Mark::StaleCommandIgnored);
            return environment.replication.changed_routes.push(id);
        }
        let result = match command.action {
            CommandAction::HandOver(target) => {
                replica.start_handover(target, &mut environment.borrow_context())
            }
            CommandAction::HandOverForLoad(target) => {
                replica.start_handover_for_load(target, &mut environment.borrow_context())
            }
            CommandAction::Replace { removed, added, may_throttle } => replica.start_replacement(
                removed,
                added,
                may_throttle,
                &mut environment.borrow_context(),
            ),
            CommandAction::Cancel => {
                replica.cancel_replacement();
                Ok(())
            }
        };
        match (result, command.move_id, command.action) {
            (Err(error), ..) => {
                tracing::debug!(partition = %id, %error, ?command, "command postponed")
            }
            (Ok(()), None, _) => {}
            (Ok(()), Some(move_id), action) => {
                let is_cancelled = action == CommandAction::Cancel;
                self.moves.insert(
                    id,
                    CommandedMove { move_id, epoch: replica.get_epoch(), is_cancelled },
                );
                self.next_progress_report.get_or_insert(environment.turn.now + PROGRESS_INTERVAL);
                environment.replication.changed_routes.push(id);
            }
        }
    }

    /// Returns the state of the partition if `replica` is its primary.
    pub fn describe_primary(
        &self,
        replica: &Replica,
        environment: &Environment,
    ) -> Option<PartitionReport> {
        let (partition, report) =
            (replica.get_partition(), environment.inspect(replica).get_report()?);
        let commanded = self.moves.get(&partition).filter(|commanded| {
            commanded.epoch == replica.get_epoch() && report.replacement.is_none()
        });
        let failure = commanded.and_then(|commanded| {
            let cause = report.failure.or_else(|| commanded.is_cancelled.then(String::new))?;
            Some((commanded.move_id, cause))
        });
        let failure = failure.or_else(|| {
            is_awaiting_restore(replica.get_state())
                .then(|| (AWAITED_RESTORE_MOVE_ID, String::new()))
        });
        let failure = failure.or_else(|| {
            let own_role = crate::transaction::read_role(replica.get_state()).to_passive_role()?;
            let (_, id) = PASSIVE_ROLE_MOVE_IDS.into_iter().find(|&(role, _)| role == own_role)?;
            Some((id, String::new()))
        });
        let failure = if report.has_different_copies {
            let move_id = failure.map_or(DIFFERENT_COPIES_MOVE_ID, |(move_id, _)| move_id);
            Some((move_id, DIFFERENT_COPIES_REASON.to_owned()))
        } else {
            failure
        };
        Some(PartitionReport {
            partition,
            route: report.route,
            reported_at: environment.turn.now,
            is_settled: report.is_settled,
            current: report.current_members,
            joining: report.joining_members,
            replacement: report.replacement.map(describe_replacement),
            failure,
        })
    }

    /// Reports the primaries that changed in this turn. Returns when progress is due next.
    #[inline]
    pub fn report_changes(&mut self, context: &mut AgentContext<'_>) -> Timestamp {
        if self.next_progress_report.is_some_and(|due| due <= context.environment.turn.now) {
            self.mark_running_replacements(context);
        }
        if self.next_recheck.take_if(|due| *due <= context.environment.turn.now).is_some() {
            context.environment.replication.changed_routes.extend(self.delayed.keys());
        }
        if !context.environment.replication.changed_routes.is_empty() {
            self.send_changes(context);
        }
        self.next_progress_report
            .into_iter()
            .chain(self.next_recheck)
            .min()
            .unwrap_or(Timestamp::NEVER)
    }

    #[cold]
    fn mark_running_replacements(
        &mut self,
        AgentContext { environment, partitions, .. }: &mut AgentContext<'_>,
    ) {
        self.next_progress_report = None;
        self.moves.retain(|&id, commanded| {
            let report = partitions
                .get(id)
                .and_then(|partition| environment.inspect(&partition.replica).get_report());
            let Some(report) = report else { return false };
            if report.replacement.is_some() {
                environment.replication.changed_routes.push(id);
                self.next_progress_report = Some(environment.turn.now + PROGRESS_INTERVAL);
            }
            report.replacement.is_some() || report.failure.is_some() || commanded.is_cancelled
        });
    }

    #[cold]
    fn send_changes(
        &mut self,
        AgentContext { environment, partitions, .. }: &mut AgentContext<'_>,
    ) {
        let mut changed = std::mem::take(&mut environment.replication.changed_routes);
        changed.sort_unstable();
        changed.dedup();
        let (mut reports, mut resigned) = (Vec::new(), Vec::new());
        for id in changed {
            let deadline =
                self.delayed.remove(&id).unwrap_or(environment.turn.now + MAX_REPORT_DELAY);
            let Some(partition) = partitions.get_without_flush(id) else { continue };
            restart_meter_of_new_primary(partition, environment.turn.now);
            match self.describe_primary(&partition.replica, environment) {
                // A settled report follows within a round trip, and the planner would wait for it.
                Some(report) if !report.is_settled => {}
                Some(report) if !report.joining.is_empty() && environment.turn.now < deadline => {
                    self.delayed.insert(id, deadline);
                    self.next_recheck.get_or_insert(environment.turn.now + RECHECK_INTERVAL);
                }
                Some(report) => reports.push(report),
                None => resigned.push(id),
            }
        }
        if !reports.is_empty() || !resigned.is_empty() {
            send_to_reporter(environment, ReporterEvent::Changes(reports, resigned));
        }
    }
}

fn describe_replacement(replacement: replication::ReplacementReport) -> ReplacementReport {
    let (phase, copied_bytes, total_bytes) = match replacement.stage {
        ReplacementStage::Copying(image) => {
            (MovePhase::Copying, image.received_bytes, image.estimated_bytes)
        }
        ReplacementStage::CatchingUp => (MovePhase::CatchingUp, 0, 0),
        ReplacementStage::Joint => (MovePhase::Cutover, 0, 0),
    };
    ReplacementReport { added: replacement.added, phase, copied_bytes, total_bytes }
}
