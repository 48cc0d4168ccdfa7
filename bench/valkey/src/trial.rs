//! One run of a sale on a new Valkey Cluster.

use std::io;
use std::path::Path;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use stampede_workload::bench::RunResult;
use stampede_workload::bench::options::{BenchOptions, GeneratorOptions, Scenario};
use stampede_workload::error::BenchError;
use stampede_workload::load::cpu::CpuPlan;
use stampede_workload::load::{Clock, FeedKind, Load, spawn_pinned};
use stampede_workload::sale::{Population, SaleMix, TimeSamples};

use crate::cluster::{Tuning, ValkeyCluster};
use crate::data::Shard;
use crate::feeds::StreamConsumer;
use crate::resp::Endpoint;
use crate::session::{SessionOptions, ValkeySession};

/// Everything about a run but its rate and its duration.
pub struct ValkeyBench<'a> {
    pub executable: &'a Path,
    pub scenario: Scenario,
    pub tuning: Tuning,
    pub options: &'a BenchOptions,
    pub cpu_plan: &'a CpuPlan,
}

impl ValkeyBench<'_> {
    /// Starts a cluster, loads it, runs the sale and audits it.
    pub async fn run_trial(&self, rate: u64, duration: Duration) -> Result<RunResult, BenchError> {
        let (tuning, options, cpu_plan) = (self.tuning, &self.options.generator, self.cpu_plan);
        let (executable, all_options) = (self.executable.to_owned(), self.options.clone());
        let start_cluster = move || ValkeyCluster::start(&executable, tuning, &all_options);
        let cluster = spawn_pinned(cpu_plan.server_cpus.clone(), start_cluster).await??;
        let primaries = cluster.get_primaries();
        self.run_on_shards(&primaries, Shard::load_rows).await?;

        let sessions = self.connect_sessions(&primaries, rate).await?;
        let clock = Clock::new(Instant::now());
        let load_options = options.to_load_options(clock, rate, &cpu_plan.generator_cpus);
        let window = load_options.measurement_start..load_options.measurement_start + duration;
        let (mut consumers, mut load_end_senders) = (Vec::new(), Vec::new());
        for feed in
            FeedKind::ALL.into_iter().filter(|&feed| options.features.has_feature(feed.into()))
        {
            for shard in list_shards(&primaries) {
                let (sender, receiver) = mpsc::channel();
                let read_stream =
                    move || StreamConsumer::read_stream(&shard, feed, clock, &receiver);
                consumers.push((feed, spawn_pinned(cpu_plan.generator_cpus.clone(), read_stream)));
                load_end_senders.push(sender);
            }
        }
        let load = Load::start(&load_options, sessions);
        load.stop_at(window.end);
        clock.sleep_until(window.start).await;
        let start_cpu_time = cluster.read_cpu_time();
        clock.sleep_until(window.end).await;
        let server_cpu_time =
            cluster.read_cpu_time().zip(start_cpu_time).map(|(end, start)| end - start);

        let (statistics, outputs) = load.finish().await?;
        drop(load_end_senders);
        let mut result = RunResult {
            scenario: self.scenario.to_string(),
            bound: options.get_bound(),
            generator_count: 1,
            load_shards: [0].into(),
            audit_shards: [0].into(),
            offered_rate: rate,
            window,
            statistics,
            server_cpu_time,
            ..RunResult::default()
        };
        let mut commit_times = TimeSamples::default();
        for (ledger, times) in outputs {
            result.ledger.merge(&ledger);
            commit_times.merge(times);
        }
        for (feed, thread) in consumers {
            let StreamConsumer { contents, deliveries, .. } = thread.await??;
            result.feeds.entry(feed).or_default().merge(&contents);
            commit_times.record_lags(
                feed,
                &deliveries,
                result.window.start,
                &mut result.statistics,
            );
        }
        for inventory in self.run_on_shards(&primaries, Shard::read_inventory).await? {
            result.inventory.merge(&inventory);
        }
        Ok(result)
    }

    async fn connect_sessions(
        &self,
        primaries: &[Endpoint],
        rate: u64,
    ) -> Result<Vec<ValkeySession>, BenchError> {
        let (generator, cpus) = (&self.options.generator, &self.cpu_plan.generator_cpus);
        let exponent = generator.zipf.unwrap_or(GeneratorOptions::DEFAULT_ZIPF_EXPONENT);
        let mut mix = SaleMix::new(
            Population::First(generator.stock_rows),
            exponent,
            Population::First(generator.shoppers),
        );
        mix.features = generator.features.clone();
        let options = SessionOptions {
            primaries: primaries.to_vec(),
            batch_count: self.tuning.batch_count,
            durability: self.options.local.durability,
            mix,
        };
        let start_connecting = |client_count| {
            let options = options.clone();
            spawn_pinned(cpus.clone(), move || ValkeySession::connect(options, client_count))
        };
        let client_counts = generator.list_client_counts(rate, cpus).into_iter();
        let mut sessions = Vec::new();
        for thread in Vec::from_iter(client_counts.map(start_connecting)) {
            sessions.push(thread.await??);
        }
        Ok(sessions)
    }

    async fn run_on_shards<T: Send + 'static>(
        &self,
        primaries: &[Endpoint],
        job: fn(&Shard, &GeneratorOptions) -> io::Result<T>,
    ) -> Result<Vec<T>, BenchError> {
        let spawn_job = |shard| {
            let options = self.options.generator.clone();
            spawn_pinned(self.cpu_plan.generator_cpus.clone(), move || job(&shard, &options))
        };
        let mut results = Vec::new();
        for thread in list_shards(primaries).map(spawn_job).collect::<Vec<_>>() {
            results.push(thread.await??);
        }
        Ok(results)
    }
}

fn list_shards(primaries: &[Endpoint]) -> impl Iterator<Item = Shard> {
    let endpoints = primaries.iter().cloned().enumerate();
    endpoints.map(|(index, endpoint)| Shard { endpoint, index, count: primaries.len() })
}
