//! The status names what makes transactions slow or fail.

use std::time::Duration;

use stampede_protocol::admin::latency::{Stage, TransactionKind};
use stampede_protocol::admin::status::ClusterStatus;
use stampede_protocol::admin::status::Severity;
use stampede_sim::{Options, Simulation};

use crate::support::{HOME, TABLE, create_cluster, create_deposit, list_primaries};

/// Writes to [`HOME`] for over two report periods, and returns the status.
fn run_deposits(simulation: &mut Simulation) -> ClusterStatus {
    let end = simulation.get_time() + Duration::from_millis(2500);
    while simulation.get_time() < end {
        simulation.execute(0, &create_deposit(simulation, &[HOME])).unwrap();
    }
    simulation.fetch_cluster_status()
}

#[test]
fn slow_backups_are_reported_with_the_stage_and_the_row() {
    let mut simulation = create_cluster(Options::new(1, 3));
    assert_eq!(run_deposits(&mut simulation).problems, []);
    let [primary, backups @ ..] = simulation.get_members(HOME);
    for backup in backups {
        simulation.delay_link(primary, backup, Duration::from_millis(70));
        simulation.delay_link(backup, primary, Duration::from_millis(70));
    }
    let ClusterStatus { problems, transactions, .. } = run_deposits(&mut simulation);
    assert_eq!(problems[0].severity, Severity::Critical);
    assert!(problems[0].summary.starts_with("write requests are slow"), "{problems:?}");
    let slow = &transactions.slow_transactions[0];
    assert_eq!((slow.kind, slow.stage), (TransactionKind::Write, Stage::Replication));
    assert_eq!(slow.row.as_ref().unwrap().table, TABLE);
}

#[test]
fn refused_inserts_are_critical() {
    let mut simulation = create_cluster(Options::new(1, 3));
    simulation.set_out_of_memory(simulation.get_members(HOME)[1], true);
    simulation.run_for(Duration::from_millis(1100));
    let problem = &simulation.fetch_cluster_status().problems[0];
    assert_eq!((problem.severity, &*problem.summary), (Severity::Critical, "inserts are refused"));
}

#[test]
fn shed_requests_are_critical() {
    let mut options = Options::new(1, 3);
    options.cpu.commit_cost = Duration::from_millis(1);
    let mut simulation = create_cluster(options);
    let deposit = create_deposit(&simulation, &[HOME]);
    for _ in 0..10_000 {
        simulation.start_transaction(1, &deposit);
        simulation.run_for(Duration::from_micros(250));
    }
    let problems = simulation.fetch_cluster_status().problems;
    assert!(problems.iter().any(|problem| problem.summary.ends_with("overloaded")), "{problems:?}");
}

#[test]
fn crash_counts_as_failovers_and_a_graceful_stop_does_not() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let count_failovers = |simulation: &mut Simulation| {
        simulation.run_for(Duration::from_secs(2));
        let servers = simulation.fetch_cluster_status().servers;
        servers.iter().map(|server| server.failover_count as usize).sum::<usize>()
    };
    let [stopped, ..] = simulation.get_members(HOME);
    simulation.stop_server(stopped);
    assert_eq!(count_failovers(&mut simulation), 0);
    simulation.start_server(stopped);
    simulation.wait_until_healthy();
    let [crashed, ..] = simulation.get_members(HOME);
    let primary_count = list_primaries(&simulation, crashed).len();
    simulation.kill_server(crashed);
    assert!(count_failovers(&mut simulation) >= primary_count);
}
