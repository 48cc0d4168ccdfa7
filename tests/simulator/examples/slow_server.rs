//! Measures, in the simulator, what one server with network jitter costs the cluster.

use std::time::Duration;

use stampede_protocol::Transaction;
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_sim::{Options, Simulation, WorkloadOptions};

const SERVER_COUNT: u32 = 5;
const PARTITION_COUNT: u16 = 20;
const FAILOVER_RUN_COUNT: u32 = 100;
const TRANSFER_COUNT: u16 = 1000;

/// Returns a cluster in which `slow` has had `jitter` for five seconds.
fn create_cluster(
    seed: u32,
    slow: ServerId,
    jitter: Duration,
    workload: Option<WorkloadOptions>,
) -> Simulation {
    let options = Options::new(seed.into(), SERVER_COUNT as usize);
    let mut simulation = Simulation::new(Options { partition_count: PARTITION_COUNT, ..options });
    if let Some(workload) = workload {
        simulation.start_workload(workload);
    }
    simulation.run_for(Duration::from_millis(500));
    simulation.add_jitter(slow, jitter);
    simulation.run_for(Duration::from_secs(5));
    simulation
}

fn measure_failover_gap(seed: u32) -> Duration {
    let crashed_index = seed + 1 + seed / SERVER_COUNT % (SERVER_COUNT - 1);
    let [slow, crashed] = [seed, crashed_index].map(|index| ServerId(1 + index % SERVER_COUNT));
    let mut simulation = create_cluster(seed, slow, Duration::from_millis(150), None);
    simulation.cut_power(crashed);
    simulation.measure_commit_gap(0, Duration::from_secs(3))
}

fn measure_latencies(jitter: Duration) -> Vec<Duration> {
    let mut simulation = create_cluster(1, ServerId(2), jitter, Some(WorkloadOptions::default()));
    let run_transfer = |index| {
        let mut transfer = Transaction::new();
        for partition in [index, 7 * index + 1].map(|id| PartitionId(id % PARTITION_COUNT)) {
            transfer.update(("accounts", &simulation.find_key(partition))).add("balance", 1);
        }
        let start = simulation.get_time();
        simulation.execute(0, &transfer).expect("the transfer commits");
        simulation.get_time() - start
    };
    (0..TRANSFER_COUNT).map(run_transfer).collect()
}

fn print_quantiles(name: &str, mut durations: Vec<Duration>) {
    durations.sort_unstable();
    let [p50, p90, max] =
        [50, 90, 100].map(|percent| durations[(durations.len() - 1) * percent / 100]);
    println!("{name}: median {p50:.1?}, p90 {p90:.1?}, longest {max:.1?}");
}

fn main() {
    for jitter in [0, 10, 20].map(Duration::from_millis) {
        print_quantiles(&format!("latency with {jitter:?} of jitter"), measure_latencies(jitter));
    }
    let gaps = (0..FAILOVER_RUN_COUNT).map(measure_failover_gap).collect();
    print_quantiles("gap after a power loss beside 150ms of jitter", gaps);
}
