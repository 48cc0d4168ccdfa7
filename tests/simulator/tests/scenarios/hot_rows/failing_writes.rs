//! An interactive transaction reports a false condition promptly, and only if it is false.

use std::time::Duration;

use stampede_client::machine::{InteractiveEvent, InteractiveTransaction, Reply};
use stampede_client::{Commit, ErrorCode, Failure, TransactionOptions};
use stampede_protocol::id::PartitionId;
use stampede_protocol::placeholder::Placeholder;
use stampede_protocol::principal::{Action, Principal, PrincipalDefinition};
use stampede_protocol::{Comparison, Row, Scan, ScanPage, Transaction};
use stampede_sim::{Options, Simulation};

use crate::support::*;

/// Runs a function that reads `reads`, calls `compute`, and buffers `writes`.
fn run_function(
    simulation: &mut Simulation,
    reads: &Transaction,
    writes: &Transaction,
    mut compute: impl FnMut(&mut Simulation),
) -> Result<Commit, Failure> {
    let (mut transaction, mut event) =
        (InteractiveTransaction::new(TransactionOptions::default()), InteractiveEvent::Restart);
    loop {
        let ticket = match event {
            InteractiveEvent::Finished(result) => return result,
            InteractiveEvent::Restart => simulation
                .start_request(1, |machine, token| machine.read(transaction, reads, token)),
            _ => {
                compute(simulation);
                transaction.write(writes).unwrap();
                simulation.start_request(1, |machine, token| machine.commit(transaction, token))
            }
        };
        let Reply::Interactive(next_transaction, next_event) = simulation.wait_for_reply(ticket)
        else {
            panic!("expected an interactive event")
        };
        (transaction, event) = (next_transaction, next_event);
    }
}

/// Returns a cluster in which the warehouse `east` has no unit, and `north` has three.
fn create_shop() -> Simulation {
    let (mut simulation, mut stock) = (create_cluster(Options::new(1, 3)), Transaction::new());
    for (warehouse, count) in [("east", 0), ("north", 3)] {
        stock.put(("stock", "boots", warehouse), &Row::new().with("available", count));
    }
    simulation.execute(0, &stock).unwrap();
    simulation
}

fn take_two_units(transaction: &mut Transaction, warehouses: &[&str]) {
    let mut update = match warehouses {
        [warehouse] => transaction.update(("stock", "boots", warehouse)),
        _ => transaction.update_first_of("stock", "boots", warehouses),
    };
    update.add("available", -2).if_field("available", Comparison::Gte, 2);
}

#[test]
fn write_that_fails_after_a_first_of_is_reported_by_the_first_attempt() {
    for has_true_check in [false, true] {
        let mut simulation = create_shop();
        let [mut reads, mut writes] = [Transaction::new(), Transaction::new()];
        reads.get(("orders", "ann"));
        take_two_units(&mut writes, &["east", "north"]);
        if has_true_check {
            writes.check(("stock", "boots", "north")).if_field("available", Comparison::Eq, 1);
        }
        take_two_units(&mut writes, &["north"]);
        let failure = run_function(&mut simulation, &reads, &writes, |_| {}).unwrap_err();
        assert_eq!(
            (failure.error.code, failure.error.operation_index, failure.attempt_count),
            (ErrorCode::ConditionFailed, Some(1 + u32::from(has_true_check)), 1)
        );
    }
}

#[test]
fn absent_row_that_a_first_of_skips_keeps_version_zero() {
    let mut simulation = create_shop();
    let [mut reads, mut writes] = [Transaction::new(), Transaction::new()];
    reads.get(("stock", "boots", "west"));
    take_two_units(&mut writes, &["west", "north"]);
    writes.check(("stock", "boots", "west")).if_version(0);
    writes.put(("stock", "boots", "west"), &Row::new()).if_version(0);
    run_function(&mut simulation, &reads, &writes, |_| {}).unwrap();
}

#[test]
fn sold_out_checkout_that_reads_a_busy_row_fails_within_three_attempts() {
    // Nine such rows exceed one response, so the client cannot test the writes itself.
    for large_row_count in [0, 9] {
        let mut simulation = create_shop();
        let [mut reads, mut writes] = [Transaction::new(), Transaction::new()];
        let mut sale = Transaction::new();
        sale.update(("stock", "lamp")).add("sold", 1);
        simulation.execute(0, &sale).unwrap();
        reads.get(("stock", "lamp"));
        for index in 0..large_row_count {
            let (mut put, key) = (Transaction::new(), index.to_string());
            put.put(("images", &key), &Row::new().with("data", "x".repeat(1_000_000).as_str()));
            simulation.execute(0, &put).unwrap();
            writes.check(("images", &key)).if_exists(true);
        }
        take_two_units(&mut writes, &["east"]);
        let mut run_count = 0;
        // From the second attempt on, a sale waits for the reservation, and applies at its release.
        let failure = run_function(&mut simulation, &reads, &writes, |simulation| {
            run_count += 1;
            simulation.start_transaction(0, &sale);
            simulation.run_for(Duration::from_millis(3));
        })
        .unwrap_err();
        assert_eq!(failure.error.code, ErrorCode::ConditionFailed);
        assert!(run_count <= 3, "{run_count} attempts beside {large_row_count} large rows");
    }
}

#[test]
fn ordered_failure_waits_for_an_earlier_check_of_a_range() {
    let mut options = Options::new(1, 3);
    // A direct attempt awaits every vote.
    options.client_settings.uses_direct_attempts = false;
    let mut simulation = create_cluster(options);
    let keys = [HOME, PARTICIPANT].map(|partition| simulation.find_key(partition));
    let mut insert = Transaction::new();
    insert.put(("lines", &keys[1], "1"), &Row::new());
    simulation.execute(0, &insert).unwrap();
    let mut transaction = Transaction::new();
    let empty_page = ScanPage { rows: Vec::new(), next_row: None };
    transaction.check_range("lines", &keys[1], &Scan::new(), &empty_page);
    transaction.delete(("carts", &keys[0])).if_exists(true);
    transaction.order_failures(1);
    let mut sold_out = Transaction::new();
    sold_out.delete(("carts", &keys[0])).if_exists(true);
    sold_out.get(("lines", &keys[1]));
    // After this failure, the home tests its own conditions before it prepares a participant.
    simulation.execute(0, &sold_out).unwrap_err();
    assert_eq!(simulation.execute(0, &transaction).unwrap_err().error.operation_index, Some(0));
}

/// Returns a shop whose client 1 may insert orders but not read them, and a sale that has an intent on `east`.
fn create_storefront() -> (Simulation, Transaction) {
    let mut simulation = create_shop();
    let tables = [
        ("stock".into(), vec![Action::Read, Action::Add(None)]),
        ("orders".into(), vec![Action::Insert]),
    ];
    let definition =
        PrincipalDefinition { name: "shop".into(), tables: tables.into(), ..Default::default() };
    simulation.set_client_principal(1, Principal::intern_definition(definition).unwrap());
    let mut sale = Transaction::new();
    sale.update(("stock", "boots", "east")).add("views", 1);
    // The partition of the hottest row is the home, so `east` has intents.
    let east_partition = PartitionId::from_key(b"boots", simulation.get_options().partition_count);
    let home_key = simulation.find_key(PartitionId(east_partition.0 ^ 1));
    (0..2).for_each(|_| _ = sale.update(("stock", &home_key)).add("views", 1));
    simulation.execute(0, &sale).unwrap();
    let [home, participant] = [PartitionId(east_partition.0 ^ 1), east_partition]
        .map(|partition| simulation.find_primary(partition).unwrap());
    simulation.delay_link(home, participant, to_millis(10));
    (simulation, sale)
}

/// Returns a checkout for which `east` is sold out, and whose order exists if `is_duplicate`.
fn create_checkout(simulation: &mut Simulation, is_duplicate: bool) -> Transaction {
    let (mut checkout, shopper) = (Transaction::new(), is_duplicate.to_string());
    checkout.insert(("orders", &shopper), &Row::new()).set_label("duplicate");
    if is_duplicate {
        simulation.execute(0, &checkout).unwrap();
    }
    let mut update = checkout.update(("stock", "boots", "east"));
    update.add("available", -1).if_field("available", Comparison::Gte, 1);
    update.return_on_failure().set_label("sold_out");
    checkout
}

/// Starts `sale` repeatedly for 2 ms.
fn start_sales(simulation: &mut Simulation, sale: &Transaction) {
    for _ in 0..20 {
        simulation.start_transaction(0, sale);
        simulation.run_for(Duration::from_micros(100));
    }
}

#[track_caller]
fn assert_sold_out(failure: &Failure) {
    assert_eq!(failure.label.as_deref(), Some("sold_out"), "{failure:?}");
    assert!(failure.error.rows.is_some(), "{failure:?}");
}

#[test]
fn storefront_that_cannot_read_orders_gets_the_row_of_a_busy_sold_out_item() {
    let (mut simulation, sale) = create_storefront();
    let checkout = create_checkout(&mut simulation, false);
    for _ in 0..10 {
        start_sales(&mut simulation, &sale);
        let ticket = simulation.start_transaction(1, &checkout);
        start_sales(&mut simulation, &sale);
        assert_sold_out(&simulation.wait_for_transaction(ticket).unwrap_err());
    }
    assert!(simulation.read_row(("orders", "false")).is_none());
}

#[test]
fn storefront_that_cannot_read_orders_reports_a_busy_sold_out_item_within_four_attempts() {
    let (mut simulation, sale) = create_storefront();
    let (checkout, mut reads) = (create_checkout(&mut simulation, false), Transaction::new());
    reads.get(("stock", "lamp"));
    let mut lamp_sale = Transaction::new();
    lamp_sale.update(("stock", "lamp")).add("sold", 1);
    for _ in 0..10 {
        let compute = |simulation: &mut Simulation| {
            simulation.start_transaction(0, &lamp_sale);
            start_sales(simulation, &sale);
        };
        let failure = run_function(&mut simulation, &reads, &checkout, compute).unwrap_err();
        assert_sold_out(&failure);
        // An outdated read, an unconfirmed failure, an ordered one without its row, and one with it.
        assert!(failure.attempt_count <= 4, "{failure:?}");
    }
}

#[test]
fn storefront_gets_its_failure_although_the_order_names_a_later_choice() {
    let (mut simulation, sale) = create_storefront();
    let mut checkout = Transaction::new();
    checkout.insert(("orders", "ann"), &Row::new().with("warehouse", Placeholder::Chosen(2)));
    let mut update = checkout.update(("stock", "boots", "east"));
    update.add("available", -1).if_field("available", Comparison::Gte, 1);
    update.return_on_failure().set_label("sold_out");
    take_two_units(&mut checkout, &["west", "north"]);
    for _ in 0..10 {
        start_sales(&mut simulation, &sale);
        let ticket = simulation.start_transaction(1, &checkout);
        start_sales(&mut simulation, &sale);
        assert_sold_out(&simulation.wait_for_transaction(ticket).unwrap_err());
    }
}

#[test]
fn read_after_a_failing_write_names_the_first_failure_without_reading_orders() {
    for (is_duplicate, expected_label) in [(false, "sold_out"), (true, "duplicate")] {
        let (mut simulation, _) = create_storefront();
        let mut transaction = InteractiveTransaction::new(TransactionOptions::default());
        transaction.write(&create_checkout(&mut simulation, is_duplicate)).unwrap();
        let mut reads = Transaction::new();
        reads.get(("stock", "boots", "east"));
        let ticket =
            simulation.start_request(1, |machine, token| machine.read(transaction, &reads, token));
        let Reply::Interactive(_, InteractiveEvent::Read(Err(failure))) =
            simulation.wait_for_reply(ticket)
        else {
            panic!("the read has not failed")
        };
        assert_eq!(failure.label.as_deref(), Some(expected_label), "{failure:?}");
    }
}
