//! `stampede proxy`: joins the client connections of one host into one connection per server and token.
//!
//! Each client connection becomes a [channel](stampede_protocol::channel). The proxy copies bytes and
//! interprets no request. Routing, retries and transaction ids stay in the clients, to which the end of
//! the proxy is a lost connection. See `journal/decisions/proxy.md`.

mod upstream;

use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use stampede_client::ClientOptions;
use stampede_protocol::channel::ChannelRequest;
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::frame::{Frame, write_frame};
use stampede_protocol::handshake::{HelloReply, MAX_HANDSHAKE_BYTES, PROTOCOL_VERSION};
use stampede_protocol::id::PartitionId;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{UnixListener, UnixStream};

use self::upstream::{Channel, Upstream};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// A proxy that listens on a Unix socket.
pub struct Proxy {
    listener: UnixListener,
    /// The authorities against which servers are verified. Each new connection reads the file.
    ca_file: Option<PathBuf>,
    upstreams: Mutex<HashMap<ChannelRequest, Weak<Upstream>>>,
}

impl Proxy {
    /// Listens at `socket_path`, and replaces a socket that a killed proxy has left there.
    pub async fn bind(socket_path: &Path, ca_file: Option<PathBuf>) -> io::Result<Self> {
        if socket_path.symlink_metadata().is_ok_and(|metadata| metadata.file_type().is_socket())
            && let Err(error) = UnixStream::connect(socket_path).await
            && error.kind() == ErrorKind::ConnectionRefused
        {
            std::fs::remove_file(socket_path)?;
        }
        Ok(Self {
            listener: UnixListener::bind(socket_path)?,
            ca_file,
            upstreams: Mutex::default(),
        })
    }

    /// Serves clients, and never returns.
    pub async fn serve_clients(self) {
        let proxy = Arc::new(self);
        loop {
            match proxy.listener.accept().await {
                Ok((socket, _)) => drop(tokio::spawn(Arc::clone(&proxy).serve_client(socket))),
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    }

    async fn serve_client(self: Arc<Self>, mut socket: UnixStream) -> io::Result<()> {
        let request = tokio::time::timeout(REQUEST_TIMEOUT, read_request(&mut socket)).await?;
        match request.and_then(|request| self.open_channel(request)) {
            Ok(channel) => channel.relay_bytes(socket.into_std()?).await,
            Err(error) => socket.write_all(&encode_refusal(error)).await,
        }
    }

    /// Opens a channel on the connection for `request`, which it starts if there is none.
    fn open_channel(&self, request: ChannelRequest) -> Result<Channel, Error> {
        let mut upstreams = self.upstreams.lock().expect("a panic aborts the process");
        let upstream = upstreams.get(&request).and_then(Weak::upgrade);
        if let Some(channel) = upstream.and_then(|upstream| upstream.open_channel()) {
            return Ok(channel);
        }
        let mut options =
            ClientOptions { token: request.token.clone(), ..ClientOptions::default() };
        match (&self.ca_file, request.uses_tls) {
            (Some(path), _) => options.load_ca_file(path)?,
            (None, false) => {}
            (None, true) => {
                let message = "the client requires TLS, but `stampede proxy` has no --ca-file";
                return Err(Error::new(ErrorCode::Unauthenticated, message));
            }
        }
        let upstream = Arc::new(Upstream::new(options.settings.connection_timeout));
        let channel = upstream.open_channel().expect("a new connection has not ended");
        tokio::spawn(Arc::clone(&upstream).run_connection(request.address.clone(), options));
        upstreams.retain(|_, upstream| upstream.strong_count() > 0);
        upstreams.insert(request, Arc::downgrade(&upstream));
        Ok(channel)
    }
}

/// Reads the first frame. A client sends nothing else until that is answered.
async fn read_request(socket: &mut UnixStream) -> Result<ChannelRequest, Error> {
    fn create_error(cause: impl std::fmt::Display) -> Error {
        Error::new(
            ErrorCode::InvalidRequest,
            format!("invalid request to `stampede proxy`: {cause}"),
        )
    }
    let mut input = Vec::new();
    let request: ChannelRequest = loop {
        if let Some(frame) =
            Frame::split(&mut &input[..], MAX_HANDSHAKE_BYTES).map_err(create_error)?
        {
            if frame.bytes.len() < input.len() {
                return Err(create_error("further bytes precede the reply"));
            }
            break frame.decode().map_err(create_error)?;
        } else if socket.read_buf(&mut input).await.map_err(create_error)? == 0 {
            return Err(create_error("it is incomplete"));
        }
    };
    match request.protocol_version {
        PROTOCOL_VERSION => Ok(request),
        version => {
            Err(create_error(format!("protocol_version is {version}, expected {PROTOCOL_VERSION}")))
        }
    }
}

fn encode_refusal(error: Error) -> Vec<u8> {
    let mut frame = Vec::new();
    write_frame(&mut frame, PartitionId::NONE, &HelloReply::Err(error));
    frame
}
