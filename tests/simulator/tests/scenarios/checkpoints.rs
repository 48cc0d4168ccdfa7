//! The size of the log under load, and the replay of a log whose first segments were dropped.

mod images;

use stampede_protocol::id::ServerId;
use stampede_protocol::image::{ImageMessage, ImagePart};
use stampede_protocol::mutation::Space;
use stampede_protocol::peer::PeerMessage;
use stampede_protocol::{Row, Transaction};
use stampede_sim::{Body, Message, Options, Simulation, Verdict};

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
fn count_cycles_under_load(partition_count: u16, max_sync_ms: u64, max_size_ratio: f64) -> u64 {
    count_cycles_with(Options::new(1, 3), partition_count, max_sync_ms, max_size_ratio)
}

fn count_cycles_with(
    mut options: Options,
    partition_count: u16,
    max_sync_ms: u64,
    max_size_ratio: f64,
) -> u64 {
    (options.worker_counts, options.partition_count) = (vec![1; 3], partition_count);
    (options.log.segment_bytes, options.settings.image_chunk_bytes) = (128 << 10, 4 << 10);
    options.settings.checkpoint_bytes_per_s = 1000;
    options.max_sync_latency = to_millis(max_sync_ms);
    options.disk_limit_bytes = Some(u64::MAX);
    let mut simulation = create_cluster(options);
    (0..OVERWRITE_COUNT).for_each(|_| overwrite_all_rows(&mut simulation));

    let get_metrics = |simulation: &Simulation| simulation.get_log_metrics(ServerId(1)).unwrap();
    let first_count = get_metrics(&simulation).checkpoint_count;
    for _ in 0..OVERWRITE_COUNT {
        overwrite_all_rows(&mut simulation);
        let metrics = get_metrics(&simulation);
        let live_bytes = metrics.disk_bytes - metrics.spare_bytes;
        let size_ratio = live_bytes as f64 / (ROW_COUNT * ROW_BYTES) as f64;
        assert!(size_ratio < max_size_ratio, "the directory has {size_ratio} times the data");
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
fn fast_disk_holds_less_than_three_times_the_data() {
    let cycle_count = count_cycles_under_load(32, 1, 3.0);
    assert!(cycle_count.abs_diff(OVERWRITE_COUNT) <= 4, "{cycle_count} cycles");
}

#[test]
fn slow_disk_holds_less_than_three_times_the_data() {
    let cycle_count = count_cycles_under_load(32, 10, 3.0);
    assert!(cycle_count.abs_diff(OVERWRITE_COUNT) <= 4, "{cycle_count} cycles");
}

#[test]
fn small_data_gets_a_log_of_about_five_times_its_size() {
    let mut options = Options::new(1, 3);
    options.log.max_small_log_bytes = 1 << 30;
    let cycle_count = count_cycles_with(options, 32, 1, 6.0);
    assert!(cycle_count.abs_diff(OVERWRITE_COUNT / 4) <= 1, "{cycle_count} cycles");
}

#[test]
fn checkpoint_of_a_partition_that_takes_all_writes_completes() {
    // Its previous checkpoint is needed until the next one ends.
    assert!(count_cycles_under_load(1, 10, 6.0) >= OVERWRITE_COUNT / 2);
}

fn is_image_end(message: &Message) -> bool {
    matches!(
        message.body,
        Body::Peer(PeerMessage::Image(ImageMessage { part: ImagePart::End(_), .. }))
    )
}

/// The checkpoint of the old copy switches first, and the fetched image then replaces it.
#[test]
fn log_replays_if_a_checkpoint_cycle_starts_during_a_fetch() {
    let mut options = Options::new(1, 3);
    (options.settings.log_segment_bytes, options.settings.max_log_bytes) = (1, 8 << 10);
    let mut simulation = create_cluster(options);
    let follower = simulation.get_members(HOME)[2];
    intercept(&mut simulation, Verdict::Drop, move |message| {
        message.destination == follower.into() && get_append(message, HOME).is_some()
    });
    simulation.load_rows(HOME, 8, ROW_BYTES);
    let held_count = intercept(&mut simulation, Verdict::Hold, is_image_end);
    wait_for_count(&mut simulation, &held_count, 1);

    while !simulation.is_checkpointing(follower) {
        simulation.load_rows(PARTICIPANT, 1, ROW_BYTES);
    }
    simulation.run_for(to_millis(500));
    let image_count = simulation.count_marks("image installed");
    simulation.clear_filter();
    simulation.release_held_messages();
    simulation.wait_until_healthy();
    assert_eq!(simulation.count_marks("image installed"), image_count + 1);

    simulation.execute(0, &create_deposit(&simulation, &[HOME])).unwrap();
    simulation.run_for(to_millis(500));
    assert!(simulation.get_log_metrics(follower).unwrap().checkpoint_count > 0);
    simulation.list_servers().into_iter().for_each(|server| simulation.cut_power(server));
    simulation.repair_all_faults();
    simulation.wait_until_healthy();
    assert_eq!(read_balances(&mut simulation), [1, 0]);
    simulation.audit();
}

#[test]
fn checkpoint_completes_during_ascending_inserts_below_a_higher_sort_key() {
    let mut options = Options::new(1, 3);
    (options.worker_counts, options.partition_count) = (vec![1; 3], 1);
    (options.log.segment_bytes, options.settings.image_chunk_bytes) = (128 << 10, 4 << 10);
    options.settings.checkpoint_bytes_per_s = 1000;
    options.disk_limit_bytes = Some(u64::MAX);
    let mut simulation = create_cluster(options);
    let put_row = |simulation: &mut Simulation, sort_key: &str| {
        let mut put = Transaction::new();
        put.put(("events", "shop", sort_key), &Row::new().with("data", &[7; ROW_BYTES][..]));
        simulation.execute(0, &put).unwrap();
    };
    (0..ROW_COUNT).for_each(|index| put_row(&mut simulation, &format!("{index:06}")));
    while !simulation.is_checkpointing(ServerId(1)) {
        put_row(&mut simulation, "summary");
    }
    let get_metrics = |simulation: &Simulation| simulation.get_log_metrics(ServerId(1)).unwrap();
    let first_count = get_metrics(&simulation).checkpoint_count;
    (ROW_COUNT..6 * ROW_COUNT).for_each(|index| put_row(&mut simulation, &format!("{index:06}")));
    assert!(
        get_metrics(&simulation).checkpoint_count > first_count,
        "no checkpoint cycle has ended"
    );

    simulation.list_servers().into_iter().for_each(|server| simulation.cut_power(server));
    simulation.repair_all_faults();
    simulation.wait_until_healthy();
    assert_eq!(simulation.count_records(HOME, Space::Rows), 6 * ROW_COUNT + 1);
    simulation.audit();
}
