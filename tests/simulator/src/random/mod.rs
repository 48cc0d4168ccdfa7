//! One random run, determined by its seed.

mod batch;
mod clock_steps;
mod commands;
mod faults;

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use stampede_protocol::id::ServerId;
use stampede_worker::Settings;

pub use self::batch::{BatchReport, run_seeds};
pub use self::commands::{run_holds, run_standby};
use self::commands::{run_random_command, run_rollbacks};
use self::faults::{FaultInjector, draw_direction};
use crate::options::choose_value;
use crate::{LIVENESS_TIMEOUT, Node, Options, Simulation, WorkloadOptions};

/// The time within which commits resume after the failure of one server (P4).
pub const FAILOVER_LIMIT: Duration = Duration::from_secs(1);
/// Enough time for a server's notice of its memory limit to cross a delayed link and to expire.
/// Until then its peers rightly refuse writes, if the revocation was lost.
const LIMIT_NOTICE_DURATION: Duration = Duration::from_millis(1400);
/// How often a shrunken log must have overrun a reader to explain a slow recovery.
const MIN_OVERRUN_COUNT: u64 = 3;
/// One seed of this many has hundreds of partitions and of concurrent transactions.
const LARGE_RUN_INTERVAL: u64 = 49;
const MAX_LARGE_RUN_DURATION: Duration = Duration::from_secs(3);
/// One seed of this many, unless it is one of those, has 9 to 64 servers. Its remainder is the highest.
pub const MANY_SERVER_RUN_INTERVAL: u64 = 41;
/// The share of those seeds whose machines stall, and the share of the machines that then do.
const STALL_PROBABILITY: f64 = 0.5;
/// One seed of this many reads hot rows at a high rate.
const HOT_READ_RUN_INTERVAL: u64 = 11;
const HOT_READ_RUN_DURATION: Duration = Duration::from_secs(2);
/// The share of the other seeds that end with an operator's command.
const COMMAND_PROBABILITY: f64 = 0.25;
/// The share of the remaining seeds that end with old disks on former members, if they have the servers.
const ROLLBACK_PROBABILITY: f64 = 0.5;
/// The share of the seeds without a command or old disks that end with the promotion of a standby.
const STANDBY_PROBABILITY: f64 = 0.15;
/// The share of the seeds without a command that end with stock holds under further faults.
const HOLD_PROBABILITY: f64 = 0.3;

/// What a passing run did.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RunReport {
    /// A hash of every event and every byte on the network.
    pub digest: u64,
    /// The virtual time that the run took.
    pub duration: Duration,
    /// The number of committed transactions in the history.
    pub committed_count: usize,
    /// The longest time without commits after a single failure, if the run measured one.
    pub max_commit_gap: Duration,
    /// How often each rare branch ran.
    pub marks: BTreeMap<&'static str, u64>,
}

/// Draws a cluster, a workload and faults from `seed`, and runs them.
///
/// The safety phase injects overlapping faults. The liveness phase repairs them, waits for a healthy
/// cluster, and in some runs times the failover after one more failure. The audit follows.
/// Some runs then race an operator's command with further faults, and audit again.
///
/// # Panics
///
/// If the cluster breaks a promise.
pub fn run_seed(seed: u64) -> RunReport {
    run_seed_with_options(seed, |_| {})
}

/// Like [`run_seed`], with the drawn options changed by `adjust_options`.
pub fn run_seed_with_options(seed: u64, adjust_options: impl FnOnce(&mut Options)) -> RunReport {
    let mut rng = SmallRng::seed_from_u64(!seed);
    let is_large = seed % LARGE_RUN_INTERVAL == LARGE_RUN_INTERVAL - 1;
    let (mut options, mut workload) = if is_large {
        (Options::draw_large(seed, &mut rng), WorkloadOptions::draw_large(&mut rng))
    } else {
        (Options::draw_random(seed, &mut rng), WorkloadOptions::draw_random(&mut rng))
    };
    let has_many_servers =
        !is_large && seed % MANY_SERVER_RUN_INTERVAL == MANY_SERVER_RUN_INTERVAL - 1;
    if has_many_servers {
        options.draw_many_servers(&mut rng);
        workload.group_count *= 3;
    }
    let has_hot_reads = !is_large && seed.is_multiple_of(HOT_READ_RUN_INTERVAL);
    if has_hot_reads {
        workload = WorkloadOptions::create_hot_reads();
    } else if seed % 7 < 3 {
        workload.wide_read_fraction = 0.25;
    }
    adjust_options(&mut options);
    tracing::info!(?options, ?workload, "seed {seed}");
    // Fault points discard messages and attempts at random, so no bound on time holds with them.
    let is_timed = options.settings.fault_probability == 0.0 && rng.random_bool(0.3);
    let mut simulation = Simulation::new(options);
    simulation.start_workload(workload);
    let duration = Duration::from_secs(choose_value(&mut rng, [1, 1, 1, 2, 3, 3, 3, 6, 6, 20]));
    if has_many_servers && rng.random_bool(STALL_PROBABILITY) {
        stall_random_machines(&mut simulation, &mut rng);
    }
    let duration =
        if is_large || has_many_servers { duration.min(MAX_LARGE_RUN_DURATION) } else { duration };
    let duration = if has_hot_reads { HOT_READ_RUN_DURATION } else { duration };
    FaultInjector::new(rng.random()).run(&mut simulation, duration);
    simulation.check_history();
    let max_commit_gap =
        if is_timed { time_failover(&mut simulation, &mut rng) } else { Duration::ZERO };
    let committed_count = simulation.audit().committed_count;
    let has_command = !is_large && rng.random_bool(COMMAND_PROBABILITY);
    let mut second_cluster =
        has_command.then(|| run_random_command(&mut simulation, &mut rng)).flatten();
    let has_rollbacks = !is_large && !has_command && rng.random_bool(ROLLBACK_PROBABILITY);
    if has_rollbacks {
        run_rollbacks(&mut simulation, &mut rng);
    }
    if !is_large && !has_command && rng.random_bool(HOLD_PROBABILITY) {
        run_holds(&mut simulation, &mut rng);
    }
    // The checks of the standby need a source without earlier orders.
    if !is_large && !has_command && !has_rollbacks && rng.random_bool(STANDBY_PROBABILITY) {
        second_cluster = Some(run_standby(&mut simulation, &mut rng));
    }
    let mut marks = simulation.collect_marks();
    for (name, count) in second_cluster.iter().flat_map(Simulation::collect_marks) {
        *marks.entry(name).or_default() += count;
    }
    RunReport {
        digest: simulation.get_digest(),
        duration: Duration::from_micros(simulation.get_time().0),
        committed_count,
        max_commit_gap,
        marks,
    }
}

/// Stalls some servers and clients for up to half of the time, until the faults are repaired.
fn stall_random_machines(simulation: &mut Simulation, rng: &mut SmallRng) {
    let clients = (0..simulation.get_options().client_count).map(Node::Client);
    for node in simulation.list_servers().into_iter().map(Node::Server).chain(clients) {
        if rng.random_bool(STALL_PROBABILITY) {
            let mean_stall = Duration::from_millis(choose_value(rng, [2, 30]));
            simulation.set_stalls(node, rng.random_range(0.0..0.5), mean_stall);
        }
    }
}

/// Fails one server or some of its links in a recovered cluster, and asserts that commits resume
/// in time.
fn time_failover(simulation: &mut Simulation, rng: &mut SmallRng) -> Duration {
    simulation.repair_all_faults();
    if simulation.has_exhausted_memory() {
        simulation.run_for(LIMIT_NOTICE_DURATION);
    }
    let servers = simulation.list_servers();
    wait_for_recovery(simulation);
    // Retransmissions and the backoff of the clients outlast the repairs.
    simulation.measure_commit_gap(0, Duration::from_millis(300));
    wait_for_recovery(simulation);
    let server = *servers.choose(rng).expect("the cluster has servers");
    inject_single_fault(simulation, server, rng);
    let gap = simulation.measure_commit_gap(0, Duration::from_millis(300));
    assert!(gap <= FAILOVER_LIMIT, "commits paused for {gap:?} after a fault of server {server}");
    gap
}

/// Waits under load until every server has recovered. A log that is shrunken to milliseconds of
/// writes can make every image stream abort. Only then does it get its default size, after half of the wait.
fn wait_for_recovery(simulation: &mut Simulation) {
    let servers = simulation.list_servers();
    let is_recovered = |simulation: &Simulation| {
        let has_recovered =
            |&server| simulation.has_recovered(server) && !simulation.is_stopping(server);
        simulation.is_healthy()
            && simulation.is_sequencer_healthy()
            && servers.iter().all(has_recovered)
    };
    let count_overruns = |simulation: &Simulation| {
        simulation.count_marks("image stream broke")
            + simulation.count_marks("log trimmed ahead of a reader")
    };
    let (start, initial_count) = (simulation.get_time(), count_overruns(simulation));
    simulation.wait_until("the log may get its default size", |simulation| {
        is_recovered(simulation) || simulation.get_time() >= start + LIVENESS_TIMEOUT / 2
    });
    let is_shrunken =
        simulation.get_options().settings.max_log_bytes < Settings::default().max_log_bytes;
    let is_overrun = count_overruns(simulation) >= initial_count + MIN_OVERRUN_COUNT;
    for &server in servers.iter().filter(|_| is_shrunken && is_overrun) {
        simulation.set_max_log_bytes(server, Settings::default().max_log_bytes);
    }
    simulation.wait_until("every server has recovered", is_recovered);
    let duration = simulation.get_time() - start;
    assert!(duration <= LIVENESS_TIMEOUT, "the recovery of the servers took {duration:?}");
}

fn inject_single_fault(simulation: &mut Simulation, server: ServerId, rng: &mut SmallRng) {
    let mut peers = simulation.list_servers();
    peers.retain(|&peer| peer != server);
    let direction = draw_direction(rng);
    match rng.random_range(0..10) {
        0 => simulation.block_links(Node::Client(0), server, direction),
        1..4 => {
            let peer_count = rng.random_range(1..=peers.len());
            for &peer in peers.choose_multiple(rng, peer_count) {
                simulation.block_links(server, peer, direction);
            }
        }
        _ => {
            let faults = [
                Simulation::kill_server,
                Simulation::restart_server,
                Simulation::cut_power,
                Simulation::pause_server,
                Simulation::isolate_server,
                Simulation::isolate_from_servers,
                Simulation::stop_server,
            ];
            choose_value(rng, faults)(simulation, server);
        }
    }
}
