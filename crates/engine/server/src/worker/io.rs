//! The sockets, mailbox and disk through which a worker's turn reads and writes.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use mio::Registry;
use stampede_protocol::time::Timestamp;
use stampede_wal::DiskBatch;
use stampede_worker::{LoadSample, MemoryShare, Output, Pressure, TurnIo, Worker};
use tokio::sync::mpsc;

use super::Message;
use super::connections::ReadQueue;
use super::disk::WorkerDisk;
use super::load::LoadMeter;
use super::network::Network;
use crate::disk::StoredBytesCounter;
use crate::mailbox::Mailbox;
use crate::state::ServerState;

/// What one read takes from one peer.
const PEER_READ_BYTES: usize = 1 << 20;
/// What one turn reads from one client.
const CLIENT_READ_BYTES: usize = 64 << 10;
/// Bounds a turn even if other workers send as fast as this one handles.
const MAX_TURN_MESSAGE_COUNT: usize = 1024;
/// While more forwarded requests than this wait for one worker, no worker reads from clients.
const MAX_FORWARDED_BYTES: usize = 32 << 20;

pub(super) struct WorkerIo {
    state: Arc<ServerState>,
    /// The start of the current turn.
    pub now: Timestamp,
    pub mailbox: Mailbox<Message>,
    pub network: Network,
    pub disk: WorkerDisk,
    pub load: LoadMeter,
    pub stored_bytes: StoredBytesCounter,
    /// Whether this worker is counted in [`ServerState::full_queue_count`].
    is_queue_full: bool,
    pub must_publish_status: bool,
    pub must_exit: bool,
    /// The sender of [`Message::BeginShutdown`], during that turn.
    shutdown_receipt: Option<mpsc::Sender<()>>,
}

impl WorkerIo {
    pub fn new(
        index: u16,
        state: Arc<ServerState>,
        registry: &Registry,
        mailbox: Mailbox<Message>,
        output_share: MemoryShare,
    ) -> std::io::Result<Self> {
        let now = state.read_clock();
        Ok(Self {
            now,
            mailbox,
            network: Network::new(index, Arc::clone(&state), registry.try_clone()?, output_share),
            disk: WorkerDisk::new(index, Arc::clone(&state), registry),
            state,
            load: LoadMeter::new(now),
            stored_bytes: StoredBytesCounter::default(),
            is_queue_full: false,
            must_publish_status: false,
            must_exit: false,
            shutdown_receipt: None,
        })
    }

    /// Does the I/O that depends on the state of `core` after its turn.
    pub fn finish_turn(&mut self, core: &Worker) {
        self.shutdown_receipt = None;
        let is_queue_full = core.get_forwarded_bytes() > MAX_FORWARDED_BYTES;
        if is_queue_full && !self.is_queue_full {
            self.state.full_queue_count.fetch_add(1, Ordering::Relaxed);
        } else if self.is_queue_full && !is_queue_full {
            self.state.full_queue_count.fetch_sub(1, Ordering::Relaxed);
        }
        self.is_queue_full = is_queue_full;
        self.network.multiplexers.send_frames(&mut self.network.connections);
        self.network.start_dials(core);
        self.network.connections.counters.turn_count += 1;
        let environment = core.get_environment();
        self.network.connections.counters.load = environment.turn.load;
        self.network.connections.is_coalescing = environment.outbox.policy.is_coalescing();
        self.disk.start_sync();
        self.stored_bytes.update_count(core, &self.state, self.state.read_clock());
    }

    fn handle_mailbox(&mut self, core: &mut Worker) {
        for _ in 0..MAX_TURN_MESSAGE_COUNT {
            let Some(message) = self.mailbox.receive() else { return };
            advance_time(core, &self.state);
            match message {
                Message::Local(batch) => core.handle_local(batch),
                Message::Synced(report) => core.handle_synced(report),
                Message::SequencerRecordSaved => core.handle_sequencer_record_saved(),
                Message::Connected(connection) => {
                    let (stream, remote) = *connection;
                    self.network.add_connection(core, stream, remote, self.now);
                }
                Message::PeerSocketAddress(server, address) => {
                    core.set_peer_socket_address(server, address.to_string());
                }
                Message::DialFailed(server) => {
                    self.network.handle_dial_failure(core, server);
                }
                Message::RequestCallback(server, callback_id, receipt) => {
                    if self.network.request_callback(server, callback_id) {
                        receipt.try_send(()).ok();
                    }
                }
                Message::FindAddress(server, sender) => {
                    let info = core.get_routing().servers.get(&server);
                    sender.send(info.map(|info| info.address.clone())).ok();
                }
                Message::PublishStatus => self.must_publish_status = true,
                Message::Compact(compaction) => core.start_compaction(compaction),
                Message::ReleasePages => crate::allocator::release_empty_pages(),
                Message::BeginShutdown(receipt) => {
                    core.begin_shutdown();
                    self.shutdown_receipt = Some(receipt);
                }
                Message::Exit => self.must_exit = true,
            }
        }
    }

    /// Reads at most `max_bytes` from the next connection of `queue`. Returns how many it read.
    fn read_connection(&mut self, queue: ReadQueue, max_bytes: usize, core: &mut Worker) -> usize {
        let consume = |origin, delay, input: &[u8]| {
            advance_time(core, &self.state);
            core.handle_frames(origin, delay, input)
        };
        self.network.connections.read_next(queue, max_bytes, self.now, consume)
    }
}

/// Passes both clocks to `core`, for the input that was just received.
#[inline]
fn advance_time(core: &mut Worker, state: &ServerState) {
    core.set_unix_time(std::time::UNIX_EPOCH.elapsed().unwrap_or_default());
    core.advance_time(state.read_clock());
}

impl TurnIo for WorkerIo {
    fn receive_local_input(&mut self, core: &mut Worker) {
        self.disk.poll_sync(core);
        self.handle_mailbox(core);
        self.network.report_closed(core);
    }

    fn receive_from_peers(&mut self, core: &mut Worker) {
        for _ in 0..self.network.connections.get_queue_length(ReadQueue::Peers) {
            self.read_connection(ReadQueue::Peers, PEER_READ_BYTES, core);
        }
        let Network { multiplexers, connections, .. } = &mut self.network;
        multiplexers.receive_frames(connections, &self.state, self.now);
    }

    fn count_readable_clients(&self) -> usize {
        let is_paused = self.state.full_queue_count.load(Ordering::Relaxed) > 0;
        if is_paused { 0 } else { self.network.connections.get_queue_length(ReadQueue::Clients) }
    }

    fn receive_from_client(&mut self, core: &mut Worker) -> usize {
        self.read_connection(ReadQueue::Clients, CLIENT_READ_BYTES, core)
    }

    fn measure_pressure(&self) -> Pressure {
        Pressure {
            is_out_of_memory: self.state.is_out_of_memory.load(Ordering::Relaxed),
            is_memory_scarce: self.state.is_memory_scarce.load(Ordering::Relaxed),
            is_out_of_disk_space: self.state.disk.is_out_of_space.load(Ordering::Relaxed),
            log: self.state.disk.get_pressure(),
            unstable_bytes: 0,
        }
    }

    fn measure_load(&self) -> LoadSample {
        self.load.get_sample()
    }

    fn persist_batch(&mut self, core: &Worker, batch: DiskBatch) {
        // Handshakes must name the cluster before any output reveals that the server has joined it.
        if batch.cluster_record.is_some()
            && let Some(cluster) = core.get_identity().cluster
        {
            let version = core.get_environment().get_versions().active;
            self.state.cluster_version.fetch_max(version.0, Ordering::Relaxed);
            self.state.cluster.get_or_init(|| cluster);
            if let Err(error) = core.check_cluster_version() {
                self.state.report_failure(error.into());
            }
        }
        self.disk.submit_batch(batch, &core.get_environment().turn.load);
    }

    fn persist_sequencer_record(&mut self, record: Vec<u8>) {
        self.state.sequencer_records.send(record).ok();
    }

    fn transmit_output(&mut self, output: Output<'_>) {
        match output {
            Output::Worker(index, batch) => self.state.send_message(index, Message::Local(batch)),
            Output::Server(server, frames) => self.network.send_to_peer(server, frames),
            Output::Client(id, frames) => self.network.connections.send(id, frames),
        }
    }
}
