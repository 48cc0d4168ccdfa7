//! One test for each clause of R19 that concerns `recover`.
//!
//! A request may rest on a stale plan, so the tests that bypass the plan show what the replicas
//! enforce themselves.

mod conflicting_recoveries;
mod left_out_servers;
mod returning_servers;

use std::time::Duration;

use stampede_backup::recovery::Remedy;
use stampede_protocol::admin::PlannerRequest;
use stampede_protocol::id::{LogIndex, PartitionId, ServerId};
use stampede_protocol::mutation::Space;
use stampede_protocol::peer::PeerMessage;
use stampede_protocol::recovery::{ForcedElection, ForcedQuorum, ReplicaStatus};
use stampede_protocol::replication::ReplicationMessage;
use stampede_sim::operator::{Recovery, recover_partition};
use stampede_sim::{Body, DiskDamage, FAILOVER_LIMIT, Node, Options, Simulation, Verdict};

use crate::support::*;

fn get_status(simulation: &Simulation, server: ServerId) -> ReplicaStatus {
    simulation.get_replica_status(server, HOME).unwrap()
}

fn is_primary(simulation: &Simulation, server: ServerId) -> bool {
    get_status(simulation, server).primary == Some(server)
}

/// Commits a deposit from a new client, and returns the version that it gave the account.
#[track_caller]
fn commit_deposit(simulation: &mut Simulation) -> LogIndex {
    simulation.restart_client(1, 0);
    simulation.execute(1, &create_deposit(simulation, &[HOME])).unwrap();
    let (replica, _) =
        simulation.get_replica(simulation.find_primary(HOME).unwrap(), HOME).unwrap();
    replica.get_store(Space::Rows).iterate().next().unwrap().version
}

/// Cuts the power of all servers, and starts only `servers` again.
fn restart_only(simulation: &mut Simulation, servers: &[ServerId]) {
    simulation.run_for(to_millis(20));
    simulation.list_servers().into_iter().for_each(|server| simulation.cut_power(server));
    simulation.clear_filter();
    simulation.heal_network();
    servers.iter().for_each(|&server| simulation.start_server(server));
    (0..2).for_each(|client_index| simulation.restart_client(client_index, 0));
    simulation.run_for(FAILOVER_LIMIT);
}

/// Recovers `HOME` from `servers` until only the winner holds the barrier. Returns the winner.
fn interrupt_recovery(simulation: &mut Simulation, servers: &[ServerId]) -> ServerId {
    let recovery = Recovery::plan(simulation, HOME, servers).unwrap();
    intercept(simulation, Verdict::Drop, |message| get_append(message, HOME).is_some());
    recovery.start_request(simulation);
    simulation
        .wait_until("the candidate wins", |simulation| is_primary(simulation, recovery.candidate));
    recovery.candidate
}

/// Tells `candidate` to trust the disks of `voters`, whatever a plan would say.
fn force_election(simulation: &mut Simulation, candidate: ServerId, voters: &[ServerId]) {
    let voters = voters.iter().map(|&server| get_status(simulation, server).member).collect();
    let election = ForcedElection {
        first_index: 0,
        quorum: ForcedQuorum::TrustedDisks(voters),
        unix_time: Duration::ZERO,
    };
    Recovery { partition: HOME, remedy: Remedy::TrustDisks, candidate, election }
        .start_request(simulation);
}

#[track_caller]
fn assert_election_is_lost(simulation: &mut Simulation, candidate: ServerId, voters: &[ServerId]) {
    let epoch = get_status(simulation, candidate).epoch;
    force_election(simulation, candidate, voters);
    assert!(!simulation.run_until(FAILOVER_LIMIT, |simulation| is_primary(simulation, candidate)));
    assert!(get_status(simulation, candidate).epoch > epoch, "no election was held");
}

#[test]
fn recovery_that_is_repeated_with_another_pair_leaves_equal_copies() {
    for (seed, has_won) in (0..8).zip([false, true].into_iter().cycle()) {
        let mut simulation = create_cluster(Options::new(seed, 3));
        let [first, second, third] = simulation.get_members(HOME);
        commit_deposit(&mut simulation);
        simulation.isolate_from_servers(first);
        for _ in 0..5 {
            simulation.start_transaction(1, &create_deposit(&simulation, &[HOME]));
        }
        restart_only(&mut simulation, &[first, second]);
        if has_won {
            assert_eq!(interrupt_recovery(&mut simulation, &[first, second]), first);
        } else {
            simulation.pause_server(second);
            assert_election_is_lost(&mut simulation, first, &[first, second]);
        }
        restart_only(&mut simulation, &[second, third]);
        recover_partition(&mut simulation, HOME, &[second, third], Remedy::TrustDisks);
        for _ in 0..10 {
            commit_deposit(&mut simulation);
        }
        simulation.audit();
        assert_eq!(read_balances(&mut simulation)[0], 11, "seed {seed}");
    }
}

#[test]
fn concurrent_recoveries_elect_one_primary() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let [first, shared, second] = simulation.get_members(HOME);
    restart_only(&mut simulation, &[first, shared]);
    simulation.disconnect(first, second);
    // The shared voter reaches both others, and would win a restart election.
    intercept(&mut simulation, Verdict::Drop, move |message| {
        let is_vote_request = matches!(
            message.body,
            Body::Peer(PeerMessage::Replication(ReplicationMessage::RequestVote(_)))
        );
        is_vote_request && message.source == Node::Server(shared)
            || get_append(message, HOME).is_some()
    });
    simulation.start_server(second);
    simulation.run_for(3 * FAILOVER_LIMIT);
    let epoch = get_status(&simulation, shared).epoch;
    for candidate in [first, second] {
        force_election(&mut simulation, candidate, &[candidate, shared]);
    }
    simulation.run_for(FAILOVER_LIMIT / 2);
    let epochs = [first, second].map(|server| get_status(&simulation, server).epoch);
    assert_eq!(epochs, [epoch.to_next(); 2], "{}", simulation.describe_cluster());
    assert_eq!(simulation.count_marks("forced election won"), 1);
    simulation.audit();
}

/// Commits a deposit that only two of three copies hold. Returns the two, and then the third.
fn commit_without_one_follower(simulation: &mut Simulation) -> [ServerId; 3] {
    let members @ [.., lagging] = simulation.get_members(HOME);
    simulation.isolate_from_servers(lagging);
    commit_deposit(simulation);
    members
}

#[test]
fn candidate_with_the_shorter_log_loses() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let [_, complete, lagging] = commit_without_one_follower(&mut simulation);
    restart_only(&mut simulation, &[complete, lagging]);
    assert_election_is_lost(&mut simulation, lagging, &[complete, lagging]);
    simulation.audit();
    assert_eq!(read_balances(&mut simulation)[0], 1);
}

#[test]
fn voter_without_state_does_not_count() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let [_, erased, lagging] = commit_without_one_follower(&mut simulation);
    simulation.damage_disk(erased, DiskDamage::Erase);
    restart_only(&mut simulation, &[erased, lagging]);
    assert_election_is_lost(&mut simulation, lagging, &[erased, lagging]);
    simulation.recover_from_lost_disk(erased);
    simulation.audit();
    assert_eq!(read_balances(&mut simulation)[0], 1);
}

/// Returns a cluster in which the primary of `HOME` is being replaced, and the old members hold the
/// joint configuration. Also returns those members.
fn enter_joint_configuration() -> (Simulation, [ServerId; 3]) {
    let mut simulation = create_cluster(Options::new(1, 4));
    let (members, target) = (simulation.get_members(HOME), simulation.find_spare_server(HOME));
    simulation.start_planner_request(0, PlannerRequest::Migrate { partition: HOME, target });
    assert!(
        simulation.run_until(5 * FAILOVER_LIMIT, |simulation| is_joint(simulation, members[0]))
    );
    simulation.isolate_server(target);
    simulation.pause_server(members[1]);
    simulation.run_for(to_millis(5));
    simulation.pause_server(members[0]);
    simulation.resume_server(members[1]);
    (simulation, members)
}

fn is_joint(simulation: &Simulation, server: ServerId) -> bool {
    get_status(simulation, server).configuration.unwrap().next_voters.is_some()
}

#[test]
fn majority_of_one_half_of_a_joint_configuration_loses() {
    let (mut simulation, [removed, kept, _]) = enter_joint_configuration();
    restart_only(&mut simulation, &[removed, kept]);
    assert!(is_joint(&simulation, removed));
    assert_election_is_lost(&mut simulation, removed, &[removed, kept]);
    simulation.audit();
}

#[test]
fn barrier_keeps_a_joint_configuration() {
    let (mut simulation, [_, kept @ ..]) = enter_joint_configuration();
    restart_only(&mut simulation, &kept);
    let winner = interrupt_recovery(&mut simulation, &kept);
    let configuration = get_status(&simulation, winner).configuration.unwrap();
    assert_eq!(configuration.iterate_servers().count(), 4);
    simulation.audit();
}

#[test]
fn power_cut_during_a_move_and_one_lost_disk_need_no_lossy_recovery() {
    let (mut simulation, [_, erased, _]) = enter_joint_configuration();
    let servers = simulation.list_servers();
    restart_only(&mut simulation, &[]);
    simulation.damage_disk(erased, DiskDamage::Erase);
    restart_only(&mut simulation, &servers);
    let remedy = Recovery::plan(&simulation, HOME, &servers).unwrap().remedy;
    assert_eq!(remedy, Remedy::TrustDisks);
}

/// The target has lost its disk earlier, and was replaced before it could rejoin with its new copy.
#[test]
fn move_to_a_server_with_a_no_state_copy_and_one_lost_disk_need_no_lossy_recovery() {
    let mut simulation = create_cluster(Options::new(1, 4));
    commit_deposit(&mut simulation);
    let primary = simulation.find_primary(HOME).unwrap();
    let target = simulation.get_members(HOME).into_iter().rfind(|&id| id != primary).unwrap();
    simulation.cut_power(target);
    simulation.damage_disk(target, DiskDamage::Erase);
    // It follows the log up to its removal, but its acknowledgements and the notice are lost.
    intercept(&mut simulation, Verdict::Drop, move |message| match message.body {
        Body::Acknowledge(_) => message.source == Node::Server(target),
        Body::Peer(PeerMessage::Replication(ref body)) => {
            matches!(body, ReplicationMessage::Removed { .. })
        }
        _ => false,
    });
    simulation.start_server(target);
    simulation.wait_until("the target has a copy", |simulation| {
        simulation.get_replica_status(target, HOME).is_some_and(|copy| copy.configuration.is_some())
    });
    simulation.call_planner(PlannerRequest::SetDraining(target, true)).unwrap();
    simulation.wait_until("the target is replaced", |simulation| {
        !simulation.get_members(HOME).contains(&target) && !is_joint(simulation, primary)
    });
    simulation.call_planner(PlannerRequest::SetDraining(target, false)).unwrap();
    simulation.run_for(FAILOVER_LIMIT);
    let status = get_status(&simulation, target);
    assert!(
        status.is_no_state && status.last == get_status(&simulation, primary).last,
        "{status:?}"
    );

    // The move starts before the target asks again, and stops in the joint configuration.
    let erased = simulation.get_members(HOME).into_iter().find(|&id| id != primary).unwrap();
    intercept(&mut simulation, Verdict::Drop, move |message| {
        use ReplicationMessage::{QueryMembership, RequestVote};
        let has_entries =
            get_append(message, HOME).is_some_and(|append| !append.entries.is_empty());
        has_entries && [target, erased].map(Node::Server).contains(&message.destination)
            || matches!(
                message.body,
                Body::Peer(PeerMessage::Replication(QueryMembership | RequestVote(_)))
            )
    });
    simulation.start_planner_request(0, PlannerRequest::Migrate { partition: HOME, target });
    simulation.wait_until("the members change", |simulation| is_joint(simulation, primary));
    let servers = simulation.list_servers();
    restart_only(&mut simulation, &[]);
    simulation.damage_disk(erased, DiskDamage::Erase);
    restart_only(&mut simulation, &servers);
    assert!(is_joint(&simulation, primary));
    assert_eq!(Recovery::plan(&simulation, HOME, &servers).unwrap().remedy, Remedy::TrustDisks);
    simulation.trust_remaining_disks(erased);
    simulation.audit();
}

/// Returns the servers that hold no copy of `HOME`.
fn list_spare_servers(simulation: &Simulation) -> Vec<ServerId> {
    let members = simulation.get_members(HOME);
    simulation.list_servers().into_iter().filter(|server| !members.contains(server)).collect()
}

#[test]
fn recoveries_from_disjoint_servers_start_different_lineages() {
    let mut simulation = create_cluster(Options::new(1, 5));
    let pairs = simulation.get_members(HOME).into_iter().zip(list_spare_servers(&simulation));
    let mut lineages = Vec::new();
    for (member, spare) in pairs {
        restart_only(&mut simulation, &[member, spare]);
        recover_partition(&mut simulation, HOME, &[member, spare], Remedy::AcceptDataLoss);
        lineages.push(get_status(&simulation, member).epoch.get_lineage());
    }
    assert_eq!(lineages[0].get_generation(), lineages[1].get_generation());
    assert_ne!(lineages[0], lineages[1]);
}

#[test]
fn complete_configurations_of_two_lineages_converge_without_a_common_server() {
    (0..8).for_each(assert_two_lineages_converge);
}

fn assert_two_lineages_converge(seed: u64) {
    let mut simulation = create_cluster(Options::new(seed, 6));
    let members = simulation.get_members(PartitionId::SYSTEM);
    let (all_servers, mut spares) = (simulation.list_servers(), simulation.list_servers());
    spares.retain(|server| !members.contains(server));
    simulation.damage_disk(members[1], DiskDamage::Erase);
    restart_only(&mut simulation, &[]);
    for servers in [[members[0], members[1], spares[0]], [members[2], spares[1], spares[2]]] {
        servers.into_iter().for_each(|server| simulation.start_server(server));
        simulation.run_for(FAILOVER_LIMIT);
        recover_partition(&mut simulation, PartitionId::SYSTEM, &servers, Remedy::AcceptDataLoss);
        simulation.run_for(FAILOVER_LIMIT);
        servers.into_iter().for_each(|server| simulation.pause_server(server));
    }
    // Only the routing table connects the two groups.
    let first_group = [members[0], members[1], spares[0]].map(Node::Server);
    intercept(&mut simulation, Verdict::Drop, move |message| {
        matches!(message.body, Body::Append(_) | Body::Peer(PeerMessage::Replication(_)))
            && first_group.contains(&message.source) != first_group.contains(&message.destination)
    });
    all_servers.iter().for_each(|&server| simulation.resume_server(server));
    simulation.run_for(5 * FAILOVER_LIMIT);
    let is_planner = |&server: &ServerId| {
        let status = simulation.get_replica_status(server, PartitionId::SYSTEM);
        status.is_some_and(|status| status.primary == Some(server))
    };
    assert_eq!(all_servers.into_iter().filter(is_planner).count(), 1);
    // Neither recovery knew of the other, so only a third replaces the copies of one (R22).
    simulation.clear_filter();
    simulation.wait_until("the conflict stops the planner", |simulation| {
        Recovery::plan(simulation, PartitionId::SYSTEM, &simulation.list_servers()).is_some()
    });
    let servers = simulation.list_servers();
    recover_partition(&mut simulation, PartitionId::SYSTEM, &servers, Remedy::AcceptDataLoss);
    simulation.recover_from_lost_disk(members[1]);
    simulation.audit();
}

#[test]
fn repeated_lossy_recovery_supersedes_the_interrupted_one() {
    for seed in 0..8 {
        let mut simulation = create_cluster(Options::new(seed, 3));
        let [first, erased, second] = simulation.get_members(HOME);
        simulation.damage_disk(erased, DiskDamage::Erase);
        restart_only(&mut simulation, &[first, erased]);
        interrupt_recovery(&mut simulation, &[first, erased]);
        restart_only(&mut simulation, &[erased, second]);
        recover_partition(&mut simulation, HOME, &[erased, second], Remedy::AcceptDataLoss);
        commit_deposit(&mut simulation);
        simulation.recover_from_lost_disk(erased);
        simulation.audit();
        assert_eq!(read_balances(&mut simulation)[0], 1, "seed {seed}");
    }
}

#[test]
fn excluded_majority_is_fenced_when_it_returns() {
    let mut simulation = create_cluster(Options::new(1, 4));
    let [excluded @ .., survivor] = simulation.get_members(HOME);
    let spare = simulation.find_spare_server(HOME);
    excluded.into_iter().for_each(|server| simulation.pause_server(server));
    simulation.run_for(2 * FAILOVER_LIMIT);
    recover_partition(&mut simulation, HOME, &[survivor, spare], Remedy::AcceptDataLoss);
    commit_deposit(&mut simulation);
    let epoch = get_status(&simulation, survivor).epoch;

    // The excluded servers hear of the new lineage only from the rejections of their own messages.
    intercept(&mut simulation, Verdict::Drop, move |message| {
        let is_to_spare = message.destination == Node::Server(spare);
        get_append(message, HOME).is_some_and(|append| append.epoch == epoch) && !is_to_spare
    });
    excluded.into_iter().for_each(|server| simulation.resume_server(server));
    simulation.run_for(3 * FAILOVER_LIMIT);
    force_election(&mut simulation, excluded[0], &excluded);
    simulation.run_for(FAILOVER_LIMIT);
    assert!(simulation.count_marks("replica of a lower lineage fenced") > 0);
    assert_eq!(get_status(&simulation, excluded[0]).epoch, epoch);
    assert!(is_primary(&simulation, survivor));
    simulation.audit();
    assert_eq!(read_balances(&mut simulation)[0], 1);
}

#[test]
fn candidate_of_a_higher_lineage_does_not_follow_the_old_primary() {
    let mut simulation = create_cluster(Options::new(1, 4));
    let [.., candidate] = simulation.get_members(HOME);
    let spare = simulation.find_spare_server(HOME);
    intercept(&mut simulation, Verdict::Duplicate, |message| get_append(message, HOME).is_some());
    simulation.run_for(FAILOVER_LIMIT);
    simulation.isolate_from_servers(candidate);
    simulation.run_for(FAILOVER_LIMIT);
    Recovery::plan(&simulation, HOME, &[candidate, spare]).unwrap().start_request(&mut simulation);
    simulation.run_for(FAILOVER_LIMIT);
    simulation.heal_network();
    let has_primary = |simulation: &Simulation| get_status(simulation, candidate).primary.is_some();
    // At the first delivery, the candidate may still suspect the old primary.
    for deliver_appends in [Simulation::resend_held_messages, Simulation::release_held_messages] {
        deliver_appends(&mut simulation);
        assert!(!simulation.run_until(2 * FAILOVER_LIMIT, has_primary));
        assert_eq!(simulation.find_primary(HOME), None, "the old primary is not fenced");
    }
    let servers = simulation.list_servers();
    simulation.wait_until("no follower reports a primary", |simulation| {
        Recovery::plan(simulation, HOME, &servers).is_some()
    });
    recover_partition(&mut simulation, HOME, &servers, Remedy::AcceptDataLoss);
    simulation.audit();
}

#[test]
fn copies_that_have_heard_of_a_higher_lineage_do_not_elect_each_other() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let [winner, voters @ ..] = simulation.get_members(HOME);
    restart_only(&mut simulation, &[winner]);
    intercept(&mut simulation, Verdict::Drop, |message| match &message.body {
        Body::Peer(PeerMessage::Replication(ReplicationMessage::Vote(vote))) => vote.is_pre_vote,
        _ => get_append(message, HOME).is_some(),
    });
    voters.into_iter().for_each(|server| simulation.start_server(server));
    simulation.run_for(3 * FAILOVER_LIMIT);
    let old_disk = simulation.snapshot_disk(winner);
    let quorum = ForcedQuorum::NewLineage {
        lineage: get_status(&simulation, winner).epoch.get_lineage().to_next(0).unwrap(),
        voters: [winner, voters[0], voters[1]].map(|server| get_status(&simulation, server).member),
        superseded_recoveries: [].into(),
    };
    let election = ForcedElection { first_index: 0, quorum, unix_time: Duration::ZERO };
    Recovery { partition: HOME, remedy: Remedy::AcceptDataLoss, candidate: winner, election }
        .start_request(&mut simulation);
    simulation.wait_until("the candidate wins", |simulation| is_primary(simulation, winner));

    simulation.damage_disk(winner, DiskDamage::RollBack(old_disk));
    let servers = simulation.list_servers();
    restart_only(&mut simulation, &servers);
    assert!(
        !simulation
            .run_until(3 * FAILOVER_LIMIT, |simulation| simulation.find_primary(HOME).is_some())
    );
    recover_partition(&mut simulation, HOME, &servers, Remedy::AcceptDataLoss);
    simulation.audit();
}

#[test]
fn lost_commits_do_not_give_their_versions_to_later_ones() {
    for remedy in [Remedy::TrustDisks, Remedy::AcceptDataLoss] {
        let mut simulation = create_cluster(Options::new(1, 3));
        simulation.run_for(to_millis(20));
        let [_, damaged, lagging] = simulation.get_members(HOME);
        let damage = match remedy {
            Remedy::TrustDisks => DiskDamage::RollBack(simulation.snapshot_disk(damaged)),
            _ => DiskDamage::Erase,
        };
        simulation.isolate_from_servers(lagging);
        let lost_version = (0..20).map(|_| commit_deposit(&mut simulation)).max().unwrap();
        simulation.damage_disk(damaged, damage);
        restart_only(&mut simulation, &[damaged, lagging]);
        recover_partition(&mut simulation, HOME, &[damaged, lagging], remedy);
        assert!(commit_deposit(&mut simulation) > lost_version, "{remedy:?}");
    }
}
