//! `balance spread`.

use std::collections::BTreeSet;

use serde_json::{Value, json};
use stampede_protocol::id::{PartitionId, ServerId};

use super::{add_cluster_flag, fetch_status};
use crate::harness::{
    PARTITION_COUNT, TestCluster, assert_command_fails, run_on_cluster, wait_until,
};

#[tokio::test]
async fn keys_of_one_server_are_spread_over_all_and_pinned() {
    let cluster = TestCluster::start_with(|options| options.worker_count = 1).await;
    run_on_cluster(&cluster, &["balance", "pause"]).await;
    let partitions = [0, 1, 2].map(PartitionId);
    let keys = partitions.map(|id| {
        let mut keys = (0..).map(|number| format!("sku {number}"));
        keys.find(|key| PartitionId::from_key(key.as_bytes(), PARTITION_COUNT) == id).unwrap()
    });
    for id in partitions {
        run_on_cluster(&cluster, &["migrate", &id.to_string(), "--to", "1"]).await;
    }
    wait_until("the cluster is healthy", async || fetch_status(&cluster).await.is_healthy()).await;
    let fetch_primaries = async || {
        let states = fetch_status(&cluster).await.partitions;
        BTreeSet::from_iter(
            states[..3].iter().map(|state| (state.primary.unwrap(), state.is_pinned)),
        )
    };
    let file = tempfile::NamedTempFile::new().unwrap();
    let path = file.path().to_str().unwrap();
    std::fs::write(path, format!("\u{feff}{}\r\n\r\n{}", keys[0], keys[1])).unwrap();
    let spread_keys = async |flag| {
        let arguments = ["balance", "spread", &keys[2], "--file", path, "--json", flag];
        serde_json::from_str::<Value>(&run_on_cluster(&cluster, &arguments).await).unwrap()
    };
    let plan = spread_keys("--dry-run").await;
    assert_eq!(plan["partitions"], json!(partitions));
    assert_eq!(fetch_primaries().await, [(ServerId(1), false)].into());
    assert_eq!(spread_keys("--pin").await, plan);
    assert_eq!(fetch_primaries().await, [1, 2, 3].map(|id| (ServerId(id), true)).into());
    assert_eq!(spread_keys("--dry-run").await["skipped_partitions"], json!(partitions));

    // The file is longer than the longest key, and no line ends with a line feed.
    std::fs::write(path, format!("{}\r{}\r", keys[0], keys[1]).repeat(1000)).unwrap();
    let plan = spread_keys("--dry-run").await;
    assert_eq!((&plan["key_count"], &plan["partitions"]), (&json!(2001), &json!(partitions)));

    let arguments = add_cluster_flag(&cluster, &format!("balance spread --file {path}"));
    for (text, expected) in [
        ("\n".to_owned(), "holds no key"),
        ("x".repeat(5000), "line 1 is longer"),
        (format!("a\r\nb\rc\n{}", "x".repeat(1025)), "line 4 is longer"),
    ] {
        std::fs::write(path, text).unwrap();
        assert_command_fails(&arguments, expected).await;
    }
}
