//! The part of the send policy that lets the responses of a busy worker share socket writes.
//!
//! With hundreds of clients nearly every response takes a write of its own, which costs more than most
//! requests. That lengthens the turns, and a multi-partition commit waits for about ten of them. A request
//! with one operation needs only a few, so its response may wait for the next one on its connection.
//! See `journal/decisions/response-coalescing.md`.

use std::time::Duration;

use stampede_protocol::client::{Request, RequestBody};
use stampede_protocol::encoding::read_varint;
use stampede_protocol::frame::Frame;
use stampede_protocol::operation::iterate_keys;
use stampede_protocol::time::Timestamp;
use stampede_protocol::transaction::TransactionRequest;

use crate::thresholds::coalescing::{AGE_PER_READ, MAX_AGE, TOLERATED_READ_COUNT};
use crate::{SendQueue, Urgency};

/// The number of reads over which their count per turn is averaged.
const SMOOTHING_READ_COUNT: f32 = 1024.0;
/// A read or a write of this size already shares its cost among several requests.
const MAX_COALESCED_BYTES: usize = 1024;
/// A connection counts as concurrent for this long after two of its requests have overlapped.
const CONCURRENCY_TIMEOUT: Duration = Duration::from_millis(500);
/// Connections whose ids are equal modulo this evict each other, and their responses do not wait.
const CONNECTION_SLOT_COUNT: usize = 2048;
const TRACKED_REQUEST_COUNT: usize = 3;
/// The variant index of `ResponseBody::Transaction`. A redirect or a refusal never waits.
const TRANSACTION_TAG: u8 = 0;

/// The latest requests of one connection whose responses may wait.
#[derive(Clone, Copy, Default)]
struct ConnectionRequests {
    connection_id: u32,
    /// A client with one request in flight sends none while its response waits, so none of those does.
    concurrent_until: Timestamp,
    /// The id of each unanswered request, newest first, and until when its response may wait.
    requests: [(u64, Timestamp); TRACKED_REQUEST_COUNT],
}

/// Decides which responses of one worker wait for another one.
#[derive(Default)]
pub(crate) struct ResponseCoalescer {
    /// Indexed by the connection id modulo the length. It is empty until the worker is first saturated.
    connections: Vec<ConnectionRequests>,
    /// One bit for each connection that the current turn has read, by its id modulo the number of bits.
    read_bits: [u64; 4],
    /// The number of connections that a turn reads, averaged over the recent reads.
    mean_read_count: f32,
    /// The time from the arrival of a request until which its response may wait.
    max_age: Duration,
    /// Not before any deadline in `connections`.
    last_deadline: Timestamp,
}

impl ResponseCoalescer {
    /// Returns whether the responses to new requests may wait.
    pub fn is_active(&self) -> bool {
        !self.max_age.is_zero()
    }

    /// Records one read of a client connection, which has yielded the whole `frames`.
    #[inline]
    pub fn record_read(&mut self, connection_id: u32, frames: &[u8], arrival_time: Timestamp) {
        self.read_bits[connection_id as usize / 64 % self.read_bits.len()] |=
            1 << (connection_id % 64);
        if self.is_active() && frames.len() <= MAX_COALESCED_BYTES {
            for request_id in iterate_frames(frames).filter_map(find_deferrable_request_id) {
                self.record_request(connection_id, request_id, arrival_time);
            }
        }
    }

    fn record_request(&mut self, connection_id: u32, request_id: u64, arrival_time: Timestamp) {
        self.connections.resize(CONNECTION_SLOT_COUNT, ConnectionRequests::default());
        let connection = &mut self.connections[connection_id as usize % CONNECTION_SLOT_COUNT];
        if connection.connection_id != connection_id {
            *connection = ConnectionRequests { connection_id, ..ConnectionRequests::default() };
        }
        if connection.requests.iter().any(|&(_, deadline)| deadline > arrival_time) {
            connection.concurrent_until = arrival_time + CONCURRENCY_TIMEOUT;
        }
        let deadline = arrival_time + self.max_age;
        connection.requests.rotate_right(1);
        connection.requests[0] = (request_id, deadline);
        self.last_deadline = self.last_deadline.max(deadline);
    }

    /// Adapts the waiting time to the turn that ends.
    #[inline]
    pub fn finish_turn(&mut self, is_busy: bool) {
        let read_count =
            std::mem::take(&mut self.read_bits).map(u64::count_ones).iter().sum::<u32>() as f32;
        let weight = (read_count / SMOOTHING_READ_COUNT).min(1.0);
        self.mean_read_count += weight * (read_count - self.mean_read_count);
        let excess_count = self.mean_read_count - TOLERATED_READ_COUNT;
        self.max_age = if is_busy && excess_count > 0.0 {
            AGE_PER_READ.mul_f32(excess_count).min(MAX_AGE)
        } else {
            Duration::ZERO
        };
    }

    /// Marks the new responses in `queues` as deferred, up to the first one of each that may not wait.
    #[inline]
    pub fn defer_responses<'a>(
        &mut self,
        queues: impl Iterator<Item = &'a mut SendQueue<u32>>,
        now: Timestamp,
    ) {
        if now >= self.last_deadline {
            return;
        }
        for SendQueue { key, frames, urgency, .. } in queues {
            let is_small = frames.len() <= MAX_COALESCED_BYTES;
            let mut may_wait = is_small;
            for frame in iterate_frames(&frames[urgency.deferred_bytes..]).take_while(|_| is_small)
            {
                let deadline = self.take_deadline(*key, frame, now);
                may_wait &= deadline.is_some();
                if let Some(deadline) = deadline.filter(|_| may_wait) {
                    urgency.merge_urgency(Urgency { deferred_bytes: frame.bytes.len(), deadline });
                }
            }
        }
    }

    /// Forgets the request that `response` answers. Returns until when `response` may wait.
    fn take_deadline(
        &mut self,
        connection_id: u32,
        response: Frame<'_>,
        now: Timestamp,
    ) -> Option<Timestamp> {
        let connection = &mut self.connections[connection_id as usize % CONNECTION_SLOT_COUNT];
        let mut body = response.get_body();
        let request_id =
            read_varint(&mut body).filter(|_| connection.connection_id == connection_id)?;
        let request = connection.requests.iter_mut().find(|(id, _)| *id == request_id)?;
        let (_, deadline) = std::mem::take(request);
        (body.starts_with(&[TRANSACTION_TAG])
            && now < deadline
            && now < connection.concurrent_until)
            .then_some(deadline)
    }
}

fn iterate_frames(mut frames: &[u8]) -> impl Iterator<Item = Frame<'_>> {
    std::iter::from_fn(move || Frame::split(&mut frames, usize::MAX).ok().flatten())
}

/// Returns the id of a transaction with one operation and no reservation, for which no other one waits.
fn find_deferrable_request_id(frame: Frame<'_>) -> Option<u64> {
    let Request { request_id, body } = frame.decode().ok()?;
    let RequestBody::Transaction(TransactionRequest::Execute(execute)) = body else { return None };
    (execute.reservation.is_none() && iterate_keys(execute.operations).nth(1).is_none())
        .then_some(request_id)
}

#[cfg(test)]
mod tests {
    use stampede_protocol::Transaction;
    use stampede_protocol::client::{Response, ResponseBody};
    use stampede_protocol::frame::write_frame;
    use stampede_protocol::id::PartitionId;
    use stampede_protocol::routing::Route;
    use stampede_protocol::transaction::{Execute, TransactionResponse};

    use super::*;
    use crate::{SendPolicy, SendQueues};

    const CONNECTION_ID: u32 = 7;

    /// The client output of one worker. Times are in milliseconds.
    #[derive(Default)]
    struct ClientOutput {
        coalescer: ResponseCoalescer,
        queues: SendQueues<u32>,
    }

    impl ClientOutput {
        fn new(connections_per_turn: u32, is_busy: bool) -> Self {
            let mut output = Self::default();
            for _ in 0..2000 {
                for connection_id in (0..connections_per_turn).cycle().take(200) {
                    output.coalescer.record_read(connection_id, &[], Timestamp(0));
                }
                output.coalescer.finish_turn(is_busy);
            }
            output
        }

        /// Returns a saturated worker that has read two overlapping requests, with the ids 1 and 2.
        fn with_two_requests() -> Self {
            let mut output = Self::new(100, true);
            output.receive_request(1, 1, 1);
            output.receive_request(2, 1, 2);
            output
        }

        fn receive_request(&mut self, request_id: u64, operation_count: usize, time_ms: u64) {
            let mut transaction = Transaction::new();
            (0..operation_count).for_each(|_| transaction.get(("stock", "sku")));
            let execute = Execute { operations: transaction.as_bytes(), ..Execute::default() };
            let body = RequestBody::Transaction(TransactionRequest::Execute(execute));
            let mut frames = Vec::new();
            write_frame(&mut frames, PartitionId(0), &Request { request_id, body });
            self.coalescer.record_read(CONNECTION_ID, &frames, Timestamp(time_ms * 1000));
        }

        fn queue_response(&mut self, request_id: u64, body: ResponseBody<'_>) {
            let frames = &mut self.queues.get_queue(CONNECTION_ID).frames;
            write_frame(frames, PartitionId(0), &Response { request_id, body });
        }

        /// Answers `request_id`, and returns the number of responses that the turn writes.
        fn answer_request(&mut self, request_id: u64, time_ms: u64) -> usize {
            self.queue_response(
                request_id,
                ResponseBody::Transaction(TransactionResponse::Expired),
            );
            self.write_responses(time_ms)
        }

        fn write_responses(&mut self, time_ms: u64) -> usize {
            let (now, mut response_count) = (Timestamp(time_ms * 1000), 0);
            self.coalescer.defer_responses(self.queues.iterate_nonempty(), now);
            self.queues.write_due_output(&mut SendPolicy::default(), now, |_, frames| {
                response_count += iterate_frames(frames).count();
            });
            response_count
        }
    }

    #[test]
    fn responses_share_one_write_at_the_deadline_of_the_oldest_request() {
        let mut output = ClientOutput::with_two_requests();
        assert_eq!([output.answer_request(2, 3), output.answer_request(1, 4)], [0, 0]);
        let deadline_ms = 1 + MAX_AGE.as_millis() as u64;
        assert_eq!(output.write_responses(deadline_ms - 1), 0);
        assert_eq!(output.write_responses(deadline_ms), 2);
    }

    #[test]
    fn response_to_several_operations_and_redirect_leave_at_once_with_the_waiting_ones() {
        let mut output = ClientOutput::with_two_requests();
        output.receive_request(3, 2, 2);
        assert_eq!([output.answer_request(1, 3), output.answer_request(3, 4)], [0, 2]);
        output.queue_response(2, ResponseBody::Redirect(Route::default()));
        assert_eq!(output.write_responses(5), 1);
    }

    #[test]
    fn client_with_one_request_in_flight_never_waits() {
        let mut output = ClientOutput::new(100, true);
        for request_id in 1..10 {
            output.receive_request(request_id, 1, request_id);
            assert_eq!(output.answer_request(request_id, request_id), 1);
        }
    }

    #[test]
    fn nothing_waits_on_a_worker_with_idle_time_or_few_connections() {
        for mut output in [ClientOutput::new(100, false), ClientOutput::new(4, true)] {
            output.receive_request(1, 1, 1);
            output.receive_request(2, 1, 2);
            assert_eq!(output.answer_request(1, 3), 1);
        }
    }
}
