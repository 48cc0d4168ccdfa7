//! An open-loop load of baskets: transactions that read, or take from, many skewed rows.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use stampede_client::machine::{InteractiveEvent, InteractiveTransaction, Reply};
use stampede_client::{Failure, TransactionOptions};
use stampede_protocol::Transaction;
use stampede_protocol::time::Timestamp;

use crate::options::choose_value;
use crate::{Simulation, Ticket};

/// Requests start, and replies are taken, at this interval.
const TICK: Duration = Duration::from_micros(500);
const TABLE: &str = "stock";

/// The transactions of a load.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct BasketMix {
    /// The number of rows. Their popularity follows Zipf's law with exponent 1.
    #[arg(long, default_value_t = 50_000)]
    pub row_count: u32,
    /// The fewest rows of a transaction. The logarithm of the size is uniform.
    #[arg(long, default_value_t = 20)]
    pub min_size: u32,
    /// The most rows of a transaction.
    #[arg(long, default_value_t = 20)]
    pub max_size: u32,
    /// The share of transactions that only read. The others add to their rows.
    #[arg(long, default_value_t = 0.5)]
    pub read_fraction: f64,
    /// The share of the writing transactions that first read their rows interactively.
    #[arg(long, default_value_t = 0.0)]
    pub interactive_fraction: f64,
}

impl BasketMix {
    /// Draws a mix.
    pub fn draw_random(rng: &mut impl Rng) -> Self {
        let (min_size, max_size) = choose_value(rng, [(1, 3), (2, 20), (20, 20), (2, 200)]);
        Self {
            row_count: choose_value(rng, [1000, 50_000, 1_000_000]),
            min_size,
            max_size,
            read_fraction: choose_value(rng, [0.0, 0.1, 0.5, 0.9]),
            interactive_fraction: choose_value(rng, [0.0, 0.0, 0.02, 0.2]),
        }
    }

    fn draw_request(&self, arrival: Timestamp, rng: &mut impl Rng) -> Request {
        let mut draw_log_uniform = |start: u32, end: u32| {
            (f64::from(start) * (f64::from(end + 1) / f64::from(start)).powf(rng.random())) as u32
        };
        let mut reads = Transaction::new();
        let mut writes = Transaction::new();
        for _ in 0..draw_log_uniform(self.min_size, self.max_size) {
            let key = draw_log_uniform(1, self.row_count).to_string();
            reads.get((TABLE, &key));
            writes.update((TABLE, &key)).add("sold", 1);
        }
        let (operations, interactive_writes) = if rng.random_bool(self.read_fraction) {
            (reads, None)
        } else if rng.random_bool(self.interactive_fraction) {
            (reads, Some(writes))
        } else {
            (writes, None)
        };
        Request { arrival, operations, interactive_writes }
    }
}

struct Request {
    arrival: Timestamp,
    /// A one-shot transaction, or the reads of an interactive one.
    operations: Transaction,
    interactive_writes: Option<Transaction>,
}

struct Completion {
    arrival: Timestamp,
    end: Timestamp,
    is_committed: bool,
}

/// The transactions that arrived in one period.
#[derive(Clone, Copy, Debug, Default)]
pub struct PeriodSummary {
    /// Their number.
    pub arrival_count: usize,
    /// The number that failed.
    pub failed_count: usize,
    /// The number of commits during the period, whenever they arrived.
    pub commit_count: usize,
    /// The median latency. An unfinished transaction counts with its age.
    pub p50: Duration,
    /// The 99th percentile.
    pub p99: Duration,
}

/// Starts transactions at random times, without waiting for replies.
pub struct OpenLoopLoad {
    /// Arrivals per second.
    pub rate: f64,
    /// If set, a transaction that starts has this timeout, and any that fails starts again.
    pub resubmission_timeout: Option<Duration>,
    pub failure_counts: BTreeMap<String, usize>,
    mix: BasketMix,
    rng: SmallRng,
    next_arrival: Timestamp,
    pending: Vec<(Ticket, Request)>,
    completions: Vec<Completion>,
}

impl OpenLoopLoad {
    pub fn new(simulation: &Simulation, mix: BasketMix, rate: f64) -> Self {
        Self {
            rate,
            resubmission_timeout: None,
            failure_counts: BTreeMap::new(),
            mix,
            rng: SmallRng::seed_from_u64(simulation.get_options().seed),
            next_arrival: simulation.get_time(),
            pending: Vec::new(),
            completions: Vec::new(),
        }
    }

    /// Makes the arrivals from `now` on equal to those of `other` from `other_now` on.
    pub fn copy_arrivals(&mut self, now: Timestamp, other: &Self, other_now: Timestamp) {
        self.rng = other.rng.clone();
        self.next_arrival = now + (other.next_arrival - other_now);
    }

    pub fn run_for(&mut self, simulation: &mut Simulation, duration: Duration) {
        let deadline = simulation.get_time() + duration;
        while simulation.get_time() < deadline {
            while self.next_arrival <= simulation.get_time() {
                let request = self.mix.draw_request(self.next_arrival, &mut self.rng);
                self.start_request(simulation, request);
                let gap_s = -(1.0 - self.rng.random::<f64>()).ln() / self.rate;
                self.next_arrival = self.next_arrival + Duration::from_secs_f64(gap_s);
            }
            simulation.run_for(TICK);
            let answered = self.pending.extract_if(.., |(ticket, _)| simulation.has_reply(*ticket));
            for (ticket, request) in Vec::from_iter(answered) {
                let reply = simulation.wait_for_reply(ticket);
                self.handle_reply(simulation, request, reply);
            }
        }
    }

    fn start_request(&mut self, simulation: &mut Simulation, request: Request) {
        let mut options = TransactionOptions::default();
        if let Some(timeout) = self.resubmission_timeout {
            options = options.with_timeout(timeout);
        }
        let client_index = choose_client(simulation, &request);
        let ticket = simulation.start_request(client_index, |machine, token| {
            if request.interactive_writes.is_some() {
                machine.read(InteractiveTransaction::new(options), &request.operations, token);
            } else {
                machine.execute(&request.operations, &options, token);
            }
        });
        self.pending.push((ticket, request));
    }

    fn handle_reply(&mut self, simulation: &mut Simulation, request: Request, reply: Reply) {
        let (mut transaction, event) = match reply {
            Reply::Transaction(result)
            | Reply::Interactive(_, InteractiveEvent::Finished(result)) => {
                return self.finish_request(simulation, request, result.err());
            }
            Reply::Interactive(transaction, event) => (transaction, event),
            reply => unreachable!("the load sends no request for {reply:?}"),
        };
        let client_index = choose_client(simulation, &request);
        let ticket = simulation.start_request(client_index, |machine, token| {
            match (event, &request.interactive_writes) {
                (InteractiveEvent::Read(Ok(_)), Some(writes)) => {
                    transaction.write(writes).expect("the writes are valid");
                    machine.commit(transaction, token);
                }
                (InteractiveEvent::Read(Err(_)), _) => machine.abort(transaction, token),
                (InteractiveEvent::Restart, _) => {
                    machine.read(transaction, &request.operations, token)
                }
                (event, _) => panic!("a valid interactive transaction ended with {event:?}"),
            }
        });
        self.pending.push((ticket, request));
    }

    fn finish_request(
        &mut self,
        simulation: &mut Simulation,
        request: Request,
        failure: Option<Failure>,
    ) {
        if failure.is_some() && self.resubmission_timeout.is_some() {
            return self.start_request(simulation, request);
        }
        if let Some(failure) = &failure {
            tracing::info!(%failure, "a basket failed");
            *self.failure_counts.entry(failure.error.code.to_string()).or_default() += 1;
        }
        let Request { arrival, .. } = request;
        let is_committed = failure.is_none();
        self.completions.push(Completion { arrival, end: simulation.get_time(), is_committed });
    }

    pub fn summarize_period(&self, period: Range<Timestamp>, now: Timestamp) -> PeriodSummary {
        let finished = self.completions.iter().filter(|item| period.contains(&item.arrival));
        let pending = self.pending.iter().map(|(_, request)| request.arrival);
        let ages = pending.filter(|arrival| period.contains(arrival)).map(|arrival| now - arrival);
        let mut latencies =
            Vec::from_iter(finished.clone().map(|item| item.end - item.arrival).chain(ages));
        latencies.sort_unstable();
        let get_percentile = |percent: usize| {
            latencies.get(latencies.len() * percent / 100).copied().unwrap_or_default()
        };
        let commits = self.completions.iter().filter(|item| item.is_committed);
        PeriodSummary {
            arrival_count: latencies.len(),
            failed_count: finished.filter(|item| !item.is_committed).count(),
            commit_count: commits.filter(|item| period.contains(&item.end)).count(),
            p50: get_percentile(50),
            p99: get_percentile(99),
        }
    }
}

/// All steps of a request use one client.
fn choose_client(simulation: &Simulation, request: &Request) -> usize {
    request.arrival.0 as usize % simulation.get_options().client_count
}
