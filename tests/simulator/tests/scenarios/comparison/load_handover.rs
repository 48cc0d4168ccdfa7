//! A handover for load, which relies on the last comparison.

use std::time::Duration;

use stampede_protocol::comparison::{ComparisonMessage, ComparisonOutcome};
use stampede_protocol::peer::PeerMessage;
use stampede_protocol::replication::ReplicationMessage;
use stampede_sim::{Body, Options, Simulation, Verdict};

use super::{
    add_partition_record, add_record, compare_copies, count_diverged_copies, has_difference_problem,
};
use crate::balancing::{self, run_reads};
use crate::support::{
    HOME, create_cluster, create_deposit, intercept, list_primaries, wait_for_new_primary,
};

/// The number of chunks that a comparison hashes in a partition of 500 MB, with the default chunk size.
const LARGE_PARTITION_CHUNK_COUNT: u32 = 7630;

#[test]
fn sale_start_on_large_partitions_is_spread_within_a_second() {
    let mut options = balancing::create_options(6, 1);
    // Each record is then one chunk.
    options.settings.image_chunk_bytes = 100;
    let mut simulation = Simulation::new(options);
    simulation.run_for(Duration::from_millis(1500));
    let primary = simulation.find_primary(HOME).unwrap();
    let hot_partitions = &list_primaries(&simulation, primary)[..3];
    for &partition in hot_partitions {
        for server in simulation.get_members(partition) {
            for number in 0..LARGE_PARTITION_CHUNK_COUNT {
                add_partition_record(&mut simulation, server, partition, number, &[7; 100]);
            }
        }
    }
    let slow_duration = run_reads(&mut simulation, hot_partitions, 1.5, Duration::from_secs(3));
    let expected_range = Duration::from_millis(50)..Duration::from_secs(1);
    assert!(expected_range.contains(&slow_duration), "reads were slow for {slow_duration:?}");
}

/// Overloads the primary of [`HOME`] for a second, mostly with reads of that partition. Returns whether its
/// primary has changed.
fn overload_home(simulation: &mut Simulation) -> bool {
    let primary = simulation.find_primary(HOME).unwrap();
    let mut partitions = list_primaries(simulation, primary).into_iter();
    let other = partitions.find(|&partition| partition != HOME).unwrap();
    run_reads(simulation, &[HOME, HOME, HOME, other, other], 1.3, Duration::from_secs(1));
    simulation.find_primary(HOME) != Some(primary)
}

#[test]
fn comparison_follows_a_handover_for_load() {
    for member_index in 0..3 {
        let mut simulation = balancing::create_cluster(6, 1);
        let server = simulation.get_members(HOME)[member_index];
        add_record(&mut simulation, server, 0, b"value");
        assert!(overload_home(&mut simulation), "the primary has not changed");
        let timeout = Duration::from_secs(5);
        let is_rebuilt = simulation.run_until_marked(timeout, "diverged copy discarded", 0);
        assert!(is_rebuilt, "the copy on server {server} was not rebuilt within {timeout:?}");
        simulation.audit();
        assert_eq!(count_diverged_copies(&simulation), 0);
    }
}

fn make_all_copies_differ(simulation: &mut Simulation) {
    for server in simulation.get_members(HOME) {
        add_record(simulation, server, 0, &server.0.to_le_bytes());
    }
    assert_eq!(compare_copies(simulation), ComparisonOutcome::NoMajority);
}

#[test]
fn handover_for_load_passes_the_role_to_no_copy_that_is_known_to_differ() {
    let mut simulation = balancing::create_cluster(6, 1);
    make_all_copies_differ(&mut simulation);
    assert!(!overload_home(&mut simulation), "a copy that differs has become the primary");
}

#[test]
fn restarted_member_learns_of_a_difference_when_it_becomes_the_primary() {
    let mut simulation = create_cluster(Options::new(3, 3));
    make_all_copies_differ(&mut simulation);
    let members = simulation.get_members(HOME);
    let (primary, restarted, lagging) = (members[0], members[1], members[2]);
    simulation.restart_server(restarted);
    simulation.wait_until("the copy rejoins", |simulation| simulation.is_healthy());

    // Only `restarted` has the last entry, so it wins the election. No new comparison can finish.
    intercept(&mut simulation, Verdict::Drop, move |message| match &message.body {
        Body::Append(_) => {
            message.partition == HOME
                && message.source == primary.into()
                && message.destination == lagging.into()
        }
        Body::Peer(PeerMessage::Replication(ReplicationMessage::Comparison(step))) => {
            matches!(step, ComparisonMessage::Start(..))
        }
        _ => false,
    });
    simulation.execute(0, &create_deposit(&simulation, &[HOME])).unwrap();
    simulation.kill_server(primary);
    assert_eq!(wait_for_new_primary(&mut simulation, HOME, primary), restarted);
    simulation.start_server(primary);
    simulation.wait_until("the copy rejoins", |simulation| simulation.is_healthy());
    assert!(has_difference_problem(&mut simulation), "the new primary reports no difference");
}
