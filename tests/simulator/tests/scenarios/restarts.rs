//! Restarts with damaged disks, and power cuts (P5, P6, R5, R6).

mod former_members;
mod load_progress;
mod log_damage;
mod old_and_empty_disks;

mod lifetimes;
mod slow_disk;

use std::time::Duration;

use stampede_protocol::admin::PlannerRequest;
use stampede_protocol::error::ErrorCode;
use stampede_protocol::id::ServerId;
use stampede_sim::{DiskDamage, FAILOVER_LIMIT, Options, Simulation};
use stampede_worker::Durability;

use crate::support::*;

/// Runs `test` on a loaded cluster of three servers, for each kind of damage and a few seeds.
fn test_each_damage(test: impl Fn(&mut Simulation, ServerId, DiskDamage)) {
    for seed in 0..12 {
        let mut simulation = create_loaded_cluster(Options::new(seed, 3));
        let server = simulation.get_members(HOME)[seed as usize / 4];
        let old_disk = DiskDamage::RollBack(simulation.snapshot_disk(server));
        simulation.run_for(to_millis(300));
        let damages = [DiskDamage::Erase, old_disk, DiskDamage::Truncate, DiskDamage::Corrupt];
        test(&mut simulation, server, damages[seed as usize % 4].clone());
        assert!(simulation.audit().committed_count > 30);
    }
}

#[test]
fn server_with_a_damaged_disk_catches_up() {
    test_each_damage(|simulation, server, damage| {
        simulation.damage_disk(server, damage);
        simulation.start_server(server);
        assert_commits_continue(simulation, 0);
        assert!(simulation.is_healthy());
    });
}

#[test]
fn damaged_disk_and_a_lagging_follower_never_outvote_the_only_complete_copy() {
    test_each_damage(|simulation, server, damage| {
        let mut others = simulation.list_servers();
        others.retain(|&other| other != server);
        let [lagging, complete] = others[..] else { unreachable!() };
        simulation.isolate_from_servers(lagging);
        assert_commits_continue(simulation, 0);
        simulation.execute(0, &create_transfer(simulation)).unwrap();
        simulation.kill_server(complete);
        simulation.damage_disk(server, damage);
        simulation.start_server(server);
        simulation.heal_network();
        simulation.run_for(FAILOVER_LIMIT);
        assert!(
            !simulation.run_until(2 * FAILOVER_LIMIT, |simulation| simulation
                .find_primary(HOME)
                .is_some())
        );
        simulation.start_server(complete);
        simulation.recover_from_lost_disk(server);
        assert_eq!(read_balances(simulation), [1, 1]);
    });
}

#[test]
fn cluster_resumes_when_all_servers_restart_and_one_disk_is_damaged() {
    test_each_damage(|simulation, server, damage| {
        simulation.list_servers().into_iter().for_each(|server| simulation.cut_power(server));
        let is_rolled_back = matches!(damage, DiskDamage::RollBack(_));
        simulation.damage_disk(server, damage);
        simulation.repair_all_faults();
        if !is_rolled_back {
            simulation.recover_from_lost_disk(server);
        }
        assert_commits_continue(simulation, 0);
    });
}

#[test]
fn partition_with_two_or_three_empty_disks_refuses_work() {
    for erased_count in [2, 3] {
        let mut simulation = create_loaded_cluster(Options::new(1, 3));
        for &server in &simulation.get_members(HOME)[3 - erased_count..] {
            simulation.damage_disk(server, DiskDamage::Erase);
            simulation.start_server(server);
        }
        simulation.run_for(FAILOVER_LIMIT);
        let failure = simulation.execute(0, &create_deposit(&simulation, &[HOME])).unwrap_err();
        assert_eq!(failure.error.code, ErrorCode::Unavailable, "{failure}");
        assert_eq!(simulation.find_primary(HOME), None);
        simulation.check_history();
    }
}

#[test]
fn memory_durability_survives_a_graceful_stop_but_never_reuses_its_checkpoint() {
    let mut simulation =
        create_loaded_cluster(Options::new(1, 3).with_durability(Durability::Memory));
    let servers = simulation.list_servers();
    servers.iter().for_each(|&server| simulation.stop_server(server));
    simulation.wait_until("all servers exit", |simulation| {
        servers.iter().all(|&server| !simulation.is_running(server))
    });
    simulation.audit();

    simulation.execute(0, &create_transfer(&simulation)).unwrap();
    servers.iter().for_each(|&server| simulation.cut_power(server));
    simulation.repair_all_faults();
    assert!(
        !simulation
            .run_until(5 * FAILOVER_LIMIT, |simulation| simulation.find_primary(HOME).is_some())
    );
}

/// Cuts all power at a sweep of instants after `trigger` returns, and audits each run.
fn sweep_power_cuts(mut options: Options, trigger: impl Fn(&mut Simulation)) {
    for seed in 0..16 {
        options.seed = seed;
        let mut simulation = create_loaded_cluster(options.clone());
        trigger(&mut simulation);
        simulation.run_for(Duration::from_micros(seed * seed * 40));
        simulation.list_servers().into_iter().for_each(|server| simulation.cut_power(server));
        simulation.run_for(to_millis(100));
        simulation.repair_all_faults();
        assert_commits_continue(&mut simulation, 0);
        assert!(simulation.audit().committed_count > 30);
    }
}

#[test]
fn power_cut_under_load_loses_no_commit() {
    sweep_power_cuts(
        Options { max_sync_latency: to_millis(5), ..Options::new(0, 4) },
        |simulation| {
            simulation.measure_commit_gap(0, Duration::ZERO);
        },
    );
}

#[test]
fn power_cut_during_a_checkpoint_loses_no_commit() {
    let mut options = Options::new(0, 3);
    (options.log.segment_bytes, options.log.min_checkpoint_interval_bytes) = (4 << 10, 8 << 10);
    options.settings.image_chunk_bytes = 100;
    sweep_power_cuts(options, |simulation| {
        assert!(simulation.run_until(10 * FAILOVER_LIMIT, |simulation| {
            let has_truncated =
                simulation.get_log_metrics(ServerId(1)).unwrap().checkpoint_count > 0;
            has_truncated && simulation.is_checkpointing(ServerId(1))
        }));
    });
}

#[test]
fn power_cut_during_a_membership_change_loses_no_commit() {
    for mark in ["follower needs an image", "joint configuration entered"] {
        sweep_power_cuts(Options::new(0, 4), |simulation| {
            let (target, count) =
                (simulation.find_spare_server(HOME), simulation.count_marks(mark));
            simulation
                .start_planner_request(0, PlannerRequest::Migrate { partition: HOME, target });
            assert!(
                simulation.run_until(5 * FAILOVER_LIMIT, |simulation| simulation.count_marks(mark)
                    > count)
            );
        });
    }
}
