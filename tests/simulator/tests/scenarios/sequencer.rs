//! The sequencer's members under faults, and what waits for a fetch (R71 to R78, R81, R84, R85).
//!
//! The simulator also checks the order of fetches after every turn.

mod transactions;
mod upgrade;

use std::time::Duration;

use stampede_protocol::admin::PlannerRequest;
use stampede_protocol::admin::status::Severity;
use stampede_protocol::error::ErrorCode;
use stampede_protocol::id::ServerId;
use stampede_protocol::peer::PeerMessage;
use stampede_protocol::time::CommitTimestamp;
use stampede_sim::{Body, DiskCondition, DiskDamage, Message, Options, Simulation, Verdict};
use stampede_worker::{Durability, NotReady};

use crate::support::*;

const HOUR_US: i64 = 3_600_000_000;

/// Each server trusts its own wall clock, and those differ by seconds.
fn create_skewed_options(seed: u64, server_count: usize) -> Options {
    let mut options =
        Options { max_wall_clock_skew: Duration::from_secs(5), ..Options::new(seed, server_count) };
    options.settings.max_clock_offset = Duration::MAX;
    options
}

fn list_members(simulation: &Simulation) -> Vec<ServerId> {
    simulation.get_sequencer_configuration().members
}

fn is_sequencer_message(message: &Message) -> bool {
    matches!(message.body, Body::Peer(PeerMessage::Sequencer(_)))
}

fn commit_deposit(simulation: &mut Simulation) -> CommitTimestamp {
    simulation.execute(0, &create_deposit(simulation, &[HOME])).unwrap().timestamp
}

/// Returns a cluster of nine servers whose only data partition and whose planner are on no member of the sequencer.
fn create_cluster_with_separate_members() -> Simulation {
    let mut simulation = create_cluster(Options { partition_count: 1, ..Options::new(1, 9) });
    simulation.call_planner(PlannerRequest::SetBalancingPaused(true)).unwrap();
    simulation.move_copies(HOME, &[1, 2, 3].map(ServerId));
    assert!(list_members(&simulation).iter().all(|member| member.0 > 3));
    simulation
}

#[test]
fn idle_cluster_sends_no_fetch() {
    let mut simulation = create_cluster(Options::new(1, 12));
    commit_deposit(&mut simulation);
    simulation.run_for(Duration::from_secs(2));
    let count = intercept(&mut simulation, Verdict::Deliver, is_sequencer_message);
    simulation.run_for(Duration::from_secs(20));
    assert_eq!(count.get(), 0);
    commit_deposit(&mut simulation);
    assert!(count.get() > 0);
}

#[test]
fn commits_continue_without_two_members_which_the_planner_replaces() {
    for is_paused in [false, true] {
        let mut simulation = create_cluster_with_separate_members();
        simulation.start_workload(Default::default());
        let failed = list_members(&simulation)[..2].to_vec();
        for &server in &failed {
            if is_paused { simulation.pause_server(server) } else { simulation.cut_power(server) }
        }
        let gap = simulation.measure_commit_gap(0, Duration::from_secs(1));
        assert!(gap < to_millis(20), "commits paused for {gap:?}");
        let duration = simulation.wait_until("both are replaced", |simulation| {
            list_members(simulation).iter().all(|member| !failed.contains(member))
        });
        assert!(duration < simulation.get_options().settings.repair_delay / 2, "{duration:?}");
        assert_eq!(list_members(&simulation).len(), 5);
        simulation.audit();
    }
}

#[test]
fn large_cluster_with_skewed_clocks_keeps_its_order_through_the_loss_of_a_zone() {
    let options = Options { zone_count: 3, partition_count: 12, ..create_skewed_options(1, 12) };
    let mut simulation = create_loaded_cluster(options);
    let find_zone = |server: &ServerId| server.0 % 3;
    let members = list_members(&simulation);
    let count_members =
        |zone: &u32| members.iter().filter(|server| find_zone(server) == *zone).count();
    let zone = (0..3).max_by_key(count_members).unwrap();
    assert_eq!(count_members(&zone), 2);
    for server in simulation.list_servers().into_iter().filter(|server| find_zone(server) == zone) {
        simulation.cut_power(server);
    }
    assert_commits_continue(&mut simulation, 0);
    simulation.audit();
}

#[test]
fn three_lost_members_stop_writes_until_an_operator_recovers_the_sequencer() {
    let mut simulation = create_cluster_with_separate_members();
    let before = commit_deposit(&mut simulation);
    list_members(&simulation)[..3].iter().for_each(|&server| simulation.cut_power(server));
    let failure = simulation.execute(0, &create_deposit(&simulation, &[HOME])).unwrap_err();
    assert_eq!(failure.error.code, ErrorCode::Unavailable);
    assert!(failure.is_retryable() && failure.error.message.contains("sequencer"), "{failure:?}");
    let status = simulation.fetch_cluster_status();
    assert_eq!(status.sequencer.map(|sequencer| sequencer.missing_members.len()), Some(3));
    assert_eq!(
        (status.problems[0].severity, &*status.problems[0].summary),
        (Severity::Critical, "the sequencer has no quorum")
    );

    simulation
        .list_servers()
        .into_iter()
        .for_each(|server| simulation.step_wall_clock(server, -HOUR_US));
    simulation.recover_sequencer();
    assert!(commit_deposit(&mut simulation) > before);
    assert_eq!(
        simulation.read_row((TABLE, &simulation.find_key(HOME))).unwrap().get_integer(FIELD),
        Some(2)
    );
    simulation.audit();
}

#[test]
fn power_cut_of_all_servers_needs_no_planner_and_one_member_may_be_missing_or_old() {
    for is_missing in [false, true] {
        let mut simulation = create_cluster_with_separate_members();
        let damaged = list_members(&simulation)[0];
        let old_disk = simulation.snapshot_disk(damaged);
        simulation.run_for(Duration::from_secs(10));
        let mut read = stampede_protocol::Transaction::new();
        read.get((TABLE, &simulation.find_key(HOME)));
        // No log holds the timestamp of a read.
        let before = simulation.execute(0, &read).unwrap().timestamp;

        simulation.list_servers().into_iter().for_each(|server| simulation.cut_power(server));
        simulation.damage_disk(damaged, DiskDamage::RollBack(old_disk));
        intercept(&mut simulation, Verdict::Drop, |message| {
            matches!(message.body, Body::Peer(PeerMessage::Planner(..)))
        });
        for server in simulation.list_servers() {
            simulation.step_wall_clock(server, -HOUR_US);
            if server != damaged || !is_missing {
                simulation.start_server(server);
            }
        }
        assert!(commit_deposit(&mut simulation) > before);
        simulation.audit();
    }
}

#[test]
fn members_await_their_ceilings_although_a_host_clock_is_ahead() {
    for fast_index in 0..3 {
        let mut simulation = create_cluster(Options::new(1, 3));
        commit_deposit(&mut simulation);
        let servers = simulation.list_servers();
        simulation.set_wall_clock_offset(servers[fast_index], HOUR_US);
        servers.iter().for_each(|&server| simulation.cut_power(server));
        servers.iter().for_each(|&server| simulation.start_server(server));
        simulation.wait_until("a member is active", |simulation| {
            servers.iter().any(|&server| simulation.is_sequencer_member_active(server))
        });
        let elapsed = simulation.get_time() - stampede_protocol::time::Timestamp(0);
        assert!(
            elapsed > to_millis(900),
            "a member is active after {elapsed:?}, below its ceiling of 1 s"
        );
        assert!(
            commit_deposit(&mut simulation).to_unix_us() <= simulation.get_wall_clock_us() + 10_000
        );
    }
}

#[test]
fn restarted_member_is_not_ready_until_it_is_active() {
    let mut simulation = create_cluster_with_separate_members();
    let member = list_members(&simulation)[0];
    intercept(&mut simulation, Verdict::Drop, move |message| {
        message.destination == member.into() && is_sequencer_message(message)
    });
    simulation.restart_server(member);
    simulation.run_for(Duration::from_secs(3));
    let check_readiness = |simulation: &Simulation| {
        simulation.iterate_workers(member).next().unwrap().check_readiness()
    };
    assert_eq!(check_readiness(&simulation), Err(NotReady::RejoiningSequencer));
    simulation.clear_filter();
    simulation.wait_until("the member is ready", |simulation| check_readiness(simulation).is_ok());
}

#[test]
fn no_server_is_ready_while_the_sequencer_cannot_lose_a_member() {
    let mut simulation = create_cluster_with_separate_members();
    let check_readiness = |simulation: &Simulation| {
        simulation.iterate_workers(ServerId(1)).next().unwrap().check_readiness()
    };
    simulation.wait_until("server 1 is ready", |simulation| check_readiness(simulation).is_ok());
    // The members cannot change without a fetch.
    intercept(&mut simulation, Verdict::Drop, is_sequencer_message);
    for member in list_members(&simulation).into_iter().take(2) {
        simulation.kill_server(member);
    }
    simulation.run_for(Duration::from_secs(10));
    assert_eq!(check_readiness(&simulation), Err(NotReady::Unconfirmed));
    simulation.clear_filter();
    simulation.wait_until("server 1 is ready", |simulation| check_readiness(simulation).is_ok());
}

#[test]
fn stalled_disks_stop_no_member_with_memory_durability() {
    for stalled_count in [1, 2] {
        let mut options = Options::new(1, 3);
        options.settings.durability = Durability::Memory;
        let mut simulation = create_loaded_cluster(options);
        let servers = simulation.list_servers();
        for &server in &servers[..stalled_count] {
            simulation.set_disk_condition(server, DiskCondition::Stalled);
        }
        let gap = simulation.measure_commit_gap(0, Duration::from_secs(3));
        assert!(gap < to_millis(20), "commits paused for {gap:?}");
        simulation.kill_server(servers[2]);
        assert_commits_continue(&mut simulation, 0);
        simulation.audit();
    }
}

#[test]
fn member_whose_save_is_overdue_counts_as_missing() {
    let mut simulation = create_cluster_with_separate_members();
    let member = list_members(&simulation)[0];
    simulation.set_disk_condition(member, DiskCondition::Stalled);
    simulation.measure_commit_gap(0, Duration::from_secs(4));
    assert_eq!(simulation.fetch_cluster_status().sequencer.unwrap().missing_members, [member]);
    simulation.set_disk_condition(member, DiskCondition::Healthy);
    simulation.measure_commit_gap(0, Duration::from_secs(2));
    assert_eq!(simulation.fetch_cluster_status().sequencer.unwrap().missing_members, []);
}

#[test]
fn members_grow_to_five_and_leave_a_drained_server_without_pausing_commits() {
    let mut simulation = create_loaded_cluster(create_skewed_options(1, 3));
    let assert_change = |simulation: &mut Simulation, is_done: &dyn Fn(&[ServerId]) -> bool| {
        for _ in 0..20 {
            let gap = simulation.measure_commit_gap(0, to_millis(250));
            assert!(gap < to_millis(50), "commits paused for {gap:?}");
            if simulation.is_sequencer_healthy() && is_done(&list_members(simulation)) {
                return;
            }
        }
        panic!("the configuration is {:?}", simulation.get_sequencer_configuration());
    };
    (0..3).for_each(|_| _ = simulation.add_server(2));
    assert_change(&mut simulation, &|members| members.len() == 5);
    simulation.call_planner(PlannerRequest::SetDraining(ServerId(1), true)).unwrap();
    assert_change(&mut simulation, &|members| members == [2, 3, 4, 5, 6].map(ServerId));
    simulation.audit();
}
