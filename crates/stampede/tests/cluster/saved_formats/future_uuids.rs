//! Release 0.1 committed UUID keys that were dated up to a minute ahead.

use std::fs::File;
use std::process::Stdio;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use stampede_client::{ErrorCode, TransactionOptions};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::{Child, Command};

use super::FIXTURE_DIRECTORY;
use crate::harness::{EXECUTABLE, TestCluster, create_increment, run_on_cluster};

pub fn format_uuid(time: SystemTime) -> String {
    let date_ms = time.duration_since(UNIX_EPOCH).unwrap().as_millis();
    format!("{:08x}-{:04x}-7000-8000-000000000000", date_ms >> 16, date_ms & 0xffff)
}

#[tokio::test]
async fn restore_of_an_earlier_release_refuses_the_uuids_that_its_source_may_have_committed() {
    let cluster = TestCluster::start_with(|options| options.partition_count = 8).await;
    let uuid = format_uuid(SystemTime::now() + Duration::from_secs(60));
    let path = format!("{FIXTURE_DIRECTORY}/format-5/backup");
    run_on_cluster(&cluster, &["restore", "--input", &path]).await;

    let (client, increment) = (cluster.connect().await, create_increment("charged"));
    let options = TransactionOptions::default().with_idempotency_key(uuid);
    let failure = client.execute_with(&increment, &options).await.unwrap_err();
    assert_eq!(failure.error.code, ErrorCode::KeyExpired, "{failure}");
    let generated_key = client.generate_key("ada").await.unwrap();
    client.execute_with(&increment, &options.with_idempotency_key(generated_key)).await.unwrap();
}

#[tokio::test]
async fn export_in_an_empty_cluster_expires_the_uuids_of_the_minute_after_it() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("rows.jsonl").display().to_string();
    std::fs::copy(format!("{FIXTURE_DIRECTORY}/format-1/rows.jsonl"), &path).unwrap();
    let increment = create_increment("charged");
    for (age_s, has_rows) in [(0, false), (61, false), (55, true)] {
        let cluster = TestCluster::start().await;
        let client = cluster.connect().await;
        if has_rows {
            client.execute(&increment).await.unwrap();
        }
        let export_time = SystemTime::now() - Duration::from_secs(age_s);
        File::open(&path).unwrap().set_modified(export_time).unwrap();
        run_on_cluster(&cluster, &["import", &path]).await;

        if has_rows {
            let key = format_uuid(export_time + Duration::from_secs(60));
            let options = TransactionOptions::default().with_idempotency_key(key);
            let failure = client.execute_with(&increment, &options).await.unwrap_err();
            assert_eq!(failure.error.code, ErrorCode::KeyExpired, "{failure}");
        }
        let is_expired = age_s == 0 && !has_rows;
        let key_time =
            if is_expired { export_time + Duration::from_secs(60) } else { SystemTime::now() };
        let options = TransactionOptions::default().with_idempotency_key(format_uuid(key_time));
        let failure = client.execute_with(&increment, &options).await.err();
        assert_eq!(
            failure.map(|failure| failure.error.code),
            is_expired.then_some(ErrorCode::KeyExpired),
            "age_s {age_s}, has_rows {has_rows}"
        );
    }
}

const EXPORT_LINE: &str = r#"{"table":"stock","key":"lamp","sort_key":"","row":{"available":5}}"#;

fn spawn_import(cluster: &TestCluster, stdin: Stdio) -> Child {
    let mut command = Command::new(EXECUTABLE);
    command.args(["import", "-", "--cluster", &cluster.get_addresses().join(",")]);
    command.stdin(stdin).stderr(Stdio::piped()).kill_on_drop(true).spawn().unwrap()
}

#[tokio::test]
async fn export_on_standard_input_has_the_age_of_its_file() {
    let cluster = TestCluster::start().await;
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, EXPORT_LINE).unwrap();
    file.as_file().set_modified(SystemTime::now() - Duration::from_secs(61)).unwrap();
    let import = spawn_import(&cluster, File::open(&file).unwrap().into());
    let output = import.wait_with_output().await.unwrap();
    assert!(!String::from_utf8_lossy(&output.stderr).contains("under a minute old"), "{output:?}");
    assert!(output.status.success(), "{output:?}");
    let options =
        TransactionOptions::default().with_idempotency_key(format_uuid(SystemTime::now()));
    cluster.connect().await.execute_with(&create_increment("charged"), &options).await.unwrap();
}

#[tokio::test]
async fn import_of_a_piped_export_waits_until_new_uuids_are_accepted() {
    let cluster = TestCluster::start().await;
    let mut import = spawn_import(&cluster, Stdio::piped());
    import.stdin.take().unwrap().write_all(EXPORT_LINE.as_bytes()).await.unwrap();
    let mut lines = BufReader::new(import.stderr.take().unwrap()).lines();
    while !lines.next_line().await.unwrap().expect("the import has ended").contains("waiting") {}

    let client = cluster.connect().await;
    assert!(client.get(("stock", "lamp")).await.unwrap().is_some());
    let has_exited = tokio::time::timeout(Duration::from_secs(1), import.wait()).await.is_ok();
    let options =
        TransactionOptions::default().with_idempotency_key(format_uuid(SystemTime::now()));
    let result = client.execute_with(&create_increment("charged"), &options).await;
    assert_eq!(has_exited, result.is_ok(), "{result:?}");
}
