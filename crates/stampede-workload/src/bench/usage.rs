//! What the servers consume during a run.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::join_all;
use stampede_local::fetch_path;

use super::{Deployment, RunResult};
use crate::load::cpu::read_process_cpu_time;

/// A paused server never answers. The timeout grows with the number of concurrent requests.
const METRICS_TIMEOUT: Duration = Duration::from_secs(1);
const METRICS_TIMEOUT_PER_SERVER: Duration = Duration::from_millis(5);
/// The counters, without `stampede_` and `_total`, whose growth the report lists.
const REPORTED_COUNTERS: [&str; 6] =
    ["checkpoints", "disk_synced_bytes", "sent_bytes", "shed_requests", "socket_writes", "turns"];

/// The counters of all servers at one instant.
#[derive(Default)]
pub struct Usage {
    /// The CPU time of all threads of each local process, by pid.
    cpu_times: BTreeMap<u32, Duration>,
    /// The metrics of each server that answered, by its address.
    metrics: BTreeMap<String, String>,
}

impl Usage {
    /// Reads `/proc` for local servers, and `/metrics` for all.
    pub async fn read_counters(deployment: &Deployment) -> Self {
        let local = deployment.local.as_ref().map(|(cluster, _)| cluster);
        let pids = local.iter().flat_map(|cluster| cluster.get_servers()).map(|server| server.pid);
        let cpu_times = pids.filter_map(|pid| Some((pid, read_process_cpu_time(pid)?))).collect();
        let credentials = local.and_then(|cluster| cluster.get_credentials());
        let servers = deployment.client.get_routing().await.unwrap_or_default().servers;
        let timeout = METRICS_TIMEOUT + METRICS_TIMEOUT_PER_SERVER * servers.len() as u32;
        let fetch_metrics = async |address: String| {
            let request = fetch_path(&address, "/metrics", credentials);
            let (_, text) = tokio::time::timeout(timeout, request).await.ok()?.ok()?;
            Some((address, text))
        };
        let answers =
            join_all(servers.into_values().map(|server| fetch_metrics(server.http_address)));
        Self { cpu_times, metrics: answers.await.into_iter().flatten().collect() }
    }

    /// Adds the growth since `start` to `result`.
    pub fn report_growth(&self, start: &Self, result: &mut RunResult) {
        let local_times = (self.cpu_times.iter())
            .filter_map(|(pid, time)| time.checked_sub(*start.cpu_times.get(pid)?));
        let reported_time =
            self.compute_growth(start, "cpu_seconds").map(Duration::try_from_secs_f64);
        result.server_cpu_time =
            local_times.reduce(|sum, time| sum + time).or(reported_time.and_then(Result::ok));
        let counters: serde_json::Map<_, _> = (REPORTED_COUNTERS.into_iter())
            .filter_map(|name| {
                Some((name.into(), (self.compute_growth(start, name)? as u64).into()))
            })
            .collect();
        if !counters.is_empty() {
            result.add_detail("server_counters", counters);
        }
    }

    /// Sums over the servers. Returns `None` if one stopped or restarted, rather than too little.
    fn compute_growth(&self, start: &Self, counter: &str) -> Option<f64> {
        let prefix = format!("stampede_{counter}_total ");
        let parse_counter = |text: &str| {
            text.lines().find_map(|line| line.strip_prefix(&prefix))?.parse::<f64>().ok()
        };
        let compute_difference = |(end, start): (&String, &String)| {
            Some(parse_counter(end)? - parse_counter(start)?).filter(|&growth| growth >= 0.0)
        };
        if self.metrics.is_empty() || self.metrics.keys().ne(start.metrics.keys()) {
            return None;
        }
        self.metrics.values().zip(start.metrics.values()).map(compute_difference).sum()
    }
}
