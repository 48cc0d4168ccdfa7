//! What the status predicts for the loss of a server or a zone, against what that loss then does.

use std::time::Duration;

use stampede_protocol::admin::status::FailureScope;
use stampede_protocol::id::ServerId;
use stampede_sim::{Options, Simulation};
use stampede_worker::Resources;

use crate::balancing::{create_cluster, run_reads};
use crate::support::HOME;

#[test]
fn load_verdict_matches_the_latency_after_the_loss() {
    for (load, is_expected_to_fit) in [(1.3, true), (2.3, false)] {
        let mut simulation = create_cluster(3, 1);
        let partitions = simulation.list_partitions();
        let duration = Duration::from_secs(3);
        assert!(run_reads(&mut simulation, &partitions, load, duration) < Duration::from_secs(1));
        let [loss] = &simulation.fetch_cluster_status().headroom[..] else { panic!("one zone") };
        assert_eq!((loss.can_carry_load, loss.can_repair), (is_expected_to_fit, false), "{loss:?}");
        simulation.kill_server(ServerId(loss.name.parse().unwrap()));
        let slow_duration = run_reads(&mut simulation, &partitions, load, duration);
        assert_eq!(slow_duration < Duration::from_secs(2), is_expected_to_fit, "{slow_duration:?}");
    }
}

#[test]
fn data_verdict_matches_the_repair_after_the_loss_of_a_zone() {
    // Each of six servers holds 1.6 MB, and each of four 2.4 MB.
    for (max_disk_data_bytes, is_expected_to_fit) in [(3_400_000, true), (2_600_000, false)] {
        let mut simulation =
            Simulation::new(Options { partition_count: 32, zone_count: 3, ..Options::new(1, 6) });
        for partition in simulation.list_partitions() {
            simulation.load_rows(partition, 1, 100_000);
        }
        for server in simulation.list_servers() {
            simulation
                .set_resources(server, Resources { max_disk_data_bytes, ..Resources::default() });
        }
        simulation.run_for(Duration::from_secs(2));
        let headroom = simulation.fetch_cluster_status().headroom;
        let verdicts = Vec::from_iter(headroom.iter().map(|loss| (loss.scope, loss.can_repair)));
        // The other server of the zone would have to hold all 3.2 MB.
        assert_eq!(
            verdicts,
            [(FailureScope::Server, false), (FailureScope::Zone, is_expected_to_fit)]
        );
        [ServerId(3), ServerId(6)].into_iter().for_each(|server| simulation.kill_server(server));
        simulation.run_for(Duration::from_secs(3));
        let next_loss = &simulation.fetch_cluster_status().headroom[0];
        assert!(next_loss.unavailable_partition_count > 0 && !next_loss.can_carry_load);
        simulation.run_for(Duration::from_secs(15));
        let mut partitions = simulation.list_partitions().into_iter();
        assert_eq!(partitions.all(|id| simulation.is_partition_healthy(id)), is_expected_to_fit);
    }
}

#[test]
fn data_verdict_matches_the_repair_of_a_large_partition() {
    // The other servers hold about 0.3 MB each, and the large partition has 1 MB.
    for (max_disk_data_bytes, is_expected_to_fit) in [(2_200_000, true), (1_400_000, false)] {
        let mut simulation = Simulation::new(Options { partition_count: 32, ..Options::new(1, 7) });
        for partition in simulation.list_partitions() {
            simulation.load_rows(partition, 1, 20_000);
        }
        simulation.load_rows(HOME, 10, 100_000);
        for server in simulation.list_servers() {
            simulation
                .set_resources(server, Resources { max_disk_data_bytes, ..Resources::default() });
        }
        simulation.run_for(Duration::from_secs(3));
        let [loss] = &simulation.fetch_cluster_status().headroom[..] else { panic!("one zone") };
        assert_eq!(loss.can_repair, is_expected_to_fit, "{loss:?}");
        simulation.kill_server(simulation.get_members(HOME)[0]);
        simulation.run_for(Duration::from_secs(15));
        assert_eq!(simulation.fetch_cluster_status().is_healthy(), is_expected_to_fit);
    }
}

#[test]
fn loss_of_a_zone_stops_at_most_all_data_partitions() {
    let mut simulation =
        Simulation::new(Options { partition_count: 8, zone_count: 2, ..Options::new(1, 3) });
    simulation.run_for(Duration::from_secs(2));
    let headroom = simulation.fetch_cluster_status().headroom;
    let counts = Vec::from_iter(headroom.iter().map(|loss| loss.unavailable_partition_count));
    assert_eq!(counts, [0, 8]);
}
