//! Both backends, with failing disks and refused writes.

use std::sync::mpsc;

use io_uring::IoUring;
use stampede_protocol::frame::write_frame;
use stampede_protocol::id::PartitionId;
use stampede_wal::{ImageChunk, ImageEvent, LogOptions, MemoryFileSystem, Recovery, SpaceSample};

use super::*;

const BATCH_COUNT: u64 = 60;

/// The batch has one record, of the partition `sequence`.
fn create_batch(sequence: u64) -> EncodedBatch {
    let cluster_record = (sequence == 1).then(Vec::new);
    let mut batch = DiskBatch { sequence, cluster_record, ..DiskBatch::default() };
    write_frame(
        &mut batch.records,
        PartitionId(sequence as u16),
        &"x".repeat(100 * sequence as usize),
    );
    EncodedBatch::new(batch)
}

/// Ends the disk threads, also when an assertion fails.
struct CloseGuard<'a, F: FileSystem>(&'a DiskQueue<F>);

impl<F: FileSystem> Drop for CloseGuard<'_, F> {
    fn drop(&mut self) {
        self.0.close();
    }
}

/// Runs `test` on a disk that refuses writes. It receives the worker index and sequence of each report.
fn test_failing_disk(
    queue: DiskQueue<MemoryFileSystem>,
    test: impl FnOnce(&DiskQueue<MemoryFileSystem>, &MemoryFileSystem, &mpsc::Receiver<(u16, u64)>),
) {
    let file_system = MemoryFileSystem::new(1);
    let mut recovery = Recovery::open(file_system.clone(), LogOptions::new(true, 1)).unwrap();
    recovery.replay(drop).unwrap();
    let log = recovery.finish().unwrap();
    file_system.set_failing(true);
    let (sender, reports) = mpsc::channel();
    let report = |index, synced: SyncReport| sender.send((index, synced.sequence)).unwrap();
    queue.open_log(log, 2);
    std::thread::scope(|scope| {
        scope.spawn(|| queue.run_disk_thread(Result::unwrap, report));
        test(CloseGuard(&queue).0, &file_system, &reports);
    });
}

#[test]
fn batch_is_reported_only_after_a_failing_disk_recovers() {
    test_failing_disk(DiskQueue::new(0), |queue, file_system, reports| {
        queue.submit(1, create_batch(7));
        while queue.lock_status().error.is_none() {
            std::thread::yield_now();
        }
        assert!(reports.try_recv().is_err());
        assert_eq!(queue.check_health(Duration::MAX), Ok(()));
        file_system.set_failing(false);
        assert_eq!(reports.recv(), Ok((1, 7)));
        assert_eq!(queue.get_backlog_bytes(), 0);
    });
}

#[test]
fn failing_image_write_abandons_the_disk_without_a_backlog() {
    test_failing_disk(DiskQueue::new(0), |queue, file_system, reports| {
        let submit_chunk = |sequence| {
            let (partition, records) = (PartitionId(0), vec![0; 100].into());
            let chunk = ImageChunk { partition, image_id: 1, sequence, records };
            let image_events = vec![ImageEvent::Chunk(chunk)];
            let batch = DiskBatch { sequence, image_events, ..DiskBatch::default() };
            queue.submit(0, EncodedBatch::new(batch));
        };
        file_system.set_failing(false);
        submit_chunk(1);
        reports.recv().unwrap();
        let timeout = 3 * HEALTH_CHECK_INTERVAL;
        while queue.lock_status().log.synced_image_bytes == 0 {
            std::thread::yield_now();
        }
        (0..10).for_each(|_| queue.check_health(timeout).unwrap());
        file_system.set_failing(true);
        submit_chunk(2);
        assert_eq!(queue.get_backlog_bytes(), 0);
        let mut results = (0..1000).map(|_| {
            std::thread::sleep(HEALTH_CHECK_INTERVAL);
            queue.check_health(timeout)
        });
        assert!(results.any(|result| result.is_err()));
    });
}

#[test]
fn backlog_above_the_limit_abandons_the_disk() {
    test_failing_disk(
        DiskQueue { backlog_limit_bytes: 2560, ..DiskQueue::new(0) },
        |queue, _, _| {
            (1..10).for_each(|_| queue.submit(0, create_batch(10)));
            assert_eq!(queue.get_backlog_bytes(), 3 * create_batch(10).get_stored_bytes() as u64);
            assert!(queue.check_health(Duration::MAX).unwrap_err().contains("backlog"));
        },
    );
}

/// Returns a stalled queue without threads, whose batch waits for a segment on a full file system.
fn create_full_queue(file_system: &MemoryFileSystem) -> DiskQueue<MemoryFileSystem> {
    let open_log = || {
        let options = LogOptions { segment_bytes: 64 << 10, ..LogOptions::new(true, 1) };
        let mut recovery = Recovery::open(file_system.clone(), options).unwrap();
        recovery.replay(drop).unwrap();
        recovery.finish().unwrap()
    };
    let mut log = open_log();
    log.append_batch(0, create_batch(1));
    log.close().unwrap();
    file_system.set_out_of_space(true);
    let (queue, mut log) = (DiskQueue::new(0), open_log());
    log.update_space(SpaceSample {
        data_bytes: 0,
        concurrent_bytes: 0,
        capacity_bytes: 0,
        available_bytes: 0,
    });
    queue.open_log(log, 1);
    queue.submit(0, create_batch(2000));
    (0..10).for_each(|_| queue.check_progress(Duration::MAX).unwrap());
    queue
}

/// Does one step of the maintenance thread, and returns whether it has succeeded.
fn run_maintenance_step(queue: &DiskQueue<MemoryFileSystem>) -> bool {
    let mut log = queue.lock_log();
    let result = log.writer.poll_maintenance().unwrap().change_files();
    let result = log.writer.handle_maintenance(result);
    let is_ok = result.is_ok();
    queue.lock_status().record_maintenance(result, true, log.writer.get_metrics());
    queue.unlock_log(log);
    is_ok
}

#[test]
fn stalled_log_limits_and_blocks_the_primaries_only_while_it_lacks_space() {
    let queue = create_full_queue(&MemoryFileSystem::new(1));
    let get_limits = || (queue.get_pressure().credit_bytes, queue.get_pressure().is_blocked);
    assert_eq!(get_limits(), (0, true));
    let mut log = queue.lock_log();
    let (capacity_bytes, available_bytes) = (1 << 30, 1 << 30);
    log.writer.update_space(SpaceSample {
        data_bytes: 0,
        concurrent_bytes: 0,
        capacity_bytes,
        available_bytes,
    });
    queue.unlock_log(log);
    assert_eq!(get_limits(), (u32::MAX, false));
}

#[test]
fn maintenance_is_delayed_only_after_a_failure() {
    let file_system = MemoryFileSystem::new(1);
    let queue = create_full_queue(&file_system);
    for is_ok in [false, false, true] {
        file_system.set_out_of_space(!is_ok);
        assert_eq!(run_maintenance_step(&queue), is_ok);
        assert_eq!(queue.lock_status().take_failure(), !is_ok);
    }
}

struct TestDisk {
    queue: DiskQueue,
    durable_sequence: AtomicU64,
}

impl TestDisk {
    fn record_report(&self, report: SyncReport) {
        self.durable_sequence.fetch_max(report.sequence, Ordering::Relaxed);
    }

    fn wait_until_durable(&self, ring: &mut DiskRing, sequence: u64) {
        while self.start_ring_write(ring, sequence) {
            ring.wait_for_write(&self.queue, |_, report| self.record_report(report));
        }
    }

    /// Starts a write of the batch `sequence`. Returns false if the write thread has done it instead.
    fn start_ring_write(&self, ring: &mut DiskRing, sequence: u64) -> bool {
        while !ring.is_writing() && self.durable_sequence.load(Ordering::Relaxed) < sequence {
            ring.start_write(&self.queue);
            std::thread::yield_now();
        }
        ring.is_writing()
    }
}

/// Submits [`BATCH_COUNT`] batches and calls `sync_batch` with the sequence of each. Checks that a
/// replay yields each batch once, and returns the number of segments. Returns `None` where io_uring
/// is unavailable.
fn write_log(
    segment_bytes: u64,
    mut sync_batch: impl FnMut(&mut DiskRing, &TestDisk, u64),
) -> Option<usize> {
    let directory = tempfile::tempdir().unwrap();
    let open_directory = || {
        let options = LogOptions { segment_bytes, ..LogOptions::new(true, 1) };
        Recovery::open(OsFileSystem::open(directory.path()).unwrap(), options).unwrap()
    };
    let mut recovery = open_directory();
    recovery.replay(drop).unwrap();
    let log =
        Some(recovery.finish().unwrap()).filter(|log| ring::probe_support(log.get_features()))?;
    let poll = mio::Poll::new().unwrap();
    let mut ring = DiskRing::new(poll.registry()).unwrap();
    let disk = TestDisk { queue: DiskQueue::new(0), durable_sequence: AtomicU64::new(0) };
    disk.queue.open_log(log, 1);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            disk.queue
                .run_disk_thread(Result::unwrap, |_, report| disk.record_report(report))
                .unwrap()
        });
        let _guard = CloseGuard(&disk.queue);
        for sequence in 1..=BATCH_COUNT {
            disk.queue.submit(0, create_batch(sequence));
            sync_batch(&mut ring, &disk, sequence);
        }
        disk.wait_until_durable(&mut ring, BATCH_COUNT);
    });
    assert_eq!(disk.queue.get_backlog_bytes(), 0);
    drop(disk);
    let mut sequences = Vec::new();
    let mut segment_count = 0;
    let collect_sequences = |segment: std::sync::Arc<stampede_wal::Segment>| {
        sequences.extend(segment.iterate_records().map(|record| u64::from(record.partition.0)));
        segment_count += 1;
    };
    open_directory().replay(collect_sequences).unwrap();
    assert_eq!(sequences, Vec::from_iter(1..=BATCH_COUNT));
    Some(segment_count)
}

#[test]
fn ring_and_write_thread_write_one_ordered_log_across_segments() {
    let segment_count = write_log(64 << 10, |ring, disk, sequence| {
        ring.start_write(&disk.queue);
        // The other batches are queued while a write is in progress.
        if sequence % 3 == 0 {
            disk.wait_until_durable(ring, sequence);
        }
    });
    assert!(segment_count.is_none_or(|count| count >= 3));
}

#[test]
fn refused_submission_is_repeated_by_a_later_poll() {
    let mut refusal_count = 0;
    let segment_count = write_log(1 << 20, |ring, disk, sequence| {
        // The kernel refuses every submission to a disabled ring.
        ring.ring = IoUring::builder().setup_r_disabled().build(ring::MAX_ENTRY_COUNT).unwrap();
        let is_refused = disk.start_ring_write(ring, sequence);
        ring.poll_completion(&disk.queue, |_, report| disk.record_report(report));
        assert_eq!(ring.is_writing(), is_refused);
        refusal_count += usize::from(is_refused);
        ring.ring.submitter().register_enable_rings().unwrap();
        ring.poll_completion(&disk.queue, |_, report| disk.record_report(report));
        assert!(ring.ring.submission().is_empty());
        disk.wait_until_durable(ring, sequence);
    });
    assert!(segment_count.is_none() || refusal_count > 0);
}

#[test]
fn failed_or_short_write_is_repeated_by_the_write_thread() {
    for result in [512, -libc::EAGAIN, -libc::EIO] {
        let mut failure_count = 0;
        let segment_count = write_log(1 << 20, |ring, disk, sequence| {
            if sequence % 2 == 0 && failure_count < 3 && disk.start_ring_write(ring, sequence) {
                while ring.poll_result().is_none() {
                    ring.ring.submit_and_wait(1).ok();
                }
                let mut is_reported = false;
                ring.handle_completion(result, &disk.queue, |_, _| is_reported = true);
                assert!(!is_reported, "result {result} counts as durable");
                failure_count += 1;
            }
            disk.wait_until_durable(ring, sequence);
        });
        let Some(segment_count) = segment_count else { return };
        assert_eq!(failure_count, 3);
        // The content of a file is unknown after an error, so only that ends the segment.
        assert_eq!(segment_count > failure_count, result == -libc::EIO, "result {result}");
    }
}

#[test]
fn ring_requests_a_full_sync_which_no_kernel_skips() {
    assert_eq!(ring::WRITE_FLAGS & libc::RWF_SYNC, libc::RWF_SYNC);
}
