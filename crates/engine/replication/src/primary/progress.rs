//! What a primary knows of one follower, and what it sends that follower next.

use std::time::Duration;

use stampede_base::{Settings, Turn};
use stampede_protocol::id::{Incarnation, LogIndex, ServerId};
use stampede_protocol::membership::Member;
use stampede_protocol::replication::{Append, ImageProgress, Rejection};
use stampede_protocol::time::Timestamp;

use crate::log::{EntryRun, ReplicatedLog};
use crate::shared::Receivers;
use crate::shared::catch_up::BudgetId;
use crate::{Context, LocalCopy, View};

/// How many failure timeouts a follower may stall, or slow the partition down, before the primary
/// stops waiting for it.
pub const STALL_TIMEOUT_FACTOR: u32 = 5;

/// How a follower gets the log.
#[derive(Clone, Copy, PartialEq, Eq)]
enum FollowerState {
    /// It is sent each entry with the next round, as far as its window allows.
    Replicate,
    /// It has missed entries, which wait for the catch-up budget.
    CatchUp,
    /// It copies an image, because the log does not reach it.
    Image,
}

/// The state of one follower, member or learner.
pub struct Progress {
    pub server: ServerId,
    /// The process that the other fields describe. It is unknown until the first response.
    incarnation: Option<Incarnation>,
    /// The follower durably holds the primary's log up to this index.
    match_index: LogIndex,
    /// The last entry that was sent.
    sent_index: LogIndex,
    acknowledged_round: u64,
    /// When the follower last acknowledged something or reported on its image.
    last_advance: Timestamp,
    /// It is boxed so that the progress of a steady follower takes one cache line.
    lag: Box<Lag>,
    state: FollowerState,
    /// Whether entries that it needs were dropped since its last response, which makes later ones useless.
    pub is_abandoned: bool,
}

const _: () = assert!(size_of::<Progress>() <= 64);

/// What matters only for a follower that is or was behind.
struct Lag {
    /// In [`FollowerState::CatchUp`], the size of the entries that may wait for the catch-up budget.
    backlog_bytes: u64,
    /// In [`FollowerState::CatchUp`], whether no commit is possible without the follower.
    is_needed: bool,
    /// In [`FollowerState::Image`], how far the image has come.
    image: ImageProgress,
    /// When `image` last changed its size.
    image_advance_time: Timestamp,
    /// For how long the last image that failed had not grown by then.
    previous_image_stall: Duration,
    /// Rejections of earlier rounds are stale: they precede the last change of `sent_index`.
    resync_round: u64,
    /// The value that `sent_index` was last set back to.
    resync_index: LogIndex,
    is_diverged: bool,
    image_count: u32,
    copy_source: Option<ServerId>,
    /// Since when the follower has been far enough behind to congest the partition.
    lagging_since: Option<Timestamp>,
    /// The commit index that the follower is being timed to reach, and when it was sampled.
    commit_sample: Option<(LogIndex, Timestamp)>,
    /// Whether the follower reached the previous sample within the failure timeout.
    was_sample_timely: bool,
}

impl Progress {
    /// Assumes that the follower holds the log up to `sent_index`, until it says otherwise.
    pub fn new(server: ServerId, sent_index: LogIndex, now: Timestamp) -> Self {
        Self {
            server,
            incarnation: None,
            match_index: 0,
            sent_index,
            acknowledged_round: 0,
            last_advance: now,
            state: FollowerState::Replicate,
            is_abandoned: false,
            lag: Box::new(Lag {
                backlog_bytes: 0,
                is_needed: false,
                image: ImageProgress::default(),
                image_advance_time: now,
                previous_image_stall: Duration::ZERO,
                resync_round: 0,
                resync_index: sent_index,
                is_diverged: false,
                image_count: 0,
                copy_source: None,
                // A follower that has never been close does not slow the partition down.
                lagging_since: Some(Timestamp(0)),
                commit_sample: None,
                was_sample_timely: false,
            }),
        }
    }

    #[inline]
    pub fn get_member(&self) -> Option<Member> {
        self.incarnation.map(|incarnation| Member { server: self.server, incarnation })
    }

    #[inline]
    pub fn get_match_index(&self) -> LogIndex {
        self.match_index
    }

    #[inline]
    pub fn get_sent_index(&self) -> LogIndex {
        self.sent_index
    }

    #[inline]
    pub fn get_acknowledged_round(&self) -> u64 {
        self.acknowledged_round
    }

    /// Returns the progress of the image that the follower is copying, if it is.
    #[inline]
    pub fn get_image(&self) -> Option<ImageProgress> {
        (self.state == FollowerState::Image).then_some(self.lag.image)
    }

    #[inline]
    pub fn has_backlog(&self) -> bool {
        self.state == FollowerState::CatchUp
    }

    /// Returns the index after which the follower still needs the log.
    #[inline]
    pub fn get_needed_index(&self) -> LogIndex {
        if self.is_abandoned {
            return LogIndex::MAX;
        }
        self.get_image().map_or(self.match_index, |image| image.index)
    }

    /// Returns whether the follower has applied an entry after the base that the log lacks: one of a
    /// lower lineage, or of an abandoned restore.
    pub fn is_diverged(&self) -> bool {
        self.lag.is_diverged
    }

    /// Returns the number of images that were started for this process.
    pub fn get_image_count(&self) -> u32 {
        self.lag.image_count
    }

    /// Returns the server whose image the follower's copy is, if that is known.
    pub fn get_copy_source(&self) -> Option<ServerId> {
        self.lag.copy_source
    }

    /// Returns whether the process is known, needs no catching up, and was sent all up to `last_index`.
    pub fn is_steady(&self, last_index: LogIndex) -> bool {
        self.incarnation.is_some() && self.was_sent(last_index)
    }

    /// Returns whether the follower needs no catching up, and was sent all up to `last_index`.
    pub fn was_sent(&self, last_index: LogIndex) -> bool {
        self.state == FollowerState::Replicate && self.sent_index == last_index
    }

    #[inline]
    pub fn record_sent_index(&mut self, index: LogIndex) {
        self.sent_index = index;
    }

    /// Forgets what another process of the server acknowledged (R5).
    #[inline]
    pub fn observe_incarnation(&mut self, incarnation: Incarnation, now: Timestamp) {
        if self.incarnation != Some(incarnation) {
            let has_backlog = self.has_backlog();
            *self = Self::new(self.server, self.sent_index, now);
            if has_backlog {
                self.start_backlog();
            }
            self.incarnation = Some(incarnation);
        }
    }

    #[inline]
    pub fn record_acknowledgement(&mut self, round: u64, index: LogIndex, now: Timestamp) {
        self.acknowledged_round = self.acknowledged_round.max(round);
        self.match_index = self.match_index.max(index);
        self.sent_index = self.sent_index.max(index);
        (self.last_advance, self.is_abandoned) = (now, false);
        if self.state == FollowerState::Image && round >= self.lag.resync_round {
            self.state = FollowerState::Replicate;
        }
    }

    /// Continues from the follower's log, or else by image. Returns whether to send at once.
    pub fn record_rejection(
        &mut self,
        rejection: &Rejection,
        log: &ReplicatedLog,
        next_round: u64,
        now: Timestamp,
    ) -> bool {
        if rejection.round < self.lag.resync_round {
            return false;
        }
        (self.last_advance, self.is_abandoned) = (now, false);
        self.lag.copy_source = rejection.copy_source;
        self.lag.is_diverged = (rejection.log).is_some_and(|(_, committed)| {
            committed > log.get_base() && !log.has_position(committed)
        });
        let mut positions = rejection.log.into_iter().flat_map(<[_; 2]>::from);
        if let Some(common) = positions.find(|&position| log.has_position(position)) {
            self.sent_index = common.index;
            self.lag.resync_index = common.index;
            self.start_backlog();
        } else if self.state == FollowerState::Image {
            let image = &mut self.lag.image;
            let reported = rejection.image.unwrap_or_default();
            if reported.received_bytes < image.received_bytes {
                self.lag.image_count += 1;
                self.lag.previous_image_stall = now - self.lag.image_advance_time;
            }
            if reported.received_bytes != image.received_bytes {
                self.lag.image_advance_time = now;
            }
            *image = ImageProgress { index: image.index.max(reported.index), ..reported };
            return false;
        } else {
            self.lag.image =
                ImageProgress { index: log.get_base().index, ..ImageProgress::default() };
            self.lag.image_advance_time = now;
            self.state = FollowerState::Image;
            self.lag.image_count += 1;
            self.lag.copy_source = None;
        }
        self.lag.resync_round = next_round;
        true
    }

    /// Gives the follower's backlog, if any, the larger catch-up budget.
    pub fn prioritize_backlog(&mut self) {
        self.lag.is_needed = true;
    }

    /// Sends the entries up to `last_index` that the follower's window allows, as part of `round`.
    /// With `is_round_due` it sends an append even if it has no entries.
    #[inline]
    pub fn send_entries(
        &mut self,
        last_index: LogIndex,
        round: u64,
        mut is_round_due: bool,
        copy: &LocalCopy,
        context: &mut Context<'_>,
    ) {
        if !is_round_due && self.sent_index >= last_index || self.get_image().is_some() {
            return;
        }
        if context.peers.is_suspected(self.server) {
            if self.sent_index < last_index {
                self.start_backlog();
            }
            return;
        }
        let log = &copy.log;
        // A follower from before the base rejects this append, and is then told to fetch an image.
        self.sent_index = self.sent_index.max(log.get_base().index);
        loop {
            let run = self.take_next_run(last_index, copy, context);
            if run.is_none() && !is_round_due {
                break;
            }
            let append = Append {
                epoch: copy.get_epoch(),
                round,
                previous: log.get_position(self.sent_index),
                commit_index: log.get_commit_index(),
                trim_index: log.get_trim_index(),
                entry_epoch: run.map_or(copy.get_epoch(), |run| run.epoch),
                entries: run.map_or(&[], |run| run.bytes),
            };
            self.sent_index = run.map_or(self.sent_index, |run| run.last_index);
            let part = copy.describe_round(round, self.sent_index);
            let receivers = Receivers::from_server(self.server);
            context.shared.batches.has_unsteady_append = true;
            context.send_append(receivers, &append, part);
            is_round_due = false;
        }
        if self.sent_index >= last_index && self.has_backlog() {
            self.state = FollowerState::Replicate;
        }
    }

    /// Returns whether the follower responds, although perhaps from far behind.
    pub fn is_responsive(&self, view: View<'_>) -> bool {
        let Settings { failure_timeout, keepalive_interval, .. } = view.turn.settings;
        // The follower of an idle partition has only the keepalive rounds to acknowledge.
        let stall_timeout = (failure_timeout * STALL_TIMEOUT_FACTOR).max(2 * keepalive_interval);
        !view.peers.is_suspected(self.server) && view.turn.now - self.last_advance < stall_timeout
    }

    /// Returns whether the follower has responded within the delay that a handover tolerates, or else
    /// copies an image that has not stalled.
    pub fn is_advancing(&self, turn: &Turn) -> bool {
        match self.state {
            FollowerState::Image => !self.has_stalled_copy(turn),
            _ => turn.now - self.last_advance < turn.settings.handover_timeout,
        }
    }

    /// Returns whether the follower's image has stopped growing, or if its last failed one had, or if it has
    /// been silent for as long since its image.
    pub fn has_stalled_copy(&self, turn: &Turn) -> bool {
        let advance_time =
            self.get_image().map_or(self.last_advance, |_| self.lag.image_advance_time);
        (turn.now - advance_time).max(self.lag.previous_image_stall)
            >= turn.settings.failure_timeout * STALL_TIMEOUT_FACTOR
    }

    /// Returns whether the follower could complete a quorum, or take over, with little delay.
    pub fn is_caught_up(&self, log: &ReplicatedLog, view: View<'_>) -> bool {
        // The uncommitted entries grow with the write rate and the round trip, for every follower.
        let commit_index = log.get_commit_index();
        let is_close = self.match_index >= commit_index
            || log.count_bytes_after(self.match_index) - log.count_bytes_after(commit_index)
                <= view.turn.settings.caught_up_bytes;
        // A longer path or a slower sync is a constant delay, whose size grows with the write rate.
        let is_timely = || self.lag.was_sample_timely && self.is_sample_recent(view.turn);
        (is_close || is_timely()) && self.is_following_log(log, view)
    }

    /// Returns whether the follower is sent each new entry and acknowledges it, however late.
    pub fn is_following_log(&self, log: &ReplicatedLog, view: View<'_>) -> bool {
        self.acknowledged_round > 0
            && self.state == FollowerState::Replicate
            && self.match_index >= log.get_base().index
            && self.is_responsive(view)
            && self.get_member().is_some_and(|member| view.peers.is_live(member))
    }

    /// Returns whether the primary should slow down for this follower. It does so for a limited
    /// time only, so that one slow disk or link costs that copy and not the partition. It does not
    /// wait for an unresponsive follower to be suspected.
    pub fn update_back_pressure(&mut self, log: &ReplicatedLog, turn: &Turn) -> bool {
        self.update_commit_sample(log.get_commit_index(), turn);
        let Turn { now, ref settings, .. } = *turn;
        let lag_bytes = log.count_bytes_after(self.match_index);
        if lag_bytes <= settings.congestion_bytes / 2 && self.match_index >= log.get_base().index {
            self.lag.lagging_since = None;
        }
        if lag_bytes <= settings.congestion_bytes {
            return false;
        }
        let lag_duration = now - *self.lag.lagging_since.get_or_insert(now);
        lag_duration < settings.failure_timeout * STALL_TIMEOUT_FACTOR
            && now - self.last_advance < settings.ping_interval
    }

    /// Panics if the follower is ahead of `last_index` or `round`, which the primary has sent last.
    pub fn check_invariants(&self, last_index: LogIndex, round: u64) {
        let Self { server, match_index, acknowledged_round, .. } = *self;
        assert!(
            match_index <= last_index && acknowledged_round <= round,
            "server {server} has acknowledged index {match_index} of {last_index} and round {acknowledged_round} of {round}"
        );
    }

    /// Starts to time the follower's way to `commit_index`, once it has reached the previous sample.
    fn update_commit_sample(&mut self, commit_index: LogIndex, turn: &Turn) {
        if self.lag.commit_sample.is_none_or(|(index, _)| index <= self.match_index) {
            self.lag.was_sample_timely = self.is_sample_recent(turn);
            self.lag.commit_sample = Some((commit_index, turn.now));
        }
    }

    fn is_sample_recent(&self, turn: &Turn) -> bool {
        (self.lag.commit_sample)
            .is_some_and(|(_, time)| turn.now - time < turn.settings.failure_timeout)
    }

    /// Makes the entries that have not been sent by the next round wait for the catch-up budget.
    fn start_backlog(&mut self) {
        self.state = FollowerState::CatchUp;
        (self.lag.backlog_bytes, self.lag.is_needed) = (u64::MAX, false);
    }

    /// Returns the next unsent entries up to `last_index`, if the window and the budget allow them.
    #[inline]
    fn take_next_run<'a>(
        &mut self,
        last_index: LogIndex,
        copy: &'a LocalCopy,
        context: &mut Context<'_>,
    ) -> Option<EntryRun<'a>> {
        let log = &copy.log;
        if self.sent_index >= last_index || !self.has_window(log, &context.turn.settings) {
            return None;
        }
        let run = log.get_run(self.sent_index, last_index);
        if !self.has_backlog() {
            return Some(run);
        }
        let backlog_bytes = &mut self.lag.backlog_bytes;
        // Only what shrinks the backlog needs the budget. So the follower catches up at any write rate.
        *backlog_bytes = log.count_bytes_after(self.sent_index).min(*backlog_bytes);
        let Context { turn, peers, outbox, shared, .. } = context;
        let is_admitted = log.count_bytes_after(run.last_index) >= *backlog_bytes
            || shared.catch_up.admit_backlog(
                BudgetId { server: self.server, is_needed: self.lag.is_needed },
                copy.get_partition(),
                run.bytes.len(),
                turn,
                peers,
                outbox,
            );
        is_admitted.then_some(run)
    }

    /// Returns whether the follower's window has room for more entries. The window doubles behind the
    /// commit index, so that the follower catches up even while windows limit the commit rate.
    #[inline]
    fn has_window(&self, log: &ReplicatedLog, settings: &Settings) -> bool {
        if log.get_sealed_bytes() == 0 {
            return true;
        }
        let acknowledged_index = self.match_index.max(self.lag.resync_index).min(self.sent_index);
        let unacknowledged_bytes =
            log.count_bytes_after(acknowledged_index) - log.count_bytes_after(self.sent_index);
        let factor = if self.match_index < log.get_commit_index() { 2 } else { 1 };
        // Trimmed entries are not counted, although they may still wait in the connection's buffer.
        acknowledged_index >= log.get_base().index
            && unacknowledged_bytes < factor * settings.replication_window_bytes
    }
}
