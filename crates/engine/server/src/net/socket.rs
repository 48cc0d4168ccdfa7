//! What carries the bytes of a [`Stream`](super::Stream): a TCP socket, or a channel of a proxy's.

use std::io::{self, ErrorKind, Write};
use std::sync::{Arc, Mutex, MutexGuard};

use stampede_protocol::channel::{ChannelId, Multiplexer};

use super::tcp::TcpSocket;

/// The channels of one connection from `stampede proxy`, each owned by the id of a connection of the
/// same worker. The lock is never contended.
#[derive(Clone, Default)]
pub(crate) struct SharedMultiplexer(Arc<Mutex<Multiplexer<Option<u32>>>>);

impl SharedMultiplexer {
    pub fn lock(&self) -> MutexGuard<'_, Multiplexer<Option<u32>>> {
        self.0.lock().expect("a panic aborts the process")
    }
}

/// A non-blocking byte stream.
pub(super) enum Socket {
    Tcp(TcpSocket),
    Channel(SharedMultiplexer, ChannelId),
}

impl Socket {
    /// Reads into `buffer` once. Returns 0 if there is no input, and an error at its end.
    pub fn read_once(&mut self, mut buffer: &mut [u8]) -> io::Result<usize> {
        let (read_bytes, is_at_end) = match self {
            Self::Tcp(socket) => match socket.read(buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => (0, false),
                result => (result?, true),
            },
            Self::Channel(multiplexer, id) => {
                let capacity = buffer.len();
                let copy_part = |part: &[u8]| buffer.write(part).unwrap_or(0);
                let remaining_bytes = multiplexer.lock().consume_input(*id, copy_part);
                (capacity - buffer.len(), remaining_bytes.is_none())
            }
        };
        if read_bytes == 0 && is_at_end {
            Err(ErrorKind::UnexpectedEof.into())
        } else {
            Ok(read_bytes)
        }
    }

    /// Writes once, and returns how much of `bytes` was accepted.
    pub fn write_once(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match self {
            Self::Tcp(socket) => socket.write(bytes),
            Self::Channel(multiplexer, id) => Ok(multiplexer.lock().send_data(*id, bytes)),
        }
    }

    pub fn count_unread_bytes(&self) -> io::Result<u64> {
        match self {
            Self::Tcp(socket) => socket.count_unread_bytes(),
            Self::Channel(..) => Ok(self.count_buffered_bytes() as u64),
        }
    }

    /// Returns the size of the unread input that the process holds, rather than the kernel.
    pub fn count_buffered_bytes(&self) -> usize {
        let Self::Channel(multiplexer, id) = self else { return 0 };
        multiplexer.lock().count_input_bytes(*id)
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        if let Self::Channel(multiplexer, id) = self {
            multiplexer.lock().close_channel(*id);
        }
    }
}
