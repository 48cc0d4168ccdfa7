//! The figures that a benchmark prints, as text or as JSON.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use serde::Serialize;

use super::RunResult;
use super::usage::compute_io_per_transaction;
use crate::load::{FeedKind, Quantiles, TransactionType};
use crate::sale::FeedContents;

/// A run is void if the generator sent more than 1% of its transactions this late.
const MAX_LAG_P99_MS: f64 = 5.0;

/// Converts a duration to the unit of reports.
pub fn convert_to_ms(duration: Duration) -> f64 {
    duration.as_micros() as f64 / 1000.0
}

/// The figures of one change feed.
#[derive(Clone, Debug, Serialize)]
pub struct FeedReport {
    change_count: u64,
    lost_count: u64,
    error_count: u64,
    /// `None` if no sampled change was delivered.
    lag_ms: Option<Quantiles>,
}

fn summarize_feeds(result: &RunResult) -> BTreeMap<FeedKind, FeedReport> {
    let summarize_feed = |(&feed, contents): (&FeedKind, &FeedContents)| {
        let FeedContents { change_count, lost_count, error_count, .. } = *contents;
        let lag = &result.statistics.feed_lags[feed as usize];
        let lag_ms = (!lag.is_empty()).then(|| lag.compute_quantiles_ms());
        (feed, FeedReport { change_count, lost_count, error_count, lag_ms })
    };
    result.feeds.iter().map(summarize_feed).collect()
}

/// The summary of a [`RunResult`].
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// The name of the scenario.
    pub scenario: String,
    /// The length of the measured window.
    pub duration_s: f64,
    /// The arrivals per second.
    pub offered_per_s: u64,
    /// The commits of all types per second.
    pub committed_per_s: f64,
    /// The committed checkouts per second.
    pub checkouts_per_s: f64,
    /// The number of transactions with a false condition, such as "sold out".
    pub rejected_count: u64,
    /// The share of transactions that were shed, timed out or ended with another error.
    pub failed_fraction: f64,
    /// The number of failures by error code.
    pub errors: BTreeMap<String, u64>,
    /// From the intended send time to the final outcome.
    pub latency_ms: BTreeMap<TransactionType, Quantiles>,
    /// From a checkout's acknowledgement to the delivery of its changes, in the feed with the higher p99.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub feed_lag_ms: Option<Quantiles>,
    /// The figures of each feed.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub feeds: BTreeMap<FeedKind, FeedReport>,
    /// Whether `bound_misses` is empty.
    pub within_bound: bool,
    /// The conditions of the bound that the run has missed.
    pub bound_misses: Vec<String>,
    /// The CPU time of all servers per committed transaction.
    pub server_cpu_us_per_transaction: Option<f64>,
    /// The longest time between two committed probes of one partition.
    pub max_commit_gap_ms: f64,
    /// The largest number of attempts of one transaction.
    pub max_attempts: u32,
    /// The attempts of checkouts.
    pub checkout_attempts: Quantiles,
    /// From the intended to the actual send time.
    pub generator_lag_ms: Quantiles,
    /// Whether the generator lagged, or a generator process is missing.
    pub void: bool,
    /// `None` if the audit has not run.
    pub audit_passed: Option<bool>,
    /// Why the audit failed.
    pub audit_violations: Vec<String>,
    /// The scenario's own figures.
    #[serde(flatten)]
    pub details: serde_json::Map<String, serde_json::Value>,
}

impl Report {
    /// Summarizes `result`.
    pub fn new(result: &RunResult) -> Self {
        let statistics = &result.statistics;
        let duration_s = (result.window.end - result.window.start).as_secs_f64();
        let compute_rate = |count: u64| (count as f64 / duration_s.max(f64::EPSILON)).round();
        // Throughput counts what ended in the window, so a backlog that drains later adds nothing.
        let ended = statistics.sum_timeline(result.window.clone());
        let committed_count = ended.compute_total().committed_count;
        let types = TransactionType::ALL.into_iter().zip(&statistics.types);
        let arrived = statistics.sum_arrivals();
        let (feeds, mut bound_misses) =
            (summarize_feeds(result), result.bound.list_misses(&arrived));
        for (name, feed) in &feeds {
            bound_misses.extend((feed.lost_count > 0).then(|| format!("{name}_feed_lost_changes")));
            bound_misses.extend(feed.lag_ms.is_none().then(|| format!("{name}_feed_lag_unknown")));
        }
        let feed_lags = feeds.values().filter_map(|feed| feed.lag_ms);
        let generator_lag_ms = statistics.lag.compute_quantiles_ms();
        let violations = result.find_violations();
        let mut details = result.details.clone();
        let counters = details.get("server_counters");
        if let Some(io) =
            counters.and_then(|counters| compute_io_per_transaction(counters, committed_count))
        {
            details.insert("server_counters_per_transaction".to_owned(), io);
        }
        Self {
            scenario: result.scenario.clone(),
            duration_s,
            offered_per_s: result.offered_rate,
            committed_per_s: compute_rate(committed_count),
            checkouts_per_s: compute_rate(ended.checkouts.committed_count),
            rejected_count: arrived.compute_total().rejected_count,
            failed_fraction: arrived.compute_total().compute_failed_fraction(),
            errors: (statistics.error_counts.iter())
                .map(|(code, &count)| (code.to_string(), count))
                .collect(),
            latency_ms: (types.filter(|(_, outcomes)| outcomes.get_count() > 0))
                .map(|(name, outcomes)| (name, outcomes.latency.compute_quantiles_ms()))
                .collect(),
            feed_lag_ms: feed_lags.max_by(|first, second| first.p99.total_cmp(&second.p99)),
            feeds,
            within_bound: bound_misses.is_empty(),
            bound_misses,
            server_cpu_us_per_transaction: (result.server_cpu_time)
                .map(|time| (time.as_nanos() / u128::from(committed_count.max(1))) as f64 / 1000.0),
            max_commit_gap_ms: convert_to_ms(result.max_commit_gap),
            max_attempts: statistics.max_attempt_count,
            checkout_attempts: statistics.checkout_attempts.compute_quantiles(1.0),
            generator_lag_ms,
            void: generator_lag_ms.p99 > MAX_LAG_P99_MS
                || result.load_shards.len() < result.generator_count as usize,
            audit_passed: violations.as_ref().map(Vec::is_empty),
            audit_violations: violations.unwrap_or_default(),
            details,
        }
    }

    /// Describes throughput, latency and CPU time on one line.
    pub fn format_summary(&self) -> String {
        let latency = self.latency_ms.get(&TransactionType::Checkout).copied().unwrap_or_default();
        let reads = TransactionType::READS.iter().filter_map(|read| self.latency_ms.get(read));
        let optional_figures = [
            reads
                .map(|read| read.p99)
                .reduce(f64::max)
                .map(|p99| format!("read p99 {p99:.1} ms, ")),
            self.feed_lag_ms.map(|lag| format!("feed lag p99 {:.0} ms, ", lag.p99)),
            self.server_cpu_us_per_transaction.map(|time| format!("{time:.1} us CPU, ")),
        ];
        format!(
            "{} tx/s offered, {} committed, checkout p99 {:.1} ms, p99.9 {:.1} ms, {}{:.3}% failed: {}",
            self.offered_per_s,
            self.committed_per_s,
            latency.p99,
            latency.p999,
            String::from_iter(optional_figures.into_iter().flatten()),
            self.failed_fraction * 100.0,
            self.get_verdict(),
        )
    }

    fn get_verdict(&self) -> String {
        match (self.void, self.within_bound) {
            (true, _) => "void (the generator lagged or is incomplete)".to_owned(),
            (false, true) => "within the bound".to_owned(),
            (false, false) => format!("outside the bound ({})", self.bound_misses.join(", ")),
        }
    }
}

/// Returns one line for each field of an object of objects, and one line for any other value.
fn format_detail(value: &serde_json::Value) -> Vec<String> {
    match value.as_object().filter(|object| object.values().any(|field| field.is_object())) {
        Some(object) => object.iter().map(|(name, field)| format!("{name} {field}")).collect(),
        None => vec![value.to_string()],
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { scenario, offered_per_s, duration_s, .. } = self;
        writeln!(formatter, "{scenario}: {offered_per_s} tx/s offered for {duration_s:.1} s\n")?;
        writeln!(
            formatter,
            "{:<14}{:>10}{:>10}{:>10}{:>10}",
            "latency (ms)", "p50", "p99", "p99.9", "max"
        )?;
        let latencies = self.latency_ms.iter().map(|(name, latency)| (name.to_string(), latency));
        let feed_lags = self
            .feeds
            .iter()
            .filter_map(|(name, feed)| Some((format!("{name} feed"), feed.lag_ms.as_ref()?)));
        let latencies = latencies.chain(feed_lags);
        for (name, latency) in latencies.chain([("generator lag".into(), &self.generator_lag_ms)]) {
            let Quantiles { p50, p99, p999, max } = latency;
            writeln!(formatter, "{name:<14}{p50:>10.2}{p99:>10.2}{p999:>10.2}{max:>10.2}")?;
        }
        let errors = self.errors.iter().map(|(code, count)| format!(", {count} {code}"));
        let mut rows = vec![
            ("committed_per_s", self.committed_per_s.to_string()),
            ("checkouts_per_s", self.checkouts_per_s.to_string()),
            ("rejected_count", self.rejected_count.to_string()),
            (
                "failed_fraction",
                format!("{:.6}{}", self.failed_fraction, String::from_iter(errors)),
            ),
            ("max_commit_gap_ms", self.max_commit_gap_ms.to_string()),
            ("max_attempts", self.max_attempts.to_string()),
        ];
        let cpu_time = self.server_cpu_us_per_transaction;
        rows.extend(cpu_time.map(|time| ("server_cpu_us_per_transaction", time.to_string())));
        for (name, value) in &self.details {
            let labels = std::iter::once(name.as_str()).chain(std::iter::repeat(""));
            rows.extend(labels.zip(format_detail(value)));
        }
        if self.void || self.latency_ms.contains_key(&TransactionType::Checkout) {
            rows.push(("verdict", self.get_verdict()));
        }
        rows.push(match self.audit_passed {
            Some(true) => ("audit", "passed".to_owned()),
            Some(false) => ("audit", format!("FAILED: {}", self.audit_violations.join("; "))),
            None => ("audit", "not run".to_owned()),
        });
        rows.iter().try_for_each(|(name, value)| write!(formatter, "\n{name:<32}{value}"))
    }
}
