//! Stock holds under faults.

use std::time::Duration;

use rand::Rng;
use stampede_workload::holds::{HoldGenerator, HoldRequest, check_holds};

use super::race::Race;
use crate::{Simulation, Ticket};

const STEP_COUNT: usize = 40;
const MAX_REQUESTS_PER_STEP: usize = 20;
const MAX_PENDING_COUNT: usize = 48;
const MAX_FINAL_READ_COUNT: usize = 20;

/// Runs a hold history, and checks it.
pub fn run_holds(race: &mut Race) {
    race.has_clients = false;
    let (mut generator, mut pending) = (HoldGenerator::new(0), Vec::new());
    for _ in 0..STEP_COUNT {
        for _ in 0..race.rng.random_range(0..=MAX_REQUESTS_PER_STEP) {
            collect_replies(race.simulation, &mut generator, &mut pending);
            if pending.len() < MAX_PENDING_COUNT {
                let (request, client_index) =
                    (generator.draw_request(&mut race.rng), race.rng.random_range(0..2));
                pending.push(start_request(race.simulation, &mut generator, request, client_index));
            }
            race.simulation.run_for(Duration::from_micros(20 << race.rng.random_range(0..8)));
        }
        race.run_step();
    }
    race.end_faults();
    race.simulation.wait_until("every hold has a reply", |simulation| {
        pending.iter().all(|&(_, ticket)| simulation.has_reply(ticket))
    });
    collect_replies(race.simulation, &mut generator, &mut pending);
    race.simulation.audit();
    for request in generator.list_final_reads() {
        let try_read = |_| {
            let (index, ticket) = start_request(race.simulation, &mut generator, request, 0);
            let outcome = race.simulation.wait_for_transaction(ticket);
            generator.record_outcome(index, &outcome, race.simulation.get_time().0)
        };
        assert!((0..MAX_FINAL_READ_COUNT).any(try_read), "{request:?} keeps failing");
    }
    let report = check_holds(generator.get_history());
    assert!(report.is_valid(), "{report}");
}

fn start_request(
    simulation: &mut Simulation,
    generator: &mut HoldGenerator,
    request: HoldRequest,
    client_index: usize,
) -> (usize, Ticket) {
    let index = generator.record_invocation(request, simulation.get_time().0);
    let (transaction, options) = generator.encode_request(index);
    (
        index,
        simulation.start_request(client_index, |machine, token| {
            machine.execute(&transaction, &options, token)
        }),
    )
}

fn collect_replies(
    simulation: &mut Simulation,
    generator: &mut HoldGenerator,
    pending: &mut Vec<(usize, Ticket)>,
) {
    for (index, ticket) in
        Vec::from_iter(pending.extract_if(.., |(_, ticket)| simulation.has_reply(*ticket)))
    {
        let end_us = simulation.get_reply_time(ticket).0;
        generator.record_outcome(index, &simulation.wait_for_transaction(ticket), end_us);
    }
}
