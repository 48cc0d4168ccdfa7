//! `stampede bench`: runs a scenario, audits it and prints its figures.

use std::path::PathBuf;

use anyhow::{Context, bail, ensure};
use clap::{Args, Subcommand};
use stampede_server::{ShutdownSignals, raise_descriptor_limit};
use stampede_workload::bench::options::{BenchOptions, Scenario, Step};
use stampede_workload::bench::{ClusterSource, Report, RunResult, run_benchmark};

use crate::cluster_arguments::ClusterArguments;
use crate::output::{print_json, print_line};

/// The arguments of `stampede bench`.
#[derive(Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Arguments {
    #[command(subcommand)]
    subcommand: Option<BenchSubcommand>,
    /// What to run
    #[arg(value_enum, required = true)]
    scenario: Option<Scenario>,
    #[command(flatten)]
    output: OutputArguments,
    /// Save the raw result for `bench merge`
    #[arg(long, value_name = "FILE", required_if_eq_any = [("step", "run"), ("step", "audit")])]
    result: Option<PathBuf>,
    #[command(flatten)]
    cluster: ClusterArguments,
    #[command(flatten)]
    options: BenchOptions,
}

#[derive(Subcommand)]
enum BenchSubcommand {
    /// Combines the results of several generators and steps into one report
    Merge {
        /// The files that --result wrote
        #[arg(required = true)]
        results: Vec<PathBuf>,
        #[command(flatten)]
        output: OutputArguments,
    },
}

#[derive(Args)]
struct OutputArguments {
    /// Print the report as one JSON object
    #[arg(long)]
    json: bool,
    /// Print only the main figures, on one line
    #[arg(long, conflicts_with = "json")]
    summary: bool,
    /// Write throughput and latency for every 100 ms as CSV
    #[arg(long, value_name = "FILE")]
    timeline: Option<PathBuf>,
}

/// Prints the report, and fails if the audit does.
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    if let Some(BenchSubcommand::Merge { results, output }) = &arguments.subcommand {
        return print_result(&merge_results(results)?, output);
    }
    let scenario = arguments.scenario.context("a scenario is required")?;
    let source = match arguments.cluster.cluster.is_empty() {
        true => ClusterSource::Executable(std::env::current_exe()?),
        false => ClusterSource::Existing(arguments.cluster.to_client_options()?),
    };
    // Each generator thread has a connection to each server.
    raise_descriptor_limit();
    let print_progress = |line: &str| eprintln!("{line}");
    let mut signals = ShutdownSignals::register()?;
    let result = tokio::select! {
        result = run_benchmark(scenario, &arguments.options, &source, &print_progress) => result?,
        () = signals.wait_for_signal() => bail!("interrupted"),
    };
    if let Some(path) = &arguments.result {
        result.save_json(path)?;
    }
    match arguments.options.sharing.step {
        Some(Step::Load | Step::Audit) => Ok(()),
        Some(Step::Run) | None => print_result(&result, &arguments.output),
    }
}

fn merge_results(paths: &[PathBuf]) -> anyhow::Result<RunResult> {
    let mut merged = RunResult::read_json(&paths[0])?;
    for path in &paths[1..] {
        let result = RunResult::read_json(path)?;
        merged.merge(result).with_context(|| format!("cannot merge {}", path.display()))?;
    }
    Ok(merged)
}

fn print_result(result: &RunResult, output: &OutputArguments) -> anyhow::Result<()> {
    let report = Report::new(result);
    let printed = if output.json {
        print_json(&report)
    } else if output.summary {
        print_line(report.format_summary())
    } else {
        print_line(&report)
    };
    if let Some(path) = &output.timeline {
        result.save_timeline(path)?;
    }
    ensure!(report.audit_passed != Some(false), "the audit failed");
    printed
}
