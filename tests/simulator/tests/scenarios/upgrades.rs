//! Rolling upgrades to the test version, rollbacks, and faults during `upgrade finalize` (R37).

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use stampede_protocol::admin::upgrade::UpgradeStatus;
use stampede_protocol::admin::{PlannerRequest, PlannerResponse};
use stampede_protocol::cluster_version::{ClusterVersion, VersionRange};
use stampede_protocol::error::ErrorCode;
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_sim::{DiskCondition, DiskDamage, Options, Simulation};
use stampede_worker::Durability;

use crate::support::{
    assert_commits_continue, create_cluster, create_loaded_cluster, list_primaries, to_millis,
};

const OLD_RELEASE: VersionRange = VersionRange::SUPPORTED;
const NEW_RELEASE: VersionRange = VersionRange::TEST;
const MAX_COMMIT_GAP: Duration = Duration::from_millis(50);

/// Unequal worker counts make frames pass between the workers of a server.
fn create_options(seed: u64) -> Options {
    Options { worker_counts: vec![2, 3, 1, 2], ..Options::new(seed, 4) }
}

/// Restarts `server` gracefully with `release`, and asserts that commits continue meanwhile.
fn replace_release(simulation: &mut Simulation, server: ServerId, release: VersionRange) {
    simulation.install_release(server, release);
    simulation.stop_server(server);
    simulation.start_server(server);
    let gap = simulation.measure_commit_gap(0, to_millis(300));
    assert!(gap < MAX_COMMIT_GAP, "the restart of server {server} paused commits for {gap:?}");
    simulation.wait_until_healthy();
}

fn replace_all_releases(simulation: &mut Simulation, release: VersionRange) {
    for server in simulation.list_servers() {
        replace_release(simulation, server, release);
    }
}

fn send_request(
    simulation: &mut Simulation,
    request: PlannerRequest,
) -> Result<UpgradeStatus, ErrorCode> {
    match simulation.call_planner(request).map_err(|error| error.code)? {
        PlannerResponse::Upgrade(status) => Ok(status),
        response => panic!("unexpected response {response:?}"),
    }
}

fn finalize_upgrade(simulation: &mut Simulation) -> Result<ClusterVersion, ErrorCode> {
    send_request(simulation, PlannerRequest::FinalizeUpgrade).map(|status| status.active_version)
}

/// Returns the active version of each running worker.
fn list_active_versions(simulation: &Simulation) -> Vec<ClusterVersion> {
    let servers = simulation.list_servers().into_iter();
    let workers = servers.flat_map(|server| simulation.iterate_workers(server));
    workers.map(|worker| worker.get_environment().get_versions().active).collect()
}

fn is_activated(simulation: &Simulation) -> bool {
    list_active_versions(simulation).contains(&NEW_RELEASE.max)
}

/// Audits the cluster. Asserts that all workers have `expected_version`, and have decoded every frame.
#[track_caller]
fn audit_at_version(simulation: &mut Simulation, expected_version: ClusterVersion) {
    simulation.audit();
    let versions = list_active_versions(simulation);
    assert!(versions.iter().all(|&version| version == expected_version), "{versions:?}");
    assert_eq!(simulation.count_marks("bad frame"), 0);
}

fn wait_for_exit(simulation: &mut Simulation, server: ServerId) {
    simulation.wait_until("the server has stopped", |simulation| !simulation.is_running(server));
}

#[test]
fn cluster_is_upgraded_rolled_back_and_finalized_without_a_pause() {
    for durability in [Durability::Disk, Durability::Memory] {
        let mut simulation = create_loaded_cluster(create_options(1).with_durability(durability));
        for release in [NEW_RELEASE, OLD_RELEASE, NEW_RELEASE] {
            replace_all_releases(&mut simulation, release);
            assert!(!is_activated(&simulation));
        }
        let ticket = simulation.start_planner_request(0, PlannerRequest::FinalizeUpgrade);
        assert!(simulation.measure_commit_gap(0, to_millis(1500)) < MAX_COMMIT_GAP);
        simulation.wait_for_planner(ticket).unwrap();
        assert!(!list_active_versions(&simulation).contains(&OLD_RELEASE.max));
        replace_all_releases(&mut simulation, NEW_RELEASE);
        audit_at_version(&mut simulation, NEW_RELEASE.max);
    }
}

#[test]
fn graceful_stop_paces_the_handovers_of_thousands_of_partitions() {
    let options =
        Options { worker_counts: vec![1; 3], partition_count: 4096, ..Options::new(1, 3) };
    let mut simulation = create_cluster(options);
    let server = ServerId(1);
    let deadline = simulation.get_time() + to_millis(1500);
    simulation.stop_server(server);
    while simulation.is_running(server) {
        let primary_count = list_primaries(&simulation, server).len();
        simulation.run_for(to_millis(10));
        let handover_count = primary_count - list_primaries(&simulation, server).len();
        assert!(handover_count < 100, "{handover_count} handovers within 10 ms");
        assert!(simulation.get_time() < deadline);
    }
}

#[test]
fn finalize_is_refused_while_a_server_is_rolled_back_or_down() {
    let mut simulation = create_cluster(create_options(1));
    assert_eq!(finalize_upgrade(&mut simulation), Ok(OLD_RELEASE.max));
    replace_all_releases(&mut simulation, NEW_RELEASE);
    let status = send_request(&mut simulation, PlannerRequest::GetUpgradeStatus).unwrap();
    assert_eq!((status.target_version, status.blocking_servers), (NEW_RELEASE.max, vec![]));

    // In both cases the planner's last report of the server is from the new release.
    let server = simulation.find_spare_server(PartitionId::SYSTEM);
    simulation.install_release(server, OLD_RELEASE);
    simulation.kill_server(server);
    let ticket = simulation.start_planner_request(0, PlannerRequest::FinalizeUpgrade);
    simulation.run_for(to_millis(200));
    simulation.start_server(server);
    assert_eq!(simulation.wait_for_planner(ticket).unwrap_err().code, ErrorCode::InvalidRequest);
    simulation.wait_until_healthy();
    replace_release(&mut simulation, server, NEW_RELEASE);
    simulation.cut_power(server);
    simulation.run_for(to_millis(20));
    assert_eq!(finalize_upgrade(&mut simulation), Err(ErrorCode::Unavailable));
    let status = send_request(&mut simulation, PlannerRequest::GetUpgradeStatus).unwrap();
    assert_eq!(status.blocking_servers, [server]);
    audit_at_version(&mut simulation, OLD_RELEASE.max);
}

#[test]
fn uncommitted_version_is_not_activated() {
    let mut simulation = create_cluster(create_options(1));
    replace_all_releases(&mut simulation, NEW_RELEASE);
    send_request(&mut simulation, PlannerRequest::GetUpgradeStatus).unwrap();
    for server in simulation.get_members(PartitionId::SYSTEM) {
        simulation.set_disk_condition(server, DiskCondition::Stalled);
    }
    simulation.start_planner_request(0, PlannerRequest::FinalizeUpgrade);
    assert!(!simulation.run_until(to_millis(2000), is_activated));
    simulation.repair_all_faults();
    assert_eq!(finalize_upgrade(&mut simulation), Ok(NEW_RELEASE.max));
    audit_at_version(&mut simulation, NEW_RELEASE.max);
}

#[test]
fn old_release_stops_after_finalize_whatever_its_disk_holds() {
    let mut simulation = create_loaded_cluster(create_options(1));
    let server = ServerId(2);
    let old_disk = simulation.snapshot_disk(server);
    replace_all_releases(&mut simulation, NEW_RELEASE);
    finalize_upgrade(&mut simulation).unwrap();
    simulation.install_release(server, OLD_RELEASE);
    simulation.restart_server(server);
    assert!(!simulation.is_running(server));
    for damage in [DiskDamage::RollBack(old_disk), DiskDamage::Erase] {
        simulation.damage_disk(server, damage);
        simulation.start_server(server);
        assert_commits_continue(&mut simulation, 0);
        wait_for_exit(&mut simulation, server);
    }
    simulation.install_release(server, NEW_RELEASE);
    audit_at_version(&mut simulation, NEW_RELEASE.max);
}

#[test]
fn old_disk_and_new_server_adopt_the_version_in_the_handshake() {
    let mut simulation = create_loaded_cluster(create_options(1));
    let server = ServerId(2);
    let old_disk = simulation.snapshot_disk(server);
    replace_all_releases(&mut simulation, NEW_RELEASE);
    finalize_upgrade(&mut simulation).unwrap();
    // A process that has started at the active version names it only in its handshakes.
    replace_all_releases(&mut simulation, NEW_RELEASE);
    simulation.kill_server(server);
    simulation.damage_disk(server, DiskDamage::RollBack(old_disk));
    simulation.start_server(server);
    simulation.add_server(2);
    audit_at_version(&mut simulation, NEW_RELEASE.max);
}

#[test]
fn new_cluster_starts_at_the_highest_version_of_its_servers() {
    let mut options = create_options(1);
    options.settings.supported_versions = NEW_RELEASE;
    let mut simulation = create_cluster(options);
    let status = send_request(&mut simulation, PlannerRequest::GetUpgradeStatus).unwrap();
    assert_eq!(status.active_version, NEW_RELEASE.max);
    audit_at_version(&mut simulation, NEW_RELEASE.max);
}

/// Crashes, rolls back, pauses or isolates one server, or rolls all of them back after a power cut.
fn inject_fault(simulation: &mut Simulation, rng: &mut SmallRng) {
    let servers = simulation.list_servers();
    let candidates = [simulation.get_last_active_server(), *servers.choose(rng).unwrap()];
    let server = *candidates.choose(rng).unwrap();
    let release = *[OLD_RELEASE, NEW_RELEASE].choose(rng).unwrap();
    let crashed_servers = match rng.random_range(0..8) {
        0 => return simulation.pause_server(server),
        1 => return simulation.isolate_from_servers(server),
        2 => return simulation.reset_connections(server, 1.0),
        3 => return simulation.repair_all_faults(),
        4 => servers,
        _ => vec![server],
    };
    for server in crashed_servers {
        simulation.install_release(server, release);
        if rng.random() {
            simulation.cut_power(server);
        }
        simulation.restart_server(server);
    }
}

#[test]
fn finalize_is_safe_under_concurrent_crashes_and_rollbacks() {
    for seed in 0..40 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut simulation = create_loaded_cluster(create_options(seed));
        for server in simulation.list_servers() {
            simulation.install_release(server, NEW_RELEASE);
            simulation.restart_server(server);
        }
        simulation.wait_until_healthy();
        simulation.start_planner_request(0, PlannerRequest::FinalizeUpgrade);
        // Most runs reach the activation on the first worker, and some stop short of it.
        simulation.run_until(to_millis(rng.random_range(0..3000)), is_activated);
        for _ in 0..6 {
            simulation.run_for(Duration::from_micros(20 << rng.random_range(0..14)));
            inject_fault(&mut simulation, &mut rng);
        }
        simulation.repair_all_faults();
        simulation.run_for(to_millis(500));
        for server in simulation.list_servers() {
            simulation.install_release(server, NEW_RELEASE);
            simulation.restart_server(server);
        }
        simulation.audit();
        assert_eq!(finalize_upgrade(&mut simulation), Ok(NEW_RELEASE.max), "seed {seed}");
        audit_at_version(&mut simulation, NEW_RELEASE.max);
    }
}
