//! The invariants of the sequencer, and what scripts know of it.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use stampede_protocol::admin::PlannerRequest;
use stampede_protocol::frame::FrameBody;
use stampede_protocol::id::{Incarnation, PartitionId, ServerId};
use stampede_protocol::membership::Member;
use stampede_protocol::peer::PeerMessage;
use stampede_protocol::sequencer::{
    ConfigurationNumber, SequencerBody, SequencerConfiguration, SequencerMessage, Tick,
};
use stampede_sequencer::{ServerCondition, ServerState, create_first_configuration};
use stampede_worker::{FetchTicket, TimestampSource, Worker};

use super::Simulation;

/// A worker's last started fetch, and each one in progress with the highest result before its start.
type WorkerFetches = (FetchTicket, VecDeque<(FetchTicket, Tick)>);

/// Asserts that each fetch exceeds all that ended before it began (R72), and that each clock is in an issued tick (R74).
#[derive(Default)]
pub(super) struct FetchChecker {
    highest_result: Tick,

    workers: FxHashMap<(Incarnation, u16), WorkerFetches>,
    /// Set once the faults have exceeded what the sequencer tolerates without an operator.
    pub is_disabled: bool,
}

impl FetchChecker {
    /// Checks `worker` after its turn.
    pub fn check_worker(&mut self, worker: &Worker) {
        let turn = &worker.get_environment().turn;
        let (result, started) =
            (Tick::from_timestamp(turn.fetches.get_result()), turn.fetches.get_last_started());
        self.highest_result = self.highest_result.max(result);
        let (last_started, running) =
            self.workers.entry((turn.member.incarnation, turn.worker_index)).or_default();
        if self.is_disabled || turn.timestamp_source != TimestampSource::Sequencer {
            // A later turn must not take this fetch for a new one.
            *last_started = started;
            return;
        }
        while let Some((_, earlier)) =
            running.pop_front_if(|(ticket, _)| turn.fetches.is_complete(*ticket))
        {
            assert!(
                result > earlier,
                "a fetch has returned {result:?}, but {earlier:?} was issued before it began"
            );
        }
        if std::mem::replace(last_started, started) != started && !turn.fetches.is_complete(started)
        {
            running.push_back((started, self.highest_result));
        }
        let (clock, issued) =
            (Tick::from_timestamp(turn.commit_clock.get_latest()), self.highest_result);
        assert!(
            clock <= issued,
            "the commit clock is in {clock:?}, but the highest issued is {issued:?}"
        );
    }
}

impl Simulation {
    /// Returns the newest configuration of the sequencer that any running server knows.
    pub fn get_sequencer_configuration(&self) -> SequencerConfiguration {
        self.find_newest_configuration(&self.list_servers())
    }

    /// Returns whether the process of `server` can answer fetches.
    pub fn is_sequencer_member_active(&self, server: ServerId) -> bool {
        self.iterate_workers(server)
            .any(|worker| worker.get_environment().inspect_sequencer().1.is_active)
    }

    /// Returns whether all members of the sequencer are active, and no change of them is in progress.
    pub fn is_sequencer_healthy(&self) -> bool {
        let SequencerConfiguration { members, next_members, .. } =
            self.get_sequencer_configuration();
        next_members.is_empty()
            && members.into_iter().all(|server| self.is_sequencer_member_active(server))
    }

    /// Returns whether the data partition `partition` has a primary whose first fetch has ended (R78).
    pub fn is_serving(&self, partition: PartitionId) -> bool {
        let workers = self
            .find_primary(partition)
            .into_iter()
            .flat_map(|server| self.iterate_workers(server));
        workers.flat_map(Worker::list_tokens).any(|(id, _)| id == partition)
    }

    /// Returns whether the primary of `partition` has committed all of its entries.
    pub(super) fn has_committed_log(&self, partition: PartitionId) -> bool {
        let status = self
            .find_primary(partition)
            .and_then(|server| self.get_replica_status(server, partition));
        status.is_some_and(|status| status.committed == status.last)
    }

    /// Takes the step of `recover` that replaces a lost sequencer (R85). The system partition must have a quorum.
    #[track_caller]
    pub fn recover_sequencer(&mut self) {
        self.call_planner(PlannerRequest::RecoverSequencer).expect("the sequencer is recovered");
    }

    /// Stops checking the order of fetches, for a test whose servers issue ticks that the others never learn.
    pub fn allow_lost_ticks(&mut self) {
        self.invariants.fetches.is_disabled = true;
    }

    /// Gives the running `servers` a sequencer of their own, unless they hold an active majority of theirs.
    ///
    /// It publishes what the planner would (R85), for tests that recover single partitions and no planner.
    pub fn force_sequencer(&mut self, servers: &[ServerId]) {
        let current = self.find_newest_configuration(servers);
        let is_reached = |server| servers.contains(&server) && self.is_running(server);
        let workers = || servers.iter().flat_map(|&server| self.iterate_workers(server));
        if current
            .has_quorum(|server| is_reached(server) && self.is_sequencer_member_active(server))
            || workers().all(|worker| {
                worker.get_environment().turn.timestamp_source == TimestampSource::WallClock
            })
        {
            return;
        }
        let states = Vec::from_iter(self.list_servers().into_iter().map(|id| ServerState {
            id,
            condition: if is_reached(id) {
                ServerCondition::Healthy
            } else {
                ServerCondition::Missing
            },
            incarnation:
                self.iterate_workers(id).next().map(|worker| worker.get_identity().incarnation),
            ..ServerState::default()
        }));
        let number = ConfigurationNumber {
            generation: current.number.generation + 1,
            index: self.get_time().0,
        };
        let first_tick = Tick::from_timestamp(
            workers().map(Worker::find_highest_timestamp).max().unwrap_or_default(),
        );
        let configuration =
            SequencerConfiguration { number, first_tick, ..create_first_configuration(&states) };
        let body = SequencerBody::Configuration(Box::new(configuration));
        let message = PeerMessage::Sequencer(SequencerMessage { number, body });
        let running = Vec::from_iter(servers.iter().copied().filter(|&server| is_reached(server)));
        self.allow_lost_ticks();
        for (&sender, &receiver) in running.iter().zip(running.iter().cycle().skip(1)) {
            self.inject_message((sender, receiver), PartitionId::NONE, &message);
        }
    }

    /// Passes `message` to the first worker of `receiver`, as if the connection of the dead `sender` had delayed it.
    pub fn deliver_late_message(
        &mut self,
        (sender, receiver): (Member, ServerId),
        partition: PartitionId,
        message: &PeerMessage,
    ) {
        let mut frames = Vec::new();
        message.write_frame(&mut frames, partition);
        let process = self.servers[super::get_index(receiver)].process.as_mut();
        process.expect("the receiver runs").push_late_frames(sender, frames, &mut self.io);
    }

    fn find_newest_configuration(&self, servers: &[ServerId]) -> SequencerConfiguration {
        let workers = servers.iter().filter_map(|&server| self.iterate_workers(server).next());
        let configurations = workers.map(|worker| worker.get_environment().inspect_sequencer().0);
        configurations.max_by_key(|configuration| configuration.number).unwrap_or_default()
    }
}
