//! Logs, rounds and outputs (R2, R17, R28).

use std::cell::Cell;
use std::rc::Rc;

use rand::Rng;
use rand::seq::IteratorRandom;

use crate::Clause;
use crate::cluster::{
    Clock, Cluster, Partition, Primary, PrimaryId, ServerId, ServerSet, Timestamp, iterate_servers,
};
use crate::transaction::TransactionId;

/// The old and the new members, which are equal unless the configuration is joint.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Configuration(pub [ServerSet; 2]);

impl Configuration {
    pub fn get_members(self) -> ServerSet {
        self.0[0] | self.0[1]
    }

    pub fn is_joint(self) -> bool {
        self.0[0] != self.0[1]
    }

    pub fn has_quorum(self, servers: ServerSet) -> bool {
        self.0.iter().all(|members| 2 * (members & servers).count_ones() > members.count_ones())
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum EntryKind {
    Barrier,
    Configuration(Configuration),
    /// Its timestamp is the vote.
    Intent(TransactionId),
    Commit(TransactionId),
    Release(TransactionId),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Entry {
    pub epoch: u32,
    pub timestamp: Timestamp,
    pub kind: EntryKind,
}

/// Its log is empty on a server that has never held the partition.
#[derive(Clone, Default)]
pub struct Replica {
    pub epoch: u32,
    pub worker: usize,
    pub log: Vec<Entry>,
}

/// Returns what Raft compares logs by.
pub fn get_last_position(log: &[Entry]) -> (u32, usize) {
    (log.last().map_or(0, |entry| entry.epoch), log.len())
}

pub fn get_configuration(log: &[Entry]) -> Configuration {
    let newest = log.iter().rev().find_map(|entry| match entry.kind {
        EntryKind::Configuration(configuration) => Some(configuration),
        _ => None,
    });
    newest.expect("a log starts with a configuration")
}

type Continuation = Box<dyn FnOnce(&mut Cluster)>;

struct Round {
    primary: PrimaryId,
    log: Vec<Entry>,
    clock: Clock,
    /// The follower that continues as soon as it has accepted the round (R17).
    forwarder: Option<ServerId>,
    acknowledgements: Cell<ServerSet>,
    continuation: Cell<Option<Continuation>>,
}

impl Round {
    fn run_continuation(&self, cluster: &mut Cluster) {
        if let Some(continuation) = self.continuation.take() {
            continuation(cluster);
        }
    }
}

impl Cluster {
    pub fn get_log(&self, primary: PrimaryId) -> &[Entry] {
        let Primary { partition, server, .. } = self.primaries[primary];
        &self.replicas[partition][server].log
    }

    pub fn append_entry(&mut self, primary: PrimaryId, timestamp: Timestamp, kind: EntryKind) {
        let Primary { partition, server, epoch, ref mut intents, .. } = self.primaries[primary];
        let entry = Entry { epoch, timestamp, kind };
        update_intents(intents, &entry);
        self.replicas[partition][server].log.push(entry);
    }

    /// Starts to serve a replica on its worker, with an empty row history.
    pub fn attach_primary(&mut self, partition: Partition, server: ServerId) -> PrimaryId {
        let (primary, Replica { epoch, log, .. }) =
            (self.primaries.len(), &self.replicas[partition][server]);
        let mut intents = Vec::new();
        log.iter().for_each(|entry| update_intents(&mut intents, entry));
        self.primaries.push(Primary {
            partition,
            server,
            epoch: *epoch,
            is_active: true,
            intents: intents.clone(),
            recovered_intents: intents.iter().map(|&(id, _)| id).collect(),
            history_start: log.len(),
            history_floor: 0,
        });
        if self.has_clause(Clause::AttachRaisesFloor) {
            self.primaries[primary].history_floor = self.tick_clock(primary);
        }
        intents.into_iter().for_each(|(id, _)| self.ask_home(primary, id));
        primary
    }

    /// Ends the role of the replica of `partition` on `server`, if it is a primary.
    pub fn resign_primary(&mut self, partition: Partition, server: ServerId) {
        let is_local = |&primary: &PrimaryId| self.primaries[primary].server == server;
        let Some(primary) = self.iterate_primaries(partition).find(is_local) else { return };
        self.primaries[primary].is_active = false;
        if self.has_clause(Clause::ResignationIsExposure) {
            let stamp = self.read_clock(primary);
            self.servers[server].cuts.record_exposure(stamp);
        }
    }

    /// Runs `send_output` when an output that `primary` holds now may leave (R2, R17, R30).
    pub fn hold_output(
        &mut self,
        primary: PrimaryId,
        send_output: impl FnOnce(&mut Self) + 'static,
    ) {
        let (server, stamp) = (self.primaries[primary].server, self.read_clock(primary));
        let configuration = get_configuration(self.get_log(primary));
        let followers = configuration.get_members() & !(1 << server);
        if !configuration.is_joint()
            && followers != configuration.get_members()
            && self.rng.random_bool(self.parameters.forwarding_share)
        {
            if self.has_clause(Clause::AttachmentIsExposure) {
                self.servers[server].cuts.record_exposure(stamp);
            }
            let forwarder = iterate_servers(followers).choose(&mut self.rng);
            return self.start_round(primary, forwarder, send_output);
        }
        self.start_round(primary, None, move |cluster| {
            cluster.expose_stamp(primary, stamp, Clause::OutputIsExposure, send_output);
        });
    }

    /// Runs `continuation` at `forwarder`, or else at `primary` once a quorum has acknowledged its log.
    pub fn start_round(
        &mut self,
        primary: PrimaryId,
        forwarder: Option<ServerId>,
        continuation: impl FnOnce(&mut Self) + 'static,
    ) {
        let (server, clock) = (self.primaries[primary].server, self.access_worker(primary).clock);
        let configuration = get_configuration(self.get_log(primary));
        self.servers[server].ceiling = self.servers[server].ceiling.max(clock.closed);
        let round = Rc::new(Round {
            primary,
            log: self.get_log(primary).to_vec(),
            clock,
            forwarder,
            acknowledgements: Cell::new(1 << server),
            continuation: Cell::new(Some(Box::new(continuation))),
        });
        // The appends to the other members are lost.
        let mut quorum = 1 << server | forwarder.map_or(0, |forwarder| 1 << forwarder);
        quorum |= self.rng.random::<ServerSet>() & configuration.get_members();
        while !configuration.has_quorum(quorum) {
            quorum |=
                1 << self.rng.random_range(0..self.servers.len()) & configuration.get_members();
        }
        for follower in iterate_servers(quorum & !(1 << server)) {
            let round = round.clone();
            self.send_message(move |cluster| cluster.handle_append(follower, round));
        }
    }

    /// Also stands for the image that a new member installs.
    fn handle_append(&mut self, follower: ServerId, round: Rc<Round>) {
        let Primary { partition, epoch, .. } = self.primaries[round.primary];
        let replica = &self.replicas[partition][follower];
        if replica.epoch > epoch {
            return;
        }
        let crosses_epochs = get_last_position(&replica.log).0 < epoch;
        self.resign_primary(partition, follower);
        let replica = &mut self.replicas[partition][follower];
        replica.epoch = epoch;
        if get_last_position(&round.log) > get_last_position(&replica.log) {
            replica.log.clone_from(&round.log);
        }
        if self.has_clause(Clause::BatchCarriesClock) {
            self.servers[follower].ceiling = self.servers[follower].ceiling.max(round.clock.closed);
            self.access_replica_worker(partition, follower).clock.close_through(round.clock.closed);
            if self.has_clause(Clause::AppendCarriesLatest) {
                self.access_replica_worker(partition, follower).clock.raise_to(round.clock.latest);
            }
        }
        if crosses_epochs && self.has_clause(Clause::EpochCrossingIsExposure) {
            let stamp = self.access_replica_worker(partition, follower).clock.latest;
            self.servers[follower].cuts.record_exposure(stamp);
        }
        if round.forwarder == Some(follower) {
            return round.run_continuation(self);
        }
        self.send_to_primary(round.primary, move |cluster| {
            round.acknowledgements.update(|servers| servers | 1 << follower);
            if get_configuration(&round.log).has_quorum(round.acknowledgements.get()) {
                round.run_continuation(cluster);
            }
        });
    }
}

fn update_intents(intents: &mut Vec<(TransactionId, Timestamp)>, entry: &Entry) {
    match entry.kind {
        EntryKind::Intent(id) => intents.push((id, entry.timestamp)),
        EntryKind::Commit(id) | EntryKind::Release(id) => intents.retain(|intent| intent.0 != id),
        EntryKind::Barrier | EntryKind::Configuration(_) => {}
    }
}
