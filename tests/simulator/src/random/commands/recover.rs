//! `recover`, which is repeated with other servers and with plans that are out of date.

use rand::Rng;
use rand::seq::IndexedRandom;
use stampede_backup::recovery::Remedy;
use stampede_protocol::id::ServerId;

use super::race::Race;
use crate::operator::Recovery;
use crate::{DiskDamage, FAILOVER_LIMIT, LIVENESS_TIMEOUT};

/// Asserts that `--trust-disks` loses no commit, even if one disk is empty.
pub fn recover_without_loss(race: &mut Race) {
    let erased_count = race.rng.random_range(0..=1);
    if let [erased_server] = run_outages(race, erased_count, Remedy::TrustDisks)[..] {
        race.simulation.recover_from_lost_disk(erased_server);
    }
    race.audit_orders();
}

/// Asserts that after `--accept-data-loss` the copies converge, and that no version is reused.
pub fn recover_with_loss(race: &mut Race) {
    let erased_count = race.rng.random_range(0..=2);
    run_outages(race, erased_count, Remedy::AcceptDataLoss);
    race.end_faults();
    let deadline = race.simulation.get_time() + LIVENESS_TIMEOUT;
    // A returning server can fence a partition that is healthy, once it asks about its membership.
    let mut healthy_count = 0;
    while healthy_count < 4 && race.simulation.get_time() < deadline {
        race.simulation.run_for(FAILOVER_LIMIT);
        for recovery in plan_recoveries(race, Remedy::AcceptDataLoss) {
            recovery.start_request(race.simulation);
        }
        race.run_steps(8);
        healthy_count = if race.simulation.is_healthy() { healthy_count + 1 } else { 0 };
    }
    race.simulation.recover_sequencer();
    race.simulation.audit();
}

/// Erases `erased_count` disks, and repeatedly cuts all power and recovers with some of the servers.
/// Returns the servers of those disks.
fn run_outages(race: &mut Race, erased_count: usize, max_remedy: Remedy) -> Vec<ServerId> {
    // The logs are synced by now, so every partition keeps a copy.
    race.simulation.run_for(FAILOVER_LIMIT);
    let erased_servers: Vec<_> = (0..erased_count).map(|_| race.draw_server()).collect();
    for &server in &erased_servers {
        race.simulation.damage_disk(server, DiskDamage::Erase);
    }
    let mut earlier_recoveries = Vec::<Recovery>::new();
    for _ in 0..race.rng.random_range(1..5) {
        race.run_steps(20);
        let servers = race.simulation.list_servers();
        servers.iter().for_each(|&server| race.simulation.cut_power(server));
        race.simulation.heal_network();
        let started_count = servers.len() - race.rng.random_range(1..=servers.len() / 2);
        for &server in servers.choose_multiple(&mut race.rng, started_count) {
            race.simulation.start_server(server);
        }
        race.interrupt_command();
        race.simulation.run_for(FAILOVER_LIMIT / 2);
        for _ in 0..race.rng.random_range(1..4) {
            let mut recoveries = plan_recoveries(race, max_remedy);
            recoveries.extend(earlier_recoveries.choose(&mut race.rng).cloned());
            for recovery in &recoveries {
                recovery.start_request(race.simulation);
            }
            earlier_recoveries.extend(recoveries);
            race.inject_fault_at_mark("forced election won");
            race.run_steps(15);
        }
    }
    race.interrupt_command();
    erased_servers
}

fn plan_recoveries(race: &mut Race, max_remedy: Remedy) -> Vec<Recovery> {
    let servers = race.list_reachable_servers();
    let plan_partition = |partition| Recovery::plan(race.simulation, partition, &servers);
    let recoveries = race.iterate_partitions().filter_map(plan_partition);
    recoveries.filter(|recovery| recovery.remedy <= max_remedy).collect()
}
