//! The table of what each request needs, and of what limits its fields.
//!
//! The patterns are exhaustive, so a new request or field does not compile until it has a decision here.

use std::collections::BTreeSet;

use super::{Action, Capability, Principal, PrincipalDefinition};
use crate::Transaction;
use crate::admin::{PlannerRequest, ServerRequest};
use crate::client::RequestBody;
use crate::error::Error;
use crate::feed::FeedRequest;
use crate::frame::{decode, encode};
use crate::idempotency::SettleKey;
use crate::image::{ImageAction, ImageRequest, check_table_selection};
use crate::log_read::LogRead;
use crate::recovery::ReplicaRequest;
use crate::table_scan::TableScanRequest;
use crate::transaction::{DirectPrepare, Execute, Reserve, TransactionRequest};

const TABLE: &str = "t";
const FEED: &str = "f";

/// The grants of a principal. Any request is also permitted with the capability `admin`.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Grant {
    Nothing,
    /// `read` on [`TABLE`].
    Read,
    /// `write` on [`TABLE`].
    Write,
    /// `read` and `write` on another table.
    OtherTable,
    /// [`Self::Read`] and [`Self::OtherTable`].
    ReadAndOtherTable,
    Feed,
    Capability(Capability),
}

const EVERYONE: &[Grant] = &[
    Grant::Nothing,
    Grant::Read,
    Grant::Write,
    Grant::OtherTable,
    Grant::ReadAndOtherTable,
    Grant::Feed,
    Grant::Capability(Capability::Metrics),
    Grant::Capability(Capability::Status),
    Grant::Capability(Capability::Import),
    Grant::Capability(Capability::Backup),
];
const READERS: &[Grant] = &[Grant::Read, Grant::ReadAndOtherTable];
const WRITERS: &[Grant] = &[Grant::Write, Grant::OtherTable, Grant::ReadAndOtherTable];
const STATUS: &[Grant] = &[Grant::Capability(Capability::Status)];
const BACKUP: &[Grant] = &[Grant::Capability(Capability::Backup)];
const ONLY_ADMIN: &[Grant] = &[];

fn decide_request(body: &RequestBody) -> &'static [Grant] {
    match body {
        RequestBody::Transaction(request) => decide_transaction_request(request),
        // Every client needs these. They return no row, and the large ones share a budget of worker time.
        RequestBody::Ping
        | RequestBody::GetRouting
        | RequestBody::GetRoute
        | RequestBody::CheckRoute(_)
        | RequestBody::GetTokens
        | RequestBody::QueryForwarding
        | RequestBody::GetSourceClusters
        | RequestBody::GetClock => EVERYONE,
        // A connection has one key, and that of another is a random number that no response holds.
        RequestBody::RegisterKey(_) => EVERYONE,
        // `archive` and `import` need its log index and clock. Its sizes are redacted.
        RequestBody::Replica(ReplicaRequest::Inspect) => EVERYONE,
        RequestBody::Replica(ReplicaRequest::ForceElection(_))
        | RequestBody::Restore(_)
        | RequestBody::CompareCopies(_) => ONLY_ADMIN,
        RequestBody::Server(request) => match request {
            // The keys of rows are redacted, as in a snapshot.
            ServerRequest::GetReport => STATUS,
            ServerRequest::Initialize(_)
            | ServerRequest::GetPlan
            | ServerRequest::AdvanceClientGeneration(_)
            | ServerRequest::SetAddresses(_)
            | ServerRequest::AssignWorkers(_)
            | ServerRequest::GetExpectedClusterName => ONLY_ADMIN,
        },
        RequestBody::Planner(request) => match request {
            PlannerRequest::GetSnapshot | PlannerRequest::GetUpgradeStatus => STATUS,
            PlannerRequest::Migrate { .. }
            | PlannerRequest::CancelMigration(_)
            | PlannerRequest::SetPinned(..)
            | PlannerRequest::SetDraining(..)
            | PlannerRequest::RemoveServer(_)
            | PlannerRequest::SetBalancingPaused(_)
            | PlannerRequest::AdvanceClientGeneration(_)
            | PlannerRequest::MigrateAndPin { .. }
            | PlannerRequest::FinalizeUpgrade
            | PlannerRequest::RecoverSequencer
            | PlannerRequest::ReportLoadProgress(..) => ONLY_ADMIN,
        },
        // A `stream_id` names only a stream of the same connection.
        RequestBody::Image(ImageRequest { stream_id: _, action }) => match action {
            ImageAction::Start { .. } | ImageAction::Resume(_) => BACKUP,
            ImageAction::Acknowledge(_) | ImageAction::Cancel => EVERYONE,
        },
        RequestBody::StartTableImage { stream_id: _, tables } => decide_copy(tables),
    }
}

fn decide_transaction_request(request: &TransactionRequest) -> &'static [Grant] {
    use TransactionRequest as Request;
    match *request {
        Request::Execute(Execute {
            // These concern only the principal's own outcomes (R11).
            id,
            confirmed_sequence: _,
            is_resend: _,
            // Those of other clients are random numbers that no response holds.
            reservation,
            attempt: _,
            // `limit_priority` bounds these.
            priority: _,
            age_ms: _,
            // It raises a clock by at most 100 ms.
            min_timestamp: _,
            // These concern only this request.
            timeout_ms: _,
            deadline: _,
            consistency: _,
            // The home demands the capability `admin` for it.
            allows_oversized_rows: _,
            // The home compares it with the id (R11).
            secret: _,
            operations,
        }) => decide_operations(operations, id.is_some() || reservation.is_some()),
        // `can_prepare_directly` bounds the priority, and the home counts only a vote on its own operations (R16).
        Request::Prepare(DirectPrepare { home: _, attempt: _, priority: _, id, operations }) => {
            decide_operations(operations, id.is_some())
        }
        Request::Reserve(reserve)
        | Request::ReserveUnconfirmed(reserve)
        | Request::Schedule(reserve) => {
            // These are as in an `Execute`. A reservation ends with its lease.
            let Reserve { reservation: _, priority: _, age_ms: _, timeout_ms: _, operations } =
                reserve;
            decide_operations(operations, true)
        }
        // A cursor selects nothing of another table.
        Request::ScanTable(TableScanRequest { check, cursor: _ }) => {
            decide_operations(check, false)
        }
        // These cancel, and what they store is within the reserve of outcomes. The error of an abort is redacted.
        Request::QueryStatus(..) | Request::InspectKey(_) => WRITERS,
        Request::SettleKey(SettleKey {
            key: _,
            sort_key: _,
            // These can make an answer false only for a caller that states them too.
            age_ms: _,
            is_scope_stated: _,
            // `check_key_retention` bounds it.
            retention_ms: _,
        }) => WRITERS,
        Request::Feed(bytes) => match decode(bytes).unwrap() {
            FeedRequest::Advance { name, .. }
            | FeedRequest::Resume(name, ..)
            | FeedRequest::InspectSuspension(name)
                if name == FEED =>
            {
                &[Grant::Feed]
            }
            FeedRequest::List => STATUS,
            FeedRequest::Advance { .. }
            | FeedRequest::Resume(..)
            | FeedRequest::InspectSuspension(_)
            | FeedRequest::Create(..)
            | FeedRequest::Delete(..)
            | FeedRequest::IssueToken => ONLY_ADMIN,
        },
        Request::ReadLog(bytes) => {
            let LogRead {
                // A lease displaces only those of the same precedence, and keeps the log only within its budget.
                reader_id: _,
                is_resumable: _,
                retained_index: _,
                // The page holds only `tables`.
                is_standby: _,
                after_index: _,
                max_bytes: _,
                // As in an `Execute`.
                min_timestamp: _,
                tables,
            } = decode(bytes).unwrap();
            decide_copy(&tables)
        }
        // The id of another reader's lease is a random number.
        Request::ReleaseLog(_) => EVERYONE,
        // These return nothing, or a time.
        Request::ConfirmPrimary | Request::GetUnixTime => EVERYONE,
        // `authorize_key_floor` bounds the time.
        Request::RaiseKeyFloor(..) | Request::RecordSource => {
            &[Grant::Capability(Capability::Import)]
        }
        Request::Standby(bytes)
            if matches!(
                crate::frame::decode(bytes),
                Ok(crate::standby::StandbyRequest::InspectForStatus)
            ) =>
        {
            &[Grant::Capability(Capability::Status)]
        }
        Request::SetAwaitingRestore { .. }
        | Request::IsAwaitingRestore
        | Request::Standby(_)
        | Request::RetireSource(..) => ONLY_ADMIN,
        Request::Removed3(removed)
        | Request::Removed10(removed)
        | Request::Removed14(removed)
        | Request::Removed15(removed)
        | Request::Removed16(removed) => match removed {},
    }
}

/// `every_part_of_an_operation_needs_its_action` covers the fields of an operation.
fn decide_operations(operations: &[u8], needs_writer: bool) -> &'static [Grant] {
    match (
        crate::Operation::read(&mut &*operations).map(|first| first.kind.is_write()),
        needs_writer,
    ) {
        (None, false) => EVERYONE,
        (None, true) => WRITERS,
        (Some(false), false) => READERS,
        (Some(false), true) => &[Grant::ReadAndOtherTable],
        (Some(true), _) => &[Grant::Write],
    }
}

fn decide_copy(tables: &[String]) -> &'static [Grant] {
    if tables == [TABLE] {
        &[Grant::Read, Grant::ReadAndOtherTable, Grant::Capability(Capability::Backup)]
    } else {
        BACKUP
    }
}

fn create_principal(grant: Grant) -> Principal {
    let mut definition = PrincipalDefinition::default();
    let mut grant_actions =
        |table: &str, actions: &[Action]| definition.tables.insert(table.into(), actions.to_vec());
    if READERS.contains(&grant) {
        grant_actions(TABLE, &[Action::Read]);
    }
    match grant {
        Grant::Nothing | Grant::Read => {}
        Grant::Write => _ = grant_actions(TABLE, &[Action::Write]),
        Grant::OtherTable | Grant::ReadAndOtherTable => {
            grant_actions("other", &[Action::Read, Action::Write]);
        }
        Grant::Feed => _ = definition.feeds.insert(FEED.to_owned()),
        Grant::Capability(capability) => _ = definition.capabilities.insert(capability),
    }
    Principal::intern_definition(definition).unwrap()
}

/// Runs the checks of the dispatcher, and those of the handlers that decode their requests.
fn authorize_request(principal: Principal, body: &RequestBody) -> Result<(), Error> {
    principal.authorize_request(body)?;
    match body {
        RequestBody::Transaction(TransactionRequest::Feed(bytes)) => {
            principal.authorize_feed_request(&decode(bytes).unwrap())
        }
        RequestBody::Transaction(TransactionRequest::ReadLog(bytes)) => {
            check_table_selection(&decode::<LogRead>(bytes).unwrap().tables, principal)
        }
        _ => Ok(()),
    }
}

fn assert_decision(body: &RequestBody) {
    let is_permitted = |grant: &Grant| authorize_request(create_principal(*grant), body).is_ok();
    let permitted = Vec::from_iter(EVERYONE.iter().copied().filter(is_permitted));
    assert_eq!(permitted, decide_request(body), "{body:?}");
    assert!(is_permitted(&Grant::Capability(Capability::Admin)), "{body:?}");
}

/// Returns `prefix` and then fields that are all zero.
fn pad_with_zeros(prefix: &[u8]) -> Vec<u8> {
    [prefix, &[0; 64]].concat()
}

#[test]
fn each_kind_of_request_needs_its_grant() {
    let removed_tags = [3, 10, 14, 15, 16].map(|inner| [0, inner]);
    assert!(removed_tags.iter().all(|tags| decode::<RequestBody>(&pad_with_zeros(tags)).is_err()));
    let mut decoded_tags = BTreeSet::from(removed_tags);
    for tags in (0..64).flat_map(|outer| (0..64).map(move |inner| [outer, inner])) {
        // The third byte is the action of an image request, or the presence of an id.
        for bytes in (0..4).map(|third| pad_with_zeros(&[tags[0], tags[1], third])) {
            let Ok(body) = decode(&bytes) else { continue };
            decoded_tags.insert(tags);
            use TransactionRequest::{Feed, ReadLog};
            if !matches!(body, RequestBody::Transaction(Feed(_) | ReadLog(_))) {
                assert_decision(&body);
            }
        }
    }
    // No variant below the highest was skipped.
    for &[outer, inner] in &decoded_tags {
        assert!(decoded_tags.contains(&[outer.saturating_sub(1), 0]), "{outer}");
        let has_variants = matches!(
            decode(&pad_with_zeros(&[outer])),
            Ok(RequestBody::Transaction(_) | RequestBody::Server(_) | RequestBody::Planner(_))
        );
        assert!(!has_variants || decoded_tags.contains(&[outer, inner.saturating_sub(1)]));
    }
}

#[test]
fn each_request_for_a_table_or_a_feed_needs_its_grant() {
    let assert_request =
        |request: TransactionRequest| assert_decision(&RequestBody::Transaction(request));
    let (mut get, mut delete, zeros) =
        (Transaction::new(), Transaction::new(), pad_with_zeros(&[]));
    get.get((TABLE, "key"));
    delete.delete((TABLE, "key"));
    for operations in [get.as_bytes(), delete.as_bytes()] {
        for id in [None, Some("1-2-3-4".parse().unwrap())] {
            assert_request(TransactionRequest::Execute(Execute {
                id,
                operations,
                ..Execute::default()
            }));
            let prepare = DirectPrepare { id, operations, ..decode(&zeros).unwrap() };
            assert_request(TransactionRequest::Prepare(prepare));
        }
        let reserve = Reserve { operations, ..decode(&zeros).unwrap() };
        assert_request(TransactionRequest::Reserve(reserve));
        assert_request(TransactionRequest::ReserveUnconfirmed(reserve));
        assert_request(TransactionRequest::Schedule(reserve));
        assert_request(TransactionRequest::ScanTable(TableScanRequest {
            check: operations,
            cursor: &[],
        }));
    }
    for tables in [&[][..], &[TABLE], &[TABLE, "unknown"], &["$keys"]] {
        let (tables, mut bytes) =
            (Vec::from_iter(tables.iter().map(|name| name.to_string())), Vec::new());
        encode(&mut bytes, &LogRead { tables: tables.clone(), ..LogRead::default() });
        assert_request(TransactionRequest::ReadLog(&bytes));
        assert_decision(&RequestBody::StartTableImage { stream_id: 0, tables });
    }
    // Each variant that has a name starts with it.
    for name in [FEED.as_bytes()[0], b'x'] {
        let requests = (0..).map(|tag| pad_with_zeros(&[tag, 1, name]));
        let requests = requests.take_while(|bytes| decode::<FeedRequest>(bytes).is_ok());
        assert!(
            requests.inspect(|bytes| assert_request(TransactionRequest::Feed(bytes))).count() >= 6
        );
    }
}
