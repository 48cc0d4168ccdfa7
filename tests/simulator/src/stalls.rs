//! The intervals in which the hypervisor runs no thread of a machine.

use std::ops::Range;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use stampede_protocol::time::Timestamp;

use crate::message::Node;

/// No stall is longer, so none reaches the failure timeout by itself.
const MAX_STALL: Duration = Duration::from_millis(100);

/// The stalls of one machine. They and the gaps between them have exponential lengths.
struct StallSchedule {
    /// Apart from the scheduler's, so that a change of the system changes no stall.
    rng: SmallRng,
    mean_stall: Duration,
    mean_gap: Duration,
    /// In order. It is extended on demand, and never empty.
    stalls: Vec<Range<Timestamp>>,
}

impl StallSchedule {
    /// Returns the first stall that ends after `time`.
    fn find_stall(&mut self, time: Timestamp) -> Range<Timestamp> {
        while let Some(&Range { end, .. }) = self.stalls.last().filter(|stall| stall.end <= time) {
            let [gap, length] = [self.mean_gap, self.mean_stall]
                .map(|mean| mean.mul_f64(-(1.0 - self.rng.random::<f64>()).ln()));
            self.stalls.push(end + gap..end + gap + length.min(MAX_STALL));
        }
        // Nearly all queries are about the last few stalls.
        let later_count = self.stalls.iter().rev().take_while(|stall| stall.end > time).count();
        self.stalls[self.stalls.len() - later_count].clone()
    }
}

/// The stalls of all machines. By default there are none.
#[derive(Default)]
pub(crate) struct Stalls {
    /// Indexed by [`get_index`].
    schedules: Vec<Option<StallSchedule>>,
}

fn get_index(node: Node) -> usize {
    match node {
        Node::Server(server) => 2 * server.0 as usize,
        Node::Client(client_index) => 2 * client_index + 1,
    }
}

impl Stalls {
    /// From `now` on, stalls `node` for `stalled_fraction` of the time, for `mean_stall` at a time.
    pub fn set_schedule(
        &mut self,
        node: Node,
        (stalled_fraction, mean_stall): (f64, Duration),
        seed: u64,
        now: Timestamp,
    ) {
        let index = get_index(node);
        self.schedules.resize_with(self.schedules.len().max(index + 1), || None);
        self.schedules[index] = (stalled_fraction > 0.0).then(|| StallSchedule {
            rng: SmallRng::seed_from_u64(seed ^ (index as u64) << 48),
            mean_stall,
            mean_gap: mean_stall.mul_f64(1.0 / stalled_fraction - 1.0),
            stalls: vec![now..now],
        });
    }

    /// Returns the share of the time for which `node` is stalled in the long run.
    pub fn get_fraction(&self, node: Node) -> f64 {
        self.schedules.get(get_index(node)).and_then(Option::as_ref).map_or(0.0, |schedule| {
            schedule.mean_stall.div_duration_f64(schedule.mean_stall + schedule.mean_gap)
        })
    }

    /// Returns the first instant from `time` on at which `node` runs.
    pub fn get_resume_time(&mut self, node: Node, time: Timestamp) -> Timestamp {
        self.compute_finish_time(node, time, Duration::ZERO)
    }

    /// Returns when work that is ready at `start` has received the CPU time `cost` on `node`.
    pub fn compute_finish_time(
        &mut self,
        node: Node,
        mut start: Timestamp,
        mut cost: Duration,
    ) -> Timestamp {
        if let Some(Some(schedule)) = self.schedules.get_mut(get_index(node)) {
            while let stall = schedule.find_stall(start)
                && stall.start <= start + cost
            {
                cost = cost.saturating_sub(stall.start - start);
                start = stall.end;
            }
        }
        start + cost
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_on_a_machine_that_is_stalled_for_a_third_takes_half_as_long_again() {
        let (mut stalls, cost) = (Stalls::default(), Duration::from_secs(100));
        let schedule = (1.0 / 3.0, Duration::from_millis(10));
        stalls.set_schedule(Node::Client(1), schedule, 1, Timestamp(0));
        let [unaffected_s, stalled_s] = [0, 1].map(|client_index| {
            stalls.compute_finish_time(Node::Client(client_index), Timestamp(0), cost).0 / 1_000_000
        });
        assert_eq!(unaffected_s, 100);
        assert!((146..154).contains(&stalled_s), "{stalled_s}");
    }
}
