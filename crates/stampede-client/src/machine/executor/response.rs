//! Decides what each response proves, and whether the transaction runs again (R11, R12).
//!
//! A transaction gets a new id, or a retryable error, only when its current id can never commit:
//! the home logged an abort, or every copy that was sent has been refused or redirected.

use std::cmp::Reverse;

use stampede_mutation::is_mutated;
use stampede_protocol::client::{NOTIFICATION_ID, RequestBody, Response, ResponseBody};
use stampede_protocol::consistency::is_future_timestamp_error;
use stampede_protocol::direct::CommitResponse;
use stampede_protocol::encoding::read_varint;
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::forwarding::FORWARDABLE_FLAG;
use stampede_protocol::frame::{Frame, FrameError};
use stampede_protocol::id::PartitionId;
use stampede_protocol::limits::MAX_FRAME_BYTES;
use stampede_protocol::operation::iterate_operations;
use stampede_protocol::standby::STANDBY_REFUSAL_MESSAGE;
use stampede_protocol::time::CommitTimestamp;
use stampede_protocol::transaction::{DeclineReason, TransactionResponse};

use super::{Answer, Executor};
use crate::machine::interactive::is_contended_check;
use crate::machine::links::{CONTROL_REQUEST_ID, ConnectionId, LinkIndex};
use crate::machine::request_limit::ReleaseCause;
use crate::machine::requests::{History, Kind, RequestId, Slot, State};
use crate::outcome::Target;

impl<C> Executor<C> {
    /// Handles the complete frames at the start of `input`, and returns their length.
    pub fn handle_frames(
        &mut self,
        connection: ConnectionId,
        input: &[u8],
    ) -> Result<usize, FrameError> {
        let Some(link) = self.router.links.find_link(connection) else { return Ok(input.len()) };
        if self.router.links.handle_input(link, self.now) {
            self.handle_routing_event();
        }
        self.prefetch_requests(input);
        let mut remainder = input;
        while let Some(frame) = Frame::split(&mut remainder, MAX_FRAME_BYTES)? {
            let (Response { request_id, body }, timestamp) = decode_response(frame)?;
            if let NOTIFICATION_ID | CONTROL_REQUEST_ID = request_id {
                self.handle_control_response(link, frame, body);
            } else if let Some(slot) =
                self.requests.find_slot(RequestId(request_id & !FORWARDABLE_FLAG))
                && let State::Sent(request_link) = self.requests[slot].state
            {
                if request_link != link {
                    self.router.links.record_forwarded_response(request_link);
                }
                self.router.links.record_answer(
                    request_link,
                    self.requests[slot].sent_at,
                    self.now,
                );
                let charge = std::mem::take(&mut self.requests[slot].charge);
                let cause = find_release_cause(&body);
                self.router.links.pacer.release_charge(request_link, charge, cause, self.now);
                self.handle_response(slot, request_link, frame, body, timestamp);
            }
        }
        Ok(input.len() - remainder.len())
    }

    /// Starts to load the requests that `input` answers, so that their cache misses overlap.
    fn prefetch_requests(&self, mut input: &[u8]) {
        while let Ok(Some(frame)) = Frame::split(&mut input, MAX_FRAME_BYTES)
            && let Some(request_id) = read_varint(&mut frame.get_body())
        {
            self.requests.prefetch_request(RequestId(request_id));
        }
    }

    fn handle_control_response(&mut self, link: LinkIndex, frame: Frame, body: ResponseBody) {
        match body {
            ResponseBody::Pong(generation) => {
                self.router.links.handle_pong(link, self.now);
                self.router.handle_generation(generation, self.now);
            }
            ResponseBody::Clock(time) => self.router.links.handle_clock(link, time, self.now),
            ResponseBody::Routing(table, generation, socket_addresses) => {
                self.router.handle_requested_table(table, self.now);
                self.router.handle_socket_addresses(socket_addresses, self.now);
                self.router.handle_generation(generation, self.now);
            }
            ResponseBody::Redirect(route) => {
                let overdue_link = self.router.find_overdue_primary(frame.partition, self.now);
                self.router.handle_probe_answer(frame.partition, &route, link, self.now);
                // The replaced primary's own notice would wait behind its queue.
                if let Some(old_link) = overdue_link
                    && !self.router.links.is_suspected(old_link)
                    && self.router.find_overdue_primary(frame.partition, self.now).is_none()
                {
                    self.lost_roles.insert((old_link, frame.partition));
                    self.needs_resend_pass = true;
                }
                if is_mutated("refused-prepare-is-final")
                    && route.primary != self.router.links.get_server(link)
                    && self.requests.get_request_count() == 1
                {
                    for slot in 0..self.requests.get_slot_count() {
                        let request = &self.requests[slot];
                        if request.direct_attempt.is_some() && request.state != State::Free {
                            self.fail_request(slot, ErrorCode::Unavailable, String::new());
                        }
                    }
                }
            }
            ResponseBody::PrimaryChanged(route) => {
                self.router.handle_redirect(frame.partition, &route, link, self.now);
                self.lost_roles.insert((link, frame.partition));
                self.needs_resend_pass = true;
            }
            ResponseBody::Refused(error) if error.code == ErrorCode::Unavailable => {
                self.router.invalidate_primary(frame.partition, link, self.now);
            }
            ResponseBody::Tokens(tokens) => {
                return self.direct_attempts.handle_tokens(link, &tokens);
            }
            ResponseBody::Declined(reason) => {
                return self.direct_attempts.handle_decline(frame.partition, reason, self.now);
            }
            ResponseBody::Forwarding => return self.forwarding.handle_offer(self.now),
            _ => return,
        }
        self.handle_routing_event();
    }

    /// Returns whether a recent response has shown an overload.
    pub fn has_seen_overload(&self) -> bool {
        self.direct_attempts.has_seen_overload(self.now)
    }

    #[inline]
    fn handle_response(
        &mut self,
        slot: Slot,
        link: LinkIndex,
        frame: Frame,
        body: ResponseBody,
        timestamp: CommitTimestamp,
    ) {
        match (self.requests[slot].kind, body) {
            (_, ResponseBody::Refused(error)) => {
                if error.code == ErrorCode::Unavailable {
                    self.router.verify_primary(frame.partition, link, self.now);
                    // The promotion will expire every key of the current generation.
                    if error.message == STANDBY_REFUSAL_MESSAGE {
                        self.router.invalidate_generation();
                    }
                } else if error.code == ErrorCode::Timeout {
                    self.router.links.renew_clock_reading(link, self.now);
                } else if error.code == ErrorCode::Overloaded {
                    let reason = DeclineReason::Overload;
                    self.direct_attempts.handle_decline(frame.partition, reason, self.now);
                }
                self.handle_refusal(slot, error);
            }
            (Kind::Call(target), body) if !is_redirect_from(target, &body) => {
                if let ResponseBody::Routing(table, ..) = body {
                    self.router.handle_table(table);
                }
                self.complete_request(slot, Answer::Success(frame.bytes.to_vec()));
            }
            (_, ResponseBody::Redirect(route)) => {
                self.router.handle_redirect(frame.partition, &route, link, self.now);
                self.withdraw_request(slot);
                self.dispatch_request(slot);
            }
            (_, ResponseBody::Transaction(TransactionResponse::Committed { results })) => {
                let request = &self.requests[slot];
                if request.is_new_transaction() {
                    self.router.links.pacer.record_commit(request.sent_at, self.now);
                }
                self.handle_commit(slot, results, timestamp);
            }
            (Kind::Status, ResponseBody::Transaction(TransactionResponse::Aborted(error))) => {
                self.complete_request(slot, Answer::Aborted(error));
            }
            (_, ResponseBody::Transaction(TransactionResponse::Aborted(mut error))) => {
                if error.code == ErrorCode::Cancelled && error.operation_index.take().is_some() {
                    error.code = ErrorCode::KeyExpired;
                    // The cause may be a recovery, after which new keys need its generation.
                    self.router.links.send_control(
                        link,
                        PartitionId::NONE,
                        RequestBody::Ping,
                        self.now,
                    );
                } else if error.code == ErrorCode::Cancelled && self.try_replace_client(slot) {
                    // The caller does not know the id yet, so the status query was not about this request.
                    error.code = ErrorCode::Conflict;
                }
                self.handle_abort(slot, error);
            }
            (_, ResponseBody::Transaction(TransactionResponse::Expired)) => {
                self.handle_expired_id(slot, link);
            }
            (_, body) => {
                self.fail_request(
                    slot,
                    ErrorCode::OutcomeUnknown,
                    format!("unexpected response {body:?}"),
                );
            }
        }
    }

    #[inline]
    fn handle_commit(&mut self, slot: Slot, results: &[u8], timestamp: CommitTimestamp) {
        self.max_timestamp = self.max_timestamp.max(timestamp);
        let request = &mut self.requests[slot];
        if request.history == History::Settling
            && iterate_operations(&request.body).any(|operation| operation.has_result())
        {
            request.history = History::Committed;
            self.withdraw_request(slot);
            return self.dispatch_request(slot);
        }
        self.retry_policy.record_success();
        self.complete_request_at(slot, Answer::Success(results.to_vec()), timestamp);
    }

    /// Handles an id that can no longer commit, and of which the home may have forgotten a commit.
    fn handle_expired_id(&mut self, slot: Slot, link: LinkIndex) {
        let request = &self.requests[slot];
        if request.kind != Kind::Status {
            self.router.invalidate_generation();
            // Another server may not know the generation that the home requires.
            self.router.links.send_control(link, PartitionId::NONE, RequestBody::Ping, self.now);
        }
        if self.try_replace_client(slot) {
            let message = "the home refused the transaction id, which is outdated or already used";
            return self.handle_abort(slot, Error::new(ErrorCode::Unavailable, message));
        }
        self.complete_request(slot, Answer::Expired);
    }

    /// Stops issuing ids like that of `slot`, if the home has rejected its only copy and it may get another id.
    /// Returns whether that is the case.
    fn try_replace_client(&mut self, slot: Slot) -> bool {
        let request = &self.requests[slot];
        let is_only_copy = request.kind == Kind::Write && request.history == History::NotExecuted;
        if let Some(id) = request.id.filter(|_| is_only_copy) {
            self.ids.replace_client(id);
        }
        is_only_copy
    }

    /// Handles a logged abort, after which the id can never commit.
    fn handle_abort(&mut self, slot: Slot, mut error: Error) {
        let request = &mut self.requests[slot];
        if request.history == History::Settling && error.code == ErrorCode::Cancelled {
            // The client's own status query cancelled the id, so the cause is the refusal.
            error = request.last_error.take().map_or(error, |refusal| *refusal);
        }
        request.history = History::NotExecuted;
        let needs_restart = request.session.is_interactive && is_contended_check(&error);
        if matches!(request.kind, Kind::PreparedWrite | Kind::Schedule)
            || needs_restart
            || !error.code.is_retryable()
        {
            return self.complete_request(slot, Answer::Failed(error));
        }
        if let Some(id) = request.id.take() {
            self.ids.release_id(id);
        }
        self.retry_request(slot, error);
    }

    /// Handles a refusal, which says nothing about earlier copies of the request.
    fn handle_refusal(&mut self, slot: Slot, error: Error) {
        let request = &mut self.requests[slot];
        if request.history == History::NotExecuted
            || request.kind == Kind::Status
            || is_mutated("refusal-trusted-after-resend") && request.history != History::Settling
        {
            return self.retry_request(slot, error);
        }
        if request.history == History::InDoubt {
            request.history = History::Settling;
            request.last_error = Some(Box::new(error));
            self.withdraw_request(slot);
            return self.dispatch_request(slot);
        }
        request.attempt_count += 1;
        let delay = self.retry_policy.compute_settling_delay(request.attempt_count);
        let id = self.withdraw_request(slot);
        self.delayed.push(Reverse((self.now + delay, id)));
    }

    /// Runs a request that cannot have committed again after a backoff, or fails it with `error`.
    fn retry_request(&mut self, slot: Slot, error: Error) {
        let request = &mut self.requests[slot];
        let delay = self.retry_policy.compute_delay(error.code, request.attempt_count, self.now);
        match delay.map(|delay| self.now + delay).filter(|time| *time < request.session.cutoff) {
            Some(time) => {
                request.attempt_count += 1;
                request.last_error = Some(Box::new(error));
                let id = self.withdraw_request(slot);
                self.delayed.push(Reverse((time, id)));
            }
            None => {
                match (request.kind, request.id) {
                    (Kind::Write, Some(id)) => self.ids.record_gap(id),
                    (Kind::PreparedWrite, Some(id)) => self.prepared_ids.record_gap(id),
                    _ => {}
                }
                // Otherwise the server would refuse every later request too.
                if is_future_timestamp_error(&error) {
                    self.max_timestamp = CommitTimestamp::ZERO;
                }
                self.complete_request(slot, Answer::Failed(error));
            }
        }
    }
}

/// Returns the response in `frame`, and its timestamp or zero.
#[inline]
fn decode_response(frame: Frame<'_>) -> Result<(Response<'_>, CommitTimestamp), FrameError> {
    let Some(CommitResponse { request_id, results, timestamp }) =
        CommitResponse::read_body(frame.get_body())
    else {
        return Ok((frame.decode()?, CommitTimestamp::ZERO));
    };
    let body = ResponseBody::Transaction(TransactionResponse::Committed { results });
    Ok((Response { request_id, body }, timestamp))
}

#[inline]
fn find_release_cause(body: &ResponseBody) -> ReleaseCause {
    match body {
        ResponseBody::Refused(error)
        | ResponseBody::Transaction(TransactionResponse::Aborted(error))
            if error.code == ErrorCode::Overloaded =>
        {
            ReleaseCause::Refused
        }
        _ => ReleaseCause::Answered,
    }
}

/// Returns whether `body` sends a call to `target` elsewhere, instead of answering it.
fn is_redirect_from(target: Target, body: &ResponseBody) -> bool {
    matches!((target, body), (Target::Primary(_), ResponseBody::Redirect(_)))
}
