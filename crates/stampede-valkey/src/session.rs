//! Sends the requests of a sale to Valkey Cluster, in the way that favors it most.
//!
//! Reads have their own connection and wait for no replica. Writes go in pipelined batches that
//! each end with one `WAIT 1`. The commands of a checkout go to their shards in parallel, so it is
//! not atomic, and takes one round trip.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use mio::net::TcpStream;
use mio::{Events, Interest, Poll, Token};
use rand::rngs::SmallRng;
use slab::Slab;
use stampede_protocol::time::Timestamp;
use stampede_workload::error::BenchError;
use stampede_workload::load::{Completion, Recorder, Session, TransactionType};
use stampede_workload::sale::rows::{RowBuilder, format_item_key, format_shopper_key};
use stampede_workload::sale::{Digest, Ledger, OrderId, RequestSource, SaleMix, SaleRequest};

use crate::cluster::locate_shard;
use crate::data::format_order_key;
use crate::resp::{Reply, ReplyReader, write_command};

/// A run fails instead of hanging if replies are missing for this long.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);

/// A transaction, and the number of its commands without a final answer.
struct Ticket {
    transaction_type: TransactionType,
    arrival: Timestamp,
    open_command_count: usize,
}

/// Commands, and the ticket of each.
#[derive(Default)]
struct Batch {
    bytes: Vec<u8>,
    tickets: VecDeque<usize>,
}

impl Batch {
    #[inline]
    fn push(&mut self, ticket: usize, arguments: &[&[u8]]) {
        write_command(&mut self.bytes, arguments);
        self.tickets.push_back(ticket);
    }
}

struct Connection {
    stream: TcpStream,
    reader: ReplyReader,
    /// The unsent bytes, and the tickets of the commands without a final answer.
    batch: Batch,
    /// How many commands of a write batch have been answered. The answer to `WAIT` follows theirs.
    answered_count: usize,
}

impl Connection {
    fn send_output(&mut self) -> io::Result<()> {
        while !self.batch.bytes.is_empty() {
            match self.stream.write(&self.batch.bytes) {
                Ok(length) => drop(self.batch.bytes.drain(..length)),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}

/// The connections of one generator thread.
pub struct ValkeySession {
    poll: Poll,
    events: Events,
    last_activity: Instant,
    /// For each shard, the connection for reads, followed by those for writes.
    connections: Vec<Connection>,
    connections_per_shard: usize,
    /// For each shard, the writes that wait for an idle connection.
    open_batches: Vec<Batch>,
    tickets: Slab<Ticket>,
    mix: SaleMix,
    rows: RowBuilder,
    order_key: Vec<u8>,
    next_order_id: OrderId,
    ledger: Ledger,
}

impl ValkeySession {
    /// Connects to every primary, with `batch_count` connections for writes.
    pub fn connect(primaries: &[SocketAddr], batch_count: usize, mix: SaleMix) -> io::Result<Self> {
        let (poll, connections_per_shard) = (Poll::new()?, 1 + batch_count);
        let connect = |index: usize| {
            let stream = std::net::TcpStream::connect(primaries[index / connections_per_shard])?;
            stream.set_nodelay(true)?;
            stream.set_nonblocking(true)?;
            let mut stream = TcpStream::from_std(stream);
            poll.registry().register(
                &mut stream,
                Token(index),
                Interest::READABLE | Interest::WRITABLE,
            )?;
            Ok(Connection {
                stream,
                reader: ReplyReader::new(),
                batch: Batch::default(),
                answered_count: 0,
            })
        };
        let connection_count = primaries.len() * connections_per_shard;
        let next_order_id = OrderId::start_stream(0);
        Ok(Self {
            connections: (0..connection_count).map(connect).collect::<io::Result<_>>()?,
            poll,
            last_activity: Instant::now(),
            events: Events::with_capacity(connection_count),
            connections_per_shard,
            open_batches: primaries.iter().map(|_| Batch::default()).collect(),
            tickets: Slab::new(),
            mix,
            rows: RowBuilder::default(),
            order_key: Vec::new(),
            next_order_id,
            ledger: Ledger::new(next_order_id),
        })
    }

    fn send_batches(&mut self) -> io::Result<()> {
        let shards = self.connections.chunks_mut(self.connections_per_shard);
        for (connections, open_batch) in shards.zip(&mut self.open_batches) {
            let idle =
                connections[1..].iter_mut().find(|connection| connection.batch.tickets.is_empty());
            if let Some(connection) = idle.filter(|_| !open_batch.tickets.is_empty()) {
                write_command(&mut open_batch.bytes, &[b"WAIT", b"1", b"60000"]);
                std::mem::swap(&mut connection.batch, open_batch);
            }
            connections.iter_mut().try_for_each(Connection::send_output)?;
        }
        Ok(())
    }
}

impl Session for ValkeySession {
    type Output = Ledger;

    fn start_transaction(&mut self, arrival: Timestamp, rng: &mut SmallRng) {
        let request = self.mix.draw_request(rng);
        let (ticket, shard_count) = (self.tickets.vacant_key(), self.open_batches.len());
        let open_command_count = match &request {
            SaleRequest::ReadStock(item) => {
                let key = format_item_key(*item);
                let index = locate_shard(&key, shard_count) * self.connections_per_shard;
                self.connections[index].batch.push(ticket, &[b"HGETALL", &key]);
                1
            }
            SaleRequest::ViewCart(..) => unreachable!("the flash mix has no cart views"),
            SaleRequest::WriteCart(cart) => {
                let key = format_shopper_key(cart.shopper);
                let row = self.rows.build_cart(cart.shopper).to_ref().as_bytes();
                self.open_batches[locate_shard(&key, shard_count)]
                    .push(ticket, &[b"SET", &key, row]);
                1
            }
            SaleRequest::Checkout(cart, items) => {
                for key in items.iter().map(|&item| format_item_key(item)) {
                    let batch = &mut self.open_batches[locate_shard(&key, shard_count)];
                    batch.push(ticket, &[b"FCALL", b"take", b"1", &key]);
                }
                let (key, id) = (format_shopper_key(cart.shopper), self.next_order_id.take_next());
                format_order_key(&mut self.order_key, &key, id);
                let row = self.rows.build_order(items).to_ref().as_bytes();
                let batch = &mut self.open_batches[locate_shard(&key, shard_count)];
                batch.push(ticket, &[b"SET", &self.order_key, row, b"NX"]);
                batch.push(ticket, &[b"DEL", &key]);
                // Any error ends the run, so every order that is sent is also acknowledged.
                self.ledger.add_orders(id.stream_id, Digest::from_order(id, cart.shopper, items));
                items.len() + 2
            }
        };
        self.tickets.insert(Ticket {
            transaction_type: request.get_type(),
            arrival,
            open_command_count,
        });
    }

    fn poll(&mut self, timeout: Duration, recorder: &mut Recorder) -> Result<(), BenchError> {
        self.send_batches()?;
        match self.poll.poll(&mut self.events, Some(timeout)) {
            Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error.into()),
            _ => {}
        }
        if !self.events.is_empty() || self.tickets.is_empty() {
            self.last_activity = Instant::now();
        } else if self.last_activity.elapsed() > SILENCE_TIMEOUT {
            return Err(
                io::Error::other(format!("Valkey sent no reply for {SILENCE_TIMEOUT:?}")).into()
            );
        }
        let mut finish_command = |ticket: usize| {
            self.tickets[ticket].open_command_count -= 1;
            if self.tickets[ticket].open_command_count == 0 {
                let Ticket { transaction_type, arrival, .. } = self.tickets.remove(ticket);
                recorder.record_completion(Completion {
                    transaction_type,
                    arrival,
                    result: Ok(()),
                    attempt_count: 1,
                });
            }
        };
        for Token(index) in
            self.events.iter().filter(|event| event.is_readable()).map(|event| event.token())
        {
            let Connection { stream, reader, batch, answered_count } = &mut self.connections[index];
            let mut handle_reply = |reply: Reply| {
                let is_correct = if index % self.connections_per_shard == 0 {
                    batch.tickets.pop_front().into_iter().for_each(&mut finish_command);
                    !reply.as_items().is_empty()
                } else if *answered_count < batch.tickets.len() {
                    *answered_count += 1;
                    reply != Reply::Null
                } else {
                    *answered_count = 0;
                    batch.tickets.drain(..).for_each(&mut finish_command);
                    matches!(reply, Reply::Integer(1..))
                };
                self.ledger.wrong_answer_count += u64::from(!is_correct);
            };
            loop {
                match reader.read_replies(stream, &mut handle_reply) {
                    Ok(true) => {}
                    Err(error) if error.kind() != io::ErrorKind::WouldBlock => {
                        return Err(error.into());
                    }
                    _ => break,
                }
            }
        }
        Ok(self.send_batches()?)
    }

    fn get_pending_count(&self) -> usize {
        self.tickets.len()
    }

    fn finish(self) -> Ledger {
        self.ledger
    }
}
