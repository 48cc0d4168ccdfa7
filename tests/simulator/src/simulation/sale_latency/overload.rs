//! A sale above the capacity of its cluster, and the return to a load below it.

use std::time::Duration;

use stampede_workload::load::TransactionType;
use stampede_workload::sale::rows::Tables;
use stampede_workload::sale::{Population, SaleFeatures, SaleMix};

use super::load::LoadGenerator;
use super::report::ClusterCounters;
use super::{ScaleProfile, ScaleReport};
use crate::Simulation;

/// The time after the overload from which the latency must be normal.
const RECOVERY_LIMIT: Duration = Duration::from_secs(1);
const SAMPLE_DURATION: Duration = Duration::from_secs(1);

/// The requests that ended in three periods of one run.
#[derive(Clone, Debug)]
pub struct OverloadReport {
    /// The second before the overload.
    pub before: ScaleReport,
    /// The overload, without its warm-up.
    pub during: ScaleReport,
    /// The second that begins one second after the overload.
    pub after: ScaleReport,
}

impl OverloadReport {
    /// Returns the shares of the checkouts and of all other requests that committed during the overload.
    pub fn compute_committed_shares(&self) -> [f64; 2] {
        [true, false].map(|is_checkout| {
            let (mut total_count, mut failed_count) = (0, 0);
            for (&transaction_type, report) in &self.during.requests {
                if (transaction_type == TransactionType::Checkout) == is_checkout {
                    total_count += report.latencies.len();
                    failed_count += report.failure_counts.values().sum::<usize>();
                }
            }
            1.0 - failed_count as f64 / total_count as f64
        })
    }
}

impl ScaleProfile {
    /// Offers `normal_rate` to a cluster from [`Self::start_cluster`], then the profile's rate for its warm-up and
    /// its duration, and then `normal_rate` again. No feed has a consumer.
    pub fn measure_overload(
        &self,
        simulation: &mut Simulation,
        normal_rate: f64,
    ) -> OverloadReport {
        let population = Population::First(self.rows);
        let mut mix = SaleMix::new(population.clone(), self.zipf, population);
        mix.features =
            SaleFeatures { mix: self.mix, without: self.without.clone(), cart_ttl_ms: 2000 };
        let mut generator = LoadGenerator::new(simulation, Tables::new(""), mix, normal_rate);
        let phases = [
            (normal_rate, RECOVERY_LIMIT, SAMPLE_DURATION),
            (
                self.rate,
                Duration::from_millis(self.warm_up_ms),
                Duration::from_millis(self.duration_ms),
            ),
            (normal_rate, RECOVERY_LIMIT, SAMPLE_DURATION),
        ];
        let [before, during, after] = phases.map(|(rate, warm_up, duration)| {
            generator.rate = rate / f64::from(self.scale);
            let start_time = simulation.get_time() + warm_up;
            generator.offer_load(simulation, start_time);
            let initial_counters = ClusterCounters::read(simulation);
            generator.offer_load(simulation, start_time + duration);
            ScaleReport::new(
                simulation,
                &initial_counters,
                &generator.arrivals,
                Vec::new(),
                self.scale,
            )
        });
        OverloadReport { before, during, after }
    }
}
