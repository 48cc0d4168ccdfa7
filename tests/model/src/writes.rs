//! Two-phase commit with locks and escrow, for writes and for reads that fall back to locks (R24, R25).

use std::cell::Cell;
use std::rc::Rc;

use rand::Rng;

use crate::Clause;
use crate::cluster::{Cluster, Partition, PrimaryId, ServerId, Timestamp};
use crate::replication::EntryKind;
use crate::scheduler::HOP_TICKS;
use crate::transaction::{Operation, Path, RowIndex, Transaction, TransactionId};

/// The abort after this time stands for wound-wait.
const ATTEMPT_TIMEOUT: u64 = 150 * HOP_TICKS;
const LOST_RESOLUTION_SHARE: f64 = 0.1;

#[derive(PartialEq)]
enum Admission {
    Granted,
    Waiting,
    /// The condition of this addition is false, whichever pending ones commit.
    Failed(RowIndex, i32),
}

#[derive(Clone, Copy)]
enum Resolution {
    /// With the deciding server, unless the decision was recovered.
    Commit(Timestamp, Option<ServerId>),
    Release(Timestamp),
}

impl Cluster {
    pub fn start_attempt(&mut self, id: TransactionId) {
        let home = self.route_request(self.transactions[id].home_partition);
        self.transactions[id].home = home;
        let participants = self.list_participants(id);
        for &partition in &participants {
            let primary = self.route_request(partition);
            self.send_message(move |cluster| cluster.handle_prepare(primary, id));
        }
        let can_decide = move |cluster: &Self| {
            let Transaction { votes, is_decided, .. } = cluster.transactions[id];
            (!is_decided && participants.iter().all(|&partition| votes[partition].is_some()))
                && cluster.test_locks(home, id) != Admission::Waiting
        };
        self.send_message(move |cluster| {
            cluster.wait_until(home, can_decide, move |cluster| cluster.decide_attempt(id));
        });
        self.schedule_action(ATTEMPT_TIMEOUT, move |cluster| cluster.abort_attempt(id));
    }

    fn list_participants(&self, id: TransactionId) -> Vec<Partition> {
        let mut partitions = self.transactions[id].list_partitions();
        partitions.retain(|&partition| partition != self.transactions[id].home_partition);
        partitions
    }

    /// Applies the lock table and R13.
    fn test_locks(&self, primary: PrimaryId, id: TransactionId) -> Admission {
        for (row, operation) in self.iterate_share(primary, id) {
            let intents = self.primaries[primary].intents.iter();
            let (mut min_change, mut max_change) = (0, 0);
            for (holder, _) in intents {
                let Some(pending) = self.transactions[*holder].operations[row] else { continue };
                let is_exclusive = self.orders_additions
                    && self.has_clause(Clause::RecoveredAdditionIsExclusive)
                    && self.primaries[primary].recovered_intents.contains(holder);
                match (operation, pending) {
                    (Operation::Add(_), Operation::Add(_)) if is_exclusive => {
                        return Admission::Waiting;
                    }
                    (Operation::Add(_), Operation::Add(delta @ ..0)) => min_change += delta,
                    (Operation::Add(_), Operation::Add(delta)) => max_change += delta,
                    _ if operation.is_write() || pending.is_write() => return Admission::Waiting,
                    _ => {}
                }
            }
            if let Operation::Add(delta) = operation {
                match self.read_current_row(primary, row).map(|row| row.value + delta) {
                    Some(value) if value + min_change >= 0 => {}
                    Some(value) if value + max_change >= 0 => return Admission::Waiting,
                    _ => return Admission::Failed(row, delta),
                }
            }
        }
        Admission::Granted
    }

    /// Returns a new tick, or `None` if a condition is false.
    fn execute_operations(&mut self, primary: PrimaryId, id: TransactionId) -> Option<Timestamp> {
        self.expire_rows(primary, id);
        if let Admission::Failed(row, delta) = self.test_locks(primary, id) {
            self.report_failure(primary, id, row, delta);
            return None;
        }
        for (row, _) in self.iterate_share(primary, id) {
            self.transactions[id].results[row] = self.read_current_row(primary, row);
        }
        Some(self.tick_clock(primary))
    }

    fn report_failure(&mut self, primary: PrimaryId, id: TransactionId, row: RowIndex, delta: i32) {
        let Transaction { client, begin_time, .. } = self.transactions[id];
        let mut failure =
            Transaction { path: Path::Failure, client, begin_time, ..Transaction::default() };
        failure.operations[row] = Some(Operation::FailedAdd(delta));
        let failure = self.add_transaction(failure);
        self.hold_output(primary, move |cluster| cluster.send_response(failure));
    }

    fn handle_prepare(&mut self, primary: PrimaryId, id: TransactionId) {
        let can_execute =
            move |cluster: &Self| cluster.test_locks(primary, id) != Admission::Waiting;
        self.wait_until(primary, can_execute, move |cluster| {
            let Some(vote) = cluster.execute_operations(primary, id) else { return };
            cluster.append_entry(primary, vote, EntryKind::Intent(id));
            let delay = cluster.rng.random_range(10 * HOP_TICKS..200 * HOP_TICKS);
            cluster.schedule_action(delay, move |cluster| cluster.ask_home(primary, id));
            let partition = cluster.primaries[primary].partition;
            cluster.hold_output(primary, move |cluster| {
                cluster.send_message(move |cluster| {
                    cluster.transactions[id].votes[partition] = Some(vote);
                    cluster.transactions[id].voting_servers[partition] =
                        cluster.primaries[primary].server;
                });
            });
        });
    }

    fn abort_attempt(&mut self, id: TransactionId) {
        if !std::mem::replace(&mut self.transactions[id].is_decided, true) {
            for partition in self.list_participants(id) {
                self.send_resolution(partition, id, Resolution::Release(0));
            }
        }
    }

    fn decide_attempt(&mut self, id: TransactionId) {
        let Transaction { home, votes, min_timestamp, path, .. } = self.transactions[id];
        let max_vote = votes.into_iter().flatten().max();
        let max_vote = max_vote.filter(|_| self.has_clause(Clause::TimestampExceedsVotes));
        self.access_worker(home).clock.raise_to(max_vote.unwrap_or_default().max(min_timestamp));
        let Some(timestamp) = self.execute_operations(home, id) else {
            return self.abort_attempt(id);
        };
        self.transactions[id].is_decided = true;
        if path == Path::Write {
            self.transactions[id].timestamp = Some(timestamp);
            self.append_entry(home, timestamp, EntryKind::Commit(id));
        }
        let (writers, readers): (Vec<_>, _) = (self.list_participants(id).into_iter())
            .partition(|&partition| self.transactions[id].writes_partition(partition));
        for partition in readers {
            let clock = if self.has_clause(Clause::ReleaseRaisesClock) { timestamp } else { 0 };
            self.expose_stamp(home, timestamp, Clause::ReleaseIsExposure, move |cluster| {
                cluster.send_resolution(partition, id, Resolution::Release(clock));
            });
        }
        let commit = Resolution::Commit(timestamp, Some(self.primaries[home].server));
        let can_report = self.raise_participant_clocks(id, timestamp);
        self.hold_output(home, move |cluster| {
            writers
                .into_iter()
                .for_each(|partition| cluster.send_resolution(partition, id, commit));
            match can_report(cluster) {
                true => cluster.send_response(id),
                false => {
                    cluster.wait_until(home, can_report, move |cluster| cluster.send_response(id))
                }
            }
        });
    }

    /// Asks the servers that have voted for additions to pass `timestamp`. Returns a test of whether all have
    /// confirmed that (R39).
    fn raise_participant_clocks(
        &mut self,
        id: TransactionId,
        timestamp: Timestamp,
    ) -> impl Fn(&Self) -> bool + use<> {
        let awaited_count = Rc::new(Cell::new(0));
        for partition in self.list_participants(id) {
            let mut share = self.transactions[id].iterate_share(partition);
            if self.orders_additions
                && self.has_clause(Clause::ReportAwaitsClocks)
                && share.any(|(_, operation)| matches!(operation, Operation::Add(_)))
            {
                awaited_count.update(|count| count + 1);
                let (server, awaited_count) =
                    (self.transactions[id].voting_servers[partition], awaited_count.clone());
                self.send_message(move |cluster| {
                    cluster.servers[server]
                        .workers
                        .iter_mut()
                        .for_each(|worker| worker.clock.raise_to(timestamp));
                    cluster.send_message(move |_| awaited_count.update(|count| count - 1));
                });
            }
        }
        move |_| awaited_count.get() == 0
    }

    fn send_resolution(&mut self, partition: Partition, id: TransactionId, resolution: Resolution) {
        if self.rng.random_bool(LOST_RESOLUTION_SHARE) {
            return;
        }
        let power_cut_count = self.power_cut_count;
        self.send_message(move |cluster| {
            let primary = cluster.route_request(partition);
            if cluster.has_intent(primary, id) && cluster.power_cut_count == power_cut_count {
                cluster.resolve_intent(primary, id, resolution);
            }
        });
    }

    fn resolve_intent(&mut self, primary: PrimaryId, id: TransactionId, resolution: Resolution) {
        match resolution {
            Resolution::Commit(timestamp, decider) => {
                if self.has_clause(Clause::CommitRaisesClock) {
                    self.access_worker(primary).clock.raise_to(timestamp);
                }
                let clock = match self.has_clause(Clause::EarlyForeignCommitFailsRead) {
                    true => self.read_clock(primary),
                    false => self.servers[self.primaries[primary].server].cuts.floor,
                };
                self.access_worker(primary).received_commits.push((decider, clock));
                self.append_entry(primary, timestamp, EntryKind::Commit(id));
            }
            Resolution::Release(timestamp) => {
                self.access_worker(primary).clock.raise_to(timestamp);
                self.append_entry(primary, timestamp, EntryKind::Release(id));
            }
        }
    }

    pub fn has_intent(&self, primary: PrimaryId, id: TransactionId) -> bool {
        self.primaries[primary].intents.iter().any(|intent| intent.0 == id)
    }

    /// Applies R10. No decision lists an intent that only reads, so its answer is "aborted".
    pub fn ask_home(&mut self, primary: PrimaryId, id: TransactionId) {
        let partition = self.primaries[primary].partition;
        if !self.has_intent(primary, id) || primary != self.get_current_primary(partition) {
            return;
        }
        self.schedule_action(ATTEMPT_TIMEOUT, move |cluster| cluster.ask_home(primary, id));
        self.send_message(move |cluster| {
            let home = cluster.route_request(cluster.transactions[id].home_partition);
            let has_ended = move |cluster: &Self| {
                cluster.transactions[id].is_decided || cluster.transactions[id].home != home
            };
            cluster.wait_until(home, has_ended, move |cluster| {
                let resolution = cluster.answer_inquiry(home, partition, id);
                cluster.hold_output(home, move |cluster| {
                    cluster.send_resolution(partition, id, resolution)
                });
            });
        });
    }

    fn answer_inquiry(
        &mut self,
        home: PrimaryId,
        partition: Partition,
        id: TransactionId,
    ) -> Resolution {
        let transaction = &self.transactions[id];
        match self.get_log(home).iter().find(|entry| entry.kind == EntryKind::Commit(id)) {
            Some(decision) if transaction.writes_partition(partition) => {
                let is_decider = transaction.home == home
                    || !self.has_clause(Clause::RecoveredDecisionIsForeign);
                Resolution::Commit(
                    decision.timestamp,
                    is_decider.then_some(self.primaries[home].server),
                )
            }
            _ if self.has_clause(Clause::InquiryRaisesClock) => {
                Resolution::Release(self.read_clock(home))
            }
            _ => Resolution::Release(0),
        }
    }
}
