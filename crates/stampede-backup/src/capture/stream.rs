//! The receiving end of one partition's image stream.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use stampede_core::transaction::TailTracker;
use stampede_protocol::error::Error;
use stampede_protocol::frame::{FrameError, decode};
use stampede_protocol::id::{LogIndex, LogPosition};
use stampede_protocol::image::{ImageAction, ImageEnd, ImageMessage, ImagePart};
use stampede_protocol::mutation::{Space, VersionedMutation};
use stampede_protocol::transaction::MARKER_GROUP;

use crate::error::create_unavailable_error;
use crate::file::{BackupWriter, PartitionImage};

/// Records are written to the file in chunks of at least this size, except at a marker.
const CHUNK_BYTES: usize = 16 << 10;
/// The received size after which the source's window is opened again.
const ACKNOWLEDGEMENT_BYTES: u64 = 128 << 10;

/// What has happened to a stream.
#[derive(Debug)]
pub(super) enum Event {
    /// The pass is complete. The number is the highest marker in it, or 0.
    Following(u64),
    /// The marker with this number has arrived after the pass, and so has its tail.
    Cut(u64, StreamCut),
    /// The stream has ended.
    Failed(Error),
}

/// The chunks of one stream. Its cuts share them, because other commands may log any number of markers.
type ChunkList = Arc<Mutex<Vec<Range<u64>>>>;

/// A stream up to one marker, and the tail of that marker.
#[derive(Debug)]
pub(super) struct StreamCut {
    position: LogPosition,
    chunks: ChunkList,
    /// The indexes of the tail in `chunks`. The image precedes it.
    tail_range: Range<usize>,
}

impl StreamCut {
    /// Returns the image and the chunks of its tail.
    pub fn split_chunks(self) -> (PartitionImage, Vec<Range<u64>>) {
        let Self { position, chunks, tail_range } = self;
        let chunks = chunks.lock().expect("a panic aborts the process");
        let image = PartitionImage { position, chunks: chunks[..tail_range.start].to_vec() };
        (image, chunks[tail_range].to_vec())
    }
}

/// A marker that waits for its tail and for an `End`.
struct PendingMarker {
    number: u64,
    index: LogIndex,
    /// The number of chunks up to the marker.
    chunk_count: usize,
    has_tail: bool,
}

pub(super) enum StreamError {
    Broken(Error),
    Io(io::Error),
}

impl From<FrameError> for StreamError {
    fn from(error: FrameError) -> Self {
        Self::Broken(create_unavailable_error(error.to_string()))
    }
}

#[derive(Default)]
pub(super) struct Stream {
    pub id: u64,
    pub is_following: bool,
    received_offset: u64,
    acknowledged_offset: u64,
    highest_marker: u64,
    /// Records that are not in the file yet.
    buffer: Vec<u8>,
    chunks: ChunkList,
    new_markers: VecDeque<PendingMarker>,
    /// Gets no records unless `needs_tails`.
    tail_tracker: TailTracker,
    needs_tails: bool,
}

impl Stream {
    pub fn new(id: u64, needs_tails: bool) -> Self {
        Self { id, needs_tails, ..Self::default() }
    }

    pub fn handle_message(
        &mut self,
        message: &ImageMessage,
        writer: &Mutex<BackupWriter>,
        report: impl FnMut(Event),
    ) -> Result<(), StreamError> {
        if message.offset != self.received_offset || matches!(message.part, ImagePart::Aborted) {
            return Err(StreamError::Broken(create_unavailable_error(
                "the source ended the stream",
            )));
        }
        self.received_offset += message.part.get_size();
        match message.part {
            ImagePart::Records { mutations, .. } => self.append_records(mutations, writer)?,
            ImagePart::End(end) => self.handle_end(&end, writer, report)?,
            ImagePart::Begin { .. } | ImagePart::Aborted => {}
        }
        Ok(())
    }

    /// Returns an acknowledgement that opens the source's window, if one is due or `is_forced`.
    pub fn poll_acknowledgement(&mut self, is_forced: bool) -> Option<ImageAction> {
        let is_due = self.received_offset - self.acknowledged_offset >= ACKNOWLEDGEMENT_BYTES;
        (is_due || is_forced).then(|| {
            self.acknowledged_offset = self.received_offset;
            self.repeat_acknowledgement()
        })
    }

    /// Returns an acknowledgement that only keeps the stream alive.
    pub fn repeat_acknowledgement(&self) -> ImageAction {
        ImageAction::Acknowledge(self.acknowledged_offset)
    }

    fn append_records(
        &mut self,
        mut records: &[u8],
        writer: &Mutex<BackupWriter>,
    ) -> Result<(), StreamError> {
        let mut remainder = records;
        while !remainder.is_empty() {
            let record @ VersionedMutation { version, mutation } =
                VersionedMutation::read(&mut remainder)?;
            if self.needs_tails {
                self.tail_tracker.apply_record(record);
            }
            if mutation.space != Space::Metadata || mutation.group != MARKER_GROUP {
                continue;
            }
            let marker = decode(mutation.value.unwrap_or_default())?;
            self.highest_marker = self.highest_marker.max(marker);
            if self.is_following {
                self.buffer.extend_from_slice(&records[..records.len() - remainder.len()]);
                records = remainder;
                let chunk_count = self.write_chunk(writer)?;
                let has_tail = !self.tail_tracker.is_tail_complete(version);
                let marker =
                    PendingMarker { number: marker, index: version, chunk_count, has_tail };
                self.new_markers.push_back(marker);
            }
        }
        self.buffer.extend_from_slice(records);
        if self.buffer.len() >= CHUNK_BYTES {
            self.write_chunk(writer)?;
        }
        Ok(())
    }

    /// Writes `buffer` unless it is empty, and returns the number of chunks.
    fn write_chunk(&mut self, writer: &Mutex<BackupWriter>) -> Result<usize, StreamError> {
        // The buffer is not reused, so that thousands of following streams hold little memory.
        let chunk = std::mem::take(&mut self.buffer);
        let mut chunks = self.chunks.lock().expect("a panic aborts the process");
        if !chunk.is_empty() {
            let mut writer = writer.lock().expect("a panic aborts the process");
            chunks.push(writer.write_chunk(chunk).map_err(StreamError::Io)?);
        }
        Ok(chunks.len())
    }

    fn handle_end(
        &mut self,
        end: &ImageEnd,
        writer: &Mutex<BackupWriter>,
        mut report: impl FnMut(Event),
    ) -> Result<(), StreamError> {
        if !std::mem::replace(&mut self.is_following, true) {
            report(Event::Following(self.highest_marker));
        }
        while let Some(PendingMarker { number, index, chunk_count, has_tail }) =
            self.new_markers.pop_front_if(|marker| self.tail_tracker.is_tail_complete(marker.index))
        {
            let position = LogPosition { epoch: end.position.epoch, index };
            let tail_end = if has_tail { self.write_chunk(writer)? } else { chunk_count };
            let (chunks, tail_range) = (Arc::clone(&self.chunks), chunk_count..tail_end);
            report(Event::Cut(number, StreamCut { position, chunks, tail_range }));
        }
        Ok(())
    }
}
