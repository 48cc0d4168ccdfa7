//! Reports of what the import skips or converts.

use std::fmt;

use crate::ImportError;

/// Names the first line with content that is skipped, or stored otherwise than the user may expect.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Notice {
    pub(super) line: u64,
    message: String,
    occurrence_count: u64,
}

impl fmt::Display for Notice {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "line {}: {}", self.line, self.message)?;
        match self.occurrence_count - 1 {
            0 => Ok(()),
            other_count => write!(formatter, " (and {other_count} more)"),
        }
    }
}

/// Merges the occurrences of one kind into one notice.
#[derive(Default)]
pub(super) struct NoticeCounter(pub Option<Notice>);

impl NoticeCounter {
    pub fn add_occurrence(&mut self, line: u64, create_message: impl FnOnce() -> String) {
        let create_notice = || Notice { line, message: create_message(), occurrence_count: 0 };
        self.0.get_or_insert_with(create_notice).occurrence_count += 1;
    }

    pub fn get_count(&self) -> u64 {
        self.0.as_ref().map_or(0, |notice| notice.occurrence_count)
    }

    /// Returns the first occurrence as an error.
    pub fn reject_occurrences(self) -> Result<(), ImportError> {
        self.0.map_or(Ok(()), |notice| Err(ImportError::at_line(notice.line, notice.message)))
    }
}
