//! The state of the servers, and their clocks.

use std::collections::BTreeSet;

use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, index};
use rand::{Rng, SeedableRng};

use crate::cuts::CutState;
use crate::feeds::Publications;
use crate::parameters::Parameters;
use crate::replication::{Configuration, Entry, EntryKind, Replica};
use crate::scheduler::{Scheduler, Time};
use crate::transaction::{ROW_COUNT, State, Transaction, TransactionId};
use crate::{Clause, FIRST_ORDERED_SEED, Violation};

pub const PARTITION_COUNT: usize = 3;
pub const WORKER_COUNT: usize = 2;
pub const CLIENT_COUNT: usize = 12;
const REPLICA_COUNT: usize = 3;

pub type Timestamp = u64;
pub type Partition = usize;
pub type ServerId = usize;
/// A bit for each server.
pub type ServerSet = u8;
pub type PrimaryId = usize;

#[derive(Clone, Copy, Default)]
pub struct Clock {
    pub latest: Timestamp,
    /// The highest timestamp at which a primary has read (R27).
    pub closed: Timestamp,
}

impl Clock {
    pub fn raise_to(&mut self, timestamp: Timestamp) {
        self.latest = self.latest.max(timestamp);
    }

    pub fn close_through(&mut self, timestamp: Timestamp) {
        self.closed = self.closed.max(timestamp);
        self.raise_to(timestamp);
    }
}

#[derive(Default)]
pub struct Worker {
    pub clock: Clock,
    /// The deciding server of each `Commit` that has arrived, if it is known, and the clock afterward.
    pub received_commits: Vec<(Option<ServerId>, Timestamp)>,
}

#[derive(Default)]
pub struct Server {
    pub wall_clock_offset: Time,
    /// The highest closed timestamp that the server has sent or acknowledged. It survives a power cut.
    pub ceiling: Timestamp,
    pub workers: [Worker; WORKER_COUNT],
    pub cuts: CutState,
}

/// The primary of one epoch on one worker. A deposed one stays active until it learns of a later epoch.
pub struct Primary {
    pub partition: Partition,
    pub server: ServerId,
    pub epoch: u32,
    pub is_active: bool,
    /// Each pending transaction with its vote.
    pub intents: Vec<(TransactionId, Timestamp)>,
    /// The transactions that were pending when it began to serve.
    pub recovered_intents: Vec<TransactionId>,
    /// The first log index whose change the row history can undo.
    pub history_start: usize,
    /// The lowest timestamp at which the row history can be read.
    pub history_floor: Timestamp,
}

pub struct Cluster {
    pub rng: SmallRng,
    pub parameters: Parameters,
    pub scheduler: Scheduler,
    pub servers: Vec<Server>,
    pub power_cut_count: u32,
    /// Whether R39 applies.
    pub orders_additions: bool,
    /// By partition and server.
    pub replicas: [Vec<Replica>; PARTITION_COUNT],
    /// In the order of their creation.
    pub primaries: Vec<Primary>,
    pub initial_state: State,
    /// The transaction that expires each row of `initial_state` with a lifetime.
    pub expiries: [Option<TransactionId>; ROW_COUNT],
    pub transactions: Vec<Transaction>,
    pub client_timestamps: [Timestamp; CLIENT_COUNT],
    pub publications: Publications,
    /// The violations that the history does not show.
    pub violations: BTreeSet<Violation>,
    removed_clause: Option<Clause>,
}

pub fn choose_value<T: Copy>(rng: &mut SmallRng, values: &[T]) -> T {
    *values.choose(rng).expect("values is not empty")
}

pub fn iterate_servers(set: ServerSet) -> impl Iterator<Item = ServerId> + Clone {
    (0..ServerSet::BITS as usize).filter(move |server| set >> server & 1 == 1)
}

impl Cluster {
    pub fn new(seed: u64, removed_clause: Option<Clause>) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let parameters = Parameters::draw_random(&mut rng);
        let server_count = parameters.server_count;
        let create_server = |_| Server {
            wall_clock_offset: rng.random_range(0..parameters.max_skew),
            ..Server::default()
        };
        let mut cluster = Self {
            servers: (0..server_count).map(create_server).collect(),
            rng,
            parameters,
            scheduler: Scheduler::default(),
            power_cut_count: 0,
            orders_additions: seed >= FIRST_ORDERED_SEED,
            replicas: std::array::from_fn(|_| vec![Replica::default(); server_count]),
            primaries: Vec::new(),
            initial_state: State::default(),
            expiries: Default::default(),
            transactions: Vec::new(),
            client_timestamps: Default::default(),
            publications: Publications::default(),
            violations: BTreeSet::new(),
            removed_clause,
        };
        (0..PARTITION_COUNT).for_each(|partition| cluster.create_partition(partition));
        cluster.draw_notice_faults();
        cluster
    }

    fn create_partition(&mut self, partition: Partition) {
        let servers = index::sample(&mut self.rng, self.servers.len(), REPLICA_COUNT);
        let members = servers.iter().map(|server| 1 << server).sum();
        let kind = EntryKind::Configuration(Configuration([members; 2]));
        for server in servers.iter() {
            let log = vec![Entry { epoch: 0, timestamp: 0, kind }];
            let worker = self.rng.random_range(0..WORKER_COUNT);
            self.replicas[partition][server] = Replica { epoch: 0, worker, log };
        }
        self.attach_primary(partition, servers.index(0));
    }

    pub fn has_clause(&self, clause: Clause) -> bool {
        self.removed_clause != Some(clause)
    }

    /// Iterates over the primaries of `partition`, the newest first.
    pub fn iterate_primaries(&self, partition: Partition) -> impl Iterator<Item = PrimaryId> {
        (0..self.primaries.len()).rev().filter(move |&primary| {
            self.primaries[primary].partition == partition && self.primaries[primary].is_active
        })
    }

    pub fn get_current_primary(&self, partition: Partition) -> PrimaryId {
        self.iterate_primaries(partition).next().expect("elections are instantaneous")
    }

    /// Returns the current primary of `partition`, or sometimes a deposed one.
    pub fn route_request(&mut self, partition: Partition) -> PrimaryId {
        let index = usize::from(self.rng.random_bool(0.3));
        self.iterate_primaries(partition).nth(index).unwrap_or(self.get_current_primary(partition))
    }

    /// Returns the worker of a replica, with its clock raised to the wall clock and the server's floor.
    pub fn access_replica_worker(&mut self, partition: Partition, server: ServerId) -> &mut Worker {
        let Server { wall_clock_offset, workers, cuts, .. } = &mut self.servers[server];
        let worker = &mut workers[self.replicas[partition][server].worker];
        worker.clock.raise_to(cuts.floor.max(self.scheduler.now + *wall_clock_offset));
        worker
    }

    pub fn access_worker(&mut self, primary: PrimaryId) -> &mut Worker {
        let Primary { partition, server, .. } = self.primaries[primary];
        self.access_replica_worker(partition, server)
    }

    pub fn read_clock(&mut self, primary: PrimaryId) -> Timestamp {
        self.access_worker(primary).clock.latest
    }

    pub fn tick_clock(&mut self, primary: PrimaryId) -> Timestamp {
        let clock = &mut self.access_worker(primary).clock;
        clock.latest += 1;
        clock.latest
    }
}
