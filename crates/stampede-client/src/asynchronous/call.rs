//! One call of `execute` or `transact`, in any language: its deadline, its resends and its attempts.
//!
//! A binding only runs the application's function on each [`Attempt`], and reports how that has ended.

use std::time::Instant;

use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::{OperationResult, Transaction};

use super::{AttemptEnd, Client, ResendPolicy, TransactionHandle};
use crate::key::IdempotencyKey;
use crate::options::TransactionOptions;
use crate::outcome::{Commit, Failure, StatusQuery};

/// A transaction across all of its requests. Its timeout counts from [`Client::start_call`].
#[derive(Debug)]
pub struct Call {
    client: Client,
    /// The options of the current request, and the time from which their timeout counts.
    options: TransactionOptions,
    started_at: Instant,
    /// `None` if the call ends with its first request.
    policy: Option<Box<ResendPolicy>>,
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
        Call { client: self.clone(), options, started_at: self.get_runtime().read_clock(), policy }
    }
}

impl Call {
    /// Runs a one-shot transaction. Dropping the future ends the resends, but not a request that was sent.
    pub async fn execute(&mut self, transaction: &Transaction) -> Result<Commit, Failure> {
        let client = &self.client.clone();
        self.run_requests(|options, started_at| async move {
            client.execute_since(transaction, &options, started_at).await
        })
        .await
    }

    /// Returns the first attempt of an interactive transaction. It waits only if [`Self::needs_key`].
    pub async fn begin_attempt(mut self) -> Result<Box<Attempt>, Failure> {
        self.prepare_request().await?;
        let handle = self.client.begin_transaction_at(self.options.clone(), self.started_at);
        Ok(Box::new(Attempt { call: self, handle, invalid_write: None }))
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
                self.started_at = self.client.get_runtime().read_clock();
                self.options = policy.get_options();
                break;
            }
            match self.client.generate_key_with("", policy.get_options().timeout).await {
                Ok(key) => policy.set_key(key),
                Err(error) => self.await_resend(error.into()).await?,
            }
        }
        Ok(())
    }

    /// Waits until the next request is due, or returns what the call reports in place of `failure`.
    async fn await_resend(&mut self, failure: Failure) -> Result<(), Failure> {
        let Some(policy) = &mut self.policy else { return Err(failure) };
        let delay = policy.handle_error(failure)?;
        tokio::select! {
            biased;
            error = self.client.shared.rejection.wait() => {
                let failure = error.clone().into();
                Err(policy.find_unsettled_failure(&failure).unwrap_or(failure))
            }
            () = self.client.get_runtime().start_timer(delay) => Ok(()),
        }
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
            && let Ok(status) = self.client.get_status_with(StatusQuery::Id(id), timeout).await
        {
            policy.record_status(&status);
        }
        let code = match error.code {
            _ if error.is_transient && policy.can_settle() => ErrorCode::Unavailable,
            _ if policy.is_in_doubt() => ErrorCode::FunctionFailed,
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
    /// An invalid write fails the attempt, so that the others cannot commit without it.
    invalid_write: Option<Failure>,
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

    /// Returns the failure that must replace `cause` if the call ends here, because an earlier request may
    /// have committed.
    pub fn find_unsettled_failure(&self, cause: impl FnOnce() -> Failure) -> Option<Failure> {
        let policy = self.call.policy.as_ref().filter(|policy| policy.is_in_doubt())?;
        policy.find_unsettled_failure(&cause())
    }

    /// Buffers `writes`, or takes the error of building them. After any error the attempt cannot commit.
    pub fn buffer_writes(&mut self, writes: Result<Transaction, Error>) -> Result<(), Failure> {
        let is_empty = writes.as_ref().is_ok_and(|writes| writes.get_operation_count() == 0);
        if self.invalid_write.is_none() && !is_empty {
            self.invalid_write = self.handle.append_writes(writes).err();
        }
        self.invalid_write.clone().map_or(Ok(()), Err)
    }

    /// See [`TransactionHandle::start_read`].
    pub fn start_read(
        &self,
        reads: Transaction,
    ) -> Result<impl Future<Output = Result<Vec<OperationResult>, Failure>> + use<>, Failure> {
        self.invalid_write.clone().map_or_else(|| Ok(self.handle.start_read(reads)), Err)
    }

    /// Ends the attempt after its function has returned.
    pub async fn commit(self: Box<Self>) -> Result<CallStep, Failure> {
        let end = match &self.invalid_write {
            None => self.handle.commit().await,
            // Like an invalid one-shot transaction, an invalid write leaves its key unused.
            Some(failure) => self.abort_handle(true).await.and_then(|end| match end {
                AttemptEnd::Aborted => Err(failure.clone()),
                end => Ok(end),
            }),
        };
        self.handle_end(end, FunctionError::default()).await
    }

    /// Ends the attempt after its function has failed with `error`.
    pub async fn abort(self: Box<Self>, error: FunctionError) -> Result<CallStep, Failure> {
        let end = self.abort_handle(error.is_transient || self.invalid_write.is_some()).await;
        self.handle_end(end, error).await
    }

    async fn abort_handle(&self, keeps_key_open: bool) -> Result<AttemptEnd, Failure> {
        if keeps_key_open {
            self.handle.keep_key_open().await;
        }
        self.handle.abort().await
    }

    async fn handle_end(
        mut self: Box<Self>,
        end: Result<AttemptEnd, Failure>,
        error: FunctionError,
    ) -> Result<CallStep, Failure> {
        // The boxes keep the states of the resends out of the future of every commit.
        match end {
            Ok(AttemptEnd::Committed(commit)) => Ok(CallStep::Committed(commit)),
            Ok(AttemptEnd::Restart) => {
                self.invalid_write = None;
                Ok(CallStep::Run(self))
            }
            Ok(AttemptEnd::Aborted) => {
                let is_key_closed = !self.handle.is_key_kept_open();
                Box::pin(self.call.handle_function_error(error, is_key_closed)).await
            }
            Err(failure) => Box::pin(self.call.continue_after(failure)).await,
        }
    }
}
