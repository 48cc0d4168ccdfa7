//! `recover`, after failures that leave no quorum.

mod changed_addresses;
mod lost_fences;
mod moved_copies;
mod returned_servers;
mod superseded_copies;

use std::time::Instant;

use serde_json::Value;
use stampede_backup::recovery::{PartitionPlan, Remedy, force_recovery, plan_recovery};
use stampede_client::{Client, ClientOptions, ErrorCode, PartitionId, Status, StatusQuery, Target};
use stampede_protocol::client::RequestBody;
use stampede_protocol::id::ClientGeneration;
use stampede_protocol::transaction::TransactionRequest;

use crate::harness::{
    PARTITION_COUNT, TestCluster, assert_command_fails, create_increment, read_counter,
    run_on_cluster, wait_until,
};

/// Enough keys to cover every partition.
fn iterate_keys() -> impl Iterator<Item = String> {
    (0..100).map(|number| format!("key-{number}"))
}

async fn increment_counters(client: &Client) {
    for key in iterate_keys() {
        client.execute(&create_increment(&key)).await.unwrap();
    }
}

async fn assert_counters(client: &Client, expected: i64) {
    for key in iterate_keys() {
        assert_eq!(read_counter(client, &key).await.unwrap(), expected, "{key}");
    }
}

/// Waits until all partitions need `remedy` and `unreachable_count` servers do not answer.
pub async fn wait_for_plan(cluster: &TestCluster, remedy: &str, unreachable_count: usize) {
    wait_until(&format!("every partition needs {remedy}"), async || {
        let output = run_on_cluster(cluster, &["recover", "--json"]).await;
        let plan = &serde_json::from_str::<Value>(&output).unwrap()["plan"];
        let partitions = plan["partitions"].as_array().unwrap().iter();
        plan["partition_count"] == partitions.filter(|plan| plan["remedy"] == remedy).count()
            && plan["unreachable_servers"].as_array().unwrap().len() == unreachable_count
    })
    .await;
}

#[tokio::test]
async fn trusting_two_disks_loses_nothing_and_the_third_server_rejoins() {
    let mut cluster = TestCluster::start().await;
    let old_client = cluster.connect().await;
    increment_counters(&old_client).await;
    let sent_at = Instant::now();
    let prepared = old_client.prepare(&create_increment("key-0")).await.unwrap();
    wait_until("no election is in progress", async || {
        let output = run_on_cluster(&cluster, &["recover", "--accept-data-loss"]).await;
        let is_electing = output.contains("by themselves") && output.ends_with("was changed.\n");
        assert!(is_electing || output == "All 17 partitions have a primary.\n", "{output}");
        !is_electing
    })
    .await;
    cluster.kill_all();
    (1..3).for_each(|index| cluster.restart_server(index).unwrap());
    wait_for_plan(&cluster, "trust_disks", 1).await;
    let output = run_on_cluster(&cluster, &["recover", "--trust-disks", "--dry-run"]).await;
    assert!(output.contains("17 partitions need --trust-disks"), "{output}");
    assert!(output.ends_with("Nothing was changed.\n"), "{output}");

    run_on_cluster(&cluster, &["recover", "--trust-disks", "--yes"]).await;
    let client = cluster.connect().await;
    increment_counters(&client).await;
    for index in 1..3 {
        let has_started = async || cluster.fetch_path(index, "/startupz").await.unwrap().0 == 200;
        wait_until("the startup probe passes", has_started).await;
        assert_eq!(cluster.fetch_path(index, "/readyz").await.unwrap().0, 503);
    }

    // No outcome is lost, so an id and a key from before the recovery have a definite status.
    let id_query = StatusQuery::Id(prepared.get_id());
    let key_query = StatusQuery::Key {
        key: stampede_client::IdempotencyKey::new("unsent").with_scope(""),
        age: Some(sent_at.elapsed()),
    };
    for query in [id_query, key_query] {
        let status = client.get_status(query).await;
        assert!(matches!(status, Ok(Status::Aborted { .. })), "{status:?}");
    }
    assert_eq!(prepared.execute(None).await.unwrap_err().error.code, ErrorCode::Cancelled);

    cluster.restart_and_wait(0).await;
    cluster.kill_server(1);
    assert_counters(&client, 2).await;
}

#[tokio::test]
async fn a_single_stale_copy_continues_only_if_data_loss_is_accepted() {
    let mut cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    increment_counters(&client).await;
    assert!(cluster.stop_server(0).await.success());
    let lost_id = client.execute(&create_increment("lost")).await.unwrap().transaction_id.unwrap();
    cluster.kill_all();
    std::fs::remove_dir_all(&cluster.get_servers()[1].data_dir).unwrap();
    cluster.restart_server(0).unwrap();
    wait_for_plan(&cluster, "start_server", 2).await;
    cluster.restart_server(1).unwrap();
    wait_for_plan(&cluster, "accept_data_loss", 1).await;
    let trust_disks =
        ["recover", "--trust-disks", "--yes", "--cluster", &cluster.get_addresses()[0]];
    assert_command_fails(&trust_disks, "17 partitions are still unavailable").await;

    let unconfirmed = ["recover", "--accept-data-loss", "--cluster", &cluster.get_addresses()[0]];
    assert_command_fails(&unconfirmed, "Pass --yes").await;

    let output = run_on_cluster(&cluster, &["recover", "--accept-data-loss", "--yes"]).await;
    assert!(output.contains("these servers must be emptied: 3."), "{output}");
    assert!(output.contains("empty their data directories before they run again: 3."), "{output}");
    for index in 0..2 {
        let has_started = async || cluster.fetch_path(index, "/startupz").await.unwrap().0 == 200;
        wait_until("the startup probe passes", has_started).await;
    }
    let client = cluster.connect().await;
    assert_eq!(
        client.get_status(StatusQuery::Id(lost_id)).await,
        Ok(Status::Expired { covered_period: None })
    );
    increment_counters(&client).await;
    // The old generation's longer log must not return with its server.
    cluster.restart_and_wait(2).await;
    cluster.kill_server(0);
    assert_counters(&client, 2).await;
    assert_eq!(read_counter(&client, "lost").await.unwrap(), 0);
}

#[tokio::test]
async fn ids_from_hours_after_the_surviving_copy_are_expired_and_never_commit() {
    let mut cluster = TestCluster::start().await;
    let (client, increment) = (cluster.connect().await, create_increment("counter"));
    let first_id =
        client.execute(&create_increment("first")).await.unwrap().transaction_id.unwrap();
    assert!(cluster.stop_server(0).await.success());
    let generation = ClientGeneration(first_id.generation.0 + 200);
    client.advance_client_generation(generation).await.unwrap();
    let mut client = client;
    wait_until("a client has the later generation", async || {
        client = cluster.connect().await;
        client.prepare(&increment).await.unwrap().get_id().generation >= generation
    })
    .await;
    let lost_id = client.execute(&increment).await.unwrap().transaction_id.unwrap();
    let prepared = client.prepare(&increment).await.unwrap();
    let status = client.get_status(StatusQuery::Id(prepared.get_id())).await;
    assert!(matches!(status, Ok(Status::Aborted { .. })), "{status:?}");
    cluster.kill_all();
    for server in &cluster.get_servers()[1..] {
        std::fs::remove_dir_all(&server.data_dir).unwrap();
    }
    (0..3).for_each(|index| cluster.restart_server(index).unwrap());
    wait_for_plan(&cluster, "accept_data_loss", 0).await;
    run_on_cluster(&cluster, &["recover", "--accept-data-loss", "--yes"]).await;

    let status = client.get_status(StatusQuery::Id(lost_id)).await;
    assert_eq!(status, Ok(Status::Expired { covered_period: None }));
    prepared.execute(None).await.unwrap_err();
    client.execute(&increment).await.unwrap();
    assert_eq!(read_counter(&client, "counter").await.unwrap(), 1);
}

#[tokio::test]
async fn no_earlier_key_is_aborted_after_any_partition_has_accepted_data_loss() {
    let mut cluster = TestCluster::start_with(|options| options.server_count = 5).await;
    let sent_at = Instant::now();
    let client = cluster.connect().await;
    lose_two_copies(&mut cluster, &client).await;
    run_on_cluster(&cluster, &["recover", "--accept-data-loss", "--yes"]).await;
    let client = cluster.connect().await;
    for key in iterate_keys() {
        let query = StatusQuery::Key {
            key: stampede_client::IdempotencyKey::new(key.as_str()).with_scope(""),
            age: Some(sent_at.elapsed()),
        };
        let status = client.get_status(query).await.unwrap();
        assert!(matches!(status, Status::Expired { .. }), "{key}: {status:?}");
    }
}

/// Kills two servers of partition 0, and waits until that blocks only the partitions that they share.
async fn lose_two_copies(cluster: &mut TestCluster, client: &Client) {
    let routing = client.get_routing().await.unwrap();
    for &id in &routing.get_route(PartitionId(0)).unwrap().replicas[..2] {
        let index = cluster.get_servers().iter().position(|server| server.id == id).unwrap();
        cluster.kill_server(index);
    }
    wait_until("only the partitions with two lost copies have no primary", async || {
        let plan = plan_recovery(&ClientOptions::new(cluster.get_addresses()), &|_, _, _| ())
            .await
            .unwrap();
        let is_lossy = |plan: &PartitionPlan| plan.remedy == Remedy::AcceptDataLoss;
        (1..PARTITION_COUNT.into()).contains(&plan.iterate_intact_partitions().count())
            && plan.partitions.iter().all(is_lossy)
    })
    .await;
}

#[tokio::test]
async fn data_loss_can_be_accepted_while_partitions_await_their_restore() {
    let mut cluster = TestCluster::start_with(|options| options.server_count = 5).await;
    let client = cluster.connect().await;
    let request = RequestBody::Transaction(TransactionRequest::SetAwaitingRestore {
        restore_id: Some(1),
        last_stream_id: None,
        expected_id: None,
    });
    for partition in (0..PARTITION_COUNT).map(PartitionId) {
        let is_closed = async || client.call(Target::Primary(partition), &request).await.is_ok();
        wait_until("the partition awaits its restore", is_closed).await;
    }
    lose_two_copies(&mut cluster, &client).await;
    let output = run_on_cluster(&cluster, &["recover", "--accept-data-loss", "--yes"]).await;
    assert!(output.contains("Recovered"), "{output}");
}

/// Asserts that a new client gets a definite status for a request that it has not sent.
pub async fn assert_new_id_is_aborted(cluster: &TestCluster) {
    let client = cluster.connect().await;
    let id = client.prepare(&create_increment("key")).await.unwrap().get_id();
    let status = client.get_status(StatusQuery::Id(id)).await;
    assert!(matches!(status, Ok(Status::Aborted { .. })), "{status:?}");
}

#[tokio::test]
async fn lossy_recovery_that_is_interrupted_after_its_elections_is_finished_by_a_repetition() {
    let mut cluster = TestCluster::start().await;
    cluster.kill_all();
    for server in &cluster.get_servers()[1..] {
        std::fs::remove_dir_all(&server.data_dir).unwrap();
    }
    (0..3).for_each(|index| cluster.restart_server(index).unwrap());
    wait_for_plan(&cluster, "accept_data_loss", 0).await;
    let options = ClientOptions::new(cluster.get_addresses());
    let plan = plan_recovery(&options, &|_, _, _| ()).await.unwrap();
    let client = plan.prepare_recovery(options).await.unwrap();
    let (plans, interruption) = (Vec::from_iter(&plan.partitions), tokio::sync::Notify::new());
    let report = |_, count, total_count| {
        if count == total_count {
            interruption.notify_one();
        }
    };
    tokio::select! {
        biased;
        () = interruption.notified() => {}
        result = force_recovery(&client, &plans, &report) => panic!("the recovery ended with {result:?}"),
    }
    run_on_cluster(&cluster, &["recover", "--accept-data-loss", "--yes"]).await;
    assert_new_id_is_aborted(&cluster).await;
}
