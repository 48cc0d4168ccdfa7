//! A graceful stop beside a server that has stopped already.

use std::time::Duration;

use stampede_protocol::id::ServerId;
use stampede_sim::Options;

use crate::support::{assert_commits_continue, create_cluster, to_millis};

#[test]
fn stopping_server_waits_for_a_peer_that_has_stopped_gracefully() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let [first, second] = [1, 2].map(ServerId);
    simulation.stop_server(first);
    simulation.run_for(Duration::from_secs(15));
    simulation.stop_server(second);
    simulation.run_for(to_millis(500));
    assert!(simulation.is_running(second));
    simulation.start_server(first);
    simulation.wait_until("the server has stopped", |simulation| !simulation.is_running(second));
    assert_commits_continue(&mut simulation, 0);
}

#[test]
fn last_server_does_not_wait_for_peers_that_have_stopped() {
    let mut simulation = create_cluster(Options::new(1, 3));
    for server in [1, 2].map(ServerId) {
        simulation.stop_server(server);
        simulation
            .wait_until("the server has stopped", |simulation| !simulation.is_running(server));
    }
    simulation.stop_server(ServerId(3));
    simulation.run_for(to_millis(500));
    assert!(!simulation.is_running(ServerId(3)));
}
