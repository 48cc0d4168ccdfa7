//! Generates idempotency keys, and asks a key's partition for its status (R34).
//!
//! A name with a separate scope is stored in the scope's partition, so a query that omits the scope finds
//! nothing. Such a query is answered `aborted` only after a *scope scan*, in which every partition has confirmed
//! that it retains no key with a separate scope.

use std::time::Duration;

use rand::Rng;
use serde::de::DeserializeOwned;
use stampede_protocol::client::{RequestBody, ResponseBody};
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::frame::{decode, encode};
use stampede_protocol::id::PartitionId;
use stampede_protocol::idempotency::{GeneratedKey, KeyStatus, SettleKey};
use stampede_protocol::time::Timestamp;
use stampede_protocol::transaction::{TransactionRequest, TransactionResponse};

use super::continuation::Continuation;
use super::executor::Submission;
use super::idempotency::{KeyClaim, create_unsettled_error};
use super::requests::{Kind, Session};
use super::{ClientMachine, Reply};
use crate::key::IdempotencyKey;
use crate::outcome::{CallResponse, Commit, Failure, Status, Target};

/// The requests that a scope scan keeps in flight.
const SCAN_CONCURRENCY: u16 = 256;
/// Each is repeated after this time, so that a query that joins later ends near its own deadline.
const SCAN_REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

/// One scan runs at a time, and answers all queries that were waiting when it began.
pub(super) struct ScopeScan<T> {
    queries: Vec<(T, Box<KeyQuery>)>,
    later_queries: Vec<(T, Box<KeyQuery>)>,
    unsent_partitions: Vec<PartitionId>,
    request_count: u16,
}

impl<T> Default for ScopeScan<T> {
    fn default() -> Self {
        Self {
            queries: Vec::new(),
            later_queries: Vec::new(),
            unsent_partitions: Vec::new(),
            request_count: 0,
        }
    }
}

/// A status query by idempotency key.
pub(super) struct KeyQuery {
    claim: KeyClaim,
    session: Session,
    started_at: Timestamp,
    /// An upper bound on the age of the transaction at `started_at`, if known.
    age: Option<Duration>,
    is_scope_certain: bool,
    /// `None` while the running request only waits for the routing table.
    partition_count: Option<u16>,
}

impl KeyQuery {
    fn get_age(&self, now: Timestamp) -> Option<Duration> {
        self.age.map(|age| age.saturating_add(now - self.started_at))
    }

    /// Returns `None` if `status` needs a scope scan.
    fn convert_status(&self, status: KeyStatus, now: Timestamp) -> Option<Status> {
        Some(match status {
            KeyStatus::Committed => Status::Committed,
            // The age that the server saw omits the delay of the query.
            KeyStatus::Aborted { covered_period: covered_period @ Some(_), .. }
                if self.get_age(now) > covered_period =>
            {
                Status::Expired { covered_period }
            }
            KeyStatus::Aborted { error, covered_period } => {
                Status::Aborted { error: self.claim.convert_recorded_error(error), covered_period }
            }
            KeyStatus::Expired { covered_period } => Status::Expired { covered_period },
            KeyStatus::UncertainScope => return None,
        })
    }
}

/// Decodes the results in the response to a call.
fn decode_answer<V: DeserializeOwned>(result: Result<Commit, Failure>) -> Result<V, Error> {
    match (CallResponse { frame: result.map_err(|failure| failure.error)?.results }).decode() {
        ResponseBody::Transaction(TransactionResponse::Committed { results })
            if let Ok(value) = decode(results) =>
        {
            Ok(value)
        }
        body => Err(Error::new(ErrorCode::OutcomeUnknown, format!("unexpected response {body:?}"))),
    }
}

impl<T> ClientMachine<T> {
    /// Returns a new key, whose name holds the cluster, the cluster's time and `scope`, unless that is empty.
    /// Returns `None` until [`Self::await_readiness`] has succeeded, and again after a loss of contact.
    pub fn generate_key(&mut self, scope: &[u8]) -> Option<IdempotencyKey> {
        let generation = self.executor.router.require_generation(self.executor.now)?;
        let cluster = self.get_cluster_id().filter(|_| !self.executor.is_checking_cluster)?;
        let (cluster_tag, scope) =
            (GeneratedKey::get_cluster_tag(cluster), Some(scope).filter(|scope| !scope.is_empty()));
        Some(GeneratedKey { cluster_tag, generation, scope }.format_name(self.rng.random()).into())
    }

    pub(super) fn start_key_query(
        &mut self,
        key: &IdempotencyKey,
        age: Option<Duration>,
        session: Session,
        token: T,
    ) {
        match KeyClaim::new(key, &[], self.settings.key_retention) {
            Ok(claim) => {
                let query = KeyQuery {
                    claim,
                    session: session.to_settling(),
                    started_at: self.executor.now,
                    age,
                    is_scope_certain: key.get_scope().is_some(),
                    partition_count: None,
                };
                self.submit_key_query(token, Box::new(query));
            }
            Err(error) => self.replies.push_back((token, Reply::Status(Err(error)))),
        }
    }

    pub(super) fn continue_key_query(
        &mut self,
        token: T,
        query: Box<KeyQuery>,
        result: Result<Commit, Failure>,
    ) {
        if query.partition_count.is_none() && result.is_ok() {
            return self.submit_key_query(token, query);
        }
        let status =
            decode_answer(result).map(|status| query.convert_status(status, self.executor.now));
        match status.map_err(create_unsettled_error).transpose() {
            Some(status) => self.replies.push_back((token, Reply::Status(status))),
            None => {
                self.scope_scan.later_queries.push((token, query));
                self.advance_scope_scan();
            }
        }
    }

    fn submit_key_query(&mut self, token: T, mut query: Box<KeyQuery>) {
        let (session, partition_count) =
            (query.session, self.executor.router.require_partition_count(self.executor.now));
        query.partition_count = partition_count;
        let Some(partition_count) = partition_count else {
            let submission = Submission::new(Kind::AwaitReadiness, session, &[]);
            return self.executor.submit_request(submission, Continuation::KeyQuery(token, query));
        };
        let (claim, age) = (query.claim.clone(), query.get_age(self.executor.now));
        let request = SettleKey {
            key: claim.get_row_key().key,
            sort_key: claim.get_row_key().sort_key,
            age_ms: age.and_then(|age| age.as_micros().div_ceil(1000).try_into().ok()),
            retention_ms: claim.get_retention().as_millis() as u64,
            is_scope_certain: query.is_scope_certain,
        };
        let partition = PartitionId::from_key(request.key, partition_count);
        self.call_primary(
            partition,
            TransactionRequest::SettleKey(request),
            session,
            Continuation::KeyQuery(token, query),
        );
    }

    fn call_primary(
        &mut self,
        partition: PartitionId,
        request: TransactionRequest,
        session: Session,
        continuation: Continuation<T>,
    ) {
        let mut body = Vec::new();
        encode(&mut body, &RequestBody::Transaction(request));
        let submission = Submission::new(Kind::Call(Target::Primary(partition)), session, &body);
        self.executor.submit_request(submission.with_partition(partition), continuation);
    }

    /// Takes the answer of `partition` to a request of the scope scan that began at `started_at`.
    pub(super) fn continue_scope_scan(
        &mut self,
        partition: PartitionId,
        started_at: Timestamp,
        result: Result<Commit, Failure>,
    ) {
        let (scan, now) = (&mut self.scope_scan, self.executor.now);
        scan.request_count -= 1;
        let (status, is_final) = match decode_answer(result) {
            Ok(false) => return self.advance_scope_scan(),
            Ok(true) => (Ok(Status::Expired { covered_period: None }), true),
            Err(error) => {
                let is_final = !error.code.is_retryable() || now == started_at;
                (Err(create_unsettled_error(error)), is_final)
            }
        };
        scan.unsent_partitions.push(partition);
        for queries in [&mut scan.queries, &mut scan.later_queries] {
            let ended =
                queries.extract_if(.., |(_, query)| is_final || query.session.deadline <= now);
            self.replies.extend(ended.map(|(token, _)| (token, Reply::Status(status.clone()))));
        }
        self.advance_scope_scan();
    }

    /// Sends the next requests of the scan, or ends it and begins another.
    fn advance_scope_scan(&mut self) {
        let scan = &mut self.scope_scan;
        if scan.request_count == 0 && (scan.queries.is_empty() || scan.unsent_partitions.is_empty())
        {
            for (token, mut query) in
                std::mem::replace(&mut scan.queries, std::mem::take(&mut scan.later_queries))
            {
                query.is_scope_certain = true;
                self.submit_key_query(token, query);
            }
            let partition_counts =
                self.scope_scan.queries.iter().map(|(_, query)| query.partition_count);
            self.scope_scan.unsent_partitions =
                (0..partition_counts.max().flatten().unwrap_or_default())
                    .map(PartitionId)
                    .collect();
        }
        let deadlines = self.scope_scan.queries.iter().map(|(_, query)| query.session.deadline);
        let (Some(deadline), now) = (deadlines.min(), self.executor.now) else { return };
        let session =
            self.create_session(Some(SCAN_REQUEST_TIMEOUT.min(deadline - now))).to_settling();
        while self.scope_scan.request_count < SCAN_CONCURRENCY
            && let Some(partition) = self.scope_scan.unsent_partitions.pop()
        {
            self.scope_scan.request_count += 1;
            self.call_primary(
                partition,
                TransactionRequest::HasSeparateScopes,
                session,
                Continuation::ScopeScan(partition, now),
            );
        }
    }
}
