//! A worker's access to the server's log.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use mio::Registry;
use stampede_wal::{DiskBatch, EncodedBatch};
use stampede_worker::{Durability, LoadState, Worker};

use super::Message;
use crate::disk::DiskRing;
use crate::state::ServerState;

/// A smaller batch would rarely save a block.
const MIN_COMPRESSED_BYTES: usize = 2 << 10;

/// Syncs a worker's batches through its ring, or through the write thread if it has none.
pub(super) struct WorkerDisk {
    index: u16,
    state: Arc<ServerState>,
    ring: Option<DiskRing>,
    /// This worker's part of the entries that the server holds in memory.
    retained_bytes: u64,
    ring_error: Option<std::io::Error>,
}

impl WorkerDisk {
    pub fn new(index: u16, state: Arc<ServerState>, registry: &Registry) -> Self {
        let is_durable = state.options.settings.durability == Durability::Disk;
        let (ring, ring_error) = match is_durable.then(|| DiskRing::new(registry)).transpose() {
            Ok(ring) => (ring, None),
            Err(error) => (None, Some(error)),
        };
        Self { index, state, ring, ring_error, retained_bytes: 0 }
    }

    /// Blocks until the log is open, and keeps the ring if the log can use it.
    pub fn wait_for_log(&mut self) {
        if !self.state.disk.uses_rings() {
            self.ring = None;
        } else if let Some(error) = self.ring_error.take() {
            let index = self.index;
            tracing::warn!(index, %error, "cannot create an io_uring; a thread writes the log");
        }
        if self.ring.is_none() {
            self.state.disk.disable_rings();
        }
    }

    /// Queues the batch of a turn, and calls [`Self::start_sync`].
    pub fn submit_batch(&mut self, batch: DiskBatch, load: &LoadState) {
        // A worker has CPU time to spare whenever the device is the limit: `journal/decisions/disk-path-cost.md`.
        let must_compress = batch.records.len() >= MIN_COMPRESSED_BYTES && !load.is_busy();
        let encode_batch =
            if must_compress { EncodedBatch::with_compression } else { EncodedBatch::new };
        self.state.disk.submit(self.index, encode_batch(batch));
        self.start_sync();
    }

    /// Syncs the queued batches unless a sync is in progress. Every turn must end with this call.
    pub fn start_sync(&mut self) {
        if let Some(ring) = self.ring.as_mut().filter(|ring| !ring.is_writing()) {
            ring.start_write(&self.state.disk);
        }
    }

    /// Reports the end of a sync that this worker started, to `core` and to the other workers.
    pub fn poll_sync(&mut self, core: &mut Worker) {
        self.exchange_retained_bytes(core);
        let Some(ring) = &mut self.ring else { return };
        ring.poll_completion(&self.state.disk, |index, report| {
            if index == self.index {
                core.handle_synced(report);
            } else {
                self.state.send_message(index, Message::Synced(report));
            }
        });
    }

    /// Publishes the size of the entries of `core`, and tells it that of the other workers.
    fn exchange_retained_bytes(&mut self, core: &mut Worker) {
        let total_bytes = &self.state.disk.retained_bytes;
        let old_bytes = std::mem::replace(&mut self.retained_bytes, core.get_log_bytes());
        if self.retained_bytes != old_bytes {
            total_bytes.fetch_add(self.retained_bytes.wrapping_sub(old_bytes), Ordering::Relaxed);
        }
        core.set_other_log_bytes(total_bytes.load(Ordering::Relaxed) - self.retained_bytes);
    }

    /// Ends the worker's sync in progress, and leaves the queued batches to the write thread.
    pub fn close(self) {
        if let Some(mut ring) = self.ring {
            let report = |index, report| self.state.send_message(index, Message::Synced(report));
            ring.wait_for_write(&self.state.disk, report);
            self.state.disk.disable_rings();
        }
    }
}
