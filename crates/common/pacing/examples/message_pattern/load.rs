//! One client's Poisson arrivals of the `flash-sale` mix, and their latencies.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io;
use std::ops::Range;
use std::time::Duration;

use hdrhistogram::Histogram;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::{Exp1, Zipf};
use stampede_pacing::ResponseTimes;
use stampede_protocol::time::Timestamp;

use crate::protocol::{NodeIndex, Transaction};
use crate::{Arguments, WARM_UP};

const ITEM_COUNT: f64 = 1e6;
const CHECKOUT_FRACTION: f64 = 0.2;

pub struct Load {
    client: NodeIndex,
    server_count: usize,
    rng: SmallRng,
    items: Zipf<f64>,
    /// The time of the arrivals, the warm-up included.
    period: Range<Timestamp>,
    mean_gap_us: f64,
    /// The time from the start of `period` to the next arrival.
    offset_us: f64,
    started_count: u32,
    finished_count: u32,
    response_times: ResponseTimes,
    checkout_latencies_us: Histogram<u64>,
}

impl Load {
    pub fn new(arguments: &Arguments, period: Range<Timestamp>) -> io::Result<Self> {
        Ok(Self {
            client: arguments.index,
            server_count: arguments.servers.len(),
            rng: SmallRng::seed_from_u64(arguments.index as u64),
            items: Zipf::new(ITEM_COUNT, arguments.zipf).map_err(io::Error::other)?,
            period,
            mean_gap_us: 1e6 * f64::from(arguments.client_count) / f64::from(arguments.rate),
            offset_us: 0.0,
            started_count: 0,
            finished_count: 0,
            response_times: ResponseTimes::default(),
            checkout_latencies_us: Histogram::new(2).map_err(io::Error::other)?,
        })
    }

    pub fn get_next_arrival(&self) -> Timestamp {
        let arrival = Timestamp(self.period.start.0 + self.offset_us as u64);
        if arrival < self.period.end { arrival } else { Timestamp::NEVER }
    }

    /// Returns the next transaction if it has arrived by `now`.
    pub fn poll_arrival(&mut self, now: Timestamp) -> Option<Transaction> {
        let arrival = Some(self.get_next_arrival()).filter(|&arrival| arrival <= now)?;
        self.offset_us += self.mean_gap_us * self.rng.sample::<f64, _>(Exp1);
        self.started_count += 1;
        let [first, second] = [(); 2].map(|()| self.rng.sample(self.items) as u64);
        let cart = self.rng.random_range(0..self.server_count);
        let (home, participants) = if self.rng.random_bool(CHECKOUT_FRACTION) {
            (self.locate_item(first.min(second)), Some([self.locate_item(first.max(second)), cart]))
        } else if self.rng.random() {
            (self.locate_item(first), None)
        } else {
            (cart, None)
        };
        let sequence = self.started_count;
        Some(Transaction { client: self.client, sequence, arrival, home, participants })
    }

    fn locate_item(&self, rank: u64) -> NodeIndex {
        BuildHasherDefault::<DefaultHasher>::default().hash_one(rank) as usize % self.server_count
    }

    pub fn record_response(&mut self, transaction: Transaction, now: Timestamp) {
        let Transaction { arrival, participants, .. } = transaction;
        self.finished_count += 1;
        self.response_times.record_response(arrival, now);
        if participants.is_some() && arrival >= self.period.start + WARM_UP {
            self.checkout_latencies_us += now.count_us_since(arrival);
        }
    }

    pub fn compute_queueing_delay(&self) -> Duration {
        self.response_times.compute_queueing_delay()
    }

    pub fn create_report(&self) -> serde_json::Value {
        let [p50_ms, p99_ms] = [0.5, 0.99]
            .map(|quantile| self.checkout_latencies_us.value_at_quantile(quantile) as f64 / 1e3);
        let unfinished_count = self.started_count - self.finished_count;
        serde_json::json!({ "p50_ms": p50_ms, "p99_ms": p99_ms, "unfinished_count": unfinished_count })
    }
}
