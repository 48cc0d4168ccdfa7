//! Tests for metastable failures: a collapse under load that outlasts its cause.
//!
//! An [`Experiment`] runs a mix of transactions at a fixed rate, disturbs the cluster briefly, and
//! compares the latency a second later with that of the same transactions on an undisturbed cluster.

mod disturbance;
mod load;

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use clap::ValueEnum;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

pub use self::disturbance::Disturbance;
use self::load::OpenLoopLoad;
pub use self::load::{BasketMix, PeriodSummary};
use crate::options::choose_value;
use crate::{Options, Simulation};

/// The resolution of a timeline.
const PERIOD: Duration = Duration::from_millis(200);
/// The length of the periods that are compared.
const SAMPLE_DURATION: Duration = Duration::from_secs(1);
/// The time after the disturbance within which the latency must be normal.
const RECOVERY_LIMIT: Duration = Duration::from_secs(1);
/// A rate is within the capacity if nothing fails and the p99 stays below this.
const CAPACITY_P99: Duration = Duration::from_millis(100);
/// A normal latency is at most twice that of an undisturbed cluster, plus this.
const LATENCY_TOLERANCE: Duration = Duration::from_millis(10);
const MIN_RATE: f64 = 50.0;

/// A cluster, its load and a disturbance.
#[derive(Clone, Debug)]
pub struct Experiment {
    /// The cluster.
    pub options: Options,
    /// The transactions.
    pub mix: BasketMix,
    /// What happens after the first second.
    pub disturbance: Disturbance,
}

/// What an [`Experiment`] measured.
#[derive(Clone, Debug)]
pub struct StabilityReport {
    /// The transactions of `after`, on a cluster that was not disturbed.
    pub control: PeriodSummary,
    /// The second that starts one second after the end of the disturbance.
    pub after: PeriodSummary,
    /// The whole run.
    pub total: PeriodSummary,
    /// The time from the start of the run to the end of the disturbance.
    pub disturbance_end: Duration,
    /// Each 200 ms of the run.
    pub timeline: Vec<PeriodSummary>,
    /// How many transactions failed with each error code.
    pub failure_counts: BTreeMap<String, usize>,
    /// How often each rare branch ran.
    pub marks: BTreeMap<&'static str, u64>,
}

impl Experiment {
    /// Returns six servers of one worker with 128 partitions, `round_trip` apart.
    pub fn create_cluster_options(seed: u64, round_trip: Duration) -> Options {
        let mut options =
            Options { worker_counts: vec![1; 6], partition_count: 128, ..Options::new(seed, 6) };
        options.network.latency = round_trip / 2;
        options.network.jitter = round_trip / 4;
        // Frames are about 50 bytes long, and a real worker spends microseconds on each.
        options.cpu.kilobyte_cost = Duration::from_micros(50);
        options.cpu.sent_kilobyte_cost = Duration::from_micros(50);
        options.log.segment_bytes = 4 << 20;
        options.log.min_checkpoint_interval_bytes = 64 << 20;
        options
    }

    /// Draws the mix, the disturbance and the round trip.
    pub fn draw_random(seed: u64) -> Self {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let round_trip = Duration::from_micros(choose_value(rng, [100, 500, 2000]));
        let options = Self::create_cluster_options(seed, round_trip);
        let disturbance = *Disturbance::value_variants().choose(rng).expect("there are variants");
        Self { options, mix: BasketMix::draw_random(rng), disturbance }
    }

    /// Returns the highest rate that the undisturbed cluster sustains, to within 20%.
    pub fn find_capacity(&self) -> f64 {
        let mut capacity = MIN_RATE;
        while self.is_sustained(4.0 * capacity) {
            capacity *= 4.0;
        }
        for exponent in [1.0, 0.5, 0.25] {
            let rate = capacity * f64::exp2(exponent);
            if self.is_sustained(rate) {
                capacity = rate;
            }
        }
        capacity
    }

    fn is_sustained(&self, rate: f64) -> bool {
        let simulation = &mut Simulation::new(self.options.clone());
        let mut load = OpenLoopLoad::new(simulation, self.mix, rate);
        let start = simulation.get_time();
        loop {
            load.run_for(simulation, PERIOD);
            let now = simulation.get_time();
            let summary = load.summarize_period(start..now, now);
            if summary.failed_count > 0 || summary.p99 > CAPACITY_P99 {
                return false;
            } else if now - start >= 2 * SAMPLE_DURATION {
                return true;
            }
        }
    }

    /// Returns the commits in each of `duration_s` seconds with `rate` arrivals, without the disturbance.
    pub fn measure_goodput(&self, rate: f64, duration_s: usize) -> Vec<usize> {
        let simulation = &mut Simulation::new(self.options.clone());
        let mut load = OpenLoopLoad::new(simulation, self.mix, rate);
        let count_commits = || {
            let start = simulation.get_time();
            load.run_for(simulation, SAMPLE_DURATION);
            let now = simulation.get_time();
            load.summarize_period(start..now, now).commit_count
        };
        std::iter::repeat_with(count_commits).take(duration_s).collect()
    }

    /// Runs the experiment with `rate` arrivals per second.
    pub fn run_at_rate(&self, rate: f64) -> StabilityReport {
        let [mut simulation, mut control] = [(); 2].map(|()| Simulation::new(self.options.clone()));
        let simulation = &mut simulation;
        let start = simulation.get_time();
        let mut load = OpenLoopLoad::new(simulation, self.mix, rate);
        let mut control_load = OpenLoopLoad::new(&control, self.mix, rate);
        load.run_for(simulation, SAMPLE_DURATION + PERIOD);
        control_load.run_for(&mut control, SAMPLE_DURATION + PERIOD);
        self.disturbance.run_under_load(simulation, &mut load);
        let disturbance_end = simulation.get_time() - start;

        // At a low rate, the p99 of one second depends on which transactions happen to arrive in it.
        control_load.copy_arrivals(control.get_time(), &load, simulation.get_time());
        let control_start = control.get_time() + RECOVERY_LIMIT;
        // The last transactions of a sample get one more period to finish.
        load.run_for(simulation, RECOVERY_LIMIT + SAMPLE_DURATION + PERIOD);
        control_load.run_for(&mut control, RECOVERY_LIMIT + SAMPLE_DURATION + PERIOD);
        let now = simulation.get_time();
        let summarize = |offset, duration| {
            load.summarize_period(start + offset..start + offset + duration, now)
        };
        let offsets =
            (0..).map(|index| PERIOD * index).take_while(|&offset| start + offset + PERIOD <= now);
        StabilityReport {
            control: control_load.summarize_period(
                control_start..control_start + SAMPLE_DURATION,
                control.get_time(),
            ),
            after: summarize(disturbance_end + RECOVERY_LIMIT, SAMPLE_DURATION),
            total: summarize(Duration::ZERO, now - start),
            disturbance_end,
            timeline: offsets.map(|offset| summarize(offset, PERIOD)).collect(),
            failure_counts: load.failure_counts.clone(),
            marks: simulation.collect_marks(),
        }
    }
}

impl StabilityReport {
    /// Returns whether the cluster was back to normal one second after the disturbance.
    pub fn has_recovered(&self) -> bool {
        let Self { control, after, .. } = self;
        after.failed_count == 0
            && after.p50 <= 2 * control.p50 + LATENCY_TOLERANCE
            && after.p99 <= 2 * control.p99 + LATENCY_TOLERANCE
            && after.p50 <= CAPACITY_P99
    }
}

impl fmt::Display for StabilityReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "time_s arrivals commits failed   p50_ms   p99_ms")?;
        for (summary, index) in self.timeline.iter().zip(0..) {
            let PeriodSummary { arrival_count, commit_count, failed_count, p50, p99 } = summary;
            let time_s = (PERIOD * index).as_secs_f64();
            let [p50, p99] = [p50, p99].map(|latency| latency.as_secs_f64() * 1e3);
            write!(formatter, "{time_s:6.1} {arrival_count:8} {commit_count:7} {failed_count:6}")?;
            writeln!(formatter, " {p50:8.1} {p99:8.1}")?;
        }
        write!(
            formatter,
            "the disturbance ended at {:.1?}; failures: {:?}; marks: {:?}",
            self.disturbance_end, self.failure_counts, self.marks
        )
    }
}
