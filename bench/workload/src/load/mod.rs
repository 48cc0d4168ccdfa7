//! The open-loop load generator. It is independent of the workload and of the system under test.
//!
//! Each thread has its own arrival process and its own [`Session`]. Arrivals never wait for
//! answers, and latency runs from the arrival, so a stall counts against every request that it
//! delays.

pub mod cpu;
mod histogram;
mod recorder;
mod statistics;

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

pub use histogram::{Histogram, Quantiles};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
pub use recorder::Recorder;
use stampede_protocol::time::Timestamp;
pub use statistics::{
    Completion, FeedKind, INTERVAL, Interval, Outcomes, Statistics, TransactionType,
    get_interval_index,
};
use tokio::task::JoinHandle;

use crate::error::BenchError;

/// A thread that is behind its schedule reads answers after this many sends.
const MAX_BURST_LENGTH: usize = 2048;
/// The longest time until a thread notices a change of the rate or of the stop time.
const MAX_POLL_TIMEOUT: Duration = Duration::from_millis(10);

/// The longest time that an answer waits for a sleeping thread.
const MAX_SLEEP: Duration = Duration::from_micros(200);

/// The time since the start of a run.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    origin: Instant,
}

impl Clock {
    /// Creates a clock that reads 0 until `origin`.
    pub fn new(origin: Instant) -> Self {
        Self { origin }
    }

    /// Returns the current time.
    #[inline]
    pub fn get_time(self) -> Timestamp {
        Timestamp(self.origin.elapsed().as_micros() as u64)
    }

    /// Completes at `time`.
    pub async fn sleep_until(self, time: Timestamp) {
        tokio::time::sleep_until((self.origin + Duration::from_micros(time.0)).into()).await;
    }
}

/// One generator thread's connections to the system under test, and the workload that it sends.
pub trait Session: Send + 'static {
    /// What the session has learned for the audit.
    type Output: Send;

    /// Draws one transaction and queues it, without blocking.
    fn start_transaction(&mut self, arrival: Timestamp, rng: &mut SmallRng);

    /// Sends what is queued, waits up to `timeout` (whole milliseconds) for answers, and records
    /// those that arrive.
    fn poll(&mut self, timeout: Duration, recorder: &mut Recorder) -> Result<(), BenchError>;

    /// Returns the number of transactions without a final outcome.
    fn get_pending_count(&self) -> usize;

    /// Ends the session once nothing is pending.
    fn finish(self) -> Self::Output;
}

/// How a [`Load`] schedules and measures.
#[derive(Clone, Debug)]
pub struct LoadOptions {
    /// The clock of the run.
    pub clock: Clock,
    /// The time of the first arrival.
    pub start_time: Timestamp,
    /// Arrivals per second, over all threads.
    pub rate: u64,
    /// Whether arrivals are evenly spaced instead of Poisson.
    pub is_periodic: bool,
    /// Transactions that arrive earlier count only in the timeline.
    pub measurement_start: Timestamp,
    /// The shortest time between two sends of one thread. The wait counts as latency.
    pub send_interval: Duration,
    /// Determines the arrivals and the transactions.
    pub seed: u64,
    /// The CPUs of the threads, or empty for any.
    pub cpus: Vec<usize>,
}

struct Shared {
    rate: AtomicU64,
    stop_time_us: AtomicU64,
    statistics: Mutex<Statistics>,
}

/// Generator threads that run until they are told to stop, or until this value is dropped.
pub struct Load<Output> {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<Result<Output, BenchError>>>,
}

impl<Output: Send + 'static> Load<Output> {
    /// Starts one thread for each of `sessions`.
    pub fn start(options: &LoadOptions, sessions: Vec<impl Session<Output = Output>>) -> Self {
        let shared = Arc::new(Shared {
            rate: options.rate.into(),
            stop_time_us: Timestamp::NEVER.0.into(),
            statistics: Mutex::default(),
        });
        let thread_count = sessions.len();
        let mut seeds = SmallRng::seed_from_u64(options.seed);
        let spawn_thread = |session| {
            let (options, shared) = (options.clone(), shared.clone());
            let rng = SmallRng::from_rng(&mut seeds);
            spawn_pinned(options.cpus.clone(), move || {
                generate_load(session, &options, thread_count, &shared, rng)
            })
        };
        Self { threads: sessions.into_iter().map(spawn_thread).collect(), shared }
    }

    /// Changes the number of arrivals per second.
    pub fn set_rate(&self, rate: u64) {
        self.shared.rate.store(rate, Ordering::Relaxed);
    }

    /// Ends the arrivals at `time`.
    pub fn stop_at(&self, time: Timestamp) {
        self.shared.stop_time_us.store(time.0, Ordering::Relaxed);
    }

    /// Calls `inspect` with the measurements so far, which lack up to one [`INTERVAL`].
    pub fn inspect_statistics<T>(&self, inspect: impl FnOnce(&Statistics) -> T) -> T {
        inspect(&self.shared.statistics.lock().expect("a panic aborts the process"))
    }

    /// Waits for the time given to [`Self::stop_at`] and for every outcome.
    pub async fn finish(mut self) -> Result<(Statistics, Vec<Output>), BenchError> {
        let mut outputs = Vec::new();
        for thread in &mut self.threads {
            outputs.push(thread.await??);
        }
        Ok((self.inspect_statistics(Statistics::clone), outputs))
    }
}

impl<Output> Drop for Load<Output> {
    fn drop(&mut self) {
        self.shared.stop_time_us.store(0, Ordering::Relaxed);
    }
}

/// Runs `work` on a new thread on `cpus`. A thread of tokio's pool would stay pinned afterwards.
pub fn spawn_pinned<T: Send + 'static>(
    cpus: Vec<usize>,
    work: impl FnOnce() -> T + Send + 'static,
) -> JoinHandle<T> {
    let thread = std::thread::spawn(move || {
        cpu::pin_thread(&cpus);
        work()
    });
    tokio::task::spawn_blocking(|| thread.join().expect("a panic aborts the process"))
}

fn generate_load<S: Session>(
    mut session: S,
    options: &LoadOptions,
    thread_count: usize,
    shared: &Shared,
    mut rng: SmallRng,
) -> Result<S::Output, BenchError> {
    let mut recorder = Recorder::new(options.clock, options.measurement_start, &shared.statistics);
    std::thread::sleep(options.clock.origin.saturating_duration_since(Instant::now()));
    let mut next_arrival_us = options.start_time.0 as f64;
    let mut next_send = Timestamp(0);
    loop {
        let stop_time = Timestamp(shared.stop_time_us.load(Ordering::Relaxed));
        let rate = shared.rate.load(Ordering::Relaxed).max(1);
        let mean_gap_us = 1e6 * thread_count as f64 / rate as f64;
        let now = recorder.get_time();
        if now >= next_send {
            next_send = now + options.send_interval;
            for burst_length in 1..=MAX_BURST_LENGTH {
                let arrival = Timestamp(next_arrival_us as u64);
                if arrival > now || arrival >= stop_time {
                    break;
                } else if burst_length == MAX_BURST_LENGTH {
                    next_send = now;
                }
                recorder.record_lag(arrival, now);
                session.start_transaction(arrival, &mut rng);
                let gap = if options.is_periodic { 1.0 } else { rng.sample(rand_distr::Exp1) };
                next_arrival_us += gap * mean_gap_us;
            }
            next_send = next_send.max(Timestamp(next_arrival_us as u64));
        }
        let is_stopped = now >= stop_time && Timestamp(next_arrival_us as u64) >= stop_time;
        if is_stopped && session.get_pending_count() == 0 {
            recorder.publish_statistics();
            return Ok(session.finish());
        }
        let wake_time = if is_stopped { Timestamp::NEVER } else { next_send };
        let timeout = (wake_time - recorder.get_time()).min(MAX_POLL_TIMEOUT);
        // A poll has a resolution of one millisecond, so shorter waits are sleeps.
        let timeout_ms = timeout.as_millis() as u64;
        session.poll(Duration::from_millis(timeout_ms), &mut recorder)?;
        if timeout_ms == 0 {
            std::thread::sleep((wake_time - recorder.get_time()).min(MAX_SLEEP));
        }
    }
}
