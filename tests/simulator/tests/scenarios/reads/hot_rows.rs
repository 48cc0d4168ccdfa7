//! Reads of rows that always have unequal pending additions hold no checkout back (R77).

use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use stampede_protocol::error::ErrorCode;
use stampede_protocol::id::ServerId;
use stampede_protocol::{Consistency, Row, Scan, Transaction};
use stampede_sim::{Options, Simulation};

use super::{create_read, decode_balances, start_read};
use crate::support::*;

/// The 99th percentiles of the latencies of one run.
#[derive(Debug)]
struct Latencies {
    transfer: Duration,
    read: Duration,
}

fn create_accounts(options: Options) -> Simulation {
    let mut simulation = create_cluster(options);
    let mut load = Transaction::new();
    for partition in simulation.list_partitions() {
        load.update((TABLE, &simulation.find_key(partition))).set(FIELD, 0);
    }
    (0..3).for_each(|client_index| drop(simulation.execute(client_index, &load).unwrap()));
    simulation.run_for(to_millis(500));
    simulation
}

/// Runs transfers of random amounts, and reads of all accounts at `consistency`, whose sum must be 0.
fn run_transfers(simulation: &mut Simulation, consistency: Option<Consistency>) -> Latencies {
    let (latencies, refusal_counts) = offer_transfers(simulation, consistency);
    assert_eq!(refusal_counts, [0, 0], "transfers and reads were refused");
    latencies
}

/// Like [`run_transfers`], but also returns how many transfers and reads have failed as `overloaded`.
fn offer_transfers(
    simulation: &mut Simulation,
    consistency: Option<Consistency>,
) -> (Latencies, [usize; 2]) {
    let mut rng = StdRng::seed_from_u64(simulation.get_options().seed);
    let partitions = simulation.list_partitions();
    let (read, mut calls) = (create_read(simulation, &partitions), [Vec::new(), Vec::new()]);
    for index in 0..2000 {
        let (mut transfer, amount) = (Transaction::new(), rng.random_range(1..1000));
        for (&partition, delta) in partitions.choose_multiple(&mut rng, 2).zip([amount, -amount]) {
            transfer.update((TABLE, &simulation.find_key(partition))).add(FIELD, delta);
        }
        calls[0]
            .push((simulation.get_time(), simulation.start_transaction(1 + index % 2, &transfer)));
        if let Some(consistency) = consistency.filter(|_| index % 4 == 0) {
            calls[1].push((simulation.get_time(), start_read(simulation, 0, &read, consistency)));
        }
        simulation.run_for(Duration::from_micros(rng.random_range(0..400)));
    }
    let [(transfer, refused_transfer_count), (read, refused_read_count)] = calls.map(|calls| {
        let mut refusal_count = 0;
        let mut latencies = Vec::from_iter(calls.into_iter().map(|(start, ticket)| {
            match simulation.wait_for_transaction(ticket) {
                Ok(commit) if commit.transaction_id.is_some() => {}
                Ok(commit) => assert_eq!(decode_balances(&read, &commit).iter().sum::<i64>(), 0),
                Err(failure) => {
                    assert_eq!(failure.error.code, ErrorCode::Overloaded, "{failure:?}");
                    refusal_count += 1;
                }
            }
            simulation.get_reply_time(ticket) - start
        }));
        latencies.sort();
        (latencies.get(latencies.len() * 99 / 100).copied().unwrap_or_default(), refusal_count)
    });
    (Latencies { transfer, read }, [refused_transfer_count, refused_read_count])
}

#[track_caller]
fn assert_transfers_are_unaffected(options: Options, consistency: Consistency) {
    let mut simulation = create_accounts(options);
    let alone = run_transfers(&mut simulation, None);
    let mixed = run_transfers(&mut simulation, Some(consistency));
    assert!(mixed.transfer < alone.transfer + to_millis(1), "{alone:?} became {mixed:?}");
    assert!(mixed.read < to_millis(25), "{mixed:?}");
    assert_eq!(simulation.count_marks("read resorted to locks"), 0);
    simulation.audit();
}

fn create_skewed_options(seed: u64) -> Options {
    let mut options =
        Options { max_wall_clock_skew: Duration::from_secs(1), ..Options::new(seed, 5) };
    options.settings.max_clock_offset = Duration::MAX;
    options
}

#[test]
fn strict_reads_delay_no_transfer() {
    assert_transfers_are_unaffected(Options::new(1, 5), Consistency::Strict);
}

#[test]
fn strict_reads_delay_no_transfer_under_clock_skew() {
    assert_transfers_are_unaffected(create_skewed_options(2), Consistency::Strict);
}

#[test]
fn snapshot_reads_delay_no_transfer_under_clock_skew() {
    assert_transfers_are_unaffected(create_skewed_options(3), Consistency::Snapshot);
}

#[test]
fn equal_reads_share_only_a_fetch_that_began_after_their_arrival() {
    let mut simulation = create_accounts(create_skewed_options(10));
    run_transfers(&mut simulation, Some(Consistency::Strict));
    let read = create_read(&simulation, &[HOME, PARTICIPANT]);
    let commit = simulation.execute(0, &read).unwrap();
    let mut min_balance = decode_balances(&read, &commit)[1];
    let deposit = create_deposit(&simulation, &[PARTICIPANT]);
    let (mut deposit_tickets, mut reads) = (Vec::new(), Vec::new());
    let initial_join_count = simulation.count_marks("read joined equal read");
    for _ in 0..2000 {
        let acknowledged = deposit_tickets.extract_if(.., |ticket| simulation.has_reply(*ticket));
        min_balance += acknowledged.count() as i64;
        deposit_tickets.push(simulation.start_transaction(1, &deposit));
        reads.push((min_balance, start_read(&mut simulation, 0, &read, Consistency::Strict)));
        simulation.run_for(Duration::from_micros(50));
    }
    for (min_balance, ticket) in reads {
        let balance = decode_balances(&read, &simulation.wait_for_transaction(ticket).unwrap())[1];
        assert!(balance >= min_balance, "read {balance} after {min_balance} was acknowledged");
    }
    let join_count = simulation.count_marks("read joined equal read") - initial_join_count;
    assert!(join_count > 1000, "only {join_count} reads were shared");
}

#[test]
fn reads_delay_no_transfer_beside_a_dead_server() {
    let mut simulation = create_accounts(Options::new(4, 3));
    simulation.cut_power(ServerId(2));
    assert_commits_continue(&mut simulation, 0);
    run_transfers(&mut simulation, None);
    let latencies = run_transfers(&mut simulation, Some(Consistency::Strict));
    assert!(latencies.transfer < to_millis(10) && latencies.read < to_millis(25), "{latencies:?}");
    assert_eq!(simulation.count_marks("read resorted to locks"), 0);
}

/// Returns the number of repeated reads, and the refused transfers and reads of a run without reads and one with.
fn saturate_worker(seed: u64, cost_us: u64) -> (u64, [[usize; 2]; 2]) {
    let mut options = Options::new(seed, 3);
    options.cpu.commit_cost = Duration::from_micros(cost_us);
    let mut simulation = create_accounts(options);
    let refusal_counts = [None, Some(Consistency::Strict)]
        .map(|consistency| offer_transfers(&mut simulation, consistency).1);
    (simulation.count_marks("read repeated"), refusal_counts)
}

#[test]
fn reads_succeed_beside_a_saturated_worker() {
    for cost_us in [450, 600, 750, 900] {
        let disturbed_runs = Vec::from_iter((8..13).filter_map(|seed| {
            let (count, refusal_counts) = saturate_worker(seed, cost_us);
            let context = format!(
                "commit_cost={cost_us}us: {count} of 500 reads were repeated, refusals: {refusal_counts:?}"
            );
            // From 750 us on, the busiest home can be offered over twice its capacity.
            let [max_transfer_count, max_read_count] =
                if cost_us >= 750 { [800, 375] } else { [0, 0] };
            for [transfer_count, read_count] in refusal_counts {
                assert!(
                    transfer_count <= max_transfer_count && read_count <= max_read_count,
                    "seed {seed}: {context}"
                );
            }
            assert!(count < 200, "seed {seed}: {context}");
            let admitted_read_count = 500 - refusal_counts[1][1] as u64;
            let has_early_refusal = cost_us < 900 && refusal_counts != [[0; 2]; 2];
            (20 * count >= admitted_read_count || has_early_refusal).then_some(context)
        }));
        assert!(disturbed_runs.len() <= 2, "most seeds fail: {disturbed_runs:#?}");
    }
    // At 900 us, two seeds in five overload a home.
    let is_undisturbed = |seed| matches!(saturate_worker(seed, 900), (..25, [[0, 0], [0, 0]]));
    assert!((8..18).any(is_undisturbed), "every seed refuses requests or repeats 25 reads");
}

/// An expected failure: see docs/known-issues.md. About one seed in four shows it, so it tries 20.
#[test]
#[should_panic(expected = "requests were refused")]
fn worker_with_a_commit_cost_of_900_us_refuses_no_request() {
    for seed in 8..28 {
        let (_, refusal_counts) = saturate_worker(seed, 900);
        assert_eq!(refusal_counts, [[0; 2]; 2], "seed={seed}: requests were refused");
    }
}

#[test]
fn paused_or_slow_server_without_the_rows_delays_neither_transfers_nor_reads() {
    for delay in [None, Some(to_millis(1)), Some(to_millis(5)), Some(to_millis(50))] {
        (7..10).for_each(|seed| check_latencies_beside_bystander(seed, delay));
    }
}

/// Compares the latencies before and after a server without the rows gets `delay`, or else is paused.
fn check_latencies_beside_bystander(seed: u64, delay: Option<Duration>) {
    let mut simulation = create_accounts(Options::new(seed, 4));
    let (servers, bystander) = ([1, 2, 3].map(ServerId), ServerId(4));
    for partition in simulation.list_partitions() {
        let mut members = servers;
        members.rotate_left(usize::from(partition.0) % 3);
        simulation.move_copies(partition, &members);
    }
    run_transfers(&mut simulation, None);
    let healthy = run_transfers(&mut simulation, Some(Consistency::Strict));
    match delay {
        None => simulation.pause_server(bystander),
        Some(delay) => {
            servers.into_iter().for_each(|id| simulation.delay_link(bystander, id, delay))
        }
    }
    let disturbed = run_transfers(&mut simulation, Some(Consistency::Strict));
    let context = format!("seed={seed}, delay={delay:?}: {healthy:?} became {disturbed:?}");
    assert_eq!(simulation.count_marks("read resorted to locks"), 0, "{context}");
    assert!(disturbed.transfer < healthy.transfer + to_millis(1), "{context}");
    assert!(disturbed.read < healthy.read + to_millis(2), "{context}");
}

#[test]
fn reads_among_64_servers_with_a_round_trip_of_4_ms_delay_transfers_by_less_than_a_round_trip() {
    let mut options = Options { worker_counts: vec![1; 64], ..Options::new(8, 64) };
    (options.network.latency, options.network.jitter) = (to_millis(1), to_millis(2));
    let mut simulation = create_accounts(options);
    let alone = run_transfers(&mut simulation, None);
    let mixed = run_transfers(&mut simulation, Some(Consistency::Strict));
    assert_eq!(simulation.count_marks("read resorted to locks"), 0);
    assert!(mixed.transfer < alone.transfer + to_millis(4), "{alone:?} became {mixed:?}");
}

/// Creates 24 servers whose packets queue for up to `jitter`.
fn create_large_congested_cluster(jitter: Duration) -> Simulation {
    let mut options = Options { worker_counts: vec![1; 24], ..Options::new(9, 24) };
    (options.network.latency, options.network.jitter) = (to_millis(1), jitter);
    options.settings.send.free_writes_per_s = 0;
    let mut simulation = create_accounts(options);
    run_transfers(&mut simulation, None);
    simulation
}

#[test]
fn reads_take_no_locks_while_the_packets_of_many_servers_queue() {
    let mut simulation = create_large_congested_cluster(to_millis(20));
    let latencies = run_transfers(&mut simulation, Some(Consistency::Strict));
    assert_eq!(simulation.count_marks("read resorted to locks"), 0, "{latencies:?}");
}

#[test]
fn scans_find_a_moving_row_exactly_once() {
    for (seed, consistency) in [(5, Consistency::Strict), (6, Consistency::Snapshot)] {
        let mut simulation = create_accounts(create_skewed_options(seed));
        let keys = [HOME, PARTICIPANT].map(|partition| simulation.find_key(partition));
        let mut scans = Transaction::new();
        for (key, reverse) in keys.iter().zip([false, true]) {
            scans.scan("parcels", key, &Scan { reverse, ..Scan::default() });
        }
        let mut tickets = Vec::new();
        for step in 1..200_usize {
            let mut movement = Transaction::new();
            movement.delete(("parcels", &keys[(step - 1) % 2], &(step - 1).to_string()));
            movement.insert(("parcels", &keys[step % 2], &step.to_string()), &Row::new());
            simulation.execute(1, &movement).unwrap();
            tickets.push((step, start_read(&mut simulation, 0, &scans, consistency)));
        }
        for (step, ticket) in tickets {
            let results =
                simulation.wait_for_transaction(ticket).unwrap().decode_results(&scans).unwrap();
            let rows = results.iter().flat_map(|result| &result.get_page().unwrap().rows);
            let steps: Vec<usize> =
                rows.map(|row| str::from_utf8(&row.sort_key).unwrap().parse().unwrap()).collect();
            assert!(matches!(steps[..], [found] if found >= step), "step {step}: {steps:?}");
        }
        assert_eq!(simulation.count_marks("read resorted to locks"), 0);
    }
}

#[test]
fn reads_neither_repeat_nor_take_locks_while_turns_are_long() {
    for (seed, turn_ms) in [(8, 3), (9, 6)] {
        let mut options = Options::new(seed, 3);
        options.cpu.turn_cost = to_millis(turn_ms);
        let mut simulation = create_accounts(options);
        run_transfers(&mut simulation, Some(Consistency::Strict));
        for mark in ["read repeated", "read resorted to locks"] {
            assert_eq!(simulation.count_marks(mark), 0, "turn_ms={turn_ms}: {mark}");
        }
    }
}

#[test]
fn stale_reads_of_busy_partitions_see_whole_transfers() {
    let mut simulation = create_accounts(create_skewed_options(11));
    let latencies = run_transfers(&mut simulation, Some(Consistency::Stale));
    assert!(latencies.read < to_millis(10), "{latencies:?}");
    assert!(simulation.count_marks("stale read lowered its timestamp") > 100);
    assert_eq!(simulation.count_marks("read resorted to locks"), 0);
}
