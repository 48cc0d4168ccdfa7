//! A non-blocking stream: TCP with or without TLS, or a Unix socket.

use std::io::{self, BufRead, BufReader, ErrorKind, IoSlice, Read, Write};
use std::os::fd::AsRawFd;
use std::sync::Arc;

use mio::net::{TcpStream, UnixStream};
use rustls::{ClientConfig, ClientConnection};
use stampede_credentials::get_tls_server_name;
use stampede_protocol::checksum::ChecksumCodec;

use crate::checksum_stream::MAX_WRITE_BYTES;

/// rustls reads at most one record at a time, so a buffer saves system calls.
const TLS_READ_BUFFER_BYTES: usize = 64 << 10;

/// A non-blocking connection to a server.
pub enum Stream {
    /// Without encryption.
    Plain(TcpStream),
    /// A TLS session and its socket.
    Tls(Box<ClientConnection>, BufReader<TcpStream>),
    /// Through `stampede proxy`.
    Unix(UnixStream),
}

impl Stream {
    /// Wraps `socket`, which may still be connecting.
    pub fn new(socket: TcpStream, tls: Option<&Arc<ClientConfig>>) -> io::Result<Self> {
        let Some(config) = tls else { return Ok(Self::Plain(socket)) };
        let session = ClientConnection::new(config.clone(), get_tls_server_name())
            .map_err(io::Error::other)?;
        Ok(Self::Tls(Box::new(session), BufReader::with_capacity(TLS_READ_BUFFER_BYTES, socket)))
    }

    /// Returns the number of bytes in the socket's send queue, or 0 if the system does not tell.
    #[allow(unsafe_code, reason = "SIOCOUTQ has no safe wrapper")]
    pub(crate) fn count_unacknowledged_bytes(&self) -> usize {
        let socket: &dyn AsRawFd = match self {
            Self::Plain(socket) => socket,
            Self::Unix(socket) => socket,
            Self::Tls(_, socket) => socket.get_ref(),
        };
        let mut byte_count: libc::c_int = 0;
        // SAFETY: `socket` is open, and the kernel writes at most one integer.
        unsafe { libc::ioctl(socket.as_raw_fd(), libc::TIOCOUTQ, &raw mut byte_count) };
        byte_count as usize
    }

    /// Sends the encrypted bytes that earlier calls could not.
    pub fn flush(&mut self) -> io::Result<()> {
        if let Self::Tls(session, socket) = self {
            while session.wants_write() {
                session.write_tls(&mut SignalFreeWriter(socket.get_ref()))?;
            }
        }
        Ok(())
    }

    /// Sends as much of `output` as the socket accepts, and removes that part.
    pub fn write_from(&mut self, output: &mut Vec<u8>) -> io::Result<()> {
        let mut offset = 0;
        let result = loop {
            match self.flush().and_then(|()| self.write_some(&output[offset..])) {
                Ok(0) => break Ok(()),
                Ok(length) => offset += length,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => break Err(error),
            }
        };
        output.drain(..offset);
        result
    }

    /// Like [`Self::write_from`], but in the blocks of `codec`. `blocks` holds those that are not sent yet.
    pub(super) fn write_blocks_from(
        &mut self,
        output: &mut Vec<u8>,
        codec: &mut ChecksumCodec,
        blocks: &mut Vec<u8>,
    ) -> io::Result<()> {
        let (mut offset, mut result) = (0, self.write_from(blocks));
        while result.is_ok() && offset < output.len() {
            let end = output.len().min(offset + MAX_WRITE_BYTES);
            codec.encode_blocks(&output[offset..end], blocks);
            (offset, result) = (end, self.write_from(blocks));
        }
        output.drain(..offset);
        result
    }

    fn write_some(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match self {
            _ if bytes.is_empty() => Ok(0),
            Self::Plain(socket) => socket.write(bytes),
            Self::Unix(socket) => {
                socket2::SockRef::from(&*socket).send_with_flags(bytes, libc::MSG_NOSIGNAL)
            }
            Self::Tls(session, _) => session.writer().write(bytes),
        }
    }

    /// Reads into `buffer`. Returns 0 at the end of the stream.
    pub fn read(&mut self, buffer: &mut [u8]) -> io::Result<Input> {
        let mut read_plaintext = |socket: &mut dyn Read| {
            socket.read(buffer).map(|length| Input { length, is_drained: length < buffer.len() })
        };
        let (session, socket) = match self {
            Self::Plain(socket) => return read_plaintext(socket),
            Self::Unix(socket) => return read_plaintext(socket),
            Self::Tls(session, socket) => (session, socket),
        };
        let mut is_socket_drained = false;
        loop {
            match session.reader().read(buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                result => {
                    let length = result?;
                    let is_drained =
                        is_socket_drained && socket.buffer().is_empty() && length < buffer.len();
                    return Ok(Input { length, is_drained });
                }
            }
            if socket.buffer().is_empty() {
                is_socket_drained = socket.fill_buf()?.len() < TLS_READ_BUFFER_BYTES;
            }
            session.read_tls(socket)?;
            session.process_new_packets().map_err(io::Error::other)?;
        }
    }
}

/// A socket's own `write_vectored` raises `SIGPIPE`, which the application may not ignore.
struct SignalFreeWriter<'a>(&'a TcpStream);

impl Write for SignalFreeWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes)
    }

    fn write_vectored(&mut self, slices: &[IoSlice]) -> io::Result<usize> {
        socket2::SockRef::from(self.0).send_vectored_with_flags(slices, libc::MSG_NOSIGNAL)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// The result of one [`Stream::read`].
pub struct Input {
    /// The number of bytes, or 0 at the end of the stream.
    pub length: usize,
    /// Whether the next read is known to block, which saves its system call.
    pub is_drained: bool,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[allow(unsafe_code, reason = "signal masks have no safe wrapper")]
    #[expect(deprecated, reason = "it is the provider of `stampede-credentials`")]
    fn tls_write_to_a_closed_socket_raises_no_signal() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let socket = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        socket.shutdown(std::net::Shutdown::Write).unwrap();
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let builder = ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .unwrap();
        let config = Arc::new(
            builder.with_root_certificates(rustls::RootCertStore::empty()).with_no_client_auth(),
        );
        let mut stream = Stream::new(TcpStream::from_std(socket), Some(&config)).unwrap();
        // A blocked signal stays pending, although this process ignores it.
        // SAFETY: The set is initialized, and the mask is that of this thread alone.
        let write = move || unsafe {
            let mut signals = std::mem::zeroed();
            libc::sigaddset(&raw mut signals, libc::SIGPIPE);
            libc::pthread_sigmask(libc::SIG_BLOCK, &raw const signals, std::ptr::null_mut());
            assert_eq!(stream.flush().unwrap_err().kind(), ErrorKind::BrokenPipe);
            libc::sigpending(&raw mut signals);
            libc::sigismember(&raw const signals, libc::SIGPIPE)
        };
        assert_eq!(std::thread::spawn(write).join().unwrap(), 0);
    }
}
