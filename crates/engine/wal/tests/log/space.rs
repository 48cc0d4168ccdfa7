//! The reserve of spare files, on a file system that another user fills.

use stampede_protocol::id::PartitionId;
use stampede_wal::{DiskBatch, EncodedBatch, FileSystem, Maintenance, MemoryFileSystem, WalWriter};

use crate::model::*;
use crate::support::*;

const AMPLE_BYTES: u64 = 1 << 30;

/// Takes `step_count` steps over partitions of `record_count` records. Each writes the next checkpoint if
/// the pace asks for it, and otherwise a batch of `batch_length` records.
fn run_steps(
    model: &mut Model,
    step_count: usize,
    record_count: usize,
    batch_length: usize,
    free_bytes: u64,
) {
    for step in 0..step_count {
        model.sample_space(record_count, free_bytes);
        let pressure = model.log.compute_pressure(0);
        let index = model.next_checkpoint_index;
        if pressure.due_cycle_fraction * PARTITION_COUNT as f32 > index as f32 {
            model.write_checkpoint(index, record_count);
            model.next_checkpoint_index = (index + 1) % PARTITION_COUNT;
        } else {
            assert!(pressure.credit_bytes > 0, "neither a checkpoint nor a batch is allowed");
            model.append_records(step % PARTITION_COUNT, batch_length);
            model.flush_log();
        }
    }
}

fn restart_model(model: Model, disk: &MemoryFileSystem, seed: u64) -> Model {
    disk.lose_power();
    let restarted = Model::open(disk, seed).unwrap();
    assert_eq!(restarted.get_contents(), model.get_contents());
    restarted
}

#[test]
fn log_continues_and_restarts_when_the_file_system_fills_at_any_point() {
    // The largest batches take almost half of a segment.
    for (record_count, batch_length) in [(0, 4), (3, 4), (8, 30), (56, 4), (56, 30)] {
        for step_count in 1..200 {
            let disk = MemoryFileSystem::new(step_count as u64);
            let mut model = Model::open(&disk, 0).unwrap();
            run_steps(&mut model, step_count, record_count, batch_length, AMPLE_BYTES);
            disk.set_out_of_space(true);
            for restart_index in 0..6 {
                run_steps(
                    &mut model,
                    step_count * restart_index % 23,
                    record_count,
                    batch_length,
                    0,
                );
                model = restart_model(model, &disk, restart_index as u64);
            }
            run_steps(&mut model, 200, record_count, batch_length, 0);
            assert!(model.log.get_metrics().checkpoint_count > 0);
        }
    }
}

#[test]
fn directory_stays_within_three_times_the_data_and_shrinks_with_it() {
    let (disk, record_count) = (MemoryFileSystem::new(0), 200);
    let data_bytes = (PARTITION_COUNT * record_count) as u64 * RECORD_BYTES;
    let mut model = Model::open(&disk, 0).unwrap();
    while model.log.get_metrics().checkpoint_count < 4 {
        let free_bytes = 3 * data_bytes + 4 * FILE_BYTES - model.log.get_metrics().disk_bytes;
        run_steps(&mut model, 1, record_count, 8, free_bytes);
        assert!(!model.log.compute_pressure(0).is_congested);
    }
    disk.set_out_of_space(true);
    run_steps(&mut model, 100, 0, 4, 0);
    assert!((disk.get_byte_count() as u64) < 10 * FILE_BYTES);
}

/// Returns a directory with its reserve for partitions of `record_count` records, on a full file system.
fn create_full_disk(record_count: usize) -> (Model, MemoryFileSystem) {
    let disk = MemoryFileSystem::new(0);
    let mut model = Model::open(&disk, 0).unwrap();
    while model.log.get_metrics().checkpoint_count == 0 {
        run_steps(&mut model, 1, record_count, 4, AMPLE_BYTES);
    }
    disk.set_out_of_space(true);
    model.sample_space(record_count, 0);
    (model, disk)
}

#[test]
fn crashes_during_one_checkpoint_leave_no_space_to_a_growing_file() {
    let (mut model, disk) = create_full_disk(50);
    let byte_count = disk.get_byte_count();
    for seed in 1..100 {
        model.append_records(1, 1);
        model.append_image(0, 50);
        model.flush_log();
        assert_eq!(model.log.get_metrics().pending_image_bytes, 0, "no space after {seed} crashes");
        model = restart_model(model, &disk, seed);
    }
    assert_eq!(disk.get_byte_count(), byte_count);
    run_steps(&mut model, 300, 50, 4, 0);
    assert!(model.log.get_metrics().checkpoint_count > 0);
}

#[test]
fn reserve_holds_a_fetched_image_beside_uncommitted_entries() {
    for record_count in [10, 50, 200] {
        let disk = MemoryFileSystem::new(0);
        let mut model = Model::open(&disk, 0).unwrap();
        // Every record has an uncommitted change, so each checkpoint has three times the size of its partition.
        let unstable_bytes = (PARTITION_COUNT * record_count) as u64 * RECORD_BYTES;
        model.log.append_batch(
            1,
            EncodedBatch::new(DiskBatch { unstable_bytes, ..DiskBatch::default() }),
        );
        run_steps(&mut model, 2, record_count, 1, AMPLE_BYTES);
        disk.set_out_of_space(true);
        model.sample_space(record_count, 0);
        let fetched = model.append_image(0, record_count);
        (0..PARTITION_COUNT).for_each(|index| model.write_checkpoint(index, 3 * record_count));
        model.switch_to_image(fetched);
        model.flush_log();
        restart_model(model, &disk, 1);
    }
}

#[test]
#[should_panic = "no space for the image"]
fn pool_without_a_spare_file_completes_a_cycle_on_a_full_file_system() {
    let disk = MemoryFileSystem::new(0);
    let mut model = Model::open(&disk, 0).unwrap();
    model.append_records(0, 4);
    model.flush_log();
    disk.set_out_of_space(true);
    let mut model = restart_model(model, &disk, 1);
    model.append_records(0, 1);
    model.flush_log();
    model.write_checkpoint(0, 5);
}

#[test]
fn followers_use_the_margin_only_while_a_checkpoint_does_not_fit() {
    let (mut model, _) = create_full_disk(50);
    while !model.log.is_checkpointing() {
        run_steps(&mut model, 1, 50, 4, 0);
    }
    model.log.append_batch(
        1,
        EncodedBatch::new(DiskBatch { unstable_bytes: AMPLE_BYTES, ..DiskBatch::default() }),
    );
    let get_limits = |model: &Model| {
        let pressure = model.log.compute_pressure(0);
        (pressure.credit_bytes, pressure.is_congested)
    };
    assert_eq!(get_limits(&model), (0, true));
    let image = model.append_image(0, 5000);
    model.flush_log();
    model.cancel_image(image);
    assert_eq!(get_limits(&model), (0, false));
    model.write_checkpoint(0, 50);
    assert_eq!(get_limits(&model), (0, true));
}

#[test]
fn entries_within_the_follower_credit_leave_space_for_a_cycle() {
    for batch_length in 1..45 {
        let (mut model, _) = create_full_disk(50);
        while !model.log.is_checkpointing() {
            run_steps(&mut model, 1, 50, 4, 0);
        }
        let batch_bytes = batch_length as u64 * RECORD_BYTES;
        while batch_bytes <= model.log.compute_pressure(0).follower_credit_bytes.into() {
            model.append_records(0, batch_length);
            model.flush_log();
            assert_eq!(model.log.get_metrics().pending_bytes, 0, "batch_length={batch_length}");
        }
        assert!(model.log.compute_pressure(0).is_space_exhausted);
        let checkpoint_count = model.log.get_metrics().checkpoint_count;
        (0..PARTITION_COUNT).for_each(|index| model.write_checkpoint(index, 50));
        assert!(model.log.get_metrics().checkpoint_count > checkpoint_count);
    }
}

#[test]
fn oldest_image_continues_alone_if_several_do_not_fit_and_none_if_it_does_not() {
    let (mut model, _) = create_full_disk(50);
    let [first, second] = [3, 1].map(|index| model.append_image(index, 2000));
    model.flush_log();
    let get_exclusive = |model: &Model| model.log.compute_pressure(0).exclusive_image;
    assert_eq!(get_exclusive(&model), Some(PartitionId::from_index(first.index)));
    model.cancel_image(second);
    assert_eq!(get_exclusive(&model), Some(PartitionId::NONE));
    model.cancel_image(first);
    assert_eq!(get_exclusive(&model), None);
    run_steps(&mut model, 300, 50, 4, 0);
    assert!(model.log.get_metrics().checkpoint_count > 1);
}

#[test]
fn short_spare_file_is_removed() {
    let disk = MemoryFileSystem::new(0);
    write_batches(disk.clone(), true, 1).close().unwrap();
    let names = disk.list_files().unwrap();
    disk.open_file("wal-000077.log", 128).unwrap();
    open_log(disk.clone(), create_options(true, 2)).unwrap().0.flush_blocking().unwrap();
    assert_eq!(disk.list_files().unwrap(), names);
}

/// Frees a file while the allocation of another is pending, and then fills the active segment. Returns the
/// log, that allocation, and the numbers of the durable batches. One more batch waits.
fn create_log_with_pending_allocation(
    disk: &MemoryFileSystem,
) -> (WalWriter<MemoryFileSystem>, Maintenance<MemoryFileSystem>, Vec<u64>) {
    let (mut log, mut number) = (write_batches(disk.clone(), true, 1), 1);
    let mut is_in_first_segment = || {
        number += 1;
        sync_batch(&mut log, create_batch(number)).segment_number == 0
    };
    while is_in_first_segment() {}
    let first_number = number;
    disk.set_out_of_space(true);
    let mut write_batch = |log: &mut WalWriter<MemoryFileSystem>, switched: Vec<_>| {
        number += 1;
        append_batch(log, switched.into_iter().fold(create_batch(number), add_switch));
        if let Some(mut request) = log.poll_write() {
            let result = request.write_blocking();
            log.handle_completion(request, result).unwrap();
        }
    };
    while !log.needs_maintenance() {
        write_batch(&mut log, Vec::new());
    }
    let allocation = log.poll_maintenance().unwrap();
    let partitions = (0..PARTITION_TOTAL).map(PartitionId::from_index);
    write_batch(&mut log, partitions.collect());
    while !log.is_blocked() {
        write_batch(&mut log, Vec::new());
    }
    (log, allocation, Vec::from_iter(first_number..number))
}

#[test]
fn file_that_is_freed_during_a_failed_allocation_becomes_the_next_segment() {
    let disk = MemoryFileSystem::new(0);
    let (mut log, allocation, _) = create_log_with_pending_allocation(&disk);
    let byte_count = disk.get_byte_count();
    log.handle_maintenance(allocation.change_files()).unwrap_err();
    assert!(log.poll_write().is_none(), "the allocation has succeeded");
    log.flush_blocking().unwrap();
    assert!(disk.get_byte_count() >= byte_count, "the log has given up a part of its reserve");
}

#[test]
fn power_cut_after_a_failed_allocation_loses_no_batch() {
    for operation_count in 0..60 {
        for inject_failure in [MemoryFileSystem::fail_after, MemoryFileSystem::fail_once_after] {
            let disk = MemoryFileSystem::new(operation_count);
            let (mut log, allocation, mut expected) = create_log_with_pending_allocation(&disk);
            inject_failure(&disk, operation_count);
            log.handle_maintenance(allocation.change_files()).ok();
            if (0..3).any(|_| log.flush_blocking().is_ok()) {
                expected.push(expected.last().unwrap() + 1);
            }
            disk.lose_power();
            let numbers = read_numbers(&disk, true).unwrap();
            assert!(
                expected.iter().all(|number| numbers.contains(number)),
                "operation_count={operation_count}: {numbers:?} lacks some of {expected:?}"
            );
        }
    }
}
