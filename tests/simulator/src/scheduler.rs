//! Virtual time and the queue of future events.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use stampede_protocol::id::ServerId;
use stampede_protocol::time::Timestamp;

use crate::network::Socket;

/// Something that happens at one instant of virtual time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Event {
    /// The oldest packet in flight to the socket arrives.
    Arrival(Socket),
    /// The worker with this index runs one loop turn.
    WorkerTurn(ServerId, u16),
    /// The disk thread finishes one group commit.
    DiskSync(ServerId),
    /// The heartbeat thread reads and writes.
    Heartbeat(ServerId),
    /// The client with this index runs one loop turn.
    ClientTurn(usize),
    /// The workload starts some transactions.
    WorkloadBurst,
}

/// The only source of time and randomness in a simulation.
pub(crate) struct Scheduler {
    /// The current virtual time.
    pub now: Timestamp,
    /// Draws every random decision.
    pub rng: SmallRng,
    /// Ordered by time, then by insertion.
    events: BinaryHeap<Reverse<(Timestamp, u64, Event)>>,
    inserted_count: u64,
}

impl Scheduler {
    pub fn new(seed: u64) -> Self {
        let rng = SmallRng::seed_from_u64(seed);
        Self { now: Timestamp(0), rng, events: BinaryHeap::new(), inserted_count: 0 }
    }

    pub fn schedule_event(&mut self, time: Timestamp, event: Event) {
        self.inserted_count += 1;
        self.events.push(Reverse((time.max(self.now), self.inserted_count, event)));
    }

    /// Advances to the next event, or to `deadline` if no event is due by then.
    pub fn pop_event(&mut self, deadline: Timestamp) -> Option<Event> {
        match self.events.peek() {
            Some(&Reverse((time, _, event))) if time <= deadline => {
                self.events.pop();
                self.now = time;
                Some(event)
            }
            _ => {
                self.now = self.now.max(deadline);
                None
            }
        }
    }

    /// Draws a duration uniformly from zero to `maximum`.
    pub fn draw_duration(&mut self, maximum: Duration) -> Duration {
        Duration::from_micros(self.rng.random_range(0..=maximum.as_micros() as u64))
    }
}

/// Keeps the earliest of the wake-ups that one component requested, and cancels the others.
pub(crate) struct Timer {
    deadline: Timestamp,
    /// The last cancelled wake-up. Its event stays queued, and is reused for the same deadline.
    cancelled_deadline: Timestamp,
    event: Event,
}

impl Timer {
    pub fn new(event: Event) -> Self {
        Self { deadline: Timestamp::NEVER, cancelled_deadline: Timestamp::NEVER, event }
    }

    /// Makes the timer expire at `deadline`, unless it expires earlier already.
    pub fn set_deadline(&mut self, deadline: Timestamp, scheduler: &mut Scheduler) {
        let deadline = deadline.max(scheduler.now);
        if deadline < self.deadline {
            if deadline != self.cancelled_deadline || deadline == scheduler.now {
                scheduler.schedule_event(deadline, self.event);
            }
            if self.deadline != Timestamp::NEVER {
                self.cancelled_deadline = self.deadline;
            }
            self.deadline = deadline;
        }
    }

    /// Disarms the timer if it has expired. Returns `false` for a cancelled wake-up.
    pub fn take_expiry(&mut self, now: Timestamp) -> bool {
        let has_expired = self.deadline <= now;
        if has_expired {
            self.deadline = Timestamp::NEVER;
        }
        has_expired
    }
}
