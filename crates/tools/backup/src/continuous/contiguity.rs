//! Checks that a chain holds every log entry of each partition.
//!
//! The versions of the records do not show that, because an election or a move logs entries without records.
//! So a manifest lists the entries that its objects hold. Those of release 0.2.0 do not, and allow only
//! the weaker [`GapDetector`](stampede_migration::backup_gaps::GapDetector).

use std::collections::BTreeMap;

use stampede_migration::backup_gaps::EntryRange;
use stampede_protocol::id::{LogIndex, PartitionId};

use super::location::{Chain, create_damage_error};
use super::manifest::Manifest;
use crate::BackupError;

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
