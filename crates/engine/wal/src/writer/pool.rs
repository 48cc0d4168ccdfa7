//! The files of the pool that hold neither a segment nor an image.

use std::collections::VecDeque;

/// The manifest file may still list a spare file, which is therefore written or removed only after the next
/// change of the manifest.
pub(super) struct SpareFiles {
    /// The last one is used first.
    file_numbers: VecDeque<u64>,
    /// The files, spare or not, that are shorter than a segment and so are no reserve. A conversion leaves them.
    short_file_numbers: Vec<u64>,
    /// Those of them that are spare.
    obsolete_file_numbers: Vec<u64>,
    next_file_number: u64,
}

impl SpareFiles {
    pub(super) fn new(short_file_numbers: Vec<u64>, next_file_number: u64) -> Self {
        Self {
            file_numbers: VecDeque::new(),
            short_file_numbers,
            obsolete_file_numbers: Vec::new(),
            next_file_number,
        }
    }

    pub(super) fn count_files(&self) -> u64 {
        self.file_numbers.len() as u64
    }

    pub(super) fn add_files(&mut self, file_numbers: impl IntoIterator<Item = u64>) {
        for file_number in file_numbers {
            if self.short_file_numbers.contains(&file_number) {
                self.obsolete_file_numbers.push(file_number);
            } else {
                self.file_numbers.push_back(file_number);
            }
        }
    }

    /// Adds a file that is used only after all others.
    pub(super) fn add_reserve_file(&mut self, file_number: u64) {
        self.file_numbers.push_front(file_number);
    }

    pub(super) fn take_file(&mut self) -> Option<u64> {
        self.file_numbers.pop_back()
    }

    pub(super) fn has_obsolete_file(&self) -> bool {
        !self.obsolete_file_numbers.is_empty()
    }

    pub(super) fn take_obsolete_file(&mut self) -> Option<u64> {
        self.obsolete_file_numbers.pop()
    }

    /// Takes a spare file if there are more than `kept_count`, or else the number for a new one.
    pub(super) fn claim_file(&mut self, kept_count: u64) -> ClaimedFile {
        if self.count_files() > kept_count
            && let Some(number) = self.take_file()
        {
            return ClaimedFile { number, is_new: false };
        }
        self.next_file_number += 1;
        ClaimedFile { number: self.next_file_number - 1, is_new: true }
    }

    /// Takes back `file`, whose preparation has failed.
    pub(super) fn release_file(&mut self, file: ClaimedFile) {
        if file.is_new {
            self.next_file_number = file.number;
        } else {
            self.add_reserve_file(file.number);
        }
    }
}

/// The file that the maintenance in progress prepares.
#[derive(Clone, Copy)]
pub(super) struct ClaimedFile {
    pub(super) number: u64,
    /// Whether it has to be created.
    pub(super) is_new: bool,
}
