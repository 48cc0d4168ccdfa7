//! An empty disk is no evidence that the other disks are current (P1, P5, R6).

use stampede_protocol::admin::PlannerRequest;
use stampede_sim::{DiskDamage, FAILOVER_LIMIT, Options, Simulation};

use crate::support::*;

#[test]
fn old_and_empty_disk_do_not_elect_a_copy_that_missed_a_commit() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let [rolled_back, erased, lagging] = simulation.get_members(HOME);
    simulation.run_for(FAILOVER_LIMIT);
    let old_disk = simulation.snapshot_disk(rolled_back);
    simulation.cut_power(lagging);
    simulation.execute(0, &create_deposit(&simulation, &[HOME])).unwrap();
    simulation.damage_disk(rolled_back, DiskDamage::RollBack(old_disk));
    simulation.damage_disk(erased, DiskDamage::Erase);
    simulation.repair_all_faults();
    let has_primary = |simulation: &Simulation| simulation.find_primary(HOME).is_some();
    assert!(!simulation.run_until(5 * FAILOVER_LIMIT, has_primary));
}

#[test]
fn former_members_with_an_old_and_an_empty_disk_elect_no_second_primary() {
    let mut simulation = create_cluster(Options::new(1, 6));
    let former_members @ [crashed, erased, rolled_back] = simulation.get_members(HOME);
    simulation.run_for(FAILOVER_LIMIT);
    let old_disk = simulation.snapshot_disk(rolled_back);
    simulation.kill_server(crashed);
    simulation.run_for(FAILOVER_LIMIT);
    for server in former_members {
        simulation.call_planner(PlannerRequest::SetDraining(server, true)).unwrap();
    }
    simulation.wait_until("the former members hold no copy", |simulation| {
        let is_drained = |server| {
            let mut workers = simulation.iterate_workers(server);
            workers.all(|worker| !worker.iterate_replicas().any(|replica| replica.has_copy()))
        };
        simulation.is_healthy() && former_members.into_iter().all(is_drained)
    });
    simulation.execute(0, &create_deposit(&simulation, &[HOME])).unwrap();

    simulation.damage_disk(rolled_back, DiskDamage::RollBack(old_disk));
    simulation.damage_disk(erased, DiskDamage::Erase);
    for server in former_members {
        // The election must not depend on whether a notice of removal arrives first.
        for member in simulation.get_members(HOME) {
            simulation.disconnect(server, member);
        }
        simulation.start_server(server);
    }
    let has_two_primaries = |simulation: &Simulation| {
        simulation.iterate_replicas(HOME).filter(|(replica, _)| replica.is_primary()).count() > 1
    };
    assert!(!simulation.run_until(5 * FAILOVER_LIMIT, has_two_primaries));
    simulation.audit();
    assert_eq!(read_balances(&mut simulation)[0], 1);
}

#[test]
fn power_cut_while_a_new_server_joins_needs_no_operator() {
    let mut simulation = create_loaded_cluster(Options::new(1, 3));
    let target = simulation.add_server(1);
    simulation.run_for(FAILOVER_LIMIT);
    simulation.start_planner_request(0, PlannerRequest::Migrate { partition: HOME, target });
    assert!(simulation.run_until_marked(FAILOVER_LIMIT, "joint configuration entered", 0));
    simulation.cut_power(target);
    simulation.run_for(to_millis(10));
    simulation.list_servers().into_iter().for_each(|server| simulation.cut_power(server));
    simulation.audit();
}
