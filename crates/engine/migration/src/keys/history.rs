//! The record in which formats 4 and 5 listed the keys that a partition may have forgotten. It is only read.
//!
//! All times are on the partition's clock.

use serde::Deserialize;
use stampede_protocol::frame::read_trailing_field;
use stampede_protocol::id::LogIndex;
use stampede_store::Key;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// It exists only after a loss or a key with a short retention.
#[derive(Default, Deserialize)]
pub(super) struct KeyHistory {
    /// The index of the last restore or forced recovery, or 0.
    recovery_index: LogIndex,
    recovered_at_ms: u64,
    lost_at_ms: Option<u64>,
    /// Each short retention, and a time after which no key was written with it.
    short_retentions: Vec<(u64, u64)>,
    /// The hashes of those keys, or `None` if they are too many. Format 4 can end before this field.
    #[serde(deserialize_with = "read_trailing_field")]
    short_key_hashes: Option<Vec<u32>>,
}

impl KeyHistory {
    /// Stands for a malformed record, which only a backup can hold: any key so far may be lost.
    pub fn create_unknown() -> Self {
        Self { lost_at_ms: Some(u64::MAX), ..Self::default() }
    }

    /// Returns the time of the last restore, recovery or import that may have lost keys.
    pub fn get_loss_ms(&self) -> Option<u64> {
        self.lost_at_ms.max((self.recovery_index > 0).then_some(self.recovered_at_ms))
    }

    /// Returns the time until which `key` may have been written with a short retention.
    pub fn get_short_retention_end_ms(&self, key: Key) -> Option<u64> {
        if let Some(hashes) = &self.short_key_hashes
            && !hashes.contains(&(xxh3_64_with_seed(key.sort_key, xxh3_64(key.group)) as u32))
        {
            return None;
        }
        self.short_retentions.iter().map(|&(_, end_ms)| end_ms).max()
    }
}

#[cfg(test)]
mod tests {
    use stampede_protocol::frame::decode;

    use super::*;

    /// The record of one partition in the fixture of directory format 5. It lists one key.
    const RECORD: &[u8] =
        b"\0\0\x01\xfb\x01\x01\xc0\xee\x6d\x8d\xda\x03\x01\x01\x8b\xc8\x81\xa0\x06";

    fn list_retention_ends(record: &[u8]) -> Vec<u64> {
        let history: KeyHistory = decode(record).unwrap();
        assert_eq!(history.get_loss_ms(), Some(251));
        let get_end_ms = |prefix| {
            let group = format!("\x05$keys{prefix}-short");
            history.get_short_retention_end_ms(Key { group: group.as_bytes(), sort_key: &[] })
        };
        let prefixes =
            ["checkpoint-committed", "checkpoint-interactive", "log-committed", "log-interactive"];
        prefixes.into_iter().filter_map(get_end_ms).collect()
    }

    #[test]
    fn short_retention_applies_to_the_listed_keys_or_to_all_without_a_list() {
        assert_eq!(list_retention_ends(RECORD), [60_685]);
        assert_eq!(list_retention_ends(&RECORD[..12]), [60_685; 4]);
    }
}
