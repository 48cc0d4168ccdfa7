//! Raises the clocks of other servers above this worker's commits, with one request per server and turn (R39).
//!
//! A lost request or confirmation is not repeated. A later one covers it, and so does the acknowledgement of a
//! `Commit`.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use stampede_protocol::commit::ClockFloor;
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::peer::PeerMessage;
use stampede_protocol::time::CommitTimestamp;
use stampede_transport::{Destination, Outbox};

use crate::job::Job;

#[derive(Default)]
pub(crate) struct PeerClocks {
    /// The decisions that wait for each server, in ascending order of their timestamps.
    waiters: FxHashMap<ServerId, VecDeque<(CommitTimestamp, Job)>>,
    /// The requests of this turn.
    requests: Vec<(ServerId, CommitTimestamp)>,
    /// The decisions that have an output to send.
    pub(super) jobs: VecDeque<Job>,
}

impl PeerClocks {
    /// Has `server` asked to pass `timestamp`, which is that of the newest decision.
    #[inline]
    pub(super) fn add_waiter(&mut self, server: ServerId, timestamp: CommitTimestamp, job: Job) {
        self.waiters.entry(server).or_default().push_back((timestamp, job));
        match self.requests.iter_mut().find(|request| request.0 == server) {
            Some(request) => request.1 = timestamp,
            None => self.requests.push((server, timestamp)),
        }
    }

    #[inline]
    pub fn send_requests(&mut self, worker_index: u16, outbox: &mut Outbox) {
        while let Some((server, timestamp)) = self.requests.pop() {
            let request = PeerMessage::RaiseClock(ClockFloor { worker_index, timestamp });
            outbox.send(Destination::Server(server), PartitionId::NONE, &request);
        }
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
