//! The shape and the settings of a simulated cluster, fixed by a script or drawn from a seed.

use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use stampede_protocol::admin::layout::DEFAULT_SCATTER_WIDTH;
use stampede_wal::LogOptions;
use stampede_worker::{Durability, Settings};

use crate::network::NetworkOptions;

/// The CPU time that a worker's turn takes. Input that arrives meanwhile waits for the next turn.
#[derive(Clone, Copy, Debug)]
pub struct CpuOptions {
    /// The cost of any turn.
    pub turn_cost: Duration,
    /// The cost of each packet that the turn writes to a socket.
    pub write_cost: Duration,
    /// The cost of each packet that the turn reads from a socket.
    pub read_cost: Duration,
    /// The cost of each KiB that the turn reads from the network.
    pub kilobyte_cost: Duration,
    /// What each of those KiB costs in addition if it carries transactions, and not periodic messages.
    pub transaction_kilobyte_cost: Duration,
    /// The cost of each KiB that the turn sends to other servers. Shedding a request saves it.
    pub sent_kilobyte_cost: Duration,
    /// The cost of each transaction that commits, to the worker that owns its home.
    pub commit_cost: Duration,
    /// The cost of each MiB of rows that large executions examine.
    pub examined_megabyte_cost: Duration,
    /// How far each worker's clock is ahead of the previous worker's. Real workers read one clock, but
    /// only once per turn, so a forwarded request can be newer than the turn that handles it.
    pub worker_clock_skew: Duration,
}

/// The parameters of a [`Simulation`](crate::Simulation).
#[derive(Clone, Debug)]
pub struct Options {
    /// Determines every random decision.
    pub seed: u64,
    /// The number of workers of each initial server. Server ids count from 1.
    pub worker_counts: Vec<u16>,
    /// The number of zones, which the servers take in rotation.
    pub zone_count: u32,
    /// The number of data partitions.
    pub partition_count: u16,
    /// The number of servers that each server shares partitions with.
    pub scatter_width: u16,
    /// The number of clients. Each has its own connections and routing table.
    pub client_count: usize,
    /// The settings of every client.
    pub client_settings: stampede_client::Settings,
    /// The settings of every worker.
    pub settings: Settings,
    /// The sizes of every server's log. Its durability and seed are set at each start.
    pub log: LogOptions,
    /// The longest time that a group commit takes.
    pub max_sync_latency: Duration,
    /// The time that each byte adds to a group commit.
    pub disk_byte_cost: Duration,
    /// The space of every log, as `--disk-limit` sets it. With `None`, the logs get no samples.
    pub disk_limit_bytes: Option<u64>,
    /// The size of the file system that those samples report.
    pub file_system_bytes: u64,
    /// The properties of every link.
    pub network: NetworkOptions,
    /// The network delay that every worker measures from its start. It delays no packet.
    pub network_delay: Duration,
    /// The speed of every worker.
    pub cpu: CpuOptions,
    /// How far the wall clock of a worker is ahead or behind at most. Each start of a process draws anew.
    pub max_wall_clock_skew: Duration,
    /// The invariants are checked after one in this many turns.
    pub invariant_check_interval: u64,
}

impl Options {
    /// Returns production settings for `server_count` servers of two workers, and a fault-free network.
    ///
    /// The variable `STAMPEDE_SEED_OFFSET` changes the seed, to repeat a script with other timings.
    pub fn new(seed: u64, server_count: usize) -> Self {
        Self {
            seed: seed.wrapping_add(read_seed_offset() << 32),
            worker_counts: vec![2; server_count],
            zone_count: 1,
            partition_count: 4,
            scatter_width: DEFAULT_SCATTER_WIDTH,
            client_count: 3,
            // Simulated clients rarely pipeline, and would otherwise make few direct attempts (R16).
            client_settings: stampede_client::Settings {
                min_direct_response_time: Duration::ZERO,
                ..Default::default()
            },
            settings: Settings::default(),
            log: LogOptions {
                segment_bytes: 64 << 10,
                min_checkpoint_interval_bytes: 256 << 10,
                max_small_log_bytes: 0,
                ..LogOptions::new(true, 0)
            },
            max_sync_latency: Duration::from_micros(500),
            disk_byte_cost: Duration::ZERO,
            disk_limit_bytes: None,
            file_system_bytes: u64::MAX,
            network: NetworkOptions::default(),
            network_delay: Duration::ZERO,
            cpu: CpuOptions {
                turn_cost: Duration::from_micros(20),
                write_cost: Duration::ZERO,
                read_cost: Duration::ZERO,
                kilobyte_cost: Duration::from_micros(10),
                transaction_kilobyte_cost: Duration::ZERO,
                sent_kilobyte_cost: Duration::ZERO,
                commit_cost: Duration::ZERO,
                examined_megabyte_cost: Duration::ZERO,
                worker_clock_skew: Duration::ZERO,
            },
            max_wall_clock_skew: Duration::ZERO,
            invariant_check_interval: 1,
        }
    }

    /// Replaces the durability.
    pub fn with_durability(mut self, durability: Durability) -> Self {
        self.settings.durability = durability;
        self
    }

    /// Draws the shape, the speeds and the budgets. The timeouts of a failover keep their production
    /// values.
    pub fn draw_random(seed: u64, rng: &mut impl Rng) -> Self {
        let server_count = rng.random_range(3..=6);
        let max_worker_count = choose_value(rng, [1, 1, 2, 3]);
        let mut options = Self {
            seed,
            worker_counts: (0..server_count)
                .map(|_| rng.random_range(1..=max_worker_count))
                .collect(),
            zone_count: choose_value(rng, [1, 1, 3]),
            partition_count: choose_value(rng, [1, 2, 3, 3, 4, 6]),
            client_count: rng.random_range(2..=4),
            max_sync_latency: Duration::from_micros(choose_value(rng, [100, 1000, 10_000])),
            network: NetworkOptions {
                latency: Duration::from_micros(choose_value(rng, [50, 500, 2000])),
                jitter: Duration::from_micros(choose_value(rng, [0, 200, 5000])),
                spike_probability: choose_value(rng, [0.0, 0.001, 0.01]),
                spike_latency: Duration::from_millis(choose_value(rng, [5, 30])),
                bytes_per_second: choose_value(rng, [4 << 20, 1 << 30]),
                ..NetworkOptions::default()
            },
            ..Self::new(seed, server_count)
        };
        options.cpu.turn_cost = Duration::from_micros(choose_value(rng, [5, 100, 1000]));
        options.settings.durability =
            choose_value(rng, [Durability::Disk, Durability::Disk, Durability::Memory]);
        options.settings.fault_probability = choose_value(rng, [0.0, 0.0, 0.005, 0.03]);
        options.log.segment_bytes = choose_value(rng, [1 << 10, 8 << 10, 32 << 10]);
        options.log.min_checkpoint_interval_bytes = choose_value(rng, [2 << 10, 32 << 10, 1 << 20]);
        options.settings.repair_delay =
            Duration::from_millis(choose_value(rng, [100, 1000, 10_000]));
        options.settings.client_generation_period = Duration::from_secs(choose_value(rng, [2, 60]));
        options.network_delay = Duration::from_millis(choose_value(rng, [0, 0, 2, 10]));
        shrink_budgets(&mut options.settings, rng);
        options.client_settings.uses_direct_attempts = !seed.is_multiple_of(5);
        options.settings.comparison_period = Duration::from_millis(100 << (seed % 8));
        options.max_wall_clock_skew =
            Duration::from_millis([0, 2, 100, 2000][(seed / 8 % 4) as usize]);
        // Safety must also hold if the servers adopt their skewed clocks.
        if !options.max_wall_clock_skew.is_zero() && !(seed / 32).is_multiple_of(4) {
            options.settings.max_clock_offset = Duration::MAX;
        }
        if !seed.is_multiple_of(3) {
            options.settings.min_forwarding_round_trip = Duration::ZERO;
        }
        options
    }

    /// Gives drawn options 9 to 64 servers, most of which share no partition.
    pub fn draw_many_servers(&mut self, rng: &mut impl Rng) {
        let server_count = choose_value(rng, [9, 9, 10, 12, 12, 16, 16, 24, 33, 64]);
        let max_worker_count = if server_count <= 16 { 2 } else { 1 };
        self.worker_counts =
            (0..server_count).map(|_| rng.random_range(1..=max_worker_count)).collect();
        self.partition_count = choose_value(rng, [6, server_count / 2, server_count]);
        self.invariant_check_interval = 5;
    }

    /// Draws a cluster whose workers have so many partitions that a turn exceeds its batch limits.
    pub fn draw_large(seed: u64, rng: &mut impl Rng) -> Self {
        let server_count = rng.random_range(3..=4);
        let mut options = Self {
            seed,
            worker_counts: vec![1; server_count],
            partition_count: choose_value(rng, [96, 320]),
            ..Self::new(seed, server_count)
        };
        options.cpu.turn_cost = Duration::from_micros(choose_value(rng, [100, 1000]));
        options.settings.fault_probability = choose_value(rng, [0.0, 0.005]);
        options
    }
}

fn read_seed_offset() -> u64 {
    std::env::var("STAMPEDE_SEED_OFFSET").map_or(0, |text| {
        text.parse().unwrap_or_else(|error| panic!("STAMPEDE_SEED_OFFSET={text:?}: {error}"))
    })
}

/// Shrinks a random subset of the budgets, so that a short run exhausts them.
fn shrink_budgets(settings: &mut Settings, rng: &mut impl Rng) {
    if rng.random_bool(0.7) {
        settings.log_segment_bytes = choose_value(rng, [1, 200, 2000]);
        settings.apply_batch_bytes = choose_value(rng, [0, 300, 6000]);
        settings.max_log_bytes = choose_value(rng, [8 << 10, 64 << 10, settings.max_log_bytes]);
        settings.max_worker_log_bytes =
            choose_value(rng, [0, 4 << 10, settings.max_worker_log_bytes]);
        settings.replication_window_bytes =
            choose_value(rng, [500, settings.replication_window_bytes]);
        settings.catch_up_batch_bytes = choose_value(rng, [1, settings.catch_up_batch_bytes]);
        settings.congestion_bytes = choose_value(rng, [4 << 10, settings.congestion_bytes]);
        settings.caught_up_bytes = choose_value(rng, [1000, settings.caught_up_bytes]);
    }
    if rng.random_bool(0.7) {
        settings.image_chunk_bytes = choose_value(rng, [1, 100, 1000]);
        settings.image_window_bytes = choose_value(rng, [2000, settings.image_window_bytes]);
        settings.max_concurrent_images = choose_value(rng, [1, settings.max_concurrent_images]);
        settings.checkpoint_bytes_per_s =
            choose_value(rng, [20_000, settings.checkpoint_bytes_per_s]);
    }
    if rng.random_bool(0.3) {
        settings.send.free_writes_per_s = 0;
        settings.send.tolerated_delay = Duration::ZERO;
        settings.send.interval_factor = choose_value(rng, [1.0, 4.0]);
    }
    if rng.random_bool(0.3) {
        let turn = &mut settings.turn;
        turn.client_bytes = choose_value(rng, [500, turn.client_bytes]);
        turn.client_count = choose_value(rng, [2, turn.client_count]);
        turn.forwarded_bytes = choose_value(rng, [1, turn.forwarded_bytes]);
        turn.inbox_bytes = choose_value(rng, [0, 200, turn.inbox_bytes]);
        turn.dirty_partition_count = choose_value(rng, [1, turn.dirty_partition_count]);
        turn.loopback_pass_count = choose_value(rng, [1, turn.loopback_pass_count]);
    }
    if rng.random_bool(0.2) {
        settings.max_parked_bytes = choose_value(rng, [0, 300]);
    }
}

/// Draws one of `choices`.
pub(crate) fn choose_value<T: Copy, const N: usize>(rng: &mut impl Rng, choices: [T; N]) -> T {
    *choices.choose(rng).expect("there is a choice")
}
