//! The client's side of the handshake, shared by both transports.

use std::fmt::Display;

use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::frame::{Frame, write_frame};
use stampede_protocol::handshake::{Caller, Hello, ServerIdentity, decode_hello_reply};
use stampede_protocol::id::{PartitionId, ServerId};

/// The largest body of a `HelloReply`. More means that the other side speaks another protocol.
const MAX_REPLY_BYTES: usize = 16 << 10;

/// Returns the first frame of a connection, which asks for a proxy if `target` is set.
pub(crate) fn encode_hello(token: &str, target: Option<ServerId>) -> Vec<u8> {
    let token = token.to_owned();
    let caller = match target {
        Some(target) => Caller::ProxyClient { token, target },
        None => Caller::Client { token },
    };
    let mut frame = Vec::new();
    write_frame(&mut frame, PartitionId::NONE, &Hello::new(caller));
    frame
}

/// Removes the server's reply from `input`. Returns `None` if it is incomplete.
pub(crate) fn read_hello_reply(input: &mut &[u8]) -> Result<Option<ServerIdentity>, Error> {
    let reply = Frame::split(input, MAX_REPLY_BYTES)
        .and_then(|frame| frame.map(|frame| decode_hello_reply(frame.get_body())).transpose());
    let hint =
        "check that the address is not the HTTP address, and whether the server requires TLS";
    reply
        .map_err(|error| create_transport_error(format!("invalid handshake ({hint}): {error}")))?
        .transpose()
}

/// Converts an I/O error. A rejected certificate is a problem of credentials, which no retry solves.
pub(crate) fn convert_io_error(error: std::io::Error) -> Error {
    match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(rustls::Error::InvalidCertificate(_)) => {
            let message = format!("{error}; check that the CA file is that of this cluster");
            Error::new(ErrorCode::Unauthenticated, message)
        }
        _ if error.kind() == std::io::ErrorKind::UnexpectedEof => {
            create_transport_error("the server closed the connection")
        }
        _ => create_transport_error(error),
    }
}

pub(crate) fn create_transport_error(cause: impl Display) -> Error {
    Error::new(ErrorCode::Unavailable, cause.to_string())
}
