//! Finds the records that replace an earlier record of the same file, by an external sort.

use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use itertools::Itertools;
use stampede_protocol::Operation;
use xxhash_rust::xxh3::{xxh3_128, xxh3_128_with_seed};

const HASH_BYTES: usize = 16;
const ENTRY_BYTES: usize = HASH_BYTES + 8;
/// The entries that are sorted in memory.
const RUN_ENTRY_COUNT: usize = if cfg!(test) { 1000 } else { 4 << 20 };
/// The entries of each run that the merge holds in memory.
const BLOCK_ENTRY_COUNT: usize = 512;

/// The hash of a row's address and then its line in big-endian, so that the bytes sort by both.
type Entry = [u8; ENTRY_BYTES];

/// Two records with one table, key and sort key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Repetition {
    /// The line of the later record.
    pub line: u64,
    /// The line of the record that it replaces.
    pub replaced_line: u64,
}

/// How many records of a file are rows, and how many are replaced by a later record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct KeyCounts {
    /// The number of distinct rows.
    pub row_count: u64,
    /// The number of records that a later one replaces.
    pub replaced_count: u64,
    /// The repetition that is first in the file.
    pub first_repetition: Option<Repetition>,
}

/// Collects the addresses of rows. Beyond 96 MiB, it keeps them in a temporary file.
#[derive(Debug, Default)]
pub struct KeyCounter {
    entries: Vec<Entry>,
    /// Holds `run_count` sorted runs of `RUN_ENTRY_COUNT` entries.
    file: Option<File>,
    run_count: usize,
}

impl KeyCounter {
    /// Adds the row that `put` writes, which is on `line`.
    pub fn add_row(&mut self, put: &Operation, line: u64) -> io::Result<()> {
        let group_hash = xxh3_128(put.group);
        let hash = group_hash ^ xxh3_128_with_seed(put.sort_key, group_hash as u64);
        let mut entry = [0; ENTRY_BYTES];
        entry[..HASH_BYTES].copy_from_slice(&hash.to_be_bytes());
        entry[HASH_BYTES..].copy_from_slice(&line.to_be_bytes());
        self.entries.push(entry);
        if self.entries.len() == RUN_ENTRY_COUNT {
            let file = match &mut self.file {
                Some(file) => file,
                None => self.file.insert(tempfile::tempfile()?),
            };
            self.entries.sort_unstable_by_key(decode_entry);
            file.write_all(self.entries.as_flattened())?;
            self.entries.clear();
            self.run_count += 1;
        }
        Ok(())
    }

    /// Counts the rows that were added.
    pub fn count_keys(mut self) -> io::Result<KeyCounts> {
        self.entries.sort_unstable_by_key(decode_entry);
        let runs = self.file.iter().cartesian_product(0..self.run_count).map(|(file, index)| {
            read_entries(file, index * RUN_ENTRY_COUNT..(index + 1) * RUN_ENTRY_COUNT)
        });
        // An error sorts first, and ends the merge.
        let spilled = runs.kmerge_by(|left, right| left.as_ref().ok() < right.as_ref().ok());
        spilled.process_results(|spilled| count_sorted_entries(spilled.merge(self.entries)))
    }
}

/// Returns the hash and the line.
fn decode_entry(entry: &Entry) -> (u128, u64) {
    let hash = entry.first_chunk().expect("an entry starts with a hash");
    let line = entry.last_chunk().expect("an entry ends with a line");
    (u128::from_be_bytes(*hash), u64::from_be_bytes(*line))
}

fn read_entries(file: &File, indexes: Range<usize>) -> impl Iterator<Item = io::Result<Entry>> {
    let end_index = indexes.end;
    let blocks = indexes.step_by(BLOCK_ENTRY_COUNT).map(move |index| {
        let mut block = vec![[0; ENTRY_BYTES]; BLOCK_ENTRY_COUNT.min(end_index - index)];
        file.read_exact_at(block.as_flattened_mut(), (index * ENTRY_BYTES) as u64)?;
        Ok(block)
    });
    blocks.flatten_ok()
}

fn count_sorted_entries(entries: impl Iterator<Item = Entry>) -> KeyCounts {
    let mut counts = KeyCounts::default();
    let mut previous = None;
    for (hash, line) in entries.map(|entry| decode_entry(&entry)) {
        match previous.replace((hash, line)) {
            Some((previous_hash, replaced_line)) if previous_hash == hash => {
                counts.replaced_count += 1;
                if counts.first_repetition.is_none_or(|first| line < first.line) {
                    counts.first_repetition = Some(Repetition { line, replaced_line });
                }
            }
            _ => counts.row_count += 1,
        }
    }
    counts
}

#[cfg(test)]
mod tests {
    use stampede_protocol::{Row, Transaction};

    use super::*;

    #[test]
    fn repetitions_are_found_across_runs() {
        let mut counter = KeyCounter::default();
        for line in 1..=5500 {
            let index = line % 2300;
            let mut put = Transaction::new();
            put.put(("t", &(index / 10).to_string(), &(index % 10).to_string()), &Row::new());
            counter.add_row(&put.iterate().next().unwrap(), line).unwrap();
        }
        let first_repetition = Some(Repetition { line: 2301, replaced_line: 1 });
        let expected = KeyCounts { row_count: 2300, replaced_count: 3200, first_repetition };
        assert_eq!(counter.count_keys().unwrap(), expected);
    }
}
