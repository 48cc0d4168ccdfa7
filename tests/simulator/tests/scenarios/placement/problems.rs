//! The status names what makes transactions slow or fail.

use std::time::Duration;

use stampede_client::{Target, TransactionOptions};
use stampede_protocol::admin::latency::{Stage, TransactionKind};
use stampede_protocol::admin::status::{ClusterStatus, PartitionState, Severity};
use stampede_protocol::client::RequestBody;
use stampede_protocol::error::ErrorCode;
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::transaction::TransactionRequest;
use stampede_sim::{Options, Simulation};
use stampede_worker::Resources;

use crate::sale::{Sale, SaleOptions};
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
fn slow_followers_are_reported_with_the_stage_and_the_row() {
    let mut simulation = create_cluster(Options::new(1, 3));
    assert_eq!(run_deposits(&mut simulation).problems, []);
    let [primary, followers @ ..] = simulation.get_members(HOME);
    for follower in followers {
        simulation.delay_link(primary, follower, Duration::from_millis(70));
        simulation.delay_link(follower, primary, Duration::from_millis(70));
    }
    let ClusterStatus { problems, transactions, .. } = run_deposits(&mut simulation);
    assert_eq!(problems[0].severity, Severity::Critical);
    assert!(problems[0].summary.starts_with("write requests are slow"), "{problems:?}");
    let slow = &transactions.slow_transactions[0];
    assert_eq!((slow.kind, slow.stage), (TransactionKind::Write, Stage::Replication));
    assert_eq!(slow.row.as_ref().unwrap().table, TABLE);
}

#[test]
fn low_rate_of_many_workers_is_not_rounded_down() {
    let mut simulation = create_cluster(Options::new(1, 6));
    let (partitions, mut rate_sum) = (simulation.list_partitions(), 0.0);
    for index in 0..200 {
        let partition = partitions[index % partitions.len()];
        simulation.start_transaction(0, &create_deposit(&simulation, &[partition]));
        simulation.run_for(Duration::from_millis(200));
        rate_sum += simulation.fetch_cluster_status().committed_per_s;
    }
    assert!((4.5..5.5).contains(&(rate_sum / 200.0)), "the status shows {} tx/s", rate_sum / 200.0);
}

#[test]
fn write_of_one_partition_with_an_unscoped_key_is_no_checkout() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let (deposit, end) =
        (create_deposit(&simulation, &[HOME]), simulation.get_time() + Duration::from_secs(2));
    while simulation.get_time() < end {
        let options =
            TransactionOptions::default().with_idempotency_key(simulation.get_time().0.to_string());
        let ticket = simulation
            .start_request(0, |machine, token| machine.execute(&deposit, &options, token));
        simulation.wait_for_transaction(ticket).unwrap();
    }
    let latencies = simulation.fetch_cluster_status().transactions.latencies;
    assert_eq!(
        Vec::from_iter(latencies.iter().map(|latency| latency.kind)),
        [TransactionKind::Write]
    );
}

#[test]
fn early_report_does_not_extrapolate_a_burst_of_commits() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let (deposit, burst_count) = (create_deposit(&simulation, &[HOME]), 500);
    let follower = simulation.get_members(HOME)[1];
    simulation.run_for(Duration::from_secs(3));
    // Each change of the suspected servers causes an early report.
    simulation.kill_server(follower);
    simulation.run_for(Duration::from_millis(250));
    for _ in 0..burst_count {
        simulation.start_transaction(1, &deposit);
    }
    simulation.start_server(follower);
    let rates = (0..100).map(|_| {
        simulation.run_for(Duration::from_millis(20));
        simulation.fetch_cluster_status().servers.iter().map(|server| server.committed_per_s).sum()
    });
    let max_rate: u64 = rates.max().unwrap();
    assert!(
        (burst_count / 2..=burst_count).contains(&max_rate),
        "the status shows {max_rate} tx/s"
    );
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
    let primary = simulation.get_members(HOME)[0];
    // With a few seeds, all of the first 10,000 requests can wait.
    while simulation
        .iterate_workers(primary)
        .all(|worker| worker.get_metrics().transactions.shed_count == 0)
    {
        assert!(simulation.get_time().0 < 5_000_000, "no request was shed within 5 s");
        for _ in 0..10_000 {
            simulation.start_transaction(1, &deposit);
            simulation.run_for(Duration::from_micros(250));
        }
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

#[test]
fn partition_that_awaits_a_restore_is_unavailable() {
    let mut simulation = create_cluster(Options::new(1, 3));
    simulation.run_for(Duration::from_secs(3));
    for restore_id in [Some(7), None] {
        let request = TransactionRequest::SetAwaitingRestore {
            restore_id,
            last_stream_id: None,
            expected_id: None,
        };
        simulation.call(Target::Primary(HOME), &RequestBody::Transaction(request)).unwrap();
        simulation.run_for(Duration::from_millis(20));
        let status = simulation.fetch_cluster_status();
        if restore_id.is_some() {
            assert_eq!(status.partitions[0].state, PartitionState::Unavailable);
            let [problem] = &status.problems[..] else { panic!("{:?}", status.problems) };
            assert_eq!(problem.severity, Severity::Critical);
            assert!(problem.advice.contains("stampede restore"), "{problem:?}");
        } else {
            assert!(status.is_healthy() && status.problems.is_empty(), "{:?}", status.problems);
        }
        simulation.run_for(Duration::from_secs(1));
        for server in simulation.list_servers() {
            let result =
                simulation.iterate_workers(server).try_for_each(|worker| worker.check_readiness());
            assert_eq!(result.is_ok(), restore_id.is_none(), "server {server}: {result:?}");
        }
    }
}

#[test]
fn overloaded_interactive_checkouts_show_their_waits_failures_and_rows() {
    const PARTITION_COUNT: u16 = 1024;
    let mut options = Options { partition_count: PARTITION_COUNT, ..Options::new(1, 3) };
    options.client_settings.timeout = Duration::from_secs(1);
    options.max_sync_latency = Duration::from_millis(10);
    let mut simulation = Simulation::new(options);
    let options = SaleOptions {
        row_count: 3,
        checkouts_per_s: 600.0,
        reads_per_checkout: 0.0,
        is_interactive: true,
        ..SaleOptions::default()
    };
    let mut sale = Sale::new(&mut simulation, options);
    let locate_key = |key: &str| PartitionId::from_key(key.as_bytes(), PARTITION_COUNT);
    let hot_partitions = Vec::from_iter(sale.list_skus().into_iter().map(locate_key));
    assert!(!hot_partitions.contains(&locate_key("stock")), "the scheduler holds a hot row");
    let duration = Duration::from_secs(4);
    sale.run_for(&mut simulation, duration);
    let ClusterStatus { partitions, transactions, problems, .. } =
        simulation.fetch_cluster_status();
    let expected_rate = sale.finish(&mut simulation).failures.len() as f32 / duration.as_secs_f32();
    assert!(expected_rate > 100.0, "{expected_rate} failures a second");

    let conflicts = transactions.failures.iter().filter(|rate| rate.code == ErrorCode::Conflict);
    let rate: f32 = conflicts.map(|rate| rate.per_s).sum();
    assert!((0.7..1.4).contains(&(rate / expected_rate)), "{rate} of {expected_rate} a second");
    assert!(problems.iter().any(|problem| problem.summary.ends_with("conflict")), "{problems:?}");
    assert!(transactions.latencies.iter().any(|kind| kind.p50_ms > 500.0), "{transactions:?}");
    let hottest = partitions.iter().max_by_key(|partition| partition.requests_per_s).unwrap();
    assert!(hot_partitions.contains(&hottest.id), "{hottest:?}");
}

#[test]
fn status_has_the_resident_memory_and_names_an_unreachable_server() {
    let (mut simulation, resident_bytes) = (create_cluster(Options::new(1, 3)), 1 << 30);
    for is_unreachable in [true, false] {
        let resources = Resources { resident_bytes, is_unreachable, ..Resources::default() };
        simulation.set_resources(ServerId(2), resources);
        simulation.run_for(Duration::from_millis(1100));
        let ClusterStatus { servers, problems, .. } = simulation.fetch_cluster_status();
        assert_eq!(servers[1].resident_bytes, resident_bytes);
        let is_named =
            problems.iter().any(|problem| problem.advice.contains("connect to server 2"));
        assert_eq!(is_named, is_unreachable, "{problems:?}");
    }
}
