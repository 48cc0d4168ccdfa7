//! Two members that `--accept-data-loss` has left out are still a quorum (R19, R22).

use stampede_backup::recovery::plan_partition;
use stampede_client::TransactionOptions;
use stampede_protocol::id::Lineage;

use super::*;

/// Recovers [`HOME`] from one member and a spare server, while the two other members do not reach those.
/// Returns the left-out servers and the recovered ones.
fn recover_without_two_members(is_paused: bool) -> (Simulation, [ServerId; 2], [ServerId; 2]) {
    let mut simulation = create_cluster(Options::new(1, 4));
    commit_deposit(&mut simulation);
    recover_from_last_member(simulation, is_paused)
}

fn recover_from_last_member(
    mut simulation: Simulation,
    is_paused: bool,
) -> (Simulation, [ServerId; 2], [ServerId; 2]) {
    let [left_out @ .., survivor] = simulation.get_members(HOME);
    let recovered = [survivor, simulation.find_spare_server(HOME)];
    simulation.run_for(FAILOVER_LIMIT);
    for server in left_out {
        recovered.into_iter().for_each(|other| simulation.disconnect(server, other));
        if is_paused {
            simulation.pause_server(server);
        }
    }
    simulation.run_for(5 * FAILOVER_LIMIT);
    recover_partition(&mut simulation, HOME, &recovered, Remedy::AcceptDataLoss);
    simulation.run_for(2 * FAILOVER_LIMIT);
    (simulation, left_out, recovered)
}

/// Returns whether a client that reaches only `left_out` commits a deposit.
fn try_deposit(
    simulation: &mut Simulation,
    left_out: [ServerId; 2],
    recovered: [ServerId; 2],
) -> bool {
    // In the worst case, a majority of the sequencer is left out too.
    simulation.force_sequencer(&left_out);
    let client_index = simulation.add_client(&left_out);
    recovered
        .into_iter()
        .for_each(|server| simulation.disconnect(Node::Client(client_index), server));
    simulation.execute(client_index, &create_deposit(simulation, &[HOME])).is_ok()
}

#[test]
fn paused_members_serve_nothing_although_they_reach_no_recovered_server() {
    let (mut simulation, left_out, recovered) = recover_without_two_members(true);
    left_out.into_iter().for_each(|server| simulation.resume_server(server));
    simulation.run_for(5 * FAILOVER_LIMIT);
    assert!(!left_out.into_iter().any(|server| is_primary(&simulation, server)));
    assert!(!try_deposit(&mut simulation, left_out, recovered));
    simulation.heal_network();
    simulation.wait_until("they have rejoined", |simulation| simulation.is_partition_healthy(HOME));
    assert_eq!(simulation.count_marks("recoveries conflicted"), 0);
}

#[test]
fn append_that_a_paused_primary_sends_late_lets_no_paused_member_vote() {
    let mut simulation = create_cluster(Options::new(1, 4));
    commit_deposit(&mut simulation);
    let [primary, follower, _] = simulation.get_members(HOME);
    intercept(&mut simulation, Verdict::Hold, move |message| {
        message.source == primary.into()
            && message.destination == follower.into()
            && get_append(message, HOME).is_some()
    });
    let (mut simulation, left_out, recovered) = recover_from_last_member(simulation, true);
    simulation.resume_server(follower);
    simulation.run_for(FAILOVER_LIMIT);
    simulation.release_held_messages();
    simulation.resume_server(primary);
    simulation.run_for(5 * FAILOVER_LIMIT);
    assert!(!try_deposit(&mut simulation, left_out, recovered));
}

#[test]
fn write_that_a_resumed_primary_cannot_commit_is_no_conflict() {
    // With a sequencer, the write would have no fetch, or one from before the pause.
    let mut options = Options { worker_counts: vec![1; 4], ..Options::new(1, 4) };
    options.settings.supported_versions.max =
        stampede_protocol::cluster_version::ClusterVersion::SECOND;
    let mut simulation = create_cluster(options);
    let deposit = create_deposit(&simulation, &[HOME]);
    simulation.execute(0, &deposit).unwrap();
    let [primary, lost, survivor] = simulation.get_members(HOME);
    let recovered = [survivor, simulation.find_spare_server(HOME)];
    simulation.kill_server(lost);
    // The news of the recovery must not precede the request.
    recovered.into_iter().for_each(|server| simulation.disconnect(primary, server));
    simulation.pause_server_inside_turn(primary);
    let options = TransactionOptions::default().with_timeout(60 * FAILOVER_LIMIT);
    simulation.start_request(0, |machine, token| machine.execute(&deposit, &options, token));
    simulation.run_for(5 * FAILOVER_LIMIT);
    recover_partition(&mut simulation, HOME, &recovered, Remedy::AcceptDataLoss);
    simulation.run_for(2 * FAILOVER_LIMIT);
    let last_index = get_status(&simulation, primary).last.index;
    simulation.resume_server(primary);
    simulation.run_for(FAILOVER_LIMIT / 10);
    assert!(get_status(&simulation, primary).last.index > last_index, "no write was logged");
    simulation.heal_network();
    simulation.run_for(5 * FAILOVER_LIMIT);
    assert_eq!(simulation.count_marks("recoveries conflicted"), 0);
    commit_deposit(&mut simulation);
}

#[test]
fn paused_members_resume_with_the_third_server_or_with_trusted_disks() {
    for is_third_lost in [false, true] {
        let mut simulation = create_cluster(Options::new(1, 3));
        let [paused @ .., third] = simulation.get_members(HOME);
        simulation.kill_server(third);
        paused.into_iter().for_each(|server| simulation.pause_server(server));
        simulation.run_for(5 * FAILOVER_LIMIT);
        paused.into_iter().for_each(|server| simulation.resume_server(server));
        simulation.run_for(2 * FAILOVER_LIMIT);
        if is_third_lost {
            recover_partition(&mut simulation, HOME, &paused, Remedy::TrustDisks);
        } else {
            simulation.start_server(third);
        }
        commit_deposit(&mut simulation);
    }
}

#[test]
fn three_paused_members_elect_without_the_voting_delay() {
    let mut simulation = create_cluster(Options::new(1, 3));
    commit_deposit(&mut simulation);
    let members = simulation.get_members(HOME);
    let old_epoch = get_status(&simulation, members[0]).epoch;
    members.into_iter().for_each(|server| simulation.pause_server(server));
    simulation.run_for(5 * FAILOVER_LIMIT);
    members.into_iter().for_each(|server| simulation.resume_server(server));
    let duration = simulation.wait_until("a primary is elected", |simulation| {
        let primary = simulation.find_primary(HOME);
        primary.is_some_and(|server| get_status(simulation, server).epoch > old_epoch)
    });
    // A candidate withholds its own grant for twice the failure timeout.
    let failure_timeout = simulation.get_options().settings.failure_timeout;
    assert!(duration < failure_timeout, "the election took {duration:?}");
}

#[test]
fn pauses_that_a_primary_has_followed_delay_no_failover() {
    for paused_count in 1..=3 {
        let mut simulation = create_cluster(Options::new(1, 3));
        let mut members = simulation.get_members(HOME);
        members.reverse();
        for paused in members.chunks(paused_count) {
            paused.iter().for_each(|&server| simulation.pause_server(server));
            simulation.run_for(5 * FAILOVER_LIMIT);
            paused.iter().for_each(|&server| simulation.resume_server(server));
            simulation.run_for(2 * FAILOVER_LIMIT);
        }
        let primary = simulation.find_primary(HOME).unwrap();
        simulation.kill_server(primary);
        assert!(
            simulation
                .run_until(FAILOVER_LIMIT, |simulation| simulation.find_primary(HOME).is_some())
        );
    }
}

#[test]
fn commits_of_left_out_members_stop_the_partition_until_an_operator_chooses() {
    let (mut simulation, left_out, recovered) = recover_without_two_members(false);
    assert!(try_deposit(&mut simulation, left_out, recovered));
    simulation.heal_network();
    simulation.run_for(5 * FAILOVER_LIMIT);
    assert_eq!(simulation.find_primary(HOME), None, "the deposit was discarded");

    let servers = simulation.list_servers();
    let statuses = servers.iter().map(|&server| (server, get_status(&simulation, server)));
    let plan = plan_partition(HOME, &statuses.collect(), &Default::default()).unwrap();
    let copies = plan.continuation.unwrap().conflicting_copies;
    assert!(!copies.is_empty() && copies.iter().all(|copy| left_out.contains(&copy.server)));
    recover_partition(&mut simulation, HOME, &servers, Remedy::AcceptDataLoss);
    simulation.wait_until("they have rejoined", |simulation| simulation.is_partition_healthy(HOME));
    commit_deposit(&mut simulation);
    assert_eq!(read_balances(&mut simulation)[0], 2);
}

/// They receive the same messages as if the two others had failed. See
/// `journal/bugs/release-0.3.0/left-out-servers.md`.
#[test]
#[should_panic = "the left-out members have committed"]
fn members_that_are_cut_off_during_a_recovery_commit_nothing() {
    let (mut simulation, left_out, recovered) = recover_without_two_members(false);
    assert!(
        !try_deposit(&mut simulation, left_out, recovered),
        "the left-out members have committed"
    );
}

#[test]
fn voter_whose_commit_times_lead_the_recovery_causes_no_conflict() {
    let mut simulation = create_cluster(Options::new(1, 3));
    // The second deposit carries the commit index of the first to the disks.
    commit_deposit(&mut simulation);
    commit_deposit(&mut simulation);
    let [survivors @ .., _] = simulation.get_members(HOME);
    restart_only(&mut simulation, &survivors);
    let mut recovery = Recovery::plan(&simulation, HOME, &survivors).unwrap();
    recovery.election.unix_time -= Duration::from_secs(60);
    recovery.election.quorum = ForcedQuorum::NewLineage {
        lineage: Lineage::default().to_next(0).unwrap(),
        voters: (get_status(&simulation, survivors[0]).configuration.unwrap().voters).map(|old| {
            simulation.get_replica_status(old.server, HOME).map_or(old, |status| status.member)
        }),
        superseded_recoveries: Default::default(),
    };
    recovery.start_request(&mut simulation);
    simulation
        .wait_until("the recovery is complete", |simulation| recovery.is_complete(simulation));
    assert_eq!(simulation.count_marks("recoveries conflicted"), 0);
}
