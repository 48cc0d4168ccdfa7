//! The comparison of copies, and the rebuilding of one that has diverged.

mod load_handover;

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use stampede_client::Target;
use stampede_protocol::admin::PlannerRequest;
use stampede_protocol::client::{RequestBody, ResponseBody};
use stampede_protocol::comparison::{ComparisonMessage, ComparisonOutcome, ComparisonStatus};
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::mutation::{Mutation, Space, VersionedMutation};
use stampede_protocol::peer::PeerMessage;
use stampede_protocol::replication::ReplicationMessage;
use stampede_sim::{Body, Options, Simulation, Verdict};

use crate::support::{
    HOME, assert_commits_continue, create_cluster, create_deposit, create_loaded_cluster, intercept,
};

/// Adds a record that no transaction reads to the copy of [`HOME`] on `server`.
fn add_record(simulation: &mut Simulation, server: ServerId, number: u32, value: &[u8]) {
    add_partition_record(simulation, server, HOME, number, value);
}

fn add_partition_record(
    simulation: &mut Simulation,
    server: ServerId,
    partition: PartitionId,
    number: u32,
    value: &[u8],
) {
    let group = format!("stray-{number}");
    let mutation = Mutation {
        space: Space::Metadata,
        group: group.as_bytes(),
        sort_key: &[],
        value: Some(value),
    };
    simulation.corrupt_record(server, partition, VersionedMutation { version: 1, mutation });
}

/// Does what `stampede verify` does for [`HOME`].
fn compare_copies(simulation: &mut Simulation) -> ComparisonOutcome {
    let mut minimum = None;
    for _ in 0..1000 {
        let request = RequestBody::CompareCopies(minimum);
        match simulation.call(Target::Primary(HOME), &request).unwrap().decode() {
            ResponseBody::Comparison(ComparisonStatus::Finished(result)) => {
                return result.get_outcome();
            }
            ResponseBody::Comparison(ComparisonStatus::Pending(id)) => minimum = Some(id),
            ResponseBody::Comparison(ComparisonStatus::Degraded) => {}
            body => panic!("unexpected response {body:?}"),
        }
        simulation.run_for(Duration::from_millis(10));
    }
    panic!("the comparison did not finish");
}

#[test]
fn periodic_comparison_rebuilds_a_primary_or_a_follower_while_commits_continue() {
    for member_index in 0..3 {
        let mut options = Options::new(1, 4);
        options.settings.comparison_period = Duration::from_millis(500);
        let mut simulation = create_loaded_cluster(options);
        let server = simulation.get_members(HOME)[member_index];
        add_record(&mut simulation, server, 0, b"value");
        assert_commits_continue(&mut simulation, 0);
        simulation.audit();
        assert_eq!(simulation.count_marks("copies diverged"), 1);
        assert_eq!(simulation.count_marks("diverged copy discarded"), 1);
    }
}

#[test]
fn operator_learns_which_copy_differed_and_the_rebuilt_copy_survives_a_restart() {
    for member_index in 0..3 {
        let mut simulation = create_loaded_cluster(Options::new(2, 3));
        assert_eq!(compare_copies(&mut simulation), ComparisonOutcome::Equal);
        let server = simulation.get_members(HOME)[member_index];
        add_record(&mut simulation, server, 0, b"value");
        let outcome = compare_copies(&mut simulation);
        assert!(matches!(outcome, ComparisonOutcome::Diverged(member) if member.server == server));
        assert_eq!(compare_copies(&mut simulation), ComparisonOutcome::Equal);
        simulation.cut_power(server);
        simulation.audit();
    }
}

#[test]
fn three_different_copies_are_reported_and_kept() {
    let mut simulation = create_cluster(Options::new(3, 3));
    for server in simulation.get_members(HOME) {
        add_record(&mut simulation, server, 0, &server.0.to_le_bytes());
    }
    assert_eq!(compare_copies(&mut simulation), ComparisonOutcome::NoMajority);
    assert_commits_continue(&mut simulation, 0);
    assert_eq!(simulation.count_marks("copies diverged"), 1);
    assert_eq!(simulation.count_marks("diverged copy discarded"), 0);
    assert!(has_difference_problem(&mut simulation));
    // A stop could pass the role to a wrong copy.
    assert!(
        simulation.iterate_workers(ServerId(1)).any(|worker| worker.check_readiness().is_err())
    );
}

/// Returns whether `stampede status` reports different copies.
fn has_difference_problem(simulation: &mut Simulation) -> bool {
    simulation.run_for(Duration::from_secs(1));
    let problems = simulation.fetch_cluster_status().problems;
    problems.iter().any(|problem| problem.summary == "the copies of a partition differ")
}

#[test]
fn comparison_completes_although_the_first_messages_of_each_kind_are_lost() {
    let mut simulation = create_cluster(Options::new(4, 3));
    let server = simulation.get_members(HOME)[1];
    add_record(&mut simulation, server, 0, b"value");
    let mut counts =
        std::collections::HashMap::<std::mem::Discriminant<ComparisonMessage>, u32>::new();
    simulation.set_filter(move |message| {
        let Body::Peer(PeerMessage::Replication(ReplicationMessage::Comparison(step))) =
            &message.body
        else {
            return Verdict::Deliver;
        };
        let count = counts.entry(std::mem::discriminant(step)).or_default();
        *count += 1;
        if *count <= 2 { Verdict::Drop } else { Verdict::Deliver }
    });
    assert!(matches!(compare_copies(&mut simulation), ComparisonOutcome::Diverged(_)));
    assert!(simulation.run_until_marked(Duration::from_secs(1), "diverged copy discarded", 0));
    simulation.audit();
}

/// Creates a loaded cluster in which [`HOME`] has 8 MB.
fn create_cluster_with_large_partition(options: Options) -> Simulation {
    let mut simulation = create_loaded_cluster(options);
    for server in simulation.get_members(HOME) {
        (0..8000).for_each(|number| add_record(&mut simulation, server, number, &[7; 1000]));
    }
    simulation
}

#[test]
fn large_partition_is_hashed_at_the_pace_while_writes_continue() {
    let mut options = Options::new(5, 3);
    options.settings.comparison_period = Duration::from_secs(3);
    let mut simulation = create_cluster_with_large_partition(options);
    let steps = Rc::new(RefCell::new(Vec::new()));
    let recorded_steps = Rc::clone(&steps);
    simulation.set_filter(move |message| {
        if let Body::Peer(PeerMessage::Replication(ReplicationMessage::Comparison(step))) =
            &message.body
            && message.partition == HOME
        {
            recorded_steps.borrow_mut().push(step.clone());
        }
        Verdict::Deliver
    });
    assert!(simulation.run_until(Duration::from_secs(4), |_| !steps.borrow().is_empty()));
    let ComparisonMessage::Start(id, ..) = steps.borrow()[0] else {
        panic!("the first message is not a Start");
    };
    let start_time = simulation.get_time();
    for _ in 0..10 {
        simulation.execute(0, &create_deposit(&simulation, &[HOME])).unwrap();
        simulation.run_for(Duration::from_millis(20));
    }
    let find_result = || {
        steps.borrow().iter().find_map(|step| match step {
            ComparisonMessage::Finish(result) => Some((result.id, result.get_outcome())),
            _ => None,
        })
    };
    assert_eq!(find_result(), None, "the writes have waited for the comparison");
    simulation.wait_until("the comparison ends", |_| find_result().is_some());
    assert_eq!(find_result(), Some((id, ComparisonOutcome::Equal)));
    let duration_ms = (simulation.get_time() - start_time).as_millis();
    assert!((250..400).contains(&duration_ms), "8 MB took {duration_ms} ms");
    assert_eq!(simulation.count_marks("copies diverged"), 0);
}

#[test]
fn comparison_that_an_operator_or_a_move_awaits_is_not_paced() {
    let mut simulation = create_cluster_with_large_partition(Options::new(5, 4));
    let start_time = simulation.get_time();
    assert_eq!(compare_copies(&mut simulation), ComparisonOutcome::Equal);
    let move_start_time = simulation.get_time();
    simulation.migrate(HOME, simulation.find_spare_server(HOME));
    let durations = [move_start_time - start_time, simulation.get_time() - move_start_time];
    assert!(durations.iter().all(|duration| duration.as_millis() < 250), "{durations:?}");
}

/// Returns the number of copies of [`HOME`] that hold the first record of [`add_record`].
fn count_diverged_copies(simulation: &Simulation) -> usize {
    let stores =
        simulation.iterate_replicas(HOME).map(|(replica, _)| replica.get_store(Space::Metadata));
    stores.filter(|store| store.iterate().any(|record| record.key.group == b"stray-0")).count()
}

/// Asserts that the copy of `diverged` exists at most once after a move to `target`, and is outvoted.
fn assert_divergence_is_not_duplicated(
    simulation: &mut Simulation,
    diverged: ServerId,
    target: ServerId,
) {
    let holder = if simulation.get_members(HOME).contains(&diverged) { diverged } else { target };
    simulation.wait_until("the replaced copy is deleted", |simulation| {
        simulation.iterate_replicas(HOME).filter(|(replica, _)| replica.has_copy()).count() == 3
    });
    match (count_diverged_copies(simulation), compare_copies(simulation)) {
        (1, ComparisonOutcome::Diverged(member)) => assert_eq!(member.server, holder),
        result => assert_eq!(result, (0, ComparisonOutcome::Equal), "server {diverged}"),
    }
    assert_eq!(compare_copies(simulation), ComparisonOutcome::Equal);
    simulation.audit();
    assert_eq!(count_diverged_copies(simulation), 0, "server {diverged}");
}

#[test]
fn move_does_not_duplicate_a_diverged_copy() {
    for member_index in 0..3 {
        let mut simulation = create_loaded_cluster(Options::new(1, 4));
        let (server, target) =
            (simulation.get_members(HOME)[member_index], simulation.find_spare_server(HOME));
        add_record(&mut simulation, server, 0, b"value");
        simulation.migrate(HOME, target);
        assert_divergence_is_not_duplicated(&mut simulation, server, target);
    }
}

#[test]
fn move_leaves_no_diverged_copy() {
    for member_index in 0..3 {
        let mut simulation = create_loaded_cluster(Options::new(1, 4));
        let server = simulation.get_members(HOME)[member_index];
        add_record(&mut simulation, server, 0, b"value");
        simulation.migrate(HOME, simulation.find_spare_server(HOME));
        let outcome = compare_copies(&mut simulation);
        assert_eq!(outcome, ComparisonOutcome::Equal, "the move has kept a diverged copy");
        simulation.audit();
        assert_eq!(count_diverged_copies(&simulation), 0, "server {server}");
    }
}

#[test]
fn move_that_cannot_copy_the_replaced_member_does_not_duplicate_a_diverged_copy() {
    for member_index in 0..3 {
        let mut simulation = create_loaded_cluster(Options::new(1, 4));
        let (members, target) = (simulation.get_members(HOME), simulation.find_spare_server(HOME));
        add_record(&mut simulation, members[member_index], 0, b"value");
        let dropped_count = intercept(&mut simulation, Verdict::Drop, move |message| {
            message.source == members[0].into()
                && message.destination == target.into()
                && matches!(&message.body, Body::Peer(PeerMessage::Image(part)) if part.offset > 0)
        });
        simulation.migrate(HOME, target);
        assert_ne!(dropped_count.get(), 0);
        simulation.clear_filter();
        assert_eq!(compare_copies(&mut simulation), ComparisonOutcome::Equal);
        assert_divergence_is_not_duplicated(&mut simulation, members[member_index], target);
    }
}

#[test]
fn move_does_not_duplicate_a_copy_that_diverges_during_it() {
    for member_index in 0..3 {
        let mut simulation = create_loaded_cluster(Options::new(1, 4));
        let (members, target) = (simulation.get_members(HOME), simulation.find_spare_server(HOME));
        let image_count = simulation.count_marks("follower needs an image");
        simulation.start_planner_request(0, PlannerRequest::Migrate { partition: HOME, target });
        // The image and the digests can be complete within one poll interval of `wait_until`.
        let timeout = Duration::from_secs(1);
        assert!(simulation.run_until_marked(timeout, "follower needs an image", image_count));
        add_record(&mut simulation, members[member_index], 0, b"value");
        simulation.wait_until("the move ends", |simulation| {
            simulation.find_primary(HOME) == Some(target) && simulation.is_partition_healthy(HOME)
        });
        assert_divergence_is_not_duplicated(&mut simulation, members[member_index], target);
    }
}

#[test]
fn planned_handover_makes_no_diverged_copy_the_primary() {
    let mut simulation = create_loaded_cluster(Options::new(1, 3));
    let target = simulation.get_members(HOME)[1];
    add_record(&mut simulation, target, 0, b"value");
    simulation.migrate(HOME, target);
    assert_eq!(simulation.find_primary(HOME), Some(target));
    assert_eq!(count_diverged_copies(&simulation), 0);
    simulation.audit();
}

/// Stops the follower on `server`, and waits until the repair has replaced it.
fn replace_follower(simulation: &mut Simulation, server: ServerId) {
    simulation.kill_server(server);
    simulation.wait_until("the repair ends", |simulation| {
        !simulation.get_members(HOME).contains(&server) && simulation.is_partition_healthy(HOME)
    });
}

#[test]
fn repaired_copy_and_its_source_outvote_no_copy_even_after_a_restart() {
    let mut simulation = create_cluster(Options::new(1, 4));
    let members = simulation.get_members(HOME);
    add_record(&mut simulation, members[1], 0, b"value");
    replace_follower(&mut simulation, members[2]);
    assert_eq!(count_diverged_copies(&simulation), 2);
    assert_eq!(compare_copies(&mut simulation), ComparisonOutcome::NoMajority);
    assert!(has_difference_problem(&mut simulation));

    // `add_record` does not reach the disk, unlike the image.
    let duplicate = simulation.get_members(HOME).into_iter().find(|id| !members.contains(id));
    simulation.restart_server(duplicate.unwrap());
    simulation.wait_until("the copy rejoins", |simulation| simulation.is_partition_healthy(HOME));
    assert_eq!(compare_copies(&mut simulation), ComparisonOutcome::NoMajority);
    let request = PlannerRequest::Migrate { partition: HOME, target: members[1] };
    simulation.start_planner_request(0, request);
    assert!(has_difference_problem(&mut simulation));
    assert_eq!(simulation.find_primary(HOME), Some(members[0]));
    assert_eq!(simulation.count_marks("diverged copy discarded"), 0);

    // The operator replaces the wrong copies, which then come from the primary.
    simulation.start_server(members[2]);
    replace_follower(&mut simulation, members[1]);
    simulation.start_server(members[1]);
    replace_follower(&mut simulation, duplicate.unwrap());
    assert_eq!(compare_copies(&mut simulation), ComparisonOutcome::Equal);
    assert!(!has_difference_problem(&mut simulation));
}

#[test]
fn repaired_copy_asks_for_a_comparison_and_then_votes() {
    let mut simulation = create_cluster(Options::new(1, 4));
    let members = simulation.get_members(HOME);
    replace_follower(&mut simulation, members[2]);
    simulation.run_for(Duration::from_secs(5));
    add_record(&mut simulation, members[1], 0, b"value");
    let outcome = compare_copies(&mut simulation);
    assert!(matches!(outcome, ComparisonOutcome::Diverged(member) if member.server == members[1]));
    assert_eq!(compare_copies(&mut simulation), ComparisonOutcome::Equal);
}
