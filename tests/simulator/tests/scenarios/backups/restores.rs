//! Failovers during a restore (R19).

use stampede_client::Target;
use stampede_protocol::admin::{PlannerRequest, ServerRequest};
use stampede_protocol::client::RequestBody;
use stampede_protocol::id::ServerId;
use stampede_protocol::image::ImagePart;
use stampede_protocol::mutation::Space;
use stampede_protocol::peer::PeerMessage;
use stampede_sim::operator::RestoreStream;
use stampede_sim::{Body, FAILOVER_LIMIT, Message, Options, Simulation, Verdict};

use super::{capture_backup, is_accepted, send_image};
use crate::support::*;

/// Isolates the primary of `HOME` at the instant at which it installs the image.
fn isolate_after_installation(simulation: &mut Simulation, primary: ServerId) {
    assert!(simulation.run_until_marked(FAILOVER_LIMIT, "backup restored", 0));
    simulation.isolate_from_servers(primary);
}

#[test]
fn restore_follows_a_failover_and_the_old_primary_rejoins() {
    let (backup, _) = capture_backup(0);
    let image = &backup.images[0];
    for seed in 0..8 {
        let mut simulation = create_cluster(Options::new(seed, 3));
        let [primary, ..] = simulation.get_members(HOME);
        let start_time = simulation.get_time();
        let isolate_primary = [Simulation::isolate_from_servers, isolate_after_installation];
        let isolate = |simulation: &mut _| isolate_primary[seed as usize % 2](simulation, primary);
        assert!(!send_image(&mut simulation, RestoreStream { image, stream_id: 1 }, isolate));
        simulation.pause_server(primary);
        assert!(send_image(&mut simulation, RestoreStream { image, stream_id: 2 }, |_| ()));
        let duration = simulation.get_time() - start_time;
        assert!(duration <= 2 * FAILOVER_LIMIT, "seed {seed}: the restore took {duration:?}");
        simulation.audit();
        let status = simulation.get_replica_status(primary, HOME).unwrap();
        assert_eq!(status.restore_stream_id, Some(2), "seed {seed}");
    }
}

/// Starts a restore of `HOME` whose command ends when only the primary, which is then isolated,
/// holds the image. Returns that primary.
fn abandon_restore(simulation: &mut Simulation) -> ServerId {
    let (backup, _) = capture_backup(0);
    // As `restore` does. Otherwise only the holder would learn of the source's client generation.
    let generation = backup.client_generation.skip_lost_generations(0);
    simulation.call_planner(PlannerRequest::AdvanceClientGeneration(generation)).unwrap();
    for server in simulation.list_servers() {
        let request = RequestBody::Server(ServerRequest::AdvanceClientGeneration(generation));
        simulation.call(Target::Server(server), &request).unwrap();
    }
    let stream = RestoreStream { image: &backup.images[0], stream_id: 1 };
    let [primary, ..] = simulation.get_members(HOME);
    let ticket = stream.send_records(simulation);
    assert!(is_accepted(simulation, ticket));
    stream.send_end(simulation);
    isolate_after_installation(simulation, primary);
    simulation.restart_client(0, 0);
    primary
}

#[test]
fn abandoned_image_does_not_replace_later_commits() {
    let mut simulation = create_cluster(Options::new(1, 3));
    abandon_restore(&mut simulation);
    simulation.execute(1, &create_deposit(&simulation, &[HOME])).unwrap();
    simulation.audit();
    assert_eq!(read_balances(&mut simulation)[0], 1);
}

#[test]
fn primary_commits_with_only_the_holder_of_an_abandoned_image() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let holder = abandon_restore(&mut simulation);
    intercept(&mut simulation, Verdict::Drop, |message| get_append(message, HOME).is_some());
    wait_for_new_primary(&mut simulation, HOME, holder);
    let [_, followers @ ..] = simulation.get_members(HOME);
    simulation.kill_server(followers.into_iter().find(|&server| server != holder).unwrap());
    simulation.clear_filter();
    simulation.heal_network();
    simulation.execute(1, &create_deposit(&simulation, &[HOME])).unwrap();
    assert_eq!(simulation.count_marks("abandoned image superseded"), 1);
    simulation.audit();
    assert_eq!(simulation.count_records(HOME, Space::Rows), 1);
    assert_eq!(read_balances(&mut simulation)[0], 1);
}

#[test]
fn late_abandoned_image_does_not_replace_acknowledged_entries() {
    let (backup, _) = capture_backup(0);
    let mut simulation = create_cluster(Options::new(1, 3));
    let stream = RestoreStream { image: &backup.images[0], stream_id: 1 };
    let [holder, ..] = simulation.get_members(HOME);
    let ticket = stream.send_records(&mut simulation);
    assert!(is_accepted(&mut simulation, ticket));
    let is_image_end = |message: &Message| matches!(message.body, Body::Peer(PeerMessage::Image(image)) if matches!(image.part, ImagePart::End(_)));
    let held_count = intercept(&mut simulation, Verdict::Hold, is_image_end);
    stream.send_end(&mut simulation);
    wait_for_count(&mut simulation, &held_count, 2);
    simulation.restart_client(0, 0);

    // The holder still answers pings, so the fetches go on. No follower learns of a commit.
    let commit_index = simulation
        .iterate_replicas(HOME)
        .map(|(replica, _)| replica.get_commit_index())
        .min()
        .unwrap();
    intercept(&mut simulation, Verdict::Drop, move |message| {
        let involves_holder = [message.source, message.destination].contains(&holder.into());
        message.partition == HOME && involves_holder
            || get_append(message, HOME).is_some_and(|append| append.commit_index > commit_index)
    });
    simulation.wait_until("the others elect a primary", |simulation| {
        simulation.find_primary(HOME).is_some_and(|primary| primary != holder)
    });
    simulation.run_for(to_millis(20));
    let [primary, followers @ ..] = simulation.get_members(HOME);
    let follower = followers.into_iter().find(|&server| server != holder).unwrap();
    simulation.release_held_messages();
    simulation.run_for(to_millis(20));
    let [primary_epoch, follower_epoch] = [primary, follower]
        .map(|server| simulation.get_replica_status(server, HOME).unwrap().last.epoch);
    assert_eq!(follower_epoch, primary_epoch, "the follower has lost the barrier");
    simulation.audit();
}
