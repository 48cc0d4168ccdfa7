//! A non-blocking TCP socket that can save the acknowledgements of small requests.
//!
//! Linux sends a bare acknowledgement when a read empties a socket in which two small segments are
//! unacknowledged. That packet costs half of what a response saves by waiting for the next one. So such input
//! is only peeked, and removed after the next write has acknowledged it. See
//! `journal/decisions/response-coalescing.md`.

use std::io::{self, ErrorKind, Read, Write};

use mio::net::TcpStream;

/// More input than this is read in the usual way.
const MAX_PEEKED_BYTES: usize = 2 << 10;

pub(super) struct TcpSocket {
    pub stream: TcpStream,
    /// Whether the next write is expected soon enough to carry the acknowledgement of the next read.
    pub defers_acknowledgements: bool,
    /// Whether a small read has followed the last write.
    has_unanswered_input: bool,
    /// The number of bytes at the front of the kernel's queue that were already returned.
    peeked_bytes: usize,
}

impl TcpSocket {
    pub fn new(stream: TcpStream) -> Self {
        Self {
            stream,
            defers_acknowledgements: false,
            has_unanswered_input: false,
            peeked_bytes: 0,
        }
    }

    /// Like [`Read::read`].
    pub fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.defers_acknowledgements
            && self.has_unanswered_input
            && let Some(prefix) = buffer.get_mut(..MAX_PEEKED_BYTES)
        {
            let queued_bytes = self.stream.peek(prefix)?;
            // Otherwise more input may follow, or the peeked bytes may hide the end of the stream.
            if (self.peeked_bytes + 1..MAX_PEEKED_BYTES).contains(&queued_bytes) {
                let start = std::mem::replace(&mut self.peeked_bytes, queued_bytes);
                prefix.copy_within(start..queued_bytes, 0);
                return Ok(queued_bytes - start);
            }
        }
        self.remove_peeked_bytes()?;
        let read_bytes = self.stream.read(buffer)?;
        self.has_unanswered_input = read_bytes < MAX_PEEKED_BYTES / 2;
        Ok(read_bytes)
    }

    /// Writes once, and returns how much of `bytes` was accepted.
    pub fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let written_bytes = match self.stream.write(bytes) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            result => result?,
        };
        self.has_unanswered_input = false;
        self.remove_peeked_bytes()?;
        Ok(written_bytes)
    }

    pub fn count_unread_bytes(&self) -> io::Result<u64> {
        Ok(rustix::io::ioctl_fionread(&self.stream)?.saturating_sub(self.peeked_bytes as u64))
    }

    fn remove_peeked_bytes(&mut self) -> io::Result<()> {
        match std::mem::take(&mut self.peeked_bytes) {
            0 => Ok(()),
            byte_count => self.stream.read_exact(&mut [0; MAX_PEEKED_BYTES][..byte_count]),
        }
    }
}

impl Drop for TcpSocket {
    /// Closing a socket with queued input would reset the connection.
    fn drop(&mut self) {
        self.remove_peeked_bytes().ok();
    }
}

#[cfg(test)]
mod tests {
    use std::net::{Shutdown, TcpListener};

    use rand::{Rng, SeedableRng};

    use super::*;

    /// Returns a client and its server. Both block, so that no test depends on the time of a delivery.
    fn create_pair() -> (std::net::TcpStream, TcpSocket) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        client.set_nodelay(true).unwrap();
        let mut server = TcpSocket::new(TcpStream::from_std(listener.accept().unwrap().0));
        server.defers_acknowledgements = true;
        (client, server)
    }

    fn transfer_bytes(client: &mut std::net::TcpStream, server: &mut TcpSocket, expected: &[u8]) {
        client.write_all(expected).unwrap();
        while server.count_unread_bytes().unwrap() < expected.len() as u64 {}
        let mut buffer = [0; 4 * MAX_PEEKED_BYTES];
        let read_bytes = server.read(&mut buffer).unwrap();
        assert_eq!(&buffer[..read_bytes], expected);
        assert_eq!(server.count_unread_bytes().unwrap(), 0);
    }

    #[test]
    fn each_read_returns_all_new_bytes_once() {
        let (mut client, mut server) = create_pair();
        let (mut rng, mut peek_count) = (rand::rngs::SmallRng::seed_from_u64(1), 0);
        for _ in 0..2000 {
            let max_length = if rng.random_ratio(1, 10) { 2 * MAX_PEEKED_BYTES } else { 600 };
            let request =
                Vec::from_iter((0..rng.random_range(1..max_length)).map(|_| rng.random()));
            server.defers_acknowledgements = rng.random_ratio(9, 10);
            transfer_bytes(&mut client, &mut server, &request);
            peek_count += usize::from(server.peeked_bytes > 0);
            if rng.random_ratio(1, 5) {
                assert_eq!(server.write(b"response").unwrap(), 8);
                assert_eq!(rustix::io::ioctl_fionread(&server.stream), Ok(0));
            }
        }
        assert!(peek_count > 500, "peek_count is {peek_count}");
    }

    #[test]
    fn peeked_bytes_neither_hide_the_end_of_the_stream_nor_reset_the_connection() {
        for is_closed_by_client in [true, false] {
            let (mut client, mut server) = create_pair();
            transfer_bytes(&mut client, &mut server, b"first");
            transfer_bytes(&mut client, &mut server, b"second");
            assert_eq!(server.peeked_bytes, 6);
            if is_closed_by_client {
                client.shutdown(Shutdown::Write).unwrap();
                assert_eq!(server.read(&mut [0; MAX_PEEKED_BYTES]).unwrap(), 0);
            }
            drop(server);
            assert_eq!(client.read(&mut [0]).unwrap(), 0);
        }
    }
}
