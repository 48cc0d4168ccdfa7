//! One TCP connection between each pair of nodes of which at least one is a server.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream, ToSocketAddrs};
use std::time::Duration;

use mio::{Events, Interest, Poll, Token};
use rustc_hash::FxHashMap;
use stampede_protocol::frame::{decode, encode};
use stampede_protocol::time::Timestamp;

use crate::protocol::{Envelope, Message, NodeIndex};
use crate::read_clock;

/// The mean size of a real message. The first byte is the length without the padding.
pub const MESSAGE_BYTES: usize = 112;
const READ_BUFFER_BYTES: usize = 256 << 10;
const RETRY_DELAY: Duration = Duration::from_millis(10);

pub fn encode_message(message: &Message, output: &mut Vec<u8>) {
    let start = output.len();
    output.push(0);
    encode(output, message);
    output[start] = (output.len() - start) as u8;
    output.resize(start + MESSAGE_BYTES, 0);
}

fn decode_message(bytes: &[u8]) -> io::Result<Message> {
    decode(bytes.get(1..bytes[0].into()).unwrap_or_default()).map_err(io::Error::other)
}

/// A failed connection only leaves transactions unfinished, which the clients report.
struct Connection {
    stream: mio::net::TcpStream,
    input: Vec<u8>,
    output: Vec<u8>,
}

impl Connection {
    fn read_input(&mut self, buffer: &mut [u8]) {
        while let Ok(length) = self.stream.read(buffer) {
            self.input.extend_from_slice(&buffer[..length]);
            if length < buffer.len() {
                break;
            }
        }
    }

    fn write_output(&mut self) {
        if !self.output.is_empty() {
            let length = self.stream.write(&self.output).unwrap_or(0);
            self.output.drain(..length);
        }
    }
}

pub struct Mesh {
    poll: Poll,
    events: Events,
    connections: FxHashMap<NodeIndex, Connection>,
    read_buffer: Vec<u8>,
}

impl Mesh {
    /// Connects to the servers before `index`, and accepts the later nodes. Fails at `deadline`.
    pub fn connect_nodes(
        index: NodeIndex,
        servers: &[String],
        node_count: usize,
        deadline: Timestamp,
    ) -> io::Result<Self> {
        let mut mesh = Self {
            poll: Poll::new()?,
            events: Events::with_capacity(node_count),
            connections: FxHashMap::default(),
            read_buffer: vec![0; READ_BUFFER_BYTES],
        };
        let acceptor = servers.get(index).map(|address| {
            let address = address.clone();
            std::thread::spawn(move || accept_nodes(&address, node_count - index - 1, deadline))
        });
        // In this order, the nodes do not all connect to the same server at once.
        for (peer, address) in servers.iter().enumerate().take(index).rev() {
            let address = resolve_address(address)?;
            let connect = || TcpStream::connect_timeout(&address, deadline - read_clock());
            let mut stream = retry_until(deadline, connect)?;
            stream.write_all(&(index as u32).to_le_bytes())?;
            mesh.add_connection(peer, stream)?;
        }
        if let Some(acceptor) = acceptor {
            for mut stream in acceptor.join().expect("the thread does not panic")? {
                let mut peer = [0; 4];
                stream.read_exact(&mut peer)?;
                mesh.add_connection(u32::from_le_bytes(peer) as NodeIndex, stream)?;
            }
        }
        Ok(mesh)
    }

    fn add_connection(&mut self, peer: NodeIndex, stream: TcpStream) -> io::Result<()> {
        stream.set_nodelay(true)?;
        stream.set_nonblocking(true)?;
        let mut stream = mio::net::TcpStream::from_std(stream);
        let interest = Interest::READABLE | Interest::WRITABLE;
        self.poll.registry().register(&mut stream, Token(peer), interest)?;
        self.connections.insert(peer, Connection { stream, input: Vec::new(), output: Vec::new() });
        Ok(())
    }

    /// Returns the messages that arrive within `timeout`.
    pub fn receive_messages(&mut self, timeout: Duration) -> io::Result<Vec<Envelope>> {
        self.poll.poll(&mut self.events, Some(timeout))?;
        let mut received = Vec::new();
        for Token(peer) in self.events.iter().map(mio::event::Event::token) {
            let connection = self.connections.get_mut(&peer).expect("no connection is removed");
            connection.write_output();
            connection.read_input(&mut self.read_buffer);
            for bytes in connection.input.chunks_exact(MESSAGE_BYTES) {
                received.push(Envelope { peer, message: decode_message(bytes)? });
            }
            let length = connection.input.len();
            connection.input.drain(..length - length % MESSAGE_BYTES);
        }
        Ok(received)
    }

    pub fn send_frames(&mut self, peer: NodeIndex, frames: &[u8]) {
        let connection = self.connections.get_mut(&peer).expect("every peer is connected");
        connection.output.extend_from_slice(frames);
        connection.write_output();
    }
}

fn accept_nodes(address: &str, count: usize, deadline: Timestamp) -> io::Result<Vec<TcpStream>> {
    let listener = TcpListener::bind((Ipv4Addr::UNSPECIFIED, resolve_address(address)?.port()))?;
    listener.set_nonblocking(true)?;
    (0..count).map(|_| Ok(retry_until(deadline, || listener.accept())?.0)).collect()
}

fn resolve_address(address: &str) -> io::Result<SocketAddr> {
    let resolved = address.to_socket_addrs()?.find(SocketAddr::is_ipv4);
    resolved.ok_or_else(|| io::Error::other(format!("{address} has no IPv4 address")))
}

fn retry_until<T>(deadline: Timestamp, attempt: impl Fn() -> io::Result<T>) -> io::Result<T> {
    loop {
        match attempt() {
            Ok(value) => return Ok(value),
            Err(_) if read_clock() < deadline => std::thread::sleep(RETRY_DELAY),
            Err(error) => {
                let message = format!("not every connection was open at --start-at: {error}");
                return Err(io::Error::new(ErrorKind::TimedOut, message));
            }
        }
    }
}
