//! Too many requests, too little memory, and disks that are full or stalled.

mod compaction;
mod disturbances;
mod feeds;

use std::time::Duration;

use stampede_client::machine::Reply;
use stampede_client::{StatusQuery, TransactionOptions};
use stampede_protocol::admin::PlannerRequest;
use stampede_protocol::commit::CommitBody;
use stampede_protocol::error::ErrorCode;
use stampede_protocol::mutation::Space;
use stampede_protocol::{Row, Transaction};
use stampede_sim::{DiskCondition, Options, Simulation, Verdict};

use crate::support::*;

/// What the clients saw of some load.
#[derive(Debug, Default)]
struct Tally {
    committed_count: u64,
    refused_count: u64,
    other_count: u64,
}

/// Offers `rate` deposits per second for `duration_s` seconds, a fifth of them on two partitions.
fn offer_load(simulation: &mut Simulation, rate: u64, duration_s: u64) -> Tally {
    offer_load_with_timeout(simulation, rate, duration_s, to_millis(500))
}

fn offer_load_with_timeout(
    simulation: &mut Simulation,
    rate: u64,
    duration_s: u64,
    timeout: Duration,
) -> Tally {
    let partitions = simulation.list_partitions();
    let options = TransactionOptions::default().with_timeout(timeout);
    let deposits: Vec<_> = (0..5 * partitions.len())
        .map(|number| {
            let touched = [number, number + 1].map(|index| partitions[index % partitions.len()]);
            create_deposit(simulation, &touched[..if number % 5 == 0 { 2 } else { 1 }])
        })
        .collect();
    let mut tickets = Vec::new();
    for (number, deposit) in deposits.iter().cycle().take((rate * duration_s) as usize).enumerate()
    {
        tickets.push(simulation.start_request(1 + number % 2, |machine, token| {
            machine.execute(deposit, &options, token)
        }));
        simulation.run_for(Duration::from_secs(1) / rate as u32);
    }
    let mut tally = Tally::default();
    for ticket in tickets {
        match simulation.wait_for_transaction(ticket) {
            Ok(_) => tally.committed_count += 1,
            Err(failure) if failure.error.code == ErrorCode::Overloaded => tally.refused_count += 1,
            Err(_) => tally.other_count += 1,
        }
    }
    tally
}

#[test]
fn overload_with_a_migration_causes_refusals_but_no_election() {
    const CAPACITY: u64 = 1500;
    let mut options = Options { worker_counts: vec![1; 4], ..Options::new(1, 4) };
    (options.cpu.kilobyte_cost, options.cpu.sent_kilobyte_cost) = (to_millis(2), to_millis(8));
    let mut simulation = Simulation::new(options);
    // `CAPACITY` needs one primary on each server, but a follower may win a partition's first election.
    assert!(simulation.run_until(Duration::from_secs(5), |simulation| {
        let mut servers = simulation.list_servers().into_iter();
        servers.all(|server| list_primaries(simulation, server).len() == 1)
    }));
    simulation.call_planner(PlannerRequest::SetBalancingPaused(true)).unwrap();
    assert_eq!(offer_load(&mut simulation, CAPACITY * 4 / 5, 2).refused_count, 0);
    assert!(offer_load(&mut simulation, CAPACITY * 4 / 3, 2).refused_count > 0);

    let election_count = simulation.count_marks("primary elected");
    offer_load(&mut simulation, 3 * CAPACITY, 1);
    let target = simulation.find_spare_server(HOME);
    let ticket =
        simulation.start_planner_request(0, PlannerRequest::Migrate { partition: HOME, target });
    let tally = offer_load(&mut simulation, 3 * CAPACITY, 60);
    assert!(
        tally.refused_count > 60 * CAPACITY && tally.other_count * 100 < tally.refused_count,
        "{tally:?}"
    );
    assert!(tally.committed_count > 60 * CAPACITY * 3 / 5, "{tally:?}");
    simulation.wait_for_planner(ticket).unwrap();
    assert_eq!(
        simulation.count_marks("primary elected"),
        election_count + 1,
        "only the cutover elects"
    );

    // The target now holds two primaries, and is a member of the sequencer.
    let tally = offer_load(&mut simulation, CAPACITY * 2 / 5, 2);
    assert_eq!(tally.committed_count, CAPACITY * 4 / 5, "{tally:?}");
    simulation.audit();
}

/// Offers `rate` deposits a second to disks that cannot keep up. Returns the commits per second too.
fn overload_disks(rate: u64, timeout: Duration) -> (f64, Tally) {
    overload_disks_with_seed(1, rate, timeout)
}

fn overload_disks_with_seed(seed: u64, rate: u64, timeout: Duration) -> (f64, Tally) {
    let mut options = Options { worker_counts: vec![1; 3], ..Options::new(seed, 3) };
    options.disk_byte_cost = Duration::from_micros(2);
    let mut simulation = create_cluster(options);
    let start = simulation.get_time();
    let tally = offer_load_with_timeout(&mut simulation, rate, 10, timeout);
    let elapsed = simulation.get_time() - start;
    let goodput = tally.committed_count as f64 / elapsed.as_secs_f64();
    assert!(1.01 * goodput < rate as f64, "the disks kept up with {rate} deposits a second");
    (goodput, tally)
}

#[test]
fn goodput_holds_when_the_disks_are_overloaded() {
    let [capacity, goodput] = [7000, 21_000].map(|rate| {
        let (goodput, tally) = overload_disks(rate, to_millis(5000));
        assert_eq!(tally.other_count, 0, "{tally:?}");
        goodput
    });
    assert!(goodput >= 0.85 * capacity, "{goodput:.0} of {capacity:.0} commits a second");
}

#[test]
fn goodput_holds_when_overloaded_disks_could_delay_rounds_beyond_the_timeout() {
    let (capacity, _) = overload_disks(7000, to_millis(5000));
    let (goodput, tally) = overload_disks(21_000, to_millis(500));
    assert!(goodput >= 0.85 * capacity, "{goodput:.0} of {capacity:.0} commits a second");
    // Some requests time out before the first slow round has lowered the limit.
    assert!(tally.other_count * 100 < tally.committed_count, "{tally:?}");
}

#[test]
fn sudden_overload_of_the_disks_causes_refusals_instead_of_timeouts() {
    for seed in 2..=5 {
        let (_, tally) = overload_disks_with_seed(seed, 21_000, to_millis(500));
        assert!(tally.other_count * 100 < tally.committed_count, "seed {seed}: {tally:?}");
    }
}

#[test]
fn burst_after_an_overload_is_not_refused() {
    let options = Options { worker_counts: vec![1; 3], ..Options::new(1, 3) };
    let mut simulation = create_cluster(options);
    let servers = simulation.list_servers();
    let delay_links = |simulation: &mut Simulation, delay| {
        for &source in &servers {
            for &destination in servers.iter().filter(|&&server| server != source) {
                simulation.delay_link(source, destination, delay);
            }
        }
    };
    delay_links(&mut simulation, to_millis(50));
    assert!(offer_load(&mut simulation, 20_000, 3).refused_count > 0);
    delay_links(&mut simulation, Duration::ZERO);
    simulation.run_for(to_millis(100));

    let deposit = create_deposit(&simulation, &[HOME]);
    let mut tickets = Vec::from_iter((0..500).map(|_| simulation.start_transaction(1, &deposit)));
    tickets.retain(|&ticket| simulation.wait_for_transaction(ticket).is_err());
    assert_eq!(tickets.len(), 0, "deposits failed after the overload");
}

#[test]
fn long_syncs_are_not_taken_for_an_overload() {
    let options = Options { max_sync_latency: to_millis(200), ..Options::new(1, 3) };
    let tally = offer_load_with_timeout(&mut create_cluster(options), 5000, 5, to_millis(5000));
    assert_eq!(tally.committed_count, 25_000, "{tally:?}");
}

#[test]
fn status_queries_are_answered_during_an_overload() {
    const RATE: u64 = 4500;
    let mut options = Options { worker_counts: vec![1; 3], ..Options::new(1, 3) };
    (options.cpu.kilobyte_cost, options.cpu.sent_kilobyte_cost) = (to_millis(1), to_millis(2));
    options.cpu.commit_cost = to_millis(1);
    let mut simulation = create_cluster(options);
    let deposit = create_deposit(&simulation, &[HOME]);
    let id = simulation.execute(0, &deposit).unwrap().transaction_id.unwrap();
    let (options, mut tickets) = (TransactionOptions::default(), Vec::new());
    let mut deposit_tickets = Vec::new();
    for number in 0..4 * RATE {
        deposit_tickets.push(
            simulation
                .start_request(1, |machine, token| machine.execute(&deposit, &options, token)),
        );
        if number >= RATE && number % 200 == 0 {
            let key_query = StatusQuery::Key {
                key: stampede_client::IdempotencyKey::new(number.to_string()).with_scope(""),
                age: None,
            };
            tickets.extend([StatusQuery::Id(id), key_query].map(|query| {
                let timeout = Some(to_millis(1000));
                simulation
                    .start_request(1, |machine, token| machine.query_status(&query, timeout, token))
            }));
        }
        simulation.run_for(Duration::from_secs(1) / RATE as u32);
    }
    for ticket in tickets {
        let reply = simulation.wait_for_reply(ticket);
        assert!(matches!(reply, Reply::Status(Ok(_))), "{reply:?}");
    }
    deposit_tickets.retain(|&ticket| simulation.wait_for_transaction(ticket).is_err());
    assert!(deposit_tickets.len() as u64 > 2 * RATE, "most deposits are refused");
}

#[test]
fn overloaded_worker_queues_requests_that_are_newer_than_its_turn() {
    let mut options = Options { worker_counts: vec![4; 3], ..Options::new(1, 3) };
    options.cpu.commit_cost = Duration::from_millis(1);
    options.cpu.worker_clock_skew = Duration::from_millis(100);
    let mut simulation = create_cluster(options);
    let tally = offer_load(&mut simulation, 12_000, 2);
    assert!(tally.committed_count > 1000 && tally.refused_count > 0, "{tally:?}");
    simulation.audit();
}

#[test]
fn saturated_worker_commits_at_its_capacity_when_round_trips_are_long() {
    // A worker idles for part of a round trip whenever its queue is shorter than a fetch.
    for (seed, duration_s, min_percent) in [(1, 2, 92), (1, 8, 97), (2, 8, 97), (3, 8, 97)] {
        let mut options = Options { worker_counts: vec![1; 3], ..Options::new(seed, 3) };
        (options.cpu.commit_cost, options.network.latency) = (to_millis(1), to_millis(20));
        let commit_count =
            offer_load(&mut create_cluster(options), 4000, duration_s).committed_count;
        assert!(
            100 * commit_count >= min_percent * 3000 * duration_s,
            "{commit_count} commits in {duration_s} s with seed {seed}"
        );
    }
}

#[test]
fn full_memory_refuses_growth_but_finishes_other_work_across_a_failover() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let key = simulation.find_key(PARTICIPANT);
    let [mut insert, mut delete] = [Transaction::new(), Transaction::new()];
    insert.insert(("carts", &key), &Row::new().with("item", "book"));
    delete.delete(("carts", &key)).if_exists(true);
    simulation.execute(1, &insert).unwrap();
    let count = intercept(&mut simulation, Verdict::Drop, |message| {
        matches!(get_commit_body(message), Some(CommitBody::Commit(_)))
    });
    simulation.execute(1, &create_transfer(&simulation)).unwrap();
    wait_for_count(&mut simulation, &count, 1);

    simulation
        .list_servers()
        .into_iter()
        .for_each(|server| simulation.set_out_of_memory(server, true));
    simulation.kill_server(simulation.get_members(PARTICIPANT)[0]);
    simulation.clear_filter();
    assert_eq!(read_balances(&mut simulation), [1, 1], "the prepared commit finishes");
    simulation.execute(1, &delete).unwrap();
    let failure = simulation.execute(1, &insert).unwrap_err();
    assert_eq!(failure.error.code, ErrorCode::OutOfMemory, "{failure}");
    simulation.audit();
    simulation.execute(1, &insert).unwrap();
}

#[test]
fn full_follower_refuses_the_growth_of_its_partitions_only() {
    let mut simulation = create_cluster(Options { partition_count: 16, ..Options::new(1, 5) });
    let [primary, follower, _] = simulation.get_members(HOME);
    let mut partitions = simulation.list_partitions().into_iter();
    let other = partitions.find(|&id| !simulation.get_members(id).contains(&follower)).unwrap();
    let insert_row = |simulation: &mut Simulation, partition, sort_key: &str| {
        let mut insert = create_deposit(simulation, &[other]);
        insert.insert(("carts", &simulation.find_key(partition), sort_key), &Row::new());
        simulation.execute(1, &insert).map(drop).map_err(|failure| failure.error)
    };
    simulation.execute(1, &create_deposit(&simulation, &[HOME])).unwrap();
    simulation.set_out_of_memory(follower, true);
    simulation.run_for(to_millis(50));
    let expected = format!("server {follower} is at its memory limit");
    assert!(insert_row(&mut simulation, HOME, "a").unwrap_err().message.contains(&expected));
    insert_row(&mut simulation, other, "a").unwrap();
    simulation.execute(1, &create_deposit(&simulation, &[HOME])).expect("an add is no growth");

    simulation.restart_server(primary);
    assert_eq!(insert_row(&mut simulation, HOME, "a").unwrap_err().code, ErrorCode::OutOfMemory);
    simulation.set_out_of_memory(follower, false);
    insert_row(&mut simulation, HOME, "a").unwrap();

    // A server that has stopped limits nobody.
    simulation.wait_until_healthy();
    simulation.set_out_of_memory(follower, true);
    simulation.run_for(to_millis(200));
    simulation.kill_server(follower);
    insert_row(&mut simulation, HOME, "b").unwrap();
    simulation.audit();
}

#[test]
fn one_full_or_stalled_disk_costs_only_its_copy() {
    for condition in [DiskCondition::Full, DiskCondition::Stalled] {
        for member_index in [0, 1] {
            let mut simulation = create_loaded_cluster(Options::new(1, 3));
            simulation.set_disk_condition(simulation.get_members(HOME)[member_index], condition);
            assert!(simulation.measure_commit_gap(0, to_millis(3000)) < to_millis(50));
            simulation.audit();
        }
    }
}

#[test]
fn two_stalled_disks_acknowledge_nothing() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let [primary, follower, _] = simulation.get_members(HOME);
    simulation.set_disk_condition(primary, DiskCondition::Stalled);
    simulation.set_disk_condition(follower, DiskCondition::Full);
    let ticket = simulation.start_transaction(1, &create_deposit(&simulation, &[HOME]));
    simulation.run_for(to_millis(2000));
    assert!(!simulation.has_reply(ticket));
    simulation.repair_all_faults();
    simulation.wait_for_transaction(ticket).unwrap();
    simulation.audit();
    assert_eq!(read_balances(&mut simulation), [1, 0]);
}

fn execute_with_key(
    simulation: &mut Simulation,
    transaction: &Transaction,
    key: &str,
) -> Result<(), ErrorCode> {
    let options =
        TransactionOptions::default().with_idempotency_key(key).with_timeout(to_millis(300));
    let ticket =
        simulation.start_request(1, |machine, token| machine.execute(transaction, &options, token));
    simulation.wait_for_transaction(ticket).map(drop).map_err(|failure| failure.error.code)
}

fn set_cluster_out_of_memory(simulation: &mut Simulation, is_out_of_memory: bool) {
    for server in simulation.list_servers() {
        simulation.set_out_of_memory(server, is_out_of_memory);
    }
    simulation.run_for(to_millis(50));
}

#[test]
fn full_cluster_admits_a_bounded_number_of_idempotency_keys_for_deletes_only() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let (deposit, mut delete) = (create_deposit(&simulation, &[HOME]), Transaction::new());
    delete.delete(("carts", "absent"));
    simulation.execute(1, &deposit).unwrap();
    set_cluster_out_of_memory(&mut simulation, true);
    assert_eq!(execute_with_key(&mut simulation, &deposit, "add"), Err(ErrorCode::OutOfMemory));

    let refusal = (0..5000).find_map(|index| {
        let code = execute_with_key(&mut simulation, &delete, &format!("{index:01000}")).err()?;
        Some((index, code))
    });
    assert!(matches!(refusal, Some((1000.., ErrorCode::OutOfMemory))), "{refusal:?}");
    simulation.execute(1, &delete).expect("a delete without a key needs no space");

    set_cluster_out_of_memory(&mut simulation, false);
    assert_eq!(execute_with_key(&mut simulation, &deposit, "add"), Ok(()));
    assert_eq!(read_balances(&mut simulation), [2, 0]);
}

#[test]
fn full_cluster_records_a_bounded_number_of_unconfirmed_replies() {
    let mut simulation = create_cluster(Options { partition_count: 256, ..Options::new(1, 3) });
    let (key, mut update, mut delete) =
        (simulation.find_key(HOME), Transaction::new(), Transaction::new());
    update.update(("carts", &key)).if_exists(true).add("count", 1);
    delete.delete(("carts", &key)).if_exists(true);
    simulation.execute(1, &update).unwrap_err();
    // An unsent id keeps the client from confirming later replies, like a client that has exited.
    let ticket = simulation.start_request(1, |machine, token| {
        assert!(machine.prepare(&update).is_some());
        machine.execute(&update, &TransactionOptions::default(), token);
    });
    simulation.wait_for_transaction(ticket).unwrap_err();
    let execute_prepared = |simulation: &mut Simulation, transaction: &Transaction| {
        let (ticket, _) = simulation.start_prepared_transaction(1, transaction);
        simulation.wait_for_transaction(ticket).unwrap_err().error.code
    };
    set_cluster_out_of_memory(&mut simulation, true);

    for transaction in [&update, &delete] {
        let abort_count = (0..5000).position(|_| {
            execute_prepared(&mut simulation, transaction) != ErrorCode::ConditionFailed
        });
        assert!(matches!(abort_count, Some(1000..)), "{abort_count:?}");
        let reply_count = simulation.count_records(HOME, Space::Replies);
        assert_eq!(execute_prepared(&mut simulation, transaction), ErrorCode::OutOfMemory);
        assert_eq!(simulation.count_records(HOME, Space::Replies), reply_count);
    }
    assert_eq!(read_balances(&mut simulation), [0, 0], "a read records no outcome");

    set_cluster_out_of_memory(&mut simulation, false);
    assert_eq!(execute_prepared(&mut simulation, &update), ErrorCode::ConditionFailed);
}

#[test]
fn stored_results_expire_after_the_timeout_and_count_as_growth() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let (key, mut write) = (simulation.find_key(HOME), Transaction::new());
    write.put(("catalog", &key), &Row::new().with("text", "x".repeat(10_000)));
    simulation.execute(1, &write).unwrap();
    let mut deposit = create_transfer(&simulation);
    deposit.get(("catalog", &key));
    let options = TransactionOptions::default().with_timeout(to_millis(4000));
    let ticket =
        simulation.start_request(1, |machine, token| machine.execute(&deposit, &options, token));
    simulation.wait_for_transaction(ticket).unwrap();
    for expected_count in [1, 0] {
        simulation.run_for(to_millis(4000));
        assert_eq!(simulation.count_records(HOME, Space::Replies), expected_count);
    }

    set_cluster_out_of_memory(&mut simulation, true);
    assert_eq!(simulation.execute(1, &deposit).unwrap_err().error.code, ErrorCode::OutOfMemory);
    assert_eq!(read_balances(&mut simulation), [1, 1]);
}
