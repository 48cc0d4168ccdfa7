//! `bench`, `check` and `demo`, at sizes that test their logic and say nothing about speed.

use std::time::SystemTime;

use serde_json::Value;
use stampede_client::Transaction;

use crate::harness::{TestCluster, assert_command_fails, run_command};

const SMALL_RUN: &str = "--no-pin --partitions 16 --stock-rows 20000 --shoppers 10000 \
    --warm-up 0.1 --timeout-ms 30000 --json";
const MAX_RUN_COUNT: usize = 3;

fn split_arguments(command: &str) -> Vec<&str> {
    command.split_whitespace().collect()
}

/// Runs a command that must succeed, and returns its standard output.
async fn run_successfully(command: &str) -> String {
    let output = run_command(&split_arguments(command)).await;
    let [stdout, stderr] =
        [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    assert!(output.status.success(), "{command}\n{stdout}\n{stderr}");
    stdout
}

/// Returns the report of a run that committed transactions within its window. The machine may stall for
/// a whole window, and such a run is repeated, but every run must pass its audit.
async fn run_audited_scenario(arguments: &str) -> Value {
    let mut report = Value::Null;
    for _ in 0..MAX_RUN_COUNT {
        let stdout = run_successfully(&format!("bench {arguments} {SMALL_RUN}")).await;
        report = serde_json::from_str(&stdout).unwrap();
        assert_eq!(report["audit_passed"], true, "{report}");
        let has_checkouts = report["latency_ms"]["checkout"].is_object();
        let figure = if has_checkouts { "checkouts_per_s" } else { "committed_per_s" };
        if report[figure].as_f64() > Some(0.0) {
            return report;
        }
    }
    panic!("none of {MAX_RUN_COUNT} runs committed a transaction within its window: {report}");
}

#[tokio::test]
async fn flash_sale_reports_its_figures_and_writes_a_history_that_check_accepts() {
    let directory = tempfile::tempdir().unwrap();
    let history = directory.path().join("history.json").display().to_string();
    let arguments =
        format!("flash-sale --rate 2000 --duration 1 --tls --idempotency-keys --history {history}");
    let report = run_audited_scenario(&arguments).await;
    for pointer in [
        "/checkouts_per_s",
        "/server_cpu_us_per_transaction",
        "/max_commit_gap_ms",
        "/max_attempts",
        "/latency_ms/checkout/p999",
        "/latency_ms/read_stock/p50",
    ] {
        assert!(
            report.pointer(pointer).and_then(Value::as_f64) > Some(0.0),
            "{pointer} in {report}"
        );
    }
    assert!(
        run_successfully(&format!("check {history}")).await.starts_with("strictly serializable")
    );

    // No transaction appends 0, so this plants an element in each list that was read.
    let corrupted = std::fs::read_to_string(&history).unwrap().replace(",[1,", ",[0,1,");
    std::fs::write(&history, corrupted).unwrap();
    assert_command_fails(&["check", &history], "not strictly serializable").await;
}

#[tokio::test]
async fn production_mix_rebuilds_both_tables_from_their_feeds() {
    for scenario in
        ["production-sale", "failover --mix production", "hot-rows --mix production --sell-out"]
    {
        let arguments = format!("{scenario} --clients 6 --cart-ttl-ms 50 --rate 1000 --duration 1");
        let report = run_audited_scenario(&arguments).await;
        let [order_count, line_count] =
            ["orders", "stock"].map(|feed| report["feeds"][feed]["change_count"].as_u64().unwrap());
        assert!(0 < order_count && order_count < line_count, "{report}");
        assert!(report["feed_lag_ms"]["p99"].is_f64(), "{report}");
        assert!(report["latency_ms"]["view_cart"].is_object(), "{report}");
    }
}

#[tokio::test]
async fn production_sale_leaves_out_the_named_features() {
    let arguments =
        "production-sale --without stock-feed,cart-views --clients 2 --rate 1000 --duration 0.5";
    let report = run_audited_scenario(arguments).await;
    assert!(report["feeds"]["orders"].is_object(), "{report}");
    assert!(report["feeds"]["stock"].is_null(), "{report}");
    assert!(report["latency_ms"]["view_cart"].is_null(), "{report}");
}

#[tokio::test]
async fn round_trip_delays_clients_and_replication_through_a_failover() {
    let report =
        run_audited_scenario("failover --round-trip-us 10000 --rate 500 --duration 1").await;
    assert!(report["round_trip_ms"]["p50"].as_f64() >= Some(10.0), "{report}");
    // A write takes at least three hops: to the primary, to a follower and to the client (R17).
    assert!(report["latency_ms"]["write_cart"]["p50"].as_f64() >= Some(15.0), "{report}");
}

#[tokio::test]
async fn hot_reads_conserve_stock_through_restocks_and_sell_outs() {
    let report = run_audited_scenario("hot-reads --hot-row-count 12 --rate 500 --duration 2").await;
    assert!(report["rejected_count"].as_u64() > Some(0), "{report}");
    for name in ["view_cart", "checkout", "large_checkout", "restock"] {
        assert!(report["latency_ms"][name].is_object(), "{name} in {report}");
    }
}

#[tokio::test]
async fn hot_rows_sell_out_exactly_in_both_styles() {
    for style in ["one-shot", "interactive"] {
        let arguments = format!("hot-rows --sell-out --style {style} --rate 1000 --duration 1");
        let report = run_audited_scenario(&arguments).await;
        assert!(report["rejected_count"].as_u64() > Some(0), "{report}");
        // A stalled machine sheds requests, but none may wait until its deadline.
        let mut error_codes = report["errors"].as_object().unwrap().keys();
        assert!(error_codes.all(|code| code == "overloaded"), "{report}");
    }
}

#[tokio::test]
async fn order_lifecycle_conserves_stock_through_every_step() {
    let report = run_audited_scenario("order-lifecycle --rate 600 --duration 3").await;
    for step in ["checkout", "pay", "cancel", "list_orders"] {
        assert!(report["latency_ms"][step].is_object(), "{step} in {report}");
    }
}

#[tokio::test]
async fn order_lifecycle_conserves_stock_through_a_sell_out_and_faults() {
    let report = run_audited_scenario(
        "order-lifecycle --rate 600 --duration 4 --sell-out --faults --hold-ms 200",
    )
    .await;
    assert!(report["fault_count"].as_u64() > Some(0), "{report}");
}

#[tokio::test]
async fn migration_measures_each_move() {
    let report = run_audited_scenario("migration --rate 1000 --partition-mb 5 --moves 2").await;
    assert_eq!(report["cutover_ms_by_move"].as_array().map(Vec::len), Some(2), "{report}");
    assert!(report["abandoned_move_count"].is_u64(), "{report}");
}

#[tokio::test]
async fn failover_settles_the_commits_in_flight() {
    let report = run_audited_scenario("failover --fault pause --rate 1000 --duration 1").await;
    assert!(report["settle_ms"].as_f64() > Some(0.0), "{report}");
    assert!(report["p99_ms_by_second_after_fault"][0].is_f64(), "{report}");
}

#[tokio::test]
async fn failover_moves_a_primary_to_a_server_that_has_none() {
    let options = SMALL_RUN.replace("--partitions 16", "--partitions 3 --servers 4");
    let stdout =
        run_successfully(&format!("bench failover --rate 100 --duration 1 {options}")).await;
    let report: Value = serde_json::from_str(&stdout).unwrap();
    assert_eq!(report["audit_passed"], true, "{report}");
}

#[tokio::test]
async fn restart_keeps_every_order_and_reports_its_time() {
    let report = run_audited_scenario("restart --rate 1000 --duration 0.5").await;
    assert!(report["data_bytes_per_server"].as_u64() > Some(2_000_000), "{report}");
    assert!(report["restart_ms_per_gb"].as_f64() > report["restart_ms"].as_f64(), "{report}");
}

#[tokio::test]
async fn rolling_restart_keeps_every_order_and_reports_each_server() {
    let report = run_audited_scenario("rolling-restart --rate 1000").await;
    assert_eq!(report["stop_gap_ms_by_server"].as_array().unwrap().len(), 3, "{report}");
}

#[tokio::test]
async fn baskets_conserve_stock_beside_a_slow_server() {
    let arguments = "baskets --servers 3 --max-basket-size 20 --rate 100 --duration 1";
    let report = run_audited_scenario(arguments).await;
    assert!(report["latency_ms"]["read_stock"].is_object(), "{report}");
    assert!(report["latency_ms"]["checkout"]["max"].as_f64() > Some(20.0), "{report}");
}

#[tokio::test]
async fn random_baskets_conserve_stock_when_clients_resubmit() {
    let arguments = "baskets --servers 3 --random-mix --disturbance resubmission --rate 20 --duration 1 \
         --resubmission-timeout-ms 20";
    let report = run_audited_scenario(arguments).await;
    assert!(report["latency_ms"]["checkout"]["max"].as_f64() > Some(20.0), "{report}");
    assert_eq!(report["failed_fraction"], 0.0, "{report}");
}

#[tokio::test]
async fn random_faults_leave_strictly_serializable_histories() {
    for mode in ["--durability memory", "--overlap"] {
        let report = run_audited_scenario(&format!("faults {mode} --rate 400 --duration 3")).await;
        assert!(report["fault_count"].as_u64() > Some(0), "{report}");
        assert!(!report.to_string().contains("invalid_request"), "{report}");
    }
}

#[tokio::test]
async fn two_generators_share_a_run_and_their_audit_detects_a_changed_stock_row() {
    let (cluster, directory) = (TestCluster::start().await, tempfile::tempdir().unwrap());
    let directory = directory.path().display();
    let run_step = async |step: &str, extra_arguments: &str| {
        let [first, second] = [0, 1].map(|index| {
            format!(
                "bench flash-sale {SMALL_RUN} --cluster {} --rate 1000 --duration 2 --step {step} \
                 --generator-count 2 --generator-index {index} --result {directory}/{step}-{index} \
                 {extra_arguments}",
                cluster.get_addresses().join(",")
            )
        });
        tokio::join!(run_successfully(&first), run_successfully(&second));
    };
    run_step("load", "").await;
    run_step(
        "run",
        &format!("--start-at {}", SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 4),
    )
    .await;
    run_step("audit", "").await;
    let merge =
        format!("bench merge --json {directory}/run-0 {directory}/run-1 {directory}/audit-0");
    let partial: Value = serde_json::from_str(&run_successfully(&merge).await).unwrap();
    assert_eq!(partial["audit_passed"], Value::Null);
    let merge = format!("{merge} {directory}/audit-1");
    let report: Value = serde_json::from_str(&run_successfully(&merge).await).unwrap();
    assert_eq!((&report["audit_passed"], &report["offered_per_s"]), (&true.into(), &1000.into()));
    assert!(report["server_cpu_us_per_transaction"].is_number(), "{report}");
    assert_command_fails(&split_arguments(&format!("{merge} {directory}/run-0")), "two results")
        .await;

    let mut decrement = Transaction::new();
    decrement.update(("sale.stock", "sku-19999")).add("available", -1);
    cluster.connect().await.execute(&decrement).await.unwrap();
    run_step("audit", "").await;
    assert_command_fails(&split_arguments(&merge), "the audit failed").await;
}

#[tokio::test]
async fn invalid_options_are_named() {
    for (command, expected) in [
        ("bench flash-sale --duration 0", "seconds from 0.1"),
        ("bench flash-sale --generator-count 2", "needs --step"),
        ("bench migration --servers 3", "needs at least 4"),
        ("bench migration --find-max", "does not apply to migration"),
        ("bench flash-sale --without keys", "--without needs production-sale"),
        ("bench faults --mix production", "does not apply to faults"),
        ("check Cargo.toml", "not valid JSON"),
    ] {
        assert_command_fails(&split_arguments(command), expected).await;
    }
}

#[tokio::test]
async fn demo_passes_its_audit() {
    let transcript = run_successfully("demo").await;
    for expected in ["moved in", "commits paused for", "Audit passed"] {
        assert!(transcript.contains(expected), "{transcript}");
    }
}

#[tokio::test]
async fn probe_of_a_server_without_primaries_is_an_error() {
    let line = "bench flash-sale --partitions=4 --stock-rows=10 --shoppers=10 --probe-server=9";
    let arguments: Vec<_> = line.split(' ').collect();
    assert_command_fails(&arguments, "--probe-server 9 is the primary of no partition").await;
}

#[tokio::test]
async fn audit_settles_the_unknown_outcomes_of_an_http_sale() {
    let line = "bench flash-sale --http --checkouts-only --timeout-ms 2 --rate 300 --duration 0.5 \
        --no-pin --partitions 16 --stock-rows 1000 --shoppers 1000 --json";
    let stdout = run_successfully(line).await;
    let report: Value = serde_json::from_str(&stdout).unwrap();
    assert_eq!(report["audit_passed"], true, "{report}");
}

#[tokio::test]
async fn sale_runs_over_http_with_and_without_tls() {
    for arguments in ["--tls", "--checkouts-only"] {
        let arguments = format!("flash-sale --http {arguments} --rate 300 --duration 0.5");
        let report = run_audited_scenario(&arguments).await;
        assert_eq!(report["failed_fraction"], 0.0, "{report}");
    }
}
