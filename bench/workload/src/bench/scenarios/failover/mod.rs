//! `failover`: a primary fails while thousands of commits that involve it are in flight.
//!
//! Commits finish within a millisecond, so an ordinary load has few in flight. To accumulate them,
//! the scenario pauses one follower and sends a burst of checkouts that each need a vote from the
//! paused server. Their intents at the failing server are then logged on its other follower only.
//! Before any failure detector fires, that server fails and the paused server continues.

mod burst;

use std::time::{Duration, Instant};

use stampede_client::{Client, ErrorCode, Target};
use stampede_protocol::admin::status::{ClusterStatus, MovePhase, PartitionStatus};
use stampede_protocol::client::{RequestBody, ResponseBody};
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::recovery::{ReplicaRequest, ReplicaStatus};
use tokio::task::JoinSet;

use self::burst::{Burst, stall_and_send};
use super::{find_recovery_time, report_seconds};
use crate::bench::options::Fault;
use crate::bench::report::convert_to_ms;
use crate::bench::{Bench, Deployment, RunResult};
use crate::error::BenchError;
use crate::load::INTERVAL;
use crate::sale::rows::format_item_key;
use crate::sale::{BulkReader, DataSet, ItemId};

const MIN_IN_FLIGHT_COUNT: u64 = 2000;
/// The burst uses this many partitions of each of the three servers.
const BURST_PARTITION_COUNT: usize = 64;
/// The longest pause of the follower. After it, homes abort the attempts that wait for its vote.
const MAX_STALL_TIME: Duration = Duration::from_millis(120);
/// A busy machine may need several bursts until one accumulates enough commits in that time.
const MAX_STALL_COUNT: u32 = 5;
const ROLE_TIMEOUT: Duration = Duration::from_secs(10);
/// After an election, the planner returns primary roles within this time.
const ROLE_MIGRATION_DELAY: Duration = Duration::from_secs(3);
const INSPECTION_INTERVAL: Duration = Duration::from_millis(2);
const DEFAULT_PARTITION_MB: u32 = 200;
/// The shortest time under load after the fault has settled.
const MIN_TIME_AFTER_FAULT: Duration = Duration::from_secs(1);

/// One server, and some of the partitions whose primary it is.
struct Primary {
    server: ServerId,
    partitions: Vec<PartitionId>,
}

/// The servers of the scenario. `stalled` holds a follower of each partition of `failing`.
struct Roles {
    failing: Primary,
    stalled: Primary,
    surviving: Primary,
}

/// The fault occurs after a third of `duration`.
pub(super) async fn run_failover(
    bench: &mut Bench<'_>,
    rate: u64,
    duration: Duration,
) -> Result<RunResult, BenchError> {
    bench.deployment.get_local_cluster()?;
    let scenario = &bench.options.scenario;
    let mut data_set = bench.create_data_set("sale");
    bench.load_rows(&data_set).await?;
    let roles = wait_for_roles(&bench.deployment).await?;
    let moving_partition = roles.failing.partitions[0];
    if scenario.during_migration {
        bench.enlarge_partitions(&mut data_set, &[moving_partition], DEFAULT_PARTITION_MB);
        bench.load_rows(&DataSet { item_count: 0, cart_count: 0, ..data_set.clone() }).await?;
    }
    let burst = Burst::new(&roles, &data_set, bench.deployment.partition_count)?;
    let burst_items = burst.list_items();

    let mut probed_partitions = bench.deployment.list_primaries(roles.failing.server).await?;
    probed_partitions.push(moving_partition);
    let workloads = bench.prepare_workloads(&data_set, bench.create_mix(&data_set));
    let run = bench.start_sale(&data_set, rate, &probed_partitions, workloads).await?;
    let (clock, start) = (run.options.clock, run.options.measurement_start);
    clock.sleep_until(start + duration / 3).await;
    if scenario.during_migration {
        start_migration(&bench.deployment, moving_partition).await?;
    }

    let mut burst_result = bench.create_result();
    let mut remaining_stall_count = if scenario.during_migration { 1 } else { MAX_STALL_COUNT };
    let (burst, in_flight) = loop {
        let load =
            stall_and_send(&mut bench.deployment, &roles, &data_set, burst.clone(), &run.options)?;
        let in_flight = wait_for_intents(&bench.deployment, &roles.failing).await?;
        remaining_stall_count -= 1;
        if in_flight.intent_count >= MIN_IN_FLIGHT_COUNT || remaining_stall_count == 0 {
            break (load, in_flight);
        }
        (bench.progress)(&format!(
            "only {} commits were in flight; stalling again",
            in_flight.intent_count
        ));
        bench.deployment.get_local_cluster()?.resume_server(get_index(roles.stalled.server));
        bench.collect_load(load, &mut burst_result).await?;
        tokio::time::sleep(MIN_TIME_AFTER_FAULT).await;
    };
    let cluster = bench.deployment.get_local_cluster()?;
    let fault_time = clock.get_time();
    cluster.pause_server(get_index(roles.failing.server));
    cluster.resume_server(get_index(roles.stalled.server));
    if scenario.fault == Fault::Kill {
        cluster.kill_server(get_index(roles.failing.server));
    }

    let kill_time = clock.get_time();

    // The idle control client must find the new primaries meanwhile, and not only afterward.
    tokio::try_join!(
        bench.collect_load(burst, &mut burst_result),
        read_stock(&bench.deployment, &data_set, &burst_items),
    )?;
    read_stock(&bench.deployment, &data_set, &burst_items).await?;
    let settle_time = clock.get_time();
    let stop_time = (start + duration).max(settle_time + MIN_TIME_AFTER_FAULT);
    let gap = run.probes.locate_max_gap(fault_time..settle_time);
    let mut result = bench.finish_sale(run, stop_time).await?;
    result.merge(burst_result)?;
    result.add_detail("failover_gap_ms", convert_to_ms(gap.end - gap.start));
    if scenario.fault == Fault::Kill {
        result.add_detail("process_exit_ms", convert_to_ms(kill_time - fault_time));
    }
    result.add_detail("in_flight_at_fault", in_flight.intent_count);
    result.add_detail("settle_ms", convert_to_ms(settle_time - fault_time));
    let recovery_time =
        find_recovery_time(&result, fault_time, |interval| result.bound.is_met(interval));
    result.add_detail("recovery_ms", recovery_time.map(convert_to_ms));
    report_seconds(&mut result, fault_time);
    result.add_detail("during_migration", scenario.during_migration && in_flight.has_all_primaries);
    bench.audit_rows(&data_set, &mut result).await?;
    Ok(result)
}

fn get_index(server: ServerId) -> usize {
    server.0 as usize - 1
}

/// Waits until each of three servers has primaries. An election moves them for a moment, but a demotion
/// for minutes, so a server that has none after [`ROLE_MIGRATION_DELAY`] is given one.
async fn wait_for_roles(deployment: &Deployment) -> Result<Roles, BenchError> {
    let start = Instant::now();
    loop {
        let status = deployment.client.get_cluster_status().await?;
        let migration = match assign_roles(&status) {
            Some(primaries) if primaries.iter().all(|primary| !primary.partitions.is_empty()) => {
                let [failing, stalled, surviving] = primaries;
                return Ok(Roles { failing, stalled, surviving });
            }
            primaries => primaries.and_then(|primaries| choose_role_migration(&status, &primaries)),
        };
        if start.elapsed() >= ROLE_TIMEOUT {
            return Err(BenchError::Scenario(
                "failover needs primaries on three servers: raise --partitions".to_owned(),
            ));
        }
        if let Some((partition, target)) = migration
            && start.elapsed() >= ROLE_MIGRATION_DELAY
            && let Err(error) =
                deployment.client.migrate_partition(partition, target, ROLE_TIMEOUT).await
            && error.code != ErrorCode::Unavailable
        {
            return Err(error.into());
        }
        tokio::time::sleep(INTERVAL).await;
    }
}

/// Returns the failing, the stalled and the surviving server. The planner's fails, which is the hardest case.
fn assign_roles(status: &ClusterStatus) -> Option<[Primary; 3]> {
    let select_partitions = |server, is_suitable: &dyn Fn(&PartitionStatus) -> bool| {
        let partitions = status.partitions.iter();
        let partitions =
            partitions.filter(|status| status.primary == Some(server) && is_suitable(status));
        let partitions = partitions.take(BURST_PARTITION_COUNT).map(|status| status.id).collect();
        Primary { server, partitions }
    };
    let failing = status.planner?;
    let mut followers = status.system_partition.replicas.iter().filter(|&&id| id != failing);
    let (stalled, surviving) = (*followers.next()?, *followers.next()?);
    Some([
        select_partitions(failing, &|status| status.replicas.contains(&stalled)),
        select_partitions(stalled, &|_| true),
        select_partitions(surviving, &|_| true),
    ])
}

/// Returns a move to the first of `primaries` that has no partition. The earlier ones each keep one.
fn choose_role_migration(
    status: &ClusterStatus,
    primaries: &[Primary; 3],
) -> Option<(PartitionId, ServerId)> {
    let index = primaries.iter().position(|primary| primary.partitions.is_empty())?;
    let (target, [failing, stalled, _]) = (primaries[index].server, primaries);
    let candidates = status.partitions.iter().filter(|partition| {
        primaries[..index].iter().all(|primary| primary.partitions[0] != partition.id)
            && (target != failing.server || partition.replicas.contains(&stalled.server))
    });
    let partition = candidates.max_by_key(|partition| partition.replicas.contains(&target))?;
    Some((partition.id, target))
}

async fn inspect_replica(
    client: Client,
    server: ServerId,
    partition: PartitionId,
) -> Result<ReplicaStatus, BenchError> {
    let request = RequestBody::Replica(ReplicaRequest::Inspect);
    match client.call(Target::Replica(server, partition), &request).await?.decode() {
        ResponseBody::Replica(status) => Ok(status),
        response => Err(BenchError::Scenario(format!("server {server} answered {response:?}"))),
    }
}

/// The state of the failing server's partitions just before the fault.
struct InFlight {
    /// The logged intents. This is a lower bound on the commits in flight, because it leaves out the
    /// failing server's other partitions and the commits whose home it is.
    intent_count: u64,
    /// Whether no cutover has happened yet.
    has_all_primaries: bool,
}

/// Inspects the partitions of `failing` until they hold enough intents or the stall must end.
async fn wait_for_intents(
    deployment: &Deployment,
    failing: &Primary,
) -> Result<InFlight, BenchError> {
    let start = Instant::now();
    loop {
        let inspect =
            |&partition| inspect_replica(deployment.client.clone(), failing.server, partition);
        let statuses =
            failing.partitions.iter().map(inspect).collect::<JoinSet<_>>().join_all().await;
        let statuses = statuses.into_iter().collect::<Result<Vec<_>, _>>()?;
        let intent_count = statuses.iter().map(|status| status.intent_count).sum();
        if intent_count >= MIN_IN_FLIGHT_COUNT || start.elapsed() >= MAX_STALL_TIME {
            let has_all_primaries =
                statuses.iter().all(|status| status.primary == Some(failing.server));
            return Ok(InFlight { intent_count, has_all_primaries });
        }
        tokio::time::sleep(INSPECTION_INTERVAL).await;
    }
}

/// Starts to move `partition` off its primary, and returns once the target is receiving it.
async fn start_migration(
    deployment: &Deployment,
    partition: PartitionId,
) -> Result<(), BenchError> {
    let target = deployment.find_server_without_copy(partition).await?;
    // The move may finish or roll back after the fault. The audit covers both.
    let migration = tokio::spawn(deployment.migrate_partition(partition, target));
    while !migration.is_finished() {
        let migrations = deployment.client.get_cluster_status().await?.migrations;
        if migrations
            .iter()
            .any(|status| status.partition == partition && status.phase != MovePhase::Starting)
        {
            return Ok(());
        }
        tokio::time::sleep(INSPECTION_INTERVAL).await;
    }
    migration.await??;
    Err(BenchError::Scenario("the move ended before the fault: raise --partition-mb".to_owned()))
}

/// Reads stock rows. A read waits for every intent on its row, so it proves that none is left.
async fn read_stock(
    deployment: &Deployment,
    data_set: &DataSet,
    items: &[ItemId],
) -> Result<(), BenchError> {
    let mut reader = BulkReader::new(&deployment.client, |_, _| {}).await?;
    for &item in items {
        let key = format_item_key(item);
        reader
            .add_read(item, &key, |batch| batch.get((data_set.tables.stock.as_str(), &key)))
            .await?;
    }
    reader.finish().await
}
