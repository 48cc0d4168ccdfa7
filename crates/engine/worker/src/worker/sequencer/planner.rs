//! Carries out the planner's steps for the sequencer: its fetches, and the publication of its configurations (R73).

use stampede_base::{FetchTicket, TimestampSource};
use stampede_placement::{Planner, SequencerAction};
use stampede_protocol::control::ServerReport;
use stampede_protocol::id::LogIndex;
use stampede_protocol::sequencer::{SequencerConfiguration, Tick};
use stampede_sequencer::FetchResult;

use crate::Environment;

/// The step that one planner has in progress.
#[derive(Default)]
pub(crate) struct PlannerLink {
    ticket: Option<FetchTicket>,
    /// The configuration that waits for the commit of the entry with its index.
    uncommitted: Option<SequencerConfiguration>,
}

impl PlannerLink {
    /// Takes the next step of `planner`. The records that it changes must be logged next, at `next_index`.
    pub fn run_step(
        &mut self,
        planner: &mut Planner,
        next_index: LogIndex,
        environment: &mut Environment,
    ) {
        let Environment { turn, sequencer, .. } = environment;
        if self.ticket.take_if(|ticket| turn.fetches.is_complete(*ticket)).is_some() {
            let tick = Tick::from_timestamp(turn.fetches.get_result());
            planner.handle_sequencer_fetch(FetchResult { tick, number: sequencer.result_number });
        }
        if self.uncommitted.is_some() || !planner.is_sequencer_step_due() {
            return;
        }
        let current = sequencer.get_configuration();
        match planner.plan_sequencer_step(&current) {
            Some(SequencerAction::Fetch(carried)) => {
                turn.fetches.carry_timestamp(carried.to_timestamp());
                self.ticket = Some(turn.fetches.request_fetch());
            }
            Some(SequencerAction::Commit(configuration)) => {
                let number = current.number.compute_successor(next_index);
                self.uncommitted = Some(SequencerConfiguration { number, ..configuration });
            }
            None => {}
        }
    }

    /// Publishes the configuration in progress if `commit_index` includes it. The worker must have activated the
    /// cluster version of that entry.
    pub fn publish_configuration(&mut self, commit_index: LogIndex, environment: &mut Environment) {
        let Some(configuration) =
            self.uncommitted.take_if(|next| next.number.index <= commit_index)
        else {
            return;
        };
        let SequencerConfiguration { members, next_members, is_joint, .. } = &configuration;
        tracing::info!(?members, ?next_members, is_joint, "sequencer configured");
        let servers = Vec::from_iter(environment.view.routing.servers.keys().copied());
        environment.call_sequencer(|node, clocks| {
            node.adopt_configuration(configuration, clocks);
            servers.into_iter().for_each(|server| node.send_configuration(server));
        });
    }

    /// Exchanges configurations with the sender of `report`, if they differ. The sender's is newer if the planner's
    /// server has missed a publication.
    pub fn compare_configurations(report: &ServerReport, environment: &mut Environment) {
        if environment.turn.timestamp_source != TimestampSource::WallClock
            && report.sequencer.number != environment.sequencer.get_status().number
        {
            environment.call_sequencer(|node, _| node.send_configuration(report.info.id));
        }
    }
}
