//! Sends requests, and resends those whose server will not answer.

use serde::{Serialize, Serializer, ser::SerializeTuple};
use stampede_protocol::client::{Request, RequestBody};
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::forwarding::FORWARDABLE_FLAG;
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::operation::iterate_operations;
use stampede_protocol::transaction::{Execute, QueriedId, Reserve, TransactionRequest};

use super::{Answer, Executor};
use crate::machine::forwarding::FORWARDING_TIMEOUT;
use crate::machine::links::{Availability, LinkIndex};
use crate::machine::request_limit::ReleaseCause;
use crate::machine::requests::{History, Kind, RequestId, Slot, State};
use crate::outcome::Target;

/// What a request waits for. Requests with the same key become ready together.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct WaitKey {
    partition: Option<PartitionId>,
    server: Option<ServerId>,
    needs_generation: bool,
    is_restore_check: bool,
    accepts_follower: bool,
}

/// The result of looking for the recipient of a request.
enum Routing {
    Send(LinkIndex),
    Wait,
    Finish(Answer),
}

impl From<Option<LinkIndex>> for Routing {
    #[inline]
    fn from(link: Option<LinkIndex>) -> Self {
        link.map_or(Self::Wait, Self::Send)
    }
}

/// Serializes as the bytes themselves, without a length.
struct EncodedBody<'a>(&'a [u8]);

impl Serialize for EncodedBody<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut tuple = serializer.serialize_tuple(self.0.len())?;
        self.0.iter().try_for_each(|byte| tuple.serialize_element(byte))?;
        tuple.end()
    }
}

impl<C> Executor<C> {
    /// Sends an unsent request, or queues it until that is possible.
    #[inline]
    pub(super) fn dispatch_request(&mut self, slot: Slot) {
        let routing = self.route_request(slot);
        self.apply_routing(slot, routing);
    }

    #[inline]
    fn apply_routing(&mut self, slot: Slot, routing: Routing) {
        match routing {
            Routing::Send(link) => {
                if !self.requests[slot].is_new_transaction() || self.admit_transaction(slot, link) {
                    self.send_request(slot, link);
                }
            }
            Routing::Wait => self.enqueue_request(slot),
            Routing::Finish(answer) => self.complete_request(slot, answer),
        }
    }

    #[cold]
    fn enqueue_request(&mut self, slot: Slot) {
        let request = &self.requests[slot];
        // Half of the request table is kept for the partitions that are available.
        if self.waiting_count > self.max_request_count / 2
            && request.partition.is_some()
            && request.history == History::NotExecuted
        {
            let cause = self.router.describe_unavailability(request.partition);
            return self.fail_request(slot, ErrorCode::Unavailable, cause);
        }
        let queue = self.waiting.entry(self.get_wait_key(slot)).or_default();
        queue.push_back(self.requests.set_state(slot, State::Unsent));
        self.waiting_count += 1;
    }

    fn get_wait_key(&self, slot: Slot) -> WaitKey {
        let request = &self.requests[slot];
        let server = match request.kind {
            Kind::Call(Target::Server(server) | Target::Replica(server, _)) => Some(server),
            _ => None,
        };
        let needs_generation = request.kind == Kind::AwaitReadiness
            || (request.kind == Kind::Write && request.id.is_none());
        let is_restore_check = request.kind == Kind::RestoreCheck;
        WaitKey {
            partition: request.partition,
            server,
            needs_generation,
            is_restore_check,
            accepts_follower: request.accepts_follower(),
        }
    }

    /// Dispatches the requests of each queue, up to the first one that must still wait.
    pub(super) fn dispatch_waiting_requests(&mut self) {
        let mut waiting = std::mem::take(&mut self.waiting);
        waiting.retain(|&key, queue| {
            while let Some(&id) = queue.front() {
                let routed =
                    self.requests.find_slot(id).map(|slot| (slot, self.route_request(slot)));
                if matches!(routed, Some((slot, Routing::Wait)) if self.get_wait_key(slot) == key) {
                    return true;
                }
                queue.pop_front();
                self.waiting_count -= 1;
                if let Some((slot, routing)) = routed {
                    self.apply_routing(slot, routing);
                }
            }
            false
        });
        for (key, mut queue) in std::mem::replace(&mut self.waiting, waiting) {
            self.waiting.entry(key).or_default().append(&mut queue);
        }
    }

    #[inline]
    fn route_request(&mut self, slot: Slot) -> Routing {
        if self.is_checking_cluster {
            if self.requests[slot].kind != Kind::RestoreCheck {
                return Routing::Wait;
            }
        } else if let Some((error, _)) = self.rejection.as_ref().filter(|(_, end)| self.now < *end)
        {
            return Routing::Finish(Answer::Failed(error.clone()));
        }
        let routing = self.find_recipient(slot);
        let request = &self.requests[slot];
        if matches!(routing, Routing::Wait)
            && request.history == History::NotExecuted
            && let Some(error) = self.router.confirm_credential_error(request.partition, self.now)
        {
            return Routing::Finish(Answer::Failed(error));
        }
        routing
    }

    #[inline]
    fn find_recipient(&mut self, slot: Slot) -> Routing {
        let now = self.now;
        let Some(partition_count) = self.router.require_partition_count(now) else {
            return Routing::Wait;
        };
        let request = &mut self.requests[slot];
        let home = match request.kind {
            Kind::Call(target) => return self.route_call(target, partition_count),
            Kind::AwaitReadiness => {
                let generation = self.router.require_generation(now);
                return generation
                    .map_or(Routing::Wait, |_| Routing::Finish(Answer::Success(vec![])));
            }
            _ => *request
                .partition
                .get_or_insert_with(|| self.homes.select_home(&request.body, partition_count)),
        };
        if home.0 >= partition_count {
            return reject_partition(home, partition_count);
        }
        if request.accepts_follower()
            && iterate_operations(&request.body)
                .any(|operation| PartitionId::from_key(operation.key, partition_count) != home)
        {
            // Only primaries can read several partitions at one timestamp.
            request.needs_primary = true;
        }
        let mut link = self.router.find_primary(home, now);
        let follower = (request.accepts_follower()
            && (request.follower_count == 0
                || link.is_none() && self.router.is_primary_in_doubt(home)))
        .then(|| self.router.find_follower(home, now))
        .flatten();
        link = follower.or(link);
        request.is_for_follower = follower.is_some();
        if link.is_some() && request.kind == Kind::Write && request.id.is_none() {
            let Some(generation) = self.router.require_generation(now) else {
                return Routing::Wait;
            };
            request.id = Some(self.ids.issue_id(generation, home));
        }
        link.into()
    }

    fn route_call(&mut self, target: Target, partition_count: u16) -> Routing {
        match target {
            Target::Primary(partition) if partition.to_index() > partition_count.into() => {
                reject_partition(partition, partition_count)
            }
            Target::Primary(partition) => self.router.find_primary(partition, self.now).into(),
            Target::AnyServer => self.router.find_any_link(self.now).into(),
            Target::Server(server) | Target::Replica(server, _) => {
                let Some(link) = self.router.find_server(server, self.now) else {
                    return Routing::Wait;
                };
                let links = &mut self.router.links;
                match (links.acquire_link(link, self.now), links.get_last_error(link)) {
                    (Availability::Ready, _) => Routing::Send(link),
                    (_, Some(error)) if links.is_closed(link) => {
                        Routing::Finish(Answer::Failed(error.clone()))
                    }
                    _ => Routing::Wait,
                }
            }
        }
    }

    #[inline]
    fn send_request(&mut self, slot: Slot, link: LinkIndex) {
        self.requests[slot].sent_at = self.now;
        // Other transactions wait for the reserved rows.
        if self.requests[slot].session.reservation.is_some() {
            self.router.links.pacer.expedite_output(link);
        } else if self.requests[slot].is_new_transaction() {
            self.router.links.sample_round_trip(link, self.now);
        }
        let request = &mut self.requests[slot];
        if matches!(request.kind, Kind::Read | Kind::Write) {
            request.charge =
                self.router.links.pacer.charge_request(link, request.body.len(), self.now);
        }
        let mut request_id = self.requests.set_state(slot, State::Sent(link));
        request_id.0 |= self.select_forwarding_flag(slot, link);
        let request = &mut self.requests[slot];
        let partition = request.partition.unwrap_or(PartitionId::NONE);
        request.follower_count += u32::from(request.is_for_follower);
        let (session, operations) = (request.session, request.body.as_slice());
        let remaining_ms = (session.cutoff - self.now).as_millis();
        let timeout_ms = u32::try_from(remaining_ms).unwrap_or(u32::MAX).max(1);
        let age_ms =
            u32::try_from(self.now.count_us_since(session.start_time) / 1000).unwrap_or(u32::MAX);
        let create_reserve = || Reserve {
            reservation: session.reservation.unwrap_or_default(),
            priority: session.priority,
            timeout_ms,
            operations,
            age_ms,
        };
        let body = match (request.kind, request.id) {
            (Kind::Call(_), _) => {
                let frame = (request_id, EncodedBody(operations));
                return self.router.links.send_request(link, partition, &frame, self.now);
            }
            (kind, Some(id)) if kind == Kind::Status || request.history == History::Settling => {
                let is_own =
                    self.ids.find_secret(id).or(self.prepared_ids.find_secret(id)).is_some();
                TransactionRequest::QueryStatus(QueriedId { id, is_own })
            }
            (Kind::RestoreCheck, _) => {
                let frame = (request_id, RequestBody::GetSourceClusters);
                return self.router.links.send_request(link, partition, &frame, self.now);
            }
            (Kind::ReserveUnconfirmed, _) => {
                TransactionRequest::ReserveUnconfirmed(create_reserve())
            }
            (Kind::Reserve, _) => TransactionRequest::Reserve(create_reserve()),
            (Kind::Schedule, _) => TransactionRequest::Schedule(create_reserve()),
            (kind, id) => {
                let ids = if kind == Kind::Write { &mut self.ids } else { &mut self.prepared_ids };
                let mut execute = Execute {
                    id,
                    is_resend: request.history != History::NotExecuted
                        || request.follower_count > 1,
                    priority: session.priority,
                    timeout_ms,
                    confirmed_sequence: id.map_or(0, |id| ids.get_confirmed_sequence(id)),
                    reservation: session.reservation,
                    operations,
                    attempt: None,
                    deadline: id.and_then(|_| {
                        self.router.links.convert_deadline(link, session.deadline, self.now)
                    }),
                    min_timestamp: self.max_timestamp,
                    consistency: session.consistency,
                    age_ms,
                    allows_oversized_rows: session.allows_oversized_rows,
                    secret: id.filter(|id| id.needs_secret()).and_then(|id| ids.find_secret(id)),
                };
                // A later copy repeats the attempt, so that another primary frees its intents at once.
                // A read needs no intents, unless it validates the reads of an interactive transaction.
                if request.attempt_count == 1 && (id.is_some() || session.is_interactive) {
                    if request.direct_attempt.is_none() && !execute.is_resend {
                        let Self { direct_attempts, router, now, .. } = self;
                        request.direct_attempt =
                            direct_attempts.send_prepares(router, partition, link, &execute, *now);
                    }
                    execute.attempt = request.direct_attempt;
                }
                TransactionRequest::Execute(execute)
            }
        };
        let frame = Request { request_id: request_id.0, body: RequestBody::Transaction(body) };
        self.router.links.send_request(link, partition, &frame, self.now);
    }

    /// Resends each request whose connection closed, whose server lost the role, or whose server is
    /// silent and has a known successor.
    pub(super) fn resend_stalled_requests(&mut self) {
        self.needs_resend_pass = false;
        let lost_roles = std::mem::take(&mut self.lost_roles);
        let mut abandoned_slots = Vec::new();
        for slot in 0..self.requests.get_slot_count() {
            let request = &mut self.requests[slot];
            let State::Sent(link) = request.state else { continue };
            let partition = request.partition.unwrap_or(PartitionId::NONE);
            let is_abandoned = match request.kind {
                _ if self.router.links.is_closed(link) => true,
                Kind::Call(Target::Server(_) | Target::Replica(..)) => false,
                Kind::Call(Target::AnyServer) => {
                    self.router.links.is_suspected(link) && request.can_change_path(self.now)
                }
                _ if lost_roles.contains(&(link, partition)) => true,
                _ if request.has_follower_path()
                    && self.router.links.is_suspected(link)
                    && self.router.find_follower(partition, self.now).is_some() =>
                {
                    // A silent copy has not declined the read.
                    request.follower_count = u32::from(self.router.is_primary_in_doubt(partition));
                    true
                }
                _ => {
                    // A slow link is suspected between two packets, and a resend would double the transfer.
                    let is_downloading =
                        request.session.is_download && self.router.links.has_partial_frame(link);
                    self.router.links.is_suspected(link)
                        && self.router.is_replaced(
                            partition,
                            link,
                            request.can_change_path(self.now) && !is_downloading,
                            self.now,
                        )
                }
            };
            if is_abandoned {
                let is_stalled =
                    self.router.links.is_suspected(link) && !self.router.links.is_closed(link);
                request.stall_count = request.stall_count.saturating_add(is_stalled.into());
                abandoned_slots.push(slot);
            }
        }
        abandoned_slots.into_iter().for_each(|slot| self.resend_request(slot));
    }

    /// Sends a request again whose last copy may have been executed.
    fn resend_request(&mut self, slot: Slot) {
        self.withdraw_request(slot);
        let request = &mut self.requests[slot];
        if request.history == History::NotExecuted && request.id.is_some() {
            request.history = History::InDoubt;
        }
        self.dispatch_request(slot);
    }

    /// Returns [`FORWARDABLE_FLAG`] if any server may answer the request, and else 0.
    #[inline]
    fn select_forwarding_flag(&mut self, slot: Slot, link: LinkIndex) -> u64 {
        let request = &self.requests[slot];
        let timeout = self.now + FORWARDING_TIMEOUT;
        let is_flagged = matches!(request.kind, Kind::Read | Kind::Write | Kind::PreparedWrite)
            && self.forwarding.prepare_request(link, &mut self.router.links, self.now)
            && timeout + FORWARDING_TIMEOUT < request.session.cutoff;
        if !is_flagged {
            return 0;
        }
        self.requests.set_timeout(slot, timeout);
        FORWARDABLE_FLAG
    }

    /// Resends a request whose response a follower may have lost.
    #[cold]
    pub(super) fn handle_forwarding_timeout(&mut self, slot: Slot) {
        self.forwarding.handle_timeout(self.now);
        let (request, interval) = (&self.requests[slot], FORWARDING_TIMEOUT / 2);
        // Resending the requests in a server's queue would double a surge.
        if let State::Sent(link) = request.state
            && self.now + FORWARDING_TIMEOUT + interval < request.session.cutoff
            && self.router.links.is_answering_earlier_requests(
                link,
                request.sent_at + interval,
                self.now - interval,
            )
        {
            return self.requests.set_timeout(slot, self.now + interval);
        }
        self.requests.set_timeout(slot, self.requests[slot].session.cutoff);
        if self.requests[slot].state != State::Unsent {
            self.resend_request(slot);
        }
    }

    /// Makes a sent request unsent. A response to the copy that was sent is ignored from now on.
    pub(super) fn withdraw_request(&mut self, slot: Slot) -> RequestId {
        self.release_link(slot);
        self.requests.set_state(slot, State::Unsent)
    }

    /// Stops counting the request on the link on which it was sent, if any.
    #[inline]
    pub(super) fn release_link(&mut self, slot: Slot) {
        let request = &mut self.requests[slot];
        if let State::Sent(link) = request.state {
            self.router.links.release_request(link);
            let charge = std::mem::take(&mut request.charge);
            self.router.links.pacer.release_charge(link, charge, ReleaseCause::Withdrawn, self.now);
        }
    }
}

#[cold]
fn reject_partition(partition: PartitionId, partition_count: u16) -> Routing {
    let message =
        format!("partition {partition} does not exist: the cluster has {partition_count}");
    let error = Error::new(ErrorCode::InvalidRequest, message);
    Routing::Finish(Answer::Failed(error))
}
