//! The commit times and the resolved time of a feed.

use std::collections::BTreeMap;

use futures_util::future::join_all;
use stampede_client::{Change, Client, Segment, Transaction};

use super::define_feed;
use crate::harness::{TEST_TIMEOUT, TestCluster};

const ACCOUNT_COUNT: i64 = 6;

async fn run_transfers(client: &Client, first_amount: i64) {
    for amount in first_amount.. {
        let mut transfer = Transaction::new();
        for (number, delta) in [(amount, amount), (amount + 1, -amount)] {
            transfer
                .update(("accounts", &(number % ACCOUNT_COUNT).to_string()))
                .add("balance", delta);
        }
        _ = client.execute(&transfer).await;
    }
}

#[tokio::test]
async fn changes_up_to_the_resolved_time_form_a_snapshot() {
    let cluster = TestCluster::start_with(|options| options.partition_count = 300).await;
    let client = cluster.connect().await;
    client.create_feed(define_feed("ledger", "accounts", 1 << 30)).await.unwrap();
    let check_snapshots = async {
        let mut consumer = client.open_feed("ledger", Segment::ALL);
        let (mut changes, mut balances) = (Vec::<Change>::new(), BTreeMap::new());
        let (mut last_positions, mut resolved_time_us, mut snapshot_count) =
            (BTreeMap::new(), None, 0);
        while snapshot_count < 20 {
            let page = consumer.read_page().await.unwrap();
            for change in page.changes {
                if last_positions.get(&change.partition) < Some(&change.position) {
                    assert!(change.get_commit_time_us() > resolved_time_us, "{change:?}");
                    last_positions.insert(change.partition, change.position);
                    changes.push(change);
                }
            }
            resolved_time_us = page.resolved_time_us;
            let resolved = Vec::from_iter(
                changes.extract_if(.., |change| change.get_commit_time_us() <= resolved_time_us),
            );
            snapshot_count += usize::from(!resolved.is_empty());
            for Change { key, row, .. } in resolved {
                balances.insert(key, row.unwrap().get_integer("balance").unwrap());
            }
            assert_eq!(balances.values().sum::<i64>(), 0, "{balances:?} at {resolved_time_us:?}");
        }
    };
    tokio::select! {
        result = tokio::time::timeout(TEST_TIMEOUT, check_snapshots) => result.unwrap(),
        _ = join_all((1..=16).map(|amount| run_transfers(&client, amount))) => unreachable!(),
    }
}
