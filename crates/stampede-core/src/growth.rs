//! Extends a server's memory and disk limits to the partitions that it holds as a backup.
//!
//! A backup must apply whatever its primary commits, so only the primary can refuse growth. A server
//! at a limit therefore repeats a notice to its primaries, and they refuse until it revokes the
//! notice or falls silent.

use std::collections::BTreeSet;
use std::time::Duration;

use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::peer::{GrowthLimit, PeerMessage};
use stampede_protocol::time::Timestamp;

use crate::worker::PartitionTable;
use crate::{Destination, Environment, Replica};

const NOTICE_INTERVAL: Duration = Duration::from_millis(100);
/// How long a notice stays in force. It outlasts the loss of two others.
const NOTICE_LIFETIME: Duration = Duration::from_millis(350);

/// The room that a server has for data, as the driver measures it.
#[derive(Clone, Copy, Debug)]
pub struct Resources {
    /// The resident memory of the process.
    pub resident_bytes: u64,
    /// The largest size of the data whose log fits on the disk.
    pub max_disk_data_bytes: u64,
}

impl Default for Resources {
    fn default() -> Self {
        Self { resident_bytes: 0, max_disk_data_bytes: u64::MAX }
    }
}

/// The notices that one worker has received, and the schedule of its own.
#[derive(Default)]
pub(crate) struct LimitNotices {
    /// The last notice of each peer, with its expiry time.
    received: Vec<(ServerId, GrowthLimit, Timestamp)>,
    /// The limit in this worker's last notice.
    sent: Option<GrowthLimit>,
    next_notice_at: Timestamp,
}

impl Environment {
    /// Returns a server of `replica`'s configuration that is at a limit, and that limit.
    #[inline]
    pub(crate) fn find_reached_limit(&self, replica: &Replica) -> Option<(ServerId, GrowthLimit)> {
        if let Some(limit) = self.pressure.get_reached_limit() {
            return Some((self.member.server, limit));
        }
        let is_member = |server| replica.get_configuration().is_some_and(|c| c.has_server(server));
        let mut notices = self.limit_notices.received.iter();
        notices.find(|(server, ..)| is_member(*server)).map(|&(server, limit, _)| (server, limit))
    }

    /// Returns the size of the data at which this server, which holds `data_bytes`, would refuse
    /// growth, and the limit that sets it.
    pub(crate) fn compute_capacity(&self, data_bytes: u64) -> (u64, GrowthLimit) {
        let Resources { resident_bytes, max_disk_data_bytes } = self.resources;
        let overhead_bytes = resident_bytes.saturating_sub(data_bytes);
        match self.settings.memory_limit_bytes.saturating_sub(overhead_bytes) {
            max_bytes if max_bytes <= max_disk_data_bytes => (max_bytes, GrowthLimit::Memory),
            _ => (max_disk_data_bytes, GrowthLimit::Disk),
        }
    }

    pub(crate) fn record_limit_notice(&mut self, server: ServerId, limit: Option<GrowthLimit>) {
        let received = &mut self.limit_notices.received;
        received.retain(|&(other, ..)| other != server);
        received.extend(limit.map(|limit| (server, limit, self.now + NOTICE_LIFETIME)));
    }

    /// Forgets the expired notices, and sends this server's if they are due. Returns when the next
    /// one is.
    #[inline]
    pub(crate) fn update_limit_notices(&mut self, partitions: &PartitionTable) -> Timestamp {
        let (now, limit) = (self.now, self.pressure.get_reached_limit());
        let notices = &mut self.limit_notices;
        notices.received.retain(|&(.., expires_at)| now < expires_at);
        if limit != notices.sent || (limit.is_some() && now >= notices.next_notice_at) {
            (notices.sent, notices.next_notice_at) = (limit, now + NOTICE_INTERVAL);
            self.send_limit_notices(limit, partitions);
        }
        limit.map_or(Timestamp::NEVER, |_| self.limit_notices.next_notice_at)
    }

    /// Notifies every other member, so that a new primary knows of the limit from its first request.
    #[cold]
    fn send_limit_notices(&mut self, limit: Option<GrowthLimit>, partitions: &PartitionTable) {
        let configurations =
            partitions.iterate().filter_map(|partition| partition.replica.get_configuration());
        let servers: BTreeSet<_> =
            configurations.flat_map(|configuration| configuration.iterate_servers()).collect();
        for server in servers.into_iter().filter(|&server| server != self.member.server) {
            let notice = PeerMessage::Limit(limit);
            self.outbox.send(Destination::Server(server), PartitionId::NONE, &notice);
        }
    }
}
