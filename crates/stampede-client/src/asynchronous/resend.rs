//! Resends a request under one idempotency key until its outcome is definite.

use std::sync::Arc;
use std::time::{Duration, Instant};

use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::id::TransactionId;
use stampede_protocol::{Transaction, quote_bytes};

use super::Client;
use crate::key::IdempotencyKey;
use crate::options::TransactionOptions;
use crate::outcome::{Commit, Failure, Status};
use crate::runtime::Runtime;

const MIN_DELAY: Duration = Duration::from_millis(50);
const MAX_DELAY: Duration = Duration::from_secs(2);

/// Where the key of a call comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum KeySource {
    Caller,
    /// It is to be replaced by a generated key before the next request.
    Provisional,
    Generated,
}

/// Decides whether and when a keyed request is sent again.
#[derive(Debug)]
pub struct ResendPolicy {
    runtime: Arc<dyn Runtime>,
    key: IdempotencyKey,
    key_source: KeySource,
    request_timeout: Duration,
    request_started_at: Instant,
    started_at: Instant,
    total_timeout: Duration,
    max_delay: Duration,
    /// Whether a request has ended with an unknown outcome.
    is_in_doubt: bool,
    /// The id of that request, if it is the only one.
    unsettled_id: Option<TransactionId>,
    /// The requests of unknown outcome for which no status query has been answered.
    unqueried_ids: Vec<TransactionId>,
    /// Whether a status query has answered `committed`.
    has_committed: bool,
    /// Whether a request of unknown outcome has no id, or its status has expired.
    has_lost_outcome: bool,
}

impl ResendPolicy {
    /// Returns the options of the next request.
    pub fn get_options(&self) -> TransactionOptions {
        let timeout = Some(self.request_timeout.min(self.get_remaining_time()));
        TransactionOptions { timeout, idempotency_key: Some(self.key.clone()) }
    }

    /// Returns whether the next request should get a [generated key](Client::generate_key). Without one, it has a
    /// UUID, which depends on this machine's clock.
    pub fn needs_key(&self) -> bool {
        self.key_source == KeySource::Provisional && !self.is_in_doubt
    }

    /// Takes the key that [`Self::needs_key`] asks for.
    pub fn set_key(&mut self, key: IdempotencyKey) {
        (self.key, self.key_source) = (key, KeySource::Generated);
    }

    /// Returns whether a request may have committed.
    pub fn is_in_doubt(&self) -> bool {
        self.is_in_doubt
    }

    /// Records that status queries have answered `aborted` for every request that was in doubt.
    pub fn clear_doubt(&mut self) {
        (self.is_in_doubt, self.unsettled_id) = (false, None);
    }

    pub(super) fn get_unqueried_id(&self) -> Option<TransactionId> {
        self.unqueried_ids.last().copied()
    }

    /// Takes the `status` of [`Self::get_unqueried_id`].
    pub(super) fn record_status(&mut self, status: &Status) {
        self.unqueried_ids.pop();
        self.has_committed |= *status == Status::Committed;
        self.has_lost_outcome |= matches!(status, Status::Expired { .. });
        if !self.can_settle() && !self.has_lost_outcome {
            self.clear_doubt();
        }
    }

    /// Returns whether a further query, or the replay of a resend, can end the doubt.
    pub(super) fn can_settle(&self) -> bool {
        self.has_committed || !self.unqueried_ids.is_empty()
    }

    /// Returns the delay before the next request, or the failure to report in place of `failure`.
    ///
    /// Once a request may have committed, only a failure that has closed the key is definite.
    pub fn handle_error(&mut self, failure: Failure) -> Result<Duration, Failure> {
        let has_same_key = failure.idempotency_key.as_deref() == Some(&self.key);
        if has_same_key && failure.is_key_closed {
            return Err(failure);
        }
        if failure.is_outcome_unknown() {
            self.unsettled_id =
                failure.transaction_id.filter(|_| has_same_key && !self.is_in_doubt);
            self.is_in_doubt = true;
            self.unqueried_ids.extend(failure.transaction_id);
            self.has_lost_outcome |= failure.transaction_id.is_none();
        }
        // Only this call knows its key, so one that no request has used can be replaced after a restore.
        let is_key_replaced = has_same_key
            && failure.error.code == ErrorCode::KeyExpired
            && self.key_source == KeySource::Generated
            && !self.is_in_doubt;
        if is_key_replaced {
            self.key_source = KeySource::Provisional;
        }
        let is_transient =
            failure.is_outcome_unknown() || failure.is_retryable() || is_key_replaced;
        let delay =
            self.max_delay.mul_f64(0.5 + 0.5 * self.runtime.draw_random() as f64 / u64::MAX as f64);
        if is_transient && delay + MIN_DELAY < self.get_remaining_time() {
            self.max_delay = MAX_DELAY.min(2 * self.max_delay);
            // A function that outlasts the timeout would otherwise fail every request.
            let duration = self.runtime.measure_elapsed(self.request_started_at);
            if failure.error.code == ErrorCode::Timeout
                || duration > self.request_timeout.saturating_add(self.request_timeout / 8)
            {
                self.request_timeout = self.request_timeout.max(2 * duration);
            }
            self.request_started_at = self.runtime.read_clock() + delay;
            return Ok(delay);
        }
        Err(self.find_unsettled_failure(&failure).unwrap_or(failure))
    }

    /// Returns the failure that replaces `last_failure` if a request may have committed.
    pub(super) fn find_unsettled_failure(&self, last_failure: &Failure) -> Option<Failure> {
        self.is_in_doubt.then(|| self.create_unsettled_failure(last_failure))
    }

    fn create_unsettled_failure(&self, last_failure: &Failure) -> Failure {
        let mut cause = last_failure.to_string();
        // The status of the last id says nothing about the other requests.
        if let Some(id) = last_failure.transaction_id.filter(|&id| Some(id) != self.unsettled_id) {
            cause = cause.replace(&format!("transaction {id}"), "the last request");
        }
        let key = quote_bytes(self.key.get_name());
        let message = format!("idempotency_key {key} is not settled: {cause}");
        Failure {
            attempt_count: last_failure.attempt_count,
            transaction_id: self.unsettled_id,
            idempotency_key: Some(Box::new(self.key.clone())),
            ..Error::new(ErrorCode::OutcomeUnknown, message).into()
        }
    }

    pub(super) fn limit_deadline(&mut self, deadline: Instant) {
        self.total_timeout =
            self.total_timeout.min(deadline.saturating_duration_since(self.started_at));
    }

    pub(super) fn get_remaining_time(&self) -> Duration {
        self.total_timeout.saturating_sub(self.runtime.measure_elapsed(self.started_at))
    }
}

impl Client {
    /// Runs a one-shot transaction through overloads and outages, until it has committed or failed
    /// for good. See [`Self::run_until_settled`].
    pub async fn execute_until_settled(
        &self,
        transaction: &Transaction,
        options: TransactionOptions,
    ) -> Result<Commit, Failure> {
        self.start_call(options, true).execute(transaction).await
    }

    /// Calls `send_request` again after each retryable failure or unknown outcome. It must pass its
    /// argument to [`Self::execute_with`] or [`Self::transact_with`].
    ///
    /// The key of `options` defaults to a new one. Its timeout bounds all requests together, and so
    /// does half of the key's retention.
    pub async fn run_until_settled<V, F: Future<Output = Result<V, Failure>>>(
        &self,
        options: TransactionOptions,
        mut send_request: impl FnMut(TransactionOptions) -> F,
    ) -> Result<V, Failure> {
        self.start_call(options, true).run_requests(|options, _| send_request(options)).await
    }

    /// Returns the policy of [`Self::run_until_settled`], for a caller that runs the loop itself.
    pub fn create_resend_policy(&self, options: TransactionOptions) -> ResendPolicy {
        let key_source = if options.idempotency_key.is_some() {
            KeySource::Caller
        } else {
            KeySource::Provisional
        };
        let key = options.idempotency_key.unwrap_or_else(|| IdempotencyKey::generate_name().into());
        let max_timeout = key.get_max_timeout(self.shared.settings.key_retention);
        let now = self.get_runtime().read_clock();
        ResendPolicy {
            runtime: self.shared.runtime.clone(),
            key,
            key_source,
            request_timeout: self.shared.settings.timeout,
            request_started_at: now,
            started_at: now,
            total_timeout: options.timeout.unwrap_or(Duration::MAX).min(max_timeout),
            max_delay: MIN_DELAY,
            is_in_doubt: false,
            unsettled_id: None,
            unqueried_ids: Vec::new(),
            has_committed: false,
            has_lost_outcome: false,
        }
    }
}

#[cfg(test)]
mod tests {
    use stampede_protocol::id::{ClientGeneration, ClientId, PartitionId};

    use super::*;
    use crate::ClientOptions;

    /// Returns the failure of a call whose requests fail with `codes`. The sequence number of each id
    /// is its index. `is_key_closed` applies to the last request.
    async fn fail_requests(codes: &[ErrorCode], is_key_closed: bool) -> Failure {
        let client = Client::new(ClientOptions::new(["127.0.0.1:1"])).unwrap();
        let mut requests = (0..).zip(codes);
        let call = client.run_until_settled(
            TransactionOptions::default().with_idempotency_key("order"),
            |options| {
                let (sequence, &code) = requests.next().unwrap();
                let (generation, client, home) = (ClientGeneration(1), ClientId(1), PartitionId(0));
                let id = TransactionId { generation, client, home, sequence };
                std::future::ready(Err::<(), _>(Failure {
                    transaction_id: Some(id),
                    idempotency_key: options.idempotency_key.map(Box::new),
                    is_key_closed: is_key_closed && sequence as usize == codes.len() - 1,
                    ..Error::new(code, format!("transaction {id} failed")).into()
                }))
            },
        );
        call.await.unwrap_err()
    }

    #[tokio::test]
    async fn timeout_grows_until_the_function_fits() {
        let mut options = ClientOptions::new(["127.0.0.1:1"]);
        options.settings.timeout = Duration::from_millis(1);
        let mut policy =
            Client::new(options).unwrap().create_resend_policy(TransactionOptions::default());
        let function_duration = Duration::from_millis(10);
        tokio::time::sleep(function_duration).await;
        policy.handle_error(Error::new(ErrorCode::Timeout, "injected").into()).unwrap();
        assert!(policy.get_options().timeout > Some(function_duration));
    }

    #[tokio::test]
    async fn only_a_closed_key_settles_an_unknown_outcome() {
        let codes = [ErrorCode::OutcomeUnknown, ErrorCode::Timeout, ErrorCode::ConditionFailed];
        assert_eq!(fail_requests(&codes, true).await.error.code, ErrorCode::ConditionFailed);
        assert!(fail_requests(&codes, false).await.is_outcome_unknown());
        assert_eq!(fail_requests(&codes[1..], false).await.error.code, ErrorCode::ConditionFailed);
    }

    #[tokio::test]
    async fn unknown_outcome_has_the_key_and_only_an_id_that_covers_the_call() {
        use ErrorCode::*;
        let failure = fail_requests(&[Timeout, OutcomeUnknown, Unauthenticated], false).await;
        assert_eq!(failure.transaction_id.map(|id| id.sequence), Some(1));
        let failure =
            fail_requests(&[OutcomeUnknown, OutcomeUnknown, Unauthenticated], false).await;
        assert!(failure.is_outcome_unknown() && failure.idempotency_key.is_some());
        assert_eq!(failure.transaction_id, None);
        assert!(failure.error.message.ends_with("the last request failed"), "{failure}");
    }
}
