//! The part of RESP2, Valkey's wire protocol, that the benchmark needs.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::Arc;

use rustls::{ClientConfig, ClientConnection, StreamOwned};
use stampede_credentials::get_tls_server_name;

const READ_BUFFER_BYTES: usize = 64 << 10;

/// A reply that borrows from the input buffer.
#[derive(Debug, PartialEq, Eq)]
pub enum Reply<'a> {
    /// A simple or bulk string.
    Bytes(&'a [u8]),
    Integer(i64),
    Array(Vec<Reply<'a>>),
    Null,
}

impl<'a> Reply<'a> {
    /// Removes one reply from `input`, or returns `None` if it is incomplete. An error reply is an
    /// error, because the benchmark expects none.
    fn parse(input: &mut &'a [u8]) -> io::Result<Option<Self>> {
        let Some(line_length) = input.windows(2).position(|pair| pair == b"\r\n") else {
            return Ok(None);
        };
        let line = &input[..line_length];
        *input = &input[line_length + 2..];
        let number = line.get(1..).and_then(parse_integer);
        Ok(match (line.first(), number) {
            (Some(b'+'), _) => Some(Self::Bytes(&line[1..])),
            (Some(b':'), Some(number)) => Some(Self::Integer(number)),
            (Some(b'$' | b'*'), Some(..0)) => Some(Self::Null),
            (Some(b'$'), Some(length)) => {
                let bytes = input.split_off(..length as usize + 2);
                bytes.map(|bytes| Self::Bytes(&bytes[..length as usize]))
            }
            (Some(b'*'), Some(length)) => {
                let items = (0..length).map(|_| Self::parse(input));
                items.collect::<io::Result<Option<_>>>()?.map(Self::Array)
            }
            _ => return Err(io::Error::other(format!("Valkey answered {}", line.escape_ascii()))),
        })
    }

    /// Returns the bytes of a string, and no bytes for any other reply.
    pub fn as_bytes(&self) -> &'a [u8] {
        if let Self::Bytes(bytes) = self { bytes } else { &[] }
    }

    /// Returns the items of an array, and no items for any other reply.
    pub fn as_items(&self) -> &[Self] {
        if let Self::Array(items) = self { items } else { &[] }
    }
}

/// Parses a decimal integer.
pub fn parse_integer(bytes: &[u8]) -> Option<i64> {
    std::str::from_utf8(bytes).ok()?.parse().ok()
}

/// Appends a command to `output`.
#[inline]
pub fn write_command(output: &mut Vec<u8>, arguments: &[&[u8]]) {
    let write_header = |output: &mut Vec<u8>, tag, length: usize| {
        output.push(tag);
        output.extend_from_slice(itoa::Buffer::new().format(length).as_bytes());
        output.extend_from_slice(b"\r\n");
    };
    write_header(output, b'*', arguments.len());
    for argument in arguments {
        write_header(output, b'$', argument.len());
        output.extend_from_slice(argument);
        output.extend_from_slice(b"\r\n");
    }
}

/// Splits the bytes of a connection into replies.
pub struct ReplyReader {
    buffer: Vec<u8>,
    filled_length: usize,
}

impl ReplyReader {
    pub fn new() -> Self {
        Self { buffer: vec![0; READ_BUFFER_BYTES], filled_length: 0 }
    }

    /// Calls `read_input` once, and passes on each complete reply.
    pub fn read_replies(
        &mut self,
        read_input: impl FnOnce(&mut [u8]) -> io::Result<usize>,
        mut handle_reply: impl FnMut(Reply),
    ) -> io::Result<()> {
        if self.filled_length == self.buffer.len() {
            self.buffer.resize(2 * self.filled_length, 0);
        }
        self.filled_length += match read_input(&mut self.buffer[self.filled_length..])? {
            0 => return Err(io::Error::other("Valkey closed the connection")),
            length => length,
        };
        let mut input = &self.buffer[..self.filled_length];
        let mut parsed_length = 0;
        while let Some(reply) = Reply::parse(&mut input)? {
            handle_reply(reply);
            parsed_length = self.filled_length - input.len();
        }
        self.buffer.copy_within(parsed_length..self.filled_length, 0);
        self.filled_length -= parsed_length;
        Ok(())
    }
}

/// How to reach one server.
#[derive(Clone)]
pub struct Endpoint {
    pub address: SocketAddr,
    pub tls: Option<Arc<ClientConfig>>,
}

trait ByteStream: Read + Write {}

impl<T: Read + Write> ByteStream for T {}

/// A blocking connection for setup, the load, the feeds and the audit.
pub struct Pipeline {
    stream: Box<dyn ByteStream>,
    reader: ReplyReader,
    output: Vec<u8>,
    queued_count: usize,
}

impl Pipeline {
    pub fn connect(endpoint: &Endpoint) -> io::Result<Self> {
        let socket = TcpStream::connect(endpoint.address)?;
        socket.set_nodelay(true)?;
        let stream: Box<dyn ByteStream> = match &endpoint.tls {
            Some(config) => {
                let session = ClientConnection::new(config.clone(), get_tls_server_name());
                Box::new(StreamOwned::new(session.map_err(io::Error::other)?, socket))
            }
            None => Box::new(socket),
        };
        Ok(Self { stream, reader: ReplyReader::new(), output: Vec::new(), queued_count: 0 })
    }

    /// Queues a command.
    pub fn push(&mut self, arguments: &[&[u8]]) {
        write_command(&mut self.output, arguments);
        self.queued_count += 1;
    }

    /// Sends the queued commands and passes on their replies.
    pub fn flush(&mut self, mut handle_reply: impl FnMut(Reply)) -> io::Result<()> {
        self.stream.write_all(&self.output)?;
        self.output.clear();
        while self.queued_count > 0 {
            let read_input = |buffer: &mut [u8]| self.stream.read(buffer);
            self.reader.read_replies(read_input, |reply| {
                self.queued_count -= 1;
                handle_reply(reply);
            })?;
        }
        Ok(())
    }

    /// Runs a command whose arguments are separated by spaces, and returns its reply as text.
    pub fn call(&mut self, command: &str) -> io::Result<String> {
        self.push(&Vec::from_iter(command.split(' ').map(str::as_bytes)));
        let mut text = String::new();
        self.flush(|reply| text = String::from_utf8_lossy(reply.as_bytes()).into_owned())?;
        Ok(text)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replies_are_reassembled_at_every_split() {
        let bytes = b"+OK\r\n*3\r\n$4\r\na\r\nb\r\n:-7\r\n$-1\r\n";
        let expected = [
            Reply::Bytes(b"OK"),
            Reply::Array(vec![Reply::Bytes(b"a\r\nb"), Reply::Integer(-7), Reply::Null]),
        ];
        for split in 1..bytes.len() {
            let (mut reader, mut expected) = (ReplyReader::new(), expected.iter());
            for mut part in [&bytes[..split], &bytes[split..]] {
                reader
                    .read_replies(
                        |buffer| part.read(buffer),
                        |reply| assert_eq!(Some(&reply), expected.next()),
                    )
                    .unwrap();
            }
            assert_eq!(expected.next(), None);
        }
    }

    #[test]
    fn error_reply_is_reported() {
        let error = Reply::parse(&mut &b"-MOVED 1 elsewhere\r\n"[..]).unwrap_err();
        assert_eq!(error.to_string(), "Valkey answered -MOVED 1 elsewhere");
    }
}
