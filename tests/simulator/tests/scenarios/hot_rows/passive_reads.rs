//! Reads of a row that is never free of pending additions, with the sequencer (R77) and without it (R20).

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use stampede_protocol::Transaction;
use stampede_protocol::time::Timestamp;
use stampede_sim::{Options, Simulation};

use crate::support::*;

/// The amounts of the two kinds of additions. A balance shows how many of each it includes.
const AMOUNTS: [i64; 2] = [1, 1 << 20];
/// The delay of `Prepare` and `Commit` on their way to the row.
const LINK_DELAY_MS: u64 = 12;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    /// Adds the amount with this index.
    Add(usize),
    Read,
}

#[derive(Debug)]
struct Call {
    action: Action,
    start: Timestamp,
    end: Timestamp,
    /// The additions of each kind that a read observed.
    counts: [usize; 2],
}

/// Returns the client and the transaction of `action` on the account of [`PARTICIPANT`].
fn create_request(simulation: &Simulation, action: Action, is_local: bool) -> (usize, Transaction) {
    let (key, mut transaction) = (simulation.find_key(PARTICIPANT), Transaction::new());
    let Action::Add(kind) = action else {
        transaction.get((TABLE, &key));
        return (0, transaction);
    };
    if !is_local {
        // The row that a client writes most is the home.
        transaction = create_deposit(simulation, &[HOME, HOME]);
    }
    transaction.update((TABLE, &key)).add(FIELD, AMOUNTS[kind]);
    (1 + usize::from(is_local), transaction)
}

/// Runs concurrent reads and additions, of which `large_fraction` add the large amount.
fn record_calls(options: Options, large_fraction: f64) -> Vec<Call> {
    let mut simulation = create_cluster(options);
    let mut load = Transaction::new();
    load.update((TABLE, &simulation.find_key(PARTICIPANT))).set(FIELD, 0);
    simulation.execute(0, &load).unwrap();
    for _ in 0..10 {
        simulation.execute(1, &create_deposit(&simulation, &[HOME, HOME])).unwrap();
    }
    let [home, participant] = [HOME, PARTICIPANT].map(|id| simulation.find_primary(id).unwrap());
    simulation.delay_link(home, participant, to_millis(LINK_DELAY_MS));
    let mut rng = StdRng::seed_from_u64(simulation.get_options().seed);
    let (mut pending, mut calls) = (Vec::new(), Vec::new());
    let last_start = simulation.get_time() + to_millis(1000);
    while simulation.get_time() < last_start || !pending.is_empty() {
        if simulation.get_time() < last_start && rng.random_bool(0.5) {
            let add = Action::Add(usize::from(rng.random_bool(large_fraction)));
            let action = if rng.random() { add } else { Action::Read };
            let (client_index, transaction) = create_request(&simulation, action, rng.random());
            let ticket = simulation.start_transaction(client_index, &transaction);
            pending.push((ticket, transaction, action, simulation.get_time()));
        }
        simulation.run_for(to_millis(1) / 4);
        let answered = pending.extract_if(.., |(ticket, ..)| simulation.has_reply(*ticket));
        for (ticket, transaction, action, start) in Vec::from_iter(answered) {
            let commit = simulation.wait_for_transaction(ticket).unwrap();
            let results = commit.decode_results(&transaction).unwrap();
            let balance = results[0].get_row().map_or(0, |row| row.get_integer(FIELD).unwrap());
            let counts = [balance % AMOUNTS[1], balance / AMOUNTS[1]].map(|count| count as usize);
            calls.push(Call { action, start, end: simulation.get_time(), counts });
        }
    }
    calls
}

/// Asserts that the reads have instants, in the order of their results, at each of which the result
/// includes every addition that has ended and none that has yet to start.
fn assert_linearizable(calls: &[Call]) {
    let mut reads = Vec::from_iter(calls.iter().filter(|call| call.action == Action::Read));
    reads.sort_by_key(|read| (read.counts, read.start));
    let list_times = |get_time: fn(&Call) -> Timestamp| {
        [0, 1].map(|kind| {
            let additions = calls.iter().filter(|call| call.action == Action::Add(kind));
            let mut times = Vec::from_iter(additions.map(get_time));
            times.sort_unstable();
            times
        })
    };
    let (starts, ends) = (list_times(|call| call.start), list_times(|call| call.end));
    let (mut instant, mut previous_counts) = (Timestamp::default(), [0; 2]);
    for read in reads {
        let last_starts = (0..2).filter_map(|kind| starts[kind][..read.counts[kind]].last());
        instant = last_starts.copied().fold(instant.max(read.start), Ord::max);
        let first_ends = (0..2).filter_map(|kind| ends[kind].get(read.counts[kind]));
        let last_instant = first_ends.copied().fold(read.end, Ord::min);
        assert!(
            instant <= last_instant && previous_counts[1] <= read.counts[1],
            "no instant explains {read:?} after {previous_counts:?} at {instant:?}"
        );
        previous_counts = read.counts;
    }
}

#[test]
fn reads_among_equal_additions_are_linearizable_and_delay_none() {
    for seed in [1, 1 + (14 << 32)] {
        // With the sequencer, a read also awaits its fetch.
        for (options, max_read_ms) in [
            (Options::new(seed, 3), LINK_DELAY_MS + 7),
            (disable_sequencer(Options::new(seed, 3)), LINK_DELAY_MS + 6),
        ] {
            let calls = record_calls(options, 0.0);
            assert_linearizable(&calls);
            for call in calls {
                // An addition that waited for a read would also wait for the `Commit`s that the read needs.
                let max_ms =
                    if call.action == Action::Read { max_read_ms } else { LINK_DELAY_MS + 6 };
                assert!(call.end - call.start < to_millis(max_ms), "{call:?} exceeds {max_ms} ms");
            }
        }
    }
}

#[test]
fn reads_among_different_additions_are_linearizable() {
    for (seed, large_fraction) in (2..).zip([0.02, 0.05, 0.1, 0.5]) {
        for options in [Options::new(seed, 3), disable_sequencer(Options::new(seed, 3))] {
            assert_linearizable(&record_calls(options, large_fraction));
        }
    }
}
