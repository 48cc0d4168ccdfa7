//! Who asks for locks, and the answer.

use stampede_mutation::is_mutated;
use stampede_partition::execution::Access;
use stampede_protocol::id::PartitionId;

use super::rank::Rank;
use super::target::{Extent, GroupId};
use super::wait_queue::WaiterId;

/// Who asks for access.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Requester {
    pub partition: PartitionId,
    pub rank: Rank,
    /// Whether the requester would keep locks, and so must queue behind older waiters. One that
    /// executes at once delays nobody, and passes them.
    pub keeps_locks: bool,
    /// The reservation that the requester holds in this partition.
    pub reservation: Option<u64>,
    /// The requester's positions in the queues. Only those of a passive read affect a verdict.
    pub waiter: Option<WaiterId>,
}

impl Requester {
    /// The waiters may be waiting for the requester's own reservation.
    #[inline]
    pub(super) fn must_queue(&self) -> bool {
        self.keeps_locks && self.reservation.is_none()
    }

    #[inline]
    pub(super) fn locate_access<'a>(&self, access: &'a Access) -> (GroupId, Extent<'a>) {
        let extent = access
            .range
            .as_deref()
            .filter(|_| !is_mutated("scan-locks-no-range"))
            .map_or(Extent::Row(access.key.sort_key), Extent::Range);
        (GroupId { partition: self.partition, hash: access.hash }, extent)
    }
}

/// Whether access is possible now. A larger value implies a longer wait.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Verdict {
    #[default]
    Free,
    Blocked,
    /// Blocked by an intent whose home does not answer.
    Stalled,
}
