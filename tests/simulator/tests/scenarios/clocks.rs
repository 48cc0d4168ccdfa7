//! Row expiry and the retention of outcomes follow monotonic time. The wall clock of a client, such as a
//! server's HTTP API, only sets priorities.

mod agreed_time;
mod interrupted_turns;

use std::time::Duration;

use stampede_client::{Status, StatusQuery};
use stampede_protocol::id::PartitionId;
use stampede_protocol::mutation::Space;
use stampede_protocol::{Row, Scan, Transaction};
use stampede_sim::{Options, Simulation};

use crate::sale::*;

const SECOND: Duration = Duration::from_secs(1);
const CLOCK_STEPS_S: [i64; 4] = [2, -2, 8 * 3600, -8 * 3600];

fn create_hold(key: &str, ttl: Duration) -> Transaction {
    let mut hold = Transaction::new();
    hold.put(("holds", key), &Row::new()).set_ttl(ttl);
    hold
}

#[test]
fn wall_clock_step_expires_nothing() {
    let mut simulation = create_cluster(1, 4);
    let (ticket, id) = simulation.start_prepared_transaction(0, &create_hold("hold", 5 * SECOND));
    simulation.wait_for_transaction(ticket).unwrap();
    for step_s in CLOCK_STEPS_S {
        simulation.restart_client(0, step_s * 1_000_000);
        simulation.run_for(SECOND);
        assert!(simulation.read_row(("holds", "hold")).is_some());
        assert_eq!(simulation.query_status(0, &StatusQuery::Id(id)), Ok(Status::Committed));
    }
    simulation.run_for(SECOND);
    assert_eq!(simulation.read_row(("holds", "hold")), None);
    simulation.audit();
}

#[test]
fn row_written_late_in_a_millisecond_does_not_expire_early() {
    let mut options = Options::new(6, 3);
    options.network.latency = Duration::from_micros(10);
    options.network.jitter = Duration::from_micros(10);
    let mut simulation = Simulation::new(options);
    let ttl = Duration::from_millis(20);
    for index in 0..100 {
        simulation.run_for(Duration::from_micros(index * 37));
        let start_time = simulation.get_time();
        simulation.execute(0, &create_hold("hold", ttl)).unwrap();
        while simulation.read_row(("holds", "hold")).is_some() {}
        let lifetime = simulation.get_time() - start_time;
        assert!(lifetime >= ttl, "lifetime={lifetime:?}");
    }
}

#[test]
fn client_with_a_wrong_clock_does_not_starve() {
    let mut simulation = create_cluster(2, 16);
    let options = SaleOptions {
        row_count: 3,
        rows_per_checkout: 3,
        reads_per_checkout: 0.0,
        ..Default::default()
    };
    let mut sale = Sale::new(&mut simulation, options);
    for step_s in CLOCK_STEPS_S {
        simulation.restart_client(2, step_s * 1_000_000);
        sale.run_for(&mut simulation, SECOND / 50);
        let ticket = simulation.start_transaction(2, &create_read(&sale.list_skus()));
        assert!(sale.run_until_reply(&mut simulation, ticket) < SECOND / 5, "step of {step_s} s");
        simulation.wait_for_transaction(ticket).unwrap();
    }
    assert!(sale.finish(&mut simulation).failures.is_empty());
}

#[test]
fn failover_delays_expiry_only_slightly() {
    let mut simulation = create_cluster(3, 4);
    let key = simulation.find_key(PartitionId(0));
    simulation.execute(0, &create_hold(&key, 4 * SECOND)).unwrap();
    let expiry_time = simulation.get_time() + 4 * SECOND;
    simulation.run_for(2 * SECOND);
    simulation.kill_server(simulation.get_members(PartitionId(0))[0]);
    simulation.run_for(expiry_time - simulation.get_time() - SECOND / 50);
    assert!(simulation.read_row(("holds", &key)).is_some());
    simulation.run_for(SECOND / 2);
    for space in [Space::Rows, Space::Expiry] {
        assert_eq!(simulation.count_records(PartitionId(0), space), 0, "{space:?}");
    }
    simulation.audit();
}

#[test]
fn put_clears_an_expiry_time_and_update_keeps_it() {
    let mut simulation = create_cluster(4, 4);
    // Until the servers have calibrated their clocks, rows expire a few milliseconds late.
    simulation.run_for(2 * SECOND);
    let mut writes = Transaction::new();
    for index in 0..3000 {
        writes.put(("holds", "cart", &format!("{index:04}")), &Row::new()).set_ttl_ms(10);
    }
    writes.put(("holds", "cart", "0001"), &Row::new());
    writes.update(("holds", "cart", "0002")).set("quantity", 1);
    writes.update(("holds", "cart", "2999")).set("quantity", 1).set_ttl_ms(500);
    simulation.execute(0, &writes).unwrap();
    simulation.run_for(Duration::from_millis(10));
    let mut scan = Transaction::new();
    scan.scan("holds", "cart", &Scan::new());
    let results = simulation.execute(0, &scan).unwrap().decode_results(&scan).unwrap();
    let rows = &results[0].get_page().unwrap().rows;
    assert_eq!(rows.iter().map(|row| &row.sort_key[..]).collect::<Vec<_>>(), [b"0001", b"2999"]);
    simulation.audit();
}

#[test]
fn outcome_expires_after_its_retention_and_not_before() {
    let mut options = Options::new(5, 3);
    options.settings.client_generation_period = 30 * SECOND;
    options.settings.retained_generation_count = 3;
    let mut simulation = Simulation::new(options);
    let (ticket, id) = simulation.start_prepared_transaction(0, &create_checkout(&["absent"], 1));
    let failure = simulation.wait_for_transaction(ticket).unwrap_err();
    simulation.run_for(90 * SECOND);
    let status = simulation.query_status(1, &StatusQuery::Id(id)).unwrap();
    assert!(matches!(status, Status::Aborted { error, .. } if error == failure.error));
    simulation.run_for(50 * SECOND);
    assert_eq!(
        simulation.query_status(1, &StatusQuery::Id(id)),
        Ok(Status::Expired { covered_period: None })
    );
    for space in [Space::Outcomes, Space::Replies] {
        assert_eq!(simulation.count_records(id.home, space), 0, "{space:?}");
    }
    write_stock(&mut simulation, &["absent"], 1);
    simulation.audit();
}
