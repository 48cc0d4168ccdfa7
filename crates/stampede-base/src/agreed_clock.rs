//! The wall time that a worker uses: that of its host, unless the clocks of its peers contradict it (R70).
//!
//! Each clock is held as an *offset*: its Unix time minus this worker's monotonic time, in microseconds. A step of
//! a clock changes its offset, so a sample of a peer also exposes a later step of the host's clock.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use smallvec::SmallVec;
use stampede_protocol::id::ServerId;
use stampede_protocol::time::Timestamp;
use stampede_protocol::wall_clock::{ClockErrors, WallClockReading};

use crate::Settings;

/// The year 2200. A later clock counts as unset, because commit timestamps end in 2262.
const MAX_UNIX_TIME: Duration = Duration::from_secs(7_258_118_400);
/// The keepalive intervals for which a sample counts.
const SAMPLE_LIFETIME_INTERVAL_COUNT: u32 = 4;
/// The rate at which a correct wall clock may drift from the monotonic one. The kernel corrects up to 500 ppm.
const MAX_DRIFT_PPM: u64 = 1000;

/// The answer of one peer to a ping.
struct Sample {
    server: ServerId,
    sent_at: Timestamp,
    received_at: Timestamp,
    /// When the first pong of `server` arrived.
    connected_at: Timestamp,
    reading: WallClockReading,
}

impl Sample {
    /// Returns whether the round trip is long, and may be so only because the ping has waited for a connection.
    fn is_preliminary(&self, settings: &Settings) -> bool {
        self.sent_at < self.connected_at
            && self.received_at - self.sent_at > settings.max_clock_offset
    }

    fn permits_offset(&self, offset_us: i64, settings: &Settings) -> bool {
        !is_far(self.clamp_offset(offset_us, 0), offset_us, settings)
    }

    /// Returns the offset nearest to `anchor_us` that the peer's host can have, plus `correction_us`.
    fn clamp_offset(&self, anchor_us: i64, correction_us: i64) -> i64 {
        let unix_us = self.reading.host_us.saturating_add(correction_us);
        let [min_us, max_us] =
            [self.received_at, self.sent_at].map(|time| unix_us.saturating_sub(time.0 as i64));
        anchor_us.max(min_us).min(max_us)
    }

    /// Like [`Self::clamp_offset`], for the peer's agreed time.
    fn clamp_agreed_offset(&self, anchor_us: i64) -> Option<i64> {
        Some(self.clamp_offset(anchor_us, self.reading.correction_us?))
    }
}

#[derive(Clone, Copy)]
struct Agreement {
    /// The median of the hosts' offsets.
    median_us: i64,
    /// The offset that replaces the host's while that is far from `median_us`.
    fallback_us: i64,
    /// The last `median_us` that was known to be correct, and when that was.
    verified_us: i64,
    updated_at: Timestamp,
}

impl Agreement {
    fn from_offset(offset_us: i64, now: Timestamp) -> Self {
        Self {
            median_us: offset_us,
            fallback_us: offset_us,
            verified_us: offset_us,
            updated_at: now,
        }
    }
}

/// Compares the clock of the host with those of the peers.
#[derive(Default)]
pub struct AgreedClock {
    host_time: Duration,
    /// `None` until enough peers have answered.
    agreement: Option<Agreement>,
    samples: Vec<Sample>,
    /// When the last sample stops counting.
    sample_expiry: Timestamp,
    first_sample_time: Option<Timestamp>,
    /// Since when the samples suggest that the median has stepped. Only later ones can confirm that.
    step_time: Option<Timestamp>,
    /// The host's offset at the last request for samples.
    sampled_offset_us: i64,
    /// The peers that have excluded the host's offset, each with that offset and the shortest round trip that has
    /// done so. Unlike a sample, this outlasts the silence of its peer.
    exclusions: BTreeMap<ServerId, (i64, Duration)>,
    needs_samples: bool,
    has_requested_samples: bool,
    /// The consecutive samples that have contradicted the host's clock. A stall can cause one.
    contradiction_count: u32,
}

impl AgreedClock {
    /// Records a reading of the host's clock, as the time since 1970.
    #[inline]
    pub fn set_host_time(&mut self, host_time: Duration) {
        self.host_time = if host_time < MAX_UNIX_TIME { host_time } else { Duration::ZERO };
    }

    /// Returns whether [`Self::get_unix_time`] rests on more than the host's clock.
    #[inline]
    pub fn has_agreement(&self) -> bool {
        self.agreement.is_some()
    }

    /// Accepts the host's clock at `now` unchecked, in a cluster whose version exchanges no readings.
    pub fn trust_host(&mut self, now: Timestamp) {
        self.agreement = Some(Agreement::from_offset(self.get_host_offset(now), now));
    }

    /// Returns whether there is an agreement that no recent sample supports.
    #[inline]
    pub fn is_agreement_stale(&self, now: Timestamp) -> bool {
        now >= self.sample_expiry && self.has_agreement()
    }

    /// Moves a stale agreement to the host's clock, unless that differs by more than drift explains. No time
    /// server corrects the monotonic clock, so it must not replace a wall clock that nothing contradicts.
    #[inline]
    pub fn follow_host_drift(&mut self, now: Timestamp, settings: &Settings) {
        if self.is_agreement_stale(now)
            && let Some(agreement @ Agreement { verified_us, updated_at, .. }) = self.agreement
        {
            let max_drift_us =
                (now.count_us_since(updated_at) / (1_000_000 / MAX_DRIFT_PPM)) as i64;
            let host_us = self.get_host_offset(now);
            let nearest_us = host_us.clamp(
                verified_us.saturating_sub(max_drift_us),
                verified_us.saturating_add(max_drift_us),
            );
            if !is_far(host_us, nearest_us, settings) {
                self.agreement =
                    Some(Agreement { median_us: host_us, fallback_us: host_us, ..agreement });
            }
        }
    }

    /// Returns to the state of a new process, which compares its clock before it dates anything.
    pub fn discard_agreement(&mut self) {
        *self = Self { host_time: self.host_time, ..Self::default() };
    }

    /// Returns the agreed time at `now`, or the host's if there is none yet.
    #[inline]
    pub fn get_unix_time(&self, now: Timestamp, settings: &Settings) -> Duration {
        match self.agreement {
            Some(Agreement { median_us, fallback_us, .. })
                if is_far(self.get_host_offset(now), median_us, settings) =>
            {
                Duration::from_micros(now.0.saturating_add_signed(fallback_us))
            }
            _ => self.host_time,
        }
    }

    /// Returns the content of a pong at `now`.
    pub fn create_reading(&self, now: Timestamp, settings: &Settings) -> WallClockReading {
        let host_us = self.host_time.as_micros() as i64;
        let correction_us = self.get_unix_time(now, settings).as_micros() as i64 - host_us;
        WallClockReading {
            host_us,
            correction_us: self.has_agreement().then_some(correction_us),
            process_time: now,
        }
    }

    /// Returns `true` once, if the peers should be pinged for the first agreement.
    #[inline]
    pub fn take_first_request(&mut self, has_peers: impl FnOnce() -> bool) -> bool {
        let is_due = !self.has_agreement() && !self.has_requested_samples && has_peers();
        self.has_requested_samples |= is_due;
        is_due
    }

    /// Returns whether all peers should be pinged now, because a clock has stepped.
    #[inline]
    pub fn take_sample_request(&mut self, now: Timestamp, settings: &Settings) -> bool {
        let offset_us = self.get_host_offset(now);
        if is_far(offset_us, self.sampled_offset_us, settings) {
            self.sampled_offset_us = offset_us;
            self.needs_samples |= !self.samples.is_empty();
        }
        std::mem::take(&mut self.needs_samples)
    }

    /// Records the `reading` with which `server` has answered the ping from `sent_at`.
    pub fn record_sample(
        &mut self,
        (server, reading): (ServerId, WallClockReading),
        sent_at: Timestamp,
        now: Timestamp,
        settings: &Settings,
    ) {
        let previous = self.samples.iter().find(|sample| sample.server == server);
        let connected_at = previous.map_or(now, |sample| sample.connected_at);
        let sample = Sample { server, sent_at, received_at: now, connected_at, reading };
        let host_us = self.get_host_offset(now);
        self.update_exclusions(&sample, host_us, settings);
        self.samples.retain(|sample| sample.server != server && is_recent(sample, now, settings));
        self.samples.push(sample);
        self.sample_expiry = now + settings.keepalive_interval * SAMPLE_LIFETIME_INTERVAL_COUNT;
        let Some(median_us) = self.update_median(host_us, now, settings) else { return };
        let is_contradicted = is_far(host_us, median_us, settings);
        let fallback_us = match self.agreement {
            _ if !is_contradicted => host_us,
            Some(old) if !is_far(old.fallback_us, median_us, settings) => old.fallback_us,
            _ => median_us,
        };
        self.agreement =
            Some(Agreement { median_us, fallback_us, verified_us: median_us, updated_at: now });
        let was_reported = self.is_host_contradicted();
        self.contradiction_count =
            if is_contradicted { self.contradiction_count.saturating_add(1) } else { 0 };
        let offset_ms = (host_us - median_us) / 1000;
        match (was_reported, self.is_host_contradicted()) {
            (false, true) => tracing::warn!(
                offset_ms,
                "the wall clock differs from those of the peers, so the server uses their time"
            ),
            (true, false) => tracing::info!("the wall clock agrees with those of the peers again"),
            _ => {}
        }
    }

    /// Returns the errors that recent samples show, without [`ClockErrors::commit_lead_ms`].
    pub fn measure_errors(&self, now: Timestamp, settings: &Settings) -> ClockErrors {
        let own_us = self.get_unix_time(now, settings).as_micros() as i64 - now.0 as i64;
        let samples = self.samples.iter().filter(|sample| is_recent(sample, now, settings));
        let peer_offsets = samples.clone().filter_map(|sample| sample.clamp_agreed_offset(own_us));
        // Two servers may be on opposite sides of the median.
        let skews_us = peer_offsets
            .filter(|&peer_us| is_far(peer_us.midpoint(own_us), own_us, settings))
            .map(|peer_us| peer_us.abs_diff(own_us));
        let is_contradicted = self.is_host_contradicted() && samples.count() > 0;
        let host_offset_us = if is_contradicted { self.get_host_offset(now) - own_us } else { 0 };
        ClockErrors {
            host_offset_ms: host_offset_us / 1000,
            peer_skew_ms: skews_us.max().unwrap_or(0) / 1000,
            commit_lead_ms: 0,
        }
    }

    /// An exclusion ends when the host's clock changes, or an equally precise sample of its peer permits that clock.
    fn update_exclusions(&mut self, sample: &Sample, host_us: i64, settings: &Settings) {
        self.exclusions.retain(|_, (offset_us, _)| !is_far(*offset_us, host_us, settings));
        let round_trip = sample.received_at - sample.sent_at;
        let previous = self.exclusions.remove(&sample.server);
        let shortest = previous.map_or(round_trip, |(_, earlier)| earlier.min(round_trip));
        if !sample.permits_offset(host_us, settings)
            || round_trip - shortest > settings.max_clock_offset
        {
            self.exclusions.insert(sample.server, (host_us, shortest));
        }
    }

    /// Returns the new median, or `None` if the first one must wait for another peer.
    fn update_median(&mut self, host_us: i64, now: Timestamp, settings: &Settings) -> Option<i64> {
        let Some(Agreement { median_us: old_us, .. }) = self.agreement else {
            return self.choose_first_median(host_us, now, settings);
        };
        // A sample that permits both offsets does not outweigh one that has excluded the host's.
        let is_host_excluded = is_far(host_us, old_us, settings) && !self.exclusions.is_empty();
        let clamp_median = |min_sent_at| {
            let [host_median_us, old_median_us] = [host_us, old_us].map(|anchor_us| {
                let [low_us, high_us] =
                    find_medians(self.samples.iter(), host_us, anchor_us, (min_sent_at, old_us));
                old_us.clamp(low_us, high_us)
            });
            // On slow links the samples permit both offsets, and the old one drifts with the monotonic clock.
            if is_host_excluded || is_far(host_median_us, host_us, settings) {
                old_median_us
            } else {
                host_median_us
            }
        };
        let median_us = clamp_median(Timestamp::default());
        if !is_far(median_us, old_us, settings) {
            self.step_time = None;
            return Some(median_us);
        }
        // An older sample may show an error that its peer has corrected since.
        let confirmed_us = self.step_time.map_or(old_us, clamp_median);
        if is_far(confirmed_us, old_us, settings) {
            self.step_time = None;
            return Some(confirmed_us);
        }
        self.needs_samples |= self.step_time.is_none();
        self.step_time.get_or_insert(now);
        Some(old_us)
    }

    fn choose_first_median(
        &mut self,
        host_us: i64,
        now: Timestamp,
        settings: &Settings,
    ) -> Option<i64> {
        let mut samples = self.samples.iter().filter(|sample| !sample.is_preliminary(settings));
        if samples.clone().next().is_none() {
            self.needs_samples |= self.first_sample_time.is_none();
            self.first_sample_time.get_or_insert(now);
            return None;
        }
        let wait = now - *self.first_sample_time.get_or_insert(now);
        // A late pong must not put the time ahead, so a contradicted host starts from the lower bounds.
        let is_confirmed = samples.clone().any(|sample| sample.permits_offset(host_us, settings));
        let anchor_us = if is_confirmed { host_us } else { i64::MIN };
        let [low_us, high_us] =
            find_medians(samples.clone(), host_us, anchor_us, (Timestamp::default(), anchor_us));
        let peer_us = samples.find_map(|sample| sample.clamp_agreed_offset(anchor_us));
        match peer_us {
            Some(peer_us) => Some(peer_us.clamp(low_us, high_us)),
            // Commit timestamps never fall, so the earlier of two times is the one that can be corrected.
            None => (!is_far(low_us, high_us, settings) || wait >= settings.failure_timeout)
                .then_some(low_us),
        }
    }

    fn is_host_contradicted(&self) -> bool {
        self.contradiction_count > 1
    }

    #[inline]
    fn get_host_offset(&self, now: Timestamp) -> i64 {
        self.host_time.as_micros() as i64 - now.0 as i64
    }
}

/// Returns the lower and the upper median. Each sample counts as near to `anchor_us` as its round trip
/// permits, and one from before `min_sent_at` as `old_us`.
fn find_medians<'a>(
    samples: impl Iterator<Item = &'a Sample>,
    host_us: i64,
    anchor_us: i64,
    (min_sent_at, old_us): (Timestamp, i64),
) -> [i64; 2] {
    let peer_offsets = samples.map(|sample| {
        if sample.sent_at < min_sent_at { old_us } else { sample.clamp_offset(anchor_us, 0) }
    });
    let mut offsets: SmallVec<[i64; 16]> = peer_offsets.chain([host_us]).collect();
    offsets.sort_unstable();
    [offsets[(offsets.len() - 1) / 2], offsets[offsets.len() / 2]]
}

#[inline]
fn is_far(first_us: i64, second_us: i64, settings: &Settings) -> bool {
    u128::from(first_us.abs_diff(second_us)) > settings.max_clock_offset.as_micros()
}

fn is_recent(sample: &Sample, now: Timestamp, settings: &Settings) -> bool {
    now - sample.received_at < settings.keepalive_interval * SAMPLE_LIFETIME_INTERVAL_COUNT
}
