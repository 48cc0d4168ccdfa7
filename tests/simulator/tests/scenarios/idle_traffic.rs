//! The traffic of an idle server depends neither on the size of the cluster nor on its clocks (R70).

use std::time::Duration;

use stampede_protocol::admin::layout::AUTOMATIC_SCATTER_WIDTH;
use stampede_protocol::id::PartitionId;
use stampede_sim::{Options, Simulation};

use crate::support::{HOME, create_cluster, create_deposit};

const CLOCK_SPREAD_US: i64 = 45_000;
const MAX_WRITE_RATE: u64 = 200;

/// Creates servers of one worker and eight primaries each, whose wall clocks are spread over `spread_us`.
fn create_idle_cluster(server_count: usize, spread_us: i64) -> Simulation {
    let options = Options {
        worker_counts: vec![1; server_count],
        partition_count: 8 * server_count as u16,
        zone_count: 3,
        scatter_width: AUTOMATIC_SCATTER_WIDTH,
        client_count: 0,
        ..Options::new(1, server_count)
    };
    let mut simulation = Simulation::with_interrupted_init(options, |simulation, _| {
        for (server, index) in simulation.list_servers().into_iter().zip(0..) {
            // 7 and the server counts are coprime, so each offset occurs once.
            let rank = 7 * index % server_count as i64;
            let offset_us = spread_us * rank / (server_count as i64 - 1) - spread_us / 2;
            simulation.step_wall_clock(server, offset_us);
        }
    });
    simulation.run_for(Duration::from_secs(5));
    simulation
}

/// Returns the mean socket writes a second of a server, heartbeats included.
fn measure_write_rate(simulation: &mut Simulation) -> u64 {
    let initial_count = simulation.count_packets();
    simulation.run_for(Duration::from_secs(3));
    (simulation.count_packets() - initial_count) / 3 / simulation.list_servers().len() as u64
}

/// Returns the difference between the earliest and the latest agreed time.
fn measure_time_spread_us(simulation: &Simulation) -> i64 {
    let servers = simulation.list_servers().into_iter();
    let offsets_us =
        Vec::from_iter(servers.flat_map(|id| simulation.iterate_workers(id)).map(|worker| {
            let turn = &worker.get_environment().turn;
            turn.unix_time.as_micros() as i64 - turn.now.0 as i64
        }));
    offsets_us.iter().max().unwrap() - offsets_us.iter().min().unwrap()
}

fn assert_idle_traffic_is_bounded(server_count: usize) {
    let baseline_rate = measure_write_rate(&mut create_idle_cluster(server_count, 0));
    let mut simulation = create_idle_cluster(server_count, CLOCK_SPREAD_US);
    let (rate, spread_us) =
        (measure_write_rate(&mut simulation), measure_time_spread_us(&simulation));
    println!(
        "server_count={server_count}: {baseline_rate} and {rate} writes/s, spread_us={spread_us}"
    );
    assert!(
        rate <= MAX_WRITE_RATE.min(baseline_rate + 5),
        "{rate} against {baseline_rate} writes/s"
    );
    // Two hosts may be 10 ms off in opposite directions, and a reading has the error of its round trip.
    assert!(spread_us <= 22_000, "the agreed times differ by {spread_us} us");
}

#[test]
fn idle_traffic_is_bounded_beside_skewed_clocks() {
    [12, 64].into_iter().for_each(assert_idle_traffic_is_bounded);
}

#[test]
#[ignore = "it takes over a minute"]
fn idle_traffic_of_480_servers_is_bounded_beside_skewed_clocks() {
    assert_idle_traffic_is_bounded(480);
}

/// Each server then compares its clock with 16 others twice a second, and answers as many.
#[test]
fn idle_traffic_is_bounded_beside_skewed_clocks_without_a_planner() {
    let initial_rate = measure_write_rate(&mut create_idle_cluster(64, 0));
    let mut simulation = create_idle_cluster(64, CLOCK_SPREAD_US);
    for server in &simulation.get_members(PartitionId::SYSTEM)[..2] {
        simulation.cut_power(*server);
    }
    simulation.run_for(Duration::from_secs(12));
    let rate = measure_write_rate(&mut simulation);
    assert!(rate <= initial_rate + 80, "{rate} against {initial_rate} writes/s");
}

#[test]
fn lightly_loaded_workers_run_no_empty_turns() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let deposit = create_deposit(&simulation, &[HOME]);
    for interval_ms in [3, 20, 70] {
        let (initial_turn_count, initial_packet_count) =
            (simulation.count_turns(), simulation.count_packets());
        for _ in 0..3000 / interval_ms {
            simulation.execute(0, &deposit).unwrap();
            simulation.run_for(Duration::from_millis(interval_ms));
        }
        let turn_count = simulation.count_turns() - initial_turn_count;
        let packet_count = simulation.count_packets() - initial_packet_count;
        assert!(
            turn_count < 4 * packet_count,
            "{turn_count} turns for {packet_count} packets at interval_ms={interval_ms}"
        );
    }
}
