//! The commands of a standby cluster. The simulator covers faults during them.

use std::process::Stdio;

use serde_json::Value;
use stampede_client::Transaction;
use tokio::process::{Child, Command};

use crate::harness::{
    EXECUTABLE, TestCluster, assert_command_fails, read_counter, run_on_cluster, wait_until,
};

const KEYS: [&str; 4] = ["a", "b", "c", "d"];

pub fn spawn_follower(source: &str, standby: &str) -> Child {
    let mut command = Command::new(EXECUTABLE);
    command.args(["standby", "--source", source, "--cluster", standby]);
    command.stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap()
}

pub async fn run_standby_command(cluster: &TestCluster, arguments: &[&str]) -> Value {
    let output = run_on_cluster(cluster, &[&["standby"], arguments, &["--json"]].concat()).await;
    serde_json::from_str(&output).unwrap()
}

/// Increments all counters in `source`, and waits until `standby` has that commit.
async fn replicate_increments(source: &TestCluster, standby: &TestCluster) {
    let mut transaction = Transaction::new();
    for key in KEYS {
        transaction.update(("counters", key)).add("count", 1);
    }
    let timestamp = source.connect().await.execute(&transaction).await.unwrap().timestamp;
    wait_until("the standby has the commit", async || {
        let status = run_standby_command(standby, &["status"]).await;
        status["cut"].as_str().is_some_and(|cut| cut.parse::<u64>().unwrap() >= timestamp.0)
    })
    .await;
}

#[tokio::test]
async fn standby_is_promoted_without_its_source_and_then_switches_over_to_another() {
    let (mut first, mut second) = (TestCluster::start().await, TestCluster::start().await);
    let [first_addresses, second_addresses] =
        [&first, &second].map(|cluster| cluster.get_addresses().join(","));
    assert_command_fails(&["standby", "promote", "--cluster", &second_addresses], "not a standby")
        .await;
    let mut follower = spawn_follower(&first.get_addresses()[0], &second_addresses);
    replicate_increments(&first, &second).await;
    let swapped = ["standby", "--source", &second_addresses, "--cluster", &first_addresses];
    assert_command_fails(&swapped, "cannot become a standby").await;
    wait_until("the servers report the role and the lag", async || {
        run_on_cluster(&second, &["status"]).await.contains("standby status`\nlag: ")
            && second.read_metric(0, "standby_partitions").await > 0.0
            && (0.001..30.0).contains(&second.read_metric(0, "standby_lag_seconds").await)
    })
    .await;

    let promote = ["standby", "promote", "--cluster", &second_addresses];
    assert_command_fails(&promote, "is not fenced").await;
    let export = ["export", "--output", "-", "--cluster", &second_addresses];
    assert_command_fails(&export, "is a standby").await;

    follower.kill().await.unwrap();
    first.kill_server(0);
    // The standby has stored the addresses of all servers of its source.
    assert_command_fails(&promote, "is not fenced").await;
    second.kill_server(1);
    let follower = spawn_follower(&first_addresses, &second_addresses);
    replicate_increments(&first, &second).await;
    drop(first);
    let promotion = run_standby_command(&second, &["promote", "--source-stopped"]).await;
    assert_eq!(promotion["is_lossless"], false);
    assert_eq!(run_standby_command(&second, &["status"]).await["state"], "promoted");
    drop(follower);

    let third = TestCluster::start().await;
    let mut follower = spawn_follower(&second_addresses, &third.get_addresses().join(","));
    replicate_increments(&second, &third).await;
    let promotion =
        run_standby_command(&third, &["switchover", "--source", &second_addresses]).await;
    assert_eq!(promotion["is_lossless"], true);
    assert_eq!(run_standby_command(&third, &["promote"]).await, promotion);
    assert!(follower.wait().await.unwrap().success());
    let client = third.connect().await;
    for key in KEYS {
        assert_eq!(read_counter(&client, key).await, Ok(3));
    }
    assert_eq!(run_standby_command(&second, &["status"]).await["state"], "fenced");
    assert_command_fails(&["standby", "unfence", "--cluster", &second_addresses], "has claimed")
        .await;
    run_standby_command(&second, &["unfence", "--force"]).await;
    for action in ["fence", "unfence"] {
        run_standby_command(&third, &[action]).await;
    }
    let retirement = ["retire-source", "--cluster", &third.get_addresses().join(",")];
    assert_command_fails(&retirement, "is not fenced").await;
    // Most of these addresses are retired.
    let source_flag = format!("--source={first_addresses},{}", second.get_addresses()[0]);
    assert_command_fails(&[&retirement[..], &[&source_flag]].concat(), "is not fenced").await;
    assert_eq!(read_counter(&second.connect().await, KEYS[0]).await, Ok(3));
}

#[tokio::test]
async fn claimed_source_refuses_exports_and_ends_the_following_of_another_standby() {
    let (source, standby, other) =
        tokio::join!(TestCluster::start(), TestCluster::start(), TestCluster::start());
    let [addresses, standby_addresses, other_addresses] =
        [&source, &standby, &other].map(|cluster| cluster.get_addresses().join(","));
    let _follower = spawn_follower(&addresses, &standby_addresses);
    let mut other_follower = spawn_follower(&addresses, &other_addresses);
    replicate_increments(&source, &other).await;
    replicate_increments(&source, &standby).await;
    let export = ["export", "--output", "-", "--table", "counters", "--cluster", &addresses];
    run_standby_command(&source, &["fence"]).await;
    assert_eq!(run_on_cluster(&source, &export[..5]).await.lines().count(), KEYS.len());

    run_standby_command(&standby, &["switchover", "--source", &addresses]).await;
    assert_command_fails(&export, "has the current data").await;
    let whole_export = ["export", "--output", "-", "--cluster", &addresses];
    assert_command_fails(&whole_export, "has the current data").await;
    assert!(!other_follower.wait().await.unwrap().success());
    drop(source);
    let promote = ["standby", "promote", "--source-stopped", "--cluster", &other_addresses];
    assert_command_fails(&promote, "has claimed").await;
}

#[tokio::test]
async fn promotion_with_a_wrong_source_does_not_claim_an_unrelated_cluster() {
    let (source, standby, other) =
        tokio::join!(TestCluster::start(), TestCluster::start(), TestCluster::start());
    let [addresses, standby_addresses, other_addresses] =
        [&source, &standby, &other].map(|cluster| cluster.get_addresses().join(","));
    let _follower = spawn_follower(&addresses, &standby_addresses);
    replicate_increments(&source, &standby).await;
    drop(source);
    run_standby_command(&other, &["fence"]).await;
    let promote = ["standby", "promote", "--source-stopped", "--cluster", &standby_addresses];
    let wrong_promote = [&promote[..], &["--source", &other_addresses]].concat();
    assert_command_fails(&wrong_promote, "shares no history").await;
    run_standby_command(&other, &["unfence"]).await;
}

#[tokio::test]
async fn standby_keeps_following_during_a_forced_unfence_of_its_source() {
    let (source, standby) = tokio::join!(TestCluster::start(), TestCluster::start());
    let _follower =
        spawn_follower(&source.get_addresses().join(","), &standby.get_addresses().join(","));
    replicate_increments(&source, &standby).await;
    run_standby_command(&source, &["fence"]).await;
    run_standby_command(&source, &["unfence", "--force"]).await;
    replicate_increments(&source, &standby).await;
    drop(source);
    run_standby_command(&standby, &["promote", "--source-stopped"]).await;
    assert_eq!(read_counter(&standby.connect().await, KEYS[0]).await, Ok(2));
}
