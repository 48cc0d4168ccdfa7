//! What `--accept-data-loss` does to the servers that it leaves out, and they to later commits.

use stampede_client::machine::Reply;
use stampede_client::{OperationResult, Status, StatusQuery, Transaction};
use stampede_protocol::id::Lineage;

use super::*;

/// Recovers `HOME` from `servers` into the first generation's lineage with `random_bits`.
fn recover_into_lineage(simulation: &mut Simulation, servers: &[ServerId], random_bits: u32) {
    restart_only(simulation, servers);
    let mut recovery = Recovery::plan(simulation, HOME, servers).unwrap();
    let ForcedQuorum::NewLineage { lineage, .. } = &mut recovery.election.quorum else {
        panic!("{recovery:?} loses no data");
    };
    assert_eq!(lineage.get_generation(), 1);
    *lineage = Lineage::default().to_next(random_bits).unwrap();
    simulation.force_sequencer(servers);
    recovery.start_request(simulation);
    simulation
        .wait_until("the recovery is complete", |simulation| recovery.is_complete(simulation));
}

/// Recovers `HOME` twice, and commits a deposit after the second recovery, which knows nothing of the
/// first. Returns the stopped server of the first, and the server whose disk was erased.
fn create_rival_lineages(random_bits: [u32; 2]) -> (Simulation, [ServerId; 2]) {
    let mut simulation = create_cluster(Options::new(1, 3));
    let [first, erased, second] = simulation.get_members(HOME);
    for (survivor, random_bits) in [first, second].into_iter().zip(random_bits) {
        simulation.run_for(to_millis(20));
        simulation.damage_disk(erased, DiskDamage::Erase);
        recover_into_lineage(&mut simulation, &[survivor, erased], random_bits);
    }
    commit_deposit(&mut simulation);
    (simulation, [first, erased])
}

#[test]
fn server_of_an_earlier_recovery_rejoins_the_later_one() {
    for random_bits in [[1, 2], [2, 1]] {
        let (mut simulation, [returning, erased]) = create_rival_lineages(random_bits);
        simulation.start_server(returning);
        let servers = simulation.list_servers();
        simulation.wait_until("the conflict stops the partition", |simulation| {
            Recovery::plan(simulation, HOME, &servers).is_some()
        });
        recover_partition(&mut simulation, HOME, &servers, Remedy::AcceptDataLoss);
        simulation
            .wait_until("it has rejoined", |simulation| simulation.is_partition_healthy(HOME));
        simulation.recover_from_lost_disk(erased);
        simulation.audit();
        commit_deposit(&mut simulation);
        assert_eq!(read_balances(&mut simulation)[0], 2, "{random_bits:?}");
    }
}

#[test]
fn server_of_an_earlier_recovery_discards_no_commit_after_a_power_cut() {
    for random_bits in [[1, 2], [2, 1]] {
        let (mut simulation, [_, erased]) = create_rival_lineages(random_bits);
        let servers = simulation.list_servers();
        restart_only(&mut simulation, &servers);
        if let Some(recovery) = Recovery::plan(&simulation, HOME, &servers) {
            recover_partition(&mut simulation, HOME, &servers, recovery.remedy);
        }
        simulation.recover_from_lost_disk(erased);
        simulation.audit();
        assert_eq!(read_balances(&mut simulation)[0], 1, "{random_bits:?}");
    }
}

/// Logs a deposit on the primary of `HOME` alone, and has the next primary report it as aborted.
/// Then recovers from the first primary and a spare server.
fn recover_from_deposed_primary() -> Simulation {
    let mut simulation = create_cluster(Options::new(1, 4));
    let ([deposed, ..], spare) = (simulation.get_members(HOME), simulation.find_spare_server(HOME));
    assert_eq!(read_balances(&mut simulation)[0], 0);
    intercept(&mut simulation, Verdict::Drop, move |message| {
        message.source == deposed.into() && get_append(message, HOME).is_some()
    });
    let (_, id) = simulation.start_prepared_transaction(0, &create_deposit(&simulation, &[HOME]));
    simulation.run_for(to_millis(20));
    simulation.cut_power(deposed);
    simulation.clear_filter();
    simulation.restart_client(0, 0);
    let status = simulation.query_status(1, &StatusQuery::Id(id));
    assert!(matches!(status, Ok(Status::Aborted { .. })), "{status:?}");
    restart_only(&mut simulation, &[deposed, spare]);
    recover_partition(&mut simulation, HOME, &[deposed, spare], Remedy::AcceptDataLoss);
    simulation.audit();
    simulation
}

/// The survivor's disk would be the same if a follower had acknowledged the entry. See
/// `journal/bugs/elections/recovery-commits-aborted-transaction.md`.
#[test]
#[should_panic = "the aborted deposit is committed"]
fn lossy_recovery_commits_no_transaction_that_was_reported_as_aborted() {
    let balances = read_balances(&mut recover_from_deposed_primary());
    assert_eq!(balances[0], 0, "the aborted deposit is committed");
}

#[test]
fn restarted_members_learn_of_a_recovery_that_left_all_of_them_out() {
    let (mut simulation, system) = (create_cluster(Options::new(1, 6)), PartitionId::SYSTEM);
    let [former_member, ..] = simulation.get_members(system);
    simulation.run_for(FAILOVER_LIMIT);
    let old_disk = simulation.snapshot_disk(former_member);
    simulation.migrate(system, simulation.find_spare_server(system));
    simulation.run_for(2 * FAILOVER_LIMIT);
    let (members, mut others) = (simulation.get_members(system), simulation.list_servers());
    others.retain(|server| !members.contains(server));
    members.into_iter().for_each(|server| simulation.kill_server(server));
    simulation.damage_disk(former_member, DiskDamage::RollBack(old_disk));
    simulation.start_server(former_member);
    simulation.run_for(FAILOVER_LIMIT);
    let mut recovery = Recovery::plan(&simulation, system, &others).unwrap();
    let ForcedQuorum::NewLineage { voters, .. } = &mut recovery.election.quorum else {
        panic!("{recovery:?} loses no data");
    };
    *voters =
        [0, 1, 2].map(|index| simulation.get_replica_status(others[index], system).unwrap().member);
    recovery.start_request(&mut simulation);
    simulation.run_for(3 * FAILOVER_LIMIT);

    members.into_iter().for_each(|server| simulation.start_server(server));
    simulation.run_for(2 * FAILOVER_LIMIT);
    assert!(recovery.is_complete(&simulation));
    let replicas = simulation.iterate_replicas(system);
    assert_eq!(replicas.filter(|(replica, _)| replica.is_primary()).count(), 1);
}

#[test]
fn excluded_quorum_is_fenced_by_any_server_that_knows_of_the_recovery() {
    for (seed, has_copy) in (0..8).zip([false, true].into_iter().cycle()) {
        let mut simulation = create_cluster(Options::new(seed, 5));
        let [excluded @ .., survivor] = simulation.get_members(HOME);
        let spares = list_spare_servers(&simulation);
        let recovered = [survivor, spares[0]];
        // The restart closes the connections, whose buffers would deliver the new route.
        for server in excluded {
            simulation.pause_server(server);
            simulation.isolate_server(server);
        }
        for server in [survivor, spares[0], spares[1]] {
            simulation.kill_server(server);
            simulation.start_server(server);
        }
        simulation.restart_client(0, 0);
        simulation.run_for(2 * FAILOVER_LIMIT);
        let running = [survivor, spares[0], spares[1]];
        if let Some(recovery) = Recovery::plan(&simulation, PartitionId::SYSTEM, &running) {
            recover_partition(&mut simulation, PartitionId::SYSTEM, &running, recovery.remedy);
        }
        recover_partition(&mut simulation, HOME, &recovered, Remedy::AcceptDataLoss);
        commit_deposit(&mut simulation);
        simulation.run_for(4 * FAILOVER_LIMIT);
        running
            .into_iter()
            .take(2 + usize::from(has_copy))
            .for_each(|server| simulation.cut_power(server));
        if has_copy {
            simulation.start_server(spares[0]);
            simulation.run_for(4 * FAILOVER_LIMIT);
        }
        simulation.heal_network();
        excluded.into_iter().for_each(|server| simulation.resume_server(server));
        let is_fenced = |simulation: &Simulation| {
            let get_lineage = |server| get_status(simulation, server).epoch.get_lineage();
            excluded.into_iter().any(|server| get_lineage(server).get_generation() > 0)
                && simulation.find_primary(HOME).is_none()
        };
        assert!(simulation.run_until(FAILOVER_LIMIT, is_fenced), "seed {seed}");
    }
}

#[test]
fn paused_quorum_answers_no_queued_read_when_it_resumes_after_a_recovery() {
    for seed in 0..6 {
        let mut simulation = create_cluster(Options::new(seed, 4));
        let [excluded @ .., survivor] = simulation.get_members(HOME);
        let recovered = [survivor, simulation.find_spare_server(HOME)];
        let mut read = Transaction::new();
        read.get((TABLE, &simulation.find_key(HOME)));
        let reader_index = simulation.add_client(&excluded[..1]);
        simulation.execute(reader_index, &read).unwrap();
        excluded.into_iter().for_each(|server| simulation.pause_server(server));
        // What the recovered servers send to the others arrives 100 ms after those resume.
        intercept(&mut simulation, Verdict::Hold, move |message| {
            recovered.map(Node::Server).contains(&message.source)
                && (excluded.map(Node::Server).contains(&message.destination)
                    || message.destination == Node::Client(reader_index))
        });
        simulation.run_for(5 * FAILOVER_LIMIT);
        recover_partition(&mut simulation, HOME, &recovered, Remedy::AcceptDataLoss);
        let expected_version = commit_deposit(&mut simulation);
        let ticket = simulation.start_transaction(reader_index, &read);
        excluded.into_iter().for_each(|server| simulation.resume_server(server));
        simulation.run_for(to_millis(100));
        simulation.clear_filter();
        simulation.release_held_messages();
        let Reply::Transaction(Ok(commit)) = simulation.wait_for_reply(ticket) else {
            panic!("seed {seed}: the read failed");
        };
        let results = commit.decode_results(&read).unwrap();
        let is_current = matches!(results[0], OperationResult::Get { version, .. } if version == expected_version);
        assert!(is_current, "seed {seed}: {results:?}");
    }
}

#[test]
fn route_of_a_superseded_copy_has_the_lowest_version_of_its_epoch() {
    let (mut simulation, [returning, _]) = create_rival_lineages([1, 2]);
    simulation.start_server(returning);
    simulation.wait_until("the copy is fenced", |simulation| {
        let status = simulation.get_replica_status(returning, HOME);
        status.is_some_and(|status| status.last.epoch.get_lineage() < status.epoch.get_lineage())
    });
    let (replica, environment) = simulation.get_replica(returning, HOME).unwrap();
    assert!(replica.has_copy());
    assert_eq!(environment.inspect(replica).get_route().version.index, 0);
}
