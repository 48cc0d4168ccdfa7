//! Servers at new addresses, and paths that are slower than `ping_timeout`.

use std::time::Duration;

use stampede_client::machine::Reply;
use stampede_client::{ServerId, Target};
use stampede_protocol::client::RequestBody;
use stampede_protocol::frame::encode;
use stampede_protocol::id::PartitionId;
use stampede_protocol::transaction::TransactionRequest;

use crate::harness::{Harness, create_write};

#[test]
fn busy_client_learns_the_new_address_of_a_restarted_follower() {
    let mut harness = Harness::new();
    for index in 0..50 {
        let request = harness.execute(&create_write());
        harness.commit(&request, &[]);
        harness.take_outcome().unwrap();
        harness.run_for(Duration::from_millis(100));
        if index == 10 {
            harness.new_addresses.insert(ServerId(2), "12".to_owned());
            harness.route.version.index += 1;
        }
    }
    assert_eq!(harness.machine.get_routing().servers[&ServerId(2)].address, "12");
}

#[test]
fn call_to_any_server_is_answered_on_a_long_path() {
    let mut harness = Harness::new();
    let body = RequestBody::Transaction(TransactionRequest::ConfirmPrimary);
    harness.machine.call(Target::AnyServer, &body, None, ());
    while !harness.machine.has_completions() {
        let request = harness.take_request();
        harness.silent_servers.extend(1..=3);
        harness.run_for(Duration::from_millis(700));
        harness.silent_servers.clear();
        harness.commit(&request, &[]);
        harness.send_pong(&request);
        harness.machine.finish_turn();
    }
    assert!(matches!(harness.take_reply(), Reply::Call(Ok(_))));
}

#[test]
fn download_outlasts_its_timeout_only_while_a_response_arrives() {
    for is_receiving in [false, true] {
        let mut harness = Harness::new();
        let mut body = Vec::new();
        encode(&mut body, &RequestBody::Transaction(TransactionRequest::ConfirmPrimary));
        harness.machine.start_download(PartitionId(0), &body, None, Duration::ZERO, ());
        let request = harness.take_request();
        for _ in 0..100 {
            if is_receiving {
                harness.machine.handle_frames(request.connection, &[0]).unwrap();
            }
            harness.silent_servers.extend(is_receiving.then_some(request.server));
            harness.run_for(Duration::from_millis(100));
        }
        harness.commit(&request, &[]);
        assert_eq!(matches!(harness.take_reply(), Reply::Call(Ok(_))), is_receiving);
    }
}
