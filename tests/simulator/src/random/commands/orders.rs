//! A workload whose checks also apply to a backup, and to a cluster that has lost commits.

use std::collections::{BTreeMap, BTreeSet};

use rand::Rng;
use rand::seq::IndexedRandom;
use stampede_protocol::id::{LogIndex, PartitionId, TransactionId};
use stampede_protocol::operation::split_group;
use stampede_protocol::time::CommitTimestamp;
use stampede_protocol::{OperationResult, Row, Transaction};

use crate::{Simulation, Ticket};

pub const ORDER_TABLE: &str = "orders";
/// Holds one row for each partition, which every order on only that partition overwrites.
const LATEST_TABLE: &str = "latest_orders";
/// Holds one row for each partition, to which each order adds its number plus 1.
pub const TOTAL_TABLE: &str = "order_totals";
pub const TOTAL_FIELD: &str = "total";
const CLIENT_INDEX: usize = 1;
const MAX_PENDING_COUNT: usize = 16;

/// The rows of [`ORDER_TABLE`] in some state, each as its partition and its order's number.
pub type OrderRows = BTreeSet<(PartitionId, usize)>;

/// A transaction that inserts one row into each of its partitions.
struct Order {
    partitions: Vec<PartitionId>,
    /// `None` while the outcome is unknown.
    is_committed: Option<bool>,
    /// The id under which it committed, once that is acknowledged.
    id: Option<TransactionId>,
    /// Its commit timestamp, if the acknowledgement has held that.
    timestamp: Option<CommitTimestamp>,
}

#[derive(Default)]
pub struct Orders {
    /// Whether the orders write [`TOTAL_TABLE`].
    pub has_totals: bool,
    /// Indexed by number.
    orders: Vec<Order>,
    pending: Vec<(usize, Transaction, Ticket)>,
    /// The versions that acknowledged writes gave the rows of [`LATEST_TABLE`].
    versions: BTreeMap<PartitionId, BTreeSet<LogIndex>>,
}

impl Orders {
    pub fn start_order(&mut self, simulation: &mut Simulation, rng: &mut impl Rng) {
        if self.pending.len() == MAX_PENDING_COUNT {
            return;
        }
        let (number, partition_count) = (self.orders.len(), rng.random_range(1..=3));
        let partitions: Vec<_> =
            simulation.list_partitions().choose_multiple(rng, partition_count).copied().collect();
        let mut transaction = Transaction::new();
        if let [partition] = partitions[..] {
            let key = simulation.find_key(partition);
            transaction.put((LATEST_TABLE, &key), &Row::new().with("number", number as i64));
            transaction.get((LATEST_TABLE, &key));
        }
        for &partition in &partitions {
            let key = simulation.find_key(partition);
            transaction.put((ORDER_TABLE, &key, &number.to_string()), &Row::new());
            if self.has_totals {
                transaction.update((TOTAL_TABLE, &key)).add(TOTAL_FIELD, number as i64 + 1);
            }
        }
        let ticket = simulation.start_transaction(CLIENT_INDEX, &transaction);
        self.pending.push((number, transaction, ticket));
        self.orders.push(Order { partitions, is_committed: None, id: None, timestamp: None });
    }

    /// Records the replies that have arrived, and asserts that no version is issued twice.
    pub fn collect_replies(&mut self, simulation: &mut Simulation) {
        let answered = self.pending.extract_if(.., |(.., ticket)| simulation.has_reply(*ticket));
        for (number, transaction, ticket) in answered.collect::<Vec<_>>() {
            let (order, result) =
                (&mut self.orders[number], simulation.wait_for_transaction(ticket));
            order.is_committed = match &result {
                Err(failure) if failure.is_outcome_unknown() => None,
                result => Some(result.is_ok()),
            };
            order.id = result.as_ref().ok().and_then(|commit| commit.transaction_id);
            order.timestamp = result.as_ref().ok().and_then(|commit| commit.get_exact_timestamp());
            let results = result.ok().and_then(|commit| commit.decode_results(&transaction).ok());
            if let Some([_, OperationResult::Get { version, .. }, ..]) = results.as_deref() {
                let is_new = self.versions.entry(order.partitions[0]).or_default().insert(*version);
                assert!(is_new, "order {number} got version {version}, like an earlier one");
            }
        }
    }

    pub fn wait_for_replies(&mut self, simulation: &mut Simulation) {
        simulation.wait_until("every order has a reply", |simulation| {
            self.pending.iter().all(|(.., ticket)| simulation.has_reply(*ticket))
        });
        self.collect_replies(simulation);
    }

    /// Returns the numbers of the orders that are acknowledged by now.
    pub fn list_committed(&self) -> Vec<usize> {
        (0..self.orders.len())
            .filter(|&number| self.orders[number].is_committed == Some(true))
            .collect()
    }

    /// Iterates over the known commit timestamps.
    pub fn iterate_timestamps(&self) -> impl Iterator<Item = CommitTimestamp> {
        self.orders.iter().filter_map(|order| order.timestamp)
    }

    /// Asserts that `rows` hold the orders at or below `cut`, and no later one.
    #[track_caller]
    pub fn check_prefix(&self, rows: &OrderRows, cut: CommitTimestamp) {
        for (number, Order { partitions, timestamp, .. }) in self.orders.iter().enumerate() {
            let is_present = rows.contains(&(partitions[0], number));
            assert!(
                timestamp.is_none_or(|timestamp| is_present == (timestamp <= cut)),
                "order {number} at {timestamp:?} has is_present {is_present} in the cut {cut:?}"
            );
        }
    }

    /// Asserts that `id` can be that of the commit of the order `number`.
    #[track_caller]
    pub fn check_transaction_id(&self, number: usize, id: Option<TransactionId>) {
        assert!(
            id.is_some() && self.orders[number].id.or(id) == id,
            "order {number} has the id {id:?}"
        );
    }

    /// Asserts that `rows` hold each order of `expected_numbers`, no aborted order and no partial one.
    #[track_caller]
    pub fn check_rows(&self, rows: &OrderRows, expected_numbers: &[usize]) {
        for (number, Order { partitions, is_committed, .. }) in self.orders.iter().enumerate() {
            let row_count = partitions.iter().filter(|&&id| rows.contains(&(id, number))).count();
            if row_count == 0 {
                assert!(!expected_numbers.contains(&number), "acknowledged order {number} is lost");
            } else {
                assert_eq!(row_count, partitions.len(), "order {number} is applied in part");
                assert_ne!(*is_committed, Some(false), "aborted order {number} is applied");
            }
        }
    }
}

/// Returns the number of the order that the row with this key belongs to, if any.
pub fn parse_order_number(group: &[u8], sort_key: &[u8]) -> Option<usize> {
    split_group(group).filter(|(table, _)| *table == ORDER_TABLE.as_bytes())?;
    str::from_utf8(sort_key).ok()?.parse().ok()
}
