//! The sockets behind the connections of a [`ClientMachine`].

use std::io::{self, ErrorKind};
use std::net::SocketAddr;

use mio::event::Event;
use mio::net::UnixStream;
use mio::{Interest, Registry, Token, Waker};
use stampede_protocol::checksum::ChecksumCodec;
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::id::ServerId;

use super::resolver::Resolver;
use super::stream::{Input, Stream};
use crate::handshake::{
    convert_io_error, create_caller, create_transport_error, encode_channel_request, encode_hello,
    read_hello_reply,
};
use crate::machine::{ClientMachine, ConnectionId, Output};
use crate::options::ClientOptions;
use crate::socket::start_connecting;

const RESOLVER_TOKEN: Token = Token(usize::MAX);
const STREAM_INTEREST: Interest = Interest::READABLE.add(Interest::WRITABLE);
const READ_BUFFER_BYTES: usize = 256 << 10;

struct Socket {
    id: ConnectionId,
    /// The `host:port`.
    host: String,
    /// The address of `stream`.
    address: Option<SocketAddr>,
    /// The server to which the other end forwards the connection, if it is a proxy.
    proxy_target: Option<ServerId>,
    /// `None` while the host name is being resolved.
    stream: Option<Stream>,
    /// The other addresses of the host, to try if the connection fails.
    fallback_addresses: Vec<SocketAddr>,
    /// The unsent part of the handshake.
    hello: Vec<u8>,
    /// The [`Sockets::credentials_version`] of the handshake.
    credentials_version: u64,
    is_established: bool,
    is_writable: bool,
    has_write_interest: bool,
    /// The start of an incomplete frame.
    partial_input: Vec<u8>,
    /// Set once the server has accepted checksums.
    checksums: Option<ChecksumCodec>,
    /// The blocks of `checksums` that the stream has not accepted.
    unsent_blocks: Vec<u8>,
}

/// Carries out a machine's [`Output`], and feeds it what arrives.
pub(super) struct Sockets {
    /// Indexed by [`ConnectionId::to_index`], which is also the token.
    sockets: Vec<Option<Socket>>,
    registry: Registry,
    options: ClientOptions,
    /// Counts the changes of the credentials in `options`.
    credentials_version: u64,
    read_buffer: Box<[u8]>,
    pub resolver: Resolver,
    /// The connections that failed while the machine was borrowed.
    failures: Vec<(ConnectionId, Error)>,
}

impl Sockets {
    pub fn new(registry: &Registry, options: ClientOptions) -> io::Result<Self> {
        Ok(Self {
            sockets: Vec::new(),
            registry: registry.try_clone()?,
            options,
            credentials_version: 0,
            read_buffer: vec![0; READ_BUFFER_BYTES].into(),
            resolver: Resolver::new(Waker::new(registry, RESOLVER_TOKEN)?),
            failures: Vec::new(),
        })
    }

    /// Connects, writes and closes as the machine asks, with one write per connection.
    pub fn flush_output<T>(&mut self, machine: &mut ClientMachine<T>) {
        machine.drain_output(|output| {
            let (id, result) = match output {
                Output::Connect(id, address) => (id, self.start_connection(id, address, None)),
                Output::ConnectProxy(id, address, target) => {
                    (id, self.start_connection(id, address, Some(target)))
                }
                Output::Send(id, bytes) => {
                    let socket = self.sockets.get_mut(id.to_index()).and_then(Option::as_mut);
                    let socket = socket.filter(|socket| socket.id == id);
                    (id, socket.map_or(Ok(()), |socket| socket.write(bytes, &self.registry)))
                }
                Output::Close(id) => return self.close_socket(id),
            };
            self.failures.extend(result.err().map(|error| (id, convert_io_error(error))));
        });
        while let Some((id, error)) = self.failures.pop() {
            self.close_socket(id);
            machine.handle_disconnected(id, error);
        }
    }

    pub fn handle_event<T>(&mut self, event: &Event, machine: &mut ClientMachine<T>) {
        if event.token() == RESOLVER_TOKEN {
            return self.handle_resolutions();
        }
        let Some(Some(socket)) = self.sockets.get_mut(event.token().0) else { return };
        let Err(mut error) =
            socket.handle_event(event, &self.registry, &mut self.read_buffer, machine)
        else {
            return;
        };
        let (id, credentials_version) = (socket.id, socket.credentials_version);
        let addresses = std::mem::take(&mut socket.fallback_addresses);
        if error.code == ErrorCode::Unauthenticated && self.options.reload_credentials() == Ok(true)
        {
            self.credentials_version += 1;
        }
        if error.code == ErrorCode::Unauthenticated
            && credentials_version < self.credentials_version
        {
            // The next handshake has other credentials.
            error.code = ErrorCode::Unavailable;
        }
        if addresses.is_empty() || self.open_stream(id, addresses).is_err() {
            self.close_socket(id);
            machine.handle_disconnected(id, error);
        }
    }

    fn handle_resolutions(&mut self) {
        while let Some((host, result)) = self.resolver.poll_resolution() {
            let result = result.map_err(convert_io_error);
            let sockets = self.sockets.iter().flatten();
            let waiting_sockets =
                sockets.filter(|socket| socket.stream.is_none() && socket.host == host);
            let ids: Vec<_> = waiting_sockets.map(|socket| socket.id).collect();
            for &id in &ids {
                let result = (result.clone()).and_then(|addresses| {
                    self.open_stream(id, addresses).map_err(convert_io_error)
                });
                self.failures.extend(result.err().map(|error| (id, error)));
            }
        }
    }

    /// Returns the number of sent bytes that the other end has not acknowledged.
    pub fn count_unacknowledged_bytes(&mut self, id: ConnectionId) -> usize {
        let Some(Socket { stream: Some(stream), unsent_blocks, .. }) = self.find_socket(id) else {
            return 0;
        };
        stream.count_unacknowledged_bytes() + unsent_blocks.len()
    }

    fn find_socket(&mut self, id: ConnectionId) -> Option<&mut Socket> {
        self.sockets.get_mut(id.to_index())?.as_mut().filter(|socket| socket.id == id)
    }

    fn close_socket(&mut self, id: ConnectionId) {
        let slot = self.sockets.get_mut(id.to_index());
        if let Some(socket) = slot.and_then(|slot| slot.take_if(|socket| socket.id == id))
            && let Some(address) = socket.address
        {
            self.resolver.record_connection(&socket.host, address, socket.is_established);
        }
    }

    fn start_connection(
        &mut self,
        id: ConnectionId,
        address: &str,
        proxy_target: Option<ServerId>,
    ) -> io::Result<()> {
        if self.sockets.len() <= id.to_index() {
            self.sockets.resize_with(id.to_index() + 1, || None);
        }
        let socket = self.sockets[id.to_index()].insert(Socket {
            id,
            host: address.to_owned(),
            address: None,
            proxy_target,
            stream: None,
            fallback_addresses: Vec::new(),
            hello: Vec::new(),
            credentials_version: self.credentials_version,
            is_established: false,
            is_writable: false,
            has_write_interest: true,
            partial_input: Vec::new(),
            checksums: None,
            unsent_blocks: Vec::new(),
        });
        // A server forwards no channel to its peer, so such a connection is the client's own.
        if let (Some(path), None) = (&self.options.proxy_socket, proxy_target) {
            let mut stream = UnixStream::connect(path).map_err(|error| {
                io::Error::other(format!(
                    "cannot reach `stampede proxy` at {}: {error}",
                    path.display()
                ))
            })?;
            self.registry.register(&mut stream, Token(id.to_index()), STREAM_INTEREST)?;
            socket.stream = Some(Stream::Unix(stream));
            socket.hello = encode_channel_request(address, &self.options);
            return Ok(());
        }
        self.resolver
            .resolve_host(address)?
            .map_or(Ok(()), |addresses| self.open_stream(id, addresses))
    }

    /// Connects to the first of `addresses` that does not fail at once.
    fn open_stream(&mut self, id: ConnectionId, mut addresses: Vec<SocketAddr>) -> io::Result<()> {
        let mut result = Err(io::Error::new(ErrorKind::NotFound, "the host has no address"));
        while result.is_err() && !addresses.is_empty() {
            let address = addresses.remove(0);
            result = start_connecting(address).map(|tcp| (tcp, address));
        }
        let (mut tcp, address) = result?;
        let Some(Some(socket)) = self.sockets.get_mut(id.to_index()) else { return Ok(()) };
        if socket.id == id {
            self.registry.register(&mut tcp, Token(id.to_index()), STREAM_INTEREST)?;
            socket.stream = Some(Stream::new(tcp, self.options.tls.as_ref())?);
            socket.hello =
                encode_hello(create_caller(&self.options, socket.proxy_target), &self.options);
            socket.address = Some(address);
            socket.is_writable = false;
            socket.fallback_addresses = addresses;
        }
        Ok(())
    }
}

impl Socket {
    fn write(&mut self, output: &mut Vec<u8>, registry: &Registry) -> io::Result<()> {
        let Some(stream) = self.stream.as_mut().filter(|_| self.is_writable) else { return Ok(()) };
        let result = match &mut self.checksums {
            Some(codec) => stream.write_blocks_from(output, codec, &mut self.unsent_blocks),
            None => stream.write_from(output),
        };
        match result {
            Err(error) if error.kind() == ErrorKind::WouldBlock => self.is_writable = false,
            result => result?,
        }
        // Unlike TCP, a Unix socket would report every read of the other end.
        if let Stream::Unix(socket) = stream
            && self.has_write_interest == self.is_writable
        {
            self.has_write_interest = !self.is_writable;
            let interest = if self.is_writable { Interest::READABLE } else { STREAM_INTEREST };
            registry.reregister(socket, Token(self.id.to_index()), interest)?;
        }
        Ok(())
    }

    fn handle_event<T>(
        &mut self,
        event: &Event,
        registry: &Registry,
        buffer: &mut [u8],
        machine: &mut ClientMachine<T>,
    ) -> Result<(), Error> {
        self.is_writable |= event.is_writable();
        let is_closing = event.is_read_closed() || event.is_error();
        if event.is_readable() || is_closing {
            self.read(buffer, is_closing, machine)?;
        }
        // Sends the handshake, and the records or blocks that are buffered.
        let mut hello = std::mem::take(&mut self.hello);
        self.write(&mut hello, registry).map_err(convert_io_error)?;
        self.hello = hello;
        Ok(())
    }

    fn read<T>(
        &mut self,
        buffer: &mut [u8],
        is_closing: bool,
        machine: &mut ClientMachine<T>,
    ) -> Result<(), Error> {
        while let Some(stream) = &mut self.stream {
            let Input { length, is_drained } = match stream.read(buffer) {
                Ok(Input { length: 0, .. }) => {
                    return Err(convert_io_error(ErrorKind::UnexpectedEof.into()));
                }
                Ok(input) => input,
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                Err(error) => return Err(convert_io_error(error)),
            };
            self.handle_input(&buffer[..length], machine)?;
            if is_drained && !is_closing {
                break;
            }
        }
        Ok(())
    }

    fn handle_input<T>(
        &mut self,
        input: &[u8],
        machine: &mut ClientMachine<T>,
    ) -> Result<(), Error> {
        self.fallback_addresses.clear();
        let mut partial_input = std::mem::take(&mut self.partial_input);
        if partial_input.is_empty() && self.checksums.is_none() && self.is_established {
            let consumed = machine.handle_frames(self.id, input).map_err(create_transport_error)?;
            partial_input.extend_from_slice(&input[consumed..]);
        } else {
            self.decode_input(input, &mut partial_input)?;
            self.consume_frames(&mut partial_input, machine)?;
        }
        if !partial_input.is_empty() || partial_input.capacity() <= 2 * READ_BUFFER_BYTES {
            self.partial_input = partial_input;
        }
        Ok(())
    }

    /// Appends the payload of `input` to `frames`.
    fn decode_input(&mut self, input: &[u8], frames: &mut Vec<u8>) -> Result<(), Error> {
        match &mut self.checksums {
            Some(codec) => codec.decode_blocks(input, frames).map_err(create_transport_error)?,
            None => frames.extend_from_slice(input),
        }
        Ok(())
    }

    /// Handles and removes the complete frames of `frames`.
    fn consume_frames<T>(
        &mut self,
        frames: &mut Vec<u8>,
        machine: &mut ClientMachine<T>,
    ) -> Result<(), Error> {
        if !self.is_established {
            let mut remainder = &frames[..];
            let Some((identity, has_checksums)) = read_hello_reply(&mut remainder)? else {
                return Ok(());
            };
            self.is_established = true;
            self.checksums = has_checksums.then(ChecksumCodec::default);
            let remainder = remainder.to_vec();
            frames.clear();
            self.decode_input(&remainder, frames)?;
            machine.handle_connected(self.id, &identity);
        }
        let consumed = machine.handle_frames(self.id, frames).map_err(create_transport_error)?;
        frames.drain(..consumed);
        Ok(())
    }
}
