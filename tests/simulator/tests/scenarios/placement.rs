//! Joining, repair, drain, evenness, the status and the client generation.

mod capacity;
mod failed_links;
mod headroom;
mod manual_placement;
mod probes;
mod problems;
mod readiness;
mod removed_servers;
mod shutdown;

use std::collections::BTreeSet;
use std::time::Duration;

use stampede_client::{ErrorCode, Target};
use stampede_protocol::admin::layout::plan_cluster;
use stampede_protocol::admin::status::{PartitionState, ServerState};
use stampede_protocol::admin::{PlannerRequest, ServerRequest};
use stampede_protocol::client::RequestBody;
use stampede_protocol::handshake::ServerIdentity;
use stampede_protocol::id::{ClientGeneration, ClusterId, PartitionId, ServerId};
use stampede_protocol::routing::ClusterInfo;
use stampede_protocol::{Row, Transaction};
use stampede_sim::{Options, Simulation, WorkloadOptions};
use stampede_worker::Resources;

use crate::support::HOME;

fn create_cluster(server_count: usize, zone_count: u32, partition_count: u16) -> Simulation {
    let mut simulation =
        Simulation::new(Options { zone_count, partition_count, ..Options::new(1, server_count) });
    simulation.start_workload(WorkloadOptions {
        interval: Duration::from_millis(50),
        ..Default::default()
    });
    simulation
}

/// Returns the number of primaries and of copies on `server`, over the data partitions.
fn count_replicas(simulation: &Simulation, server: ServerId) -> (usize, usize) {
    let replicas = simulation.iterate_workers(server).flat_map(|worker| worker.iterate_replicas());
    let copies: Vec<_> = replicas
        .filter(|replica| replica.has_copy() && replica.get_partition() != PartitionId::SYSTEM)
        .collect();
    (copies.iter().filter(|replica| replica.is_primary()).count(), copies.len())
}

fn count_zones(simulation: &Simulation, partition: PartitionId) -> usize {
    let get_zone = |server| {
        &simulation.iterate_workers(server).next().unwrap().get_environment().view.info.zone
    };
    BTreeSet::from(simulation.get_members(partition).map(get_zone)).len()
}

fn list_generations(simulation: &Simulation) -> Vec<Option<ClientGeneration>> {
    let workers =
        simulation.list_servers().into_iter().flat_map(|server| simulation.iterate_workers(server));
    workers.map(|worker| worker.get_environment().view.client_generation).collect()
}

#[test]
fn every_server_learns_the_winners_of_the_first_elections() {
    for seed in 0..8 {
        let options = Options { partition_count: 24, ..Options::new(seed, 6) };
        let mut simulation = Simulation::new(options);
        simulation.run_for(Duration::from_secs(2));
        for partition in simulation.list_partitions() {
            let primary = simulation.find_primary(partition);
            let epoch = simulation.get_replica_status(primary.unwrap(), partition).unwrap().epoch;
            let servers = simulation.list_servers().into_iter();
            for worker in servers.flat_map(|server| simulation.iterate_workers(server)) {
                let route = worker.get_routing().get_route(partition).unwrap();
                assert_eq!((route.version.epoch, route.primary), (epoch, primary), "seed {seed}");
            }
        }
    }
}

#[test]
fn new_cluster_makes_no_move() {
    for (server_count, zone_count, partition_count) in
        [(3, 1, 8), (4, 3, 64), (5, 1, 1), (7, 2, 50), (10, 3, 12)]
    {
        let mut simulation = create_cluster(server_count, zone_count, partition_count);
        simulation.run_for(Duration::from_secs(4));
        let election_count = simulation.count_marks("primary elected");
        assert_eq!(election_count, u64::from(partition_count) + 1, "{server_count} servers");
        assert_eq!(
            simulation.count_marks("joint configuration entered"),
            0,
            "{server_count} servers"
        );
        assert!(simulation.fetch_cluster_status().is_healthy());
    }
}

/// Between two reports, a server must not count as lost and take its zone along.
#[test]
fn repair_delay_below_the_report_period_causes_no_repeated_moves() {
    let mut options = Options { zone_count: 3, partition_count: 1, ..Options::new(1, 4) };
    options.settings.repair_delay = Duration::from_millis(100);
    let mut simulation = Simulation::new(options);
    // Server 1, in the same zone, is then left without a copy, and evenness would give it one.
    for partition in PartitionId::iterate_all(1) {
        simulation.migrate(partition, ServerId(4));
    }
    simulation.run_for(Duration::from_millis(500));
    // Its reports now arrive at other times than those of the other zones.
    simulation.restart_server(ServerId(2));
    simulation.wait_until_healthy();
    let move_count = simulation.count_marks("joint configuration entered");
    simulation.run_for(Duration::from_secs(10));
    assert_eq!(simulation.count_marks("joint configuration entered"), move_count);
}

#[test]
fn plan_is_refused_over_an_existing_cluster_and_after_a_restart() {
    let mut simulation = create_cluster(3, 1, 4);
    let get_identity = |server| simulation.iterate_workers(server).next().unwrap().get_identity();
    let cluster = get_identity(ServerId(1)).cluster.unwrap();
    let servers = simulation.list_servers().into_iter();
    let identities: Vec<_> =
        servers.map(|server| ServerIdentity { cluster: None, ..get_identity(server) }).collect();
    let send_plan = |simulation: &mut Simulation, cluster| {
        let request = ServerRequest::Initialize(plan_cluster(cluster, &identities, 2).unwrap());
        simulation.call(Target::Server(ServerId(1)), &RequestBody::Server(request)).map(drop)
    };
    simulation.run_for(Duration::from_millis(300));

    let error =
        send_plan(&mut simulation, ClusterInfo { id: ClusterId(1), ..cluster }).unwrap_err();
    assert!(error.message.contains("already belongs to cluster"), "{error}");
    send_plan(&mut simulation, cluster).expect("a repeated plan changes nothing");
    simulation.damage_disk(ServerId(1), stampede_sim::DiskDamage::Erase);
    simulation.start_server(ServerId(1));
    simulation.run_for(Duration::from_millis(500));
    let error = send_plan(&mut simulation, cluster).unwrap_err();
    assert!(error.message.contains("does not name incarnation"), "{error}");
    simulation.audit();
}

#[test]
fn restarted_server_rejoins_without_a_repair_and_gets_its_primaries_back() {
    let mut simulation = create_cluster(4, 1, 32);
    simulation.run_for(Duration::from_millis(500));
    let count_all = |simulation: &Simulation| {
        Vec::from_iter(
            simulation.list_servers().into_iter().map(|server| count_replicas(simulation, server)),
        )
    };
    let initial_counts = count_all(&simulation);
    for server in simulation.list_servers() {
        simulation.kill_server(server);
        simulation.run_for(Duration::from_millis(1500));
        let status = simulation.fetch_cluster_status();
        assert_eq!(status.servers[server.0 as usize - 1].state, ServerState::Down);
        let degraded =
            status.partitions.iter().find(|partition| partition.state == PartitionState::Degraded);
        assert_eq!(degraded.unwrap().reason, Some(format!("server {server} is down")));
        simulation.start_server(server);
        simulation.wait_until_healthy();
    }
    let duration = simulation
        .wait_until("the primaries return", |simulation| count_all(simulation) == initial_counts);
    assert!(duration < Duration::from_secs(6), "{duration:?}");
    simulation.audit();
}

#[test]
fn lost_server_is_repaired_within_its_zone_and_then_removed() {
    let mut simulation = create_cluster(9, 3, 48);
    let lost = simulation.find_primary(PartitionId::SYSTEM).unwrap();
    simulation.run_for(Duration::from_millis(500));
    simulation.cut_power(lost);
    let error = simulation.call_planner(PlannerRequest::RemoveServer(lost)).unwrap_err();
    assert!(error.message.contains("drain it first"), "{error}");
    let duration = simulation.wait_until_healthy();
    assert!(
        duration < simulation.get_options().settings.repair_delay + Duration::from_secs(2),
        "{duration:?}"
    );
    assert!(
        simulation
            .list_partitions()
            .into_iter()
            .all(|partition| count_zones(&simulation, partition) == 3)
    );

    simulation.run_for(Duration::from_millis(100));
    simulation.call_planner(PlannerRequest::RemoveServer(lost)).unwrap();
    simulation.wait_until("every table forgets the server", |simulation| {
        let mut workers = simulation
            .list_servers()
            .into_iter()
            .flat_map(|server| simulation.iterate_workers(server));
        workers.all(|worker| !worker.get_routing().servers.contains_key(&lost))
    });
    simulation.audit();
}

#[test]
fn copies_leave_a_lost_zone_and_return_with_it() {
    let mut simulation = create_cluster(6, 3, 12);
    let zone = [ServerId(3), ServerId(6)];
    zone.into_iter().for_each(|server| simulation.cut_power(server));
    simulation.run_for(Duration::from_secs(1));
    simulation.wait_until_healthy();
    assert!(
        simulation
            .list_partitions()
            .into_iter()
            .all(|partition| count_zones(&simulation, partition) == 2)
    );
    zone.into_iter().for_each(|server| simulation.start_server(server));
    simulation.wait_until("every partition spans three zones", |simulation| {
        simulation.is_healthy()
            && simulation
                .list_partitions()
                .into_iter()
                .all(|partition| count_zones(simulation, partition) == 3)
    });
    simulation.audit();
}

#[test]
fn planner_that_is_cut_off_from_a_server_does_not_replace_it() {
    let mut simulation = create_cluster(5, 1, 4);
    let server = simulation.find_spare_server(PartitionId::SYSTEM);
    let counts = count_replicas(&simulation, server);
    simulation.set_filter(move |message| match message.partition {
        PartitionId::SYSTEM if message.source == server.into() => stampede_sim::Verdict::Drop,
        _ => stampede_sim::Verdict::Deliver,
    });
    simulation.run_for(Duration::from_secs(13));
    assert_eq!(count_replicas(&simulation, server), counts);
    simulation.audit();
}

#[test]
fn joining_server_is_filled_and_drained_server_is_emptied() {
    let mut simulation = create_cluster(3, 1, 64);
    let error =
        simulation.call_planner(PlannerRequest::SetDraining(ServerId(1), true)).unwrap_err();
    assert_eq!(error.code, ErrorCode::InvalidRequest, "{error}");

    let added = simulation.add_server(2);
    let gap = simulation.measure_commit_gap(0, Duration::from_millis(1600));
    assert!(gap < Duration::from_millis(50), "{gap:?}");
    simulation.run_for(Duration::from_secs(3));
    for server in simulation.list_servers() {
        let (primary_count, copy_count) = count_replicas(&simulation, server);
        assert!((14..=18).contains(&primary_count), "server {server}: {primary_count} primaries");
        assert!((45..=51).contains(&copy_count), "server {server}: {copy_count} copies");
    }

    let drained = simulation.find_primary(PartitionId::SYSTEM).unwrap();
    simulation.call_planner(PlannerRequest::SetDraining(drained, true)).unwrap();
    let gap = simulation.measure_commit_gap(0, Duration::from_millis(500));
    assert!(gap < Duration::from_millis(50), "{gap:?}");
    simulation.run_for(Duration::from_secs(2));
    assert_eq!(
        simulation.fetch_cluster_status().servers[drained.0 as usize - 1].state,
        ServerState::Drained
    );
    assert_eq!(
        (count_replicas(&simulation, drained).1, count_replicas(&simulation, added).1),
        (0, 64)
    );

    simulation.call_planner(PlannerRequest::SetDraining(drained, false)).unwrap();
    simulation.wait_until("the server is filled again", |simulation| {
        count_replicas(simulation, drained).1 >= 45
    });
    simulation.audit();
}

#[test]
fn server_at_its_memory_limit_gives_up_a_large_copy() {
    let mut simulation = create_cluster(4, 1, 4);
    let [_, full, _] = simulation.get_members(PartitionId(0));
    let initial_members = Vec::from_iter(
        simulation.list_partitions().into_iter().map(|id| (id, simulation.get_members(id))),
    );
    simulation.load_rows(PartitionId(0), 40, 100_000);
    simulation.set_out_of_memory(full, true);
    // A move of the only large partition would just fill another server as much.
    simulation.run_for(Duration::from_secs(2));
    assert!(simulation.get_members(PartitionId(0)).contains(&full));

    // That server has given small copies away. It recovers, gets them back, and is then full a second time.
    simulation.set_out_of_memory(full, false);
    simulation.call_planner(PlannerRequest::SetBalancingPaused(true)).unwrap();
    simulation.run_for(Duration::from_secs(2));
    for (partition, [primary, first, second]) in initial_members {
        if [primary, first, second].contains(&full)
            && !simulation.get_members(partition).contains(&full)
        {
            simulation.move_copies(partition, &[first, second, primary]);
        }
        simulation.load_rows(partition, 40, 100_000);
    }
    let added = simulation.add_server(1);
    simulation.run_for(Duration::from_secs(2));
    let copy_count = count_replicas(&simulation, full).1;
    simulation.set_out_of_memory(full, true);
    simulation.run_for(Duration::from_millis(1500));
    simulation.call_planner(PlannerRequest::SetBalancingPaused(false)).unwrap();
    simulation.wait_until("a copy moves", |simulation| {
        count_replicas(simulation, full).1 < copy_count && count_replicas(simulation, added).1 > 0
    });
    simulation.audit();
}

#[test]
fn client_generation_advances_everywhere_and_survives_a_power_cut_without_the_planner() {
    let mut options = Options::new(1, 6);
    options.settings.client_generation_period = Duration::from_secs(1);
    options.worker_counts[5] = 3;
    let mut simulation = Simulation::new(options);
    let worker = simulation.iterate_workers(simulation.list_servers()[0]).next().unwrap();
    let first = ClientGeneration::from_cluster(worker.get_identity().cluster.unwrap().id).0;
    simulation.run_for(Duration::from_millis(5500));
    let oldest = list_generations(&simulation).into_iter().min().unwrap();
    assert!(
        (Some(ClientGeneration(first + 3))..=Some(ClientGeneration(first + 5))).contains(&oldest),
        "{oldest:?}"
    );

    let system_members = simulation.get_members(PartitionId::SYSTEM);
    // It is the fourth member of the sequencer that restarts.
    let [.., survivor] = system_members;
    let others =
        simulation.list_servers().into_iter().filter(|server| !system_members.contains(server));
    let others: Vec<_> = others.collect();
    simulation.call_planner(PlannerRequest::SetBalancingPaused(true)).unwrap();
    simulation.move_copies(PartitionId(0), &others);
    simulation.run_for(Duration::from_millis(1100));
    simulation.list_servers().into_iter().for_each(|server| simulation.cut_power(server));
    others.iter().chain([&survivor]).for_each(|&server| simulation.start_server(server));
    assert!(list_generations(&simulation).into_iter().all(|generation| generation >= oldest));

    let client_index = simulation.add_client(&others);
    let mut transaction = Transaction::new();
    transaction.put(("orders", &simulation.find_key(PartitionId(0))), &Row::new());
    simulation.execute(client_index, &transaction).expect("writes need no planner");
    simulation.audit();
}

#[test]
fn copy_goes_only_to_a_server_with_room_for_it() {
    let mut options = Options { partition_count: 4, ..Options::new(1, 4) };
    options.settings.memory_limit_bytes = 4 << 20;
    options.settings.repair_delay = Duration::from_secs(2);
    let mut simulation = Simulation::new(options);
    let (partition, target) = (PartitionId(0), simulation.find_spare_server(PartitionId(0)));
    let is_on_target = |&other: &PartitionId| simulation.get_members(other).contains(&target);
    let other = simulation.list_partitions().into_iter().find(is_on_target).unwrap();
    // The target holds 2 MB, and 2 MB more would exceed its share of the limit.
    [partition, other].into_iter().for_each(|id| simulation.load_rows(id, 200, 10_000));
    simulation.run_for(Duration::from_millis(1100));
    let error = simulation.call_planner(PlannerRequest::Migrate { partition, target }).unwrap_err();
    assert!(error.message.contains("has no room"), "{error}");

    let lost = simulation.find_spare_server(other);
    simulation.cut_power(lost);
    simulation.run_for(Duration::from_secs(5));
    assert!(simulation.get_members(partition).contains(&lost));
    let added = simulation.add_server(1);
    simulation.wait_until_healthy();
    assert!(simulation.get_members(partition).contains(&added));
}

/// Returns a cluster with 2 MB in `HOME`, and the only server that can take a copy of it.
fn create_cluster_to_repair() -> (Simulation, ServerId) {
    let mut options = Options { partition_count: 1, ..Options::new(1, 4) };
    options.settings.memory_limit_bytes = 100 << 20;
    options.settings.repair_delay = Duration::from_secs(1);
    let mut simulation = Simulation::new(options);
    simulation.call_planner(PlannerRequest::SetBalancingPaused(true)).unwrap();
    simulation.load_rows(HOME, 20, 100_000);
    let target = simulation.find_spare_server(HOME);
    (simulation, target)
}

#[test]
fn repair_waits_for_disk_space_and_for_memory_that_is_not_data() {
    for (resources, expected_limit) in [
        (Resources { max_disk_data_bytes: 2 << 20, ..Resources::default() }, "disk limit"),
        (Resources { resident_bytes: 98 << 20, ..Resources::default() }, "memory limit"),
    ] {
        let (mut simulation, target) = create_cluster_to_repair();
        simulation.set_resources(target, resources);
        simulation.cut_power(simulation.get_members(HOME)[2]);
        simulation.run_for(Duration::from_secs(4));
        assert!(!simulation.get_members(HOME).contains(&target));
        let request = PlannerRequest::Migrate { partition: HOME, target };
        let error = simulation.call_planner(request).unwrap_err();
        assert!(error.message.contains(expected_limit), "{error}");

        simulation.set_resources(target, Resources::default());
        simulation.wait_until_healthy();
        assert!(simulation.get_members(HOME).contains(&target));
    }
}

#[test]
fn repair_is_cancelled_when_its_target_reaches_a_limit() {
    let (mut simulation, target) = create_cluster_to_repair();
    let [primary, follower, lost] = simulation.get_members(HOME);
    for source in [primary, follower] {
        simulation.throttle_link(source, target, 500_000);
    }
    simulation.cut_power(lost);
    simulation.run_for(Duration::from_secs(2));
    assert!(simulation.fetch_cluster_status().migrations.iter().any(|step| step.partition == HOME));
    simulation.set_out_of_memory(target, true);
    simulation.run_for(Duration::from_secs(8));
    assert!(!simulation.get_replica(target, HOME).unwrap().0.has_copy());

    simulation.set_out_of_memory(target, false);
    simulation.wait_until_healthy();
}
