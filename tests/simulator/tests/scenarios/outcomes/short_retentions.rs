//! Requests whose timeout outlasts the retention that they state for their idempotency key.

use std::time::Duration;

use stampede_client::machine::{InteractiveEvent, InteractiveTransaction, Reply};
use stampede_client::{Commit, Failure, IdempotencyKey, TransactionOptions};
use stampede_protocol::commit::CommitBody;
use stampede_protocol::id::PartitionId;
use stampede_protocol::{Row, Transaction};
use stampede_sim::{Options, Simulation, Ticket, Verdict};

use super::dated_keys::generate_scoped_key;
use crate::support::*;

const SECOND: Duration = Duration::from_secs(1);
const RETENTION: Duration = Duration::from_secs(10);

fn create_options(key: &IdempotencyKey) -> TransactionOptions {
    let key = key.clone().with_retention(RETENTION);
    TransactionOptions::default().with_idempotency_key(key).with_timeout(120 * SECOND)
}

fn start_deposit(
    simulation: &mut Simulation,
    key: &IdempotencyKey,
    is_interactive: bool,
) -> Ticket {
    let deposit = create_deposit(simulation, &[HOME]);
    start_writes(simulation, 1, &deposit, create_options(key), is_interactive)
}

fn start_writes(
    simulation: &mut Simulation,
    client_index: usize,
    writes: &Transaction,
    options: TransactionOptions,
    is_interactive: bool,
) -> Ticket {
    simulation.start_request(client_index, |machine, token| {
        if !is_interactive {
            return machine.execute(writes, &options, token);
        }
        let mut transaction = InteractiveTransaction::new(options);
        transaction.write(writes).unwrap();
        machine.commit(transaction, token);
    })
}

fn wait_for_result(simulation: &mut Simulation, ticket: Ticket) -> Result<Commit, Failure> {
    match simulation.wait_for_reply(ticket) {
        Reply::Transaction(result) | Reply::Interactive(_, InteractiveEvent::Finished(result)) => {
            result
        }
        reply => panic!("unexpected reply {reply:?}"),
    }
}

fn execute_deposit(
    simulation: &mut Simulation,
    key: &IdempotencyKey,
    is_interactive: bool,
) -> Commit {
    let ticket = start_deposit(simulation, key, is_interactive);
    wait_for_result(simulation, ticket).unwrap()
}

fn execute_deposit_during_outage(
    simulation: &mut Simulation,
    key: &IdempotencyKey,
    is_interactive: bool,
    duration: Duration,
) -> Result<Commit, Failure> {
    let servers = simulation.list_servers();
    servers[1..].iter().for_each(|&server| simulation.pause_server(server));
    simulation.run_for(SECOND);
    let ticket = start_deposit(simulation, key, is_interactive);
    simulation.run_for(duration);
    servers[1..].iter().for_each(|&server| simulation.resume_server(server));
    wait_for_result(simulation, ticket)
}

/// Returns a transaction that has read an unrelated row and buffered a deposit.
fn begin_deposit(simulation: &mut Simulation, key: &IdempotencyKey) -> InteractiveTransaction {
    let (mut transaction, mut get) =
        (InteractiveTransaction::new(create_options(key)), Transaction::new());
    transaction.write(&create_deposit(simulation, &[HOME])).unwrap();
    get.get((TABLE, "unrelated"));
    let ticket =
        simulation.start_request(2, |machine, token| machine.read(transaction, &get, token));
    match simulation.wait_for_reply(ticket) {
        Reply::Interactive(transaction, InteractiveEvent::Read(Ok(_))) => transaction,
        reply => panic!("unexpected reply {reply:?}"),
    }
}

#[test]
fn resend_that_waits_until_its_key_has_expired_does_not_commit_again() {
    let key = &"payment".into();
    for (is_interactive, outage_s) in [(false, 7), (true, 7), (false, 67), (true, 90)] {
        let mut simulation = create_cluster(Options::new(1, 3));
        execute_deposit(&mut simulation, key, is_interactive);
        simulation.run_for(3 * SECOND);
        let result =
            execute_deposit_during_outage(&mut simulation, key, is_interactive, outage_s * SECOND);
        // A retryable error states that the resend does not commit later either.
        simulation.run_for(RETENTION);
        assert_eq!(read_balances(&mut simulation)[0], 1, "{result:?}");
        assert!(result.map_or_else(
            |failure| failure.is_outcome_unknown() || failure.is_retryable(),
            |commit| commit.is_replay
        ));
    }
}

#[test]
fn generated_key_commits_after_an_outage_and_an_undated_one_can_be_reused_after_its_retention() {
    for is_interactive in [false, true] {
        let mut simulation = create_cluster(Options::new(1, 3));
        let key = &generate_scoped_key(&mut simulation, &[]);
        execute_deposit_during_outage(&mut simulation, key, is_interactive, 2 * RETENTION).unwrap();
        let key = &"payment".into();
        execute_deposit(&mut simulation, key, is_interactive);
        assert!(execute_deposit(&mut simulation, key, is_interactive).is_replay);
        simulation.run_for(RETENTION + SECOND);
        assert!(!execute_deposit(&mut simulation, key, is_interactive).is_replay);
        assert_eq!(read_balances(&mut simulation)[0], 3);
    }
}

#[test]
fn resend_whose_function_outlasts_its_key_is_a_replay() {
    for is_abort in [false, true] {
        let mut simulation = create_cluster(Options::new(1, 3));
        let key = &generate_scoped_key(&mut simulation, &[]);
        execute_deposit(&mut simulation, key, true);
        let transaction = begin_deposit(&mut simulation, key);
        simulation.run_for(2 * RETENTION);
        let ticket = simulation.start_request(2, |machine, token| match is_abort {
            true => machine.abort(transaction, token),
            false => machine.commit(transaction, token),
        });
        assert!(wait_for_result(&mut simulation, ticket).unwrap().is_replay);
        assert_eq!(read_balances(&mut simulation)[0], 1);
    }
}

#[test]
fn function_that_outlasts_the_retention_of_an_undated_key_does_not_commit_again() {
    let key = &"payment".into();
    for is_concurrent in [false, true] {
        let mut simulation = create_cluster(Options::new(1, 3));
        let concurrent = is_concurrent.then(|| begin_deposit(&mut simulation, key));
        execute_deposit(&mut simulation, key, true);
        let transaction = concurrent.unwrap_or_else(|| begin_deposit(&mut simulation, key));
        simulation.run_for(2 * RETENTION);
        let ticket =
            simulation.start_request(2, |machine, token| machine.commit(transaction, token));
        let result = wait_for_result(&mut simulation, ticket);
        simulation.run_for(RETENTION);
        assert_eq!(read_balances(&mut simulation)[0], 1, "{result:?}");
    }
}

#[test]
fn function_that_outlasts_the_retention_commits_unless_a_concurrent_request_has() {
    for is_concurrent in [false, true] {
        let mut simulation = create_cluster(Options::new(1, 3));
        let key = &generate_scoped_key(&mut simulation, &[]);
        let transaction = begin_deposit(&mut simulation, key);
        if is_concurrent {
            execute_deposit(&mut simulation, key, true);
        }
        simulation.run_for(2 * RETENTION);
        let ticket =
            simulation.start_request(2, |machine, token| machine.commit(transaction, token));
        let result = wait_for_result(&mut simulation, ticket);
        assert_eq!(result.unwrap().is_replay, is_concurrent);
        assert_eq!(read_balances(&mut simulation)[0], 1);
    }
}

#[test]
fn write_waits_for_a_locked_row_beyond_its_retention() {
    for is_interactive in [false, true] {
        let mut simulation = create_cluster(Options::new(1, 3));
        intercept(&mut simulation, Verdict::Drop, |message| {
            matches!(get_commit_body(message), Some(CommitBody::Commit(_)))
        });
        // The larger write selects the home, so the row in `HOME` stays locked.
        let (mut puts, large_row) =
            (Transaction::new(), Row::new().with("text", "x".repeat(10_000)));
        puts.put((TABLE, &simulation.find_key(PARTICIPANT)), &large_row);
        puts.put((TABLE, &simulation.find_key(HOME)), &Row::new().with(FIELD, 0));
        simulation.execute(2, &puts).unwrap();
        let key = &generate_scoped_key(&mut simulation, &[]);
        let ticket = start_deposit(&mut simulation, key, is_interactive);
        simulation.run_for(2 * RETENTION);
        assert!(!simulation.has_reply(ticket), "{:?}", wait_for_result(&mut simulation, ticket));
        simulation.clear_filter();
        assert!(!wait_for_result(&mut simulation, ticket).unwrap().is_replay);
        let account = simulation.read_row((TABLE, &simulation.find_key(HOME))).unwrap();
        assert_eq!(account.get_integer(FIELD), Some(1));
    }
}

/// Starts a deposit whose home is `HOME`, under a key in `key_partition`.
fn start_scoped_deposit(
    simulation: &mut Simulation,
    client_index: usize,
    key_partition: PartitionId,
    is_interactive: bool,
) -> Ticket {
    let mut writes = create_deposit(simulation, &[HOME]);
    // The largest write selects the home.
    writes
        .put(("receipts", &simulation.find_key(HOME)), &Row::new().with("text", "x".repeat(1000)));
    let key = IdempotencyKey::new("payment").with_scope(simulation.find_key(key_partition));
    let options = TransactionOptions::default()
        .with_idempotency_key(key.with_retention(RETENTION))
        .with_timeout(SECOND);
    start_writes(simulation, client_index, &writes, options, is_interactive)
}

/// Delivers a first write `delay` after its resend has committed. `inject_fault` precedes the resend.
fn assert_delayed_write_is_refused(
    key_partition: PartitionId,
    delay: Duration,
    inject_fault: impl Fn(&mut Simulation),
) {
    for is_interactive in [false, true] {
        let mut simulation = create_cluster(Options::new(1, 3));
        simulation.run_for(3 * RETENTION);
        intercept(&mut simulation, Verdict::Hold, is_execute_request);
        let ticket = start_scoped_deposit(&mut simulation, 1, key_partition, is_interactive);
        assert!(wait_for_result(&mut simulation, ticket).unwrap_err().is_outcome_unknown());
        assert!(simulation.count_held_messages() > 0);
        simulation.set_filter(|_| Verdict::Deliver);
        inject_fault(&mut simulation);
        let ticket = start_scoped_deposit(&mut simulation, 2, key_partition, is_interactive);
        assert!(!wait_for_result(&mut simulation, ticket).unwrap().is_replay);
        simulation.run_for(delay);
        simulation.release_held_messages();
        simulation.run_for(SECOND);
        assert_eq!(read_balances(&mut simulation)[0], 1, "is_interactive {is_interactive}");
    }
}

#[test]
fn first_write_that_arrives_after_the_key_of_its_resend_has_expired_does_not_commit() {
    for key_partition in [HOME, PARTICIPANT] {
        for delay in [RETENTION + SECOND, RETENTION + 70 * SECOND] {
            assert_delayed_write_is_refused(key_partition, delay, |_| {});
        }
    }
}

#[test]
fn deadline_of_a_delayed_write_holds_after_a_failover_of_its_key() {
    assert_delayed_write_is_refused(PARTICIPANT, RETENTION + SECOND, |simulation| {
        let primary = simulation.get_members(PARTICIPANT)[0];
        simulation.kill_server(primary);
        wait_for_new_primary(simulation, PARTICIPANT, primary);
    });
}

#[test]
fn prepared_key_commits_after_its_deadline() {
    for has_failover in [false, true] {
        let mut simulation = create_cluster(Options::new(1, 3));
        let commit_count = intercept(&mut simulation, Verdict::Drop, |message| {
            matches!(get_commit_body(message), Some(CommitBody::Commit(_)))
        });
        let ticket = start_scoped_deposit(&mut simulation, 1, PARTICIPANT, false);
        wait_for_result(&mut simulation, ticket).unwrap();
        simulation.run_for(2 * RETENTION);
        assert!(commit_count.get() > 0);
        if has_failover {
            simulation.kill_server(simulation.get_members(PARTICIPANT)[0]);
        }
        simulation.clear_filter();
        simulation.run_for(3 * SECOND);
        let ticket = start_scoped_deposit(&mut simulation, 2, PARTICIPANT, false);
        assert!(wait_for_result(&mut simulation, ticket).unwrap().is_replay);
    }
}
