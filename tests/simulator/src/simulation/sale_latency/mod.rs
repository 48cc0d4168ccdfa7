//! The latency of a sale on a network in which packets cost time.

mod load;
mod overload;
mod profile;
mod report;

use std::num::NonZeroU64;
use std::time::Duration;

use stampede_protocol::Transaction;
use stampede_protocol::admin::layout::AUTOMATIC_SCATTER_WIDTH;
use stampede_workload::load::TransactionType;
use stampede_workload::sale::rows::{RowBuilder, Tables, format_item_key};
use stampede_workload::sale::{Mix, Population, SaleFeatures, SaleMix, UNLIMITED_STOCK};

use self::load::{Arrival, LoadGenerator};
pub use self::overload::OverloadReport;
pub use self::profile::ScaleProfile;
pub use self::report::{RequestReport, ScaleReport, ServerReport};
use crate::message::Node;
use crate::{Options, Simulation};

const LOAD_INTERVAL: Duration = Duration::from_millis(2);
const ZONE_COUNT: usize = 3;
const LOADED_ROWS_PER_INTERVAL: u32 = 100;

/// An open-loop run of a sale.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct SaleExperiment {
    /// The number of servers.
    #[arg(long, default_value_t = 16)]
    pub servers: usize,
    /// The workers of each server.
    #[arg(long, default_value_t = 4)]
    pub workers: u16,
    /// The number of clients [default: one for every four servers]
    #[arg(long)]
    pub clients: Option<usize>,
    /// The number of partitions.
    #[arg(long, default_value_t = 1024)]
    pub partitions: u16,
    /// The number of stock rows, and of shoppers.
    #[arg(long, default_value_t = 100_000)]
    pub rows: u32,
    /// The Zipf exponent of item popularity. 0 is uniform.
    #[arg(long, default_value_t = 0.99)]
    pub zipf: f64,
    /// The transactions. The production mix has no feeds here, unlike in a [`ScaleProfile`].
    #[arg(long, value_enum, default_value_t)]
    pub mix: Mix,
    /// Transactions per second.
    #[arg(long, default_value_t = 100_000.0)]
    pub rate: f64,
    /// The length of the warm-up, and of the measurement.
    #[arg(long, default_value_t = 1000)]
    pub duration_ms: u64,
    /// The least one-way delay. The mean is one and a half times this.
    #[arg(long, default_value_t = 650)]
    pub latency_us: u64,
    /// The time for which a packet occupies the interface at each end.
    #[arg(long, default_value_t = 45)]
    pub packet_cost_us: u64,
    /// How many times less a packet costs that queues behind another one of its connection.
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u32).range(1..=1000))]
    pub coalescing_factor: u32,
    /// The additional one-way delay between three zones. With 0 there is one zone.
    #[arg(long, default_value_t = 0)]
    pub zone_latency_us: u64,
    /// The bandwidth of each server, for both directions together [default: no limit]
    #[arg(long)]
    pub server_bytes_per_s: Option<NonZeroU64>,
}

/// The result of a [`SaleExperiment`].
#[derive(Clone, Copy, Debug)]
pub struct SaleLatency {
    /// The median latency of checkouts.
    pub p50: Duration,
    /// Their 99th percentile.
    pub p99: Duration,
    /// The 99th percentile of reads.
    pub read_p99: Duration,
    /// The number of reads that started without locks and then took them, the warm-up included.
    pub locking_read_count: u64,
    /// The number of transactions that failed, the warm-up included.
    pub failed_count: usize,
    /// The commits per second after the warm-up.
    pub goodput: f64,
    /// The packets of all nodes, divided by the transactions.
    pub packets_per_transaction: f64,
    /// The open connections between servers at the end.
    pub peer_connection_count: usize,
}

impl SaleExperiment {
    /// Returns the cluster of the experiment, with production settings.
    pub fn create_options(&self, seed: u64) -> Options {
        let mut options = Options {
            worker_counts: vec![self.workers; self.servers],
            partition_count: self.partitions,
            scatter_width: AUTOMATIC_SCATTER_WIDTH,
            client_count: self.clients.unwrap_or(self.servers.div_ceil(4)),
            zone_count: if self.zone_latency_us == 0 { 1 } else { ZONE_COUNT as u32 },
            ..Options::new(seed, self.servers)
        };
        options.network.latency = Duration::from_micros(self.latency_us);
        options.network.jitter = options.network.latency;
        options.network.packet_cost = Duration::from_micros(self.packet_cost_us);
        options.log.segment_bytes = 4 << 20;
        options.log.min_checkpoint_interval_bytes = 64 << 20;
        options
    }

    /// Loads the stock into `simulation`, offers the load and waits for every reply.
    pub fn measure_latency(&self, simulation: &mut Simulation) -> SaleLatency {
        let tables = Tables::new("");
        simulation.io.network.coalescing_factor = self.coalescing_factor;
        self.add_zone_latency(simulation);
        self.load_stock(simulation, &tables);
        let network = &mut simulation.io.network;
        network.server_bytes_per_second = self.server_bytes_per_s.map_or(u64::MAX, u64::from);
        let initial_packet_count = network.packet_count;
        let duration = Duration::from_millis(self.duration_ms);
        let measured = simulation.get_time() + duration..simulation.get_time() + 2 * duration;
        let mut mix =
            SaleMix::new(Population::First(self.rows), self.zipf, Population::First(self.rows));
        mix.features =
            SaleFeatures { mix: self.mix, without: Vec::new(), cart_ttl_ms: self.duration_ms };
        let mut generator = LoadGenerator::new(simulation, tables, mix, self.rate);
        generator.offer_load(simulation, measured.end);
        let arrivals = generator.arrivals;
        let (mut latencies, mut failed_count, mut commit_count) = (Vec::new(), 0, 0);
        let mut read_latencies = Vec::new();
        for &Arrival { ticket, time, transaction_type } in &arrivals {
            let is_committed = simulation.wait_for_transaction(ticket).is_ok();
            let reply_time = simulation.get_reply_time(ticket);
            failed_count += usize::from(!is_committed);
            commit_count += u32::from(is_committed && measured.contains(&reply_time));
            let latency = measured.contains(&time).then(|| reply_time - time);
            match transaction_type {
                TransactionType::Checkout => latencies.extend(latency),
                TransactionType::WriteCart => {}
                _ => read_latencies.extend(latency),
            }
        }
        latencies.sort_unstable();
        read_latencies.sort_unstable();
        let network = &simulation.io.network;
        SaleLatency {
            p50: latencies[latencies.len() / 2],
            p99: latencies[latencies.len() * 99 / 100],
            read_p99: read_latencies[read_latencies.len() * 99 / 100],
            locking_read_count: simulation.count_marks("read resorted to locks"),
            failed_count,
            goodput: f64::from(commit_count) / duration.as_secs_f64(),
            packets_per_transaction: (network.packet_count - initial_packet_count) as f64
                / arrivals.len() as f64,
            peer_connection_count: network.count_peer_connections(),
        }
    }

    /// Servers and clients take the zones in rotation.
    fn add_zone_latency(&self, simulation: &mut Simulation) {
        let servers = simulation.list_servers().into_iter().map(Node::Server).enumerate();
        let clients = (0..simulation.options.client_count).map(Node::Client).enumerate();
        for (index, node) in servers.clone().chain(clients) {
            for (_, server) in
                servers.clone().filter(|(other, _)| other % ZONE_COUNT != index % ZONE_COUNT)
            {
                for (source, destination) in [(node, server), (server, node)] {
                    simulation.io.network.get_link(source, destination).extra_latency =
                        Duration::from_micros(self.zone_latency_us);
                }
            }
        }
    }

    fn load_stock(&self, simulation: &mut Simulation, tables: &Tables) {
        let mut builder = RowBuilder::default();
        let mut tickets = Vec::new();
        for item in 0..self.rows {
            let mut put = Transaction::new();
            put.put(
                (tables.stock.as_str(), &format_item_key(item)),
                builder.build_stock(item, UNLIMITED_STOCK),
            );
            tickets.push(
                simulation.start_transaction(item as usize % simulation.options.client_count, &put),
            );
            if item % LOADED_ROWS_PER_INTERVAL == 0 {
                simulation.run_for(LOAD_INTERVAL);
            }
        }
        for ticket in tickets {
            simulation.wait_for_transaction(ticket).expect("the stock loads");
        }
    }
}
