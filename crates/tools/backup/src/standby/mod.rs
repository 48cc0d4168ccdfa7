//! A standby cluster: a restore that keeps running (R61 to R63).
//!
//! [`follow_source`] passes the [capture](crate::capture) of the source to a [`StandbyWriter`]. All progress is
//! stored in the standby's partitions, so [`promote_standby`] needs neither that process nor the source.

mod fence;
mod fence_removal;
mod follow;
mod promote;
mod source_check;
mod switchover;
mod writer;

use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use stampede_client::Client;
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::frame::encode;
use stampede_protocol::id::{ClusterId, PartitionId};
use stampede_protocol::limits::MAX_TRANSACTION_BYTES;
use stampede_protocol::standby::{
    RequestFragment, Role, RoleReport, StandbyPhase, StandbyRequest, find_common_cut,
};
use stampede_protocol::time::CommitTimestamp;
use stampede_protocol::transaction::TransactionRequest;

pub(crate) use self::fence::restore_lost_fences;
pub use self::fence::set_fenced;
pub use self::fence_removal::remove_claimed_fence;
pub use self::follow::follow_source;
pub use self::promote::promote_standby;
pub use self::source_check::{
    SourceState, check_source_for_promotion, check_source_for_retirement, fetch_source_addresses,
    fetch_source_name,
};
pub use self::switchover::switch_over;
pub use self::writer::{StandbyBatch, StandbyWriter};
use crate::BackupError;
use crate::cluster::query_primary;

/// The requests in flight. Each waits for a sync, so a batch of the default partition count is sent at once.
const REQUEST_CONCURRENCY: usize = 4096;
/// The size of the parts of a request that exceeds a frame.
const FRAGMENT_BYTES: usize = 1 << 20;

/// Why following, a promotion or a switchover failed.
#[derive(Debug, thiserror::Error)]
pub enum StandbyError {
    /// Both connection strings lead to one cluster.
    #[error("the source and the standby are the same cluster")]
    SameCluster,
    /// Keys would hash to other partitions.
    #[error("the source has {source_count} partitions, but the standby has {standby_count}")]
    PartitionCountMismatch {
        /// The partition count of the source.
        source_count: u16,
        /// The partition count of the standby.
        standby_count: u16,
    },
    /// Following would overwrite data.
    #[error(
        "the cluster cannot become a standby: partition {0} holds rows or feeds, is fenced or awaits a restore"
    )]
    NotEmpty(PartitionId),
    /// The standby holds the data of another cluster.
    #[error("the standby follows cluster {expected}, but the source is cluster {found}")]
    OtherSource {
        /// The cluster that the standby has recorded.
        expected: ClusterId,
        /// The cluster at the addresses of the source.
        found: ClusterId,
    },
    /// The addresses of the source are wrong, so the source was not checked.
    #[error(
        "cluster {0} at the addresses of the source shares no history with it; pass the source's addresses as \
         --source, or pass --force if the source has stopped for good"
    )]
    UnrelatedSource(ClusterId),
    /// A later process has claimed the standby.
    #[error("another process has taken over the standby")]
    Superseded,
    /// The standby accepts no further records.
    #[error("the promotion of the standby has begun")]
    Promoted,
    /// No process has ever claimed the cluster.
    #[error("the cluster is not a standby")]
    NotAStandby,
    /// The first copy is not complete, or a forced recovery of the standby has lost a part of it.
    #[error("the standby holds no complete copy of its source; keep `stampede standby` running")]
    NoCut,
    /// The cut of the standby has not advanced in time.
    #[error("the standby has not caught up within {0:?}; check that `stampede standby` is running")]
    NotCaughtUp(Duration),
    /// A switchover failed after its first change.
    #[error(
        "the source may be fenced; repeat the switchover, or run `stampede standby unfence` on the source"
    )]
    PartialSwitchover(#[source] Box<StandbyError>),
    /// The standby can no longer receive the commits that it lacks.
    #[error(
        "the standby was promoted, or began to be, without the latest commits of the source; create a new \
         standby, or fence the source and repeat `stampede standby promote` to give up those commits"
    )]
    PromotedEarlier,
    /// A standby has no fence.
    #[error("the source is itself a standby")]
    SourceIsStandby,
    /// A promotion has made the fence permanent.
    #[error(
        "cluster {0} has claimed the fence of the source for its promotion, and only that cluster may continue it"
    )]
    FenceClaimed(ClusterId),
    /// The cluster has claimed its own fence, as the first step of a forced unfence.
    #[error(
        "`stampede standby unfence --force` is running on the source or was interrupted; let it finish, or repeat it"
    )]
    PartialFenceRemoval,
    /// The fence that a command has seen no longer stands.
    #[error("partition {0} of the source was unfenced while this command ran")]
    FenceRemoved(PartitionId),
    /// A partition of the source runs transactions, or may do so again.
    #[error(
        "the source is running, and its partition {0} is not fenced; stop its servers, or run \
         `stampede standby fence` on it"
    )]
    SourceNotFenced(PartitionId),
    /// The source answers the following process, but not this command.
    #[error(
        "the source is running, because the cut of the standby advances; stop its servers, or run \
         `stampede standby fence` on it and pass its addresses as --source"
    )]
    CutAdvances,
    /// The source may be lost, or cut off from this command and the following process.
    #[error(
        "the source, or a part of it, does not answer, and may still serve clients behind a failed link; \
         make sure that it is destroyed, stopped or fenced for good, and repeat the command with \
         --source-stopped"
    )]
    SourceSilent,
    /// A server at the addresses of the source has refused the inspection.
    #[error(
        "cannot check whether the source is fenced; pass --source, --source-token-file or --source-ca-file"
    )]
    SourceRefused(#[source] Box<StandbyError>),
    /// A request to a partition failed.
    #[error(transparent)]
    Partition(#[from] BackupError),
    /// Another request failed.
    #[error("a request to the cluster failed")]
    Cluster(#[from] Error),
}

impl StandbyError {
    /// Returns whether the cause is an outage or an overload, which may end by itself.
    pub fn is_transient(&self) -> bool {
        self.get_error_code().is_some_and(ErrorCode::is_retryable)
    }

    /// Returns whether a server is at its memory or disk limit.
    pub fn is_out_of_memory(&self) -> bool {
        self.get_error_code() == Some(ErrorCode::OutOfMemory)
    }

    fn get_error_code(&self) -> Option<ErrorCode> {
        match self {
            Self::Cluster(cause)
            | Self::Partition(
                BackupError::Cluster(cause) | BackupError::Partition { source: cause, .. },
            ) => Some(cause.code),
            _ => None,
        }
    }
}

/// The roles of all partitions of a cluster, each at some time during one call.
pub struct ClusterRoles(pub Vec<RoleReport>);

impl ClusterRoles {
    /// Asks the primary of each partition.
    pub async fn fetch_roles(client: &Client) -> Result<Self, StandbyError> {
        call_partitions(client, &StandbyRequest::Inspect).await
    }

    /// Iterates over the roles, in the order of the partitions.
    pub fn iterate_roles(&self) -> impl Iterator<Item = &Role> {
        self.0.iter().map(|report| &report.role)
    }

    /// Returns the cluster that this one follows, or has followed until its promotion.
    pub fn find_source(&self) -> Option<ClusterId> {
        self.iterate_roles().find_map(|role| match role {
            Role::Standby(state) => Some(state.claim.source),
            Role::Promoted(promotion) => Some(promotion.source),
            Role::Serving | Role::Fenced(_) => None,
        })
    }

    /// Returns a timestamp that no commit exceeds, if every partition is fenced.
    pub fn find_fence(&self) -> Option<CommitTimestamp> {
        self.iterate_roles().try_fold(CommitTimestamp::ZERO, |highest, role| match *role {
            Role::Fenced(timestamp) => Some(highest.max(timestamp)),
            _ => None,
        })
    }

    /// Returns the cluster that has claimed the fence of any partition.
    pub fn find_successor(&self) -> Option<ClusterId> {
        self.0.iter().find_map(|report| report.successor)
    }

    /// Returns a cluster other than `own_id` whose claim of the source's fence this standby has applied. The claim
    /// of a forced unfence, which names the source itself, does not count.
    fn find_other_source_successor(&self, own_id: ClusterId) -> Option<ClusterId> {
        let source = self.find_source();
        let mut claimants = self.0.iter().filter_map(|report| report.source_successor);
        claimants.find(|&claimant| claimant != own_id && Some(claimant) != source)
    }

    /// Returns whether any partition has stopped following for a promotion.
    pub fn has_promotion_begun(&self) -> bool {
        self.iterate_roles().any(has_promotion_begun)
    }

    /// Returns the cut of the promotion, or the highest one that all reports yield. If a process has staged
    /// records during the inspection, use [`Self::fetch_last_cut`].
    pub fn find_last_cut(&self) -> Option<CommitTimestamp> {
        let promoted_cut = self.iterate_roles().find_map(|role| match role {
            Role::Promoted(promotion) => Some(promotion.cut),
            _ => None,
        });
        let states = Option::<Vec<_>>::from_iter(self.iterate_roles().map(Role::get_standby));
        promoted_cut.or_else(|| find_common_cut(&states?))
    }

    /// Returns the cut of the promotion. While the standby of `client` follows, it is a lower bound.
    pub async fn fetch_last_cut(
        &self,
        client: &Client,
    ) -> Result<Option<CommitTimestamp>, StandbyError> {
        let states = self.iterate_roles().filter_map(Role::get_standby);
        let applied_cut = states.filter_map(|state| state.applied_cut).max();
        let (None, Some(cut)) = (self.find_last_cut(), applied_cut) else {
            return Ok(self.find_last_cut());
        };
        // Every partition had staged `cut` when one applied it. One that has answered before then has it by now,
        // unless a forced recovery has lost it.
        let has_reached_cut = |role: &Role| match role {
            Role::Standby(state) => {
                state.applied_cut > Some(cut) || state.find_segment(cut).is_some()
            }
            role => matches!(role, Role::Promoted(_)),
        };
        Ok(Self::fetch_roles(client).await?.iterate_roles().all(has_reached_cut).then_some(cut))
    }

    fn check_source(&self, found: ClusterId) -> Result<(), StandbyError> {
        match self.find_source() {
            Some(expected) if expected != found => {
                Err(StandbyError::OtherSource { expected, found })
            }
            _ => Ok(()),
        }
    }
}

fn has_promotion_begun(role: &Role) -> bool {
    matches!(role, Role::Promoted(_))
        || role.get_standby().is_some_and(|state| state.phase != StandbyPhase::Following)
}

/// Returns whether `role` is that of a standby, or of a promotion that has steps left.
fn is_promotion_pending(role: &Role) -> bool {
    match role {
        Role::Standby(_) => true,
        Role::Promoted(promotion) => !promotion.is_complete,
        Role::Serving | Role::Fenced(_) => false,
    }
}

async fn call_partition(
    client: &Client,
    partition: PartitionId,
    request: &StandbyRequest<'_>,
) -> Result<RoleReport, StandbyError> {
    let send_request = async |bytes: Vec<u8>| {
        query_primary(client, partition, TransactionRequest::Standby(&bytes)).await
    };
    let mut bytes = encode_request(request);
    if bytes.len() > MAX_TRANSACTION_BYTES {
        let (request_bytes, request_id) = (bytes, client.get_runtime().draw_random());
        let encode_fragment = |offset: usize| {
            let end = request_bytes.len().min(offset + FRAGMENT_BYTES);
            encode_request(&StandbyRequest::Fragment(RequestFragment {
                request_id,
                offset: offset as u64,
                is_last: end == request_bytes.len(),
                bytes: &request_bytes[offset..end],
            }))
        };
        bytes = encode_fragment(0);
        for offset in (FRAGMENT_BYTES..request_bytes.len()).step_by(FRAGMENT_BYTES) {
            let _: RoleReport = send_request(bytes).await?;
            bytes = encode_fragment(offset);
        }
    }
    Ok(send_request(bytes).await?)
}

pub(crate) fn encode_request(request: &StandbyRequest) -> Vec<u8> {
    let mut bytes = Vec::new();
    encode(&mut bytes, request);
    bytes
}

/// Repeats `request` at each partition until it leaves no work.
async fn call_partitions(
    client: &Client,
    request: &StandbyRequest<'_>,
) -> Result<ClusterRoles, StandbyError> {
    let partitions = (0..client.get_partition_count().await?).map(PartitionId);
    collect_reports(partitions.map(|id| complete_request(client, id, request)).collect()).await
}

/// Repeats `request` at `partition` until it leaves no work.
async fn complete_request(
    client: &Client,
    partition: PartitionId,
    request: &StandbyRequest<'_>,
) -> Result<RoleReport, StandbyError> {
    loop {
        let report = call_partition(client, partition, request).await?;
        if !report.has_work {
            return Ok(report);
        }
    }
}

/// Runs `calls`, of which there is one for each partition.
async fn collect_reports(
    calls: Vec<impl Future<Output = Result<RoleReport, StandbyError>>>,
) -> Result<ClusterRoles, StandbyError> {
    stream::iter(calls).buffered(REQUEST_CONCURRENCY).try_collect().await.map(ClusterRoles)
}
