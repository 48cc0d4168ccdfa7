//! Neither the long turns of an overload nor the learner of a move prolong a failover.

use std::cell::Cell;
use std::rc::Rc;

use stampede_protocol::Transaction;
use stampede_protocol::id::{LogPosition, ServerId};
use stampede_protocol::peer::PeerMessage;
use stampede_protocol::replication::{ElectionKind, ReplicationMessage, VoteRequest};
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

#[test]
fn overloaded_workers_suspect_a_failed_server_in_time_and_no_other() {
    for seed in 1..=3 {
        let mut options =
            Options { worker_counts: vec![1; 3], partition_count: 12, ..Options::new(seed, 3) };
        options.cpu.commit_cost = to_millis(2);
        let (mut simulation, failed) = (Simulation::new(options), ServerId(2));
        // The timeout of 200 ms, and three turns of 64 ms: one before the last frame is read, one
        // before the ping leaves, and one before the check.
        for time_ms in 0..1500 + 400 {
            if time_ms == 1500 {
                simulation.cut_power(failed);
            }
            run_overload_step(&mut simulation);
            for server in simulation.list_servers() {
                assert!(
                    !simulation.is_running(server) || count_suspicions(&simulation, server) == 0
                );
            }
        }
        assert_eq!(count_suspicions(&simulation, failed), 2, "seed {seed}");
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
