//! `init`, which reaches only some servers at each attempt.

use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use crate::{Options, Simulation};

/// Creates a cluster while links fail, processes pause and one server restarts.
pub fn create_cluster(options: Options, rng: &mut SmallRng) -> Simulation {
    Simulation::with_interrupted_init(options, |simulation, plan| {
        let servers = simulation.list_servers();
        let draw_server = |rng: &mut SmallRng| *servers.choose(rng).expect("there are servers");
        let restarted_server = draw_server(rng);
        for _ in 0..rng.random_range(1..20) {
            let server = draw_server(rng);
            match rng.random_range(0..10) {
                0 => simulation.cut_power(restarted_server),
                1 => simulation.pause_server(server),
                2 => simulation.isolate_from_servers(server),
                3 | 4 => simulation.repair_all_faults(),
                _ => simulation.send_plan(server, plan),
            }
            simulation.run_for(Duration::from_micros(100 << rng.random_range(0..16)));
        }
        simulation.repair_all_faults();
    })
}
