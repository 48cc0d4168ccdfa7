//! The idempotency keys and feeds of the fixture of directory format 5. Those from release 0.3.0 on have such keys too.

use std::collections::BTreeSet;
use std::fs;
use std::time::Duration;

use stampede_client::{
    Change, ChangeKind, Client, ErrorCode, IdempotencyKey, Segment, Status, StatusQuery,
    Transaction, TransactionOptions,
};

use super::FIXTURE_DIRECTORY;
use crate::backup::export_lines;
use crate::feeds::drain_feed;
use crate::harness::TestCluster;

pub const FORMAT_5_FIXTURE: &str = "format-5";

fn read_fixture_file(name: &str) -> Vec<u8> {
    fs::read(format!("{FIXTURE_DIRECTORY}/{FORMAT_5_FIXTURE}/{name}")).unwrap()
}

/// Returns the transaction that was sent under the key `name`. Its condition is true now, so a
/// forgotten key of any outcome would commit.
pub fn create_payment(name: &str) -> Transaction {
    let mut payment = Transaction::new();
    payment.update(("payments", "ann", name)).add("count", 1);
    payment.check(("blocks", "ann")).if_exists(false);
    payment
}

/// Returns whether the payment under `key` is a replay, or its error code.
pub async fn resend_payment(
    client: &Client,
    key: IdempotencyKey,
    is_interactive: bool,
) -> Result<bool, ErrorCode> {
    let payment = &create_payment(str::from_utf8(key.get_name()).unwrap());
    let options = TransactionOptions::default().with_idempotency_key(key);
    let result = if is_interactive {
        let result = client.transact_with(options, |handle| async move {
            handle.write(|writes| writes.append(payment))
        });
        result.await.map(|interactive| interactive.commit)
    } else {
        client.execute_with(payment, &options).await
    };
    result.map(|commit| commit.is_replay).map_err(|failure| failure.error.code)
}

/// Asserts that a resend and a status query repeat the outcome of each key in `keys.txt`.
pub async fn audit_keys(fixture: &str, cluster: &TestCluster) {
    let client = cluster.connect().await;
    for line in
        fs::read_to_string(format!("{FIXTURE_DIRECTORY}/{fixture}/keys.txt")).unwrap().lines()
    {
        let [name, scope, retention_s, outcome] =
            Vec::from_iter(line.split(' ')).try_into().unwrap();
        let retention = retention_s.parse().ok().map(Duration::from_secs);
        let key = IdempotencyKey::new(name).with_retention(retention);
        let key = key.with_scope(if scope == "-" { "" } else { scope });
        let (is_interactive, expected) = match outcome {
            "committed" => (false, Ok(true)),
            "failed" => (false, Err(ErrorCode::ConditionFailed)),
            "cancelled" => (false, Err(ErrorCode::Cancelled)),
            "interactive" => (true, Ok(true)),
            "function_failed" => (true, Err(ErrorCode::FunctionFailed)),
            _ => panic!("unknown outcome in {line:?}"),
        };
        assert_eq!(resend_payment(&client, key.clone(), is_interactive).await, expected, "{line}");
        let status =
            client.get_status(StatusQuery::Key { key: key.clone(), age: None }).await.unwrap();
        assert_eq!(status == Status::Committed, expected.is_ok(), "{line}: {status:?}");
        assert_eq!(resend_payment(&client, key, is_interactive).await, expected, "{line}");
    }
    let payments = export_lines(cluster, &["--table", "payments"]).await;
    assert_eq!(payments.len(), 20);
    assert!(payments.iter().all(|line| line.contains(r#"{"count":1}"#)), "{payments:?}");
}

/// Asserts that an undated key from before the upgrade is aborted, unless a commit under it may be lost.
pub async fn audit_keys_from_before_the_upgrade(cluster: &TestCluster) {
    let client = cluster.connect().await;
    let get_status = async |name: &str, age| {
        let key = IdempotencyKey::new(name).with_scope("");
        client.get_status(StatusQuery::Key { key, age: Some(age) }).await.unwrap()
    };
    // These reach the partitions with and without keys of a short retention.
    let unsent_names = (0..32).map(|index| format!("unsent-{index}"));
    for name in unsent_names.chain(["log-failed-plain".into()]) {
        // The fixture's import, which counts as a loss of keys, ended over 3 s before its crash.
        let status = get_status(&name, Duration::from_secs(3)).await;
        assert!(matches!(status, Status::Aborted { .. }), "{name}: {status:?}");
    }
    let status = get_status("older-than-the-import", Duration::from_secs(600)).await;
    assert!(matches!(status, Status::Expired { .. }), "{status:?}");
}

/// Returns the values of `field` in the changes of the row `key`.
fn list_values(changes: &[Change], key: &str, field: &str) -> Vec<i64> {
    let changes = changes.iter().filter(|change| change.key == key.as_bytes());
    changes.map(|change| change.row.as_ref().unwrap().get_integer(field).unwrap()).collect()
}

/// Asserts that the feed `inventory` holds the addition and the deletion of each of `unread_orders`.
pub async fn audit_inventory_feed(client: &Client, unread_orders: &[usize]) {
    let changes = drain_feed(client, "inventory", Segment::ALL).await;
    assert_eq!(changes.len(), 2 * unread_orders.len());
    for item in 0..3 {
        let key = format!("item-{item}");
        let mut read = Transaction::new();
        read.get(("stock", &key));
        let results = client.execute(&read).await.unwrap().decode_results(&read).unwrap();
        let available = results[0].get_row().unwrap().get_integer("available").unwrap();
        let order_count = unread_orders.iter().filter(|&number| number % 3 == item).count() as i64;
        let expected = Vec::from_iter((available..available + order_count).rev());
        assert_eq!(list_values(&changes, &key, "available"), expected, "{key}");
    }
    let deletions = changes.iter().filter(|change| change.kind == ChangeKind::Delete);
    let carts = deletions.map(|change| str::from_utf8(&change.key).unwrap().parse().unwrap());
    assert_eq!(BTreeSet::<usize>::from_iter(carts), unread_orders.iter().copied().collect());
}

/// Asserts that the changes that the consumer of `ledger` has read keep their positions, and that its
/// cursor acknowledges exactly those.
pub async fn audit_ledger_feed(client: &Client) {
    let positions = String::from_utf8(read_fixture_file("ledger-positions.txt")).unwrap();
    let page = client.read_feed_page("ledger", Segment::ALL, None).await.unwrap();
    assert!(!page.changes.is_empty());
    for change in page.changes {
        let position = format!("{} {:032x}", change.partition.0, change.position.to_number());
        let was_read = change.row.as_ref().unwrap().get_integer("balance").unwrap().abs() <= 15;
        assert_eq!(positions.contains(&position), was_read, "{change:?}");
    }
    let (mut cursor, mut changes) = (read_fixture_file("ledger-cursor"), Vec::new());
    loop {
        let page = client.read_feed_page("ledger", Segment::ALL, Some(&cursor)).await.unwrap();
        assert_eq!(page.lost_count, 0);
        if page.is_empty() {
            break;
        }
        cursor = page.cursor;
        changes.extend(page.changes);
    }
    assert_eq!(list_values(&changes, "ann", "balance"), [21, 28, 36, 45, 55]);
    assert_eq!(list_values(&changes, "bob", "balance"), [-21, -28, -36, -45, -55]);
}
