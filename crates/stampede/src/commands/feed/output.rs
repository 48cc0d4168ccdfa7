//! The standard output of `feed read`, which must confirm each page before the command acknowledges it.
//!
//! A successful `write` only shows that the kernel has buffered the lines. So each kind of output has its own
//! confirmation, and a kind without one is refused before the first change is read.

use std::fs::File;
use std::io::{self, IsTerminal, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::{FileExt, FileTypeExt, MetadataExt};

use anyhow::bail;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::io::{ioctl_fionread, retry_on_intr};
use rustix::ioctl::{Getter, Opcode, ioctl};
use rustix::net::AddressFamily;
use rustix::net::sockopt::{socket_domain, socket_error};

/// How often the command tests whether a pipe or a socket is empty, for which there is no event.
const POLL_INTERVAL: Timespec = Timespec { tv_sec: 0, tv_nsec: 1_000_000 };

enum OutputKind {
    /// A regular file, with its length after the previous write of this process.
    File {
        own_length: u64,
    },
    Pipe,
    UnixSocket,
    /// A terminal or `/dev/null`, which consumes whatever it accepts.
    Sink,
}

/// Standard output.
pub struct FeedOutput {
    file: File,
    kind: OutputKind,
}

impl FeedOutput {
    /// Fails if standard output cannot confirm that lines were stored or read.
    pub fn open() -> anyhow::Result<Self> {
        let file = File::from(io::stdout().as_fd().try_clone_to_owned()?);
        let metadata = file.metadata()?;
        let file_type = metadata.file_type();
        let is_null_device = file_type.is_char_device()
            && std::fs::metadata("/dev/null").is_ok_and(|null| null.rdev() == metadata.rdev());
        let kind = if file_type.is_file() {
            OutputKind::File { own_length: 0 }
        } else if file_type.is_fifo() {
            OutputKind::Pipe
        } else if socket_domain(&file) == Ok(AddressFamily::UNIX) {
            OutputKind::UnixSocket
        } else if is_null_device || file.is_terminal() {
            OutputKind::Sink
        } else {
            bail!(
                "standard output is a network socket or a device, which cannot confirm that a change \
                 was read; use a file, a pipe or a Unix socket"
            );
        };
        Ok(Self { file, kind })
    }

    /// Writes `lines`, and returns once they are stored or read.
    pub fn deliver_lines(&mut self, lines: &[u8]) -> io::Result<()> {
        let Self { file, kind } = self;
        if lines.is_empty() {
            return Ok(());
        }
        let count_unread_bytes = match kind {
            OutputKind::File { own_length } => return append_lines(file, lines, own_length),
            OutputKind::Sink => return file.write_all(lines),
            OutputKind::Pipe => |pipe: &File| Ok(ioctl_fionread(pipe)?),
            OutputKind::UnixSocket => count_unread_socket_bytes,
        };
        file.write_all(lines)?;
        let mut is_closed = false;
        while count_unread_bytes(file)? > 0 {
            if is_closed {
                return Err(create_unread_error());
            }
            // Without requested events, only the loss of the last reader ends the wait early.
            let descriptors = &mut [PollFd::new(&*file, PollFlags::empty())];
            is_closed = retry_on_intr(|| poll(descriptors, Some(&POLL_INTERVAL)))? > 0;
        }
        Ok(())
    }
}

fn create_unread_error() -> io::Error {
    io::Error::other("its reader has left changes unread, which stay in the feed")
}

/// Returns the memory of the data that the peer of the Unix `socket` has not read.
#[expect(unsafe_code, reason = "rustix has no wrapper for SIOCOUTQ")]
fn count_unread_socket_bytes(socket: &File) -> io::Result<u64> {
    const SIOCOUTQ: Opcode = libc::TIOCOUTQ as Opcode;
    // SAFETY: SIOCOUTQ writes one `int`.
    let byte_count = unsafe { ioctl(socket, Getter::<SIOCOUTQ, libc::c_int>::new()) }?;
    // A peer that closes with unread data first sets this error, and then empties the queue.
    socket_error(socket)?.map_err(|_| create_unread_error())?;
    Ok(byte_count as u64)
}

/// Writes and syncs `lines` to the regular file that is standard output. It first ends a line that a
/// failed write has left incomplete. Truncating that could delete what another program has written.
/// `own_length` is the length of the file after the previous call.
fn append_lines(output: &mut File, lines: &[u8], own_length: &mut u64) -> io::Result<()> {
    // The consumers of other segments may append to the same file.
    fcntl_lock(&*output, FlockOperation::LockExclusive)?;
    // Standard output is write-only. Closing this descriptor releases the lock, so it outlives the write.
    let reader = File::open("/proc/self/fd/1");
    if let Some(last_offset) = output.metadata()?.len().checked_sub(1) {
        let mut last_byte = [0];
        let is_complete = match &reader {
            Ok(reader) => reader.read_at(&mut last_byte, last_offset)? == 0 || last_byte == *b"\n",
            // Without permission to read, only this process's own write is known to be complete.
            Err(_) => *own_length == last_offset + 1,
        };
        if !is_complete {
            output.write_all(b"\n")?;
        }
    }
    output.write_all(lines)?;
    *own_length = output.metadata()?.len();
    fcntl_lock(&*output, FlockOperation::Unlock)?;
    output.sync_data()
}
