//! A slow network causes no resends, and a slow server loses its primary roles and delays a
//! failover as little as possible.

mod inbound_link;

use std::collections::BTreeSet;
use std::time::Duration;

use stampede_protocol::Transaction;
use stampede_protocol::admin::PlannerRequest;
use stampede_protocol::commit::CommitBody;
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::mutation::Space;
use stampede_sim::{Options, Simulation, Verdict, WorkloadOptions};

use crate::support::*;

const SERVER_COUNT: u32 = 6;

/// Delays all that the first `slow_count` servers send to their peers by 27 ms.
fn set_slow_servers(simulation: &mut Simulation, slow_count: u32) {
    for id in 1..=SERVER_COUNT {
        let delay = Duration::from_millis(if id <= slow_count { 27 } else { 0 });
        for peer in simulation.list_servers() {
            simulation.delay_link(ServerId(id), peer, delay);
        }
    }
}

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

#[test]
fn server_is_demoted_for_repeated_stalls_but_not_for_one() {
    let options = Options::new(1, SERVER_COUNT as usize);
    let mut simulation =
        Simulation::new(Options { partition_count: 24, network_delay: to_millis(3), ..options });
    let server = ServerId(2);
    let primaries = list_primaries(&simulation, server);
    simulation.stall_worker(server, 0, to_millis(150));
    simulation.run_for(Duration::from_secs(5));
    assert_eq!(list_primaries(&simulation, server), primaries);
    for _ in 0..8 {
        simulation.stall_worker(server, 0, to_millis(80));
        simulation.run_for(Duration::from_secs(1));
    }
    assert_eq!(list_primaries(&simulation, server), []);
    let substitutes: BTreeSet<_> =
        primaries.iter().map(|&id| simulation.find_primary(id)).collect();
    assert!(substitutes.len() >= 3, "{} roles went to {substitutes:?}", primaries.len());
}

/// Lets the first `stalled_count` servers run for 3 ms in every 43, for a second. Returns the servers
/// that have no primary afterward.
fn list_demoted_after_stalls(server_count: u32, stalled_count: u32) -> Vec<ServerId> {
    let options = Options { partition_count: 24, ..Options::new(1, server_count as usize) };
    let mut simulation = Simulation::new(options);
    simulation.run_for(Duration::from_secs(2));
    let servers = (1..=stalled_count).map(ServerId);
    for _ in 0..23 {
        servers.clone().for_each(|server| simulation.pause_server(server));
        simulation.run_for(to_millis(40));
        servers.clone().for_each(|server| simulation.resume_server(server));
        simulation.run_for(to_millis(3));
    }
    list_servers_without_primaries(&simulation)
}

fn list_servers_without_primaries(simulation: &Simulation) -> Vec<ServerId> {
    let mut servers = simulation.list_servers();
    servers.retain(|&server| list_primaries(simulation, server).is_empty());
    servers
}

#[test]
fn server_that_rarely_runs_is_demoted_within_a_second_unless_all_stall() {
    assert_eq!(list_demoted_after_stalls(SERVER_COUNT, 1), [ServerId(1)]);
    assert_eq!(list_demoted_after_stalls(SERVER_COUNT, SERVER_COUNT), []);
}

#[test]
fn server_that_rarely_runs_is_demoted_in_a_cluster_of_three_or_four() {
    for server_count in [4, 3] {
        assert_eq!(list_demoted_after_stalls(server_count, 1), [ServerId(1)]);
        assert_eq!(list_demoted_after_stalls(server_count, 2), []);
    }
}

#[test]
fn rare_stalls_demote_no_server_of_three() {
    let options =
        Options { partition_count: 12, network_delay: to_millis(3), ..Options::new(1, 3) };
    let mut simulation = Simulation::new(options);
    for _ in 0..8 {
        simulation.stall_worker(ServerId(2), 0, to_millis(80));
        simulation.run_for(Duration::from_secs(1));
    }
    assert_eq!(list_servers_without_primaries(&simulation), []);
}

#[test]
fn server_with_late_pongs_is_demoted_in_a_cluster_of_three_or_four() {
    for server_count in [4, 3] {
        let options = Options { partition_count: 12, ..Options::new(1, server_count) };
        let mut simulation = Simulation::new(options);
        simulation.start_workload(WorkloadOptions::default());
        delay_server(&mut simulation, ServerId(1), to_millis(80));
        simulation.run_for(Duration::from_secs(5));
        assert_eq!(list_servers_without_primaries(&simulation), [ServerId(1)]);
        simulation.audit();
    }
}

/// An expected failure: see docs/known-issues.md. Jitter of 1 ms gives a network delay of 3 ms.
#[test]
#[should_panic(expected = "the slow server keeps its primaries")]
fn small_network_delay_at_every_server_prevents_no_demotion() {
    let options =
        Options { partition_count: 12, network_delay: to_millis(3), ..Options::new(1, 3) };
    let mut simulation = Simulation::new(options);
    simulation.start_workload(WorkloadOptions::default());
    delay_server(&mut simulation, ServerId(1), to_millis(80));
    simulation.run_for(Duration::from_secs(5));
    assert_eq!(
        list_servers_without_primaries(&simulation),
        [ServerId(1)],
        "the slow server keeps its primaries"
    );
}

#[test]
fn demotion_of_a_recovered_or_failed_server_prevents_no_other() {
    let (first, second) = (ServerId(2), ServerId(3));
    for (server_count, has_failed) in [(3, false), (5, false), (5, true)] {
        let options = Options { partition_count: 15, ..Options::new(1, server_count) };
        let mut simulation = Simulation::new(options);
        delay_server(&mut simulation, first, to_millis(27));
        simulation.run_for(Duration::from_secs(5));
        assert_eq!(list_servers_without_primaries(&simulation), [first]);
        delay_server(&mut simulation, first, Duration::ZERO);
        if has_failed {
            simulation.kill_server(first);
        }
        delay_server(&mut simulation, second, to_millis(27));
        simulation.run_for(Duration::from_secs(5));
        assert_eq!(list_servers_without_primaries(&simulation), [first]);
        simulation.run_for(Duration::from_secs(10));
        let expected = if has_failed { vec![first, second] } else { vec![second] };
        assert_eq!(list_servers_without_primaries(&simulation), expected, "of {server_count}");
    }
}

#[test]
fn roles_of_a_demoted_server_go_to_several_substitutes() {
    let options = Options { partition_count: 24, ..Options::new(1, SERVER_COUNT as usize) };
    let mut simulation = Simulation::new(options);
    let server = ServerId(2);
    let primaries = list_primaries(&simulation, server);
    simulation.stall_worker(server, 0, Duration::from_millis(150));
    simulation.run_for(Duration::from_secs(5));
    assert_eq!(list_primaries(&simulation, server), primaries, "one stall demotes nobody");
    delay_server(&mut simulation, server, Duration::from_millis(80));
    simulation.run_for(Duration::from_secs(5));
    assert_eq!(list_primaries(&simulation, server), []);
    let substitutes: BTreeSet<_> =
        primaries.iter().map(|&id| simulation.find_primary(id)).collect();
    assert!(substitutes.len() >= 3, "{} roles went to {substitutes:?}", primaries.len());
}

#[test]
fn slow_server_is_demoted_for_longer_each_time_and_keeps_a_pinned_role() {
    let options = Options { partition_count: 24, ..Options::new(1, SERVER_COUNT as usize) };
    let mut simulation = Simulation::new(options);
    let (slow, second_slow) = (ServerId(1), ServerId(2));
    let primaries = list_primaries(&simulation, slow);
    simulation.call_planner(PlannerRequest::SetPinned(primaries[0], true)).unwrap();
    // The servers measure their distances first.
    simulation.run_for(Duration::from_millis(300));

    set_slow_servers(&mut simulation, 1);
    simulation.run_for(to_millis(800));
    set_slow_servers(&mut simulation, 0);
    simulation.run_for(Duration::from_secs(4));
    assert_eq!(list_primaries(&simulation, slow), primaries, "a brief delay demotes nobody");

    for demotion_s in [60, 120] {
        set_slow_servers(&mut simulation, 1);
        simulation.run_for(Duration::from_secs(5));
        assert_eq!(list_primaries(&simulation, slow), primaries[..1]);
        set_slow_servers(&mut simulation, 2);
        simulation.run_for(Duration::from_secs(demotion_s - 10));
        assert_eq!(list_primaries(&simulation, slow), primaries[..1]);
        assert!(list_primaries(&simulation, second_slow).len() >= 4, "one in five at most");
        set_slow_servers(&mut simulation, 0);
        simulation.run_for(Duration::from_secs(11));
        assert_eq!(list_primaries(&simulation, slow), primaries);
    }
}

/// Adds `delay` to all that `slow` sends to its peers, once they have measured their distance.
fn delay_server(simulation: &mut Simulation, slow: ServerId, delay: Duration) {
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
fn server_with_jitter_is_demoted_without_traffic_and_another_fails_over_in_time() {
    // Server 1 runs the planner at first. Its successor must not return the roles.
    for (slow, crashed) in [(2, 1), (2, 3), (3, 5), (5, 4)] {
        let (slow, crashed) = (ServerId(slow), ServerId(crashed));
        let options = Options { partition_count: 20, ..Options::new(1, 5) };
        let mut simulation = Simulation::new(options);
        simulation.run_for(to_millis(500));
        simulation.add_jitter(slow, to_millis(150));
        simulation.run_for(Duration::from_secs(5));
        assert_eq!(list_primaries(&simulation, slow), []);
        simulation.cut_power(crashed);
        let gap = simulation.measure_commit_gap(0, to_millis(3000));
        assert!(gap < to_millis(800), "server {slow} is slow and {crashed} failed: {gap:?}");
        assert_eq!(list_primaries(&simulation, slow), []);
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

#[test]
fn server_that_alone_has_load_is_not_demoted_for_its_delay() {
    let options = Options { partition_count: 24, ..Options::new(1, SERVER_COUNT as usize) };
    let mut simulation = Simulation::new(options);
    let primaries = list_primaries(&simulation, ServerId(1));
    let mut read = Transaction::new();
    read.get((TABLE, &simulation.find_key(primaries[0])));
    let mut read_for = |duration_ms, slow_count| {
        set_slow_servers(&mut simulation, slow_count);
        for _ in 0..duration_ms / 4 {
            simulation.start_transaction(0, &read);
            simulation.run_for(to_millis(4));
        }
    };
    read_for(1500, 0);
    read_for(5000, 1);
    assert_eq!(list_primaries(&simulation, ServerId(1)), primaries);
}

#[test]
fn slow_server_takes_the_lost_copies_of_its_zone() {
    let options =
        Options { zone_count: 3, partition_count: 24, ..Options::new(1, SERVER_COUNT as usize) };
    let mut simulation = Simulation::new(options);
    let (slow, lost) = (ServerId(2), ServerId(5));
    simulation.run_for(Duration::from_secs(2));
    delay_server(&mut simulation, slow, Duration::from_millis(27));
    simulation.run_for(Duration::from_secs(5));
    assert_eq!(list_primaries(&simulation, slow), [], "it is demoted");
    let partition = list_primaries(&simulation, lost)[0];
    simulation.kill_server(lost);
    simulation.wait_until_healthy();
    assert!(simulation.get_members(partition).contains(&slow));
}
