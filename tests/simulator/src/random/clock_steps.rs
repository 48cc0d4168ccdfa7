//! Slews all wall clocks, steps that of one running server, and checks that no commit clock leads (R69, R70).

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use stampede_protocol::id::ServerId;

use crate::Simulation;
use crate::options::choose_value;

const MINUTE_US: i64 = 60_000_000;
const YEAR_US: i64 = 365 * 24 * 60 * MINUTE_US;
const OFFSETS_US: [i64; 6] = [0, 0, MINUTE_US, -MINUTE_US, YEAR_US, 300 * YEAR_US];
const SLEWS_PPM: [i64; 3] = [0, 500, -500];

/// The clock faults of one run. They overlap all other faults.
pub(super) struct ClockSteps {
    rng: SmallRng,
    /// The server whose clock steps, if any does.
    server: Option<ServerId>,
    slew_ppm: i64,
}

impl ClockSteps {
    pub fn new(seed: u64) -> Self {
        let mut rng = SmallRng::seed_from_u64(!seed);
        let server = rng.random_bool(0.5).then(|| ServerId(rng.random_range(1..=3)));
        Self { server, slew_ppm: SLEWS_PPM[(seed / 32) as usize % SLEWS_PPM.len()], rng }
    }

    /// Checks the commit clocks, and steps the clock again.
    pub fn step_clock(&mut self, simulation: &mut Simulation) {
        self.set_offset(simulation, |rng| choose_value(rng, OFFSETS_US));
    }

    /// Checks the commit clocks, and corrects the clock.
    pub fn correct_clock(&mut self, simulation: &mut Simulation) {
        self.set_offset(simulation, |_| 0);
    }

    fn set_offset(&mut self, simulation: &mut Simulation, draw_offset: fn(&mut SmallRng) -> i64) {
        let options = simulation.get_options();
        let max_offset = options.settings.max_clock_offset;
        let compares_clocks = max_offset < Duration::MAX;
        // With skew, the correct clocks are no majority.
        if !options.max_wall_clock_skew.is_zero() || !compares_clocks {
            return;
        }
        let max_lead = if self.server.is_some() { max_offset } else { Duration::ZERO };
        simulation.assert_commit_clock_lead(max_lead);
        simulation.slew_wall_clocks(self.slew_ppm);
        if let Some(server) = self.server {
            simulation.step_wall_clock(server, draw_offset(&mut self.rng));
        }
    }
}

impl Simulation {
    /// Asserts that no worker's commit clock is more than `max_lead` ahead of the correct time.
    #[track_caller]
    pub fn assert_commit_clock_lead(&self, max_lead: Duration) {
        for server in self.list_servers() {
            for worker in self.iterate_workers(server) {
                let clock_us = worker.get_environment().turn.commit_clock.get_latest().to_unix_us();
                let lead = Duration::from_micros(clock_us.saturating_sub(self.get_wall_clock_us()));
                assert!(lead <= max_lead, "the commit clock of server {server} leads by {lead:?}");
            }
        }
    }
}
