//! Paused, slow, unreachable and stopping servers (P1, P2, P4).

use stampede_protocol::admin::status::PartitionState;
use stampede_protocol::admin::{PlannerRequest, PlannerResponse};
use stampede_protocol::commit::CommitBody;
use stampede_protocol::error::ErrorCode;
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::{Comparison, Row, Transaction};
use stampede_sim::{Node, Options, Simulation, Verdict};
use stampede_worker::Durability;

use crate::support::*;

#[test]
fn write_is_neither_acknowledged_nor_visible_while_both_followers_are_paused() {
    // The sequencer keeps its quorum, so the primary logs the write.
    let mut simulation = create_cluster(Options::new(1, 5));
    let [_, followers @ ..] = simulation.get_members(HOME);
    followers.into_iter().for_each(|follower| simulation.pause_server(follower));
    let write = simulation.start_transaction(1, &create_deposit(&simulation, &[HOME]));
    simulation.run_for(to_millis(10));
    let mut read = Transaction::new();
    read.get((TABLE, &simulation.find_key(HOME)));
    let read = simulation.start_transaction(2, &read);
    assert!(simulation.wait_for_transaction(read).unwrap_err().is_retryable());
    assert!(simulation.wait_for_transaction(write).unwrap_err().is_outcome_unknown());
    simulation.audit();
}

#[test]
fn deposed_primary_gives_no_stale_answer_after_a_pause() {
    for is_isolated in [false, true] {
        let mut simulation = create_cluster(Options::new(1, 3));
        let key = simulation.find_key(HOME);
        let create_restock = |available: i64| {
            let mut restock = Transaction::new();
            restock.put(("stock", &key), &Row::new().with("available", available));
            restock
        };
        simulation.execute(1, &create_restock(0)).unwrap();
        // Client 1 can reach only the old primary, so its routing table stays old.
        let [primary, followers @ ..] = simulation.get_members(HOME);
        followers.into_iter().for_each(|follower| simulation.disconnect(Node::Client(1), follower));
        simulation.pause_server(primary);
        if is_isolated {
            simulation.isolate_from_servers(primary);
        }
        simulation.execute(2, &create_restock(5)).unwrap();

        let [mut read, mut check, mut purchase] = [(); 3].map(|()| Transaction::new());
        read.get(("stock", &key));
        check.check(("stock", &key)).if_field("available", Comparison::Gte, 1);
        purchase.update(("stock", &key)).add("available", -1).if_field(
            "available",
            Comparison::Gte,
            1,
        );
        let tickets =
            [&read, &check, &purchase].map(|request| simulation.start_transaction(1, request));
        simulation.run_for(to_millis(5));
        simulation.resume_server(primary);
        simulation.run_for(to_millis(100));
        assert!(!tickets.iter().any(|&ticket| simulation.has_reply(ticket)));
        simulation.heal_network();
        let [commit, ..] = tickets.map(|ticket| simulation.wait_for_transaction(ticket).unwrap());
        let results = commit.decode_results(&read).unwrap();
        assert!(results[0].get_row().unwrap().get_integer("available") >= Some(4));
        simulation.audit();
    }
}

#[test]
fn commits_resume_in_time_when_the_primary_fails_while_a_follower_lags() {
    let faults = [Simulation::kill_server, Simulation::isolate_server, Simulation::stop_server];
    for (inject_fault, seed) in faults.into_iter().zip(1..) {
        for (durability, follower_index) in
            [(Durability::Disk, 1), (Durability::Disk, 2), (Durability::Memory, 1)]
        {
            let mut simulation =
                create_loaded_cluster(Options::new(seed, 3).with_durability(durability));
            let members = simulation.get_members(HOME);
            simulation.delay_link(members[0], members[follower_index], to_millis(150));
            assert!(simulation.measure_commit_gap(0, to_millis(500)) < to_millis(400));
            inject_fault(&mut simulation, members[0]);
            assert_commits_continue(&mut simulation, 0);
            simulation.audit();
        }
    }
}

#[test]
fn commits_resume_in_time_after_one_way_loss_on_any_link() {
    for server_count in [3, 5] {
        for (source, destination) in [(0, 1), (1, 0), (0, 2), (2, 0), (1, 2), (2, 1)] {
            println!("{server_count} servers, member {source} to member {destination}");
            let mut simulation = create_loaded_cluster(Options::new(1, server_count));
            let members = simulation.get_members(HOME);
            simulation.set_link_blocked(members[source], members[destination], true);
            assert_commits_continue(&mut simulation, 0);
            assert_commits_continue(&mut simulation, 1);
            simulation.audit();
        }
    }
}

#[test]
fn commits_resume_in_time_after_one_way_loss_on_all_links_of_the_primary() {
    for is_outbound in [false, true] {
        let mut simulation = create_loaded_cluster(Options::new(1, 3));
        let [primary, followers @ ..] = simulation.get_members(HOME);
        for follower in followers {
            let (source, destination) =
                if is_outbound { (primary, follower) } else { (follower, primary) };
            simulation.set_link_blocked(source, destination, true);
        }
        assert_commits_continue(&mut simulation, 0);
        simulation.audit();
    }
}

#[test]
fn commits_resume_in_time_when_the_only_seed_of_the_client_falls_silent() {
    for partition in [HOME, PartitionId::SYSTEM] {
        let mut simulation = create_loaded_cluster(Options::new(1, 5));
        let [seed_server, ..] = simulation.get_members(partition);
        let client_index = simulation.add_client(&[seed_server]);
        simulation.isolate_server(seed_server);
        assert_commits_continue(&mut simulation, client_index);
        simulation.audit();
    }
}

#[test]
fn commits_continue_without_the_planner() {
    let mut simulation = create_cluster(Options { partition_count: 1, ..Options::new(1, 9) });
    // The planner's partition, the data partition and the sequencer's majority get different servers.
    let planner_servers = simulation.get_members(PartitionId::SYSTEM);
    let data_servers = simulation.get_members(HOME);
    let failed_servers: Vec<_> =
        planner_servers.into_iter().filter(|server| !data_servers.contains(server)).collect();
    assert!(failed_servers.len() >= 2, "{planner_servers:?}, {data_servers:?}");
    failed_servers.into_iter().for_each(|server| simulation.kill_server(server));
    simulation.cut_power(data_servers[0]);
    assert_commits_continue(&mut simulation, 0);
    assert_eq!(simulation.find_primary(PartitionId::SYSTEM), None);
    simulation.audit();
}

#[test]
fn rolling_restart_fails_no_request() {
    for durability in [Durability::Disk, Durability::Memory] {
        let mut simulation = create_loaded_cluster(Options::new(1, 4).with_durability(durability));
        for server in simulation.list_servers() {
            simulation.stop_server(server);
            simulation.start_server(server);
            assert!(simulation.measure_commit_gap(0, to_millis(300)) < to_millis(200));
            assert!(!simulation.is_stopping(server));
            simulation.wait_until_healthy();
        }
        simulation.audit();
    }
}

#[test]
fn copies_of_a_dead_server_are_rebuilt_under_load() {
    let mut simulation = create_loaded_cluster(Options::new(1, 5));
    for _ in 0..2 {
        let [primary, ..] = simulation.get_members(HOME);
        simulation.cut_power(primary);
        assert_commits_continue(&mut simulation, 0);
        simulation.wait_until_healthy();
    }
    simulation.audit();
}

#[test]
fn lost_home_blocks_only_the_rows_of_its_in_doubt_transactions() {
    let mut simulation = create_cluster(Options { partition_count: 2, ..Options::new(1, 9) });
    let keeps_quorum = |partition, failed_servers: &[ServerId]| {
        simulation
            .get_members(partition)
            .iter()
            .filter(|server| failed_servers.contains(server))
            .count()
            <= 1
    };
    let [primary, first, second] = simulation.get_members(HOME);
    let mut choices = [[primary, first], [primary, second]].into_iter();
    let failed_servers = choices
        .find(|failed_servers| {
            keeps_quorum(PARTICIPANT, failed_servers)
                && keeps_quorum(PartitionId::SYSTEM, failed_servers)
        })
        .unwrap();
    let count = intercept(&mut simulation, Verdict::Drop, |message| {
        matches!(get_commit_body(message), Some(CommitBody::Commit(_)))
    });
    simulation.execute(1, &create_transfer(&simulation)).unwrap();
    wait_for_count(&mut simulation, &count, 1);
    failed_servers.into_iter().for_each(|server| simulation.kill_server(server));
    simulation.clear_filter();

    let locked_key = simulation.find_key(PARTICIPANT);
    let [mut locked_read, mut free_write] = [Transaction::new(), Transaction::new()];
    locked_read.get((TABLE, &locked_key));
    free_write.put((TABLE, &locked_key, "other"), &Row::new());
    let refused = [create_deposit(&simulation, &[HOME]), locked_read]
        .map(|request| simulation.start_transaction(2, &request));
    simulation.run_for(to_millis(500));
    let start = simulation.get_time();
    simulation.execute(2, &free_write).unwrap();
    assert!(simulation.get_time() - start < to_millis(20));
    let [home_failure, read_failure] =
        refused.map(|ticket| simulation.wait_for_transaction(ticket).unwrap_err());
    assert!(
        matches!(home_failure.error.code, ErrorCode::Unavailable | ErrorCode::OutcomeUnknown),
        "{home_failure}"
    );
    assert_eq!(read_failure.error.code, ErrorCode::Unavailable, "{read_failure}");
    let later_failure = simulation.execute(2, &create_deposit(&simulation, &[HOME])).unwrap_err();
    assert_eq!(later_failure.error.code, ErrorCode::Unavailable, "{later_failure}");

    let Ok(PlannerResponse::Snapshot(snapshot)) =
        simulation.call_planner(PlannerRequest::GetSnapshot)
    else {
        panic!("the planner does not answer");
    };
    let status = snapshot.into_status();
    assert_eq!(status.partitions[0].state, PartitionState::Unavailable);
    let in_doubt: Vec<_> =
        status.in_doubt_rows.iter().map(|row| (row.row.key.as_str(), row.home)).collect();
    assert_eq!(in_doubt, [(locked_key.as_str(), HOME)]);
    simulation.audit();
    assert_eq!(read_balances(&mut simulation), [1, 1]);
}

#[test]
fn commits_resume_soon_after_the_failure_timeout_when_a_primary_falls_silent() {
    let mut gaps = Vec::new();
    for seed in 1..=20 {
        let mut simulation = create_loaded_cluster(Options::new(seed, 3));
        simulation.run_for(to_millis(seed));
        simulation.pause_server(simulation.get_members(HOME)[0]);
        gaps.push(simulation.measure_commit_gap(0, to_millis(0)).as_millis());
        simulation.audit();
    }
    assert!(gaps.iter().all(|&gap| gap < 250), "commits paused for {gaps:?} ms");
}

/// A candidate whose campaign seems to fail returns the `Prepare` to the voter, which parks it.
#[test]
fn prepare_that_a_candidate_returned_reaches_it_once_it_is_elected() {
    for seed in 1..=100 {
        let options = Options { worker_counts: vec![1; 3], ..Options::new(seed, 3) };
        let mut simulation = create_cluster(options);
        simulation.run_for(to_millis(300 + seed));
        // One follower loses the primary early, so its first campaigns fail.
        let [primary, followers @ ..] = simulation.get_members(HOME);
        simulation.disconnect(primary, followers[seed as usize % 2]);
        simulation.run_for(to_millis(100));
        simulation.pause_server(primary);
        let gap = simulation.measure_commit_gap(0, to_millis(0));
        assert!(gap < to_millis(280), "seed {seed}: commits paused for {gap:?}");
    }
}

#[test]
fn client_without_a_failed_connection_learns_of_replaced_followers_within_a_second() {
    let mut simulation = create_cluster(Options { partition_count: 1, ..Options::new(1, 3) });
    let deposit = create_deposit(&simulation, &[HOME]);
    let [primary, followers @ ..] = simulation.get_members(HOME);
    let client_index = simulation.add_client(&[primary]);
    let run_deposit = |simulation: &mut Simulation| {
        simulation.execute(client_index, &deposit).unwrap();
        simulation.run_for(to_millis(100));
    };
    for follower in followers {
        run_deposit(&mut simulation);
        let replacement = simulation.replace_server(follower);
        while !simulation.get_members(HOME).contains(&replacement) || !simulation.is_healthy() {
            run_deposit(&mut simulation);
        }
        (0..5).for_each(|_| run_deposit(&mut simulation));
        let ticket = simulation.start_request(client_index, |machine, token| {
            assert!(machine.get_routing().servers.contains_key(&replacement));
            machine.execute(&deposit, &Default::default(), token);
        });
        simulation.wait_for_transaction(ticket).unwrap();
    }
    simulation.replace_server(primary);
    run_deposit(&mut simulation);
}

#[test]
fn busy_client_survives_the_replacement_of_every_server() {
    let mut simulation = create_cluster(Options { partition_count: 1, ..Options::new(1, 3) });
    let deposit = create_deposit(&simulation, &[HOME]);
    let [primary, first_follower, second_follower] = simulation.get_members(HOME);
    let client_index = simulation.add_client(&[primary]);
    for server in [first_follower, second_follower, primary] {
        simulation.execute(client_index, &deposit).unwrap();
        simulation.replace_server(server);
        simulation.wait_until_healthy();
        for _ in 0..15 {
            simulation.execute(client_index, &deposit).unwrap();
            simulation.run_for(to_millis(1000));
        }
    }
}
