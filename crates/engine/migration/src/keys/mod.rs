//! What directory formats 3 to 5 and backup formats 1 to 3 know about the idempotency keys that a partition lacks.
//!
//! They have no key floor (R33). The first primary of a later release creates it from a [`FloorOrigin`], and stores the
//! answers of the cancelled keys in the same log entry, so all copies stay equal.

mod history;

use serde::Deserialize;
use stampede_protocol::RowRef;
use stampede_protocol::frame::decode;
use stampede_protocol::idempotency::{
    ClockPair, DEFAULT_KEY_RETENTION, KeyDate, OLD_MAX_KEY_CLOCK_SKEW, PERIOD_START_FIELD,
    is_key_group, read_digest,
};
use stampede_protocol::mutation::Space;
use stampede_protocol::operation::split_group;
use stampede_protocol::recovery::RESTORE_TIME_GROUP;
use stampede_protocol::transaction::StoredRow;
use stampede_state::PartitionState;
use stampede_store::Key;

use self::history::KeyHistory;

/// How far those formats let the time of a UUID be ahead.
pub const MAX_CLOCK_SKEW_MS: u64 = OLD_MAX_KEY_CLOCK_SKEW.as_millis() as u64;
/// The metadata record with the [`KeyHistory`].
const HISTORY_GROUP: &[u8] = b"keys";
/// The record of format 5 with the Unix time of the first primary.
const CREATION_GROUP: &[u8] = b"created";
/// The record of format 5 with the [`ClockPair`] of the last import.
const IMPORT_GROUP: &[u8] = b"last_import";

/// A partition without a key floor. A new one has none of the old records, and so gets the values of the present.
pub struct FloorOrigin<'a> {
    /// Its state.
    pub state: &'a PartitionState,
    /// The time at which the floor is created.
    pub present: ClockPair,
    /// Whether the server's directory had format 3, which recorded no losses and no retentions.
    pub is_format_3: bool,
    /// Whether the partition was ever restored, or has accepted a loss.
    pub has_lost_commits: bool,
}

impl FloorOrigin<'_> {
    /// Returns the time before which a request may have gone to another cluster.
    pub fn get_history_start(&self) -> ClockPair {
        let creation = read_record(self.state, CREATION_GROUP)
            .map(|unix_ms| ClockPair { unix_ms, clock_ms: 0 });
        read_record(self.state, IMPORT_GROUP).or(creation).unwrap_or(self.present)
    }

    /// Returns the last time on the partition's clock at which it may have lost keys.
    pub fn get_loss_clock_ms(&self) -> Option<u64> {
        let loss_ms =
            if self.is_format_3 { Some(u64::MAX) } else { read_history(self.state).get_loss_ms() };
        loss_ms.map(|loss_ms| if loss_ms == u64::MAX { self.present.clock_ms } else { loss_ms })
    }

    /// Returns a Unix time above that of each UUID which the source of a restored partition may have committed.
    pub fn get_uuid_floor_ms(&self) -> u64 {
        read_record(self.state, RESTORE_TIME_GROUP)
            .map_or(0, |restore_ms: u64| restore_ms.saturating_add(MAX_CLOCK_SKEW_MS + 1))
    }

    /// Returns the group, the sort key and the new value of each cancelled key. The value holds the period for which
    /// formats 3 and 4 have answered `aborted` (R34), because the floor knows no earlier history.
    pub fn convert_cancellations(&self) -> Vec<[Vec<u8>; 3]> {
        // Format 5 has stored its answers. Format 3 has not dated its losses, so it may have answered wrongly after one.
        if self.has_lost_commits || read_record::<u64>(self.state, CREATION_GROUP).is_some() {
            return Vec::new();
        }
        let history = read_history(self.state);
        let records = self.state.get_store(Space::Rows).iterate();
        let records = records.filter(|record| is_key_group(record.key.group));
        Vec::from_iter(records.filter_map(|record| {
            let stored = StoredRow::decode(record.value).ok()?;
            let row = RowRef::from_trusted_bytes(stored.row);
            if read_digest(row).is_some() || row.get_field(PERIOD_START_FIELD).is_some() {
                return None;
            }
            let start_ms = self.compute_period_start_ms(&history, record.key);
            let (row, mut value) =
                (row.to_row().with(PERIOD_START_FIELD, start_ms as i64), Vec::new());
            StoredRow { row: row.to_ref().as_bytes(), ..stored }.encode(&mut value);
            Some([record.key.group.to_vec(), record.key.sort_key.to_vec(), value])
        }))
    }

    fn compute_period_start_ms(&self, history: &KeyHistory, key: Key) -> u64 {
        let ClockPair { unix_ms, clock_ms } = self.present;
        let is_dated = split_group(key.group).is_some_and(|(_, partition_key)| {
            KeyDate::parse_row_key(partition_key, key.sort_key).is_some()
        });
        let skew_ms = if is_dated { MAX_CLOCK_SKEW_MS } else { 0 };
        // The partition's clock omits downtime, so this time errs late.
        let gap_end_unix_ms = (history.get_loss_ms().max(history.get_short_retention_end_ms(key)))
            .map_or(0, |end_ms| {
                (unix_ms + skew_ms + 1).saturating_sub(clock_ms.saturating_sub(end_ms))
            });
        gap_end_unix_ms.max(unix_ms.saturating_sub(DEFAULT_KEY_RETENTION.as_millis() as u64) + 1)
    }
}

/// Returns the time on the partition's clock until which those formats may have written `key` with a short retention,
/// and so may have forgotten its commit. They kept only hashes of such keys, from which no tombstone can be made.
pub fn get_short_retention_end_ms(state: &PartitionState, key: Key) -> Option<u64> {
    read_history(state).get_short_retention_end_ms(key)
}

fn find_value<'a>(state: &'a PartitionState, group: &[u8]) -> Option<&'a [u8]> {
    Some(state.get_store(Space::Metadata).get(Key { group, sort_key: &[] })?.value)
}

/// A malformed record counts as absent, which yields the later time.
fn read_record<'a, T: Deserialize<'a>>(state: &'a PartitionState, group: &[u8]) -> Option<T> {
    decode(find_value(state, group)?).ok()
}

fn read_history(state: &PartitionState) -> KeyHistory {
    let decode_history = |value| decode(value).unwrap_or_else(|_| KeyHistory::create_unknown());
    find_value(state, HISTORY_GROUP).map(decode_history).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use stampede_protocol::idempotency::{DIGEST_FIELD, ERROR_FIELD};
    use stampede_protocol::mutation::{Mutation, VersionedMutation};
    use stampede_protocol::{Row, ValueRef};

    use super::*;

    const DAY_MS: u64 = 86_400_000;
    const PRESENT: ClockPair = ClockPair { unix_ms: 10 * DAY_MS, clock_ms: 100_000 };
    const UUID_GROUP: &[u8] = b"\x05$keys01a2f996-2121-76b5-a21c-fbbd72c142ac";

    /// Returns the period starts of a cancelled undated key and a cancelled UUID, beside a failed key and `metadata`.
    fn list_period_starts(metadata: &[(&[u8], &[u8])], has_lost_commits: bool) -> Vec<u64> {
        let mut state = PartitionState::new(0);
        let mut put_record = |space, group, value: &[u8]| {
            let mutation = Mutation { space, group, sort_key: &[], value: Some(value) };
            state.apply_record(VersionedMutation { version: 1, mutation });
        };
        let cancellation = Row::new().with(ERROR_FIELD, vec![0_u8]);
        let failure = cancellation.clone().with(DIGEST_FIELD, vec![0_u8; 16]);
        for (group, row) in [
            (&b"\x05$keys-undated"[..], &cancellation),
            (UUID_GROUP, &cancellation),
            (b"\x05$keys-failed", &failure),
        ] {
            let mut value = Vec::new();
            StoredRow { row: row.to_ref().as_bytes(), ..StoredRow::default() }.encode(&mut value);
            put_record(Space::Rows, group, &value);
        }
        metadata.iter().for_each(|&(group, value)| put_record(Space::Metadata, group, value));
        let origin =
            FloorOrigin { state: &state, present: PRESENT, is_format_3: false, has_lost_commits };
        let mut records = origin.convert_cancellations();
        records.sort();
        let read_start = |[_, _, value]: &[Vec<u8>; 3]| {
            let row = RowRef::from_trusted_bytes(StoredRow::decode(value).unwrap().row);
            row.get_field(PERIOD_START_FIELD).and_then(ValueRef::as_integer).unwrap() as u64
        };
        records.iter().map(read_start).collect()
    }

    #[test]
    fn cancellation_keeps_the_answer_of_its_format() {
        assert_eq!(list_period_starts(&[], false), [9 * DAY_MS + 1; 2]);
        // This history has a loss at 100 ms, so 99.9 s before the present.
        let loss_unix_ms = PRESENT.unix_ms - 99_900;
        assert_eq!(
            list_period_starts(&[(HISTORY_GROUP, &[0, 0, 1, 100, 0])], false),
            [loss_unix_ms + 1, loss_unix_ms + MAX_CLOCK_SKEW_MS + 1]
        );
        assert!(list_period_starts(&[(HISTORY_GROUP, &[0xff])], false)[0] > PRESENT.unix_ms);
        assert!(list_period_starts(&[], true).is_empty());
        assert!(list_period_starts(&[(CREATION_GROUP, &[1])], false).is_empty());
    }
}
