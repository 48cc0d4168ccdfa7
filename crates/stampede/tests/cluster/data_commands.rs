//! The subcommands that read, write and import rows.

mod import_holds;
mod import_modes;
mod read_levels;

use std::fmt::Write;

use serde_json::{Value, json};
use stampede_protocol::id::PartitionId;
use tokio::process::Command;

use crate::harness::{EXECUTABLE, PARTITION_COUNT, TestCluster, run_to_exit};

struct CommandResult {
    exit_code: i32,
    stdout: String,
    stderr: String,
}

impl CommandResult {
    #[track_caller]
    fn into_stdout(self) -> String {
        assert_eq!(self.exit_code, 0, "{}", self.stderr);
        self.stdout
    }

    #[track_caller]
    fn into_json(self) -> Value {
        self.into_stdout().parse().unwrap()
    }

    #[track_caller]
    fn assert_failure(&self, exit_code: i32, expected_text: &str) {
        let is_expected = self.exit_code == exit_code && self.stderr.contains(expected_text);
        assert!(is_expected, "exit code {}: {}", self.exit_code, self.stderr);
    }
}

/// Runs `stampede` with the arguments in `line`, which are separated by spaces.
async fn run_with_input(cluster: &TestCluster, line: &str, input: &str) -> CommandResult {
    let mut command = Command::new(EXECUTABLE);
    command.args(line.split(' ')).env("STAMPEDE_CLUSTER", cluster.get_addresses().join(","));
    let output = run_to_exit(&mut command, input).await;
    let [stdout, stderr] =
        [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    CommandResult { exit_code: output.status.code().unwrap(), stdout, stderr }
}

async fn run_line(cluster: &TestCluster, line: &str) -> CommandResult {
    run_with_input(cluster, line, "").await
}

#[tokio::test]
async fn rows_are_written_read_and_listed() {
    let cluster = TestCluster::start().await;
    let run = async |line: &str| run_line(&cluster, line).await;
    assert_eq!(run("get orders ann").await.into_stdout(), "null\n");
    for order in ["a1", "a2", "b1"] {
        let put = format!(r#"put orders ann {{"n":1}} --sort-key {order} --if {{"exists":false}}"#);
        assert_eq!(run(&put).await.into_stdout(), "committed\n");
    }
    assert_eq!(
        run("get orders ann --sort-key a1 --json").await.into_json()["row"],
        json!({"n": 1})
    );
    let listed = run("scan orders ann --prefix a --reverse").await.into_stdout();
    assert_eq!(listed, "\"a2\"\t{\"n\":1}\n\"a1\"\t{\"n\":1}\n");
    let first_page = run("scan orders ann --limit 2 --json").await.into_json();
    let cursor = first_page["cursor"].as_str().unwrap();
    assert_eq!(
        run(&format!("scan orders ann --cursor {cursor}")).await.into_stdout(),
        "\"b1\"\t{\"n\":1}\n"
    );
    let partition = PartitionId::from_key(b"ann", PARTITION_COUNT);
    assert_eq!(run("locate ann --json").await.into_json()["partition"], json!(partition));

    run(r#"put orders ann {} --if {"exists":true}"#).await.assert_failure(3, "exists = true");
    run(r#"put orders ann {"n":1e999}"#).await.assert_failure(2, "ROW: n: number 1e999");
    run("put orders ann {} --if {}").await.assert_failure(2, "--if: ");
    run("scan orders ann --cursor ?").await.assert_failure(2, "cursor \"?\"");
    run("get $keys a").await.assert_failure(2, "reserved");
}

#[tokio::test]
async fn key_that_transact_generates_has_the_retention_of_the_request() {
    let cluster = TestCluster::start().await;
    let operations = json!([{"op": "delete", "table": "t", "key": "k"}]);
    let body = json!({"key_retention_ms": 1, "operations": operations});
    run_line(&cluster, &format!("transact {body}")).await.assert_failure(2, "key retention is 1ms");
}

#[tokio::test]
async fn exit_codes_separate_the_outcomes() {
    let started_at = std::time::Instant::now();
    let mut cluster = TestCluster::start().await;
    let add = r#"{"operations":[{"op":"update","table":"t","key":"k","add":{"n":1}}]}"#;
    let response = run_with_input(&cluster, "transact --json", add).await.into_json();
    let key = response["idempotency_key"].as_str().unwrap();
    let run = async |line: &str| run_line(&cluster, line).await;
    let replay = run(&format!("transact {add} --idempotency-key {key} --json")).await.into_json();
    assert_eq!(replay["replayed"], true);
    let query = format!("transaction-status --idempotency-key {key}");
    assert_eq!(run(&query).await.into_stdout(), "committed\n");
    run("transaction-status --idempotency-key late")
        .await
        .assert_failure(2, "key_scope is required");
    let undated = run("transaction-status --idempotency-key late --key-scope=").await.into_stdout();
    let period = undated.strip_prefix("expired (aborted, if first sent in the last ").unwrap();
    let period_s: u64 = period.strip_suffix(" s)\n").unwrap().parse().unwrap();
    assert!(period_s <= started_at.elapsed().as_secs(), "{undated}");
    let status = run("transaction-status --idempotency-key late --key-scope= --age-ms 5 --json")
        .await
        .into_json();
    assert_eq!(status["status"], "aborted");
    let cancelled = run(&format!("transact {add} --idempotency-key late --json")).await;
    cancelled.assert_failure(3, "cancelled");
    assert_eq!(cancelled.stdout.parse::<Value>().unwrap()["error"]["code"], "cancelled");
    assert_eq!(run("get t k").await.into_json(), json!({"n": 1}));
    run("transact {").await.assert_failure(2, "invalid JSON");
    run("transact missing.json").await.assert_failure(1, "cannot open missing.json");

    cluster.kill_all();
    run_line(&cluster, "get t k --timeout-ms 100").await.assert_failure(4, "unavailable");
    run_line(&cluster, &format!("{query} --timeout-ms 100"))
        .await
        .assert_failure(5, "outcome_unknown");
}

#[tokio::test]
async fn failed_status_query_prints_an_unknown_status() {
    let cluster = TestCluster::start().await;
    let invalid = run_line(&cluster, "transaction-status --transaction-id 7 --json").await;
    assert_eq!(invalid.stdout.parse::<Value>().unwrap()["status"], "unknown");
    let status =
        run_line(&cluster, "transaction-status --idempotency-key -a --key-scope= --age-ms 0").await;
    assert!(status.into_stdout().starts_with("aborted"));
}

#[tokio::test]
async fn import_keeps_the_last_row_of_each_key_and_checks_a_file_first() {
    let cluster = TestCluster::start().await;
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("stock.csv");
    let mut csv = "sku;store;available\r\n".to_owned();
    (0..30_000).for_each(|index| write!(csv, "sku-7;{:05};{index}\r\n", index % 12_000).unwrap());
    let import =
        format!("import {} --table stock --key-column sku --sort-key-column store", path.display());

    std::fs::write(&path, format!("{csv}sku-8;1;many\r\n")).unwrap();
    let typed_import = format!("{import} --type available=integer");
    run_line(&cluster, &typed_import).await.assert_failure(2, "line 30002: \"many\"");
    run_line(&cluster, &format!("import {}", path.display())).await.assert_failure(2, "--table");
    assert_eq!(run_line(&cluster, "scan stock sku-7").await.into_stdout(), "");

    std::fs::write(&path, csv).unwrap();
    let result = run_line(&cluster, &import).await;
    assert!(result.stderr.contains("line 12002 has the key of line 2"), "{}", result.stderr);
    assert_eq!(result.into_stdout(), "imported 12,000 rows\n");
    let listed = run_line(&cluster, "scan stock sku-7 --json").await.into_json();
    let rows = listed["rows"].as_array().unwrap();
    let actual = rows.iter().map(|row| row["row"]["available"].as_i64().unwrap());
    assert!(actual.eq((24_000..30_000).chain(18_000..24_000)));

    let piped_csv = format!("key,code\n{}b,007\n", "a,1\n".repeat(2000));
    let counts = run_with_input(&cluster, "import - --table codes --json", &piped_csv).await;
    let expected = json!({"row_count": 2, "replaced_count": 1999, "dry_run": false});
    assert_eq!(counts.into_json(), expected);
    assert_eq!(run_line(&cluster, "get codes b").await.into_json(), json!({"code": "007"}));

    let lines = "{\"table\":\"t\",\"key\":\"k\",\"row\":{\"n\":1}}\nbroken\n";
    let partial = run_with_input(&cluster, "import -", lines).await;
    partial.assert_failure(2, "line 2: invalid JSON");
    assert_eq!(run_line(&cluster, "get t k").await.into_json(), json!(null));
}

#[tokio::test]
async fn encoding_ascii_is_not_windows_1252() {
    let cluster = TestCluster::start().await;
    let line = "import - --table stock --encoding ASCII";
    run_with_input(&cluster, line, "key,name\na,café\n").await.into_stdout();
    assert_eq!(run_line(&cluster, "get stock a").await.into_json(), json!({"name": "café"}));
}

#[tokio::test]
async fn import_of_json_lines_rejects_each_flag_for_csv() {
    let (cluster, directory) = (TestCluster::start().await, tempfile::tempdir().unwrap());
    let path = directory.path().join("rows.jsonl");
    std::fs::write(&path, r#"{"table":"t","key":"k","row":{"n":"1"}}"#).unwrap();
    for flag in [
        "--type n=integer",
        "--key-column n",
        "--sort-key-column n",
        "--delimiter tab",
        "--decimal-separator comma",
    ] {
        let result = run_line(&cluster, &format!("import {} {flag}", path.display())).await;
        result.assert_failure(2, flag.split(' ').next().unwrap());
    }
    assert_eq!(run_line(&cluster, "get t k").await.into_stdout(), "null\n");
}

#[tokio::test]
async fn each_failure_of_a_data_command_prints_one_json_error() {
    let mut cluster = TestCluster::start().await;
    cluster.kill_all();
    for (line, exit_code, status) in [
        ("get t k --token-file missing", 2, Some("aborted")),
        ("put t k {} --ca-file missing", 2, Some("aborted")),
        ("put t k {", 2, Some("aborted")),
        ("scan t k --token-file missing", 2, Some("aborted")),
        ("scan t k --limit 0", 2, Some("aborted")),
        ("transact missing.json", 1, Some("aborted")),
        ("transaction-status", 2, Some("unknown")),
        ("transaction-status --idempotency-key k --token-file missing", 2, Some("unknown")),
        ("locate k --timeout-ms 100", 4, None),
        ("import missing.csv --dry-run", 2, None),
    ] {
        let result = run_line(&cluster, &format!("{line} --json")).await;
        result.assert_failure(exit_code, "error: ");
        let response: Value = result.stdout.parse().expect(line);
        let code = if exit_code == 4 { "unavailable" } else { "invalid_request" };
        assert_eq!(response["error"]["code"], code, "{line}");
        assert_eq!(response["status"].as_str(), status, "{line}");
    }
}
