//! An operator's command that is interrupted, repeated and raced with faults.

mod backup;
mod drain;
mod feed;
mod holds;
mod init;
mod orders;
mod race;
mod recover;
mod rollback;
mod standby;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use self::race::Race;
use crate::{Options, Simulation};

/// Returns former members of a partition to old disks on the healthy `simulation`, and audits the result.
pub fn run_rollbacks(simulation: &mut Simulation, rng: &mut SmallRng) {
    rollback::roll_back_former_members(&mut Race::new(simulation, SmallRng::from_rng(rng)));
}

/// Runs stock holds under faults on the healthy `simulation`, and checks their history.
pub fn run_holds(simulation: &mut Simulation, rng: &mut SmallRng) {
    holds::run_holds(&mut Race::new(simulation, SmallRng::from_rng(rng)));
}

/// Gives the healthy `simulation` a standby, promotes that under faults, and returns it.
pub fn run_standby(simulation: &mut Simulation, rng: &mut SmallRng) -> Simulation {
    let mut standby =
        Simulation::new(Options { seed: rng.random(), ..simulation.get_options().clone() });
    standby::follow_and_promote(
        &mut Race::new(simulation, SmallRng::from_rng(rng)),
        &mut Race::new(&mut standby, SmallRng::from_rng(rng)),
    );
    standby
}

/// Runs a random command on the healthy `simulation`, and audits the result. Returns the second
/// cluster, if the command needed one.
pub fn run_random_command(simulation: &mut Simulation, rng: &mut SmallRng) -> Option<Simulation> {
    let options = Options { seed: rng.random(), ..simulation.get_options().clone() };
    let race = &mut Race::new(simulation, SmallRng::from_rng(rng));
    match rng.random_range(0..if race.is_durable() { 9 } else { 5 }) {
        0 => drain::drain_server(race),
        1..3 => {
            let backup = backup::capture_backup(race);
            let mut target = Simulation::new(options);
            backup::restore_backup(&mut Race::new(&mut target, SmallRng::from_rng(rng)), &backup);
            return Some(target);
        }
        3 => {
            let mut cluster = init::create_cluster(options, rng);
            let mut race = Race::new(&mut cluster, SmallRng::from_rng(rng));
            race.run_steps(40);
            race.audit_orders();
            return Some(cluster);
        }
        4 => feed::consume_feed(race),
        5..7 => recover::recover_without_loss(race),
        _ => recover::recover_with_loss(race),
    }
    None
}
