//! Who votes and who campaigns while members change or restart (R3 to R6).

mod long_delays;

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use stampede_protocol::admin::PlannerRequest;
use stampede_protocol::id::ServerId;
use stampede_protocol::peer::PeerMessage;
use stampede_protocol::replication::{ElectionKind, ReplicationMessage};
use stampede_sim::{
    Body, DiskCondition, DiskDamage, FAILOVER_LIMIT, LIVENESS_TIMEOUT, Node, Options, Simulation,
    Verdict,
};

use crate::support::*;

#[test]
fn restart_election_request_is_refused_by_a_process_that_it_does_not_name() {
    let mut simulation = create_cluster(Options::new(1, 3));
    simulation.list_servers().into_iter().for_each(|server| simulation.restart_server(server));
    let captured = Rc::new(RefCell::new(None));
    let shared_capture = Rc::clone(&captured);
    simulation.set_filter(move |message| {
        match (&message.body, message.source, message.destination) {
            (
                Body::Peer(PeerMessage::Replication(ReplicationMessage::RequestVote(request))),
                Node::Server(source),
                Node::Server(destination),
            ) if message.partition == HOME && matches!(request.kind, ElectionKind::Restart(_)) => {
                shared_capture.replace(Some((source, destination, request.clone())));
                Verdict::Drop
            }
            _ => Verdict::Deliver,
        }
    });
    assert!(simulation.run_until(FAILOVER_LIMIT, |_| captured.borrow().is_some()));
    let (candidate, voter, request) = captured.take().unwrap();

    simulation.restart_server(voter);
    let votes = Rc::new(RefCell::new(Vec::new()));
    let shared_votes = Rc::clone(&votes);
    simulation.set_filter(move |message| {
        if let Body::Peer(PeerMessage::Replication(ReplicationMessage::Vote(vote))) = &message.body
            && (message.source, message.partition, vote.is_pre_vote) == (voter.into(), HOME, false)
        {
            shared_votes.borrow_mut().push((vote.requested_epoch, vote.is_granted));
        }
        // No new election may name the new process meanwhile.
        let is_pre_vote = matches!(&message.body, Body::Peer(PeerMessage::Replication(ReplicationMessage::Vote(vote))) if vote.is_pre_vote);
        if is_pre_vote { Verdict::Drop } else { Verdict::Deliver }
    });
    simulation.run_for(to_millis(10));
    // The request of another candidate may have reached the new process.
    assert!(votes.take().iter().all(|&(_, is_granted)| !is_granted));
    let requested_epoch = request.epoch;
    let request = PeerMessage::Replication(ReplicationMessage::RequestVote(request));
    simulation.inject_message((candidate, voter), HOME, &request);
    simulation.run_for(to_millis(10));
    assert_eq!(*votes.borrow(), [(requested_epoch, false)]);
    simulation.audit();
}

#[test]
fn vote_waits_for_the_disk() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let [primary, _, voter] = simulation.get_members(HOME);
    simulation.set_disk_condition(voter, DiskCondition::Stalled);
    simulation.kill_server(primary);
    assert!(
        !simulation.run_until(FAILOVER_LIMIT, |simulation| simulation.find_primary(HOME).is_some())
    );
    simulation.audit();
}

#[test]
fn entry_of_an_earlier_epoch_commits_only_with_the_barrier() {
    let mut simulation = create_cluster(Options::new(1, 3));
    simulation.run_for(to_millis(10));
    let [primary, successor, follower] = simulation.get_members(HOME);
    intercept(&mut simulation, Verdict::Drop, move |message| {
        message.destination == follower.into() && get_append(message, HOME).is_some()
    });
    simulation.start_transaction(1, &create_deposit(&simulation, &[HOME]));
    let get_status =
        |simulation: &Simulation, server| simulation.get_replica_status(server, HOME).unwrap();
    let index = get_status(&simulation, primary).last.index + 1;
    assert!(
        simulation
            .run_until(FAILOVER_LIMIT, |simulation| get_status(simulation, successor).last.index
                == index)
    );
    simulation.kill_server(primary);
    intercept(&mut simulation, Verdict::Drop, |message| {
        get_append(message, HOME)
            .is_some_and(|append| append.entry_epoch == append.epoch && !append.entries.is_empty())
    });
    simulation.wait_until("two members hold the entry", |simulation| {
        get_status(simulation, follower).last.index == index
    });
    simulation.run_for(to_millis(50));
    assert!(get_status(&simulation, successor).committed.index < index);
    simulation.audit();
}

#[test]
fn removed_server_with_the_longest_log_wins_the_restart_election() {
    let mut simulation = create_cluster(Options::new(1, 4));
    simulation.execute(1, &create_transfer(&simulation)).unwrap();
    let ([source, ..], target) = (simulation.get_members(HOME), simulation.find_spare_server(HOME));
    simulation.run_for(to_millis(20));
    // After the barrier of the target, only the source receives entries: the final configuration.
    intercept(&mut simulation, Verdict::Drop, move |message| {
        message.source == target.into()
            && message.destination != source.into()
            && get_append(message, HOME).is_some_and(|append| append.previous.epoch == append.epoch)
    });
    simulation.start_planner_request(0, PlannerRequest::Migrate { partition: HOME, target });
    assert!(simulation.run_until_marked(FAILOVER_LIMIT, "joint configuration entered", 0));
    let old_disk = simulation.snapshot_disk(target);
    simulation.wait_until("the source has the final configuration", |simulation| {
        let configuration = simulation.get_replica_status(source, HOME).unwrap().configuration;
        configuration.is_some_and(|configuration| !configuration.has_server(source))
    });
    simulation.run_for(to_millis(5));
    simulation.list_servers().into_iter().for_each(|server| simulation.kill_server(server));
    simulation.damage_disk(target, DiskDamage::RollBack(old_disk));
    simulation.audit();
    assert_eq!(read_balances(&mut simulation), [1, 1]);
}

#[test]
fn obsolete_copy_gets_no_votes_from_former_members() {
    assert_obsolete_copy_loses(|_, _| {});
}

#[test]
fn obsolete_copy_gets_no_votes_from_former_members_that_lost_their_disks() {
    assert_obsolete_copy_loses(|simulation, server| {
        simulation.damage_disk(server, DiskDamage::Erase);
        simulation.start_server(server);
        simulation.run_for(3 * FAILOVER_LIMIT);
    });
}

/// Moves the partition away while one member is down, and applies `inject_fault` to the other two.
fn assert_obsolete_copy_loses(inject_fault: impl Fn(&mut Simulation, ServerId)) {
    let mut simulation = create_cluster(Options::new(1, 6));
    let [first, second, obsolete] = simulation.get_members(HOME);
    simulation.kill_server(obsolete);
    simulation.wait_until_healthy();
    for server in [first, second] {
        simulation.call_planner(PlannerRequest::SetDraining(server, true)).unwrap();
    }
    simulation.wait_until("every copy has moved", |simulation| {
        let mut workers =
            [first, second].into_iter().flat_map(|server| simulation.iterate_workers(server));
        simulation.is_healthy() && workers.all(|worker| worker.get_metrics().replica_count == 0)
    });
    [first, second].into_iter().for_each(|server| inject_fault(&mut simulation, server));
    for member in simulation.get_members(HOME) {
        simulation.disconnect(obsolete, member);
    }
    simulation.start_server(obsolete);
    let is_elected = simulation.run_until(3 * FAILOVER_LIMIT, |simulation| {
        simulation.get_replica(obsolete, HOME).is_some_and(|(replica, _)| replica.is_primary())
    });
    assert!(!is_elected);
    simulation.audit();
}

#[test]
fn old_members_cannot_elect_a_primary_in_a_joint_configuration() {
    let mut simulation = create_cluster(Options::new(1, 4));
    let ([primary, kept, removed], added) =
        (simulation.get_members(HOME), simulation.find_spare_server(HOME));
    simulation.start_planner_request(0, PlannerRequest::SetDraining(removed, true));
    assert!(
        simulation.run_until(LIVENESS_TIMEOUT, |simulation| simulation
            .get_members(HOME)
            .contains(&added))
    );
    // The final configuration is in flight, and reaches only the added server.
    for (first, second) in [(primary, kept), (primary, removed), (added, kept), (added, removed)] {
        simulation.disconnect(first, second);
    }
    let is_replaced = simulation
        .run_until(FAILOVER_LIMIT, |simulation| simulation.find_primary(HOME) != Some(primary));
    assert!(!is_replaced);
    simulation.execute(1, &create_deposit(&simulation, &[HOME])).unwrap();
    simulation.audit();
    assert_eq!(read_balances(&mut simulation), [1, 0]);
}

/// The candidate's own grant waits for its disk, so it repeats the pre-vote after the other's vote.
#[test]
fn repeated_pre_vote_does_not_waste_the_unasked_vote() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let [primary, candidate, _] = simulation.get_members(HOME);
    let old_epoch = simulation.get_replica_status(primary, HOME).unwrap().epoch;
    simulation.set_disk_condition(candidate, DiskCondition::Stalled);
    simulation.execute(0, &create_deposit(&simulation, &[HOME])).unwrap();
    simulation.kill_server(primary);
    simulation.run_for(to_millis(40));
    simulation.set_disk_condition(candidate, DiskCondition::Healthy);
    assert_eq!(wait_for_new_primary(&mut simulation, HOME, primary), candidate);
    assert_eq!(simulation.get_replica_status(candidate, HOME).unwrap().epoch, old_epoch.to_next());
}

#[test]
fn voter_does_not_depose_the_winner_when_another_peer_changes() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let [primary, winner, voter] = simulation.get_members(HOME);
    simulation.run_for(to_millis(100));
    let campaign_count = Rc::new(Cell::new(0));
    let shared_count = Rc::clone(&campaign_count);
    simulation.set_filter(move |message| {
        if let Body::Peer(PeerMessage::Replication(ReplicationMessage::RequestVote(_))) =
            message.body
            && (message.source, message.partition) == (voter.into(), HOME)
        {
            shared_count.set(shared_count.get() + 1);
        }
        if get_append(message, HOME).is_some() { Verdict::Drop } else { Verdict::Deliver }
    });
    simulation.kill_server(primary);
    simulation.run_for(to_millis(10));
    assert_eq!(simulation.get_replica_status(winner, HOME).unwrap().primary, Some(winner));
    simulation.start_server(primary);
    simulation.run_for(to_millis(60));
    assert_eq!(campaign_count.get(), 0);
}
