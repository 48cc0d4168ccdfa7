//! Serves images of a replica to learners and to clients that take a backup.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use stampede_base::Turn;
use stampede_protocol::client::ResponseBody;
use stampede_protocol::id::PartitionId;
use stampede_protocol::image::{ImageAction, ImageMessage, ImagePart, ImageRequest};
use stampede_protocol::peer::PeerMessage;
use stampede_protocol::time::Timestamp;
use stampede_state::select_table_records;
use stampede_transport::{ClientHandle, Destination};

use super::window::StreamWindow;
use super::{ImageSource, OutgoingImage};
use crate::Context;

/// The number of streams that one replica serves at once.
const MAX_STREAM_COUNT: usize = 8;
/// Readers of tables leave the other streams to repairs and backups.
const MAX_TABLE_STREAM_COUNT: usize = 4;

/// The streams that one replica serves.
pub struct ImageSender {
    streams: Vec<Stream>,
    partition: PartitionId,
    /// Whether the replica is in the worker's `ready_image_sources`.
    is_queued: bool,
}

struct Stream {
    receiver: Destination,
    /// The id to answer a client's request with.
    request_id: u64,
    stream_id: u64,
    window: StreamWindow,
    last_activity: Timestamp,
    image: OutgoingImage,
    /// The only tables whose rows are sent, or `None` for a complete image.
    tables: Option<Vec<String>>,
}

impl ImageSender {
    pub fn new(partition: PartitionId) -> Self {
        Self { streams: Vec::new(), partition, is_queued: false }
    }

    #[inline]
    pub fn has_streams(&self) -> bool {
        !self.streams.is_empty()
    }

    /// Returns whether anything ties the sender to the queue of its worker.
    pub fn is_active(&self) -> bool {
        self.has_streams() || self.is_queued
    }

    #[inline]
    pub fn iterate_images(&self) -> impl Iterator<Item = &OutgoingImage> {
        self.streams.iter().map(|stream| &stream.image)
    }

    pub fn iterate_images_mut(&mut self) -> impl Iterator<Item = &mut OutgoingImage> {
        self.streams.iter_mut().map(|stream| &mut stream.image)
    }

    pub fn handle_request(
        &mut self,
        receiver: Destination,
        request_id: u64,
        ImageRequest { stream_id, action }: ImageRequest,
        source: ImageSource<'_>,
        turn: &Turn,
    ) {
        let is_addressed =
            |stream: &Stream| stream.receiver == receiver && stream.stream_id == stream_id;
        match (action, self.streams.iter().position(is_addressed)) {
            (ImageAction::Start { .. } | ImageAction::Resume(_), None) => {
                let is_following = !matches!(action, ImageAction::Start { is_following: false });
                let mut image = OutgoingImage::new(source, is_following);
                if let ImageAction::Resume(index) = action {
                    image.skip_pass(index);
                }
                let active_images = self.iterate_images().filter(|image| !image.is_aborting());
                if active_images.count() >= MAX_STREAM_COUNT {
                    image.abort();
                }
                let window = StreamWindow::new(receiver, turn.settings.image_window_bytes);
                let last_activity = turn.now;
                self.streams.push(Stream {
                    receiver,
                    request_id,
                    stream_id,
                    window,

                    last_activity,
                    image,
                    tables: None,
                });
            }
            (ImageAction::Acknowledge(offset), Some(index)) => {
                let stream = &mut self.streams[index];
                stream.window.record_acknowledgement(offset, turn);
                stream.last_activity = turn.now;
            }
            (ImageAction::Cancel, Some(index)) => drop(self.streams.remove(index)),
            _ => {}
        }
    }

    pub fn renew_streams(&mut self, clients: &BTreeSet<ClientHandle>, now: Timestamp) {
        for stream in &mut self.streams {
            if matches!(stream.receiver, Destination::Client(client) if clients.contains(&client)) {
                stream.last_activity = now;
            }
        }
    }

    /// Limits the stream that `receiver` has just started to `tables`. If there are too many such streams,
    /// it aborts the newest one of the least privileged principals, so that those cannot exclude the others.
    pub fn select_tables(&mut self, receiver: Destination, stream_id: u64, tables: Vec<String>) {
        let mut new_streams = self.streams.iter_mut().filter(|stream| stream.tables.is_none());
        if let Some(stream) =
            new_streams.find(|stream| (stream.receiver, stream.stream_id) == (receiver, stream_id))
        {
            stream.image.select_tables(&tables);
            stream.tables = Some(tables);
        }
        let is_active =
            |stream: &&mut Stream| stream.tables.is_some() && !stream.image.is_aborting();
        let mut streams = Vec::from_iter(self.streams.iter_mut().filter(is_active));
        streams.sort_by_key(|stream| match stream.receiver {
            Destination::Client(client) => Some(Reverse(client.principal.get_precedence())),
            _ => None,
        });
        streams.into_iter().skip(MAX_TABLE_STREAM_COUNT).for_each(|stream| stream.image.abort());
    }

    /// Queues the streams, if any, for [`Self::send_parts`]. A backup keeps a stream open on every
    /// partition, so a worker visits only those of the replicas that a turn has touched.
    #[inline]
    pub fn wake_streams(&mut self, context: &mut Context<'_>) {
        if self.has_streams() && !std::mem::replace(&mut self.is_queued, true) {
            context.shared.ready_image_sources.push_back(self.partition);
        }
    }

    /// Sends parts within the streams' windows, and subtracts their size from `byte_budget`.
    pub fn send_parts(
        &mut self,
        source: ImageSource<'_>,
        byte_budget: &mut u64,
        context: &mut Context<'_>,
    ) {
        let Turn { now, ref settings, .. } = *context.turn;
        let log = source.log;
        for stream in &mut self.streams {
            // A receiver that is slower than the writes would only fall further behind.
            // Uncommitted entries do not count, because their commit may depend on the receiver.
            let lag_bytes = log
                .count_bytes_after(stream.image.get_index())
                .saturating_sub(log.count_bytes_after(log.get_stable_index()));
            let is_lost = now - stream.last_activity > settings.image_timeout
                || stream.image.get_index() < log.get_base().index
                || lag_bytes > settings.max_log_bytes / 2;
            if is_lost {
                stream.image.abort();
            }
            while *byte_budget > 0
                && (stream.image.is_aborting() || stream.window.has_capacity())
                && let Some(part) = stream.image.poll_part(source, settings.image_chunk_bytes)
            {
                *byte_budget = byte_budget.saturating_sub(part.get_size());
                let part = match (part, &stream.tables) {
                    (ImagePart::Records { index, mutations }, Some(tables)) => ImagePart::Records {
                        index,
                        mutations: &select_table_records(mutations, tables),
                    },
                    _ => part,
                };
                let offset = stream.window.record_part(part.get_size(), now);
                let message = ImageMessage { stream_id: stream.stream_id, offset, part };
                match stream.receiver {
                    Destination::Client(client) => {
                        let body = ResponseBody::Image(message);
                        context.outbox.respond(client, self.partition, stream.request_id, body);
                    }
                    server => {
                        context.outbox.send(server, self.partition, &PeerMessage::Image(message))
                    }
                }
                let work_bytes = stream.image.take_skip_work_bytes() as u64;
                *byte_budget = byte_budget.saturating_sub(work_bytes);
            }
        }
        self.streams.retain(|stream| !stream.image.is_finished());
        self.is_queued = false;
        if *byte_budget == 0 {
            self.wake_streams(context);
        }
    }
}
