//! Reads of rows that always have unequal pending additions hold no checkout back (R27, R29, R30).

use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use stampede_protocol::error::ErrorCode;
use stampede_protocol::id::ServerId;
use stampede_protocol::peer::PeerMessage;
use stampede_protocol::{Consistency, Row, Scan, Transaction};
use stampede_sim::{Body, Message, Options, Simulation, Verdict};

use super::{create_read, decode_balances, start_read};
use crate::majority::assert_for_most_seeds;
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
fn equal_reads_share_only_a_cut_that_closes_after_their_arrival() {
    let mut simulation = create_accounts(create_skewed_options(10));
    run_transfers(&mut simulation, Some(Consistency::Strict));
    let read = create_read(&simulation, &[HOME, PARTICIPANT]);
    let commit = simulation.execute(0, &read).unwrap();
    let mut min_balance = decode_balances(&read, &commit)[1];
    let deposit = create_deposit(&simulation, &[PARTICIPANT]);
    // The participant exposes commits above a cut before the home has certified it.
    let primaries = [HOME, PARTICIPANT].map(|id| simulation.find_primary(id).unwrap());
    assert_ne!(primaries[0], primaries[1]);
    let late_server = simulation.list_servers().into_iter().find(|id| !primaries.contains(id));
    simulation.delay_link(late_server.unwrap(), primaries[0], Duration::from_micros(1500));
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
fn cuts_continue_without_a_dead_server() {
    let mut simulation = create_accounts(Options::new(4, 3));
    simulation.cut_power(ServerId(2));
    assert_commits_continue(&mut simulation, 0);
    run_transfers(&mut simulation, None);
    let latencies = run_transfers(&mut simulation, Some(Consistency::Strict));
    assert!(latencies.transfer < to_millis(10) && latencies.read < to_millis(25), "{latencies:?}");
    assert_eq!(simulation.count_marks("read resorted to locks"), 0);
}

#[test]
fn cuts_recover_after_notices_that_are_a_hundred_cuts_late() {
    let mut simulation = create_accounts(Options::new(9, 3));
    intercept(&mut simulation, Verdict::Hold, |message| {
        is_cut_notice(message)
            && [message.source, message.destination] == [1, 2].map(|id| ServerId(id).into())
    });
    run_transfers(&mut simulation, Some(Consistency::Strict));
    let held_count = simulation.count_held_messages();
    let notice_count = intercept(&mut simulation, Verdict::Deliver, is_cut_notice);
    simulation.release_held_messages();
    assert!(!simulation.run_until(to_millis(1000), |_| notice_count.get() > 10 * held_count));
    let locking_count = simulation.count_marks("read resorted to locks");
    run_transfers(&mut simulation, Some(Consistency::Strict));
    assert_eq!(simulation.count_marks("read resorted to locks"), locking_count);
}

fn is_cut_notice(message: &Message) -> bool {
    matches!(message.body, Body::Peer(PeerMessage::Cut(_)))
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
fn cuts_succeed_beside_a_saturated_worker() {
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
fn paused_or_slow_server_without_the_rows_delays_transfers_by_half_a_period_at_most() {
    for delay in [None, Some(to_millis(1)), Some(to_millis(50))] {
        check_latencies_beside_bystander(7, delay).unwrap();
    }
    // Only this delay is close to the period, so that the server is in time for some cuts.
    assert_for_most_seeds(7..20, |seed| check_latencies_beside_bystander(seed, Some(to_millis(5))));
}

/// Compares the latencies before and after a server without the rows gets `delay`, or else is paused.
fn check_latencies_beside_bystander(seed: u64, delay: Option<Duration>) -> Result<(), String> {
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
    let is_within = |max_rise_us, max_read_ms| {
        disturbed.transfer < healthy.transfer + Duration::from_micros(max_rise_us)
            && disturbed.read < to_millis(max_read_ms)
    };
    // No seed adds a whole period.
    assert!(is_within(4200, 50), "{context}");
    is_within(2500, 25).then_some(()).ok_or(context)
}

#[test]
fn cuts_of_64_servers_with_a_round_trip_of_4_ms_delay_transfers_by_less_than_a_round_trip() {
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
fn reads_take_no_locks_while_the_notices_of_many_servers_queue() {
    let mut simulation = create_large_congested_cluster(to_millis(20));
    run_transfers(&mut simulation, Some(Consistency::Strict));
    let locking_count = simulation.count_marks("read resorted to locks");
    let latencies = run_transfers(&mut simulation, Some(Consistency::Strict));
    assert_eq!(simulation.count_marks("read resorted to locks"), locking_count, "{latencies:?}");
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
fn reads_take_no_locks_while_turns_are_longer_than_half_a_period() {
    for (turn_ms, max_first_count, max_median_count) in [(3, 45, 45), (6, 55, 50)] {
        let mut counts = Vec::from_iter((8..17).map(|seed| {
            let mut options = Options::new(seed, 3);
            options.cpu.turn_cost = to_millis(turn_ms);
            let mut simulation = create_accounts(options);
            run_transfers(&mut simulation, None);
            let [initial_count, final_count] = [(); 2].map(|()| {
                run_transfers(&mut simulation, Some(Consistency::Strict));
                simulation.count_marks("read repeated")
            });
            let context = format!("seed={seed}, turn_ms={turn_ms}: {initial_count} repeated reads");
            // Only the reads before the first cut are repeated. One starts every 800 us, for up to 12 turns.
            assert!(initial_count <= 15 * turn_ms, "{context}");
            assert_eq!(final_count, initial_count, "{context}, and later ones");
            assert_eq!(simulation.count_marks("read resorted to locks"), 0, "{context}");
            initial_count
        }));
        assert!(counts[0] <= max_first_count, "turn_ms={turn_ms}: {counts:?} repeated reads");
        counts.sort_unstable();
        assert!(counts[4] <= max_median_count, "turn_ms={turn_ms}: {counts:?} repeated reads");
    }
}
