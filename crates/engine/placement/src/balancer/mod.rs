//! Moves primaries away from overloaded workers.
//!
//! A load step may have reached other servers too, which their last reports do not show. So the
//! balancer asks those that a plan involves for new reports, and then plans all moves at once. A server
//! that does not answer in time is probably busy, and receives nothing.

mod load_model;
mod plan;
mod rules;
mod spreader;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stampede_protocol::control::{ServerReport, WorkerLoad, WorkerReport};
use stampede_protocol::id::ServerId;
use stampede_protocol::time::Timestamp;

pub(crate) use self::plan::would_add_load;
use self::plan::{Plan, Transfer};
use self::rules::is_overloaded;
pub use self::rules::{BUSY_FRACTION, is_hot, is_slow_under_load};
pub use self::spreader::{Spreader, WorkerMove};
use crate::cluster::Cluster;

/// Load is the cause only if a worker has this multiple of the median worker's. One that is merely
/// preempted, or waits for a slow network, looks just as busy, and stays so whatever it gives up.
const MIN_MEDIAN_FACTOR: f32 = 1.4;
/// Most workers may be saturated, so one that has had no idle time for a while needs no such proof.
pub const FULL_BUSY_FRACTION: f32 = 0.98;
/// A server that a plan involves is asked for a report if its last one is older than this, or than an
/// overload.
const MAX_REPORT_AGE: Duration = Duration::from_millis(100);
/// The longest time that a decision waits for those reports, and the shortest between two decisions.
const DECISION_INTERVAL: Duration = Duration::from_millis(25);

/// The overloaded workers of one server.
struct Overload {
    since: Timestamp,
    /// Their last reports, until a decision uses them.
    workers: Vec<WorkerReport>,
}

/// The reports that a decision awaits.
struct ReportRequest {
    /// Earlier reports are stale.
    min_report_time: Timestamp,
    awaited_servers: BTreeSet<ServerId>,
}

/// The overloaded servers, and the next decision.
#[derive(Default)]
pub(crate) struct Balancer {
    overloads: BTreeMap<ServerId, Overload>,
    decision_at: Option<Timestamp>,
    last_decision_at: Timestamp,
    report_request: Option<ReportRequest>,
}

impl Balancer {
    /// Schedules a decision if `report` shows a worker that moves might relieve.
    pub fn handle_report(&mut self, cluster: &Cluster, report: ServerReport) {
        let (source, mut workers) = (report.info.id, report.workers);
        if let Some(ReportRequest { awaited_servers, .. }) = &mut self.report_request
            && awaited_servers.remove(&source)
            && awaited_servers.is_empty()
        {
            self.decision_at = Some(cluster.now);
        }
        workers.retain(|worker| is_overloaded(&worker.load));
        if !workers.is_empty() {
            let median_rate = compute_median_work_rate(cluster);
            workers.retain(|worker| has_excess_load(&worker.load, median_rate));
        }
        if workers.is_empty() {
            self.overloads.remove(&source);
            return;
        }
        tracing::debug!(server = %source, load = ?workers[0].load, "a worker is overloaded");
        let since = self.overloads.get(&source).map_or(cluster.now, |overload| overload.since);
        self.overloads.insert(source, Overload { since, workers });
        self.decision_at.get_or_insert(cluster.now.max(self.last_decision_at + DECISION_INTERVAL));
    }

    pub fn get_deadline(&self) -> Timestamp {
        self.decision_at.unwrap_or(Timestamp::NEVER)
    }

    /// Returns the moves to start, if a decision is due. A copy is expected to reach `copy_rate` bytes
    /// per second.
    pub fn poll_moves(
        &mut self,
        cluster: &Cluster,
        copy_rate: f64,
        request_report: impl FnMut(ServerId),
    ) -> Vec<Transfer> {
        let now = cluster.now;
        if self.decision_at.take_if(|time| *time <= now).is_none()
            || cluster.record.is_balancing_paused
        {
            return Vec::new();
        }
        let request = self.report_request.take();
        let min_report_time = request.as_ref().map(|request| request.min_report_time);
        let mut plan = Plan::new(cluster, copy_rate, min_report_time.unwrap_or_default());
        // The requested reports may have raised the median.
        let median_rate = compute_median_work_rate(cluster);
        for (&server, Overload { since, workers }) in &self.overloads {
            for worker in workers.iter().filter(|worker| has_excess_load(&worker.load, median_rate))
            {
                plan.relieve_worker(server, worker, now - *since);
            }
        }
        let overload_starts = self.overloads.values().map(|overload| overload.since);
        let min_report_time = overload_starts.fold(now - MAX_REPORT_AGE, Timestamp::max);
        let awaited_servers = find_stale_servers(cluster, &plan.transfers, min_report_time);
        if request.is_none() && !awaited_servers.is_empty() {
            awaited_servers.iter().copied().for_each(request_report);
            self.report_request = Some(ReportRequest { min_report_time, awaited_servers });
            self.decision_at = Some(now + DECISION_INTERVAL);
            return Vec::new();
        }
        self.last_decision_at = now;
        self.overloads.values_mut().for_each(|overload| overload.workers.clear());
        plan.transfers
    }
}

/// Returns whether load explains the overload of a worker, given the `median_rate` of all workers.
fn has_excess_load(load: &WorkerLoad, median_rate: f32) -> bool {
    load.work_rate >= MIN_MEDIAN_FACTOR * median_rate
        || load.is_saturated && load.busy_fraction >= FULL_BUSY_FRACTION
}

/// Returns the members and the targets of `transfers` that have not reported since `min_report_time`.
fn find_stale_servers(
    cluster: &Cluster,
    transfers: &[Transfer],
    min_report_time: Timestamp,
) -> BTreeSet<ServerId> {
    let servers = transfers.iter().flat_map(|transfer| {
        let members = cluster.get_partition(transfer.partition).route.replicas.iter();
        members.copied().chain([transfer.step.target])
    });
    servers.filter(|id| cluster.servers[id].reported_at < min_report_time).collect()
}

/// The result is infinite if no running server has reported, as after a stall of the planner's own server.
fn compute_median_work_rate(cluster: &Cluster) -> f32 {
    let running = cluster.servers.values().filter(|server| !server.is_down(cluster.now));
    let mut rates: Vec<_> =
        running.flat_map(|server| &server.workers).map(|load| load.work_rate).collect();
    let Some(last_index) = rates.len().checked_sub(1) else { return f32::INFINITY };
    *rates.select_nth_unstable_by(last_index / 2, f32::total_cmp).1
}

#[cfg(test)]
mod tests {
    use stampede_protocol::routing::{RoutingTable, ServerInfo};

    use super::*;
    use crate::cluster::REPORT_TIMEOUT;
    use crate::record::ServerMode;

    #[test]
    fn decision_moves_nothing_if_every_server_is_down() {
        let (id, start) = (ServerId(1), Timestamp(1));
        let mut cluster =
            Cluster::new(std::iter::empty(), &RoutingTable::default(), 0, Duration::MAX, start);
        cluster.set_server(ServerInfo { id, ..ServerInfo::default() }, ServerMode::Active);
        let load = WorkerLoad { is_saturated: true, busy_fraction: 1.0, ..WorkerLoad::default() };
        cluster.get_server_mut(id).workers = vec![load];
        let workers = vec![WorkerReport { load, ..WorkerReport::default() }];
        let overloads = BTreeMap::from([(id, Overload { since: start, workers })]);
        let mut balancer = Balancer { overloads, decision_at: Some(start), ..Balancer::default() };

        cluster.now = start + REPORT_TIMEOUT;
        assert!(balancer.poll_moves(&cluster, 1.0, |_| {}).is_empty());
        assert_eq!(balancer.get_deadline(), Timestamp::NEVER);
    }
}
