//! Late and interrupted creations and deletions of a feed.

use stampede_client::Target;
use stampede_protocol::client::{RequestBody, ResponseBody};
use stampede_protocol::error::ErrorCode;
use stampede_protocol::feed::{CreateOptions, FeedDefinition, FeedRequest};
use stampede_protocol::frame::encode;
use stampede_protocol::mutation::Space;
use stampede_protocol::transaction::{TransactionRequest, TransactionResponse};
use stampede_protocol::{Row, Transaction};
use stampede_sim::Simulation;
use stampede_sim::operator::{call_feed, create_feed, drain_feed, issue_fencing_token};

use super::create_cluster_with_feed;
use crate::support::*;

#[track_caller]
fn assert_request_fails(simulation: &mut Simulation, request: &FeedRequest, expected: ErrorCode) {
    let mut bytes = Vec::new();
    encode(&mut bytes, request);
    let body = RequestBody::Transaction(TransactionRequest::Feed(&bytes));
    let response = simulation.call(Target::Primary(PARTICIPANT), &body).unwrap();
    let ResponseBody::Transaction(TransactionResponse::Aborted(error)) = response.decode() else {
        panic!("{request:?} succeeded");
    };
    assert_eq!(error.code, expected, "{error}");
}

#[test]
fn late_requests_neither_delete_a_new_feed_nor_restore_a_deleted_one() {
    let mut simulation = create_cluster_with_feed();
    let definition =
        FeedDefinition { name: "unread".into(), tables: vec![TABLE.into()], max_bytes: 4000 };
    let options =
        CreateOptions { token: issue_fencing_token(&mut simulation), ..Default::default() };
    let deletion = FeedRequest::Delete("unread".into(), issue_fencing_token(&mut simulation));
    call_feed(&mut simulation, PARTICIPANT, &deletion);
    assert_request_fails(
        &mut simulation,
        &FeedRequest::Create(definition, options),
        ErrorCode::Conflict,
    );

    create_feed(&mut simulation, "unread", &[TABLE], u64::MAX);
    simulation.execute(1, &create_deposit(&simulation, &[PARTICIPANT])).unwrap();
    simulation.kill_server(simulation.get_members(PARTICIPANT)[0]);
    assert_request_fails(&mut simulation, &deletion, ErrorCode::Conflict);
    assert_eq!(drain_feed(&mut simulation, PARTICIPANT, "unread").positions.len(), 1);
}

#[test]
fn feed_is_unreadable_after_the_first_step_of_its_deletion_and_then_frees_its_memory() {
    let (mut simulation, mut puts) = (create_cluster_with_feed(), Transaction::new());
    let key = simulation.find_key(PARTICIPANT);
    for number in 0..4000 {
        puts.put((TABLE, &key, &number.to_string()), &Row::new());
    }
    for _ in 0..5 {
        simulation.execute(1, &puts).unwrap();
    }
    let deletion = FeedRequest::Delete("unread".into(), issue_fencing_token(&mut simulation));
    call_feed(&mut simulation, PARTICIPANT, &deletion);
    let (name, options) = ("unread".into(), Default::default());
    let read = FeedRequest::Advance { name, receipt: None, needs_page: true, options };
    assert_request_fails(&mut simulation, &read, ErrorCode::InvalidRequest);
    assert!(simulation.count_records(PARTICIPANT, Space::Metadata) > 1000);

    simulation.kill_server(simulation.get_members(PARTICIPANT)[0]);
    assert_request_fails(&mut simulation, &read, ErrorCode::InvalidRequest);
    simulation.run_for(to_millis(1000));
    assert!(simulation.count_records(PARTICIPANT, Space::Metadata) < 10);
}
