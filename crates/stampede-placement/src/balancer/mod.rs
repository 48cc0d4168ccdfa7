//! Moves primaries away from overloaded workers.
//!
//! A load step reaches a partition's backups too, which their last reports may not show. So the
//! balancer first asks for new reports, and then plans all moves at once.

mod plan;
mod rules;
mod spreader;

use std::collections::BTreeMap;
use std::time::Duration;

use stampede_protocol::control::{ServerReport, WorkerReport};
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::time::Timestamp;

pub(crate) use self::plan::would_add_load;
use self::plan::{Plan, Transfer};
use self::rules::is_overloaded;
pub use self::rules::{BUSY_FRACTION, is_hot, is_slow_under_load};
pub use self::spreader::{Spreader, WorkerMove};
use crate::cluster::Cluster;
use crate::moves::PlannedMove;

/// Load is the cause only if a worker has this multiple of the median worker's. One that is merely
/// preempted, or waits for a slow network, looks just as busy, and stays so whatever it gives up.
const MIN_MEDIAN_FACTOR: f32 = 1.4;
/// Most workers may be saturated, so one that has had no idle time for a while needs no such proof.
const FULL_BUSY_FRACTION: f32 = 0.98;
/// A peer of an overloaded server is asked for a report if its last one is older than this.
const MAX_REPORT_AGE: Duration = Duration::from_millis(100);
/// How long a decision waits for those reports.
const DECISION_DELAY: Duration = Duration::from_millis(25);
/// The time that a finished move needs to show in the rates.
const SETTLE_DURATION: Duration = Duration::from_millis(250);

/// The overloaded workers of one server.
struct Overload {
    since: Timestamp,
    /// Their last reports, until a decision uses them.
    workers: Vec<WorkerReport>,
}

/// The overloaded servers, and the load on its way between servers.
#[derive(Default)]
pub(crate) struct Balancer {
    overloads: BTreeMap<ServerId, Overload>,
    decision_at: Option<Timestamp>,
    /// The moves that their targets' reports do not show yet.
    transfers: Vec<Transfer>,
}

impl Balancer {
    /// Schedules a decision if `report` shows a worker that moves might relieve.
    pub fn handle_report(
        &mut self,
        cluster: &Cluster,
        report: ServerReport,
        request_report: impl FnMut(ServerId),
    ) {
        let (source, mut workers) = (report.info.id, report.workers);
        self.transfers
            .retain(|transfer| transfer.step.target != source || !is_settled(cluster, transfer));
        workers.retain(|worker| is_overloaded(&worker.load));
        if !workers.is_empty() {
            let min_rate = MIN_MEDIAN_FACTOR * compute_median_work_rate(cluster);
            workers.retain(|WorkerReport { load, .. }| {
                load.work_rate >= min_rate
                    || load.is_saturated && load.busy_fraction >= FULL_BUSY_FRACTION
            });
        }
        if workers.is_empty() {
            self.overloads.remove(&source);
            return;
        }
        let create_overload = || Overload { since: cluster.now, workers: Vec::new() };
        let overload = self.overloads.entry(source).or_insert_with(create_overload);
        // Its rates still include a partition that has just left.
        let is_outdated = self.transfers.iter().any(|transfer| {
            transfer.source == source
                && cluster
                    .get_partition(transfer.partition)
                    .has_new_primary(SETTLE_DURATION, cluster.now)
        });
        if is_outdated {
            return;
        }
        let mut plan = Plan::new(cluster, &self.transfers);
        plan.add_source(source, &workers, cluster.now - overload.since);
        if plan.transfers.is_empty() {
            return;
        }
        overload.workers = workers;
        self.decision_at.get_or_insert(cluster.now + DECISION_DELAY);
        let peers = cluster.servers[&source].totals.shared_counts.keys().copied();
        let is_stale =
            |peer: &ServerId| cluster.now - cluster.servers[peer].reported_at > MAX_REPORT_AGE;
        peers.filter(is_stale).for_each(request_report);
    }

    pub fn get_deadline(&self) -> Timestamp {
        self.decision_at.unwrap_or(Timestamp::NEVER)
    }

    /// Returns the moves to start, if a decision is due.
    pub fn poll_moves(&mut self, cluster: &Cluster) -> Vec<(PartitionId, PlannedMove)> {
        if self.decision_at.take_if(|time| *time <= cluster.now).is_none() {
            return Vec::new();
        }
        let mut plan = Plan::new(cluster, &self.transfers);
        for (&source, overload) in &mut self.overloads {
            plan.add_source(
                source,
                &std::mem::take(&mut overload.workers),
                cluster.now - overload.since,
            );
        }
        self.transfers.extend(&plan.transfers);
        plan.transfers.iter().map(|transfer| (transfer.partition, transfer.step)).collect()
    }
}

fn compute_median_work_rate(cluster: &Cluster) -> f32 {
    let running = cluster.servers.values().filter(|server| !server.is_down(cluster.now));
    let mut rates: Vec<_> =
        running.flat_map(|server| &server.workers).map(|load| load.work_rate).collect();
    let median_index = (rates.len() - 1) / 2;
    *rates.select_nth_unstable_by(median_index, f32::total_cmp).1
}

fn is_settled(cluster: &Cluster, transfer: &Transfer) -> bool {
    let partition = cluster.get_partition(transfer.partition);
    partition.placement.active_move.is_none()
        && !partition.has_new_primary(SETTLE_DURATION, cluster.now)
}
