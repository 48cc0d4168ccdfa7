//! Sends the requests of a sale to Valkey Cluster, in the way that favors it most.
//!
//! Reads have their own connection and wait for no replica. A client's writes go in pipelined batches
//! that each end with one `WAIT` or `WAITAOF`. The commands of a checkout or a cart view go to their
//! shards in parallel, so it is not atomic, and takes one round trip.

use std::io;
use std::time::{Duration, Instant};

use mio::{Events, Poll, Token};
use rand::rngs::SmallRng;
use slab::Slab;
use stampede_protocol::handshake::Durability;
use stampede_protocol::time::Timestamp;
use stampede_workload::error::BenchError;
use stampede_workload::load::{Completion, FeedKind, Recorder, Session, TransactionType};
use stampede_workload::sale::rows::{
    RowBuilder, compute_price, format_item_key, format_shopper_key,
};
use stampede_workload::sale::{
    Digest, Feature, ItemId, Ledger, OrderId, RequestSource, SaleMix, SaleRequest, ShopperId,
    TimeSamples,
};

use crate::cluster::locate_shard;
use crate::connection::{Batch, Connection};
use crate::data::format_order_key;
use crate::feeds::find_stream_key;
use crate::resp::{Endpoint, write_command};

/// A run fails instead of hanging if replies are missing for this long.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);
/// No idempotency key expires during a run, as in Stampede.
const KEY_RETENTION_S: &[u8] = b"3600";

/// A transaction, and the number of its commands without a final answer.
struct Ticket {
    transaction_type: TransactionType,
    arrival: Timestamp,
    order_id: Option<OrderId>,
    open_command_count: usize,
}

/// What one client has for one shard.
struct Link {
    /// The connection for reads, followed by those for writes.
    connections: Vec<Connection>,
    /// The writes that wait for an idle connection.
    open_batch: Batch,
    is_dirty: bool,
}

/// The links of all clients of a thread, and their transactions.
struct Dispatcher {
    /// The links of the first client, then those of the second, and so on.
    links: Vec<Link>,
    shard_count: usize,
    /// The links that may have something to send.
    dirty_indexes: Vec<usize>,
    tickets: Slab<Ticket>,
    current_ticket: usize,
    /// The first link of the client of `current_ticket`.
    first_link_index: usize,
}

impl Dispatcher {
    /// Begins a transaction of the next client.
    fn issue_ticket(&mut self, ticket: Ticket) {
        self.current_ticket = self.tickets.insert(ticket);
        self.first_link_index = (self.first_link_index + self.shard_count) % self.links.len();
    }

    fn mark_dirty(&mut self, index: usize) -> &mut Link {
        if !std::mem::replace(&mut self.links[index].is_dirty, true) {
            self.dirty_indexes.push(index);
        }
        &mut self.links[index]
    }

    #[inline]
    fn push_command(
        &mut self,
        shard: usize,
        arguments: &[&[u8]],
        select_batch: fn(&mut Link) -> &mut Batch,
    ) {
        let ticket = self.current_ticket;
        self.tickets[ticket].open_command_count += 1;
        let batch = select_batch(self.mark_dirty(self.first_link_index + shard));
        write_command(&mut batch.bytes, arguments);
        batch.tickets.push_back(ticket);
    }

    fn push_read(&mut self, command: &[u8], key: &[u8]) {
        let shard = locate_shard(key, self.shard_count);
        self.push_command(shard, &[command, key], |link| &mut link.connections[0].batch);
    }

    fn push_write(&mut self, shard: usize, arguments: &[&[u8]]) {
        self.push_command(shard, arguments, |link| &mut link.open_batch);
    }

    fn send_batches(&mut self, durability: Durability) -> io::Result<()> {
        let wait_command: &[&[u8]] = match durability {
            Durability::Memory => &[b"WAIT", b"1", b"60000"],
            Durability::Disk => &[b"WAITAOF", b"1", b"1", b"60000"],
        };
        for index in self.dirty_indexes.drain(..) {
            let Link { connections, open_batch, is_dirty } = &mut self.links[index];
            *is_dirty = false;
            let idle =
                connections[1..].iter_mut().find(|connection| connection.batch.tickets.is_empty());
            if let Some(connection) = idle.filter(|_| !open_batch.tickets.is_empty()) {
                write_command(&mut open_batch.bytes, wait_command);
                std::mem::swap(&mut connection.batch, open_batch);
            }
            connections.iter_mut().try_for_each(Connection::send_output)?;
        }
        Ok(())
    }
}

/// What the sessions of a run have in common.
#[derive(Clone)]
pub struct SessionOptions {
    pub primaries: Vec<Endpoint>,
    /// The connections for writes, of each client to each shard.
    pub batch_count: usize,
    pub durability: Durability,
    pub mix: SaleMix,
}

/// The clients of one generator thread, which take requests in turn.
pub struct ValkeySession {
    options: SessionOptions,
    poll: Poll,
    events: Events,
    last_activity: Instant,
    dispatcher: Dispatcher,
    /// For each shard, the key of each feed's stream, which is empty without that feed.
    stream_keys: Vec<[String; FeedKind::ALL.len()]>,
    rows: RowBuilder,
    order_key: Vec<u8>,
    next_order_id: OrderId,
    ledger: Ledger,
    commit_times: TimeSamples,
}

impl ValkeySession {
    /// Connects each of `client_count` clients to every primary.
    pub fn connect(options: SessionOptions, client_count: usize) -> io::Result<Self> {
        let (poll, shard_count) = (Poll::new()?, options.primaries.len());
        let (link_count, connections_per_link) =
            (client_count * shard_count, 1 + options.batch_count);
        let open_link = |index: usize| {
            let endpoint = &options.primaries[index % shard_count];
            let tokens = (index * connections_per_link..).take(connections_per_link).map(Token);
            let connections =
                tokens.map(|token| Connection::open(endpoint, poll.registry(), token));
            Ok(Link {
                connections: connections.collect::<io::Result<_>>()?,
                open_batch: Batch::default(),
                is_dirty: false,
            })
        };
        let find_stream_keys = |shard| {
            FeedKind::ALL.map(|feed| match options.mix.features.has_feature(feed.into()) {
                true => find_stream_key(feed, shard, shard_count),
                false => String::new(),
            })
        };
        let next_order_id = OrderId::start_stream(0);
        Ok(Self {
            dispatcher: Dispatcher {
                links: (0..link_count).map(open_link).collect::<io::Result<_>>()?,
                shard_count,
                dirty_indexes: Vec::new(),
                tickets: Slab::new(),
                current_ticket: 0,
                first_link_index: 0,
            },
            stream_keys: (0..shard_count).map(find_stream_keys).collect(),
            options,
            poll,
            last_activity: Instant::now(),
            events: Events::with_capacity(link_count * connections_per_link),
            rows: RowBuilder::default(),
            order_key: Vec::new(),
            next_order_id,
            ledger: Ledger::new(next_order_id),
            commit_times: TimeSamples::default(),
        })
    }

    fn push_decrements(&mut self, items: &[ItemId], id: OrderId) {
        let features = &self.options.mix.features;
        for units in items.chunk_by(|first, second| features.is_production() && first == second) {
            let key = format_item_key(units[0]);
            let shard = locate_shard(&key, self.dispatcher.shard_count);
            if !features.is_production() {
                self.dispatcher.push_write(shard, &[b"FCALL", b"take", b"1", &key]);
                continue;
            }
            let (mut quantity, mut price) = (itoa::Buffer::new(), itoa::Buffer::new());
            let quantity = quantity.format(units.len()).as_bytes();
            let price = match features.has_feature(Feature::PriceCheck) {
                true => price.format(compute_price(units[0])).as_bytes(),
                false => b"",
            };
            let (stream, id) =
                (self.stream_keys[shard][FeedKind::Stock as usize].as_bytes(), id.to_bytes());
            self.dispatcher
                .push_write(shard, &[b"FCALL", b"buy", b"1", &key, quantity, price, stream, &id]);
        }
    }

    fn push_order(&mut self, shopper: ShopperId, items: &[ItemId], id: OrderId) {
        let Self { dispatcher, order_key, .. } = self;
        let key = format_shopper_key(shopper);
        let shard = locate_shard(&key, dispatcher.shard_count);
        format_order_key(order_key, &key, id);
        if self.options.mix.features.has_feature(Feature::Keys) {
            let idempotency_key = [b"key:", &order_key[..]].concat();
            dispatcher.push_write(
                shard,
                &[b"SET", &idempotency_key, b"1", b"NX", b"EX", KEY_RETENTION_S],
            );
        }
        let row = self.rows.build_order(items).to_ref().as_bytes();
        dispatcher.push_write(shard, &[b"SET", order_key, row, b"NX"]);
        dispatcher.push_write(shard, &[b"DEL", &key]);
        let stream = self.stream_keys[shard][FeedKind::Orders as usize].as_bytes();
        if !stream.is_empty() {
            let id = id.to_bytes();
            dispatcher.push_write(
                shard,
                &[b"XADD", stream, b"*", b"order", &id, b"key", &key, b"value", row],
            );
        }
        // Any error ends the run, so every order that is sent is also acknowledged.
        self.ledger.add_orders(id.stream_id, Digest::from_order(id, shopper, items));
    }
}

impl Session for ValkeySession {
    type Output = (Ledger, TimeSamples);

    fn start_transaction(&mut self, arrival: Timestamp, rng: &mut SmallRng) {
        let request = self.options.mix.draw_request(rng);
        let (transaction_type, id) = (request.get_type(), self.next_order_id.take_next());
        let order_id = (transaction_type == TransactionType::Checkout).then_some(id);
        let dispatcher = &mut self.dispatcher;
        if dispatcher.tickets.is_empty() {
            self.last_activity = Instant::now();
        }
        dispatcher.issue_ticket(Ticket {
            transaction_type,
            arrival,
            order_id,
            open_command_count: 0,
        });
        match request {
            SaleRequest::ReadStock(item) => {
                dispatcher.push_read(b"HGETALL", &format_item_key(item))
            }
            SaleRequest::ViewCart(cart, items) => {
                for item in items {
                    dispatcher.push_read(b"HGETALL", &format_item_key(item));
                }
                dispatcher.push_read(b"GET", &format_shopper_key(cart.shopper));
            }
            SaleRequest::WriteCart(cart) => {
                let key = format_shopper_key(cart.shopper);
                let shard = locate_shard(&key, dispatcher.shard_count);
                let row = self.rows.build_cart(cart.shopper).to_ref().as_bytes();
                match self.options.mix.features.get_cart_ttl() {
                    Some(ttl) => {
                        let mut ttl_ms = itoa::Buffer::new();
                        let ttl_ms = ttl_ms.format(ttl.as_millis()).as_bytes();
                        dispatcher.push_write(shard, &[b"SET", &key, row, b"PX", ttl_ms]);
                    }
                    None => dispatcher.push_write(shard, &[b"SET", &key, row]),
                }
            }
            SaleRequest::Checkout(cart, items) => {
                self.push_decrements(&items, id);
                self.push_order(cart.shopper, &items, id);
            }
            SaleRequest::Restock(_) => unreachable!("a `SaleMix` draws no restocks"),
        }
    }

    fn poll(&mut self, timeout: Duration, recorder: &mut Recorder) -> Result<(), BenchError> {
        let Self { dispatcher, options, .. } = self;
        dispatcher.send_batches(options.durability)?;
        match self.poll.poll(&mut self.events, Some(timeout)) {
            Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error.into()),
            _ => {}
        }
        if !self.events.is_empty() || dispatcher.tickets.is_empty() {
            self.last_activity = Instant::now();
        } else if self.last_activity.elapsed() > SILENCE_TIMEOUT {
            return Err(
                io::Error::other(format!("Valkey sent no reply for {SILENCE_TIMEOUT:?}")).into()
            );
        }
        for Token(token) in self.events.iter().map(|event| event.token()) {
            let (link_index, index) =
                (token / (1 + options.batch_count), token % (1 + options.batch_count));
            let tickets = &mut dispatcher.tickets;
            let finish_command = |ticket: usize| {
                tickets[ticket].open_command_count -= 1;
                if tickets[ticket].open_command_count == 0 {
                    let Ticket { transaction_type, arrival, order_id, .. } = tickets.remove(ticket);
                    let completion =
                        Completion { transaction_type, arrival, result: Ok(()), attempt_count: 1 };
                    let now = recorder.record_completion(completion);
                    if let Some(id) = order_id {
                        self.commit_times.record_event(id.to_bytes(), now);
                    }
                }
            };
            let connection = &mut dispatcher.links[link_index].connections[index];
            self.ledger.wrong_answer_count += connection.handle_input(index > 0, finish_command)?;
            dispatcher.mark_dirty(link_index);
        }
        Ok(dispatcher.send_batches(options.durability)?)
    }

    fn get_pending_count(&self) -> usize {
        self.dispatcher.tickets.len()
    }

    fn finish(self) -> Self::Output {
        (self.ledger, self.commit_times)
    }
}
