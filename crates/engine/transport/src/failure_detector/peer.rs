//! What one worker knows of another server.

use std::time::Duration;

use stampede_base::Settings;
use stampede_pacing::RoundTrips;
use stampede_protocol::id::Incarnation;
use stampede_protocol::time::Timestamp;

/// A silence that ends within this many failure timeouts shows that the peer's machine is noisy.
const MAX_NOISE_FACTOR: u32 = 5;
/// For this long afterward, the silence timeout is doubled.
const NOISE_MEMORY: Duration = Duration::from_secs(300);

#[derive(Default)]
pub(super) struct Peer {
    pub incarnation: Option<Incarnation>,
    pub watched_until: Timestamp,
    pub known_until: Timestamp,
    pub is_probed: bool,
    pub is_stopping: bool,

    /// When the last frame or heartbeat arrived.
    pub last_heard: Timestamp,
    /// `last_heard`, while the peer has been silent for most of the failure timeout since.
    silent_since: Option<Timestamp>,
    noisy_until: Timestamp,
    /// When the last frame arrived.
    pub last_frame: Timestamp,
    /// Whether it has said since its last pong that it hears nothing of this worker.
    pub has_reported_silence: bool,
    /// Whether its heartbeats were on time at the last check. The heartbeat thread then wakes the
    /// worker if one is missing.
    pub has_heartbeats: bool,
    /// The checks that have pinged the peer since `last_heard`.
    pub unanswered_ping_count: u8,
    /// The last proof that the peer hears this worker: a pong or an acknowledgement.
    pub last_answer: Timestamp,
    pub last_write: Timestamp,
    /// When the peer was last told that its frames do not arrive.
    pub last_silence_report: Timestamp,
    pub is_suspected: bool,
    pub is_bypassed: bool,
    /// The end of the last suspicion. Earlier pings measure the outage, not the link.
    pub recovered_at: Timestamp,

    pub last_ping: Timestamp,
    /// When the unanswered pings left, other than those of a suspicion.
    pub ping_times: Vec<Timestamp>,
    /// The first of `ping_times`, plus the stalls since.
    pub awaited_since: Option<Timestamp>,
    pub round_trips: RoundTrips,
    /// The round trip of the last pong, even if that has waited for the end of an outage.
    pub last_round_trip: Duration,
    /// The delay of the last pong beyond the shortest round trip.
    pub last_pong_delay: Duration,
    /// The highest `last_pong_delay` since `last_drain`.
    peak_pong_delay: Duration,
    /// When `last_pong_delay` last fell by a quarter of its peak, and that peak.
    last_drain: (Timestamp, Duration),
    /// The last check at which the lag was at least half of the failure timeout.
    pub last_late_check: Timestamp,
    pub is_lagging: bool,
}

impl Peer {
    pub fn is_watched(&self, now: Timestamp) -> bool {
        now < self.watched_until
    }

    pub fn is_monitored(&self, now: Timestamp) -> bool {
        self.is_watched(now) || self.is_probed || self.is_suspected
    }

    pub fn is_unreachable(&self) -> bool {
        self.is_suspected || self.is_bypassed || self.is_lagging
    }

    pub fn needs_first_sample(&self) -> bool {
        self.round_trips.get_minimum().is_none() && self.awaited_since.is_none()
    }

    /// Returns the silence after which the peer is suspected. The gaps between arrivals grow with the delay.
    pub fn compute_silence_timeout(&self, settings: &Settings) -> Duration {
        let factor = if self.last_heard < self.noisy_until { 2 } else { 1 };
        (settings.failure_timeout * factor)
            .max(self.last_round_trip.saturating_sub(settings.failure_timeout))
    }

    /// Returns whether the peer has been silent for `timeout`. A ping leaves at the end of its turn, so only a second
    /// one proves that it has had time to answer.
    pub fn is_silent_for(&self, timeout: Duration, now: Timestamp) -> bool {
        now - self.last_heard >= timeout && self.unanswered_ping_count > 1
    }

    /// Counts the peer as noisy if a silence of most of the failure timeout has ended soon.
    pub fn observe_noise(&mut self, now: Timestamp, settings: &Settings) {
        if self.is_silent_for(settings.failure_timeout * 3 / 4, now) {
            self.silent_since.get_or_insert(self.last_heard);
        } else if let Some(start) = self.silent_since.take()
            && self.unanswered_ping_count <= 1
            && now - start < settings.failure_timeout * MAX_NOISE_FACTOR
        {
            self.noisy_until = now + NOISE_MEMORY;
        }
    }

    /// Forgets what does not apply to a new process of the peer.
    pub fn forget_process(&mut self) {
        (self.is_stopping, self.silent_since, self.noisy_until) =
            (false, None, Timestamp::default());
    }

    /// Returns the last proof that its worker runs. A frame is one, unless the peer does not hear this worker.
    pub fn get_last_progress(&self) -> Timestamp {
        if self.has_reported_silence {
            self.last_answer
        } else {
            self.last_answer.max(self.last_frame)
        }
    }

    /// Returns when the next ping of an idle link is due. It shares the packet of the keepalive rounds.
    pub fn compute_idle_ping_time(&self, settings: &Settings) -> Timestamp {
        settings.compute_keepalive_time(self.last_ping)
    }

    pub fn record_ping(&mut self, now: Timestamp) {
        self.last_ping = now;
        self.unanswered_ping_count = self.unanswered_ping_count.saturating_add(1);
        self.awaited_since.get_or_insert(now);
        if !self.is_suspected {
            self.ping_times.push(now);
        }
    }

    pub fn record_pong_delay(&mut self, delay: Duration, now: Timestamp) {
        self.last_pong_delay = delay;
        if delay < self.peak_pong_delay * 3 / 4 {
            self.last_drain = (now, std::mem::take(&mut self.peak_pong_delay));
        }
        self.peak_pong_delay = self.peak_pong_delay.max(delay);
    }

    /// Returns whether the delay has fallen by a quarter within `period`, and has not risen again.
    pub fn is_draining(&self, period: Duration, now: Timestamp) -> bool {
        let (drain_time, previous_peak) = self.last_drain;
        now - drain_time < period && self.compute_lag(now) < previous_peak
    }

    /// Returns by how much the age of a ping from `sent_at` exceeds the shortest round trip.
    pub fn compute_delay(&self, sent_at: Timestamp, now: Timestamp) -> Duration {
        now - (sent_at + self.round_trips.get_minimum().unwrap_or_default())
    }

    /// Returns the delay of the oldest unanswered ping. Unlike that of a pong, it shows a queue
    /// while that grows.
    pub fn compute_lag(&self, now: Timestamp) -> Duration {
        self.awaited_since.map_or(Duration::ZERO, |sent_at| self.compute_delay(sent_at, now))
    }

    /// Takes `stall`, in which the worker neither pinged nor read, out of every running timeout.
    pub fn discount_stall(&mut self, stall: Duration, now: Timestamp) {
        let times = [&mut self.last_heard, &mut self.last_frame, &mut self.last_answer];
        for time in times.into_iter().chain(&mut self.awaited_since) {
            *time = now.min(*time + stall);
        }
    }
}
