//! Images outside the log (R45): slow writes, crashes, damage and full file systems.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::mutation::Space;
use stampede_protocol::{Row, Transaction};
use stampede_sim::{DiskDamage, Options, Simulation, run_seed_with_options};

use crate::support::*;

const SEGMENT_BYTES: u64 = 128 << 10;
const ROW_BYTES: usize = 4000;
/// The rows of each partition.
const ROW_COUNT: usize = 24;

fn create_options(seed: u64) -> Options {
    let mut options = Options::new(seed, 3);
    (options.log.segment_bytes, options.settings.image_chunk_bytes) = (SEGMENT_BYTES, 1 << 10);
    (options.settings.image_window_bytes, options.settings.max_log_bytes) = (16 << 10, 64 << 10);
    options.settings.log_segment_bytes = 1 << 10;
    options.disk_limit_bytes = Some(u64::MAX);
    options
}

/// Puts the row `index` of `partition`, with content that does not compress.
fn put_random_row(simulation: &mut Simulation, partition: PartitionId, index: usize) {
    let mut content = vec![0_u8; ROW_BYTES];
    SmallRng::seed_from_u64(simulation.get_time().0).fill(&mut content[..]);
    let (mut put, key) = (Transaction::new(), simulation.find_key(partition));
    put.put(("filler", &key, &format!("{index:06}")), &Row::new().with("data", &content[..]));
    simulation.execute(0, &put).unwrap();
}

fn overwrite_all_rows(simulation: &mut Simulation) {
    for index in 0..ROW_COUNT {
        simulation
            .list_partitions()
            .into_iter()
            .for_each(|partition| put_random_row(simulation, partition, index));
    }
}

fn create_filled_cluster(options: Options) -> Simulation {
    let mut simulation = create_cluster(options);
    overwrite_all_rows(&mut simulation);
    simulation.run_for(to_millis(100));
    overwrite_all_rows(&mut simulation);
    simulation
}

fn count_cycles(simulation: &Simulation, server: ServerId) -> u64 {
    simulation.get_log_metrics(server).unwrap().checkpoint_count
}

fn cut_all_power(simulation: &mut Simulation) {
    simulation.list_servers().into_iter().for_each(|server| simulation.cut_power(server));
    simulation.repair_all_faults();
    simulation.wait_until_healthy();
}

#[test]
fn commits_do_not_wait_for_slow_writes_of_images() {
    let mut options = create_options(1);
    options.settings.max_log_bytes = 64 << 20;
    let mut simulation = create_filled_cluster(options);
    let servers = simulation.list_servers();
    servers.iter().for_each(|&server| simulation.set_image_delay(server, to_millis(50)));
    let first_count = count_cycles(&simulation, servers[0]);
    while count_cycles(&simulation, servers[0]) < first_count + 2 {
        let start = simulation.get_time();
        put_random_row(&mut simulation, HOME, 0);
        let latency = simulation.get_time() - start;
        assert!(latency < to_millis(10), "a commit took {latency:?}");
        assert!(start.0 < 60_000_000, "the cycles do not end");
    }
}

#[test]
fn power_cuts_during_cycles_on_full_file_systems_lose_nothing() {
    for seed in 0..3 {
        let (mut simulation, mut rng) =
            (create_filled_cluster(create_options(seed)), SmallRng::seed_from_u64(seed));
        simulation
            .list_servers()
            .into_iter()
            .for_each(|server| simulation.fill_file_system(server));
        let (partitions, mut interrupted_count) = (simulation.list_partitions(), 0);
        for deposit_count in 1..=25 {
            for _ in 0..rng.random_range(0..60) {
                let partition = partitions[rng.random_range(0..partitions.len())];
                put_random_row(&mut simulation, partition, rng.random_range(0..ROW_COUNT));
            }
            simulation.execute(0, &create_deposit(&simulation, &[HOME, PARTICIPANT])).unwrap();
            interrupted_count += u32::from(simulation.is_checkpointing(ServerId(1)));
            cut_all_power(&mut simulation);
            assert_eq!(read_balances(&mut simulation), [deposit_count; 2]);
        }
        assert!(interrupted_count >= 5, "only {interrupted_count} cycles were interrupted");
        assert_eq!(simulation.count_records(HOME, Space::Rows), ROW_COUNT + 1);
        simulation.audit();
    }
}

#[test]
fn outdated_copies_on_a_full_file_system_catch_up_under_writes() {
    let mut simulation = create_filled_cluster(create_options(1));
    simulation.fill_file_system(ServerId(3));
    simulation.cut_power(ServerId(3));
    overwrite_all_rows(&mut simulation);
    // This partition doubles meanwhile.
    (ROW_COUNT..2 * ROW_COUNT).for_each(|index| put_random_row(&mut simulation, HOME, index));
    simulation.start_server(ServerId(3));
    (0..8).for_each(|_| overwrite_all_rows(&mut simulation));
    assert!(simulation.has_recovered(ServerId(3)));
    assert!(simulation.count_marks("image installed") >= simulation.list_partitions().len() as u64);
    cut_all_power(&mut simulation);
    simulation.audit();
}

#[test]
fn fetched_image_survives_a_power_cut_before_its_last_chunks_are_written() {
    let (mut options, server) = (create_options(1), ServerId(3));
    options.log.min_checkpoint_interval_bytes = 1 << 30;
    let mut simulation = create_filled_cluster(options);
    simulation.damage_disk(server, DiskDamage::Erase);
    simulation.start_server(server);
    simulation.set_image_delay(server, to_millis(20));
    simulation.wait_until("the server has recovered", |simulation| {
        simulation.is_healthy() && simulation.has_recovered(server)
    });
    simulation.cut_power(server);
    simulation.start_server(server);
    assert!(simulation.get_log_metrics(server).unwrap().image_bytes > 0);
    assert_eq!(simulation.get_replica_status(server, HOME).unwrap().row_count, ROW_COUNT as u64);
    simulation.audit();
}

#[test]
fn copy_without_disk_space_pauses_between_its_fetches() {
    let mut simulation = create_cluster(create_options(1));
    put_random_row(&mut simulation, HOME, 0);
    simulation.fill_file_system(ServerId(3));
    simulation.kill_server(ServerId(3));
    let row_count = 8 * SEGMENT_BYTES as usize / ROW_BYTES;
    (0..row_count).for_each(|index| put_random_row(&mut simulation, HOME, index));
    simulation.start_server(ServerId(3));
    simulation.run_for(to_millis(15_000));
    let start_count = simulation.count_marks("image source failed");
    simulation.run_for(to_millis(25_000));
    let fetch_count = simulation.count_marks("image source failed") - start_count;
    assert!((2..=3).contains(&fetch_count), "{fetch_count} fetches were cancelled in 25 s");
    // The other partitions still commit through that server.
    simulation.kill_server(ServerId(1));
    (0..row_count).for_each(|_| put_random_row(&mut simulation, PARTICIPANT, 0));
}

#[test]
fn damaged_image_is_never_served_and_costs_only_its_partition() {
    const TEXT: &str = "quartz-jinx";
    let mut simulation = create_filled_cluster(create_options(1));
    let mut put = Transaction::new();
    put.put(("notes", &simulation.find_key(HOME)), &Row::new().with("text", TEXT));
    simulation.execute(0, &put).unwrap();
    let (server, first_count) = (ServerId(1), count_cycles(&simulation, ServerId(1)));
    while count_cycles(&simulation, server) < first_count + 2 {
        put_random_row(&mut simulation, PARTICIPANT, 0);
    }
    simulation.damage_disk(server, DiskDamage::CorruptText(TEXT.to_owned()));
    // The second start finds no image, and must not take the rest of the log for a copy.
    for _ in 0..2 {
        simulation.restart_server(server);
        let mut partitions = simulation.list_partitions();
        partitions.retain(|&partition| {
            simulation.get_replica_status(server, partition).unwrap().is_no_state
        });
        assert_eq!(partitions, [HOME]);
        assert_eq!(simulation.get_replica_status(server, HOME).unwrap().row_count, 0);
    }
    simulation.wait_until_healthy();
    cut_all_power(&mut simulation);
    assert_eq!(simulation.count_marks("image installed"), 1);
    simulation.audit();
}

#[test]
fn random_runs_pass_while_checkpoints_never_pause() {
    for seed in 100..120 {
        run_seed_with_options(seed, |options| {
            (options.log.segment_bytes, options.log.min_checkpoint_interval_bytes) = (4 << 10, 0);
            options.settings.image_chunk_bytes = 50 << (seed % 4);
        });
    }
}
