//! A read at a timestamp finds the rows and ranges of that timestamp, whatever happens meanwhile (R26, R77).

use stampede_protocol::commit::CommitBody;
use stampede_protocol::error::ErrorCode;
use stampede_protocol::{Consistency, OperationResult, Row, Scan, Transaction};
use stampede_sim::{Simulation, Ticket, Verdict};

use super::real_time::{create_options, create_split_cluster};
use super::timestamp_order::create_skewed_cluster;
use super::{create_read, decode_balances, is_read_request, start_read};
use crate::support::*;

const LEASE_TABLE: &str = "leases";

/// Returns a read of the account of [`HOME`]. A further operation, the largest, makes that its home.
fn create_home_read(
    simulation: &Simulation,
    append_read: impl FnOnce(&mut Transaction),
) -> Transaction {
    let mut read = create_read(simulation, &[HOME]);
    append_read(&mut read);
    read.get((TABLE, &simulation.find_key(HOME), &[0; 100]));
    read
}

/// Starts a snapshot `read` whose home is [`HOME`], and holds its request to [`PARTICIPANT`].
fn start_delayed_snapshot(simulation: &mut Simulation, read: &Transaction) -> Ticket {
    let count = intercept(simulation, Verdict::Hold, |message| {
        message.partition == PARTICIPANT && is_read_request(message)
    });
    let ticket = start_read(simulation, 0, read, Consistency::Snapshot);
    wait_for_count(simulation, &count, 1);
    simulation.clear_filter();
    ticket
}

fn finish_read(
    simulation: &mut Simulation,
    read: &Transaction,
    ticket: Ticket,
) -> Vec<OperationResult> {
    simulation.clear_filter();
    simulation.release_held_messages();
    let results = simulation.wait_for_transaction(ticket).unwrap().decode_results(read).unwrap();
    assert_eq!(simulation.count_marks("read resorted to locks"), 0);
    results
}

fn get_balance(result: &OperationResult) -> i64 {
    result.get_row().unwrap().get_integer(FIELD).unwrap()
}

fn list_sort_keys(result: &OperationResult) -> Vec<&[u8]> {
    result.get_page().unwrap().rows.iter().map(|row| &row.sort_key[..]).collect()
}

fn write_lease(simulation: &mut Simulation, key: &str, ttl_ms: u64) {
    let mut write = Transaction::new();
    write.put((LEASE_TABLE, key), &Row::new()).set_ttl_ms(ttl_ms);
    simulation.execute(1, &write).unwrap();
}

#[test]
fn snapshot_excludes_a_later_addition_and_fails_its_version_check() {
    let mut simulation = create_split_cluster(create_options(1));
    let read = create_read(&simulation, &[HOME, PARTICIPANT]);
    let ticket = start_delayed_snapshot(&mut simulation, &read);
    simulation.execute(1, &create_transfer(&simulation)).unwrap();
    simulation.run_for(to_millis(1));
    let results = finish_read(&mut simulation, &read, ticket);
    assert_eq!(Vec::from_iter(results.iter().map(get_balance)), [0, 0]);

    let OperationResult::Get { version, .. } = results[1] else { panic!("{results:?}") };
    let mut overwrite = Transaction::new();
    overwrite.update((TABLE, &simulation.find_key(PARTICIPANT))).set(FIELD, 0).if_version(version);
    assert_eq!(
        simulation.execute(0, &overwrite).unwrap_err().error.code,
        ErrorCode::ConditionFailed
    );
}

#[test]
fn range_keeps_a_deleted_row_and_omits_an_inserted_one() {
    let mut simulation = create_split_cluster(create_options(2));
    let key = simulation.find_key(PARTICIPANT);
    let read = create_home_read(&simulation, |read| read.scan(TABLE, &key, &Scan::new()));
    let mut replacement = Transaction::new();
    replacement.delete((TABLE, &key));
    replacement.insert((TABLE, &key, "new"), &Row::new());
    let ticket = start_delayed_snapshot(&mut simulation, &read);
    simulation.execute(1, &replacement).unwrap();
    assert_eq!(list_sort_keys(&finish_read(&mut simulation, &read, ticket)[1]), [b""]);
}

#[test]
fn range_includes_an_acknowledged_insert_whose_commit_message_is_late() {
    for consistency in [Consistency::Strict, Consistency::Snapshot] {
        let mut simulation = create_split_cluster(create_options(3));
        let key = simulation.find_key(PARTICIPANT);
        let (mut read, mut insert) =
            (create_read(&simulation, &[HOME]), create_deposit(&simulation, &[HOME]));
        read.scan(LEASE_TABLE, &key, &Scan::new());
        insert.insert((LEASE_TABLE, &key, "new"), &Row::new());
        intercept(&mut simulation, Verdict::Hold, |message| {
            matches!(get_commit_body(message), Some(CommitBody::Commit(_)))
        });
        simulation.execute(1, &insert).unwrap();
        let ticket = start_read(&mut simulation, 0, &read, consistency);
        simulation.run_for(to_millis(10));
        assert_eq!(list_sort_keys(&finish_read(&mut simulation, &read, ticket)[1]), [b"new"]);
    }
}

#[test]
fn no_level_returns_an_overdue_row() {
    let mut simulation = create_split_cluster(create_options(4));
    let key = simulation.find_key(PARTICIPANT);
    let mut read = create_read(&simulation, &[HOME]);
    read.get((LEASE_TABLE, &key));
    // The primary's own deletion precedes only some of the reads.
    for consistency in [Consistency::Strict, Consistency::Snapshot].repeat(4) {
        write_lease(&mut simulation, &key, 1);
        simulation.run_for(to_millis(3));
        let ticket = start_read(&mut simulation, 0, &read, consistency);
        assert_eq!(finish_read(&mut simulation, &read, ticket)[1].get_row(), None);
    }
}

#[test]
fn snapshot_that_sees_an_expiry_sees_the_writes_that_preceded_it() {
    let mut simulation = create_split_cluster(create_options(5));
    let key = simulation.find_key(PARTICIPANT);
    let (mut read, mut deposit) =
        (create_read(&simulation, &[HOME]), create_deposit(&simulation, &[HOME]));
    read.get((LEASE_TABLE, &key));
    deposit.check((LEASE_TABLE, &key)).if_exists(true);
    write_lease(&mut simulation, &key, 5);
    let ticket = start_delayed_snapshot(&mut simulation, &read);
    simulation.execute(1, &deposit).unwrap();
    simulation.run_for(to_millis(7));
    assert_eq!(simulation.read_row((LEASE_TABLE, &key)), None);
    let results = finish_read(&mut simulation, &read, ticket);
    assert_eq!((get_balance(&results[0]), results[1].get_row()), (1, None));
}

#[test]
fn snapshot_includes_the_write_of_a_partition_with_a_fast_clock() {
    let mut simulation = create_skewed_cluster(create_options(6));
    simulation.execute(1, &create_deposit(&simulation, &[HOME])).unwrap();
    let read = create_read(&simulation, &[PARTICIPANT, HOME]);
    let ticket = start_read(&mut simulation, 0, &read, Consistency::Snapshot);
    assert_eq!(decode_balances(&read, &simulation.wait_for_transaction(ticket).unwrap()), [0, 1]);
}

#[test]
fn read_starts_over_if_a_new_primary_lacks_the_history_of_its_timestamp() {
    let mut simulation = create_split_cluster(create_options(7));
    let read = create_home_read(&simulation, |read| {
        read.append(&create_read(&simulation, &[PARTICIPANT]))
    });
    intercept(&mut simulation, Verdict::Drop, |message| {
        message.partition == PARTICIPANT && is_read_request(message)
    });
    let ticket = start_read(&mut simulation, 0, &read, Consistency::Strict);
    simulation.run_for(to_millis(1));
    simulation.execute(1, &create_transfer(&simulation)).unwrap();
    simulation.run_for(to_millis(1));
    let primary = simulation.find_primary(PARTICIPANT).unwrap();
    let successor = simulation.get_members(PARTICIPANT).into_iter().find(|&id| id != primary);
    simulation.migrate(PARTICIPANT, successor.unwrap());
    let results = finish_read(&mut simulation, &read, ticket);
    assert_eq!(Vec::from_iter(results[..2].iter().map(get_balance)), [1, 1]);
    assert_eq!(simulation.count_marks("read repeated"), 1);
}
