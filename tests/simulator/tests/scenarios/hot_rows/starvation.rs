//! No dead client, wrong clock or outage elsewhere keeps a transaction from a contended row.

use std::time::Duration;

use stampede_client::machine::{InteractiveEvent, InteractiveTransaction, Reply};
use stampede_client::{Target, TransactionOptions};
use stampede_protocol::client::RequestBody;
use stampede_protocol::commit::CommitBody;
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::principal::{Action, Principal, PrincipalDefinition};
use stampede_protocol::transaction::{Priority, Reserve, TransactionRequest};
use stampede_protocol::{Comparison, Row, Scan, Transaction};
use stampede_sim::{Node, Options, Simulation, Ticket, Verdict};

use crate::outcomes::owners::create_principal;
use crate::support::*;

/// The partition that loses its quorum.
const UNAVAILABLE: PartitionId = PartitionId(2);

/// Repeats an interactive transaction.
struct TransactionLoop {
    client_index: usize,
    reads: Vec<Transaction>,
    writes: Transaction,
    ticket: Option<Ticket>,
    read_index: usize,
    commit_count: usize,
    is_stopping: bool,
}

impl TransactionLoop {
    fn new(client_index: usize, reads: &[Transaction], writes: &Transaction) -> Self {
        let (reads, writes) = (reads.to_vec(), writes.clone());
        Self {
            client_index,
            reads,
            writes,
            ticket: None,
            read_index: 0,
            commit_count: 0,
            is_stopping: false,
        }
    }

    fn take_step(&mut self, simulation: &mut Simulation) {
        if self.ticket.is_some_and(|ticket| !simulation.has_reply(ticket)) {
            return;
        }
        let mut transaction;
        (transaction, self.read_index) =
            match self.ticket.take().map(|id| simulation.wait_for_reply(id)) {
                Some(Reply::Interactive(transaction, InteractiveEvent::Restart)) => {
                    (transaction, 0)
                }
                Some(Reply::Interactive(transaction, InteractiveEvent::Read(Ok(_)))) => {
                    (transaction, self.read_index + 1)
                }
                reply => {
                    if let Some(Reply::Interactive(_, InteractiveEvent::Finished(Ok(_)))) = reply {
                        self.commit_count += 1;
                    }
                    if self.is_stopping {
                        return;
                    }
                    (InteractiveTransaction::new(TransactionOptions::default()), 0)
                }
            };
        self.ticket = Some(simulation.start_request(self.client_index, |machine, token| {
            if let Some(read) = self.reads.get(self.read_index) {
                return machine.read(transaction, read, token);
            }
            transaction.write(&self.writes).unwrap();
            machine.commit(transaction, token);
        }));
    }
}

/// Returns `loop_count` loops that read and overwrite the accounts of `partitions`.
fn create_loops(
    simulation: &Simulation,
    client_index: usize,
    partitions: &[PartitionId],
    loop_count: usize,
) -> Vec<TransactionLoop> {
    let reads = [create_account_reads(simulation, partitions)];
    let writes = create_deposit(simulation, partitions);
    (0..loop_count).map(|_| TransactionLoop::new(client_index, &reads, &writes)).collect()
}

fn create_account_reads(simulation: &Simulation, partitions: &[PartitionId]) -> Transaction {
    let mut reads = Transaction::new();
    partitions.iter().for_each(|&partition| reads.get((TABLE, &simulation.find_key(partition))));
    reads
}

fn run_loops(simulation: &mut Simulation, loops: &mut [TransactionLoop], duration: Duration) {
    let end = simulation.get_time() + duration;
    while simulation.get_time() < end {
        loops.iter_mut().for_each(|transaction_loop| transaction_loop.take_step(simulation));
        simulation.run_for(Duration::from_micros(200));
    }
}

fn count_commits(loops: &[TransactionLoop]) -> usize {
    loops.iter().map(|transaction_loop| transaction_loop.commit_count).sum()
}

/// Returns a cluster in which only [`UNAVAILABLE`] needs the servers that [`kill_quorum`] kills.
fn create_split_cluster() -> Simulation {
    let options = Options { worker_counts: vec![1; 6], partition_count: 3, ..Options::new(1, 6) };
    let mut simulation = create_cluster(options);
    simulation.move_copies(HOME, &[1, 2, 3].map(ServerId));
    simulation.move_copies(PARTICIPANT, &[2, 3, 4].map(ServerId));
    simulation.move_copies(UNAVAILABLE, &[4, 5, 6].map(ServerId));
    simulation.wait_until_healthy();
    simulation.run_for(to_millis(2000));
    simulation
}

fn kill_quorum(simulation: &mut Simulation) {
    [5, 6].into_iter().for_each(|server| simulation.kill_server(ServerId(server)));
}

#[test]
fn queued_reservations_of_a_frozen_client_delay_others_for_one_lease() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let read = create_account_reads(&simulation, &[HOME]);
    let priority = Priority(simulation.get_wall_clock_us());
    for reservation in 0..20 {
        let reserve = Reserve {
            age_ms: 0,
            reservation,
            priority,
            timeout_ms: 5000,
            operations: read.as_bytes(),
        };
        let body = RequestBody::Transaction(TransactionRequest::Reserve(reserve));
        simulation.start_request(2, |machine, token| {
            machine.call(Target::Primary(HOME), &body, None, token);
        });
    }
    simulation.run_for(to_millis(10));
    let mut loops = create_loops(&simulation, 1, &[HOME], 1);
    run_loops(&mut simulation, &mut loops, to_millis(220));
    assert!(count_commits(&loops) > 0);
    assert_eq!(simulation.count_marks("reservation expired"), 1);
}

#[test]
fn transactions_that_need_an_unavailable_partition_reserve_no_other_row() {
    let mut simulation = create_split_cluster();
    let partitions = [HOME, UNAVAILABLE];
    // After these conflicts the client reserves both rows at the first read.
    let mut loops = create_loops(&simulation, 1, &[HOME], 8);
    run_loops(&mut simulation, &mut loops, to_millis(100));
    loops.iter_mut().for_each(|transaction_loop| transaction_loop.is_stopping = true);
    run_loops(&mut simulation, &mut loops, to_millis(30));
    assert!(loops.iter().all(|transaction_loop| transaction_loop.ticket.is_none()));
    kill_quorum(&mut simulation);
    simulation.run_for(to_millis(10));
    let mut loops = create_loops(&simulation, 2, &[HOME], 1);
    for _ in 0..40 {
        loops.extend(create_loops(&simulation, 1, &partitions, 1));
        run_loops(&mut simulation, &mut loops, to_millis(25));
    }
    assert_eq!(simulation.count_marks("reservation expired"), 0);
    assert!(count_commits(&loops) > 100, "{} commits", count_commits(&loops));
}

#[test]
fn clients_share_a_row_whatever_their_clocks() {
    for offset_s in [-10, -1, 10] {
        for partitions in [&[HOME][..], &[HOME, PARTICIPANT]] {
            let mut simulation = create_cluster(Options::new(1, 3));
            simulation.restart_client(2, offset_s * 1_000_000);
            let create = |client_index| create_loops(&simulation, client_index, partitions, 4);
            let mut loops = Vec::from_iter((0..3).flat_map(create));
            run_loops(&mut simulation, &mut loops, to_millis(800));
            let counts = Vec::from_iter(loops.chunks(4).map(count_commits));
            let is_fair = counts.iter().all(|&count| count > count_commits(&loops) / 4);
            assert!(is_fair, "commits {counts:?} with an offset of {offset_s} s");
        }
    }
}

#[test]
fn principal_that_only_reads_one_of_its_tables_does_not_starve_in_a_long_queue() {
    let writer = create_principal("storefront", TABLE, &[Action::Read, Action::Write]);
    let mut definition = PrincipalDefinition::clone(&writer);
    definition.tables.insert("prices".into(), vec![Action::Read]);
    let storefront = Principal::intern_definition(definition).unwrap();
    for price_partition in [PARTICIPANT, HOME] {
        let mut simulation = create_cluster(Options::new(1, 3));
        simulation.set_client_principal(2, storefront);
        let mut price_read = Transaction::new();
        price_read.get(("prices", &simulation.find_key(price_partition)));
        // With one call, the client would reserve only the contended row, and use no scheduler.
        let reads = [price_read, create_account_reads(&simulation, &[HOME])];
        let writes = create_deposit(&simulation, &[HOME]);
        let client_indexes = [1; 100].into_iter().chain([2; 5]);
        let mut loops = Vec::from_iter(
            client_indexes.map(|index| TransactionLoop::new(index, &reads, &writes)),
        );
        // Each transaction holds the row for three steps, so a wait takes about 2 s.
        for _ in 0..2 {
            loops.iter_mut().for_each(|transaction_loop| transaction_loop.commit_count = 0);
            for _ in 0..900 {
                loops
                    .iter_mut()
                    .for_each(|transaction_loop| transaction_loop.take_step(&mut simulation));
                simulation.run_for(to_millis(7));
            }
        }
        let counts = Vec::from_iter(loops.chunks(1).map(count_commits));
        assert!(!counts.contains(&0), "commits {counts:?} with prices in {price_partition:?}");
    }
}

/// Returns a cluster whose workers have seen one client, with a clock that is 10 s ahead.
fn create_cluster_with_future_median() -> Simulation {
    let mut simulation = create_cluster(Options::new(1, 3));
    simulation.restart_client(2, 10_000_000);
    for partitions in [[HOME, PARTICIPANT], [PARTICIPANT, HOME]] {
        let mut loops = create_loops(&simulation, 2, &partitions, 4);
        run_loops(&mut simulation, &mut loops, to_millis(50));
        loops.iter_mut().for_each(|transaction_loop| transaction_loop.is_stopping = true);
        run_loops(&mut simulation, &mut loops, to_millis(100));
    }
    simulation
}

#[test]
fn queued_reservations_do_not_starve_when_the_median_clock_moves_back() {
    for partitions in [&[HOME][..], &[HOME, PARTICIPANT]] {
        let mut simulation = create_cluster_with_future_median();
        let mut loops = create_loops(&simulation, 0, partitions, 8);
        run_loops(&mut simulation, &mut loops, to_millis(200));
        loops.extend(create_loops(&simulation, 1, partitions, 8));
        run_loops(&mut simulation, &mut loops, to_millis(200));
        loops.iter_mut().for_each(|transaction_loop| transaction_loop.commit_count = 0);
        run_loops(&mut simulation, &mut loops, to_millis(400));
        let counts = Vec::from_iter(loops.chunks(1).map(count_commits));
        assert!(!counts.contains(&0), "commits {counts:?} on partitions {partitions:?}");
    }
}

#[test]
fn queued_writes_do_not_starve_when_the_median_clock_moves_back() {
    let mut simulation = create_cluster_with_future_median();
    let mut write = Transaction::new();
    for partition in [HOME, PARTICIPANT] {
        write.put((TABLE, &simulation.find_key(partition)), &Row::new());
    }
    let mut requests = Vec::new();
    for client_index in [0, 1] {
        for _ in 0..8 {
            let ticket = simulation.start_transaction(client_index, &write);
            requests.push((client_index, ticket, simulation.get_time()));
        }
        for _ in 0..800 {
            simulation.run_for(to_millis(1));
            for (client_index, ticket, start_time) in &mut requests {
                let latency = simulation.get_time() - *start_time;
                assert!(latency < to_millis(500), "client {client_index} waited for {latency:?}");
                if simulation.has_reply(*ticket) {
                    simulation.wait_for_transaction(*ticket).unwrap();
                    *ticket = simulation.start_transaction(*client_index, &write);
                    *start_time = simulation.get_time();
                }
            }
        }
    }
}

#[test]
fn read_among_additions_does_not_wait_for_a_guard() {
    let mut simulation = create_split_cluster();
    let key = simulation.find_key(PARTICIPANT);
    simulation.execute(0, &create_deposit(&simulation, &[PARTICIPANT])).unwrap();
    for _ in 0..10 {
        simulation.execute(1, &create_deposit(&simulation, &[HOME, HOME])).unwrap();
    }
    let mut guarded = create_deposit(&simulation, &[UNAVAILABLE]);
    guarded.check((TABLE, &key)).if_field(FIELD, Comparison::Gte, 0);
    let [home, participant] = [HOME, PARTICIPANT].map(|id| simulation.find_primary(id).unwrap());
    simulation.delay_link(home, participant, to_millis(10));
    let deposit = create_deposit(&simulation, &[HOME, HOME, PARTICIPANT]);
    let run_deposits = |simulation: &mut Simulation| {
        for _ in 0..50 {
            simulation.start_transaction(1, &deposit);
            simulation.run_for(to_millis(1));
        }
    };
    run_deposits(&mut simulation);
    let vote_count = intercept(&mut simulation, Verdict::Drop, |message| {
        message.partition == UNAVAILABLE
            && matches!(get_commit_body(message), Some(CommitBody::Prepared { .. }))
    });
    simulation.start_transaction(2, &guarded);
    wait_for_count(&mut simulation, &vote_count, 1);
    kill_quorum(&mut simulation);
    for _ in 0..10 {
        let read = create_account_reads(&simulation, &[PARTICIPANT]);
        let ticket = simulation.start_transaction(0, &read);
        run_deposits(&mut simulation);
        assert!(simulation.has_reply(ticket));
    }
}

#[test]
fn version_check_with_a_write_does_not_starve_among_reservations() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let key = simulation.find_key(HOME);
    let mut reads = [Transaction::new(), create_account_reads(&simulation, &[HOME])];
    reads[0].get(("prices", &key));
    let writes = create_deposit(&simulation, &[HOME]);
    let mut loops = Vec::from_iter((0..8).map(|_| TransactionLoop::new(1, &reads, &writes)));
    run_loops(&mut simulation, &mut loops, to_millis(100));
    let mut change = Transaction::new();
    change.check(("prices", &key)).if_version(0);
    change.put(("prices", &key), &Row::new());
    let ticket = simulation.start_transaction(0, &change);
    run_loops(&mut simulation, &mut loops, to_millis(300));
    assert!(simulation.has_reply(ticket));
    simulation.wait_for_transaction(ticket).unwrap();
}

#[test]
fn reads_above_the_result_limit_do_not_starve_beside_a_writer() {
    let mut options = Options::new(1, 3);
    options.cpu.kilobyte_cost = Duration::from_micros(1);
    let mut simulation = create_cluster(options);
    let key = simulation.find_key(HOME);
    let mut reads = vec![create_account_reads(&simulation, &[HOME])];
    for index in 0..10 {
        let (table, mut write, mut read) =
            (format!("t{index}"), Transaction::new(), Transaction::new());
        write.put((&*table, &key), &Row::new().with("padding", vec![0_u8; 900_000]));
        simulation.execute(0, &write).unwrap();
        read.scan(&table, &key, &Scan::new());
        reads.push(read);
    }
    let mut loops = create_loops(&simulation, 1, &[HOME], 1);
    loops.push(TransactionLoop::new(2, &reads, &create_deposit(&simulation, &[HOME])));
    run_loops(&mut simulation, &mut loops, to_millis(400));
    assert!(loops.iter().all(|transaction_loop| transaction_loop.commit_count > 0));
}

#[test]
fn prepares_for_an_unavailable_partition_defer_no_other_transaction() {
    let mut simulation = create_split_cluster();
    let [stalled, mut contended] =
        [UNAVAILABLE, PARTICIPANT].map(|other| create_deposit(&simulation, &[HOME, HOME, other]));
    contended.put(("carts", &simulation.find_key(PARTICIPANT)), &Row::new());
    for client_index in [0, 1].repeat(10) {
        simulation.execute(client_index, &create_deposit(&simulation, &[HOME, HOME])).unwrap();
    }
    kill_quorum(&mut simulation);
    for _ in 0..900 {
        simulation.start_transaction(0, &stalled);
        simulation.run_for(to_millis(1));
    }
    for _ in 0..5 {
        let tickets = [(); 60].map(|()| {
            simulation.run_for(to_millis(1) / 2);
            simulation.start_transaction(1, &contended)
        });
        simulation.run_for(to_millis(150));
        assert!(tickets.iter().all(|&ticket| simulation.has_reply(ticket)));
    }
    assert_eq!(simulation.count_marks("task deferred"), 0);
}

#[test]
fn in_doubt_intents_on_a_large_row_refuse_no_unrelated_write() {
    for has_write in [false, true] {
        let mut simulation = create_split_cluster();
        let [key, home_key] = [PARTICIPANT, UNAVAILABLE].map(|id| simulation.find_key(id));
        let mut rows = Transaction::new();
        rows.put(("documents", &key), &Row::new().with(FIELD, 1).with("text", vec![0_u8; 900_000]));
        rows.put((TABLE, &key), &Row::new().with("text", vec![0_u8; 20_000]));
        simulation.execute(0, &rows).unwrap();
        let vote_count = intercept(&mut simulation, Verdict::Drop, |message| {
            message.partition == UNAVAILABLE
                && matches!(get_commit_body(message), Some(CommitBody::Prepared { .. }))
        });
        for index in 0..200 {
            let (table, mut transaction) = (format!("t{index}"), Transaction::new());
            transaction.update((&*table, &home_key)).add(FIELD, 1);
            transaction.check(("documents", &key)).if_field(FIELD, Comparison::Eq, 1);
            if has_write {
                transaction.update((&*table, &key)).add(FIELD, 1);
            }
            simulation.start_transaction(1, &transaction);
        }
        wait_for_count(&mut simulation, &vote_count, 100);
        simulation.run_for(to_millis(100));
        kill_quorum(&mut simulation);
        simulation.run_for(to_millis(2000));
        let unrelated = create_deposit(&simulation, &[HOME, HOME, PARTICIPANT]);
        simulation.execute(0, &unrelated).unwrap();
    }
}

#[test]
fn reads_above_the_reservation_limit_do_not_starve_beside_a_writer() {
    // The contended row is either the smallest or the largest one.
    for padding_bytes in [0, 950_000] {
        let mut options = Options::new(1, 3);
        options.cpu.kilobyte_cost = Duration::from_micros(1);
        let mut simulation = create_cluster(options);
        let (key, mut account) = (simulation.find_key(HOME), Transaction::new());
        account.put((TABLE, &key), &Row::new().with("padding", vec![0_u8; padding_bytes]));
        simulation.execute(0, &account).unwrap();
        let mut reads = vec![create_account_reads(&simulation, &[HOME])];
        for index in 0..40 {
            let (table, mut write, mut read) =
                (format!("t{index}"), Transaction::new(), Transaction::new());
            write.put((&*table, &key), &Row::new().with("padding", vec![0_u8; 900_000]));
            simulation.execute(0, &write).unwrap();
            read.scan(&table, &key, &Scan::new());
            reads.push(read);
        }
        let mut loops = create_loops(&simulation, 1, &[HOME], 1);
        loops.push(TransactionLoop::new(2, &reads, &create_deposit(&simulation, &[HOME])));
        run_loops(&mut simulation, &mut loops, to_millis(800));
        assert!(loops.iter().all(|transaction_loop| transaction_loop.commit_count > 0));
    }
}

#[test]
fn scheduled_transactions_of_a_frozen_client_delay_others_for_one_lease() {
    for (is_local, load_ms) in [(true, 100), (true, 107), (true, 114), (false, 100), (false, 110)] {
        let mut simulation = create_cluster(Options::new(load_ms, 3));
        let (mut reads, mut writes) = (Transaction::new(), Transaction::new());
        let partition = if is_local { HOME } else { PARTICIPANT };
        let partition_count = simulation.get_options().partition_count;
        let second_key = (0..)
            .map(|index| format!("socks-{index}"))
            .find(|key| PartitionId::from_key(key.as_bytes(), partition_count) == partition);
        for key in [simulation.find_key(HOME), second_key.unwrap()] {
            reads.get((TABLE, &key));
            writes.put((TABLE, &key), &Row::new());
        }
        let reads = [reads];
        let create_loop = |index| TransactionLoop::new(usize::from(index >= 2), &reads, &writes);
        let mut loops = Vec::from_iter((0..18).map(create_loop));
        run_loops(&mut simulation, &mut loops, to_millis(load_ms));
        loops.truncate(2);
        for server in simulation.list_servers() {
            simulation.disconnect(server, Node::Client(1));
        }
        let mut gap_ms = 0;
        for _ in 0..500 {
            let commit_count = count_commits(&loops);
            run_loops(&mut simulation, &mut loops, to_millis(1));
            gap_ms = if count_commits(&loops) > commit_count { 0 } else { gap_ms + 1 };
            // The lease, a period of its timer, and one transaction.
            assert!(gap_ms <= 210, "no commit for {gap_ms} ms after a load of {load_ms} ms");
        }
    }
}

#[test]
fn long_waits_of_a_frozen_client_at_the_scheduler_delay_others_for_one_lease() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let read = create_account_reads(&simulation, &[HOME, PARTICIPANT]);
    let start_schedule = |simulation: &mut Simulation, client_index, reservation| {
        let priority = Priority(simulation.get_wall_clock_us());
        let operations = read.as_bytes();
        let reserve = Reserve { age_ms: 0, reservation, priority, timeout_ms: 5000, operations };
        let body = RequestBody::Transaction(TransactionRequest::Schedule(reserve));
        simulation.start_request(client_index, |machine, token| {
            machine.call(Target::Primary(HOME), &body, None, token);
        })
    };
    (0..10).for_each(|reservation| _ = start_schedule(&mut simulation, 2, reservation));
    simulation.run_for(to_millis(10));
    let ticket = start_schedule(&mut simulation, 1, 10);
    simulation.run_for(to_millis(180));
    assert!(!simulation.has_reply(ticket));
    simulation.run_for(to_millis(20));
    assert!(simulation.has_reply(ticket));
    assert_eq!(simulation.count_marks("schedule request timed out"), 9);
}
