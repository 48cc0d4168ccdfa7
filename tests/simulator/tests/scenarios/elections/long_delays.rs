//! Elections end whatever the delay of the network is (R51).

use std::time::Duration;

use stampede_protocol::id::ServerId;
use stampede_protocol::peer::PeerMessage;
use stampede_sim::{Body, Options, Verdict};

use crate::support::*;

/// Gives each packet a delay between `min_ms` and `max_ms`, and after `fault_time` pauses one of three servers
/// until it is suspected, or for good. Asserts that each partition has a primary ten round trips later, which then stays.
fn assert_elections_end(delays_ms: (u64, u64)) {
    for fault_time in [Duration::ZERO, Duration::from_secs(20)] {
        [false, true].into_iter().for_each(|resumes| run_pause(delays_ms, fault_time, resumes));
    }
}

fn run_pause((min_ms, max_ms): (u64, u64), fault_time: Duration, resumes: bool) {
    let mut simulation = create_cluster(Options { partition_count: 24, ..Options::new(1, 3) });
    for source in simulation.list_servers() {
        simulation.add_jitter(source, to_millis(max_ms - min_ms));
        for peer in simulation.list_servers() {
            simulation.delay_link(source, peer, to_millis(min_ms));
        }
    }
    simulation.run_for(fault_time);
    simulation.pause_server(ServerId(1));
    simulation.run_for(to_millis(3 * max_ms));
    if resumes {
        simulation.resume_server(ServerId(1));
    }
    simulation.run_for(to_millis(20 * max_ms));
    let election_count = simulation.count_marks("primary elected");
    for _ in 0..30 {
        let mut partitions = simulation.list_partitions();
        partitions.retain(|&partition| {
            simulation.find_primary(partition).is_none_or(|id| id == ServerId(1) && !resumes)
        });
        assert_eq!(partitions, [], "no primary with delays of {min_ms} to {max_ms} ms");
        simulation.run_for(to_millis(1000));
    }
    let late_count = simulation.count_marks("primary elected") - election_count;
    assert_eq!(late_count, 0, "elections continue with delays of {min_ms} to {max_ms} ms");
}

#[test]
fn elections_end_at_any_constant_delay() {
    for delay_ms in [150, 300, 500, 900, 2500] {
        assert_elections_end((delay_ms, delay_ms));
    }
}

#[test]
fn elections_end_when_the_jitter_exceeds_the_failure_timeout() {
    assert_elections_end((100, 1000));
}

#[test]
fn pings_to_a_suspected_server_back_off() {
    let (mut simulation, failed) = (create_cluster(Options::new(1, 3)), ServerId(3));
    simulation.pause_server(failed);
    simulation.run_for(Duration::from_secs(5));
    let ping_count = intercept(&mut simulation, Verdict::Deliver, move |message| {
        matches!(message.body, Body::Peer(PeerMessage::Ping(_)))
            && message.destination == failed.into()
    });
    simulation.run_for(Duration::from_secs(5));
    // Four workers ping it twice a second.
    assert!(ping_count.get() <= 44, "{} pings in 5 s", ping_count.get());
}
