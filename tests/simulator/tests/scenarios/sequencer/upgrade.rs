//! `upgrade finalize` creates the sequencer, and covers the timestamps of the wall clocks (R81).

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use stampede_protocol::admin::PlannerResponse;
use stampede_protocol::cluster_version::{ClusterVersion, VersionRange};
use stampede_protocol::commit::{AttemptId, CommitBody, CommitMessage};
use stampede_protocol::peer::Relay;

use super::*;

/// Returns a cluster at version 2 whose servers all run this release.
fn create_upgraded_cluster(mut options: Options) -> Simulation {
    options.settings.supported_versions.max = ClusterVersion::SECOND;
    let mut simulation = create_cluster(options);
    for server in simulation.list_servers() {
        simulation.install_release(server, VersionRange::SUPPORTED);
        simulation.restart_server(server);
        simulation
            .wait_until("the server has stopped", |simulation| !simulation.is_stopping(server));
        simulation.wait_until_healthy();
    }
    simulation
}

#[track_caller]
fn finalize_upgrade(simulation: &mut Simulation) {
    let response = simulation.call_planner(PlannerRequest::FinalizeUpgrade).unwrap();
    assert!(
        matches!(response, PlannerResponse::Upgrade(status) if status.active_version == ClusterVersion::FOURTH)
    );
}

#[test]
fn finalize_covers_the_clock_of_a_server_that_is_an_hour_ahead() {
    let mut simulation = create_upgraded_cluster(create_skewed_options(1, 5));
    let fast = simulation.find_primary(HOME).unwrap();
    simulation.set_wall_clock_offset(fast, HOUR_US);
    let before = commit_deposit(&mut simulation);
    assert!(before.to_unix_us() > simulation.get_wall_clock_us() + HOUR_US as u64 / 2);
    finalize_upgrade(&mut simulation);
    assert!(
        simulation.execute(1, &create_deposit(&simulation, &[PARTICIPANT])).unwrap().timestamp
            > before
    );
    simulation.audit();
}

#[test]
fn finalize_pauses_commits_only_for_the_first_ceiling() {
    let mut simulation = create_upgraded_cluster(Options::new(1, 5));
    simulation.start_workload(Default::default());
    let ticket = simulation.start_planner_request(0, PlannerRequest::FinalizeUpgrade);
    let gap = simulation.measure_commit_gap(1, Duration::from_secs(2));
    assert!(gap < to_millis(50), "commits paused for {gap:?}");
    assert!(simulation.has_reply(ticket));
    simulation.audit();
}

#[test]
fn finalize_survives_crashes_and_power_cuts_with_skewed_clocks() {
    for seed in 0..16 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut simulation =
            create_upgraded_cluster(create_skewed_options(seed, 3 + seed as usize % 4));
        // Until the covering fetch, a write can be dated below one that a fast clock has dated. P2 still holds.
        simulation.start_workload(stampede_sim::WorkloadOptions {
            ignores_client_order: true,
            ..Default::default()
        });
        simulation.start_planner_request(0, PlannerRequest::FinalizeUpgrade);
        simulation
            .run_until(Duration::from_secs(1), |simulation| !list_members(simulation).is_empty());
        let max_delay_us = *[500, 500_000].choose(&mut rng).unwrap();
        simulation.run_for(Duration::from_micros(rng.random_range(0..max_delay_us)));
        let servers = simulation.list_servers();
        let failed_count = *[1, servers.len()].choose(&mut rng).unwrap();
        servers
            .choose_multiple(&mut rng, failed_count)
            .for_each(|&server| simulation.cut_power(server));
        simulation.repair_all_faults();
        simulation.wait_until_healthy();
        simulation.run_for(Duration::from_secs(2));
        finalize_upgrade(&mut simulation);
        simulation.enable_client_order_check();
        simulation.run_for(Duration::from_secs(1));
        assert_commits_continue(&mut simulation, 0);
        simulation.audit();
    }
}

/// The process has died without reporting its clock, and its message is late.
#[test]
fn message_of_a_process_from_before_the_sequencer_raises_no_clock() {
    let mut simulation =
        create_upgraded_cluster(Options { worker_counts: vec![1; 3], ..Options::new(1, 3) });
    let [primary, sender, _] = simulation.get_members(HOME);
    let dead = simulation.iterate_workers(sender).next().unwrap().get_environment().turn.member;
    simulation.kill_server(sender);
    simulation.start_server(sender);
    simulation.wait_until_healthy();
    finalize_upgrade(&mut simulation);

    let before = commit_deposit(&mut simulation);
    let (attempt, timestamp) =
        (AttemptId { issuer: 1, number: 1 }, before + Duration::from_secs(3600));
    let relay = Relay { server: sender, partition: PARTICIPANT, hop_count: 0 };
    let abort =
        PeerMessage::Commit(relay, CommitMessage { timestamp, attempt, body: CommitBody::Abort });
    simulation.deliver_late_message((dead, primary), HOME, &abort);
    assert!(commit_deposit(&mut simulation) < timestamp);
}
