//! Rolling upgrades to the test version, and starts that are refused for their release.
// Only a debug build has `--test-release`.
#![cfg(debug_assertions)]

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs;

use serde_json::{Value, json};

use stampede_protocol::cluster_version::{ClusterVersion, ServerVersions, VersionRange};
use stampede_protocol::frame::decode;
use stampede_protocol::handshake::{Durability, ServerIdentity, create_hello_reply};
use stampede_protocol::id::{Incarnation, PartitionId};
use stampede_protocol::routing::ServerInfo;
use stampede_wal::{LogOptions, OsFileSystem, Recovery};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpListener;
use xxhash_rust::xxh3::xxh3_64;

use crate::bad_input::{encode_frame, read_body};
use crate::harness::{TestCluster, assert_command_fails, run_on_cluster, wait_until};
use crate::load::CounterLoad;
use crate::saved_formats::install_fixture;

const NEXT_RELEASE: Option<&str> = Some("next");

/// Sets the `--test-release` for the next start of the server `index`.
fn install_release(cluster: &mut TestCluster, index: usize, release: Option<&str>) {
    let command = cluster.get_command_mut(index);
    command.retain(|argument| !argument.starts_with("--test-release"));
    command.extend(release.map(|release| format!("--test-release={release}")));
}

async fn replace_release(cluster: &mut TestCluster, index: usize, release: Option<&str>) {
    assert!(cluster.stop_server(index).await.success());
    install_release(cluster, index, release);
    cluster.restart_and_wait(index).await;
}

async fn run_upgrade_command(cluster: &TestCluster, action: &str) -> Value {
    serde_json::from_str(&run_on_cluster(cluster, &["upgrade", action, "--json"]).await).unwrap()
}

/// Returns the hash of each file of the server `index`, except for its standard error.
fn hash_files(cluster: &TestCluster, index: usize) -> BTreeMap<OsString, u64> {
    let server = &cluster.get_servers()[index];
    let entries = fs::read_dir(&server.data_dir).unwrap().map(Result::unwrap);
    (entries.filter(|entry| entry.path() != server.get_log_path()))
        .map(|entry| (entry.file_name(), xxh3_64(&fs::read(entry.path()).unwrap())))
        .collect()
}

/// Asserts that the stopped server `index` fails with `expected_error`, and changes no file.
async fn assert_start_is_refused(cluster: &mut TestCluster, index: usize, expected_error: &str) {
    let hashes = hash_files(cluster, index);
    cluster.restart_server(index).unwrap();
    wait_until("the server exits", async || cluster.get_exit_status(index).is_some()).await;
    let log = cluster.read_log_tail(index);
    assert!(log.lines().last().unwrap().contains(expected_error), "{log}");
    assert_eq!(hash_files(cluster, index), hashes);
}

fn assert_no_frame_was_dropped(cluster: &TestCluster) {
    for server in cluster.get_servers() {
        assert!(!fs::read_to_string(server.get_log_path()).unwrap().contains("dropped a frame"));
    }
}

#[tokio::test]
async fn upgrade_rollback_and_interrupted_finalize_fail_no_request() {
    let mut cluster = TestCluster::start().await;
    let (client, addresses) = (cluster.connect().await, cluster.get_addresses().join(","));
    let load = CounterLoad::start(client.clone());
    for release in [NEXT_RELEASE, None, NEXT_RELEASE] {
        replace_release(&mut cluster, 0, release).await;
        let arguments = ["upgrade", "finalize", "--cluster", &addresses];
        assert_command_fails(&arguments, "is blocked by").await;
        for index in 1..3 {
            load.wait_for_progress().await;
            replace_release(&mut cluster, index, release).await;
        }
    }
    let status = run_upgrade_command(&cluster, "status").await;
    let versions = json!({"supported": VersionRange::TEST, "active": VersionRange::TEST.min});
    assert_eq!(status["servers"][0]["versions"], versions);
    assert_eq!(status["servers"][0]["release"], env!("CARGO_PKG_VERSION"));

    let finalization = tokio::spawn(async move { client.finalize_upgrade().await });
    let has_activated = |index| cluster.read_log_tail(index).contains("version activated");
    wait_until("a server has activated the version", async || (0..3).any(has_activated)).await;
    cluster.kill_all();
    cluster.restart_all_and_wait().await;
    finalization.abort();
    let status = run_upgrade_command(&cluster, "finalize").await;
    assert_eq!(status["active_version"], ClusterVersion::TEST.0);
    load.stop_and_audit().await;
    assert_no_frame_was_dropped(&cluster);
}

#[tokio::test]
async fn start_of_an_unsupported_release_changes_no_file() {
    for durability in [Durability::Disk, Durability::Memory] {
        let mut cluster = TestCluster::start_with(|options| options.durability = durability).await;
        let load = CounterLoad::start(cluster.connect().await);
        assert!(cluster.stop_server(0).await.success());
        install_release(&mut cluster, 0, Some("after-next"));
        assert_start_is_refused(&mut cluster, 0, "upgrade to the release in between").await;

        // Server 1 keeps its directory aside, and continues with an empty one.
        let data_directory = cluster.get_servers()[0].data_dir.clone();
        let old_directory = data_directory.with_extension("old");
        fs::rename(&data_directory, &old_directory).unwrap();
        fs::create_dir(&data_directory).unwrap();
        install_release(&mut cluster, 0, NEXT_RELEASE);
        cluster.restart_and_wait(0).await;
        for index in 1..3 {
            replace_release(&mut cluster, index, NEXT_RELEASE).await;
        }
        run_upgrade_command(&cluster, "finalize").await;

        assert!(cluster.stop_server(0).await.success());
        install_release(&mut cluster, 0, None);
        assert_start_is_refused(&mut cluster, 0, "cannot be rolled back").await;
        fs::remove_dir_all(&data_directory).unwrap();
        fs::rename(&old_directory, &data_directory).unwrap();
        assert_start_is_refused(&mut cluster, 0, "cannot be rolled back").await;
        install_release(&mut cluster, 0, NEXT_RELEASE);
        cluster.restart_and_wait(0).await;
        load.stop_and_audit().await;
        assert_no_frame_was_dropped(&cluster);
    }
}

/// Answers the handshakes on `listener` with `identity`.
async fn act_as_server(listener: TcpListener, identity: ServerIdentity) {
    while let Ok((mut socket, _)) = listener.accept().await {
        read_body(&mut socket).await;
        socket
            .write_all(&encode_frame(PartitionId::NONE, &create_hello_reply(&identity)))
            .await
            .ok();
    }
}

#[tokio::test]
async fn directory_of_cluster_version_1_opens_only_after_a_full_stop() {
    let mut cluster = install_fixture("release-0.2.0").await;
    let peer = &cluster.get_servers()[1];
    let file_system = OsFileSystem::open(&peer.data_dir).unwrap();
    let recovery = Recovery::open(file_system, LogOptions::new(true, 0)).unwrap();
    let version = ClusterVersion(1);
    let identity = ServerIdentity {
        info: ServerInfo { id: peer.id, address: peer.address.clone(), ..Default::default() },
        incarnation: Incarnation(1),
        cluster: Some(decode(recovery.get_cluster_record().unwrap()).unwrap()),
        durability: Durability::Disk,
        versions: ServerVersions {
            supported: VersionRange { min: version, max: version },
            active: version,
        },
        clock: None,
    };
    drop(recovery);
    let listener = TcpListener::bind(&peer.address).await.unwrap();
    let earlier_server = tokio::spawn(act_as_server(listener, identity));
    assert_start_is_refused(&mut cluster, 0, "cluster version 1 is active").await;
    earlier_server.abort();
    earlier_server.await.unwrap_err();

    cluster.restart_all_and_wait().await;
    let status = run_upgrade_command(&cluster, "status").await;
    assert_eq!(status["active_version"], ClusterVersion::SECOND.0);
}
