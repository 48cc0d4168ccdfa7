//! The thread that saves the sequencer's record, beside the group commits of the log.

use std::time::Duration;

use rand::Rng;
use stampede_protocol::id::ServerId;
use stampede_wal::{MemoryFileSystem, SequencerFile};

use crate::scheduler::{Event, Scheduler, Timer};

/// The wait before a failed save is repeated.
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// A save opens, writes and syncs two copies.
const OPERATION_COUNT: u64 = 8;

pub(super) struct SequencerThread {
    file: SequencerFile,
    file_system: MemoryFileSystem,
    timer: Timer,
    /// The record of the running save.
    record: Option<Vec<u8>>,
}

impl SequencerThread {
    pub fn new(file: SequencerFile, server: ServerId, file_system: MemoryFileSystem) -> Self {
        Self { file, file_system, timer: Timer::new(Event::DiskSync(server)), record: None }
    }

    pub fn start_save(&mut self, record: Vec<u8>, latency: Duration, scheduler: &mut Scheduler) {
        assert!(self.record.replace(record).is_none(), "one save runs at a time");
        self.timer.set_deadline(scheduler.now + latency, scheduler);
    }

    /// Performs the running save if it is due. Returns whether that has ended.
    pub fn finish_save(&mut self, is_stalled: bool, scheduler: &mut Scheduler) -> bool {
        let Some(record) = self.record.as_ref().filter(|_| self.timer.take_expiry(scheduler.now))
        else {
            return false;
        };
        if is_stalled || self.file.write_record(&self.file_system, record).is_err() {
            self.timer.set_deadline(scheduler.now + RETRY_DELAY, scheduler);
            return false;
        }
        self.record = None;
        true
    }

    /// Performs a random prefix of the file operations of the running save.
    pub fn interrupt_save(mut self, rng: &mut impl Rng) {
        if let Some(record) = self.record {
            self.file_system.fail_after(rng.random_range(0..=OPERATION_COUNT));
            self.file.write_record(&self.file_system, &record).ok();
            self.file_system.set_failing(false);
        }
    }
}
