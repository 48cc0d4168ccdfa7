//! Coverage marks, which prove that a test reached a rare branch.

use std::collections::BTreeMap;

/// Defines the enum `Mark` of one layer. Each name is a label of the metric `events_total`.
#[macro_export]
macro_rules! define_marks {
    ($($variant:ident = $name:literal,)+) => {
        /// A rare branch or a fault point.
        #[derive(Clone, Copy, Debug)]
        pub(crate) enum Mark {
            $($variant,)+
        }

        impl From<Mark> for &'static str {
            fn from(mark: Mark) -> Self {
                match mark {
                    $(Mark::$variant => $name,)+
                }
            }
        }
    };
}

/// Counts how often each rare branch ran. Keep marks off the path of an ordinary transaction.
#[derive(Clone, Debug, Default)]
pub struct CoverageMarks {
    counts: BTreeMap<&'static str, u64>,
    total_count: u64,
}

impl CoverageMarks {
    /// Counts one pass through the branch `name`.
    #[cold]
    pub(crate) fn record_mark(&mut self, name: &'static str) {
        *self.counts.entry(name).or_default() += 1;
        self.total_count += 1;
    }

    /// Returns the sum of all counts.
    pub fn get_total_count(&self) -> u64 {
        self.total_count
    }

    /// Returns the count of every branch that ran.
    pub fn get_counts(&self) -> &BTreeMap<&'static str, u64> {
        &self.counts
    }
}
