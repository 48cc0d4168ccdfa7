//! Connects a workload to the load generator through the public client.

use std::time::Duration;

use rand::rngs::SmallRng;
use stampede_client::machine::{InteractiveEvent, InteractiveTransaction, Reply};
use stampede_client::{ClientOptions, Commit, Failure, IdempotencyKey, TransactionOptions};
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::time::Timestamp;
use stampede_protocol::{OperationResult, Transaction};

use crate::client_pool::ClientPool;
use crate::error::BenchError;
use crate::load::{Completion, Recorder, Session, TransactionType};

/// How a request begins.
pub enum Plan<'a> {
    /// The whole transaction.
    OneShot(&'a Transaction, &'a TransactionOptions),
    /// The whole transaction, under a generated idempotency key with this scope.
    Keyed(&'a Transaction, &'a [u8]),
    /// The reads of an interactive transaction, whose results go to [`Workload::decide_writes`].
    Interactive(&'a Transaction),
}

/// A source of transactions that also keeps what an audit needs.
pub trait Workload: Send + 'static {
    /// The parameters of one transaction.
    type Request: Send;
    /// What the workload has learned for the audit.
    type Output: Send;

    /// Draws the request that arrives at `arrival`.
    fn draw_request(
        &mut self,
        arrival: Timestamp,
        rng: &mut SmallRng,
    ) -> (TransactionType, Self::Request);

    /// Encodes `request`. An interactive one is encoded again for each attempt.
    fn encode_request(&mut self, request: &Self::Request) -> Plan<'_>;

    /// Returns the writes of an interactive transaction, or `None` to reject the request.
    fn decide_writes(
        &mut self,
        _: &mut Self::Request,
        _: &[OperationResult],
    ) -> Option<&Transaction> {
        None
    }

    /// Returns whether the failed `request` is sent again. If so, it has taken `outcome`.
    fn prepare_resubmission(&mut self, _: &mut Self::Request, _: &Result<Commit, Failure>) -> bool {
        false
    }

    /// Takes the final outcome of `request`.
    fn handle_outcome(
        &mut self,
        request: Self::Request,
        outcome: &Result<Commit, Failure>,
        now: Timestamp,
    );

    /// Ends the workload.
    fn finish(self) -> Self::Output;
}

struct PendingRequest<Request> {
    request: Request,
    transaction_type: TransactionType,
    arrival: Timestamp,
    attempt_count: u32,
    client_index: usize,
}

/// Clients that take requests in turn, each with one connection to each server.
pub struct ClientSession<W: Workload> {
    /// The token of a read that only opens a connection is `None`.
    clients: ClientPool<Option<PendingRequest<W::Request>>>,
    workload: W,
    pending_count: usize,
}

impl<W: Workload> ClientSession<W> {
    /// Creates a session with its own client, which connects when it gets its first request.
    pub fn new(options: &ClientOptions, workload: W) -> Result<Self, BenchError> {
        Self::with_client_count(options, 1, workload)
    }

    /// Creates a session with `client_count` clients.
    pub fn with_client_count(
        options: &ClientOptions,
        client_count: usize,
        workload: W,
    ) -> Result<Self, BenchError> {
        Ok(Self { clients: ClientPool::new(options, client_count)?, workload, pending_count: 0 })
    }

    /// Opens the connections of each client by sending it `reads`. One client connects at a time.
    pub fn connect_clients(&mut self, reads: &[Transaction]) -> Result<(), BenchError> {
        for index in 0..self.clients.get_client_count() {
            for read in reads {
                self.clients.get_machine(index).execute(read, &TransactionOptions::default(), None);
            }
            let mut pending_count = reads.len();
            while pending_count > 0 {
                self.clients.poll(Duration::MAX)?;
                pending_count -= std::iter::from_fn(|| self.clients.poll_completion()).count();
            }
        }
        Ok(())
    }

    /// Sends a request, or the reads of the next attempt of the interactive `transaction`.
    #[inline]
    fn send_request(
        &mut self,
        pending: PendingRequest<W::Request>,
        transaction: Option<InteractiveTransaction>,
    ) {
        let machine = self.clients.get_machine(pending.client_index);
        match self.workload.encode_request(&pending.request) {
            Plan::OneShot(operations, options) => {
                machine.execute(operations, options, Some(pending))
            }
            Plan::Keyed(operations, scope) => {
                // A client without contact has no generation, and an arrival cannot wait for one.
                let create_uuid =
                    || IdempotencyKey::new(IdempotencyKey::generate_name()).with_scope(scope);
                let key = machine.generate_key(scope).unwrap_or_else(create_uuid);
                machine.execute(
                    operations,
                    &TransactionOptions::default().with_idempotency_key(key),
                    Some(pending),
                )
            }
            Plan::Interactive(reads) => {
                let create_transaction =
                    || InteractiveTransaction::new(TransactionOptions::default());
                machine.read(transaction.unwrap_or_else(create_transaction), reads, Some(pending));
            }
        }
    }

    fn advance_interactive(
        &mut self,
        mut pending: PendingRequest<W::Request>,
        mut transaction: InteractiveTransaction,
        event: InteractiveEvent,
        recorder: &mut Recorder,
    ) {
        pending.attempt_count = transaction.get_attempt_count();
        match event {
            InteractiveEvent::Restart => self.send_request(pending, Some(transaction)),
            InteractiveEvent::Read(results) => {
                let writes = (results.ok()).and_then(|results| {
                    self.workload.decide_writes(&mut pending.request, &results)
                });
                // `write` requires an operation, and a read-only transaction has none.
                let buffer_writes = |writes: &Transaction| match writes.get_operation_count() {
                    0 => Ok(()),
                    _ => transaction.write(writes),
                };
                match writes.map(buffer_writes) {
                    Some(Ok(())) => self
                        .clients
                        .get_machine(pending.client_index)
                        .commit(transaction, Some(pending)),
                    Some(Err(error)) => self.complete_request(pending, Err(error.into()), recorder),
                    None => self
                        .clients
                        .get_machine(pending.client_index)
                        .abort(transaction, Some(pending)),
                }
            }
            InteractiveEvent::Finished(outcome) => {
                self.complete_request(pending, outcome, recorder)
            }
            InteractiveEvent::Aborted => {
                let rejection = Error::new(ErrorCode::ConditionFailed, String::new());
                self.complete_request(pending, Err(rejection.into()), recorder);
            }
        }
    }

    #[inline]
    fn complete_request(
        &mut self,
        mut pending: PendingRequest<W::Request>,
        outcome: Result<Commit, Failure>,
        recorder: &mut Recorder,
    ) {
        if outcome.is_err() && self.workload.prepare_resubmission(&mut pending.request, &outcome) {
            return self.send_request(pending, None);
        }
        let PendingRequest { request, transaction_type, arrival, attempt_count, .. } = pending;
        let (result, reported_count) = match &outcome {
            Ok(commit) => (Ok(()), commit.attempt_count),
            Err(failure) => (Err(failure.error.code), failure.attempt_count),
        };
        let attempt_count = attempt_count.max(reported_count);
        let now = recorder.record_completion(Completion {
            transaction_type,
            arrival,
            result,
            attempt_count,
        });
        self.workload.handle_outcome(request, &outcome, now);
        self.pending_count -= 1;
    }
}

impl<W: Workload> Session for ClientSession<W> {
    type Output = W::Output;

    #[inline]
    fn start_transaction(&mut self, arrival: Timestamp, rng: &mut SmallRng) {
        let (transaction_type, request) = self.workload.draw_request(arrival, rng);
        self.pending_count += 1;
        let client_index = self.clients.select_client();
        self.send_request(
            PendingRequest { request, transaction_type, arrival, attempt_count: 1, client_index },
            None,
        );
    }

    fn poll(&mut self, timeout: Duration, recorder: &mut Recorder) -> Result<(), BenchError> {
        self.clients.poll(timeout)?;
        let mut has_next_step = false;
        while let Some((Some(pending), reply)) = self.clients.poll_completion() {
            match reply {
                Reply::Transaction(outcome) => self.complete_request(pending, outcome, recorder),
                Reply::Interactive(transaction, event) => {
                    self.advance_interactive(pending, transaction, event, recorder);
                    has_next_step = true;
                }
                _ => unreachable!("a session sends only transactions"),
            }
        }
        if has_next_step {
            self.clients.poll(Duration::ZERO)?;
        }
        Ok(())
    }

    fn get_pending_count(&self) -> usize {
        self.pending_count
    }

    fn finish(self) -> W::Output {
        self.workload.finish()
    }
}
