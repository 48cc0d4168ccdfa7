//! A bare connection to one server, without routing or retries.

use stampede_credentials::get_tls_server_name;
use stampede_protocol::client::{Request, RequestBody, Response, ResponseBody};
use stampede_protocol::error::Error;
use stampede_protocol::frame::{Frame, write_frame};
use stampede_protocol::handshake::{Caller, ServerIdentity};
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::limits::MAX_FRAME_BYTES;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::timeout;
use tokio_rustls::TlsConnector;

use crate::checksum_stream::ChecksumStream;
use crate::handshake::{
    convert_io_error, create_caller, create_transport_error, encode_hello, read_hello_reply,
};
use crate::options::ClientOptions;
use crate::outcome::CallResponse;
use crate::socket::connect_socket;

const READ_BYTES: usize = 64 << 10;

trait Transport: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Transport for T {}

/// A connection to one server, which need not be part of a cluster yet.
pub struct Connection {
    stream: BufferedStream,
    identity: ServerIdentity,
    address: String,
    call_timeout: std::time::Duration,
    last_request_id: u64,
}

struct BufferedStream {
    transport: Box<dyn Transport>,
    input: Vec<u8>,
    /// The length of the prefix of `input` that has been handled.
    consumed: usize,
}

impl BufferedStream {
    async fn read_more(&mut self) -> Result<(), Error> {
        self.input.drain(..std::mem::take(&mut self.consumed));
        self.input.reserve(READ_BYTES);
        match self.transport.read_buf(&mut self.input).await.map_err(convert_io_error)? {
            0 => Err(convert_io_error(std::io::ErrorKind::UnexpectedEof.into())),
            _ => Ok(()),
        }
    }

    async fn write(&mut self, frame: &[u8]) -> Result<(), Error> {
        self.transport.write_all(frame).await.map_err(convert_io_error)?;
        self.transport.flush().await.map_err(convert_io_error)
    }

    /// Reads until the next frame is complete.
    async fn read_frame(&mut self) -> Result<(), Error> {
        loop {
            let frame = Frame::split(&mut &self.input[self.consumed..], MAX_FRAME_BYTES);
            match frame.map_err(create_transport_error)? {
                Some(_) => return Ok(()),
                None => self.read_more().await?,
            }
        }
    }

    /// Removes and decodes the frame that [`Self::read_frame`] has completed.
    fn take_response(&mut self) -> Result<(Frame<'_>, Response<'_>), Error> {
        let frame = Frame::split(&mut &self.input[self.consumed..], MAX_FRAME_BYTES).ok().flatten();
        let frame = frame.ok_or_else(|| create_transport_error("incomplete frame"))?;
        self.consumed += frame.bytes.len();
        Ok((frame, frame.decode().map_err(create_transport_error)?))
    }
}

impl Connection {
    /// Connects to `address` with the cluster name, the credentials and the timeout of `options`.
    pub async fn connect(address: &str, options: &ClientOptions) -> Result<Self, Error> {
        Self::connect_with_target(address, None, options).await
    }

    /// Like [`Self::connect`]. With a `target`, the server at `address` is a proxy for that server.
    pub async fn connect_with_target(
        address: &str,
        target: Option<ServerId>,
        options: &ClientOptions,
    ) -> Result<Self, Error> {
        Self::connect_as(create_caller(options, target), address, options).await
    }

    /// Like [`Self::connect`], but returns the byte stream of a connection that carries
    /// [channels](stampede_protocol::channel).
    pub async fn connect_multiplexer(
        address: &str,
        options: &ClientOptions,
    ) -> Result<impl AsyncRead + AsyncWrite + Send + Unpin + use<>, Error> {
        let caller = Caller::Multiplexer { token: options.select_token().to_owned() };
        // The server sends nothing after its reply until a channel is opened.
        Ok(Self::connect_as(caller, address, options).await?.stream.transport)
    }

    async fn connect_as(
        caller: Caller,
        address: &str,
        options: &ClientOptions,
    ) -> Result<Self, Error> {
        let call_timeout = options.settings.timeout;
        // Each address of a host name has its own timeout.
        let socket = connect_socket(address, options.settings.connection_timeout.min(call_timeout));
        let socket =
            socket.await.map_err(|error| name_address(address, convert_io_error(error)))?;
        let (stream, identity) =
            run_with_timeout(address, call_timeout, open_stream(socket, caller, options)).await?;
        Ok(Self { stream, identity, address: address.to_owned(), call_timeout, last_request_id: 0 })
    }

    /// Returns what the server said of itself in the handshake.
    pub fn get_identity(&self) -> &ServerIdentity {
        &self.identity
    }

    /// Returns the size of the received bytes that [`Self::receive`] has not returned yet.
    pub fn count_buffered_bytes(&self) -> usize {
        self.stream.input.len() - self.stream.consumed
    }

    /// Sends a request and returns its `request_id`.
    pub async fn send(
        &mut self,
        partition: PartitionId,
        body: RequestBody<'_>,
    ) -> Result<u64, Error> {
        self.last_request_id += 1;
        let mut frame = Vec::new();
        write_frame(&mut frame, partition, &Request { request_id: self.last_request_id, body });
        self.stream.write(&frame).await?;
        Ok(self.last_request_id)
    }

    /// Waits for the next response, without a timeout. The future can be dropped without loss.
    pub async fn receive(&mut self) -> Result<(PartitionId, Response<'_>), Error> {
        self.stream.read_frame().await?;
        self.stream.take_response().map(|(frame, response)| (frame.partition, response))
    }

    /// Sends a request and waits for its response, up to the timeout. Skips other responses, and
    /// returns a refusal as an error.
    pub async fn call(
        &mut self,
        partition: PartitionId,
        body: RequestBody<'_>,
    ) -> Result<CallResponse, Error> {
        let address = self.address.clone();
        run_with_timeout(&address, self.call_timeout, async {
            let request_id = self.send(partition, body).await?;
            loop {
                self.stream.read_frame().await?;
                match self.stream.take_response()? {
                    (_, response) if response.request_id != request_id => {}
                    (_, Response { body: ResponseBody::Refused(error), .. }) => return Err(error),
                    (frame, _) => return Ok(CallResponse { frame: frame.bytes.to_vec() }),
                }
            }
        })
        .await
    }
}

async fn open_stream(
    socket: tokio::net::TcpStream,
    caller: Caller,
    options: &ClientOptions,
) -> Result<(BufferedStream, ServerIdentity), Error> {
    let transport: Box<dyn Transport> = match &options.tls {
        None => Box::new(socket),
        Some(config) => {
            let connector = TlsConnector::from(config.clone());
            Box::new(
                connector.connect(get_tls_server_name(), socket).await.map_err(convert_io_error)?,
            )
        }
    };
    let mut stream = BufferedStream { transport, input: Vec::new(), consumed: 0 };
    stream.write(&encode_hello(caller, options)).await?;
    loop {
        let mut remainder = stream.input.as_slice();
        if let Some((identity, has_checksums)) = read_hello_reply(&mut remainder)? {
            identity.check_cluster_name(options.cluster_name)?;
            stream.consumed = stream.input.len() - remainder.len();
            if has_checksums {
                let transport = ChecksumStream::new(stream.transport, remainder);
                stream.transport = Box::new(transport.map_err(convert_io_error)?);
                stream.consumed = stream.input.len();
            }
            return Ok((stream, identity));
        }
        stream.read_more().await?;
    }
}

/// Limits `future` to `duration`, and names `address` in its error.
async fn run_with_timeout<V>(
    address: &str,
    duration: std::time::Duration,
    future: impl Future<Output = Result<V, Error>>,
) -> Result<V, Error> {
    let result = timeout(duration, future).await.unwrap_or_else(|_| {
        Err(create_transport_error(format!("no response for {} ms", duration.as_millis())))
    });
    result.map_err(|error| name_address(address, error))
}

fn name_address(address: &str, error: Error) -> Error {
    Error { message: format!("{address}: {}", error.message), ..error }
}
