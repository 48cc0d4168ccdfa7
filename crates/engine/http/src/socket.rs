//! Observes when the input of a socket ends while the connection does not read it.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use rustix::net::{Shutdown, shutdown};
use tokio::io::{AsyncRead, AsyncWrite, Interest};
use tokio::net::TcpStream;
use tokio::net::tcp::OwnedWriteHalf;

/// Returns the stream of `socket`, and a future that completes once its client has closed or half-closed it.
pub(crate) fn watch_input_end(
    socket: TcpStream,
) -> (impl AsyncRead + AsyncWrite + Unpin + Send, impl Future<Output = ()>) {
    let (reader, writer) = socket.into_split();
    let writer = Arc::new(writer);
    let stream = tokio::io::join(reader, SharedWriter(Arc::clone(&writer)));
    // This interest includes the end of the input, but no unread bytes.
    (stream, async move { _ = writer.ready(Interest::PRIORITY).await })
}

struct SharedWriter(Arc<OwnedWriteHalf>);

impl SharedWriter {
    fn get_socket(&self) -> &TcpStream {
        (*self.0).as_ref()
    }
}

impl AsyncWrite for SharedWriter {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        loop {
            ready!(self.get_socket().poll_write_ready(context))?;
            match self.get_socket().try_write_vectored(slices) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => return Poll::Ready(result),
            }
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(shutdown(self.get_socket(), Shutdown::Write)?))
    }
}
