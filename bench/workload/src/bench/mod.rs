//! The benchmarks: scenarios on a real cluster, each of which ends with an audit.

mod bound;
pub mod demo;
mod deployment;
mod feeds;
mod hold_recording;
mod network;
pub mod options;
mod probe;
mod recording;
mod report;
mod result;
mod sale_run;
mod scenarios;
mod search;
mod usage;

use std::time::Duration;

pub use bound::Bound;
pub use deployment::{ClusterSource, Deployment};
use options::{BenchOptions, Scenario, SharingOptions};
pub use report::Report;
pub use result::RunResult;
pub use search::find_max_rate;

use crate::error::BenchError;
use crate::sale::{BasketMix, Shard};

/// Receives one line of text for each finished phase.
pub type Progress<'a> = &'a dyn Fn(&str);

/// One run of a scenario on one cluster.
pub struct Bench<'a> {
    /// What to run.
    pub scenario: Scenario,
    /// How to run it.
    pub options: &'a BenchOptions,
    /// The cluster.
    pub deployment: Deployment,
    /// Reports the phases.
    pub progress: Progress<'a>,
}

/// Runs `scenario`. With `find_max` each trial has a local cluster of its own.
pub async fn run_benchmark(
    scenario: Scenario,
    options: &BenchOptions,
    source: &ClusterSource,
    progress: Progress<'_>,
) -> Result<RunResult, BenchError> {
    let options = &options.clone().add_implied_options(scenario);
    validate_options(scenario, options, source).map_err(BenchError::InvalidOptions)?;
    let run_once = async |scenario, rate, duration| {
        let mut bench = Bench::start(scenario, options, source, progress).await?;
        let result = scenarios::run_scenario(&mut bench, rate, duration).await;
        bench.finish(result)
    };
    let find_max = async |scenario, rate, duration| {
        let run_trial = async |rate, duration| run_once(scenario, rate, duration).await;
        find_max_rate(rate, duration, progress, run_trial).await
    };
    let generator = &options.generator;
    let mut rate = generator.rate.unwrap_or(scenarios::get_default_rate(scenario));
    let percent_of_max = match scenario {
        Scenario::Overload if generator.find_max || generator.rate.is_none() => Some(100),
        Scenario::Failover if generator.find_max => Some(80),
        Scenario::HotReads if !generator.find_max && generator.rate.is_none() => Some(70),
        _ => None,
    };
    if let Some(percent) = percent_of_max {
        let fastest_run = if scenario == Scenario::HotReads {
            let run_trial = async |rate, duration| {
                Ok(RunResult {
                    bound: Bound::Capacity,
                    ..run_once(scenario, rate, duration).await?
                })
            };
            find_max_rate(rate, search::TRIAL_DURATION, progress, run_trial).await?
        } else {
            find_max(Scenario::FlashSale, rate, search::TRIAL_DURATION).await?
        };
        if Report::new(&fastest_run).audit_passed == Some(false) {
            return Ok(fastest_run);
        }
        rate = fastest_run.offered_rate * percent / 100;
    } else if generator.find_max {
        return find_max(scenario, rate, generator.duration).await;
    }
    run_once(scenario, rate, generator.duration).await
}

fn validate_options(
    scenario: Scenario,
    options: &BenchOptions,
    source: &ClusterSource,
) -> Result<(), String> {
    let SharingOptions { step, generator_count, generator_index, .. } = options.sharing;
    let is_steady =
        matches!(scenario, Scenario::FlashSale | Scenario::ProductionSale | Scenario::HotRows);
    let features = &options.generator.features;
    let find_max = options.generator.find_max;
    let BasketMix { min_basket_size, max_basket_size, .. } = options.scenario.baskets;
    Err(if generator_index >= generator_count {
        format!(
            "--generator-index {generator_index} is not below --generator-count {generator_count}"
        )
    } else if generator_count > 1 && step.is_none() {
        format!("--generator-count {generator_count} needs --step")
    } else if step.is_some()
        && (find_max || !is_steady || matches!(source, ClusterSource::Executable(_)))
    {
        "--step needs flash-sale, production-sale or hot-rows, --cluster, and a fixed rate"
            .to_owned()
    } else if generator_count > 1
        && step == Some(options::Step::Run)
        && options.sharing.start_at.is_none()
    {
        format!("--step run with --generator-count {generator_count} needs --start-at")
    } else if find_max
        && !is_steady
        && !matches!(
            scenario,
            Scenario::HotReads | Scenario::OrderLifecycle | Scenario::Overload | Scenario::Failover
        )
    {
        format!("--find-max does not apply to {scenario}")
    } else if !features.is_production() && !features.without.is_empty() {
        "--without needs production-sale or --mix production".to_owned()
    } else if features.is_production()
        && matches!(
            scenario,
            Scenario::HotReads | Scenario::OrderLifecycle | Scenario::Baskets | Scenario::Faults
        )
    {
        format!("--mix production does not apply to {scenario}, which has its own transactions")
    } else if features.is_production() && options.scenario.http {
        "--http does not apply to the production mix".to_owned()
    } else if options.local.round_trip_us.is_some() && matches!(source, ClusterSource::Existing(_))
    {
        "--round-trip-us needs local servers: omit --cluster".to_owned()
    } else if options.local.proxies > 0 && matches!(source, ClusterSource::Existing(_)) {
        "--proxies needs local servers: omit --cluster, or append ,unix:PATH to it".to_owned()
    } else if min_basket_size > max_basket_size {
        format!("--min-basket-size {min_basket_size} exceeds --max-basket-size {max_basket_size}")
    } else {
        return Ok(());
    })
}

impl<'a> Bench<'a> {
    /// Starts or connects to a cluster that suits `scenario`.
    pub async fn start(
        scenario: Scenario,
        options: &'a BenchOptions,
        source: &ClusterSource,
        progress: Progress<'a>,
    ) -> Result<Self, BenchError> {
        let timeout = Duration::from_millis(options.generator.timeout_ms);
        let server_count = scenarios::get_min_server_count(scenario, options);
        let mut deployment =
            Deployment::start(source, &options.local, server_count, timeout).await?;
        deployment.client_options.settings.uses_direct_attempts =
            !options.generator.no_direct_attempts;
        Ok(Self { scenario, options, deployment, progress })
    }

    /// Stops a local cluster. A server that crashed fails the audit, and a failed audit keeps the
    /// servers' logs.
    pub fn finish(
        mut self,
        result: Result<RunResult, BenchError>,
    ) -> Result<RunResult, BenchError> {
        let crashes = self.deployment.list_crashes(self.scenario == Scenario::Failover);
        crashes.iter().for_each(|crash| (self.progress)(crash));
        let mut result = result?;
        result.violations.extend(crashes);
        if result.find_violations().is_some_and(|violations| !violations.is_empty())
            && let Some(directory) = self.deployment.keep_directory()
        {
            (self.progress)(&format!("kept the servers' data and logs in {}", directory.display()));
        }
        Ok(result)
    }

    fn get_shard(&self) -> Shard {
        let sharing = &self.options.sharing;
        Shard { index: sharing.generator_index, count: sharing.generator_count }
    }

    fn create_result(&self) -> RunResult {
        RunResult {
            scenario: self.scenario.to_string(),
            generator_count: self.options.sharing.generator_count,
            start_time_s: self.options.sharing.start_at,
            bound: self.options.generator.get_bound(),
            ..RunResult::default()
        }
    }
}
