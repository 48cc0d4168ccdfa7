//! Links that fail while the servers at both ends stay healthy (P4).

use std::cell::Cell;
use std::rc::Rc;

use stampede_protocol::admin::PlannerRequest;
use stampede_protocol::commit::{AttemptId, CommitBody, CommitMessage};
use stampede_protocol::id::PartitionId;
use stampede_protocol::peer::{PeerMessage, Relay};
use stampede_sim::{Body, Direction, Node, Options, Simulation, Verdict, WorkloadOptions};

use crate::support::*;

/// With few partitions, most pairs of workers share none, and so do not watch each other.
#[test]
fn commits_resume_in_time_when_a_server_is_cut_off_from_any_subset_of_its_peers() {
    for direction in Direction::ALL {
        for peer_mask in 1..0b10_0000 {
            let mut simulation = create_cluster(Options::new(peer_mask, 6));
            let server = simulation.get_members(HOME)[0];
            let peers = simulation.list_servers().into_iter().filter(|&peer| peer != server);
            for (peer, _) in peers.zip(0..).filter(|(_, index)| peer_mask >> index & 1 == 1) {
                simulation.block_links(server, peer, direction);
            }
            let gap = simulation.measure_commit_gap(0, to_millis(700));
            assert!(gap < to_millis(700), "{direction:?}, peer mask {peer_mask:05b}: {gap:?}");
            simulation.audit();
        }
    }
}

/// Clients still reach the old primary, and after an inbound loss its pre-votes still arrive.
#[test]
fn primary_without_links_to_its_followers_delays_neither_the_election_nor_its_clients() {
    for direction in Direction::ALL {
        for seed in 1..=5 {
            let mut simulation = create_loaded_cluster(Options::new(seed, 3));
            let [primary, followers @ ..] = simulation.get_members(HOME);
            followers
                .into_iter()
                .for_each(|follower| simulation.block_links(primary, follower, direction));
            let gap = simulation.measure_commit_gap(0, to_millis(700));
            assert!(gap < to_millis(450), "{direction:?}, seed {seed}: {gap:?}");
            simulation.audit();
        }
    }
}

/// The only peer that the old primary reaches was its learner, and still takes it for the primary.
#[test]
fn former_learner_relays_to_the_new_primary() {
    let options = Options { worker_counts: vec![1; 5], ..Options::new(1, 5) };
    let mut simulation = create_cluster(options);
    let primary = simulation.get_members(HOME)[0];
    let learner = simulation.find_spare_server(HOME);
    // With the learner as a follower of this partition, the old primary keeps a role.
    simulation.migrate(PARTICIPANT, learner);
    simulation.migrate(PARTICIPANT, primary);
    assert!(simulation.get_members(PARTICIPANT).contains(&learner));
    let image_count = intercept(&mut simulation, Verdict::Drop, |message| {
        matches!(message.body, Body::Peer(PeerMessage::Image(_)))
    });
    simulation
        .start_planner_request(0, PlannerRequest::Migrate { partition: HOME, target: learner });
    wait_for_count(&mut simulation, &image_count, 1);
    for peer in simulation.list_servers() {
        if peer != primary && peer != learner {
            simulation.disconnect(primary, peer);
        }
    }
    let looping_count = Rc::new(Cell::new(0));
    let counter = Rc::clone(&looping_count);
    simulation.set_filter(move |message| match message.body {
        // The move must not finish, because a message that crosses its cutover needs more hops.
        Body::Peer(PeerMessage::Image(_)) => Verdict::Drop,
        Body::Peer(PeerMessage::Commit(relay, _)) if relay.hop_count > 2 => {
            counter.set(counter.get() + 1);
            Verdict::Drop
        }
        _ => Verdict::Deliver,
    });
    let gap = simulation.measure_commit_gap(0, to_millis(700));
    assert!(gap < to_millis(700), "commits paused for {gap:?}");
    assert_eq!(looping_count.get(), 0);
    simulation.audit();
}

/// A home may share partitions with the old primary only, whose worker then has no peer to relay to.
#[test]
fn home_leaves_a_deposed_primary_for_replicas_that_it_does_not_watch() {
    for server_count in 5..=8 {
        for index in 0..6 {
            let worker_counts = vec![6; server_count];
            let options =
                Options { worker_counts, partition_count: 6, ..Options::new(1, server_count) };
            let mut simulation = create_cluster(options);
            let [primary, followers @ ..] = simulation.get_members(PartitionId(index));
            followers.into_iter().for_each(|follower| simulation.disconnect(primary, follower));
            let gap = simulation.measure_commit_gap(0, to_millis(0));
            assert!(gap < to_millis(500), "{server_count} servers, partition {index}: {gap:?}");
            simulation.audit();
        }
    }
}

/// Each worker has one partition, so only some workers of a server watch a given peer.
#[test]
fn worker_bypasses_a_failed_link_that_only_another_worker_has_detected() {
    for seed in 1..=40 {
        let options =
            Options { worker_counts: vec![6; 6], partition_count: 6, ..Options::new(seed, 6) };
        let mut simulation = create_cluster(options);
        let [primary, followers @ ..] = simulation.get_members(PartitionId(4));
        followers.into_iter().for_each(|follower| simulation.disconnect(primary, follower));
        let gap = simulation.measure_commit_gap(0, to_millis(0));
        assert!(gap < to_millis(500), "seed {seed}: {gap:?}");
    }
}

/// Slow disks raise the vote timeout to its limit, which must not delay the search for a path.
#[test]
fn commits_resume_in_time_after_a_partial_partition_of_a_slow_cluster() {
    for peer_mask in 1..0b1_0000 {
        let options = Options { max_sync_latency: to_millis(40), ..Options::new(peer_mask, 6) };
        let mut simulation = create_cluster(options);
        simulation.start_workload(WorkloadOptions::default());
        simulation.run_for(to_millis(3000));
        let server = simulation.get_members(HOME)[0];
        let peers = simulation.list_servers().into_iter().filter(|&peer| peer != server);
        for (peer, _) in peers.zip(0..).filter(|(_, index)| peer_mask >> index & 1 == 1) {
            simulation.disconnect(server, peer);
        }
        let gap = simulation.measure_commit_gap(0, to_millis(700));
        assert!(gap < to_millis(800), "peer mask {peer_mask:04b}: {gap:?}");
        simulation.audit();
    }
}

#[test]
fn late_responses_behind_a_one_way_loss_do_not_delay_the_proxy() {
    for interval_ms in [150, 300] {
        let mut simulation = create_cluster(Options::new(1, 3));
        let primary = simulation.get_members(HOME)[0];
        let deposit = create_deposit(&simulation, &[HOME]);
        simulation.execute(0, &deposit).unwrap();
        intercept(&mut simulation, Verdict::Hold, is_transaction_response);
        simulation.start_transaction(0, &deposit);
        simulation.run_for(to_millis(5));
        simulation.clear_filter();
        simulation.block_links(Node::Client(0), primary, Direction::Outbound);
        let ticket = simulation.start_transaction(0, &deposit);
        for _ in 0..600 / interval_ms {
            simulation.run_for(to_millis(interval_ms));
            simulation.resend_held_messages();
        }
        assert!(simulation.has_reply(ticket), "with a response every {interval_ms} ms");
        simulation.audit();
    }
}

/// The server that cannot be heard still receives frames, so it sees no silence itself.
#[test]
fn one_way_loss_between_two_primaries_is_bypassed_before_the_pong_timeout() {
    for direction in [Direction::Outbound, Direction::Inbound] {
        let mut simulation = create_loaded_cluster(Options::new(1, 3));
        let [home, participant] = [HOME, PARTICIPANT].map(|id| simulation.get_members(id)[0]);
        simulation.block_links(home, participant, direction);
        let start = simulation.get_time();
        simulation.execute(0, &create_transfer(&simulation)).unwrap();
        let duration = simulation.get_time() - start;
        assert!(duration < to_millis(450), "{direction:?}: the transfer took {duration:?}");
        simulation.audit();
    }
}

#[test]
fn commits_resume_in_time_when_a_partition_moves_across_a_link_with_one_way_loss() {
    for delay_ms in (0..600).step_by(50) {
        let options = Options { worker_counts: vec![3; 4], ..Options::new(1, 4) };
        let mut simulation = create_cluster(options);
        let [primary, followers @ ..] = simulation.get_members(HOME);
        let source = simulation.get_members(PARTICIPANT)[0];
        let target = followers.into_iter().find(|&follower| follower != source).unwrap();
        assert_ne!(source, primary);
        simulation.set_link_blocked(source, target, true);
        simulation.run_for(to_millis(delay_ms));
        simulation.migrate(HOME, target);
        let gap = simulation.measure_commit_gap(0, to_millis(300));
        assert!(gap < to_millis(500), "commits paused for {gap:?} after a move at {delay_ms} ms");
        simulation.audit();
    }
}

#[test]
fn client_that_is_cut_off_from_a_healthy_server_uses_a_proxy_until_the_link_heals() {
    for direction in Direction::ALL {
        for is_connected in [false, true] {
            let mut simulation = create_loaded_cluster(Options::new(1, 5));
            let [primary, follower, _] = simulation.get_members(HOME);
            let client_index = if is_connected { 0 } else { simulation.add_client(&[follower]) };
            simulation.block_links(Node::Client(client_index), primary, direction);
            assert_commits_continue(&mut simulation, client_index);
            // The direct connection times out meanwhile.
            assert!(simulation.measure_commit_gap(client_index, to_millis(3000)) < to_millis(100));
            assert_eq!(simulation.find_primary(HOME), Some(primary));
            assert_eq!(simulation.count_proxied_connections(), 1);

            simulation.heal_network();
            assert!(simulation.measure_commit_gap(client_index, to_millis(1000)) < to_millis(100));
            assert_eq!(simulation.count_proxied_connections(), 0);
            simulation.audit();
        }
    }
}

#[test]
fn commits_resume_in_time_when_the_proxy_or_its_target_fails() {
    for inject_fault in [Simulation::kill_server, Simulation::pause_server] {
        for member_index in 0..3 {
            let mut simulation = create_loaded_cluster(Options::new(1, 3));
            let members = simulation.get_members(HOME);
            simulation.disconnect(Node::Client(0), members[0]);
            assert_commits_continue(&mut simulation, 0);
            inject_fault(&mut simulation, members[member_index]);
            assert_commits_continue(&mut simulation, 0);
            simulation.audit();
        }
    }
}

/// The relay holds no copy of the partition, so it does not watch the primary.
#[test]
fn relay_that_is_cut_off_from_the_primary_turns_to_a_follower() {
    let options = Options { worker_counts: vec![1; 8], partition_count: 1, ..Options::new(1, 8) };
    let mut simulation = create_cluster(options);
    let members = simulation.get_members(HOME);
    let mut spares = simulation.list_servers();
    let planner_members = simulation.get_members(PartitionId::SYSTEM);
    spares.retain(|server| !members.contains(server) && !planner_members.contains(server));
    let (creator, relay_server) = (spares[0], spares[1]);
    simulation.run_for(to_millis(15_000));
    simulation.disconnect(relay_server, members[0]);
    let delivered_count = intercept(&mut simulation, Verdict::Drop, move |message| {
        get_commit_body(message).is_some()
            && message.destination == members[0].into()
            && message.source != relay_server.into()
    });
    let relay = Relay { server: creator, partition: HOME, hop_count: 0 };
    let attempt = AttemptId { issuer: 1, number: 1 };
    let inquiry = CommitMessage::new(attempt, CommitBody::Inquire(1));
    let message = PeerMessage::Commit(relay, inquiry);
    for _ in 0..10 {
        simulation.inject_message((creator, relay_server), HOME, &message);
        simulation.run_for(to_millis(40));
    }
    assert!(delivered_count.get() > 0);
}

/// The follower still names the primary, so the client may choose it as its first proxy.
#[test]
fn proxy_that_is_cut_off_from_the_primary_does_not_delay_another() {
    for delay_ms in (0..400).step_by(40) {
        for follower_index in [1, 2] {
            let mut simulation = create_cluster(Options::new(1, 3));
            let members = simulation.get_members(HOME);
            let deposit = create_deposit(&simulation, &[HOME]);
            simulation.execute(0, &deposit).unwrap();
            simulation.block_links(Node::Client(0), members[0], Direction::Outbound);
            let ticket = simulation.start_transaction(0, &deposit);
            simulation.run_for(to_millis(delay_ms));
            simulation.block_links(members[follower_index], members[0], Direction::Outbound);
            simulation.run_for(to_millis(600));
            assert!(simulation.has_reply(ticket), "follower {follower_index} after {delay_ms} ms");
            simulation.audit();
        }
    }
}

/// An HTTP gateway is such a client when its server loses links.
#[test]
fn client_that_is_cut_off_from_all_copies_uses_any_server_that_it_reaches() {
    for direction in Direction::ALL {
        for spare_index in 0..5 {
            let mut simulation = create_cluster(Options::new(1, 8));
            assert_commits_continue(&mut simulation, 0);
            let (members, servers) = (simulation.get_members(HOME), simulation.list_servers());
            let spare = servers.iter().filter(|server| !members.contains(server)).nth(spare_index);
            for &server in servers.iter().filter(|&server| Some(server) != spare) {
                simulation.block_links(Node::Client(0), server, direction);
            }
            assert_commits_continue(&mut simulation, 0);
            simulation.kill_server(members[0]);
            assert_commits_continue(&mut simulation, 0);
            simulation.audit();
        }
    }
}
