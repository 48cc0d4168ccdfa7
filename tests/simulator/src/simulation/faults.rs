//! The faults that a script can inject, and their repairs. None of them lets time pass.

use std::time::Duration;

use stampede_protocol::cluster_version::VersionRange;
use stampede_protocol::frame::FrameBody;
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::mutation::VersionedMutation;
use stampede_protocol::peer::PeerMessage;
use stampede_worker::Resources;
use tracing::info;

use super::{Simulation, get_index};
use crate::client::{Client, Requester};
use crate::message::{Message, Node, Verdict};
use crate::server::{DiskCondition, DiskDamage, DiskSnapshot, Process, Server};

/// How long a graceful stop waits for its partitions to do without the server.
const STOP_TIMEOUT: Duration = Duration::from_secs(3);

/// Which packets between a node and its peer a fault affects.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// Those from the node to the peer.
    Outbound,
    /// Those from the peer to the node.
    Inbound,
    /// All of them.
    Both,
}

impl Direction {
    /// Every direction.
    pub const ALL: [Self; 3] = [Self::Outbound, Self::Inbound, Self::Both];

    /// Iterates over the source and the destination of each affected link.
    pub(crate) fn iterate_links(
        self,
        node: Node,
        peer: Node,
    ) -> impl Iterator<Item = (Node, Node)> {
        let outbound = (self != Self::Inbound).then_some((node, peer));
        outbound.into_iter().chain((self != Self::Outbound).then_some((peer, node)))
    }
}

/// Processes and machines.
impl Simulation {
    /// Starts a new, empty server, which joins the cluster through the others.
    pub fn add_server(&mut self, worker_count: u16) -> ServerId {
        let id = ServerId(self.servers.len() as u32 + 1);
        self.servers.push(Server::new(id, worker_count, &self.options, &mut self.io));
        self.start_server(id);
        id
    }

    /// Ends `server` for good, and starts an empty one with a new id and address in its zone.
    pub fn replace_server(&mut self, server: ServerId) -> ServerId {
        self.start_replacement(server, false)
    }

    /// Like [`Self::replace_server`], but the new server announces the old address, at which no client reaches it.
    pub fn take_over_address(&mut self, server: ServerId) -> ServerId {
        self.start_replacement(server, true)
    }

    fn start_replacement(&mut self, server: ServerId, reuses_address: bool) -> ServerId {
        self.kill_server(server);
        self.retired_servers.push(server);
        let id = ServerId(self.servers.len() as u32 + 1);
        info!("replace server {server} by server {id}");
        *self.retired_marks.entry("server replaced").or_default() += 1;
        let old_info = &self.servers[get_index(server)].info;
        let mut replacement = Server::new(id, old_info.worker_count, &self.options, &mut self.io);
        replacement.info.zone.clone_from(&old_info.zone);
        if reuses_address {
            replacement.info.address.clone_from(&old_info.address);
        }
        self.servers.push(replacement);
        self.start_server(id);
        id
    }

    /// Restores the power of `server`, and starts a process on its disk unless one runs. If that
    /// one is stopping, the new process starts when it has exited.
    pub fn start_server(&mut self, server: ServerId) {
        if let Some(process) = &mut self.servers[get_index(server)].process {
            process.restarts_after_exit = process.stop_deadline.is_some();
        } else if !self.retired_servers.contains(&server) {
            info!(time_us = self.get_time().0, "start server {server}");
            let mut seeds = self.list_servers();
            seeds.retain(|&seed| seed != server);
            self.io.network.set_power(server.into(), true, &mut self.io.scheduler);
            self.servers[get_index(server)].start_process(seeds, &self.options, &mut self.io);
        }
    }

    /// Makes the later processes of `server` run a release with `supported_versions`.
    pub fn install_release(&mut self, server: ServerId, supported_versions: VersionRange) {
        info!("install a release for cluster version {supported_versions} on server {server}");
        self.servers[get_index(server)].supported_versions = supported_versions;
    }

    /// Kills the process. Its peers see resets, and its unsynced writes stay in the page cache.
    pub fn kill_server(&mut self, server: ServerId) {
        info!(time_us = self.get_time().0, "kill server {server}");
        self.retire_marks(server);
        self.servers[get_index(server)].kill_process(&mut self.io);
    }

    /// Kills the process and starts another at once.
    pub fn restart_server(&mut self, server: ServerId) {
        self.kill_server(server);
        self.start_server(server);
    }

    /// Cuts the power. The peers see silence, and unsynced writes are lost, torn or kept.
    pub fn cut_power(&mut self, server: ServerId) {
        self.kill_server(server);
        info!("cut the power of server {server}");
        self.servers[get_index(server)].file_system.lose_power();
        self.io.network.set_power(server.into(), false, &mut self.io.scheduler);
    }

    /// Begins a graceful stop. The process exits by itself, within 3 seconds unless it is paused.
    pub fn stop_server(&mut self, server: ServerId) {
        info!(time_us = self.get_time().0, "stop server {server}");
        if let Some(process) = &mut self.servers[get_index(server)].process {
            process.begin_shutdown(self.io.scheduler.now + STOP_TIMEOUT, &mut self.io);
        }
    }

    /// Freezes the process. Its connections stay open and buffer their input.
    pub fn pause_server(&mut self, server: ServerId) {
        info!(time_us = self.get_time().0, "pause server {server}");
        self.update_process(server, |process| process.is_paused = true);
    }

    /// Like [`Self::pause_server`], after each worker has read the time of a turn and before it has
    /// read that turn's input.
    pub fn pause_server_inside_turn(&mut self, server: ServerId) {
        let now = self.get_time();
        self.pause_server(server);
        self.update_process(server, |process| process.interrupt_turns(now));
    }

    /// Ends a pause.
    pub fn resume_server(&mut self, server: ServerId) {
        info!(time_us = self.get_time().0, "resume server {server}");
        self.update_process(server, |process| process.is_paused = false);
    }

    /// From now on, stalls all threads and the network interface of `node` for `stalled_fraction` of the
    /// time, from 0 to below 1, as a hypervisor does. A stall lasts for `mean_stall` on average.
    pub fn set_stalls(
        &mut self,
        node: impl Into<Node>,
        stalled_fraction: f64,
        mean_stall: Duration,
    ) {
        let (node, now) = (node.into(), self.get_time());
        info!(time_us = now.0, stalled_fraction, ?mean_stall, "stall {node}");
        let stalls = &mut self.io.network.stalls;
        stalls.set_schedule(node, (stalled_fraction, mean_stall), self.options.seed, now);
    }

    /// Freezes one worker of the process for `duration`.
    pub fn stall_worker(&mut self, server: ServerId, worker_index: usize, duration: Duration) {
        let process = self.servers[get_index(server)].process.as_mut().expect("the server runs");
        process.stall_worker(worker_index, duration, &mut self.io);
    }

    /// Tells the workers of the process whether it is at its memory limit.
    pub fn set_out_of_memory(&mut self, server: ServerId, is_out_of_memory: bool) {
        info!(time_us = self.get_time().0, is_out_of_memory, "set the memory of server {server}");
        self.has_exhausted_memory |= is_out_of_memory;
        self.update_process(server, |process| process.set_out_of_memory(is_out_of_memory));
    }

    /// Sets the resident memory and the disk space that the process of `server` measures.
    pub fn set_resources(&mut self, server: ServerId, resources: Resources) {
        self.update_process(server, |process| process.set_resources(resources));
    }

    /// Changes the log that each partition of `server` retains, until the server restarts.
    pub(crate) fn set_max_log_bytes(&mut self, server: ServerId, max_log_bytes: u64) {
        self.update_process(server, |process| process.set_max_log_bytes(max_log_bytes));
    }

    /// Changes a record of the copy of `partition` on `server` without an entry.
    pub fn corrupt_record(
        &mut self,
        server: ServerId,
        partition: PartitionId,
        record: VersionedMutation<'_>,
    ) {
        info!(time_us = self.get_time().0, "corrupt partition {partition} on server {server}");
        self.has_corrupted_record = true;
        self.update_process(server, |process| process.corrupt_record(partition, record));
    }

    /// Sets the network delay that the workers of `server` measure. It delays no packet.
    pub fn set_network_delay(&mut self, server: ServerId, delay: Duration) {
        self.update_process(server, |process| process.set_network_delay(delay));
    }

    /// Returns whether any server has been at its memory limit.
    pub fn has_exhausted_memory(&self) -> bool {
        self.has_exhausted_memory
    }

    fn update_process(&mut self, server: ServerId, update: impl FnOnce(&mut Process)) {
        if let Some(process) = &mut self.servers[get_index(server)].process {
            update(process);
            process.wake_threads(&mut self.io);
        }
    }

    /// Like [`Self::step_wall_clock`], but from now on every server adopts the clock of its host, whatever its peers
    /// show. Safety must not depend on R70.
    pub fn set_wall_clock_offset(&mut self, server: ServerId, offset_us: i64) {
        self.options.settings.max_clock_offset = Duration::MAX;
        self.servers.iter_mut().for_each(|server| server.set_max_clock_offset(Duration::MAX));
        self.step_wall_clock(server, offset_us);
    }

    /// Sets the wall clock of `server` ahead by `offset_us`, also for its later processes.
    pub fn step_wall_clock(&mut self, server: ServerId, offset_us: i64) {
        info!(time_us = self.get_time().0, offset_us, "set the wall clock of server {server}");
        self.servers[get_index(server)].set_wall_clock_offset(offset_us);
    }

    /// From now on, the correct time and all servers' wall clocks run faster than the monotonic clocks by
    /// `slew_ppm`. The clients' clocks do not follow.
    pub fn slew_wall_clocks(&mut self, slew_ppm: i64) {
        info!(time_us = self.get_time().0, slew_ppm, "slew the wall clocks");
        self.io.wall_clock.set_slew(slew_ppm, self.io.scheduler.now);
    }

    /// Replaces a client's process by one whose wall clock is ahead by `clock_offset_us`. The
    /// requests of the old process get no reply.
    pub fn restart_client(&mut self, client_index: usize, clock_offset_us: i64) {
        info!(time_us = self.get_time().0, clock_offset_us, "restart client {client_index}");
        let client = Client::new(
            client_index,
            &self.list_servers(),
            self.options.client_settings,
            clock_offset_us,
            &mut self.io,
        );
        for requester in
            std::mem::replace(&mut self.clients[client_index], client).kill(&mut self.io)
        {
            if let Requester::Workload(request) = requester {
                self.update_workload(|workload, clients| workload.close_request(request, clients));
            }
        }
    }

    /// Ends every fault: heals the network and the disks, and resumes or starts every server.
    pub fn repair_all_faults(&mut self) {
        self.io.network.stalls = Default::default();
        self.clear_filter();
        self.io.network.clear_held_frames();
        self.heal_network();
        for server in self.list_servers() {
            self.set_disk_condition(server, DiskCondition::Healthy);
            self.set_sync_delay(server, Duration::ZERO);
            self.set_image_delay(server, Duration::ZERO);
            self.set_log_blocked(server, false);
            self.set_out_of_memory(server, false);
            self.resume_server(server);
            self.start_server(server);
        }
    }
}

/// Disks.
impl Simulation {
    /// Stalls, fills or heals the disk of `server`. The end of its process heals it too.
    pub fn set_disk_condition(&mut self, server: ServerId, condition: DiskCondition) {
        info!(time_us = self.get_time().0, ?condition, "set the disk of server {server}");
        self.servers[get_index(server)].set_disk_condition(condition);
    }

    /// Lets another program take all free space of the file system of `server`, also for its later processes.
    pub fn fill_file_system(&mut self, server: ServerId) {
        info!(time_us = self.get_time().0, "fill the file system of server {server}");
        self.servers[get_index(server)].file_system.set_out_of_space(true);
    }

    /// Adds `delay` to each group commit that the running process of `server` starts.
    pub fn set_sync_delay(&mut self, server: ServerId, delay: Duration) {
        self.update_process(server, |process| process.set_sync_delay(delay));
    }

    /// Adds `delay` to each write of images that the running process of `server` starts.
    pub fn set_image_delay(&mut self, server: ServerId, delay: Duration) {
        self.update_process(server, |process| process.set_image_delay(delay));
    }

    /// Stalls the log of the running process of `server` without credit, as a lasting lack of space does.
    pub fn set_log_blocked(&mut self, server: ServerId, is_blocked: bool) {
        self.update_process(server, |process| process.set_log_blocked(is_blocked));
    }

    /// Copies the data directory of `server`, for [`DiskDamage::RollBack`].
    pub fn snapshot_disk(&self, server: ServerId) -> DiskSnapshot {
        DiskSnapshot(self.servers[get_index(server)].file_system.duplicate())
    }

    /// Kills the process of `server`, if it runs, and damages its data directory.
    pub fn damage_disk(&mut self, server: ServerId, damage: DiskDamage) {
        self.kill_server(server);
        info!(?damage, "damage the disk of server {server}");
        damage.apply(&mut self.servers[get_index(server)].file_system, &mut self.io.scheduler.rng);
    }
}

/// The network.
impl Simulation {
    /// Silently stops the packets from `source` to `destination`, or lets them pass again.
    pub fn set_link_blocked(
        &mut self,
        source: impl Into<Node>,
        destination: impl Into<Node>,
        is_blocked: bool,
    ) {
        let (source, destination) = (source.into(), destination.into());
        info!(time_us = self.get_time().0, is_blocked, "set the link {source} -> {destination}");
        self.io.network.get_link(source, destination).is_blocked = is_blocked;
        self.io.network.resume_stalled(&mut self.io.scheduler);
    }

    /// Blocks both directions between `first` and `second`.
    pub fn disconnect(&mut self, first: impl Into<Node>, second: impl Into<Node>) {
        self.block_links(first, second, Direction::Both);
    }

    /// Blocks `direction` between `node` and `peer`.
    pub fn block_links(
        &mut self,
        node: impl Into<Node>,
        peer: impl Into<Node>,
        direction: Direction,
    ) {
        for (source, destination) in direction.iterate_links(node.into(), peer.into()) {
            self.set_link_blocked(source, destination, true);
        }
    }

    /// Blocks both directions between `server` and every other server. Clients still reach it.
    pub fn isolate_from_servers(&mut self, server: ServerId) {
        for other in self.list_servers().into_iter().filter(|&other| other != server) {
            self.disconnect(server, other);
        }
    }

    /// Blocks every packet to and from `server`.
    pub fn isolate_server(&mut self, server: ServerId) {
        self.isolate_from_servers(server);
        (0..self.clients.len()).for_each(|index| self.disconnect(server, Node::Client(index)));
    }

    /// Adds `latency` to the packets from `source` to `destination`.
    pub fn delay_link(
        &mut self,
        source: impl Into<Node>,
        destination: impl Into<Node>,
        latency: Duration,
    ) {
        let (source, destination) = (source.into(), destination.into());
        info!(time_us = self.get_time().0, ?latency, "delay the link {source} -> {destination}");
        self.io.network.get_link(source, destination).extra_latency = latency;
    }

    /// Delays each packet that `server` sends by a random time of up to `jitter`.
    pub fn add_jitter(&mut self, server: ServerId, jitter: Duration) {
        info!(time_us = self.get_time().0, ?jitter, "add jitter to server {server}");
        let servers = self.list_servers().into_iter().map(Node::Server);
        for destination in servers.chain((0..self.clients.len()).map(Node::Client)) {
            self.io.network.get_link(server.into(), destination).extra_jitter = jitter;
        }
    }

    /// Limits the bandwidth from `source` to `destination`.
    pub fn throttle_link(
        &mut self,
        source: impl Into<Node>,
        destination: impl Into<Node>,
        bytes_per_second: u64,
    ) {
        self.io.network.get_link(source.into(), destination.into()).bytes_per_second =
            Some(bytes_per_second);
    }

    /// Resets each connection of `node` with `probability`. Data in flight may be lost.
    pub fn reset_connections(&mut self, node: impl Into<Node>, probability: f64) {
        let node = node.into();
        info!(time_us = self.get_time().0, probability, "reset the connections of {node}");
        self.io.network.reset_connections(node, probability, &mut self.io.scheduler);
    }

    /// Ends every block, delay and bandwidth limit.
    pub fn heal_network(&mut self) {
        info!(time_us = self.get_time().0, "heal the network");
        self.io.network.heal_links(&mut self.io.scheduler);
    }

    /// Passes every message between two nodes to `filter` when it is sent. Replaces any other
    /// filter. Messages within one server do not cross the network.
    pub fn set_filter(&mut self, filter: impl FnMut(&Message) -> Verdict + 'static) {
        self.io.network.filter = Some(Box::new(filter));
    }

    /// Removes the filter. Held messages stay held.
    pub fn clear_filter(&mut self) {
        self.io.network.filter = None;
    }

    /// Sends `message` as if the process of `source` had, for example one from the distant past.
    pub fn inject_message(
        &mut self,
        (source, destination): (ServerId, ServerId),
        partition: PartitionId,
        message: &PeerMessage,
    ) {
        let mut frame = Vec::new();
        message.write_frame(&mut frame, partition);
        let process = self.servers[get_index(source)].process.as_mut().expect("the source runs");
        process.send_to_peer(destination, frame, &mut self.io);
    }

    /// Returns the number of messages that filters have held.
    pub fn count_held_messages(&self) -> usize {
        self.io.network.get_held_count()
    }

    /// Sends a copy of each held message on its original connection, if that is still open.
    pub fn resend_held_messages(&mut self) {
        self.io.network.resend_held_frames(&mut self.io.scheduler);
    }

    /// Like [`Self::resend_held_messages`], and forgets them.
    pub fn release_held_messages(&mut self) {
        self.resend_held_messages();
        self.io.network.clear_held_frames();
    }
}
