//! The frames between the workers of one server, and the reuse of their buffers.

use stampede_base::ByteQueue;
use stampede_pacing::Urgency;
use stampede_protocol::id::ServerId;

use crate::{Origin, RequestSource};

/// A worker with more spare buffers than this for each worker returns the next ones to their senders.
const KEPT_BUFFER_COUNT: usize = 4;
/// The buffers that wait for a batch to their sender.
const MAX_RETURNED_BUFFER_COUNT: usize = 32;
/// All spare buffers of a server share this. Their number grows with the square of the worker count.
const SERVER_SPARE_BYTES: usize = 64 << 20;
/// The bounds on the share of one buffer.
const MIN_SPARE_BUFFER_BYTES: usize = 4 << 10;
const MAX_SPARE_BUFFER_BYTES: usize = 128 << 10;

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
    /// A buffer with more capacity is not reused.
    max_buffer_bytes: usize,
}

impl LocalBatches {
    pub fn new(worker_index: u16, worker_count: u16) -> Self {
        let batches = (0..worker_count).map(|_| LocalFrames::default()).collect();
        let buffer_count =
            (KEPT_BUFFER_COUNT + MAX_RETURNED_BUFFER_COUNT) * usize::from(worker_count).pow(2);
        let max_buffer_bytes = (SERVER_SPARE_BYTES / buffer_count)
            .clamp(MIN_SPARE_BUFFER_BYTES, MAX_SPARE_BUFFER_BYTES);
        Self { worker_index, batches, spare_buffers: Vec::new(), max_buffer_bytes }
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
        if batch.frames.get_capacity_bytes() > self.max_buffer_bytes {
            return;
        }
        let has_surplus = self.spare_buffers.len() >= KEPT_BUFFER_COUNT * self.get_worker_count();
        let returned = &mut self.batches[usize::from(batch.sender_index)].returned_buffers;
        if !has_surplus {
            self.spare_buffers.push(batch.frames);
        } else if returned.len() < MAX_RETURNED_BUFFER_COUNT {
            returned.push(batch.frames);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends a burst of batches of `frame_bytes` between all workers. Returns the memory that they keep.
    fn measure_spare_bytes(worker_count: u16, frame_bytes: usize) -> usize {
        let mut workers =
            Vec::from_iter((0..worker_count).map(|index| LocalBatches::new(index, worker_count)));
        let (action, mut batches) = (LocalAction::Respond(0), Vec::new());
        for sender in &mut workers {
            for receiver_index in (0..40).flat_map(|_| 0..worker_count) {
                sender.push_frames(receiver_index, action, |buffer| buffer.reserve(frame_bytes));
                batches.push((receiver_index, sender.take_batch(receiver_index).unwrap()));
            }
        }
        for (receiver_index, batch) in batches {
            workers[usize::from(receiver_index)].recycle_batch(batch);
        }
        let buffers = workers.iter().flat_map(|worker| {
            worker
                .batches
                .iter()
                .flat_map(|batch| &batch.returned_buffers)
                .chain(&worker.spare_buffers)
        });
        buffers.map(ByteQueue::get_capacity_bytes).sum()
    }

    #[test]
    fn spare_buffers_of_all_workers_share_one_budget() {
        for worker_count in [2, 4, 8] {
            assert!(measure_spare_bytes(worker_count, 2 << 10) > 0, "no small buffer is reused");
            for frame_bytes in [20 << 10, 100 << 10, 500 << 10] {
                let spare_bytes = measure_spare_bytes(worker_count, frame_bytes);
                assert!(
                    spare_bytes <= SERVER_SPARE_BYTES,
                    "{worker_count} workers keep {spare_bytes} bytes"
                );
            }
        }
    }
}
