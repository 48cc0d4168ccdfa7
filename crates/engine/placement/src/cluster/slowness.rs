//! Whether a server is demoted, and the history of its delay that decides that.

use std::time::Duration;

use stampede_protocol::time::Timestamp;

/// A server is demoted once it has been slow for this long.
const DEMOTION_DELAY: Duration = Duration::from_secs(60);
/// Without its roles a server may only seem to have recovered, so it must be prompt for this long.
const RESTORATION_DELAY: Duration = Duration::from_secs(300);
/// Time that contradicts a change counts this many times against it, so a change needs its condition
/// for over three quarters of the time.
const CONTRADICTION_WEIGHT: u32 = 3;

/// How the current delay of a server compares with the threshold of slowness.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Speed {
    /// It is at most half of the threshold.
    Prompt,
    /// It is between half of the threshold and the threshold.
    Moderate,
    /// It is above the threshold, but the server has no load, or load explains it.
    Excused,
    /// It is above the threshold.
    Slow,
}

/// What the planner has concluded about the speed of one server.
#[derive(Default)]
pub(crate) struct Slowness {
    /// Whether it gives up its primary roles.
    pub is_demoted: bool,
    /// The time that counts toward a change of `is_demoted`.
    progress: Duration,
    /// Whether its last delay was above the threshold.
    is_delayed: bool,
    /// When it reported that it had almost stopped running, if that is recent.
    pub stall_report_time: Option<Timestamp>,
    /// How often it was asked to take the role of a demoted server.
    pub substitution_count: u64,
}

impl Slowness {
    /// Records that the server has had `speed` for `duration`. Returns whether `is_demoted` should change.
    pub fn record_speed(&mut self, speed: Speed, duration: Duration) -> bool {
        let (expected_speed, delay) = match self.is_demoted {
            true => (Speed::Prompt, RESTORATION_DELAY),
            false => (Speed::Slow, DEMOTION_DELAY),
        };
        self.is_delayed = matches!(speed, Speed::Excused | Speed::Slow);
        self.progress = match speed == expected_speed {
            true => (self.progress + duration).min(delay),
            false => self.progress.saturating_sub(duration * CONTRADICTION_WEIGHT),
        };
        self.progress == delay
    }

    pub fn set_demoted(&mut self, is_demoted: bool) {
        (self.is_demoted, self.progress) = (is_demoted, Duration::ZERO);
    }

    /// Returns whether it gets no further primary role. A new planner thus returns none to a server
    /// that its predecessor had demoted, while that is slow.
    pub fn is_slow(&self) -> bool {
        self.is_demoted || self.is_delayed || !self.progress.is_zero()
    }
}
