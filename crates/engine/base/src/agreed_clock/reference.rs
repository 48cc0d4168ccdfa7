//! The planner's agreed time, which all other workers follow. One worker of each server asks for it.

use std::time::Duration;

use stampede_protocol::time::Timestamp;

use super::range::OffsetRange;
use super::{AgreedClock, narrow_range};
use crate::Settings;

/// How long a worker follows a reference. It outlasts the loss of one periodic answer.
const REFERENCE_LIFETIME: Duration = Duration::from_secs(10);
/// A server asks early once its host's clock has moved by the tolerance divided by this.
const DRIFT_TOLERANCE_DIVISOR: u32 = 4;

/// The planner's time was `unix_us` between `sent_at` and `received_at`.
#[derive(Clone, Copy)]
pub struct TimeReference {
    /// When the query left.
    pub sent_at: Timestamp,
    /// When the answer arrived.
    pub received_at: Timestamp,
    /// The time in the answer, in microseconds since 1970.
    pub unix_us: i64,
}

/// Whether a worker follows the reference, or is its source.
#[derive(Default)]
pub(super) struct ReferenceState {
    followed_until: Timestamp,
    /// Until this time the worker ignores references, which stem from itself.
    source_until: Timestamp,
    /// The time of the last query, and the host's offset then.
    last_query: (Timestamp, i64),
}

impl ReferenceState {
    #[inline]
    pub fn is_followed(&self, now: Timestamp) -> bool {
        now < self.followed_until
    }
}

impl AgreedClock {
    /// Returns whether the planner should be asked before the next periodic query: the host's clock has moved, or
    /// one answer has contradicted it, which may have preceded the planner's own step.
    #[inline]
    pub fn needs_early_query(&self, now: Timestamp, settings: &Settings) -> bool {
        let (query_time, query_offset_us) = self.reference.last_query;
        let measure_drift =
            || Duration::from_micros(self.get_host_offset(now).abs_diff(query_offset_us));
        now >= query_time + settings.keepalive_interval
            && self.has_agreement()
            && (self.contradiction_count == 1
                || measure_drift() > settings.max_clock_offset / DRIFT_TOLERANCE_DIVISOR)
    }

    /// Records a query to the planner. Returns whether the host's clock is contradicted.
    pub fn record_query(&mut self, now: Timestamp) -> bool {
        self.reference.last_query = (now, self.get_host_offset(now));
        self.contradiction.is_some()
    }

    /// Returns the median at `now` in microseconds since 1970, for a server whose host contradicts it if
    /// `is_disputed`. The worker takes the median itself from then on.
    pub fn answer_query(&mut self, is_disputed: bool, now: Timestamp) -> Option<i64> {
        (self.reference.followed_until, self.reference.source_until) =
            (now, now + REFERENCE_LIFETIME);
        self.is_disputed |= is_disputed;
        Some(self.agreement?.median_us.saturating_add_unsigned(now.0))
    }

    /// Follows `reference`. The first agreement needs samples, since a connection may have delayed the query.
    pub fn follow_reference(
        &mut self,
        reference: TimeReference,
        now: Timestamp,
        settings: &Settings,
    ) {
        let Some(old) = self.agreement.filter(|_| now >= self.reference.source_until) else {
            return;
        };
        self.reference.followed_until = now + REFERENCE_LIFETIME;
        (self.step_time, self.is_provisional) = (None, false);
        let host_us = self.get_host_offset(now);
        let measured =
            OffsetRange::from_reading(reference.unix_us, reference.sent_at, reference.received_at);
        let old_range = self.get_contradicting_range(host_us, settings);
        let range = narrow_range(old_range, measured, std::iter::empty(), settings);
        let permitted_us = [host_us, old.median_us]
            .into_iter()
            .find(|&offset_us| range.permits_offset(offset_us, settings));
        // Any offset above the lowest could put the time ahead.
        let median_us =
            permitted_us.map_or(range.min_us, |offset_us| range.clamp_offset(offset_us));
        self.adopt_median((median_us, range), now, settings);
    }
}
