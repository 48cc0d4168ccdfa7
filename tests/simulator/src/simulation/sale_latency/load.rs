//! The requests and the feed consumers of a simulated sale.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::sync::mpsc;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use stampede_client::{Segment, TransactionOptions};
use stampede_protocol::feed::FeedDefinition;
use stampede_protocol::id::PartitionId;
use stampede_protocol::time::Timestamp;
use stampede_protocol::{Consistency, Transaction};
use stampede_workload::load::TransactionType;
use stampede_workload::sale::rows::{
    RequestEncoder, RowBuilder, Tables, format_item_key, format_shopper_key,
};
use stampede_workload::sale::{
    Feature, OrderLog, RequestSource, SaleMix, SaleRequest, UNLIMITED_STOCK,
};

use crate::message::Node;
use crate::{Simulation, Ticket};

/// The stock rows of this many partitions load at a time.
const LOADED_PARTITION_COUNT: usize = 256;

/// One transaction of the load.
pub(super) struct Arrival {
    pub ticket: Ticket,
    /// When it was due. A stalled client starts it later.
    pub time: Timestamp,
    pub transaction_type: TransactionType,
}

/// Starts transactions with Poisson arrivals, each at a random client.
pub(super) struct LoadGenerator {
    pub arrivals: Vec<Arrival>,
    /// Replaces the level of the reads of the mix.
    pub read_consistency: Option<Consistency>,
    mix: SaleMix,
    /// Transactions per second.
    pub rate: f64,
    encoder: RequestEncoder,
    orders: OrderLog,
    rng: SmallRng,
    next_arrival_us: f64,
    /// When each stalled client resumes, with its index.
    resume_times: BinaryHeap<Reverse<(Timestamp, usize)>>,
    /// The requests that each client has yet to start, with their arrival times.
    late_requests: Vec<Vec<(Timestamp, SaleRequest)>>,
}

impl LoadGenerator {
    /// Creates a load of `rate` transactions per second that begins now.
    pub fn new(simulation: &Simulation, tables: Tables, mix: SaleMix, rate: f64) -> Self {
        Self {
            arrivals: Vec::new(),
            read_consistency: None,
            encoder: RequestEncoder::with_features(tables, &mix.features),
            mix,
            rate,
            orders: OrderLog::from_seed(simulation.options.seed),
            rng: SmallRng::seed_from_u64(simulation.options.seed),
            next_arrival_us: simulation.get_time().0 as f64,
            resume_times: BinaryHeap::new(),
            late_requests: vec![Vec::new(); simulation.options.client_count],
        }
    }

    /// Runs `simulation` up to the last arrival before `end`.
    pub fn offer_load(&mut self, simulation: &mut Simulation, end: Timestamp) {
        while let time = Timestamp(self.next_arrival_us as u64)
            && time < end
        {
            while let Some(&Reverse((resume_time, client_index))) = self.resume_times.peek()
                && resume_time <= time
            {
                self.resume_times.pop();
                while simulation.run_next_event(resume_time) {}
                for (time, request) in std::mem::take(&mut self.late_requests[client_index]) {
                    self.start_request(simulation, client_index, time, &request);
                }
            }
            while simulation.run_next_event(time) {}
            let request = self.mix.draw_request(&mut self.rng);
            let client_index = self.rng.random_range(0..simulation.options.client_count);
            let stalls = &mut simulation.io.network.stalls;
            let resume_time = stalls.get_resume_time(Node::Client(client_index), time);
            if resume_time == time {
                self.start_request(simulation, client_index, time, &request);
            } else {
                self.resume_times.push(Reverse((resume_time, client_index)));
                self.late_requests[client_index].push((time, request));
            }
            self.next_arrival_us -= (1.0 - self.rng.random::<f64>()).ln() * 1e6 / self.rate;
        }
    }

    fn start_request(
        &mut self,
        simulation: &mut Simulation,
        client_index: usize,
        time: Timestamp,
        request: &SaleRequest,
    ) {
        let transaction_type = request.get_type();
        let mut transaction = self.encoder.encode_request(request, self.orders.issue_id()).clone();
        if let Some(consistency) = self.read_consistency
            && TransactionType::READS.contains(&transaction_type)
        {
            transaction.set_consistency(consistency);
        }
        let ticket = simulation.start_request(client_index, |machine, token| {
            let mut options = TransactionOptions::default();
            if let SaleRequest::Checkout(cart, _) = request
                && self.mix.features.has_feature(Feature::Keys)
            {
                options.idempotency_key = machine.generate_key(&format_shopper_key(cart.shopper));
            }
            machine.execute(&transaction, &options, token);
        });
        self.arrivals.push(Arrival { ticket, time, transaction_type });
    }
}

/// Writes `row_count` stock rows, with one transaction for each partition.
pub(super) fn load_stock_by_partition(simulation: &mut Simulation, table: &str, row_count: u32) {
    let (mut builder, mut transactions) = (RowBuilder::default(), BTreeMap::new());
    for item in 0..row_count {
        let key = format_item_key(item);
        let partition = PartitionId::from_key(&key, simulation.options.partition_count);
        let transaction = transactions.entry(partition).or_insert_with(Transaction::new);
        transaction.put((table, &key), builder.build_stock(item, UNLIMITED_STOCK));
    }
    for batch in Vec::from_iter(transactions.values()).chunks(LOADED_PARTITION_COUNT) {
        let client_indexes = (0..simulation.options.client_count).cycle();
        let tickets = Vec::from_iter(
            client_indexes.zip(batch).map(|(index, put)| simulation.start_transaction(index, put)),
        );
        for ticket in tickets {
            simulation.wait_for_transaction(ticket).expect("the stock loads");
        }
    }
}

/// The consumers of a sale's feeds. They end with the first page after this value is dropped.
pub(super) struct FeedConsumers {
    /// The commit time of each delivered change, in microseconds since 1970.
    commit_times: mpsc::Receiver<u64>,
}

impl FeedConsumers {
    /// Creates a feed of each of `tables`, and lets each client consume one segment of it.
    pub fn start(simulation: &mut Simulation, tables: &[&str]) -> Self {
        let (sender, commit_times) = mpsc::channel();
        let segment_count = simulation.options.client_count;
        for &table in tables {
            let definition = FeedDefinition {
                name: table.to_owned(),
                tables: vec![table.to_owned()],
                max_bytes: FeedDefinition::DEFAULT_MAX_BYTES,
            };
            let ticket = simulation
                .start_client_call(0, |client| async move { client.create_feed(definition).await });
            simulation.wait_for_client_call(ticket).expect("the feed is created");
        }
        for (&table, index) in
            tables.iter().flat_map(|table| (0..segment_count).map(move |index| (table, index)))
        {
            let segment =
                Segment::new(index as u16, segment_count as u16).expect("the index is in range");
            let sender = sender.clone();
            simulation.start_client_call(index, |client| {
                let mut consumer = client.open_feed(table, segment);
                async move {
                    loop {
                        let changes = match consumer.read_page().await {
                            Ok(page) => page.changes,
                            Err(error) if error.code.is_retryable() => continue,
                            Err(error) => panic!("a feed's consumer has failed: {error}"),
                        };
                        let mut times =
                            changes.iter().flat_map(|change| change.get_commit_time_us());
                        if times.any(|time_us| sender.send(time_us).is_err()) {
                            return;
                        }
                    }
                }
            });
        }
        Self { commit_times }
    }

    /// Returns the ages of the changes that were delivered since the last call.
    pub fn take_lags(&self, simulation: &Simulation) -> Vec<Duration> {
        let now_us = simulation.get_wall_clock_us();
        let compute_lag = |time_us| Duration::from_micros(now_us.saturating_sub(time_us));
        self.commit_times.try_iter().map(compute_lag).collect()
    }
}
