//! The audit with which every scripted and every random run ends.

use std::collections::BTreeSet;

use stampede_protocol::id::{LogIndex, PartitionId};
use stampede_protocol::limits::REPLICA_COUNT;
use stampede_protocol::mutation::{Mutation, Space};
use stampede_protocol::operation::split_group;
use stampede_worker::Replica;
use stampede_workload::check::{CheckReport, check_history};
use stampede_workload::history::History;

use super::Simulation;
use crate::workload::{EXPIRING_TABLE, Workload};

impl Simulation {
    /// Repairs every fault, stops the workload, and asserts that:
    ///
    /// - every partition becomes healthy, and every transaction gets one definite outcome;
    /// - the history, with a final read of every key, is strictly serializable, which implies that
    ///   counters are conserved and that each acknowledged append exists once;
    /// - no intent, decision, expired row or surplus copy is left;
    /// - the copies of each partition are equal;
    /// - every server reports that it is ready.
    #[track_caller]
    pub fn audit(&mut self) -> CheckReport {
        self.update_workload(|workload, _| workload.stop());
        self.repair_all_faults();
        for server in self.list_servers() {
            self.wait_until("a stopping server exits", |simulation| {
                !simulation.is_stopping(server)
            });
        }
        self.wait_until_healthy();
        let is_idle = |simulation: &Self| {
            simulation.workload.as_ref().is_none_or(|workload| workload.get_request_count() == 0)
        };
        self.wait_until("every transaction has an outcome", is_idle);
        self.update_workload(Workload::repeat_status_queries);
        self.wait_until("the repeated status queries end", is_idle);
        self.update_workload(Workload::start_final_reads);
        self.wait_until("the final reads end", is_idle);
        let report = self.check_history();
        self.workload = None;
        for partition in PartitionId::iterate_all(self.options.partition_count) {
            let description = format!("partition {partition} has three settled copies");
            self.wait_until(&description, |simulation| simulation.is_settled(partition));
            self.compare_copies(partition);
        }
        // A diverged copy that the cluster has rebuilt would pass the comparison above.
        let has_diverged = self.count_marks("copies diverged") > 0;
        assert!(self.has_corrupted_record || !has_diverged, "the servers reported diverged copies");
        for server in self.list_servers() {
            self.wait_until(&format!("server {server} is ready"), |simulation| {
                simulation.iterate_workers(server).all(|worker| worker.check_readiness().is_ok())
            });
        }
        report
    }

    /// Asserts that the workload's history so far is strictly serializable.
    #[track_caller]
    pub fn check_history(&self) -> CheckReport {
        let report = check_history(self.get_history().unwrap_or(&History::default()));
        assert!(report.is_valid(), "{report}");
        report
    }

    /// Returns the history of the running workload.
    pub fn get_history(&self) -> Option<&History> {
        self.workload.as_ref().map(|workload| &workload.history)
    }

    fn list_copies(&self, partition: PartitionId) -> Vec<&Replica> {
        let replicas = self.iterate_replicas(partition).map(|(replica, _)| replica);
        replicas.filter(|replica| replica.has_copy()).collect()
    }

    /// Returns whether exactly three copies exist, at one log index and with no work left.
    fn is_settled(&self, partition: PartitionId) -> bool {
        let copies = self.list_copies(partition);
        self.is_partition_healthy(partition)
            && copies.len() == REPLICA_COUNT
            && copies.iter().all(|copy| {
                copy.get_applied_index() == copies[0].get_applied_index()
                    && copy.get_applied_index() == copy.get_commit_index()
            })
            && copies.iter().all(|copy| !copy.is_primary() || !has_pending_work(copy))
    }

    #[track_caller]
    fn compare_copies(&self, partition: PartitionId) {
        let copies: Vec<_> = self.list_copies(partition).into_iter().map(collect_records).collect();
        for copy in &copies[1..] {
            let differences: Vec<_> = copy.symmetric_difference(&copies[0]).take(4).collect();
            assert!(
                differences.is_empty(),
                "the copies of partition {partition} differ: {differences:?}"
            );
        }
    }
}

fn has_pending_work(replica: &Replica) -> bool {
    let mut tables =
        replica.get_store(Space::Rows).iterate().filter_map(|row| split_group(row.key.group));
    !replica.get_state().get_intents().is_empty()
        || !replica.get_state().get_decisions().is_empty()
        || tables.any(|(table, _)| table == EXPIRING_TABLE.as_bytes())
}

/// Returns the space, the version, and the group, sort key and value of every record.
fn collect_records(replica: &Replica) -> BTreeSet<(Space, LogIndex, [&[u8]; 3])> {
    let records = replica.get_state().iterate_records().map(|record| {
        let Mutation { space, group, sort_key, value } = record.mutation;
        (space, record.version, [group, sort_key, value.unwrap_or_default()])
    });
    records.collect()
}
