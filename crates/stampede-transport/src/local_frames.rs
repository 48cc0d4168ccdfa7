//! The frames between the workers of one server, and the reuse of their buffers.

use stampede_base::ByteQueue;
use stampede_pacing::Urgency;
use stampede_protocol::id::ServerId;

use crate::{Origin, RequestSource};

/// A worker with more spare buffers than this for each worker returns the next ones to their senders.
const KEPT_BUFFER_COUNT: usize = 4;
/// The buffers that wait for a batch to their sender.
const MAX_RETURNED_BUFFER_COUNT: usize = 32;

/// What the receiving worker does with frames.
#[derive(Clone, Copy, Debug)]
pub enum LocalAction {
    /// Handles the frame.
    Handle(Origin),
    /// Admits the request.
    Admit(RequestSource),
    /// Sends the frames on its client connection with this id.
    Respond(u32),
    /// Sends the frames on its connection to this peer.
    Relay(ServerId, Urgency),
}

/// The frames that one worker passes to another worker of its server at once.
///
/// They share one queue, because each cache line has to move between the two processors.
#[derive(Default)]
pub struct LocalFrames {
    frames: ByteQueue<LocalAction>,
    request_bytes: usize,
    sender_index: u16,
    /// Empty buffers of the receiver. A worker that sends more batches than it receives would
    /// otherwise allocate the difference.
    returned_buffers: Vec<ByteQueue<LocalAction>>,
}

impl LocalFrames {
    /// Returns the frames.
    #[inline]
    pub fn get_frames(&self) -> &ByteQueue<LocalAction> {
        &self.frames
    }

    /// Returns the size of the frames with [`LocalAction::Admit`].
    #[inline]
    pub fn get_request_bytes(&self) -> usize {
        self.request_bytes
    }
}

/// The open batches of one worker.
pub(crate) struct LocalBatches {
    worker_index: u16,
    /// Indexed by worker. This worker's own element holds the frames that it sends to itself.
    batches: Vec<LocalFrames>,
    spare_buffers: Vec<ByteQueue<LocalAction>>,
}

impl LocalBatches {
    pub fn new(worker_index: u16, worker_count: u16) -> Self {
        let batches = (0..worker_count).map(|_| LocalFrames::default()).collect();
        Self { worker_index, batches, spare_buffers: Vec::new() }
    }

    #[inline]
    pub fn get_worker_count(&self) -> usize {
        self.batches.len()
    }

    /// Adds the frames that `write` appends to the batch for the worker `worker_index`.
    #[inline(always)]
    pub fn push_frames(
        &mut self,
        worker_index: u16,
        action: LocalAction,
        write: impl FnOnce(&mut Vec<u8>),
    ) {
        let LocalFrames { frames, request_bytes, .. } =
            &mut self.batches[usize::from(worker_index)];
        frames.push(
            action,
            #[inline(always)]
            |buffer| {
                let start = buffer.len();
                write(buffer);
                if matches!(action, LocalAction::Admit(_)) {
                    *request_bytes += buffer.len() - start;
                }
            },
        );
    }

    #[inline]
    pub fn has_frames(&self, worker_index: u16) -> bool {
        !self.batches[usize::from(worker_index)].frames.is_empty()
    }

    #[inline]
    pub fn take_batch(&mut self, worker_index: u16) -> Option<LocalFrames> {
        self.has_frames(worker_index).then(|| {
            let frames = self.spare_buffers.pop().unwrap_or_default();
            let batch = &mut self.batches[usize::from(worker_index)];
            batch.sender_index = self.worker_index;
            std::mem::replace(batch, LocalFrames { frames, ..LocalFrames::default() })
        })
    }

    pub fn recycle_batch(&mut self, mut batch: LocalFrames) {
        batch.frames.clear();
        self.spare_buffers.append(&mut batch.returned_buffers);
        let has_surplus = self.spare_buffers.len() >= KEPT_BUFFER_COUNT * self.get_worker_count();
        let returned = &mut self.batches[usize::from(batch.sender_index)].returned_buffers;
        if !has_surplus {
            self.spare_buffers.push(batch.frames);
        } else if returned.len() < MAX_RETURNED_BUFFER_COUNT {
            returned.push(batch.frames);
        }
    }
}
