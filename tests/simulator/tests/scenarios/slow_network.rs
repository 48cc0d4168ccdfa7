//! A slow network causes no resends, and a slow server delays a failover as little as possible.

mod inbound_link;

use std::time::Duration;

use stampede_protocol::Transaction;
use stampede_protocol::commit::CommitBody;
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::mutation::Space;
use stampede_sim::{FAILOVER_LIMIT, Options, Simulation, Verdict, WorkloadOptions};

use crate::support::*;

#[test]
fn commit_messages_are_not_repeated_while_they_queue() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let transfer = create_transfer(&simulation);
    simulation.execute(0, &transfer).unwrap();
    simulation.run_for(to_millis(1000));
    let servers = simulation.list_servers();
    for delay_ms in [100, 200] {
        for &source in &servers {
            for &destination in servers.iter().filter(|&&server| server != source) {
                simulation.delay_link(source, destination, to_millis(delay_ms));
            }
        }
        simulation.run_for(to_millis(2000));
    }
    let initial_count = simulation.count_marks("commit resent");
    simulation.execute(0, &transfer).unwrap();
    simulation.run_for(to_millis(3000));
    // The acknowledgement needs a round of the participant, and so more than one round trip.
    let resend_count = simulation.count_marks("commit resent") - initial_count;
    assert!(resend_count <= 4, "a Commit was repeated {resend_count} times");
}

#[test]
fn timeouts_follow_the_latency_of_votes() {
    let mut options = Options::new(1, 3);
    options.network.latency = to_millis(20);
    let mut simulation = create_cluster(options);
    let transfer = create_transfer(&simulation);
    let mut count_resends = || {
        let count_marks = |simulation: &Simulation| {
            ["commit resent", "inquiry answered commit"].map(|name| simulation.count_marks(name))
        };
        let start_count: u64 = count_marks(&simulation).iter().sum();
        for _ in 0..40 {
            simulation.execute(0, &transfer).unwrap();
        }
        simulation.run_for(to_millis(500));
        count_marks(&simulation).iter().sum::<u64>() - start_count
    };
    assert!(count_resends() > 0, "the first timeout of 50 ms is below two round trips");
    assert_eq!(count_resends(), 0);
}

#[test]
fn commit_acknowledgement_shares_the_packet_of_the_next_vote_or_leaves_after_a_bounded_wait() {
    let mut options = Options {
        worker_counts: vec![1; 9],
        partition_count: 9,
        scatter_width: 2,
        network_delay: to_millis(10),
        ..Options::new(1, 9)
    };
    // A forwarded vote takes another connection than the acknowledgement.
    options.settings.min_forwarding_round_trip = Duration::MAX;
    let mut simulation = create_cluster(options);
    let home_members = simulation.get_members(HOME);
    let is_separate = |id: &PartitionId| !home_members.contains(&simulation.get_members(*id)[0]);
    let participant = simulation.list_partitions().into_iter().find(is_separate).unwrap();
    let deposit = create_deposit(&simulation, &[HOME, participant]);
    let count = intercept(&mut simulation, Verdict::Deliver, |message| {
        matches!(get_commit_body(message), Some(CommitBody::Acknowledge))
    });
    simulation.execute(0, &deposit).unwrap();
    simulation.run_until(to_millis(50), |simulation| {
        simulation.count_records(participant, Space::Intents) == 0
    });
    let mut read = Transaction::new();
    read.get((TABLE, &simulation.find_key(participant)));
    simulation.execute(0, &read).unwrap();
    assert_eq!(count.get(), 0, "the round of the read has released it, but it waits for a packet");
    simulation.execute(0, &deposit).unwrap();
    assert_eq!(count.get(), 1);
    simulation.run_for(to_millis(45));
    assert_eq!(count.get(), 2);
    assert_eq!(simulation.count_marks("commit resent"), 0);
}

/// Adds `delay` to all that `slow` sends to its peers, once they have measured their distance.
pub fn delay_server(simulation: &mut Simulation, slow: ServerId, delay: Duration) {
    simulation.run_for(to_millis(300));
    // A sudden step would be a silence.
    for step in 1..=4 {
        for peer in simulation.list_servers() {
            simulation.delay_link(slow, peer, delay * step / 4);
        }
        simulation.run_for(to_millis(400));
    }
}

#[test]
fn server_fails_over_in_time_beside_one_with_lasting_jitter() {
    // Server 1 runs the planner at first.
    for (slow, crashed) in [(2, 1), (2, 3), (3, 5), (5, 4)] {
        let (slow, crashed) = (ServerId(slow), ServerId(crashed));
        let options = Options { partition_count: 20, ..Options::new(1, 5) };
        let mut simulation = Simulation::new(options);
        simulation.run_for(to_millis(500));
        simulation.add_jitter(slow, to_millis(150));
        simulation.run_for(Duration::from_secs(5));
        simulation.cut_power(crashed);
        let gap = simulation.measure_commit_gap(0, to_millis(3000));
        assert!(gap <= FAILOVER_LIMIT, "server {slow} is slow and {crashed} failed: {gap:?}");
        simulation.audit();
    }
}

#[test]
fn slow_server_campaigns_last_and_its_late_vote_counts() {
    for slow_index in [1, 2] {
        let mut simulation = create_cluster(Options::new(1, 3));
        let members = simulation.get_members(HOME);
        delay_server(&mut simulation, members[slow_index], to_millis(190));
        let get_epoch = |simulation: &Simulation| {
            simulation.get_replica_status(members[1], HOME).unwrap().epoch
        };
        let old_epoch = get_epoch(&simulation);
        simulation.kill_server(members[0]);
        let primary = wait_for_new_primary(&mut simulation, HOME, members[0]);
        assert_eq!(
            (primary, get_epoch(&simulation)),
            (members[3 - slow_index], old_epoch.to_next())
        );
    }
}

#[test]
fn vote_that_waits_for_a_slow_follower_restarts_no_attempt() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let [primary, slow, crashed] = simulation.get_members(PARTICIPANT);
    simulation.migrate(HOME, primary);
    delay_server(&mut simulation, slow, to_millis(160));
    simulation.kill_server(crashed);
    simulation.run_for(to_millis(1000));
    simulation.execute(0, &create_transfer(&simulation)).unwrap();
    assert!(simulation.count_marks("vote waits for a slow backup") > 0);
    assert_eq!(simulation.count_marks("participant silent"), 0);
}

#[test]
fn handover_from_a_slow_primary_needs_one_election() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let [slow, target, _] = simulation.get_members(HOME);
    delay_server(&mut simulation, slow, to_millis(150));
    simulation.start_workload(WorkloadOptions::default());
    simulation.run_for(to_millis(500));
    simulation.migrate(HOME, target);
    assert_eq!(simulation.count_marks("handover abandoned"), 0);
    simulation.audit();
}
