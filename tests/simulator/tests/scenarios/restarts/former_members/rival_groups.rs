//! A group that old disks have elected meets the current one (R36).

use std::collections::BTreeMap;

use stampede_backup::recovery::{Remedy, plan_partition};
use stampede_protocol::admin::PlannerRequest;
use stampede_protocol::id::{Epoch, LogPosition, PartitionId, ServerId};
use stampede_protocol::membership::Configuration;
use stampede_protocol::peer::PeerMessage;
use stampede_protocol::recovery::ReplicaStatus;
use stampede_protocol::replication::ReplicationMessage;
use stampede_sim::operator::recover_partition;
use stampede_sim::{Body, FAILOVER_LIMIT, Node, Options, Simulation, Verdict};

use super::MovedPartition;
use crate::support::*;

const DEPOSIT_COUNT: i64 = 100;

fn get_max_epoch(simulation: &Simulation, partition: PartitionId, servers: [ServerId; 3]) -> Epoch {
    let statuses =
        servers.into_iter().filter_map(|id| simulation.get_replica_status(id, partition));
    statuses.map(|status| status.last.epoch).max().unwrap()
}

fn find_group_primary(
    simulation: &Simulation,
    partition: PartitionId,
    servers: [ServerId; 3],
) -> Option<ServerId> {
    let is_primary = |&id: &ServerId| simulation.get_replica(id, partition).unwrap().0.is_primary();
    servers.into_iter().find(is_primary)
}

impl MovedPartition {
    /// The members have committed `DEPOSIT_COUNT` deposits, and the former members have elected a primary.
    fn with_rival_group(seed: u64) -> Self {
        let mut moved = Self::new(seed);
        for _ in 1..DEPOSIT_COUNT {
            moved.simulation.execute(0, &create_deposit(&moved.simulation, &[HOME])).unwrap();
        }
        moved.simulation.run_for(FAILOVER_LIMIT);
        moved.simulation.allow_rival_groups();
        moved.disconnect_groups();
        moved.start_former_members(moved.disks_with_copies.clone());
        moved.simulation.run_for(3 * FAILOVER_LIMIT);
        moved
    }

    /// Makes the former members elect until their epochs are above those of the members.
    fn raise_rival_epoch(&mut self) {
        self.raise_epoch(self.former_members, self.members);
    }

    /// Makes `group` elect until its epochs are above those of `other_group`.
    fn raise_epoch(&mut self, group: [ServerId; 3], other_group: [ServerId; 3]) {
        let simulation = &mut self.simulation;
        for partition in [PartitionId::SYSTEM, HOME] {
            while get_max_epoch(simulation, partition, group)
                <= get_max_epoch(simulation, partition, other_group)
            {
                let primary = find_group_primary(simulation, partition, group).unwrap();
                simulation.pause_server(primary);
                simulation.run_for(FAILOVER_LIMIT);
                simulation.resume_server(primary);
                simulation.run_for(FAILOVER_LIMIT);
            }
        }
    }

    /// Restarts all members, which then reach the former members, and ask them as witnesses.
    fn restart_members_beside_rivals(&mut self) {
        self.restart_and_connect_group(self.members);
    }

    fn restart_and_connect_group(&mut self, group: [ServerId; 3]) {
        group.into_iter().for_each(|server| self.simulation.kill_server(server));
        self.simulation.heal_network();
        group.into_iter().for_each(|server| self.simulation.start_server(server));
        self.simulation.run_for(10 * FAILOVER_LIMIT);
    }

    /// Like [`Self::with_rival_group`], and the last configuration of the former members follows every index of
    /// the current log.
    fn with_longer_rival_log(seed: u64) -> Self {
        let mut moved = Self::with_rival_group(seed);
        moved.commit_rival_deposits(2 * DEPOSIT_COUNT);
        moved.raise_rival_epoch();
        moved
    }

    fn get_statuses(&self, servers: &[ServerId]) -> BTreeMap<ServerId, ReplicaStatus> {
        let get_status = |server| self.simulation.get_replica_status(server, HOME).unwrap();
        servers.iter().map(|&server| (server, get_status(server))).collect()
    }

    #[track_caller]
    fn assert_current_copies_remain(&self) {
        for member in self.members {
            let status = self.simulation.get_replica_status(member, HOME).unwrap();
            let is_current = status.configuration.is_some_and(|configuration| {
                configuration.iterate_servers().all(|server| self.members.contains(&server))
            });
            assert!(is_current, "a current copy was deleted: {status:?}");
        }
    }

    /// Asserts that both groups have stopped, and that `recover` lists the old one and keeps every deposit.
    #[track_caller]
    fn assert_deposits_are_recovered(self) {
        self.assert_current_copies_remain();
        let Self { mut simulation, former_members, .. } = self;
        let servers = simulation.list_servers();
        let replicas = (servers.iter())
            .map(|&server| (server, simulation.get_replica_status(server, HOME).unwrap()))
            .collect();
        let plan = plan_partition(HOME, &replicas, &Default::default()).expect("a group serves");
        let conflicts = plan.continuation.unwrap().conflicting_copies;
        assert_eq!(Vec::from_iter(conflicts.iter().map(|copy| copy.server)), former_members);
        for partition in [PartitionId::SYSTEM, HOME] {
            if simulation.find_primary(partition).is_none() {
                recover_partition(&mut simulation, partition, &servers, Remedy::AcceptDataLoss);
            }
        }
        simulation.run_for(10 * FAILOVER_LIMIT);
        let row = simulation.read_row((TABLE, &simulation.find_key(HOME))).unwrap();
        assert_eq!(row.get_integer(FIELD), Some(DEPOSIT_COUNT));
    }

    /// Commits `count` deposits in the group of the former members, and returns the index of their client.
    fn commit_rival_deposits(&mut self, count: i64) -> usize {
        let simulation = &mut self.simulation;
        simulation.force_sequencer(&self.former_members);
        let client_index = simulation.add_client(&self.former_members);
        for member in self.members {
            simulation.disconnect(Node::Client(client_index), member);
        }
        for _ in 0..count {
            simulation.execute(client_index, &create_deposit(simulation, &[HOME])).unwrap();
        }
        client_index
    }

    /// Makes the planner of the former members move a copy of theirs to `target`.
    fn move_rival_copy(&mut self, target: ServerId) {
        let client_index = self.commit_rival_deposits(0);
        self.simulation.isolate_from_servers(target);
        for server in self.former_members {
            self.simulation.set_link_blocked(server, target, false);
            self.simulation.set_link_blocked(target, server, false);
        }
        // Only the image of the move can replace the copy.
        self.simulation.set_filter(|message| match message.body {
            Body::Peer(PeerMessage::Replication(ReplicationMessage::Removed { .. })) => {
                Verdict::Drop
            }
            _ => Verdict::Deliver,
        });
        self.simulation.run_for(5 * FAILOVER_LIMIT);
        let request = PlannerRequest::Migrate { partition: HOME, target };
        self.simulation.start_planner_request(client_index, request);
        self.simulation.run_for(5 * FAILOVER_LIMIT);
        self.assert_current_copies_remain();
        self.simulation.clear_filter();
        self.simulation.heal_network();
        self.simulation.run_for(5 * FAILOVER_LIMIT);
    }
}

#[test]
fn group_from_old_disks_with_a_higher_epoch_deletes_no_current_copy() {
    let mut moved = MovedPartition::with_rival_group(1);
    moved.raise_rival_epoch();
    moved.restart_members_beside_rivals();
    moved.assert_deposits_are_recovered();
}

#[test]
fn recovery_keeps_the_longer_log_of_two_groups_that_share_a_server() {
    let mut moved = MovedPartition::with_rival_group(1);
    moved.raise_rival_epoch();
    moved.restart_members_beside_rivals();
    let get_status = |server| moved.simulation.get_replica_status(server, HOME).unwrap();
    let mut replicas = BTreeMap::from(moved.former_members.map(|id| (id, get_status(id))));
    let statuses = moved.members.map(get_status);
    let shared_member = replicas[&moved.former_members[0]].member;
    let configuration = Configuration::new([statuses[0].member, statuses[1].member, shared_member]);
    for status in statuses.into_iter().take(2) {
        let status = ReplicaStatus { configuration: Some(configuration), ..status };
        replicas.insert(status.member.server, status);
    }
    let plan = plan_partition(HOME, &replicas, &Default::default()).unwrap().continuation.unwrap();
    assert!(moved.members.contains(&plan.server), "the recovery continues from {}", plan.server);
    assert_eq!(plan.conflicting_copies.len(), 3);
}

#[test]
fn group_from_old_disks_with_a_longer_log_deletes_no_current_copy() {
    let mut moved = MovedPartition::with_rival_group(1);
    moved.raise_rival_epoch();
    moved.commit_rival_deposits(2 * DEPOSIT_COUNT);
    moved.restart_members_beside_rivals();
    moved.assert_current_copies_remain();
}

#[test]
fn move_by_a_group_from_old_disks_replaces_no_current_copy() {
    let mut moved = MovedPartition::with_rival_group(1);
    moved.raise_rival_epoch();
    moved.move_rival_copy(moved.members[0]);
    moved.assert_deposits_are_recovered();
}

#[test]
fn group_from_old_disks_that_elects_after_outgrowing_the_current_log_deletes_no_current_copy() {
    let mut moved = MovedPartition::with_longer_rival_log(1);
    moved.restart_members_beside_rivals();
    moved.assert_current_copies_remain();
    assert_eq!(moved.simulation.find_primary(HOME), None);
}

#[test]
fn group_from_old_disks_that_restarts_after_outgrowing_the_current_log_deletes_no_current_copy() {
    let mut moved = MovedPartition::with_longer_rival_log(1);
    moved.former_members.into_iter().for_each(|server| moved.simulation.kill_server(server));
    moved.former_members.into_iter().for_each(|server| moved.simulation.start_server(server));
    moved.simulation.run_for(3 * FAILOVER_LIMIT);
    moved.restart_members_beside_rivals();
    moved.assert_current_copies_remain();
    assert_eq!(moved.simulation.find_primary(HOME), None);
}

#[test]
fn move_by_a_group_from_old_disks_that_has_outgrown_the_current_log_replaces_no_current_copy() {
    let mut moved = MovedPartition::with_longer_rival_log(1);
    moved.move_rival_copy(moved.members[0]);
    assert_eq!(moved.simulation.find_primary(HOME), None);
}

#[test]
fn recovery_lists_an_outgrown_group_that_shares_a_server() {
    let mut moved = MovedPartition::with_longer_rival_log(1);
    moved.restart_members_beside_rivals();
    let mut replicas = moved.get_statuses(&moved.former_members);
    let statuses = Vec::from_iter(moved.get_statuses(&moved.members[..2]).into_values());
    let shared_member = replicas[&moved.former_members[0]].member;
    let configuration = Configuration::new([statuses[0].member, statuses[1].member, shared_member]);
    for status in statuses {
        let status = ReplicaStatus { configuration: Some(configuration), ..status };
        replicas.insert(status.member.server, status);
    }
    let plan = plan_partition(HOME, &replicas, &Default::default()).unwrap().continuation.unwrap();
    assert_eq!(plan.conflicting_copies.len(), 2);
}

#[test]
fn current_group_with_a_higher_epoch_discards_no_commit_of_a_group_from_old_disks() {
    let mut moved = MovedPartition::with_rival_group(1);
    moved.commit_rival_deposits(1);
    moved.raise_epoch(moved.members, moved.former_members);
    moved.restart_and_connect_group(moved.former_members);
    let statuses = moved.get_statuses(&moved.former_members);
    assert!(statuses.values().all(|status| status.configuration.is_some()), "{statuses:?}");
    moved.assert_deposits_are_recovered();
}

#[test]
fn current_group_replaces_a_group_from_old_disks_that_has_committed_nothing() {
    let mut moved = MovedPartition::with_rival_group(1);
    moved.raise_epoch(moved.members, moved.former_members);
    moved.restart_and_connect_group(moved.former_members);
    assert_eq!(moved.simulation.count_marks("recoveries conflicted"), 0);
    let row = moved.simulation.read_row((TABLE, &moved.simulation.find_key(HOME))).unwrap();
    assert_eq!(row.get_integer(FIELD), Some(DEPOSIT_COUNT));
}

/// Its barrier skips every index of the current log.
#[test]
fn group_that_a_recovery_elects_from_old_disks_deletes_no_current_copy() {
    let mut moved = MovedPartition::new(1);
    moved.simulation.allow_rival_groups();
    moved.disconnect_groups();
    moved.start_former_members(moved.disks_with_copies.clone());
    let [absent, trusted @ ..] = moved.former_members;
    moved.simulation.kill_server(absent);
    moved.simulation.run_for(FAILOVER_LIMIT);
    for partition in [PartitionId::SYSTEM, HOME] {
        recover_partition(&mut moved.simulation, partition, &trusted, Remedy::TrustDisks);
    }
    moved.simulation.start_server(absent);
    moved.simulation.run_for(3 * FAILOVER_LIMIT);
    moved.raise_rival_epoch();
    moved.restart_members_beside_rivals();
    moved.assert_current_copies_remain();
    assert_eq!(moved.simulation.find_primary(HOME), None);
}

#[test]
fn notice_of_a_second_primary_in_the_same_epoch_stops_the_partition() {
    for member_index in 0..2 {
        let mut simulation = create_cluster(Options::new(1, 4));
        let (members, rival) = (simulation.get_members(HOME), simulation.find_spare_server(HOME));
        let status = simulation.get_replica_status(members[member_index], HOME).unwrap();
        let position = LogPosition { index: status.last.index + 100, ..status.last };
        let (member, configuration_index) = (status.member, Some(position.index));
        let notice = ReplicationMessage::Removed {
            member,
            position,
            round: u64::MAX,
            configuration_index,
            restart_history: Default::default(),
        };
        simulation.inject_message((rival, member.server), HOME, &PeerMessage::Replication(notice));
        simulation.run_for(FAILOVER_LIMIT);
        assert_eq!(simulation.count_marks("replica removed"), 0);
        assert_eq!(simulation.find_primary(HOME), None);
    }
}
