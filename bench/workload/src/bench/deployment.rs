//! The cluster under test: an existing one, or local processes that last for one run.

use std::os::unix::process::ExitStatusExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use stampede_client::{Client, ClientOptions, ErrorCode, Settings};
use stampede_local::{LocalCluster, LocalOptions, LocalProxy, Relay};
use stampede_protocol::admin::status::{PartitionState, ServerState};
use stampede_protocol::handshake::AccessLevel;
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::limits::REPLICA_COUNT;
use tempfile::TempDir;
use tokio::task::JoinHandle;

use super::network::start_relay;
use super::options::LocalClusterOptions;
use crate::error::{BenchError, attribute_to};
use crate::load::cpu::{CpuPlan, count_cpus};
use crate::load::spawn_pinned;
use crate::sale::Shard;

const MAX_BULK_THREAD_COUNT: usize = 12;
/// The generator's share of the CPUs that the servers leave, if a relay needs the others.
const GENERATOR_CPU_PERCENT: usize = 60;
/// The timeout of the requests that are not measured.
const CONTROL_TIMEOUT: Duration = Duration::from_secs(60);
const MIGRATION_TIMEOUT: Duration = Duration::from_secs(180);
const MAX_ABANDONED_MOVE_COUNT: usize = 2;
const MIGRATION_RETRY_DELAY: Duration = Duration::from_secs(1);
const STATUS_INTERVAL: Duration = Duration::from_millis(50);

/// Where the servers of a benchmark come from.
#[derive(Clone, Debug)]
#[allow(clippy::large_enum_variant, reason = "a benchmark has one value of it")]
pub enum ClusterSource {
    /// A cluster that is already running.
    Existing(ClientOptions),
    /// New processes of this `stampede` binary.
    Executable(PathBuf),
}

/// A cluster that serves, and a client for control requests.
pub struct Deployment {
    /// For the clients of the load.
    pub client_options: ClientOptions,
    /// The HTTP ports of the servers.
    pub http_addresses: Vec<String>,
    /// The number of data partitions.
    pub partition_count: u16,
    /// For control requests.
    pub client: Client,
    /// The CPUs that no local server uses, or empty if nothing is pinned.
    pub generator_cpus: Vec<usize>,
    /// Those of `--proxies`.
    pub proxies: Vec<LocalProxy>,
    /// The processes come first, so that they end before their directory is deleted.
    pub(super) local: Option<(LocalCluster, TempDir)>,
}

impl Deployment {
    /// Connects to the cluster, after starting it with at least `min_server_count` servers if it is
    /// local. Transactions of the load fail after `timeout`.
    pub async fn start(
        source: &ClusterSource,
        options: &LocalClusterOptions,
        min_server_count: u16,
        timeout: Duration,
    ) -> Result<Self, BenchError> {
        let (mut client_options, local, cpu_plan) = match source {
            ClusterSource::Existing(client_options) => {
                (client_options.clone(), None, options.plan_cpus(0))
            }
            ClusterSource::Executable(executable) => {
                let parent = options.dir.clone().unwrap_or_else(std::env::temp_dir);
                let directory =
                    TempDir::with_prefix_in("stampede-", &parent).map_err(attribute_to(&parent))?;
                let mut local_options = LocalOptions::new(executable, directory.path());
                let cpu_plan = apply_options(&mut local_options, options, min_server_count)?;
                let cluster = LocalCluster::start(local_options).await?;
                (
                    cluster.create_client_options(AccessLevel::Admin),
                    Some((cluster, directory)),
                    cpu_plan,
                )
            }
        };
        client_options.settings.timeout = CONTROL_TIMEOUT;
        let client = Client::new(client_options.clone())?;
        client_options.settings.timeout = timeout;
        client.wait_until_ready(Some(Settings::default().timeout)).await?;
        let partition_count = client.get_partition_count().await?;
        let generator_cpus = cpu_plan.generator_cpus;
        let mut proxies = Vec::new();
        if let Some((cluster, _)) = &local {
            let (local_options, indexes) =
                (cluster.get_options().clone(), 0..options.proxies.into());
            let started = indexes.map(move |index| LocalProxy::start(&local_options, index));
            proxies = spawn_pinned(generator_cpus.clone(), || started.collect::<Result<_, _>>())
                .await??;
        }
        let mut deployment = Self {
            client_options,
            http_addresses: Vec::new(),
            partition_count,
            client,
            generator_cpus,
            proxies,
            local,
        };
        if deployment.local.is_some() {
            deployment.wait_until_healthy(CONTROL_TIMEOUT).await?;
        }
        let servers = deployment.client.get_routing().await?.servers.into_values();
        deployment.http_addresses = servers.map(|server| server.http_address).collect();
        Ok(deployment)
    }

    /// Returns the local processes, which a scenario needs in order to inject faults.
    pub fn get_local_cluster(&mut self) -> Result<&mut LocalCluster, BenchError> {
        let message =
            "this scenario kills or pauses servers, so it must start them: omit --cluster";
        let local = self.local.as_mut().ok_or_else(|| BenchError::InvalidOptions(message.into()));
        Ok(&mut local?.0)
    }

    /// Returns the relay of `--round-trip-us`.
    pub(super) fn get_relay(&self) -> Option<&Relay> {
        self.local.as_ref()?.0.get_options().relay.as_deref()
    }

    /// Returns the partition of `key`.
    pub fn locate_key(&self, key: &[u8]) -> PartitionId {
        PartitionId::from_key(key, self.partition_count)
    }

    /// Returns the partitions whose primary is `server`.
    pub async fn list_primaries(&self, server: ServerId) -> Result<Vec<PartitionId>, BenchError> {
        let partitions = self.client.get_cluster_status().await?.partitions.into_iter();
        Ok(partitions
            .filter(|status| status.primary == Some(server))
            .map(|status| status.id)
            .collect())
    }

    /// Returns a running server that holds no copy of `partition`. It waits for one that is down,
    /// which may only have stalled.
    pub async fn find_server_without_copy(
        &self,
        partition: PartitionId,
    ) -> Result<ServerId, BenchError> {
        let (start, index) = (Instant::now(), usize::from(partition.0));
        loop {
            let status = self.client.get_cluster_status().await?;
            let replicas = &status.partitions[index].replicas;
            let find_nonmember = |state| {
                let mut servers = status.servers.iter();
                servers.find(|server| server.state == state && !replicas.contains(&server.id))
            };
            // The status omits a member that lags, and a move to that one would copy nothing.
            if replicas.len() < REPLICA_COUNT {
                if start.elapsed() > MIGRATION_TIMEOUT {
                    return Err(BenchError::Scenario(format!(
                        "a copy of partition {partition} did not catch up in {MIGRATION_TIMEOUT:?}"
                    )));
                }
            } else if let Some(server) = find_nonmember(ServerState::Up) {
                return Ok(server.id);
            } else if find_nonmember(ServerState::Down).is_none()
                || start.elapsed() > CONTROL_TIMEOUT
            {
                return Err(BenchError::Scenario(format!(
                    "every running server holds a copy of partition {partition}"
                )));
            }
            tokio::time::sleep(STATUS_INTERVAL).await;
        }
    }

    /// Makes `target` the primary of `partition`, and completes when it is. The planner gives up a
    /// move whose target stalls, so the request is repeated. Returns how often that happened.
    pub fn migrate_partition(
        &self,
        partition: PartitionId,
        target: ServerId,
    ) -> impl Future<Output = Result<usize, BenchError>> + use<> {
        let client = self.client.clone();
        async move {
            let mut abandoned_count = 0;
            loop {
                match client.migrate_partition(partition, target, MIGRATION_TIMEOUT).await {
                    Err(error)
                        if error.code == ErrorCode::Unavailable
                            && abandoned_count < MAX_ABANDONED_MOVE_COUNT =>
                    {
                        abandoned_count += 1;
                        tokio::time::sleep(MIGRATION_RETRY_DELAY).await;
                    }
                    result => return Ok(result.map(|()| abandoned_count)?),
                }
            }
        }
    }

    /// Waits until every local server is ready and every partition has three current copies.
    pub async fn wait_until_healthy(&mut self, timeout: Duration) -> Result<(), BenchError> {
        let start = Instant::now();
        self.get_local_cluster()?.wait_until_ready(timeout).await?;
        loop {
            let status = self.client.get_cluster_status().await?;
            let mut partitions = status.partitions.iter().chain([&status.system_partition]);
            match partitions.find(|partition| partition.state != PartitionState::Healthy) {
                None => return Ok(()),
                Some(partition) if start.elapsed() > timeout => {
                    return Err(BenchError::Scenario(format!("after {timeout:?}, {partition:?}")));
                }
                Some(_) => tokio::time::sleep(STATUS_INTERVAL).await,
            }
        }
    }

    /// Runs `job` on a new thread on the generator's CPUs, with a new client.
    pub(super) fn spawn_job<T: Send + 'static>(
        &self,
        job: impl AsyncFnOnce(&Client) -> Result<T, BenchError> + Send + 'static,
    ) -> JoinHandle<Result<T, BenchError>> {
        let mut options = self.client_options.clone();
        options.settings.timeout = CONTROL_TIMEOUT;
        spawn_pinned(self.generator_cpus.clone(), move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            runtime.block_on(async { job(&Client::new(options)?).await })
        })
    }

    /// Splits `shard` among generator threads, and runs `job` on each part with a new client.
    pub async fn run_in_parallel<T: Send + 'static>(
        &self,
        shard: Shard,
        job: impl AsyncFn(&Client, Shard) -> Result<T, BenchError> + Clone + Send + 'static,
    ) -> Result<Vec<T>, BenchError> {
        let cpus = &self.generator_cpus;
        let cpu_count = if cpus.is_empty() { count_cpus().div_ceil(4) } else { cpus.len() };
        let spawn_job = |part| {
            let job = job.clone();
            self.spawn_job(async move |client: &Client| job(client, part).await)
        };
        let parts = shard.split(cpu_count.min(MAX_BULK_THREAD_COUNT) as u32);
        let mut results = Vec::new();
        for thread in parts.map(spawn_job).collect::<Vec<_>>() {
            results.push(thread.await??);
        }
        Ok(results)
    }

    /// Describes each local server that has exited, except by `SIGKILL` if `is_kill_expected`.
    pub fn list_crashes(&mut self, is_kill_expected: bool) -> Vec<String> {
        let Some((cluster, _)) = &mut self.local else { return Vec::new() };
        let server_count = cluster.get_servers().len();
        let describe_crash = |index| {
            let status = cluster.get_exit_status(index)?;
            let was_killed = status.signal() == Some(rustix::process::Signal::KILL.as_raw());
            (!(was_killed && is_kill_expected)).then(|| {
                format!("server {} exited ({status}): {}", index + 1, cluster.read_log_tail(index))
            })
        };
        (0..server_count).filter_map(describe_crash).collect()
    }

    /// Keeps the data directories and logs of a local cluster, and returns their location.
    pub fn keep_directory(&mut self) -> Option<PathBuf> {
        let (_, directory) = self.local.as_mut()?;
        directory.disable_cleanup(true);
        Some(directory.path().to_owned())
    }
}

fn apply_options(
    local: &mut LocalOptions,
    options: &LocalClusterOptions,
    min_server_count: u16,
) -> Result<CpuPlan, BenchError> {
    let server_count = options.servers.unwrap_or(min_server_count);
    if server_count < min_server_count {
        return Err(BenchError::InvalidOptions(format!(
            "--servers is {server_count}, but this scenario needs at least {min_server_count}"
        )));
    }
    local.server_count = server_count.into();
    local.worker_count = options.workers;
    local.partition_count = options.partitions;
    local.has_tls = options.tls;
    local.server_arguments.clone_from(&options.server_arg);
    local.durability = options.durability;
    let mut cpu_plan = options.plan_cpus(server_count);
    if let Some(round_trip_us) = options.round_trip_us {
        let relay_cpus = cpu_plan
            .generator_cpus
            .split_off((cpu_plan.generator_cpus.len() * GENERATOR_CPU_PERCENT).div_ceil(100));
        local.relay =
            Some(Arc::new(start_relay(Duration::from_micros(round_trip_us), &relay_cpus)?));
    }
    local.cpu_lists = options.split_server_cpus(&cpu_plan.server_cpus);
    Ok(cpu_plan)
}
