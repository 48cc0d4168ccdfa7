//! Measures how long partitions stop committing, with writes at 1 kHz on one client's clock.

use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use rand::rngs::SmallRng;
use stampede_client::{Commit, Failure, TransactionOptions};
use stampede_protocol::Transaction;
use stampede_protocol::id::PartitionId;
use stampede_protocol::time::Timestamp;

use super::Deployment;
use crate::error::BenchError;
use crate::load::{Load, LoadOptions, TransactionType};
use crate::sale::find_ids;
use crate::sale::rows::{KeyBytes, format_item_key};
use crate::session::{ClientSession, Plan, Workload};

pub(super) const PROBE_TABLE: &str = "bench.probes";
const PROBES_PER_S: u64 = 1000;
const MAX_PROBED_PARTITION_COUNT: usize = 8;

/// For each probed partition, the times at which its probes were acknowledged.
type CommitTimes = Arc<Mutex<Vec<Vec<Timestamp>>>>;

/// A thread that probes a few partitions until this value is dropped.
pub struct Probes {
    commit_times: CommitTimes,
    _load: Option<Load<()>>,
}

impl Probes {
    /// Probes `partitions`, or an evenly spaced sample of them that includes the last one.
    pub fn start(
        deployment: &Deployment,
        load_options: &LoadOptions,
        partitions: &[PartitionId],
    ) -> Result<Self, BenchError> {
        if partitions.is_empty() {
            return Ok(Self { commit_times: CommitTimes::default(), _load: None });
        }
        let step = partitions.len().div_ceil(MAX_PROBED_PARTITION_COUNT);
        // Generator processes that probe one partition should not contend for a row.
        let candidates = rand::random_range(0..u32::MAX / 2)..u32::MAX;
        let find_key = |&partition| {
            find_ids(candidates.clone(), format_item_key, &[partition], deployment.partition_count)
                .next()
        };
        let ids = partitions.iter().rev().step_by(step).filter_map(find_key);
        let keys: Vec<_> = ids.map(format_item_key).collect();
        let commit_times = Arc::new(Mutex::new(vec![Vec::new(); keys.len()]));
        let options = LoadOptions {
            rate: PROBES_PER_S * keys.len() as u64,
            is_periodic: true,
            send_interval: Duration::from_micros(250),
            ..load_options.clone()
        };
        let workload = ProbeWorkload {
            keys,
            next_index: 0,
            transaction: Transaction::new(),
            options: TransactionOptions::default(),
            commit_times: commit_times.clone(),
        };
        let session = ClientSession::new(&deployment.client_options, workload)?;
        Ok(Self { commit_times, _load: Some(Load::start(&options, vec![session])) })
    }

    /// Returns the longest time within `span`, which has ended, in which one partition
    /// acknowledged no probe.
    pub fn find_max_gap(&self, span: Range<Timestamp>) -> Duration {
        let gap = self.locate_max_gap(span);
        gap.end - gap.start
    }

    /// Returns the start and the end of the gap that [`Self::find_max_gap`] measures.
    pub fn locate_max_gap(&self, span: Range<Timestamp>) -> Range<Timestamp> {
        let commit_times = self.commit_times.lock().expect("a panic aborts the process");
        // The probing thread waits for the lock, so the search must not visit the whole run.
        let gaps = commit_times.iter().flat_map(|times| {
            let count_before = |bound| times.partition_point(|&time| time < bound);
            let inside = times[count_before(span.start)..count_before(span.end)].iter().copied();
            [span.start].into_iter().chain(inside.clone()).zip(inside.chain([span.end]))
        });
        let longest = gaps.max_by_key(|&(start, end)| end - start);
        longest.map_or(span.start..span.start, |(start, end)| start..end)
    }
}

struct ProbeWorkload {
    keys: Vec<KeyBytes>,
    next_index: usize,
    transaction: Transaction,
    options: TransactionOptions,
    commit_times: CommitTimes,
}

impl Workload for ProbeWorkload {
    /// An index into `keys`.
    type Request = usize;
    type Output = ();

    fn draw_request(&mut self, _: Timestamp, _: &mut SmallRng) -> (TransactionType, usize) {
        self.next_index = (self.next_index + 1) % self.keys.len();
        (TransactionType::Counter, self.next_index)
    }

    fn encode_request(&mut self, &index: &usize) -> Plan<'_> {
        self.transaction.clear();
        self.transaction.update((PROBE_TABLE, &self.keys[index])).add("count", 1);
        Plan::OneShot(&self.transaction, &self.options)
    }

    fn handle_outcome(&mut self, index: usize, outcome: &Result<Commit, Failure>, now: Timestamp) {
        if outcome.is_ok() {
            self.commit_times.lock().expect("a panic aborts the process")[index].push(now);
        }
    }

    fn finish(self) {}
}
