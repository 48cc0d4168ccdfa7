//! The log stays within its space, on disk and in memory, at any load.

use std::time::Duration;

use stampede_client::Target;
use stampede_protocol::Transaction;
use stampede_protocol::client::RequestBody;
use stampede_protocol::commit::CommitBody;
use stampede_protocol::error::ErrorCode;
use stampede_protocol::id::ServerId;
use stampede_protocol::image::{ImageAction, ImageRequest};
use stampede_sim::{DiskCondition, Options, Simulation, Verdict, run_seed_with_options};
use stampede_wal::LogMetrics;
use stampede_worker::{Durability, Resources};

use crate::support::*;

const PARTITION_COUNT: u16 = 24;
const ROW_BYTES: u64 = 32 << 10;
const DATA_BYTES: u64 = PARTITION_COUNT as u64 * ROW_BYTES;
const SEGMENT_BYTES: u64 = 512 << 10;
const MAX_BACKLOG_BYTES: u64 = 4 * SEGMENT_BYTES;
const MEMORY_LIMIT_BYTES: u64 = 16 << 20;
const OVERLOAD_CLIENT_COUNT: usize = 600;

/// Scales the sizes of the log down by 64. A disk writes 20 MB a second.
fn create_options() -> Options {
    let mut options = Options::new(1, 3);
    options.partition_count = PARTITION_COUNT;
    options.disk_byte_cost = Duration::from_nanos(50);
    options.log.segment_bytes = SEGMENT_BYTES;
    options.log.min_checkpoint_interval_bytes = 2 * SEGMENT_BYTES;
    options.log.max_backlog_bytes = MAX_BACKLOG_BYTES as u32;
    options.settings.max_unstable_bytes = SEGMENT_BYTES;
    options.settings.log_segment_bytes = 1 << 10;
    options.settings.image_chunk_bytes = 1 << 10;
    options
}

/// Creates a cluster with one large row in each partition.
fn create_filled_cluster(options: Options) -> Simulation {
    let mut simulation = create_cluster(options);
    for partition in simulation.list_partitions() {
        let mut transaction = Transaction::new();
        let text = "x".repeat(ROW_BYTES as usize);
        transaction.update((TABLE, &simulation.find_key(partition))).set("text", text.as_str());
        simulation.execute(0, &transaction).unwrap();
    }
    simulation
}

/// Runs `update_count` small updates of the large rows, `client_count` at a time. Each logs its whole
/// row. Returns the largest result of `measure_bytes` for any running server.
fn measure_peak_under_updates(
    simulation: &mut Simulation,
    client_count: usize,
    update_count: usize,
    measure_bytes: impl Fn(&Simulation, ServerId) -> u64,
) -> u64 {
    let partitions = simulation.list_partitions().into_iter();
    let keys: Vec<_> = partitions.map(|partition| simulation.find_key(partition)).collect();
    let mut unsent_keys = keys.iter().cycle().zip(0..update_count as i64);
    let (mut tickets, mut peak_bytes, mut committed_count) = (Vec::new(), 0, 0);
    loop {
        for (key, number) in unsent_keys.by_ref().take(client_count - tickets.len()) {
            let mut transaction = Transaction::new();
            transaction.update((TABLE, key)).set("state", number);
            tickets.push(simulation.start_transaction(0, &transaction));
        }
        if tickets.is_empty() {
            assert!(
                committed_count > update_count / 2,
                "{committed_count} of {update_count} commits"
            );
            return peak_bytes;
        }
        simulation.run_for(to_millis(1));
        let servers = simulation.list_servers().into_iter();
        peak_bytes = (servers.filter(|&server| simulation.is_running(server)))
            .map(|server| measure_bytes(simulation, server))
            .fold(peak_bytes, u64::max);
        let answered: Vec<_> =
            tickets.extract_if(.., |ticket| simulation.has_reply(*ticket)).collect();
        for ticket in answered {
            match simulation.wait_for_transaction(ticket) {
                Ok(_) => committed_count += 1,
                Err(failure) => {
                    assert_eq!(failure.error.code, ErrorCode::Overloaded, "{failure:?}")
                }
            }
        }
    }
}

fn get_log_metrics(simulation: &Simulation, server: ServerId) -> LogMetrics {
    simulation.get_log_metrics(server).unwrap()
}

fn measure_live_bytes(simulation: &Simulation, server: ServerId) -> u64 {
    let metrics = get_log_metrics(simulation, server);
    metrics.disk_bytes - metrics.spare_bytes
}

fn measure_retained_bytes(simulation: &Simulation, server: ServerId) -> u64 {
    simulation.iterate_workers(server).map(|worker| worker.get_metrics().retained_log_bytes).sum()
}

#[test]
fn checkpoints_keep_their_pace_while_each_turn_logs_megabytes() {
    const LARGE_ROW_BYTES: u64 = 512 << 10;
    let mut options = create_options();
    options.disk_byte_cost = Duration::from_nanos(2);
    options.log.segment_bytes = 4 << 20;
    options.log.max_backlog_bytes = 64 << 20;
    options.log.max_small_log_bytes = 16 << 20;
    options.settings.max_unstable_bytes = 16 << 20;
    options.settings.image_chunk_bytes = 64 << 10;
    let mut simulation = create_cluster(options);
    for partition in simulation.list_partitions() {
        let (mut transaction, text) = (Transaction::new(), "x".repeat(LARGE_ROW_BYTES as usize));
        transaction.update((TABLE, &simulation.find_key(partition))).set("text", text.as_str());
        simulation.execute(0, &transaction).unwrap();
    }
    let peak_bytes = measure_peak_under_updates(&mut simulation, 200, 500, measure_live_bytes);
    let data_bytes = u64::from(PARTITION_COUNT) * LARGE_ROW_BYTES;
    assert!(peak_bytes <= 12 * data_bytes, "peak_bytes={peak_bytes}, data_bytes={data_bytes}");
}

/// Runs updates of four times the budget of the retained log, and then repairs all faults.
#[track_caller]
fn assert_retained_log_is_bounded(mut simulation: Simulation) {
    let (client_count, budget_bytes) = (4, MEMORY_LIMIT_BYTES / 8);
    let update_count = (4 * budget_bytes / ROW_BYTES) as usize;
    let peak_bytes = measure_peak_under_updates(
        &mut simulation,
        client_count,
        update_count,
        measure_retained_bytes,
    );
    // A follower applies the last entry of a partition only after the next round.
    assert!(peak_bytes <= budget_bytes + DATA_BYTES, "a server retained {peak_bytes} bytes");
    simulation.audit();
}

fn create_cluster_with_memory_limit() -> Simulation {
    let mut options = create_options();
    options.settings.memory_limit_bytes = MEMORY_LIMIT_BYTES;
    create_filled_cluster(options)
}

#[test]
fn overload_keeps_the_log_within_the_disk_limit() {
    let limit_bytes = 5 * DATA_BYTES + 4 * SEGMENT_BYTES;
    let mut simulation =
        create_filled_cluster(Options { disk_limit_bytes: Some(limit_bytes), ..create_options() });
    let peak_bytes = measure_peak_under_updates(
        &mut simulation,
        OVERLOAD_CLIENT_COUNT,
        1200,
        measure_live_bytes,
    );
    assert!(peak_bytes <= limit_bytes, "the log took {peak_bytes} of {limit_bytes} bytes");
    simulation.audit();
}

#[test]
fn updates_commit_although_the_disk_limit_is_below_the_size_of_a_cycle() {
    let mut simulation = create_filled_cluster(Options {
        disk_limit_bytes: Some(DATA_BYTES),
        file_system_bytes: DATA_BYTES,
        ..create_options()
    });
    let peak_bytes = measure_peak_under_updates(&mut simulation, 8, 200, measure_live_bytes);
    assert!(peak_bytes <= 2 * DATA_BYTES + 4 * SEGMENT_BYTES, "the log took {peak_bytes} bytes");
    simulation.audit();
}

#[test]
fn checkpoints_advance_under_overload() {
    let mut simulation =
        create_filled_cluster(Options { disk_limit_bytes: Some(u64::MAX), ..create_options() });
    let peak_bytes = measure_peak_under_updates(
        &mut simulation,
        OVERLOAD_CLIENT_COUNT,
        1800,
        measure_live_bytes,
    );
    assert!(
        peak_bytes <= 12 * DATA_BYTES + 2 * MAX_BACKLOG_BYTES,
        "the log took {peak_bytes} bytes"
    );
}

#[test]
fn overload_keeps_the_backlog_of_the_disk_within_its_limit() {
    let mut simulation = create_filled_cluster(create_options());
    let measure_backlog =
        |simulation: &_, server| get_log_metrics(simulation, server).pending_bytes;
    let peak_bytes =
        measure_peak_under_updates(&mut simulation, OVERLOAD_CLIENT_COUNT, 1200, measure_backlog);
    assert!(peak_bytes <= 2 * MAX_BACKLOG_BYTES, "the backlog had {peak_bytes} bytes");
}

#[test]
fn random_runs_pass_while_logs_drop_entries_and_defer_writes() {
    for seed in 0..60 {
        run_seed_with_options(seed, |options| {
            options.log.max_backlog_bytes = 16 << 10 << (seed % 3);
            options.settings.max_unstable_bytes = 4 << 10 << (seed % 5);
            options.disk_limit_bytes = Some(64 << 10 << (seed % 4));
        });
    }
}

#[test]
fn commits_of_intents_on_large_rows_wait_for_replication() {
    let mut options = create_options().with_durability(Durability::Memory);
    options.network.latency = to_millis(10);
    options.settings.congestion_bytes = 2 * SEGMENT_BYTES;
    options.settings.replication_window_bytes = 2 * ROW_BYTES;
    let mut simulation = create_filled_cluster(options);
    let mut transaction = Transaction::new();
    transaction.update(("counters", &simulation.find_key(HOME))).add(FIELD, 1);
    transaction.update((TABLE, &simulation.find_key(PARTICIPANT))).add(FIELD, 1);
    simulation.execute(0, &transaction).unwrap();
    intercept(&mut simulation, Verdict::Hold, |message| {
        matches!(get_commit_body(message), Some(CommitBody::Commit { .. }))
    });
    for _ in 0..OVERLOAD_CLIENT_COUNT {
        simulation.start_transaction(0, &transaction);
        simulation.run_for(Duration::from_micros(250));
    }
    simulation.clear_filter();
    simulation.release_held_messages();
    let primary = simulation.find_primary(PARTICIPANT).unwrap();
    for _ in 0..3000 {
        simulation.run_for(to_millis(1));
        let byte_count = measure_retained_bytes(&simulation, primary);
        assert!(byte_count <= 3 * SEGMENT_BYTES, "the primary retained {byte_count} bytes");
    }
    simulation.audit();
}

#[test]
fn replay_frees_the_copies_that_were_removed() {
    let mut simulation = create_cluster(Options::new(1, 4));
    // The rows are applied only if their segment precedes that of the tombstone.
    (0..4).for_each(|_| simulation.load_rows(HOME, 8, 4000));
    let source = simulation.find_primary(HOME).unwrap();
    simulation.migrate(HOME, simulation.find_spare_server(HOME));
    simulation.run_for(to_millis(1000));
    assert_eq!(simulation.count_marks("replica removed"), 1);
    simulation.restart_server(source);
    for worker in simulation.iterate_workers(source) {
        assert_eq!(worker.get_metrics().discarded_bytes, 0);
    }
}

#[test]
fn stream_of_a_full_server_may_use_the_budget_of_idle_workers() {
    let mut options = Options { worker_counts: vec![4; 3], ..create_options() };
    options.settings.memory_limit_bytes = MEMORY_LIMIT_BYTES;
    options.settings.image_window_bytes = 2000;
    let mut simulation = create_filled_cluster(options);
    let server = simulation.find_primary(HOME).unwrap();
    simulation.set_resources(
        server,
        Resources { resident_bytes: MEMORY_LIMIT_BYTES, ..Resources::default() },
    );
    let request = ImageRequest { stream_id: 1, action: ImageAction::Start { is_following: true } };
    simulation.call(Target::Replica(server, HOME), &RequestBody::Image(request)).unwrap();
    simulation.load_rows(HOME, 48, ROW_BYTES as usize);
    assert!(measure_retained_bytes(&simulation, server) > MEMORY_LIMIT_BYTES / 16);
    assert_eq!(simulation.count_marks("log trimmed ahead of a reader"), 0);
}

#[test]
fn log_for_a_dead_server_stays_within_the_memory_budget() {
    let mut simulation = create_cluster_with_memory_limit();
    simulation.kill_server(ServerId(3));
    assert_retained_log_is_bounded(simulation);
}

#[test]
fn log_for_a_responsive_follower_stays_within_the_memory_budget() {
    let mut simulation = create_cluster_with_memory_limit();
    simulation.set_disk_condition(ServerId(3), DiskCondition::Stalled);
    assert_retained_log_is_bounded(simulation);
}

#[test]
fn log_for_unacknowledged_image_streams_stays_within_the_memory_budget() {
    let mut options = create_options();
    options.settings.memory_limit_bytes = MEMORY_LIMIT_BYTES;
    options.settings.image_window_bytes = 2000;
    let mut simulation = create_filled_cluster(options);
    let request = ImageRequest { stream_id: 1, action: ImageAction::Start { is_following: true } };
    for partition in simulation.list_partitions() {
        for server in simulation.list_servers() {
            simulation
                .call(Target::Replica(server, partition), &RequestBody::Image(request))
                .unwrap();
        }
    }
    assert_retained_log_is_bounded(simulation);
}
