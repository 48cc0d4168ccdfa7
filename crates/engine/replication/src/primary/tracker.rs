//! What each copy of a partition holds, as its primary knows it, and what a quorum holds.

use smallvec::SmallVec;
use stampede_protocol::id::{LogIndex, LogPosition, ServerId};
use stampede_protocol::membership::{Configuration, Member};
use stampede_protocol::replication::Append;
use stampede_protocol::time::Timestamp;

use super::progress::Progress;
use super::schedule::RoundSchedule;
use crate::log::ReplicatedLog;
use crate::shared::Receivers;
use crate::{Context, LocalCopy, SentPart, View};

/// A longer log needs the answers of both followers, so that it can be trimmed.
const MAX_UNSAMPLED_BYTES: usize = 4 << 10;

/// The highest log index and the highest round that a quorum has acknowledged.
#[derive(Clone, Copy, Debug, Default)]
pub struct Quorum {
    pub index: LogIndex,
    pub round: u64,
}

impl Quorum {
    #[inline]
    pub fn has_reached(self, other: Self) -> bool {
        self.index >= other.index && self.round >= other.round
    }
}

/// The progress of the primary's own disk and of its followers.
#[derive(Default)]
pub struct ProgressTracker {
    /// The last entry that counts as held by this server.
    pub durable_index: LogIndex,
    pub followers: SmallVec<[Progress; 2]>,
    /// The readers of the log need the entries after this index.
    pub retained_index: Option<LogIndex>,
}

impl ProgressTracker {
    pub fn iterate_servers(&self) -> impl Iterator<Item = ServerId> {
        self.followers.iter().map(|follower| follower.server)
    }

    pub fn find_server(&self, server: ServerId) -> Option<&Progress> {
        self.followers.iter().find(|follower| follower.server == server)
    }

    #[inline]
    pub fn find_member(&self, member: Member) -> Option<&Progress> {
        self.followers.iter().find(|follower| follower.get_member() == Some(member))
    }

    #[inline]
    pub fn find_member_mut(&mut self, member: Member) -> Option<&mut Progress> {
        self.followers.iter_mut().find(|follower| follower.get_member() == Some(member))
    }

    /// Returns the last entry that the follower `member` has acknowledged, or 0.
    pub fn get_match_index(&self, member: Member) -> LogIndex {
        self.find_member(member).map_or(0, Progress::get_match_index)
    }

    /// Returns the progress of the process `sender`, if its server is a follower.
    #[cold]
    pub fn record_response(&mut self, sender: Member, now: Timestamp) -> Option<&mut Progress> {
        let follower =
            self.followers.iter_mut().find(|follower| follower.server == sender.server)?;
        follower.observe_incarnation(sender.incarnation, now);
        Some(follower)
    }

    /// Computes what a quorum of `configuration` holds. Only the processes that it names count (R5).
    #[inline]
    pub fn compute_quorum(&self, configuration: &Configuration, own_member: Member) -> Quorum {
        let [index, round] = configuration.compute_quorum_values(|member| {
            if member == own_member {
                return [self.durable_index, u64::MAX];
            }
            let follower = self.find_member(member);
            follower.map_or([0, 0], |follower| {
                [follower.get_match_index(), follower.get_acknowledged_round()]
            })
        });
        Quorum { index, round }
    }

    /// Like [`Self::compute_quorum`], if the two followers are the other members. Also returns the last
    /// entry that neither needs again.
    #[inline]
    pub fn compute_steady_quorum(&self) -> (Quorum, LogIndex) {
        let [first, second] = &self.followers[..] else {
            panic!("a steady primary has two followers")
        };
        let low_index = first.get_match_index().min(second.get_match_index());
        let high_index = first.get_match_index().max(second.get_match_index());
        let round = first.get_acknowledged_round().max(second.get_acknowledged_round());
        let trim_index =
            if first.is_abandoned | second.is_abandoned { high_index } else { low_index };
        (
            Quorum { index: self.durable_index.min(high_index).max(low_index), round },
            self.limit_trim_index(trim_index),
        )
    }

    /// Sends the entries after `previous_index` to the followers of a steady primary, which were sent
    /// all earlier ones. One that has a backlog is suspected, and gets nothing.
    #[inline]
    pub fn send_steady_round(
        &mut self,
        previous_index: LogIndex,
        schedule: &RoundSchedule,
        copy: &LocalCopy,
        context: &mut Context<'_>,
    ) {
        let (log, round) = (&copy.log, schedule.get_round());
        let epoch = copy.get_epoch();
        let last_index = log.get_last_index();
        let append = Append {
            epoch,
            round,
            previous: LogPosition { epoch, index: previous_index },
            commit_index: log.get_commit_index(),
            trim_index: log.get_trim_index(),
            entry_epoch: epoch,
            entries: if previous_index < last_index {
                log.get_tail_after(previous_index)
            } else {
                &[]
            },
        };
        let needs_every_answer =
            schedule.is_round_sampled() || log.get_tail_bytes() > MAX_UNSAMPLED_BYTES;
        let part = SentPart { needs_every_answer, ..copy.describe_round(round, last_index) };
        let mut servers =
            self.followers.iter_mut().filter(|follower| !follower.has_backlog()).map(|follower| {
                follower.record_sent_index(last_index);
                follower.server
            });
        if let Some(first) = servers.next() {
            let receivers = Receivers::from_pair(first, servers.next().unwrap_or(first));
            context.send_append(receivers, &append, part);
        }
    }

    /// Computes the last entry that no follower needs again. A worker whose logs exceed half of their
    /// budget keeps none for an unresponsive follower.
    #[inline]
    pub fn compute_trim_index(
        &mut self,
        commit_index: LogIndex,
        context: &Context<'_>,
    ) -> LogIndex {
        let max_bytes =
            context.turn.settings.max_worker_log_bytes.min(context.compute_log_budget(2));
        let is_over_budget = context.shared.log_bytes > max_bytes;
        for follower in self.followers.iter_mut().filter(|_| is_over_budget) {
            follower.is_abandoned |= !follower.is_responsive(context.get_view());
        }
        let needed_indexes = self.followers.iter().map(Progress::get_needed_index);
        self.limit_trim_index(needed_indexes.fold(commit_index, LogIndex::min))
    }

    #[inline]
    fn limit_trim_index(&self, index: LogIndex) -> LogIndex {
        index.min(self.retained_index.unwrap_or(index))
    }

    /// Iterates over the members that are caught up, the primary included.
    pub fn iterate_current_members(
        &self,
        log: &ReplicatedLog,
        view: View<'_>,
    ) -> impl Iterator<Item = Member> {
        log.expect_configuration().iterate_members().filter(move |&member| {
            member == view.turn.member
                || self.find_member(member).is_some_and(|follower| follower.is_caught_up(log, view))
        })
    }

    /// Returns whether all members run and answer the primary, so that their copies can be compared.
    pub fn are_members_responsive(&self, log: &ReplicatedLog, view: View<'_>) -> bool {
        log.expect_configuration().iterate_members().all(|member| {
            let follower = self.find_server(member.server);
            view.peers.is_live(member)
                && follower.is_none_or(|follower| follower.is_responsive(view))
        })
    }

    /// Returns whether the caught-up members that satisfy `is_included` form a quorum.
    pub fn has_current_quorum(
        &self,
        log: &ReplicatedLog,
        view: View<'_>,
        is_included: impl Fn(Member) -> bool,
    ) -> bool {
        log.expect_configuration().has_quorum(|member| {
            is_included(member)
                && self.iterate_current_members(log, view).any(|other| other == member)
        })
    }

    /// Replicates to `servers`, and to no other. A new follower is assumed to hold the log up to
    /// `sent_index`. Returns the processes that are no longer followers.
    pub fn set_followers(
        &mut self,
        servers: impl Iterator<Item = ServerId> + Clone,
        sent_index: LogIndex,
        context: &mut Context<'_>,
    ) -> Vec<Member> {
        let is_kept = |follower: &Progress| servers.clone().any(|server| server == follower.server);
        let dropped = self.followers.iter().filter(|follower| !is_kept(follower));
        let dropped_members = dropped.filter_map(Progress::get_member).collect();
        self.followers.retain(|follower| is_kept(follower));
        self.followers.shrink_to_fit();
        for server in servers {
            if server != context.turn.member.server && self.find_server(server).is_none() {
                self.followers.push(Progress::new(server, sent_index, context.turn.now));
                context.watch_peers([server]);
            }
        }
        dropped_members
    }

    /// Gives the followers the larger catch-up budget if no commit is possible without them.
    #[cold]
    pub fn prioritize_needed_backlogs(&mut self, configuration: &Configuration, view: View<'_>) {
        let is_waiting = |follower: &Progress| {
            follower.has_backlog() && !view.peers.is_suspected(follower.server)
        };
        let is_current =
            |follower: &Progress| !follower.has_backlog() && follower.is_responsive(view);
        let has_quorum = configuration.has_quorum(|member| {
            member == view.turn.member || self.find_member(member).is_some_and(is_current)
        });
        if !has_quorum && self.followers.iter().any(is_waiting) {
            self.followers.iter_mut().for_each(Progress::prioritize_backlog);
        }
    }
}
