//! What a client is told about an idempotency key.

use std::time::{Duration, Instant};

use stampede_client::{
    Client, Error, ErrorCode, Failure, IdempotencyKey, Status, StatusQuery, TransactionOptions,
};

use crate::harness::{
    PARTITION_COUNT, TestCluster, assert_command_fails, create_increment, run_on_cluster,
    wait_until,
};

fn create_options(key: impl Into<IdempotencyKey>) -> TransactionOptions {
    TransactionOptions::default().with_idempotency_key(key)
}

async fn get_status(
    client: &Client,
    key: impl Into<IdempotencyKey>,
    sent_at: Option<Instant>,
) -> Status {
    let age = sent_at.map(|sent_at| sent_at.elapsed());
    client.get_status(StatusQuery::Key { key: key.into().with_scope(""), age }).await.unwrap()
}

async fn assert_only_later_keys_are_aborted(client: &Client, payment_sent_at: Option<Instant>) {
    let status = get_status(client, "payment", payment_sent_at).await;
    assert!(matches!(status, Status::Expired { covered_period: Some(_) }), "{status:?}");
    wait_until("a later key is aborted", async || {
        matches!(get_status(client, "new", Some(Instant::now())).await, Status::Aborted { .. })
    })
    .await;
}

#[tokio::test]
async fn commit_after_a_backup_is_never_reported_as_aborted_by_the_restored_cluster() {
    let (source, directory) = (TestCluster::start().await, tempfile::tempdir().unwrap());
    let path = directory.path().join("backup").display().to_string();
    run_on_cluster(&source, &["backup", "--output", &path]).await;
    let (client, sent_at) = (source.connect().await, Some(Instant::now()));
    client.execute_with(&create_increment("charged"), &create_options("payment")).await.unwrap();

    let target = TestCluster::start().await;
    run_on_cluster(&target, &["restore", "--input", &path]).await;
    // The source still runs.
    let (target_client, later_sent_at) = (target.connect().await, Some(Instant::now()));
    for key in [IdempotencyKey::generate_name(), "later".to_owned()] {
        client.execute_with(&create_increment("charged"), &create_options(&*key)).await.unwrap();
        let status = get_status(&target_client, key, later_sent_at).await;
        assert!(matches!(status, Status::Expired { .. }), "{status:?}");
    }
    drop(source);
    assert_eq!(run_on_cluster(&target, &["retire-source"]).await.trim(), "retired the source");
    assert_only_later_keys_are_aborted(&target_client, sent_at).await;
}

#[tokio::test]
async fn retirement_is_refused_beside_a_running_successor_with_another_name() {
    let (source, successor, target) =
        tokio::join!(TestCluster::start(), TestCluster::start(), TestCluster::start());
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("backup").display().to_string();
    run_on_cluster(&source, &["backup", "--output", &path]).await;
    drop(source);
    let restore = ["restore", "--input", &path];
    tokio::join!(run_on_cluster(&successor, &restore), run_on_cluster(&target, &restore));
    let [successor_addresses, addresses] =
        [&successor, &target].map(|cluster| cluster.get_addresses().join(","));
    let retirement = ["retire-source", "--source", &successor_addresses, "--cluster", &addresses];
    assert_command_fails(&retirement, "is not fenced").await;
}

#[tokio::test]
async fn aborted_key_does_not_commit_after_a_restore_has_lost_its_cancellation() {
    let (source, target) = tokio::join!(TestCluster::start(), TestCluster::start());
    let (directory, client) = (tempfile::tempdir().unwrap(), source.connect().await);
    let path = directory.path().join("backup").display().to_string();
    run_on_cluster(&source, &["backup", "--output", &path]).await;
    let create_keys = async |client: &Client| {
        [client.generate_key("ada").await.unwrap(), IdempotencyKey::generate_name().into()]
    };
    let keys = create_keys(&client).await;
    for key in keys.clone() {
        assert!(matches!(get_status(&client, key, None).await, Status::Aborted { .. }));
    }
    run_on_cluster(&target, &["restore", "--input", &path]).await;
    let (client, increment) = (target.connect().await, create_increment("charged"));
    for (old_key, new_key) in keys.into_iter().zip(create_keys(&client).await) {
        let failure = client.execute_with(&increment, &create_options(old_key)).await.unwrap_err();
        assert_eq!(failure.error.code, ErrorCode::KeyExpired);
        client.execute_with(&increment, &create_options(new_key)).await.unwrap();
    }
}

#[tokio::test]
async fn new_cluster_aborts_no_earlier_commit_and_can_be_restored_after_a_query() {
    let (source, directory) = (TestCluster::start().await, tempfile::tempdir().unwrap());
    let path = directory.path().join("backup").display().to_string();
    let (client, key) = (source.connect().await, IdempotencyKey::generate_name());
    let commit = client.execute_with(&create_increment("charged"), &create_options(&*key)).await;
    let id = commit.unwrap().transaction_id.unwrap();
    run_on_cluster(&source, &["backup", "--output", &path]).await;
    let queries = [
        StatusQuery::Id(id),
        StatusQuery::Key { key: IdempotencyKey::from(key).with_scope(""), age: None },
    ];

    let mut later_id = None;
    for _ in 0..2 {
        let target = TestCluster::start().await;
        let client = target.connect().await;
        for query in queries.clone() {
            let status = client.get_status(query).await;
            assert!(matches!(status, Ok(Status::Expired { .. })), "{status:?}");
        }
        run_on_cluster(&target, &["restore", "--input", &path]).await;
        for query in queries.clone() {
            assert_eq!(client.get_status(query).await, Ok(Status::Committed));
        }
        // This id has committed in another restore of the same backup.
        if let Some(id) = later_id {
            let status = client.get_status(StatusQuery::Id(id)).await;
            assert_eq!(status, Ok(Status::Expired { covered_period: None }));
        }
        let client = target.connect().await;
        later_id = client.execute(&create_increment("charged")).await.unwrap().transaction_id;
    }
}

#[tokio::test]
async fn import_of_an_own_piped_export_expires_no_generated_key() {
    let (cluster, directory) = (TestCluster::start().await, tempfile::tempdir().unwrap());
    let path = directory.path().join("rows.jsonl").display().to_string();
    let client = cluster.connect().await;
    client.execute(&create_increment("charged")).await.unwrap();
    let (key, uuid) = (client.generate_key("ada").await.unwrap(), IdempotencyKey::generate_name());
    std::fs::write(&path, run_on_cluster(&cluster, &["export"]).await).unwrap();
    client.execute(&create_increment("charged")).await.unwrap();
    run_on_cluster(&cluster, &["import", &path, "--keep-keys"]).await;
    assert!(matches!(get_status(&client, &*uuid, None).await, Status::Aborted { .. }));
    run_on_cluster(&cluster, &["import", &path]).await;
    for key in [key, uuid.into(), client.generate_key("ada").await.unwrap()] {
        let status = get_status(&client, key, None).await;
        assert!(matches!(status, Status::Aborted { .. }), "{status:?}");
    }
}

#[tokio::test]
async fn key_of_a_rewritten_export_is_expired_and_does_not_commit_again() {
    let (source, target) = tokio::join!(TestCluster::start(), TestCluster::start());
    let (source_client, client) = (source.connect().await, target.connect().await);
    let (increment, directory) = (create_increment("charged"), tempfile::tempdir().unwrap());
    let path = directory.path().join("rows").display().to_string();
    client.execute_with(&increment, &create_options("earlier")).await.unwrap();
    for (rows, format) in [
        (r#"{"key": "a", "table": "t", "row": {}}"#, "--format=jsonl"),
        ("key,n\nb,1", "--table=t"),
    ] {
        let sent_at = Some(Instant::now());
        let dated_keys =
            [source_client.generate_key("").await.unwrap(), IdempotencyKey::generate_name().into()];
        for key in &dated_keys {
            source_client.execute_with(&increment, &create_options(key.clone())).await.unwrap();
        }
        std::fs::write(&path, rows).unwrap();
        run_on_cluster(&target, &["import", &path, format]).await;
        for key in dated_keys {
            let failure =
                client.execute_with(&increment, &create_options(key.clone())).await.unwrap_err();
            assert_eq!(failure.error.code, ErrorCode::KeyExpired);
            assert_eq!(
                get_status(&client, key, None).await,
                Status::Expired { covered_period: None }
            );
        }
        let status = get_status(&client, format, sent_at).await;
        assert!(matches!(status, Status::Expired { .. }), "{status:?}");
    }
}

#[tokio::test]
async fn exported_commit_is_never_reported_as_aborted_by_the_importing_cluster() {
    let (source, directory) = (TestCluster::start().await, tempfile::tempdir().unwrap());
    let path = directory.path().join("rows.jsonl").display().to_string();
    // The target is older than the commit, and has more rows than the export.
    let mut target = TestCluster::start().await;
    let target_client = target.connect().await;
    for key in ["a", "b"] {
        target_client.execute(&create_increment(key)).await.unwrap();
    }
    wait_until("the status counts the rows", async || {
        let status = target_client.get_cluster_status().await.unwrap();
        status.partitions[..PARTITION_COUNT.into()].iter().any(|status| status.row_count > 0)
    })
    .await;
    let (client, sent_at) = (source.connect().await, Some(Instant::now()));
    client.execute_with(&create_increment("charged"), &create_options("payment")).await.unwrap();
    run_on_cluster(&source, &["export", "--output", &path]).await;

    run_on_cluster(&target, &["import", &path]).await;
    target.kill_all();
    target.restart_all_and_wait().await;
    let status = get_status(&target.connect().await, "payment", sent_at).await;
    assert!(matches!(status, Status::Expired { .. }), "{status:?}");
    assert_eq!(run_on_cluster(&target, &["retire-source"]).await.trim(), "retired the source");
    assert_only_later_keys_are_aborted(&target.connect().await, sent_at).await;
}

#[tokio::test]
async fn cluster_that_an_export_has_filled_aborts_no_key_until_its_source_is_retired() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("rows.jsonl").display().to_string();
    for (sort_key_field, has_rows) in
        [(r#""sort_key":"","#, false), (r#""sort_key": "", "#, true), ("", false)]
    {
        let mut cluster = TestCluster::start().await;
        let format_line =
            |key| format!(r#"{{"table":"t","key":"{key}",{sort_key_field}"row":{{}}}}"#) + "\n";
        std::fs::write(&path, String::from_iter((0..200).map(format_line))).unwrap();
        if has_rows {
            run_on_cluster(&cluster, &["import", &path, "--keep-keys"]).await;
        }
        run_on_cluster(&cluster, &["import", &path]).await;
        cluster.kill_all();
        cluster.restart_all_and_wait().await;

        let (client, sent_at) = (cluster.connect().await, Some(Instant::now()));
        for key in [IdempotencyKey::generate_name(), "later".to_owned()] {
            let status = get_status(&client, key, sent_at).await;
            assert!(matches!(status, Status::Expired { .. }), "{sort_key_field}: {status:?}");
        }
        assert_eq!(run_on_cluster(&cluster, &["retire-source"]).await.trim(), "retired the source");
        assert_only_later_keys_are_aborted(&client, sent_at).await;
    }
}

#[tokio::test]
async fn export_that_was_converted_to_csv_aborts_no_key_of_its_source() {
    let (source, target) = tokio::join!(TestCluster::start(), TestCluster::start());
    let (client, directory) = (source.connect().await, tempfile::tempdir().unwrap());
    client.execute(&create_increment("charged")).await.unwrap();
    let row: serde_json::Value =
        serde_json::from_str(&run_on_cluster(&source, &["export", "--output", "-"]).await).unwrap();
    let path = directory.path().join("rows.csv").display().to_string();
    std::fs::write(&path, format!("key,count\n{},{}\n", row["key"], row["row"]["count"])).unwrap();
    let target_client = target.connect().await;
    target_client.execute(&create_increment("other")).await.unwrap();
    run_on_cluster(&target, &["import", &path, "--table", "counters"]).await;

    tokio::time::sleep(Duration::from_secs(1)).await;
    let sent_at = Some(Instant::now());
    for key in [IdempotencyKey::generate_name(), "later".to_owned()] {
        client.execute_with(&create_increment("charged"), &create_options(&*key)).await.unwrap();
        let status = get_status(&target_client, key, sent_at).await;
        assert!(matches!(status, Status::Expired { .. }), "{status:?}");
    }
    assert_eq!(run_on_cluster(&target, &["retire-source"]).await.trim(), "retired the source");
    assert_only_later_keys_are_aborted(&target_client, sent_at).await;
}

#[tokio::test]
async fn error_of_a_function_closes_its_key_unless_it_is_transient() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    let transact = async |key: &str, code: Option<ErrorCode>| {
        let logic =
            async |_| code.map_or(Ok(()), |code| Err(Failure::from(Error::new(code, "injected"))));
        client
            .transact_with(create_options(key), logic)
            .await
            .err()
            .map(|failure| failure.error.code)
    };
    for (key, code, expected_retry_code) in [
        ("transient", ErrorCode::Overloaded, None),
        ("permanent", ErrorCode::InvalidRequest, Some(ErrorCode::FunctionFailed)),
    ] {
        assert_eq!(transact(key, Some(code)).await, Some(code));
        assert_eq!(transact(key, None).await, expected_retry_code);
    }
}

#[tokio::test]
async fn commit_whose_key_has_expired_is_never_reported_as_aborted() {
    let cluster = TestCluster::start().await;
    let (client, sent_at) = (cluster.connect().await, Some(Instant::now()));
    let retention = Duration::from_secs(1);
    let options = create_options(IdempotencyKey::new("payment").with_retention(retention));
    client.execute_with(&create_increment("charged"), &options).await.unwrap();
    let has_expired = async || get_status(&client, "payment", sent_at).await != Status::Committed;
    wait_until("the key has expired", has_expired).await;
    // The queries do not know the retention, and meet the row that the first of them wrote.
    for sent_at in [sent_at, None] {
        let status = get_status(&client, "payment", sent_at).await;
        assert!(matches!(status, Status::Expired { .. }), "{status:?}");
    }
    let dated_key = IdempotencyKey::new(IdempotencyKey::generate_name());
    let status =
        get_status(&client, dated_key.with_retention(Duration::from_secs(3600)), None).await;
    assert!(matches!(status, Status::Aborted { .. }), "{status:?}");
}

#[tokio::test]
async fn backup_counts_no_cancelled_key_as_a_row() {
    let (cluster, directory) = (TestCluster::start().await, tempfile::tempdir().unwrap());
    let path = directory.path().join("backup").display().to_string();
    get_status(&cluster.connect().await, "payment", None).await;
    let summary = run_on_cluster(&cluster, &["backup", "--output", &path]).await;
    assert!(summary.contains("saved 0 rows"), "{summary}");
}

/// Starts an import from a pipe, and returns once it has written the row `first` of `table`. Many sequential writes
/// precede the row `last`. Each line ends with `extra_fields`.
async fn start_long_import(
    cluster: &TestCluster,
    table: &str,
    extra_fields: &str,
) -> tokio::process::Child {
    use tokio::io::AsyncWriteExt;

    let mut command = tokio::process::Command::new(crate::harness::EXECUTABLE);
    command.args(["import", "-", "--cluster", &cluster.get_addresses().join(",")]);
    let mut child = command.stdin(std::process::Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let (mut input, row) =
        (child.stdin.take().unwrap(), serde_json::json!({"padding": "x".repeat(70_000)}));
    for key in ["first"; 300].into_iter().chain(["last"]) {
        let line = format!(
            "{{\"table\": \"{table}\", \"key\": \"{key}\", \"row\": {row}{extra_fields}}}\n"
        );
        input.write_all(line.as_bytes()).await.unwrap();
    }
    drop(input);
    let client = cluster.connect().await;
    while client.get((table, "first")).await.unwrap().is_none() {
        assert!(child.try_wait().unwrap().is_none_or(|status| status.success()));
    }
    child
}

fn send_signal(child: &tokio::process::Child, name: &str) {
    let process_id = child.id().unwrap().to_string();
    let status = std::process::Command::new("kill").args([name, &process_id]).status();
    assert!(status.unwrap().success());
}

/// Like [`start_long_import`], and stops the process before it has written the row `last`.
async fn start_stopped_import(
    cluster: &TestCluster,
    table: &str,
    extra_fields: &str,
) -> tokio::process::Child {
    let client = cluster.connect().await;
    // The import can outrun the signal on a busy machine.
    for attempt_index in 0..5 {
        let table = format!("{table}{attempt_index}");
        let mut child = start_long_import(cluster, &table, extra_fields).await;
        if child.try_wait().unwrap().is_none() {
            send_signal(&child, "-STOP");
            if client.get((table.as_str(), "last")).await.unwrap().is_none() {
                return child;
            }
            send_signal(&child, "-CONT");
        }
        assert!(child.wait().await.unwrap().success());
    }
    panic!("every import of {table} ended before its signal");
}

#[tokio::test]
async fn key_that_is_sent_during_an_import_from_a_pipe_is_expired() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    for (table, version) in [("plain", ""), ("exported", r#", "version": 1"#)] {
        let mut child = start_stopped_import(&cluster, table, version).await;
        // The cluster covers no period before this.
        run_on_cluster(&cluster, &["retire-source"]).await;
        wait_until("the covered period reaches a second", async || {
            let status = get_status(&client, "undated", None).await;
            matches!(status, Status::Expired { covered_period: Some(period) } if period.as_secs() >= 1)
        })
        .await;
        let sent_at = Instant::now();
        send_signal(&child, "-CONT");
        assert!(child.wait().await.unwrap().success());
        let status = get_status(&client, table, Some(sent_at)).await;
        assert!(matches!(status, Status::Expired { .. }), "{table}: {status:?}");
    }
}

#[tokio::test]
async fn import_from_a_pipe_outlasts_an_outage() {
    let mut cluster = TestCluster::start().await;
    let mut child = start_stopped_import(&cluster, "t", r#", "version": 1"#).await;
    (0..2).for_each(|index| cluster.pause_server(index));
    send_signal(&child, "-CONT");
    // This exceeds the timeout of one request.
    tokio::time::sleep(std::time::Duration::from_secs(7)).await;
    assert!(child.try_wait().unwrap().is_none(), "the import ended during the outage");
    (0..2).for_each(|index| cluster.resume_server(index));
    assert!(child.wait().await.unwrap().success());
}
