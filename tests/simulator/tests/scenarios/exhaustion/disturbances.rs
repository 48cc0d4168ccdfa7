//! A disturbance delays requests without failing them, and its effects end with it.

use std::time::Duration;

use stampede_protocol::Transaction;
use stampede_protocol::admin::PlannerRequest;
use stampede_protocol::error::ErrorCode;
use stampede_protocol::id::ServerId;
use stampede_protocol::time::Timestamp;
use stampede_sim::{DiskCondition, Options, Simulation, Ticket};

use crate::support::*;

/// The deposits per millisecond that the cluster of [`create_slow_cluster`] can commit.
const CAPACITY: usize = 30;
const NORMAL_RATE: usize = CAPACITY / 3;
const SERVER: ServerId = ServerId(2);

fn create_slow_options() -> Options {
    let mut options =
        Options { worker_counts: vec![1; 3], partition_count: 12, ..Options::new(1, 3) };
    options.cpu.commit_cost = Duration::from_micros(100);
    options
}

fn create_slow_cluster() -> Simulation {
    create_balanced_cluster(create_slow_options())
}

fn create_balanced_cluster(options: Options) -> Simulation {
    let mut simulation = create_cluster(options);
    assert!(simulation.run_until(Duration::from_secs(5), |simulation| {
        let mut servers = simulation.list_servers().into_iter();
        servers.all(|server| list_primaries(simulation, server).len() == 4)
    }));
    simulation
}

/// Starts `rate` deposits in each of `duration_ms` milliseconds. Returns them with their start times.
fn start_deposits(
    simulation: &mut Simulation,
    rate: usize,
    duration_ms: u64,
) -> Vec<(Ticket, Timestamp)> {
    let partitions = simulation.list_partitions().into_iter();
    let deposits = Vec::from_iter(partitions.map(|id| create_deposit(simulation, &[id])));
    start_transactions(simulation, &deposits, rate, duration_ms)
}

/// Like [`start_deposits`], for a cycle of `transactions`.
fn start_transactions(
    simulation: &mut Simulation,
    transactions: &[Transaction],
    rate: usize,
    duration_ms: u64,
) -> Vec<(Ticket, Timestamp)> {
    let (mut transactions, mut requests) = (transactions.iter().cycle(), Vec::new());
    for _ in 0..duration_ms {
        for transaction in transactions.by_ref().take(rate) {
            requests.push((simulation.start_transaction(1, transaction), simulation.get_time()));
        }
        simulation.run_for(to_millis(1));
    }
    requests
}

/// Sorted response times.
#[derive(Default)]
struct Latencies {
    commits: Vec<Duration>,
    refusals: Vec<Duration>,
}

impl Latencies {
    fn get_commit_percentile(&self, percent: usize) -> Duration {
        self.commits[self.commits.len() * percent / 100]
    }
}

fn collect_latencies(simulation: &mut Simulation, requests: Vec<(Ticket, Timestamp)>) -> Latencies {
    let mut latencies = Latencies::default();
    for (ticket, start) in requests {
        let samples = match simulation.wait_for_transaction(ticket) {
            Ok(_) => &mut latencies.commits,
            Err(failure) if failure.error.code == ErrorCode::Overloaded => &mut latencies.refusals,
            Err(failure) => panic!("a deposit has failed with {failure:?}"),
        };
        samples.push(simulation.get_reply_time(ticket) - start);
    }
    latencies.commits.sort_unstable();
    latencies.refusals.sort_unstable();
    latencies
}

#[test]
fn surge_that_drains_within_the_timeout_fails_no_request() {
    let mut simulation = create_slow_cluster();
    // The first pings of a busy start overstate the round trip, which would enable forwarding and its resends (R17).
    simulation.run_for(Duration::from_secs(1));
    let phases = [(CAPACITY * 3 / 2, 2000), (NORMAL_RATE, 1000)];
    let requests =
        phases.map(|(rate, duration_ms)| start_deposits(&mut simulation, rate, duration_ms));
    let latencies = collect_latencies(&mut simulation, requests.concat());
    assert_eq!(latencies.refusals.len(), 0);
    assert!(latencies.get_commit_percentile(99) > to_millis(800), "the surge must cause a backlog");
}

#[test]
fn surge_fails_no_request_while_followers_send_the_responses() {
    let mut options = create_slow_options();
    options.network.latency = to_millis(1);
    let mut simulation = create_balanced_cluster(options);
    let phases = [(NORMAL_RATE, 1000), (CAPACITY * 3 / 2, 2000), (NORMAL_RATE, 1000)];
    let requests =
        phases.map(|(rate, duration_ms)| start_deposits(&mut simulation, rate, duration_ms));
    assert_eq!(collect_latencies(&mut simulation, requests.concat()).refusals.len(), 0);
    assert_eq!(
        simulation.count_marks("recorded outcome answered"),
        0,
        "the client has resent requests"
    );
}

#[test]
fn lasting_overload_is_refused_at_once_and_shortens_the_queue() {
    let mut simulation = create_slow_cluster();
    simulation.call_planner(PlannerRequest::SetBalancingPaused(true)).unwrap();
    let [onset, steady] = [3000, 1000]
        .map(|duration_ms| start_deposits(&mut simulation, 3 * CAPACITY, duration_ms))
        .map(|requests| collect_latencies(&mut simulation, requests));
    for latencies in [&onset, &steady] {
        let max_latency = *latencies.refusals.last().unwrap();
        assert!(max_latency < to_millis(500), "a refusal took {max_latency:?}");
        let p99 = latencies.get_commit_percentile(99);
        assert!(p99 < to_millis(400), "the p99 is {p99:?}");
    }
    assert!(steady.commits.len() > 850 * CAPACITY, "{} commits", steady.commits.len());
    let p99 = steady.get_commit_percentile(99);
    assert!(p99 < to_millis(200), "the p99 is {p99:?}");
}

/// An expected failure: see docs/known-issues.md.
#[test]
#[should_panic(expected = "the p99 of the commits is")]
fn double_load_on_several_partitions_commits_within_half_a_second_from_its_start() {
    let mut simulation = create_slow_cluster();
    let partitions = simulation.list_partitions().repeat(2);
    let deposits = Vec::from_iter(
        (partitions.windows(3).take(partitions.len() / 2))
            .map(|partitions| create_deposit(&simulation, partitions)),
    );
    let requests = start_transactions(&mut simulation, &deposits, 2 * CAPACITY, 2000);
    let p99 = collect_latencies(&mut simulation, requests).get_commit_percentile(99);
    assert!(p99 < to_millis(500), "the p99 of the commits is {p99:?}");
}

#[test]
fn failover_at_80_percent_of_the_remaining_capacity_fails_no_request() {
    let faults = [Simulation::kill_server, Simulation::pause_server];
    for (inject_fault, recovery_ms) in faults.into_iter().zip([600, 1000]) {
        // One survivor gets 7 of the 12 primaries, which it had 4 of.
        let (mut simulation, rate) = (create_slow_cluster(), (CAPACITY * 4 / 7 * 4).div_ceil(5));
        let before = start_deposits(&mut simulation, rate, 1000);
        inject_fault(&mut simulation, SERVER);
        let [during, after] = [recovery_ms, 1000]
            .map(|duration_ms| start_deposits(&mut simulation, rate, duration_ms));
        let [during, after] = [[before, during].concat(), after]
            .map(|requests| collect_latencies(&mut simulation, requests));
        assert_eq!(during.refusals.len() + after.refusals.len(), 0);
        let p99 = after.get_commit_percentile(99);
        assert!(p99 < to_millis(10), "the p99 is {p99:?} after {recovery_ms} ms");
    }
}

/// Applies `disturb` under load, and expects the earlier latency and goodput a second after its repair.
fn check_return_to_normal(disturb: impl FnOnce(&mut Simulation)) {
    let mut simulation = create_slow_cluster();
    let before = start_deposits(&mut simulation, NORMAL_RATE, 500);
    disturb(&mut simulation);
    start_deposits(&mut simulation, NORMAL_RATE, 1000);
    simulation
        .list_servers()
        .into_iter()
        .for_each(|id| simulation.set_sync_delay(id, Duration::ZERO));
    simulation.repair_all_faults();
    start_deposits(&mut simulation, NORMAL_RATE, 1000);
    let after = start_deposits(&mut simulation, NORMAL_RATE, 1000);
    let [before, after] = [before, after].map(|requests| {
        let latencies = collect_latencies(&mut simulation, requests);
        assert_eq!(latencies.refusals.len(), 0);
        latencies.get_commit_percentile(50)
    });
    assert!(after < before * 3 / 2, "the median was {before:?} and is {after:?}");
}

#[test]
fn latency_returns_to_normal_after_jitter() {
    check_return_to_normal(|simulation| {
        simulation
            .list_servers()
            .into_iter()
            .for_each(|id| simulation.add_jitter(id, to_millis(10)))
    });
}

#[test]
fn latency_returns_to_normal_after_a_slow_link() {
    check_return_to_normal(|simulation| simulation.add_jitter(SERVER, to_millis(150)));
}

#[test]
fn latency_returns_to_normal_after_slow_syncs() {
    check_return_to_normal(|simulation| {
        simulation
            .list_servers()
            .into_iter()
            .for_each(|id| simulation.set_sync_delay(id, to_millis(100)))
    });
}

#[test]
fn latency_returns_to_normal_after_a_stalled_disk() {
    check_return_to_normal(|simulation| {
        simulation.set_disk_condition(SERVER, DiskCondition::Stalled)
    });
}

#[test]
fn latency_returns_to_normal_after_a_pause() {
    check_return_to_normal(|simulation| simulation.pause_server(SERVER));
}

#[test]
fn latency_returns_to_normal_after_a_network_partition() {
    check_return_to_normal(|simulation| simulation.isolate_server(SERVER));
}

#[test]
fn latency_returns_to_normal_after_a_crash() {
    check_return_to_normal(|simulation| simulation.kill_server(SERVER));
}

#[test]
fn latency_returns_to_normal_after_an_overload() {
    check_return_to_normal(|simulation| _ = start_deposits(simulation, 3 * CAPACITY, 1500));
}
