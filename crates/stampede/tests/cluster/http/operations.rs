//! The status of the cluster, migration and the probes.

use serde_json::{Value, json};
use stampede_protocol::cluster_version::VersionRange;
use stampede_protocol::id::PartitionId;

use super::{HttpClient, assert_error};
use crate::harness::{PARTITION_COUNT, TestCluster, wait_until};

#[tokio::test]
async fn status_shows_a_migration() {
    let cluster = TestCluster::start().await;
    let http = HttpClient::connect(&cluster, 0).await;
    let mut status = Value::Null;
    wait_until("partition 3 is healthy", async || {
        status = http.get("/v1/cluster").await.1;
        status["partitions"][3]["state"] == "healthy"
    })
    .await;
    assert_eq!(status["partitions"].as_array().unwrap().len(), usize::from(PARTITION_COUNT));
    let partition = &status["partitions"][3];
    let mut replicas = partition["replicas"].as_array().unwrap().iter();
    let target = replicas.find(|server| **server != partition["primary"]).unwrap();
    let moved = http.post("/v1/partitions/3/migrate", json!({"to": target})).await;
    assert_eq!(moved, (200, json!({"partition": 3, "primary": target})));
    assert_eq!(http.get("/v1/cluster").await.1["partitions"][3]["primary"], *target);

    for (partition, to, expected_text) in [
        ("3", &json!(99), "99"),
        ("999", target, "999"),
        ("x", target, "partition"),
        ("3", &json!("one"), "to: invalid type"),
    ] {
        let response =
            http.post(&format!("/v1/partitions/{partition}/migrate"), json!({"to": to})).await;
        assert_error(&response, (400, "invalid_request"), expected_text);
    }
}

#[tokio::test]
async fn finalize_without_an_upgrade_returns_the_active_version() {
    let cluster = TestCluster::start().await;
    let http = HttpClient::connect(&cluster, 0).await;
    for (code, status) in
        [http.get("/v1/upgrade").await, http.post("/v1/upgrade/finalize", json!({})).await]
    {
        assert_eq!(
            (code, &status["active_version"]),
            (200, &json!(VersionRange::SUPPORTED.max)),
            "{status}"
        );
        assert_eq!(status["servers"].as_array().unwrap().len(), 3);
    }
}

#[tokio::test]
async fn probes_and_locate_answer() {
    let cluster = TestCluster::start().await;
    let http = HttpClient::connect(&cluster, 1).await;
    assert_eq!(http.wait_for_readiness().await.0, 200);
    for path in ["/healthz", "/metrics", "/v1/latency", "/"] {
        assert_eq!(http.get(path).await.0, 200, "{path}");
    }
    let partition = PartitionId::from_key(b"east/sku 7+\xff", PARTITION_COUNT);
    let location = http.get("/v1/locate?key=east%2Fsku+7%2B%FF").await;
    assert_eq!(location, (200, json!({"partition": partition})));
    assert_error(&http.get("/v1/locate").await, (400, "invalid_request"), "`key`");
}

#[tokio::test]
async fn metrics_time_transactions_and_count_failures_by_cause() {
    let cluster = TestCluster::start().await;
    let http = HttpClient::connect(&cluster, 0).await;
    let insert = json!([{"op": "insert", "table": "t", "key": "k", "row": {}}]);
    assert_eq!(http.execute(insert.clone()).await.0, 200);
    assert_eq!(http.execute(insert).await.1["error"]["code"], "condition_failed");
    let sum_metric = async |name| {
        let mut sum = 0.0;
        for index in 0..3 {
            sum += cluster.read_metric(index, name).await;
        }
        sum
    };
    for (name, min_value) in [
        ("transaction_seconds_count", 2.0),
        ("transaction_stage_seconds_sum", 1e-6),
        (r#"failures_total{cause="condition_failed"}"#, 1.0),
        (r#"partitions{state="healthy"}"#, f64::from(PARTITION_COUNT + 1)),
    ] {
        wait_until(&format!("{name} is {min_value}"), async || sum_metric(name).await >= min_value)
            .await;
    }
}
