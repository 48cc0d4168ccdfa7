//! The balancer: a sale start, a shifting hot spot and a partition that is too hot.

use std::collections::BTreeSet;
use std::time::Duration;

use stampede_client::Target;
use stampede_protocol::Transaction;
use stampede_protocol::admin::spread::{plan_spread, plan_workers};
use stampede_protocol::admin::{PlannerRequest, ServerRequest};
use stampede_protocol::client::RequestBody;
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_sim::{Options, Simulation};

use crate::support::list_primaries;

/// With the CPU cost of [`create_cluster`], a worker serves about this many reads per second.
const WORKER_CAPACITY: u32 = 900;
/// The latency of a read on a worker that is not saturated.
const LATENCY_BOUND: Duration = Duration::from_millis(10);

pub fn create_options(server_count: usize, worker_count: u16) -> Options {
    let mut options = Options {
        partition_count: 24,
        worker_counts: vec![worker_count; server_count],
        ..Options::new(1, server_count)
    };
    options.cpu.commit_cost = Duration::from_millis(1);
    options
}

pub fn create_cluster(server_count: usize, worker_count: u16) -> Simulation {
    let mut simulation = Simulation::new(create_options(server_count, worker_count));
    simulation.run_for(Duration::from_millis(1500));
    simulation
}

/// Reads `partitions` in turn, open loop, at `load` times the capacity of one worker. Returns the
/// time from the start until the last read that exceeded [`LATENCY_BOUND`] was sent.
pub fn run_reads(
    simulation: &mut Simulation,
    partitions: &[PartitionId],
    load: f32,
    duration: Duration,
) -> Duration {
    let create_read = |&partition: &PartitionId| {
        let mut transaction = Transaction::new();
        transaction.get(("stock", &simulation.find_key(partition)));
        transaction
    };
    let reads: Vec<_> = partitions.iter().map(create_read).collect();
    let interval = Duration::from_secs(1).div_f32(load * WORKER_CAPACITY as f32);
    let (start, mut pending, mut slow_until) =
        (simulation.get_time(), std::collections::VecDeque::new(), Duration::ZERO);
    for read in reads.iter().cycle().take(duration.div_duration_f32(interval) as usize) {
        pending.push_back((simulation.start_transaction(0, read), simulation.get_time()));
        simulation.run_for(interval);
        while let Some(&(ticket, sent_at)) = pending.front()
            && simulation.get_time() - sent_at >= LATENCY_BOUND
        {
            pending.pop_front();
            if !simulation.has_reply(ticket) {
                slow_until = sent_at - start;
            }
        }
    }
    slow_until
}

fn list_partitions_except(simulation: &Simulation, primary: ServerId) -> Vec<PartitionId> {
    let partitions = simulation.list_partitions().into_iter();
    partitions.filter(|&partition| simulation.find_primary(partition) != Some(primary)).collect()
}

fn count_moves(simulation: &Simulation) -> u64 {
    let initial_count = u64::from(simulation.get_options().partition_count) + 1;
    simulation.count_marks("primary elected") - initial_count
}

#[test]
fn sale_start_is_spread_by_handovers_within_a_second() {
    let mut simulation = create_cluster(6, 1);
    let hot = &list_primaries(&simulation, ServerId(2))[..3];
    let slow_duration = run_reads(&mut simulation, hot, 1.3, Duration::from_secs(3));
    assert!(
        (Duration::from_millis(50)..Duration::from_secs(1)).contains(&slow_duration),
        "{slow_duration:?}"
    );
    assert!(
        BTreeSet::from_iter(hot.iter().map(|&partition| simulation.find_primary(partition))).len()
            > 1
    );
    assert_eq!(simulation.count_marks("joint configuration entered"), 0, "no data moves");
    let status = simulation.fetch_cluster_status();
    assert!(hot.contains(&status.hot_rows[0].partition), "{:?}", status.hot_rows);
}

#[test]
fn first_handover_ends_within_200_ms_of_a_sale_start() {
    let mut simulation = create_cluster(6, 1);
    let hot = list_primaries(&simulation, ServerId(2));
    run_reads(&mut simulation, &hot, 1.5, Duration::from_millis(200));
    assert_ne!(count_moves(&simulation), 0);
}

#[test]
fn sale_start_moves_no_partition_to_busy_servers_that_report_late() {
    let mut simulation = create_cluster(6, 1);
    let planner = simulation.find_primary(PartitionId::SYSTEM).unwrap();
    let overloaded = simulation.list_servers().into_iter().find(|&id| id != planner).unwrap();
    for server in simulation.list_servers().into_iter().filter(|&id| id != planner) {
        simulation.delay_link(planner, server, Duration::from_millis(30));
    }
    // One server has a load of 1.2 workers, and each other one of 0.9.
    let mut partitions = simulation.list_partitions().repeat(3);
    partitions.extend(list_primaries(&simulation, overloaded));
    run_reads(&mut simulation, &partitions, 5.7, Duration::from_millis(500));
    assert_eq!(count_moves(&simulation), 0);
}

#[test]
fn sale_on_spread_partitions_is_never_slow_and_needs_no_move() {
    let mut simulation = create_cluster(6, 1);
    simulation.call_planner(PlannerRequest::SetBalancingPaused(true)).unwrap();
    let hot: Vec<_> = (0..6).map(PartitionId).collect();
    hot.iter().for_each(|&partition| simulation.move_copies(partition, &[1, 2, 3].map(ServerId)));
    simulation.run_for(Duration::from_secs(1));
    let weights = hot.iter().map(|&partition| (partition, 1.0)).collect();
    let moves = plan_spread(&simulation.fetch_cluster_status(), &weights);
    assert_eq!(moves.iter().filter(|step| step.is_copy).count(), 3, "{moves:?}");
    moves.iter().for_each(|step| simulation.migrate(step.partition, step.to));
    simulation.call_planner(PlannerRequest::SetBalancingPaused(false)).unwrap();
    simulation.run_for(Duration::from_secs(1));
    assert_eq!(plan_spread(&simulation.fetch_cluster_status(), &weights), []);
    assert_eq!(run_reads(&mut simulation, &hot, 4.5, Duration::from_secs(1)), Duration::ZERO);
}

#[test]
fn spread_gives_each_worker_one_partition_whatever_their_default_workers() {
    for ids in [[0, 1, 2, 3, 4, 5], [0, 3, 6, 9, 12, 13]] {
        let (mut simulation, hot) = (create_cluster(3, 2), ids.map(PartitionId));
        simulation.call_planner(PlannerRequest::SetBalancingPaused(true)).unwrap();
        let weights = hot.iter().map(|&partition| (partition, 1.0)).collect();
        let moves = plan_spread(&simulation.fetch_cluster_status(), &weights);
        moves.iter().for_each(|step| simulation.migrate(step.partition, step.to));
        for (server, mut assignment) in plan_workers(&simulation.fetch_cluster_status(), &weights) {
            // An unknown worker and an unknown partition.
            assignment.extend([(PartitionId(23), 2), (PartitionId(24), 0)]);
            let request = RequestBody::Server(ServerRequest::AssignWorkers(assignment));
            simulation.call(Target::Server(server), &request).unwrap();
        }
        // A partition that moves for load returns to its default worker after 30 s.
        simulation.run_for(Duration::from_secs(35));
        let servers = simulation.list_servers().into_iter();
        let workers = servers.flat_map(|server| simulation.iterate_workers(server));
        let counts = Vec::from_iter(workers.map(|worker| {
            let primaries = worker.iterate_replicas().filter(|replica| replica.is_primary());
            primaries.filter(|replica| hot.contains(&replica.get_partition())).count()
        }));
        assert_eq!(counts, [1; 6], "partitions {ids:?}");
    }
}

#[test]
fn sale_start_is_spread_by_migrations_if_the_followers_are_busy() {
    let mut simulation = create_cluster(6, 1);
    simulation.call_planner(PlannerRequest::SetBalancingPaused(true)).unwrap();
    let hot: Vec<_> = (0..6).map(PartitionId).collect();
    let mut busy_servers = [1, 2, 3].map(ServerId);
    for &partition in &hot {
        simulation.move_copies(partition, &busy_servers);
        busy_servers.rotate_left(1);
    }
    simulation.run_for(Duration::from_secs(10));
    simulation.call_planner(PlannerRequest::SetBalancingPaused(false)).unwrap();
    let slow_duration = run_reads(&mut simulation, &hot, 3.3, Duration::from_secs(4));
    assert!(slow_duration < Duration::from_secs(2), "{slow_duration:?}");
    assert!(
        BTreeSet::from_iter(hot.iter().map(|&partition| simulation.find_primary(partition))).len()
            > 3
    );
}

#[test]
fn hot_partitions_spread_over_the_workers_first_and_return_when_cold() {
    let mut simulation = create_cluster(3, 4);
    let hot = &list_primaries(&simulation, ServerId(2))[..2];
    simulation.run_for(Duration::from_secs(30));
    let slow_duration = run_reads(&mut simulation, hot, 1.3, Duration::from_secs(3));
    assert!(slow_duration < Duration::from_secs(1), "{slow_duration:?}");
    assert_eq!(
        (simulation.count_marks("partition moved between workers"), count_moves(&simulation)),
        (1, 0)
    );
    simulation.run_for(Duration::from_secs(32));
    assert_eq!(simulation.count_marks("partition moved between workers"), 2);
}

#[test]
fn worker_with_a_hot_partition_gives_up_its_cold_ones() {
    let mut options =
        Options { partition_count: 192, worker_counts: vec![1; 3], ..Options::new(1, 3) };
    options.cpu.commit_cost = Duration::from_millis(1);
    let mut simulation = Simulation::new(options);
    simulation.run_for(Duration::from_millis(1500));
    // The hot partition takes two thirds of a worker, and the cold ones half of each.
    let hot = list_primaries(&simulation, ServerId(2))[0];
    let mix: Vec<_> = (0..96)
        .flat_map(|index| [PartitionId(2 * index), hot, PartitionId(2 * index + 1)])
        .collect();
    let slow_duration = run_reads(&mut simulation, &mix, 2.1, Duration::from_secs(10));
    assert!(
        (Duration::from_millis(50)..Duration::from_secs(7)).contains(&slow_duration),
        "{slow_duration:?}"
    );
    let hot_server = simulation.find_primary(hot).unwrap();
    assert!(list_primaries(&simulation, hot_server).len() < 40);
    let move_count = count_moves(&simulation);
    let slow_duration = run_reads(&mut simulation, &mix, 2.1, Duration::from_secs(15));
    assert_eq!((slow_duration, count_moves(&simulation)), (Duration::ZERO, move_count));
}

#[test]
fn moves_for_load_are_undone_only_after_the_load_has_ended() {
    let mut simulation = create_cluster(6, 1);
    let (server, hot) = (ServerId(2), list_primaries(&simulation, ServerId(2)));
    run_reads(&mut simulation, &hot, 1.3, Duration::from_secs(3));
    assert!(list_primaries(&simulation, server).len() <= 2);
    let election_count = simulation.count_marks("primary elected");
    run_reads(&mut simulation, &hot, 0.6, Duration::from_secs(75));
    assert_eq!(simulation.count_marks("primary elected"), election_count);
    simulation.run_for(Duration::from_secs(75));
    assert!(list_primaries(&simulation, server).len() >= 3);
}

#[test]
fn shifting_hot_spot_causes_a_bounded_number_of_moves() {
    let mut simulation = create_cluster(4, 1);
    let hot_spots = [1, 2, 3].map(|server| list_primaries(&simulation, ServerId(server)));
    let shift_count = 9;
    for hot_spot in hot_spots.iter().cycle().take(shift_count) {
        run_reads(&mut simulation, &hot_spot[..3], 1.3, Duration::from_secs(2));
    }
    // Each of the three hot spots is spread once, and stays spread.
    assert!((3..=9).contains(&count_moves(&simulation)), "{} moves", count_moves(&simulation));
}

#[test]
fn partition_that_is_too_hot_for_any_server_stays() {
    let mut simulation = create_cluster(4, 2);
    run_reads(&mut simulation, &[PartitionId(0)], 1.2, Duration::from_secs(5));
    assert_eq!(
        (simulation.count_marks("partition moved between workers"), count_moves(&simulation)),
        (0, 0)
    );
}

#[test]
fn paused_balancer_and_pinned_partitions_stay() {
    let mut simulation = create_cluster(4, 1);
    let hot = &list_primaries(&simulation, ServerId(2))[..2];
    simulation.call_planner(PlannerRequest::SetBalancingPaused(true)).unwrap();
    let saturate_worker = |simulation: &mut Simulation| {
        let slow_duration = run_reads(simulation, hot, 1.3, Duration::from_secs(1));
        assert!(slow_duration > Duration::from_millis(900), "{slow_duration:?}");
    };
    saturate_worker(&mut simulation);
    for &partition in hot {
        simulation.call_planner(PlannerRequest::SetPinned(partition, true)).unwrap();
    }
    simulation.call_planner(PlannerRequest::SetBalancingPaused(false)).unwrap();
    saturate_worker(&mut simulation);
    assert_eq!(count_moves(&simulation), 0);

    simulation.call_planner(PlannerRequest::SetPinned(hot[1], false)).unwrap();
    run_reads(&mut simulation, hot, 1.3, Duration::from_secs(2));
    assert_eq!((simulation.find_primary(hot[0]), count_moves(&simulation)), (Some(ServerId(2)), 1));
}

/// Calls `run_step` `step_count` times. Returns how often the primary of each partition changed.
fn count_primary_changes(
    simulation: &mut Simulation,
    step_count: usize,
    run_step: impl Fn(&mut Simulation),
) -> Vec<usize> {
    let partitions = simulation.list_partitions();
    let mut histories = vec![Vec::new(); partitions.len()];
    for _ in 0..step_count {
        for (history, &partition) in histories.iter_mut().zip(&partitions) {
            history.extend(simulation.find_primary(partition));
            history.dedup();
        }
        run_step(simulation);
    }
    histories.iter().map(|history| history.len() - 1).collect()
}

#[test]
fn no_primary_moves_twice_when_servers_join() {
    let options = Options { partition_count: 256, worker_counts: vec![1; 3], ..Options::new(1, 3) };
    let mut simulation = Simulation::new(options);
    (0..3).for_each(|_| _ = simulation.add_server(1));
    let run_step = |simulation: &mut Simulation| simulation.run_for(Duration::from_millis(10));
    assert_eq!(count_primary_changes(&mut simulation, 1000, run_step).iter().max(), Some(&1));
    let copy_count = simulation.count_marks("joint configuration entered");
    assert!(copy_count <= 390, "{copy_count} of 771 copies moved");
    for server in simulation.list_servers() {
        let primary_count = list_primaries(&simulation, server).len();
        assert!((38..=47).contains(&primary_count), "server {server}: {primary_count} primaries");
    }
}

/// An expected failure: see docs/known-issues.md.
#[test]
#[should_panic(expected = "the copysets have widened")]
fn growth_keeps_the_scatter_width() {
    let options = Options {
        partition_count: 256,
        zone_count: 3,
        scatter_width: 4,
        worker_counts: vec![1; 6],
        ..Options::new(1, 6)
    };
    let mut simulation = Simulation::new(options);
    (0..15).for_each(|_| _ = simulation.add_server(1));
    simulation.run_for(Duration::from_secs(10));
    for server in simulation.list_servers() {
        let copysets =
            simulation.list_partitions().into_iter().map(|id| simulation.get_members(id));
        let peer_count =
            BTreeSet::from_iter(copysets.filter(|members| members.contains(&server)).flatten())
                .len()
                - 1;
        assert!(
            peer_count <= 8,
            "the copysets have widened: server {server} has {peer_count} peers"
        );
    }
}

#[test]
fn joining_servers_pass_no_copies_to_each_other() {
    for seed in 1..=40 {
        let options =
            Options { partition_count: 256, worker_counts: vec![1; 3], ..Options::new(seed, 3) };
        let mut simulation = Simulation::new(options);
        (0..3).for_each(|_| _ = simulation.add_server(1));
        simulation.run_for(Duration::from_secs(2));
        let copy_count = simulation.count_marks("joint configuration entered");
        assert!((370..=390).contains(&copy_count), "seed {seed}: {copy_count} of 771 copies moved");
    }
}

#[test]
fn sale_start_moves_no_partition_twice() {
    let mut simulation = create_cluster(6, 1);
    let hot = list_primaries(&simulation, ServerId(2));
    let run_step = |simulation: &mut Simulation| {
        _ = run_reads(simulation, &hot, 2.0, Duration::from_millis(20))
    };
    assert_eq!(count_primary_changes(&mut simulation, 200, run_step).iter().max(), Some(&1));
    assert_eq!(run_reads(&mut simulation, &hot, 2.0, Duration::from_secs(1)), Duration::ZERO);
}

#[test]
fn preempted_workers_with_ordinary_load_keep_their_partitions() {
    let mut simulation = create_cluster(6, 1);
    let partitions = list_partitions_except(&simulation, ServerId(6));
    run_reads(&mut simulation, &partitions, 3.0, Duration::from_secs(2));
    for step in 0..100 {
        simulation.stall_worker(ServerId(1 + step / 20), 0, Duration::from_millis(30));
        run_reads(&mut simulation, &partitions, 3.0, Duration::from_millis(80));
    }
    assert_eq!(count_moves(&simulation), 0);
}

#[test]
fn slow_commits_move_partitions_before_requests_queue() {
    let mut simulation = create_cluster(6, 1);
    let hot = list_primaries(&simulation, ServerId(2));
    for peer in simulation.list_servers() {
        // A read crosses this link twice: for its fetch, and for its round.
        simulation.delay_link(ServerId(2), peer, Duration::from_micros(1500));
    }
    let slow_duration = run_reads(&mut simulation, &hot, 0.96, Duration::from_secs(3));
    assert_eq!(slow_duration, Duration::ZERO);
    assert!(list_primaries(&simulation, ServerId(2)).len() <= 2);
}

#[test]
fn saturated_majority_uses_the_idle_server() {
    let mut simulation = create_cluster(3, 1);
    let partitions = list_partitions_except(&simulation, ServerId(3));
    let slow_duration = run_reads(&mut simulation, &partitions, 2.3, Duration::from_secs(4));
    assert!(slow_duration < Duration::from_secs(2), "{slow_duration:?}");
}
