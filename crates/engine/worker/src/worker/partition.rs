//! One partition on one worker: its replica, the service that runs on a primary, and the requests
//! that wait for a primary.

use stampede_base::ByteQueue;
use stampede_placement::Planner;
use stampede_protocol::Consistency;
use stampede_protocol::client::{Request, RequestBody, ResponseBody};
use stampede_protocol::commit::CommitMessage;
use stampede_protocol::control::PlannerMessage;
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::frame::Frame;
use stampede_protocol::id::PartitionId;
use stampede_protocol::membership::Member;
use stampede_protocol::peer::{PeerMessage, Relay};
use stampede_protocol::routing::Route;
use stampede_protocol::time::Timestamp;
use stampede_protocol::transaction::{Execute, TransactionRequest};
use stampede_replication::start_promotion;
use stampede_store::prefetch::prefetch_bytes;
use stampede_transaction::{
    Caller, Engine, FollowerCopy, Handling, Job, PartitionService, RoleChange, ServingPartition,
};

use super::agent::PartitionMeter;
use super::planner_service::PlannerContext;
use super::service::{Service, ServiceSlot, borrow_partition};
use crate::{ClientHandle, Environment, Origin, Replica};

/// One partition on the worker that owns it.
#[repr(C, align(64))]
pub struct Partition {
    pub(super) service: ServiceSlot,
    pub(super) is_dirty: bool,
    /// The last result of [`Self::update_in_flight_count`].
    pub(super) in_flight_count: u32,
    /// The number of requests and commit messages that the service has handled.
    pub request_count: u64,
    /// The frames that wait for an election or a handover, each with its deadline. It is never empty.
    parked: Option<Box<ByteQueue<(Origin, Timestamp)>>>,
    pub replica: Replica,
    pub meter: PartitionMeter,
}

impl Partition {
    pub(super) fn new(id: PartitionId, environment: &mut Environment) -> Self {
        Self {
            is_dirty: false,
            in_flight_count: 0,
            service: ServiceSlot::new(),
            request_count: 0,
            meter: PartitionMeter::default(),
            parked: None,
            replica: Replica::new(id, &mut environment.borrow_context()),
        }
    }

    /// Starts to load the header: the fields that every message reads.
    #[inline]
    pub(super) fn prefetch_header(&self) {
        let end = std::mem::offset_of!(Self, replica) + Replica::HOT_BYTES;
        prefetch_bytes(self, ServiceSlot::SERVICE_BYTES..end);
    }

    /// Starts to load the fields that requests and commit messages read besides the header.
    #[inline]
    pub(super) fn prefetch_service(&self) {
        prefetch_bytes(self, 0..PartitionService::HOT_BYTES);
    }

    /// Starts to load the state of a primary. It reads what [`Self::prefetch_header`] loads.
    pub(super) fn prefetch_roles(&self) {
        self.replica.prefetch_role();
    }

    pub(super) fn get_planner(&self) -> Option<&Planner> {
        self.service.get_planner()
    }

    #[inline]
    pub(super) fn has_parked_frames(&self) -> bool {
        self.parked.is_some()
    }

    /// Serves a client's request for the engine, or else parks, redirects or refuses it.
    #[inline]
    pub(super) fn handle_transaction_request(
        &mut self,
        (client, frame): (ClientHandle, Frame<'_>),
        (request_id, request): (u64, &TransactionRequest<'_>),
        environment: &mut Environment,
        engine: &mut Engine,
    ) {
        // The engine still answers resends and status queries, which no admission limit bounds.
        if self.replica.is_gate_full() && !matches!(request, TransactionRequest::Prepare(_)) {
            let message = format!("partition {} cannot commit: no quorum syncs", frame.partition);
            let body = ResponseBody::Refused(Error::new(ErrorCode::Overloaded, message));
            return environment.outbox.respond(client, frame.partition, request_id, body);
        }
        let is_fetched = environment.sequencer.requests.is_resuming();
        if let Some(partition) = self.borrow_serving(environment, engine) {
            if engine.handle_request(partition, Caller { client, request_id }, request, is_fetched)
                == Handling::NeedsFetch
            {
                return environment.await_fetch((client, frame), (request_id, request));
            }
            self.request_count += 1;
            match request {
                TransactionRequest::Schedule(_) => self.meter.schedule_count += 1,
                TransactionRequest::SetAwaitingRestore { .. } => {
                    environment.replication.changed_routes.push(frame.partition);
                }
                TransactionRequest::Standby(_) => {
                    self.apply_role_change((client, frame), request_id, environment, engine);
                }
                _ => {}
            }
            return;
        }
        // The fetch that opens the primary then serves the request too.
        if self.service.is_awaiting_fetch(&self.replica, environment) && self.replica.is_serving() {
            return environment.await_fetch((client, frame), (request_id, request));
        }
        if let TransactionRequest::Prepare(prepare) = request
            && client.principal.can_prepare_directly(prepare, environment.turn.unix_time)
        {
            let (messenger, id) = (environment.borrow_messenger(), frame.partition);
            return match engine.relay_prepare(messenger, id, prepare) {
                Ok(()) => self.redirect_or_refuse(client, request_id, environment),
                Err(error) => {
                    environment.outbox.respond(client, id, request_id, ResponseBody::Refused(error))
                }
            };
        }
        if let TransactionRequest::Execute(execute) = request
            && execute.consistency == Consistency::Stale
        {
            if self
                .try_read_copy(Caller { client, request_id }, execute, environment, engine)
                .is_some()
            {
                return;
            }
            // The client has chosen this copy, and knows the primary.
            if !execute.is_resend {
                return self.redirect_or_refuse(client, request_id, environment);
            }
        }
        engine.record_unserved_request(frame.partition, request);
        // A write that is parked beyond its timeout would end as `outcome_unknown`.
        let park_ms = environment.turn.settings.park_timeout.as_millis();
        let is_urgent = matches!(request, TransactionRequest::Execute(execute)
            if u128::from(execute.timeout_ms) < park_ms);
        if is_urgent || !self.park_frame(Origin::Client(client), frame, environment) {
            self.redirect_or_refuse(client, request_id, environment);
        }
    }

    /// Takes the step that the standby request in `frame` has left to the worker, if any.
    #[cold]
    fn apply_role_change(
        &mut self,
        (client, frame): (ClientHandle, Frame<'_>),
        request_id: u64,
        environment: &mut Environment,
        engine: &mut Engine,
    ) {
        let Some(Service::Transactions(service)) = self.service.get_serving() else { return };
        match service.take_role_change() {
            Some(RoleChange::RestartService) => {
                self.service.detach_service(&mut self.replica, environment, engine);
            }
            Some(RoleChange::Promote(first_index, mutations)) => {
                start_promotion(
                    &mut self.replica,
                    first_index,
                    mutations,
                    &mut environment.borrow_context(),
                );
                // The winner of the election answers the request.
                if !self.park_frame(Origin::Client(client), frame, environment) {
                    self.redirect_or_refuse(client, request_id, environment);
                }
            }
            None => {}
        }
    }

    /// Answers a stale read on a replica that is no primary (R40). One that may be far behind answers only a
    /// client that has tried elsewhere, and one that has not caught up since its start answers none.
    fn try_read_copy(
        &mut self,
        caller: Caller,
        execute: &Execute,
        environment: &mut Environment,
        engine: &mut Engine,
    ) -> Option<()> {
        (self.replica.has_copy() && !self.replica.is_primary()).then_some(())?;
        self.replica.apply_deferred_entries();
        let inspector = environment.inspect(&self.replica);
        inspector.has_caught_up().then_some(())?;
        (execute.is_resend || inspector.is_recent_follower()).then_some(())?;
        let (partition, state) = (self.replica.get_partition(), self.replica.get_state());
        let copy = FollowerCopy { partition, state, clock_ms: inspector.estimate_clock_ms() };
        engine.try_read_copy(environment.borrow_messenger(), copy, caller, execute)
    }

    /// Serves a client's request for the planner. Parks, redirects or refuses any other.
    pub(super) fn handle_request(
        &mut self,
        (client, frame): (ClientHandle, Frame<'_>),
        Request { request_id, body }: Request<'_>,
        environment: &mut Environment,
        engine: &mut Engine,
    ) {
        self.service.follow_role(&mut self.replica, environment, engine);
        if let RequestBody::CheckRoute(version) = body
            && environment.inspect(&self.replica).get_route().version <= version
        {
            return;
        }
        // The candidate keeps requests until it has won. If it is slow, its own answer would be late.
        if matches!(body, RequestBody::GetRoute)
            && let Some(candidate) = environment.inspect(&self.replica).get_elected_candidate()
        {
            let redirect = ResponseBody::Redirect(Route::from_successor(candidate));
            return environment.outbox.respond(client, frame.partition, request_id, redirect);
        }
        if let (Some(Service::Planner(planner)), RequestBody::Planner(request)) =
            (self.service.get_serving(), body)
        {
            let context = &mut PlannerContext { replica: &mut self.replica, environment };
            planner.handle_request(context, client, request_id, request);
        } else if !self.park_frame(Origin::Client(client), frame, environment) {
            self.redirect_or_refuse(client, request_id, environment);
        }
    }

    /// Delivers a peer's message for the engine, or else parks or relays it.
    #[inline]
    pub(super) fn handle_commit_message(
        &mut self,
        source: (Member, Frame<'_>),
        (relay, message): (Relay, &CommitMessage<'_>),
        environment: &mut Environment,
        engine: &mut Engine,
    ) {
        if let Some(partition) = self.borrow_serving(environment, engine) {
            engine.handle_message(partition, relay, message);
            self.request_count += 1;
        } else if self.service.get_serving().is_none()
            && !engine.try_abort_attempt(
                environment.borrow_messenger(),
                source.1.partition,
                relay,
                message,
            )
        {
            self.park_or_relay(source, PeerMessage::Commit(relay, message.clone()), environment);
        }
    }

    /// Delivers a peer's message for the planner, or else parks or relays it.
    pub(super) fn handle_planner_message(
        &mut self,
        source: (Member, Frame<'_>),
        (relay, message): (Relay, PlannerMessage),
        environment: &mut Environment,
        engine: &mut Engine,
    ) {
        self.service.follow_role(&mut self.replica, environment, engine);
        match self.service.get_serving() {
            Some(Service::Planner(planner)) => {
                let context = &mut PlannerContext { replica: &mut self.replica, environment };
                planner.handle_message(context, relay, message);
            }
            Some(_) => {}
            None => self.park_or_relay(source, PeerMessage::Planner(relay, message), environment),
        }
    }

    /// Returns what the engine needs for one call, if this is a serving primary of a data partition.
    #[inline(always)]
    fn borrow_serving<'a>(
        &'a mut self,
        environment: &'a mut Environment,
        engine: &mut Engine,
    ) -> Option<ServingPartition<'a>> {
        self.service.follow_role(&mut self.replica, environment, engine);
        let Service::Transactions(service) = self.service.get_serving()? else { return None };
        Some(borrow_partition(service, &mut self.replica, environment))
    }

    pub(super) fn run_job(&mut self, job: Job, environment: &mut Environment, engine: &mut Engine) {
        if let Some(partition) = self.borrow_serving(environment, engine) {
            engine.run_job(partition, job);
            // A job belongs to a transaction that has waited. Other primaries keep serving reads, because
            // an election would not end while the disks of the followers are blocked too.
            if environment.turn.pressure.log.is_blocked {
                self.replica.hand_over_for_slow_disk(&mut environment.borrow_context());
            }
        }
    }

    /// Removes the partition from the accounts of its worker, before it moves to another.
    pub(super) fn detach_from_worker(
        &mut self,
        environment: &mut Environment,
        engine: &mut Engine,
    ) {
        self.service.detach_service(&mut self.replica, environment, engine);
        self.replica.detach_from_worker(&mut environment.borrow_context());
    }

    pub(super) fn handle_timeout(&mut self, environment: &mut Environment, engine: &mut Engine) {
        self.replica.handle_timeout(&mut environment.borrow_context());
        self.service.follow_role(&mut self.replica, environment, engine);
        if self.service.get_deadline() > environment.turn.now {
            return;
        }
        let replica = &mut self.replica;
        match self.service.get_serving() {
            Some(Service::Transactions(service)) => {
                engine.handle_timeout(borrow_partition(service, replica, environment))
            }
            Some(Service::Planner(planner)) => {
                planner.handle_timeout(&mut PlannerContext { replica, environment })
            }
            None => {}
        }
    }

    /// Ends the partition's turn. Returns whether it has work left for the next one.
    #[inline]
    pub(super) fn flush(&mut self, environment: &mut Environment, engine: &mut Engine) -> bool {
        self.service.follow_role(&mut self.replica, environment, engine);
        self.service.flush_service(&mut self.replica, environment);
        let has_work = self.replica.finish_turn(&mut environment.borrow_context());
        if self.parked.is_some() {
            self.release_parked(environment);
        }
        // A new primary may still lack its service. A handover that has begun must suspend the service
        // before it goes on.
        has_work
            || !self.service.is_current(&self.replica)
                && !self.service.is_awaiting_fetch(&self.replica, environment)
    }

    #[inline]
    pub(super) fn get_deadline(&self) -> Timestamp {
        let deadline = self.replica.get_deadline().min(self.service.get_deadline());
        let first_parked = self.parked.as_ref().and_then(|parked| parked.iterate().next());
        first_parked.map_or(deadline, |((_, timeout), _)| deadline.min(timeout))
    }

    /// Counts the responses that wait for replication, and updates their `total_count`.
    #[inline]
    pub(super) fn update_in_flight_count(&mut self, total_count: &mut usize) {
        let count = self.replica.count_held_outputs();
        *total_count += count;
        *total_count -= std::mem::replace(&mut self.in_flight_count, count as u32) as usize;
    }

    /// Returns whether nothing ties the partition to the queues of its worker.
    pub(super) fn is_movable(&self) -> bool {
        self.parked.is_none() && !self.replica.get_local_copy().has_image_stream()
    }

    /// Returns whether a frame from `origin` should wait for a new primary. A client's request waits for the fetch of
    /// that primary in the worker instead.
    fn is_primary_changing(&self, origin: Origin, environment: &Environment) -> bool {
        let inspector = environment.inspect(&self.replica);
        if matches!(origin, Origin::Peer(_)) {
            inspector.is_primary_changing()
                || self.service.is_awaiting_fetch(&self.replica, environment)
        } else {
            inspector.is_primary_changing() && inspector.get_successor().is_none()
        }
    }

    /// Keeps `frame` until the new primary is known. Returns false if none is expected soon.
    pub(super) fn park_frame(
        &mut self,
        origin: Origin,
        frame: Frame<'_>,
        environment: &mut Environment,
    ) -> bool {
        // The other members may have a primary that only the client reaches.
        let is_result_unlikely = matches!(origin, Origin::Client(_))
            && environment.inspect(&self.replica).is_campaign_failing();
        let is_parked = self.is_primary_changing(origin, environment)
            && !is_result_unlikely
            && environment.parked_bytes < environment.turn.settings.max_parked_bytes;
        if is_parked {
            environment.parked_bytes += frame.bytes.len();
            let deadline = environment.turn.now + environment.turn.settings.park_timeout;
            self.parked
                .get_or_insert_default()
                .push((origin, deadline), |buffer| buffer.extend_from_slice(frame.bytes));
        }
        is_parked
    }

    /// Handles the parked frames again if the primary is known, and else gives up the overdue ones.
    #[cold]
    fn release_parked(&mut self, environment: &mut Environment) {
        let (partition, now) = (self.replica.get_partition(), environment.turn.now);
        let Some(mut parked) = self.parked.take() else { return };
        // Those of peers are parked again if they are released together with those of clients.
        let is_waiting =
            parked.iterate().all(|((origin, _), _)| self.is_primary_changing(origin, environment));
        parked.drain_while(
            |&(_, deadline)| !is_waiting || deadline <= now,
            |(origin, _), bytes| {
                let frame = Frame { partition, bytes };
                environment.parked_bytes -= bytes.len();
                if !is_waiting {
                    environment.outbox.forward_frame(environment.turn.worker_index, origin, frame);
                } else if let Origin::Client(client) = origin
                    && let Ok(Request { request_id, .. }) = frame.decode()
                {
                    self.redirect_or_refuse(client, request_id, environment);
                }
            },
        );
        if !parked.is_empty() {
            self.parked = Some(parked);
        }
    }

    /// Redirects the client, or refuses if this replica knows that no primary serves.
    fn redirect_or_refuse(
        &self,
        client: ClientHandle,
        request_id: u64,
        environment: &mut Environment,
    ) {
        let (id, own_server) = (self.replica.get_partition(), environment.turn.member.server);
        let mut route = environment.inspect(&self.replica).get_route();
        route.primary.take_if(|primary| *primary == own_server && !self.replica.is_serving());
        let body = if let Some(successor) = environment.inspect(&self.replica).get_successor() {
            ResponseBody::Redirect(Route::from_successor(successor))
        } else if route.primary.is_none() && self.replica.has_copy() {
            let message = format!(
                "partition {id} has no primary: server {own_server} is not in a quorum of the \
                 copies on servers {:?}",
                route.replicas.iter().map(|server| server.0).collect::<Vec<_>>()
            );
            ResponseBody::Refused(Error::new(ErrorCode::Unavailable, message))
        } else {
            ResponseBody::Redirect(route)
        };
        environment.outbox.respond(client, id, request_id, body);
    }
}
