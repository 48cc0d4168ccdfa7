//! Lost replies, resends and status queries (P3, R11, R12).

pub mod dated_keys;
mod deadlines;
mod delayed_requests;
mod final_answers;
mod key_queries;
mod key_reserve;
mod key_rows;
mod lifetimes;
pub mod owners;
mod packed_failures;
mod records;
mod short_retentions;

use stampede_client::{IdempotencyKey, Status, StatusQuery, TransactionOptions};
use stampede_protocol::client::{Response, ResponseBody};
use stampede_protocol::commit::CommitBody;
use stampede_protocol::error::ErrorCode;
use stampede_sim::{Body, Node, Options, Simulation, Verdict};

use crate::support::*;

/// Asks for the status now, after a move of the home and after its failover.
fn assert_status_never_changes(
    simulation: &mut Simulation,
    query: &StatusQuery,
    is_committed: bool,
) {
    let assert_status = |simulation: &mut Simulation| {
        let status = simulation.query_status(2, query).unwrap();
        assert!(!matches!(status, Status::Expired { .. }));
        assert_eq!(status == Status::Committed, is_committed, "{status:?}");
        assert_eq!(read_balances(simulation), [i64::from(is_committed); 2]);
    };
    assert_status(simulation);
    let target = simulation.find_spare_server(HOME);
    simulation.migrate(HOME, target);
    assert_status(simulation);
    simulation.wait_until_healthy();
    simulation.kill_server(target);
    assert_status(simulation);
    simulation.audit();
}

#[test]
fn another_process_learns_of_a_commit_whose_reply_was_lost() {
    for has_key in [false, true] {
        let mut simulation = create_cluster(Options::new(1, 5));
        let transfer = create_transfer(&simulation);
        let count = intercept(&mut simulation, Verdict::Drop, is_transaction_response);
        let query = if has_key {
            let options = TransactionOptions::default().with_idempotency_key("order-1");
            simulation
                .start_request(1, |machine, token| machine.execute(&transfer, &options, token));
            StatusQuery::Key { key: IdempotencyKey::new("order-1").with_scope(""), age: None }
        } else {
            StatusQuery::Id(simulation.start_prepared_transaction(1, &transfer).1)
        };
        wait_for_count(&mut simulation, &count, 1);
        simulation.restart_client(1, 0);
        simulation.clear_filter();
        assert_status_never_changes(&mut simulation, &query, true);
    }
}

#[test]
fn request_that_arrives_after_its_status_query_never_commits() {
    let mut simulation = create_cluster(Options::new(1, 5));
    let count = intercept(&mut simulation, Verdict::Hold, is_execute_request);
    let (ticket, id) = simulation.start_prepared_transaction(1, &create_transfer(&simulation));
    wait_for_count(&mut simulation, &count, 1);
    simulation.clear_filter();
    let query = StatusQuery::Id(id);
    assert!(matches!(simulation.query_status(2, &query), Ok(Status::Aborted { .. })));
    simulation.release_held_messages();
    assert_eq!(
        simulation.wait_for_transaction(ticket).unwrap_err().error.code,
        ErrorCode::Cancelled
    );
    assert_status_never_changes(&mut simulation, &query, false);
}

#[test]
fn attempt_whose_vote_arrives_after_its_status_query_never_commits() {
    let mut simulation = create_cluster(Options::new(1, 5));
    let count = intercept(&mut simulation, Verdict::Hold, |message| {
        matches!(get_commit_body(message), Some(CommitBody::Prepared { .. }))
    });
    let (ticket, id) = simulation.start_prepared_transaction(1, &create_transfer(&simulation));
    wait_for_count(&mut simulation, &count, 1);
    simulation.clear_filter();
    let query = StatusQuery::Id(id);
    assert!(matches!(simulation.query_status(2, &query), Ok(Status::Aborted { .. })));
    simulation.release_held_messages();
    assert!(simulation.wait_for_transaction(ticket).is_err());
    assert_status_never_changes(&mut simulation, &query, false);
}

#[test]
fn five_resends_across_a_failover_have_one_effect() {
    // The resends meet either the recorded outcome or the running attempt.
    for (is_vote_held, has_failover) in [(false, true), (true, true), (true, false)] {
        let mut simulation = create_cluster(Options::new(1, 5));
        let [primary, ..] = simulation.get_members(HOME);
        let request_count = std::rc::Rc::new(std::cell::Cell::new(0));
        let shared_count = request_count.clone();
        simulation.set_filter(move |message| {
            shared_count.set(shared_count.get() + usize::from(is_execute_request(message)));
            match get_commit_body(message) {
                Some(CommitBody::Prepared { .. }) if is_vote_held => Verdict::Hold,
                _ if is_transaction_response(message) => Verdict::Drop,
                _ => Verdict::Deliver,
            }
        });
        let ticket = simulation.start_transaction(1, &create_transfer(&simulation));
        for send_count in 1..=5 {
            wait_for_count(&mut simulation, &request_count, send_count);
            simulation.run_for(to_millis(5));
            if has_failover && send_count == 3 {
                simulation.kill_server(primary);
            } else {
                simulation.reset_connections(Node::Client(1), 1.0);
            }
        }
        simulation.clear_filter();
        simulation.run_for(to_millis(20));
        simulation.release_held_messages();
        simulation.wait_for_transaction(ticket).unwrap();
        simulation.audit();
        assert_eq!(read_balances(&mut simulation), [1, 1]);
    }
}

#[test]
fn refused_resend_of_a_committed_transaction_is_not_safe_to_retry() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let [primary, follower, _] = simulation.get_members(HOME);
    let count = intercept(&mut simulation, Verdict::Drop, is_transaction_response);
    let ticket = simulation.start_transaction(1, &create_transfer(&simulation));
    wait_for_count(&mut simulation, &count, 1);
    let refusal_count = intercept(&mut simulation, Verdict::Deliver, |message| {
        matches!(message.body, Body::Response(Response { body: ResponseBody::Refused(_), .. }))
    });
    simulation.kill_server(primary);
    simulation.kill_server(follower);
    let failure = simulation.wait_for_transaction(ticket).unwrap_err();
    assert!(refusal_count.get() > 0);
    assert!(failure.is_outcome_unknown() && !failure.is_retryable(), "{failure}");
    simulation.audit();
    let query = StatusQuery::Id(failure.transaction_id.unwrap());
    assert_eq!(simulation.query_status(2, &query), Ok(Status::Committed));
    assert_eq!(read_balances(&mut simulation), [1, 1]);
}

#[test]
fn committed_keys_are_packed_survive_a_failover_and_are_freed_after_their_retention() {
    const KEY_COUNT: usize = 1000;
    let mut options = Options::new(1, 5);
    options.settings.key_retention = to_millis(60_000);
    let mut simulation = create_cluster(options);
    let (deposit, scope) = (create_deposit(&simulation, &[HOME]), simulation.find_key(HOME));
    let count_replays = |simulation: &mut Simulation| {
        let is_replay = |index: &usize| {
            let key = IdempotencyKey::new(index.to_string())
                .with_scope(&*scope)
                .with_retention(to_millis(60_000));
            let options = TransactionOptions::default().with_idempotency_key(key);
            let ticket = simulation
                .start_request(1, |machine, token| machine.execute(&deposit, &options, token));
            simulation.wait_for_transaction(ticket).unwrap().is_replay
        };
        (0..KEY_COUNT).filter(is_replay).count()
    };
    let count_keys = |simulation: &Simulation| {
        simulation.get_members(HOME).map(|server| {
            simulation.get_replica(server, HOME).unwrap().0.get_state().get_keys().get_key_count()
        })
    };
    assert_eq!(count_replays(&mut simulation), 0);
    simulation.replace_server(simulation.get_members(HOME)[0]);
    simulation.wait_until_healthy();
    assert_eq!(count_replays(&mut simulation), KEY_COUNT);
    assert_eq!(count_keys(&simulation), [KEY_COUNT; 3]);
    // An overdue key stays for two more minutes, for delayed requests and status queries.
    simulation.run_for(to_millis(70_000 + 120_000));
    assert_eq!(count_keys(&simulation), [0; 3]);
    assert_eq!(read_balances(&mut simulation)[0], KEY_COUNT as i64);
}
