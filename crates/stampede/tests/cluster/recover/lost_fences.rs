//! Lossy recoveries from a copy that precedes a fence or a forced unfence.

use stampede_backup::standby::ClusterRoles;
use stampede_protocol::id::ServerId;

use super::iterate_keys;
use crate::harness::{TEST_TIMEOUT, TestCluster, run_on_cluster, wait_until};
use crate::standby::{run_standby_command, spawn_follower};

/// Starts `server_count` servers, and stops the third, whose copies then miss all later entries.
async fn start_with_stopped_server(server_count: usize) -> TestCluster {
    let mut cluster = TestCluster::start_with(|options| {
        options.server_count = server_count;
        options.server_arguments = vec!["--repair-delay-ms=600000".to_owned()];
    })
    .await;
    cluster.wait_until_ready(TEST_TIMEOUT).await.unwrap();
    let routes = cluster.connect().await.get_routing().await.unwrap().routes;
    assert!(routes[1..].iter().any(|route| !route.replicas.contains(&ServerId(4))), "{routes:?}");
    // A graceful stop syncs every copy.
    cluster.shut_down().await;
    (0..server_count).for_each(|index| cluster.restart_server(index).unwrap());
    cluster.wait_until_ready(TEST_TIMEOUT).await.unwrap();
    cluster.kill_server(2);
    cluster
}

/// Loses the first two servers, and recovers with the third. Returns the output of the command.
async fn recover_from_stopped_server(cluster: &mut TestCluster) -> String {
    (0..2).for_each(|index| cluster.kill_server(index));
    std::fs::remove_dir_all(&cluster.get_servers()[1].data_dir).unwrap();
    (1..3).for_each(|index| cluster.restart_server(index).unwrap());
    wait_until("every partition needs a forced recovery", async || {
        let output = run_on_cluster(cluster, &["recover", "--json"]).await;
        let plan = &serde_json::from_str::<serde_json::Value>(&output).unwrap()["plan"];
        let partitions = plan["partitions"].as_array().unwrap().iter();
        plan["partition_count"] == partitions.filter(|plan| plan["remedy"] != "wait").count()
            && plan["unreachable_servers"] == serde_json::json!([1])
    })
    .await;
    run_on_cluster(cluster, &["recover", "--accept-data-loss", "--yes"]).await
}

/// Switches over from a source of `server_count` servers, recovers it, and asserts that every fence is claimed.
async fn assert_fences_survive_recovery(server_count: usize) {
    let (mut source, standby) =
        tokio::join!(start_with_stopped_server(server_count), TestCluster::start());
    let addresses = source.get_addresses().join(",");
    let _follower = spawn_follower(&addresses, &standby.get_addresses().join(","));
    wait_until("the standby has a cut", async || {
        run_standby_command(&standby, &["status"]).await["cut"].is_string()
    })
    .await;
    run_standby_command(&standby, &["switchover", "--source", &addresses]).await;
    let output = recover_from_stopped_server(&mut source).await;
    assert!(output.contains("serves beside its successor"), "{output}");
    let roles = ClusterRoles::fetch_roles(&source.connect().await).await.unwrap();
    assert!(roles.0.iter().all(|report| report.successor.is_some()), "a claimed fence is lost");
}

#[tokio::test]
async fn recovery_restores_a_claimed_fence_that_another_partition_has() {
    assert_fences_survive_recovery(4).await;
}

/// No fix is possible. See `journal/bugs/release-0.3.0/recovery-from-before-a-fence.md`.
#[tokio::test]
#[should_panic(expected = "a claimed fence is lost")]
async fn recovery_keeps_a_claimed_fence_that_no_surviving_copy_has() {
    assert_fences_survive_recovery(3).await;
}

/// Increments a counter in every partition, and returns the versions.
async fn increment_and_read_versions(cluster: &TestCluster) -> Vec<u64> {
    let (client, mut versions) = (cluster.connect().await, Vec::new());
    for key in iterate_keys() {
        versions.push(crate::backup::increment_and_read_version(&client, &key).await);
    }
    versions
}

#[tokio::test]
async fn recovery_continues_above_a_forced_unfence_that_another_partition_has() {
    let mut cluster = start_with_stopped_server(4).await;
    run_standby_command(&cluster, &["unfence", "--force"]).await;
    let old_versions = increment_and_read_versions(&cluster).await;
    recover_from_stopped_server(&mut cluster).await;
    for (old, new) in old_versions.into_iter().zip(increment_and_read_versions(&cluster).await) {
        assert!(old < new, "the version went from {old} to {new}");
    }
}
