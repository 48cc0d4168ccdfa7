//! Drives the server's cuts (R30) from one worker: their timers, their notices and their pace.

use std::time::Duration;

use stampede_base::{CutInput, MAX_CUT_PERIOD, MIN_CUT_PERIOD};
use stampede_protocol::cluster_version::ClusterVersion;
use stampede_protocol::cut::{CutNotice, CutStep};
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::membership::Member;
use stampede_protocol::peer::PeerMessage;
use stampede_protocol::time::{CommitTimestamp, Timestamp};

use super::LocalEvent;
use crate::{Destination, Environment};

/// The period in round trips. An output waits for half a period at most, and usually needs less than one hop.
const ROUND_TRIPS_PER_PERIOD: u32 = 3;
/// What the notices to and from one peer add to the period of a server with one worker.
const PERIOD_PER_PEER: Duration = Duration::from_micros(250);
const MAX_PERIOD_FACTOR: u32 = 64;
/// A notice and its answer each wait for a turn of their sender and of their receiver. A cut that gave up sooner
/// would fail whenever turns are long, and the locks that its reads then take would keep them long.
const TURNS_PER_NOTICE_DELAY: u32 = 4;
/// A longer turn is a stall, for which no other server should wait.
const MAX_TURN_DURATION_US: f32 = 6000.0;
/// The share of a long turn that is remembered after the next one.
const TURN_DURATION_DECAY: f32 = 0.95;
/// The number of peers that pass on a notice for an unreachable server. The link of one may have failed too.
const RELAY_COUNT: usize = 2;
/// Their number while cuts have the longest period, as for a capture that finds none.
const MAX_RELAY_COUNT: usize = 8;
/// With up to this many peers, the notices of such cuts are relayed to reachable servers too, whose link may be slow.
const MAX_RELAYED_PEER_COUNT: usize = 128;

/// One worker's share in the cuts of its server. Whichever worker first sees that a step is due takes it.
#[derive(Default)]
pub(super) struct CutDriver {
    /// The decaying maximum of the worker's turns.
    turn_duration_us: f32,
    status_version: u64,
    /// Whether this turn has sealed or certified a cut, which other workers may wait for.
    has_progress: bool,
    peers: Vec<ServerId>,
    notices: Vec<CutNotice>,
}

impl CutDriver {
    /// Records the `interval` between the starts of two turns, of which the worker runs for `busy_fraction`.
    #[inline]
    pub fn record_turn(&mut self, interval: Duration, busy_fraction: f32) {
        let duration_us = (interval.as_secs_f32() * 1e6).min(MAX_TURN_DURATION_US)
            * busy_fraction.clamp(0.0, 1.0);
        self.turn_duration_us =
            duration_us.max(self.turn_duration_us * TURN_DURATION_DECAY).max(1.0);
    }

    /// Takes the steps that are due, and updates the worker's copy of the status.
    #[inline]
    pub fn advance_if_due(&mut self, environment: &mut Environment) {
        let turn = &environment.turn;
        let deadline = turn.cuts.get_deadline();
        // A deadline that passed during this turn waits for the next, which first reads what has arrived.
        if deadline <= turn.start_time
            || deadline != Timestamp::NEVER
                && !turn.cuts.is_exposable(turn.commit_clock.get_latest())
        {
            self.advance_barrier(None, environment);
        }
        let turn = &mut environment.turn;
        let version = turn.cuts.get_status_version();
        if std::mem::replace(&mut self.status_version, version) != version {
            turn.cut_status = turn.cuts.update(|barrier| barrier.get_status());
        }
    }

    /// Wakes the other workers if necessary. Returns when the next step is due.
    #[inline]
    pub fn finish_turn(&mut self, environment: &mut Environment) -> Timestamp {
        if std::mem::take(&mut self.has_progress) {
            environment.events.broadcast_event(|| LocalEvent::CutProgress);
        }
        environment.turn.cuts.get_deadline()
    }

    /// Handles a peer's `notice`, if any, and sends the notices of the steps that are due.
    #[inline(never)]
    pub fn advance_barrier(
        &mut self,
        notice: Option<(Member, CutNotice)>,
        environment: &mut Environment,
    ) {
        let Environment { turn, view, peers, outbox, .. } = environment;
        self.peers.clear();
        self.peers.extend(view.routing.servers.keys().filter(|&&id| id != turn.member.server));
        let round_trips = peers.iterate_responsive(turn.now).map(|id| peers.get_min_round_trip(id));
        // A cut needs the notices of all pairs of servers. The longest of their queueing delays grows with the
        // logarithm of their number.
        let queueing_delay = turn.pressure.network_delay * self.peers.len().max(2).ilog2();
        let round_trip = round_trips.max().unwrap_or_default() + queueing_delay;
        let min_period = (ROUND_TRIPS_PER_PERIOD * round_trip)
            .max(PERIOD_PER_PEER * self.peers.len() as u32 / view.info.worker_count.into());
        let factor = min_period.as_nanos().div_ceil(MIN_CUT_PERIOD.as_nanos()) as u32;
        // A cut fails unless all servers choose the same members, so one worker's suspicion excludes none.
        if self.peers.iter().any(|&id| peers.is_suspected(id)) {
            turn.cuts.update(|barrier| {
                self.peers.retain(|&id| !peers.is_suspected(id) || barrier.was_in_time(id));
            });
        }
        // Only a server at the longest period asks, so others compute no medians.
        let has_risen_delay = turn.cut_status.period == MAX_CUT_PERIOD
            && peers.iterate_responsive(turn.now).any(|id| {
                peers.compute_path_increase(id) > 2 * MIN_CUT_PERIOD + peers.get_min_round_trip(id)
            });
        let input = CutInput {
            member: turn.member,
            peers: &self.peers,
            period: MIN_CUT_PERIOD * factor.min(MAX_PERIOD_FACTOR).next_power_of_two(),
            has_risen_delay,
            notice_delay: TURNS_PER_NOTICE_DELAY
                * Duration::from_micros(self.turn_duration_us as u64),
            clock: turn.commit_clock.get_latest(),
            now: turn.start_time,
            wall_clock: (CommitTimestamp::from_unix_time(turn.unix_time), turn.now),
        };
        self.has_progress |= turn.cuts.update(|barrier| {
            let progress = barrier.get_progress();
            if let Some((sender, notice)) = notice {
                barrier.handle_notice(sender, notice, input.now);
            }
            barrier.advance(input, &mut self.notices);
            barrier.get_progress() != progress
        });
        if !self.notices.is_empty() && view.cluster_version >= ClusterVersion::SECOND {
            // A server that shares no partition with this worker is not monitored otherwise.
            turn.cuts.update(|barrier| {
                let excluded = barrier.iterate_excluded_servers();
                for server in excluded.filter(|server| self.peers.contains(server)) {
                    peers.probe_peer(server, turn.now);
                }
            });
            // Without relays the ends of a failed link would choose different members, and no cut would be certified.
            let relays = self.peers.iter().filter(|&&id| !peers.is_unreachable(id));
            let is_longest = turn.cut_status.period == MAX_CUT_PERIOD;
            let targets = view.routing.servers.keys().filter(|&&id| id != turn.member.server);
            for &target in targets {
                let (relay_count, last_skipped) = match (peers.is_unreachable(target), is_longest) {
                    (true, true) => (MAX_RELAY_COUNT, None),
                    (true, false) => (RELAY_COUNT, None),
                    (false, true) if self.peers.len() <= MAX_RELAYED_PEER_COUNT => {
                        let count = RELAY_COUNT * MAX_RELAYED_PEER_COUNT / self.peers.len().max(1);
                        (count.min(MAX_RELAY_COUNT), Some(target))
                    }
                    (false, _) => continue,
                };
                // Each reachable target has other relays, which spreads this traffic. Adjacent ids may share a zone.
                let step = last_skipped.map_or(1, |_| (self.peers.len() / relay_count).max(1));
                let later = relays.clone().filter(|&&id| Some(id) > last_skipped);
                let earlier = relays.clone().filter(|&&id| Some(id) < last_skipped);
                for &relay in later.chain(earlier).step_by(step).take(relay_count) {
                    for &notice in &self.notices {
                        let message = PeerMessage::RelayedCut(turn.member, target, notice);
                        outbox.send_immediately(relay, &message);
                    }
                }
            }
        }
        for notice in self.notices.drain(..) {
            for &server in &self.peers {
                let message = PeerMessage::Cut(notice);
                if matches!(notice.step, CutStep::Sealed(_)) {
                    outbox.send(Destination::Server(server), PartitionId::NONE, &message);
                } else {
                    // All outputs of the receiver wait for this notice.
                    outbox.send_immediately(server, &message);
                }
            }
        }
    }
}
