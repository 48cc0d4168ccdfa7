//! Lets a worker write the log itself, through io_uring, without waiting for the disk.
//!
//! The write thread sleeps twice for each sync and preempts a worker each time it wakes. A ring costs
//! the worker one system call (see `journal/decisions/disk-tail-latency.md`).

use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;

use io_uring::{IoUring, opcode, types};
use mio::unix::SourceFd;
use mio::{Interest, Registry};
use stampede_wal::{DiskFeatures, OsFileSystem, SyncReport, WriteRequest};

use super::DiskQueue;
use super::zeroing::get_zeros;
use crate::mailbox::WAKER_TOKEN;

/// `RWF_DSYNC` would not do: Linux 6.15 to 6.16.3 skip its sync if a direct write goes to a new or an
/// unwritten extent. With `RWF_SYNC` no kernel takes that shortcut
/// (`journal/decisions/write-ahead-log.md`).
///
/// Without `RWF_NOWAIT`, a write that must wait would run on a kernel thread that has no priority
/// over the workers.
pub(super) const WRITE_FLAGS: i32 = libc::RWF_SYNC | libc::RWF_NOWAIT;

/// The `user_data` of the write of a group. That of the zeros beside it is 0.
const GROUP_USER_DATA: u64 = 1;
pub(super) const MAX_ENTRY_COUNT: u32 = 2;

/// Logs the features of the disk, and returns whether rings can write to it.
pub(super) fn probe_support(features: DiskFeatures) -> bool {
    let DiskFeatures { has_direct_io, has_preallocation, has_nonblocking_writes } = features;
    let io_uring_error = create_ring().err().map(|error| error.to_string());
    let is_supported = has_nonblocking_writes && io_uring_error.is_none();
    tracing::info!(
        backend = if is_supported { "io_uring" } else { "thread" },
        has_direct_io,
        has_preallocation,
        has_nonblocking_writes,
        io_uring_error,
        "probed the data directory"
    );
    is_supported
}

/// It fails before Linux 5.19, and where a container's policy forbids io_uring.
fn create_ring() -> io::Result<IoUring> {
    let ring =
        IoUring::builder().setup_coop_taskrun().setup_taskrun_flag().build(MAX_ENTRY_COUNT)?;
    // A policy can forbid this system call alone.
    ring.submit()?;
    Ok(ring)
}

/// One worker's ring, with at most one group in progress.
pub(crate) struct DiskRing {
    pub(super) ring: IoUring,
    /// The submitted request. It keeps its buffer and its file alive.
    write: Option<WriteRequest<OsFileSystem>>,
    /// The entries without a completion. The write ends after all, because late zeros could erase the next group.
    pending_count: usize,
    group_result: i32,
    has_submission_failed: bool,
}

impl DiskRing {
    /// Creates a ring whose completions end a poll of `registry`.
    pub fn new(registry: &Registry) -> io::Result<Self> {
        let ring = create_ring()?;
        registry.register(&mut SourceFd(&ring.as_raw_fd()), WAKER_TOKEN, Interest::READABLE)?;
        Ok(Self {
            ring,
            write: None,
            pending_count: 0,
            group_result: 0,
            has_submission_failed: false,
        })
    }

    pub fn is_writing(&self) -> bool {
        self.write.is_some()
    }

    /// Starts to write the queued batches of all workers, unless any thread has a write in progress.
    #[expect(unsafe_code, reason = "the kernel reads the buffer after the submission returns")]
    pub fn start_write(&mut self, queue: &DiskQueue) {
        let Some((mut request, zeroed_range)) = queue.poll_write() else { return };
        let descriptor = types::Fd(request.get_file().as_raw_fd());
        let blocks = request.assemble_blocks();
        let entry = opcode::Write::new(descriptor, blocks.as_ptr(), blocks.len() as u32)
            .offset(request.get_range().start)
            .rw_flags(WRITE_FLAGS)
            .build()
            .user_data(GROUP_USER_DATA);
        // Its result is ignored: nothing reads the zeros.
        let zeroing_entry = zeroed_range.map(|range| {
            let zeros = get_zeros(&range);
            opcode::Write::new(descriptor, zeros.as_ptr(), zeros.len() as u32)
                .offset(range.start)
                .rw_flags(libc::RWF_NOWAIT)
                .build()
        });
        for entry in std::iter::once(entry).chain(zeroing_entry) {
            // SAFETY: `self.write` holds the request, which owns the buffer and the file, and nothing
            // uses it until the completion has been read. `Drop` leaks it otherwise. The zeros are static.
            unsafe { self.ring.submission().push(&entry) }.expect("the ring was empty");
            self.pending_count += 1;
        }
        self.write = Some(request);
        self.enter_kernel(0);
    }

    /// Ends the write in progress if the disk has completed it, and calls `report` for each worker
    /// whose batches are now durable. [`Self::start_write`] must follow before the worker sleeps.
    pub fn poll_completion(&mut self, queue: &DiskQueue, report: impl FnMut(u16, SyncReport)) {
        if self.write.is_none() {
            return;
        }
        let submission = self.ring.submission();
        let needs_kernel = submission.taskrun() || !submission.is_empty();
        drop(submission);
        if needs_kernel {
            self.enter_kernel(0);
        }
        if let Some(result) = self.poll_result() {
            self.handle_completion(result, queue, report);
        }
    }

    /// Returns the result of the group in progress, once all entries have completed.
    pub(super) fn poll_result(&mut self) -> Option<i32> {
        for entry in self.ring.completion() {
            self.pending_count -= 1;
            if entry.user_data() == GROUP_USER_DATA {
                self.group_result = entry.result();
            }
        }
        (self.pending_count == 0).then_some(self.group_result)
    }

    /// Ends the write in progress. `result` is a byte count or a negated error number.
    pub(super) fn handle_completion(
        &mut self,
        result: i32,
        queue: &DiskQueue,
        report: impl FnMut(u16, SyncReport),
    ) {
        let request = self.write.take().expect("only the write in progress completes");
        match u64::try_from(result).map_err(|_| io::Error::from_raw_os_error(-result)) {
            Ok(written_count) if written_count == request.get_byte_count() => {
                queue.complete_write(request, Ok(()), report);
            }
            Err(error) if error.kind() != ErrorKind::WouldBlock => {
                queue.complete_write(request, Err(error), report);
            }
            // The write is short, or would have blocked.
            _ => queue.delegate_write(request),
        }
    }

    /// Blocks until no write is in progress on this ring.
    pub fn wait_for_write(&mut self, queue: &DiskQueue, mut report: impl FnMut(u16, SyncReport)) {
        while self.write.is_some() {
            self.enter_kernel(1);
            self.poll_completion(queue, &mut report);
        }
    }

    /// Submits the queued write, and waits for `completion_count` completions. After an error, such
    /// as a lack of kernel memory, the write stays queued and the next poll submits it again.
    fn enter_kernel(&mut self, completion_count: usize) {
        let error = self.ring.submit_and_wait(completion_count).err();
        let error = error.filter(|error| error.kind() != ErrorKind::Interrupted);
        if !std::mem::replace(&mut self.has_submission_failed, error.is_some())
            && let Some(error) = error
        {
            tracing::error!(%error, "io_uring_enter failed; retrying the write to the log");
        }
    }
}

impl Drop for DiskRing {
    fn drop(&mut self) {
        // The kernel may still be reading the buffer.
        std::mem::forget(self.write.take());
    }
}
