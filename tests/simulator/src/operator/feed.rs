//! The steps of `feed`.

use stampede_client::Target;
use stampede_client::machine::Reply;
use stampede_protocol::client::{RequestBody, ResponseBody};
use stampede_protocol::error::ErrorCode;
use stampede_protocol::feed::{
    ChangePage, ChangePosition, CreateOptions, FeedDefinition, FeedId, FeedRequest, FencingToken,
    QueuedChange, ReadOptions,
};
use stampede_protocol::frame::{decode, decode_next, encode};
use stampede_protocol::id::{PartitionId, TransactionId};
use stampede_protocol::transaction::{TransactionRequest, TransactionResponse};
use stampede_protocol::{Row, RowRef};

use super::start_call;
use crate::{Simulation, Ticket};

/// What a consumer has read from one partition.
#[derive(Debug, Default)]
pub struct FeedContent {
    /// The position of each change.
    pub positions: Vec<ChangePosition>,
    /// The row of each change.
    pub rows: Vec<Option<Row>>,
    /// The version of each change.
    pub versions: Vec<u64>,
    /// The transaction of each change.
    pub transaction_ids: Vec<Option<TransactionId>>,
    /// The number of changes that were dropped.
    pub lost_count: u64,
}

/// Creates a feed in every partition.
pub fn create_feed(simulation: &mut Simulation, name: &str, tables: &[&str], max_bytes: u64) {
    let tables = tables.iter().map(|&table| table.to_owned()).collect();
    let token = issue_fencing_token(simulation);
    let options = CreateOptions { token, id: FeedId(token.0), replaces_other_id: true };
    let request =
        FeedRequest::Create(FeedDefinition { name: name.to_owned(), tables, max_bytes }, options);
    for partition in simulation.list_partitions() {
        while decode(&call_feed(simulation, partition, &request)) == Ok(None::<FeedId>) {}
    }
}

/// Returns the token for a creation or deletion of a feed.
pub fn issue_fencing_token(simulation: &mut Simulation) -> FencingToken {
    decode(&call_feed(simulation, PartitionId(0), &FeedRequest::IssueToken))
        .expect("the token is valid")
}

/// Returns whether the feed `name` is suspended in `partition`.
pub fn is_feed_suspended(simulation: &mut Simulation, partition: PartitionId, name: &str) -> bool {
    let (name, options) = (name.to_owned(), ReadOptions::default());
    let request = FeedRequest::Advance { name, receipt: None, needs_page: false, options };
    let ticket = start_feed_call(simulation, partition, &request);
    let Reply::Call(Ok(response)) = simulation.wait_for_reply(ticket) else {
        panic!("partition {partition} does not answer {request:?}")
    };
    matches!(response.decode(), ResponseBody::Transaction(TransactionResponse::Aborted(error))
        if error.code == ErrorCode::ConditionFailed)
}

/// Resumes the feed `name` in `partition`, where it must be suspended.
pub fn resume_feed(simulation: &mut Simulation, partition: PartitionId, name: &str) {
    assert!(is_feed_suspended(simulation, partition, name), "feed {name:?} is not suspended");
    call_feed(simulation, partition, &FeedRequest::Resume(name.to_owned(), None));
}

/// Reads and acknowledges all changes of the feed `name` in `partition`.
pub fn drain_feed(simulation: &mut Simulation, partition: PartitionId, name: &str) -> FeedContent {
    let (mut content, mut receipt) = (FeedContent::default(), None);
    loop {
        let request = FeedRequest::Advance {
            name: name.to_owned(),
            receipt,
            needs_page: true,
            options: ReadOptions::default(),
        };
        let results = call_feed(simulation, partition, &request);
        let mut page: ChangePage = decode(&results).expect("the page is valid");
        if page.changes.is_empty() && page.lost_count == 0 && !page.has_more {
            return content;
        }
        content.lost_count += page.lost_count;
        receipt = Some(page.receipt);
        while !page.changes.is_empty() {
            let (position, change): (_, QueuedChange) =
                decode_next(&mut page.changes).expect("the change is valid");
            content.positions.push(position);
            content.versions.push(change.version);
            content.transaction_ids.push(change.transaction_id);
            content.rows.push(change.row.map(|row| RowRef::from_trusted_bytes(row).to_row()));
        }
    }
}

/// Returns the results of `request`, which must succeed.
pub fn call_feed(
    simulation: &mut Simulation,
    partition: PartitionId,
    request: &FeedRequest,
) -> Vec<u8> {
    let ticket = start_feed_call(simulation, partition, request);
    wait_for_feed_results(simulation, ticket).expect("the feed request succeeds")
}

pub(crate) fn start_feed_call(
    simulation: &mut Simulation,
    partition: PartitionId,
    request: &FeedRequest,
) -> Ticket {
    let mut bytes = Vec::new();
    encode(&mut bytes, request);
    let body = RequestBody::Transaction(TransactionRequest::Feed(&bytes));
    start_call(simulation, Target::Primary(partition), &body)
}

/// Returns `None` if the request of `ticket` fails.
pub(crate) fn wait_for_feed_results(
    simulation: &mut Simulation,
    ticket: Ticket,
) -> Option<Vec<u8>> {
    let Reply::Call(Ok(response)) = simulation.wait_for_reply(ticket) else { return None };
    match response.decode() {
        ResponseBody::Transaction(TransactionResponse::Committed { results }) => {
            Some(results.to_vec())
        }
        body => panic!("{body:?} is not the answer to a feed request"),
    }
}
