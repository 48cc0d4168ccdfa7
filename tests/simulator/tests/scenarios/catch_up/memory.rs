//! The memory of a server that returns, and of those that retain its log (R15).

use stampede_protocol::admin::PlannerRequest;
use stampede_protocol::id::ServerId;
use stampede_protocol::limits::MAX_MEMORY_EXCESS_BYTES;
use stampede_sim::{FAILOVER_LIMIT, LIVENESS_TIMEOUT, Options, Simulation};
use stampede_worker::{Durability, Resources, Worker};

use crate::support::*;

const SERVER: ServerId = ServerId(3);
const LIMIT_BYTES: u64 = 1 << 30;
const ROW_COUNT: usize = 100;
const ROW_BYTES: usize = 10_000;
const PARTITION_BYTES: u64 = (ROW_COUNT * ROW_BYTES) as u64;
const UNLOADED_MARK: &str = "outdated copy unloaded";

fn create_options(seed: u64) -> Options {
    let mut options =
        Options { partition_count: 6, worker_counts: vec![1; 3], ..Options::new(seed, 3) };
    (options.log.segment_bytes, options.log.min_checkpoint_interval_bytes) = (1 << 20, 1 << 20);
    options.settings.memory_limit_bytes = LIMIT_BYTES;
    options.settings.max_worker_log_bytes = PARTITION_BYTES / 2;
    options
}

fn write_all_rows(simulation: &mut Simulation) {
    for partition in simulation.list_partitions() {
        simulation.load_rows(partition, ROW_COUNT, ROW_BYTES);
    }
    simulation.run_for(FAILOVER_LIMIT);
}

/// Restarts [`SERVER`] with `resident_bytes`, after it has missed more than the others retain.
fn restart_with_outdated_copies(seed: u64, resident_bytes: u64) -> Simulation {
    let mut simulation = create_cluster(create_options(seed));
    write_all_rows(&mut simulation);
    simulation.kill_server(SERVER);
    write_all_rows(&mut simulation);
    simulation.start_server(SERVER);
    simulation.set_resources(SERVER, Resources { resident_bytes, ..Resources::default() });
    simulation
}

fn measure_row_bytes(simulation: &Simulation) -> u64 {
    let workers = || simulation.iterate_workers(SERVER);
    let copies = workers().flat_map(Worker::iterate_replicas).map(|replica| {
        replica.get_state().get_byte_count() + replica.get_local_copy().count_staged_bytes()
    });
    copies.chain(workers().map(|worker| worker.get_metrics().discarded_bytes)).sum()
}

#[test]
fn images_and_outdated_copies_stay_within_the_free_memory() {
    for (free_bytes, unloaded_count) in [(PARTITION_BYTES / 2, 6), (3 * PARTITION_BYTES, 0)] {
        let mut simulation = restart_with_outdated_copies(1, LIMIT_BYTES / 16 * 15 - free_bytes);
        let max_bytes = measure_row_bytes(&simulation) + free_bytes;
        simulation.wait_until("the server has rejoined", |simulation| {
            let byte_count = measure_row_bytes(simulation);
            assert!(byte_count <= max_bytes, "the rows take {byte_count} of {max_bytes} bytes");
            simulation.is_healthy()
        });
        assert_eq!(simulation.count_marks(UNLOADED_MARK), unloaded_count);
        simulation.audit();
    }
}

#[test]
fn image_without_free_memory_waits_for_a_running_compaction() {
    let mut simulation = restart_with_outdated_copies(1, LIMIT_BYTES);
    let resources = Resources { resident_bytes: LIMIT_BYTES, ..Resources::default() };
    simulation.set_resources(SERVER, Resources { is_compacting: true, ..resources });
    simulation.run_for(2 * FAILOVER_LIMIT);
    assert_eq!(simulation.count_marks("image installed"), 0);
    simulation.set_resources(SERVER, resources);
    simulation.audit();
}

#[test]
fn power_cut_after_a_copy_was_unloaded_needs_no_operator() {
    for seed in 0..6 {
        let mut simulation = restart_with_outdated_copies(seed, LIMIT_BYTES);
        assert!(simulation.run_until_marked(LIVENESS_TIMEOUT, UNLOADED_MARK, seed));
        simulation.run_for(to_millis(seed));
        simulation.list_servers().into_iter().for_each(|server| simulation.cut_power(server));
        simulation.audit();
    }
}

#[test]
fn copy_that_does_not_fit_is_not_fetched_and_refuses_no_write() {
    let mut simulation = create_cluster(create_options(1));
    simulation.kill_server(SERVER);
    write_all_rows(&mut simulation);
    simulation.start_server(SERVER);
    let resident_bytes = LIMIT_BYTES + MAX_MEMORY_EXCESS_BYTES - PARTITION_BYTES / 2;
    simulation.set_resources(SERVER, Resources { resident_bytes, ..Resources::default() });
    simulation.set_out_of_memory(SERVER, true);
    simulation.run_for(2 * FAILOVER_LIMIT);
    simulation.load_rows(HOME, 2 * ROW_COUNT, ROW_BYTES);
    assert!(measure_row_bytes(&simulation) < PARTITION_BYTES / 2);
    simulation.set_resources(SERVER, Resources::default());
    simulation.audit();
}

#[test]
fn no_entries_are_retained_for_a_server_that_needs_an_image_anyway() {
    let mut simulation = create_cluster(create_options(1));
    let measure_retained_bytes = |simulation: &Simulation| -> u64 {
        let workers = [1, 2].into_iter().flat_map(|id| simulation.iterate_workers(ServerId(id)));
        workers.map(Worker::get_log_bytes).sum()
    };
    simulation.kill_server(SERVER);
    simulation.load_rows(HOME, ROW_COUNT / 4, ROW_BYTES);
    assert!(measure_retained_bytes(&simulation) >= PARTITION_BYTES / 2);
    write_all_rows(&mut simulation);
    simulation.load_rows(HOME, ROW_COUNT / 4, ROW_BYTES);
    simulation.run_for(FAILOVER_LIMIT);
    assert_eq!(measure_retained_bytes(&simulation), 0);
    simulation.audit();
}

#[test]
fn workers_do_not_admit_images_against_the_same_free_memory() {
    let mut simulation = create_cluster(Options { worker_counts: vec![3; 3], ..create_options(1) });
    simulation.kill_server(SERVER);
    write_all_rows(&mut simulation);
    simulation.start_server(SERVER);
    let free_bytes = 3 * PARTITION_BYTES / 2;
    let resident_bytes = LIMIT_BYTES + MAX_MEMORY_EXCESS_BYTES - free_bytes;
    simulation.set_resources(SERVER, Resources { resident_bytes, ..Resources::default() });
    simulation.wait_until("the server has rejoined", |simulation| {
        let replicas = simulation.iterate_workers(SERVER).flat_map(Worker::iterate_replicas);
        let staged_bytes: u64 =
            replicas.map(|replica| replica.get_local_copy().count_staged_bytes()).sum();
        assert!(staged_bytes <= free_bytes, "staged_bytes={staged_bytes}, free_bytes={free_bytes}");
        simulation.is_healthy()
    });
    simulation.audit();
}

/// With this resident size, an image does not fit beside its outdated copy.
const UNLOADING_RESIDENT_BYTES: u64 = LIMIT_BYTES + MAX_MEMORY_EXCESS_BYTES - PARTITION_BYTES / 2;

/// Returns a cluster with memory durability, in which [`SERVER`] has `resident_bytes`, and is isolated during a fetch.
fn create_cluster_with_fetch(resident_bytes: u64) -> Simulation {
    let mut simulation = create_cluster(create_options(1).with_durability(Durability::Memory));
    write_all_rows(&mut simulation);
    simulation.stop_server(SERVER);
    simulation.wait_until("the server has exited", |simulation| !simulation.is_running(SERVER));
    write_all_rows(&mut simulation);
    simulation.start_server(SERVER);
    simulation.set_resources(SERVER, Resources { resident_bytes, ..Resources::default() });
    simulation.wait_until("an image arrives", |simulation| {
        let mut replicas = simulation.iterate_workers(SERVER).flat_map(Worker::iterate_replicas);
        replicas.any(|replica| replica.get_local_copy().count_staged_bytes() > 0)
    });
    // The fetch must not end before the servers stop.
    simulation.isolate_server(SERVER);
    simulation
}

fn stop_servers(simulation: &mut Simulation, servers: &[ServerId]) {
    servers.iter().for_each(|&server| simulation.stop_server(server));
    simulation.wait_until("all servers have exited", |simulation| {
        servers.iter().all(|&server| !simulation.is_running(server))
    });
}

fn has_unloaded_copy(simulation: &Simulation) -> bool {
    let mut replicas = simulation.iterate_workers(SERVER).flat_map(Worker::iterate_replicas);
    replicas.any(|replica| replica.get_local_copy().is_unloaded())
}

/// Stops all servers with memory durability gracefully, while [`SERVER`] has `resident_bytes` and fetches an image.
fn check_graceful_stop_during_fetch(resident_bytes: u64) {
    let mut simulation = create_cluster_with_fetch(resident_bytes);
    let servers = simulation.list_servers();
    stop_servers(&mut simulation, &servers);
    simulation.audit();
}

#[test]
fn graceful_stop_during_a_fetch_needs_no_operator_with_memory_durability() {
    check_graceful_stop_during_fetch(LIMIT_BYTES);
}

#[test]
fn graceful_stop_after_a_copy_was_unloaded_needs_no_operator_with_memory_durability() {
    check_graceful_stop_during_fetch(UNLOADING_RESIDENT_BYTES);
}

/// Otherwise its vote would count in a restart election after any number of later memberships (R5).
#[test]
fn saved_unloaded_copy_of_a_former_member_is_removed() {
    let mut simulation = create_cluster_with_fetch(UNLOADING_RESIDENT_BYTES);
    stop_servers(&mut simulation, &[SERVER]);
    simulation.add_server(1);
    simulation.heal_network();
    simulation.wait_until_healthy();
    simulation.call_planner(PlannerRequest::SetBalancingPaused(true)).unwrap();
    simulation.start_server(SERVER);
    simulation.wait_until("the server has replayed its checkpoint", has_unloaded_copy);
    assert!(simulation.run_until(FAILOVER_LIMIT, |simulation| !has_unloaded_copy(simulation)));
    simulation.audit();
}
