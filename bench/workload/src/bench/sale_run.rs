//! The steps that every sale goes through: load, run and audit.

use std::time::{Duration, Instant, SystemTime};

use futures_util::future::try_join_all;
use rustix::process::{Resource, getrlimit};
use stampede_protocol::Transaction;
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::time::Timestamp;

use super::deployment::Deployment;
use super::feeds::FeedConsumers;
use super::network::RoundTripProbe;
use super::options::GeneratorOptions;
use super::probe::{PROBE_TABLE, Probes};
use super::recording::{HistoryLoad, save_history};
use super::usage::Usage;
use super::{Bench, RunResult};
use crate::check::check_history;
use crate::error::BenchError;
use crate::history::DataType;
use crate::http::HttpSession;
use crate::load::{Clock, INTERVAL, Load, LoadOptions, spawn_pinned};
use crate::sale::rows::{CART_ROW_BYTES, STOCK_ROW_BYTES, Tables, format_item_key};
use crate::sale::{
    DataSet, LargePartitions, OrderLog, Population, SaleMix, SaleWorkload, TimeSamples,
    UNLIMITED_STOCK, find_ids,
};
use crate::session::{ClientSession, Workload};

/// The rate of the list-append transactions that accompany a sale with `--history`.
const HISTORY_RATE: u64 = 1000;
/// How many native requests cost a generator thread as much as one HTTP request.
const HTTP_COST_FACTOR: u64 = 10;
/// The descriptors of a client besides its connections.
const CLIENT_DESCRIPTOR_COUNT: usize = 3;
/// Covers the time that the generator threads need to start.
const START_DELAY: Duration = Duration::from_millis(20);
/// Covers the lag and the clock offset of the other generator processes.
const SHARED_STOP_MARGIN: Duration = Duration::from_secs(2);
/// With this many keys per server, every server is very likely the primary of one.
const CONNECTING_READS_PER_SERVER: usize = 12;

/// Starts the threads of a load whose sessions exist.
type LoadStarter<Output> = Box<dyn FnOnce(&LoadOptions) -> Load<Output>>;

/// A sale in progress, after its warm-up.
pub struct SaleRun {
    /// The clock and the start of the measurement.
    pub options: LoadOptions,
    /// The shoppers.
    pub load: Load<OrderLog>,
    /// Further shoppers, who have their own stop time.
    pub extra_load: Option<Load<OrderLog>>,
    /// The write probes.
    pub probes: Probes,
    history: Option<HistoryLoad>,
    consumers: FeedConsumers,
    round_trip_probe: Option<RoundTripProbe>,
    start_usage: Usage,
}

impl Bench<'_> {
    /// Returns the data set of `flash-sale`, in tables whose names start with `table_prefix`.
    pub fn create_data_set(&self, table_prefix: &str) -> DataSet {
        let GeneratorOptions { stock_rows, shoppers, .. } = self.options.generator;
        let sharing = &self.options.sharing;
        let total_bytes = u64::from(self.options.scenario.data_gb.unwrap_or(0)) * 1_000_000_000;
        let cart_bytes = total_bytes.saturating_sub(u64::from(stock_rows) * STOCK_ROW_BYTES as u64);
        DataSet {
            tables: Tables::new(table_prefix),
            load_id: if sharing.step.is_some() { sharing.load_id } else { rand::random() },
            item_count: stock_rows,
            initial_stock: UNLIMITED_STOCK,
            has_warehouses: false,
            shopper_count: shoppers,
            cart_count: shoppers.max((cart_bytes / CART_ROW_BYTES as u64) as u32),
            large_partitions: None,
        }
    }

    /// Returns the mix of `flash-sale` on `data_set`.
    pub fn create_mix(&self, data_set: &DataSet) -> SaleMix {
        let exponent =
            self.options.generator.zipf.unwrap_or(GeneratorOptions::DEFAULT_ZIPF_EXPONENT);
        let shoppers = Population::First(data_set.shopper_count);
        let mut mix = SaleMix::new(Population::First(data_set.item_count), exponent, shoppers);
        mix.basket_size = self.options.scenario.rows_per_checkout.into();
        mix.features = self.options.generator.features.clone();
        if self.options.scenario.checkouts_only {
            mix.checkout_percent = 100;
        }
        mix
    }

    /// Adds shoppers to `data_set` whose carts give each of `partitions` `--partition-mb`.
    pub fn enlarge_partitions<'a>(
        &self,
        data_set: &'a mut DataSet,
        partitions: &[PartitionId],
        default_mb: u32,
    ) -> &'a LargePartitions {
        let byte_count =
            u64::from(self.options.scenario.partition_mb.unwrap_or(default_mb)) * 1_000_000;
        let partition_count = self.deployment.partition_count;
        let added =
            LargePartitions::new(data_set.cart_count, partitions, partition_count, byte_count);
        data_set.large_partitions.insert(added)
    }

    /// Enlarges `partitions`, and returns the mix of `flash-sale` with all of its rows in them.
    pub fn create_concentrated_mix(
        &self,
        data_set: &mut DataSet,
        partitions: &[PartitionId],
        default_mb: u32,
    ) -> Result<SaleMix, BenchError> {
        let partition_count = self.deployment.partition_count;
        let items = find_ids(0..data_set.item_count, format_item_key, partitions, partition_count);
        let items = Population::Listed(items.collect());
        if items.get_count() == 0 {
            let message =
                format!("none of the {} --stock-rows is in a hot partition", data_set.item_count);
            return Err(BenchError::InvalidOptions(message));
        }
        let mut mix =
            SaleMix::new(items, self.options.generator.zipf.unwrap_or(0.0), Population::First(1));
        mix.basket_size = self.options.scenario.rows_per_checkout.into();
        mix.features = self.options.generator.features.clone();
        mix.select_shoppers(self.enlarge_partitions(data_set, partitions, default_mb));
        Ok(mix)
    }

    /// Returns a function that creates the workload of one generator thread.
    pub fn prepare_workloads(
        &self,
        data_set: &DataSet,
        mix: SaleMix,
    ) -> impl Fn() -> SaleWorkload<SaleMix> + use<> {
        let (data_set, style) = (data_set.clone(), self.options.scenario.style);
        move || SaleWorkload::with_features(&data_set, style, mix.clone(), &mix.features)
    }

    /// Writes this process's share of `data_set`.
    pub async fn load_rows(&self, data_set: &DataSet) -> Result<(), BenchError> {
        let (start, data_set) = (Instant::now(), data_set.clone());
        let load_part = async move |client: &_, part| data_set.load_rows(client, part).await;
        self.deployment.run_in_parallel(self.get_shard(), load_part).await?;
        (self.progress)(&format!("loaded the data set in {:.1?}", start.elapsed()));
        Ok(())
    }

    /// Reads this process's share of the stock and the orders into `result`, and deletes the feeds.
    pub async fn audit_rows(
        &self,
        data_set: &DataSet,
        result: &mut RunResult,
    ) -> Result<(), BenchError> {
        self.delete_feeds(&self.list_feeds(&data_set.tables)).await?;
        let (start, data_set) = (Instant::now(), data_set.clone());
        let read_part = async move |client: &_, part| data_set.read_inventory(client, part).await;
        for inventory in self.deployment.run_in_parallel(self.get_shard(), read_part).await? {
            result.inventory.merge(&inventory);
        }
        result.audit_shards.insert(self.get_shard().index);
        let order_count = result.inventory.get_order_count();
        (self.progress)(&format!("audited {order_count} orders in {:.1?}", start.elapsed()));
        Ok(())
    }

    /// Returns the partitions of `--probe-server`, or else that of the most popular item. Only the
    /// first generator process probes that one, so that its load does not grow with their number.
    pub async fn choose_probed_partitions(&self) -> Result<Vec<PartitionId>, BenchError> {
        match self.options.scenario.probe_server {
            Some(id) => {
                let partitions = self.deployment.list_primaries(ServerId(id)).await?;
                // Without a probe, the report would show a commit gap of 0.
                let message = format!("--probe-server {id} is the primary of no partition");
                (!partitions.is_empty())
                    .then_some(partitions)
                    .ok_or(BenchError::InvalidOptions(message))
            }
            None if self.get_shard().index > 0 => Ok(Vec::new()),
            None => Ok(vec![self.deployment.locate_key(&format_item_key(0))]),
        }
    }

    /// Returns the options of this process's share of `rate`, on a clock that is about to start.
    pub fn create_load_options(&self, rate: u64) -> Result<LoadOptions, BenchError> {
        let delay = match self.options.sharing.start_at {
            None => START_DELAY,
            Some(start_s) => (Duration::from_secs(start_s))
                .checked_sub(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default())
                .filter(|delay| *delay < Duration::from_secs(3600))
                .ok_or_else(|| {
                    BenchError::InvalidOptions(format!(
                        "--start-at {start_s} is not within the next hour"
                    ))
                })?,
        };
        let (shard, cpus) = (self.get_shard(), &self.deployment.generator_cpus);
        let clock = Clock::new(Instant::now() + delay);
        let mut options =
            self.options.generator.to_load_options(clock, rate / u64::from(shard.count), cpus);
        options.seed ^= u64::from(shard.index) << 32;
        Ok(options)
    }

    /// Creates the sessions of enough generator threads for this process's share of `rate`. The clients
    /// of the production mix connect now, as a shop's have done before its sale.
    pub async fn prepare_load<W: Workload>(
        &self,
        rate: u64,
        create_workload: impl Fn() -> W,
    ) -> Result<LoadStarter<W::Output>, BenchError> {
        let Deployment { client_options, http_addresses, generator_cpus: cpus, .. } =
            &self.deployment;
        let (generator, rate) = (&self.options.generator, rate / u64::from(self.get_shard().count));
        if self.options.scenario.http {
            let sessions = (0..generator.choose_thread_count(rate * HTTP_COST_FACTOR, cpus))
                .map(|_| HttpSession::new(http_addresses, client_options, create_workload()))
                .collect::<Result<_, _>>()?;
            return Ok(Box::new(|options| Load::start(options, sessions)));
        }
        let client_counts = generator.list_client_counts(rate, cpus);
        if client_counts.iter().any(|&count| count > 1) {
            check_descriptor_limit(
                client_counts.iter().sum(),
                client_options.addresses.len() + http_addresses.len(),
                getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX),
            )?;
        }
        let server_count =
            if generator.features.is_production() { http_addresses.len() } else { 0 };
        let mut threads = Vec::new();
        let mut proxies = self.deployment.proxies.iter().cycle();
        for client_count in client_counts {
            let client_options = &mut client_options.clone();
            if let Some(proxy) = proxies.next() {
                client_options.proxy_socket = Some(proxy.socket_path.clone());
            }
            let mut session =
                ClientSession::with_client_count(client_options, client_count, create_workload())?;
            threads.push(spawn_pinned(cpus.clone(), move || {
                session.connect_clients(&create_connecting_reads(server_count)).map(|()| session)
            }));
        }
        let sessions = try_join_all(threads).await?.into_iter().collect::<Result<_, _>>()?;
        Ok(Box::new(|options| Load::start(options, sessions)))
    }

    /// Starts the shoppers, the probes and the feeds, and waits for the end of the warm-up.
    pub async fn start_sale<W: Workload<Output = OrderLog>>(
        &self,
        data_set: &DataSet,
        rate: u64,
        probed_partitions: &[PartitionId],
        create_workload: impl Fn() -> W,
    ) -> Result<SaleRun, BenchError> {
        let feeds = self.list_feeds(&data_set.tables);
        self.create_feeds(&feeds).await?;
        let start_load = self.prepare_load(rate, create_workload).await?;
        let options = self.create_load_options(rate)?;
        let consumers = FeedConsumers::start(self, &feeds, options.clock);
        let probes = Probes::start(&self.deployment, &options, probed_partitions)?;
        let start_history = |_| {
            let options = LoadOptions { rate: HISTORY_RATE, ..options.clone() };
            HistoryLoad::start(self, DataType::List, &options)
        };
        let history = self.options.scenario.history.as_ref().map(start_history).transpose()?;
        let load = start_load(&options);
        options.clock.sleep_until(options.measurement_start).await;
        let start_probe = |relay| RoundTripProbe::start(relay, &options.cpus);
        let round_trip_probe = self.deployment.get_relay().map(start_probe).transpose()?;
        let start_usage = self.read_usage().await;
        Ok(SaleRun {
            options,
            load,
            extra_load: None,
            probes,
            history,
            consumers,
            round_trip_probe,
            start_usage,
        })
    }

    /// Ends the arrivals at `stop_time`, or at once if that has passed, and collects the outcomes.
    pub async fn finish_sale(
        &self,
        run: SaleRun,
        stop_time: Timestamp,
    ) -> Result<RunResult, BenchError> {
        let SaleRun { options, load, extra_load, probes, history, consumers, start_usage, .. } =
            run;
        let window =
            options.measurement_start..stop_time.max(options.clock.get_time()).round_up(INTERVAL);
        load.stop_at(window.end);
        history.iter().for_each(|history| history.load.stop_at(window.end));
        options.clock.sleep_until(window.end).await;
        let mut result = RunResult {
            max_commit_gap: probes.find_max_gap(window.clone()),
            offered_rate: options.rate * u64::from(self.get_shard().count),
            load_shards: [self.get_shard().index].into(),
            window,
            ..self.create_result()
        };
        drop(probes);
        if let Some(probe) = run.round_trip_probe {
            result.add_detail("round_trip_ms", serde_json::json!(probe.finish().await?));
        }
        self.read_usage().await.report_growth(&start_usage, &mut result);
        let mut commit_times = TimeSamples::default();
        for load in std::iter::once(load).chain(extra_load) {
            commit_times.merge(self.collect_load(load, &mut result).await?);
        }
        if self.get_shard().count > 1 && !consumers.is_empty() {
            let timeout = self.deployment.client_options.settings.timeout;
            options.clock.sleep_until(result.window.end + timeout + SHARED_STOP_MARGIN).await;
        }
        consumers.finish(&commit_times, &mut result).await?;
        if let Some((history, path)) = history.zip(self.options.scenario.history.as_ref()) {
            let history = history.finish(&self.deployment, &mut result).await?;
            save_history(&history, path)?;
            let report = check_history(&history);
            result.violations.extend((!report.is_valid()).then(|| report.to_string()));
        }
        Ok(result)
    }

    /// Waits for `load`, which has a stop time, and adds its statistics and orders to `result`.
    /// Returns the times of its commits.
    pub async fn collect_load(
        &self,
        load: Load<OrderLog>,
        result: &mut RunResult,
    ) -> Result<TimeSamples, BenchError> {
        let (statistics, logs) = load.finish().await?;
        result.statistics.merge(&statistics);
        let mut commit_times = TimeSamples::default();
        for mut log in logs {
            commit_times.merge(std::mem::take(&mut log.commit_times));
            result.ledger.merge(&log.settle_outcomes(&self.deployment.client).await);
        }
        Ok(commit_times)
    }

    /// One generator process reads the usage of all servers.
    async fn read_usage(&self) -> Usage {
        if self.get_shard().index == 0 {
            Usage::read_counters(&self.deployment).await
        } else {
            Usage::default()
        }
    }
}

/// Returns reads that reach each of `server_count` servers.
fn create_connecting_reads(server_count: usize) -> Vec<Transaction> {
    let create_read = |item| {
        let mut read = Transaction::new();
        read.get((PROBE_TABLE, &format_item_key(item)));
        read
    };
    (0..).take(server_count * CONNECTING_READS_PER_SERVER).map(create_read).collect()
}

/// Rejects `client_count` clients if their `connection_count` connections each may exceed the limit on
/// open files. Their failed requests would be attributed to the cluster.
fn check_descriptor_limit(
    client_count: usize,
    connection_count: usize,
    limit: u64,
) -> Result<(), BenchError> {
    let descriptor_count = client_count * (CLIENT_DESCRIPTOR_COUNT + connection_count);
    if descriptor_count as u64 <= limit {
        return Ok(());
    }
    Err(BenchError::InvalidOptions(format!(
        "{client_count} clients need up to {descriptor_count} file descriptors, and the limit is {limit}: \
         use fewer clients or raise `ulimit -n`"
    )))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clients_must_fit_the_descriptor_limit() {
        assert!(check_descriptor_limit(1920, 6, 20_000).is_ok());
        let message = check_descriptor_limit(2400, 6, 20_000).unwrap_err().to_string();
        assert!(message.contains("up to 21600 file descriptors"), "{message}");
    }
}
