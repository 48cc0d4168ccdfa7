//! Predicts the reads on which an optimistic first attempt would fail.
//!
//! Such an attempt costs its own transaction several rounds, and its intents delay the holders of the
//! rows. So a transaction reserves these rows at its first read. See
//! `journal/decisions/interactive-scheduling.md`.

use std::time::Duration;

use stampede_protocol::time::Timestamp;
use stampede_protocol::{Operation, Transaction};
use xxhash_rust::xxh3::xxh3_64;

const ENTRY_COUNT: usize = 4096;
/// A reservation passes the backlog of a contended cluster, and a large one stops most other work. So
/// a larger read stays optimistic, and waits for its turn.
const MAX_READ_COUNT: usize = 8;
/// A row that was reserved and written counts as contended for this multiple of the time that its
/// reservation took. So a row that is in use about 1% of the time remains so.
const CONTENTION_PERIOD_FACTOR: u32 = 256;
const MAX_CONTENTION_PERIOD: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Default)]
struct Entry {
    /// The hash of the encoded read.
    hash: u64,
    expiry: Timestamp,
}

/// A direct-mapped cache of the rows that this client has recently reserved and written.
#[derive(Default)]
pub(super) struct ContendedRows {
    /// Empty until the first reservation.
    entries: Vec<Entry>,
    /// The moving average of the latency of `Reserve` requests.
    reserve_latency: Duration,
}

impl ContendedRows {
    pub fn record_reserve_latency(&mut self, latency: Duration) {
        self.reserve_latency = (self.reserve_latency * 7 + latency) / 8;
    }

    /// Records whether the next transaction that starts with `read` should reserve it.
    pub fn record_read(&mut self, read: &Operation, is_contended: bool, now: Timestamp) {
        self.entries.resize(ENTRY_COUNT, Entry::default());
        let hash = xxh3_64(read.bytes);
        let period = MAX_CONTENTION_PERIOD.min(CONTENTION_PERIOD_FACTOR * self.reserve_latency);
        let expiry = if is_contended { now + period } else { now };
        self.entries[hash as usize % ENTRY_COUNT] = Entry { hash, expiry };
    }

    /// Returns those of `reads` that share a table with a contended one, if any is.
    pub fn select_reads(&self, reads: &Transaction, now: Timestamp) -> Option<Transaction> {
        let contended = reads.iterate().find(|read| {
            let hash = xxh3_64(read.bytes);
            let entry = self.entries.get(hash as usize % ENTRY_COUNT);
            entry.is_some_and(|entry| entry.hash == hash && now < entry.expiry)
        })?;
        let mut selected = Transaction::new();
        for read in reads.iterate().filter(|read| read.table == contended.table) {
            selected.push(&read);
        }
        (selected.get_operation_count() <= MAX_READ_COUNT).then_some(selected)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns a read of one price and of `row_count` stock rows.
    fn create_reads(row_count: usize) -> Transaction {
        let mut reads = Transaction::new();
        reads.get(("prices", "0"));
        (0..row_count).for_each(|index| reads.get(("stock", &index.to_string())));
        reads
    }

    #[test]
    fn only_a_small_and_timely_read_reserves_the_table_of_a_contended_row() {
        let mut rows = ContendedRows::default();
        rows.record_reserve_latency(Duration::from_millis(8));
        rows.record_read(&create_reads(1).iterate().last().unwrap(), true, Timestamp(0));
        let counts =
            [(0, 0), (2, 0), (MAX_READ_COUNT + 1, 0), (2, 300_000)].map(|(row_count, time_us)| {
                let selected = rows.select_reads(&create_reads(row_count), Timestamp(time_us));
                selected.map(|reads| reads.get_operation_count())
            });
        assert_eq!(counts, [None, Some(2), None, None]);
    }
}
