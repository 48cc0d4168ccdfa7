//! Any two members commit without waiting for the third, also if one of the two is slow.

mod overloaded_failover;
mod slow_memory;

use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use stampede_protocol::Transaction;
use stampede_protocol::id::ServerId;
use stampede_protocol::id::TransactionId;
use stampede_sim::{DiskCondition, FAILOVER_LIMIT, Options, Simulation, Verdict};

use crate::support::*;

const DEPOSIT_COUNT: usize = 100;

fn create_slow_cluster() -> Simulation {
    create_cluster(Options { network_delay: to_millis(3), ..Options::new(1, 3) })
}

/// Runs [`DEPOSIT_COUNT`] deposits in sequence. Returns the longest latency.
fn run_deposits(simulation: &mut Simulation) -> Duration {
    let deposit = create_deposit(simulation, &[HOME]);
    let latencies = (0..DEPOSIT_COUNT).map(|_| {
        let start = simulation.get_time();
        simulation.execute(0, &deposit).unwrap();
        simulation.get_time() - start
    });
    latencies.max().unwrap()
}

#[test]
fn either_paused_follower_delays_no_commit() {
    for member_index in [1, 2] {
        let mut simulation = create_slow_cluster();
        run_deposits(&mut simulation);
        simulation.pause_server(simulation.get_members(HOME)[member_index]);
        let latency = run_deposits(&mut simulation);
        assert!(latency < to_millis(10), "{latency:?}");
    }
}

#[test]
fn both_followers_commit_while_the_disk_of_the_primary_is_stalled() {
    let mut simulation = create_slow_cluster();
    run_deposits(&mut simulation);
    simulation.set_disk_condition(simulation.get_members(HOME)[0], DiskCondition::Stalled);
    let latency = run_deposits(&mut simulation);
    assert!(latency < to_millis(10), "{latency:?}");
}

#[test]
fn failover_keeps_the_commits_that_one_follower_lacks() {
    let mut simulation = create_slow_cluster();
    let [primary, lagging, _] = simulation.get_members(HOME);
    intercept(&mut simulation, Verdict::Drop, move |message| {
        message.source == primary.into()
            && message.destination == lagging.into()
            && get_append(message, HOME).is_some()
    });
    run_deposits(&mut simulation);
    let get_last_position = |server| simulation.get_replica_status(server, HOME).unwrap().last;
    assert!(get_last_position(lagging) < get_last_position(primary));
    simulation.cut_power(primary);
    assert_ne!(wait_for_new_primary(&mut simulation, HOME, primary), lagging);
    assert_eq!(read_balances(&mut simulation)[0], DEPOSIT_COUNT as i64);
}

/// A refusal would make the client settle its id, which takes another round with the slow voter.
#[test]
fn candidate_keeps_requests_while_a_newly_slow_voter_answers() {
    let mut simulation = create_cluster(Options::new(1, 3));
    run_deposits(&mut simulation);
    let [primary, first, second] = simulation.get_members(HOME);
    simulation.cut_power(primary);
    let deposit = create_deposit(&simulation, &[HOME]);
    simulation.run_for(to_millis(60));
    let ticket = simulation.start_transaction(0, &deposit);
    simulation.run_for(to_millis(120));
    simulation.delay_link(first, second, to_millis(75));
    simulation.delay_link(second, first, to_millis(75));
    let commit = simulation.wait_for_transaction(ticket).unwrap();
    let expected_sequence = TransactionId::FIRST_SECRET_SEQUENCE + DEPOSIT_COUNT as u64;
    assert_eq!(commit.transaction_id.unwrap().sequence, expected_sequence);
}

/// Returns the commit gap if `crashed` loses power `delay` after `slow` got up to 150 ms of jitter.
///
/// A connection keeps its order, so under this load nearly every packet gets the full jitter.
fn measure_gap_beside_jitter(slow: ServerId, crashed: ServerId, delay: Duration) -> Duration {
    let mut simulation = start_loaded_cluster(Options::new(1, 5));
    simulation.add_jitter(slow, Duration::from_millis(150));
    measure_probe_gap(simulation, crashed, delay, |_| {})
}

fn start_loaded_cluster(options: Options) -> Simulation {
    let mut simulation = Simulation::new(Options { partition_count: 40, ..options });
    simulation.start_workload(Default::default());
    simulation.run_for(Duration::from_millis(500));
    simulation
}

/// Runs 48 probes of one to three rows, each every 25 ms, and `apply_disturbance` every millisecond.
/// `crashed` loses power after `delay`. Returns the longest time between two commits of a probe.
fn measure_probe_gap(
    mut simulation: Simulation,
    crashed: ServerId,
    delay: Duration,
    mut apply_disturbance: impl FnMut(&mut Simulation),
) -> Duration {
    let crash_time = simulation.get_time() + delay;
    let mut probes = [(simulation.get_time(), None); 48];
    let mut max_gap = Duration::ZERO;
    while simulation.get_time() < crash_time + FAILOVER_LIMIT * 3 / 2 {
        apply_disturbance(&mut simulation);
        simulation.run_for(Duration::from_millis(1));
        let now = simulation.get_time();
        if now >= crash_time && simulation.is_running(crashed) {
            simulation.cut_power(crashed);
        }
        for (index, (commit_time, ticket)) in probes.iter_mut().enumerate() {
            max_gap = max_gap.max(now - *commit_time);
            if let Some(ticket) = ticket.take_if(|ticket| simulation.has_reply(*ticket)) {
                if simulation.wait_for_transaction(ticket).is_ok() {
                    *commit_time = now;
                }
            } else if ticket.is_none() && now - *commit_time >= Duration::from_millis(25) {
                let mut transaction = Transaction::new();
                for row_index in 0..=index % 3 {
                    transaction.update(("probes", &format!("{index}/{row_index}"))).add(FIELD, 1);
                }
                *ticket = Some(simulation.start_transaction(0, &transaction));
            }
        }
    }
    max_gap
}

#[test]
fn commits_resume_in_time_after_a_failure_beside_a_newly_slow_server() {
    // Server 1 runs the planner.
    for (slow, crashed, delay_ms) in [(1, 2, 0), (1, 2, 1000), (5, 1, 0), (3, 4, 2000)] {
        let delay = Duration::from_millis(delay_ms);
        let gap = measure_gap_beside_jitter(ServerId(slow), ServerId(crashed), delay);
        assert!(
            gap <= FAILOVER_LIMIT,
            "server {crashed} failed {delay:?} after {slow} became slow: {gap:?}"
        );
    }
}

/// Any of several seeds may show a long gap, so a change of timings does not make a test pass.
fn assert_gaps_within_limit(seed_count: u64, measure_gap: impl Fn(Options) -> Duration) {
    for seed in 1..=seed_count {
        let gap = measure_gap(Options::new(seed, 5));
        assert!(
            gap <= FAILOVER_LIMIT,
            "commits have paused for too long: {gap:?} with seed {seed}"
        );
    }
}

/// An expected failure: see docs/known-issues.md.
#[test]
#[should_panic(expected = "commits have paused for too long")]
fn commits_resume_in_time_beside_jitter_just_below_the_failure_timeout() {
    assert_gaps_within_limit(100, |options| {
        let mut simulation = start_loaded_cluster(options);
        simulation.add_jitter(ServerId(1), to_millis(180));
        measure_probe_gap(simulation, ServerId(2), to_millis(1000), |_| {})
    });
}

/// Server 1 loses a fifth of its packets. Each further loss of one doubles the retransmission timeout.
fn measure_gap_beside_packet_loss(options: Options, retransmission_timeout: Duration) -> Duration {
    let mut rng = StdRng::seed_from_u64(options.seed);
    measure_probe_gap(start_loaded_cluster(options), ServerId(2), to_millis(1000), |simulation| {
        for peer in simulation.list_servers() {
            let loss_count = (0..3).take_while(|_| rng.random_bool(0.2)).count();
            let delay = retransmission_timeout * ((1 << loss_count) - 1);
            simulation.delay_link(ServerId(1), peer, delay);
        }
    })
}

#[test]
fn commits_resume_in_time_beside_packet_loss() {
    assert_gaps_within_limit(10, |options| measure_gap_beside_packet_loss(options, to_millis(20)));
}

/// An expected failure: see docs/known-issues.md. Linux before 6.15 waits for 200 ms.
#[test]
#[should_panic(expected = "commits have paused for too long")]
fn commits_resume_in_time_beside_packet_loss_with_slow_retransmissions() {
    assert_gaps_within_limit(10, |options| measure_gap_beside_packet_loss(options, to_millis(200)));
}

#[test]
fn commits_resume_in_time_during_an_overload() {
    assert_gaps_within_limit(200, |options| {
        let mut options = Options { worker_counts: vec![1; 5], ..options };
        options.cpu.commit_cost = to_millis(2);
        let mut row_index = 0;
        measure_probe_gap(
            start_loaded_cluster(options),
            ServerId(2),
            to_millis(1000),
            |simulation| {
                for client_index in [1, 2].repeat(4) {
                    let mut transaction = Transaction::new();
                    row_index += 1;
                    transaction.update(("load", &row_index.to_string())).add(FIELD, 1);
                    simulation.start_transaction(client_index, &transaction);
                }
            },
        )
    });
}

#[test]
fn candidate_that_becomes_slow_during_its_pre_vote_splits_no_vote() {
    for delay_ms in (0..200).step_by(10) {
        let mut simulation = start_loaded_cluster(Options::new(1, 5));
        let (crashed, slow) = (ServerId(1), ServerId(5));
        let get_epoch = |simulation: &Simulation, partition| {
            let primary = simulation.find_primary(partition)?;
            Some(simulation.get_replica_status(primary, partition)?.epoch)
        };
        let partitions = list_primaries(&simulation, crashed).into_iter();
        let epochs = Vec::from_iter(partitions.map(|id| (id, get_epoch(&simulation, id).unwrap())));
        simulation.cut_power(crashed);
        simulation.run_for(to_millis(delay_ms));
        for peer in simulation.list_servers() {
            simulation.delay_link(slow, peer, to_millis(100));
        }
        simulation.run_for(FAILOVER_LIMIT);
        for (partition, epoch) in epochs {
            assert_eq!(
                get_epoch(&simulation, partition),
                Some(epoch.to_next()),
                "partition {partition}, with a delay from {delay_ms} ms after the failure"
            );
        }
    }
}
