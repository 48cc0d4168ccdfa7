//! Runs list, counter or lock transactions against a real cluster and records their history.

use std::fs::File;
use std::io::BufWriter;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};

use rand::Rng;
use rand::rngs::SmallRng;
use stampede_client::{Commit, Failure, TransactionOptions};
use stampede_protocol::error::ErrorCode;
use stampede_protocol::time::Timestamp;
use stampede_protocol::{Consistency, OperationResult, Transaction};
use tokio::task::JoinSet;

use super::{Bench, Deployment, RunResult};
use crate::error::{BenchError, attribute_to};
use crate::history::{
    DataType, History, MicroOperation, TransactionGenerator, TransactionIndex, encode_transaction,
};
use crate::load::{Clock, Load, LoadOptions, TransactionType};
use crate::session::{ClientSession, Plan, Workload};

/// The number of clients. Each has its own routing table, so some of them are stale after a fault.
const CLIENT_COUNT: usize = 2;
/// Each key then meets about 20 operations a second, which conflict often but do not queue up.
const RATE_PER_GROUP: u64 = 20;
/// The share of transactions that read first, and write in a second request.
const INTERACTIVE_FRACTION: f64 = 0.25;
/// The share of transactions that only read several groups. Half of them are snapshot reads.
const WIDE_READ_FRACTION: f64 = 0.2;
const CONCURRENT_FINAL_READ_COUNT: usize = 256;

/// What the clients share. The lock also puts their events in one real-time order.
struct Recording {
    history: History,
    generator: TransactionGenerator,
}

#[derive(Clone)]
struct SharedRecording {
    recording: Arc<Mutex<Recording>>,
    clock: Clock,
}

impl SharedRecording {
    fn lock_recording(&self) -> MutexGuard<'_, Recording> {
        self.recording.lock().expect("a panic aborts the process")
    }

    fn record_invocation(&self, operations: Vec<MicroOperation>) -> TransactionIndex {
        self.lock_recording().history.record_invocation(operations, self.clock.get_time().0)
    }

    fn record_completion(
        &self,
        index: TransactionIndex,
        transaction: &Transaction,
        outcome: &Result<Commit, Failure>,
    ) {
        let results = outcome.clone().and_then(|commit| Ok(commit.decode_results(transaction)?));
        let answer = results.as_deref().map_err(|failure| &failure.error);
        self.lock_recording().history.record_answer(index, answer, self.clock.get_time().0);
    }
}

/// Clients that record one history.
pub struct HistoryLoad {
    shared: SharedRecording,
    /// The generator threads.
    pub load: Load<()>,
}

impl HistoryLoad {
    /// Starts the clients, on keys that earlier runs are unlikely to have used.
    pub fn start(
        bench: &Bench,
        data_type: DataType,
        options: &LoadOptions,
    ) -> Result<Self, BenchError> {
        let deployment = &bench.deployment;
        let group_count = options.rate.div_ceil(RATE_PER_GROUP) as usize;
        let generator = TransactionGenerator::new(data_type, group_count, rand::random());
        let recording = Arc::new(Mutex::new(Recording { history: History::default(), generator }));
        let shared = SharedRecording { recording, clock: options.clock };
        let transaction_type = match data_type {
            DataType::List => TransactionType::List,
            DataType::Counter | DataType::Lock => TransactionType::Counter,
        };
        let create_session = |client_index| {
            let (transaction, options) = Default::default();
            let workload = HistoryWorkload {
                shared: shared.clone(),
                client_id: client_index as u64,
                has_stale_reads: bench.options.scenario.stale_reads,
                transaction_type,
                transaction,
                options,
            };
            ClientSession::new(&deployment.client_options, workload)
        };
        let sessions = (0..CLIENT_COUNT).map(create_session).collect::<Result<_, _>>()?;
        Ok(Self { load: Load::start(options, sessions), shared })
    }

    /// Waits for the stop time of [`Self::load`], adds the statistics to `result`, and reads every
    /// key once more.
    pub async fn finish(
        self,
        deployment: &Deployment,
        result: &mut RunResult,
    ) -> Result<History, BenchError> {
        result.statistics.merge(&self.load.finish().await?.0);
        let final_reads: Vec<_> =
            self.shared.lock_recording().generator.generate_final_reads().collect();
        for batch in final_reads.chunks(CONCURRENT_FINAL_READ_COUNT) {
            let run_read = |operations: &Vec<_>| {
                let (client, shared) = (deployment.client.clone(), self.shared.clone());
                let transaction = encode_transaction(operations);
                let index = shared.record_invocation(operations.clone());
                async move {
                    let outcome = client.execute(&transaction).await;
                    shared.record_completion(index, &transaction, &outcome);
                    outcome.map(drop)
                }
            };
            let outcomes = batch.iter().map(run_read).collect::<JoinSet<_>>().join_all().await;
            if let Some(failure) = outcomes.into_iter().find_map(Result::err) {
                result.violations.push(format!("a final read failed: {failure}"));
                break;
            }
        }
        Ok(std::mem::take(&mut self.shared.lock_recording().history))
    }
}

/// Writes `history` to `path` in Elle's JSON form.
pub fn save_history(history: &History, path: &Path) -> Result<(), BenchError> {
    let file = File::create(path).map(BufWriter::new);
    file.and_then(|file| history.write_json(file)).map_err(attribute_to(path))
}

struct HistoryWorkload {
    shared: SharedRecording,
    has_stale_reads: bool,
    client_id: u64,
    transaction_type: TransactionType,
    transaction: Transaction,
    options: TransactionOptions,
}

struct HistoryRequest {
    index: TransactionIndex,
    /// All operations, or the reads of an interactive transaction.
    transaction: Transaction,
    /// The other operations of an interactive transaction.
    writes: Option<Transaction>,
    /// What its last attempt read.
    results: Vec<OperationResult>,
}

impl HistoryWorkload {
    fn draw_wide_read(&self, rng: &mut SmallRng) -> HistoryRequest {
        let consistency = [Consistency::Strict, Consistency::Snapshot, Consistency::Stale]
            [rng.random_range(0..2 + usize::from(self.has_stale_reads))];
        let operations =
            self.shared.lock_recording().generator.generate_read_at_level(consistency, rng);
        let mut transaction = encode_transaction(&operations);
        transaction.set_consistency(consistency);
        let index = self.shared.record_invocation(operations);
        self.shared.lock_recording().history.record_consistency(index, consistency);
        HistoryRequest { index, transaction, writes: None, results: Vec::new() }
    }
}

impl Workload for HistoryWorkload {
    type Request = HistoryRequest;
    type Output = ();

    fn draw_request(
        &mut self,
        _: Timestamp,
        rng: &mut SmallRng,
    ) -> (TransactionType, Self::Request) {
        if rng.random_bool(WIDE_READ_FRACTION) {
            return (self.transaction_type, self.draw_wide_read(rng));
        }
        let mut operations = self.shared.lock_recording().generator.generate_transaction(rng);
        let read_count = operations.iter().filter(|operation| operation.is_read()).count();
        let mut request_length = operations.len();
        let mut writes = None;
        if read_count > 0 && rng.random_bool(INTERACTIVE_FRACTION) {
            operations.sort_by_key(|operation| !operation.is_read());
            request_length = read_count;
            writes = Some(encode_transaction(&operations[read_count..]));
        }
        let transaction = encode_transaction(&operations[..request_length]);
        let index = self.shared.record_invocation(operations);
        (self.transaction_type, HistoryRequest { index, transaction, writes, results: Vec::new() })
    }

    fn encode_request(&mut self, request: &Self::Request) -> Plan<'_> {
        self.transaction.clone_from(&request.transaction);
        match request.writes {
            Some(_) => Plan::Interactive(&self.transaction),
            None => Plan::OneShot(&self.transaction, &self.options),
        }
    }

    fn decide_writes(
        &mut self,
        request: &mut Self::Request,
        results: &[OperationResult],
    ) -> Option<&Transaction> {
        request.results = results.to_vec();
        self.transaction.clone_from(request.writes.as_ref()?);
        Some(&self.transaction)
    }

    fn handle_outcome(
        &mut self,
        request: Self::Request,
        outcome: &Result<Commit, Failure>,
        now: Timestamp,
    ) {
        let HistoryRequest { index, transaction, writes, results } = request;
        if let Ok(commit) = outcome {
            self.shared.lock_recording().history.record_committer(
                index,
                self.client_id,
                commit.get_exact_timestamp(),
            );
        }
        if writes.is_none() {
            return self.shared.record_completion(index, &transaction, outcome);
        }
        let history = &mut self.shared.lock_recording().history;
        match outcome.as_ref().map_err(|failure| &failure.error) {
            Err(error)
                if error.code == ErrorCode::ConditionFailed && error.operation_index.is_some() =>
            {
                history.record_validated_abort(index, &results, error.operation_index, now.0);
            }
            answer => history.record_answer(index, answer.map(|_| &results[..]), now.0),
        }
    }

    fn finish(self) {}
}
