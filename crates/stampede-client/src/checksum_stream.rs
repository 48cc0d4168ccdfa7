//! An asynchronous byte stream that is carried in [blocks with checksums](stampede_protocol::checksum).

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use stampede_protocol::checksum::ChecksumCodec;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// The most payload that one write accepts, and so the most that waits for the socket.
pub(crate) const MAX_WRITE_BYTES: usize = 256 << 10;

pub(crate) struct ChecksumStream<T> {
    transport: T,
    codec: ChecksumCodec,
    /// The verified payload, of which `input_offset` bytes have been read.
    input: Vec<u8>,
    input_offset: usize,
    /// The blocks that `transport` has not accepted.
    output: Vec<u8>,
}

impl<T> ChecksumStream<T> {
    /// Wraps `transport`, from which `initial_input` has already been read.
    pub fn new(transport: T, initial_input: &[u8]) -> io::Result<Self> {
        let (mut codec, mut input) = (ChecksumCodec::default(), Vec::new());
        codec.decode_blocks(initial_input, &mut input)?;
        Ok(Self { transport, codec, input, input_offset: 0, output: Vec::new() })
    }
}

impl<T: AsyncRead + Unpin> AsyncRead for ChecksumStream<T> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { transport, codec, input, input_offset, .. } = self.get_mut();
        let start = buffer.filled().len();
        while *input_offset == input.len() {
            input.clear();
            *input_offset = 0;
            ready!(Pin::new(&mut *transport).poll_read(context, buffer))?;
            if buffer.filled().len() == start {
                return Poll::Ready(Ok(()));
            }
            let result = codec.decode_blocks(&buffer.filled()[start..], input);
            buffer.set_filled(start);
            result?;
        }
        let length = buffer.remaining().min(input.len() - *input_offset);
        buffer.put_slice(&input[*input_offset..][..length]);
        *input_offset += length;
        Poll::Ready(Ok(()))
    }
}

impl<T: AsyncWrite + Unpin> AsyncWrite for ChecksumStream<T> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        ready!(self.as_mut().poll_flush(context))?;
        let Self { codec, output, .. } = self.get_mut();
        let length = bytes.len().min(MAX_WRITE_BYTES);
        codec.encode_blocks(&bytes[..length], output);
        Poll::Ready(Ok(length))
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let Self { transport, output, .. } = self.get_mut();
        while !output.is_empty() {
            match ready!(Pin::new(&mut *transport).poll_write(context, output))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                length => drop(output.drain(..length)),
            }
        }
        Pin::new(transport).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.as_mut().poll_flush(context))?;
        Pin::new(&mut self.transport).poll_shutdown(context)
    }
}
