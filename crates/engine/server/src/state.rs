//! What the threads of a server share. Only the queue of the log is locked in every turn.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use stampede_credentials::Credentials;
use stampede_protocol::cluster_version::{ClusterVersion, ServerVersions};
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::handshake::ServerIdentity;
use stampede_protocol::id::{Incarnation, ServerId};
use stampede_protocol::routing::{ClusterInfo, ServerInfo};
use stampede_protocol::time::Timestamp;
use stampede_worker::{NotReady, Resources, WorkerMetrics};
use tokio::sync::{Notify, mpsc};

use crate::budgets::Budgets;
use crate::disk::DiskQueue;
use crate::error::ServerError;
use crate::mailbox::MailboxSender;
use crate::metrics::IoCounters;
use crate::net::callback::Callbacks;
use crate::net::dialer::DialLimiter;
use crate::net::duplicate_id::PeerIncarnations;
use crate::net::heartbeats::HeartbeatConnection;
use crate::net::join::JoinState;
use crate::net::proxy::ProxyDials;
use crate::net::{Remote, Stream};
use crate::options::ServerOptions;
use crate::system::read_raw_monotonic_time;
use crate::worker::Message;

/// What a worker last published about itself. It does so only on request, because that visits every
/// replica.
#[derive(Clone, Default)]
pub(crate) struct WorkerStatus {
    pub published_at: Option<Timestamp>,
    /// `None` until the first publication.
    pub readiness: Option<Result<(), NotReady>>,
    pub serving: Option<Result<(), NotReady>>,
    pub is_drained: bool,
    pub core: WorkerMetrics,
    pub io: IoCounters,
}

impl WorkerStatus {
    pub fn is_stale(&self, now: Timestamp, max_age: Duration) -> bool {
        self.published_at.is_none_or(|time| now - time > max_age)
    }
}

/// The part of a worker that other threads can reach.
pub(crate) struct WorkerHandle {
    pub mailbox: MailboxSender<Message>,
    pub client_count: AtomicUsize,
    status: Mutex<WorkerStatus>,
}

impl WorkerHandle {
    pub fn new(mailbox: MailboxSender<Message>) -> Self {
        Self { mailbox, client_count: AtomicUsize::new(0), status: Mutex::default() }
    }

    pub fn lock_status(&self) -> MutexGuard<'_, WorkerStatus> {
        self.status.lock().expect("a panic aborts the process")
    }
}

pub(crate) struct ServerState {
    pub options: ServerOptions,
    pub budgets: Budgets,
    /// [`Budgets::compute_gateway_client_count`] for the known peers.
    pub gateway_client_count: Arc<AtomicUsize>,
    pub info: ServerInfo,
    pub incarnation: Incarnation,
    /// Set once, by the data directory, by `init` or by the first peer.
    pub cluster: OnceLock<ClusterInfo>,
    /// The highest [`ClusterVersion`] of a worker.
    pub cluster_version: AtomicU32,
    pub credentials: Option<Arc<Credentials>>,
    /// The address that each peer advertised in its last handshake with any worker.
    pub peer_addresses: Mutex<FxHashMap<ServerId, String>>,
    pub peer_incarnations: PeerIncarnations,
    pub join: JoinState,
    pub dial_limiter: DialLimiter,
    pub callbacks: Callbacks,
    pub heartbeat_connections: std::sync::mpsc::Sender<HeartbeatConnection>,
    pub proxy_dials: ProxyDials,
    pub workers: Vec<WorkerHandle>,
    pub disk: DiskQueue,
    /// Passes records to the thread that saves them.
    pub sequencer_records: std::sync::mpsc::Sender<Vec<u8>>,
    /// Runs tasks on the control thread.
    pub runtime: tokio::runtime::Handle,
    pub start: Instant,
    /// The origin of every [`Timestamp`], as [`read_raw_monotonic_time`] returned it.
    pub clock_origin: Duration,
    /// The number of workers whose queue of forwarded requests is full.
    pub full_queue_count: AtomicUsize,
    /// The number of client connections that this server forwards to a peer.
    pub proxy_count: AtomicUsize,
    pub is_out_of_memory: AtomicBool,
    pub is_memory_scarce: AtomicBool,
    pub resources: Mutex<Resources>,
    pub is_stopping: AtomicBool,
    pub refused_handshake_count: AtomicU64,
    /// Asks the control thread to call [`Self::request_status`].
    pub status_request: Notify,
    pub failure_sender: mpsc::Sender<ServerError>,
}

impl ServerState {
    pub fn read_clock(&self) -> Timestamp {
        Timestamp(0) + read_raw_monotonic_time().saturating_sub(self.clock_origin)
    }

    /// Sleeps until the next multiple of `interval`, so that the periodic tasks share their wakeups.
    pub async fn wait_for_tick(&self, interval: Duration) {
        let now = self.read_clock();
        tokio::time::sleep(now.round_up(interval) - now).await;
    }

    pub fn get_cluster(&self) -> Option<ClusterInfo> {
        self.cluster.get().copied()
    }

    pub fn get_identity(&self) -> ServerIdentity {
        let (info, incarnation) = (self.info.clone(), self.incarnation);
        let durability = self.options.settings.durability;
        let versions = ServerVersions {
            supported: self.options.settings.supported_versions,
            active: ClusterVersion(self.cluster_version.load(Ordering::Relaxed)),
        };
        ServerIdentity {
            info,
            incarnation,
            cluster: self.get_cluster(),
            durability,
            versions,
            clock: Some(self.read_clock()),
        }
    }

    pub fn lock_resources(&self) -> MutexGuard<'_, Resources> {
        self.resources.lock().expect("a panic aborts the process")
    }

    pub fn lock_peer_addresses(&self) -> MutexGuard<'_, FxHashMap<ServerId, String>> {
        self.peer_addresses.lock().expect("a panic aborts the process")
    }

    /// Asks each worker whose status is older than `max_age` to renew it.
    pub fn request_status(&self, max_age: Duration) {
        let now = self.read_clock();
        for worker in &self.workers {
            if worker.lock_status().is_stale(now, max_age) {
                worker.mailbox.send(Message::PublishStatus);
            }
        }
    }

    /// Stops the server with `error`, unless it is stopping already.
    pub fn report_failure(&self, error: ServerError) {
        self.failure_sender.try_send(error).ok();
    }

    pub fn send_message(&self, worker_index: u16, message: Message) {
        self.workers[usize::from(worker_index)].mailbox.send(message);
    }

    pub fn broadcast_message(&self, create_message: impl Fn() -> Message) {
        self.workers.iter().for_each(|worker| worker.mailbox.send(create_message()));
    }

    /// Passes a connection to the worker `worker_index`, or else to the one with fewest clients.
    pub fn assign_connection(&self, worker_index: Option<u16>, mut stream: Stream, remote: Remote) {
        let get_client_count = |worker: &&WorkerHandle| worker.client_count.load(Ordering::Relaxed);
        let worker = match worker_index {
            Some(index) => &self.workers[usize::from(index)],
            None => self.workers.iter().min_by_key(get_client_count).expect("a worker exists"),
        };
        if let Remote::Peer { identity: ServerIdentity { info, .. }, .. } = &remote {
            self.record_peer_address(info);
            if info.address.parse::<SocketAddr>().is_err()
                && let Some(Ok(port)) = info.address.rsplit(':').next().map(str::parse)
                && let Some(Ok(remote)) = stream.get_socket().map(|socket| socket.peer_addr())
            {
                let address = SocketAddr::new(remote.ip().to_canonical(), port);
                self.broadcast_message(|| Message::PeerSocketAddress(info.id, address));
            }
        } else {
            worker.client_count.fetch_add(1, Ordering::Relaxed);
        }
        worker.mailbox.send(Message::Connected(Box::new((stream, remote))));
    }

    fn record_peer_address(&self, peer: &ServerInfo) {
        self.update_peer_addresses(|addresses| {
            drop(addresses.insert(peer.id, peer.address.clone()))
        });
    }

    /// Ends the dials to a removed `server`, and frees the file descriptors that were reserved for it.
    pub fn forget_peer(&self, server: ServerId) {
        self.update_peer_addresses(|addresses| drop(addresses.remove(&server)));
    }

    fn update_peer_addresses(&self, update: impl FnOnce(&mut FxHashMap<ServerId, String>)) {
        let mut addresses = self.lock_peer_addresses();
        update(&mut addresses);
        let client_count = self.budgets.compute_gateway_client_count(addresses.len() + 1);
        self.gateway_client_count.store(client_count, Ordering::Relaxed);
    }

    /// Refuses a further client at the limit, which keeps file descriptors for peers and the log.
    pub fn check_client_limit(&self) -> Result<(), Error> {
        let counts = self.workers.iter().map(|worker| worker.client_count.load(Ordering::Relaxed));
        let limit = self.budgets.compute_client_limit(self.lock_peer_addresses().len() + 1);
        // A proxy has two sockets.
        if counts.sum::<usize>() + 2 * self.proxy_count.load(Ordering::Relaxed) < limit {
            return Ok(());
        }
        let message = format!("the server is at its limit of {limit} client connections");
        Err(Error::new(ErrorCode::Overloaded, message))
    }

    pub fn count_refused_handshake(&self) {
        self.refused_handshake_count.fetch_add(1, Ordering::Relaxed);
    }
}
