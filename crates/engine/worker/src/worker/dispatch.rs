//! Passes each message that this worker owns to its handler.

use std::collections::BTreeSet;

use stampede_protocol::Consistency;
use stampede_protocol::client::{
    NOTIFICATION_ID, Request, RequestBody, ResponseBody, SOURCE_CLUSTERS_GROUP,
};
use stampede_protocol::commit::CommitMessage;
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::frame::{Frame, FrameError, RELEASE_MISMATCH_HINT};
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::image::{ImageAction, check_table_selection};
use stampede_protocol::membership::Member;
use stampede_protocol::mutation::Space;
use stampede_protocol::peer::{Heartbeat, PeerMessage, Relay};
use stampede_protocol::recovery::ReplicaRequest;
use stampede_protocol::time::Timestamp;
use stampede_protocol::transaction::{TransactionRequest, TransactionResponse};
use stampede_store::Key;
use stampede_transaction::check_image_source;
use stampede_transaction::must_await_timestamp;

use super::admission::class::{Class, MetadataKind};
use super::coverage_marks::Mark;
use super::forwarding::publish_response_key;
use super::relay::relay_agent_message;
use super::restore::handle_restore_request;
use super::{LocalEvent, Worker};
use crate::{ClientHandle, Destination, Environment, Origin, Replica};

impl Worker {
    /// Reports whether much output waits for the socket of `client`. While it does, no worker of the
    /// server starts that client's transactions. A closed connection is not congested.
    pub fn set_client_congested(&mut self, client: ClientHandle, is_congested: bool) {
        self.admission.throttle.set_congested(client, is_congested);
        self.environment.events.broadcast_event(|| LocalEvent::Congestion(client, is_congested));
        if is_congested {
            // Not reading this connection would not stop the responses to requests on other ones.
            publish_response_key(client, None, &mut self.environment);
        }
    }

    /// Reports clients that read their output while the driver reads none of their acknowledgements.
    pub fn report_slow_readers(&mut self, clients: BTreeSet<ClientHandle>) {
        let Environment { events, turn, .. } = &mut self.environment;
        events.broadcast_event(|| LocalEvent::SlowReaders(clients.clone()));
        events.send_event(turn.worker_index, LocalEvent::SlowReaders(clients));
    }

    /// Returns a peer that the driver must dial, and the id of its request.
    #[inline]
    pub fn pop_callback_request(&mut self) -> Option<(ServerId, u64)> {
        self.ingress.callback_requests.pop()
    }

    pub(super) fn handle_event(&mut self, event: LocalEvent) {
        let environment = &mut self.environment;
        match event {
            LocalEvent::Cluster(cluster) => self.partitions.join_cluster(cluster, environment),
            LocalEvent::Route(id, route) => {
                environment.view.update_route(id, &route, environment.turn.now);
            }
            LocalEvent::Limit(server, limit) => {
                environment.view.limits.record_notice(server, limit, environment.turn.now)
            }
            LocalEvent::Adopt(partition, move_count, clock) => {
                environment.turn.commit_clock.merge_clock(clock);
                self.background.checkpoints.add_replica(&partition.replica);
                self.partitions.adopt_partition(partition, move_count, environment);
            }
            LocalEvent::Congestion(client, is_congested) => {
                self.admission.throttle.set_congested(client, is_congested);
            }
            LocalEvent::SlowReaders(clients) => {
                for partition in
                    self.partitions.iterate_without_flush(0..self.partitions.count_slots())
                {
                    let copy = partition.replica.get_local_copy_mut();
                    copy.renew_image_streams(&clients, environment.turn.now);
                }
            }
            LocalEvent::ResponseKey(client, key) => {
                environment.replication.clients.set_key(client, key)
            }
            LocalEvent::LargeResult(client, byte_count, worker_index) => {
                let answer = LocalEvent::ResultAcknowledged(client, byte_count);
                environment.events.send_event(worker_index, answer);
            }
            LocalEvent::ResultAcknowledged(client, byte_count) => {
                self.admission.throttle.acknowledge_result(client, byte_count);
            }
            LocalEvent::Server(info) => {
                drop(environment.view.routing.servers.insert(info.id, info))
            }
            LocalEvent::Disconnected(server, worker_index) => {
                if environment.view.find_link_owner(server, &environment.peers, &environment.turn)
                    == worker_index
                {
                    environment.peers.suspect_peer(server, environment.turn.now);
                }
            }
            LocalEvent::Silence(server) => {
                environment.peers.bypass_peer(server, environment.turn.now)
            }
            LocalEvent::Suspected(server) => {
                // A worker that watches the server has its own evidence.
                if !environment.peers.is_watched(server, environment.turn.now) {
                    environment.peers.bypass_peer(server, environment.turn.now);
                }
            }
            LocalEvent::Sequencer(event) => environment.handle_sequencer_event(event),
            LocalEvent::Agent(event) => {
                let (agent, mut context) = self.split_agent();
                agent.handle_event(&mut context, event);
            }
            LocalEvent::Owner(id, worker_index, move_count) => {
                environment.outbox.owners.set_owner(id, worker_index, move_count);
            }
        }
    }

    #[inline]
    pub(super) fn handle_commit_message(
        &mut self,
        source: (Member, Frame<'_>),
        relay: Relay,
        message: &CommitMessage<'_>,
    ) {
        let Self { environment, engine, partitions, .. } = self;
        if let Some(partition) = partitions.get_and_mark_dirty(source.1.partition) {
            partition.handle_commit_message(source, (relay, message), environment, engine);
        }
    }

    /// Handles any message but a [`PeerMessage::Commit`].
    pub(super) fn handle_peer_message(
        &mut self,
        sender: Member,
        frame: Frame<'_>,
        message: PeerMessage<'_>,
    ) {
        let Self { environment, engine, partitions, .. } = self;
        let Some(partition) = partitions.get_and_mark_dirty(frame.partition) else {
            return self.handle_server_message(sender, frame, message);
        };
        match message {
            PeerMessage::Replication(message) => partition.replica.handle_message(
                sender,
                &message,
                &mut environment.borrow_context(),
            ),
            PeerMessage::Planner(relay, message) => {
                partition.handle_planner_message(
                    (sender, frame),
                    (relay, message),
                    environment,
                    engine,
                );
            }
            PeerMessage::ImageRequest(request) => {
                // The parts of an image must arrive in order, so they need this worker's own connection.
                environment.peers.watch_peer(sender.server, environment.turn.now);
                let receiver = Destination::Server(sender.server);
                partition.replica.get_local_copy_mut().handle_image_request(
                    receiver,
                    NOTIFICATION_ID,
                    request,
                    &mut environment.borrow_context(),
                );
            }
            PeerMessage::Image(message) => {
                partition.replica.handle_image_message(&message, &mut environment.borrow_context());
            }
            _ => self.handle_server_message(sender, frame, message),
        }
    }

    /// Handles a message that needs no replica.
    fn handle_server_message(
        &mut self,
        sender: Member,
        frame: Frame<'_>,
        message: PeerMessage<'_>,
    ) {
        let environment = &mut self.environment;
        match message {
            PeerMessage::Ping(heartbeat) => {
                let Environment { turn, outbox, .. } = environment;
                let wall_clock = Some(turn.agreed_clock.create_reading(turn.now, &turn.settings));
                let pong = PeerMessage::Pong(Heartbeat { wall_clock, ..heartbeat });
                outbox.send_immediately(sender.server, &pong);
            }
            PeerMessage::Pong(Heartbeat { worker_index, sent_at, wall_clock }) => {
                if worker_index == environment.turn.worker_index {
                    if let Some(reading) = wall_clock {
                        let server_count = environment.view.routing.servers.len();
                        environment.turn.record_peer_clock(sender, reading, sent_at, server_count);
                    }
                    self.handle_pong(sender, sent_at);
                } else if worker_index < environment.view.info.worker_count {
                    environment.outbox.forward_frame(worker_index, Origin::Peer(sender), frame);
                }
            }
            PeerMessage::RouteHint(id, route) => {
                environment.view.publish_route(id, &route, environment.turn.now)
            }
            PeerMessage::RaiseClock(floor) => {
                let confirmation = PeerMessage::ClockRaised(floor);
                environment.outbox.send(
                    Destination::Server(sender.server),
                    PartitionId::NONE,
                    &confirmation,
                );
            }
            PeerMessage::Sequencer(message) => environment
                .call_sequencer(|node, clocks| node.handle_message(sender, message, clocks)),
            PeerMessage::Stopping => {
                environment.peers.record_stopping(sender, environment.turn.now)
            }
            PeerMessage::Limit(limit) => {
                environment.view.limits.record_notice(sender.server, limit, environment.turn.now);
                environment.events.broadcast_event(|| LocalEvent::Limit(sender.server, limit));
            }
            PeerMessage::Silence => {
                let Environment { peers, turn, .. } = environment;
                peers.record_silence_report(sender.server, turn.now, &turn.settings);
                environment.events.broadcast_event(|| LocalEvent::Silence(sender.server));
            }
            PeerMessage::RequestCallback(id) => {
                self.ingress.callback_requests.push((sender.server, id))
            }
            PeerMessage::RelayedAgent(relay, target, message) => {
                if target != environment.turn.member.server {
                    let destination = (target, frame.partition);
                    return relay_agent_message(
                        sender.server,
                        relay,
                        destination,
                        message,
                        environment,
                    );
                }
                // The reports of this server need a relay too.
                environment.peers.bypass_peer(relay.server, environment.turn.now);
                environment.events.broadcast_event(|| LocalEvent::Silence(relay.server));
                self.handle_server_message(sender, frame, PeerMessage::Agent(message));
            }
            PeerMessage::Agent(message) => {
                let (agent, mut context) = self.split_agent();
                agent.handle_message(&mut context, sender, frame.partition, message);
            }
            // The server has not joined the cluster yet. The sender repeats what matters.
            _ => {}
        }
    }

    /// Handles the answer to this worker's ping from `sent_at`.
    fn handle_pong(&mut self, sender: Member, sent_at: Timestamp) {
        let environment = &mut self.environment;
        environment.peers.handle_pong(sender, sent_at, environment.turn.now);
        environment.replication.catch_up.record_pong(sender.server, sent_at);
        while let Some(id) = environment.replication.catch_up.pop_waiting(sender.server) {
            if let Some(partition) = self.partitions.get_and_mark_dirty(id) {
                partition.replica.resume_catch_up(&mut environment.borrow_context());
            }
        }
    }

    #[inline]
    pub(super) fn handle_transaction_request(
        &mut self,
        (client, frame): (ClientHandle, Frame<'_>),
        request_id: u64,
        request: &TransactionRequest<'_>,
    ) {
        let Self { environment, engine, partitions, admission, .. } = self;
        while let Some((client, byte_count)) = engine.statistics.large_results.pop() {
            admission.throttle.record_result(client, byte_count, environment);
        }
        if let TransactionRequest::Execute(execute) = request
            && (execute.id.is_some() || execute.consistency == Consistency::Snapshot)
            && must_await_timestamp(&mut environment.turn, execute.min_timestamp)
        {
            admission.throttle.pause_client(client, environment.turn.now);
        }
        let is_deferred = client
            .principal
            .authorize_transaction_request(request)
            .and_then(|()| {
                client.principal.authorize_key_floor(request, environment.turn.unix_time)
            })
            .map(|()| admission.throttle.get_resume_time(client) > environment.turn.now);
        let partition = partitions
            .get_and_mark_dirty(frame.partition)
            .filter(|_| frame.partition != PartitionId::SYSTEM);
        let error = match (is_deferred, partition) {
            (Ok(false), Some(partition)) => {
                let request = (request_id, request);
                return partition.handle_transaction_request(
                    (client, frame),
                    request,
                    environment,
                    engine,
                );
            }
            (Ok(false), None) => {
                create_address_error(frame.partition, environment.view.cluster.is_some())
            }
            (Ok(true), _) => {
                admission.defer_request((client, frame), request_id, Class::Throttled, environment);
                return environment.turn.record_mark(Mark::RequestDeferredForSlowClient);
            }
            (Err(error), _) => error,
        };
        environment.outbox.respond(
            client,
            frame.partition,
            request_id,
            ResponseBody::Refused(error),
        );
    }

    /// Handles any request but a [`RequestBody::Transaction`].
    pub(super) fn handle_client_request(
        &mut self,
        client: ClientHandle,
        frame: Frame<'_>,
        Request { request_id, body }: Request<'_>,
    ) {
        if let Err(error) = client.principal.authorize_request(&body) {
            return self.send_result((client, frame), request_id, Err(error));
        }
        let Self { admission, environment, .. } = self;
        if let Some(kind) = MetadataKind::from_request(&body)
            && !admission.try_start_metadata_request(client, kind, environment)
        {
            let class = Class::Metadata(kind);
            return admission.defer_request((client, frame), request_id, class, environment);
        }
        let result = self.handle_request((client, frame), request_id, body);
        self.send_result((client, frame), request_id, result);
    }

    /// Handles a metadata request that the scheduler has queued and charged.
    pub(super) fn resume_metadata_request(&mut self, client: ClientHandle, frame: Frame<'_>) {
        if !self.forward_to_owner(Origin::Client(client), frame)
            && let Ok(Request { request_id, body }) = frame.decode()
        {
            let result = self.handle_request((client, frame), request_id, body);
            self.send_result((client, frame), request_id, result);
        }
    }

    fn send_result(
        &mut self,
        (client, frame): (ClientHandle, Frame<'_>),
        request_id: u64,
        result: Result<Option<ResponseBody<'_>>, Error>,
    ) {
        let response = match result {
            Ok(None) => return,
            Ok(Some(response)) => response,
            Err(error) => ResponseBody::Refused(error),
        };
        self.environment.outbox.respond(client, frame.partition, request_id, response);
    }

    /// Returns the response to a request, or `None` if its handler responds.
    fn handle_request(
        &mut self,
        (client, frame): (ClientHandle, Frame<'_>),
        request_id: u64,
        body: RequestBody<'_>,
    ) -> Result<Option<ResponseBody<'static>>, Error> {
        let environment = &mut self.environment;
        let generation = environment.view.client_generation;
        let body = match body {
            RequestBody::Ping => return Ok(Some(ResponseBody::Pong(generation))),
            RequestBody::GetClock => return Ok(Some(ResponseBody::Clock(environment.turn.now))),
            RequestBody::QueryForwarding => {
                let is_enabled = environment.replication.attachments.is_enabled();
                return Ok(is_enabled.then_some(ResponseBody::Forwarding));
            }
            // Only the worker of the socket publishes keys, so that none follows the close.
            RequestBody::RegisterKey(key) if frame.partition == PartitionId::NONE => {
                publish_response_key(client, Some(key), environment);
                return Ok(None);
            }
            RequestBody::GetRouting => {
                return Ok(Some(ResponseBody::Routing(
                    environment.view.routing.clone(),
                    generation,
                    environment.view.peer_socket_addresses.clone(),
                )));
            }
            RequestBody::GetTokens => return Ok(Some(self.collect_tokens(client, frame))),
            RequestBody::Server(request) => {
                let (agent, mut context) = self.split_agent();
                agent.handle_request(&mut context, client, request_id, request);
                return Ok(None);
            }
            body => body,
        };
        self.handle_replica_request((client, frame), request_id, body)
    }

    /// Like [`Self::handle_request`], for a request that is addressed to a partition.
    fn handle_replica_request(
        &mut self,
        (client, frame): (ClientHandle, Frame<'_>),
        request_id: u64,
        body: RequestBody<'_>,
    ) -> Result<Option<ResponseBody<'static>>, Error> {
        let Self { environment, engine, partitions, .. } = self;
        let is_addressable = is_addressable(frame.partition, &body);
        let Some(partition) =
            partitions.get_and_mark_dirty(frame.partition).filter(|_| is_addressable)
        else {
            return Err(create_address_error(frame.partition, environment.view.cluster.is_some()));
        };
        match body {
            RequestBody::Replica(request) => {
                if let ReplicaRequest::ForceElection(election) = request {
                    partition
                        .replica
                        .force_election(election, &mut environment.borrow_context())?;
                }
                let mut status = environment.inspect(&partition.replica).get_status();
                client.principal.redact_replica_status(&mut status);
                return Ok(Some(ResponseBody::Replica(status)));
            }
            RequestBody::GetSourceClusters => {
                let key = Key { group: SOURCE_CLUSTERS_GROUP, sort_key: &[] };
                let record = partition.replica.get_store(Space::Metadata).get(key);
                let results = record.map(|record| record.value).unwrap_or_default();
                let body = ResponseBody::Transaction(TransactionResponse::Committed { results });
                environment.outbox.respond(client, frame.partition, request_id, body);
            }
            RequestBody::CompareCopies(minimum) if partition.replica.is_serving() => {
                let status =
                    partition.replica.poll_comparison(minimum, &mut environment.borrow_context());
                return Ok(Some(ResponseBody::Comparison(status)));
            }
            RequestBody::Image(request) => {
                if let ImageAction::Start { .. } | ImageAction::Resume(_) = request.action {
                    check_client_image(&mut partition.replica)?;
                }
                let receiver = Destination::Client(client);
                partition.replica.get_local_copy_mut().handle_image_request(
                    receiver,
                    request_id,
                    request,
                    &mut environment.borrow_context(),
                );
            }
            RequestBody::StartTableImage { stream_id, tables } => {
                check_table_selection(&tables, client.principal)?;
                check_client_image(&mut partition.replica)?;
                let (receiver, context) =
                    (Destination::Client(client), &mut environment.borrow_context());
                partition
                    .replica
                    .get_local_copy_mut()
                    .start_table_image(receiver, request_id, stream_id, tables, context);
            }
            RequestBody::Restore(request) if partition.replica.is_serving() => {
                self.background.add_running_fetch(frame.partition);
                return handle_restore_request(
                    &mut partition.replica,
                    client,
                    request_id,
                    &request,
                    environment,
                );
            }
            body => {
                let request = Request { request_id, body };
                partition.handle_request((client, frame), request, environment, engine);
            }
        }
        Ok(None)
    }

    /// Returns this worker's tokens. The worker of the connection also has the others answer `frame`.
    fn collect_tokens(&mut self, client: ClientHandle, frame: Frame<'_>) -> ResponseBody<'static> {
        let Environment { turn, view, outbox, .. } = &mut self.environment;
        if client.worker_index == turn.worker_index && frame.partition == PartitionId::NONE {
            for index in (0..view.info.worker_count).filter(|&index| index != turn.worker_index) {
                outbox.forward_frame(index, Origin::Client(client), frame);
            }
        }
        ResponseBody::Tokens(self.engine.list_tokens())
    }

    #[cold]
    pub(super) fn report_bad_frame(
        &mut self,
        origin: Origin,
        frame: Option<Frame<'_>>,
        error: &FrameError,
    ) {
        self.environment.turn.record_mark(Mark::BadFrame);
        let Origin::Client(client) = origin else {
            return tracing::warn!(?origin, %error, "dropped a frame from a peer");
        };
        let (code, message) = match error {
            FrameError::Oversized { .. } => (ErrorCode::LimitExceeded, error.to_string()),
            FrameError::Malformed(_) => {
                (ErrorCode::InvalidRequest, format!("{error}; {RELEASE_MISMATCH_HINT}"))
            }
        };
        // The request id is the first field, so it usually survives a malformed body.
        let request_id = frame.and_then(|frame| frame.decode().ok()).unwrap_or(NOTIFICATION_ID);
        let partition = frame.map_or(PartitionId::NONE, |frame| frame.partition);
        let refusal = ResponseBody::Refused(Error::new(code, message));
        self.environment.outbox.respond(client, partition, request_id, refusal);
    }
}

/// Returns whether a request with `body` may be addressed to `partition`.
fn is_addressable(partition: PartitionId, body: &RequestBody<'_>) -> bool {
    match body {
        RequestBody::Restore(_) => partition != PartitionId::SYSTEM,
        RequestBody::Planner(_) => partition == PartitionId::SYSTEM,
        RequestBody::RegisterKey(_) => false,
        _ => true,
    }
}

#[cold]
fn create_address_error(partition: PartitionId, has_cluster: bool) -> Error {
    if has_cluster {
        let message = format!("partition {partition} does not exist or does not take this request");
        Error::new(ErrorCode::InvalidRequest, message)
    } else {
        Error::new(ErrorCode::Unavailable, "the server has not joined a cluster yet")
    }
}

/// Refuses a client's image of a standby. A copy that lags may still serve one, which a capture replaces (R59).
fn check_client_image(replica: &mut Replica) -> Result<(), Error> {
    replica.apply_deferred_entries();
    check_image_source(replica.get_state())
}
