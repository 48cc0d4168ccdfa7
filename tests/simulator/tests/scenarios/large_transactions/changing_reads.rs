//! Interactive transactions that read more of one partition than a retry can reserve.

use stampede_client::machine::{InteractiveEvent, InteractiveTransaction, Reply};
use stampede_client::{Commit, Failure, TransactionOptions};

use super::*;

const TABLE_COUNT: usize = 40;

/// Runs a transaction that scans 900 KB in each table. The first `changed_count` tables change before
/// each of its first `outdated_count` commits, once its reservation has expired.
fn run_large_reads(changed_count: usize, outdated_count: u32) -> Result<Commit, Failure> {
    let mut options = Options::new(1, 3);
    options.cpu.kilobyte_cost = std::time::Duration::from_micros(1);
    let mut simulation = create_cluster(options);
    let key = simulation.find_key(HOME);
    let tables = Vec::from_iter((0..TABLE_COUNT).map(|index| format!("t{index}")));
    for table in &tables {
        let mut put = Transaction::new();
        put.put((&**table, &key), &Row::new().with("padding", vec![0_u8; 900_000]));
        simulation.execute(0, &put).unwrap();
    }
    let mut changes = Transaction::new();
    for table in &tables[..changed_count] {
        changes.put((&**table, &key, "changed"), &Row::new());
    }
    let options =
        TransactionOptions::default().with_timeout(to_millis(5000)).with_idempotency_key("report");
    let (mut transaction, mut read_count) = (InteractiveTransaction::new(options.clone()), 0);
    loop {
        if read_count == TABLE_COUNT && transaction.get_attempt_count() <= outdated_count {
            simulation.execute(0, &changes).unwrap();
        }
        let ticket = simulation.start_request(1, |machine, token| {
            let Some(table) = tables.get(read_count) else {
                return machine.commit(transaction, token);
            };
            let mut read = Transaction::new();
            read.scan(table, &key, &Scan::new());
            machine.read(transaction, &read, token);
        });
        (transaction, read_count) = match simulation.wait_for_reply(ticket) {
            Reply::Interactive(_, InteractiveEvent::Finished(result)) => {
                let ticket = simulation
                    .start_request(1, |machine, token| machine.execute(&changes, &options, token));
                let resend = simulation.wait_for_transaction(ticket);
                assert!(
                    result.is_ok() || resend.is_ok(),
                    "the failure has closed the key: {resend:?}"
                );
                return result;
            }
            Reply::Interactive(next, InteractiveEvent::Restart) => (next, 0),
            Reply::Interactive(next, InteractiveEvent::Read(Ok(_))) => (next, read_count + 1),
            reply => panic!("unexpected reply {reply:?}"),
        };
    }
}

#[test]
fn changing_reads_above_the_reservation_limit_are_refused_after_three_attempts() {
    let Failure { error, attempt_count, .. } = run_large_reads(TABLE_COUNT, u32::MAX).unwrap_err();
    assert_eq!((error.code, attempt_count), (ErrorCode::Conflict, 3), "{error}");
    assert!(error.to_string().contains("the limit of 33554432 bytes"), "{error}");
}

#[test]
fn large_reads_commit_if_all_rows_change_once_or_few_change_repeatedly() {
    assert_eq!(run_large_reads(TABLE_COUNT, 1).unwrap().attempt_count, 2);
    assert_eq!(run_large_reads(2, 4).unwrap().attempt_count, 5);
}
