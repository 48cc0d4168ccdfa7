//! The wall time that a worker uses: that of its host, unless the clocks of other servers contradict it (R70).
//!
//! The planner's worker takes the median of the clocks that it *samples* by pings, and the other workers follow that
//! *reference*. Until they have one, and when it is outdated, each takes the median itself:
//!
//! - It samples the servers that share its partitions. While any of them disputes its clock, it also samples its
//!   *panel*, which is all other servers, or [`MAX_PANEL_SIZE`] of them.
//! - A sample is a range, from the ping to the pong. While the host is contradicted, the worker keeps the narrowest
//!   range of the median until either clock steps, so a slower link does not restore the host.
//! - A step of the median counts once most of the panel have confirmed it in a second round of pings, or most of those
//!   that have chosen the time alone. A tie changes nothing.
//! - A new process takes a peer's agreed time, or that of most of the panel, or after 2 s that of those that answer.
//!   A slow first pong of a connection does not suffice.
//! - Without recent samples a worker follows its host's drift but no step, and one without copies discards its time.
//!
//! Below cluster version 3 there is no reference.
//!
//! Each clock is held as an *offset*: its Unix time minus this worker's monotonic time, in microseconds. A step of
//! a clock changes its offset, so a sample of a peer also exposes a later step of the host's clock.

#[cfg(test)]
mod cluster_tests;
mod range;
mod reference;
#[cfg(test)]
mod tests;

use std::iter::repeat_n;
use std::time::Duration;

use stampede_mutation::is_mutated;
use stampede_protocol::id::ServerId;
use stampede_protocol::time::Timestamp;
use stampede_protocol::wall_clock::{ClockErrors, WallClockReading};

use self::range::OffsetRange;
use self::reference::ReferenceState;
pub use self::reference::TimeReference;
use crate::Settings;

/// The largest number of servers that a worker pings for their clocks alone.
const MAX_PANEL_SIZE: usize = 16;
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

    /// Returns the offsets that the peer's host can have, plus `correction_us`.
    fn get_range(&self, correction_us: i64) -> OffsetRange {
        let unix_us = self.reading.host_us.saturating_add(correction_us);
        OffsetRange::from_reading(unix_us, self.sent_at, self.received_at)
    }

    /// Like [`Self::get_range`], for the peer's agreed time.
    fn get_agreed_range(&self) -> Option<OffsetRange> {
        Some(self.get_range(self.reading.correction_us?))
    }

    /// Returns whether the peer has compared the clock of its host, and uses it.
    fn is_uncorrected(&self) -> bool {
        self.reading.correction_us == Some(0)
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
    /// When samples were last requested.
    request_time: Timestamp,
    /// Whether a sample has excluded the host's clock since then. The servers that share partitions with this worker
    /// may be a minority of the cluster, so it then asks its panel.
    is_disputed: bool,
    /// While the host's clock is contradicted: its offset, and the narrowest range that the samples have given the
    /// median since it has had that offset. The range outlasts them, so a slower link does not restore the host.
    contradiction: Option<(i64, OffsetRange)>,
    /// Whether this worker has started beside a peer without an agreed time, and most servers have not answered since.
    is_provisional: bool,
    needs_samples: bool,
    has_requested_samples: bool,
    /// The consecutive samples that have contradicted the host's clock. A stall can cause one.
    contradiction_count: u32,
    reference: ReferenceState,
}

/// Returns the panel of the server `own_id`. It is spread over `servers`, because adjacent ids may share a time
/// source, and each server is in equally many panels.
pub fn select_panel(
    servers: impl Iterator<Item = ServerId> + Clone,
    own_id: ServerId,
) -> impl Iterator<Item = ServerId> {
    let (later, earlier) =
        (servers.clone().filter(|&id| id > own_id), servers.filter(|&id| id < own_id));
    let others = Vec::from_iter(later.chain(earlier));
    let panel_size = others.len().min(MAX_PANEL_SIZE);
    (0..panel_size).map(move |index| others[index * others.len() / panel_size])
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
                if is_far(self.get_host_offset(now), median_us, settings)
                    && !is_mutated("contradicted-clock-is-used") =>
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

    /// Returns whether the [panel](select_panel) should be pinged now, because a clock has stepped or is disputed.
    #[inline]
    pub fn take_sample_request(&mut self, now: Timestamp, settings: &Settings) -> bool {
        if self.reference.is_followed(now) {
            return false;
        }
        let offset_us = self.get_host_offset(now);
        if is_far(offset_us, self.sampled_offset_us, settings) {
            self.sampled_offset_us = offset_us;
            self.needs_samples |= !self.samples.is_empty();
        }
        self.needs_samples |=
            (self.is_disputed || self.is_provisional || self.contradiction.is_some())
                && now - self.request_time >= settings.keepalive_interval;
        if self.needs_samples {
            (self.request_time, self.is_disputed) = (now, false);
        }
        std::mem::take(&mut self.needs_samples)
    }

    /// Records the `reading` with which `server` has answered the ping from `sent_at`, in a cluster of `server_count`.
    pub fn record_sample(
        &mut self,
        (server, reading): (ServerId, WallClockReading),
        sent_at: Timestamp,
        now: Timestamp,
        server_count: usize,
        settings: &Settings,
    ) {
        let previous = self.samples.iter().find(|sample| sample.server == server);
        let connected_at = previous.map_or(now, |sample| sample.connected_at);
        let sample = Sample { server, sent_at, received_at: now, connected_at, reading };
        let host_us = self.get_host_offset(now);
        self.is_disputed |= !sample.get_range(0).permits_offset(host_us, settings);
        self.samples.retain(|sample| sample.server != server && is_recent(sample, now, settings));
        self.samples.push(sample);
        self.sample_expiry = now + get_sample_lifetime(settings);
        if self.reference.is_followed(now) {
            return;
        }
        let panel_size = server_count.saturating_sub(1).min(MAX_PANEL_SIZE);
        let missing_count = panel_size.saturating_sub(self.samples.len());
        self.is_provisional |= !self.has_agreement() && reading.correction_us.is_none();
        self.is_provisional &= missing_count > self.samples.len();
        let median = match self.agreement {
            Some(old) => Some(self.update_median(old.median_us, missing_count, now, settings)),
            None => self.choose_first_median(missing_count, now, settings),
        };
        if let Some(median) = median {
            self.adopt_median(median, now, settings);
        }
    }

    /// Makes `median_us`, which lies in `range`, the agreed offset.
    fn adopt_median(
        &mut self,
        (median_us, range): (i64, OffsetRange),
        now: Timestamp,
        settings: &Settings,
    ) {
        let host_us = self.get_host_offset(now);
        let is_contradicted = is_far(host_us, median_us, settings);
        self.contradiction = is_contradicted.then_some((host_us, range));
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
        let peer_offsets = samples
            .clone()
            .filter_map(|sample| Some(sample.get_agreed_range()?.clamp_offset(own_us)));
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

    /// Returns the median that follows `old_us`, and its range.
    fn update_median(
        &mut self,
        old_us: i64,
        missing_count: usize,
        now: Timestamp,
        settings: &Settings,
    ) -> (i64, OffsetRange) {
        let host_us = self.get_host_offset(now);
        let old = (old_us, self.get_contradicting_range(host_us, settings));
        let median = compute_median(self.samples.iter(), 0, host_us, old, settings);
        if !is_far(median.0, old_us, settings) {
            self.step_time = None;
            return median;
        }
        let Some(step_time) = self.step_time else {
            (self.step_time, self.needs_samples) = (Some(now), true);
            return old;
        };
        // An older sample may show an error that its peer has corrected since, and a silent server may be cut off.
        let samples = self.samples.iter().filter(|sample| sample.sent_at >= step_time);
        // The survivors of a disaster can correct a time that they have chosen alone.
        let is_alone = self.is_provisional && now - step_time >= get_sample_lifetime(settings);
        let pending_count =
            self.samples.len() - samples.clone().count() + if is_alone { 0 } else { missing_count };
        let confirmed = compute_median(samples, pending_count, host_us, old, settings);
        if !is_far(confirmed.0, old_us, settings) {
            return old;
        }
        self.step_time = None;
        confirmed
    }

    /// Returns the first median and its range, or `None` if it must wait for another peer.
    fn choose_first_median(
        &mut self,
        missing_count: usize,
        now: Timestamp,
        settings: &Settings,
    ) -> Option<(i64, OffsetRange)> {
        let host_us = self.get_host_offset(now);
        let is_first_sample = self.first_sample_time.is_none();
        let wait = now - *self.first_sample_time.get_or_insert(now);
        let samples = self.samples.iter().filter(|sample| !sample.is_preliminary(settings));
        let agreed = samples.clone().find_map(|sample| Some((sample, sample.get_agreed_range()?)));
        if let Some((sample, range)) = agreed {
            // A late pong must not put the time ahead, so a contradicted host starts from the lower bound.
            let is_confirmed = range.permits_offset(host_us, settings);
            let median_us = if is_confirmed { range.clamp_offset(host_us) } else { range.min_us };
            // A corrected time is only as exact as the links of that peer.
            let measured = if sample.is_uncorrected() { range } else { OffsetRange::UNBOUNDED };
            return Some((median_us, measured));
        }
        // Most clocks of the cluster decide. Preliminary samples count beside another one, if none disputes the host.
        let is_undisputed = samples.count() > 0
            && self
                .samples
                .iter()
                .all(|sample| sample.get_range(0).permits_offset(host_us, settings));
        let samples =
            self.samples.iter().filter(|sample| is_undisputed || !sample.is_preliminary(settings));
        let preliminary_count = self.samples.len() - samples.clone().count();
        // Half of the servers are no minority, because the others could at most tie with them.
        let tie_count = (self.samples.len() + missing_count) % 2;
        let silent_counts = [missing_count, missing_count.saturating_sub(tie_count), 0];
        let [cluster_median, untied_median, median] = silent_counts.map(|silent_count| {
            let [host_median, lower_median] = [host_us, i64::MIN].map(|anchor_us| {
                let unknown = repeat_n(OffsetRange::UNBOUNDED, preliminary_count + silent_count);
                OffsetRange::compute_median(
                    list_offsets(samples.clone(), host_us, anchor_us).chain(unknown),
                )
            });
            if is_far(host_median.min_us, host_us, settings) { lower_median } else { host_median }
        });
        let is_exact = !is_far(cluster_median.min_us, cluster_median.max_us, settings);
        let is_earliest = !is_far(untied_median.min_us, median.min_us, settings);
        // The survivors of a disaster must serve, so servers that stay silent do not count.
        let is_decided = is_exact
            || is_earliest && wait >= settings.failure_timeout
            || wait >= get_sample_lifetime(settings);
        if is_decided && preliminary_count <= samples.count() {
            // Commit timestamps never fall, so the earlier of two times is the one that can be corrected.
            return Some((median.min_us, OffsetRange::UNBOUNDED));
        }
        self.needs_samples |= is_first_sample;
        None
    }

    /// Returns the range that has contradicted the host's offset `host_us`, or else one without bounds.
    fn get_contradicting_range(&self, host_us: i64, settings: &Settings) -> OffsetRange {
        self.contradiction
            .filter(|&(offset_us, _)| !is_far(offset_us, host_us, settings))
            .map_or(OffsetRange::UNBOUNDED, |(_, range)| range)
    }

    fn is_host_contradicted(&self) -> bool {
        self.contradiction_count > 1
    }

    #[inline]
    fn get_host_offset(&self, now: Timestamp) -> i64 {
        self.host_time.as_micros() as i64 - now.0 as i64
    }
}

/// Returns the median that `samples` give, and its range. `pending_count` further clocks count as `old_us`.
fn compute_median<'a>(
    samples: impl Iterator<Item = &'a Sample> + Clone,
    pending_count: usize,
    host_us: i64,
    (old_us, old_range): (i64, OffsetRange),
    settings: &Settings,
) -> (i64, OffsetRange) {
    let pending = repeat_n(OffsetRange::from_offset(old_us), pending_count);
    let range = if is_far(host_us, old_us, settings) {
        let ranges = samples.clone().map(|sample| sample.get_range(0));
        let majority = OffsetRange::compute_median(
            ranges.chain([OffsetRange::from_offset(host_us)]).chain(pending.clone()),
        );
        // One prompt peer decides between offsets that the slower ones all permit, but breaks no tie for the host.
        let is_old_permitted = majority.permits_offset(old_us, settings);
        let witnesses = samples.clone().filter(|sample| sample.is_uncorrected());
        let witnesses = witnesses.map(|sample| sample.get_range(0)).filter(|range| {
            !is_old_permitted
                || range.measure_distance_us(old_us) < range.measure_distance_us(host_us)
        });
        narrow_range(old_range, majority, witnesses, settings)
    } else {
        OffsetRange::UNBOUNDED
    };
    // On slow links the samples permit both offsets, and the old one drifts with the monotonic clock.
    let offsets = list_offsets(samples, host_us, host_us).chain(pending);
    let host_median_us = OffsetRange::compute_median(offsets).clamp_offset(old_us);
    let is_host_accepted = range.permits_offset(host_us, settings)
        && (!is_far(host_median_us, host_us, settings) || !is_far(host_us, old_us, settings));
    if is_host_accepted {
        (host_median_us, range)
    } else if range.permits_offset(old_us, settings) {
        (range.clamp_offset(old_us), range)
    } else {
        // Any later offset could put the time ahead.
        (range.min_us, range)
    }
}

/// Returns the range of the median that follows `old_range`, which `majority` replaces only if it excludes it.
/// The narrowest of `witnesses` in that range narrows it further.
fn narrow_range(
    old_range: OffsetRange,
    majority: OffsetRange,
    witnesses: impl Iterator<Item = OffsetRange>,
    settings: &Settings,
) -> OffsetRange {
    let is_kept = majority.permits_range(old_range, settings);
    let range = if is_kept { old_range.move_into(majority) } else { majority };
    witnesses
        .filter(|&peer_range| range.permits_range(peer_range, settings))
        .min_by_key(|peer_range| peer_range.get_width_us())
        .map_or(range, |peer_range| range.move_into(peer_range).move_into(majority))
}

/// Lists the offsets of the host and its peers, each of which is as near to `anchor_us` as its round trip permits.
fn list_offsets<'a>(
    samples: impl Iterator<Item = &'a Sample>,
    host_us: i64,
    anchor_us: i64,
) -> impl Iterator<Item = OffsetRange> {
    let peer_offsets = samples.map(move |sample| sample.get_range(0).clamp_offset(anchor_us));
    peer_offsets.chain([host_us]).map(OffsetRange::from_offset)
}

#[inline]
fn is_far(first_us: i64, second_us: i64, settings: &Settings) -> bool {
    u128::from(first_us.abs_diff(second_us)) > settings.max_clock_offset.as_micros()
}

fn is_recent(sample: &Sample, now: Timestamp, settings: &Settings) -> bool {
    now - sample.received_at < get_sample_lifetime(settings)
}

fn get_sample_lifetime(settings: &Settings) -> Duration {
    settings.keepalive_interval * SAMPLE_LIFETIME_INTERVAL_COUNT
}
