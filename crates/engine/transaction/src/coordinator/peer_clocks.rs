//! Raises the clocks of other servers above this worker's commits, with one request per server and turn (R39).
//!
//! A lost request or confirmation is not repeated. A later one covers it, and so does the acknowledgement of a
//! `Commit`.
//!
//! A read of the home's rows, or a `Commit` to another participant, would reveal a commit too. So the worker holds
//! all outputs that follow it until the confirmation, which usually precedes the replication of the decision.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;
use stampede_base::{Settings, Turn};
use stampede_protocol::commit::ClockFloor;
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::peer::PeerMessage;
use stampede_protocol::time::{CommitTimestamp, Timestamp};
use stampede_state::Decision;
use stampede_transport::{Destination, FailureDetector, Outbox};

use crate::Messenger;
use crate::job::Job;

/// The request of one turn to one server.
struct FloorRequest {
    server: ServerId,
    first_timestamp: CommitTimestamp,
    last_timestamp: CommitTimestamp,
}

/// Returns how long outputs wait for a server that has failed, and for any other. After the first time, a clock that
/// agrees with its peers has passed the commit by itself (R70).
fn get_hold_limits(settings: &Settings) -> [Duration; 2] {
    let max_skew = settings.max_clock_offset.saturating_mul(2);
    [max_skew.min(settings.failure_timeout), settings.failure_timeout]
}

#[derive(Default)]
pub(crate) struct PeerClocks {
    /// The decisions that wait for each server, in ascending order of their timestamps.
    waiters: FxHashMap<ServerId, VecDeque<(CommitTimestamp, Job)>>,
    /// The requests of this turn.
    requests: Vec<FloorRequest>,
    /// The earlier ones that hold the worker's outputs, each with the time at which it was sent.
    unconfirmed_requests: Vec<(FloorRequest, Timestamp)>,
    /// The decisions that have an output to send.
    pub(super) jobs: VecDeque<Job>,
}

impl PeerClocks {
    /// Has `server` asked to pass `timestamp`, which is that of the newest decision.
    #[inline]
    pub(super) fn add_waiter(&mut self, server: ServerId, timestamp: CommitTimestamp, job: Job) {
        self.waiters.entry(server).or_default().push_back((timestamp, job));
        self.add_request(server, timestamp);
    }

    /// Holds the worker's outputs for `decision` of an earlier primary, whose requests may have been lost. The log
    /// does not name the servers that have voted, so this asks the known primary of each participant.
    pub(super) fn hold_recovered_decision(
        &mut self,
        messenger: &mut Messenger,
        decision: &Decision,
    ) {
        let (Messenger { turn, view, .. }, timestamp) = (messenger, decision.timestamp);
        let routes = decision.intents.iter().filter_map(|intent| view.routing.get_route(intent.0));
        for server in routes.filter_map(|route| route.primary) {
            if server == turn.member.server {
                turn.cuts.raise_clock_floor(timestamp);
            } else {
                self.add_request(server, timestamp);
                let hidden_timestamp = turn.hidden_timestamp.get_or_insert(timestamp);
                *hidden_timestamp = timestamp.min(*hidden_timestamp);
            }
        }
    }

    /// Extends this turn's request to `server`, so that it covers `timestamp`.
    #[inline]
    fn add_request(&mut self, server: ServerId, timestamp: CommitTimestamp) {
        match self.requests.iter_mut().find(|request| request.server == server) {
            Some(request) => {
                request.first_timestamp = request.first_timestamp.min(timestamp);
                request.last_timestamp = request.last_timestamp.max(timestamp);
            }
            None => self.requests.push(FloorRequest {
                server,
                first_timestamp: timestamp,
                last_timestamp: timestamp,
            }),
        }
    }

    /// Returns when the next hold may end without a confirmation.
    #[inline]
    pub fn send_requests(&mut self, turn: &Turn, outbox: &mut Outbox) -> Timestamp {
        while let Some(request) = self.requests.pop() {
            let floor =
                ClockFloor { worker_index: turn.worker_index, timestamp: request.last_timestamp };
            outbox.send(
                Destination::Server(request.server),
                PartitionId::NONE,
                &PeerMessage::RaiseClock(floor),
            );
            self.unconfirmed_requests.push((request, turn.now));
        }
        let deadlines = self
            .unconfirmed_requests
            .iter()
            .flat_map(|&(_, sent_at)| get_hold_limits(&turn.settings).map(|limit| sent_at + limit));
        deadlines.filter(|&deadline| deadline > turn.start_time).min().unwrap_or(Timestamp::NEVER)
    }

    /// Ends the holds that have reached their limit, and returns the lowest timestamp of the others.
    pub fn find_hidden_timestamp(
        &mut self,
        turn: &Turn,
        peers: &FailureDetector,
    ) -> Option<CommitTimestamp> {
        let [failed_limit, limit] = get_hold_limits(&turn.settings);
        self.unconfirmed_requests.retain(|(request, sent_at)| {
            turn.start_time
                < *sent_at + if peers.is_unreachable(request.server) { failed_limit } else { limit }
        });
        let requests = self.unconfirmed_requests.iter().map(|(request, _)| request);
        requests.chain(&self.requests).map(|request| request.first_timestamp).min()
    }

    /// Iterates over the jobs of the waiters of `server` up to `floor`.
    pub(super) fn iterate_due_jobs(
        &self,
        server: ServerId,
        floor: CommitTimestamp,
    ) -> impl Iterator<Item = Job> {
        let waiters = self.waiters.get(&server).into_iter().flatten();
        waiters.take_while(move |waiter| waiter.0 <= floor).map(|waiter| waiter.1)
    }

    /// Removes the waiters of `server` up to `floor`, and queues the jobs of those for which `is_due` is true.
    pub(super) fn wake_waiters(
        &mut self,
        server: ServerId,
        floor: CommitTimestamp,
        mut is_due: impl FnMut(Job) -> bool,
    ) {
        self.unconfirmed_requests
            .retain(|(request, _)| request.server != server || request.last_timestamp > floor);
        let Some(waiters) = self.waiters.get_mut(&server) else { return };
        while let Some((_, job)) = waiters.pop_front_if(|waiter| waiter.0 <= floor) {
            if is_due(job) {
                self.jobs.push_back(job);
            }
        }
    }

    /// Removes the waiters for which `is_waiting` is false. Their server may never answer.
    pub(super) fn remove_obsolete_waiters(
        &mut self,
        is_waiting: impl Fn(CommitTimestamp, Job) -> bool,
    ) {
        self.waiters.retain(|_, waiters| {
            waiters.retain(|&(timestamp, job)| is_waiting(timestamp, job));
            !waiters.is_empty()
        });
    }
}
