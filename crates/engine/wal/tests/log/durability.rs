//! Power losses, disk failures and truncation.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use stampede_protocol::cluster_version::ClusterVersion;
use stampede_protocol::id::PartitionId;
use stampede_wal::{
    DiskBatch, LogOptions, Maintenance, MaintenanceResult, MemoryFileSystem, OsFileSystem,
    Recovery, SpaceSample, SyncReport, WalError, WalWriter,
};

use crate::support::*;

/// Interleaves the writes with the steps of the maintenance thread.
#[derive(Default)]
struct Syncer {
    maintenance: Option<Maintenance<MemoryFileSystem>>,
    result: Option<MaintenanceResult<MemoryFileSystem>>,
}

impl Syncer {
    fn sync_log(
        &mut self,
        log: &mut WalWriter<MemoryFileSystem>,
        rng: &mut SmallRng,
        report: impl FnMut(u16, SyncReport),
    ) -> Result<(), WalError> {
        while log.get_metrics().pending_bytes > 0 {
            let request = log.poll_write();
            let maintenance_result = self.advance_maintenance(log, rng);
            if let Some(mut request) = request {
                let result = request.write_blocking();
                log.handle_completion(request, result)?;
            }
            maintenance_result?;
        }
        log.drain_reports(1, report);
        Ok(())
    }

    fn advance_maintenance(
        &mut self,
        log: &mut WalWriter<MemoryFileSystem>,
        rng: &mut SmallRng,
    ) -> Result<(), WalError> {
        if rng.random_bool(0.2) {
            log.request_watermark();
        }
        while rng.random_bool(0.5) {
            if let Some(result) = self.result.take() {
                log.handle_maintenance(result)?;
            }
            self.result = self.maintenance.take().map(Maintenance::change_files);
            self.maintenance = log.poll_maintenance();
        }
        Ok(())
    }
}

/// A worker that writes consecutive batches and answers each checkpoint cycle.
struct Worker {
    rng: SmallRng,
    last_number: u64,
    durable_number: u64,
    /// Whether random samples make the log create and remove spare files.
    varies_space: bool,
    /// For each partition, the batches of its switches.
    checkpoints: [Vec<u64>; PARTITION_TOTAL],
}

impl Worker {
    /// Forgets the checkpoints that end after `last_number`, which a failure has lost. Returns the
    /// batch that the log must reach back to: the oldest start of a partition's newest checkpoint.
    fn recover_checkpoints(&mut self) -> u64 {
        let start_numbers = self.checkpoints.iter_mut().map(|checkpoints| {
            checkpoints.retain(|&number| number <= self.last_number);
            checkpoints.last().copied().unwrap_or(1)
        });
        start_numbers.min().unwrap()
    }

    fn run_until_failure(
        &mut self,
        log: &mut WalWriter<MemoryFileSystem>,
        disk: &MemoryFileSystem,
    ) {
        let (mut newest_report, mut next_partition) = (SyncReport::default(), PARTITION_TOTAL);
        let mut syncer = Syncer::default();
        loop {
            for _ in 0..self.rng.random_range(1..5) {
                self.last_number += 1;
                let mut batch = create_batch(self.last_number);
                if next_partition < PARTITION_TOTAL && self.rng.random_bool(0.3) {
                    batch = add_switch(batch, PartitionId::from_index(next_partition));
                    self.checkpoints[next_partition].push(self.last_number);
                    next_partition += 1;
                }
                append_batch(log, batch);
            }
            if self.varies_space && self.rng.random_bool(0.2) {
                let data_bytes = self.rng.random_range(0..3 * SEGMENT_BYTES);
                let capacity_bytes = self.rng.random_range(0..20 * SEGMENT_BYTES);
                log.update_space(SpaceSample {
                    data_bytes,
                    concurrent_bytes: data_bytes / 3,
                    capacity_bytes,
                    available_bytes: capacity_bytes,
                });
            }
            let result = syncer.sync_log(log, &mut self.rng, |_, report| {
                self.durable_number = report.sequence;
                if report.cycle_start_segment > newest_report.cycle_start_segment {
                    next_partition = 0;
                }
                newest_report = report;
            });
            if result.is_err() {
                if self.rng.random_bool(0.5) {
                    return;
                }
                disk.fail_after(self.rng.random_range(0..60));
            }
        }
    }
}

#[test]
fn no_durable_batch_is_lost_at_any_failure_point() {
    check_failure_points(false, u64::MAX);
}

#[test]
fn no_durable_batch_is_lost_while_the_spare_files_change() {
    check_failure_points(true, u64::MAX);
}

#[test]
fn no_durable_batch_is_lost_in_reopened_segments() {
    check_failure_points(true, 0);
}

fn check_failure_points(varies_space: bool, free_bytes: u64) {
    for seed in 0..300 {
        let disk = MemoryFileSystem::new(seed);
        let rng = SmallRng::seed_from_u64(seed);
        let checkpoints = Default::default();
        let mut worker =
            Worker { rng, last_number: 0, durable_number: 0, varies_space, checkpoints };
        for _ in 0..25 {
            disk.fail_after(worker.rng.random_range(0..250));
            match open_log(disk.clone(), create_options(true, worker.rng.random())) {
                Ok((mut log, numbers)) => {
                    assert!(numbers.is_sorted_by(|left, right| left + 1 == *right), "seed {seed}");
                    worker.last_number = numbers.last().copied().unwrap_or(0);
                    assert!(worker.last_number >= worker.durable_number, "seed {seed}");
                    assert!(numbers.first() <= Some(&worker.recover_checkpoints()), "seed {seed}");
                    // The server acts on whatever it has replayed.
                    worker.durable_number = worker.last_number;
                    if log.reopen_last_segment(free_bytes).is_err() {
                        disk.fail_after(worker.rng.random_range(0..30));
                    }
                    worker.run_until_failure(&mut log, &disk);
                }
                Err(error) => assert!(matches!(error, WalError::Io { .. }), "seed {seed}: {error}"),
            }
            // Otherwise only the process ends, and its unsynced writes stay at risk.
            if worker.rng.random_bool(0.7) {
                disk.lose_power();
            }
        }
    }
}

#[test]
fn checkpoints_bound_the_size_of_the_directory() {
    let disk = MemoryFileSystem::new(0);
    let (mut log, _) = open_log(disk.clone(), create_options(true, 1)).unwrap();
    for number in 1..=5000 {
        let partition = PartitionId::from_index(number as usize % PARTITION_TOTAL);
        let batch = create_batch(number);
        let batch = if log.is_checkpointing() { add_switch(batch, partition) } else { batch };
        sync_batch(&mut log, batch);
        assert!(disk.get_byte_count() < 12 * SEGMENT_BYTES as usize);
    }
    assert!(log.get_metrics().checkpoint_count > 100);
}

#[test]
fn partition_without_a_switch_prevents_any_truncation() {
    let disk = MemoryFileSystem::new(0);
    let mut log = write_batches(disk.clone(), true, 200);
    assert!(log.is_checkpointing());
    append_batch(&mut log, PartitionId::iterate_all(1).fold(create_batch(201), add_switch));
    log.close().unwrap();
    assert_eq!(read_numbers(&disk, true).unwrap(), Vec::from_iter(1..=201));
}

#[test]
fn each_switch_frees_the_segments_that_only_its_partition_needed() {
    let mut log = write_batches(MemoryFileSystem::new(0), true, 1);
    let mut first_segments = Vec::new();
    for (index, segment) in [(0, 2), (1, 5), (2, 9), (0, 9), (1, 9)] {
        while sync_batch(&mut log, create_batch(40)).segment_number < segment {}
        sync_batch(&mut log, add_switch(DiskBatch::default(), PartitionId::from_index(index)));
        let metrics = log.get_metrics();
        // The next segment may have been prepared.
        let live_count = (metrics.disk_bytes - metrics.spare_bytes) / SEGMENT_BYTES;
        first_segments.push((segment + 1).saturating_sub(live_count)..=segment + 2 - live_count);
    }
    let mut pairs = first_segments.iter().zip([0, 0, 2, 5, 9]);
    assert!(pairs.all(|(range, expected)| range.contains(&expected)), "{first_segments:?}");
}

#[test]
fn replay_omits_the_records_that_a_checkpoint_of_an_incomplete_cycle_has_replaced() {
    let disk = MemoryFileSystem::new(0);
    let mut log = write_batches(disk.clone(), true, 30);
    sync_batch(&mut log, add_switch(create_batch(31), PartitionId(1)));
    log.close().unwrap();
    for _ in 0..2 {
        let (mut log, numbers) = open_log(disk.clone(), create_options(true, 2)).unwrap();
        assert_eq!(numbers, Vec::from_iter(2..=31));
        log.close().unwrap();
    }
}

#[test]
fn a_final_checkpoint_counts_once_and_only_if_it_is_complete() {
    let disk = MemoryFileSystem::new(0);
    drop(write_batches(disk.clone(), false, 30));
    assert_eq!(read_numbers(&disk, false).unwrap(), NO_BATCHES);

    let result = write_batches(disk.clone(), false, 2).close();
    assert!(matches!(result, Err(WalError::IncompleteCheckpoint { missing_count: 1 })));
    assert_eq!(read_numbers(&disk, false).unwrap(), NO_BATCHES);

    write_batches(disk.clone(), false, 30).close().unwrap();
    disk.lose_power();
    assert_eq!(read_numbers(&disk, false).unwrap().len(), 30);
    disk.lose_power();
    assert_eq!(read_numbers(&disk, true).unwrap(), NO_BATCHES);
}

#[test]
fn a_server_can_switch_its_durability() {
    let disk = MemoryFileSystem::new(0);
    write_batches(disk.clone(), false, 30).close().unwrap();
    for is_durable in [true, true, false] {
        assert_eq!(read_numbers(&disk, is_durable).unwrap().len(), 30);
        disk.lose_power();
    }
    assert_eq!(read_numbers(&disk, true).unwrap(), NO_BATCHES);
}

#[test]
fn a_real_directory_is_locked_and_keeps_its_batches() {
    let parent = tempfile::tempdir().unwrap();
    let directory = parent.path().join("nested/data");
    let options = LogOptions::new(true, 1);
    let (mut log, _) = open_log(OsFileSystem::open(&directory).unwrap(), options).unwrap();
    assert!(matches!(OsFileSystem::open(&directory), Err(WalError::Locked(_))));
    for number in 1..=10_000 {
        append_batch(&mut log, create_batch(number));
        if number < 40 || number == 10_000 {
            log.flush_blocking().unwrap();
        }
    }
    drop(log);
    let (_, numbers) = open_log(OsFileSystem::open(&directory).unwrap(), options).unwrap();
    assert_eq!(numbers, Vec::from_iter(1..=10_000));
}

#[test]
fn start_that_fails_at_any_operation_keeps_the_final_checkpoint() {
    let original = MemoryFileSystem::new(0);
    write_batches(original.clone(), false, 5).close().unwrap();
    for operation_count in 0.. {
        let disk = original.duplicate();
        disk.fail_once_after(operation_count);
        if read_numbers(&disk, false).is_ok() {
            // Reading a mirrored file tolerates one error, and so does removing the segments.
            if operation_count > 100 { break } else { continue }
        }
        assert_eq!(
            read_numbers(&disk, false).unwrap(),
            [1, 2, 3, 4, 5],
            "operation {operation_count}"
        );
    }
}

#[test]
fn rollback_keeps_the_final_checkpoint_after_a_persistent_failure_at_any_operation() {
    for seed in 0..20 {
        let original = MemoryFileSystem::new(seed);
        write_batches(original.clone(), false, 5).close().unwrap();
        for operation_count in 0.. {
            let disk = original.duplicate();
            let mut recovery = Recovery::open(disk.clone(), create_options(false, 2)).unwrap();
            recovery.replay(drop).unwrap();
            disk.fail_after(operation_count);
            let Err(error) = recovery.finish() else { break };
            if let Some(mut rollback) = error.rollback {
                rollback.write_manifest().unwrap_err();
                disk.set_failing(false);
                rollback.write_manifest().unwrap();
            }
            disk.lose_power();
            let numbers = read_numbers(&disk, false).unwrap();
            assert_eq!(numbers, [1, 2, 3, 4, 5], "seed {seed}, operation {operation_count}");
        }
    }
}

#[test]
#[should_panic = "the checkpoint is lost"]
fn start_that_is_killed_before_its_rollback_keeps_the_final_checkpoint() {
    let original = MemoryFileSystem::new(0);
    write_batches(original.clone(), false, 5).close().unwrap();
    for operation_count in 0..100 {
        let disk = original.duplicate();
        disk.fail_after(operation_count);
        if read_numbers(&disk, false).is_err() {
            disk.set_failing(false);
            assert_eq!(read_numbers(&disk, false).unwrap().len(), 5, "the checkpoint is lost");
        }
    }
}

#[test]
fn cluster_record_replaces_none_of_a_higher_version() {
    let disk = MemoryFileSystem::new(0);
    let mut log = write_batches(disk.clone(), true, 1);
    for (number, version) in [(2, 2), (3, 1)] {
        let (cluster_record, cluster_version) =
            (Some(vec![version]), ClusterVersion(version.into()));
        sync_batch(&mut log, DiskBatch { cluster_record, cluster_version, ..create_batch(number) });
    }
    let recovery = Recovery::open(disk, create_options(true, 2)).unwrap();
    assert_eq!(recovery.get_cluster_record(), Some(&[2][..]));
}
