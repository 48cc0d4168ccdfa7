//! The planned handover of the primary role, which is also the cutover of a migration.
//!
//! The primary serves until the successor keeps up with the quorum. Then it pauses, sends its last
//! entries, and behind them a notice that names the successor. Each member acknowledges the entries
//! and then votes, so the last commit and the election share one round trip. The primary itself votes
//! once its held outputs have left.

use std::time::Duration;

use stampede_base::Turn;
use stampede_protocol::id::LogIndex;
use stampede_protocol::membership::Member;
use stampede_protocol::replication::ReplicationMessage;
use stampede_protocol::time::Timestamp;

use super::tracker::ProgressTracker;
use crate::{Context, LocalCopy, View};

/// The successor's lag behind the quorum would lengthen the pause. The primary tolerates the time
/// that it has waited, divided by this, so it waits out a backlog but not a longer path. It
/// gives up when the tolerance reaches the handover timeout.
const LAG_TOLERANCE_DIVISOR: u32 = 16;
/// The wait starts again whenever a lag above this has fallen by an eighth. Otherwise the tolerance would
/// overtake a backlog that drains slowly, because the writes take most of the successor's capacity.
const SHORT_LAG: Duration = Duration::from_millis(10);
/// A successor starts within `caught_up_bytes`. A constant delay at most doubles that between two
/// acknowledgements, so a lag above this multiple is a growing backlog.
const BACKLOG_FACTOR: u64 = 2;

/// Separates the time that entries queue for the successor from its constant delays. At a low bandwidth, a
/// backlog that prevents the handover is far below `caught_up_bytes`.
struct QueueMeter {
    /// The successor's match index, and when it was first observed.
    last_advance: (LogIndex, Timestamp),
    /// The longest interval between two advances, which is at least the duration of a sync.
    max_advance_interval: Duration,
    /// The lowest usual round trip, because the pings may queue too.
    min_round_trip: Duration,
    max_lag: Duration,
}

impl QueueMeter {
    fn new(now: Timestamp) -> Self {
        Self {
            last_advance: (0, now),
            max_advance_interval: Duration::ZERO,
            min_round_trip: Duration::MAX,
            max_lag: Duration::ZERO,
        }
    }

    fn record_sample(
        &mut self,
        index: LogIndex,
        lag: Duration,
        round_trip: Duration,
        now: Timestamp,
    ) {
        self.max_advance_interval = self.max_advance_interval.max(now - self.last_advance.1);
        if index != self.last_advance.0 {
            self.last_advance = (index, now);
        }
        self.min_round_trip = self.min_round_trip.min(round_trip);
        self.max_lag = self.max_lag.max(lag);
    }

    /// Returns the part of the longest lag that a round trip and two syncs, the running one and the entry's
    /// own, do not explain.
    fn compute_queueing_delay(&self) -> Duration {
        self.max_lag
            .saturating_sub(self.min_round_trip)
            .saturating_sub(2 * self.max_advance_interval)
    }
}

/// A handover in progress.
pub struct Handover {
    pub successor: Member,
    start_time: Timestamp,
    deadline: Timestamp,
    /// The successor's lag at `start_time`.
    start_lag: Duration,
    /// Whether the successor has fallen behind the writes.
    has_backlog_grown: bool,
    /// Whether the successor was ever silent for longer than a handover tolerates, as with a slow disk.
    has_stalled: bool,
    queue: QueueMeter,
    stage: Stage,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// The primary serves, and times the successor's acknowledgement of the entry `sample_index`,
    /// which was the commit index at `sample_time`.
    Preparing { sample_index: LogIndex, sample_time: Timestamp },
    /// The primary takes no new work, and sends its last entries.
    Paused,
    /// The members have been told to elect the successor, which cannot be revoked.
    Announced,
}

impl Handover {
    pub fn new(successor: Member, commit_index: LogIndex, turn: &Turn) -> Self {
        Self {
            successor,
            start_time: turn.now,
            deadline: turn.now + turn.settings.handover_timeout * LAG_TOLERANCE_DIVISOR,
            start_lag: Duration::MAX,
            has_backlog_grown: false,
            has_stalled: false,
            queue: QueueMeter::new(turn.now),
            stage: Stage::Preparing { sample_index: commit_index, sample_time: turn.now },
        }
    }

    /// Returns whether the primary has stopped taking new work.
    #[inline]
    pub fn is_paused(&self) -> bool {
        !matches!(self.stage, Stage::Preparing { .. })
    }

    pub fn is_announced(&self) -> bool {
        self.stage == Stage::Announced
    }

    /// Returns whether the successor has failed or is late.
    pub fn is_failed(&self, view: View<'_>) -> bool {
        view.turn.now >= self.deadline || !view.peers.is_live(self.successor)
    }

    /// Returns whether fewer writes would let the successor keep up. They shorten neither a constant
    /// delay nor a stall.
    pub fn is_limited_by_throughput(&self, turn: &Turn) -> bool {
        // The margin exceeds the variation of a constant delay.
        let is_queued = self.queue.compute_queueing_delay() > turn.settings.handover_timeout / 2;
        (self.has_backlog_grown || is_queued) && !self.has_stalled
    }

    /// Takes the next step, at the end of a turn. The announcement waits for the call after the
    /// pause, because the service writes its last entry in between.
    #[cold]
    pub fn advance_stage(
        &mut self,
        tracker: &ProgressTracker,
        copy: &LocalCopy,
        context: &mut Context<'_>,
    ) {
        let commit_index = copy.log.get_commit_index();
        let match_index = tracker.get_match_index(self.successor);
        let Turn { now, ref settings, .. } = *context.turn;
        if let Some(successor) = tracker.find_server(self.successor.server) {
            let lag_bytes = (copy.log.count_bytes_after(match_index))
                .saturating_sub(copy.log.count_bytes_after(commit_index));
            self.has_backlog_grown |= lag_bytes > BACKLOG_FACTOR * settings.caught_up_bytes
                || match_index < copy.log.get_base().index;
            self.has_stalled |= !successor.is_advancing(context.turn);
        }
        let round_trip = context.peers.compute_round_trip(self.successor.server);
        if let Stage::Preparing { sample_time, .. } = self.stage {
            self.queue.record_sample(match_index, now - sample_time, round_trip, now);
        }
        match self.stage {
            Stage::Preparing { sample_index, sample_time } if match_index >= sample_index => {
                let lag = now - sample_time;
                if lag > SHORT_LAG && lag < self.start_lag / 8 * 7 {
                    (self.start_time, self.start_lag) = (now, lag);
                    self.deadline = now + settings.handover_timeout * LAG_TOLERANCE_DIVISOR;
                }
                let tolerated_lag = (now - self.start_time) / LAG_TOLERANCE_DIVISOR;
                self.stage = Stage::Preparing { sample_index: commit_index, sample_time: now };
                if match_index >= commit_index || lag <= tolerated_lag {
                    // The log's tail and the election each need a round trip.
                    self.deadline = now
                        + settings.handover_timeout
                        + 2 * round_trip.min(settings.failure_timeout);
                    self.stage = Stage::Paused;
                }
            }
            Stage::Paused => self.announce_successor(tracker, copy, context),
            Stage::Preparing { .. } | Stage::Announced => {}
        }
    }

    /// Notifies the followers that were sent the whole log, if they include the successor and
    /// complete a quorum.
    fn announce_successor(
        &mut self,
        tracker: &ProgressTracker,
        copy: &LocalCopy,
        context: &mut Context<'_>,
    ) {
        let last = copy.log.get_last_position();
        let receivers =
            tracker.followers.iter().filter(|follower| follower.get_sent_index() == last.index);
        let has_log = |member| {
            member == context.turn.member
                || receivers.clone().any(|follower| follower.get_member() == Some(member))
        };
        if copy.log.expect_configuration().has_quorum(has_log) && has_log(self.successor) {
            self.stage = Stage::Announced;
            let notice = ReplicationMessage::TakeOver {
                epoch: copy.get_epoch(),
                successor: self.successor,
                last,
            };
            for follower in receivers {
                context.send_message(follower.server, copy.get_partition(), notice.clone());
            }
        }
    }
}
