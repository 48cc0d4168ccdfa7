//! The planner demotes a server only for lasting slowness under load, and moves nothing for noise.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use stampede_protocol::admin::PlannerRequest;
use stampede_protocol::id::ServerId;
use stampede_protocol::{Row, Transaction};
use stampede_sim::{Options, Simulation};

use crate::slow_network::delay_server;
use crate::support::*;

const SLOW_DELAY: Duration = to_millis(80);
/// The minute of slowness that a demotion needs, and the time of its reports and handovers.
const DEMOTION_S: u64 = 66;
const WRITE_INTERVAL: Duration = to_millis(10);

/// A cluster with four partitions for each server, which are written in turn.
struct LoadedCluster {
    simulation: Simulation,
    writes: Vec<Transaction>,
}

impl LoadedCluster {
    fn new(server_count: usize) -> Self {
        Self::with_options(Options::new(1, server_count))
    }

    fn with_options(options: Options) -> Self {
        let server_count = options.worker_counts.len();
        let (worker_counts, partition_count) = (vec![1; server_count], 4 * server_count as u16);
        let simulation = Simulation::new(Options { worker_counts, partition_count, ..options });
        let create_write = |partition| {
            let mut write = Transaction::new();
            write.put((TABLE, &simulation.find_key(partition)), &Row::new());
            write
        };
        let writes = simulation.list_partitions().into_iter().map(create_write).collect();
        Self { simulation, writes }
    }

    /// Calls `disturb` with the elapsed time before each write.
    fn run_disturbed(
        &mut self,
        duration_s: u64,
        mut disturb: impl FnMut(&mut Simulation, Duration),
    ) {
        let step_count = Duration::from_secs(duration_s).div_duration_f64(WRITE_INTERVAL) as u32;
        for (step, write) in (0..step_count).zip(self.writes.iter().cycle()) {
            disturb(&mut self.simulation, WRITE_INTERVAL * step);
            self.simulation.start_transaction(0, write);
            self.simulation.run_for(WRITE_INTERVAL);
        }
    }

    fn run_load(&mut self, duration_s: u64) {
        self.run_disturbed(duration_s, |_, _| ());
    }

    fn set_delay(&mut self, id: u32, delay: Duration) {
        delay_server(&mut self.simulation, ServerId(id), delay);
    }

    fn list_demoted_ids(&mut self) -> Vec<u32> {
        let servers = self.simulation.fetch_cluster_status().servers.into_iter();
        servers.filter(|server| server.is_demoted).map(|server| server.id.0).collect()
    }

    /// Returns the elections and the copies so far.
    fn count_changes(&self) -> [u64; 2] {
        ["primary elected", "image installed"].map(|name| self.simulation.count_marks(name))
    }
}

#[test]
fn slow_server_loses_its_roles_after_a_minute_keeps_its_copies_and_returns_after_five() {
    let (mut cluster, slow) = (LoadedCluster::new(6), ServerId(2));
    let primaries = list_primaries(&cluster.simulation, slow);
    cluster.simulation.call_planner(PlannerRequest::SetPinned(primaries[0], true)).unwrap();
    let initial_counts = cluster.count_changes();
    cluster.set_delay(slow.0, SLOW_DELAY);
    cluster.run_load(55);
    assert_eq!(cluster.count_changes(), initial_counts);

    cluster.run_load(DEMOTION_S - 55);
    assert_eq!(cluster.list_demoted_ids(), [slow.0]);
    assert_eq!(list_primaries(&cluster.simulation, slow), primaries[..1]);
    let substitutes =
        BTreeSet::from_iter(primaries[1..].iter().map(|&id| cluster.simulation.find_primary(id)));
    assert!(substitutes.len() > 1, "all roles went to {substitutes:?}");

    // A delay between the threshold and half of it changes nothing.
    cluster.set_delay(slow.0, SLOW_DELAY / 2);
    cluster.simulation.run_for(Duration::from_secs(320));
    assert_eq!(cluster.list_demoted_ids(), [slow.0]);

    cluster.set_delay(slow.0, Duration::ZERO);
    cluster.simulation.run_for(Duration::from_secs(290));
    assert_eq!(cluster.list_demoted_ids(), [slow.0]);
    cluster.simulation.run_for(Duration::from_secs(20));
    assert_eq!(list_primaries(&cluster.simulation, slow), primaries);
    let [election_count, copy_count] = initial_counts;
    let handover_count = 2 * (primaries.len() as u64 - 1);
    assert_eq!(cluster.count_changes(), [election_count + handover_count, copy_count]);
}

#[test]
fn slow_server_is_not_demoted_without_load() {
    let mut cluster = LoadedCluster::new(5);
    let initial_counts = cluster.count_changes();
    cluster.set_delay(2, SLOW_DELAY);
    cluster.simulation.run_for(Duration::from_secs(2 * DEMOTION_S));
    assert_eq!(cluster.count_changes(), initial_counts);
}

/// Jitter of 1 ms gives a network delay of 3 ms.
#[test]
fn slow_server_is_demoted_in_a_cluster_of_three_or_four_beside_a_small_network_delay() {
    for server_count in [3, 4] {
        let options = Options { network_delay: to_millis(3), ..Options::new(1, server_count) };
        let mut cluster = LoadedCluster::with_options(options);
        cluster.set_delay(1, SLOW_DELAY);
        cluster.run_load(DEMOTION_S);
        assert_eq!(list_primaries(&cluster.simulation, ServerId(1)), []);
    }
}

/// The stalls first take half of the time, so the server counts as noisy.
#[test]
fn noisy_server_is_demoted_for_a_minute_of_heavy_stalls_unless_most_servers_stall() {
    for (stalled_count, expected_ids) in [(1, &[1][..]), (2, &[])] {
        let mut cluster = LoadedCluster::new(3);
        for (duration_s, stall_ms) in [(5, 25), (55, 46), (DEMOTION_S - 55, 46)] {
            assert_eq!(cluster.list_demoted_ids(), [0; 0]);
            cluster.run_disturbed(duration_s, |simulation, elapsed| {
                for id in (1..=stalled_count).filter(|_| elapsed.as_millis() % 50 == 0) {
                    simulation.stall_worker(ServerId(id), 0, to_millis(stall_ms));
                }
            });
        }
        assert_eq!(cluster.list_demoted_ids(), expected_ids);
    }
}

#[test]
fn demotion_is_not_replaced_at_the_limit() {
    let mut cluster = LoadedCluster::new(5);
    cluster.set_delay(2, SLOW_DELAY);
    cluster.run_load(DEMOTION_S);
    let initial_counts = cluster.count_changes();
    cluster.set_delay(2, Duration::ZERO);
    cluster.set_delay(3, SLOW_DELAY);
    cluster.run_load(2 * DEMOTION_S);
    assert_eq!((cluster.list_demoted_ids(), cluster.count_changes()), (vec![2], initial_counts));
}

#[test]
fn new_planner_returns_no_role_to_a_slow_server() {
    let (mut cluster, slow) = (LoadedCluster::new(5), ServerId(2));
    cluster.set_delay(slow.0, SLOW_DELAY);
    cluster.run_load(DEMOTION_S);
    cluster.simulation.cut_power(ServerId(1));
    cluster.run_load(20);
    assert_eq!(list_primaries(&cluster.simulation, slow), []);
}

/// In each interval of 3 s, each server has a chance of 10% to get 10 to 100 ms of delay.
#[test]
fn bursts_of_delay_cause_no_election_and_no_copy() {
    let (mut cluster, mut rng) = (LoadedCluster::new(14), StdRng::seed_from_u64(1));
    let initial_counts = cluster.count_changes();
    cluster.run_disturbed(120, |simulation, elapsed| {
        if elapsed.as_millis() % 3000 != 0 {
            return;
        }
        for source in simulation.list_servers() {
            let delay_ms = if rng.random_bool(0.1) { rng.random_range(10..=100) } else { 0 };
            for peer in simulation.list_servers() {
                simulation.delay_link(source, peer, to_millis(delay_ms));
            }
        }
    });
    assert_eq!(cluster.count_changes(), initial_counts);
}

/// The pongs of the other two servers wait for their long turns.
#[test]
fn least_busy_server_is_not_demoted_for_the_turns_of_its_peers() {
    let mut options = Options::new(1, 3);
    options.cpu.commit_cost = to_millis(25);
    let (mut cluster, idle) = (LoadedCluster::with_options(options), ServerId(3));
    cluster.simulation.call_planner(PlannerRequest::SetBalancingPaused(true)).unwrap();
    let idle_partitions = list_primaries(&cluster.simulation, idle);
    let mut partitions = cluster.simulation.list_partitions().into_iter();
    cluster.writes.retain(|_| !idle_partitions.contains(&partitions.next().unwrap()));
    cluster.run_load(DEMOTION_S);
    assert_eq!(cluster.list_demoted_ids(), [0; 0]);
}

#[test]
fn server_that_alone_has_load_is_not_demoted_for_its_delay() {
    let mut cluster = LoadedCluster::new(6);
    let partition = list_primaries(&cluster.simulation, ServerId(1))[0];
    let mut read = Transaction::new();
    read.get((TABLE, &cluster.simulation.find_key(partition)));
    cluster.writes = vec![read];
    cluster.set_delay(1, SLOW_DELAY);
    cluster.run_load(DEMOTION_S);
    assert_eq!(cluster.list_demoted_ids(), [0; 0]);
}

#[test]
fn demoted_server_takes_the_lost_copies_of_its_zone() {
    let mut cluster = LoadedCluster::with_options(Options { zone_count: 3, ..Options::new(1, 6) });
    let (slow, lost) = (ServerId(2), ServerId(5));
    cluster.set_delay(slow.0, SLOW_DELAY);
    cluster.run_load(DEMOTION_S);
    assert_eq!(cluster.list_demoted_ids(), [slow.0]);
    let partition = list_primaries(&cluster.simulation, lost)[0];
    cluster.simulation.kill_server(lost);
    cluster.simulation.wait_until_healthy();
    assert!(cluster.simulation.get_members(partition).contains(&slow));
}

/// Lets the first `stalled_count` servers run for 3 ms in every 43, for a second. Returns the servers
/// that have no primary afterward.
fn list_demoted_after_stalls(server_count: u32, stalled_count: u32) -> Vec<ServerId> {
    let options = Options { partition_count: 24, ..Options::new(1, server_count as usize) };
    let mut simulation = Simulation::new(options);
    simulation.run_for(Duration::from_secs(2));
    let servers = (1..=stalled_count).map(ServerId);
    for _ in 0..23 {
        servers.clone().for_each(|server| simulation.pause_server(server));
        simulation.run_for(to_millis(40));
        servers.clone().for_each(|server| simulation.resume_server(server));
        simulation.run_for(to_millis(3));
    }
    list_servers_without_primaries(&simulation)
}

fn list_servers_without_primaries(simulation: &Simulation) -> Vec<ServerId> {
    let mut servers = simulation.list_servers();
    servers.retain(|&server| list_primaries(simulation, server).is_empty());
    servers
}

#[test]
fn server_that_rarely_runs_is_demoted_within_a_second_unless_all_stall() {
    assert_eq!(list_demoted_after_stalls(6, 1), [ServerId(1)]);
    assert_eq!(list_demoted_after_stalls(6, 6), []);
}

#[test]
fn server_that_rarely_runs_is_demoted_in_a_cluster_of_three_or_four() {
    for server_count in [4, 3] {
        assert_eq!(list_demoted_after_stalls(server_count, 1), [ServerId(1)]);
        assert_eq!(list_demoted_after_stalls(server_count, 2), []);
    }
}

#[test]
fn rare_stalls_demote_no_server_of_three() {
    let options =
        Options { partition_count: 12, network_delay: to_millis(3), ..Options::new(1, 3) };
    let mut simulation = Simulation::new(options);
    for _ in 0..8 {
        simulation.stall_worker(ServerId(2), 0, to_millis(80));
        simulation.run_for(Duration::from_secs(1));
    }
    assert_eq!(list_servers_without_primaries(&simulation), []);
}
