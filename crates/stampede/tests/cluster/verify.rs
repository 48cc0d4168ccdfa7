//! `verify`, with a copy whose log holds another value under valid checksums, and with a split partition.

use std::path::Path;

use serde_json::{Value, json};
use stampede_client::{Client, ClientOptions, Transaction};
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_wal::{DiskBatch, EncodedBatch, LogOptions, OsFileSystem, Record, Recovery};

use crate::harness::{
    PARTITION_COUNT, TEST_TIMEOUT, TestCluster, assert_command_fails, create_increment,
    run_command, run_on_cluster, wait_until,
};

/// Rewrites the log in `directory` with the last byte of each occurrence of `text` changed.
fn corrupt_log(directory: &Path, text: &[u8]) {
    let open_recovery = || {
        Recovery::open(OsFileSystem::open(directory).unwrap(), LogOptions::new(true, 1)).unwrap()
    };
    let mut recovery = open_recovery();
    let mut records = Vec::new();
    let mut add_frame = |Record { partition, body }: Record<'_>| {
        records.extend((body.len() as u32).to_le_bytes());
        records.extend(partition.0.to_le_bytes());
        records.extend(body);
    };
    recovery.replay(|segment| segment.iterate_records().for_each(&mut add_frame)).unwrap();
    while let Some(offset) = records.windows(text.len()).position(|window| window == text) {
        records[offset + text.len() - 1] ^= 1;
    }
    drop(recovery);
    for entry in std::fs::read_dir(directory).unwrap().map(Result::unwrap) {
        let name = entry.file_name().into_string().unwrap();
        if name.starts_with("wal-") || name.starts_with("manifest") {
            std::fs::remove_file(entry.path()).unwrap();
        }
    }
    let mut recovery = open_recovery();
    recovery.replay(drop).unwrap();
    let mut log = recovery.finish().unwrap();
    log.append_batch(
        0,
        EncodedBatch::new(DiskBatch { sequence: 1, records, ..DiskBatch::default() }),
    );
    log.close().unwrap();
}

#[tokio::test]
async fn a_diverged_copy_is_reported_and_rebuilt() {
    let mut cluster = TestCluster::start().await;
    let address = cluster.get_addresses()[1].clone();
    let mut transaction = Transaction::new();
    transaction.update(("orders", "key")).set("address", "12 Harbour Street");
    cluster.connect().await.execute(&transaction).await.unwrap();
    let all_equal = "17 partitions have three equal copies\n";
    assert_eq!(run_on_cluster(&cluster, &["verify"]).await, all_equal);
    assert_command_fails(&["verify", "16", "--cluster", &address], "partition 16").await;

    assert!(cluster.stop_server(0).await.success());
    let arguments = ["verify", "--timeout", "0", "--cluster", &address];
    assert_command_fails(&arguments, "17 of 17 partitions failed the comparison").await;

    corrupt_log(&cluster.get_servers()[0].data_dir, b"12 Harbour Street");
    cluster.restart_and_wait(0).await;
    let output = run_command(&["verify", "--json", "--cluster", &address]).await;
    let copy = json!({
        "partition": PartitionId::from_key(b"key", PARTITION_COUNT),
        "server": cluster.get_servers()[0].id,
    });
    let expected = json!({"equal_count": 16, "diverged": [copy], "no_majority": [], "not_compared": [], "split": []});
    assert_eq!(serde_json::from_slice::<Value>(&output.stdout).unwrap(), expected);
    assert_eq!(output.status.code(), Some(1));
    assert_eq!(run_on_cluster(&cluster, &["verify"]).await, all_equal);
}

/// Makes `servers` the members of `partition`.
async fn move_copies(client: &Client, partition: PartitionId, servers: &[ServerId]) {
    wait_until("the partition has moved", async || {
        let status = client.get_cluster_status().await.unwrap();
        let members =
            &status.iterate_partitions().find(|known| known.id == partition).unwrap().replicas;
        let Some(&missing) = servers.iter().find(|server| !members.contains(server)) else {
            return members.len() == servers.len();
        };
        // A move replaces the primary.
        let surplus = members.iter().copied().find(|member| !servers.contains(member));
        for target in surplus.into_iter().chain([missing]) {
            client.migrate_partition(partition, target, TEST_TIMEOUT).await.ok();
        }
        false
    })
    .await;
}

// Only a debug build has `--test-release`.
#[cfg(debug_assertions)]
#[tokio::test]
async fn two_groups_of_one_partition_are_reported() {
    let mut cluster = TestCluster::start_with(|options| {
        (options.server_count, options.worker_count, options.partition_count) = (6, 1, 1);
        // With a sequencer, the former members would lack its majority, and commit nothing.
        options.server_arguments.push("--test-release=previous".into());
    })
    .await;
    let ids = Vec::from_iter(cluster.get_servers().iter().map(|server| server.id));
    let directories = [0, 1, 2].map(|index| cluster.get_servers()[index].data_dir.clone());
    let client = cluster.connect().await;
    client.set_balancing_paused(true).await.unwrap();
    move_copies(&client, PartitionId::SYSTEM, &ids[3..]).await;
    move_copies(&client, PartitionId(0), &ids[..3]).await;
    cluster.wait_until_ready(TEST_TIMEOUT).await.unwrap();
    cluster.shut_down().await;
    for directory in &directories {
        std::fs::create_dir(directory.with_extension("old")).unwrap();
        for entry in std::fs::read_dir(directory).unwrap().map(Result::unwrap) {
            std::fs::copy(entry.path(), directory.with_extension("old").join(entry.file_name()))
                .unwrap();
        }
    }
    cluster.restart_all_and_wait().await;
    move_copies(&client, PartitionId(0), &ids[3..]).await;
    cluster.wait_until_ready(TEST_TIMEOUT).await.unwrap();

    // The former members start from their old directories while no member answers.
    (3..6).for_each(|index| cluster.pause_server(index));
    (0..3).for_each(|index| cluster.kill_server(index));
    for (index, directory) in directories.iter().enumerate() {
        std::fs::remove_dir_all(directory).unwrap();
        std::fs::rename(directory.with_extension("old"), directory).unwrap();
        cluster.restart_server(index).unwrap();
    }
    let old_client =
        Client::new(ClientOptions::new(cluster.get_addresses()[..3].to_vec())).unwrap();
    let increment = create_increment("key");
    wait_until("the old copies commit", async || old_client.execute(&increment).await.is_ok())
        .await;
    (3..6).for_each(|index| cluster.resume_server(index));

    let reason = "two groups serve it: servers [1, 2, 3] and [4, 5, 6]";
    wait_until("the status has both groups", async || {
        let status = client.get_cluster_status().await.unwrap();
        status.planner.is_some()
            && status.problems.iter().any(|problem| problem.advice.contains(reason))
    })
    .await;
    assert_command_fails(
        &["verify", "--cluster", &cluster.get_addresses()[3]],
        "1 of 2 partitions",
    )
    .await;
    let output = run_command(&["verify", "--json", "--cluster", &cluster.get_addresses()[0]]).await;
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(report["split"], json!([{"partition": 0, "reason": reason}]));
}
