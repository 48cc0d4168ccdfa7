//! Whether a server is slow, and what follows from that.

use std::time::Duration;

use stampede_protocol::time::Timestamp;

/// While its delay is this high, a demoted server gives up its copies too. After another member's
/// failure, each round of the election and of every commit would wait for it.
const MIN_EVACUATION_DELAY: Duration = Duration::from_millis(50);

/// What the planner has concluded about the speed of one server.
#[derive(Default)]
pub(crate) struct Slowness {
    pub slow_since: Option<Timestamp>,
    /// Zero unless it is slow.
    pub delay: Duration,
    /// The first and the last of its consecutive reports of stalls.
    pub stall_period: Option<(Timestamp, Timestamp)>,
    /// When it last had a delay or a current report of stalls.
    pub last_slow_at: Timestamp,
    /// Whether the cluster has enough other servers for the load of its copies.
    pub can_evacuate: bool,
    pub demoted_until: Timestamp,
    pub demotion_duration: Duration,
    /// How often it was asked to take the role of a demoted server.
    pub substitution_count: u64,
}

impl Slowness {
    /// Returns whether it gets no further primary role. A new planner thus returns none to a server
    /// that its predecessor had demoted.
    pub fn is_slow(&self, now: Timestamp) -> bool {
        self.is_demoted(now) || self.slow_since.is_some()
    }

    /// Returns whether its copies move to other servers.
    pub fn is_evacuated(&self, now: Timestamp) -> bool {
        self.can_evacuate && self.is_demoted(now) && self.delay >= MIN_EVACUATION_DELAY
    }

    /// Returns whether it gives up its primary roles.
    pub fn is_demoted(&self, now: Timestamp) -> bool {
        now < self.demoted_until
    }
}
