//! The raw result of a run, which generator processes save and merge.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{BufReader, BufWriter, Write};
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stampede_protocol::time::Timestamp;

use super::Bound;
use crate::error::{BenchError, attribute_to};
use crate::load::{FeedKind, INTERVAL, Statistics};
use crate::sale::{FeedContents, Inventory, Ledger};

/// What one generator process, or several, measured and audited.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RunResult {
    /// The name of the scenario.
    pub scenario: String,
    /// The number of generator processes that share the run.
    pub generator_count: u32,
    /// The generator processes whose load is included.
    pub load_shards: BTreeSet<u32>,
    /// The generator processes whose share of the rows is included in `inventory`.
    pub audit_shards: BTreeSet<u32>,
    /// The Unix time in seconds at which the generator processes agreed to start.
    pub start_time_s: Option<u64>,
    /// The arrivals per second, over all generator processes.
    pub offered_rate: u64,
    /// The measured part of the run.
    pub window: Range<Timestamp>,
    /// The conditions that the run must meet.
    pub bound: Bound,
    /// The generator's measurements.
    pub statistics: Statistics,
    /// The CPU time of all servers during `window`, if it could be read.
    pub server_cpu_time: Option<Duration>,
    /// The longest time between two committed probes of one partition.
    pub max_commit_gap: Duration,
    /// What the clients were told.
    pub ledger: Ledger,
    /// What the database holds.
    pub inventory: Inventory,
    /// What each change feed has delivered.
    pub feeds: BTreeMap<FeedKind, FeedContents>,
    /// What the scenario's own checks found.
    pub violations: Vec<String>,
    /// The scenario's own fields of the report.
    pub details: serde_json::Map<String, serde_json::Value>,
}

impl RunResult {
    /// Adds a field to the report.
    pub fn add_detail(&mut self, name: &str, value: impl Into<serde_json::Value>) {
        self.details.insert(name.to_owned(), value.into());
    }

    /// Reads a file that [`Self::save_json`] wrote.
    pub fn read_json(path: &Path) -> Result<Self, BenchError> {
        let read_file = || Ok(serde_json::from_reader(BufReader::new(File::open(path)?))?);
        read_file().map_err(attribute_to(path))
    }

    /// Writes the result as JSON.
    pub fn save_json(&self, path: &Path) -> Result<(), BenchError> {
        let write_file = || {
            let mut output = BufWriter::new(File::create(path)?);
            serde_json::to_writer(&mut output, self)?;
            output.flush()
        };
        write_file().map_err(attribute_to(path))
    }

    /// Adds the result of another generator process, or of another step.
    pub fn merge(&mut self, other: Self) -> Result<(), BenchError> {
        let get_run = |result: &Self| {
            let has_load = !result.load_shards.is_empty();
            has_load.then(|| (result.start_time_s, result.offered_rate, result.window.clone()))
        };
        if (&self.scenario, self.generator_count) != (&other.scenario, other.generator_count)
            || get_run(self).zip(get_run(&other)).is_some_and(|(own, other)| own != other)
        {
            return Err(BenchError::InvalidOptions(
                "the results differ in scenario, generator count, start time, rate or duration"
                    .into(),
            ));
        }
        let repeated_shards = self.load_shards.intersection(&other.load_shards);
        if let Some(shard) =
            repeated_shards.chain(self.audit_shards.intersection(&other.audit_shards)).next()
        {
            return Err(BenchError::InvalidOptions(format!(
                "generator {shard} has two results for one step"
            )));
        }
        if let Some(run) = get_run(&other) {
            (self.start_time_s, self.offered_rate, self.window) = run;
            self.bound = other.bound;
        }
        self.load_shards.extend(other.load_shards);
        self.audit_shards.extend(other.audit_shards);
        self.statistics.merge(&other.statistics);
        self.server_cpu_time = self.server_cpu_time.or(other.server_cpu_time);
        self.max_commit_gap = self.max_commit_gap.max(other.max_commit_gap);
        self.ledger.merge(&other.ledger);
        self.inventory.merge(&other.inventory);
        for (&feed, contents) in &other.feeds {
            self.feeds.entry(feed).or_default().merge(contents);
        }
        self.violations.extend(other.violations);
        self.details.extend(other.details);
        Ok(())
    }

    /// Returns what the audit found, or `None` unless every generator process has audited its rows.
    pub fn find_violations(&self) -> Option<Vec<String>> {
        if self.audit_shards.len() != self.generator_count as usize {
            return None;
        }
        let mut violations = self.violations.clone();
        violations.extend(self.ledger.find_violations(&self.inventory));
        // Each generator process reads a part of each feed.
        if self.load_shards.len() == self.generator_count as usize {
            for (&feed, contents) in &self.feeds {
                violations.extend(contents.find_violations(feed, &self.ledger, &self.inventory));
            }
        }
        Some(violations)
    }

    /// Writes the throughput and the latency of each interval as CSV.
    pub fn save_timeline(&self, path: &Path) -> Result<(), BenchError> {
        let write_file = || {
            let mut output = BufWriter::new(File::create(path)?);
            writeln!(
                output,
                "time_s,committed_per_s,checkouts_per_s,failed_per_s,\
                 checkout_p50_ms,checkout_p99_ms,checkout_max_ms,all_p99_ms"
            )?;
            let interval_s = INTERVAL.as_secs_f64();
            for (index, interval) in self.statistics.timeline.iter().enumerate() {
                let (total, checkouts) = (interval.compute_total(), &interval.checkouts);
                let [committed_rate, checkout_rate, failure_rate] =
                    [total.committed_count, checkouts.committed_count, total.failed_count]
                        .map(|count| count as f64 / interval_s);
                let latency = checkouts.latency.compute_quantiles_ms();
                writeln!(
                    output,
                    "{:.1},{committed_rate:.0},{checkout_rate:.0},{failure_rate:.0},{},{},{},{}",
                    index as f64 * interval_s,
                    latency.p50,
                    latency.p99,
                    latency.max,
                    total.latency.compute_quantiles_ms().p99,
                )?;
            }
            output.flush()
        };
        write_file().map_err(attribute_to(path))
    }
}
