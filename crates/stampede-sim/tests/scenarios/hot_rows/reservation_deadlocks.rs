//! A cycle of waits through a reservation's holder does not last until the reservation expires.

use std::time::Duration;

use stampede_client::TransactionOptions;
use stampede_client::machine::{ClientMachine, InteractiveEvent, InteractiveTransaction, Reply};
use stampede_protocol::Transaction;
use stampede_protocol::id::PartitionId;
use stampede_sim::{Simulation, WorkloadOptions};

use crate::sale::*;
use crate::support::to_millis;

const HOLDER_CLIENT: usize = 1;

fn run_step(
    simulation: &mut Simulation,
    start: impl FnOnce(&mut ClientMachine<u64>, u64),
) -> (InteractiveTransaction, InteractiveEvent) {
    let ticket = simulation.start_request(HOLDER_CLIENT, start);
    match simulation.wait_for_reply(ticket) {
        Reply::Interactive(transaction, event) => (transaction, event),
        reply => panic!("unexpected reply {reply:?}"),
    }
}

/// Returns a transaction whose first attempt took `duration` and conflicted, so that it has reserved `sku`.
fn reserve_row(
    simulation: &mut Simulation,
    sku: &str,
    duration: Duration,
) -> InteractiveTransaction {
    let transaction = InteractiveTransaction::new(TransactionOptions::default());
    let (mut transaction, _) = run_step(simulation, |machine, token| {
        machine.read(transaction, &create_read(&[sku]), token)
    });
    simulation.execute(0, &create_checkout(&[sku], 1)).unwrap();
    simulation.run_for(duration);
    transaction.write(&create_checkout(&[sku], 1)).unwrap();
    let (transaction, event) =
        run_step(simulation, |machine, token| machine.commit(transaction, token));
    assert!(
        matches!(event, InteractiveEvent::Restart) && transaction.has_reservation(),
        "{event:?}"
    );
    transaction
}

/// Reserves the first of three rows. A younger checkout then waits for it, with an intent on the second.
/// `use_rows` starts a request of the holder that needs the second row.
#[track_caller]
fn assert_deadlock_ends_at_once(
    use_rows: impl Fn(&mut ClientMachine<u64>, InteractiveTransaction, &[&str], u64),
) {
    for first_attempt_ms in [0, 30, 150] {
        let mut simulation = create_cluster(1, 4);
        let skus = [0, 1, 2].map(|partition| simulation.find_key(PartitionId(partition)));
        let skus = skus.each_ref().map(String::as_str);
        write_stock(&mut simulation, &skus, 100);
        let holder = reserve_row(&mut simulation, skus[0], to_millis(first_attempt_ms));
        let checkout = simulation.start_transaction(0, &create_checkout(&skus[..2], 1));
        simulation.execute(2, &create_checkout(&skus[1..], 1)).unwrap();
        assert!(!simulation.has_reply(checkout), "the reservation keeps writers out");

        let start = simulation.get_time();
        let (holder, event) =
            run_step(&mut simulation, |machine, token| use_rows(machine, holder, &skus, token));
        match event {
            InteractiveEvent::Read(Ok(_)) => {
                drop(run_step(&mut simulation, |machine, token| machine.commit(holder, token)))
            }
            event => assert!(matches!(event, InteractiveEvent::Finished(Ok(_))), "{event:?}"),
        }
        simulation.wait_for_transaction(checkout).unwrap();
        let duration = simulation.get_time() - start;
        assert!(
            duration < to_millis(15),
            "{duration:?} with first_attempt_ms = {first_attempt_ms}"
        );
        assert_eq!(simulation.count_marks("reservation preempted"), 0);
    }
}

#[test]
fn holder_reads_one_row_of_a_waiting_checkout() {
    assert_deadlock_ends_at_once(|machine, holder, skus, token| {
        machine.read(holder, &create_read(&skus[1..2]), token)
    });
}

#[test]
fn holder_reads_several_rows_beside_a_waiting_checkout() {
    assert_deadlock_ends_at_once(|machine, holder, skus, token| {
        machine.read(holder, &create_read(&skus[1..]), token)
    });
}

#[test]
fn holder_overwrites_a_row_of_a_waiting_checkout() {
    assert_deadlock_ends_at_once(|machine, mut holder, skus, token| {
        let mut restock = Transaction::new();
        restock.update(("stock", skus[1])).set("available", 500).set("supplier", "x".repeat(100));
        holder.write(&restock).unwrap();
        holder.write(&create_checkout(&skus[..1], 1)).unwrap();
        machine.commit(holder, token);
    });
}

#[test]
fn no_reservation_expires_in_a_mixed_load_without_faults() {
    for seed in 1..=4 {
        let mut simulation = create_cluster(seed, 8);
        simulation.start_workload(WorkloadOptions {
            interval: to_millis(4),
            max_burst_size: 6,
            group_count: 3,
            lock_fraction: 0.3,
            interactive_fraction: 0.5,
            feature_probability: 0.0,
            ..WorkloadOptions::default()
        });
        simulation.run_for(Duration::from_secs(3));
        let committed_count = simulation.audit().committed_count;
        let [expired_count, preempted_count] = ["reservation expired", "reservation preempted"]
            .map(|mark| simulation.count_marks(mark));
        println!(
            "seed {seed}: {committed_count} commits, {preempted_count} reservations preempted"
        );
        assert_eq!(expired_count, 0, "with seed {seed}");
    }
}
