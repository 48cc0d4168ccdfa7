//! The planner's steps that change the sequencer (R73, R81, R85).
//!
//! The planner keeps no record of the configuration, because a forced recovery could return that to removed members.
//! It starts from the newest one that its server knows, and changes a configuration only after it has completed a
//! fetch under it. That fetch also copies all issued ticks to the new half of a joint configuration.
//!
//! | Change | Configurations |
//! |---|---|
//! | Replacement, growth | The next members become active; both halves vote; the next members vote alone |
//! | Upgrade | The founders; the servers report their timestamps. A covering fetch then activates version 4 |
//! | Forced recovery | No members, while the servers report their timestamps; the founders, above those |

use std::time::Duration;

use stampede_mutation::is_mutated;
use stampede_protocol::cluster_version::ClusterVersion;
use stampede_protocol::id::ServerId;
use stampede_protocol::sequencer::{SequencerConfiguration, Tick};
use stampede_protocol::time::Timestamp;

use crate::caller::FetchResult;
use crate::selection::{ServerState, create_founding_configuration, plan_members};

/// A sequencer that completes no fetch in this time counts as lost, if an operator has asked for its recovery or
/// nothing depends on it yet. It exceeds the wait of restarted members for their ceilings.
const LOSS_TIMEOUT: Duration = Duration::from_secs(2);

/// What the planner knows at one step.
pub struct PlannerInput<'a> {
    /// The newest configuration of the planner's server. None that this planner has committed is newer.
    pub configuration: &'a SequencerConfiguration,
    /// The servers of the cluster.
    pub servers: &'a [ServerState<'a>],
    /// The cluster version in the planner's record.
    pub version: ClusterVersion,
    /// The monotonic time.
    pub now: Timestamp,
}

/// What the planner's worker does next.
#[derive(Debug, PartialEq, Eq)]
pub enum PlannerStep {
    /// Starts a fetch that exceeds this tick, and passes its result to [`SequencerPlanner::handle_fetch`].
    Fetch(Tick),
    /// Commits an entry, numbers this configuration by it, and publishes it. No step precedes the publication.
    Commit(SequencerConfiguration),
    /// Asks these servers for their reports.
    RequestReports(Vec<ServerId>),
    /// Activates cluster version 4.
    CompleteUpgrade,
}

/// The state of one planner's term.
#[derive(Default)]
pub struct SequencerPlanner {
    /// The result of its last fetch.
    result: Option<FetchResult>,
    /// When the fetch in progress began, or when the last configuration was committed during it.
    fetch_start_time: Option<Timestamp>,
    is_recovering: bool,
}

impl SequencerPlanner {
    /// Records the `result` of the last [`PlannerStep::Fetch`].
    pub fn handle_fetch(&mut self, result: FetchResult) {
        (self.result, self.fetch_start_time, self.is_recovering) = (Some(result), None, false);
    }

    /// Replaces the sequencer unless it completes a fetch. An operator has stated that all missing servers have stopped.
    pub fn start_recovery(&mut self) {
        (self.result, self.is_recovering) = (None, true);
    }

    /// Returns whether no fetch has ended since [`Self::start_recovery`].
    pub fn is_recovering(&self) -> bool {
        self.is_recovering
    }

    /// Returns the next step, if one is due.
    pub fn plan_step(&mut self, input: &PlannerInput<'_>) -> Option<PlannerStep> {
        if input.version < ClusterVersion::THIRD {
            return None;
        }
        let step = match self.plan_founding(input) {
            Some(step) => step,
            None if self.is_recovering => return self.start_fetch(Tick(0), input),
            None => self.plan_change(input)?,
        };
        if matches!(step, PlannerStep::Commit(_)) {
            self.fetch_start_time = self.fetch_start_time.map(|_| input.now);
        }
        Some(step)
    }

    /// Returns a step toward a configuration that continues no earlier one, if that is needed.
    fn plan_founding(&self, input: &PlannerInput<'_>) -> Option<PlannerStep> {
        let PlannerInput { configuration, servers, version, now } = *input;
        let is_lost = self.fetch_start_time.is_some_and(|time| now - time >= LOSS_TIMEOUT);
        let first_tick = if configuration.members.is_empty() && configuration.collects_timestamps {
            match collect_highest_tick(
                configuration,
                servers.iter().filter(|server| server.is_running()),
            ) {
                Ok(_) if is_mutated("founders-ignore-timestamps") => Tick(0),
                Ok(tick) => tick,
                Err(step) => return Some(step),
            }
        } else if version == ClusterVersion::THIRD && (configuration.members.is_empty() || is_lost)
        {
            // Below version 4 no read relies on the sequencer, and the covering fetch is still to come.
            Tick(0)
        } else {
            let stopped =
                SequencerConfiguration { collects_timestamps: true, ..Default::default() };
            return (self.is_recovering && is_lost).then_some(PlannerStep::Commit(stopped));
        };
        create_founding_configuration(servers, first_tick).map(PlannerStep::Commit)
    }

    fn plan_change(&mut self, input: &PlannerInput<'_>) -> Option<PlannerStep> {
        let PlannerInput { configuration, servers, version, .. } = *input;
        let SequencerConfiguration { members, next_members, is_joint, .. } = configuration;
        let mut next = SequencerConfiguration { members: members.clone(), ..Default::default() };
        if members.is_empty() {
            // The planner's server has lost its disk, and learns the configuration from the reports.
            return None;
        } else if *is_joint {
            next.members.clone_from(next_members);
        } else if let Some(planned) = plan_members(servers, members) {
            next.is_joint = planned == *next_members;
            let is_awaited = |server: &&ServerState| {
                planned.contains(&server.id)
                    && !members.contains(&server.id)
                    && !server.status.is_active
            };
            let awaited = Vec::from_iter(servers.iter().filter(is_awaited).map(|server| server.id));
            if next.is_joint && !awaited.is_empty() {
                return Some(PlannerStep::RequestReports(awaited));
            }
            next.next_members = planned;
        } else if version == ClusterVersion::THIRD {
            return self.plan_upgrade(input, next);
        } else if next_members.is_empty() {
            return None;
        }
        self.commit_after_fetch(next, input)
    }

    /// Every server stops following its wall clock, and then reports its highest timestamp (R81).
    fn plan_upgrade(
        &mut self,
        input: &PlannerInput<'_>,
        next: SequencerConfiguration,
    ) -> Option<PlannerStep> {
        let PlannerInput { configuration, servers, .. } = *input;
        if !configuration.collects_timestamps {
            let behind = servers.iter().filter(|server| server.version < ClusterVersion::THIRD);
            return match Vec::from_iter(behind.map(|server| server.id)) {
                ids if ids.is_empty() => self.commit_after_fetch(
                    SequencerConfiguration { collects_timestamps: true, ..next },
                    input,
                ),
                ids => Some(PlannerStep::RequestReports(ids)),
            };
        }
        let is_covered = |tick| {
            self.result
                .is_some_and(|result| result.number == configuration.number && result.tick > tick)
        };
        match collect_highest_tick(configuration, servers.iter()) {
            Ok(tick) if is_covered(tick) || is_mutated("upgrade-without-covering-fetch") => {
                Some(PlannerStep::CompleteUpgrade)
            }
            Ok(tick) => self.start_fetch(tick, input),
            Err(step) => Some(step),
        }
    }

    fn commit_after_fetch(
        &mut self,
        next: SequencerConfiguration,
        input: &PlannerInput<'_>,
    ) -> Option<PlannerStep> {
        if self.result.is_some_and(|result| result.number == input.configuration.number)
            || is_mutated("members-change-without-fetch")
        {
            return Some(PlannerStep::Commit(next));
        }
        self.start_fetch(Tick(0), input)
    }

    fn start_fetch(&mut self, carried: Tick, input: &PlannerInput<'_>) -> Option<PlannerStep> {
        self.fetch_start_time.is_none().then(|| {
            self.fetch_start_time = Some(input.now);
            PlannerStep::Fetch(carried)
        })
    }
}

/// Returns the highest tick that `servers` have reported for `configuration`, or else the step that asks for it.
fn collect_highest_tick<'a>(
    configuration: &SequencerConfiguration,
    servers: impl Iterator<Item = &'a ServerState<'a>> + Clone,
) -> Result<Tick, PlannerStep> {
    let find_tick = |server: &ServerState| {
        server.status.highest_tick.filter(|_| server.status.number == configuration.number)
    };
    let awaited = servers.clone().filter(|server| find_tick(server).is_none());
    match Vec::from_iter(awaited.map(|server| server.id)) {
        ids if ids.is_empty() => Ok(servers.filter_map(find_tick).max().unwrap_or_default()),
        ids => Err(PlannerStep::RequestReports(ids)),
    }
}
