//! The options of a benchmark. They are also the flags of `stampede bench`.

use std::path::PathBuf;
use std::time::Duration;

use clap::{Args, FromArgMatches, ValueEnum, value_parser};
use stampede_protocol::handshake::Durability;
use stampede_protocol::limits::{DEFAULT_PARTITION_COUNT, MAX_PARTITION_COUNT};
use stampede_protocol::time::Timestamp;

use super::Bound;
use crate::load::cpu::{CpuPlan, count_cpus};
use crate::load::{Clock, INTERVAL, LoadOptions};
use crate::sale::{BasketMix, CheckoutStyle, Feature, Mix, SaleFeatures, Shard};

/// A thread sends about twice this many transactions per second before it lags.
const RATE_PER_THREAD: u64 = 150_000;
/// The same with the production mix, in which each request has its own TLS records and packets.
const PRODUCTION_RATE_PER_THREAD: u64 = 12_500;
const PRODUCTION_CLIENT_COUNT: u32 = 320;
const MAX_RATE: u64 = 1_000_000_000;
const MAX_DURATION_S: f64 = 86_400.0;

/// What to run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Scenario {
    /// 40% stock reads, 40% cart writes and 20% checkouts, with Zipf-distributed items
    FlashSale,
    /// A shop's full load: baskets, quantities, cart views, keys, expiring carts, two feeds, TLS and
    /// 320 clients
    ProductionSale,
    /// The mix of flash-sale on a few stock rows
    HotRows,
    /// Reads, checkouts and restocks of up to 100 rows that sell out; without --rate, at 70% of the
    /// capacity
    HotReads,
    /// Interactive pricing and reserving, then paying, cancelling or expiring; listing orders
    OrderLifecycle,
    /// The load steps up 20 times onto a few partitions of one server, and the balancer spreads it
    SaleStart,
    /// One large partition moves to a server without a copy while it takes writes
    Migration,
    /// A primary fails with thousands of multi-partition commits in flight; with --find-max, at 80%
    /// of the maximum rate
    Failover,
    /// All servers are killed after a sale, and load their logs again
    Restart,
    /// A sale that lasts until every server has completed two checkpoint cycles, and then a restart
    Checkpoints,
    /// Each server in turn stops gracefully and starts again during a sale, as in an upgrade
    RollingRestart,
    /// Three times the measured maximum rate (or three times --rate), then half of it
    Overload,
    /// Reads and checkouts of many popular items at half their capacity, and a short disturbance
    Baskets,
    /// Random kills, pauses and restarts under list-append and counter transactions
    Faults,
}

impl std::fmt::Display for Scenario {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(self.to_possible_value().expect("no variant is skipped").get_name())
    }
}

/// The options of the load generator, whichever system it drives.
#[derive(Args, Clone, Debug)]
#[command(next_help_heading = "Load")]
pub struct GeneratorOptions {
    /// Transactions of all types per second, over all generators [default: set by the scenario]
    #[arg(long, value_parser = value_parser!(u64).range(1..=MAX_RATE))]
    pub rate: Option<u64>,
    /// Search for the highest rate within the latency bound, starting at --rate
    #[arg(long)]
    pub find_max: bool,
    /// The measured time
    #[arg(long, value_name = "SECONDS", default_value = "10", value_parser = parse_duration)]
    pub duration: Duration,
    /// The time under load before the measurement [default: 1, production mix: 3]
    #[arg(long, value_name = "SECONDS", value_parser = parse_duration)]
    pub warm_up: Option<Duration>,
    /// Determines the arrivals, the transactions and the faults
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// The time after which a transaction fails, retries included
    #[arg(long, default_value_t = 3000, value_parser = value_parser!(u64).range(1..=600_000))]
    pub timeout_ms: u64,
    /// Generator threads, each with its own connections [default: by rate and free CPUs]
    #[arg(long, value_parser = value_parser!(u32).range(1..=1024))]
    pub threads: Option<u32>,
    /// The clients of each thread; with many, a write holds one request, as without pipelining
    #[arg(long, value_parser = value_parser!(u32).range(1..=4096))]
    pub clients_per_thread: Option<u32>,
    /// The clients of all threads of this process [default: one per thread, production mix: 320]
    #[arg(long, conflicts_with = "clients_per_thread", value_parser = value_parser!(u32).range(1..=100_000))]
    pub clients: Option<u32>,
    /// How often a thread passes new arrivals to its client; the wait counts as latency
    #[arg(long, default_value_t = 150, value_parser = value_parser!(u64).range(..=100_000))]
    pub send_interval_us: u64,
    /// Let the home send the operations to the other partitions, which takes one more hop
    #[arg(long)]
    pub no_direct_attempts: bool,
    /// The number of stock rows
    #[arg(long, default_value_t = 1_000_000, value_parser = value_parser!(u32).range(1..))]
    pub stock_rows: u32,
    /// The number of shoppers, each with a cart
    #[arg(long, default_value_t = 1_000_000, value_parser = value_parser!(u32).range(1..=1 << 31))]
    pub shoppers: u32,
    /// The Zipf exponent of item popularity; 0 is uniform [default: 0.99, hot-rows: 0]
    #[arg(long, value_name = "EXPONENT", num_args = 0..=1, default_missing_value = "0.99",
          value_parser = parse_zipf_exponent)]
    pub zipf: Option<f64>,
    /// The production mix's bound on the p99 of each feed's lag
    #[arg(long, default_value_t = 1000)]
    pub max_feed_lag_ms: u32,
    /// The mix.
    #[command(flatten)]
    pub features: SaleFeatures,
}

impl GeneratorOptions {
    /// The exponent of `flash-sale`, at which one row is in 12.6% of the checkouts.
    pub const DEFAULT_ZIPF_EXPONENT: f64 = 0.99;

    /// Returns the number of threads for `rate` on `cpus`, where an empty list means unpinned.
    pub fn choose_thread_count(&self, rate: u64, cpus: &[usize]) -> u32 {
        let cpu_count = if cpus.is_empty() { count_cpus() / 2 } else { cpus.len() };
        let default_count = match self.features.is_production() {
            // The other CPUs are for the consumers of the feeds.
            true => {
                rate.div_ceil(PRODUCTION_RATE_PER_THREAD).min((cpu_count - cpu_count / 4) as u64)
            }
            false => rate.div_ceil(RATE_PER_THREAD).min(cpu_count as u64),
        };
        let thread_count = self.threads.unwrap_or(default_count.max(1) as u32);
        thread_count.min(self.get_total_client_count().unwrap_or(u32::MAX))
    }

    fn get_total_client_count(&self) -> Option<u32> {
        let has_default = self.features.is_production() && self.clients_per_thread.is_none();
        self.clients.or(has_default.then_some(PRODUCTION_CLIENT_COUNT))
    }

    /// Returns the number of clients of each thread, for `rate` on `cpus`.
    pub fn list_client_counts(&self, rate: u64, cpus: &[usize]) -> Vec<usize> {
        let count = self.choose_thread_count(rate, cpus);
        let client_count =
            self.get_total_client_count().unwrap_or(count * self.clients_per_thread.unwrap_or(1));
        (0..count).map(|index| Shard { index, count }.select_range(client_count).len()).collect()
    }

    /// Returns the time under load before the measurement.
    pub fn get_warm_up(&self) -> Duration {
        self.warm_up.unwrap_or(Duration::from_secs(if self.features.is_production() {
            3
        } else {
            1
        }))
    }

    /// Returns the latency bound of the mix.
    pub fn get_bound(&self) -> Bound {
        match self.features.mix {
            Mix::Flash => Bound::Checkouts,
            Mix::Production => Bound::Production { max_feed_lag_ms: self.max_feed_lag_ms },
        }
    }

    /// Returns the options of Poisson arrivals at `rate`.
    pub fn to_load_options(&self, clock: Clock, rate: u64, cpus: &[usize]) -> LoadOptions {
        LoadOptions {
            clock,
            start_time: Timestamp(0),
            rate,
            is_periodic: false,
            measurement_start: Timestamp(0) + self.get_warm_up(),
            send_interval: Duration::from_micros(self.send_interval_us),
            seed: self.seed,
            cpus: cpus.to_vec(),
        }
    }
}

/// The cluster that a benchmark starts when it is given none.
#[derive(Args, Clone, Debug)]
#[command(next_help_heading = "Local servers (without --cluster)")]
pub struct LocalClusterOptions {
    /// The number of server processes [default: 3, or what the scenario needs]
    #[arg(long, value_parser = value_parser!(u16).range(3..))]
    pub servers: Option<u16>,
    /// The worker threads of each server
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u16).range(1..=256))]
    pub workers: u16,
    /// The CPUs of each server [default: --workers]
    #[arg(long, value_parser = value_parser!(u16).range(1..))]
    pub cores_per_server: Option<u16>,
    /// Further CPUs that all servers share, for the threads that are not workers
    #[arg(long, default_value_t = 0)]
    pub spare_cores: u16,
    /// The number of partitions
    #[arg(long, default_value_t = DEFAULT_PARTITION_COUNT,
          value_parser = value_parser!(u16).range(1..=i64::from(MAX_PARTITION_COUNT)))]
    pub partitions: u16,
    /// When a copy counts as holding a commit
    #[arg(long, value_enum, default_value_t = Durability::Disk)]
    pub durability: Durability,
    /// Use TLS and access tokens
    #[arg(long)]
    pub tls: bool,
    /// Give every connection this round trip, through a relay on its own CPUs
    #[arg(long, value_parser = value_parser!(u64).range(1..=1_000_000))]
    pub round_trip_us: Option<u64>,
    /// Connect the generator threads through this many `stampede proxy` processes, on the generator's CPUs
    #[arg(long, default_value_t = 0)]
    pub proxies: u8,
    /// Let servers and generator share all CPUs instead of pinning them apart
    #[arg(long)]
    pub no_pin: bool,
    /// Where to create the temporary data directory [default: the system's temporary directory]
    #[arg(long, value_name = "PATH")]
    pub dir: Option<PathBuf>,
    /// A further argument of every `stampede server` command; may be repeated
    #[arg(long, value_name = "ARGUMENT", allow_hyphen_values = true)]
    pub server_arg: Vec<String>,
}

impl LocalClusterOptions {
    /// Returns the number of CPUs that `server_count` servers get.
    pub fn count_server_cpus(&self, server_count: u16) -> usize {
        usize::from(server_count) * self.count_own_cpus() + usize::from(self.spare_cores)
    }

    fn count_own_cpus(&self) -> usize {
        self.cores_per_server.unwrap_or(self.workers).into()
    }

    /// Divides `server_cpus` into one list for each server: its own CPUs, then the spare ones.
    pub(super) fn split_server_cpus(&self, server_cpus: &[usize]) -> Vec<Vec<usize>> {
        let (own, spare) =
            server_cpus.split_at(server_cpus.len().saturating_sub(self.spare_cores.into()));
        own.chunks(self.count_own_cpus()).map(|own| [own, spare].concat()).collect()
    }

    /// Divides the CPUs between `server_count` servers and the generator.
    pub fn plan_cpus(&self, server_count: u16) -> CpuPlan {
        if self.no_pin {
            CpuPlan::default()
        } else {
            CpuPlan::new(self.count_server_cpus(server_count))
        }
    }
}

/// One part of a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Step {
    /// Write the data set
    Load,
    /// Send the transactions
    Run,
    /// Read the stock and the orders back
    Audit,
}

/// How several generator processes share a run.
#[derive(Args, Clone, Debug)]
#[command(
    next_help_heading = "Several generators (flash-sale, production-sale and hot-rows, with --cluster)"
)]
pub struct SharingOptions {
    /// Do only this step; finish it on every generator before the next one
    #[arg(long, value_enum)]
    pub step: Option<Step>,
    /// The number of generator processes
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u32).range(1..=10_000))]
    pub generator_count: u32,
    /// The number of this process, from 0
    #[arg(long, default_value_t = 0)]
    pub generator_index: u32,
    /// Start the warm-up at this Unix time
    #[arg(long, value_name = "SECONDS")]
    pub start_at: Option<u64>,
    /// Ties the steps together; use a new one for each load into the same cluster
    #[arg(long, default_value_t = 0, requires = "step")]
    pub load_id: u32,
}

/// How the primary fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Fault {
    /// SIGKILL: its connections are reset
    Kill,
    /// SIGSTOP: it falls silent
    Pause,
}

/// What happens during `baskets`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Disturbance {
    /// One server runs for 3 ms in every 43, for two seconds
    SlowServer,
    /// Another writer saturates the servers' disk for two seconds
    SlowDisk,
    /// The rate is six times as high for 100 ms
    Burst,
    /// One server is killed, and starts again after two seconds
    Failover,
    /// The partition of the most popular item moves
    Migration,
    /// One server is slow, and clients resubmit every one-shot transaction after --resubmission-timeout-ms
    Resubmission,
    /// Nothing
    None,
}

/// The placement of the hot partitions when a sale starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum SaleStartVariant {
    /// Followers of the hot partitions, so a handover suffices
    Backups,
    /// No copy of them, so they must migrate
    NoCopy,
    /// Followers, but balancing is paused, so a high --rate measures the capacity of one server
    Unbalanced,
}

/// The options that only some scenarios have.
#[derive(Args, Clone, Debug)]
#[command(next_help_heading = "Scenario")]
pub struct ScenarioOptions {
    /// Add carts until one copy of the rows has this many gigabytes
    #[arg(long, value_parser = value_parser!(u32).range(1..=400))]
    pub data_gb: Option<u32>,
    /// The number of items in a checkout
    #[arg(long, default_value_t = 2, value_parser = value_parser!(u16).range(1..=4000))]
    pub rows_per_checkout: u16,
    /// How a checkout takes its stock
    #[arg(long, value_enum, default_value_t)]
    pub style: CheckoutStyle,
    /// Give each checkout an idempotency key; short for --style keyed
    #[arg(long, conflicts_with = "style")]
    pub idempotency_keys: bool,
    /// Send the transactions as JSON to the HTTP API; every write has an idempotency key
    #[arg(long, conflicts_with_all = ["style", "idempotency_keys"])]
    pub http: bool,
    /// Send only checkouts, without stock reads and cart writes
    #[arg(long, conflicts_with = "sell_out")]
    pub checkouts_only: bool,
    /// Probe the partitions whose primary is this server, instead of that of the hottest row
    #[arg(long, value_name = "ID")]
    pub probe_server: Option<u32>,
    /// The number of stock rows [default: hot-rows 50, hot-reads 100]
    #[arg(long, value_parser = value_parser!(u32).range(1..))]
    pub hot_row_count: Option<u32>,
    /// hot-rows, order-lifecycle: stock for only half of the demand
    #[arg(long)]
    pub sell_out: bool,
    /// order-lifecycle: the lifetime of a hold
    #[arg(long, default_value_t = 1000, value_parser = value_parser!(u32).range(1..=600_000))]
    pub hold_ms: u32,
    /// order-lifecycle: kill, pause and restart the local servers, as `faults` does
    #[arg(long, conflicts_with = "overlap")]
    pub faults: bool,
    /// failover: how the primary fails
    #[arg(long, value_enum, default_value_t = Fault::Kill)]
    pub fault: Fault,
    /// failover: the primary fails while one of its partitions is moving
    #[arg(long)]
    pub during_migration: bool,
    /// The size of each partition that moves [default: migration 500, failover 200, sale-start 50]
    #[arg(long, value_parser = value_parser!(u32).range(1..=10_000))]
    pub partition_mb: Option<u32>,
    /// migration: the number of consecutive moves
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u32).range(1..))]
    pub moves: u32,
    /// sale-start: what the idle servers hold
    #[arg(long, value_enum, default_value_t = SaleStartVariant::Backups)]
    pub variant: SaleStartVariant,
    /// sale-start: the number of partitions that take the sale
    #[arg(long, default_value_t = 6, value_parser = value_parser!(u16).range(2..))]
    pub hot_partitions: u16,
    /// The transactions of `baskets`.
    #[command(flatten)]
    pub baskets: BasketMix,
    /// baskets: draw the sizes and the shares from --seed
    #[arg(long, conflicts_with_all = ["min_basket_size", "max_basket_size", "read_percent", "interactive_percent"])]
    pub random_mix: bool,
    /// baskets: what happens after a third of the run
    #[arg(long, value_enum, default_value_t = Disturbance::SlowServer)]
    pub disturbance: Disturbance,
    /// faults: let faults overlap, up to all servers at once; needs disk durability
    #[arg(long)]
    pub overlap: bool,
    /// Add stale reads to the recorded history, which only `stampede check` accepts
    #[arg(long)]
    pub stale_reads: bool,
    /// Also run list-append transactions, write their history here, and check it in the audit
    #[arg(long, value_name = "FILE")]
    pub history: Option<PathBuf>,
}

/// All the options of a benchmark.
#[derive(Args, Clone, Debug)]
pub struct BenchOptions {
    /// The load generator.
    #[command(flatten)]
    pub generator: GeneratorOptions,
    /// The parameters of the scenario.
    #[command(flatten)]
    pub scenario: ScenarioOptions,
    /// The local cluster.
    #[command(flatten)]
    pub local: LocalClusterOptions,
    /// This process's part in a shared run.
    #[command(flatten)]
    pub sharing: SharingOptions,
}

impl BenchOptions {
    /// Returns these options with those that `scenario` and the mix imply.
    pub fn add_implied_options(mut self, scenario: Scenario) -> Self {
        let features = &mut self.generator.features;
        if scenario == Scenario::ProductionSale {
            features.mix = Mix::Production;
        }
        self.local.tls |= features.has_feature(Feature::Tls);
        if self.scenario.idempotency_keys {
            self.scenario.style = CheckoutStyle::Keyed;
        } else if features.has_feature(Feature::Keys)
            && self.scenario.style == CheckoutStyle::OneShot
        {
            self.scenario.style = CheckoutStyle::Scoped;
        }
        self
    }

    /// Parses constant flags that are separated by spaces.
    pub(super) fn parse_flags(flags: &str) -> Self {
        let command = Self::augment_args(clap::Command::default().no_binary_name(true));
        let matches = command.get_matches_from(flags.split_whitespace());
        Self::from_arg_matches(&matches).expect("the flags are constant")
    }
}

impl Default for BenchOptions {
    fn default() -> Self {
        Self::parse_flags("")
    }
}

/// Parses seconds, and rounds them to whole intervals of the timeline.
fn parse_duration(text: &str) -> Result<Duration, String> {
    let seconds = text.parse().ok().filter(|&seconds| (0.1..=MAX_DURATION_S).contains(&seconds));
    let seconds = seconds.ok_or(format!("expected seconds from 0.1 to {MAX_DURATION_S}"))?;
    Ok(INTERVAL * (seconds / INTERVAL.as_secs_f64()).round() as u32)
}

fn parse_zipf_exponent(text: &str) -> Result<f64, String> {
    let exponent = text.parse().ok().filter(|exponent| (0.0..=10.0).contains(exponent));
    exponent.ok_or_else(|| "expected a number from 0 to 10".to_owned())
}
