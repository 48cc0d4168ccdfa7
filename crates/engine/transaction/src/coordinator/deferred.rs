//! The tasks that wait for room in the [window](super::window).
//!
//! A deferred task counts its age from its arrival here, so the backlogs of all homes are equally old.
//! The tasks start in the order of their ranks. A younger one would take room in the window only to wait
//! for the older ones of other homes.

use std::collections::BTreeMap;

use stampede_protocol::time::Timestamp;

use crate::concurrency::compute_deferred_order;
use crate::context::Policies;
use crate::job::Job;
use crate::slots::Slot;

#[derive(Default)]
pub(super) struct DeferredQueue {
    /// The jobs that start the readers, and those of the writers, by arrival time and slot.
    jobs: [BTreeMap<(Timestamp, u32), Job>; 2],
}

impl DeferredQueue {
    #[inline]
    pub fn get_job_count(&self) -> usize {
        self.jobs[0].len() + self.jobs[1].len()
    }

    /// Returns the earliest arrival time.
    #[inline]
    pub fn get_oldest_arrival(&self) -> Option<Timestamp> {
        self.jobs.iter().filter_map(|jobs| Some(jobs.first_key_value()?.0.0)).min()
    }

    pub fn insert_job(&mut self, job: Job, arrival_time: Timestamp, can_write: bool) {
        self.jobs[usize::from(can_write)].insert((arrival_time, job.slot.0), job);
    }

    /// Removes the job of a task that has ended, which would otherwise start the next task in `slot`.
    #[cold]
    pub fn remove_job(&mut self, arrival_time: Timestamp, slot: Slot) {
        for jobs in &mut self.jobs {
            jobs.remove(&(arrival_time, slot.0));
        }
    }

    /// Removes the job of the lowest rank.
    #[inline]
    pub fn pop_job(&mut self, policies: &Policies, now: Timestamp) -> Option<Job> {
        let clock = &policies.client_clock;
        let candidates = self.jobs.iter_mut().zip([false, true]).filter_map(|(jobs, can_write)| {
            let entry = jobs.first_entry()?;
            let priority = clock.get_present(entry.key().0);
            Some((compute_deferred_order(priority, can_write, clock.get_present(now)), entry))
        });
        Some(candidates.min_by_key(|&(order, _)| order)?.1.remove())
    }
}

#[cfg(test)]
mod tests {
    use stampede_protocol::id::PartitionId;

    use super::*;
    use crate::job::JobKind;

    #[test]
    fn writers_precede_only_the_readers_of_their_period() {
        let mut queue = DeferredQueue::default();
        let arrivals = [(1, false), (2, true), (3, true), (400_000, true), (600_000, true)];
        for ((time_us, can_write), slot) in arrivals.into_iter().zip(0..) {
            let job =
                Job { partition: PartitionId(0), slot: Slot(slot), kind: JobKind::StartAttempt };
            queue.insert_job(job, Timestamp(time_us), can_write);
        }
        queue.remove_job(Timestamp(3), Slot(2));
        let jobs = std::iter::from_fn(|| queue.pop_job(&Policies::default(), Timestamp(700_000)));
        assert_eq!(Vec::from_iter(jobs.map(|job| job.slot.0)), [1, 3, 0, 4]);
    }
}
