//! What waits for a fetch of the sequencer (R74 to R76).
//!
//! | Work | Waits |
//! |---|---|
//! | A transaction on one partition, a read without locks, a poll of a feed or of the log | In the worker, before it starts |
//! | A transaction with participants | Beside its `Prepare`s, before it decides or fails |
//! | A participant whose condition is false | Before it tests that again, and votes |
//! | The sweep of overdue rows | Before it deletes a row that expired after the last fetch |

use std::collections::VecDeque;
use std::time::Duration;

use stampede_base::{FetchQueue, FetchTicket, Fetches, TimestampSource, Turn};
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::transaction::TransactionRequest;

use crate::context::Context;
use crate::job::Job;

/// A worker refuses new work while its oldest fetch has been running for this long.
const OUTAGE_DELAY: Duration = Duration::from_secs(2);

/// What has become of a client's request.
#[must_use]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Handling {
    /// It is answered, or in progress.
    Started,
    /// It has had no effect. The worker must pass it again once a fresh fetch has ended.
    NeedsFetch,
}

/// The jobs that wait for a fetch, and those whose fetch has ended.
#[derive(Default)]
pub(crate) struct FetchJobs {
    waiting: FetchQueue<Job>,
    pub ready: VecDeque<Job>,
}

impl FetchJobs {
    pub fn release_jobs(&mut self, fetches: &Fetches) {
        self.ready.extend(std::iter::from_fn(|| self.waiting.pop_ready(fetches)));
    }
}

/// Returns the error of work that has waited in vain for a fetch.
#[cold]
pub fn create_sequencer_error(turn: &Turn) -> Error {
    let (server, wait_ms) = (turn.member.server, turn.fetches.measure_wait(turn.now).as_millis());
    let message = format!(
        "no majority of the sequencer's members has answered server {server} for {wait_ms} ms"
    );
    Error::new(ErrorCode::Unavailable, message)
}

/// Refuses work that would wait for a sequencer without a quorum.
#[inline]
pub fn check_sequencer(turn: &Turn) -> Result<(), Error> {
    if turn.fetches.measure_wait(turn.now) < OUTAGE_DELAY {
        Ok(())
    } else {
        Err(create_sequencer_error(turn))
    }
}

impl Context<'_> {
    /// Returns whether the sequencer issues the timestamps.
    #[inline]
    pub fn uses_sequencer(&self) -> bool {
        self.messenger.turn.timestamp_source != TimestampSource::WallClock
    }

    /// Requests a fresh fetch. Without a sequencer, the ticket is complete.
    #[inline]
    pub fn request_fetch(&mut self) -> FetchTicket {
        self.messenger.turn.request_fetch()
    }

    #[inline]
    pub fn is_fetched(&self, ticket: FetchTicket) -> bool {
        self.messenger.turn.fetches.is_complete(ticket)
    }

    /// Returns whether a request must wait before it starts. It need not if it `is_fetched`, and the tick has room
    /// for its commit (R74).
    #[inline]
    pub fn needs_fetch(&self, is_fetched: bool) -> bool {
        self.uses_sequencer() && !(is_fetched && self.messenger.turn.can_issue_timestamp())
    }

    /// Returns whether `request` is a poll that must fetch first, so that an idle partition advances (R79).
    /// A page of a table scan fetches too, because it dates the expiries of the overdue rows that it meets.
    #[inline]
    pub fn must_fetch_for_poll(&self, request: &TransactionRequest, is_fetched: bool) -> bool {
        matches!(
            request,
            TransactionRequest::Feed(_)
                | TransactionRequest::ReadLog(_)
                | TransactionRequest::ScanTable(_)
        ) && self.needs_fetch(is_fetched)
    }

    /// Runs `job` once the fetch of `ticket`, which is not complete, has ended.
    #[inline]
    pub fn resume_after(&mut self, ticket: FetchTicket, job: Job) {
        self.fetch_jobs.waiting.push(ticket, job);
    }

    /// Requests a fresh fetch, and runs `job` once that has ended. The cluster must have a sequencer.
    pub fn resume_after_fetch(&mut self, job: Job) -> FetchTicket {
        let ticket = self.request_fetch();
        self.resume_after(ticket, job);
        ticket
    }
}
