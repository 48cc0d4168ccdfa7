//! The requests that wait for a fresh fetch, in the order of their arrival (R75).
//!
//! They hold no lock, and have had no effect. Afterward they are handled like new ones, so the tests of the outcome,
//! the deadline and the fence follow the fetch, and a request whose partition has moved needs another fetch there.

use std::cell::Cell;
use std::time::Duration;

use stampede_base::{ByteQueue, FetchTicket};
use stampede_protocol::client::ResponseBody;
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::frame::Frame;
use stampede_protocol::id::PartitionId;
use stampede_protocol::time::Timestamp;
use stampede_protocol::transaction::TransactionRequest;
use stampede_transaction::{check_sequencer, create_sequencer_error};

use crate::worker::inbox::to_frame;
use crate::{ClientHandle, Environment, Origin, Worker};

/// The longest wait of any request. The client then repeats it.
const MAX_WAIT: Duration = Duration::from_secs(5);
/// The total size of the requests from which a worker refuses further ones.
const MAX_WAITING_BYTES: usize = 32 << 20;
/// The shortest time between two searches for overdue requests.
const CHECK_INTERVAL: Duration = Duration::from_millis(10);
/// After this time without a result, the requests no longer count as work in flight, so that admission still
/// passes those that need no fetch.
const BLOCKED_AGE: Duration = Duration::from_millis(200);

#[derive(Clone, Copy)]
struct WaitingRequest {
    ticket: FetchTicket,
    client: ClientHandle,
    partition: PartitionId,
    request_id: u64,
    deadline: Timestamp,
}

#[derive(Default)]
pub(crate) struct WaitingRequests {
    frames: ByteQueue<WaitingRequest>,
    /// The buffer for the requests that are being resumed.
    spare_buffer: ByteQueue<ClientHandle>,
    /// Whether the worker is handling those.
    is_resuming: bool,
    /// The running fetch that is fresh for the requests being handled, if they have waited for admission.
    queued_ticket: Option<FetchTicket>,

    /// Whether a primary has stopped serving, or has left the worker, since the last search for its requests.
    pub has_departure: bool,
    /// At most the earliest deadline, or the end of [`CHECK_INTERVAL`].
    next_check: Timestamp,
}

impl WaitingRequests {
    /// Returns an empty buffer for [`Worker::handle_fetched_requests`].
    pub fn take_buffer(&mut self) -> ByteQueue<ClientHandle> {
        std::mem::take(&mut self.spare_buffer)
    }

    /// Returns whether a fresh fetch has ended for the request that is being handled.
    #[inline]
    pub fn is_resuming(&self) -> bool {
        self.is_resuming
    }
}

impl Environment {
    /// Returns the number of requests that are expected to have their fetch soon.
    #[inline]
    pub(crate) fn count_fetching_requests(&self) -> usize {
        let is_blocked = self.turn.fetches.measure_wait(self.turn.now) >= BLOCKED_AGE;
        if is_blocked { 0 } else { self.sequencer.requests.frames.get_length() }
    }

    /// Keeps `request`, which is the content of `frame`, until a fresh fetch has ended.
    #[inline]
    pub(crate) fn await_fetch(
        &mut self,
        (client, frame): (ClientHandle, Frame<'_>),
        (request_id, request): (u64, &TransactionRequest<'_>),
    ) {
        let Self { turn, outbox, sequencer, .. } = self;
        let WaitingRequests { frames, next_check, queued_ticket, .. } = &mut sequencer.requests;
        let error = match check_sequencer(turn) {
            Err(error) => error,
            Ok(()) if frames.get_byte_count() >= MAX_WAITING_BYTES => {
                Error::new(ErrorCode::Overloaded, "too many requests wait for the sequencer")
            }
            Ok(()) => {
                let deadline = turn.now
                    + match request {
                        TransactionRequest::Execute(execute) => {
                            MAX_WAIT.min(Duration::from_millis(execute.timeout_ms.into()))
                        }
                        _ => MAX_WAIT,
                    };
                *next_check = if frames.is_empty() { deadline } else { deadline.min(*next_check) };
                let ticket = queued_ticket.unwrap_or_else(|| turn.fetches.request_fetch());
                let partition = frame.partition;
                let waiting = WaitingRequest { ticket, client, partition, request_id, deadline };
                return frames.push(waiting, |buffer| buffer.extend_from_slice(frame.bytes));
            }
        };
        outbox.respond(client, frame.partition, request_id, ResponseBody::Refused(error));
    }

    /// Refuses the requests whose timeout has passed. Returns when to call it again.
    #[inline]
    pub(super) fn refuse_overdue_requests(&mut self) -> Timestamp {
        let Self { turn, outbox, sequencer, .. } = self;
        let WaitingRequests { frames, next_check, .. } = &mut sequencer.requests;
        if frames.is_empty() {
            return Timestamp::NEVER;
        } else if *next_check > turn.start_time {
            return *next_check;
        }
        let mut earliest_deadline = Timestamp::NEVER;
        for (waiting, bytes) in std::mem::take(frames).iterate() {
            if waiting.deadline > turn.start_time {
                earliest_deadline = earliest_deadline.min(waiting.deadline);
                frames.push(waiting, |buffer| buffer.extend_from_slice(bytes));
            } else {
                let body = ResponseBody::Refused(create_sequencer_error(turn));
                outbox.respond(waiting.client, waiting.partition, waiting.request_id, body);
            }
        }
        *next_check = earliest_deadline.max(turn.now + CHECK_INTERVAL);
        *next_check
    }
}

impl Worker {
    /// Handles the requests again whose primary has stopped serving, which redirects them.
    #[inline]
    pub(super) fn redirect_waiting_requests(&mut self) {
        let Self { environment, partitions, .. } = self;
        if !std::mem::take(&mut environment.sequencer.requests.has_departure) {
            return;
        }
        let frames = std::mem::take(&mut environment.sequencer.requests.frames);
        let mut departed = Vec::new();
        for (waiting, bytes) in frames.iterate() {
            if partitions
                .get(waiting.partition)
                .is_some_and(|partition| partition.replica.is_serving())
            {
                environment
                    .sequencer
                    .requests
                    .frames
                    .push(waiting, |buffer| buffer.extend_from_slice(bytes));
            } else {
                departed.push((
                    Origin::Client(waiting.client),
                    Frame { partition: waiting.partition, bytes },
                ));
            }
        }
        self.handle_in_windows(departed.into_iter());
    }

    /// Handles the oldest requests whose fetch has ended, up to the budget of a turn. Returns whether more are ready.
    pub(super) fn resume_fetched_requests(&mut self) -> bool {
        let Self { environment: Environment { turn, sequencer, .. }, admission, .. } = self;
        let mut fetched = sequencer.requests.take_buffer();
        let frames = &mut sequencer.requests.frames;
        let ready =
            || frames.iterate().take_while(|(waiting, _)| turn.fetches.is_complete(waiting.ticket));
        let count =
            ready().take_while(|(_, bytes)| admission.try_resume_request(bytes.len())).count();
        let (has_more, remaining_count) = (ready().nth(count).is_some(), Cell::new(count));
        frames.drain_while(
            |_| remaining_count.get() > 0,
            |waiting, bytes| {
                remaining_count.update(|count| count - 1);
                fetched.push(waiting.client, |buffer| buffer.extend_from_slice(bytes));
            },
        );
        self.handle_fetched_requests(fetched);
        has_more
    }

    /// Handles a request that leaves the scheduler's queue before its fetch `ticket` has ended.
    pub(in crate::worker) fn handle_fetching_request(
        &mut self,
        client: ClientHandle,
        ticket: FetchTicket,
        bytes: &[u8],
    ) {
        self.environment.sequencer.requests.queued_ticket = Some(ticket);
        self.handle_in_windows(std::iter::once((Origin::Client(client), to_frame(bytes))));
        self.environment.sequencer.requests.queued_ticket = None;
    }

    /// Handles the requests in `fetched`, for each of which a fresh fetch has ended on this worker.
    pub(in crate::worker) fn handle_fetched_requests(
        &mut self,
        mut fetched: ByteQueue<ClientHandle>,
    ) {
        self.environment.sequencer.requests.is_resuming = true;
        self.handle_in_windows(
            fetched.iterate().map(|(client, bytes)| (Origin::Client(client), to_frame(bytes))),
        );
        fetched.clear();
        let requests = &mut self.environment.sequencer.requests;
        (requests.spare_buffer, requests.is_resuming) = (fetched, false);
    }
}
