//! Two recoveries of which neither knew of the other. Only a third discards the commits of one.

use super::*;

/// Restarts only `servers`, recovers `HOME` from them by `remedy`, and commits `deposit_count` deposits.
fn recover_and_commit(
    simulation: &mut Simulation,
    servers: &[ServerId],
    remedy: Remedy,
    deposit_count: usize,
) {
    restart_only(simulation, servers);
    recover_partition(simulation, HOME, servers, remedy);
    (0..deposit_count).for_each(|_| _ = commit_deposit(simulation));
    simulation.run_for(to_millis(20));
}

/// Starts all servers, and asserts that `HOME` stops while each of `holders` keeps its copy.
/// Then recovers it, and returns its balance.
#[track_caller]
fn resolve_conflict(simulation: &mut Simulation, holders: [ReplicaStatus; 2]) -> i64 {
    simulation.repair_all_faults();
    simulation.run_for(5 * FAILOVER_LIMIT);
    for before in holders {
        let after = get_status(simulation, before.member.server);
        let is_kept = after.configuration.is_some()
            && after.last >= before.last
            && after.last.epoch.get_lineage() == before.last.epoch.get_lineage();
        assert!(is_kept, "a copy was discarded: {before:?} became {after:?}");
    }
    assert_eq!(simulation.find_primary(HOME), None, "one history is served without the other");
    recover_partition(simulation, HOME, &simulation.list_servers(), Remedy::AcceptDataLoss);
    simulation.audit();
    read_balances(simulation)[0]
}

#[test]
fn lossy_recovery_and_trusted_disks_conflict_in_either_order() {
    for (seed, is_lossy_first) in (0..6).zip([true, false].into_iter().cycle()) {
        let mut simulation = create_cluster(Options::new(seed, 4));
        let [survivor, trusted @ ..] = simulation.get_members(HOME);
        let lossy = [survivor, simulation.find_spare_server(HOME)];
        let mut sides = [(trusted, Remedy::TrustDisks, 1), (lossy, Remedy::AcceptDataLoss, 2)];
        sides.rotate_left(is_lossy_first.into());
        let holders = sides.map(|(servers, remedy, deposit_count)| {
            recover_and_commit(&mut simulation, &servers, remedy, deposit_count);
            get_status(&simulation, servers[0])
        });
        assert_eq!(resolve_conflict(&mut simulation, holders), sides[1].2 as i64, "seed {seed}");
    }
}

#[test]
fn higher_generation_does_not_supersede_a_later_recovery() {
    for seed in 0..4 {
        let mut simulation = create_cluster(Options::new(seed, 6));
        let ([first, second, _], spares) =
            (simulation.get_members(HOME), list_spare_servers(&simulation));
        recover_and_commit(&mut simulation, &[first, spares[0]], Remedy::AcceptDataLoss, 1);
        let holders = [[spares[0], spares[1]], [second, spares[2]]].map(|servers| {
            recover_and_commit(&mut simulation, &servers, Remedy::AcceptDataLoss, 1);
            get_status(&simulation, servers[0])
        });
        assert_eq!(resolve_conflict(&mut simulation, holders), 1, "seed {seed}");
    }
}

#[test]
fn running_quorum_does_not_supersede_a_later_recovery() {
    for seed in 0..6 {
        let mut simulation = create_cluster(Options::new(seed, 5));
        let (members, spares) = (simulation.get_members(HOME), list_spare_servers(&simulation));
        let [earlier, later] = [0, 1].map(|index| [members[index], spares[index]]);
        recover_and_commit(&mut simulation, &earlier, Remedy::AcceptDataLoss, 2);
        earlier.into_iter().for_each(|server| simulation.isolate_server(server));
        later.into_iter().for_each(|server| simulation.start_server(server));
        simulation.pause_server(earlier[0]);
        simulation.pause_server(earlier[1]);
        simulation.restart_client(0, 0);
        simulation.run_for(FAILOVER_LIMIT);
        recover_partition(&mut simulation, HOME, &later, Remedy::AcceptDataLoss);
        commit_deposit(&mut simulation);
        let holders = [earlier[0], later[0]].map(|server| get_status(&simulation, server));
        assert_eq!(resolve_conflict(&mut simulation, holders), 1, "seed {seed}");
    }
}

#[test]
fn copies_of_ancestor_recoveries_rejoin_without_a_command() {
    for seed in 0..4 {
        let mut simulation = create_cluster(Options::new(seed, 5));
        let ([first, second, _], spares) =
            (simulation.get_members(HOME), list_spare_servers(&simulation));
        recover_and_commit(&mut simulation, &[first, second], Remedy::TrustDisks, 1);
        recover_and_commit(&mut simulation, &[second, spares[0]], Remedy::AcceptDataLoss, 1);
        recover_and_commit(&mut simulation, &[second, spares[0]], Remedy::TrustDisks, 1);
        recover_and_commit(&mut simulation, &spares, Remedy::AcceptDataLoss, 1);
        simulation.audit();
        simulation.run_for(5 * FAILOVER_LIMIT);
        assert_eq!(read_balances(&mut simulation)[0], 4, "seed {seed}");
    }
}

#[test]
fn abandoned_side_of_a_conflict_rejoins_only_if_the_chosen_side_has_observed_it() {
    for (seed, has_met) in (0..8).map(|seed| (seed, seed < 6)) {
        let mut simulation = create_cluster(Options::new(seed, 5));
        let (members, spares) = (simulation.get_members(HOME), list_spare_servers(&simulation));
        let [chosen, abandoned] = [0, 1].map(|index| [members[index], spares[index]]);
        recover_and_commit(&mut simulation, &chosen, Remedy::AcceptDataLoss, 2);
        recover_and_commit(&mut simulation, &abandoned, Remedy::AcceptDataLoss, 1);
        if has_met {
            chosen.into_iter().for_each(|server| simulation.start_server(server));
            simulation.run_for(5 * FAILOVER_LIMIT);
            assert_eq!(simulation.find_primary(HOME), None, "seed {seed}");
            abandoned.into_iter().for_each(|server| simulation.cut_power(server));
        } else {
            restart_only(&mut simulation, &[chosen[0], members[2]]);
        }
        let servers = if has_met { chosen } else { [chosen[0], members[2]] };
        recover_partition(&mut simulation, HOME, &servers, Remedy::AcceptDataLoss);
        simulation.repair_all_faults();
        simulation.run_for(5 * FAILOVER_LIMIT);
        assert_eq!(simulation.find_primary(HOME).is_some(), has_met, "seed {seed}");
        if has_met {
            simulation.audit();
            assert_eq!(read_balances(&mut simulation)[0], 2, "seed {seed}");
        }
    }
}
