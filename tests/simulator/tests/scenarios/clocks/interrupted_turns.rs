//! A server that pauses between reading the time and reading its input changes no lifetime.

use stampede_protocol::id::ServerId;
use stampede_sim::{Options, Simulation};

use super::{SECOND, create_hold};
use crate::support::{HOME, create_cluster, to_millis, wait_for_new_primary};

/// Returns a cluster, a key of [`HOME`], and the members of that partition.
fn create_connected_cluster() -> (Simulation, String, [ServerId; 3]) {
    let mut simulation = create_cluster(Options::new(1, 3));
    let (key, members) = (simulation.find_key(HOME), simulation.get_members(HOME));
    assert_eq!(simulation.read_row(("holds", &key)), None);
    (simulation, key, members)
}

#[test]
fn follower_that_paused_inside_a_turn_does_not_advance_the_clock() {
    let (mut simulation, key, [primary, follower, _]) = create_connected_cluster();
    let expiry_time = simulation.get_time() + 20 * SECOND;
    simulation.execute(0, &create_hold(&key, 20 * SECOND)).unwrap();
    simulation.pause_server_inside_turn(follower);
    simulation.run_for(6 * SECOND);
    simulation.resume_server(follower);
    simulation.wait_until_healthy();
    simulation.kill_server(primary);
    wait_for_new_primary(&mut simulation, HOME, primary);
    simulation.run_for(expiry_time - simulation.get_time() - SECOND / 2);
    assert!(simulation.read_row(("holds", &key)).is_some());
    simulation.run_for(SECOND);
    assert_eq!(simulation.read_row(("holds", &key)), None);
}

#[test]
fn lifetime_of_a_row_that_is_sent_to_a_paused_primary_starts_after_the_send() {
    let (mut simulation, key, [primary, ..]) = create_connected_cluster();
    simulation.pause_server_inside_turn(primary);
    simulation.run_for(to_millis(80));
    let expiry_time = simulation.get_time() + to_millis(200);
    let ticket = simulation.start_transaction(0, &create_hold(&key, to_millis(200)));
    simulation.run_for(to_millis(5));
    simulation.resume_server(primary);
    simulation.wait_for_transaction(ticket).unwrap();
    simulation.run_for(expiry_time - simulation.get_time() - to_millis(10));
    assert!(simulation.read_row(("holds", &key)).is_some());
}

#[test]
fn row_that_expires_during_a_pause_of_its_primary_is_not_read_afterward() {
    let (mut simulation, key, [primary, ..]) = create_connected_cluster();
    simulation.execute(0, &create_hold(&key, to_millis(50))).unwrap();
    simulation.pause_server_inside_turn(primary);
    simulation.run_for(to_millis(80));
    let mut insert = stampede_protocol::Transaction::new();
    insert.insert(("holds", &key), &stampede_protocol::Row::new());
    let ticket = simulation.start_transaction(0, &insert);
    simulation.run_for(to_millis(5));
    simulation.resume_server(primary);
    simulation.wait_for_transaction(ticket).expect("the insert finds no row");
}
