//! Redirects, failure detection and the search for a new primary.

use std::time::Duration;

use stampede_client::{ErrorCode, Settings};
use stampede_protocol::client::ResponseBody;
use stampede_protocol::id::TransactionId;

use crate::harness::{Harness, Received, create_write};

#[test]
fn redirect_is_followed_with_the_same_id() {
    let mut harness = Harness::new();
    let first = harness.execute(&create_write());
    harness.elect_primary(3);
    harness.respond(&first, ResponseBody::Redirect(harness.route.clone()));
    let second = harness.take_request();
    assert_eq!((second.server, second.get_id()), (3, first.get_id()));
    assert!(!second.get_execute().is_resend);
}

#[test]
fn stale_redirects_are_paced() {
    let mut harness = Harness::new();
    let start = harness.now;
    let mut request = harness.execute(&create_write());
    for _ in 0..20 {
        harness.respond(&request, ResponseBody::Redirect(harness.route.clone()));
        request = harness.take_request();
    }
    assert!(harness.now - start >= Duration::from_millis(200));
}

#[test]
fn request_reaches_the_new_primary_soon_after_the_seed_is_killed() {
    let mut harness = Harness::new();
    let first = harness.execute(&create_write());
    harness.kill_server(1);
    harness.run_for(Duration::from_millis(30));
    harness.elect_primary(2);
    let elected_at = harness.now;
    let second = harness.take_request();
    assert_eq!((second.server, second.get_id()), (2, first.get_id()));
    assert!(second.get_execute().is_resend);
    assert!(harness.now - elected_at <= Duration::from_millis(25));
}

#[test]
fn request_reaches_the_new_primary_soon_after_the_seed_falls_silent() {
    let mut harness = Harness::new();
    harness.execute(&create_write());
    harness.silent_servers.insert(1);
    harness.elect_primary(2);
    let silent_at = harness.now;
    assert_eq!(harness.take_request().server, 2);
    assert!(harness.now - silent_at <= Duration::from_millis(150));
}

/// Has server 1 commit a write after one second of silence. Returns the request.
fn commit_after_silence(harness: &mut Harness) -> Received {
    let request = harness.execute(&create_write());
    harness.silent_servers.insert(1);
    harness.run_for(Duration::from_secs(1));
    harness.silent_servers.clear();
    harness.commit(&request, &[]);
    request
}

#[test]
fn false_suspicion_resends_nothing() {
    let mut harness = Harness::new();
    commit_after_silence(&mut harness);
    assert_eq!(harness.take_outcome().unwrap().attempt_count, 1);
    assert!(harness.requests.is_empty());
    assert_eq!(harness.execute(&create_write()).server, 1);
}

/// Returns a harness in which server 1 has answered a write and a ping after one second.
fn create_harness_with_slow_server() -> Harness {
    let mut harness = Harness::new();
    let request = commit_after_silence(&mut harness);
    harness.send_pong(&request);
    harness.take_outcome().unwrap();
    harness
}

#[test]
fn slow_server_is_suspected_later_until_it_is_fast_again() {
    for (fast_response_count, expected_ms) in [(0, 500..600), (6, 120..150)] {
        let mut harness = create_harness_with_slow_server();
        for _ in 0..fast_response_count {
            let request = harness.execute(&create_write());
            harness.commit(&request, &[]);
            harness.take_outcome().unwrap();
        }
        harness.execute(&create_write());
        harness.silent_servers.insert(1);
        harness.elect_primary(2);
        let silent_at = harness.now;
        assert_eq!(harness.take_request().server, 2);
        let delay_ms = (harness.now - silent_at).as_millis();
        assert!(expected_ms.contains(&delay_ms), "{delay_ms} ms");
    }
}

#[test]
fn role_loss_makes_the_client_resend() {
    let mut harness = Harness::new();
    let first = harness.execute(&create_write());
    harness.route.primary = None;
    harness.notify_role_loss(&first);
    harness.run_for(Duration::from_millis(10));
    harness.elect_primary(1);
    let second = harness.take_request();
    assert_eq!(second.get_id(), first.get_id());
    assert!(second.get_execute().is_resend);
}

#[test]
fn unsent_request_fails_as_unavailable_before_its_deadline() {
    let mut harness = Harness::new();
    harness.route.primary = None;
    let start = harness.now;
    harness.machine.execute(&create_write(), &Default::default(), ());
    let error = harness.take_outcome().unwrap_err().error;
    assert_eq!(error.code, ErrorCode::Unavailable);
    assert!(error.message.contains("partition 0"), "{error}");
    assert!(harness.now - start < Settings::default().timeout);
}

#[test]
fn requests_above_the_pending_limit_are_shed() {
    let mut harness =
        Harness::with_settings(Settings { max_pending_requests: 2, ..Settings::default() });
    for _ in 0..3 {
        harness.machine.execute(&create_write(), &Default::default(), ());
    }
    assert_eq!(harness.take_error_code(), ErrorCode::Overloaded);
    assert_eq!(harness.machine.get_pending_count(), 2);
}

#[test]
fn unavailable_partition_occupies_at_most_half_of_the_pending_limit() {
    let mut harness =
        Harness::with_settings(Settings { max_pending_requests: 100, ..Settings::default() });
    harness.route.primary = None;
    for _ in 0..80 {
        harness.machine.execute(&create_write(), &Default::default(), ());
        harness.run_for(Duration::from_millis(1));
    }
    assert_eq!(harness.machine.get_pending_count(), 51);
    assert_eq!(harness.take_error_code(), ErrorCode::Unavailable);
    harness.elect_primary(2);
    harness.run_for(Duration::from_millis(200));
    let sequences: Vec<_> = harness
        .requests
        .iter()
        .map(|request| request.get_id().sequence - TransactionId::FIRST_SECRET_SEQUENCE)
        .collect();
    assert_eq!(sequences, Vec::from_iter(0..51));
}

#[test]
fn request_is_not_retried_against_a_server_without_a_quorum() {
    let mut harness = Harness::new();
    let request = harness.execute(&create_write());
    harness.route.primary = None;
    harness.refuse(&request, ErrorCode::Unavailable);
    assert_eq!(harness.take_error_code(), ErrorCode::Unavailable);
    assert!(harness.requests.is_empty());
}

#[test]
fn server_that_was_slow_before_an_idle_period_is_suspected_promptly() {
    let mut harness = create_harness_with_slow_server();
    harness.run_for(Duration::from_millis(500));
    harness.execute(&create_write());
    harness.silent_servers.insert(1);
    harness.elect_primary(2);
    let silent_at = harness.now;
    assert_eq!(harness.take_request().server, 2);
    assert!(harness.now - silent_at < Duration::from_millis(150));
}
