//! `standby`, `standby promote` and `standby switchover`, with faults in both clusters.

use std::time::Duration;

use rand::Rng;
use stampede_protocol::standby::Promotion;
use stampede_protocol::time::CommitTimestamp;

use super::orders::{OrderRows, TOTAL_FIELD, TOTAL_TABLE};
use super::race::Race;
use crate::operator::{
    StandbyDriver, create_feed, drain_feed, is_feed_suspended, resume_feed, start_promotion,
    start_switchover,
};

const FEED_NAME: &str = "totals";
const MAX_STEP_COUNT: usize = 60;
/// The number of commands that are interrupted.
const FAULTY_ATTEMPT_COUNT: usize = 3;

/// Follows `source` and promotes `standby`. Asserts that it then has exactly the orders up to the reported cut
/// (R61, R62), and after a switchover all that the source has acknowledged (R63).
pub fn follow_and_promote(source: &mut Race, standby: &mut Race) {
    for simulation in [&mut *source.simulation, &mut *standby.simulation] {
        // The following process, the orders and the promotion each need a client.
        simulation.add_client(&simulation.list_servers());
    }
    create_feed(source.simulation, FEED_NAME, &[TOTAL_TABLE], u64::MAX);
    (source.orders.has_totals, standby.has_clients) = (true, false);
    let driver = &mut StandbyDriver::default();
    source.run_steps(10);
    driver.start_process(source.simulation, standby.simulation);
    run_steps(driver, source, standby);
    source.simulation.repair_all_faults();
    standby.simulation.repair_all_faults();
    driver.wait_for_cut(source.simulation, standby.simulation, CommitTimestamp::ZERO);
    run_steps(driver, source, standby);

    let is_planned = source.rng.random_bool(0.3);
    let promotion = promote_with_faults(driver, source, standby, is_planned);
    assert!(
        Some(promotion.cut) >= driver.last_cut,
        "{promotion:?} is before {:?}",
        driver.last_cut
    );
    assert_eq!(promotion.is_lossless, is_planned);
    let (source_rows, rows) = (source.audit_orders(), standby.audit_orders());
    source.orders.check_rows(&rows, &[]);
    source.orders.check_prefix(&rows, promotion.cut);
    assert!(if is_planned { rows == source_rows } else { rows.is_subset(&source_rows) });
    check_totals(standby, &rows, is_planned);
}

fn run_steps(driver: &mut StandbyDriver, source: &mut Race, standby: &mut Race) {
    for _ in 0..source.rng.random_range(0..MAX_STEP_COUNT) {
        run_step(driver, source, standby);
        if source.rng.random_ratio(1, 16) {
            driver.start_process(source.simulation, standby.simulation);
        }
    }
}

fn run_step(driver: &mut StandbyDriver, source: &mut Race, standby: &mut Race) {
    source.run_step();
    standby.run_step();
    for _ in 0..source.rng.random_range(1..24) {
        source.orders.collect_replies(source.simulation);
        (0..3).for_each(|_| source.orders.start_order(source.simulation, &mut source.rng));
        driver.run_for(source.simulation, standby.simulation, Duration::from_millis(1));
    }
}

fn promote_with_faults(
    driver: &mut StandbyDriver,
    source: &mut Race,
    standby: &mut Race,
    is_planned: bool,
) -> Promotion {
    let start_command = |source: &mut Race, standby: &mut Race| match is_planned {
        true => start_switchover(source.simulation, standby.simulation),
        false => start_promotion(standby.simulation),
    };
    if !is_planned && source.rng.random() {
        driver.kill_process(source.simulation, standby.simulation);
    }
    let mut promotions = Vec::new();
    for _ in 0..FAULTY_ATTEMPT_COUNT {
        let ticket = start_command(source, standby);
        for _ in 0..source.rng.random_range(0..MAX_STEP_COUNT / 3) {
            run_step(driver, source, standby);
            standby.inject_fault_at_mark("primary elected");
        }
        if ticket.is_finished() {
            promotions.extend(standby.simulation.wait_for_client_call(ticket));
        }
    }
    source.end_faults();
    standby.end_faults();
    source.simulation.wait_until_healthy();
    standby.simulation.wait_until_healthy();
    let ticket = start_command(source, standby);
    let result = driver.wait_for_promotion(source.simulation, standby.simulation, ticket);
    let promotion = result.expect("a promotion without faults succeeds");
    assert!(
        promotions.iter().all(|earlier| *earlier == promotion),
        "{promotions:?}, then {promotion:?}"
    );
    promotion
}

/// Asserts that the total of each partition is that of `rows`, and that its feed has one change for each.
fn check_totals(standby: &mut Race, rows: &OrderRows, is_planned: bool) {
    let simulation = &mut *standby.simulation;
    for partition in simulation.list_partitions() {
        let numbers =
            rows.range((partition, 0)..(partition, usize::MAX)).map(|&(_, number)| number);
        let expected_total =
            numbers.clone().map(|number| number as i64 + 1).reduce(|sum, term| sum + term);
        let row = simulation.read_row((TOTAL_TABLE, &simulation.find_key(partition)));
        assert_eq!(row.as_ref().and_then(|row| row.get_integer(TOTAL_FIELD)), expected_total);
        if is_planned {
            assert!(!is_feed_suspended(simulation, partition, FEED_NAME));
        } else {
            resume_feed(simulation, partition, FEED_NAME);
        }
        let mut changes = drain_feed(simulation, partition, FEED_NAME).rows;
        assert_eq!((changes.len(), changes.pop().flatten()), (numbers.count(), row));
    }
}
