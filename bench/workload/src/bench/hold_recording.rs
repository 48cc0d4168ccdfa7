//! Runs stock holds against a real cluster and records their history.

use std::sync::{Arc, Mutex, MutexGuard};

use futures_util::{StreamExt, stream};
use rand::rngs::SmallRng;
use stampede_client::{Commit, Failure, TransactionOptions};
use stampede_protocol::Transaction;
use stampede_protocol::time::Timestamp;

use super::{Deployment, RunResult};
use crate::error::BenchError;
use crate::holds::{HoldGenerator, HoldHistory};
use crate::load::{Clock, Load, LoadOptions, TransactionType};
use crate::session::{ClientSession, Plan, Workload};

const CLIENT_COUNT: usize = 2;
const CONCURRENT_FINAL_READ_COUNT: usize = 256;

/// Clients that record one history.
pub struct HoldLoad {
    workload: HoldWorkload,
    /// The generator threads.
    pub load: Load<()>,
}

impl HoldLoad {
    /// Starts the clients, on keys that earlier runs are unlikely to have used.
    pub fn start(deployment: &Deployment, options: &LoadOptions) -> Result<Self, BenchError> {
        let generator = Arc::new(Mutex::new(HoldGenerator::new(rand::random())));
        let workload =
            HoldWorkload { generator, clock: options.clock, request: Default::default() };
        let create_session = |_| ClientSession::new(&deployment.client_options, workload.clone());
        let sessions = (0..CLIENT_COUNT).map(create_session).collect::<Result<_, _>>()?;
        Ok(Self { load: Load::start(options, sessions), workload })
    }

    /// Waits for the stop time of [`Self::load`], adds the statistics to `result`, and runs the final reads.
    pub async fn finish(
        self,
        deployment: &Deployment,
        result: &mut RunResult,
    ) -> Result<HoldHistory, BenchError> {
        result.statistics.merge(&self.load.finish().await?.0);
        let workload = &self.workload;
        let run_read = |request| async move {
            let index =
                workload.lock_generator().record_invocation(request, workload.clock.get_time().0);
            let (transaction, _) = workload.lock_generator().encode_request(index);
            let outcome = deployment.client.execute(&transaction).await;
            workload.lock_generator().record_outcome(index, &outcome, workload.clock.get_time().0);
        };
        let reads = workload.lock_generator().list_final_reads();
        stream::iter(reads).for_each_concurrent(CONCURRENT_FINAL_READ_COUNT, run_read).await;
        Ok(workload.lock_generator().get_history().clone())
    }
}

#[derive(Clone)]
struct HoldWorkload {
    generator: Arc<Mutex<HoldGenerator>>,
    clock: Clock,
    request: (Transaction, TransactionOptions),
}

impl HoldWorkload {
    fn lock_generator(&self) -> MutexGuard<'_, HoldGenerator> {
        self.generator.lock().expect("a panic aborts the process")
    }
}

impl Workload for HoldWorkload {
    /// The index of the event.
    type Request = usize;
    type Output = ();

    fn draw_request(&mut self, _: Timestamp, rng: &mut SmallRng) -> (TransactionType, usize) {
        let mut generator = self.lock_generator();
        let request = generator.draw_request(rng);
        (TransactionType::Checkout, generator.record_invocation(request, self.clock.get_time().0))
    }

    fn encode_request(&mut self, &index: &usize) -> Plan<'_> {
        let request = self.lock_generator().encode_request(index);
        self.request = request;
        Plan::OneShot(&self.request.0, &self.request.1)
    }

    fn handle_outcome(&mut self, index: usize, outcome: &Result<Commit, Failure>, _: Timestamp) {
        self.lock_generator().record_outcome(index, outcome, self.clock.get_time().0);
    }

    fn finish(self) {}
}
