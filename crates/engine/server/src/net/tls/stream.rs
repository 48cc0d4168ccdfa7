//! A TLS connection on the control thread: before it reaches a worker, or while it is proxied.

use std::io::{self, ErrorKind};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use rustls::pki_types::CertificateDer;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use super::{HEADROOM_BYTES, RecordLayer};

const READ_BYTES: usize = 16 << 10;

pub(crate) struct TlsStream {
    pub socket: TcpStream,
    pub records: Box<RecordLayer>,
    /// The plaintext that is decrypted and not yet read.
    pub input: Vec<u8>,
    /// The verified certificate of the other end.
    pub peer_certificate: Option<CertificateDer<'static>>,
    /// The records that the socket has not accepted.
    output: Vec<u8>,
    is_output_closed: bool,
}

impl TlsStream {
    pub(super) fn new(
        socket: TcpStream,
        records: RecordLayer,
        peer_certificate: Option<CertificateDer<'static>>,
    ) -> Self {
        let (records, input, output) = (Box::new(records), Vec::new(), Vec::new());
        Self { socket, records, input, peer_certificate, output, is_output_closed: false }
    }

    fn poll_output(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.output.is_empty() {
            let written_bytes =
                ready!(Pin::new(&mut self.socket).poll_write(context, &self.output))?;
            self.output.drain(..written_bytes);
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncRead for TlsStream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        target: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { socket, records, input, .. } = self.get_mut();
        while input.is_empty() && !records.is_input_closed() {
            let mut buffer = [0; HEADROOM_BYTES + READ_BYTES];
            let mut ciphertext = ReadBuf::new(&mut buffer);
            ciphertext.advance(HEADROOM_BYTES);
            ready!(Pin::new(&mut *socket).poll_read(context, &mut ciphertext))?;
            if ciphertext.filled().len() == HEADROOM_BYTES {
                return Poll::Ready(Err(ErrorKind::UnexpectedEof.into()));
            }
            input.extend_from_slice(records.open_records(ciphertext.filled_mut())?);
        }
        target.put_slice(input.drain(..input.len().min(target.remaining())).as_slice());
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for TlsStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        plaintext: &[u8],
    ) -> Poll<io::Result<usize>> {
        let stream = self.get_mut();
        ready!(stream.poll_output(context))?;
        stream.records.seal_records(plaintext, &mut stream.output)?;
        Poll::Ready(Ok(plaintext.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_mut().poll_output(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let stream = self.get_mut();
        if !std::mem::replace(&mut stream.is_output_closed, true) {
            stream.records.seal_close_notify(&mut stream.output);
        }
        ready!(stream.poll_output(context))?;
        Pin::new(&mut stream.socket).poll_shutdown(context)
    }
}
