//! `stampede server`: runs one server until a signal stops it.

mod config_file;
pub(super) mod logging;

use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use stampede_protocol::cluster_version::{ClusterVersion, VersionRange};
use stampede_protocol::connection_string::ConnectionString;
use stampede_protocol::id::ServerId;
use stampede_server::{Durability, ServerOptions, Settings, detect_memory_limit, run_server};
use tracing_subscriber::filter::Targets;

use self::logging::{LogFormat, install_logger};
use crate::exit::start_exit_watchdog;

/// The arguments of `server`. A flag overrides its variable, which overrides the file.
#[derive(clap::Args)]
#[command(args_override_self = true)]
pub struct Arguments {
    /// A TOML file whose keys are the names of the flags below.
    #[arg(long, env = "STAMPEDE_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,
    /// The directory of the write-ahead log and the server's identity.
    #[arg(
        long,
        env = "STAMPEDE_DATA_DIR",
        value_name = "DIRECTORY",
        default_value = "stampede-data"
    )]
    data_dir: PathBuf,
    /// The server id [default: the one in the data directory, else a random one]
    #[arg(long, env = "STAMPEDE_ID")]
    id: Option<ServerId>,
    /// The address of the binary protocol, for clients and peers.
    #[arg(
        long,
        env = "STAMPEDE_LISTEN",
        value_name = "HOST:PORT",
        default_value = "127.0.0.1:7400"
    )]
    listen: String,
    /// The address of the HTTP API.
    #[arg(
        long,
        env = "STAMPEDE_HTTP_LISTEN",
        value_name = "HOST:PORT",
        default_value = "127.0.0.1:7480"
    )]
    http_listen: String,
    /// The host under which others reach this server [default: the host of --listen, or the
    /// machine's name if that is a wildcard]
    #[arg(long, env = "STAMPEDE_ADVERTISE_HOST", value_name = "HOST")]
    advertise_host: Option<String>,
    /// A few servers of the cluster. The list may include this server. With the cluster's NAME, the
    /// server refuses every other cluster.
    #[arg(long, env = "STAMPEDE_SEEDS", value_name = "NAME@HOST:PORT,...", value_delimiter = ',')]
    seeds: Vec<String>,
    /// The failure domain. The copies of a partition go to different zones.
    #[arg(long, env = "STAMPEDE_ZONE", default_value = "default")]
    zone: String,
    /// When a copy counts as holding a commit. Servers with different values refuse each other.
    #[arg(long, env = "STAMPEDE_DURABILITY", default_value = "disk")]
    durability: Durability,
    /// The number of worker threads [default: one per CPU]
    #[arg(long, env = "STAMPEDE_WORKERS", value_name = "COUNT")]
    workers: Option<u16>,
    /// Restricts the process to these CPUs, for example 0-3,8, and pins each worker to one.
    #[arg(long, env = "STAMPEDE_CPUS", value_name = "LIST", value_parser = parse_cpu_list)]
    cpus: Option<CpuList>,
    /// The resident memory above which writes that grow the data are refused, for example 16GiB
    /// [default: 80% of the machine or container]
    #[arg(long, env = "STAMPEDE_MEMORY_LIMIT", value_name = "SIZE")]
    memory_limit: Option<ByteSize>,
    /// The space that the log may take. Writes that grow the data are refused when it would need
    /// more, about three times the data [default: what its file system has]
    #[arg(long, env = "STAMPEDE_DISK_LIMIT", value_name = "SIZE")]
    disk_limit: Option<ByteSize>,
    /// The largest number of client connections.
    #[arg(long, env = "STAMPEDE_MAX_CLIENTS", value_name = "COUNT", default_value_t = 65_536)]
    max_clients: usize,
    /// The output of `stampede credentials`. It makes every port require TLS and credentials.
    #[arg(long, env = "STAMPEDE_CREDENTIALS", value_name = "DIRECTORY")]
    credentials: Option<PathBuf>,
    /// Allows listening beyond loopback without --credentials.
    #[arg(long, env = "STAMPEDE_INSECURE")]
    insecure: bool,
    /// The silence after which a peer is suspected and its primaries are replaced.
    #[arg(long, env = "STAMPEDE_FAILURE_TIMEOUT_MS", value_name = "MS", value_parser = clap::value_parser!(u64).range(20..=60_000), default_value_t = Settings::default().failure_timeout.as_millis() as u64)]
    failure_timeout_ms: u64,
    /// How long a server may be down before its copies are rebuilt on other servers.
    #[arg(long, env = "STAMPEDE_REPAIR_DELAY_MS", value_name = "MS", value_parser = clap::value_parser!(u64).range(2000..=86_400_000), default_value_t = Settings::default().repair_delay.as_millis() as u64)]
    repair_delay_ms: u64,
    /// How long after its creation a dated idempotency key is accepted and kept.
    #[arg(long, env = "STAMPEDE_KEY_RETENTION_MS", value_name = "MS", value_parser = clap::value_parser!(u64).range(1000..=7 * 86_400_000), default_value_t = Settings::default().key_retention.as_millis() as u64)]
    key_retention_ms: u64,
    /// How long a graceful stop accepts HTTP requests after /servingz begins to fail. Skipped if
    /// that probe has never answered 200.
    #[arg(long, env = "STAMPEDE_SHUTDOWN_DELAY_MS", value_name = "MS", default_value_t = 7_000)]
    shutdown_delay_ms: u64,
    /// The longest time that a graceful stop waits for other servers to take over.
    #[arg(long, env = "STAMPEDE_SHUTDOWN_TIMEOUT_MS", value_name = "MS", default_value_t = 10_000)]
    shutdown_timeout_ms: u64,
    /// The time after which a full, failing or stalled disk stops the server.
    #[arg(long, env = "STAMPEDE_DISK_TIMEOUT_MS", value_name = "MS", default_value_t = 30_000)]
    disk_timeout_ms: u64,
    /// The shortest loop turn of a worker. Longer turns batch more and add latency
    // 200 saves about a sixth of the CPU time below saturation. It is off because it adds 1 to 2 ms to a checkout.
    // Turn it on where CPUs are shared or billed: `journal/decisions/flush-policy.md`.
    #[arg(long, env = "STAMPEDE_MIN_TURN_US", value_name = "US", default_value_t = 0, value_parser = clap::value_parser!(u64).range(..=10_000))]
    min_turn_us: u64,
    /// The round trip between servers from which followers send the responses and votes of a primary.
    // That saves a hop per round. On a faster network it only costs CPU time:
    // `journal/decisions/forwarded-outputs.md`.
    #[arg(long, env = "STAMPEDE_MIN_FORWARDING_ROUND_TRIP_US", value_name = "US", default_value_t = Settings::default().min_forwarding_round_trip.as_micros() as u64)]
    min_forwarding_round_trip_us: u64,
    /// Makes a debug build act as another release, for tests of upgrades
    #[cfg_attr(debug_assertions, arg(long, hide = true))]
    #[cfg_attr(not(debug_assertions), arg(skip))]
    test_release: Option<TestRelease>,
    /// The log level, optionally by module, for example info,stampede_server=debug.
    #[arg(long, env = "STAMPEDE_LOG", value_name = "FILTER", default_value = "info")]
    log: Targets,
    /// The format of the log, which goes to standard error.
    #[arg(long, env = "STAMPEDE_LOG_FORMAT", default_value = "text")]
    log_format: LogFormat,
}

impl Arguments {
    fn into_options(self) -> anyhow::Result<ServerOptions> {
        let cpus = self.cpus.map(|list| list.0).unwrap_or_default();
        let cpu_count = match cpus.len() {
            0 => std::thread::available_parallelism().map_or(1, usize::from),
            count => count,
        };
        let defaults = Settings::default();
        let failure_timeout = Duration::from_millis(self.failure_timeout_ms);
        let memory_limit_bytes = self.memory_limit.map_or_else(detect_memory_limit, |size| size.0);
        let settings = Settings {
            memory_limit_bytes,
            key_retention: Duration::from_millis(self.key_retention_ms),
            repair_delay: Duration::from_millis(self.repair_delay_ms),
            durability: self.durability,
            supported_versions: self
                .test_release
                .map_or(VersionRange::SUPPORTED, TestRelease::get_versions),
            min_forwarding_round_trip: Duration::from_micros(self.min_forwarding_round_trip_us),
            failure_timeout,
            ping_interval: defaults
                .ping_interval
                .mul_f64(failure_timeout.div_duration_f64(defaults.failure_timeout)),
            primary_timeout: defaults.primary_timeout.max(2 * failure_timeout),
            ..defaults
        };
        let seeds = Vec::from_iter(self.seeds.into_iter().filter(|seed| !seed.is_empty()));
        let seeds = ConnectionString::from_entries(&seeds)
            .map_err(|error| anyhow::anyhow!("invalid --seeds: {}", error.message))?;
        anyhow::ensure!(
            seeds.proxy_socket.is_none(),
            "invalid --seeds: a server uses no proxy socket"
        );
        Ok(ServerOptions {
            id: self.id,
            listen_address: self.listen,
            http_listen_address: self.http_listen,
            advertised_host: self.advertise_host,
            seeds,
            zone: self.zone,
            data_directory: self.data_dir,
            worker_count: self.workers.unwrap_or(cpu_count as u16),
            cpus,
            memory_limit_bytes,
            is_memory_limit_detected: self.memory_limit.is_none(),
            disk_limit_bytes: self.disk_limit.map_or(u64::MAX, |size| size.0),
            max_client_count: self.max_clients,
            credentials_directory: self.credentials,
            is_insecure: self.insecure,
            shutdown_delay: Duration::from_millis(self.shutdown_delay_ms),
            shutdown_timeout: Duration::from_millis(self.shutdown_timeout_ms),
            disk_timeout: Duration::from_millis(self.disk_timeout_ms),
            min_turn_duration: Duration::from_micros(self.min_turn_us),
            settings,
        })
    }
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum TestRelease {
    /// It supports only the lowest cluster version.
    Previous,
    /// It supports the current cluster version and the test version.
    Next,
    /// It supports only the test version.
    AfterNext,
}

impl TestRelease {
    fn get_versions(self) -> VersionRange {
        match self {
            Self::Previous => {
                VersionRange { max: VersionRange::SUPPORTED.min, ..VersionRange::SUPPORTED }
            }
            Self::Next => VersionRange::TEST,
            Self::AfterNext => VersionRange { min: ClusterVersion::TEST, ..VersionRange::TEST },
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct CpuList(Vec<usize>);

fn parse_cpu_list(text: &str) -> Result<CpuList, String> {
    let mut cpus = Vec::new();
    for item in text.split(',') {
        let (first, last) = item.split_once('-').unwrap_or((item, item));
        match (first.parse::<u16>(), last.parse::<u16>()) {
            (Ok(first), Ok(last)) if first <= last => cpus.extend((first..=last).map(usize::from)),
            _ => return Err(format!("{item:?} is not a CPU number or an ascending range")),
        }
    }
    Ok(CpuList(cpus))
}

/// Runs the server until it has stopped.
pub fn run(mut arguments: Arguments) -> anyhow::Result<()> {
    if let Some(path) = &arguments.config {
        arguments = config_file::parse_with_file(path, std::env::args_os().skip(2))?;
    }
    let _flush_guard = install_logger(arguments.log.clone(), arguments.log_format)?;
    let result = run_server(arguments.into_options()?);
    let exit_code = i32::from(result.is_err());
    start_exit_watchdog(move || std::process::exit(exit_code));
    Ok(result?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cpu_list_takes_numbers_and_ascending_ranges() {
        assert_eq!(parse_cpu_list("0-2,8"), Ok(CpuList(vec![0, 1, 2, 8])));
        for text in ["", "3-1", "1,,2", "a", "0-99999999"] {
            assert!(parse_cpu_list(text).is_err(), "{text:?}");
        }
    }
}
