//! The process between a source and its standby. It keeps no state of its own.

use std::convert::Infallible;
use std::pin::pin;
use std::time::Duration;

use stampede_client::{Client, ClientOptions, ConnectionString};
use stampede_protocol::error::Error;
use stampede_protocol::routing::ClusterInfo;
use tokio::time::{Instant, sleep, timeout};

use super::fence::check_successor;
use super::{ClusterRoles, StandbyBatch, StandbyError, StandbyWriter};
use crate::capture::{CaptureOptions, CaptureStream};

/// How often each partition of the source is read. Each read costs the source CPU time, even without changes.
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// How often each partition of the standby is written.
const BATCH_INTERVAL: Duration = Duration::from_millis(100);
/// The capture pauses while this much waits for the previous batch.
const MAX_BATCH_BYTES: usize = 64 << 20;
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// How often a standby at its limit starts over. One that is too small would otherwise copy without a pause.
const DISCARD_INTERVAL: Duration = Duration::from_secs(10);
/// How often the stored addresses of the source follow its servers.
const ADDRESS_REFRESH_INTERVAL: Duration = Duration::from_secs(5);
const MAX_SERVER_ADDRESS_COUNT: usize = 64;
/// How long the cut may stand still before that is logged, and how often it is then logged again.
const STALL_REPORT_INTERVAL: Duration = Duration::from_secs(10);

/// Copies the cluster of `source` to that of `standby`, until the promotion of the latter begins. It outlasts
/// any outage of either, and fails once another cluster has claimed the fence of the source.
pub async fn follow_source(
    source: &ClientOptions,
    standby: &ClientOptions,
) -> Result<(), StandbyError> {
    let (mut is_full, mut next_discard_at) = (false, Instant::now());
    loop {
        let discards_backlogs = is_full && Instant::now() >= next_discard_at;
        if discards_backlogs {
            next_discard_at = Instant::now() + DISCARD_INTERVAL;
        }
        let Err(error) = run_session(source, standby, discards_backlogs).await;
        is_full = error.is_out_of_memory();
        match error {
            StandbyError::Promoted => return Ok(()),
            error if error.is_transient() => tracing::warn!(
                error = &error as &dyn std::error::Error,
                "cannot follow the source; retrying"
            ),
            error => return Err(error),
        }
        sleep(RETRY_DELAY).await;
    }
}

async fn run_session(
    source: &ClientOptions,
    standby: &ClientOptions,
    discards_backlogs: bool,
) -> Result<Infallible, StandbyError> {
    let source_client = Client::connect(source.clone()).await?;
    let cluster = fetch_cluster_info(&source_client).await?;
    let client = Client::connect(standby.clone()).await?;
    let own_id = client.get_cluster_id().await?;
    let (source_name, name) = (cluster.id.get_name(), own_id.get_name());
    if discards_backlogs {
        tracing::warn!("the standby is full; the partitions with a large backlog are copied again");
        StandbyWriter::claim_standby(client.clone(), cluster).await?.0.discard_backlogs().await?;
    }
    let (mut writer, position) = StandbyWriter::claim_standby(client, cluster).await?;
    if name != source_name {
        tracing::warn!(
            "the clients of cluster {source_name} will refuse its standby {name}; to avoid that, create the \
             standby with --cluster {source_name}@HOST:PORT,..."
        );
    }
    let image_count = position.partitions.iter().filter(|position| position.is_none()).count();
    tracing::info!("following cluster {}; {image_count} partitions need a full copy", cluster.id);
    let options = CaptureOptions {
        poll_interval: POLL_INTERVAL,
        tables: Vec::new(),
        is_resumable: true,
        is_standby: true,
    };
    let mut stream = CaptureStream::connect(source, options, Some((cluster, position))).await?;
    let mut next_batch = StandbyBatch::new(cluster.partition_count);
    let (mut last_cut, mut advanced_at, mut is_advancing) = (None, Instant::now(), false);
    let mut last_failure = None;
    let mut source_addresses = fetch_connection_string(&source_client, source).await?;
    let mut next_refresh_at = Instant::now() + ADDRESS_REFRESH_INTERVAL;
    loop {
        writer.store_source_addresses(&source_addresses).await?;
        let capture = stream.get_capture_mut();
        // The position includes the events from while the capture was paused.
        std::iter::from_fn(|| capture.poll_event()).for_each(|event| next_batch.add_event(event));
        let position = capture.get_position();
        let batch = std::mem::replace(&mut next_batch, StandbyBatch::new(cluster.partition_count));
        let refresh_addresses = async {
            if Instant::now() >= next_refresh_at {
                next_refresh_at = Instant::now() + ADDRESS_REFRESH_INTERVAL;
                let request = fetch_connection_string(&source_client, source);
                if let Ok(Ok(addresses)) = timeout(RETRY_DELAY, request).await {
                    source_addresses = addresses;
                }
            }
        };
        let mut store = pin!(async {
            let store_batch = async {
                let cut = writer.store_batch(&batch, &position).await?;
                // The standby has stored the claim, and so refuses a promotion. A forced unfence may have ended it.
                if batch.has_cut() && writer.find_other_successor(own_id).is_some() {
                    let roles = ClusterRoles::fetch_roles(&source_client).await?;
                    let reports = roles.0.iter().filter(|role| role.successor != Some(cluster.id));
                    check_successor(reports, cluster.id, own_id)?;
                }
                Ok::<_, StandbyError>(cut)
            };
            tokio::join!(store_batch, sleep(BATCH_INTERVAL), refresh_addresses).0
        });
        let cut = loop {
            if next_batch.get_byte_count() >= MAX_BATCH_BYTES {
                break stream.pause_during(store).await?;
            }
            tokio::select! {
                result = &mut store => break result?,
                received = stream.receive_batch() => {
                    let mut received = received?;
                    received.events.into_iter().for_each(|event| next_batch.add_event(event));
                    last_failure = received.failures.pop().or(last_failure);
                }
            }
        };
        let capture = stream.get_capture_mut();
        capture.confirm_position(&position);
        if batch.has_cut() && cut > last_cut {
            if !std::mem::replace(&mut is_advancing, true) {
                tracing::info!("the standby is current, and can be promoted");
            }
            (last_cut, advanced_at, last_failure) = (cut, Instant::now(), None);
        } else if advanced_at.elapsed() >= STALL_REPORT_INTERVAL {
            tracing::warn!(
                copied_partitions = capture.count_copied_partitions(),
                slowest_partition = %capture.find_slowest_partition(),
                last_error = last_failure.take().map(|failure| failure.error.to_string()),
                "the standby has received no new cut for {STALL_REPORT_INTERVAL:?}"
            );
            (advanced_at, is_advancing) = (Instant::now(), false);
        }
    }
}

/// Returns the name of the cluster of `client`, with the addresses in `options` and those of its servers.
async fn fetch_connection_string(
    client: &Client,
    options: &ClientOptions,
) -> Result<String, Error> {
    let servers = client.get_routing().await?.servers.into_values().take(MAX_SERVER_ADDRESS_COUNT);
    let mut addresses = options.addresses.clone();
    addresses.extend(
        servers.map(|server| server.address).filter(|address| !options.addresses.contains(address)),
    );
    let cluster_name = Some(client.get_cluster_id().await?.get_name());
    Ok(ConnectionString { cluster_name, addresses, proxy_socket: None }.to_string())
}

async fn fetch_cluster_info(client: &Client) -> Result<ClusterInfo, Error> {
    Ok(ClusterInfo {
        id: client.get_cluster_id().await?,
        partition_count: client.get_partition_count().await?,
    })
}
