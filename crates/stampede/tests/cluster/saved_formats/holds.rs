//! The holds of the fixtures from release 0.3.0 on. Each takes one seat, and returns it when it expires.

use std::time::Duration;

use serde_json::Value;
use stampede_client::{OnExpire, Row, Transaction};

use crate::backup::export_lines;
use crate::harness::{TestCluster, wait_until};

const SECTION_COUNT: usize = 4;
const SEAT_COUNT: i64 = 10;

pub fn create_seats() -> Transaction {
    let mut seats = Transaction::new();
    for section in 0..SECTION_COUNT {
        seats.put(("seats", &section.to_string()), &Row::new().with("available", SEAT_COUNT));
    }
    seats
}

pub fn create_hold(section: usize, name: &str, ttl: Duration) -> Transaction {
    let (mut hold, section) = (Transaction::new(), section.to_string());
    hold.insert(("holds", &section, name), &Row::new())
        .set_ttl(ttl)
        .set_on_expire(&OnExpire::new().with_update("seats", "", [("available", 1)]));
    hold.update(("seats", &section)).add("available", -1);
    hold
}

/// Asserts that each short hold returns its seat once, and that the long ones remain.
pub async fn audit_holds(cluster: &TestCluster) {
    let export_table = async |table| export_lines(cluster, &["--table", table]).await;
    wait_until("the short holds have expired", async || {
        export_table("holds").await.iter().all(|line| !line.contains("short-"))
    })
    .await;
    let (holds, sections) = (export_table("holds").await, export_table("seats").await);
    assert!(holds.len() >= SECTION_COUNT && holds.iter().all(|line| line.contains("on_expire")));
    let available_counts = sections.iter().map(|line| {
        serde_json::from_str::<Value>(line).unwrap()["row"]["available"].as_i64().unwrap()
    });
    let expected_count = SEAT_COUNT - (holds.len() / SECTION_COUNT) as i64;
    assert_eq!(Vec::from_iter(available_counts), [expected_count; SECTION_COUNT]);
}
