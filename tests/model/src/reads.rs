//! Reads without locks (R20, R27, R29 to R31). A failed strict read takes the next path, and at last locks.

use std::cell::RefCell;
use std::rc::Rc;

use crate::Clause;
use crate::cluster::{Cluster, Partition, Primary, PrimaryId, ServerSet, Timestamp};
use crate::replication::EntryKind;
use crate::transaction::{Path, State, TransactionId};

/// Takes the answer of one partition.
pub type Reply<T> = Box<dyn FnOnce(&mut Cluster, T)>;

/// A primary's answer to the first message of a read.
#[derive(Clone, Copy)]
struct Probe {
    primary: PrimaryId,
    clock: Timestamp,
}

impl Cluster {
    /// Sends a message for each of `requests`, and passes all answers to `handle_answers`.
    pub fn call_partitions<R: 'static, T: 'static>(
        &mut self,
        requests: Vec<R>,
        handle_request: impl Fn(&mut Self, R, Reply<T>) + Copy + 'static,
        handle_answers: impl Fn(&mut Self, Vec<T>) + Copy + 'static,
    ) {
        let (request_count, answers) = (requests.len(), Rc::new(RefCell::new(Vec::new())));
        for request in requests {
            let answers = answers.clone();
            let reply = Box::new(move |cluster: &mut Self, answer| {
                cluster.send_message(move |cluster| {
                    answers.borrow_mut().push(answer);
                    if answers.borrow().len() == request_count {
                        handle_answers(cluster, answers.take());
                    }
                });
            });
            self.send_message(move |cluster| handle_request(cluster, request, reply));
        }
    }

    pub fn start_snapshot_read(&mut self, id: TransactionId) {
        let probe_partition = move |cluster: &mut Self, partition, reply: Reply<Probe>| {
            let primary = cluster.route_request(partition);
            let max_vote =
                if cluster.has_clause(Clause::ProbeAwaitsIntents) { Timestamp::MAX } else { 0 };
            let writers = cluster.iterate_writers(primary, id, max_vote).collect();
            cluster.await_intents(primary, writers, move |cluster| {
                cluster.expire_rows(primary, id);
                let clock = cluster.tick_clock(primary);
                reply(cluster, Probe { primary, clock });
            });
        };
        let partitions = self.transactions[id].list_partitions();
        self.call_partitions(partitions, probe_partition, move |cluster, probes| {
            cluster.read_snapshot(id, probes);
        });
    }

    fn read_snapshot(&mut self, id: TransactionId, probes: Vec<Probe>) {
        let clocks = probes.iter().map(|probe| probe.clock);
        let clock =
            if self.has_clause(Clause::SnapshotUsesMaximum) { clocks.max() } else { clocks.min() };
        let timestamp = clock.unwrap_or_default().max(self.transactions[id].min_timestamp);
        let read_partition = move |cluster: &mut Self, probe, reply: Reply<_>| match cluster
            .route_after_probe(probe, Clause::SnapshotKeepsEpoch)
        {
            Some(primary) => cluster.read_resolved_rows(primary, id, timestamp, None, reply),
            None => reply(cluster, None),
        };
        self.call_partitions(probes, read_partition, move |cluster, answers| {
            cluster.finish_read(id, Some(timestamp), answers, None);
        });
    }

    pub fn start_quiet_read(&mut self, id: TransactionId) {
        let probe_partition = move |cluster: &mut Self, partition, reply: Reply<Option<Probe>>| {
            let primary = cluster.route_request(partition);
            if cluster.has_writers(primary, id, Timestamp::MAX)
                && cluster.has_clause(Clause::QuietProbeFindsNoIntent)
            {
                return reply(cluster, None);
            }
            cluster.expire_rows(primary, id);
            let clock = cluster.read_clock(primary);
            if cluster.has_clause(Clause::QuietProbeIsExposure) {
                cluster.servers[cluster.primaries[primary].server].cuts.record_exposure(clock);
            }
            reply(cluster, Some(Probe { primary, clock }));
        };
        let partitions = self.transactions[id].list_partitions();
        self.call_partitions(partitions, probe_partition, move |cluster, probes| {
            let Some(probes) = probes.into_iter().collect() else {
                return cluster.start_path(id, Path::CutRead);
            };
            cluster.call_partitions(
                probes,
                move |cluster, probe, reply| cluster.validate_probe(id, probe, reply),
                move |cluster, answers| cluster.finish_read(id, None, answers, Some(Path::CutRead)),
            );
        });
    }

    fn validate_probe(&mut self, id: TransactionId, probe: Probe, reply: Reply<Option<State>>) {
        let Some(primary) = self.route_after_probe(probe, Clause::QuietReadKeepsEpoch) else {
            return reply(self, None);
        };
        let has_changed = probe.clock < self.primaries[primary].history_floor
            || self.iterate_share(primary, id).any(|(row, _)| {
                self.iterate_changes(self.get_log(primary), row)
                    .any(|change| change.timestamp > probe.clock)
            });
        let has_writers = self.has_writers(primary, id, Timestamp::MAX);
        if has_changed && self.has_clause(Clause::QuietReadFindsNoChange)
            || has_writers && self.has_clause(Clause::QuietReadFindsNoIntent)
        {
            return reply(self, None);
        }
        let results = self.read_rows_at(primary, id, Timestamp::MAX);
        self.hold_output(primary, move |cluster| reply(cluster, results));
    }

    pub fn start_cut_read(&mut self, id: TransactionId) {
        let home = self.route_request(self.transactions[id].home_partition);
        self.send_to_primary(home, move |cluster| {
            let (server, arrival_time) = (cluster.primaries[home].server, cluster.scheduler.now);
            let find_cut = move |cluster: &Self| {
                cluster
                    .find_certified_cut(server, arrival_time)
                    .map(|cut| (cut.timestamp, cut.members))
            };
            cluster.start_cut(home);
            cluster.wait_until(
                home,
                move |cluster| find_cut(cluster).is_some(),
                move |cluster| {
                    let (timestamp, members) =
                        find_cut(cluster).expect("the condition has found a cut");
                    cluster.read_cut(id, timestamp, members);
                },
            );
        });
    }

    fn read_cut(&mut self, id: TransactionId, timestamp: Timestamp, members: ServerSet) {
        let read_partition = move |cluster: &mut Self, partition: Partition, reply: Reply<_>| {
            let primary = cluster.route_request(partition);
            let is_member =
                cluster.is_cut_member(cluster.primaries[primary].server, timestamp, members);
            if !is_member && cluster.has_clause(Clause::ParticipantIsMember) {
                return reply(cluster, None);
            }
            cluster.read_resolved_rows(primary, id, timestamp, Some(members), reply);
        };
        let partitions = self.transactions[id].list_partitions();
        self.call_partitions(partitions, read_partition, move |cluster, answers| {
            cluster.finish_read(id, Some(timestamp), answers, Some(Path::LockedRead));
        });
    }

    /// Applies R20, which uses no timestamp, to a read of one row.
    pub fn start_passive_read(&mut self, id: TransactionId) {
        let primary = self.route_request(self.transactions[id].home_partition);
        let (row, _) = self.iterate_share(primary, id).next().expect("the home has a row");
        self.send_to_primary(primary, move |cluster| {
            let mut writers = Vec::from_iter(cluster.iterate_writers(primary, id, Timestamp::MAX));
            let arrival_index = cluster.get_log(primary).len();
            cluster.await_intents(primary, writers.clone(), move |cluster| {
                cluster.expire_rows(primary, id);
                for entry in &cluster.get_log(primary)[arrival_index..] {
                    if let EntryKind::Intent(writer) | EntryKind::Commit(writer) = entry.kind
                        && cluster.transactions[writer].writes_row(row)
                    {
                        writers.push(writer);
                    }
                }
                writers.dedup_by_key(|writer| cluster.transactions[*writer].operations[row]);
                if writers.len() > 1 && cluster.has_writers(primary, id, Timestamp::MAX) {
                    return cluster.start_path(id, Path::CutRead);
                }
                cluster.transactions[id].results[row] = cluster.read_current_row(primary, row);
                cluster.hold_output(primary, move |cluster| cluster.send_response(id));
            });
        });
    }

    fn await_intents(
        &mut self,
        primary: PrimaryId,
        holders: Vec<TransactionId>,
        action: impl FnOnce(&mut Self) + 'static,
    ) {
        let are_resolved =
            move |cluster: &Self| !holders.iter().any(|&id| cluster.has_intent(primary, id));
        self.wait_until(primary, are_resolved, action);
    }

    /// Returns a primary of the probed partition, which under `clause` must be in the probe's epoch.
    fn route_after_probe(&mut self, probe: Probe, clause: Clause) -> Option<PrimaryId> {
        let Primary { partition, epoch, .. } = self.primaries[probe.primary];
        Some(self.route_request(partition))
            .filter(|&primary| self.primaries[primary].epoch == epoch || !self.has_clause(clause))
    }

    /// Closes `timestamp`, and runs `action` once no write of the rows of `reader` can still precede it.
    pub fn resolve_timestamp(
        &mut self,
        primary: PrimaryId,
        reader: TransactionId,
        timestamp: Timestamp,
        action: impl FnOnce(&mut Self) + 'static,
    ) {
        if self.has_clause(Clause::ReadClosesTimestamp) {
            self.access_worker(primary).clock.close_through(timestamp);
        }
        let max_vote = if self.has_clause(Clause::ReadAwaitsIntents) { timestamp } else { 0 };
        self.wait_until(
            primary,
            move |cluster| !cluster.has_writers(primary, reader, max_vote),
            action,
        );
    }

    /// Applies R27, and for a read at a cut with `members` also the participant's test of R30.
    fn read_resolved_rows(
        &mut self,
        primary: PrimaryId,
        id: TransactionId,
        timestamp: Timestamp,
        members: Option<ServerSet>,
        reply: Reply<Option<State>>,
    ) {
        let members = members.filter(|_| self.has_clause(Clause::ForeignCommitFailsRead));
        self.resolve_timestamp(primary, id, timestamp, move |cluster| {
            let mut commits = cluster.access_worker(primary).received_commits.iter();
            if let Some(members) = members
                && commits.any(|&(decider, clock)| {
                    clock >= timestamp && decider.is_none_or(|server| members >> server & 1 == 0)
                })
            {
                return reply(cluster, None);
            }
            let results = cluster.read_rows_at(primary, id, timestamp);
            if !cluster.has_clause(Clause::ReadAwaitsRound) {
                return reply(cluster, results);
            }
            cluster.hold_output(primary, move |cluster| reply(cluster, results));
        });
    }

    /// Responds with the merged `answers`, or takes `next_path` if a partition has failed.
    pub fn finish_read(
        &mut self,
        id: TransactionId,
        timestamp: Option<Timestamp>,
        answers: Vec<Option<State>>,
        next_path: Option<Path>,
    ) {
        if answers.contains(&None) {
            return next_path.into_iter().for_each(|path| self.start_path(id, path));
        }
        let read = &mut self.transactions[id];
        read.timestamp = timestamp;
        read.results =
            std::array::from_fn(|row| answers.iter().flatten().find_map(|state| state[row]));
        self.send_response(id);
    }
}
