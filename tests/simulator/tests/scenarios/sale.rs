//! An open-loop sale of a few stock rows, for the tests of contention.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::index::sample_weighted;
use rand::{Rng, SeedableRng};
use stampede_client::machine::{InteractiveEvent, InteractiveTransaction, Reply};
use stampede_client::{Commit, Failure, TransactionOptions};
use stampede_protocol::time::Timestamp;
use stampede_protocol::{Comparison, OperationResult, Row, Transaction};
use stampede_sim::{Options, Simulation, Ticket};

/// The resolution of arrivals and latencies.
const STEP: Duration = Duration::from_micros(50);

/// Returns a cluster of `partition_count` partitions whose balancer has nothing to do.
pub fn create_cluster(seed: u64, partition_count: u16) -> Simulation {
    let mut options = Options { partition_count, ..Options::new(seed, 3) };
    options.cpu.kilobyte_cost = Duration::from_micros(1);
    Simulation::new(options)
}

/// Returns a transaction that takes `quantity` units of each of `skus`.
pub fn create_checkout(skus: &[&str], quantity: i64) -> Transaction {
    let mut checkout = Transaction::new();
    for &sku in skus {
        let mut update = checkout.update(("stock", sku));
        update.add("available", -quantity).if_field("available", Comparison::Gte, quantity);
    }
    checkout
}

pub fn create_read(skus: &[&str]) -> Transaction {
    let mut read = Transaction::new();
    skus.iter().for_each(|&sku| read.get(("stock", sku)));
    read
}

pub fn write_stock(simulation: &mut Simulation, skus: &[&str], available: i64) {
    let mut load = Transaction::new();
    for &sku in skus {
        load.put(("stock", sku), &Row::new().with("available", available));
    }
    simulation.execute(0, &load).expect("the stock loads");
}

pub fn read_available(simulation: &mut Simulation, sku: &str) -> i64 {
    simulation.read_row(("stock", sku)).and_then(|row| row.get_integer("available")).unwrap()
}

#[derive(Clone, Copy, Debug)]
pub struct SaleOptions {
    pub row_count: usize,
    pub rows_per_checkout: usize,
    pub zipf_exponent: f64,
    pub checkouts_per_s: f64,
    pub reads_per_checkout: f64,
    pub initial_stock: i64,
    /// Whether a checkout reads its rows and then writes absolute values.
    pub is_interactive: bool,
}

impl Default for SaleOptions {
    fn default() -> Self {
        Self {
            row_count: 50,
            rows_per_checkout: 2,
            zipf_exponent: 0.0,
            checkouts_per_s: 5000.0,
            reads_per_checkout: 2.0,
            initial_stock: 1_000_000,
            is_interactive: false,
        }
    }
}

struct Request {
    ticket: Ticket,
    client_index: usize,
    start: Timestamp,
    /// The rows of a checkout. A read has none.
    skus: Vec<String>,
    order_number: u64,
}

/// What the clients have seen.
#[derive(Debug, Default)]
pub struct SaleReport {
    pub checkout_latencies: Vec<Duration>,
    pub read_latencies: Vec<Duration>,
    pub attempt_counts: Vec<u32>,
    pub failures: Vec<Failure>,
}

/// Returns the value below which `fraction` of `values` lie.
pub fn get_quantile<T: Copy + Ord>(values: &[T], fraction: f64) -> T {
    let mut values = values.to_vec();
    values.sort_unstable();
    values[((values.len() - 1) as f64 * fraction) as usize]
}

pub struct Sale {
    options: SaleOptions,
    rng: StdRng,
    skus: Vec<String>,
    requests: Vec<Request>,
    /// The fraction of a request that is left over from the last step.
    arrival_credit: f64,
    request_count: u64,
    report: SaleReport,
}

impl Sale {
    pub fn new(simulation: &mut Simulation, options: SaleOptions) -> Self {
        let sale = Self {
            options,
            rng: StdRng::seed_from_u64(simulation.get_options().seed),
            skus: (0..options.row_count).map(|index| format!("sku-{index}")).collect(),
            requests: Vec::new(),
            arrival_credit: 0.0,
            request_count: 0,
            report: SaleReport::default(),
        };
        write_stock(simulation, &sale.list_skus(), options.initial_stock);
        sale
    }

    pub fn list_skus(&self) -> Vec<&str> {
        self.skus.iter().map(String::as_str).collect()
    }

    pub fn get_report(&self) -> &SaleReport {
        &self.report
    }

    /// Offers load from clients 0 and 1 for `duration`.
    pub fn run_for(&mut self, simulation: &mut Simulation, duration: Duration) {
        let end = simulation.get_time() + duration;
        while simulation.get_time() < end {
            self.run_step(simulation);
        }
    }

    /// Offers load until the reply to `ticket` has arrived, and returns how long that took.
    pub fn run_until_reply(&mut self, simulation: &mut Simulation, ticket: Ticket) -> Duration {
        let start = simulation.get_time();
        while !simulation.has_reply(ticket) {
            self.run_step(simulation);
        }
        simulation.get_time() - start
    }

    /// Waits for every request, and checks that the stock matches the committed checkouts.
    pub fn finish(mut self, simulation: &mut Simulation) -> SaleReport {
        while !self.requests.is_empty() {
            self.collect_replies(simulation);
        }
        let remainders = self.skus.iter().map(|sku| read_available(simulation, sku));
        let sold_counts = remainders.map(|available| {
            assert!(available >= 0, "a row is oversold");
            (self.options.initial_stock - available) as usize
        });
        let expected_count = self.report.checkout_latencies.len() * self.options.rows_per_checkout;
        assert_eq!(sold_counts.sum::<usize>(), expected_count);
        simulation.audit();
        self.report
    }

    fn run_step(&mut self, simulation: &mut Simulation) {
        let SaleOptions { checkouts_per_s, reads_per_checkout, .. } = self.options;
        self.arrival_credit += checkouts_per_s * (1.0 + reads_per_checkout) * STEP.as_secs_f64();
        while self.arrival_credit > 0.0 {
            self.arrival_credit += (1.0 - self.rng.random::<f64>()).ln();
            let is_checkout = self.rng.random_bool(1.0 / (1.0 + reads_per_checkout));
            self.start_request(simulation, is_checkout);
        }
        self.collect_replies(simulation);
    }

    fn start_request(&mut self, simulation: &mut Simulation, is_checkout: bool) {
        let SaleOptions { row_count, rows_per_checkout, zipf_exponent, .. } = self.options;
        let get_weight = |index| (index as f64 + 1.0).powf(-zipf_exponent);
        let drawn_count = if is_checkout { rows_per_checkout } else { 1 };
        let indexes = sample_weighted(&mut self.rng, row_count, get_weight, drawn_count).unwrap();
        let skus: Vec<&str> = indexes.iter().map(|index| self.skus[index].as_str()).collect();
        self.request_count += 1;
        let (order_number, client_index) = (self.request_count, self.request_count as usize % 2);
        let ticket = if !is_checkout {
            simulation.start_transaction(client_index, &create_read(&skus))
        } else if self.options.is_interactive {
            let transaction = InteractiveTransaction::new(TransactionOptions::default());
            start_reads(simulation, client_index, transaction, &skus)
        } else {
            let mut checkout = create_checkout(&skus, 1);
            append_order(&mut checkout, order_number);
            simulation.start_transaction(client_index, &checkout)
        };
        let skus = skus.iter().filter(|_| is_checkout).map(|&sku| sku.to_owned()).collect();
        let start = simulation.get_time();
        self.requests.push(Request { ticket, client_index, start, skus, order_number });
    }

    fn collect_replies(&mut self, simulation: &mut Simulation) {
        simulation.run_for(STEP);
        self.requests.retain_mut(|request| {
            if !simulation.has_reply(request.ticket) {
                return true;
            }
            let Some(result) = request.handle_reply(simulation) else { return true };
            let latency = simulation.get_time() - request.start;
            match result {
                Ok(_) if request.skus.is_empty() => self.report.read_latencies.push(latency),
                Ok(commit) => {
                    self.report.checkout_latencies.push(latency);
                    self.report.attempt_counts.push(commit.attempt_count);
                }
                Err(failure) => self.report.failures.push(failure),
            }
            false
        });
    }
}

impl Request {
    /// Returns the final result, or takes the next step of an interactive checkout.
    fn handle_reply(&mut self, simulation: &mut Simulation) -> Option<Result<Commit, Failure>> {
        let skus: Vec<&str> = self.skus.iter().map(String::as_str).collect();
        self.ticket = match simulation.wait_for_reply(self.ticket) {
            Reply::Transaction(result)
            | Reply::Interactive(_, InteractiveEvent::Finished(result)) => return Some(result),
            Reply::Interactive(_, InteractiveEvent::Read(Err(failure))) => {
                return Some(Err(failure));
            }
            Reply::Interactive(transaction, InteractiveEvent::Restart) => {
                start_reads(simulation, self.client_index, transaction, &skus)
            }
            Reply::Interactive(mut transaction, InteractiveEvent::Read(Ok(results))) => {
                let mut writes = create_decrements(&skus, &results);
                append_order(&mut writes, self.order_number);
                transaction.write(&writes).expect("the writes are valid");
                simulation.start_request(self.client_index, |machine, token| {
                    machine.commit(transaction, token);
                })
            }
            reply => panic!("unexpected reply {reply:?}"),
        };
        None
    }
}

fn start_reads(
    simulation: &mut Simulation,
    client_index: usize,
    transaction: InteractiveTransaction,
    skus: &[&str],
) -> Ticket {
    simulation.start_request(client_index, |machine, token| {
        machine.read(transaction, &create_read(skus), token);
    })
}

fn create_decrements(skus: &[&str], results: &[OperationResult]) -> Transaction {
    let mut writes = Transaction::new();
    for (&sku, result) in skus.iter().zip(results) {
        let available = result.get_row().and_then(|row| row.get_integer("available")).unwrap();
        writes.update(("stock", sku)).set("available", available - 1);
    }
    writes
}

fn append_order(transaction: &mut Transaction, order_number: u64) {
    transaction.insert(("orders", &format!("shopper-{order_number}")), &Row::new());
}
