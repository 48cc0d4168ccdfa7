//! The status and the probes match the state of the cluster.

use std::time::Duration;

use stampede_protocol::admin::PlannerRequest;
use stampede_protocol::admin::status::ServerState;
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_sim::{Options, Simulation};
use stampede_worker::NotReady;

use crate::support::{create_cluster, create_deposit, to_millis};

#[test]
fn new_planner_knows_that_a_server_is_down() {
    let mut simulation = create_cluster(Options::new(1, 4));
    simulation.migrate(PartitionId::SYSTEM, ServerId(1));
    simulation.kill_server(ServerId(4));
    simulation.run_for(Duration::from_secs(30));
    simulation.migrate(PartitionId::SYSTEM, ServerId(2));
    assert_eq!(simulation.fetch_cluster_status().servers[3].state, ServerState::Down);
    simulation.call_planner(PlannerRequest::SetDraining(ServerId(3), true)).unwrap_err();

    simulation.start_server(ServerId(4));
    simulation.run_for(Duration::from_secs(5));
    simulation.migrate(PartitionId::SYSTEM, ServerId(1));
    assert_eq!(simulation.fetch_cluster_status().servers[3].state, ServerState::Up);
}

#[test]
fn server_without_copies_is_not_serving_while_it_is_isolated() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let server = simulation.add_server(2);
    let check_serving = |simulation: &Simulation| {
        simulation.iterate_workers(server).try_for_each(|worker| worker.check_serving())
    };
    simulation.disconnect(server, ServerId(3));
    simulation.run_for(Duration::from_secs(12));
    assert_eq!(check_serving(&simulation), Ok(()));
    simulation.isolate_from_servers(server);
    for _ in 0..10 {
        simulation.run_for(Duration::from_secs(2));
        assert_eq!(check_serving(&simulation), Err(NotReady::Isolated));
    }
    simulation.heal_network();
    simulation.wait_until("the server is serving", |simulation| check_serving(simulation).is_ok());
}

#[test]
fn idle_cluster_with_a_short_failure_timeout_stays_healthy() {
    let mut options = Options { partition_count: 32, ..Options::new(1, 3) };
    options.settings.failure_timeout = to_millis(60);
    options.settings.ping_interval = to_millis(12);
    let mut simulation = create_cluster(options);
    for _ in 0..10 {
        simulation.run_for(to_millis(1130));
        // A new planner asks for reports, at another phase of the keepalive rounds.
        let members = simulation.get_members(PartitionId::SYSTEM);
        simulation.migrate(PartitionId::SYSTEM, members[1]);
        simulation.run_for(to_millis(200));
        assert!(simulation.fetch_cluster_status().is_healthy());
    }
}

#[test]
fn loss_of_all_copies_meets_an_example_alert() {
    let durability = stampede_worker::Durability::Memory;
    let mut simulation = create_cluster(Options::new(1, 3).with_durability(durability));
    simulation.list_servers().into_iter().for_each(|server| simulation.restart_server(server));
    simulation.run_for(Duration::from_secs(3));
    for server in simulation.list_servers() {
        for metrics in simulation.iterate_workers(server).map(|worker| worker.get_metrics()) {
            assert_eq!(metrics.primary_count + metrics.primaryless_count, 0);
        }
    }
    let rules = include_str!("../../../../../docs/alert-rules.yml");
    assert!(rules.contains("expr: sum(stampede_partitions) == 0"));
}

#[test]
fn planner_counts_a_partition_without_a_running_copy() {
    let mut simulation = create_cluster(Options { partition_count: 1, ..Options::new(1, 6) });
    let members = [4, 5, 6].map(ServerId);
    simulation.move_copies(PartitionId::SYSTEM, &[3, 2, 1].map(ServerId));
    simulation.move_copies(PartitionId(0), &members);
    let count_unreported = |simulation: &Simulation| {
        let workers = (1..=3).flat_map(|id| simulation.iterate_workers(ServerId(id)));
        workers.map(|worker| worker.get_metrics().unreported_count).sum::<u64>()
    };
    assert_eq!(count_unreported(&simulation), 0);
    members.into_iter().for_each(|server| simulation.kill_server(server));
    simulation.run_for(Duration::from_secs(10));
    assert_eq!(count_unreported(&simulation), 1);
    members.into_iter().for_each(|server| simulation.start_server(server));
    simulation.run_for(Duration::from_secs(10));
    assert_eq!(count_unreported(&simulation), 0);
}

#[test]
fn each_server_counts_the_partitions_that_are_lost_with_the_planner() {
    let options =
        Options { partition_count: 36, scatter_width: 4, zone_count: 3, ..Options::new(1, 9) };
    let mut simulation = create_cluster(options);
    let lost_servers = simulation.get_members(PartitionId::SYSTEM);
    let is_lost = |id: &PartitionId| {
        simulation.get_members(*id).iter().all(|member| lost_servers.contains(member))
    };
    let lost_count = PartitionId::iterate_all(36).filter(is_lost).count() as u64;
    assert!(lost_count > 1, "the system partition has a copyset of its own");
    let assert_counts = |simulation: &mut Simulation, expected_count| {
        simulation.run_for(Duration::from_secs(10));
        for _ in 0..30 {
            simulation.run_for(Duration::from_secs(1));
            for server in
                simulation.list_servers().into_iter().filter(|id| !lost_servers.contains(id))
            {
                let counts = simulation
                    .iterate_workers(server)
                    .map(|worker| worker.get_metrics().unreported_count);
                assert_eq!(counts.sum::<u64>(), expected_count, "server {server}");
            }
        }
    };
    lost_servers.into_iter().for_each(|server| simulation.cut_power(server));
    assert_counts(&mut simulation, lost_count);
    lost_servers.into_iter().for_each(|server| simulation.start_server(server));
    assert_counts(&mut simulation, 0);
}

#[test]
fn no_server_is_ready_without_a_running_copy_of_the_system_partition() {
    let mut simulation = create_cluster(Options { partition_count: 2, ..Options::new(1, 6) });
    let (survivors, lost_servers) = ([1, 2, 3].map(ServerId), [4, 5, 6].map(ServerId));
    simulation.move_copies(PartitionId::SYSTEM, &lost_servers);
    simulation.move_copies(PartitionId(0), &lost_servers);
    simulation.move_copies(PartitionId(1), &survivors);
    let count_ready_servers = |simulation: &Simulation| {
        let is_ready = |&server: &ServerId| {
            simulation.iterate_workers(server).all(|worker| worker.check_readiness().is_ok())
        };
        survivors.into_iter().filter(is_ready).count()
    };
    simulation.wait_until("all are ready", |simulation| count_ready_servers(simulation) == 3);
    lost_servers.into_iter().for_each(|server| simulation.kill_server(server));
    simulation.run_for(Duration::from_secs(10));
    assert_eq!(count_ready_servers(&simulation), 0);
}

#[test]
fn one_failed_link_leaves_the_unavailable_metric_at_zero() {
    let mut simulation = create_cluster(Options { partition_count: 12, ..Options::new(1, 3) });
    // The server computes `partitions{state="unavailable"}` from these two counts.
    let count_unavailable = |simulation: &Simulation| {
        let workers = (1..=3).flat_map(|id| simulation.iterate_workers(ServerId(id)));
        let metrics = workers.map(|worker| worker.get_metrics());
        metrics.map(|metrics| metrics.primaryless_count.max(metrics.unreported_count)).sum::<u64>()
    };
    assert_eq!(count_unavailable(&simulation), 0);
    simulation.disconnect(ServerId(1), ServerId(2));
    simulation.run_for(Duration::from_secs(20));
    let deposit = create_deposit(&simulation, &Vec::from_iter((0..12).map(PartitionId)));
    simulation.execute(0, &deposit).unwrap();
    assert_eq!(count_unavailable(&simulation), 0, "partitions that commit count as unavailable");
}

/// Returns the number of steps of a status scan on each worker of `server`, and checks its results.
fn count_status_steps(simulation: &Simulation, server: ServerId) -> Vec<usize> {
    let count_steps = |worker: &stampede_worker::Worker| {
        let mut scan = worker.start_status_scan();
        let (step_count, (metrics, readiness)) = (1..)
            .find_map(|step_count| Some((step_count, worker.advance_status_scan(&mut scan)?)))
            .unwrap();
        assert_eq!(format!("{metrics:?}"), format!("{:?}", worker.get_metrics()));
        assert_eq!(readiness, worker.check_readiness());
        step_count
    };
    simulation.iterate_workers(server).map(count_steps).collect()
}

#[test]
fn busy_worker_spreads_its_status_and_its_report_over_turns() {
    let mut options =
        Options { worker_counts: vec![1; 3], partition_count: 719, ..Options::new(1, 3) };
    options.cpu.turn_cost = Duration::from_micros(400);
    let mut simulation = create_cluster(options);
    simulation.run_for(Duration::from_secs(2));
    assert_eq!(count_status_steps(&simulation, ServerId(1)), [1]);

    let deposits =
        Vec::from_iter((0..719).map(|id| create_deposit(&simulation, &[PartitionId(id)])));
    let run_load = |simulation: &mut Simulation, duration_ms| {
        for deposit in deposits.iter().cycle().take(duration_ms) {
            simulation.start_transaction(0, deposit);
            simulation.run_for(to_millis(1));
        }
    };
    run_load(&mut simulation, 6000);
    assert_eq!(count_status_steps(&simulation, ServerId(1)), [30]);
    // The reports from before the load have expired.
    assert!(simulation.fetch_cluster_status().is_healthy());

    simulation.kill_server(ServerId(3));
    run_load(&mut simulation, 1000);
    assert_eq!(count_status_steps(&simulation, ServerId(1)), [30]);
    assert!(
        simulation.iterate_workers(ServerId(1)).all(|worker| worker.check_readiness().is_err())
    );
}
