//! A fault never shortens a row's lifetime, and adds no more than the time without a primary.

use std::time::Duration;

use stampede_backup::recovery::Remedy;
use stampede_protocol::{Row, Transaction};
use stampede_sim::operator::recover_partition;
use stampede_sim::{DiskDamage, Options, Simulation};
use stampede_worker::Durability;

use crate::support::{HOME, create_cluster, wait_for_new_primary};

const LIFETIME: Duration = Duration::from_secs(40);
const TOLERANCE: Duration = Duration::from_millis(50);

/// Calls `inject_fault`, which returns the time that it may add, during the lifetime of a row.
fn assert_lifetime(durability: Durability, inject_fault: impl Fn(&mut Simulation) -> Duration) {
    for (seed, fault_delay_ms) in [(1, 200), (2, 4400), (3, 13_100)] {
        let mut options = Options { worker_counts: vec![2; 4], ..Options::new(seed, 4) };
        options.settings.durability = durability;
        let mut simulation = create_cluster(options);
        let key = simulation.find_key(HOME);
        let mut hold = Transaction::new();
        hold.put(("holds", &key), &Row::new()).set_ttl(LIFETIME);
        let expiry_time = simulation.get_time() + LIFETIME;
        simulation.execute(0, &hold).unwrap();
        simulation.run_for(Duration::from_millis(fault_delay_ms));
        let max_extension = inject_fault(&mut simulation) + TOLERANCE;

        for remaining_time in [Duration::from_secs(2), Duration::from_millis(10)] {
            simulation.run_for(expiry_time - simulation.get_time() - remaining_time);
            assert!(simulation.read_row(("holds", &key)).is_some(), "seed {seed}");
        }
        simulation.run_for(expiry_time + max_extension - simulation.get_time());
        assert_eq!(simulation.read_row(("holds", &key)), None, "seed {seed}");
    }
}

fn kill_primary(simulation: &mut Simulation) -> Duration {
    let [primary, ..] = simulation.get_members(HOME);
    simulation.kill_server(primary);
    wait_for_new_primary(simulation, HOME, primary);
    simulation.start_server(primary);
    simulation.wait_until_healthy();
    Duration::ZERO
}

/// Starts every server, and returns the time until [`HOME`] has a primary.
fn start_cluster(simulation: &mut Simulation) -> Duration {
    simulation.list_servers().into_iter().for_each(|server| simulation.start_server(server));
    simulation
        .wait_until("a primary is elected", |simulation| simulation.find_primary(HOME).is_some())
}

fn cut_all_power(simulation: &mut Simulation) -> Duration {
    simulation.list_servers().into_iter().for_each(|server| simulation.cut_power(server));
    let outage = start_cluster(simulation);
    simulation.run_for(Duration::from_millis(700));
    outage
}

#[test]
fn repeated_failovers_add_nothing() {
    assert_lifetime(Durability::Disk, |simulation| (0..3).map(|_| kill_primary(simulation)).sum());
}

#[test]
fn paused_primary_adds_nothing() {
    assert_lifetime(Durability::Disk, |simulation| {
        let [primary, ..] = simulation.get_members(HOME);
        simulation.pause_server(primary);
        simulation.run_for(Duration::from_secs(2));
        simulation.resume_server(primary);
        simulation.wait_until_healthy();
        kill_primary(simulation)
    });
}

#[test]
fn followers_that_restarted_empty_continue_the_clock() {
    assert_lifetime(Durability::Memory, |simulation| {
        for &follower in &simulation.get_members(HOME)[1..] {
            simulation.restart_server(follower);
            simulation.wait_until_healthy();
        }
        kill_primary(simulation)
    });
}

#[test]
fn power_cut_adds_only_the_outage() {
    assert_lifetime(Durability::Disk, cut_all_power);
}

#[test]
fn second_power_cut_adds_only_its_own_outage() {
    assert_lifetime(Durability::Disk, |simulation| {
        cut_all_power(simulation) + TOLERANCE + cut_all_power(simulation)
    });
}

#[test]
fn forced_recovery_adds_only_the_outage() {
    for remedy in [Remedy::TrustDisks, Remedy::AcceptDataLoss] {
        assert_lifetime(Durability::Disk, |simulation| {
            let ([first, second, _], cut_time) =
                (simulation.get_members(HOME), simulation.get_time());
            let servers = simulation.list_servers();
            servers.iter().for_each(|&server| simulation.cut_power(server));
            if remedy == Remedy::AcceptDataLoss {
                simulation.damage_disk(first, DiskDamage::Erase);
            }
            let (survivors, others): (Vec<_>, Vec<_>) =
                servers.iter().partition(|server| [first, second].contains(server));
            survivors.iter().for_each(|&server| simulation.start_server(server));
            simulation.run_for(Duration::from_secs(1));
            recover_partition(simulation, HOME, &survivors, remedy);
            others.iter().for_each(|&server| simulation.start_server(server));
            simulation.get_time() - cut_time
        });
    }
}

#[test]
fn graceful_stop_of_all_servers_adds_only_the_outage() {
    assert_lifetime(Durability::Memory, |simulation| {
        let servers = simulation.list_servers();
        servers.iter().for_each(|&server| simulation.stop_server(server));
        let has_exited =
            |simulation: &Simulation| servers.iter().all(|&server| !simulation.is_running(server));
        simulation.wait_until("every server has exited", has_exited) + start_cluster(simulation)
    });
}
