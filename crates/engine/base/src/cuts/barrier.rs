//! The state machine by which one server closes, seals and certifies cuts (R30).

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use stampede_mutation::is_mutated;
use stampede_protocol::consistency::MAX_CLIENT_LEAD;
use stampede_protocol::cut::{
    Cut, CutNotice, CutStep, MemberDigest, PROBE_DURATION_NS, find_probe_index,
};
use stampede_protocol::id::{Incarnation, PartitionId, ServerId};
use stampede_protocol::membership::{Configuration, Member};
use stampede_protocol::time::{CommitTimestamp, Timestamp};

/// Periods are this times a power of two, and cuts are multiples of their period. So servers with similar
/// clocks choose the same cuts without a message.
pub const MIN_CUT_PERIOD: Duration = Duration::from_nanos(1 << 22);
/// Among more servers than this, the slowest one delays most cuts by far more than a commit.
const MAX_SMALL_CLUSTER_SIZE: usize = 8;
/// The longest period.
pub const MAX_CUT_PERIOD: Duration = MIN_CUT_PERIOD.saturating_mul(64);
const _: () = assert!(MAX_CUT_PERIOD.as_nanos() == PROBE_DURATION_NS as u128);
/// How often a server doubles its period at most, while late notices keep failing the cuts. Outputs may then wait
/// that much longer for a server whose delay varies.
const MAX_BACKOFF_EXPONENT: u32 = 2;
/// An output waits for a cut for at most this part of the period, or [`CutInput::notice_delay`] if that is longer.
const HOLD_DIVISOR: u32 = 2;
/// The periods after which a cut for which no output waits is sealed without the missing servers.
const SEAL_PERIOD_COUNT: u32 = 2;
/// The periods for which cuts continue after a read has met a busy row.
const DEMAND_PERIOD_COUNT: u32 = 16;
/// The periods for which they continue after a peer's notice of its demand.
const PEER_DEMAND_PERIOD_COUNT: u32 = 4;
/// For how long cuts have the longest period after a capture has reported that it needs that period.
const OVERDUE_CAPTURE_DURATION: Duration = Duration::from_secs(1);
/// A server that was late for this many cuts in a row is not awaited until it is in time again.
const MAX_MISSED_COUNT: u32 = 3;
/// The number of cuts that a server remembers.
const MAX_CUT_COUNT: usize = 32;
/// A server keeps the certified cuts at multiples of this for longer, until a capture has polled every partition.
const HISTORY_PERIOD: Duration = MIN_CUT_PERIOD.saturating_mul(4);
/// Their number, which covers two seconds.
const MAX_HISTORY_LENGTH: usize = 128;

/// What the worker that advances the barrier knows.
#[derive(Clone, Copy)]
pub struct CutInput<'a> {
    /// This server's process.
    pub member: Member,
    /// The other servers.
    pub peers: &'a [ServerId],
    /// The time between two cuts that this server needs.
    pub period: Duration,
    /// Whether a round trip has long been far above the one from which `period` is derived. A probe of that period
    /// could then pass only by chance, so the server makes none.
    pub has_risen_delay: bool,
    /// How long the worker's turns may delay an exchange of notices.
    pub notice_delay: Duration,
    /// The worker's commit clock.
    pub clock: CommitTimestamp,
    /// The worker's monotonic time.
    pub now: Timestamp,
    /// The worker's last reading of the wall clock, and the monotonic time of that reading.
    pub wall_clock: (CommitTimestamp, Timestamp),
}

impl CutInput<'_> {
    /// Returns whether the cut at `timestamp` ignores the request of a capture for the longest period.
    fn is_probe(&self, timestamp: CommitTimestamp) -> bool {
        !self.has_risen_delay && find_probe_index(timestamp).is_some()
    }
}

/// What the reads of a server need to know of its cuts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CutStatus {
    /// The newest cut that all of its members have sealed with the same members.
    pub certified: Cut,
    /// Until then, cuts run because some server's reads meet busy rows.
    pub demand_end: Timestamp,
    /// When the oldest cut after `certified` was closed, while cuts run.
    pub uncertified_since: Option<Timestamp>,
    /// The highest [`CutInput::notice_delay`] of any server at the last seal.
    pub notice_delay: Duration,
    /// The time between two cuts at the last close or seal.
    pub period: Duration,
}

/// What a server has heard of one cut.
#[derive(Debug, Default)]
struct CutRecord {
    /// The processes that have closed it. The seal ends this list.
    members: Vec<Member>,
    skipped_servers: Vec<ServerId>,
    seals: Vec<(Member, MemberDigest)>,
    /// Whether this server has closed or skipped it.
    is_answered: bool,
    is_sealed: bool,
    /// The longest period that one of `members` needs.
    period: Duration,
    /// What this server has sealed it with, unless it cannot vouch for its commits.
    digest: Option<MemberDigest>,
    /// When this server stops waiting for the others.
    deadline: Timestamp,
}

impl CutRecord {
    fn has_answer(&self, server: ServerId) -> bool {
        self.members.iter().any(|member| member.server == server)
            || self.skipped_servers.contains(&server)
    }
}

/// In a large cluster, lengthens a server's period while late notices keep failing the cuts. One notice that is late for only some
/// servers fails a cut, so the period must cover the tail of the delays, which no mean predicts.
#[derive(Debug, Default)]
struct PeriodBackoff {
    /// The server needs [`CutInput::period`] times two to the power of this.
    exponent: u32,
    /// The seals since the last certified cut, or since `exponent` rose.
    uncertified_count: u32,
    /// The seals since an awaited peer was late, or since `exponent` fell.
    punctual_count: usize,
}

impl PeriodBackoff {
    fn record_seal(&mut self, has_late_peer: bool) {
        self.uncertified_count = self.uncertified_count.saturating_add(1);
        self.punctual_count = if has_late_peer { 0 } else { self.punctual_count + 1 };
        // A peer that is always late is no longer awaited by then.
        if has_late_peer && self.uncertified_count > MAX_MISSED_COUNT {
            (self.exponent, self.uncertified_count) =
                (MAX_BACKOFF_EXPONENT.min(self.exponent + 1), 0);
        } else if self.punctual_count == MAX_CUT_COUNT {
            (self.exponent, self.punctual_count) = (self.exponent.saturating_sub(1), 0);
        }
    }
}

/// The cuts of one server.
#[derive(Debug)]
pub struct CutBarrier {
    pub(super) last_closed: CommitTimestamp,
    last_closed_at: Timestamp,
    /// No higher timestamp has left the server. It is the open cut, or else the lowest that may follow.
    pub(super) exposure_limit: CommitTimestamp,
    records: BTreeMap<CommitTimestamp, CutRecord>,
    /// Some certified cuts in ascending order, each with its sorted members.
    history: VecDeque<(Cut, Arc<[Incarnation]>)>,
    /// The configurations in which a successor of each of the server's primaries could be elected.
    configurations: BTreeMap<PartitionId, Vec<Configuration>>,
    /// Members that are known to include a quorum of each of `configurations`.
    quorum_digest: Option<MemberDigest>,
    /// For how many cuts in a row each peer was late.
    missed_counts: BTreeMap<ServerId, u32>,
    status: CutStatus,
    /// The longest period that this server or a member of its last cut needs.
    period: Duration,
    backoff: PeriodBackoff,
    /// The highest [`CutInput::notice_delay`] of this server's workers since the last close.
    own_notice_delay: Duration,
    /// The same of all servers, since the last seal and before it.
    notice_delays: [Duration; 2],
    own_demand_end: Timestamp,
    /// Until then, this server needs [`MAX_CUT_PERIOD`] outside the probe intervals.
    overdue_capture_end: Timestamp,
    /// The same for a capture that reads from a peer. This server does not pass that request on.
    peer_overdue_capture_end: Timestamp,
    /// Cuts run until then.
    activity_end: Timestamp,
    /// When the next cut is closed even if no clock has reached it, or [`Timestamp::NEVER`].
    close_deadline: Timestamp,
}

impl Default for CutBarrier {
    fn default() -> Self {
        Self {
            last_closed: CommitTimestamp::ZERO,
            last_closed_at: Timestamp::default(),
            exposure_limit: CommitTimestamp::ZERO + MIN_CUT_PERIOD,
            records: BTreeMap::new(),
            history: VecDeque::new(),
            configurations: BTreeMap::new(),
            quorum_digest: None,
            missed_counts: BTreeMap::new(),
            status: CutStatus::default(),
            period: MIN_CUT_PERIOD,
            backoff: PeriodBackoff::default(),
            own_notice_delay: Duration::ZERO,
            notice_delays: [Duration::ZERO; 2],
            own_demand_end: Timestamp::default(),
            overdue_capture_end: Timestamp::default(),
            peer_overdue_capture_end: Timestamp::default(),
            activity_end: Timestamp::default(),
            close_deadline: Timestamp::NEVER,
        }
    }
}

impl CutBarrier {
    /// Returns what reads need to know.
    pub fn get_status(&self) -> CutStatus {
        self.status
    }

    /// Returns a value that changes whenever held outputs or waiting reads can go on.
    pub fn get_progress(&self) -> [CommitTimestamp; 2] {
        [self.exposure_limit, self.status.certified.timestamp]
    }

    /// Returns the members of `cut`, if this server has sealed it with them.
    pub fn find_members(&self, cut: Cut) -> Option<&[Member]> {
        let record = self.records.get(&cut.timestamp)?;
        (record.digest == Some(cut.members)).then_some(&record.members)
    }

    /// Returns the certified cuts in `range` that this server has kept, each with its sorted members.
    pub fn list_certified_cuts(
        &self,
        range: RangeInclusive<CommitTimestamp>,
    ) -> Vec<(Cut, Arc<[Incarnation]>)> {
        self.history.iter().filter(|(cut, _)| range.contains(&cut.timestamp)).cloned().collect()
    }

    /// Returns whether `server` has answered the last cut in time.
    pub fn was_in_time(&self, server: ServerId) -> bool {
        !self.missed_counts.contains_key(&server)
    }

    /// Iterates over the servers that were late for so many cuts in a row that they are not awaited.
    pub fn iterate_excluded_servers(&self) -> impl Iterator<Item = ServerId> {
        let excluded = self.missed_counts.iter().filter(|&(_, &count)| count >= MAX_MISSED_COUNT);
        excluded.map(|(&server, _)| server)
    }

    /// Records that a read has met a busy row, so that cuts run for a while.
    pub fn record_demand(&mut self, now: Timestamp) {
        self.own_demand_end = now + DEMAND_PERIOD_COUNT * self.get_cut_duration();
        self.extend_demand(self.own_demand_end, now);
    }

    /// Records that a capture finds no certified cut at the usual period. The longest one tolerates the latest notices.
    pub fn record_overdue_capture(&mut self, now: Timestamp) {
        self.overdue_capture_end = now + OVERDUE_CAPTURE_DURATION;
    }

    /// Has one more cut run, for a read that waits.
    pub fn request_cut(&mut self, now: Timestamp) {
        self.extend_activity(now + 2 * self.get_cut_duration(), now);
    }

    /// Replaces the `configurations` of this server's primary of `partition`. A former primary has none.
    pub fn set_configurations(
        &mut self,
        partition: PartitionId,
        configurations: Vec<Configuration>,
    ) {
        self.quorum_digest = None;
        self.configurations.insert(partition, configurations);
    }

    /// Returns whether outputs with timestamps up to `timestamp` may leave now. They then count as exposed.
    pub fn try_expose(&mut self, timestamp: CommitTimestamp, now: Timestamp) -> bool {
        if !self.is_open() && now >= self.activity_end {
            self.record_exposure(timestamp, now);
        }
        timestamp <= self.exposure_limit
    }

    /// Records that timestamps up to `timestamp` may become visible, which spoils the lower unsealed cuts.
    pub fn record_exposure(&mut self, timestamp: CommitTimestamp, now: Timestamp) {
        if timestamp > self.exposure_limit {
            if let Some(record) = self.get_open_record() {
                record.is_sealed = true;
            }
            self.schedule_cut(round_up(timestamp, MIN_CUT_PERIOD), timestamp, now);
        }
    }

    /// Records that an output waits for the open cut, which limits the time until its seal.
    pub fn record_hold(&mut self, now: Timestamp) {
        let deadline = now + self.get_notice_delay().max(self.period / HOLD_DIVISOR);
        if let Some(record) = self.get_open_record() {
            record.deadline = record.deadline.min(deadline);
        }
    }

    /// Takes the `notice` of `sender`. [`Self::advance`] must follow.
    pub fn handle_notice(&mut self, sender: Member, notice: CutNotice, now: Timestamp) {
        let record = self.records.entry(notice.timestamp).or_default();
        match notice.step {
            CutStep::Closed { period_ns, notice_delay_us, has_demand } => {
                self.notice_delays[0] =
                    self.notice_delays[0].max(Duration::from_micros(notice_delay_us.into()));
                if !record.is_sealed && !record.members.contains(&sender) {
                    record.members.push(sender);
                    record.period = record.period.max(Duration::from_nanos(period_ns.into()));
                }
                if now < record.deadline || notice.timestamp >= self.exposure_limit {
                    self.missed_counts.remove(&sender.server);
                }
                // The sender may be refusing this server's timestamps from clients. A cut raises its clocks.
                if notice.timestamp + MAX_CLIENT_LEAD / 2 < self.exposure_limit {
                    self.request_cut(now);
                }
                if has_demand {
                    self.extend_demand(
                        now + PEER_DEMAND_PERIOD_COUNT * self.get_cut_duration(),
                        now,
                    );
                }
            }
            CutStep::Skipped => record.skipped_servers.push(sender.server),
            CutStep::Sealed(digest) => self.record_seal(notice.timestamp, sender, digest),
            CutStep::CaptureOverdue => {
                self.peer_overdue_capture_end = now + OVERDUE_CAPTURE_DURATION
            }
        }
    }

    /// Takes the steps that are due, and appends their `notices` for all peers.
    pub fn advance(&mut self, input: CutInput, notices: &mut Vec<CutNotice>) {
        self.own_notice_delay = self.own_notice_delay.max(input.notice_delay);
        self.notice_delays[0] = self.notice_delays[0].max(input.notice_delay);
        while !self.is_open() || self.try_seal(input, notices) {
            self.await_wall_clock(input);
            let next = self.select_next_cut(input);
            let skipped = self.records.range_mut(..next.unwrap_or(self.exposure_limit));
            // Only a `Closed` gets an answer. Answers about a forgotten cut would otherwise multiply without end.
            let needs_answer =
                |record: &CutRecord| !record.is_answered && !record.members.is_empty();
            for (&timestamp, record) in skipped.filter(|(_, record)| needs_answer(record)) {
                (record.is_answered, record.is_sealed) = (true, true);
                notices.push(CutNotice { timestamp, step: CutStep::Skipped });
            }
            let Some(timestamp) = next else { break };
            notices.push(self.close_cut(timestamp, input));
            if input.now < self.overdue_capture_end && !input.is_probe(timestamp) {
                notices.push(CutNotice { timestamp, step: CutStep::CaptureOverdue });
            }
        }
        if input.now >= self.activity_end {
            (self.close_deadline, self.status.uncertified_since) = (Timestamp::NEVER, None);
        }
        let open_cut = self.is_open().then_some(self.last_closed);
        while self.records.len() > MAX_CUT_COUNT
            && let Some(oldest) = self.records.first_entry()
            && Some(*oldest.key()) != open_cut
        {
            oldest.remove();
        }
    }

    pub(super) fn get_deadline(&self) -> Timestamp {
        if self.is_open() { self.records[&self.last_closed].deadline } else { self.close_deadline }
    }

    /// Returns the usual limit of the time from one cut to the next.
    fn get_cut_duration(&self) -> Duration {
        self.period.max(self.get_notice_delay())
    }

    fn get_notice_delay(&self) -> Duration {
        self.notice_delays[0].max(self.notice_delays[1])
    }

    /// Returns whether the last closed cut is not sealed yet.
    fn is_open(&self) -> bool {
        self.last_closed == self.exposure_limit
    }

    fn get_open_record(&mut self) -> Option<&mut CutRecord> {
        self.is_open().then(|| self.records.get_mut(&self.last_closed))?
    }

    fn extend_demand(&mut self, end: Timestamp, now: Timestamp) {
        self.status.demand_end = self.status.demand_end.max(end);
        self.extend_activity(end, now);
    }

    fn extend_activity(&mut self, end: Timestamp, now: Timestamp) {
        self.activity_end = self.activity_end.max(end);
        if self.close_deadline == Timestamp::NEVER {
            self.close_deadline = now + self.period;
        }
    }

    /// Makes `cut` the lowest that may follow. Its close raises the clocks, so the timer waits until a clock that
    /// showed `timestamp` at `time` has reached it (R69).
    fn schedule_cut(&mut self, cut: CommitTimestamp, timestamp: CommitTimestamp, time: Timestamp) {
        self.exposure_limit = cut;
        let distance = Duration::from_micros((cut.0 - timestamp.0).div_ceil(1000));
        let distance = if is_mutated("cut-ahead-of-the-clock") { distance / 2 } else { distance };
        self.close_deadline = self.close_deadline.max(time + distance);
    }

    /// Postpones a timer that is due just before the wall clock reaches its cut (R69). That happens if a worker
    /// has stalled between reading the time and receiving the timestamp from which the timer counts.
    fn await_wall_clock(&mut self, input: CutInput) {
        let (wall_clock, reading_time) = input.wall_clock;
        let lead_ns = self.exposure_limit.0.saturating_sub(wall_clock.0);
        let lead = Duration::from_micros(lead_ns.div_ceil(1000));
        // A longer lead is that of the commit clocks, which a cut does not increase.
        if input.now >= self.close_deadline && lead_ns > 0 && lead <= 2 * self.period {
            self.close_deadline = reading_time + lead;
        }
    }

    /// Returns the newest cut that a peer has closed and this server can still join, or else its own.
    fn select_next_cut(&self, input: CutInput) -> Option<CommitTimestamp> {
        let mut announced = self.records.range(self.exposure_limit..);
        if let Some((&timestamp, _)) = announced.rfind(|(_, record)| !record.members.is_empty()) {
            return Some(timestamp);
        }
        let is_due = input.clock > self.exposure_limit || input.now >= self.close_deadline;
        let passed = CommitTimestamp(input.clock.0 - input.clock.0 % self.period.as_nanos() as u64);
        (is_due && input.now < self.activity_end).then(|| passed.max(self.exposure_limit))
    }

    fn close_cut(&mut self, timestamp: CommitTimestamp, input: CutInput) -> CutNotice {
        let CutInput { member, now, .. } = input;
        let overdue_end = self.overdue_capture_end.max(self.peer_overdue_capture_end);
        let period = if now < overdue_end && !input.is_probe(timestamp) {
            MAX_CUT_PERIOD
        } else {
            MAX_CUT_PERIOD.min(input.period * (1 << self.backoff.exponent))
        };
        (self.last_closed, self.last_closed_at, self.exposure_limit) = (timestamp, now, timestamp);
        self.period = self.period.max(period);
        self.status.period = self.period;
        // A clock that is ahead of the wall clock is slow. Cuts advance it, but slower than time does.
        self.close_deadline = now + self.period + self.period / 8;
        self.status.uncertified_since.get_or_insert(now);
        let deadline = now + SEAL_PERIOD_COUNT * self.get_cut_duration();
        let record = self.records.entry(timestamp).or_default();
        (record.is_answered, record.deadline) = (true, deadline);
        record.period = record.period.max(period);
        record.members.push(member);
        let notice_delay_us = std::mem::take(&mut self.own_notice_delay)
            .max(input.notice_delay)
            .as_micros()
            .try_into()
            .unwrap_or(u16::MAX);
        let (period_ns, has_demand) = (period.as_nanos() as u32, now < self.own_demand_end);
        CutNotice { timestamp, step: CutStep::Closed { period_ns, notice_delay_us, has_demand } }
    }

    /// Seals the open cut, unless a peer is still awaited. Returns whether it did.
    fn try_seal(&mut self, input: CutInput, notices: &mut Vec<CutNotice>) -> bool {
        let timestamp = self.last_closed;
        let record = self.records.get_mut(&timestamp).expect("the open cut has a record");
        let missing = input.peers.iter().filter(|&&server| !record.has_answer(server));
        let is_awaited =
            |server| self.missed_counts.get(server).is_none_or(|&count| count < MAX_MISSED_COUNT);
        let has_late_peer = missing.clone().any(is_awaited);
        if input.now < record.deadline && has_late_peer {
            return false;
        }
        self.backoff.record_seal(has_late_peer && input.peers.len() >= MAX_SMALL_CLUSTER_SIZE);
        for &server in missing {
            let count = self.missed_counts.entry(server).or_default();
            *count = count.saturating_add(1);
        }
        (record.is_sealed, self.period) = (true, record.period);
        self.status.period = self.period;
        self.status.notice_delay = self.notice_delays[0].max(self.notice_delays[1]);
        self.notice_delays = [Duration::ZERO, self.notice_delays[0]];
        let incarnations = record.members.iter().map(|member| member.incarnation.0);
        let digest = MemberDigest(incarnations.fold(0, u64::wrapping_add));
        // A successor could expose this server's commits early. Then a member has noticed its election.
        let has_quorum = |configuration: &Configuration| {
            configuration.has_quorum(|member| record.members.contains(&member))
        };
        if self.quorum_digest == Some(digest)
            || self.configurations.values().flatten().all(has_quorum)
            || is_mutated("cut-without-quorum")
        {
            (record.digest, self.quorum_digest) = (Some(digest), Some(digest));
            notices.push(CutNotice { timestamp, step: CutStep::Sealed(digest) });
            self.record_seal(timestamp, input.member, digest);
        }
        let next_cut = round_up(CommitTimestamp(timestamp.0 + 1), self.period);
        self.schedule_cut(next_cut, timestamp, self.last_closed_at);
        true
    }

    fn record_seal(&mut self, timestamp: CommitTimestamp, sender: Member, digest: MemberDigest) {
        let record = self.records.entry(timestamp).or_default();
        record.seals.push((sender, digest));
        if record.digest == Some(digest)
            && timestamp > self.status.certified.timestamp
            && record.seals.len() >= record.members.len()
            && record.members.iter().all(|&member| {
                record.seals.contains(&(member, digest))
                    || is_mutated("cut-with-different-members")
                        && record.seals.iter().any(|seal| seal.0 == member)
            })
        {
            self.status.certified = Cut { timestamp, members: digest };
            self.status.uncertified_since = None;
            self.backoff.uncertified_count = 0;
            if timestamp == round_up(timestamp, HISTORY_PERIOD) {
                let mut members =
                    Vec::from_iter(record.members.iter().map(|member| member.incarnation));
                members.sort_unstable();
                self.history.drain(..self.history.len().saturating_sub(MAX_HISTORY_LENGTH - 1));
                self.history.push_back((self.status.certified, members.into()));
            }
        }
    }
}

fn round_up(timestamp: CommitTimestamp, period: Duration) -> CommitTimestamp {
    CommitTimestamp(timestamp.0.next_multiple_of(period.as_nanos() as u64))
}
