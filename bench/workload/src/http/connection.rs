//! A non-blocking HTTP/1.1 connection with at most one request in progress.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::ops::Range;

use mio::{Interest, Registry, Token};
use stampede_client::socket::start_connecting;
use stampede_client::{ClientOptions, Stream};

const MAX_HEADER_COUNT: usize = 16;

pub(super) struct Connection {
    stream: Stream,
    /// The unsent part of the request.
    pub output: Vec<u8>,
    input: Vec<u8>,
}

impl Connection {
    pub fn open(
        address: SocketAddr,
        options: &ClientOptions,
        registry: &Registry,
        token: Token,
    ) -> io::Result<Self> {
        let mut socket = start_connecting(address)?;
        registry.register(&mut socket, token, Interest::READABLE | Interest::WRITABLE)?;
        Ok(Self {
            stream: Stream::new(socket, options.tls.as_ref())?,
            output: Vec::new(),
            input: Vec::new(),
        })
    }

    /// Sends as much of the request as the socket accepts.
    pub fn flush_output(&mut self) -> io::Result<()> {
        match self.stream.write_from(&mut self.output) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(()),
            result => result,
        }
    }

    /// Reads through `buffer`. Once the response is complete, returns `parse_body` of its body.
    pub fn read_response<T>(
        &mut self,
        buffer: &mut [u8],
        parse_body: fn(&[u8]) -> io::Result<T>,
    ) -> io::Result<Option<T>> {
        loop {
            match self.stream.read(buffer).map(|input| input.length) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Ok(length) => self.input.extend_from_slice(&buffer[..length]),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(None),
                Err(error) => return Err(error),
            }
            if let Some(body) = locate_body(&self.input)?.and_then(|range| self.input.get(range)) {
                let parsed = parse_body(body);
                self.input.clear();
                return parsed.map(Some);
            }
        }
    }
}

/// Returns the range of the body of `response`, or `None` if its headers are incomplete.
fn locate_body(response: &[u8]) -> io::Result<Option<Range<usize>>> {
    let mut headers = [httparse::EMPTY_HEADER; MAX_HEADER_COUNT];
    let status = httparse::Response::new(&mut headers).parse(response).map_err(io::Error::other)?;
    let httparse::Status::Complete(offset) = status else { return Ok(None) };
    let header = headers.iter().find(|header| header.name.eq_ignore_ascii_case("content-length"));
    let length = header.and_then(|header| str::from_utf8(header.value).ok()?.parse::<usize>().ok());
    let length = length.ok_or_else(|| io::Error::other("the response has no Content-Length"))?;
    Ok(Some(offset..offset.saturating_add(length)))
}
