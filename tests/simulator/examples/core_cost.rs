//! Measures the CPU time that the state machines spend on a sale, without sockets or threads.
//!
//! Three one-worker servers and a client take turns in one thread, in virtual time. The defaults
//! give each worker the partitions, the rows and the batch of one of 21 workers at peak load.
//! To compare two builds on a noisy machine, run both at once on one CPU.

use std::time::Duration;

use clap::{Parser, ValueEnum};
use cpu_time::ThreadTime;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use stampede_client::machine::{self, ClientMachine, ConnectionId, MachineOptions, Reply};
use stampede_client::{CallResponse, Target, TransactionOptions};
use stampede_protocol::Transaction;
use stampede_protocol::admin::ServerRequest;
use stampede_protocol::admin::layout::plan_cluster;
use stampede_protocol::client::{Request, RequestBody, ResponseBody};
use stampede_protocol::feed::{ChangePage, FeedDefinition, FeedRequest, Receipt};
use stampede_protocol::frame::{decode, encode, write_frame};
use stampede_protocol::id::{ClusterId, Incarnation, PartitionId, ServerId};
use stampede_protocol::principal::Principal;
use stampede_protocol::routing::{ClusterInfo, ServerInfo};
use stampede_protocol::time::Timestamp;
use stampede_protocol::transaction::{TransactionRequest, TransactionResponse};
use stampede_wal::{DiskBatch, SyncReport};
use stampede_worker::{
    ClientHandle, Durability, Origin, Output, Pressure, Settings, TurnIo, Worker, WorkerOptions,
};
use stampede_workload::sale::rows::{
    RequestEncoder, RowBuilder, Tables, WAREHOUSES, format_item_key, format_shopper_key,
};
use stampede_workload::sale::{
    Feature, OrderLog, Population, RequestSource, SaleFeatures, SaleMix, SaleRequest,
    UNLIMITED_STOCK, encode_hold,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SERVER_COUNT: usize = 3;
const TURN_DURATION: Duration = Duration::from_micros(500);
/// The Unix time at which the virtual time starts.
const START_UNIX_US: u64 = 1_800_000_000_000_000;
const FEED_POLL_INTERVAL_US: u64 = 250_000;
const CLIENT: Origin =
    Origin::Client(ClientHandle { worker_index: 0, principal: Principal::ADMIN, connection_id: 1 });

#[derive(Parser)]
struct Arguments {
    /// The number of partitions
    #[arg(long, default_value_t = 585)]
    partitions: u16,
    /// The number of stock rows, and of shoppers
    #[arg(long, default_value_t = 143_000)]
    rows: u32,
    /// Sell only this many of the stock rows
    #[arg(long)]
    hot_row_count: Option<u32>,
    /// The new transactions in each turn, over all servers
    #[arg(long, default_value_t = 150)]
    batch: u32,
    /// The number of measured transactions
    #[arg(long, default_value_t = 1_000_000)]
    transactions: u32,
    /// Give each checkout an idempotency key
    #[arg(long)]
    idempotency_keys: bool,
    /// The number of items in a checkout of the flash sale
    #[arg(long, default_value_t = 2)]
    basket_size: usize,
    /// Make each checkout a hold of `order-lifecycle`, for which this many warehouses are empty
    #[arg(long, value_name = "EMPTY_COUNT", value_parser = clap::value_parser!(u8).range(..3))]
    holds: Option<u8>,
    /// The lifetime of each hold, in virtual time
    #[arg(long, default_value_t = 600_000)]
    hold_ms: u64,
    /// Measure only this type of transaction, after a warm-up with the mix
    #[arg(long)]
    only: Option<TransactionType>,
    /// Also produce the log records of disk durability, which count as synced at once
    #[arg(long)]
    disk: bool,
    /// Also keep a change feed of the orders, and read each partition's four times a second
    #[arg(long)]
    feed: bool,
    /// The production mix has no TLS.
    #[command(flatten)]
    features: SaleFeatures,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum TransactionType {
    Read,
    View,
    Cart,
    Checkout,
}

fn get_type(request: &SaleRequest) -> TransactionType {
    match request {
        SaleRequest::ReadStock(_) => TransactionType::Read,
        SaleRequest::ViewCart(..) => TransactionType::View,
        SaleRequest::WriteCart(_) => TransactionType::Cart,
        SaleRequest::Checkout(..) | SaleRequest::Restock(_) => TransactionType::Checkout,
    }
}

/// The CPU time of each server, and the totals of all.
#[derive(Default)]
struct Cost {
    times: [Duration; SERVER_COUNT],
    frame_count: u64,
    network_bytes: usize,
    disk_bytes: usize,
}

/// For each server, the bytes from each server and then those from the client.
type Inputs = [[Vec<u8>; SERVER_COUNT + 1]; SERVER_COUNT];

/// Moves the bytes of one turn of the server `index`.
struct ServerIo<'a> {
    index: usize,
    origins: [Origin; SERVER_COUNT],
    inputs: &'a mut Inputs,
    responses: &'a mut Vec<u8>,
    cost: &'a mut Cost,
    synced_sequence: Option<u64>,
    has_sequencer_record: bool,
}

impl ServerIo<'_> {
    fn receive_input(&mut self, source_index: usize, origin: Origin, worker: &mut Worker) -> usize {
        let input = &mut self.inputs[self.index][source_index];
        let result = worker.handle_frames(origin, Duration::ZERO, input);
        let byte_count = result.expect("the frames are valid");
        self.cost.network_bytes += byte_count;
        input.clear();
        byte_count
    }
}

impl TurnIo for ServerIo<'_> {
    fn receive_local_input(&mut self, _: &mut Worker) {}

    fn receive_from_peers(&mut self, worker: &mut Worker) {
        for (source_index, origin) in self.origins.into_iter().enumerate() {
            self.receive_input(source_index, origin, worker);
        }
    }

    fn count_readable_clients(&self) -> usize {
        1
    }

    fn receive_from_client(&mut self, worker: &mut Worker) -> usize {
        self.receive_input(SERVER_COUNT, CLIENT, worker)
    }

    fn measure_pressure(&self) -> Pressure {
        Pressure::default()
    }

    fn measure_load(&self) -> stampede_worker::LoadSample {
        Default::default()
    }

    fn persist_batch(&mut self, _: &Worker, batch: DiskBatch) {
        self.cost.disk_bytes += batch.records.len();
        self.synced_sequence = Some(batch.sequence);
    }

    fn persist_sequencer_record(&mut self, _: Vec<u8>) {
        self.has_sequencer_record = true;
    }

    fn transmit_output(&mut self, output: Output<'_>) {
        let (target, frames) = match output {
            Output::Server(server, frames) => {
                (&mut self.inputs[server.0 as usize][self.index], frames)
            }
            Output::Client(_, frames) => (&mut *self.responses, frames),
            Output::Worker(..) => unreachable!("each server has one worker"),
        };
        assert!(target.is_empty(), "each receiver runs between two turns of a sender");
        std::mem::swap(target, frames);
    }
}

struct Cluster {
    now: Timestamp,
    workers: Vec<Worker>,
    inputs: Inputs,
    responses: Vec<u8>,
    /// The token of a feed request is its index in `feed_partitions`.
    client: ClientMachine<usize>,
    connections: [Option<ConnectionId>; SERVER_COUNT],
    cost: Cost,
    /// Each partition of each feed, with the feed's name.
    feed_partitions: Vec<(PartitionId, String)>,
}

impl Cluster {
    fn new(partition_count: u16, durability: Durability) -> Self {
        let create_worker = |index: usize| {
            let info = ServerInfo {
                id: ServerId(index as u32),
                address: index.to_string(),
                http_address: String::new(),
                zone: String::new(),
                worker_count: 1,
            };
            let settings = Settings { durability, ..Settings::default() };
            let (incarnation, seed) = (Incarnation(1), index as u64);
            let options = WorkerOptions {
                clock_gain_us: Default::default(),
                reserved_fetch_bytes: Default::default(),
                output_bytes: Default::default(),
                settings,
                info,
                incarnation,
                worker_index: 0,
                seed,
                cluster_record: None,
                sequencer: Default::default(),
                sequencer_record: None,
            };
            Worker::new(options, Timestamp(0)).expect("there is no record to load")
        };
        let workers: Vec<_> = (0..SERVER_COUNT).map(create_worker).collect();
        let identities: Vec<_> = workers.iter().map(Worker::get_identity).collect();
        let plan = plan_cluster(ClusterInfo { id: ClusterId(1), partition_count }, &identities, 2);
        let body = RequestBody::Server(ServerRequest::Initialize(plan.expect("the plan is valid")));
        let mut inputs = Inputs::default();
        let request = Request { request_id: u64::MAX, body };
        for input in &mut inputs {
            write_frame(&mut input[SERVER_COUNT], PartitionId::NONE, &request);
        }
        let (addresses, settings) = (vec!["0".to_owned()], Default::default());
        let options = MachineOptions {
            addresses,
            seed: 1,
            secret: Default::default(),
            wall_clock_us: START_UNIX_US,
            settings,
        };
        Self {
            now: Timestamp(0),
            workers,
            inputs,
            responses: Vec::new(),
            client: ClientMachine::new(options, Timestamp(0)),
            connections: [None; SERVER_COUNT],
            cost: Cost::default(),
            feed_partitions: Vec::new(),
        }
    }

    fn run_turn(&mut self) {
        self.now = self.now + TURN_DURATION;
        (0..SERVER_COUNT).for_each(|index| self.run_server(index));
        self.poll_feeds();
        self.client.finish_turn();
        let mut opened = Vec::new();
        self.client.drain_output(|output| match output {
            machine::Output::Connect(id, address) => opened.push((id, address.parse::<usize>())),
            machine::Output::Send(id, bytes) => {
                let index = self.connections.iter().position(|&other| other == Some(id));
                self.inputs[index.expect("the connection is open")][SERVER_COUNT].append(bytes);
            }
            machine::Output::Close(_) | machine::Output::ConnectProxy(..) => {}
        });
        for (id, index) in opened {
            let index = index.expect("an address is an index");
            self.connections[index] = Some(id);
            self.client.handle_connected(id, &self.workers[index].get_identity());
        }
        let mut receipts = Vec::new();
        while let Some((index, reply)) = self.client.poll_completion() {
            match reply {
                Reply::Transaction(Ok(_)) => {}
                Reply::Call(Ok(response)) => {
                    receipts.extend(decode_receipt(&response).map(|receipt| (index, receipt)))
                }
                reply => panic!("a request failed: {reply:?}"),
            }
        }
        self.client.begin_turn(self.now);
        for (index, (receipt, has_more)) in receipts {
            self.advance_feed(index, Some(receipt), has_more);
        }
    }

    /// Reads the feeds of the partitions that are due in this turn.
    fn poll_feeds(&mut self) {
        let turn_us = TURN_DURATION.as_micros() as u64;
        let count = self.feed_partitions.len().div_ceil((FEED_POLL_INTERVAL_US / turn_us) as usize);
        let turn_index = (self.now.0 % FEED_POLL_INTERVAL_US / turn_us) as usize;
        for index in (0..self.feed_partitions.len()).skip(count * turn_index).take(count) {
            self.advance_feed(index, None, true);
        }
    }

    fn advance_feed(&mut self, index: usize, receipt: Option<Receipt>, needs_page: bool) {
        let name = self.feed_partitions[index].1.clone();
        self.send_feed_request(
            index,
            &FeedRequest::Advance { name, receipt, needs_page, options: Default::default() },
        );
    }

    /// Creates a feed with the name of its only table.
    fn create_feed(&mut self, table: &str, partition_count: u16) {
        let (name, tables) = (table.to_owned(), vec![table.to_owned()]);
        let request = FeedRequest::Create(
            FeedDefinition { name, tables, max_bytes: u64::MAX },
            Default::default(),
        );
        for partition in (0..partition_count).map(PartitionId) {
            self.feed_partitions.push((partition, table.to_owned()));
            self.send_feed_request(self.feed_partitions.len() - 1, &request);
        }
    }

    fn send_feed_request(&mut self, index: usize, request: &FeedRequest) {
        let mut bytes = Vec::new();
        encode(&mut bytes, request);
        let body = RequestBody::Transaction(TransactionRequest::Feed(&bytes));
        self.client.call(Target::Primary(self.feed_partitions[index].0), &body, None, index);
    }

    #[inline(never)]
    fn run_server(&mut self, index: usize) {
        let origins =
            [0, 1, 2].map(|peer| Origin::Peer(self.workers[peer].get_environment().turn.member));
        let (start, worker) = (ThreadTime::now(), &mut self.workers[index]);
        let initial_frame_count = worker.get_frame_count();
        let mut io = ServerIo {
            index,
            origins,
            inputs: &mut self.inputs,
            responses: &mut self.responses,
            cost: &mut self.cost,
            synced_sequence: None,
            has_sequencer_record: false,
        };
        worker.set_unix_time(Duration::from_micros(START_UNIX_US + self.now.0));
        worker.run_turn(self.now, &mut io);
        if io.has_sequencer_record {
            worker.handle_sequencer_record_saved();
        }
        if let Some(sequence) = io.synced_sequence {
            worker.handle_synced(SyncReport { sequence, ..SyncReport::default() });
        }
        self.cost.times[index] += start.elapsed();
        self.cost.frame_count += worker.get_frame_count() - initial_frame_count;
        if let Some(connection) = self.connections[index] {
            self.cost.network_bytes += self.responses.len();
            self.client.handle_frames(connection, &self.responses).expect("the frames are valid");
        }
        self.responses.clear();
    }

    /// `bench/count-instructions` resets its counters at this call.
    #[inline(never)]
    fn start_measurement(&mut self) {
        self.cost = Cost::default();
    }

    /// Runs `count` transactions, which `send` passes to the client, `batch` in each turn.
    fn run_transactions(
        &mut self,
        count: u32,
        batch: u32,
        mut send: impl FnMut(u32, &mut ClientMachine<usize>),
    ) {
        for index in 0..count {
            send(index, &mut self.client);
            if index % batch == 0 {
                self.run_turn();
            }
        }
        while self.client.get_pending_count() > 0 {
            self.run_turn();
        }
    }
}

/// Returns the receipt of `response` and whether more changes follow, if it is a page with changes.
fn decode_receipt(response: &CallResponse) -> Option<(Receipt, bool)> {
    let ResponseBody::Transaction(TransactionResponse::Committed { results }) = response.decode()
    else {
        panic!("a feed request failed");
    };
    let page: ChangePage = decode(results).ok()?;
    (!page.changes.is_empty()).then_some((page.receipt, page.has_more))
}

fn main() {
    let Arguments {
        partitions,
        rows,
        hot_row_count,
        batch,
        transactions,
        idempotency_keys,
        basket_size,
        holds,
        hold_ms,
        only,
        disk,
        feed,
        features,
    } = Arguments::parse();
    let idempotency_keys = idempotency_keys || features.has_feature(Feature::Keys);
    let durability = if disk { Durability::Disk } else { Durability::Memory };
    let (mut cluster, mut options) =
        (Cluster::new(partitions, durability), TransactionOptions::default());
    (0..200).for_each(|_| cluster.run_turn());
    let (tables, mut builder) = (Tables::new(""), RowBuilder::default());
    cluster.run_transactions(rows, batch, |item, client| {
        let (mut put, key) = (Transaction::new(), format_item_key(item));
        for (index, warehouse) in (0..).zip(holds.map_or(&[""][..], |_| &WAREHOUSES)) {
            let count = if Some(index) < holds { 0 } else { UNLIMITED_STOCK };
            put.put((tables.stock.as_str(), &key, warehouse), builder.build_stock(item, count));
        }
        client.execute(&put, &options, 0);
    });
    if feed || features.has_feature(Feature::OrderFeed) {
        cluster.create_feed(&tables.orders, partitions);
    }
    if features.has_feature(Feature::StockFeed) {
        cluster.create_feed(&tables.stock, partitions);
    }
    let items = Population::First(hot_row_count.unwrap_or(rows));
    let mut mix = SaleMix::new(items, 0.99, Population::First(rows));
    mix.basket_size = basket_size;
    mix.features = features.clone();
    let mut encoder = RequestEncoder::with_features(tables.clone(), &features);
    let mut orders = OrderLog::from_seed(1);
    let mut rng = SmallRng::seed_from_u64(1);
    let mut send = |only: Option<TransactionType>, client: &mut ClientMachine<usize>| {
        let is_selected = |request: &SaleRequest| only.is_none_or(|only| get_type(request) == only);
        let request = std::iter::repeat_with(|| mix.draw_request(&mut rng)).find(is_selected);
        let request = request.expect("the iterator is endless");
        let order_id = orders.issue_id();
        options.idempotency_key = match request {
            SaleRequest::Checkout(cart, _) if idempotency_keys => {
                let scope = features.is_production().then(|| format_shopper_key(cart.shopper));
                Some(
                    client
                        .generate_key(&scope.unwrap_or_default())
                        .expect("the client has loaded rows"),
                )
            }
            _ => None,
        };
        if let (SaleRequest::Checkout(cart, items), Some(_)) = (&request, holds) {
            let mut hold = Transaction::new();
            encode_hold(
                &mut hold,
                &tables,
                &mut builder,
                (cart.shopper, order_id),
                items,
                Duration::from_millis(hold_ms),
            );
            return client.execute(&hold, &options, 0);
        }
        client.execute(encoder.encode_request(&request, order_id), &options, 0);
    };
    cluster.run_transactions(transactions / 2, batch, |_, client| send(None, client));
    cluster.start_measurement();
    let start = ThreadTime::now();
    cluster.run_transactions(transactions, batch, |_, client| send(only, client));
    let Cost { times, frame_count, network_bytes, disk_bytes } = cluster.cost;
    let time = times.into_iter().sum();
    let to_average_us = |total: Duration| total.as_secs_f64() * 1e6 / f64::from(transactions);
    println!(
        "per transaction: servers {:.2} us (the busiest {:.2}), client and generator {:.2} us, \
         {:.1} frames received, {} network bytes, {} disk bytes",
        to_average_us(time),
        to_average_us(times.into_iter().max().unwrap_or_default()),
        to_average_us(start.elapsed() - time),
        frame_count as f64 / f64::from(transactions),
        network_bytes / transactions as usize,
        disk_bytes / transactions as usize
    );
    // Freeing the rows would take a tenth of a profile's samples.
    std::mem::forget(cluster);
}
