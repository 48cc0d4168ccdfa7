//! The reserve of spare files, on a file system that another user fills.

use stampede_protocol::frame::write_frame;
use stampede_protocol::id::PartitionId;
use stampede_wal::{
    DiskBatch, EncodedBatch, LogOptions, Maintenance, MemoryFileSystem, Recovery, SpaceSample,
    SyncReport, WalWriter,
};

use crate::support::*;

const RECORD_BYTES: u64 = 400;

/// A worker with `data_bytes` in one partition. During a cycle, two of three batches are checkpoint.
struct Worker {
    log: WalWriter<MemoryFileSystem>,
    data_bytes: u64,
    free_bytes: u64,
}

impl Worker {
    fn start(disk: &MemoryFileSystem, data_bytes: u64, free_bytes: u64) -> Self {
        let mut recovery = Recovery::open(disk.clone(), create_options(true, 1)).unwrap();
        recovery.replay(drop).unwrap();
        Self { log: recovery.finish().unwrap(), data_bytes, free_bytes }
    }

    /// Writes `batch_count` batches, and completes each cycle that starts meanwhile.
    fn write_batches(&mut self, batch_count: u64) {
        for _ in 0..batch_count {
            let report = self.write_batch(Vec::new());
            if self.log.is_checkpointing() {
                for _ in 0..self.data_bytes / RECORD_BYTES * 3 / 2 {
                    self.write_batch(Vec::new());
                }
                self.write_batch(vec![(PartitionId::SYSTEM, report.segment_number)]);
            }
        }
    }

    fn write_batch(&mut self, checkpoints: Vec<(PartitionId, u64)>) -> SyncReport {
        let capacity_bytes = self.log.get_metrics().disk_bytes + self.free_bytes;
        self.log.update_space(SpaceSample {
            data_bytes: self.data_bytes,
            capacity_bytes,
            available_bytes: capacity_bytes,
        });
        let cluster_record = Some(Vec::new());
        let mut batch =
            DiskBatch { checkpoints, cluster_record, partition_total: 1, ..DiskBatch::default() };
        write_frame(&mut batch.records, PartitionId::SYSTEM, &"x".repeat(RECORD_BYTES as usize));
        sync_batch(&mut self.log, batch)
    }
}

#[test]
fn log_continues_and_restarts_when_the_file_system_fills_at_any_point() {
    for data_bytes in [0, SEGMENT_BYTES / 3, SEGMENT_BYTES, 7 * SEGMENT_BYTES] {
        for batch_count in 1..100 {
            let disk = MemoryFileSystem::new(batch_count);
            let mut worker = Worker::start(&disk, data_bytes, 1 << 30);
            worker.write_batches(batch_count);
            disk.set_out_of_space(true);
            worker.free_bytes = 0;
            for restart_index in 0..6 {
                worker.write_batches(batch_count * restart_index % 23);
                disk.lose_power();
                worker = Worker::start(&disk, data_bytes, 0);
            }
            worker.write_batches(200);
            assert!(worker.log.get_metrics().checkpoint_count > 0);
        }
    }
}

#[test]
fn idle_log_completes_a_cycle_after_each_restart_on_a_full_file_system() {
    let disk = MemoryFileSystem::new(0);
    Worker::start(&disk, 0, 1 << 30).write_batches(1);
    disk.set_out_of_space(true);
    for _ in 0..10 {
        let mut worker = Worker::start(&disk, 0, 0);
        // The first write of a server precedes its first sample.
        sync_batch(&mut worker.log, DiskBatch { partition_total: 1, ..create_batch(0) });
        worker.write_batches(1);
    }
}

#[test]
fn log_without_a_spare_file_continues_in_the_unused_ends_of_its_segments() {
    let disk = MemoryFileSystem::new(0);
    let options = LogOptions { segment_bytes: 16 * SEGMENT_BYTES, ..create_options(true, 1) };
    for number in 1..=20 {
        disk.set_out_of_space(number > 2);
        let (mut log, numbers) = open_log(disk.clone(), options).unwrap();
        assert_eq!(numbers, Vec::from_iter(1..number));
        append_batch(&mut log, create_batch(number));
        assert!((0..5).any(|_| log.flush_blocking().is_ok()), "no space for batch {number}");
        disk.lose_power();
    }
}

#[test]
fn log_without_free_space_starts_a_cycle_in_the_segment_in_which_the_last_one_ended() {
    let options = LogOptions { segment_bytes: 16 * SEGMENT_BYTES, ..create_options(true, 1) };
    let (mut log, _) = open_log(MemoryFileSystem::new(0), options).unwrap();
    log.update_space(SpaceSample { data_bytes: 0, capacity_bytes: 0, available_bytes: 0 });
    let mut write_batch = |checkpoints| {
        sync_batch(&mut log, DiskBatch { checkpoints, partition_total: 1, ..create_batch(0) })
    };
    while write_batch(Vec::new()).segment_number < 2 {}
    let mut report = write_batch(vec![(PartitionId::SYSTEM, 1)]);
    while report.cycle_start_segment == 1 {
        report = write_batch(Vec::new());
    }
    assert_eq!(report.cycle_start_segment, 2);
}

#[test]
fn log_whose_segments_fill_the_file_system_starts() {
    let disk = MemoryFileSystem::new(0);
    let mut log = write_batches(disk.clone(), true, 40);
    disk.set_out_of_space(true);
    let can_write = |log: &mut WalWriter<MemoryFileSystem>| {
        append_batch(log, create_batch(0));
        (0..9).any(|_| log.flush_blocking().is_ok())
    };
    while can_write(&mut log) {}
    let (mut log, _) = open_log(disk, create_options(true, 2)).unwrap();
    assert!(can_write(&mut log), "no space after the start");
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
    let mut write_batch = |log: &mut WalWriter<MemoryFileSystem>, checkpoints| {
        number += 1;
        append_batch(log, DiskBatch { checkpoints, ..create_batch(number) });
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
    write_batch(&mut log, partitions.map(|partition| (partition, 1)).collect());
    while !log.is_blocked() {
        write_batch(&mut log, Vec::new());
    }
    (log, allocation, Vec::from_iter(first_number..number))
}

#[test]
fn file_that_is_freed_during_a_failed_allocation_prevents_the_truncation() {
    let disk = MemoryFileSystem::new(0);
    let (mut log, allocation, _) = create_log_with_pending_allocation(&disk);
    let byte_count = disk.get_byte_count();
    let result = log.handle_maintenance(allocation.change_files());
    assert!(log.poll_write().is_none(), "the allocation has succeeded");
    log.flush_blocking().unwrap();
    assert!(disk.get_byte_count() >= byte_count, "the log has given up a part of its reserve");
    result.unwrap();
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

#[test]
fn files_are_removed_after_the_data_shrinks() {
    let disk = MemoryFileSystem::new(0);
    let mut worker = Worker::start(&disk, 10 * SEGMENT_BYTES, 1 << 30);
    worker.write_batches(200);
    assert!(disk.get_byte_count() as u64 > 40 * SEGMENT_BYTES);
    disk.set_out_of_space(true);
    worker = Worker::start(&disk, 0, 0);
    worker.write_batches(10);
    assert!((disk.get_byte_count() as u64) < 10 * SEGMENT_BYTES);
}

#[test]
fn reserve_holds_a_fetched_image_and_the_checkpoint_after_its_failure() {
    check_fetch_within_reserve(0);
}

#[test]
#[should_panic = "no space for a fetch"]
fn reserve_holds_a_fetched_image_beside_uncommitted_entries() {
    check_fetch_within_reserve(SEGMENT_BYTES / 2);
}

fn check_fetch_within_reserve(unstable_bytes: u64) {
    for data_bytes in (SEGMENT_BYTES / 2..6 * SEGMENT_BYTES).step_by(100) {
        let mut worker = Worker::start(&MemoryFileSystem::new(0), data_bytes, 1 << 30);
        worker.write_batch(Vec::new());
        worker.free_bytes = 0;
        let batch = DiskBatch { unstable_bytes, ..DiskBatch::default() };
        worker.log.append_batch(1, EncodedBatch::new(batch));
        while !worker.log.compute_pressure(0).is_space_exhausted {
            worker.write_batch(Vec::new());
        }
        let metrics = worker.log.get_metrics();
        // A cycle leaves its checkpoint, and the segment in which that began.
        let min_bytes = SEGMENT_BYTES + 2 * data_bytes;
        assert!(
            metrics.synced_bytes > min_bytes + RECORD_BYTES
                && metrics.synced_bytes + data_bytes <= metrics.disk_bytes,
            "no space for a fetch and a checkpoint of data_bytes={data_bytes}: {metrics:?}"
        );
    }
}
