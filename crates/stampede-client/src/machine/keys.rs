//! Generates idempotency keys, and asks a key's partition for its status (R34).

use std::time::Duration;

use rand::Rng;
use stampede_protocol::client::{RequestBody, ResponseBody};
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::frame::{decode, encode};
use stampede_protocol::id::PartitionId;
use stampede_protocol::idempotency::{GeneratedKey, KeyStatus, MAX_KEY_CLOCK_SKEW, SettleKey};
use stampede_protocol::time::Timestamp;
use stampede_protocol::transaction::{TransactionRequest, TransactionResponse};

use super::continuation::Continuation;
use super::executor::Submission;
use super::idempotency::{KeyClaim, create_unsettled_error};
use super::requests::{Kind, Session};
use super::{ClientMachine, Reply};
use crate::key::IdempotencyKey;
use crate::outcome::{CallResponse, Commit, Failure, Status, Target};

/// A status query by idempotency key.
pub(super) struct KeyQuery {
    claim: KeyClaim,
    session: Session,
    started_at: Timestamp,
    /// An upper bound on the age of the transaction at `started_at`, if known.
    age: Option<Duration>,
    is_scope_stated: bool,
    /// `None` while the running request only waits for the routing table.
    partition_count: Option<u16>,
}

impl KeyQuery {
    fn get_age(&self, now: Timestamp) -> Option<Duration> {
        self.age.map(|age| age.saturating_add(now - self.started_at))
    }

    fn convert_status(&self, status: KeyStatus, now: Timestamp) -> Status {
        match status {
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
        }
    }
}

/// Decodes the results in the response to a call.
fn decode_answer(result: Result<Commit, Failure>) -> Result<KeyStatus, Error> {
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

    /// Like [`Self::generate_key`], but also returns `None` unless a server has just stated the cluster's time. A
    /// restore, a promotion or a lossy recovery expires the earlier times, and then waits for [`MAX_KEY_CLOCK_SKEW`].
    pub fn generate_fresh_key(&mut self, scope: &[u8]) -> Option<IdempotencyKey> {
        self.executor.router.limit_generation_age(MAX_KEY_CLOCK_SKEW, self.executor.now);
        self.generate_key(scope)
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
                    is_scope_stated: key.is_scope_stated || key.is_generated(),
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
        self.replies.push_back((token, Reply::Status(status.map_err(create_unsettled_error))));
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
            retention_ms: claim.get_ttl_ms(),
            is_scope_stated: query.is_scope_stated,
        };
        let partition = PartitionId::from_key(request.key, partition_count);
        let mut body = Vec::new();
        encode(&mut body, &RequestBody::Transaction(TransactionRequest::SettleKey(request)));
        let submission = Submission::new(Kind::Call(Target::Primary(partition)), session, &body);
        self.executor.submit_request(
            submission.with_partition(partition),
            Continuation::KeyQuery(token, query),
        );
    }
}
