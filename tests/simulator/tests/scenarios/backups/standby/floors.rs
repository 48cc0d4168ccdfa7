//! The floors of a promoted partition follow from the entry that opens it (R33).

use stampede_backup::recovery::{Remedy, plan_partition};
use stampede_protocol::recovery::ReplicaRequest;

use super::*;

fn get_request_body<'a>(message: &'a Message) -> Option<&'a RequestBody<'a>> {
    let Body::Request(request) = &message.body else { return None };
    Some(&request.body)
}

#[test]
fn lost_ids_are_expired_although_all_servers_restart_before_the_partitions_open() {
    // Each cluster starts at a random generation, so both orders occur.
    for (source_seed, standby_seed) in [(1, 2), (2, 1), (3, 4), (4, 3)] {
        let [source, standby] =
            [source_seed, standby_seed].map(|seed| create_cluster(Options::new(seed, 3)));
        let mut pair = ClusterPair::from_clusters(source, standby);
        pair.kill_process();
        let commit = pair.source.execute(1, &create_transfer(&pair.source)).unwrap();
        let standby = &mut pair.standby;
        let open_count = intercept(standby, Verdict::Drop, |message| {
            matches!(get_standby_request(message), Some(StandbyRequest::Open(_)))
        });
        let ticket = start_promotion(standby);
        standby.wait_until("the command opens a partition", |_| open_count.get() > 0);
        standby.list_servers().into_iter().for_each(|server| standby.restart_server(server));
        // No server learns the generation from the planner again.
        intercept(standby, Verdict::Drop, |message| message.partition == PartitionId::SYSTEM);
        standby.run_for(to_millis(2000));
        standby.clear_filter();
        // The command may have needed the planner for its last step.
        _ = standby.wait_for_client_call(ticket);
        let ticket = start_promotion(standby);
        standby.wait_for_client_call(ticket).unwrap();
        let status = standby.query_status(1, &StatusQuery::Id(commit.transaction_id.unwrap()));
        assert!(matches!(status, Ok(Status::Expired { .. })), "seed {source_seed}: {status:?}");
    }
}

#[test]
fn lost_uuid_never_commits_after_a_promotion_with_slow_clocks_that_ends_at_the_opening() {
    for is_corrected_before_last_step in [false, true] {
        let mut pair = ClusterPair::new();
        pair.kill_process();
        let key = create_uuid_key(&mut pair.source);
        assert_eq!(execute_deposit(&mut pair.source, &key), Ok(false));
        pair.run_for(1);
        let standby = &mut pair.standby;
        // The clocks fall behind once the command has chosen its time.
        let open_count = intercept(standby, Verdict::Hold, |message| {
            matches!(get_standby_request(message), Some(StandbyRequest::Open(_)))
        });
        let ticket = start_promotion(standby);
        // The servers learn the new generation only with their next report, which can take a second.
        standby.wait_until("the command opens a partition", |_| open_count.get() > 0);
        set_server_clocks(standby, SLOW_CLOCK_OFFSET_US);
        if is_corrected_before_last_step {
            let inspection_count = intercept(standby, Verdict::Hold, |message| {
                matches!(
                    get_request_body(message),
                    Some(RequestBody::Replica(ReplicaRequest::Inspect))
                )
            });
            standby.release_held_messages();
            standby.wait_until("the command reads the clocks", |_| inspection_count.get() > 0);
            set_server_clocks(standby, 0);
        }
        // Only the entry that opens a partition can raise its floor.
        let floor_count = intercept(standby, Verdict::Drop, |message| {
            matches!(
                get_request_body(message),
                Some(RequestBody::Transaction(TransactionRequest::RaiseKeyFloor(_)))
            )
        });
        standby.release_held_messages();
        if is_corrected_before_last_step {
            standby.wait_until("the command raises a floor", |_| floor_count.get() > 0);
        } else {
            assert_clocks_refused(standby.wait_for_client_call(ticket));
            set_server_clocks(standby, 0);
        }
        standby.restart_client(1, 0);
        assert_eq!(
            execute_deposit(standby, &key),
            Err(ErrorCode::KeyExpired),
            "is_corrected_before_last_step {is_corrected_before_last_step}"
        );
    }
}

#[test]
fn lost_uuid_never_commits_after_a_promotion_with_slow_clocks_before_the_opening() {
    for is_slow_from_start in [true, false] {
        let mut pair = ClusterPair::new();
        pair.kill_process();
        let key = create_uuid_key(&mut pair.source);
        assert_eq!(execute_deposit(&mut pair.source, &key), Ok(false));
        pair.run_for(1);
        let standby = &mut pair.standby;
        if is_slow_from_start {
            set_server_clocks(standby, SLOW_CLOCK_OFFSET_US);
        }
        let ticket = start_promotion(standby);
        if !is_slow_from_start {
            // The clocks fall behind after their first check, and before the command chooses its time.
            let freeze_count = intercept(standby, Verdict::Hold, |message| {
                matches!(get_standby_request(message), Some(StandbyRequest::Freeze))
            });
            standby.wait_until("the command freezes a partition", |_| freeze_count.get() > 0);
            set_server_clocks(standby, SLOW_CLOCK_OFFSET_US);
        }
        let open_count = intercept(standby, Verdict::Deliver, |message| {
            matches!(get_standby_request(message), Some(StandbyRequest::Open(_)))
        });
        standby.release_held_messages();
        assert_clocks_refused(standby.wait_for_client_call(ticket));
        assert_eq!(open_count.get(), 0, "is_slow_from_start {is_slow_from_start}");
        set_server_clocks(standby, 0);
        pair.promote_standby();
        pair.standby.restart_client(1, 0);
        assert_eq!(execute_deposit(&mut pair.standby, &key), Err(ErrorCode::KeyExpired));
    }
}

#[test]
fn recovery_of_a_promoted_partition_reuses_no_version_although_all_clocks_are_behind() {
    let mut pair = ClusterPair::new();
    pair.kill_process();
    pair.promote_standby();
    let (simulation, mut lost_index) = (&mut pair.standby, 0);
    let promotion_time = to_millis(simulation.get_wall_clock_us() / 1000);
    simulation.restart_client(1, 0);
    simulation.run_for(to_millis(30_000));
    simulation.execute(1, &create_deposit(simulation, &[HOME])).unwrap();
    simulation.run_for(to_millis(1000));
    let [survivor, lost_servers @ ..] = simulation.get_members(HOME);
    for server in lost_servers {
        lost_index =
            lost_index.max(simulation.get_replica_status(server, HOME).unwrap().last.index);
        simulation.kill_server(server);
    }
    simulation.run_for(to_millis(2000));
    let inspect = |server| Some((server, simulation.get_replica_status(server, HOME)?));
    let replicas = simulation.list_servers().into_iter().filter_map(inspect).collect();
    let plan = plan_partition(HOME, &replicas, &Default::default()).unwrap();
    assert_eq!(
        (plan.remedy, plan.continuation.as_ref().unwrap().server),
        (Remedy::AcceptDataLoss, survivor)
    );
    // Entries or an earlier recovery may have taken the lost log up to the version clock.
    lost_index += 30_000_000;
    for age_ms in (0..24_000).step_by(1000) {
        let election = plan
            .create_election(promotion_time + to_millis(age_ms), &mut SmallRng::seed_from_u64(1));
        assert!(election.unwrap().first_index > lost_index, "age_ms {age_ms}");
    }
}
