//! Finds the log entries that a continuous backup of release 0.2.0 lacks. Its manifests do not list their entries.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;

use stampede_protocol::id::{LogIndex, PartitionId};
use stampede_protocol::mutation::VersionedMutation;

/// Consecutive log entries of one partition.
pub type EntryRange = (PartitionId, RangeInclusive<LogIndex>);

/// The entries that a manifest of release 0.2.0 may omit.
pub struct UnprovenEntries {
    /// The number of objects in that manifest and all earlier ones.
    pub object_count: usize,
    /// The entries.
    pub ranges: Vec<EntryRange>,
}

/// Finds the entries that release 0.2.0 has counted as stored, and of which no object holds a record.
///
/// It finds every lost entry. It also reports entries without records, if one was the last of its
/// partition in a full manifest.
pub struct GapDetector {
    remaining: VecDeque<UnprovenEntries>,
    max_versions: BTreeMap<PartitionId, LogIndex>,
    gaps: BTreeMap<PartitionId, Vec<RangeInclusive<LogIndex>>>,
}

impl GapDetector {
    /// Takes the entries of all such manifests, in order.
    pub fn new(remaining: VecDeque<UnprovenEntries>) -> Self {
        Self { remaining, max_versions: BTreeMap::new(), gaps: BTreeMap::new() }
    }

    /// Records the gaps of the manifests that end before the object `object_index`, whose events follow.
    pub fn start_object(&mut self, object_index: usize) {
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

    /// Notes that a new image replaces all earlier records of `partition`.
    pub fn start_image(&mut self, partition: PartitionId) {
        self.max_versions.remove(&partition);
        self.gaps.remove(&partition);
    }

    /// Takes the next `records` of the log of `partition`.
    pub fn add_log_records(&mut self, partition: PartitionId, records: &[u8]) {
        // Without a restart, the next manifest has the records.
        if let Some(gaps) = self.gaps.get_mut(&partition)
            && let Ok(first) = VersionedMutation::read(&mut &records[..])
        {
            gaps.retain(|gap| !gap.contains(&first.version));
        }
        self.add_records(partition, records);
    }

    /// Takes the next `records` of the image of `partition`.
    pub fn add_records(&mut self, partition: PartitionId, records: &[u8]) {
        if self.remaining.is_empty() {
            return;
        }
        let max_version = self.max_versions.entry(partition).or_default();
        let versions = VersionedMutation::iterate(records).flatten().map(|record| record.version);
        *max_version = versions.fold(*max_version, LogIndex::max);
    }

    /// Returns a description of the gaps, if there are any.
    pub fn describe_gaps(mut self) -> Option<String> {
        self.start_object(usize::MAX);
        self.gaps.retain(|_, gaps| !gaps.is_empty());
        let (partition, gaps) = self.gaps.first_key_value()?;
        Some(format!(
            "no record of the log entries {} to {} of partition {partition} (partitions with such a gap: {})",
            gaps[0].start(),
            gaps[0].end(),
            self.gaps.len()
        ))
    }
}
