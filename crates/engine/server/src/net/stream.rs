//! A non-blocking connection with optional TLS or checksums. Its buffers hold only what the socket or the
//! consumer did not take, so an idle connection has none.

use std::io;
use std::net::Shutdown;

use bytes::{Buf, BytesMut};
use mio::net::TcpStream;
use stampede_credentials::TokenGrant;
use stampede_protocol::channel::ChannelId;
use stampede_protocol::checksum::{ChecksumCodec, ChecksumMismatch};
use stampede_protocol::frame::FrameError;

use super::socket::{SharedMultiplexer, Socket};
use super::tcp::TcpSocket;
use super::tls::{HEADROOM_BYTES, RecordLayer};

/// An empty buffer above this capacity is freed.
const MAX_IDLE_CAPACITY: usize = 16 << 10;
/// A longer write is encoded in parts, so that [`StreamBuffers`] holds no copy of it.
const MAX_ENCODED_BYTES: usize = 480 << 10;

/// The buffers that all streams of a thread use in turn, so that they stay in the cache.
#[derive(Default)]
pub(crate) struct StreamBuffers {
    input: Vec<u8>,
    /// The verified payload of the blocks in `input`.
    payload: Vec<u8>,
    /// The TLS records or the blocks of one write.
    ciphertext: Vec<u8>,
}

/// Why a connection yields no more frames.
#[derive(Debug, thiserror::Error)]
pub(crate) enum ReceiveError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Frame(#[from] FrameError),
    #[error(transparent)]
    Checksum(#[from] ChecksumMismatch),
}

pub(crate) struct Stream {
    socket: Socket,
    tls: Option<Box<RecordLayer>>,
    /// Set only without `tls`.
    checksums: Option<ChecksumCodec>,
    /// The plaintext of an incomplete frame.
    input: Vec<u8>,
    /// Bytes, encrypted if `tls` is set, that the socket has not accepted.
    output: BytesMut,
    /// The total number of bytes that the socket has accepted.
    sent_bytes: u64,
    /// The token of a client. The connection is closed once that is revoked.
    pub grant: Option<TokenGrant>,
}

impl Stream {
    /// Wraps a non-blocking `socket`.
    pub fn new(socket: std::net::TcpStream) -> Self {
        Self::from_socket(Socket::Tcp(TcpSocket::new(TcpStream::from_std(socket))))
    }

    /// Wraps the channel `id` of `multiplexer`.
    pub fn from_channel(multiplexer: SharedMultiplexer, id: ChannelId) -> Self {
        Self::from_socket(Socket::Channel(multiplexer, id))
    }

    fn from_socket(socket: Socket) -> Self {
        Self {
            socket,
            tls: None,
            checksums: None,
            input: Vec::new(),
            output: BytesMut::new(),
            sent_bytes: 0,
            grant: None,
        }
    }

    /// Wraps a non-blocking `socket` whose handshake has enabled checksums.
    pub(super) fn with_checksums(socket: std::net::TcpStream) -> Self {
        Self { checksums: Some(ChecksumCodec::default()), ..Self::new(socket) }
    }

    /// Wraps a non-blocking `socket` whose `records` have already yielded the unconsumed `input`.
    pub(super) fn with_tls(
        socket: std::net::TcpStream,
        records: Box<RecordLayer>,
        input: Vec<u8>,
    ) -> Self {
        Self { tls: Some(records), input, ..Self::new(socket) }
    }

    /// Returns `None` for a channel.
    pub fn get_socket(&mut self) -> Option<&mut TcpStream> {
        if let Socket::Tcp(socket) = &mut self.socket { Some(&mut socket.stream) } else { None }
    }

    /// Sets whether small input leaves its acknowledgement to the next write.
    pub fn defer_acknowledgements(&mut self, is_enabled: bool) {
        if let Socket::Tcp(socket) = &mut self.socket {
            socket.defers_acknowledgements = is_enabled;
        }
    }

    /// Returns the number of bytes that wait in the socket.
    pub fn count_unread_bytes(&self) -> io::Result<u64> {
        self.socket.count_unread_bytes()
    }

    pub fn get_input_bytes(&self) -> usize {
        self.input.len()
            + self.checksums.as_ref().map_or(0, ChecksumCodec::count_buffered_bytes)
            + self.socket.count_buffered_bytes()
    }

    pub fn get_output_bytes(&self) -> usize {
        self.output.len()
    }

    pub fn get_sent_bytes(&self) -> u64 {
        self.sent_bytes
    }

    /// Reads at most `max_bytes` with one system call, and passes all unconsumed plaintext to `consume`,
    /// which returns how much it used. Returns the number of bytes read, 0 if the socket has none.
    pub fn receive(
        &mut self,
        buffers: &mut StreamBuffers,
        max_bytes: usize,
        consume: impl FnOnce(&[u8]) -> Result<usize, FrameError>,
    ) -> Result<usize, ReceiveError> {
        // The cache misses overlap the system call.
        self.tls.iter().for_each(|tls| tls.prefetch_receiver());
        let buffer = &mut buffers.input;
        buffer.resize(buffer.len().max(HEADROOM_BYTES + max_bytes), 0);
        let read_bytes = self.socket.read_once(&mut buffer[HEADROOM_BYTES..][..max_bytes])?;
        let buffer = &mut buffer[..HEADROOM_BYTES + read_bytes];
        let plaintext = match (&mut self.tls, &mut self.checksums) {
            (Some(tls), _) => tls.open_records(buffer)?,
            (None, Some(codec)) => {
                buffers.payload.clear();
                codec.decode_blocks(&buffer[HEADROOM_BYTES..], &mut buffers.payload)?;
                &buffers.payload
            }
            (None, None) => &buffer[HEADROOM_BYTES..],
        };
        if self.input.is_empty() {
            let consumed = consume(plaintext)?;
            self.input.extend_from_slice(&plaintext[consumed..]);
        } else {
            self.input.extend_from_slice(plaintext);
            let consumed = consume(&self.input).inspect_err(|_| self.input = Vec::new())?;
            self.input.drain(..consumed);
        }
        Ok(read_bytes)
    }

    /// Writes `plaintext`, and buffers the remainder. A short one takes at most one system call.
    pub fn send(&mut self, buffers: &mut StreamBuffers, plaintext: &[u8]) -> io::Result<()> {
        plaintext.chunks(MAX_ENCODED_BYTES).try_for_each(|part| self.send_part(buffers, part))
    }

    fn send_part(&mut self, buffers: &mut StreamBuffers, plaintext: &[u8]) -> io::Result<()> {
        let ciphertext = &mut buffers.ciphertext;
        let result = match (&mut self.tls, &mut self.checksums) {
            (Some(tls), _) => tls.seal_records(plaintext, ciphertext),
            (None, Some(codec)) => {
                codec.encode_blocks(plaintext, ciphertext);
                Ok(())
            }
            (None, None) => return self.write_bytes(plaintext),
        };
        let result = result.and_then(|()| self.write_bytes(ciphertext));
        ciphertext.clear();
        result
    }

    fn write_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        let written = if self.is_write_blocked() { 0 } else { self.socket.write_once(bytes)? };
        self.sent_bytes += written as u64;
        self.output.extend_from_slice(&bytes[written..]);
        Ok(())
    }

    /// Returns whether the socket has refused output, which then waits for it to become writable.
    fn is_write_blocked(&self) -> bool {
        !self.output.is_empty()
    }

    /// Writes buffered output.
    pub fn flush(&mut self) -> io::Result<()> {
        if !self.output.is_empty() {
            let written = self.socket.write_once(&self.output)?;
            self.sent_bytes += written as u64;
            self.output.advance(written);
        }
        Ok(())
    }

    /// Signals the end of the output, if all of it is written.
    pub fn shut_down_output(&mut self) {
        if self.output.is_empty()
            && let Some(socket) = self.get_socket()
        {
            socket.shutdown(Shutdown::Write).ok();
        }
    }

    /// Frees the memory that a burst or a large frame left in the buffers.
    pub fn shrink_buffers(&mut self) {
        if self.input.capacity() > MAX_IDLE_CAPACITY.max(4 * self.input.len()) {
            self.input.shrink_to_fit();
        }
        if self.output.is_empty() {
            self.output = BytesMut::new();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    fn create_pair() -> (Stream, Stream) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let outbound = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let wrap = |socket: std::net::TcpStream| {
            socket.set_nonblocking(true).unwrap();
            Stream::new(socket)
        };
        (wrap(outbound), wrap(listener.accept().unwrap().0))
    }

    #[test]
    fn bytes_keep_their_order_across_partial_writes_and_partial_consumption() {
        const RECORD_BYTES: usize = 1000;
        let (mut sender, mut receiver) = create_pair();
        let expected: Vec<u8> =
            (0..16_000 * RECORD_BYTES).map(|index| (index % 251) as u8).collect();
        let mut buffers = StreamBuffers::default();
        expected.chunks(1 << 20).for_each(|chunk| sender.send(&mut buffers, chunk).unwrap());
        assert!(sender.get_output_bytes() > 0, "the socket buffer is smaller than 16 MB");

        let mut actual = Vec::new();
        while actual.len() < expected.len() {
            let consume = |bytes: &[u8]| {
                let consumed = bytes.len() - bytes.len() % RECORD_BYTES;
                actual.extend_from_slice(&bytes[..consumed]);
                Ok(consumed)
            };
            receiver.receive(&mut buffers, 4096, consume).unwrap();
            sender.flush().unwrap();
        }
        assert!(actual == expected);
        assert_eq!(sender.get_sent_bytes(), expected.len() as u64);
    }
}
