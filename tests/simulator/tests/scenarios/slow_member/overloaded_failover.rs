//! Neither the long turns of an overload nor the learner of a move prolong a failover.

use std::cell::Cell;
use std::rc::Rc;

use stampede_protocol::Transaction;
use stampede_protocol::id::{LogPosition, ServerId};
use stampede_protocol::peer::PeerMessage;
use stampede_protocol::replication::{ElectionKind, ReplicationMessage, VoteRequest};
use stampede_protocol::time::Timestamp;
use stampede_sim::{Body, Options, Simulation, Verdict};

use crate::support::*;

/// Offers 8 writes in one millisecond, to workers that need 2 ms for each.
fn run_overload_step(simulation: &mut Simulation) {
    for index in 0..8 {
        let mut transaction = Transaction::new();
        transaction.update(("load", &format!("{}/{index}", simulation.get_time().0))).add(FIELD, 1);
        simulation.start_transaction(index % 2, &transaction);
    }
    simulation.run_for(to_millis(1));
}

fn count_suspicions(simulation: &Simulation, suspect: ServerId) -> usize {
    let servers = simulation.list_servers().into_iter();
    let workers = servers.flat_map(|server| simulation.iterate_workers(server));
    workers.filter(|worker| worker.get_environment().peers.is_suspected(suspect)).count()
}

fn create_cluster_with_slow_commits(seed: u64) -> Simulation {
    let mut options =
        Options { worker_counts: vec![1; 3], partition_count: 12, ..Options::new(seed, 3) };
    options.cpu.commit_cost = to_millis(2);
    Simulation::new(options)
}

/// Measures the turns of the only worker of `server`.
struct TurnMonitor {
    server: ServerId,
    start_time: Timestamp,
    duration_ms: u32,
}

impl TurnMonitor {
    fn new(server: ServerId) -> Self {
        Self { server, start_time: Timestamp::default(), duration_ms: 0 }
    }

    /// Counts one millisecond. Returns the duration of the current turn so far, in milliseconds.
    fn record_step(&mut self, simulation: &Simulation) -> u32 {
        let worker = simulation.iterate_workers(self.server).next().unwrap();
        let start_time = worker.get_environment().turn.start_time;
        if start_time != self.start_time {
            (self.start_time, self.duration_ms) = (start_time, 0);
        }
        self.duration_ms += 1;
        self.duration_ms
    }
}

#[test]
fn overloaded_workers_suspect_a_failed_server_in_time_and_no_other() {
    for seed in 1..=3 {
        let (mut simulation, failed) = (create_cluster_with_slow_commits(seed), ServerId(2));
        let run_checked_step = |simulation: &mut Simulation| {
            run_overload_step(simulation);
            for server in simulation.list_servers() {
                let is_suspected = count_suspicions(simulation, server) > 0;
                assert!(
                    !(is_suspected && simulation.is_running(server)),
                    "seed {seed}: running server {server} is suspected"
                );
            }
        };
        (0..1500).for_each(|_| run_checked_step(&mut simulation));
        simulation.cut_power(failed);
        // The timeout of 200 ms, and three turns of 64 ms: one before the last frame is read, one
        // before the ping leaves, and one before the check. A turn with more than the minimum of 32
        // commits delays the check further, so its time beyond 64 ms does not count.
        let mut survivors = [1, 3].map(|id| (TurnMonitor::new(ServerId(id)), 400));
        while survivors.iter().any(|&(_, remaining_ms)| remaining_ms > 0) {
            run_checked_step(&mut simulation);
            for (monitor, remaining_ms) in &mut survivors {
                *remaining_ms -= i32::from(monitor.record_step(&simulation) <= 64);
                let worker = simulation.iterate_workers(monitor.server).next().unwrap();
                assert!(
                    *remaining_ms > 0 || worker.get_environment().peers.is_suspected(failed),
                    "seed {seed}: server {} does not suspect server {failed}",
                    monitor.server
                );
            }
        }
    }
}

/// It has the bound of the previous test, and counts the whole duration of every turn.
#[test]
fn overloaded_workers_suspect_a_failed_server_within_400_ms() {
    for seed in 1..=500 {
        let (mut simulation, failed) = (create_cluster_with_slow_commits(seed), ServerId(2));
        (0..1500).for_each(|_| run_overload_step(&mut simulation));
        simulation.cut_power(failed);
        (0..400).for_each(|_| run_overload_step(&mut simulation));
        let suspicion_count = count_suspicions(&simulation, failed);
        assert_eq!(suspicion_count, 2, "seed {seed}: the detection has exceeded 400 ms");
    }
}

/// Without the budget of a turn, a few percent of the seeds have such a turn.
#[test]
fn turns_of_an_overloaded_worker_stay_below_the_failure_timeout() {
    for seed in 1..=500 {
        let mut simulation = create_cluster_with_slow_commits(seed);
        let mut monitors = [1, 2, 3].map(|id| TurnMonitor::new(ServerId(id)));
        for _ in 0..1500 {
            run_overload_step(&mut simulation);
            for monitor in &mut monitors {
                assert!(
                    monitor.record_step(&simulation) < 200,
                    "seed {seed}: a turn of server {} has lasted for the failure timeout",
                    monitor.server
                );
            }
        }
    }
}

/// With long turns, the pre-vote of a learner overlaps those of the members.
#[test]
fn member_grants_the_pre_vote_of_a_learner_only_for_a_longer_log() {
    let mut simulation = create_cluster(Options::new(1, 4));
    let [primary, voter, _] = simulation.get_members(HOME);
    let learner = simulation.find_spare_server(HOME);
    // Without any vote, the partition keeps its epoch.
    let grant_count = Rc::new(Cell::new(0));
    let counter = Rc::clone(&grant_count);
    simulation.set_filter(move |message| match &message.body {
        Body::Peer(PeerMessage::Replication(ReplicationMessage::Vote(vote)))
            if message.partition == HOME =>
        {
            counter.set(
                counter.get() + u64::from(vote.is_granted && vote.candidate.server == learner),
            );
            Verdict::Drop
        }
        _ => Verdict::Deliver,
    });
    simulation.kill_server(primary);
    simulation.run_for(to_millis(50));
    let status = simulation.get_replica_status(voter, HOME).unwrap();
    for extra_entry_count in [0, 1] {
        let request = ReplicationMessage::RequestVote(VoteRequest {
            epoch: status.epoch.to_next(),
            last: LogPosition { index: status.last.index + extra_entry_count, ..status.last },
            kind: ElectionKind::PreVote,
            is_slow: false,
        });
        simulation.inject_message((learner, voter), HOME, &PeerMessage::Replication(request));
        simulation.run_for(to_millis(20));
        assert_eq!(grant_count.get(), extra_entry_count);
    }
}
