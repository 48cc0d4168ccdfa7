//! Runs a sale alternately on Stampede and on Valkey Cluster, on the same CPUs, with the same
//! generator, the same search for the highest rate and the same audit.

mod cluster;
mod connection;
mod data;
mod feeds;
mod resp;
mod session;
mod trial;

use std::path::PathBuf;

use anyhow::{bail, ensure};
use clap::Parser;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde_json::json;
use stampede_workload::bench::options::{
    BenchOptions, GeneratorOptions, LocalClusterOptions, Scenario,
};
use stampede_workload::bench::{ClusterSource, Report, find_max_rate, run_benchmark};
use tokio::signal::unix::{SignalKind, signal};

use crate::cluster::Tuning;
use crate::trial::ValkeyBench;

/// The allocator of the `stampede` binary, so that the generator is the same.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const STAMPEDE: &str = "Stampede";
/// Without `--rate`, the search starts at this rate per server CPU.
const INITIAL_RATE_PER_CPU: u64 = 20_000;

/// Runs flash-sale, or with --mix production production-sale, on Stampede and on Valkey Cluster.
/// Both get the CPUs of Stampede's servers.
/// Without --rate, it searches for the highest rate of each within the latency bound.
#[derive(Parser)]
#[command(mut_arg("durability", |argument| argument.default_value("memory").default_value_if("mix", "production", "disk")))]
struct Arguments {
    /// The valkey-server binary, version 8 or later
    #[arg(long, env = "VALKEY_SERVER", default_value = "valkey-server")]
    valkey_server: PathBuf,
    /// The stampede binary [default: the one beside this program]
    #[arg(long)]
    stampede: Option<PathBuf>,
    /// Valkey configurations to try: shards, threads per primary, and write batches in flight per
    /// client and shard. Later rounds repeat only the fastest [default: by CPU count]
    #[arg(long, value_name = "SHARDSxTHREADSxBATCHES", value_delimiter = ',')]
    valkey: Vec<Tuning>,
    /// Run only Valkey, to tune it
    #[arg(long)]
    valkey_only: bool,
    /// How often each system runs
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    rounds: u32,
    /// Print every report as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    generator: GeneratorOptions,
    #[command(flatten)]
    local: LocalClusterOptions,
}

/// The name of a system and its configuration, and one of its results.
type NamedReport = (String, Report);

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    ensure!(arguments.local.round_trip_us.is_none(), "--round-trip-us does not apply to Valkey");
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    let mut termination = signal(SignalKind::terminate())?;
    let reports = tokio::select! {
        reports = run_rounds(&arguments) => reports?,
        _ = tokio::signal::ctrl_c() => bail!("interrupted"),
        _ = termination.recv() => bail!("terminated"),
    };
    if arguments.json {
        let runs =
            reports.iter().map(|(system, report)| json!({"system": system, "report": report}));
        println!("{}", json!({"runs": Vec::from_iter(runs)}));
    } else {
        print_table(&reports);
    }
    ensure!(reports.iter().all(|(_, report)| report.audit_passed == Some(true)), "an audit failed");
    Ok(())
}

async fn run_rounds(arguments: &Arguments) -> anyhow::Result<Vec<NamedReport>> {
    let server_count = arguments.local.servers.unwrap_or(3);
    let cpu_count = arguments.local.count_server_cpus(server_count);
    let cpu_plan = arguments.local.plan_cpus(server_count);
    let mut generator = arguments.generator.clone();
    generator.find_max |= generator.rate.is_none();
    let rate = *generator.rate.get_or_insert(INITIAL_RATE_PER_CPU * cpu_count as u64);
    let options =
        BenchOptions { generator, local: arguments.local.clone(), ..BenchOptions::default() };
    let scenario = if options.generator.features.is_production() {
        Scenario::ProductionSale
    } else {
        Scenario::FlashSale
    };
    let options = options.add_implied_options(scenario);
    let sibling = std::env::current_exe()?.with_file_name("stampede");
    let source = ClusterSource::Executable(arguments.stampede.clone().unwrap_or(sibling));
    let mut tunings = arguments.valkey.clone();
    if tunings.is_empty() {
        tunings = list_default_tunings(cpu_count);
    }
    let progress = |line: &str| eprintln!("  {line}");
    let mut reports = Vec::new();
    for round in 1..=arguments.rounds {
        if !arguments.valkey_only {
            eprintln!("round {round}: {STAMPEDE}");
            let result = run_benchmark(scenario, &options, &source, &progress).await?;
            reports.push((STAMPEDE.to_owned(), Report::new(&result)));
        }
        let mut scores = Vec::new();
        for tuning in tunings {
            eprintln!("round {round}: Valkey {tuning}");
            let (executable, cpu_plan) = (&arguments.valkey_server, &cpu_plan);
            let bench = ValkeyBench { executable, scenario, tuning, options: &options, cpu_plan };
            let options = &options.generator;
            let run_trial = async |rate, duration| bench.run_trial(rate, duration).await;
            let result = match options.find_max {
                true => find_max_rate(rate, options.duration, &progress, run_trial).await,
                false => run_trial(rate, options.duration).await,
            };
            // With I/O threads, Valkey 9.1.0 sometimes corrupts replies
            // (journal/measurements/valkey-comparison.md).
            let report = match result {
                Ok(result) => Report::new(&result),
                Err(error) => {
                    progress(&format!("this configuration failed: {error}"));
                    continue;
                }
            };
            scores.push(((report.within_bound, report.committed_per_s as u64), tuning));
            reports.push((format!("Valkey {tuning}"), report));
        }
        ensure!(!scores.is_empty(), "every Valkey configuration failed in round {round}");
        tunings = Vec::from_iter(
            scores.into_iter().max_by_key(|&(score, _)| score).map(|(_, tuning)| tuning),
        );
    }
    Ok(reports)
}

/// A CPU for each process; more shards, whose replicas share CPUs; and fewer, with I/O threads.
fn list_default_tunings(cpu_count: usize) -> Vec<Tuning> {
    let shapes = [(cpu_count / 3, 1), (cpu_count / 2, 1), (cpu_count / 5, 3)];
    let mut tunings: Vec<_> = (shapes.into_iter().filter(|&(shard_count, _)| shard_count > 0))
        .map(|(shard_count, io_thread_count)| Tuning {
            shard_count,
            io_thread_count,
            batch_count: 2,
        })
        .collect();
    tunings.dedup();
    tunings
}

/// Returns the lowest CPU time per transaction over the trials within the bound.
fn find_min_cpu_us(report: &Report) -> f64 {
    let trials = report.details.get("trials").and_then(|trials| trials.as_array());
    let passed_trials = trials.into_iter().flatten().filter(|trial| trial["within_bound"] == true);
    let cpu_times =
        passed_trials.filter_map(|trial| trial["server_cpu_us_per_transaction"].as_f64());
    cpu_times.chain(report.server_cpu_us_per_transaction).fold(f64::NAN, f64::min)
}

fn print_table(reports: &[NamedReport]) {
    for (system, report) in reports {
        println!(
            "{system:<16}{}; {:.1} us of CPU per tx at best",
            report.format_summary(),
            find_min_cpu_us(report)
        );
    }
    let compute_median = |system: &str, get_figure: fn(&Report) -> f64| {
        let runs = reports
            .iter()
            .filter(|(name, report)| name == system && report.within_bound && !report.void);
        let mut figures: Vec<_> = runs.map(|(_, report)| get_figure(report)).collect();
        figures.sort_by(f64::total_cmp);
        figures.get(figures.len() / 2).copied()
    };
    let get_throughput = |report: &Report| report.committed_per_s;
    let compute_ratio = |get_figure: fn(&Report) -> f64, select_best: fn(f64, f64) -> f64| {
        let peers = reports.iter().filter(|(name, _)| name != STAMPEDE);
        let best =
            peers.filter_map(|(name, _)| compute_median(name, get_figure)).reduce(select_best)?;
        Some(compute_median(STAMPEDE, get_figure)? / best)
    };
    let ratios =
        compute_ratio(get_throughput, f64::max).zip(compute_ratio(find_min_cpu_us, f64::min));
    if let Some((throughput, cpu_time)) = ratios {
        println!(
            "\nStampede against the best Valkey, by medians: {throughput:.2}x the throughput, {cpu_time:.2}x the CPU time"
        );
    }
}
