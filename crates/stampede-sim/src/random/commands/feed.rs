//! A consumer of a change feed, which is interrupted before and after its acknowledgements.

use std::collections::BTreeMap;

use rand::seq::IndexedRandom;
use stampede_protocol::feed::{
    ChangePage, ChangePosition, FeedDefinition, FeedRequest, QueuedChange, Receipt,
};
use stampede_protocol::frame::{decode, decode_next};
use stampede_protocol::id::PartitionId;

use super::orders::{ORDER_TABLE, OrderRows, parse_order_number};
use super::race::Race;
use crate::operator::{start_feed_call, wait_for_feed_results};

const FEED_NAME: &str = "fulfilment";
const MAX_STEP_COUNT: usize = 100;

/// Asserts that the feed yields exactly the committed orders, each at one position.
pub fn consume_feed(race: &mut Race) {
    let (name, tables) = (FEED_NAME.to_owned(), vec![ORDER_TABLE.to_owned()]);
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
    race.has_clients = true;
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
    last_positions: BTreeMap<PartitionId, ChangePosition>,
    receipts: BTreeMap<PartitionId, Receipt>,
}

impl Consumer {
    /// Returns whether the partition has reported that no change is left.
    fn read_page(&mut self, race: &mut Race, partition: PartitionId) -> bool {
        let (name, receipt) = (FEED_NAME.to_owned(), self.receipts.get(&partition).copied());
        let request =
            FeedRequest::Advance { name, receipt, needs_page: true, options: Default::default() };
        let Some(results) = call_feed(race, partition, &request) else { return false };
        let ChangePage { lost_count, mut changes, receipt, has_more, .. } =
            decode(&results).expect("the page is valid");
        assert_eq!(lost_count, 0);
        self.receipts.insert(partition, receipt);
        while !changes.is_empty() {
            let (position, change): (ChangePosition, QueuedChange) =
                decode_next(&mut changes).expect("the change is valid");
            let number =
                parse_order_number(change.group, change.sort_key).expect("the change is an order");
            race.orders.check_transaction_id(number, change.transaction_id);
            let last_position = self.last_positions.entry(partition).or_default();
            let is_new = self.rows.insert((partition, number));
            assert_eq!(is_new, position > *last_position, "order {number} is at {position:?}");
            *last_position = position.max(*last_position);
        }
        !has_more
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
