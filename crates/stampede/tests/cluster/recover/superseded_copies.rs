//! A recovery from copies that an earlier one has left out.

use serde_json::Value;

use crate::harness::{TestCluster, run_command, run_on_cluster, wait_until};

/// Returns the ids of the partitions that need a flag in the JSON `output` of `recover`.
fn list_forced_partitions(output: &[u8]) -> Vec<Value> {
    let output: Value = serde_json::from_slice(output).unwrap();
    let plans = output["plan"]["partitions"].as_array().unwrap().iter();
    let forced = plans.filter(|plan| !plan["continuation"].is_null());
    forced.map(|plan| plan["partition"].clone()).collect()
}

#[tokio::test]
async fn recovery_covers_the_lineages_that_only_the_planner_knows() {
    let mut cluster = TestCluster::start_with(|options| {
        (options.server_count, options.partition_count) = (5, 32);
    })
    .await;
    cluster.kill_all();
    (2..5).for_each(|index| cluster.restart_server(index).unwrap());
    (0..2).for_each(|_| _ = cluster.add_server().unwrap());
    run_on_cluster(&cluster, &["recover", "--accept-data-loss", "--yes"]).await;
    let client = cluster.connect().await;
    wait_until("the planner has every route", async || {
        client.get_cluster_status().await.is_ok_and(|status| {
            status.planner.is_some()
                && status.partitions.iter().all(|partition| partition.primary.is_some())
        })
    })
    .await;
    client.set_balancing_paused(true).await.unwrap();

    cluster.kill_all();
    [0, 1, 4].into_iter().for_each(|index| cluster.restart_server(index).unwrap());
    let addresses = cluster.get_addresses().join(",");
    let output =
        run_command(&["recover", "--accept-data-loss", "--yes", "--json", "--cluster", &addresses])
            .await;
    assert!(!output.stdout.is_empty(), "{output:?}");
    let recovered = list_forced_partitions(&output.stdout);
    wait_until("no recovered partition needs a flag", async || {
        let plan = run_on_cluster(&cluster, &["recover", "--json"]).await;
        list_forced_partitions(plan.as_bytes()).iter().all(|id| !recovered.contains(id))
    })
    .await;
}
