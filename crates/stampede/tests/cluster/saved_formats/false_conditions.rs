//! Intents of 0.1.0 whose conditions are false under today's rules.

use serde_json::Value;

use super::FIXTURE_DIRECTORY;
use super::crashed_cluster::{install_fixture, start_empty_cluster};
use crate::backup::export_lines;
use crate::harness::{TestCluster, run_on_cluster};

const FIXTURE: &str = "format-4-false-conditions";
const PAIR_COUNT: usize = 16;

async fn assert_whole_transactions(cluster: &TestCluster) {
    let get_sold_count =
        |line: &String| serde_json::from_str::<Value>(line).unwrap()["row"]["sold"].as_i64();
    let sold_counts: Vec<_> = export_lines(cluster, &[]).await.iter().map(get_sold_count).collect();
    assert_eq!(sold_counts[..PAIR_COUNT], sold_counts[PAIR_COUNT..]);
    assert!(sold_counts.iter().any(|&count| count > Some(0)), "{sold_counts:?}");
}

#[tokio::test]
async fn directory_with_false_conditions_opens() {
    let mut cluster = install_fixture(FIXTURE).await;
    cluster.restart_all_and_wait().await;
    assert_whole_transactions(&cluster).await;
}

#[tokio::test]
async fn backup_with_false_conditions_is_restored() {
    let cluster = start_empty_cluster().await;
    let path = format!("{FIXTURE_DIRECTORY}/{FIXTURE}/backup");
    run_on_cluster(&cluster, &["restore", "--input", &path]).await;
    assert_whole_transactions(&cluster).await;
}
