//! What the servers consume during a run.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::join_all;
use serde_json::{Map, Value};
use stampede_local::fetch_path;
use stampede_protocol::admin::latency::{Stage, TransactionKind};

use super::{Deployment, RunResult};
use crate::load::cpu::read_process_cpu_time;

/// A paused server never answers. The timeout grows with the number of concurrent requests.
const METRICS_TIMEOUT: Duration = Duration::from_secs(1);
const METRICS_TIMEOUT_PER_SERVER: Duration = Duration::from_millis(5);
/// The counters, without `stampede_` and `_total`, whose growth the report lists.
const REPORTED_COUNTERS: [&str; 11] = [
    "checkpoints",
    "cut_reads",
    "device_written_bytes",
    "disk_synced_bytes",
    "disk_syncs",
    "locking_reads",
    "repeated_reads",
    "sent_bytes",
    "shed_requests",
    "socket_writes",
    "turns",
];

/// The counters of all servers at one instant.
#[derive(Default)]
pub struct Usage {
    /// The CPU time of all threads of each local process, by pid.
    cpu_times: BTreeMap<u32, Duration>,
    /// The CPU time of all proxies, if there are any.
    proxy_cpu_time: Option<Duration>,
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
        let proxies = deployment.proxies.iter();
        let proxy_cpu_time = (proxies.filter_map(|proxy| read_process_cpu_time(proxy.get_pid())))
            .reduce(|sum, time| sum + time);
        Self { cpu_times, proxy_cpu_time, metrics: answers.await.into_iter().flatten().collect() }
    }

    /// Adds the growth since `start` to `result`.
    pub fn report_growth(&self, start: &Self, result: &mut RunResult) {
        let local_times = (self.cpu_times.iter())
            .filter_map(|(pid, time)| time.checked_sub(*start.cpu_times.get(pid)?));
        let reported_time =
            self.compute_growth(start, "cpu_seconds_total").map(Duration::try_from_secs_f64);
        result.server_cpu_time =
            local_times.reduce(|sum, time| sum + time).or(reported_time.and_then(Result::ok));
        let get_total = |name| self.compute_growth(start, &format!("{name}_total"));
        let totals = collect_object(REPORTED_COUNTERS, |name| Some(get_total(name)? as u64));
        let stages = collect_object(TransactionKind::ALL, |kind| {
            collect_object(Stage::ALL, |stage| self.compute_stage_mean_ms(start, kind, stage))
        });
        let sync_mean_ms = (get_total("disk_sync_seconds").zip(get_total("disk_syncs")))
            .and_then(|(sum_s, count)| compute_ratio(1e3 * sum_s, count));
        let proxy_cores = self.proxy_cpu_time.zip(start.proxy_cpu_time).and_then(|(end, start)| {
            let duration = result.window.end - result.window.start;
            compute_ratio(end.saturating_sub(start).as_secs_f64(), duration.as_secs_f64())
        });
        for (name, value) in [
            ("proxy_cores", proxy_cores.map(Value::from)),
            ("server_counters", totals),
            ("server_stage_mean_ms", stages),
            ("disk_sync_mean_ms", sync_mean_ms.map(Value::from)),
        ] {
            result.details.extend(value.map(|value| (name.to_owned(), value)));
        }
    }

    /// Returns the value of `sample` on each server that has it, in the order of their addresses.
    pub(super) fn list_values(&self, sample: &str) -> Vec<f64> {
        self.metrics.values().filter_map(|text| parse_value(text, sample)).collect()
    }

    fn compute_stage_mean_ms(
        &self,
        start: &Self,
        kind: TransactionKind,
        stage: Stage,
    ) -> Option<f64> {
        let [sum_s, count] = ["sum", "count"].map(|suffix| {
            let labels = format!(r#"{{kind="{kind}",stage="{stage}"}}"#);
            self.compute_growth(start, &format!("transaction_stage_seconds_{suffix}{labels}"))
        });
        compute_ratio(1e3 * sum_s?, count?)
    }

    /// Sums over the servers. Returns `None` if one stopped or restarted, rather than too little.
    fn compute_growth(&self, start: &Self, sample: &str) -> Option<f64> {
        let compute_difference = |(end, start): (&String, &String)| {
            Some(parse_value(end, sample)? - parse_value(start, sample)?)
                .filter(|&growth| growth >= 0.0)
        };
        if self.metrics.is_empty() || self.metrics.keys().ne(start.metrics.keys()) {
            return None;
        }
        self.metrics.values().zip(start.metrics.values()).map(compute_difference).sum()
    }
}

fn parse_value(metrics: &str, sample: &str) -> Option<f64> {
    let prefix = format!("stampede_{sample} ");
    metrics.lines().find_map(|line| line.strip_prefix(&prefix))?.parse().ok()
}

/// Divides the I/O among the `server_counters` of a result by `commit_count`.
pub(super) fn compute_io_per_transaction(counters: &Value, commit_count: u64) -> Option<Value> {
    collect_object(["device_written_bytes", "sent_bytes", "socket_writes"], |name| {
        compute_ratio(counters[name].as_f64()?, commit_count as f64)
    })
}

/// Returns the quotient with three decimal places, unless `denominator` is zero.
fn compute_ratio(numerator: f64, denominator: f64) -> Option<f64> {
    (denominator > 0.0).then(|| (1e3 * numerator / denominator).round() / 1e3)
}

/// Returns a JSON object of the `keys` that have a value, unless none has.
fn collect_object<K: ToString + Copy, V: Into<Value>>(
    keys: impl IntoIterator<Item = K>,
    get_value: impl Fn(K) -> Option<V>,
) -> Option<Value> {
    let fields = keys.into_iter().filter_map(|key| Some((key.to_string(), get_value(key)?.into())));
    Some(Map::from_iter(fields)).filter(|object| !object.is_empty()).map(Value::Object)
}
