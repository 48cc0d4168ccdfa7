//! The production sale on shared virtual machines, fitted to measurements of 16 and 64 of them.
//!
//! Packets cost CPU time in the workers and in the network's tunnel, the hypervisor stalls every machine, and
//! the clocks differ. `journal/measurements/scale-profile.md` compares the results with those of the machines.

use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use stampede_protocol::Consistency;
use stampede_workload::sale::rows::Tables;
use stampede_workload::sale::{Feature, Mix, Population, SaleFeatures, SaleMix};

use super::SaleExperiment;
use super::load::{FeedConsumers, LoadGenerator, load_stock_by_partition};
use super::report::{ClusterCounters, ScaleReport};
use crate::message::Node;
use crate::{CpuOptions, Options, Simulation};

/// The timeout of `stampede bench`.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
/// The share of the machines that are stalled for a third to half of the time.
const SLOW_MACHINE_FRACTION: f64 = 0.1;
/// How often the delivered changes of the feeds are dated.
const FEED_SAMPLE_INTERVAL: Duration = Duration::from_millis(10);

/// One run of the production sale. The defaults are the 64 machines that were measured.
#[derive(Clone, Debug, clap::Parser)]
pub struct ScaleProfile {
    /// Determines the run, and which machines are slow.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// The number of servers.
    #[arg(long, default_value_t = 64)]
    pub servers: usize,
    /// The workers of each server.
    #[arg(long, default_value_t = 4)]
    pub workers: u16,
    /// The number of clients.
    #[arg(long, default_value_t = 20)]
    pub clients: usize,
    /// The number of partitions.
    #[arg(long, default_value_t = 1024)]
    pub partitions: u16,
    /// The number of stock rows, and of shoppers.
    #[arg(long, default_value_t = 200_000)]
    pub rows: u32,
    /// The Zipf exponent of item popularity. 0 is uniform.
    #[arg(long, default_value_t = 0.99)]
    pub zipf: f64,
    /// The transactions per second that the run stands for.
    #[arg(long, default_value_t = 400_000.0)]
    pub rate: f64,
    /// Runs one in this many transactions, each at this many times its CPU cost. Packets keep their cost.
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u32).range(1..=1000))]
    pub scale: u32,
    /// The transactions and the feeds.
    #[arg(long, value_enum, default_value_t = Mix::Production)]
    pub mix: Mix,
    /// Leaves these features out of the production mix.
    #[arg(long, value_enum, value_name = "FEATURE,...", value_delimiter = ',')]
    pub without: Vec<Feature>,
    /// Reads at the level `stale`.
    #[arg(long)]
    pub stale_reads: bool,
    /// Makes every transaction a checkout.
    #[arg(long)]
    pub checkouts_only: bool,
    /// The load before the measurement. With less than 3,000, the first timeouts fall inside it.
    #[arg(long, default_value_t = 3000)]
    pub warm_up_ms: u64,
    /// The length of the measurement.
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u64).range(1..))]
    pub duration_ms: u64,
    /// The least one-way delay. The mean is one and a half times this.
    #[arg(long, default_value_t = 1400)]
    pub latency_us: u64,
    /// The time for which a packet occupies the tunnel at each end.
    #[arg(long, default_value_t = 38)]
    pub packet_cost_us: u64,
    /// How many times less a packet costs there that queues behind another one of its connection.
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u32).range(1..=1000))]
    pub coalescing_factor: u32,
    /// The CPU time of each KiB that a worker reads, and of each commit, before --scale.
    #[arg(long, default_value_t = 14)]
    pub work_cost_us: u64,
    /// The CPU time of any turn, without its packets.
    #[arg(long, default_value_t = 40)]
    pub turn_cost_us: u64,
    /// The mean stall of a machine that is stalled for half of the time. With 0, no machine stalls.
    #[arg(long, default_value_t = 30)]
    pub stall_ms: u64,
    /// The difference between the earliest and the latest wall clock.
    #[arg(long, default_value_t = 45)]
    pub clock_spread_ms: u64,
}

impl Default for ScaleProfile {
    fn default() -> Self {
        clap::Parser::parse_from(["scale_profile"])
    }
}

/// Returns the share of the time for which the machine at `quantile`, from 0 to 1, is stalled.
fn compute_stalled_fraction(quantile: f64) -> f64 {
    match (1.0 - quantile) / SLOW_MACHINE_FRACTION {
        position if position < 1.0 => 0.5 - position / 6.0,
        _ => 0.02 + 0.28 * (quantile / (1.0 - SLOW_MACHINE_FRACTION)).powi(2),
    }
}

/// Pairs `items` with evenly spaced quantiles from 0 to 1, in a random order.
fn assign_quantiles<T>(
    mut items: Vec<T>,
    rng: &mut SmallRng,
) -> impl Iterator<Item = (T, f64)> + use<T> {
    items.shuffle(rng);
    let count = items.len() as f64;
    items.into_iter().zip(0..).map(move |(item, rank)| (item, (f64::from(rank) + 0.5) / count))
}

impl ScaleProfile {
    /// Returns the cluster of the profile, with production settings.
    pub fn create_options(&self) -> Options {
        let experiment = SaleExperiment {
            servers: self.servers,
            workers: self.workers,
            clients: Some(self.clients),
            partitions: self.partitions,
            rows: self.rows,
            zipf: self.zipf,
            mix: self.mix,
            rate: self.rate,
            duration_ms: self.duration_ms,
            latency_us: self.latency_us,
            packet_cost_us: self.packet_cost_us,
            coalescing_factor: self.coalescing_factor,
            zone_latency_us: 0,
            server_bytes_per_s: None,
        };
        let work_cost = Duration::from_micros(self.work_cost_us);
        let options = experiment.create_options(self.seed);
        Options {
            zone_count: 3,
            client_settings: stampede_client::Settings {
                timeout: REQUEST_TIMEOUT,
                ..Default::default()
            },
            max_sync_latency: Duration::from_millis(2),
            cpu: CpuOptions {
                turn_cost: Duration::from_micros(self.turn_cost_us),
                write_cost: Duration::from_micros(18),
                read_cost: Duration::from_micros(6),
                kilobyte_cost: work_cost,
                transaction_kilobyte_cost: work_cost * (self.scale - 1),
                commit_cost: work_cost * self.scale,
                ..options.cpu
            },
            invariant_check_interval: 61,
            ..options
        }
    }

    /// Starts a cluster with `options`, loads it, and makes its machines stall from then on.
    pub fn start_cluster(&self, options: Options) -> Simulation {
        let mut rng = SmallRng::seed_from_u64(options.seed);
        let mut simulation = Simulation::with_interrupted_init(options, |simulation, _| {
            simulation.io.network.coalescing_factor = self.coalescing_factor;
            for (server, quantile) in assign_quantiles(simulation.list_servers(), &mut rng) {
                let offset_us = (quantile - 0.5) * 1000.0 * self.clock_spread_ms as f64;
                simulation.step_wall_clock(server, offset_us as i64);
            }
        });
        load_stock_by_partition(&mut simulation, &Tables::new("").stock, self.rows);
        let servers = simulation.list_servers().into_iter().map(Node::Server).collect();
        let clients = (0..self.clients).map(Node::Client).collect();
        for nodes in [servers, clients].into_iter().filter(|_| self.stall_ms > 0) {
            for (node, quantile) in assign_quantiles::<Node>(nodes, &mut rng) {
                let stalled_fraction = compute_stalled_fraction(quantile);
                let mean_stall =
                    Duration::from_millis(self.stall_ms).mul_f64(0.25 + 1.5 * stalled_fraction);
                simulation.set_stalls(node, stalled_fraction, mean_stall);
            }
        }
        simulation
    }

    /// Runs the sale on a cluster from [`Self::start_cluster`]. Reports the requests that end after the warm-up.
    pub fn measure_sale(&self, simulation: &mut Simulation) -> ScaleReport {
        let (tables, population) = (Tables::new(""), Population::First(self.rows));
        let mut mix = SaleMix::new(population.clone(), self.zipf, population);
        mix.features =
            SaleFeatures { mix: self.mix, without: self.without.clone(), cart_ttl_ms: 2000 };
        if self.checkouts_only {
            (mix.checkout_percent, mix.read_percent) = (100, 0);
        }
        let feeds = [(Feature::OrderFeed, &tables.orders), (Feature::StockFeed, &tables.stock)];
        let feeds = feeds.into_iter().filter(|&(feature, _)| mix.features.has_feature(feature));
        let feed_tables = Vec::from_iter(feeds.map(|(_, table)| table.as_str()));
        let consumers = FeedConsumers::start(simulation, &feed_tables);
        let rate = self.rate / f64::from(self.scale);
        let mut generator = LoadGenerator::new(simulation, tables, mix, rate);
        generator.read_consistency = self.stale_reads.then_some(Consistency::Stale);

        let start = simulation.get_time() + Duration::from_millis(self.warm_up_ms);
        generator.offer_load(simulation, start);
        consumers.take_lags(simulation);
        let initial_counters = ClusterCounters::read(simulation);
        let (mut time, end) = (start, start + Duration::from_millis(self.duration_ms));
        let mut feed_lags = Vec::new();
        while time < end {
            time = end.min(time + FEED_SAMPLE_INTERVAL);
            generator.offer_load(simulation, time);
            feed_lags.extend(consumers.take_lags(simulation));
        }
        ScaleReport::new(simulation, &initial_counters, &generator.arrivals, feed_lags, self.scale)
    }

    /// Runs the whole profile.
    pub fn run_sale(&self) -> ScaleReport {
        self.measure_sale(&mut self.start_cluster(self.create_options()))
    }
}
