//! Images and their switches under power losses, disk failures and damage (R45).

use rand::Rng;
use stampede_wal::{FileSystem, MemoryFileSystem, WalError};

use crate::model::*;

/// Interleaves changes with the steps of the three writers, until an error that is taken for a crash.
fn run_until_failure(model: &mut Model, disk: &MemoryFileSystem) {
    let (mut images, mut request, mut write, mut maintenance) = (Vec::new(), None, None, None);
    for _ in 0..3000 {
        let (index, record_count) =
            (model.rng.random_range(0..PARTITION_COUNT), model.rng.random_range(0..40));
        let mut result = Ok(());
        match model.rng.random_range(0..16) {
            0 | 1 => model.append_records(index, record_count / 4),
            2 if images.len() < 3 => images.push(model.append_image(index, record_count)),
            3 if !images.is_empty() => {
                let image = images.swap_remove(index % images.len());
                if record_count < 8 {
                    model.cancel_image(image)
                } else {
                    model.switch_to_image(image)
                }
            }
            4 if index == 0 => {
                model.sample_space(record_count, record_count as u64 % 8 * FILE_BYTES)
            }
            5 => model.log.request_watermark(),
            6..9 => match request.take() {
                None => request = model.log.poll_write(),
                Some(mut request) => {
                    let written = request.write_blocking();
                    result = model.log.handle_completion(request, written);
                }
            },
            9..12 => match write.take() {
                None => write = model.log.poll_image_write(),
                Some(mut write) => {
                    let written = write.write_blocking();
                    result = model.log.handle_image_write(write, written);
                }
            },
            12..15 => match maintenance.take() {
                None => maintenance = model.log.poll_maintenance(),
                Some(maintenance) => {
                    result = model.log.handle_maintenance(maintenance.change_files())
                }
            },
            _ => model.receive_reports(),
        }
        if result.is_err() {
            if model.rng.random_bool(0.5) {
                return;
            }
            disk.fail_after(model.rng.random_range(0..60));
        }
    }
}

#[test]
fn each_failure_point_leaves_the_contents_after_a_batch_that_is_not_before_the_last_durable_one() {
    let mut image_count = 0;
    for seed in 0..100 {
        let (disk, mut valid_contents) = (MemoryFileSystem::new(seed), vec![Contents::default()]);
        for start_seed in 100 * seed..100 * seed + 20 {
            disk.fail_after(start_seed * 7919 % 400);
            match Model::open(&disk, start_seed) {
                Ok(mut model) => {
                    assert!(
                        valid_contents.contains(model.get_contents()),
                        "start_seed={start_seed}"
                    );
                    image_count += u32::from(model.log.get_metrics().image_bytes > 0);
                    run_until_failure(&mut model, &disk);
                    model.receive_reports();
                    valid_contents = model.history.split_off(model.report.sequence as usize);
                }
                Err(error) => assert!(
                    matches!(error, WalError::Io { .. }),
                    "start_seed={start_seed}: {error}"
                ),
            }
            // Otherwise only the process ends, and its unsynced writes stay at risk.
            if start_seed % 3 > 0 {
                disk.lose_power();
            }
        }
    }
    assert!(image_count > 1000, "only {image_count} starts loaded an image");
}

#[test]
fn no_batch_waits_for_the_write_of_an_image() {
    let disk = MemoryFileSystem::new(0);
    let mut model = Model::open(&disk, 0).unwrap();
    model.write_checkpoint(0, 10);
    let image = model.append_image(0, 10);
    let _stalled_write = model.log.poll_image_write().unwrap();
    model.append_records(1, 1);
    model.switch_to_image(image);
    model.flush_log();
    disk.lose_power();
    assert_eq!(Model::open(&disk, 1).unwrap().get_contents(), model.get_contents());
}

/// Returns a directory in which each partition has an image, in reused blocks, and later records.
fn create_disk() -> (MemoryFileSystem, MemoryFileSystem, Contents) {
    let disk = MemoryFileSystem::new(0);
    let (mut model, mut old_disk) = (Model::open(&disk, 0).unwrap(), None);
    for _ in 0..3 {
        (0..PARTITION_COUNT).for_each(|index| model.write_checkpoint(index, 12));
        old_disk.get_or_insert_with(|| disk.duplicate());
    }
    for index in 0..PARTITION_COUNT {
        model.append_records(index, 1);
        model.flush_log();
    }
    (disk, old_disk.unwrap(), model.get_contents().clone())
}

/// Checks that each partition is whole, or is reported and has no record of its image. Returns how many are not whole.
fn count_damaged_partitions(disk: &MemoryFileSystem, expected: &Contents) -> usize {
    let mut recovery = open_recovery(disk, 1).unwrap();
    let results = Vec::from_iter((0..3).map(|_| read_contents(&mut recovery)));
    let contents = results[2].as_ref().unwrap();
    let damaged = Vec::from_iter(
        contents.iter().zip(expected).filter(|(actual, expected)| actual != expected),
    );
    assert!(damaged.is_empty() || matches!(results[0], Err(WalError::Damaged { .. })));
    assert!(
        damaged.iter().all(|(actual, expected)| actual.len() <= 1 && expected.ends_with(actual))
    );
    damaged.len()
}

#[test]
fn any_flipped_bit_costs_at_most_one_partition_and_is_then_reported() {
    let ((original, _, expected), mut damaged_count) = (create_disk(), 0);
    for name in original.list_files().unwrap() {
        for offset in (0..original.get_file_length(&name).unwrap() as usize).step_by(3) {
            let disk = original.duplicate();
            disk.edit_file(&name, |content| content[offset] ^= 1 << (offset % 8)).unwrap();
            let count = count_damaged_partitions(&disk, &expected);
            assert!(count <= 1, "offset {offset} of {name} cost {count} partitions");
            damaged_count += count;
        }
    }
    assert!(damaged_count > 7000, "damaged_count={damaged_count}");
}

#[test]
fn missing_truncated_or_outdated_image_file_is_reported() {
    let (original, old_disk, expected) = create_disk();
    let name = "wal-000001.log";
    let mut old_content = Vec::new();
    old_disk.edit_file(name, |content| old_content = content.clone()).unwrap();
    let disks = [(); 3].map(|()| original.duplicate());
    disks[0].remove_file(name).unwrap();
    disks[1].edit_file(name, |content| content.truncate(4096)).unwrap();
    disks[2].edit_file(name, |content| *content = old_content).unwrap();
    for disk in disks {
        assert!((1..PARTITION_COUNT).contains(&count_damaged_partitions(&disk, &expected)));
    }
}

#[test]
fn loss_of_a_switch_that_the_manifest_lists_is_reported() {
    let disk = MemoryFileSystem::new(0);
    let mut model = Model::open(&disk, 0).unwrap();
    model.append_records(0, 1);
    model.flush_log();
    let (name, mut old_content) = ("wal-000001.log", Vec::new());
    disk.edit_file(name, |content| old_content = content.clone()).unwrap();
    model.write_checkpoint(0, 0);
    // The file for this image is prepared with a save of the manifest.
    model.write_checkpoint(1, 1);
    disk.edit_file(name, |content| *content = old_content).unwrap();
    disk.edit_file("watermark", |content| content.fill(0)).unwrap();
    assert!(matches!(Model::open(&disk, 1), Err(WalError::Damaged { .. })));
}

#[test]
fn switch_that_an_earlier_start_could_not_read_is_reported() {
    let disk = MemoryFileSystem::new(0);
    let mut model = Model::open(&disk, 0).unwrap();
    (0..2).for_each(|index| model.append_records(index, 1));
    model.flush_log();
    let image = model.append_image(0, 6);
    model.flush_log();
    let switch_offset = model.log.get_metrics().synced_bytes as usize;
    model.switch_to_image(image);
    model.flush_log();
    model.append_records(0, 1);
    model.flush_log();
    let expected = model.get_contents();
    let toggle_damage =
        || disk.edit_file("wal-000001.log", |content| content[switch_offset] ^= 1).unwrap();
    toggle_damage();
    let mut recovery = open_recovery(&disk, 1).unwrap();
    assert!(matches!(read_contents(&mut recovery), Err(WalError::Damaged { .. })));
    read_contents(&mut recovery).unwrap();
    recovery.finish().map_err(WalError::from).unwrap();
    toggle_damage();
    assert_eq!(count_damaged_partitions(&disk, expected), 1);
}
