//! The thread that compresses and writes images, so that neither a worker nor a commit waits for that.

use std::time::Duration;

use stampede_wal::{FileSystem, SyncReport};

use super::{DiskQueue, RETRY_DELAY, SharedLog};

/// Smaller writes wait this long for more chunks, because each sync competes with those of the log.
const MIN_WRITE_BYTES: u64 = 256 << 10;
const BATCHING_DELAY: Duration = Duration::from_millis(5);

impl<F: FileSystem> DiskQueue<F> {
    pub(super) fn run_image_writes(&self, report: impl Fn(u16, SyncReport)) {
        loop {
            let is_idle = |log: &mut SharedLog<F>| {
                log.is_image_thread_idle = !log.writer.needs_image_write() && !log.is_closed;
                log.is_image_thread_idle
            };
            let log = self.image_signal.wait_while(self.lock_log(), is_idle);
            let mut log = log.expect("a panic aborts the process");
            if log.writer.get_metrics().pending_image_bytes < MIN_WRITE_BYTES {
                drop(log);
                std::thread::sleep(BATCHING_DELAY);
                log = self.lock_log();
            }
            // Closing the writer performs the remaining writes.
            if log.is_closed {
                return;
            }
            let Some(mut write) = log.writer.poll_image_write() else { continue };
            self.lock_status().is_writing_image = true;
            drop(log);
            let result = write.write_blocking();
            let has_failed = result.is_err();
            let mut log = self.lock_log();
            let was_blocked = log.writer.is_blocked();
            let result = log.writer.handle_image_write(write, result);
            self.lock_status().record_image_write(result, was_blocked, log.writer.get_metrics());
            self.send_reports(log, &report);
            if has_failed {
                std::thread::sleep(RETRY_DELAY);
                self.lock_status().is_writing_image = false;
            }
        }
    }
}
