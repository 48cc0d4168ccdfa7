//! The non-blocking connections of one client to one shard.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::time::{Duration, Instant};

use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use stampede_client::Stream;

use crate::resp::{Endpoint, Reply, ReplyReader, write_command};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const HANDSHAKE_POLL_INTERVAL: Duration = Duration::from_micros(100);

/// Commands, and the ticket of each.
#[derive(Default)]
pub struct Batch {
    pub bytes: Vec<u8>,
    pub tickets: VecDeque<usize>,
}

pub struct Connection {
    stream: Stream,
    reader: ReplyReader,
    /// The unsent bytes, and the tickets of the commands without a final answer.
    pub batch: Batch,
    /// How many commands of a write batch have been answered. The answer to its wait follows theirs.
    answered_count: usize,
}

impl Connection {
    /// Connects, and completes the TLS handshake.
    pub fn open(endpoint: &Endpoint, registry: &Registry, token: Token) -> io::Result<Self> {
        let socket = std::net::TcpStream::connect(endpoint.address)?;
        socket.set_nodelay(true)?;
        socket.set_nonblocking(true)?;
        let mut socket = TcpStream::from_std(socket);
        registry.register(&mut socket, token, Interest::READABLE | Interest::WRITABLE)?;
        let mut connection = Self {
            stream: Stream::new(socket, endpoint.tls.as_ref())?,
            reader: ReplyReader::new(),
            batch: Batch::default(),
            answered_count: 0,
        };
        write_command(&mut connection.batch.bytes, &[b"PING"]);
        let (start_time, mut is_answered) = (Instant::now(), false);
        while !is_answered {
            if start_time.elapsed() > HANDSHAKE_TIMEOUT {
                return Err(ErrorKind::TimedOut.into());
            }
            connection.send_output()?;
            std::thread::sleep(HANDSHAKE_POLL_INTERVAL);
            read_replies(&mut connection.stream, &mut connection.reader, |_| is_answered = true)?;
        }
        Ok(connection)
    }

    /// Sends as much of the batch as the socket accepts.
    pub fn send_output(&mut self) -> io::Result<()> {
        ignore_blocking(self.stream.write_from(&mut self.batch.bytes))
    }

    /// Calls `finish_command` with the ticket of each command that now has its final answer. Returns
    /// the number of wrong answers.
    pub fn handle_input(
        &mut self,
        has_writes: bool,
        mut finish_command: impl FnMut(usize),
    ) -> io::Result<u64> {
        let Self { stream, reader, batch, answered_count } = self;
        let mut wrong_answer_count = 0;
        read_replies(stream, reader, |reply| {
            let is_correct = if !has_writes {
                batch.tickets.pop_front().into_iter().for_each(&mut finish_command);
                // A cart may be absent, but no stock row.
                reply != Reply::Array(Vec::new())
            } else if *answered_count < batch.tickets.len() {
                *answered_count += 1;
                reply != Reply::Null
            } else {
                *answered_count = 0;
                batch.tickets.drain(..).for_each(&mut finish_command);
                matches!(reply, Reply::Integer(1..))
                    || matches!(reply.as_items(), [Reply::Integer(1), Reply::Integer(1..)])
            };
            wrong_answer_count += u64::from(!is_correct);
        })?;
        Ok(wrong_answer_count)
    }
}

fn read_replies(
    stream: &mut Stream,
    reader: &mut ReplyReader,
    mut handle_reply: impl FnMut(Reply),
) -> io::Result<()> {
    let mut is_drained = false;
    while !is_drained {
        let read_input = |buffer: &mut [u8]| {
            let input = stream.read(buffer)?;
            is_drained = input.is_drained;
            Ok(input.length)
        };
        if let Err(error) = reader.read_replies(read_input, &mut handle_reply) {
            return ignore_blocking(Err(error));
        }
    }
    Ok(())
}

fn ignore_blocking(result: io::Result<()>) -> io::Result<()> {
    match result {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(()),
        result => result,
    }
}
