//! Generates idempotency keys, and asks a key's partition for its status (R34).
//!
//! A name with a separate scope is stored in the scope's partition, so a query that omits the scope finds
//! nothing. Clients that send such keys therefore keep one row alive, the *scope marker*. A query without a
//! scope is answered `aborted` only while that row is absent.

use std::time::Duration;

use rand::Rng;
use stampede_protocol::Transaction;
use stampede_protocol::client::{RequestBody, ResponseBody};
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::frame::{decode, encode};
use stampede_protocol::id::{ClientGeneration, PartitionId};
use stampede_protocol::idempotency::{GeneratedKey, KEY_TABLE, KeyStatus, SettleKey};
use stampede_protocol::result::read_get_result;
use stampede_protocol::time::Timestamp;
use stampede_protocol::transaction::{TransactionRequest, TransactionResponse};

use super::continuation::Continuation;
use super::executor::Submission;
use super::idempotency::{KeyClaim, create_unsettled_error};
use super::requests::{Kind, Session};
use super::{ClientMachine, Reply};
use crate::key::IdempotencyKey;
use crate::outcome::{CallResponse, Commit, Failure, Status, Target};

/// The row of the scope marker. No key has an empty partition key.
const SCOPE_MARKER: (&str, &str, &str) = (KEY_TABLE, "", "separate scopes");
const SCOPE_MARKER_LIFETIME: Duration = Duration::from_secs(30 * 24 * 3600);
/// A client renews the marker after this many generations, and so also after a restore.
const SCOPE_MARKER_GENERATION_COUNT: u32 = 60;

/// This client's last write of the scope marker.
#[derive(Clone, Copy, Default)]
pub(super) enum ScopeMarker {
    #[default]
    Unwritten,
    Writing,
    Written(ClientGeneration),
}

/// The running request of a [`KeyQuery`].
#[derive(Clone, Copy)]
enum Step {
    AwaitRouting,
    Settle,
    ReadScopeMarker,
}

/// A status query by idempotency key.
pub(super) struct KeyQuery {
    claim: KeyClaim,
    session: Session,
    started_at: Timestamp,
    /// An upper bound on the age of the transaction at `started_at`, if known.
    age: Option<Duration>,
    is_scope_certain: bool,
    step: Step,
}

impl KeyQuery {
    fn get_age(&self, now: Timestamp) -> Option<Duration> {
        self.age.map(|age| age.saturating_add(now - self.started_at))
    }

    /// Takes the results of the last request. Returns `None` if another one is needed.
    fn handle_results(
        &mut self,
        results: Vec<u8>,
        now: Timestamp,
    ) -> Result<Option<Status>, Failure> {
        match std::mem::replace(&mut self.step, Step::Settle) {
            Step::AwaitRouting => return Ok(None),
            Step::ReadScopeMarker => {
                self.is_scope_certain = read_get_result(&mut results.as_slice())?.is_none();
                return Ok(
                    (!self.is_scope_certain).then_some(Status::Expired { covered_period: None })
                );
            }
            Step::Settle => {}
        }
        let status = match (CallResponse { frame: results }).decode() {
            ResponseBody::Transaction(TransactionResponse::Committed { results })
                if let Ok(status) = decode(results) =>
            {
                status
            }
            body => {
                return Err(Error::new(
                    ErrorCode::OutcomeUnknown,
                    format!("unexpected response {body:?}"),
                )
                .into());
            }
        };
        Ok(Some(match status {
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
            KeyStatus::UncertainScope => {
                self.step = Step::ReadScopeMarker;
                return Ok(None);
            }
        }))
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

    /// Renews the scope marker if `key` has a separate scope and that is due. No request waits for it.
    #[inline]
    pub(super) fn mark_separate_scope(&mut self, key: &IdempotencyKey) {
        if key.get_scope().is_none_or(<[u8]>::is_empty) || key.is_generated() {
            return;
        }
        let is_due = match self.scope_marker {
            ScopeMarker::Unwritten => true,
            ScopeMarker::Writing => false,
            ScopeMarker::Written(written) => {
                (self.executor.router.require_generation(self.executor.now)).is_none_or(|current| {
                    current.0.abs_diff(written.0) > SCOPE_MARKER_GENERATION_COUNT
                })
            }
        };
        if is_due {
            self.scope_marker = ScopeMarker::Writing;
            let mut renewal = Transaction::new();
            renewal.update(SCOPE_MARKER).set_ttl(SCOPE_MARKER_LIFETIME);
            let submission = Submission::from_transaction(&renewal, self.create_session(None));
            self.executor.submit_request(submission, Continuation::ScopeMarker);
        }
    }

    pub(super) fn finish_scope_marker(&mut self, result: Result<Commit, Failure>) {
        let id = result.ok().and_then(|commit| commit.transaction_id);
        self.scope_marker =
            id.map_or(ScopeMarker::Unwritten, |id| ScopeMarker::Written(id.generation));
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
                    step: Step::Settle,
                };
                self.submit_key_query(token, Box::new(query));
            }
            Err(error) => self.replies.push_back((token, Reply::Status(Err(error)))),
        }
    }

    pub(super) fn continue_key_query(
        &mut self,
        token: T,
        mut query: Box<KeyQuery>,
        result: Result<Commit, Failure>,
    ) {
        match result
            .and_then(|answer| query.handle_results(answer.results, self.executor.now))
            .transpose()
        {
            Some(status) => {
                let status = status.map_err(|failure| create_unsettled_error(failure.error));
                self.replies.push_back((token, Reply::Status(status)));
            }
            None => self.submit_key_query(token, query),
        }
    }

    fn submit_key_query(&mut self, token: T, mut query: Box<KeyQuery>) {
        let (mut body, mut get) = (Vec::new(), Transaction::new());
        let submission =
            match (self.executor.router.require_partition_count(self.executor.now), query.step) {
                (None, _) => {
                    query.step = Step::AwaitRouting;
                    Submission::new(Kind::AwaitReadiness, query.session, &[])
                }
                (_, Step::ReadScopeMarker) => {
                    get.get(SCOPE_MARKER);
                    Submission::from_transaction(&get, query.session)
                }
                (Some(partition_count), _) => {
                    let (row_key, age) =
                        (query.claim.get_row_key(), query.get_age(self.executor.now));
                    let request = SettleKey {
                        key: row_key.key,
                        sort_key: row_key.sort_key,
                        age_ms: age.and_then(|age| age.as_micros().div_ceil(1000).try_into().ok()),
                        retention_ms: query.claim.get_retention().as_millis() as u64,
                        is_scope_certain: query.is_scope_certain,
                    };
                    encode(
                        &mut body,
                        &RequestBody::Transaction(TransactionRequest::SettleKey(request)),
                    );
                    let partition = PartitionId::from_key(row_key.key, partition_count);
                    Submission::new(Kind::Call(Target::Primary(partition)), query.session, &body)
                        .with_partition(partition)
                }
            };
        self.executor.submit_request(submission, Continuation::KeyQuery(token, query));
    }
}
