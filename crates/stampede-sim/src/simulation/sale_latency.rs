//! The latency of the `flash-sale` mix on a network in which packets cost time.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use stampede_protocol::Transaction;
use stampede_protocol::admin::layout::AUTOMATIC_SCATTER_WIDTH;
use stampede_protocol::time::Timestamp;
use stampede_workload::sale::rows::{RequestEncoder, RowBuilder, Tables, format_item_key};
use stampede_workload::sale::{
    OrderLog, Population, RequestSource, SaleMix, SaleRequest, UNLIMITED_STOCK,
};

use crate::{Options, Simulation};

/// How often each client sends the requests that have arrived, as the benchmark's generators do.
const SEND_INTERVAL: Duration = Duration::from_millis(2);
const LOADED_ROWS_PER_INTERVAL: u32 = 100;

/// An open-loop run of the `flash-sale` mix.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct SaleExperiment {
    /// The number of servers. There is one client for every four.
    #[arg(long, default_value_t = 16)]
    pub servers: usize,
    /// The workers of each server.
    #[arg(long, default_value_t = 4)]
    pub workers: u16,
    /// The number of partitions.
    #[arg(long, default_value_t = 1024)]
    pub partitions: u16,
    /// The number of stock rows, and of shoppers.
    #[arg(long, default_value_t = 100_000)]
    pub rows: u32,
    /// The Zipf exponent of item popularity. 0 is uniform.
    #[arg(long, default_value_t = 0.99)]
    pub zipf: f64,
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
    #[arg(long, default_value_t = 40)]
    pub packet_cost_us: u64,
}

/// The result of a [`SaleExperiment`].
#[derive(Clone, Copy, Debug)]
pub struct SaleLatency {
    /// The median latency of checkouts.
    pub p50: Duration,
    /// Their 99th percentile.
    pub p99: Duration,
    /// The number of transactions that failed, the warm-up included.
    pub failed_count: usize,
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
            client_count: self.servers.div_ceil(4),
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
        self.load_stock(simulation, &tables);
        let mut mix =
            SaleMix::new(Population::First(self.rows), self.zipf, Population::First(self.rows));
        let (mut encoder, mut orders) = (RequestEncoder::new(tables), OrderLog::new(0));
        let mut rng = SmallRng::seed_from_u64(simulation.options.seed);
        let client_count = simulation.options.client_count;
        let warm_up_end = simulation.get_time() + Duration::from_millis(self.duration_ms);
        let end = warm_up_end + Duration::from_millis(self.duration_ms);
        let mut arrivals_us = vec![simulation.get_time().0 as f64; client_count];
        let (mut pending, mut latencies) = (Vec::new(), Vec::new());
        let (mut request_count, mut failed_count) = (0, 0);
        let initial_packet_count = simulation.io.network.packet_count;
        for client_index in (0..client_count).cycle() {
            let arrival_us = &mut arrivals_us[client_index];
            while let arrival = Timestamp(*arrival_us as u64)
                && arrival <= simulation.get_time().min(end)
            {
                let request = mix.draw_request(&mut rng);
                let is_measured =
                    arrival >= warm_up_end && matches!(request, SaleRequest::Checkout(..));
                let transaction = encoder.encode_request(&request, orders.issue_id());
                pending.push((
                    simulation.start_transaction(client_index, transaction),
                    is_measured.then_some(arrival),
                ));
                request_count += 1;
                *arrival_us -=
                    (1.0 - rng.random::<f64>()).ln() * 1e6 * client_count as f64 / self.rate;
            }
            simulation.run_for(SEND_INTERVAL / client_count as u32);
            let finished = pending.extract_if(.., |(ticket, _)| simulation.has_reply(*ticket));
            for (ticket, arrival) in Vec::from_iter(finished) {
                failed_count += usize::from(simulation.wait_for_transaction(ticket).is_err());
                latencies.extend(arrival.map(|arrival| simulation.get_time() - arrival));
            }
            if pending.is_empty() && simulation.get_time() > end {
                break;
            }
        }
        latencies.sort_unstable();
        let network = &simulation.io.network;
        SaleLatency {
            p50: latencies[latencies.len() / 2],
            p99: latencies[latencies.len() * 99 / 100],
            failed_count,
            packets_per_transaction: (network.packet_count - initial_packet_count) as f64
                / f64::from(request_count),
            peer_connection_count: network.count_peer_connections(),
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
                simulation.run_for(SEND_INTERVAL);
            }
        }
        for ticket in tickets {
            simulation.wait_for_transaction(ticket).expect("the stock loads");
        }
    }
}
