//! What follows from the resolved timestamp of a whole partition: feeds and stale reads (R26, R27).

use rand::Rng;

use crate::Clause;
use crate::cluster::{Cluster, Partition, PrimaryId, Timestamp};
use crate::reads::Reply;
use crate::transaction::{Operation, ROW_COUNT, Row, RowIndex, State, Transaction, TransactionId};

/// A row after a transaction, as a feed has emitted it.
pub struct AfterImage {
    pub id: TransactionId,
    pub row: RowIndex,
    pub value: Option<Row>,
}

/// The promise that every commit after the first `log_length` entries is above `timestamp`.
#[derive(Clone, Copy)]
pub struct ResolvedPosition {
    pub partition: Partition,
    pub timestamp: Timestamp,
    pub log_length: usize,
}

/// What the consumers of feeds have received.
#[derive(Default)]
pub struct Publications {
    pub images: Vec<AfterImage>,
    pub positions: Vec<ResolvedPosition>,
}

impl Cluster {
    pub fn start_stale_read(&mut self, id: TransactionId) {
        let partitions = self.transactions[id].list_partitions();
        self.call_partitions(partitions, Self::publish_partition, move |cluster, positions| {
            let timestamps = positions.iter().map(|position| position.timestamp);
            let timestamp = if cluster.has_clause(Clause::CutUsesMinimum) {
                timestamps.min()
            } else {
                timestamps.max()
            };
            let read_copy = |position| cluster.read_copy(id, position, timestamp?);
            let answers = positions.into_iter().map(read_copy).collect();
            cluster.finish_read(id, timestamp, answers, None);
        });
    }

    fn read_copy(
        &mut self,
        id: TransactionId,
        ResolvedPosition { partition, log_length, .. }: ResolvedPosition,
        timestamp: Timestamp,
    ) -> Option<State> {
        let log = &self.replicas[partition][self.rng.random_range(0..self.servers.len())].log;
        let log = log.get(..log_length).unwrap_or(log);
        let committed_log = self.get_log(self.get_current_primary(partition)).get(..log_length);
        if Some(log) != committed_log && self.has_clause(Clause::CopyHoldsIndex) {
            return None;
        }
        let mut results = State::default();
        for (row, _) in self.transactions[id].iterate_share(partition) {
            let changes =
                self.iterate_changes(log, row).filter(|change| change.timestamp <= timestamp);
            results[row] = self.apply_changes(row, changes);
        }
        Some(results)
    }

    fn publish_partition(&mut self, partition: Partition, reply: Reply<ResolvedPosition>) {
        let primary = self.route_request(partition);
        let operations = [Some(Operation::Get); ROW_COUNT];
        let reader = self.add_transaction(Transaction { operations, ..Transaction::default() });
        let rows = self.iterate_share(primary, reader);
        let images = Vec::from_iter(rows.flat_map(|(row, _)| self.compute_images(primary, row)));
        let timestamp = self.tick_clock(primary);
        self.resolve_timestamp(primary, reader, timestamp, move |cluster| {
            let log_length = cluster.get_log(primary).len();
            let position = ResolvedPosition { partition, timestamp, log_length };
            cluster.hold_output(primary, move |cluster| {
                cluster.publications.images.extend(images);
                cluster.publications.positions.push(position);
                reply(cluster, position);
            });
        });
    }

    fn compute_images(&self, primary: PrimaryId, row: RowIndex) -> Vec<AfterImage> {
        let mut changes = Vec::from_iter(self.iterate_changes(self.get_log(primary), row));
        if self.has_clause(Clause::FeedSortsChanges) {
            changes.sort_by_key(|change| (change.timestamp, change.id));
        }
        for &(id, vote) in &self.primaries[primary].intents {
            if self.transactions[id].writes_row(row) && self.has_clause(Clause::FeedAwaitsIntents) {
                changes.retain(|change| change.timestamp < vote);
            }
        }
        let images = changes.iter().scan(self.initial_state[row], |value, change| {
            *value = self.transactions[change.id].apply_to_row(row, *value);
            Some(AfterImage { id: change.id, row, value: *value })
        });
        images.collect()
    }
}
