//! Small requests that would keep a worker busy for longer than the failure timeout.

mod changing_reads;
mod mass_expiry;
mod read_bursts;

use stampede_protocol::commit::CommitBody;
use stampede_protocol::error::ErrorCode;
use stampede_protocol::limits::{MAX_CONDITION_COUNT, MAX_OPERATION_COUNT};
use stampede_protocol::{Comparison, Row, Scan, Transaction};
use stampede_sim::{Options, Simulation, Verdict};

use crate::support::*;

/// Returns a cluster with a row of about 1 MB in `HOME` and in `PARTICIPANT`, and their keys.
fn create_large_rows() -> (Simulation, [String; 2]) {
    let mut simulation = create_cluster(Options::new(1, 3));
    let keys = [HOME, PARTICIPANT].map(|partition| simulation.find_key(partition));
    let row = Row::new().with(FIELD, 0).with("padding", vec![0_u8; 1_000_000]);
    for key in &keys {
        let mut write = Transaction::new();
        write.put((TABLE, key), &row);
        simulation.execute(0, &write).unwrap();
    }
    (simulation, keys)
}

fn create_updates(keys: &[String], update_count: usize) -> Transaction {
    let mut updates = Transaction::new();
    for key in keys.iter().cycle().take(update_count) {
        updates.update((TABLE, key)).add(FIELD, 1);
    }
    updates
}

#[test]
fn transaction_that_examines_too_many_bytes_is_refused() {
    let (mut simulation, keys) = create_large_rows();
    let mut conditions = Transaction::new();
    let mut check = conditions.check((TABLE, &keys[0]));
    for _ in 0..MAX_CONDITION_COUNT {
        check.if_field(FIELD, Comparison::Gte, 0);
    }
    let mut scans = Transaction::new();
    for number in 0..MAX_OPERATION_COUNT / 2 {
        scans.put(("orders", &keys[0], &number.to_string()), &Row::new());
    }
    for _ in 0..MAX_OPERATION_COUNT / 2 {
        scans.scan("orders", &keys[0], &Scan::new().with_limit(1));
    }
    let [local_updates, updates] =
        [&keys[..1], &keys].map(|keys| create_updates(keys, MAX_OPERATION_COUNT));
    for transaction in [local_updates, updates, conditions, scans] {
        let error = simulation.execute(0, &transaction).unwrap_err().error;
        assert_eq!(error.code, ErrorCode::LimitExceeded, "{error}");
        assert!(error.message.contains("examine"), "{error}");
    }
    simulation.execute(0, &create_updates(&keys, 2 * 16)).unwrap();
    assert_eq!(read_balances(&mut simulation), [16, 16]);
    simulation.audit();
}

#[test]
fn pipelined_expensive_transactions_run_in_separate_turns() {
    let (mut simulation, keys) = create_large_rows();
    let updates = create_updates(&keys[..1], 8);
    let tickets = [(); 8].map(|()| simulation.start_transaction(0, &updates));
    for ticket in tickets {
        simulation.wait_for_transaction(ticket).unwrap();
    }
    assert!(simulation.count_marks("request deferred for a slow client") >= 7);
}

/// Returns a cluster whose workers each lead 8 partitions, and a transaction that adds 1 to an account
/// in all of them, and keeps a worker busy for 100 ms in each.
fn create_wide_transaction() -> (Simulation, Transaction) {
    let mut options =
        Options { partition_count: 24, worker_counts: vec![1; 3], ..Options::new(1, 3) };
    options.cpu.examined_megabyte_cost = to_millis(100) / 32;
    let mut simulation = create_cluster(options);
    let row = Row::new().with(FIELD, 0).with("padding", vec![0_u8; 32_000]);
    let mut transaction = Transaction::new();
    for partition in simulation.list_partitions() {
        let (key, mut write) = (simulation.find_key(partition), Transaction::new());
        write.put((TABLE, &key), &row);
        simulation.execute(0, &write).unwrap();
        let mut update = transaction.update((TABLE, &key));
        for _ in 0..MAX_CONDITION_COUNT {
            update.if_field(FIELD, Comparison::Gte, 0);
        }
        update.add(FIELD, 1);
    }
    (simulation, transaction)
}

#[test]
fn transaction_at_the_limit_in_many_partitions_causes_no_election() {
    let (mut simulation, transaction) = create_wide_transaction();
    let election_count = simulation.count_marks("primary elected");
    let ticket = simulation.start_transaction(1, &transaction);
    assert_commits_continue(&mut simulation, 0);
    simulation.wait_for_transaction(ticket).unwrap();
    assert_eq!(read_balances(&mut simulation), [1, 1]);
    assert_eq!(simulation.count_marks("primary elected"), election_count);
    assert!(simulation.count_marks("large commit deferred") > 0);
    simulation.audit();
}

#[test]
fn large_intents_in_many_partitions_are_recovered_in_one_election_each() {
    let (mut simulation, transaction) = create_wide_transaction();
    intercept(&mut simulation, Verdict::Drop, |message| {
        matches!(get_commit_body(message), Some(CommitBody::Commit(_)))
    });
    simulation.execute(1, &transaction).unwrap();
    let crashed = simulation.find_primary(PARTICIPANT).unwrap();
    let expected_count = simulation.count_marks("primary elected")
        + list_primaries(&simulation, crashed).len() as u64;
    simulation.kill_server(crashed);
    simulation.clear_filter();
    assert_eq!(read_balances(&mut simulation), [1, 1]);
    simulation.run_for(to_millis(2000));
    assert_eq!(simulation.count_marks("primary elected"), expected_count);
    assert!(simulation.count_marks("recovery deferred") > 0);
    simulation.audit();
}

#[test]
fn deleted_and_replaced_rows_count_as_examined() {
    const ROW_COUNT: usize = 40;
    let mut simulation = create_cluster(Options::new(1, 3));
    let (key, row) = (simulation.find_key(HOME), Row::new().with("padding", vec![0_u8; 1_000_000]));
    let [mut deletes, mut puts] = [Transaction::new(), Transaction::new()];
    for sort_key in (0..ROW_COUNT).map(|index| index.to_string()) {
        let mut write = Transaction::new();
        write.put((TABLE, &key, &sort_key), &row);
        simulation.execute(0, &write).unwrap();
        deletes.delete((TABLE, &key, &sort_key));
        puts.put((TABLE, &key, &sort_key), &Row::new());
    }
    for transaction in [deletes, puts] {
        let error = simulation.execute(0, &transaction).unwrap_err().error;
        assert_eq!((error.code, error.operation_index), (ErrorCode::LimitExceeded, Some(33)));
    }
}

#[test]
fn oversized_read_of_many_partitions_sends_no_results() {
    let mut options =
        Options { partition_count: 96, worker_counts: vec![1; 3], ..Options::new(1, 3) };
    options.cpu.examined_megabyte_cost = to_millis(1);
    let mut simulation = create_cluster(options);
    let (row, mut reads) = (Row::new().with("padding", vec![0_u8; 250_000]), Transaction::new());
    for partition in simulation.list_partitions() {
        let (key, mut write) = (simulation.find_key(partition), Transaction::new());
        write.put((TABLE, &key), &row);
        simulation.execute(0, &write).unwrap();
        (0..32).for_each(|_| reads.get((TABLE, &key)));
    }
    let large_vote_count = intercept(&mut simulation, Verdict::Deliver, |message| {
        let Some(CommitBody::Prepared { results, .. }) = get_commit_body(message) else {
            return false;
        };
        results.len() > 1 << 20
    });
    let error = simulation.execute(0, &reads).unwrap_err().error;
    assert_eq!(error.code, ErrorCode::LimitExceeded, "{error}");
    simulation.run_for(to_millis(2000));
    assert_eq!(large_vote_count.get(), 0);
}

/// Returns how many times more processor time it takes to add to the last `change_count` fields of each
/// row than to set them.
fn compare_add_with_set(row_count: usize, field_count: usize, change_count: usize) -> f64 {
    let mut simulation = create_cluster(Options::new(1, 3));
    let names: Vec<_> = (0..field_count).map(|index| format!("{index:04x}")).collect();
    let (key, row) =
        (simulation.find_key(HOME), Row::from_iter(names.iter().map(|name| (name, 0))));
    let [mut puts, mut adds, mut sets] = [(); 3].map(|()| Transaction::new());
    for sort_key in (0..row_count).map(|index| index.to_string()) {
        puts.put((TABLE, &key, &sort_key), &row);
        let mut add = adds.update((TABLE, &key, &sort_key));
        let mut set = sets.update((TABLE, &key, &sort_key));
        for name in &names[field_count - change_count..] {
            add.add(name, 1);
            set.set(name, 1);
        }
    }
    simulation.execute(0, &puts).unwrap();
    let mut measure_seconds = |transaction| {
        let start = cpu_time::ThreadTime::now();
        simulation.execute(0, transaction).unwrap();
        simulation.run_for(to_millis(100));
        start.elapsed().as_secs_f64()
    };
    (0..3).map(|_| measure_seconds(&adds) / measure_seconds(&sets)).fold(f64::MAX, f64::min)
}

/// An update is charged one traversal of its row.
#[test]
fn additions_traverse_their_row_once() {
    let ratios = [compare_add_with_set(1, 20_000, 1000), compare_add_with_set(1000, 580, 16)];
    assert!(ratios.iter().all(|&ratio| ratio < 1.5), "{ratios:?}");
}

/// Lets `row_count` rows in each of 384 partitions expire together. Returns the most that one turn deletes.
fn count_max_deletions_per_turn(row_count: u64) -> u64 {
    let options = Options { partition_count: 384, worker_counts: vec![1; 3], ..Options::new(1, 3) };
    let mut simulation = create_cluster(options);
    let (partitions, end) = (simulation.list_partitions(), simulation.get_time() + to_millis(5000));
    for &partition in &partitions {
        let (key, mut puts) = (simulation.find_key(partition), Transaction::new());
        for sort_key in (0..row_count).map(|index| index.to_string()) {
            puts.put((TABLE, &key, &sort_key), &Row::new()).set_ttl(end - simulation.get_time());
        }
        simulation.execute(0, &puts).unwrap();
    }
    let (mut expired_count, mut max_turn_count) = (0_u64, 0_u64);
    simulation.run_for(end - simulation.get_time() - to_millis(100));
    let is_complete = simulation.run_until(to_millis(1000), |simulation| {
        let servers = simulation.list_servers().into_iter();
        let workers = servers.flat_map(|server| simulation.iterate_workers(server));
        let count = workers.map(|worker| worker.get_metrics().transactions.expired_row_count).sum();
        max_turn_count = max_turn_count.max(count - std::mem::replace(&mut expired_count, count));
        count == partitions.len() as u64 * row_count
    });
    assert!(is_complete, "only {expired_count} rows are deleted");
    max_turn_count
}

#[test]
fn rows_that_expire_together_are_deleted_in_several_turns() {
    let max_turn_count = count_max_deletions_per_turn(256);
    assert!(max_turn_count <= 10_000, "one turn deleted {max_turn_count} rows");
}

#[test]
fn one_turn_sweeps_few_partitions() {
    let max_turn_count = count_max_deletions_per_turn(1);
    assert!(max_turn_count <= 16, "one turn swept {max_turn_count} of its 128 partitions");
}

#[test]
fn expensive_transactions_do_not_starve_small_ones() {
    assert_small_transactions_commit(to_millis(25));
}

#[test]
fn transactions_of_40_ms_do_not_starve_small_ones() {
    assert_small_transactions_commit(to_millis(40));
}

/// Sends 1,000 small transactions a second, while three clients repeat one that takes `cpu_time`.
fn assert_small_transactions_commit(cpu_time: std::time::Duration) {
    let mut options = Options { worker_counts: vec![1; 3], client_count: 4, ..Options::new(1, 3) };
    options.cpu.examined_megabyte_cost = cpu_time / 16;
    let mut simulation = create_cluster(options);
    let (key, mut write) = (simulation.find_key(HOME), Transaction::new());
    write.put((TABLE, &key), &Row::new().with(FIELD, 0).with("padding", vec![0_u8; 32_000]));
    simulation.execute(0, &write).unwrap();
    let [mut expensive, mut small] = [Transaction::new(), Transaction::new()];
    let mut check = expensive.check((TABLE, &key));
    for _ in 0..500 {
        check.if_field(FIELD, Comparison::Gte, 0);
    }
    small.update(("carts", &key)).add(FIELD, 1);
    let mut expensive_tickets =
        [1, 2, 3].map(|client| (client, simulation.start_transaction(client, &expensive)));
    let mut tickets = Vec::new();
    for _ in 0..3000 {
        for (client, ticket) in &mut expensive_tickets {
            if simulation.has_reply(*ticket) {
                *ticket = simulation.start_transaction(*client, &expensive);
            }
        }
        tickets.push(simulation.start_transaction(0, &small));
        simulation.run_for(to_millis(1));
    }
    let backlog = tickets.iter().filter(|&&ticket| !simulation.has_reply(ticket)).count();
    assert!(backlog < 500, "small transactions starve: {backlog} wait");
    for ticket in tickets {
        simulation.wait_for_transaction(ticket).expect("small transactions starve");
    }
}
