//! Creating, inspecting and resizing a cluster.

use std::collections::BTreeMap;
use std::time::Duration;

use stampede_protocol::admin::layout::{AUTOMATIC_SCATTER_WIDTH, plan_cluster};
use stampede_protocol::admin::snapshot::ClusterSnapshot;
use stampede_protocol::admin::spread::WorkerAssignment;
use stampede_protocol::admin::status::ClusterStatus;
use stampede_protocol::admin::upgrade::UpgradeStatus;
use stampede_protocol::admin::{
    ClusterPlan, LoadProgress, PlannerRequest, PlannerResponse, ServerRequest, ServerResponse,
};
use stampede_protocol::client::{RequestBody, ResponseBody};
use stampede_protocol::connection_string::ClusterName;
use stampede_protocol::control::ServerReport;
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::frame::{decode, encode};
use stampede_protocol::id::{ClientGeneration, ClusterId, PartitionId, ServerId};
use stampede_protocol::limits::DEFAULT_PARTITION_COUNT;
use stampede_protocol::peer::GrowthLimit;
use stampede_protocol::routing::ClusterInfo;
use stampede_protocol::standby::{PassiveRole, RoleReport, StandbyRequest};
use stampede_protocol::transaction::{TransactionRequest, TransactionResponse};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::handshake::create_transport_error;
use crate::{Client, ClientOptions, Connection, Target};

/// The time between two attempts to reach a server that has not started yet.
const CONNECT_INTERVAL: Duration = Duration::from_millis(100);
/// The number of servers that [`create_cluster`] talks to at once.
const MAX_CONNECTION_COUNT: usize = 128;
/// How long a status waits for the planner, and then for the servers.
const PLANNER_TIMEOUT: Duration = Duration::from_secs(2);
const SERVER_TIMEOUT: Duration = Duration::from_secs(1);
/// Allows for a failover of the planner, and for the time until a silent server counts as down.
const UPGRADE_TIMEOUT: Duration = Duration::from_secs(20);

/// The parameters of a new cluster.
#[derive(Clone, Copy, Debug)]
pub struct ClusterOptions {
    /// The number of data partitions. It cannot be changed later.
    pub partition_count: u16,
    /// The number of servers that each server shares partitions with. By default it follows
    /// their worker count.
    pub scatter_width: u16,
    /// Whether the cluster refuses all transactions until a backup is restored into it.
    pub is_awaiting_restore: bool,
}

impl Default for ClusterOptions {
    fn default() -> Self {
        Self {
            partition_count: DEFAULT_PARTITION_COUNT,
            scatter_width: AUTOMATIC_SCATTER_WIDTH,
            is_awaiting_restore: false,
        }
    }
}

/// Creates a cluster of the servers at `options.addresses`, none of which may belong to one yet, or
/// completes an interrupted call with the same servers, partition count and `is_awaiting_restore`.
///
/// The cluster gets the name in `options` or in the settings of the servers, or else a random one.
///
/// It waits up to the timeout of `options` for each server to start, and changes nothing unless all
/// of them answer. It returns before the first elections; [`ClusterStatus::is_healthy`] shows their end.
pub async fn create_cluster(
    options: &ClientOptions,
    ClusterOptions { partition_count, scatter_width, is_awaiting_restore }: &ClusterOptions,
) -> Result<ClusterInfo, Error> {
    options.validate_addresses()?;
    let identities = run_bounded(options.addresses.iter().cloned(), |address| {
        let options = options.clone();
        async move {
            Ok((connect_with_retry(&address, &options).await?.get_identity().clone(), address))
        }
    });
    let mut identities = identities.await?;
    identities.sort_by_key(|(identity, _)| identity.info.id);
    let (identities, addresses): (Vec<_>, Vec<_>) = identities.into_iter().unzip();
    if identities.iter().any(|identity| identity.cluster.is_some())
        && let Some(cluster) =
            complete_cluster(options, *partition_count, *is_awaiting_restore).await?
    {
        return Ok(cluster);
    }
    let id = ClusterId::from_name(choose_cluster_name(options).await?, rand::random());
    let cluster = ClusterInfo { id, partition_count: *partition_count };
    let plan = plan_cluster(cluster, &identities, *scatter_width)
        .map_err(|error| Error::new(ErrorCode::InvalidRequest, error.to_string()))?;
    let plan = ClusterPlan { is_awaiting_restore: *is_awaiting_restore, ..plan };

    // Of two concurrent calls, only the one that the first server accepts goes on.
    let send_plan = |address| send_plan(address, options.clone(), plan.clone());
    send_plan(addresses[0].clone()).await?;
    let result = run_bounded(addresses.into_iter().skip(1), send_plan).await;
    result.map(|_| cluster).map_err(|error| Error {
        message: format!(
            "cluster {} was created on only some servers; repeat the call to complete it: {}",
            cluster.id, error.message
        ),
        ..error
    })
}

/// Returns the name that `options` and the servers expect, or a random one. Fails if two differ.
async fn choose_cluster_name(options: &ClientOptions) -> Result<ClusterName, Error> {
    let servers = run_bounded(options.addresses.iter().cloned(), |address| {
        let options = options.clone();
        async move {
            let mut connection = connect_with_retry(&address, &options).await?;
            let request = RequestBody::Server(ServerRequest::GetExpectedClusterName);
            match connection.call(PartitionId::NONE, request).await?.decode() {
                ResponseBody::Server(ServerResponse::ExpectedClusterName(name)) => {
                    Ok(name.map(|name| (name, format!("the --seeds of the server at {address}"))))
                }
                body => Err(create_transport_error(format!("unexpected response {body:?}"))),
            }
        }
    });
    let own_name = options.cluster_name.map(|name| (name, "the connection string".to_owned()));
    let mut names = own_name.into_iter().chain(servers.await?.into_iter().flatten());
    let Some((name, source)) = names.next() else { return Ok(ClusterName(rand::random())) };
    match names.find(|(other_name, _)| *other_name != name) {
        Some((other_name, other_source)) => {
            let message = format!(
                "the cluster name is {name} in {source}, but {other_name} in {other_source}"
            );
            Err(Error::new(ErrorCode::InvalidRequest, message))
        }
        None => Ok(name),
    }
}

/// Sends the plan of an interrupted [`create_cluster`] to the processes that it names and that lack it.
/// Returns `None` if there are none.
async fn complete_cluster(
    options: &ClientOptions,
    partition_count: u16,
    is_awaiting_restore: bool,
) -> Result<Option<ClusterInfo>, Error> {
    let servers = run_bounded(options.addresses.iter().cloned(), |address| {
        let options = options.clone();
        async move {
            let mut connection = connect_with_retry(&address, &options).await?;
            let incarnation = connection.get_identity().incarnation;
            let request = RequestBody::Server(ServerRequest::GetPlan);
            match connection.call(PartitionId::NONE, request).await?.decode() {
                ResponseBody::Server(ServerResponse::Plan(plan)) => {
                    Ok((address, incarnation, plan))
                }
                body => Err(create_transport_error(format!("unexpected response {body:?}"))),
            }
        }
    });
    let servers = servers.await?;
    let mut plans = servers.iter().filter_map(|(.., plan)| plan.as_ref());
    let Some(plan) = plans.find(|plan| {
        plan.cluster.partition_count == partition_count
            && plan.is_awaiting_restore == is_awaiting_restore
    }) else {
        return Ok(None);
    };
    let remaining = servers.iter().filter(|(_, incarnation, own_plan)| {
        own_plan.is_none() && plan.servers.iter().any(|(_, named)| named == incarnation)
    });
    let addresses: Vec<_> = remaining.map(|(address, ..)| address.clone()).collect();
    let send_plan = |address| send_plan(address, options.clone(), plan.clone());
    let results = run_bounded(addresses.into_iter(), send_plan).await?;
    Ok((!results.is_empty()).then_some(plan.cluster))
}

async fn connect_with_retry(address: &str, options: &ClientOptions) -> Result<Connection, Error> {
    let deadline = Instant::now() + options.settings.timeout;
    loop {
        match Connection::connect(address, options).await {
            Err(error) if error.code.is_retryable() && Instant::now() < deadline => {
                sleep(CONNECT_INTERVAL).await;
            }
            result => return result,
        }
    }
}

async fn send_plan(
    address: String,
    options: ClientOptions,
    plan: ClusterPlan,
) -> Result<(), Error> {
    let mut connection = connect_with_retry(&address, &options).await?;
    let request = RequestBody::Server(ServerRequest::Initialize(plan));
    connection.call(PartitionId::NONE, request).await.map(drop)
}

/// Runs a task for each input, a bounded number at once. Every task runs, whatever the others return.
pub(crate) async fn run_bounded<I, V: Send + 'static, F>(
    inputs: impl Iterator<Item = I>,
    create_task: impl Fn(I) -> F,
) -> Result<Vec<V>, Error>
where
    F: Future<Output = Result<V, Error>> + Send + 'static,
{
    let (mut tasks, mut results) = (JoinSet::new(), Vec::new());
    for input in inputs {
        if tasks.len() == MAX_CONNECTION_COUNT
            && let Some(result) = tasks.join_next().await
        {
            results.push(result.map_err(create_transport_error)?);
        }
        tasks.spawn(create_task(input));
    }
    results.into_iter().chain(tasks.join_all().await).collect()
}

/// The operator's requests. All but [`Self::get_cluster_status`] need the admin token.
impl Client {
    /// Returns the [`ClusterSnapshot::capacities`] of the planner.
    #[doc(hidden)]
    pub async fn fetch_reported_capacities(
        &self,
    ) -> Result<BTreeMap<ServerId, (u64, GrowthLimit)>, Error> {
        match self.call_planner(PlannerRequest::GetSnapshot, None).await? {
            PlannerResponse::Snapshot(snapshot) => Ok(snapshot.capacities),
            response => Err(create_transport_error(format!("unexpected response {response:?}"))),
        }
    }

    /// Returns the state of every server and partition. If the planner is unavailable, it collects
    /// the state from the servers, and [`ClusterStatus::planner`] is `None`.
    pub async fn get_cluster_status(&self) -> Result<ClusterStatus, Error> {
        let snapshot = match self
            .call_planner(PlannerRequest::GetSnapshot, Some(PLANNER_TIMEOUT))
            .await
        {
            Ok(PlannerResponse::Snapshot(snapshot)) => *snapshot,
            Err(error) if !error.code.is_retryable() && error.code != ErrorCode::OutcomeUnknown => {
                return Err(error);
            }
            _ => self.collect_snapshot().await?,
        };
        let name = self.get_known_cluster_id().await.ok().map(ClusterId::get_name);
        let mut status = ClusterStatus { name, ..snapshot.into_status() };
        if status.passive_role == Some(PassiveRole::Standby)
            && let Some(report) = self.fetch_role_report(&status).await
        {
            status.record_standby_lag(&report);
        }
        Ok(status)
    }

    /// Inspects one available partition. Release 0.3.0 refuses that.
    async fn fetch_role_report(&self, status: &ClusterStatus) -> Option<RoleReport> {
        let partition = status.partitions.iter().min_by_key(|partition| partition.state)?.id;
        let mut request = Vec::new();
        encode(&mut request, &StandbyRequest::InspectForStatus);
        let body = RequestBody::Transaction(TransactionRequest::Standby(&request));
        let response =
            self.call_with(Target::Primary(partition), &body, Some(SERVER_TIMEOUT)).await.ok()?;
        match response.decode() {
            ResponseBody::Transaction(TransactionResponse::Committed { results }) => {
                decode(results).ok()
            }
            _ => None,
        }
    }

    /// Makes `target` the primary of `partition`, by a handover if it holds a copy and else by a
    /// migration. Returns when it is the primary. A move continues after `timeout` has passed.
    pub async fn migrate_partition(
        &self,
        partition: PartitionId,
        target: ServerId,
        timeout: Duration,
    ) -> Result<(), Error> {
        self.call_planner(PlannerRequest::Migrate { partition, target }, Some(timeout))
            .await
            .map(drop)
    }

    /// Like [`Self::migrate_partition`]. The planner pins the partition once the move has succeeded,
    /// even if this call has ended by then.
    pub async fn migrate_and_pin_partition(
        &self,
        partition: PartitionId,
        target: ServerId,
        timeout: Duration,
    ) -> Result<(), Error> {
        let request = PlannerRequest::MigrateAndPin { partition, target };
        self.call_planner(request, Some(timeout)).await.map(drop)
    }

    /// Abandons the move of `partition`, if any. A move that has reached its cutover completes.
    pub async fn cancel_migration(&self, partition: PartitionId) -> Result<(), Error> {
        self.change_placement(PlannerRequest::CancelMigration(partition)).await
    }

    /// Keeps the balancer from moving the primary of `partition`, or allows it again.
    pub async fn set_partition_pinned(
        &self,
        partition: PartitionId,
        is_pinned: bool,
    ) -> Result<(), Error> {
        self.change_placement(PlannerRequest::SetPinned(partition, is_pinned)).await
    }

    /// Gives partitions to workers of `server`, until it restarts.
    pub async fn assign_workers(
        &self,
        server: ServerId,
        assignment: WorkerAssignment,
    ) -> Result<(), Error> {
        let body = RequestBody::Server(ServerRequest::AssignWorkers(assignment));
        self.call(Target::Server(server), &body).await.map(drop)
    }

    /// Starts or stops moving every copy off `server`. The status shows when it is drained.
    pub async fn set_server_draining(
        &self,
        server: ServerId,
        is_draining: bool,
    ) -> Result<(), Error> {
        self.change_placement(PlannerRequest::SetDraining(server, is_draining)).await
    }

    /// Deletes `server`, which must be stopped and hold no copy, from the server list.
    pub async fn remove_server(&self, server: ServerId) -> Result<(), Error> {
        self.change_placement(PlannerRequest::RemoveServer(server)).await
    }

    /// Pauses or resumes the moves for load and evenness. Repairs and drains are not affected.
    pub async fn set_balancing_paused(&self, is_paused: bool) -> Result<(), Error> {
        self.change_placement(PlannerRequest::SetBalancingPaused(is_paused)).await
    }

    /// Tells the planner how far `server` has loaded its data. A starting server calls this itself.
    pub async fn report_load_progress(
        &self,
        server: ServerId,
        progress: LoadProgress,
    ) -> Result<(), Error> {
        self.change_placement(PlannerRequest::ReportLoadProgress(server, progress)).await
    }

    /// Raises the client generation to at least `generation`, as a restore must.
    pub async fn advance_client_generation(
        &self,
        generation: ClientGeneration,
    ) -> Result<(), Error> {
        self.change_placement(PlannerRequest::AdvanceClientGeneration(generation)).await
    }

    /// Returns the members of the sequencer, or `None` below cluster version 3. It needs the planner.
    pub async fn get_sequencer(
        &self,
    ) -> Result<Option<stampede_protocol::admin::sequencer::SequencerSnapshot>, Error> {
        match self.call_planner(PlannerRequest::GetSnapshot, None).await? {
            PlannerResponse::Snapshot(snapshot) => Ok(snapshot.sequencer),
            response => Err(create_transport_error(format!("unexpected response {response:?}"))),
        }
    }

    /// Replaces the sequencer unless it works, and waits until it does. All servers that the planner does not reach must
    /// have stopped, or transactions may not follow real time.
    pub async fn recover_sequencer(&self) -> Result<(), Error> {
        self.call_planner(PlannerRequest::RecoverSequencer, Some(UPGRADE_TIMEOUT)).await.map(drop)
    }

    /// Returns the active cluster version, and the current versions of each server.
    pub async fn get_upgrade_status(&self) -> Result<UpgradeStatus, Error> {
        self.send_upgrade_request(PlannerRequest::GetUpgradeStatus).await
    }

    /// Activates the highest cluster version of the servers, which must all run and support it. No
    /// server can be rolled back afterward. It may be repeated.
    pub async fn finalize_upgrade(&self) -> Result<UpgradeStatus, Error> {
        self.send_upgrade_request(PlannerRequest::FinalizeUpgrade).await
    }

    async fn send_upgrade_request(&self, request: PlannerRequest) -> Result<UpgradeStatus, Error> {
        match self.call_planner(request, Some(UPGRADE_TIMEOUT)).await? {
            PlannerResponse::Upgrade(status) => Ok(status),
            response => Err(create_transport_error(format!("unexpected response {response:?}"))),
        }
    }

    async fn change_placement(&self, request: PlannerRequest) -> Result<(), Error> {
        self.call_planner(request, None).await.map(drop)
    }

    async fn call_planner(
        &self,
        request: PlannerRequest,
        timeout: Option<Duration>,
    ) -> Result<PlannerResponse, Error> {
        let (target, body) = (Target::Primary(PartitionId::SYSTEM), RequestBody::Planner(request));
        match self.call_with(target, &body, timeout).await?.decode() {
            ResponseBody::Planner(PlannerResponse::Failed(error)) => Err(error),
            ResponseBody::Planner(response) => Ok(response),
            body => Err(create_transport_error(format!("unexpected response {body:?}"))),
        }
    }

    /// Collects a report from every server that answers, without the planner.
    pub async fn collect_snapshot(&self) -> Result<ClusterSnapshot, Error> {
        let listed = match self.call(Target::AnyServer, &RequestBody::GetRouting).await?.decode() {
            ResponseBody::Routing(table, ..) => table.servers,
            body => return Err(create_transport_error(format!("unexpected response {body:?}"))),
        };
        // The client's own table keeps the servers that an operator has removed.
        let mut routing = self.get_routing().await?;
        routing.servers.retain(|id, _| {
            listed.contains_key(id)
                || routing.routes.iter().any(|route| route.replicas.contains(id))
        });
        let mut tasks = JoinSet::new();
        for &server in routing.servers.keys() {
            let client = self.clone();
            tasks.spawn(async move { client.fetch_report(server).await });
        }
        let reports = tasks.join_all().await.into_iter().flatten().collect();
        Ok(ClusterSnapshot::from_reports(routing, reports))
    }

    async fn fetch_report(&self, server: ServerId) -> Option<ServerReport> {
        let body = RequestBody::Server(ServerRequest::GetReport);
        let response =
            self.call_with(Target::Server(server), &body, Some(SERVER_TIMEOUT)).await.ok()?;
        match response.decode() {
            ResponseBody::Server(ServerResponse::Report(report)) => Some(*report),
            _ => None,
        }
    }
}
