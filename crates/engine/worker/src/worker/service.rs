//! What runs on the primary of a partition, and its start and end with that role.

use stampede_base::{FetchTicket, TimestampSource};
use stampede_mutation::is_mutated;
use stampede_placement::Planner;
use stampede_protocol::id::{Epoch, PartitionId};
use stampede_protocol::time::Timestamp;
use stampede_transaction::{Departure, Engine, PartitionService, ServingPartition};

use super::coverage_marks::Mark;
use super::planner_service::{PlannerContext, PlannerService};
use crate::{Environment, Replica};

#[expect(clippy::large_enum_variant, reason = "a pointer would cost each message a cache miss")]
pub(super) enum Service {
    Transactions(PartitionService),
    Planner(Box<PlannerService>),
}

/// The role of a replica, as far as its service is concerned.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    /// The service is absent, or detached from the engine of this worker.
    Stopped,
    Serving(Epoch),
    HandingOver(Epoch),
}

impl Role {
    #[inline(always)]
    fn from_replica(replica: &Replica) -> Self {
        if replica.is_serving() {
            Self::Serving(replica.get_epoch())
        } else if replica.is_primary() {
            Self::HandingOver(replica.get_epoch())
        } else {
            Self::Stopped
        }
    }

    fn get_epoch(self) -> Option<Epoch> {
        match self {
            Self::Stopped => None,
            Self::Serving(epoch) | Self::HandingOver(epoch) => Some(epoch),
        }
    }
}

/// The service of one partition, if it has one.
#[repr(C)]
pub(super) struct ServiceSlot {
    service: Option<Service>,
    /// The role that the service has been told of. Replication reads only the fields from here on.
    role: Role,
    /// The deadline of the service, unless it has been called since the last flush.
    flushed_deadline: Option<Timestamp>,
    /// The fetch that the primary of this epoch awaits before it serves (R78).
    opening_fetch: Option<Box<(Epoch, FetchTicket)>>,
}

impl ServiceSlot {
    /// The size of the fields that only the service's own messages read. They come first.
    pub const SERVICE_BYTES: usize = std::mem::offset_of!(Self, role);

    pub fn new() -> Self {
        Self { service: None, role: Role::Stopped, flushed_deadline: None, opening_fetch: None }
    }

    /// Returns the service if it takes messages.
    #[inline(always)]
    pub fn get_serving(&mut self) -> Option<&mut Service> {
        self.flushed_deadline = None;
        self.service.as_mut().filter(|_| matches!(self.role, Role::Serving(_)))
    }

    /// Returns the planner if this service runs it.
    pub fn get_planner(&self) -> Option<&Planner> {
        match (self.role, &self.service) {
            (Role::Serving(_), Some(Service::Planner(service))) => Some(service.get_planner()),
            _ => None,
        }
    }

    pub fn get_transactions(&self) -> Option<&PartitionService> {
        match (self.role, &self.service) {
            (Role::Serving(_), Some(Service::Transactions(service))) => Some(service),
            _ => None,
        }
    }

    /// Like [`Self::get_transactions`].
    pub fn get_transactions_mut(&mut self) -> Option<&mut PartitionService> {
        match (self.role, &mut self.service) {
            (Role::Serving(_), Some(Service::Transactions(service))) => Some(service),
            _ => None,
        }
    }

    /// Ends the service's turn.
    #[inline(always)]
    pub fn flush_service(&mut self, replica: &mut Replica, environment: &mut Environment) {
        if self.opening_fetch.is_some() && !replica.is_serving() {
            // The primary has resigned before its service started.
            (environment.sequencer.requests.has_departure, self.opening_fetch) = (true, None);
        }
        if self.flushed_deadline.is_some() {
            return;
        }
        // The planner also reacts to commits, so it never counts as flushed.
        if let Some(Service::Planner(planner)) = self.get_serving() {
            planner.flush(&mut PlannerContext { replica, environment });
        } else {
            self.flushed_deadline = Some(self.get_deadline());
        }
    }

    /// Returns whether the service matches the role of `replica`.
    #[inline(always)]
    pub fn is_current(&self, replica: &Replica) -> bool {
        self.role == Role::from_replica(replica)
    }

    /// Returns whether `replica` is a primary whose service starts once a fetch has ended.
    pub fn is_awaiting_fetch(&self, replica: &Replica, environment: &Environment) -> bool {
        self.opening_fetch.as_deref().is_some_and(|&(epoch, ticket)| {
            replica.is_primary()
                && replica.get_epoch() == epoch
                && !environment.turn.fetches.is_complete(ticket)
        })
    }

    #[inline(always)]
    pub fn get_deadline(&self) -> Timestamp {
        match (self.role, &self.service) {
            _ if let Some(deadline) = self.flushed_deadline => deadline,
            (Role::Serving(_), Some(Service::Transactions(service))) => service.get_deadline(),
            (Role::Serving(_), Some(Service::Planner(planner))) => planner.get_deadline(),
            _ => Timestamp::NEVER,
        }
    }

    /// Starts, suspends or ends the service, to match the role of `replica`.
    #[inline(always)]
    pub fn follow_role(
        &mut self,
        replica: &mut Replica,
        environment: &mut Environment,
        engine: &mut Engine,
    ) {
        if !self.is_current(replica) {
            self.change_role(replica, environment, engine);
        }
    }

    /// Removes all work of the partition from `engine`, before the partition moves to another worker.
    pub fn detach_service(
        &mut self,
        replica: &mut Replica,
        environment: &mut Environment,
        engine: &mut Engine,
    ) {
        self.opening_fetch = None;
        environment.sequencer.requests.has_departure = true;
        if let Some(Service::Transactions(service)) = &mut self.service {
            abandon_work(service, replica, environment, engine, false);
            self.role = Role::Stopped;
        }
    }

    #[cold]
    fn change_role(
        &mut self,
        replica: &mut Replica,
        environment: &mut Environment,
        engine: &mut Engine,
    ) {
        if self.is_awaiting_fetch(replica, environment) {
            return;
        }
        let role = Role::from_replica(replica);
        self.flushed_deadline = None;
        environment.replication.changed_routes.push(replica.get_partition());
        environment.sequencer.requests.has_departure |= !matches!(role, Role::Serving(_));
        if self.role.get_epoch().is_some_and(|epoch| Some(epoch) != role.get_epoch()) {
            self.detach_service(replica, environment, engine);
            if let Some(Service::Planner(planner)) = self.service.take() {
                planner.resign(&mut PlannerContext { replica, environment });
            }
            self.role = Role::Stopped;
        }
        if self.role == Role::Stopped && role != Role::Stopped {
            if replica.get_partition() != PartitionId::SYSTEM {
                // The service takes over the log leases only when it starts, which may be deferred below.
                replica.get_primary_handle().retain_log_after(Some(0));
            }
            // The service dates commits and keys, for which the host's clock alone does not suffice (R70).
            let needs_time = replica.get_partition() != PartitionId::SYSTEM;
            if needs_time && !environment.turn.agreed_clock.has_agreement() {
                return;
            }
            if replica.get_partition() != PartitionId::SYSTEM
                && self.request_opening_fetch(replica, environment)
            {
                return;
            }
            if !engine.can_attach_partition(replica.get_state()) {
                return environment.turn.record_mark(Mark::RecoveryDeferred);
            }
            self.start_service(replica, environment, engine);
        }
        self.role = role;
        match &mut self.service {
            _ if !matches!(role, Role::HandingOver(_)) => {}
            Some(Service::Transactions(service)) => {
                abandon_work(service, replica, environment, engine, true);
                engine.prepare_handover(borrow_partition(service, replica, environment));
            }
            Some(Service::Planner(planner)) => {
                planner.suspend(&mut PlannerContext { replica, environment });
                planner.flush(&mut PlannerContext { replica, environment });
            }
            None => {}
        }
    }

    /// Requests a fetch if the primary needs one before it serves. Returns whether it did.
    ///
    /// Whatever its predecessor has closed was issued before the election (R78). The fetch also covers the timestamps
    /// in its log, which may stem from a backup, from another cluster or from an earlier release (R81).
    fn request_opening_fetch(
        &mut self,
        replica: &mut Replica,
        environment: &mut Environment,
    ) -> bool {
        let Environment { turn, sequencer, .. } = environment;
        let (epoch, logged) = (replica.get_epoch(), replica.get_state().get_max_timestamp());
        let has_fetched = self.opening_fetch.take().is_some_and(|fetch| fetch.0 == epoch)
            || matches!(&self.service, Some(Service::Transactions(service)) if service.get_epoch() == epoch)
            || is_mutated("new-primary-serves-without-fetch");
        let is_covered = logged <= turn.commit_clock.get_latest()
            || is_mutated("new-primary-does-not-cover-its-log");
        if turn.timestamp_source == TimestampSource::WallClock || has_fetched && is_covered {
            return false;
        }
        if !is_covered {
            turn.fetches.carry_timestamp(logged);
        }
        PartitionService::start_expiry_clock(&mut replica.get_primary_handle(), turn);
        let ticket = turn.fetches.request_fetch();
        sequencer.primaries.push(ticket, replica.get_partition());
        self.opening_fetch = Some(Box::new((epoch, ticket)));
        true
    }

    /// A service that has moved from another worker continues, so that it repeats no attempt number.
    fn start_service(
        &mut self,
        replica: &mut Replica,
        environment: &mut Environment,
        engine: &mut Engine,
    ) {
        if replica.get_partition() == PartitionId::SYSTEM {
            let planner = PlannerService::new(&mut PlannerContext { replica, environment });
            self.service = Some(Service::Planner(Box::new(planner)));
            return;
        }
        let mut service = match self.service.take() {
            Some(Service::Transactions(service)) if service.get_epoch() == replica.get_epoch() => {
                service
            }
            _ => PartitionService::new(&mut replica.get_primary_handle(), &environment.turn),
        };
        engine.attach_partition(borrow_partition(&mut service, replica, environment));
        self.service = Some(Service::Transactions(service));
    }
}

/// Returns what the engine needs for one call to `service`, whose `replica` is a primary.
#[inline(always)]
pub(super) fn borrow_partition<'a>(
    service: &'a mut PartitionService,
    replica: &'a mut Replica,
    environment: &'a mut Environment,
) -> ServingPartition<'a> {
    ServingPartition {
        primary: replica.get_primary_handle(),
        service,
        messenger: environment.borrow_messenger(),
    }
}

fn abandon_work(
    service: &mut PartitionService,
    replica: &Replica,
    environment: &mut Environment,
    engine: &mut Engine,
    is_provisional: bool,
) {
    let departure =
        Departure { route: environment.inspect(replica).get_redirect_route(), is_provisional };
    engine.abandon_work(environment.borrow_messenger(), service, &departure);
}
