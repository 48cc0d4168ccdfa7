//! The permissions that each request needs.

use std::fmt;

use super::{Action, Capability, Principal, WILDCARD};
use crate::admin::{PlannerRequest, ServerRequest};
use crate::client::RequestBody;
use crate::error::Error;
use crate::feed::FeedRequest;
use crate::handshake::AccessLevel;
use crate::idempotency::is_key_read;
use crate::image::ImageAction;
use crate::limits::MAX_UNREADABLE_ADDITION_SUM;
use crate::operation::{
    Change, ExpiryUpdate, Operation, OperationKind, is_reserved_table, iterate_operations,
};
use crate::quote_bytes;
use crate::recovery::ReplicaRequest;
use crate::standby::StandbyRequest;
use crate::transaction::{DirectPrepare, Execute, TransactionRequest};

/// The least [`Action`] that permits one part of an operation.
#[derive(Clone, Copy)]
enum RequiredAction<'a> {
    Read,
    Insert,
    Delete,
    Add(&'a [u8]),
    Write,
}

impl RequiredAction<'_> {
    fn is_granted_by(self, action: &Action) -> bool {
        match (self, action) {
            (Self::Read, action) => *action == Action::Read,
            (_, Action::Write)
            | (Self::Insert, Action::Insert)
            | (Self::Delete, Action::Delete) => true,
            (Self::Add(field), Action::Add(name)) => {
                name.as_ref().is_none_or(|name| name.as_bytes() == field)
            }
            _ => false,
        }
    }
}

impl fmt::Display for RequiredAction<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Read => formatter.write_str("read"),
            Self::Insert => formatter.write_str("insert"),
            Self::Delete => formatter.write_str("delete"),
            Self::Add(field) => write!(formatter, "add for field {}", quote_bytes(field)),
            Self::Write => formatter.write_str("write"),
        }
    }
}

impl Principal {
    /// Returns whether it has `capability`, which [`Capability::Admin`] includes.
    pub fn has_capability(self, capability: Capability) -> bool {
        self.capabilities.contains(&capability) || self.capabilities.contains(&Capability::Admin)
    }

    /// Returns whether it may write to some table.
    #[inline]
    pub fn can_write(self) -> bool {
        self.has_all_actions()
            || self.tables.values().flatten().any(|action| *action != Action::Read)
            || self.has_capability(Capability::Admin)
    }

    /// Returns its class in the limits on image streams and log leases. A lower one displaces no higher one.
    pub fn get_precedence(self) -> AccessLevel {
        match (self.has_capability(Capability::Backup), self.can_write()) {
            (true, _) => AccessLevel::Admin,
            (false, true) => AccessLevel::ReadWrite,
            (false, false) => AccessLevel::ReadOnly,
        }
    }

    /// Returns whether it may read every table.
    #[inline]
    pub fn can_read_all(self) -> bool {
        self.has_all_actions() || self.can_read(WILDCARD)
    }

    /// Returns whether it may read `table`.
    pub(super) fn can_read(self, table: &str) -> bool {
        self.has_action(table.as_bytes(), RequiredAction::Read)
    }

    /// Fails with `permission_denied` unless it has `capability`.
    pub fn require_capability(self, capability: Capability) -> Result<(), Error> {
        self.require_permission(
            self.has_capability(capability),
            format_args!("the capability {capability}"),
        )
    }

    /// Like [`Self::require_capability`], and logs the permitted `command`.
    pub fn authorize_command(
        self,
        capability: Capability,
        command: impl fmt::Display,
    ) -> Result<(), Error> {
        let permission = format_args!("the capability {capability} for {command}");
        self.require_permission(self.has_capability(capability), permission)?;
        self.log_command(command);
        Ok(())
    }

    /// Fails unless it may write to some table. A status query needs that, because it can cancel.
    #[inline]
    pub fn require_writer(self) -> Result<(), Error> {
        self.require_permission(
            self.can_write(),
            "an action that writes, as the read-write token has",
        )
    }

    /// Fails unless it may read `table`.
    pub fn require_read(self, table: &[u8]) -> Result<(), Error> {
        self.require_action(table, RequiredAction::Read)
    }

    /// Fails unless it may consume the feed `name`.
    pub fn require_feed(self, name: &str) -> Result<(), Error> {
        let is_granted = self.feeds.contains(WILDCARD)
            || self.feeds.contains(name)
            || self.has_capability(Capability::Admin);
        if is_granted {
            return Ok(());
        }
        Err(self.refuse_request(format_args!("the feed {}", quote_bytes(name.as_bytes()))))
    }

    /// Authorizes a request of the binary protocol.
    pub fn authorize_request(self, body: &RequestBody<'_>) -> Result<(), Error> {
        use Capability::{Admin, Status};
        match body {
            RequestBody::Transaction(request) => self.authorize_transaction_request(request),
            RequestBody::Ping
            | RequestBody::GetRouting
            | RequestBody::GetRoute
            | RequestBody::CheckRoute(_)
            | RequestBody::GetTokens
            | RequestBody::QueryForwarding
            | RequestBody::RegisterKey(_)
            | RequestBody::GetSourceClusters
            | RequestBody::GetClock
            | RequestBody::Replica(ReplicaRequest::Inspect) => Ok(()),
            RequestBody::Server(ServerRequest::GetReport)
            | RequestBody::Planner(
                PlannerRequest::GetSnapshot | PlannerRequest::GetUpgradeStatus,
            ) => self.require_capability(Status),
            RequestBody::Planner(PlannerRequest::ReportLoadProgress(..)) => {
                self.require_capability(Admin)
            }
            RequestBody::Planner(request) => {
                self.authorize_command(Admin, format_args!("{request:?}"))
            }
            RequestBody::Server(ServerRequest::Initialize(_)) => {
                self.authorize_command(Admin, "init")
            }
            RequestBody::Server(_) => self.require_capability(Admin),
            RequestBody::Replica(_) => self.authorize_command(Admin, "recover"),
            RequestBody::Restore(_) => self.authorize_command(Admin, "restore"),
            RequestBody::CompareCopies(_) => self.authorize_command(Admin, "verify"),
            RequestBody::Image(request) => match request.action {
                ImageAction::Acknowledge(_) | ImageAction::Cancel => Ok(()),
                _ => self.authorize_copy(&[]),
            },
            RequestBody::StartTableImage { tables, .. } => self.authorize_copy(tables),
        }
    }

    /// Like [`Self::authorize_request`]. The handler of an encoded feed or log request decodes it, and then
    /// calls [`Self::authorize_feed_request`] or [`Self::authorize_copy`].
    #[inline]
    pub fn authorize_transaction_request(
        self,
        request: &TransactionRequest<'_>,
    ) -> Result<(), Error> {
        let is_common =
            matches!(request, TransactionRequest::Execute(_) | TransactionRequest::Prepare(_));
        if is_common && self.has_all_actions() {
            Ok(())
        } else {
            self.check_transaction_request(request)
        }
    }

    fn check_transaction_request(self, request: &TransactionRequest<'_>) -> Result<(), Error> {
        use TransactionRequest::*;
        match *request {
            Execute(self::Execute { id, operations, reservation, .. }) => {
                if id.is_some() || reservation.is_some() {
                    self.require_writer()?;
                }
                self.check_operations(operations, id.is_none())?;
                self.check_key_write(operations)
            }
            Prepare(DirectPrepare { id, operations, .. }) => {
                if id.is_some() {
                    self.require_writer()?;
                }
                self.authorize_operations(operations)
            }
            Reserve(reserve) | ReserveUnconfirmed(reserve) | Schedule(reserve) => {
                self.require_writer().and_then(|()| self.authorize_operations(reserve.operations))
            }
            ScanTable(scan) => self.authorize_operations(scan.check),
            SettleKey(query) => {
                self.require_writer().and_then(|()| self.check_key_retention(query.retention_ms))
            }
            QueryStatus(_) | InspectKey(_) => self.require_writer(),
            RaiseKeyFloor(_) | RecordSource => {
                self.authorize_command(Capability::Import, "expiring idempotency keys")
            }
            RetireSource(_) => self.authorize_command(Capability::Admin, "retire-source"),
            SetAwaitingRestore { .. } => self.authorize_command(Capability::Admin, "restore"),
            Standby(bytes) => match crate::frame::decode(bytes) {
                Ok(StandbyRequest::InspectForStatus) => self.require_capability(Capability::Status),
                Ok(StandbyRequest::Claim(_)) => {
                    self.authorize_command(Capability::Admin, "standby")
                }
                Ok(StandbyRequest::Freeze) => {
                    self.authorize_command(Capability::Admin, "standby promote")
                }
                Ok(StandbyRequest::SetFenced(true)) => {
                    self.authorize_command(Capability::Admin, "standby fence")
                }
                Ok(StandbyRequest::SetFenced(false)) => {
                    self.authorize_command(Capability::Admin, "standby unfence")
                }
                _ => self.require_capability(Capability::Admin),
            },
            IsAwaitingRestore => self.require_capability(Capability::Admin),
            Removed3(_) | Removed10(_) | Removed14(_) | Removed15(_) | Removed16(_) => Ok(()),
            ConfirmPrimary | GetUnixTime | Feed(_) | ReadLog(_) | ReleaseLog(_) => Ok(()),
        }
    }

    /// Authorizes an image or the log of `tables`, or of all records if that is empty.
    pub fn authorize_copy(self, tables: &[String]) -> Result<(), Error> {
        if tables.is_empty() || self.has_capability(Capability::Backup) {
            return self.authorize_command(Capability::Backup, "a backup or an export");
        }
        tables.iter().map(String::as_bytes).try_for_each(|table| {
            if !is_reserved_table(table) {
                return self.require_read(table);
            }
            // It holds the outcomes of idempotency keys, and their retained results.
            self.require_writer().and_then(|()| self.require_read(WILDCARD.as_bytes()))
        })
    }

    /// Authorizes the content of a [`TransactionRequest::Feed`].
    pub fn authorize_feed_request(self, request: &FeedRequest) -> Result<(), Error> {
        let authorize_command = |verb, name: &str| {
            let name = quote_bytes(name.as_bytes());
            self.authorize_command(Capability::Admin, format_args!("feed {verb} {name}"))
        };
        match request {
            FeedRequest::Create(definition, _) => authorize_command("create", &definition.name),
            FeedRequest::Delete(name, _) => authorize_command("delete", name),
            FeedRequest::IssueToken => self.require_capability(Capability::Admin),
            FeedRequest::Advance { name, .. }
            | FeedRequest::Resume(name, _)
            | FeedRequest::InspectSuspension(name) => self.require_feed(name),
            FeedRequest::List => self.require_capability(Capability::Status),
        }
    }

    /// Authorizes the encoded `operations`. The error has the index of the first refused one.
    pub fn authorize_operations(self, operations: &[u8]) -> Result<(), Error> {
        if self.has_all_actions() { Ok(()) } else { self.check_operations(operations, false) }
    }

    fn check_operations(self, operations: &[u8], allows_key_read: bool) -> Result<(), Error> {
        let mut unreadable_sum = 0;
        for (index, operation) in (0..).zip(iterate_operations(operations)) {
            if !is_reserved_table(operation.table) {
                self.check_operation(&operation)
                    .and_then(|()| self.check_amounts(&operation, &mut unreadable_sum))
                    .map_err(|error| error.with_operation_index(index))?;
                continue;
            }
            self.require_writer()?;
            self.check_key_retention(operation.ttl_ms.unwrap_or_default())?;
            // Only the read of a key alone is checked against the tables of its retained results.
            if operation.returns_on_failure()
                || operation
                    .iterate_conditions()
                    .any(|condition| condition.get_comparison().is_some())
                || operation.has_result() && !(is_key_read(operations) && allows_key_read)
            {
                self.require_read(WILDCARD.as_bytes())?;
            }
            self.check_expiry_updates(&operation)?;
        }
        Ok(())
    }

    fn check_operation(self, operation: &Operation<'_>) -> Result<(), Error> {
        let require = |action| self.require_action(operation.table, action);
        if !operation.kind.is_write()
            || operation.has_conditions()
            || operation.has_result()
            || operation.returns_on_failure()
        {
            require(RequiredAction::Read)?;
        }
        match operation.kind {
            OperationKind::Insert => require(RequiredAction::Insert)?,
            OperationKind::Delete => require(RequiredAction::Delete)?,
            // A lifetime would delete the row.
            OperationKind::Update
                if operation.ttl_ms.is_none()
                    && operation.get_on_expire().is_none()
                    && operation.iterate_changes().next().is_some() =>
            {
                operation.iterate_changes().try_for_each(|(field, change)| match change {
                    Change::Add(_) => require(RequiredAction::Add(field)),
                    _ => require(RequiredAction::Write),
                })?
            }
            OperationKind::Put | OperationKind::Update => require(RequiredAction::Write)?,
            OperationKind::Get
            | OperationKind::Scan
            | OperationKind::Check
            | OperationKind::CheckRange => {}
        }
        self.check_expiry_updates(operation)
    }

    /// Adds to `unreadable_sum` the magnitudes that `operation` adds to tables that the principal may not read.
    fn check_amounts(
        self,
        operation: &Operation<'_>,
        unreadable_sum: &mut u64,
    ) -> Result<(), Error> {
        let mut check_amount = |table, amount: i64| {
            if self.has_action(table, RequiredAction::Read) {
                return Ok(());
            }
            *unreadable_sum += amount.unsigned_abs();
            if *unreadable_sum <= MAX_UNREADABLE_ADDITION_SUM {
                return Ok(());
            }
            Err(self.refuse_request(format_args!(
                "the action read on table {}, which additions of over {MAX_UNREADABLE_ADDITION_SUM} in one transaction need",
                quote_bytes(table)
            )))
        };
        operation
            .iterate_adds()
            .try_for_each(|(_, amount)| check_amount(operation.table, amount))?;
        ExpiryUpdate::iterate(operation.get_on_expire().unwrap_or_default()).try_for_each(
            |update| {
                update.iterate_adds().try_for_each(|(_, amount)| check_amount(update.table, amount))
            },
        )
    }

    fn check_expiry_updates(self, operation: &Operation<'_>) -> Result<(), Error> {
        ExpiryUpdate::iterate(operation.get_on_expire().unwrap_or_default()).try_for_each(
            |update| {
                (update.iterate_adds()).try_for_each(|(field, _)| {
                    self.require_action(update.table, RequiredAction::Add(field.as_bytes()))
                })
            },
        )
    }

    fn has_action(self, table: &[u8], required: RequiredAction<'_>) -> bool {
        let tables = &self.tables;
        let mut actions =
            [table, WILDCARD.as_bytes()].into_iter().filter_map(|name| tables.get(name)).flatten();
        actions.any(|action| required.is_granted_by(action))
            || self.has_capability(Capability::Admin)
    }

    fn require_action(self, table: &[u8], required: RequiredAction<'_>) -> Result<(), Error> {
        if self.has_action(table, required) {
            return Ok(());
        }
        Err(self
            .refuse_request(format_args!("the action {required} on table {}", quote_bytes(table))))
    }

    #[inline]
    pub(super) fn require_permission(
        self,
        is_granted: bool,
        permission: impl fmt::Display,
    ) -> Result<(), Error> {
        if is_granted { Ok(()) } else { Err(self.refuse_request(permission)) }
    }
}
