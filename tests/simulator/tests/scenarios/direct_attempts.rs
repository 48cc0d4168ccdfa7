//! Attempts whose `Prepare`s come from a client, which may stop, resume or repeat anywhere (R16).

mod floods;

use std::cell::Cell;
use std::rc::Rc;

use stampede_client::machine::Reply;
use stampede_client::{StatusQuery, Target};
use stampede_protocol::client::{RequestBody, ResponseBody};
use stampede_protocol::commit::{AttemptId, CommitBody, CommitMessage, HomeToken};
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::id::{ClientId, PartitionId, ServerId, TransactionId};
use stampede_protocol::limits::MAX_KEY_BYTES;
use stampede_protocol::mutation::Space;
use stampede_protocol::peer::{PeerMessage, Relay};
use stampede_protocol::principal::Action;
use stampede_protocol::result::read_get_result;
use stampede_protocol::time::CommitTimestamp;
use stampede_protocol::transaction::{
    DirectPrepare, Execute, Priority, TransactionRequest, TransactionResponse,
};
use stampede_protocol::{Row, Transaction};
use stampede_sim::{Body, Options, Simulation, Ticket, Verdict};

use crate::outcomes::owners::create_principal;
use crate::support::*;

const ISSUER: u64 = 77;

/// Creates a cluster in which every message between `HOME` and `PARTICIPANT` crosses the network.
fn create_split_cluster(options: Options) -> Simulation {
    let mut simulation = create_cluster(options);
    simulation.move_copies(HOME, &[1, 2, 3].map(ServerId));
    simulation.move_copies(PARTICIPANT, &[4, 5, 6].map(ServerId));
    simulation.wait_until_healthy();
    // Every server and client learns the new routes.
    simulation.run_for(to_millis(2000));
    simulation
}

/// Runs transactions until client 1 has the routes, the connections and the tokens.
fn warm_up_client(simulation: &mut Simulation) {
    simulation.measure_commit_gap(1, to_millis(600));
    simulation.run_for(to_millis(1100));
}

fn fetch_token(simulation: &mut Simulation) -> HomeToken {
    loop {
        simulation.wait_until_healthy();
        let target = Target::Replica(simulation.get_members(HOME)[0], HOME);
        let response = simulation.call(target, &RequestBody::GetTokens).unwrap();
        let ResponseBody::Tokens(tokens) = response.decode() else { panic!("{response:?}") };
        if let Some(&(_, token)) = tokens.iter().find(|(partition, _)| *partition == HOME) {
            return token;
        }
    }
}

/// Returns the server and the worker index of the primary of `HOME`, or `None` during a move.
fn find_home_worker(simulation: &Simulation) -> Option<(ServerId, usize)> {
    let server = simulation.find_primary(HOME)?;
    let mut workers = simulation.iterate_workers(server);
    Some((server, workers.position(|worker| worker.get_replica(HOME).is_some())?))
}

fn start_call(
    simulation: &mut Simulation,
    partition: PartitionId,
    request: TransactionRequest,
) -> Ticket {
    simulation.start_request(0, |machine, token| {
        machine.call(Target::Primary(partition), &RequestBody::Transaction(request), None, token);
    })
}

/// Returns the results of a commit, or the error of an abort or a refusal.
fn wait_for_results(simulation: &mut Simulation, ticket: Ticket) -> Result<Vec<u8>, Error> {
    let Reply::Call(response) = simulation.wait_for_reply(ticket) else { panic!("not a call") };
    match response?.decode() {
        ResponseBody::Transaction(TransactionResponse::Committed { results }) => Ok(results.into()),
        ResponseBody::Transaction(TransactionResponse::Aborted(error)) => Err(error),
        ResponseBody::Transaction(TransactionResponse::Expired) => {
            Err(Error::new(ErrorCode::OutcomeUnknown, "the id has expired"))
        }
        body => panic!("{body:?} is not an outcome"),
    }
}

/// A direct attempt whose messages the script sends one at a time.
struct ScriptedAttempt {
    attempt: AttemptId,
    id: Option<TransactionId>,
    priority: Priority,
    transaction: Transaction,
    /// The operations of `PARTICIPANT`.
    share: Transaction,
}

impl ScriptedAttempt {
    /// Creates a transfer. From now on the filter keeps a copy of each of its votes.
    fn new(simulation: &mut Simulation) -> Self {
        let deposit = create_deposit(simulation, &[PartitionId(2)]);
        let id = simulation.execute(0, &deposit).unwrap().transaction_id.unwrap();
        read_balances(simulation);
        let attempt = AttemptId::from_token(ISSUER, fetch_token(simulation), 1);
        intercept(simulation, Verdict::Duplicate, |message| {
            matches!(get_commit_body(message), Some(CommitBody::Prepared { .. }))
        });
        Self {
            attempt,
            id: Some(TransactionId { client: ClientId(ISSUER), home: HOME, sequence: 0, ..id }),
            priority: Priority(simulation.get_wall_clock_us() + 50_000),
            transaction: create_transfer(simulation),
            share: create_deposit(simulation, &[PARTICIPANT]),
        }
    }

    fn create_prepare(&self) -> DirectPrepare<'_> {
        let Self { attempt, id, priority, .. } = *self;
        DirectPrepare { home: HOME, attempt, id, priority, operations: self.share.as_bytes() }
    }

    /// Sends the `Prepare`, and leaves time for the vote to reach the home.
    fn send_prepare(&self, simulation: &mut Simulation) {
        start_call(simulation, PARTICIPANT, TransactionRequest::Prepare(self.create_prepare()));
        simulation.run_for(to_millis(10));
    }

    /// Sends the `Execute`, and then the earlier votes again.
    fn send_execute(&self, simulation: &mut Simulation) -> Result<Vec<u8>, Error> {
        let execute = Execute {
            id: self.id,
            priority: self.priority,
            timeout_ms: 2000,
            confirmed_sequence: 0,
            is_resend: false,
            reservation: None,
            operations: self.transaction.as_bytes(),
            attempt: Some(self.attempt),
            ..Execute::default()
        };
        let ticket = start_call(simulation, HOME, TransactionRequest::Execute(execute));
        simulation.run_for(to_millis(1));
        simulation.resend_held_messages();
        wait_for_results(simulation, ticket)
    }
}

#[track_caller]
fn assert_balances(simulation: &mut Simulation, expected_balance: i64) {
    simulation.audit();
    assert_eq!(read_balances(simulation), [expected_balance; 2]);
}

#[track_caller]
fn wait_for_abort(simulation: &mut Simulation) {
    let is_aborted = simulation.run_until(to_millis(1000), |simulation| {
        simulation.find_primary(PARTICIPANT).is_some()
            && simulation.count_records(PARTICIPANT, Space::Intents) == 0
    });
    assert!(is_aborted, "the intent keeps its locks");
}

/// Makes the participant keep its intent whatever the home decides.
fn drop_commits(simulation: &mut Simulation) {
    intercept(simulation, Verdict::Drop, |message| {
        matches!(get_commit_body(message), Some(CommitBody::Commit(_)))
    });
}

#[test]
fn home_sends_no_prepare_for_the_third_transaction_of_a_new_client() {
    let mut simulation = create_split_cluster(Options::new(1, 6));
    let client_index = simulation.add_client(&[ServerId(1)]);
    let transfer = create_transfer(&simulation);
    // The first one connects to the home, and the second one to the participant.
    for expected_count in [1, 1, 0] {
        let count = intercept(&mut simulation, Verdict::Deliver, |message| {
            matches!(get_commit_body(message), Some(CommitBody::Prepare(_)))
        });
        simulation.execute(client_index, &transfer).unwrap();
        assert_eq!(count.get(), expected_count);
        simulation.run_for(to_millis(5));
    }
    assert_balances(&mut simulation, 3);
}

#[test]
fn prepare_that_reaches_a_former_primary_costs_no_timeout_and_no_error() {
    let mut simulation = create_split_cluster(Options::new(1, 6));
    warm_up_client(&mut simulation);
    simulation.migrate(PARTICIPANT, ServerId(4));
    let start = simulation.get_time();
    simulation.execute(1, &create_transfer(&simulation)).unwrap();
    assert!(simulation.get_time() - start < to_millis(20));
    assert!(simulation.count_marks("direct prepare relayed") > 0);
    assert_balances(&mut simulation, 1);
}

#[test]
fn vote_waits_for_its_execute() {
    let mut simulation = create_split_cluster(Options::new(1, 6));
    let script = ScriptedAttempt::new(&mut simulation);
    let vote_count = intercept(&mut simulation, Verdict::Deliver, |message| {
        matches!(get_commit_body(message), Some(CommitBody::Prepared { .. }))
    });
    script.send_prepare(&mut simulation);
    let early_count = vote_count.get();
    script.send_execute(&mut simulation).unwrap();
    assert_eq!(vote_count.get(), early_count);
    assert_balances(&mut simulation, 1);
}

#[test]
fn home_prepares_a_participant_that_the_client_has_left_out() {
    let mut simulation = create_split_cluster(Options::new(1, 6));
    let script = ScriptedAttempt::new(&mut simulation);
    script.send_execute(&mut simulation).unwrap();
    simulation.run_for(to_millis(100));
    script.send_prepare(&mut simulation);
    assert_balances(&mut simulation, 1);
}

#[test]
fn late_execute_starts_over_after_an_inquiry_or_a_timeout() {
    for inquiry_verdict in [Verdict::Deliver, Verdict::Drop] {
        let mut simulation = create_split_cluster(Options::new(1, 6));
        let script = ScriptedAttempt::new(&mut simulation);
        simulation.set_filter(move |message| match get_commit_body(message) {
            Some(CommitBody::Inquire(_)) => inquiry_verdict,
            Some(CommitBody::Prepared { digest: 0, .. }) => Verdict::Deliver,
            Some(CommitBody::Prepared { .. }) if inquiry_verdict == Verdict::Deliver => {
                Verdict::Hold
            }
            Some(CommitBody::Prepared { .. }) => Verdict::Duplicate,
            _ => Verdict::Deliver,
        });
        script.send_prepare(&mut simulation);
        wait_for_abort(&mut simulation);
        script.send_execute(&mut simulation).unwrap();
        assert_balances(&mut simulation, 1);
    }
}

#[test]
fn late_execute_starts_over_after_a_wound() {
    let mut simulation = create_split_cluster(Options::new(1, 6));
    let script = ScriptedAttempt::new(&mut simulation);
    script.send_prepare(&mut simulation);
    // This read is older than the attempt, and waits for its intent.
    assert_eq!(read_balances(&mut simulation), [0, 0]);
    script.send_execute(&mut simulation).unwrap();
    assert_balances(&mut simulation, 1);
}

#[test]
fn late_execute_starts_over_on_another_primary_and_on_a_returned_one() {
    for servers in [&[1][..], &[1, 3]] {
        let mut simulation = create_split_cluster(Options::new(1, 6));
        let script = ScriptedAttempt::new(&mut simulation);
        let (&last_server, earlier_servers) = servers.split_last().unwrap();
        earlier_servers.iter().for_each(|&server| simulation.migrate(HOME, ServerId(server)));
        script.send_prepare(&mut simulation);
        wait_for_abort(&mut simulation);
        simulation.migrate(HOME, ServerId(last_server));
        read_balances(&mut simulation);
        script.send_execute(&mut simulation).unwrap();
        assert_balances(&mut simulation, 1);
    }
}

#[test]
fn late_execute_starts_over_on_another_worker() {
    for seed in 0..16 {
        let mut options = Options::new(seed, 6);
        options.settings.fault_probability = 0.03;
        let mut simulation = create_split_cluster(options);
        let script = ScriptedAttempt::new(&mut simulation);
        script.send_prepare(&mut simulation);
        let has_worker = |simulation: &Simulation| find_home_worker(simulation).is_some();
        assert!(simulation.run_until(to_millis(100), has_worker));
        let initial_worker = find_home_worker(&simulation);
        simulation.run_for(to_millis(1000));
        // A turn of the idle worker moves the home with a probability of 0.3%.
        assert!(simulation.run_until(to_millis(1_200_000), |simulation| {
            has_worker(simulation) && find_home_worker(simulation) != initial_worker
        }));
        let result = script.send_execute(&mut simulation);
        assert_balances(&mut simulation, result.is_ok().into());
    }
}

#[test]
fn vote_under_an_earlier_token_does_not_count() {
    let mut simulation = create_split_cluster(Options::new(1, 6));
    let mut script = ScriptedAttempt::new(&mut simulation);
    simulation.migrate(HOME, ServerId(1));
    script.send_prepare(&mut simulation);
    wait_for_abort(&mut simulation);
    simulation.migrate(HOME, ServerId(3));
    script.attempt = AttemptId::from_token(ISSUER, fetch_token(&mut simulation), 1);
    script.send_execute(&mut simulation).unwrap();
    assert_balances(&mut simulation, 1);
}

#[test]
fn deposed_primary_aborts_no_attempt_of_its_successor() {
    let mut simulation = create_split_cluster(Options::new(1, 6));
    let [deposed, participant] = [HOME, PARTICIPANT].map(|id| simulation.get_members(id)[0]);
    // The deposed primary would bypass a peer that reports its silence.
    intercept(&mut simulation, Verdict::Drop, |message| {
        matches!(message.body, Body::Peer(PeerMessage::Silence))
    });
    simulation.pause_server(deposed);
    (1..=5).for_each(|server| simulation.disconnect(deposed, ServerId(server)));
    wait_for_new_primary(&mut simulation, HOME, deposed);
    warm_up_client(&mut simulation);
    let attempt = Rc::new(Cell::new(None));
    let shared_attempt = attempt.clone();
    intercept(&mut simulation, Verdict::Drop, move |message| match &message.body {
        Body::Peer(PeerMessage::Commit(_, commit)) => {
            shared_attempt.set(Some(commit.attempt));
            matches!(commit.body, CommitBody::Commit(_))
        }
        body => matches!(body, Body::Peer(PeerMessage::Silence)),
    });
    simulation.execute(1, &create_transfer(&simulation)).unwrap();
    let attempt = attempt.get().filter(|attempt| attempt.is_direct()).unwrap();
    let relay = Relay { server: participant, partition: PARTICIPANT, hop_count: 0 };
    let inquiry = CommitMessage::new(attempt, CommitBody::Inquire(0));
    simulation.resume_server(deposed);
    simulation.inject_message((participant, deposed), HOME, &PeerMessage::Commit(relay, inquiry));
    let initial_count = simulation.count_marks("inquiry answered abort");
    simulation.run_for(to_millis(50));
    assert!(simulation.count_marks("inquiry answered abort") > initial_count);
    assert_balances(&mut simulation, 1);
}

#[test]
fn refused_execute_closes_its_attempt() {
    let mut simulation = create_split_cluster(Options::new(1, 6));
    let mut script = ScriptedAttempt::new(&mut simulation);
    script.send_prepare(&mut simulation);
    let id = script.id.take();
    assert_eq!(script.send_execute(&mut simulation).unwrap_err().code, ErrorCode::InvalidRequest);
    wait_for_abort(&mut simulation);
    script.id = id;
    script.send_execute(&mut simulation).unwrap();
    assert_balances(&mut simulation, 1);
}

#[test]
fn cancelled_id_does_not_commit_and_its_attempt_does_not_run_again() {
    let mut simulation = create_split_cluster(Options::new(1, 6));
    let mut script = ScriptedAttempt::new(&mut simulation);
    script.send_prepare(&mut simulation);
    let id = script.id.unwrap();
    simulation.query_status(0, &StatusQuery::Id(id)).unwrap();
    assert_eq!(script.send_execute(&mut simulation).unwrap_err().code, ErrorCode::Cancelled);
    wait_for_abort(&mut simulation);
    script.id = Some(TransactionId { sequence: 1, ..id });
    script.send_execute(&mut simulation).unwrap();
    assert_balances(&mut simulation, 1);
}

#[test]
fn repeated_execute_leaves_a_decided_attempt_alone() {
    let mut simulation = create_split_cluster(Options::new(1, 6));
    simulation.execute(0, &create_transfer(&simulation)).unwrap();
    let script = ScriptedAttempt::new(&mut simulation);
    script.send_prepare(&mut simulation);
    drop_commits(&mut simulation);
    script.send_execute(&mut simulation).unwrap();
    assert_eq!(script.send_execute(&mut simulation).unwrap_err().code, ErrorCode::OutcomeUnknown);
    // Under a cancelled id, the repeated attempt runs until its conclusion.
    let id = script.id.map(|id| TransactionId { sequence: 1, ..id });
    simulation.query_status(2, &StatusQuery::Id(id.unwrap())).unwrap();
    let script = ScriptedAttempt { id, ..script };
    assert_eq!(script.send_execute(&mut simulation).unwrap_err().code, ErrorCode::Cancelled);
    simulation.run_for(to_millis(10));
    assert_balances(&mut simulation, 2);
}

#[test]
fn prepare_of_a_reader_or_with_an_outdated_priority_takes_no_lock() {
    for (actions, age_us, expected_count) in [
        (&[Action::Read][..], 0, 0),
        (&[Action::Read, Action::Insert], 1_000_000, 0),
        (&[Action::Read, Action::Insert], 0, 1),
    ] {
        let mut simulation = create_split_cluster(Options::new(1, 6));
        let (script, mut share) = (ScriptedAttempt::new(&mut simulation), Transaction::new());
        share.get((TABLE, &simulation.find_key(PARTICIPANT)));
        simulation.set_client_principal(0, create_principal("catalog", TABLE, actions));
        read_balances(&mut simulation);
        let priority = Priority(simulation.get_wall_clock_us() - age_us);
        ScriptedAttempt { id: None, priority, share, ..script }.send_prepare(&mut simulation);
        assert_eq!(simulation.count_records(PARTICIPANT, Space::Intents), expected_count);
    }
}

#[test]
fn repeated_read_does_not_use_a_released_vote() {
    let mut simulation = create_split_cluster(Options::new(1, 6));
    let (mut transaction, mut share) = (Transaction::new(), Transaction::new());
    transaction.get((TABLE, &simulation.find_key(HOME)));
    share.get((TABLE, &simulation.find_key(PARTICIPANT)));
    transaction.append(&share);
    let script =
        ScriptedAttempt { id: None, transaction, share, ..ScriptedAttempt::new(&mut simulation) };
    script.send_prepare(&mut simulation);
    for is_present in [false, true] {
        let mut results = &script.send_execute(&mut simulation).unwrap()[..];
        assert_eq!(
            [(); 2].map(|()| read_get_result(&mut results).unwrap().is_some()),
            [is_present; 2]
        );
        simulation.execute(0, &create_transfer(&simulation)).unwrap();
    }
    assert_balances(&mut simulation, 2);
}

#[test]
fn backup_holds_all_or_nothing_of_an_attempt_wherever_the_cut_falls() {
    let mut simulation = create_split_cluster(Options::new(1, 6));
    let script = ScriptedAttempt::new(&mut simulation);
    let mut capture = start_capture(&mut simulation);
    script.send_prepare(&mut simulation);
    capture.run_for(&mut simulation, to_millis(5));
    script.send_execute(&mut simulation).unwrap();
    capture.run_for(&mut simulation, to_millis(300));
    let cut = capture.iterate_cuts().next_back().unwrap();
    let count_rows = |timestamp| {
        let images = capture.load_backup(CommitTimestamp(timestamp)).images;
        [0, 1].map(|index| images[index].snapshot.get_row_count())
    };
    let mut row_counts =
        Vec::from_iter((cut.min_timestamp.0..cut.timestamp.0).step_by(50_000).map(count_rows));
    row_counts.dedup();
    assert_eq!(row_counts, [[0; 2], [1; 2]]);
}

#[test]
fn invalid_prepare_is_refused_and_logs_nothing() {
    let mut simulation = create_split_cluster(Options::new(1, 6));
    let script = ScriptedAttempt::new(&mut simulation);
    let valid = script.create_prepare();
    let mut large_put = Transaction::new();
    let padding = "x".repeat(DirectPrepare::MAX_OPERATION_BYTES);
    large_put.put((TABLE, &simulation.find_key(PARTICIPANT)), &Row::new().with("padding", padding));
    let with_home =
        |home| DirectPrepare { home, id: valid.id.map(|id| TransactionId { home, ..id }), ..valid };
    for (prepare, expected_text) in [
        (with_home(PartitionId(4)), "another data partition"),
        (with_home(PartitionId::SYSTEM), "another data partition"),
        (with_home(PARTICIPANT), "another data partition"),
        (DirectPrepare { attempt: AttemptId { issuer: 1, number: 1 }, ..valid }, "no token"),
        (DirectPrepare { id: None, ..valid }, "transaction id"),
        (DirectPrepare { home: PartitionId(2), ..valid }, "transaction id"),
        (DirectPrepare { operations: script.transaction.as_bytes(), ..valid }, "another partition"),
        (DirectPrepare { operations: &valid.operations[1..], ..valid }, "malformed"),
        (DirectPrepare { operations: large_put.as_bytes(), ..valid }, "exceeds the limit"),
    ] {
        let ticket = start_call(&mut simulation, PARTICIPANT, TransactionRequest::Prepare(prepare));
        let error = wait_for_results(&mut simulation, ticket).unwrap_err();
        assert!(error.message.contains(expected_text), "{error}");
        assert_eq!(simulation.count_records(PARTICIPANT, Space::Intents), 0);
    }
    assert_balances(&mut simulation, 0);
}

#[test]
fn prepare_that_differs_from_its_execute_aborts_the_transaction() {
    let mut simulation = create_split_cluster(Options::new(1, 6));
    let share = create_deposit(&simulation, &[PARTICIPANT; 2]);
    let script = ScriptedAttempt { share, ..ScriptedAttempt::new(&mut simulation) };
    script.send_prepare(&mut simulation);
    assert_eq!(script.send_execute(&mut simulation).unwrap_err().code, ErrorCode::InvalidRequest);
    assert_balances(&mut simulation, 0);
}

#[test]
fn invalid_operation_of_a_participant_fails_the_transaction_whoever_prepares_it() {
    for is_prepared in [false, true] {
        let mut simulation = create_split_cluster(Options::new(1, 6));
        let mut script = ScriptedAttempt::new(&mut simulation);
        let (key, sort_key) = (simulation.find_key(PARTICIPANT), "x".repeat(MAX_KEY_BYTES + 1));
        for operations in [&mut script.transaction, &mut script.share] {
            operations.put((TABLE, &key, &sort_key), &Row::new());
        }
        if is_prepared {
            script.send_prepare(&mut simulation);
        }
        let error = script.send_execute(&mut simulation).unwrap_err();
        assert_eq!((error.code, error.operation_index), (ErrorCode::LimitExceeded, Some(2)));
        assert_eq!(simulation.count_marks("participant silent"), u64::from(!is_prepared));
        assert_balances(&mut simulation, 0);
    }
}

#[test]
fn execute_whose_attempt_has_no_token_is_refused_and_aborts_nothing() {
    let mut simulation = create_split_cluster(Options::new(1, 6));
    let attempt = AttemptId { issuer: 1, number: 2 };
    let script = ScriptedAttempt { attempt, ..ScriptedAttempt::new(&mut simulation) };
    let count =
        intercept(&mut simulation, Verdict::Deliver, |message| get_commit_body(message).is_some());
    assert_eq!(script.send_execute(&mut simulation).unwrap_err().code, ErrorCode::InvalidRequest);
    simulation.run_for(to_millis(50));
    assert_eq!(count.get(), 0);
}

#[test]
fn failure_of_a_prepare_that_differs_from_its_execute_is_not_reported() {
    let mut simulation = create_split_cluster(Options::new(1, 6));
    let mut share = Transaction::new();
    share.put(("other", &simulation.find_key(PARTICIPANT)), &Row::new()).if_version(7);
    let script = ScriptedAttempt { share, ..ScriptedAttempt::new(&mut simulation) };
    script.send_prepare(&mut simulation);
    assert_eq!(script.send_execute(&mut simulation).unwrap_err().code, ErrorCode::InvalidRequest);
    assert_balances(&mut simulation, 0);
}

#[test]
fn prepare_for_an_unresponsive_home_locks_no_row() {
    let mut simulation = create_split_cluster(Options::new(1, 6));
    let mut script = ScriptedAttempt::new(&mut simulation);
    simulation.execute(0, &script.share).unwrap();
    simulation.get_members(HOME).into_iter().for_each(|server| simulation.pause_server(server));
    for _ in 0..4 {
        script.send_prepare(&mut simulation);
        script.attempt.issuer += 1;
        simulation.run_for(to_millis(1500));
    }
    assert_eq!(simulation.count_records(PARTICIPANT, Space::Intents), 1);
}

#[test]
fn former_primary_aborts_only_the_attempts_that_it_never_started() {
    let mut simulation = create_split_cluster(Options::new(1, 6));
    let mut script = ScriptedAttempt::new(&mut simulation);
    simulation.execute(0, &script.transaction).unwrap();
    simulation.run_for(to_millis(10));
    drop_commits(&mut simulation);
    script.send_prepare(&mut simulation);
    script.send_execute(&mut simulation).unwrap();
    let [_, followers @ ..] = simulation.get_members(HOME);
    followers.into_iter().for_each(|server| simulation.pause_server(server));
    simulation.run_for(to_millis(3000));
    assert_eq!(simulation.count_records(PARTICIPANT, Space::Intents), 1);

    let mut simulation = create_split_cluster(Options::new(1, 6));
    script = ScriptedAttempt::new(&mut simulation);
    let [_, followers @ ..] = simulation.get_members(HOME);
    followers.into_iter().for_each(|server| simulation.kill_server(server));
    simulation.run_for(to_millis(3000));
    script.send_prepare(&mut simulation);
    wait_for_abort(&mut simulation);
}
