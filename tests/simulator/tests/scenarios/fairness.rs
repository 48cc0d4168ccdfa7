//! Overload throttles the connections and partitions that cause it, and not the others.

use std::time::Duration;

use stampede_protocol::error::ErrorCode;
use stampede_protocol::id::PartitionId;
use stampede_protocol::{Row, Transaction};
use stampede_sim::{FAILOVER_LIMIT, Options, Simulation, WorkloadOptions};

use crate::support::{HOME, PARTICIPANT, create_cluster, create_deposit};

const MILLISECOND: Duration = Duration::from_millis(1);

/// Floods `flooded_count` partitions of one server from client 0, and writes to another of its
/// partitions from `probing_client`.
fn check_probe_latency(flooded_count: usize, probing_client: usize) {
    let mut options =
        Options { worker_counts: vec![1; 3], partition_count: 48, ..Options::new(4, 3) };
    options.cpu.commit_cost = Duration::from_micros(200);
    let mut simulation = Simulation::new(options);
    let server = simulation.find_primary(PartitionId(0));
    let mut partitions = simulation.list_partitions();
    partitions.retain(|&partition| simulation.find_primary(partition) == server);
    let create_write = |&partition| {
        let mut write = Transaction::new();
        write.put(("carts", &simulation.find_key(partition)), &Row::new());
        write
    };
    let writes: Vec<_> = partitions.iter().map(create_write).collect();
    simulation
        .call_planner(stampede_protocol::admin::PlannerRequest::SetBalancingPaused(true))
        .unwrap();

    let mut flood = writes[1..=flooded_count].iter().cycle();
    let mut tickets = Vec::new();
    let mut offer_load = |simulation: &mut Simulation| {
        tickets.extend(flood.by_ref().take(15).map(|write| simulation.start_transaction(0, write)));
        simulation.run_for(MILLISECOND);
    };
    (0..1000).for_each(|_| offer_load(&mut simulation));
    for _ in 0..20 {
        let start = simulation.get_time();
        let probe = simulation.start_transaction(probing_client, &writes[0]);
        while !simulation.has_reply(probe) {
            offer_load(&mut simulation);
        }
        // The probe's fetch takes two further turns of the saturated worker.
        assert!(
            simulation.get_time() - start < 130 * MILLISECOND,
            "{:?}",
            simulation.get_time() - start
        );
        assert_eq!(simulation.wait_for_transaction(probe).unwrap().attempt_count, 1);
    }
    let failures: Vec<_> = tickets
        .iter()
        .filter_map(|&ticket| simulation.wait_for_transaction(ticket).err())
        .collect();
    assert!(failures.len() > tickets.len() / 3, "the flood must exceed the capacity");
    assert!(failures.iter().all(|failure| failure.error.code == ErrorCode::Overloaded));
    simulation.audit();
}

#[test]
fn low_rate_connection_is_not_shed() {
    check_probe_latency(15, 1);
}

#[test]
fn cold_partition_is_not_shed() {
    check_probe_latency(1, 0);
}

/// Creates one partition whose workload exceeds what its replication window carries.
fn create_congested_cluster(congestion_bytes: u64) -> Simulation {
    let mut options = Options { partition_count: 1, ..Options::new(1, 3) };
    options.max_sync_latency = 10 * MILLISECOND;
    options.network.jitter = 5 * MILLISECOND;
    options.settings.log_segment_bytes = 200;
    options.settings.replication_window_bytes = 500;
    options.settings.congestion_bytes = congestion_bytes;
    options.settings.caught_up_bytes = 1000;
    let mut simulation = create_cluster(options);
    let workload = WorkloadOptions { max_burst_size: 6, max_concurrency: 32, ..Default::default() };
    simulation.start_workload(workload);
    simulation
}

/// With the same window as the other follower, it would stay the same distance behind.
#[test]
fn restarted_follower_rejoins_a_congested_partition() {
    let mut simulation = create_congested_cluster(4 << 10);
    let [_, follower, _] = simulation.get_members(PartitionId(0));
    simulation.kill_server(follower);
    simulation.run_for(Duration::from_secs(1));
    simulation.start_server(follower);
    let duration = simulation.wait_until_healthy();
    assert!(duration < Duration::from_secs(3), "the rejoin took {duration:?}");
    simulation.audit();
}

/// New requests keep the partition congested, so a shed one must retry often enough to get its turn.
#[test]
fn shed_request_does_not_starve_at_a_congested_partition() {
    let mut simulation = create_congested_cluster(2 << 10);
    let gap = simulation.measure_commit_gap(0, Duration::from_secs(20));
    let workers =
        simulation.list_servers().into_iter().flat_map(|id| simulation.iterate_workers(id));
    let shed_count: u64 = workers.map(|worker| worker.get_metrics().transactions.shed_count).sum();
    assert!(shed_count > 4000, "only {shed_count} requests were shed");
    assert!(gap <= FAILOVER_LIMIT, "a probe took {gap:?}");
    simulation.audit();
}

/// Transactions whose votes are slow fill the window of their home without any contention.
#[test]
fn slow_votes_do_not_starve_transactions_on_a_contended_partition() {
    let options = Options { worker_counts: vec![1; 3], partition_count: 3, ..Options::new(1, 3) };
    let mut simulation = create_cluster(options);
    let distant = PartitionId(2);
    let [slow, mut contended] =
        [distant, PARTICIPANT].map(|other| create_deposit(&simulation, &[HOME, HOME, other]));
    simulation.execute(0, &slow).unwrap();
    let [home, server] = [HOME, distant].map(|id| simulation.find_primary(id).unwrap());
    simulation.delay_link(home, server, 80 * MILLISECOND);
    contended.put(("carts", &simulation.find_key(PARTICIPANT)), &Row::new());
    let mut tickets = Vec::new();
    for step in 0..400 {
        (0..16).for_each(|_| _ = simulation.start_transaction(0, &slow));
        if step % 20 == 0 && step < 350 {
            tickets.extend([(); 2].map(|()| simulation.start_transaction(0, &contended)));
        }
        simulation.run_for(MILLISECOND);
    }
    tickets.retain(|&ticket| !simulation.has_reply(ticket));
    assert!(tickets.is_empty(), "{} transactions still wait", tickets.len());
}

#[test]
fn occasional_conflicts_at_a_distant_participant_defer_no_transaction() {
    let options = Options { worker_counts: vec![1; 3], partition_count: 3, ..Options::new(1, 3) };
    let mut simulation = create_cluster(options);
    let deposit = create_deposit(&simulation, &[HOME, HOME, PARTICIPANT]);
    simulation.execute(0, &deposit).unwrap();
    let [home, server] = [HOME, PARTICIPANT].map(|id| simulation.find_primary(id).unwrap());
    simulation.delay_link(server, home, 60 * MILLISECOND);
    for step in 0..600 {
        (0..16).for_each(|_| _ = simulation.start_transaction(0, &deposit));
        if step % 10 == 0 {
            let mut conflicting = deposit.clone();
            let sort_key = format!("{step}");
            conflicting.put(("carts", &simulation.find_key(PARTICIPANT), &sort_key), &Row::new());
            (0..2).for_each(|_| _ = simulation.start_transaction(0, &conflicting));
        }
        simulation.run_for(MILLISECOND);
    }
    let metrics = simulation.iterate_workers(server).map(|worker| worker.get_metrics());
    let wait_count: u64 = metrics.map(|metrics| metrics.transactions.wait_count).sum();
    assert!(wait_count >= 30, "only {wait_count} `Prepare`s have waited");
    assert_eq!(simulation.count_marks("task deferred"), 0);
}
