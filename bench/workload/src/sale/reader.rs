//! Runs many independent reads at the highest throughput, for audits.

use std::time::{Duration, Instant};

use stampede_client::{Client, Commit, Failure};
use stampede_protocol::id::PartitionId;
use stampede_protocol::{OperationResult, Transaction};
use tokio::task::JoinSet;

use crate::error::BenchError;

const MAX_BATCH_OPERATION_COUNT: usize = 64;
const MAX_RUNNING_BATCH_COUNT: usize = 64;
const RETRY_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_DELAY: Duration = Duration::from_millis(50);

/// The reads of one partition, and the id that each concerns.
#[derive(Clone, Default)]
struct Batch {
    transaction: Transaction,
    ids: Vec<u32>,
}

/// The ids of a batch, and the result for each.
type BatchResults = (Vec<u32>, Vec<OperationResult>);

/// Groups reads by partition, and pipelines each group as one single-partition transaction.
pub struct BulkReader<'a, Handler> {
    client: &'a Client,
    /// Indexed by partition.
    open_batches: Vec<Batch>,
    running_batches: JoinSet<Result<BatchResults, Failure>>,
    handle_result: Handler,
}

impl<'a, Handler: FnMut(u32, OperationResult)> BulkReader<'a, Handler> {
    /// Creates a reader that passes the id and the result of each read to `handle_result`.
    pub async fn new(client: &'a Client, handle_result: Handler) -> Result<Self, BenchError> {
        let open_batches = vec![Batch::default(); client.get_partition_count().await?.into()];
        Ok(Self { client, open_batches, running_batches: JoinSet::new(), handle_result })
    }

    /// Queues the one read that `write_operation` adds, whose partition key is `key`.
    pub async fn add_read(
        &mut self,
        id: u32,
        key: &[u8],
        write_operation: impl FnOnce(&mut Transaction),
    ) -> Result<(), BenchError> {
        let index = usize::from(PartitionId::from_key(key, self.open_batches.len() as u16).0);
        let batch = &mut self.open_batches[index];
        write_operation(&mut batch.transaction);
        batch.ids.push(id);
        if batch.ids.len() == MAX_BATCH_OPERATION_COUNT {
            self.send_batch(index).await?;
        }
        Ok(())
    }

    /// Sends every queued read and waits for all results.
    pub async fn finish(mut self) -> Result<(), BenchError> {
        for index in 0..self.open_batches.len() {
            if !self.open_batches[index].ids.is_empty() {
                self.send_batch(index).await?;
            }
        }
        self.join_batches(0).await
    }

    async fn send_batch(&mut self, index: usize) -> Result<(), BenchError> {
        let Batch { transaction, ids } = std::mem::take(&mut self.open_batches[index]);
        let client = self.client.clone();
        self.running_batches.spawn(async move {
            Ok((
                ids,
                execute_with_retries(&client, &transaction).await?.decode_results(&transaction)?,
            ))
        });
        self.join_batches(MAX_RUNNING_BATCH_COUNT).await
    }

    async fn join_batches(&mut self, max_running_count: usize) -> Result<(), BenchError> {
        while self.running_batches.len() > max_running_count
            && let Some(outcome) = self.running_batches.join_next().await
        {
            let (ids, results) = outcome??;
            ids.into_iter().zip(results).for_each(|(id, result)| (self.handle_result)(id, result));
        }
        Ok(())
    }
}

/// The client passes `overloaded` on once its retry budget is spent, but an audit must finish.
async fn execute_with_retries(client: &Client, reads: &Transaction) -> Result<Commit, Failure> {
    let start = Instant::now();
    loop {
        match client.execute(reads).await {
            Err(failure) if failure.is_retryable() && start.elapsed() < RETRY_TIMEOUT => {
                tokio::time::sleep(RETRY_DELAY).await;
            }
            outcome => return outcome,
        }
    }
}
