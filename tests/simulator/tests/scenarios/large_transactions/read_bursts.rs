//! Many reads with large results from several partitions, at once.

use std::cell::Cell;
use std::collections::HashSet;
use std::rc::Rc;

use stampede_client::TransactionOptions;
use stampede_protocol::mutation::Space;
use stampede_protocol::peer::PeerMessage;
use stampede_sim::Body;

use super::*;

const READ_COUNT: usize = 120;

/// Counts the votes with results, except those of attempts that the home has aborted before the vote
/// without results. The home has freed those, and no reply follows them.
fn count_retained_large_votes(simulation: &mut Simulation) -> Rc<Cell<usize>> {
    let vote_count = Rc::new(Cell::new(0));
    let (counter, mut undecided_attempts) = (Rc::clone(&vote_count), HashSet::new());
    let mut attempts_with_small_vote = HashSet::new();
    simulation.set_filter(move |message| {
        if let Body::Peer(PeerMessage::Commit(_, message)) = &message.body {
            let attempt = message.attempt;
            match message.body {
                CommitBody::Prepared { results: [], .. } => {
                    attempts_with_small_vote.insert(attempt);
                }
                CommitBody::Prepared { .. } => {
                    undecided_attempts.insert(attempt);
                    counter.set(counter.get() + 1);
                }
                CommitBody::Abort if !attempts_with_small_vote.contains(&attempt) => {
                    counter.set(counter.get() - usize::from(undecided_attempts.remove(&attempt)));
                }
                _ => {}
            }
        }
        Verdict::Deliver
    });
    vote_count
}

/// One participant returns 1 MB at once. The other examines 9 MB, so it votes on one read per tick.
#[test]
fn home_holds_a_bounded_size_of_results_while_it_awaits_other_votes() {
    let (mut simulation, keys) = create_large_rows();
    let partitions = simulation.list_partitions().into_iter();
    let home = partitions.max().filter(|home| ![HOME, PARTICIPANT].contains(home)).unwrap();
    for (partition, server) in [HOME, PARTICIPANT, home].into_iter().zip(simulation.list_servers())
    {
        simulation.migrate(partition, server);
    }
    let mut read = create_deposit(&simulation, &[home]);
    read.get((TABLE, &keys[0]));
    (0..9).for_each(|_| _ = read.check((TABLE, &keys[1])).if_field(FIELD, Comparison::Gte, 0));
    let large_vote_count = count_retained_large_votes(&mut simulation);
    let options = TransactionOptions::default().with_timeout(to_millis(20_000));
    let tickets = Vec::from_iter((0..READ_COUNT).map(|_| {
        simulation.start_request(1, |machine, token| machine.execute(&read, &options, token))
    }));
    let mut max_held_count = 0;
    simulation.run_until(to_millis(20_000), |simulation| {
        let reply_count = tickets.iter().filter(|&&ticket| simulation.has_reply(ticket)).count();
        max_held_count = max_held_count.max(large_vote_count.get().saturating_sub(reply_count));
        reply_count == READ_COUNT
    });
    tickets.into_iter().for_each(|ticket| _ = simulation.wait_for_transaction(ticket).unwrap());
    assert!(max_held_count <= 40, "the home held {max_held_count} results of 1 MB");
}

#[test]
fn scan_in_a_participant_commits_while_its_range_grows() {
    let options = Options { max_sync_latency: to_millis(20), ..Options::new(1, 3) };
    let mut simulation = create_cluster(options);
    let (key, row) =
        (simulation.find_key(PARTICIPANT), Row::new().with("text", &*"x".repeat(40_000)));
    let (mut read, mut ticket) = (create_deposit(&simulation, &[HOME]), None);
    read.scan(TABLE, &key, &stampede_protocol::Scan::new());
    for index in 0..100 {
        let mut put = Transaction::new();
        put.put((TABLE, &key, &index.to_string()), &row);
        simulation.start_transaction(0, &put);
        simulation.run_for(to_millis(2));
        if index == 10 {
            ticket = Some(simulation.start_transaction(1, &read));
        }
    }
    assert!(simulation.has_reply(ticket.unwrap()));
    simulation.wait_for_transaction(ticket.unwrap()).unwrap();
}

/// One participant returns 1 MB. The other receives no `Prepare` for two seconds.
#[test]
fn reads_that_await_a_silent_participant_hold_a_bounded_size_of_results() {
    let (mut simulation, keys) = create_large_rows();
    let home = simulation.list_partitions().into_iter().max().unwrap();
    for (partition, server) in [HOME, PARTICIPANT, home].into_iter().zip(simulation.list_servers())
    {
        simulation.migrate(partition, server);
    }
    let mut other_read = create_deposit(&simulation, &[home]);
    other_read.get((TABLE, &keys[0]));
    let mut read = other_read.clone();
    read.check((TABLE, &keys[1])).if_exists(true);
    intercept(&mut simulation, Verdict::Drop, |message| {
        message.partition == PARTICIPANT
            && (get_commit_body(message).is_some() || matches!(message.body, Body::Request(_)))
    });
    let options = TransactionOptions::default().with_timeout(to_millis(20_000));
    let (mut tickets, mut max_held_count) = (Vec::new(), 0);
    for _ in 0..READ_COUNT {
        tickets.push(
            simulation.start_request(1, |machine, token| machine.execute(&read, &options, token)),
        );
        simulation.run_for(to_millis(8));
        max_held_count = max_held_count.max(simulation.count_records(HOME, Space::Intents));
    }
    assert!(max_held_count <= 34, "the home held {max_held_count} results of 1 MB");

    let start_time = simulation.get_time();
    simulation.execute(0, &other_read).unwrap();
    let latency = simulation.get_time() - start_time;
    assert!(latency < to_millis(200), "a read of the other partitions took {latency:?}");
    simulation.run_for(to_millis(1000));
    assert!(!tickets.iter().any(|&ticket| simulation.has_reply(ticket)));
    simulation.clear_filter();
    tickets.into_iter().for_each(|ticket| _ = simulation.wait_for_transaction(ticket).unwrap());
}
