//! Prepares and inspects the placement through the planner, as an operator does.

use stampede_protocol::admin::status::ClusterStatus;
use stampede_protocol::admin::{PlannerRequest, PlannerResponse};
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::{Row, Transaction};

use super::Simulation;

impl Simulation {
    /// Asks the planner for the status.
    #[track_caller]
    pub fn fetch_cluster_status(&mut self) -> ClusterStatus {
        match self.call_planner(PlannerRequest::GetSnapshot) {
            Ok(PlannerResponse::Snapshot(snapshot)) => snapshot.into_status(),
            result => panic!("{result:?} is not a snapshot\n{}", self.describe_cluster()),
        }
    }

    /// Makes `servers` the members of `partition`, and the last of them its primary.
    #[track_caller]
    pub fn move_copies(&mut self, partition: PartitionId, servers: &[ServerId]) {
        for &server in servers {
            let members = self.get_members(partition);
            if let Some(&surplus) = members.iter().find(|member| !servers.contains(member)) {
                self.migrate(partition, surplus);
            }
            self.migrate(partition, server);
        }
    }

    /// Writes `row_count` rows with a field of `byte_count` bytes to `partition`.
    #[track_caller]
    pub fn load_rows(&mut self, partition: PartitionId, row_count: usize, byte_count: usize) {
        let (key, row) =
            (self.find_key(partition), Row::new().with("padding", "x".repeat(byte_count)));
        for index in 0..row_count {
            let mut transaction = Transaction::new();
            transaction.put(("padding", &key, &index.to_string()), &row);
            self.execute(0, &transaction).expect("the write succeeds");
        }
    }
}
