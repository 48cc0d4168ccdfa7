//! The promise of snapshot reads, and the order of commit timestamps.

use serde_json::{Value, json};
use stampede_workload::check::{AnomalyKind, check_history};
use stampede_workload::history::History;

/// Checks a history in which each of `transactions` commits before the next begins.
#[track_caller]
fn assert_anomalies(expected: &[AnomalyKind], transactions: &[Value]) {
    let events = transactions.iter().flat_map(|transaction| {
        ["invoke", "ok"].map(|event_type| {
            let mut event = transaction.clone();
            (event["type"], event["process"]) = (event_type.into(), 0.into());
            event
        })
    });
    let history = History::parse_json(&Value::from_iter(events).to_string()).unwrap();
    let mut text = Vec::new();
    history.write_json(&mut text).unwrap();
    assert_eq!(History::parse_json(str::from_utf8(&text).unwrap()).unwrap(), history);
    let report = check_history(&history);
    assert_eq!(
        Vec::from_iter(report.anomalies.iter().map(|anomaly| anomaly.kind)),
        expected,
        "{report}"
    );
}

fn create_add(client_id: u64, key: i64, commit_timestamp: Option<u64>) -> Value {
    json!({"client_id": client_id, "commit_timestamp": commit_timestamp, "value": [["add", key, [0, 1]]]})
}

/// Creates a read of counters that have at most one addition of 1. `counts` has each key and value.
fn create_read(consistency: &str, client_id: u64, counts: &[(i64, i64)]) -> Value {
    let reads =
        Value::from_iter(counts.iter().map(|(key, count)| json!(["count", key, [count, count]])));
    json!({"consistency": consistency, "client_id": client_id, "value": reads})
}

/// Checks a read that is concurrent with `first` and then `second`, and that sees only `second`.
fn check_inverted_read(consistency: &str, first: &Value, second: &Value) -> Vec<AnomalyKind> {
    let read = &create_read(consistency, 9, &[(1, 0), (2, 1)]);
    let events = [
        (0, "invoke", read),
        (1, "invoke", first),
        (1, "ok", first),
        (1, "invoke", second),
        (1, "ok", second),
        (0, "ok", read),
    ];
    let events = events.map(|(process, event_type, transaction)| {
        let mut event = transaction.clone();
        (event["type"], event["process"]) = (event_type.into(), process.into());
        event
    });
    let report = check_history(&History::parse_json(&json!(events).to_string()).unwrap());
    report.anomalies.iter().map(|anomaly| anomaly.kind).collect()
}

#[test]
fn only_a_snapshot_may_invert_the_writes_of_two_clients() {
    let (first, second) = (create_add(1, 1, Some(20)), create_add(2, 2, Some(10)));
    assert_eq!(check_inverted_read("snapshot", &first, &second), []);
    assert_eq!(check_inverted_read("strict", &first, &second), [AnomalyKind::StaleRead]);
}

#[test]
fn snapshot_is_a_prefix_of_timestamp_order() {
    let (first, second) = (create_add(1, 1, Some(10)), create_add(2, 2, Some(20)));
    assert_eq!(check_inverted_read("snapshot", &first, &second), [AnomalyKind::TimestampOrder]);
}

#[test]
fn writes_of_one_client_keep_their_order() {
    let (first, second) = (create_add(1, 1, None), create_add(1, 2, None));
    assert_eq!(check_inverted_read("snapshot", &first, &second), [AnomalyKind::StaleRead]);
    assert_anomalies(
        &[AnomalyKind::TimestampOrder],
        &[create_add(1, 1, Some(20)), create_add(1, 2, Some(10))],
    );
}

#[test]
fn snapshot_includes_the_acknowledged_writes_of_its_rows() {
    for (count, expected) in [(1, &[][..]), (0, &[AnomalyKind::StaleRead])] {
        assert_anomalies(
            expected,
            &[create_add(1, 1, None), create_read("snapshot", 2, &[(1, count)])],
        );
        let read = json!({"consistency": "snapshot", "value": [["exists", 1, count == 1]]});
        assert_anomalies(expected, &[json!({"value": [["insert", 1, 0]]}), read]);
    }
}

#[test]
fn stale_read_is_any_prefix_of_timestamp_order() {
    assert_anomalies(&[], &[create_add(1, 1, Some(10)), create_read("stale", 1, &[(1, 0)])]);
    let read = json!({"consistency": "stale", "value": [["exists", 1, false]]});
    assert_anomalies(&[], &[json!({"value": [["insert", 1, 0]]}), read]);
    let (first, second) = (create_add(1, 1, Some(10)), create_add(2, 2, Some(20)));
    assert_eq!(check_inverted_read("stale", &first, &second), [AnomalyKind::TimestampOrder]);
}

#[test]
fn commit_timestamps_follow_conflicts() {
    let create_append = |element, timestamp| json!({"commit_timestamp": timestamp, "value": [["r", 1, Vec::from_iter(1..element)], ["append", 1, element]]});
    assert_anomalies(&[], &[create_append(1, 10), create_append(2, 20)]);
    assert_anomalies(&[AnomalyKind::TimestampOrder], &[create_append(1, 20), create_append(2, 10)]);
}

#[test]
fn snapshot_with_a_write_is_no_history() {
    let event = json!({"type": "invoke", "process": 0, "consistency": "snapshot", "value": [["append", 1, 1]]});
    assert!(History::parse_json(&event.to_string()).unwrap_err().to_string().contains("read-only"));
}
