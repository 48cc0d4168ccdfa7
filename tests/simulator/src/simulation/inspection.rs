//! Reads the state of the servers directly, as no client could.

use std::collections::BTreeMap;
use std::fmt::Write;

use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::limits::REPLICA_COUNT;
use stampede_protocol::mutation::Space;
use stampede_protocol::recovery::ReplicaStatus;
use stampede_wal::LogMetrics;
use stampede_worker::{Environment, Replica, Worker};

use super::{Simulation, get_index};
use crate::server::Process;

impl Simulation {
    /// Returns the ids of all servers, running or not, except those that were replaced.
    pub fn list_servers(&self) -> Vec<ServerId> {
        let ids = self.servers.iter().map(|server| server.info.id);
        ids.filter(|id| !self.retired_servers.contains(id)).collect()
    }

    /// Returns the ids of the data partitions.
    pub fn list_partitions(&self) -> Vec<PartitionId> {
        (0..self.options.partition_count).map(PartitionId).collect()
    }

    /// Returns a partition key that belongs to `partition`.
    pub fn find_key(&self, partition: PartitionId) -> String {
        let is_in_partition = |key: &String| {
            PartitionId::from_key(key.as_bytes(), self.options.partition_count) == partition
        };
        (0..u32::MAX)
            .map(|number| format!("key-{number}"))
            .find(is_in_partition)
            .expect("the partition exists")
    }

    /// Returns whether `server` has a process, which may be paused or stopping.
    pub fn is_running(&self, server: ServerId) -> bool {
        self.get_process(server).is_some()
    }

    /// Returns whether the process of `server` has begun a graceful stop.
    pub fn is_stopping(&self, server: ServerId) -> bool {
        self.get_process(server).is_some_and(|process| process.stop_deadline.is_some())
    }

    /// Returns the server whose worker ran last.
    pub fn get_last_active_server(&self) -> ServerId {
        self.last_active_server
    }

    fn get_process(&self, server: ServerId) -> Option<&Process> {
        self.servers[get_index(server)].process.as_ref()
    }

    /// Iterates over the workers of `server`. It has none while it is not running.
    pub fn iterate_workers(&self, server: ServerId) -> impl Iterator<Item = &Worker> {
        self.servers[get_index(server)].iterate_workers()
    }

    /// Returns the number of packets that all servers and clients have sent.
    pub fn count_packets(&self) -> u64 {
        self.io.network.packet_count
    }

    /// Returns the counters of the log of `server`, if it is running.
    pub fn get_log_metrics(&self, server: ServerId) -> Option<LogMetrics> {
        self.get_process(server).map(Process::get_log_metrics)
    }

    /// Returns the number of turns that the running processes have run.
    pub fn count_turns(&self) -> u64 {
        let processes = self.servers.iter().filter_map(|server| server.process.as_ref());
        processes.flat_map(Process::iterate_usage).map(|(turn_count, _)| turn_count).sum()
    }

    /// Returns the number of client connections that servers forward as proxies.
    pub fn count_proxied_connections(&self) -> usize {
        let processes = self.servers.iter().filter_map(|server| server.process.as_ref());
        processes.map(Process::count_proxied_connections).sum()
    }

    /// Returns whether a checkpoint cycle of `server` has begun and is not complete.
    pub fn is_checkpointing(&self, server: ServerId) -> bool {
        self.get_process(server).is_some_and(Process::is_checkpointing)
    }

    /// Returns the replica of `partition` on `server`, with the environment of its worker.
    pub fn get_replica(
        &self,
        server: ServerId,
        partition: PartitionId,
    ) -> Option<(&Replica, &Environment)> {
        self.iterate_workers(server)
            .find_map(|worker| Some((worker.get_replica(partition)?, worker.get_environment())))
    }

    /// Returns the status of the replica of `partition` on `server`.
    pub fn get_replica_status(
        &self,
        server: ServerId,
        partition: PartitionId,
    ) -> Option<ReplicaStatus> {
        self.get_replica(server, partition)
            .map(|(replica, environment)| environment.inspect(replica).get_status())
    }

    /// Iterates over the replicas of `partition` on the running servers, with or without a copy.
    pub fn iterate_replicas(
        &self,
        partition: PartitionId,
    ) -> impl Iterator<Item = (&Replica, &Environment)> {
        self.servers.iter().filter_map(move |server| self.get_replica(server.info.id, partition))
    }

    fn find_primary_replica(&self, partition: PartitionId) -> Option<(&Replica, &Environment)> {
        let primaries =
            self.iterate_replicas(partition).filter(|(replica, _)| replica.is_primary());
        primaries.max_by_key(|(replica, _)| replica.get_epoch())
    }

    /// Returns the primary of `partition` with the highest epoch, if there is any.
    pub fn find_primary(&self, partition: PartitionId) -> Option<ServerId> {
        self.find_primary_replica(partition).map(|(_, environment)| environment.turn.member.server)
    }

    /// Returns the primary and then the two followers of `partition`, which must have a primary.
    #[track_caller]
    pub fn get_members(&self, partition: PartitionId) -> [ServerId; REPLICA_COUNT] {
        let (replica, environment) =
            self.find_primary_replica(partition).expect("there is a primary");
        let configuration = replica.get_configuration().expect("a primary holds a copy");
        let mut members = configuration.voters.map(|voter| voter.server);
        members.sort_by_key(|&server| server != environment.turn.member.server);
        members
    }

    /// Returns a running server that holds no copy of `partition`.
    #[track_caller]
    pub fn find_spare_server(&self, partition: PartitionId) -> ServerId {
        let spare = self.iterate_replicas(partition).find(|(replica, _)| !replica.has_copy());
        spare.expect("a server holds no copy").1.turn.member.server
    }

    /// Returns the number of records of `space` on the primary of `partition`, or 0 if it has none.
    pub fn count_records(&self, partition: PartitionId, space: Space) -> usize {
        self.find_primary_replica(partition)
            .map_or(0, |(replica, _)| replica.get_state().count_records(space))
    }

    /// Returns whether `partition` has a primary, three current members that know they are, and no
    /// change in progress.
    pub fn is_partition_healthy(&self, partition: PartitionId) -> bool {
        let Some((primary, environment)) = self.find_primary_replica(partition) else {
            return false;
        };
        let Some(report) = environment.inspect(primary).get_report() else { return false };
        let is_current = |member: &stampede_protocol::membership::Member| {
            self.get_replica_status(member.server, partition).is_some_and(|status| {
                status.member == *member
                    && !status.is_no_state
                    && status.epoch == primary.get_epoch()
            })
        };
        report.is_settled
            && report.replacement.is_none()
            && report.current_members.len() == REPLICA_COUNT
            && primary.get_configuration().is_some_and(|known| known.voters.iter().all(is_current))
    }

    /// Returns whether every partition is healthy, the system partition included.
    pub fn is_healthy(&self) -> bool {
        let mut partitions = PartitionId::iterate_all(self.options.partition_count);
        partitions.all(|partition| self.is_partition_healthy(partition))
    }

    /// Returns whether `server` runs, and has state for each partition of which it is a member (R5).
    pub fn has_recovered(&self, server: ServerId) -> bool {
        PartitionId::iterate_all(self.options.partition_count).all(|partition| {
            let is_outsider = (self.find_primary_replica(partition))
                .is_some_and(|(primary, _)| primary.iterate_servers().all(|other| other != server));
            self.get_replica_status(server, partition).is_some_and(|status| {
                !status.is_no_state || is_outsider && status.configuration.is_none()
            })
        })
    }

    /// Returns how often each rare branch has run in any process so far.
    pub fn collect_marks(&self) -> BTreeMap<&'static str, u64> {
        let mut marks = self.retired_marks.clone();
        self.servers.iter().for_each(|server| server.add_marks(&mut marks));
        marks
    }

    /// Returns how often the rare branch `name` has run in any process so far.
    pub fn count_marks(&self, name: &str) -> u64 {
        let workers = self.servers.iter().flat_map(|server| server.iterate_workers());
        let counts = workers.map(|worker| worker.get_environment().turn.marks.get_counts());
        counts.chain([&self.retired_marks]).filter_map(|counts| counts.get(name)).sum()
    }

    /// Describes every replica, one per line.
    pub fn describe_cluster(&self) -> String {
        let mut stopped = self.list_servers();
        stopped.retain(|&server| !self.is_running(server));
        let mut text = format!("at {} us, stopped servers: {stopped:?}\n", self.get_time().0);
        for partition in PartitionId::iterate_all(self.options.partition_count) {
            let is_healthy = self.is_partition_healthy(partition);
            writeln!(text, "partition {partition}: is_healthy={is_healthy}").ok();
            for (replica, environment) in self.iterate_replicas(partition) {
                writeln!(text, "  {}", describe_replica(replica, environment)).ok();
            }
        }
        text
    }
}

fn describe_replica(replica: &Replica, environment: &Environment) -> String {
    let ReplicaStatus { member, epoch, primary, is_no_state, last, committed, .. } =
        environment.inspect(replica).get_status();
    let format_member = |member: stampede_protocol::membership::Member| {
        format!("{}/{:04x}", member.server, member.incarnation.0 as u16)
    };
    let members = replica.get_configuration().into_iter().flat_map(|known| known.iterate_members());
    let count_records = |space| replica.get_state().count_records(space);
    format!(
        "server {} epoch={epoch} primary={:?} last={}@{} committed={} members=[{}] intents={} decisions={}{}",
        format_member(member),
        primary.map(|server| server.0),
        last.index,
        last.epoch,
        committed.index,
        members.map(format_member).collect::<Vec<_>>().join(" "),
        count_records(Space::Intents),
        count_records(Space::Decisions),
        if is_no_state { " no-state" } else { "" },
    )
}
