//! Elections, power cuts, migrations, moves between workers, and the trimming of row histories.

use rand::Rng;
use rand::seq::IteratorRandom;

use crate::Clause;
use crate::cluster::{
    Cluster, PARTITION_COUNT, Partition, PrimaryId, Server, ServerId, ServerSet, WORKER_COUNT,
    choose_value, iterate_servers,
};
use crate::cuts::LATE_NOTICE_DELAY;
use crate::replication::{Configuration, EntryKind, get_configuration, get_last_position};
use crate::scheduler::HOP_TICKS;

type Fault = fn(&mut Cluster, Partition);

const FAULTS: [Fault; 6] = [
    Cluster::attempt_election,
    |cluster, _| cluster.cut_power(),
    Cluster::start_migration,
    Cluster::move_replica,
    Cluster::trim_history,
    |cluster, partition| cluster.start_cut(cluster.get_current_primary(partition)),
];

impl Cluster {
    pub fn schedule_faults(&mut self) {
        if self.parameters.has_long_close && self.rng.random_bool(0.6) {
            let min_delay = choose_value(&mut self.rng, &[0, 0, LATE_NOTICE_DELAY]);
            let delay = min_delay + self.rng.random_range(10 * HOP_TICKS..30 * HOP_TICKS);
            return self.schedule_action(delay, |cluster| cluster.depose_primary(2));
        }
        let faults = choose_value(&mut self.rng, &[&FAULTS[..1], &FAULTS[..]]);
        let max_delay = choose_value(&mut self.rng, &[25, 60, 120]) * HOP_TICKS;
        for _ in 0..choose_value(&mut self.rng, &[0, 0, 2, 4, 8]) {
            let fault = choose_value(&mut self.rng, faults);
            let partition = self.rng.random_range(0..PARTITION_COUNT);
            let delay = self.rng.random_range(0..max_delay);
            self.schedule_action(delay, move |cluster| fault(cluster, partition));
        }
    }

    pub fn choose_replica(&mut self, partition: Partition) -> ServerId {
        let replicas = &self.replicas[partition];
        let servers = (0..replicas.len()).filter(|&server| !replicas[server].log.is_empty());
        servers.choose(&mut self.rng).expect("a partition has replicas")
    }

    /// Elects a follower, if possible an isolated one, without the knowledge of the current primary.
    fn depose_primary(&mut self, partition: Partition) {
        let primary = self.get_current_primary(partition);
        let server = self.primaries[primary].server;
        let followers = get_configuration(self.get_log(primary)).get_members() & !(1 << server);
        let isolated_followers = iterate_servers(followers & self.parameters.isolated_servers);
        if let Some(candidate) = isolated_followers.chain(iterate_servers(followers)).next() {
            self.request_votes(partition, candidate, server);
        }
    }

    fn attempt_election(&mut self, partition: Partition) {
        let candidate = self.choose_replica(partition);
        let absent_server = self.choose_replica(partition);
        self.request_votes(partition, candidate, absent_server);
    }

    fn request_votes(
        &mut self,
        partition: Partition,
        candidate: ServerId,
        absent_server: ServerId,
    ) {
        let get_log = |server: ServerId| &self.replicas[partition][server].log;
        let configuration = get_configuration(get_log(candidate));
        let voters = iterate_servers(configuration.get_members() & !(1 << absent_server))
            .filter(|&voter| {
                get_last_position(get_log(voter)) <= get_last_position(get_log(candidate))
            })
            .fold(1 << candidate, |voters, voter| voters | 1 << voter);
        if configuration.has_quorum(voters) {
            self.elect_primary(partition, candidate, voters);
        }
    }

    fn elect_primary(&mut self, partition: Partition, winner: ServerId, voters: ServerSet) {
        let epoch = self.replicas[partition].iter().map(|replica| replica.epoch + 1).max();
        for voter in iterate_servers(voters) {
            self.resign_primary(partition, voter);
            self.replicas[partition][voter].epoch = epoch.unwrap_or_default();
            if self.has_clause(Clause::VoteCarriesClock) {
                let closed = self.access_replica_worker(partition, voter).clock.closed;
                self.access_replica_worker(partition, winner).clock.close_through(closed);
            }
        }
        if self.has_clause(Clause::LogRaisesClock) {
            let timestamps =
                self.replicas[partition][winner].log.iter().map(|entry| entry.timestamp);
            let max_timestamp = timestamps.max().unwrap_or_default();
            self.access_replica_worker(partition, winner).clock.raise_to(max_timestamp);
        }
        let primary = self.attach_primary(partition, winner);
        self.append_entry(primary, 0, EntryKind::Barrier);
        if self.has_clause(Clause::ElectionIsExposure) {
            let stamp = self.read_clock(primary);
            self.servers[winner].cuts.record_exposure(stamp);
        }
    }

    /// Restarts every server with another wall clock, and holds the elections of R6.
    fn cut_power(&mut self) {
        self.power_cut_count += 1;
        let uses_ceiling = self.has_clause(Clause::RestartUsesCeiling);
        for server in &mut self.servers {
            let wall_clock_offset = self.rng.random_range(0..self.parameters.max_skew);
            let ceiling = if uses_ceiling { server.ceiling } else { 0 };
            *server = Server { wall_clock_offset, ceiling, ..Server::default() };
            server.workers.iter_mut().for_each(|worker| worker.clock.close_through(ceiling));
        }
        self.primaries.iter_mut().for_each(|primary| primary.is_active = false);
        for partition in 0..PARTITION_COUNT {
            let replicas = self.replicas[partition].iter().enumerate();
            let newest = replicas.max_by_key(|(_, replica)| get_last_position(&replica.log));
            let (winner, replica) = newest.expect("a partition has replicas");
            let voters = get_configuration(&replica.log).get_members() | 1 << winner;
            self.elect_primary(partition, winner, voters);
        }
    }

    fn start_migration(&mut self, partition: Partition) {
        self.change_configuration(self.get_current_primary(partition));
    }

    /// Commits the newest configuration. Then leaves it if it is joint, or else replaces one member (R4).
    fn change_configuration(&mut self, primary: PrimaryId) {
        let (configuration, length) =
            (get_configuration(self.get_log(primary)), self.get_log(primary).len());
        self.start_round(primary, None, move |cluster| {
            let mut later_entries = cluster.get_log(primary)[length..].iter();
            if later_entries.any(|entry| matches!(entry.kind, EntryKind::Configuration(_))) {
                return;
            }
            let members = configuration.0[1];
            let mut new_members = members;
            if !configuration.is_joint() {
                let others = !members & ((1 << cluster.servers.len()) - 1);
                for servers in [members, others] {
                    let Some(server) = iterate_servers(servers).choose(&mut cluster.rng) else {
                        return;
                    };
                    new_members ^= 1 << server;
                }
            }
            let next = Configuration([members, new_members]);
            cluster.append_entry(primary, 0, EntryKind::Configuration(next));
            if next.is_joint() {
                cluster.change_configuration(primary);
            }
        });
    }

    /// Moves a replica to the other worker. A primary keeps its epoch, but loses its attempts and history.
    fn move_replica(&mut self, partition: Partition) {
        let server = self.choose_replica(partition);
        let is_local = |&primary: &PrimaryId| self.primaries[primary].server == server;
        let primary = self.iterate_primaries(partition).find(is_local);
        // A deposed primary would become the newest one.
        if primary.is_some_and(|primary| primary != self.get_current_primary(partition)) {
            return;
        }
        let old_clock = self.access_replica_worker(partition, server).clock;
        let replica = &mut self.replicas[partition][server];
        replica.worker = (replica.worker + 1) % WORKER_COUNT;
        if self.has_clause(Clause::MoveCarriesClock) {
            let clock = &mut self.access_replica_worker(partition, server).clock;
            clock.raise_to(old_clock.latest);
            clock.close_through(old_clock.closed);
        }
        if let Some(primary) = primary {
            self.primaries[primary].is_active = false;
            self.attach_primary(partition, server);
        }
    }

    fn trim_history(&mut self, partition: Partition) {
        let primary = self.get_current_primary(partition);
        let log = self.get_log(primary);
        let (length, max_timestamp) = (log.len(), log.iter().map(|entry| entry.timestamp).max());
        self.primaries[primary].history_start = length;
        if self.has_clause(Clause::TrimRaisesFloor) {
            let floor = &mut self.primaries[primary].history_floor;
            *floor = max_timestamp.unwrap_or_default().max(*floor);
        }
    }
}
