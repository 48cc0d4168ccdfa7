//! The unreachable servers return between the plan of a lossy recovery and its elections.

use stampede_backup::recovery::{Remedy, force_recovery, plan_recovery};
use stampede_protocol::handshake::AccessLevel;
use stampede_protocol::id::ServerId;

use super::{assert_counters, increment_counters};
use crate::harness::{TEST_TIMEOUT, TestCluster, wait_until};

#[tokio::test]
async fn servers_that_return_before_the_elections_are_not_listed_as_servers_to_empty() {
    let mut cluster = TestCluster::start_with(|options| options.server_count = 5).await;
    increment_counters(&cluster.connect().await).await;
    (3..5).for_each(|index| cluster.kill_server(index));
    let options = cluster.create_client_options(AccessLevel::Admin);
    let create_plan = async || plan_recovery(&options, &|_, _, _| {}).await.unwrap();
    let mut plan = create_plan().await;
    wait_until("the plan lists the killed servers as servers to empty", async || {
        plan = create_plan().await;
        plan.list_servers_to_empty(&plan.partitions, &[]) == [ServerId(4), ServerId(5)]
    })
    .await;

    (3..5).for_each(|index| cluster.restart_server(index).unwrap());
    cluster.wait_until_ready(TEST_TIMEOUT).await.unwrap();
    let client = cluster.connect().await;
    let lossy_plans =
        Vec::from_iter(plan.partitions.iter().filter(|plan| plan.remedy == Remedy::AcceptDataLoss));
    let outcome = force_recovery(&client, &lossy_plans, &|_, _, _| {}).await.unwrap();
    assert_eq!((outcome.recovered.len(), outcome.resumed.len()), (0, lossy_plans.len()));
    assert_eq!(plan.list_servers_to_empty(&outcome.recovered, &outcome.resumed), []);
    // One resumed partition needs them, even if all others were recovered without them.
    assert_eq!(plan.list_servers_to_empty(&plan.partitions, &outcome.resumed[..1]), []);
    assert_counters(&client, 1).await;
}
