//! Checks that a chain holds every log entry of each partition.
//!
//! The versions of the records do not show that, because an election or a move logs entries without records.
//! So a manifest lists the entries that its objects hold. Those of release 0.2.0 do not, and allow only
//! the weaker [`LegacyGapDetector`].

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;

use stampede_protocol::id::{LogIndex, PartitionId};
use stampede_protocol::mutation::VersionedMutation;

use super::location::{Chain, create_damage_error};
use super::manifest::Manifest;
use crate::BackupError;
use crate::capture::CaptureEvent;

/// The log entries that the manifests of one chain have listed, from the first manifest on.
#[derive(Default)]
pub(super) struct EntryTracker {
    last_indexes: BTreeMap<PartitionId, LogIndex>,
    byte_count: u64,
}

impl EntryTracker {
    /// Fails unless the entries of `manifest` continue the earlier ones and end at its positions. Returns
    /// the entries whose presence it does not prove.
    pub fn add_manifest(
        &mut self,
        chain: Chain,
        manifest: &Manifest,
    ) -> Result<Vec<EntryRange>, BackupError> {
        let create_error = |partition: PartitionId, problem: String| {
            let problem = format!("breaks the log of partition {partition}: {problem}");
            create_damage_error(&chain.locate_manifest(manifest.sequence), &problem)
        };
        for (&partition, ranges) in manifest.entries.iter().flatten() {
            for range in ranges {
                let expected =
                    self.last_indexes.insert(partition, *range.end()).map(|last| last + 1);
                let (found, expected) = (*range.start(), expected.unwrap_or(0));
                if found != 0 && found != expected {
                    let problem = format!("it continues at entry {found} instead of {expected}");
                    return Err(create_error(partition, problem));
                }
            }
        }
        let may_omit_entries = manifest.may_omit_entries(self.byte_count);
        self.byte_count = manifest.summary.count_bytes();
        let mut unproven = Vec::new();
        for &(partition, position) in &manifest.positions {
            let (partition, Some(position)) = (PartitionId(partition), position) else { continue };
            let (index, last) =
                (position.index, self.last_indexes.insert(partition, position.index));
            if last == Some(index) {
                continue;
            } else if manifest.entries.is_some() {
                let last = last.unwrap_or(0);
                let problem =
                    format!("its position is entry {index}, but the changes end at {last}");
                return Err(create_error(partition, problem));
            } else if may_omit_entries {
                unproven.push((partition, last.map_or(0, |last| last + 1)..=index));
            }
        }
        Ok(unproven)
    }
}

/// Consecutive log entries of one partition.
pub(super) type EntryRange = (PartitionId, RangeInclusive<LogIndex>);

/// The entries that a manifest of release 0.2.0 may omit.
pub(super) struct UnprovenEntries {
    /// The number of objects in that manifest and all earlier ones.
    pub object_count: usize,
    pub ranges: Vec<EntryRange>,
}

/// Finds the entries that release 0.2.0 has counted as stored, and of which no object holds a record.
///
/// It finds every lost entry. It also reports entries without records, if one was the last of its
/// partition in a full manifest.
pub(super) struct LegacyGapDetector {
    remaining: VecDeque<UnprovenEntries>,
    max_versions: BTreeMap<PartitionId, LogIndex>,
    gaps: BTreeMap<PartitionId, Vec<RangeInclusive<LogIndex>>>,
}

impl LegacyGapDetector {
    pub fn new(remaining: VecDeque<UnprovenEntries>) -> Self {
        Self { remaining, max_versions: BTreeMap::new(), gaps: BTreeMap::new() }
    }

    /// Takes the next `event`, which is in the object `object_index`.
    pub fn add_event(&mut self, object_index: usize, event: &CaptureEvent, is_in_cut: bool) {
        self.finish_manifests(object_index);
        if self.remaining.is_empty() && self.gaps.is_empty() {
            return;
        }
        match event {
            CaptureEvent::ImageStarted(partition) if is_in_cut => {
                self.max_versions.remove(partition);
                self.gaps.remove(partition);
            }
            CaptureEvent::Image(partition, records) if is_in_cut => {
                self.record_versions(*partition, records)
            }
            CaptureEvent::Log(partition, records) => {
                // Without a restart, the next manifest has the records.
                if let Some(gaps) = self.gaps.get_mut(partition)
                    && let Ok(first) = VersionedMutation::read(&mut &records[..])
                {
                    gaps.retain(|gap| !gap.contains(&first.version));
                }
                self.record_versions(*partition, records);
            }
            _ => {}
        }
    }

    /// Returns a description of the gaps, if there are any.
    pub fn describe_gaps(mut self) -> Option<String> {
        self.finish_manifests(usize::MAX);
        self.gaps.retain(|_, gaps| !gaps.is_empty());
        let (partition, gaps) = self.gaps.first_key_value()?;
        Some(format!(
            "no record of the log entries {} to {} of partition {partition} (partitions with such a gap: {})",
            gaps[0].start(),
            gaps[0].end(),
            self.gaps.len()
        ))
    }

    fn record_versions(&mut self, partition: PartitionId, records: &[u8]) {
        let max_version = self.max_versions.entry(partition).or_default();
        let versions = VersionedMutation::iterate(records).flatten().map(|record| record.version);
        *max_version = versions.fold(*max_version, LogIndex::max);
    }

    /// Records the gaps of the manifests that end before the object `object_index`.
    fn finish_manifests(&mut self, object_index: usize) {
        while self.remaining.front().is_some_and(|next| next.object_count <= object_index) {
            for (partition, range) in
                self.remaining.pop_front().into_iter().flat_map(|next| next.ranges)
            {
                let next_version = self.max_versions.get(&partition).map_or(0, |max| max + 1);
                let gap = next_version.max(*range.start())..=*range.end();
                if !gap.is_empty() {
                    self.gaps.entry(partition).or_default().push(gap);
                }
            }
        }
    }
}
