//! The client's side of the handshake, shared by both transports.

use std::fmt::Display;

use stampede_protocol::channel::ChannelRequest;
use stampede_protocol::checksum::{append_trailer, strip_trailer};
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::frame::{Frame, write_frame};
use stampede_protocol::handshake::{
    Caller, Hello, PROTOCOL_VERSION, ServerIdentity, decode_hello_reply,
};
use stampede_protocol::id::{PartitionId, ServerId};

use crate::options::ClientOptions;

/// The largest body of a `HelloReply`. More means that the other side speaks another protocol.
const MAX_REPLY_BYTES: usize = 16 << 10;

impl ClientOptions {
    /// Marks the connections of a gateway in a cluster without credentials. It grants no access.
    #[doc(hidden)]
    pub const GATEWAY_TOKEN: &str = "stampede-gateway";

    /// Returns the token to send to a server, which is empty without TLS. A server that checks tokens requires TLS.
    #[doc(hidden)]
    pub fn select_token(&self) -> &str {
        if self.tls.is_some() || self.token == Self::GATEWAY_TOKEN { &self.token } else { "" }
    }
}

/// Returns how a client introduces itself. It asks the server to be a proxy if `target` is set.
pub(crate) fn create_caller(options: &ClientOptions, target: Option<ServerId>) -> Caller {
    let token = options.select_token().to_owned();
    match target {
        Some(target) => Caller::ProxyClient { token, target },
        None => Caller::Client { token },
    }
}

/// Returns the first frame of a connection to a server. Without TLS, it offers checksums.
pub(crate) fn encode_hello(caller: Caller, options: &ClientOptions) -> Vec<u8> {
    let mut frame = encode_frame(&Hello::new(caller));
    if options.tls.is_none() {
        append_trailer(&mut frame);
    }
    frame
}

/// Returns the first frame of a connection to `stampede proxy`, for the server at `address`.
pub(crate) fn encode_channel_request(address: &str, options: &ClientOptions) -> Vec<u8> {
    encode_frame(&ChannelRequest {
        protocol_version: PROTOCOL_VERSION,
        address: address.to_owned(),
        token: options.token.clone(),
        uses_tls: options.tls.is_some(),
    })
}

fn encode_frame(message: &impl serde::Serialize) -> Vec<u8> {
    let mut frame = Vec::new();
    write_frame(&mut frame, PartitionId::NONE, message);
    frame
}

/// Removes the server's reply from `input`. Returns the server and whether it has accepted checksums, or
/// `None` if the reply is incomplete.
pub(crate) fn read_hello_reply(input: &mut &[u8]) -> Result<Option<(ServerIdentity, bool)>, Error> {
    let hint =
        "check that the address is not the HTTP address, and whether the server requires TLS";
    let convert_error =
        |error| create_transport_error(format!("invalid handshake ({hint}): {error}"));
    let Some(frame) = Frame::split(input, MAX_REPLY_BYTES).map_err(convert_error)? else {
        return Ok(None);
    };
    let (body, has_checksums) = strip_trailer(frame.get_body()).map_err(create_transport_error)?;
    Ok(Some((decode_hello_reply(body).map_err(convert_error)??, has_checksums)))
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
