//! Random transactions from all clients, recorded in one history.
//!
//! Lists, counters and locks are sent one-shot or interactively, some with an idempotency key or
//! with an id that is known in advance. Status queries and duplicates from other clients race with them.

mod answer;
mod record;
mod relocation;

use std::time::Duration;

use rand::Rng;
use stampede_client::machine::InteractiveTransaction;
use stampede_client::{IdempotencyKey, StatusQuery};
use stampede_protocol::limits::MAX_CONDITION_COUNT;
use stampede_protocol::time::Timestamp;
use stampede_protocol::{Comparison, Consistency, OperationResult, Row, Transaction};
use stampede_workload::history::{
    DataType, History, MicroOperation, TransactionGenerator, TransactionIndex, encode_transaction,
};

use self::record::{Program, Record};
use self::relocation::RelocationGenerator;
use crate::client::{Client, Requester, WorkloadRequest};
use crate::network::Io;
use crate::options::choose_value;
use crate::scheduler::{Event, Timer};

/// The table of the rows that expire during a run.
pub(crate) const EXPIRING_TABLE: &str = "sessions";
/// The longest lifetime of such a row.
const MAX_TTL_MS: u64 = 300;
/// Keeps the keys of locks apart from those of counters.
const FIRST_LOCK_KEY: u32 = 1 << 30;
const FINAL_READ_CONCURRENCY: usize = 4;
const TIMEOUT_MS: u64 = 2000;
/// The timeout of the requests that must succeed.
const LONG_TIMEOUT: Duration = Duration::from_secs(10);

/// The intensity and the mix of a workload.
#[derive(Clone, Copy, Debug)]
pub struct WorkloadOptions {
    /// Whether timestamps need not follow the order of each client, as during an upgrade with skewed clocks (R81).
    pub ignores_client_order: bool,
    /// The mean time between two bursts of transactions.
    pub interval: Duration,
    /// The largest number of transactions in one burst.
    pub max_burst_size: usize,
    /// No transaction starts while this many requests are unfinished.
    pub max_concurrency: usize,
    /// The number of groups of lists, and of counters, in use at a time. Fewer conflict more.
    pub group_count: usize,
    /// The share of transactions on counters.
    pub counter_fraction: f64,
    /// The share of the other transactions that are on locks.
    pub lock_fraction: f64,
    /// The share of transactions whose writes are left out.
    pub read_only_fraction: f64,
    /// The share of transactions that are one-shot reads of several groups.
    pub wide_read_fraction: f64,
    /// The share of those reads that are snapshot reads.
    pub snapshot_fraction: f64,
    /// The share of interactive transactions.
    pub interactive_fraction: f64,
    /// The probability of each rarer feature: a key, a racing query, a short timeout, an expiry,
    /// an abort by the application.
    pub feature_probability: f64,
    /// The share of transactions that exhaust the work budget of a turn.
    pub large_fraction: f64,
}

impl Default for WorkloadOptions {
    fn default() -> Self {
        Self {
            ignores_client_order: false,
            interval: Duration::from_millis(10),
            max_burst_size: 3,
            max_concurrency: 16,
            group_count: 4,
            counter_fraction: 0.4,
            lock_fraction: 0.0,
            read_only_fraction: 0.0,
            wide_read_fraction: 0.0,
            snapshot_fraction: 0.5,
            interactive_fraction: 0.2,
            feature_probability: 0.15,
            large_fraction: 0.0,
        }
    }
}

impl WorkloadOptions {
    /// Draws a mix.
    pub fn draw_random(rng: &mut impl Rng) -> Self {
        Self {
            interval: Duration::from_millis(choose_value(rng, [10, 20, 50])),
            max_burst_size: choose_value(rng, [1, 3, 6]),
            max_concurrency: choose_value(rng, [4, 12, 32]),
            group_count: choose_value(rng, [1, 2, 4, 8]),
            counter_fraction: choose_value(rng, [0.0, 0.3, 0.6, 1.0]),
            lock_fraction: choose_value(rng, [0.0, 0.0, 0.3, 1.0]),
            read_only_fraction: choose_value(rng, [0.0, 0.0, 0.5, 0.9]),
            interactive_fraction: choose_value(rng, [0.0, 0.2, 0.6]),
            feature_probability: choose_value(rng, [0.0, 0.1, 0.3]),
            ..Self::default()
        }
    }

    /// Returns a mix of reads at both levels beside unequal additions, inserts and deletions of few rows.
    pub fn create_hot_reads() -> Self {
        Self {
            interval: Duration::from_millis(1),
            max_burst_size: 1,
            counter_fraction: 0.7,
            lock_fraction: 0.6,
            wide_read_fraction: 0.4,
            interactive_fraction: 0.02,
            feature_probability: 0.05,
            ..Self::default()
        }
    }

    /// Draws a mix with bursts that reach hundreds of partitions in one turn.
    pub fn draw_large(rng: &mut impl Rng) -> Self {
        Self {
            interval: Duration::from_millis(200),
            max_burst_size: 400,
            max_concurrency: 400,
            group_count: 300,
            large_fraction: choose_value(rng, [0.0, 0.02]),
            ..Self::draw_random(rng)
        }
    }
}

/// What the workload sends its requests through.
pub(crate) struct Clients<'a> {
    pub clients: &'a mut [Client],
    pub io: &'a mut Io,
}

pub(crate) struct Workload {
    pub history: History,
    /// No transaction starts while this is set.
    pub is_paused: bool,
    pub options: WorkloadOptions,
    /// Until this time, a server whose clock is behind can date a request before the creation of the cluster.
    creation_uncertain_until: Timestamp,
    records: Vec<Record>,
    lists: TransactionGenerator,
    counters: TransactionGenerator,
    locks: TransactionGenerator,
    relocations: RelocationGenerator,
    timer: Timer,
    request_count: usize,
    /// The final reads that have not started.
    final_reads: Vec<(Program, Vec<MicroOperation>)>,
}

impl Workload {
    pub fn new(options: WorkloadOptions, max_wall_clock_skew: Duration, io: &mut Io) -> Self {
        let mut timer = Timer::new(Event::WorkloadBurst);
        timer.set_deadline(io.scheduler.now, &mut io.scheduler);
        Self {
            history: History::default(),
            is_paused: false,
            options,
            creation_uncertain_until: io.scheduler.now + 2 * max_wall_clock_skew,
            records: Vec::new(),
            lists: TransactionGenerator::new(DataType::List, options.group_count, 0),
            counters: TransactionGenerator::new(DataType::Counter, options.group_count, 0),
            locks: TransactionGenerator::new(DataType::Lock, options.group_count, FIRST_LOCK_KEY),
            relocations: RelocationGenerator::default(),
            timer,
            request_count: 0,
            final_reads: Vec::new(),
        }
    }

    /// Starts no further transaction.
    pub fn stop(&mut self) {
        self.timer = Timer::new(Event::WorkloadBurst);
    }

    /// Returns the number of unfinished requests.
    pub fn get_request_count(&self) -> usize {
        self.request_count
    }

    pub fn handle_timer(&mut self, clients: &mut Clients) {
        let scheduler = &mut clients.io.scheduler;
        if !self.timer.take_expiry(scheduler.now) {
            return;
        }
        let interval = scheduler.draw_duration(2 * self.options.interval);
        self.timer.set_deadline(scheduler.now + interval, scheduler);
        for _ in 0..scheduler.rng.random_range(1..=self.options.max_burst_size) {
            if !self.is_paused && self.request_count < self.options.max_concurrency {
                self.start_random_transaction(clients);
            }
        }
    }

    /// Asks again for the outcome of some transactions.
    pub fn repeat_status_queries(&mut self, clients: &mut Clients) {
        for transaction_index in 0..self.records.len() {
            if clients.io.scheduler.rng.random_bool(0.2) {
                self.query_status(transaction_index, clients);
            }
        }
    }

    /// Queues reads of every key. They start a few at a time, because a shrunken
    /// congestion limit would shed a burst.
    pub fn start_final_reads(&mut self, clients: &mut Clients) {
        let reads = [&self.lists, &self.counters, &self.locks]
            .into_iter()
            .flat_map(TransactionGenerator::generate_final_reads);
        let fixed = reads.map(|reads| (Program::Fixed(encode_transaction(&reads)), reads));
        let reads = self.relocations.generate_final_reads();
        let relocated = reads.map(|reads| (Program::Relocation(reads.clone()), reads));
        self.final_reads = fixed.chain(relocated).collect();
        (0..FINAL_READ_CONCURRENCY).for_each(|_| self.start_next_final_read(clients));
    }

    fn start_next_final_read(&mut self, clients: &mut Clients) {
        if let Some((program, reads)) = self.final_reads.pop() {
            let transaction_index =
                self.add_record(Record::new(program, LONG_TIMEOUT), reads, clients);
            self.start_transaction(transaction_index, clients);
        }
    }

    fn add_record(
        &mut self,
        record: Record,
        operations: Vec<MicroOperation>,
        clients: &Clients,
    ) -> TransactionIndex {
        self.records.push(Record { created_at: clients.io.scheduler.now, ..record });
        self.history.record_invocation(operations, clients.io.scheduler.now.0)
    }

    fn choose_generator(&mut self, rng: &mut impl Rng) -> &mut TransactionGenerator {
        if rng.random_bool(self.options.counter_fraction) {
            &mut self.counters
        } else if rng.random_bool(self.options.lock_fraction) {
            &mut self.locks
        } else {
            &mut self.lists
        }
    }

    fn start_wide_read(&mut self, clients: &mut Clients) {
        let rng = &mut clients.io.scheduler.rng;
        let is_snapshot = rng.random_bool(self.options.snapshot_fraction);
        let consistency = match is_snapshot {
            true if self.history.get_transactions().len().is_multiple_of(2) => Consistency::Stale,
            true => Consistency::Snapshot,
            false => Consistency::Strict,
        };
        let operations = self.choose_generator(rng).generate_read_at_level(consistency, rng);
        let mut transaction = encode_transaction(&operations);
        transaction.set_consistency(consistency);
        if rng.random_bool(self.options.feature_probability) {
            transaction.get((EXPIRING_TABLE, &draw_expiring_key(rng)));
        }
        let record = Record::new(Program::Fixed(transaction), Duration::from_millis(TIMEOUT_MS));
        let transaction_index = self.add_record(record, operations, clients);
        self.history.record_consistency(transaction_index, consistency);
        self.start_transaction(transaction_index, clients);
    }

    fn start_random_transaction(&mut self, clients: &mut Clients) {
        let (options, rng) = (self.options, &mut clients.io.scheduler.rng);
        if options.wide_read_fraction > 0.0 && rng.random_bool(options.wide_read_fraction) {
            return self.start_wide_read(clients);
        }
        let [has_key, has_short_timeout, has_expiry, has_known_id, has_race, has_rollback] =
            [(); 6].map(|()| rng.random_bool(options.feature_probability));
        let is_interactive = rng.random_bool(options.interactive_fraction);
        let (program, operations) = if is_interactive && rng.random_bool(0.4) {
            let operations = self.relocations.generate_transaction(rng);
            (Program::Relocation(operations.clone()), operations)
        } else {
            let mut operations = self.choose_generator(rng).generate_transaction(rng);
            if rng.random_bool(options.read_only_fraction) {
                operations.iter_mut().for_each(replace_write_by_read);
            }
            let mut transaction = encode_transaction(&operations);
            if has_expiry {
                append_expiring_row(&mut transaction, rng);
            }
            if options.large_fraction > 0.0 && rng.random_bool(options.large_fraction) {
                append_large_check(&mut transaction, rng);
            }
            (Program::Fixed(transaction), operations)
        };
        let can_write = !matches!(&program, Program::Fixed(fixed) if !fixed.can_write());
        let timeout_ms = if has_short_timeout { rng.random_range(2..300) } else { TIMEOUT_MS };
        let record = Record {
            is_interactive,
            is_rolled_back: has_rollback && !has_key && matches!(program, Program::Fixed(_)),
            idempotency_key: (has_key && can_write).then(|| self.create_key(clients)),
            ..Record::new(program, Duration::from_millis(timeout_ms))
        };
        let rng = &mut clients.io.scheduler.rng;
        let is_duplicated = has_key && can_write && !is_interactive && rng.random_bool(0.5);
        let transaction_index = self.add_record(record, operations, clients);
        if has_known_id && can_write && !has_key && !is_interactive {
            self.start_prepared_transaction(transaction_index, clients);
        } else {
            self.start_transaction(transaction_index, clients);
        }
        if is_duplicated {
            self.start_transaction(transaction_index, clients);
        }
        if has_race || has_known_id && clients.io.scheduler.rng.random_bool(0.5) {
            let recent_count = clients.io.scheduler.rng.random_range(0..3);
            self.query_status(transaction_index.saturating_sub(recent_count), clients);
        }
    }

    /// Returns undated keys and generated ones, with and without a scope, in turn.
    fn create_key(&self, clients: &mut Clients) -> IdempotencyKey {
        let index = self.records.len();
        let (name, client_index) = (format!("key-{index}"), index / 3 % clients.clients.len());
        let scope = [None, Some(""), Some(&name)][index % 3];
        let generate_key = |scope: &str| {
            clients.clients[client_index].access_machine(clients.io).generate_key(scope.as_bytes())
        };
        scope.and_then(generate_key).unwrap_or_else(|| IdempotencyKey::new(name).with_scope(""))
    }

    /// Assigns a request about the transaction to a random client.
    fn open_request(
        &mut self,
        transaction_index: TransactionIndex,
        clients: &mut Clients,
    ) -> WorkloadRequest {
        self.request_count += 1;
        self.records[transaction_index].request_count += 1;
        let client_index = clients.io.scheduler.rng.random_range(0..clients.clients.len());
        WorkloadRequest { transaction_index, client_index, opened_at: clients.io.scheduler.now }
    }

    fn start_transaction(&mut self, transaction_index: TransactionIndex, clients: &mut Clients) {
        let request = self.open_request(transaction_index, clients);
        self.execute_request(request, clients);
    }

    fn execute_request(&mut self, request: WorkloadRequest, clients: &mut Clients) {
        let record = &mut self.records[request.transaction_index];
        record.start_count += 1;
        record.reset_attempt();
        let options = record.get_options();
        match &record.program {
            Program::Fixed(transaction) if !record.is_interactive => {
                clients
                    .send(request, |machine, token| machine.execute(transaction, &options, token));
            }
            _ => self.continue_attempt(request, InteractiveTransaction::new(options), clients),
        }
    }

    fn start_prepared_transaction(
        &mut self,
        transaction_index: TransactionIndex,
        clients: &mut Clients,
    ) {
        let request = self.open_request(transaction_index, clients);
        let record = &mut self.records[transaction_index];
        let machine = clients.clients[request.client_index].access_machine(clients.io);
        if let Program::Fixed(transaction) = &record.program
            && let Some(id) = machine.prepare(transaction)
        {
            (record.id, record.start_count) = (Some(id.get_id()), 1);
            let timeout = Some(record.timeout);
            clients.send(request, |machine, token| {
                machine.execute_prepared(id, transaction, timeout, token)
            });
        } else {
            self.execute_request(request, clients);
        }
    }

    /// Buffers the writes up to the next read of an interactive attempt, and sends that or commits.
    fn continue_attempt(
        &mut self,
        request: WorkloadRequest,
        mut transaction: InteractiveTransaction,
        clients: &mut Clients,
    ) {
        let record = &mut self.records[request.transaction_index];
        while let Some(step) = record.encode_next_step() {
            if step.iterate().all(|operation| operation.kind.is_read()) {
                return clients
                    .send(request, |machine, token| machine.read(transaction, &step, token));
            }
            transaction.write(&step).expect("the writes are valid");
            record.results.push(OperationResult::Done);
        }
        if record.is_rolled_back {
            clients.send(request, |machine, token| machine.abort(transaction, token));
        } else {
            clients.send(request, |machine, token| machine.commit(transaction, token));
        }
    }

    /// Asks a random client to settle the transaction, if it has a key or a known id.
    fn query_status(&mut self, transaction_index: TransactionIndex, clients: &mut Clients) {
        let record = &self.records[transaction_index];
        if let Some(mut query) = record.get_status_query() {
            if let StatusQuery::Key { age, .. } = &mut query {
                *age = Some(clients.io.scheduler.now - record.created_at);
            }
            let request = self.open_request(transaction_index, clients);
            clients.send(request, |machine, token| machine.query_status(&query, None, token));
        }
    }
}

impl Clients<'_> {
    fn send(
        &mut self,
        request: WorkloadRequest,
        start: impl FnOnce(&mut stampede_client::machine::ClientMachine<u64>, u64),
    ) {
        self.clients[request.client_index].start_request(
            Requester::Workload(request),
            self.io,
            start,
        );
    }
}

fn replace_write_by_read(operation: &mut MicroOperation) {
    match *operation {
        MicroOperation::Append { key, .. } => {
            *operation = MicroOperation::ReadList { key, elements: Vec::new() };
        }
        MicroOperation::Add { key, .. } => {
            *operation = MicroOperation::ReadCounter { key, state: Default::default() };
        }
        MicroOperation::Insert { key, .. } | MicroOperation::Delete { key, .. } => {
            *operation = MicroOperation::ReadLock { key, exists: false };
        }
        _ => {}
    }
}

fn draw_expiring_key(rng: &mut impl Rng) -> String {
    rng.random_range(0..4).to_string()
}

/// Adds a write that the history does not record. The audit waits for the row to expire.
fn append_expiring_row(transaction: &mut Transaction, rng: &mut impl Rng) {
    let key = draw_expiring_key(rng);
    let (row_key, ttl_ms) = ((EXPIRING_TABLE, &key), rng.random_range(1..=MAX_TTL_MS));
    match rng.random_range(0..4) {
        0 => drop(transaction.delete(row_key)),
        1 => drop(transaction.update(row_key).add("use_count", 1).set_ttl_ms(ttl_ms)),
        _ => drop(transaction.put(row_key, &Row::new().with("use_count", 0)).set_ttl_ms(ttl_ms)),
    }
}

/// Adds a write that the history does not record, and true conditions that examine 9 MiB.
fn append_large_check(transaction: &mut Transaction, rng: &mut impl Rng) {
    let key = rng.random_range(0..16).to_string();
    let row = Row::new().with("n", 0).with("padding", "x".repeat(9 << 10));
    transaction.put(("large_rows", &key), &row);
    let mut check = transaction.check(("large_rows", &key));
    for _ in 0..MAX_CONDITION_COUNT {
        check.if_field("n", Comparison::Gte, 0);
    }
}
