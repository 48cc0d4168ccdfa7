//! `GET` requests to the probe and metrics endpoints of a server.

use std::io;
use std::time::Duration;

use stampede_credentials::{Credentials, get_tls_server_name};
use stampede_protocol::handshake::AccessLevel;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

/// Sends `GET path` to `address`. Returns the status code and the body of the response.
pub async fn fetch_path(
    address: &str,
    path: &str,
    credentials: Option<&Credentials>,
) -> io::Result<(u16, String)> {
    // HTTP/1.0 has no chunked bodies, and the server closes the connection after the response.
    let head = format!("GET {path} HTTP/1.0\r\nHost: {address}\r\n");
    let exchange = async {
        let stream = TcpStream::connect(address).await?;
        let Some(credentials) = credentials else {
            return send_request(stream, format!("{head}\r\n")).await;
        };
        let config = credentials.get_client_tls_config();
        let stream = TlsConnector::from(config).connect(get_tls_server_name(), stream).await?;
        let token = credentials.get_token(AccessLevel::ReadOnly);
        send_request(stream, format!("{head}Authorization: Bearer {token}\r\n\r\n")).await
    };
    tokio::time::timeout(REQUEST_TIMEOUT, exchange).await?
}

async fn send_request(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    request: String,
) -> io::Result<(u16, String)> {
    stream.write_all(request.as_bytes()).await?;
    stream.flush().await?;
    let mut response = String::new();
    stream.read_to_string(&mut response).await?;
    let parse_response = || {
        let (head, body) = response.split_once("\r\n\r\n")?;
        Some((head.split(' ').nth(1)?.parse().ok()?, body.to_owned()))
    };
    parse_response().ok_or_else(|| io::Error::other("malformed HTTP response"))
}
