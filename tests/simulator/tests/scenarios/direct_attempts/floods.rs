//! Floods of the requests that do not queue in admission: a client's `Prepare`, and `Schedule`.

use stampede_protocol::transaction::Reserve;

use super::*;

fn send_request(
    simulation: &mut Simulation,
    target: Target,
    request: TransactionRequest,
) -> Ticket {
    simulation.start_request(0, |machine, token| {
        machine.call(target, &RequestBody::Transaction(request), Some(to_millis(60_000)), token);
    })
}

fn send_schedule(
    simulation: &mut Simulation,
    partition: PartitionId,
    reservation: u64,
    reads: &Transaction,
) -> Ticket {
    let priority = Priority(simulation.get_wall_clock_us() + reservation);
    let reserve = Reserve {
        age_ms: 0,
        reservation,
        priority,
        timeout_ms: 60_000,
        operations: reads.as_bytes(),
    };
    send_request(simulation, Target::Primary(partition), TransactionRequest::Schedule(reserve))
}

fn create_reads(numbers: std::ops::Range<usize>) -> Transaction {
    let mut reads = Transaction::new();
    for number in numbers {
        reads.get(("t", &number.to_string()));
    }
    reads
}

/// Counts the refusals whose message contains `cause` from now on.
fn count_refusals(simulation: &mut Simulation, cause: &'static str) -> Rc<Cell<usize>> {
    intercept(simulation, Verdict::Drop, move |message| {
        matches!(&message.body, Body::Response(response)
            if matches!(&response.body, ResponseBody::Refused(error) if error.message.contains(cause)))
    })
}

#[test]
fn prepares_through_a_follower_obey_the_limit_of_intents() {
    let mut simulation = create_split_cluster(Options::new(1, 6));
    // The home's answers are late, as behind a long queue.
    intercept(&mut simulation, Verdict::Drop, |message| {
        matches!(get_commit_body(message), Some(CommitBody::Abort))
    });
    let (mut read, mut max_count) = (Transaction::new(), 0);
    read.get((TABLE, &simulation.find_key(PARTICIPANT)));
    let target = Target::Replica(simulation.get_members(PARTICIPANT)[1], PARTICIPANT);
    let (token, priority) =
        (fetch_token(&mut simulation), Priority(simulation.get_wall_clock_us()));
    for number in 0..10_000 {
        let (attempt, operations) =
            (AttemptId::from_token(ISSUER + number, token, 1), read.as_bytes());
        let prepare = DirectPrepare { home: HOME, attempt, id: None, priority, operations };
        send_request(&mut simulation, target, TransactionRequest::Prepare(prepare));
        if number % 100 == 99 {
            simulation.run_for(to_millis(1));
            max_count = max_count.max(simulation.count_records(PARTICIPANT, Space::Intents));
        }
    }
    assert!((1000..=8192).contains(&max_count), "{max_count} intents");
}

#[test]
fn schedulers_of_one_worker_share_one_limit_of_rows() {
    let mut simulation =
        create_cluster(Options { worker_counts: vec![1; 3], ..Options::new(1, 3) });
    let partitions = simulation.list_partitions();
    partitions.iter().for_each(|&partition| simulation.migrate(partition, ServerId(1)));
    let (refusal_count, reads) = (count_refusals(&mut simulation, "rows"), create_reads(0..4096));
    let flood_schedulers = |simulation: &mut Simulation, request_count| {
        for (number, &partition) in (0..request_count).zip(partitions.iter().cycle()) {
            send_schedule(simulation, partition, number, &reads);
        }
        simulation.run_for(to_millis(100));
        refusal_count.take()
    };
    // Each scheduler gets three quarters of its own limit.
    assert!(flood_schedulers(&mut simulation, 96) > 0);
    for server in [2, 1].map(ServerId) {
        partitions.iter().for_each(|&partition| simulation.migrate(partition, server));
        simulation.run_for(to_millis(5000));
    }
    refusal_count.take();
    assert_eq!(flood_schedulers(&mut simulation, 60), 0);
}

#[test]
fn small_schedule_requests_cause_bounded_work_in_one_turn() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let refusal_count = count_refusals(&mut simulation, "busy");
    // Request 0 holds one row of all waiters, so each renewal of request 100 tests their other rows.
    send_schedule(&mut simulation, HOME, 0, &create_reads(0..1));
    for number in 1..30 {
        send_schedule(&mut simulation, HOME, number, &create_reads(0..4096));
    }
    for _ in 0..4000 {
        send_schedule(&mut simulation, HOME, 100, &create_reads(1..2));
    }
    simulation.run_for(to_millis(50));
    assert!(refusal_count.get() > 0);
}
