//! Prototype of commit by votes: every partition logs an intent and votes to the client.
//!
//! It logs no outcome and survives no failure. The system partition stands in for the home.

use stampede_protocol::client::{Response, ResponseBody};
use stampede_protocol::commit::{AttemptId, Prepare};
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::id::{LogIndex, PartitionId};
use stampede_protocol::operation::validate_operations;
use stampede_protocol::transaction::{ClientVote, DirectPrepare};
use stampede_replication::Delivery;
use stampede_transport::Destination;

use crate::caller::Caller;
use crate::context::Context;
use crate::messenger::{Address, GatedMessage, ImmediateMessage, ImmediateResponse};
use crate::participant::Participant;

fn to_address(attempt: AttemptId) -> Address {
    Address { partition: PartitionId::SYSTEM, server: None, attempt }
}

pub(crate) fn handle_prepare(
    participant: &mut Participant,
    context: &mut Context,
    caller: Caller,
    request: &DirectPrepare,
) -> Result<(), Error> {
    validate_operations(request.operations)?;
    context.policies.voting_clients.insert(request.attempt.issuer, caller.client);
    let prepare = Prepare {
        order: context.policies.period.compute_order(request.priority, true),
        reservation: None,
        revoked_index: 0,
        transaction_id: None,
        max_result_bytes: u32::MAX,
        needs_validation: false,
        operations: request.operations,
    };
    participant.handle_prepare(context, to_address(request.attempt), &prepare);
    Ok(())
}

pub(crate) fn handle_resolve(
    participant: &mut Participant,
    context: &mut Context,
    attempt: AttemptId,
    index: LogIndex,
) {
    match index {
        0 => participant.handle_abort(context, to_address(attempt)),
        _ => participant.handle_commit(context, to_address(attempt), index),
    }
}

pub(crate) fn hold_vote(context: &mut Context, attempt: AttemptId, message: GatedMessage) {
    let vote = match message {
        GatedMessage::Prepared { intent_index, .. } => ClientVote::Prepared(intent_index),
        GatedMessage::Rejected(error) => ClientVote::Rejected(error),
        _ => return,
    };
    let Some(&client) = context.policies.voting_clients.get(&attempt.issuer) else { return };
    let response = Response { request_id: attempt.number, body: ResponseBody::Vote(vote) };
    context.primary.hold_for_delivery(
        Delivery::Forwardable,
        Destination::Client(client),
        context.service.partition,
        &response,
    );
}

pub(crate) fn send_vote(context: &mut Context, attempt: AttemptId, message: ImmediateMessage) {
    let vote = match message {
        ImmediateMessage::Queued { .. } => ClientVote::Queued,
        ImmediateMessage::Wound(index) => ClientVote::Wound(index),
        ImmediateMessage::Refused(error) => ClientVote::Rejected(error),
        ImmediateMessage::Dropped => ClientVote::Rejected(Error::new(ErrorCode::Conflict, "")),
        _ => return,
    };
    let Some(&client) = context.policies.voting_clients.get(&attempt.issuer) else { return };
    context.send_response(
        Caller { client, request_id: attempt.number },
        ImmediateResponse::Vote(vote),
    );
}
