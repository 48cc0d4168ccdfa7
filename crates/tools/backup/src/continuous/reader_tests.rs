//! Reads synthetic chains.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs;
use std::ops::RangeInclusive;
use std::os::unix::ffi::OsStrExt;

use stampede_protocol::frame::encode;
use stampede_protocol::id::{ClusterId, LogIndex, PartitionId};
use stampede_protocol::mutation::{Mutation, Space, VersionedMutation};
use stampede_protocol::routing::ClusterInfo;
use stampede_protocol::time::CommitTimestamp;
use tempfile::TempDir;

use super::head::write_head;
use super::location::{Chain, Marker, Object};
use super::manifest::{ChainSummary, Manifest, read_chain_end};
use super::{ExtractOptions, Location, extract_backup};
use crate::capture::{CaptureEvent, Cut, PartitionPosition};
use crate::{Backup, BackupError};

const PARTITION: PartitionId = PartitionId(0);

/// A chain of one partition.
struct TestChain {
    location: Location,
    chain: Chain,
    first_timestamp: CommitTimestamp,
    summary: ChainSummary,
    sequence: u64,
    checksum: u64,
    /// Whether the next manifests are those of release 0.2.0.
    is_legacy: bool,
    unix_time: Option<std::time::Duration>,
}

impl TestChain {
    fn new(directory: &TempDir, number: u64, first_timestamp: u64) -> Self {
        let cluster = ClusterInfo { id: ClusterId(7), partition_count: 1 };
        Self {
            location: Location::open(directory.path()).unwrap(),
            chain: Chain(number),
            first_timestamp: CommitTimestamp(first_timestamp),
            summary: ChainSummary { cluster, timestamps: None, base_bytes: 0, change_bytes: 0 },
            sequence: 0,
            checksum: 0,
            is_legacy: false,
            unix_time: Some(crate::file::get_unix_time()),
        }
    }

    /// Stores a record of each of `entries`, the position `index` and a cut at `timestamp`.
    async fn append_manifest(
        &mut self,
        entries: RangeInclusive<LogIndex>,
        index: LogIndex,
        timestamp: u64,
    ) {
        let (mut records, mut content) = (Vec::new(), Vec::new());
        let mutation = Mutation { space: Space::Metadata, group: b"x", sort_key: &[], value: None };
        entries
            .clone()
            .for_each(|version| VersionedMutation { version, mutation }.write(&mut records));
        encode(&mut content, &CaptureEvent::Log(PARTITION, records));
        let changes = Object::encode(&content);
        let path = self.chain.locate_changes(self.sequence, changes.checksum);
        self.location.create_object(&path, &changes).await.unwrap();
        let (min_timestamp, timestamp) = (self.first_timestamp, CommitTimestamp(timestamp));
        self.summary.timestamps = Some([min_timestamp, timestamp]);
        let manifest = Manifest {
            sequence: self.sequence,
            previous_checksum: self.checksum,
            summary: self.summary,
            object_checksums: vec![changes.checksum],
            cut: Some((Cut { min_timestamp, timestamp, ..Cut::default() }, 1)),
            reader_id: 1,
            min_timestamp,
            positions: vec![(PARTITION.0, Some(PartitionPosition { index, recovery_index: 0 }))],
            entries: (!self.is_legacy).then(|| [(PARTITION, vec![entries])].into()),
            unix_time: self.unix_time.filter(|_| !self.is_legacy),
        };
        content.clear();
        encode(&mut content, &manifest);
        content.truncate(content.len() - 2 * usize::from(self.is_legacy));
        let object = Object::encode(&content);
        let path = self.chain.locate_manifest(self.sequence);
        self.location.create_object(&path, &object).await.unwrap();
        (self.sequence, self.checksum) = (self.sequence + 1, object.checksum);
    }
}

/// Returns the timestamp that `options` selects, and the warnings.
async fn extract_with(
    directory: &TempDir,
    options: ExtractOptions<'_>,
) -> Result<(u64, Vec<String>), BackupError> {
    let (location, file) = (Location::open(directory.path())?, tempfile::tempfile()?);
    let warnings = extract_backup(&location, options, file.try_clone()?, &|_, _, _| ()).await?;
    Ok((Backup::open(file, &|_, _, _| ())?.get_timestamp().unwrap().0, warnings))
}

async fn extract_timestamp(
    directory: &TempDir,
    timestamp: Option<u64>,
) -> Result<u64, BackupError> {
    let options =
        ExtractOptions { timestamp: timestamp.map(CommitTimestamp), ..Default::default() };
    let (timestamp, warnings) = extract_with(directory, options).await?;
    assert_eq!(warnings, [""; 0]);
    Ok(timestamp)
}

/// Returns a location with a chain from 10 to `first_end`, and one from 20 to 25.
async fn create_two_chains(first_end: u64) -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    let mut first = TestChain::new(&directory, 1, 10);
    for index in 0..3 {
        first.append_manifest(index..=index, index, first_end - 2 + index).await;
    }
    TestChain::new(&directory, 2, 20).append_manifest(0..=2, 2, 25).await;
    directory
}

#[tokio::test]
async fn missing_or_repeated_entries_and_a_wrong_position_are_damage() {
    for (entries, index) in [(5..=6, 6), (3..=6, 6), (4..=6, 7), (4..=6, 5)] {
        let directory = tempfile::tempdir().unwrap();
        let mut chain = TestChain::new(&directory, 1, 10);
        chain.append_manifest(0..=3, 3, 20).await;
        chain.append_manifest(entries, index, 30).await;
        for timestamp in [None, Some(25)] {
            let error = extract_timestamp(&directory, timestamp).await.unwrap_err().to_string();
            assert!(error.contains("breaks the log of partition 0"), "{error}");
        }
        assert_eq!(extract_timestamp(&directory, Some(20)).await.unwrap(), 20);
    }
}

#[tokio::test]
async fn entries_that_release_0_2_0_has_lost_after_a_full_manifest_are_reported() {
    for (is_full, next_index, has_gap) in [(true, 7, true), (true, 4, false), (false, 7, false)] {
        let directory = tempfile::tempdir().unwrap();
        let mut chain = TestChain { is_legacy: true, ..TestChain::new(&directory, 1, 10) };
        chain.append_manifest(0..=1, 1, 15).await;
        chain.summary.change_bytes += (256 << 20) - u64::from(!is_full);
        chain.append_manifest(2..=3, 6, 20).await;
        let end = read_chain_end(&chain.location, chain.chain).await.unwrap().unwrap();
        assert_eq!(end.may_omit_entries, is_full);
        chain.append_manifest(next_index..=8, 8, 30).await;
        chain.is_legacy = false;
        chain.append_manifest(9..=9, 9, 40).await;

        let timestamp = Some(CommitTimestamp(20));
        let options = ExtractOptions { timestamp, is_commit_time: true, ..Default::default() };
        assert_eq!(extract_with(&directory, options).await.unwrap(), (20, Vec::new()));
        match extract_timestamp(&directory, None).await {
            Err(BackupError::PossibleGap(gaps)) => assert!(has_gap && gaps.contains("4 to 6")),
            result => assert_eq!((result.unwrap(), has_gap), (40, false)),
        }
        let options = ExtractOptions { is_gap_accepted: true, ..Default::default() };
        assert_eq!(extract_with(&directory, options).await.unwrap().1.len(), usize::from(has_gap));
    }
}

#[tokio::test]
async fn chain_that_ends_after_its_successor_holds_the_last_cut() {
    let directory = create_two_chains(30).await;
    assert_eq!(extract_timestamp(&directory, None).await.unwrap(), 30);
    assert_eq!(extract_timestamp(&directory, Some(28)).await.unwrap(), 28);
    let error = extract_timestamp(&directory, Some(31)).await.unwrap_err().to_string();
    assert!(error.ends_with("00:00:00.000000030Z"), "{error}");
    assert_eq!(extract_timestamp(&create_two_chains(22).await, None).await.unwrap(), 25);
}

#[tokio::test]
async fn time_in_two_chains_is_one_backup_to_a_repeated_restore() {
    let directory = create_two_chains(30).await;
    let compute_fingerprint = async |timestamp| {
        let options =
            ExtractOptions { timestamp: Some(CommitTimestamp(timestamp)), ..Default::default() };
        let (location, file) =
            (Location::open(directory.path()).unwrap(), tempfile::tempfile().unwrap());
        extract_backup(&location, options, file.try_clone().unwrap(), &|_, _, _| ()).await.unwrap();
        Backup::open(file, &|_, _, _| ()).unwrap().compute_fingerprint()
    };
    let expected = compute_fingerprint(22).await;
    fs::remove_dir_all(directory.path().join("base-00000002")).unwrap();
    assert_eq!(compute_fingerprint(22).await, expected);
    assert_ne!(compute_fingerprint(23).await, expected);
}

#[tokio::test]
async fn chains_of_two_clusters_restore_nothing() {
    let directory = create_two_chains(22).await;
    let mut foreign = TestChain::new(&directory, 3, 30);
    foreign.summary.cluster.id = ClusterId(8);
    foreign.append_manifest(0..=1, 1, 40).await;
    for timestamp in [None, Some(15), Some(35)] {
        let result = extract_timestamp(&directory, timestamp).await;
        assert!(matches!(result, Err(BackupError::MixedClusters(..))), "{result:?}");
    }
}

#[tokio::test]
async fn unreadable_newest_chain_is_not_skipped() {
    for name in ["", "/manifests", "/manifests/000000000000"] {
        let directory = create_two_chains(22).await;
        let path = directory.path().join(format!("base-00000002{name}"));
        fs::rename(&path, directory.path().join("moved")).unwrap();
        std::os::unix::fs::symlink("unmounted", &path).unwrap();
        let error = extract_timestamp(&directory, None).await.unwrap_err().to_string();
        assert!(error.contains("base-00000002"), "{error}");
    }
}

#[tokio::test]
async fn loss_of_the_newest_chain_is_damage_and_an_outdated_head_is_none() {
    let directory = create_two_chains(22).await;
    let location = Location::open(directory.path()).unwrap();
    write_head(&location, Chain(0), 7).await.unwrap();
    assert_eq!(extract_timestamp(&directory, None).await.unwrap(), 25);
    write_head(&location, Chain(2), 0).await.unwrap();
    assert_eq!(extract_timestamp(&directory, None).await.unwrap(), 25);
    fs::remove_dir_all(directory.path().join("base-00000002")).unwrap();
    let error = extract_timestamp(&directory, None).await.unwrap_err().to_string();
    assert!(error.contains("base-00000002/manifests/000000000000 is missing"), "{error}");
    assert_eq!(extract_timestamp(&directory, Some(22)).await.unwrap(), 22);
}

#[tokio::test]
async fn unrelated_files_are_ignored() {
    let directory = create_two_chains(22).await;
    for prefix in ["", "base-00000002", "base-00000002/changes", "base-00000002/manifests"] {
        for name in [&b"\xfcbersicht.txt"[..], b"Icon\r", b"2027-01-09-notes.txt", b"base-00000009"]
        {
            fs::write(directory.path().join(prefix).join(OsStr::from_bytes(name)), "").unwrap();
        }
    }
    assert_eq!(extract_timestamp(&directory, None).await.unwrap(), 25);
}

#[tokio::test]
async fn interrupted_deletion_is_no_damage_and_its_repetition_removes_staging_files() {
    let directory = create_two_chains(22).await;
    let (location, path) =
        (Location::open(directory.path()).unwrap(), directory.path().join("base-00000001"));
    // A file in place of the changes fails the deletion after the manifests.
    fs::rename(path.join("changes"), path.join("moved")).unwrap();
    fs::write(path.join("changes"), "").unwrap();
    location.delete_chain(Chain(1)).await.unwrap_err();
    fs::remove_file(path.join("changes")).unwrap();
    fs::rename(path.join("moved"), path.join("changes")).unwrap();
    assert!(location.has_marker(Chain(1), Marker::Deleted).await.unwrap());
    assert_eq!(location.list_manifests(Chain(1)).await.unwrap(), BTreeSet::new());
    let result = extract_timestamp(&directory, Some(15)).await;
    assert!(matches!(result, Err(BackupError::TimeNotCovered { .. })), "{result:?}");

    fs::write(path.join("changes/000000000003-0000000000000001#1"), "").unwrap();
    location.delete_chain(Chain(1)).await.unwrap();
    assert_eq!(location.list_chains().await.unwrap(), [Chain(2)]);
}

#[tokio::test]
async fn new_object_needs_no_hard_link_and_replaces_no_other() {
    use rustix::fs::inotify;

    let directory = tempfile::tempdir().unwrap();
    let (location, path) = (Location::open(directory.path()).unwrap(), "object".into());
    let watcher = inotify::init(inotify::CreateFlags::NONBLOCK).unwrap();
    // A hard link raises `CREATE` instead.
    inotify::add_watch(&watcher, directory.path(), inotify::WatchFlags::MOVED_TO).unwrap();
    location.create_object(&path, &Object::encode(b"first")).await.unwrap();
    let mut buffer = [std::mem::MaybeUninit::uninit(); 1024];
    assert_eq!(
        inotify::Reader::new(&watcher, &mut buffer).next().unwrap().file_name(),
        Some(c"object")
    );

    location.create_object(&path, &Object::encode(b"first")).await.unwrap();
    let result = location.create_object(&path, &Object::encode(b"second")).await;
    assert!(matches!(result, Err(BackupError::ConcurrentWriter)), "{result:?}");
    assert_eq!(location.read_object(path).await.unwrap().0, b"first");
    assert_eq!(directory.path().read_dir().unwrap().count(), 1);
}

#[tokio::test]
async fn time_among_commit_times_that_were_ahead_must_be_a_commit_time() {
    let (directory, now) =
        (TempDir::new().unwrap(), crate::file::get_unix_time().as_nanos() as u64);
    let (mut chain, hour_ns) = (TestChain::new(&directory, 1, 10), 3_600_000_000_000);
    chain.append_manifest(0..=1, 1, now - 2 * hour_ns).await;
    chain.append_manifest(2..=2, 2, now - hour_ns).await;
    chain.append_manifest(3..=3, 3, now + hour_ns).await;
    // The second cut is in the past by now, but was not when it was stored.
    let path = directory.path().join(Chain(1).locate_manifest(1).as_ref());
    let stored_time = std::time::UNIX_EPOCH + std::time::Duration::from_nanos(now - 2 * hour_ns);
    fs::File::open(path).unwrap().set_modified(stored_time).unwrap();
    assert_eq!(extract_timestamp(&directory, Some(20)).await.unwrap(), 20);
    for timestamp in [now - hour_ns, now] {
        let error = extract_timestamp(&directory, Some(timestamp)).await.unwrap_err();
        assert!(matches!(error, BackupError::CommitTimesAhead { .. }), "{error}");
        let options = ExtractOptions {
            timestamp: Some(CommitTimestamp(timestamp)),
            is_commit_time: true,
            ..Default::default()
        };
        assert_eq!(extract_with(&directory, options).await.unwrap().0, timestamp);
    }
}

#[tokio::test]
async fn past_lead_that_the_clock_of_the_storage_shared_is_detected() {
    const SECOND_NS: u64 = 1_000_000_000;
    for has_second_chain in [false, true] {
        let directory = TempDir::new().unwrap();
        let mut chain = TestChain::new(&directory, 1, 10);
        // All clocks step from 1001 s to 2001 s, and are corrected 2 s later.
        let manifest_times_s =
            [(1000, 1000), (2001, 2001), (2002, 2002), (2003, 1004), (3000, 3000)];
        for (index, (cut_s, stored_s)) in (0..).zip(manifest_times_s) {
            let mut first_index = index;
            if has_second_chain && index == 3 {
                (chain, first_index) = (TestChain::new(&directory, 2, cut_s * SECOND_NS), 0);
            }
            let path = directory.path().join(chain.chain.locate_manifest(chain.sequence).as_ref());
            chain.append_manifest(first_index..=index, index, cut_s * SECOND_NS).await;
            let stored_time = std::time::UNIX_EPOCH + std::time::Duration::from_secs(stored_s);
            fs::File::open(path).unwrap().set_modified(stored_time).unwrap();
        }
        for timestamp in [1500 * SECOND_NS, 2002 * SECOND_NS] {
            let error = extract_timestamp(&directory, Some(timestamp)).await.unwrap_err();
            assert!(matches!(error, BackupError::CommitTimesAhead { .. }), "{error}");
        }
        for timestamp in [1000 * SECOND_NS, 3000 * SECOND_NS] {
            assert_eq!(extract_timestamp(&directory, Some(timestamp)).await.unwrap(), timestamp);
        }
    }
}

#[tokio::test]
async fn past_lead_is_detected_in_a_copy_without_modification_times() {
    use std::time::{Duration, SystemTime, UNIX_EPOCH};
    let start_time = crate::file::get_unix_time() - Duration::from_hours(24);
    let to_timestamp = |seconds| (start_time + Duration::from_secs(seconds)).as_nanos() as u64;
    for copy_time in [SystemTime::now(), UNIX_EPOCH] {
        let directory = TempDir::new().unwrap();
        let mut chain = TestChain::new(&directory, 1, 10);
        // All clocks step from 1001 s to 2001 s, and are corrected 2 s later.
        let manifest_times_s =
            [(1000, 1000), (2001, 2001), (2002, 2002), (2003, 1004), (3000, 3000)];
        for (index, (cut_s, writer_s)) in (0..).zip(manifest_times_s) {
            let path = directory.path().join(chain.chain.locate_manifest(chain.sequence).as_ref());
            chain.unix_time = Some(start_time + Duration::from_secs(writer_s));
            chain.append_manifest(index..=index, index, to_timestamp(cut_s)).await;
            fs::File::open(path).unwrap().set_modified(copy_time).unwrap();
        }
        for timestamp in [1000, 3000].map(to_timestamp) {
            assert_eq!(extract_timestamp(&directory, Some(timestamp)).await.unwrap(), timestamp);
        }
        for timestamp in [1500, 2002].map(to_timestamp) {
            let error = extract_timestamp(&directory, Some(timestamp)).await.unwrap_err();
            assert!(matches!(error, BackupError::CommitTimesAhead { .. }), "{error}");
        }
    }
}

#[tokio::test]
async fn time_in_a_copy_of_release_0_2_0_without_modification_times_must_be_a_commit_time() {
    use std::time::{Duration, SystemTime, UNIX_EPOCH};
    let start_time = crate::file::get_unix_time() - Duration::from_hours(24);
    let to_timestamp = |seconds| (start_time + Duration::from_secs(seconds)).as_nanos() as u64;
    for copy_time in [None, Some(SystemTime::now()), Some(UNIX_EPOCH)] {
        let directory = TempDir::new().unwrap();
        let mut chain = TestChain { is_legacy: true, ..TestChain::new(&directory, 1, 10) };
        // All clocks step from 1001 s to 2001 s, and are corrected 2 s later. Then the writer is upgraded.
        let manifest_times_s =
            [(1000, 1000), (2001, 2001), (2002, 2002), (2003, 1004), (3000, 3000), (3001, 3001)];
        for (index, (cut_s, stored_s)) in (0..).zip(manifest_times_s) {
            let path = directory.path().join(chain.chain.locate_manifest(chain.sequence).as_ref());
            let stored_time = start_time + Duration::from_secs(stored_s);
            (chain.is_legacy, chain.unix_time) = (cut_s <= 3000, Some(stored_time));
            chain.append_manifest(index..=index, index, to_timestamp(cut_s)).await;
            let modification_time = copy_time.unwrap_or(UNIX_EPOCH + stored_time);
            fs::File::open(path).unwrap().set_modified(modification_time).unwrap();
        }
        let timestamp = to_timestamp(1500);
        let error = extract_timestamp(&directory, Some(timestamp)).await.unwrap_err();
        assert!(error.to_string().contains("--commit-time"), "{error}");
        let options = ExtractOptions {
            timestamp: Some(CommitTimestamp(timestamp)),
            is_commit_time: true,
            ..Default::default()
        };
        assert_eq!(extract_with(&directory, options).await.unwrap().0, timestamp);
        let result = extract_timestamp(&directory, Some(to_timestamp(1000))).await;
        assert_eq!(result.is_ok(), copy_time.is_none(), "{result:?}");
        for timestamp in [None, Some(to_timestamp(3001))] {
            assert_eq!(extract_timestamp(&directory, timestamp).await.unwrap(), to_timestamp(3001));
        }
    }
}

/// Returns a chain whose manifests 0 to 4 have cuts at 20 to 24, without the changes of `missing_sequences`.
async fn create_partial_copy(
    head: Option<(u64, u64)>,
    missing_sequences: &[u64],
    is_legacy: bool,
) -> TempDir {
    let directory = TempDir::new().unwrap();
    let mut chain = TestChain { is_legacy, ..TestChain::new(&directory, 2, 10) };
    for index in 0..5 {
        chain.append_manifest(index..=index, index, 20 + index).await;
    }
    if let Some((number, sequence)) = head {
        write_head(&chain.location, Chain(number), sequence).await.unwrap();
    }
    for (sequence, checksum) in chain.location.list_changes(chain.chain, 0).await.unwrap() {
        if missing_sequences.contains(&sequence) {
            let path = chain.chain.locate_changes(sequence, checksum);
            fs::remove_file(directory.path().join(path.as_ref())).unwrap();
        }
    }
    directory
}

#[tokio::test]
async fn copy_of_a_running_backup_ends_at_its_last_complete_cut_with_a_warning() {
    for (head, previous_end, missing_sequences, expected_timestamp) in [
        ((2, 2), 15, &[3, 4][..], 22),
        ((2, 1), 15, &[4], 23),
        ((1, 0), 15, &[2, 3, 4], 21),
        ((1, 0), 15, &[0, 1, 2, 3, 4], 15),
        ((1, 0), 23, &[2, 3, 4], 23),
    ] {
        let directory = create_partial_copy(Some(head), missing_sequences, false).await;
        TestChain::new(&directory, 1, 5).append_manifest(0..=0, 0, previous_end).await;
        let (timestamp, warnings) = extract_with(&directory, Default::default()).await.unwrap();
        assert_eq!((timestamp, warnings.len()), (expected_timestamp, 1), "{warnings:?}");
        assert!(warnings[0].contains(&format!("changes/{:012}", missing_sequences[0])));
        assert_eq!(extract_timestamp(&directory, Some(timestamp)).await.unwrap(), timestamp);
        extract_timestamp(&directory, Some(24)).await.unwrap_err();
    }
}

#[tokio::test]
async fn incomplete_end_of_the_previous_chain_does_not_replace_a_later_cut() {
    let directory = create_partial_copy(Some((2, 1)), &[2, 3, 4], false).await;
    TestChain::new(&directory, 3, 21).append_manifest(0..=0, 0, 23).await;
    assert_eq!(extract_with(&directory, Default::default()).await.unwrap().0, 23);
}

#[tokio::test]
async fn missing_changes_that_a_copy_cannot_explain_are_damage_and_name_the_last_time() {
    for (head, missing_sequences, is_legacy) in [
        (Some((2, 3)), &[3, 4][..], false),
        (Some((2, 1)), &[3], false),
        (None, &[3, 4], false),
        (Some((2, 1)), &[3, 4], true),
    ] {
        let directory = create_partial_copy(head, missing_sequences, is_legacy).await;
        let error = extract_timestamp(&directory, None).await.unwrap_err().to_string();
        assert!(error.contains("changes/000000000003") && error.contains(".000000022Z"), "{error}");
    }
}

/// Reads the time of a cut that equals the writer's clock, and whose manifest's modification time is 3 s earlier.
async fn extract_with_early_modification_time() -> Result<u64, BackupError> {
    let (directory, cut_time) = (TempDir::new().unwrap(), std::time::Duration::from_secs(1000));
    let mut chain = TestChain { unix_time: Some(cut_time), ..TestChain::new(&directory, 1, 10) };
    chain.append_manifest(0..=0, 0, cut_time.as_nanos() as u64).await;
    let path = directory.path().join(chain.chain.locate_manifest(0).as_ref());
    let modification_time = std::time::UNIX_EPOCH + cut_time - std::time::Duration::from_secs(3);
    fs::File::open(path).unwrap().set_modified(modification_time).unwrap();
    extract_timestamp(&directory, Some(cut_time.as_nanos() as u64)).await
}

/// The servers and the writer were 3 s ahead of a storage with a correct clock.
#[tokio::test]
async fn lead_that_only_the_modification_times_show_is_refused_and_names_them() {
    let error = extract_with_early_modification_time().await.unwrap_err().to_string();
    assert!(error.contains("3 s ahead of the modification times"), "{error}");
}

/// Known issue: a storage whose clock is 3 s behind leaves the same objects and modification times.
#[tokio::test]
#[should_panic(expected = "CommitTimesAhead")]
async fn storage_clock_that_is_behind_refuses_no_time() {
    extract_with_early_modification_time().await.unwrap();
}
