//! Failure detection between one worker and the servers that it depends on.
//!
//! The servers that share partitions with the worker are *watched*: any frame or
//! [heartbeat](crate::heartbeats) shows that they are alive, and pings measure how slow they are. Any
//! other server is only *probed* when it leaves a message unanswered and sends nothing else, until its
//! first pong, so that the pings of a slow cluster do not grow with its size.
//!
//! | State | Evidence | Effect |
//! |---|---|---|
//! | Bypassed | Any sign of a failed link | Messages between primaries take another path |
//! | Lagging | It answers, but far later than another peer | Also, a quorum of others may take its primary roles |
//! | Suspected | It is silent, its worker sends nothing, or it hears nothing | Also, it counts for no quorum |

mod peer;
#[cfg(test)]
mod tests;

use std::time::Duration;

use rustc_hash::FxHashMap;
use stampede_base::Settings;
use stampede_mutation::is_mutated;
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::membership::Member;
use stampede_protocol::peer::{Heartbeat, PeerMessage};
use stampede_protocol::time::Timestamp;

use self::peer::Peer;
use crate::heartbeats::HeartbeatHandle;
use crate::outbox::{Destination, Outbox};

/// How long a server stays known after it was last watched or probed.
const WATCH_DURATION: Duration = Duration::from_secs(10);

/// From this many unwatched servers on, each is pinged less often, up to [`MAX_PROBE_BACKOFF`].
/// Under overload all servers answer late, and pings to all of them would sustain it.
const FULL_RATE_PROBE_COUNT: usize = 8;
const MAX_PROBE_BACKOFF: Duration = Duration::from_secs(2);

/// A peer in doubt is pinged again after the age of its oldest unanswered ping divided by this.
const PING_BACKOFF_DIVISOR: u32 = 8;

/// The delay of pings from which a server is slow.
pub const SLOW_PING_DELAY: Duration = Duration::from_millis(30);

/// Monitors each watched server with one ping stream, however many partitions they share.
pub struct FailureDetector {
    member: Member,
    worker_index: u16,
    peers: FxHashMap<ServerId, Peer>,
    heartbeats: HeartbeatHandle,
    /// The earliest time of the next check.
    next_check: Timestamp,
    /// The latest time of the next check.
    deadline: Timestamp,
    has_changed: bool,
    ping_delay: Duration,
    queueing_delay: Duration,
    /// The shortest time between two probes of an unwatched server. It grows with the known ones.
    probe_backoff: Duration,
    /// The time that is added between the pings of one probe. It grows with the unanswered probes.
    repetition_backoff: Duration,
}

impl FailureDetector {
    /// Creates a detector that monitors no server.
    pub fn new(member: Member, worker_index: u16, now: Timestamp) -> Self {
        let (peers, ping_delay) = (FxHashMap::default(), Duration::ZERO);
        Self {
            member,
            worker_index,
            peers,
            heartbeats: HeartbeatHandle::default(),
            next_check: now,
            deadline: now,
            has_changed: false,
            ping_delay,
            queueing_delay: Duration::ZERO,
            probe_backoff: Duration::ZERO,
            repetition_backoff: Duration::ZERO,
        }
    }

    /// Returns the handle for the heartbeat thread of the process.
    pub fn get_heartbeat_handle(&self) -> HeartbeatHandle {
        self.heartbeats.clone()
    }

    /// Monitors `server` for the next few seconds.
    pub fn watch_peer(&mut self, server: ServerId, now: Timestamp) {
        if let Some(peer) = self.peers.get_mut(&server).filter(|peer| peer.is_watched(now)) {
            (peer.watched_until, peer.known_until) = (now + WATCH_DURATION, now + WATCH_DURATION);
        } else if let Some(peer) = self.start_monitoring(server, now) {
            peer.watched_until = peer.known_until;
            self.has_changed |= peer.is_suspected;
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

    /// Like [`Self::probe_peer`], unless `server` is watched, or recent frames show that it runs.
    pub fn probe_silent_peer(&mut self, server: ServerId, now: Timestamp, settings: &Settings) {
        if self.peers.get(&server).is_none_or(|peer| {
            !peer.is_watched(now) && now - peer.last_heard >= settings.failure_timeout / 2
        }) {
            self.probe_peer(server, now);
        }
    }

    /// Returns whether nothing suggests that a frame to or from `server` was lost after `time`.
    #[inline]
    pub fn is_link_intact_since(&self, server: ServerId, time: Timestamp) -> bool {
        self.peers
            .get(&server)
            .is_none_or(|peer| !peer.is_unreachable() && peer.recovered_at <= time)
    }

    /// Returns `None` for this worker's own server.
    fn start_monitoring(&mut self, server: ServerId, now: Timestamp) -> Option<&mut Peer> {
        if server == self.member.server {
            return None;
        }
        let peer = self.peers.entry(server).or_default();
        if !peer.is_monitored(now) {
            (peer.last_heard, peer.awaited_since) = (now, None);
        }
        self.deadline = self.deadline.min(self.next_check.max(now));
        peer.known_until = now + WATCH_DURATION;
        Some(peer)
    }

    /// Returns whether `server` shares a partition or an image stream with this worker.
    #[inline]
    pub fn is_watched(&self, server: ServerId, now: Timestamp) -> bool {
        self.peers.get(&server).is_some_and(|peer| now < peer.watched_until)
    }

    /// Returns whether any server [is watched](Self::is_watched).
    pub fn has_watched_peer(&self, now: Timestamp) -> bool {
        self.peers.values().any(|peer| now < peer.watched_until)
    }

    /// Returns whether `server` is monitored and unresponsive.
    #[inline]
    pub fn is_suspected(&self, server: ServerId) -> bool {
        self.peers.get(&server).is_some_and(|peer| peer.is_suspected)
    }

    /// Returns whether `server` is suspected, lagging or bypassed.
    #[inline]
    pub fn is_unreachable(&self, server: ServerId) -> bool {
        self.peers.get(&server).is_some_and(Peer::is_unreachable)
    }

    /// Returns whether the answers of `server`, unlike those of another peer, are late by the progress
    /// timeout.
    #[inline]
    pub fn is_lagging(&self, server: ServerId) -> bool {
        self.peers.get(&server).is_some_and(|peer| peer.is_lagging)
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
            peer.is_monitored(now)
                && !peer.has_heartbeats
                && now - peer.last_heard >= settings.failure_timeout * 3 / 5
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

    /// Records the report of `server` that it has heard nothing of this worker for the failure timeout.
    /// That time counts as unanswered, although an idle worker may have sent no ping in it.
    pub fn record_silence_report(&mut self, server: ServerId, now: Timestamp, settings: &Settings) {
        self.bypass_peer(server, now);
        if let Some(peer) = self.peers.get_mut(&server) {
            peer.has_reported_silence = true;
            let silence_start = now - settings.failure_timeout;
            peer.awaited_since = Some(peer.awaited_since.unwrap_or(now).min(silence_start));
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
            peer.is_bypassed |= now - peer.last_heard >= settings.failure_timeout / 2;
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
        (peer.last_heard, peer.last_frame, peer.unanswered_ping_count) = (now, now, 0);
        let previous = peer.incarnation.replace(member.incarnation);
        if previous != Some(member.incarnation) {
            peer.forget_process();
            self.has_changed = true;
        }
    }

    /// Records a complete round trip with `member`.
    pub fn record_pong(&mut self, member: Member, now: Timestamp) {
        self.record_frame(member, now);
        if let Some(peer) = self.peers.get_mut(&member.server) {
            (peer.last_answer, peer.awaited_since) = (now, None);
            (peer.is_probed, peer.is_bypassed, peer.has_reported_silence) = (false, false, false);
            if std::mem::take(&mut peer.is_suspected) {
                (self.has_changed, peer.recovered_at) = (true, now);
            }
        }
    }

    /// Records that `server` has answered an append of this worker.
    #[inline]
    pub fn record_acknowledgement(&mut self, server: ServerId, now: Timestamp) {
        if let Some(peer) = self.peers.get_mut(&server) {
            peer.last_answer = now;
        }
    }

    /// Records that this worker has written frames to `server`, which count as a heartbeat.
    #[inline]
    pub fn record_write(&mut self, server: ServerId, now: Timestamp) {
        if let Some(peer) = self.peers.get_mut(&server) {
            peer.last_write = now;
        }
    }

    /// Records that `member` has answered the ping from `sent_at`.
    pub fn handle_pong(&mut self, member: Member, sent_at: Timestamp, now: Timestamp) {
        self.record_pong(member, now);
        let Some(peer) = self.peers.get_mut(&member.server) else { return };
        peer.ping_times.retain(|&time| time > sent_at && time >= peer.recovered_at);
        peer.awaited_since = peer.ping_times.first().copied();
        if !is_mutated("timeouts-ignore-round-trip") {
            peer.last_round_trip = now - sent_at;
        }
        if sent_at >= peer.recovered_at {
            peer.round_trips.record_sample(now - sent_at);
            peer.record_pong_delay(peer.compute_delay(sent_at, now), now);
        }
    }

    /// Returns the shortest round trip to `server`, or zero if none was measured.
    pub fn get_min_round_trip(&self, server: ServerId) -> Duration {
        self.peers.get(&server).and_then(|peer| peer.round_trips.get_minimum()).unwrap_or_default()
    }

    /// Returns the constant part of what the usual round trip to `server` adds to the shortest.
    pub fn compute_path_increase(&self, server: ServerId) -> Duration {
        let round_trips = self.peers.get(&server).map(|peer| &peer.round_trips);
        round_trips.map_or(Duration::ZERO, |samples| {
            samples.compute_excess() - samples.compute_queueing_delay()
        })
    }

    /// Returns the usual round trip to `server`, or zero if none was measured.
    pub fn compute_round_trip(&self, server: ServerId) -> Duration {
        self.peers.get(&server).map_or(Duration::ZERO, |peer| peer.round_trips.compute_median())
    }

    /// Returns the round trip to `server` that a timeout must allow for. It follows a rise at once.
    pub fn estimate_round_trip(&self, server: ServerId) -> Duration {
        let last_round_trip = self.peers.get(&server).map(|peer| peer.last_round_trip);
        self.compute_round_trip(server).max(last_round_trip.unwrap_or_default())
    }

    /// Returns how long the last ping to `server` and its pong have queued, or zero unless that server
    /// is watched and reachable.
    pub fn get_last_pong_delay(&self, server: ServerId, now: Timestamp) -> Duration {
        let peer = self.peers.get(&server);
        peer.filter(|peer| peer.is_watched(now) && !peer.is_unreachable())
            .map_or(Duration::ZERO, |peer| peer.last_pong_delay)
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
    /// show in [`Self::get_ping_delay`] counts if each of several servers has it.
    pub fn is_worker_slow(&self, now: Timestamp) -> bool {
        let peers = self.peers.values().filter(|peer| peer.is_watched(now) && !peer.is_suspected);
        let mut delays = peers.map(|peer| peer.compute_lag(now).max(peer.last_pong_delay));
        self.ping_delay >= SLOW_PING_DELAY
            || delays.clone().count() > 1 && delays.all(|delay| delay >= SLOW_PING_DELAY)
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

    /// Returns when [`Self::check_peers`] is next due, unless the heartbeat thread wakes the worker.
    #[inline]
    pub fn get_deadline(&self) -> Timestamp {
        self.deadline
    }

    /// Judges the peers, and sends the pings that are due.
    #[inline]
    pub fn check_peers(&mut self, now: Timestamp, settings: &Settings, outbox: &mut Outbox) {
        if now < self.next_check {
            return;
        }
        self.next_check = now + settings.ping_interval / 2;
        self.peers.retain(|_, peer| now < peer.known_until);
        self.read_heartbeats(now, settings);
        self.suspect_silent_peers(now, settings, outbox);
        self.update_lagging_peers(now, settings);
        self.send_pings(now, settings, outbox);
        self.update_delays(now, settings);
        self.schedule_check(now, settings);
    }

    fn read_heartbeats(&mut self, now: Timestamp, settings: &Settings) {
        // The turns of an overload delay every check, so only a delay beyond such a turn is a stall.
        let stall = now - (self.deadline + settings.failure_timeout / 2);
        for peer in self.peers.values_mut() {
            peer.discount_stall(stall, now);
            peer.has_heartbeats = false;
        }
        for &(member, arrival_time, is_late) in &self.heartbeats.lock_state().arrival_times {
            if let Some(peer) = self.peers.get_mut(&member.server)
                && peer.is_watched(now)
                && peer.incarnation == Some(member.incarnation)
            {
                peer.has_heartbeats = !is_late;
                if arrival_time > peer.last_heard {
                    (peer.last_heard, peer.unanswered_ping_count) = (arrival_time, 0);
                }
            }
        }
    }

    /// Decides which peers are alive. No delay of an answer enters into that (R51).
    fn suspect_silent_peers(&mut self, now: Timestamp, settings: &Settings, outbox: &mut Outbox) {
        for (&server, peer) in self.peers.iter_mut().filter(|(_, peer)| peer.is_monitored(now)) {
            let silence = now - peer.last_heard;
            peer.observe_noise(now, settings);
            let is_silent = peer.is_silent_for(peer.compute_silence_timeout(settings), now);
            let unanswered_time =
                now - peer.awaited_since.unwrap_or(now).max(peer.get_last_progress());
            let progress_timeout = settings.get_progress_timeout().max(2 * peer.last_round_trip);
            if !peer.is_suspected && (is_silent || unanswered_time >= progress_timeout) {
                tracing::info!(%server, ?silence, ?unanswered_time, "suspecting server");
                (peer.is_suspected, self.has_changed) = (true, true);
            }
            if is_silent
                && peer.last_ping - peer.last_silence_report >= settings.failure_timeout / 2
            {
                peer.last_silence_report = peer.last_ping;
                outbox.send(Destination::Server(server), PartitionId::NONE, &PeerMessage::Silence);
            }
        }
    }

    fn update_lagging_peers(&mut self, now: Timestamp, settings: &Settings) {
        let mut has_prompt_peer = false;
        for peer in self.peers.values_mut().filter(|peer| peer.is_watched(now)) {
            if peer.is_suspected || peer.compute_lag(now) >= settings.failure_timeout / 2 {
                peer.last_late_check = now;
            }
            // An overload of the whole network delays every server at first, even if only one queue
            // remains later.
            has_prompt_peer |= now - peer.last_late_check >= settings.primary_timeout;
        }
        for (&server, peer) in &mut self.peers {
            let lag = peer.compute_lag(now);
            let max_lag = match peer.is_lagging {
                true => settings.failure_timeout,
                false => settings.get_progress_timeout(),
            };
            // The last queue of such an overload can take seconds longer than the others.
            let is_recovering = !peer.is_lagging && peer.is_draining(settings.primary_timeout, now);
            let is_lagging =
                has_prompt_peer && peer.is_watched(now) && lag >= max_lag && !is_recovering;
            if is_lagging != peer.is_lagging {
                tracing::info!(%server, ?lag, is_lagging, "the lag of a server has changed");
                (peer.is_lagging, self.has_changed) = (is_lagging, true);
            }
        }
    }

    fn send_pings(&mut self, now: Timestamp, settings: &Settings, outbox: &mut Outbox) {
        let is_late = |peer: &Peer| {
            peer.is_watched(now) && !peer.is_suspected && peer.unanswered_ping_count > 0
        };
        // The send policy needs samples, and so does the order of the candidates before an election.
        // That is one ping for each check, however many peers there are.
        let needs_sample = outbox.policy.is_active() || self.peers.values().any(is_late);
        let sampled = (self.peers.iter())
            .filter(|(_, peer)| {
                needs_sample && peer.is_watched(now) && peer.awaited_since.is_none()
            })
            .min_by_key(|(_, peer)| peer.last_ping)
            .map(|(&server, _)| server);
        for (&server, peer) in self.peers.iter_mut().filter(|(_, peer)| peer.is_monitored(now)) {
            let is_in_doubt = peer.is_suspected
                || peer.is_bypassed
                || !peer.has_heartbeats && now - peer.last_heard >= settings.failure_timeout / 2;
            let backoff = peer.awaited_since.map_or(Duration::ZERO, |time| {
                ((now - time) / PING_BACKOFF_DIVISOR).min(settings.keepalive_interval)
            });
            let due_time = if !peer.is_watched(now) {
                peer.last_ping + backoff.max(settings.failure_timeout / 2) + self.repetition_backoff
            } else if is_in_doubt || sampled == Some(server) || peer.needs_first_sample() {
                peer.last_ping + backoff
            } else if self.deadline.min(now) - peer.last_write < settings.ping_interval
                || peer.last_pong_delay >= SLOW_PING_DELAY
            {
                peer.last_ping + settings.failure_timeout
            } else {
                peer.compute_idle_ping_time(settings)
            };
            if now >= due_time {
                peer.record_ping(now);
                write_ping(self.worker_index, server, now, outbox);
            }
        }
    }

    /// Sets the deadline, and tells the heartbeat thread.
    fn schedule_check(&mut self, now: Timestamp, settings: &Settings) {
        let mut state = self.heartbeats.lock_state();
        state.write_times.clear();
        self.deadline = now + settings.keepalive_interval;
        for (&server, peer) in self.peers.iter().filter(|(_, peer)| peer.is_monitored(now)) {
            let is_quiet = peer.has_heartbeats
                && !peer.is_unreachable()
                && peer.awaited_since.is_none_or(|time| time == now);
            // The idle time can have passed without a ping, because a peer that gets writes has another interval.
            let idle_ping_time = peer.compute_idle_ping_time(settings);
            let due_time =
                if is_quiet && idle_ping_time > now { idle_ping_time } else { self.next_check };
            self.deadline = self.deadline.min(due_time);
            // The followers of a silent primary then suspect it together, and the first pre-vote wins.
            let suspicion_time = peer.last_heard + peer.compute_silence_timeout(settings);
            if !is_quiet && suspicion_time > now {
                self.deadline = self.deadline.min(suspicion_time);
            }
            if let Some(incarnation) = peer.incarnation
                && peer.is_watched(now)
                && !peer.is_suspected
            {
                state.write_times.push((Member { server, incarnation }, peer.last_write));
            }
        }
        self.next_check = self.next_check.min(self.deadline);
        state.deadline = self.deadline;
    }

    fn update_delays(&mut self, now: Timestamp, settings: &Settings) {
        let watched = self.peers.values().filter(|peer| now < peer.watched_until);
        let unwatched = self.peers.values().filter(|peer| !peer.is_watched(now));
        let counts =
            [unwatched.clone().count(), unwatched.filter(|peer| peer.is_monitored(now)).count()];
        [self.probe_backoff, self.repetition_backoff] = counts.map(|count| {
            (settings.failure_timeout / 2 * (count / FULL_RATE_PROBE_COUNT) as u32)
                .min(MAX_PROBE_BACKOFF)
        });
        // The samples of a suspected peer are outdated, and would hide a later delay. The delay to a
        // single responsive peer may have its cause at either end.
        let has_several_responsive = watched.clone().filter(|peer| !peer.is_suspected).count() > 1;
        let compared =
            watched.clone().filter(|peer| !(peer.is_suspected && has_several_responsive));
        self.ping_delay =
            compared.map(|peer| peer.round_trips.compute_excess()).min().unwrap_or_default();
        self.queueing_delay =
            watched.map(|peer| peer.round_trips.compute_queueing_delay()).min().unwrap_or_default();
    }

    /// Returns whether a suspicion or an incarnation changed since the last call.
    pub fn take_change(&mut self) -> bool {
        std::mem::take(&mut self.has_changed)
    }
}

fn write_ping(worker_index: u16, server: ServerId, now: Timestamp, outbox: &mut Outbox) {
    let ping = PeerMessage::Ping(Heartbeat { worker_index, sent_at: now, wall_clock: None });
    outbox.send_immediately(server, &ping);
}
