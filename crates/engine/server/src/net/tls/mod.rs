//! TLS on the connections of the binary protocol.
//!
//! rustls performs the handshake and derives every key, and ring encrypts. The records in between are
//! framed here, through the interface that rustls has for kernel TLS, so that a worker decrypts in its
//! read buffer and allocates nothing. See `journal/decisions/tls-records.md`.

mod handshake;
mod records;
mod stream;
#[cfg(test)]
mod tests;

pub(super) use handshake::{accept_tls, connect_tls};
pub(super) use records::{HEADROOM_BYTES, RecordLayer};
pub(super) use stream::TlsStream;

fn convert_error(error: rustls::Error) -> std::io::Error {
    std::io::Error::new(std::io::ErrorKind::InvalidData, error)
}
