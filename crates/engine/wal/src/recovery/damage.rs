//! Works out which partitions have lost records.

use std::collections::BTreeMap;
use std::ops::Range;

use stampede_protocol::id::PartitionId;

use super::Segment;
use crate::error::WalError;
use crate::format::history::decode_history;
use crate::format::manifest::{MANIFEST_FILE, Manifest};

/// The number of partitions that the description of damage lists.
const MAX_LISTED_PARTITION_COUNT: usize = 16;

/// The last group in which each partition may have lost a record. A replay omits the partition's
/// records up to that group, so that those which remain have no gap.
#[derive(Clone, Default, PartialEq, Eq)]
pub(super) struct DamageMap {
    last_lost_groups: BTreeMap<PartitionId, u64>,
    /// The last lost group whose partitions are unknown. It counts against all of them.
    last_unknown_group: Option<u64>,
}

impl DamageMap {
    pub(super) fn is_lost(&self, partition: PartitionId, group: u64) -> bool {
        Some(group) <= self.last_lost_groups.get(&partition).copied().max(self.last_unknown_group)
    }

    /// Returns the last group in which any partition has lost a record.
    pub(super) fn find_last_group(&self) -> Option<u64> {
        self.last_lost_groups.values().copied().max().max(self.last_unknown_group)
    }

    /// Adds the damage in `segment`, and the groups from `next_group` on that are missing before its
    /// last one. Returns the number of the group that should follow.
    pub(super) fn inspect_segment(&mut self, segment: &Segment, mut next_group: u64) -> u64 {
        for group in &segment.groups {
            if next_group < group.number {
                self.add_missing_groups(next_group..group.number, segment.get_history(group));
            }
            self.add_partitions(&group.damaged_partitions, group.number);
            next_group = group.number + 1;
        }
        next_group
    }

    /// Adds the switches in `segment` that are newer than their bases in `manifest`. They were unreadable
    /// when a start sealed the segment, so the blocks of their images count as free and may have other uses.
    pub(super) fn add_unlisted_switches(&mut self, segment: &Segment, manifest: &Manifest) {
        for (partition, base) in segment.groups.iter().flat_map(|group| &group.switches) {
            if base.start > manifest.get_start(*partition) {
                self.add_partitions(&[*partition], base.start.group);
            }
        }
    }

    /// Adds the groups `numbers`, given the `history` of the group after them.
    pub(super) fn add_missing_groups(&mut self, mut numbers: Range<u64>, history: &[u8]) {
        for (partitions, number) in decode_history(history).iter().zip(numbers.by_ref().rev()) {
            self.add_partitions(partitions, number);
        }
        self.last_unknown_group = self.last_unknown_group.max(numbers.next_back());
    }

    /// Names the affected partitions, and the file of the last damaged group.
    pub(super) fn create_error(&self, manifest: &Manifest) -> WalError {
        let last_group = self.find_last_group();
        let mut segments = manifest.sealed_segments.iter();
        let segment = segments.find(|segment| Some(segment.end_group) > last_group);
        let name =
            segment.map_or(MANIFEST_FILE.to_owned(), |segment| segment.entry.get_file_name());
        if self.last_unknown_group.is_some() {
            return WalError::from_damage(&name, "any partition may have lost records");
        }
        let count = self.last_lost_groups.len();
        let list = format_partitions(self.last_lost_groups.keys());
        WalError::from_damage(&name, format!("{count} of the partitions lost records: {list}"))
    }

    fn add_partitions(&mut self, partitions: &[PartitionId], group: u64) {
        for &partition in partitions {
            let last_group = self.last_lost_groups.entry(partition).or_default();
            *last_group = group.max(*last_group);
        }
    }
}

pub(super) fn format_partitions<'a>(
    partitions: impl ExactSizeIterator<Item = &'a PartitionId>,
) -> String {
    let suffix = if partitions.len() > MAX_LISTED_PARTITION_COUNT { ", ..." } else { "" };
    let listed = partitions.take(MAX_LISTED_PARTITION_COUNT).map(ToString::to_string);
    listed.collect::<Vec<_>>().join(", ") + suffix
}
