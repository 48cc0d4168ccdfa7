//! Heartbeats tell a slow server from a failed one (R51), and do not grow with the cluster.

use std::collections::BTreeSet;
use std::time::Duration;

use stampede_protocol::admin::PlannerRequest;
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::peer::PeerMessage;
use stampede_sim::{Body, FAILOVER_LIMIT, Node, Options, Simulation, Verdict};

use crate::support::{HOME, create_cluster, create_deposit, intercept, to_millis};

#[test]
fn late_votes_cause_no_lasting_pings_between_servers_without_a_shared_partition() {
    let options = Options { partition_count: 9, scatter_width: 2, ..Options::new(1, 9) };
    let mut simulation = create_cluster(options);
    let mut sharing_pairs = BTreeSet::<(Node, Node)>::new();
    for partition in simulation.list_partitions() {
        let members = simulation.get_members(partition).map(Node::from);
        sharing_pairs.extend(members.iter().flat_map(|&first| members.map(|other| (first, other))));
    }
    let get_primary = |partition| simulation.find_primary(partition).unwrap();
    let home_server = get_primary(HOME);
    let participant = (0..9).map(PartitionId).find(|&partition| {
        !sharing_pairs.contains(&(home_server.into(), get_primary(partition).into()))
    });
    let participant = participant.unwrap();
    let participant_server = get_primary(participant);
    let deposit = create_deposit(&simulation, &[HOME, participant]);
    simulation.execute(0, &deposit).unwrap();

    simulation.delay_link(participant_server, home_server, to_millis(200));
    let ticket = simulation.start_transaction(0, &deposit);
    simulation.run_for(to_millis(500));
    assert!(simulation.count_marks("participant silent") > 0);
    simulation.heal_network();
    simulation.wait_for_transaction(ticket).unwrap();
    simulation.run_for(to_millis(1000));

    let ping_count = intercept(&mut simulation, Verdict::Deliver, move |message| {
        matches!(message.body, Body::Peer(PeerMessage::Ping(_)))
            && !sharing_pairs.contains(&(message.source, message.destination))
    });
    simulation.run_for(to_millis(1000));
    assert_eq!(ping_count.get(), 0);
}

/// A route without a primary would be newer than the planner's, and keep the server unready.
#[test]
fn follower_that_suspects_its_primary_during_a_rejoin_keeps_a_route_to_it() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let [primary, first, second] = simulation.get_members(HOME);
    intercept(&mut simulation, Verdict::Drop, move |message| {
        matches!(message.body, Body::Peer(PeerMessage::Pong(_)))
            && (message.source, message.destination) == (primary.into(), first.into())
    });
    simulation.run_for(to_millis(700));
    simulation.restart_server(second);
    simulation.run_for(to_millis(300));
    for worker in simulation.iterate_workers(first) {
        assert!(worker.get_routing().get_route(HOME).unwrap().primary.is_some());
    }
    simulation.audit();
}

#[test]
fn stalled_worker_keeps_its_roles_until_the_progress_timeout() {
    for (is_loaded, stall_ms) in [(false, 450), (true, 450), (false, 3000), (true, 3000)] {
        let mut simulation =
            create_cluster(Options { worker_counts: vec![1; 3], ..Options::new(1, 3) });
        if is_loaded {
            simulation.start_workload(Default::default());
        }
        simulation.run_for(to_millis(1000));
        let election_count = simulation.count_marks("primary elected");
        simulation.stall_worker(simulation.get_members(HOME)[0], 0, to_millis(stall_ms));
        let gap = simulation.measure_commit_gap(0, to_millis(1500));
        assert!(gap <= FAILOVER_LIMIT, "commits paused for {gap:?}, is_loaded={is_loaded}");
        let has_election = simulation.count_marks("primary elected") > election_count;
        assert_eq!(has_election, stall_ms > 600, "stall_ms={stall_ms}, is_loaded={is_loaded}");
        simulation.audit();
    }
}

#[test]
fn server_that_pauses_repeatedly_causes_elections_only_once_and_still_fails_over_in_time() {
    let (mut simulation, noisy) = (Simulation::new(Options::new(1, 3)), ServerId(2));
    let election_counts = [(); 8].map(|()| {
        simulation.pause_server(noisy);
        simulation.run_for(to_millis(300));
        simulation.resume_server(noisy);
        simulation.run_for(Duration::from_secs(60));
        simulation.count_marks("primary elected")
    });
    assert_eq!(election_counts, [election_counts[0]; 8]);
    simulation.cut_power(noisy);
    let gap = simulation.measure_commit_gap(0, to_millis(1500));
    assert!(gap < to_millis(600), "commits paused for {gap:?}");
}

#[test]
fn idle_workers_sleep_until_a_heartbeat_is_missing() {
    let mut simulation =
        create_cluster(Options { worker_counts: vec![1; 3], ..Options::new(1, 3) });
    simulation.run_for(to_millis(5000));
    let get_environment = |simulation: &Simulation| {
        let environment = simulation.iterate_workers(ServerId(2)).next().unwrap().get_environment();
        (environment.turn.start_time, environment.peers.is_suspected(ServerId(3)))
    };
    let mut active_periods = BTreeSet::new();
    for _ in 0..1000 {
        simulation.run_for(to_millis(10));
        active_periods.insert(get_environment(&simulation).0);
    }
    assert!(active_periods.len() < 200, "{} of 1,000 periods have a turn", active_periods.len());
    simulation.cut_power(ServerId(3));
    simulation.run_for(to_millis(210));
    assert!(get_environment(&simulation).1, "server 3 is not suspected");
}

#[test]
fn lagging_server_that_a_quorum_needs_causes_no_further_election() {
    let mut simulation = create_cluster(Options::new(1, 5));
    let [primary, distant, _] = simulation.get_members(HOME);
    simulation.call_planner(PlannerRequest::SetPinned(HOME, true)).unwrap();
    simulation.run_for(to_millis(3000));
    for peer in simulation.list_servers() {
        simulation.delay_link(distant, peer, to_millis(350));
        simulation.delay_link(peer, distant, to_millis(350));
    }
    simulation.kill_server(primary);
    simulation.run_for(to_millis(3000));
    let deposit = create_deposit(&simulation, &[HOME]);
    for _ in 0..6 {
        let start = simulation.get_time();
        simulation.execute(0, &deposit).unwrap();
        assert!(simulation.get_time() - start <= FAILOVER_LIMIT);
    }
    simulation.audit();
}

/// Returns the longest commit gap of any partition of three servers after `apply_fault`.
fn measure_gap_after(seed: u64, apply_fault: impl FnOnce(&mut Simulation)) -> Duration {
    let mut simulation = create_cluster(Options { partition_count: 12, ..Options::new(seed, 3) });
    simulation.run_for(to_millis(2500 + 37 * seed));
    simulation.start_workload(Default::default());
    simulation.run_for(to_millis(200));
    apply_fault(&mut simulation);
    simulation.measure_commit_gap(0, to_millis(4000))
}

#[test]
fn commits_continue_beside_one_slow_link_or_disk() {
    let mut gaps = Vec::new();
    for (delay_ms, seed) in [50, 150, 300, 450, 700, 2000].into_iter().zip(1..) {
        let delay = to_millis(delay_ms);
        gaps.push([
            measure_gap_after(seed, |simulation| {
                simulation.delay_link(ServerId(1), ServerId(2), delay)
            }),
            measure_gap_after(seed, |simulation| simulation.set_sync_delay(ServerId(1), delay)),
        ]);
    }
    assert!(gaps.as_flattened().iter().all(|&gap| gap <= FAILOVER_LIMIT), "{gaps:?}");
}
