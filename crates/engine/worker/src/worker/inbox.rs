//! Receives frames: passes on those of other workers, and collects the transactions' in one inbox.

use std::time::Duration;

use stampede_mutation::is_mutated;
use stampede_protocol::client::Request;
use stampede_protocol::forwarding::ForwardingMessage;
use stampede_protocol::frame::{Frame, FrameError};
use stampede_protocol::id::PartitionId;
use stampede_protocol::limits::{MAX_FRAME_BYTES, MAX_REQUEST_FRAME_BYTES};
use stampede_protocol::peer::PeerMessage;
use stampede_protocol::round::{AppendBatch, BatchAcknowledgement};
use stampede_protocol::time::Timestamp;
use stampede_transport::{LocalAction, LocalFrames, RequestSource};

use super::Worker;
use super::admission::WaitingWork;
use super::admission::class::Class;
use super::forwarding::handle_forwarding_message;
use super::test_version::is_test_frame;
use crate::{Environment, LocalBatch, Origin};

impl Worker {
    /// Receives the complete frames at the start of `input`, and returns their total size.
    /// The input has waited for `queue_delay` since it reached the server.
    ///
    /// After an error, which a client is told of, the driver sends the output and disconnects.
    pub fn handle_frames(
        &mut self,
        origin: Origin,
        queue_delay: Duration,
        input: &[u8],
    ) -> Result<usize, FrameError> {
        let limit = match origin {
            Origin::Peer(sender) => {
                self.environment.peers.record_frame(sender, self.environment.turn.now);
                MAX_FRAME_BYTES
            }
            Origin::Client(_) => {
                self.ingress.queue_delay.record_delay(queue_delay);
                MAX_REQUEST_FRAME_BYTES
            }
        };
        let arrival_time = self.environment.turn.now - queue_delay;
        let mut remainder = input;
        let earlier_process = match origin {
            Origin::Peer(sender) if self.environment.is_earlier_process(sender) => Some(sender),
            _ => None,
        };
        loop {
            match Frame::split(&mut remainder, limit) {
                Ok(Some(frame))
                    if earlier_process.is_some_and(|sender| {
                        self.environment.is_frame_ignored(sender, &frame)
                    }) => {}
                Ok(Some(frame)) => self.receive_frame(origin, arrival_time, frame),
                Ok(None) => break,
                Err(error) => {
                    self.report_bad_frame(origin, None, &error);
                    return Err(error);
                }
            }
        }
        let frames = &input[..input.len() - remainder.len()];
        if let Origin::Client(client) = origin {
            self.environment.outbox.policy.record_read(client.connection_id, frames, arrival_time);
        }
        Ok(frames.len())
    }

    /// Returns the number of frames that the worker has received.
    pub fn get_frame_count(&self) -> u64 {
        self.ingress.frame_count
    }

    /// Returns the size of the requests that other workers have forwarded, and that still wait.
    pub fn get_forwarded_bytes(&self) -> usize {
        self.ingress.forwarded.get_byte_count()
    }

    pub(super) fn handle_inbox(&mut self) {
        self.resume_fetched_work();
        if !self.ingress.inbox.is_empty() {
            let mut inbox = std::mem::take(&mut self.ingress.inbox);
            self.handle_in_windows(
                inbox.iterate().map(|(origin, bytes)| (origin, to_frame(bytes))),
            );
            inbox.clear();
            self.ingress.inbox = inbox;
        }
    }

    /// Admits the oldest requests from other workers, up to the turn's budget.
    pub(super) fn admit_forwarded_requests(&mut self) {
        let budget_bytes = self.environment.turn.settings.turn.forwarded_bytes;
        let remaining_bytes = self.get_forwarded_bytes().saturating_sub(budget_bytes);
        let mut oldest_arrival = self.environment.turn.now;
        while let Some(batch) = self.ingress.forwarded.pop_batch_above(remaining_bytes) {
            for (action, bytes) in batch.get_frames().iterate() {
                let LocalAction::Admit(source) = action else { continue };
                oldest_arrival = oldest_arrival.min(source.arrival_time);
                self.ingress.frame_count += 1;
                self.receive_request(source, to_frame(bytes));
            }
            self.environment.outbox.recycle_batch(batch);
        }
        self.ingress.queue_delay.record_delay(self.environment.turn.now - oldest_arrival);
    }

    /// Receives a batch from another worker of this server.
    pub fn handle_local(&mut self, batch: LocalBatch) {
        if let Some(frames) = batch.frames.as_ref().map(LocalFrames::get_frames) {
            frames.prefetch_items();
            let mut last_sender = None;
            for (action, _) in frames.iterate() {
                if let LocalAction::Handle(Origin::Peer(sender)) = action
                    && last_sender.replace(sender) != Some(sender)
                {
                    self.environment.peers.record_frame(sender, self.environment.turn.now);
                }
            }
        }
        self.receive_batch(batch);
    }

    /// The worker's own batches repeat parked frames, which say nothing about their senders now.
    pub(super) fn receive_batch(&mut self, batch: LocalBatch) {
        for event in batch.events {
            self.handle_event(event);
        }
        if let Some(batch_share) = batch.output_share {
            // The frames count until the end of this turn, which passes them to their sockets.
            let share = &mut self.environment.turn.output_share;
            share.set_bytes(share.get_own_bytes() + batch_share.get_own_bytes());
        }
        let Some(batch) = batch.frames else { return };
        for (action, bytes) in batch.get_frames().iterate() {
            let Environment { turn, outbox, .. } = &mut self.environment;
            match action {
                LocalAction::Handle(origin) => {
                    let now = turn.now;
                    self.receive_frame(origin, now, to_frame(bytes));
                }
                LocalAction::Admit(_) => {}
                LocalAction::Respond(connection_id) => outbox.relay_to_client(connection_id, bytes),
                LocalAction::Relay(server, urgency) => {
                    outbox.relay_to_server(server, urgency, bytes)
                }
            }
        }
        if batch.get_request_bytes() == 0 {
            self.environment.outbox.recycle_batch(batch);
        } else {
            self.ingress.forwarded.push_batch(batch);
        }
    }

    /// Starts as many of the queued requests as have room, now that the partitions are flushed.
    #[inline]
    pub(super) fn admit_queued_requests(&mut self) {
        let work = WaitingWork {
            output_count: self.partitions.get_in_flight_count()
                + self.environment.count_fetching_requests(),
            task_count: self.engine.get_active_task_count(),
        };
        self.admission.update_limit(work, &self.environment);
        if self.admission.is_empty() {
            return;
        }
        let admitted = self.admission.dequeue_requests(&mut self.environment);

        let mut fetched = self.environment.sequencer.requests.take_buffer();
        for ((client, class, ticket), bytes) in admitted.iterate() {
            match class {
                Class::Metadata(_) => self.resume_metadata_request(client, to_frame(bytes)),

                _ if self.environment.turn.fetches.is_complete(ticket) => {
                    fetched.push(client, |buffer| buffer.extend_from_slice(bytes));
                }
                _ => {}
            }
        }
        self.handle_fetched_requests(fetched);
        for ((client, class, ticket), bytes) in admitted.iterate() {
            if !matches!(class, Class::Metadata(_))
                && !self.environment.turn.fetches.is_complete(ticket)
            {
                self.handle_fetching_request(client, ticket, bytes);
            }
        }
        self.admission.recycle_buffer(admitted);
        self.handle_inbox();
        self.partitions.flush(&mut self.environment, &mut self.engine);
    }

    /// Requests and commit messages wait in the inbox. The others are handled in their order.
    #[inline(always)]
    fn receive_frame(&mut self, origin: Origin, arrival_time: Timestamp, frame: Frame<'_>) {
        self.ingress.frame_count += 1;
        match origin {
            Origin::Client(client) => {
                self.receive_request(RequestSource { client, arrival_time }, frame)
            }
            Origin::Peer(_)
                if self.environment.is_release_obsolete()
                    && !is_mutated("obsolete-release-handles-frames") => {}
            Origin::Peer(_) if self.forward_to_owner(origin, frame) => {}
            Origin::Peer(_) if PeerMessage::is_commit_frame(&frame) => {
                self.push_to_inbox(origin, frame.bytes);
            }
            Origin::Peer(sender) if let Some(batch) = AppendBatch::read_body(frame.get_body()) => {
                let Self { rounds, partitions, environment, .. } = self;
                rounds.handle_append_batch(sender, &batch, partitions, environment);
            }
            Origin::Peer(sender)
                if let Some(message) = BatchAcknowledgement::read_body(frame.get_body()) =>
            {
                let Self { rounds, partitions, environment, .. } = self;
                rounds.handle_acknowledgement(sender, &message, frame, partitions, environment);
            }
            Origin::Peer(sender)
                if let Some(message) = ForwardingMessage::read_body(frame.get_body()) =>
            {
                let Self { partitions, environment, .. } = self;
                handle_forwarding_message(sender, frame, message, partitions, environment);
            }
            Origin::Peer(_)
                if is_test_frame(self.environment.get_written_version(), frame.get_body()) => {}
            Origin::Peer(_) => {
                self.handle_in_windows(std::iter::once((origin, frame)));
            }
        }
    }

    /// Each request is admitted by its own queue delay, so that overload sheds the requests of the
    /// connections that cause it.
    #[inline(always)]
    fn receive_request(&mut self, source: RequestSource, frame: Frame<'_>) {
        if let Some(owner) = self.find_other_owner(frame.partition) {
            return self.environment.outbox.forward_request(owner, source, frame);
        }
        // The home of a transaction admits it, and a worker with a backlog drops a client's `Prepare`.
        let is_prepare = Request::is_prepare_frame(&frame);
        if is_prepare || self.admission.admit_request(source, frame, &mut self.environment) {
            self.push_to_inbox(Origin::Client(source.client), frame.bytes);
        }
    }

    #[inline(always)]
    fn push_to_inbox(&mut self, origin: Origin, bytes: &[u8]) {
        self.ingress.inbox.push(origin, |buffer| buffer.extend_from_slice(bytes));
        if self.ingress.inbox.get_byte_count() >= self.environment.turn.settings.turn.inbox_bytes {
            self.handle_inbox();
        }
    }

    /// Passes `frame` on if another worker owns its partition. Returns whether it did.
    #[inline]
    pub(super) fn forward_to_owner(&mut self, origin: Origin, frame: Frame<'_>) -> bool {
        let Some(owner) = self.find_other_owner(frame.partition) else { return false };
        self.environment.outbox.forward_frame(owner, origin, frame);
        true
    }

    #[inline]
    fn find_other_owner(&self, partition: PartitionId) -> Option<u16> {
        let Environment { outbox, turn, .. } = &self.environment;
        outbox.owners.get_owner(partition).filter(|&owner| owner != turn.worker_index)
    }
}

#[inline]
pub(super) fn to_frame(mut bytes: &[u8]) -> Frame<'_> {
    Frame::split(&mut bytes, usize::MAX).ok().flatten().expect("a worker queues whole frames")
}
