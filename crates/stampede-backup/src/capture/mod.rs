//! Takes one consistent cut of all partitions while they serve.
//!
//! Each partition streams its image and then follows its log. Once all are following, every
//! partition logs a new marker, and each stream is cut at the first marker that is at least as high
//! (Chandy-Lamport), so the markers of other commands delay nothing. Partitions
//! log a marker before they handle a message that was sent after it, so the cut holds whole
//! transactions. If a stream breaks before its marker, it starts again and a new marker is used.

pub(crate) mod connection;
mod source;
mod stream;

use std::collections::BTreeMap;
use std::io::Write;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt};
use rand::seq::IteratorRandom;
use stampede_client::{Client, ClientOptions, Target};
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::id::{ClusterId, PartitionId, ServerId};
use stampede_protocol::routing::{ClusterInfo, Route};
use stampede_protocol::transaction::TransactionRequest;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use self::source::{Command, Report, Source, is_congested};
use self::stream::{Event, StreamCut};
use crate::cluster::{REQUEST_CONCURRENCY, fetch_client_generation, query_primary};
use crate::error::create_unavailable_error;
use crate::file::{BackupWriter, Index, get_unix_time};
use crate::{BackupError, BackupInfo, ReportProgress};

const MAX_ATTEMPT_COUNT: usize = 12;
/// The number of proxies that one connection attempt tries.
const PROXY_CANDIDATE_COUNT: usize = 8;
/// How long failed streams wait for a failover and a new route.
const RETRY_DELAY: Duration = Duration::from_millis(300);
/// How long the streams may deliver no marker before those that lack it count as broken.
const MARKER_TIMEOUT: Duration = Duration::from_secs(10);
const CANCEL_TIMEOUT: Duration = Duration::from_secs(1);

/// Writes a backup of the cluster of `options` to `output`, without syncing it. Returns its origin
/// and its size. With `tables`, it holds only what an export of those tables needs.
pub async fn capture_backup(
    options: &ClientOptions,
    tables: &[String],
    output: impl Write + Send + 'static,
    report: ReportProgress<'_>,
) -> Result<(BackupInfo, u64), BackupError> {
    let client = Client::connect(options.clone()).await?;
    let cluster = ClusterInfo {
        id: client.get_cluster_id().await?,
        partition_count: client.get_partition_count().await?,
    };
    client.check_server_release("a backup or an export").await?;
    let (report_sender, reports) = mpsc::unbounded_channel();
    let partitions = (0..cluster.partition_count).map(PartitionId);
    let mut capture = Capture {
        client,
        cluster_id: cluster.id,
        options: options.clone(),
        tables: tables.to_vec(),
        writer: Arc::new(Mutex::new(BackupWriter::new(output)?)),
        sources: BTreeMap::new(),
        source_tasks: JoinSet::new(),
        report_sender,
        reports,
        partitions: partitions.clone().map(|_| PartitionState::default()).collect(),
        unassigned_partitions: partitions.collect(),
        following_count: 0,
        highest_marker: 0,
    };
    let cuts = loop {
        capture.wait_until_following(report).await?;
        if let Some(cuts) = capture.cut_streams(report).await? {
            break cuts;
        }
    };
    // Closing its channel makes a source cancel its streams.
    capture.sources.clear();
    timeout(CANCEL_TIMEOUT, capture.source_tasks.join_all()).await.ok();

    let client_generation = fetch_client_generation(&capture.client, Target::AnyServer).await?;
    // A client follows its cluster to a restored copy, whose markers and generation are its own.
    if capture.client.get_cluster_id().await? != cluster.id {
        return Err(create_unavailable_error("the cluster was replaced during the backup").into());
    }
    let created_unix_ms = get_unix_time().as_millis() as u64;
    let info = BackupInfo { cluster, created_unix_ms, client_generation };
    let mut index = Index { info, images: Vec::new(), tails: BTreeMap::new() };
    for (partition, cut) in cuts {
        let (image, tail) = cut.split_chunks();
        index.images.push(image);
        if !tail.is_empty() {
            index.tails.insert(partition, tail);
        }
    }
    let finish_output = move || {
        let mut writer = capture.writer.lock().expect("a panic aborts the process");
        writer.finish(&index)?;
        Ok((info, writer.get_byte_count()))
    };
    tokio::task::spawn_blocking(finish_output).await.expect("a panic aborts the process")
}

#[derive(Default)]
struct PartitionState {
    /// The server and the id of the current stream.
    stream: Option<(ServerId, u64)>,
    is_following: bool,
    unrouted_since: Option<Instant>,
    /// The source of each stream that has failed.
    failed_servers: Vec<ServerId>,
}

struct Capture {
    client: Client,
    cluster_id: ClusterId,
    options: ClientOptions,
    tables: Vec<String>,
    writer: Arc<Mutex<BackupWriter>>,
    sources: BTreeMap<ServerId, mpsc::UnboundedSender<Command>>,
    source_tasks: JoinSet<()>,
    report_sender: mpsc::UnboundedSender<Report>,
    reports: mpsc::UnboundedReceiver<Report>,
    partitions: Vec<PartitionState>,
    unassigned_partitions: Vec<PartitionId>,
    following_count: usize,
    /// The highest marker that any stream has carried.
    highest_marker: u64,
}

impl Capture {
    async fn wait_until_following(
        &mut self,
        report: ReportProgress<'_>,
    ) -> Result<(), BackupError> {
        while self.following_count < self.partitions.len() {
            self.assign_partitions().await?;
            let deadline = Instant::now() + RETRY_DELAY;
            while self.following_count < self.partitions.len()
                && let Ok(event) = timeout_at(deadline, self.receive_event()).await
            {
                event?;
                report("copying", self.following_count as u64, self.partitions.len() as u64);
            }
        }
        Ok(())
    }

    /// Logs a new marker everywhere. Returns the images that end at it, or `None` if a stream broke
    /// first.
    async fn cut_streams(
        &mut self,
        report: ReportProgress<'_>,
    ) -> Result<Option<BTreeMap<PartitionId, StreamCut>>, BackupError> {
        let (marker, origin) = self.choose_marker().await?;
        report("cutting", 0, self.partitions.len() as u64);
        let log_marker = |partition| self.log_marker(partition, marker, origin);
        futures_util::stream::iter(self.iterate_partitions().map(Ok))
            .try_for_each_concurrent(REQUEST_CONCURRENCY, log_marker)
            .await?;
        let (mut images, mut deadline) = (BTreeMap::new(), Instant::now() + MARKER_TIMEOUT);
        while images.len() < self.partitions.len() {
            // The streams deliver nothing while they wait for the output.
            if is_congested(&self.writer) {
                deadline = Instant::now() + MARKER_TIMEOUT;
            }
            let poll_deadline = deadline.min(Instant::now() + RETRY_DELAY);
            let Ok(event) = timeout_at(poll_deadline, self.receive_event()).await else {
                if poll_deadline < deadline {
                    continue;
                }
                for partition in self.iterate_partitions().filter(|id| !images.contains_key(id)) {
                    let error = create_unavailable_error("its stream did not deliver the marker");
                    self.handle_failure(partition, error)?;
                }
                return Ok(None);
            };
            match event? {
                (partition, _) if images.contains_key(&partition) => {}
                (partition, Event::Cut(number, image)) if number >= marker => {
                    images.insert(partition, image);
                    deadline = Instant::now() + MARKER_TIMEOUT;
                    report("cutting", images.len() as u64, self.partitions.len() as u64);
                }
                (_, Event::Cut(number, _)) if number < marker => {}
                _ => {
                    sleep(RETRY_DELAY.mul_f64(rand::random())).await;
                    return Ok(None);
                }
            }
        }
        Ok(Some(images))
    }

    /// Returns a marker that no primary had logged when the call began, so a cut at it holds every
    /// earlier commit. The streams do not show that, because they may come from lagging copies.
    /// Also returns the partition with the highest marker.
    async fn choose_marker(&self) -> Result<(u64, PartitionId), BackupError> {
        let fetch_marker = |partition| {
            query_primary::<u64>(&self.client, partition, TransactionRequest::LogMarker(0))
        };
        let markers = futures_util::stream::iter(self.iterate_partitions()).map(fetch_marker);
        let markers: Vec<u64> = markers.buffered(REQUEST_CONCURRENCY).try_collect().await?;
        let (marker, origin) = markers
            .into_iter()
            .zip(self.iterate_partitions())
            .max()
            .expect("a cluster has a partition");
        Ok((marker.max(self.highest_marker).saturating_add(1), origin))
    }

    /// Has `partition` log `marker`, whose predecessor `origin` has logged. Without the admin token, a
    /// partition accepts a high marker only as the successor of its own, so `origin` first sends that.
    async fn log_marker(
        &self,
        partition: PartitionId,
        marker: u64,
        origin: PartitionId,
    ) -> Result<(), BackupError> {
        let deadline = Instant::now() + MARKER_TIMEOUT;
        loop {
            match query_primary(&self.client, partition, TransactionRequest::LogMarker(marker))
                .await
            {
                Err(BackupError::Partition { source, .. })
                    if source.code == ErrorCode::PermissionDenied && Instant::now() < deadline => {}
                result => return result,
            }
            query_primary::<u64>(&self.client, origin, TransactionRequest::SendMarker(partition))
                .await?;
        }
    }

    fn iterate_partitions(&self) -> impl Iterator<Item = PartitionId> + use<> {
        (0..self.partitions.len() as u16).map(PartitionId)
    }

    /// Waits for the next event of a current stream, and accounts for it.
    async fn receive_event(&mut self) -> Result<(PartitionId, Event), BackupError> {
        loop {
            let Report { partition, stream_id, event } =
                self.reports.recv().await.expect("the capture holds a sender");
            let event = event?;
            let state = &mut self.partitions[usize::from(partition.0)];
            if state.stream.is_none_or(|(_, current_id)| current_id != stream_id) {
                continue;
            }
            match &event {
                Event::Following(marker) | Event::Cut(marker, _) => {
                    self.highest_marker = self.highest_marker.max(*marker);
                    self.following_count += usize::from(!state.is_following);
                    state.is_following = true;
                }
                Event::Failed(error) => self.handle_failure(partition, error.clone())?,
            }
            return Ok((partition, event));
        }
    }

    fn handle_failure(&mut self, partition: PartitionId, error: Error) -> Result<(), BackupError> {
        let state = &mut self.partitions[usize::from(partition.0)];
        if let Some((server, _)) = state.stream.take() {
            state.failed_servers.push(server);
            self.sources.get(&server).map(|source| source.send(Command::Close(partition)));
            self.following_count -= usize::from(std::mem::take(&mut state.is_following));
            self.unassigned_partitions.push(partition);
        }
        if state.failed_servers.len() >= MAX_ATTEMPT_COUNT || !error.code.is_retryable() {
            return Err(BackupError::Partition { partition, source: error });
        }
        Ok(())
    }

    async fn assign_partitions(&mut self) -> Result<(), BackupError> {
        if self.unassigned_partitions.is_empty() {
            return Ok(());
        }
        let routing = self.client.get_routing().await?;
        for partition in std::mem::take(&mut self.unassigned_partitions) {
            let state = &mut self.partitions[usize::from(partition.0)];
            let server = (routing.get_route(partition))
                .and_then(|route| choose_source(partition, route, &state.failed_servers))
                .and_then(|server| routing.servers.get(&server));
            let Some(server) = server else {
                // A server that has just started knows only the routes of its own partitions.
                if state.unrouted_since.get_or_insert_with(Instant::now).elapsed()
                    > self.options.settings.timeout
                {
                    let source = create_unavailable_error("no server is known to hold a copy");
                    return Err(BackupError::Partition { partition, source });
                }
                self.unassigned_partitions.push(partition);
                continue;
            };
            state.unrouted_since = None;
            let stream_id = rand::random();
            state.stream = Some((server.id, stream_id));
            // A source that has failed has closed its channel.
            while (self.sources.get(&server.id))
                .is_none_or(|source| source.send(Command::Open(partition, stream_id)).is_err())
            {
                let (sender, commands) = mpsc::unbounded_channel();
                let source = Source::new(
                    commands,
                    self.report_sender.clone(),
                    self.writer.clone(),
                    self.tables.clone(),
                );
                // A failed server is chosen again only after every copy has failed.
                let needs_proxy = state.failed_servers.contains(&server.id);
                let proxies =
                    routing.servers.values().filter(|proxy| needs_proxy && proxy.id != server.id);
                let proxy_addresses = (proxies.map(|proxy| proxy.address.clone()))
                    .choose_multiple(&mut rand::rng(), PROXY_CANDIDATE_COUNT);
                self.source_tasks.spawn(source.run(
                    server.clone(),
                    proxy_addresses,
                    self.cluster_id,
                    self.options.clone(),
                ));
                self.sources.insert(server.id, sender);
            }
        }
        Ok(())
    }
}

/// Prefers the replicas that have failed least, and among those the backups, which do less work.
fn choose_source(
    partition: PartitionId,
    route: &Route,
    failed_servers: &[ServerId],
) -> Option<ServerId> {
    let get_cost = |server: &ServerId| {
        let failure_count = failed_servers.iter().filter(|failed| *failed == server).count();
        let tie_breaker =
            xxhash_rust::xxh3::xxh3_64_with_seed(&server.0.to_le_bytes(), partition.0.into());
        (failure_count, route.primary == Some(*server), tie_breaker)
    };
    route.replicas.iter().copied().min_by_key(get_cost)
}
