//! What a seed draws for its whole schedule.

use rand::Rng;
use rand::rngs::SmallRng;

use crate::cluster::{Cluster, ServerSet, choose_value};
use crate::scheduler::{HOP_TICKS, Time};

pub struct Parameters {
    /// Whether the schedule starts with a read at a cut that the primary of partition 0 closes very late.
    /// Most anomalies of cuts need several transactions between the first close and the last.
    pub has_long_close: bool,
    pub server_count: usize,
    pub max_skew: Time,
    pub max_hop_count: u64,
    /// The share of the outputs that a follower forwards (R17).
    pub forwarding_share: f64,
    /// The share of the outputs that wait for a seal. Any other one voids the cut.
    pub hold_share: f64,
    /// The notices of cuts are lost between these servers and the others.
    pub isolated_servers: ServerSet,
    /// These servers get the notices of cuts very late.
    pub late_servers: ServerSet,
}

impl Parameters {
    pub fn draw_random(rng: &mut SmallRng) -> Self {
        let has_long_close = rng.random_bool(0.4);
        Self {
            has_long_close,
            server_count: rng.random_range(if has_long_close { 5..8 } else { 3..6 }),
            max_skew: choose_value(rng, &[30, 300, 10_000]) * HOP_TICKS,
            max_hop_count: choose_value(rng, &[40, 120]),
            forwarding_share: choose_value(rng, &[0.0, 0.0, 0.7]),
            hold_share: if has_long_close { 1.0 } else { choose_value(rng, &[0.0, 0.5, 1.0]) },
            isolated_servers: 0,
            late_servers: 0,
        }
    }
}

impl Cluster {
    pub fn draw_notice_faults(&mut self) {
        let any_servers = self.rng.random_range(0..1 << self.servers.len());
        let replica = 1 << self.choose_replica(2);
        let two_replicas = replica | 1 << self.choose_replica(2);
        self.parameters.isolated_servers =
            choose_value(&mut self.rng, &[0, 0, 0, any_servers, replica, replica, two_replicas]);
        if self.parameters.has_long_close {
            self.parameters.late_servers = 1 << self.primaries[self.get_current_primary(0)].server;
        }
    }
}
