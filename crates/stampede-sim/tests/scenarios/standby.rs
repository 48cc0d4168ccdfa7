//! On a slow network a round goes to one backup, and the other replaces it when it is late.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use stampede_protocol::id::ServerId;
use stampede_sim::{DiskCondition, FAILOVER_LIMIT, Node, Options, Simulation, Verdict};

use crate::support::*;

const DEPOSIT_COUNT: usize = 100;

fn create_slow_cluster() -> Simulation {
    create_cluster(Options { network_delay: to_millis(3), ..Options::new(1, 3) })
}

/// Runs [`DEPOSIT_COUNT`] deposits in sequence. Returns the longest latency.
fn run_deposits(simulation: &mut Simulation) -> Duration {
    let deposit = create_deposit(simulation, &[HOME]);
    let latencies = (0..DEPOSIT_COUNT).map(|_| {
        let start = simulation.get_time();
        simulation.execute(0, &deposit).unwrap();
        simulation.get_time() - start
    });
    latencies.max().unwrap()
}

/// Runs deposits. Returns the backups of [`HOME`] with the appends that each got, the fewest first.
fn count_appends(simulation: &mut Simulation) -> [(usize, ServerId); 2] {
    let counts = Rc::new(RefCell::new(BTreeMap::<Node, usize>::new()));
    let recorded = Rc::clone(&counts);
    simulation.set_filter(move |message| {
        let count = usize::from(get_append(message, HOME).is_some());
        *recorded.borrow_mut().entry(message.destination).or_default() += count;
        Verdict::Deliver
    });
    run_deposits(simulation);
    simulation.clear_filter();
    let [_, backups @ ..] = simulation.get_members(HOME);
    let mut counts = backups.map(|backup| (counts.borrow()[&backup.into()], backup));
    counts.sort_unstable();
    counts
}

#[test]
fn standby_gets_batches_only_while_the_network_is_slow() {
    let mut simulation = create_slow_cluster();
    run_deposits(&mut simulation);
    let [(standby_count, standby), (active_count, _)] = count_appends(&mut simulation);
    assert!(active_count >= DEPOSIT_COUNT && standby_count < DEPOSIT_COUNT / 10, "{standby_count}");

    let [primary, ..] = simulation.get_members(HOME);
    simulation.run_for(to_millis(45));
    let get_last_position = |server| simulation.get_replica_status(server, HOME).unwrap().last;
    assert_eq!(get_last_position(standby), get_last_position(primary));

    simulation.set_network_delay(primary, Duration::ZERO);
    assert!(count_appends(&mut simulation)[0].0 >= DEPOSIT_COUNT);
}

#[test]
fn standby_replaces_a_paused_backup_long_before_a_suspicion() {
    let mut simulation = create_slow_cluster();
    let [_, (_, active)] = count_appends(&mut simulation);
    simulation.pause_server(active);
    let latency = run_deposits(&mut simulation);
    assert!(latency < to_millis(10), "{latency:?}");
    simulation.resume_server(active);
    simulation.run_for(FAILOVER_LIMIT);
    assert_eq!(count_appends(&mut simulation)[0].1, active, "the roles have changed");
}

#[test]
fn both_backups_commit_while_the_disk_of_the_primary_is_stalled() {
    let mut simulation = create_slow_cluster();
    run_deposits(&mut simulation);
    simulation.set_disk_condition(simulation.get_members(HOME)[0], DiskCondition::Stalled);
    let latency = run_deposits(&mut simulation);
    assert!(latency < to_millis(10), "{latency:?}");
}

#[test]
fn failover_keeps_the_commits_that_the_standby_lacks() {
    let mut simulation = create_slow_cluster();
    let [(_, standby), _] = count_appends(&mut simulation);
    let [primary, ..] = simulation.get_members(HOME);
    let get_last_position = |server| simulation.get_replica_status(server, HOME).unwrap().last;
    assert!(get_last_position(standby) < get_last_position(primary));
    simulation.cut_power(primary);
    assert_ne!(wait_for_new_primary(&mut simulation, HOME, primary), standby);
    assert_eq!(read_balances(&mut simulation)[0], DEPOSIT_COUNT as i64);
}
