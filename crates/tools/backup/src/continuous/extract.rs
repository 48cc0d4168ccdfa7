//! Copies one cut of a continuous backup to a backup file.

use std::collections::VecDeque;
use std::io::Write;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use stampede_migration::backup_gaps::{GapDetector, UnprovenEntries};
use stampede_protocol::frame::decode_next;
use stampede_protocol::routing::ClusterInfo;
use stampede_protocol::time::CommitTimestamp;
use stampede_protocol::wall_clock::MAX_COMMIT_CLOCK_LEAD;
use stampede_state::select_table_records;

use super::contiguity::EntryTracker;
use super::format_time;
use super::head::{ChainTail, check_head};
use super::location::{Chain, Location, Marker, create_damage_error};
use super::manifest::{find_earliest_writer_time, read_cluster_id, read_manifest, read_manifests};
use crate::assembler::FileAssembler;
use crate::capture::{CaptureEvent, Cut};
use crate::file::get_unix_time;
use crate::{BackupError, ReportProgress};

const DOWNLOAD_CONCURRENCY: usize = 32;
/// A modification time that is further from both times in its manifest may be that of a copy.
const MAX_UPLOAD_DELAY: Duration = Duration::from_secs(5);
/// A modification time that precedes a cut by more was reset, as by an archive without times.
const MAX_STORAGE_CLOCK_LAG: Duration = Duration::from_hours(365 * 24);

/// The path and the checksum of an object.
type ObjectName = (Path, u64);

/// What to read from a continuous backup.
#[derive(Clone, Copy, Debug, Default)]
pub struct ExtractOptions<'a> {
    /// The timestamp of the state, or `None` for the last cut.
    pub timestamp: Option<CommitTimestamp>,
    /// Whether `timestamp` is meant as a commit time, even where those were ahead of the wall clock.
    pub is_commit_time: bool,
    /// Unless this is empty, the output holds only what an export of these tables needs.
    pub tables: &'a [String],
    /// Whether [`BackupError::PossibleGap`] is only a warning.
    pub is_gap_accepted: bool,
}

/// What the manifests of one chain list.
#[derive(Default)]
struct ChainContents {
    objects: Vec<ObjectName>,
    /// The number of objects that each cut needs, and its timestamp.
    cuts: Vec<(usize, CommitTimestamp)>,
    unproven_entries: VecDeque<UnprovenEntries>,
}

/// The events that one cut needs.
struct Plan {
    chain: Chain,
    cluster: ClusterInfo,
    cut: Cut,
    /// The objects that hold them.
    object_count: usize,
    /// The first object of the cut's manifest, and the number of events from there to the cut.
    last_manifest: (usize, u64),
}

/// Looks for one timestamp, or else for the last cut.
#[derive(Default)]
struct CutSearch {
    timestamp: Option<CommitTimestamp>,
    is_commit_time: bool,
    /// The nearest timestamps that can be restored, among the manifests so far.
    earlier: Option<CommitTimestamp>,
    later: Option<CommitTimestamp>,
    /// The chain and the sequence number of the manifest with the first cut after `later`.
    later_manifest: Option<(Chain, u64)>,
    /// Whether changes follow the manifests of the last cut's chain, or of a later one.
    has_unlisted_changes: bool,
    warnings: Vec<String>,
}

impl CutSearch {
    /// Returns the plan with the contents of its chain.
    async fn search_location(
        &mut self,
        location: &Location,
    ) -> Result<(Plan, ChainContents), BackupError> {
        let mut chains = location.list_chains().await?;
        read_cluster_id(location, &chains).await?;
        let (mut damage, mut earlier_chain_count) = (None, 0);
        // A chain runs until its successor is complete, so it can end after that one, but not after the next.
        while earlier_chain_count < 2
            && let Some(chain) = chains.pop()
        {
            let earlier = self.earlier.take();
            match self.search_chain(location, chain).await {
                Ok(Some(found)) if self.timestamp.is_some() => return Ok(found),
                Ok(Some(found)) => {
                    let later = self.search_predecessor(location, &chains, found.0.cut).await?;
                    // The last cuts of that chain may lack their changes.
                    let later =
                        later.filter(|(plan, _)| plan.cut.timestamp > found.0.cut.timestamp);
                    return Ok(later.unwrap_or(found));
                }
                Ok(None) => {}
                Err(BackupError::Damaged(_))
                    if location.has_marker(chain, Marker::Deleted).await? => {}
                // An older chain may hold the same timestamp.
                Err(error @ BackupError::Damaged(_)) if self.timestamp.is_some() => {
                    damage = damage.or((earlier_chain_count == 0).then_some(error))
                }
                Err(error) => return Err(error),
            }
            earlier_chain_count += usize::from(self.earlier.is_some());
            self.earlier = self.earlier.max(earlier);
        }
        let nearest =
            Vec::from_iter([self.earlier, self.later].into_iter().flatten().map(format_time));
        Err(damage.unwrap_or_else(|| match self.timestamp {
            Some(timestamp) if !nearest.is_empty() => {
                BackupError::TimeNotCovered { time: format_time(timestamp), nearest }
            }
            _ => BackupError::NoCut,
        }))
    }

    /// Returns the end of the last complete one among `chains`, if that is after `cut`.
    async fn search_predecessor(
        &mut self,
        location: &Location,
        chains: &[Chain],
        cut: Cut,
    ) -> Result<Option<(Plan, ChainContents)>, BackupError> {
        for &chain in chains.iter().rev() {
            let Some(sequence) = location.find_last_sequence(chain).await? else { continue };
            match read_manifest(location, chain, sequence).await.map(|last| last.summary.timestamps)
            {
                Ok(None) => {}
                Ok(Some([_, last])) if last <= cut.timestamp => break,
                Ok(Some(_)) => return self.search_chain(location, chain).await,
                Err(BackupError::Damaged(_))
                    if location.has_marker(chain, Marker::Deleted).await? =>
                {
                    break;
                }
                Err(error @ BackupError::Damaged(_)) => {
                    self.warnings.push(format!("cannot tell whether {chain} ends later: {error}"));
                    break;
                }
                Err(error) => return Err(error),
            }
        }
        Ok(None)
    }

    async fn search_chain(
        &mut self,
        location: &Location,
        chain: Chain,
    ) -> Result<Option<(Plan, ChainContents)>, BackupError> {
        let last_sequence = location.find_last_sequence(chain).await?;
        if self.timestamp.is_none() {
            self.has_unlisted_changes |= location.check_chain_end(chain, last_sequence).await?;
        }
        let Some(last_sequence) = last_sequence else { return Ok(None) };
        let (mut tail, mut tail_damage) = (ChainTail::read_tail(location, chain).await?, None);
        let (mut manifests, mut last_plan) =
            (read_manifests(location, chain, 0..=last_sequence), None::<Plan>);
        let (mut contents, mut entries) = (ChainContents::default(), EntryTracker::default());
        while let Some((manifest, _)) = manifests.try_next().await? {
            if let Some(chain_tail) = &tail
                && let Some(path) = chain_tail.find_missing_object(location, &manifest).await?
            {
                if self.timestamp.is_none() {
                    self.warnings.push(format!(
                        "the object {path} and all later changes are missing, so their commits are omitted: this \
                         is a copy of a running backup, or the backup has lost its newest objects"
                    ));
                    break;
                }
                let last_timestamp = contents.cuts.iter().map(|&(_, timestamp)| timestamp).max();
                let error = create_damage_error(&path, "is missing");
                (tail, tail_damage) = (None, Some(append_last_time(error, last_timestamp)));
            }
            let ranges = entries.add_manifest(chain, &manifest)?;
            let paths = &mut contents.objects;
            let first_index = paths.len();
            paths.extend(
                manifest
                    .object_checksums
                    .iter()
                    .map(|&checksum| (chain.locate_changes(manifest.sequence, checksum), checksum)),
            );
            if !ranges.is_empty() {
                let object_count = paths.len();
                contents.unproven_entries.push_back(UnprovenEntries { object_count, ranges });
            }
            let Some((cut, event_count)) = manifest.cut else { continue };
            contents.cuts.push((paths.len(), cut.timestamp));
            let plan = Plan {
                chain,
                cluster: manifest.summary.cluster,
                cut,
                object_count: paths.len(),
                last_manifest: (first_index, event_count),
            };
            match self.timestamp {
                None => {
                    last_plan =
                        last_plan.filter(|last| last.cut.timestamp > cut.timestamp).or(Some(plan))
                }
                Some(timestamp) if timestamp > cut.timestamp => {
                    self.earlier = self.earlier.max(Some(cut.timestamp))
                }
                Some(timestamp) if timestamp < cut.min_timestamp => {
                    self.later = Some(cut.min_timestamp);
                    self.later_manifest = Some((chain, manifest.sequence));
                    break;
                }
                Some(timestamp) => {
                    if !self.is_commit_time {
                        let own_manifest = (chain, manifest.sequence);
                        if !check_commit_clock_lead(location, own_manifest, cut.timestamp).await? {
                            return Err(BackupError::UnknownStorageTime);
                        }
                        // The clocks may have been corrected only after this chain had ended.
                        if let Some(later_manifest) = self.later_manifest {
                            check_commit_clock_lead(location, later_manifest, timestamp).await?;
                        }
                    }
                    // The caller then searches the previous chain.
                    if let Some(error) = tail_damage {
                        return Err(error);
                    }
                    last_plan = Some(Plan { cut: Cut { timestamp, ..cut }, ..plan });
                    break;
                }
            }
        }
        Ok(last_plan.map(|plan| (plan, contents)))
    }
}

/// Fails if `cut` was ahead of the wall clock when the manifest `sequence` of `chain`, or a later one, was stored.
/// The commits that were acknowledged by a time then have later commit times (R70). Returns false if the time at
/// which that manifest was stored is unknown, as in a copy of a backup of release 0.2.0, so that a lead can be hidden.
async fn check_commit_clock_lead(
    location: &Location,
    (chain, sequence): (Chain, u64),
    cut: CommitTimestamp,
) -> Result<bool, BackupError> {
    // The clock of the storage may have been ahead too. The manifests from after its correction then show that.
    let modification_time = location.find_earliest_manifest_time(chain, sequence).await?;
    let cut_time = Duration::from_nanos(cut.0);
    let mut reference = (get_unix_time(), "the clock of this machine");
    if modification_time + MAX_STORAGE_CLOCK_LAG > cut_time {
        reference = reference.min((modification_time, "the modification times of the manifests"));
    }
    let manifest = read_manifest(location, chain, sequence).await?;
    let own_cut_time = manifest.cut.map(|(cut, _)| Duration::from_nanos(cut.timestamp.0));
    let is_time_preserved = (own_cut_time.into_iter().chain(manifest.unix_time))
        .any(|time| time.abs_diff(modification_time) <= MAX_UPLOAD_DELAY);
    if !is_time_preserved
        && let Some(writer_time) = find_earliest_writer_time(location, chain, sequence).await?
    {
        reference = reference.min((writer_time, "the clock of the backup process"));
    }
    let (stored_time, time_source) = reference;
    match cut_time.saturating_sub(stored_time) {
        lead if lead >= MAX_COMMIT_CLOCK_LEAD => {
            Err(BackupError::CommitTimesAhead { lead, time_source })
        }
        _ => Ok(is_time_preserved || manifest.unix_time.is_some()),
    }
}

/// Names `last_timestamp`, the last cut before the damage, if `error` reports damage.
fn append_last_time(error: BackupError, last_timestamp: Option<CommitTimestamp>) -> BackupError {
    match (error, last_timestamp.map(format_time)) {
        (BackupError::Damaged(problem), Some(time)) => {
            BackupError::Damaged(format!("{problem}; only times up to {time} can be restored"))
        }
        (error, _) => error,
    }
}

/// Writes the state that `options` selects from `location` to `output`, as a backup file. Returns a warning
/// for each reason why that may lack stored commits.
pub async fn extract_backup(
    location: &Location,
    options: ExtractOptions<'_>,
    output: impl Write + Send + 'static,
    report: ReportProgress<'_>,
) -> Result<Vec<String>, BackupError> {
    let ExtractOptions { timestamp, is_commit_time, tables, is_gap_accepted } = options;
    let mut search = CutSearch { timestamp, is_commit_time, ..CutSearch::default() };
    let (plan, ChainContents { objects, cuts, mut unproven_entries }) =
        search.search_location(location).await?;
    if timestamp.is_none() {
        (check_head(location, plan.chain).await)
            .map_err(|error| append_last_time(error, Some(plan.cut.timestamp)))?;
    }
    let (paths, (first_index, mut remaining_count)) =
        (&objects[..plan.object_count], plan.last_manifest);
    // A cut precedes the entries that its own manifest omits.
    unproven_entries.retain(|unproven| unproven.object_count <= first_index);
    let mut gap_detector = GapDetector::new(unproven_entries);
    let mut assembler = FileAssembler::new(plan.cluster, output)?;
    let downloads = stream::iter(paths).map(|(path, _)| location.read_object(path.clone()));
    let mut objects = downloads.buffered(DOWNLOAD_CONCURRENCY).enumerate();
    while let Some((index, object)) = objects.next().await {
        report("downloading", index as u64, paths.len() as u64);
        gap_detector.start_object(index);
        let annotate_error = |error| {
            let intact_cuts = cuts.iter().filter(|&&(object_count, _)| object_count <= index);
            append_last_time(error, intact_cuts.map(|&(_, timestamp)| timestamp).max())
        };
        let ((content, checksum), (path, expected_checksum)) =
            (object.map_err(annotate_error)?, &paths[index]);
        if checksum != *expected_checksum {
            let error = create_damage_error(path, "is not the one that its manifest lists");
            return Err(annotate_error(error));
        }
        let mut events = &content[..];
        while !events.is_empty() {
            let mut event =
                decode_next(&mut events).map_err(|_| create_damage_error(path, "is malformed"))?;
            let is_in_cut = index < first_index || remaining_count > 0;
            match &event {
                CaptureEvent::ImageStarted(partition) if is_in_cut => {
                    gap_detector.start_image(*partition)
                }
                CaptureEvent::Image(partition, records) if is_in_cut => {
                    gap_detector.add_records(*partition, records)
                }
                CaptureEvent::Log(partition, records) => {
                    gap_detector.add_log_records(*partition, records)
                }
                _ => {}
            }
            if !is_in_cut {
                continue;
            }
            remaining_count -= u64::from(index >= first_index);
            if let CaptureEvent::Image(_, records) | CaptureEvent::Log(_, records) = &mut event
                && !tables.is_empty()
            {
                *records = select_table_records(records, tables);
            }
            assembler.add_event(event)?;
        }
        assembler.wait_for_output().await;
    }
    match gap_detector.describe_gaps() {
        Some(gaps) if !is_gap_accepted => return Err(BackupError::PossibleGap(gaps)),
        Some(gaps) => {
            search.warnings.push(format!("commits may be missing: the backup has {gaps}"))
        }
        None => {}
    }
    assembler.finish_file(plan.cut).await?;
    if search.has_unlisted_changes {
        search.warnings.push(format!(
            "no manifest lists the changes after {}: the backup is running, was interrupted, or lacks its newest manifests",
            format_time(plan.cut.timestamp)
        ));
    }
    Ok(search.warnings)
}
