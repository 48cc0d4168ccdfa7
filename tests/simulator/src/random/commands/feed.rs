//! A consumer of a change feed, which is interrupted before and after its acknowledgements.

use std::collections::BTreeMap;

use rand::seq::IndexedRandom;
use stampede_protocol::RowRef;
use stampede_protocol::feed::{
    ChangePage, ChangePosition, FeedDefinition, FeedRequest, QueuedChange, Receipt,
};
use stampede_protocol::frame::{decode, decode_next};
use stampede_protocol::id::{LogIndex, PartitionId};
use stampede_protocol::time::CommitTimestamp;

use super::orders::{ORDER_TABLE, OrderRows, TOTAL_FIELD, TOTAL_TABLE, parse_order_number};
use super::race::Race;
use crate::operator::{start_feed_call, wait_for_feed_results};

const FEED_NAME: &str = "fulfilment";
const MAX_STEP_COUNT: usize = 100;

/// Asserts that the feed yields exactly the committed orders, each at one position and with one
/// timestamp in all of its partitions, and that each total is the sum of the orders up to it (R26).
pub fn consume_feed(race: &mut Race) {
    let (name, tables) =
        (FEED_NAME.to_owned(), [ORDER_TABLE, TOTAL_TABLE].map(str::to_owned).into());
    let create = FeedRequest::Create(
        FeedDefinition { name, tables, max_bytes: FeedDefinition::DEFAULT_MAX_BYTES },
        Default::default(),
    );
    let (partitions, mut consumer) = (race.simulation.list_partitions(), Consumer::default());
    race.has_clients = false;
    for &partition in &partitions {
        while call_feed(race, partition, &create).is_none() {
            race.simulation.repair_all_faults();
        }
    }
    (race.has_clients, race.orders.has_totals) = (true, true);
    for _ in 0..10 {
        race.run_steps(10);
        let partition = *partitions.choose(&mut race.rng).expect("the cluster has partitions");
        consumer.read_page(race, partition);
        if race.draw_fault() {
            consumer.receipts.clear();
        }
    }
    race.end_faults();
    let expected_rows = race.audit_orders();
    race.has_clients = false;
    for partition in partitions {
        assert!(
            (0..MAX_STEP_COUNT).any(|_| consumer.read_page(race, partition)),
            "the feed has no end"
        );
    }
    assert_eq!(consumer.rows, expected_rows, "the feed differs from the table");
}

#[derive(Default)]
struct Consumer {
    rows: OrderRows,
    /// The row and the version of each change.
    changes: BTreeMap<(PartitionId, ChangePosition), (Vec<u8>, LogIndex)>,
    /// By the number of the order.
    timestamps: BTreeMap<usize, Option<CommitTimestamp>>,
    partitions: BTreeMap<PartitionId, PartitionProgress>,
    receipts: BTreeMap<PartitionId, Receipt>,
}

#[derive(Default)]
struct PartitionProgress {
    position: ChangePosition,
    resolved_timestamp: CommitTimestamp,
    last_order_number: usize,
    total: i64,
    total_version: LogIndex,
}

impl Consumer {
    /// Returns whether the partition has reported that no change is left.
    fn read_page(&mut self, race: &mut Race, partition: PartitionId) -> bool {
        let (name, receipt) = (FEED_NAME.to_owned(), self.receipts.get(&partition).copied());
        let request =
            FeedRequest::Advance { name, receipt, needs_page: true, options: Default::default() };
        let Some(results) = call_feed(race, partition, &request) else { return false };
        let ChangePage { lost_count, mut changes, receipt, has_more, resolved_timestamp, .. } =
            decode(&results).expect("the page is valid");
        assert_eq!(lost_count, 0);
        self.receipts.insert(partition, receipt);
        while !changes.is_empty() {
            let (position, change): (ChangePosition, QueuedChange) =
                decode_next(&mut changes).expect("the change is valid");
            let content = (change.row.expect("no row is deleted").to_vec(), change.version);
            match self.changes.insert((partition, position), content.clone()) {
                Some(previous) => assert_eq!(content, previous, "a repeat differs at {position:?}"),
                None => self.check_new_change(race, partition, position, change),
            }
        }
        let progress = self.partitions.entry(partition).or_default();
        progress.resolved_timestamp = progress.resolved_timestamp.max(resolved_timestamp);
        !has_more
    }

    fn check_new_change(
        &mut self,
        race: &Race,
        partition: PartitionId,
        position: ChangePosition,
        change: QueuedChange,
    ) {
        let (progress, timestamp) =
            (self.partitions.entry(partition).or_default(), position.get_timestamp());
        assert!(
            std::mem::replace(&mut progress.position, position) < position,
            "{change:?} is late"
        );
        assert!(timestamp > Some(progress.resolved_timestamp), "{change:?} was resolved before");
        if let Some(number) = parse_order_number(change.group, change.sort_key) {
            assert!(self.rows.insert((partition, number)), "order {number} has two positions");
            assert_eq!(*self.timestamps.entry(number).or_insert(timestamp), timestamp);
            (progress.last_order_number, progress.total) =
                (number, progress.total + number as i64 + 1);
        } else {
            let total =
                change.row.and_then(|row| RowRef::from_trusted_bytes(row).get_integer(TOTAL_FIELD));
            assert_eq!(total, Some(progress.total), "the total of partition {partition}");
            assert!(
                std::mem::replace(&mut progress.total_version, change.version) < change.version
            );
        }
        race.orders.check_transaction_id(progress.last_order_number, change.transaction_id);
    }
}

/// Returns the results of `request`, or `None` if it fails or the consumer is interrupted.
fn call_feed(race: &mut Race, partition: PartitionId, request: &FeedRequest) -> Option<Vec<u8>> {
    let ticket = start_feed_call(race.simulation, partition, request);
    if !race.run_steps_until(MAX_STEP_COUNT, |simulation| simulation.has_reply(ticket)) {
        race.interrupt_command();
        return None;
    }
    wait_for_feed_results(race.simulation, ticket)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use rand::SeedableRng;
    use rand::rngs::SmallRng;

    use super::*;
    use crate::{Options, Simulation};

    #[test]
    fn feed_is_in_timestamp_order_under_faults_and_clock_skew() {
        for seed in 0..60 {
            let mut options = Options::new(seed, 5);
            options.network.jitter = Duration::from_millis(2);
            options.max_wall_clock_skew =
                Duration::from_millis([0, 20, 3_600_000][seed as usize % 3]);
            options.settings.max_clock_offset = Duration::MAX;
            consume_feed(&mut Race::new(
                &mut Simulation::new(options),
                SmallRng::seed_from_u64(seed),
            ));
        }
    }
}
