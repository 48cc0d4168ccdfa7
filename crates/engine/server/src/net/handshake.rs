//! The steps that both sides of a handshake share.

use std::io;
use std::time::Duration;

use serde::Serialize;
use socket2::{SockRef, TcpKeepalive};
use stampede_protocol::checksum::{append_trailer, strip_trailer};
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::frame::{Frame, HEADER_BYTES, write_frame};
use stampede_protocol::handshake::{MAX_HANDSHAKE_BYTES, ServerIdentity};
use stampede_protocol::id::PartitionId;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio_util::either::Either;

use super::Stream;
use super::plain_stream::PlainStream;
use super::tls::TlsStream;

/// Bounds the TLS handshake and the exchange of the first frames together.
pub(super) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// Closes an idle connection to a machine that has lost power.
const KEEPALIVE_TIME: Duration = Duration::from_secs(30);
/// Closes a peer connection whose data stays unacknowledged. A new connection works as soon as the
/// network does, whereas retransmission backs off for up to two minutes.
const PEER_RETRANSMISSION_TIMEOUT: Duration = Duration::from_secs(3);

/// A connection before it reaches a worker.
pub(super) type Transport = Either<PlainStream, TlsStream>;

pub(super) fn has_checksums(transport: &Transport) -> bool {
    matches!(transport, Either::Left(PlainStream { has_checksums: true, .. }))
}

/// Sets whether the next handshake frame offers or accepts checksums. TLS needs none.
pub(super) fn set_checksums(transport: &mut Transport, is_enabled: bool) {
    if let Either::Left(stream) = transport {
        stream.has_checksums = is_enabled;
    }
}

/// Why a handshake failed.
#[derive(Debug, thiserror::Error)]
pub(crate) enum HandshakeError {
    #[error(transparent)]
    Io(#[from] io::Error),
    /// One side refused the other.
    #[error("{}", .0.message)]
    Refused(#[from] Error),
}

impl HandshakeError {
    /// Returns whether nothing is misconfigured: the other side came too early, or only went away, as
    /// the TCP check of a load balancer does.
    pub fn is_routine(&self) -> bool {
        match self {
            Self::Io(error) => error.kind() != io::ErrorKind::InvalidData,
            Self::Refused(error) => error.code == ErrorCode::Unavailable,
        }
    }
}

pub(super) fn create_invalid_request(message: impl ToString) -> Error {
    Error::new(ErrorCode::InvalidRequest, message.to_string())
}

/// Returns the body of one frame without its checksum, and reads no byte beyond it.
pub(super) async fn read_body(reader: &mut Transport) -> Result<Vec<u8>, HandshakeError> {
    let mut header = [0; HEADER_BYTES];
    reader.read_exact(&mut header).await?;
    Frame::split(&mut &header[..], MAX_HANDSHAKE_BYTES).map_err(|error| {
        create_invalid_request(format!("not a handshake of the Stampede binary protocol: {error}"))
    })?;
    let [l0, l1, l2, l3, ..] = header;
    let mut body = vec![0; u32::from_le_bytes([l0, l1, l2, l3]) as usize];
    reader.read_exact(&mut body).await?;
    let (message, has_trailer) = strip_trailer(&body).map_err(io::Error::from)?;
    set_checksums(reader, has_trailer);
    Ok(message.to_vec())
}

pub(super) async fn write_message(
    writer: &mut Transport,
    message: &impl Serialize,
) -> io::Result<()> {
    let mut frame = Vec::new();
    write_frame(&mut frame, PartitionId::NONE, message);
    if has_checksums(writer) {
        append_trailer(&mut frame);
    }
    writer.write_all(&frame).await?;
    writer.flush().await
}

/// Checks that `remote` may be a peer of `local`. Both sides reach the same result.
pub(super) fn check_peer(local: &ServerIdentity, remote: &ServerIdentity) -> Result<(), Error> {
    let (id, address) = (remote.info.id, &remote.info.address);
    let message = match (local.cluster, remote.cluster) {
        (Some(ours), Some(theirs)) if ours != theirs => format!(
            "server {id} at {address} belongs to cluster {}, not to cluster {}",
            theirs.id, ours.id
        ),
        _ if id == local.info.id => format!("the server at {address} also has the id {id}"),
        _ if remote.durability != local.durability => format!(
            "server {id} at {address} has --durability {}, but this server has --durability {}",
            remote.durability, local.durability
        ),
        // A connection from before `init` would let the two join different clusters unchecked.
        (None, None) => {
            let message = format!("neither server {id} nor this server belongs to a cluster yet");
            return Err(Error::new(ErrorCode::Unavailable, message));
        }
        (None, _)
            if let Err(error) = local.versions.supported.check_version(remote.versions.active) =>
        {
            error.to_string()
        }
        (_, None)
            if let Err(error) = remote.versions.supported.check_version(local.versions.active) =>
        {
            format!("server {id} at {address} cannot join: {error}")
        }
        _ => return Ok(()),
    };
    Err(create_invalid_request(message))
}

/// Sets the socket options of a connection whose handshake is complete.
pub(super) fn configure_transport(transport: &Transport, is_peer: bool) -> io::Result<()> {
    let options = SockRef::from(match transport {
        Either::Left(stream) => &stream.socket,
        Either::Right(stream) => &stream.socket,
    });
    options.set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE_TIME))?;
    if is_peer {
        options.set_tcp_user_timeout(Some(PEER_RETRANSMISSION_TIMEOUT))?;
    }
    Ok(())
}

/// Sets the socket options and detaches the connection from the control thread.
pub(super) fn convert_to_stream(transport: Transport, is_peer: bool) -> io::Result<Stream> {
    configure_transport(&transport, is_peer)?;
    Ok(match transport {
        Either::Left(PlainStream { socket, has_checksums: false }) => {
            Stream::new(socket.into_std()?)
        }
        Either::Left(PlainStream { socket, .. }) => Stream::with_checksums(socket.into_std()?),
        Either::Right(TlsStream { socket, records, input, .. }) => {
            Stream::with_tls(socket.into_std()?, records, input)
        }
    })
}
