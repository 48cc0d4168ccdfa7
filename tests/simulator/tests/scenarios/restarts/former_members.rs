//! Former members of a partition return with old disks (P1, P2, R5, R6, R36).

use stampede_protocol::admin::PlannerRequest;
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::peer::PeerMessage;
use stampede_protocol::replication::ReplicationMessage;
use stampede_sim::{Body, DiskDamage, DiskSnapshot, FAILOVER_LIMIT, Options, Simulation, Verdict};
use stampede_worker::{Replica, Worker};

use crate::support::*;

mod rival_groups;
mod shared_servers;

/// A cluster of six whose only data partition and system partition have moved from `former_members` to
/// `members`. The first former member is down, and has missed that.
struct MovedPartition {
    simulation: Simulation,
    members: [ServerId; 3],
    former_members: [ServerId; 3],
    /// The disks of the other two former members, from before their membership.
    disks_with_tombstones: [DiskSnapshot; 2],
    /// The same disks during their membership.
    disks_with_copies: [DiskSnapshot; 2],
}

impl MovedPartition {
    fn new(seed: u64) -> Self {
        let mut simulation =
            create_cluster(Options { partition_count: 1, ..Options::new(seed, 6) });
        let members = simulation.get_members(HOME);
        move_partitions(&mut simulation, members);
        let mut others = simulation.list_servers();
        others.retain(|server| !members.contains(server));
        let former_members @ [crashed, first, second] = others.try_into().unwrap();
        let disks_with_tombstones = [first, second].map(|server| simulation.snapshot_disk(server));
        move_partitions(&mut simulation, former_members);
        let disks_with_copies = [first, second].map(|server| simulation.snapshot_disk(server));
        simulation.kill_server(crashed);
        simulation.wait_until_healthy();
        simulation.run_for(FAILOVER_LIMIT);
        move_partitions(&mut simulation, members);
        simulation.execute(0, &create_deposit(&simulation, &[HOME])).unwrap();
        Self { simulation, members, former_members, disks_with_tombstones, disks_with_copies }
    }

    /// Starts all three former members at once, two of them from `old_disks`.
    fn start_former_members(&mut self, old_disks: [DiskSnapshot; 2]) {
        for (&server, old_disk) in self.former_members[1..].iter().zip(old_disks) {
            self.simulation.damage_disk(server, DiskDamage::RollBack(old_disk));
        }
        self.former_members.into_iter().for_each(|server| self.simulation.start_server(server));
    }

    fn disconnect_groups(&mut self) {
        for server in self.former_members {
            self.members.into_iter().for_each(|member| self.simulation.disconnect(server, member));
        }
    }

    /// Returns whether a former member becomes a primary within a few seconds.
    fn wait_for_second_primary(&mut self) -> bool {
        self.simulation.run_until(5 * FAILOVER_LIMIT, |simulation| {
            let workers = self.former_members.iter().flat_map(|&id| simulation.iterate_workers(id));
            workers.flat_map(Worker::iterate_replicas).any(Replica::is_primary)
        })
    }

    #[track_caller]
    fn assert_single_group(mut self) {
        assert!(!self.wait_for_second_primary(), "{}", self.simulation.describe_cluster());
        self.simulation.audit();
        let row = self.simulation.read_row((TABLE, &self.simulation.find_key(HOME))).unwrap();
        assert_eq!(row.get_integer(FIELD), Some(1));
    }
}

/// Moves both partitions to `servers`, and waits until every cluster record has that route.
fn move_partitions(simulation: &mut Simulation, servers: [ServerId; 3]) {
    [HOME, PartitionId::SYSTEM].into_iter().for_each(|id| simulation.move_copies(id, &servers));
    simulation.run_for(3 * FAILOVER_LIMIT);
}

#[test]
fn old_tombstones_elect_no_second_primary_although_no_member_is_reachable() {
    let mut moved = MovedPartition::new(1);
    moved.disconnect_groups();
    moved.start_former_members(moved.disks_with_tombstones.clone());
    moved.assert_single_group();
}

#[test]
fn old_copies_elect_no_second_primary_while_one_member_is_reachable() {
    for seed in 0..3 {
        let mut moved = MovedPartition::new(seed);
        let reachable = moved.members[seed as usize];
        for member in moved.members.into_iter().filter(|&member| member != reachable) {
            for server in moved.former_members {
                moved.simulation.disconnect(server, member);
            }
        }
        moved.start_former_members(moved.disks_with_copies.clone());
        moved.assert_single_group();
    }
}

#[test]
fn old_copies_elect_no_second_primary_after_a_power_cut_of_all_servers() {
    let mut moved = MovedPartition::new(1);
    moved.members.into_iter().for_each(|server| moved.simulation.cut_power(server));
    moved.start_former_members(moved.disks_with_copies.clone());
    moved.simulation.repair_all_faults();
    moved.assert_single_group();
}

/// Their disks and their input are those of a power cut before the move. See
/// `journal/bugs/elections/old-tombstones.md`.
#[test]
#[should_panic = "already had the primary"]
fn old_copies_that_reach_no_member_elect_a_second_primary() {
    let mut moved = MovedPartition::new(1);
    moved.disconnect_groups();
    moved.start_former_members(moved.disks_with_copies.clone());
    moved.wait_for_second_primary();
}

#[test]
fn restart_election_does_not_wait_for_a_lost_server_of_the_route() {
    let mut simulation = create_cluster(Options::new(1, 5));
    let partition = PartitionId::SYSTEM;
    let ([removed, ..], added) =
        (simulation.get_members(partition), simulation.find_spare_server(partition));
    simulation.run_for(to_millis(1100));
    // The cluster records still have the route from before this move.
    simulation.migrate(partition, added);
    simulation.run_for(to_millis(50));
    let members = simulation.get_members(partition);
    assert!(!members.contains(&removed));
    simulation.list_servers().into_iter().for_each(|server| simulation.cut_power(server));
    members.into_iter().for_each(|server| simulation.start_server(server));
    assert!(
        simulation
            .run_until(FAILOVER_LIMIT, |simulation| simulation.find_primary(partition).is_some())
    );
    simulation.audit();
}

#[test]
fn power_cut_while_a_restarted_server_joins_needs_no_operator() {
    for seed in 0..16 {
        let mut simulation = create_loaded_cluster(Options::new(seed, 4));
        let target = simulation.find_spare_server(HOME);
        simulation.restart_server(target);
        simulation.wait_until_healthy();
        simulation.run_for(FAILOVER_LIMIT);
        let mark = ["image installed", "joint configuration entered"][seed as usize % 2];
        let count = simulation.count_marks(mark);
        simulation.start_planner_request(0, PlannerRequest::Migrate { partition: HOME, target });
        assert!(simulation.run_until_marked(5 * FAILOVER_LIMIT, mark, count));
        simulation.run_for(std::time::Duration::from_micros(seed * seed * 40));
        simulation.list_servers().into_iter().for_each(|server| simulation.cut_power(server));
        simulation.audit();
    }
}

#[test]
fn late_acknowledgement_of_a_removed_copy_makes_its_server_no_member() {
    let mut options = Options::new(1, 4);
    options.settings.repair_delay = to_millis(10);
    let mut simulation = create_cluster(options);
    let ([removed, follower, _], target) =
        (simulation.get_members(HOME), simulation.find_spare_server(HOME));
    let append_count = std::rc::Rc::new(std::cell::Cell::new(0));
    let (filter_count, mut is_known) = (append_count.clone(), false);
    simulation.set_filter(move |message| {
        let route = (message.source, message.destination);
        let is_append = matches!(message.body, Body::Append(_)) && message.partition == HOME;
        if is_append && route == (target.into(), removed.into()) {
            filter_count.set(filter_count.get() + 1);
        }
        match message.body {
            _ if route != (removed.into(), target.into()) => Verdict::Deliver,
            // The first one tells the new primary to which process it sends its notice of removal.
            Body::Acknowledge(_) if std::mem::replace(&mut is_known, filter_count.get() > 0) => {
                Verdict::Hold
            }
            Body::Peer(PeerMessage::Replication(ReplicationMessage::Reject(_))) => Verdict::Drop,
            _ => Verdict::Deliver,
        }
    });
    let count = simulation.count_marks("replica removed");
    simulation.start_planner_request(0, PlannerRequest::Migrate { partition: HOME, target });
    assert!(simulation.run_until_marked(FAILOVER_LIMIT, "replica removed", count));
    simulation.kill_server(follower);
    append_count.set(0);
    simulation.wait_until("the repair has a learner", |_| append_count.get() > 0);
    simulation.release_held_messages();
    simulation.run_for(to_millis(10));
    let configuration = simulation.get_replica_status(target, HOME).unwrap().configuration.unwrap();
    assert!(!configuration.has_server(removed), "a member has no copy: {configuration:?}");
}

#[test]
fn late_notice_of_removal_leaves_a_learner_its_new_copy() {
    let mut simulation = create_cluster(Options::new(1, 4));
    let ([primary, ..], target) =
        (simulation.get_members(HOME), simulation.find_spare_server(HOME));
    simulation.restart_server(target);
    simulation.run_for(2 * FAILOVER_LIMIT);
    let last = simulation.get_replica_status(primary, HOME).unwrap().last;
    // The learner misses the joint configuration, so its log ends at the position of the notice.
    simulation.set_filter(move |message| match &message.body {
        _ if (message.destination, message.partition) != (target.into(), HOME) => Verdict::Deliver,
        Body::Peer(PeerMessage::Replication(ReplicationMessage::Removed { .. })) => Verdict::Hold,
        Body::Append(append) if !append.entries.is_empty() => Verdict::Drop,
        _ => Verdict::Deliver,
    });
    let count = simulation.count_marks("joint configuration entered");
    simulation.start_planner_request(0, PlannerRequest::Migrate { partition: HOME, target });
    simulation.wait_until("a notice is sent", |simulation| simulation.count_held_messages() > 0);
    simulation.resend_held_messages();
    assert!(simulation.run_until_marked(FAILOVER_LIMIT, "joint configuration entered", count));
    simulation.release_held_messages();
    simulation.run_for(to_millis(10));
    assert_eq!(simulation.get_replica_status(target, HOME).unwrap().last, last);
    assert_eq!(simulation.count_marks("replica removed"), 0);
    simulation.list_servers().into_iter().for_each(|server| simulation.cut_power(server));
    simulation.audit();
}
