//! The length of a cutover in round trips, and a successor that does not take over.

use std::time::Duration;

use stampede_protocol::Transaction;
use stampede_protocol::admin::PlannerRequest;
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::peer::PeerMessage;
use stampede_protocol::replication::ReplicationMessage;
use stampede_sim::{Body, FAILOVER_LIMIT, Message, NetworkOptions, Options, Simulation, Verdict};

use crate::support::{
    HOME, PARTICIPANT, create_cluster, create_deposit, create_transfer, intercept, to_millis,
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

fn create_distant_cluster(seed: u64) -> Simulation {
    let network = NetworkOptions { latency: ROUND_TRIP / 2, ..NetworkOptions::default() };
    create_cluster(Options { network, ..Options::new(seed, 5) })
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

fn is_take_over(message: &Message) -> bool {
    matches!(
        message.body,
        Body::Peer(PeerMessage::Replication(ReplicationMessage::TakeOver { .. }))
    )
}

#[test]
fn cutover_takes_two_and_a_half_round_trips() {
    for seed in 0..4 {
        let mut simulation = create_distant_cluster(seed);
        let [source, backup, _] = simulation.get_members(HOME);
        let target = if seed % 2 == 0 { simulation.find_spare_server(HOME) } else { backup };
        let probe = create_deposit(&simulation, &[HOME]);
        // The client has no connection to the first target, which costs half a round trip more.
        for (server, gap_limit) in [(target, 3.3), (source, 2.8)] {
            let pause = measure_move(&mut simulation, HOME, server, &probe);
            assert_eq!(simulation.find_primary(HOME), Some(server));
            assert!(pause.max_gap < gap_limit, "seed {seed}: {pause:?}");
        }
    }
}

#[test]
fn transfers_wait_for_no_timeout_when_their_home_or_participant_moves() {
    // A transfer takes four round trips. An attempt that the home aborts is repeated.
    for (partition, latency_limit) in [(HOME, 8.0), (PARTICIPANT, 7.0)] {
        let mut simulation = create_distant_cluster(0);
        let (target, probe) =
            (simulation.find_spare_server(partition), create_transfer(&simulation));
        let pause = measure_move(&mut simulation, partition, target, &probe);
        assert_eq!(simulation.find_primary(partition), Some(target));
        assert!(pause.max_latency < latency_limit, "partition {partition}: {pause:?}");
    }
}

#[test]
fn redirected_requests_return_if_the_successor_does_not_take_over() {
    for partition in [HOME, PARTICIPANT] {
        let mut simulation = create_distant_cluster(0);
        let source = simulation.find_primary(partition);
        let (target, probe) =
            (simulation.find_spare_server(partition), create_transfer(&simulation));
        let lost_count = intercept(&mut simulation, Verdict::Drop, is_take_over);
        let pause = measure_move(&mut simulation, partition, target, &probe);
        assert!(lost_count.get() > 0);
        assert_eq!(simulation.find_primary(partition), source);
        assert!(ROUND_TRIP.mul_f64(pause.max_latency) < FAILOVER_LIMIT, "{pause:?}");
        simulation.audit();
    }
}
