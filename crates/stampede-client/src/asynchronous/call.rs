//! One call of `execute` or `transact`, in any language: its deadline, its resends and its attempts.
//!
//! A binding only runs the application's function on each [`Attempt`], and reports how that has ended.

use std::time::{Duration, Instant};

use stampede_mutation::is_mutated;
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::{OperationResult, Transaction};

use super::{AttemptEnd, Cancellation, Client, ResendPolicy, TransactionHandle};
use crate::key::IdempotencyKey;
use crate::machine::create_cancellation_error;
use crate::options::TransactionOptions;
use crate::outcome::{Commit, Failure, StatusQuery};

/// How long a function may outlast its call's timeout, so that it can report the error of a read that ends then.
const FUNCTION_GRACE_PERIOD: Duration = Duration::from_millis(100);

/// A transaction across all of its requests. Its timeout counts from [`Client::start_call`].
#[derive(Debug)]
pub struct Call {
    client: Client,
    /// The options of the current request, and the time from which their timeout counts.
    options: TransactionOptions,
    started_at: Instant,
    /// `None` if the call ends with its first request.
    policy: Option<Box<ResendPolicy>>,
    cancellation: Cancellation,
}

/// What follows an [`Attempt`], unless the call has failed.
#[derive(Debug)]
pub enum CallStep {
    /// Run the function again.
    Run(Box<Attempt>),
    /// The transaction committed, or an earlier request did under its idempotency key.
    Committed(Commit),
    /// Report the error of the function. Its reads were consistent, and nothing has committed.
    FunctionFailed,
}

/// The error with which the function of an [`Attempt`] has ended.
#[derive(Clone, Debug, Default)]
pub struct FunctionError {
    /// Whether the idempotency key stays open.
    pub is_transient: bool,
    /// The code, if the error is the failure of a request.
    pub code: Option<ErrorCode>,
    /// The description, which an `outcome_unknown` of the call repeats.
    pub message: String,
}

impl Client {
    /// Starts a call. With `until_settled`, it resends like [`Self::run_until_settled`].
    pub fn start_call(&self, options: TransactionOptions, until_settled: bool) -> Call {
        let policy = until_settled.then(|| Box::new(self.create_resend_policy(options.clone())));
        let (started_at, cancellation) =
            (self.get_runtime().read_clock(), self.create_cancellation());
        Call { client: self.clone(), options, started_at, policy, cancellation }
    }
}

impl Call {
    /// Runs a one-shot transaction. Dropping the future [cancels](Cancellation::cancel_call) the call.
    pub async fn execute(&mut self, transaction: &Transaction) -> Result<Commit, Failure> {
        let (client, cancellation) = (&self.client.clone(), &self.cancellation.clone());
        self.run_requests(|options, started_at| {
            client.execute_in_call(transaction, options, started_at, cancellation)
        })
        .await
    }

    /// Returns the first attempt of an interactive transaction. It waits only if [`Self::needs_key`].
    pub async fn begin_attempt(mut self) -> Result<Box<Attempt>, Failure> {
        self.prepare_request().await?;
        let handle = self.client.begin_transaction_at(
            self.options.clone(),
            self.started_at,
            self.cancellation.clone(),
        );
        Ok(Box::new(Attempt { call: self, handle }))
    }

    /// Returns the handle that cancels this call.
    pub fn get_cancellation(&self) -> &Cancellation {
        &self.cancellation
    }

    /// Shortens the timeout, so that it ends by `deadline`. Call this before the first request.
    pub fn limit_deadline(&mut self, deadline: Instant) {
        let max_timeout = deadline.saturating_duration_since(self.started_at);
        match &mut self.policy {
            Some(policy) => policy.limit_deadline(deadline),
            None => self.options.timeout = Some(self.get_request_timeout().min(max_timeout)),
        }
    }

    /// Returns the time until the call ends, with all of its resends.
    pub fn get_remaining_time(&self) -> Duration {
        self.policy
            .as_ref()
            .map_or_else(|| self.get_remaining_request_time(), |policy| policy.get_remaining_time())
    }

    fn get_remaining_request_time(&self) -> Duration {
        self.get_request_timeout()
            .saturating_sub(self.client.get_runtime().measure_elapsed(self.started_at))
    }

    fn get_request_timeout(&self) -> Duration {
        self.options.timeout.unwrap_or(self.client.get_settings().timeout)
    }

    /// Returns whether the call must generate its idempotency key before its next request.
    pub fn needs_key(&self) -> bool {
        self.policy.as_ref().is_some_and(|policy| policy.needs_key())
    }

    /// Returns the idempotency key of the current request.
    pub fn get_key(&self) -> Option<&IdempotencyKey> {
        self.options.idempotency_key.as_ref()
    }

    pub(super) async fn run_requests<V, F: Future<Output = Result<V, Failure>>>(
        &mut self,
        mut send_request: impl FnMut(TransactionOptions, Instant) -> F,
    ) -> Result<V, Failure> {
        loop {
            self.prepare_request().await?;
            let failure = match send_request(self.options.clone(), self.started_at).await {
                Ok(value) => return Ok(value),
                Err(failure) => failure,
            };
            self.await_resend(failure).await?;
        }
    }

    async fn prepare_request(&mut self) -> Result<(), Failure> {
        while let Some(policy) = &mut self.policy {
            if !policy.needs_key() {
                // A pause between these two statements must shorten the timeout.
                if !is_mutated("resend-timeout-counts-from-call-start") {
                    self.started_at = self.client.get_runtime().read_clock();
                }
                self.options = policy.get_options();
                break;
            }
            let key = self.client.generate_key_with("", policy.get_options().timeout);
            match self.cancellation.run_until_cancelled(key).await {
                Ok(key) => policy.set_key(key),
                Err(error) => self.await_resend(error.into()).await?,
            }
        }
        Ok(())
    }

    /// Waits until the next request is due, or returns what the call reports in place of `failure`.
    async fn await_resend(&mut self, failure: Failure) -> Result<(), Failure> {
        let Some(policy) = &mut self.policy else { return Err(failure) };
        let attempt_count = failure.attempt_count;
        let delay = policy.handle_error(failure)?;
        let wait = async {
            tokio::select! {
                biased;
                error = self.client.shared.rejection.wait() => Err(error.clone()),
                () = self.client.get_runtime().start_timer(delay) => Ok(()),
            }
        };
        self.cancellation.run_until_cancelled(wait).await.map_err(|error| {
            let idempotency_key = self.options.idempotency_key.clone().map(Box::new);
            let failure = Failure { attempt_count, idempotency_key, ..error.into() };
            policy.find_unsettled_failure(&failure).unwrap_or(failure)
        })
    }

    async fn continue_after(mut self, failure: Failure) -> Result<CallStep, Failure> {
        self.await_resend(failure).await?;
        self.begin_attempt().await.map(CallStep::Run)
    }

    /// The error of a function ends the call only if no earlier request can have committed.
    async fn handle_function_error(
        mut self,
        error: FunctionError,
        is_key_closed: bool,
    ) -> Result<CallStep, Failure> {
        let Some(policy) = &mut self.policy else { return Ok(CallStep::FunctionFailed) };
        while error.is_transient
            && let Some(id) = policy.get_unqueried_id()
            && let timeout = policy.get_options().timeout
            && let query = self.client.get_status_with(StatusQuery::Id(id), timeout)
            && let Ok(status) = self.cancellation.run_until_cancelled(query).await
        {
            policy.record_status(&status);
        }
        let code = match error.code {
            _ if error.is_transient
                && policy.can_settle()
                && !is_mutated("function-error-hides-earlier-commit") =>
            {
                ErrorCode::Unavailable
            }
            _ if policy.is_in_doubt() && !is_mutated("function-error-hides-earlier-commit") => {
                ErrorCode::FunctionFailed
            }
            Some(code) => code,
            None => return Ok(CallStep::FunctionFailed),
        };
        let failure = Failure {
            idempotency_key: self.get_key().cloned().map(Box::new),
            is_key_closed,
            ..Error::new(code, error.message).into()
        };
        match self.continue_after(failure.clone()).await {
            Err(reported) if reported == failure => Ok(CallStep::FunctionFailed),
            result => result,
        }
    }
}

/// One run of the function of an interactive transaction. Dropping it ends the call.
#[derive(Debug)]
pub struct Attempt {
    call: Call,
    pub(super) handle: TransactionHandle,
}

impl Attempt {
    /// Returns the number of this attempt within its request, from 1.
    pub fn get_attempt_count(&self) -> u32 {
        self.handle.get_attempt_count()
    }

    /// Returns the idempotency key.
    pub fn get_key(&self) -> Option<&IdempotencyKey> {
        self.call.get_key()
    }

    /// Returns the handle that cancels the call of this attempt.
    pub fn get_cancellation(&self) -> &Cancellation {
        &self.call.cancellation
    }

    /// Returns the time after which this attempt can no longer commit.
    pub fn get_remaining_time(&self) -> Duration {
        self.call.get_remaining_request_time()
    }

    /// Returns the call.
    pub fn get_call(&self) -> &Call {
        &self.call
    }

    /// Returns how long a binding waits for the function before it aborts the attempt with a transient error.
    pub fn get_function_timeout(&self) -> Duration {
        let policy = self.call.policy.as_deref();
        let remaining_time =
            policy.map_or_else(|| self.get_remaining_time(), ResendPolicy::get_remaining_time);
        remaining_time.saturating_add(FUNCTION_GRACE_PERIOD)
    }

    /// Returns the failure that must replace `cause` if the call ends here, because an earlier request may
    /// have committed.
    pub fn find_unsettled_failure(&self, cause: impl FnOnce() -> Failure) -> Option<Failure> {
        let policy = self.call.policy.as_ref().filter(|policy| policy.is_in_doubt())?;
        policy.find_unsettled_failure(&cause())
    }

    /// Buffers `writes`, or takes the error of building them. After any error the attempt cannot commit.
    pub fn buffer_writes(&mut self, writes: Result<Transaction, Error>) -> Result<(), Failure> {
        if writes.as_ref().is_ok_and(|writes| writes.get_operation_count() == 0) {
            return self.handle.check_writes();
        }
        self.handle.append_writes(writes)
    }

    /// See [`TransactionHandle::start_read`].
    pub fn start_read(
        &self,
        reads: Transaction,
    ) -> Result<impl Future<Output = Result<Vec<OperationResult>, Failure>> + use<>, Failure> {
        self.handle.check_writes().map(|()| self.handle.start_read(reads))
    }

    /// Ends the attempt after its function has returned.
    pub async fn commit(self: Box<Self>) -> Result<CallStep, Failure> {
        let end = self.handle.commit().await;
        self.handle_end(end, FunctionError::default()).await
    }

    /// Ends the attempt after its function has failed with `error`, which is transient if the call is cancelled.
    pub async fn abort(self: Box<Self>, mut error: FunctionError) -> Result<CallStep, Failure> {
        error.is_transient |= self.call.cancellation.is_cancelled();
        if error.is_transient {
            self.handle.keep_key_open().await;
        }
        let end = self.handle.abort().await;
        self.handle_end(end, error).await
    }

    async fn handle_end(
        self: Box<Self>,
        end: Result<AttemptEnd, Failure>,
        error: FunctionError,
    ) -> Result<CallStep, Failure> {
        // The boxes keep the states of the resends out of the future of every commit.
        match end {
            Ok(AttemptEnd::Committed(commit)) => Ok(CallStep::Committed(commit)),
            Ok(AttemptEnd::Restart) if self.call.cancellation.is_cancelled() => {
                Box::pin(self.call.continue_after(create_cancellation_error().into())).await
            }
            Ok(AttemptEnd::Restart) => Ok(CallStep::Run(self)),
            Ok(AttemptEnd::Aborted) => {
                let is_key_closed = !self.handle.is_key_kept_open();
                Box::pin(self.call.handle_function_error(error, is_key_closed)).await
            }
            Err(failure) => Box::pin(self.call.continue_after(failure)).await,
        }
    }
}
