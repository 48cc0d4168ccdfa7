use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use stampede_protocol::{Row, RowRef};

use super::ring::MAX_HISTORY_BYTES;
use super::*;

const PARTITION: PartitionId = PartitionId(3);
const GROUP: &[u8] = b"\x05stocksku";

#[derive(Clone, Copy)]
enum Write {
    Put(i64),
    Add(i64),
    Delete,
}

impl Write {
    fn compute_count(self, previous_count: Option<i64>) -> Option<i64> {
        match self {
            Self::Put(count) => Some(count),
            Self::Add(delta) => previous_count.map(|count| count + delta),
            Self::Delete => None,
        }
    }
}

struct Primary {
    rows: Store,
    history: RowHistory,
    last_index: LogIndex,
}

fn decode_count(value: &[u8]) -> Option<i64> {
    RowRef::from_trusted_bytes(decode_stored_row(value).row).get_integer("count")
}

impl Primary {
    fn new() -> Self {
        Self { rows: Store::new(1), history: RowHistory::default(), last_index: 0 }
    }

    fn apply_write(&mut self, sort_key: &[u8], write: Write, timestamp: u64, note: &str) {
        let (key, mut value, mut terms) = (Key { group: GROUP, sort_key }, Vec::new(), Vec::new());
        let previous = self.rows.get(key);
        let count = write.compute_count(previous.and_then(|record| decode_count(record.value)));
        let row = Row::new().with("count", count.unwrap_or(0)).with("note", note);
        StoredRow {
            expiry_ms: Some(9),
            version: None,
            on_expire: &[],
            row: row.to_ref().as_bytes(),
        }
        .encode(&mut value);
        let effect = match write {
            Write::Put(_) => Effect::Put(&value),
            Write::Add(delta) => {
                Term { delta, ..Term::new(b"count") }.write(&mut terms);
                Effect::Add(&terms)
            }
            Write::Delete => Effect::Delete,
        };
        let [vote, timestamp] = [timestamp - 1, timestamp].map(CommitTimestamp);
        let change = RowChange { key, hash: self.rows.hash_group(GROUP), effect, previous };
        for home in [PARTITION, PartitionId(4)] {
            self.history.record_change(home, CommitStamp { timestamp, home, vote }, &change);
        }
        self.last_index += 1;
        match count {
            Some(_) => {
                self.rows.put(Record { key, version: self.last_index, value: &value }, |_| ())
            }
            None => self.rows.delete(key, |_| ()),
        }
    }
}

#[test]
fn row_at_each_timestamp_has_the_writes_at_or_below_it() {
    let (mut primary, mut rng) = (Primary::new(), SmallRng::seed_from_u64(1));
    // In timestamp order, so the index of a write is its timestamp less 1.
    let mut writes = Vec::new();
    for _ in 0..60 {
        let (sort_key, start) = ([rng.random_range(0..3_u8)], writes.len());
        writes.push((sort_key, Write::Put(rng.random_range(-200..200))));
        writes.extend([(); 6].map(|()| (sort_key, Write::Add(rng.random_range(-200..200)))));
        writes.extend(rng.random_bool(0.5).then_some((sort_key, Write::Delete)));
        let mut indexes = Vec::from_iter(start..writes.len());
        indexes[1..7].shuffle(&mut rng);
        for index in indexes {
            primary.apply_write(&sort_key, writes[index].1, index as u64 + 1, "");
        }
    }
    let Primary { rows, history, .. } = &primary;
    let (mut expected_rows, hash) = ([(None, 0); 3], rows.hash_group(GROUP));
    for (&([number], write), timestamp) in writes.iter().zip((1..).map(CommitTimestamp)) {
        let expected = &mut expected_rows[usize::from(number)];
        *expected = (write.compute_count(expected.0), timestamp.0);
        let view = HistoryView { history: Some(history), rows, partition: PARTITION, timestamp };
        let changed_rows = view.read_changed_rows(GROUP, hash, |_| true);
        for (number, (count, version)) in (0..).zip(expected_rows) {
            let key = Key { group: GROUP, sort_key: &[number] };
            let row = view.read_row(key, hash);
            assert_eq!(&row, changed_rows.get(key.sort_key).unwrap_or(&RowAt::Current));
            let actual = match row {
                RowAt::Current => {
                    rows.get(key).map(|record| (decode_count(record.value), record.version))
                }
                RowAt::Absent => None,
                RowAt::Past(value) => {
                    Some((decode_count(&value), decode_stored_row(&value).version.unwrap()))
                }
            };
            assert_eq!(actual, count.map(|_| (count, version)), "{timestamp:?}");
        }
    }
}

/// Returns the row with an empty sort key at `timestamp`, by a read of the row and by a scan, which has no index.
fn read_and_scan_row(Primary { rows, history, .. }: &Primary, timestamp: u64) -> [RowAt; 2] {
    let (timestamp, hash) = (CommitTimestamp(timestamp), rows.hash_group(GROUP));
    let view = HistoryView { history: Some(history), rows, partition: PARTITION, timestamp };
    let scanned = view.read_changed_rows(GROUP, hash, <[u8]>::is_empty).pop_first();
    history.take_work_bytes();
    let row = view.read_row(Key { group: GROUP, sort_key: &[] }, hash);
    [row, scanned.map_or(RowAt::Current, |(_, row)| row)]
}

#[test]
fn read_of_a_busy_row_visits_only_the_changes_since_the_previous_read() {
    let mut primary = Primary::new();
    primary.apply_write(&[], Write::Put(0), 1, "");
    for timestamp in 2..1500 {
        primary.apply_write(&[], Write::Add(1), timestamp, "");
        let Some(read_timestamp @ 1..) = timestamp.checked_sub(1000) else { continue };
        let [RowAt::Past(value), _] = read_and_scan_row(&primary, read_timestamp) else {
            panic!("the row has changed since {read_timestamp}")
        };
        assert_eq!(decode_count(&value), Some(read_timestamp as i64 - 1));
        // Undoing the changes would take 64,000 bytes.
        let work_bytes = primary.history.take_work_bytes();
        assert!(read_timestamp == 1 || work_bytes < 1000, "work_bytes={work_bytes}");
    }
}

#[test]
fn index_of_a_busy_row_agrees_with_a_rollback_while_the_history_is_trimmed() {
    let (mut primary, mut rng) = (Primary::new(), SmallRng::seed_from_u64(2));
    let (note, mut final_timestamp) = ("x".repeat(30_000), 1);
    primary.apply_write(&[], Write::Put(0), final_timestamp, "");
    for _ in 0..600 {
        let mut timestamps = Vec::from_iter(final_timestamp + 1..=final_timestamp + 12);
        timestamps.shuffle(&mut rng);
        for (index, &timestamp) in timestamps.iter().enumerate() {
            primary.apply_write(&[], Write::Add(rng.random_range(-9..9)), timestamp, "");
            let pending = timestamps[index + 1..].iter().min();
            let resolved = pending.map_or(final_timestamp + 12, |pending| pending - 1);
            let floor = primary.history.get_floor().0.max(resolved.saturating_sub(300));
            if rng.random_bool(0.2) && floor <= resolved {
                let timestamp = rng.random_range(floor..=resolved);
                let [row, expected] = read_and_scan_row(&primary, timestamp);
                assert_eq!(row, expected, "timestamp={timestamp}");
            }
        }
        final_timestamp += 14;
        if rng.random_bool(0.1) {
            primary.apply_write(&[], Write::Delete, final_timestamp - 1, "");
            primary.apply_write(&[], Write::Put(7), final_timestamp, "");
        }
        primary.apply_write(b"large", Write::Put(0), final_timestamp, &note);
    }
    assert!(primary.history.get_floor().0 > final_timestamp / 2);
}

#[test]
fn history_is_bounded_and_complete_from_its_floor() {
    for (note_bytes, write_count) in [(0, 100_000), (1_000_000, 30)] {
        let (mut primary, note) = (Primary::new(), "x".repeat(note_bytes));
        for timestamp in 1..=write_count {
            primary.apply_write(&[], Write::Put(timestamp as i64), timestamp, &note);
        }
        let Primary { rows, history, .. } = &primary;
        let timestamp = history.get_floor();
        assert!(history.count_bytes() < MAX_HISTORY_BYTES + (2 << 20));
        assert!((2..write_count).contains(&timestamp.0), "the floor is {timestamp:?}");
        let view = HistoryView { history: Some(history), rows, partition: PARTITION, timestamp };
        let row = view.read_row(Key { group: GROUP, sort_key: &[] }, rows.hash_group(GROUP));
        assert!(
            matches!(row, RowAt::Past(value) if decode_count(&value) == Some(timestamp.0 as i64))
        );
    }
}
