//! Moves end although one link has failed.

use std::time::Duration;

use stampede_protocol::admin::status::ServerState;
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_sim::Options;

use crate::support::{HOME, create_cluster};

#[test]
fn planner_commands_a_primary_behind_a_failed_link() {
    let (planner, primary) = (ServerId(1), ServerId(5));
    for system_members in [[3, 2, 1], [5, 2, 1]] {
        for (is_outbound_blocked, is_inbound_blocked) in
            [(true, true), (true, false), (false, true)]
        {
            let mut simulation = create_cluster(Options::new(1, 5));
            simulation.move_copies(PartitionId::SYSTEM, &system_members.map(ServerId));
            simulation.move_copies(HOME, &[3, 4, 5].map(ServerId));
            simulation.set_link_blocked(planner, primary, is_outbound_blocked);
            simulation.set_link_blocked(primary, planner, is_inbound_blocked);
            simulation.run_for(Duration::from_secs(8));
            for _ in 0..30 {
                simulation.run_for(Duration::from_millis(700));
                let servers = simulation.fetch_cluster_status().servers;
                assert!(servers.iter().all(|server| server.state == ServerState::Up));
            }
            simulation.migrate(HOME, ServerId(2));
        }
    }
}

#[test]
fn target_that_cannot_reach_a_backup_copies_from_the_primary() {
    for backup in [ServerId(2), ServerId(3)] {
        let mut simulation = create_cluster(Options::new(1, 4));
        simulation.migrate(PartitionId::SYSTEM, ServerId(1));
        simulation.move_copies(HOME, &[3, 2, 1].map(ServerId));
        simulation.load_rows(HOME, 10, 1000);
        simulation.disconnect(ServerId(4), backup);
        simulation.migrate(HOME, ServerId(4));
    }
}
