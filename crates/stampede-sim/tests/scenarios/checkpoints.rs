//! The size of the log under load.

use stampede_protocol::id::ServerId;
use stampede_protocol::mutation::Space;
use stampede_sim::{Options, Simulation};

use crate::support::*;

const ROW_COUNT: usize = 256;
const ROW_BYTES: usize = 4000;
const OVERWRITE_COUNT: u64 = 16;

fn overwrite_all_rows(simulation: &mut Simulation) {
    let partitions = simulation.list_partitions();
    for &partition in &partitions {
        simulation.load_rows(partition, ROW_COUNT / partitions.len(), ROW_BYTES);
    }
}

/// Overwrites all rows repeatedly, checks the size of the log, and cuts the power. Returns the number
/// of checkpoint cycles during [`OVERWRITE_COUNT`] overwrites.
fn count_cycles_under_load(partition_count: u16, max_size_ratio: f64) -> u64 {
    let mut options = Options::new(1, 3);
    (options.worker_counts, options.partition_count) = (vec![1; 3], partition_count);
    (options.log.segment_bytes, options.settings.image_chunk_bytes) = (128 << 10, 4 << 10);
    options.settings.checkpoint_bytes_per_s = 1000;
    let mut simulation = create_cluster(options);
    (0..OVERWRITE_COUNT).for_each(|_| overwrite_all_rows(&mut simulation));

    let get_metrics = |simulation: &Simulation| simulation.get_log_metrics(ServerId(1)).unwrap();
    let first_count = get_metrics(&simulation).checkpoint_count;
    for _ in 0..OVERWRITE_COUNT {
        overwrite_all_rows(&mut simulation);
        let metrics = get_metrics(&simulation);
        let live_bytes = metrics.disk_bytes - metrics.spare_bytes;
        let size_ratio = live_bytes as f64 / (ROW_COUNT * ROW_BYTES) as f64;
        assert!(size_ratio < max_size_ratio, "the log has {size_ratio} times the data");
    }
    let cycle_count = get_metrics(&simulation).checkpoint_count - first_count;

    simulation.list_servers().into_iter().for_each(|server| simulation.cut_power(server));
    simulation.repair_all_faults();
    simulation.wait_until_healthy();
    let expected_count = ROW_COUNT / usize::from(partition_count);
    assert_eq!(simulation.count_records(HOME, Space::Rows), expected_count);
    cycle_count
}

#[test]
fn checkpoints_add_a_quarter_to_a_log_of_about_five_times_the_data() {
    let cycle_count = count_cycles_under_load(32, 6.5);
    assert!(cycle_count.abs_diff(OVERWRITE_COUNT / 4) <= 1, "{cycle_count} cycles");
}

#[test]
fn checkpoint_of_a_partition_that_takes_all_writes_completes() {
    // Its previous checkpoint is needed until the next one ends.
    assert!(count_cycles_under_load(1, 11.5) >= OVERWRITE_COUNT / 4);
}
