//! Extends a server's memory and disk limits to the partitions that it holds as a follower.
//!
//! A follower must apply whatever its primary commits, so only the primary can refuse growth. A server
//! at a limit therefore repeats a notice to its primaries, and they refuse until it revokes the
//! notice or falls silent.

use std::collections::BTreeSet;

use stampede_base::Turn;
use stampede_protocol::id::PartitionId;
use stampede_protocol::peer::{GrowthLimit, PeerMessage};
use stampede_protocol::time::Timestamp;
use stampede_transport::{Destination, LIMIT_NOTICE_INTERVAL, Outbox};

use super::PartitionTable;

/// The schedule of one worker's notices.
#[derive(Default)]
pub(super) struct LimitNotifier {
    /// The limit in the last notice.
    sent_limit: Option<GrowthLimit>,
    next_notice_at: Timestamp,
}

impl LimitNotifier {
    /// Sends this server's notices if they are due. Returns when the next ones are.
    #[inline]
    pub fn send_due_notices(
        &mut self,
        partitions: &PartitionTable,
        turn: &Turn,
        outbox: &mut Outbox,
    ) -> Timestamp {
        let limit = turn.get_strictest_limit();
        if limit != self.sent_limit || (limit.is_some() && turn.now >= self.next_notice_at) {
            self.sent_limit = limit;
            self.next_notice_at = turn.now + LIMIT_NOTICE_INTERVAL;
            send_notices(partitions, turn, outbox);
        }
        limit.map_or(Timestamp::NEVER, |_| self.next_notice_at)
    }
}

/// Notifies every other member, so that a new primary knows of the limit from its first request.
#[cold]
fn send_notices(partitions: &PartitionTable, turn: &Turn, outbox: &mut Outbox) {
    let notice = PeerMessage::Limit(turn.get_strictest_limit());
    let configurations =
        partitions.iterate().filter_map(|partition| partition.replica.get_configuration());
    let servers: BTreeSet<_> =
        configurations.flat_map(|configuration| configuration.iterate_servers()).collect();
    for server in servers.into_iter().filter(|&server| server != turn.member.server) {
        outbox.send(Destination::Server(server), PartitionId::NONE, &notice);
    }
}
