//! What a server does with a peer's message for a primary that it is not, or for another server.

use stampede_protocol::control::AgentMessage;
use stampede_protocol::frame::Frame;
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::membership::Member;
use stampede_protocol::peer::{PeerMessage, Relay};

use super::Partition;
use crate::{Destination, Environment, Origin};

/// How often a message for a primary is relayed before it is dropped.
const MAX_HOP_COUNT: u8 = 4;
/// From this hop count on, a message waits for an election however long that has taken.
const PARKING_HOP_COUNT: u8 = 2;

/// Returns a server outside `visited` to pass on a message for the agent of `partition` on `target`,
/// if the direct link may have failed.
pub(super) fn find_agent_relay(
    (target, partition): (ServerId, PartitionId),
    visited: &[ServerId],
    Environment { view, peers, turn, .. }: &Environment,
) -> Option<ServerId> {
    if !peers.is_unreachable(target) {
        return None;
    }
    // A primary reaches one of its followers, and a server that reports reaches a system replica.
    let partition = if partition == PartitionId::NONE { PartitionId::SYSTEM } else { partition };
    view.find_next_hop(view.routing.get_route(partition)?, visited, peers, turn.now)
}

/// Passes the planner's `message`, which came from `sender`, on toward `target`.
#[cold]
pub(super) fn relay_agent_message(
    sender: ServerId,
    relay: Relay,
    (target, partition): (ServerId, PartitionId),
    message: AgentMessage,
    environment: &mut Environment,
) {
    if relay.hop_count >= MAX_HOP_COUNT {
        return;
    }
    // No timeout tells a relay that its own link has failed.
    environment.peers.probe_peer(target, environment.turn.now);
    let next_hop = find_agent_relay((target, partition), &[relay.server, sender], environment);
    let relay = Relay { hop_count: relay.hop_count + 1, ..relay };
    let message = PeerMessage::RelayedAgent(relay, target, message);
    environment.outbox.send(Destination::Server(next_hop.unwrap_or(target)), partition, &message);
}

impl Partition {
    /// Keeps `message` until an election ends, or passes it on toward the primary and tells its
    /// creator where that is.
    #[cold]
    pub(super) fn park_or_relay(
        &mut self,
        (sender, frame): (Member, Frame<'_>),
        mut message: PeerMessage<'_>,
        environment: &mut Environment,
    ) {
        let (PeerMessage::Commit(relay, _) | PeerMessage::Planner(relay, _)) = &mut message else {
            return;
        };
        let Relay { server: creator, partition, hop_count } = *relay;
        relay.hop_count = hop_count.saturating_add(1);
        let may_wait = !environment.inspect(&self.replica).is_campaign_failing()
            || hop_count >= PARKING_HOP_COUNT;
        if may_wait && self.park_frame(Origin::Peer(sender), frame, environment)
            || hop_count >= MAX_HOP_COUNT
        {
            return;
        }
        let route = environment.inspect(&self.replica).get_route();
        let mut followed =
            environment.inspect(&self.replica).get_live_primary().map(|primary| primary.server);
        // The sender may have won an election while the message was parked here.
        let last_resort =
            followed.filter(|_| self.replica.has_copy() && !self.replica.is_primary());
        // A former learner is not told of elections, and a server that relays is not the primary.
        followed.take_if(|&mut primary| {
            !self.replica.has_copy() || hop_count > 0 && primary == sender.server
        });
        let next_hop = match followed {
            _ if self.replica.is_primary() => environment.inspect(&self.replica).get_successor(),
            Some(primary) if !environment.peers.is_unreachable(primary) => Some(primary),
            _ => environment
                .view
                .find_next_hop(
                    &route,
                    &[creator, sender.server],
                    &environment.peers,
                    environment.turn.now,
                )
                .or(followed),
        };
        // At a dead end the message returns to its creator, which relays it to another replica.
        let is_returnable = hop_count == 0
            && creator != environment.turn.member.server
            && !self.replica.is_primary();
        let next_hop = next_hop.or(is_returnable.then_some(creator)).or(last_resort);
        // No timeout tells a relay that its link has failed, and only a copy watches the members.
        if !self.replica.has_copy() {
            let Environment { peers, turn, .. } = environment;
            route.replicas.iter().for_each(|&server| peers.probe_peer(server, turn.now));
        }
        let id = self.replica.get_partition();
        if let Some(next_hop) = next_hop {
            environment.outbox.send(Destination::Server(next_hop), id, &message);
        }
        let cached = environment.view.routing.get_route(id).filter(|_| route.primary.is_none());
        let hint = PeerMessage::RouteHint(id, cached.cloned().unwrap_or(route));
        environment.outbox.send(Destination::Server(creator), partition, &hint);
    }
}
