//! The planner resumes its moves while `recover` still polls the copies that it has recovered.

use stampede_backup::recovery::{force_recovery, plan_recovery};
use stampede_protocol::handshake::AccessLevel;

use super::{assert_counters, increment_counters};
use crate::harness::{TEST_TIMEOUT, TestCluster, run_on_cluster, wait_until};

#[tokio::test]
async fn recovery_succeeds_after_a_drain_has_removed_the_recovered_copy() {
    let mut cluster = TestCluster::start().await;
    increment_counters(&cluster.connect().await).await;
    cluster.kill_all();
    (1..3).for_each(|index| cluster.restart_server(index).unwrap());
    super::wait_for_plan(&cluster, "trust_disks", 1).await;
    let options = cluster.create_client_options(AccessLevel::Admin);
    let plan = plan_recovery(&options, &|_, _, _| {}).await.unwrap();
    let (plans, client) = (Vec::from_iter(&plan.partitions), cluster.connect().await);
    force_recovery(&client, &plans, &|_, _, _| {}).await.unwrap();

    cluster.restart_server(0).unwrap();
    cluster.add_server().unwrap();
    cluster.wait_until_ready(TEST_TIMEOUT).await.unwrap();
    let server = plans[0].continuation.as_ref().unwrap().server;
    run_on_cluster(&cluster, &["drain", &server.to_string()]).await;
    let is_empty = async || cluster.read_metric(server.0 as usize - 1, "replicas").await == 0.0;
    wait_until("the drained server has deleted its copies", is_empty).await;
    // This call sends the requests of a command whose polls were slower than the drain.
    force_recovery(&client, &plans, &|_, _, _| {}).await.unwrap();
    assert_counters(&client, 1).await;
}
