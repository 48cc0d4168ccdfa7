//! The rounds of requests that complete fetches (R72).
//!
//! A *round* is one request to each member, or to two relays. Each round begins a fetch if anything waits for one,
//! and its answers also count for all earlier fetches. So a caller need not await one round to send the next, and
//! under load a fetch that needs a second round costs no further message.

use std::collections::VecDeque;
use std::time::Duration;

use smallvec::SmallVec;
use stampede_mutation::is_mutated;
use stampede_protocol::id::ServerId;
use stampede_protocol::sequencer::{
    ConfigurationNumber, FetchRequest, RoundId, SequencerBody, SequencerConfiguration, Tick,
};
use stampede_protocol::time::Timestamp;

use crate::policy::Policy;
use crate::quorum::Answers;
use crate::sessions::Sessions;

/// Beyond this many fetches in progress, a new one replaces the newest.
const MAX_FETCH_COUNT: usize = 64;
/// A round is repeated after half of the age of the oldest fetch, within these bounds.
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(20);
const MAX_RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// A server that has answered no request for this long gets only one request in each such period. A backlog of
/// requests would otherwise carry its tick ahead of the wall clock when it resumes.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(100);
/// The number of relays in one round. The first answer counts.
const RELAY_COUNT: usize = 2;

/// Who receives the result of a fetch.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Waiter {
    /// The worker with this index, which has named the fetch by this token.
    Worker(u16, u64),
    /// A caller on this server, for which this one is the relay.
    Remote(ServerId, RoundId),
}

impl Waiter {
    /// Returns whether a result for `self` also serves `other`.
    fn supersedes(&self, other: &Self) -> bool {
        match (*self, *other) {
            (Self::Worker(index, _), Self::Worker(other_index, _)) => index == other_index,
            (Self::Remote(server, id), Self::Remote(other_server, other_id)) => {
                (server, id.incarnation, id.caller_index)
                    == (other_server, other_id.incarnation, other_id.caller_index)
                    && id.round >= other_id.round
            }
            _ => false,
        }
    }
}

/// The result of a fetch.
#[derive(Clone, Copy, Debug)]
pub struct FetchResult {
    /// The issued tick.
    pub tick: Tick,
    /// The configuration whose members have issued it.
    pub number: ConfigurationNumber,
}

type Waiters = SmallVec<[Waiter; 2]>;

struct Fetch {
    first_round: u64,
    start_time: Timestamp,
    answers: Answers,
    /// The result, unless a further answer lowers it.
    candidate: Option<Tick>,
    waiters: Waiters,
}

/// What a caller knows of a member or a relay.
struct Contact {
    server: ServerId,
    /// When the first request after its last answer was sent.
    unanswered_since: Option<Timestamp>,
    last_request_time: Timestamp,
}

#[derive(Default)]
struct Contacts(Vec<Contact>);

impl Contacts {
    fn get_or_insert(&mut self, server: ServerId) -> &mut Contact {
        let index =
            self.0.iter().position(|contact| contact.server == server).unwrap_or_else(|| {
                let last_request_time = Timestamp::default();
                self.0.push(Contact { server, unanswered_since: None, last_request_time });
                self.0.len() - 1
            });
        &mut self.0[index]
    }

    fn is_silent(&self, server: ServerId, now: Timestamp) -> bool {
        let contact = self.0.iter().find(|contact| contact.server == server);
        contact
            .and_then(|contact| contact.unanswered_since)
            .is_some_and(|since| now - since >= SILENCE_TIMEOUT)
    }

    /// Returns whether to send a request to `server` now, and records that request.
    fn try_request(&mut self, server: ServerId, is_retry: bool, now: Timestamp) -> bool {
        let is_silent = self.is_silent(server, now);
        let contact = self.get_or_insert(server);
        let is_due = is_retry || !is_silent || now - contact.last_request_time >= SILENCE_TIMEOUT;
        if is_due {
            contact.last_request_time = now;
            contact.unanswered_since.get_or_insert(now);
        }
        is_due
    }
}

/// The fetches of one worker, or those that the workers of a server share.
pub(crate) struct Caller {
    /// The id of the last round.
    id: RoundId,
    last_round_time: Option<Timestamp>,
    /// The fetches in progress, the oldest first.
    fetches: VecDeque<Fetch>,
    /// Those that wait for the fetch that the next round begins.
    next_waiters: Waiters,
    /// The tick and the time of the next round's requests.
    carried: Tick,
    time: Tick,
    /// What the last round has carried.
    sent_carried: Tick,
    /// What the last of [`Self::create_local_request`] has carried.
    local_carried: Tick,
    /// Whether answers to the rounds so far have not counted.
    needs_round: bool,
    /// Whether a member has a session that none of the fetches in progress may count.
    needs_new_fetch: bool,
    members: Contacts,
    relays: Contacts,
}

impl Caller {
    pub fn new(id: RoundId) -> Self {
        Self {
            id,
            last_round_time: None,
            fetches: VecDeque::new(),
            next_waiters: Waiters::new(),
            carried: Tick(0),
            time: Tick(0),
            sent_carried: Tick(0),
            local_carried: Tick(0),
            needs_round: false,
            needs_new_fetch: false,
            members: Contacts::default(),
            relays: Contacts::default(),
        }
    }

    /// Has `waiter` receive the result of a fetch that begins later, and that exceeds `carried`.
    pub fn request_fetch(&mut self, waiter: Waiter, carried: Tick, time: Tick) {
        self.time = if self.next_waiters.is_empty() { time } else { self.time.max(time) };
        self.carried = self.carried.max(carried);
        match self.fetches.back_mut() {
            Some(fetch) if is_mutated("request-joins-running-fetch") => fetch.waiters.push(waiter),
            _ => insert_waiter(&mut self.next_waiters, waiter),
        }
    }

    /// Returns at least the result of each ended fetch.
    pub fn get_carried(&self) -> Tick {
        self.carried
    }

    /// Returns when [`Self::send_round`] is due.
    pub fn get_deadline(&self, policy: &Policy) -> Timestamp {
        let delay = match self.fetches.front() {
            _ if !self.next_waiters.is_empty() => policy.interval,
            None => return Timestamp::NEVER,
            Some(_) if self.needs_round => policy.interval,
            // No answer to the last round need reach such a candidate.
            Some(_)
                if self.fetches.iter().any(|fetch| fetch.candidate > Some(self.sent_carried)) =>
            {
                policy.interval
            }
            Some(oldest) => {
                let age = self.last_round_time.unwrap_or_default() - oldest.start_time;
                (age / 2).clamp(MIN_RETRY_INTERVAL, MAX_RETRY_INTERVAL).max(2 * policy.interval)
            }
        };
        self.last_round_time.map_or(Timestamp::default(), |time| time + delay)
    }

    /// Passes the requests of the next round to `send`.
    pub fn send_round(
        &mut self,
        configuration: &SequencerConfiguration,
        (policy, sessions): (&Policy, &mut Sessions),
        now: Timestamp,
        mut send: impl FnMut(ServerId, SequencerBody),
    ) {
        let is_retry = self.next_waiters.is_empty();
        self.id.round = sessions.start_round();
        (self.last_round_time, self.sent_carried, self.needs_round) =
            (Some(now), self.carried, false);
        if std::mem::take(&mut self.needs_new_fetch) || !is_retry {
            self.begin_fetch(now);
        }
        // A request that was relayed is not relayed again, so that none travels in a cycle.
        let served_count = if is_retry { self.fetches.len() } else { 1 };
        let waiters = self.fetches.iter().rev().take(served_count).flat_map(|fetch| &fetch.waiters);
        let has_own_waiter = waiters.clone().any(|waiter| matches!(waiter, Waiter::Worker(..)));
        let has_remote_waiter = waiters.clone().any(|waiter| matches!(waiter, Waiter::Remote(..)));

        let request = FetchRequest { id: self.id, carried: self.carried, time: self.time };
        let mut relay_count = 0;
        if has_own_waiter
            && (policy.prefers_relays
                || !configuration.has_quorum(|member| !self.members.is_silent(member, now)))
        {
            for &relay in &policy.relays {
                if relay_count < RELAY_COUNT && self.relays.try_request(relay, false, now) {
                    relay_count += usize::from(!self.relays.is_silent(relay, now));
                    send(relay, SequencerBody::RelayRequest(request));
                }
            }
        }
        if policy.prefers_relays && relay_count > 0 && !has_remote_waiter {
            return;
        }
        for member in configuration.iterate_voters() {
            if self.members.try_request(member, is_retry, now) {
                let time = if policy.is_in_own_zone(member) { Tick(0) } else { self.time };
                send(member, SequencerBody::Request(FetchRequest { time, ..request }));
            }
        }
    }

    fn begin_fetch(&mut self, now: Timestamp) {
        let mut waiters = std::mem::take(&mut self.next_waiters);
        if self.fetches.len() == MAX_FETCH_COUNT
            && let Some(replaced) = self.fetches.pop_back()
        {
            for waiter in std::mem::replace(&mut waiters, replaced.waiters) {
                insert_waiter(&mut waiters, waiter);
            }
        }
        let (first_round, answers) = (self.id.round, Answers::default());
        self.fetches.push_back(Fetch {
            first_round,
            start_time: now,
            answers,
            candidate: None,
            waiters,
        });
    }

    /// Discards the answers that name an earlier configuration (R73).
    pub fn handle_new_configuration(&mut self, configuration: &SequencerConfiguration) {
        if !is_mutated("fetch-mixes-configurations") {
            self.fetches
                .iter_mut()
                .for_each(|fetch| (fetch.answers, fetch.candidate) = Default::default());
        }
        self.members.0.retain(|contact| configuration.has_server(contact.server));
        self.members.0.iter_mut().for_each(|contact| contact.unanswered_since = None);
        self.repeat_round();
    }

    /// Makes the next round due after the interval, if a fetch is in progress.
    pub fn repeat_round(&mut self) {
        self.needs_round = true;
    }

    /// Records the answer of `member` to `round`, which names `configuration`. Its session counts for the fetches
    /// from `first_valid_round` on. Passes the waiters of the fetches that it ends to `deliver`.
    pub fn handle_answer(
        &mut self,
        (member, round): (ServerId, u64),
        (tick, first_valid_round): (Tick, u64),
        configuration: &SequencerConfiguration,
        deliver: impl FnMut(Waiter, FetchResult),
    ) {
        self.members.get_or_insert(member).unanswered_since = None;
        if self.fetches.back().is_some_and(|newest| newest.first_round < first_valid_round) {
            (self.needs_round, self.needs_new_fetch) = (true, true);
        }
        let mut newest_ended = None;
        for fetch in self.fetches.iter_mut().take_while(|fetch| fetch.first_round <= round) {
            if fetch.first_round < first_valid_round {
                continue;
            }
            fetch.answers.record_answer(member, tick);
            fetch.candidate = fetch.answers.compute_candidate(configuration);
            let Some(candidate) = fetch.candidate else { continue };
            self.carried = self.carried.max(candidate);
            if fetch.answers.is_issued(candidate, configuration) {
                newest_ended = Some((fetch.first_round, candidate));
            }
        }
        if let Some((round, tick)) = newest_ended {
            self.end_fetches(round, FetchResult { tick, number: configuration.number }, deliver);
        }
    }

    /// Returns a further request for `own_server`, if it is a member whose answer a fetch lacks. That request costs
    /// no message, so a member of three needs one round and one remote answer.
    pub fn create_local_request(&mut self, own_server: ServerId) -> Option<FetchRequest> {
        let Fetch { answers, candidate, .. } = self.fetches.front()?;
        let is_lacking = answers.has_reached(own_server, Tick(0))
            && !answers.has_reached(own_server, (*candidate)?);
        // An answer from a new session does not count, however often it is requested.
        (is_lacking && std::mem::replace(&mut self.local_carried, self.carried) < self.carried)
            .then_some(FetchRequest { id: self.id, carried: self.carried, time: Tick(0) })
    }

    /// Records the `result` that `relay` has fetched for `round`, and passes its waiters to `deliver`.
    pub fn handle_relay_answer(
        &mut self,
        (relay, round): (ServerId, u64),
        result: FetchResult,
        deliver: impl FnMut(Waiter, FetchResult),
    ) {
        self.relays.get_or_insert(relay).unanswered_since = None;
        self.end_fetches(round, result, deliver);
    }

    /// Ends the fetches that began up to `round`. A fetch that began later is fresh for their waiters too.
    fn end_fetches(
        &mut self,
        round: u64,
        result: FetchResult,
        mut deliver: impl FnMut(Waiter, FetchResult),
    ) {
        let mut waiters = Waiters::new();
        while let Some(fetch) = self.fetches.pop_front_if(|fetch| fetch.first_round <= round) {
            fetch.waiters.into_iter().for_each(|waiter| insert_waiter(&mut waiters, waiter));
        }
        self.carried = self.carried.max(result.tick);
        waiters.into_iter().for_each(|waiter| deliver(waiter, result));
    }
}

/// Adds `waiter`, which is newer than all of `waiters` from the same worker.
fn insert_waiter(waiters: &mut Waiters, waiter: Waiter) {
    waiters.retain(|other| !waiter.supersedes(other));
    waiters.push(waiter);
}
