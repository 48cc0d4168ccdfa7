//! Runs a [`Capture`] against a cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use rand::seq::IteratorRandom;
use stampede_client::{CallResponse, Client, ClientOptions, Target};
use stampede_protocol::client::RequestBody;
use stampede_protocol::error::Error;
use stampede_protocol::frame::decode;
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::routing::{ClusterInfo, RoutingTable, ServerInfo};
use stampede_protocol::time::Timestamp;
use stampede_protocol::transaction::TransactionRequest;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout};

use super::source::{Source, SourceRequest};
use super::{Capture, CaptureAction, CaptureEvent, CaptureFailure, CaptureOptions, ResumePosition};
use crate::BackupError;
use crate::cluster::call_primaries;

/// The number of proxies that one connection attempt tries.
const PROXY_CANDIDATE_COUNT: usize = 8;
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);

enum Reply {
    Log(PartitionId, Result<CallResponse, Error>),
    Routing(Result<RoutingTable, Error>),
}

/// What a capture has yielded since the last batch.
#[derive(Debug, Default)]
pub struct CaptureBatch {
    /// The events, in order. [`Capture::get_position`] is the position after them.
    pub events: Vec<CaptureEvent>,
    /// The steps that have failed, and that the capture repeats.
    pub failures: Vec<CaptureFailure>,
}

/// A [`Capture`] with its connections. It makes progress only while one of its futures is polled.
pub struct CaptureStream {
    capture: Capture,
    cluster: ClusterInfo,
    client: Client,
    options: ClientOptions,
    start: Instant,
    replies: FuturesUnordered<BoxFuture<'static, Reply>>,
    sources: BTreeMap<ServerId, mpsc::UnboundedSender<SourceRequest>>,
    source_tasks: JoinSet<(ServerId, Result<(), Error>)>,
    /// The servers whose last connection has failed. The next one may go through a proxy.
    failed_servers: BTreeSet<ServerId>,
    message_sender: mpsc::UnboundedSender<(PartitionId, Vec<u8>)>,
    messages: mpsc::UnboundedReceiver<(PartitionId, Vec<u8>)>,
}

impl CaptureStream {
    /// Connects to the cluster of `options`. Without `resumed`, the cluster and the position of an earlier
    /// capture, the events begin with an image of each partition.
    pub async fn connect(
        options: &ClientOptions,
        capture_options: CaptureOptions,
        resumed: Option<(ClusterInfo, ResumePosition)>,
    ) -> Result<Self, BackupError> {
        let client = Client::connect(options.clone()).await?;
        let cluster = ClusterInfo {
            id: client.get_cluster_id().await?,
            partition_count: client.get_partition_count().await?,
        };
        let position = match resumed {
            Some((expected, _)) if expected != cluster => {
                return Err(BackupError::ClusterMismatch {
                    expected: expected.id,
                    found: cluster.id,
                });
            }
            Some((_, position)) => position,
            None => ResumePosition::new(rand::random(), cluster.partition_count),
        };
        let (message_sender, messages) = mpsc::unbounded_channel();
        Ok(Self {
            capture: Capture::new(cluster.id, capture_options, &position, rand::random()),
            cluster,
            client,
            options: options.clone(),
            start: Instant::now(),
            replies: FuturesUnordered::new(),
            sources: BTreeMap::new(),
            source_tasks: JoinSet::new(),
            failed_servers: BTreeSet::new(),
            message_sender,
            messages,
        })
    }

    /// Returns the cluster that is captured.
    pub fn get_cluster(&self) -> ClusterInfo {
        self.cluster
    }

    /// Returns the state machine, for its position and its progress.
    pub fn get_capture_mut(&mut self) -> &mut Capture {
        &mut self.capture
    }

    /// Waits for events or failures. Fails if a repetition cannot succeed. The future can be dropped without loss.
    pub async fn receive_batch(&mut self) -> Result<CaptureBatch, BackupError> {
        self.capture.set_paused(false);
        self.send_requests();
        while !self.capture.has_output() {
            self.handle_next_input().await;
        }
        let failures = Vec::from_iter(std::iter::from_fn(|| self.capture.poll_failure()));
        if let Some(failure) = failures.iter().find(|failure| !failure.error.code.is_retryable()) {
            return Err(BackupError::Partition {
                partition: failure.partition,
                source: failure.error.clone(),
            });
        }
        Ok(CaptureBatch {
            events: std::iter::from_fn(|| self.capture.poll_event()).collect(),
            failures,
        })
    }

    /// Waits for `future`. Meanwhile the capture requests nothing new, but keeps its image streams alive.
    pub async fn pause_during<T>(&mut self, future: impl Future<Output = T>) -> T {
        let keep_alive = async {
            self.capture.set_paused(true);
            loop {
                self.handle_next_input().await;
            }
        };
        tokio::select! {
            biased;
            output = future => output,
            output = keep_alive => output,
        }
    }

    /// Ends the lease, so that the servers free their logs at once. No later capture can resume this one.
    pub async fn close(mut self) {
        self.sources.clear();
        let request = TransactionRequest::ReleaseLog(self.capture.get_position().reader_id);
        let release_leases = async {
            // A read that is still under way would renew the lease.
            while self.replies.next().await.is_some() {}
            call_primaries(
                &self.client,
                (0..self.cluster.partition_count).map(PartitionId),
                request,
            )
            .await
        };
        timeout(CLOSE_TIMEOUT, async {
            tokio::join!(release_leases, self.source_tasks.join_all())
        })
        .await
        .ok();
    }

    async fn handle_next_input(&mut self) {
        let Self { capture, start, .. } = self;
        let get_time = || Timestamp::default() + start.elapsed();
        tokio::select! {
            Some(reply) = self.replies.next() => {
                capture.handle_time(get_time());
                match reply {
                    Reply::Log(partition, Ok(response)) => capture.handle_log_reply(partition, Ok(response.decode())),
                    Reply::Log(partition, Err(error)) => capture.handle_log_reply(partition, Err(error)),
                    Reply::Routing(Ok(routing)) => capture.handle_routing(routing),
                    Reply::Routing(Err(_)) => {}
                }
            }
            Some((partition, bytes)) = self.messages.recv() => {
                capture.handle_time(get_time());
                capture.handle_image_message(partition, &decode(&bytes).expect("the source has encoded it"));
            }
            Some(Ok((server, Err(error)))) = self.source_tasks.join_next() => {
                self.sources.remove(&server);
                self.failed_servers.insert(server);
                capture.handle_source_failure(server, &error);
            }
            () = sleep_until(*start + Duration::from_micros(capture.get_deadline().0)) => {
                capture.handle_time(get_time());
            }
        }
        self.send_requests();
    }

    fn send_requests(&mut self) {
        while let Some(action) = self.capture.poll_action() {
            let client = self.client.clone();
            match action {
                CaptureAction::ReadLog(partition, request) => {
                    self.replies.push(Box::pin(async move {
                        let body = RequestBody::Transaction(TransactionRequest::ReadLog(&request));
                        Reply::Log(partition, client.call(Target::Primary(partition), &body).await)
                    }))
                }
                CaptureAction::FetchRouting => {
                    self.replies
                        .push(Box::pin(async move { Reply::Routing(client.get_routing().await) }));
                }
                CaptureAction::SendToReplica(server, partition, body) => {
                    if !self.sources.contains_key(&server) {
                        self.start_source(server);
                    }
                    // The failure of the connection is reported by its task.
                    self.sources[&server].send((partition, body)).ok();
                }
            }
        }
    }

    fn start_source(&mut self, id: ServerId) {
        let (servers, needs_proxy) =
            (&self.capture.get_routing().servers, self.failed_servers.remove(&id));
        let proxies = servers.values().filter(|proxy| needs_proxy && proxy.id != id);
        let proxy_addresses = (proxies.map(|proxy| proxy.address.clone()))
            .choose_multiple(&mut rand::rng(), PROXY_CANDIDATE_COUNT);
        let (sender, requests) = mpsc::unbounded_channel();
        // A server that has left the routing table has no address, and fails like any other.
        let server =
            servers.get(&id).cloned().unwrap_or(ServerInfo { id, ..ServerInfo::default() });
        let source = Source { server, requests, messages: self.message_sender.clone() };
        // The files may have been rotated. One that is being replaced is read again at the next attempt.
        self.options.reload_credentials().ok();
        let task = source.serve_connection(proxy_addresses, self.cluster.id, self.options.clone());
        self.source_tasks.spawn(task.map(move |result| (id, result)));
        self.sources.insert(id, sender);
    }
}
