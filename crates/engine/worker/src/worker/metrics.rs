//! A snapshot of a worker's gauges and counters.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use stampede_base::TransactionTotals;
use stampede_protocol::handshake::Durability;
use stampede_protocol::id::PartitionId;
use stampede_protocol::limits::REPLICA_COUNT;
use stampede_protocol::mutation::Space;
use stampede_protocol::standby::Role;
use stampede_store::Store;

use super::Worker;
use super::lifecycle::isolation::count_lost_partitions;
use crate::transaction;

/// The state of one worker at one instant.
#[derive(Clone, Debug, Default)]
pub struct WorkerMetrics {
    /// The replicas that hold a copy.
    pub replica_count: u64,
    /// The replicas that are primaries.
    pub primary_count: u64,
    /// The replicas that hold a copy and know no responsive primary, nor a member that does.
    pub primaryless_count: u64,
    /// Whether the routing table names the primary of any data partition.
    pub has_routed_primary: bool,
    /// On the planner's worker, the partitions for which no primary reports, even those without a copy. Without a
    /// planner, on the first worker of each server, those whose servers it all suspects.
    pub unreported_count: u64,
    /// The primaries that refuse requests until they are restored.
    pub awaiting_restore_count: u64,
    /// The other primaries with fewer than three current members.
    pub degraded_count: u64,
    /// The primaries that belong to a standby.
    pub standby_count: u64,
    /// The age of the oldest cut that one of those knows to be complete. Without a cut, it counts from 1970.
    pub standby_lag: Duration,
    /// The primaries that are fenced.
    pub fenced_count: u64,
    /// The rows of all copies.
    pub row_count: u64,
    /// The intents on the primaries.
    pub intent_count: u64,
    /// The memory that the replicated state of all copies occupies.
    pub byte_count: u64,
    /// See [`Worker::count_stored_bytes`].
    pub stored_bytes: u64,
    /// The size of the largest copy, or of the largest incoming image.
    pub max_image_bytes: u64,
    /// The memory of the log that is retained for lagging followers and image streams.
    pub retained_log_bytes: u64,
    /// The memory of removed copies that is not freed yet.
    pub discarded_bytes: u64,
    /// The monitored servers that are unresponsive.
    pub suspected_peer_count: u64,
    /// The fetches that the worker has started.
    pub fetch_count: u64,
    /// How long its oldest fetch has been running.
    pub fetch_wait: Duration,
    /// Whether the server is an active member of the sequencer.
    pub is_sequencer_member: bool,
    /// How often each rare event, such as an election, has occurred.
    pub events: BTreeMap<&'static str, u64>,
    /// The feeds of the primaries, by name.
    pub feeds: BTreeMap<String, crate::FeedMetrics>,
    /// The counters of the transaction layer.
    pub transactions: transaction::Counters,
    /// The latencies and the failures of transactions.
    pub totals: TransactionTotals,
}

impl Worker {
    /// Returns the size of the data that the disk limit counts, in time proportional to the number of
    /// partitions. An incoming image counts in place of the state that it replaces, once it is larger.
    pub fn count_stored_bytes(&self) -> u64 {
        let byte_counts = self.iterate_replicas().map(|replica| {
            replica.get_state().get_byte_count().max(replica.get_local_copy().count_staged_bytes())
        });
        byte_counts.sum::<u64>() + self.count_checkpointed_entry_bytes()
    }

    /// A final checkpoint also holds the entries that are uncommitted or unapplied.
    fn count_checkpointed_entry_bytes(&self) -> u64 {
        match self.environment.turn.settings.durability {
            Durability::Memory => self.environment.replication.get_unstable_bytes(),
            Durability::Disk => 0,
        }
    }

    /// Returns the counters of the transaction layer alone, in constant time.
    pub fn get_transaction_counters(&self) -> &transaction::Counters {
        &self.engine.statistics.counters
    }

    /// Computes the metrics, in time proportional to the number of partitions.
    pub fn get_metrics(&self) -> WorkerMetrics {
        let mut metrics = WorkerMetrics::default();
        self.add_partition_metrics(0..self.partitions.count_slots(), &mut metrics);
        self.add_worker_metrics(metrics)
    }

    /// Completes `partition_metrics` with the metrics that belong to no partition.
    pub(super) fn add_worker_metrics(&self, partition_metrics: WorkerMetrics) -> WorkerMetrics {
        let environment = &self.environment;
        let peers = &environment.peers;
        WorkerMetrics {
            stored_bytes: partition_metrics.stored_bytes + self.count_checkpointed_entry_bytes(),
            retained_log_bytes: environment.replication.get_log_bytes(),
            discarded_bytes: environment
                .replication
                .discarded_stores
                .iter()
                .map(Store::get_byte_count)
                .sum::<usize>() as u64,
            suspected_peer_count: peers.iterate_suspected(self.environment.turn.now).count() as u64,
            // The first route is that of the system partition.
            has_routed_primary: (environment.view.routing.routes.iter().skip(1))
                .any(|route| route.primary.is_some()),
            unreported_count: (self.partitions.get(PartitionId::SYSTEM))
                .and_then(|partition| partition.get_planner())
                .map_or_else(
                    || count_lost_partitions(environment),
                    |planner| planner.count_unreported_partitions(),
                ),
            fetch_count: environment.turn.fetches.get_last_started().0,
            fetch_wait: environment.turn.fetches.measure_wait(environment.turn.now),
            is_sequencer_member: environment
                .sequencer
                .is_member_active(environment.turn.member.server)
                == Some(true),
            events: environment.turn.marks.get_counts().clone(),
            transactions: transaction::Counters {
                shed_count: self.engine.statistics.counters.shed_count + self.admission.shed_count,
                ..self.engine.statistics.counters
            },
            totals: environment.turn.metrics.get_totals().clone(),
            ..partition_metrics
        }
    }

    /// Adds the owned partitions with `indexes` to `metrics`.
    pub(super) fn add_partition_metrics(&self, indexes: Range<usize>, metrics: &mut WorkerMetrics) {
        let environment = &self.environment;
        let partitions = self.partitions.iterate_range(indexes.clone());
        for partition in partitions.filter(|partition| partition.replica.has_copy()) {
            let replica = &partition.replica;
            let count_records = |space| replica.get_state().count_records(space) as u64;
            metrics.replica_count += 1;
            metrics.primaryless_count +=
                u64::from(!environment.inspect(replica).has_available_primary());
            metrics.row_count += count_records(Space::Rows);
            if let Some(report) = environment.inspect(replica).get_report() {
                if transaction::is_awaiting_restore(replica.get_state()) {
                    metrics.awaiting_restore_count += 1;
                } else if report.current_members.len() < REPLICA_COUNT {
                    metrics.degraded_count += 1;
                }
                match transaction::read_role(replica.get_state()) {
                    Role::Standby(standby) => {
                        let cut_time =
                            Duration::from_nanos(standby.applied_cut.unwrap_or_default().0);
                        let lag = environment.turn.unix_time.saturating_sub(cut_time);
                        let service = partition.service.get_transactions();
                        let min_lag =
                            service.map(|service| service.get_min_cut_age(environment.turn.now));
                        metrics.standby_lag =
                            metrics.standby_lag.max(lag).max(min_lag.unwrap_or_default());
                        metrics.standby_count += 1;
                    }
                    Role::Fenced(_) => metrics.fenced_count += 1,
                    Role::Serving | Role::Promoted(_) => {}
                }
                metrics.primary_count += 1;
                metrics.intent_count += count_records(Space::Intents);
            }
        }
        for partition in self.partitions.iterate_range(indexes) {
            let (replica, copy) = (&partition.replica, partition.replica.get_local_copy());
            let (byte_count, staged_bytes) =
                (replica.get_state().get_byte_count(), copy.count_staged_bytes());
            metrics.byte_count += if replica.has_copy() { byte_count } else { 0 };
            metrics.stored_bytes += byte_count.max(staged_bytes);
            metrics.max_image_bytes = (metrics.max_image_bytes.max(byte_count))
                .max(copy.estimate_fetch_bytes().max(staged_bytes));
            if let Some(service) = partition.service.get_transactions() {
                service.add_feed_metrics(&mut metrics.feeds, environment.turn.now);
            }
        }
    }
}
