//! Servers return to old disks after a partition has visited them and left (R5, R6).

use std::collections::BTreeMap;

use rand::Rng;
use rand::seq::{IteratorRandom, SliceRandom};
use stampede_protocol::admin::PlannerRequest;
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::limits::REPLICA_COUNT;

use super::race::Race;
use crate::{DiskDamage, FAILOVER_LIMIT, Simulation, operator};

/// A move may fail at a fault point, so it has this many attempts.
const MAX_MOVE_COUNT: usize = 40;

/// Lets a member miss the move of its partition, and gives the other two the disks from before their
/// membership. They lose state one at a time, so each partition always has two current copies.
pub fn roll_back_former_members(race: &mut Race<'_>) {
    let partition = race.iterate_partitions().choose(&mut race.rng).expect("a partition exists");
    let members = race.wait_for_members(partition);
    let mut servers = race.simulation.list_servers();
    // Zones would decide which member a move replaces.
    let has_zones = race.simulation.get_options().zone_count > 1;
    if has_zones || !race.is_durable() || servers.len() < 2 * REPLICA_COUNT {
        return;
    }
    servers.retain(|server| !members.contains(server));
    servers.shuffle(&mut race.rng);
    let former_members @ [obsolete, first, second] = [servers[0], servers[1], servers[2]];
    let take_snapshot = |server| (server, race.simulation.snapshot_disk(server));
    let old_disks = BTreeMap::from([first, second].map(take_snapshot));
    let request = PlannerRequest::SetBalancingPaused(true);
    race.simulation.start_planner_request(operator::CLIENT_INDEX, request);
    move_copies(race, partition, former_members);
    race.simulation.cut_power(obsolete);
    race.simulation.wait_until_healthy();
    move_copies(race, partition, members);

    let simulation = &mut *race.simulation;
    for (server, old_disk) in old_disks {
        simulation.damage_disk(server, DiskDamage::RollBack(old_disk));
        simulation.start_server(server);
        simulation.wait_until("the server has recovered", |simulation| {
            simulation.is_healthy() && simulation.has_recovered(server)
        });
    }
    let link_failure_probability = race.rng.random_range(0.5..=1.0);
    for member in members.into_iter().filter(|_| race.rng.random_bool(link_failure_probability)) {
        former_members.into_iter().for_each(|server| simulation.disconnect(server, member));
    }
    simulation.start_server(obsolete);
    let is_elected = |simulation: &Simulation| {
        let status = simulation.get_replica_status(obsolete, partition);
        let configuration = status
            .filter(|status| status.primary == Some(obsolete))
            .and_then(|status| status.configuration);
        configuration.is_some_and(|known| members.iter().all(|&member| !known.has_server(member)))
    };
    assert!(
        !simulation.run_until(FAILOVER_LIMIT, is_elected),
        "the former members of partition {partition} have a primary\n{}",
        simulation.describe_cluster()
    );
    race.run_steps(20);
    race.audit_orders();
}

/// Makes `targets` the members of `partition`, with orders between the moves.
fn move_copies(race: &mut Race<'_>, partition: PartitionId, targets: [ServerId; REPLICA_COUNT]) {
    for _ in 0..MAX_MOVE_COUNT {
        race.orders.start_order(race.simulation, &mut race.rng);
        race.simulation.wait_until_healthy();
        let members = race.simulation.get_members(partition);
        let Some(missing) = targets.into_iter().find(|server| !members.contains(server)) else {
            return;
        };
        // A move replaces the primary, so a surplus member takes that role first.
        let surplus = members.into_iter().find(|server| !targets.contains(server));
        let target = surplus.filter(|&server| server != members[0]).unwrap_or(missing);
        if race.simulation.call_planner(PlannerRequest::Migrate { partition, target }).is_err() {
            // The request that ended a drain may have been lost, or the last report be outdated.
            race.simulation.call_planner(PlannerRequest::SetDraining(target, false)).ok();
            race.simulation.run_for(FAILOVER_LIMIT);
        }
    }
    panic!(
        "partition {partition} has not moved to {targets:?}\n{}",
        race.simulation.describe_cluster()
    );
}
