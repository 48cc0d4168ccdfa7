//! The error of a request that reaches no primary names the cause.

use std::time::Duration;

use stampede_client::{Error, ErrorCode, TransactionOptions};

use crate::harness::{Harness, create_write};

fn create_connected_harness() -> Harness {
    let mut harness = Harness::with_seeds(&[1, 2, 3], Default::default());
    for server in [3, 2, 1] {
        let mut request = harness.execute(&create_write());
        harness.elect_primary(server);
        harness.notify_role_loss(&request);
        request = harness.take_request();
        harness.commit(&request, &[]);
        harness.take_outcome().unwrap();
    }
    harness
}

fn execute_failing_write(harness: &mut Harness) -> Error {
    harness.run_for(Duration::from_millis(10));
    harness.machine.execute(&create_write(), &Default::default(), ());
    harness.take_outcome().unwrap_err().error
}

#[test]
fn token_that_the_proxies_reject_is_unauthenticated() {
    let mut harness = create_connected_harness();
    harness.kill_server(1);
    harness.handshake_errors.extend([2, 3].map(|server| (server, ErrorCode::Unauthenticated)));
    assert_eq!(execute_failing_write(&mut harness).code, ErrorCode::Unauthenticated);
}

#[test]
fn connection_limit_gives_no_advice_to_recover() {
    for (code, expects_advice) in [(ErrorCode::Overloaded, false), (ErrorCode::Unavailable, true)] {
        let mut harness = create_connected_harness();
        for server in [1, 2] {
            harness.handshake_errors.insert(server, code);
            harness.reset_connections(server);
        }
        let error = execute_failing_write(&mut harness);
        assert_eq!(error.message.contains("stampede recover"), expects_advice, "{error}");
    }
}

#[test]
fn incomplete_response_of_the_primary_gives_no_advice_to_recover() {
    let mut harness = create_connected_harness();
    let options =
        TransactionOptions { timeout: Some(Duration::from_millis(200)), ..Default::default() };
    harness.machine.execute(&create_write(), &options, ());
    let request = harness.take_request();
    harness.silent_servers.insert(request.server);
    harness.machine.handle_frames(request.connection, &[0]).unwrap();
    let error = harness.take_outcome().unwrap_err().error;
    assert!(error.message.contains("is incomplete"), "{error}");
    assert!(!error.message.contains("stampede recover"), "{error}");
}
