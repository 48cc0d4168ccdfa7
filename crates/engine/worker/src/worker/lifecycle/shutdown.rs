//! The graceful stop of a worker.
//!
//! The worker visits its replicas in repeated passes, because a notice or a handover can fail or be lost.
//! A pass takes several steps: thousands of elections at once would stall the peers' workers.

use std::time::Duration;

use stampede_protocol::id::PartitionId;
use stampede_protocol::peer::PeerMessage;
use stampede_protocol::time::Timestamp;

use super::Worker;
use crate::{Destination, Environment, Replica};

const STEP_INTERVAL: Duration = Duration::from_millis(10);
const MIN_REPLICAS_PER_STEP: usize = 48;
/// Bounds the duration of a pass, whatever the partition count. A stop usually takes two.
const MAX_STEPS_PER_PASS: usize = 50;

/// The position of a graceful stop in its current pass.
#[derive(Default)]
pub struct ShutdownProgress {
    unvisited_partitions: Vec<PartitionId>,
    replicas_per_step: usize,
    /// `None` before the first step.
    next_step_at: Option<Timestamp>,
}

impl Worker {
    /// Starts a graceful stop: the worker hands its primaries over and campaigns last.
    pub fn begin_shutdown(&mut self) {
        self.environment.turn.is_stopping = true;
    }

    /// Returns whether every partition can do without this worker, or is stopping anyway.
    pub fn is_drained(&self) -> bool {
        self.shutdown.next_step_at.is_some()
            && self
                .iterate_replicas()
                .all(|replica| self.environment.inspect(replica).can_stop_safely())
    }

    /// Takes the next step of a graceful stop, if one is due. Returns when the next is.
    pub(in crate::worker) fn advance_shutdown(&mut self) -> Timestamp {
        let Self { environment, partitions, shutdown, .. } = self;
        if !environment.turn.is_stopping {
            return Timestamp::NEVER;
        }
        if let Some(deadline) = shutdown.next_step_at.filter(|&time| time > environment.turn.now) {
            return deadline;
        }
        let unvisited = &mut shutdown.unvisited_partitions;
        if unvisited.is_empty() {
            let replicas = partitions.iterate().map(|partition| &partition.replica);
            let configured = replicas.filter(|replica| replica.get_configuration().is_some());
            unvisited.extend(configured.map(Replica::get_partition));
            shutdown.replicas_per_step =
                unvisited.len().div_ceil(MAX_STEPS_PER_PASS).max(MIN_REPLICAS_PER_STEP);
        }
        for id in unvisited.drain(..shutdown.replicas_per_step.min(unvisited.len())) {
            if let Some(partition) = partitions.get_and_mark_dirty(id) {
                prepare_replica_for_stop(&mut partition.replica, environment);
            }
        }
        let ping_interval = environment.turn.settings.ping_interval;
        let delay = if unvisited.is_empty() { ping_interval } else { STEP_INTERVAL };
        *shutdown.next_step_at.insert(environment.turn.now + delay)
    }
}

fn prepare_replica_for_stop(replica: &mut Replica, environment: &mut Environment) {
    // The notice is addressed to each partition, so that it reaches every worker that needs it.
    let own_server = environment.turn.member.server;
    for server in replica.iterate_servers().filter(|&server| server != own_server) {
        let destination = Destination::Server(server);
        environment.outbox.send(destination, replica.get_partition(), &PeerMessage::Stopping);
    }
    replica.hand_over_to_any_member(&mut environment.borrow_context());
    replica.send_stop_query(&mut environment.borrow_context());
}
