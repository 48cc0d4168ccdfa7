//! A cluster in a temporary directory, and helpers that all tests share.

use std::ops::{Deref, DerefMut};
use std::process::{Output, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use stampede_client::{Client, Failure, Transaction};
use stampede_local::{LocalCluster, LocalOptions};
use stampede_protocol::handshake::AccessLevel;
use stampede_protocol::id::PartitionId;
use tempfile::TempDir;
use tokio::io::AsyncWriteExt;
use tokio::process::Command;

use crate::slots::acquire_slot;

pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_stampede");
pub const PARTITION_COUNT: u16 = 16;
/// Bounds every wait. It detects a hang and asserts nothing about speed.
pub const TEST_TIMEOUT: Duration = Duration::from_secs(30);
/// Exceeds the timeouts within the commands, whose errors name what they waited for.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(90);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Three servers with two workers each. A failed test prints the end of their logs.
pub struct TestCluster {
    cluster: LocalCluster,
    _directory: TempDir,
}

impl TestCluster {
    pub async fn start() -> Self {
        Self::start_with(|_| {}).await
    }

    pub async fn start_with(configure: impl FnOnce(&mut LocalOptions)) -> Self {
        acquire_slot().await;
        let directory = tempfile::tempdir().unwrap();
        let mut options = LocalOptions::new(EXECUTABLE, directory.path());
        (options.partition_count, options.worker_count) = (PARTITION_COUNT, 2);
        configure(&mut options);
        Self { cluster: LocalCluster::start(options).await.unwrap(), _directory: directory }
    }

    pub async fn connect(&self) -> Client {
        let mut options = self.create_client_options(AccessLevel::Admin);
        options.settings.timeout = TEST_TIMEOUT;
        Client::connect(options).await.unwrap()
    }

    /// Starts the server `index` again and waits until it has rejoined its partitions.
    pub async fn restart_and_wait(&mut self, index: usize) {
        self.restart_server(index).unwrap();
        self.wait_until_server_ready(index, TEST_TIMEOUT).await.unwrap();
    }

    pub async fn restart_all_and_wait(&mut self) {
        (0..self.get_servers().len()).for_each(|index| self.restart_server(index).unwrap());
        self.wait_until_ready(TEST_TIMEOUT).await.unwrap();
    }

    /// Returns the sum of the samples of the metric `stampede_NAME` on the server `index`.
    pub async fn read_metric(&self, index: usize, name: &str) -> f64 {
        let (status, text) = self.fetch_path(index, "/metrics").await.unwrap();
        assert_eq!(status, 200, "{text}");
        let prefix = format!("stampede_{name}");
        let samples = text.lines().filter_map(|line| line.strip_prefix(&prefix));
        let samples = samples.filter(|sample| sample.starts_with([' ', '{']));
        samples.map(|sample| sample.rsplit(' ').next().unwrap().parse::<f64>().unwrap()).sum()
    }

    /// Returns the index of the server that is the primary for the partition key `key`.
    pub async fn find_primary(&self, client: &Client, key: &str) -> usize {
        let partition = PartitionId::from_key(key.as_bytes(), self.get_options().partition_count);
        let primary = client.get_routing().await.unwrap().get_route(partition).unwrap().primary;
        self.get_servers().iter().position(|server| Some(server.id) == primary).unwrap()
    }
}

impl Deref for TestCluster {
    type Target = LocalCluster;

    fn deref(&self) -> &LocalCluster {
        &self.cluster
    }
}

impl DerefMut for TestCluster {
    fn deref_mut(&mut self) -> &mut LocalCluster {
        &mut self.cluster
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for (index, server) in self.get_servers().iter().enumerate() {
                eprintln!("log of server {}:\n{}", server.id, self.read_log_tail(index));
            }
        }
    }
}

/// Polls `condition`, and panics with `description` if it stays false.
pub async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    let start = Instant::now();
    while !condition().await {
        assert!(start.elapsed() < TEST_TIMEOUT, "timed out waiting until {description}");
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Runs `stampede` with `arguments` until it exits.
pub async fn run_command(arguments: &[impl AsRef<std::ffi::OsStr>]) -> Output {
    run_to_exit(Command::new(EXECUTABLE).args(arguments), "").await
}

/// Runs `stampede` against `cluster`, asserts success and returns the standard output.
pub async fn run_on_cluster(cluster: &TestCluster, arguments: &[&str]) -> String {
    let addresses = cluster.get_addresses().join(",");
    let output = run_command(&[arguments, &["--cluster", &addresses]].concat()).await;
    assert!(output.status.success(), "{arguments:?}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// Runs `command` with `input` on its standard input. If it hangs, panics with its output so far.
pub async fn run_to_exit(command: &mut Command, input: &str) -> Output {
    acquire_slot().await;
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.kill_on_drop(true).spawn().unwrap();
    let pid = Pid::from_raw(child.id().unwrap() as i32).unwrap();
    child.stdin.take().unwrap().write_all(input.as_bytes()).await.unwrap();
    let mut output = std::pin::pin!(child.wait_with_output());
    if let Ok(output) = tokio::time::timeout(COMMAND_TIMEOUT, &mut output).await {
        return output.unwrap();
    }
    kill_process(pid, Signal::KILL).unwrap();
    panic!("{:?} did not exit within {COMMAND_TIMEOUT:?}: {:?}", command.as_std(), output.await);
}

/// Asserts that `stampede` fails with `arguments`, and that its error contains `expected`.
pub async fn assert_command_fails(arguments: &[impl AsRef<std::ffi::OsStr>], expected: &str) {
    let output = run_command(arguments).await;
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && stderr.contains(expected), "{}: {stderr}", output.status);
}

/// Resumes the suspended feed `name` with the history id that the command prints without one.
pub async fn resume_feed(cluster: &TestCluster, name: &str) {
    let addresses = cluster.get_addresses().join(",");
    let output = run_command(&["feed", "resume", name, "--cluster", &addresses]).await;
    let stderr = String::from_utf8(output.stderr).unwrap();
    assert!(!output.status.success() && stderr.contains("names no history id"), "{stderr}");
    let history_id = stderr.split_whitespace().next_back().unwrap();
    run_on_cluster(cluster, &["feed", "resume", name, "--history-id", history_id]).await;
}

/// Returns a transaction that adds 1 to the counter `key`.
pub fn create_increment(key: &str) -> Transaction {
    let mut transaction = Transaction::new();
    transaction.update(("counters", key)).add("count", 1);
    transaction
}

/// Returns the value of the counter `key`, 0 if it is absent.
pub async fn read_counter(client: &Client, key: &str) -> Result<i64, Failure> {
    let mut transaction = Transaction::new();
    transaction.get(("counters", key));
    let results = client.execute(&transaction).await?.decode_results(&transaction)?;
    Ok(results[0].get_row().and_then(|row| row.get_integer("count")).unwrap_or(0))
}
