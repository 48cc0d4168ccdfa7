//! `backup --follow`, `restore --until` and `export --as-of`.

mod output_faults;

use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::SystemTime;

use rustix::fs::{CWD, RenameFlags, renameat_with};
use stampede_backup::continuous::format_time;
use stampede_client::{Client, EncodeValue, Transaction};
use stampede_protocol::time::CommitTimestamp;
use tempfile::TempDir;
use tokio::process::{Child, Command};

use super::{CheckoutLoad, audit_checkouts, export_lines, get_path};
use crate::harness::{
    EXECUTABLE, TestCluster, create_increment, resume_feed, run_on_cluster, run_to_exit, wait_until,
};

/// The location of a continuous backup, and the process that writes it.
struct ContinuousBackup {
    location: String,
    environment: Vec<(&'static str, String)>,
    process: Option<Child>,
    directory: TempDir,
}

impl ContinuousBackup {
    fn new() -> Self {
        let directory = tempfile::tempdir().unwrap();
        Self {
            location: get_path(directory.path(), "backup"),
            environment: Vec::new(),
            process: None,
            directory,
        }
    }

    /// Kills the command if it runs, and starts it.
    async fn restart_command(&mut self, cluster: &TestCluster, arguments: &[&str]) {
        self.kill_command().await;
        let log = std::fs::File::create(self.directory.path().join("log")).unwrap();
        let mut command = self.create_command(&["backup", "--follow", "--output", &self.location]);
        command.args(["--cluster", &cluster.get_addresses().join(",")]).args(arguments);
        self.process = Some(command.stderr(log).kill_on_drop(true).spawn().unwrap());
    }

    async fn kill_command(&mut self) {
        if let Some(mut process) = self.process.take() {
            process.kill().await.unwrap();
        }
    }

    /// Replaces the directory by a file until a write has failed.
    async fn interrupt_output(&self) {
        let file = self.directory.path().join("file");
        std::fs::write(&file, "").unwrap();
        let exchange_paths =
            || renameat_with(CWD, &file, CWD, &self.location, RenameFlags::EXCHANGE).unwrap();
        exchange_paths();
        wait_until("a write fails", async || self.read_log().contains("cannot write")).await;
        exchange_paths();
    }

    fn create_command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(EXECUTABLE);
        command.args(arguments).env_clear().envs(self.environment.clone());
        command
    }

    fn read_log(&self) -> String {
        std::fs::read_to_string(self.directory.path().join("log")).unwrap_or_default()
    }

    /// Runs a command with the backup as its input. Returns its sorted output, or its error.
    async fn read_backup(&self, arguments: &[&str]) -> Result<Vec<String>, String> {
        let output =
            run_to_exit(self.create_command(arguments).args(["--input", &self.location]), "").await;
        let mut lines =
            Vec::from_iter(str::from_utf8(&output.stdout).unwrap().lines().map(str::to_owned));
        lines.sort();
        output.status.success().then_some(lines).ok_or(String::from_utf8(output.stderr).unwrap())
    }

    /// Waits until the first base is complete, and returns the current time once the backup holds that.
    async fn wait_for_base(&self) -> String {
        wait_until("the base is complete", async || self.read_log().contains("is complete")).await;
        self.wait_for_present().await
    }

    /// Returns the current time, once the backup holds it.
    async fn wait_for_present(&self) -> String {
        let time = get_time();
        let arguments = ["export", "--table", "none", "--as-of", &time];
        wait_until("the backup is current", async || self.read_backup(&arguments).await.is_ok())
            .await;
        time
    }

    fn list_objects(&self, kind: &str) -> Vec<PathBuf> {
        let entries =
            Path::new(&self.location).join("base-00000001").join(kind).read_dir().unwrap();
        let mut paths = Vec::from_iter(entries.map(|entry| entry.unwrap().path()));
        paths.sort();
        paths
    }
}

impl Drop for ContinuousBackup {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("log of the backup:\n{}", self.read_log());
        }
    }
}

fn get_time() -> String {
    format_time(CommitTimestamp::from_unix_time(SystemTime::UNIX_EPOCH.elapsed().unwrap()))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_time_restores_whole_transactions_after_failures_of_the_command_its_output_and_a_server()
 {
    let (mut source, mut backup) = (TestCluster::start().await, ContinuousBackup::new());
    let load = CheckoutLoad::start(source.connect().await).await;
    backup.restart_command(&source, &[]).await;
    backup.wait_for_base().await;
    let mut samples = Vec::new();
    for step in 0..4 {
        match step {
            1 => source.kill_server(1),
            2 => backup.interrupt_output().await,
            _ => backup.restart_command(&source, &[]).await,
        }
        samples.push((load.wait_for_progress().await, get_time(), load.get_counts()));
        backup.wait_for_present().await;
    }
    drop((load, source));
    for (min_counts, time, max_counts) in &samples {
        let lines = backup.read_backup(&["export", "--as-of", time]).await.unwrap();
        audit_checkouts(&lines, min_counts);
        // Each shopper has one checkout in flight.
        let order_count = lines.iter().filter(|line| line.contains(r#""table":"orders""#)).count();
        assert!(order_count as i64 <= max_counts.iter().map(|count| count + 1).sum());
    }
}

#[tokio::test]
async fn restore_until_a_time_has_its_keys_holds_and_feeds() {
    let (source, mut backup) = (TestCluster::start().await, ContinuousBackup::new());
    backup.restart_command(&source, &[]).await;
    backup.wait_for_base().await;
    run_on_cluster(&source, &["feed", "create", "sales", "--table", "orders"]).await;
    let checkout = r#"{"idempotency_key": "first", "key_scope": "ann", "operations": [
        {"op": "update", "table": "stock", "key": "boots", "add": {"available": -1}},
        {"op": "put", "table": "holds", "key": "boots", "row": {}, "ttl_ms": 2000,
         "on_expire": [{"op": "update", "table": "stock", "key": "boots", "add": {"available": 1}}]},
        {"op": "insert", "table": "orders", "key": "ann", "row": {}}]}"#;
    run_on_cluster(&source, &["transact", checkout]).await;
    let time = get_time();
    run_on_cluster(&source, &["put", "orders", "bob", "{}"]).await;
    backup.wait_for_present().await;
    drop(source);

    let target = TestCluster::start().await;
    let addresses = target.get_addresses().join(",");
    for uncovered_time in ["2001-01-01T00:00:00Z", "2201-01-01T00:00:00+02:00"] {
        let result = backup
            .read_backup(&["restore", "--cluster", &addresses, "--until", uncovered_time])
            .await;
        assert!(result.unwrap_err().contains("the nearest time that it holds is"));
    }
    backup.read_backup(&["restore", "--cluster", &addresses, "--until", &time]).await.unwrap();
    assert!(run_on_cluster(&target, &["transact", checkout]).await.contains("committed earlier"));
    wait_until("the hold expires", async || {
        export_lines(&target, &["--table", "holds"]).await.is_empty()
    })
    .await;
    let lines = export_lines(&target, &[]).await;
    assert!(
        matches!(&lines[..], [order, stock] if order.contains("ann") && stock.contains(r#""available":0"#)),
        "{lines:?}"
    );
    resume_feed(&target, "sales").await;
    let changes = run_on_cluster(&target, &["feed", "read", "sales"]).await;
    assert!(changes.lines().count() == 1 && changes.contains("ann"), "{changes}");
}

#[tokio::test]
async fn damaged_missing_or_foreign_object_restores_nothing() {
    let (source, target) = (TestCluster::start().await, TestCluster::start().await);
    source.connect().await.execute(&create_increment("boots")).await.unwrap();
    let mut backups = [ContinuousBackup::new(), ContinuousBackup::new()];
    for backup in &mut backups {
        backup.restart_command(&source, &[]).await;
        backup.wait_for_base().await;
        backup.kill_command().await;
    }
    let addresses = target.get_addresses().join(",");
    for kind in ["changes", "manifests"] {
        let [path, foreign_path] =
            backups.each_ref().map(|backup| backup.list_objects(kind).remove(0));
        let [bytes, foreign_bytes] =
            [&path, &foreign_path].map(|path| std::fs::read(path).unwrap());
        for content in [None, Some(&bytes[..bytes.len() - 1]), Some(&foreign_bytes), Some(b"text")]
        {
            content
                .map_or_else(
                    || std::fs::remove_file(&path),
                    |content| std::fs::write(&path, content),
                )
                .unwrap();
            let error =
                backups[0].read_backup(&["restore", "--cluster", &addresses]).await.unwrap_err();
            assert!(
                error.contains(&format!("the backup is damaged: the object base-00000001/{kind}/")),
                "{error}"
            );
        }
        std::fs::write(&path, bytes).unwrap();
    }
    assert!(export_lines(&target, &[]).await.is_empty());
    assert_eq!(backups[0].read_backup(&["export"]).await.unwrap().len(), 1);

    backups[0].restart_command(&target, &[]).await;
    assert!(!backups[0].process.take().unwrap().wait().await.unwrap().success());
    assert!(backups[0].read_log().contains("but this is cluster"));
}

#[tokio::test]
async fn missing_newest_manifests_are_reported_and_a_restart_takes_a_new_base() {
    let (cluster, mut backup) = (TestCluster::start().await, ContinuousBackup::new());
    let client = cluster.connect().await;
    backup.restart_command(&cluster, &[]).await;
    let base_time = backup.wait_for_base().await;
    let manifest_count = backup.list_objects("manifests").len();
    for key in ["boots", "coats", "hats", "socks"] {
        client.execute(&create_increment(key)).await.unwrap();
        backup.wait_for_present().await;
    }
    backup.kill_command().await;

    let (manifests, last_changes) =
        (backup.list_objects("manifests"), backup.list_objects("changes").pop().unwrap());
    let last_sequence: usize =
        last_changes.file_name().unwrap().to_str().unwrap()[..12].parse().unwrap();
    // A crash before these manifests leaves an older head, and release 0.2.0 writes none.
    std::fs::remove_file(Path::new(&backup.location).join("HEAD")).unwrap();
    manifests[last_sequence..].iter().for_each(|path| std::fs::remove_file(path).unwrap());
    let output =
        run_to_exit(&mut backup.create_command(&["export", "--input", &backup.location]), "").await;
    let log = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success() && log.contains("or lacks its newest manifests"), "{log}");

    manifests[manifest_count..last_sequence]
        .iter()
        .for_each(|path| std::fs::remove_file(path).unwrap());
    let error = backup.read_backup(&["export"]).await.unwrap_err();
    assert!(error.contains(&format!("manifests/{manifest_count:012} is missing")), "{error}");
    assert_eq!(backup.read_backup(&["export", "--as-of", &base_time]).await, Ok(Vec::new()));

    backup.restart_command(&cluster, &[]).await;
    wait_until("the next base is complete", async || {
        backup.read_log().contains("base-00000002 is complete")
    })
    .await;
    assert_eq!(backup.read_backup(&["export"]).await.unwrap().len(), 4);
}

/// Checks new bases, the retention, the metrics and the refusal of a second writer.
async fn check_location(mut backup: ContinuousBackup) {
    let source = TestCluster::start().await;
    let client = source.connect().await;
    backup.restart_command(&source, &[]).await;
    let first_time = backup.wait_for_base().await;
    let mut first_process = backup.process.take().unwrap();
    backup.restart_command(&source, &[]).await;
    let status = tokio::select! {
        status = first_process.wait() => status,
        status = backup.process.as_mut().unwrap().wait() => status,
    };
    assert!(!status.unwrap().success() && backup.read_log().contains("another command is writing"));
    drop((first_process, backup.process.take()));

    let arguments =
        ["--base-interval", "1s", "--retention", "3s", "--metrics-address", "127.0.0.1:0"];
    backup.restart_command(&source, &arguments).await;
    client.execute(&create_increment("boots")).await.unwrap();
    wait_until("a base is deleted", async || backup.read_log().contains("deleted base-00000001"))
        .await;
    let error = backup.read_backup(&["export", "--as-of", &first_time]).await.unwrap_err();
    assert!(error.contains("the nearest time that it holds is"), "{error}");
    assert_eq!(backup.read_backup(&["export"]).await.unwrap(), export_lines(&source, &[]).await);

    let log = backup.read_log();
    let url = log.split_whitespace().find(|word| word.ends_with("/metrics")).unwrap();
    let metrics = run_to_exit(Command::new("curl").args(["--noproxy", "*", url]), "").await.stdout;
    let samples = Vec::from_iter(
        str::from_utf8(&metrics).unwrap().lines().filter_map(|line| line.split_once(' ')),
    );
    let rules = include_str!("../../../../../docs/alert-rules.yml");
    for name in ["stampede_backup_age_seconds", "stampede_backup_recopied_partitions_total"] {
        let value: f64 = samples.iter().find(|sample| sample.0 == name).unwrap().1.parse().unwrap();
        assert!(rules.contains(name) && value < 30.0, "{name} is {value}");
    }
}

#[tokio::test]
async fn directory_has_one_writer_and_keeps_the_retention_period() {
    check_location(ContinuousBackup::new()).await;
}

#[tokio::test]
#[ignore = "needs the program `weed` of SeaweedFS"]
async fn s3_bucket_has_one_writer_and_keeps_the_retention_period() {
    let (mut backup, directory) = (ContinuousBackup::new(), tempfile::tempdir().unwrap());
    let mut server = Command::new("weed");
    server.args([
        "server",
        "-s3",
        "-ip=127.0.0.1",
        "-master.telemetry=false",
        "-s3.port.iceberg=0",
    ]);
    server
        .args(["-dir=.", "-master.volumeSizeLimitMB=64", "-volume.max=32"])
        .current_dir(&directory);
    let listeners = [(); 8].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let ports = listeners.map(|listener| listener.local_addr().unwrap().port());
    for (service, ports) in ["s3", "master", "volume", "filer"].iter().zip(ports.chunks(2)) {
        server.args([
            format!("-{service}.port={}", ports[0]),
            format!("-{service}.port.grpc={}", ports[1]),
        ]);
    }
    let address = format!("127.0.0.1:{}", ports[0]);
    // With an endpoint and static credentials, the library contacts no other address.
    backup.location = "s3://backups/shop".to_owned();
    backup.environment = vec![
        ("AWS_ENDPOINT", format!("http://{address}")),
        ("AWS_ALLOW_HTTP", "true".to_owned()),
        ("AWS_ACCESS_KEY_ID", "test".to_owned()),
        ("AWS_SECRET_ACCESS_KEY", "test-secret".to_owned()),
    ];
    server.envs(backup.environment.clone()).stdout(Stdio::null()).stderr(Stdio::null());
    let _server = server.kill_on_drop(true).spawn().unwrap();
    wait_until("the S3 server listens", async || std::net::TcpStream::connect(&address).is_ok())
        .await;
    let mut create_bucket = Command::new("curl");
    create_bucket.args([
        "--fail",
        "--noproxy",
        "*",
        "-XPUT",
        "--aws-sigv4",
        "aws:amz:us-east-1:s3",
        "-utest:test-secret",
    ]);
    create_bucket.args([
        "-H",
        "x-amz-content-sha256: UNSIGNED-PAYLOAD",
        &format!("http://{address}/backups"),
    ]);
    let output = run_to_exit(&mut create_bucket, "").await;
    assert!(output.status.success(), "{output:?}");
    check_location(backup).await;
}

async fn update_product(client: &Client, key: &str, field: &str, value: impl EncodeValue) {
    let mut update = Transaction::new();
    update.update(("products", key)).set(field, value);
    client.execute(&update).await.unwrap();
}

#[tokio::test]
async fn guide_undoes_a_bad_update_and_keeps_later_writes() {
    let (cluster, mut backup) = (TestCluster::start().await, ContinuousBackup::new());
    let (client, keys) = (cluster.connect().await, ["boots", "hat", "it's a \"scarf\""]);
    for key in keys {
        update_product(&client, key, "price", 80).await;
    }
    update_product(&client, "lamp", "price", 25.0).await;
    update_product(&client, "mug", "price", i64::MAX).await;
    update_product(&client, "pen", "available", 1).await;
    backup.restart_command(&cluster, &[]).await;
    let before_time = backup.wait_for_base().await;
    for key in keys {
        update_product(&client, key, "price", 1).await;
    }
    update_product(&client, "lamp", "price", f64::NAN).await;
    let mut removal = Transaction::new();
    removal.update(("products", "mug")).remove("price");
    client.execute(&removal).await.unwrap();
    update_product(&client, "pen", "price", 1).await;
    let after_time = backup.wait_for_present().await;
    update_product(&client, "boots", "available", 4).await;
    update_product(&client, "hat", "price", 75).await;

    let guide = include_str!("../../../../../docs/guides/undoing-a-bad-update.md");
    let blocks = guide.split("```").filter_map(|block| block.strip_prefix("sh\n"));
    let script = format!("PATH=$(dirname \"$PROGRAM\"):$PATH\n{}", String::from_iter(blocks));
    let mut shell = Command::new("sh");
    shell.args(["-ec", &script]).current_dir(&backup.directory).envs([
        ("PROGRAM", EXECUTABLE),
        ("STAMPEDE_CLUSTER", &cluster.get_addresses().join(",")),
        ("BACKUP", &backup.location),
        ("BEFORE", &before_time),
        ("AFTER", &after_time),
    ]);
    let output = run_to_exit(&mut shell, "").await;
    assert!(output.status.success(), "{output:?}");
    let lines = export_lines(&cluster, &[]).await;
    let rows = Vec::from_iter(
        lines
            .iter()
            .map(|line| serde_json::from_str::<serde_json::Value>(line).unwrap()["row"].take()),
    );
    assert_eq!(
        serde_json::json!(rows),
        serde_json::json!([{"available": 4, "price": 80}, {"price": 75}, {"price": 80}, {"price": 25.0}, {"price": i64::MAX}, {"available": 1}])
    );
}
