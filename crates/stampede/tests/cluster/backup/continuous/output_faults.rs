//! A continuous backup whose output is slow, fails, loses objects or has another writer.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use rustix::fs::{CWD, RenameFlags, renameat_with};
use stampede_backup::BackupError;
use stampede_backup::continuous::{
    BackupMetrics, FollowOptions, Location, follow_cluster, parse_time,
};
use stampede_client::ClientOptions;

use super::super::{CheckoutLoad, audit_checkouts, export_lines};
use super::{ContinuousBackup, get_time};
use crate::harness::{TestCluster, create_increment, wait_until};

fn read_metric(metrics: &BackupMetrics, name: &str) -> f64 {
    let (text, prefix) = (metrics.encode_text(), format!("stampede_backup_{name} "));
    text.lines().find_map(|line| line.strip_prefix(&prefix)).unwrap().parse().unwrap()
}

async fn wait_for_cut(metrics: &BackupMetrics) {
    let unix_s = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
    let is_current = async || read_metric(metrics, "newest_cut_timestamp_seconds") > unix_s;
    wait_until("the backup is current", is_current).await;
}

/// Runs the backup in this process while `steps` run. Each event fills a manifest, so the capture pauses
/// during every write, as it does behind a slow output.
async fn follow_during(
    cluster: &TestCluster,
    backup: &ContinuousBackup,
    metrics: &Arc<BackupMetrics>,
    steps: impl Future<Output = ()>,
) {
    let period = Duration::from_secs(3600);
    let options = FollowOptions { base_interval: period, retention: period, max_manifest_bytes: 1 };
    let client_options = ClientOptions::new(cluster.get_addresses());
    let follow = async {
        loop {
            let location = Location::open(backup.location.as_ref()).unwrap();
            let Err(error) =
                follow_cluster(&client_options, location, options, Arc::clone(metrics)).await;
            // The last write of the previous call may have ended after it.
            assert!(matches!(error, BackupError::ConcurrentWriter), "{error}");
        }
    };
    tokio::select! {
        () = steps => {}
        _ = follow => {}
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restarts_behind_a_slow_and_failing_output_lose_no_checkout() {
    let (source, backup) = (TestCluster::start().await, ContinuousBackup::new());
    let (load, metrics) = (CheckoutLoad::start(source.connect().await).await, Arc::default());
    let manifests = Path::new(&backup.location).join("base-00000001/manifests");
    let file = backup.directory.path().join("file");
    fs::write(&file, "").unwrap();
    let exchange_paths =
        || renameat_with(CWD, &file, CWD, &manifests, RenameFlags::EXCHANGE).unwrap();
    let count_manifests = || manifests.read_dir().map_or(0, Iterator::count);
    for step in 0..12 {
        let expected_count = count_manifests() + 1 + step % 3;
        let steps = async {
            wait_until("manifests are stored", async || count_manifests() >= expected_count).await;
            if step % 6 == 2 {
                let failure_count = read_metric(&metrics, "write_failures_total");
                exchange_paths();
                let has_failed =
                    async || read_metric(&metrics, "write_failures_total") > failure_count;
                wait_until("a write fails", has_failed).await;
                exchange_paths();
                wait_for_cut(&metrics).await;
            }
        };
        follow_during(&source, &backup, &metrics, steps).await;
    }
    let min_counts = load.wait_for_progress().await;
    drop(load);
    follow_during(&source, &backup, &metrics, wait_for_cut(&metrics)).await;
    assert_eq!(read_metric(&metrics, "recopied_partitions_total"), 0.0);
    audit_checkouts(&backup.read_backup(&["export"]).await.unwrap(), &min_counts);
}

#[tokio::test]
async fn manifest_that_is_truncated_between_two_runs_is_counted_as_a_gap() {
    let (source, backup) = (TestCluster::start().await, ContinuousBackup::new());
    let metrics = Arc::default();
    let steps = async {
        wait_for_cut(&metrics).await;
        wait_for_cut(&metrics).await;
    };
    follow_during(&source, &backup, &metrics, steps).await;
    fs::write(Path::new(&backup.location).join("base-00000001/manifests/000000000001"), "")
        .unwrap();
    let metrics = Arc::default();
    follow_during(&source, &backup, &metrics, wait_for_cut(&metrics)).await;
    assert!(read_metric(&metrics, "recopied_partitions_total") > 0.0);
}

#[tokio::test]
async fn lost_object_or_moved_directory_is_reported_and_replaced_by_a_new_base() {
    let source = TestCluster::start().await;
    source.connect().await.execute(&create_increment("boots")).await.unwrap();
    let expected_lines = export_lines(&source, &[]).await;
    let check_loss = async |kind: Option<&str>| {
        let (backup, metrics) = (ContinuousBackup::new(), Arc::default());
        let steps = async {
            wait_for_cut(&metrics).await;
            match kind {
                Some(kind) => fs::remove_file(&backup.list_objects(kind)[0]).unwrap(),
                None => fs::rename(&backup.location, backup.directory.path().join("old")).unwrap(),
            }
            let has_gap = async || read_metric(&metrics, "recopied_partitions_total") > 0.0;
            wait_until("the gap is reported", has_gap).await;
            wait_for_cut(&metrics).await;
        };
        follow_during(&source, &backup, &metrics, steps).await;
        assert_eq!(backup.read_backup(&["export"]).await.as_ref(), Ok(&expected_lines));

        // A restart leaves the damaged chain alone. Its verifier would report it at once.
        let metrics = Arc::default();
        follow_during(&source, &backup, &metrics, wait_for_cut(&metrics)).await;
        assert_eq!(read_metric(&metrics, "recopied_partitions_total"), 0.0);
    };
    tokio::join!(check_loss(None), check_loss(Some("changes")), check_loss(Some("manifests")));
}

#[tokio::test]
async fn restart_continues_the_previous_chain_until_it_reaches_the_next_base() {
    let (source, mut backup) = (TestCluster::start().await, ContinuousBackup::new());
    backup.restart_command(&source, &[]).await;
    backup.wait_for_base().await;
    backup.kill_command().await;
    source.connect().await.execute(&create_increment("boots")).await.unwrap();
    let time = get_time();

    // The second base completes while the first chain stores nothing.
    let location = Path::new(&backup.location).to_owned();
    let paths = [location.join("base-00000001"), location.join("hidden")];
    fs::rename(&paths[0], &paths[1]).unwrap();
    fs::create_dir(location.join("base-00000002")).unwrap();
    backup.restart_command(&source, &[]).await;
    backup.wait_for_base().await;
    // A chain without a manifest is taken over, so that its writer, if it has one, meets a conflict.
    assert!(backup.read_log().contains("base-00000002 is complete"));
    backup.kill_command().await;
    fs::rename(&paths[1], &paths[0]).unwrap();

    backup.restart_command(&source, &[]).await;
    let count_rows =
        async || backup.read_backup(&["export", "--as-of", &time]).await.map(|lines| lines.len());
    wait_until("the chains overlap", async || count_rows().await == Ok(1)).await;
}

#[tokio::test]
async fn command_exits_when_another_starts_a_later_chain() {
    let (source, mut backup) = (TestCluster::start().await, ContinuousBackup::new());
    backup.restart_command(&source, &[]).await;
    backup.wait_for_base().await;
    fs::create_dir_all(Path::new(&backup.location).join("base-00000002/changes")).unwrap();
    wait_until("the command exits", async || {
        backup.read_log().contains("another command is writing")
    })
    .await;
    assert!(!backup.process.take().unwrap().wait().await.unwrap().success());
}

#[tokio::test]
async fn new_base_stores_no_cut_before_the_previous_chain_reaches_it_or_times_out() {
    let (source, mut backup) = (TestCluster::start().await, ContinuousBackup::new());
    backup.restart_command(&source, &["--base-interval", "4s"]).await;
    wait_until("the base is complete", async || backup.read_log().contains("is complete")).await;
    // A directory under the name of a manifest fails each attempt to write it.
    let manifests = Path::new(&backup.location).join("base-00000001/manifests");
    for sequence in 0..100 {
        fs::create_dir(manifests.join(format!("{sequence:012}"))).ok();
    }
    let is_complete = async || backup.read_log().contains("base-00000002 is complete");
    wait_until("the second base is complete", is_complete).await;
    let log = backup.read_log();
    let find_time = |text: &str| {
        let line = log.lines().find(|line| line.contains(text)).expect(text);
        parse_time(line.split_whitespace().next().unwrap()).unwrap()
    };
    let start = find_time("copying base-00000002");
    assert!(find_time("base-00000002 is complete") >= start + Duration::from_secs(5));
    assert!(find_time("the previous chain has not reached") >= start);
}

#[tokio::test]
async fn loss_of_the_newest_manifests_with_their_changes_fails_a_restore() {
    let (mut source, mut backup) = (TestCluster::start().await, ContinuousBackup::new());
    backup.restart_command(&source, &[]).await;
    let base_time = backup.wait_for_base().await;
    let kept_counts = ["manifests", "changes"].map(|kind| (kind, backup.list_objects(kind).len()));
    source.connect().await.execute(&create_increment("boots")).await.unwrap();
    backup.wait_for_present().await;
    // The first update may have begun earlier.
    let head_path = Path::new(&backup.location).join("HEAD");
    for _ in 0..2 {
        let old_head = fs::read(&head_path).ok();
        wait_until("the head advances", async || fs::read(&head_path).ok() != old_head).await;
    }
    backup.kill_command().await;
    for (kind, count) in kept_counts {
        backup.list_objects(kind)[count..].iter().for_each(|path| fs::remove_file(path).unwrap());
    }
    let error = backup.read_backup(&["export"]).await.unwrap_err();
    assert!(error.contains("is missing, although the backup has stored it"), "{error}");
    assert_eq!(backup.read_backup(&["export", "--as-of", &base_time]).await, Ok(Vec::new()));

    // Without a quorum, a start stores no cut that would replace the lost ones.
    (1..3).for_each(|index| source.kill_server(index));
    backup.restart_command(&source, &[]).await;
    let has_started = async || backup.read_log().contains("copying base-00000002");
    wait_until("a new base begins", has_started).await;
    assert!(backup.read_log().contains("is missing, although the backup has stored it"));
    assert_eq!(backup.read_backup(&["export"]).await, Err(error));
}

#[tokio::test]
async fn start_after_the_loss_of_the_newest_chain_does_not_reuse_its_number() {
    let (source, mut backup) = (TestCluster::start().await, ContinuousBackup::new());
    source.connect().await.execute(&create_increment("boots")).await.unwrap();
    backup.restart_command(&source, &[]).await;
    let head_path = Path::new(&backup.location).join("HEAD");
    wait_until("the head exists", async || head_path.exists()).await;
    backup.kill_command().await;
    fs::remove_dir_all(Path::new(&backup.location).join("base-00000001")).unwrap();
    backup.restart_command(&source, &[]).await;
    backup.wait_for_base().await;
    let log = backup.read_log();
    assert!(log.contains("base-00000001 cannot be continued"), "{log}");
    assert!(log.contains("base-00000002 is complete"), "{log}");
    assert_eq!(backup.read_backup(&["export"]).await.unwrap().len(), 1);
}
