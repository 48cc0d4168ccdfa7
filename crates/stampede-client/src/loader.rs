//! Bulk loading.
//!
//! The client's limit for each server paces the batches by their size, so a slow server slows only its own.
//! The bounds here limit the loader's memory.

use std::mem;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use rustc_hash::FxHashSet;
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::id::PartitionId;
use stampede_protocol::limits::MAX_OPERATION_COUNT;
use stampede_protocol::result::read_get_result;
use stampede_protocol::{Operation, RowRef, Transaction};
use tokio::sync::mpsc;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{Client, Failure, Status, StatusQuery, TransactionOptions};

/// The bytes that the batches of all partitions may hold before they are sent.
const BUFFER_BYTES: usize = 128 << 20;
/// A worker executes a batch in one step, so a larger one would delay other transactions.
const MAX_BATCH_BYTES: usize = 64 << 10;
/// The batches that may be sent, or wait for the limit of their server.
const MAX_RUNNING_COUNT: usize = 128;
/// Enough to cover the round trip when all rows go to one partition.
const MAX_PARTITION_BATCH_COUNT: usize = 16;
/// A load fails once a batch has run for this long, and no other batch has committed meanwhile.
pub const BATCH_TIMEOUT: Duration = Duration::from_secs(60);
/// The delay before a batch runs again doubles from the first of these to the second.
const RETRY_DELAYS: (Duration, Duration) = (Duration::from_millis(50), Duration::from_secs(1));

/// Tests an operation against the stored row that it addresses.
type RowCheck = fn(&Operation, RowRef) -> Result<(), Error>;

/// Writes many rows as concurrent single-partition transactions, in bounded memory.
///
/// The operations on one row apply in the order in which they were added. The load as a
/// whole is not atomic: after an error, any of the batches may have committed.
#[derive(Debug)]
pub struct Loader {
    executor: BatchExecutor,
    allows_oversized_rows: bool,
    /// Indexed by partition id.
    partitions: Vec<PartitionQueue>,
    batch_bytes: usize,
    running_count: usize,
    result_sender: mpsc::UnboundedSender<Result<CommittedBatch, Error>>,
    /// Dropping it ends the running batches.
    result_receiver: mpsc::UnboundedReceiver<Result<CommittedBatch, Error>>,
    /// The rows of the running batches. Batches can commit in any order, so they share no row.
    running_row_hashes: FxHashSet<u64>,
    committed_count: u64,
}

#[derive(Clone, Debug, Default)]
struct PartitionQueue {
    batch: Transaction,
    /// The row of each operation of `batch`.
    row_hashes: Vec<u64>,
    running_count: usize,
}

#[derive(Debug)]
struct CommittedBatch {
    partition_index: usize,
    row_hashes: Vec<u64>,
}

/// Runs the batches of one load.
#[derive(Clone, Debug)]
struct BatchExecutor {
    client: Client,
    /// If set, batches read their rows instead of executing.
    row_check: Option<RowCheck>,
    last_commit_time: Arc<Mutex<Instant>>,
}

impl Loader {
    /// Creates a loader once `client` has reached its cluster.
    pub async fn new(client: Client) -> Result<Self, Error> {
        let partition_count = usize::from(client.get_partition_count().await?);
        let last_commit_time = Arc::new(Mutex::new(client.get_runtime().read_clock()));
        let (result_sender, result_receiver) = mpsc::unbounded_channel();
        Ok(Self {
            executor: BatchExecutor { client, row_check: None, last_commit_time },
            allows_oversized_rows: false,
            partitions: vec![PartitionQueue::default(); partition_count],
            batch_bytes: (BUFFER_BYTES / partition_count).min(MAX_BATCH_BYTES),
            running_count: 0,
            result_sender,
            result_receiver,
            running_row_hashes: FxHashSet::default(),
            committed_count: 0,
        })
    }

    /// Creates a loader that writes nothing. It reads the row of each operation, passes it to
    /// `row_check` if it exists, and reports an error of that function like one of a batch.
    pub async fn new_dry_run(client: Client, row_check: RowCheck) -> Result<Self, Error> {
        let mut loader = Self::new(client).await?;
        loader.executor.row_check = Some(row_check);
        Ok(loader)
    }

    /// Accepts the `put`s of rows that release 0.2.0 has stored above the limit. Each needs the capability `admin`.
    #[doc(hidden)]
    pub fn allow_oversized_rows(&mut self) {
        self.allows_oversized_rows = true;
    }

    /// Queues each operation of `operations`, independently of the others. Waits while too many
    /// batches are running, and reports the error of any earlier batch.
    pub async fn add(&mut self, operations: &Transaction) -> Result<(), Error> {
        for operation in operations.iterate() {
            if let Some(index) = self.push_operation(&operation) {
                self.send_batch(index).await?;
            }
        }
        Ok(())
    }

    /// Like [`Self::add`], but one transaction executes all `operations`, unless the server finds it too large.
    /// They must share a partition key, and number at most [`MAX_OPERATION_COUNT`].
    #[doc(hidden)]
    pub async fn add_in_one_batch(&mut self, operations: &Transaction) -> Result<(), Error> {
        let Some(first) = operations.iterate().next() else { return Ok(()) };
        let index = usize::from(PartitionId::from_key(first.key, self.partitions.len() as u16).0);
        let queued_count = self.partitions[index].batch.get_operation_count();
        if queued_count + operations.get_operation_count() > MAX_OPERATION_COUNT {
            self.send_batch(index).await?;
        }
        let mut is_full = false;
        for operation in operations.iterate() {
            is_full |= self.push_operation(&operation).is_some();
        }
        if is_full { self.send_batch(index).await } else { Ok(()) }
    }

    /// Sends the remaining operations and waits for every batch. Returns the number of operations.
    pub async fn finish(&mut self) -> Result<u64, Error> {
        for index in 0..self.partitions.len() {
            if self.partitions[index].batch.get_operation_count() > 0 {
                self.send_batch(index).await?;
            }
        }
        while self.running_count > 0 {
            self.join_batch().await?;
        }
        Ok(self.committed_count)
    }

    /// Returns the number of operations that are known to have committed.
    pub fn get_committed_count(&self) -> u64 {
        self.committed_count
    }

    /// Returns the index of the operation's partition if its batch is now full.
    fn push_operation(&mut self, operation: &Operation) -> Option<usize> {
        let partition = PartitionId::from_key(operation.key, self.partitions.len() as u16);
        let PartitionQueue { batch, row_hashes, .. } =
            &mut self.partitions[usize::from(partition.0)];
        row_hashes.push(xxh3_64_with_seed(operation.sort_key, xxh3_64(operation.group)));
        batch.push(operation);
        let is_full = batch.as_bytes().len() >= self.batch_bytes
            || batch.get_operation_count() == MAX_OPERATION_COUNT;
        is_full.then_some(usize::from(partition.0))
    }

    fn can_send_batch(&self, queue: &PartitionQueue) -> bool {
        let is_running = |hash| self.running_row_hashes.contains(hash);
        self.running_count < MAX_RUNNING_COUNT
            && queue.running_count < MAX_PARTITION_BATCH_COUNT
            && (queue.running_count == 0 || !queue.row_hashes.iter().any(is_running))
    }

    async fn send_batch(&mut self, index: usize) -> Result<(), Error> {
        while !self.can_send_batch(&self.partitions[index]) {
            self.join_batch().await?;
        }
        let queue = &mut self.partitions[index];
        queue.running_count += 1;
        let (mut batch, row_hashes) =
            (mem::take(&mut queue.batch), mem::take(&mut queue.row_hashes));
        batch.set_allow_oversized_rows(self.allows_oversized_rows && batch.has_oversized_row());
        self.running_row_hashes.extend(&row_hashes);
        self.running_count += 1;
        let (executor, sender) = (self.executor.clone(), self.result_sender.clone());
        self.executor.client.get_runtime().spawn_task(Box::pin(async move {
            tokio::select! {
                biased;
                () = sender.closed() => {}
                result = executor.execute_batch(&batch) => {
                    let committed = CommittedBatch { partition_index: index, row_hashes };
                    _ = sender.send(result.map(|()| committed));
                }
            }
        }));
        Ok(())
    }

    async fn join_batch(&mut self) -> Result<(), Error> {
        let result = if self.running_count > 0 { self.result_receiver.recv().await } else { None };
        let Some(result) = result else {
            return Err(Error::new(ErrorCode::OutcomeUnknown, "an earlier batch did not finish"));
        };
        self.running_count -= 1;
        let CommittedBatch { partition_index, row_hashes } = result?;
        self.partitions[partition_index].running_count -= 1;
        self.committed_count += row_hashes.len() as u64;
        for hash in &row_hashes {
            self.running_row_hashes.remove(hash);
        }
        Ok(())
    }
}

impl BatchExecutor {
    /// Runs `batch` until it commits, or until the load has made no progress for [`BATCH_TIMEOUT`].
    async fn execute_batch(&self, batch: &Transaction) -> Result<(), Error> {
        let runtime = self.client.get_runtime();
        let (start_time, mut retry_delay) = (runtime.read_clock(), RETRY_DELAYS.0);
        let gets = self.row_check.map(|_| create_gets(batch));
        let mut timeout = BATCH_TIMEOUT;
        loop {
            let options = TransactionOptions::default().with_timeout(timeout);
            let failure =
                match self.client.execute_with(gets.as_ref().unwrap_or(batch), &options).await {
                    Ok(commit) => {
                        if let Some(row_check) = self.row_check {
                            check_rows(batch, &commit.results, row_check)
                                .map_err(|failure| failure.error)?;
                        }
                        break;
                    }
                    Err(failure) => failure,
                };
            // The rows that a batch reads or replaces count toward a limit, and only the server knows their size.
            if failure.error.code == ErrorCode::LimitExceeded && batch.get_operation_count() > 1 {
                return self.execute_halves(batch).await;
            } else if failure.error.code == ErrorCode::OutcomeUnknown {
                match self.settle_batch(&failure, start_time).await {
                    Some(Status::Committed) => break,
                    Some(Status::Aborted { .. }) => {}
                    _ => return Err(failure.error),
                }
            } else if !failure.is_retryable() {
                return Err(failure.error);
            }
            runtime.start_timer(retry_delay).await;
            retry_delay = (2 * retry_delay).min(RETRY_DELAYS.1);
            timeout = self.compute_remaining_time(start_time).ok_or(failure.error)?;
        }
        *self.last_commit_time.lock().expect("no holder panics") = runtime.read_clock();
        Ok(())
    }

    async fn execute_halves(&self, batch: &Transaction) -> Result<(), Error> {
        let mut halves = [Transaction::new(), Transaction::new()];
        let split_index = find_split_index(batch);
        for (index, operation) in batch.iterate().enumerate() {
            halves[usize::from(index >= split_index)].push(&operation);
        }
        for half in &mut halves {
            half.set_allow_oversized_rows(batch.allows_oversized_rows());
            Box::pin(self.execute_batch(half)).await?;
        }
        Ok(())
    }

    /// Queries the outcome of the batch that has ended with `failure`, while the load makes progress.
    async fn settle_batch(&self, failure: &Failure, start_time: Instant) -> Option<Status> {
        loop {
            let query = StatusQuery::Id(failure.transaction_id?);
            let timeout = self.compute_remaining_time(start_time)?;
            match self.client.get_status_with(query, Some(timeout)).await {
                Err(error) if error.code.is_retryable() => {
                    self.client.get_runtime().start_timer(RETRY_DELAYS.0).await;
                }
                result => return result.ok(),
            }
        }
    }

    /// Returns the timeout of the next request of a batch from `start_time`, or `None` if the load must fail.
    fn compute_remaining_time(&self, start_time: Instant) -> Option<Duration> {
        let progress_time =
            start_time.max(*self.last_commit_time.lock().expect("no holder panics"));
        let elapsed = self.client.get_runtime().measure_elapsed(progress_time);
        // A shorter request would time out, and hide the error that has delayed the batch.
        BATCH_TIMEOUT.checked_sub(elapsed).filter(|&timeout| timeout >= RETRY_DELAYS.1)
    }
}

/// Returns the index nearest to the middle of `batch` at which the partition key changes, or else the middle.
fn find_split_index(batch: &Transaction) -> usize {
    let middle = batch.get_operation_count() / 2;
    let pairs = batch.iterate().zip(batch.iterate().enumerate().skip(1));
    let indexes =
        pairs.filter_map(|(previous, (index, next))| (previous.key != next.key).then_some(index));
    indexes.min_by_key(|index| index.abs_diff(middle)).unwrap_or(middle)
}

fn create_gets(batch: &Transaction) -> Transaction {
    let mut gets = Transaction::new();
    for Operation { table, key, sort_key, .. } in batch.iterate() {
        gets.get((&*String::from_utf8_lossy(table), key, sort_key));
    }
    gets
}

/// `results` are those of [`create_gets`] for `batch`.
fn check_rows(batch: &Transaction, mut results: &[u8], row_check: RowCheck) -> Result<(), Failure> {
    for operation in batch.iterate() {
        if let Some(stored) = read_get_result(&mut results)? {
            row_check(&operation, stored.row)?;
        }
    }
    Ok(())
}
