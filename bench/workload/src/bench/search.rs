//! Finds the highest rate that stays within the latency bound.

use std::time::Duration;

use serde_json::json;

use super::{Progress, Report, RunResult};
use crate::error::BenchError;
use crate::load::TransactionType;

/// The length of the trials that precede the final, full-length run.
pub(super) const TRIAL_DURATION: Duration = Duration::from_secs(3);
/// The search ends when the lowest failing rate is at most this multiple of the highest passing one.
const RESOLUTION: f64 = 1.05;
/// Reduces the rate after a full-length run that failed where the shorter trial passed.
const RATE_REDUCTION_FACTOR: f64 = 0.9;
const MIN_THROUGHPUT_FRACTION: f64 = 0.98;
const MAX_FULL_RUN_COUNT: usize = 8;
const MIN_RATE: u64 = 500;

/// Calls `run_trial` with rates and durations, and returns the fastest run of `duration` within the
/// bound. Returns the last run instead if its audit failed or no rate is within the bound.
///
/// The result lists every trial as `trials`: a curve of latency against throughput.
pub async fn find_max_rate(
    initial_rate: u64,
    duration: Duration,
    progress: Progress<'_>,
    mut run_trial: impl AsyncFnMut(u64, Duration) -> Result<RunResult, BenchError>,
) -> Result<RunResult, BenchError> {
    let mut trials = Vec::new();
    let mut search = Search {
        passing_rate: None,
        failing_rate: None,
        repeated_rate: None,
        full_run_count: 0,
        duration,
    };
    let mut next_trial = (initial_rate.max(MIN_RATE), duration.min(TRIAL_DURATION));
    let mut result = loop {
        let (rate, trial_duration) = next_trial;
        let result = run_trial(rate, trial_duration).await?;
        let report = Report::new(&result);
        progress(&report.format_summary());
        trials.push(json!({
            "offered_per_s": rate,
            "duration_s": report.duration_s,
            "committed_per_s": report.committed_per_s,
            "checkout_latency_ms": report.latency_ms.get(&TransactionType::Checkout),
            "server_cpu_us_per_transaction": report.server_cpu_us_per_transaction,
            "bound_misses": report.bound_misses,
            "within_bound": report.within_bound && !report.void,
        }));
        if report.audit_passed == Some(false) {
            break result;
        }
        if search.should_repeat(&report) {
            continue;
        }
        match search.plan_next_trial(result, report.within_bound && !report.void, trial_duration) {
            Step::Run(rate, duration) => next_trial = (rate, duration),
            Step::Finish(result) => break *result,
        }
    };
    result.add_detail("trials", trials);
    Ok(result)
}

struct Search {
    /// The rate of the fastest short trial within the bound.
    passing_rate: Option<u64>,
    /// The rate of the slowest short trial outside the bound.
    failing_rate: Option<u64>,
    /// The last rate that was given a second short trial.
    repeated_rate: Option<u64>,
    full_run_count: usize,
    duration: Duration,
}

enum Step {
    Run(u64, Duration),
    Finish(Box<RunResult>),
}

impl Search {
    /// One stall of the machine fails a short trial, and would cap the whole search. So a trial that
    /// kept up with its rate and missed only the latency gets a second one.
    fn should_repeat(&mut self, report: &Report) -> bool {
        let rate = report.offered_per_s;
        self.full_run_count == 0
            && (report.void || !report.within_bound)
            && report.failed_fraction == 0.0
            && report.committed_per_s >= MIN_THROUGHPUT_FRACTION * rate as f64
            && self.repeated_rate.replace(rate) != Some(rate)
    }

    /// Doubles or halves the rate until the bound is bracketed, bisects, then confirms.
    fn plan_next_trial(&mut self, result: RunResult, has_passed: bool, duration: Duration) -> Step {
        let rate = result.offered_rate;
        if self.full_run_count > 0 {
            if has_passed || self.full_run_count == MAX_FULL_RUN_COUNT {
                return Step::Finish(result.into());
            }
            self.full_run_count += 1;
            return Step::Run((rate as f64 * RATE_REDUCTION_FACTOR) as u64, duration);
        }
        if has_passed {
            self.passing_rate = Some(rate);
        } else if self.passing_rate.is_none() && rate / 2 < MIN_RATE {
            return Step::Finish(result.into());
        } else {
            self.failing_rate = Some(rate);
        }
        match (self.passing_rate, self.failing_rate) {
            (None, _) => Step::Run(rate / 2, duration),
            (_, None) => Step::Run(rate * 2, duration),
            (Some(low), Some(high)) if high as f64 > low as f64 * RESOLUTION => {
                Step::Run(low.midpoint(high), duration)
            }
            (Some(low), _) => {
                self.full_run_count = 1;
                Step::Run(low, self.duration)
            }
        }
    }
}
