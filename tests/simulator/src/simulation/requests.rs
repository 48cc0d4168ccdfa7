//! The requests that a script sends through the real client.

use std::time::Duration;

use stampede_client::machine::{ClientMachine, Reply};
use stampede_client::{
    CallResponse, Commit, Failure, Status, StatusQuery, Target, TransactionOptions,
};
use stampede_protocol::admin::{PlannerRequest, PlannerResponse};
use stampede_protocol::client::{RequestBody, ResponseBody};
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::id::{PartitionId, ServerId, TransactionId};
use stampede_protocol::principal::Principal;
use stampede_protocol::time::Timestamp;
use stampede_protocol::{Row, RowKey, Transaction};
use stampede_worker::Settings;

use super::{LIVENESS_TIMEOUT, Simulation};
use crate::calls::CallTicket;
use crate::client::{Client, Requester};
use crate::message::Node;

/// The pause between two rounds of probe writes.
const PROBE_INTERVAL: Duration = Duration::from_millis(20);

/// Identifies a request whose reply the script has not taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ticket(usize);

/// Requests that run in the background.
impl Simulation {
    /// Starts a client that knows `seeds` only, waits until it is connected and returns its index.
    pub fn add_client(&mut self, seeds: &[ServerId]) -> usize {
        let client_index = self.clients.len();
        self.clients.push(Client::new(
            client_index,
            seeds,
            self.options.client_settings,
            0,
            &mut self.io,
        ));
        let ticket = self.start_request(client_index, |machine, token| {
            machine.await_readiness(Some(LIVENESS_TIMEOUT), token);
        });
        let reply = self.wait_for_reply(ticket);
        assert!(matches!(reply, Reply::Readiness(Ok(()))), "the client is not ready: {reply:?}");
        client_index
    }

    /// Reconnects a client as `principal`. Its proxied connections stay those of an administrator.
    pub fn set_client_principal(&mut self, client_index: usize, principal: Principal) {
        self.io.network.principals.insert(Node::Client(client_index), principal);
        self.reset_connections(Node::Client(client_index), 1.0);
        self.run_for(Duration::from_millis(200));
    }

    /// Returns the correct wall clock.
    pub fn get_wall_clock_us(&self) -> u64 {
        self.io.wall_clock.get_unix_us(self.get_time())
    }

    /// Starts any request: `start` makes one call of the client's machine with the given token.
    pub fn start_request(
        &mut self,
        client_index: usize,
        start: impl FnOnce(&mut ClientMachine<u64>, u64),
    ) -> Ticket {
        let number = self.replies.len();
        self.replies.push(None);
        self.reply_times.push(Timestamp::NEVER);
        self.clients[client_index].start_request(Requester::Script(number), &mut self.io, start);
        Ticket(number)
    }

    /// Starts the future of `create_call`, which may use any method of the public client that needs no socket
    /// of its own: transactions, resends, scans and feeds.
    pub fn start_client_call<F: Future<Output: Send> + Send + 'static>(
        &mut self,
        client_index: usize,
        create_call: impl FnOnce(stampede_client::Client) -> F,
    ) -> CallTicket<F::Output> {
        self.clients[client_index].access_machine(&mut self.io);
        self.clients[client_index].calls.start_call(create_call, self.get_time())
    }

    /// Runs until a call has ended, and returns its value.
    #[track_caller]
    pub fn wait_for_client_call<V>(&mut self, mut ticket: CallTicket<V>) -> V {
        self.run_until(4 * LIVENESS_TIMEOUT, |_| ticket.is_finished());
        ticket.0.try_recv().expect("the call ends")
    }

    /// Starts a one-shot transaction with the default options.
    pub fn start_transaction(&mut self, client_index: usize, transaction: &Transaction) -> Ticket {
        self.start_request(client_index, |machine, token| {
            machine.execute(transaction, &TransactionOptions::default(), token);
        })
    }

    /// Starts a one-shot transaction that is never retried under another id, and returns that id.
    pub fn start_prepared_transaction(
        &mut self,
        client_index: usize,
        transaction: &Transaction,
    ) -> (Ticket, TransactionId) {
        let machine = self.clients[client_index].access_machine(&mut self.io);
        let prepared = machine.prepare(transaction).expect("the client is connected");
        let id = prepared.get_id();
        let ticket = self.start_request(client_index, |machine, token| {
            machine.execute_prepared(prepared, transaction, None, token);
        });
        (ticket, id)
    }

    /// Starts a request to the planner.
    pub fn start_planner_request(
        &mut self,
        client_index: usize,
        request: PlannerRequest,
    ) -> Ticket {
        let (target, body) = (Target::Primary(PartitionId::SYSTEM), RequestBody::Planner(request));
        self.start_request(client_index, |machine, token| {
            machine.call(target, &body, Some(LIVENESS_TIMEOUT), token);
        })
    }

    /// Returns whether the reply to a request has arrived.
    pub fn has_reply(&self, ticket: Ticket) -> bool {
        self.replies[ticket.0].is_some()
    }

    /// Returns when the reply to a request arrived, or [`Timestamp::NEVER`].
    pub fn get_reply_time(&self, ticket: Ticket) -> Timestamp {
        self.reply_times[ticket.0]
    }

    /// Runs until the reply to a request has arrived, and takes it.
    #[track_caller]
    pub fn wait_for_reply(&mut self, ticket: Ticket) -> Reply {
        self.run_until(4 * LIVENESS_TIMEOUT, |simulation| simulation.has_reply(ticket));
        self.replies[ticket.0].take().expect("every request ends by its deadline")
    }

    /// Like [`Self::wait_for_reply`], for a one-shot transaction.
    #[track_caller]
    pub fn wait_for_transaction(&mut self, ticket: Ticket) -> Result<Commit, Failure> {
        match self.wait_for_reply(ticket) {
            Reply::Transaction(result) => result,
            reply => panic!("{reply:?} is not the reply to a one-shot transaction"),
        }
    }

    /// Like [`Self::wait_for_reply`], for a request to the planner. A final failure is an error too.
    #[track_caller]
    pub fn wait_for_planner(&mut self, ticket: Ticket) -> Result<PlannerResponse, Error> {
        match self.wait_for_call(ticket)?.decode() {
            ResponseBody::Planner(PlannerResponse::Failed(error)) => Err(error),
            ResponseBody::Planner(response) => Ok(response),
            body => panic!("{body:?} is not a response of the planner"),
        }
    }

    /// Like [`Self::wait_for_reply`], for a raw request.
    #[track_caller]
    pub fn wait_for_call(&mut self, ticket: Ticket) -> Result<CallResponse, Error> {
        match self.wait_for_reply(ticket) {
            Reply::Call(result) => result,
            reply => panic!("{reply:?} is not the reply to a call"),
        }
    }
}

/// Requests that run the simulation until they end. Those without a client index use client 0.
impl Simulation {
    /// Runs a one-shot transaction.
    pub fn execute(
        &mut self,
        client_index: usize,
        transaction: &Transaction,
    ) -> Result<Commit, Failure> {
        let ticket = self.start_transaction(client_index, transaction);
        self.wait_for_transaction(ticket)
    }

    /// Reads one row.
    #[track_caller]
    pub fn read_row<'a>(&mut self, key: impl Into<RowKey<'a>>) -> Option<Row> {
        let mut transaction = Transaction::new();
        transaction.get(key);
        let commit = self.execute(0, &transaction).expect("the read succeeds");
        commit.decode_results(&transaction).expect("the result is valid")[0].get_row().cloned()
    }

    /// Settles the outcome of a transaction.
    pub fn query_status(
        &mut self,
        client_index: usize,
        query: &StatusQuery,
    ) -> Result<Status, Error> {
        let ticket = self
            .start_request(client_index, |machine, token| machine.query_status(query, None, token));
        match self.wait_for_reply(ticket) {
            Reply::Status(result) => result,
            reply => panic!("{reply:?} is not the reply to a status query"),
        }
    }

    /// Sends a raw request.
    pub fn call(&mut self, target: Target, body: &RequestBody) -> Result<CallResponse, Error> {
        let ticket =
            self.start_request(0, |machine, token| machine.call(target, body, None, token));
        self.wait_for_call(ticket)
    }

    /// Sends a request to the planner.
    pub fn call_planner(&mut self, request: PlannerRequest) -> Result<PlannerResponse, Error> {
        let ticket = self.start_planner_request(0, request);
        self.wait_for_planner(ticket)
    }

    /// Makes `target` the primary of `partition`.
    #[track_caller]
    pub fn migrate(&mut self, partition: PartitionId, target: ServerId) {
        self.call_planner(PlannerRequest::Migrate { partition, target })
            .expect("the move succeeds");
    }

    /// For `duration`, writes to every partition, alone and together with the next one, in rounds.
    /// Returns the longest time from the start of a round to its last commit.
    #[track_caller]
    pub fn measure_commit_gap(&mut self, client_index: usize, duration: Duration) -> Duration {
        let keys: Vec<_> = self.list_partitions().into_iter().map(|id| self.find_key(id)).collect();
        let mut probes = Vec::new();
        for (key, next_key) in keys.iter().zip(keys.iter().cycle().skip(1)) {
            let [mut single, mut pair] = [Transaction::new(), Transaction::new()];
            single.put(("probes", key, "single"), &Row::new());
            pair.put(("probes", key, "first"), &Row::new());
            pair.put(("probes", next_key, "second"), &Row::new());
            probes.extend([single, pair]);
        }
        let (deadline, mut max_gap) = (self.get_time() + duration, Duration::ZERO);
        loop {
            let start = self.get_time();
            let tickets: Vec<_> =
                probes.iter().map(|probe| self.start_transaction(client_index, probe)).collect();
            for (probe, ticket) in probes.iter().zip(tickets) {
                self.wait_for_probe(client_index, probe, ticket);
            }
            max_gap = max_gap.max(self.get_time() - start);
            if self.get_time() >= deadline {
                return max_gap;
            }
            self.run_for(PROBE_INTERVAL);
        }
    }

    /// A probe must not fail, except that a shrunken congestion limit sheds requests as soon as a
    /// follower falls silent. The probe is then repeated, and that time counts toward the gap.
    #[track_caller]
    fn wait_for_probe(&mut self, client_index: usize, probe: &Transaction, mut ticket: Ticket) {
        let may_shed =
            self.options.settings.congestion_bytes < Settings::default().congestion_bytes;
        let deadline = self.get_time() + LIVENESS_TIMEOUT;
        while let Err(failure) = self.wait_for_transaction(ticket) {
            let is_shed = may_shed && failure.error.code == ErrorCode::Overloaded;
            assert!(
                is_shed && self.get_time() < deadline,
                "a probe write failed: {failure}\n{}",
                self.describe_cluster()
            );
            ticket = self.start_transaction(client_index, probe);
        }
    }
}
