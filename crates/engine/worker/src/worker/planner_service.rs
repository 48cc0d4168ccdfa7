//! Runs the planner on the primary of the system partition: logs its records and sends its output.

use stampede_mutation::is_mutated;
use stampede_placement::{Planner, PlannerOutput};
use stampede_protocol::admin::PlannerRequest;
use stampede_protocol::admin::PlannerResponse;
use stampede_protocol::client::{NOTIFICATION_ID, Response, ResponseBody};
use stampede_protocol::control::PlannerMessage;
use stampede_protocol::id::{LogIndex, PartitionId};
use stampede_protocol::mutation::{Mutation, Space};
use stampede_protocol::peer::{PeerMessage, Relay};
use stampede_protocol::time::Timestamp;

use super::agent::answer_time_query;
use super::relay::find_agent_relay;
use super::sequencer::PlannerLink;
use crate::{ClientHandle, Destination};
use crate::{Environment, Replica};

/// The primary of the system partition and its worker, for one call.
pub struct PlannerContext<'a> {
    pub replica: &'a mut Replica,
    pub environment: &'a mut Environment,
}

/// The service of the system partition's primary.
pub struct PlannerService {
    planner: Planner,
    /// The last entry that changed the planner's state. Until it commits, all output is held.
    last_written_index: LogIndex,
    sequencer: PlannerLink,
}

impl PlannerService {
    /// Rebuilds the planner from the state of the system partition.
    pub fn new(PlannerContext { replica, environment, .. }: &mut PlannerContext<'_>) -> Self {
        let recovery_index = replica.get_primary_handle().get_recovery_index();
        let records = replica.get_store(Space::Metadata).iterate().map(|record| record.value);
        Self {
            planner: Planner::new(
                records,
                &environment.view.routing,
                recovery_index,
                &environment.turn,
            ),
            last_written_index: replica.get_primary_handle().get_next_index() - 1,
            sequencer: PlannerLink::default(),
        }
    }

    /// Handles an operator's request. The caller has checked the client's access level.
    pub fn handle_request(
        &mut self,
        context: &mut PlannerContext<'_>,
        client: ClientHandle,
        request_id: u64,
        request: PlannerRequest,
    ) {
        self.planner.handle_request(client, request_id, request, context.environment.turn.now);
    }

    /// Handles a report of the server `relay.server`.
    pub fn handle_message(
        &mut self,
        context: &mut PlannerContext<'_>,
        relay: Relay,
        message: PlannerMessage,
    ) {
        if relay.hop_count > 0 {
            let Environment { peers, turn, .. } = &mut *context.environment;
            peers.record_relayed_message(relay.server, turn.now, &turn.settings);
        }
        if let PlannerMessage::QueryTime(query) = message {
            return answer_time_query(relay.server, query, context.environment);
        }
        // The answer needs the address of a server that is not in the table yet.
        let servers = &mut context.environment.view.routing.servers;
        if let PlannerMessage::Report(report) = &message
            && servers.get(&report.info.id) != Some(&report.info)
        {
            servers.insert(report.info.id, report.info.clone());
        }
        if let PlannerMessage::Report(report) = &message {
            PlannerLink::compare_configurations(report, context.environment);
        }
        self.planner.handle_message(relay.server, message, context.environment.turn.now);
    }

    pub fn get_planner(&self) -> &Planner {
        &self.planner
    }

    /// Returns when to call [`Self::handle_timeout`].
    pub fn get_deadline(&self) -> Timestamp {
        self.planner.get_deadline()
    }

    /// Does the periodic work.
    pub fn handle_timeout(
        &mut self,
        PlannerContext { replica, environment, .. }: &mut PlannerContext<'_>,
    ) {
        self.planner.handle_timeout(&environment.inspect(replica).get_route(), &environment.turn);
    }

    /// Logs the changes of this turn, and sends its output once they are committed.
    pub fn flush(&mut self, PlannerContext { replica, environment, .. }: &mut PlannerContext<'_>) {
        // The record lacks the version after `init`, and may have lost it in a forced recovery.
        self.planner.raise_cluster_version(environment.view.cluster_version);
        self.sequencer.run_step(
            &mut self.planner,
            replica.get_primary_handle().get_next_index(),
            environment,
        );
        let has_changes = self.planner.drain_changed_records(|key, value| {
            let mutation =
                Mutation { space: Space::Metadata, group: key, sort_key: &[], value: Some(value) };
            replica.get_primary_handle().open_entry().write_mutation(mutation);
        });
        if has_changes {
            self.last_written_index = replica.get_primary_handle().finish_entry();
        }
        let PlannerOutput { messages, responses } = self.planner.take_output(environment.turn.now);
        // Routes are hints and primaries check commands, so committed state needs no quorum round.
        let is_committed = replica.get_commit_index() >= self.last_written_index;
        if is_committed || is_mutated("version-active-before-commit") {
            environment.raise_cluster_version(self.planner.get_cluster_version());
            self.sequencer.publish_configuration(replica.get_commit_index(), environment);
        }
        for (server, partition, message) in messages {
            // The direct copy is sent too, because a relay may not know the address of a new server.
            let relayed = find_agent_relay((server, partition), &[], environment).map(|next_hop| {
                let origin = environment.turn.member.server;
                let relay = Relay { server: origin, partition: PartitionId::SYSTEM, hop_count: 0 };
                (next_hop, PeerMessage::RelayedAgent(relay, server, message.clone()))
            });
            for (server, message) in
                relayed.into_iter().chain([(server, PeerMessage::Agent(message))])
            {
                let destination = Destination::Server(server);
                if is_committed {
                    environment.outbox.send(destination, partition, &message);
                } else {
                    replica.get_primary_handle().hold_output(destination, partition, &message);
                }
            }
        }
        for (client, request_id, mut response) in responses {
            if let PlannerResponse::Snapshot(snapshot) = &mut response {
                client.principal.redact_snapshot(snapshot);
            }
            let response = Response { request_id, body: ResponseBody::Planner(response) };
            replica.get_primary_handle().hold_output(
                Destination::Client(client),
                PartitionId::SYSTEM,
                &response,
            );
        }
    }

    /// Tells the waiting operators to ask again, because the role is about to move.
    pub fn suspend(
        &mut self,
        PlannerContext { replica, environment, .. }: &mut PlannerContext<'_>,
    ) {
        for client in self.planner.take_waiting_clients() {
            let body = ResponseBody::PrimaryChanged(environment.inspect(replica).get_route());
            environment.outbox.respond(client, PartitionId::SYSTEM, NOTIFICATION_ID, body);
        }
    }

    /// Ends the role. The next planner continues the logged moves.
    pub fn resign(mut self, context: &mut PlannerContext<'_>) {
        self.suspend(context);
    }
}
