//! How servers learn each other's new addresses while there is no planner to publish them.
//!
//! Every server contacts its seeds, so those know all new addresses. A server that sees another one move
//! offers itself as a source, which that one then asks about the servers that it cannot reach.

use std::collections::{BTreeMap, BTreeSet};

use rand::seq::IteratorRandom;
use stampede_protocol::control::{AgentMessage, WorkerReport};
use stampede_protocol::id::ServerId;
use stampede_protocol::routing::ServerInfo;

use super::reporter::send_to_agent;
use crate::Environment;
use crate::worker::LocalEvent;

/// One server's share of the exchange.
#[derive(Default)]
pub(super) struct AddressExchange {
    /// The routing table's servers at the last round.
    previous_servers: BTreeMap<ServerId, ServerInfo>,
    /// The servers that have sent an offer, which is an empty [`AgentMessage::Addresses`].
    sources: BTreeSet<ServerId>,
}

impl AddressExchange {
    pub fn new(environment: &Environment) -> Self {
        Self { previous_servers: environment.view.routing.servers.clone(), ..Self::default() }
    }

    /// Makes the offers, and asks one source about the servers that any of `workers` suspects.
    ///
    /// A restart loses the offers, so a server without a source asks any peer. It stops once it
    /// `has_table` from a planner, whose addresses an outdated answer must not overwrite.
    pub fn run_round(
        &mut self,
        workers: &[WorkerReport],
        has_table: bool,
        environment: &mut Environment,
    ) {
        let servers = environment.view.routing.servers.clone();
        for (&id, info) in &servers {
            if self.previous_servers.get(&id).is_some_and(|known| known.address != info.address) {
                send_to_agent(environment, id, AgentMessage::Addresses(Vec::new()));
            }
        }
        self.previous_servers = servers;
        let Environment { turn, peers, .. } = environment;
        let sources = self.sources.iter().filter(|&&source| !peers.is_suspected(source));
        let mut source = sources.choose(&mut turn.rng);
        if source.is_none() && !has_table {
            let others = self.previous_servers.keys().filter(|&&id| id != turn.member.server);
            source = others.filter(|&&id| !peers.is_suspected(id)).choose(&mut turn.rng);
        }
        if let Some(&source) = source {
            let is_suspected = |id: &ServerId| {
                peers.is_suspected(*id)
                    || workers.iter().any(|worker| worker.suspected_servers.contains(id))
            };
            let ids: Vec<_> = self.previous_servers.keys().copied().filter(is_suspected).collect();
            if !ids.is_empty() {
                send_to_agent(environment, source, AgentMessage::QueryAddresses(ids));
            }
        }
    }

    pub fn handle_addresses(
        &mut self,
        sender: ServerId,
        servers: Vec<ServerInfo>,
        environment: &mut Environment,
    ) {
        if servers.is_empty() {
            self.sources.insert(sender);
        }
        adopt_addresses(servers, environment);
    }
}

pub(super) fn answer_query(sender: ServerId, ids: &[ServerId], environment: &mut Environment) {
    let servers = ids.iter().filter_map(|id| environment.view.routing.servers.get(id).cloned());
    send_to_agent(environment, sender, AgentMessage::Addresses(servers.collect()));
}

/// Puts `servers` into the routing table of every worker.
pub(super) fn adopt_addresses(servers: Vec<ServerInfo>, environment: &mut Environment) {
    let Environment { turn, view, events, .. } = environment;
    for info in servers.into_iter().filter(|info| info.id != turn.member.server) {
        if view.routing.servers.get(&info.id) != Some(&info) {
            events.broadcast_event(|| LocalEvent::Server(info.clone()));
            view.routing.servers.insert(info.id, info);
        }
    }
}

impl crate::Worker {
    /// Records the `ip:port` of a peer, for clients whose name service still has an earlier one.
    pub fn set_peer_socket_address(&mut self, server: ServerId, address: String) {
        self.environment.view.peer_socket_addresses.insert(server, address);
    }
}
