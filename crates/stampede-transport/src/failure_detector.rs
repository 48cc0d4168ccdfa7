//! Failure detection between one worker and the servers that it depends on.
//!
//! The servers that share partitions with the worker are *watched*, by a steady stream of pings. Any
//! other server is only *probed* when it leaves a message unanswered, until its first pong, so that
//! the pings of a slow cluster do not grow with its size.
//!
//! A *suspected* server is replaced as a primary and not waited for as a backup. A *bypassed* one
//! keeps its roles, but messages between primaries take another path, which needs less evidence.

use std::time::Duration;

use rustc_hash::FxHashMap;
use stampede_base::Settings;
use stampede_pacing::RoundTrips;
use stampede_protocol::id::{Incarnation, PartitionId, ServerId};
use stampede_protocol::membership::Member;
use stampede_protocol::peer::{Heartbeat, PeerMessage};
use stampede_protocol::time::Timestamp;

use crate::outbox::{Destination, Outbox};

/// How long a server stays known after it was last watched or probed.
const WATCH_DURATION: Duration = Duration::from_secs(10);

/// How many failure timeouts a pong may take while other bytes arrive, as on a saturated link.
const PONG_TIMEOUT_FACTOR: u32 = 3;
/// The same while the peer acknowledges appends and every peer has had late pongs. The link then
/// works in both directions, and elections would only add to the queues that delay the pong.
const QUEUED_PONG_TIMEOUT_FACTOR: u32 = 10;

/// From this many unwatched servers on, each is pinged less often, up to [`MAX_PROBE_BACKOFF`].
/// Under overload all servers answer late, and pings to all of them would sustain it.
const FULL_RATE_PROBE_COUNT: usize = 8;
const MAX_PROBE_BACKOFF: Duration = Duration::from_secs(2);

/// The delay of pings from which a server is slow.
pub const SLOW_PING_DELAY: Duration = Duration::from_millis(30);
/// Long enough to ping other servers after one that does not answer.
const PROMPT_PONG_TIMEOUT: Duration = Duration::from_millis(75);

#[derive(Default)]
struct Peer {
    incarnation: Option<Incarnation>,
    last_frame: Timestamp,
    /// The last proof that the peer hears this worker.
    last_pong: Timestamp,
    last_ping: Timestamp,
    /// When the peer's last answer to an append of this worker arrived.
    last_acknowledgement: Timestamp,
    /// The checks that have pinged the peer since its last frame.
    unanswered_ping_count: u8,
    watched_until: Timestamp,
    known_until: Timestamp,
    is_probed: bool,
    is_suspected: bool,
    is_bypassed: bool,
    /// When the peer was last told that its frames do not arrive.
    last_silence_report: Timestamp,
    is_stopping: bool,
    /// The end of the last suspicion. Earlier pings measure the outage, not the link.
    recovered_at: Timestamp,
    /// The start of the last suspicion for late pongs. Pongs for earlier pings do not end it, so the
    /// suspicions of a primary's backups overlap, as an election requires.
    lagging_since: Timestamp,
    /// The delay at `lagging_since`, until a pong is prompt. Only a larger one repeats such a suspicion,
    /// because a quorum may need a peer whose delay is constant.
    lagging_delay: Duration,
    /// When the last pong arrived whose delay was at least [`SLOW_PING_DELAY`].
    last_late_pong: Timestamp,
    /// The send time and the round trip of the last ping that was answered since the previous check.
    answered_ping: Option<(Timestamp, Duration)>,
    round_trips: RoundTrips,
}

impl Peer {
    fn is_monitored(&self, now: Timestamp) -> bool {
        now < self.watched_until || self.is_probed || self.is_suspected
    }
}

/// Monitors each watched server with one ping stream, however many partitions they share.
pub struct FailureDetector {
    member: Member,
    worker_index: u16,
    peers: FxHashMap<ServerId, Peer>,
    next_check: Timestamp,
    /// The CPU time of the worker's long turns since the last check.
    long_turn_time: Duration,
    /// The last check that a stall of this worker delayed. Earlier pings measure that stall.
    last_stall_end: Timestamp,
    has_changed: bool,
    ping_delay: Duration,
    queueing_delay: Duration,
    /// The time that is added between two pings to an unwatched server.
    probe_backoff: Duration,
    /// The time of the first ping to a watched server since any pong came promptly.
    awaiting_pong_since: Timestamp,
}

impl FailureDetector {
    /// Creates a detector that monitors no server.
    pub fn new(member: Member, worker_index: u16, now: Timestamp) -> Self {
        let (peers, ping_delay) = (FxHashMap::default(), Duration::ZERO);
        Self {
            member,
            worker_index,
            peers,
            next_check: now,
            long_turn_time: Duration::ZERO,
            last_stall_end: now,
            has_changed: false,
            ping_delay,
            queueing_delay: Duration::ZERO,
            probe_backoff: Duration::ZERO,
            awaiting_pong_since: Timestamp::NEVER,
        }
    }

    /// Monitors `server` for the next few seconds.
    pub fn watch_peer(&mut self, server: ServerId, now: Timestamp) {
        if let Some(peer) = self.start_monitoring(server, now) {
            let is_new = std::mem::replace(&mut peer.watched_until, peer.known_until) <= now;
            self.has_changed |= is_new && peer.is_suspected;
        }
    }

    /// Monitors `server` until its next pong, unless many are probed and it was pinged recently.
    pub fn probe_peer(&mut self, server: ServerId, now: Timestamp) {
        if self.peers.get(&server).is_some_and(|peer| {
            now - peer.last_ping < self.probe_backoff && !peer.is_monitored(now)
        }) {
            return;
        }
        if let Some(peer) = self.start_monitoring(server, now) {
            peer.is_probed = true;
        }
    }

    /// Returns `None` for this worker's own server.
    fn start_monitoring(&mut self, server: ServerId, now: Timestamp) -> Option<&mut Peer> {
        if server == self.member.server {
            return None;
        }
        let peer = self.peers.entry(server).or_default();
        if !peer.is_monitored(now) {
            (peer.last_frame, peer.last_pong) = (now, now);
        }
        peer.known_until = now + WATCH_DURATION;
        Some(peer)
    }

    /// Returns whether `server` shares a partition or an image stream with this worker.
    #[inline]
    pub fn is_watched(&self, server: ServerId, now: Timestamp) -> bool {
        self.peers.get(&server).is_some_and(|peer| now < peer.watched_until)
    }

    /// Returns whether `server` was watched or probed in the last few seconds.
    pub fn is_known(&self, server: ServerId) -> bool {
        self.peers.contains_key(&server)
    }

    /// Returns whether `server` is monitored and unresponsive.
    #[inline]
    pub fn is_suspected(&self, server: ServerId) -> bool {
        self.peers.get(&server).is_some_and(|peer| peer.is_suspected)
    }

    /// Returns whether `server` is suspected or bypassed.
    #[inline]
    pub fn is_unreachable(&self, server: ServerId) -> bool {
        self.peers.get(&server).is_some_and(|peer| peer.is_suspected || peer.is_bypassed)
    }

    /// Returns whether `server` has been silent for most of the failure timeout. Other workers may
    /// suspect it already.
    pub fn is_nearly_suspected(
        &self,
        server: ServerId,
        now: Timestamp,
        settings: &Settings,
    ) -> bool {
        self.peers.get(&server).is_some_and(|peer| {
            peer.is_monitored(now) && now - peer.last_frame >= settings.failure_timeout * 3 / 5
        })
    }

    /// Returns whether `member` is neither suspected nor known to have restarted.
    #[inline]
    pub fn is_live(&self, member: Member) -> bool {
        if member.server == self.member.server {
            return member == self.member;
        }
        self.peers.get(&member.server).is_none_or(|peer| {
            !peer.is_suspected && peer.incarnation.is_none_or(|seen| seen == member.incarnation)
        })
    }

    /// Returns whether the newest known process of `server` announced a graceful stop.
    pub fn is_stopping(&self, server: ServerId) -> bool {
        self.peers.get(&server).is_some_and(|peer| peer.is_stopping)
    }

    /// Iterates over the watched servers that are unresponsive.
    pub fn iterate_suspected(&self, now: Timestamp) -> impl Iterator<Item = ServerId> {
        let is_listed = move |peer: &Peer| peer.is_suspected && now < peer.watched_until;
        self.peers.iter().filter_map(move |(&server, peer)| is_listed(peer).then_some(server))
    }

    /// Iterates over the watched servers that are not avoided.
    pub fn iterate_responsive(&self, now: Timestamp) -> impl Iterator<Item = ServerId> {
        let watched = self.peers.iter().filter(move |(_, peer)| now < peer.watched_until);
        watched.map(|(&server, _)| server).filter(|&server| !self.is_unreachable(server))
    }

    /// Bypasses `server` until its next pong.
    pub fn bypass_peer(&mut self, server: ServerId, now: Timestamp) {
        if let Some(peer) = self.start_monitoring(server, now) {
            (peer.is_probed, peer.is_bypassed) = (true, true);
        }
    }

    /// Records that a message from `server` arrived through a relay. If nothing arrives directly,
    /// the link may have failed, and then the answer needs a relay too.
    pub fn record_relayed_message(
        &mut self,
        server: ServerId,
        now: Timestamp,
        settings: &Settings,
    ) {
        if let Some(peer) = self.start_monitoring(server, now) {
            peer.is_probed = true;
            peer.is_bypassed |= now - peer.last_frame >= settings.failure_timeout / 2;
        }
    }

    /// Suspects `server` until its next pong.
    pub fn suspect_peer(&mut self, server: ServerId, now: Timestamp) {
        if let Some(peer) = self.start_monitoring(server, now) {
            self.has_changed |= !std::mem::replace(&mut peer.is_suspected, true);
        }
    }

    /// Records that bytes from `member` arrived.
    #[inline]
    pub fn record_frame(&mut self, member: Member, now: Timestamp) {
        let Some(peer) = self.peers.get_mut(&member.server) else { return };
        (peer.last_frame, peer.unanswered_ping_count) = (now, 0);
        let previous = peer.incarnation.replace(member.incarnation);
        if previous != Some(member.incarnation) {
            peer.is_stopping = false;
            self.has_changed = true;
        }
    }

    /// Records a complete round trip with `member`.
    pub fn record_pong(&mut self, member: Member, now: Timestamp) {
        self.record_frame(member, now);
        if let Some(peer) = self.peers.get_mut(&member.server) {
            peer.last_pong = now;
            (peer.is_probed, peer.is_bypassed) = (false, false);
            if std::mem::take(&mut peer.is_suspected) {
                (self.has_changed, peer.recovered_at) = (true, now);
            }
        }
    }

    /// Records that `server` has answered an append of this worker.
    #[inline]
    pub fn record_acknowledgement(&mut self, server: ServerId, now: Timestamp) {
        if let Some(peer) = self.peers.get_mut(&server) {
            peer.last_acknowledgement = now;
        }
    }

    /// Records that `member` has answered the ping from `sent_at`.
    pub fn handle_pong(&mut self, member: Member, sent_at: Timestamp, now: Timestamp) {
        if self.peers.get(&member.server).is_some_and(|peer| sent_at < peer.lagging_since) {
            return self.record_frame(member, now);
        }
        self.record_pong(member, now);
        self.record_round_trip(member.server, sent_at, now);
    }

    /// Samples the round trip of the ping from `sent_at`.
    fn record_round_trip(&mut self, server: ServerId, sent_at: Timestamp, now: Timestamp) {
        if let Some(peer) = self.peers.get_mut(&server).filter(|peer| sent_at >= peer.recovered_at)
        {
            if now - sent_at < peer.round_trips.get_minimum().unwrap_or_default() + SLOW_PING_DELAY
            {
                self.awaiting_pong_since = Timestamp::NEVER;
                peer.lagging_delay = Duration::ZERO;
            } else {
                peer.last_late_pong = now;
            }
            peer.round_trips.record_sample(now - sent_at);
            peer.answered_ping = Some((sent_at, now - sent_at));
        }
    }

    /// Returns the shortest round trip to `server`, or zero if none was measured.
    pub fn get_min_round_trip(&self, server: ServerId) -> Duration {
        self.peers.get(&server).and_then(|peer| peer.round_trips.get_minimum()).unwrap_or_default()
    }

    /// Returns the usual round trip to `server`, or zero if none was measured.
    pub fn compute_round_trip(&self, server: ServerId) -> Duration {
        self.peers.get(&server).map_or(Duration::ZERO, |peer| peer.round_trips.compute_median())
    }

    /// Returns whether `server` answers, but late.
    pub fn is_slow(&self, server: ServerId) -> bool {
        !self.is_suspected(server) && self.compute_round_trip(server) >= SLOW_PING_DELAY
    }

    /// Returns the delay that the pings to all watched servers share, and whose cause is therefore
    /// at this server.
    pub fn get_ping_delay(&self) -> Duration {
        self.ping_delay
    }

    /// Returns the part of [`Self::get_ping_delay`] that fewer packets may shorten.
    pub fn get_queueing_delay(&self) -> Duration {
        self.queueing_delay
    }

    /// Returns whether the cause of late pongs is at this server. A delay that began too recently to
    /// show in [`Self::get_ping_delay`] counts if none of several servers has answered promptly since.
    pub fn is_worker_slow(&self, now: Timestamp) -> bool {
        self.ping_delay >= SLOW_PING_DELAY
            || now - self.awaiting_pong_since >= PROMPT_PONG_TIMEOUT
                && self.iterate_responsive(now).nth(1).is_some()
    }

    /// Returns whether a watched server has had no late pong for seconds. An overload of the whole
    /// network delays every server at first, even if only one queue remains later.
    fn has_prompt_peer(&self, now: Timestamp, settings: &Settings) -> bool {
        self.peers.values().any(|peer| {
            now < peer.watched_until
                && !peer.is_suspected
                && peer.round_trips.get_minimum().is_some()
                && now - peer.last_pong < settings.failure_timeout * 2
                && now - peer.last_late_pong.max(peer.recovered_at)
                    >= settings.failure_timeout * QUEUED_PONG_TIMEOUT_FACTOR
        })
    }

    /// Pings `server`, behind all that this turn has sent to it.
    pub fn send_ping(&self, server: ServerId, now: Timestamp, outbox: &mut Outbox) {
        write_ping(self.worker_index, server, now, outbox);
    }

    /// Records that `member` began a graceful stop.
    pub fn record_stopping(&mut self, member: Member, now: Timestamp) {
        self.record_frame(member, now);
        if let Some(peer) = self.peers.get_mut(&member.server) {
            peer.is_stopping = true;
        }
    }

    /// Records that the worker's previous turn used `cpu_time`, which delays the next check.
    pub fn record_long_turn(&mut self, cpu_time: Duration) {
        self.long_turn_time += cpu_time;
    }

    /// Sends the pings that are due and suspects the silent peers. Returns the next deadline.
    pub fn check_peers(
        &mut self,
        now: Timestamp,
        settings: &Settings,
        outbox: &mut Outbox,
    ) -> Timestamp {
        if now < self.next_check {
            return self.next_check;
        }
        // While this worker was stalled it neither pinged nor read, so that time proves nothing.
        let check_delay = now - self.next_check;
        // The turns of an overload delay every check, which would multiply the timeout. One turn
        // counts for less than the timeout, since the peers may be executing the same large request.
        let long_turn_time = std::mem::take(&mut self.long_turn_time);
        let busy_time = long_turn_time.min(check_delay).min(settings.failure_timeout / 2);
        self.next_check = now + settings.ping_interval / 2;
        let is_worker_slow = self.is_worker_slow(now);
        if check_delay >= settings.ping_interval {
            self.last_stall_end = now;
        }
        let is_peer_delay = !is_worker_slow && self.has_prompt_peer(now, settings);
        self.peers.retain(|&server, peer| {
            let answered_ping = peer.answered_ping.take();
            if !peer.is_monitored(now) {
                return now < peer.known_until;
            }
            // A ping leaves at the end of its turn, so only a second one proves that the peer had
            // `busy_time` to answer.
            let stall =
                if peer.unanswered_ping_count > 1 { check_delay - busy_time } else { check_delay };
            peer.last_frame = now.min(peer.last_frame + stall);
            peer.last_pong = now.min(peer.last_pong + stall);
            let (silence, pong_age) = (now - peer.last_frame, now - peer.last_pong);
            let is_pong_queued =
                !is_peer_delay && now - peer.last_acknowledgement < settings.failure_timeout;
            let factor =
                if is_pong_queued { QUEUED_PONG_TIMEOUT_FACTOR } else { PONG_TIMEOUT_FACTOR };
            let is_silent = silence >= settings.failure_timeout
                || pong_age >= settings.failure_timeout * factor;
            let pong_delay = answered_ping
                .filter(|&(sent_at, _)| sent_at >= self.last_stall_end)
                .zip(peer.round_trips.get_minimum())
                .map_or(Duration::ZERO, |((_, round_trip), minimum)| round_trip - minimum);
            // A growing queue delivers a stream of old pongs, so `pong_age` alone can stay low.
            let delay = pong_age.max(pong_delay);
            let is_lagging = is_peer_delay
                && now < peer.watched_until
                && delay >= peer.lagging_delay + settings.failure_timeout
                && delay >= settings.failure_timeout * PONG_TIMEOUT_FACTOR;
            if (is_silent || is_lagging) && !peer.is_suspected {
                tracing::info!(%server, ?silence, ?pong_age, ?pong_delay, "suspecting server");
                if is_lagging {
                    (peer.lagging_since, peer.lagging_delay) = (now, delay);
                }
                peer.is_suspected = true;
                self.has_changed = true;
            }
            // The backups of a silent primary then suspect it together, and the first pre-vote wins.
            if !peer.is_suspected {
                self.next_check = self.next_check.min(peer.last_frame + settings.failure_timeout);
            }
            let needs_pong = silence >= settings.ping_interval
                || pong_age >= settings.failure_timeout
                || !busy_time.is_zero()
                || peer.is_suspected
                || peer.is_bypassed;
            let is_watched = now < peer.watched_until;
            let repeat_interval = settings.failure_timeout / 2
                + if is_watched { Duration::ZERO } else { self.probe_backoff };
            let is_ping_allowed = is_watched || now - peer.last_ping >= repeat_interval;
            if needs_pong && is_ping_allowed {
                if is_watched && !peer.is_suspected {
                    self.awaiting_pong_since = self.awaiting_pong_since.min(now);
                }
                peer.last_ping = now;
                peer.unanswered_ping_count = peer.unanswered_ping_count.saturating_add(1);
                write_ping(self.worker_index, server, now, outbox);
            }
            if silence >= settings.failure_timeout
                && now - peer.last_silence_report >= repeat_interval
            {
                peer.last_silence_report = now;
                outbox.send(Destination::Server(server), PartitionId::NONE, &PeerMessage::Silence);
            }
            now < peer.known_until
        });
        if outbox.policy.is_active() || self.awaiting_pong_since < now {
            self.sample_delay(now, outbox);
        }
        let watched = self.peers.values().filter(|peer| now < peer.watched_until);
        let probed_count = self.peers.len() - watched.clone().count();
        self.probe_backoff = (settings.failure_timeout / 2
            * (probed_count / FULL_RATE_PROBE_COUNT) as u32)
            .min(MAX_PROBE_BACKOFF);
        // The samples of a suspected peer are outdated, and would hide a later delay. The delay to a
        // single responsive peer may have its cause at either end.
        let has_several_responsive = watched.clone().filter(|peer| !peer.is_suspected).count() > 1;
        let compared =
            watched.clone().filter(|peer| !(peer.is_suspected && has_several_responsive));
        self.ping_delay =
            compared.map(|peer| peer.round_trips.compute_excess()).min().unwrap_or_default();
        self.queueing_delay =
            watched.map(|peer| peer.round_trips.compute_queueing_delay()).min().unwrap_or_default();
        self.next_check
    }

    /// Pings the responsive watched peer that was pinged least recently. It is one ping for each
    /// check, however many peers there are.
    fn sample_delay(&mut self, now: Timestamp, outbox: &mut Outbox) {
        let is_sampled = |peer: &Peer| now < peer.watched_until && peer.last_ping <= peer.last_pong;
        let candidates = self.peers.iter_mut().filter(|(_, peer)| is_sampled(peer));
        if let Some((&server, peer)) = candidates.min_by_key(|(_, peer)| peer.last_ping) {
            self.awaiting_pong_since = self.awaiting_pong_since.min(now);
            peer.last_ping = now;
            write_ping(self.worker_index, server, now, outbox);
        }
    }

    /// Returns whether a suspicion or an incarnation changed since the last call.
    pub fn take_change(&mut self) -> bool {
        std::mem::take(&mut self.has_changed)
    }
}

fn write_ping(worker_index: u16, server: ServerId, now: Timestamp, outbox: &mut Outbox) {
    let ping = PeerMessage::Ping(Heartbeat { worker_index, sent_at: now });
    outbox.send_immediately(server, &ping);
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the writes per second of a worker to which `peer_count` servers answer every message
    /// late, and every ping at once.
    fn measure_ping_rate(peer_count: u32) -> u32 {
        let to_member = |server| Member { server, incarnation: Incarnation(1) };
        let (member, settings) = (to_member(ServerId(0)), Settings::default());
        let mut now = Timestamp(10_000_000);
        let mut detector = FailureDetector::new(member, 0, now);
        let mut outbox = Outbox::new(member, 0, 1);
        let mut write_count = 0;
        while now < Timestamp(30_000_000) {
            (1..=peer_count).for_each(|id| detector.probe_peer(ServerId(id), now));
            let deadline = detector.check_peers(now, &settings, &mut outbox);
            outbox.drain_servers(now, |server, _| {
                write_count += 1;
                detector.record_pong(to_member(server), now);
            });
            assert!((1..=peer_count).all(|id| !detector.is_suspected(ServerId(id))));
            now = deadline;
        }
        write_count / 20
    }

    /// Returns the milliseconds until server 1 is suspected, which sends frames but no pong, and
    /// acknowledges appends for `acknowledged_ms`. Server 2 sends pongs if `is_other_prompt`.
    fn measure_suspicion_delay_ms(acknowledged_ms: u64, is_other_prompt: bool) -> Option<u64> {
        let [member, late, other] =
            [0, 1, 2].map(|id| Member { server: ServerId(id), incarnation: Incarnation(1) });
        let (start, settings) = (Timestamp(10_000_000), Settings::default());
        let mut detector = FailureDetector::new(member, 0, start);
        let mut outbox = Outbox::new(member, 0, 1);
        (0..5000).find(|&elapsed_ms| {
            let now = start + Duration::from_millis(elapsed_ms);
            for peer in [late, other] {
                detector.watch_peer(peer.server, now);
                detector.record_frame(peer, now);
            }
            if elapsed_ms <= acknowledged_ms {
                detector.record_acknowledgement(late.server, now);
            }
            detector.record_acknowledgement(other.server, now);
            if is_other_prompt {
                detector.record_pong(other, now);
                detector.record_round_trip(other.server, now, now);
            }
            detector.check_peers(now, &settings, &mut outbox);
            detector.is_suspected(late.server)
        })
    }

    #[test]
    fn pong_timeout_is_longer_while_all_pongs_are_late_and_appends_are_acknowledged() {
        assert_eq!(measure_suspicion_delay_ms(5000, false), Some(2000));
        assert_eq!(measure_suspicion_delay_ms(1000, false), Some(1200));
        assert_eq!(measure_suspicion_delay_ms(0, false), Some(600));
        assert_eq!(measure_suspicion_delay_ms(5000, true), Some(600));
    }

    const LAGGING: Member = Member { server: ServerId(1), incarnation: Incarnation(1) };
    const LATE_PONG_TIME: Timestamp = Timestamp(13_000_000);

    /// Returns a detector to which [`LAGGING`] has just answered a ping after 700 ms. A second earlier,
    /// another server took `other_delay_ms`. The last check is late by `stall_ms`.
    fn receive_late_pong(other_delay_ms: u64, stall_ms: u64) -> FailureDetector {
        let [member, other] = [0, 2].map(|id| Member { server: ServerId(id), ..LAGGING });
        let to_time = |remaining_ms: u64| Timestamp(LATE_PONG_TIME.0 - remaining_ms * 1000);
        let mut detector = FailureDetector::new(member, 0, to_time(3000));
        let mut outbox = Outbox::new(member, 0, 1);
        for remaining_ms in (stall_ms + 1..3000).rev().chain([0]) {
            let now = to_time(remaining_ms);
            for (peer, late_at_ms, delay_ms) in [(LAGGING, 0, 700), (other, 1000, other_delay_ms)] {
                let delay_ms = if remaining_ms == late_at_ms { delay_ms } else { 0 };
                detector.watch_peer(peer.server, now);
                detector.handle_pong(peer, to_time(remaining_ms + delay_ms), now);
            }
            if remaining_ms % 25 == 0 {
                detector.check_peers(now, &Settings::default(), &mut outbox);
            }
        }
        detector
    }

    #[test]
    fn suspicion_for_a_late_pong_lasts_until_a_later_ping_is_answered() {
        let mut detector = receive_late_pong(0, 0);
        let now = LATE_PONG_TIME + Duration::from_secs(1);
        detector.handle_pong(LAGGING, Timestamp(LATE_PONG_TIME.0 - 1), now);
        assert!(detector.is_suspected(LAGGING.server));
        detector.handle_pong(LAGGING, LATE_PONG_TIME, now);
        assert!(!detector.is_suspected(LAGGING.server));
    }

    #[test]
    fn constant_delay_causes_only_one_suspicion_for_a_late_pong() {
        let [member, other] = [0, 2].map(|id| Member { server: ServerId(id), ..LAGGING });
        let (mut detector, mut outbox) = (receive_late_pong(0, 0), Outbox::new(member, 0, 1));
        for elapsed_ms in (25..5000).step_by(25) {
            let now = LATE_PONG_TIME + Duration::from_millis(elapsed_ms);
            for (peer, delay_us) in [(LAGGING, 700_000), (other, 0)] {
                detector.watch_peer(peer.server, now);
                detector.handle_pong(peer, Timestamp(now.0 - delay_us), now);
            }
            detector.check_peers(now, &Settings::default(), &mut outbox);
            assert_eq!(detector.is_suspected(LAGGING.server), elapsed_ms < 700, "{elapsed_ms} ms");
        }
    }

    #[test]
    fn late_pong_causes_no_suspicion_after_a_shared_delay_or_a_stall() {
        assert!(!receive_late_pong(50, 0).is_suspected(LAGGING.server));
        assert!(!receive_late_pong(0, 700).is_suspected(LAGGING.server));
    }

    #[test]
    fn pings_do_not_grow_with_the_number_of_late_servers() {
        let rates = [4, 30, 150, 1000].map(measure_ping_rate);
        assert!(rates[0] == 40 && rates[1] < 100 && rates[2] < 100 && rates[3] < 600, "{rates:?}");
    }
}
