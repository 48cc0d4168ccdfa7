//! Decodes frames, and handles them in prefetched windows (see [`stampede_base::prefetch`]).

use arrayvec::ArrayVec;
use stampede_protocol::client::{Request, RequestBody};
use stampede_protocol::commit::{CommitBody, CommitMessage, read_commit_message};
use stampede_protocol::direct::{read_execute, read_prepare};
use stampede_protocol::frame::Frame;
use stampede_protocol::membership::Member;
use stampede_protocol::peer::{PeerMessage, Relay};
use stampede_protocol::transaction::TransactionRequest;
use stampede_transaction::{PrefetchTarget, Prefetcher, WINDOW_LENGTH};

use super::Worker;
use super::admission::access::decode_request;
use super::partition::Partition;
use crate::{ClientHandle, Origin};

/// A decoded frame for the engine, and its sender.
enum Message<'a> {
    Commit(Member, Relay, CommitMessage<'a>),
    /// A request with its id.
    Transaction(ClientHandle, u64, TransactionRequest<'a>),
}

type Window<'a> = ArrayVec<(Frame<'a>, Message<'a>), WINDOW_LENGTH>;

impl Worker {
    /// Handles `frames` in order.
    pub(super) fn handle_in_windows<'a>(
        &mut self,
        frames: impl Iterator<Item = (Origin, Frame<'a>)>,
    ) {
        let mut window = Window::new();
        for (origin, frame) in frames {
            match origin {
                Origin::Peer(sender)
                    if let Some((relay, message)) = read_commit_message(frame.get_body()) =>
                {
                    window.push((frame, Message::Commit(sender, relay, message)));
                }
                Origin::Client(client)
                    if let Some((request_id, execute)) = read_execute(frame.get_body()) =>
                {
                    let request = TransactionRequest::Execute(execute);
                    window.push((frame, Message::Transaction(client, request_id, request)));
                }
                Origin::Client(client)
                    if let Some((request_id, prepare)) = read_prepare(frame.get_body()) =>
                {
                    self.environment.view.prefetch_route(prepare.home);
                    let request = TransactionRequest::Prepare(prepare);
                    window.push((frame, Message::Transaction(client, request_id, request)));
                }
                _ => self.decode_uncommon_frame(origin, frame, &mut window),
            }
            if window.is_full() {
                self.handle_window(&mut window);
            }
        }
        self.handle_window(&mut window);
    }

    /// Adds a message for the engine to `window`. Handles any other at once, after the window.
    #[inline(never)]
    fn decode_uncommon_frame<'a>(
        &mut self,
        origin: Origin,
        frame: Frame<'a>,
        window: &mut Window<'a>,
    ) {
        let result = match origin {
            Origin::Peer(sender) => PeerMessage::read_frame(&frame).map(|message| {
                if let PeerMessage::Commit(relay, message) = message {
                    return window.push((frame, Message::Commit(sender, relay, message)));
                }
                self.handle_window(window);
                if !self.forward_to_owner(origin, frame) {
                    self.handle_peer_message(sender, frame, message);
                }
            }),
            Origin::Client(client) => {
                decode_request(client.principal, frame).map(|Request { request_id, body }| {
                    if let RequestBody::Transaction(request) = body {
                        return window
                            .push((frame, Message::Transaction(client, request_id, request)));
                    }
                    self.handle_window(window);
                    if !self.forward_to_owner(origin, frame) {
                        self.handle_client_request(client, frame, Request { request_id, body });
                    }
                })
            }
        };
        if let Err(error) = result {
            self.report_bad_frame(origin, Some(frame), &error);
        }
    }

    fn handle_window(&mut self, window: &mut Window<'_>) {
        if !window.is_empty() {
            self.prefetch_window(window);
        }
        for &(frame, ref message) in window.iter() {
            // The partition may have moved to another worker since the frame was received.
            match *message {
                Message::Commit(sender, relay, ref message) => {
                    if !self.forward_to_owner(Origin::Peer(sender), frame) {
                        self.handle_commit_message((sender, frame), relay, message);
                    }
                }
                Message::Transaction(client, request_id, ref request) => {
                    if !self.forward_to_owner(Origin::Client(client), frame) {
                        self.handle_transaction_request((client, frame), request_id, request);
                    }
                }
            }
        }
        window.clear();
        if self.partitions.get_dirty_count()
            >= self.environment.turn.settings.turn.dirty_partition_count
        {
            self.partitions.flush_unsent_partitions(&mut self.environment, &mut self.engine);
        }
    }

    /// Makes the passes of the engine, and those of each partition and its primary between them.
    #[inline(never)]
    fn prefetch_window(&self, window: &Window<'_>) {
        let partition_count =
            self.environment.view.cluster.map_or(1, |cluster| cluster.partition_count);
        let find_service = |id| self.partitions.get(id)?.service.get_transactions();
        let mut prefetcher = Prefetcher::new(&self.engine, &find_service, partition_count);
        let mut pending = ArrayVec::<_, WINDOW_LENGTH>::new();
        let mut feed_users = ArrayVec::<_, WINDOW_LENGTH>::new();
        for (frame, message) in window {
            let Some(partition) = self.partitions.get(frame.partition) else { continue };
            partition.prefetch_header();
            partition.prefetch_service();
            let replica = &partition.replica;
            let target = PrefetchTarget { partition: frame.partition, state: replica.get_state() };
            let logged_bytes = match message {
                Message::Commit(_, relay, message) => {
                    prefetcher.add_message(target, *relay, message)
                }
                Message::Transaction(_, _, request) => prefetcher.add_request(target, request),
            };
            pending.push((replica, logged_bytes));
            if matches!(
                message,
                Message::Commit(
                    _,
                    _,
                    CommitMessage {
                        body: CommitBody::Commit(..) | CommitBody::Prepared { .. },
                        ..
                    }
                ) | Message::Transaction(_, _, TransactionRequest::Feed(_))
            ) {
                feed_users.push((partition, matches!(message, Message::Transaction(..))));
            }
        }
        pending
            .iter()
            .for_each(|&(replica, logged_bytes)| replica.prefetch_primary(1, logged_bytes));
        prefetcher.run_first_pass();
        let prefetch_feeds = |&(partition, is_consumer): &(&Partition, bool), depth| {
            (partition.service.get_transactions()).is_some_and(|service| {
                service.prefetch_feeds(partition.replica.get_state(), is_consumer, depth)
            })
        };
        feed_users.retain(|user| prefetch_feeds(user, 0));
        prefetcher.run_second_pass();
        pending
            .iter()
            .for_each(|&(replica, logged_bytes)| replica.prefetch_primary(2, logged_bytes));
        feed_users.retain(|user| prefetch_feeds(user, 1));
        prefetcher.run_last_pass();
        let mut depth = 2;
        while !feed_users.is_empty() {
            feed_users.retain(|user| prefetch_feeds(user, depth));
            depth += 1;
        }
    }
}
