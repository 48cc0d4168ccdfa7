//! A standby follows, or copies again, whatever its source commits and whatever it loses itself.

use stampede_backup::record_key_loss;
use stampede_backup::recovery::Remedy;
use stampede_backup::standby::ClusterRoles;
use stampede_protocol::limits::MAX_REQUEST_FRAME_BYTES;
use stampede_sim::operator::{Recovery, recover_partition};
use stampede_sim::{DiskDamage, LIVENESS_TIMEOUT};

use super::*;

const ROW_BYTES: usize = 4000;
/// An intent with the after-images of this many rows exceeds a request.
const LARGE_ROW_COUNT: usize = MAX_REQUEST_FRAME_BYTES / ROW_BYTES + 1;

/// Writes `row_count` rows of [`ROW_BYTES`] under `key`.
fn load_products(simulation: &mut Simulation, key: &str, row_count: usize) {
    let row = Row::new().with("description", "x".repeat(ROW_BYTES));
    for start in (0..row_count).step_by(100) {
        let mut transaction = Transaction::new();
        for index in start..row_count.min(start + 100) {
            transaction.put(("products", key, &index.to_string()), &row);
        }
        simulation.execute(1, &transaction).unwrap();
    }
}

/// Returns a transaction whose home is [`HOME`], and whose intent holds `LARGE_ROW_COUNT` after-images.
fn create_repricing(simulation: &Simulation, group_index: usize) -> Transaction {
    let (mut transaction, key) = (Transaction::new(), simulation.find_key(PARTICIPANT));
    let reason = Row::new().with("reason", "x".repeat(200));
    transaction.put(("audit", &simulation.find_key(HOME), &group_index.to_string()), &reason);
    for index in group_index * LARGE_ROW_COUNT..(group_index + 1) * LARGE_ROW_COUNT {
        transaction.update(("products", &key, &index.to_string())).set("price", 9);
    }
    transaction
}

fn create_pair_with_products(group_count: usize) -> ClusterPair {
    let mut source = create_cluster(Options::new(1, 3));
    let key = source.find_key(PARTICIPANT);
    load_products(&mut source, &key, group_count * LARGE_ROW_COUNT);
    ClusterPair::from_clusters(source, create_cluster(Options::new(2, 3)))
}

/// Commits `group_count` repricings, whose intents are all resolved together, and waits for their cut. If `is_late`,
/// that follows an entry above the cut.
fn commit_repricings(pair: &mut ClusterPair, group_count: usize, is_late: bool) {
    let hold_commits = |source: &mut Simulation, min_partition: PartitionId| {
        intercept(source, Verdict::Drop, move |message| {
            message.partition >= min_partition
                && matches!(get_commit_body(message), Some(CommitBody::Commit(_)))
        });
    };
    hold_commits(&mut pair.source, HOME);
    // A new process takes no cut below its first resolved timestamp, which an intent in partition 2 keeps low.
    let (other_partitions, mut early_write) = ([2, 3].map(PartitionId), Transaction::new());
    for partition in other_partitions.into_iter().rev() {
        early_write.put(("audit", &pair.source.find_key(partition)), &Row::new());
    }
    pair.source.execute(1, &early_write).unwrap();
    let mut timestamp = CommitTimestamp::ZERO;
    for group_index in 0..group_count {
        let repricing = create_repricing(&pair.source, group_index);
        timestamp = pair.source.execute(1, &repricing).unwrap().timestamp;
    }
    // The pending intent of this deposit keeps the cut below the next one.
    pair.run_for(100);
    let deposit = pair.source.execute(1, &create_deposit(&pair.source, &other_partitions)).unwrap();
    if is_late {
        pair.source.execute(1, &create_deposit(&pair.source, &[PARTICIPANT])).unwrap();
    }
    // The standby first stores the intents, and then receives all of their commits in one batch of a new process.
    pair.run_for(500);
    pair.kill_process();
    hold_commits(&mut pair.source, other_partitions[0]);
    pair.run_for(1000);
    pair.start_process();
    pair.run_for(500);
    assert!(pair.driver.last_cut < Some(timestamp));
    hold_commits(&mut pair.source, other_partitions[1]);
    pair.wait_for_cut(timestamp);
    pair.run_for(500);
    assert!(pair.driver.last_cut < Some(deposit.timestamp));
}

#[track_caller]
fn assert_same_products(pair: &ClusterPair) {
    let [expected, actual] = [&pair.source, &pair.standby].map(|simulation| {
        let rows = collect_rows(simulation).into_iter();
        Vec::from_iter(rows.filter(|(_, [_, _, value])| value.len() > ROW_BYTES))
    });
    assert!(expected == actual);
}

#[test]
fn large_commits_that_arrive_together_are_applied_in_steps() {
    let mut pair = create_pair_with_products(3);
    commit_repricings(&mut pair, 3, false);
    pair.promote_standby();
    pair.standby.audit();
    assert_same_products(&pair);
}

#[test]
fn standby_follows_an_intent_that_exceeds_a_request() {
    let mut pair = create_pair_with_products(1);
    let fragment_count = intercept(&mut pair.standby, Verdict::Deliver, |message| {
        matches!(get_standby_request(message), Some(StandbyRequest::Fragment(_)))
    });
    let timestamp = pair.source.execute(1, &create_repricing(&pair.source, 0)).unwrap().timestamp;
    while fragment_count.get() < 3 {
        assert!(pair.driver.last_cut < Some(timestamp), "the intent fits a request");
        pair.run_for(1);
    }
    // The next primary lacks the first fragments.
    pair.standby.kill_server(pair.standby.get_members(PARTICIPANT)[0]);
    pair.wait_for_cut(timestamp);
    pair.standby.repair_all_faults();
    pair.switch_over().unwrap();
    pair.standby.audit();
    assert!(collect_rows(&pair.source) == collect_rows(&pair.standby));
}

#[test]
fn settlement_that_spans_entries_survives_a_failover_at_each_step() {
    for failover_step in 1..5 {
        let mut pair = create_pair_with_products(1);
        commit_repricings(&mut pair, 1, true);
        pair.kill_process();
        let step_count = intercept(&mut pair.standby, Verdict::Deliver, |message| {
            message.partition == PARTICIPANT
                && matches!(get_standby_request(message), Some(StandbyRequest::Settle(_)))
        });
        start_promotion(&mut pair.standby);
        wait_for_count(&mut pair.standby, &step_count, failover_step);
        pair.standby.run_for(to_millis(2));
        pair.standby.kill_server(pair.standby.get_members(PARTICIPANT)[0]);
        pair.promote_standby();
        pair.standby.repair_all_faults();
        pair.standby.audit();
        assert_same_products(&pair);
    }
}

/// Puts all servers at their memory limit while [`HOME`] exceeds 2 MB, and returns whether it does.
fn apply_memory_limit(simulation: &mut Simulation) -> bool {
    let (replica, _) = simulation.get_replica(simulation.get_members(HOME)[0], HOME).unwrap();
    let is_full = replica.get_state().get_byte_count() > 2_000_000;
    for server in simulation.list_servers() {
        simulation.set_out_of_memory(server, is_full);
    }
    is_full
}

#[test]
fn standby_that_a_stalled_cut_has_filled_copies_again() {
    let mut pair = ClusterPair::new();
    pair.replicate_transfer();
    let first_image_count = pair.driver.image_count;
    intercept(&mut pair.source, Verdict::Drop, |message| {
        message.partition == PartitionId(3)
            && matches!(
                message.body,
                Body::Request(Request {
                    body: RequestBody::Transaction(TransactionRequest::ReadLog(_)),
                    ..
                })
            )
    });
    let key = pair.source.find_key(HOME);
    // Each load overwrites the same rows.
    while !apply_memory_limit(&mut pair.standby) {
        load_products(&mut pair.source, &key, 100);
        pair.run_for(100);
    }
    load_products(&mut pair.source, &key, 100);
    pair.source.clear_filter();
    let (timestamp, deadline) = (pair.commit_transfer(), pair.source.get_time() + LIVENESS_TIMEOUT);
    while pair.driver.last_cut < Some(timestamp) {
        assert!(pair.source.get_time() < deadline, "the standby has not caught up");
        apply_memory_limit(&mut pair.standby);
        pair.run_for(20);
    }
    assert!(pair.driver.image_count > first_image_count);
    pair.switch_over().unwrap();
    pair.standby.audit();
    assert!(collect_rows(&pair.source) == collect_rows(&pair.standby));
}

#[test]
fn standby_has_no_cut_after_its_lossy_recovery_until_it_follows_again() {
    let mut pair = ClusterPair::from_clusters(
        create_cluster(Options::new(1, 3)),
        create_cluster(Options::new(2, 5)),
    );
    let [stale, emptied, newest] = pair.standby.get_members(HOME);
    pair.run_for(1000);
    pair.standby.cut_power(stale);
    pair.replicate_transfer();
    pair.run_for(200);
    pair.kill_process();
    for server in [emptied, newest] {
        pair.standby.cut_power(server);
        pair.standby.damage_disk(server, DiskDamage::Erase);
    }
    pair.standby.repair_all_faults();
    pair.standby.run_for(to_millis(3000));
    let servers = pair.standby.list_servers();
    for partition in PartitionId::iterate_all(pair.standby.get_options().partition_count) {
        if let Some(recovery) = Recovery::plan(&pair.standby, partition, &servers)
            && recovery.remedy != Remedy::Wait
        {
            recover_partition(&mut pair.standby, partition, &servers, recovery.remedy);
        }
    }
    pair.standby.wait_until_healthy();
    let ticket = start_promotion(&mut pair.standby);
    assert!(matches!(pair.standby.wait_for_client_call(ticket), Err(StandbyError::NoCut)));
    let ticket = pair.standby.start_client_call(1, async |client| {
        // `recover` sends this to each partition.
        record_key_loss(&client, [HOME].into_iter()).await?;
        ClusterRoles::fetch_roles(&client).await
    });
    assert!(!pair.standby.wait_for_client_call(ticket).unwrap().has_promotion_begun());

    pair.start_process();
    pair.replicate_transfer();
    pair.switch_over().unwrap();
    assert_eq!(read_balances(&mut pair.standby), [2; 2]);
}

#[test]
fn standby_without_a_process_is_not_current_while_commit_times_are_ahead() {
    let mut pair = ClusterPair::new();
    for offset_us in [3_600_000_000, 0] {
        for server in pair.source.list_servers() {
            pair.source.step_wall_clock(server, offset_us);
        }
        pair.run_for(2000);
    }
    pair.replicate_transfer();
    pair.kill_process();
    pair.run_for(3000);
    // The metrics date from the last turn, so each idle worker is woken, as a real server's are for them.
    pair.standby.list_servers().into_iter().for_each(|server| pair.standby.resume_server(server));
    pair.standby.run_for(to_millis(1));
    let workers = pair
        .standby
        .list_servers()
        .into_iter()
        .flat_map(|server| pair.standby.iterate_workers(server));
    let lag = workers.map(|worker| worker.get_metrics().standby_lag).max().unwrap();
    assert!((to_millis(2900)..to_millis(3500)).contains(&lag), "lag={lag:?}");
    assert!(matches!(pair.switch_over(), Err(StandbyError::NotCaughtUp(_))));
    pair.commit_transfer();
}
