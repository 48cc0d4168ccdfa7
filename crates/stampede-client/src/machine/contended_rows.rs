//! Predicts the reads on which an optimistic first attempt would fail.
//!
//! Such an attempt costs its own transaction several rounds, and its intents delay the holders of the
//! rows. So a transaction reserves these rows at its first read. See `journal/interactive-scheduling.md`.

use std::time::Duration;

use stampede_protocol::time::Timestamp;
use stampede_protocol::{Operation, Transaction};
use xxhash_rust::xxh3::xxh3_64;

const ENTRY_COUNT: usize = 4096;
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
        Some(selected)
    }
}
