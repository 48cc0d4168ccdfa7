//! A new client whose seeds fail, or belong to two clusters.

use std::time::Duration;

use stampede_client::{ClusterName, ErrorCode, Settings};
use stampede_protocol::client::ResponseBody;
use stampede_protocol::id::{ClusterId, ServerId};

use crate::harness::{Harness, create_write};

/// Servers 1 to 3 belong to one cluster, and server 4 to another.
fn create_harness(seeds: &[u32]) -> Harness {
    let mut harness = Harness::with_seeds(seeds, Settings::default());
    harness
        .clusters
        .extend((1..=4).map(|server| (server, ClusterId::from_name(ClusterName(server / 4), 0))));
    harness
}

#[test]
fn seeds_of_two_clusters_are_refused_in_any_order() {
    for index in 0..4 {
        let mut seeds = vec![1, 2, 3];
        seeds.insert(index, 4);
        let mut harness = create_harness(&seeds);
        for _ in 0..2 {
            harness.machine.execute(&create_write(), &Default::default(), ());
            harness.run_for(Duration::from_secs(1));
            assert!(harness.requests.is_empty(), "seeds {seeds:?}: the write was sent");
            assert_eq!(harness.take_error_code(), ErrorCode::InvalidRequest);
        }
        harness.kill_server(4);
        assert_eq!(harness.execute(&create_write()).server, 1);
    }
}

#[test]
fn failed_seeds_delay_the_first_request_briefly() {
    for (seeds, max_delay_ms) in [([5, 1, 2], 70), ([1, 2, 5], 40), ([5, 6, 1], 200)] {
        for is_silent in [false, true] {
            let mut harness = create_harness(&seeds);
            // A minority of the seeds suffices only with a name.
            harness.machine.set_cluster_name(seeds.contains(&6).then_some(ClusterName(0)));
            if is_silent {
                harness.silent_servers.extend([5, 6]);
            } else {
                [5, 6].into_iter().for_each(|server| harness.kill_server(server));
            }
            let start = harness.now;
            harness.execute(&create_write());
            let delay = harness.now - start;
            assert!(delay <= Duration::from_millis(max_delay_ms), "seeds {seeds:?}: {delay:?}");
        }
    }
}

#[test]
fn unnamed_client_does_not_use_a_cluster_at_a_minority_of_its_seeds() {
    for is_silent in [false, true] {
        let mut harness = create_harness(&[5, 6, 1]);
        if is_silent {
            harness.silent_servers.extend([5, 6]);
        } else {
            [5, 6].into_iter().for_each(|server| harness.kill_server(server));
        }
        harness.machine.execute(&create_write(), &Default::default(), ());
        let error = harness.take_outcome().unwrap_err().error;
        assert!(harness.requests.is_empty(), "the write was sent");
        assert_eq!(error.code, ErrorCode::Unavailable);
        assert!(error.message.contains("only 1 of 3 addresses"), "{error}");
    }
}

#[test]
fn unnamed_client_does_not_use_a_cluster_at_half_of_its_seeds() {
    for (seeds, is_silent) in [(&[5, 1][..], false), (&[1, 5], true), (&[5, 1, 6, 2], false)] {
        let mut harness = create_harness(seeds);
        if is_silent {
            harness.silent_servers.extend([5, 6]);
        } else {
            [5, 6].into_iter().for_each(|server| harness.kill_server(server));
        }
        harness.machine.execute(&create_write(), &Default::default(), ());
        let error = harness.take_outcome().unwrap_err().error;
        assert!(harness.requests.is_empty(), "the write was sent");
        assert!(error.message.contains(&format!("of {} addresses", seeds.len())), "{error}");
    }
}

#[test]
fn unnamed_client_counts_a_dead_seed_that_its_cluster_lists() {
    let mut harness = create_harness(&[2, 1]);
    harness.kill_server(2);
    assert_eq!(harness.execute(&create_write()).server, 1);
}

#[test]
fn named_client_uses_only_the_seeds_of_its_cluster() {
    for index in 0..4 {
        let mut seeds = vec![1, 2, 3];
        seeds.insert(index, 4);
        let [mut healthy, mut harness] = [(); 2].map(|()| create_harness(&seeds));
        healthy.machine.set_cluster_name(Some(ClusterName(0)));
        assert_eq!(healthy.execute(&create_write()).server, 1);
        harness.machine.set_cluster_name(Some(ClusterName(0)));
        harness.silent_servers.extend([1, 2, 3]);
        harness.machine.execute(&create_write(), &Default::default(), ());
        let error = harness.take_outcome().unwrap_err().error;
        assert!(harness.requests.is_empty(), "seeds {seeds:?}: the write was sent");
        assert_eq!(error.code, ErrorCode::Unavailable);
        assert!(error.message.contains("cluster 00000001, not to cluster 00000000"), "{error}");
        harness.silent_servers.clear();
        assert_eq!(harness.execute(&create_write()).server, 1);
    }
}

#[test]
fn named_client_fails_without_waiting_if_every_seed_has_another_name() {
    let mut harness = create_harness(&[1, 2, 3]);
    harness.machine.set_cluster_name(Some(ClusterName(1)));
    let start = harness.now;
    harness.machine.execute(&create_write(), &Default::default(), ());
    assert_eq!(harness.take_error_code(), ErrorCode::ClusterChanged);
    assert!(harness.now - start < Duration::from_millis(100));
}

#[test]
fn client_has_one_connection_to_each_server() {
    let mut harness = create_harness(&[1, 2, 3]);
    let mut request = harness.execute(&create_write());
    for next_primary in [2, 3, 1] {
        let connections = harness.connections.values();
        assert_eq!(connections.filter(|&&server| server == request.server).count(), 1);
        // A long search for the primary also asks the seeds.
        harness.route.primary = None;
        harness.notify_role_loss(&request);
        harness.run_for(Duration::from_millis(1400));
        harness.requests.clear();
        harness.elect_primary(next_primary);
        request = harness.take_request();
    }
    let mut servers = Vec::from_iter(harness.connections.into_values());
    servers.sort_unstable();
    assert_eq!(servers, [1, 2, 3]);
}

#[test]
fn client_follows_servers_whose_names_still_resolve_to_their_former_addresses() {
    let mut harness = create_harness(&[1, 2, 3]);
    let request = harness.execute(&create_write());
    harness.commit(&request, &[]);
    harness.take_outcome().unwrap();
    for server in [3, 2, 1] {
        // The leading zero makes it another address of the same server.
        harness.socket_addresses.insert(ServerId(server), format!("0{server}"));
        harness.reset_connections(server);
        harness.elect_primary(server);
        let mut request = harness.execute(&create_write());
        if request.server != server {
            harness.respond(&request, ResponseBody::Redirect(harness.route.clone()));
            request = harness.take_request();
        }
        assert_eq!(request.server, server);
        harness.commit(&request, &[]);
        harness.take_outcome().unwrap();
        harness.run_for(Duration::from_secs(3));
    }
}

/// An expected failure: see docs/known-issues.md.
#[test]
#[should_panic(expected = "expected a request, got Some(((), Transaction(Err(")]
fn idle_client_follows_servers_whose_names_still_resolve_to_their_former_addresses() {
    let mut harness = create_harness(&[1, 2, 3]);
    let request = harness.execute(&create_write());
    harness.commit(&request, &[]);
    harness.take_outcome().unwrap();
    for server in [3, 2, 1] {
        harness.socket_addresses.insert(ServerId(server), format!("0{server}"));
        harness.reset_connections(server);
        harness.run_for(Duration::from_secs(3));
    }
    assert_eq!(harness.execute(&create_write()).server, 1);
}
