use stampede_protocol::frame::{decode, write_frame};
use stampede_protocol::id::PartitionId;
use stampede_wal::{BlockBuffer, MemoryFileSystem, Recovery};

use super::*;

const FIXTURE_DIRECTORY: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../../stampede/tests/fixtures");

fn create_options() -> LogOptions {
    LogOptions { segment_bytes: 1 << 16, ..LogOptions::new(true, 1) }
}

fn write_file(disk: &MemoryFileSystem, name: &str, content: &[u8]) {
    let mut blocks = BlockBuffer::default();
    blocks.extend_from_slice(content);
    blocks.set_length(content.len().next_multiple_of(MemoryFileSystem::BLOCK_BYTES));
    blocks[content.len()..].fill(0);
    raw::write_file(disk, name, &blocks).unwrap();
}

fn replay_records(disk: &MemoryFileSystem) -> Result<Vec<(PartitionId, Vec<u8>)>, WalError> {
    let (mut recovery, mut records) = (Recovery::open(disk.clone(), create_options())?, Vec::new());
    recovery.replay(|segment| {
        records
            .extend(segment.iterate_records().map(|record| (record.partition, record.body.into())));
    })?;
    Ok(records)
}

/// Cuts the power after each number of file operations, and returns the records that every repetition yields.
fn convert_with_power_losses(
    disk: &MemoryFileSystem,
    is_format_3: bool,
) -> Vec<(PartitionId, Vec<u8>)> {
    assert!(replay_records(disk).is_err(), "the log must refuse an unconverted directory");
    let converted = disk.duplicate();
    convert_directory(&converted, &create_options()).unwrap();
    let expected = replay_records(&converted).unwrap();
    for operation_count in 0.. {
        let disk = disk.duplicate();
        disk.fail_after(operation_count);
        let is_complete = convert_directory(&disk, &create_options()).is_ok();
        disk.lose_power();
        disk.set_failing(false);
        assert_eq!(convert_directory(&disk, &create_options()).unwrap(), is_format_3);
        assert_eq!(replay_records(&disk).unwrap(), expected, "after {operation_count} operations");
        if is_complete {
            assert!(operation_count > 8);
            break;
        }
    }
    expected
}

#[test]
fn format_3_survives_a_power_loss_at_every_step() {
    let disk = MemoryFileSystem::new(1);
    for entry in std::fs::read_dir(format!("{FIXTURE_DIRECTORY}/format-3/data")).unwrap() {
        let entry = entry.unwrap();
        let (name, content) =
            (entry.file_name().into_string().unwrap(), std::fs::read(entry.path()).unwrap());
        write_file(&disk, &name, &content);
    }
    assert!(convert_with_power_losses(&disk, true).len() > 20);
}

#[test]
fn fragments_become_segments_and_keep_the_order_of_their_records() {
    let disk = MemoryFileSystem::new(1);
    let create_segment = |file_number: u64, numbers: &[u64]| {
        let encode_group = |&number: &u64| {
            let mut records = Vec::new();
            [0, 1].into_iter().for_each(|id| write_frame(&mut records, PartitionId(id), &number));
            (number, records)
        };
        let content = raw::encode_segment::<MemoryFileSystem>(7, numbers.iter().map(encode_group));
        write_file(&disk, &raw::format_segment_name(file_number), &content);
        SegmentEntry { file_number, marker: 7, length: content.len() as u64 }
    };
    let seal_segment = |entry, end_group| SealedSegment { entry, end_group, has_frames: false };
    let create_fragment = |file_number, first_group, end_group| Fragment {
        entry: create_segment(file_number, &[first_group]),
        first_group,
        end_group,
    };
    // The third segment has no group of its own, and partition 1 does not need the first one.
    let segments = [(1, &[0, 1][..], 9), (2, &[9], 10), (3, &[], 300)];
    let mut obsolete_segment_counts = vec![0; 3];
    obsolete_segment_counts[PartitionId(1).to_index()] = 1;
    let manifest = Manifest {
        sealed_segments: Vec::from(segments.map(|(file_number, numbers, end_group)| {
            seal_segment(create_segment(file_number, numbers), end_group)
        })),
        fragments: vec![
            create_fragment(4, 2, 3),
            create_fragment(5, 3, 9),
            create_fragment(6, 10, 300),
        ],
        obsolete_segment_counts,
        ..Manifest::default()
    };
    let (manifest_file, _) = ManifestFile::open(&disk, &create_options()).unwrap();
    Conversion { file_system: &disk, manifest_file, manifest, seed: 0 }.write_manifest().unwrap();
    let cluster_file = std::fs::read(format!("{FIXTURE_DIRECTORY}/format-3/data/cluster")).unwrap();
    write_file(&disk, "cluster", &cluster_file);
    write_file(&disk, SCRATCH_FILE, &[0]);

    let records = convert_with_power_losses(&disk, false);
    let list_numbers = |id| {
        let records = records.iter().filter(move |(partition, _)| *partition == PartitionId(id));
        Vec::from_iter(records.map(|(_, body)| decode::<u64>(body).unwrap()))
    };
    assert_eq!([0, 1].map(list_numbers), [vec![0, 1, 2, 3, 9, 10], vec![9, 10]]);
    convert_directory(&disk, &create_options()).unwrap();
    assert!(!raw::has_file(&disk, SCRATCH_FILE).unwrap());
}
