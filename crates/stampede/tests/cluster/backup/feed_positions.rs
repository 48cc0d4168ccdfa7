//! The feed of a backup that was taken under load.

use std::collections::BTreeMap;

use serde_json::Value;

use super::{CheckoutLoad, get_path};
use crate::harness::{TestCluster, run_on_cluster};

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
    let changes = read_changes(&target).await;
    assert!(!changes.is_empty());
    for (row_name, change) in changes {
        assert_eq!(change, source_changes[&row_name]);
    }
    assert!(read_changes(&target).await.is_empty());
}
