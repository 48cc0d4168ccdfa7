//! The length of a cutover in round trips, and a successor that does not take over.

use std::time::Duration;

use stampede_protocol::Transaction;
use stampede_protocol::admin::PlannerRequest;
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::peer::PeerMessage;
use stampede_protocol::recovery::ReplicaStatus;
use stampede_protocol::replication::ReplicationMessage;
use stampede_sim::{
    Body, DiskCondition, FAILOVER_LIMIT, Message, NetworkOptions, Node, Options, Simulation,
    Verdict,
};

use crate::support::{
    HOME, PARTICIPANT, create_cluster, create_deposit, create_transfer, get_append, intercept,
    read_balances, to_millis,
};

/// Long enough that syncs and turns add only a fraction.
const ROUND_TRIP: Duration = to_millis(10);
const PROBE_INTERVAL: Duration = to_millis(1);
/// The probes before a move, which open the connections and fill the pipeline.
const WARM_UP_PROBE_COUNT: usize = 100;
const PROBE_CLIENT_INDEX: usize = 1;

/// What a client saw of a move, in round trips.
#[derive(Debug)]
struct Pause {
    /// The longest time between two commits.
    max_gap: f64,
    max_latency: f64,
}

fn create_distant_options(seed: u64) -> Options {
    let network = NetworkOptions { latency: ROUND_TRIP / 2, ..NetworkOptions::default() };
    Options { network, ..Options::new(seed, 5) }
}

fn create_distant_cluster(seed: u64) -> Simulation {
    create_cluster(create_distant_options(seed))
}

/// Asks to move `partition` to `target`, and starts `probe` at a fixed interval until the planner
/// answers. Every probe must commit.
fn measure_move(
    simulation: &mut Simulation,
    partition: PartitionId,
    target: ServerId,
    probe: &Transaction,
) -> Pause {
    simulation.execute(PROBE_CLIENT_INDEX, probe).unwrap();
    let (mut request, mut pending, mut commit_times) = (None, Vec::new(), Vec::new());
    let mut max_latency = Duration::ZERO;
    for probe_count in 0.. {
        if probe_count == WARM_UP_PROBE_COUNT {
            let migrate = PlannerRequest::Migrate { partition, target };
            request = Some(simulation.start_planner_request(0, migrate));
        }
        if !request.is_some_and(|request| simulation.has_reply(request)) {
            let ticket = simulation.start_transaction(PROBE_CLIENT_INDEX, probe);
            pending.push((ticket, simulation.get_time()));
        } else if pending.is_empty() {
            break;
        }
        simulation.run_for(PROBE_INTERVAL);
        let answered = pending.extract_if(.., |(ticket, _)| simulation.has_reply(*ticket));
        for (ticket, start) in answered.collect::<Vec<_>>() {
            simulation.wait_for_transaction(ticket).unwrap();
            commit_times.push(simulation.get_time());
            max_latency = max_latency.max(simulation.get_time() - start);
        }
    }
    let max_gap = commit_times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap();
    let [max_gap, max_latency] = [max_gap, max_latency].map(|t| t.div_duration_f64(ROUND_TRIP));
    Pause { max_gap, max_latency }
}

/// Returns whether `message` is a `TakeOver` for a server that `is_receiver` accepts.
fn is_take_over(message: &Message, is_receiver: impl Fn(ServerId) -> bool) -> bool {
    let Body::Peer(PeerMessage::Replication(body)) = &message.body else { return false };
    matches!(body, ReplicationMessage::TakeOver { .. })
        && matches!(message.destination, Node::Server(server) if is_receiver(server))
}

#[test]
fn cutover_takes_one_round_trip_and_one_fetch() {
    for seed in 0..4 {
        let mut simulation = create_distant_cluster(seed);
        let [source, follower, _] = simulation.get_members(HOME);
        let target = if seed % 2 == 0 { simulation.find_spare_server(HOME) } else { follower };
        let probe = create_deposit(&simulation, &[HOME]);
        // The client has no connection to the first target, which costs one more.
        for (server, gap_limit) in [(target, 3.4), (source, 2.4)] {
            let pause = measure_move(&mut simulation, HOME, server, &probe);
            assert_eq!(simulation.find_primary(HOME), Some(server));
            assert!(pause.max_gap < gap_limit, "seed {seed}: {pause:?}");
        }
    }
}

#[test]
fn transfers_wait_for_no_timeout_when_their_home_or_participant_moves() {
    // A transfer takes four round trips. An attempt that the home aborts is repeated, and a new primary fetches (R78).
    for (partition, latency_limit) in [(HOME, 7.5), (PARTICIPANT, 6.5)] {
        let mut simulation = create_distant_cluster(0);
        let (target, probe) =
            (simulation.find_spare_server(partition), create_transfer(&simulation));
        let pause = measure_move(&mut simulation, partition, target, &probe);
        assert_eq!(simulation.find_primary(partition), Some(target));
        assert!(pause.max_latency < latency_limit, "partition {partition}: {pause:?}");
    }
}

#[test]
fn primary_serves_until_the_backlog_of_its_successor_is_gone() {
    let mut simulation = create_distant_cluster(0);
    let [source, target, _] = simulation.get_members(HOME);
    let probe = create_deposit(&simulation, &[HOME]);
    simulation.delay_link(source, target, 10 * ROUND_TRIP);
    let mut request = None;
    for probe_count in 0..30 {
        if probe_count == 10 {
            request = Some(
                simulation
                    .start_planner_request(0, PlannerRequest::Migrate { partition: HOME, target }),
            );
        }
        let ticket = simulation.start_transaction(PROBE_CLIENT_INDEX, &probe);
        simulation.run_for(ROUND_TRIP * 7 / 2);
        assert!(probe_count < 10 || simulation.has_reply(ticket), "probe {probe_count} is late");
    }
    assert_eq!(simulation.find_primary(HOME), Some(source));
    simulation.heal_network();
    simulation.wait_for_planner(request.unwrap()).unwrap();
    assert_eq!(simulation.find_primary(HOME), Some(target));
}

#[test]
fn successor_asks_for_the_votes_that_it_lacks() {
    let mut simulation = create_distant_cluster(0);
    let (target, probe) =
        (simulation.find_spare_server(HOME), create_deposit(&simulation, &[HOME]));
    let lost_count = intercept(&mut simulation, Verdict::Drop, move |message| {
        is_take_over(message, |server| server != target)
    });
    let pause = measure_move(&mut simulation, HOME, target, &probe);
    assert_eq!((lost_count.get(), simulation.find_primary(HOME)), (2, Some(target)));
    assert!(pause.max_gap < 4.0, "{pause:?}");
}

#[test]
fn move_ends_through_another_member_if_every_cutover_of_the_source_fails() {
    for partition in [HOME, PARTICIPANT] {
        let mut simulation = create_distant_cluster(0);
        let [source, ..] = simulation.get_members(partition);
        let (target, probe) =
            (simulation.find_spare_server(partition), create_transfer(&simulation));
        let lost_count = intercept(&mut simulation, Verdict::Drop, move |message| {
            message.source == source.into() && is_take_over(message, |server| server == target)
        });
        let pause = measure_move(&mut simulation, partition, target, &probe);
        assert!(lost_count.get() > 0);
        assert_eq!(simulation.find_primary(partition), Some(target));
        assert!(ROUND_TRIP.mul_f64(pause.max_latency) < FAILOVER_LIMIT, "{pause:?}");
        simulation.audit();
    }
}

/// The follower compares its log with the primary's. The successor lacks the last committed entry, and
/// is a candidate for the same epoch when that vote arrives.
#[test]
fn vote_of_a_handover_does_not_elect_a_candidate_with_a_shorter_log() {
    let mut simulation = create_distant_cluster(0);
    let [source, target, follower] = simulation.get_members(HOME);
    intercept(&mut simulation, Verdict::Drop, move |message| {
        message.destination == target.into() && get_append(message, HOME).is_some()
    });
    simulation.execute(0, &create_deposit(&simulation, &[HOME])).unwrap();
    let successor = simulation.get_replica_status(target, HOME).unwrap().member;
    for server in [target, follower] {
        let ReplicaStatus { epoch, last, .. } =
            simulation.get_replica_status(server, HOME).unwrap();
        let notice = ReplicationMessage::TakeOver { epoch, successor, last };
        simulation.inject_message((source, server), HOME, &PeerMessage::Replication(notice));
    }
    simulation.run_for(3 * ROUND_TRIP);
    assert_ne!(simulation.find_primary(HOME), Some(target));
    simulation.clear_filter();
    assert_eq!(read_balances(&mut simulation), [1, 0]);
}

#[test]
fn uncommitted_entries_do_not_count_as_the_lag_of_the_target() {
    let mut options = create_distant_options(0);
    // More than the probes of the target's extra delay, and less than those of a round trip.
    options.settings.caught_up_bytes = 600;
    let mut simulation = create_cluster(options);
    let [source, ..] = simulation.get_members(HOME);
    let (target, probe) =
        (simulation.find_spare_server(HOME), create_deposit(&simulation, &[HOME]));
    simulation.delay_link(source, target, 3 * PROBE_INTERVAL);
    measure_move(&mut simulation, HOME, target, &probe);
    assert_eq!(simulation.find_primary(HOME), Some(target));
}

#[test]
fn follower_does_not_vote_for_a_successor_that_it_suspects() {
    let mut simulation = create_distant_cluster(0);
    let [source, target, follower] = simulation.get_members(HOME);
    let successor = simulation.get_replica_status(target, HOME).unwrap().member;
    simulation.kill_server(target);
    simulation.run_for(FAILOVER_LIMIT);
    let ReplicaStatus { epoch, last, .. } = simulation.get_replica_status(follower, HOME).unwrap();
    let notice = ReplicationMessage::TakeOver { epoch, successor, last };
    simulation.inject_message((source, follower), HOME, &PeerMessage::Replication(notice));
    simulation.run_for(3 * ROUND_TRIP);
    assert_eq!(simulation.get_replica_status(follower, HOME).unwrap().epoch, epoch);
}

/// The rejection of a repeated round overtakes the acknowledgements that wait for the disks.
#[test]
fn primary_votes_for_its_successor_when_a_rejection_deposes_it() {
    let mut simulation = create_distant_cluster(0);
    let [source, target, follower] = simulation.get_members(HOME);
    let probe = create_deposit(&simulation, &[HOME]);
    let notice_count =
        intercept(&mut simulation, Verdict::Deliver, |message| is_take_over(message, |_| true));
    for probe_count in 0..10 * WARM_UP_PROBE_COUNT {
        if probe_count == WARM_UP_PROBE_COUNT {
            simulation
                .start_planner_request(0, PlannerRequest::Migrate { partition: HOME, target });
        }
        if notice_count.get() > 0 {
            break;
        }
        simulation.start_transaction(PROBE_CLIENT_INDEX, &probe);
        simulation.run_for(PROBE_INTERVAL);
    }
    for server in [target, follower] {
        simulation.set_disk_condition(server, DiskCondition::Stalled);
    }
    let vote_count = intercept(&mut simulation, Verdict::Deliver, move |message| {
        message.source == source.into()
            && message.partition == HOME
            && matches!(&message.body,
                Body::Peer(PeerMessage::Replication(ReplicationMessage::Vote(vote)))
                    if vote.is_granted && !vote.is_pre_vote && vote.candidate.server == target)
    });
    simulation.run_for(simulation.get_options().settings.retransmit_interval + 5 * ROUND_TRIP);
    assert_ne!(vote_count.get(), 0);
    for server in [target, follower] {
        simulation.set_disk_condition(server, DiskCondition::Healthy);
    }
    simulation.run_for(3 * ROUND_TRIP);
    assert_eq!(simulation.find_primary(HOME), Some(target));
}
