//! Requests that several operations of this crate make.

use std::time::Duration;

use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use serde::de::DeserializeOwned;
use stampede_client::{CallResponse, Client, Target};
use stampede_protocol::admin::ServerRequest;
use stampede_protocol::client::{RequestBody, ResponseBody};
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::frame::decode;
use stampede_protocol::id::{ClientGeneration, PartitionId, ServerId};
use stampede_protocol::idempotency::MAX_KEY_CLOCK_SKEW;
use stampede_protocol::recovery::{ReplicaRequest, ReplicaStatus};
use stampede_protocol::standby::{OpeningCause, RoleReport, StandbyRequest};
use stampede_protocol::transaction::{TransactionRequest, TransactionResponse};

use crate::BackupError;
use crate::error::{create_response_error, create_unavailable_error};
use crate::standby::encode_request;
use crate::versions::fetch_median_time;

/// The number of small requests in flight.
pub(crate) const REQUEST_CONCURRENCY: usize = 512;
/// A recovered or restored partition answers `expired` for the unknown ids of the current client
/// generation and the next.
pub(crate) const UNCERTAIN_GENERATION_COUNT: u32 = 2;
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(60);
const GENERATION_TIMEOUT: Duration = Duration::from_secs(30);
/// Each server that reaches the planner learns the client generation within a second.
const PROPAGATION_TIMEOUT: Duration = Duration::from_secs(3);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(5);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Sends a request, and repeats it while it is shed. The client's own retries have a budget, which
/// suits interactive work and would fail a long operation on a busy cluster.
async fn call_until_admitted(
    client: &Client,
    target: Target,
    body: &RequestBody<'_>,
    timeout: Option<Duration>,
) -> Result<CallResponse, Error> {
    let runtime = client.get_runtime();
    let deadline = runtime.read_clock() + ADMISSION_TIMEOUT;
    loop {
        match client.call_with(target, body, timeout).await {
            Err(error)
                if error.code == ErrorCode::Overloaded && runtime.read_clock() < deadline =>
            {
                runtime.start_timer(MIN_POLL_INTERVAL).await;
            }
            result => return result,
        }
    }
}

/// Sends `request` to the primary of `partition`, and decodes its results.
pub(crate) async fn query_primary<T: DeserializeOwned>(
    client: &Client,
    partition: PartitionId,
    request: TransactionRequest<'_>,
) -> Result<T, BackupError> {
    let body = RequestBody::Transaction(request);
    let response = call_until_admitted(client, Target::Primary(partition), &body, None).await;
    let value = response.and_then(|response| match response.decode() {
        ResponseBody::Transaction(TransactionResponse::Committed { results })
            if let Ok(value) = decode(results) =>
        {
            Ok(value)
        }
        body => Err(create_response_error(&body)),
    });
    value.map_err(|source| BackupError::Partition { partition, source })
}

/// Sends `request` to the primary of each of `partitions`.
pub(crate) async fn call_primaries(
    client: &Client,
    partitions: impl Iterator<Item = PartitionId>,
    request: TransactionRequest<'_>,
) -> Result<(), BackupError> {
    let body = &RequestBody::Transaction(request);
    let call_primary = |partition| async move {
        let result = call_until_admitted(client, Target::Primary(partition), body, None).await;
        result.map(drop).map_err(|source| BackupError::Partition { partition, source })
    };
    stream::iter(partitions.map(Ok))
        .try_for_each_concurrent(REQUEST_CONCURRENCY, call_primary)
        .await
}

/// Sends `request` to the primary of each of `partitions`, and returns whether any answers `true`.
async fn query_any_primary(
    client: &Client,
    partitions: impl Iterator<Item = PartitionId>,
    request: TransactionRequest<'_>,
) -> Result<bool, BackupError> {
    stream::iter(partitions)
        .map(|partition| query_primary::<bool>(client, partition, request))
        .buffer_unordered(REQUEST_CONCURRENCY)
        .try_fold(false, |is_any_true, is_true| async move { Ok(is_any_true || is_true) })
        .await
}

/// Expires the earlier idempotency keys that name no cluster, because imported rows may be their effects. The
/// floor of UUIDs is [`MAX_KEY_CLOCK_SKEW`] behind the present, which spares the requests that are under way.
pub async fn record_import(client: &Client) -> Result<(), BackupError> {
    let partitions = (0..client.get_partition_count().await?).map(PartitionId);
    let time = fetch_median_time(client, Duration::ZERO).await?;
    raise_key_floors(client, partitions, time.saturating_sub(MAX_KEY_CLOCK_SKEW)).await
}

/// Makes `partitions` expire every idempotency key so far that names no lineage. Returns once a new UUID is above
/// their floors.
pub async fn record_key_loss(
    client: &Client,
    partitions: impl Iterator<Item = PartitionId>,
) -> Result<(), BackupError> {
    expire_earlier_keys(client, partitions, Duration::ZERO).await
}

async fn expire_earlier_keys(
    client: &Client,
    partitions: impl Iterator<Item = PartitionId>,
    source_time: Duration,
) -> Result<(), BackupError> {
    let time = fetch_median_time(client, source_time).await?;
    raise_key_floors(client, partitions, time + MAX_KEY_CLOCK_SKEW).await?;
    client.get_runtime().start_timer(MAX_KEY_CLOCK_SKEW).await;
    Ok(())
}

/// States that the cluster whose export is about to fill this one may still commit (R67). Returns whether any
/// partition has ignored that, as release 0.3.0 does if it has rows and the caller is no administrator.
pub async fn record_source(client: &Client) -> Result<bool, BackupError> {
    let partitions = (0..client.get_partition_count().await?).map(PartitionId);
    query_any_primary(client, partitions, TransactionRequest::RecordSource).await
}

/// States that the clusters from which this one was restored, promoted or imported will never commit again (R67).
/// Returns whether any partition had yet to record that.
pub async fn retire_source(client: &Client) -> Result<bool, BackupError> {
    let time = fetch_median_time(client, Duration::ZERO).await?;
    let request = TransactionRequest::RetireSource(time.as_millis() as u64);
    let partitions = (0..client.get_partition_count().await?).map(PartitionId);
    query_any_primary(client, partitions, request).await
}

/// Expires the UUIDs up to the Unix time `floor`.
async fn raise_key_floors(
    client: &Client,
    partitions: impl Iterator<Item = PartitionId>,
    floor: Duration,
) -> Result<(), BackupError> {
    let request = TransactionRequest::RaiseKeyFloor(floor.as_millis() as u64 + 1);
    query_any_primary(client, partitions, request).await.map(drop)
}

/// Sends a request that is answered with the status of a replica.
pub(crate) async fn call_replica(
    client: &Client,
    target: Target,
    body: &RequestBody<'_>,
    timeout: Option<Duration>,
) -> Result<ReplicaStatus, Error> {
    match call_until_admitted(client, target, body, timeout).await?.decode() {
        ResponseBody::Replica(status) => Ok(status),
        body => Err(create_response_error(&body)),
    }
}

pub(crate) async fn inspect_replica(
    client: &Client,
    target: Target,
) -> Result<ReplicaStatus, Error> {
    call_replica(client, target, &RequestBody::Replica(ReplicaRequest::Inspect), None).await
}

/// Returns the client generation that the worker behind `target` has cached.
pub(crate) async fn fetch_client_generation(
    client: &Client,
    target: Target,
) -> Result<ClientGeneration, Error> {
    match client.call(target, &RequestBody::Ping).await?.decode() {
        ResponseBody::Pong(generation) => Ok(generation.unwrap_or_default()),
        body => Err(create_response_error(&body)),
    }
}

/// Waits until the worker behind `target` has learned of `generation`.
pub(crate) async fn wait_for_generation(
    client: &Client,
    target: Target,
    generation: ClientGeneration,
) -> Result<(), Error> {
    wait_until(
        client,
        "a server learned the client generation",
        GENERATION_TIMEOUT,
        move || async move { Ok(fetch_client_generation(client, target).await? >= generation) },
    )
    .await
}

/// Raises the client generation of `servers`, none of which needs the planner for that. Returns the
/// highest generation that any of them has afterward.
pub(crate) async fn advance_server_generations(
    client: &Client,
    servers: &[ServerId],
    generation: ClientGeneration,
) -> Result<ClientGeneration, Error> {
    let body = &RequestBody::Server(ServerRequest::AdvanceClientGeneration(generation));
    let advance_server = |server| async move {
        match call_until_admitted(client, Target::Server(server), body, None).await?.decode() {
            ResponseBody::Pong(generation) => Ok(generation.unwrap_or_default()),
            body => Err(create_response_error(&body)),
        }
    };
    let generations = stream::iter(servers.to_vec()).map(advance_server);
    (generations.buffer_unordered(REQUEST_CONCURRENCY))
        .try_fold(generation, |highest, generation| async move { Ok(highest.max(generation)) })
        .await
}

/// Precedes a restore or a promotion of a source that was at `source_generation`. The outcomes of the source's
/// later ids are lost, and so are those of this cluster's own. Returns the generation at which the partitions must
/// open, because the servers have only cached it.
pub(crate) async fn skip_lost_generations(
    client: &Client,
    source_generation: ClientGeneration,
) -> Result<ClientGeneration, Error> {
    let ClientGeneration(own_generation) =
        fetch_client_generation(client, Target::AnyServer).await?;
    let generation = (source_generation.skip_lost_generations(client.get_runtime().draw_random()))
        .max(ClientGeneration(own_generation.saturating_add(UNCERTAIN_GENERATION_COUNT)));
    advance_primary_generations(client, generation).await?;
    Ok(generation)
}

/// Raises the client generation of the cluster, and waits until the primary of each partition has learned of it.
pub(crate) async fn advance_primary_generations(
    client: &Client,
    generation: ClientGeneration,
) -> Result<(), Error> {
    client.advance_client_generation(generation).await?;
    let wait_for_partition = |partition| {
        wait_for_generation(client, Target::Primary(PartitionId(partition)), generation)
    };
    stream::iter(0..client.get_partition_count().await?)
        .map(Ok)
        .try_for_each_concurrent(REQUEST_CONCURRENCY, wait_for_partition)
        .await
}

/// Follows the opening of `partitions` by a restore, a promotion or a lossy recovery. Afterward, new ids and keys
/// have definite outcomes. `source_time` is that of [`fetch_median_time`].
pub(crate) async fn finish_new_lineage(
    client: &Client,
    partitions: &[PartitionId],
    source_time: Duration,
) -> Result<(), BackupError> {
    let (floors, generations) = tokio::join!(
        expire_earlier_keys(client, partitions.iter().copied(), source_time),
        end_uncertain_generations(client)
    );
    generations?;
    floors?;
    let request = TransactionRequest::Standby(&encode_request(&StandbyRequest::Complete));
    call_primaries(client, partitions.iter().copied(), request).await
}

/// Returns what has opened `partition`, unless [`finish_new_lineage`] has followed it.
pub(crate) async fn fetch_incomplete_opening(
    client: &Client,
    partition: PartitionId,
) -> Result<Option<OpeningCause>, BackupError> {
    let request = TransactionRequest::Standby(&encode_request(&StandbyRequest::Inspect));
    Ok(query_primary::<RoleReport>(client, partition, request).await?.incomplete_opening)
}

/// Returns the output of `future`, or `None` if it takes longer than `timeout`.
pub(crate) async fn run_with_timeout<T>(
    client: &Client,
    timeout: Duration,
    future: impl Future<Output = T>,
) -> Option<T> {
    tokio::select! {
        biased;
        output = future => Some(output),
        () = client.get_runtime().start_timer(timeout) => None,
    }
}

/// Moves clients on to ids whose outcomes are definite, after a recovery or a restore.
async fn end_uncertain_generations(client: &Client) -> Result<(), Error> {
    let ClientGeneration(current) = fetch_client_generation(client, Target::AnyServer).await?;
    let generation = ClientGeneration(current.saturating_add(UNCERTAIN_GENERATION_COUNT));
    client.advance_client_generation(generation).await?;
    let servers = client.get_routing().await?.servers.into_keys();
    let wait_for_server = |server| wait_for_generation(client, Target::Server(server), generation);
    let waits = stream::iter(servers)
        .for_each_concurrent(REQUEST_CONCURRENCY, |server| wait_for_server(server).map(drop));
    // A server that is down or cut off from the planner learns the generation when it returns.
    run_with_timeout(client, PROPAGATION_TIMEOUT, waits).await;
    Ok(())
}

/// Repeats `check` until it returns true. The error after `timeout` names `condition`.
pub(crate) async fn wait_until<F: Future<Output = Result<bool, Error>>>(
    client: &Client,
    condition: &str,
    timeout: Duration,
    mut check: impl FnMut() -> F,
) -> Result<(), Error> {
    let runtime = client.get_runtime();
    let (deadline, mut interval) = (runtime.read_clock() + timeout, MIN_POLL_INTERVAL);
    while runtime.read_clock() < deadline {
        if check().await? {
            return Ok(());
        }
        runtime.start_timer(interval).await;
        interval = MAX_POLL_INTERVAL.min(interval * 2);
    }
    Err(create_unavailable_error(format!("waited {timeout:?} until {condition}")))
}
