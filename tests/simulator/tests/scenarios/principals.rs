//! What a principal can learn or delay with the requests that it may send.

use std::time::Duration;

use stampede_client::{Status, StatusQuery, Target};
use stampede_protocol::client::{RequestBody, ResponseBody};
use stampede_protocol::error::ErrorCode;
use stampede_protocol::id::PartitionId;
use stampede_protocol::limits::MAX_UNREADABLE_ADDITION_SUM;
use stampede_protocol::operation::OnExpire;
use stampede_protocol::principal::{Action, Principal, PrincipalDefinition};
use stampede_protocol::recovery::ReplicaRequest;
use stampede_protocol::transaction::{Execute, Priority, Reserve, TransactionRequest};
use stampede_protocol::{Row, Transaction};
use stampede_sim::{Options, Simulation};

use crate::outcomes::owners::create_principal;
use crate::support::*;

const RESTRICTED: usize = 2;

/// Returns a principal that reads [`TABLE`], and if it `is_writer` writes another table.
fn create_reader(is_writer: bool) -> Principal {
    let mut definition = PrincipalDefinition::clone(&create_principal("a", TABLE, &[Action::Read]));
    definition.tables.extend(is_writer.then(|| ("shipments".into(), vec![Action::Write])));
    Principal::intern_definition(definition).unwrap()
}

/// Returns the latency of a transfer while `send_request` runs every 100 us, with its index and a priority
/// that is a minute old.
fn measure_latency_beside(
    principal: Principal,
    send_request: impl Fn(&mut Simulation, u64, Priority),
) -> Duration {
    let mut simulation = create_cluster(Options::new(1, 3));
    simulation.execute(0, &create_transfer(&simulation)).unwrap();
    simulation.set_client_principal(RESTRICTED, principal);
    let mut transfer = None;
    for index in 1.. {
        let priority = Priority(simulation.get_wall_clock_us() - 60_000_000);
        send_request(&mut simulation, index, priority);
        simulation.run_for(Duration::from_micros(100));
        match transfer {
            None if index == 500 => {
                let ticket = simulation.start_transaction(1, &create_transfer(&simulation));
                transfer = Some((ticket, simulation.get_time()));
            }
            Some((ticket, _)) if simulation.has_reply(ticket) => break,
            _ => {}
        }
    }
    let (ticket, start_time) = transfer.unwrap();
    simulation.wait_for_transaction(ticket).unwrap();
    simulation.get_time() - start_time
}

fn start_call(simulation: &mut Simulation, partition: PartitionId, request: TransactionRequest) {
    let body = RequestBody::Transaction(request);
    simulation.start_request(RESTRICTED, |machine, token| {
        machine.call(Target::Primary(partition), &body, Some(to_millis(1000)), token)
    });
}

#[test]
fn old_reservations_of_a_table_that_the_principal_only_reads_starve_no_write() {
    for partition in [HOME, PARTICIPANT] {
        let latency = measure_latency_beside(create_reader(true), |simulation, index, priority| {
            // Each reservation is released just after the next has been requested.
            if index % 100 == 0 {
                let mut get = Transaction::new();
                get.get((TABLE, &simulation.find_key(partition)));
                for (reservation, operations) in [(index + 100, get.as_bytes()), (index, &[][..])] {
                    let (timeout_ms, age_ms) = (1000, 60_000);
                    let reserve = Reserve { reservation, priority, timeout_ms, operations, age_ms };
                    start_call(simulation, partition, TransactionRequest::Reserve(reserve));
                }
            }
        });
        assert!(latency < to_millis(1500), "{latency:?}");
    }
}

#[test]
fn old_locking_reads_starve_no_write() {
    for (is_writer, reservation) in [(false, None), (true, None), (true, Some(7))] {
        let latency =
            measure_latency_beside(create_reader(is_writer), |simulation, _, priority| {
                let mut read = Transaction::new();
                for partition in [HOME, PARTICIPANT] {
                    read.get((TABLE, &simulation.find_key(partition)));
                }
                // A read with a condition on a version takes locks.
                read.check((TABLE, &simulation.find_key(HOME), "absent")).if_version(0);
                let (operations, timeout_ms, age_ms) = (read.as_bytes(), 1000, 60_000);
                let execute = Execute {
                    priority,
                    timeout_ms,
                    operations,
                    age_ms,
                    reservation,
                    ..Execute::default()
                };
                start_call(simulation, HOME, TransactionRequest::Execute(execute));
            });
        let max_latency = to_millis(if is_writer { 1500 } else { 200 });
        assert!(latency < max_latency, "{is_writer} {reservation:?}: {latency:?}");
    }
}

#[test]
fn status_of_another_principals_id_names_no_row() {
    let storefront = create_principal("storefront", TABLE, &[Action::Read, Action::Write]);
    for owner in [Principal::ADMIN, storefront] {
        let mut simulation = create_cluster(Options::new(1, 3));
        simulation.set_client_principal(1, owner);
        let warehouse = create_principal("warehouse", "shipments", &[Action::Write]);
        simulation.set_client_principal(RESTRICTED, warehouse);
        let mut deletion = Transaction::new();
        deletion.delete((TABLE, "ada@example.com")).if_exists(true);
        let failure = simulation.execute(1, &deletion).unwrap_err();
        let query = StatusQuery::Id(failure.transaction_id.unwrap());
        for (client_index, is_visible) in [(RESTRICTED, false), (1, true), (0, true)] {
            let status = simulation.query_status(client_index, &query).unwrap();
            let Status::Aborted { error, .. } = status else { panic!("{status:?}") };
            assert_eq!(error.code, failure.error.code);
            assert_eq!(error.message.contains("ada@example.com"), is_visible, "{error}");
        }
    }
}

#[test]
fn inspection_of_a_replica_has_no_sizes_without_the_capability_status() {
    let mut simulation = create_cluster(Options::new(1, 3));
    simulation.execute(0, &create_transfer(&simulation)).unwrap();
    for (principal, is_visible) in [(Principal::ADMIN, true), (create_reader(true), false)] {
        simulation.set_client_principal(0, principal);
        let request = RequestBody::Replica(ReplicaRequest::Inspect);
        let response = simulation.call(Target::Primary(HOME), &request).unwrap();
        let ResponseBody::Replica(status) = response.decode() else { panic!() };
        assert_eq!([status.row_count > 0, status.byte_count > 0], [is_visible; 2]);
    }
}

#[test]
fn principal_that_only_adds_cannot_find_the_value_of_a_field() {
    let (mut simulation, balance) = (create_cluster(Options::new(1, 3)), 123_456_789);
    let mut put = Transaction::new();
    put.put((TABLE, "ada"), &Row::new().with(FIELD, balance));
    simulation.execute(0, &put).unwrap();
    let tables = [(TABLE.into(), vec![Action::Add(None)]), ("holds".into(), vec![Action::Write])];
    let definition = PrincipalDefinition { tables: tables.into(), ..Default::default() };
    simulation.set_client_principal(RESTRICTED, Principal::intern_definition(definition).unwrap());
    let mut max_addend = 0;
    for bit in (0..63).rev() {
        let (mut probe, addend) = (Transaction::new(), max_addend | 1i64 << bit);
        probe.update((TABLE, "ada")).add(FIELD, addend);
        probe.update((TABLE, "ada")).add(FIELD, -addend);
        if simulation.execute(RESTRICTED, &probe).is_ok() {
            max_addend = addend;
        }
    }
    assert_ne!(i64::MAX - max_addend, balance, "the principal has found the value");

    let mut run_additions = |amounts: &[i64], expiry_amount| {
        let mut transaction = Transaction::new();
        amounts
            .iter()
            .for_each(|&amount| _ = transaction.update((TABLE, "ada")).add(FIELD, amount));
        let on_expire = OnExpire::new().with_update(TABLE, "", [(FIELD, expiry_amount)]);
        transaction.put(("holds", "ada"), &Row::new()).set_ttl_ms(60_000).set_on_expire(&on_expire);
        simulation.execute(RESTRICTED, &transaction).map(drop).map_err(|failure| failure.error.code)
    };
    let limit = MAX_UNREADABLE_ADDITION_SUM as i64;
    assert_eq!(run_additions(&[limit - 2, -1], 1), Ok(()));
    for (amounts, expiry_amount) in [(&[limit, -1][..], 0), (&[1], limit), (&[1, i64::MIN], 0)] {
        assert_eq!(run_additions(amounts, expiry_amount), Err(ErrorCode::PermissionDenied));
    }
}
