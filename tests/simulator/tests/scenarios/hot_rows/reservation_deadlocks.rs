//! A cycle of waits through a reservation's holder does not last until the reservation expires.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use stampede_client::TransactionOptions;
use stampede_client::machine::{ClientMachine, InteractiveEvent, InteractiveTransaction, Reply};
use stampede_protocol::Transaction;
use stampede_protocol::id::PartitionId;
use stampede_sim::Simulation;

use crate::sale::*;
use crate::support::to_millis;

const HOLDER_CLIENT: usize = 1;
const RANDOM_SKUS: [&str; 12] = ["a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l"];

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

/// Returns a checkout of `skus` whose home holds none of them.
fn create_order(simulation: &Simulation, skus: &[&str]) -> Transaction {
    let mut order = create_checkout(skus, 1);
    order.update(("orders", &simulation.find_key(PartitionId(3)))).set("note", "x".repeat(100));
    order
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
        // A write fails at each home. It then knows the clock of the other client, and waits for its own
        // rows before it sends the `Prepare`s that release a reservation.
        for index in 0..skus.len() {
            let mut write = create_read(&skus);
            write.update(("stock", skus[index])).add("available", 1).if_exists(false);
            simulation.execute(0, &write).unwrap_err();
        }
        let holder = reserve_row(&mut simulation, skus[0], to_millis(first_attempt_ms));
        let checkout = simulation.start_transaction(2, &create_order(&simulation, &skus[..2]));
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

/// Takes the step of a random interactive transaction that follows `reply`, or starts any new transaction.
fn take_random_step(
    machine: &mut ClientMachine<u64>,
    reply: Option<Reply>,
    rng: &mut StdRng,
    token: u64,
) {
    let row_count = rng.random_range(1..=3);
    let skus = Vec::from_iter(RANDOM_SKUS.choose_multiple(rng, row_count).copied());
    match reply {
        Some(Reply::Interactive(mut transaction, InteractiveEvent::Read(_)))
            if rng.random_bool(0.7) =>
        {
            let mut writes = create_checkout(&skus, 1);
            if rng.random() {
                writes.update(("stock", skus[0])).set("price", 5);
            }
            transaction.write(&writes).unwrap();
            machine.commit(transaction, token);
        }
        Some(Reply::Interactive(
            transaction,
            InteractiveEvent::Read(_) | InteractiveEvent::Restart,
        )) => {
            machine.read(transaction, &create_read(&skus), token);
        }
        _ if rng.random_bool(0.7) => {
            machine.execute(&create_checkout(&skus, 1), &Default::default(), token)
        }
        _ => machine.read(
            InteractiveTransaction::new(Default::default()),
            &create_read(&skus),
            token,
        ),
    }
}

#[test]
fn no_reservation_expires_in_a_mixed_load_without_faults() {
    for seed in 1..=3 {
        let (mut simulation, mut rng) = (create_cluster(seed, 8), StdRng::seed_from_u64(seed));
        write_stock(&mut simulation, &RANDOM_SKUS, 1 << 30);
        let (mut tickets, mut step_count) = ([None; 12], 0);
        for _ in 0..3000 {
            // Transactions that start in one step have the same priority.
            for (index, ticket) in tickets.iter_mut().enumerate() {
                if ticket.is_none_or(|ticket| simulation.has_reply(ticket)) {
                    let reply = ticket.map(|ticket| simulation.wait_for_reply(ticket));
                    *ticket = Some(simulation.start_request(index % 3, |machine, token| {
                        take_random_step(machine, reply, &mut rng, token);
                    }));
                    step_count += 1;
                }
            }
            simulation.run_for(to_millis(1));
        }
        let [expired_count, preempted_count] = ["reservation expired", "reservation preempted"]
            .map(|mark| simulation.count_marks(mark));
        println!(
            "seed {seed}: {step_count} steps, {preempted_count} preemptions, {expired_count} expiries"
        );
        assert_eq!(expired_count, 0, "with seed {seed}");
    }
}
