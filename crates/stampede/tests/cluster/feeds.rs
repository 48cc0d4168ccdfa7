//! Change feeds.

mod consumers;
mod timestamp_order;

use serde_json::Value;
use stampede_client::{
    Change, ChangeKind, Client, ErrorCode, FeedDefinition, Row, Segment, Transaction,
};
use stampede_protocol::handshake::AccessLevel;

use crate::harness::{
    TestCluster, assert_command_fails, create_increment, resume_feed, run_on_cluster, wait_until,
};

fn define_feed(name: &str, table: &str, max_bytes: u64) -> FeedDefinition {
    FeedDefinition { name: name.into(), tables: vec![table.into()], max_bytes }
}

/// Reads and acknowledges the changes of `segment` until none is left.
pub async fn drain_feed(client: &Client, name: &str, segment: Segment) -> Vec<Change> {
    let (mut consumer, mut changes) = (client.open_feed(name, segment), Vec::new());
    loop {
        let page = consumer.read_page().await.unwrap();
        assert_eq!(page.lost_count, 0);
        if page.is_empty() {
            return changes;
        }
        changes.extend(page.changes);
    }
}

#[tokio::test]
async fn feed_has_the_committed_changes_of_a_row_in_order_after_a_power_cut() {
    let mut cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    client.execute(&create_increment("early")).await.unwrap();
    client.create_feed(define_feed("counts", "counters", 1 << 20)).await.unwrap();
    let mut expected = Vec::new();
    for count in 1..=3 {
        // The first row decides the home, so the counter is in a participant.
        let mut checkout = Transaction::new();
        checkout.put(("stock", "sku"), &Row::new());
        checkout.append(&create_increment("key"));
        expected.push((
            ChangeKind::Write,
            Some(count),
            client.execute(&checkout).await.unwrap().transaction_id,
        ));
        checkout.check(("stock", "sku")).if_exists(false);
        client.execute(&checkout).await.unwrap_err();
    }
    let [mut deletion, mut hold] = [Transaction::new(), Transaction::new()];
    deletion.delete(("counters", "key"));
    deletion.delete(("counters", "absent"));
    expected.push((
        ChangeKind::Delete,
        None,
        client.execute(&deletion).await.unwrap().transaction_id,
    ));
    hold.update(("counters", "key")).add("count", 9).set_ttl_ms(1);
    expected.push((
        ChangeKind::Write,
        Some(9),
        client.execute(&hold).await.unwrap().transaction_id,
    ));
    expected.push((ChangeKind::Expire, None, None));
    wait_until("the row has expired", async || {
        client.get(("counters", "key")).await.unwrap().is_none()
    })
    .await;

    let unacknowledged = client.read_feed_page("counts", Segment::ALL, None).await.unwrap().changes;
    cluster.kill_all();
    cluster.restart_all_and_wait().await;
    let changes = drain_feed(&client, "counts", Segment::ALL).await;
    assert_eq!(changes, unacknowledged);
    let summarize = |change: &Change| {
        (
            change.kind,
            change.row.as_ref().and_then(|row| row.get_integer("count")),
            change.transaction_id,
        )
    };
    assert_eq!(changes.iter().map(summarize).collect::<Vec<_>>(), expected);
    assert_eq!(drain_feed(&client, "counts", Segment::ALL).await, []);
}

#[tokio::test]
async fn feeds_have_their_own_cursors_and_survive_a_restore() {
    let (cluster, directory) = (TestCluster::start().await, tempfile::tempdir().unwrap());
    let (client, path) = (cluster.connect().await, directory.path().join("backup"));
    for name in ["first", "second"] {
        run_on_cluster(&cluster, &["feed", "create", name, "--table", "counters"]).await;
    }
    for key in 0..40 {
        client.execute(&create_increment(&key.to_string())).await.unwrap();
    }
    let mut counts = Vec::new();
    for index in 0..2 {
        counts.push(drain_feed(&client, "first", Segment::new(index, 2).unwrap()).await.len());
    }
    assert!(counts[0] > 0 && counts[1] > 0 && counts[0] + counts[1] == 40, "{counts:?}");
    let feeds = client.list_feeds().await.unwrap();
    assert!(feeds[0].backlog_bytes == 0 && feeds[1].backlog_bytes > 0, "{feeds:?}");

    run_on_cluster(&cluster, &["backup", "--output", path.to_str().unwrap()]).await;
    run_on_cluster(&cluster, &["feed", "delete", "second"]).await;
    let error = client.read_feed_page("second", Segment::ALL, None).await.unwrap_err();
    assert!(error.message.contains("does not exist"), "{error}");
    drop(cluster);
    let target = TestCluster::start().await;
    run_on_cluster(&target, &["restore", "--input", path.to_str().unwrap()]).await;
    resume_feed(&target, "second").await;
    let output = run_on_cluster(&target, &["feed", "read", "second"]).await;
    let lines: Vec<Value> = output.lines().map(|line| line.parse().unwrap()).collect();
    assert!(lines.len() == 40 && lines.iter().all(|line| line["row"]["count"] == 1), "{output}");
    assert_eq!(run_on_cluster(&target, &["feed", "read", "second"]).await, "");
}

#[tokio::test]
async fn feed_covers_more_partitions_than_one_page_polls() {
    let cluster = TestCluster::start_with(|options| options.partition_count = 1000).await;
    let client = cluster.connect().await;
    client.create_feed(define_feed("counts", "counters", 1 << 30)).await.unwrap();
    for key in 0..200 {
        client.execute(&create_increment(&key.to_string())).await.unwrap();
    }
    assert_eq!(drain_feed(&client, "counts", Segment::ALL).await.len(), 200);
    client.delete_feed("counts").await.unwrap();
    assert_eq!(client.list_feeds().await.unwrap(), []);
}

#[tokio::test]
async fn consumer_that_falls_behind_is_told_how_many_changes_it_lost() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    client.create_feed(define_feed("slow", "large", 0)).await.unwrap();
    let mut write = Transaction::new();
    write.put(("large", "key"), &Row::new().with("text", &*"x".repeat(1_000_000)));
    for _ in 0..80 {
        client.execute(&write).await.unwrap();
    }
    let status = client.list_feeds().await.unwrap().remove(0);
    assert!(status.lost_count > 0 && status.backlog_bytes < 66 << 20, "{status:?}");
    let read = ["feed", "read", "slow", "--cluster", &cluster.get_addresses()[0]];
    assert_command_fails(&read, "--accept-lost-changes").await;
    let mut consumer = client.open_feed("slow", Segment::ALL);
    let page = consumer.read_page().await.unwrap();
    assert_eq!(page.lost_count, status.lost_count);
    consumer.acknowledge_page().await.unwrap();
    let received_count = page.changes.len() + drain_feed(&client, "slow", Segment::ALL).await.len();
    assert_eq!(page.lost_count + received_count as u64, 80);
}

#[tokio::test]
async fn invalid_or_unauthorized_requests_change_no_feed() {
    let cluster = TestCluster::start_with(|options| options.has_tls = true).await;
    let (admin, definition) = (cluster.connect().await, define_feed("counts", "counters", 1 << 20));
    admin.create_feed(definition.clone()).await.unwrap();
    admin.create_feed(definition.clone()).await.unwrap();
    for invalid in [
        define_feed("counts", "other", 1 << 20),
        define_feed("", "counters", 1),
        define_feed("new", "", 1),
    ] {
        assert_eq!(admin.create_feed(invalid).await.unwrap_err().code, ErrorCode::InvalidRequest);
    }
    let error = admin.read_feed_page("counts", Segment::ALL, Some(&[0xff])).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::InvalidRequest);
    let connect = |access| Client::connect(cluster.create_client_options(access));
    let error =
        connect(AccessLevel::ReadWrite).await.unwrap().delete_feed("counts").await.unwrap_err();
    assert_eq!(error.code, ErrorCode::PermissionDenied);
    let reader = connect(AccessLevel::ReadOnly).await.unwrap();
    let error = reader.read_feed_page("counts", Segment::ALL, None).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::PermissionDenied);
    let feeds = reader.list_feeds().await.unwrap();
    assert!(feeds.len() == 1 && feeds[0].definition == definition, "{feeds:?}");
}

#[tokio::test]
async fn metrics_show_the_backlog_of_a_feed_and_then_its_loss() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    client.create_feed(define_feed("unread", "notes", 16)).await.unwrap();
    let sum_metric = async |name: &str| {
        let values = (0..3).map(|index| cluster.read_metric(index, name));
        futures_util::future::join_all(values).await.into_iter().sum::<f64>()
    };
    let mut put = Transaction::new();
    put.put(("notes", "key"), &Row::new().with("note", &*"x".repeat(1_000_000)));
    client.execute(&put).await.unwrap();
    let has_excess = async || sum_metric(r#"feed_excess_seconds{feed="unread"}"#).await > 0.0;
    wait_until("the metrics show the excess", has_excess).await;
    let has_backlog = async || sum_metric("feed_backlog_bytes").await > 1e6;
    wait_until("the metrics show the backlog", has_backlog).await;
    for _ in 0..70 {
        wait_until("the put commits", async || client.execute(&put).await.is_ok()).await;
    }
    for name in ["feed_lost_changes", "feed_dropped_changes_total"] {
        wait_until("the metrics show the loss", async || sum_metric(name).await > 0.0).await;
    }
}
