//! Receives an image: from another replica, or from a client that restores a backup.

use rand::Rng;
use stampede_base::Settings;
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::id::{Epoch, ServerId};
use stampede_protocol::image::{ImageAction, ImageEnd, ImageMessage, ImagePart, ImageRequest};

use stampede_protocol::recovery::RestoreRequest;
use stampede_protocol::replication::{ImageDemand, ImageProgress};
use stampede_protocol::time::Timestamp;
use stampede_state::PartitionState;

use super::{ImageWriter, IncomingImage};
use crate::Context;
use crate::coverage_marks::Mark;
use crate::local_copy::LocalCopy;
use crate::record_writer::RecordWriter;

/// How many failure timeouts a receiver waits for the first part of an image.
const START_TIMEOUT_FACTOR: u32 = 3;
/// An acknowledgement waits until fewer than this many parts of the pass are unsynced. So the disk's
/// bandwidth paces the source, but its latency does not.
const UNSYNCED_PART_COUNT: usize = 16;
/// The unsynced changes between those parts may fill this many replication windows, like the entries
/// of a follower that catches up. With fewer, an image would fail at a write rate that a follower sustains.
const UNSYNCED_WINDOW_COUNT: u64 = 2;

/// The image that one replica fetches or is queued to fetch, if any.
#[derive(Default)]
pub struct ImageReceiver {
    fetch: Option<Box<Fetch>>,
    /// The server of the last image that was installed, until another fetch is queued.
    pub copy_source: Option<ServerId>,
}

struct Fetch {
    origin: Origin,
    /// `None` while the fetch is queued.
    stream: Option<Stream>,
    image: IncomingImage,
    writer: ImageWriter,
}

#[derive(Clone, Copy)]
enum Origin {
    /// The replica on `server`. The primary last asked for the image in `round`.
    Replica { server: ServerId, round: u64, demand: ImageDemand },
    /// A client, of whose requests `request_count` were applied.
    Restore { request_count: u64 },
}

struct Stream {
    id: u64,
    start_epoch: Epoch,

    last_activity: Timestamp,
    /// The last disk chunks at the last parts of the pass, oldest first.
    part_chunks: [u64; UNSYNCED_PART_COUNT],
    /// The last disk chunks at the last changes, sampled at equal byte intervals, oldest first.
    change_chunks: [u64; UNSYNCED_PART_COUNT],
    /// The size of the changes since the last sample in `change_chunks`.
    unsampled_change_bytes: u64,
}

/// A fetched image whose last part has arrived.
pub struct CompleteImage {
    pub end: ImageEnd,
    pub source: ServerId,
    /// The replica's epoch when the stream began.
    pub start_epoch: Epoch,
    /// The newest round in which the primary asked for the image.
    pub round: u64,
}

impl Stream {
    fn new(id: u64, start_epoch: Epoch, context: &Context<'_>) -> Self {
        Self {
            id,
            start_epoch,
            last_activity: context.turn.now,
            part_chunks: [0; UNSYNCED_PART_COUNT],
            change_chunks: [0; UNSYNCED_PART_COUNT],
            unsampled_change_bytes: 0,
        }
    }

    /// Records that `chunk` was the last one after a part of the pass.
    fn record_pass_part(&mut self, chunk: u64) {
        self.part_chunks[0] = chunk;
        self.part_chunks.rotate_left(1);
    }

    /// Records that `chunk` was the last one after `byte_count` bytes of changes.
    fn record_changes(&mut self, chunk: u64, byte_count: u64, settings: &Settings) {
        let max_bytes = UNSYNCED_WINDOW_COUNT * settings.replication_window_bytes;
        self.unsampled_change_bytes += byte_count;
        if self.unsampled_change_bytes >= max_bytes / UNSYNCED_PART_COUNT as u64 {
            (self.change_chunks[0], self.unsampled_change_bytes) = (chunk, 0);
            self.change_chunks.rotate_left(1);
        }
    }

    /// Returns the disk chunk that must be durable before the next acknowledgement.
    fn get_awaited_chunk(&self) -> u64 {
        self.part_chunks[0].max(self.change_chunks[0])
    }
}

impl LocalCopy {
    /// Returns the memory of the image that is being fetched or restored.
    pub fn count_staged_bytes(&self) -> u64 {
        self.get_staged_state().map_or(0, PartitionState::get_byte_count)
    }

    /// Returns the part of an incoming image that has arrived.
    pub fn get_staged_state(&self) -> Option<&PartitionState> {
        Some(&self.receiver.fetch.as_ref()?.image.state)
    }
}

impl ImageReceiver {
    pub fn is_active(&self) -> bool {
        self.fetch.is_some()
    }

    /// Returns the records that have arrived.
    pub fn get_state_mut(&mut self) -> Option<&mut PartitionState> {
        self.fetch.as_mut().map(|fetch| &mut fetch.image.state)
    }

    /// Returns what the primary has last said of the queued or running image.
    pub fn get_demand(&self) -> Option<ImageDemand> {
        if let Origin::Replica { demand, .. } = self.fetch.as_ref()?.origin {
            Some(demand)
        } else {
            None
        }
    }

    pub fn get_progress(&self) -> Option<ImageProgress> {
        self.fetch.as_ref().map(|fetch| fetch.image.progress)
    }

    /// Returns whether a fetch has left the queue.
    pub fn has_stream(&self) -> bool {
        self.get_stream().is_some()
    }

    /// Queues to copy the partition from `server`, as the primary has asked in `round`.
    pub fn queue_fetch(
        &mut self,
        server: ServerId,
        round: u64,
        demand: ImageDemand,
        records: &RecordWriter,
        context: &mut Context<'_>,
    ) {
        if let Some(fetch) = &mut self.fetch
            && let Origin::Replica { server: previous_server, .. } = fetch.origin
        {
            let server = if fetch.stream.is_some() { previous_server } else { server };
            fetch.origin = Origin::Replica { server, round, demand };
        } else {
            self.replace_fetch(Origin::Replica { server, round, demand }, None, records, context);
            context.shared.queued_fetches.push_back(records.get_partition());
        }
    }

    /// Starts the queued fetch in `epoch`.
    pub fn start_fetch(&mut self, epoch: Epoch, records: &RecordWriter, context: &mut Context<'_>) {
        let fetch = self.fetch.as_mut().expect("a fetch is queued");
        fetch.stream = Some(Stream::new(context.turn.rng.random(), epoch, context));
        self.send_request(ImageAction::Start { is_following: false }, records, context);
    }

    /// Gives up a fetch whose source has failed, or for which the disk has no space. Returns
    /// whether a fetch is still running.
    pub fn check_fetch(&mut self, records: &RecordWriter, context: &mut Context<'_>) -> bool {
        let Some(Fetch { origin, stream: Some(stream), image, .. }) = self.fetch.as_deref() else {
            return false;
        };
        let mut timeout = context.turn.settings.image_timeout;
        let mut is_failed = !context.turn.pressure.log.has_image_space(records.get_partition());
        if let Origin::Replica { server, .. } = *origin {
            context.watch_peers([server]);
            is_failed |= context.peers.is_suspected(server);
            if image.progress.received_bytes == 0 {
                // A source answers the start at once, so a timeout means that the request was lost.
                timeout = context.turn.settings.failure_timeout * START_TIMEOUT_FACTOR;
            }
        }
        is_failed |= context.turn.now - stream.last_activity > timeout;
        if is_failed {
            context.record_mark(Mark::ImageSourceFailed);
            self.cancel_fetch(records, context);
        }
        !is_failed
    }

    pub fn cancel_fetch(&mut self, records: &RecordWriter, context: &mut Context<'_>) {
        self.send_request(ImageAction::Cancel, records, context);
        if let Some((state, writer)) = self.take_image() {
            writer.cancel_image(&mut context.shared.disk);
            context.discard_state(state);
        }
    }

    /// Ends the fetch, and returns what it has received.
    pub fn take_image(&mut self) -> Option<(PartitionState, ImageWriter)> {
        self.fetch.take().map(|fetch| (fetch.image.state, fetch.writer))
    }

    /// Applies, writes and acknowledges a part from another replica. After the last part, the caller
    /// installs the image or cancels the fetch.
    pub fn handle_part(
        &mut self,
        message: &ImageMessage<'_>,
        records: &RecordWriter,
        context: &mut Context<'_>,
    ) -> Option<CompleteImage> {
        let Fetch { origin: Origin::Replica { server, round, .. }, stream, image, writer } =
            self.fetch.as_deref_mut()?
        else {
            return None;
        };
        let stream = stream.as_mut().filter(|stream| stream.id == message.stream_id)?;
        let previous_index = image.progress.index;
        if message.offset != image.progress.received_bytes
            || matches!(message.part, ImagePart::Aborted)
            || image.apply_part(&message.part).is_err()
        {
            context.record_mark(Mark::ImageStreamBroke);
            self.cancel_fetch(records, context);
            return None;
        }
        if let ImagePart::End(end) = message.part {
            return Some(CompleteImage {
                end,
                source: *server,
                start_epoch: stream.start_epoch,
                round: *round,
            });
        }
        stream.last_activity = context.turn.now;
        let action = ImageAction::Acknowledge(image.progress.received_bytes);
        writer.write_part(message.part, context);
        let chunk = writer.get_last_sequence();
        if image.progress.index > previous_index {
            stream.record_changes(chunk, message.part.get_size(), &context.turn.settings);
        } else {
            stream.record_pass_part(chunk);
        }
        self.send_request(action, records, context);
        None
    }

    /// Counts `request` as applied, and starts its stream if it is the first. Returns false for a
    /// repeated request.
    pub fn admit_restore_request(
        &mut self,
        request: &RestoreRequest<'_>,
        epoch: Epoch,
        records: &RecordWriter,
        context: &mut Context<'_>,
    ) -> Result<bool, Error> {
        if request.sequence == 0
            && self.get_stream().is_none_or(|stream| stream.id != request.stream_id)
        {
            let stream = Stream::new(request.stream_id, epoch, context);
            self.replace_fetch(
                Origin::Restore { request_count: 0 },
                Some(stream),
                records,
                context,
            );
            let fetch = self.fetch.as_mut().expect("the fetch was just created");
            fetch.writer.write_part(ImagePart::Begin { estimated_bytes: 0 }, context);
        }
        match self.fetch.as_deref_mut() {
            Some(Fetch {
                origin: Origin::Restore { request_count }, stream: Some(stream), ..
            }) if stream.id == request.stream_id && request.sequence <= *request_count => {
                stream.last_activity = context.turn.now;
                let is_new = request.sequence == *request_count;
                *request_count += u64::from(is_new);
                Ok(is_new)
            }
            _ => Err(Error::new(ErrorCode::Cancelled, "the image stream was interrupted")),
        }
    }

    /// Applies and writes `mutations`, which an admitted request of a restore holds.
    pub fn stage_records(
        &mut self,
        mutations: &[u8],
        context: &mut Context<'_>,
    ) -> Result<(), Error> {
        let fetch = self.fetch.as_mut().expect("the request was admitted");
        let part = ImagePart::Records { index: 0, mutations };
        let result = fetch.image.apply_part(&part);
        result.map_err(|error| Error::new(ErrorCode::InvalidRequest, error.to_string()))?;
        fetch.writer.write_part(part, context);
        Ok(())
    }

    fn get_stream(&self) -> Option<&Stream> {
        self.fetch.as_ref()?.stream.as_ref()
    }

    fn replace_fetch(
        &mut self,
        origin: Origin,
        stream: Option<Stream>,
        records: &RecordWriter,
        context: &mut Context<'_>,
    ) {
        self.cancel_fetch(records, context);
        self.copy_source = None;
        let image = IncomingImage::new(context.create_state());
        let writer = ImageWriter::new(records.get_partition());
        self.fetch = Some(Box::new(Fetch { origin, stream, image, writer }));
    }

    /// Sends `action` for the running fetch.
    fn send_request(&self, action: ImageAction, records: &RecordWriter, context: &mut Context<'_>) {
        if let Some(Fetch {
            origin: Origin::Replica { server, .. }, stream: Some(stream), ..
        }) = self.fetch.as_deref()
        {
            // The chunks of a cancelled image never become durable.
            let sequence =
                if matches!(action, ImageAction::Cancel) { 0 } else { stream.get_awaited_chunk() };
            let (request, disk) =
                (ImageRequest { stream_id: stream.id, action }, &mut context.shared.disk);
            disk.send_after_chunk_sync(
                sequence,
                *server,
                records.get_partition(),
                request,
                context.outbox,
            );
        }
    }
}
