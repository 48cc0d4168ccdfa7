//! Copies one cut of a continuous backup to a backup file.

use std::io::Write;

use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use stampede_protocol::frame::decode_next;
use stampede_protocol::routing::ClusterInfo;
use stampede_protocol::time::CommitTimestamp;
use stampede_state::select_table_records;

use super::format_time;
use super::location::{Chain, Location, create_damage_error};
use super::manifest::read_manifests;
use crate::assembler::FileAssembler;
use crate::capture::{CaptureEvent, Cut};
use crate::{BackupError, ReportProgress};

const DOWNLOAD_CONCURRENCY: usize = 32;

/// The path and the checksum of an object.
type ObjectName = (Path, u64);

/// The events that one cut needs.
struct Plan {
    cluster: ClusterInfo,
    cut: Cut,
    /// The objects that hold them.
    object_count: usize,
    /// The first object of the cut's manifest, and the number of events from there to the cut.
    last_manifest: (usize, u64),
}

/// Looks for one timestamp, or else for the last cut.
struct CutSearch {
    timestamp: Option<CommitTimestamp>,
    /// The nearest timestamps that can be restored, among the manifests so far.
    earlier: Option<CommitTimestamp>,
    later: Option<CommitTimestamp>,
    /// Whether changes follow the manifests of the last cut's chain.
    has_unlisted_changes: bool,
}

impl CutSearch {
    /// Returns the plan with the objects of its chain.
    async fn search_location(
        &mut self,
        location: &Location,
    ) -> Result<(Plan, Vec<ObjectName>), BackupError> {
        let mut damage = None;
        for chain in location.list_chains().await?.into_iter().rev() {
            let mut paths = Vec::new();
            match self.search_chain(location, chain, &mut paths).await {
                Ok(Some(plan)) => return Ok((plan, paths)),
                Ok(None) => {}
                // An older chain may hold the same timestamp, but never the last cut.
                Err(error @ BackupError::Damaged(_)) if self.timestamp.is_some() => {
                    damage = Some(error)
                }
                Err(error) => return Err(error),
            }
            if self.earlier.is_some() {
                break;
            }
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

    async fn search_chain(
        &mut self,
        location: &Location,
        chain: Chain,
        paths: &mut Vec<ObjectName>,
    ) -> Result<Option<Plan>, BackupError> {
        let last_sequence = location.find_last_sequence(chain).await?;
        if self.timestamp.is_none() {
            self.has_unlisted_changes = location.check_chain_end(chain, last_sequence).await?;
        }
        let Some(last_sequence) = last_sequence else { return Ok(None) };
        let (mut manifests, mut last_plan) =
            (read_manifests(location, chain, 0..=last_sequence), None::<Plan>);
        while let Some((manifest, _)) = manifests.try_next().await? {
            let first_index = paths.len();
            paths.extend(
                manifest
                    .object_checksums
                    .iter()
                    .map(|&checksum| (chain.locate_changes(manifest.sequence, checksum), checksum)),
            );
            let Some((cut, event_count)) = manifest.cut else { continue };
            let plan = Plan {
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
                    break;
                }
                Some(timestamp) => return Ok(Some(Plan { cut: Cut { timestamp, ..cut }, ..plan })),
            }
        }
        Ok(last_plan)
    }
}

/// Writes the state at `timestamp`, or else at the last cut, from `location` to `output` as a backup file.
/// With `tables`, that holds only what an export of those tables needs. Returns a warning if the last cut
/// may not be the last one that was stored.
pub async fn extract_backup(
    location: &Location,
    timestamp: Option<CommitTimestamp>,
    tables: &[String],
    output: impl Write + Send + 'static,
    report: ReportProgress<'_>,
) -> Result<Option<String>, BackupError> {
    let mut search =
        CutSearch { timestamp, earlier: None, later: None, has_unlisted_changes: false };
    let (plan, paths) = search.search_location(location).await?;
    let (paths, (first_index, mut remaining_count)) =
        (&paths[..plan.object_count], plan.last_manifest);
    let mut assembler = FileAssembler::new(plan.cluster, output)?;
    let downloads = stream::iter(paths).map(|(path, _)| location.read_object(path.clone()));
    let mut objects = downloads.buffered(DOWNLOAD_CONCURRENCY).enumerate();
    while let Some((index, object)) = objects.next().await {
        report("downloading", index as u64, paths.len() as u64);
        let ((content, checksum), (path, expected_checksum)) = (object?, &paths[index]);
        if checksum != *expected_checksum {
            return Err(create_damage_error(path, "is not the one that its manifest lists"));
        }
        let mut events = &content[..];
        while !events.is_empty() && (index < first_index || remaining_count > 0) {
            remaining_count -= u64::from(index >= first_index);
            let mut event =
                decode_next(&mut events).map_err(|_| create_damage_error(path, "is malformed"))?;
            if let CaptureEvent::Image(_, records) | CaptureEvent::Log(_, records) = &mut event
                && !tables.is_empty()
            {
                *records = select_table_records(records, tables);
            }
            assembler.add_event(event)?;
        }
        assembler.wait_for_output().await;
    }
    assembler.finish_file(plan.cut).await?;
    Ok(search.has_unlisted_changes.then(|| {
        format!(
            "no manifest lists the changes after {}: the backup is running, was interrupted, or lacks its newest manifests",
            format_time(plan.cut.timestamp)
        )
    }))
}
