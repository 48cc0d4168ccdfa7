//! Maps the servers that the core addresses to connections, and dials the missing ones.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use mio::Registry;
use rustc_hash::FxHashMap;
use stampede_protocol::frame::write_frame;
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::membership::Member;
use stampede_protocol::peer::PeerMessage;
use stampede_protocol::time::Timestamp;
use stampede_worker::{ClientHandle, MemoryShare, Origin, Worker};

use super::channels::Multiplexers;
use super::connections::{ClosedConnection, Connections, ReadQueue};
use super::link_opening::select_unopened_links;
use super::links::{Candidate, Link};
use crate::net::dialer::{DialRequest, dial_peer};
use crate::net::{Remote, Stream};
use crate::state::ServerState;

/// The client buffers of all workers may take this part of the memory limit, within the bounds
/// below for each worker.
const BUFFER_BUDGET_DIVISOR: u64 = 32;
const MIN_BUFFER_BUDGET_BYTES: u64 = 32 << 20;
const MAX_BUFFER_BUDGET_BYTES: u64 = 256 << 20;

pub(super) struct Network {
    worker_index: u16,
    state: Arc<ServerState>,
    pub connections: Connections,
    pub multiplexers: Multiplexers,
    links: FxHashMap<ServerId, Link>,
    /// The servers to dial at the end of the turn, each with its number of failed dials.
    pending_dials: Vec<(ServerId, u32)>,
    /// The servers of the routing table at the last sweep.
    routed_servers: Vec<ServerId>,
}

impl Network {
    pub fn new(
        worker_index: u16,
        state: Arc<ServerState>,
        registry: Registry,
        output_share: MemoryShare,
    ) -> Self {
        let share = state.options.memory_limit_bytes / u64::from(state.info.worker_count);
        let buffer_budget =
            (share / BUFFER_BUDGET_DIVISOR).clamp(MIN_BUFFER_BUDGET_BYTES, MAX_BUFFER_BUDGET_BYTES);
        Self {
            worker_index,
            state,
            connections: Connections::new(registry, buffer_budget as usize, output_share),
            multiplexers: Multiplexers::default(),
            links: FxHashMap::default(),
            pending_dials: Vec::new(),
            routed_servers: Vec::new(),
        }
    }

    /// Returns whether the next turn has work that no event will announce.
    pub fn has_pending_work(&self) -> bool {
        self.connections.has_readable()
            || self.connections.has_closed()
            || !self.connections.congestion_changes.is_empty()
    }

    pub fn add_connection(
        &mut self,
        core: &mut Worker,
        stream: Stream,
        remote: Remote,
        now: Timestamp,
    ) {
        let connection_id = self.connections.allocate_id();
        match remote {
            Remote::Client(principal) | Remote::Multiplexer(principal) => {
                let mut queue = ReadQueue::Clients;
                if let Remote::Multiplexer(_) = remote {
                    self.multiplexers.add_connection(connection_id);
                    queue = ReadQueue::Multiplexers;
                }
                let client =
                    ClientHandle { worker_index: self.worker_index, principal, connection_id };
                self.connections.insert(connection_id, stream, Origin::Client(client), queue, now);
            }
            Remote::Peer { identity, is_outbound, is_send_target } => {
                let (server, incarnation) = (identity.info.id, identity.incarnation);
                // Since the handshake, `init` or another peer may have supplied a cluster.
                if identity.cluster.is_some_and(|id| *self.state.cluster.get_or_init(|| id) != id) {
                    return self.handle_dial_failure(core, server);
                }
                core.handle_peer_connected(&identity);
                let origin = Origin::Peer(Member { server, incarnation });
                self.connections.insert(connection_id, stream, origin, ReadQueue::Peers, now);
                if is_send_target {
                    let is_dialed_by_lower_id = is_outbound == (self.state.info.id < server);
                    let candidate = Candidate {
                        connection_id,
                        incarnation,
                        established: now,
                        is_dialed_by_lower_id,
                    };
                    let queued = self.links.entry(server).or_default().add_candidate(candidate);
                    if !queued.is_empty() {
                        self.send_to_peer(server, &queued);
                    }
                }
            }
        }
    }

    pub fn send_to_peer(&mut self, server: ServerId, frames: &[u8]) {
        let link = self.links.entry(server).or_default();
        if let Some(connection_id) = link.get_connection_id() {
            self.connections.send(connection_id, frames);
        } else if let Some(failure_count) = link.queue_frames(frames) {
            self.pending_dials.push((server, failure_count));
        }
    }

    /// Returns false if the worker has no connection to `server`.
    pub fn request_callback(&mut self, server: ServerId, callback_id: u64) -> bool {
        let Some(connection_id) = self.links.get(&server).and_then(Link::get_connection_id) else {
            return false;
        };
        let mut frame = Vec::new();
        write_frame(&mut frame, PartitionId::NONE, &PeerMessage::RequestCallback(callback_id));
        self.connections.send(connection_id, &frame);
        true
    }

    /// Returns the next peers that this worker is to connect to, and has never tried.
    pub fn list_unopened_links(&self, core: &Worker) -> Vec<ServerId> {
        let (servers, was_opened) =
            (&core.get_routing().servers, |id| self.links.contains_key(&id));
        select_unopened_links(&self.state.info, self.worker_index, servers, was_opened)
    }

    /// Dials each of [`Self::list_unopened_links`] once. A peer that is down dials when it starts.
    /// The dials wait until the cluster is healthy, so that they delay no election.
    pub fn open_next_links(&mut self, core: &Worker) {
        let servers = self.list_unopened_links(core);
        if !servers.is_empty() && core.check_readiness().is_ok() {
            servers.into_iter().for_each(|server| self.send_to_peer(server, &[]));
            self.start_dials(core);
        }
    }

    /// Forgets the servers that have left the routing table. One that was never in it may be about to join.
    pub fn forget_removed_servers(&mut self, core: &Worker) {
        let servers = &core.get_routing().servers;
        for server in self.routed_servers.drain(..).filter(|id| !servers.contains_key(id)) {
            self.state.forget_peer(server);
        }
        self.routed_servers.extend(servers.keys());
    }

    pub fn start_dials(&mut self, core: &Worker) {
        for (server, failure_count) in self.pending_dials.drain(..) {
            let routed = core.get_routing().servers.get(&server).map(|info| info.address.clone());
            let advertised = self.state.lock_peer_addresses().get(&server).cloned();
            // After a peer has moved, either source may be the stale one.
            let address =
                if failure_count % 2 == 0 { advertised.or(routed) } else { routed.or(advertised) };
            let Some(address) = address else {
                self.links.remove(&server);
                continue;
            };
            let worker_index = self.worker_index;
            let request = DialRequest { worker_index, server, address, failure_count };
            self.state.runtime.spawn(dial_peer(Arc::clone(&self.state), request));
        }
    }

    pub fn handle_dial_failure(&mut self, core: &mut Worker, server: ServerId) {
        if self.links.get_mut(&server).is_some_and(Link::record_dial_failure) {
            core.handle_peer_disconnected(server);
        }
    }

    /// Reports the congestion of clients, accounts for the closed connections, and reports each peer
    /// that has none left.
    pub fn report_closed(&mut self, core: &mut Worker) {
        if !self.connections.slow_readers.is_empty() {
            core.report_slow_readers(self.connections.slow_readers.drain(..).collect());
        }
        for (client, is_congested) in self.connections.congestion_changes.drain(..) {
            core.set_client_congested(client, is_congested);
        }
        while let Some(ClosedConnection { id, origin, had_socket }) = self.connections.pop_closed()
        {
            match origin {
                Origin::Client(client) => {
                    core.handle_client_disconnected(client);
                    self.multiplexers.close_channels(id, &mut self.connections);
                    let worker = &self.state.workers[usize::from(self.worker_index)];
                    worker.client_count.fetch_sub(had_socket.into(), Ordering::Relaxed);
                }
                Origin::Peer(Member { server, .. }) => {
                    let link = self.links.get_mut(&server);
                    if link.is_some_and(|link| link.remove_candidate(id)) {
                        core.handle_peer_disconnected(server);
                    }
                }
            }
        }
    }
}
