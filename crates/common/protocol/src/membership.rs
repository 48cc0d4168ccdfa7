//! The members of a partition, and quorum arithmetic over them.

use serde::{Deserialize, Serialize};
use stampede_mutation::is_mutated;

use crate::id::{Incarnation, ServerId};
use crate::limits::REPLICA_COUNT;

/// One server process. A restarted server is a different member.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Member {
    /// The server.
    pub server: ServerId,
    /// The process of that server.
    pub incarnation: Incarnation,
}

/// The voting members of a partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Configuration {
    /// The members, in the order in which they campaign.
    pub voters: [Member; REPLICA_COUNT],
    /// In a joint configuration, the members after the replacement. A quorum needs both sets.
    pub next_voters: Option<[Member; REPLICA_COUNT]>,
}

impl Configuration {
    /// Creates a configuration that is not joint.
    pub fn new(voters: [Member; REPLICA_COUNT]) -> Self {
        Self { voters, next_voters: None }
    }

    /// Iterates over the distinct members of both sets.
    pub fn iterate_members(&self) -> impl Iterator<Item = Member> + Clone + '_ {
        let added = self.next_voters.iter().flatten().filter(|next| !self.voters.contains(next));
        self.voters.iter().chain(added).copied()
    }

    /// Iterates over the distinct servers of both sets.
    pub fn iterate_servers(&self) -> impl Iterator<Item = ServerId> + Clone + '_ {
        let is_added = |next: &&Member| self.voters.iter().all(|voter| voter.server != next.server);
        let added = self.next_voters.iter().flatten().filter(is_added);
        self.voters.iter().chain(added).map(|member| member.server)
    }

    /// Returns whether either set names `member`.
    pub fn has_member(&self, member: Member) -> bool {
        self.iterate_members().any(|candidate| candidate == member)
    }

    /// Returns whether either set names any incarnation of `server`.
    pub fn has_server(&self, server: ServerId) -> bool {
        self.iterate_members().any(|member| member.server == server)
    }

    /// For each of the counters that `get_values` gives for a member, returns the highest value that
    /// two members of each set have reached.
    #[inline(always)]
    pub fn compute_quorum_values<const COUNT: usize>(
        &self,
        get_values: impl Fn(Member) -> [u64; COUNT],
    ) -> [u64; COUNT] {
        let mut quorum_values = [u64::MAX; COUNT];
        let next_voters =
            self.next_voters.as_ref().filter(|_| !is_mutated("joint-quorum-of-old-members"));
        for voters in std::iter::once(&self.voters).chain(next_voters) {
            let [first, second, third] =
                [get_values(voters[0]), get_values(voters[1]), get_values(voters[2])];
            for (index, value) in quorum_values.iter_mut().enumerate() {
                let (low, high) =
                    (first[index].min(second[index]), first[index].max(second[index]));
                *value = third[index].clamp(low, high).min(*value);
            }
        }
        quorum_values
    }

    /// Returns whether two members of each set satisfy `predicate`.
    pub fn has_quorum(&self, predicate: impl Fn(Member) -> bool) -> bool {
        self.compute_quorum_values(|member| [predicate(member).into()]) == [1]
    }
}
