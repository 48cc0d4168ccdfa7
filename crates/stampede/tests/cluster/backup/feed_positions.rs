//! The feeds of a restored cluster.

use std::collections::BTreeMap;
use std::time::Instant;

use serde_json::{Value, json};
use stampede_client::{ErrorCode, Segment};
use stampede_protocol::feed::MIN_DATA_LOSS_INDEX_GAP;

use super::{CheckoutLoad, get_path, increment_and_read_version};
use crate::harness::{
    TEST_TIMEOUT, TestCluster, assert_command_fails, create_increment, resume_feed, run_on_cluster,
    wait_until,
};
use crate::http::HttpClient;
use crate::recover::wait_for_plan;

/// Returns the changes of the feed `orders` by their row, each of which is written once.
async fn read_changes(cluster: &TestCluster) -> BTreeMap<String, Value> {
    let output = run_on_cluster(cluster, &["feed", "read", "orders"]).await;
    let changes = output.lines().map(|line| line.parse::<Value>().unwrap());
    changes.map(|change| (format!("{}/{}", change["key"], change["sort_key"]), change)).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restored_feed_repeats_changes_with_their_positions_and_versions() {
    let (source, directory) = (TestCluster::start().await, tempfile::tempdir().unwrap());
    let path = get_path(directory.path(), "backup");
    run_on_cluster(&source, &["feed", "create", "orders", "--table", "orders"]).await;
    let load = CheckoutLoad::start(source.connect().await).await;
    run_on_cluster(&source, &["backup", "--output", &path]).await;
    drop(load);
    let source_changes = read_changes(&source).await;
    drop(source);

    let target = TestCluster::start().await;
    run_on_cluster(&target, &["restore", "--input", &path]).await;
    resume_feed(&target, "orders").await;
    let changes = read_changes(&target).await;
    assert!(!changes.is_empty());
    for (row_name, change) in changes {
        assert_eq!(change, source_changes[&row_name]);
    }
    assert!(read_changes(&target).await.is_empty());
}

/// Commits a change, and returns the bits of its position above the timestamp. Only those order the
/// positions of two clusters if a server's clock is ahead in the first.
async fn commit_and_read_era(cluster: &TestCluster) -> u128 {
    resume_feed(cluster, "orders").await;
    cluster.connect().await.execute(&create_increment("lamp")).await.unwrap();
    let (_, change) = read_changes(cluster).await.pop_last().unwrap();
    let digits = change["position"].as_str().unwrap().replace('-', "");
    u128::from_str_radix(&digits, 16).unwrap() >> 96
}

#[tokio::test]
async fn consecutive_restores_and_lossy_recoveries_get_increasing_eras() {
    let (source, directory) = (TestCluster::start().await, tempfile::tempdir().unwrap());
    let path = get_path(directory.path(), "backup");
    run_on_cluster(&source, &["feed", "create", "orders", "--table", "counters"]).await;
    run_on_cluster(&source, &["backup", "--output", &path]).await;
    drop(source);

    let mut targets = futures_util::future::join_all((0..4).map(|_| TestCluster::start())).await;
    let mut eras = Vec::new();
    for (target_index, target) in targets.iter_mut().enumerate() {
        let start_time = Instant::now();
        run_on_cluster(target, &["restore", "--input", &path]).await;
        eras.push(commit_and_read_era(target).await);
        if target_index == 0 {
            let restored_version =
                increment_and_read_version(&target.connect().await, "lamp").await;
            target.wait_until_ready(TEST_TIMEOUT).await.unwrap();
            target.shut_down().await;
            std::fs::remove_dir_all(&target.get_servers()[1].data_dir).unwrap();
            (0..2).for_each(|index| target.restart_server(index).unwrap());
            wait_for_plan(target, "accept_data_loss", 1).await;
            run_on_cluster(target, &["recover", "--accept-data-loss", "--yes"]).await;
            // However fast the next restore is, the version clock must already be in a later era.
            let max_clock_index = restored_version + start_time.elapsed().as_micros() as u64;
            let version = increment_and_read_version(&target.connect().await, "lamp").await;
            assert!(
                version + MIN_DATA_LOSS_INDEX_GAP <= max_clock_index,
                "version {version}, max_clock_index {max_clock_index}"
            );
            eras.push(commit_and_read_era(target).await);
        }
    }
    assert!(eras.is_sorted_by(|earlier, later| earlier < later), "eras {eras:?}");
}

#[tokio::test]
async fn restored_feed_fails_in_every_interface_until_its_segment_is_resumed() {
    const NAME: &str = "a \"quoted\"\nname";
    let (source, directory) = (TestCluster::start().await, tempfile::tempdir().unwrap());
    let (path, client) = (get_path(directory.path(), "backup"), source.connect().await);
    run_on_cluster(&source, &["feed", "create", NAME, "--table", "counters"]).await;
    client.execute(&create_increment("kept")).await.unwrap();
    run_on_cluster(&source, &["backup", "--output", &path]).await;
    client.execute(&create_increment("lost")).await.unwrap();
    let source_page = client.read_feed_page(NAME, Segment::ALL, None).await.unwrap();
    drop(source);

    let mut target = TestCluster::start().await;
    run_on_cluster(&target, &["restore", "--input", &path]).await;
    target.restart_all_and_wait().await;
    let (client, http_client) = (target.connect().await, HttpClient::connect(&target, 0).await);
    for cursor in [None, Some(&source_page.cursor[..])] {
        let error = client.read_feed_page(NAME, Segment::ALL, cursor).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::FeedSuspended, "{error}");
    }
    let count_suspended = async || {
        let name = r#"feed_suspended_partitions{feed="a \"quoted\"\nname"}"#;
        let counts = (0..3).map(|index| target.read_metric(index, name));
        futures_util::future::join_all(counts).await.into_iter().sum::<f64>()
    };
    wait_until("the metrics show the suspension", async || count_suspended().await == 16.0).await;

    let [first_segment, second_segment] =
        [0, 1].map(|segment| json!({"feed": NAME, "segment": segment, "segment_count": 2}));
    let (_, body) = http_client.post("/v1/feeds/read", first_segment.clone()).await;
    let mut resumption = first_segment.clone();
    for (history_id, expected_status) in
        [(Value::Null, 409), (json!("0"), 409), (body["error"]["history_id"].clone(), 200)]
    {
        resumption["history_id"] = history_id;
        assert_eq!(
            http_client.post("/v1/feeds/resume", resumption.clone()).await.0,
            expected_status
        );
    }
    assert_eq!(http_client.post("/v1/feeds/read", first_segment).await.0, 200);
    let (status, body) = http_client.post("/v1/feeds/read", second_segment).await;
    assert_eq!((status, &body["error"]["code"]), (409, &json!("feed_suspended")), "{body}");
    let addresses = target.get_addresses().join(",");
    assert_command_fails(&["feed", "read", NAME, "--cluster", &addresses], "feed resume").await;
    assert_command_fails(&["feed", "resume", "absent", "--cluster", &addresses], "not exist").await;

    resume_feed(&target, NAME).await;
    let change: Value = run_on_cluster(&target, &["feed", "read", NAME]).await.parse().unwrap();
    assert_eq!(change["key"], "kept");
}
